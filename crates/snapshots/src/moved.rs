//! Keeps a snapshot from uploading the documents that have only moved, by a reissue or a repartitioning.
//!
//! A document that was written by the parent's epoch is in one of the parent's spans. That span looks it up by its id and
//! keeps it, and the span in which the scan now finds it leaves it out. A *balance* adds up the hashes of the ids that were
//! left out, less those that were kept. Unless it ends at zero, as it does not if the parent is damaged, the index is saved
//! again with each document where the scan finds it.

use crate::format::Piece;
use bytes::Bytes;
use epochal_dsl::failure::Result;
use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{Account, Document, Epoch, Index, SourceFilter};
use epochal_platform::in_proportion_to;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use std::collections::HashSet;
use std::num::Wrapping;

pub type Balance = Wrapping<u64>;

/// Turns the documents that the scan has found into those that belong with some of the parent's pieces.
pub async fn put_back(
    (gateway, account, options): (&Gateway, &Account, ReadOptions),
    index: &Index,
    parents_epoch: Epoch,
    old: &[(Piece, Bytes)],
    documents: &mut Vec<Document>,
) -> Result<Balance> {
    let is_old = |document: &Document| document.epoch <= parents_epoch;
    let (missing, left_out) = in_proportion_to(account.charged(), || {
        let mut ids = Vec::from_iter(old.iter().flat_map(|(piece, text)| piece.lines(text)).filter_map(id_in));
        let mut missing = HashSet::<&str>::from_iter(ids.iter().map(String::as_str));
        let strangers = documents.extract_if(.., |document| !missing.remove(&*document.id) && is_old(document));
        let left_out: Balance = strangers.map(|document| hash(&document)).sum();
        let mut is_missing = Vec::from_iter(ids.iter().map(|id| missing.contains(&**id))).into_iter();
        ids.retain(|_| is_missing.next() == Some(true));
        (ids, left_out)
    });
    if missing.is_empty() {
        return Ok(left_out);
    }
    let missing = &missing;
    let look_up = |reader: Reader| async move {
        // Those that have been edited may have any size by now.
        let found = reader.get(index, missing, &SourceFilter::Nothing).await?;
        let moved = Vec::from_iter(found.into_iter().flatten().filter(is_old).map(|document| document.id));
        reader.get(index, &moved, &SourceFilter::All).await
    };
    let kept = gateway.read_for(account, options, look_up).await?.value;
    let balance = left_out - kept.iter().flatten().map(hash).sum::<Balance>();
    documents.extend(kept.into_iter().flatten());
    Ok(balance)
}

fn id_in(line: &[u8]) -> Option<String> {
    String::deserialize(&mut serde_json::Deserializer::from_slice(line.strip_prefix(br#"{"_id":"#)?)).ok()
}

fn hash(document: &Document) -> Balance {
    Wrapping(u64::from_le_bytes(*Sha256::digest(&document.id).first_chunk().expect("it has 32 bytes")))
}
