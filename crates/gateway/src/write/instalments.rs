//! Applies a bulk that is too large for one epoch as many requests, its *instalments*, so that other writes can come between them.
//!
//! 1. All items of one id share an instalment. So instalments commute, and many may be under way at once.
//! 2. The cut goes by the request alone, so every gateway cuts a retry alike.
//! 3. The first instalment has the client's key, and the others wait until it is decided. Otherwise a request that gets a 422 could
//!    have had an effect. Their keys are made from its key and its epoch, so they are as good as new once its key is.
//! 4. A keyed bulk that is left unfinished has an unknown outcome. If its other items got a 429, their client would send them under
//!    a new key, while another copy of the bulk might still apply them.
//! 5. An instalment that brings a field is applied before the next is looked at, so the first document chooses the type.
//! 6. None creates an index that an earlier one has written to. That has been deleted since, and would come back with a part of the bulk.

use crate::write::retries::{Retry, Stop};
use crate::write::retry_window::{Keyed, RetryWindow};
use crate::write::targets::check_limits;
use crate::write::{memory_to_carry, size};
use crate::{Gateway, deadline, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Intent, RETRY_TIME};
use epochal_model::{Account, Epoch, Error, ErrorKind, Expect, IdempotencyKey, Quota, Write, WriteOutcome};
use epochal_platform::{Backoff, in_proportion_to};
use epochal_routes::ids;
use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

/// An instalment takes no further id once it has this many items, or this many bytes. Like all of [`cut`], they are part of the
/// protocol: another cut takes a new cluster version, and other keys.
const ITEMS: usize = 1000;
const BYTES: usize = 1 << 20;
/// More would pass for an overload of the gateway.
const MAX_UNDER_WAY: usize = 32;
/// So many more may be under way for each that has been applied. A slow cluster is then not sent more than it has time for.
const OPENING: usize = 4;
/// None is sent with less time left than so many times what it is likely to take, as it would be left with an unknown outcome.
const MARGIN: u32 = 3;
const LOOKUPS_AT_ONCE: usize = 256;
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// What has become of a bulk that may be too large for one epoch.
pub struct LargeBulk {
    /// By its items.
    pub outcomes: Vec<WriteOutcome>,
    /// False if it has had one epoch all the same, as before cluster version 10.
    pub is_in_instalments: bool,
}

#[derive(Default)]
struct Instalment {
    /// Of its items in the bulk, ascending.
    positions: Vec<usize>,
    bytes: usize,
}

/// A bulk on its way.
struct Bulk<'a> {
    gateway: &'a Gateway,
    account: &'a Account,
    writes: &'a [Write],
    instalments: Vec<Instalment>,
    /// The names that instalments are known to have written to.
    written_to: Mutex<BTreeSet<&'a str>>,
    timeout: Duration,
    ends: Instant,
}

/// What the instalments of a bulk have taken. An instalment's *place* is one more than those under way when it is sent.
struct Times {
    quickest: Duration,
    /// What the last took for each place.
    by_place: Duration,
}

impl Times {
    fn observe(&mut self, took: Duration, place: u32) {
        *self = Times { quickest: self.quickest.min(took), by_place: took / place };
    }

    /// How much of the timeout must be left for one more to be sent.
    fn needed(&self, place: u32, timeout: Duration, is_keyed: bool) -> Duration {
        let needed = MARGIN * self.quickest.max(place * self.by_place);
        match (is_keyed, place) {
            // A retry finds out what became of it, so there is little to lose.
            (true, _) => needed.min(timeout / 4),
            // The last may have met an outage that is over.
            (false, 1) => needed.min(timeout / 2),
            (false, _) => needed,
        }
    }
}

/// What came of the instalments that have ended, by their numbers.
type Results = Vec<Option<Result<Vec<WriteOutcome>, Error>>>;

