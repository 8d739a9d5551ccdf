//! Evaluates conditions, scores and sort keys over candidates.
//!
//! A frequency that is still open leaves a condition undecided, and makes a score an upper bound. With all of them known,
//! the same code gives the exact answer.

use super::candidates::{Candidates, Values, places_where};
use super::{columns, scripts};
use crate::condition::{Condition, Truth};
use crate::functions::{self, Clause, Functions};
use crate::nested::{self, map_records};
use crate::order::{self, NormalizedKey};
use crate::score::{Bm25, PhraseScore, Score, blend, times};
use epochal_model::{FieldId, Function, SortBy, SortKey, SortMode, Value};
use epochal_source::Objects;
use epochal_store::Frequency;

/// Whether each candidate meets all of some clauses.
pub fn all<'c>(clauses: impl IntoIterator<Item = &'c Condition>, candidates: &Candidates) -> Values<Truth> {
    let mut all = Values::Same(Truth::Yes);
    for clause in clauses {
        match &mut all {
            // Rows are read only for the candidates that the earlier clauses have left.
            Values::Each(all)
                if clause.column_reads() > 0 && all.contains(&Truth::No) && candidates.read_ahead.is_empty() =>
            {
                let left = places_where(&Vec::from_iter(all.iter().map(|&truth| truth == Truth::No)), false);
                let truths = truth(clause, &candidates.pick(&left));
                for (at, place) in left.into_iter().enumerate() {
                    all[place as usize] = all[place as usize].min(truths.get(at));
                }
            }
            _ => all = all.zip(&truth(clause, candidates), Ord::min),
        }
        // A pass may have a clause for each earlier pass, and each may read a long row.
        if (0..candidates.len()).all(|place| all.get(place) == Truth::No) {
            break;
        }
    }
    all
}

fn truth(condition: &Condition, candidates: &Candidates) -> Values<Truth> {
    let decided = |holds: bool| Truth::between(holds, holds);
    match condition {
        Condition::In(list) => candidates.frequencies_of(*list).map(|it| Truth::between(it.min > 0, it.max > 0)),
        Condition::Column { column, predicate, .. } => {
            Values::Each(columns::test(candidates, *column, predicate)).map(decided)
        }
        Condition::Among(seqs) => {
            Values::Each(candidates.seqs().iter().map(|seq| decided(seqs.binary_search(seq).is_ok())).collect())
        }
        Condition::Reaches(score, min) => {
            let mut lists = Vec::new();
            score.probed_lists(&mut lists);
            let are_open = candidates.are_open_in(|list| lists.contains(&list.id));
            scores(score, candidates).zip(&are_open, |bound, is_open| {
                let reaches = bound as f32 >= *min;
                Truth::between(reaches && !is_open, reaches)
            })
        }
        Condition::Nested(nested) => {
            let matches = |objects: Objects| decided(nested::score_of_parent(nested, objects).is_some());
            Values::Each(map_records(candidates.part, candidates.rows(), matches))
        }
        Condition::Script(script) => Values::Each(scripts::test(script, candidates)).map(decided),
        Condition::Not(inner) => truth(inner, candidates).map(|it| Truth::between(it == Truth::No, it != Truth::Yes)),
        Condition::All(clauses) => all(clauses, candidates),
        Condition::AtLeast(needed, clauses) => {
            let counts = clauses.iter().fold(Values::Same((0, 0)), |counts, clause| {
                counts.zip(&truth(clause, candidates), |(certain, possible): (u32, u32), truth| {
                    (certain + u32::from(truth == Truth::Yes), possible + u32::from(truth != Truth::No))
                })
            });
            counts.map(|(certain, possible)| Truth::between(certain as usize >= *needed, possible as usize >= *needed))
        }
    }
}

/// The candidates' keys. If scores lead the order, they must have been worked out.
pub fn keys(by: &SortKey, candidates: &Candidates) -> Vec<NormalizedKey> {
    match by.by {
        SortBy::Score => candidates.scores.map(|score| order::score_key(by, score)).into_vec(candidates.len()),
        SortBy::Distance(ref sort) => {
            let distances = columns::distances(candidates, sort);
            distances.into_iter().map(|distance| order::number_key(by, distance)).collect()
        }
        SortBy::Nearness(ref nearness) => {
            columns::nearness(candidates, nearness).map(|bound| order::number_key(by, Some(bound))).collect()
        }
        SortBy::Script(ref script) => {
            scripts::values(script, candidates).iter().map(|it| order::value_key(by, it)).collect()
        }
        SortBy::Seq => candidates.seqs().iter().map(|&seq| order::seq_key(by, seq)).collect(),
        SortBy::SeqNo => candidates.seq_nos().iter().map(|&seq_no| order::seq_key(by, seq_no)).collect(),
        SortBy::Field(field, mode) => columns::keys(candidates, field.column(), mode, by),
        SortBy::Objects(ref sort) => map_records(candidates.part, candidates.rows(), |objects| {
            order::value_key(by, &nested::sort_value(sort, objects))
        }),
    }
}

