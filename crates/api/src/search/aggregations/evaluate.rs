//! Works out a tree of aggregations, a level at a time.
//!
//! One search gives the buckets of a whole level, and as a rule all that is [inside them](super::branches). If that would
//! be too large, a second fills just the buckets that are shown. A bucket that neither can fill, such as that of a filter
//! on words, is a search of its own, filtered by what the bucket stands for.

use super::common::{BUCKET_BYTES, check_buckets};
use super::filters::Within;
use super::tree::{Aggregation, Kind, Outcome};
use crate::search::narrowing::{CONCURRENT_SEARCHES, Narrower, Scope};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::escaped_len;
use epochal_model::{Aggregated, Query, Subtree, Value};
use futures::future::{BoxFuture, FutureExt};
use futures::{StreamExt, TryStreamExt, stream};
use std::borrow::Cow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// An empty bucket takes no search, but has an outcome for each aggregation inside it.
const MAX_OUTCOMES: usize = 256 << 10;

/// What all the aggregations of one search share.
pub struct Evaluation<'a> {
    meter: Meter<'a>,
    buckets: AtomicUsize,
    outcomes: AtomicUsize,
}

/// The buckets of one level that have the same documents, and so share a search.
struct Selection<'a> {
    filter: Cow<'a, Query>,
    is_global: bool,
    /// See [`Scope::is_filler`].
    is_filler: bool,
    destination: Option<Within>,
    /// The places of their aggregations, and their own places in those.
    buckets: Vec<(usize, usize)>,
    /// Its count and its inner results, if they take no search.
    known: Option<(u64, Vec<Aggregated>)>,
    /// See [`Scope::count`].
    count: Option<u64>,
    /// That of all the buckets of its aggregation, shown or not.
    of_all: u64,
}

impl<'a> Evaluation<'a> {
    pub fn new(meter: Meter<'a>) -> Evaluation<'a> {
        Evaluation { meter, buckets: AtomicUsize::new(0), outcomes: AtomicUsize::new(0) }
    }

    /// Takes the engine's results for a level, one for each request, or none if nothing matches.
    pub fn begin<'b>(
        &self,
        level: impl IntoIterator<Item = &'b Aggregation>,
        results: Vec<Aggregated>,
    ) -> Result<Vec<Outcome>> {
        let mut results = results.into_iter();
        let begin = |aggregation: &Aggregation| {
            if self.outcomes.fetch_add(1, Relaxed) >= MAX_OUTCOMES {
                let reason =
                    format!("the buckets of a search are limited to {MAX_OUTCOMES} aggregations inside them all");
                return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
            }
            self.meter.spend(aggregation.label_bytes)?;
            let mut result = aggregation.request().and_then(|_| results.next());
            let subtrees = aggregation.fork.as_ref().and_then(|_| subtrees_of(results.next()));
            let buckets = match &aggregation.kind {
                Kind::Terms(terms) if terms.needs_more_searches() => {
                    return Ok(Outcome { result, subtrees, ..Outcome::default() });
                }
                Kind::Distribution(_) => {
                    // Its numbers are no buckets, and are not shown.
                    let result = result.unwrap_or(Aggregated::Counts(Vec::new()));
                    self.meter.spend(result.bytes())?;
                    return Ok(Outcome { result: Some(result), ..Outcome::default() });
                }
                Kind::Terms(terms) => terms.finish(&mut result, self.meter)?,
                Kind::Numbers(numbers) => numbers.finish(&mut result),
                Kind::Filters(filters) => filters.begin(&mut result),
                Kind::Dates(_) | Kind::Count(_) | Kind::TopHits(_) | Kind::Composite(_) | Kind::Pipeline(_) => 0,
            };
            self.meter.spend(result.as_ref().map_or(0, room_for))?;
            self.add_buckets(buckets)?;
            Ok(Outcome { result, subtrees, ..Outcome::default() })
        };
        level.into_iter().map(begin).collect()
    }

    fn add_buckets(&self, buckets: usize) -> Result<()> {
        check_buckets(self.buckets.fetch_add(buckets, Relaxed) + buckets)
    }

