//! Replays one *round*: the segments from one sync point to the next.
//!
//! Its end is kept in the cursor before its first write, so whoever takes it over goes at least as far as any earlier try has
//! written. Its segments share their definitions.

use super::definitions::Plan;
use super::files::{Files, Held};
use super::tail::{MAX_SEGMENTS, Tail};
use crate::format::*;
use crate::lanes::{BATCHES_OF_A_FOLLOWER, Dealt, Lanes};
use crate::load::Line;
use crate::store::Store;
use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Adoption;
use epochal_jobs::Step;
use epochal_model::Epoch;
use futures::future::try_join;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

const PAGES_AT_ONCE: usize = 8;
const PAGES_FOR_A_STEP: usize = 64;
/// A step takes no further keys once it has so many bytes of them.
const KEY_BYTES_FOR_A_STEP: usize = 512 << 10;

/// How far a round has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    /// The end of its last segment.
    pub through: Epoch,
    /// How many objects of keys the coordinator has been given.
    keys: usize,
    /// The next of its [stages](Round::stages), whether the mappings are those of that, and its next page.
    stage: usize,
    is_mapped: bool,
    page: usize,
}

impl Position {
    /// For as many of the segments that have been read as can share a round. It ends before any later one whose objects are
    /// damaged, or find no room.
    pub async fn begin(tail: &Tail, files: &mut Files, room: usize) -> Result<Position> {
        let first = tail.segments().front().ok_or_else(Failure::panic)?;
        let is_alike = |it: &&Arc<Segment>| it.followed().blueprint == first.followed().blueprint;
        let alike = Vec::from_iter(tail.segments().iter().take(MAX_SEGMENTS).take_while(is_alike).cloned());
        let fetched = files.fetch(&alike, room).await;
        let last = match alike.iter().take_while(|it| files.has_all_of(it)).last() {
            Some(last) => last,
            None => fetched.map(|()| first)?,
        };
        Ok(Position { through: last.epoch, keys: 0, stage: 0, is_mapped: false, page: 0 })
    }

    pub fn has_taken_keys(&self) -> bool {
        self.keys > 0
    }
}

pub struct Round<'a> {
    pub step: &'a Step,
    pub store: &'a Store,
    pub held: Held,
    pub plan: &'a Arc<Plan>,
    pub segments: &'a [Arc<Segment>],
    /// The snapshot's epoch, if this is the first round after it.
    pub loaded: Option<Epoch>,
    /// Whether the follower has just the definitions of the plan.
    pub is_exact: bool,
}

pub enum Outcome {
    /// So many changes have been written, and the coordinator must now do this.
    Adopt(usize, Adoption),
    /// Some changes have been written.
    Wrote(usize),
    /// So many more have, and with this the follower is at the round's end.
    Ended(usize, Adoption),
}

