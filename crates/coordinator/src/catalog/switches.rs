//! Remembers the last switches, for the requests that have resolved a name just before one.

use super::Catalog;
use epochal_model::{Epoch, IndexId};
use serde::{Deserialize, Serialize};

/// More than all running tasks can make at once.
const MAX_SWITCHES: usize = 256;

/// A copy has taken the place of its source.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Switched {
    pub epoch: Epoch,
    pub source: IndexId,
    pub destination: IndexId,
}

impl Catalog {
    /// The index that is now in the place which one had at a recent epoch. That is itself, unless it has been switched.
    pub fn successor(&self, index: IndexId, after: Epoch) -> IndexId {
        let later = self.switches.0.iter().filter(|switch| switch.epoch > after);
        later.fold(index, |index, switch| if switch.source == index { switch.destination } else { index })
    }

    /// Whether an index has taken the place of another after a recent epoch.
    pub fn is_successor(&self, index: IndexId, after: Epoch) -> bool {
        self.switches.0.iter().any(|switch| switch.epoch > after && switch.destination == index)
    }

    pub(crate) fn note_switch(&mut self, switch: Switched) {
        if self.switches.0.len() == MAX_SWITCHES {
            self.switches.0.remove(0);
        }
        self.switches.0.push(switch);
    }
}
