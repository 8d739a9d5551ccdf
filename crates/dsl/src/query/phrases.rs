//! Phrases, with their slop, their synonyms and an unfinished last word.

use super::search_box::delegated;
use super::text::{MAX_WORDS, end_of_words, has_several_words};
use super::wanted::{Manner, Wanted};
use super::{Compiler, MAX_CLAUSES, NO_CHOICE, require_optional};
use crate::failure::{Failure, Result};
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, FieldId, LoosePhrase, PhrasePrefix, Query, Stretch, Variety};
use epochal_source::Analyzer;
use std::ops::Bound;

impl Compiler<'_> {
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

    /// With synonyms of several words, the shingles of each reading are a phrase of their own. If the readings are many,
    /// the field of the single words stands in, where one phrase holds them all. If even that is too large, the search is
    /// refused. Neither is added where it could find nothing more, since it would only make the scores differ from OpenSearch's.
    pub(super) fn or_in_any_reading(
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
        let in_words =
            |it: &mut Self| it.in_text(it.schema.shingle_fields(it.schema.field(field))[0], text.into(), wanted);
        let is_never_cut_short = self.meter.cluster_version >= ClusterVersion::V11;
        let mut other = match self.analyze(|cost| analyzer.shingles_of_each_way(text, MAX_WORDS, cost))? {
            Some(stretches) if stretches.is_empty() => return Ok(query),
            Some(stretches) => self.added(|it| it.of_stretches(field, analyzer, text, Some(stretches), wanted))?,
            None if is_never_cut_short => None,
            None => self.added(in_words)?,
        };
        if other.is_none() && is_never_cut_short {
            other = Some(self.apart(in_words)?);
        }
        Ok(match other.filter(|other| *other != query) {
            Some(other) => Query::Best(vec![query, other], 0.0),
            None => query,
        })
    }

    /// If the unfinished last shingle of a phrase ends in the gaps of stop words, the end of a document fills those too.
    /// OpenSearch pads its shingles there, and here the field of the single words stands in.
    pub(super) fn or_at_the_end(
        &mut self,
        query: Query,
        analyzer: Analyzer,
        text: &str,
        wanted: &Wanted,
    ) -> Result<Query> {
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
}

pub fn no_phrase_in(name: &str) -> Failure {
    Failure::misfit(format!("a phrase needs a text, and [{name}] is not one"))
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
