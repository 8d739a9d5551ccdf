//! Gets an answer from a replica set, whichever of its replicas is dead, frozen, behind, busy or slow.

mod delays;
mod health;
mod hedge_delay;
mod steps;
mod stragglers;

use crate::messages::{Fetch, Origin, Refusal, RunStep};
use crate::tuning::hedging::{HEDGE_COST, LATE_FETCHES_ONE_IN, LATE_STEPS_ONE_IN, ROUNDS_FOR_THE_BUSY, SHUN};
use crate::tuning::routing::TRIED_ONE_IN;
use delays::Delays;
use epochal_coordinator::{Client, Roster};
use epochal_events::{Event, emit};
use epochal_model::{GroupId, NodeId, ReplicaSet};
use epochal_platform::Host;
use epochal_platform::rpc::{self, Call, Lane, MaxReply, Peer, Request, Rpc};
use futures::FutureExt;
use hedge_delay::HedgeDelay;
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::{collections::BTreeMap, future::poll_fn, sync::Arc, time::Duration};
use stragglers::Stragglers;
use tokio::time::Instant;

/// The pause before a replica that has failed is asked again.
const RETRY: Duration = Duration::from_millis(15);
/// Enough for all the requests that are under way to a node when it freezes.
const MAX_CREDITS: u32 = 1000 * HEDGE_COST;

type Replicas = SmallVec<[NodeId; 4]>;

/// Sends requests to replica sets: first to the replica in this node's zone, then to the others as need be.
pub struct Routes {
    host: Host,
    rpc: Rpc,
    coordinator: Arc<Client>,
    zone: String,
    /// Its place among a set's replicas. Copies that an evacuation has put in the zone are not asked first, to spare the page cache.
    place: std::sync::OnceLock<Option<usize>>,
    shunned_until: Mutex<BTreeMap<(ReplicaSet, NodeId), Duration>>,
    busy_until: Mutex<BTreeMap<NodeId, Duration>>,
    /// The groups that have lately refused a step.
    refusing_until: Mutex<BTreeMap<GroupId, Instant>>,
    /// Whose steps they have refused just now.
    refused_until: Mutex<BTreeMap<(GroupId, Origin), Instant>>,
    /// The nodes that have let a request down, and have not been heard from since.
    silent: Mutex<Replicas>,
    credits: AtomicU32,
    hedge_delay: HedgeDelay,
    delays: Delays,
    late_fetches: Stragglers,
    late_steps: Stragglers,
}

/// Which replica has answered, and when it was asked.
struct Answerer {
    node: NodeId,
    asked: Instant,
}

/// Why a replica is not the one to ask first, from the lightest reason to the gravest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    BusyUntil(Duration),
    Shunned,
    Unresponsive { is_shunned: bool },
}

/// When to ask a second replica without giving up on the first.
#[derive(Clone, Copy)]
pub enum Hedge {
    /// The request is small, and somebody is waiting for it.
    Soon,
    /// Somebody is waiting for it, but it may be much work, which a second replica would only do again.
    SoonIfSilent,
    /// Likewise, for one of several parts of a pass that run side by side. Between machines, it first goes to the replica that
    /// is so many places after the nearest, so that the pass has the cores of them all.
    Beside(usize),
    /// The reply may be large, or take a while to make.
    Late,
    /// Likewise, but the reply may be so large that small writes must not queue behind it.
    LateDownload,
    /// Likewise, but it is so large that a second copy must not come unless the first replica is silent.
    DownloadIfSilent,
    /// Like [`Hedge::LateDownload`], but the watermark waits for the reply, so it does not queue behind downloads.
    Feed,
    /// The request is expensive, and is expected to be slow.
    IfSilent,
}

impl Hedge {
    /// The lane for a call, and the bound on its reply there. Lanes that small writes need carry no more than a page.
    fn way_for(self, max_reply: MaxReply) -> (Lane, MaxReply) {
        let on_own_lane = if max_reply == MaxReply::Page { MaxReply::Any } else { max_reply };
        match self {
            Hedge::Feed => (Lane::Feed, on_own_lane),
            Hedge::LateDownload | Hedge::DownloadIfSilent => (Lane::Download, on_own_lane),
            _ if max_reply == MaxReply::Any => (Lane::Download, max_reply),
            Hedge::Late => (Lane::Bulk, max_reply),
            Hedge::Soon | Hedge::SoonIfSilent | Hedge::Beside(_) | Hedge::IfSilent => (Lane::Main, max_reply),
        }
    }
}

