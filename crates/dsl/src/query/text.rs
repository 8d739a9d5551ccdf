//! The queries whose text is analyzed, and those for words that are unfinished or misspelled.

use super::leaves::Searched;
use super::search_box::{any_term, delegated};
use super::{COPIES_OF_A_KEYWORD, Compiler, MAX_CLAUSES, NO_CHOICE, require_optional};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::cost::CostMeter;
use epochal_model::{
    Bool, FieldId, FieldKind, Fuzzy, LoosePhrase, PhrasePrefix, Query, Reading, Stretch, Symbol, Variety,
};
use epochal_source::{Analyzer, MAX_SEARCH_COST, Purpose};
use serde_json::Value as Json;
use std::ops::Bound;

const DEFAULT_EXPANSIONS: u64 = 50;
/// Stop words are no clauses, so a text may have more words than a query has clauses.
const MAX_WORDS: usize = 4 * MAX_CLAUSES;
/// Some hundreds of words take less, in nanoseconds and in bytes.
const USUAL_ANALYSIS_COST: u64 = 250_000;

/// How the words of a text are to be found.
#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    /// `match`
    Words,
    /// `match_bool_prefix`: the last word may be unfinished.
    AsTyped,
    /// `match_phrase`
    Phrase,
    /// `match_phrase_prefix`
    PhraseAsTyped,
}

/// A text, and the options that hold for every field that it is looked for in.
#[derive(Clone)]
pub struct Wanted {
    pub manner: Manner,
    pub value: Json,
    pub analyzer: Option<String>,
    pub is_lenient: bool,
    /// Whether a `*` followed the text, so that its last word is unfinished whatever comes after that.
    pub is_prefix: bool,
    pub needs_all: bool,
    pub rule: Option<String>,
    pub wordless_matches: bool,
    /// Whether a synonym of several words is a phrase.
    pub keeps_synonyms_whole: bool,
    pub fuzziness: Option<Fuzziness>,
    pub slop: u32,
    /// How many words the unfinished last one of a phrase may stand for.
    pub completions: usize,
    /// Whether the field at hand has shingles of another that is searched too.
    pub is_beside_its_words: bool,
}

#[derive(Clone, Copy)]
pub struct Fuzziness {
    /// The lengths from which a word may have one edit, and two.
    pub lengths: [usize; 2],
    pub swaps: bool,
    pub fixed: usize,
    pub max_words: usize,
}

impl Wanted {
    fn without_words(&self) -> Query {
        if self.wordless_matches { Query::All } else { NO_CHOICE }
    }
}

