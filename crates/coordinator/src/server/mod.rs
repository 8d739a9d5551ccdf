//! One member of the coordinator, and the requests that it answers.
//!
//! Every member applies the log to its [`ledger`], and adds the replicas' reports up to a watermark ([`quorum`]), of
//! which it may give [`notice`]. The leader also seals epochs ([`sealer`]) at some [`pace`] and within a [`budget`], and acts on nodes that have
//! fallen silent ([`failure_detector`], [`destinations`]). The [`watchdog`] only tells operators of a stall, or of an [`obstacle`] to
//! taking part. At a poison epoch, [`standstill`] keeps reads going, and so do [`renewals`] during an election.
//! Partitions are sent each [`carried`] mapping once, and are told the [`headroom`] on the groups' disks. A member that replaces another sees to its [`succession`].

mod budget;
mod carried;
mod contests;
mod destinations;
mod failure_detector;
mod haste;
mod headroom;
mod holds;
pub(crate) mod ledger;
mod notice;
mod obstacle;
mod pace;
mod precedence;
pub(crate) mod quorum;
mod registrations;
mod regulars;
mod renewals;
mod sealer;
mod standstill;
mod stepping_down;
mod succession;
mod version_gate;
mod watchdog;

pub use sealer::MAX_EPOCHS_UNDER_WAY;

use crate::catalog::Abridger;
use crate::lifetime::Lifetime;
use crate::messages::*;
use crate::packed::Packed;
use crate::roster::{Change, MAX_QUORUM_LEAD};
use crate::state::{Command, State};
use crate::{Incarnation, Roster, Seat, Sender};
use carried::Carried;
use epochal_compat::Since;
use epochal_consensus::{Consensus, ProposeError, Seating, Standing};
use epochal_events::{Event, emit};
use epochal_model::{Epoch, Index, NodeState};
use epochal_platform::Host;
use epochal_platform::rpc::{self, Peer, Rpc};
use failure_detector::FailureDetector;
use headroom::Headrooms;
use ledger::{Applied, Ledger, Reached};
use notice::Notice;
use parking_lot::Mutex;
use quorum::QuorumTracker;
use renewals::Renewals;
use sealer::Sealer;
use standstill::Standstill;
use std::sync::{Arc, OnceLock};
use tokio::sync::watch;
use watchdog::Watchdog;

const MAX_EPOCHS_IN_A_REPLY: u64 = 64;
/// Of the mappings that they carry, but for the last epoch's.
const MAX_WEIGHT_OF_A_REPLY: usize = 1 << 20;

/// One member of the coordinator. It runs for as long as its process does.
pub struct Coordinator {
    host: Host,
    rpc: Rpc,
    members: Vec<Peer>,
    /// As the operator gave them. The members may be elsewhere by now.
    seeds: Vec<String>,
    me: usize,
    ledger: Arc<Ledger>,
    consensus: Consensus<Ledger>,
    standing: watch::Receiver<Standing>,
    sealer: Arc<Sealer>,
    quorum: Mutex<QuorumTracker>,
    notice: Arc<Notice>,
    abridger: Mutex<Abridger>,
    carried: Mutex<Carried>,
    standstill: Mutex<Standstill>,
    renewals: Renewals,
    headrooms: Headrooms,
    watchdog: Watchdog,
    failure_detector: FailureDetector,
    /// The first incarnation of this process.
    incarnation: OnceLock<Incarnation>,
}

