//! The replicated state, and how each committed command changes it. Pure: no clock, randomness or I/O.

use crate::catalog::{Catalog, Entry, Pin, PinInfo};
use crate::names::{Link, Target};
use crate::proposal::*;
use crate::roster::{Change, Roster};
use epochal_model::{
    Alias, AliasChange, Epoch, EpochHead, Error, ErrorKind, IdempotencyKey, Index, IndexId, LogTime, MappingChange,
    Placement, ReplicaSet, Schema, Seq, Sharding, Term,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

/// How long an idempotency key is remembered: the ten minutes promised, and some slack.
pub const KEY_LIFE: Duration = Duration::from_secs(11 * 60);
const MOST_KEYS: usize = 1_000_000;
/// Of clients, and as many again of gateways.
const MOST_PINS: usize = 300;
/// A pin ends after so many epochs, which take a month at the least. Stores compare epochs by their low 32 bits.
const MOST_EPOCHS_PINNED: u64 = 1 << 30;
/// How long new pins are refused after a replica has asked for that.
pub const PIN_REFUSAL: Duration = Duration::from_secs(10);
const MOST_INDEXES: usize = 10_000;
/// A pin outlives its keep-alive by this, so that one renewal stands for the uses that follow soon after.
pub const PIN_GRACE: Duration = Duration::from_millis(1500);

/// One entry of the log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Makes no epoch, because nodes must be able to come back while the watermark is stalled for want of them.
    Register(Registration),
    /// Makes no epoch either, because a pin can be read, and so renewed, while writes are stalled.
    Renew(Pin, Duration),
    /// Nor does this, because moving a replica may be what ends the stall.
    Change(Change),
    Seal(Seal),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// By the leader's clock, since its previous seal.
    pub elapsed: Duration,
    pub horizon: Epoch,
    pub proposals: Vec<Proposal>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub roster: Arc<Roster>,
    pub catalog: Arc<Catalog>,
    pub sealed: Epoch,
    pub horizon: Epoch,
    /// The present life of each node.
    pub lives: Vec<u64>,
    clock: Duration,
    founding: Option<Founding>,
    /// The epochs above the horizon. Whoever needs an older one finds it on a majority of its own peers.
    history: VecDeque<Arc<Sealed>>,
    last_index: u32,
    next_seqs: BTreeMap<IndexId, Seq>,
    decisions: BTreeMap<(LogTime, ProposalId), Decision>,
    keys: BTreeMap<u128, KeyUse>,
    keys_by_age: VecDeque<(LogTime, u128)>,
    pin_deadlines: BTreeMap<Pin, LogTime>,
    /// They count from the next seal, since only a seal tells the time.
    renewals: BTreeMap<Pin, Duration>,
    /// The set that is short of space, and until when.
    pin_refusal: Option<(ReplicaSet, LogTime)>,
}

#[derive(Serialize, Deserialize)]
struct KeyUse {
    body: u64,
    epoch: Epoch,
}

/// The epoch being sealed.
#[derive(Default)]
struct Draft {
    batches: Vec<SealedBatch>,
    indexes: BTreeMap<IndexId, Arc<Index>>,
    shares: Vec<Share>,
}

impl State {
    pub fn time(&self) -> LogTime {
        LogTime(0) + self.clock
    }

    /// The sealed epochs from `first` on, or `None` if that one is no longer kept.
    pub fn history(&self, first: Epoch) -> Option<impl Iterator<Item = &Arc<Sealed>>> {
        let skipped = first.0.checked_sub(self.horizon.next().0)?;
        Some(self.history.iter().skip(skipped as usize))
    }

