//! Replaces the parts of a query that need vectors, which only partitions have, with what they come to at the epoch.
//!
//! A `knn` becomes the versions that are [nearest], and a function of vectors the [listed] values of the documents that
//! it may be asked for. The rest of the search then runs as any other.
//!
//! A function is first tried among the documents that pass the simple clauses around it. If it fails there, or they are too many, it
//! is tried among just those that pass all the others too, and only that failure counts.
//!
//! If it alone orders the hits, only the values that the page [needs](Needed) are listed, so it may have more matches.

mod candidates;
mod lanes;
mod listed;
mod nearest;

use super::rewrite::{can_be_context, holds_throughout};
use super::{Groups, Searcher};
use epochal_compat::ClusterVersion;
use epochal_model::{
    Bool, BoostMode, Error, ErrorKind, Found, Function, FunctionScore, Index, Query, ScoreMode, Search, Seq, SortBy,
    Value, number,
};
use futures::future::{BoxFuture, FutureExt};
use listed::{Needed, too_many};

/// A clause beside one with vectors is also in its context or among its guards, and in the searches that those bound.
const COPIES_OF_A_CLAUSE: usize = 3;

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

pub(super) fn all_of(filter: Vec<Query>) -> Query {
    Query::Bool(Bool { filter, ..Bool::default() })
}

/// Adds the simple clauses that every match of a query meets.
pub(super) fn add_context(index: &Index, query: &Query, context: &mut Vec<Query>) {
    match query {
        _ if can_be_context(index, query) => context.push(query.clone()),
        Query::Constant(inner) | Query::Boost(inner, _) => add_context(index, inner, context),
        Query::FunctionScore(scored) => add_context(index, &scored.query, context),
        Query::Bool(it) => it.must.iter().chain(&it.filter).for_each(|clause| add_context(index, clause, context)),
        _ => {}
    }
}

fn none_of(must_not: Vec<Query>) -> Query {
    Query::Bool(Bool { must_not, ..Bool::default() })
}

/// Where a part of a query stands in the whole.
#[derive(Clone, Copy)]
pub struct Surroundings<'a> {
    /// Clauses that every match of the whole has to meet.
    context: &'a [Query],
    /// The rest of those, which are costly or may fail themselves. `None` if they are not to be tried.
    guards: Option<&'a [Query]>,
    /// The product of the boosts around it, which is part of the score that a script sees.
    boost: f32,
    is_scored: bool,
    /// Set if the hits are its own best matches.
    needed: Option<Needed>,
    /// Whether a function that has too many matches may stay as it is, for later searches that need less of it.
    may_stay: bool,
}

impl<'a> Surroundings<'a> {
    /// Those of a query that several searches will share, all with these filters.
    pub fn shared(context: &'a [Query]) -> Surroundings<'a> {
        Surroundings { context, guards: Some(&[]), boost: 1.0, is_scored: true, needed: None, may_stay: false }
    }

    /// The same, if those searches can work out vectors themselves.
    pub fn for_searches(context: &'a [Query]) -> Surroundings<'a> {
        Surroundings { may_stay: true, ..Surroundings::shared(context) }
    }

    fn of_filter(self) -> Self {
        Surroundings { boost: 1.0, is_scored: false, needed: None, may_stay: false, ..self }
    }
}

/// Boxed, lest every search's future be larger, and since it searches in its turn.
pub(super) fn search<'a>(
    searcher: &'a Searcher<'_, impl Groups>,
    search: &'a Search,
) -> BoxFuture<'a, Result<Found, Error>> {
    let answer = async move {
        if let Some(found) = searcher.answer_by_neighbours(search).await? {
            return Ok(found);
        }
        let is_by_score = crate::order::is_led_by_score(&search.sort);
        let depth = if search.size == 0 { 0 } else { search.from.saturating_add(search.size) };
        let counted = search.aggregations.is_empty().then(|| (search.count_up_to as usize).saturating_add(1));
        let needed = Needed { depth, counted, least: 0.0, after: None, boost: 1.0 };
        let after = match search.after.as_deref() {
            Some(&[Some(Value::Number(score)), ..]) if is_by_score && depth > 0 => number::to_f64(score),
            after => {
                let needed = (depth == 0 || is_by_score && after.is_none()).then_some(needed);
                return searcher.search_with_vectors(search, needed).await;
            }
        };
        match searcher.search_with_vectors(search, None).await {
            Err(error) if error == too_many() => {}
            outcome => return outcome,
        }
        // The earlier pages are too many to list, so the page is found among just its own matches, and they are counted apart.
        let page = Search { count_up_to: 0, aggregations: Vec::new(), ..search.clone() };
        let page_needs = Needed { counted: Some(0), after: Some(after), ..needed };
        let page = searcher.search_with_vectors(&page, Some(page_needs)).await?;
        if search.count_up_to == 0 && search.aggregations.is_empty() {
            return Ok(page);
        }
        let counts = searcher.search(&Search { size: 0, after: None, ..search.clone() }).await?;
        Ok(Found { hits: page.hits, max_score: page.max_score, ..counts })
    };
    answer.boxed()
}

