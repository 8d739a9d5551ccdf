//! Learns the watermark, without the coordinator's leader.
//!
//! The watermark is a replicated maximum. An epoch is *confirmed* once a majority of the members hold it, and no
//! client hears of an epoch before then. So whoever asks a majority afterwards meets a member that holds it:
//!
//! 1. Ask a majority, and take the highest answer.
//! 2. If any answer was lower, have a majority adopt the highest.
//!
//! One such *round* serves all the reads that arrived before it began. They need not wait for it to [start](speculation).

mod catalog;
mod outliving;
pub mod speculation;
#[cfg(test)]
mod tests;

use crate::admission::{Admission, Round};
use crate::relay::{READ_TIMEOUT, ReadHeld, ReadView, Relay};
use crate::{no_majority, status::ReadHealth, waves::Waves};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{Catalog, Client, Leftover, ReadWatermark, Roster, Tenures, Watermark};
use epochal_model::{Epoch, Error, LogTime, NodeId, ReplicaSet};
use epochal_platform::{Host, SideBySide, rpc::Rpc};
use epochal_routes::Routes;
use futures::future::{join, join_all};
use futures::{FutureExt, StreamExt};
use outliving::Outliving;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::identity;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Five seconds are promised. The rest allows for clocks whose rates differ, and for sending the answer.
const MAX_STALENESS: Duration = Duration::from_millis(4900);
/// Rounds go on while nobody reads, so that there is a recent view to fall back on if the gateway is cut off.
const IDLE_ROUND: Duration = Duration::from_millis(400);
/// Enough for the longest round trips that speculation hides.
const MAX_ROUNDS_AT_ONCE: usize = 6;
const MAX_HEDGE: Duration = Duration::from_millis(200);
/// A member that has just restarted answers pings, but holds its watermark back until that is safe. One that both
/// others have outrun is asked last for this long.
const SHUN: Duration = Duration::from_millis(300);
const CATALOG_RETRY: Duration = Duration::from_millis(5);
/// The version that an asker claims to have if it wants no catalog.
const NO_CATALOG: u64 = u64::MAX;
const MAX_FETCH: Duration = Duration::from_secs(30);
/// A fruitless round is timed by counting ticks, so that a pause of this process does not look like a cut.
const TICK: Duration = Duration::from_millis(100);
const TICKS_UNTIL_CUT_OFF: u32 = 10;
const MIN_TICKS_UNTIL_CUT_OFF: u32 = 3;
const TICKS_UNTIL_REFUSING: u32 = 30;
/// The outage may have ended just before a read came. In so many further ticks, the members have all been asked again. Until then it is
/// neither refused nor answered as stale.
const OWN_TICKS: u32 = 4;

pub(crate) struct Watermarks {
    host: Host,
    rpc: Rpc,
    coordinator: Arc<Client>,
    routes: Arc<Routes>,
    /// The node that makes this gateway's rounds for it, while it can. `None` if these are a relay's own rounds.
    relay: Option<Arc<Relay>>,
    /// That of the gateway, which is told what each round finds.
    admission: OnceLock<Arc<Admission>>,
    heard: Arc<Mutex<Heard>>,
    /// For each member, whether a call is under way that may bring the catalog.
    is_fetching: Arc<[AtomicBool]>,
    /// Whether a large one is being [downloaded](catalog).
    is_downloading: Arc<AtomicBool>,
    /// A member, and until when.
    shunned: Mutex<Option<(usize, Duration)>>,
    rounds_begun: AtomicU64,
    /// The highest epoch that has been waited for, which may be beyond the last view.
    awaited: AtomicU64,
    pub waves: Arc<Waves>,
    wanted: Notify,
    latest: watch::Sender<Latest>,
    /// Is told of those changes of `latest` that can show a guess to be wrong.
    upsets: watch::Sender<()>,
    mean_round: Mutex<Duration>,
    /// Whether the last round had to leave this machine.
    crosses_network: AtomicBool,
    right_guesses: AtomicU64,
    wrong_guesses: AtomicU64,
}

