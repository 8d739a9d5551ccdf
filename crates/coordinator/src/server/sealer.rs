//! Runs on the leader: gathers proposals, decides when to seal the next epoch, and how far the horizon may move.

use super::budget::{Accounts, Price, Spent};
use super::contests::Contests;
use super::holds::Holds;
use super::ledger::{Applied, Ledger, Reached};
use super::pace::{ClusterSize, Load};
use super::precedence::{Dependent, Precedence};
use super::regulars::Regulars;
use crate::lifetime::{Ends, Lifetime, Reading};
use crate::messages::Answer;
use crate::state::{Command, Seal};
use crate::tuning::pace::{MAX_TRANSIT, MAX_WAIT_FOR_REGULARS};
use crate::{Intent, Proposal, Sender, Verdict};
use epochal_compat::{ClusterVersion, Since};
use epochal_consensus::{Consensus, ProposeError, Standing};
use epochal_model::{Epoch, Era, LogTime, cost::MAX_EPOCH_ALLOWANCE};
use epochal_platform::Host;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::time::timeout;

/// How far sealing may run ahead of the watermark. Beyond this, proposals wait and epochs grow. Nobody can tell
/// beforehand whether an epoch will spend its [reserve](epochal_model::cost::reserve), so a write may wait for so many.
const MAX_EPOCHS_AHEAD: u64 = 3;
/// Where hundreds of replicas share a few disks, each epoch under way only lengthens the queue for all syncs.
const MAX_EPOCHS_AHEAD_IF_LARGE: u64 = 2;
const LARGE_CLUSTER: u32 = 250;
const MAX_SEALS_UNCOMMITTED: usize = 2;
/// When an epoch is sealed, a majority of every replica set has logged the one that is so many before it.
pub const MAX_EPOCHS_UNDER_WAY: u64 = MAX_EPOCHS_AHEAD + MAX_SEALS_UNCOMMITTED as u64;
/// Empty epochs keep log time moving, so that pins expire and old versions are collected.
const MAX_EPOCH_TIME: Duration = Duration::from_secs(1);
/// How long an epoch stays readable after the watermark has passed it: a stale read's 5 s, and some slack.
const WINDOW: Duration = Duration::from_secs(6);
/// A proposal that has found no room for this long is handed back, while it is still certain that it had no effect.
const MAX_QUEUEING: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(100);

pub(crate) struct Sealer {
    host: Host,
    /// Of the epochs that this process seals.
    era: Era,
    queue: Mutex<VecDeque<Waiting>>,
    arrived: Notify,
    accounts: Mutex<Accounts>,
    precedence: Mutex<Precedence>,
    contests: Mutex<Contests>,
    holds: Mutex<Holds>,
    ledger: Arc<Ledger>,
    /// How long the last few epochs took from their sealing to the watermark.
    transit: Mutex<Duration>,
    /// The same without a bound on each.
    whole_transit: Mutex<Duration>,
    /// When the pause after the last epoch ends.
    next_seal: Mutex<Duration>,
    is_hasty: Mutex<bool>,
    /// As in [`Seal`].
    expiry: Mutex<LogTime>,
}

struct Waiting {
    proposal: Proposal,
    price: Price,
    since: Duration,
    /// `None` only before cluster version 11.
    ends: Option<Ends>,
    answer: oneshot::Sender<Answer>,
}

impl Waiting {
    fn is_dead(&self, version: ClusterVersion, now: Duration) -> bool {
        self.ends.as_ref().map_or(version >= ClusterVersion::V11, |ends| now >= ends.whole)
    }
}

impl Sealer {
    pub fn start(host: &Host, consensus: &Consensus<Ledger>, ledger: &Arc<Ledger>) -> Arc<Sealer> {
        let sealer = Arc::new(Sealer {
            host: host.clone(),
            era: Era(host.random()),
            queue: Default::default(),
            arrived: Default::default(),
            accounts: Default::default(),
            precedence: Default::default(),
            contests: Default::default(),
            holds: Default::default(),
            ledger: ledger.clone(),
            transit: Default::default(),
            whole_transit: Default::default(),
            next_seal: Default::default(),
            is_hasty: Default::default(),
            expiry: Default::default(),
        });
        host.spawn(sealer.clone().run(consensus.clone(), ledger.clone())).detach();
        sealer
    }

