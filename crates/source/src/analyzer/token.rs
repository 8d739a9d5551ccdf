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

    pub(super) fn with_word<'w>(&self, word: &'w str) -> Token<'w> {
        let Token { position, positions, kind, is_protected, .. } = *self;
        Token { word, position, span: self.span.clone(), positions, kind, is_protected }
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
