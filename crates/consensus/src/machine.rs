//! What the log is applied to.

use std::io;

use bytes::Bytes;
use epochal_platform::rpc::{Address, Peer, Rpc};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Config, Tenure};

/// The state that is replicated. It is shared with its owner, through interior locking.
///
/// Its methods run on the task that also sends heartbeats, so they should return within milliseconds.
pub trait StateMachine: Send + Sync + 'static {
    /// A change to the state.
    type Command: Serialize + DeserializeOwned + Send + 'static;
    /// What the proposer of a command gets back.
    type Output: Send + 'static;

    /// Applies the next committed command. No command is applied twice in one process.
    fn apply(&self, command: Self::Command) -> Self::Output;

    /// Says, after any commands, how many of the last that were applied a leader may be alone in knowing to be committed.
    /// If it stopped now, the others would apply those only after an election.
    fn note_unshared(&self, _commands: u64) {}

    /// Says that all which was committed before this process took part under this tenure has been applied.
    fn note_tenure(&self, _: Tenure) {}

    /// A few other nodes that would be lost together with the replica at this place among the peers.
    fn neighbours(&self, _place: usize) -> Vec<Peer> {
        Vec::new()
    }

    /// Fails if this build must not apply any more, as after a command that changes the rules. The replica then stops.
    fn check(&self) -> io::Result<()> {
        Ok(())
    }

    /// Why the replica at this address must not take part with a log, given its snapshot and all commands after that,
    /// committed or not. Nothing is applied.
    fn objection(
        _: &Config,
        _address: &str,
        _snapshot: &[Bytes],
        _: impl Iterator<Item = Self::Command>,
    ) -> Option<String> {
        None
    }

    /// The address of the replica that, by such a log, has taken over this place among the peers from a machine at this
    /// address. If that machine's disk `is_empty`, it may be the same replica, which has taken its disk elsewhere.
    fn successor(
        _place: usize,
        _address: &str,
        _is_empty: bool,
        _snapshot: &[Bytes],
        _: impl Iterator<Item = Self::Command>,
    ) -> Option<Address> {
        None
    }

    /// Whether, by such a log, this place among the peers may still be that of a machine at another address.
    fn changes_hands(
        _place: usize,
        _address: &str,
        _snapshot: &[Bytes],
        _: impl Iterator<Item = Self::Command>,
    ) -> bool {
        false
    }

    /// Whether such a log ends with this place among the peers at this address.
    fn is_held_at(_place: usize, _address: &str, _snapshot: &[Bytes], _: impl Iterator<Item = Self::Command>) -> bool {
        true
    }

    /// Whether our own log has all that a peer has applied, as far as that peer can be brought to say. If so, ours is no copy's.
    ///
    /// The peer's log is given as above. We are known to have its snapshot and the first `shared` commands, unless that is `None`.
    fn has_all_applied_by(
        _: (&Rpc, &Peer),
        _own_snapshot: &[Bytes],
        _snapshot: &[Bytes],
        _: impl Iterator<Item = Self::Command> + Send,
        _shared: Option<usize>,
    ) -> impl Future<Output = bool> + Send {
        async { true }
    }

    /// Encodes the effect of everything applied, in any number of parts. A part that the machine holds anyway is not
    /// copied.
    fn snapshot(&self) -> Vec<Bytes>;

    /// Replaces the state with a later one.
    fn restore(&self, snapshot: &[Bytes]) -> io::Result<()>;
}

/// Why a proposal has no output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command is certainly not in the log.
    #[error("this replica is not the leader")]
    NotLeader,
    /// The command may yet commit.
    #[error("the leader stepped down before it learned whether the command was committed")]
    Unknown,
}