impl Coordinator {
    /// Starts a member.
    pub fn start(host: &Host, rpc: &Rpc, seat: Seat, seeds: &[String]) -> Arc<Coordinator> {
        let members = seat.peers.clone();
        let me = seat.me;
        let cleared = registrations::clear_directory(rpc.clone(), seat.clone());
        let ledger = Arc::new(Ledger { versions: host.versions(), ..Ledger::default() });
        let consensus = Consensus::start_once(cleared, host, rpc, seat, ledger.clone());
        let sealer = Sealer::start(host, &consensus, &ledger);
        let standing = consensus.standing();
        let this = Arc::new(Coordinator {
            host: host.clone(),
            rpc: rpc.clone(),
            members,
            seeds: seeds.to_vec(),
            me,
            ledger,
            consensus,
            standing,
            sealer,
            quorum: Default::default(),
            notice: Arc::default(),
            abridger: Mutex::default(),
            carried: Mutex::default(),
            standstill: Mutex::default(),
            failure_detector: Default::default(),
            renewals: Default::default(),
            headrooms: Default::default(),
            watchdog: Default::default(),
            incarnation: Default::default(),
        });
        host.spawn(this.notice.clone().run(this.ledger.clone())).detach();
        host.spawn(Watchdog::run(this.clone())).detach();
        rpc.serve_with(&this, Self::serve_or_forward);
        rpc.serve_with(&this, Self::follow);
        rpc.serve_with(&this, Self::follow_abridged);
        rpc.serve_with(&this, Self::read_carried);
        rpc.serve_with(&this, Self::report);
        rpc.serve_with(&this, |this, Reports(reports)| async move { this.count(&this.ledger.state.lock(), &reports) });
        rpc.serve_with(&this, Self::read_watermark);
        rpc.serve_with(&this, async |this, DownloadCatalog(asked)| {
            Packed::of(&carried::unless_behind(this.read_watermark(asked)).await?)
        });
        rpc.serve_with(&this, Self::read_laid_out);
        rpc.serve_with(&this, Self::read_overview);
        rpc.serve_before_joining::<ReadOverview>();
        rpc.serve_with(&this, async |this, CallBack { name, address }| {
            this.rpc.call_once(&Peer::node(&name, &address), &Identify).await.ok()
        });
        rpc.serve_with(&this, Self::check_stamp);
        // Beside a vacant seat, an empty disk learns its cluster from the very member that waits for this answer.
        rpc.serve_before_joining::<CheckStamp>();
        rpc.serve_with(&this, Self::check_history);
        rpc.serve_with(&this, Self::check_in);
        rpc.serve_with(&this, Self::share_headroom);
        rpc.serve_with(&this, Self::read_indexes);
        rpc.serve_with(&this, Self::read_attachment);
        rpc.serve_with(&this, |this, ReadJobs(only, epoch)| this.read_at(epoch, move |state| state.jobs(only)));
        rpc.serve_with(&this, |this, ReadJobRequest(id, epoch)| this.read_at(epoch, move |it| it.request_of_job(id)));
        rpc.serve_with(&this, |this, ReadHistory { after, epoch, catalog_version }| async move {
            this.read_at(epoch, |it| it.history_after(after, catalog_version)).await?
        });
        rpc.serve_with(&this, |this, crate::messages::ReadKeys { after, through, from, except }| {
            this.read_at(through, move |state| state.key_page((after, through), from, &except.0))
        });
        rpc.serve_with(&this, async |this, ReadClock| {
            epochal_model::WallTime(this.host.wall_clock().as_millis() as i64)
        });
        rpc.serve_with(&this, Self::hold_renewal);
        host.spawn(this.clone().keep_renewals()).detach();
        host.spawn(this.clone().detect_failures()).detach();
        host.spawn(this.clone().watch_destinations()).detach();
        host.spawn(this.clone().step_down_if_unreachable()).detach();
        this
    }

    /// Lets this member begin a log, if none of the members has one.
    pub fn found(&self) {
        self.consensus.found();
    }

    /// See [`Consensus::successors`].
    pub fn successors(&self) -> std::collections::BTreeMap<usize, rpc::Address> {
        self.consensus.successors()
    }

    /// How this member is doing.
    pub fn state(&self) -> NodeState {
        // The watermark can be learnt without the log, but until a member has the log no other may fail.
        let has_log =
            self.incarnation.get().is_some_and(|&incarnation| self.ledger.state.lock().has_registered(incarnation));
        if let Some(loss) = self.lost_history() {
            return NodeState::Failed(loss);
        }
        let progress = *self.ledger.progress.borrow();
        match &*self.standing.borrow() {
            Standing::Failed(reason) => NodeState::Failed(reason.clone()),
            Standing::Recovering => self.loss().map_or(NodeState::CatchingUp, NodeState::Failed),
            Standing::Following(None) if self.watchdog.misses_leader(self.host.now()) => NodeState::CatchingUp,
            _ if self.consensus.seating().excluded() == Some(self.me) => NodeState::CatchingUp,
            _ if self.consensus.is_disk_stalled() => NodeState::CatchingUp,
            _ if self.consensus.tenures_while_holding(progress.tenure).is_none() => NodeState::CatchingUp,
            _ if !has_log || !progress.remembers_all() => NodeState::CatchingUp,
            _ => NodeState::Serving,
        }
    }

