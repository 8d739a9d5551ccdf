//! What is left of a search once a driver is chosen, and the route that its candidates take.
//!
//! A document that is in several drivers' lists belongs to the first of their passes. A later pass keeps it out in
//! the cheapest way that is right:
//!
//! 1. Not at all, if the lists are disjoint, or if counting is over and the pass has no other need of the earlier
//!    lists. The page drops a hit that it gets twice.
//! 2. By skipping the earlier pass's matches, if they were few enough to remember.
//! 3. By a column that tells who is in the earlier list.
//! 4. By probing the earlier list.

use super::plan::Plan;
use super::tally::Tally;
use crate::condition::{Condition, ListId, Predicate};
use crate::order::{self, Bar};
use crate::packing::PackedSeqs;
use crate::score::{Bm25, Score};
use crate::step::{List, Task};
use epochal_model::{Error, FieldId, GroupId, Seq};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Lists and columns up to this many are what [`Pace`](super::Pace)'s batch sizes allow for.
const USUAL_TESTS: usize = 8;

pub struct Pass {
    pub task: Arc<Task>,
    /// The groups to visit, each with the lists to consult there. The first drives and the last harvests.
    pub route: Vec<(GroupId, Arc<[List]>)>,
    /// These three are as in [`Drive`](crate::step::Drive).
    pub rivals: usize,
    pub longest: Option<u64>,
    pub skip: PackedSeqs,
    /// How many times the usual work each candidate takes.
    pub effort: u32,
}

impl Pass {
    /// A pass within the group of the `rivals`, which are all required.
    pub fn local(plan: &Plan, rivals: Vec<ListId>, longest: Option<u64>) -> Pass {
        Pass { longest, ..Pass::new(plan, &rivals, plan.condition.clone(), plan.score.clone()) }
    }

    fn new(plan: &Plan, rivals: &[ListId], condition: Condition, score: Score) -> Pass {
        let home = plan.list(rivals[0]).group;
        let mut probed = lists_to_probe(&condition, &score);

        // In a group that is visited anyway, a keyword's postings are cheaper to consult than its column.
        let mut visited: Vec<GroupId> = probed.iter().map(|&list| plan.list(list).group).chain([home]).collect();
        visited.sort_unstable();
        let condition = Condition::all(condition.clauses().iter().map(|clause| match clause.as_list() {
            Some(list) if visited.binary_search(&plan.list(list).group).is_ok() => Condition::In(list),
            _ => clause.clone(),
        }));
        let required: Vec<ListId> = (condition.clauses().iter())
            .filter_map(|clause| if let Condition::In(list) = clause { Some(*list) } else { None })
            .collect();
        probed.extend(&required);
        probed.retain(|list| !rivals.contains(list));
        // Short required lists remove the most candidates, so they go first.
        probed.sort_by_cached_key(|&list| (!required.contains(&list), plan.length(list), list));
        probed.dedup();

        let terms: usize = probed.iter().map(|&list| plan.list(list).terms.len()).sum();
        let effort = terms.max(condition.size()).div_ceil(USUAL_TESTS).clamp(1, 32) as u32;
        let search = plan.search;
        let task = Task {
            condition,
            score,
            sort: search.sort.clone(),
            after: search.after.clone(),
            depth: Tally::depth(search),
            aggregations: search.aggregations.iter().map(|aggregation| aggregation.field.column()).collect(),
        };
        let route = route(plan, rivals.iter().chain(&probed).copied(), &required);
        Pass { task: Arc::new(task), route, rivals: rivals.len(), longest: None, skip: PackedSeqs::default(), effort }
    }
}

fn lists_to_probe(condition: &Condition, score: &Score) -> Vec<ListId> {
    let mut lists = Vec::new();
    condition.probed_lists(&mut lists);
    score.probed_lists(&mut lists);
    lists
}

/// Visits the lists' groups in order, but ends at one that is sure to have the row of every match: the last that has
/// a required list, or failing that the driver's.
fn route(plan: &Plan, lists: impl Iterator<Item = ListId>, required: &[ListId]) -> Vec<(GroupId, Arc<[List]>)> {
    let mut stops: Vec<(GroupId, Vec<List>)> = Vec::new();
    for id in lists {
        let planned = plan.list(id);
        let list = List { id, terms: planned.terms.clone(), scored: planned.scored };
        match stops.iter_mut().find(|(group, _)| *group == planned.group) {
            Some((_, lists)) => lists.push(list),
            None => stops.push((planned.group, vec![list])),
        }
    }
    if stops.len() > 1 {
        let last = match stops.iter().rposition(|(_, lists)| required.contains(&lists[0].id)) {
            Some(sure) if sure > 0 => stops.remove(sure),
            _ => (stops[0].0, Vec::new()),
        };
        stops.push(last);
    }
    stops.into_iter().map(|(group, lists)| (group, lists.into())).collect()
}