    pub fn register(&mut self, Registration { member, seat, new, replaces, founding }: Registration) -> Admission {
        self.founding = self.founding.or(founding);
        let Some(founding) = self.founding else { return Admission::NotFounded };
        let known = self.roster.find(&member.name);
        let life = known.map_or(0, |node| self.lives[usize::from(node.0)]);
        if life != replaces {
            return Admission::Replace(life);
        }
        if let Some(reason) = self.roster.objection(&member, seat, new) {
            return Admission::Refused(reason);
        }
        let node = self.roster.has(&member).unwrap_or_else(|| Arc::make_mut(&mut self.roster).enter(member, seat, new));
        self.lives.resize(self.lives.len().max(usize::from(node.0) + 1), 0);
        self.lives[usize::from(node.0)] = life + 1;
        if self.roster.layout.is_none() && self.lives.len() >= founding.size.nodes {
            Arc::make_mut(&mut self.roster).lay_out(founding);
        }
        let incarnation = Incarnation { node, number: life + 1 };
        let roster = self.roster.version;
        Admission::Joined(Joined { cluster: founding.cluster, incarnation, sealed: self.sealed, roster })
    }

    /// Changes the roster, and gives the new one.
    pub fn change(&mut self, change: Change) -> Result<Arc<Roster>, String> {
        Arc::make_mut(&mut self.roster).change(change, self.sealed, &self.lives)?;
        Ok(self.roster.clone())
    }

    /// Keeps a pin open for at least this long from now, and tells whether it was still open.
    pub fn renew(&mut self, pin: Pin, keep_alive: Duration) -> bool {
        let open = self.pin_deadlines.contains_key(&pin);
        if open {
            let longest = self.renewals.entry(pin).or_default();
            *longest = keep_alive.max(*longest);
        }
        open
    }

    /// Seals the next epoch, and gives a verdict on each proposal.
    pub fn seal(&mut self, Seal { elapsed, horizon, proposals }: Seal) -> Vec<Verdict> {
        self.horizon = self.horizon.max(horizon.min(self.sealed));
        self.sealed = self.sealed.next();
        self.clock += elapsed;
        for (pin, keep_alive) in std::mem::take(&mut self.renewals) {
            let renewed = self.time() + keep_alive + PIN_GRACE;
            self.pin_deadlines.entry(pin).and_modify(|deadline| *deadline = renewed.max(*deadline));
        }
        let pinned_before = self.pinned_epochs();
        self.forget_expired();
        if self.roster.may_release(self.horizon) {
            Arc::make_mut(&mut self.roster).release(self.horizon);
        }

        let mut draft = Draft::default();
        let verdicts = proposals.into_iter().map(|proposal| self.judge(proposal, &mut draft)).collect();

        let pinned = self.pinned_epochs();
        self.drop_unreadable_aliases(&pinned);
        self.drop_unreadable_splits(&pinned);
        let head = EpochHead {
            epoch: self.sealed,
            time: self.time(),
            horizon: self.horizon,
            pinned: pinned.contains(&self.sealed),
            unpinned: pinned_before.difference(&pinned).copied().collect(),
            dropped: self.drop_unreadable_indexes(&pinned),
        };
        let allotments = self.allot(draft.shares);
        let indexes = draft.indexes.into_values().collect();
        self.history.push_back(Arc::new(Sealed { head, batches: draft.batches, indexes, allotments }));
        verdicts
    }

    fn judge(&mut self, Proposal { id, deadline, intent }: Proposal, draft: &mut Draft) -> Verdict {
        if deadline < self.time() {
            return Verdict::Expired;
        }
        // A gateway that heard nothing asks again, perhaps of another leader.
        if let Some(decision) = self.decisions.get(&(deadline, id)) {
            tracing::debug!(?id, "a proposal was decided before");
            return Verdict::Decided(decision.clone());
        }
        let outcome = match intent {
            Intent::Write(batch) => match self.write(id, batch, draft) {
                Ok(outcome) => Ok(outcome),
                Err(verdict) => return verdict,
            },
            Intent::CreateIndex(name, sharding, schema, aliases) => self.create_index(name, sharding, schema, aliases),
            Intent::DeleteIndex(name) => self.change_aliases(vec![AliasChange::DeleteIndex(name)]),
            Intent::Remap(target, change) => self.remap(&target, change, draft),
            Intent::ChangeAliases(changes) => self.change_aliases(changes),
            Intent::PlaceTerm(index, term, pieces) => self.place_term(index, &term, pieces, draft),
            Intent::SettleTerm(index, term, below) => {
                let epoch = self.sealed;
                self.edit_catalog().settle_term(index, &term, below, epoch).map(|()| Outcome::Done)
            }
            Intent::OpenPin(index, keep_alive) => self.open_pin(id, index.as_deref(), keep_alive),
            Intent::RefusePins(set) => {
                self.pin_refusal = Some((set, self.time() + PIN_REFUSAL));
                Ok(Outcome::Done)
            }
            Intent::ClosePins(pins) => Ok(Outcome::Closed(pins.into_iter().map(|pin| self.close_pin(pin)).collect())),
        };
        let decision = Decision { epoch: self.sealed, outcome };
        self.decisions.insert((deadline, id), decision.clone());
        Verdict::Decided(decision)
    }

