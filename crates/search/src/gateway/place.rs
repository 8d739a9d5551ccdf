//! Which groups have a list's postings.

use crate::batch::Batch;
use epochal_model::{GroupId, Index, Split, Term};
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq)]
pub enum Place {
    Whole(GroupId),
    /// The list is of one term. Each of several groups has those of its postings that the split gives it.
    Split(Arc<Split>),
}

impl Place {
    pub fn of(index: &Index, term: &Term) -> Place {
        let Some(split) = index.split(term) else { return Place::Whole(index.group_of(term)) };
        let place = Place::Split(split.clone());
        match place.groups(index)[..] {
            [only] => Place::Whole(only),
            _ => place,
        }
    }

    /// The group, if there is just one.
    pub fn whole(&self) -> Option<GroupId> {
        match self {
            Place::Whole(group) => Some(*group),
            Place::Split(_) => None,
        }
    }

    /// Ascending.
    pub fn groups(&self, index: &Index) -> SmallVec<[GroupId; 8]> {
        let mut groups = match self {
            Place::Whole(group) => return smallvec![*group],
            Place::Split(split) => split.shards().map(|shard| index.group_of_shard(shard)).collect::<SmallVec<_>>(),
        };
        groups.sort_unstable();
        groups.dedup();
        groups
    }
}

/// Deals candidates out to the groups that would have their postings of a split term. Groups that get none are left out.
pub fn deal(batch: &Batch, index: &Index, split: &Split) -> Vec<(GroupId, Batch)> {
    let mut hands: SmallVec<[(GroupId, Vec<usize>); 8]> = SmallVec::new();
    let mut hand_of_shard = vec![0; index.shards as usize];
    for shard in split.shards() {
        let group = index.group_of_shard(shard);
        hand_of_shard[shard as usize] = hands.iter().position(|(other, _)| *other == group).unwrap_or_else(|| {
            hands.push((group, Vec::with_capacity(batch.len() / 2)));
            hands.len() - 1
        });
    }
    for (place, &seq) in batch.seqs.iter().enumerate() {
        hands[hand_of_shard[split.shard_at(seq) as usize]].1.push(place);
    }
    let dealt = hands.into_iter().filter(|(_, places)| !places.is_empty());
    dealt.map(|(group, places)| (group, batch.pick(&places))).collect()
}
