//! Writes a snapshot's documents to the hidden indexes.

use super::Plan;
use crate::format::*;
use crate::store::Store;
use bytes::Bytes;
use epochal_dsl::failure::Result;
use epochal_gateway::applier::{Applier, Destination, Mirrored, Source};
use epochal_jobs::Step;
use epochal_json::Raw;
use epochal_model::{Document, Epoch, FillToken};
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
    index: usize,
    pass: usize,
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
}

/// Loads some documents, and counts them. Gives where to go on, unless all are loaded.
pub async fn snapshot(step: &mut Step, plan: &mut Plan, at: Position, count: &mut u64) -> Result<Option<Position>> {
    let Some((_, definition)) = plan.chosen.get(at.index) else { return Ok(None) };
    let lists = plan.manifest.indexes.get(&definition.id).map_or(&[][..], |it| &it.lists);
    let earlier = BTreeSet::from_iter(lists.iter().flat_map(|list| &list.mappings));
    let number = earlier.into_iter().nth(at.pass).copied();
    let Some(summary) =
        lists.iter().filter(|it| number.is_none_or(|number| it.mappings.contains(&number))).nth(at.list)
    else {
        let (index, pass) = if number.is_some() { (at.index, at.pass + 1) } else { (at.index + 1, 0) };
        return Ok(Some(Position { index, pass, list: 0, span: 0 }));
    };
    let list: List = plan.store.json(&summary.object).await?;
    match number.and_then(|number| list.mappings.get(&number)) {
        Some(mapping) => plan.map(step, at.index, mapping).await?,
        None => plan.map_as_in(step, at.index, &plan.manifest.definitions.clone()).await?,
    }
    let spans = spans_for_a_step(list.spans.get(at.span..).unwrap_or_default(), step.rate());
    let largest = spans.iter().map(|span| span.text_bytes).max().unwrap_or(0);
    let at_once = (room(step) / largest.max(1)).clamp(1, PIECES_AT_ONCE);
    let pieces = spans.iter().flat_map(|span| &span.pieces);
    let loads = Vec::from_iter(pieces.map(|piece| load_piece(step, &plan.store, plan.token(at.index), piece, number)));
    let loaded: Vec<usize> = stream::iter(loads).buffer_unordered(at_once).try_collect().await?;
    step.count(loaded.iter().sum());
    *count += loaded.iter().sum::<usize>() as u64;
    let span = at.span + spans.len();
    Ok(Some(if span < list.spans.len() {
        Position { span, ..at }
    } else {
        Position { list: at.list + 1, span: 0, ..at }
    }))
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
    token: FillToken,
    piece: &Piece,
    mapping: Option<u64>,
) -> Result<usize> {
    let text = store.text(&piece.object).await?;
    let parse = || piece.lines(&text).map(epochal_json::from_slice).collect::<serde_json::Result<Vec<Line>>>();
    let lines = in_proportion_to(text.len(), parse).map_err(|error| store.damaged(&piece.object, error))?;
    let writes =
        Vec::from_iter(lines.into_iter().filter(|it| it.mapping == mapping).map(|it| it.into_write(token, &text)));
    let count = writes.len();
    let at_once = Applier::BATCHES_AT_ONCE / PIECES_AT_ONCE;
    step.applier(Source::Backup).apply(Applier::batches(writes, None), at_once).await?;
    Ok(count)
}

impl Line<'_> {
    pub fn into_write(self, token: FillToken, text: &Bytes) -> Mirrored {
        let (Line { epoch, id, version, routing, source, .. }, (original_epoch, cost)) = (self, Default::default());
        let source = source.map(|source| text.slice_ref(source.get().as_bytes()));
        // A backup has no seqs.
        Destination::Fill(token).write_of(Document {
            id,
            version,
            seq: 0,
            epoch,
            routing,
            source,
            original_epoch,
            cost,
        })
    }
}
