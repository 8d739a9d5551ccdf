//! How any node talks to the coordinator's members: to register, propose, follow the sealed epochs and report.

mod admittance;
mod clocks;
mod downloads;
mod following;
mod histories;
mod namesakes;
mod seats;

use crate::lifetime::{Allowed, Lifetimes};
use crate::messages::*;
use crate::proposal::{Admission, Registration};
use crate::roster::{Change, SpaceReport};
use crate::tuning::client::{
    CALM_RETRY, EAGER_ATTEMPTS, HEDGE, HEDGE_FOR_A_BYTE, MAX_HEDGE_FOR_SIZE, RENEWAL_TIMEOUT, RETRY,
};
use crate::{Founding, Incarnation, Joined, Move, Pin, Proposal, Roster, Sender, Verdict, majority};
use crate::{JobId, JobInfo, JobRequest, Provenance};
use epochal_compat::{Since, Supported};
use epochal_model::{Epoch, IdempotencyKey, Index, IndexId, Member, NodeId, Order};
use epochal_platform::rpc::{self, Peer, Request, Rpc};
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Each attempt to register is an entry of the log, and a successor may be down for minutes.
const PAUSE_FOR_SUCCESSOR: Duration = Duration::from_secs(2);
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A data node that no majority has answered for so long cannot know how far behind it is.
const MAX_UNHEARD: Duration = Duration::from_secs(5);

/// Talks to the coordinator's members, and remembers the newest things that they have said.
pub struct Client {
    rpc: Rpc,
    seeds: Vec<String>,
    /// By seat, the machines that the members' logs have shown to have replaced the seeds.
    successors: Mutex<BTreeMap<usize, Peer>>,
    members: Vec<Peer>,
    leader: AtomicUsize,
    roster: watch::Sender<Arc<Roster>>,
    /// The oldest version of the roster that is known to be [current](seats).
    current_from: AtomicU64,
    admittance: admittance::Admittance,
    /// What its registration is to found, if there is no cluster yet.
    founding: Mutex<Option<Founding>>,
    sealed: watch::Sender<Epoch>,
    pause: Mutex<Pause>,
    following: Mutex<following::Following>,
    process: Mutex<Process>,
    lifetimes: Mutex<Lifetimes>,
    /// The last time of day on which most members' clocks agreed, and when that was.
    agreed_time: Mutex<Option<(i64, Instant)>>,
    /// When the first [check-in](Self::check_in) began that no majority has answered.
    unheard_since: Mutex<Option<Instant>>,
}

/// What was left of the leader's pause between epochs, when it last answered.
#[derive(Clone, Copy)]
struct Pause {
    heard: Instant,
    left: Duration,
    is_hasty: bool,
}

/// A proposal got no verdict in time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unanswered {
    /// It is certain that no attempt will be sealed.
    NeverSealed,
    /// The same, for a [second try](crate::Batch::second_try) or a bulk beyond its ration, which would be taken after this time.
    PutOff(Duration),
    /// An attempt may have been sealed. Before cluster version 11, or for anything but a proposal, one may also yet be.
    Unknown,
}

impl Client {
    /// A client of the members at these addresses.
    pub fn new(rpc: &Rpc, seeds: &[String]) -> Arc<Client> {
        let members = Vec::from_iter(seeds.iter().map(|seed| Peer::anyone_at(&format!("seed {seed}"))));
        members.iter().enumerate().for_each(|(seat, member)| rpc.point(member, &Peer::member(seat, &seeds[seat])));
        let pause = Mutex::new(Pause { heard: Instant::now(), left: Duration::ZERO, is_hasty: false });
        Arc::new(Client {
            rpc: rpc.clone(),
            seeds: seeds.to_vec(),
            successors: Mutex::default(),
            members,
            leader: Default::default(),
            roster: Default::default(),
            current_from: AtomicU64::new(u64::MAX),
            admittance: Default::default(),
            founding: Mutex::default(),
            sealed: Default::default(),
            pause,
            following: Mutex::default(),
            process: Mutex::default(),
            lifetimes: Mutex::default(),
            agreed_time: Mutex::default(),
            unheard_since: Mutex::default(),
        })
    }

    /// Aliases for the members, which follow the roster when one is replaced at another address.
    pub fn members(&self) -> &[Peer] {
        &self.members
    }

