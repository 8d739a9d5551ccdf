//! Keeps the replicas of a node in step with the roster, through one incarnation: opens those that are moved to it,
//! asks for their hand-over, and deletes those that have moved away.

use crate::context::Context;
use crate::node::reports::Reporter;
use crate::node::supervisor::{Ending, Stopped, Supervisor};
use epochal_coordinator::{Joined, MAX_EPOCHS_UNDER_WAY, Move, Roster};
use epochal_events::{Event, emit};
use epochal_model::{Epoch, Layout, ReplicaSet};
use parking_lot::RwLock;
use std::{collections::BTreeMap, future::pending, io, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

const CHECK_IN: Duration = Duration::from_secs(3);
/// A node with no replica sends no reports, so this is how it hears of new sets, which the watermark soon waits for.
const IDLE_CHECK_IN: Duration = Duration::from_millis(100);
/// A node that has been cut off says that it serves only once it has been answered.
const UNHEARD_CHECK_IN: Duration = Duration::from_millis(500);
/// A new replica has caught up when it holds all that was sealed this long ago. Under a load no replica may, and then
/// it is enough to be where the watermark was.
const CLOSE_BEHIND: Duration = Duration::from_millis(200);
const LOOKS_FOR_A_WATERMARK: u64 = 5;
const TIMEOUT: Duration = Duration::from_secs(5);

/// `None` until the node knows which it holds.
pub(crate) type Supervisors = RwLock<Option<BTreeMap<ReplicaSet, Arc<Supervisor>>>>;

pub(crate) struct Tenancy<'a> {
    context: &'a Arc<Context>,
    supervisors: &'a Arc<Supervisors>,
    joined: Joined,
    ending: Ending,
    /// Each resolves once nothing is using that replica's files.
    running: BTreeMap<ReplicaSet, (Arc<Supervisor>, oneshot::Receiver<()>)>,
}

