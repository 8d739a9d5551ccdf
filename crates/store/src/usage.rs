//! What a store takes up, for operators. It is worked out when asked for, so nothing is counted along the way.

use crate::maintain::{Candidate, candidates, everything};
use crate::tuning::merging::MAX_JOINED;
use crate::{Damage, Footprint, Store};
use epochal_model::{TableUsage, Usage};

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
        let (mut of_tables, mut merge_bytes) = (Vec::new(), 0);
        for (&index, segments) in &checkpoint.tables {
            let parts = everything(&candidates(segments, checkpoint.time));
            let (all, sizes) = (Candidate::joined(parts.iter()), self.0.sizes(&parts));
            let (bytes, garbage_bytes) = (all.bytes as u64, (all.dead_bytes() + all.debt_bytes) as u64);
            of_tables.push(TableUsage { index: index.owner(), segments: segments.len() as u64, bytes, garbage_bytes });
            // A large segment's own lists stay until all of them have been swept. Where they are most of the table, their sweep may
            // wait for room, as a merge of that size does in a table that is not swept.
            let own = segments.iter().map(|it| it.run()).filter(|run| run.header.is_own).map(|run| run.bytes()).max();
            merge_bytes += match sizes.is_swept {
                true => sizes.merge_bytes() as u64 + own.unwrap_or(0).min((MAX_JOINED * all.bytes) as u64),
                false => self.0.policy().merge_bytes(&parts),
            };
        }
        Usage {
            tables: of_tables,
            pinned_bytes,
            merge_bytes,
            memtable_bytes: memtables.map(|memtable| memtable.bytes() as u64).sum(),
            flush_queue,
        }
    }

    /// Adds the bytes of its segments to a footprint.
    pub fn measure(&self, footprint: &mut Footprint) -> Result<(), Damage> {
        let checkpoint = self.0.state.read().checkpoint.clone();
        self.read(|| {
            checkpoint.tables.values().flatten().for_each(|settled| footprint.add_rows(&settled.segment));
            checkpoint.runs().for_each(|run| footprint.add_lists(run));
        })
    }
}