    /// How many members make a majority. Too few seeds do not make it fewer, once there is a layout to tell.
    pub fn majority(&self) -> usize {
        majority(self.members.len().max(self.roster.borrow().copies().unwrap_or(0)))
    }

    /// Waits for ever, unless the cluster turns out to have another number of members than this node has seeds.
    pub async fn wrong_number_of_seeds(&self) -> String {
        let given = self.members.len();
        let mut rosters = self.rosters();
        loop {
            if let Some(founded) = rosters.borrow_and_update().copies().filter(|&founded| founded != given) {
                return format!("the cluster was founded with {founded} seeds, and the node was given {given}");
            }
            let _ = rosters.changed().await;
        }
    }

    /// The newest roster seen.
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    /// Watches for newer ones.
    pub fn rosters(&self) -> watch::Receiver<Arc<Roster>> {
        self.roster.subscribe()
    }

    /// Takes note of a roster that came with some answer.
    pub fn learn_roster(&self, roster: Option<Arc<Roster>>) {
        let Some(roster) = roster else { return };
        self.roster.send_if_modified(|known| {
            let newer = roster.version > known.version;
            if newer {
                self.follow_roster(&roster);
                self.rpc.require_version(roster.cluster_version);
                let has_gone = |&(node, member): &(NodeId, &Member)| roster.present(node) != Some(member);
                known.members().filter(has_gone).for_each(|(node, _)| self.rpc.forget(known.peer(node)));
                *known = roster;
            }
            newer
        });
    }

    /// Then nobody can have replaced it, and another address in the roster is just the one that it had at its last
    /// start.
    fn is_the_only_member(&self) -> bool {
        matches!(&self.members[..], [only] if self.rpc.is_me(&self.rpc.resolve(only)))
    }

    /// The newest epoch known to be sealed. It tells a replica that hears nothing whether it is missing something.
    pub fn sealed(&self) -> watch::Receiver<Epoch> {
        self.sealed.subscribe()
    }

    /// Takes note that an epoch is sealed.
    pub fn learn_sealed(&self, epoch: Epoch) {
        self.sealed.send_if_modified(|known| std::mem::replace(known, epoch.max(*known)) < epoch);
    }

    /// No epoch is likely to be sealed before this, which may have passed.
    pub fn next_seal(&self) -> Instant {
        let Pause { heard, left, .. } = *self.pause.lock();
        heard + left
    }

    /// Whether the leader takes the writers for clients that each wait for an answer, and wants all of them in every epoch.
    pub fn is_hasty(&self) -> bool {
        self.pause.lock().is_hasty
    }

    /// Has this node's registration found a cluster, if there is none by then.
    pub fn found(&self, founding: Founding) {
        self.founding.lock().get_or_insert(founding);
    }

    /// Begins a new incarnation of this node, however long that takes, or gives the reason why it is not allowed one.
    /// It is `new` if its directory has not been in the cluster before, and `takes_back` if the operator means it to replace
    /// its own successor.
    pub async fn register(
        &self,
        member: &Member,
        seat: Option<usize>,
        new: bool,
        takes_back: bool,
        Provenance { stamp, address }: Provenance,
        versions: Supported,
    ) -> Result<Joined, String> {
        self.process.lock().is_registered = false;
        let holds_data = member.roles.coordinator || member.roles.documents || member.roles.terms;
        let mut replaces = 0;
        let last_address = address.filter(|_| stamp.is_none());
        loop {
            let operation = Operation::Registration(Registration {
                member: member.clone(),
                seat,
                new,
                replaces,
                founding: *self.founding.lock(),
                versions,
                takes_back: Since(takes_back),
                stamp: Since(stamp),
                random: Since(None),
            });
            let answer = tokio::select! {
                biased;
                answer = self.ask_leader(operation, Instant::now() + REGISTRATION_TIMEOUT) => answer,
                never = self.look_past_the_order_of_seeds() => match never {},
            };
            match answer {
                Ok((Answer::Admission(Admission::Joined(Joined { cluster, .. })), _))
                    if let Some(ours) = self.rpc.cluster().filter(|&ours| ours != cluster) =>
                {
                    let [theirs, ours] = [cluster, ours].map(rpc::cluster_uuid);
                    return Err(format!(
                        "the seeds are now of cluster {theirs}, and this node has been in cluster {ours}. \
                         To have it join them, start it again with an empty directory"
                    ));
                }
                Ok((Answer::Admission(Admission::Joined(joined)), _)) => {
                    self.rpc.require_version(joined.cluster_version);
                    self.trust_rosters_from(joined.roster);
                    self.learn_sealed(joined.sealed);
                    self.process.lock().is_registered = true;
                    *self.founding.lock() = None;
                    self.admit();
                    return Ok(joined);
                }
                Ok((Answer::Admission(Admission::Replace(incarnation)), _)) => {
                    let mut obstacle = if new && !takes_back { self.why_not_replace(member).await } else { None };
                    if let (None, Some(address)) = (&obstacle, &last_address) {
                        obstacle = self.why_not_from(member, address).await;
                    }
                    if obstacle.is_none() {
                        obstacle = self.why_not_at_address(member, new && holds_data).await;
                    }
                    if let Some(obstacle) = obstacle {
                        tracing::warn!("cannot register yet: {obstacle}");
                        if !self.is_admitted() {
                            self.refuse(&obstacle);
                        }
                        sleep(PAUSE_FOR_SUCCESSOR).await;
                    } else {
                        replaces = incarnation;
                    }
                }
                Ok((Answer::Admission(Admission::Refused(reason)), _)) => return Err(reason),
                Ok(_) => sleep(CALM_RETRY).await,
                Err(_) => tracing::warn!("cannot register yet: {}", self.why_unanswered().await),
            }
        }
    }

