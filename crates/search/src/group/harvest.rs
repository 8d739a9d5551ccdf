//! The last stop of a trip, where candidates that have been through all lists become counts, hits and buckets.

use super::aggregate::Counter;
use super::contest::Contest;
use super::judge::Judge;
use super::sieve::{Aim, Bystanders};
use crate::batch::Batch;
use crate::order::{self, Bar, Merit};
use crate::packing::PackedSeqs;
use crate::step::{Harvest, Progress};
use epochal_model::{Seq, number};
use epochal_store::{Part, RowId, Snapshot};

pub struct Harvester<'a> {
    judge: &'a Judge<'a>,
    progress: &'a Progress,
    count: u64,
    contest: Contest<'a>,
    counters: Vec<Counter<'a>>,
    matches: Vec<Seq>,
}

impl<'a> Harvester<'a> {
    /// `has_repeats` says that a match may be taken twice once counting is over.
    pub fn new(
        snapshot: &'a Snapshot,
        judge: &'a Judge<'a>,
        progress: &'a Progress,
        has_repeats: bool,
    ) -> Harvester<'a> {
        let contest = Contest::new(judge, progress.bar.as_ref(), has_repeats);
        let counters = judge.task.aggregations.iter().map(|counted| Counter::new(snapshot, counted)).collect();
        Harvester { judge, progress, count: 0, contest, counters, matches: Vec::new() }
    }

    /// Whether every match must still be seen.
    pub fn is_counting(&self) -> bool {
        self.count < self.progress.uncounted
    }

    /// Whether no further match could change the result.
    pub fn is_done(&self) -> bool {
        !self.is_counting() && self.judge.task.depth == 0
    }

    /// What a candidate needs to be of any interest.
    pub fn bar_to_matter(&self) -> Bar {
        if self.is_counting() { Bar::NONE } else { self.contest.bar }
    }

    /// What the driver's next run is to be read for.
    pub fn aim(&self, is_last: bool, is_alone: bool) -> Aim {
        let Contest { bar, ceiling, .. } = self.contest;
        Aim { bar, ceiling, is_counting: self.is_counting(), is_last, is_alone, is_naming: self.is_naming() }
    }

    /// The merit above which a match comes before `after`.
    pub fn ceiling(&self) -> Option<Merit> {
        self.contest.ceiling
    }

    fn is_naming(&self) -> bool {
        self.matches.len() < self.progress.name_below
    }

    /// Counts matches of one part that will not be taken.
    pub fn count(&mut self, part: Part<'a>, bystanders: &Bystanders) {
        if bystanders.len > 0 {
            self.count += bystanders.len as u64;
            self.counters.iter_mut().for_each(|counter| counter.add_bystanders(part, bystanders));
        }
    }

    /// Takes candidates of one part. Those that are only counted may never have their rows read.
    pub fn take(&mut self, part: Part<'a>, mut batch: Batch) {
        self.judge.sift_by_score(Some(part), &mut batch, self.bar_to_matter());
        if batch.is_empty() {
            return;
        }
        let is_noted = (batch.notes.hopefuls.is_some() || self.judge.task.depth == 0)
            && self.counters.iter().all(|counter| counter.is_noted(part, &batch));
        if is_noted && !self.judge.needs_rows(&batch) {
            let mut alive = Vec::new();
            part.alive(&batch.seqs, &mut alive);
            batch.retain(&alive);
        } else {
            find_rows(part, &mut batch);
        }
        self.judge.sift(Some(part), &mut batch);
        if self.is_counting() {
            self.count += batch.len() as u64;
            self.counters.iter_mut().for_each(|counter| counter.add(part, &batch));
            if self.is_naming() {
                // Runs come newest first, and a list that descends throughout is sorted at once.
                self.matches.extend(batch.seqs.iter().rev());
            }
        }
        if let Some(hopefuls) = &batch.notes.hopefuls {
            batch = batch.only(hopefuls);
        }
        if self.judge.task.depth > 0 && !batch.is_empty() {
            if batch.rows.is_none() {
                find_rows(part, &mut batch);
            }
            self.contest.enter(part, batch);
        }
    }

    pub fn finish(mut self) -> Harvest {
        let has_all_matches = self.is_counting() && self.is_naming();
        if has_all_matches {
            self.matches.sort();
        }
        let best_score = self.contest.best_merit.filter(|_| order::is_led_by_score(&self.judge.task.sort));
        Harvest {
            count: self.count,
            hits: self.contest.into_hits(),
            max_score: best_score.map(|merit| number::to_f64(merit as i64) as f32),
            buckets: self.counters.into_iter().map(Counter::finish).collect(),
            matches: has_all_matches.then(|| PackedSeqs::new(&self.matches)),
        }
    }
}

/// Looks up the candidates' rows, and drops those that have no live one in this part.
pub fn find_rows(part: Part, batch: &mut Batch) {
    let mut rows: Vec<Option<RowId>> = Vec::with_capacity(batch.len());
    part.rows(&batch.seqs, &mut rows);
    let alive: Vec<bool> = rows.iter().map(Option::is_some).collect();
    batch.rows = Some(rows.iter().map(|row| row.unwrap_or(0)).collect());
    batch.retain(&alive);
}
