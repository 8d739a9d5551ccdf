//! Reading the values of candidates: from their list where that covers the column, and otherwise from their rows.

use super::candidates::Candidates;
use crate::condition::Predicate;
use crate::order::{self, NormalizedKey};
use crate::spelling::Speller;
use epochal_model::{ColumnId, DistanceSort, Nearness, SortKey, SortMode, Value, number};
use epochal_store::{Keywords, Numbers};
use foldhash::HashMap;
use std::ops::{Bound, Range, RangeBounds};

/// For fewer rows, it is quicker to spell their keywords than to find the ordinals of a range.
const MIN_ROWS_FOR_BISECTING: usize = 32;
/// So many flags are cleared in the time that an ordinal is looked for among the wanted ones.
const MAX_FLAGS_PER_ROW: usize = 16;

/// Whether each candidate has a value that passes.
pub fn test(of: &Candidates, column: ColumnId, predicate: &Predicate) -> Vec<bool> {
    match (predicate, of.part.numbers(column), of.part.keywords(column)) {
        (Predicate::Exists, Some(numbers), _) => any_number(numbers, of, |_| true),
        (Predicate::Exists, _, Some(keywords)) => any_number(keywords.ordinals(), of, |_| true),
        (Predicate::Numbers(wanted), Some(numbers), _) => {
            any_number(numbers, of, |number| wanted.binary_search(&number).is_ok())
        }
        (&Predicate::NumberRange(low, high), Some(numbers), _) => {
            any_number(numbers, of, |number| (low <= number) & (number <= high))
        }
        (Predicate::Within(area), Some(numbers), _) => {
            let band = area.numbers();
            any_number(numbers, of, |number| {
                band.contains(&number) && {
                    epochal_store::count_values(area.work());
                    area.contains(number)
                }
            })
        }
        // Look up the wanted keywords or the rows' own, whichever are fewer.
        (Predicate::Keywords(wanted), _, Some(keywords)) if have_so_many(keywords, of, wanted.len()) => {
            let mut ordinals = keywords.ordinals_of(wanted.iter().map(String::as_bytes));
            if keywords.distinct() <= MAX_FLAGS_PER_ROW * of.len() {
                let mut are_wanted = vec![false; keywords.distinct()];
                ordinals.into_iter().for_each(|ordinal| are_wanted[ordinal as usize] = true);
                return any_number(keywords.ordinals(), of, |it| are_wanted.get(it as usize).is_some_and(|&it| it));
            }
            ordinals.sort_unstable();
            any_number(keywords.ordinals(), of, |ordinal| ordinals.binary_search(&(ordinal as u32)).is_ok())
        }
        (Predicate::Keywords(wanted), _, Some(keywords)) => any_keyword(keywords, of, |keyword| {
            wanted.binary_search_by(|wanted| wanted.as_bytes().cmp(keyword)).is_ok()
        }),
        (Predicate::KeywordRange(from, to), _, Some(keywords)) => {
            let range = (from.as_ref().map(String::as_bytes), to.as_ref().map(String::as_bytes));
            if !keywords.is_sorted() || of.len() < MIN_ROWS_FOR_BISECTING {
                return any_keyword(keywords, of, |keyword| RangeBounds::<[u8]>::contains(&range, keyword));
            }
            let ordinals = ordinals_within(keywords, range);
            any_number(keywords.ordinals(), of, |ordinal| ordinals.contains(&ordinal))
        }
        (Predicate::Near(fuzzy), _, Some(keywords)) => {
            let mut speller = Speller::new(fuzzy);
            any_keyword(keywords, of, |keyword| speller.is_near(keyword))
        }
        _ => vec![false; of.len()],
    }
}

