//! The life of a batch of write requests: [`slicing`], [`staging`], proposing and [`answering`].

mod answering;
mod slicing;
mod staging;

use crate::admin::{not_sealed, outcome_unknown};
use crate::write::growth::{TIME_FOR_A_TURN, footprint_of, too_many_conflicts};
use crate::write::no_room::{NEEDS_A_LULL, Try};
use crate::write::retries::Stop;
use crate::write::staging::Lack;
use crate::write::teams::Shares;
use crate::write::{Request, margin};
use crate::{Shared, proposal_deadline};
use epochal_compat::Since;
use epochal_coordinator::{
    Allowed, Decision, Grounds, Incarnation, Intent, Outcome, Proposal, Sender, Unanswered, Verdict,
};
use epochal_model::{Action, Error, ErrorKind, IdempotencyKey, Provenance};
use epochal_routes::ids;
use futures::future::join_all;
use slicing::Sliced;
use std::{sync::Arc, time::Duration};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until, timeout_at};

/// A slice may wait this long at a replica before it is let in, and must not come in after the word to drop it.
const UNSTAGE_AFTER: Duration = Duration::from_secs(1);
/// A costly request whose turn would leave it less than this is refused, rather than left with an unknown outcome.
const TIME_TO_APPLY: Duration = Duration::from_millis(500);

pub(crate) struct BatchTask {
    gateway: Arc<Shared>,
    requests: Vec<Request>,
    /// The latest of the requests' deadlines.
    deadline: Instant,
    /// Set if they are a [team](super::teams).
    team: Option<Shares>,
    /// What stands for a team at the leader.
    contestant: Option<u128>,
    /// The contestant for which the leader may be keeping a turn.
    awaited: Option<u128>,
    /// Set if they have joined or left a team since they were resolved.
    is_unaimed: bool,
    /// How long their last staging took.
    to_stage: Duration,
}

/// Why a batch has no epoch.
enum Unsealed {
    Failed(Error),
    /// Some of its requests are costly, may not fit or bring fields, and the others are not to wait with them.
    Mixed,
    /// What would be made of its one request does not fit on the disks.
    DisksFull(Lack),
    /// Its one request has to wait so long: a second try for what earlier ones have cost, or a bulk for a live reindex.
    PutOff(Duration),
}

impl From<Error> for Unsealed {
    fn from(error: Error) -> Unsealed {
        Unsealed::Failed(error)
    }
}

impl BatchTask {
    /// `turn` is given back as soon as the batch is sealed.
    pub async fn run(gateway: Arc<Shared>, requests: Vec<Request>, turn: Option<OwnedSemaphorePermit>) {
        BatchTask::new(gateway, requests).see_through(turn).await
    }

    pub(super) fn new(gateway: Arc<Shared>, requests: Vec<Request>) -> BatchTask {
        let deadline = requests.iter().map(|request| request.deadline).max().unwrap_or_else(Instant::now);
        let (team, contestant, awaited, is_unaimed, to_stage) = Default::default();
        BatchTask { gateway, requests, deadline, team, contestant, awaited, is_unaimed, to_stage }
    }

    pub(super) fn of_team(gateway: Arc<Shared>, members: Vec<Request>, shares: Shares) -> BatchTask {
        let (team, contestant) = (members.len() > 1).then(|| (shares, ids::seed(gateway.new_id()))).unzip();
        BatchTask { team, contestant, is_unaimed: true, ..BatchTask::new(gateway, members) }
    }

    pub(super) async fn see_through(mut self, turn: Option<OwnedSemaphorePermit>) {
        let began = Instant::now();
        let mut sealed = self.seal(turn).await;
        self.leave_contest();
        let mut has_waited = false;
        while let Err(Unsealed::PutOff(wait)) = sealed {
            let Some(waiter) = self.wait_out(wait, has_waited).await else { return };
            (self, has_waited) = (waiter, true);
            sealed = self.seal(None).await;
            self.leave_contest();
        }
        match sealed {
            Ok((sliced, decision)) => {
                let (gateway, epoch, decided) = (self.gateway.clone(), decision.epoch, Instant::now());
                let [to_stage, to_seal] = [self.to_stage, began.elapsed()].map(|it| it.as_micros());
                // Dropping a request unanswered tells its client that the outcome is unknown.
                let _ = timeout_at(self.deadline, self.answer(sliced, decision)).await;
                gateway.queue.margin.observe(epoch, decided.elapsed(), Instant::now());
                let took = began.elapsed().as_micros();
                tracing::trace!(target: "epochs", epoch = epoch.0, to_stage, to_seal, took, "answered");
            }
            Err(Unsealed::Failed(error)) => {
                self.requests.into_iter().for_each(|request| drop(request.reply.send(Err(error.clone()))))
            }
            Err(Unsealed::Mixed) => self.split(),
            Err(Unsealed::PutOff(_)) => unreachable!("it has been waited out"),
            Err(Unsealed::DisksFull(lack)) => {
                for Request { writes, keyed, deadline, reply, .. } in self.requests {
                    let _ = reply.send(self.gateway.refuse_for_disks(lack, writes, keyed.as_ref(), deadline).await);
                }
            }
        }
    }

