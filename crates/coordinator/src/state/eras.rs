//! Tells a replica's epochs from those that another history has sealed under the same numbers.
//!
//! Two histories part only where one of them gets a leader that the other never had: a copy of a cluster starts new processes, and
//! so do members that have gone back to older disks. Each epoch names its [`Era`], so two histories that agree on the era of
//! an epoch agree on all epochs up to it.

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
        if era != self.0.back().map_or_else(Era::default, |&(_, last)| last) {
            self.0.push_back((epoch, era));
            self.0.drain(..self.0.len().saturating_sub(ERAS_KEPT));
        }
    }

    /// Whether an epoch that has been sealed may be of this era.
    pub fn may_have(&self, epoch: Epoch, era: Era) -> bool {
        match self.0.iter().rfind(|&&(first, _)| first <= epoch) {
            Some(&(_, ours)) => ours == era,
            None => era == Era::default() || self.0.len() == ERAS_KEPT,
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