/// The number of the first round that begins after a read has arrived.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Arrival(u64);

/// The highest that any member has said, confirmed or not.
#[derive(Clone, Default)]
struct Heard {
    epoch: Epoch,
    announced: Epoch,
    /// The catalog and the roster cover every epoch up to this.
    sealed: Epoch,
    time: LogTime,
    catalog: Arc<Catalog>,
}

impl Heard {
    /// Takes what a member has said of its log, in an answer that would have had any newer catalog.
    fn learn_catalog(heard: &Mutex<Heard>, coordinator: &Client, watermark: &mut Watermark) {
        // It says which partitions own the epochs up to `sealed`, and no round may be there to hear this answer.
        coordinator.learn_roster(watermark.roster.take());
        if watermark.withholds_catalog.0 {
            return;
        }
        let known = heard.lock().catalog.clone();
        let mut newer = watermark.catalog.take().filter(|catalog| catalog.version > known.version);
        // Reads that are under way keep the older copies alive.
        newer.iter_mut().for_each(|catalog| Arc::make_mut(catalog).share_with(&known));
        let mut heard = heard.lock();
        heard.sealed = heard.sealed.max(watermark.sealed);
        if let Some(catalog) = newer.filter(|catalog| catalog.version > heard.catalog.version) {
            heard.catalog = catalog;
        }
    }
}

/// Who asks the members for their watermarks.
#[derive(Clone, Copy, PartialEq)]
enum Asker {
    /// There are only a few at a time, and they also fetch the catalog if that has changed.
    Round,
    /// A request that waits for its epoch. There may be thousands, so they do not each get a copy of the catalog.
    Waiter,
}

/// A confirmed epoch, which was the newest visible one at some moment after `asked`.
#[derive(Clone)]
pub(crate) struct View {
    pub epoch: Epoch,
    pub time: LogTime,
    pub catalog: Arc<Catalog>,
    /// The catalog has nothing from after this epoch.
    pub sealed: Epoch,
    pub asked: Duration,
    /// When its round ended.
    pub learnt: Instant,
}

impl View {
    /// When it becomes too old for a stale answer, by the host's clock.
    pub fn expiry(&self) -> Duration {
        self.asked + MAX_STALENESS
    }
}

#[derive(Default)]
struct Latest {
    round: u64,
    view: Option<View>,
    /// The last round that found a lower epoch than the view's, and that epoch.
    before: Option<(u64, Epoch)>,
    /// For speculative reads, if they pay. Unlike any other view, its epoch may not be confirmed yet.
    guess: Option<View>,
    /// For how many [`TICK`]s the next round has been going on. Many mean that the gateway is cut off.
    ticks: u32,
    /// Once cut off, the newest view that the replicas in reach hold. They may have been the third, which is behind.
    held: Option<View>,
    /// By the host's clock, when the next round is overdue. Only a pause of this process gets there with few `ticks`.
    next_due: Duration,
}

impl Watermarks {
    pub fn start(
        host: &Host,
        rpc: &Rpc,
        coordinator: &Arc<Client>,
        routes: &Arc<Routes>,
        relay: Option<Arc<Relay>>,
    ) -> Arc<Watermarks> {
        let rpc = rpc.clone();
        let coordinator = coordinator.clone();
        let this = Arc::new(Watermarks {
            host: host.clone(),
            rpc,
            is_fetching: coordinator.members().iter().map(|_| AtomicBool::new(false)).collect(),
            is_downloading: Arc::default(),
            coordinator,
            routes: routes.clone(),
            relay,
            admission: OnceLock::new(),
            heard: Default::default(),
            shunned: Default::default(),
            awaited: AtomicU64::default(),
            rounds_begun: Default::default(),
            waves: Waves::new(),
            wanted: Default::default(),
            latest: Default::default(),
            upsets: Default::default(),
            mean_round: Mutex::default(),
            crosses_network: AtomicBool::new(false),
            right_guesses: AtomicU64::new(0),
            wrong_guesses: AtomicU64::new(0),
        });
        host.spawn(this.clone().run_rounds()).detach();
        this
    }

