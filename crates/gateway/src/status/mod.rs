//! Puts the cluster's status together for an operator, by asking the nodes how they are doing.
//!
//! Nothing here is needed for a fresh read or a write.

mod addresses;
mod room;
mod shards;
mod survey;
mod usage;

pub use survey::Survey;
pub use usage::{Queues, ReplicaUsage};

use crate::Gateway;
use epochal_compat::Since;
use epochal_coordinator::{Intent, Overview, Roster, majority};
use epochal_model::{
    CatchUp, DiskSpace, Epoch, Layout, MoveStatus, NodeId, NodeState, NodeStatus, Progress, ReplicaSet, Status,
};
use epochal_platform::{requests, rpc};
use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use room::obstacle_to_reissuing;
use serde::{Deserialize, Serialize};
use shards::Indexes;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, timeout, timeout_at};

const TIMEOUT: Duration = Duration::from_millis(300);
/// A write that has waited this long for the watermark has failed, unless it was given more time.
const STALL: Duration = Duration::from_secs(5);

requests! {
    400 => ReadHealth -> Health,
}

/// Asks a node how it is doing.
#[derive(Serialize, Deserialize)]
pub struct ReadHealth;

/// How a node is doing, in its own opinion.
#[derive(Serialize, Deserialize)]
pub struct Health {
    /// The state of its role that is worst off.
    pub state: NodeState,
    /// The epoch through which all of its replicas are synced, if it has any.
    pub durable: Option<Epoch>,
    /// What its replicas have yet to do, if any are being copied or are far behind.
    pub catch_up: Option<CatchUp>,
    /// The calls that it has taken since it started.
    pub calls_served: u64,
    /// How often it has found one of its files damaged since it started.
    pub damage_found: u64,
    /// The bytes that have arrived of a replica that is being moved to it, and those in all.
    pub copied: Option<(u64, u64)>,
    /// Its disk, if it keeps anything there.
    pub disk: Option<DiskSpace>,
    /// Whether it has lately had to read its data back from the disk.
    pub short_of_memory: Since<8, bool>,
}

impl Gateway {
    /// A status that was gathered wholly after this call. Callers share it, so that only one is ever being gathered.
    pub async fn shared_status(&self) -> Arc<Status> {
        let gateway = self.clone();
        self.0.statuses.lasting_answer(&self.0.host, async move { gateway.status().await }).await
    }

    /// Keeps one status for all who are sent theirs bit by bit. It is this one, unless that would lose them shards.
    pub fn keep_status(&self, status: Arc<Status>) {
        let mut kept = self.0.kept_status.lock();
        if status.has_all_shards || status.shards.len() >= kept.shards.len() {
            *kept = status;
        }
    }

    /// See [`Gateway::keep_status`].
    pub fn kept_status(&self) -> Arc<Status> {
        self.0.kept_status.lock().clone()
    }

    /// Whether a majority of every replica set answers this gateway in time.
    pub async fn reaches_replicas(&self, max_wait: Duration) -> bool {
        let roster = &self.0.coordinator.roster();
        let sets = Vec::from_iter(roster.layout.iter().flat_map(Layout::sets).map(|set| roster.replicas(set)));
        let ask =
            |&node: &NodeId| async move { self.0.rpc.call(roster.peer(node), &ReadHealth).await.ok().map(|_| node) };
        let mut answers = FuturesUnordered::from_iter(BTreeSet::from_iter(sets.concat()).iter().map(ask));
        let (mut heard, end) = (BTreeSet::new(), Instant::now() + max_wait);
        while let Ok(Some(answer)) = timeout_at(end, answers.next()).await {
            heard.extend(answer);
            if sets.iter().all(|set| set.iter().filter(|node| heard.contains(*node)).count() >= majority(set.len())) {
                return true;
            }
        }
        false
    }

