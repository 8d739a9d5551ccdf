//! Everything a replica must remember, as one value in memory. It is saved, sent and adopted whole.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use bytes::Bytes;
use epochal_compat::Since;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};

use crate::seating::Seating;
use crate::tenure::Tenures;

/// A Raft term, which has nothing to do with the terms that are searched for.
pub type RaftTerm = u64;

/// Names a log entry. Of two logs, the *better* is the one whose last position is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: RaftTerm,
    pub index: u64,
}

/// The latest term that a replica has seen, and its vote in that term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// Zero until the replica is part of a cluster.
    pub term: RaftTerm,
    /// A Raft id, or zero while the vote is unspent.
    pub vote: u64,
    /// Those of the processes that it takes part with.
    pub tenures: Since<9, Tenures>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub term: RaftTerm,
    /// `None` in the entry with which a leader opens its term, and in one that changes the seating.
    pub command: Option<Bytes>,
    pub seating: Since<8, Option<Seating>>,
}

/// The state machine as it was after the entry at `last`. Index zero stands for the machine's initial state.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub last: Position,
    pub state: Vec<Bytes>,
    pub seating: Since<8, Seating>,
}

impl Snapshot {
    pub fn bytes(&self) -> usize {
        self.state.iter().map(Bytes::len).sum()
    }
}

/// A ballot, a snapshot, and a log that begins no later than the snapshot ends.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Image {
    pub ballot: Ballot,
    snapshot: Snapshot,
    /// The position just before `entries`.
    base: Position,
    entries: VecDeque<Entry>,
}

impl Image {
    /// The commands after the snapshot, committed or not.
    pub fn commands<C: serde::de::DeserializeOwned>(&self) -> impl Iterator<Item = C> {
        let entries = (self.snapshot().last.index + 1..).map_while(|index| self.entry(index));
        entries.filter_map(|entry| epochal_compat::decode(entry.command.as_ref()?).ok())
    }

    /// The seating after the entry at `last`, which the snapshot must not pass, and the index from which that holds.
    pub fn seating_at(&self, last: u64) -> (Seating, u64) {
        let Snapshot { last: Position { index: first, .. }, seating: Since(seating), .. } = self.snapshot;
        let change = |index| Some((self.entry(index)?.seating.0?, index));
        (first + 1..=last).rev().find_map(change).unwrap_or((seating, first))
    }

