//! What a drive did not get to, cut into shares for steps that can run side by side.

use super::list::ListReader;
use crate::step::{Drive, Rest};
use epochal_model::Seq;
use epochal_store::{Part, Postings};
use std::ops::Range;

const MOST_SHARES: usize = 12;
/// A share that is a little too large takes a whole trip more, so each leaves some of its budget spare.
const FULLNESS: f64 = 0.9;

/// Each share is about what one later step can read, going by how far this one got on its budget.
pub fn share_out(driver: &ListReader, parts: &[Part], range: Range<Seq>, drive: &Drive) -> Rest {
    // The longest term of each part stands for them all.
    let longest = |part| driver.postings(part).iter().max_by_key(|postings| postings.len());
    let lists: Vec<&Postings> = (0..parts.len()).filter_map(longest).collect();
    let blocks = |postings: &Postings, range: &Range<Seq>| postings.seek(range.start)..postings.seek(range.end);
    let count = |range: &Range<Seq>| lists.iter().map(|postings| blocks(postings, range).len()).sum::<usize>();
    let (left, taken) = (count(&range), count(&(range.end..drive.range.end)).max(1));
    let reach = FULLNESS * taken as f64 * f64::from(drive.later_budget) / f64::from(drive.budget.max(1));
    let size = left.div_ceil(((left as f64 / reach).ceil() as usize).clamp(1, MOST_SHARES)).max(1);
    let each_block = lists.iter().flat_map(|&postings| blocks(postings, &range).map(move |block| (postings, block)));
    let cuts = each_block.step_by(size).skip(1).map(|(postings, block)| postings.last(block)).collect();
    Rest { range, cuts }
}
