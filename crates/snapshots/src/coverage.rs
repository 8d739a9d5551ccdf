//! Finds what a repository's logs can restore, without reading all of their segments.

use crate::format::*;
use crate::inventory::{Hollow, Inventory, find_hollow};
use crate::store::{AT_ONCE, Store, Streams, is_damage};
use crate::timeline::{self, Era, Interval, LONGEST_USUAL_SEGMENT};
use epochal_dsl::failure::Result;
use epochal_model::Epoch;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

/// Segments that have no series can only be checked one by one. That is done for so many at the end of a stream.
const MAX_WITHOUT_SERIES: usize = 1000;

/// Only reading a segment shows damage. That is done for so many at the end of a stream, which is more than an hour's.
const MAX_READ_THROUGH: usize = 4000;

/// A part of a stream that has no hole, and has a snapshot to go on from.
pub struct Coverage {
    pub stream: String,
    /// The epochs that its segments follow.
    pub afters: Vec<Epoch>,
    /// At least one, the oldest first.
    pub bases: Vec<Manifest>,
    /// Those of them that lack an object.
    pub hollow: Hollow,
    pub last: Segment,
    /// The epoch that the last file of its whole stream follows.
    pub newest: Epoch,
    /// What it restores exactly, which is nothing if all of its bases are hollow.
    pub ranges: Vec<Range>,
    /// At least one.
    pub eras: Vec<Era>,
}

pub struct Range {
    from: (Epoch, Time),
    to: (Epoch, Time),
    /// Between these times, it is not known which epoch was the last.
    untimed: Vec<Interval>,
}

/// What is done beyond finding the segments that are missing.
#[derive(Default)]
struct Checks {
    /// So many are read at the end of each stream.
    tail: usize,
    /// The objects of all segments.
    changes: Option<Inventory>,
    hollow: Hollow,
}

impl Checks {
    /// `None` if it is a hole.
    async fn segment(&self, store: &Store, stream: &str, after: Epoch) -> Result<Option<Segment>> {
        let segment = store.sound_segment(stream, after).await?;
        let Some((changes, found)) = self.changes.as_ref().zip(segment.as_ref()) else { return Ok(segment) };
        match changes.require(store, &found.objects()).await {
            Err(failure) if is_damage(&failure) => Ok(None),
            checked => checked.map(|()| segment),
        }
    }

    /// For each segment, the tally of what lies in its folder and in those before it.
    fn tallies(&self, stream: &str, afters: &[Epoch]) -> Option<BTreeMap<Epoch, u64>> {
        let (changes, mut sum) = (self.changes.as_ref()?, 0u64);
        let add = |&after: &Epoch| {
            sum = sum.wrapping_add(changes.tally(&changes_folder(stream, after)));
            (after, sum)
        };
        Some(afters.iter().map(add).collect())
    }
}

impl Coverage {
    /// The oldest first. It reads few segments, so it finds those that are missing, but seldom one that is damaged.
    pub async fn all(store: &Store, manifests: &[Manifest]) -> Result<Vec<Coverage>> {
        Coverage::find(store, manifests, &store.streams().await?, Checks::default()).await
    }

    /// The same, for what a client is told. It reads each of the latest segments, and also gives the streams.
    /// With `needs_all`, it looks for the objects of every index.
    pub async fn checked(store: &Store, manifests: &[Manifest], needs_all: bool) -> Result<(Vec<Coverage>, Streams)> {
        let mut checks = Checks { tail: MAX_READ_THROUGH, ..Checks::default() };
        let streams = match needs_all {
            false => store.streams().await?,
            true => {
                let bases = Vec::from_iter(manifests.iter().filter(|it| it.head.is_base).cloned());
                let (streams, changes, hollow) =
                    futures::try_join!(store.streams(), store.list_into("changes"), find_hollow(store, &bases))?;
                (checks.changes, checks.hollow) = (Some(changes), hollow);
                streams
            }
        };
        Ok((Coverage::find(store, manifests, &streams, checks).await?, streams))
    }

    async fn find(store: &Store, manifests: &[Manifest], streams: &Streams, checks: Checks) -> Result<Vec<Coverage>> {
        let mut all = Vec::new();
        for (stream, mut afters) in streams.clone() {
            let is_base = |it: &&Manifest| it.head.is_base_of(&stream) && afters[0] <= it.head.epoch;
            let mut bases = Vec::from_iter(manifests.iter().filter(is_base));
            bases.sort_by_key(|it| it.head.epoch);
            let Some(oldest) = bases.first() else { continue };
            let newest = afters[afters.len() - 1];
            afters.drain(..afters.partition_point(|&after| after < oldest.head.epoch).saturating_sub(1));
            let samples = sample(store, &stream, &mut afters, &checks).await?;
            let is_unbroken = |(place, one): &(usize, Segment), (next, other): &(usize, Segment)| {
                place + 1 < *next || one.epoch == other.after
            };
            for part in samples.chunk_by(is_unbroken) {
                let Some(((first, _), (end, last))) = part.first().zip(part.last()) else { continue };
                let within = bases.iter().filter(|it| (afters[*first]..=last.epoch).contains(&it.head.epoch));
                let bases = Vec::from_iter(within.copied().cloned());
                if bases.is_empty() {
                    continue;
                }
                let oldest = bases.iter().find(|it| !checks.hollow.contains_key(&it.head.uuid));
                let eras = Era::all(&bases[0].head, part);
                let ranges = oldest.map(|oldest| ranges(oldest, part, &eras)).unwrap_or_default();
                let (afters, hollow, last) = (afters[*first..=*end].to_vec(), checks.hollow.clone(), last.clone());
                all.push(Coverage { stream: stream.clone(), afters, bases, hollow, last, newest, ranges, eras });
            }
        }
        all.sort_by_key(|it| (it.bases[it.bases.len() - 1].head.order.unwrap_or(it.last.time), it.last.epoch));
        Ok(all)
    }
}

