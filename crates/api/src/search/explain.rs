//! `explain` and `_explain`: how a score is made up.
//!
//! Each part of the query is run by itself among the hits, at the search's epoch. So every value is one that the engine
//! gives, and there is no second way of scoring to keep in step with the first.

use super::body::SearchBody;
use super::plan::Plan;
use super::profile::Searcher;
use super::rescore::{Rescorer, score_of, scores_among};
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::{sort, url_query};
use epochal_gateway::Reader;
use epochal_model::{BoostMode, FieldId, Function, FunctionScore, Hit, Query, Schema, Search, Seq, WeightedFunction};
use std::collections::BTreeMap;

/// Each takes a search.
const MAX_PARTS: usize = 256;
/// What a part takes for each hit besides its description: its score, and the JSON around that.
const PART_BYTES: usize = 128;
/// A description shows so many characters of what is looked for.
const MAX_SHOWN: usize = 100;

/// A part of a query, with its score in each hit that it matches.
struct Part {
    description: String,
    role: Role,
    scores: BTreeMap<Seq, f32>,
    details: Vec<Part>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Required,
    Optional,
    Filter,
    Excluded,
}

/// A part that has yet to be run.
struct Outline {
    query: Query,
    role: Role,
    /// The product of the boosts around it.
    boost: f32,
}

/// `GET /{index}/_explain/{id}`
pub async fn document(mut request: Request<'_>, index: &str, id: &str) -> Result<Reply> {
    let before = request.account.charged();
    let mut given = request.search_object("explain")?;
    // As in OpenSearch, here the body's query comes before a `q`.
    let of_body = given.take("query");
    url_query::move_into(&mut given, &mut request.params);
    let query = of_body.or(given.take("query")).ok_or_else(|| Failure::invalid("query is missing"))?;
    given.set("query", query);
    let mut body = SearchBody::parse_count(given, Some(index))?;
    body.bytes = request.account.charged() - before;
    let options = request.read_options(None)?;
    request.params.ignore(&["routing"]);
    request.params.finish()?;

    let body = &body;
    let explain = |reader: Reader| async move { own_fault(of_document(&reader, body, index, id).await) };
    Ok(Reply::of_read(request.read(options, explain).await?, |(status, mut out), snapshot| {
        emit!(&mut out, snapshot, "}");
        Reply::new(status, out)
    }))
}

