//! The way of a write through a gateway.
//!
//! A request is admitted, given its indexes ([`targets`]), and queued. Queued requests are gathered into a [`batch`],
//! which shares one sync on each partition and one proposal among them. A large request is not queued, but *goes alone*,
//! as a batch of its own. A huge or costly one goes on in [`instalments`].

mod batch;
mod by_name;
mod claim;
mod dry_run;
mod gathering;
mod grants;
mod growth;
mod instalments;
mod line;
mod margin;
mod no_room;
mod present;
mod rehearsal;
mod retries;
pub mod retry_window;
mod sight;
mod space;
pub mod staging;
mod targets;
mod teams;
mod timing;
mod trial;

pub(crate) use gathering::start_forming_batches;
pub use instalments::{Bulk, BulkOutcome, MAX_BYTES_OF_ONE_EPOCH, is_too_long_a_page};
pub(crate) use targets::Stretch;

use crate::admin::outcome_unknown;
use crate::admission::Work;
use crate::tuning::batches::FULL_BATCH_BYTES;
use crate::write::batch::BatchTask;
use crate::write::claim::Claim;
use crate::write::gathering::Gathering;
use crate::write::grants::Unity;
use crate::write::line::{Line, Lines};
use crate::write::margin::Margin;
use crate::write::no_room::Try;
use crate::write::rehearsal::Terms;
use crate::write::retries::Stop;
use crate::write::retry_window::Keyed;
use crate::write::space::LastRefresh;
use crate::write::targets::Targets;
use crate::{Gateway, Shared, deadline, punctual};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{DocumentHash, Roster};
use epochal_model::cost::{self, Portion};
use epochal_model::{
    Account, Action, ApiKey, Error, ErrorKind, Expect, IdempotencyKey, IndexId, Provenance, Quota, Write, WriteOutcome,
};
use epochal_platform::in_proportion_to;
use epochal_routes::ids;
use epochal_routes::messages::LARGE_SLICE_BYTES;
use futures::FutureExt;
use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{pin::pin, time::Duration};
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, timeout_at};

const BYTES_FOR_EACH_WRITE: usize = 128;
/// A write as an item of a slice, and later its result as that is read, sorted and handed back.
const MEMORY_FOR_EACH_WRITE: usize = 512;
/// What a request that finds no room needs of its time: for its turn at the coordinator, and for its epoch.
const TIME_AFTER_NO_ROOM: Duration = Duration::from_secs(2);
/// A batch of a live reindex waits no longer for room, since its job can make some by slowing others' writes. Any debt
/// that a partition's throttle had to begin with is paid in 7 s. The rest is for staging on a slow machine: a batch that is given up
/// after the throttle has let it in leaves as great a debt for its next try.
pub const WAIT_OF_A_MIRROR: Duration = Duration::from_secs(12);

pub(crate) struct Queue {
    edits: Arc<Gathering>,
    bulks: Arc<Gathering>,
    unanswered_bytes: Arc<AtomicUsize>,
    /// Beyond this, more are refused. One request of any size is let in if it is alone.
    max_bytes: usize,
    lines: Lines,
    lanes: teams::Lanes,
    last_refresh: LastRefresh,
    margin: Margin,
}

/// One client's writes. They are applied in one epoch or not at all.
pub(crate) struct Request {
    pub writes: Vec<Write>,
    /// What the ids that the client left out are made from.
    pub id_seed: u128,
    pub targets: Targets,
    pub keyed: Option<Keyed>,
    /// Its API key, if that covers only some indexes.
    pub limits: Option<Arc<ApiKey>>,
    pub which_try: Try,
    pub unity: Unity,
    pub deadline: Instant,
    timeout: Duration,
    /// How often another write has changed a document by which it [brings a field](growth).
    conflicts: usize,
    /// Those documents, ascending.
    contested: Vec<DocumentHash>,
    /// After a later conflict it is refused, rather than left with an unknown outcome.
    contest_ends: Instant,
    pub claim: Arc<Claim>,
    pub reply: oneshot::Sender<Result<Vec<WriteOutcome>, Error>>,
    size: Admitted,
    pub account: Account,
}

/// What sets an instalment apart from a request that stands alone.
#[derive(Clone, Copy)]
struct Part<'a> {
    unity: Unity,
    /// It is notified once the writes are on their way, unless they bring a field.
    aimed: Option<&'a Notify>,
}

