//! Counts the facets of a whole index in the lists of the keywords that a shopper has chosen.
//!
//! Once a colour and a style are chosen, each facet is counted under the other choices. So no document counts anywhere unless it has
//! that colour or that style, and their two lists can drive in place of all documents, in all groups.

use super::compile::field;
use super::{Groups, Searcher};
use crate::shortcut::Shortcut;
use epochal_model::{
    Aggregation, Bool, Error, FieldId, FieldKind, Fork, Found, Index, Query, Search, Seq, Term, Total,
};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use std::collections::{BTreeMap, BTreeSet};

/// Each takes a step to measure.
const MAX_KEYWORDS: usize = 16;

/// Some keywords of a field, of which a document must have one.
type Choice<'q> = (FieldId, &'q [String]);

/// For each filter of some aggregations, the choices that it requires. `None` unless all have filters, and each requires some.
fn choices_of<'q>(index: &Index, aggregations: &'q [Aggregation]) -> Option<BTreeSet<Vec<Choice<'q>>>> {
    let mut all = BTreeSet::new();
    for aggregation in aggregations {
        let Aggregation::Tree(branch) = aggregation else { return None };
        let Fork::Filters(filters) = &branch.fork else { return None };
        for filter in filters {
            let mut choices = Vec::new();
            add_required(index, filter, &mut choices);
            all.insert(Some(choices).filter(|it| !it.is_empty())?);
        }
    }
    Some(all).filter(|all| !all.is_empty())
}

fn add_required<'q>(index: &Index, filter: &'q Query, choices: &mut Vec<Choice<'q>>) {
    // Only such lists have codes beside their postings.
    let is_facet = |id| field(index, id).is_ok_and(|it| it.kind == FieldKind::Keyword && it.indexed && it.doc_values);
    match filter {
        Query::Term(id, keyword) if is_facet(*id) => choices.push((*id, std::slice::from_ref(keyword))),
        Query::Terms(id, keywords) if is_facet(*id) => choices.push((*id, keywords)),
        Query::Constant(inner) | Query::Boost(inner, _) => add_required(index, inner, choices),
        Query::Bool(it) => it.must.iter().chain(&it.filter).for_each(|clause| add_required(index, clause, choices)),
        _ => {}
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// Takes a search that needs no rewriting. `None` if it is better run as it is. Boxed, lest every search's future be larger.
    pub(super) fn count_in_filters<'a>(&'a self, search: &'a Search) -> BoxFuture<'a, Result<Option<Found>, Error>> {
        let narrowed = async move {
            let Some(chosen) = self.lists_for_facets(search).await? else { return Ok(None) };
            Shortcut::FacetsInTheirFilters.note();
            let should =
                chosen.into_iter().map(|(field, keywords)| Query::Terms(field, keywords.to_vec().into())).collect();
            let query = Bool { filter: vec![search.query.clone()], should, minimum_should_match: 1, ..Bool::default() };
            let counts = Search { query: Query::Bool(query), size: 0, ..search.clone() };
            let counted = self.run(&counts, 0..Seq::MAX).await?;
            if search.size == 0 && matches!(counted.total, Total::MoreThan(_)) {
                return Ok(Some(counted));
            }
            let page = self.run(&Search { aggregations: Vec::new(), ..search.clone() }, 0..Seq::MAX).await?;
            Ok(Some(Found { aggregations: counted.aggregations, ..page }))
        };
        narrowed.boxed()
    }

    /// Choices of which each filter requires one, if the query has no list of its own, and theirs are shorter than the index.
    async fn lists_for_facets<'q>(&self, search: &'q Search) -> Result<Option<BTreeSet<Choice<'q>>>, Error> {
        let Some(filters) = choices_of(self.index, &search.aggregations) else { return Ok(None) };
        let choices = BTreeSet::from_iter(filters.iter().flatten().copied());
        let keywords = Vec::from_iter(choices.iter().flat_map(|choice| choice.1.iter().map(move |it| (choice, it))));
        let lists = self.compile(&Search { size: 0, ..search.clone() }).await?.lists;
        if keywords.len() > MAX_KEYWORDS || !lists.iter().any(|list| list.terms.contains(&Term::every_document())) {
            return Ok(None);
        }
        let steps = Vec::from_iter(keywords.iter().map(|(choice, keyword)| self.statistics_of(choice.0, keyword)));
        let (mut lengths, mut documents) = (BTreeMap::from_iter(choices.iter().map(|&it| (it, 0))), 0);
        for ((choice, _), (holders, totals)) in keywords.iter().zip(try_join_all(steps).await?) {
            lengths.entry(**choice).and_modify(|length| *length += holders);
            documents = totals.documents.max(documents);
        }
        // A filter that leaves no choice goes first, since its list may serve others.
        let (mut filters, mut chosen) = (Vec::from_iter(filters), BTreeSet::new());
        filters.sort_by_key(Vec::len);
        for choices in filters {
            chosen.extend(choices.into_iter().min_by_key(|choice| (!chosen.contains(choice), lengths[choice])));
        }
        Ok((chosen.iter().map(|choice| lengths[choice]).sum::<u64>() < documents).then_some(chosen))
    }
}
