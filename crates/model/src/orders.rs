//! What an operator can say about the cluster's size and how it changes.

use crate::Epoch;
use serde::{Deserialize, Serialize};
use std::num::{NonZeroU16, NonZeroU32};
use std::time::Duration;

/// How large a new cluster is, and where its epochs begin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Size {
    /// The layout is made once this many nodes have registered.
    pub nodes: usize,
    /// How many partitions it keeps. Otherwise their number follows the document nodes.
    pub partitions: Option<NonZeroU16>,
    /// How many groups it keeps. Without this, their number follows that of the term nodes.
    pub groups: Option<NonZeroU16>,
    /// Its *origin*, the epoch at which it is empty. That is 0, unless clients have seen the epochs of a predecessor.
    pub origin: Epoch,
}

/// When and how fast replicas are moved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// How long a node may be silent before its replicas are rebuilt elsewhere in its zone.
    pub rebuild_after: Duration,
    /// The megabytes a second at which a node copies a replica that is moved to it.
    pub copy_rate: NonZeroU32,
}

impl Default for Policy {
    fn default() -> Policy {
        // Long enough for a machine to reboot, and a third of a gigabit network.
        Policy { rebuild_after: Duration::from_secs(300), copy_rate: const { NonZeroU32::new(40).unwrap() } }
    }
}

/// A change that an operator asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Move all replicas off the nodes with these names, dead or alive, and then forget the nodes.
    Remove(Vec<String>),
    /// Change parts of the [`Policy`].
    Set {
        /// See [`Policy::rebuild_after`].
        rebuild_after: Option<Duration>,
        /// See [`Policy::copy_rate`].
        copy_rate: Option<NonZeroU32>,
    },
    /// Raise the cluster version to what the nodes have been upgraded for. No node can go back after that.
    FinishUpgrade,
    /// Rebuild this zone's replicas on the nodes of the others.
    Evacuate(String),
    /// Move them back.
    EndEvacuation(String),
}
