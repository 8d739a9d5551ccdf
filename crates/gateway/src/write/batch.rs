//! The life of a batch of write requests: slice, stage, propose, wait for the watermark, answer.

use crate::admin::{not_sealed, outcome_unknown};
use crate::relay::{ReadAllResults, StageAll};
use crate::write::Request;
use crate::write::grants::{Load, rest_of};
use crate::write::growth::{TIME_FOR_A_TURN, footprint_of, too_many_conflicts};
use crate::write::no_room::Try;
use crate::write::retries::{Retry, Stop, outcomes};
use crate::write::staging::{Deferral, Lack, Uploads, send, stage_all};
use crate::write::teams::Shares;
use crate::{Shared, no_majority, proposal_deadline};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::{
    Decision, Grounds, Incarnation, Intent, Outcome, Proposal, ProposalId, RESULTS, Repeat, Roster, Sender, Share,
    Target, Unanswered, Verdict,
};
use epochal_model::cost::Grant;
use epochal_model::{
    Action, Epoch, Error, ErrorKind, IdempotencyKey, IndexId, LogTime, PartitionId, Partitioning, Provenance,
    ReplicaSet, Slot, Write,
};
use epochal_routes::messages::{
    Item, ItemResult, Keep, Kept, LARGE_SLICE_BYTES, ReadResults, Slice, SliceRequest, Stage, Unstage,
};
use epochal_routes::{Hedge, ids};
use futures::FutureExt;
use futures::future::{join, join_all};
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::identity,
    pin::pin,
    sync::Arc,
    time::Duration,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until, timeout_at};

/// How long a batch waits for a silent relay. Half of each is more than the usual wait, so few batches ping it.
const STAGING_TIMEOUT: Duration = Duration::from_millis(100);
const RESULTS_TIMEOUT: Duration = Duration::from_millis(200);
/// A slice may wait this long at a replica before it is let in, and must not come in after the word to drop it.
const UNSTAGE_AFTER: Duration = Duration::from_secs(1);
/// A costly request whose turn would leave it less than this is refused, rather than left with an unknown outcome.
const TIME_TO_APPLY: Duration = Duration::from_millis(500);
/// How long a request waits for the room that is kept for others, which is more than they take.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);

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
}

/// The batch cut up by partition, under one view of the indexes.
struct Sliced {
    /// An epoch that was confirmed before the batch had its id.
    after: Epoch,
    id: ProposalId,
    deadline: LogTime,
    partitions: Partitioning,
    slices: BTreeMap<PartitionId, Bytes>,
    shares: Vec<Share>,
    allowance: u64,
    targets: Vec<Target>,
    uploads: Uploads,
}

