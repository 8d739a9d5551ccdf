//! Applies a bulk that is too large or too costly for one epoch as many requests, its *instalments*, so that other writes can
//! come between them.
//!
//! The instalments are a tree. The first is all of a small bulk, or the beginning of a large one, whose others follow it. The items
//! that any of them had no room for are its *rest*, which is cut into instalments that follow it in turn.
//!
//! 1. All items of one id share an instalment, or one that follows it. So the others commute, and many may be under way at once.
//! 2. What follows an instalment goes by the request's own bytes and by that instalment's results, which are kept under its key.
//!    So every copy of a request comes to the same [cut](mod@cut). Whatever else a gateway decides, it sends as a refusal, to be kept too.
//! 3. The first has the client's key, and none is sent until the one that it follows is decided. Otherwise a request that gets
//!    a 422 could have had an effect. The [keys] of the others name that decision, and their own items.
//! 4. A keyed bulk that is left unfinished has an unknown outcome. If its other items got a 429, their client would send them under
//!    a new key, while another copy of the bulk might still apply them.
//! 5. An instalment that brings a field is applied before the next is looked at, so the first document chooses the type.
//! 6. Only one at a time tries names that lead to no index which the bulk has reached. All other items are [aimed](aims) at theirs.
//!
//! `testing/spec/src/instalments.rs` has the model.

mod aims;
mod cut;
mod keys;
mod sending;

use crate::watermark::View;
use crate::write::line::behind_costly_writes;
use crate::write::retry_window::Keyed;
use crate::write::targets::check_limits;
use crate::write::{Part, memory_to_carry};
use crate::{Gateway, deadline, no_majority};
use aims::Aims;
use cut::{Instalment, cut, cut_at_version_10};
use epochal_compat::ClusterVersion;
use epochal_model::{Account, Epoch, Error, ErrorKind, IdempotencyKey, Write, WriteOutcome};
use epochal_platform::in_proportion_to;
use epochal_routes::ids;
use parking_lot::Mutex;
use sending::Turn;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

pub use cut::is_too_long_a_page;

/// A bulk that is larger is applied in instalments.
pub const MAX_BYTES_OF_ONE_EPOCH: usize = 10 << 20;

/// A `_bulk` request.
pub struct Bulk {
    /// Its items.
    pub writes: Vec<Write>,
    /// The length of each one's document in the request's body. Unlike a write's size, that is the same in every copy.
    pub sizes: Vec<u32>,
    /// Whether it is too large for one epoch.
    pub is_large: bool,
    /// Whether it is to have one epoch, though that has no room for some of its items.
    pub is_atomic: bool,
    /// Whether an item names a stored script.
    pub names_stored_script: bool,
}

/// What has become of a [`Bulk`].
pub struct BulkOutcome {
    /// By its items.
    pub outcomes: Vec<WriteOutcome>,
    /// False if it has had one epoch.
    pub is_in_instalments: bool,
}

/// How a large bulk is applied. That goes by the cluster version at its first copy, which its key tells every later one.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    /// In one epoch.
    Whole,
    /// In instalments that have no rest.
    OfVersion10,
    /// As a small one is too.
    Present,
}

/// A bulk on its way.
struct Run<'a> {
    gateway: &'a Gateway,
    account: &'a Account,
    bulk: &'a Bulk,
    form: Form,
    aims: Mutex<Aims>,
    /// The latest of each item.
    outcomes: Mutex<Vec<Option<WriteOutcome>>>,
    timeout: Duration,
    ends: Instant,
    time_left: TimeLeft<'a>,
}

/// It falls at once if the gateway is to stop.
type TimeLeft<'a> = &'a (dyn Fn() -> Duration + Sync);