    fn watermark(&self) -> Epoch {
        self.ledger.progress.borrow().watermark
    }

    fn leader(&self) -> Option<usize> {
        match *self.standing.borrow() {
            Standing::Leading => Some(self.me),
            Standing::Following(leader) | Standing::Returning(leader) => leader,
            Standing::Recovering | Standing::Failed(_) => None,
        }
    }

    /// Carries a request out if this member leads, and otherwise passes it on to the leader, but only once.
    async fn serve_or_forward(self: Arc<Self>, request: LeaderRequest) -> LeaderReply {
        let LeaderRequest { operation, forwarded, lifetime } = request;
        if let Some(watermark) = forwarded {
            self.ledger.raise_watermark(watermark);
        }
        let answer = match (self.leader(), operation) {
            // Only old logs have an order that names no roster. One that was held up could undo a later order.
            (_, Operation::Change(Change::Order(_))) => Answer::NotTaken,
            (Some(leader), operation) if leader == self.me => self.grant(operation, lifetime.0).await,
            (Some(leader), operation) if forwarded.is_none() => {
                let progress = *self.ledger.progress.borrow();
                let forwarded = Some(if progress.remembers_all() { progress.watermark } else { Epoch(0) });
                let request = LeaderRequest { operation, forwarded, lifetime };
                let send = if request.bytes_if_large().is_some() { Rpc::upload } else { Rpc::call };
                match send(&self.rpc, &self.members[leader], &request).await {
                    Ok(reply) => return LeaderReply { leader: self.leader(), ..reply },
                    Err(rpc::Error::Lost(_)) => Answer::Unknown,
                    Err(_) => Answer::NotTaken,
                }
            }
            _ => Answer::NotTaken,
        };
        let (pause_left, is_hasty) = (self.sealer.pause_left(), Since(self.sealer.is_hasty()));
        LeaderReply { answer, leader: self.leader(), pause_left, is_hasty, reading: Since(self.sealer.reading()) }
    }

    async fn grant(&self, operation: Operation, lifetime: Option<Lifetime>) -> Answer {
        let command = match operation {
            Operation::Proposal(proposal) => return self.sealer.submit(proposal, lifetime, Sender::AnyClient).await,
            Operation::Reissues(proposal) => return self.sealer.submit(proposal, lifetime, Sender::Cluster).await,
            Operation::Registration(registration) => return self.register(registration).await,
            Operation::RenewStamp(incarnation) => Command::RenewStamp(incarnation, self.host.random()),
            Operation::Renewal(pin, keep_alive) => Command::Renew(pin, keep_alive),
            Operation::Change(Change::TakeOver(it, _)) if !self.can_call(it.to).await => {
                return Answer::Changed(Err("the new node cannot be called".into()));
            }
            Operation::Change(change) => match self.silent_destination(&change).await {
                None => Command::Change(change),
                Some(reason) => return Answer::Changed(Err(reason)),
            },
        };
        self.commit(command).await
    }

    async fn commit(&self, command: Command) -> Answer {
        match self.consensus.propose(command).await {
            Ok(Applied::Answer(answer)) => answer,
            Err(ProposeError::NotLeader) => Answer::NotTaken,
            _ => Answer::Unknown,
        }
    }