    /// The cluster, as far as it answers.
    pub async fn status(&self) -> Status {
        let gateway = &*self.0;
        let known = gateway.coordinator.roster();
        let healths = self.all_healths(&known);
        let ((overviews, mut healths), Indexes { shards, has_all_shards, split_terms, groups }) =
            join(join(gateway.coordinator.overviews(TIMEOUT), healths), gateway.shards()).await;
        // After a pause or a cut, it is the overviews that bring the roster up to date.
        let roster = gateway.coordinator.roster();
        healths.retain(|&node, _| known.present(node) == roster.present(node));
        let newcomers = roster.members().filter(|&(node, member)| known.present(node) != Some(member));
        healths.extend(self.healths(&roster, newcomers.map(|(node, _)| node).collect()).await);

        // Members that have just restarted have forgotten theirs.
        let told = overviews.iter().flatten().map(|overview| overview.progress.watermark);
        let watermark = told.fold(gateway.watermarks.last_confirmed(), Ord::max);
        let leader = overviews.iter().position(|overview| overview.as_ref().is_some_and(|overview| overview.leading));
        let obstacles: BTreeSet<String> = overviews.iter().flatten().filter_map(|it| it.obstacle.clone()).collect();
        let vacant_seat =
            overviews.iter().flatten().filter(|it| it.leading || leader.is_none()).find_map(|it| it.vacant_seat.0);
        // The silent member may lead. Followers pass a proposal on, and its confirmation proves every majority.
        let heard = overviews.iter().flatten().count();
        let is_proven = leader.is_none()
            && (gateway.coordinator.majority()..overviews.len()).contains(&heard)
            && Box::pin(gateway.decide(Intent::Nothing, Instant::now() + TIMEOUT)).await.is_ok();
        let leader = leader.or(is_proven.then(|| gateway.coordinator.last_leader()));
        let progress = best_informed(overviews);
        let stall = progress.as_ref().filter(|progress| progress.watermark_age > STALL);
        self.mark_stranded(&mut healths, watermark, stall).await;
        let name = |node| roster.member(node).name.clone();
        let mut holdings = BTreeMap::<NodeId, Vec<ReplicaSet>>::new();
        for set in roster.layout.iter().flat_map(Layout::sets) {
            roster.replicas(set).iter().for_each(|&node| holdings.entry(node).or_default().push(set));
        }
        let nodes = roster.members().map(|(node, member)| {
            let (state, durable_epoch) = match healths.get(&node) {
                Some(Health { state, durable, .. }) => (state.clone(), durable.unwrap_or(watermark)),
                None => (NodeState::Unreachable, Epoch(0)),
            };
            let holds = holdings.remove(&node).unwrap_or_default();
            let leaving = roster.is_leaving(node);
            let lost = roster.is_lost(node);
            let calls_served = healths.get(&node).map(|health| health.calls_served);
            let damage_found = healths.get(&node).map(|health| health.damage_found);
            NodeStatus {
                member: member.clone(),
                versions: roster.versions(node),
                state,
                durable_epoch,
                catch_up: healths.get(&node).and_then(|health| health.catch_up),
                calls_served,
                damage_found,
                holds,
                leaving,
                lost,
                short_of_space: roster.is_short_of_space(node),
                short_of_memory: healths.get(&node).is_some_and(|health| health.short_of_memory.0),
                disk: healths.get(&node).and_then(|health| health.disk),
            }
        });
        let moves = roster.moves.iter().map(|it| {
            let handed_over = it.handed_over.is_some();
            let copied = healths.get(&it.to).and_then(|health| health.copied).filter(|_| !handed_over);
            MoveStatus { set: it.set, from: name(it.from), to: name(it.to), handed_over, copied }
        });
        let groupings = Vec::from_iter(roster.layout.iter().flat_map(|layout| &layout.groupings).map(|it| it.groups));
        let behind = groups.into_iter().filter(|(_, groups)| Some(groups) != groupings.last());
        let regrouping = Vec::from_iter(behind.map(|(index, _)| index));
        let available = is_proven || leader.is_some() && stall.is_none() && has_majorities(&roster, &healths);
        Status {
            watermark: (available || watermark > Epoch(0)).then_some(watermark),
            leader: leader.and_then(|seat| Some(name(*roster.seats.get(&seat)?))),
            vacant_seat: vacant_seat.and_then(|seat| Some(name(*roster.seats.get(&seat)?))),
            evacuated_zone: roster.evacuated_zone().map(String::from),
            sets_sharing_a_zone: roster.sets_sharing_a_zone(),
            roster_version: roster.version,
            cluster_version: (roster.version > 0).then_some(roster.cluster_version),
            next_version: roster.next_version(),
            available,
            write_block: roster.write_block().map(|block| block.reason),
            obstacles: obstacles.into_iter().collect(),
            nodes: nodes.collect(),
            moves: moves.collect(),
            partitionings: roster.layout.iter().flat_map(|it| &it.partitionings).map(|it| it.partitions).collect(),
            wanted_partitions: roster.wanted_partitions(),
            is_repartitioning: roster.layout.as_ref().and_then(Layout::partitions_being_filled).is_some(),
            repartitioning_obstacle: roster.obstacle_to_repartitioning(),
            groupings,
            wanted_groups: roster.wanted_groups(),
            regrouping_obstacle: obstacle_to_reissuing(&roster, &healths).filter(|_| !regrouping.is_empty()),
            regrouping,
            policy: roster.policy,
            progress,
            shards,
            has_all_shards,
            split_terms,
        }
    }