    /// Makes the further searches that a level needs, and those of all the levels below it.
    pub fn complete<'b>(
        &'b self,
        narrower: &'b Narrower<'b>,
        scope: &'b Scope<'b>,
        level: &'b [&'b Aggregation],
        outcomes: &'b mut [Outcome],
    ) -> BoxFuture<'b, Result<()>> {
        let complete = async move {
            for (aggregation, outcome) in level.iter().zip(outcomes.iter_mut()) {
                match &aggregation.kind {
                    Kind::Dates(dates) => {
                        let counts = dates.count(narrower, scope, outcome.result.take()).await?;
                        self.add_buckets(counts.len())?;
                        self.meter.spend(dates.bucket_bytes() * counts.len())?;
                        outcome.result = Some(Aggregated::Counts(counts));
                    }
                    Kind::Terms(terms) if terms.needs_more_searches() => {
                        outcome.result = Some(terms.add_buckets(narrower, scope, outcome.result.take()).await?);
                        self.add_buckets(terms.finish(&mut outcome.result, self.meter)?)?;
                        self.meter.spend(outcome.result.as_ref().map_or(0, room_for))?;
                    }
                    Kind::TopHits(body) => outcome.hits = Some(Box::new(narrower.hits(scope, body, None).await?)),
                    Kind::Composite(composite) => {
                        outcome.combinations = composite.page(narrower, scope).await?;
                        self.add_buckets(outcome.combinations.len())?;
                    }
                    _ => {}
                }
                if let Some(missing) = &aggregation.missing {
                    missing.add_to(&mut outcome.result, narrower, scope).await?;
                }
            }
            self.fill_chosen(narrower, scope, level, outcomes).await?;
            let choose = |(aggregation, outcome): (&&Aggregation, &mut Outcome)| matches!(&aggregation.kind, Kind::Terms(terms) if terms.choose_by_metric(&aggregation.inner, outcome));
            let are_in_order = Vec::from_iter(level.iter().zip(outcomes.iter_mut()).map(choose));
            self.descend(narrower, scope, level, outcomes).await?;
            for ((aggregation, outcome), is_in_order) in level.iter().zip(outcomes).zip(are_in_order) {
                outcome.subtrees = None;
                if let (Kind::Terms(terms), false) = (&aggregation.kind, is_in_order) {
                    terms.order_by_metric(&aggregation.inner, outcome);
                }
                aggregation.pipelines.apply(aggregation, outcome, self.meter).await?;
            }
            Ok(())
        };
        complete.boxed()
    }

    /// Makes one search for the buckets of a level that had to be chosen first.
    async fn fill_chosen(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        level: &[&Aggregation],
        outcomes: &mut [Outcome],
    ) -> Result<()> {
        let all = level.iter().zip(outcomes);
        let (trees, outcomes): (Vec<_>, Vec<_>) =
            all.filter_map(|(aggregation, outcome)| Some((aggregation.tree_of_chosen(outcome)?, outcome))).unzip();
        if !trees.is_empty() {
            let mut results = narrower.count(scope, trees).await?.1.into_iter();
            outcomes.into_iter().for_each(|outcome| outcome.subtrees = subtrees_of(results.next()));
        }
        Ok(())
    }

    async fn descend(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        level: &[&Aggregation],
        outcomes: &mut [Outcome],
    ) -> Result<()> {
        let mut selections = select(level, outcomes);
        let known = Vec::from_iter(selections.iter_mut().map(|selection| selection.known.take()));
        if selections.len() > 1 {
            let searched =
                selections.iter().zip(&known).filter(|(it, known)| *it.filter != Query::None && known.is_none());
            let has_only_pipelines = |&(at, _): &(usize, usize)| {
                !level[at].inner.is_empty() && level[at].inner.iter().all(Aggregation::is_pipeline)
            };
            narrower.check_room_for(searched.filter(|(it, _)| !it.buckets.iter().all(has_only_pipelines)).count())?;
        }
        let search = async |selection: &Selection<'_>, known: Option<(u64, Vec<Aggregated>)>| {
            let share =
                selection.count.filter(|_| scope.is_whole()).unwrap_or(0) as f64 / selection.of_all.max(1) as f64;
            let mut scope = selection.destination.map_or_else(|| scope.and(&selection.filter), |to| scope.moved_to(to));
            scope.is_global |= selection.is_global;
            scope.is_filler |= selection.is_filler;
            (scope.count, scope.share) = (selection.count, share);
            let below: Vec<&Aggregation> = selection.buckets.iter().flat_map(|&(at, _)| &level[at].inner).collect();
            let requests = || below.iter().flat_map(|aggregation| aggregation.requests()).collect();
            let needs_search = selection.buckets.iter().any(|&(at, _)| matches!(level[at].kind, Kind::Filters(_)))
                || below.iter().any(|aggregation| aggregation.request_count() > 0);
            let (count, results) = match known {
                None if needs_search => narrower.count(&scope, requests()).await?,
                known => known.unwrap_or_default(),
            };
            let mut inner = self.begin(below.iter().copied(), results)?;
            self.complete(narrower, &scope, &below, &mut inner).await?;
            Ok::<_, Failure>((count, inner))
        };
        let searches = known.into_iter().enumerate().map(|(place, known)| search(&selections[place], known).boxed());
        let answers: Vec<_> = stream::iter(searches).buffered(CONCURRENT_SEARCHES).try_collect().await?;

        for (selection, (count, inner)) in selections.iter().zip(answers) {
            let mut inner = inner.into_iter();
            for &(at, bucket) in &selection.buckets {
                let outcome = &mut outcomes[at];
                assert_eq!(outcome.inner.len(), bucket, "an aggregation's buckets are selected in order");
                outcome.inner.push(inner.by_ref().take(level[at].inner.len()).collect());
                if let (Kind::Filters(_), Some(Aggregated::Counts(counts))) = (&level[at].kind, &mut outcome.result) {
                    counts[bucket].1 = count;
                }
            }
        }
        Ok(())
    }
}