impl Gateway {
    /// Like [`Gateway::write_for`], but in instalments. Without a key, the items that there was no time for fail for want of room.
    pub async fn write_large_bulk(
        &self,
        account: &Account,
        writes: Vec<Write>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<LargeBulk, Error> {
        let ends = Instant::now() + timeout;
        let left = || ends.saturating_duration_since(Instant::now());
        // The upgrade may be finished between two copies of a request, or while both run. Each takes the other's key for reused.
        let is_reused = |error: &Error| error.kind == ErrorKind::KeyReused;
        let whole = |outcomes| LargeBulk { outcomes, is_in_instalments: false };
        if !self.is_at(ClusterVersion::V10, timeout).await? {
            match self.write_for(account, writes.clone(), key, left()).await {
                Err(error) if is_reused(&error) && self.is_at(ClusterVersion::V10, left()).await? => {}
                outcomes => return outcomes.map(whole),
            }
        }
        let instalments = in_proportion_to(size_of_val(&writes[..]), || cut(&writes));
        let keyed = key.map(|key| Keyed::begin(self, key, left()));
        let written_to = Mutex::default();
        let bulk = Bulk { gateway: self, account, writes: &writes, instalments, written_to, timeout, ends };
        let first = key.map(|key| Keyed::begin(self, IdempotencyKey { body: !key.body, ..key }, left()));
        match (bulk.apply(first).await, keyed) {
            (Err(error), Some(keyed)) if is_reused(&error) => {
                let applied = Some(bulk.look_up(&keyed).await?.ok_or(error)?);
                let keyed = Some(Keyed { applied, ..keyed });
                self.try_until_decided(account, writes, keyed, left(), &mut false, None).await.map(whole)
            }
            (outcomes, _) => {
                in_proportion_to(size_of_val(&writes[..]), || drop(writes));
                Ok(LargeBulk { outcomes: outcomes?, is_in_instalments: true })
            }
        }
    }
}

/// An id counts as the same in every index, since two names may lead to one.
fn cut(writes: &[Write]) -> Vec<Instalment> {
    let mut instalments = vec![Instalment::default()];
    let mut homes = HashMap::with_capacity(writes.len());
    for (position, write) in writes.iter().enumerate() {
        let last = instalments.len() - 1;
        let open = last + usize::from(instalments[last].positions.len() >= ITEMS || instalments[last].bytes >= BYTES);
        let home = write.id.as_deref().map_or(open, |id| *homes.entry(id).or_insert(open));
        instalments.resize_with(instalments.len().max(home + 1), Instalment::default);
        instalments[home].positions.push(position);
        instalments[home].bytes += size(write);
    }
    // A small last one would pass for an edit, for which the leader slows every load.
    if let [.., before, last] = &mut instalments[..]
        && last.positions.len() < ITEMS / 4
        && last.bytes < BYTES / 4
    {
        before.positions.append(&mut last.positions);
        before.positions.sort_unstable();
        before.bytes += last.bytes;
        instalments.pop();
    }
    instalments
}

impl Bulk<'_> {
    fn left(&self) -> Duration {
        self.ends.saturating_duration_since(Instant::now())
    }

    async fn apply(&self, mut first: Option<Keyed>) -> Result<Vec<WriteOutcome>, Error> {
        let now = self.gateway.0.log_time(deadline(self.left())).await?;
        if let Some(keyed) = &mut first {
            keyed.applied = self.look_up(keyed).await?;
        }
        let is_retry = first.as_ref().is_some_and(|keyed| keyed.applied.is_some());
        if !is_retry {
            self.check().await?;
        }
        let began = Instant::now();
        let outcomes = self.send(0, first.clone(), &Notify::new(), false).await?;
        let (epoch, took) = (outcomes.first().map_or(Epoch(0), |outcome| outcome.epoch), began.elapsed());

        // A key that nobody has used by now is remembered for long enough, if another copy of the bulk should use it.
        let unused = |key| Keyed { key, window: RetryWindow::until(key, now + RETRY_TIME), applied: None };
        let keys = (1..self.instalments.len()).map(|number| {
            async move |first: &Keyed| {
                let keyed =
                    Keyed { key: key_of(first.key, epoch, number), applied: None, window: first.window.clone() };
                let applied = if is_retry { self.look_up(&keyed).await? } else { None };
                Ok::<_, Error>(Some(if applied.is_some() { Keyed { applied, ..keyed } } else { unused(keyed.key) }))
            }
        });
        let keys: Vec<_> = match &first {
            Some(first) => {
                let keys = Vec::from_iter(keys.map(|make| Box::pin(async move { make(first).await })));
                stream::iter(keys).buffered(LOOKUPS_AT_ONCE).try_collect().await.map_err(unfinished)?
            }
            None => vec![None; keys.len()],
        };
        let mut results = vec![Some(Ok(outcomes))];
        results.resize(self.instalments.len(), None);
        self.send_the_rest(keys, took, &mut results).await;
        in_proportion_to(size_of_val(self.writes), || self.assemble(results, first.is_some()))
    }