impl Gateway {
    /// Like [`Gateway::write_for`], but in instalments if one epoch will not do. Without a key, the items that there was no time for
    /// fail for want of room. `time_for_instalments` is asked only if it comes to those, and tells how much longer they may take.
    pub async fn write_bulk(
        &self,
        account: &Account,
        bulk: Bulk,
        key: Option<IdempotencyKey>,
        timeout: Duration,
        time_for_instalments: impl Fn() -> Duration + Send + Sync,
    ) -> Result<BulkOutcome, Error> {
        let bytes = size_of_val(&bulk.writes[..]);
        let outcome = match bulk.is_large {
            true => Box::pin(self.write_large_bulk(account, &bulk, key, &time_for_instalments)).await,
            false => self.write_small_bulk(account, &bulk, key, timeout, &time_for_instalments).await,
        };
        in_proportion_to(bytes, || drop(bulk));
        outcome
    }

    async fn write_small_bulk(
        &self,
        account: &Account,
        bulk: &Bulk,
        key: Option<IdempotencyKey>,
        mut timeout: Duration,
        time_for_instalments: TimeLeft<'_>,
    ) -> Result<BulkOutcome, Error> {
        let (before, least_time) = (key.and_then(|_| self.0.watermarks.last_view()), timeout / 2);
        let may_go_on = || !bulk.is_atomic && self.0.coordinator.roster().cluster_version >= ClusterVersion::V11;
        let (began, outcomes) = loop {
            let began = Instant::now();
            let writes = in_proportion_to(size_of_val(&bulk.writes[..]), || bulk.writes.clone());
            match self.write_for(account, writes, key, timeout).await {
                // They have longer than the usual default, and so must it, or a client that sends several at once loses some.
                Err(error) if error == behind_costly_writes() && may_go_on() => {
                    timeout = Some(time_for_instalments()).filter(|&left| left > least_time).ok_or(error)?
                }
                outcomes => break (began, outcomes?),
            }
        };
        // With a key, an atomic one must still keep another copy from going on.
        if !outcomes.iter().any(super::had_no_room) || bulk.is_atomic && key.is_none() {
            return Ok(whole(outcomes));
        }
        let (epoch, took) = (outcomes[0].epoch, began.elapsed());
        let go_on = async {
            let run = Run::new(self, account, bulk, Form::Present, time_for_instalments(), time_for_instalments);
            match run.view_of(epoch).await {
                Ok(view) if view.catalog.cluster_version_at(epoch) >= ClusterVersion::V11 => {}
                Err(error) if key.is_some() => return Err(unfinished(error)),
                // An earlier copy's client may have been told to send the rest again.
                _ => return Ok(whole(outcomes)),
            }
            let rest = run.take_note(&Vec::from_iter(0..outcomes.len()), outcomes);
            let turns = run.turns_after(key, epoch, before.as_ref(), rest).await.map_err(unfinished)?;
            let outcomes = run.finish(turns, took, key.is_some()).await?;
            let is_in_instalments = outcomes.iter().any(|outcome| outcome.epoch != epoch);
            Ok(BulkOutcome { outcomes, is_in_instalments })
        };
        Box::pin(go_on).await
    }

    async fn write_large_bulk(
        &self,
        account: &Account,
        bulk: &Bulk,
        key: Option<IdempotencyKey>,
        time_left: TimeLeft<'_>,
    ) -> Result<BulkOutcome, Error> {
        let timeout = time_left();
        let ends = Instant::now() + timeout;
        let left = || ends.saturating_duration_since(Instant::now());
        let form = match self.is_at(ClusterVersion::V11, timeout).await? {
            true => Form::Present,
            false if self.is_at(ClusterVersion::V10, left()).await? => Form::OfVersion10,
            false => Form::Whole,
        };
        // The upgrade may be finished between two copies of a request, or while both run. Each takes the other's key for reused.
        let forms = [Form::Whole, Form::OfVersion10, Form::Present];
        let keys = forms.map(|form| key.map(|key| Keyed::begin(self, keys::of_first(key, form), left())));
        let run = |form| Run::new(self, account, bulk, form, left(), time_left);
        let reused = match run(form).apply(keys[form as usize].clone()).await {
            Err(error) if error.kind == ErrorKind::KeyReused => error,
            outcome => return outcome,
        };
        for (other, keyed) in forms.into_iter().zip(keys).filter(|(other, _)| *other != form) {
            let (run, Some(keyed)) = (run(other), keyed) else { break };
            match run.look_up(&keyed).await {
                Ok(applied @ Some(_)) => return run.apply(Some(Keyed { applied, ..keyed })).await,
                Err(error) if error.kind != ErrorKind::KeyReused => return Err(error),
                _ => {}
            }
        }
        Err(reused)
    }
}

