//! What a gateway does about the sound items of a bulk that cannot be applied for now.
//!
//! Their client sends just those items again, in their order, until none is left. That is safe because the later items of
//! a document are refused with the first. It ends because a request of which no item could be paid for gets a
//! [second try](second_try), which is sure to decide one. Only a document that is far outgrown needs a [last try](last_try).
//!
//! The key of a try that calls for another is kept from followers. [`Attempt::fruitless`] must find no other try to be such a one.

use crate::write::Part;
use crate::write::retry_window::Keyed;
use crate::write::targets::Targets;
use crate::{Gateway, deadline, no_majority};
use epochal_compat::ClusterVersion;
use epochal_model::cost::{Grant, is_too_far_outgrown, too_far_outgrown_beside_writes};
use epochal_model::{Account, Action, Error, ErrorKind, IdempotencyKey, KeyLife, Write, WriteOutcome};
use epochal_routes::messages::{Attempt, NextTry};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::timeout_at;

/// Why a last try is refused while others write.
pub(super) const NEEDS_A_LULL: &str = "with the fields that it has gained, this document would hold up all other writes; shorten it, or \
                                       send this with a [timeout] of a minute while nobody else writes";

/// Which of a request's tries it is. From the second on, its first write has a grant of its own, and any others are refusals.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Try {
    First,
    /// The same once more, for a write that has added a field which its rehearsal did not foresee.
    FirstAgain {
        /// If not, it is finally refused should that happen again.
        may_repeat: bool,
    },
    /// With enough for any document.
    Second,
    /// The same, but for one that would make other clients' writes time out.
    SecondBesideWrites,
    /// For such a one. The leader takes it only once nobody has written for a while.
    Last,
    /// Only refusals, in place of a last try. It is sent like a first, but no other follows.
    Forgone,
}

impl Try {
    pub(super) fn is_first(self) -> bool {
        matches!(self, Try::First | Try::FirstAgain { .. } | Try::Forgone)
    }

    /// What lets the partitions tell whether another will follow, for a request with this key and so many writes.
    pub(super) fn attempt(self, key: IdempotencyKey, writes: usize) -> Option<Attempt> {
        let attempt = Attempt { key: key.tag(), writes: writes as u32, next: NextTry::FirstAgain };
        match self {
            // Those of steps do not pass to a follower.
            _ if matches!(key.life.0, KeyLife::OfStep { .. }) => None,
            Try::First | Try::FirstAgain { may_repeat: true } => Some(attempt),
            Try::FirstAgain { may_repeat: false } => Some(Attempt { next: NextTry::Second, ..attempt }),
            Try::Second | Try::SecondBesideWrites => Some(Attempt { writes: 1, next: NextTry::Last, ..attempt }),
            Try::Last | Try::Forgone => None,
        }
    }

    /// The cluster's own writes and copies must get through, however busy it is.
    pub(super) fn second_of(write: &Write) -> Try {
        let is_copy = write.extras.as_ref().is_some_and(|extras| extras.provenance.0.is_some() || extras.mirrors.0);
        let may_wait = write.action != Action::Reissue && !is_copy;
        if may_wait { Try::SecondBesideWrites } else { Try::Second }
    }

    /// Whether a last try would allow more than this one, which had these outcomes.
    pub(super) fn may_have_lacked_a_lull(self, outcomes: &[WriteOutcome], memory: usize) -> bool {
        let granted = |which: Try| which.grant(memory).and_then(|grant| grant.outgrown.0);
        let error = outcomes.first().and_then(|first| first.result.as_ref().err());
        error.is_some_and(|error| granted(self) < granted(Try::Last) || *error == too_far_outgrown_beside_writes())
    }

    /// What its first write is granted, at a gateway with this memory budget.
    pub(super) fn grant(self, memory: usize) -> Option<Grant> {
        match self {
            Try::First | Try::FirstAgain { .. } | Try::Forgone => None,
            Try::SecondBesideWrites => Some(Grant::for_any_write(memory).beside_writes()),
            Try::Second | Try::Last => Some(Grant::for_any_write(memory)),
        }
    }
}

impl Gateway {
    /// Keeps the second try's refusals under the key of the last. A copy at a gateway with more memory would otherwise make that
    /// try, and apply what this one's client is told was refused. If it already has, this gives its results.
    pub(super) async fn forgo_last_try(
        &self,
        account: &Account,
        first: &Write,
        outcomes: Vec<WriteOutcome>,
        keyed: Option<Keyed>,
        timeout: Duration,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let (Some(_), Some(mut refusals), Some(WriteOutcome { result: Err(error), epoch, .. })) =
            (&keyed, last_try(first, &outcomes), outcomes.first())
        else {
            return Ok(outcomes);
        };
        let by = deadline(timeout);
        let view = timeout_at(by, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        if view.catalog.cluster_version_at(*epoch) < ClusterVersion::V11 {
            return Ok(outcomes);
        }
        refusals[0].action = Action::Refuse(error.clone());
        let left = by.saturating_duration_since(tokio::time::Instant::now());
        let mut kept = self.attempt(account, refusals, keyed, Try::Forgone, left, Part::ALL).await?;
        kept.iter_mut().zip(outcomes).skip(1).for_each(|(refusal, earlier)| refusal.aliased = earlier.aliased);
        Ok(kept)
    }
}

impl Targets {
    /// Whether a write is refused for want of room, which it may have needed for a new field.
    pub(super) fn puts_off_any(&self) -> bool {
        self.refusals.values().any(is_put_off)
    }

