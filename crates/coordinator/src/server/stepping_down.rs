//! Has a leader make way: before its process stops, and if the replicas cannot reach it just after it has restarted or got its seat back.
//!
//! In the latter case it [may not seal](Reached::may_seal) before they have reported, while a member that has its watermark could.

use super::Coordinator;
use super::ledger::Reached;
use crate::messages::{ReadOverview, ReadWatermark};
use epochal_consensus::{Seating, Standing, VACATE_AFTER};
use epochal_model::Epoch;
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// A node that can reach a member has connected and reported within this.
const REPORT_TIMEOUT: Duration = Duration::from_millis(600);
const MEMBER_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_HANDOVER: Duration = Duration::from_secs(1);
const MAX_RESEATING: Duration = VACATE_AFTER.saturating_add(Duration::from_secs(1));
const ASK_AGAIN: Duration = Duration::from_millis(50);

impl Coordinator {
    /// Prepares for this member's stop. If it leads, it has another take over, and waits a moment for that.
    pub async fn hand_over(&self) {
        self.consensus.prepare_to_stop();
        let deadline = Instant::now() + MAX_RESEATING;
        let mut is_settled = timeout_at(deadline, self.until_seats_are_settled()).await.is_ok();
        if self.leader() == Some(self.me) && self.members.len() > 1 {
            self.consensus.step_down();
            let mut standing = self.standing.clone();
            if timeout(MAX_HANDOVER, standing.wait_for(|it| matches!(it, Standing::Following(Some(_))))).await.is_ok() {
                tracing::info!("this member has handed the lead over");
            } else {
                // The successor may have fallen silent just now.
                is_settled = timeout_at(deadline + MAX_HANDOVER, self.until_seats_are_settled()).await.is_ok();
            }
        }
        if !is_settled {
            tracing::warn!("this member stops while another's seat is being vacated or given back");
        }
    }

    /// This member could not come back beside a silent peer that still has its seat. And a peer without one could not stand in for it.
    async fn until_seats_are_settled(&self) {
        // It waits without a leader too, since a silent one is followed by an election.
        let takes_part = || !matches!(*self.standing.borrow(), Standing::Recovering | Standing::Failed(_));
        while takes_part() {
            let others = (0..self.members.len()).filter(|&seat| seat != self.me);
            // If it does not answer, its seat and whether it may only be late.
            let silence = async |seat: usize| {
                let answer = timeout(MEMBER_TIMEOUT, self.rpc.call(&self.members[seat], &ReadOverview(u64::MAX))).await;
                (!matches!(answer, Ok(Ok(_)))).then_some((seat, answer.is_err()))
            };
            let silent = Vec::from_iter(join_all(Vec::from_iter(others.map(silence))).await.into_iter().flatten());
            let is_settled = match (self.consensus.seating(), &silent[..]) {
                (Seating::Full, []) | (_, [(_, false), (_, false)]) => true,
                (Seating::Vacant(seat), &[(peer, _)]) => seat == peer,
                _ => false,
            };
            if is_settled {
                return;
            }
            sleep(ASK_AGAIN).await;
        }
    }

    pub(super) async fn step_down_if_unreachable(self: Arc<Self>) {
        let progress = || *self.ledger.progress.borrow();
        // One whose log is short must go on leading, in order to say so.
        let lacks_reports = |at: Reached| !at.may_seal() && at.sealed >= at.seen_elsewhere && at.forked_by.is_none();
        let is_stuck = || self.leader() == Some(self.me) && lacks_reports(progress());
        loop {
            let was_stuck = is_stuck();
            sleep(REPORT_TIMEOUT).await;
            if was_stuck && is_stuck() && self.another_has_a_watermark(progress().sealed).await && is_stuck() {
                tracing::warn!("stepping down as leader, since too few replicas have reported to this member");
                self.consensus.step_down();
            }
        }
    }

    async fn another_has_a_watermark(&self, at_most: Epoch) -> bool {
        let (known, wait_for, notice, may_omit, expired) = Default::default();
        let request = ReadWatermark {
            known,
            wait_for,
            roster: u64::MAX,
            catalog: u64::MAX,
            notice,
            may_omit,
            expired,
            may_withhold: Default::default(),
        };
        let others = self.members.iter().enumerate().filter(|&(seat, _)| seat != self.me);
        let calls = Vec::from_iter(others.map(|(_, it)| timeout(MEMBER_TIMEOUT, self.rpc.call(it, &request))));
        join_all(calls).await.iter().any(|reply| matches!(reply, Ok(Ok(Some(theirs))) if theirs.epoch <= at_most))
    }
}
