//! Counts matches, up to a limit.

use super::Collector;
use crate::group::candidates::{Candidates, Values};
use crate::packing::PackedSeqs;
use crate::step::{Pass, PassResults};
use epochal_model::Seq;
use roaring::RoaringTreemap;

pub struct TotalCount {
    count: u64,
    limit: u64,
    /// Whether the count came from the dictionary, so that no match is to be added to it.
    is_known: bool,
    /// The matches, if the gateway wants them named.
    matches: Option<Vec<Seq>>,
    /// Likewise, if one may come twice.
    seen: Option<RoaringTreemap>,
}

impl TotalCount {
    pub fn new(pass: &Pass, has_duplicates: bool) -> TotalCount {
        TotalCount {
            count: 0,
            limit: pass.count_limit,
            is_known: false,
            matches: pass.goal.names_matches.then(Vec::new),
            seen: has_duplicates.then(RoaringTreemap::new),
        }
    }

    /// Ends the counting before it has begun.
    pub fn set(&mut self, count: u64) {
        assert!(self.count == 0 && (self.matches.is_none() || count >= self.limit), "no match needs to be seen");
        self.count = count;
        self.is_known = true;
    }

    /// How many more matches it takes to reach the limit.
    pub fn missing(&self) -> u64 {
        if self.is_known { 0 } else { self.limit.saturating_sub(self.count) }
    }

    pub fn drop_duplicates(&mut self, matches: &mut Candidates) {
        if let Some(seen) = &mut self.seen {
            matches.retain(&Values::Each(matches.seqs.iter().map(|&seq| seen.insert(seq)).collect()));
        }
    }
}

impl Collector<'_> for TotalCount {
    fn collect(&mut self, matches: &Candidates) {
        if !self.is_known {
            self.count += matches.len() as u64;
            self.matches.iter_mut().for_each(|named| named.extend(&matches.seqs));
        }
    }

    fn finish(self, results: &mut PassResults) {
        results.count = self.count;
        results.matches = self.matches.filter(|_| self.count < self.limit).map(|mut matches| {
            matches.sort();
            PackedSeqs::new(&matches)
        });
    }
}