    fn write(&mut self, id: ProposalId, batch: Batch, draft: &mut Draft) -> Result<Outcome, Verdict> {
        // A stager that has restarted may have lost its slice, and will not fetch it as it catches up.
        if batch.stagers.iter().any(|stager| self.lives.get(usize::from(stager.node.0)) != Some(&stager.number)) {
            tracing::debug!(?id, "a batch is turned away, as a stager has restarted");
            return Err(Verdict::StagerRestarted);
        }
        if batch.roster < self.roster.stagers_since {
            tracing::debug!(?id, "a batch is turned away, as a partition has moved");
            return Err(Verdict::StagerMoved(self.roster.clone()));
        }
        if !batch.targets.iter().all(|target| self.catalog.holds(target)) {
            tracing::debug!(?id, "a batch is turned away, as its targets have changed");
            return Ok(Outcome::Outdated);
        }
        let written = self.catalog.current().filter(|index| batch.targets.iter().any(|it| it.index == index.id));
        draft.indexes.extend(written.map(|index| (index.id, index.clone())));

        let repeats = batch.keys.iter().filter_map(|&(request, key)| Some((request, self.use_key(key)?)));
        let repeats: Vec<(u32, Repeat)> = repeats.collect();
        let mut skipped = batch.withdrawn;
        skipped.extend(repeats.iter().map(|(request, _)| request));
        let partitions: BTreeSet<_> = batch.shares.iter().map(|share| share.partition).collect();
        draft.batches.push(SealedBatch { id, partitions: partitions.into_iter().collect(), skipped });
        draft.shares.extend(batch.shares);
        Ok(Outcome::Written(repeats))
    }

    /// Claims a key for the present epoch, unless it is taken.
    fn use_key(&mut self, IdempotencyKey { key, body }: IdempotencyKey) -> Option<Repeat> {
        match self.keys.get(&key) {
            Some(used) if used.body == body => Some(Repeat::Of(used.epoch)),
            Some(_) => Some(Repeat::Refused(
                ErrorKind::KeyReused.because("this Idempotency-Key was used for another request; choose a new key"),
            )),
            None if self.keys.len() >= MOST_KEYS => Some(Repeat::Refused(
                ErrorKind::Overloaded.because(format!("{MOST_KEYS} idempotency keys are in use; send larger bulks")),
            )),
            None => {
                self.keys.insert(key, KeyUse { body, epoch: self.sealed });
                self.keys_by_age.push_back((self.time() + KEY_LIFE, key));
                None
            }
        }
    }

    fn allot(&mut self, mut shares: Vec<Share>) -> Vec<Allotment> {
        shares.sort_by_key(|share| (share.index, share.partition));
        let runs = shares.chunk_by(|a, b| (a.index, a.partition) == (b.index, b.partition));
        runs.map(|run| {
            let Share { index, partition, .. } = run[0];
            let next = self.next_seqs.entry(index).or_default();
            let first = *next;
            *next += run.iter().map(|share| Seq::from(share.writes)).sum::<Seq>();
            Allotment { index, partition, first }
        })
        .collect()
    }

