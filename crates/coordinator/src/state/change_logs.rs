//! Begins and drops the volumes of the [change logs](epochal_model::DocumentChange).
//!
//! A volume's rows have the seqs of its index, and it is allotted the same ones, so a repartitioning takes it along
//! like an index. No reader can hold up a write, or keep a change beyond the retention. A job can let it go sooner. What a
//! continuous backup has yet to save is kept for at least the usual retention, since one index's gap would be that of all.

use super::{Draft, State};
use crate::catalog::{ChangeLog, Entry};
use crate::job::JobId;
use crate::proposal::{Outcome, Share};
use epochal_compat::Since;
use epochal_model::{Epoch, IndexId, LogTime, Recording, Schema};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// So a log takes up to a quarter more than its retention asks for.
const VOLUMES_FOR_A_RETENTION: u32 = 4;
const MIN_VOLUME_TIME: Duration = Duration::from_secs(5);

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Volumes {
    made: u32,
    /// By their tables.
    kept: BTreeMap<IndexId, Volume>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Volume {
    began: LogTime,
    last_written: (Epoch, LogTime),
    /// Whether a disk needs its room, or its only follower is done with it.
    is_unwanted: bool,
}

impl State {
    /// Has volumes dropped before their time, with all that come before them in their logs.
    pub(super) fn give_up_volumes(&mut self, tables: &[IndexId]) -> Outcome {
        for table in tables {
            self.volumes.0.kept.entry(*table).and_modify(|volume| volume.is_unwanted = true);
        }
        Outcome::Done
    }

    /// The same, but for those that a job has yet to read. Such a one is written to no more, so that it can go the next time.
    pub(super) fn give_up_spare_volumes(&mut self, tables: &[IndexId]) -> Outcome {
        let (mut spare, mut busy) = (Vec::new(), Vec::new());
        for (&index, log) in &self.catalog.change_logs.0 {
            let read = self.read_by_followers(index);
            let is_spare = |table: &IndexId| read.is_none_or(|read| self.volumes.0.kept[table].last_written.0 <= read);
            spare.extend(log.volumes.iter().map(|it| it.0).take_while(is_spare).filter(|table| tables.contains(table)));
            // A job that has yet to read anything would only get ever more volumes.
            let is_awaited = |table| tables.contains(table) && !is_spare(table) && read > Some(Epoch(0));
            busy.extend(log.volumes.back().filter(|(table, _)| is_awaited(table)).map(|_| index));
        }
        busy.into_iter().for_each(|index| _ = self.begin_volume(index));
        self.give_up_volumes(&spare)
    }

    /// Has the volumes dropped that end by an epoch, in the logs that one job alone follows. An index that is never idle
    /// gets a new volume, so that the present one can go the next time.
    pub(super) fn release_changes(&mut self, job: JobId, through: Epoch) {
        let with_feeds = self.catalog.current().filter(|index| index.schema.wanted_changes().is_some());
        let with_feeds = BTreeSet::from_iter(with_feeds.map(|index| index.id));
        let (mut released, mut busy) = (Vec::new(), Vec::new());
        for (&index, log) in &self.catalog.change_logs.0 {
            if !with_feeds.contains(&index) && self.followers(index).eq([job]) {
                let count =
                    log.volumes.partition_point(|(table, _)| self.volumes.0.kept[table].last_written.0 <= through);
                released.extend(log.volumes.range(..count).map(|&(table, _)| table));
                busy.extend((count < log.volumes.len()).then_some(index));
            }
        }
        self.give_up_volumes(&released);
        busy.into_iter().for_each(|index| _ = self.begin_volume(index));
    }

    /// The last epoch that has written to a followed index, or one that is no earlier.
    pub(super) fn last_recorded(&self, index: IndexId) -> Option<Epoch> {
        let log = self.catalog.change_log(index)?;
        Some(log.volumes.back().map_or(log.floor, |(table, _)| self.volumes.0.kept[table].last_written.0))
    }

    /// Gives a log to each index that is followed, and takes it from the others. Gives the tables to drop.
    pub(super) fn follow_indexes(&mut self) -> Vec<IndexId> {
        let mut old = self.catalog.change_logs.0.clone();
        old.values_mut().for_each(|log| log.mirror = Since(None));
        let (mut new, mirrors) = (BTreeMap::new(), self.mirrors());
        for Entry { index, created, .. } in self.catalog.entries.iter().filter(|entry| entry.deleted.is_none()) {
            let Some(keeps_old) = index.schema.wanted_changes().or(self.is_followed_by_job(index.id).then_some(false))
            else {
                continue;
            };
            let floor = if *created == self.sealed { Epoch(0) } else { self.sealed };
            let is_paused = index.schema.wanted_changes().is_none();
            let resumed = |log: &ChangeLog| if log.is_paused.0 && !is_paused { self.sealed } else { log.resumed.0 };
            let (resumed, is_paused) = (Since(old.get(&index.id).map_or(Epoch(0), resumed)), Since(is_paused));
            let (floor, volumes) = old.remove(&index.id).map_or((floor, VecDeque::new()), |it| (it.floor, it.volumes));
            let (retention, mirror) = (index.schema.changes_retention(), Since(mirrors.get(&index.id).copied()));
            new.insert(index.id, ChangeLog { floor, volumes, keeps_old, retention, mirror, is_paused, resumed });
        }
        // A job may have yet to read the last changes of an index that has been deleted.
        new.extend(old.extract_if(.., |&index, log| self.is_followed_by_job(index) && !log.volumes.is_empty()));
        if new != self.catalog.change_logs.0 {
            let before = BTreeSet::from_iter(self.catalog.mirrors());
            self.edit_catalog().change_logs.0 = new;
            for &(source, destination) in before.symmetric_difference(&self.catalog.mirrors().collect()) {
                self.outdate_targets(&[source, destination]);
            }
        }
        old.values().for_each(|log| self.note_end_of_log(log.floor));
        let dropped = Vec::from_iter(old.into_values().flat_map(|log| log.volumes).map(|(table, _)| table));
        dropped.iter().for_each(|&table| self.forget_volume(table));
        dropped
    }

    /// Raises the floors. Gives the tables to drop.
    pub(super) fn expire_volumes(&mut self) -> Vec<IndexId> {
        let (now, saved) = (self.time(), self.saved_by_backups());
        let count = |log: &ChangeLog| {
            let is_over = |Volume { last_written: (epoch, time), is_unwanted, .. }| {
                let wait = saved.filter(|&saved| saved < epoch).map(|_| Schema::USUAL_CHANGES_RETENTION);
                is_unwanted || time + log.retention.max(wait.unwrap_or_default()) < now
            };
            log.volumes.iter().rposition(|(table, _)| is_over(self.volumes.0.kept[table])).map(|last| last + 1)
        };
        let expired = self.catalog.change_logs.0.iter().filter_map(|(&index, log)| Some((index, count(log)?)));
        let mut dropped = Vec::new();
        for (index, count) in Vec::from_iter(expired) {
            let last = self.catalog.change_logs.0[&index].volumes[count - 1].0;
            let floor = self.volumes.0.kept[&last].last_written.0;
            self.edit_catalog().change_logs.0.entry(index).and_modify(|log| {
                log.floor = log.floor.max(floor);
                dropped.extend(log.volumes.drain(..count).map(|(table, _)| table));
            });
        }
        dropped.iter().for_each(|&table| self.forget_volume(table));
        dropped
    }

    /// Says where the epoch's changes go, and adds the volumes' shares to it.
    pub(super) fn record_changes(&mut self, draft: &mut Draft) -> BTreeMap<IndexId, Recording> {
        let written = draft.shares.iter().map(|share| share.index);
        let followed = BTreeSet::from_iter(written.filter(|&index| self.catalog.change_log(index).is_some()));
        let recordings = BTreeMap::from_iter(followed.into_iter().map(|index| (index, self.recording_of(index))));
        let of_volume = |share: &Share| Some(Share { index: recordings.get(&share.index)?.volume, ..*share });
        draft.shares.extend(Vec::from_iter(draft.shares.iter().filter_map(of_volume)));
        recordings
    }

    fn recording_of(&mut self, index: IndexId) -> Recording {
        let (epoch, now) = (self.sealed, self.time());
        let ChangeLog { ref volumes, keeps_old, retention, .. } = self.catalog.change_logs.0[&index];
        let length = MIN_VOLUME_TIME.max(retention / VOLUMES_FOR_A_RETENTION);
        let open = volumes.back().map(|&(table, _)| table).filter(|it| now < self.volumes.0.kept[it].began + length);
        let volume = open.unwrap_or_else(|| self.begin_volume(index));
        self.volumes.0.kept.entry(volume).and_modify(|volume| volume.last_written = (epoch, now));
        Recording { volume, keeps_old }
    }

    fn begin_volume(&mut self, index: IndexId) -> IndexId {
        let (epoch, now) = (self.sealed, self.time());
        self.volumes.0.made = self.volumes.0.made.wrapping_add(1);
        let table = IndexId::of_volume(self.volumes.0.made);
        self.next_seqs.insert(table, self.next_seqs.get(&index).copied().unwrap_or(0));
        self.edit_catalog().change_logs.0.entry(index).and_modify(|log| log.volumes.push_back((table, epoch)));
        self.volumes.0.kept.insert(table, Volume { began: now, last_written: (epoch, now), is_unwanted: false });
        table
    }

    fn forget_volume(&mut self, table: IndexId) {
        self.volumes.0.kept.remove(&table);
        self.next_seqs.remove(&table);
    }
}

impl Volumes {
    pub fn tables(&self) -> impl Iterator<Item = IndexId> {
        self.kept.keys().copied()
    }
}