/// Nothing matches where there is no result at all.
fn subtrees_of(result: Option<Aggregated>) -> Option<Vec<Subtree>> {
    if let Some(Aggregated::Tree(subtrees)) = result { subtrees } else { Some(Vec::new()) }
}

/// The buckets that have anything to work out. Facets that are not chosen all have the same filter, so they take just one.
fn select<'a>(level: &[&'a Aggregation], outcomes: &mut [Outcome]) -> Vec<Selection<'a>> {
    let mut selections: Vec<Selection> = Vec::new();
    let mut shared: Vec<usize> = Vec::new();
    for (at, (aggregation, outcome)) in level.iter().zip(outcomes).enumerate() {
        let owned = |filters: Vec<Query>| filters.into_iter().map(Cow::Owned).collect();
        let filters: Vec<Cow<Query>> = match (&aggregation.kind, &outcome.result) {
            (Kind::Filters(filters), _) => filters.queries().map(Cow::Borrowed).collect(),
            _ if aggregation.inner.is_empty() => continue,
            (Kind::Terms(terms), Some(Aggregated::Terms(result))) => owned(terms.filters(result)),
            (Kind::Numbers(numbers), Some(Aggregated::Counts(counts))) => owned(numbers.filters(counts)),
            (Kind::Dates(dates), Some(Aggregated::Counts(counts))) => owned(dates.filters(counts)),
            (Kind::Composite(composite), _) => owned(composite.filters(&outcome.combinations)),
            _ => continue,
        };
        let is_global = aggregation.is_global();
        let destination = if let Kind::Filters(filters) = &aggregation.kind { filters.destination } else { None };
        let is_filler = |filter: &Query| match aggregation.type_name {
            "histogram" | "date_histogram" | "nested" => *filter == Query::None,
            "range" | "date_range" => aggregation.request().is_none(),
            _ => false,
        };
        if let ([filter], None) = (&filters[..], &outcome.subtrees) {
            let is_same = |place: &&usize| {
                let other = &selections[**place];
                (&other.filter, other.is_global, other.destination) == (filter, is_global, destination)
                    && other.is_filler == is_filler(filter)
            };
            if let Some(&place) = shared.iter().find(is_same) {
                selections[place].buckets.push((at, 0));
                continue;
            }
            shared.push(selections.len());
        }
        let of_all = match &outcome.result {
            Some(Aggregated::Terms(result)) => result.buckets.iter().fold(result.others, |sum, it| sum + it.count),
            _ => 0,
        };
        let selection = |(bucket, filter): (_, Cow<'a, Query>)| Selection {
            is_filler: is_filler(&filter),
            count: match &outcome.result {
                Some(Aggregated::Terms(result)) => result.buckets.get::<usize>(bucket).map(|bucket| bucket.count),
                _ => None,
            },
            of_all,
            known: aggregation.take_subtree(outcome, bucket, &filter),
            filter,
            is_global,
            destination,
            buckets: vec![(at, bucket)],
        };
        selections.extend(filters.into_iter().enumerate().map(selection));
    }
    selections
}

fn room_for(result: &Aggregated) -> usize {
    let of_key = |key: &Value| if let Value::Keyword(keyword) = key { escaped_len(keyword) } else { 0 };
    match result {
        Aggregated::Terms(terms) => terms.buckets.iter().map(|bucket| BUCKET_BYTES + of_key(&bucket.value)).sum(),
        Aggregated::Counts(counts) => BUCKET_BYTES * counts.len(),
        Aggregated::Stats(_) | Aggregated::Distinct(_) | Aggregated::Tree(_) => BUCKET_BYTES,
    }
}