/// Why a batch has no epoch.
enum Unsealed {
    Failed(Error),
    /// Some of its requests are costly, may not fit or bring fields, and the others are not to wait with them.
    Mixed,
    /// What would be made of its one request does not fit on the disks.
    DisksFull(Lack),
    /// Its one request is a second try, which has to wait so long for what earlier ones have cost.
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
        BatchTask { gateway, requests, deadline, team: None, contestant: None, awaited: None, is_unaimed: false }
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
                let (epoch, to_seal) = (decision.epoch.0, began.elapsed().as_micros());
                // Dropping a request unanswered tells its client that the outcome is unknown.
                let _ = timeout_at(self.deadline, self.answer(sliced, decision)).await;
                tracing::trace!(target: "epochs", epoch, to_seal, took = began.elapsed().as_micros(), "answered");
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
            Try::Last => {
                "with the fields that it has gained, this document would hold up all other writes; shorten it, or \
                          send this with a [timeout] of a minute while nobody else writes"
                    .into()
            }
            _ => format!("this write is costly, and other writes have their turn for {} s more", wait.as_secs() + 1),
        });
        // A little may be left of the same lull, by the leader's clock or after a write that was still on its way.
        let has_missed_its_lull = has_waited && request.which_try == Try::Last && wait.as_secs() > 0;
        match gateway.refuse_unless_applied(refusal, request.keyed.as_ref(), deadline).await {
            Stop::Refused(_) if ends + wait < deadline && !has_missed_its_lull => {
                sleep_until(ends).await;
                self.requests.push(request);
                Some(self)
            }
            stop => {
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
            let staged = timeout_at(self.deadline, self.stage_in_turn(&sliced, &mut turn)).await;
            let (roster, stagers) = match staged.unwrap_or_else(|_| Err(not_sealed().into())) {
                Ok(staged) => staged,
                Err(why) => {
                    self.unstage(&sliced);
                    return Err(why);
                }
            };
            if let Some(departed) = departed.take().filter(|_| turn.is_some()) {
                self.gateway.queue.timing.observe(departed.elapsed());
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
                Ok(Verdict::Decided(decision)) => return Ok((sliced, decision)),
                Ok(Verdict::StagerRestarted) => self.reopen_claims(),
                Ok(Verdict::StagerMoved(roster)) => {
                    self.gateway.coordinator.learn_roster(Some(roster));
                    self.reopen_claims();
                }
                Err(Unanswered::NeverSealed) => {
                    self.unstage(&sliced);
                    return Err(not_sealed().into());
                }
                Err(Unanswered::PutOff(wait)) => {
                    self.unstage(&sliced);
                    return Err(Unsealed::PutOff(wait));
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
            let is_reissue = |request: &Request| request.writes.first().is_some_and(|it| it.action == Action::Reissue);
            let verdict = match self.requests.iter().all(is_reissue) {
                true => self.gateway.coordinator.propose_reissues(proposal, self.deadline).await?,
                false => self.gateway.coordinator.propose(proposal, self.deadline).await?,
            };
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

    /// Only for a batch of which no proposal can be sealed. Left to their deadline, the slices of those that time out in a flood
    /// would take all the room, and later batches would time out for want of it.
    fn unstage(&self, sliced: &Sliced) {
        self.gateway.host.spawn(self.unstaging(sliced)).detach();
    }

    /// For a batch that may yet be sealed. Log time stands still in an outage, so the slices of all retries would outlast it together.
    /// An id is decided only once, so if an empty proposal gets in under the batch's, the batch never will.
    fn call_off(&self, sliced: &Sliced) {
        // There can be thousands of those, and they take little room.
        if sliced.is_small() {
            return;
        }
        let (gateway, unstaging) = (self.gateway.clone(), self.unstaging(sliced));
        let empty = Proposal::new(sliced.id, sliced.deadline, Intent::Nothing);
        let call_off = async move {
            let verdict = loop {
                gateway.watermarks.confirm(gateway.watermarks.last_epoch().next()).await;
                if let Ok(verdict) = gateway.coordinator.propose(empty.clone(), Instant::now() + UNSTAGE_AFTER).await {
                    break verdict;
                }
                if gateway.watermarks.last_time() > empty.deadline {
                    return;
                }
            };
            if matches!(verdict, Verdict::Decided(Decision { outcome: Ok(Outcome::Done), .. })) {
                unstaging.await;
            }
        };
        self.gateway.host.spawn(call_off).detach();
    }

    fn unstaging(&self, sliced: &Sliced) -> impl Future<Output = ()> + use<> {
        let (gateway, batch, due) = (self.gateway.clone(), sliced.id, Instant::now() + UNSTAGE_AFTER);
        let sizes = Vec::from_iter(sliced.slices.iter().map(|(&partition, slice)| (partition, slice.len())));
        async move {
            sleep_until(due).await;
            let roster = gateway.coordinator.roster();
            for (partition, bytes) in sizes {
                for &node in roster.replicas(ReplicaSet::Partition(partition)) {
                    drop(send(&gateway.rpc, roster.peer(node), bytes, &Unstage { partition, batch }));
                }
            }
        }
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

    /// Only for a batch that is new or was turned away. A request whose key may have expired fails alone, and leaves it.
    async fn slice(&mut self) -> Result<Sliced, Unsealed> {
        let view =
            timeout_at(self.deadline, self.gateway.watermarks.good_enough()).await.map_err(|_| no_majority())??;
        let is_late =
            |request: &mut Request| request.keyed.as_ref().is_some_and(|it| !it.window.lasts(&self.gateway, view.time));
        if self.team.is_some() && self.requests.iter_mut().any(is_late) {
            return Err(Unsealed::Mixed);
        }
        for late in self.requests.extract_if(.., is_late) {
            let _ = late.reply.send(Err(super::retry_window::too_late()));
        }
        if self.requests.is_empty() {
            return Err(not_sealed().into());
        }
        let partitions = self.gateway.coordinator.roster().layout.as_ref().ok_or_else(no_majority)?.partitions();
        let mut slices = BTreeMap::<PartitionId, Slice>::new();
        let mut counts = BTreeMap::<(IndexId, PartitionId), u32>::new();
        let mut allowance = 0;
        for (request, number) in self.requests.iter().zip(0..) {
            let keep = request.key().map(|key| Keep { key: key.of_results(), id_seed: request.id_seed });
            let mut items = BTreeMap::<PartitionId, Vec<Item>>::new();
            for (write, position) in request.writes.iter().zip(0..) {
                let item = request.item(write, position);
                let partition = partitions.partition_of(Slot::of(&item.id));
                *counts.entry((item.index, partition)).or_default() += 1;
                items.entry(partition).or_default().push(item);
            }
            let grants = request.grants(&items, partitions, &self.gateway);
            for ((partition, items), grant) in items.into_iter().zip(grants) {
                let prepaid =
                    items.iter().filter_map(|item| Some(item.extras.as_ref()?.prepaid.0.as_ref()?.cost)).sum();
                let grant = rest_of(grant, prepaid);
                allowance += prepaid;
                allowance += grant.allowance + if request.targets.estimate.is_amplified() { grant.max_draw } else { 0 };
                // By this the leader knows a last try. One that its gateway has refused needs no lull.
                let needs_lull = request.which_try == Try::Last && !request.targets.refusals.contains_key(&0);
                allowance += grant.outgrown.0.filter(|_| needs_lull).unwrap_or(0);
                slices.entry(partition).or_default().requests.push(SliceRequest { number, keep, grant, items });
                if keep.is_some() {
                    *counts.entry((RESULTS, partition)).or_default() += 1;
                }
            }
        }
        let targets = self.requests.iter().flat_map(|request| request.targets.by_name.values());
        let targets: BTreeSet<&Target> = targets.map(|(target, _)| target).collect();
        Ok(Sliced {
            targets: targets.into_iter().cloned().collect(),
            id: self.gateway.new_id(),
            allowance,
            deadline: proposal_deadline(view.time),
            after: view.epoch,
            uploads: Uploads::default(),
            partitions,
            slices: slices.into_iter().map(|(partition, slice)| (partition, slice.encode())).collect(),
            shares: counts.into_iter().map(|((index, partition), writes)| Share { index, partition, writes }).collect(),
        })
    }

    /// Stages the batch, and sees to it that nobody waits with a costly request which a partition puts off.
    async fn stage_in_turn(
        &self,
        sliced: &Sliced,
        turn: &mut Option<OwnedSemaphorePermit>,
    ) -> Result<(u64, Vec<Incarnation>), Unsealed> {
        let (deferrals, mut deferred) = unbounded_channel();
        let mut staging = pin!(self.stage(sliced, &deferrals));
        let mut place = None;
        let began = Instant::now();
        let has_waited_for_disks = began + DISK_TIMEOUT.min(self.deadline.saturating_duration_since(began) / 3);
        loop {
            let deferral = tokio::select! {
                biased;
                staged = &mut staging => return Ok(staged),
                Some(deferral) = deferred.recv() => deferral,
            };
            drop(turn.take());
            match deferral {
                Deferral::DisksFull(_) if self.requests.len() > 1 => return Err(Unsealed::Mixed),
                Deferral::DisksFull(lack) if Instant::now() >= has_waited_for_disks => {
                    return Err(Unsealed::DisksFull(lack));
                }
                Deferral::DisksFull(_) => continue,
                _ => {}
            }
            let Deferral::Costly(partition, earliest) = deferral else {
                if self.requests.iter().all(|request| request.reply.is_closed()) {
                    return Err(not_sealed().into());
                }
                self.requests.iter().for_each(|request| request.claim.note_no_room());
                continue;
            };
            let (([request], _) | ([request, ..], Some(Shares::Document(_)))) = (&self.requests[..], self.team) else {
                return Err(Unsealed::Mixed);
            };
            let Some(earliest) = earliest else { continue };
            let is_too_late = earliest.max(Instant::now()) + TIME_TO_APPLY > self.deadline;
            if place.is_none() && !is_too_late {
                self.requests.iter().for_each(|request| request.claim.note_put_off());
                // Its staging rests meanwhile.
                let by = self.deadline - TIME_TO_APPLY;
                place = self.gateway.queue.lines.reach_front(&request.account, partition, by).await;
            }
            if place.is_none() || is_too_late {
                let reason = "this request is costly, and the replicas are still busy with earlier costly ones";
                return Err(ErrorKind::Overloaded.because(reason).into());
            }
        }
    }

    /// Has every slice synced by a majority of its partition, however long that takes, and says by which version
    /// of the roster and by whom.
    async fn stage(&self, sliced: &Sliced, deferrals: &UnboundedSender<Deferral>) -> (u64, Vec<Incarnation>) {
        let mut rosters = self.gateway.coordinator.rosters();
        loop {
            let roster = rosters.borrow().clone();
            tokio::select! {
                biased;
                stagers = self.stage_by(&roster, sliced, deferrals) => return (roster.version, stagers),
                _ = rosters.wait_for(|newer| newer.stagers_since > roster.version) => {}
            }
        }
    }

    async fn stage_by(
        &self,
        roster: &Roster,
        sliced: &Sliced,
        deferrals: &UnboundedSender<Deferral>,
    ) -> Vec<Incarnation> {
        let Shared { rpc, coordinator, relay, .. } = &*self.gateway;
        let stages = Vec::from_iter(sliced.slices.iter().map(|(&partition, slice)| Stage {
            partition,
            batch: sliced.id,
            deadline: sliced.deadline,
            slice: slice.clone(),
        }));
        let directly = stage_all(rpc, coordinator, roster, &stages, &sliced.uploads, deferrals);
        if !sliced.is_small() {
            return directly.await;
        }
        let request = || StageAll { roster: roster.version, stages: stages.clone() };
        relay.ask_or(request, identity, STAGING_TIMEOUT, directly).await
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
        };
        Proposal { needed_by, ..Proposal::new(sliced.id, sliced.deadline, Intent::Write(batch)) }
    }

    /// Waits for the batch's results, and hands each request its own. A retry gets those of its first attempt.
    async fn answer(self, sliced: Sliced, Decision { epoch, outcome }: Decision) -> Option<()> {
        let Ok(Outcome::Written(repeats)) = outcome else { return None };
        let gateway = &*self.gateway;
        let results = gateway.results(&sliced, epoch).await?;

        let mut by_request: Vec<Vec<ItemResult>> = vec![Vec::new(); self.requests.len()];
        for result in results {
            by_request.get_mut(result.request as usize)?.push(result);
        }
        let mut repeats: BTreeMap<u32, Repeat> = repeats.into_iter().collect();
        let partitions = sliced.partitions;
        let replies = self.requests.into_iter().zip(by_request).zip(0..).map(|((request, results), number)| {
            let repeat = repeats.remove(&number);
            async move {
                let (epoch, kept) = match repeat {
                    None => (epoch, Kept { id_seed: request.id_seed, results }),
                    Some(Repeat::Of(first, Since(application))) => {
                        let retry = Retry { key: request.key()?.of_application(application), first, retried: epoch };
                        (first, gateway.kept_results(retry, partitions).await?)
                    }
                    Some(Repeat::Refused(error)) => return request.reply.send(Err(error)).ok(),
                };
                request.reply.send(Ok(outcomes(request.writes, epoch, kept)?)).ok()
            }
        });
        join_all(replies.collect::<Vec<_>>()).await;
        Some(())
    }
}

impl Sliced {
    /// A larger batch fills its packets by itself, and would hold up the calls behind it on the way to a relay.
    fn is_small(&self) -> bool {
        self.slices.values().map(Bytes::len).sum::<usize>() < LARGE_SLICE_BYTES
    }
}

impl Shared {
    /// Waits until a batch's epoch is confirmed, and gives its results unless they have been collected.
    async fn results(&self, sliced: &Sliced, epoch: Epoch) -> Option<Vec<ItemResult>> {
        let batch = sliced.id;
        let directly = async {
            // Until then a partition may well be applying the epoch, and is not late.
            let confirmed = &self.watermarks.confirm(epoch).shared();
            let results = sliced.slices.keys().map(|&partition| async move {
                let request = ReadResults { partition, epoch, batch };
                let set = ReplicaSet::Partition(partition);
                self.routes.ask_when_due(set, &request, Hedge::Late, || confirmed.clone()).await
            });
            let (results, ()) = join(join_all(results.collect::<Vec<_>>()), confirmed.clone()).await;
            Some(results.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
        };
        if !sliced.is_small() {
            return directly.await;
        }
        let request = || ReadAllResults { epoch, batch, partitions: sliced.slices.keys().copied().collect() };
        self.relay.ask_or(request, Some, RESULTS_TIMEOUT, directly).await
    }
}

impl Request {
    /// Its sender, if it is one. A restore has the same grant, but only an operator can ask for that.
    fn second_try(&self) -> Option<Sender> {
        let write = self.writes.first().filter(|_| !self.which_try.is_first())?;
        match write.extras.as_ref().and_then(|extras| extras.provenance.0.as_ref()) {
            Some(Provenance::Backup) => None,
            _ if write.action == Action::Reissue => Some(Sender::Cluster),
            _ => Some(Sender::AnyClient),
        }
    }

    /// What it may spend at each of the partitions that get these items of it.
    fn grants(
        &self,
        items: &BTreeMap<PartitionId, Vec<Item>>,
        partitions: Partitioning,
        gateway: &Shared,
    ) -> Vec<Grant> {
        if let Some(grant) = self.which_try.grant(gateway.host.memory()) {
            return items.values().map(|items| if items[0].position == 0 { grant } else { Grant::default() }).collect();
        }
        let load = |items: &Vec<Item>| items.iter().map(|item| item.action.bytes()).fold(Load::default(), Load::and);
        gateway.grants(&Vec::from_iter(items.values().map(load)), self.targets.estimate, partitions)
    }

    fn key(&self) -> Option<IdempotencyKey> {
        self.keyed.as_ref().map(|keyed| keyed.key)
    }

    fn item(&self, write: &Write, position: u32) -> Item {
        let found = self.targets.by_name.get(&write.index);
        let aliased = found.and_then(|(_, aliased)| aliased.clone());
        let (index, action) = match self.targets.refusals.get(&position) {
            Some(error) => (RESULTS, Action::Refuse(error.clone())),
            None => (self.targets.by_name[&write.index].0.index, write.action.clone()),
        };
        let mut action = match action {
            // However its id should come to be taken, a write that named none replaces nothing.
            Action::Index(source) if write.id.is_none() => Action::Create(source),
            action => action,
        };
        if self.targets.never_noop.contains(&position) {
            super::sight::forbid_noop(&mut action);
        }
        let id = write.id.clone().unwrap_or_else(|| ids::make_up(self.id_seed, position));
        let mut extras = write.extras.clone();
        if let Some(routing) = found.and_then(|(target, _)| target.routing.0.as_deref()) {
            extras.get_or_insert_default().routing = Some(routing.into());
        }
        if let Some(unmappable) = self.targets.unmappable.get(&position) {
            extras.get_or_insert_default().unmappable = Since(Some(unmappable.clone()));
        }
        if self.targets.guarded.contains(&position) {
            extras.get_or_insert_default().is_guarded = Since(true);
        }
        if let Some(prepaid) = self.targets.prepaid.get(&position) {
            extras.get_or_insert_default().prepaid = Since(Some(prepaid.clone().into()));
        }
        Item { position, index, id, action, if_seq: write.if_seq, extras, aliased }
    }
}
