//! What a store takes up, for operators. It is worked out when asked for, so nothing is counted along the way.

use crate::checkpoint::Settled;
use crate::maintain::Candidate;
use crate::{Damage, Footprint, Store};
use epochal_model::{IndexId, TableUsage, Usage};

impl Store {
    /// Its size on disk and in memory, and how much of that is garbage.
    pub fn usage(&self) -> Usage {
        let state = self.0.state.read();
        let checkpoint = state.checkpoint.clone();
        let tables = state.tables.clone();
        let pinned_bytes = state.export.space().pinned_bytes;
        let flush_queue = state.flushable().count() as u64;
        drop(state);

        let memtables = tables.values().flat_map(|table| &table.memtables);
        let merge_bytes = |segments: &Vec<Settled>| {
            self.0.policy().merge_bytes(&segments.iter().map(Candidate::of).collect::<Vec<_>>())
        };
        Usage {
            tables: checkpoint.tables.iter().map(|(&index, segments)| of_table(index, segments)).collect(),
            pinned_bytes,
            merge_bytes: checkpoint.tables.values().map(merge_bytes).sum(),
            memtable_bytes: memtables.map(|memtable| memtable.bytes() as u64).sum(),
            flush_queue,
        }
    }

    /// Adds the bytes of its segments to a footprint.
    pub fn measure(&self, footprint: &mut Footprint) -> Result<(), Damage> {
        let checkpoint = self.0.state.read().checkpoint.clone();
        self.read(|| checkpoint.tables.values().flatten().for_each(|settled| footprint.add(&settled.segment)))
    }
}

fn of_table(index: IndexId, segments: &[Settled]) -> TableUsage {
    let garbage = |Settled { segment, dead_share, .. }: &Settled| {
        (segment.bytes().saturating_sub(segment.debt_bytes()) as f64 * dead_share) as u64 + segment.debt_bytes()
    };
    TableUsage {
        index: index.owner(),
        segments: segments.len() as u64,
        bytes: segments.iter().map(|settled| settled.segment.bytes()).sum(),
        garbage_bytes: segments.iter().map(garbage).sum(),
    }
}
