//! Several stops of a trip, which the groups can make among themselves.
//!
//! ```text
//!                     candidates              candidates, dealt out
//!  gateway --> driver ----------> next group -----+---> a piece of a split term --+
//!     ^                                           +---> another piece ------------+
//!     +------------------------------ a log from each ----------------------------+
//! ```
//!
//! Candidates then cross the network once and not twice, and `n` stops take `n + 1` messages in a row and not `2n`. A
//! journey ends at a split list, so that it branches at most once. It carries all that it needs, so groups still keep no
//! state, and it gives the same result if the gateway makes each step itself.

use crate::batch::Batch;
use crate::packing::PackedBatch;
use crate::step::{Answer, List, Outcome, Reply, Request, Source, Step, Visit};
use epochal_model::{Error, GroupId, Index, Split};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;

/// A step that is due, and those that are to follow from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Journey {
    group: GroupId,
    step: Step,
    /// The step's place among the trip's stops.
    stop: usize,
    ahead: Vec<Stop>,
    /// Whether the last of those is the trip's last.
    harvests: bool,
    log: Log,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stop {
    Whole(GroupId, Vec<List>),
    Split(Dealer, Vec<List>),
}

/// The replies of a journey's steps. Candidates that went on to another step have been taken out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Log {
    pub(crate) entries: Vec<Entry>,
    /// How many of the journey's branches are not in it yet.
    missing: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub stop: usize,
    pub group: GroupId,
    pub reply: Reply,
}

/// What is to be done after a step of a [`Journey`].
pub enum Next {
    /// Each of these goes to its group. There is at least one.
    Onward(Vec<Journey>),
    /// This goes to the gateway.
    Back(Log),
}

impl Journey {
    pub(crate) fn new(group: GroupId, visit: Visit, stop: usize, ahead: Vec<Stop>, harvests: bool) -> Journey {
        let log = Log { entries: Vec::new(), missing: 0 };
        Journey { group, step: Step(Request::Visit(visit)), stop, ahead, harvests, log }
    }

    /// Where the step is due.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// The step that is due.
    pub fn step(&self) -> &Step {
        &self.step
    }

    /// Every group that it may come to. Some may come twice.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        std::iter::once(self.group).chain(self.ahead.iter().flat_map(Stop::groups).copied())
    }

    /// The [`Step::effort`] of all its steps.
    pub fn effort(&self) -> u32 {
        let ahead = self.ahead.iter().map(|stop| self.step.effort_with(stop.lists()) * stop.groups().len() as u32);
        ahead.fold(self.step.effort(), u32::saturating_add)
    }

    /// Goes on from the step's answer. If a group of the next stop is not in reach, the candidates go back instead.
    pub fn after(self, Answer(mut reply): Answer, is_in_reach: impl Fn(GroupId) -> bool) -> Result<Next, Error> {
        let Journey { group, step: Step(request), stop, mut ahead, harvests, mut log } = self;
        let (mut visit, batch) = match (request, &mut reply, ahead.first()) {
            (Request::Visit(mut visit), Reply::Visited { outcome: Outcome::Onward(batch), statistics, .. }, Some(next))
                // All are asked about, since asking is what has them connected to.
                if batch.len() > 0 && next.groups().iter().filter(|&&group| !is_in_reach(group)).count() == 0 =>
            {
                if !statistics.fields.is_empty() {
                    statistics.weigh(&mut Arc::make_mut(&mut visit.task).score);
                }
                (visit, std::mem::take(batch))
            }
            _ => {
                log.entries.push(Entry { stop, group, reply });
                return Ok(Next::Back(log));
            }
        };
        log.entries.push(Entry { stop, group, reply });

        let next = ahead.remove(0);
        visit.last = harvests && ahead.is_empty();
        Ok(Next::Onward(match next {
            Stop::Whole(group, lists) => {
                let visit = Visit { source: Source::Carried(batch), lists, ..visit };
                vec![Journey { log, ..Journey::new(group, visit, stop + 1, ahead, harvests) }]
            }
            Stop::Split(dealer, lists) => {
                let hands = dealer.deal(&batch.unpack()?);
                (visit.lists, log.missing) = (lists, hands.len() - 1);
                let branch = |(group, hand): (GroupId, Batch)| {
                    let visit = Visit { source: Source::Carried(PackedBatch::new(&hand)), ..visit.clone() };
                    // The first branch takes the entries so far.
                    let log = Log { entries: std::mem::take(&mut log.entries), ..log };
                    Journey { log, ..Journey::new(group, visit, stop + 1, Vec::new(), harvests) }
                };
                hands.into_iter().map(branch).collect()
            }
        }))
    }
}

impl Stop {
    fn groups(&self) -> &[GroupId] {
        match self {
            Stop::Whole(group, _) => std::slice::from_ref(group),
            Stop::Split(dealer, _) => &dealer.groups,
        }
    }

    fn lists(&self) -> &[List] {
        let (Stop::Whole(_, lists) | Stop::Split(_, lists)) = self;
        lists
    }
}

impl Log {
    /// Whether every branch of the journey is in it.
    pub fn is_whole(&self) -> bool {
        self.missing == 0
    }

    /// Adds another branch.
    pub fn join(mut self, branch: Log) -> Log {
        self.entries.extend(branch.entries);
        Log { missing: self.missing.saturating_sub(1), ..self }
    }
}

/// Knows which group would have each candidate's posting of a split term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dealer {
    split: Arc<Split>,
    groups: SmallVec<[GroupId; 8]>,
    /// For each of the split's shards, the place of its group among those.
    hands: Vec<usize>,
}

impl Dealer {
    pub fn new(index: &Index, split: &Arc<Split>) -> Dealer {
        let mut groups = SmallVec::<[GroupId; 8]>::new();
        let hand = |shard| {
            let group = index.group_of_shard(shard);
            groups.iter().position(|&other| other == group).unwrap_or_else(|| {
                groups.push(group);
                groups.len() - 1
            })
        };
        let hands = split.shards().map(hand).collect();
        Dealer { split: split.clone(), groups, hands }
    }

    /// Groups that get no candidates are left out.
    pub fn deal(&self, batch: &Batch) -> Vec<(GroupId, Batch)> {
        let mut hand_of_shard = vec![0; self.split.shards().max().map_or(0, |last| last as usize + 1)];
        self.split.shards().zip(&self.hands).for_each(|(shard, &hand)| hand_of_shard[shard as usize] = hand);
        let mut hands: SmallVec<[Vec<usize>; 8]> =
            self.groups.iter().map(|_| Vec::with_capacity(batch.len() / 2)).collect();
        for (place, &seq) in batch.seqs.iter().enumerate() {
            hands[hand_of_shard[self.split.shard_at(seq) as usize]].push(place);
        }
        let dealt = self.groups.iter().zip(hands).filter(|(_, places)| !places.is_empty());
        dealt.map(|(&group, places)| (group, batch.pick(&places))).collect()
    }
}