    /// A machine that was replaced, or whose disk was moved to another, may come back with an empty disk just while its successor restarts.
    async fn why_not_replace(&self, member: &Member) -> Option<String> {
        let ask = |max_wait| async move {
            let calls = self.members.iter().map(|member| timeout(max_wait, self.rpc.call(member, &ReadOverview(0))));
            Vec::from_iter(join_all(calls).await.into_iter().filter_map(|reply| reply.ok()?.ok()))
        };
        // A silent member is not waited for long, unless that is because our own link is slow.
        let mut overviews = ask(CALM_RETRY).await;
        if overviews.len() < self.majority() {
            overviews = ask(REGISTRATION_TIMEOUT).await;
        }
        if overviews.len() < self.majority() {
            return Some("no majority of the coordinator is in reach".into());
        }
        let roster = overviews.into_iter().filter_map(|overview| overview.roster).max_by_key(|it| it.version)?;
        self.rpc.require_version(roster.cluster_version);
        let Member { name, address, .. } = member;
        // Even a successor that is lost may only be cut off.
        let node = roster.find(name).filter(|&node| !roster.is_removed(node))?;
        let former = address.as_str().into();
        (roster.has_replaced(node, &former) || roster.has_moved_from(node, &former)).then(|| {
            let successor = roster.peer(node);
            format!(
                "{name} at {address} has been replaced by the node at {successor}, which may come back. If that one is \
                 gone for good, start this one once with --take-back"
            )
        })
    }

    /// Seeds that are in another order than the members' own lead to no seat, until a roster has put them right.
    async fn look_past_the_order_of_seeds(&self) -> Infallible {
        loop {
            sleep(CALM_RETRY).await;
            for (member, seed) in self.members.iter().zip(&self.seeds) {
                if self.rpc.mismatch(member).is_some() {
                    let call = self.rpc.call(&Peer::anyone_at(seed), &ReadOverview(self.roster().version));
                    if let Ok(Ok(overview)) = timeout(CALM_RETRY, call).await {
                        self.learn_roster(overview.roster);
                    }
                }
            }
        }
    }

    async fn why_unanswered(&self) -> String {
        if let Some(mismatch) = self.members.iter().find_map(|member| self.rpc.mismatch(member)) {
            return mismatch.to_string();
        }
        let overviews = self.overviews(CALM_RETRY).await;
        let silent = self.members.iter().zip(&overviews).filter(|(_, overview)| overview.is_none());
        let silent = Vec::from_iter(silent.map(|(member, _)| self.rpc.resolve(member).to_string()));
        match overviews.into_iter().flatten().find_map(|overview| overview.obstacle) {
            Some(obstacle) => obstacle,
            None if silent.is_empty() => "the coordinator has no leader".into(),
            None => format!("the coordinator has no leader in reach, and nothing answers at {}", silent.join(" or ")),
        }
    }