    /// Tells the leader, by a batch without requests, that nobody need wait for this one any more.
    fn leave_contest(&mut self) {
        let Some(contestant) = self.awaited.take() else { return };
        let gateway = self.gateway.clone();
        let (contestant, roster) = (Since(Some(contestant)), gateway.coordinator.roster().version);
        let empty = Intent::Write(epochal_coordinator::Batch { contestant, roster, ..Default::default() });
        let proposal = Proposal::new(gateway.new_id(), proposal_deadline(gateway.watermarks.last_time()), empty);
        let tell = async move { _ = gateway.coordinator.propose(proposal, Instant::now() + TIME_FOR_A_TURN).await };
        self.gateway.host.spawn(tell).detach();
    }

    /// Answers a request that has been put off, unless it is new and can wait with half of its time. A last try waits only
    /// once, since a busy cluster may never have a lull.
    async fn wait_out(mut self, wait: Duration, has_waited: bool) -> Option<BatchTask> {
        let (gateway, deadline, ends) = (&self.gateway, self.deadline, Instant::now() + wait);
        let request = self.requests.pop().filter(|request| request.claim.reopen())?;
        request.claim.note_put_off();
        let refusal = ErrorKind::Overloaded.because(match request.which_try {
            Try::Last => NEEDS_A_LULL.into(),
            which if which.is_first() => "a reindex with a switch cannot keep up with the bulks to this index".into(),
            _ => format!("this write is costly, and other writes have their turn for {} s more", wait.as_secs() + 1),
        });
        // A little may be left of the same lull, by the leader's clock or after a write that was still on its way.
        let has_missed_its_lull = has_waited && request.which_try == Try::Last && wait.as_secs() > 0;
        // A bulk would be staged again each time, and would still be delayed once it was let in.
        let may_wait = !request.which_try.is_first() && ends + wait < deadline && !has_missed_its_lull;
        match gateway.refuse_unless_applied(refusal, request.keyed.as_ref(), deadline).await {
            Stop::Refused(_) if may_wait => {
                sleep_until(ends).await;
                self.requests.push(request);
                Some(self)
            }
            stop => {
                // Its client may well send it again at once.
                if request.which_try.is_first() && matches!(stop, Stop::Refused(_)) {
                    sleep_until(ends.min(Instant::now() + deadline.saturating_duration_since(Instant::now()) / 2))
                        .await;
                }
                let _ = request.reply.send(gateway.conclude(stop, request.writes, deadline).await);
                None
            }
        }
    }

    /// Goes on with each request as a batch of its own.
    fn split(mut self) {
        let requests = std::mem::take(&mut self.requests);
        self.send_alone(requests);
    }

    /// The same for some that have been taken out.
    fn send_alone(&self, requests: Vec<Request>) {
        for request in requests {
            let is_unaimed = self.team.is_some();
            let alone = BatchTask { is_unaimed, ..BatchTask::new(self.gateway.clone(), vec![request]) };
            self.gateway.host.spawn(alone.see_through(None)).detach();
        }
    }

