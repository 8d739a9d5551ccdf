//! Counting the values of a column over matches.

use crate::buckets::Buckets;
use epochal_model::ColumnId;
use epochal_store::{Numbers, Part, RowId};

/// Counts each value that some of the rows have.
pub fn count(part: Part, column: ColumnId, rows: &[RowId], buckets: &mut Buckets) {
    if let Some(keywords) = part.keywords(column) {
        let counts = tally(distinct_in_each_row(keywords.ordinals(), rows), keywords.distinct());
        buckets.merge(Buckets::of_keywords(counts, |ordinal, key| keywords.keyword(ordinal as u32, key)));
    } else if let Some(numbers) = part.numbers(column) {
        buckets.merge(Buckets::of_numbers(tally(distinct_in_each_row(numbers, rows), usize::MAX)));
    }
}

/// A document that has a value twice counts once.
fn distinct_in_each_row(numbers: Numbers, rows: &[RowId]) -> Vec<i64> {
    let (mut values, mut previous) = (Vec::with_capacity(rows.len()), None);
    numbers.each(rows, |place, value| {
        if previous.replace((place, value)) != Some((place, value)) {
            values.push(value);
        }
    });
    values
}

/// How often each value occurs. If `limit` is small, all values lie in `0..limit`.
fn tally(mut values: Vec<i64>, limit: usize) -> Vec<(i64, u64)> {
    if limit <= 8 * values.len() {
        let mut counts = vec![0; limit];
        values.iter().for_each(|&value| counts[value as usize] += 1);
        (0..).zip(counts).filter(|&(_, count)| count > 0).collect()
    } else {
        values.sort_unstable();
        values.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u64)).collect()
    }
}
