//! Which segments to merge.
//!
//! The longer a merge is put off, the more of its rows are dead by then, and the less it writes. So nothing is merged
//! until a table has too many segments or too much garbage.
//!
//! There are two kinds of garbage. Dead rows go whenever their segment is rewritten. A dead term leaves a count in
//! the segment where it was born and a *debt* in the one where it died, and these go only when the two meet.

use crate::checkpoint::Settled;
use crate::tuning::merging::{
    FEW_SEGMENTS, MAX_BESIDE, MAX_DEAD_IF_LARGE, MAX_DEBT, MAX_JOINED, MAX_JOINED_IF_LARGE, MEMORY_KEPT_FREE,
    MIN_AVERAGE_BYTES, MIN_MAX_DEAD, MIN_MAX_JOINED, NEGLIGIBLE_MEMORY, SPARE_SEGMENTS, YOUNG_SEGMENTS,
};
use epochal_platform::paging::MemoryUse;
use std::ops::Range;

pub const MAX_SOURCES: usize = 16;
/// Rows are numbered with 32 bits.
pub const MAX_ROWS: u64 = 1 << 31;

/// How eagerly a store merges.
pub struct Policy {
    max_segments: usize,
    /// Up to so many, there is no hurry: one merge runs at a time, on spare cores.
    tolerated_segments: usize,
    /// It may always have so many more than merges could bring it down to, or each flush would be merged at once.
    young_segments: usize,
    /// The share of a table's bytes that may be of dead rows. Few segments are merged so often that they stay well below it.
    max_dead: f64,
    /// A table is large if half of it is more than this. A merge may then write as much, or [`MAX_JOINED_IF_LARGE`].
    full_segment_bytes: f64,
    /// A merge's output is in memory beside its sources, so it may be only this share of the memory. That holds even while there
    /// is plenty, since no segment is ever split.
    share_of_memory: f64,
    pub(super) memory: MemoryUse,
    /// See [`MemoryUse::is_outgrown`].
    pub is_outgrown: bool,
    /// How many times as long as they work its flushes rest, while they keep up.
    pub leisure: u32,
}

/// What the policy knows of a segment, of its rows alone, or of a run.
#[derive(Clone, Default)]
pub struct Candidate {
    pub rows: u32,
    pub bytes: f64,
    pub debt_bytes: f64,
    /// The share of its other bytes that are of dead rows.
    pub dead_share: f64,
    /// See [`Settled::overrun`].
    pub overrun: Option<f64>,
    /// Whether it is being merged already.
    pub claimed: bool,
    /// Whether it is to be left alone, since a pin or a peer's copy would keep its files on a tight disk.
    pub held: bool,
}

impl Candidate {
    /// The rows of a segment that is not being merged.
    pub fn of(Settled { segment, dead_share, overrun, .. }: &Settled) -> Candidate {
        Candidate {
            rows: segment.rows.len(),
            bytes: segment.bytes() as f64,
            debt_bytes: 0.0,
            dead_share: *dead_share,
            overrun: *overrun.lock(),
            claimed: false,
            held: false,
        }
    }

    /// All of these as one.
    pub fn joined<'a>(all: impl Iterator<Item = &'a Candidate>) -> Candidate {
        let (mut joined, mut dead_bytes) = (Candidate::default(), 0.0);
        for it in all {
            dead_bytes += it.dead_bytes();
            joined = Candidate {
                rows: joined.rows.saturating_add(it.rows),
                bytes: joined.bytes + it.bytes,
                debt_bytes: joined.debt_bytes + it.debt_bytes,
                dead_share: 0.0,
                overrun: joined.overrun.into_iter().chain(it.overrun).reduce(f64::max),
                claimed: joined.claimed || it.claimed,
                held: joined.held || it.held,
            };
        }
        Candidate { dead_share: dead_bytes / (joined.bytes - joined.debt_bytes).max(1.0), ..joined }
    }

    /// How few some neighbours could be merged to, if none that is written may have more than so many bytes.
    pub fn fewest(all: &[Candidate], max_bytes: f64) -> usize {
        let mut fewest = 0;
        let mut room = 0.0;
        for segment in all {
            if segment.held || segment.live_bytes() > room {
                fewest += 1;
                room = if segment.held { 0.0 } else { max_bytes };
            }
            room -= segment.live_bytes();
        }
        fewest
    }

    pub fn dead_bytes(&self) -> f64 {
        (self.bytes - self.debt_bytes) * self.dead_share
    }

    /// About what merging it writes. Never zero.
    pub fn live_bytes(&self) -> f64 {
        self.bytes - self.dead_bytes() + 1.0
    }
}