    pub fn report_to(&self, admission: &Arc<Admission>) {
        self.admission.get_or_init(|| admission.clone());
    }

    pub fn is_connected(&self) -> bool {
        let latest = self.latest.borrow();
        latest.view.is_some() && latest.ticks < TICKS_UNTIL_CUT_OFF
    }

    /// Likewise, but not after a pause of this process, in which it may have been cut off, until a round has shown otherwise.
    pub fn is_surely_connected(&self) -> bool {
        self.is_connected() && self.host.now() < self.latest.borrow().next_due
    }

    /// A view of everything that was acknowledged or read before this call.
    pub async fn fresh(&self) -> Result<View, Error> {
        Ok(self.fresh_or_stale(self.arrive(), None, Duration::MAX).await?.0)
    }

    /// Takes note of a read, and has a round made for it.
    pub fn arrive(&self) -> Arrival {
        // A round that has already begun may have had its answers before the request came.
        let round = self.rounds_begun.load(SeqCst) + 1;
        self.waves.count_read();
        self.wanted.notify_one();
        Arrival(round)
    }

    /// A fresh view; or, if the gateway is cut off and a recent view reaches `least`, that one and `true`.
    /// A read that has less time than it takes to be sure of a cut waits for half of that time.
    pub async fn fresh_or_stale(
        &self,
        Arrival(round): Arrival,
        least: Option<Epoch>,
        time: Duration,
    ) -> Result<(View, bool), Error> {
        let half_of_its_time = time.div_duration_f32(2 * TICK) as u32;
        let max_wait = half_of_its_time.clamp(MIN_TICKS_UNTIL_CUT_OFF, TICKS_UNTIL_CUT_OFF);
        let own_wait = half_of_its_time.clamp(1, OWN_TICKS);
        let mut changes = self.latest.subscribe();
        let mut ticks_before = u32::MAX;
        loop {
            {
                let latest = changes.borrow_and_update();
                // The count begins anew when a round ends.
                ticks_before = ticks_before.min(latest.ticks);
                let is_hopeless = latest.ticks >= TICKS_UNTIL_REFUSING.max(ticks_before + OWN_TICKS);
                let will_do = |view: &View| least.is_some_and(|least| view.epoch >= least) && self.is_recent(view);
                match (&latest.view, latest.held.iter().chain(&latest.view).find(|view| will_do(view))) {
                    (Some(view), _) if latest.round >= round => return Ok((view.clone(), false)),
                    (_, Some(view)) if latest.ticks >= max_wait.max(ticks_before + own_wait) => {
                        return Ok((view.clone(), true));
                    }
                    _ if is_hopeless => return Err(no_majority()),
                    _ => {}
                }
            }
            let _ = changes.changed().await;
        }
    }

    /// Whether an answer from this view may still be given, marked as stale.
    pub fn is_recent(&self, view: &View) -> bool {
        self.host.now() < view.expiry()
    }

    /// The last view if all is well, and otherwise a fresh one. Writes need no better, as the coordinator checks them.
    pub async fn good_enough(&self) -> Result<View, Error> {
        match self.last_view().filter(|view| self.is_connected() && self.is_recent(view)) {
            Some(view) => Ok(view),
            None => self.fresh().await,
        }
    }

    /// However old it is.
    pub fn last_view(&self) -> Option<View> {
        self.latest.borrow().view.clone()
    }

    /// The highest epoch that this gateway knows to be visible.
    pub fn last_confirmed(&self) -> Epoch {
        self.last_view().map_or(Epoch(0), |view| view.epoch).max(Epoch(self.awaited.load(SeqCst)))
    }

    /// The highest watermark that any member has told of.
    pub fn last_epoch(&self) -> Epoch {
        self.heard.lock().epoch
    }

    /// The latest log time that any member has told of.
    pub fn last_time(&self) -> LogTime {
        self.heard.lock().time
    }

