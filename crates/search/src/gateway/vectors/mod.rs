//! Replaces the parts of a query that need vectors, which only partitions have, with what they come to at the epoch.
//!
//! A `knn` becomes the versions that are [nearest], and a function of vectors the [listed] values of the documents that
//! it may be asked for. The rest of the search then runs as any other.

mod candidates;
mod listed;
mod nearest;

use super::rewrite::{can_be_context, holds_throughout};
use super::{Groups, Searcher};
use epochal_model::{Bool, BoostMode, Error, Found, FunctionScore, Query, Search, SortBy};
use futures::future::{BoxFuture, FutureExt};

/// Whether a query needs vectors at its top.
pub fn are_needed_by(query: &Query) -> bool {
    match query {
        Query::FunctionScore(scored) => scored.functions.iter().any(|it| it.function.reads_vectors()),
        _ => matches!(query, Query::Nearest(_)),
    }
}

/// Whether any part of a query needs vectors.
pub fn has_vectors(query: &Query) -> bool {
    !holds_throughout(query, &|part| !are_needed_by(part))
}

fn all_of(filter: Vec<Query>) -> Query {
    Query::Bool(Bool { filter, ..Bool::default() })
}

/// Where a part of a query stands in the whole.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    /// Clauses that every match of the whole has to meet.
    context: &'a [Query],
    /// The product of the boosts around it, which is part of the score that a script sees.
    boost: f32,
    is_scored: bool,
    /// Set if the hits are so many of its own best matches.
    depth: Option<usize>,
}

impl<'a> Surroundings<'a> {
    /// Those of a query that several searches will share, all with these filters.
    pub fn shared(context: &'a [Query]) -> Surroundings<'a> {
        Surroundings { context, boost: 1.0, is_scored: true, depth: None }
    }

    fn of_filter(self) -> Self {
        Surroundings { boost: 1.0, is_scored: false, depth: None, ..self }
    }
}

/// Boxed, lest every search's future be larger, and since it searches in its turn.
pub(super) fn search<'a>(
    searcher: &'a Searcher<'_, impl Groups>,
    search: &'a Search,
) -> BoxFuture<'a, Result<Found, Error>> {
    let is_scored = search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
    let is_by_score = crate::order::is_led_by_score(&search.sort) && search.after.is_none();
    let depth = is_by_score.then(|| search.from.saturating_add(search.size));
    let answer = async move {
        if let Some(found) = searcher.answer_by_neighbours(search).await? {
            return Ok(found);
        }
        let mut search = search.clone();
        searcher
            .replace_vectors(&mut search.query, Surroundings { context: &[], boost: 1.0, is_scored, depth })
            .await?;
        searcher.search(&search).await
    };
    answer.boxed()
}

impl<G: Groups> Searcher<'_, G> {
    /// Answers any search.
    fn search<'a>(&'a self, search: &'a Search) -> BoxFuture<'a, Result<Found, Error>> {
        super::search(self.groups, self.estimates, self.index, search).boxed()
    }

    pub(super) fn replace_vectors<'a>(
        &'a self,
        query: &'a mut Query,
        around: Surroundings<'a>,
    ) -> BoxFuture<'a, Result<(), Error>> {
        let replace = async move {
            match query {
                _ if !has_vectors(query) => {}
                Query::Nearest(nearest) => {
                    self.replace_vectors(&mut nearest.filter, Surroundings::shared(&[]).of_filter()).await?;
                    *query = self.find_nearest(nearest).await?;
                }
                Query::Constant(inner) => self.replace_vectors(inner, around.of_filter()).await?,
                Query::Boost(inner, factor) => {
                    let boost = (around.boost * factor.abs()).min(f32::MAX);
                    self.replace_vectors(inner, Surroundings { boost, ..around }).await?;
                }
                Query::Best(options, _) => {
                    for option in options {
                        self.replace_vectors(option, Surroundings { depth: None, ..around }).await?;
                    }
                }
                Query::Bool(clauses) => self.replace_in_clauses(clauses, around).await?,
                Query::FunctionScore(scored) => self.replace_in_functions(scored, around).await?,
                _ => unreachable!("no other query has parts"),
            }
            Ok(())
        };
        replace.boxed()
    }

    async fn replace_in_clauses(&self, clauses: &mut Bool, around: Surroundings<'_>) -> Result<(), Error> {
        let Bool { must, filter, should, must_not, .. } = clauses;
        // A clause with a script may count on the others to keep some documents from it, so it cannot be run without them.
        let is_script = |part: &Query| super::scripts::is_scripted(part) && !are_needed_by(part);
        let is_sure = |clause: &&Query| !has_vectors(clause) && holds_throughout(clause, &|part| !is_script(part));
        let mut context = around.context.to_vec();
        context.extend(filter.iter().filter(is_sure).cloned());
        context.extend(must.iter().filter(|clause| can_be_context(self.index, clause)).cloned());
        let barred = must_not.iter().filter(is_sure).cloned().collect();
        context.push(Query::Bool(Bool { must_not: barred, ..Bool::default() }));
        let is_alone = must.len() == 1 && should.is_empty() && filter.iter().chain(&*must_not).all(|it| is_sure(&it));
        let around = Surroundings { context: &context, depth: around.depth.filter(|_| is_alone), ..around };
        for clause in filter.iter_mut().chain(must_not) {
            self.replace_vectors(clause, around.of_filter()).await?;
        }
        for clause in must.iter_mut().chain(should) {
            self.replace_vectors(clause, around).await?;
        }
        Ok(())
    }

    async fn replace_in_functions(&self, scored: &mut FunctionScore, around: Surroundings<'_>) -> Result<(), Error> {
        let is_scored = around.is_scored || scored.min_score.is_some();
        let boost = if scored.is_boosted_whole { 1.0 } else { around.boost };
        self.replace_vectors(&mut scored.query, Surroundings { boost, is_scored, depth: None, ..around }).await?;
        if !is_scored {
            scored.functions.retain(|it| !it.function.reads_vectors());
        }
        let gives_the_score = matches!(&scored.functions[..], [only] if only.filter == Query::All && only.weight == 1.0)
            && (scored.boost_mode, scored.max_factor, scored.min_score) == (BoostMode::Replace, f32::MAX, None);
        for function in &mut scored.functions {
            self.replace_vectors(&mut function.filter, around.of_filter()).await?;
            if function.function.reads_vectors() {
                let must = vec![Query::Boost(scored.query.clone().into(), boost)];
                let filter = [around.context, std::slice::from_ref(&function.filter)].concat();
                let among = Query::Bool(Bool { must, filter, ..Bool::default() });
                let depth = around.depth.filter(|_| gives_the_score && around.boost.is_normal());
                function.function = self.list_values(&function.function, among, depth).await?;
            }
        }
        Ok(())
    }
}
