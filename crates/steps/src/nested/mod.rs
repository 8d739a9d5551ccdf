//! Searches of nested objects.
//!
//! A gateway [prepares](mod@prepare) a nested query, so that it needs nothing but an object to be decided, and [flattens](mod@flatten)
//! it into an ordinary one that finds the candidates. A group then [evaluates](evaluate) it on the record in each one's row.

mod evaluate;
mod flatten;
mod prepare;
mod rank;

pub use evaluate::{each_selected, matches_prepared, score_of_parent, sort_value, values_of};
pub use flatten::{flatten, highest_score, uniform_score};
pub use prepare::prepare;
pub use rank::{matches_object, rank_objects};

use epochal_source::Objects;
use epochal_store::{Part, RowId, count_values};

/// Deciding by a record takes about as long as reading so many of a row's values.
pub const READS_FOR_A_RECORD: usize = 4;

/// What `read` makes of the record of each row.
pub fn map_records<T>(part: Part, rows: &[RowId], mut read: impl FnMut(Objects) -> T) -> Vec<T> {
    let mut record = Vec::new();
    let of_row = |row: RowId| {
        record.clear();
        part.blob(row, &mut record);
        count_values(record.len() / 16);
        read(Objects(&record))
    };
    part.loading_blobs(rows).map(of_row).collect()
}
