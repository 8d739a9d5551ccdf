//! What to merge in a large table that is searched.
//!
//! There no job may write more than a small share of the table, since its sources stay until it is committed. So only small segments are
//! merged whole. Other lists are [swept](crate::runs), and the rows of a run are merged by themselves. A sweep can then take in the whole table.
//! One that is for the sake of garbage takes its next step only when there is too much, so the table's size stays level.
//! `journal/storage/runs-and-slabs.md` has the measurements.

use super::policy::{Candidate, MAX_ROWS, Policy, best_of, most_written, sum, worth_joining, worth_rewriting};
use crate::tuning::merging::{MAX_DEBT, MAX_JOINED, MIN_MAX_DEAD};
use crate::tuning::sweeping::{
    MAX_DEAD, MAX_PIECES, MAX_SLAB_BYTES, MAX_UNCUT, MEMORY_KEPT_FREE, MERGES_OF_ROWS, MIN_SLAB_BYTES,
    MIN_WHOLE_MERGES_IF_SWEPT, SHARE_IF_HURRIED, SHARE_IF_WHOLE, SLABS, SMALL_JOB_BYTES, SPARE_ROW_SEGMENTS,
};
use epochal_model::Seq;
use epochal_segment::SPAN;
use std::ops::Range;

/// What the policy knows of a run, other than a sweep.
#[derive(Clone, Default)]
pub struct RunCandidate {
    /// Its slabs. They are claimed while they are being swept or merged.
    pub lists: Candidate,
    /// The rows of each of its segments.
    pub segments: Vec<Candidate>,
    pub is_own: bool,
    /// Those that its postings may have.
    pub seqs: Range<Seq>,
    /// The sweep that is taking it over.
    pub sweep: Option<SweepCandidate>,
}

#[derive(Clone)]
pub struct SweepCandidate {
    pub id: u64,
    /// What it has written so far.
    pub lists: Candidate,
    /// Whether it has waited so long that it should go on in any case.
    pub is_due: bool,
}

/// A merge.
#[derive(Clone, Debug, PartialEq)]
pub enum Choice {
    /// Of the runs at these places, with their rows, into one segment that has its own lists.
    Whole(Range<usize>),
    /// The next step of a sweep of them, which may be the first.
    Sweep(Range<usize>),
    /// Of some segments of the run at a place.
    Rows(usize, Range<usize>),
}

impl RunCandidate {
    /// Its lists and its rows together.
    pub fn whole(&self) -> Candidate {
        let all = Candidate::joined(self.segments.iter().chain([&self.lists]));
        Candidate { rows: self.lists.rows, claimed: all.claimed || self.sweep.is_some(), ..all }
    }
}

/// The sizes of the jobs in one table.
#[derive(Clone, Copy)]
pub struct Sizes {
    /// Whether it is large enough to be swept.
    pub is_swept: bool,
    pub slab_bytes: f64,
    whole_bytes: f64,
    rows_bytes: f64,
}

impl Sizes {
    /// For a table of so many bytes. They go by all of its store's, so that many large tables have no more files than one. A simulation
    /// may shrink each `limit`, and the number of files with it.
    pub fn new(table_bytes: f64, store_bytes: f64, limit: impl Fn(usize) -> usize) -> Sizes {
        const MAX_SHRINKAGE: usize = 8;
        let piece = |pieces: usize, least| {
            (store_bytes / limit(pieces).max(pieces / MAX_SHRINKAGE) as f64).max(limit(least) as f64)
        };
        let whole_bytes = (SHARE_IF_WHOLE * store_bytes).max(limit(SMALL_JOB_BYTES) as f64);
        Sizes {
            is_swept: table_bytes > MIN_WHOLE_MERGES_IF_SWEPT * whole_bytes,
            slab_bytes: piece(SLABS, MIN_SLAB_BYTES).min(MAX_SLAB_BYTES),
            whole_bytes,
            rows_bytes: piece(MERGES_OF_ROWS, SMALL_JOB_BYTES),
        }
    }

