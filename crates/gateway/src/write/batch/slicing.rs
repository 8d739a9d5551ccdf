//! Cuts a batch up by partition.

use super::{BatchTask, Unsealed};
use crate::admin::not_sealed;
use crate::write::grants::{Load, rest_of};
use crate::write::no_room::Try;
use crate::write::retry_window::Keyed;
use crate::write::staging::Uploads;
use crate::write::{Request, retry_window, sight};
use crate::{Shared, no_majority, proposal_deadline};
use bytes::Bytes;
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{ProposalId, RESULTS, Share, Target};
use epochal_model::cost::Grant;
use epochal_model::{Action, Epoch, Expect, IndexId, LogTime, PartitionId, Partitioning, Slot, Write};
use epochal_routes::ids;
use epochal_routes::messages::{Item, Keep, LARGE_SLICE_BYTES, Slice, SliceRequest};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Instant, timeout_at};

/// The batch cut up by partition, under one view of the indexes.
pub(super) struct Sliced {
    /// An epoch that was confirmed before the batch had its id.
    pub after: Epoch,
    pub id: ProposalId,
    pub deadline: LogTime,
    pub partitions: Partitioning,
    pub slices: BTreeMap<PartitionId, Bytes>,
    pub shares: Vec<Share>,
    pub allowance: u64,
    pub targets: Vec<Target>,
    pub uploads: Uploads,
}

impl Sliced {
    /// A larger batch fills its packets by itself, and would hold up the calls behind it on the way to a relay.
    pub(super) fn is_small(&self) -> bool {
        self.slices.values().map(Bytes::len).sum::<usize>() < LARGE_SLICE_BYTES
    }
}

impl BatchTask {
    /// Only for a batch that is new or was turned away. A request whose time is up, or whose key may have expired, fails alone, and leaves it.
    pub(super) async fn slice(&mut self) -> Result<Sliced, Unsealed> {
        let view =
            timeout_at(self.deadline, self.gateway.watermarks.good_enough()).await.map_err(|_| no_majority())??;
        let (now, margin) = (Instant::now(), self.gateway.margin());
        let may_have_expired = |keyed: &Keyed| !keyed.window.lasts(&self.gateway, view.time);
        let is_late = |request: &mut Request| {
            now >= request.seal_by(margin) || request.keyed.as_ref().is_some_and(may_have_expired)
        };
        if self.team.is_some() && self.requests.iter_mut().any(is_late) {
            return Err(Unsealed::Mixed);
        }
        for late in self.requests.extract_if(.., is_late) {
            let error = if now >= late.seal_by(margin) {
                self.gateway.explain_lateness(not_sealed())
            } else {
                retry_window::too_late()
            };
            let _ = late.reply.send(Err(error));
        }
        if self.requests.is_empty() {
            return Err(not_sealed().into());
        }
        let partitions = self.gateway.coordinator.roster().layout.as_ref().ok_or_else(no_majority)?.partitions();
        let mut slices = BTreeMap::<PartitionId, Slice>::new();
        let mut counts = BTreeMap::<(IndexId, PartitionId), u32>::new();
        let mut allowance = 0;
        let is_at_11 = self.gateway.coordinator.roster().cluster_version >= ClusterVersion::V11;
        for (request, number) in self.requests.iter().zip(0..) {
            let keep = request.key().map(|key| {
                let attempt = request.which_try.attempt(key, request.writes.len()).filter(|_| is_at_11);
                Keep { key: key.of_results(), id_seed: request.id_seed, attempt: Since(attempt) }
            });
            let mut items = BTreeMap::<PartitionId, Vec<Item>>::new();
            for (write, position) in request.writes.iter().zip(0..) {
                let item = request.item(write, position);
                let partition = partitions.partition_of(Slot::of(&item.id));
                *counts.entry((item.index, partition)).or_default() += 1;
                items.entry(partition).or_default().push(item);
            }
            let grants = request.grants(&items, partitions, &self.gateway);
            for ((partition, items), grant) in items.into_iter().zip(grants) {
                let prepaid =
                    items.iter().filter_map(|item| Some(item.extras.as_ref()?.prepaid.0.as_ref()?.cost)).sum();
                let grant = rest_of(grant, prepaid);
                allowance += prepaid;
                allowance += grant.allowance + if request.targets.estimate.is_amplified() { grant.max_draw } else { 0 };
                // By this the leader knows a last try. One that its gateway has refused needs no lull.
                let needs_lull = request.which_try == Try::Last && !request.targets.refusals.contains_key(&0);
                allowance += grant.outgrown.0.filter(|_| needs_lull).unwrap_or(0);
                slices.entry(partition).or_default().requests.push(SliceRequest { number, keep, grant, items });
                if keep.is_some() {
                    *counts.entry((RESULTS, partition)).or_default() += 1;
                }
            }
        }
        let targets = self.requests.iter().flat_map(|request| request.targets.by_name.values());
        let targets: BTreeSet<&Target> = targets.map(|(target, _)| target).collect();
        Ok(Sliced {
            targets: targets.into_iter().cloned().collect(),
            id: self.gateway.new_id(),
            allowance,
            deadline: proposal_deadline(view.time),
            after: view.epoch,
            uploads: Uploads::default(),
            partitions,
            slices: slices.into_iter().map(|(partition, slice)| (partition, slice.encode())).collect(),
            shares: counts.into_iter().map(|((index, partition), writes)| Share { index, partition, writes }).collect(),
        })
    }
}