    /// Waits until an epoch is confirmed.
    pub async fn confirm(&self, epoch: Epoch) {
        if self.latest.borrow().view.as_ref().is_none_or(|view| view.epoch < epoch) {
            self.wait_for_majority(epoch, MAX_HEDGE, Asker::Waiter).await;
            self.awaited.fetch_max(epoch.0, SeqCst);
        }
    }

    async fn run_rounds(self: Arc<Self>) {
        let mut recent = VecDeque::<View>::new();
        let mut rounds = SideBySide::default();
        let begin_round = |rounds: &mut SideBySide<_>| {
            let round = self.rounds_begun.fetch_add(1, SeqCst) + 1;
            let asked = self.host.now();
            rounds.push(self.round().map(move |confirmed| (round, asked, confirmed)));
            asked
        };
        let mut last_asked = begin_round(&mut rounds);
        loop {
            // Speculative reads' rounds overlap. Otherwise a slow gateway's guesses would be three round trips old when checked.
            let next_to_end = async {
                loop {
                    let may_overlap = rounds.len() < MAX_ROUNDS_AT_ONCE && self.speculates();
                    tokio::select! {
                        biased;
                        Some(ended) = rounds.next() => return ended,
                        () = self.await_gap(last_asked).then(|()| self.wanted.notified()), if may_overlap => {
                            last_asked = begin_round(&mut rounds);
                        }
                    }
                }
            };
            let count_ticks = async {
                loop {
                    if matches!(self.latest.borrow().ticks + 1, MIN_TICKS_UNTIL_CUT_OFF | TICKS_UNTIL_CUT_OFF) {
                        let (epoch, ()) = join(self.learn_held(), sleep(TICK)).await;
                        let held = recent.iter().rfind(|view| Some(view.epoch) <= epoch).cloned();
                        self.latest.send_modify(|latest| latest.held = held);
                    } else {
                        sleep(TICK).await;
                    }
                    self.latest.send_modify(|latest| latest.ticks += 1);
                    self.upsets.send_replace(());
                }
            };
            let (round, asked, Heard { epoch, announced, sealed, time, catalog }) = tokio::select! {
                biased;
                ended = next_to_end => ended,
                never = count_ticks => never,
            };
            // It serves the reads of earlier rounds too, which may be waiting for a member that has stalled.
            rounds.keep_newest((self.rounds_begun.load(SeqCst) - round) as usize);
            // An earlier round may have had its answers later. Only its own catalog is sure to cover its epoch.
            let (epoch, sealed, time, catalog) = match recent.back().filter(|last| last.epoch > epoch) {
                Some(last) => (last.epoch, last.sealed, last.time.max(time), last.catalog.clone()),
                None => (epoch, sealed, time, catalog),
            };
            let view = View { epoch, time, catalog, sealed, asked, learnt: Instant::now() };
            if recent.back().is_some_and(|last| last.epoch == epoch) {
                recent.pop_back();
            }
            // Otherwise there could be a copy of the catalog for each round.
            for old in recent.iter_mut().filter(|old| old.catalog.version < view.catalog.version) {
                if view.catalog.complete_from <= old.epoch {
                    (old.catalog, old.sealed) = (view.catalog.clone(), sealed);
                }
            }
            recent.push_back(view.clone());
            recent.drain(..recent.partition_point(|view| view.asked + MAX_STALENESS < asked));
            self.observe_round(self.host.now() - asked);
            // The catalog covers what has been sealed, and no more.
            let guessed = epoch.max(announced.min(sealed));
            let guess = self.speculates().then(|| View { epoch: guessed, ..view.clone() });
            if guess.is_some() && guessed > epoch {
                // Reads at that epoch will want to hear that it has been confirmed.
                self.wanted.notify_one();
            }
            self.publish(round, view, guess);
            if rounds.is_empty() {
                let _ = timeout(IDLE_ROUND, self.wanted.notified()).await;
            }

            let partitions =
                self.coordinator.roster().layout.as_ref().map_or(0, |layout| layout.partitions().count.into());
            self.waves.revise_gap(partitions, *self.mean_round.lock());
            if rounds.is_empty() {
                self.await_gap(last_asked).await;
                last_asked = begin_round(&mut rounds);
            }
        }
    }

