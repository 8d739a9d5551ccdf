//! Lets two replicas vacate the seat of a third that stays silent, so that either can then recover from the other.
//!
//! [Recovery](crate::recovery) needs both peers because the absent one may have committed something with us that the other
//! lacks. While both survivors still run, they can rule that out with two entries of the log:
//!
//! ```text
//!   full <──> suspended <──> vacant
//! ```
//!
//! A replica goes by the last such entry in its own log, committed or not, and counts no vote or acknowledgement of a
//! seat that is suspended or vacant. A leader takes a step only once it has committed the one before, and an entry of its
//! own term. So when either survivor's log says "vacant", both have stopped counting the third, and all that is committed
//! is on both of their disks. Every quorum is still two of the three, so Raft's membership never changes.
//!
//! `testing/spec/src/vacating.rs` is the model.

use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::wire::peer_of;

/// Which replicas vote. A seat is a position in [`Config::peers`](crate::Config::peers).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seating {
    /// All of them do.
    #[default]
    Full,
    /// This one does not, but a replica that recovers must still hear from it.
    Suspended(usize),
    /// This one does not, and nobody waits for it.
    Vacant(usize),
}

/// What one replica can say of another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    #[default]
    Unsure,
    /// It has just shown that it takes part.
    Heard,
    /// It has not shown that for a long time, or cannot be connected to.
    Silent,
}

impl Seating {
    /// The seat that does not vote.
    pub fn excluded(self) -> Option<usize> {
        match self {
            Seating::Full => None,
            Seating::Suspended(seat) | Seating::Vacant(seat) => Some(seat),
        }
    }

    /// The next step, given what the two others can say of a seat. One bad link must not cost a sound replica its vote.
    pub(crate) fn after(self, seat: usize, contacts: [Contact; 2]) -> Option<Seating> {
        let is_heard = contacts.contains(&Contact::Heard);
        match self {
            Seating::Full => (contacts == [Contact::Silent; 2]).then_some(Seating::Suspended(seat)),
            _ if self.excluded() != Some(seat) => None,
            Seating::Suspended(_) => Some(if is_heard { Seating::Full } else { Seating::Vacant(seat) }),
            Seating::Vacant(_) => is_heard.then_some(Seating::Suspended(seat)),
        }
    }

    /// Whether a message may be acted on. No answer from or to the excluded seat counts. Its requests do, since it may have
    /// been elected by a log that overrules ours.
    pub(crate) fn heeds(self, message: &Message) -> bool {
        use MessageType::*;
        let is_answer = matches!(
            message.msg_type,
            MsgAppendResponse | MsgHeartbeatResponse | MsgRequestPreVoteResponse | MsgRequestVoteResponse
        );
        !is_answer || self.excluded().is_none_or(|seat| ![message.from, message.to].map(peer_of).contains(&Some(seat)))
    }
}
