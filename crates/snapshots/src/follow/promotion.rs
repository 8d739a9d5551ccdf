//! Decides when a follower claims its source's place, and when it takes it. `testing/spec/src/promotion.rs` is the model.
//!
//! A source may have several repositories, each with a claim. So only the fence, which names one successor, says whose place it is.

use super::tail::Outlook;
use super::{Opened, Progress, ask_for, endpoints};
use crate::format::*;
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
            FollowerOrder::Force if is_whole => Ok(Break(Some(promote(step, progress, true)))),
            FollowerOrder::Force if self.tail.segments().is_empty() => match self.outlook(progress).await? {
                Outlook::More | Outlook::Growth => Ok(Continue(())),
                Outlook::End => Ok(Break(Some(promote(step, progress, false)))),
                Outlook::Snapshot(_) | Outlook::Gap(_) => match self.later_beacon(progress, following).await? {
                    Some(beacon) => progress.reload(step, beacon).await.map(|()| Break(None)),
                    None => {
                        let path = segment_path(&progress.beacon.stream, progress.after);
                        let how = "is missing or damaged, and no sound snapshot leads to the log beyond it";
                        Ok(Break(progress.fall_back(step, self.store.damaged(&path, how))))
                    }
                },
            },
            FollowerOrder::Promote if progress.has_rival => self.withdraw(step, progress).await,
            FollowerOrder::Promote if progress.awaits_deletes(step, following) => Ok(Continue(())),
            FollowerOrder::Promote if !progress.has_claimed => self.claim_once_caught_up(step, progress).await,
            FollowerOrder::Promote if is_whole => Ok(Break(Some(promote(step, progress, true)))),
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
                Outlook::End | Outlook::Growth => break,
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
            } else if first.stream.is_some() && first.stream != claim.stream {
                self.store.replace_root(&path, &claim).await?;
            }
        }
        progress.has_claimed = true;
        Ok(Break(None))
    }

    /// Tells the source to stop, whatever state its backup is in, and whoever has claimed its place before.
    pub(super) async fn claim_by_force(
        &self,
        step: &Step,
        progress: &mut Progress,
        following: &Following,
    ) -> Result<()> {
        // It has another name than the planned one, whose fence may have been lifted since.
        let claim = Successor { cluster: own_number(step)?, stream: None, token: progress.token.map(|it| !it) };
        // A source at version 10 would pass this file over, and then be fenced by its upgrade.
        let is_of_11 = progress.beacon.has_deletes
            || following.points.last().is_some_and(|it| it.epoch > following.old_rules_through.0);
        if is_of_11 && step.gateway().known_cluster_version() >= ClusterVersion::V11 {
            self.store.replace_root(&forced_successor_path(progress.source), &claim).await?;
        }
        self.store.replace_root(&successor_path(progress.source), &claim).await?;
        (progress.has_claimed, progress.has_forced) = (true, true);
        Ok(())
    }

    /// What the source would have written for its newest snapshot beyond the last sync point. It may have been lost before it
    /// could, or its beacon may be damaged, or name one that is.
    pub(super) async fn unlit_beacon(&self, progress: &Progress, following: &Following) -> Result<Option<Beacon>> {
        let (manifests, streams) = (self.store.roots().await?.manifests, self.store.streams().await?);
        let heads = manifests.iter().rev().map(|it| &it.head);
        let heads = heads.filter(|it| it.cluster == progress.source && it.has_originals);
        // A load or its first round may have failed, and an earlier snapshot may do.
        let last_point = following.points.last().map(|it| it.source_epoch);
        for head in heads.filter(|it| Some(it.epoch) > last_point && !progress.given_up.contains(&it.uuid)) {
            for (stream, afters) in streams.iter().filter(|(stream, _)| head.is_base_of(stream)) {
                // A snapshot that begins at a segment's very end is marked by the next.
                for &after in afters.iter().rev().filter(|&&after| after <= head.epoch).take(2) {
                    let beacon = Beacon::of(head, stream.clone(), after);
                    if self.store.sound_segment(stream, after).await?.is_some_and(|it| beacon.may_begin_with(&it)) {
                        return Ok(Some(beacon));
                    }
                }
            }
        }
        Ok(None)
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
        let claim = self.store.sound_root::<Successor>(&successor_path(progress.source)).await?;
        Ok(claim.is_some_and(|it| is_own(step, progress, it.name())))
    }
}

/// Whether a [name](Successor::name) is this follower's. It has had no token before cluster version 11, or if it was forced at once.
fn is_own(step: &Step, progress: &Progress, name: u64) -> bool {
    [progress.token, progress.token.map(|it| !it), step.gateway().cluster()].contains(&Some(name))
}

fn own_number(step: &Step) -> Result<u64> {
    step.gateway().cluster().ok_or_else(Failure::panic)
}

pub(super) fn promote(step: &mut Step, progress: &Progress, is_lossless: bool) -> Stage<Progress> {
    ask_for(step, ReplicationEffect::Promote(is_lossless));
    Stage::ended(Reply::ok(&endpoints::promoted(progress.after, is_lossless)))
}
