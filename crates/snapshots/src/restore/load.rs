//! Writes a snapshot's documents to the hidden indexes.

use super::Plan;
use crate::format::*;
use crate::store::Store;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_dsl::failure::Result;
use epochal_jobs::Step;
use epochal_json::Raw;
use epochal_model::{
    Account, Action, Epoch, Error, ErrorKind, Expect, ExternalVersion, Extras, FillToken, Write, WriteOutcome,
};
use epochal_platform::in_proportion_to;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// A batch is light, so that no client's edit waits long behind it.
const BATCH_WRITES: usize = 250;
const BATCH_BYTES: usize = 128 << 10;
pub const BATCHES_AT_ONCE: usize = 64;
const PIECES_AT_ONCE: usize = 8;
const SPANS_FOR_A_STEP: usize = 64;
const BYTES_FOR_A_STEP: usize = 32 << 20;
/// Between the tries of a batch that a busy cluster refuses.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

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
    write_all(step, writes, BATCHES_AT_ONCE / PIECES_AT_ONCE).await.map(|()| count)
}

impl Line<'_> {
    pub fn into_write(self, token: FillToken, text: &Bytes) -> Write {
        let version = Some(ExternalVersion { number: self.version, may_repeat: true });
        let extras =
            Some(Box::new(Extras { version, routing: self.routing, mirrors: Since(true), ..Extras::default() }));
        let action =
            self.source.map_or(Action::Delete, |source| Action::Index(text.slice_ref(source.get().as_bytes())));
        Write { index: token.to_string(), expect: Expect::Index, id: Some(self.id), action, if_seq: None, extras }
    }
}

/// No two of them may be of one document.
pub async fn write_all(step: &Step, writes: Vec<Write>, at_once: usize) -> Result<()> {
    let (mut batches, mut bytes) = (Vec::<Vec<Write>>::new(), 0);
    for write in writes {
        bytes += write.action.bytes();
        match batches.last_mut() {
            Some(batch) if batch.len() < BATCH_WRITES && bytes <= BATCH_BYTES => batch.push(write),
            _ => {
                bytes = write.action.bytes();
                batches.push(vec![write]);
            }
        }
    }
    let writes = Vec::from_iter(batches.into_iter().map(|batch| write_batch(step, batch)));
    stream::iter(writes).buffer_unordered(at_once).try_collect().await
}

async fn write_batch(step: &Step, batch: Vec<Write>) -> Result<()> {
    let (gateway, unlimited) = (step.gateway(), Account::unlimited());
    let send = || async {
        gateway.write_for(&step.request().account.part(), batch.clone(), step.fresh_key(), step.time_left()).await
    };
    let outcomes = match until_admitted(step, send).await {
        Err(error) if error.kind == ErrorKind::OverBudget => Vec::new(),
        outcomes => outcomes?,
    };
    let is_done = |place: usize| outcomes.get(place).is_some_and(|outcome| outcome.result.is_ok());
    // Some cluster has accepted each, so one that is refused is sent alone, and is held to no limit on its cost.
    for (_, write) in batch.into_iter().enumerate().filter(|&(place, _)| !is_done(place)) {
        let outcomes =
            until_admitted(step, || gateway.restore(&unlimited, write.clone(), step.fresh_key(), step.time_left()))
                .await?;
        for WriteOutcome { id, result, .. } in outcomes {
            result.map_err(|error| error.kind.because(format!("the document [{id}] cannot be restored: {error}")))?;
        }
    }
    Ok(())
}

/// Its own siblings may hold the room that a batch lacks. If it failed, the step would send all of them again.
async fn until_admitted<T, F>(step: &Step, send: impl Fn() -> F) -> std::result::Result<T, Error>
where
    F: Future<Output = std::result::Result<T, Error>>,
{
    let mut backoff = epochal_platform::Backoff(Duration::from_millis(40), LONGEST_PAUSE);
    let may_wait = || step.time_left() > 2 * LONGEST_PAUSE && !step.is_cancelled();
    loop {
        match send().await {
            Err(error) if error.kind == ErrorKind::Overloaded && may_wait() => {}
            outcome => return outcome,
        }
        tokio::time::sleep(backoff.pause()).await;
    }
}