    async fn all_healths(&self, roster: &Roster) -> BTreeMap<NodeId, Health> {
        self.healths(roster, roster.members().map(|(node, _)| node).collect()).await
    }

    /// Of those that answer in time.
    async fn healths(&self, roster: &Roster, nodes: Vec<NodeId>) -> BTreeMap<NodeId, Health> {
        let health = |peer| async move {
            match self.0.rpc.call(peer, &ReadHealth).await {
                // A connection that was idle while its machine lost power is found dead only by using it.
                Err(rpc::Error::Lost(_)) => self.0.rpc.call(peer, &ReadHealth).await,
                reply => reply,
            }
        };
        let healths = nodes
            .iter()
            .map(|&node| timeout(self.0.rpc.timeout_for(roster.peer(node), TIMEOUT), health(roster.peer(node))));
        let healths = join_all(healths.collect::<Vec<_>>()).await;
        let late = nodes.iter().zip(&healths).filter(|(_, health)| health.is_err());
        late.for_each(|(&node, _)| self.0.rpc.suspect(roster.peer(node)));
        nodes.into_iter().zip(healths).filter_map(|(node, health)| Some((node, health.ok()?.ok()?))).collect()
    }

    /// A node goes by the newest epoch that it has heard of, so one that hears nothing believes that it serves. It does
    /// not if it is behind the horizon, or lacks epochs for which the watermark has long been waiting.
    async fn mark_stranded(&self, healths: &mut BTreeMap<NodeId, Health>, watermark: Epoch, stall: Option<&Progress>) {
        let lacks =
            |health: &Health, epoch| health.state == NodeState::Serving && health.durable.is_some_and(|it| it < epoch);
        let needed = match stall {
            Some(progress) => progress.sealed,
            None if healths.values().any(|health| lacks(health, watermark)) => {
                let Ok(Some(epochs)) = timeout(TIMEOUT, self.0.coordinator.follow(watermark)).await else { return };
                epochs[0].head.horizon
            }
            None => return,
        };
        for health in healths.values_mut().filter(|health| lacks(health, needed)) {
            health.state = NodeState::CatchingUp;
        }
    }
}

/// A member that is cut off from the replicas may still hear of a high watermark, so this goes by their reports.
fn best_informed(overviews: Vec<Option<Overview>>) -> Option<Progress> {
    overviews.into_iter().flatten().map(|overview| overview.progress).max_by_key(|progress| {
        let reports = progress.sets.iter().flat_map(|set| &set.replicas).filter_map(|(_, durable)| *durable);
        (reports.map(|durable| durable.0).sum::<u64>(), progress.sealed)
    })
}

fn has_majorities(roster: &Roster, healths: &BTreeMap<NodeId, Health>) -> bool {
    let serving = |node: &&NodeId| healths.get(node).is_some_and(|health| health.state.counts());
    let has_majority = |replicas: &[NodeId]| replicas.iter().filter(serving).count() >= majority(replicas.len());
    let sets_have =
        roster.layout.as_ref().is_some_and(|layout| layout.sets().all(|set| has_majority(layout.replicas(set))));
    sets_have && has_majority(&Vec::from_iter(roster.seats.values().copied()))
}
