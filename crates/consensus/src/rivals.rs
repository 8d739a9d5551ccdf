//! Keeps two members that campaign at the same moment from splitting the vote.
//!
//! Each asks for a pre-vote, and with equal logs each would grant the other's, so that both became candidates. But a request that
//! crosses ours arrives before the answer to ours. So the member in the later seat knows of its rival in time, and does without
//! that one's pre-vote. Raft bears the loss of any message, so this decides only how soon there is a leader.

use raft::eraftpb::{Message, MessageType};

#[derive(Default)]
pub struct Rivals {
    /// The term and the log's end in this member's last request for pre-votes.
    asked_for: Option<(u64, u64, u64)>,
    /// Those in earlier seats that have asked for the same since.
    ahead: Vec<u64>,
}

impl Rivals {
    /// Takes note of a message that this member sends.
    pub fn note(&mut self, message: &Message) {
        if message.msg_type == MessageType::MsgRequestPreVote {
            *self = Rivals { asked_for: Some(claim(message)), ahead: Vec::new() };
        }
    }

    /// Whether a message that has come may be acted on.
    pub fn heeds(&mut self, message: &Message) -> bool {
        let is_ahead = self.ahead.contains(&message.from);
        match message.msg_type {
            MessageType::MsgRequestPreVoteResponse => message.reject || !is_ahead,
            MessageType::MsgRequestPreVote => {
                let is_rival = message.from < message.to && self.asked_for == Some(claim(message));
                self.ahead.extend((is_rival && !is_ahead).then_some(message.from));
                true
            }
            _ => true,
        }
    }
}

fn claim(request: &Message) -> (u64, u64, u64) {
    (request.term, request.log_term, request.index)
}
