//! `suggest` with `term`: for each word of a text, the words of a field that may have been meant.
//!
//! The rules are those of Lucene's spell checker. The frequencies are exact, at the search's epoch.
use crate::{
    Corpus, WORDS_AT_ONCE, analyzer_in, count_in, each_word, entry, field_of_words, number_in, room_for, score_of,
    too_long,
};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::Object;
use epochal_gateway::Spelling;
use epochal_model::{FieldId, Fuzzy};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::{Value as Json, json};
use std::cmp::Ordering;

pub struct Suggestion {
    pub word: String,
    /// 1 less the edits for each character of the shorter word.
    pub score: f32,
    pub frequency: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// Only for words that no document has.
    Missing,
    /// Only words that more documents have.
    Popular,
    Always,
}

#[derive(Clone, Copy)]
pub struct SpellChecker {
    pub field: FieldId,
    size: usize,
    is_by_frequency: bool,
    pub mode: Mode,
    max_edits: u8,
    prefix_length: usize,
    min_word_length: usize,
    accuracy: f32,
    /// Each of these two is a number of documents, or below 1 a share of them.
    pub min_doc_freq: f32,
    max_term_freq: f32,
    /// So many of the likest words are considered.
    inspections: usize,
}

pub async fn suggest(corpus: Corpus<'_>, mut options: Object, text: &str, words_left: &mut usize) -> Result<Vec<u8>> {
    let schema = &corpus.index.schema;
    let analyzer = analyzer_in(schema, &mut options, "analyzer")?;
    let checker = SpellChecker::parse(corpus, options, true)?;
    let mut words = Vec::new();
    each_word(schema, checker.field, analyzer, text, |token| {
        words.extend((words.len() <= *words_left).then(|| (token.word.to_owned(), token.span)));
    })?;
    *words_left = words_left.checked_sub(words.len()).ok_or_else(too_long)?;
    corpus.meter.spend(words.iter().map(|(word, _)| room_for(word)).sum())?;
    let documents = corpus.documents().await?;
    let each = Vec::from_iter(words.iter().map(|(word, _)| checker.correct(corpus, word, documents).boxed()));
    let found: Vec<_> = stream::iter(each).buffered(WORDS_AT_ONCE).try_collect().await?;
    let option = |it: Suggestion| json!({"text": it.word, "score": score_of(it.score), "freq": it.frequency});
    let entries = words.into_iter().zip(found);
    let entries =
        entries.map(|((word, span), found)| entry(text, span, &word, found.into_iter().map(option).collect()));
    Ok(Json::from_iter(entries).to_string().into())
}

impl SpellChecker {
    /// Reads a `term` suggester, or one of a `phrase`'s generators, which has no `shard_size`.
    pub fn parse(corpus: Corpus, mut options: Object, has_shard_size: bool) -> Result<SpellChecker> {
        const MODES: &[(&str, Mode)] =
            &[("missing", Mode::Missing), ("popular", Mode::Popular), ("always", Mode::Always)];
        let field = field_of_words(corpus, &mut options)?;
        let size = count_in(&mut options, "size", 5, 1)?;
        let asked = if has_shard_size { count_in(&mut options, "shard_size", size.max(5), 1)? } else { size };
        let max_edits = count_in(&mut options, "max_edits", 2, 1)?;
        if max_edits > 2 {
            return Err(Failure::illegal("[max_edits] must be 1 or 2"));
        }
        let checker = SpellChecker {
            field,
            size,
            max_edits: max_edits as u8,
            prefix_length: count_in(&mut options, "prefix_length", 1, 0)?,
            min_word_length: count_in(&mut options, "min_word_length", 4, 1)?,
            inspections: asked * count_in(&mut options, "max_inspections", 5, 0)?,
            accuracy: number_in(&mut options, "accuracy", 0.5)?,
            min_doc_freq: number_in(&mut options, "min_doc_freq", 0.0)?,
            max_term_freq: number_in(&mut options, "max_term_freq", 0.01)?,
            is_by_frequency: options.choice("sort", &[("score", false), ("frequency", true)])?.unwrap_or(false),
            mode: options.choice("suggest_mode", MODES)?.unwrap_or(Mode::Missing),
        };
        options.choice("string_distance", &[("internal", ())])?;
        options.finish().map(|()| checker)
    }

    /// The best corrections of a word, in an index of so many documents.
    pub async fn correct(self, corpus: Corpus<'_>, word: &str, documents: u64) -> Result<Vec<Suggestion>> {
        let length = word.chars().count();
        if !(self.min_word_length..=Fuzzy::MAX_CHARS).contains(&length) {
            return Ok(Vec::new());
        }
        let (field, fixed) = (self.field, self.prefix_length.min(length));
        let fuzzy =
            Fuzzy { field, word: word.into(), edits: self.max_edits, swaps: true, fixed, max_words: usize::MAX };
        let chosen = self.choose(word, corpus.reader.spellings(corpus.index, &fuzzy).await?, documents);
        corpus.meter.spend(chosen.iter().map(|option| room_for(&option.word)).sum()).map(|()| chosen)
    }

    /// The spellings are in alphabetical order.
    fn choose(&self, word: &str, spellings: Vec<Spelling>, documents: u64) -> Vec<Suggestion> {
        let of_documents = |amount: f32| if amount >= 1.0 { amount } else { amount * documents as f32 };
        let own = spellings.iter().find(|spelling| spelling.edits == 0).map_or(0, |spelling| spelling.holders);
        if (self.mode == Mode::Missing && own > 0) || own > of_documents(self.max_term_freq).ceil() as u64 {
            return Vec::new();
        }
        // Lucene wants more than a given number, but is content with a given share.
        let too_few = (of_documents(self.min_doc_freq) as u64).saturating_sub(u64::from(self.min_doc_freq < 1.0));
        let too_few = if self.mode == Mode::Popular { too_few.max(own) } else { too_few };
        let score = |spelling: &Spelling| {
            1.0 - spelling.edits as f32 / spelling.word.chars().count().min(word.chars().count()) as f32
        };
        let mut candidates: Vec<&Spelling> = spellings.iter().collect();
        candidates.retain(|it| it.edits > 0 && it.holders > too_few && score(it) >= self.accuracy);
        candidates.sort_by(|a, b| score(b).total_cmp(&score(a)));

        // It looks two edits away only if one gives too little, and then never changes the first letter.
        let mut inspected: Vec<_> = candidates.iter().filter(|it| it.edits == 1).take(self.inspections).collect();
        if inspected.len() < self.inspections {
            let alike = candidates.iter().filter(|it| it.word.chars().next() == word.chars().next());
            inspected.extend(alike.take(self.inspections).filter(|it| it.edits > 1));
        }
        let suggestion = |it: &&Spelling| Suggestion { word: it.word.clone(), score: score(it), frequency: it.holders };
        let mut suggestions: Vec<Suggestion> = inspected.into_iter().map(suggestion).collect();
        suggestions.sort_by(|a, b| self.compare(a, b));
        suggestions.truncate(self.size);
        suggestions
    }

    /// `Less` if `a` is the better.
    fn compare(&self, a: &Suggestion, b: &Suggestion) -> Ordering {
        let by_score = b.score.total_cmp(&a.score);
        let by_frequency = b.frequency.cmp(&a.frequency);
        let order = if self.is_by_frequency { by_frequency.then(by_score) } else { by_score.then(by_frequency) };
        order.then_with(|| a.word.cmp(&b.word))
    }
}
