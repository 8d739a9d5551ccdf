//! The cluster's three ways of counting: epochs, versions and log time.

use crate::{IndexId, Recording};
use epochal_compat::{ClusterVersion, Since};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, ops::Add, time::Duration};

/// One step of the cluster's single history. The collection at epoch E is the result of all writes up to E.
/// The first, which is usually 0, is the empty collection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Names one version of one document within its index; clients see it as `_seq_no`.
///
/// The coordinator hands these out when it seals an epoch, so they grow with the epoch, are never reused, and mean
/// the same on every node. A posting list is a sorted list of them.
pub type Seq = u64;

/// Milliseconds for which the cluster has had a leader, as recorded in the coordinator's log.
///
/// It never runs faster than real time and owes nothing to any wall clock, so replicas can expire things by it and
/// still agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogTime(pub u64);

impl Add<Duration> for LogTime {
    type Output = LogTime;

    fn add(self, span: Duration) -> LogTime {
        LogTime(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// Names the process that led the coordinator when an epoch was sealed. It is drawn at random, and is zero before cluster version 10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era(pub u64);

/// Milliseconds since 1970, by some node's clock. It is what `now` means in a search, and nothing expires by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallTime(pub i64);

/// What every replica must know about an epoch, besides its writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochHead {
    /// The epoch described.
    pub epoch: Epoch,
    /// By whose rules it is applied. Replicas hear of an upgrade at different times, but all see it begin with one
    /// epoch.
    pub cluster_version: Since<6, ClusterVersion>,
    /// When it was sealed.
    pub time: LogTime,
    /// The oldest epoch that must stay readable without a pin. It never passes the watermark and never goes back.
    pub horizon: Epoch,
    /// Whether this epoch must stay readable until a later one lists it as `unpinned`.
    pub pinned: bool,
    /// Earlier epochs whose last pin has ended.
    pub unpinned: Vec<Epoch>,
    /// Deleted indexes that nobody can read any more, and volumes of change logs.
    pub dropped: Vec<IndexId>,
    /// The indexes that it writes to and that a restore or a copy is filling. Their deletions are kept for that.
    pub being_filled: Since<7, BTreeMap<IndexId, Filling>>,
    /// The indexes that it writes to and that are followed.
    pub recorded: Since<8, BTreeMap<IndexId, Recording>>,
    /// Tells it from an epoch of the same number in another history.
    pub era: Since<10, Era>,
}

/// What partitions need to know of an index's [fills](crate::Fill).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filling {
    /// A copy may be about to replace the documents from before this epoch.
    pub replaces_before: Option<Epoch>,
    /// See [`FillPhase::suspends_rules`](crate::FillPhase::suspends_rules).
    pub suspends_rules: bool,
}