impl Routes {
    /// Routes for a node in this zone.
    pub fn new(host: &Host, rpc: &Rpc, coordinator: &Arc<Client>, zone: &str) -> Arc<Routes> {
        Arc::new(Routes {
            host: host.clone(),
            rpc: rpc.clone(),
            coordinator: coordinator.clone(),
            zone: zone.into(),
            place: Default::default(),
            shunned_until: Mutex::default(),
            busy_until: Mutex::default(),
            refusing_until: Mutex::default(),
            refused_until: Mutex::default(),
            silent: Mutex::default(),
            credits: AtomicU32::new(MAX_CREDITS),
            hedge_delay: HedgeDelay::default(),
            delays: Delays::default(),
            late_fetches: Stragglers::one_in(LATE_FETCHES_ONE_IN),
            late_steps: Stragglers::one_in(LATE_STEPS_ONE_IN),
        })
    }

    /// The zone that is asked first.
    pub fn zone(&self) -> &str {
        &self.zone
    }

    /// Whether this node has a replica of a set.
    pub fn is_here(&self, set: ReplicaSet) -> bool {
        let roster = self.coordinator.roster();
        roster.replicas(set).iter().any(|&node| self.rpc.is_me(roster.peer(node)))
    }

    /// How long a small request waits for a silent node, going by this node's recent round trips.
    pub fn hedge_delay(&self) -> Duration {
        self.hedge_delay.get()
    }