impl<'a> Tenancy<'a> {
    pub fn new(context: &'a Arc<Context>, supervisors: &'a Arc<Supervisors>, joined: Joined) -> Tenancy<'a> {
        Tenancy { context, supervisors, joined, ending: Ending::default(), running: BTreeMap::new() }
    }

    pub async fn run(mut self) -> Stopped {
        let coordinator = self.context.coordinator.clone();
        let node = self.joined.incarnation.node;
        // An older roster might lack a replica that an earlier incarnation has taken over, and have it deleted.
        coordinator.laid_out(self.joined.roster).await;
        let roles = coordinator.roster().member(node).roles;
        let _checking_in = (roles.documents || roles.terms).then(|| {
            self.context.host.spawn(async move {
                loop {
                    let pause = if coordinator.roster().sets_of(node).is_empty() { IDLE_CHECK_IN } else { CHECK_IN };
                    let pause = if coordinator.goes_unheard() { pause.min(UNHEARD_CHECK_IN) } else { pause };
                    tokio::join!(biased; coordinator.check_in(node, CHECK_IN), sleep(pause));
                }
            })
        });
        let reporter = Reporter {
            context: self.context.clone(),
            supervisors: self.supervisors.clone(),
            incarnation: self.joined.incarnation,
            ending: self.ending.clone(),
        };
        let _reporting = self.context.host.spawn(reporter.run());
        if let Err(error) = self.follow_roster().await {
            self.ending.end(Stopped::Disk(error.to_string()));
        }
        for (_, closed) in self.running.into_values() {
            let _ = closed.await;
        }
        self.ending.ended().await
    }

    async fn follow_roster(&mut self) -> io::Result<()> {
        let mut rosters = self.context.coordinator.rosters();
        let node = self.joined.incarnation.node;
        let mut roster = rosters.borrow_and_update().clone();
        self.open_missing(&roster, self.joined.sealed);
        // Replicas may have moved away, or been retired, while the node was down.
        let sets = roster.layout.iter().flat_map(Layout::sets_ever);
        self.delete(sets.filter(|set| !self.running.contains_key(set)).collect()).await?;
        loop {
            if roster.is_removed(node) {
                self.ending.end(Stopped::Removed);
            }
            let neighbours = roster.members().filter(|(_, other)| other.shares_machine_with(roster.member(node)));
            self.context.host.set_nodes_on_machine(neighbours.count());
            // It is asked for here, after the deletions, so that it never speaks for files that are about to go.
            let arriving = roster.arriving_at(node).copied();
            tokio::select! {
                biased;
                _ = self.ending.ended() => return Ok(()),
                _ = rosters.changed() => roster = rosters.borrow_and_update().clone(),
                () = self.take_over(arriving) => {}
            }
            self.close_surplus(&roster).await?;
            let sealed = *self.context.coordinator.sealed().borrow();
            self.open_missing(&roster, sealed);
        }
    }

    /// The new ones answer nobody until they hold `sealed`.
    fn open_missing(&mut self, roster: &Roster, sealed: Epoch) {
        for set in roster.sets_of(self.joined.incarnation.node) {
            self.running.entry(set).or_insert_with(|| {
                let origin = roster.layout.as_ref().and_then(|layout| layout.origin_of_added(set));
                let joined = Joined { sealed, origin: origin.unwrap_or(self.joined.origin), ..self.joined };
                let supervisor = Arc::new(Supervisor::new(self.context, set, joined, &self.ending));
                let owned = supervisor.clone();
                let (running, closed) = oneshot::channel();
                let run = async move {
                    owned.run().await;
                    drop(running);
                };
                self.context.host.spawn(run).detach();
                (supervisor, closed)
            });
        }
        self.publish();
    }

    async fn close_surplus(&mut self, roster: &Roster) -> io::Result<()> {
        let kept = roster.sets_of(self.joined.incarnation.node);
        let surplus: Vec<ReplicaSet> = self.running.keys().copied().filter(|set| !kept.contains(set)).collect();
        let closing: Vec<_> = surplus.iter().filter_map(|set| self.running.remove_entry(set)).collect();
        self.publish();
        for (set, (supervisor, closed)) in closing {
            tracing::info!("{set}: deleting a replica that is no longer needed here");
            emit(Event::MovedAway);
            supervisor.dismissed.send_replace(true);
            let _ = closed.await;
        }
        self.delete(surplus).await
    }

    fn publish(&self) {
        *self.supervisors.write() =
            Some(self.running.iter().map(|(&set, (supervisor, _))| (set, supervisor.clone())).collect());
    }

    async fn delete(&self, sets: Vec<ReplicaSet>) -> io::Result<()> {
        if sets.is_empty() {
            return Ok(());
        }
        assert!(!sets.iter().any(|set| self.running.contains_key(set)), "only closed replicas are deleted");
        let dir = self.context.host.dir();
        self.context.host.blocking(move || sets.iter().try_for_each(|set| dir.remove_subdir(&set.to_string()))).await
    }

    /// Asks for the hand-over once the replica has caught up, and goes on asking.
    async fn take_over(&self, arriving: Option<Move>) {
        let Some(it) = arriving else { return pending().await };
        let coordinator = &self.context.coordinator;
        let (supervisor, _) = &self.running[&it.set];
        let durable = || supervisor.slot.read().replica().and_then(|replica| replica.durable());
        for look in 1.. {
            let mut goal = *coordinator.sealed().borrow();
            if look % LOOKS_FOR_A_WATERMARK == 0 && durable().is_some() {
                let overviews = coordinator.overviews(TIMEOUT / 5).await.into_iter().flatten();
                let watermark = overviews.map(|overview| overview.progress.watermark).max().unwrap_or(goal);
                // A member that has just restarted has forgotten its own.
                goal = watermark.max(Epoch(goal.0.saturating_sub(MAX_EPOCHS_UNDER_WAY)));
            }
            sleep(CLOSE_BEHIND).await;
            if durable() >= Some(goal) {
                tracing::info!("{}: has caught up here, and asks to take over", it.set);
                emit(Event::TakenOver);
                coordinator.take_over(it, self.joined.incarnation, Instant::now() + TIMEOUT).await;
            }
        }
    }
}
