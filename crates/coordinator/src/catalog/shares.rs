//! Keeps one application from using up what all share: the places for points in time and for indexes, and the room for mappings.

use super::{Catalog, MAX_INDEXES};
use crate::proposal::Intent;
use epochal_model::{ApiKey, Epoch, Error, ErrorKind};

/// Whether one application may have so much, if that leaves so much for anybody.
pub(crate) fn is_fair(own: usize, left: usize) -> bool {
    own <= 2 * left
}

impl Catalog {
    /// Refuses an index or some fields that the writes of a key need, if they are beyond its share.
    pub(crate) fn check_share(&self, key: &ApiKey, intent: &Intent) -> Result<(), Error> {
        let (before, after) = match intent {
            Intent::CreateIndex(name, _, schema, _) if self.target(name).is_err() => {
                let own = self.entries.iter().filter(|entry| key.covers(&entry.index.name)).count();
                if !is_fair(own + 1, MAX_INDEXES.saturating_sub(self.entries.len() + 1)) {
                    let reason = "the indexes of this API key have their whole share of a cluster's; delete some";
                    return Err(ErrorKind::Blocked.because(reason));
                }
                (0, schema.weight())
            }
            Intent::Remap(target, change) if self.holds(target) => {
                let old = &self.target(&target.name)?.1.schema;
                (old.weight(), old.changed(change.clone(), Epoch(0))?.weight())
            }
            _ => return Ok(()),
        };
        self.room_for(Some(key)).take(before, after).map_err(|error| ErrorKind::Blocked.because(error.reason))
    }
}