/// Those of the keywords in a range. They must be sorted.
fn ordinals_within(keywords: Keywords, (from, to): (Bound<&[u8]>, Bound<&[u8]>)) -> Range<i64> {
    let first_that = |holds: &dyn Fn(&[u8]) -> bool| {
        let (mut ordinals, mut keyword) = (0..keywords.distinct() as u32, Vec::new());
        while !ordinals.is_empty() {
            let middle = ordinals.start.midpoint(ordinals.end);
            keyword.clear();
            keywords.keyword(middle, &mut keyword);
            if holds(&keyword) { ordinals.end = middle } else { ordinals.start = middle + 1 }
        }
        i64::from(ordinals.start)
    };
    let is_within = |range, keyword: &[u8]| RangeBounds::<[u8]>::contains(&range, keyword);
    first_that(&|it| is_within((from, Bound::Unbounded), it))..first_that(&|it| !is_within((Bound::Unbounded, to), it))
}

/// Whether some rows have at least so many keywords between them, or are so many. One row may have a great many.
fn have_so_many(keywords: Keywords, of: &Candidates, least: usize) -> bool {
    let mut count = 0;
    if of.len() < least && keywords.ordinals().is_multi_valued() {
        keywords.ordinals().each(of.rows(), |_, _| count += 1);
    }
    of.len().max(count) >= least
}

fn any_number<'a>(numbers: Numbers<'a>, of: &Candidates<'a>, passes: impl Fn(i64) -> bool) -> Vec<bool> {
    if numbers.is_multi_valued() {
        let mut passed = vec![false; of.len()];
        numbers.each(of.rows(), |place, number| passed[place] |= passes(number));
        passed
    } else {
        pick(numbers, SortMode::Min, of).into_iter().map(|number| number.is_some_and(&passes)).collect()
    }
}

fn any_keyword<'a>(keywords: Keywords<'a>, of: &Candidates<'a>, passes: impl FnMut(&[u8]) -> bool) -> Vec<bool> {
    let mut verdict = once_for_each_keyword(keywords, passes);
    if !keywords.ordinals().is_multi_valued() {
        return pick(keywords.ordinals(), SortMode::Min, of)
            .into_iter()
            .map(|it| it.is_some_and(&mut verdict))
            .collect();
    }
    let mut passed = vec![false; of.len()];
    let mut ordinals = Vec::new();
    let at_once = rows_at_once(keywords);
    for (rows, passed) in of.rows().chunks(at_once).zip(passed.chunks_mut(at_once)) {
        keywords.ordinals().each(rows, |place, ordinal| ordinals.push((place, ordinal)));
        ordinals.drain(..).for_each(|(place, ordinal)| passed[place] |= verdict(ordinal));
    }
    passed
}

/// How many rows' ordinals may be gathered together. No account is charged for them, and a row may have every keyword.
pub fn rows_at_once(keywords: Keywords) -> usize {
    const MAX_ORDINALS: usize = 256 << 10;
    let max_in_a_row = if keywords.ordinals().is_multi_valued() { keywords.distinct() } else { 1 };
    (MAX_ORDINALS / max_in_a_row.max(1)).max(1)
}

/// Turns a function of keywords into one of ordinals that remembers its results.
fn once_for_each_keyword<T: Copy>(keywords: Keywords, mut f: impl FnMut(&[u8]) -> T) -> impl FnMut(i64) -> T {
    let mut results = HashMap::default();
    let mut keyword = Vec::new();
    move |ordinal| {
        *results.entry(ordinal).or_insert_with(|| {
            keyword.clear();
            keywords.keyword(ordinal as u32, &mut keyword);
            f(&keyword)
        })
    }
}

/// Each candidate's lowest or highest number.
pub fn numbers(of: &Candidates, column: ColumnId, mode: SortMode) -> Vec<Option<i64>> {
    of.part.numbers(column).map_or_else(|| vec![None; of.len()], |numbers| pick(numbers, mode, of))
}

