//! What is left of a search once a driver is chosen. It is worked out anew for each trip, from all that is known.
//!
//! A document that is in several drivers' lists belongs to the first of their passes. A later pass deals with it in
//! the cheapest way that is right:
//!
//! 1. Not at all, if the lists are disjoint or the counting is over. The pass takes it to be in no earlier list, which
//!    can only lower its score, and the page keeps the better of two hits for one document.
//! 2. By skipping the earlier pass's matches, if they were few enough to remember.
//! 3. By a column that tells who is in the earlier list.
//! 4. By probing the earlier list.

use super::plan::Plan;
use super::route::Route;
use super::tally::Tally;
use crate::condition::{Condition, ListId, Predicate};
use crate::order::{self, Bar};
use crate::packing::PackedSeqs;
use crate::score::{Bm25, Score};
use epochal_model::{Error, FieldId, Search, Seq, SortBy};
use std::collections::BTreeMap;

/// How a trip of some pass is to go.
pub struct Course<'a> {
    pub route: Route,
    /// These three are as in [`Drive`](crate::step::Drive), but `skip` is for the whole pass.
    pub rivals: usize,
    pub longest: Option<u64>,
    pub skip: &'a [Seq],
}

/// A search's passes. They are known by their numbers, and begin in that order.
pub struct Passes {
    drivers: Vec<ListId>,
    are_disjoint: bool,
    /// For each pass that has begun, whether all of its matches are in `remembered`.
    begun: Vec<bool>,
    remembered: Vec<Seq>,
    /// The matches of the latest pass, for as long as all of them are known and there is room.
    latest: Option<Vec<Seq>>,
}

impl Passes {
    pub fn new(plan: &Plan) -> Passes {
        let drivers = plan.drivers();
        let are_disjoint = plan.are_disjoint(&drivers);
        Passes { drivers, are_disjoint, begun: Vec::new(), remembered: Vec::new(), latest: None }
    }

    pub fn driver(&self, pass: usize) -> ListId {
        self.drivers[pass]
    }

    /// Begins the next pass, if it should begin now. `idle` says that all earlier ones have ended.
    pub fn begin(&mut self, plan: &Plan, tally: &Tally, idle: bool) -> Option<usize> {
        let pass = self.begun.len();
        // The best scores are mostly found by the first pass, and they may spare the others.
        let awaits_bar = !matches!(plan.score, Score::Constant(_)) && (pass == 1 || tally.bar().is_none());
        if pass == self.drivers.len() || !idle && !self.are_disjoint && (tally.is_counting() || awaits_bar) {
            return None;
        }
        if let Some(matches) = self.latest.take().filter(|_| idle) {
            self.remembered.extend(matches);
            self.remembered.sort();
            self.begun[pass - 1] = true;
        }
        self.begun.push(false);
        self.latest = (pass + 1 < self.drivers.len() && !self.are_disjoint && tally.is_counting()).then(Vec::new);
        Some(pass)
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

    /// `None` if the pass can add nothing more.
    pub fn course(&self, plan: &Plan, tally: &Tally, pass: usize) -> Option<Course<'_>> {
        let driver = self.drivers[pass];
        if plan.list(driver).length == Some(0) {
            return None;
        }
        let (rivals, longest) = if self.drivers.len() == 1 { plan.rivals(driver) } else { (vec![driver], None) };
        let is_driver = |list| (rivals == [list]).then_some(true);
        let (mut condition, mut score) = (plan.condition.given(&is_driver), plan.score.given(&is_driver));

        let mut skip = &[][..];
        if pass > 0 && !self.are_disjoint {
            let mut earlier = self.drivers[..pass].to_vec();
            earlier.sort_unstable();
            // This is untrue of some candidates, but being in fewer of the lists that drive cannot make one match.
            let is_absent = |list| earlier.binary_search(&list).is_ok().then_some(false);
            let full_score = std::mem::replace(&mut score, Score::ZERO);
            (condition, score) = (condition.given(&is_absent), full_score.given(&is_absent));
            if tally.is_counting() || score != full_score && !forgives_low_scores(plan.search) {
                let forgotten = self.drivers[..pass].iter().zip(&self.begun).filter(|&(_, &remembered)| !remembered);
                condition = Condition::all([condition, in_any(plan, forgotten.map(|(&list, _)| list)).negated()]);
                skip = &self.remembered;
            }
        }
        if !tally.is_counting() {
            condition = Condition::all([condition, needed_for_page(plan, tally, &score, &rivals)]);
        }
        (condition != Condition::FALSE).then(|| Course {
            route: Route::new(plan, &rivals, condition, score),
            rivals: rivals.len(),
            longest,
            skip,
        })
    }
}

/// Whether a hit that is scored too low can only come later for it, so that the right one displaces it.
fn forgives_low_scores(search: &Search) -> bool {
    search.after.is_none() && search.sort.iter().all(|key| key.by != SortBy::Score || key.descending)
}

/// Being in each list without which no score clears the bar. Such a list weeds out candidates, and can end the trip.
fn needed_for_page(plan: &Plan, tally: &Tally, score: &Score, rivals: &[ListId]) -> Condition {
    let sort = &plan.search.sort;
    let Some(bar) = tally.bar().filter(|_| order::is_led_by_score(sort)) else { return Condition::TRUE };
    let is_hopeless_without = |absent: Option<ListId>| {
        let best = score.bound(&|term: &Bm25| if Some(term.list) == absent { 0.0 } else { term.best_share() });
        !Bar::of(sort, bar).admits(order::number_merit(&sort[0], Some(order::score_number(best))), Seq::MAX)
    };
    if is_hopeless_without(None) {
        return Condition::FALSE;
    }
    let mut needed = Vec::new();
    score.for_each_term(&mut |&Bm25 { list, .. }| {
        let is_required = rivals.contains(&list) || plan.condition.clauses().contains(&Condition::In(list));
        if !is_required && is_hopeless_without(Some(list)) {
            needed.push(Condition::In(list));
        }
    });
    Condition::all(needed)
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
