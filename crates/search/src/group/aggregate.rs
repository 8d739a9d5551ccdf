//! Counting the values of a column over matches.

use super::columns;
use epochal_model::{Bucket, ColumnId, Value};
use epochal_store::{Numbers, Part, RowId};

/// Adds a bucket for each value that some of the rows have.
pub fn count(part: Part, column: ColumnId, rows: &[RowId], buckets: &mut Vec<Bucket>) {
    if let Some(keywords) = part.keywords(column) {
        let counts = tally(distinct_in_each_row(keywords.ordinals(), rows), keywords.distinct());
        let bucket = |(ordinal, count)| Bucket { value: columns::keyword_value(keywords, ordinal), count };
        buckets.extend(counts.into_iter().map(bucket));
    } else if let Some(numbers) = part.numbers(column) {
        let counts = tally(distinct_in_each_row(numbers, rows), usize::MAX);
        buckets.extend(counts.into_iter().map(|(number, count)| Bucket { value: Value::Number(number), count }));
    }
}

/// Leaves one bucket for each value, in ascending order.
pub fn combine(buckets: &mut Vec<Bucket>) {
    buckets.sort_by(|a, b| a.value.cmp(&b.value));
    buckets.dedup_by(|next, kept| {
        let same = next.value == kept.value;
        kept.count += if same { next.count } else { 0 };
        same
    });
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