/// A function of all of each candidate's numbers, which ascend.
pub fn map_numbers<T: Clone>(of: &Candidates, column: ColumnId, f: impl Fn(&[i64]) -> T) -> Vec<T> {
    let Some(numbers) = of.part.numbers(column) else { return vec![f(&[]); of.len()] };
    if !numbers.is_multi_valued() {
        return pick(numbers, SortMode::Min, of).iter().map(|number| f(number.as_slice())).collect();
    }
    let mut results = vec![f(&[]); of.len()];
    let mut row = Vec::new();
    let mut current = 0;
    numbers.each(of.rows(), |place, number| {
        if place != current && !row.is_empty() {
            results[current] = f(&row);
            row.clear();
        }
        current = place;
        row.push(number);
    });
    if !row.is_empty() {
        results[current] = f(&row);
    }
    results
}

/// Each candidate's distance, as a sort value.
pub fn distances(of: &Candidates, sort: &DistanceSort) -> Vec<Option<i64>> {
    map_numbers(of, sort.field.column(), |points| sort.value(points).map(number::from_f64))
}

/// Each candidate's bound, as a sort value. They are postings of a cell.
pub fn nearness(of: &Candidates, nearness: &Nearness) -> impl Iterator<Item = i64> + use<> {
    let mut bounds = super::nearest::Bounds::default();
    bounds.read(nearness, (of.term, nearness.cosine_of(of.term)), &of.postings, &of.places);
    bounds.each.into_iter().map(number::from_f64)
}

pub fn pick<'a>(numbers: Numbers<'a>, mode: SortMode, of: &Candidates<'a>) -> Vec<Option<i64>> {
    if let Some((_, values)) = of.read_ahead.iter().find(|(column, _)| column.is(&numbers)) {
        return values.clone();
    }
    let mut picked = Vec::with_capacity(of.len());
    match mode {
        _ if of.postings.covers(numbers) => of.part.append_values(&of.postings, numbers, &of.places, &mut picked),
        SortMode::Min => numbers.lowest(of.rows(), &mut picked),
        SortMode::Max => numbers.highest(of.rows(), &mut picked),
    }
    picked
}

/// Reads some columns from the rows at once, if there are several that the candidates' list does not cover.
pub fn read_ahead<'a>(of: &mut Candidates<'a>, columns: &[ColumnId]) {
    let part = of.part;
    let numbers = columns.iter().filter_map(|&it| part.numbers(it).or_else(|| Some(part.keywords(it)?.ordinals())));
    let in_rows = numbers.filter(|&numbers| !of.postings.covers(numbers));
    if columns.len() > 1 && !part.is_memtable() && in_rows.clone().nth(1).is_some() {
        of.read_ahead = Numbers::of_several(in_rows, of.rows());
    }
}

/// Each candidate's lowest or highest value, of whichever kind the column holds.
pub fn values(of: &Candidates, column: ColumnId, mode: SortMode) -> Vec<Option<Value>> {
    match of.part.keywords(column) {
        Some(keywords) => {
            let ordinals = pick(keywords.ordinals(), mode, of);
            ordinals.into_iter().map(|ordinal| Some(keyword_value(keywords, ordinal?))).collect()
        }
        None => numbers(of, column, mode).into_iter().map(|number| number.map(Value::Number)).collect(),
    }
}

fn keyword_value(keywords: Keywords, ordinal: i64) -> Value {
    let mut bytes = Vec::new();
    keywords.keyword(ordinal as u32, &mut bytes);
    Value::Keyword(String::from_utf8(bytes).unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into()))
}

/// The normalized keys of [`values`].
pub fn keys(of: &Candidates, column: ColumnId, mode: SortMode, by: &SortKey) -> Vec<NormalizedKey> {
    match of.part.keywords(column) {
        Some(keywords) => {
            let mut key = once_for_each_keyword(keywords, |keyword| order::keyword_key(by, keyword));
            let ordinals = pick(keywords.ordinals(), mode, of);
            ordinals.into_iter().map(|ordinal| ordinal.map_or(order::number_key(by, None), &mut key)).collect()
        }
        None => numbers(of, column, mode).into_iter().map(|number| order::number_key(by, number)).collect(),
    }
}
