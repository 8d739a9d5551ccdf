//! Collectors turn a pass's matches into its results.

mod aggregate;
mod contenders;
mod in_place;
mod meter;
mod top_k;
mod total;
mod tree;

pub use aggregate::is_foregone;
pub use meter::Memory;
pub use top_k::{KthBest, TopK};

use super::candidates::{Candidates, places_where};
use super::window::DriverList;
use super::{columns, evaluate};
use crate::condition::{Condition, Truth};
use crate::shortcut::Shortcut;
use crate::step::{Pass, PassResults};
use aggregate::Aggregator;
use epochal_model::ColumnId;
use epochal_store::{Masks, Snapshot, Tally};
use in_place::{Branch, ListCounts};
use meter::Meter;
use total::TotalCount;
use tree::TreeCounter;

/// No account is charged for their values.
const MAX_COLUMNS_READ_AHEAD: usize = 16;
/// Nor for the matches that have passed a filter.
const MAX_SHARED_FILTERS: usize = 4;

/// A list is counted in place once there is a match for so many of the counts that this takes.
const COUNTS_PER_MATCH: usize = 64;
/// And only with so many counts, and so many walks through each window.
const MAX_COUNTS: usize = 512 << 10;
const MAX_BRANCHES: usize = 64;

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
    /// What those have yet to be told of the list that was last counted in place.
    in_place: Option<ListCounts<'a>>,
    snapshot: &'a Snapshot,
    meter: Meter<'a>,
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
            in_place: None,
            snapshot,
            meter: memory.meter(),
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

    /// Counts a list's matches without making candidates of them, and tells how many facets that took. `None` if it cannot.
    pub fn count_in_place(&mut self, list: &DriverList<'a>, matches: &Masks) -> Option<usize> {
        let len = matches.len();
        if self.counts_of(list.source).is_none() {
            self.enter(list, COUNTS_PER_MATCH.saturating_mul(len))?;
        }
        self.total.add(len as u64);
        let counts = self.in_place.as_mut()?;
        Shortcut::FacetsByCodes.note_if(|| !counts.branches.is_empty());
        counts.add(list, matches);
        Some(counts.branches.iter().map(|branch| branch.facets.len()).sum())
    }

    /// The matches and the counts of a list, as far as it has been counted in place since any other was.
    pub fn counts_of(&self, source: usize) -> Option<(u32, &[u32])> {
        self.in_place.as_ref().filter(|it| it.source == source).map(|it| (it.matches, &it.counts[..]))
    }

    /// Counts a whole list by its tally, less the matches that have died since.
    pub fn count_by_tally(&mut self, list: &DriverList<'a>, tally: &Tally, died: &Masks) -> Option<()> {
        let own = self.enter(list, tally.counts.len()).filter(|own| own.counts.len() == tally.counts.len())?;
        own.add(list, died);
        let less = |then: u32, died: u32| then.checked_sub(died).expect("those who have died were counted");
        own.counts.iter_mut().zip(&tally.counts).for_each(|(count, &then)| *count = less(then, *count));
        own.matches = less(tally.matches, own.matches);
        let matches = own.matches.into();
        self.total.add(matches);
        Some(())
    }

    /// Begins to count a list in place, if that takes no more than so many counts.
    fn enter(&mut self, DriverList { source, sieve, .. }: &DriverList<'a>, most: usize) -> Option<&mut ListCounts<'a>> {
        (!self.total.needs_seqs()).then_some(())?;
        let (mut branches, mut trees) = (Vec::new(), self.trees.iter().peekable());
        for (aggregation, aggregator) in self.aggregators.iter().enumerate() {
            match trees.next_if(|(place, _)| *place == aggregation) {
                Some((_, tree)) => branches.extend(tree.branches(aggregation, sieve)?),
                None => branches.push(Branch { aggregation, filter: None, facets: vec![aggregator.facet(sieve)?] }),
            }
            (branches.len() <= MAX_BRANCHES).then_some(())?;
        }
        let len = Some(branches.iter().map(Branch::width).sum()).filter(|&len| len <= most.min(MAX_COUNTS))?;
        self.leave();
        if len > 0 {
            self.meter.set(len * size_of::<u32>());
        }
        Some(self.in_place.insert(ListCounts {
            source: *source,
            part: sieve.part,
            branches,
            matches: 0,
            counts: vec![0; len],
        }))
    }

    fn leave(&mut self) {
        let Some(ListCounts { part, branches, counts, .. }) = self.in_place.take() else { return };
        let mut rest = &counts[..];
        for branch in &branches {
            let counts = rest.split_off(..branch.width()).expect("each branch has its counts");
            match self.trees.iter_mut().find(|(place, _)| *place == branch.aggregation) {
                Some((_, tree)) => tree.add_counts(self.snapshot, part, branch, counts),
                None => self.aggregators[branch.aggregation].add_counts(part, &branch.facets[0], counts),
            }
        }
    }

    /// Ends the counting before it has begun. Any aggregation must be [foregone](is_foregone) in every part.
    pub fn set(&mut self, count: u64) {
        self.total.set(count);
        self.aggregators.iter_mut().for_each(|aggregator| aggregator.add_foregone(count));
    }

    pub fn finish(mut self, results: &mut PassResults) {
        self.leave();
        self.total.finish(results);
        self.aggregators.into_iter().for_each(|aggregator| aggregator.finish(results));
        self.trees.into_iter().for_each(|(place, tree)| results.buckets[place].tally.0 = Some(tree.finish().into()));
    }
}