impl Part<'_> {
    const ALL: Part<'static> = Part { unity: Unity::Whole, aimed: None };
}

/// A request's part of the queue's `unanswered_bytes`, given back when this is dropped.
struct Admitted {
    bytes: usize,
    of: Arc<AtomicUsize>,
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.of.fetch_sub(self.bytes, SeqCst);
    }
}

/// What an alias with a routing does to the writes that name it.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct RoutedAlias {
    /// The name of its index.
    pub index: String,
    /// What it gives them.
    pub routing: String,
}

impl Gateway {
    /// Like [`Gateway::write_for`], on an account of its own.
    pub async fn write(
        &self,
        writes: Vec<Write>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<Vec<WriteOutcome>, Error> {
        self.write_for(&self.0.pool.open(), writes, key, timeout).await
    }

    /// The name and the number of the index that now takes the writes to a name. It is created if a write would do that,
    /// and one with this key has not been applied. An alias with a routing keeps its own name.
    pub async fn destination(
        &self,
        name: &str,
        expect: Expect,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<((String, IndexId), Option<RoutedAlias>), Error> {
        let deadline = deadline(timeout);
        let write = Write { index: name.into(), expect, id: None, action: Action::Delete, if_seq: None, extras: None };
        let keyed = key.map(|key| Keyed::begin(self, key, timeout));
        let terms = Terms { is_fresh: true, which_try: Try::First, id_seed: 0, conceded: &[], is_team: false };
        let mut targets =
            match self.0.resolve(&[write], keyed.as_ref(), self.limits(), &self.0.pool.open(), terms, deadline).await {
                Ok(targets) => targets,
                Err(Stop::Refused(error)) => return Err(error),
                Err(Stop::Applied(_)) => return Err(outcome_unknown()),
            };
        if let Some(refusal) = targets.refusals.remove(&0) {
            return Err(refusal);
        }
        let (target, aliased) = targets.by_name.remove(name).expect("a write that is not refused has a target");
        Ok(match (aliased, target.routing.0) {
            (Some(index), Some(routing)) => {
                ((target.name, target.index), Some(RoutedAlias { index, routing: routing.to_string() }))
            }
            (aliased, _) => ((aliased.unwrap_or(target.name), target.index), None),
        })
    }

    /// Applies writes in one epoch, and returns once they are durable and visible. All the memory that this takes is
    /// charged first, since a write cannot be refused once it is proposed.
    pub async fn write_for(
        &self,
        account: &Account,
        writes: Vec<Write>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let keyed = key.map(|key| Keyed::begin(self, key, timeout));
        self.try_until_decided(account, writes, keyed, timeout, &mut false, Part::ALL).await
    }

    /// The same for a job, which goes on with the items that have no room. It notes whether a try was decided. One may have been,
    /// though the second is refused.
    pub async fn write_noting(
        &self,
        account: &Account,
        writes: Vec<Write>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
        was_decided: &mut bool,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let keyed = key.map(|key| Keyed::begin(self, key, timeout));
        let is_at_11 = self.0.coordinator.roster().cluster_version >= ClusterVersion::V11;
        let part = Part { unity: if is_at_11 { Unity::Instalment } else { Unity::Whole }, aimed: None };
        self.try_until_decided(account, writes, keyed, timeout, was_decided, part).await
    }

    /// The same under a key whose window has begun.
    async fn try_until_decided(
        &self,
        account: &Account,
        writes: Vec<Write>,
        mut keyed: Option<Keyed>,
        timeout: Duration,
        was_decided: &mut bool,
        part: Part<'_>,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let (began, key) = (Instant::now(), keyed.as_ref().map(|it| it.key));
        let first = writes.first().cloned();
        let names = no_room::Names::of(&writes);
        let updates = self.limits().map(|_| sight::Updates::among(&writes));
        let mut outcomes = match keyed.as_mut().and_then(|it| it.applied.take()) {
            Some(retry) => Box::pin(self.0.conclude(Stop::Applied(*retry), writes, deadline(timeout))).await?,
            None => self.attempt(account, writes, keyed.clone(), Try::First, timeout, part).await?,
        };
        *was_decided = true;
        for number in 1..=IdempotencyKey::TRIES_TO_FORESEE {
            let Some(again) = first.as_ref().filter(|_| rehearsal::was_unforeseen(&outcomes)) else { break };
            // As below, the key has the failure for its result, which leads every retry to the next key.
            keyed = keyed.map(|it| Keyed { key: it.key.for_second_try(), ..it });
            let left = timeout.saturating_sub(began.elapsed());
            let which = Try::FirstAgain { may_repeat: number < IdempotencyKey::TRIES_TO_FORESEE };
            outcomes =
                Box::pin(self.attempt(account, vec![again.clone()], keyed.clone(), which, left, Part::ALL)).await?;
        }
        // The key keeps this result, so it must not be one that asks for a retry with the same key.
        if let ([WriteOutcome { result: Err(error), .. }], Some(_)) = (&mut outcomes[..], key)
            && error.kind == ErrorKind::Overtaken
        {
            error.kind = ErrorKind::Unforeseen;
        }
        no_room::withdraw_later_refusals(&names, &mut outcomes);
        let Some(first) = first else { return Ok(outcomes) };
        let second = Try::second_of(&first);
        let mut had_to_fit = false;
        // Its client would send the very same request again, and the reserve may never do for that.
        for which in [second, Try::Last] {
            // The key has the failure for its result. A retry finds that again, and so comes to the next key too.
            let (again, next_key) = match which {
                Try::Last if !second.may_have_lacked_a_lull(&outcomes, self.memory()) => {
                    let left = timeout.saturating_sub(began.elapsed());
                    let keyed = keyed.clone().zip(key).map(|(it, key)| Keyed { key: key.for_last_try(), ..it });
                    outcomes = Box::pin(self.forgo_last_try(account, &first, outcomes, keyed, left)).await?;
                    break;
                }
                Try::Last => (no_room::last_try(&first, &outcomes), key.map(IdempotencyKey::for_last_try)),
                _ => (no_room::second_try(&first, &outcomes), keyed.as_ref().map(|it| it.key.for_second_try())),
            };
            let Some(again) = again else { continue };
            let keyed = keyed.clone().zip(next_key).map(|(it, key)| Keyed { key, ..it });
            let mut later =
                self.attempt(account, again, keyed, which, timeout.saturating_sub(began.elapsed()), Part::ALL).await?;
            later.iter_mut().zip(outcomes).skip(1).for_each(|(refusal, earlier)| refusal.aliased = earlier.aliased);
            (outcomes, had_to_fit) = (later, true);
        }
        if let Some(updates) = updates {
            updates.censor(&mut outcomes, self.0.watermarks.last_view().map(|view| view.catalog).as_deref());
        }
        Ok(no_room::classify(outcomes, had_to_fit))
    }

    /// Writes one document of a backup, which may be too costly for a new one in this cluster.
    pub async fn restore(
        &self,
        account: &Account,
        mut write: Write,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<Vec<WriteOutcome>, Error> {
        write.extras.get_or_insert_default().provenance = Since(Some(Provenance::Backup));
        let keyed = key.map(|key| Keyed::begin(self, key, timeout));
        Ok(no_room::classify(self.attempt(account, vec![write], keyed, Try::Second, timeout, Part::ALL).await?, true))
    }

    /// Reissues documents. Some may be put off, but not the first that is too costly to share a request.
    pub(crate) async fn reissue(&self, writes: Vec<Write>, timeout: Duration) -> Result<Vec<WriteOutcome>, Error> {
        let mut outcomes = self.write(writes.clone(), None, timeout).await?;
        if let Some(costly) = outcomes.iter().position(had_no_room) {
            outcomes.extend(self.write(vec![writes[costly].clone()], None, timeout).await?);
        }
        Ok(outcomes)
    }

    async fn attempt(
        &self,
        account: &Account,
        mut writes: Vec<Write>,
        keyed: Option<Keyed>,
        which_try: Try,
        timeout: Duration,
        Part { unity, aimed }: Part<'_>,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let Shared { queue, .. } = &*self.0;
        let deadline = deadline(timeout);
        // Before anything is staged, as that takes space too.
        if let Err(refusal) = self.0.check_space(&writes, deadline).await {
            let stop = Box::pin(self.0.refuse_unless_applied(refusal, keyed.as_ref(), deadline)).await;
            return Box::pin(self.0.conclude(stop, writes, deadline)).await;
        }
        let size = queue.admit(writes.iter().map(size).sum())?;
        // Its batch may go on after the client has been answered.
        let account = account.part();
        let memory = writes.iter().map(|write| memory_to_carry(write, self.copies())).sum();
        let window = if !which_try.is_first() {
            let line = match which_try {
                Try::Last => Line::ToALull,
                _ if writes[0].action == Action::Reissue => Line::ToReissue,
                _ => Line::ToFit,
            };
            Some(queue.enter(line, size.bytes, timeout).await?)
        } else if self.0.goes_alone(writes.len(), size.bytes) {
            Some(queue.enter(Line::Large(Quota::Window.of(self.memory())), size.bytes, timeout).await?)
        } else {
            None
        };
        account.charge(memory)?;
        let mut ticket = self.0.admission.enter(Work::Write)?;
        let id_seed = ids::seed(self.0.new_id());
        let terms = Terms { is_fresh: false, which_try, id_seed, conceded: &[], is_team: false };
        let targets = match self.0.resolve(&writes, keyed.as_ref(), self.limits(), &account, terms, deadline).await {
            Ok(targets) => targets,
            Err(stop) => return Box::pin(self.0.conclude(stop, writes, deadline)).await,
        };
        let charge = |bytes| account.charge((1 + self.copies()) * bytes);
        charge(by_name::added_bytes(&writes, &targets))?;
        self.0.file_vectors(&mut writes, &targets.by_name, &charge, deadline).await;
        let mut turn = None;
        if targets.estimate.is_amplified() && which_try.is_first() {
            // Those that wait here are no sign of an overload.
            drop(ticket);
            turn = Some(
                queue.enter(Line::Amplified, size.bytes, deadline.saturating_duration_since(Instant::now())).await?,
            );
            ticket = self.0.admission.enter(Work::Write)?;
        }
        aimed.filter(|_| targets.growth.is_none() && !targets.puts_off_any()).inspect(|it| it.notify_one());
        // The leader may be holding back the queue's batches until this one has been applied.
        let mirrors = writes.first().is_some_and(mirrors);
        let claim = Arc::new(Claim::default());
        let (reply, replied) = oneshot::channel();
        let request = Request {
            writes,
            id_seed,
            targets,
            keyed,
            limits: self.limits().cloned(),
            which_try,
            unity,
            deadline,
            timeout,
            conflicts: 0,
            contested: Vec::new(),
            contest_ends: deadline - growth::TIME_FOR_A_TURN.min(timeout * 3 / 4),
            claim: claim.clone(),
            reply,
            size,
            account,
        };
        let goes_alone = window.is_some() || turn.is_some() || mirrors;
        if let Some(lane) = request.lane(&queue.lanes).filter(|_| !goes_alone) {
            teams::join(&self.0, lane, request);
        } else if goes_alone || request.targets.growth.is_some() {
            // Slicing it, sending it and sorting its results are each like scanning half of it.
            let work = request.size.bytes / 2;
            let mut batch = Box::pin(BatchTask::run(self.0.clone(), vec![request], None));
            let batch = poll_fn(move |cx| in_proportion_to(work, || batch.poll_unpin(cx)));
            self.0.host.spawn(batch.map(|()| drop((window, turn)))).detach();
        } else {
            // The leader paces bulks, and edits must not wait behind those.
            if request.is_an_edit() && !request.is_the_clusters() {
                let turn = timeout_at(request.seal_by(self.0.margin()), ticket.take_turn()).await;
                turn.map_err(|_| self.0.explain_lateness(outage(timeout)))??;
            }
            queue.gathering_for(&request).add(request);
        }
        let mut waits_for_room_until = deadline - TIME_AFTER_NO_ROOM.min(timeout / 2);
        if mirrors {
            waits_for_room_until = waits_for_room_until.min(Instant::now() + WAIT_OF_A_MIRROR);
        }
        let mut ticket = Some(ticket);
        let replied = async {
            tokio::select! {
                biased;
                replied = replied => replied,
                () = claim.withdraw_for_want_of_room(waits_for_room_until) => {
                    Ok(Err(ErrorKind::Overloaded.because("the replicas are being sent more than their memory allows")))
                }
                // Many that wait for their turn would pass for an overload, in which everybody's requests are refused.
                never = claim.until_put_off().map(|()| ticket = None).then(|()| pending()) => never,
            }
        };
        let answer = {
            let mut replied = pin!(replied);
            match punctual::by(deadline, replied.as_mut()).await {
                // It has given up early. Its client must not send another write while this one can still be sealed.
                None if !claim.withdraw() => {
                    timeout_at(deadline - margin::within(Duration::ZERO, timeout), replied).await.ok()
                }
                answer => answer,
            }
        };
        if let (Some(Ok(Ok(_))), Some(ticket)) = (&answer, ticket) {
            ticket.finish();
        }
        match answer {
            Some(Ok(outcomes)) => outcomes,
            _ if claim.withdraw() => Err(self.0.explain_lateness(outage(timeout))),
            _ => Err(outcome_unknown()),
        }
    }
}

impl Shared {
    /// Why a write was not sealed in time, if a better reason is known than an outage.
    fn explain_lateness(&self, outage: Error) -> Error {
        // Partitions stage nothing that their disks have no room for.
        self.refusal_by(Roster::write_block).or_else(|| self.admission.overload_of_writes()).unwrap_or(outage)
    }

    /// See [`margin`].
    fn margin(&self) -> Duration {
        self.admission.margin(self.queue.margin.present(Instant::now()))
    }

    fn goes_alone(&self, writes: usize, bytes: usize) -> bool {
        let partitions = self.coordinator.roster().layout.as_ref().map_or(1, |layout| layout.partitions().count.into());
        would_hold_up_a_batch(writes, bytes, partitions)
    }
}

/// Whether a request would delay the others of a batch: it fills one by itself, its slices are so large that the
/// partitions may make them wait, or it is so heavy that the coordinator may.
fn would_hold_up_a_batch(writes: usize, bytes: usize, partitions: usize) -> bool {
    bytes >= FULL_BATCH_BYTES.min(LARGE_SLICE_BYTES * writes.clamp(1, partitions))
        || cost::may_be_heavy(portion_of(writes, bytes), partitions)
}

/// All of a request, given its [`size`].
fn portion_of(writes: usize, bytes: usize) -> Portion {
    Portion { items: writes, bytes: bytes.saturating_sub(BYTES_FOR_EACH_WRITE * writes) }
}

impl Queue {
    pub fn new(memory: usize) -> Queue {
        Queue {
            edits: Arc::default(),
            bulks: Arc::default(),
            unanswered_bytes: Default::default(),
            max_bytes: Quota::Bodies.of(memory),
            lines: Lines::default(),
            lanes: Default::default(),
            last_refresh: LastRefresh::default(),
            margin: Margin::default(),
        }
    }

    /// The size of all writes that have no answer yet.
    pub fn unanswered_bytes(&self) -> usize {
        self.unanswered_bytes.load(SeqCst)
    }

    fn admit(&self, bytes: usize) -> Result<Admitted, Error> {
        let before = self.unanswered_bytes.fetch_add(bytes, SeqCst);
        let admitted = Admitted { bytes, of: self.unanswered_bytes.clone() };
        if before > 0 && before + bytes > self.max_bytes {
            return Err(ErrorKind::Overloaded.because(format!("{before} bytes of writes are waiting at this gateway")));
        }
        Ok(admitted)
    }

    /// Waits for at most half of the request's time, so that it is refused rather than left with an unknown outcome.
    async fn enter(&self, line: Line, bytes: usize, time: Duration) -> Result<OwnedSemaphorePermit, Error> {
        let front = self.lines.enter(line, bytes, deadline(time / 2)).await;
        front.ok_or_else(|| self.lines.refusal(line))
    }
}

fn outage(timeout: Duration) -> Error {
    ErrorKind::Unavailable
        .because(format!("not applied: no majority of the coordinator or of a partition answered within {timeout:?}"))
}

fn mirrors(write: &Write) -> bool {
    write.extras.as_ref().is_some_and(|extras| extras.mirrors.0)
}

fn had_no_room(outcome: &WriteOutcome) -> bool {
    outcome.result.as_ref().is_err_and(|error| error.kind == ErrorKind::NoRoom)
}

fn size(write: &Write) -> usize {
    BYTES_FOR_EACH_WRITE + write.action.bytes()
}

/// A write is copied into its slice, and the slice into a frame for each replica.
fn memory_to_carry(write: &Write, copies: usize) -> usize {
    MEMORY_FOR_EACH_WRITE + (1 + copies) * (write.action.bytes() + write.option_bytes())
}

#[test]
fn a_request_goes_alone_if_its_slices_would_be_paced_as_large() {
    let goes_alone = |writes, slices| would_hold_up_a_batch(writes, slices * LARGE_SLICE_BYTES, 4);
    assert!(goes_alone(1, 1) && goes_alone(500, 4));
    assert!(!goes_alone(1, 0) && !goes_alone(500, 3));
    assert!(goes_alone(1000, 2), "it is heavy");
}
