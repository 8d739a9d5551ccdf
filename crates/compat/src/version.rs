//! The versions that there have been, and those that this build supports.

use serde::{Deserialize, Serialize};
use std::fmt;

/// One state of the protocol, of the formats, and of the rules by which commands and epochs are applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// The first that a cluster can be upgraded from, by way of later releases. Data of an earlier one is brought over by a backup.
    pub const FIRST: ClusterVersion = ClusterVersion(5);
    /// An epoch's head names the version by whose rules it is applied, a cluster holds fewer indexes, gateways have relays,
    /// and members announce epochs.
    pub const V6: ClusterVersion = ClusterVersion(6);
    /// The messages, formats and rules that it took to mend the bugs of version 6.
    pub const V7: ClusterVersion = ClusterVersion(7);
    /// Scripts, tasks, the feed of changes, snapshots and covering lists.
    pub const V8: ClusterVersion = ClusterVersion(8);
    /// The messages, formats and rules that it took to mend the bugs of version 8.
    pub const V9: ClusterVersion = ClusterVersion(9);
    /// The messages, formats and rules of release 0.10. `docs/upgrading.md` lists them.
    pub const V10: ClusterVersion = ClusterVersion(10);
    /// The messages, formats and rules that it took to mend the bugs of version 10.
    pub const V11: ClusterVersion = ClusterVersion(11);

    /// The last of those above.
    pub const NEWEST: ClusterVersion = ClusterVersion::V11;
}

impl Default for ClusterVersion {
    fn default() -> ClusterVersion {
        ClusterVersion::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster versions at which a node can take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supported {
    /// The first of them.
    pub oldest: ClusterVersion,
    /// The last.
    pub newest: ClusterVersion,
}

impl Supported {
    /// Those of this build.
    pub const BUILD: Supported = Supported { oldest: ClusterVersion::V9, newest: ClusterVersion::NEWEST };

    /// Whether there is a version that both have.
    pub fn overlaps(self, other: Supported) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }

    /// Unless these include a version, says so of whatever is at it, such as "the cluster", and says what to do.
    pub fn check(self, what: &str, version: ClusterVersion) -> Result<(), String> {
        let cure = if version > self.newest {
            "is too old: run a newer one, since there is no way back once an upgrade is finished"
        } else if (ClusterVersion::V6..self.oldest).contains(&version) {
            "is too new: start release 0.9 on every node, and run `epochal nodes finish-upgrade` with that. \
             See docs/upgrading.md"
        } else if version < self.oldest {
            "is too new: run `epochal migrate OLD_DIRECTORY NEW_DIRECTORY --with OLD_PROGRAM`"
        } else {
            return Ok(());
        };
        Err(format!("{what} is at cluster version {version}, and this node's build, which supports {self}, {cure}"))
    }
}

impl Default for Supported {
    fn default() -> Supported {
        Supported::BUILD
    }
}

impl fmt::Display for Supported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Supported { oldest, newest } = self;
        if oldest == newest { write!(f, "version {newest}") } else { write!(f, "versions {oldest} to {newest}") }
    }
}
