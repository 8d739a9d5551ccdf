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
use crate::tuning::scan::MAX_CANDIDATES;
use aggregate::Aggregator;
use epochal_store::{Masks, Snapshot, Tally};
use in_place::{Branch, ByRows, Filters, ListCounts};
use meter::Meter;
use total::TotalCount;
use tree::TreeCounter;

/// No account is charged for the matches that have passed a filter.
const MAX_SHARED_FILTERS: usize = 4;

/// An aggregation is counted in place if there is a match for so many of the counts that this takes.
const COUNTS_PER_MATCH: usize = 64;
/// Few matches pass a filter, so one that has a filter and more counts than this needs a match for each.
const FEW_FILTERED_COUNTS: usize = 4 << 10;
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
    /// For each aggregation that is a tree. Its aggregator counts nothing.
    trees: Vec<Option<TreeCounter<'a>>>,
    pass: &'a Pass,
    /// All of them, for the matches that come as candidates.
    all: ByRows,
    /// What those have yet to be told of the list that was last counted in place.
    in_place: Option<ListCounts<'a>>,
    snapshot: &'a Snapshot,
    meter: Meter<'a>,
}

/// Some matches that have been counted in place, on their way to the aggregations that have no codes.
pub struct LeftToRows<'m> {
    /// How many the codes have served.
    pub facets: usize,
    matches: &'m Masks,
    /// So many [shares](ByRows) have been begun, and the last still lacks the `rest`.
    shares: usize,
    rest: Masks,
}

