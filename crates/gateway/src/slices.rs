//! Lets gateways of the last release serve slices of the same scroll. This goes when that release is no longer served beside.
//!
//! They know an earlier way to slice. They use it under a pin whose token ends in a small byte, and refuse all slices but the first
//! of an index from before their own version, until that has been marked.

use crate::{Gateway, Reader, deadline, no_majority};
use epochal_coordinator::{Intent, Pin};
use epochal_model::{Error, Index, IndexId};
use std::{sync::Arc, time::Duration};

/// Makes a random number fit for the token of a client's pin.
pub(crate) fn token(random: u64) -> u64 {
    let last = *Pin::OLD_SLICES.end();
    if Pin::OLD_SLICES.contains(&(random as u8)) { random + u64::from(last) } else { random }
}

impl Gateway {
    /// Has every gateway serve any slice of these indexes.
    pub async fn mark_as_sliced(&self, indexes: Vec<IndexId>, timeout: Duration) -> Result<(), Error> {
        if !indexes.is_empty() {
            self.0.decide(Intent::SliceById(indexes), deadline(timeout)).await.map_err(|_| no_majority())?;
        }
        Ok(())
    }
}

impl Reader {
    /// Those of these indexes that need [`Gateway::mark_as_sliced`].
    pub fn not_marked_as_sliced(&self, indexes: &[Arc<Index>]) -> Vec<IndexId> {
        indexes.iter().map(|it| it.id).filter(|&id| self.catalog.may_have_old_slices(id)).collect()
    }
}
