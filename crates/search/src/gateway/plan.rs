//! A compiled search, its statistics, and the choice of its drivers.

use super::compile::{Compiler, PlannedList, field};
use super::{Estimates, Groups, Pace, ask, unexpected};
use crate::condition::{Condition, ListId};
use crate::order;
use crate::score::Score;
use crate::step::{List, Reply, Request, Statistics};
use epochal_model::{Error, ErrorKind, GroupId, Index, Search, Seq, SortBy};
use futures::future::try_join_all;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

/// A limit on the count that most searches do not reach.
const HIGH_LIMIT: u64 = 16 << 10;

/// A guess at how many times as many documents have a word as repeat it.
const HOLDERS_TO_A_REPEATER: u64 = 32;

/// Two words take fewer steps as passes.
const FEWEST_GATHERED: usize = 3;

/// Where a pass takes its candidates from.
#[derive(Clone, Copy, PartialEq)]
pub struct Driver {
    pub list: ListId,
    /// Only the documents that have the list's word more than once.
    pub repeaters: bool,
}

pub struct Plan<'a> {
    pub pace: Pace,
    pub index: &'a Index,
    pub search: &'a Search,
    pub condition: Condition,
    pub score: Score,
    /// The versions to look among.
    pub seqs: Range<Seq>,
    /// The statistics show that there are at least so many matches.
    pub fewest_matches: u64,
    /// The drivers whose postings the gateway has [gathered](super::gather), so that they need no pass.
    pub gathered: Vec<Driver>,
    lists: Vec<PlannedList>,
    estimates: &'a Estimates,
}

impl<'a> Plan<'a> {
    pub async fn compile(
        pace: Pace,
        groups: &impl Groups,
        estimates: &'a Estimates,
        index: &'a Index,
        search: &'a Search,
    ) -> Result<Self, Error> {
        check(index, search)?;
        let scored = search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
        let mut compiler = Compiler::new(pace, estimates, index, Vec::new());
        let (mut condition, mut score) = compiler.compile(&search.query, scored)?;
        if !compiler.ranges.is_empty() {
            let mut expansions = Vec::new();
            for range in &compiler.ranges {
                expansions.push(range.expand(pace, groups, index).await?);
            }
            compiler = Compiler::new(pace, estimates, index, expansions);
            (condition, score) = compiler.compile(&search.query, scored)?;
        }
        let (lists, gathered) = (compiler.lists, Vec::new());
        Ok(Plan {
            pace,
            search,
            condition,
            score,
            seqs: 0..Seq::MAX,
            fewest_matches: 0,
            gathered,
            lists,
            index,
            estimates,
        })
    }

    pub fn list(&self, id: ListId) -> &PlannedList {
        &self.lists[id.0 as usize]
    }

    /// A list, as a step names it. Whichever step comes to it first measures it.
    pub fn list_to_send(&self, id: ListId) -> List {
        let list = self.list(id);
        List { id, terms: list.terms.clone(), scored: list.scored, measure: list.length.is_none(), narrowed_to: None }
    }

    /// The best guess at a list's length. Terms that no search has named lately tend to be rare.
    pub fn length(&self, id: ListId) -> u64 {
        let list = self.list(id);
        list.length.or(list.estimate).unwrap_or(u64::from(self.pace.first_batch) / 4)
    }

    /// Whether the order of the passes matters to the bar.
    pub fn scores_differ(&self) -> bool {
        !matches!(self.score, Score::Constant(_))
    }

    /// Whether the counting may well go on to the last match.
    pub fn counts_without_limit(&self) -> bool {
        !self.search.aggregations.is_empty() || self.search.count_up_to >= HIGH_LIMIT
    }

    /// Whether the page and the counts are better found by a search each. Scoring a match takes a probe of every
    /// optional list, and counting it takes none. Apart, the count moves fewer postings and the page can skip most.
    /// Nor can a search count while it clips, since the passes then overlap.
    pub fn is_cheaper_in_two(&self) -> bool {
        let is_large = || match &self.cover()[..] {
            &[driver] => self.length(driver) > 2 * u64::from(self.pace.full_batch),
            cover => {
                cover.iter().any(|&list| self.is_unknown(list) || self.length(list) > self.pace.first_batch.into())
            }
        };
        self.is_worth_clipping() || self.counts_without_limit() && !self.optional_scores().is_empty() && is_large()
    }