    /// Refuses what would be refused as a whole, while nothing of it has been applied.
    async fn check(&self) -> Result<(), Error> {
        let Bulk { gateway, writes, .. } = *self;
        let copies = gateway.copies();
        let memory = |it: &Instalment| it.positions.iter().map(|&at| memory_to_carry(&writes[at], copies)).sum();
        let largest = self.instalments.iter().max_by_key(|instalment| instalment.bytes);
        self.account.part().charge(largest.map_or(0, memory))?;
        let Some(limits) = gateway.limits() else { return Ok(()) };
        let view =
            timeout_at(deadline(self.left()), gateway.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        in_proportion_to(size_of_val(writes), || check_limits(limits, writes, &view.catalog))
    }

    /// Where a key has its result, if it has one.
    async fn look_up(&self, keyed: &Keyed) -> Result<Option<Box<Retry>>, Error> {
        match self.gateway.0.prepare(Intent::Nothing, Some(keyed), None, deadline(self.left())).await {
            Ok(()) => Ok(None),
            Err(Stop::Applied(retry)) => Ok(Some(retry.into())),
            Err(Stop::Refused(Error { kind: ErrorKind::OutcomeUnknown, .. })) => Err(no_majority()),
            Err(Stop::Refused(error)) => Err(error),
        }
    }

    /// Stops once one has failed, or time is short. `took` is what the first did.
    async fn send_the_rest(&self, keys: Vec<Option<Keyed>>, took: Duration, results: &mut Results) {
        let mut times = Times { quickest: took, by_place: took };
        let is_keyed = keys.iter().any(Option::is_some);
        let window = Quota::Window.of(self.gateway.memory());
        // The results of earlier copies come first, and tell which indexes there have been.
        let is_new = |keyed: &Option<Keyed>| keyed.as_ref().is_none_or(|it| it.applied.is_none());
        let (new, old): (Vec<_>, Vec<_>) = (1..).zip(keys).partition(|(_, keyed)| is_new(keyed));
        let (recalled, mut unsent) = (1 + old.len(), old.into_iter().chain(new).peekable());
        let mut under_way = FuturesUnordered::new();
        let (mut bytes, mut applied, mut has_failed) = (0, 1, false);
        // The last that was sent, until it is known to bring no field.
        let mut awaited: Option<(usize, Arc<Notify>)> = None;
        loop {
            let has_room = bytes < window && under_way.len() < MAX_UNDER_WAY.min(OPENING * applied);
            let place = 1 + under_way.len() as u32;
            let has_time = self.left() > times.needed(place, self.timeout, is_keyed);
            let may_send = awaited.is_none() && has_room && has_time && !has_failed;
            if let Some((number, keyed)) =
                unsent.next_if(|(_, keyed)| may_send && (applied >= recalled || !is_new(keyed)))
            {
                let aimed = Arc::new(Notify::new());
                awaited = is_new(&keyed).then(|| (number, aimed.clone()));
                bytes += self.instalments[number].bytes;
                let began = Instant::now();
                under_way.push(async move {
                    (number, place, self.send(number, keyed, &aimed, true).await, began.elapsed())
                });
                continue;
            }
            let aimed = awaited.as_ref().map(|(_, aimed)| aimed.clone());
            tokio::select! {
                biased;
                Some((number, place, result, time)) = under_way.next() => {
                    awaited.take_if(|(last, _)| *last == number);
                    (bytes, applied) = (bytes - self.instalments[number].bytes, applied + 1);
                    times.observe(time, place);
                    has_failed |= result.is_err();
                    results[number] = Some(result);
                }
                Some(()) = async { aimed?.notified().await; Some(()) } => awaited = None,
                else => return,
            }
        }
    }

    /// One that `insists` is sent again after an overload or an outage, since the bulk can no longer be refused as a whole.
    async fn send(
        &self,
        number: usize,
        keyed: Option<Keyed>,
        aimed: &Notify,
        insists: bool,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let mut backoff = Backoff(Duration::from_millis(20), LONGEST_PAUSE);
        loop {
            let writes = self.writes_of(number);
            let was_decided = &mut false;
            let tries = self.gateway.try_until_decided(
                self.account,
                writes,
                keyed.clone(),
                self.left(),
                was_decided,
                Some(aimed),
            );
            match Box::pin(tries).await {
                Err(error) if insists && is_passing(&error) && self.left() > self.timeout / 4 + LONGEST_PAUSE => {
                    sleep(backoff.pause()).await
                }
                outcomes => {
                    let results = outcomes.iter().flatten().zip(&self.instalments[number].positions);
                    let stored = results.filter(|(outcome, _)| outcome.result.is_ok());
                    self.written_to.lock().extend(stored.map(|(_, &at)| self.writes[at].index.as_str()));
                    return outcomes;
                }
            }
        }
    }

    fn writes_of(&self, number: usize) -> Vec<Write> {
        let written_to = self.written_to.lock();
        let writes = self.instalments[number].positions.iter().map(|&at| &self.writes[at]);
        let expectation = |write: &Write| match write.expect {
            Expect::Nothing if written_to.contains(write.index.as_str()) => Expect::Index,
            expect => expect,
        };
        writes.map(|write| Write { expect: expectation(write), ..write.clone() }).collect()
    }

    fn assemble(&self, results: Results, is_keyed: bool) -> Result<Vec<WriteOutcome>, Error> {
        let no_time = ErrorKind::NoRoom.because("not applied: the bulk's [timeout] ran out; send this item again");
        let errors = || results.iter().flatten().filter_map(|result| result.as_ref().err());
        let is_unsent = results.iter().any(Option::is_none);
        let first_error = errors().next().cloned();
        if let Some(unknown) = errors().find(|error| error.kind == ErrorKind::OutcomeUnknown) {
            let reason = format!("some instalments of this bulk have been applied, and of another: {unknown}");
            return Err(if is_keyed { unfinished(unknown.clone()) } else { unknown.kind.because(reason) });
        } else if is_keyed && (is_unsent || first_error.is_some()) {
            return Err(unfinished(first_error.unwrap_or_else(|| no_time.kind.because("its [timeout] ran out"))));
        }
        let last = results.iter().flatten().flatten().flatten().map(|outcome| outcome.epoch).max().unwrap_or_default();
        let seed = ids::seed(self.gateway.0.new_id());
        let mut outcomes = vec![None; self.writes.len()];
        for (Instalment { positions, .. }, result) in self.instalments.iter().zip(results) {
            let error = match result {
                Some(Ok(own)) => {
                    positions.iter().zip(own).for_each(|(&at, outcome)| outcomes[at] = Some(outcome));
                    continue;
                }
                Some(Err(error)) if error.kind == ErrorKind::Forbidden => error,
                Some(Err(error)) => ErrorKind::NoRoom.because(error.reason),
                None => first_error.as_ref().map_or(no_time.clone(), |it| no_time.kind.because(it.reason.clone())),
            };
            for &at in positions {
                let id = self.writes[at].id.clone().unwrap_or_else(|| ids::make_up(seed, at as u32));
                outcomes[at] =
                    Some(WriteOutcome { id, epoch: last, result: Err(error.clone()), aliased: None, shown: None });
            }
        }
        Ok(outcomes.into_iter().map(|outcome| outcome.expect("each item is in an instalment")).collect())
    }
}

fn is_passing(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Overloaded | ErrorKind::Unavailable)
}