    /// Waits for a roster with a layout, of this version or a later one.
    pub async fn laid_out(&self, version: u64) {
        let ask = async {
            loop {
                tokio::join!(biased; self.refresh_roster(), sleep(CALM_RETRY));
            }
        };
        let mut rosters = self.rosters();
        tokio::select! {
            biased;
            _ = rosters.wait_for(|roster| roster.layout.is_some() && roster.version >= version) => {}
            () = ask => {}
        }
    }

    /// Asks every member for a newer roster that has a layout. Members give only current ones.
    pub async fn refresh_roster(&self) {
        let request = &ReadLaidOut(self.roster().version.saturating_sub((!self.has_current_roster()).into()));
        let ask = async |member| {
            if let Ok(Ok(Some(roster))) = timeout(CALM_RETRY, self.rpc.call(member, request)).await {
                let version = roster.version;
                self.learn_roster(Some(roster));
                self.trust_rosters_from(version);
            }
        };
        join_all(self.members.iter().map(ask).collect::<Vec<_>>()).await;
    }

    /// Tells the members that a data node is alive, and learns of changes. Each has `max_wait` to answer.
    pub async fn check_in(&self, node: NodeId, max_wait: Duration) {
        let request = &CheckIn { node, roster: self.roster().version };
        self.unheard_since.lock().get_or_insert_with(Instant::now);
        let answers = AtomicUsize::new(0);
        let tell = async |member| {
            if let Ok(Ok((sealed, roster))) = timeout(max_wait, self.rpc.call(member, request)).await {
                self.learn_sealed(sealed);
                self.learn_roster(roster);
                if answers.fetch_add(1, Relaxed) + 1 >= self.majority() {
                    *self.unheard_since.lock() = None;
                }
            }
        };
        join_all(self.members.iter().map(tell).collect::<Vec<_>>()).await;
    }

    /// Whether this data node has long been checking in without an answer from a majority.
    pub fn goes_unheard(&self) -> bool {
        self.unheard_since.lock().is_some_and(|since| since.elapsed() > MAX_UNHEARD)
    }

    /// Has an operator's order recorded, or gives the reason why it cannot be carried out.
    /// If a version of the roster is named, it is carried out on no later one.
    pub async fn order(
        &self,
        order: Order,
        roster_version: Option<u64>,
        deadline: Instant,
    ) -> Result<Result<(), String>, Unanswered> {
        let mut fate = Unanswered::NeverSealed;
        // One whose time has run out may have lain in a socket for hours.
        while Instant::now() < deadline {
            let roster = self.roster();
            if roster_version.is_some_and(|version| version < roster.version) {
                return Ok(Err(format!("the roster has changed meanwhile, to version {}", roster.version)));
            }
            match self.ask_leader(Operation::Change(Change::OrderFor(roster.version, order.clone())), deadline).await {
                Ok((Answer::Changed(outcome), _)) => return Ok(outcome.map(|roster| self.learn_roster(Some(roster)))),
                Ok((Answer::Outdated(roster), of_others)) => {
                    self.learn_roster(Some(roster));
                    // It may be another attempt that has changed the roster.
                    if of_others == Unanswered::Unknown {
                        fate = of_others;
                    }
                }
                Err(Unanswered::NeverSealed) => break,
                _ => return Err(Unanswered::Unknown),
            }
        }
        Err(fate)
    }

    /// Has an incarnation given a newer stamp, if the cluster version allows that and the leader answers in time.
    pub async fn renew_stamp(&self, incarnation: Incarnation, deadline: Instant) -> Option<crate::Stamp> {
        if self.roster().cluster_version < epochal_compat::ClusterVersion::V10 {
            return None;
        }
        let (answer, _) = self.ask_leader(Operation::RenewStamp(incarnation), deadline).await.ok()?;
        if let Answer::Stamped(stamp) = answer { stamp } else { None }
    }

    /// Asks for a move's hand-over, on behalf of its new node. The roster shows whether it was granted.
    pub async fn take_over(&self, it: Move, by: Incarnation, deadline: Instant) {
        let _ = self.change(Change::TakeOver(it, by.number), deadline).await;
    }

    /// Has it recorded whether a node is short of space. The roster shows whether that was done.
    pub async fn tell_of_space(&self, node: NodeId, report: SpaceReport, deadline: Instant) {
        let _ = self.change(Change::Space(node, report), deadline).await;
    }

