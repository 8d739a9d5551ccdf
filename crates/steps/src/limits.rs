//! The sizes by which a search is cut into steps and rounds.

use serde::{Deserialize, Serialize};

/// A limit on the count that is taken for none. Below it, passes can afford to name their matches.
pub const HIGH_COUNT_LIMIT: u64 = 16 << 10;

/// They decide what a search costs, and never what it finds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// A list of so many postings takes as long to scan as a call takes, so no call is spent on avoiding it.
    pub short_list: u32,
    /// A pass that must visit every one of more postings than this is cut into ranges, which run side by side.
    pub range_postings: u32,
    /// How many candidates a first round probes for the page, beyond a few for each of its hits.
    pub spare_nominees: u32,
    /// The most candidates that a pass holds for one round of probes, if it has few lists.
    pub round_candidates: u32,
    /// The most in one probe, which takes up to a millisecond.
    pub probe_candidates: u32,
    /// How many terms of a dictionary one step may return.
    pub expanded_terms: u32,
    /// How many of about the last thousand filters must be on a keyword, for its list to be copied.
    pub filter_uses: u32,
    /// How many postings are copied at once, which takes about a millisecond.
    pub chunk_postings: u32,
    /// How many documents are read first for a phrase. A step that asks for many more is set aside as expensive.
    pub first_reads: u32,
}

impl Limits {
    /// What was measured to be best on the main job.
    pub const NORMAL: Limits = Limits {
        short_list: 8 << 10,
        range_postings: 1 << 20,
        spare_nominees: 64,
        round_candidates: 256 << 10,
        probe_candidates: 16 << 10,
        expanded_terms: 2 << 10,
        filter_uses: 16,
        chunk_postings: 128 << 10,
        first_reads: 500,
    };

    /// Other limits, so that a small collection takes the paths of a large one.
    pub fn map(self, change: impl Fn(usize) -> usize) -> Limits {
        let change = |limit: u32| change(limit as usize) as u32;
        Limits {
            short_list: change(self.short_list),
            range_postings: change(self.range_postings),
            spare_nominees: change(self.spare_nominees),
            round_candidates: change(self.round_candidates),
            probe_candidates: change(self.probe_candidates),
            expanded_terms: change(self.expanded_terms),
            filter_uses: change(self.filter_uses),
            chunk_postings: change(self.chunk_postings),
            first_reads: change(self.first_reads),
        }
    }
}

/// How far each of so many even shares of a list is counted at first: a little over its part of the limit. If that leaves
/// the total short, they are counted again. A count that has no limit has none in its shares.
pub fn share_of_limit(limit: u64, shares: u64) -> u64 {
    let share = limit / shares;
    if limit == u64::MAX { limit } else { share.saturating_add(share / 4 + 32).min(limit) }
}