    fn publish(&self, round: u64, view: View, guess: Option<View>) {
        // The view's epoch may be a round trip older than what it says is sealed.
        let found = Round { sealed: view.sealed, watermark: self.last_epoch(), took: self.host.now() - view.asked };
        self.admission.get().inspect(|admission| admission.observe_round(found));
        let mut has_risen = false;
        self.latest.send_modify(|latest| {
            let lower = latest.view.as_ref().filter(|last| last.epoch < view.epoch);
            has_risen = lower.is_some();
            let before = lower.map(|last| (latest.round, last.epoch)).or(latest.before);
            // This round is timed by its ticks too, since its answers may have lain in a socket through a pause.
            let next_due = view.asked + TICK * (latest.ticks + 1) + IDLE_ROUND + TICK * TICKS_UNTIL_CUT_OFF;
            *latest = Latest { round, view: Some(view), before, guess, ticks: 0, held: None, next_due };
        });
        if has_risen {
            self.upsets.send_replace(());
        }
    }

    /// Waits until a round may follow the one that began at this time.
    async fn await_gap(&self, asked: Duration) {
        let rest = (asked + self.gap_between_rounds()).saturating_sub(self.host.now());
        if !rest.is_zero() {
            sleep(rest).await;
        }
    }

    async fn learn_held(&self) -> Option<Epoch> {
        match &self.relay {
            Some(relay) => relay.ask_or(|| ReadHeld, identity, READ_TIMEOUT, self.held_within_reach()).await,
            None => self.held_within_reach().await,
        }
    }

    /// The newest epoch that some replica of every set holds, among the nodes that answer within a tick.
    pub async fn held_within_reach(&self) -> Option<Epoch> {
        let roster = self.coordinator.roster();
        let layout = roster.layout.as_ref()?;
        let ask = |node| timeout(TICK, self.rpc.call(roster.peer(node), &ReadHealth)).map(move |reply| (node, reply));
        let replies = join_all(
            layout
                .sets()
                .flat_map(|set| self.worth_asking(&roster, set))
                .collect::<BTreeSet<_>>()
                .into_iter()
                .map(ask)
                .collect::<Vec<_>>(),
        )
        .await;
        let held: BTreeMap<_, _> =
            replies.into_iter().filter_map(|(node, reply)| Some((node, reply.ok()?.ok()?.durable?))).collect();
        layout.sets().map(|set| layout.replicas(set).iter().filter_map(|node| held.get(node)).max()).min()?.copied()
    }

    /// A set's replicas, less those that no search has needed: if every gateway of a large cluster connected to every
    /// node whenever a round was slow, that alone would keep the rounds slow.
    fn worth_asking(&self, roster: &Roster, set: ReplicaSet) -> Vec<NodeId> {
        let is_near = |node: NodeId| roster.member(node).zone == self.routes.zone();
        let replicas = roster.replicas(set).iter().copied();
        let has_near = replicas.clone().any(|node| is_near(node) && self.rpc.is_responsive(roster.peer(node)));
        replicas.filter(|&node| !has_near || is_near(node) || self.rpc.has_called(roster.peer(node))).collect()
    }

    async fn round(&self) -> Heard {
        let mut last_objection = None;
        loop {
            let epoch = self.learn_confirmed().await;
            if !self.coordinator.is_admitted() {
                self.coordinator.until_admitted().await;
                continue;
            }
            // One of any two members has the epoch in its log, and will soon have applied it.
            while self.heard.lock().sealed < epoch {
                sleep(CATALOG_RETRY).await;
                self.ask_majority(epoch).await;
            }
            // If this round was held up for seconds, the catalog may be too new to know the epoch's indexes.
            let heard = self.heard.lock().clone();
            let roster = self.coordinator.roster();
            let objection = Leftover::objection("the cluster", &heard.catalog.leftovers());
            if let Some(reason) = objection.as_ref().filter(|_| objection != last_objection) {
                tracing::error!("this gateway serves nothing: {reason}");
            }
            last_objection = objection;
            let is_served = roster.cluster_version >= self.host.versions().oldest && last_objection.is_none();
            if is_served && roster.layout.is_some() && heard.catalog.complete_from <= epoch {
                return Heard { epoch, ..heard };
            }
            sleep(TICK).await;
        }
    }