impl Policy {
    /// Every step of a search pays a few cache misses for each segment, and for each memtable that is yet to be flushed.
    pub const SEARCHED: Policy = Policy {
        max_segments: FEW_SEGMENTS,
        tolerated_segments: 0,
        young_segments: YOUNG_SEGMENTS,
        max_dead: 0.27,
        full_segment_bytes: 2e9,
        share_of_memory: 1.0 / 16.0,
        memory: MemoryUse::UNLIMITED,
        is_outgrown: false,
        leisure: 1,
    };
    /// For such a store while it is [loaded](super::loading).
    pub const LOADING: Policy = Policy { max_segments: 20, young_segments: 16, ..Policy::SEARCHED };
    /// For the minute after that. Every replica has the same backlog then, and edits wait for the disk that they all write to.
    pub const CATCHING_UP: Policy = Policy { tolerated_segments: 24, ..Policy::SEARCHED };
    /// A seq leads straight to its segment, and a term that is absent costs one cache miss, which overlaps with others.
    pub const LOOKED_UP: Policy = Policy {
        max_segments: 16,
        tolerated_segments: 0,
        young_segments: YOUNG_SEGMENTS,
        max_dead: 0.24,
        full_segment_bytes: 1e9,
        share_of_memory: 1.0 / 64.0,
        memory: MemoryUse::UNLIMITED,
        is_outgrown: false,
        leisure: 3,
    };

    /// For a machine with so much memory.
    pub fn within(self, memory: MemoryUse) -> Policy {
        Policy { memory, ..self }
    }

    /// Whether a merge that writes so much takes more memory than one beside another may.
    pub fn is_full_sized(&self, bytes: f64) -> bool {
        bytes > MAX_BESIDE * self.share_of_memory * self.memory.total_bytes as f64
    }

    /// Whether merges are not keeping up with a table's flushes.
    pub fn is_behind(&self, table: &[Candidate]) -> bool {
        self.are_far_too_many(table.iter().filter(|segment| !segment.claimed).count(), self.max_segments(table))
    }

    pub(super) fn are_far_too_many(&self, parts: usize, allowed: usize) -> bool {
        parts > allowed.max(self.max_segments).max(self.tolerated_segments) + SPARE_SEGMENTS
    }

    /// How many segments a table may have before some are merged.
    pub fn max_segments(&self, table: &[Candidate]) -> usize {
        self.max_parts(table, Candidate::fewest(table, self.full_bytes(table)))
    }

    /// The same for the runs of one that is swept, which could be brought down to so few. Each of the young ones lets the others be
    /// merged less often, and a large table has more sizes between a flush and the whole.
    pub(super) fn max_runs(&self, table: &[Candidate], fewest: usize) -> usize {
        let is_large = MAX_JOINED * sum(table, Candidate::live_bytes) > self.full_segment_bytes;
        self.max_parts(table, fewest) + 1 + usize::from(is_large)
    }

    pub(super) fn tolerates(&self, parts: usize) -> bool {
        parts <= self.tolerated_segments
    }

    pub(super) fn is_loading(&self) -> bool {
        self.max_segments == Policy::LOADING.max_segments
    }

    fn max_parts(&self, table: &[Candidate], fewest: usize) -> usize {
        let affordable = (sum(table, |segment| segment.bytes) / MIN_AVERAGE_BYTES) as usize;
        affordable
            .clamp(FEW_SEGMENTS, self.max_segments)
            .max(fewest + self.young_segments.min(affordable.max(YOUNG_SEGMENTS)))
    }

