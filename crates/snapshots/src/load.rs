//! Writes a snapshot's documents to the indexes of a restore or of a follower.

use crate::format::*;
use crate::store::Store;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_dsl::failure::Result;
use epochal_gateway::applier::{Applier, Destination, Mirrored, Source};
use epochal_jobs::Step;
use epochal_json::Raw;
use epochal_model::{Document, Epoch, IndexId, Seq};
use epochal_platform::in_proportion_to;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const PIECES_AT_ONCE: usize = 8;
const SPANS_FOR_A_STEP: usize = 64;
const BYTES_FOR_A_STEP: usize = 32 << 20;

/// An index is loaded once for each earlier mapping that its documents name, and then for all the other documents.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Position {
    pub index: usize,
    pub pass: usize,
    list: usize,
    span: usize,
}

#[derive(Deserialize)]
pub struct Line<'a> {
    #[serde(rename = "_epoch", default)]
    pub epoch: Epoch,
    #[serde(rename = "_id")]
    pub id: String,
    #[serde(rename = "_version")]
    version: u64,
    #[serde(rename = "_routing")]
    routing: Option<String>,
    #[serde(rename = "_mapping")]
    pub mapping: Option<u64>,
    #[serde(rename = "_source", borrow)]
    source: Option<Raw<'a>>,
    #[serde(default, rename = "_original_epoch")]
    original_epoch: Option<Epoch>,
    /// Only a follower needs it, and is given no backup that lacks it.
    #[serde(default, rename = "_seq_no")]
    seq: Seq,
}

/// What there is to do at a position.
pub enum Next<'a> {
    End,
    /// Nothing, but to go on from here.
    Skip(Position),
    /// To load those documents of a [`List`] that name an earlier mapping, or that name none.
    List(&'a Object, Option<u64>),
}

/// `index` is the one at the position, unless all are loaded.
pub fn next(manifest: &Manifest, index: Option<IndexId>, at: Position) -> Next<'_> {
    let Some(index) = index else { return Next::End };
    let lists = manifest.indexes.get(&index).map_or(&[][..], |it| &it.lists);
    let earlier = BTreeSet::from_iter(lists.iter().flat_map(|list| &list.mappings));
    let number = earlier.into_iter().nth(at.pass).copied();
    match lists.iter().filter(|it| number.is_none_or(|number| it.mappings.contains(&number))).nth(at.list) {
        Some(summary) => Next::List(&summary.object, number),
        None if number.is_some() => Next::Skip(Position { index: at.index, pass: at.pass + 1, list: 0, span: 0 }),
        None => Next::Skip(Position { index: at.index + 1, pass: 0, list: 0, span: 0 }),
    }
}

/// Loads some documents of a list, to an index that has their mapping. Gives where to go on, and how many they were.
pub async fn some(
    step: &mut Step,
    store: &Store,
    (list, mapping): (&List, Option<u64>),
    at: Position,
    destination: Destination<'_>,
) -> Result<(Position, u64)> {
    let spans = spans_for_a_step(list.spans.get(at.span..).unwrap_or_default(), step.rate());
    let largest = spans.iter().map(|span| span.text_bytes).max().unwrap_or(0);
    let at_once = (room(step) / largest.max(1)).clamp(1, PIECES_AT_ONCE);
    let pieces = spans.iter().flat_map(|span| &span.pieces);
    let loads = Vec::from_iter(pieces.map(|piece| load_piece(step, store, destination, piece, mapping)));
    let loaded: Vec<usize> = stream::iter(loads).buffer_unordered(at_once).try_collect().await?;
    let (count, span) = (loaded.iter().sum(), at.span + spans.len());
    step.count(count);
    let next =
        if span < list.spans.len() { Position { span, ..at } } else { Position { list: at.list + 1, span: 0, ..at } };
    Ok((next, count as u64))
}

/// How many bytes of documents may be on their way at once.
pub fn room(step: &Step) -> usize {
    step.gateway().memory() / 64
}

/// A step takes no further span once it has a second's worth of `requests_per_second`.
fn spans_for_a_step(rest: &[Span], rate: Option<f32>) -> &[Span] {
    let (mut bytes, mut documents) = (0, 0);
    let has_enough = |span: &Span| {
        bytes += span.text_bytes;
        documents += span.pieces.iter().map(|piece| piece.documents).sum::<u64>();
        bytes >= BYTES_FOR_A_STEP || rate.is_some_and(|rate| documents as f32 >= rate)
    };
    &rest[..rest.iter().position(has_enough).map_or(rest.len(), |last| last + 1).min(SPANS_FOR_A_STEP)]
}

async fn load_piece(
    step: &Step,
    store: &Store,
    destination: Destination<'_>,
    piece: &Piece,
    mapping: Option<u64>,
) -> Result<usize> {
    let text = store.text(&piece.object).await?;
    let parse = || piece.lines(&text).map(epochal_json::from_slice).collect::<serde_json::Result<Vec<Line>>>();
    let lines = in_proportion_to(text.len(), parse).map_err(|error| store.damaged(&piece.object, error))?;
    let writes = Vec::from_iter(
        lines.into_iter().filter(|it| it.mapping == mapping).map(|it| it.into_write(destination, &text)),
    );
    let count = writes.len();
    let at_once = Applier::BATCHES_AT_ONCE / PIECES_AT_ONCE;
    step.applier(Source::Backup).apply(Applier::batches(writes, None), at_once).await?;
    Ok(count)
}

impl Line<'_> {
    pub fn into_write(self, destination: Destination, text: &Bytes) -> Mirrored {
        let Line { epoch, original_epoch, seq, id, version, routing, source, .. } = self;
        let source = source.map(|source| text.slice_ref(source.get().as_bytes()));
        let (original_epoch, cost) = (Since(original_epoch), Since(0));
        destination.write_of(Document { id, version, seq, epoch, routing, source, original_epoch, cost })
    }
}
