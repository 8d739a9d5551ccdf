//! Document frequencies: when they are worth a round of their own, and what follows from them.

use super::compile::{Compiled, CompiledList};
use super::plan::is_exhaustive;
use super::presumed::Presumed;
use super::{Groups, Searcher};
use crate::condition::{Condition, ListId};
use crate::facts;
use crate::score::FieldStatistics;
use crate::shortcut::Shortcut;
use crate::step::{ListStatistics, Reply, Request, unexpected};
use epochal_model::{Error, FieldId, GroupId, Search};
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};

const MAX_NOTED_LISTS: usize = 32;

impl<G: Groups> Searcher<'_, G> {
    /// Mostly nothing is needed: drivers are chosen by estimates, and weights are presumed, or fetched by a single pass with its probes.
    /// Gives what is presumed.
    pub(super) async fn measure_if_needed(
        &self,
        query: &mut Compiled,
        search: &Search,
        may_presume: bool,
    ) -> Result<Option<Presumed>, Error> {
        let limits = self.groups.limits();
        let driver_set = query.drivers(search, limits).lists;
        let is_one_pass = matches!(driver_set[..], [driver] if query.list(driver).place.whole().is_some());
        let can_wait = is_one_pass && !is_exhaustive(search) || query.is_weighed_on_the_spot(&driver_set);
        let presumed = may_presume.then(|| self.presume(query, search, &driver_set)).flatten();
        let needs_weights = !can_wait && presumed.is_none();

        let mut unknown = query.driving_lists();
        let has_choice = unknown.len() > driver_set.len() || !query.are_disjoint(&driver_set) && is_exhaustive(search);
        unknown.retain(|&list| query.list(list).estimate.is_none());
        // An unknown list may as well be tried. It is likely to be short, and can be declined in the time that measuring
        // it would take. After one wrong guess, the others are measured together.
        let was_declined = query.lists.iter().any(|list| list.is_measured);
        let is_guess = unknown.len() > 1 && was_declined || !unknown.is_empty() && !is_one_pass;
        let is_short = |postings: u64| postings <= limits.short_list.into();
        let has_short_driver_set = || {
            let known = query.condition.driver_set(&|list| query.list(list).estimate.unwrap_or(u64::MAX));
            known.is_some_and(|(postings, _)| is_short(postings))
        };
        if needs_weights || has_choice && is_guess && !has_short_driver_set() {
            query.score.for_each_term(&mut |term| unknown.extend(term.mean_length.is_none().then_some(term.list)));
            self.measure(query, unknown).await?;
            return Ok(None);
        }
        Ok(presumed)
    }

    /// Takes one step to each group of some lists.
    pub(super) async fn measure(&self, query: &mut Compiled, lists: Vec<ListId>) -> Result<(), Error> {
        let shares = |id: ListId| query.list(id).place.groups().into_iter().map(move |group| (group, id));
        let shares = BTreeSet::from_iter(lists).into_iter().flat_map(shares).collect();
        let (lists, fields) = self.ask_for_statistics(query, shares, facts::fields(&query.score)).await?;
        self.learn(query, &lists, &fields)
    }

    /// Of some groups' shares of lists, and of some fields, unless there is no group to ask.
    pub(super) async fn ask_for_statistics(
        &self,
        query: &Compiled,
        shares: Vec<(GroupId, ListId)>,
        mut fields: Vec<FieldId>,
    ) -> Result<(Vec<ListStatistics>, Vec<(FieldId, FieldStatistics)>), Error> {
        let mut by_group = BTreeMap::<GroupId, Vec<_>>::new();
        shares
            .into_iter()
            .for_each(|(at, id)| by_group.entry(at).or_default().push((id, query.list(id).terms.clone())));
        let steps = by_group.into_iter().map(|(group, lists)| {
            // Every group has the totals of every field, so only the first is asked for them.
            let fields = std::mem::take(&mut fields);
            async move { Ok::<_, Error>((group, self.ask(group, Request::Measure { lists, fields }).await?)) }
        });
        let mut all_lists = Vec::new();
        let mut all_fields = Vec::new();
        for (group, reply) in try_join_all(steps.collect::<Vec<_>>()).await? {
            let Reply::Measured { lists, fields } = reply else { return Err(unexpected(group)) };
            all_lists.extend(lists);
            all_fields.extend(fields);
        }
        Ok((all_lists, all_fields))
    }

    /// Finds the lists that are [hot](CompiledList::is_hot). A search of very many counts for none.
    pub(super) fn note_filters(&self, query: &mut Compiled) {
        let is_hot = self.estimates.note_search(self.index.id);
        let are_few = query.lists.len() <= MAX_NOTED_LISTS;
        for list in query.lists.iter_mut().filter(|it| are_few && it.signed_text.is_none() && it.keywords.is_none()) {
            list.is_hot =
                matches!(&list.terms[..], [term] if list.field.is_some() && list.mark.is_none() && is_hot(term));
        }
    }

    /// Keeps statistics as estimates for later searches.
    pub(super) fn remember(&self, query: &Compiled, statistics: &[ListStatistics]) -> Result<(), Error> {
        for ListStatistics { list, group, documents } in statistics {
            let list = query.lists.get(list.0 as usize).filter(|list| list.terms.len() == documents.len());
            let list = list.ok_or_else(|| unexpected(*group))?;
            let terms = list.terms.iter().filter(|_| list.field.is_none() || list.field != query.driven_by);
            terms.zip(documents).for_each(|(term, &count)| self.estimates.set(self.index.id, *group, term, count));
        }
        Ok(())
    }

    /// Does that too, and takes in the statistics of whole lists. Terms are weighed only if their fields' totals are given.
    pub(super) fn learn(
        &self,
        query: &mut Compiled,
        statistics: &[ListStatistics],
        fields: &[(FieldId, FieldStatistics)],
    ) -> Result<(), Error> {
        self.remember(query, statistics)?;
        let mut sums = BTreeMap::<ListId, u64>::new();
        for share in statistics {
            let sum = sums.entry(share.list).or_default();
            *sum = sum.saturating_add(share.postings());
        }
        for (&id, &postings) in &sums {
            let list = &mut query.lists[id.0 as usize];
            list.estimate = Some(postings);
            list.is_measured = true;
        }
        query.documents = fields.iter().map(|(_, totals)| totals.documents).fold(query.documents, u64::max);
        let totals = |field| fields.iter().find(|(id, _)| *id == field).map(|(_, totals)| *totals);
        let holders = |list: &CompiledList| list.estimate.filter(|_| list.is_measured);
        query.score.weigh(&|term| holders(&query.lists[term.list.0 as usize]).zip(totals(term.field)));
        fields.iter().for_each(|(field, totals)| self.estimates.set_documents(self.index.id, *field, totals.documents));

        if sums.values().any(|&postings| postings == 0) {
            Shortcut::EmptyList.note();
            let is_empty = |list| (sums.get(&list) == Some(&0)).then_some(false);
            query.condition = query.condition.given(&is_empty);
            query.score = query.score.given(&is_empty);
        }
        Ok(())
    }
}

impl Compiled {
    /// The statistics show that there are at least so many matches.
    pub fn min_matches(&self, driver_set: &[ListId]) -> u64 {
        let documents = |&id: &ListId| {
            let list = self.list(id);
            Some((list.estimate.filter(|_| list.is_measured && list.is_disjoint())?, id))
        };
        let Some((documents, longest)) = driver_set.iter().filter_map(documents).max() else { return 0 };
        if self.condition.given(&|list| (list == longest).then_some(true)) == Condition::TRUE { documents } else { 0 }
    }
}
