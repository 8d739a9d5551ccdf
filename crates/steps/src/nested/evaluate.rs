//! Decides a [prepared](mod@super::prepare) query for one object at a time, from its record alone.
//!
//! A record may be long and a query large, so the work is [counted](count_values), which ends it once time is up.

use crate::condition::{Condition, Truth};
use crate::functions::{Clause, Functions, of_distances, of_value, usable};
use crate::phrase::occurrences;
use crate::score::{Bm25, blend, times};
use crate::slop::{filled_places, windows};
use crate::spelling::Speller;
use epochal_model::{
    Bool, FieldId, FieldKind, Function, FunctionScore, Nested, NestedId, NestedLevel, ObjectSort, Query, Reduction,
    Value, WeighedPhrase, Weight, WeightedFunction, length, number,
};
use epochal_source::{NestedObject, NestedText, Objects, Values};
use epochal_store::count_values;
use std::ops::RangeBounds;

/// To ready a pattern for matching takes about as long as reading so many values.
const VALUES_FOR_A_MATCHER: usize = 512;

/// The score of what has these objects, if any of them matches.
pub fn score_of_parent(nested: &Nested, objects: Objects) -> Option<f64> {
    let mut scores = Reducer::default();
    each_with_path(objects, nested.path, &mut |object| {
        if nested.score_mode.is_some() || scores.count == 0 {
            score(&nested.query, object).into_iter().for_each(|score| scores.add(score));
        }
    });
    (scores.count > 0).then(|| nested.score_mode.map_or(0.0, |reduction| scores.result(reduction)))
}

/// Visits the objects that a way leads to.
pub fn each_selected<'a>(levels: &[NestedLevel], objects: Objects<'a>, visit: &mut dyn FnMut(NestedObject<'a>)) {
    let Some((level, deeper)) = levels.split_first() else { return };
    each_with_path(objects, level.path, &mut |object| match score(&level.filter, object) {
        None => {}
        Some(_) if deeper.is_empty() => visit(object),
        Some(_) => each_selected(deeper, object.children, visit),
    });
}

/// The value by which whatever has these objects is sorted.
pub fn sort_value(sort: &ObjectSort, objects: Objects) -> Option<Value> {
    let mut all = Vec::new();
    each_selected(&sort.levels, objects, &mut |object| all.extend(values_of(object, sort.field)));
    let numbers = || all.iter().flat_map(|values| values.numbers());
    let keywords = all.iter().flat_map(|values| values.keywords());
    let keyword = |bytes| Value::Keyword(String::from_utf8_lossy(bytes).into());
    match (sort.reduction, sort.kind) {
        (Reduction::Max, FieldKind::Keyword) => keywords.max().map(keyword),
        (_, FieldKind::Keyword) => keywords.min().map(keyword),
        (Reduction::Min, _) => numbers().min().map(Value::Number),
        (Reduction::Max, _) => numbers().max().map(Value::Number),
        (Reduction::Sum, FieldKind::Integer | FieldKind::Long | FieldKind::Date | FieldKind::Boolean) => {
            numbers().reduce(i64::wrapping_add).map(Value::Number)
        }
        (reduction, kind) => {
            let mut reducer = Reducer::default();
            numbers().for_each(|encoded| reducer.add(number::decode(kind, encoded)));
            let result = (reducer.count > 0).then(|| reducer.result(reduction))?;
            Some(Value::Number(match kind {
                FieldKind::Float => number::from_f64(f64::from(result as f32)),
                FieldKind::Double => number::from_f64(result),
                FieldKind::UnsignedLong => number::from_u64(result.round() as u64),
                // As Java rounds.
                _ => (result + 0.5).floor() as i64,
            }))
        }
    }
}

/// Visits those with one path, however deep they lie.
pub fn each_with_path<'a>(objects: Objects<'a>, path: NestedId, visit: &mut dyn FnMut(NestedObject<'a>)) {
    for object in objects.iter() {
        count_values(2);
        if object.path == path { visit(object) } else { each_with_path(object.children, path, visit) }
    }
}

#[inline]
pub fn values_of(object: NestedObject, field: FieldId) -> Option<Values> {
    count_values(object.size());
    object.values(field)
}

pub fn matches_prepared(query: &Query, object: NestedObject) -> bool {
    score(query, object).is_some()
}

