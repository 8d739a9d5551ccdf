//! Notices a change of the source's definition that the destination of a live reindex has missed.

use epochal_dsl::failure::{Failure, Result};
use epochal_model::{Epoch, Index, Schema};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Stands for the source's definition as it was read. The coordinator watches over that only from a little later on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub epoch: Epoch,
    /// Of all but write blocks, which are carried over, and later fields. The catalog tells if a request has added one.
    hash: u64,
}

impl Reading {
    pub fn of(source: &Index, epoch: Epoch) -> Reading {
        let mut schema = Schema { growth: Vec::new(), ..source.schema.clone() };
        source.schema.extent_at(epoch).inspect(|&extent| schema.truncate(extent));
        schema.settings.retain(|name, _| !Schema::WRITE_BLOCKS.contains(&name.as_str()));
        Reading { epoch, hash: xxh3_64(&epochal_compat::encode(&schema)) }
    }

    pub fn check(self, source: &Index) -> Result<()> {
        if Reading::of(source, self.epoch) == self {
            return Ok(());
        }
        Err(changed(&source.name))
    }
}

pub fn changed(source: &str) -> Failure {
    Failure::illegal(format!(
        "the settings or the mapping of [{source}] have changed, which a switch would undo; delete the copy, and begin again"
    ))
}