    /// The disk space that a table's two merges take before they free any. One that pays debts may wait for more.
    pub fn merge_bytes(&self, table: &[Candidate]) -> u64 {
        let largest = table.iter().map(Candidate::live_bytes).fold(self.full_bytes(table), f64::max);
        (largest.min(MAX_JOINED * sum(table, |segment| segment.bytes)) * (1.0 + MAX_BESIDE)) as u64
    }

    pub(super) fn full_bytes(&self, table: &[Candidate]) -> f64 {
        let live_bytes = sum(table, Candidate::live_bytes);
        let fitting = (self.share_of_memory * self.memory.total_bytes as f64).max(MIN_MAX_JOINED * live_bytes);
        self.full_segment_bytes.max(MAX_JOINED_IF_LARGE * live_bytes).min(fitting)
    }

    /// The share of a table that may be dead, given the room on its disk.
    fn max_dead(&self, table: &[Candidate], room: f64) -> f64 {
        // Writes are refused once the room for two merges is gone.
        self.max_dead_within(table, 1.0 - self.memory.share() - MEMORY_KEPT_FREE, room - 2.0 * self.full_bytes(table))
    }

    /// The same, given the share that the memory allows, and the bytes that the disk does.
    pub(super) fn max_dead_within(&self, table: &[Candidate], by_memory: f64, room: f64) -> f64 {
        let live_bytes = sum(table, Candidate::live_bytes);
        // A large table may have as many dead bytes as one that is just short of being large.
        let by_size = (self.max_dead * self.full_segment_bytes / (MAX_JOINED * live_bytes)).max(MAX_DEAD_IF_LARGE);
        let negligible = NEGLIGIBLE_MEMORY * self.memory.total_bytes as f64 / live_bytes;
        let free = if self.is_outgrown { 1.0 } else { by_memory };
        let by_disk = if by_size < self.max_dead { room / live_bytes } else { 1.0 };
        self.max_dead.min(by_size).min(free.max(negligible).min(by_disk).max(MIN_MAX_DEAD))
    }

    /// The neighbours to merge next, if any. Each merge leaves fewer segments or fewer dead rows, so they come to an end.
    ///
    /// None writes more than there is `room` for. Within that, only one that pays debts may be of any size, since the
    /// counts that they cancel can be anywhere.
    pub fn choose(&self, table: &[Candidate], room: f64) -> Option<Range<usize>> {
        let free = || table.iter().filter(|segment| !segment.claimed);
        let busy = free().count() < table.len();
        if busy && self.tolerates(table.len()) {
            return None;
        }
        let bytes = sum(table, |segment| segment.bytes);
        // The oldest segment's debts have nothing left to cancel.
        let debts = |sources: &[Candidate]| sum(&sources[1..], |source| source.debt_bytes);

        if !busy && table.len() > 1 && debts(table) > MAX_DEBT * bytes {
            let paying = best(table, |sources| (sources.len() > 1).then(|| debts(sources) + sources.len() as f64));
            if paying.clone().is_some_and(|run| most_written(&table[run], table) <= room) {
                return paying;
            }
        }
        let half = MAX_JOINED * sum(table, Candidate::live_bytes);
        let max_dead = self.max_dead(table, room);
        let crowded = free().count() + usize::from(busy) > self.max_segments(table);
        let littered =
            free().filter(|segment| !segment.held).map(Candidate::dead_bytes).sum::<f64>() > max_dead * bytes;
        if !crowded && !littered {
            return None;
        }
        let max_written = half.min(self.full_bytes(table)) * if busy { MAX_BESIDE } else { 1.0 };
        best(table, |sources| {
            let written = sum(sources, Candidate::live_bytes);
            if most_written(sources, table) > room || written > max_written && (busy || sources.len() > 1) {
                return None;
            }
            if crowded { worth_joining(sources) } else { worth_rewriting(sources, max_dead) }
        })
    }
}