    /// What senders measure [lifetimes](crate::lifetime) by.
    pub fn reading(&self) -> Option<Reading> {
        (self.version() >= ClusterVersion::V11).then(|| Reading { clock: self.era, shown: self.host.now() })
    }

    fn version(&self) -> ClusterVersion {
        self.ledger.state.lock().roster.cluster_version
    }

    pub async fn submit(&self, proposal: Proposal, lifetime: Option<Lifetime>, sender: Sender) -> Answer {
        let (answer, answered) = oneshot::channel();
        let (since, ends) = (self.host.now(), lifetime.and_then(|it| it.by(self.era)));
        let waiting = Waiting { price: Price::of(&proposal), proposal, since, ends, answer };
        if waiting.is_dead(self.version(), since) {
            return Answer::NotTaken;
        }
        let Waiting { proposal, price, .. } = &waiting;
        if let Some(wait) = self.accounts.lock().debt(proposal, since) {
            return Answer::PutOff(wait);
        }
        if let Some(wait) = self.ration(proposal) {
            return Answer::PutOff(wait);
        }
        self.accounts.lock().note_arrival(proposal, *price, sender, since);
        self.queue.lock().push_back(waiting);
        self.arrived.notify_one();
        answered.await.unwrap_or(Answer::Unknown)
    }

    /// See [`Holds::put_off`]. A gateway of the last release would not know what to do with the answer.
    fn ration(&self, proposal: &Proposal) -> Option<Duration> {
        if !self.holds.lock().is_slowing() {
            return None;
        }
        let (catalog, version) = {
            let state = self.ledger.state.lock();
            (state.catalog.clone(), state.roster.cluster_version)
        };
        (version >= ClusterVersion::V10).then(|| self.holds.lock().put_off(proposal, &catalog, self.host.now()))?
    }

    /// Has the next epoch close the pins whose deadline is before this time.
    pub fn expire_pins(&self, before: LogTime) {
        *self.expiry.lock() = before;
        self.arrived.notify_one();
    }

    /// For how much longer proposals are being gathered.
    pub fn pause_left(&self) -> Duration {
        self.next_seal.lock().saturating_sub(self.host.now())
    }

    pub fn is_hasty(&self) -> bool {
        *self.is_hasty.lock()
    }