    /// An epoch that a majority holds, and that is no older than any which one held when this was called.
    async fn learn_confirmed(&self) -> Epoch {
        let directly = async {
            let held_by_majority = self.ask_majority(Epoch(0)).await;
            let epoch = self.heard.lock().epoch;
            if held_by_majority < epoch {
                self.ask_majority(epoch).await;
            }
            epoch
        };
        let Some(relay) = &self.relay else { return directly.await };
        let request =
            || ReadView { roster: self.coordinator.roster().version, catalog: self.heard.lock().catalog.version };
        let take = |mut watermark: Watermark| {
            let epoch = watermark.epoch;
            Heard::learn_catalog(&self.heard, &self.coordinator, &mut watermark);
            self.hear(watermark);
            epoch
        };
        relay.ask_or(request, take, READ_TIMEOUT, directly).await
    }

    async fn ask_majority(&self, least: Epoch) -> Epoch {
        self.wait_for_majority(least, self.routes.hedge_delay() / 2, Asker::Round).await
    }

    /// Gets answers of `least` or more from a majority, however long that takes, and gives the lowest.
    async fn wait_for_majority(&self, least: Epoch, mut max_wait: Duration, asker: Asker) -> Epoch {
        let members = self.coordinator.members();
        let needed = self.coordinator.majority();
        // Gateways start at different members, to share the work out.
        let first = self.host.random() as usize % members.len();
        let mut silent: Vec<usize> = (0..members.len()).map(|step| (first + step) % members.len()).collect();
        let shunned = self.shunned.lock().filter(|&(_, until)| self.host.now() < until).map(|(member, _)| member);
        silent.sort_by_key(|&member| (!self.rpc.is_responsive(&members[member]), shunned == Some(member)));
        let spare = silent.get(needed).copied();
        let mut calls = SideBySide::default();
        let ask = |member, request| self.ask(member, request).map(move |reply| (member, reply));
        let mut lowest = Epoch(u64::MAX);
        let mut highest = Epoch(0);
        let mut told = [None::<Tenures>; 3];
        // Many reads share the cost of a third call, and are spared waiting for the slowest member. A waiter could not tell a slow
        // member from an epoch that is still under way. Within one machine, what slows a member is the very CPU that the call takes.
        let is_worth_it = self.waves.are_full() && self.crosses_network.load(Relaxed);
        let is_shared = asker == Asker::Waiter || is_worth_it || self.speculates();
        let mut to_ask = if is_shared { members.len() } else { needed };
        loop {
            let request = self.request(highest, least, asker);
            for &member in silent.iter().take(to_ask) {
                calls.push(ask(member, request));
            }
            let again = Instant::now() + max_wait;
            loop {
                let (member, reply) = tokio::select! {
                    biased;
                    Some(reply) = calls.next() => reply,
                    () = sleep_until(again) => break,
                };
                let Some(watermark) = reply else { continue };
                lowest = lowest.min(watermark.epoch);
                highest = highest.max(watermark.epoch);
                let is_news = told[member].replace(watermark.tenures.0) != Some(watermark.tenures.0);
                match asker {
                    Asker::Round => self.hear(watermark),
                    Asker::Waiter => self.coordinator.learn_roster(watermark.roster),
                }
                silent.retain(|&other| other != member);
                // A machine that has been replaced may still answer, and lacks what its successor has confirmed.
                let agrees = |&other: &usize| {
                    let about_both = |seat: usize| told[seat].map(|Tenures(it)| [it[member], it[other]]);
                    about_both(other) == about_both(member)
                };
                // The answer may have brought the first roster, and with it the true number of members.
                if (0..members.len()).filter(agrees).count() >= self.coordinator.majority() {
                    if let Some(&outrun) = silent.first().filter(|&&member| Some(member) != spare) {
                        *self.shunned.lock() = Some((outrun, self.host.now() + SHUN));
                    }
                    return lowest;
                }
                // Another member may have answered before this one restarted.
                for other in (0..members.len()).filter(|&other| is_news && other != member && told[other].is_some()) {
                    calls.push(ask(other, request));
                }
            }
            silent.iter().for_each(|&member| self.rpc.suspect(&members[member]));
            // Members that disagree are asked again, since a seat may get its vote back. So is a sole one in the end,
            // since its next roster may say where the others have moved.
            if members.len() - silent.len() > 1 || asker == Asker::Round && max_wait >= MAX_HEDGE {
                silent = Vec::from_iter(0..members.len());
            }
            to_ask = members.len();
            max_wait = (max_wait * 2).min(MAX_HEDGE);
        }
    }