    pub fn swept_only_if(self, may_be_swept: bool) -> Sizes {
        Sizes { is_swept: self.is_swept && may_be_swept, ..self }
    }

    /// How many segments a merge of rows alone makes of so many bytes. Only a segment of an earlier version, or of a table that has
    /// shrunk, is far larger than such a merge may be. It is cut up, or it would need its own size in room each time.
    pub fn pieces(self, bytes: f64) -> usize {
        if bytes > MAX_UNCUT * self.rows_bytes {
            ((bytes / self.rows_bytes).ceil() as usize).min(MAX_PIECES)
        } else {
            1
        }
    }

    /// The disk space that two jobs take before they free any, with the sources that are kept until a sweep ends.
    pub fn merge_bytes(self) -> f64 {
        self.rows_bytes + 2.0 * self.whole_bytes + self.slab_bytes
    }
}

/// The places of the sources of each sweep.
pub fn sweeps(table: &[RunCandidate]) -> impl Iterator<Item = (Range<usize>, &SweepCandidate)> {
    let id = |run: &RunCandidate| run.sweep.as_ref().map(|sweep| sweep.id);
    let stretches = table.chunk_by(move |a, b| id(a) == id(b)).scan(0, |end, runs| {
        *end += runs.len();
        Some((*end - runs.len()..*end, runs))
    });
    stretches.filter_map(|(places, runs)| Some((places, runs[0].sweep.as_ref()?)))
}

/// All of a table's bytes.
pub fn everything(table: &[RunCandidate]) -> Vec<Candidate> {
    table.iter().map(RunCandidate::whole).chain(sweeps(table).map(|(_, sweep)| sweep.lists.clone())).collect()
}

/// One table, with the room on its disk.
pub struct Sweeping<'a> {
    policy: &'a Policy,
    table: &'a [RunCandidate],
    everything: Vec<Candidate>,
    lists: Vec<Candidate>,
    sizes: Sizes,
    room: f64,
    bytes: f64,
    max_dead: f64,
}

