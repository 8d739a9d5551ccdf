//! Gets the sealed epochs for all of a node's partitions, as a rule with one call for each epoch.
//!
//! The leader is the first to know that an epoch is sealed. So for as long as it is also the first to answer, the other
//! members are asked only now and then, or when it is late.

use super::Client;
use crate::Sealed;
use crate::messages::{Follow, Followed};
use crate::tuning::client::{EPOCHS_BETWEEN_RACES, HEDGE};
use epochal_model::Epoch;
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::VecDeque;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::{sync::OnceCell, time::sleep};

/// A node's partitions are seldom more epochs apart.
const ANSWERS_KEPT: usize = 4;

type SharedAnswer = Arc<OnceCell<Vec<Arc<Sealed>>>>;

#[derive(Default)]
pub(super) struct Following {
    /// The latest that were asked for, each with its first epoch.
    answers: VecDeque<(Epoch, SharedAnswer)>,
    /// The member that gave the last.
    quickest: Option<usize>,
}

impl Following {
    fn answer_from(&mut self, first: Epoch) -> SharedAnswer {
        if let Some((_, answer)) = self.answers.iter().find(|&&(epoch, _)| epoch == first) {
            return answer.clone();
        }
        self.answers.truncate(ANSWERS_KEPT - 1);
        self.answers.push_front((first, SharedAnswer::default()));
        self.answers[0].1.clone()
    }
}

impl Client {
    /// Waits for some sealed epochs from `first` on. `None` means that it is below the horizon, and the members have
    /// forgotten it.
    pub async fn follow(&self, first: Epoch) -> Option<Vec<Arc<Sealed>>> {
        let answer = self.following.lock().answer_from(first);
        answer.get_or_try_init(|| async { self.ask_for_epochs(first).await.ok_or(()) }).await.ok().cloned()
    }

    async fn ask_for_epochs(&self, first: Epoch) -> Option<Vec<Arc<Sealed>>> {
        let is_race = first.0.is_multiple_of(EPOCHS_BETWEEN_RACES);
        let favourite =
            self.following.lock().quickest.filter(|&member| member == self.leader.load(Relaxed) && !is_race);
        let ask = |member: usize| async move {
            if favourite.is_some_and(|favourite| favourite != member) {
                sleep(HEDGE).await;
            }
            loop {
                let most = self.sealed.borrow().0.saturating_sub(first.0) + 2;
                match self.rpc.call(&self.members[member], &Follow { first, most }).await {
                    Ok(Followed::Epochs(epochs)) if epochs.is_empty() => {}
                    Ok(Followed::Epochs(epochs)) => return Some((member, epochs)),
                    Ok(Followed::BelowHorizon) => return None,
                    Err(_) => sleep(HEDGE).await,
                }
            }
        };
        let (member, epochs) = (0..self.members.len()).map(ask).collect::<FuturesUnordered<_>>().next().await??;
        self.following.lock().quickest = Some(member);
        self.learn_sealed(epochs.last()?.head.epoch);
        Some(epochs)
    }
}