/// The candidates' scores, or upper bounds of them.
pub fn scores(score: &Score, candidates: &Candidates) -> Values<f64> {
    Scorer { candidates, norms: Vec::new() }.of(score)
}

fn norms(term: &Bm25, candidates: &Candidates) -> Vec<f32> {
    let lengths = columns::numbers(candidates, term.field.column(), SortMode::Min);
    if lengths.len() > 2 << u8::BITS {
        // Each takes two divisions, and a length's code is one byte.
        let norms: [f32; 1 << u8::BITS] = std::array::from_fn(|code| term.norm(code as i64));
        return lengths.iter().map(|code| norms[code.unwrap_or(i64::MAX).clamp(0, u8::MAX.into()) as usize]).collect();
    }
    lengths.iter().map(|length| term.norm(length.unwrap_or(i64::MAX))).collect()
}

/// The candidates' values of a score function.
fn values(clause: &Clause, candidates: &Candidates, inner: (&Score, &Values<f64>)) -> Values<f64> {
    Values::Each(match &clause.function {
        Function::Constant(value) => return Values::Same(functions::usable(*value)),
        Function::Value(field, factor) => {
            let numbers = columns::numbers(candidates, field.column(), SortMode::Min).into_iter();
            numbers.map(|number| functions::of_value(factor, number.map(|it| clause.decode(it)))).collect()
        }
        Function::Decay(field, decay) => columns::map_numbers(candidates, field.column(), |numbers| {
            functions::of_distances(decay, numbers.iter().map(|&number| clause.distance(decay.origin, number)))
        }),
        Function::Feature(field, feature) => {
            columns::map_numbers(candidates, field.column(), |numbers| functions::of_feature(feature, numbers))
        }
        // Only a nested query has these.
        Function::ValueOfObject(..) | Function::DecayOfObject(..) => return Values::Same(0.0),
        Function::Similarity(_) => unreachable!("it has been listed"),
        Function::Listed(values, _) => {
            let find = |seq| values.binary_search_by_key(seq, |&(seq, _)| seq).map_or(0.0, |at| values[at].1);
            candidates.seqs().iter().map(find).collect()
        }
        Function::Script(script) => {
            let mut lists = Vec::new();
            inner.0.probed_lists(&mut lists);
            let are_open = candidates.are_open_in(|list| script.script.reads_score && lists.contains(&list.id));
            scripts::scores(script, candidates, inner.1, &are_open)
        }
        Function::Random(None, seed) => {
            candidates.seq_nos().iter().map(|seq_no| functions::random(*seed, &seq_no.to_le_bytes())).collect()
        }
        Function::Random(Some(field), seed) => {
            let random = |value| match value {
                Some(Value::Number(number)) => functions::random(*seed, &number.to_le_bytes()),
                Some(Value::Keyword(keyword)) => functions::random(*seed, keyword.as_bytes()),
                None => functions::random(*seed, &[]),
            };
            columns::values(candidates, field.column(), SortMode::Min).into_iter().map(random).collect()
        }
    })
}

/// A document has a keyword once at the most.
#[inline]
fn highest(term: &Bm25, frequency: Frequency) -> u32 {
    if term.is_text { frequency.max } else { frequency.max.min(1) }
}

struct Scorer<'c, 'a> {
    candidates: &'c Candidates<'a>,
    /// The terms of one field share these.
    norms: Vec<(FieldId, Values<f32>)>,
}

