//! Admits batches of writes to the epoch being sealed, claims their idempotency keys, and numbers their versions.

use super::{Draft, State};
use crate::proposal::{Allotment, Batch, Incarnation, Outcome, ProposalId, Repeat, SealedBatch, Share, Verdict};
use epochal_events::{Event, emit};
use epochal_model::{ApiKey, Error, Seq};
use std::collections::BTreeSet;

impl State {
    /// The outer error is for a batch that is not decided.
    pub(super) fn write(
        &mut self,
        id: ProposalId,
        batch: Batch,
        sender: Option<&ApiKey>,
        draft: &mut Draft,
    ) -> Result<Result<Outcome, Error>, Verdict> {
        if !self.is_up_to_date(id, &batch)? {
            return Ok(Ok(Outcome::Outdated));
        }
        let footprint = batch.footprint().into_owned();
        let is_applied = || batch.withdrawn.is_empty() && batch.keys.iter().all(|&(_, key)| self.may_claim_key(key));
        // Each request was rehearsed on what the earlier ones make, and any of them may be the one that brings a field.
        if batch.growth.0.is_some() && batch.requests > 1 && !is_applied() {
            return Ok(Ok(Outcome::Outdated));
        }
        if let Some(growth) = batch.growth.0.filter(|_| is_applied()) {
            match self.grow(*growth, sender, draft) {
                Ok(Outcome::Done) => {}
                outcome => return Ok(outcome),
            }
        }
        let written = batch.targets.iter().filter_map(|target| self.catalog.entry(target.index));
        draft.indexes.extend(written.map(|entry| (entry.index.id, entry.index.clone())));

        // A request whose key is taken stays in the slices, and the partitions are told to skip it.
        let repeats = batch.keys.iter().filter_map(|&(request, key)| Some((request, self.claim_key(key)?)));
        let mut repeats: Vec<(u32, Repeat)> = repeats.collect();
        let mut skipped = batch.withdrawn;
        skipped.extend(repeats.iter().map(|(request, _)| request));
        repeats.extend(batch.late.0.iter().map(|&request| (request, Repeat::Refused(Error::timed_out()))));
        let partitions: BTreeSet<_> = batch.shares.iter().map(|share| share.partition).collect();
        draft.batches.push(SealedBatch { id, partitions: partitions.into_iter().collect(), skipped });
        draft.shares.extend(batch.shares);
        self.footprints.0.push_back((self.sealed, footprint));
        Ok(Ok(Outcome::Written(repeats)))
    }

    fn is_up_to_date(&self, id: ProposalId, batch: &Batch) -> Result<bool, Verdict> {
        let owners = self.partitions();
        if batch.shares.iter().any(|share| owners.place_of(share.partition).is_none()) {
            tracing::debug!(?id, "a batch is turned away, as it was sliced for former partitions");
            emit(Event::SlicedForFormerPartitions);
            return Ok(false);
        }
        // A stager that has restarted may have lost its slice, and will not fetch it as it catches up.
        let present = |stager: &Incarnation| self.incarnations.get(usize::from(stager.node.0));
        if batch.stagers.iter().any(|stager| present(stager) != Some(&stager.number)) {
            tracing::debug!(?id, "a batch is turned away, as a stager has restarted");
            emit(Event::StagerRestarted);
            return Err(Verdict::StagerRestarted);
        }
        // Likewise, the replica that has taken a stager's place never had the slice.
        if batch.roster < self.roster.stagers_since {
            tracing::debug!(?id, "a batch is turned away, as a partition has moved");
            emit(Event::StagerMoved);
            return Err(Verdict::StagerMoved(self.roster.clone()));
        }
        let has_lost_grounds = batch.grounds.0.as_ref().is_some_and(|grounds| !self.catalog.bears_out(grounds));
        if has_lost_grounds || !batch.targets.iter().all(|target| self.catalog.holds(target)) {
            tracing::debug!(?id, "a batch is turned away, as its targets have changed");
            emit(Event::TargetsChanged);
            return Ok(false);
        }
        Ok(true)
    }

    /// Gives each partition a range of seqs in each index, as long as the number of its writes in this epoch.
    pub(super) fn allot(&mut self, mut shares: Vec<Share>) -> Vec<Allotment> {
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
}
