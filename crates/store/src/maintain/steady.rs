//! The policy for sweeps, on a fluid model of one group of 13 at 400 million listings under the peak's edits.

use super::policy::{Candidate, Policy};
use super::sweeping::{Choice, RunCandidate, Sizes, SweepCandidate, Sweeping, everything};
use epochal_model::Seq;
use epochal_platform::paging::MemoryUse;
use std::ops::Range;

const LISTINGS: f64 = 400e6;
const EDITS_A_SECOND: f64 = 60_000.0;
const SECONDS_A_FLUSH: f64 = 8.0;
/// The hot listings are in so many classes of equal edits, and all others in one more.
const HOT: usize = 12;
/// What a version takes in one group: its row, its postings in a flush, and its postings in a lean run of 26 million.
const ROW_BYTES: f64 = 152.0 / 13.0;
const FULL_LIST_BYTES: f64 = 748.0 / 13.0;
const LEAN_LIST_BYTES: f64 = 328.0 / 13.0;
const MEMORY_BYTES: f64 = 20.9e9;
const HEAP_BYTES: f64 = 1.8e9;

#[derive(Clone)]
struct Segment {
    rows: f64,
    alive: [f64; HOT + 1],
}

#[derive(Clone)]
struct Lists {
    bytes: f64,
    /// How many rows they were written from, on average.
    versions: f64,
}

#[derive(Clone)]
struct Run {
    segments: Vec<Segment>,
    /// As they were before any sweep.
    lists: Lists,
    is_own: bool,
    seqs: Range<Seq>,
    /// The number of its sweep, what that has written, and the share of the terms that it has passed.
    sweep: Option<(u64, Lists, f64)>,
}

/// Sums over some flushes.
#[derive(Debug, Default)]
struct Figures {
    flushes: f64,
    listed_versions: f64,
    copied_versions: f64,
    bytes: f64,
    dead_bytes: f64,
    peak_bytes: f64,
    parts: f64,
    segments: f64,
}

impl Segment {
    fn living(&self) -> f64 {
        self.alive.iter().sum()
    }

    fn joined<'a>(all: impl Iterator<Item = &'a Segment> + Clone) -> Segment {
        let alive: [f64; _] = std::array::from_fn(|class| all.clone().map(|it| it.alive[class]).sum());
        Segment { rows: alive.iter().sum(), alive }
    }
}

fn living(runs: &[Run]) -> f64 {
    runs.iter().flat_map(|run| &run.segments).map(Segment::living).sum()
}

/// Longer lists share their terms, and have narrower gaps.
fn list_bytes(versions: f64) -> f64 {
    versions * if versions < 2e6 { FULL_LIST_BYTES } else { LEAN_LIST_BYTES * (26e6 / versions).powf(0.04) }
}

fn candidates(table: &[Run]) -> Vec<RunCandidate> {
    let of = |bytes: f64, rows: f64, living: f64| Candidate {
        rows: rows as u32,
        bytes,
        dead_share: (1.0 - living / rows.max(1.0)).max(0.0),
        ..Candidate::default()
    };
    let of_run = |run: &Run| {
        let left = run.sweep.as_ref().filter(|_| !run.is_own).map_or(1.0, |sweep| 1.0 - sweep.2);
        let sweep = run.sweep.as_ref().map(|(id, lists, _)| {
            let sources = table.iter().filter(|it| it.sweep.as_ref().is_some_and(|it| it.0 == *id));
            let living = sources.map(|it| living(std::slice::from_ref(it))).sum();
            SweepCandidate { id: *id, lists: of(lists.bytes, lists.versions, living), is_due: false }
        });
        RunCandidate {
            lists: of(left * run.lists.bytes, run.lists.versions, living(std::slice::from_ref(run))),
            segments: run.segments.iter().map(|it| of(it.rows * ROW_BYTES, it.rows, it.living())).collect(),
            is_own: run.is_own,
            seqs: run.seqs.clone(),
            sweep,
        }
    };
    table.iter().map(of_run).collect()
}

