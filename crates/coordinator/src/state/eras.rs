//! Tells a replica's epochs from those that another history has sealed under the same numbers.
//!
//! Two histories part only where one of them gets a leader that the other never had: a copy of a cluster starts new processes, and
//! so do members that have gone back to older disks. Each epoch names its [`Era`], so two histories that agree on the era of
//! an epoch agree on all epochs up to it.

use super::{Command, State};
use bytes::Bytes;
use epochal_model::{Epoch, Era};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A replica that has missed more changes of the leader cannot be judged. No log reaches back to it, so it is copied anew.
const ERAS_KEPT: usize = 1024;

/// The last eras, each with its first epoch, and oldest first.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Eras(VecDeque<(Epoch, Era)>);

impl Eras {
    /// Takes note of the era in which an epoch is sealed.
    pub fn note(&mut self, epoch: Epoch, era: Era) {
        if era != self.last() {
            self.0.push_back((epoch, era));
            self.0.drain(..self.0.len().saturating_sub(ERAS_KEPT));
        }
    }

    fn last(&self) -> Era {
        self.0.back().map_or_else(Era::default, |&(_, last)| last)
    }

    /// Whether an epoch that has been sealed may be of this era.
    pub fn may_have(&self, epoch: Epoch, era: Era) -> bool {
        match self.0.iter().rfind(|&&(first, _)| first <= epoch) {
            Some(&(_, ours)) => ours == era,
            None => era == Era::default() || self.0.len() == ERAS_KEPT,
        }
    }
}

/// Which of the epochs in a peer's log our own log has too.
#[derive(Debug, PartialEq)]
pub(crate) enum Overlap {
    Whole,
    /// This is the first that it is not known to have.
    Before(Epoch),
    /// Not even those of the peer's snapshot are known to be ours.
    Unknown,
}

impl Overlap {
    /// See [`StateMachine::has_all_applied_by`](epochal_consensus::StateMachine::has_all_applied_by). Epochs have no era before cluster version 10.
    pub fn of(
        own_snapshot: &[Bytes],
        snapshot: &[Bytes],
        commands: impl Iterator<Item = Command>,
        shared: Option<usize>,
    ) -> Overlap {
        // For the snapshot's last epoch and each that follows, its era and whether we have the very entry.
        let mut epochs = vec![(Era::default(), shared.is_some())];
        let commands = commands.zip(1..).map(|(command, count)| {
            if let Command::Seal(seal) = &command {
                epochs.push((seal.era.0, Some(count) <= shared));
            }
            command
        });
        let states = (State::registered_by(own_snapshot, std::iter::empty()), State::registered_by(snapshot, commands));
        let (Some(ours), Some(theirs)) = states else { return Overlap::Unknown };
        epochs[0].0 = theirs.eras.0.last();
        let is_ours = |&(epoch, (era, is_shared)): &(Epoch, (Era, bool))| {
            is_shared || era != Era::default() && epoch <= ours.sealed && ours.eras.0.may_have(epoch, era)
        };
        let end = Epoch(theirs.sealed.0 + epochs.len() as u64);
        match (theirs.sealed.0..).map(Epoch).zip(epochs).filter(is_ours).last() {
            Some((last, _)) if last.next() == end => Overlap::Whole,
            Some((last, _)) => Overlap::Before(last.next()),
            None => Overlap::Unknown,
        }
    }
}

#[test]
fn an_epoch_passes_only_with_the_era_in_which_it_was_sealed() {
    let mut eras = Eras::default();
    for (epoch, era) in [(1, 0), (2, 7), (3, 7), (4, 8), (5, 7)] {
        eras.note(Epoch(epoch), Era(era));
    }
    let passing = |eras: &Eras, epoch| Vec::from_iter((0..10).filter(|&era| eras.may_have(Epoch(epoch), Era(era))));
    assert_eq!([1, 2, 3, 4, 5].map(|epoch| passing(&eras, epoch)), [[0], [7], [7], [8], [7]]);
    (10..2000).for_each(|epoch| eras.note(Epoch(epoch), Era(epoch)));
    assert_eq!(passing(&eras, 3).len(), 10);
    assert!(passing(&eras, 1500).is_empty());
}