    /// The same at the end of the log, committed or not.
    pub fn seating(&self) -> (Seating, u64) {
        self.seating_at(self.last().index)
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn last(&self) -> Position {
        let index = self.base.index + self.entries.len() as u64;
        self.entries.back().map_or(self.base, |entry| Position { term: entry.term, index })
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// How many of its [commands](Self::commands) another log is known to have too. `None` if not even its snapshot is.
    pub fn commands_shared_with(&self, other: &Image) -> Option<usize> {
        let start = self.base.index.max(other.base.index);
        let is_shared = |&index: &u64| match index == start {
            true => self.term_at(index).is_some_and(|term| other.term_at(index) == Some(term)),
            false => self.entry(index).is_some_and(|entry| other.entry(index) == Some(entry)),
        };
        let last = (start..).take_while(is_shared).last().filter(|&last| last >= self.snapshot.last.index)?;
        let entries = (self.snapshot.last.index + 1..=last).filter_map(|index| self.entry(index));
        Some(entries.filter(|entry| entry.command.is_some()).count())
    }

    /// Whether it is seen to have the last entry of another log.
    pub fn continues(&self, other: &Image) -> bool {
        let last = other.last();
        self.term_at(last.index) == Some(last.term)
            && self.entry(last.index).zip(other.entry(last.index)).is_none_or(|(ours, theirs)| ours == theirs)
    }

    fn term_at(&self, index: u64) -> Option<RaftTerm> {
        if index == self.base.index { Some(self.base.term) } else { self.entry(index).map(|entry| entry.term) }
    }

    /// The term and the index of the last entry in each term, as far back as the log goes.
    pub fn ends_of_terms(&self) -> Vec<(RaftTerm, u64)> {
        let terms = [self.base.term].into_iter().chain(self.entries.iter().map(|entry| entry.term));
        BTreeMap::from_iter(terms.zip(self.base.index..)).into_iter().collect()
    }

    /// Those from index `last` backwards, for as long as their commands fit in so many bytes.
    pub fn entries_within(&self, last: u64, mut bytes: usize) -> impl Iterator<Item = &Entry> {
        (0..=last).rev().map_while(move |index| {
            let entry = self.entry(index)?;
            bytes = bytes.checked_sub(entry.command.as_ref().map_or(0, Bytes::len))?;
            Some(entry)
        })
    }

    /// Replaces the log from index `first` on.
    pub fn write(&mut self, first: u64, entries: impl IntoIterator<Item = Entry>) -> io::Result<()> {
        let open = self.snapshot.last.index + 1..=self.last().index + 1;
        if !open.contains(&first) {
            let reason = format!("the coordinator's log can continue at {open:?}, but entry {first} came next");
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
        self.entries.truncate((first - self.base.index - 1) as usize);
        self.entries.extend(entries);
        Ok(())
    }

    /// Replaces the whole log with the leader's snapshot.
    pub fn install(&mut self, snapshot: Snapshot) {
        self.entries.clear();
        self.base = snapshot.last;
        self.snapshot = snapshot;
    }

    /// Takes a snapshot of this same log, and drops the entries up to `through`, which it must cover.
    pub fn compact(&mut self, snapshot: Snapshot, through: u64) {
        assert!(through <= snapshot.last.index, "only entries that the snapshot stands for are dropped");
        assert!(snapshot.last.index >= self.snapshot.last.index, "snapshots only move forward");
        while self.base.index < through
            && let Some(entry) = self.entries.pop_front()
        {
            self.base = Position { term: entry.term, index: self.base.index + 1 };
        }
        self.snapshot = snapshot;
    }
}

/// An image as the Raft library sees it. It runs ahead of the disk, whose progress the library is told separately.
pub struct Storage {
    pub image: Image,
    pub voters: eraftpb::ConfState,
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        // The commit index is not saved: the first message from a leader brings it.
        let Ballot { term, vote, .. } = self.image.ballot;
        let commit = self.image.snapshot.last.index;
        Ok(RaftState::new(eraftpb::HardState { term, vote, commit, ..Default::default() }, self.voters.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut entries = Vec::new();
        let mut bytes = 0;
        for index in low..high {
            let entry = self.image.entry(index).ok_or(self.missing(index))?.to_raft(index);
            bytes += entry.data.len() as u64;
            entries.push(entry);
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<RaftTerm> {
        Ok(self.image.term_at(index).ok_or(self.missing(index))?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.image.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.image.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(self.image.snapshot.to_raft(&self.voters))
    }
}

impl Storage {
    fn missing(&self, index: u64) -> StorageError {
        if index <= self.image.base.index { StorageError::Compacted } else { StorageError::Unavailable }
    }
}

/// A command may encode to no bytes at all, so the library's entries that hold one carry this as their context.
pub const COMMAND_MARK: &[u8] = b"c";
pub const SEATING_MARK: &[u8] = b"s";

impl Entry {
    pub fn from_raft(entry: &eraftpb::Entry) -> Self {
        let command = (entry.context == COMMAND_MARK).then(|| entry.data.clone());
        let seating = || epochal_compat::decode(&entry.data).expect("this process has encoded it");
        Self { term: entry.term, command, seating: Since((entry.context == SEATING_MARK).then(seating)) }
    }

    pub fn to_raft(&self, index: u64) -> eraftpb::Entry {
        let (context, data) = match (&self.command, self.seating.0) {
            (Some(command), _) => (COMMAND_MARK.into(), command.clone()),
            (None, Some(seating)) => (SEATING_MARK.into(), encode(&seating)),
            (None, None) => Default::default(),
        };
        eraftpb::Entry { term: self.term, index, data, context, ..Default::default() }
    }
}

impl Snapshot {
    pub fn from_raft(snapshot: &eraftpb::Snapshot) -> Self {
        let metadata = snapshot.get_metadata();
        let (parts, seating): (Vec<&[u8]>, _) =
            epochal_compat::decode(&snapshot.data).expect("the library has it from `to_raft`");
        let state = parts.into_iter().map(|part| snapshot.data.slice_ref(part)).collect();
        Self { last: Position { term: metadata.term, index: metadata.index }, state, seating }
    }

    pub fn to_raft(&self, voters: &eraftpb::ConfState) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot { data: encode(&(&self.state, self.seating)), ..Default::default() };
        let metadata = snapshot.mut_metadata();
        metadata.term = self.last.term;
        metadata.index = self.last.index;
        metadata.set_conf_state(voters.clone());
        snapshot
    }
}

pub fn encode(value: &impl Serialize) -> Bytes {
    epochal_compat::encode(value).into()
}