/// Makes a search's passes one after another, since each depends on how the earlier ones went.
pub struct Passes {
    /// A pass that was made beforehand.
    ready: Option<Pass>,
    drivers: Vec<ListId>,
    /// For each pass that has begun, whether all of its matches are in `remembered`.
    begun: Vec<bool>,
    remembered: Vec<Seq>,
    /// The matches of the latest pass, for as long as all of them are known and there is room.
    latest: Option<Vec<Seq>>,
}

impl Passes {
    pub fn new(drivers: Vec<ListId>) -> Passes {
        Passes { ready: None, drivers, begun: Vec::new(), remembered: Vec::new(), latest: None }
    }

    pub fn only(pass: Pass) -> Passes {
        Passes { ready: Some(pass), ..Passes::new(Vec::new()) }
    }

    /// The next pass that is worth making, if it should begin now. `idle` says that all earlier ones have ended.
    pub fn next(&mut self, plan: &Plan, tally: &Tally, idle: bool) -> Option<Pass> {
        if self.ready.is_some() {
            return self.ready.take();
        }
        let disjoint = plan.are_disjoint(&self.drivers);
        let gains_by_waiting = tally.is_counting() || !matches!(plan.score, Score::Constant(_));
        if !idle && !disjoint && gains_by_waiting {
            return None;
        }
        if let Some(matches) = self.latest.take().filter(|_| idle) {
            self.remembered.extend(matches);
            self.remembered.sort();
            self.begun.pop();
            self.begun.push(true);
        }
        while let Some(&driver) = self.drivers.get(self.begun.len()) {
            let pass = self.pass(plan, tally, driver, disjoint);
            self.begun.push(false);
            if pass.is_some() {
                let has_successor = self.begun.len() < self.drivers.len();
                self.latest = (has_successor && !disjoint && tally.is_counting()).then(Vec::new);
                return pass;
            }
        }
        None
    }

    /// How many more matches of the latest pass there is room for.
    pub fn room(&self, plan: &Plan) -> usize {
        let room = |latest: &Vec<Seq>| plan.pace.remembered.saturating_sub(self.remembered.len() + latest.len());
        self.latest.as_ref().map_or(0, room)
    }

    /// Takes note of a trip's matches, or that it did not name them.
    pub fn remember(&mut self, matches: Option<&PackedSeqs>) -> Result<(), Error> {
        match (&mut self.latest, matches) {
            (Some(latest), Some(matches)) => latest.extend(matches.unpack()?),
            _ => self.latest = None,
        }
        Ok(())
    }

    /// `None` if the pass can add nothing.
    fn pass(&self, plan: &Plan, tally: &Tally, driver: ListId, disjoint: bool) -> Option<Pass> {
        let is_driver = |list| (list == driver).then_some(true);
        let (mut condition, mut score) = (plan.condition.given(&is_driver), plan.score.given(&is_driver));
        let mut earlier = self.drivers[..self.begun.len()].to_vec();
        earlier.sort_unstable();
        let is_earlier = |list: ListId| earlier.binary_search(&list).is_ok();

        let mut skip = PackedSeqs::default();
        let are_probed_anyway = || lists_to_probe(&condition, &score).into_iter().any(is_earlier);
        if !earlier.is_empty() && !disjoint && (tally.is_counting() || are_probed_anyway()) {
            // This is untrue of candidates that a remembered pass rejected, but being in fewer of the lists that
            // drive cannot make them match now.
            let is_absent = |list| is_earlier(list).then_some(false);
            let forgotten = self.drivers.iter().zip(&self.begun).filter(|&(_, &remembered)| !remembered);
            let in_forgotten = in_any(plan, forgotten.map(|(&list, _)| list));
            condition = Condition::all([condition.given(&is_absent), in_forgotten.negated()]);
            score = score.given(&is_absent);
            skip = PackedSeqs::new(&self.remembered);
        }

        let sort = &plan.search.sort;
        let best = order::number_merit(&sort[0], Some(order::score_number(score.bound(&Bm25::best_share))));
        let bar = tally.bar().filter(|_| !tally.is_counting() && order::is_led_by_score(sort));
        let is_hopeless = bar.is_some_and(|bar| !Bar::of(sort, bar).admits(best, Seq::MAX));
        (condition != Condition::FALSE && !is_hopeless)
            .then(|| Pass { skip, ..Pass::new(plan, &[driver], condition, score) })
    }
}

/// Being in any of the lists, as told by a column wherever one can.
fn in_any(plan: &Plan, lists: impl Iterator<Item = ListId>) -> Condition {
    let mut by_field: BTreeMap<FieldId, Vec<String>> = BTreeMap::new();
    let mut options = Vec::new();
    for list in lists {
        match &plan.list(list).keywords {
            Some((field, keywords)) => by_field.entry(*field).or_default().extend_from_slice(keywords),
            None => options.push(Condition::In(list)),
        }
    }
    for (field, mut keywords) in by_field {
        keywords.sort_unstable();
        options.push(Condition::column(field.column(), Predicate::Keywords(keywords), Vec::new()));
    }
    Condition::at_least(1, options)
}
