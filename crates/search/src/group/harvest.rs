//! The last stop of a trip, where candidates that have been through all lists become counts, hits and buckets.

use super::aggregate::Counter;
use super::columns;
use super::judge::Judge;
use super::sieve::Aim;
use crate::batch::Batch;
use crate::order::{self, Bar, Merit, Page};
use crate::packing::PackedSeqs;
use crate::step::{Harvest, Progress};
use epochal_model::{ColumnId, Hit, Seq, Slot, SortBy, SortMode, Value, number};
use epochal_store::{Part, RowId};

pub struct Harvester<'a> {
    judge: &'a Judge<'a>,
    progress: &'a Progress,
    count: u64,
    page: Page<'a>,
    best_merit: Option<Merit>,
    counters: Vec<Counter<'a>>,
    matches: Vec<Seq>,
}

impl<'a> Harvester<'a> {
    pub fn new(judge: &'a Judge<'a>, progress: &'a Progress) -> Harvester<'a> {
        let page = Page::new(&judge.task.sort, judge.task.depth);
        let counters = judge.task.aggregations.iter().copied().map(Counter::new).collect();
        Harvester { judge, progress, count: 0, page, best_merit: None, counters, matches: Vec::new() }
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
        if self.is_counting() { Bar::NONE } else { self.bar() }
    }

    /// The merit above which a match comes before `after`, and so is not a hit.
    pub fn ceiling(&self) -> Option<Merit> {
        self.judge.task.after.as_ref()?.first().map(|value| order::value_merit(self.judge.key, value))
    }

    /// What the driver's next run is to be read for.
    pub fn aim(&self, is_last: bool) -> Aim {
        Aim { bar: self.bar(), ceiling: self.ceiling(), is_counting: self.is_counting(), is_last }
    }

    /// Takes candidates of one part. Those that are only counted may never have their rows read.
    pub fn take(&mut self, part: Part<'a>, mut batch: Batch) {
        self.judge.sift_by_score(Some(part), &mut batch, self.bar_to_matter());
        if batch.is_empty() {
            return;
        }
        let is_noted = (batch.notes.hopefuls.is_some() || self.judge.task.depth == 0)
            && self.counters.iter().all(|counter| counter.is_noted(&batch));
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
            if self.matches.len() < self.progress.name_below {
                self.matches.extend(&batch.seqs);
            }
        }
        if let Some(hopefuls) = &batch.notes.hopefuls {
            batch = batch.only(hopefuls);
        }
        if self.judge.task.depth > 0 && !batch.is_empty() {
            if batch.rows.is_none() {
                find_rows(part, &mut batch);
            }
            self.rank(part, batch);
        }
    }

    pub fn finish(mut self) -> Harvest {
        let has_all_matches = self.is_counting() && self.matches.len() < self.progress.name_below;
        if has_all_matches {
            self.matches.sort();
        }
        let best_score = self.best_merit.filter(|_| order::is_led_by_score(&self.judge.task.sort));
        Harvest {
            count: self.count,
            hits: self.page.into_hits(),
            max_score: best_score.map(|merit| number::to_f64(merit as i64) as f32),
            buckets: self.counters.into_iter().map(Counter::finish).collect(),
            matches: has_all_matches.then(|| PackedSeqs::new(&self.matches)),
        }
    }

    fn bar(&self) -> Bar {
        let hit = self.page.bar().or(self.progress.bar.as_ref());
        hit.map_or(Bar::NONE, |hit| Bar::of(&self.judge.task.sort, hit))
    }

    /// Offers matches to the page. Building a hit is dear, so merits weed out nearly all of them first.
    fn rank(&mut self, part: Part, mut batch: Batch) {
        let task = self.judge.task;
        let merits = self.judge.merits(Some(part), &batch);
        self.best_merit = self.best_merit.max(merits.iter().max().copied());
        let (mut bar, ceiling) = (self.bar(), self.ceiling());
        let standings = || merits.iter().copied().zip(batch.seqs.iter().copied());

        // The batch may hold a full page by itself, and its last hit is then a higher bar.
        let is_sure = |&(merit, seq): &(Merit, Seq)| bar.admits(merit, seq) && ceiling.is_none_or(|top| merit < top);
        let mut sure: Vec<(Merit, Seq)> = standings().filter(is_sure).collect();
        if sure.len() > task.depth {
            let (_, &mut (merit, seq), _) = sure.select_nth_unstable_by(task.depth - 1, |a, b| b.cmp(a));
            let by_keyword = matches!(self.judge.key.by, SortBy::Field(id, _) if part.keywords(id.column()).is_some());
            let settled_by_seq = order::ties_go_by_seq(&task.sort) && !by_keyword;
            bar = bar.max(Bar { merit, seq: if settled_by_seq { seq } else { 0 } });
        }
        let may_enter = |(merit, seq)| bar.admits(merit, seq) && ceiling.is_none_or(|top| merit <= top);
        let keep: Vec<bool> = standings().map(may_enter).collect();
        if !keep.contains(&true) {
            return;
        }
        batch.retain(&keep);

        let mut hits = self.hits(part, &batch);
        hits.retain(|hit| {
            task.after.as_ref().is_none_or(|after| order::compare_values(&task.sort, &hit.sort, after).is_gt())
                && self.progress.bar.as_ref().is_none_or(|bar| order::compare_hits(&task.sort, hit, bar).is_lt())
        });
        self.page.merge(hits);
    }

    fn hits(&self, part: Part, batch: &Batch) -> Vec<Hit> {
        let rows = batch.rows.as_deref().unwrap_or_default();
        let sort = &self.judge.task.sort;
        let slots = columns::numbers(part, ColumnId::SLOT, SortMode::Min, rows);
        let hit = |(&seq, slot): (&Seq, Option<i64>)| Hit {
            seq,
            slot: Slot(slot.unwrap_or(0) as u8),
            sort: Vec::with_capacity(sort.len()),
        };
        let mut hits: Vec<Hit> = batch.seqs.iter().zip(slots).map(hit).collect();
        for key in sort {
            let values = match key.by {
                SortBy::Score => {
                    let scores = self.judge.scores(Some(part), batch);
                    (0..rows.len()).map(|place| Some(Value::Number(order::score_number(scores.get(place))))).collect()
                }
                SortBy::Seq => batch.seqs.iter().map(|&seq| Some(Value::Number(seq as i64))).collect(),
                SortBy::Field(field, mode) => columns::values(part, field.column(), mode, rows),
            };
            hits.iter_mut().zip(values).for_each(|(hit, value)| hit.sort.push(value));
        }
        hits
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
