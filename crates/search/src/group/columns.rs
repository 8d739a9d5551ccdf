//! Reading the covered values of some rows of one part.

use crate::condition::Predicate;
use crate::order::{self, NormalizedKey};
use crate::spelling::Speller;
use epochal_model::{ColumnId, DistanceSort, SortKey, SortMode, Value, number};
use epochal_store::{Keywords, Numbers, Part, RowId};
use foldhash::HashMap;
use std::ops::RangeBounds;

/// Whether each row has a value that passes.
pub fn test(part: Part, column: ColumnId, predicate: &Predicate, rows: &[RowId]) -> Vec<bool> {
    match (predicate, part.numbers(column), part.keywords(column)) {
        (Predicate::Exists, Some(numbers), _) => any_number(numbers, rows, |_| true),
        (Predicate::Exists, _, Some(keywords)) => any_number(keywords.ordinals(), rows, |_| true),
        (Predicate::Numbers(wanted), Some(numbers), _) => {
            any_number(numbers, rows, |number| wanted.binary_search(&number).is_ok())
        }
        (&Predicate::NumberRange(low, high), Some(numbers), _) => {
            any_number(numbers, rows, |number| (low <= number) & (number <= high))
        }
        (Predicate::Within(area), Some(numbers), _) => {
            let band = area.numbers();
            any_number(numbers, rows, |number| band.contains(&number) && area.contains(number))
        }
        // Look up the wanted keywords or the rows' own, whichever are fewer.
        (Predicate::Keywords(wanted), _, Some(keywords)) if have_so_many(keywords, rows, wanted.len()) => {
            let ordinals = wanted.iter().filter_map(|keyword| keywords.ordinal(keyword.as_bytes()));
            let mut ordinals: Vec<i64> = ordinals.map(i64::from).collect();
            ordinals.sort_unstable();
            any_number(keywords.ordinals(), rows, |ordinal| ordinals.binary_search(&ordinal).is_ok())
        }
        (Predicate::Keywords(wanted), _, Some(keywords)) => any_keyword(keywords, rows, |keyword| {
            wanted.binary_search_by(|wanted| wanted.as_bytes().cmp(keyword)).is_ok()
        }),
        (Predicate::KeywordRange(from, to), _, Some(keywords)) => {
            let range = (from.as_ref().map(String::as_bytes), to.as_ref().map(String::as_bytes));
            any_keyword(keywords, rows, |keyword| RangeBounds::<[u8]>::contains(&range, keyword))
        }
        (Predicate::Near(fuzzy), _, Some(keywords)) => {
            let mut speller = Speller::new(fuzzy);
            any_keyword(keywords, rows, |keyword| speller.is_near(keyword))
        }
        _ => vec![false; rows.len()],
    }
}

/// Whether some rows have at least so many keywords between them, or are so many. One row may have a great many.
fn have_so_many(keywords: Keywords, rows: &[RowId], least: usize) -> bool {
    let mut count = 0;
    if rows.len() < least && keywords.ordinals().is_multi_valued() {
        keywords.ordinals().each(rows, |_, _| count += 1);
    }
    rows.len().max(count) >= least
}

fn any_number(numbers: Numbers, rows: &[RowId], passes: impl Fn(i64) -> bool) -> Vec<bool> {
    if numbers.is_multi_valued() {
        let mut passed = vec![false; rows.len()];
        numbers.each(rows, |place, number| passed[place] |= passes(number));
        passed
    } else {
        pick(numbers, SortMode::Min, rows).into_iter().map(|number| number.is_some_and(&passes)).collect()
    }
}

fn any_keyword(keywords: Keywords, rows: &[RowId], passes: impl FnMut(&[u8]) -> bool) -> Vec<bool> {
    let mut verdict = once_for_each_keyword(keywords, passes);
    let mut passed = vec![false; rows.len()];
    let mut ordinals = Vec::new();
    let at_once = rows_at_once(keywords);
    for (rows, passed) in rows.chunks(at_once).zip(passed.chunks_mut(at_once)) {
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

/// Each row's lowest or highest number.
pub fn numbers(part: Part, column: ColumnId, mode: SortMode, rows: &[RowId]) -> Vec<Option<i64>> {
    part.numbers(column).map_or_else(|| vec![None; rows.len()], |numbers| pick(numbers, mode, rows))
}

/// A function of all of each row's numbers, which ascend.
pub fn map_numbers<T: Clone>(part: Part, column: ColumnId, rows: &[RowId], f: impl Fn(&[i64]) -> T) -> Vec<T> {
    let mut results = vec![f(&[]); rows.len()];
    let Some(numbers) = part.numbers(column) else { return results };
    let mut row = Vec::new();
    let mut current = 0;
    numbers.each(rows, |place, number| {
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

/// Each row's distance, as a sort value.
pub fn distances(part: Part, sort: &DistanceSort, rows: &[RowId]) -> Vec<Option<i64>> {
    map_numbers(part, sort.field.column(), rows, |points| sort.value(points).map(number::from_f64))
}

fn pick(numbers: Numbers, mode: SortMode, rows: &[RowId]) -> Vec<Option<i64>> {
    let mut picked = Vec::with_capacity(rows.len());
    match mode {
        SortMode::Min => numbers.lowest(rows, &mut picked),
        SortMode::Max => numbers.highest(rows, &mut picked),
    }
    picked
}

/// Each row's lowest or highest value, of whichever kind the column holds.
pub fn values(part: Part, column: ColumnId, mode: SortMode, rows: &[RowId]) -> Vec<Option<Value>> {
    match part.keywords(column) {
        Some(keywords) => {
            let ordinals = pick(keywords.ordinals(), mode, rows);
            ordinals.into_iter().map(|ordinal| Some(keyword_value(keywords, ordinal?))).collect()
        }
        None => numbers(part, column, mode, rows).into_iter().map(|number| number.map(Value::Number)).collect(),
    }
}

fn keyword_value(keywords: Keywords, ordinal: i64) -> Value {
    let mut bytes = Vec::new();
    keywords.keyword(ordinal as u32, &mut bytes);
    Value::Keyword(String::from_utf8(bytes).unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into()))
}

/// The normalized keys of [`values`].
pub fn keys(part: Part, column: ColumnId, mode: SortMode, by: &SortKey, rows: &[RowId]) -> Vec<NormalizedKey> {
    match part.keywords(column) {
        Some(keywords) => {
            let mut key = once_for_each_keyword(keywords, |keyword| order::keyword_key(by, keyword));
            let ordinals = pick(keywords.ordinals(), mode, rows);
            ordinals.into_iter().map(|ordinal| ordinal.map_or(order::number_key(by, None), &mut key)).collect()
        }
        None => numbers(part, column, mode, rows).into_iter().map(|number| order::number_key(by, number)).collect(),
    }
}
