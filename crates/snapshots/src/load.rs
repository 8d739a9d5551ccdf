//! Writes a snapshot's documents, and the deletes that it remembers, to the indexes of a restore or of a follower.

use crate::format::*;
use crate::store::Store;
use bytes::Bytes;
use epochal_compat::Since;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::applier::{Applier, Destination, Mirrored, Source};
use epochal_jobs::Step;
use epochal_json::Raw;
use epochal_model::{Document, Epoch, IndexId, Seq};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::try_join, stream};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{collections::BTreeSet, time::Duration};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

/// Those that are being read, or wait for their turn, or are being written.
const PIECES_AT_ONCE: usize = 64;
/// The bounds of a [`Window`].
const NARROWEST: usize = 8;
const WIDEST: usize = 48;
/// A gateway whose writes take half a second begins to refuse its clients'.
const QUICK: Duration = Duration::from_millis(350);
/// Nothing is under way between two steps. But a step that fails is repeated, and the coordinator keeps a key for each batch of one.
const TIME_FOR_A_STEP: Duration = Duration::from_secs(4);
const BYTES_FOR_A_STEP: usize = 256 << 20;
/// So many deletes are written like one piece.
const DELETES_IN_A_PART: usize = 2000;

/// An index is loaded once for each earlier mapping that its documents name, and then for all the other documents and the deletes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Position {
    pub index: usize,
    pub pass: usize,
    list: usize,
    /// Of that list's [`parts`].
    span: usize,
}

/// What a step loads whole, or not at all.
enum Part {
    Span(Span),
    Deletes(Vec<(String, u64)>),
}

