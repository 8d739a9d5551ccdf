//! Evaluates a task over a batch, as far as the evidence goes.
//!
//! Whatever is not known yet, be it a list that has not been probed or a column that has not been read, makes a
//! condition undecided and a score an upper bound. With everything known, the same code gives the exact answer.

use super::columns;
use crate::arithmetic;
use crate::batch::{Batch, Values};
use crate::condition::{Condition, ListId, Predicate};
use crate::order::{self, Bar, Merit};
use crate::score::{Bm25, Scale, Score, blend, times};
use crate::step::Task;
use epochal_model::{FieldId, Seq, SortBy, SortKey, SortMode, number};
use epochal_store::{BlockBounds, Part, Postings};
use std::ops::RangeInclusive;

/// In this order, so that "and" is the minimum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Truth {
    No,
    Undecided,
    Yes,
}

impl From<bool> for Truth {
    fn from(holds: bool) -> Truth {
        if holds { Truth::Yes } else { Truth::No }
    }
}

/// Methods that take a `part` may assume that the candidates' rows are there, and read columns if the batch has them.
pub struct Judge<'a> {
    pub task: &'a Task,
    /// The task's score, with all of its statistics.
    pub score: Score,
    /// The task's first sort key.
    pub key: &'a SortKey,
}

impl<'a> Judge<'a> {
    /// Drops the candidates that are sure not to match.
    pub fn sift(&self, part: Option<Part>, batch: &mut Batch) {
        for (place, clause) in self.task.condition.clauses().iter().enumerate() {
            // Probing has acted on the clauses that are just a list.
            if matches!(clause, Condition::In(_)) || batch.notes.passed.contains(&place) {
                continue;
            }
            match truth(clause, part, batch).map(|truth| truth != Truth::No) {
                Values::Same(true) => {}
                keep => batch.retain(&keep.into_vec(batch.len())),
            }
        }
    }

    /// Whether it takes their rows to tell which candidates match.
    pub fn needs_rows(&self, batch: &Batch) -> bool {
        let mut clauses = self.task.condition.clauses().iter().enumerate();
        clauses.any(|(place, clause)| reads_columns(clause) && !batch.notes.passed.contains(&place))
    }

    /// Drops the candidates whose scores cannot clear the bar, without reading any row.
    pub fn sift_by_score(&self, part: Option<Part>, batch: &mut Batch, bar: Bar) {
        if self.score_can_fail(batch, bar) {
            let merits = self.merits(part, batch);
            let keep: Vec<bool> = merits.iter().zip(&batch.seqs).map(|(&merit, &seq)| bar.admits(merit, seq)).collect();
            batch.retain(&keep);
        }
    }

    /// False if scores do not lead the order, or if the lists that are still unknown could clear the bar alone.
    pub fn score_can_fail(&self, batch: &Batch, bar: Bar) -> bool {
        let unknown_share = |term: &Bm25| if batch.frequencies(term.list).is_none() { term.best_share() } else { 0.0 };
        let is_conditional = self.score.is_conditional();
        order::is_led_by_score(&self.task.sort)
            && bar != Bar::NONE
            && (is_conditional || !bar.admits(self.score_merit(self.score.bound(&unknown_share)), 0))
    }

    /// The candidates' merits, or upper bounds of them.
    pub fn merits(&self, part: Option<Part>, batch: &Batch) -> Vec<Merit> {
        match (self.key.by, part, &batch.rows) {
            (SortBy::Score, ..) => self.scores(part, batch).map(|score| self.score_merit(score)).into_vec(batch.len()),
            (SortBy::Seq, ..) => batch.seqs.iter().map(|&seq| self.seq_merit(seq)).collect(),
            (SortBy::Field(field, mode), Some(part), Some(rows)) => {
                columns::merits(part, field.column(), mode, self.key, rows)
            }
            (SortBy::Field(..), ..) => vec![Merit::MAX; batch.len()],
        }
    }

    /// The candidates' scores, or upper bounds of them.
    pub fn scores(&self, part: Option<Part>, batch: &Batch) -> Values<f64> {
        Scoring { part, batch, densities: Vec::new() }.of(&self.score)
    }

    /// The highest merit of any version up to `newest`.
    pub fn best_merit(&self, newest: Seq) -> Merit {
        match self.key.by {
            SortBy::Score if self.key.descending => self.score_merit(self.score.bound(&Bm25::best_share)),
            SortBy::Seq if self.key.descending => self.seq_merit(newest),
            _ => Merit::MAX,
        }
    }

    /// Whether a match can clear the bar only if it has the list's word more than once.
    pub fn needs_repeats(&self, list: ListId, bar: Bar) -> bool {
        let share = |term: &Bm25| Bm25 { is_clipped: term.is_clipped || term.list == list, ..*term }.best_share();
        order::is_led_by_score(&self.task.sort) && !bar.admits(self.score_merit(self.score.bound(&share)), Seq::MAX)
    }

