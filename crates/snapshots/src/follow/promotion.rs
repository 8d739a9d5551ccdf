//! Decides when a follower claims its source's place, and when it takes it. `testing/spec/src/promotion.rs` is the model.
//!
//! A source may have several repositories, each with a claim. So only the fence, which names one successor, says whose place it is.

use super::tail::Outlook;
use super::{Opened, Progress, ask_for, endpoints};
use crate::format::*;
use crate::store::is_damage;
use epochal_api::reply::Reply;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{FollowerOrder, Following, ReplicationEffect};
use epochal_jobs::{Stage, Step};
use std::ops::ControlFlow::{self, Break, Continue};

/// The source takes no writes from the claim on, so a planned one waits until no more segments than this are left to replay.
const SEGMENTS_LEFT: usize = 3;

/// Whether the step has ended, and if so whether the job has.
type Flow = ControlFlow<Option<Stage<Progress>>>;

impl Opened {
    /// Takes the next step towards a promotion that has been ordered, if one is due. It is between two rounds.
    pub(super) async fn see_to_promotion(
        &mut self,
        step: &mut Step,
        progress: &mut Progress,
        following: &Following,
    ) -> Result<Flow> {
        let is_whole = progress.has_last && !progress.has_rival;
        match following.order {
            _ if progress.blueprint.is_none() => Ok(Continue(())),
            FollowerOrder::Force if is_whole => Ok(promote(step, progress, true)),
            FollowerOrder::Force if self.tail.segments().is_empty() => match self.outlook(progress).await? {
                Outlook::More => Ok(Continue(())),
                Outlook::Snapshot(beacon) => progress.reload(step, beacon).await.map(|()| Break(None)),
                Outlook::End | Outlook::Gap(_) => Ok(promote(step, progress, false)),
            },
            FollowerOrder::Promote if progress.has_rival => self.withdraw(step, progress).await,
            FollowerOrder::Promote if progress.awaits_deletes(step, following) => Ok(Continue(())),
            FollowerOrder::Promote if !progress.has_claimed => self.claim_once_caught_up(step, progress).await,
            FollowerOrder::Promote if is_whole => Ok(promote(step, progress, true)),
            _ => Ok(Continue(())),
        }
    }

    async fn claim_once_caught_up(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Flow> {
        if progress.token.is_none() && step.gateway().known_cluster_version() >= ClusterVersion::V11 {
            // It is kept before the source can hear of it.
            progress.token = Some(step.gateway().host().random());
            return Ok(Break(None));
        }
        loop {
            if self.tail.segments().len() > SEGMENTS_LEFT {
                return Ok(Continue(()));
            }
            match self.outlook(progress).await? {
                Outlook::More => {}
                Outlook::End => break,
                Outlook::Snapshot(beacon) => return progress.reload(step, beacon).await.map(|()| Break(None)),
                Outlook::Gap(_) => return Ok(Continue(())),
            }
        }
        // Only to replay them shows that the segments which it has seen by now will not hold it up.
        if progress.after < *self.goal.get_or_insert(self.tail.end()) {
            return Ok(Continue(()));
        }
        let (path, cluster) = (successor_path(progress.source), own_number(step)?);
        let claim = Successor { cluster, stream: Some(progress.beacon.stream.clone()), token: progress.token };
        if !self.store.create_root(&path, &claim).await? {
            let first: Successor = self.store.required(&path).await?;
            if !is_own(step, progress, first.name()) {
                return self.withdraw(step, progress).await;
            } else if first.stream != claim.stream {
                self.store.replace_root(&path, &claim).await?;
            }
        }
        progress.has_claimed = true;
        Ok(Break(None))
    }

    /// Tells the source to stop, whatever state its backup is in, and whoever has claimed its place before.
    pub(super) async fn claim_by_force(&self, step: &Step, progress: &mut Progress) -> Result<()> {
        let claim = Successor { cluster: own_number(step)?, stream: None, token: progress.token };
        self.store.replace_root(&successor_path(progress.source), &claim).await?;
        (progress.has_claimed, progress.has_forced) = (true, true);
        Ok(())
    }

    /// Goes back to following, since the place is another's.
    async fn withdraw(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Flow> {
        if step.gateway().known_cluster_version() < ClusterVersion::V11 {
            progress.hindrance = Some(endpoints::claimed_by_another().reason);
            return Ok(Continue(()));
        } else if self.has_own_claim(step, progress).await? {
            self.store.delete(&successor_path(progress.source)).await?;
        }
        ask_for(step, ReplicationEffect::Withdraw);
        (progress.has_claimed, progress.token, self.goal) = (false, None, None);
        Ok(Break(None))
    }

    /// Whether a segment says that the source has been fenced for another follower.
    pub(super) async fn is_for_a_rival(&self, step: &Step, progress: &Progress, last: &ForFollowers) -> Result<bool> {
        Ok(match last.successor {
            _ if !last.is_last => false,
            Some(successor) => !is_own(step, progress, successor),
            None if progress.has_last && progress.has_rival => true,
            // A fence that names nobody is another's if it has come before this one's claim.
            None => !progress.has_claimed && !self.has_own_claim(step, progress).await?,
        })
    }

    /// The cursor of release 0.10 does not say whose fence it has seen, and the next segment may come after the claim.
    pub(super) async fn note_earlier_fence(&self, step: &Step, progress: &mut Progress) -> Result<()> {
        if progress.has_last && !progress.has_claimed && !progress.has_rival {
            progress.has_rival = !self.has_own_claim(step, progress).await?;
        }
        Ok(())
    }

    async fn has_own_claim(&self, step: &Step, progress: &Progress) -> Result<bool> {
        match self.store.root::<Successor>(&successor_path(progress.source)).await {
            Err(failure) if is_damage(&failure) => Ok(false),
            claim => Ok(claim?.is_some_and(|it| is_own(step, progress, it.name()))),
        }
    }
}

/// Whether a [name](Successor::name) is this follower's. It has had no token before cluster version 11, or if it was forced at once.
fn is_own(step: &Step, progress: &Progress, name: u64) -> bool {
    [progress.token, step.gateway().cluster()].contains(&Some(name))
}

fn own_number(step: &Step) -> Result<u64> {
    step.gateway().cluster().ok_or_else(Failure::panic)
}

fn promote(step: &mut Step, progress: &Progress, is_lossless: bool) -> Flow {
    ask_for(step, ReplicationEffect::Promote(is_lossless));
    Break(Some(Stage::ended(Reply::ok(&endpoints::promoted(progress.after, is_lossless)))))
}
