//! Finds the snapshot and the part of the log that give an epoch or a time.

use crate::coverage::{Coverage, Range};
use crate::format::*;
use crate::store::{AT_ONCE, Store, Streams};
use crate::timeline::{self, Era};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object as Body};
use epochal_model::{Epoch, IndexId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, pin::pin};

/// The clocks of one cluster's gateways are taken to differ by no more.
const MAX_SKEW: Time = 60_000;

#[derive(Clone, Copy)]
pub enum Moment {
    Epoch(Epoch),
    Time(Time),
}

/// Where a restore takes its documents from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    pub snapshot: String,
    pub uuid: String,
    /// The epoch that is restored.
    pub epoch: Epoch,
    pub definitions: Object,
    /// The stream, and the epoch that the first segment follows.
    pub log: Option<(String, Epoch)>,
    /// If the log does not tell the definitions of that very epoch: earlier ones, and what to say if the change matters.
    pub doubt: Option<(Object, String)>,
    /// What the epochs up to that of the definitions have replaced.
    #[serde(default)]
    pub replaced: Vec<Object>,
    /// Whether the epoch may have had one that is in neither the earlier definitions nor the later.
    #[serde(default)]
    pub may_lack_an_index: bool,
    /// Those whose aliases at the epoch are not known.
    #[serde(default)]
    pub realiased: BTreeSet<IndexId>,
}

impl Moment {
    pub fn take(body: &mut Body) -> Result<Option<Moment>> {
        let time = |key: &str, value: serde_json::Value| {
            let parsed = value.as_str().and_then(|text| text.parse().ok()).map(jiff::Timestamp::as_millisecond);
            let expected = || json::expected(key, "a time such as 2027-01-08T13:00:00Z, or milliseconds", &value);
            parsed.or(value.as_i64()).ok_or_else(expected)
        };
        match (body.read("epoch", json::count)?, body.read("time", time)?) {
            (Some(_), Some(_)) => Err(Failure::illegal("give an [epoch] or a [time], and not both")),
            (epoch, time) => Ok(epoch.map(|it| Moment::Epoch(Epoch(it))).or(time.map(Moment::Time))),
        }
    }
}

impl Coverage {
    fn covers(&self, moment: Moment) -> bool {
        match moment {
            Moment::Epoch(epoch) => (self.bases[0].head.epoch..=self.last.epoch).contains(&epoch),
            Moment::Time(time) => self.eras.iter().any(|it| it.contains(time)),
        }
    }

    /// Whether it had ended when another began.
    fn precedes(&self, other: &Coverage) -> bool {
        let Head { epoch, started, .. } = other.bases[0].head;
        self.last.time <= started + if self.last.epoch < epoch { MAX_SKEW } else { 0 }
            && self.bases.iter().all(|it| it.head.order() < other.bases[0].head.order())
    }

    /// Tells a client how to get a moment from this part.
    fn offer(&self, moment: Option<Moment>) -> String {
        let base = self.bases.iter().map(|it| &it.head).rfind(|it| match moment {
            Some(Moment::Epoch(epoch)) => it.epoch <= epoch,
            Some(Moment::Time(time)) => it.started <= time,
            None => true,
        });
        let (name, Segment { epoch, time, .. }) = (&base.unwrap_or(&self.bases[0].head).name, &self.last);
        format!("[{name}], whose log ends with epoch {epoch} at {}", iso(*time))
    }

    async fn segment(&self, store: &Store, place: usize) -> Result<Segment> {
        store.required(&segment_path(&self.stream, self.afters[place])).await
    }

    /// Its last epoch, unless later ones were saved and lie behind a hole.
    async fn last_saved(&self, store: &Store) -> Result<Epoch> {
        let epoch = self.last.epoch;
        let is_cut_short = self.last.after < self.newest
            && match store.sound_segment(&self.stream, epoch).await? {
                // The listing of a folder may lack a segment that was written meanwhile.
                Some(next) => !store.has_all(next.objects()).await?,
                None => true,
            };
        if is_cut_short {
            let how =
                format!("is missing or cannot be read; to restore what comes before it, give the [epoch] {epoch}");
            return Err(store.damaged(&segment_path(&self.stream, epoch), how));
        }
        Ok(epoch)
    }

