//! A small store, for the targets that damage one.

use bytes::Bytes;
use epochal_model::{ColumnId, Epoch, EpochHead, IndexId};
use epochal_store::{ChangeWriter, Mask, Options, Store};
use std::io::Write;
use std::time::Duration;

pub const INDEX: IndexId = IndexId(0);
/// Every epoch becomes a segment.
pub const OPTIONS: Options = Options { searched: true, memtable_bytes: 1, memtable_age: Duration::ZERO };
const TERMS: [&[u8]; 4] = [b"oak", b"oaken", b"pine", b"table"];
const ROWS: u64 = 4;

pub fn head(epoch: u64) -> EpochHead {
    EpochHead { epoch: Epoch(epoch), horizon: Epoch(epoch), ..EpochHead::default() }
}

pub fn changes(epoch: u64) -> Bytes {
    let mut writer = ChangeWriter::default();
    for seq in epoch * ROWS..(epoch + 1) * ROWS {
        writer.row(seq);
        for term in TERMS.iter().skip(seq as usize % TERMS.len()) {
            writer.term(term, 1 + seq as u32 % 2);
            writer.count(term, 1);
        }
        writer.number(ColumnId(0), seq as i64);
        writer.keyword(ColumnId(1), TERMS[seq as usize % 2]);
        writer.blob(b"an oak table");
    }
    if epoch > 1 {
        writer.kill(epoch * ROWS - 1);
    }
    writer.finish()
}

/// Returns once all up to this epoch, which is the last, is in segments.
pub async fn settle(store: &Store, epoch: u64) {
    store.apply(&EpochHead { epoch: Epoch(epoch + 1), ..head(epoch) }, &[]).unwrap();
    let flushed = async {
        while store.checkpoint() < Epoch(epoch) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        error = store.maintain() => panic!("{error}"),
        // Changes that change nothing are not flushed.
        _ = tokio::time::timeout(Duration::from_secs(5), flushed) => {}
    }
}

/// The sample's terms and rows, as the store has them.
pub fn read_all(store: &Store, epoch: Epoch) -> Vec<u8> {
    let mut out = Vec::new();
    let Ok(snapshot) = store.snapshot(INDEX, epoch) else { return out };
    for term in TERMS {
        write!(out, "{}", snapshot.count(term)).unwrap();
        for postings in snapshot.postings(term).filter_map(|(_, postings)| postings) {
            for block in 0..postings.blocks() {
                let mut seqs = Vec::new();
                let mut frequencies = Vec::new();
                postings.decode(block, &mut seqs);
                postings.frequencies(block, Mask::MAX, &mut frequencies);
                write!(out, "{seqs:?}{frequencies:?}").unwrap();
            }
        }
    }
    for row in (0..8 * ROWS).filter_map(|seq| snapshot.row(seq)) {
        let mut blob = Vec::new();
        row.blob(&mut blob);
        write!(out, "{:?}{blob:?}", row.number(ColumnId(0))).unwrap();
    }
    out
}