    /// A large catalog takes longer than the timeout of a round. So a member is asked for it once at a time, by a call
    /// that outlives the round if need be, and meanwhile only for its watermark.
    fn ask(&self, member: usize, mut request: ReadWatermark) -> impl Future<Output = Option<Watermark>> + use<> {
        let is_wanted = request.catalog != NO_CATALOG && !self.is_downloading.load(SeqCst);
        let fetches = is_wanted && !self.is_fetching[member].swap(true, SeqCst);
        let known = fetches.then(|| self.heard.lock().catalog.clone());
        request.catalog = known.as_ref().map_or(NO_CATALOG, |known| known.version);
        request.may_omit = Since(fetches);
        request.may_withhold = Since(fetches && self.coordinator.roster().cluster_version >= ClusterVersion::V10);
        let call = self.rpc.call(&self.coordinator.members()[member], &request).map(|reply| reply.ok().flatten());
        let Some(known) = known else { return call.left_future() };
        let (heard, coordinator, is_fetching) =
            (self.heard.clone(), self.coordinator.clone(), self.is_fetching.clone());
        let (rpc, max_wait) = (self.rpc.clone(), self.routes.hedge_delay());
        let download = self.download(request);
        let fetch = async move {
            let mut call = call;
            let mut reply = match timeout(max_wait, &mut call).await {
                Ok(reply) => reply,
                Err(_) => {
                    // No round misses a member that the others outrun, but reads keep away from a silent one's zone.
                    rpc.suspect(&coordinator.members()[member]);
                    timeout(MAX_FETCH, call).await.ok().flatten()
                }
            };
            if let Some(watermark) = &mut reply {
                watermark.catalog.iter_mut().for_each(|it| Arc::make_mut(it).complete(&watermark.omitted.0, &known));
                Heard::learn_catalog(&heard, &coordinator, watermark);
                if watermark.withholds_catalog.0 {
                    download();
                }
            }
            is_fetching[member].store(false, SeqCst);
            reply
        };
        Outliving::new(&self.host, fetch).right_future()
    }

    fn request(&self, known: Epoch, wait_for: Epoch, asker: Asker) -> ReadWatermark {
        let roster = self.coordinator.roster().version;
        let notice = Since(if asker == Asker::Round { self.wanted_notice() } else { Duration::ZERO });
        let heard = self.heard.lock();
        let catalog = if asker == Asker::Round { heard.catalog.version } else { NO_CATALOG };
        ReadWatermark {
            known: known.max(heard.epoch),
            wait_for,
            roster,
            catalog,
            notice,
            may_omit: Since(false),
            may_withhold: Since(false),
            expired: Since::default(),
        }
    }

    fn hear(&self, Watermark { epoch, time, roster, announced, .. }: Watermark) {
        self.coordinator.learn_roster(roster);
        let mut heard = self.heard.lock();
        heard.epoch = heard.epoch.max(epoch);
        heard.announced = heard.announced.max(announced.0);
        heard.time = heard.time.max(time);
    }
}
