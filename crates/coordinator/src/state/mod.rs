//! The replicated state, and how each committed command changes it. Pure: no clock, randomness or I/O.
//!
//! [`State::seal`] is the heart of it. It makes the next epoch, and hands each proposal to [`writes`], [`indexes`] or
//! [`pins`].

mod api_keys;
mod bars;
mod change_logs;
mod changed_indexes;
pub(crate) mod eras;
mod fills;
mod global_state;
mod growth;
mod indexes;
mod jobs;
mod keys;
mod mirrors;
mod pins;
mod receipts;
mod regrouping;
mod repartitioning;
pub(crate) mod replication;
mod repositories;
mod revisions;
mod scripts;
pub(crate) mod stamps;
mod switch;
mod templates;
mod writes;

pub use keys::{KEY_SLACK, KEY_TTL, LONGEST_KEY_TTL, RETRY_TIME};
pub use pins::{PIN_GRACE, PIN_REFUSAL, UNCLAIMED_PIN_LIFE};

use crate::catalog::{Catalog, Limits, Pin};
use crate::proposal::*;
use crate::roster::{Change, Roster};
use bytes::Bytes;
use change_logs::Volumes;
use epochal_compat::Since;
use epochal_events::{Event, emit};
use epochal_model::{
    AliasChange, Application, Epoch, EpochHead, Era, Error, Index, IndexId, LogTime, Order, ReplicaSet, Seq, WallTime,
};
use jobs::Jobs;
use keys::Keys;
use receipts::KeyReceipt;
use repartitioning::Repartitioning;
use serde::{Deserialize, Serialize};
use stamps::{Stamp, Stamps};
use std::collections::{BTreeMap, VecDeque};
use std::{fmt::Display, io, sync::Arc, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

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
    /// With a number that the leader has drawn at random. From cluster version 10.
    RenewStamp(Incarnation, u64),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// By the leader's clock, since its previous seal.
    pub elapsed: Duration,
    pub horizon: Epoch,
    pub proposals: Vec<Proposal>,
    /// No longer used.
    pub time_of_day: Since<7, Option<WallTime>>,
    /// A majority of the members have confirmed that the pins whose deadline is before this may expire.
    pub expiry: Since<7, LogTime>,
    pub era: Since<10, Era>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub roster: Arc<Roster>,
    pub catalog: Arc<Catalog>,
    pub sealed: Epoch,
    pub horizon: Epoch,
    /// The present incarnation of each node.
    pub incarnations: Vec<u64>,
    clock: Duration,
    pub founding: Option<Founding>,
    /// The epochs above the horizon. Whoever needs an older one finds it on a majority of its own peers.
    history: VecDeque<Arc<Sealed>>,
    pub last_index: u32,
    next_seqs: BTreeMap<IndexId, Seq>,
    decisions: BTreeMap<(LogTime, ProposalId), Decision>,
    keys: Keys,
    pin_deadlines: BTreeMap<Pin, LogTime>,
    /// They count from the next seal, since only a seal tells the time.
    renewals: BTreeMap<Pin, Duration>,
    /// The set that is short of space, and until when.
    pin_refusal: Option<(ReplicaSet, LogTime)>,
    repartitioning: Option<Repartitioning>,
    /// By idempotency key, where the application is unknown.
    receipts: Since<7, BTreeMap<u128, KeyReceipt>>,
    /// No longer used.
    times_of_day: Since<7, BTreeMap<Epoch, WallTime>>,
    /// Only gateways read them. They are too large for the catalog, which every gateway gets at each change.
    attachments: Since<7, BTreeMap<Pin, Arc<str>>>,
    /// No longer used.
    copy_deadlines: Since<7, BTreeMap<String, LogTime>>,
    /// The other receipts.
    receipts_of_applications: Since<8, BTreeMap<Application, BTreeMap<u128, KeyReceipt>>>,
    /// By job. See [`fills`].
    fill_deadlines: Since<8, BTreeMap<u64, LogTime>>,
    jobs: Since<8, Jobs>,
    volumes: Since<8, Volumes>,
    /// What stands for each API key that has lately been revoked or replaced, and when that may be forgotten.
    revoked: Since<11, BTreeMap<u64, LogTime>>,
    /// For the pins that do not keep every deleted index of their epoch, those that they do.
    kept_by_pins: Since<9, BTreeMap<Pin, Vec<IndexId>>>,
    revisions: Since<9, Option<revisions::Revisions>>,
    /// Of the batches above the horizon, in the order of their epochs.
    footprints: Since<9, VecDeque<(Epoch, crate::Footprint)>>,
    pub stamps: Since<10, Stamps>,
    pub eras: Since<10, eras::Eras>,
    kept_names: Since<11, changed_indexes::KeptNames>,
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

    /// The first part is all but the records of the keys, which can be a thousand times as large, and are not copied.
    pub fn snapshot(&self) -> Vec<Bytes> {
        let encoded = epochal_compat::encode(self);
        std::iter::once(encoded.into()).chain(self.keys.records()).collect()
    }

    pub fn restore(snapshot: &[Bytes]) -> io::Result<State> {
        let undecodable =
            |kind, cause: &dyn Display| io::Error::new(kind, format!("the snapshot cannot be decoded: {cause}"));
        let incomplete = || undecodable(io::ErrorKind::InvalidData, &"a part is missing");
        let (encoded, records) = snapshot.split_first().ok_or_else(incomplete)?;
        let mut state: State = epochal_compat::decode(encoded).map_err(|error| undecodable(error.kind(), &error))?;
        state.keys.restore(records).ok_or_else(incomplete)?;
        Ok(state)
    }

    /// A snapshot with only the registrations, stamps and upgrades after it applied, which is enough to tell the founding and the members.
    pub fn registered_by(snapshot: &[Bytes], commands: impl Iterator<Item = Command>) -> Option<State> {
        let mut state = snapshot.first().map_or(Ok(State::default()), |part| epochal_compat::decode(part)).ok()?;
        for command in commands {
            match command {
                Command::Register(registration) => drop(state.register(registration)),
                Command::RenewStamp(incarnation, random) => drop(state.renew_stamp(incarnation, random)),
                Command::Change(Change::OrderFor(version, _)) if version < state.roster.version => {}
                Command::Change(Change::Order(Order::FinishUpgrade) | Change::OrderFor(_, Order::FinishUpgrade)) => {
                    Arc::make_mut(&mut state.roster).replay_end_of_upgrade();
                }
                _ => {}
            }
        }
        Some(state)
    }

    /// Whether the log has got as far as the beginning of this incarnation.
    pub fn has_registered(&self, incarnation: Incarnation) -> bool {
        self.incarnations.get(usize::from(incarnation.node.0)).is_some_and(|&number| number >= incarnation.number)
    }

    /// The sealed epochs from `first` on, or `None` if that one is no longer kept.
    pub fn history(&self, first: Epoch) -> Option<impl Iterator<Item = &Arc<Sealed>>> {
        let skipped = first.0.checked_sub(self.horizon.next().0)?;
        Some(self.history.iter().skip(skipped as usize))
    }

    /// That of an epoch from the horizon on.
    pub fn fingerprint(&self, epoch: Epoch) -> Option<Fingerprint> {
        match self.history(epoch) {
            Some(mut epochs) => epochs.next()?.fingerprints.0.own,
            None => self.history(epoch.next())?.next()?.fingerprints.0.previous,
        }
    }

    /// Begins a node's next incarnation, and adds the node to the roster if it is new.
    pub fn register(&mut self, registration: Registration) -> Admission {
        let Registration { member, seat, new, replaces, founding, versions, .. } = registration.clone();
        // The first node that asks to found the cluster does, and later such wishes are ignored.
        if let (None, Some(Founding { size, .. })) = (self.founding, founding) {
            self.founding = founding;
            self.sealed = size.origin;
            self.horizon = size.origin;
            Arc::make_mut(&mut self.roster).set_cluster_version(versions.newest);
        }
        let Some(founding) = self.founding else { return Admission::NotFounded };

        // This is a compare-and-swap, so a delayed request of a dead process cannot end its successor's incarnation.
        let known = self.roster.find(&member.name);
        let present = known.map_or(0, |node| self.incarnations[usize::from(node.0)]);
        if present != replaces {
            return Admission::Replace(present);
        }
        let cluster_version = self.roster.cluster_version;
        let unsupported = versions.check("the cluster", cluster_version).err();
        if let Some(reason) = unsupported.or_else(|| self.roster.objection(&registration)) {
            return Admission::Refused(reason);
        }

        if registration.stamp.0.is_some_and(|shown| !self.stamps.0.may_have_given(&member.name, shown)) {
            return Admission::Refused(stamps::of_another_history(&member.name));
        }
        let stamp = registration.random.0.map(|random| Stamp { incarnation: present + 1, random, renewals: 0 });
        stamp.inspect(|&stamp| self.stamps.0.record(&member.name, stamp));

        // A node that merely restarts leaves the roster as it is, so nobody has to fetch that again.
        let node = self.roster.has(&member).unwrap_or_else(|| Arc::make_mut(&mut self.roster).enter(member, seat, new));
        if self.roster.versions(node) != versions {
            Arc::make_mut(&mut self.roster).note_versions(node, versions);
        }
        self.incarnations.resize(self.incarnations.len().max(usize::from(node.0) + 1), 0);
        self.incarnations[usize::from(node.0)] = present + 1;
        if self.roster.layout.is_none() && self.incarnations.len() >= founding.size.nodes {
            Arc::make_mut(&mut self.roster).lay_out(founding);
        }
        let incarnation = Incarnation { node, number: present + 1 };
        let roster = self.roster.version;
        Admission::Joined(Joined {
            cluster: founding.cluster,
            origin: founding.size.origin,
            incarnation,
            sealed: self.sealed,
            roster,
            cluster_version,
            stamp: Since(stamp),
        })
    }

    /// Changes the roster, and gives the new one.
    pub fn change(&mut self, change: Change) -> Result<Arc<Roster>, String> {
        Arc::make_mut(&mut self.roster).change(change, self.sealed, &self.incarnations)?;
        Ok(self.roster.clone())
    }

    /// Seals the next epoch, and gives a verdict on each proposal.
    pub fn seal(&mut self, Seal { elapsed, horizon, proposals, expiry, era, .. }: Seal) -> Vec<Verdict> {
        let fingerprints = Since(self.next_fingerprints(elapsed, &proposals));
        // A new leader may know of a lower horizon than the last did, and it must not fall.
        self.horizon = self.horizon.max(horizon.min(self.sealed));
        self.sealed = self.sealed.next();
        self.clock += elapsed;
        self.eras.0.note(self.sealed, era.0);
        emit(Event::Sealed { epoch: self.sealed.0, time: self.time().0 });

        let unrevised = self.catalog_to_revise();

        // Renewals come first, so that a pin which was renewed in time does not expire.
        self.apply_renewals();
        self.prolong_jobs();
        let pinned_before = self.pinned_epochs();
        self.forget_expired();
        self.close_expired_pins(expiry.0);
        self.expire_fills();
        self.drop_unreadable_points();
        if self.roster.may_release(self.horizon) {
            Arc::make_mut(&mut self.roster).release(self.horizon);
        }

        // New groups and partitions must get all of their first epoch, so they begin before any proposal is judged.
        self.begin_regrouping();
        self.begin_repartitioning();

        let mut draft = Draft::default();
        let catalog_before = self.catalog.version;
        let verdicts = proposals.into_iter().map(|proposal| self.judge(proposal, &mut draft)).collect();

        let mut dropped = self.expire_volumes();
        if self.catalog.version != catalog_before {
            self.carry_new_fields(&mut draft);
            dropped.extend(self.follow_indexes());
        }
        self.pass_seqs_to_mirrors();
        let recorded = Since(self.record_changes(&mut draft));
        self.record_revision(unrevised);

        // Only now is it known which epochs stay pinned, and so what no read can name any more.
        let pinned = self.pinned_epochs();
        self.drop_unreadable_aliases(&pinned);
        self.drop_unreadable_fills(&pinned);
        self.drop_unreadable_places(&pinned);
        self.drop_unreadable_rules(&pinned);
        self.drop_unreadable_scripts(&pinned);
        let is_told = |index| draft.indexes.contains_key(&index);
        let being_filled = Since(self.catalog.being_filled(is_told));
        self.note_cluster_version();
        let head = EpochHead {
            epoch: self.sealed,
            cluster_version: Since(self.roster.cluster_version),
            time: self.time(),
            horizon: self.horizon,
            pinned: pinned.contains(&self.sealed),
            unpinned: pinned_before.difference(&pinned).copied().collect(),
            dropped: [self.drop_unreadable_indexes(), dropped].concat(),
            being_filled,
            recorded,
            era,
        };
        self.retire_unreadable_groups();
        self.retire_unreadable_partitions(&pinned);

        // The owners are noted first, since a transfer that ends here gives the next epoch to new ones.
        let allotments = self.allot(draft.shares);
        let partitions = self.partitions();
        let transfer = self.transfer(&allotments);
        let indexes = draft.indexes.values().map(|index| index.for_epoch()).collect();
        let cluster = Since(self.founding.map(|founding| founding.cluster));
        let sealed =
            Sealed { fingerprints, cluster, head, batches: draft.batches, indexes, allotments, partitions, transfer };
        self.history.push_back(Arc::new(sealed));

        assert!(self.horizon < self.sealed, "the newest epoch can be read");
        assert_eq!(self.history.len() as u64, self.sealed.0 - self.horizon.0, "each epoch above the horizon is kept");
        verdicts
    }

    /// Tells readers from which epoch on a new version's rules hold.
    fn note_cluster_version(&mut self) {
        let (epoch, version) = (self.sealed, self.roster.cluster_version);
        let previous = self.catalog.first_epochs.0.last().map(|&(_, version)| version);
        if previous < Some(version) {
            self.edit_catalog().first_epochs.0.push((epoch, version));
        }
        if previous.is_none() {
            // Members of the last release edit the catalog so in a cluster's first epoch, and all must count its versions alike.
            let keys = self.edit_catalog().keys.0.clone();
            if !keys.is_empty() {
                self.set_keys(BTreeMap::clone(&keys));
            }
        }
    }

    /// No two proposals have the same id, and a leader counts the time that has elapsed in nanoseconds.
    fn next_fingerprints(&self, elapsed: Duration, proposals: &[Proposal]) -> Fingerprints {
        let previous = self.fingerprint(self.sealed);
        let ids = Vec::from_iter(proposals.iter().map(|proposal| proposal.id));
        Fingerprints { previous, own: Some(xxh3_64(&epochal_compat::encode(&(previous, elapsed, ids)))) }
    }

    /// Decides a proposal, at most once however often it comes.
    fn judge(&mut self, proposal: Proposal, draft: &mut Draft) -> Verdict {
        let Proposal { id, deadline, intent, limits, key, needed_by } = proposal;
        if deadline < self.time() {
            return Verdict::Expired;
        }
        // A gateway that heard nothing asks again, perhaps of another leader.
        let stands = |decision: &&Decision| !decision.outcome.as_ref().is_ok_and(|earlier| intent.supersedes(earlier));
        if let Some(decision) = self.decisions.get(&(deadline, id)).filter(stands) {
            tracing::debug!(?id, "a proposal was decided before");
            emit(Event::Resubmitted);
            return Verdict::Decided(decision.clone());
        }
        let limits = limits.0;
        let excess = needed_by.0.as_ref().and_then(|key| self.catalog.check_share(key, &intent).err());
        let intent = excess.map_or(intent, Intent::Refuse);
        let key = key.0.map(|key| *key);
        let (intent, key) = match self.check_replication(&intent, key) {
            Ok(()) => (intent, key),
            Err(refusal) => (Intent::Refuse(refusal), None),
        };
        let outcome = match (intent, key) {
            (Intent::Write(batch), _) => match self.write(id, batch, needed_by.0.as_deref(), draft) {
                Ok(outcome) => outcome,
                Err(verdict) => return verdict,
            },
            (Intent::KeepStep(step), Some(KeyUse::Claim(key))) => self.keep_step(key, *step, draft),
            (intent, None) => self.carry_out(intent, limits, draft),
            (intent, Some(KeyUse::Claim(key))) => self.carry_out_once(key, intent, limits, draft),
            (intent, Some(KeyUse::UnlessClaimed(key))) => match self.find_key(key) {
                None => self.carry_out(intent, limits, draft),
                Some(Repeat::Of(first, application)) => Ok(Outcome::Needless(first, application)),
                Some(Repeat::Refused(error)) => Err(error),
            },
        };
        let decision = Decision { epoch: self.sealed, outcome };
        self.decisions.insert((deadline, id), decision.clone());
        Verdict::Decided(decision)
    }

    fn carry_out(&mut self, intent: Intent, limits: Limits, draft: &mut Draft) -> Result<Outcome, Error> {
        self.check_bars(&intent, limits)?;
        match intent {
            Intent::Write(_) => unreachable!("a batch is judged by itself"),
            Intent::ChangeSettings(indexes, change) => self.change_mirrored_settings(&indexes, &change, limits, draft),
            Intent::Refuse(error) => Err(error),
            Intent::Nothing | Intent::Tick(_) | Intent::AdvanceConversion(..) => Ok(Outcome::Done),
            Intent::Bookmark(bookmark) => Ok(Outcome::Bookmarked(bookmark)),
            Intent::KeepStep(step) => Ok(Outcome::Bookmarked(step.bookmark)),
            Intent::DropVolumes(tables, Since(false)) => Ok(self.give_up_volumes(&tables)),
            Intent::DropVolumes(tables, Since(true)) => Ok(self.give_up_spare_volumes(&tables)),
            Intent::ChangeJob(id, change) => Ok(self.change_job(id, change)),
            Intent::CreateIndex(name, sharding, schema, aliases) => {
                self.create_index(name, sharding, schema, aliases, limits)
            }
            Intent::CreateToFill(name, sharding, schema, fill) => {
                self.check_fill(&name, &fill)?;
                let created = self.create_index(name, sharding, schema, Vec::new(), limits)?;
                self.add_fill(IndexId(self.last_index), *fill);
                Ok(created)
            }
            Intent::ChangeKey(name, key) => self.change_key(name, key),
            Intent::ChangeFills(change) => self.change_fills(change),
            Intent::DeleteIndex(name) => self.change_aliases(vec![AliasChange::DeleteIndex(name)]),
            Intent::Remap(target, change) => self.remap_on_request(|it| it.remap(&target, change, limits, draft)),
            Intent::RemapAll(changes) => self.remap_on_request(|it| it.remap_all(changes, limits, draft)),
            Intent::ChangeAliases(changes) => self.change_aliases_beside_mirrors(changes),
            Intent::PutTemplate { template, must_be_new } => self.put_template(template, must_be_new, limits),
            Intent::StoreScript(id, source, must_be_new) => self.store_script(id, source, must_be_new.0),
            Intent::SetRepository(name, definition) => self.set_repository(name, definition),
            Intent::DeleteTemplates(kind, names) => Ok(self.delete_templates(kind, &names)),
            Intent::PlaceTerm(index, term, pieces) => self.place_term(index, &term, pieces, true, draft),
            Intent::PlaceUnmarked(index, term, pieces) => self.place_term(index, &term, pieces, false, draft),
            Intent::SetCommonWords(index, words) => self.set_common_words(index, words, draft),
            Intent::MarkFilter(index, term) => self.mark_filter(index, &term, draft),
            Intent::SettleTerm(index, term, below) => self.settle_term(index, &term, below),
            Intent::Regroup { after, count } => self.regroup(after, count),
            Intent::SwitchGroups(index, to) => self.switch_groups(index, to),
            Intent::Repartition { after, count } => self.repartition(after, count),
            Intent::AdvanceTransfer(stride) => Ok(self.advance_transfer(stride)),
            Intent::OpenPin { index, keep_alive, token } => {
                self.open_pin(index.as_deref(), false, keep_alive, token, None, (None, None))
            }
            Intent::OpenPointInTime { index, keep_alive, token, now, others, holder, owner } => {
                let opened = self.open_pin(Some(&index), false, keep_alive, token, Some(now), (holder.0, owner.0))?;
                if let (Outcome::Opened(pin), Some(others), None) = (&opened, others.0, self.point_to_pin()?) {
                    self.kept_by_pins.0.insert(*pin, others);
                }
                Ok(opened)
            }
            Intent::OpenScroll { keep_alive, token, now, holder, owner } => {
                self.open_pin(None, true, keep_alive, token, Some(now), (holder.0, owner.0))
            }
            Intent::PinPresent(keep_alive, token) => self.pin_present(keep_alive, token),
            Intent::ChangeReplication(change) => self.change_replication(change),
            Intent::Attach(pin, text) => self.attach(pin, text),
            Intent::SliceById(indexes) => Ok(self.slice_by_id(indexes)),
            Intent::RefusePins(set) => {
                self.pin_refusal = Some((set, self.time() + PIN_REFUSAL));
                Ok(Outcome::Done)
            }
            Intent::ClosePointsInTime(pins) => {
                Ok(Outcome::Closed(pins.into_iter().map(|pin| self.close_point_in_time(pin)).collect()))
            }
            Intent::ClosePin(pin) => Ok(Outcome::Closed(vec![self.close_pin(pin)])),
        }
    }

    fn forget_expired(&mut self) {
        let now = self.time();
        while self.history.front().is_some_and(|sealed| sealed.head.epoch <= self.horizon) {
            self.history.pop_front();
        }
        while self.footprints.0.front().is_some_and(|&(epoch, _)| epoch <= self.horizon) {
            self.footprints.0.pop_front();
        }
        while self.decisions.first_key_value().is_some_and(|((deadline, _), _)| *deadline < now) {
            self.decisions.pop_first();
        }
        self.keys.forget_expired(now);
    }

    fn edit_catalog(&mut self) -> &mut Catalog {
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version += 1;
        catalog
    }
}

#[cfg(test)]
pub(crate) mod tests;