    /// The last epoch that is known to be no later by the clock of an era, and the place of the first segment that is later.
    async fn epoch_at(&self, store: &Store, era: &Era, time: Time) -> Result<(Epoch, usize)> {
        let ((mut epoch, mut known), mut unknown) = (era.from, era.places.clone());
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            match self.segment(store, middle).await? {
                segment if segment.time <= time => {
                    (epoch, known, unknown.start) = (epoch.max(segment.epoch), known.max(segment.time), middle + 1)
                }
                _ => unknown.end = middle,
            }
        }
        // A segment whose reading was slow has a time that is later than the first epochs of the next.
        for place in (unknown.start..era.places.end).take(2) {
            let segment = self.segment(store, place).await?;
            // A snapshot's time counts only where the log bears it out.
            for Manifest { head, .. } in self.bases.iter().filter(|_| place == unknown.start) {
                if head.epoch <= segment.epoch && (known..=time).contains(&head.started) {
                    (epoch, known) = (epoch.max(head.epoch), head.started);
                }
            }
            if segment.epoch < era.from.0 && segment.time > time + timeline::TOLERANCE {
                return Err(refusal(store, "the clocks disagreed about that time; give an [epoch]".into()));
            } else if known != time && segment.untimed(known).is_some_and(|from| from < time) {
                let last = segment.epoch;
                let reason = format!("at that time it was at some epoch from {epoch} to {last}; give an [epoch]");
                return Err(refusal(store, reason));
            }
            let times = segment.interior.iter().flat_map(|it| &it.times);
            epoch = times.filter(|it| it.1 <= time).map(|it| it.0).fold(epoch, Epoch::max);
            known = segment.time;
        }
        Ok((epoch, unknown.start))
    }

    /// Whether a time, which is that of a place, was told by one gateway's clock that may have been wrong.
    async fn is_doubtful(&self, store: &Store, place: usize, time: Time) -> Result<bool> {
        if !self.segment(store, place.saturating_sub(1)).await?.is_by_one_clock() {
            return Ok(false);
        }
        let read = |place: usize| async move {
            Result::Ok(store.sound_segment(&self.stream, self.afters[place]).await?.map(|it| (place, it)))
        };
        let mut segments = pin!(stream::iter(0..self.afters.len()).map(read).buffered(AT_ONCE));
        let mut first = Vec::new();
        while let Some(next) = segments.try_next().await? {
            // One that cannot be read may have had a trace.
            let Some((place, segment)) = next.filter(|(place, _)| *place <= timeline::MAX_BY_ONE_CLOCK) else {
                return Ok(true);
            };
            let is_last = !segment.is_by_one_clock();
            first.push((place, segment));
            if is_last {
                break;
            }
        }
        Ok(timeline::times_of_one_clock(&self.bases[0].head, &first).iter().any(|it| it.0 < time && time < it.1))
    }

    async fn origin(&self, store: &Store, epoch: Epoch) -> Result<Origin> {
        let mut bases = Vec::from_iter(self.bases.iter().filter(|it| it.head.epoch <= epoch));
        let Head { name, uuid, .. } = &bases.last().expect("the epoch is covered").head;
        bases.retain(|it| !self.hollow.contains_key(&it.head.uuid));
        let Some(&base) = bases.last() else {
            let mut failure = self.hollow[uuid].clone();
            failure.reason += &format!("; to restore the indexes that do not need it, name the snapshot [{name}]");
            return Err(failure);
        };
        let Some(place) = self.afters.partition_point(|&after| after < epoch).checked_sub(1) else {
            return Ok(Origin::of(base));
        };
        let last = self.segment(store, place).await?;
        let is_exact = last.interior.as_ref().is_some_and(|it| it.is_exact);
        // Clients may delete their own snapshots at any time, whereas the retention waits for a restore.
        let base = bases.into_iter().rfind(|it| is_exact && it.head.is_automatic()).unwrap_or(base);
        let first = self.afters.partition_point(|&after| after <= base.head.epoch) - 1;
        let log = (base.head.epoch < epoch).then(|| (self.stream.clone(), self.afters[first]));
        let (replaced, realiased) = last.interior.clone().map(|it| (it.replaced, it.realiased)).unwrap_or_default();
        let origin =
            Origin { epoch, definitions: last.definitions.clone(), log, replaced, realiased, ..Origin::of(base) };
        if epoch == last.epoch || is_exact {
            return Ok(origin);
        }
        let (since, earlier) = match place == 0 || place == first && base.head.has_global_state {
            true => (base.head.epoch, base.definitions.clone()),
            false => (last.after, self.segment(store, place - 1).await?.definitions),
        };
        let nearest = format!("between epochs {since} and {}; give one of those", last.epoch);
        if since == epoch {
            Ok(Origin::of(base))
        } else if last.interior.as_ref().is_some_and(|it| it.lacks_changes) {
            let reason = format!("the log lacks an index that was deleted {nearest}, or name others in full");
            Ok(Origin { doubt: Some((earlier, reason)), may_lack_an_index: true, ..origin })
        } else {
            let reason =
                format!("some of what is to be restored was made, deleted or redefined {nearest}, or restore less");
            Ok(Origin { doubt: (!last.is_exact(&earlier)).then_some((earlier, reason)), ..origin })
        }
    }
}