fn unfinished(cause: Error) -> Error {
    ErrorKind::OutcomeUnknown.because(format!(
        "some instalments of this bulk have been applied, and a retry with its Idempotency-Key goes on from there. \
         Of another: {cause}"
    ))
}

/// That of a later instalment, if the first was applied in this epoch.
fn key_of(first: IdempotencyKey, epoch: Epoch, number: usize) -> IdempotencyKey {
    let parts = [first.with_body(), epoch.0.into(), number as u128].map(u128::to_le_bytes);
    IdempotencyKey { key: IdempotencyKey::new(parts.as_flattened(), &[]).key, ..first }
}

#[test]
fn an_id_stays_in_the_instalment_of_its_first_item() {
    let write = |id: usize| Write::reissue(["a", "b"][id % 2], (id % 2500).to_string());
    let writes = Vec::from_iter((0..2500).chain([2501, 4000, 4999]).map(write));
    let ends = |it: &Instalment| (it.positions.len(), it.positions[0], it.positions[it.positions.len() - 1]);
    assert_eq!(Vec::from_iter(cut(&writes).iter().map(ends)), [(1001, 0, 2500), (1001, 1000, 2501), (501, 2000, 2502)]);
    assert_eq!(Vec::from_iter(cut(&writes[..2100]).iter().map(ends)), [(1000, 0, 999), (1100, 1000, 2099)]);
}
