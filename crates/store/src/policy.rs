//! Which segments to merge.
//!
//! Bytes written are dearer than anything that a merge gains, and the longer a merge is put off, the more of its
//! rows are dead by then. So nothing is merged until a table has too many segments or too much garbage.

use crate::segment::SPAN;
use epochal_model::Seq;
use std::ops::Range;

const MOST_SEGMENTS: usize = 12;
const MOST_SOURCES: usize = 10;
/// The share of a table's bytes that may be of dead rows.
const MOST_GARBAGE: f64 = 0.3;

/// What the policy knows of a segment.
#[derive(Clone)]
pub struct Candidate {
    pub seqs: Range<Seq>,
    pub bytes: f64,
    /// The share of its rows that are dead.
    pub dead_share: f64,
    /// Whether it is being merged already.
    pub claimed: bool,
}

impl Candidate {
    fn garbage(&self) -> f64 {
        self.bytes * self.dead_share
    }

    /// About what merging it writes.
    fn live(&self) -> f64 {
        self.bytes - self.garbage() + 1.0
    }
}

/// The neighbours to merge next, if any.
pub fn choose(table: &[Candidate]) -> Option<Range<usize>> {
    let free = || table.iter().filter(|segment| !segment.claimed);
    let bytes: f64 = table.iter().map(|segment| segment.bytes).sum();
    let crowded = free().count() + usize::from(free().count() < table.len()) > MOST_SEGMENTS;
    let littered = free().map(Candidate::garbage).sum::<f64>() > MOST_GARBAGE * bytes;

    let windows = (0..table.len())
        .flat_map(|start| (start + 1..=table.len().min(start + MOST_SOURCES)).map(move |end| start..end))
        .filter(|window| table[window.clone()].iter().all(|segment| !segment.claimed))
        .filter(|window| table[window.end - 1].seqs.end - table[window.start].seqs.start <= SPAN);
    let worth = |window: &Range<usize>| {
        let sources = &table[window.clone()];
        let written: f64 = sources.iter().map(Candidate::live).sum();
        let freed = sources.iter().map(Candidate::garbage).sum::<f64>() / written;
        // How many times the average byte's segment doubles. It is greatest for many sources of one size.
        let doublings: f64 =
            sources.iter().map(|source| source.live() / written).map(|share| -share * share.log2()).sum();
        match (crowded, littered) {
            (true, _) if sources.len() > 1 => Some((doublings + freed) / written.powf(0.1)),
            (_, true) if freed > MOST_GARBAGE / (1.0 - MOST_GARBAGE) => Some((doublings + freed) / written.powf(0.1)),
            _ => None,
        }
    };
    windows
        .filter_map(|window| Some((worth(&window)?, window)))
        .max_by(|a, b| a.0.total_cmp(&b.0))
        .map(|(_, window)| window)
}
