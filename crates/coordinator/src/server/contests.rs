//! Lets a request whose new fields rest on a [read set](ReadSet) get its turn at documents that others keep writing to.
//!
//! From its first proposal until it is in, the batches that would upset the read set wait. Among such requests, the one that came
//! first goes first. One that gives up says so by a batch without requests.
//! Only the leader knows of this, and no answer depends on it.

use super::holds::Waits;
use crate::{Intent, Outcome, Proposal, ReadSet, Verdict};
use std::collections::BTreeMap;
use std::time::Duration;

/// After so long, a request that was overtaken is not expected back. Nor does any batch wait for longer.
const LONGEST_TURN: Duration = Duration::from_secs(2);
/// For a batch of small requests, behind which all other writes of its gateway wait too.
const LONGEST_WAIT_OF_SMALL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Contests {
    /// By [contestant](crate::Batch::contestant).
    turns: BTreeMap<u128, Claim>,
    last_place: u64,
    /// Those who have lately given up, and when. A proposal of theirs may still be waiting.
    gone: BTreeMap<u128, Duration>,
    waits: Waits,
}

struct Claim {
    place: u64,
    ends: Duration,
    read_set: ReadSet,
}

impl Contests {
    /// Takes note of a proposal that is being sealed, and gives its contestant. The next epochs are made before its verdict.
    pub fn observe(&mut self, proposal: &Proposal, now: Duration) -> Option<u128> {
        let Intent::Write(batch) = &proposal.intent else { return None };
        let contestant = batch.contestant.0?;
        if batch.requests == 0 {
            self.gone.insert(contestant, now);
        } else if let Some(growth) = batch.growth.0.as_ref().filter(|growth| !growth.read_set.is_empty())
            && !self.gone.contains_key(&contestant)
        {
            self.last_place += 1;
            let place = self.turns.get(&contestant).map_or(self.last_place, |turn| turn.place);
            self.turns.insert(contestant, Claim { place, ends: now + LONGEST_TURN, read_set: growth.read_set.clone() });
        }
        Some(contestant)
    }

    /// Tells whether batches that have waited may now go on.
    pub fn note(&mut self, contestant: u128, verdict: &Verdict) -> bool {
        let comes_again = matches!(verdict, Verdict::Decided(it) if matches!(it.outcome, Ok(Outcome::Overtaken(_))));
        !comes_again && self.turns.remove(&contestant).is_some()
    }

    pub fn forget_expired(&mut self, now: Duration) {
        self.turns.retain(|_, turn| now < turn.ends);
        self.gone.retain(|_, since| now < *since + LONGEST_TURN);
        self.waits.forget_expired(now);
    }

    pub fn holds_back(&mut self, proposal: &Proposal, now: Duration) -> bool {
        let Intent::Write(batch) = &proposal.intent else { return false };
        let own_place = batch.contestant.0.and_then(|it| self.turns.get(&it)).map_or(u64::MAX, |turn| turn.place);
        let mut earlier = self.turns.values().filter(|turn| turn.place < own_place);
        if !earlier.any(|turn| turn.read_set.is_upset_by(&batch.footprint())) {
            return false;
        }
        let is_alone = batch.contestant.0.is_some() || batch.requests == 1 && !batch.footprint().indexes.is_empty();
        let longest = if is_alone { LONGEST_TURN } else { LONGEST_WAIT_OF_SMALL };
        self.waits.is_within(longest, proposal, now)
    }
}
