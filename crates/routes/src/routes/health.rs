//! Finds out whether any replica of a set could answer at an epoch.

use super::{Replicas, Routes, first_reply};
use crate::messages::{Fetch, Insistence, Refusal, RunStep};
use epochal_coordinator::RESULTS;
use epochal_model::{Epoch, ReplicaSet, SourceFilter};
use epochal_platform::rpc::Request;
use epochal_search::Step;
use std::time::Duration;
use tokio::time::timeout;

/// Silence is found out far sooner.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

impl Routes {
    /// Asks all of a set's replicas for nothing, and tells `note` whether the set is in reach each time that it learns more.
    /// A replica that is only busy counts as in reach, and one that is silent or lacks the epoch does not.
    pub async fn check_health(&self, set: ReplicaSet, epoch: Epoch, note: impl Fn(bool)) {
        // Any index will do, since a replica takes one that it has no rows of for empty.
        let index = RESULTS;
        let check = async {
            match set {
                ReplicaSet::Partition(partition) => {
                    let request = Fetch { partition, index, epoch, wanted: Vec::new(), filter: SourceFilter::All };
                    self.ask_all(set, &request, note).await
                }
                ReplicaSet::Group(group) => {
                    let request = RunStep {
                        group,
                        index,
                        epoch,
                        step: Step::empty(),
                        time_left: 2 * CHECK_TIMEOUT,
                        is_long: false,
                        insistence: Insistence::UnlessBusy,
                        silent_nodes: Vec::new(),
                        origin: Default::default(),
                        is_range: Default::default(),
                    };
                    self.ask_all(set, &request, note).await
                }
            }
        };
        let _ = timeout(CHECK_TIMEOUT, check).await;
    }

    async fn ask_all<T, R>(&self, set: ReplicaSet, request: &R, note: impl Fn(bool))
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let roster = self.coordinator.roster();
        let mut waiting = Replicas::from_slice(roster.replicas(set));
        let mut calls = waiting.iter().map(|&node| self.rpc.call(roster.peer(node), request)).collect();
        while !waiting.is_empty() {
            let bytes_heard = || waiting.iter().map(|&node| self.rpc.bytes_from(roster.peer(node))).sum::<u64>();
            let heard_before = bytes_heard();
            tokio::select! {
                biased;
                (place, reply) = first_reply(&mut calls) => match reply {
                    Ok(Err(Refusal::Behind)) | Err(_) => _ = waiting.remove(place),
                    Ok(_) => return note(true),
                },
                _ = self.wait_to_hedge(&roster, &waiting, self.hedge_delay(), 1) => {
                    // Another call may have suspected them a moment ago, so that its pings are still on their way.
                    let is_any_responsive = waiting.iter().any(|&node| self.rpc.is_responsive(roster.peer(node)));
                    note(is_any_responsive || bytes_heard() > heard_before);
                }
            }
        }
        note(false);
    }
}
