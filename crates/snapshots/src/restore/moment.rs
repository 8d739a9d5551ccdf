//! Finds the snapshot and the part of the log that give an epoch or a time.

use crate::format::*;
use crate::store::Store;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object as Body};
use epochal_model::Epoch;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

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
    /// If the definitions changed at about that epoch: the earlier ones, and what to say if the change matters.
    pub doubt: Option<(Object, String)>,
}

/// What one stream can restore.
pub struct Coverage {
    pub stream: String,
    /// The epochs that its segments follow.
    pub afters: Vec<Epoch>,
    /// At least one, the oldest first.
    pub bases: Vec<Manifest>,
    pub last: Segment,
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
    /// The oldest first.
    pub async fn all(store: &Store, manifests: &[Manifest]) -> Result<Vec<Coverage>> {
        let mut all = Vec::new();
        for (stream, afters) in store.streams().await? {
            let last: Segment = store.required(&segment_path(&stream, afters[afters.len() - 1])).await?;
            let is_base = |it: &&Manifest| {
                it.head.is_base
                    && is_stream_of(&stream, it.head.cluster)
                    && (afters[0]..=last.epoch).contains(&it.head.epoch)
            };
            let mut bases = Vec::from_iter(manifests.iter().filter(is_base).cloned());
            bases.sort_by_key(|it| it.head.epoch);
            if !bases.is_empty() {
                all.push(Coverage { stream, afters, bases, last });
            }
        }
        all.sort_by_key(|it| it.last.time);
        Ok(all)
    }

    fn covers(&self, moment: Moment) -> bool {
        match moment {
            Moment::Epoch(epoch) => (self.bases[0].head.epoch..=self.last.epoch).contains(&epoch),
            Moment::Time(time) => (self.bases[0].head.started..=self.last.time).contains(&time),
        }
    }

    fn describe(&self) -> String {
        let (first, last) = (&self.bases[0].head, &self.last);
        format!("epochs {} to {} ({} to {})", first.epoch, last.epoch, iso(first.started), iso(last.time))
    }

    async fn segment(&self, store: &Store, place: usize) -> Result<Segment> {
        store.required(&segment_path(&self.stream, self.afters[place])).await
    }

    /// The last epoch that is known to be no later. A segment's time is never before that of the one before it.
    async fn epoch_at(&self, store: &Store, time: Time) -> Result<Epoch> {
        let bases = self.bases.iter().filter(|it| it.head.started <= time);
        let mut epoch = bases.map(|it| it.head.epoch).max().unwrap_or_default();
        let mut unknown = 0..self.afters.len();
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end);
            match self.segment(store, middle).await? {
                segment if segment.time <= time => (epoch, unknown.start) = (epoch.max(segment.epoch), middle + 1),
                _ => unknown.end = middle,
            }
        }
        Ok(epoch)
    }

    async fn origin(&self, store: &Store, epoch: Epoch) -> Result<Origin> {
        let base = self.bases.iter().rfind(|it| it.head.epoch <= epoch).expect("the epoch is covered");
        if base.head.epoch == epoch {
            return Ok(Origin::of(base));
        }
        let first = self.afters.partition_point(|&after| after <= base.head.epoch) - 1;
        let place = self.afters.partition_point(|&after| after < epoch) - 1;
        let last = self.segment(store, place).await?;
        let (since, earlier) = match place == first {
            true => (base.head.epoch, base.definitions.clone()),
            false => (last.after, self.segment(store, place - 1).await?.definitions),
        };
        let reason = format!(
            "an index was made or deleted, or its aliases or settings changed, between epochs {since} and {}; give one of \
             those, or name other [indices]",
            last.epoch
        );
        let doubt = (epoch < last.epoch && earlier != last.definitions).then_some((earlier, reason));
        let log = Some((self.stream.clone(), self.afters[first]));
        Ok(Origin { epoch, definitions: last.definitions, log, doubt, ..Origin::of(base) })
    }
}

impl Origin {
    fn of(Manifest { head, definitions, .. }: &Manifest) -> Origin {
        let (snapshot, uuid, definitions) = (head.name.clone(), head.uuid.clone(), definitions.clone());
        Origin { snapshot, uuid, epoch: head.epoch, definitions, log: None, doubt: None }
    }
}

/// With neither a snapshot nor a moment, it is the last epoch that is covered.
pub async fn find(store: &Store, snapshot: Option<&str>, moment: Option<Moment>) -> Result<Origin> {
    let refusal =
        |reason: String| Failure::bad_request("snapshot_restore_exception", format!("[{}] {reason}", store.name));
    let manifests = match snapshot {
        Some(name) => {
            let is_name = crate::repository::check_name("snapshot", name).is_ok();
            let found = if is_name { store.root::<Manifest>(&manifest_path(name)).await? } else { None };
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
    let all = Coverage::all(store, &manifests).await?;
    let fitting = Vec::from_iter(all.iter().filter(|it| moment.is_none_or(|moment| it.covers(moment))));
    let Some(coverage) = fitting.last() else {
        let covered = if all.is_empty() {
            "nothing".into()
        } else {
            Vec::from_iter(all.iter().map(Coverage::describe)).join(", ")
        };
        return Err(refusal(format!("that moment cannot be restored: the continuous backup covers {covered}")));
    };
    if BTreeSet::from_iter(fitting.iter().map(|it| it.bases[0].head.cluster)).len() > 1 {
        return Err(refusal(
            "it has the logs of several clusters; name a snapshot to go on from, and an [epoch]".into(),
        ));
    }
    let epoch = match moment {
        None => coverage.last.epoch,
        Some(Moment::Epoch(epoch)) => epoch,
        Some(Moment::Time(time)) => coverage.epoch_at(store, time).await?,
    };
    coverage.origin(store, epoch).await
}