/// Reads the first segment, the last and a tail before that, and by halving, both neighbours wherever a series ends or a folder
/// is not as it was written. Gives each with its place. Those that turn out to be holes are taken out of `afters`.
async fn sample(
    store: &Store,
    stream: &str,
    afters: &mut Vec<Epoch>,
    checks: &Checks,
) -> Result<Vec<(usize, Segment)>> {
    let (tail, tallies) = (checks.tail, checks.tallies(stream, afters));
    let surplus = |it: &Segment| Some(tallies.as_ref()?.get(&it.after)?.wrapping_sub(it.interior.as_ref()?.tally));
    let mut known = BTreeMap::<usize, Segment>::new();
    loop {
        let ends =
            afters.len().checked_sub(1).into_iter().flat_map(|last| (last.saturating_sub(tail)..=last).chain([0]));
        let mut wanted = BTreeSet::from_iter(ends.filter(|end| !known.contains_key(end)));
        for ((&place, one), (&next, other)) in known.iter().zip(known.iter().skip(1)) {
            let is_settled = match [one, other].map(|it| it.interior.as_ref().map(|it| it.series)) {
                [Some((first, number)), Some(series)] => {
                    // Definitions are shared, so no tally has them.
                    let is_redefined = one.definitions != other.definitions && known.len() < 2 * tail;
                    series == (first, number + next - place) && surplus(one) == surplus(other) && !is_redefined
                }
                [None, None] => next + MAX_WITHOUT_SERIES < afters.len(),
                _ => false,
            };
            wanted.extend((!is_settled && place + 1 < next).then_some(place.midpoint(next)));
        }
        if wanted.is_empty() {
            return Ok(known.into_iter().collect());
        }
        let wanted = Vec::from_iter(wanted.into_iter().map(|place| afters[place]));
        let read = |after| async move { Result::Ok((after, checks.segment(store, stream, after).await?)) };
        let mut read: BTreeMap<_, _> = stream::iter(wanted).map(read).buffered(AT_ONCE).try_collect().await?;
        read.extend(known.into_iter().map(|(place, segment)| (afters[place], Some(segment))));
        if read.values().any(Option::is_none) {
            afters.retain(|after| read.get(after).is_none_or(Option::is_some));
        }
        known =
            read.into_iter().filter_map(|(after, segment)| afters.binary_search(&after).ok().zip(segment)).collect();
    }
}

fn ranges(base: &Manifest, samples: &[(usize, Segment)], eras: &[Era]) -> Vec<Range> {
    let beginning = |from| Range { from, to: from, untimed: Vec::new() };
    let later = &samples[samples.partition_point(|(_, it)| it.epoch < base.head.epoch)..];
    let (mut all, mut open) = (Vec::new(), beginning((base.head.epoch, base.head.started)));
    open.to.1 = timeline::start_of(&base.head, &later[0].1);
    let mut definitions = &base.definitions;
    for (_, segment) in later {
        let end = (segment.epoch, if segment.step.is_some() { segment.time } else { segment.time.max(open.to.1) });
        // Only the one that begins a series can have a flaw, and what comes just before that one is known.
        if segment.after <= open.to.0 {
            let untimed = segment.untimed(open.to.1).filter(|_| open.to.1 < segment.time);
            if !segment.is_exact(definitions) && open.to.0.next() < segment.epoch {
                all.push(std::mem::replace(&mut open, beginning(end)));
            } else {
                open.untimed.extend(untimed.map(|from| (from.max(open.from.1), segment.time)));
            }
        }
        (open.to, definitions) = (end, &segment.definitions);
    }
    all.push(open);
    let doubtful = [timeline::stepped_times(eras), timeline::times_of_one_clock(&base.head, samples)].concat();
    for Range { from, to, untimed } in &mut all {
        untimed.extend(doubtful.iter().filter(|(after, before)| *after < to.1 && from.1 < *before));
        *untimed = timeline::joined(std::mem::take(untimed));
    }
    all
}

impl Segment {
    /// Whether each of its epochs can be restored exactly, given the definitions before it.
    pub fn is_exact(&self, earlier: &Object) -> bool {
        self.interior.as_ref().map_or_else(|| are_alike(earlier, &self.definitions), |it| it.is_exact)
    }

    /// See [`Interior::untimed`]. It takes the time of what comes before.
    pub fn untimed(&self, earlier: Time) -> Option<Time> {
        let was_held_up = self.time - earlier > LONGEST_USUAL_SEGMENT && !self.changes.is_empty();
        self.interior.as_ref().map_or(was_held_up.then_some(earlier), |it| it.untimed)
    }
}

impl Range {
    pub fn to_json(&self) -> Json {
        let Range { from, to, untimed } = self;
        let mut json = json!({"from_epoch": from.0, "to_epoch": to.0, "from_time": iso(from.1), "to_time": iso(to.1)});
        if !untimed.is_empty() {
            json["except_times"] = untimed.iter().map(|it| json!({"after": iso(it.0), "before": iso(it.1)})).collect();
        }
        json
    }

    pub fn describe(&self) -> String {
        format!("epochs {} to {} ({} to {})", self.from.0, self.to.0, iso(self.from.1), iso(self.to.1))
    }
}