impl<'a> Compiler<'a> {
    pub(super) fn analyzer_for(&self, field: FieldId, wanted: &Wanted) -> Result<Analyzer<'a>> {
        if let Some(name) = &wanted.analyzer {
            return self.analyzer_named(name);
        }
        let field = self.schema.field(field);
        let analyzer = Analyzer::of_searches(self.schema, field);
        // So in OpenSearch a word in quotes finds the longer ones that it begins, if all fields are searched.
        let is_phrase = matches!(wanted.manner, Manner::Phrase | Manner::PhraseAsTyped);
        Ok(if is_phrase && field.is_of_prefixes() { analyzer.of_single_words() } else { analyzer })
    }

    fn analyzer_named(&self, name: &str) -> Result<Analyzer<'a>> {
        let analyzer = Analyzer::named(self.schema, name);
        analyzer.ok_or_else(|| Failure::against_mapping(format!("analyzer [{name}] not found")))
    }

    /// The options that `match` and `multi_match` share.
    pub(super) fn wanted(&self, manner: Manner, options: &mut Object) -> Result<Wanted> {
        let mut wanted = Wanted::parse(manner, options)?;
        // Its number takes the place of `max_expansions`.
        if let Some(words) = options.choice("fuzzy_rewrite", &[("top_terms_blended_freqs_50", 50)])?
            && let Some(fuzziness) = &mut wanted.fuzziness
            && self.meter.cluster_version >= ClusterVersion::V10
        {
            fuzziness.max_words = words;
        }
        Ok(wanted)
    }

    pub(super) fn full_text(&mut self, manner: Manner, name: &str, options: &mut Object) -> Result<Query> {
        let is_lenient = options.read("lenient", json::flag)?.unwrap_or(false);
        let query = self.in_field(name, &Wanted { is_lenient, ..self.wanted(manner, options)? });
        self.forgiven(query, is_lenient)
    }

    pub(super) fn prefix(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let value = self.text(name, &options.require("value")?)?;
        super::patterns::allow_constant_rewrite(options)?;
        if options.read("case_insensitive", json::flag)? == Some(true) {
            let Some((field, _)) = self.terms_of("wildcard", name)? else { return Ok(Query::None) };
            return self.across_shingles(field, &value, |compiler, id, text, is_whole| {
                let name = if id == field { name } else { &compiler.schema.field(id).name };
                compiler.in_any_case(name, text, (!is_whole).then_some(Symbol::Any))
            });
        }
        self.prefix_in(name, value)
    }

    fn prefix_in(&mut self, name: &str, value: String) -> Result<Query> {
        if let Searched::Flat(key) = self.look_up(name)? {
            return Ok(Query::beginning_with(key.field(), key.term(&value)));
        }
        let Some(field) = self.words_of("prefix", name)? else { return Ok(Query::None) };
        self.begun_by(field, self.normalized(field, value)?, false)
    }

    pub(super) fn fuzzy(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let value = self.text(name, &options.require("value")?)?;
        let lengths = options.read("fuzziness", lengths)?;
        let lengths = self.lengths_as_typed(lengths.unwrap_or(AUTO), &value);
        let fuzziness = Fuzziness::parse(lengths, "transpositions", options)?;
        self.near_in(name, value, &fuzziness)
    }

    pub(super) fn near_in(&mut self, name: &str, value: String, fuzziness: &Fuzziness) -> Result<Query> {
        let Some((field, key)) = self.terms_of("fuzzy", name)? else { return Ok(Query::None) };
        Ok(match self.near(field, value, fuzziness)? {
            query if key.is_empty() => query,
            Query::Fuzzy(fuzzy) => {
                let fixed = key.chars().count() + fuzzy.fixed;
                let word = key + &fuzzy.word;
                if word.chars().count() > Fuzzy::MAX_CHARS {
                    let reason = format!("[fuzzy] takes {} characters, with the key of [{name}]", Fuzzy::MAX_CHARS);
                    return Err(Failure::against_mapping(reason));
                }
                self.constant(Query::Fuzzy(Fuzzy { word, fixed, ..fuzzy }))
            }
            Query::Term(_, word) => self.constant(Query::Term(field, key + &word)),
            _ => unreachable!("a word is either exact or fuzzy"),
        })
    }

    /// The field, if it is mapped, for a query that only texts and keywords have.
    pub(super) fn words_of(&self, query: &str, name: &str) -> Result<Option<FieldId>> {
        let reason = || format!("[{query}] needs a text or a keyword, and [{name}] is neither");
        match self.look_up(name)? {
            Searched::Unmapped => Ok(None),
            Searched::Keyword(field) if self.is_address(field) => Err(Failure::misfit(reason())),
            Searched::Text(field) | Searched::Keyword(field) => Ok(Some(field)),
            Searched::Number(..) => Err(Failure::misfit(reason())),
            Searched::Id => Err(Failure::without_terms(reason())),
            Searched::Flat(_) => Err(Failure::against_mapping(reason())),
        }
    }

    pub(super) fn in_field(&mut self, name: &str, wanted: &Wanted) -> Result<Query> {
        let text = self.text(name, &wanted.value)?;
        let searched = match self.look_up(name) {
            // As in OpenSearch, a text is analyzed before anybody asks whether its field can be searched.
            Err(_) if self.has_no_words_for(name, &text, wanted)? => return Ok(wanted.without_words()),
            searched => searched?,
        };
        let field = match (searched, &wanted.fuzziness) {
            (Searched::Text(field), _) => field,
            (Searched::Unmapped, _) => return Ok(NO_CHOICE),
            _ if wanted.manner == Manner::PhraseAsTyped => {
                return Err(Failure::misfit(format!("a phrase prefix needs a text, and [{name}] is not one")));
            }
            _ if wanted.analyzer.is_some() => return self.words_as_values(name, &text, wanted),
            (Searched::Keyword(field), _) if wanted.manner == Manner::AsTyped => {
                return Ok(Query::beginning_with(field, self.normalized(field, text)?));
            }
            (other, None) => return self.equal_to(name, other, &wanted.value),
            (_, Some(fuzziness)) => return self.near_in(name, text, fuzziness),
        };
        self.in_text(field, text, wanted)
    }

    fn has_no_words_for(&mut self, name: &str, text: &str, wanted: &Wanted) -> Result<bool> {
        let Some((field, _)) = self.schema.find(name).filter(|(_, field)| field.kind == FieldKind::Text) else {
            return Ok(false);
        };
        let analyzer = self.analyzer_for(field, wanted)?;
        let stretches = self.stretches(analyzer, text, wanted)?;
        Ok(stretches.is_some_and(|stretches| stretches.iter().all(is_gap)))
    }

    /// The field is not looked at if an analyzer is named, and there is no fuzziness.
    pub(super) fn in_text(&mut self, field: FieldId, text: String, wanted: &Wanted) -> Result<Query> {
        let analyzer = self.analyzer_for(field, wanted)?;
        let query = self.analyzed(field, analyzer, &text, wanted)?;
        let query = self.or_at_the_end(query, analyzer, &text, wanted)?;
        let query = self.or_in_any_reading(query, field, analyzer, &text, wanted)?;
        // In an older field, a document's shingles join even the words that its analyzer has added. They may be of either kind.
        let Some(other) = analyzer.following_readings() else { return Ok(query) };
        Ok(match self.analyzed(field, other, &text, wanted)? {
            other if other == query || other == wanted.without_words() => query,
            other => Query::Best(vec![query, other], 0.0),
        })
    }

    /// With synonyms of several words, the shingles of each reading are a phrase of their own. If the readings are many,
    /// the field of the single words stands in, where one phrase holds them all. Neither is added where it could find
    /// nothing more, since it would only make the scores differ from OpenSearch's.
    fn or_in_any_reading(
        &mut self,
        query: Query,
        field: FieldId,
        analyzer: Analyzer,
        text: &str,
        wanted: &Wanted,
    ) -> Result<Query> {
        if !(matches!(wanted.manner, Manner::Phrase | Manner::PhraseAsTyped) && analyzer.mixes_readings()) {
            return Ok(query);
        }
        let run = if let Query::Delegated(both) = &query { &both.run } else { &query };
        let finds_all = wanted.is_beside_its_words || matches!(run, Query::Term(..) | Query::Synonyms(..));
        if finds_all && self.meter.cluster_version >= ClusterVersion::V10 {
            return Ok(query);
        }
        let other = match self.analyze(|cost| analyzer.shingles_of_each_way(text, MAX_WORDS, cost))? {
            Some(stretches) if stretches.is_empty() => return Ok(query),
            Some(stretches) => self.added(|it| it.of_stretches(field, analyzer, text, Some(stretches), wanted))?,
            None => {
                self.added(|it| it.in_text(it.schema.shingle_fields(it.schema.field(field))[0], text.into(), wanted))?
            }
        };
        Ok(match other.filter(|other| *other != query) {
            Some(other) => Query::Best(vec![query, other], 0.0),
            None => query,
        })
    }

    /// If the unfinished last shingle of a phrase ends in the gaps of stop words, the end of a document fills those too.
    /// OpenSearch pads its shingles there, and here the field of the single words stands in.
    fn or_at_the_end(&mut self, query: Query, analyzer: Analyzer, text: &str, wanted: &Wanted) -> Result<Query> {
        let Query::LoosePhrase(LoosePhrase { field, places, slop: 0, completions: Some(_) }) = &query else {
            return Ok(query);
        };
        let (last, earlier) = places.split_last().expect("a phrase has a word");
        let ends_in_one_gap = |shingle: &String| shingle.ends_with(' ') && !shingle.ends_with("  ");
        let is_padded =
            wanted.analyzer.is_none() && matches!(self.schema.field(*field).variety(), Some(Variety::Shingles(_)));
        if !(is_padded && last.iter().any(|shingle| shingle.ends_with(' '))) {
            return Ok(query);
        }
        let fields = self.schema.shingle_fields(self.schema.field(*field));
        let end = self.analyze(|cost| Some(end_of_words(analyzer, text, cost)))?;
        let text = end.and_then(|end| text.get(..end)).unwrap_or(text);
        let must = vec![self.in_text(fields[0], text.into(), &Wanted { manner: Manner::Phrase, ..wanted.clone() })?];
        // There any word would fill an earlier gap.
        let filter = earlier.iter().filter(|it| !it.is_empty()).map(|it| Query::Synonyms(*field, it.clone())).collect();
        // Any word may complete the last gap, but none may be in those before it.
        let mut must_not = Vec::new();
        if !last.iter().any(ends_in_one_gap) {
            must_not.extend(last.iter().flat_map(|shingle| with_a_gap_filled(&fields, shingle)));
            self.add_clauses(must_not.len())?;
        }
        Ok(Query::Best(vec![query, Query::Bool(Bool { must, filter, must_not, ..Bool::default() })], 0.0))
    }

    fn analyzed(&mut self, field: FieldId, analyzer: Analyzer, text: &str, wanted: &Wanted) -> Result<Query> {
        let counts_repeats = self.meter.cluster_version >= ClusterVersion::V10;
        let stretches =
            self.stretches(if counts_repeats { analyzer.with_repeats() } else { analyzer }, text, wanted)?;
        self.of_stretches(field, analyzer, text, stretches, wanted)
    }

    fn of_stretches(
        &mut self,
        field: FieldId,
        analyzer: Analyzer,
        text: &str,
        stretches: Option<Vec<Stretch>>,
        wanted: &Wanted,
    ) -> Result<Query> {
        self.add_clauses(stretches.as_ref().map_or(MAX_WORDS, |it| it.iter().flatten().flatten().flatten().count()))?;
        let mut stretches = stretches.unwrap_or_default();
        // A filter can make words far longer than the text, and each is copied as a keyword is.
        let bytes: usize = stretches.iter().flatten().flatten().flatten().map(String::len).sum();
        self.meter.spend(COPIES_OF_A_KEYWORD * bytes.saturating_sub(text.len()))?;

        // Where a synonym has several words, OpenSearch does not look at what follows the last.
        let is_unfinished = self.is_unfinished(analyzer, text, &stretches, wanted)?
            || wanted.manner == Manner::AsTyped && self.is_graph(&stretches);
        while stretches.pop_if(|stretch| is_gap(stretch)).is_some() {}
        let skipped = stretches.drain(..stretches.iter().take_while(|stretch| is_gap(stretch)).count()).len();
        if stretches.is_empty() {
            return Ok(wanted.without_words());
        }
        let is_phrase = wanted.manner == Manner::Phrase && (stretches.len() > 1 || has_several_words(&stretches[0]));
        if wanted.manner == Manner::PhraseAsTyped || is_phrase {
            return self.phrase(field, stretches, skipped == 0, wanted);
        }
        let has_late_synonyms = skipped > 0 && stretches[0].len() > 1;
        if wanted.manner == Manner::Phrase && has_late_synonyms {
            // After a stop word Lucene takes this for a phrase of one stretch, and scores its synonyms apart.
            let is_possible = !self.schema.field(field).is_of_prefixes();
            return any_term(
                field,
                stretches.into_iter().flatten().flatten().flatten().filter(|_| is_possible).collect(),
            );
        }
        // Lucene spares a lone word its `minimum_should_match`, unless it has synonyms and follows a stop word.
        let is_lone = stretches.len() == 1 && !has_several_words(&stretches[0]) && !has_late_synonyms;
        let last = stretches.len() - 1;
        let mut clauses = Vec::with_capacity(stretches.len());
        let mut follows_a_gap = skipped > 0;
        for (number, stretch) in stretches.into_iter().enumerate() {
            let is_gap = is_gap(&stretch);
            if !is_gap {
                clauses.push(self.stretch(field, stretch, wanted, is_unfinished && number == last, follows_a_gap)?);
            }
            follows_a_gap = is_gap;
        }
        match wanted.needs_all {
            _ if is_lone => Ok(clauses.remove(0)),
            true => require_optional(Bool { must: clauses, ..Bool::default() }, wanted.rule.as_deref()),
            false => require_optional(Bool { should: clauses, ..Bool::default() }, wanted.rule.as_deref()),
        }
    }

    /// `None` if the text has too many words, or is too costly to analyze.
    fn stretches(&self, analyzer: Analyzer, text: &str, wanted: &Wanted) -> Result<Option<Vec<Stretch>>> {
        let purpose = match wanted.manner {
            Manner::Words | Manner::AsTyped => Purpose::Words,
            Manner::Phrase | Manner::PhraseAsTyped if wanted.slop > 0 => Purpose::SloppyPhrase,
            Manner::Phrase | Manner::PhraseAsTyped => Purpose::Phrase,
        };
        self.analyze(|cost| analyzer.stretches_within(text, MAX_WORDS, purpose, cost))
    }

    /// The readings of a text that come straight after a stop word.
    pub(super) fn readings_after_gaps(&self, field: FieldId, text: &str, wanted: &Wanted) -> Result<Vec<Reading>> {
        let stretches = self.stretches(self.analyzer_for(field, wanted)?, text, wanted)?.unwrap_or_default();
        Ok(stretches.windows(2).filter(|pair| is_gap(&pair[0])).flat_map(|pair| pair[1].clone()).collect())
    }

    /// Whether the last word of a text is a prefix. One with a space or a stop after it is finished.
    fn is_unfinished(&self, analyzer: Analyzer, text: &str, stretches: &[Stretch], wanted: &Wanted) -> Result<bool> {
        Ok(wanted.is_prefix
            || wanted.manner == Manner::AsTyped
                && !stretches.last().is_some_and(is_gap)
                && self.analyze(|cost| Some(end_of_words(analyzer, text, cost)))? == Some(text.len()))
    }

    /// In a field that is no text, each word that an analyzer makes is looked for as a whole value.
    fn words_as_values(&mut self, name: &str, text: &str, wanted: &Wanted) -> Result<Query> {
        let analyzer = self.analyzer_named(wanted.analyzer.as_deref().unwrap_or_default())?;
        let stretches = self.stretches(analyzer, text, wanted)?;
        self.add_clauses(stretches.as_ref().map_or(MAX_WORDS, |it| it.iter().flatten().flatten().flatten().count()))?;
        let mut stretches = stretches.unwrap_or_default();
        let is_unfinished = self.is_unfinished(analyzer, text, &stretches, wanted)?;
        stretches.retain(|stretch| !is_gap(stretch));
        let no_phrase = || Err(no_phrase_in(name));
        if wanted.manner == Manner::Phrase && stretches.len() > 1 {
            return no_phrase();
        }
        let mut one = Wanted { analyzer: None, manner: Manner::Words, ..wanted.clone() };
        let mut clauses = Vec::new();
        for (stretch, number) in stretches.iter().zip(1..) {
            let is_prefix = is_unfinished && number == stretches.len() && stretch.len() == 1;
            let mut should = Vec::new();
            for reading in stretch {
                if reading.len() > 1 && (wanted.keeps_synonyms_whole || wanted.manner == Manner::Phrase) {
                    should.push(self.forgiven(no_phrase(), wanted.is_lenient)?);
                    continue;
                }
                let mut must = Vec::new();
                for word in reading.iter().flatten() {
                    self.meter.spend(COPIES_OF_A_KEYWORD * (name.len() + word.len()))?;
                    one.value = word.as_str().into();
                    let query = if is_prefix { self.prefix_in(name, word.clone()) } else { self.in_field(name, &one) };
                    must.push(self.forgiven(query, wanted.is_lenient)?);
                }
                should.extend(if must.len() < 2 {
                    must.pop()
                } else {
                    Some(Query::Bool(Bool { must, ..Bool::default() }))
                });
            }
            clauses.push(if should.len() == 1 { should.remove(0) } else { Query::Best(should, 0.0) });
        }
        match clauses.len() {
            0 => Ok(if wanted.wordless_matches { Query::All } else { NO_CHOICE }),
            1 => Ok(clauses.remove(0)),
            _ if wanted.needs_all => {
                require_optional(Bool { must: clauses, ..Bool::default() }, wanted.rule.as_deref())
            }
            _ => require_optional(Bool { should: clauses, ..Bool::default() }, wanted.rule.as_deref()),
        }
    }

    /// Runs an analyzer, and gives `None` if that is too costly. The length of a text says little of what it costs, so
    /// this is first tried with a small allowance. Only if that runs out is it charged for, and taken off the workers.
    pub(super) fn analyze<T>(&self, work: impl Fn(&CostMeter) -> Option<T>) -> Result<Option<T>> {
        let within = |limit| {
            let cost = CostMeter::new(limit);
            let outcome = work(&cost);
            (!cost.is_over()).then_some(outcome)
        };
        if let Some(outcome) = within(USUAL_ANALYSIS_COST) {
            return Ok(outcome);
        }
        let scratch = self.meter.account.part();
        self.meter.on(&scratch).spend(MAX_SEARCH_COST as usize)?;
        Ok(self.meter.in_turn(MAX_SEARCH_COST as usize, || within(MAX_SEARCH_COST))?.flatten())
    }

    /// Whether Lucene takes a text for a graph, which it looks for in other ways.
    fn is_graph(&self, stretches: &[Stretch]) -> bool {
        self.meter.cluster_version >= ClusterVersion::V10 && stretches.iter().any(has_several_words)
    }

    /// Any phrase that has several words or is unfinished. It `begins_its_text` unless a stop word came before it.
    pub(super) fn phrase(
        &mut self,
        field: FieldId,
        stretches: Vec<Stretch>,
        begins_its_text: bool,
        wanted: &Wanted,
    ) -> Result<Query> {
        if self.schema.field(field).is_of_prefixes() {
            return self.among_prefixes(field, stretches, wanted);
        }
        let words = (begins_its_text && self.schema.field(field).search_box().is_some()).then(|| stretches.clone());
        let query = match wanted.manner {
            _ if wanted.slop > 0 => self.sloppy_phrase(field, &stretches, wanted)?,
            Manner::PhraseAsTyped => self.unfinished_phrase(field, stretches, wanted)?,
            _ => Query::Phrase(field, stretches),
        };
        match words {
            Some(words) => self.by_shingles(field, &words, wanted, query),
            None => Ok(query),
        }
    }

    /// In a graph, even the synonyms of single words are ways of their own. If those are too many, they share their places.
    fn sloppy_phrase(&mut self, field: FieldId, stretches: &[Stretch], wanted: &Wanted) -> Result<Query> {
        if self.is_graph(stretches)
            && let Some(query) = self.added(|it| it.loose_phrase(field, stretches, true, wanted))?
        {
            return Ok(query);
        }
        self.loose_phrase(field, stretches, false, wanted)
    }

    /// Takes a phrase that has no slop.
    pub(super) fn unfinished_phrase(
        &mut self,
        field: FieldId,
        stretches: Vec<Stretch>,
        wanted: &Wanted,
    ) -> Result<Query> {
        let phrase = PhrasePrefix { field, stretches, completions: wanted.completions };
        let endings = Vec::from_iter(phrase.endings().map(|(_, prefix)| prefix.clone()));
        let is_of_shingles = matches!(self.schema.field(field).variety(), Some(Variety::Shingles(_)));
        let are_indexed = is_of_shingles && endings.iter().all(|prefix| Variety::is_indexed_prefix(prefix));
        match self.prefix_field(field).filter(|_| are_indexed) {
            _ if self.is_graph(&phrase.stretches) => {}
            Some(prefixes) if phrase.stretches.len() == 1 => {
                let asked = self.loose_phrase(field, &phrase.stretches, false, wanted)?;
                return Ok(delegated(asked, Query::Synonyms(prefixes, endings)));
            }
            Some(_) => {}
            None => return self.loose_phrase(field, &phrase.stretches, false, wanted),
        }
        self.add_expansions(endings.len() * wanted.completions.min(MAX_CLAUSES))?;
        Ok(Query::PhrasePrefix(phrase.into()))
    }

    /// With synonyms of several words, each way to read the text is a phrase of its own. So it is with any, if it `parts_all`.
    fn loose_phrase(
        &mut self,
        field: FieldId,
        stretches: &[Stretch],
        parts_all: bool,
        wanted: &Wanted,
    ) -> Result<Query> {
        let mut ways: Vec<Vec<Vec<String>>> = vec![Vec::new()];
        let may_share_positions = wanted.slop > 0 && stretches.iter().any(has_several_words);
        for stretch in stretches {
            // At one place, a word that recurs would keep its synonyms off that other word's position too.
            let recurs = |word: &String| {
                stretches.iter().filter(|it| it.iter().flatten().flatten().any(|it| it == word)).count() > 1
            };
            if has_several_words(stretch)
                || parts_all && stretch.len() > 1
                || may_share_positions && stretch.len() > 1 && stretch.iter().flatten().flatten().any(recurs)
            {
                let words: usize = ways.iter().flatten().map(Vec::len).sum();
                self.add_clauses((words + ways.len()) * (stretch.len() - 1))?;
                let longer = |way: &Vec<Vec<String>>| {
                    let places =
                        |reading: &[Option<String>]| Vec::from_iter(reading.iter().cloned().map(Vec::from_iter));
                    Vec::from_iter(stretch.iter().map(|reading| [way.clone(), places(reading)].concat()))
                };
                ways = ways.iter().flat_map(longer).collect();
            } else {
                self.add_clauses((ways.len() - 1) * stretch.len())?;
                ways.iter_mut().for_each(|way| way.push(stretch.iter().flatten().flatten().cloned().collect()));
            }
            if ways.iter().any(|way| way.len() > LoosePhrase::MAX_PLACES) {
                let limit = LoosePhrase::MAX_PLACES;
                return Err(Failure::illegal(format!(
                    "a phrase with a [slop] or a prefix is limited to {limit} words"
                )));
            }
        }
        let completions = (wanted.manner == Manner::PhraseAsTyped).then_some(wanted.completions);
        // Clients give a huge number to mean all, and few prefixes have so many words.
        self.add_expansions(ways.len() * completions.unwrap_or(0).min(MAX_CLAUSES))?;
        let phrase = |mut places: Vec<Vec<String>>| {
            while places.pop_if(|words| words.is_empty()).is_some() {}
            places.drain(..places.iter().take_while(|words| words.is_empty()).count());
            (!places.is_empty()).then_some(Query::LoosePhrase(LoosePhrase {
                field,
                places,
                slop: wanted.slop,
                completions,
            }))
        };
        let mut should: Vec<Query> = ways.into_iter().filter_map(phrase).collect();
        match should.len() {
            0 | 1 => Ok(should.pop().unwrap_or(NO_CHOICE)),
            _ => require_optional(Bool { should, ..Bool::default() }, None),
        }
    }

    fn stretch(
        &mut self,
        field: FieldId,
        mut stretch: Stretch,
        wanted: &Wanted,
        is_unfinished: bool,
        follows_a_gap: bool,
    ) -> Result<Query> {
        if let [reading] = &mut stretch[..]
            && let [Some(word)] = &mut reading[..]
        {
            let word = std::mem::take(word);
            return match &wanted.fuzziness {
                _ if is_unfinished => {
                    Ok(self.by_indexed_prefix(field, &word, false, Query::beginning_with(field, word.clone())))
                }
                Some(fuzziness) => self.near(field, word, fuzziness),
                None => Ok(Query::Term(field, word)),
            };
        }
        if !has_several_words(&stretch) {
            return Ok(Query::Synonyms(field, stretch.into_iter().flatten().flatten().collect()));
        }
        let is_unfinished = is_unfinished && self.is_graph(std::slice::from_ref(&stretch));
        let manner = if is_unfinished { Manner::PhraseAsTyped } else { Manner::Phrase };
        let exact = &Wanted { manner, slop: 0, ..wanted.clone() };
        let mut should = Vec::new();
        for reading in stretch {
            let mut words: Vec<Stretch> = reading.into_iter().map(|word| vec![vec![word]]).collect();
            should.push(if (words.len() > 1 || is_unfinished) && wanted.keeps_synonyms_whole {
                self.phrase(field, words, !follows_a_gap, exact)?
            } else {
                words.retain(|word| !is_gap(word));
                let must = words
                    .into_iter()
                    .map(|word| self.stretch(field, word, wanted, false, false))
                    .collect::<Result<_>>()?;
                Query::Bool(Bool { must, ..Bool::default() })
            });
        }
        require_optional(Bool { should, ..Bool::default() }, None)
    }

    pub(super) fn near(&mut self, field: FieldId, word: String, fuzziness: &Fuzziness) -> Result<Query> {
        let word = self.normalized(field, word)?;
        let length = word.chars().count();
        let name = &self.schema.field(field).name;
        if length > Fuzzy::MAX_CHARS {
            let reason = format!("[fuzziness] in [{name}] takes at most {} characters in a word", Fuzzy::MAX_CHARS);
            return Err(Failure::against_mapping(reason));
        }
        let Fuzziness { lengths, swaps, fixed, max_words } = *fuzziness;
        // As in OpenSearch, nothing is near the empty word, or an empty search box would find every short keyword.
        match lengths.iter().filter(|&&least| length >= least.max(1)).count() as u8 {
            0 if self.parts.is_for_statistics => {
                Ok(Query::Fuzzy(Fuzzy { field, word, edits: 0, swaps, fixed: length, max_words }))
            }
            0 => Ok(Query::Term(field, word)),
            edits => {
                // Lucene takes no more for a fuzzy word, whatever is asked.
                let max_words = max_words.min(MAX_CLAUSES);
                self.add_expansions(max_words)?;
                Ok(Query::Fuzzy(Fuzzy { field, word, edits, swaps, fixed: fixed.min(length), max_words }))
            }
        }
    }
}