/// The status, and the answer up to its epoch.
async fn of_document(reader: &Reader, body: &SearchBody, index: &str, id: &str) -> Result<(u16, Vec<u8>)> {
    reader.require_all_documents("[_explain]")?;
    let resolved = body.resolve(reader, reader.open_index(index)?)?;
    let (reader, index) = (&*resolved.narrow(reader), resolved.index);
    let searcher = Searcher { reader, index: &index, profile: None, total_as_number: false };
    if body.hybrid().is_some() {
        return Err(super::hybrid::refuse("[_explain]"));
    }
    let search = Plan::new(body, &index.schema, meter_of(reader))?.search;
    let by_id =
        Search { query: Query::Ids([id.into()].into()), sort: vec![sort::NEWEST_FIRST], size: 1, ..search.clone() };
    let hits = searcher.search(&by_id).await?.hits;

    let mut out = Vec::new();
    emit!(&mut out, r#"{"_index":"#, Quoted(&index.name), r#","_id":"#, Quoted(id), r#","matched":"#);
    let Some(hit) = hits.first() else {
        emit!(&mut out, "false");
        return Ok((404, out));
    };
    let whole = Explainer { searcher: &searcher, hits: &hits, parts: 0 }.whole(&search.query).await?;
    emit!(&mut out, Quoted(whole.scores.contains_key(&hit.seq)), r#","explanation":"#);
    whole.write(&mut out, hit.seq);
    Ok((200, out))
}

/// Adds its `_explanation` to the members of each hit.
pub async fn of_hits(
    searcher: &Searcher<'_>,
    query: &Query,
    rescorers: &[Rescorer],
    hits: &[Hit],
    members: &mut Vec<Vec<u8>>,
) -> Result<()> {
    let mut explainer = Explainer { searcher, hits, parts: 0 };
    let mut whole = explainer.whole(query).await?;
    if !rescorers.is_empty() {
        let mut details = vec![whole];
        for rescorer in rescorers {
            details.push(Part { role: Role::Optional, ..explainer.whole(&rescorer.query).await? });
        }
        let scores = hits.iter().map(|hit| (hit.seq, score_of(hit))).collect();
        whole = Part { description: "rescored, if in the window, from:".into(), role: Role::Required, scores, details };
    }
    members.resize(hits.len(), Vec::new());
    for (out, hit) in members.iter_mut().zip(hits) {
        emit!(out, r#","_explanation":"#);
        whole.write(out, hit.seq);
        tokio::task::consume_budget().await;
    }
    Ok(())
}

struct Explainer<'a> {
    searcher: &'a Searcher<'a>,
    hits: &'a [Hit],
    /// So far.
    parts: usize,
}

impl Explainer<'_> {
    async fn whole(&mut self, query: &Query) -> Result<Part> {
        self.run(Outline { query: query.clone(), role: Role::Required, boost: 1.0 }).await
    }

    async fn run(&mut self, Outline { mut query, role, mut boost }: Outline) -> Result<Part> {
        self.parts += 1;
        if self.parts > MAX_PARTS {
            return Err(Failure::illegal(format!("[explain] is limited to a query of {MAX_PARTS} parts")));
        }
        while let Query::Boost(inner, factor) = query {
            boost = (boost * factor).min(f32::MAX);
            query = *inner;
        }
        let meter = meter_of(self.searcher.reader);
        meter.check_time()?;
        let mut description = describe(&self.searcher.index.schema, &query);
        if boost != 1.0 && !description.ends_with(':') {
            description += &format!("^{boost}");
        }
        meter.spend(2 * self.hits.len() * (PART_BYTES + escaped_len(&description)))?;
        let scores = scores_among(self.searcher, &Query::Boost(query.clone().into(), boost), self.hits).await?;
        let mut details = Vec::new();
        for outline in outlines(query, boost).into_iter().filter(|_| matches!(role, Role::Required | Role::Optional)) {
            details.push(Box::pin(self.run(outline)).await?);
        }
        Ok(Part { description, role, scores, details })
    }
}

/// The parts just inside a query.
fn outlines(query: Query, boost: f32) -> Vec<Outline> {
    let each = |queries: Vec<Query>, role, boost| queries.into_iter().map(move |query| Outline { query, role, boost });
    match query {
        Query::Bool(clauses) => each(clauses.must, Role::Required, boost)
            .chain(each(clauses.should, Role::Optional, boost))
            .chain(each(clauses.filter, Role::Filter, 1.0))
            .chain(each(clauses.must_not, Role::Excluded, 1.0))
            .collect(),
        Query::Delegated(both) => outlines(both.run, boost),
        Query::Best(options, _) => each(options, Role::Optional, boost).collect(),
        Query::FunctionScore(scored) if !is_lone_function(&scored) => {
            let alone = |WeightedFunction { filter, function, weight }| {
                let functions = vec![WeightedFunction { filter: Query::All, function, weight }];
                let filtered = FunctionScore::of(Query::Constant(Box::new(filter)));
                FunctionScore { functions, boost_mode: BoostMode::Replace, ..filtered }.into()
            };
            let functions = scored.functions.into_iter().map(alone).collect();
            let boost = if scored.is_boosted_whole { 1.0 } else { boost };
            each(vec![scored.query], Role::Required, boost).chain(each(functions, Role::Optional, 1.0)).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether its score is just the value of one function.
fn is_lone_function(scored: &FunctionScore) -> bool {
    let is_whole =
        matches!(&scored.functions[..], [only] if only.filter == Query::All) && scored.max_factor == f32::MAX;
    is_whole && scored.boost_mode == BoostMode::Replace && matches!(scored.query, Query::Constant(_))
}

fn describe(schema: &Schema, query: &Query) -> String {
    let name = |field: &FieldId| &schema.field(*field).name;
    let shown = |words: &mut dyn Iterator<Item = &String>| {
        String::from_iter(words.flat_map(|word| [' '].into_iter().chain(word.chars())).skip(1).take(MAX_SHOWN))
    };
    match query {
        Query::All => "*:*".into(),
        Query::None => "nothing".into(),
        Query::Term(field, word) => format!("weight({}:{})", name(field), shown(&mut [word].into_iter())),
        Query::Synonyms(field, words) => format!("weight(Synonym({}:{}))", name(field), shown(&mut words.iter())),
        Query::Phrase(field, stretches) => {
            format!("weight({}:\"{}\")", name(field), shown(&mut stretches.iter().flatten().flatten().flatten()))
        }
        Query::LoosePhrase(loose) => {
            format!("weight({}:\"{}\"~{})", name(&loose.field), shown(&mut loose.places.iter().flatten()), loose.slop)
        }
        Query::PhrasePrefix(phrase) => {
            let words = shown(&mut phrase.stretches.iter().flatten().flatten().flatten());
            format!("weight({}:\"{words}*\")", name(&phrase.field))
        }
        Query::Delegated(both) => describe(schema, &both.run),
        Query::Fuzzy(fuzzy) => format!("weight({}:{}~{})", name(&fuzzy.field), fuzzy.word, fuzzy.edits),
        Query::Blended(words, _) => format!("weight(Blended({}))", shown(&mut words.iter().map(|(_, word, _)| word))),
        Query::Terms(field, words) => format!("{}:({})", name(field), shown(&mut words.iter())),
        Query::Ids(ids) => format!("_id:({})", shown(&mut ids.iter())),
        Query::TermRange(field, ..) | Query::NumberRange(field, ..) => format!("{} is in a range", name(field)),
        Query::Numbers(field, _) => format!("{} is one of some values", name(field)),
        Query::Wildcard(wildcard) => format!("{} fits a pattern", name(&wildcard.field)),
        Query::Nearest(it) => format!("one of the {} nearest in {}", it.k, name(&it.target.field)),
        Query::Script(_) => "a script".into(),
        Query::Nested(_) => "the nested objects that match".into(),
        Query::Within(field, _) => format!("{} is in an area", name(field)),
        Query::Exists(field) => format!("{} exists", name(field)),
        Query::Constant(inner) => format!("ConstantScore({})", describe(schema, inner).trim_end_matches(':')),
        Query::Boost(inner, _) => describe(schema, inner),
        Query::Bool(_) => "sum of:".into(),
        Query::Best(_, 0.0) => "max of:".into(),
        Query::Best(_, others) => format!("max plus {others} times others of:"),
        Query::FunctionScore(scored) if is_lone_function(scored) => {
            let WeightedFunction { function, weight, .. } = &scored.functions[0];
            match function {
                Function::Constant(value) => format!("weight {}", *value as f32 * weight),
                Function::Value(field, _) | Function::ValueOfObject(field, ..) => {
                    format!("field value function of {}, weight {weight}", name(field))
                }
                Function::Feature(field, _) => format!("rank feature of {}", name(field)),
                Function::Decay(field, _) | Function::DecayOfObject(field, ..) => {
                    format!("decay function of {}, weight {weight}", name(field))
                }
                Function::Similarity(target) => format!("knn_score of {}, weight {weight}", name(&target.field)),
                Function::Script(_) | Function::Listed(..) => format!("script score function, weight {weight}"),
                Function::Random(..) => format!("random score function, weight {weight}"),
            }
        }
        Query::FunctionScore(scored) => {
            // Tools such as Quepid open only the parts that are in Lucene's words.
            let whole = match scored.boost_mode {
                BoostMode::Multiply => "product",
                BoostMode::Sum => "sum",
                BoostMode::Average => "half the sum",
                BoostMode::Max => "max",
                BoostMode::Min => "min",
                BoostMode::Replace => "boost mode [replace],",
            };
            format!("function score, score mode [{:?}], {whole} of:", scored.score_mode).to_lowercase()
        }
        _ => "a part that is not broken down".into(),
    }
}

impl Part {
    fn write(&self, out: &mut Vec<u8>, seq: Seq) {
        let score = self.scores.get(&seq).copied();
        let (value, verdict) = match (self.role, score) {
            (_, None) => (0.0, "no match on "),
            (Role::Filter, Some(_)) => (0.0, "match on required clause "),
            (Role::Excluded, Some(_)) => (0.0, "match on prohibited clause "),
            (_, Some(score)) => (score, ""),
        };
        let description = format!("{verdict}{}", self.description);
        emit!(out, r#"{"value":"#, Quoted(value), r#","description":"#, Quoted(description), r#","details":["#);
        let is_telling =
            |part: &&Part| part.scores.contains_key(&seq) || matches!(part.role, Role::Required | Role::Filter);
        separated(out, self.details.iter().filter(is_telling), |out, part| part.write(out, seq));
        emit!(out, "]}");
    }
}