    /// A range in which every match has a value of the field that leads the order, if the condition names one.
    pub fn sorted_range(&self) -> Option<RangeInclusive<i64>> {
        let SortBy::Field(field, _) = self.key.by else { return None };
        self.task.condition.clauses().iter().find_map(|clause| match clause {
            Condition::Column { column, predicate, .. } if *column == field.column() => match **predicate {
                Predicate::NumberRange(low, high) => Some(low..=high),
                _ => None,
            },
            _ => None,
        })
    }

    /// Prepares to judge blocks of the driver's postings by their bounds.
    pub fn block_filter(&'a self, driver: ListId, part: Part, postings: Postings<'a>, bar: Bar) -> BlockFilter<'a> {
        let mut ranges = Vec::new();
        for clause in self.task.condition.clauses() {
            if let Condition::Column { column, predicate, .. } = clause
                && let Predicate::NumberRange(low, high) = **predicate
            {
                ranges.push((postings.bounds(*column), low, high));
            }
        }
        let mut bounded = None;
        match self.key.by {
            _ if bar == Bar::NONE => {}
            SortBy::Field(field, _) if part.keywords(field.column()).is_none() => bounded = Some(field),
            SortBy::Score if self.key.descending => self.score.for_each_term(&mut |term| {
                bounded = bounded.or((term.list == driver).then_some(term.field));
            }),
            _ => {}
        }
        let bounds = bounded.map(|field| postings.bounds(field.column()));
        // Of several values, the one that is sorted by need not be the one in the range.
        let is_single = |field: FieldId| part.numbers(field.column()).is_some_and(|numbers| !numbers.is_multi_valued());
        let range = self.sorted_range().filter(|_| bounded.is_some_and(is_single));
        let best = range.map(|range| if self.key.descending { *range.end() } else { *range.start() });
        let ceiling = best.map_or(Merit::MAX, |best| order::number_merit(self.key, Some(best)));
        BlockFilter { judge: self, driver, postings, ranges, bounds, ceiling, bar }
    }

    pub fn score_merit(&self, score: f64) -> Merit {
        order::number_merit(self.key, Some(order::score_number(score)))
    }

    fn seq_merit(&self, seq: Seq) -> Merit {
        order::number_merit(self.key, Some(seq.try_into().unwrap_or(i64::MAX)))
    }
}

/// Tells which blocks of one term's postings in one part are worth reading.
pub struct BlockFilter<'a> {
    judge: &'a Judge<'a>,
    driver: ListId,
    postings: Postings<'a>,
    /// Columns in which a match needs a number between two others.
    ranges: Vec<(BlockBounds<'a>, i64, i64)>,
    /// Of the column on which the merit depends: the sort field, or the lengths of the driver's field.
    bounds: Option<BlockBounds<'a>>,
    /// No match has a higher merit.
    ceiling: Merit,
    bar: Bar,
}

impl BlockFilter<'_> {
    /// The best merit that a match in the block may have, unless none up to `newest` can clear the bar.
    pub fn promise(&self, block: usize, newest: Seq) -> Option<Merit> {
        let overlaps = |&(bounds, low, high): &(BlockBounds, i64, i64)| {
            let bounds = bounds.get(block);
            low <= bounds.max && bounds.min <= high
        };
        let best = self.ranges.iter().all(overlaps).then(|| self.best_merit(block, newest));
        best.filter(|&best| self.bar.admits(best, newest))
    }

    fn best_merit(&self, block: usize, newest: Seq) -> Merit {
        let judge = self.judge;
        match (judge.key.by, self.bounds.map(|bounds| bounds.get(block))) {
            _ if self.bar == Bar::NONE => Merit::MAX,
            (SortBy::Score, Some(lengths)) => judge.score_merit(judge.score.bound(&|term| {
                if term.list == self.driver {
                    term.share(self.postings.max_frequency(block), term.density(lengths.min))
                } else {
                    term.best_share()
                }
            })),
            (_, Some(bounds)) => columns::best_merit(judge.key, bounds).min(self.ceiling),
            (SortBy::Seq, None) if !judge.key.descending && block > 0 => judge.seq_merit(self.postings.last(block - 1)),
            (_, None) => judge.best_merit(newest),
        }
    }
}

fn reads_columns(condition: &Condition) -> bool {
    match condition {
        Condition::In(_) | Condition::Among(_) => false,
        Condition::Column { .. } => true,
        Condition::Not(inner) => reads_columns(inner),
        Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().any(reads_columns),
    }
}