/// What a merge is worth in a table that has too many parts. A small one removes a part as surely as a large one.
pub fn worth_joining(sources: &[Candidate]) -> Option<f64> {
    let (freed, doublings) = gains(sources);
    (sources.len() > 1).then(|| (doublings + 3.0 * freed) / sum(sources, Candidate::live_bytes).powf(0.4))
}

/// And in one of which more than some share is dead.
pub fn worth_rewriting(sources: &[Candidate], max_dead: f64) -> Option<f64> {
    let (freed, doublings) = gains(sources);
    (freed > max_dead / (1.0 - max_dead)).then_some(freed + 0.1 * doublings)
}

/// The bytes that a merge frees for each that it writes, and how many times the average byte's part doubles. That is greatest for many
/// sources of one size.
fn gains(sources: &[Candidate]) -> (f64, f64) {
    let written = sum(sources, Candidate::live_bytes);
    let doublings = sum(sources, |source| source.live_bytes() / written * (written / source.live_bytes()).log2());
    (sum(sources, Candidate::dead_bytes) / written, doublings)
}

/// The bytes that a merge of some of a table's segments may write. Dead terms' counts stay until they meet their debts.
pub fn most_written(sources: &[Candidate], table: &[Candidate]) -> f64 {
    let counts = sum(sources, Candidate::dead_bytes).min(sum(table, |it| it.debt_bytes));
    overrun(sources) * (sum(sources, Candidate::live_bytes) + counts)
}

/// How many times their estimate these segments are known to take when they are merged.
pub fn overrun(sources: &[Candidate]) -> f64 {
    sources.iter().filter_map(|source| source.overrun).fold(1.0, f64::max)
}

/// Of the runs of segments that could be merged, the one that is worth most.
fn best(table: &[Candidate], worth: impl Fn(&[Candidate]) -> Option<f64>) -> Option<Range<usize>> {
    let best = best_of(table.len(), |run| {
        let sources = &table[run.clone()];
        let are_free = sources.iter().all(|segment| !segment.claimed && !segment.held);
        let rows = sources.iter().map(|segment| u64::from(segment.rows)).sum::<u64>();
        Some(((are_free && rows <= MAX_ROWS).then(|| worth(sources))??, run))
    });
    best.map(|(_, run)| run)
}

/// What `judge` makes of the few neighbours among so many that it finds worth most.
pub fn best_of<T>(len: usize, judge: impl Fn(Range<usize>) -> Option<(f64, T)>) -> Option<(f64, T)> {
    let all = (0..len).flat_map(|start| (start + 1..=len.min(start + MAX_SOURCES)).map(move |end| start..end));
    all.filter_map(judge).max_by(|a, b| a.0.total_cmp(&b.0))
}

pub fn sum(segments: &[Candidate], of: impl Fn(&Candidate) -> f64) -> f64 {
    segments.iter().map(of).sum()
}

#[test]
fn a_large_table_that_is_loaded_and_then_edited_keeps_its_merges_small_and_its_garbage_low() {
    const FLUSH_BYTES: f64 = 3e7;
    const TABLE_BYTES: f64 = 12e9;
    let segment = |bytes: f64| Candidate { rows: 1, bytes, ..Candidate::default() };
    let flushes_to_load = (TABLE_BYTES / FLUSH_BYTES) as usize;
    for policy in [Policy::SEARCHED, Policy::LOOKED_UP] {
        let mut table: Vec<Candidate> = Vec::new();
        let mut written = 0.0;
        for flush in 0..3 * flushes_to_load {
            for older in table.iter_mut().filter(|_| flush >= flushes_to_load) {
                older.dead_share += (1.0 - older.dead_share) * FLUSH_BYTES / TABLE_BYTES;
            }
            table.push(segment(FLUSH_BYTES));
            while let Some(run) = policy.choose(&table, f64::INFINITY) {
                let bytes = sum(&table[run.clone()], Candidate::live_bytes);
                assert!(bytes <= 2e9 && bytes <= policy.merge_bytes(&table) as f64);
                written += bytes;
                table.splice(run, [segment(bytes)]);
            }
            assert!(table.len() <= 14.max(policy.max_segments + SPARE_SEGMENTS), "{} segments", table.len());
            assert!(sum(&table, Candidate::dead_bytes) <= 0.11 * sum(&table, |segment| segment.bytes));
        }
        assert!(written < 22.0 * TABLE_BYTES, "{written} bytes were merged");
    }
}

