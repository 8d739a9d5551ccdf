//! Collectors turn a pass's matches into its results.

mod aggregate;
mod meter;
mod top_k;
mod total;
mod tree;

pub use aggregate::is_foregone;
pub use meter::Memory;
pub use top_k::{KthBest, TopK};

use super::candidates::{Candidates, places_where};
use super::{columns, evaluate};
use crate::condition::{Condition, Truth};
use crate::step::{Pass, PassResults};
use aggregate::Aggregator;
use epochal_model::ColumnId;
use epochal_store::{Masks, Sieve, Snapshot};
use total::TotalCount;
use tree::TreeCounter;

/// No account is charged for their values.
const MAX_COLUMNS_READ_AHEAD: usize = 16;
/// Nor for the matches that have passed a filter.
const MAX_SHARED_FILTERS: usize = 4;

/// Takes matches a batch at a time, in any order.
pub trait Collector<'a> {
    fn collect(&mut self, matches: &Candidates<'a>);

    fn finish(self, results: &mut PassResults);
}

/// The collectors that must see every match once, until the count reaches its limit. The [`TopK`] needs only the
/// competitive ones, and may see them twice.
pub struct Counters<'a> {
    pub total: TotalCount<'a>,
    aggregators: Vec<Aggregator<'a>>,
    /// Each after the place of its aggregation, whose aggregator counts nothing.
    trees: Vec<(usize, TreeCounter<'a>)>,
    /// The first that they all read, if they are several.
    columns: Vec<ColumnId>,
}

impl<'a> Counters<'a> {
    /// `has_duplicates` says that the driver may give a version more than once.
    pub fn new(snapshot: &'a Snapshot, pass: &'a Pass, has_duplicates: bool, memory: &'a Memory) -> Counters<'a> {
        let trees = pass.goal.aggregations.iter().enumerate().filter_map(|(at, it)| Some((at, it.tree.0.as_ref()?)));
        let mut columns = Vec::new();
        if pass.goal.aggregations.len() > 1 || trees.clone().next().is_some() {
            columns.extend(pass.goal.aggregations.iter().map(|counted| counted.column));
            columns
                .extend(trees.clone().filter(|(_, tree)| tree.filter().is_none()).flat_map(|(_, tree)| tree.columns()));
            columns.sort_unstable();
            columns.dedup();
            columns.truncate(MAX_COLUMNS_READ_AHEAD);
        }
        Counters {
            columns,
            trees: trees.map(|(place, tree)| (place, TreeCounter::new(tree, pass, memory))).collect(),
            total: TotalCount::new(pass, has_duplicates, memory),
            aggregators: pass
                .goal
                .aggregations
                .iter()
                .map(|counted| Aggregator::new(snapshot, counted, memory))
                .collect(),
        }
    }

    /// Counts matches, and drops those that were counted before.
    pub fn collect(&mut self, matches: &mut Candidates<'a>) {
        self.total.drop_duplicates(matches);
        if !matches.is_empty() && !self.total.is_known {
            self.total.collect(matches);
            columns::read_ahead(matches, &self.columns);
            self.aggregators.iter_mut().for_each(|aggregator| aggregator.collect(matches));
            self.collect_in_trees(matches);
            matches.read_ahead = Vec::new();
        }
    }

    /// Facets that are counted under each other's choices have few filters between them, and few matches pass those.
    fn collect_in_trees(&mut self, matches: &Candidates<'a>) {
        let mut filtered: Vec<(&Condition, Candidates<'a>)> = Vec::new();
        for (_, tree) in &mut self.trees {
            let Some(filter) = tree.filter() else {
                tree.collect(matches);
                continue;
            };
            let place = filtered.iter().position(|(other, _)| *other == filter).unwrap_or_else(|| {
                let passes = evaluate::all([filter], matches).map(|it| it == Truth::Yes).into_vec(matches.len());
                filtered.truncate(MAX_SHARED_FILTERS - 1);
                filtered.push((filter, matches.pick(&places_where(&passes, true))));
                filtered.len() - 1
            });
            Some(&filtered[place].1).filter(|it| !it.is_empty()).into_iter().for_each(|it| tree.collect(it));
        }
    }

    /// Whether the matches in a list can be counted without being made candidates.
    pub fn can_count_in_place(&self, sieve: &Sieve<'a>) -> bool {
        !self.total.needs_seqs() && self.aggregators.iter().all(|it| it.can_count_in_place(sieve))
    }

    pub fn count_in_place(&mut self, sieve: &Sieve<'a>, matches: &Masks) {
        self.total.add(matches.len() as u64);
        self.aggregators.iter_mut().for_each(|aggregator| aggregator.count_in_place(sieve, matches));
    }

    /// Ends the counting before it has begun. Any aggregation must be [foregone](is_foregone) in every part.
    pub fn set(&mut self, count: u64) {
        self.total.set(count);
        self.aggregators.iter_mut().for_each(|aggregator| aggregator.add_foregone(count));
    }

    pub fn finish(self, results: &mut PassResults) {
        self.total.finish(results);
        self.aggregators.into_iter().for_each(|aggregator| aggregator.finish(results));
        self.trees.into_iter().for_each(|(place, tree)| results.buckets[place].tally.0 = Some(tree.finish().into()));
    }
}
