//! `suggest` with `completion`: the heaviest inputs that begin as a text does.
//!
//! Every beginning of an input is a term, and a column has the weights. So a search by descending weight gives the
//! candidates, each with a bound on its score, and their sources tell which of their inputs are meant.
use crate::beginnings::beginnings;
use crate::{Corpus, Describe, analyzer_in, count_in, number_in, room_for, score_of};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_dsl::sort;
use epochal_model::cost::CostMeter;
use epochal_model::{
    Bool, Document, Field, FieldId, FieldKind, Hit, Query, Search, Seq, SortBy, SortKey, SortMode, SourceFilter, Value,
    Variety,
};
use epochal_source::{
    Analyzer, Completion, MAX_SEARCH_COST, completion_keys, completions, context_term, contexts_of, normalized, texts,
};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_SIZE: usize = 1000;
const MAX_CONTEXTS: usize = 64;
/// Equal weights go by their texts, among at least so many of the newest documents.
const FIRST_PAGE: usize = 24;
const LAST_PAGE: usize = 1024;
/// Finding a source's inputs and analyzing them is like scanning it so many times, and takes as much memory.
const WORK_FOR_A_BYTE: usize = 40;
const BYTES_FOR_A_CONTEXT: usize = 64;

struct Suggester<'a> {
    corpus: Corpus<'a>,
    id: FieldId,
    field: &'a Field,
    size: usize,
    skips_duplicates: bool,
    /// The beginnings that count, each with its boost, which is 0 unless the search is fuzzy.
    beginnings: BTreeMap<String, u32>,
    contexts: Vec<Context>,
}

struct Context {
    name: String,
    value: String,
    boost: f32,
    is_prefix: bool,
}

/// The best input of one document.
struct Found {
    hit: Hit,
    /// It breaks ties, since a reissue renews the seq of the hit.
    seq_no: Seq,
    text: String,
    score: f32,
    /// Its own, and those of the whole document. Many inputs may share each.
    contexts: [Arc<Met>; 2],
}

/// Some contexts that were asked for, with the highest of their boosts.
#[derive(Default)]
struct Met {
    values: BTreeMap<String, BTreeSet<String>>,
    boost: f32,
    bytes: usize,
}

