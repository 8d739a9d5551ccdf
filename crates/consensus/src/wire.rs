//! What replicas say to each other.
//!
//! Raft's messages travel in our own encoding, not as the library's protocol buffers. That admits only the kinds of
//! message that we use, and keeps a peer's bytes away from a parser that recurses without limit.

use epochal_compat::Since;
use epochal_platform::rpc::Request;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::image::{Entry, Image, Position, RaftTerm, Snapshot};
use crate::seating::Contact;
use crate::tenure::{Holders, Tenures};

/// Raft messages, with the tickets that [`crate::links`] explains.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub from: usize,
    /// The ticket that the sender holds from the receiver.
    pub held: u64,
    /// The ticket that the receiver must show to the sender.
    pub issued: u64,
    pub messages: Vec<Message>,
    /// What the sender can say of the third replica, if that bears on its seat.
    pub third: Since<8, Contact>,
    pub tenures: Since<9, Tenures>,
    /// Whether the sender's link to the third replica is much worse than that to the receiver.
    pub is_third_outdone: Since<10, bool>,
    /// Whether the receiver is to [collect](crate::courier) the sender's envelopes.
    pub awaits_courier: Since<10, bool>,
}

impl Request for Envelope {
    const METHOD: u16 = 100;
    type Reply = ();
}

/// "Which envelopes have you [left for me](crate::courier), and for whom is each?" Only a replica of cluster version 10 asks for this call.
#[derive(Serialize, Deserialize)]
pub struct Collect {
    pub from: usize,
}

impl Request for Collect {
    const METHOD: u16 = 104;
    type Reply = Vec<(usize, Envelope)>;
}

/// Before a claim: "does another process take part at my address?"
#[derive(Serialize, Deserialize)]
pub struct Knock {
    pub from: usize,
}

impl Request for Knock {
    const METHOD: u16 = 103;
    type Reply = Option<bool>;
}

/// Recovery's first round: "forget all that I have told you".
#[derive(Serialize, Deserialize)]
pub struct Fence {
    pub from: usize,
    /// Where the sender listens.
    pub address: String,
    /// With the one that it claims.
    pub tenures: Since<9, Tenures>,
}

impl Request for Fence {
    const METHOD: u16 = 101;
    /// `None` asks the caller to try again.
    type Reply = Option<()>;
}

/// Recovery's second round: "my log ends here; what do you have?"
#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub last: Position,
}

impl Request for Survey {
    const METHOD: u16 = 102;
    /// `None` while the replica cannot read its disk.
    type Reply = Option<Report>;
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub term: RaftTerm,
    /// Where its log ends.
    pub last: Position,
    /// Present if its log is better than the caller's.
    pub better: Option<Image>,
    /// Present once it knows that the cluster has version 9.
    pub holders: Since<9, Option<Holders>>,
    pub takes_part: Since<9, bool>,
    /// See [`Config::takes_back`](crate::Config::takes_back).
    pub takes_back: Since<9, bool>,
    /// The peer that an operator has [given up for good](crate::Config::is_absent_for_good).
    pub lost_peer: Since<9, Option<usize>>,
    /// The replica without a vote, which is to [collect](crate::courier) this one's envelopes.
    pub awaits_courier: Since<10, Option<usize>>,
}

impl Survey {
    /// Asks for no log.
    pub const BRIEF: Survey = Survey { last: Position { term: u64::MAX, index: u64::MAX } };

    /// Asks for any log.
    pub const WHOLE: Survey = Survey { last: Position { term: 0, index: 0 } };

    /// All that the image has to say.
    pub fn answer(&self, image: &Image) -> Report {
        let last = image.last();
        let better = (last > self.last).then(|| image.clone());
        Report {
            term: image.ballot.term,
            last,
            better,
            holders: Since(None),
            takes_part: Since(false),
            takes_back: Since(false),
            lost_peer: Since(None),
            awaits_courier: Since(None),
        }
    }
}

impl Report {
    pub fn holders(&self) -> Holders {
        self.holders.0.unwrap_or(Holders { known: Tenures::default(), own: Some(Default::default()) })
    }
}

/// The kinds of Raft message that cross the network. A [`Message`] names one by its place here.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    // From cluster version 10.
    MessageType::MsgTimeoutNow,
];

/// The fields of the library's message that those kinds use.
#[derive(Serialize, Deserialize)]
pub struct Message {
    kind: usize,
    term: RaftTerm,
    log: Position,
    commit: Position,
    reject_hint: Option<u64>,
    /// The entries that follow `log`.
    entries: Vec<Entry>,
    snapshot: Option<Snapshot>,
}

impl Message {
    pub fn from_raft(message: &eraftpb::Message) -> Option<Self> {
        Some(Self {
            kind: KINDS.iter().position(|kind| *kind == message.msg_type)?,
            term: message.term,
            log: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject_hint: message.reject.then_some(message.reject_hint),
            entries: message.entries.iter().map(Entry::from_raft).collect(),
            snapshot: message.snapshot.as_ref().map(Snapshot::from_raft),
        })
    }

    /// `None` if no replica can have sent this. The library would take a message without a term for a local one.
    pub fn to_raft(&self, from: usize, to: usize, voters: &eraftpb::ConfState) -> Option<eraftpb::Message> {
        let last = self.log.index.checked_add(self.entries.len() as u64)?;
        let indexes = (self.log.index..last).map(|previous| previous + 1);
        Some(eraftpb::Message {
            msg_type: *KINDS.get(self.kind)?,
            from: raft_id(from),
            to: raft_id(to),
            term: Some(self.term).filter(|term| *term > 0)?,
            log_term: self.log.term,
            index: self.log.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            entries: self.entries.iter().zip(indexes).map(|(entry, index)| entry.to_raft(index)).collect(),
            snapshot: self.snapshot.as_ref().map(|snapshot| snapshot.to_raft(voters)).into(),
            ..Default::default()
        })
    }
}

/// The library keeps id zero for "nobody".
pub fn raft_id(peer: usize) -> u64 {
    peer as u64 + 1
}

pub fn peer_of(raft_id: u64) -> Option<usize> {
    (raft_id as usize).checked_sub(1)
}
