//! Ends a read at its timeout, and tells why it had no answer: it was too much work, or the cluster could not serve it.
//!
//! Clients send the second kind again and shun the gateway, which would only multiply the first. The read itself cannot
//! tell them apart, since a step that is slow looks just like one that waits for another group. So when a read has used
//! two thirds of its time, the gateway has the health of every replica set checked. It blames one only if
//! the read has asked some set of that kind.

use crate::read::{ReadOptions, Resources};
use crate::{Gateway, Shared, punctual};
use epochal_model::{Epoch, Error, ErrorKind, Layout, ReplicaSet};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeSet, pin::Pin, sync::Arc, time::Duration};
use tokio::time::Instant;

/// However many reads are overdue, health is checked no more often.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A check that is no older will do for the reads that had begun by then.
const MAX_CHECK_AGE: Duration = Duration::from_secs(1);
/// A healthy cluster may take this long to name an epoch, so a shorter wait counts as the read's own work.
const ORDINARY_WAIT: Duration = Duration::from_millis(50);

/// What the latest health checks have found.
#[derive(Default)]
pub(crate) struct Health {
    checked: Option<Instant>,
    out_of_reach: BTreeSet<ReplicaSet>,
}

impl Health {
    /// What was found before a read began says nothing of it.
    fn set_out_of_reach(&self, began: Instant, needs: &Needs) -> Option<ReplicaSet> {
        self.checked.filter(|&at| at + MIN_CHECK_INTERVAL >= began)?;
        self.out_of_reach.iter().copied().find(|&set| needs.of_kind(set).load(Relaxed))
    }
}

/// The kinds of set that a read has asked. A group may ask any other on its behalf.
#[derive(Default)]
pub(super) struct Needs {
    pub partitions: AtomicBool,
    pub groups: AtomicBool,
}

impl Needs {
    pub fn of_kind(&self, set: ReplicaSet) -> &AtomicBool {
        if matches!(set, ReplicaSet::Group(_)) { &self.groups } else { &self.partitions }
    }
}

/// What a read is doing.
#[derive(Clone, Copy)]
pub(super) enum Activity {
    /// It waits for the coordinator or the watermark.
    Waiting,
    /// It waits for its turn at this gateway.
    Queuing,
    Working,
}

/// How a read has spent its time, over all of its attempts.
pub(super) struct Progress {
    /// That of its latest attempt.
    epoch: Option<Epoch>,
    pub needs: Arc<Needs>,
    activity: Activity,
    since: Instant,
    spent: [Duration; 3],
    /// Whether the process slept through the last third of its time.
    was_paused: bool,
}

impl Progress {
    pub fn new() -> Progress {
        Progress {
            epoch: None,
            needs: Arc::default(),
            activity: Activity::Waiting,
            since: Instant::now(),
            spent: Default::default(),
            was_paused: false,
        }
    }

    pub fn begin_attempt(&mut self, epoch: Epoch) {
        self.epoch = Some(epoch);
        self.turn_to(Activity::Queuing);
    }

    pub fn turn_to(&mut self, activity: Activity) {
        let now = Instant::now();
        self.spent[self.activity as usize] += now - self.since;
        (self.activity, self.since) = (activity, now);
    }

    fn main_activity(&mut self) -> Activity {
        self.turn_to(self.activity);
        let activities = [Activity::Working, Activity::Queuing, Activity::Waiting];
        activities.into_iter().max_by_key(|&activity| self.spent[activity as usize]).expect("there are three")
    }
}

impl Gateway {
    /// Drives a read until its deadline.
    pub(super) async fn in_time<T>(
        &self,
        options: ReadOptions,
        Resources { began, deadline, progress, .. }: Resources<'_>,
        read: Pin<&mut impl Future<Output = Result<T, Error>>>,
    ) -> Result<T, Error> {
        let check_health = |lag| {
            let mut progress = progress.lock();
            progress.was_paused = lag > punctual::MAX_LAG && Instant::now() + punctual::MAX_LAG >= deadline;
            if let Some(epoch) = progress.epoch {
                self.0.check_health(epoch, began);
            }
        };
        match punctual::by_with_warning(deadline, read, check_health).await {
            // A loop that finds the deadline passed does not know where the time has gone.
            None | Some(Err(Error { kind: ErrorKind::TimedOut, .. })) => Err(self.no_answer(options, began, progress)),
            Some(outcome) => outcome,
        }
    }

