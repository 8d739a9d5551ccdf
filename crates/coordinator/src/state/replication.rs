//! Keeps a [follower's](crate::replication) definitions and sync points, and turns clients' changes away from it and from a fenced source.
//!
//! Gateways refuse the writes of documents. They go by the catalog, and the check of their targets makes that safe.

use super::{Draft, State};
use crate::Repeat;
use crate::catalog::{Entry, FillSpan, LATEST, Link};
use crate::job::{JobEffect, JobId};
use crate::proposal::{Intent, KeyUse, Outcome};
use crate::replication::*;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Epoch, Error, ErrorKind, FillPhase, Index, IndexId, KeyLife, KeyTag, Seq, WallTime};
use std::collections::BTreeSet;
use std::sync::Arc;

impl State {
    /// Refuses a client's change of definitions. That claims no key, so the client can send it to the other cluster.
    pub(super) fn check_replication(&self, intent: &Intent, key: Option<KeyUse>) -> Result<(), Error> {
        use Intent::*;
        let defines = matches!(
            intent,
            CreateIndex(..)
                | CreateToFill(..)
                | ChangeFills(_)
                | DeleteIndex(_)
                | Remap(..)
                | RemapAll(_)
                | ChangeSettings(..)
                | ChangeAliases(_)
                | PutTemplate { .. }
                | DeleteTemplates(..)
                | StoreScript(..)
        );
        // Until its promotion, a follower leaves it to the source to answer for the keys that it has inherited.
        let has_the_last_word = !self.is_at_11() || self.catalog.replication.0.follower().is_none();
        let is_retry = || match key {
            Some(KeyUse::Claim(key) | KeyUse::UnlessClaimed(key)) => match key.life.0 {
                KeyLife::After(_) if has_the_last_word && matches!(self.keys.find(key), Some(Repeat::Refused(_))) => {
                    true
                }
                _ => self.has_receipt(key),
            },
            None => false,
        };
        match self.catalog.replication.0.check_takes_writes() {
            Err(refusal) if defines && !is_retry() => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Until the promotion, the source can give a retry its result, and the follower may not even show its write.
    pub(super) fn unless_following(&self, repeat: Repeat) -> Repeat {
        let replication = &self.catalog.replication.0;
        match (&repeat, replication.follower().and(replication.check_takes_writes().err())) {
            (Repeat::Refused(Error { kind: ErrorKind::AlreadyApplied, .. }), Some(refusal)) => Repeat::Refused(refusal),
            _ => repeat,
        }
    }

    /// Refuses the effects of other jobs. A follower has none that saves its changes, since those are no client's.
    pub(super) fn check_effect(&self, effect: &JobEffect) -> Result<(), Error> {
        let replication = &self.catalog.replication.0;
        match effect {
            JobEffect::Switch(_) | JobEffect::CarryFields(_) | JobEffect::CopyToNew(..) | JobEffect::Reveal(..) => {
                replication.check_takes_writes()
            }
            JobEffect::Follow(_) if replication.follower().is_some() => replication.check_takes_writes(),
            _ => Ok(()),
        }
    }

    pub(super) fn change_replication(&mut self, change: ReplicationChange) -> Result<Outcome, Error> {
        let refuse = |reason: &str| Err(ErrorKind::IllegalArgument.because(reason));
        match change {
            ReplicationChange::Order(order, allows_stale_reads) => {
                use FollowerOrder::{Follow, Force, Pause, Promote};
                let following = self.edit_following()?;
                following.order = match (following.order, order) {
                    (Promote | Force, Follow | Pause) => {
                        return refuse("this follower is being promoted, and its source may have been fenced already");
                    }
                    (Force, _) => Force,
                    _ => order,
                };
                following.allows_stale_reads = allows_stale_reads.unwrap_or(following.allows_stale_reads);
            }
            ReplicationChange::LiftFence if self.has_follower_of_all() => {
                return refuse(
                    "its continuous backup would fence this cluster again; delete that repository, and let its task end",
                );
            }
            ReplicationChange::LiftFence => self.edit_replication().fenced = None,
            ReplicationChange::PromoteWithoutDeletes => {
                self.change_replication(ReplicationChange::Order(FollowerOrder::Promote, None))?;
                self.edit_following()?.forgets_deletes = Since(true);
            }
            ReplicationChange::Fence(successor) if self.has_follower_of_all() => self.fence(successor),
            // It may have been held up while a fence was lifted.
            ReplicationChange::Fence(_) => return refuse("this cluster has no continuous backup"),
        }
        Ok(Outcome::Done)
    }

    pub(super) fn replicate(
        &mut self,
        (job, started): (JobId, WallTime),
        effect: ReplicationEffect,
        draft: &mut Draft,
    ) -> Result<(), Error> {
        let epoch = self.sealed;
        match effect {
            ReplicationEffect::Begin { repository, allows_stale_reads } => {
                self.catalog.check_may_follow()?;
                if self.has_follower_of_all() {
                    return Err(ErrorKind::IllegalArgument.because("a follower can have no continuous backup"));
                }
                let (order, points, last_index) = (FollowerOrder::Follow, Vec::new(), self.last_index);
                let promotion = None;
                self.edit_replication().following = Some(Following {
                    job,
                    repository,
                    started,
                    order,
                    allows_stale_reads,
                    points,
                    last_index,
                    promotion,
                    forgets_deletes: Since(false),
                    old_rules_through: Since::default(),
                });
            }
            ReplicationEffect::Adopt(adoption) => self.adopt(*adoption, draft)?,
            ReplicationEffect::Reach(adoption, source_epoch, time) => {
                self.adopt(*adoption, draft)?;
                // Its job has seen the watermark pass the last one, so no read that begins now needs an earlier one.
                let points = &mut self.edit_following()?.points;
                points.drain(..points.len().saturating_sub(1));
                points.push(SyncPoint { epoch, source_epoch, time });
            }
            ReplicationEffect::Promote(is_lossless) => {
                let following = self.edit_following()?;
                let source_epoch = following.points.last().ok_or_else(no_sync_point)?.source_epoch;
                following.promotion = Some(Promotion { epoch, source_epoch, is_lossless });
                self.leap_seqs(if is_lossless { 0 } else { SEQ_LEAP });
            }
            ReplicationEffect::Fence => self.fence(None),
            ReplicationEffect::FenceFor(successor) => self.fence(Some(successor)),
            ReplicationEffect::Withdraw => {
                let following = self.edit_following()?;
                if following.order == FollowerOrder::Promote {
                    (following.order, following.forgets_deletes) = (FollowerOrder::Follow, Since(false));
                }
            }
        }
        Ok(())
    }

    /// Only the first successor counts, though each of the cluster's repositories may have a claim.
    fn fence(&mut self, successor: Option<u64>) {
        let epoch = self.sealed;
        let replication = self.edit_replication();
        if replication.fenced.is_none() {
            (replication.fenced, replication.successor) = (Some(epoch), Since(successor));
        } else if successor == replication.successor.0.map(|planned| !planned) {
            // The same follower has been forced since. To lift the fence gives up that claim too.
            replication.successor = Since(successor);
        }
        self.outdate_targets(&Vec::from_iter(self.catalog.current().map(|index| index.id)));
    }

    /// A lost write may have been to an index that has been made anew, or that an alias has been moved to, under any name. So
    /// all indexes leap beyond the seqs of all, and so do later ones.
    fn leap_seqs(&mut self, leap: Seq) {
        let mut least = 0;
        if leap > 0 && self.is_at_11() {
            least = self.next_seqs.values().copied().fold(self.catalog.replication.0.least_seq.0, Seq::max) + leap;
            self.edit_replication().least_seq = Since(least);
        }
        for index in Vec::from_iter(self.catalog.current().map(|index| index.id)) {
            self.raise_seqs(index, least.max(self.next_seqs.get(&index).copied().unwrap_or(0) + leap));
        }
    }

    /// That of a new index.
    pub(super) fn first_seq(&self) -> Seq {
        if self.is_at_11() { self.catalog.replication.0.first_seq() } else { 0 }
    }

    fn is_at_11(&self) -> bool {
        self.roster.cluster_version >= ClusterVersion::V11
    }

    /// The source has accepted all of it, so nothing is held to a limit or a block.
    fn adopt(&mut self, adoption: Adoption, draft: &mut Draft) -> Result<(), Error> {
        let (Adoption { deleted, indexes, global, seqs, keys, source_time, least_seq, has_old_rules }, epoch) =
            (adoption, self.sealed);
        self.edit_following()?;
        for &id in &deleted {
            self.edit_catalog().delete_index(id, epoch);
        }
        for (id, IndexBlueprint { name, sharding, mut schema, aliases, fill }) in indexes {
            match self.catalog.entry(id).map(|entry| entry.index.clone()) {
                None => {
                    schema.growth.clear();
                    let entry = Entry::new(self.new_index(id, name, sharding, schema), epoch);
                    self.edit_catalog().entries.push(entry);
                    self.last_index = id.0;
                }
                Some(old) => {
                    schema.growth.clone_from(&old.schema.growth);
                    if schema.extent() != old.schema.extent() {
                        schema.growth.push((epoch, old.schema.extent()));
                    }
                    if schema != old.schema {
                        self.replace_schema(&old, schema, draft);
                    }
                }
            }
            let links = &mut self.edit_catalog().links;
            let mut missing = BTreeSet::from_iter(aliases);
            for link in links.iter_mut().filter(|link| link.index == id && link.removed.is_none()) {
                link.removed = (!missing.remove(&link.alias)).then_some(epoch);
            }
            let link = |alias| Link { alias, index: id, added: epoch, removed: None, first_added: Default::default() };
            links.extend(missing.into_iter().map(link));
            if self.catalog.fills_at(LATEST).find(|(_, index)| index.id == id).map(|it| it.0) != fill.as_ref() {
                self.edit_fills(|index, _| index == id, |span: &mut FillSpan| span.ended = Some(epoch));
                fill.into_iter().for_each(|fill| self.add_fill(id, fill));
            }
        }
        if let Some(global) = global {
            *self.edit_templates() = global.templates;
            self.set_scripts(global.scripts);
        }
        seqs.into_iter().for_each(|(index, least)| self.raise_seqs(index, least));
        let now = self.time();
        self.keys.inherit(&keys, source_time.0, now);
        if least_seq > self.catalog.replication.0.least_seq {
            self.edit_replication().least_seq = least_seq;
        }
        if has_old_rules.0 {
            self.edit_following()?.old_rules_through = Since(epoch);
        }
        self.edit_following()?.last_index = self.last_index;
        Ok(())
    }

    /// The one that a client's new pin is to keep, if this is a follower.
    pub(super) fn point_to_pin(&self) -> Result<Option<SyncPoint>, Error> {
        let last = |following: &Following| following.points.last().copied().ok_or_else(no_sync_point);
        self.catalog.replication.0.follower().map(last).transpose()
    }

    pub(super) fn drop_unreadable_points(&mut self) {
        let Some(Following { points, promotion, .. }) = &self.catalog.replication.0.following else { return };
        let ends = points.iter().skip(1).map(|next| next.epoch).chain(promotion.map(|it| it.epoch));
        let count = ends.take(points.len()).filter(|&end| end <= self.horizon).count();
        if count > 0 {
            let following = &mut Arc::make_mut(&mut self.prune_catalog().replication.0).following;
            following.iter_mut().for_each(|following| drop(following.points.drain(..count)));
        }
    }

    /// See [`Keys::page`](super::keys::Keys::page).
    pub fn key_page(&self, epochs: (Option<Epoch>, Epoch), from: u64, except: &BTreeSet<(Epoch, KeyTag)>) -> KeyPage {
        let (records, next) = self.keys.page(epochs, from, except, self.is_at_11());
        let seq_of = |index: &Arc<Index>| Some((index.id, *self.next_seqs.get(&index.id)?));
        KeyPage { records, next, seqs: self.catalog.entries.iter().filter_map(|it| seq_of(&it.index)).collect() }
    }

    fn edit_replication(&mut self) -> &mut Replication {
        Arc::make_mut(&mut self.edit_catalog().replication.0)
    }

    fn edit_following(&mut self) -> Result<&mut Following, Error> {
        if self.catalog.replication.0.follower().is_none() {
            return Err(ErrorKind::IllegalArgument.because("this cluster is not a follower"));
        }
        Ok(self.edit_replication().following.as_mut().expect("it is a follower"))
    }
}

impl crate::Catalog {
    /// Refuses to make the cluster a follower, unless it has nothing to lose.
    pub fn check_may_follow(&self) -> Result<(), Error> {
        let reason = if self.replication.0.follower().is_some() {
            "this cluster is a follower already"
        } else if self.replication.0.fenced.is_some() {
            "a fenced cluster cannot follow, since its epochs are below those of its successor; found a new one"
        } else if self.current().next().is_some() || !self.templates.is_empty() || !self.scripts.0.is_empty() {
            "only a cluster without indexes, templates and stored scripts can become a follower"
        } else {
            return Ok(());
        };
        Err(ErrorKind::IllegalArgument.because(reason))
    }

    /// The epochs that its sync points keep readable.
    pub(crate) fn synced_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.replication.0.following.iter().flat_map(|it| &it.points).map(|point| point.epoch)
    }

    /// The fill that keeps an index unfinished at an epoch, as a follower is to have it.
    pub fn abandoned_fill_at(&self, id: IndexId, epoch: Epoch) -> Option<epochal_model::Fill> {
        let span = self.entry(id)?.fills_at(epoch).find(|span| span.fill.phase != FillPhase::Replacing)?;
        Some(epochal_model::Fill { token: None, ..span.fill.clone() })
    }
}

/// For a read of a follower that is still loading.
pub fn no_sync_point() -> Error {
    let reason = "this follower is still loading its source's snapshot; see GET /_plugins/_replication/_all/_status";
    ErrorKind::Unavailable.because(reason)
}
