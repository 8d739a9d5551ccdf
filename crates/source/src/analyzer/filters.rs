//! The filters that words go through. Those that look at one word alone are [`edits`].

use super::shingles::LeadingGaps;
use super::token::Numbering;
use super::tokenizers::{ADDED_WORD_COST, grams};
use super::{Sink, Source, Token, TokenType, delimiter, edits, synonyms};
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, Error, Grams, Shingles, WordEdit, WordFilter};
use std::collections::VecDeque;
use std::ops::Range;

/// For each byte of a word, and one more for the word, at each filter.
const FILTERED_BYTE_COST: usize = 2;
/// A word that a filter keeps a copy of, with its place in a table that grows by doubling.
pub(super) const KEPT_WORD_COST: usize = 100;

/// The analysis of one text.
pub(super) struct Run<'a> {
    pub text: &'a str,
    pub meter: &'a CostMeter,
    pub rules: AnalysisRules,
    pub has_wide_synonyms: bool,
}

impl Run<'_> {
    /// Tells how many positions the words take after the last filter.
    pub fn through(&self, filters: &[WordFilter], words: Source, sink: Sink) -> Result<u32, Error> {
        let Some((last, earlier)) = filters.split_last() else { return words(sink) };
        let source: Source = &|sink: Sink| {
            self.through(earlier, words, &mut |token| {
                self.meter.charge(FILTERED_BYTE_COST * (token.word.len() + 1))?;
                sink(token)
            })
        };
        match last {
            WordFilter::Edit(edit) => self.edit(edit, false, source, sink),
            WordFilter::EditAndKeep(edit) => self.edit(edit, true, source, sink),
            WordFilter::Synonyms(rules) => self.graph_of_synonyms(rules, source, sink),
            WordFilter::OrderedSynonyms(rules) => self.graph_of_synonyms(rules, source, sink),
            WordFilter::FlatSynonyms(rules) => self.flat_synonyms(rules, &|sink| self.kept(source, sink), sink),
            WordFilter::Capture { patterns, keeps_word } => self.capture(patterns, *keeps_word, source, sink),
            WordFilter::Decompound(how) => self.decompound(how, source, sink),
            WordFilter::Limit(most) | WordFilter::LimitReadingAll(most) => self.limit(*most, source, sink),
            WordFilter::Grams { grams, keeps_word } => self.grams(*grams, *keeps_word, source, sink),
            WordFilter::Shingles(shingles) => self.shingles(shingles, LeadingGaps::Joined, source, sink),
            WordFilter::CjkBigrams { keeps_singles } => self.bigrams(*keeps_singles, source, sink),
            WordFilter::Repeat => source(&mut |token| {
                self.meter.charge(ADDED_WORD_COST)?;
                sink(Token { is_protected: true, ..token.clone() })?;
                sink(Token { is_protected: false, ..token })
            }),
            WordFilter::Delimit(options) => delimiter::delimit(options, self, source, sink),
            WordFilter::Unique { within_position } => self.unique(*within_position, source, sink),
        }
    }

    fn graph_of_synonyms<R>(&self, rules: &synonyms::Rules<R>, source: Source, sink: Sink) -> Result<u32, Error>
    where
        for<'r> &'r R: IntoIterator<Item = &'r Vec<String>>,
    {
        synonyms::as_graph(self.rules, rules, &|sink| self.kept(source, sink), &mut |token| {
            self.meter.charge(ADDED_WORD_COST).and_then(|()| sink(token))
        })
    }

    /// Charges for keeping each word.
    fn kept(&self, source: Source, sink: Sink) -> Result<u32, Error> {
        source(&mut |token| self.meter.charge(KEPT_WORD_COST + token.word.len()).and_then(|()| sink(token)))
    }

    fn edit(&self, edit: &WordEdit, keeps_original: bool, source: Source, sink: Sink) -> Result<u32, Error> {
        let mut buffer = String::new();
        source(&mut |token| match edits::apply(self.rules, edit, token.clone(), &mut buffer, self.meter)? {
            Some(edited) if keeps_original && edited.word != token.word => {
                self.meter.charge(ADDED_WORD_COST)?;
                sink(edited)?;
                sink(token)
            }
            Some(edited) => sink(edited),
            None => Ok(()),
        })
    }

    /// As in Lucene, the words beyond the limit leave no gap.
    fn limit(&self, most: usize, source: Source, sink: Sink) -> Result<u32, Error> {
        let (mut words, mut end) = (0..most, 0);
        let positions = source(&mut |token| {
            let Some(_) = words.next() else { return Ok(()) };
            end = token.position + 1;
            sink(token)
        })?;
        Ok(if words.is_empty() && self.rules >= AnalysisRules::V11 { end } else { positions })
    }

    fn grams(&self, which: Grams, keeps_word: bool, source: Source, sink: Sink) -> Result<u32, Error> {
        source(&mut |token| {
            grams(which, token.word, self.meter, |gram| sink(token.with_word(&token.word[gram])))?;
            let is_a_gram = (which.min..=which.max).contains(&token.word.chars().count());
            if keeps_word && !is_a_gram { sink(token) } else { Ok(()) }
        })
    }

    fn unique(&self, within_position: bool, source: Source, sink: Sink) -> Result<u32, Error> {
        let mut seen = std::collections::BTreeSet::new();
        let mut numbering = Numbering::default();
        let positions = self.kept(source, &mut |token| {
            let advance = numbering.advance_to(token.position);
            if within_position && advance > 0 {
                seen.clear();
            }
            // Unlike a stop word, a repeat leaves no gap.
            match seen.insert(token.word.to_owned()) {
                true => sink(Token { position: numbering.next(advance), ..token }),
                false => Ok(()),
            }
        })?;
        Ok(numbering.finish(positions))
    }

    /// As in Lucene, words that share a position are taken to follow each other.
    pub fn shingles(&self, shingles: &Shingles, gaps: LeadingGaps, source: Source, sink: Sink) -> Result<u32, Error> {
        let mut window = Window { shingles, gaps, meter: self.meter, words: VecDeque::new(), positions: 0, sink };
        let mut numbering = Numbering::default();
        let positions = self.kept(source, &mut |token| {
            window.fill(numbering.advance_to(token.position).saturating_sub(1), token.span.start)?;
            window.push(Some(token.word.to_owned()), token.with_word(""))
        })?;
        window.fill(numbering.gap_before(positions), self.text.len())?;
        let keeps_words = shingles.keeps_words
            || shingles.keeps_too_few && window.positions == 0 && window.words.len() < shingles.min;
        while !window.words.is_empty() {
            window.shift(keeps_words)?;
        }
        Ok(window.positions)
    }

    fn bigrams(&self, keeps_singles: bool, source: Source, sink: Sink) -> Result<u32, Error> {
        let mut run = CjkRun { keeps_singles, last: None, has_pairs: false, numbering: Numbering::default(), sink };
        let positions = source(&mut |token| {
            use TokenType::{Hangul, Hiragana, Ideograph, Katakana};
            let advance = run.numbering.advance_to(token.position);
            let is_cjk = matches!(token.kind, Ideograph | Hiragana | Katakana | Hangul);
            if !is_cjk || run.last.as_ref().is_some_and(|(_, span)| span.end != token.span.start) {
                run.finish()?;
            }
            if !is_cjk {
                return (run.sink)(Token { position: run.numbering.next(advance), ..token });
            }
            token.word.char_indices().try_for_each(|(at, character)| {
                self.meter.charge(2 * ADDED_WORD_COST)?;
                run.push(character, token.span_of(at..at + character.len_utf8(), self.text))
            })
        })?;
        run.finish()?;
        Ok(run.numbering.finish(positions))
    }
}

