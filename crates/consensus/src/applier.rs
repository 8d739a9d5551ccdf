//! Applies committed commands to the state machine, and tells each proposer its result.
//!
//! It is not started again with each incarnation of the replica, so the state machine only ever moves forward.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use epochal_compat::Since;
use epochal_events::{Event, emit};
use epochal_platform::Host;

use crate::image::{Image, Position, Snapshot};
use crate::inbox::Proposer;
use crate::machine::StateMachine;
use crate::tenure::Tenure;
use crate::tuning::MIN_TAIL_BYTES;

/// What an entry weighs besides its command.
const ENTRY_BYTES: usize = 64;

pub struct Applier<S: StateMachine> {
    machine: Arc<S>,
    applied: Position,
    tail_bytes: usize,
    /// In the order of the log.
    proposers: VecDeque<(Position, Proposer<S>)>,
}

impl<S: StateMachine> Applier<S> {
    pub fn new(machine: Arc<S>) -> Self {
        Self { machine, applied: Position::default(), tail_bytes: 0, proposers: VecDeque::new() }
    }

    pub fn applied(&self) -> Position {
        self.applied
    }

    pub fn note_tenure(&self, tenure: Tenure) {
        self.machine.note_tenure(tenure);
    }

    /// Fails if the image lacks something that has been applied, which takes the loss of two disks, or of the only one.
    pub fn check_within(&self, image: &Image) -> io::Result<()> {
        let Position { term, index } = self.applied;
        if index <= image.snapshot().last.index || image.entry(index).is_some_and(|entry| entry.term == term) {
            return Ok(());
        }
        Err(io::Error::other(format!("entry {index} was applied, but is no longer in any replica's log")))
    }

    /// Promises `proposer` the output of the entry at `position`.
    pub fn promise(&mut self, position: Position, proposer: Proposer<S>) {
        assert!(position.index > self.applied.index, "an entry is proposed before it is applied");
        let is_latest = self.proposers.back().is_none_or(|&(last, _)| last < position);
        assert!(is_latest, "proposers wait in the order of the log");
        self.proposers.push_back((position, proposer));
    }

    /// Tells those who still wait that their outcome is unknown.
    pub fn abandon_proposers(&mut self) {
        self.proposers.clear();
    }

    /// Brings the machine up to the entry at `committed`.
    pub fn catch_up(&mut self, image: &Image, committed: u64) -> io::Result<()> {
        let snapshot = image.snapshot();
        if self.applied.index < snapshot.last.index {
            self.machine.restore(&snapshot.state)?;
            self.applied = snapshot.last;
            self.tail_bytes = 0;
        }
        self.machine.check()?;
        while self.applied.index < committed
            && let Some(entry) = image.entry(self.applied.index + 1)
        {
            let position = Position { term: entry.term, index: self.applied.index + 1 };
            if let Some(bytes) = &entry.command {
                let command = epochal_compat::decode(bytes).map_err(|error| {
                    io::Error::other(format!("entry {} is not a command of this version: {error}", position.index))
                })?;
                let output = self.machine.apply(command);
                // The term matters: the next leader may have put another command at the same index.
                if self.proposers.front().is_some_and(|(promised, _)| *promised == position)
                    && let Some((_, proposer)) = self.proposers.pop_front()
                {
                    let _ = proposer.send(Ok(output));
                }
                self.tail_bytes += bytes.len();
            }
            self.tail_bytes += ENTRY_BYTES;
            self.applied = position;
            self.machine.check()?;
        }
        Ok(())
    }

    /// Tells the machine that some peer knows of the commit of the entries up to `index`.
    pub fn note_shared(&self, index: u64) {
        self.machine.note_unshared(self.applied.index.saturating_sub(index));
    }

    pub fn snapshot_if_due(&mut self, host: &Host, image: &Image) -> Option<Snapshot> {
        (self.tail_bytes > host.limit(MIN_TAIL_BYTES).max(image.snapshot().bytes())).then(|| {
            self.tail_bytes = 0;
            tracing::debug!(index = self.applied.index, "took a snapshot");
            emit(Event::CoordinatorSnapshot);
            let seating = Since(image.seating_at(self.applied.index).0);
            Snapshot { last: self.applied, state: self.machine.snapshot(), seating }
        })
    }
}
