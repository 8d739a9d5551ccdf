//! Writes a log's changes to the hidden indexes.
//!
//! Only the order of each document's own changes matters. So the documents are dealt out to *lanes*, which wait neither for
//! each other nor for the store.
//!
//! A mapping cannot be taken back, and a step may be taken again. So a step ends before any index needs a second one.

use super::load::{Line, room};
use super::{Origin, Plan};
use crate::format::*;
use crate::store::Store;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::applier::{Applier, Mirrored, Source};
use epochal_jobs::Step;
use epochal_model::{Epoch, FillToken, IndexId, Slot, Write};
use futures::future::{try_join, try_join_all};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const LANES: usize = 16;
const PAGES_AT_ONCE: usize = 4;
/// Of the changes that are in the lanes.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// A step begins no further segment after so long, or once it has read a second's worth of `requests_per_second`.
const STEP: Duration = Duration::from_secs(4);

/// The place of a page in its segment, and of a stretch in that page.
pub type Offset = (usize, usize);

/// Changes of one index, in order, that are written under one mapping.
struct Stretch {
    /// With the epoch that its segment follows.
    at: (Epoch, Offset),
    place: usize,
    mapping: Mapping,
    by_lane: [Vec<Mirrored>; LANES],
}

#[derive(PartialEq)]
enum Mapping {
    Earlier(Json),
    AsIn(Object),
    /// That of the epoch which is restored.
    Last,
}

/// What is wanted of a stream.
struct Log<'a> {
    step: &'a Step,
    store: Store,
    stream: &'a str,
    /// The snapshot's epoch, and the one that is restored.
    epochs: (Epoch, Epoch),
    places: BTreeMap<IndexId, (usize, FillToken)>,
    changes_read: AtomicUsize,
    /// The first stretch of the step.
    from: (Epoch, Offset),
}

/// Replays the next stretches, and counts their changes. Gives where to go on, unless all are replayed.
pub async fn log(
    step: &mut Step,
    plan: &mut Plan,
    origin: &Origin,
    from: (Epoch, Offset),
    count: &mut u64,
) -> Result<Option<(Epoch, Offset)>> {
    let (stream, _) = origin.log.as_ref().ok_or_else(Failure::panic)?;
    let places = plan.chosen.iter().enumerate().map(|(place, (_, it))| (it.id, (place, plan.token(place)))).collect();
    let epochs = (plan.manifest.head.epoch, origin.epoch);
    let log = Log { step, store: plan.store.clone(), stream, epochs, places, changes_read: 0.into(), from };
    let (mut after, counted) = (from.0, *count);
    let mut stretches = log.stretches(&mut after);
    let first = stretches.try_next().await?;
    let next = write_until_remapped(step, plan, first, &mut stretches, count).await?;
    drop(stretches);
    step.count((*count - counted) as usize);
    Ok(next.map(|next| next.at).or((after < origin.epoch).then_some((after, Offset::default()))))
}

/// Gives the first stretch that needs another mapping, once all before it are written.
async fn write_until_remapped(
    step: &Step,
    plan: &mut Plan,
    mut next: Option<Stretch>,
    rest: &mut BoxStream<'_, Result<Stretch>>,
    count: &mut u64,
) -> Result<Option<Stretch>> {
    let max_bytes = step.gateway().host().limit(MAX_WAITING_BYTES.min(room(step)));
    let room = Arc::new(Semaphore::new(max_bytes));
    let (lanes, ends): (Vec<_>, Vec<_>) = (0..LANES).map(|_| unbounded_channel()).unzip();
    let deal = async move {
        let mut given = BTreeMap::new();
        while let Some(Stretch { place, mapping, by_lane, .. }) =
            next.take_if(|next| given.get(&next.place).is_none_or(|given| *given == next.mapping))
        {
            match &mapping {
                _ if given.contains_key(&place) => {}
                Mapping::Earlier(mapping) => plan.map(step, place, mapping).await?,
                Mapping::AsIn(definitions) => plan.map_as_in(step, place, definitions).await?,
                Mapping::Last => plan.map(step, place, &plan.chosen[place].1.json()?["mappings"]).await?,
            }
            given.insert(place, mapping);
            for (lane, writes) in lanes.iter().zip(by_lane) {
                *count += writes.len() as u64;
                let bytes: usize = writes.iter().map(|(write, _)| 2 * size_of::<Write>() + write.action.bytes()).sum();
                let permit = room.clone().acquire_many_owned(bytes.min(max_bytes) as u32).await;
                lane.send((writes, permit.expect("it is never closed"))).map_err(|_| Failure::panic())?;
            }
            next = rest.try_next().await?;
        }
        drop(lanes);
        Ok(next)
    };
    let writers = Vec::from_iter(ends.into_iter().map(|lane| write_lane(step, lane)));
    Ok(try_join(deal, try_join_all(writers)).await?.0)
}

