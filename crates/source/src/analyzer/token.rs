//! What the stages of an analyzer hand to each other.

use epochal_model::Error;
use std::ops::Range;

/// Takes each word in turn. An error stops the analysis.
pub(crate) type Sink<'a> = &'a mut dyn FnMut(Token) -> Result<(), Error>;
/// Gives all its words to a sink, and tells how many positions they take, with any gap at the end.
pub(super) type Source<'a> = &'a dyn Fn(Sink) -> Result<u32, Error>;

/// A word of a text.
#[derive(Clone)]
pub struct Token<'a> {
    /// The word as it is indexed.
    pub word: &'a str,
    /// How many positions come before it, those of stop words included.
    pub position: u32,
    /// The bytes of the text that it came from.
    pub span: Range<usize>,
    /// How many positions it covers.
    pub(super) positions: u32,
    pub(super) kind: TokenType,
    /// Whether stemmers must leave it alone.
    pub(super) is_protected: bool,
}

impl Token<'_> {
    pub(super) fn new(word: &str, position: u32, span: Range<usize>, kind: TokenType) -> Token<'_> {
        Token { word, position, span, positions: 1, kind, is_protected: false }
    }

    /// The one word that a whole text comes to.
    pub fn whole<'a>(word: &'a str, text: &str) -> Token<'a> {
        Token::new(word, 0, 0..text.len(), TokenType::Word)
    }

    /// Whether it is several words of the text, joined.
    pub fn is_shingle(&self) -> bool {
        self.kind == TokenType::Shingle
    }

    /// Whether the text has another word in its place.
    pub fn is_synonym(&self) -> bool {
        self.kind == TokenType::Synonym
    }

    pub(crate) fn positions(&self) -> u32 {
        self.positions
    }

    pub(super) fn with_word<'w>(&self, word: &'w str) -> Token<'w> {
        let Token { position, positions, kind, is_protected, .. } = *self;
        Token { word, position, span: self.span.clone(), positions, kind, is_protected }
    }

    /// Where in the text a part of the word is. If edits have made that unknown, it is the whole word's place.
    pub(super) fn span_of(&self, part: Range<usize>, text: &str) -> Range<usize> {
        let span = self.span.start + part.start..self.span.start + part.end;
        let is_known = self.word.len() == self.span.len() && text.get(span.clone()).is_some();
        if is_known { span } else { self.span.clone() }
    }

    /// The same, but as in Lucene it is also known if edits have only replaced characters with wider or narrower ones.
    pub(super) fn span_by_characters(&self, part: Range<usize>, text: &str) -> Range<usize> {
        const MAX_BYTES: usize = 128;
        let is_replaced = |original: &&str| {
            original.len() != self.word.len()
                && original.len().max(self.word.len()) <= MAX_BYTES
                && original.chars().count() == self.word.chars().count()
        };
        let Some(original) = text.get(self.span.clone()).filter(is_replaced) else { return self.span_of(part, text) };
        let offset = |at: usize| {
            let mut pairs = self.word.char_indices().zip(original.char_indices());
            pairs.find(|((own, _), _)| *own >= at).map_or(self.span.end, |(_, (offset, _))| self.span.start + offset)
        };
        offset(part.start)..offset(part.end)
    }
}

/// Lucene's types. They decide what is made into bigrams, and are otherwise only shown.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TokenType {
    Word,
    Alphanumeric,
    Number,
    Ideograph,
    Hiragana,
    Katakana,
    Hangul,
    SoutheastAsian,
    Emoji,
    Shingle,
    Single,
    Double,
    Synonym,
}

impl TokenType {
    pub fn name(self) -> &'static str {
        match self {
            TokenType::Word => "word",
            TokenType::Alphanumeric => "<ALPHANUM>",
            TokenType::Number => "<NUM>",
            TokenType::Ideograph => "<IDEOGRAPHIC>",
            TokenType::Hiragana => "<HIRAGANA>",
            TokenType::Katakana => "<KATAKANA>",
            TokenType::Hangul => "<HANGUL>",
            TokenType::SoutheastAsian => "<SOUTHEAST_ASIAN>",
            TokenType::Emoji => "<EMOJI>",
            TokenType::Shingle => "shingle",
            TokenType::Single => "<SINGLE>",
            TokenType::Double => "<DOUBLE>",
            TokenType::Synonym => "SYNONYM",
        }
    }
}

/// The positions of a filter that adds or removes some.
#[derive(Default)]
pub(super) struct Numbering {
    taken: u32,
    given: u32,
}

impl Numbering {
    /// How far a word of the input lies beyond the last.
    pub fn advance_to(&mut self, position: u32) -> u32 {
        (position + 1).saturating_sub(std::mem::replace(&mut self.taken, position + 1))
    }

    /// The position of a word of the output that lies so far beyond the last.
    pub fn next(&mut self, advance: u32) -> u32 {
        self.given = (self.given + advance).max(1);
        self.given - 1
    }

    pub fn has_begun(&self) -> bool {
        self.given > 0
    }

    pub fn gap_before(&self, end: u32) -> u32 {
        end.saturating_sub(self.taken)
    }

    pub fn finish(self, end: u32) -> u32 {
        self.given + self.gap_before(end)
    }
}
