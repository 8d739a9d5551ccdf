//! Gets an answer from a replica set, whichever of its replicas is dead, frozen, behind, busy or slow.

mod choice;
mod estimates;
mod health;
mod hedging;
mod refusals;
mod steps;

use crate::messages::{Fetch, Refusal, RunStep};
use crate::tuning::hedging::{ASSURED_FOR, HEDGE_COST, ROUNDS_FOR_THE_BUSY, SHUN};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Client, Roster};
use epochal_events::{Event, emit};
use epochal_model::{NodeId, ReplicaSet};
use epochal_platform::Host;
use epochal_platform::rpc::{self, Assurance, Call, Lane, MaxReply, Peer, Request, Rpc};
use estimates::Estimates;
use futures::FutureExt;
use hedging::{Cheap, Hedging, await_lateness};
use parking_lot::Mutex;
use refusals::Refusals;
use smallvec::{SmallVec, smallvec};
use std::task::{Context, Poll};
use std::{future::poll_fn, sync::Arc, time::Duration};
use tokio::time::Instant;

/// The pause before a replica that has failed is asked again.
const RETRY: Duration = Duration::from_millis(15);

type Replicas = SmallVec<[NodeId; 4]>;

/// Sends requests to replica sets: first to the replica in this node's zone, then to the others as need be.
pub struct Routes {
    host: Host,
    rpc: Rpc,
    coordinator: Arc<Client>,
    zone: String,
    /// Its place among a set's replicas. Copies that an evacuation has put in the zone are not asked first, to spare the page cache.
    place: std::sync::OnceLock<Option<usize>>,
    estimates: Mutex<Estimates>,
    hedging: Mutex<Hedging>,
    refusals: Mutex<Refusals>,
    /// The nodes that have let a request down, and have not been heard from since.
    silent: Mutex<Replicas>,
}

/// Which replica has answered, and when it was asked.
struct Answerer {
    node: NodeId,
    asked: Instant,
}

/// What is done about a cheap call that is late.
enum Late {
    Copy,
    /// The copy in this place has turned out to be dear, so the others are cancelled.
    KeepOnly(usize),
}

/// What is done about a step that a replica sends back, while no other is at work on it.
#[derive(Clone, Copy, PartialEq)]
enum IfBusy {
    /// It was only declined, and its caller will choose anew.
    GiveUp,
    /// It was refused, which costs its search. So every replica that might take it is asked first, whatever doubt it is in.
    AskTheOthers,
}