#[test]
fn a_large_table_keeps_less_garbage_as_its_disk_fills() {
    let segment = Candidate { rows: 1, bytes: 2e9, dead_share: 0.06, ..Candidate::default() };
    let merges = |room| Policy::SEARCHED.choose(&vec![segment.clone(); 8], room).is_some();
    assert_eq!([8e9, 4.5e9].map(merges), [false, true]);
}

/// Half an hour in which a seventh of a table is edited, with a pin from the tenth minute to the fifteenth.
#[test]
fn on_a_machine_that_is_nearly_full_garbage_merges_and_a_pin_fit_in_what_is_free() {
    const FLUSHES: usize = 180;
    let segment = |bytes| Candidate { rows: 1, bytes, ..Candidate::default() };
    for (policy, table_bytes, total_bytes) in [(Policy::SEARCHED, 16.3e9, 21e9), (Policy::LOOKED_UP, 4.6e9, 16.8e9)] {
        let policy =
            policy.within(MemoryUse { total_bytes: total_bytes as u64, used_bytes: (0.9 * total_bytes) as u64 });
        let flush_bytes = table_bytes / (7 * FLUSHES) as f64;
        let mut table: Vec<Candidate> = Vec::new();
        let (mut written, mut pinned, mut peak, mut most_segments) = (0.0, 0.0, 0.0_f64, 0);
        for flush in 0..8 * FLUSHES {
            let minute = flush.checked_sub(7 * FLUSHES).map(|flushes| flushes as f64 / 6.0);
            let is_pinned = minute.is_some_and(|minute| (10.0..15.0).contains(&minute));
            for older in table.iter_mut().filter(|_| minute.is_some()) {
                older.dead_share += (1.0 - older.dead_share) * flush_bytes / table_bytes;
                older.held = if minute == Some(10.0) { older.bytes > 128e6 } else { older.held && is_pinned };
                pinned += if minute == Some(10.0) && !older.held { older.bytes } else { 0.0 };
            }
            table.push(segment(flush_bytes));
            while let Some(run) = policy.choose(&table, f64::INFINITY) {
                let bytes = sum(&table[run.clone()], Candidate::live_bytes);
                assert!(table[run.clone()].iter().all(|source| !source.held));
                written += minute.map_or(0.0, |_| bytes);
                peak = peak.max(bytes + sum(&table, |segment| segment.bytes));
                table.splice(run, [segment(bytes)]);
            }
            most_segments = most_segments.max(table.len());
        }
        println!("{most_segments} segments, a peak of {peak:.3e}, {pinned:.1e} pinned and {written:.2e} merged");
        assert!(most_segments <= 32 && peak < 1.14 * table_bytes && pinned < 1e9 && written < 3.5 * table_bytes);
    }
}

#[test]
fn the_backlog_of_a_load_is_merged_in_one_lane_and_on_spare_cores() {
    let segment = |claimed| Candidate { rows: 1, bytes: 1e8, claimed, ..Candidate::default() };
    let hurries = |policy: Policy, segments: usize| {
        let table = Vec::from_iter((0..segments).map(|place| segment(place < 9)));
        (policy.choose(&table, f64::INFINITY).is_some(), policy.is_behind(&table))
    };
    assert_eq!(hurries(Policy::CATCHING_UP, 20), (false, false));
    assert_eq!([hurries(Policy::SEARCHED, 20), hurries(Policy::CATCHING_UP, 40)], [(true, true); 2]);
}