    /// Tells how many bytes writes may still take on a node's disk, and gives the same for the feeds of all partitions.
    pub async fn share_headroom(&self, node: NodeId, bytes: u64, max_wait: Duration) -> Option<Headroom> {
        // A member that cannot hear some node takes it to be out of action.
        self.ask_majority(&ShareHeadroom { node, bytes }, max_wait).await?.into_iter().max()?
    }

    /// Those of these indexes that exist, with all the changes that a client may have seen.
    pub async fn indexes(&self, ids: BTreeSet<IndexId>, max_wait: Duration) -> Option<Vec<Arc<Index>>> {
        let replies = self.ask_majority(&ReadIndexes(ids), max_wait).await?;
        replies.into_iter().max_by_key(|&(version, _)| version).map(|(_, indexes)| indexes)
    }

    /// The text of this length that was attached to a pin by an epoch, unless the pin has gone. It waits for any member.
    pub async fn attachment(&self, pin: Pin, bytes: usize, epoch: Epoch) -> Option<Arc<str>> {
        self.read_from_any(&ReadAttachment { pin, bytes, epoch }).await
    }

    /// One job, or all that are running, as of an epoch or a later one. It never gives up.
    pub async fn jobs(&self, only: Option<JobId>, epoch: Epoch) -> Vec<JobInfo> {
        self.read_from_any(&ReadJobs(only, epoch)).await
    }

    /// Likewise, the request and the key of a job that is running.
    pub async fn request_of_job(&self, id: JobId, epoch: Epoch) -> Option<(Arc<JobRequest>, IdempotencyKey)> {
        self.read_from_any(&ReadJobRequest(id, epoch)).await
    }

    /// Likewise, what has happened after an earlier epoch, at least up to a version of the catalog.
    pub async fn history_after(&self, after: Epoch, epoch: Epoch, catalog_version: u64) -> crate::RecentHistory {
        self.read_from_any(&crate::messages::ReadHistory { after, epoch, catalog_version }).await
    }

    /// Likewise, the idempotency keys from a number on that were claimed between two epochs, except for some claims.
    pub async fn key_page(
        &self,
        (after, through): (Option<Epoch>, Epoch),
        from: u64,
        except: std::collections::BTreeSet<(Epoch, epochal_model::KeyTag)>,
    ) -> crate::KeyPage {
        self.read_from_any(&crate::messages::ReadKeys { after, through, from, except: Since(except) }).await
    }

    async fn read_from_any<T: Default, R: Request<Reply = Option<T>>>(&self, request: &R) -> T {
        // The leader has enough to do.
        let first = self.responsive_from(self.leader.load(Relaxed) + 1);
        let ask = |turn: usize| async move {
            if turn > 0 {
                sleep(CALM_RETRY * turn as u32).await;
            }
            loop {
                match self.rpc.download(&self.members[(first + turn) % self.members.len()], request).await {
                    Ok(Some(found)) => return found,
                    _ => sleep(CALM_RETRY).await,
                }
            }
        };
        (0..self.members.len()).map(ask).collect::<FuturesUnordered<_>>().next().await.unwrap_or_default()
    }

    async fn ask_majority<R: Request>(&self, request: &R, max_wait: Duration) -> Option<Vec<R::Reply>> {
        let calls: FuturesUnordered<_> = self.members.iter().map(|it| self.rpc.call(it, request)).collect();
        let replies = calls.filter_map(|reply| ready(reply.ok())).take(self.majority()).collect::<Vec<_>>();
        timeout(max_wait, replies).await.ok().filter(|replies| replies.len() == self.majority())
    }

    async fn change(&self, change: Change, deadline: Instant) -> Result<Result<(), String>, Unanswered> {
        match self.ask_leader(Operation::Change(change), deadline).await? {
            (Answer::Changed(outcome), _) => Ok(outcome.map(|roster| self.learn_roster(Some(roster)))),
            _ => Err(Unanswered::Unknown),
        }
    }

    /// What each member knows, if it answers in time.
    pub async fn overviews(&self, max_wait: Duration) -> Vec<Option<Overview>> {
        let request = ReadOverview(self.roster().version);
        let calls = self
            .members
            .iter()
            .map(|member| timeout(self.rpc.timeout_for(member, max_wait), self.rpc.call(member, &request)));
        let overviews: Vec<_> = join_all(calls).await.into_iter().map(|reply| reply.ok()?.ok()).collect();
        overviews.iter().flatten().for_each(|overview| self.learn_roster(overview.roster.clone()));
        overviews
    }

