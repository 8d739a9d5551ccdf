//! Which groups have a list's postings.

use epochal_model::{GroupId, Grouping, Index, Placement, Seq, Term};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Place {
    Whole(GroupId),
    /// The list is of one hot term. For each of its placements, oldest first: its first seq, and the group of each piece.
    Split(Arc<[(Seq, Vec<GroupId>)]>),
    /// The list is of a pattern, so any of these groups may have a version. It never drives. From cluster version 10.
    Everywhere(Grouping),
}

impl Place {
    /// A pass asks about a list that is [everywhere](Place::Everywhere) as if this group had it. No true group has the number.
    pub const EVERY_GROUP: GroupId = GroupId(u16::MAX);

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
            Place::Split(_) | Place::Everywhere(_) => None,
        }
    }

    /// Ascending.
    pub fn groups(&self) -> SmallVec<[GroupId; 8]> {
        let mut groups: SmallVec<_> = match self {
            Place::Whole(group) => return smallvec![*group],
            Place::Everywhere(_) => return smallvec![Place::EVERY_GROUP],
            Place::Split(placements) => placements.iter().flat_map(|(_, groups)| groups).copied().collect(),
        };
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// Gives each of its [`groups`](Self::groups) the seqs that it could have. If there are several, it also tells which of
    /// them got each seq.
    pub fn deal_out(&self, seqs: Vec<Seq>) -> (Vec<(GroupId, Vec<Seq>)>, Vec<u16>) {
        let groups = self.groups();
        if let [only] = groups[..] {
            return (vec![(only, seqs)], Vec::new());
        }
        let mut shares: Vec<_> = groups.iter().map(|&group| (group, Vec::new())).collect();
        let pieces = seqs.into_iter().filter(|_| !groups.is_empty()).map(|seq| {
            // A seq from before every placement is in no piece, as any group will say.
            let group = self.group_at(seq).unwrap_or(groups[0]);
            // Pieces are few, and which one has a seq cannot be predicted, so this counts and does not branch.
            let piece = groups.iter().filter(|&&other| other < group).count();
            shares[piece].1.push(seq);
            piece as u16
        });
        let pieces = pieces.collect();
        (shares, pieces)
    }

    /// The group that has a version's posting, if the version is in the list.
    #[inline]
    pub fn group_at(&self, seq: Seq) -> Option<GroupId> {
        match self {
            Place::Whole(group) => Some(*group),
            Place::Everywhere(_) => Some(Place::EVERY_GROUP),
            Place::Split(placements) => {
                let (_, groups) = placements.iter().rfind(|(from, _)| *from <= seq)?;
                groups.get(Placement::piece_of(seq, groups.len())).copied()
            }
        }
    }
}