impl Wanted {
    pub fn parse(manner: Manner, options: &mut Object) -> Result<Wanted> {
        let slop = options.read("slop", json::count)?.unwrap_or(0).try_into().unwrap_or(u32::MAX);
        let lengths = options.read("fuzziness", lengths)?;
        if lengths.is_some() && matches!(manner, Manner::Phrase | Manner::PhraseAsTyped) {
            return Err(Failure::malformed("[fuzziness] is not allowed in a phrase"));
        }
        let fuzziness = Fuzziness::parse(lengths.unwrap_or(AUTO), "fuzzy_transpositions", options)?;
        Ok(Wanted {
            manner,
            value: options.require("query")?,
            analyzer: options.read("analyzer", json::string)?,
            is_lenient: false,
            is_prefix: false,
            needs_all: options.choice("operator", &[("or", false), ("and", true)])?.unwrap_or(false),
            rule: options.read("minimum_should_match", json::string)?,
            wordless_matches: options.choice("zero_terms_query", &[("none", false), ("all", true)])?.unwrap_or(false),
            keeps_synonyms_whole: options.read("auto_generate_synonyms_phrase_query", json::flag)?.unwrap_or(true),
            fuzziness: lengths.map(|_| fuzziness),
            slop,
            completions: fuzziness.max_words,
            is_beside_its_words: false,
        })
    }
}