    async fn follow(self: Arc<Self>, Follow { first, most }: Follow) -> Followed {
        self.ledger.wait_until(|progress| progress.sealed >= first).await;
        let mut epochs: Vec<_> = match self.ledger.state.lock().history(first) {
            Some(epochs) => epochs.take(most.min(MAX_EPOCHS_IN_A_REPLY) as usize).cloned().collect(),
            None => return Followed::BelowHorizon,
        };
        let mut weight = 0;
        let last = epochs.iter().position(|sealed| {
            weight += sealed.indexes.iter().map(|index| index.schema.weight()).sum::<usize>();
            weight > MAX_WEIGHT_OF_A_REPLY
        });
        epochs.truncate(last.map_or(usize::MAX, |last| last + 1));
        Followed::Epochs(epochs)
    }

    async fn report(self: Arc<Self>, report @ Report { from, roster, .. }: Report) -> Receipt {
        let state = self.ledger.state.lock();
        self.count(&state, &[report]);
        let superseded =
            state.incarnations.get(usize::from(from.node.0)).is_some_and(|&incarnation| incarnation > from.number);
        let ceiling = self.weigh_standstill(&state, &report);
        let registrations = standstill::registrations(&state.incarnations);
        Receipt { sealed: state.sealed, superseded, ceiling, registrations, roster: newer_roster(&state, roster) }
    }

    /// Gives the ceiling, if there is one. A report that was passed on may be too old to be evidence, and the roster of
    /// a member that is behind with the log may name the wrong witnesses.
    fn weigh_standstill(&self, state: &State, report: &Report) -> Option<Epoch> {
        self.incarnation.get().filter(|&&incarnation| state.has_registered(incarnation))?;
        let mut standstill = self.standstill.lock();
        standstill.record(report);
        let ceiling = standstill.ceiling(&state.roster, &state.incarnations)?;
        self.ledger.learn_ceiling(ceiling);
        // The proof may be older than an incarnation that this member has yet to hear of.
        state.has_registered(report.from).then_some(ceiling)
    }

    async fn check_in(self: Arc<Self>, CheckIn { node, roster }: CheckIn) -> (Epoch, Option<Arc<Roster>>) {
        self.failure_detector.hear(node);
        let state = self.ledger.state.lock();
        (state.sealed, newer_roster(&state, roster))
    }

    async fn detect_failures(self: Arc<Self>) {
        loop {
            tokio::time::sleep(failure_detector::TICK).await;
            let roster = self.ledger.state.lock().roster.clone();
            for (node, lost) in self.failure_detector.tick(&roster) {
                if self.leader() == Some(self.me) {
                    let name = &roster.member(node).name;
                    if lost {
                        tracing::warn!("{name} has fallen silent for too long");
                        emit(Event::NodeLost);
                    } else {
                        tracing::warn!("{name} is back");
                    }
                    let _ = self.consensus.propose(Command::Change(Change::Lost(node, lost))).await;
                }
            }
        }
    }

    /// Takes replicas' reports, and raises the watermark as far as they allow.
    fn count(&self, state: &State, reports: &[Report]) {
        let is_of_another_history = |&(epoch, theirs): &_| state.fingerprint(epoch).is_some_and(|ours| ours != theirs);
        if let Some((epoch, _)) = reports.iter().filter_map(|report| report.applied.0).find(is_of_another_history) {
            return self.ledger.learn_fork(epoch);
        }
        let mut quorum = self.quorum.lock();
        for &Report { set, from, durable, max_reported, .. } in reports {
            quorum.record_claim(set, max_reported);
            durable.inspect(|&durable| quorum.record(set, from, durable));
        }
        let progress @ Reached { seen_elsewhere, .. } = *self.ledger.progress.borrow();
        if let Some(seen) = quorum.take_proof(&state.roster).filter(|&seen| seen > seen_elsewhere) {
            self.ledger.learn_seen(seen);
        }
        if let Some(watermark) = quorum.watermark_above(progress.accounted_for(), &state.roster, &state.incarnations) {
            // Further on, a replica may have been handed over without this member's knowing.
            self.ledger.raise_quorum_epoch(watermark.min(Epoch(state.sealed.0 + MAX_QUORUM_LEAD)));
        }
    }

