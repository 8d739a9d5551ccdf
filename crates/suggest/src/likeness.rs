//! `more_like_this`: a query of the words that are frequent in some texts or documents, and rare in the index.
use crate::{Corpus, analyzer_in, count_in, each_word, number_in};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::minimum_should_match;
use epochal_gateway::{Frequency, Visible};
use epochal_model::{Bool, Field, FieldId, FieldKind, Index, Pattern, Query, Schema, SourceFilter};
use epochal_source::Analyzer;
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

const MAX_ITEMS: usize = 100;
const MAX_CLAUSES: usize = 1024;
/// Each is looked up in its shard.
const MAX_WORDS: usize = 20_000;
/// Beside its letters, in a tree and in the steps that count it.
const WORD_BYTES: usize = 200;

/// How often some texts have each word.
type Words = BTreeMap<String, u32>;

struct Likeness<'a> {
    corpus: Corpus<'a>,
    fields: Vec<FieldId>,
    analyzer: Option<Analyzer<'a>>,
    max_words: usize,
    min_repeats: usize,
    holders: RangeInclusive<u64>,
    lengths: RangeInclusive<usize>,
    stop_words: BTreeSet<String>,
    boost: f32,
}

/// What the items of `like` or of `unlike` come to.
#[derive(Default)]
struct Sample {
    of_texts: Words,
    of_fields: BTreeMap<FieldId, Words>,
    has_texts: bool,
    ids: BTreeSet<String>,
}

/// Compiles the options of a `more_like_this`, other than its `boost` and its `_name`.
pub async fn more_like_this(corpus: Corpus<'_>, mut options: Object) -> Result<Query> {
    let (like, unlike) = (options.require("like")?, options.take("unlike"));
    let rule = options.read("minimum_should_match", json::string)?.unwrap_or("30%".into());
    let includes_own = options.read("include", json::flag)?.unwrap_or(false);
    let likeness = Likeness::parse(corpus, options)?;
    let like = likeness.sample(like).await?;
    let unlike = likeness.sample(unlike.unwrap_or(Json::Array(Vec::new()))).await?;
    let documents = corpus.documents().await?;
    let (mut of_documents, mut of_texts) = (Vec::new(), Vec::new());
    for (&field, words) in &like.of_fields {
        of_documents.extend(likeness.choose(&[field], words, &unlike, documents).await?);
    }
    if like.has_texts {
        of_texts = likeness.choose(&likeness.fields, &like.of_texts, &unlike, documents).await?;
    }
    if of_documents.len() + of_texts.len() > MAX_CLAUSES {
        let reason = format!("[more_like_this] is limited to {MAX_CLAUSES} words in all of its fields");
        return Err(Failure::bad_request("too_many_clauses", reason).in_search_phase());
    }
    let mut should = Vec::new();
    for words in [of_documents, of_texts].into_iter().filter(|words| !words.is_empty()) {
        let minimum_should_match = minimum_should_match::required(&rule, words.len())?.max(1);
        should.push(Query::Bool(Bool { should: words, minimum_should_match, ..Bool::default() }));
    }
    let must_not =
        Vec::from_iter((!includes_own && !like.ids.is_empty()).then(|| Query::Ids(like.ids.into_iter().collect())));
    Ok(if should.is_empty() {
        Query::None
    } else {
        Query::Bool(Bool { should, must_not, minimum_should_match: 1, ..Bool::default() })
    })
}

fn has_words(field: &Field) -> bool {
    field.indexed
        && !field.flat
        && !field.is_of_word_prefixes()
        && matches!(field.kind, FieldKind::Text | FieldKind::Keyword)
}

fn fields_with_words(schema: &Schema) -> Vec<FieldId> {
    let is_fit = |field: &Field| has_words(field) && schema.nested_around(&field.path).is_none();
    schema.iter().filter(|(_, field)| is_fit(field)).map(|(id, _)| id).collect()
}