    /// Has a proposal judged, asking as often as it takes.
    pub async fn propose(&self, proposal: Proposal, deadline: Instant) -> Result<Verdict, Unanswered> {
        self.propose_for(Sender::AnyClient, proposal, || Allowed::until(deadline)).await
    }

    /// The same for a batch. The cluster's own, of reissues or of a restore or a live reindex, do not have a load slowed for their sake.
    /// `allowed` is asked for each attempt.
    pub async fn propose_for(
        &self,
        sender: Sender,
        proposal: Proposal,
        allowed: impl Fn() -> Allowed,
    ) -> Result<Verdict, Unanswered> {
        let operation = match sender {
            Sender::AnyClient => Operation::Proposal(proposal),
            Sender::Cluster => Operation::Reissues(proposal),
        };
        match self.ask_leader_within(operation, allowed).await? {
            (Answer::Verdict(Verdict::Expired), Unanswered::Unknown) => Err(Unanswered::Unknown),
            (Answer::Verdict(verdict), _) => Ok(verdict),
            _ => Err(Unanswered::Unknown),
        }
    }

    /// For a process that is to stop. Gives a moment after which none of its proposals is sealed, whether sent by now or later.
    /// That is `by`, unless a copy that is on its way lives for longer: for five seconds at most, if it is not large.
    pub fn end_proposals(&self, by: Instant) -> Instant {
        self.lifetimes.lock().end_all(by)
    }

    /// Keeps a pin open for at least this long from now, and tells whether it was still open.
    pub async fn renew(&self, pin: Pin, keep_alive: Duration, deadline: Instant) -> Result<bool, Unanswered> {
        let held = async {
            sleep(RENEWAL_TIMEOUT).await;
            let request = HoldRenewal { pin, keep_alive };
            let replies: FuturesUnordered<_> = self.members.iter().map(|it| self.rpc.call(it, &request)).collect();
            let needed = self.majority();
            replies.filter(|reply| ready(*reply == Ok(true))).take(needed).count().await == needed
        };
        tokio::select! {
            biased;
            answer = self.ask_leader(Operation::Renewal(pin, keep_alive), deadline) => match answer? {
                (Answer::Renewed(open), _) => Ok(open),
                _ => Err(Unanswered::Unknown),
            },
            true = held => Ok(true),
        }
    }

    /// The first real answer, and what is known about the other attempts.
    async fn ask_leader(&self, operation: Operation, deadline: Instant) -> Result<(Answer, Unanswered), Unanswered> {
        self.ask_leader_within(operation, || Allowed::until(deadline)).await
    }