impl<'a> Run<'a> {
    fn new(
        gateway: &'a Gateway,
        account: &'a Account,
        bulk: &'a Bulk,
        form: Form,
        timeout: Duration,
        time_left: TimeLeft<'a>,
    ) -> Run<'a> {
        let (aims, outcomes) = Default::default();
        Run { gateway, account, bulk, form, aims, outcomes, timeout, ends: Instant::now() + timeout, time_left }
    }

    fn left(&self) -> Duration {
        self.ends.saturating_duration_since(Instant::now()).min((self.time_left)())
    }

    /// One whose catalog has all that was decided up to an epoch which is visible.
    async fn view_of(&self, epoch: Epoch) -> Result<View, Error> {
        match self.gateway.0.watermarks.last_view() {
            Some(view) if view.epoch >= epoch => Ok(view),
            _ => self.fresh_view().await,
        }
    }

    async fn fresh_view(&self) -> Result<View, Error> {
        timeout_at(deadline(self.left()), self.gateway.0.watermarks.fresh()).await.map_err(|_| no_majority())?
    }

    /// Applies a large bulk.
    async fn apply(self, mut first: Option<Keyed>) -> Result<BulkOutcome, Error> {
        let Run { gateway, account, bulk: Bulk { writes, .. }, .. } = self;
        if self.form == Form::Whole {
            let writes = in_proportion_to(size_of_val(&writes[..]), || writes.clone());
            return gateway
                .try_until_decided(account, writes, first, self.left(), &mut false, Part::ALL)
                .await
                .map(whole);
        }
        let mut others = in_proportion_to(size_of_val(&writes[..]), || match self.form {
            Form::OfVersion10 => cut_at_version_10(writes),
            _ => self.cut(&Vec::from_iter(0..writes.len())),
        });
        let before = self.fresh_view().await?;
        if let Some(keyed) = first.as_mut().filter(|keyed| keyed.applied.is_none()) {
            keyed.applied = self.look_up(keyed).await?;
        }
        let is_retry = first.as_ref().is_some_and(|keyed| keyed.applied.is_some());
        if !is_retry {
            self.check(&others, &before)?;
        }
        let (key, began) = (first.as_ref().map(|keyed| keyed.key), Instant::now());
        let mut first = Turn::new(others.remove(0), first);
        let outcomes = self.send(&mut first, None).await?;
        let (epoch, took) = (outcomes.first().map_or(Epoch(0), |outcome| outcome.epoch), began.elapsed());
        let mut following = self.take_note(&first.instalment.positions, outcomes);
        following.append(&mut others);
        let turns = self.turns_after(key, epoch, Some(&before), following).await.map_err(unfinished)?;
        let may_be_cut_otherwise =
            self.form == Form::OfVersion10 && self.bulk.names_stored_script && before.catalog.scripts_changed.0 > epoch;
        if may_be_cut_otherwise && turns.iter().any(Turn::is_new) {
            return Err(ErrorKind::OutcomeUnknown.because(
                "some instalments of this bulk have been applied, and no retry can tell which, since it began at cluster version 10 \
                 and a stored script has changed; read what it was to change",
            ));
        }
        Ok(BulkOutcome { outcomes: self.finish(turns, took, key.is_some()).await?, is_in_instalments: true })
    }

    fn cut(&self, positions: &[usize]) -> Vec<Instalment> {
        let Bulk { writes, sizes, .. } = self.bulk;
        cut(positions.iter().map(|&at| (at, writes[at].id.as_deref(), sizes[at])))
    }

    /// Refuses what would be refused as a whole, while nothing of it has been applied.
    fn check(&self, instalments: &[Instalment], view: &View) -> Result<(), Error> {
        let (writes, copies) = (&self.bulk.writes, self.gateway.copies());
        let memory = |&at: &usize| memory_to_carry(&writes[at], copies);
        in_proportion_to(size_of_val(&writes[..]), || {
            let least_at_once = |instalment: &Instalment| match self.form {
                Form::Present => instalment.positions.iter().map(memory).max().unwrap_or(0),
                _ => instalment.positions.iter().map(memory).sum(),
            };
            self.account.part().charge(instalments.iter().map(least_at_once).max().unwrap_or(0))?;
            self.gateway.limits().map_or(Ok(()), |limits| check_limits(limits, writes, &view.catalog))
        })
    }

    /// Takes in the outcomes of an instalment's items, and gives the instalments of its rest.
    fn take_note(&self, positions: &[usize], outcomes: Vec<WriteOutcome>) -> Vec<Instalment> {
        let writes = &self.bulk.writes;
        in_proportion_to(size_of_val(&outcomes[..]), || {
            self.aims.lock().take_note(positions.iter().map(|&at| &writes[at]).zip(&outcomes));
            let rest = if self.form == Form::Present { cut::rest(positions, &outcomes) } else { Vec::new() };
            let mut all = self.outcomes.lock();
            all.resize(writes.len(), None);
            for (&at, outcome) in positions.iter().zip(outcomes).filter(|(_, outcome)| !sending::is_declined(outcome)) {
                all[at] = Some(outcome);
            }
            self.cut(&rest)
        })
    }

    /// Sends all that follows the first instalment, which has taken so long, and gives every item's outcome.
    async fn finish(&self, turns: Vec<Turn>, took: Duration, is_keyed: bool) -> Result<Vec<WriteOutcome>, Error> {
        let cause = match self.send_the_rest(turns, took, is_keyed).await {
            Err(error) if is_keyed => return Err(unfinished(error)),
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                let reason = format!("some instalments of this bulk have been applied, and of another: {error}");
                return Err(error.kind.because(reason));
            }
            ended => ended.err().map(|error| ErrorKind::NoRoom.because(error.reason)),
        };
        let outcomes = std::mem::take(&mut *self.outcomes.lock());
        let last = outcomes.iter().flatten().map(|outcome| outcome.epoch).max().unwrap_or_default();
        let seed = ids::seed(self.gateway.0.new_id());
        let complete = |((outcome, write), at): ((Option<WriteOutcome>, &Write), u32)| match outcome {
            Some(outcome) => outcome,
            None => WriteOutcome {
                id: write.id.clone().unwrap_or_else(|| ids::make_up(seed, at)),
                epoch: last,
                result: Err(cause.clone().expect("an item without an outcome has a cause")),
                aliased: None,
                shown: None,
            },
        };
        let writes = &self.bulk.writes;
        Ok(in_proportion_to(size_of_val(&writes[..]), || {
            outcomes.into_iter().zip(writes).zip(0..).map(complete).collect()
        }))
    }
}

fn whole(outcomes: Vec<WriteOutcome>) -> BulkOutcome {
    BulkOutcome { outcomes, is_in_instalments: false }
}

fn unfinished(cause: Error) -> Error {
    ErrorKind::OutcomeUnknown.because(format!(
        "some instalments of this bulk have been applied, and a retry with its Idempotency-Key goes on from there. \
         Of another: {cause}"
    ))
}