pub async fn suggest(corpus: Corpus<'_>, mut options: Object, text: &str, describe: Describe<'_>) -> Result<Vec<u8>> {
    let Corpus { index, meter, .. } = corpus;
    let name = json::string("field", options.require("field")?)?;
    let found = index.schema.find(&name).filter(|(_, field)| field.variety() == Some(Variety::Completion));
    let unfit = || Failure::illegal(format!("Field [{name}] is not a completion suggest field")).in_search_phase();
    let (id, field) = found.ok_or_else(unfit)?;
    let of_contexts = contexts_of(field).filter_map(|(_, path)| Some(index.schema.find(path?)?.0));
    of_contexts.chain([id]).try_for_each(|id| corpus.reader.require_shown(index, id))?;
    let analyzer = analyzer_in(&index.schema, &mut options, "analyzer")?;
    let analyzer = analyzer.unwrap_or(Analyzer::of_searches(&index.schema, field));
    let keys = completion_keys(field, analyzer, text, &CostMeter::new(MAX_SEARCH_COST / 16))?;
    let size = count_in(&mut options, "size", 5, 1)?;
    if size > MAX_SIZE {
        return Err(Failure::illegal(format!("[completion] is limited to {MAX_SIZE} suggestions")));
    }
    // An index is like one of OpenSearch's that has one shard.
    let of_shard = count_in(&mut options, "shard_size", size, 1)?;
    let size = if meter.cluster_version >= ClusterVersion::V10 { size.min(of_shard) } else { size };
    let skips_duplicates = options.read("skip_duplicates", json::flag)?.unwrap_or(false);
    let contexts = parse_contexts(field, options.take("contexts"))?;
    let fuzzy = options.take("fuzzy").filter(|fuzzy| json::as_flag(fuzzy) != Some(false));
    options.finish()?;
    let beginnings = beginnings(corpus, id, keys, fuzzy).await?;

    let best = Suggester { corpus, id, field, size, skips_duplicates, beginnings, contexts }.best().await?;
    let documents = describe(best.iter().map(|it| it.hit.clone()).collect()).await?;
    meter.spend(best.iter().zip(&documents).map(|(it, document)| room_for(&it.text) + 3 * document.len()).sum())?;
    meter.spend(best.iter().flat_map(|it| &it.contexts).map(|met| 4 * met.bytes).sum())?;
    let mut out = Vec::new();
    emit!(
        &mut out,
        r#"[{"text":"#,
        Quoted(text),
        r#","offset":0,"length":"#,
        text.encode_utf16().count(),
        r#","options":["#
    );
    separated(&mut out, best.iter().zip(&documents), |out, (found, document)| {
        emit!(out, r#"{"text":"#, Quoted(&found.text), r#","_index":"#, Quoted(&index.name));
        emit!(out, r#","_score":"#, Quoted(score_of(found.score)), &document[..]);
        let mut contexts = BTreeMap::<_, BTreeSet<&str>>::new();
        for (name, values) in found.contexts.iter().flat_map(|met| &met.values) {
            contexts.entry(name).or_default().extend(values.iter().map(String::as_str));
        }
        if !contexts.is_empty() {
            emit!(out, r#","contexts":"#, Quoted(&contexts));
        }
        out.push(b'}');
    });
    emit!(&mut out, "]}]");
    Ok(out)
}

fn parse_contexts(field: &Field, given: Option<Json>) -> Result<Vec<Context>> {
    let mut contexts = Vec::new();
    for (name, values) in given.map(|it| json::members("contexts", it)).transpose()?.unwrap_or_default() {
        if contexts_of(field).all(|(known, _)| known != name) {
            return Err(Failure::illegal(format!("Unknown context name [{name}]")).in_search_phase());
        }
        for value in json::one_or_many(values) {
            let mut options = Object::or_shorthand("contexts", "context", value)?;
            contexts.push(Context {
                name: name.clone(),
                value: epochal_source::parse_keyword(&options.require("context")?)?.into(),
                boost: number_in(&mut options, "boost", 1.0)?.trunc(),
                is_prefix: options.read("prefix", json::flag)?.unwrap_or(false),
            });
            options.finish()?;
            if contexts.len() > MAX_CONTEXTS {
                return Err(Failure::illegal(format!("[completion] is limited to {MAX_CONTEXTS} [contexts]")));
            }
        }
    }
    if contexts.is_empty() && contexts_of(field).next().is_some() {
        return Err(Failure::illegal("Missing mandatory contexts in context query").in_search_phase());
    }
    Ok(contexts)
}

fn score(weight: f32, boost: f32) -> f32 {
    if boost == 0.0 { weight } else { (weight.max(1.0) * boost).min(f32::MAX) }
}

impl Suggester<'_> {
    /// Reads one list for each boost, the highest first, for as long as it could have something better.
    async fn best(&self) -> Result<Vec<Found>> {
        let mut best: Vec<Found> = Vec::new();
        let mut seen = BTreeSet::<Seq>::new();
        let by_weight = SortKey::new(SortBy::Field(self.id, SortMode::Max), true);
        for (boost, query) in self.lists() {
            let (sort, size) = (vec![by_weight.clone(), sort::LAST_WRITTEN_FIRST], FIRST_PAGE.max(2 * self.size));
            let mut search =
                Search { query, sort, after: None, from: 0, size, count_up_to: 0, aggregations: Vec::new() };
            loop {
                let mut hits = self.corpus.reader.search(self.corpus.index, &search).await?.hits;
                search.after = hits.get(search.size - 1).map(|hit| hit.sort.to_vec());
                let bound = |values: &[Option<Value>]| match values[0] {
                    Some(Value::Number(weight)) => score(weight as f32, boost),
                    _ => 0.0,
                };
                let least = |best: &[Found]| best.get(self.size - 1).map_or(-1.0, |last| last.score);
                hits.retain(|hit| bound(&hit.sort) >= least(&best) && seen.insert(hit.seq));
                self.consider(hits, &mut best).await?;
                if search.after.as_ref().is_none_or(|last| bound(last) <= least(&best)) {
                    break;
                }
                search.size = search.size.max(LAST_PAGE.min(4 * search.size));
            }
        }
        Ok(best)
    }

    fn lists(&self) -> Vec<(f32, Query)> {
        let mut by_boost = BTreeMap::<u32, Vec<String>>::new();
        self.beginnings.iter().for_each(|(word, boost)| by_boost.entry(*boost).or_default().push(word.clone()));
        let mut filters = BTreeMap::<u32, Vec<Query>>::new();
        self.contexts.iter().for_each(|it| filters.entry(it.boost as u32).or_default().push(self.candidates_in(it)));
        filters.extend(self.contexts.is_empty().then(|| (0, vec![Query::All])));
        let mut lists = Vec::new();
        for (own, words) in &by_boost {
            for (other, should) in &filters {
                let filter = vec![Query::Terms(self.id, words.clone().into())];
                let query = Bool { filter, should: should.clone(), minimum_should_match: 1, ..Bool::default() };
                lists.push((*own as f32 + *other as f32, Query::Bool(query)));
            }
        }
        lists.sort_by(|a, b| b.0.total_cmp(&a.0));
        lists
    }

    /// Matches at least the documents that have an input in a context.
    fn candidates_in(&self, context: &Context) -> Query {
        let schema = &self.corpus.index.schema;
        let own = Query::Terms(self.id, [context_term(&context.name, &context.value)].into());
        let path = contexts_of(self.field).find(|(name, _)| *name == context.name).and_then(|(_, path)| path);
        let is_whole = |it: &Field| it.kind == FieldKind::Keyword && it.indexed;
        match path.and_then(|path| schema.find(path)) {
            _ if context.is_prefix => Query::All,
            None => own,
            Some((id, field)) if is_whole(field) && !field.flat && field.variety().is_none() => {
                let should = vec![own, Query::Terms(id, [context.value.clone()].into())];
                Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() })
            }
            Some(_) => Query::All,
        }
    }

    async fn consider(&self, hits: Vec<Hit>, best: &mut Vec<Found>) -> Result<()> {
        let Corpus { reader, index, meter } = self.corpus;
        let mut includes = index.schema.paths_into(self.field);
        for path in contexts_of(self.field).filter_map(|(_, path)| path) {
            match index.schema.find(path) {
                Some((_, field)) => includes.extend(index.schema.paths_into(field)),
                None => includes.push(path.to_owned()),
            }
        }
        let documents = reader.fetch(index, &hits, &SourceFilter::Paths { includes, excludes: Vec::new() }).await?;
        let sizes = || documents.iter().map(Document::bytes);
        let scratch = meter.account.part();
        meter.on(&scratch).spend(WORK_FOR_A_BYTE * sizes().max().unwrap_or(0))?;
        meter.in_turn(WORK_FOR_A_BYTE * sizes().sum::<usize>(), || {
            hits.into_iter()
                .zip(&documents)
                .try_for_each(|(hit, it)| self.best_of(hit, it).map(|found| best.extend(found)))
        })??;
        best.sort_by(|a, b| b.score.total_cmp(&a.score).then_with(|| (&a.text, a.seq_no).cmp(&(&b.text, b.seq_no))));
        let mut shown = BTreeSet::new();
        let mut documents = BTreeSet::new();
        best.retain(|it| {
            let is_new = !(documents.contains(&it.hit.seq) || self.skips_duplicates && !shown.insert(it.text.clone()));
            is_new && documents.insert(it.hit.seq)
        });
        best.truncate(self.size);
        Ok(())
    }

    /// The inputs of a document that are meant.
    fn best_of(&self, hit: Hit, document: &Document) -> Result<Vec<Found>> {
        let schema = &self.corpus.index.schema;
        let values_of = |id| {
            let (extent, mut values) = (schema.extent_at(document.epoch).unwrap_or(schema.extent()), Vec::new());
            let source = document.source.as_deref().unwrap_or_default();
            texts(schema, extent, source, id, |text| values.push(text.to_owned())).map(|()| values)
        };
        let mut shared = Vec::new();
        for (name, (id, field)) in contexts_of(self.field).filter_map(|(name, path)| Some((name, schema.find(path?)?)))
        {
            let limit = field.ignore_above;
            let is_indexed = |value: &String| limit.is_none_or(|limit| value.encode_utf16().count() <= limit as usize);
            for value in values_of(id)?.into_iter().filter(is_indexed) {
                self.corpus.meter.check_time()?;
                // A value that its field has passed over is no context.
                let value = normalized(schema, field, &value);
                shared.extend(value.ok().map(|value| (name, value.into_owned())));
            }
        }
        let (shared, mut own_contexts) =
            (self.met(shared.iter().map(|(name, value)| (*name, &value[..])))?, Arc::default());
        let (analyzer, mut found) = (Analyzer::of_documents(schema, self.field), Vec::new());
        for value in values_of(self.id)? {
            completions(
                self.field,
                &value,
                |Completion { input, weight, contexts, repeats_contexts }| -> Result<()> {
                    if !repeats_contexts {
                        own_contexts = self.met(contexts.iter().copied())?;
                    }
                    self.corpus.meter.check_time()?;
                    let keys = completion_keys(self.field, analyzer, input, &CostMeter::unlimited())?;
                    let beginning = |key: &String| {
                        self.beginnings.range::<String, _>(..=key).next_back().filter(|it| key.starts_with(it.0))
                    };
                    let Some(own) = keys.iter().filter_map(beginning).map(|(_, boost)| *boost).max() else {
                        return Ok(());
                    };
                    if self.contexts.is_empty() || !own_contexts.values.is_empty() || !shared.values.is_empty() {
                        let score = score(weight as f32, own as f32 + own_contexts.boost.max(shared.boost));
                        let contexts = [own_contexts.clone(), shared.clone()];
                        found.push(Found {
                            hit: hit.clone(),
                            seq_no: document.seq,
                            text: input.into(),
                            score,
                            contexts,
                        });
                    }
                    if found.len() == 2 * MAX_SIZE {
                        self.keep_best(&mut found);
                    }
                    Ok(())
                },
            )?;
        }
        self.keep_best(&mut found);
        Ok(found)
    }

    fn met<'c>(&self, contexts: impl Iterator<Item = (&'c str, &'c str)>) -> Result<Arc<Met>> {
        let mut met = Met::default();
        for (name, value) in contexts {
            let fits =
                |it: &&Context| it.name == name && (it.value == value || it.is_prefix && value.starts_with(&it.value));
            if let Some(highest) = self.contexts.iter().filter(fits).map(|it| it.boost).reduce(f32::max) {
                met.boost = met.boost.max(highest);
                if met.values.entry(name.into()).or_default().insert(value.into()) {
                    met.bytes += BYTES_FOR_A_CONTEXT + name.len() + value.len();
                }
            }
        }
        self.corpus.meter.spend(met.bytes).map(|()| met.into())
    }

    fn keep_best(&self, found: &mut Vec<Found>) {
        found.sort_by(|a, b| {
            b.score.total_cmp(&a.score).then_with(|| a.text.to_lowercase().cmp(&b.text.to_lowercase()))
        });
        found.truncate(if self.skips_duplicates { self.size } else { 1 });
    }
}