    async fn run(self: Arc<Self>, consensus: Consensus<Ledger>, ledger: Arc<Ledger>) {
        let standing = consensus.standing();
        let mut progress = ledger.progress.subscribe();
        let uncommitted = Arc::new(Semaphore::new(MAX_SEALS_UNCOMMITTED));
        let mut horizon = Horizon::default();
        let mut load = Load::default();
        let mut regulars = Regulars::default();
        let mut last_seal = self.host.now();
        let mut expiry = LogTime::default();
        loop {
            let now = self.host.now();
            horizon.observe(now, progress.borrow().watermark);

            // Only the leader seals, and with nothing to seal, only often enough to keep log time moving.
            let leading = *standing.borrow() == Standing::Leading && ledger.state.lock().roster.layout.is_some();
            hand_back(&mut self.queue.lock(), |waiting| !leading || now > waiting.since + MAX_QUEUEING);
            if !leading {
                last_seal = now;
            }
            let is_due = |now| now >= last_seal + MAX_EPOCH_TIME || *self.expiry.lock() > expiry;
            if !leading || (self.queue.lock().is_empty() && !is_due(now)) {
                let _ = timeout(POLL, self.arrived.notified()).await;
                continue;
            }

            // Sealing waits for the replicas, and for the log. Meanwhile proposals queue up, and epochs grow.
            let cluster_size = ClusterSize::of(&ledger.state.lock().roster);
            let is_large = cluster_size.data_nodes >= LARGE_CLUSTER;
            let max_ahead = if is_large { MAX_EPOCHS_AHEAD_IF_LARGE } else { MAX_EPOCHS_AHEAD };
            let has_room = |at: &Reached| at.sealed.0 < at.announced.0 + max_ahead && at.may_seal();
            let room = async {
                let _ = progress.wait_for(has_room).await;
                uncommitted.clone().acquire_owned().await
            };
            let Ok(Ok(permit)) = timeout(POLL, room).await else { continue };

            let under_way = progress.borrow().epochs_under_way();
            let catalog = ledger.state.lock().catalog.clone();
            let version = self.version();
            // Lifetimes are judged after the term is known and the queue is closed. So what is alive then follows nothing that was
            // sent after its end, neither in this epoch nor under another leader, wherever this task is held up.
            let term = consensus.led_in();
            let (now, (waiting, spent)) = {
                let mut queue = self.queue.lock();
                let now = self.host.now();
                hand_back(&mut queue, |waiting| waiting.is_dead(version, now));
                let must_give_way = self.precedence.lock().holds_back(&catalog, now);
                self.contests.lock().forget_expired(now);
                let is_fenced = |it: &Proposal| {
                    must_give_way(it)
                        || self.holds.lock().holds_back(it, &catalog, now)
                        || self.contests.lock().holds_back(it, now)
                        || self.accounts.lock().debt(it, now).is_some()
                };
                let room = (load.room(under_way), cluster_size);
                (now, take_one_epoch(&mut queue, is_fenced, |it| self.accounts.lock().spend(it, &catalog, room, now)))
            };
            if waiting.is_empty() && !is_due(now) {
                drop(permit);
                let rest = self.accounts.lock().rest_left(now);
                let _ = timeout(rest.min(POLL), self.arrived.notified()).await;
                continue;
            }

            // Log time may run slow but never fast: during a long gap another leader may have been counting too.
            let elapsed = (now - last_seal).min(2 * MAX_EPOCH_TIME);
            last_seal = now;
            expiry = *self.expiry.lock();

            // An upgrade may have been finished while these were gathered, and their senders may know of it.
            let in_force = self.version();
            let fitted = waiting.into_iter().map(|Waiting { mut proposal, ends, answer, .. }| {
                ends.inspect(|ends| ends.leave_out_late(&mut proposal, now));
                (super::version_gate::fit(proposal, in_force), answer)
            });
            let (proposals, answers): (Vec<_>, Vec<_>) = fitted.unzip();
            self.holds.lock().observe(&proposals, now);
            let is_holding = !self.holds.lock().is_empty();
            load.observe(elapsed, &proposals);
            regulars.observe_epoch(&proposals);
            let dependents = Vec::from_iter(proposals.iter().map(|proposal| Dependent::of(proposal, &catalog)));
            let contestants = Vec::from_iter(proposals.iter().map(|it| self.contests.lock().observe(it, now)));
            let transit = self.accounts.lock().transit_for_pause(*self.transit.lock(), now);
            let pause = load.pause(transit, cluster_size);
            let pause = pause.max(load.pause_while_edits_have_room(*self.whole_transit.lock(), cluster_size));
            let is_hasty = load.is_hasty(transit);
            *self.is_hasty.lock() = is_hasty;
            *self.next_seal.lock() = now + pause;

            let batches = proposals.len();
            let has_eras = ledger.state.lock().roster.cluster_version >= ClusterVersion::V10;
            let era = Since(if has_eras { self.era } else { Era::default() });
            let seal =
                Seal { elapsed, horizon: horizon.epoch, proposals, expiry: Since(expiry), era, ..Seal::default() };

            // The next epoch need not wait for this one's commit, so a task of its own sees it through.
            let committed = consensus.propose_in(Some(term), Command::Seal(seal));
            let sealer = self.clone();
            let progress = progress.clone();
            let ledger = ledger.clone();
            let see_through = async move {
                let committed = committed.await;
                if let Ok(Applied::Verdicts(verdicts)) = &committed {
                    sealer.note_verdicts(dependents, contestants, verdicts, &ledger);
                }
                // The epoch may have made the switch that some writes wait for.
                if is_holding {
                    sealer.arrived.notify_one();
                }
                tell(answers, committed);
                drop(permit);
                let sealed = progress.borrow().sealed;
                let (took, pause) = ((sealer.host.now() - now).as_micros(), pause.as_micros());
                tracing::trace!(target: "epochs", epoch = sealed.0, batches, pause, took, "sealed");
                sealer.measure_transit(now, sealed, progress.clone()).await;
                sealer.give_back(spent, now, sealed, progress).await;
            };
            self.host.spawn(see_through).detach();
            let _ = timeout(pause, self.until_full_or(|_| false)).await;
            if is_hasty {
                // Gateways send nothing until this epoch has been answered, and then all at once.
                let _ = timeout(2 * transit, self.until_full_or(|queue| !queue.is_empty())).await;
                let has_all =
                    |queue: &VecDeque<Waiting>| regulars.are_recent_among(queue.iter().map(|it| &it.proposal));
                let _ = timeout(transit, self.until_full_or(has_all)).await;
                continue;
            }
            let has_all_regulars =
                |queue: &VecDeque<Waiting>| regulars.are_all_among(queue.iter().map(|it| &it.proposal));
            let _ = timeout(MAX_WAIT_FOR_REGULARS.min(pause / 2), self.until_full_or(has_all_regulars)).await;
        }
    }