async fn write_lane(step: &Step, mut lane: UnboundedReceiver<(Vec<Mirrored>, OwnedSemaphorePermit)>) -> Result<()> {
    let mut waiting = Vec::new();
    while lane.recv_many(&mut waiting, usize::MAX).await > 0 {
        let mut writes = Vec::new();
        waiting.iter_mut().for_each(|(more, _)| writes.append(more));
        step.applier(Source::Backup).apply(Applier::batches(writes, None), Applier::BATCHES_AT_ONCE / LANES).await?;
        waiting.clear();
    }
    Ok(())
}

impl Log<'_> {
    /// Those of one step. Once they have ended, `after` is the end of their last segment.
    fn stretches<'a>(&'a self, after: &'a mut Epoch) -> BoxStream<'a, Result<Stretch>> {
        let began = Instant::now();
        let segments = stream::try_unfold(after, move |after| async move {
            let has_enough = self.step.rate().is_some_and(|rate| self.changes_read.load(Relaxed) as f32 >= rate);
            if *after >= self.epochs.1 || began.elapsed() > STEP || has_enough {
                return Ok(None);
            }
            let path = segment_path(self.stream, *after);
            let segment: Segment = self.store.required(&path).await?;
            if segment.after != *after || segment.epoch <= *after {
                return Err(self.store.damaged(&path, "is of other epochs"));
            }
            *after = segment.epoch;
            Ok(Some((Arc::new(segment), after)))
        });
        let pages = segments.map_ok(move |segment| {
            stream::iter(0..segment.changes.len()).map(move |number| Ok(self.read_page(segment.clone(), number)))
        });
        let pages = pages.try_flatten().try_buffered(PAGES_AT_ONCE);
        pages.map_ok(|stretches| stream::iter(stretches).map(Ok)).try_flatten().boxed()
    }

    async fn read_page(&self, segment: Arc<Segment>, number: usize) -> Result<Vec<Stretch>> {
        let Changes { index, object, mappings, .. } = &segment.changes[number];
        let is_due = (segment.after, (number, usize::MAX)) >= self.from;
        let Some(&(place, token)) = self.places.get(index).filter(|_| is_due) else { return Ok(Vec::new()) };
        let (text, (since, through)) = (self.store.text(object).await?, self.epochs);
        let parse = move || {
            let mut changes = lines(&text).map(epochal_json::from_slice).collect::<serde_json::Result<Vec<Line>>>()?;
            changes.retain(|change| since < change.epoch && change.epoch <= through);
            // Sorting them by their mappings must not reorder a document's changes.
            if !changes.is_sorted_by_key(|change| change.mapping.unwrap_or(u64::MAX)) {
                changes =
                    BTreeMap::from_iter(changes.into_iter().map(|it| (it.id.clone(), it))).into_values().collect();
            }
            let mut by_mapping = BTreeMap::<_, [Vec<Mirrored>; LANES]>::new();
            for change in changes {
                let lanes = by_mapping.entry(change.mapping.unwrap_or(u64::MAX)).or_default();
                lanes[usize::from(Slot::of(&change.id).0) % LANES].push(change.into_write(token, &text));
            }
            serde_json::Result::Ok(by_mapping)
        };
        let by_mapping = self.step.gateway().host().blocking(parse).await;
        let by_mapping = by_mapping.map_err(|error| self.store.damaged(object, error))?;
        self.changes_read.fetch_add(by_mapping.values().flatten().map(Vec::len).sum(), Relaxed);
        // No mapping may be given before the changes that need an earlier one.
        let later = segment.changes[number + 1..].iter().filter(|it| it.index == *index);
        let awaited = later.flat_map(|it| it.mappings.values()).next();
        let stretch = |(ordinal, (mapping, by_lane))| {
            let mapping = match mappings.get(&mapping).or(awaited) {
                Some(earlier) => Mapping::Earlier(earlier.clone()),
                None if segment.epoch >= through => Mapping::Last,
                None => Mapping::AsIn(segment.definitions.clone()),
            };
            Stretch { at: (segment.after, (number, ordinal)), place, mapping, by_lane }
        };
        Ok(by_mapping.into_iter().enumerate().map(stretch).filter(|it| it.at >= self.from).collect())
    }
}
