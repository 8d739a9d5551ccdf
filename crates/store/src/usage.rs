//! What a store takes up, for operators. It is worked out when asked for, so nothing is counted along the way.

use crate::maintain::{Candidate, candidates, everything};
use crate::tuning::merging::MAX_JOINED;
use crate::{Damage, Footprint, Store};
use epochal_model::{TableUsage, Usage};

/// A store merges in so many lanes, whatever its number of tables.
const MERGES_AT_ONCE: usize = 2;

/// The disk space that a store's merges take before they free any.
#[derive(Default)]
struct RoomForMerges {
    /// For the tables that are not swept.
    of_small_tables: u64,
    /// For the steps of sweeps and the merges beside them, whose sizes go by the whole store.
    of_sweeps: u64,
    /// For each table that is swept, the most that a sweep keeps twice.
    own_lists: Vec<u64>,
    /// What those tables would take if they were not swept. No job begins without room, so sweeping never needs more.
    if_merged_whole: u64,
}

impl RoomForMerges {
    fn bytes(mut self) -> u64 {
        self.own_lists.sort_unstable();
        let kept: u64 = self.own_lists.iter().rev().take(MERGES_AT_ONCE).sum();
        self.of_small_tables + self.if_merged_whole.min(self.of_sweeps + kept)
    }
}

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
        let (mut of_tables, mut room) = (Vec::new(), RoomForMerges::default());
        for (&index, segments) in &checkpoint.tables {
            let parts = everything(&candidates(segments, checkpoint.time));
            let (all, sizes) = (Candidate::joined(parts.iter()), self.0.sizes(&parts));
            let (bytes, garbage_bytes) = (all.bytes as u64, (all.dead_bytes() + all.debt_bytes) as u64);
            of_tables.push(TableUsage { index: index.owner(), segments: segments.len() as u64, bytes, garbage_bytes });
            let if_merged_whole = self.0.policy().merge_bytes(&parts);
            if !sizes.is_swept {
                room.of_small_tables += if_merged_whole;
                continue;
            }
            room.if_merged_whole += if_merged_whole;
            room.of_sweeps = room.of_sweeps.max(sizes.merge_bytes() as u64);
            // A large segment's own lists stay until all of them have been swept. Where they are most of the table, their sweep may
            // wait for room, as a merge of that size does in a table that is not swept.
            let own = segments.iter().map(|it| it.run()).filter(|run| run.header.is_own).map(|run| run.bytes()).max();
            room.own_lists.push(own.unwrap_or(0).min((MAX_JOINED * all.bytes) as u64));
        }
        Usage {
            tables: of_tables,
            pinned_bytes,
            merge_bytes: room.bytes(),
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