/// `None` if the object does not match.
pub fn score(query: &Query, object: NestedObject) -> Option<f64> {
    count_values(2);
    let values = |field: &FieldId| values_of(object, *field);
    let matches = match query {
        Query::All => true,
        Query::Terms(field, wanted) => {
            terms(values(field)?).any(|term| wanted.binary_search_by(|it| it.as_bytes().cmp(term)).is_ok())
        }
        Query::TermRange(field, from, to) => {
            let range = (from.as_ref().map(String::as_bytes), to.as_ref().map(String::as_bytes));
            terms(values(field)?).any(|term| RangeBounds::<[u8]>::contains(&range, term))
        }
        Query::Numbers(field, wanted) => values(field)?.numbers().any(|number| wanted.binary_search(&number).is_ok()),
        Query::NumberRange(field, low, high) => values(field)?.numbers().any(|number| (*low..=*high).contains(&number)),
        Query::Within(field, area) => values(field)?.numbers().any(|number| {
            epochal_store::count_values(area.work());
            area.contains(number)
        }),
        Query::Fuzzy(fuzzy) => {
            let mut speller = Speller::new(fuzzy);
            values(&fuzzy.field)?.keywords().any(|keyword| speller.is_near(keyword))
        }
        Query::Wildcard(wildcard) => {
            let values = values(&wildcard.field)?;
            count_values(VALUES_FOR_A_MATCHER);
            let fits = wildcard.matcher();
            terms(values).inspect(|term| count_values(term.len())).any(|term| str::from_utf8(term).is_ok_and(&fits))
        }
        Query::Exists(field) => values(field).is_some(),
        Query::Constant(inner) => score(inner, object).is_some(),
        Query::Weighed(field, words, weight) => {
            let values = values(field)?;
            count_values(words.len() * object.size());
            if weight.similarity.0.ignores_repeats.0 {
                let held = words.iter().filter(|word| terms(values).any(|term| word.as_bytes() == term)).count();
                let similarity = epochal_compat::Since(weight.similarity.0.with_repeats());
                return bm25(Weight { similarity, ..*weight }, held as f32, values);
            }
            let frequency =
                terms(values).flat_map(|term| words.iter().filter(move |word| word.as_bytes() == term)).count();
            return bm25(*weight, frequency as f32, values);
        }
        Query::WeighedPhrase(phrase) => {
            let lone = phrase.lone_prefixes.0.as_ref().and_then(|(field, prefixes)| {
                let equals = |term| prefixes.iter().filter(move |prefix| prefix.as_bytes() == term);
                Some(terms(values(field)?).flat_map(equals).count())
            });
            let values = values(&phrase.field)?;
            let frequency: f32 = values.texts().map(|text| phrase_frequency(phrase, text)).sum();
            return bm25(phrase.weight, frequency + lone.unwrap_or(0) as f32, values);
        }
        Query::Boost(inner, factor) => return Some(times(score(inner, object)?, f64::from(*factor))),
        Query::Best(options, others) => {
            let mut scores = Reducer::default();
            options.iter().filter_map(|option| score(option, object)).for_each(|score| scores.add(score));
            return (scores.count > 0).then(|| blend(scores.max, scores.sum, *others));
        }
        Query::Bool(clauses) => return combination(clauses, object),
        Query::FunctionScore(scored) => return with_functions(scored, object),
        Query::Nested(nested) => return score_of_parent(nested, object.children),
        Query::None => false,
        // Only inner hits have this, with the numbers of objects for its seqs.
        Query::Versions(scores) => return scores.iter().find(|it| it.0 == object.number as u64).map(|it| it.1.into()),
        // These have been rewritten.
        Query::Term(..) | Query::Synonyms(..) | Query::Blended(..) => false,
        Query::Phrase(..) | Query::LoosePhrase(_) | Query::PhrasePrefix(_) | Query::Completed(_) => false,
        Query::Delegated(_) => false,
        Query::Nearest(_) => false,
        // These cannot be asked of an object.
        Query::Ids(_) | Query::Script(_) | Query::PhraseBound(_) => false,
        Query::WithoutPositions | Query::Surveyed(_) | Query::Slots(..) => false,
    };
    matches.then_some(1.0)
}