    /// Whether the page is better found by [gathering](super::gather) the short lists.
    pub fn is_worth_gathering(&self) -> bool {
        if self.search.size == 0 || !order::is_led_by_score(&self.search.sort) || !self.score.is_bounded_by_sum() {
            return false;
        }
        let (cover, mut scored) = (self.cover(), Vec::new());
        self.score.for_each_term(&mut |term| scored.push(term.list));
        scored.sort_unstable();
        cover.len() >= FEWEST_GATHERED && cover.iter().all(|list| scored.binary_search(list).is_ok())
    }

    /// Whether the page is better found by first going through the few documents that repeat a word. That
    /// tightens the bounds of words that are yet to be probed, so one word alone gains nothing.
    fn is_worth_clipping(&self) -> bool {
        let postings = || self.cover().into_iter().map(|list| self.length(list)).fold(0, u64::saturating_add);
        order::is_led_by_score(&self.search.sort)
            && self.lists.iter().filter(|list| list.scored).count() > 1
            && postings() > 3 * u64::from(self.pace.full_batch)
    }

    /// Whether a round of statistics is worth its steps. Mostly it is not: the trips measure what they come by, and a
    /// single driver that was a bad guess is declined.
    pub fn needs_statistics(&self) -> bool {
        let cover = self.cover();
        let is_guess = cover.len() > 1 && cover.iter().any(|&list| self.is_unknown(list));
        let has_choice = || cover.len() < self.driving_lists().len();
        let order_matters = || !self.are_disjoint(&cover) && self.counts_without_limit();
        is_guess && (has_choice() || order_matters()) || self.is_counted_by_statistics()
    }

    /// Measures the lists that could drive.
    pub async fn measure(&mut self, groups: &impl Groups) -> Result<(), Error> {
        self.measure_lists(groups, self.driving_lists()).await
    }

    /// Measures the split lists that cannot wait for a trip. One group knows only its own part of such a list, which
    /// is not enough to weigh its term, or to decline to drive.
    pub async fn measure_split_lists(&mut self, groups: &impl Groups) -> Result<(), Error> {
        if self.lists.iter().all(|list| list.place.whole().is_some()) {
            return Ok(());
        }
        let mut lists = self.driving_lists();
        lists.retain(|&list| self.is_unknown(list));
        self.score.for_each_term(&mut |term| lists.push(term.list));
        lists.retain(|&list| self.list(list).place.whole().is_none());
        self.measure_lists(groups, lists).await
    }

    /// Takes one step to each of the lists' groups.
    async fn measure_lists(&mut self, groups: &impl Groups, mut lists: Vec<ListId>) -> Result<(), Error> {
        lists.retain(|&list| self.list(list).length.is_none());
        let steps = self.by_group(lists).into_iter().map(|(group, lists)| {
            let request = Request::Measure { fields: self.score.fields_to_measure(&lists), lists };
            async move { Ok::<_, Error>((group, ask(groups, group, request).await?)) }
        });
        for (group, reply) in try_join_all(steps.collect::<Vec<_>>()).await? {
            let Reply::Measured(statistics) = reply else { return Err(unexpected(group)) };
            self.learn(group, statistics)?;
        }
        Ok(())
    }

    /// Each of these lists once, for each group that has some of its postings.
    pub fn by_group(&self, mut lists: Vec<ListId>) -> BTreeMap<GroupId, Vec<List>> {
        lists.sort_unstable();
        lists.dedup();
        let mut by_group = BTreeMap::<GroupId, Vec<List>>::new();
        for list in lists {
            for group in self.list(list).place.groups(self.index) {
                by_group.entry(group).or_default().push(self.list_to_send(list));
            }
        }
        by_group
    }