/// The epoch of a time that some parts of logs cover, unless a clock may have been wrong.
async fn epoch_of(store: &Store, parts: &[&Coverage], time: Time) -> Result<Epoch> {
    let (mut epochs, mut is_sure) = (Vec::new(), true);
    for part in parts {
        for era in part.eras.iter().filter(|it| it.contains(time)) {
            let (epoch, place) = part.epoch_at(store, era, time).await?;
            is_sure = is_sure && era.is_trusted() && !part.is_doubtful(store, place, time).await?;
            epochs.push(epoch);
        }
    }
    epochs.dedup();
    if let ([epoch], true) = (&epochs[..], is_sure) {
        return Ok(*epoch);
    }
    let epochs = Vec::from_iter(epochs.iter().map(Epoch::to_string)).join(" and at epoch ");
    let reason = format!(
        "the clock has been set, or may have been, so that time is in doubt: it showed that at epoch {epochs}; give an [epoch]"
    );
    Err(refusal(store, reason))
}

/// Tells a client where the clock has skipped a time, if it has.
fn skipping(all: &[Coverage], moment: Option<Moment>) -> Option<String> {
    let Some(Moment::Time(time)) = moment else { return None };
    let pair = all.iter().flat_map(|it| it.eras.windows(2)).rfind(|it| it[0].to.1 < time && time < it[1].from.1)?;
    let (before, after) = (pair[0].to.0, pair[1].from.0);
    Some(format!("the clock was set past that time, between epochs {before} and {after}; give an [epoch]"))
}

fn refusal(store: &Store, reason: String) -> Failure {
    Failure::bad_request("snapshot_restore_exception", format!("[{}] {reason}", store.name))
}

impl Origin {
    fn of(Manifest { head, definitions, .. }: &Manifest) -> Origin {
        let (snapshot, uuid, definitions) = (head.name.clone(), head.uuid.clone(), definitions.clone());
        Origin {
            snapshot,
            uuid,
            epoch: head.epoch,
            definitions,
            log: None,
            doubt: None,
            replaced: Vec::new(),
            may_lack_an_index: false,
            realiased: BTreeSet::new(),
        }
    }
}

