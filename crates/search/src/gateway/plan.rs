//! A compiled search, its statistics, and the choice of its drivers.

use super::compile::{Compiler, PlannedList, field};
use super::pass::Pass;
use super::{Groups, Pace, ask, unexpected};
use crate::condition::{Condition, ListId};
use crate::score::Score;
use crate::step::{Reply, Request};
use epochal_model::{Error, ErrorKind, Index, Search, SortBy};
use futures::future::try_join_all;
use std::cmp::Reverse;

pub struct Plan<'a> {
    pub pace: Pace,
    pub search: &'a Search,
    pub condition: Condition,
    pub score: Score,
    lists: Vec<PlannedList>,
}

impl<'a> Plan<'a> {
    pub async fn compile(pace: Pace, groups: &impl Groups, index: &Index, search: &'a Search) -> Result<Self, Error> {
        check(index, search)?;
        let scored = search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
        let mut compiler = Compiler::new(index, Vec::new());
        let (mut condition, mut score) = compiler.compile(&search.query, scored)?;
        if !compiler.ranges.is_empty() {
            let mut expansions = Vec::new();
            for range in &compiler.ranges {
                expansions.push(range.expand(pace, groups, index).await?);
            }
            compiler = Compiler::new(index, expansions);
            (condition, score) = compiler.compile(&search.query, scored)?;
        }
        Ok(Plan { pace, search, condition, score, lists: compiler.lists })
    }

    pub fn list(&self, id: ListId) -> &PlannedList {
        &self.lists[id.0 as usize]
    }

    /// A list that has not been measured counts as longer than any that has.
    pub fn length(&self, id: ListId) -> u64 {
        self.list(id).length.unwrap_or(1 << 40)
    }

    /// Whether there may be more matches to count than the gateway can remember.
    pub fn counts_without_limit(&self) -> bool {
        !self.search.aggregations.is_empty() || self.search.count_up_to >= self.pace.remembered as u64
    }

    /// Whether the score depends on lists that a match need not be in.
    pub fn has_optional_scores(&self) -> bool {
        let mut lists = Vec::new();
        self.score.probed_lists(&mut lists);
        lists.iter().any(|&list| !self.condition.clauses().contains(&Condition::In(list)))
    }

    /// The one pass that does the whole search, if one group has every list that must be probed and can choose the
    /// driver and weigh the score for itself. If another driver might be better, it declines any but a short one.
    pub fn local_pass(&self) -> Option<Pass> {
        if self.is_counted_by_statistics() {
            return None;
        }
        let mut probed = Vec::new();
        self.condition.probed_lists(&mut probed);
        self.score.probed_lists(&mut probed);
        let mut rivals: Vec<ListId> = self.condition.clauses().iter().filter_map(Condition::as_list).collect();
        let home = self.list(*probed.first().or(rivals.first())?).group;
        rivals.retain(|&list| self.list(list).group == home);
        if rivals.is_empty() || probed.iter().any(|&list| self.list(list).group != home) {
            return None;
        }
        let longest = (self.driving_lists().len() > rivals.len()).then_some(self.pace.first_batch.into());
        Some(Pass::local(self, rivals, longest))
    }

    /// Whether a round of statistics is worth its steps.
    pub fn needs_statistics(&self) -> bool {
        let mut has_weights = false;
        self.score.for_each_term(&mut |_| has_weights = true);
        let cover = self.cover();
        let has_choice = cover.len() < self.driving_lists().len();
        let order_matters = !self.are_disjoint(&cover) && self.counts_without_limit();
        !cover.is_empty() && (has_weights || has_choice || order_matters || self.is_counted_by_statistics())
    }

