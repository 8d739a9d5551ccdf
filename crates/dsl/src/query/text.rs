//! The queries whose text is analyzed: how a text becomes words, and those become clauses.

use super::leaves::Searched;
use super::phrases::no_phrase_in;
use super::search_box::any_term;
use super::wanted::{Manner, Wanted};
use super::{COPIES_OF_A_KEYWORD, Compiler, MAX_CLAUSES, NO_CHOICE, require_optional};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::cost::CostMeter;
use epochal_model::{Bool, FieldId, FieldKind, Query, Reading, Stretch};
use epochal_source::{Analyzer, MAX_SEARCH_COST, Purpose};

/// Stop words are no clauses, so a text may have more words than a query has clauses.
pub(super) const MAX_WORDS: usize = 4 * MAX_CLAUSES;
/// Some hundreds of words take less, in nanoseconds and in bytes.
const USUAL_ANALYSIS_COST: u64 = 250_000;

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

    pub(super) fn full_text(&mut self, manner: Manner, name: &str, options: &mut Object) -> Result<Query> {
        let is_lenient = options.read("lenient", json::flag)?.unwrap_or(false);
        let query = self.in_field(name, &Wanted { is_lenient, ..self.wanted(manner, options)? });
        self.forgiven(query, is_lenient)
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

    fn analyzed(&mut self, field: FieldId, analyzer: Analyzer, text: &str, wanted: &Wanted) -> Result<Query> {
        let counts_repeats = self.meter.cluster_version >= ClusterVersion::V10;
        let stretches =
            self.stretches(if counts_repeats { analyzer.with_repeats() } else { analyzer }, text, wanted)?;
        self.of_stretches(field, analyzer, text, stretches, wanted)
    }

    pub(super) fn of_stretches(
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
        let ends_in_a_word = |cost: &CostMeter| {
            Some(end_of_words(analyzer, text, cost) == text.len() || analyzer.stops_reading(text, cost))
        };
        Ok(wanted.is_prefix
            || wanted.manner == Manner::AsTyped
                && !stretches.last().is_some_and(is_gap)
                && self.analyze(ends_in_a_word)? == Some(true))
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
    pub(super) fn is_graph(&self, stretches: &[Stretch]) -> bool {
        self.meter.cluster_version >= ClusterVersion::V10 && stretches.iter().any(has_several_words)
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
}

pub(super) fn end_of_words(analyzer: Analyzer, text: &str, cost: &CostMeter) -> usize {
    let mut end = 0;
    analyzer.tokens_within(text, cost, |token| end = end.max(token.span.end));
    end
}

pub(super) fn is_gap(stretch: &Stretch) -> bool {
    stretch.iter().flatten().all(Option::is_none)
}

pub(super) fn has_several_words(stretch: &Stretch) -> bool {
    stretch.iter().any(|reading| reading.len() > 1)
}