/// Those that a pass loads of a list.
fn parts(List { spans, deletes, .. }: List, mapping: Option<u64>) -> Vec<Part> {
    let deletes = deletes.chunks(DELETES_IN_A_PART).filter(|_| mapping.is_none());
    spans.into_iter().map(Part::Span).chain(deletes.map(|some| Part::Deletes(some.into()))).collect()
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

/// How many pieces are written at once. It grows for as long as they are applied quickly.
pub struct Window {
    turns: Semaphore,
    size: AtomicUsize,
}

impl Default for Window {
    fn default() -> Window {
        Window { turns: Semaphore::new(NARROWEST), size: NARROWEST.into() }
    }
}

impl Window {
    async fn in_turn<T>(&self, write: impl Future<Output = T>) -> T {
        let turn = self.turns.acquire().await.expect("it is never closed");
        let began = Instant::now();
        let outcome = write.await;
        let (is_quick, size) = (began.elapsed() < QUICK, self.size.load(Relaxed));
        if is_quick && size < WIDEST {
            self.size.store(size + 1, Relaxed);
            self.turns.add_permits(1);
        } else if !is_quick && size > NARROWEST {
            self.size.store(size - 1, Relaxed);
            turn.forget();
        }
        outcome
    }
}

/// Loads some documents of one pass, to an index that has their mapping. Gives where to go on, and how many they were.
pub async fn some(
    step: &mut Step,
    (store, window): (&Store, &Window),
    (manifest, index): (&Manifest, IndexId),
    mut at: Position,
    destination: Destination<'_>,
) -> Result<(Position, u64)> {
    let (shared, room) = (&*step, room(step).clamp(1, u32::MAX as usize));
    let (memory, began, (to_load, mut taken)) = (&Semaphore::new(room), Instant::now(), mpsc::channel(1));
    let mut deleted = 0;
    let take = async {
        let (to_load, most_bytes) = (to_load, shared.gateway().host().limit(BYTES_FOR_A_STEP));
        let (mut bytes, mut writes) = (0, 0);
        while let Next::List(object, mapping) = next(manifest, Some(index), at) {
            for part in parts(store.json(object).await?, mapping).into_iter().skip(at.span) {
                // A step takes no further part once it has a second's worth of `requests_per_second`.
                let has_enough = bytes >= most_bytes || shared.rate().is_some_and(|rate| writes as f32 >= rate);
                if writes > 0 && (has_enough || began.elapsed() > TIME_FOR_A_STEP || shared.is_cancelled()) {
                    return Ok(());
                }
                let (size, loads) = match part {
                    Part::Span(Span { text_bytes, pieces, .. }) => {
                        writes += pieces.iter().map(|piece| piece.documents).sum::<u64>();
                        let load = |piece| load_piece(shared, (store, window), destination, piece, mapping).boxed();
                        (text_bytes, Vec::from_iter(pieces.into_iter().map(load)))
                    }
                    Part::Deletes(deletes) => {
                        (writes, deleted) = (writes + deletes.len() as u64, deleted + deletes.len());
                        let documents = Vec::from_iter(deletes.into_iter().map(as_document));
                        let size = documents.iter().map(|it| size_of::<Document>() + it.bytes()).sum();
                        (size, vec![write(shared, window, destination, documents).map_ok(|()| 0).boxed()])
                    }
                };
                (bytes, at.span) = (bytes + size, at.span + 1);
                for load in loads {
                    let held = memory.acquire_many(size.min(room) as u32).await;
                    to_load.send(load.inspect(|_| drop(held)).boxed()).await.map_err(|_| Failure::panic())?;
                }
            }
            (at.list, at.span) = (at.list + 1, 0);
        }
        Ok(())
    };
    let load = stream::poll_fn(move |context| taken.poll_recv(context))
        .buffer_unordered(PIECES_AT_ONCE)
        .try_collect::<Vec<usize>>()
        .boxed();
    let count: usize = try_join(take, load).await?.1.into_iter().sum();
    step.count(count + deleted);
    Ok((at, count as u64))
}

/// How many bytes of documents may be on their way at once.
pub fn room(step: &Step) -> usize {
    step.gateway().memory() / 64
}

async fn load_piece(
    step: &Step,
    (store, window): (&Store, &Window),
    destination: Destination<'_>,
    piece: Piece,
    mapping: Option<u64>,
) -> Result<usize> {
    let (text, object) = (store.text(&piece.object).await?, piece.object.clone());
    // All of a job's futures share one thread.
    let parse = move || -> serde_json::Result<Vec<Document>> {
        let lines = piece.lines(&text).map(epochal_json::from_slice).collect::<serde_json::Result<Vec<Line>>>()?;
        Ok(lines.into_iter().filter(|it| it.mapping == mapping).map(|it| it.into_document(&text)).collect())
    };
    let documents = step.gateway().host().blocking(parse).await.map_err(|error| store.damaged(&object, error))?;
    let count = documents.len();
    write(step, window, destination, documents).await.map(|()| count)
}

async fn write(step: &Step, window: &Window, destination: Destination<'_>, documents: Vec<Document>) -> Result<()> {
    let write = async {
        let writes = documents.into_iter().map(|document| destination.write_of(document)).collect();
        step.applier(Source::Backup).apply(Applier::batches(writes, None), Applier::BATCHES_AT_ONCE / NARROWEST).await
    };
    Ok(window.in_turn(write).await?)
}

/// Its version lasts as long again as that of a new delete. No client sees a delete's seq or epoch.
fn as_document((id, version): (String, u64)) -> Document {
    let (seq, epoch, routing, source, original_epoch, cost) = Default::default();
    Document { id, version, seq, epoch, routing, source, original_epoch, cost }
}

impl Line<'_> {
    pub fn into_write(self, destination: Destination, text: &Bytes) -> Mirrored {
        destination.write_of(self.into_document(text))
    }

    fn into_document(self, text: &Bytes) -> Document {
        let Line { epoch, original_epoch, seq, id, version, routing, source, .. } = self;
        let source = source.map(|source| text.slice_ref(source.get().as_bytes()));
        let (original_epoch, cost) = (Since(original_epoch), Since(0));
        Document { id, version, seq, epoch, routing, source, original_epoch, cost }
    }
}
