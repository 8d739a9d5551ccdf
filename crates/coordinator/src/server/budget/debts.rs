//! Spaces out the [second tries](crate::Batch::second_try) that hold up other writes.
//!
//! One can be a patch of ten bytes that takes many seconds. That time is owed afterwards, and no other is taken until it has been
//! paid. Only the leader can count that, as they may go to any gateway and partition. One that may take longer than other writes
//! can wait is taken only after a [`LULL`] in those.

use super::window::USUAL_WINDOW;
use crate::{Intent, Proposal, ProposalId, Sender};
use epochal_platform::TokenBucket;
use std::collections::BTreeMap;
use std::time::Duration;

/// A second try that takes no more owes nothing. It does for any document that is not outgrown.
const FREE_TIME: Duration = Duration::from_secs(1);
/// So other writes have three quarters of the time.
const DEBT_FOR_A_SECOND: u32 = 3;
const MAX_DEBT: Duration = Duration::from_secs(60);
/// No client may have written for so long before a second try with more than [`USUAL_WINDOW`].
pub(super) const LULL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Debts {
    /// When a client's write last came.
    last_write: Duration,
    under_way: Option<SecondTry>,
    owed: BTreeMap<Sender, TokenBucket<Duration>>,
}

struct SecondTry {
    id: ProposalId,
    sender: Sender,
    holds_up_writes: bool,
}

/// A batch without requests only [ends a turn](crate::server::contests).
pub(super) fn is_ordinary_write(proposal: &Proposal) -> bool {
    matches!(&proposal.intent, Intent::Write(batch) if batch.requests > 0 && batch.second_try.0.is_none())
}

impl Debts {
    pub fn note_arrival(&mut self, proposal: &Proposal, sender: Sender, now: Duration) {
        if !is_ordinary_write(proposal) {
            return;
        }
        if sender != Sender::Cluster {
            self.last_write = now;
        }
        self.under_way.iter_mut().for_each(|it| it.holds_up_writes = true);
    }

    /// How long a proposal has to wait for what earlier second tries owe, or for a lull, if at all.
    pub fn wait_of(&self, proposal: &Proposal, now: Duration) -> Option<Duration> {
        let Intent::Write(batch) = &proposal.intent else { return None };
        let owed = self.owed.get(&batch.second_try.0?).and_then(|owed| owed.debt_at(now));
        let needs_lull =
            batch.allowance > USUAL_WINDOW && self.under_way.as_ref().is_none_or(|it| it.id != proposal.id);
        owed.max((self.last_write + LULL).checked_sub(now).filter(|wait| needs_lull && !wait.is_zero()))
    }

    /// Takes note that a proposal is sealed, perhaps in one epoch with ordinary writes.
    pub fn begin(&mut self, proposal: &Proposal, holds_up_writes: bool) {
        if let Intent::Write(batch) = &proposal.intent
            && let Some(sender) = batch.second_try.0
        {
            self.under_way = Some(SecondTry { id: proposal.id, sender, holds_up_writes });
        }
    }

    /// Takes note that these proposals have been applied, which took so long.
    pub fn finish(&mut self, ids: &[ProposalId], took: Duration, now: Duration) {
        let finished = self.under_way.take_if(|it| ids.contains(&it.id));
        if let Some(finished) = finished.filter(|it| it.holds_up_writes && took > FREE_TIME) {
            self.owed.entry(finished.sender).or_default().charge_at(now, DEBT_FOR_A_SECOND * took, MAX_DEBT);
        }
    }
}