/// With neither a snapshot nor a moment, it is the last epoch that is covered. `cluster` is the one that asks.
pub async fn find(store: &Store, cluster: u64, snapshot: Option<&str>, moment: Option<Moment>) -> Result<Origin> {
    let refusal = |reason| refusal(store, reason);
    let manifests = match snapshot {
        Some(name) => {
            let is_name = crate::repository::check_name("snapshot", name).is_ok();
            let found = if is_name { store.manifest(name).await? } else { None };
            let found = found.ok_or_else(|| crate::endpoints::no_such_snapshot(&store.name, name))?;
            if moment.is_none_or(|it| matches!(it, Moment::Epoch(epoch) if epoch == found.head.epoch)) {
                return Ok(Origin::of(&found));
            }
            vec![found]
        }
        None => {
            let roots = store.roots().await?;
            // To pass it over could restore an older epoch than was meant.
            if let Some(failure) = roots.damaged.into_values().next().filter(|_| moment.is_none()) {
                return Err(failure);
            }
            roots.manifests
        }
    };
    // From a snapshot that is named, an index can be restored although another has lost objects.
    let (all, streams) = Coverage::checked(store, &manifests, snapshot.is_none()).await?;
    let fitting = Vec::from_iter(all.iter().filter(|it| moment.is_none_or(|moment| it.covers(moment))));
    let Some(coverage) = fitting.last() else {
        let why = skipping(&all, moment).map(|reason| reason + "; ").unwrap_or_default();
        let covered = if all.is_empty() {
            "nothing".into()
        } else {
            Vec::from_iter(all.iter().flat_map(|it| &it.ranges).map(Range::describe)).join(", ")
        };
        return Err(refusal(format!("that moment cannot be restored: {why}the continuous backup covers {covered}")));
    };
    let is_beyond = |it: &&Manifest| {
        let is_covered =
            |part: &Coverage| is_stream_of(&part.stream, it.head.cluster) && it.head.epoch <= part.last.epoch;
        moment.is_none() && it.head.is_automatic() && !all.iter().any(is_covered)
    };
    let beyond = manifests.iter().filter(is_beyond).rfind(|it| it.head.order() >= coverage.bases[0].head.order());
    // Whoever has a log of their own here may well mean an epoch of that.
    let own = all.iter().filter(|it| it.bases[0].head.cluster == cluster);
    let bases = fitting.iter().copied().chain(own).map(|it| &it.bases[0]).chain(beyond);
    if BTreeSet::from_iter(bases.map(|it| it.head.cluster)).len() > 1 {
        return Err(refusal(
            "it has the logs of several clusters; name a snapshot to go on from, and an [epoch]".into(),
        ));
    }
    // Clones of one cluster have its id, and the same epochs. But no snapshot names the streams of both.
    let is_rival = |other: &&&Coverage| {
        let names_both = |it: &Manifest| it.head.is_base_of(&other.stream) && it.head.is_base_of(&coverage.stream);
        !manifests.iter().any(names_both) && (matches!(moment, Some(Moment::Epoch(_))) || !other.precedes(coverage))
    };
    if let Some(rival) = fitting.iter().rfind(is_rival) {
        let [one, other] = [rival, coverage].map(|it| it.offer(moment));
        return Err(refusal(format!(
            "it has the logs of several copies of one cluster, or its clocks were set back; name a snapshot to go on from, and an [epoch]: {one}, or {other}"
        )));
    }
    let epoch = match moment {
        None => coverage.last_saved(store).await?,
        Some(Moment::Epoch(epoch)) => epoch,
        Some(Moment::Time(time)) => epoch_of(store, &fitting, time).await?,
    };
    match beyond {
        Some(snapshot) => check_is_last(store, snapshot, &streams).await.map(|()| Origin::of(snapshot)),
        None => coverage.origin(store, epoch).await,
    }
}

/// Fails if a log goes further than a snapshot which no part of it covers.
async fn check_is_last(store: &Store, Manifest { head, .. }: &Manifest, streams: &Streams) -> Result<()> {
    for (stream, afters) in streams.iter().filter(|(stream, _)| head.is_base_of(stream)) {
        if store.sound_segment(stream, afters[afters.len() - 1]).await?.is_none_or(|last| last.epoch > head.epoch) {
            let how = format!("has a hole at epoch {}; to restore that, name the snapshot [{}]", head.epoch, head.name);
            return Err(store.damaged(&format!("log/{stream}"), how));
        }
    }
    Ok(())
}