impl<'a> Sweeping<'a> {
    pub fn new(policy: &'a Policy, table: &'a [RunCandidate], sizes: Sizes, room: f64) -> Sweeping<'a> {
        let everything = everything(table);
        let bytes = sum(&everything, |it| it.bytes);
        // What is free may all go to garbage, and the other stores of the node take it to be theirs in the same proportion.
        let used = policy.memory.share();
        let by_memory = sum(&everything, Candidate::dead_bytes) / bytes + (1.0 - MEMORY_KEPT_FREE - used) / used;
        let max_dead = policy.max_dead_within(&everything, by_memory, room - 2.0 * sizes.merge_bytes());
        let lists = table.iter().map(|run| run.lists.clone()).collect();
        Sweeping {
            policy,
            table,
            everything,
            lists,
            sizes,
            room,
            bytes,
            max_dead: max_dead.clamp(MIN_MAX_DEAD, MAX_DEAD),
        }
    }

    /// How many runs it may have before some are merged. A sweep counts for one, with its sources.
    fn max_runs(&self) -> usize {
        let (mut fewest, mut first) = (0, None);
        for (place, run) in self.table.iter().enumerate() {
            if run.lists.held || first.is_none_or(|first| !self.can_be_swept(first..place + 1)) {
                fewest += 1;
                first = Some(place).filter(|_| !run.lists.held);
            }
        }
        self.policy.max_runs(&self.everything, fewest)
    }

    /// Whether it has far more runs than it may, so that a job cannot wait for spare cores.
    pub fn is_behind(&self) -> bool {
        self.policy.are_far_too_many(self.table.iter().filter(|run| !run.lists.claimed).count(), self.max_runs())
    }

    /// Each job leaves fewer runs, segments or dead rows, or brings a sweep nearer its end, so they come to an end.
    pub fn choose(&self) -> Option<Choice> {
        let is_busy = self.table.iter().any(|run| run.lists.claimed || run.segments.iter().any(|it| it.claimed));
        if is_busy && self.policy.tolerates(self.table.len()) {
            return None;
        }
        let max_runs = self.max_runs();
        let runs = self.table.iter().filter(|run| run.sweep.is_none() && !run.lists.claimed).count()
            + sweeps(self.table).count().max(is_busy.into());
        let crowded = || (runs > max_runs).then(|| self.against_crowding()).flatten();
        let is_hurried =
            |it: &(Range<usize>, &SweepCandidate)| it.1.is_due || self.is_hurried(it.0.clone(), it.1, max_runs);
        let hurried = || self.steps().find(is_hurried).map(|(places, _)| Choice::Sweep(places));
        let in_turn =
            || self.against_debts().or_else(|| self.against_small_segments()).or_else(|| self.against_garbage());
        // Flushes must not pile up behind a long job, but all else can wait for it.
        if is_busy { crowded().or_else(hurried) } else { hurried().or_else(crowded).or_else(in_turn) }
    }

    /// The sweeps that could take a step now.
    pub fn steps(&self) -> impl Iterator<Item = (Range<usize>, &'a SweepCandidate)> {
        sweeps(self.table).filter(|(places, _)| {
            let sources = &self.lists[places.clone()];
            sources.iter().all(|it| !it.claimed && !it.held) && self.step_bytes(sources) <= self.room
        })
    }

    /// How to merge some runs, unless that would take too much room.
    pub fn way_to_merge(&self, places: Range<usize>) -> Option<Choice> {
        let (runs, lists) = (&self.table[places.clone()], &self.lists[places.clone()]);
        let are_free = runs.iter().all(|run| run.sweep.is_none() && !run.lists.claimed && !run.lists.held);
        (are_free && runs.iter().map(|run| u64::from(run.lists.rows)).sum::<u64>() <= MAX_ROWS).then_some(())?;
        let whole = &self.everything[places.clone()];
        let written = sum(whole, Candidate::live_bytes);
        let is_whole = match self.can_be_swept(places.clone()) {
            true => written <= self.sizes.whole_bytes && runs.iter().all(|run| run.is_own),
            false => (self.is_small_if_vast(written) || runs.len() == 1).then_some(true)?,
        };
        if is_whole {
            let fits = whole.iter().all(|it| !it.claimed) && most_written(whole, &self.everything) <= self.room;
            return fits.then_some(Choice::Whole(places));
        }
        // A segment's own lists are one file, which stays until the sweep ends.
        let own = Vec::from_iter(runs.iter().filter(|run| run.is_own).map(|run| run.lists.clone()));
        let kept = sum(&own, |it| it.bytes);
        let is_long = sum(lists, |it| it.bytes) - kept >= SHARE_IF_HURRIED * self.bytes;
        let is_small =
            if is_long { kept <= self.sizes.whole_bytes } else { own.len() == 1 || kept <= self.max_kept_bytes() };
        let fits = most_written(&own, &self.everything).max(self.step_bytes(lists)) <= self.room;
        (is_small && fits).then_some(Choice::Sweep(places))
    }

    /// Whether runs that cannot be swept together may be merged whole, given what that writes.
    fn is_small_if_vast(&self, written: f64) -> bool {
        written <= 2.0 * self.sizes.whole_bytes
    }

    fn max_kept_bytes(&self) -> f64 {
        self.policy.full_bytes(&self.everything).min(MAX_JOINED * self.bytes)
    }

    fn can_be_swept(&self, places: Range<usize>) -> bool {
        let seqs = self.table[places].iter().map(|run| run.seqs.clone()).filter(|seqs| !seqs.is_empty());
        seqs.reduce(|all, next| all.start..next.end).is_none_or(|all| all.end - all.start <= SPAN)
    }

    fn step_bytes(&self, sources: &[Candidate]) -> f64 {
        step_bytes(sources, &self.everything, self.sizes)
    }

    /// Only a large sweep that frees much gains by waiting, and only if it keeps little twice.
    fn is_hurried(&self, places: Range<usize>, sweep: &SweepCandidate, max_runs: usize) -> bool {
        let kept: f64 = self.table[places.clone()].iter().filter(|run| run.is_own).map(|run| run.lists.bytes).sum();
        let sources = &self.lists[places];
        let left = sum(sources, |it| it.bytes);
        left + sweep.lists.bytes < SHARE_IF_HURRIED * self.bytes
            || sum(sources, Candidate::dead_bytes) < self.max_dead / 2.0 * left
            || sources.len() > max_runs + 1
            || kept > self.sizes.whole_bytes
    }

    fn best_runs(&self, worth: impl Fn(&[Candidate]) -> Option<f64>) -> Option<(f64, Choice)> {
        best_of(self.table.len(), |places| worth(&self.lists[places.clone()]).zip(self.way_to_merge(places)))
    }

    fn best_rows(&self, worth: impl Fn(&[Candidate]) -> Option<f64>) -> Option<(f64, Choice)> {
        let of_run = |(place, run): (usize, &RunCandidate)| {
            best_of(run.segments.len(), |places| {
                let sources = &run.segments[places.clone()];
                let is_small = sources.len() == 1 || sum(sources, Candidate::live_bytes) <= self.sizes.rows_bytes;
                let are_free = sources.iter().all(|it| !it.claimed && !it.held);
                let fits = is_small && are_free && most_written(sources, &[]) <= self.room;
                worth(sources).filter(|_| fits).map(|worth| (worth, Choice::Rows(place, places)))
            })
        };
        let shared = self.table.iter().enumerate().filter(|(_, run)| !run.is_own);
        shared.filter_map(of_run).max_by(|a, b| a.0.total_cmp(&b.0))
    }

    fn against_crowding(&self) -> Option<Choice> {
        // One whose own lists are too large to be swept along with others is first swept alone.
        let alone = |min_bytes: f64| {
            let is_large = |&place: &usize| self.table[place].is_own && self.lists[place].bytes > min_bytes;
            let mut ways =
                (0..self.table.len()).filter(is_large).filter_map(|place| self.way_to_merge(place..place + 1));
            ways.find(|way| matches!(way, Choice::Sweep(_)))
        };
        // The largest come first, or one run would take them in one by one.
        let is_converting = self.table.iter().any(|run| run.is_own && run.lists.claimed);
        let largest =
            (!self.policy.is_loading() && !is_converting).then(|| alone(self.max_kept_bytes() / 2.0)).flatten();
        let joined = || Some(self.best_runs(worth_joining)?.1);
        let step = || self.steps().next().map(|(places, _)| Choice::Sweep(places));
        largest.or_else(joined).or_else(|| alone(self.sizes.whole_bytes).filter(|_| !is_converting)).or_else(step)
    }

    fn against_debts(&self) -> Option<Choice> {
        // The oldest run's debts have nothing left to cancel.
        let debts = |sources: &[Candidate]| sum(&sources[1..], |source| source.debt_bytes);
        // Nor can any merge pay those of a run that lies too far from the one before, as after the leap of a forced promotion.
        let can_be_joined = |place: &usize| {
            let pair = place - 1..place + 1;
            self.can_be_swept(pair.clone()) || self.is_small_if_vast(sum(&self.everything[pair], Candidate::live_bytes))
        };
        let payable: f64 = (1..self.lists.len()).filter(can_be_joined).map(|place| self.lists[place].debt_bytes).sum();
        (payable > MAX_DEBT * self.bytes).then_some(())?;
        let step = self.steps().next().map(|(places, _)| Choice::Sweep(places));
        step.or_else(|| Some(self.best_runs(|it| (it.len() > 1).then(|| debts(it) + it.len() as f64))?.1))
    }

    /// Each segment of a run costs the searches that read its rows a few cache misses.
    fn against_small_segments(&self) -> Option<Choice> {
        let shared = || self.table.iter().filter(|run| !run.is_own);
        let fewest: usize = shared().map(|run| Candidate::fewest(&run.segments, self.sizes.rows_bytes)).sum();
        let segments: usize = shared().map(|run| run.segments.len()).sum();
        (segments > fewest + fewest / 4 + SPARE_ROW_SEGMENTS).then(|| Some(self.best_rows(worth_joining)?.1))?
    }

    fn against_garbage(&self) -> Option<Choice> {
        let dead = self.everything.iter().filter(|it| !it.held).map(Candidate::dead_bytes).sum::<f64>();
        (dead > self.max_dead * self.bytes).then_some(())?;
        let worth = |sources: &[Candidate]| worth_rewriting(sources, self.max_dead);
        let freed = |sources: &[Candidate]| sum(sources, Candidate::dead_bytes) / sum(sources, Candidate::live_bytes);
        let steps = self.steps().map(|(places, _)| (freed(&self.lists[places.clone()]), Choice::Sweep(places)));
        let begun = sweeps(self.table).next().is_none().then(|| self.best_runs(worth)).flatten();
        let best = steps.chain(begun).chain(self.best_rows(worth)).max_by(|a, b| a.0.total_cmp(&b.0));
        // The garbage may be where a sweep has been already, or in runs that are younger.
        Some(best.or_else(|| self.best_runs(worth)).or_else(|| self.best_own_runs(worth))?.1)
    }

    /// The rows of a segment that has its own lists go only with those, or once a sweep has taken those off it.
    fn best_own_runs(&self, worth: impl Fn(&[Candidate]) -> Option<f64>) -> Option<(f64, Choice)> {
        best_of(self.table.len(), |places| {
            let are_own = self.table[places.clone()].iter().all(|run| run.is_own);
            worth(&self.everything[places.clone()]).filter(|_| are_own).zip(self.way_to_merge(places))
        })
    }
}