    fn note_verdicts(
        &self,
        dependents: Vec<Option<Dependent>>,
        contestants: Vec<Option<u128>>,
        verdicts: &[Verdict],
        ledger: &Ledger,
    ) {
        let (catalog, now) = (ledger.state.lock().catalog.clone(), self.host.now());
        let mut precedence = self.precedence.lock();
        for ((dependent, contestant), verdict) in dependents.into_iter().zip(contestants).zip(verdicts) {
            let has_had_its_turn = contestant.is_some_and(|it| self.contests.lock().note(it, verdict));
            if dependent.is_some_and(|it| precedence.note(it, verdict, &catalog, now)) || has_had_its_turn {
                self.arrived.notify_one();
            }
        }
    }

    /// Waits for the watermark to reach the epoch that has just been committed, and adds that time to the mean.
    async fn measure_transit(&self, proposed_at: Duration, sealed: Epoch, mut progress: watch::Receiver<Reached>) {
        let _ = timeout(MAX_TRANSIT, progress.wait_for(|at| at.announced >= sealed)).await;
        let mut transit = self.transit.lock();
        *transit = (7 * *transit + MAX_TRANSIT.min(self.host.now() - proposed_at)) / 8;
    }

    /// Makes room in the budget, once the watermark has reached an epoch.
    async fn give_back(
        &self,
        spent: Spent,
        proposed_at: Duration,
        sealed: Epoch,
        mut progress: watch::Receiver<Reached>,
    ) {
        let _ = progress.wait_for(|at| at.announced >= sealed).await;
        let took = self.host.now() - proposed_at;
        tracing::trace!(target: "epochs", epoch = sealed.0, took = took.as_micros(), "visible");
        let mean = *self.whole_transit.lock();
        *self.whole_transit.lock() = (7 * mean + took) / 8;
        if self.accounts.lock().finish(spent, self.host.now()) {
            self.arrived.notify_one();
        }
    }

    /// Once an epoch is full, to pause any longer would save nothing, and would limit the rate of a load.
    async fn until_full_or(&self, is_enough: impl Fn(&VecDeque<Waiting>) -> bool) {
        let is_ready = || {
            let queue = self.queue.lock();
            let ready = self.accounts.lock().ready(queue.iter().map(|waiting| waiting.price), self.host.now());
            ready >= MAX_EPOCH_ALLOWANCE || is_enough(&queue)
        };
        while !is_ready() {
            self.arrived.notified().await;
        }
    }
}

fn hand_back(queue: &mut VecDeque<Waiting>, is_overdue: impl Fn(&Waiting) -> bool) {
    for _ in 0..if queue.iter().any(&is_overdue) { queue.len() } else { 0 } {
        match queue.pop_front() {
            Some(waiting) if is_overdue(&waiting) => drop(waiting.answer.send(Answer::NotTaken)),
            kept => queue.extend(kept),
        }
    }
}

