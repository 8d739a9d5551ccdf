//! Sends instalments, as many at once as is safe and as there is time for.

use super::cut::{BYTES, Instalment};
use super::{Form, Run};
use crate::Gateway;
use crate::write::Part;
use crate::write::grants::Unity;
use crate::write::no_room::NEEDS_A_LULL;
use crate::write::retry_window::{Keyed, too_late};
use epochal_model::{Action, Error, ErrorKind, Expect, Quota, Write, WriteOutcome};
use epochal_platform::Backoff;
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::VecDeque;
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// More would pass for an overload of the gateway.
const MAX_UNDER_WAY: usize = 32;
/// Once one has left a rest. Each may take all that it is granted, and others' writes wait behind them.
const MAX_COSTLY_UNDER_WAY: usize = 2;
/// So many more may be under way for each that has been applied. A slow cluster is then not sent more than it has time for.
const OPENING: usize = 4;
/// None is sent with less time left than so many times what it is likely to take, as it would be left with an unknown outcome.
const MARGIN: u32 = 3;
/// No more are under way than the cluster gets through in this time, so that all are decided before a drain has ended.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const DECLINED: &str = "not applied: its bulk is [atomic]";

/// An instalment that is ready to be sent.
pub(super) struct Turn {
    pub instalment: Instalment,
    keyed: Option<Keyed>,
    /// No more of its items are tried. The others are sent as refusals, and so become its rest.
    most: usize,
}

impl Turn {
    pub fn new(instalment: Instalment, keyed: Option<Keyed>) -> Turn {
        Turn { instalment, keyed, most: usize::MAX }
    }

    /// Whether no earlier copy of the bulk is known to have had it decided.
    pub fn is_new(&self) -> bool {
        self.keyed.as_ref().is_none_or(|keyed| keyed.applied.is_none())
    }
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

