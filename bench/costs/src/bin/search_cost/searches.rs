//! The workload's searches as the engine takes them, and its answers as the referee checks them.

use crate::corpus::Version;
use epochal_model::{
    Aggregated, Aggregation, Bool, BucketOrder, Found, Hit, Index, Query, Search, Seq, SortBy, SortKey, SortMode, Term,
    TermsAggregation, Total, Value, number,
};
use foldhash::HashMap;
use rayon::prelude::*;
use referee::market::{self, Market, Sort, Word};
use referee::wire;
use serde_json::json;
use std::ffi::CStr;

pub fn class(search: &market::Search) -> &'static str {
    match (search.words.len(), search.any_word, search.facet, search.sort) {
        (2.., true, true, _) => "any word, facet",
        (2.., true, _, Sort::Score) => "any word, scored",
        (2.., true, ..) => "any word, sorted",
        (0, _, true, _) => "no word, facet",
        (1, _, true, _) => "one word, facet",
        (_, _, true, _) => "all words, facet",
        (0, ..) => "no word",
        (1, ..) => "one word",
        (.., Sort::Score) => "all words, scored",
        _ => "all words, sorted",
    }
}

pub fn has_topic_tag(market: &Market, search: &market::Search) -> bool {
    search.tags.iter().any(|&tag| tag as usize >= market.workload.corpus.hot_tags.len())
}

pub fn has_only_hot_tags(market: &Market, search: &market::Search) -> bool {
    (search.without_tag.is_some() || !search.tags.is_empty()) && !has_topic_tag(market, search)
}

/// What most of a search's work depends on.
pub fn kind(market: &Market, search: &market::Search) -> &'static CStr {
    match search.sort {
        _ if has_topic_tag(market, search) => c"tagged",
        _ if search.facet => c"faceted",
        Sort::Score => c"scored",
        _ => c"sorted",
    }
}

pub fn translate(market: &Market, index: &Index, search: &market::Search) -> Search {
    let field = |name| index.schema.find(name).expect("the benchmark's mapping has it").0;
    let tag = |&tag: &Word| {
        let mut spelling = String::new();
        market.spell_tag(tag, &mut spelling);
        Query::Term(field("tags"), spelling)
    };
    let words: Vec<_> =
        search.words.iter().map(|&word| Query::Term(field("title"), wire::text(market, &[word]))).collect();
    let mut query = match search.any_word && !words.is_empty() {
        true => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
        false => Bool { must: words, ..Bool::default() },
    };
    query.filter.extend(search.tags.iter().map(tag));
    query.filter.extend(search.category.map(|category| Query::Term(field("category"), format!("c{category}"))));
    query.filter.extend(search.price.map(|(low, high)| Query::NumberRange(field("price"), low.into(), high.into())));
    query.must_not.extend(search.without_tag.iter().map(tag));
    let (by, descending) = match search.sort {
        Sort::Score => (SortBy::Score, true),
        Sort::Rank => (SortBy::Field(field("rank"), SortMode::Max), true),
        Sort::PriceAsc => (SortBy::Field(field("price"), SortMode::Min), false),
        Sort::PriceDesc => (SortBy::Field(field("price"), SortMode::Max), true),
        Sort::Newest => (SortBy::Field(field("listed_at"), SortMode::Max), true),
    };
    let order = BucketOrder::CountDescending;
    let facet = TermsAggregation { field: field("category"), size: wire::FACET_SIZE, min_count: 1, order };
    Search {
        query: Query::Bool(query),
        sort: vec![SortKey::new(by, descending)],
        after: None,
        from: search.from,
        size: market.workload.searches.page,
        count_up_to: market.workload.searches.count_up_to,
        aggregations: search.facet.then_some(Aggregation::Terms(facet)).into_iter().collect(),
    }
}

/// The terms that a translated search names, each with a query for it alone.
pub fn terms(search: &Search) -> impl Iterator<Item = (Term, &Query)> {
    let Query::Bool(Bool { must, should, filter, must_not, .. }) = &search.query else { unreachable!("it is a bool") };
    [must, should, filter, must_not].into_iter().flatten().filter_map(|query| match query {
        Query::Term(field, value) => Some((Term::new(*field, value.as_bytes()), query)),
        _ => None,
    })
}