impl Scorer<'_, '_> {
    fn of(&mut self, score: &Score) -> Values<f64> {
        let candidates = self.candidates;
        match score {
            Score::Constant(score) => Values::Same(f64::from(*score)),
            Score::Term(term) => {
                if let Some(sums) = candidates.sums_of(term.list) {
                    return sums.clone();
                }
                let frequencies = candidates.frequencies_of(term.list);
                // No length matters to a word that is absent, or that may be there any number of times. Those of a text
                // that does not drive would be read from the rows.
                let is_extreme = |place: usize| matches!(frequencies.get(place).max, 0 | u32::MAX);
                if term.is_text && term.mean_length.is_some() && (0..candidates.len()).all(is_extreme) {
                    return frequencies.map(|it| if it.max == 0 { 0.0 } else { term.max_score().into() });
                }
                frequencies.zip(self.norms(term), |frequency, norm| term.score(highest(term, frequency), norm).into())
            }
            Score::Sum(parts) => {
                parts.iter().fold(Values::Same(0.0), |sum, part| sum.zip(&self.of(part), |sum, part| sum + part))
            }
            Score::When(condition, inner) => truth(condition, candidates)
                .zip(&self.of(inner), |truth, score| if truth == Truth::No { 0.0 } else { score }),
            Score::Pooled(terms) => {
                let Some(first) = terms.first() else { return Values::Same(0.0) };
                let sums = terms.iter().fold(Values::Same(0), |sums, term| {
                    let most = if term.similarity.0.ignores_repeats.0 { 1 } else { u32::MAX };
                    sums.zip(candidates.frequencies_of(term.list), |sum: u32, it| {
                        sum.saturating_add(highest(term, it).min(most))
                    })
                });
                let all = Bm25 { similarity: epochal_compat::Since(first.similarity.0.with_repeats()), ..*first };
                sums.zip(self.norms(first), |frequency, norm| all.score(frequency, norm).into())
            }
            Score::Best(parts, others) => {
                let take = |(highest, sum): (f64, f64), part: f64| (part.max(highest), sum + part);
                let both = parts.iter().fold(Values::Same((0.0, 0.0)), |both, part| both.zip(&self.of(part), take));
                both.map(|(highest, sum)| blend(highest, sum, *others))
            }
            Score::Combined(inner, functions) => {
                let scores = self.of(inner);
                scores.zip(&self.factors(functions, (inner, &scores)), |score, factor| functions.apply(score, factor))
            }
            Score::Nested { nested, boost, highest } => {
                let boosted = |score| times(score, f64::from(*boost)).min(f64::from(*highest));
                let score = |objects: Objects| nested::score_of_parent(nested, objects).map_or(0.0, boosted);
                Values::Each(map_records(candidates.part, candidates.rows(), score))
            }
            Score::Phrase(phrase) => self.phrase(phrase),
            Score::Listed(scores, _) => {
                let find =
                    |seq| scores.binary_search_by_key(seq, |&(seq, _)| seq).map_or(0.0, |at| scores[at].1.into());
                Values::Each(candidates.seqs().iter().map(find).collect())
            }
        }
    }

    fn phrase(&mut self, phrase: &PhraseScore) -> Values<f64> {
        let bounds = self.bounds_of_phrase(phrase);
        let Some(whole) = &phrase.whole.0 else { return bounds };
        let exact = self.candidates.frequencies_of(whole.list).zip(self.norms(whole), |frequency, norm| {
            (frequency.min == frequency.max).then(|| whole.score_at(f32::from_bits(frequency.min), norm) * phrase.boost)
        });
        exact.zip(&bounds, |exact, bound| exact.map_or(bound, f64::from))
    }

    fn bounds_of_phrase(&mut self, phrase: &PhraseScore) -> Values<f64> {
        let Some(first) = phrase.terms.first() else { return Values::Same(phrase.highest_without_terms()) };
        // Each occurrence has a place of its own for each word. With a slop, each has at least one word in a new place.
        let take = |(lowest, repeats): (u32, u32), frequency: Frequency| {
            (lowest.min(frequency.max), repeats.saturating_add(frequency.max.saturating_sub(1)))
        };
        let each = phrase.terms.iter().map(|term| self.candidates.frequencies_of(term.list));
        let both = each.fold(Values::Same((u32::MAX, 0)), |both, frequencies| both.zip(frequencies, take));
        both.zip(self.norms(first), |(lowest, repeats), norm| {
            let occurrences = if phrase.has_slop && lowest > 0 { repeats.saturating_add(1) } else { lowest };
            f64::from(first.score(occurrences, norm) * phrase.boost)
        })
    }

    fn factors(&self, functions: &Functions, inner: (&Score, &Values<f64>)) -> Values<f64> {
        let known = |clause: &Clause| (truth(&clause.filter, self.candidates), values(clause, self.candidates, inner));
        let known: Vec<_> = functions.clauses.iter().map(known).collect();
        let factor =
            |place| functions.factor(known.iter().map(|(truths, values)| (truths.get(place), values.get(place))));
        Values::Each((0..self.candidates.len()).map(factor).collect())
    }

    fn norms(&mut self, term: &Bm25) -> &Values<f32> {
        let known = self.norms.iter().position(|(field, _)| *field == term.field);
        let place = known.unwrap_or_else(|| {
            let norms = match term.is_text {
                true => Values::Each(norms(term, self.candidates)),
                false => Values::Same(term.norm(1)),
            };
            self.norms.push((term.field, norms));
            self.norms.len() - 1
        });
        &self.norms[place].1
    }
}