impl<G: Groups> Searcher<'_, G> {
    /// Answers any search.
    fn search<'a>(&'a self, search: &'a Search) -> BoxFuture<'a, Result<Found, Error>> {
        super::search(self.groups, self.estimates, self.index, search).boxed()
    }

    async fn search_with_vectors(&self, search: &Search, needed: Option<Needed>) -> Result<Found, Error> {
        let is_scored = search.size > 0 && search.sort.iter().any(|key| key.by == SortBy::Score);
        let mut search = search.clone();
        self.replace_vectors(&mut search.query, Surroundings { is_scored, needed, ..Surroundings::shared(&[]) })
            .await?;
        self.search(&search).await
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
                    let alone =
                        Surroundings { context: &[], guards: around.guards.and(Some(&[])), ..around.of_filter() };
                    self.replace_vectors(&mut nearest.filter, alone).await?;
                    if self.failing.is_some() {
                        nearest.filter = super::without_failures(nearest.filter.clone(), self.groups.cluster_version());
                    }
                    *query = self.find_nearest(nearest).await?;
                }
                Query::Constant(inner) => self.replace_vectors(inner, around.of_filter()).await?,
                Query::Boost(inner, factor) => {
                    let boost = (around.boost * factor.abs()).min(f32::MAX);
                    self.replace_vectors(inner, Surroundings { boost, ..around }).await?;
                }
                Query::Best(options, _) => {
                    for option in options {
                        self.replace_vectors(option, Surroundings { needed: None, ..around }).await?;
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
        let Bool { must, filter, should, must_not, minimum_should_match } = clauses;
        // A clause with a script may count on the others to keep some documents from it, so it cannot be run without them.
        let is_script = |part: &Query| super::scripts::is_scripted(part) && !are_needed_by(part);
        let is_sure = |clause: &&Query| !has_vectors(clause) && holds_throughout(clause, &|part| !is_script(part));
        let (all, account) = ([&*must, filter, should, must_not].into_iter().flatten(), self.groups.account().part());
        let all = all.chain(around.context).chain(around.guards.unwrap_or_default());
        account.charge(COPIES_OF_A_CLAUSE * all.map(Query::bytes_of_a_copy).sum::<usize>())?;
        let mut context = around.context.to_vec();
        context.extend(filter.iter().filter(is_sure).cloned());
        context.extend(must.iter().filter(|clause| can_be_context(self.index, clause)).cloned());
        context.push(none_of(must_not.iter().filter(is_sure).cloned().collect()));
        let is_alone = must.len() == 1 && should.is_empty() && filter.iter().chain(&*must_not).all(|it| is_sure(&it));
        let around = Surroundings { context: &context, needed: around.needed.filter(|_| is_alone), ..around };
        let boosted = |clause: Query| Query::Boost(clause.into(), around.boost);
        // What each required clause lets through, unless the context says so. The optional ones together come last.
        let of_filters = filter.iter().map(|it| (!is_sure(&it)).then(|| it.clone()));
        let of_barred = must_not.iter().map(|it| (!is_sure(&it)).then(|| none_of(vec![it.clone()])));
        let of_scored = must.iter().map(|it| (!can_be_context(self.index, it)).then(|| boosted(it.clone())));
        let of_optional = (*minimum_should_match > 0).then(|| {
            let any = Bool { should: should.clone(), minimum_should_match: *minimum_should_match, ..Bool::default() };
            boosted(Query::Bool(any))
        });
        let passing = Vec::from_iter(of_filters.chain(of_barred).chain(of_scored).chain([of_optional]));
        let unscored = filter.iter_mut().chain(must_not).map(|clause| (clause, around.of_filter()));
        let all = unscored.chain(must.iter_mut().chain(should).map(|clause| (clause, around)));
        for (place, (clause, around)) in Vec::from_iter(all).into_iter().enumerate() {
            if has_vectors(clause) {
                let own = place.min(passing.len() - 1);
                let others = || passing[..own].iter().chain(&passing[own + 1..]).flatten();
                let guards = around.guards.map(|outer| Vec::from_iter(outer.iter().chain(others()).cloned()));
                self.replace_vectors(clause, Surroundings { guards: guards.as_deref(), ..around }).await?;
            }
        }
        Ok(())
    }

    async fn replace_in_functions(&self, scored: &mut FunctionScore, around: Surroundings<'_>) -> Result<(), Error> {
        let is_scored = around.is_scored || scored.min_score.is_some();
        let boost = if scored.is_boosted_whole { 1.0 } else { around.boost };
        // No score is negative, so LangChain's minimum of 0 rules out nothing.
        let needed = around.needed.map(|needed| match scored.min_score.filter(|&min| min > 0.0) {
            Some(min) => Needed {
                depth: needed.counted.map_or(usize::MAX, |counted| counted.max(needed.depth)),
                least: needed.least.max(min.into()),
                ..needed
            },
            None => needed,
        });
        let keeps_the_score = scored.functions.is_empty() && !scored.is_boosted_whole;
        let inside = Surroundings { boost, is_scored, needed: needed.filter(|_| keeps_the_score), ..around };
        self.replace_vectors(&mut scored.query, inside).await?;
        if !is_scored {
            scored.functions.retain(|it| !it.function.reads_vectors());
        }
        let gives_the_score = matches!(&scored.functions[..], [only] if only.filter == Query::All && only.weight == 1.0)
            && (scored.boost_mode, scored.max_factor) == (BoostMode::Replace, f32::MAX);
        let needed = needed.filter(|_| gives_the_score && around.boost.is_normal());
        let needed = needed.map(|it| Needed { boost: if scored.is_boosted_whole { around.boost } else { 1.0 }, ..it });
        // Where only the first function that fits counts, the earlier ones guard the later.
        let mut guards = around.guards.map(Vec::from);
        for function in &mut scored.functions {
            self.replace_vectors(&mut function.filter, around.of_filter()).await?;
            if function.function.reads_vectors() {
                let must = vec![Query::Boost(scored.query.clone().into(), boost)];
                let filter = [around.context, std::slice::from_ref(&function.filter), self.groups.bounds()].concat();
                let among = Query::Bool(Bool { must, filter, ..Bool::default() });
                let guards = guards.as_deref().unwrap_or_default();
                match self.list_if_guarded(&function.function, (among, guards), needed).await {
                    Err(error) if around.may_stay && error == too_many() => {}
                    values => {
                        let values = values?;
                        if needed.is_some_and(|it| it.after.is_some()) {
                            let filter = vec![Query::Versions(values.iter().map(|&(seq, _)| (seq, 0.0)).collect())];
                            let must = vec![std::mem::replace(&mut scored.query, Query::None)];
                            scored.query = Query::Bool(Bool { must, filter, ..Bool::default() });
                        }
                        let highest = values.iter().map(|&(_, value)| value).fold(0.0, f64::max);
                        function.function = Function::Listed(values.into(), highest);
                    }
                }
            }
            if let Some(guards) = guards.as_mut().filter(|_| scored.score_mode == ScoreMode::First) {
                guards.push(none_of(vec![function.filter.clone()]));
            }
        }
        Ok(())
    }

    async fn list_if_guarded(
        &self,
        function: &Function,
        (among, guards): (Query, &[Query]),
        needed: Option<Needed>,
    ) -> Result<Vec<(Seq, f64)>, Error> {
        let may_try_again = !guards.is_empty() && self.groups.cluster_version() >= ClusterVersion::V11;
        match self.list_values(function, among.clone(), needed).await {
            Err(error) if may_try_again && matches!(error.kind, ErrorKind::Script | ErrorKind::IllegalArgument) => {}
            outcome => return outcome,
        }
        // A guard's own functions are tried once, and not in every order of the guards.
        let mut guards = all_of(guards.into());
        let once = Surroundings { guards: None, ..Surroundings::shared(std::slice::from_ref(&among)) };
        self.replace_vectors(&mut guards, once).await?;
        let guarded = Query::Bool(Bool { must: vec![among], filter: vec![guards], ..Bool::default() });
        self.list_values(function, guarded, needed).await
    }
}