    /// Takes in a group's statistics, and keeps them as estimates for later searches.
    pub fn learn(&mut self, group: GroupId, mut statistics: Statistics) -> Result<(), Error> {
        for (id, counts) in &statistics.lists {
            let list = self.lists.get(id.0 as usize).filter(|list| list.terms.len() == counts.len());
            let terms = list.ok_or_else(|| unexpected(group))?.terms.iter();
            terms.zip(counts).for_each(|(term, &count)| self.estimates.set(self.index.id, group, term, count));
        }
        self.add_up_split_lists(group, &mut statistics);
        statistics.weigh(&mut self.score);
        for (id, counts) in &statistics.lists {
            self.lists[id.0 as usize].length = statistics.length(*id);

            let commonest = counts.iter().copied().max().unwrap_or(0);
            let is_this = |holds| move |list| (list == *id).then_some(holds);
            if commonest == 0 {
                (self.condition, self.score) =
                    (self.condition.given(&is_this(false)), self.score.given(&is_this(false)));
            } else if self.fewest_matches <= self.search.count_up_to
                && commonest > self.search.count_up_to
                && self.condition.given(&is_this(true)) == Condition::TRUE
            {
                self.fewest_matches = commonest;
            }
        }
        Ok(())
    }

    /// Makes one group's statistics true of whole lists. A split list is left out until all its groups have been heard.
    fn add_up_split_lists(&mut self, group: GroupId, Statistics { lists, fields }: &mut Statistics) {
        lists.retain_mut(|(id, counts)| {
            let list = &mut self.lists[id.0 as usize];
            if list.place.whole().is_some() {
                return true;
            }
            let field = list.terms[0].field_and_value().map(|(field, _)| field);
            let totals = fields.iter_mut().find(|(id, _)| Some(*id) == field).map(|(_, totals)| totals);
            list.measured.insert(group, (counts[0], totals.as_ref().map_or(0, |totals| totals.shortest)));
            counts[0] = list.measured.values().map(|&(count, _)| count).fold(0, u64::saturating_add);
            if let Some(totals) = totals {
                totals.shortest = list.measured.values().map(|&(_, shortest)| shortest).fold(totals.shortest, u8::min);
            }
            list.measured.len() == list.place.groups(self.index).len()
        });
    }

    /// The number of matches, if the lengths of lists tell it.
    pub fn total_from_statistics(&self) -> Option<u64> {
        let lists = self.lists_of_all_matches()?;
        lists.into_iter().try_fold(0, |total: u64, list| Some(total.saturating_add(self.list(list).length?)))
    }

    /// The drivers, in the order of their passes. Those that were gathered come first.
    pub fn drivers(&self, is_counting: bool) -> Vec<Driver> {
        let cover = self.ordered_cover();
        let mut drivers: Vec<Driver> = cover.iter().map(|&list| Driver { list, repeaters: false }).collect();
        if !is_counting && self.is_worth_clipping() {
            let longest = cover.last().map_or(0, |&list| self.length(list));
            self.score.for_each_term(&mut |term| {
                let driver = Driver { list: term.list, repeaters: true };
                let is_long = self.length(term.list) > u64::from(self.pace.first_batch) / 2;
                drivers.extend(Some(driver).filter(|_| term.is_text && is_long && self.postings(driver) < longest));
            });
            drivers.sort_by_key(|&driver| self.postings(driver));
        }
        let is_gathered = |driver| self.gathered.contains(&driver);
        drivers.retain(|&driver| !is_gathered(driver) && !is_gathered(Driver { repeaters: false, ..driver }));
        drivers.splice(..0, self.gathered.iter().copied());
        drivers
    }

    /// About how many postings a driver has.
    pub fn postings(&self, driver: Driver) -> u64 {
        self.length(driver.list) / if driver.repeaters { HOLDERS_TO_A_REPEATER } else { 1 }
    }

    fn ordered_cover(&self) -> Vec<ListId> {
        let mut drivers = self.cover();
        drivers.sort_by_key(|&list| self.length(list));
        // If scores differ, rare terms score best, and may raise the bar above all that the common ones can offer.
        if !self.scores_differ() {
            // Lists that can be remembered cost later passes no probes. Of the others the longest goes first, since
            // it is checked against none of them, and since it may well end the counting.
            let mut room = if self.counts_without_limit() { self.pace.remembered as u64 } else { 0 };
            let fits = |&&list: &&ListId| room.checked_sub(self.length(list)).map(|left| room = left).is_some();
            let remembered = drivers.iter().take_while(fits).count();
            drivers[remembered..].sort_by_key(|&list| Reverse(self.length(list)));
        }
        drivers
    }