/// The most that one step of a sweep is expected to write.
pub fn step_bytes(sources: &[Candidate], table: &[Candidate], sizes: Sizes) -> f64 {
    most_written(sources, table).min(sizes.slab_bytes * super::policy::overrun(sources))
}

#[test]
fn debts_that_cannot_meet_their_counts_have_no_run_rewritten() {
    let run = |bytes: f64, debt_bytes, first: Seq| RunCandidate {
        lists: Candidate { rows: 1, bytes, debt_bytes, ..Candidate::default() },
        seqs: first..first + 1000,
        ..RunCandidate::default()
    };
    let choice = |leap: Seq| {
        let table = [run(1e9, 0.0, 0), run(1e9, 6e8, leap), run(1e6, 0.0, leap + 1000)];
        Sweeping::new(&Policy::SEARCHED, &table, Sizes::new(2e9, 2e9, |limit| limit), f64::INFINITY).choose()
    };
    assert_eq!([choice(1000), choice(1 << 36)], [Some(Choice::Sweep(0..3)), None]);
}

#[test]
fn a_littered_table_has_a_job_wherever_its_garbage_lies() {
    for case in 0..8 {
        let (is_own, is_in_rows, bytes) = (case & 1 > 0, case & 2 > 0, if case & 4 > 0 { 1e9 } else { 1e7 });
        let part = |is_littered: bool| Candidate {
            rows: 1,
            bytes: if is_littered { bytes } else { bytes / 10.0 },
            dead_share: if is_littered { 0.6 } else { 0.0 },
            ..Candidate::default()
        };
        let table = Vec::from_iter((0..4).map(|place| RunCandidate {
            lists: part(!is_in_rows),
            segments: vec![part(is_in_rows)],
            is_own,
            seqs: 1000 * place..1000 * (place + 1),
            sweep: None,
        }));
        let sizes = Sizes::new(4.4 * bytes, 4.4 * bytes, |limit| limit);
        let job = Sweeping::new(&Policy::SEARCHED, &table, sizes, f64::INFINITY).against_garbage();
        assert!(job.is_some(), "own: {is_own}, in rows: {is_in_rows}, {bytes} bytes");
    }
}