    /// Refuses the writes that follow a temporary refusal of their document.
    pub(super) fn keep_order(&mut self, writes: &[Write]) {
        if !self.refusals.values().any(|error| error.kind.is_temporary()) {
            return;
        }
        let mut held_back = BTreeMap::<_, Error>::new();
        for (write, position) in writes.iter().zip(0..) {
            let Some(id) = &write.id else { continue };
            let index = self.by_name.get(&write.index).map(|(target, _)| target.index);
            // A name beyond those that a request may have was not looked up, and may be an alias of any index.
            let in_any_index = || held_back.get(&(None, id)).filter(|error| error.kind == ErrorKind::NoRoom);
            if let Some(error) = held_back.get(&(index, id)).or_else(in_any_index) {
                self.refusals.insert(position, error.clone());
            }
            if let Some(error) = self.refusals.get(&position).filter(|error| error.kind.is_temporary()) {
                // A reserved alias will lead to an index that already takes writes by its own name.
                let later = self.reserved.get(&write.index).into_iter().flatten().copied().map(Some);
                held_back.extend(later.chain([index]).map(|index| ((index, id), error.clone())));
            }
        }
    }
}

/// The names that a request's writes were sent to, in their order. Each has the number of writes in a row that give it.
pub(super) struct Names(Vec<(String, usize)>);

impl Names {
    pub fn of(writes: &[Write]) -> Names {
        Names(writes.chunk_by(|a, b| a.index == b.index).map(|run| (run[0].index.clone(), run.len())).collect())
    }

    fn each(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|(name, writes)| std::iter::repeat_n(name.as_str(), *writes))
    }
}

/// Gives a failed item the error of an earlier one for its document that found no room. The gateway may have refused it
/// in the belief that the earlier one would be applied.
pub(super) fn withdraw_later_refusals(names: &Names, outcomes: &mut [WriteOutcome]) {
    let mut held_back = BTreeMap::<(&str, &str), &Error>::new();
    for (WriteOutcome { id, result, aliased, .. }, name) in outcomes.iter_mut().zip(names.each()) {
        let Err(error) = result else { continue };
        let document = (aliased.as_deref().unwrap_or(name), id.as_str());
        if is_put_off(error) {
            held_back.insert(document, error);
        } else if let Some(earlier) = held_back.get(&document) {
            error.clone_from(earlier);
        }
    }
}

/// The writes of a request's second try, if it is due one: its first write, and refusals in place of the others.
///
/// This goes by the first try's results alone, so that every retry with a key does the same.
pub(super) fn second_try(first: &Write, outcomes: &[WriteOutcome]) -> Option<Vec<Write>> {
    // The cluster sends such a reissue again by itself, which seldom needs the one turn that a second try waits for.
    if outcomes.len() > 1 && first.action == Action::Reissue {
        return None;
    }
    let is_due = |error: &Error| if outcomes.len() == 1 { is_unpaid(error) } else { error.kind == ErrorKind::NoRoom };
    outcomes.iter().all(|it| it.result.as_ref().is_err_and(is_due)).then(|| before_refusals(first, outcomes))?
}

/// The same for a request whose second try was granted too little for an outgrown document.
pub(super) fn last_try(first: &Write, outcomes: &[WriteOutcome]) -> Option<Vec<Write>> {
    outcomes.first()?.result.as_ref().is_err_and(is_too_far_outgrown).then(|| before_refusals(first, outcomes))?
}

/// A request's first write, and in place of the others the errors that they have got. `None` if any has succeeded.
fn before_refusals(first: &Write, outcomes: &[WriteOutcome]) -> Option<Vec<Write>> {
    let refusal = |WriteOutcome { id, result, .. }: &WriteOutcome| {
        let error = result.as_ref().err()?;
        Some(Write { action: Action::Refuse(error.clone()), ..Write::reissue(&first.index, id.clone()) })
    };
    let mut writes = outcomes.iter().map(refusal).collect::<Option<Vec<_>>>()?;
    *writes.first_mut()? = first.clone();
    Some(writes)
}

/// Tells the items that may be sent again from one that could never fit.
///
/// `first_had_to_fit` says that the first write was granted all that any write may have.
pub(super) fn classify(mut outcomes: Vec<WriteOutcome>, first_had_to_fit: bool) -> Vec<WriteOutcome> {
    for (position, outcome) in outcomes.iter_mut().enumerate() {
        match &mut outcome.result {
            Err(error) if is_unpaid(error) && first_had_to_fit && position == 0 => {
                *error = ErrorKind::OverBudget.because("this write is more work than any one may be; make it smaller");
            }
            Err(error) if is_put_off(error) => error.kind = ErrorKind::NoRoom,
            _ => {}
        }
    }
    outcomes
}

fn is_unpaid(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NoRoom | ErrorKind::OverBudget)
}

fn is_put_off(error: &Error) -> bool {
    is_unpaid(error) || error.kind == ErrorKind::Overtaken
}

#[test]
fn a_try_is_fruitless_only_if_another_follows_its_failure() {
    use ErrorKind::{NoRoom, OverBudget, Overtaken, Unforeseen};
    let fruitless_for = |which: Try| {
        [NoRoom, OverBudget, Overtaken, Unforeseen].map(|kind| {
            let results = [epochal_routes::messages::ItemResult {
                request: 0,
                position: 0,
                result: Err(kind.because("it has failed")),
                aliased: None,
                shown: None,
            }];
            which.attempt(IdempotencyKey::new(b"key", &[]), 1).and_then(|it| it.fruitless(&results)).is_some()
        })
    };
    assert_eq!(fruitless_for(Try::First), [true; 4]);
    assert_eq!(fruitless_for(Try::FirstAgain { may_repeat: true }), [true; 4]);
    assert_eq!(fruitless_for(Try::FirstAgain { may_repeat: false }), [true, true, false, false]);
    for which in [Try::Second, Try::SecondBesideWrites, Try::Last, Try::Forgone] {
        assert_eq!(fruitless_for(which), [false; 4]);
    }
}