/// Does the merges that are due.
fn merge(table: &mut Vec<Run>, figures: &mut Figures, next_id: &mut u64) {
    loop {
        let candidates = candidates(table);
        let all = Candidate::joined(everything(&candidates).iter());
        let memory = MemoryUse { total_bytes: MEMORY_BYTES as u64, used_bytes: (HEAP_BYTES + all.bytes) as u64 };
        let (policy, sizes) = (Policy::SEARCHED.within(memory), Sizes::new(all.bytes, all.bytes, |usual| usual));
        let joined = |runs: &[Run], segments, lists, is_own| Run {
            segments,
            lists,
            is_own,
            seqs: runs[0].seqs.start..runs[runs.len() - 1].seqs.end,
            sweep: None,
        };
        let written = match Sweeping::new(&policy, &candidates, sizes, f64::INFINITY).choose() {
            None => {
                figures.bytes += all.bytes;
                figures.dead_bytes += all.dead_bytes();
                return;
            }
            Some(Choice::Rows(run, places)) => {
                let segment = Segment::joined(table[run].segments[places.clone()].iter());
                figures.copied_versions += segment.rows;
                table[run].segments.splice(places, [segment.clone()]);
                segment.rows * ROW_BYTES
            }
            Some(Choice::Whole(places)) => {
                let segment = Segment::joined(table[places.clone()].iter().flat_map(|run| &run.segments));
                let (versions, bytes) = (segment.rows, list_bytes(segment.rows));
                figures.copied_versions += versions;
                figures.listed_versions += versions;
                let run = joined(&table[places.clone()], vec![segment], Lists { bytes, versions }, true);
                table.splice(places, [run]);
                bytes + versions * ROW_BYTES
            }
            Some(Choice::Sweep(places)) => {
                let sources = &mut table[places.clone()];
                *next_id += 1;
                let (id, before, passed) =
                    sources[0].sweep.clone().unwrap_or((*next_id, Lists { bytes: 0.0, versions: 0.0 }, 0.0));
                let (versions, whole) = (living(sources), list_bytes(living(sources)));
                let share = (sizes.slab_bytes / whole).min(1.0 - passed);
                figures.listed_versions += share * versions;
                let lists = Lists {
                    bytes: before.bytes + share * whole,
                    versions: (passed * before.versions + share * versions) / (passed + share),
                };
                sources.iter_mut().for_each(|run| run.sweep = Some((id, lists.clone(), passed + share)));
                if passed + share > 0.9999 {
                    let run =
                        joined(sources, sources.iter().flat_map(|run| run.segments.clone()).collect(), lists, false);
                    table.splice(places, [run]);
                }
                share * whole
            }
        };
        figures.peak_bytes = figures.peak_bytes.max(all.bytes + written);
    }
}

/// The figures of each of some spans of hours in turn, from the segments that version 9 leaves after a load.
fn simulate<const N: usize>(spans: [f64; N]) -> [Figures; N] {
    let edge = |class: usize| 100.0 * 10_001_f64.powf(class as f64 / HOT as f64);
    let listings: [f64; HOT + 1] =
        std::array::from_fn(|it| if it < HOT { edge(it + 1) - edge(it) } else { LISTINGS - 1e6 });
    let edits = |class: usize| 0.485 * EDITS_A_SECOND * SECONDS_A_FLUSH / if class < HOT { HOT as f64 } else { 1.0 };
    let kept: [f64; HOT + 1] = std::array::from_fn(|class| (-edits(class) / listings[class]).exp());
    let mut end = 0;
    let mut flush = |alive: [f64; HOT + 1], seqs: f64| {
        let versions = alive.iter().sum();
        let (segments, lists) =
            (vec![Segment { rows: versions, alive }], Lists { bytes: list_bytes(versions), versions });
        end += seqs as Seq;
        Run { segments, lists, is_own: true, seqs: end - seqs as Seq..end, sweep: None }
    };
    let mut table = Vec::from_iter((0..16).map(|_| flush(listings.map(|it| it / 16.0), LISTINGS / 16.0)));
    let mut next_id = 0;
    spans.map(|hours| {
        let mut figures = Figures::default();
        for _ in 0..(hours * 3600.0 / SECONDS_A_FLUSH) as usize {
            for segment in table.iter_mut().flat_map(|run| &mut run.segments) {
                segment.alive.iter_mut().zip(kept).for_each(|(alive, kept)| *alive *= kept);
            }
            table.push(flush(
                std::array::from_fn(|it| listings[it] * (1.0 - kept[it])),
                EDITS_A_SECOND * SECONDS_A_FLUSH,
            ));
            merge(&mut table, &mut figures, &mut next_id);
            let sweep = |run: &Run| run.sweep.as_ref().map(|sweep| (sweep.0, sweep.2));
            let spared = table.windows(2).filter_map(|it| sweep(&it[0]).filter(|&one| sweep(&it[1]) == Some(one)));
            figures.parts += table.len() as f64 - spared.map(|(_, passed)| passed).sum::<f64>();
            figures.segments += table.iter().map(|run| run.segments.len()).sum::<usize>() as f64;
            figures.flushes += 1.0;
        }
        figures
    })
}

/// After 20 hours its seqs no longer fit in one run.
#[test]
fn a_large_table_converts_within_its_memory_and_then_stays_level_with_few_runs_and_little_merging() {
    let spans = [0.5, 2.5, 9.0, 36.0];
    for (span, (hours, all)) in spans.into_iter().zip(simulate(spans)).enumerate() {
        let edits = all.flushes * SECONDS_A_FLUSH * EDITS_A_SECOND;
        let [listed, copied] = [all.listed_versions, all.copied_versions].map(|it| it / edits);
        let [bytes, parts, segments] = [all.bytes, all.parts, all.segments].map(|it| it / all.flushes);
        let (peak, dead) = (all.peak_bytes / bytes - 1.0, all.dead_bytes / all.bytes);
        println!(
            "{hours} hours: merged {listed:.2} and {copied:.2}, {bytes:.3e} bytes, {dead:.3} dead, {peak:.3} more at the peak, \
             {parts:.1} parts, {segments:.1} segments"
        );
        assert!(HEAP_BYTES + all.peak_bytes < 0.96 * MEMORY_BYTES && parts < 10.0 && segments < 40.0);
        assert!(span < 2 || listed <= 5.5 && copied <= 5.5);
        assert!(span != 2 || peak <= 0.03);
    }
}