    async fn read_watermark(self: Arc<Self>, asked: ReadWatermark) -> Option<Watermark> {
        // A gateway writes the higher of two answers back, so that a majority holds whatever a client is shown.
        self.ledger.raise_watermark(asked.known);
        self.notice.ask_for(asked.notice.0);
        // A call waits for the member's tenure too, so that a gateway which lacks a majority has one as soon as the member serves.
        let holds = |tenure| self.consensus.tenures_while_holding(tenure).is_some();
        self.ledger.wait_until(|at| at.remembers_all() && at.watermark >= asked.wait_for && holds(at.tenure)).await?;
        // A member that cannot hear the leader falls behind with the log, and may still be all that makes a majority.
        let state = self.ledger.state.lock();
        let progress = *self.ledger.progress.borrow();
        let tenures = Since(self.tenures(progress.tenure).filter(|_| progress.remembers_all())?);
        let (catalog, omitted) = if state.catalog.version <= asked.catalog {
            Default::default()
        } else if asked.may_omit.0 {
            let (catalog, omitted) = self.abridger.lock().abridge(&state.catalog, asked.catalog);
            (Some(Arc::new(catalog)), Since(omitted))
        } else {
            (Some(state.catalog.clone()), Since::default())
        };
        let is_withheld = asked.may_withhold.0 && catalog.as_ref().is_some_and(|it| it.is_large());
        let (catalog, omitted) = if is_withheld { Default::default() } else { (catalog, omitted) };
        // A round that has chosen its epoch asks again if it lacks the catalog, and the watermark may have risen since.
        Some(Watermark {
            epoch: progress.watermark,
            announced: if asked.notice.0.is_zero() { Since::default() } else { Since(progress.announced) },
            sealed: state.sealed,
            time: state.time(),
            roster: newer_layout(&state, asked.roster),
            catalog,
            omitted,
            times_of_day: Since::default(),
            expired: Since::default(),
            tenures,
            withholds_catalog: Since(is_withheld),
        })
    }

    /// Until it has applied its own registration, a member may have only an old snapshot, with addresses that are long dead.
    async fn read_laid_out(self: Arc<Self>, ReadLaidOut(than): ReadLaidOut) -> Option<Arc<Roster>> {
        let state = self.ledger.state.lock();
        self.incarnation.get().filter(|&&incarnation| state.has_registered(incarnation))?;
        newer_layout(&state, than)
    }

    async fn read_indexes(self: Arc<Self>, ReadIndexes(ids): ReadIndexes) -> (u64, Vec<Arc<Index>>) {
        let catalog = self.ledger.state.lock().catalog.clone();
        (catalog.version, ids.into_iter().filter_map(|id| Some(catalog.entry(id)?.index.clone())).collect())
    }

    async fn read_attachment(
        self: Arc<Self>,
        ReadAttachment { pin, bytes, epoch }: ReadAttachment,
    ) -> Option<Option<Arc<str>>> {
        self.read_at(epoch, |state| state.attachment(pin).filter(|text| text.len() == bytes)).await
    }

    /// Looks at the state, unless the member does not get to an epoch soon.
    async fn read_at<T>(self: Arc<Self>, epoch: Epoch, look: impl FnOnce(&State) -> T) -> Option<T> {
        self.ledger.wait_until(|progress| progress.sealed >= epoch).await;
        let state = self.ledger.state.lock();
        (state.sealed >= epoch).then(|| look(&state))
    }

    async fn read_overview(self: Arc<Self>, ReadOverview(roster): ReadOverview) -> Overview {
        // Until this member knows its cluster, the asker may be of another.
        let roster = self.rpc.cluster().and_then(|_| newer_roster(&self.ledger.state.lock(), roster));
        Overview {
            progress: self.progress(),
            leading: self.leader() == Some(self.me),
            obstacle: self.obstacle(),
            vacant_seat: Since(if let Seating::Vacant(seat) = self.consensus.seating() { Some(seat) } else { None }),
            roster,
        }
    }
}

fn newer_layout(state: &State, than: u64) -> Option<Arc<Roster>> {
    newer_roster(state, than).filter(|roster| roster.layout.is_some())
}

fn newer_roster(state: &State, than: u64) -> Option<Arc<Roster>> {
    (state.roster.version > than).then(|| state.roster.clone())
}
