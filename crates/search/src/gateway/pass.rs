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
//!
//! Most documents have a word once, and then it is worth about half of the most that it could be. So a search with
//! many postings to score makes short passes over the documents that repeat each word, after which the word is
//! *clipped*: its bound is that of one occurrence. That tends to leave the long lists no hope.

use super::plan::{Driver, Plan};
use super::route::Route;
use super::tally::Tally;
use crate::condition::{Condition, ListId, Predicate};
use crate::order::{self, Bar};
use crate::packing::PackedSeqs;
use crate::score::{Bm25, Score};
use epochal_model::{Error, FieldId, GroupId, Search, Seq, SortBy, Term};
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
    drivers: Vec<Driver>,
    are_disjoint: bool,
    /// For each pass that has begun, whether all of its matches are in `remembered`.
    begun: Vec<bool>,
    remembered: Vec<Seq>,
    /// The matches of the latest pass, for as long as all of them are known and there is room.
    latest: Option<Vec<Seq>>,
}

impl Passes {
    pub fn new(plan: &Plan, tally: &Tally) -> Passes {
        let drivers = plan.drivers(tally.is_counting());
        let lists: Vec<ListId> = drivers.iter().map(|driver| driver.list).collect();
        let are_disjoint = plan.are_disjoint(&lists) && !drivers.iter().any(|driver| driver.repeaters);
        Passes { drivers, are_disjoint, begun: vec![false; plan.gathered.len()], remembered: Vec::new(), latest: None }
    }

    pub fn driver(&self, pass: usize) -> Driver {
        self.drivers[pass]
    }

    /// Lets the only pass go on with the list that its group chose, now that the rivals have been measured.
    pub fn follow_choice(&mut self, plan: &Plan) {
        if let [Driver { list, repeaters: false }] = &mut self.drivers[..] {
            *list = plan.shortest_rival(*list);
        }
    }

    /// Begins the next pass, if it should begin now. `idle` says that all earlier ones have ended.
    pub fn begin(&mut self, plan: &Plan, tally: &Tally, idle: bool) -> Option<usize> {
        let pass = self.begun.len();
        if plan.scores_differ() {
            // The trips so far have measured lists whose lengths were guesses.
            self.drivers[pass..].sort_by_key(|&driver| plan.postings(driver));
        }
        self.drivers.get(pass)?;
        // A higher bar may spare a pass altogether. Waiting for one is worth it only at first.
        let awaits_bar = plan.scores_differ() && (pass == 1 || tally.bar().is_none());
        if !idle && !self.are_disjoint && (tally.is_counting() || awaits_bar) {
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

    /// The length above which one of several drivers is declined. A common word that went first by mistake would be
    /// scored in full.
    fn longest(&self, plan: &Plan, pass: usize) -> Option<u64> {
        let [first, second, ..] = self.drivers[..] else { return None };
        let is_guess =
            !first.repeaters && plan.list(first.list).length.is_none() && plan.list(first.list).place.whole().is_some();
        (pass == 0 && is_guess && !self.are_disjoint && plan.scores_differ())
            .then(|| plan.postings(second).saturating_add(plan.pace.first_batch.into()))
    }

    /// For a trip that starts at this one of the driver's groups. `None` if the pass can add nothing more.
    pub fn course(&self, plan: &Plan, tally: &Tally, pass: usize, home: GroupId) -> Option<Course<'_>> {
        let (Driver { list: driver, repeaters }, earlier) = (self.drivers[pass], &self.drivers[..pass]);
        if plan.list(driver).length == Some(0) {
            return None;
        }
        let (rivals, longest) =
            if self.drivers.len() == 1 { plan.rivals(driver) } else { (vec![driver], self.longest(plan, pass)) };
        let is_driver = |list| (rivals == [list]).then_some(true);
        let (mut condition, mut score) = (plan.condition.given(&is_driver), plan.score.given(&is_driver));

        let mut skip = &[][..];
        if pass > 0 && !self.are_disjoint {
            let mut passed: Vec<_> = earlier.iter().map(|driver| (driver.list, driver.repeaters)).collect();
            passed.sort_unstable();
            // This is untrue of some candidates, but being in fewer of the lists that drive cannot make one match.
            let is_absent = |list| passed.binary_search(&(list, false)).is_ok().then_some(false);
            let full_score = std::mem::replace(&mut score, Score::ZERO);
            (condition, score) = (condition.given(&is_absent), full_score.given(&is_absent));
            if tally.is_counting() || score != full_score && !forgives_low_scores(plan.search) {
                let forgotten =
                    earlier.iter().zip(&self.begun).filter(|&(driver, &remembered)| !remembered && !driver.repeaters);
                condition =
                    Condition::all([condition, in_any(plan, forgotten.map(|(driver, _)| driver.list)).negated()]);
                skip = &self.remembered;
            }
            score.clip(&|list| passed.binary_search(&(list, true)).is_ok());
        }
        if !tally.is_counting() {
            condition = Condition::all([condition, needed_for_page(plan, tally, &score, &rivals)]);
        }
        if condition == Condition::FALSE {
            return None;
        }
        let mut route = Route::new(plan, home, &rivals, condition, score);
        if repeaters {
            let list = &mut route.stops[0].1[0];
            list.narrowed_to = Some(Term::repeated(list.terms[0].as_bytes()));
        }
        Some(Course { route, rivals: rivals.len(), longest, skip })
    }
}

/// Whether a hit that is scored too low can only come later for it, so that the right one displaces it.
pub fn forgives_low_scores(search: &Search) -> bool {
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
    let mut optional = Vec::new();
    score.for_each_term(&mut |term| {
        let is_required = rivals.contains(&term.list) || plan.condition.clauses().contains(&Condition::In(term.list));
        optional.extend((!is_required).then(|| (term.best_share(), term.list)));
    });
    // Once one can be spared, so can all that are worth less.
    optional.sort_by(|a, b| b.0.total_cmp(&a.0));
    let needed = optional.into_iter().map(|(_, list)| list).take_while(|&list| is_hopeless_without(Some(list)));
    Condition::all(needed.map(Condition::In))
}

/// Being in any of the lists, as told by a column wherever one can.
fn in_any(plan: &Plan, lists: impl Iterator<Item = ListId>) -> Condition {
    let mut by_field: BTreeMap<FieldId, Vec<String>> = BTreeMap::new();
    let mut options = Vec::new();
    for list in lists {
        match &plan.list(list).keywords {
            Some((field, keywords)) => by_field.entry(*field).or_default().extend_from_slice(keywords),
            None => {
                options.push(plan.list(list).mark.map_or(Condition::In(list), |it| Condition::marked(it, Vec::new())))
            }
        }
    }
    for (field, mut keywords) in by_field {
        keywords.sort_unstable();
        options.push(Condition::column(field.column(), Predicate::Keywords(keywords), Vec::new()));
    }
    Condition::at_least(1, options)
}
