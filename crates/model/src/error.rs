//! The errors that a client can be given.

use serde::{Deserialize, Serialize};

/// Why a request, or one item of it, failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct Error {
    /// What the caller may conclude.
    pub kind: ErrorKind,
    /// The cause, and where possible the cure, in words.
    pub reason: String,
}

/// Every kind but [`ErrorKind::OutcomeUnknown`] means that the write was not applied and never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorKind {
    /// The request is well formed, but asks for something impossible or unsupported.
    IllegalArgument,
    /// A document is not JSON, or does not fit its mapping.
    BadDocument,
    /// A document has a field that its index neither maps nor ignores.
    UnmappedField,
    /// No index has that name at the epoch that was read.
    IndexNotFound,
    /// An index of that name exists already.
    IndexExists,
    /// No index may have that name.
    BadIndexName,
    /// No alias may have that name.
    BadAliasName,
    /// There is no such alias to remove.
    AliasMissing,
    /// A partial update found nothing to update.
    DocumentMissing,
    /// A `create` met a document, or a condition met another version.
    VersionConflict,
    /// An idempotency key came back with another body.
    KeyReused,
    /// The point in time has expired or was closed.
    PinMissing,
    /// There is too much work waiting. Try again later.
    Overloaded,
    /// Too many disks are short of space. Only deletes are taken until there is more.
    DisksFull,
    /// No majority is in reach, or no replica in reach holds the snapshot.
    Unavailable,
    /// The write may or may not take effect, whole or not at all.
    OutcomeUnknown,
    /// The request would take more memory than one may have, so trying again is of no use.
    OverBudget,
    /// The request outlasted its timeout, though all that it needed was in reach. No node sends this to another.
    TimedOut,
    /// An item is sound, but its request or its epoch had no room for it.
    NoRoom,
    /// A write has to wait until the catalog has room, or a restore has gone further.
    Blocked,
    /// A document has a field that its index will map only once it has been restored.
    UnmappedForNow,
    /// A script cannot be compiled, or has failed.
    Script,
    /// A script has made a field that its gateway had not foreseen, and so had not mapped.
    Unforeseen,
    /// No script is stored under that id.
    ScriptMissing,
    /// The changes that were asked for are no longer kept. No node sends this to another.
    ChangesGone,
    /// The index's settings let no document change.
    WriteBlocked,
    /// The request's API key does not allow it. No node sends this to another.
    Forbidden,
    /// A write has met another version than its gateway had mapped its fields for.
    Overtaken,
    /// The index is closed.
    IndexClosed,
    /// The index requires a routing.
    RoutingMissing,
    /// The request's idempotency key has come from the cluster that this one has followed. From cluster version 10.
    AlreadyApplied,
}

impl ErrorKind {
    /// An error of this kind.
    pub fn because(self, reason: impl Into<String>) -> Error {
        Error { kind: self, reason: reason.into() }
    }

    /// Whether an item of a bulk that failed so is to be sent again.
    pub fn is_temporary(self) -> bool {
        matches!(self, ErrorKind::NoRoom | ErrorKind::Blocked | ErrorKind::UnmappedForNow | ErrorKind::Overtaken)
    }
}

impl Error {
    /// For long work that has waited in vain for its turn.
    pub fn without_a_turn(has_timed_out: bool) -> Error {
        let reason = "this gateway is working on as many slow requests as it can";
        if has_timed_out { Error::timed_out() } else { ErrorKind::Overloaded.because(reason) }
    }

    /// The error for a request whose own work outlasted its timeout.
    pub fn timed_out() -> Error {
        ErrorKind::TimedOut.because(
            "this request's own work outlasted its [timeout], and it had no effect; ask for less, or allow it more time",
        )
    }

    /// The error for a read or a write of a closed index.
    pub fn closed(name: &str) -> Error {
        ErrorKind::IndexClosed.because(format!("index [{name}] is closed; POST /{name}/_open opens it"))
    }

    /// The error for a get or a write that lacks the routing which its index requires.
    pub fn routing_missing(index: &str) -> Error {
        ErrorKind::RoutingMissing.because(format!("routing is required for [{index}]"))
    }

    /// The error for a change to an index with `blocks.read_only`.
    pub fn read_only(name: &str) -> Error {
        ErrorKind::WriteBlocked.because(format!("index [{name}] blocked by: [FORBIDDEN/5/index.blocks.read_only];"))
    }

    /// The error for an index name that means nothing.
    pub fn no_such_index(name: &str) -> Error {
        ErrorKind::IndexNotFound.because(format!("no such index [{name}]"))
    }
}