impl<'a> Counters<'a> {
    /// `has_duplicates` says that the driver may give a version more than once.
    pub fn new(snapshot: &'a Snapshot, pass: &'a Pass, has_duplicates: bool, memory: &'a Memory) -> Counters<'a> {
        let counted = &pass.goal.aggregations[..];
        let mut all = ByRows { aggregations: (0..counted.len()).collect(), ..ByRows::NONE };
        all.choose_columns(counted);
        Counters {
            pass,
            all,
            in_place: None,
            snapshot,
            meter: memory.meter(),
            trees: counted.iter().map(|it| Some(TreeCounter::new(it.tree.0.as_ref()?, pass, memory))).collect(),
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
            let all = std::mem::replace(&mut self.all, ByRows::NONE);
            self.aggregate(&all, matches);
            self.all = all;
        }
    }

    fn aggregate(&mut self, ByRows { aggregations, filter, columns }: &ByRows, matches: &mut Candidates<'a>) {
        columns::read_ahead(matches, columns);
        // Facets that are counted under each other's choices have few filters between them, and few matches pass those.
        let mut filtered: Vec<(&Condition, Candidates<'a>)> = Vec::new();
        for &aggregation in aggregations {
            let Some(tree) = &mut self.trees[aggregation] else {
                self.aggregators[aggregation].collect(matches);
                continue;
            };
            let Some(own) = tree.filter().filter(|_| filter.is_none()) else {
                tree.collect(matches);
                continue;
            };
            let place = filtered.iter().position(|(other, _)| *other == own).unwrap_or_else(|| {
                let passes = evaluate::all([own], matches).map(|it| it == Truth::Yes).into_vec(matches.len());
                filtered.truncate(MAX_SHARED_FILTERS - 1);
                filtered.push((own, matches.pick(&places_where(&passes, true))));
                filtered.len() - 1
            });
            Some(&filtered[place].1).filter(|it| !it.is_empty()).into_iter().for_each(|it| tree.collect(it));
        }
        matches.read_ahead = Vec::new();
    }

    /// Counts a list's matches without making candidates of them. `None` if it cannot. What it returns must go to
    /// [`collect_by_rows`](Self::collect_by_rows) until that is done with it, or some aggregations miss these matches.
    pub fn count_in_place<'m>(&mut self, list: &DriverList<'a>, matches: &'m Masks) -> Option<LeftToRows<'m>> {
        let len = matches.len();
        if self.in_place.as_ref().is_none_or(|it| it.source != list.source) {
            // Its other windows are taken to have as many.
            let in_all = len.saturating_mul(list.sieve.postings.blocks()) / matches.span().len().max(1);
            self.enter(list, COUNTS_PER_MATCH.saturating_mul(in_all), FEW_FILTERED_COUNTS.max(in_all))?;
        }
        self.total.add(len as u64);
        let counts = self.in_place.as_mut()?;
        let shortcut = if counts.part.is_memtable() { Shortcut::FacetsOfAMemtable } else { Shortcut::FacetsByCodes };
        shortcut.note_if(|| !counts.branches.is_empty());
        Shortcut::SomeFacetsByRows.note_if(|| !counts.branches.is_empty() && !counts.by_rows.is_empty());
        counts.add(list, matches);
        let facets = counts.branches.iter().map(|branch| branch.facets.len()).sum();
        Some(LeftToRows { facets, matches, shares: 0, rest: Masks::NONE })
    }

    /// Gives the aggregations that have no codes some more of those matches, and tells how many. `None` once they have all.
    pub fn collect_by_rows(&mut self, list: &DriverList<'a>, left: &mut LeftToRows) -> Option<usize> {
        while left.rest.is_empty() {
            let counts = self.in_place.as_mut()?;
            left.rest = match counts.by_rows.get(left.shares)?.filter {
                Some(clauses) => counts.filters.passing(list, left.matches, clauses),
                None => left.matches.clone(),
            };
            left.shares += 1;
        }
        let mut matches = Candidates::new(list, &self.pass.lists, &left.rest.take_newest(MAX_CANDIDATES), true);
        let counts = self.in_place.take().expect("a list is being counted in place");
        self.aggregate(&counts.by_rows[left.shares - 1], &mut matches);
        self.in_place = Some(counts);
        Some(matches.len())
    }

    /// The matches and the counts of a list, as far as it has been counted in place since any other was, unless some
    /// aggregation is left to the rows.
    pub fn counts_of(&self, source: usize) -> Option<(u32, &[u32])> {
        let counts = self.in_place.as_ref().filter(|it| it.source == source && it.by_rows.is_empty());
        counts.map(|it| (it.matches, &it.counts[..]))
    }

    /// Counts a stretch of a list by its tally, less the matches that have died since.
    pub fn count_by_tally(&mut self, list: &DriverList<'a>, tally: &Tally, died: &Masks) -> Option<()> {
        let own = self
            .enter(list, tally.counts.len(), usize::MAX)
            .filter(|own| own.counts.len() == tally.counts.len() && own.by_rows.is_empty())?;
        own.add(list, died);
        let less = |then: u32, died: u32| then.checked_sub(died).expect("those who have died were counted");
        own.counts.iter_mut().zip(&tally.counts).for_each(|(count, &then)| *count = less(then, *count));
        own.matches = less(tally.matches, own.matches);
        let matches = own.matches.into();
        self.total.add(matches);
        Some(())
    }

    /// Begins to count a list in place, with the aggregations that fit into so many counts, and so many for each that has a filter.
    fn enter(
        &mut self,
        DriverList { source, sieve, .. }: &DriverList<'a>,
        most: usize,
        most_if_filtered: usize,
    ) -> Option<&mut ListCounts<'a>> {
        (!self.total.needs_seqs()).then_some(())?;
        let (mut branches, mut by_rows, mut len) = (Vec::new(), Vec::<ByRows>::new(), 0);
        let mut filters = Filters::default();
        for (aggregation, (aggregator, tree)) in self.aggregators.iter().zip(&self.trees).enumerate() {
            let own = match tree {
                Some(tree) => tree.branches(aggregation, sieve, &mut filters),
                None => aggregator.facet(sieve).map(|it| vec![Branch { aggregation, filter: None, facets: vec![it] }]),
            };
            let width = own.iter().flatten().map(Branch::width).sum::<usize>();
            let fits = |own: &Vec<_>| len + width <= most.min(MAX_COUNTS) && branches.len() + own.len() <= MAX_BRANCHES;
            let filter = tree.as_ref().and_then(TreeCounter::filter);
            if let Some(own) = own.filter(|own| fits(own) && (filter.is_none() || width <= most_if_filtered)) {
                branches.extend(own);
                len += width;
                continue;
            }
            let filter = filter.filter(|_| by_rows.len() < MAX_BRANCHES).and_then(|it| filters.add(it, sieve));
            match by_rows.iter_mut().find(|share| share.filter == filter) {
                Some(share) => share.aggregations.push(aggregation),
                None => by_rows.push(ByRows { aggregations: vec![aggregation], filter, columns: Vec::new() }),
            }
        }
        by_rows.iter_mut().for_each(|share| share.choose_columns(&self.pass.goal.aggregations));
        self.leave();
        if len > 0 {
            self.meter.set(len * size_of::<u32>());
        }
        Some(self.in_place.insert(ListCounts {
            source: *source,
            part: sieve.part,
            filters,
            branches,
            by_rows,
            matches: 0,
            counts: vec![0; len],
        }))
    }

    /// Hands over what has been counted in place, so that the next counts begin at zero.
    pub fn leave(&mut self) {
        let Some(ListCounts { part, branches, counts, .. }) = self.in_place.take() else { return };
        let mut rest = &counts[..];
        for branch in &branches {
            let counts = rest.split_off(..branch.width()).expect("each branch has its counts");
            match &mut self.trees[branch.aggregation] {
                Some(tree) => tree.add_counts(self.snapshot, part, branch, counts),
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
        for (buckets, tree) in results.buckets.iter_mut().zip(self.trees) {
            buckets.tally.0 = tree.map(|tree| tree.finish().into());
        }
    }
}
