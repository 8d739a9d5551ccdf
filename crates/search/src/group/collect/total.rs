//! Counts matches, up to a limit.

use super::Collector;
use super::meter::{Memory, Meter};
use crate::group::candidates::{Candidates, Values};
use crate::packing::PackedSeqs;
use crate::step::{Pass, PassResults};
use epochal_model::Seq;
use roaring::RoaringTreemap;

pub struct TotalCount<'a> {
    count: u64,
    limit: u64,
    /// Whether the count came from the dictionary, so that no match is to be added to it.
    pub is_known: bool,
    /// The matches, if the gateway wants them named.
    matches: Option<Vec<Seq>>,
    /// Likewise, if one may come twice.
    seen: Option<RoaringTreemap>,
    meter: Meter<'a>,
}

impl<'a> TotalCount<'a> {
    pub fn new(pass: &Pass, has_duplicates: bool, memory: &'a Memory) -> TotalCount<'a> {
        TotalCount {
            count: 0,
            limit: pass.count_limit,
            is_known: false,
            matches: pass.goal.names_matches.then(Vec::new),
            seen: has_duplicates.then(RoaringTreemap::new),
            meter: memory.meter(),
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

    /// The matches so far.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn needs_seqs(&self) -> bool {
        self.matches.is_some() || self.seen.is_some()
    }

    pub fn add(&mut self, matches: u64) {
        assert!(!self.is_known, "a count from the dictionary has every match already");
        self.count += matches;
    }

    pub fn drop_duplicates(&mut self, matches: &mut Candidates) {
        if let Some(seen) = &mut self.seen {
            matches.retain(&Values::Each(matches.seqs().iter().map(|&seq| seen.insert(seq)).collect()));
        }
    }
}

impl Collector<'_> for TotalCount<'_> {
    fn collect(&mut self, matches: &Candidates) {
        self.add(matches.len() as u64);
        if let Some(named) = self.matches.as_mut().filter(|_| !self.meter.is_refused()) {
            self.meter.add(size_of_val(matches.seqs()));
            named.extend(matches.seqs());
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