fn truth(condition: &Condition, part: Option<Part>, batch: &Batch) -> Values<Truth> {
    match condition {
        Condition::In(list) => match batch.frequencies(*list) {
            Some(frequencies) => frequencies.map(|frequency| Truth::from(frequency > 0)),
            None => Values::Same(Truth::Undecided),
        },
        Condition::Column { column, predicate, .. } => match (part, &batch.rows) {
            (Some(part), Some(rows)) => Values::Each(columns::test(part, *column, predicate, rows)).map(Truth::from),
            _ => Values::Same(Truth::Undecided),
        },
        Condition::Among(seqs) => {
            Values::Each(batch.seqs.iter().map(|seq| seqs.binary_search(seq).is_ok().into()).collect())
        }
        Condition::Not(inner) => truth(inner, part, batch).map(|truth| match truth {
            Truth::No => Truth::Yes,
            Truth::Undecided => Truth::Undecided,
            Truth::Yes => Truth::No,
        }),
        Condition::All(clauses) => {
            clauses.iter().fold(Values::Same(Truth::Yes), |all, clause| all.zip(&truth(clause, part, batch), Ord::min))
        }
        Condition::AtLeast(1, clauses) => {
            clauses.iter().fold(Values::Same(Truth::No), |any, clause| any.zip(&truth(clause, part, batch), Ord::max))
        }
        Condition::AtLeast(needed, clauses) => {
            let tallies = clauses.iter().fold(Values::Same((0, 0)), |tallies, clause| {
                tallies.zip(&truth(clause, part, batch), |(sure, possible), truth| {
                    (sure + u32::from(truth == Truth::Yes), possible + u32::from(truth != Truth::No))
                })
            });
            tallies.map(|(sure, possible)| match *needed {
                needed if sure as usize >= needed => Truth::Yes,
                needed if possible as usize >= needed => Truth::Undecided,
                _ => Truth::No,
            })
        }
    }
}

/// The scoring of one batch.
struct Scoring<'a> {
    part: Option<Part<'a>>,
    batch: &'a Batch,
    /// The terms of one field share these.
    densities: Vec<(FieldId, Values<f32>)>,
}

impl Scoring<'_> {
    fn of(&mut self, score: &Score) -> Values<f64> {
        match score {
            Score::Constant(score) => Values::Same(f64::from(*score)),
            Score::Term(term) => match self.batch.frequencies(term.list) {
                Some(frequencies) => {
                    frequencies.zip(self.densities(term), |frequency, density| term.share(frequency, density).into())
                }
                None => Values::Same(term.best_share().into()),
            },
            Score::Sum(parts) => {
                parts.iter().fold(Values::Same(0.0), |sum, part| sum.zip(&self.of(part), |sum, part| sum + part))
            }
            Score::When(condition, inner) => truth(condition, self.part, self.batch)
                .zip(&self.of(inner), |truth, score| if truth == Truth::No { 0.0 } else { score }),
            Score::Pooled(terms) => self.pooled(terms),
            Score::Best(parts, others) => {
                let take = |(highest, sum): (f64, f64), part: f64| (part.max(highest), sum + part);
                let both = parts.iter().fold(Values::Same((0.0, 0.0)), |both, part| both.zip(&self.of(part), take));
                both.map(|(highest, sum)| blend(highest, sum, *others))
            }
            Score::Scaled(inner, scale) => self.of(inner).zip(&self.factors(scale), times),
            Score::Listed(scores, _) => {
                let find =
                    |seq| scores.binary_search_by_key(seq, |&(seq, _)| seq).map_or(0.0, |at| scores[at].1.into());
                Values::Each(self.batch.seqs.iter().map(find).collect())
            }
        }
    }

    fn pooled(&mut self, terms: &[Bm25]) -> Values<f64> {
        let Some(first) = terms.first() else { return Values::Same(0.0) };
        let add =
            |sums: Values<u32>, term: &Bm25| Some(sums.zip(self.batch.frequencies(term.list)?, u32::saturating_add));
        match terms.iter().try_fold(Values::Same(0), add) {
            Some(sums) => sums.zip(self.densities(first), |frequency, density| first.share(frequency, density).into()),
            None => Values::Same(first.weight.into()),
        }
    }

    fn factors(&self, &Scale { column, kind, ref factor }: &Scale) -> Values<f64> {
        match (self.part, &self.batch.rows) {
            (Some(part), Some(rows)) => Values::Each(columns::numbers(part, column, SortMode::Min, rows))
                .map(|encoded| arithmetic::factor(factor, encoded.map(|encoded| number::decode(kind, encoded)))),
            _ => Values::Same(factor.most.into()),
        }
    }

    fn densities(&mut self, term: &Bm25) -> &Values<f32> {
        let known = self.densities.iter().position(|(field, _)| *field == term.field);
        let place = known.unwrap_or_else(|| {
            let column = term.field.column();
            let densities = match (self.part.filter(|_| term.is_text), &self.batch.rows) {
                (Some(part), Some(rows)) => Values::Each(columns::numbers(part, column, SortMode::Min, rows))
                    .map(|length| term.density(length.unwrap_or(i64::MAX))),
                (part, _) => {
                    let lengths = part.and_then(|part| part.numbers(column));
                    Values::Same(term.density(lengths.map_or(0, |lengths| lengths.bounds().min)))
                }
            };
            self.densities.push((term.field, densities));
            self.densities.len() - 1
        });
        &self.densities[place].1
    }
}