    fn create_index(
        &mut self,
        name: String,
        Sharding { shards, splits_hot_terms }: Sharding,
        schema: Schema,
        aliases: Vec<Alias>,
    ) -> Result<Outcome, Error> {
        if self.catalog.current().any(|index| index.name == name) {
            return Err(ErrorKind::IndexExists.because(format!("index [{name}] already exists")));
        }
        if self.catalog.is_alias(&name) {
            return Err(
                ErrorKind::BadIndexName.because(format!("Invalid index name [{name}], already exists as alias"))
            );
        }
        if self.catalog.entries.len() >= MOST_INDEXES {
            return Err(ErrorKind::IllegalArgument.because(format!("a cluster holds at most {MOST_INDEXES} indexes")));
        }
        let groups = self.roster.layout.as_ref().map_or(1, |layout| layout.groups.len() as u16);
        let aliases = aliases.into_iter().map(|alias| AliasChange::Add(name.clone(), alias)).collect();
        let index = Arc::new(Index {
            id: IndexId(self.last_index + 1),
            name,
            shards,
            groups,
            schema,
            splits: Vec::new(),
            splits_hot_terms,
        });
        let mut catalog = Catalog::clone(&self.catalog);
        catalog.entries.push(Entry { index, created: self.sealed, deleted: None, rules: 0, former_splits: Vec::new() });
        catalog.change_aliases(aliases, self.sealed)?;
        self.last_index += 1;
        self.replace_catalog(catalog);
        Ok(Outcome::Done)
    }

    fn remap(&mut self, target: &Target, change: MappingChange, draft: &mut Draft) -> Result<Outcome, Error> {
        let Some((_, old)) = self.catalog.target(&target.name).ok().filter(|(now, _)| now == target) else {
            return Ok(Outcome::Outdated);
        };
        let (epoch, old) = (self.sealed, old.clone());
        let schema = old.schema.changed(change, epoch)?;
        if schema == old.schema {
            return Ok(Outcome::Done);
        }
        let has_new_rules =
            (schema.unknown_fields, &schema.templates) != (old.schema.unknown_fields, &old.schema.templates);
        let index = Arc::new(Index { schema, ..Index::clone(&old) });
        for entry in self.edit_catalog().entries.iter_mut().filter(|entry| entry.index.id == index.id) {
            entry.index = index.clone();
            entry.rules += u64::from(has_new_rules);
        }
        // A version's epoch must tell which fields it was indexed with, so the epoch's earlier batches get them too.
        draft.indexes.entry(index.id).and_modify(|written| *written = index);
        Ok(Outcome::Done)
    }

    fn place_term(&mut self, id: IndexId, term: &Term, pieces: Vec<u32>, draft: &mut Draft) -> Result<Outcome, Error> {
        // This epoch's seqs are yet to be allotted, so the placement holds for its earlier batches too.
        let from = self.next_seqs.get(&id).copied().unwrap_or(0);
        let index = self.edit_catalog().place_term(id, term, Placement { from, pieces })?;
        draft.indexes.entry(id).and_modify(|written| *written = index);
        Ok(Outcome::Done)
    }

    fn change_aliases(&mut self, changes: Vec<AliasChange>) -> Result<Outcome, Error> {
        let mut catalog = Catalog::clone(&self.catalog);
        catalog.change_aliases(changes, self.sealed)?;
        self.replace_catalog(catalog);
        let catalog = self.catalog.clone();
        let is_gone = |id| !catalog.current().any(|index| index.id == id);
        for info in catalog.pins.iter().filter(|info| info.index.is_some_and(is_gone)) {
            self.close_pin(info.pin);
        }
        Ok(Outcome::Done)
    }

    fn drop_unreadable_aliases(&mut self, pinned: &BTreeSet<Epoch>) {
        let horizon = self.horizon;
        let readable = |link: &Link| {
            link.removed.is_none_or(|removed| removed > horizon) || pinned.iter().any(|&epoch| link.exists_at(epoch))
        };
        if !self.catalog.links.iter().all(readable) {
            self.prune_catalog().links.retain(readable);
        }
    }