pub fn tag_term(market: &Market, index: &Index, tag: Word) -> Term {
    let mut spelling = String::new();
    market.spell_tag(tag, &mut spelling);
    term_of(index, "tags", &spelling)
}

fn term_of(index: &Index, field: &str, value: &str) -> Term {
    Term::new(index.schema.find(field).expect("the benchmark's mapping has it").0, value.as_bytes())
}

/// How many of the first listings have each term.
pub struct Census {
    counts: HashMap<Term, u32>,
    tags: Term,
}

impl Census {
    pub fn new(market: &Market, index: &Index) -> Census {
        const LISTINGS: u64 = 200_000;
        let terms = (0..LISTINGS.min(market.workload.listings)).into_par_iter().flat_map_iter(|id| {
            let mut listing = market.listing(id, 0).expect("no listing begins deleted");
            listing.title.sort_unstable();
            listing.title.dedup();
            let words = listing.title.into_iter().map(|word| term_of(index, "title", &wire::text(market, &[word])));
            let category = term_of(index, "category", &format!("c{}", listing.category));
            words.chain(listing.tags.into_iter().map(|tag| tag_term(market, index, tag))).chain([category])
        });
        let count = |mut counts: HashMap<Term, u32>, (term, count)| {
            *counts.entry(term).or_default() += count;
            counts
        };
        let shares = terms.map(|term| (term, 1)).fold(HashMap::default, count);
        let counts = shares.reduce(HashMap::default, |all, share| share.into_iter().fold(all, count));
        Census { counts, tags: term_of(index, "tags", "") }
    }

    /// The terms of a search, but for those that are far commoner than a word or a category which every match has.
    pub fn possible_drivers(&self, search: &Search) -> impl Iterator<Item = Term> {
        let Query::Bool(Bool { should, .. }) = &search.query else { unreachable!("it is a bool") };
        let count = |term: &Term| self.counts.get(term).copied().unwrap_or(0);
        let required = terms(search).skip(should.len()).map(|(term, _)| term);
        let rarest =
            required.filter(|term| !term.as_bytes().starts_with(self.tags.as_bytes())).map(|it| count(&it)).min();
        let most = rarest.filter(|_| should.is_empty()).map_or(u32::MAX, |rarest| rarest * 3 / 2 + 16);
        terms(search).map(|(term, _)| term).filter(move |term| count(term) <= most)
    }
}

/// The JSON that a cluster would answer with.
pub fn render(market: &Market, search: &market::Search, found: &Found, version: impl Fn(Seq) -> Version) -> Vec<u8> {
    let plain = |value: &Value| match value {
        Value::Number(score) if search.sort == Sort::Score => json!(number::to_f64(*score)),
        Value::Number(number) => json!(number),
        Value::Keyword(keyword) => json!(keyword),
    };
    let hit = |hit: &Hit| {
        let Version { id, revision, .. } = version(hit.seq);
        let listing = market.listing(id, revision).expect("a delete makes no version");
        let source = json!({"rev": revision, "title": wire::text(market, &listing.title), "price": listing.price});
        let key = hit.sort[0].as_ref().map(plain);
        json!({"_id": id.to_string(), "_source": source, "_score": key, "sort": [key]})
    };
    let total = match found.total {
        Total::Exactly(value) => json!({"value": value, "relation": "eq"}),
        Total::MoreThan(value) => json!({"value": value, "relation": "gte"}),
    };
    let mut answer = json!({"hits": {"total": total, "hits": Vec::from_iter(found.hits.iter().map(hit))}});
    if let [Aggregated::Terms(terms)] = &found.aggregations[..] {
        let buckets =
            terms.buckets.iter().map(|bucket| json!({"key": plain(&bucket.value), "doc_count": bucket.count}));
        let facet = json!({"buckets": Vec::from_iter(buckets), "sum_other_doc_count": terms.others});
        answer["aggregations"] = json!({"categories": facet});
    }
    answer.to_string().into_bytes()
}
