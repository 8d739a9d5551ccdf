//! Which groups have a list's postings.

use epochal_model::{GroupId, Index, Placement, Seq, Term};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Whole(GroupId),
    /// The list is of one hot term. For each of its placements, oldest first: its first seq, and the group of each piece.
    Split(Arc<[(Seq, Vec<GroupId>)]>),
}

impl Place {
    pub fn of(index: &Index, term: &Term) -> Place {
        let Some(split) = index.split(term) else { return Place::Whole(index.group_of(term)) };
        let groups =
            |placement: &Placement| placement.pieces.iter().map(|&shard| index.group_of_shard(shard)).collect();
        let place = Place::Split(split.placements().iter().map(|it| (it.from, groups(it))).collect());
        match place.groups()[..] {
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
    pub fn groups(&self) -> SmallVec<[GroupId; 8]> {
        let mut groups: SmallVec<_> = match self {
            Place::Whole(group) => return smallvec![*group],
            Place::Split(placements) => placements.iter().flat_map(|(_, groups)| groups).copied().collect(),
        };
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// The group that has a version's posting, if the version is in the list.
    #[inline]
    pub fn group_at(&self, seq: Seq) -> Option<GroupId> {
        match self {
            Place::Whole(group) => Some(*group),
            Place::Split(placements) => {
                let (_, groups) = placements.iter().rfind(|(from, _)| *from <= seq)?;
                groups.get(Placement::piece_of(seq, groups.len())).copied()
            }
        }
    }
}