impl<'a> Likeness<'a> {
    fn parse(corpus: Corpus<'a>, mut options: Object) -> Result<Likeness<'a>> {
        let schema = &corpus.index.schema;
        let is_strict = options.read("fail_on_unsupported_field", json::flag)?.unwrap_or(true);
        let mut fields = Vec::new();
        match options.read("fields", json::strings)? {
            None => fields = fields_with_words(schema),
            Some(names) if names.len() > MAX_CLAUSES => return Err(Failure::illegal("[fields] has too many names")),
            Some(names) => {
                for (id, field) in names.iter().filter_map(|name| schema.find(name)) {
                    if is_strict && !matches!(field.kind, FieldKind::Text | FieldKind::Keyword) {
                        let reason = format!("more_like_this only supports text/keyword fields: [{}]", field.name);
                        return Err(Failure::illegal(reason).in_search_phase());
                    }
                    fields.extend((has_words(field) && !fields.contains(&id)).then_some(id));
                }
                let mut others = fields_with_words(schema);
                others.retain(|id| !fields.contains(id));
                for pattern in names.iter().filter(|name| name.contains('*')).map(|name| Pattern::new(name)) {
                    corpus.meter.check_time()?;
                    fields.extend(others.extract_if(.., |id| pattern.fits(&schema.field(*id).name)));
                }
            }
        }
        fields.retain(|&id| schema.nested_around(&schema.field(id).path).is_none());
        let longest = count_in(&mut options, "max_word_length", 0, 0)?;
        let likeness = Likeness {
            corpus,
            fields,
            analyzer: analyzer_in(schema, &mut options, "analyzer")?,
            max_words: count_in(&mut options, "max_query_terms", 25, 1)?,
            min_repeats: count_in(&mut options, "min_term_freq", 2, 0)?,
            holders: count_in(&mut options, "min_doc_freq", 5, 0)?.max(1) as u64
                ..=count_in(&mut options, "max_doc_freq", i32::MAX as usize, 0)? as u64,
            lengths: count_in(&mut options, "min_word_length", 0, 0)?..=if longest == 0 { usize::MAX } else { longest },
            stop_words: options.read("stop_words", json::strings)?.into_iter().flatten().collect(),
            boost: number_in(&mut options, "boost_terms", 0.0)?,
        };
        options.finish().map(|()| likeness)
    }

    async fn sample(&self, items: Json) -> Result<Sample> {
        let Corpus { reader, index, meter } = self.corpus;
        let items = json::one_or_many(items);
        if items.len() > MAX_ITEMS {
            return Err(Failure::illegal(format!("[more_like_this] is limited to {MAX_ITEMS} texts and documents")));
        }
        let mut sample = Sample::default();
        for item in items {
            if !item.is_object() {
                sample.has_texts = true;
                let text = json::string("like", item)?;
                self.fields
                    .first()
                    .map_or(Ok(()), |&first| self.add(index, first, self.analyzer, &text, &mut sample.of_texts))?;
                continue;
            }
            let mut item = Object::new("like", item)?;
            let name = item.read("_index", json::string)?;
            let other = name.as_deref().map(|name| reader.open_index(name)).transpose()?;
            let other = other.as_deref().unwrap_or(index);
            item.drop_default("routing", Json::Null);
            let routing = item.read("routing", json::string)?;
            let mut given = item.take("doc");
            given.iter_mut().for_each(epochal_dsl::numerals::make_strings);
            // As in OpenSearch, [fields] does not narrow a document that is spelt out.
            let fields = if given.is_some() { &fields_with_words(&index.schema) } else { &self.fields };
            let source = match given {
                Some(document) => Visible::whole(document.to_string().into()),
                None => {
                    let id = json::string("_id", item.require("_id")?)?;
                    let found = reader
                        .look_up_source(
                            (name.as_deref().unwrap_or(&other.name), other),
                            &id,
                            routing.as_deref(),
                            &SourceFilter::All,
                        )
                        .await?;
                    sample.ids.insert(id);
                    found.unwrap_or_else(|| Visible::whole("{}".into()))
                }
            };
            item.finish()?;
            let names = BTreeMap::from_iter(fields.iter().map(|&id| (&index.schema.field(id).name, id)));
            for (is_stored, source) in [(false, source.source()), (true, source.indexed())] {
                let is_wanted = |it: &Field| it.stored == is_stored && has_words(it) && names.contains_key(&it.name);
                let is_wanted = Vec::from_iter(other.schema.fields.iter().map(is_wanted));
                if !is_wanted.contains(&true) {
                    continue;
                }
                let scratch = meter.account.part();
                meter.on(&scratch).spend(20 * source.len() * other.schema.max_views_of_a_value(&is_wanted))?;
                let values = meter
                    .in_turn(20 * source.len(), || epochal_source::field_values(&other.schema, source, &is_wanted))?;
                for (theirs, field) in other.schema.iter().filter(|(_, field)| values.get(&field.name).is_some()) {
                    let analyzer =
                        (field.kind == FieldKind::Text).then(|| Analyzer::of_documents(&other.schema, field));
                    let words = sample.of_fields.entry(names[&field.name]).or_default();
                    for text in values[&field.name].as_array().into_iter().flatten().filter_map(Json::as_str) {
                        self.add(other, theirs, analyzer, text, words)?;
                    }
                }
            }
        }
        Ok(sample)
    }

    fn add(
        &self,
        index: &Index,
        field: FieldId,
        analyzer: Option<Analyzer>,
        text: &str,
        words: &mut Words,
    ) -> Result<()> {
        let mut bytes = 0;
        each_word(&index.schema, field, analyzer, text, |token| match words.get_mut(token.word) {
            Some(repeats) => *repeats += 1,
            None if bytes > MAX_WORDS * WORD_BYTES => {}
            None => {
                bytes += WORD_BYTES + 3 * token.word.len();
                words.insert(token.word.into(), 1);
            }
        })?;
        self.corpus.meter.spend(bytes)
    }

    /// The most telling words, each in the field where the most documents have it.
    async fn choose(&self, fields: &[FieldId], words: &Words, unlike: &Sample, documents: u64) -> Result<Vec<Query>> {
        let is_unlike = |field, word: &String| {
            unlike.of_texts.contains_key(word) || unlike.of_fields.get(field).is_some_and(|it| it.contains_key(word))
        };
        let is_telling = |(word, repeats): &(&String, &u32)| {
            **repeats as usize >= self.min_repeats
                && self.lengths.contains(&word.encode_utf16().count())
                && !self.stop_words.contains(*word)
                && !fields.first().is_some_and(|field| is_unlike(field, word))
        };
        let wanted = Vec::from_iter(words.iter().filter(is_telling).map(|(word, _)| word.clone()));
        if wanted.len() * fields.len() > MAX_WORDS {
            let reason = format!("[more_like_this] is limited to {MAX_WORDS} different words, times its [fields]");
            return Err(Failure::illegal(reason));
        }
        let mut commonest = vec![(0, FieldId(0)); wanted.len()];
        for &field in fields {
            let frequencies =
                self.corpus.reader.frequencies(self.corpus.index, field, &wanted, Frequency::OfDocuments).await?;
            commonest
                .iter_mut()
                .zip(frequencies)
                .filter(|(best, new)| *new > best.0)
                .for_each(|(best, new)| *best = (new, field));
        }
        let held = wanted.into_iter().zip(commonest).filter(|(_, (holders, _))| self.holders.contains(holders));
        let mut ranked = Vec::from_iter(held.map(|(word, (holders, field))| {
            let rarity = (((documents + 1) as f64 / (holders + 1) as f64).ln() + 1.0) as f32;
            (words[&word] as f32 * rarity, field, word)
        }));
        ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
        ranked.truncate(self.max_words);
        let least = ranked.last().map_or(1.0, |(score, ..)| *score);
        let query = |(score, field, word): (f32, FieldId, String)| match self.boost {
            0.0 => Query::Term(field, word),
            boost => Query::Boost(Query::Term(field, word).into(), (boost * score / least).clamp(0.0, f32::MAX)),
        };
        Ok(ranked.into_iter().map(query).collect())
    }
}