    /// Measures the lists that could drive or are scored, with one step to each of their groups.
    pub async fn measure(&mut self, groups: &impl Groups) -> Result<(), Error> {
        let (mut lists, mut fields) = (self.driving_lists(), Vec::new());
        self.score.for_each_term(&mut |term| {
            lists.push(term.list);
            fields.push(term.field);
        });
        lists.sort_unstable_by_key(|&list| (self.list(list).group, list));
        lists.dedup();
        fields.sort_unstable();
        fields.dedup();

        let by_group: Vec<&[ListId]> = lists.chunk_by(|&a, &b| self.list(a).group == self.list(b).group).collect();
        let steps = by_group.iter().enumerate().map(|(number, lists)| {
            let terms = lists.iter().map(|&list| self.list(list).terms.clone()).collect();
            // Every group knows the fields' totals, so only one is asked.
            let fields = if number == 0 { fields.clone() } else { Vec::new() };
            ask(groups, self.list(lists[0]).group, Request::Measure { lists: terms, fields })
        });
        let replies = try_join_all(steps).await?;

        let mut totals = Vec::new();
        for (lists, reply) in by_group.into_iter().zip(replies) {
            let group = self.list(lists[0]).group;
            let Reply::Measured { lengths, fields: more } = reply else { return Err(unexpected(group)) };
            totals.extend(more);
            if lengths.len() != lists.len() || totals.len() != fields.len() {
                return Err(unexpected(group));
            }
            lists.iter().zip(lengths).for_each(|(list, length)| self.lists[list.0 as usize].length = Some(length));
        }

        let is_empty = |list| (self.list(list).length == Some(0)).then_some(false);
        let (condition, mut score) = (self.condition.given(&is_empty), self.score.given(&is_empty));
        score.weigh(&|term| (self.length(term.list), totals[fields.partition_point(|&field| field < term.field)]));
        (self.condition, self.score) = (condition, score);
        Ok(())
    }

    /// The number of matches, if the lengths of lists tell it.
    pub fn total_from_statistics(&self) -> Option<u64> {
        let lists = self.lists_of_all_matches()?;
        lists.into_iter().try_fold(0, |total: u64, list| Some(total.saturating_add(self.list(list).length?)))
    }

    /// The lists that drive, in the order of their passes.
    pub fn drivers(&self) -> Vec<ListId> {
        let mut drivers = self.cover();
        drivers.retain(|&list| self.length(list) > 0);
        if matches!(self.score, Score::Constant(_)) {
            // The first driver has no other to check its candidates against, so it had best be the longest.
            drivers.sort_by_key(|&list| Reverse(self.length(list)));
        } else {
            // Rare terms score best, and may raise the bar above all that the common ones can offer.
            drivers.sort_by_key(|&list| self.length(list));
        }
        drivers
    }

    /// Whether no document is in two of these lists.
    pub fn are_disjoint(&self, lists: &[ListId]) -> bool {
        let set = |list: ListId| self.list(list).piece_of.unwrap_or(list);
        lists.windows(2).all(|pair| set(pair[0]) == set(pair[1]))
    }

    fn cover(&self) -> Vec<ListId> {
        self.condition.cover(&|list| self.length(list)).map(|(_, lists)| lists).unwrap_or_default()
    }

    fn driving_lists(&self) -> Vec<ListId> {
        let mut lists = Vec::new();
        self.condition.driving_lists(&mut lists);
        lists
    }

    /// Whether it is cheaper to ask for the total than to count it.
    fn is_counted_by_statistics(&self) -> bool {
        self.search.count_up_to > self.pace.first_batch.into() && self.lists_of_all_matches().is_some()
    }

    /// Lists whose postings are just the matches, each once, if nothing more than their number is wanted.
    fn lists_of_all_matches(&self) -> Option<Vec<ListId>> {
        let lists: Vec<ListId> = match &self.condition {
            Condition::AtLeast(1, options) => options.iter().map(Condition::as_list).collect::<Option<_>>()?,
            condition => vec![condition.as_list()?],
        };
        let has_no_repeats = |&list: &ListId| self.list(list).terms.len() == 1 || self.list(list).piece_of.is_some();
        (self.search.aggregations.is_empty() && self.are_disjoint(&lists) && lists.iter().all(has_no_repeats))
            .then_some(lists)
    }
}

fn check(index: &Index, search: &Search) -> Result<(), Error> {
    if search.sort.is_empty() || search.after.as_ref().is_some_and(|after| after.len() != search.sort.len()) {
        return Err(ErrorKind::IllegalArgument.because("a search needs a sort key, and search_after a value for each"));
    }
    let sorted = search.sort.iter().filter_map(|key| if let SortBy::Field(id, _) = key.by { Some(id) } else { None });
    for id in sorted.chain(search.aggregations.iter().map(|aggregation| aggregation.field)) {
        let field = field(index, id)?;
        if !field.doc_values {
            let reason = format!("[{}] has no doc_values, so it cannot be sorted or aggregated on", field.name);
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
    }
    Ok(())
}
