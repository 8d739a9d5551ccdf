//! Spares a scored search the round trip for its statistics.
//!
//! A score needs the exact document frequency of each word, which only the word's own group has. But the one that the gateway recalls
//! is nearly right. So the first passes go by that, while the other groups are asked beside them.
//!
//! ```text
//!  group of "table"              gateway                   group of "oak"
//!         |<----- how many? --------|---- pass, "table" is in about 81,000 ---->|
//!         |------- 81,044 --------->|<-- the page, and all within 0.5% of it ---|
//!                          scores each hit anew, by its facts
//! ```
//!
//! If no weight is off by more than the slack, against any other, then no match that a pass has left out can overtake those of its
//! page. Nor can any if the page is not full. Otherwise the passes are run again, by which time the weights are known.

use super::compile::Compiled;
use super::plan::is_exhaustive;
use super::{Groups, Searcher};
use crate::condition::ListId;
use crate::facts::Layout;
use crate::order;
use crate::score::{FieldStatistics, Score};
use crate::step::{ListStatistics, Pass, PassResults, Presumption, unexpected};
use crate::tuning::presumed::{MAX_DEPTH, MAX_SLACK, SLACK_AT_ONE};
use epochal_compat::ClusterVersion;
use epochal_model::{Error, FieldId, GroupId, Search, Value};
use foldhash::HashMap;
use std::collections::{BTreeMap, BTreeSet};

/// What the gateway takes for granted, until the first passes are back.
pub struct Presumed {
    pub presumption: Presumption,
    /// How many documents have the fullest of the scored fields, if there are several drivers.
    pub documents: u64,
}

/// What has been found out about a search's words, by their lists and groups.
#[derive(Default)]
pub struct Measurements {
    lists: BTreeMap<(ListId, GroupId), ListStatistics>,
    totals: Vec<(FieldId, FieldStatistics)>,
}

impl Measurements {
    pub fn add(&mut self, lists: &[ListStatistics], totals: &[(FieldId, FieldStatistics)]) {
        self.lists.extend(lists.iter().map(|it| ((it.list, it.group), it.clone())));
        self.totals.extend(totals);
    }
}

impl Compiled {
    /// The lists of the score whose lengths at this epoch are not known.
    fn unmeasured(&self) -> BTreeSet<ListId> {
        let mut lists = BTreeSet::new();
        self.score.for_each_term(&mut |term| lists.extend((!self.list(term.list).is_measured).then_some(term.list)));
        lists
    }

    /// Whether one pass will do, in the group that has all of the score's lists.
    pub(super) fn is_weighed_on_the_spot(&self, drivers: &[ListId]) -> bool {
        let mut is_so = true;
        self.score.for_each_term(&mut |term| is_so &= term.mean_length.is_some() || self.is_beside(term.list, drivers));
        is_so
    }

    /// A lone pass that has to probe for its words in any case gets their statistics with the answers.
    fn gains_by_presuming(&self, search: &Search, drivers: &[ListId]) -> bool {
        let &[driver] = drivers else { return true };
        let (driver, mut may_cover) = (self.list(driver), true);
        self.score.for_each_term(&mut |term| may_cover &= !term.is_text || driver.signed_text == Some(term.field));
        may_cover || driver.place.whole().is_none() || is_exhaustive(search)
    }

    fn is_beside(&self, list: ListId, drivers: &[ListId]) -> bool {
        let group = self.list(list).place.whole();
        matches!(drivers, &[driver] if group.is_some() && group == self.list(driver).place.whole())
    }