    /// Stages and proposes the batch until the coordinator has put it in an epoch. It is sliced anew if the indexes or
    /// the partitions have changed, and staged anew if a replica that had a slice has restarted or moved.
    async fn seal(&mut self, mut turn: Option<OwnedSemaphorePermit>) -> Result<(Sliced, Decision), Unsealed> {
        let mut departed = turn.is_some().then(Instant::now);
        if std::mem::take(&mut self.is_unaimed) {
            Box::pin(self.resolve_again()).await;
        }
        let mut sliced = self.slice().await?;
        loop {
            let began = Instant::now();
            let staged = timeout_at(self.deadline, self.stage_in_turn(&sliced, &mut turn)).await;
            let (roster, stagers) = match staged.unwrap_or_else(|_| Err(not_sealed().into())) {
                Ok(staged) => staged,
                Err(why) => {
                    self.unstage(&sliced);
                    return Err(why);
                }
            };
            self.to_stage = began.elapsed();
            if let Some(departed) = departed.take().filter(|_| turn.is_some()) {
                self.gateway.queue.gathering_for(&self.requests[0]).timing.observe(departed.elapsed());
            }
            match self.propose(&sliced, roster, stagers).await {
                Ok(
                    verdict @ (Verdict::Decided(Decision {
                        outcome: Ok(Outcome::Outdated | Outcome::Overtaken(_)),
                        ..
                    })
                    | Verdict::Expired),
                ) => {
                    // This may take several more proposals, which other clients' writes must not wait for.
                    drop(turn.take());
                    self.bear(&verdict).await.inspect_err(|_| self.unstage(&sliced))?;
                    self.resolve_again().await;
                    let is_mixed = self.team.is_none() && self.requests.len() > 1;
                    if self.requests.is_empty() {
                        return Err(not_sealed().into());
                    } else if is_mixed && self.requests.iter().any(|it| it.targets.growth.is_some()) {
                        return Err(Unsealed::Mixed);
                    }
                    // A throttle may keep a large slice for the rest of its time without a word, which would pass for an outage.
                    if !sliced.is_small() && Instant::now() + UNSTAGE_AFTER + TIME_TO_APPLY > self.deadline {
                        self.requests.iter().for_each(|request| request.claim.note_no_room());
                    }
                    sliced = self.slice().await?;
                }
                // Only a coordinator that has lost its history gives such an epoch, which would pass for confirmed.
                Ok(Verdict::Decided(decision)) if decision.epoch <= sliced.after => {
                    return Err(outcome_unknown().into());
                }
                Ok(Verdict::Decided(Decision { outcome: Err(refusal), .. })) => {
                    self.unstage(&sliced);
                    return Err(refusal.into());
                }
                Ok(Verdict::Decided(decision)) => {
                    if turn.is_some() {
                        let timing = &self.gateway.queue.gathering_for(&self.requests[0]).timing;
                        timing.observe_seal(decision.epoch, Instant::now());
                    }
                    return Ok((sliced, decision));
                }
                Ok(Verdict::StagerRestarted) => self.reopen_claims(),
                Ok(Verdict::StagerMoved(roster)) => {
                    self.gateway.coordinator.learn_roster(Some(roster));
                    self.reopen_claims();
                }
                Err(Unanswered::NeverSealed) => {
                    self.unstage(&sliced);
                    return Err(self.gateway.explain_lateness(not_sealed()).into());
                }
                Err(Unanswered::PutOff(wait)) => {
                    self.unstage(&sliced);
                    if self.requests.len() == 1 {
                        return Err(Unsealed::PutOff(wait));
                    }
                    self.reopen_claims();
                    return Err(Unsealed::Mixed);
                }
                Err(Unanswered::Unknown) => {
                    self.call_off(&sliced);
                    return Err(outcome_unknown().into());
                }
            }
        }
    }