    fn no_answer(
        &self,
        ReadOptions { min_epoch, timeout, .. }: ReadOptions,
        began: Instant,
        progress: &Mutex<Progress>,
    ) -> Error {
        let unavailable = |cause: &str| {
            let goal = min_epoch.map(|epoch| format!(" at epoch {epoch} or later")).unwrap_or_default();
            ErrorKind::Unavailable.because(format!("no answer{goal} within {timeout:?}: {cause}"))
        };
        let mut progress = progress.lock();
        let lacks_epoch = progress.epoch.is_none() && min_epoch > Some(self.0.watermarks.last_epoch());
        match (progress.main_activity(), self.0.health.lock().set_out_of_reach(began, &progress.needs)) {
            (Activity::Waiting, _) if !self.is_connected() => unavailable("no majority of the coordinator is in reach"),
            (Activity::Waiting, _) if timeout <= ORDINARY_WAIT && !lacks_epoch => Error::timed_out(),
            (Activity::Waiting, _) => unavailable("the epoch is not yet visible, or the coordinator is slow to answer"),
            (_, Some(set)) => unavailable(&format!("no replica of {set} that holds the snapshot is in reach")),
            (Activity::Queuing, None) => {
                ErrorKind::TimedOut.because("this gateway is overloaded: the [timeout] ran out behind other reads")
            }
            (Activity::Working, None) if progress.was_paused => ErrorKind::TimedOut
                .because("this gateway was paused or overloaded, which left too little of the [timeout] for the request's own work"),
            (Activity::Working, None) => Error::timed_out(),
        }
    }
}

impl Shared {
    /// Starts the checks for a read that began at some time, unless recent ones will do.
    fn check_health(self: &Arc<Self>, epoch: Epoch, began: Instant) {
        let mut health = self.health.lock();
        let will_do = |at: Instant| at.elapsed() < if at >= began { MAX_CHECK_AGE } else { MIN_CHECK_INTERVAL };
        if health.checked.is_some_and(will_do) {
            return;
        }
        let was_recent = health.checked.replace(Instant::now()).is_some_and(|at| at.elapsed() < 2 * MAX_CHECK_AGE);
        let roster = self.coordinator.roster();
        let sets = BTreeSet::from_iter(roster.layout.iter().flat_map(|layout| sets_at(layout, epoch)));
        health.out_of_reach.retain(|set| was_recent && sets.contains(set));
        for set in sets {
            // After a pause, the read ends before its checks can tell anything.
            if roster.replicas(set).iter().all(|&node| self.rpc.has_long_been_silent(roster.peer(node))) {
                health.out_of_reach.insert(set);
            }
            let gateway = self.clone();
            let check = async move {
                let note = |is_in_reach| {
                    let out_of_reach = &mut gateway.health.lock().out_of_reach;
                    let _ = if is_in_reach { out_of_reach.remove(&set) } else { out_of_reach.insert(set) };
                };
                gateway.routes.check_health(set, epoch, note).await;
            };
            self.host.spawn(check).detach();
        }
    }
}

/// Those that a read of an epoch may need.
fn sets_at(layout: &Layout, epoch: Epoch) -> impl Iterator<Item = ReplicaSet> {
    let partitions = layout.partitions_at(epoch).into_iter().flat_map(|partitions| partitions.ids());
    let groups = layout.groupings.iter().filter(move |it| it.origin < epoch).flat_map(|it| it.groups.ids());
    partitions.map(ReplicaSet::Partition).chain(groups.map(ReplicaSet::Group))
}
