//! Works out a tree of aggregations, a level at a time.
//!
//! One search gives the buckets of a whole level. Then each bucket that has aggregations inside it is a search of its
//! own, filtered by what the bucket stands for. So groups never hold a product of buckets, and only the buckets that
//! are shown cost anything.

use super::filters::Within;
use super::{Aggregation, BUCKET_BYTES, Kind, MAX_BUCKETS, Outcome};
use crate::search::narrowing::{CONCURRENT_SEARCHES, Narrower, Scope};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::escaped_len;
use epochal_model::{Aggregated, Query, Value};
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
            let buckets = match &aggregation.kind {
                Kind::Terms(terms) if terms.needs_more_searches() => {
                    return Ok(Outcome { result, ..Outcome::default() });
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
                Kind::Dates(_) | Kind::Count(_) | Kind::TopHits(_) | Kind::Composite(_) => 0,
            };
            self.meter.spend(result.as_ref().map_or(0, room_for))?;
            self.add_buckets(buckets)?;
            Ok(Outcome { result, ..Outcome::default() })
        };
        level.into_iter().map(begin).collect()
    }

    fn add_buckets(&self, buckets: usize) -> Result<()> {
        if self.buckets.fetch_add(buckets, Relaxed) + buckets > MAX_BUCKETS {
            let reason = format!("a search is limited to {MAX_BUCKETS} buckets; lower a [size] or widen an [interval]");
            return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
        }
        Ok(())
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
                    Kind::TopHits(body) => outcome.hits = Some(Box::new(narrower.answer(scope, body, None).await?)),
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
            self.descend(narrower, scope, level, outcomes).await?;
            for (aggregation, outcome) in level.iter().zip(outcomes) {
                if let Kind::Terms(terms) = &aggregation.kind {
                    terms.order_by_metric(&aggregation.inner, outcome);
                }
            }
            Ok(())
        };
        complete.boxed()
    }

    async fn descend(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        level: &[&Aggregation],
        outcomes: &mut [Outcome],
    ) -> Result<()> {
        let selections = select(level, outcomes);
        if selections.len() > 1 {
            narrower.check_room_for(selections.iter().filter(|it| *it.filter != Query::None).count())?;
        }
        let search = async |selection: &Selection<'_>| {
            let mut scope = selection.destination.map_or_else(|| scope.and(&selection.filter), |to| scope.moved_to(to));
            scope.is_global |= selection.is_global;
            scope.is_filler |= selection.is_filler;
            let below: Vec<&Aggregation> = selection.buckets.iter().flat_map(|&(at, _)| &level[at].inner).collect();
            let requests = below.iter().filter_map(|aggregation| aggregation.request()).collect();
            let needs_search = selection.buckets.iter().any(|&(at, _)| matches!(level[at].kind, Kind::Filters(_)))
                || below.iter().any(|aggregation| aggregation.request().is_some());
            let (count, results) = if needs_search { narrower.count(&scope, requests).await? } else { (0, Vec::new()) };
            let mut inner = self.begin(below.iter().copied(), results)?;
            self.complete(narrower, &scope, &below, &mut inner).await?;
            Ok::<_, Failure>((count, inner))
        };
        let searches = (0..selections.len()).map(|place| search(&selections[place]).boxed());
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

/// The buckets that need a search. Facets that are not chosen all have the same filter, so they take just one.
fn select<'a>(level: &[&'a Aggregation], outcomes: &[Outcome]) -> Vec<Selection<'a>> {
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
        if let [filter] = &filters[..] {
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
        let selection = |(bucket, filter): (_, Cow<'a, Query>)| Selection {
            is_filler: is_filler(&filter),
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
        Aggregated::Stats(_) | Aggregated::Distinct(_) => BUCKET_BYTES,
    }
}