    /// For a batch that was turned away. Refuses the requests that give up, and fails unless the rest are to try again together.
    async fn bear(&mut self, verdict: &Verdict) -> Result<(), Unsealed> {
        let Verdict::Decided(Decision { outcome: Ok(outcome), .. }) = verdict else { return Ok(()) };
        match (outcome, self.team) {
            // Alone, they would rely on less.
            (Outcome::Overtaken(_), Some(Shares::Index(_))) if self.requests.iter().any(Request::is_losing) => {
                Err(Unsealed::Mixed)
            }
            (Outcome::Overtaken(_), _) => {
                for request in self.requests.extract_if(.., |request| request.gives_up()) {
                    let _ = request.reply.send(Err(too_many_conflicts()));
                }
                if self.requests.is_empty() { Err(not_sealed().into()) } else { Ok(()) }
            }
            // None has been withdrawn, so one may be a retry.
            (_, Some(_)) if self.requests.iter().all(|request| request.claim.reopen()) => {
                let retries = Box::pin(self.gateway.take_retries(&mut self.requests, self.deadline)).await;
                if retries.is_empty() {
                    return Err(Unsealed::Mixed);
                }
                self.send_alone(retries);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// One that is overtaken is proposed again for as long as its read set can be renewed.
    async fn propose(
        &mut self,
        sliced: &Sliced,
        roster: u64,
        stagers: Vec<Incarnation>,
    ) -> Result<Verdict, Unanswered> {
        loop {
            let proposal = self.proposal(sliced, roster, stagers.clone());
            self.awaited = self.contestant();
            let sender =
                if self.requests.iter().all(Request::is_the_clusters) { Sender::Cluster } else { Sender::AnyClient };
            let allowed = || {
                let margin = self.gateway.margin();
                let requests = Vec::from_iter(self.requests.iter().map(|request| request.seal_by(margin)));
                let seal_by = requests.iter().copied().max().unwrap_or(self.deadline);
                Allowed { seal_by, requests, deadline: self.deadline }
            };
            let verdict = self.gateway.coordinator.propose_for(sender, proposal, allowed).await?;
            let Verdict::Decided(Decision { epoch, outcome: Ok(Outcome::Overtaken(_)) }) = verdict else {
                self.awaited = None;
                return Ok(verdict);
            };
            self.reopen_claims();
            if !Box::pin(self.requests[0].renew_read_set(&self.gateway, epoch)).await {
                return Ok(verdict);
            }
        }
    }

    /// Only for a batch that was overtaken, or turned away for its stagers. No copy of that proposal was sealed, or its decision would
    /// have been the answer. None will be, as decisions, incarnations and rosters never go back. So its requests can be refused again.
    fn reopen_claims(&self) {
        self.requests.iter().for_each(|request| _ = request.claim.reopen());
    }

    /// Only for a batch that was turned away. A request that cannot be resolved fails alone, and leaves it.
    async fn resolve_again(&mut self) {
        while self.team.is_some() {
            let leavers = Box::pin(self.gateway.resolve_team(&mut self.requests)).await;
            if leavers.is_empty() {
                return;
            }
            self.send_alone(leavers);
        }
        let awaited = std::mem::take(&mut self.requests).into_iter().filter(|request| request.claim.reopen());
        let gateway = &self.gateway;
        let resolved = awaited.map(|request| async move {
            let Request { writes, keyed, limits, account, deadline, .. } = &request;
            let terms = request.terms_to_resolve_again();
            match gateway.resolve_conceding(writes, keyed.as_ref(), limits.as_ref(), account, terms, *deadline).await {
                Ok(targets) => Some(Request { targets, ..request }),
                Err(stop) => {
                    let shared = gateway.clone();
                    let conclude = async move {
                        let _ = request.reply.send(shared.conclude(stop, request.writes, request.deadline).await);
                    };
                    gateway.host.spawn(conclude).detach();
                    None
                }
            }
        });
        self.requests = join_all(resolved.collect::<Vec<_>>()).await.into_iter().flatten().collect();
    }

    fn contestant(&self) -> Option<u128> {
        self.contestant.or(self.requests[0].contestant())
    }

    fn proposal(&self, sliced: &Sliced, roster: u64, stagers: Vec<Incarnation>) -> Proposal {
        let numbered = || self.requests.iter().zip(0..);
        let withdrawn = Vec::from_iter(numbered().filter(|(request, _)| !request.claim.propose()).map(|(_, it)| it));
        let keyed = numbered().filter(|(_, number)| !withdrawn.contains(number));
        let keys = keyed.filter_map(|(request, number)| Some((number, request.key()?))).collect();
        let requests = self.requests.len() as u32;
        let shares = sliced.shares.clone();
        let grounds = self.requests.iter().filter_map(|request| request.targets.grounds.clone()).reduce(Grounds::and);
        let growth = self.requests[0].targets.growth.clone();
        let needed_by = Since(self.requests[0].limits.clone().filter(|_| growth.is_some()));
        let batch = epochal_coordinator::Batch {
            requests,
            targets: sliced.targets.clone(),
            shares,
            allowance: sliced.allowance,
            stagers,
            roster,
            keys,
            withdrawn,
            second_try: Since(self.requests[0].second_try()),
            grounds: Since(grounds),
            footprint: Since(Some(footprint_of(&self.requests))),
            contestant: Since(self.contestant()),
            growth: Since(growth),
            late: Since::default(),
        };
        Proposal { needed_by, ..Proposal::new(sliced.id, sliced.deadline, Intent::Write(batch)) }
    }
}

impl Request {
    pub(super) fn seal_by(&self, margin: Duration) -> Instant {
        self.deadline - margin::within(margin, self.timeout)
    }

    /// Its sender, if it is one. A restore has the same grant, but only an operator can ask for that.
    fn second_try(&self) -> Option<Sender> {
        let write = self.writes.first().filter(|_| !self.which_try.is_first())?;
        match write.extras.as_ref().and_then(|extras| extras.provenance.0.as_ref()) {
            Some(Provenance::Backup) => None,
            _ if write.action == Action::Reissue => Some(Sender::Cluster),
            _ => Some(Sender::AnyClient),
        }
    }

    /// Whether it is of reissues, a restore or a live reindex.
    pub(super) fn is_the_clusters(&self) -> bool {
        self.writes.first().is_some_and(|write| write.action == Action::Reissue || super::mirrors(write))
    }

    fn key(&self) -> Option<IdempotencyKey> {
        self.keyed.as_ref().map(|keyed| keyed.key)
    }
}
