//! Choosing a step's best matches.
//!
//! Building a hit is dear, and most matches that enter the page are pushed out again. So they compete by merit and seq
//! alone, and only those that are left at the end become hits.

use super::columns;
use super::judge::Judge;
use crate::batch::{Batch, compact};
use crate::order::{self, Bar, Merit, Page};
use epochal_model::{ColumnId, Hit, Seq, Slot, SortBy, SortMode, Value};
use epochal_store::Part;

pub struct Contest<'a> {
    judge: &'a Judge<'a>,
    /// The hit to beat, from earlier steps.
    rival: Option<&'a Hit>,
    /// What it takes to enter the page.
    pub bar: Bar,
    /// The merit above which a match comes before `after`, and so is not a hit.
    pub ceiling: Option<Merit>,
    /// The highest merit of any match.
    pub best_merit: Option<Merit>,
    /// The entrants that are sure to come after `after`. A page of them sets the bar.
    leaders: Vec<(Merit, Seq)>,
    /// Whether equal merits go by seq. It is false for keywords, of which a merit is only the start.
    is_settled_by_seq: bool,
    /// Whether a match may be entered twice.
    has_repeats: bool,
    entrants: Vec<(Part<'a>, Batch, Vec<Merit>)>,
}

impl<'a> Contest<'a> {
    pub fn new(judge: &'a Judge<'a>, rival: Option<&'a Hit>, has_repeats: bool) -> Contest<'a> {
        let task = judge.task;
        Contest {
            judge,
            rival,
            bar: rival.map_or(Bar::NONE, |hit| Bar::of(&task.sort, hit)),
            ceiling: task.after.iter().flatten().next().map(|value| order::value_merit(judge.key, value)),
            best_merit: None,
            leaders: Vec::new(),
            is_settled_by_seq: order::ties_go_by_seq(&task.sort),
            has_repeats,
            entrants: Vec::new(),
        }
    }

    /// Takes matches whose rows have been found.
    pub fn enter(&mut self, part: Part<'a>, mut batch: Batch) {
        let mut merits = self.judge.merits(Some(part), &batch);
        self.best_merit = self.best_merit.max(merits.iter().max().copied());
        self.drop_beaten(&mut batch, &mut merits);
        if batch.is_empty() {
            return;
        }
        self.is_settled_by_seq &=
            !matches!(self.judge.key.by, SortBy::Field(id, _) if part.keywords(id.column()).is_some());
        let standings = merits.iter().copied().zip(batch.seqs.iter().copied());
        self.leaders.extend(standings.filter(|&(merit, _)| self.ceiling.is_none_or(|top| merit < top)));
        // Raising the bar for every few entrants would take quadratic time, and a bar that lags is merely lenient.
        let depth = self.judge.task.depth;
        if self.leaders.len() > depth.saturating_add(depth / 4) {
            self.raise_bar();
        }
        self.entrants.push((part, batch, merits));
    }

    /// The best matches that beat the rival, in order.
    pub fn into_hits(mut self) -> Vec<Hit> {
        self.raise_bar();
        let (task, mut hits) = (self.judge.task, Vec::new());
        for (part, mut batch, mut merits) in std::mem::take(&mut self.entrants) {
            self.drop_beaten(&mut batch, &mut merits);
            if !batch.is_empty() {
                hits.extend(self.hits(part, &batch));
            }
        }
        hits.retain(|hit| {
            task.after.as_ref().is_none_or(|after| order::compare_values(&task.sort, &hit.sort, after).is_gt())
                && self.rival.is_none_or(|rival| order::compare_hits(&task.sort, hit, rival).is_lt())
        });
        let mut page = Page::new(&task.sort, task.depth);
        page.merge(hits);
        page.into_hits()
    }

    fn raise_bar(&mut self) {
        let depth = self.judge.task.depth;
        if depth == 0 || self.leaders.len() < depth {
            return;
        }
        self.leaders.select_nth_unstable_by(depth - 1, |a, b| b.cmp(a));
        self.leaders.truncate(depth);
        if self.has_repeats {
            self.leaders.sort_unstable_by(|a, b| b.cmp(a));
            self.leaders.dedup();
        }
        if let Some(&(merit, seq)) = self.leaders.get(depth - 1) {
            self.bar = self.bar.max(Bar { merit, seq: if self.is_settled_by_seq { seq } else { 0 } });
        }
    }

    fn drop_beaten(&self, batch: &mut Batch, merits: &mut Vec<Merit>) {
        let ceiling = self.ceiling.unwrap_or(Merit::MAX);
        let may_enter = |(&merit, &seq)| self.bar.admits(merit, seq) && merit <= ceiling;
        let keep: Vec<bool> = merits.iter().zip(&batch.seqs).map(may_enter).collect();
        batch.retain(&keep);
        compact(merits, &keep);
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