/// The words from which the next shingles are made.
struct Window<'a> {
    shingles: &'a Shingles,
    gaps: LeadingGaps,
    meter: &'a CostMeter,
    /// `None` is a gap.
    words: VecDeque<(Option<String>, Token<'static>)>,
    positions: u32,
    sink: Sink<'a>,
}

impl Window<'_> {
    fn fill(&mut self, gap: u32, offset: usize) -> Result<(), Error> {
        let fillers = (gap as usize).min(self.shingles.max - 1);
        (0..fillers).try_for_each(|_| self.push(None, Token::new("", 0, offset..offset, TokenType::Word)))
    }

    fn push(&mut self, word: Option<String>, token: Token<'static>) -> Result<(), Error> {
        self.words.push_back((word, token));
        if self.words.len() == self.shingles.max { self.shift(self.shingles.keeps_words) } else { Ok(()) }
    }

    /// Gives all that begins with the first word, and drops that.
    fn shift(&mut self, keeps_word: bool) -> Result<(), Error> {
        let Shingles { min, separator, filler, .. } = self.shingles;
        let position = self.positions;
        let start = self.words[0].1.span.start;
        let first_word = self.words[0].0.is_some().then_some(self.words[0].1.position);
        let mut joined = String::new();
        let (mut has_a_word, mut end) = (false, start);
        for (size, (word, token)) in (1..).zip(&self.words) {
            joined.extend([if size > 1 { separator.as_str() } else { "" }, word.as_ref().unwrap_or(filler)]);
            self.meter.charge(ADDED_WORD_COST + joined.len())?;
            has_a_word |= word.is_some();
            if word.is_some() || self.gaps == LeadingGaps::Joined {
                end = token.span.end.max(start);
            }
            if !has_a_word || size < *min && !(size == 1 && keeps_word) {
                continue;
            }
            let given = self.gaps.position(position, first_word);
            self.positions = given.unwrap_or(position) + 1;
            let Some(position) = given else { continue };
            (self.sink)(Token {
                position,
                positions: (if keeps_word { size } else { size + 1 - min }) as u32,
                span: start..end,
                kind: if size > 1 { TokenType::Shingle } else { token.kind },
                ..token.with_word(&joined)
            })?;
        }
        self.words.pop_front();
        Ok(())
    }
}

/// Chinese, Japanese or Korean characters with nothing between them.
struct CjkRun<'a> {
    keeps_singles: bool,
    last: Option<(char, Range<usize>)>,
    has_pairs: bool,
    numbering: Numbering,
    sink: Sink<'a>,
}

impl CjkRun<'_> {
    fn push(&mut self, character: char, span: Range<usize>) -> Result<(), Error> {
        let Some((before, before_span)) = self.last.replace((character, span.clone())) else { return Ok(()) };
        self.has_pairs = true;
        let pair = String::from_iter([before, character]);
        let position = self.numbering.next(1);
        let both = before_span.start..span.end.max(before_span.start);
        if self.keeps_singles {
            (self.sink)(Token::new(&pair[..before.len_utf8()], position, before_span, TokenType::Single))?;
        }
        let positions = if self.keeps_singles { 2 } else { 1 };
        (self.sink)(Token { positions, ..Token::new(&pair, position, both, TokenType::Double) })
    }

    fn finish(&mut self) -> Result<(), Error> {
        let is_wanted = !std::mem::take(&mut self.has_pairs) || self.keeps_singles;
        let Some((last, span)) = self.last.take().filter(|_| is_wanted) else { return Ok(()) };
        (self.sink)(Token::new(last.encode_utf8(&mut [0; 4]), self.numbering.next(1), span, TokenType::Single))
    }
}
