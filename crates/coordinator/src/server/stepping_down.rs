//! Has a leader make way: before its process stops, and if the replicas cannot reach it just after it has restarted or got its seat back.
//!
//! In the latter case it [may not seal](Reached::may_seal) before they have reported, while a member that has its watermark could.

use super::Coordinator;
use super::ledger::Reached;
use crate::messages::ReadWatermark;
use epochal_consensus::Standing;
use epochal_model::Epoch;
use futures::future::join_all;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// A node that can reach a member has connected and reported within this.
const REPORT_TIMEOUT: Duration = Duration::from_millis(600);
const MEMBER_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_HANDOVER: Duration = Duration::from_secs(1);

impl Coordinator {
    /// If this member leads, has another take over, and waits a moment for that.
    pub async fn hand_over(&self) {
        if self.leader() == Some(self.me) && self.members.len() > 1 {
            self.consensus.step_down();
            let mut standing = self.standing.clone();
            if timeout(MAX_HANDOVER, standing.wait_for(|it| matches!(it, Standing::Following(Some(_))))).await.is_ok() {
                tracing::info!("this member has handed the lead over");
            }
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