    fn drop_unreadable_splits(&mut self, pinned: &BTreeSet<Epoch>) {
        for entry in 0..self.catalog.entries.len() {
            while let Some(place) = self.catalog.entries[entry].needless_splits(self.horizon, pinned) {
                self.prune_catalog().entries[entry].former_splits.remove(place);
            }
        }
    }

    fn drop_unreadable_indexes(&mut self, pinned: &BTreeSet<Epoch>) -> Vec<IndexId> {
        let unreadable = |entry: &&Entry| {
            entry.deleted.is_some_and(|deleted| deleted <= self.horizon)
                && !pinned.iter().any(|&epoch| entry.exists_at(epoch))
        };
        let dropped: Vec<IndexId> = self.catalog.entries.iter().filter(unreadable).map(|e| e.index.id).collect();
        for id in &dropped {
            self.prune_catalog().entries.retain(|entry| entry.index.id != *id);
            self.next_seqs.remove(id);
        }
        dropped
    }

    fn open_pin(&mut self, id: ProposalId, index: Option<&str>, keep_alive: Duration) -> Result<Outcome, Error> {
        let index = index.map(|name| self.catalog.index_at(name, self.sealed)).transpose()?.map(|index| index.id);
        // A gateway's own pin lasts for one read, which clients' pins must not be able to deny its answer.
        if let Some((set, _)) = self.pin_refusal.filter(|&(_, until)| index.is_some() && self.time() < until) {
            let reason = format!("the old versions that points in time keep press on the space of {set}; close some");
            return Err(ErrorKind::Overloaded.because(reason));
        }
        if self.catalog.pins.iter().filter(|info| info.index.is_some() == index.is_some()).count() >= MOST_PINS {
            return Err(ErrorKind::Overloaded.because(format!("{MOST_PINS} points in time are open; close some")));
        }
        let pin = Pin { epoch: self.sealed, token: id.gateway.wrapping_add(id.number) };
        self.pin_deadlines.insert(pin, self.time() + keep_alive + PIN_GRACE);
        self.edit_catalog().pins.push(PinInfo { pin, index, keep_alive });
        Ok(Outcome::Opened(pin))
    }

    /// Tells whether the pin was open.
    fn close_pin(&mut self, pin: Pin) -> bool {
        let open = self.pin_deadlines.remove(&pin).is_some();
        if open {
            self.edit_catalog().pins.retain(|info| info.pin != pin);
        }
        open
    }

    fn forget_expired(&mut self) {
        let now = self.time();
        while self.history.front().is_some_and(|sealed| sealed.head.epoch <= self.horizon) {
            self.history.pop_front();
        }
        while self.decisions.first_key_value().is_some_and(|((deadline, _), _)| *deadline < now) {
            self.decisions.pop_first();
        }
        while let Some(&(_, key)) = self.keys_by_age.front().filter(|(deadline, _)| *deadline < now) {
            self.keys.remove(&key);
            self.keys_by_age.pop_front();
        }
        let is_over = |pin: &Pin, deadline| deadline < now || self.sealed.0 - pin.epoch.0 > MOST_EPOCHS_PINNED;
        let expired = self.pin_deadlines.iter().filter(|(pin, deadline)| is_over(pin, **deadline)).map(|(&pin, _)| pin);
        for pin in expired.collect::<Vec<_>>() {
            self.close_pin(pin);
        }
    }

    fn pinned_epochs(&self) -> BTreeSet<Epoch> {
        self.pin_deadlines.keys().map(|pin| pin.epoch).collect()
    }

    fn replace_catalog(&mut self, catalog: Catalog) {
        self.catalog = Arc::new(Catalog { version: catalog.version + 1, ..catalog });
    }

    /// For forgetting what no epoch from the horizon on needs.
    fn prune_catalog(&mut self) -> &mut Catalog {
        Arc::make_mut(&mut self.catalog).complete_from = self.horizon;
        self.edit_catalog()
    }

    fn edit_catalog(&mut self) -> &mut Catalog {
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version += 1;
        catalog
    }
}

#[cfg(test)]
mod tests;