/// Takes out those proposals that no fence holds back and that `spend` chooses, in the order in which they are to be judged.
/// The copies of a batch go with it, and those of any other proposal wait for a later epoch.
fn take_one_epoch<T>(
    queue: &mut VecDeque<Waiting>,
    mut is_fenced: impl FnMut(&Proposal) -> bool,
    spend: impl FnOnce(&[(&Proposal, Price)]) -> (Vec<bool>, T),
) -> (Vec<Waiting>, T) {
    let (mut places, mut candidates) = (BTreeMap::new(), Vec::new());
    for Waiting { proposal, price, .. } in queue.iter() {
        places.entry(proposal.id).or_insert_with(|| {
            (!is_fenced(proposal)).then(|| candidates.push((proposal, *price))).map(|()| candidates.len() - 1)
        });
    }
    let (mut is_chosen, spent) = spend(&candidates);
    let mut taken = Vec::new();
    for waiting in std::mem::take(queue) {
        match places[&waiting.proposal.id].filter(|&place| is_chosen[place]) {
            Some(place) => {
                is_chosen[place] = matches!(waiting.proposal.intent, Intent::Write(_));
                taken.push(waiting);
            }
            None => queue.push_back(waiting),
        }
    }
    taken.sort_by_key(|waiting| match &waiting.proposal.intent {
        // All batches of an epoch are applied by the mapping that it ends with. So mappings change first, and a batch
        // that was resolved under other rules is turned away.
        Intent::Remap(..) | Intent::RemapAll(_) | Intent::ChangeSettings(..) => 0,
        Intent::Write(batch) if batch.growth.0.is_some() => 1,
        // A pin must get the index that its name stands for when the epoch ends.
        Intent::OpenPin { .. } | Intent::OpenPointInTime { .. } | Intent::OpenScroll { .. } => 3,
        _ => 2,
    });
    (taken, spent)
}

fn tell(answers: Vec<oneshot::Sender<Answer>>, committed: Result<Applied, ProposeError>) {
    match committed {
        Ok(Applied::Verdicts(verdicts)) => {
            assert_eq!(verdicts.len(), answers.len(), "each proposal gets a verdict");
            for (answer, verdict) in answers.into_iter().zip(verdicts) {
                let _ = answer.send(Answer::Verdict(verdict));
            }
        }
        Err(ProposeError::NotLeader) => answers.into_iter().for_each(|answer| drop(answer.send(Answer::NotTaken))),
        // Whoever waits takes a dropped answer for an unknown outcome.
        _ => drop(answers),
    }
}

/// The watermark as it was one [`WINDOW`] ago. Followers track it too, so that elections do not hold it back.
#[derive(Default)]
struct Horizon {
    epoch: Epoch,
    samples: VecDeque<(Duration, Epoch)>,
}

impl Horizon {
    fn observe(&mut self, now: Duration, watermark: Epoch) {
        if self.samples.back().is_none_or(|&(taken, _)| now >= taken + POLL) {
            self.samples.push_back((now, watermark));
        }
        while let Some(&(_, epoch)) = self.samples.front().filter(|(taken, _)| now >= *taken + WINDOW) {
            self.epoch = epoch;
            self.samples.pop_front();
        }
    }
}

#[test]
fn a_mapping_changes_before_the_batches_of_its_epoch_are_judged() {
    let target = crate::Target {
        name: "things".into(),
        index: epochal_model::IndexId(1),
        rules: 0,
        routing: Default::default(),
    };
    let write = || Intent::Write(Default::default());
    let waiting = |(intent, number)| {
        let proposal = Proposal::new(crate::ProposalId { gateway: 0, number }, Default::default(), intent);
        Waiting {
            price: Price::of(&proposal),
            proposal,
            since: Duration::ZERO,
            ends: None,
            answer: oneshot::channel().0,
        }
    };
    let mut queue =
        [write(), write(), Intent::Remap(target, Default::default())].into_iter().zip(0..).map(waiting).collect();
    let (taken, ()) = take_one_epoch(&mut queue, |_| false, |all| (vec![true; all.len()], ()));
    assert_eq!(Vec::from_iter(taken.iter().map(|waiting| waiting.proposal.id.number)), [2, 0, 1]);
}