    /// Whether one more would wait for too long behind the others. Time that any takes, as on a slow link, is no such wait.
    fn is_backed_up(&self, place: u32) -> bool {
        place > 2 && place * self.by_place > self.quickest + MAX_BACKLOG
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

impl Run<'_> {
    /// Stops once one has failed, or time is short. `took` is what the first did. An unknown outcome comes before any other error.
    pub(super) async fn send_the_rest(&self, turns: Vec<Turn>, took: Duration, is_keyed: bool) -> Result<(), Error> {
        let mut times = Times { quickest: took, by_place: took };
        let window = Quota::Window.of(self.gateway.memory());
        let mut max_under_way = if self.bulk.is_large { MAX_UNDER_WAY } else { MAX_COSTLY_UNDER_WAY };
        let (mut unsent, mut under_way) = (VecDeque::from(turns), FuturesUnordered::new());
        let (mut bytes, mut applied, mut failure) = (0, 1, None::<Error>);
        // Whether one under way has a name that has reached no index yet.
        let mut is_trying_a_name = false;
        // The last that was sent, until it is known to bring no field.
        let mut awaited: Option<Arc<Notify>> = None;
        loop {
            let has_room = bytes < window && under_way.len() < max_under_way.min(OPENING * applied);
            let place = 1 + under_way.len() as u32;
            let has_time = self.left() > times.needed(place, self.timeout, is_keyed);
            let may_send = awaited.is_none() && has_room && has_time && !times.is_backed_up(place) && failure.is_none();
            let has_new_name = unsent.front().filter(|_| may_send).map(|turn| self.has_new_name(&turn.instalment));
            if let Some(has_new_name) = has_new_name.filter(|&has_one| !(has_one && is_trying_a_name))
                && let Some(turn) = unsent.pop_front()
            {
                let (aimed, size, began) = (Arc::new(Notify::new()), turn.instalment.bytes, Instant::now());
                awaited = turn.is_new().then(|| aimed.clone());
                bytes += size;
                is_trying_a_name |= has_new_name;
                under_way.push(async move {
                    let rest = self.take_turn(turn, &aimed).await;
                    (rest, aimed, has_new_name, size, place, began.elapsed())
                });
                continue;
            }
            let aimed = awaited.clone();
            tokio::select! {
                biased;
                Some((rest, aimed, had_new_name, size, place, time)) = under_way.next() => {
                    awaited.take_if(|last| Arc::ptr_eq(last, &aimed));
                    is_trying_a_name &= !had_new_name;
                    (bytes, applied) = (bytes - size, applied + 1);
                    times.observe(time, place);
                    match rest {
                        Ok(rest) => for turn in rest.into_iter().rev() {
                            max_under_way = MAX_COSTLY_UNDER_WAY;
                            unsent.push_front(turn);
                        },
                        Err(error) if error.kind == ErrorKind::OutcomeUnknown => failure = Some(error),
                        Err(error) => _ = failure.get_or_insert(error),
                    }
                }
                Some(()) = async { aimed?.notified().await; Some(()) } => awaited = None,
                else => break,
            }
        }
        let no_time = || {
            ErrorKind::NoRoom
                .because("not applied: the bulk's [timeout] ran out, or its gateway is stopping; send this item again")
        };
        failure.or_else(|| (!unsent.is_empty()).then(no_time)).map_or(Ok(()), Err)
    }

    fn has_new_name(&self, instalment: &Instalment) -> bool {
        let aims = self.aims.lock();
        instalment.positions.iter().any(|&at| !aims.has_reached(&self.bulk.writes[at].index))
    }

    /// Has an instalment decided, and gives those that follow it.
    async fn take_turn(&self, mut turn: Turn, aimed: &Notify) -> Result<Vec<Turn>, Error> {
        let before = self.gateway.0.watermarks.last_view();
        let outcomes = self.send(&mut turn, Some(aimed)).await?;
        let epoch = outcomes[0].epoch;
        let rest = self.take_note(&turn.instalment.positions, outcomes);
        let turns = self.turns_after(turn.keyed.map(|keyed| keyed.key), epoch, before.as_ref(), rest).await?;
        Ok(turns.into_iter().map(|next| Turn { most: turn.most.saturating_mul(2), ..next }).collect())
    }

    /// The first has no `aimed`, and its failure is the bulk's. Any other insists, since the bulk can no longer be refused as a whole.
    /// It is sent again after an overload or an outage, and a refusal that would last becomes that of its items.
    pub(super) async fn send(&self, turn: &mut Turn, aimed: Option<&Notify>) -> Result<Vec<WriteOutcome>, Error> {
        if self.bulk.is_atomic {
            return self.refuse(turn, ErrorKind::Overloaded.because(DECLINED)).await;
        }
        let mut backoff = Backoff(Duration::from_millis(20), LONGEST_PAUSE);
        let mut too_large = None;
        loop {
            let tried = self.fitting(turn);
            let aimed_in_full = aimed.filter(|_| tried == turn.instalment.positions.len());
            let attempt = async {
                let writes = self.writes_of(&turn.instalment, tried, too_large.clone()).await?;
                self.decide(self.gateway, turn, writes, aimed_in_full).await
            };
            let error = match attempt.await {
                Ok(outcomes) => return Ok(outcomes),
                Err(error) => error,
            };
            match error.kind {
                ErrorKind::OverBudget if self.form == Form::Present && tried > 1 => turn.most = tried / 2,
                _ if aimed.is_none() => return Err(error),
                // It may fit in a request that holds less besides.
                ErrorKind::OverBudget if self.form == Form::Present && too_large.is_none() => {
                    too_large = Some(ErrorKind::Overloaded.because(format!("not applied: {error}")))
                }
                ErrorKind::Overloaded | ErrorKind::Unavailable
                    if error != too_late() && self.left() > self.timeout / 4 + LONGEST_PAUSE =>
                {
                    sleep(backoff.pause()).await
                }
                // A lull may never come, and every retry would stop here. Only the one item is still undecided.
                ErrorKind::Overloaded if turn.keyed.is_some() && error.reason.starts_with(NEEDS_A_LULL) => {
                    return self.refuse(turn, error).await;
                }
                ErrorKind::Overloaded | ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => return Err(error),
                ErrorKind::KeyReused | ErrorKind::AlreadyApplied => return Err(error),
                ErrorKind::Forbidden => return self.refuse(turn, error).await,
                _ => return self.refuse(turn, ErrorKind::Overloaded.because(error.reason)).await,
            }
        }
    }

    /// How many of an instalment's items to try. Stored scripts may make them far larger than their lines in the body.
    fn fitting(&self, Turn { instalment: Instalment { positions, .. }, most, .. }: &Turn) -> usize {
        let mut added = 0;
        let fits = |&&at: &&usize| {
            let had_room = added < BYTES || self.form != Form::Present;
            added += self.bulk.writes[at].action.bytes().saturating_sub(self.bulk.sizes[at] as usize);
            had_room
        };
        positions.iter().take(*most).take_while(fits).count()
    }

    async fn writes_of(
        &self,
        instalment: &Instalment,
        tried: usize,
        refusal: Option<Error>,
    ) -> Result<Vec<Write>, Error> {
        let view = loop {
            let latest = self.aims.lock().latest;
            let view = self.view_of(latest).await?;
            // Another instalment may have reached an index meanwhile.
            if self.aims.lock().latest == latest {
                break view;
            }
        };
        let writes = instalment.positions.iter().map(|&at| &self.bulk.writes[at]);
        let mut writes = self.aims.lock().aim(writes, &view.catalog);
        let no_room = ErrorKind::NoRoom.because("not applied: too large for one epoch; send smaller bulks");
        for (write, place) in writes.iter_mut().zip(0..) {
            if let Some(refusal) = if place < tried { refusal.clone() } else { Some(no_room.clone()) } {
                (write.action, write.extras) = (Action::Refuse(refusal), None);
            }
        }
        Ok(writes)
    }

    /// Has all of an instalment's items fail in an epoch, so that no copy of the bulk applies them. They name no index.
    async fn refuse(&self, turn: &Turn, error: Error) -> Result<Vec<WriteOutcome>, Error> {
        let refusal = |&at: &usize| Write {
            index: String::new(),
            expect: Expect::Index,
            id: self.bulk.writes[at].id.clone(),
            action: Action::Refuse(error.clone()),
            if_seq: None,
            extras: None,
        };
        let unlimited = Gateway { 2: None, ..self.gateway.clone() };
        self.decide(&unlimited, turn, turn.instalment.positions.iter().map(refusal).collect(), None).await
    }

    async fn decide(
        &self,
        gateway: &Gateway,
        turn: &Turn,
        writes: Vec<Write>,
        aimed: Option<&Notify>,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let (keyed, was_decided) = (turn.keyed.clone(), &mut false);
        let part = Part { unity: if self.form == Form::Present { Unity::Instalment } else { Unity::Whole }, aimed };
        Box::pin(gateway.try_until_decided(self.account, writes, keyed, self.left(), was_decided, part)).await
    }
}

/// Whether an item was in the rest of an atomic bulk, and so keeps its earlier outcome.
pub(super) fn is_declined(outcome: &WriteOutcome) -> bool {
    outcome.result.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded && error.reason == DECLINED)
}