impl Request {
    /// What it may spend at each of the partitions that get these items of it.
    fn grants(
        &self,
        items: &BTreeMap<PartitionId, Vec<Item>>,
        partitions: Partitioning,
        gateway: &Shared,
    ) -> Vec<Grant> {
        if let Some(grant) = self.which_try.grant(gateway.host.memory()) {
            return items.values().map(|items| if items[0].position == 0 { grant } else { Grant::default() }).collect();
        }
        let load = |items: &Vec<Item>| items.iter().map(|item| item.action.bytes()).fold(Load::default(), Load::and);
        gateway.grants(&Vec::from_iter(items.values().map(load)), self.targets.estimate, partitions, self.unity)
    }

    fn item(&self, write: &Write, position: u32) -> Item {
        let found = self.targets.by_name.get(&write.index);
        let past_alias = matches!(write.expect, Expect::PastAlias(_)).then(|| write.index.clone());
        let aliased = found.and_then(|(_, aliased)| aliased.clone()).or(past_alias);
        let (index, action) = match self.targets.refusals.get(&position) {
            Some(error) => (RESULTS, Action::Refuse(error.clone())),
            None => (self.targets.by_name[&write.index].0.index, write.action.clone()),
        };
        let mut action = match action {
            // However its id should come to be taken, a write that named none replaces nothing.
            Action::Index(source) if write.id.is_none() => Action::Create(source),
            action => action,
        };
        if self.targets.never_noop.contains(&position) {
            sight::forbid_noop(&mut action);
        }
        let id = write.id.clone().unwrap_or_else(|| ids::make_up(self.id_seed, position));
        let mut extras = write.extras.clone();
        if let Some(routing) = found.and_then(|(target, _)| target.routing.0.as_deref()) {
            extras.get_or_insert_default().routing = Some(routing.into());
        }
        if let Some(unmappable) = self.targets.unmappable.get(&position) {
            extras.get_or_insert_default().unmappable = Since(Some(unmappable.clone()));
        }
        if self.targets.guarded.contains(&position) {
            extras.get_or_insert_default().is_guarded = Since(true);
        }
        if let Some(prepaid) = self.targets.prepaid.get(&position) {
            extras.get_or_insert_default().prepaid = Since(Some(prepaid.clone().into()));
        }
        Item { position, index, id, action, if_seq: write.if_seq, extras, aliased }
    }
}