    /// What no pass among some will measure, by group.
    pub(super) fn left_to_measure(&self, passes: &[(GroupId, Pass)]) -> Vec<(GroupId, ListId)> {
        let is_told = |group: GroupId, id: ListId| {
            let is_whole = self.list(id).place.whole().is_some();
            let tells =
                |pass: &Pass| pass.driver == id || is_whole && pass.lists.iter().any(|it| it.id == id && it.measure);
            passes.iter().any(|(at, pass)| *at == group && tells(pass))
        };
        let shares = |id: ListId| self.list(id).place.groups().into_iter().map(move |group| (group, id));
        self.unmeasured().into_iter().flat_map(shares).filter(|&(group, id)| !is_told(group, id)).collect()
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// `None` if the passes need no weights from other groups, or must have the true ones.
    pub(super) fn presume(&self, query: &Compiled, search: &Search, drivers: &[ListId]) -> Option<Presumed> {
        // Each part of a search decides whether it may be done, so a new one does not compile until it has been weighed here.
        let Search { query: _, sort, after, from, size, count_up_to: _, aggregations: _ } = search;
        let is_page = query.is_scored && after.is_none() && from.saturating_add(*size) <= MAX_DEPTH;
        let is_right = is_page
            && order::is_led_by_score(sort)
            && order::ties_go_by_seq(sort)
            && sort.len() <= 2
            && self.groups.cluster_version() >= ClusterVersion::V10
            && !query.is_weighed_on_the_spot(drivers)
            && Layout::suits(&query.score)
            && drivers.iter().all(|&driver| query.list(driver).terms.len() == 1);
        (is_right && query.gains_by_presuming(search, drivers)).then_some(())?;
        let (mut holders, mut unknown, mut is_any_weighed, mut documents) = (Vec::new(), 0, false, Some(0));
        query.score.for_each_term(&mut |term| {
            is_any_weighed |= term.mean_length.is_some();
            if !query.is_beside(term.list, drivers) {
                // A word that no gateway has met is most likely rare. Of several, nobody could tell which to drive first.
                let estimate = query.list(term.list).estimate;
                unknown += usize::from(estimate.is_none());
                holders.push((term.list, estimate.unwrap_or(1)));
            }
            if drivers.len() > 1 {
                documents = documents.zip(self.estimates.documents(self.index.id, term.field)).map(|(a, b)| a.max(b));
            }
        });
        // The terms of a field share their norms, so all must be weighed by the same totals.
        (!is_any_weighed && unknown <= 1).then_some(())?;
        let rarest = holders.iter().map(|&(_, holders)| holders).min()?;
        let slack = self.groups.slack().max((SLACK_AT_ONE / (rarest.max(1) as f64).sqrt()).min(MAX_SLACK));
        Some(Presumed { presumption: Presumption { holders, slack }, documents: documents? })
    }

    /// The query with its true weights, as far as they have been found out.
    pub(super) fn weighed_by(&self, query: &Compiled, measured: &Measurements) -> Result<Compiled, Error> {
        let share = |id: ListId, group| measured.lists.get(&(id, group)).cloned();
        let shares = |id: ListId| query.list(id).place.groups().into_iter().map(|group| share(id, group)).collect();
        let lists = (0..query.lists.len() as u32).map(ListId).filter_map::<Vec<_>, _>(shares);
        let mut weighed = query.clone();
        self.learn(&mut weighed, &Vec::from_iter(lists.flatten()), &measured.totals)?;
        Ok(weighed)
    }
}

impl Presumed {
    /// The score with the presumed weights, which is good for choosing stages and nothing else.
    pub(super) fn likely(&self, score: &Score) -> Score {
        let mut score = score.clone();
        let totals = FieldStatistics { documents: self.documents, length: self.documents };
        score.weigh(&|term| Some((self.holders(term.list)?.min(totals.documents), totals)));
        score
    }

    fn holders(&self, list: ListId) -> Option<u64> {
        self.presumption.holders.iter().find(|(id, _)| *id == list).map(|&(_, holders)| holders)
    }

    /// Whether it was near enough to the truth for the pass with this score, in this group.
    pub(super) fn holds(&self, (group, score): (GroupId, &Score), weighed: &Compiled, measured: &Measurements) -> bool {
        // A constant is never off, and a group takes the true length of any list that it has.
        let (mut lowest, mut highest) = (1.0f64, 1.0f64);
        score.for_each_term(&mut |term| {
            let presumed = self.holders(term.list).filter(|_| weighed.list(term.list).place.whole() != Some(group));
            if let Some((presumed, (holders, totals))) = presumed.zip(measured.of(weighed, term.list, term.field)) {
                let both = [holders, presumed.min(totals.documents)];
                let [rarity, presumed] = both.map(|it| totals.weight(it, term.similarity.0).rarity);
                let ratio = if rarity == presumed { 1.0 } else { f64::from(rarity) / f64::from(presumed) };
                (lowest, highest) = (lowest.min(ratio), highest.max(ratio));
            }
        });
        highest * (1.0 - self.presumption.slack) <= lowest
    }
}

impl Measurements {
    /// Whether they have all the statistics of a score.
    pub(super) fn suffice(&self, weighed: &Compiled, score: &Score) -> bool {
        let mut suffice = true;
        score.for_each_term(&mut |term| suffice &= self.of(weighed, term.list, term.field).is_some());
        suffice
    }

    fn of(&self, weighed: &Compiled, list: ListId, field: FieldId) -> Option<(u64, FieldStatistics)> {
        let list = weighed.list(list);
        Some((list.estimate.filter(|_| list.is_measured)?, self.totals.iter().find(|(id, _)| *id == field)?.1))
    }

    /// Gives the hits of a pass with this score the values that they would have had with the true weights.
    pub(super) fn rescore(
        &self,
        weighed: &Compiled,
        (group, mut score): (GroupId, Score),
        results: &mut PassResults,
    ) -> Result<(), Error> {
        let (layout, classes) = (Layout::of(&score), &results.facts.0.of_hits);
        score.weigh(&|term| self.of(weighed, term.list, term.field));
        let mut scores = HashMap::default();
        (classes.len() == results.hits.len()).then_some(()).ok_or_else(|| unexpected(group))?;
        for (hit, &(low, high)) in results.hits.iter_mut().zip(classes) {
            let class = u128::from(high) << 64 | u128::from(low);
            let score = *scores.entry(class).or_insert_with(|| layout.score(&score, class));
            *hit.sort.first_mut().ok_or_else(|| unexpected(group))? = Some(Value::Number(order::score_number(score)));
            results.max_score = Some(results.max_score.map_or(score as f32, |best| best.max(score as f32)));
        }
        Ok(())
    }
}