    /// Asks until some replica answers, or says that what is asked for has been collected; then gives `None`.
    /// It never gives up otherwise, so the caller sets the time limit.
    pub async fn ask<T, R>(&self, set: ReplicaSet, request: &R, hedge: Hedge) -> Option<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        self.ask_when_due(set, request, hedge, || async {}).await
    }

    /// Like [`Routes::ask`], for a request that waits for news. Silence is held against a replica only once `due`.
    pub async fn ask_when_due<T, R, Due: Future>(
        &self,
        set: ReplicaSet,
        request: &R,
        hedge: Hedge,
        due: impl Fn() -> Due,
    ) -> Option<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let call = |replica: &Peer, max_reply| {
            let (lane, max_reply) = hedge.way_for(max_reply);
            self.rpc.call_on(lane, max_reply, replica, request)
        };
        let (answer, by) = self.ask_unless_busy(set, call, hedge, due).await.ok()?;
        if matches!(hedge, Hedge::Soon) {
            let now = Instant::now();
            self.hedge_delay.observe(now - by.asked);
            self.note_delay(set, by.node, now - by.asked, now);
        }
        Some(answer)
    }

    /// Only a step can be refused as busy, and that is passed on unless another replica is at work on it.
    async fn ask_unless_busy<T, R, Due: Future>(
        &self,
        set: ReplicaSet,
        mut call: impl FnMut(&Peer, MaxReply) -> Call<R>,
        hedge: Hedge,
        due: impl Fn() -> Due,
    ) -> Result<(T, Answerer), Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let (mut is_large, mut awaits_large) = (false, false);
        let (mut hedge_delay, rounds_for_the_busy) = match hedge {
            Hedge::Soon => (self.hedge_delay(), ROUNDS_FOR_THE_BUSY),
            Hedge::SoonIfSilent => (self.hedge_delay(), 3 * ROUNDS_FOR_THE_BUSY),
            Hedge::Beside(_) => (self.hedge_delay(), 100),
            Hedge::Late | Hedge::LateDownload | Hedge::Feed => (self.hedge_delay() * 5 / 2, 1),
            Hedge::IfSilent | Hedge::DownloadIfSilent => (self.hedge_delay() * 5 / 2, 40),
        };
        // There are only so many of the others for each epoch or gateway, whatever the load.
        let is_rationed = matches!(hedge, Hedge::Soon | Hedge::SoonIfSilent | Hedge::Beside(_));
        self.earn(is_rationed.into());
        let mut roster = self.coordinator.roster();
        let mut idle = self.best_first(&roster, set);
        if is_rationed {
            self.pass_over_slow(&roster, set, &mut idle);
            self.pass_over_silent_zone(&roster, &mut idle);
        }
        if let Hedge::Beside(places) = hedge {
            self.go_further(&roster, set, &mut idle, places);
        }
        let mut untried = idle.len();
        // These three are in step, with an entry for each call under way. Nearly always one replica is asked and
        // answers, and that takes no allocation.
        let mut waiting = Replicas::new();
        let mut calls = SmallVec::<[Call<R>; 2]>::new();
        let mut sent = SmallVec::<[Instant; 2]>::new();
        let mut busy = None;
        let is_step = R::METHOD == RunStep::METHOD;
        let stragglers = self.stragglers::<R>().filter(|_| is_rationed);
        let (mut was_late, mut is_straggling) = (false, false);
        // Each round asks one more replica, and ends with a reply or after the hedge delay.
        loop {
            if let Some(busy) = busy
                && !waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node)))
            {
                waiting.iter().for_each(|&silent| self.shun(set, silent));
                return Err(busy);
            }
            // Only a set that has been retired has no replicas, or one that this node has yet to hear of.
            while idle.is_empty() && waiting.is_empty() {
                if roster.layout.as_ref().is_some_and(|layout| layout.is_retired(set)) {
                    return Err(Refusal::Collected);
                }
                tokio::time::sleep(RETRY).await;
                roster = self.coordinator.roster();
                idle = self.best_first(&roster, set);
            }
            let rounds_for_the_busy = match is_large {
                true if awaits_large => 1,
                true => rounds_for_the_busy.max(2 * ROUNDS_FOR_THE_BUSY),
                false => rounds_for_the_busy,
            };
            if !std::mem::take(&mut awaits_large) && !idle.is_empty() {
                if is_rationed && !waiting.is_empty() {
                    // The order was made for the first call. Another replica may have been silent even then, or be so by now.
                    self.pass_over_silent_zone(&roster, &mut idle);
                    idle.sort_by_key(|&node| !self.rpc.is_responsive(roster.peer(node)));
                    if is_straggling {
                        idle.sort_by_key(|&node| self.doubt(&roster, set, node).is_some());
                    }
                }
                let node = idle.remove(0);
                sent.push(Instant::now());
                let at_first = if waiting.is_empty() { MaxReply::Page } else { MaxReply::Small };
                calls.push(call(roster.peer(node), if is_large { MaxReply::Any } else { at_first }));
                waiting.push(node);
                untried = untried.saturating_sub(1);
            }
            let overdue = async {
                tokio::select! {
                    biased;
                    _ = due() => {}
                    () = self.found_silent(&roster, &waiting, hedge_delay) => {}
                }
                self.wait_to_hedge(&roster, &waiting, hedge_delay, rounds_for_the_busy).await;
                if is_rationed && !idle.is_empty() && !self.pay_for_hedge() {
                    self.wait_to_hedge(&roster, &waiting, SHUN, rounds_for_the_busy).await;
                }
            };
            let pulse = calls.last().filter(|_| is_step && stragglers.is_some()).and_then(Call::pulse);
            let straggles = async {
                // Nothing tells whether a step on this very node is late, or only long.
                let stragglers = stragglers.filter(|_| !idle.is_empty() && !is_large && is_step == pulse.is_some())?;
                stragglers.await_lateness(*sent.last()?, pulse).await;
                was_late = true;
                (idle.iter().any(|&next| self.doubt(&roster, set, next).is_none()) && stragglers.pay()).then_some(())
            };
            tokio::select! {
                biased;
                (place, reply) = first_reply(&mut calls) => {
                    let node = waiting.remove(place);
                    let asked = sent.remove(place);
                    match reply {
                        Ok(Ok(answer)) => {
                            stragglers.inspect(|stragglers| stragglers.observe(was_late));
                            if is_straggling {
                                let now = Instant::now();
                                for (&late, &sent) in waiting[..place].iter().zip(&sent) {
                                    // It is passed over only until it answers, since most such stalls are brief.
                                    self.rpc.suspect(roster.peer(late));
                                    self.note_delay(set, late, now - sent, now);
                                }
                            } else {
                                self.note_outrun(&roster, set, &waiting[..place]);
                                // A hedge that wins gets its cost back.
                                self.earn(if is_rationed { place as u32 * HEDGE_COST } else { 0 });
                            }
                            return Ok((answer, Answerer { node, asked }));
                        }
                        Ok(Err(Refusal::Collected)) => return Err(Refusal::Collected),
                        Ok(Err(refusal @ Refusal::Busy(wait))) => {
                            self.note_busy(node, wait);
                            busy = Some(refusal);
                            continue;
                        }
                        // All replicas are late with a large reply, and their copies would only fill the links between zones.
                        Err(rpc::Error::TooLarge) => {
                            is_large = true;
                            awaits_large = waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node)));
                            // If this one had the reply ready, the first is lagging. If it took long, the first is nearly done.
                            hedge_delay = (asked.elapsed() / 2).clamp(self.hedge_delay(), SHUN);
                            idle.insert(0, node);
                            continue;
                        }
                        Ok(Err(Refusal::Behind)) | Err(_) => self.shun(set, node),
                    }
                    // It may be asked again, after the others. The set may have moved meanwhile.
                    idle.push(node);
                    if std::mem::replace(&mut roster, self.coordinator.roster()).version != roster.version {
                        idle = self.best_first(&roster, set);
                        idle.retain(|node| !waiting.contains(node));
                    }
                    if untried == 0 {
                        tokio::time::sleep(RETRY).await;
                    }
                }
                () = overdue => {
                    // If a second replica is slow as well, then probably the request is, and more copies
                    // only add load.
                    hedge_delay = (hedge_delay * 2).min(SHUN);
                    is_straggling = false;
                }
                Some(()) = straggles => is_straggling = true,
            }
        }
    }

    fn stragglers<R: Request>(&self) -> Option<&Stragglers> {
        match R::METHOD {
            Fetch::METHOD => Some(&self.late_fetches),
            RunStep::METHOD => Some(&self.late_steps),
            _ => None,
        }
    }

    /// Takes note of replicas that were asked before the one that answered.
    fn note_outrun(&self, roster: &Roster, set: ReplicaSet, outrun: &[NodeId]) {
        for &node in outrun {
            self.shun(set, node);
            let replica = roster.peer(node);
            if matches!(set, ReplicaSet::Group(_)) && !self.rpc.is_responsive(replica) {
                let asker = self.rpc.address();
                tracing::debug!(%asker, %replica, "a silent replica held up a request to its group");
                emit(Event::StepOverdue { asker, replica: replica.address() });
            }
        }
    }

    /// The nodes that are known to be silent. Another node that is told of them need not find out for itself.
    pub fn silent_nodes(&self) -> Vec<NodeId> {
        let mut silent = self.silent.lock();
        if !silent.is_empty() {
            let roster = self.coordinator.roster();
            silent.retain(|&mut node| !self.rpc.is_responsive(roster.peer(node)));
        }
        silent.to_vec()
    }

    fn earn(&self, credits: u32) {
        if credits > 0 && self.credits.load(Relaxed) < MAX_CREDITS {
            self.credits.fetch_add(credits, Relaxed);
        }
    }

    fn pay_for_hedge(&self) -> bool {
        self.credits.fetch_update(Relaxed, Relaxed, |credits| credits.checked_sub(HEDGE_COST)).is_ok()
    }

    /// Returns once a ping, or other calls after it, have shown that the replicas are silent, if those are in other
    /// zones.
    ///
    /// That news is due may be known only from the very node that has failed. The zone's own replica is left out, since
    /// watching it would wake every node once more for each epoch.
    async fn found_silent(&self, roster: &Roster, waiting: &[NodeId], hedge_delay: Duration) {
        if waiting.iter().any(|&node| roster.member(node).zone == self.zone) {
            return std::future::pending().await;
        }
        self.wait_to_hedge(roster, waiting, hedge_delay, 1).await;
        while waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node))) {
            tokio::time::sleep(hedge_delay).await;
        }
    }

    /// Waits for one round of `hedge_delay` if no replica answers a ping, and for `rounds` if they
    /// are only busy. When all are busy, a second copy of each slow request would make them busier still.
    async fn wait_to_hedge(&self, roster: &Roster, waiting: &[NodeId], hedge_delay: Duration, rounds: u32) {
        for _ in 0..rounds {
            tokio::time::sleep(hedge_delay / 2).await;
            waiting.iter().for_each(|&node| self.rpc.suspect(roster.peer(node)));
            tokio::time::sleep(hedge_delay / 2).await;
            if !waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node))) {
                let mut silent = self.silent.lock();
                silent.retain(|node| !waiting.contains(node));
                silent.extend_from_slice(waiting);
                return;
            }
        }
    }

    /// The set's replicas, most promising first.
    pub fn best_first(&self, roster: &Roster, set: ReplicaSet) -> Replicas {
        let mut replicas = Replicas::from_slice(roster.replicas(set));
        // Each zone falls back on the next, so that their hedges do not all land on one.
        let find_place = || roster.zones().iter().position(|&zone| zone == self.zone);
        let own = replicas.first().and_then(|_| *self.place.get_or_init(find_place));
        replicas.rotate_left(own.unwrap_or(0));
        let doubt = |&node: &NodeId| self.doubt(roster, set, node);
        if replicas.first().and_then(doubt).is_some() {
            // Searching is most of a node's work. The other two share it, where one alone would have twice its own.
            if matches!(set, ReplicaSet::Group(_)) && self.host.random().is_multiple_of(2) {
                replicas[1..].reverse();
            }
            replicas.sort_by_cached_key(doubt);
        }
        replicas
    }

    /// Of the two other zones' replicas, puts that one last whose zone has a silent member of the coordinator.
    ///
    /// Members are called all the time, and those replicas seldom. So when a zone is cut off, a read that needs a second
    /// replica would otherwise be the one to find that out, and wait twice.
    fn pass_over_silent_zone(&self, roster: &Roster, replicas: &mut [NodeId]) {
        let zone = |node: NodeId| &roster.member(node).zone;
        let mut others = replicas.iter_mut().filter(|node| *zone(**node) != self.zone);
        let (Some(first), Some(second)) = (others.next(), others.next()) else { return };
        let Some(seat) = self.coordinator.members().iter().find(|seat| !self.rpc.is_responsive(seat)).cloned() else {
            return;
        };
        let silent = self.rpc.resolve(&seat);
        let member = roster.members().find(|&(node, _)| roster.peer(node).address() == silent.address());
        if member.is_some_and(|(node, _)| zone(node) == zone(*first)) && self.rpc.is_responsive(roster.peer(*second)) {
            std::mem::swap(first, second);
        }
    }

    /// Puts another replica first if that is quicker. The others take turns at it.
    fn pass_over_slow(&self, roster: &Roster, set: ReplicaSet, replicas: &mut [NodeId]) {
        let [first, _, ..] = *replicas else { return };
        // The lot is a hash of the time, so that a page's calls to one node stay together.
        let lot = (self.host.now().as_millis() as u32).wrapping_mul(0x9E37_79B9);
        let other = 1 + (lot >> 16) as usize % (replicas.len() - 1);
        let is_in_share =
            || f64::from(!lot) < f64::from(u32::MAX) * self.delays.share_to_move(set, first, replicas[other]);
        if lot > u32::MAX / TRIED_ONE_IN
            && (self.delays.is_far_slower(first, replicas[other]) || is_in_share())
            && self.doubt(roster, set, replicas[other]).is_none()
        {
            replicas.swap(0, other);
        }
    }

    /// Puts a later replica first, unless it is in doubt or slow.
    fn go_further(&self, roster: &Roster, set: ReplicaSet, replicas: &mut [NodeId], places: usize) {
        if let Some(place) = places.checked_rem(replicas.len())
            && self.doubt(roster, set, replicas[place]).is_none()
            && self.delays.share_to_move(set, replicas[place], replicas[0]) < 1.0
        {
            replicas[..=place].rotate_right(1);
        }
    }

    fn note_delay(&self, set: ReplicaSet, node: NodeId, delay: Duration, now: Instant) {
        self.delays.observe(node, delay, now);
        if !self.rpc.is_me(self.coordinator.roster().peer(node)) {
            self.delays.count_as_usual(set, delay);
        }
    }

    fn doubt(&self, roster: &Roster, set: ReplicaSet, node: NodeId) -> Option<Doubt> {
        let is_shunned = self.shunned_until.lock().get(&(set, node)).is_some_and(|&until| self.host.now() < until);
        match set {
            _ if !self.rpc.is_responsive(roster.peer(node)) => Some(Doubt::Unresponsive { is_shunned }),
            _ if is_shunned => Some(Doubt::Shunned),
            ReplicaSet::Group(_) => self.busy_until(node).map(Doubt::BusyUntil),
            ReplicaSet::Partition(_) => None,
        }
    }

    /// Has a replica asked last for a while.
    pub fn shun(&self, set: ReplicaSet, node: NodeId) {
        self.shunned_until.lock().insert((set, node), self.host.now() + SHUN);
    }
}

/// Takes out the first call that ends, and gives its place too. With no calls, it never returns.
async fn first_reply<R: Request>(calls: &mut SmallVec<[Call<R>; 2]>) -> (usize, Result<R::Reply, rpc::Error>) {
    let poll = |cx: &mut Context| {
        let mut replies = calls.iter_mut().map(|call| call.poll_unpin(cx)).enumerate();
        let ended = replies.find(|(_, reply)| reply.is_ready());
        ended.map_or(Poll::Pending, |(place, reply)| reply.map(|reply| (place, reply)))
    };
    let (place, reply) = poll_fn(poll).await;
    drop(calls.remove(place));
    (place, reply)
}
