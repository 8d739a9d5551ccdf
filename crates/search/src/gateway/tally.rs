//! Adds harvests up to a result. The order in which they come makes no difference.

use crate::buckets::Buckets;
use crate::order::Page;
use crate::step::{Harvest, Progress};
use epochal_model::{Found, Hit, Search, Total};

pub struct Tally<'a> {
    search: &'a Search,
    count: u64,
    /// Whether `count` came from statistics, and is complete or past the limit.
    is_counted: bool,
    page: Page<'a>,
    max_score: Option<f32>,
    buckets: Vec<Buckets>,
}

impl<'a> Tally<'a> {
    pub fn new(search: &'a Search) -> Tally<'a> {
        let page = Page::with_revisions(&search.sort, Tally::depth(search));
        let buckets = vec![Buckets::default(); search.aggregations.len()];
        Tally { search, count: 0, is_counted: false, page, max_score: None, buckets }
    }

    /// One that counts nothing.
    pub fn of_page(search: &'a Search) -> Tally<'a> {
        Tally { is_counted: true, ..Tally::new(search) }
    }

    /// How many of the best hits it takes to know the page.
    pub fn depth(search: &Search) -> usize {
        if search.size == 0 { 0 } else { search.from.saturating_add(search.size) }
    }

    pub fn set_total(&mut self, total: u64) {
        (self.count, self.is_counted) = (total, true);
    }

    /// Ends the counting if so many matches are more than it asks about.
    pub fn set_floor(&mut self, matches: u64) {
        if matches > self.search.count_up_to {
            self.set_total(matches);
        }
    }

    /// Whether every match must still be seen.
    pub fn is_counting(&self) -> bool {
        self.uncounted() > 0
    }

    /// Whether no further match could change the result.
    pub fn is_done(&self) -> bool {
        !self.is_counting() && self.search.size == 0
    }

    pub fn bar(&self) -> Option<&Hit> {
        self.page.bar()
    }

    pub fn progress(&self, name_below: usize) -> Progress {
        Progress { uncounted: self.uncounted(), bar: self.bar().cloned(), name_below }
    }

    pub fn add(&mut self, harvest: Harvest) {
        self.count = self.count.saturating_add(harvest.count);
        self.page.merge(harvest.hits);
        self.max_score = self.max_score.into_iter().chain(harvest.max_score).reduce(f32::max);
        self.buckets.iter_mut().zip(harvest.buckets).for_each(|(sum, buckets)| sum.merge(buckets));
    }

    pub fn finish(self) -> Found {
        let Search { from, count_up_to, ref aggregations, .. } = *self.search;
        let mut hits = self.page.into_hits();
        hits.drain(..from.min(hits.len()));
        Found {
            total: if self.count > count_up_to { Total::MoreThan(count_up_to) } else { Total::Exactly(self.count) },
            max_score: self.max_score.filter(|_| !hits.is_empty()),
            hits,
            aggregations: aggregations
                .iter()
                .zip(self.buckets)
                .map(|(aggregation, buckets)| buckets.result(aggregation))
                .collect(),
        }
    }

    pub fn uncounted(&self) -> u64 {
        if !self.search.aggregations.is_empty() {
            u64::MAX
        } else if self.is_counted {
            0
        } else {
            // One past the limit tells "more than" from "exactly".
            self.search.count_up_to.saturating_add(1).saturating_sub(self.count)
        }
    }
}