    /// The lists among which the group of the only driver is to choose, having measured them: all that are required
    /// there. With them comes the length above which it is better to start from another group.
    pub fn rivals(&self, driver: ListId) -> (Vec<ListId>, Option<u64>) {
        let Some(home) = self.list(driver).place.whole() else { return (vec![driver], None) };
        let is_rival = |&list: &ListId| self.list(list).place.whole() == Some(home) && self.list(list).length.is_none();
        let rivals: Vec<ListId> =
            self.condition.clauses().iter().filter_map(Condition::as_list).filter(is_rival).collect();
        if !rivals.contains(&driver) {
            return (vec![driver], None);
        }
        let cost = self.cost_of_driving();
        let elsewhere = self.condition.cover(&|list| if rivals.contains(&list) { u64::MAX } else { cost(list) });
        let longest = elsewhere.map(|(cost, _)| cost.saturating_add(self.pace.first_batch.into()));
        (rivals, longest.filter(|&longest| longest < u64::MAX))
    }

    /// The shortest of the required lists that are whole in the driver's group, if the driver is one of them.
    pub fn shortest_rival(&self, driver: ListId) -> ListId {
        let is_rival = |&list: &ListId| {
            let list = self.list(list);
            list.length.is_some() && list.place.whole().is_some() && list.place == self.list(driver).place
        };
        let rivals = || self.condition.clauses().iter().filter_map(Condition::as_list).filter(is_rival);
        let shortest = rivals().min_by_key(|&list| self.length(list));
        shortest.filter(|_| rivals().any(|list| list == driver)).unwrap_or(driver)
    }

    /// Whether no document is in two of these lists.
    pub fn are_disjoint(&self, lists: &[ListId]) -> bool {
        let set = |list: ListId| self.list(list).piece_of.unwrap_or(list);
        lists.windows(2).all(|pair| set(pair[0]) == set(pair[1]))
    }

    /// The lists that add to the score, and that a match need not be in.
    fn optional_scores(&self) -> Vec<ListId> {
        let mut lists = Vec::new();
        self.score.probed_lists(&mut lists);
        lists.retain(|&list| !self.condition.clauses().contains(&Condition::In(list)));
        lists
    }

    fn is_unknown(&self, id: ListId) -> bool {
        self.list(id).length.or(self.list(id).estimate).is_none()
    }

    pub fn cover(&self) -> Vec<ListId> {
        self.condition.cover(&self.cost_of_driving()).map(|(_, lists)| lists).unwrap_or_default()
    }

    /// In postings. A list that a column could stand in for costs a step more, unless its group is visited anyway.
    fn cost_of_driving(&self) -> impl Fn(ListId) -> u64 {
        let mut probed = Vec::new();
        self.condition.probed_lists(&mut probed);
        self.score.probed_lists(&mut probed);
        let mut optional = if order::is_led_by_score(&self.search.sort) { self.optional_scores() } else { Vec::new() };
        optional.sort_unstable();
        move |id| {
            // Any other driver's candidates would be looked for in all of these, whereas they skip most of a long list.
            if optional.binary_search(&id).is_ok() {
                return self.length(id).min(2 * u64::from(self.pace.full_batch)) / optional.len() as u64;
            }
            let list = self.list(id);
            let is_detour = list.keywords.is_some() && probed.iter().all(|&other| self.list(other).place != list.place);
            self.length(id).saturating_add(if is_detour { u64::from(self.pace.first_batch) / 2 } else { 0 })
        }
    }

    pub fn driving_lists(&self) -> Vec<ListId> {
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
    for id in sorted.chain(search.aggregations.iter().map(|aggregation| aggregation.field())) {
        let field = field(index, id)?;
        if !field.doc_values {
            let reason = format!("[{}] has no doc_values, so it cannot be sorted or aggregated on", field.name);
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
    }
    Ok(())
}