fn with_functions(scored: &FunctionScore, object: NestedObject) -> Option<f64> {
    let FunctionScore { score_mode, boost_mode, max_factor, .. } = *scored;
    let own = score(&scored.query, object)?;
    let clause = |it: &WeightedFunction| {
        let kind = match it.function {
            Function::ValueOfObject(_, kind, _) | Function::DecayOfObject(_, kind, _) => Some(kind),
            _ => None,
        };
        Clause { filter: Condition::TRUE, function: it.function.clone(), kind, weight: it.weight }
    };
    let clauses = Vec::from_iter(scored.functions.iter().map(clause));
    let functions = Functions { clauses, score_mode, boost_mode, max_factor, highest: 0.0 };
    let known = scored.functions.iter().zip(&functions.clauses).map(|(function, clause)| {
        let values = clause.function.field().and_then(|field| values_of(object, field));
        let numbers = values.into_iter().flat_map(|values| values.numbers());
        let value = match &clause.function {
            Function::ValueOfObject(_, _, factor) => of_value(factor, numbers.min().map(|it| clause.decode(it))),
            Function::DecayOfObject(_, _, decay) => {
                of_distances(decay, Vec::from_iter(numbers.map(|it| clause.distance(decay.origin, it))).into_iter())
            }
            Function::Constant(value) => usable(*value),
            // These cannot be asked of an object.
            _ => 0.0,
        };
        (if score(&function.filter, object).is_some() { Truth::Yes } else { Truth::No }, value)
    });
    Some(if scored.functions.is_empty() { own } else { functions.apply(own, functions.factor(known)) })
}

fn combination(clauses: &Bool, object: NestedObject) -> Option<f64> {
    let matches = |query: &Query| score(query, object).is_some();
    if !clauses.filter.iter().all(matches) || clauses.must_not.iter().any(matches) {
        return None;
    }
    let required: f64 = clauses.must.iter().map(|query| score(query, object)).sum::<Option<_>>()?;
    let mut optional = Reducer::default();
    clauses.should.iter().filter_map(|query| score(query, object)).for_each(|score| optional.add(score));
    (optional.count >= clauses.minimum_should_match).then_some(required + optional.sum)
}

/// The words of a text, the keywords, or the names of the booleans.
fn terms<'a>(values: Values<'a>) -> impl Iterator<Item = &'a [u8]> {
    let words = values.texts().flat_map(NestedText::words).map(|(_, word)| word);
    let booleans = values.numbers().map(|number| if number == 1 { &b"true"[..] } else { b"false" });
    values.keywords().chain(words).chain(booleans)
}

/// Only a text has frequencies and lengths other than 1.
fn bm25(weight: Weight, frequency: f32, values: Values) -> Option<f64> {
    (frequency > 0.0).then(|| match values.length() {
        Some(length) => Bm25::of_weight(weight, frequency, length).into(),
        None => Bm25::of_weight(weight, 1.0, length::encode(1)).into(),
    })
}

fn phrase_frequency(phrase: &WeighedPhrase, text: NestedText) -> f32 {
    let WeighedPhrase { stretches, slop, shares_positions, .. } = phrase;
    let mut words: Vec<(usize, &[u8])> = text.words().collect();
    words.sort_unstable();
    let positions = words.last().map_or(0, |(position, _)| position + 1);
    let has = |position: usize, word: &String| {
        count_values(2);
        words.binary_search(&(position, word.as_bytes())).is_ok()
    };
    let is_gap = |place: &usize| !stretches[*place].iter().flatten().any(Option::is_some);
    let places = (0..stretches.len().min(u64::BITS as usize)).filter(|place| !is_gap(place));
    if *slop == 0 || places.clone().count() < 2 {
        return occurrences(stretches, &phrase.origins.0, has, 0..positions).count() as f32;
    }
    let fills = |position: usize| {
        let can_fill = |place: &usize| stretches[*place].iter().flatten().flatten().any(|word| has(position, word));
        places.clone().filter(can_fill).map(|place| 1 << place).sum()
    };
    let text: Vec<u64> = (0..positions).map(fills).collect();
    let places = filled_places(stretches.iter().map(|it| it.iter().flatten().flatten()), shares_positions.0);
    let all = windows(&text, &places).inspect(|_| count_values(stretches.len().pow(2)));
    all.filter(|window| window.moves <= *slop as usize).map(|window| 1.0 / (1.0 + window.moves as f32)).sum()
}

struct Reducer {
    count: usize,
    min: f64,
    max: f64,
    sum: f64,
}

impl Default for Reducer {
    fn default() -> Reducer {
        Reducer { count: 0, min: f64::INFINITY, max: f64::NEG_INFINITY, sum: 0.0 }
    }
}

impl Reducer {
    fn add(&mut self, value: f64) {
        self.count += 1;
        self.min = self.min.min(value);
        self.max = self.max.max(value);
        self.sum += value;
    }

    fn result(&self, reduction: Reduction) -> f64 {
        match reduction {
            Reduction::Min => self.min,
            Reduction::Max => self.max,
            Reduction::Sum => self.sum,
            Reduction::Mean => self.sum / self.count as f64,
        }
    }
}
