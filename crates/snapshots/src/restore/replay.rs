//! Writes a log's changes to the hidden indexes.
//!
//! A mapping cannot be taken back, and a step may be taken again. So a step ends before any index needs a second one.

use super::{Origin, Plan};
use crate::format::*;
use crate::lanes::{BATCHES_OF_A_RESTORE, Dealt, Lanes};
use crate::load::Line;
use crate::store::Store;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::applier::Destination;
use epochal_jobs::Step;
use epochal_model::{Epoch, FillToken, IndexId};
use futures::future::try_join;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

const PAGES_AT_ONCE: usize = 4;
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
    changes: Dealt,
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
    let (lanes, writing) = Lanes::open(step, BATCHES_OF_A_RESTORE);
    let deal = async move {
        let mut given = BTreeMap::new();
        while let Some(Stretch { place, mapping, changes, .. }) =
            next.take_if(|next| given.get(&next.place).is_none_or(|given| *given == next.mapping))
        {
            match &mapping {
                _ if given.contains_key(&place) => {}
                Mapping::Earlier(mapping) => plan.map(step, place, mapping).await?,
                Mapping::AsIn(definitions) => plan.map_as_in(step, place, definitions).await?,
                Mapping::Last => plan.map(step, place, &plan.chosen[place].1.json()?["mappings"]).await?,
            }
            given.insert(place, mapping);
            *count += changes.count() as u64;
            lanes.send(changes).await?;
            next = rest.try_next().await?;
        }
        drop(lanes);
        Ok(next)
    };
    Ok(try_join(deal, writing).await?.0)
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
            let mut by_mapping = BTreeMap::<_, Dealt>::new();
            for change in changes {
                let dealt = by_mapping.entry(change.mapping.unwrap_or(u64::MAX)).or_default();
                dealt.push(change.into_write(Destination::Fill(token), &text));
            }
            serde_json::Result::Ok(by_mapping)
        };
        let by_mapping = self.step.gateway().host().blocking(parse).await;
        let by_mapping = by_mapping.map_err(|error| self.store.damaged(object, error))?;
        self.changes_read.fetch_add(by_mapping.values().map(Dealt::count).sum(), Relaxed);
        // No mapping may be given before the changes that need an earlier one.
        let later = segment.changes[number + 1..].iter().filter(|it| it.index == *index);
        let awaited = later.flat_map(|it| it.mappings.values()).next();
        let stretch = |(ordinal, (mapping, changes))| {
            let mapping = match mappings.get(&mapping).or(awaited) {
                Some(earlier) => Mapping::Earlier(earlier.clone()),
                None if segment.epoch >= through => Mapping::Last,
                None => Mapping::AsIn(segment.definitions.clone()),
            };
            Stretch { at: (segment.after, (number, ordinal)), place, mapping, changes }
        };
        Ok(by_mapping.into_iter().enumerate().map(stretch).filter(|it| it.at >= self.from).collect())
    }
}
