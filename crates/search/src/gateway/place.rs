//! Which groups have a list's postings.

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
