//! Finds one page of hits in one index, and all that each of them shows.
//!
//! That is the whole of a list of top hits or inner hits, and the core of any other search.

use super::body::SearchBody;
use super::highlight::Highlighter;
use super::hits::Hits;
use super::plan::Plan;
use super::profile::Searcher;
use super::rescore::{self, Rescorer};
use super::{explain, extras, lookups};
use crate::request::meter_of;
use epochal_dsl::failure::Result;
use epochal_dsl::meter::Meter;
use epochal_dsl::query::Parts;
use epochal_dsl::sort::{self, Order};
use epochal_model::{Found, Query, Search, SourceFilter, Total};
use futures::future::{BoxFuture, FutureExt};

/// A page that has been planned.
pub struct Page<'a> {
    searcher: &'a Searcher<'a>,
    body: &'a SearchBody,
    /// As the client gave it.
    query: &'a Query,
    /// The engine's search for its hits, which may have a `post_filter` beside that.
    search: &'a Search,
    rescorers: &'a [Rescorer],
    highlighter: Option<Highlighter<'a>>,
}

/// The hits inside another search, whose searcher this is. It is boxed, so that all callers share one copy of its code.
pub fn find_inner<'a>(outer: &'a Searcher<'a>, body: &'a SearchBody) -> BoxFuture<'a, Result<Hits>> {
    let find = async move {
        let searcher @ Searcher { reader, index, .. } = &Searcher { profile: None, ..*outer };
        let plan_account = reader.account().part();
        let meter = meter_of(reader).on(&plan_account);
        let plan = lookups::compile(reader, index, meter, |meter| Plan::new(body, &index.schema, meter));
        let Plan { search, order, parts, .. } = plan.await?;
        let rescored = body.outer.as_ref().filter(|_| sort::is_by_score_alone(&search.sort));
        let rescorers = rescored.map_or(&[][..], |outer| &outer.rescorers);
        let page = Page::new(searcher, body, &search.query, &search, rescorers, meter)?;
        page.complete(page.find().await?, order, parts).await
    };
    find.boxed()
}

impl<'a> Page<'a> {
    pub fn new(
        searcher: &'a Searcher<'a>,
        body: &'a SearchBody,
        query: &'a Query,
        search: &'a Search,
        rescorers: &'a [Rescorer],
        meter: Meter,
    ) -> Result<Page<'a>> {
        let marked = body.outer.as_ref().map_or(query, |outer| &outer.query);
        let parse = |options| Highlighter::parse(&searcher.index.schema, marked, options, meter);
        let highlighter = body.highlight.clone().map(parse).transpose()?;
        Ok(Page { searcher, body, query, search, rescorers, highlighter })
    }

    /// Its matches, without their documents.
    pub async fn find(&self) -> Result<Found> {
        if self.rescorers.is_empty() || self.search.size == 0 {
            return Ok(self.searcher.search(self.search).await?);
        }
        Box::pin(rescore::search(self.searcher, self.search, self.rescorers)).await
    }

    /// Fetches the documents of its matches, and works out all else that they show.
    pub async fn complete(&self, mut found: Found, order: Order, parts: Parts) -> Result<Hits> {
        let Page { searcher, body, search, .. } = *self;
        let Searcher { reader, index, total_as_number, .. } = *searcher;
        found.max_score = found.max_score.or(order.equal_score().filter(|_| !found.hits.is_empty()));
        let is_led_by_score = search.sort.first() == Some(&sort::BEST_FIRST);
        let may_be_past_the_end = search.size > 0 && (search.from > 0 || body.has_search_after());
        if is_led_by_score && body.has_search_after() {
            found.max_score = found.hits.first().map(rescore::score_of);
        } else if (body.track_scores || is_led_by_score)
            && found.max_score.is_none()
            && (search.count_up_to == 0 || found.total != Total::Exactly(0))
            && (may_be_past_the_end || body.track_scores && !found.hits.is_empty())
        {
            // The best match need not be on a page that is empty, or is sorted by something else.
            let query = search.query.clone();
            let sort = vec![sort::BEST_FIRST];
            let aggregations = Vec::new();
            let best = Search { query, sort, after: None, from: 0, size: 1, count_up_to: 0, aggregations };
            found.max_score = searcher.search(&best).await?.max_score;
        }

        let mut documents = searcher.fetch(&found, &body.source).await?;
        let highlights = match &self.highlighter {
            None => Vec::new(),
            Some(highlighter) if body.source == SourceFilter::All => {
                Box::pin(highlighter.apply_to_all(reader, &reader.all_visible(index, &documents)?)).await?
            }
            Some(highlighter) => {
                let texts = searcher.fetch(&found, &highlighter.source()).await?;
                Box::pin(highlighter.apply_to_all(reader, &reader.all_visible(index, &texts)?)).await?
            }
        };
        let mut extras = match parts.named.is_empty() && parts.inner_hits.is_empty() && body.fields.is_empty() {
            true => Vec::new(),
            false => Box::pin(extras::of_hits(searcher, body, parts, &found, &documents)).await?,
        };
        if body.explain && !found.hits.is_empty() {
            Box::pin(explain::of_hits(searcher, self.query, self.rescorers, &found.hits, &mut extras)).await?;
        }
        if !body.chooses_writes {
            documents.iter_mut().try_for_each(|document| reader.show_source(index, &body.source, document))?;
        }
        let hits = Hits {
            indexes: vec![index.clone()],
            origins: Vec::new(),
            order,
            orders: Vec::new(),
            found,
            total_as_number,
            documents,
            highlights,
            extras,
            collapsed: None,
        };
        reader.account().charge(hits.room())?;
        Ok(hits)
    }
}