impl Round<'_> {
    pub async fn advance(&self, at: &mut Position) -> Result<Outcome> {
        let stages = self.stages();
        let until = stages[at.stage];
        if !at.is_mapped {
            let mut adoption = match self.keeps_definitions() {
                true => Adoption::default(),
                false => self.plan.as_of(self.step, |_| Some(until)).await?,
            };
            adoption.seqs = self.plan.own_seqs(self.segments.iter().flat_map(|it| &it.followed().seqs));
            at.is_mapped = true;
            return Ok(Outcome::Adopt(0, adoption));
        }
        let after = at.stage.checked_sub(1).map(|stage| stages[stage]).max(self.loaded).unwrap_or_default();
        let most = self.step.gateway().host().limit(PAGES_FOR_A_STEP).max(4);
        let pages = Vec::from_iter(self.pages().skip(at.page).take(most).cloned());
        at.page += pages.len();
        let count = self.write(pages, (after, until)).await?;
        if at.page < self.pages().count() {
            return Ok(Outcome::Wrote(count));
        } else if at.stage + 1 < stages.len() {
            *at = Position { stage: at.stage + 1, is_mapped: false, page: 0, ..*at };
            return Ok(Outcome::Wrote(count));
        }
        let keys = self.keys();
        let records = self.next_keys(&keys, at).await?;
        let mut adoption = match at.keys < keys.len() || self.keeps_definitions() {
            true => Adoption::default(),
            false => self.plan.exactly(self.step).await?,
        };
        adoption.keys = records.into();
        if let Some(last) =
            self.segments.last().filter(|_| self.step.gateway().known_cluster_version() >= ClusterVersion::V11)
        {
            (adoption.source_time, adoption.least_seq) = (Since(last.log_time), Since(last.followed().least_seq));
            adoption.has_old_rules = Since(last.followed().version.is_none());
        }
        Ok(if at.keys < keys.len() { Outcome::Adopt(count, adoption) } else { Outcome::Ended(count, adoption) })
    }

    /// No key can be taken back. So they come after all writes, and the first step that takes some sees that all are sound.
    async fn next_keys(&self, keys: &[Object], at: &mut Position) -> Result<Vec<u8>> {
        let reads = Vec::from_iter(keys[at.keys..].iter().map(|object| self.text(object)));
        let (mut texts, mut records, is_first) =
            (stream::iter(reads).buffered(PAGES_AT_ONCE), Vec::new(), at.keys == 0);
        while (is_first || records.len() < KEY_BYTES_FOR_A_STEP)
            && let Some(text) = texts.try_next().await?
        {
            if records.len() < KEY_BYTES_FOR_A_STEP {
                records.extend_from_slice(&text);
                at.keys += 1;
            }
        }
        Ok(records)
    }

    async fn text(&self, object: &Object) -> Result<Bytes> {
        match self.held.get(object) {
            Some(packed) => self.store.unpack(object, packed.clone()).await,
            None => self.store.text(object).await,
        }
    }

    /// Whether the source has had the same definitions throughout as the follower has.
    fn keeps_definitions(&self) -> bool {
        let is_calm = |it: &Interior| it.is_exact && it.replaced.is_empty();
        self.is_exact && self.segments.iter().all(|segment| segment.interior.as_ref().is_some_and(is_calm))
    }

    fn pages(&self) -> impl Iterator<Item = &Changes> {
        let all = self.segments.iter().flat_map(|segment| &segment.changes);
        all.filter(|page| self.plan.destination(page.index).is_some())
    }

    /// The last epoch of each, ascending. One ends wherever a field is mapped that an earlier document has.
    fn stages(&self) -> Vec<Epoch> {
        let earlier = self.pages().flat_map(|page| page.mappings.keys().map(|&mapping| (page.index, mapping)));
        let ends = earlier.filter_map(|(index, mapping)| self.plan.last_epoch_of(index, mapping));
        let ends = ends.filter(|&end| Some(end) > self.loaded).chain(self.segments.last().map(|last| last.epoch));
        Vec::from_iter(BTreeSet::from_iter(ends))
    }

    fn keys(&self) -> Vec<Object> {
        let mut all = Vec::new();
        for (segment, place) in self.segments.iter().map(|it| it.followed()).zip(0..) {
            let earlier_too = segment.all_keys.as_ref().filter(|_| place == 0 && self.loaded.is_some());
            all.extend_from_slice(earlier_too.unwrap_or(&segment.keys));
        }
        all
    }

    /// Writes the changes of some pages that lie between two epochs, and counts them.
    async fn write(&self, pages: Vec<Changes>, epochs: (Epoch, Epoch)) -> Result<usize> {
        let (lanes, writing) = Lanes::open(self.step, BATCHES_OF_A_FOLLOWER);
        let reads = Vec::from_iter(pages.into_iter().map(|page| self.read(page, epochs)));
        let deal = async move {
            let (mut pages, mut count) = (stream::iter(reads).buffered(PAGES_AT_ONCE), 0);
            while let Some(changes) = pages.try_next().await? {
                count += changes.count();
                lanes.send(changes).await?;
            }
            Ok(count)
        };
        Ok(try_join(deal, writing).await?.0)
    }

    async fn read(&self, Changes { index, object, .. }: Changes, (after, until): (Epoch, Epoch)) -> Result<Dealt> {
        let (text, plan) = (self.text(&object).await?, self.plan.clone());
        let parse = move || {
            let (destination, mut changes) = (plan.destination(index).expect("it is in the plan"), Dealt::default());
            for line in lines(&text) {
                let change: Line = epochal_json::from_slice(line)?;
                if after < change.epoch && change.epoch <= until {
                    changes.push(change.into_write(destination, &text));
                }
            }
            serde_json::Result::Ok(changes)
        };
        self.step.gateway().host().blocking(parse).await.map_err(|error| self.store.damaged(&object, error))
    }
}
