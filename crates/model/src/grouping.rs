//! How many groups the shards are shared among, and how that changes while the cluster serves.
//!
//! ```text
//!  epochs:       origin          since                        the switch        horizon, and last pin
//!  old groups:  ---written and searched--------------------------|--kept for older epochs--|
//!  new groups:     |--empty--------|--written; all is reissued---|--written and searched------------>
//! ```
//!
//! No group is ever cut in two, and no posting moves. The new groups start empty and get every new version, as the old
//! ones still do. The documents that are older are [reissued](crate::Action::Reissue), and once there is none left, the
//! new groups have all that the old ones have. So at every epoch some one grouping is complete, and a search needs to
//! know of no other.

use crate::{Epoch, GroupId, Seq};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Groups that share all the shards of an index among them. Their numbers are consecutive, and are never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grouping {
    /// The number of the first.
    pub first: u16,
    /// How many there are, which is at least one.
    pub count: u16,
}

impl Grouping {
    /// The one that a cluster is founded with.
    pub fn founding(count: u16) -> Grouping {
        Grouping { first: 0, count }
    }

    /// The one that follows this, unless the numbers have run out.
    pub fn successor(self, count: u16) -> Option<Grouping> {
        let first = self.end();
        first.checked_add(count).map(|_| Grouping { first, count })
    }

    /// The number after the last.
    pub fn end(self) -> u16 {
        self.first + self.count
    }

    /// Ascending.
    pub fn ids(self) -> impl Iterator<Item = GroupId> + use<> {
        (self.first..self.end()).map(GroupId)
    }

    /// How many of these come before a group, if it is one of them.
    #[inline]
    pub fn place_of(self, GroupId(group): GroupId) -> Option<usize> {
        group.checked_sub(self.first).filter(|&place| place < self.count).map(usize::from)
    }
}

impl fmt::Display for Grouping {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "groups {} to {}", self.first, self.end() - 1)
    }
}

/// An index's way from the groups that it is searched in to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regrouping {
    /// The new groups.
    pub to: Grouping,
    /// They have the versions from this one on, and no others.
    pub from: Seq,
    /// All the other versions were written before this epoch.
    pub since: Epoch,
}