impl Fuzziness {
    pub fn parse(lengths: [usize; 2], swaps: &str, options: &mut Object) -> Result<Fuzziness> {
        let max_words = options.read("max_expansions", json::count)?.unwrap_or(DEFAULT_EXPANSIONS);
        if max_words == 0 {
            return Err(Failure::illegal("[max_expansions] must be at least 1"));
        }
        Ok(Fuzziness {
            lengths,
            swaps: options.read(swaps, json::flag)?.unwrap_or(true),
            fixed: options.read("prefix_length", json::count)?.unwrap_or(0) as usize,
            max_words: max_words.min(u32::MAX.into()) as usize,
        })
    }
}

pub const AUTO: [usize; 2] = [3, 6];

/// So many edits for a word of any length, but at most two.
pub fn lengths_for(edits: u32) -> [usize; 2] {
    [1, 2].map(|needed| if edits >= needed { 0 } else { usize::MAX })
}

/// Reads `fuzziness`. See [`Fuzziness::lengths`].
pub fn lengths(name: &str, json: Json) -> Result<[usize; 2]> {
    let given = json::string(name, json.clone())?.to_ascii_uppercase();
    let chosen = || {
        let (one, two) = given.strip_prefix("AUTO:")?.split_once(',')?;
        Some([one.parse().ok()?, two.parse().ok()?]).filter(|[one, two]| one <= two)
    };
    match given.as_str() {
        "AUTO" => Ok(AUTO),
        "0" => Ok(lengths_for(0)),
        "1" => Ok(lengths_for(1)),
        "2" => Ok(lengths_for(2)),
        _ => chosen().ok_or_else(|| json::expected(name, "0, 1, 2, AUTO or AUTO:low,high", &json)),
    }
}

pub fn no_phrase_in(name: &str) -> Failure {
    Failure::misfit(format!("a phrase needs a text, and [{name}] is not one"))
}

fn end_of_words(analyzer: Analyzer, text: &str, cost: &CostMeter) -> usize {
    let mut end = 0;
    analyzer.tokens_within(text, cost, |token| end = end.max(token.span.end));
    end
}

/// The shorter shingles that begin as this one does, and end with a word where it has one of its last gaps.
/// `fields` are those of a `search_as_you_type`, by the size of their shingles.
fn with_a_gap_filled(fields: &[FieldId], shingle: &str) -> impl Iterator<Item = Query> {
    (shingle.trim_end_matches(' ').len() + 1..shingle.len()).filter_map(|end| {
        let field = *fields.get(shingle[..end].matches(' ').count())?;
        let beyond = format!("{}!", &shingle[..end - 1]);
        Some(Query::TermRange(field, Bound::Excluded(shingle[..end].into()), Bound::Excluded(beyond)))
    })
}

pub(super) fn is_gap(stretch: &Stretch) -> bool {
    stretch.iter().flatten().all(Option::is_none)
}

pub(super) fn has_several_words(stretch: &Stretch) -> bool {
    stretch.iter().any(|reading| reading.len() > 1)
}