    /// It gives up on an attempt that may be sealed only once that is [dead](crate::lifetime).
    async fn ask_leader_within(
        &self,
        operation: Operation,
        allow: impl Fn() -> Allowed,
    ) -> Result<(Answer, Unanswered), Unanswered> {
        let is_proposal = matches!(operation, Operation::Proposal(_) | Operation::Reissues(_));
        let bound = |moment| if is_proposal { self.lifetimes.lock().bound(moment) } else { moment };
        if !self.is_admitted() && !matches!(operation, Operation::Registration(_)) {
            timeout_at(allow().seal_by, self.until_admitted()).await.map_err(|_| Unanswered::NeverSealed)?;
        }
        let mut request = LeaderRequest::of(operation);
        let large = request.bytes_if_large();
        let for_size =
            large.map_or(Duration::ZERO, |bytes| HEDGE_FOR_A_BYTE.mul_f64(bytes as f64).min(MAX_HEDGE_FOR_SIZE));
        let send = if large.is_some() { Rpc::upload } else { Rpc::call };
        let mut calls = FuturesUnordered::new();
        // Whether some attempt may have reached the log without our hearing of it.
        let mut lost = false;
        let fate = |open: usize, lost| if lost || open > 0 { Unanswered::Unknown } else { Unanswered::NeverSealed };
        let mut member = self.responsive_from(self.leader.load(Relaxed));
        // The last moment at which an attempt so far may be sealed.
        let mut seal_by = Instant::now();
        let mut large_copies = Vec::new();
        for attempt in 0.. {
            let (hedge, retry) = if attempt < EAGER_ATTEMPTS { (HEDGE, RETRY) } else { (CALM_RETRY, CALM_RETRY) };
            let (hedge, retry) = (hedge + for_size, retry + for_size / 4);
            let (now, allowed) = (Instant::now(), allow());
            // After that, the attempts that are open can still tell what became of it.
            let is_alive = now < bound(allowed.seal_by) || attempt == 0 && !is_proposal;
            if is_alive {
                seal_by = seal_by.max(allowed.seal_by);
                let begin = || self.lifetimes.lock().begin(&allowed, large.is_some(), now);
                request.lifetime = Since(is_proposal.then(begin).flatten());
                large_copies.extend((is_proposal && large.is_some()).then_some(allowed.seal_by));
                calls.push(send(&self.rpc, &self.members[member], &request));
            }
            let last = bound(if is_alive { allowed.seal_by } else { allowed.deadline });
            let mut next_attempt = last.min(now + hedge + self.pause.lock().left);
            let mut next_member = member + 1;
            while let Ok(Some(reply)) = timeout_at(next_attempt, calls.next()).await {
                if let Ok(LeaderReply { leader: Some(leader), pause_left, is_hasty: Since(is_hasty), .. }) = reply {
                    *self.pause.lock() = Pause { heard: Instant::now(), left: pause_left, is_hasty };
                    self.leader.store(leader, Relaxed);
                }
                // The leader may have turned it away only for want of this reading.
                if let Ok(LeaderReply { reading: Since(Some(reading)), leader, .. }) = reply
                    && self.lifetimes.lock().learn(reading, Instant::now()) > retry
                    && let Some(leader) = leader.filter(|_| is_proposal)
                {
                    (next_attempt, next_member) = (Instant::now(), leader);
                }
                match reply.map(|reply| reply.answer) {
                    Ok(Answer::Unknown) | Err(rpc::Error::Lost(_)) => lost = true,
                    Ok(Answer::PutOff(wait)) if fate(calls.len(), lost) == Unanswered::NeverSealed => {
                        self.settle(&large_copies);
                        return Err(Unanswered::PutOff(wait));
                    }
                    Ok(Answer::NotTaken | Answer::PutOff(_)) | Err(_) => {}
                    Ok(answer) => {
                        // That one copy has expired says nothing of the others.
                        let of_others = fate(calls.len(), lost);
                        if of_others == Unanswered::NeverSealed || !matches!(answer, Answer::Verdict(Verdict::Expired))
                        {
                            self.settle(&large_copies);
                        }
                        return Ok((answer, of_others));
                    }
                }
                next_attempt = next_attempt.min(Instant::now() + retry);
            }
            // Earlier calls stay open while the next member is asked, and the first real answer wins.
            if !calls.is_empty() {
                self.rpc.suspect(&self.members[member]);
            }
            let end = bound(match (calls.is_empty(), lost) {
                (true, false) => allowed.seal_by,
                (true, true) => seal_by.max(allowed.seal_by),
                (false, _) => allowed.deadline,
            });
            if calls.is_empty() {
                tokio::time::sleep_until(next_attempt.min(end)).await;
            }
            if Instant::now() >= end {
                break;
            }
            member = self.responsive_from(next_member);
        }
        Err(fate(calls.len(), lost))
    }

    fn settle(&self, large_copies: &[Instant]) {
        if !large_copies.is_empty() {
            self.lifetimes.lock().settle(large_copies);
        }
    }

    fn responsive_from(&self, first: usize) -> usize {
        let mut members = (0..self.members.len()).map(|step| (first + step) % self.members.len());
        members.find(|&member| self.rpc.is_responsive(&self.members[member])).unwrap_or(first % self.members.len())
    }

    /// Sends other nodes' reports to one member, and tells whether it took them.
    pub async fn pass_on(&self, member: &Peer, reports: Vec<Report>) -> bool {
        self.rpc.call(member, &Reports(reports)).await.is_ok()
    }

    /// Sends a report to one member.
    pub async fn report(&self, member: &Peer, report: &Report) -> Result<Receipt, rpc::Error> {
        let mut receipt = self.rpc.call(member, report).await?;
        self.learn_sealed(receipt.sealed);
        self.learn_roster(receipt.roster.take());
        Ok(receipt)
    }
}