/// When to ask a second replica without giving up on the first.
#[derive(Clone, Copy)]
pub enum Hedge {
    /// The request is small, and somebody is waiting for it.
    Soon,
    /// Likewise for a pass, which may turn out to be much work that a second replica would only do again.
    SoonIfCheap,
    /// It is one of the ranges of a dear pass, which run side by side. It first goes to the replica that is so many places
    /// after the nearest, so that the pass has the cores of them all, and moves only if that is silent.
    Range(usize),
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
            Hedge::Soon | Hedge::SoonIfCheap | Hedge::Range(_) | Hedge::IfSilent => (Lane::Main, max_reply),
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
            estimates: Mutex::default(),
            hedging: Mutex::default(),
            refusals: Mutex::default(),
            silent: Mutex::default(),
        })
    }

    /// The zone that is asked first.
    pub fn zone(&self) -> &str {
        &self.zone
    }

    /// Every node supports this one.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.coordinator.roster().cluster_version
    }

    /// Whether this node has a replica of a set.
    pub fn is_here(&self, set: ReplicaSet) -> bool {
        let roster = self.coordinator.roster();
        roster.replicas(set).iter().any(|&node| self.rpc.is_me(roster.peer(node)))
    }

    /// How long a small request waits for a silent node, going by this node's recent round trips.
    pub fn hedge_delay(&self) -> Duration {
        self.hedging.lock().delay()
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
        let (answer, by) = self.ask_unless_busy(set, call, hedge, IfBusy::GiveUp, due).await.ok()?;
        if matches!(hedge, Hedge::Soon) {
            let now = Instant::now();
            self.hedging.lock().note_round_trip(now - by.asked);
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
        if_busy: IfBusy,
        due: impl Fn() -> Due,
    ) -> Result<(T, Answerer), Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let (mut is_large, mut asks_no_other) = (false, false);
        let (mut hedge_delay, rounds_for_the_busy) = match hedge {
            Hedge::Soon => (self.hedge_delay(), ROUNDS_FOR_THE_BUSY),
            Hedge::SoonIfCheap => (self.hedge_delay(), 3 * ROUNDS_FOR_THE_BUSY),
            Hedge::Range(_) => (self.hedge_delay(), 100),
            Hedge::Late | Hedge::LateDownload | Hedge::Feed => (self.hedge_delay() * 5 / 2, 1),
            Hedge::IfSilent | Hedge::DownloadIfSilent => (self.hedge_delay() * 5 / 2, 40),
        };
        // There are only so many of the others for each epoch or gateway, whatever the load.
        let is_rationed = matches!(hedge, Hedge::Soon | Hedge::SoonIfCheap | Hedge::Range(_));
        let is_step = R::METHOD == RunStep::METHOD;
        let cheap = match hedge {
            Hedge::Soon | Hedge::SoonIfCheap if is_step => Some(Cheap::Step),
            Hedge::Soon if R::METHOD == Fetch::METHOD => Some(Cheap::Fetch),
            _ => None,
        };
        let bar = {
            let mut hedging = self.hedging.lock();
            hedging.earn(is_rationed.into());
            cheap.map(|kind| hedging.bar(kind))
        };
        let mut roster = self.coordinator.roster();
        let mut idle = match hedge {
            Hedge::Range(places) => self.quickest_first(&roster, set, places),
            _ if is_rationed || is_step => self.quickest_first(&roster, set, 0),
            _ => self.best_first(&roster, set),
        };
        let mut untried = idle.len();
        // These three are in step, with an entry for each call under way. Nearly always one replica is asked and
        // answers, and that takes no allocation.
        let mut waiting = Replicas::new();
        let mut calls = SmallVec::<[Call<R>; 2]>::new();
        let mut sent = SmallVec::<[Instant; 2]>::new();
        let mut busy = None;
        let (mut was_late, mut is_straggling) = (false, false);
        // Each round asks one more replica, and ends with a reply or after the hedge delay.
        loop {
            if let Some(busy) = busy
                && !waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node)))
            {
                let is_in = |node: &NodeId| if_busy == IfBusy::AskTheOthers && !self.is_out(&roster, *node);
                idle.retain(|node| is_in(node) && !self.estimates.lock().is_refusing(*node, Instant::now()));
                if idle.is_empty() && !waiting.iter().any(is_in) {
                    waiting.iter().for_each(|&silent| self.shun(set, silent));
                    return Err(busy);
                }
                asks_no_other = false;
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
                true if asks_no_other => 1,
                true => rounds_for_the_busy.max(2 * ROUNDS_FOR_THE_BUSY),
                false => rounds_for_the_busy,
            };
            if !std::mem::take(&mut asks_no_other) && !idle.is_empty() {
                if is_rationed && !waiting.is_empty() {
                    // The order was made for the first call. Another replica may have been silent even then, or be so by now.
                    self.rank(&roster, set, &mut idle, None);
                    if is_straggling {
                        idle.sort_by_key(|&node| !self.is_spare(&roster, set, node));
                    }
                }
                let node = idle.remove(0);
                sent.push(Instant::now());
                let at_first = if waiting.is_empty() { MaxReply::Page } else { MaxReply::Small };
                calls.push(call(roster.peer(node), if is_large { MaxReply::Any } else { at_first }));
                waiting.push(node);
                untried = untried.saturating_sub(1);
            }
            let assurances = SmallVec::<[_; 2]>::from_iter(calls.iter().map(|call| is_step.then(|| call.assurance())));
            let assured = || assurances.iter().rposition(|it| it.as_ref().is_some_and(Assurance::is_given));
            let overdue = async {
                tokio::select! {
                    biased;
                    _ = due() => {}
                    () = self.found_silent(&roster, &waiting, hedge_delay) => {}
                }
                let is_silent = self.wait_to_hedge(&roster, &waiting, hedge_delay, rounds_for_the_busy).await;
                if !is_silent && assured().is_some() {
                    self.wait_to_hedge(
                        &roster,
                        &waiting,
                        hedge_delay,
                        ASSURED_FOR.div_duration_f32(hedge_delay) as u32,
                    )
                    .await;
                }
                if is_rationed && !idle.is_empty() && !self.hedging.lock().pay(false) {
                    self.wait_to_hedge(&roster, &waiting, SHUN, rounds_for_the_busy).await;
                }
            };
            let late = async {
                let (bar, last_sent) = bar.zip(sent.last()).filter(|_| !is_large)?;
                await_lateness(*last_sent, bar).await;
                if assured().is_none() {
                    was_late = true;
                    let has_spare = idle.iter().any(|&next| self.is_spare(&roster, set, next));
                    if has_spare && self.hedging.lock().pay(true) {
                        return Some(Late::Copy);
                    }
                }
                while is_step && waiting.len() > 1 {
                    if let Some(place) = assured() {
                        return Some(Late::KeepOnly(place));
                    }
                    tokio::time::sleep(bar).await;
                }
                None
            };
            tokio::select! {
                biased;
                (place, reply) = first_reply(&mut calls) => {
                    let node = waiting.remove(place);
                    let asked = sent.remove(place);
                    match reply {
                        Ok(Ok(answer)) => {
                            // Steps on this very node take no round trip, and would make all others seem late.
                            if let Some(kind) = cheap.filter(|_| !is_step || !self.rpc.is_me(roster.peer(node))) {
                                self.hedging.lock().note_lateness(kind, was_late);
                            }
                            if is_straggling {
                                let now = Instant::now();
                                for (&late, &sent) in waiting[..place].iter().zip(&sent) {
                                    // It is passed over only until it answers, since most such stalls are brief.
                                    self.rpc.suspect(roster.peer(late));
                                    self.note_delay(set, late, now - sent, now);
                                    self.report_if_silent(&roster, set, late);
                                }
                            } else if place > 0 {
                                for &outrun in &waiting[..place] {
                                    self.shun(set, outrun);
                                    self.report_if_silent(&roster, set, outrun);
                                }
                                // A hedge that wins gets its cost back.
                                self.hedging.lock().earn(if is_rationed { place as u32 * HEDGE_COST } else { 0 });
                            }
                            return Ok((answer, Answerer { node, asked }));
                        }
                        Ok(Err(Refusal::Collected)) => return Err(Refusal::Collected),
                        Ok(Err(refusal @ Refusal::Busy(wait))) => {
                            self.estimates.lock().set_line(node, wait, Instant::now());
                            if if_busy == IfBusy::AskTheOthers {
                                self.estimates.lock().note_refusal(node, Instant::now());
                            }
                            (busy, asks_no_other) = (Some(refusal), true);
                            continue;
                        }
                        // All replicas are late with a large reply, and their copies would only fill the links between zones.
                        Err(rpc::Error::TooLarge) => {
                            is_large = true;
                            asks_no_other = waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node)));
                            // If this one had the reply ready, the first is lagging. If it took long, the first is nearly done.
                            hedge_delay = (asked.elapsed() / 2).clamp(self.hedge_delay(), SHUN);
                            idle.insert(0, node);
                            continue;
                        }
                        Ok(Err(Refusal::Behind)) | Err(_) => self.shun(set, node),
                    }
                    if busy.is_some() {
                        continue;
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
                Some(late) = late => match late {
                    Late::Copy => is_straggling = true,
                    Late::KeepOnly(place) => {
                        let (node, call, asked) = (waiting.remove(place), calls.remove(place), sent[place]);
                        idle.append(&mut waiting);
                        (waiting, calls, sent) = (smallvec![node], smallvec![call], smallvec![asked]);
                        (asks_no_other, is_straggling) = (true, false);
                    }
                },
            }
        }
    }

    /// Is told of a replica that was asked before the one that answered.
    fn report_if_silent(&self, roster: &Roster, set: ReplicaSet, outrun: NodeId) {
        let replica = roster.peer(outrun);
        if matches!(set, ReplicaSet::Group(_)) && !self.rpc.is_responsive(replica) {
            let asker = self.rpc.address();
            tracing::debug!(%asker, %replica, "a silent replica held up a request to its group");
            emit(Event::StepOverdue { asker, replica: replica.address() });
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
    /// Tells whether they are silent.
    async fn wait_to_hedge(&self, roster: &Roster, waiting: &[NodeId], hedge_delay: Duration, rounds: u32) -> bool {
        for _ in 0..rounds {
            tokio::time::sleep(hedge_delay / 2).await;
            waiting.iter().for_each(|&node| self.rpc.suspect(roster.peer(node)));
            tokio::time::sleep(hedge_delay / 2).await;
            if !waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node))) {
                let mut silent = self.silent.lock();
                silent.retain(|node| !waiting.contains(node));
                silent.extend_from_slice(waiting);
                return true;
            }
        }
        false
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
