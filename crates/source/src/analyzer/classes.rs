//! Classes of characters, from the pinned tables of Unicode.

use super::TokenType;
use epochal_model::{CharacterClass, Characters};
use regex_syntax::hir::{self, ClassUnicodeRange, HirKind};
use std::sync::LazyLock;

pub(super) const JAVA_WHITESPACE: &str = r"\p{Z}\t-\r\x1c-\x1f--[\u00a0\u2007\u202f]";

static LETTERS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{L}"));
static DIGITS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{Nd}"));
static WHITESPACE: LazyLock<Class> = LazyLock::new(|| Class::new(JAVA_WHITESPACE));
static PUNCTUATION: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{P}"));
static SYMBOLS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{S}"));
static MARKS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{M}"));
static NONSPACING_MARKS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{Mn}"));
static CASELESS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{Lt}\p{Lm}\p{Lo}\p{M}"));
static NUMBERS: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{N}"));

static HAN: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{Han}"));
static HIRAGANA: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{Hiragana}"));
static KATAKANA: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{WB=Katakana}\p{WB=Extend}"));
static HANGUL: LazyLock<Class> = LazyLock::new(|| Class::new(r"\p{Hangul}\p{WB=Extend}"));
static UNSPACED: LazyLock<Class> = LazyLock::new(|| {
    Class::new(r"\p{Thai}\p{Lao}\p{Myanmar}\p{Khmer}\p{Tai_Le}\p{New_Tai_Lue}\p{Tai_Tham}\p{Tai_Viet}--\p{Nd}")
});

struct Class {
    ascii: u128,
    ranges: Vec<ClassUnicodeRange>,
}

impl Class {
    /// Takes what goes between a regular expression's brackets.
    fn new(members: &str) -> Class {
        let parsed = regex_syntax::parse(&format!("[{members}]")).expect("it is a class");
        let HirKind::Class(hir::Class::Unicode(class)) = parsed.kind() else { unreachable!("it is a class") };
        let ascii = class.iter().flat_map(|range| range.start()..=range.end().min('\x7f'));
        Class { ascii: ascii.fold(0, |bits, it| bits | 1 << u32::from(it)), ranges: class.ranges().to_vec() }
    }

    fn has(&self, character: char) -> bool {
        if character.is_ascii() {
            return self.ascii >> u32::from(character) & 1 == 1;
        }
        let place = self.ranges.partition_point(|range| range.end() < character);
        self.ranges.get(place).is_some_and(|range| range.start() <= character)
    }
}

pub(super) fn is_in(class: CharacterClass, character: char) -> bool {
    match class {
        CharacterClass::Letter => LETTERS.has(character),
        CharacterClass::Digit => DIGITS.has(character),
        CharacterClass::Whitespace => WHITESPACE.has(character),
        CharacterClass::Punctuation => PUNCTUATION.has(character),
        CharacterClass::Symbol => SYMBOLS.has(character),
    }
}

pub(super) fn is_mark(character: char) -> bool {
    MARKS.has(character)
}

pub(super) fn is_nonspacing_mark(character: char) -> bool {
    NONSPACING_MARKS.has(character)
}

/// Whether it is a mark, or a letter whose general category is neither small nor capital.
pub(super) fn is_caseless(character: char) -> bool {
    CASELESS.has(character)
}

pub(super) fn is_number(character: char) -> bool {
    NUMBERS.has(character)
}

pub(super) fn is_among(characters: &Characters, character: char) -> bool {
    characters.classes.iter().any(|&class| is_in(class, character)) || characters.others.contains(&character)
}

/// The type of a word of the standard tokenizer.
pub(super) fn type_of(word: &str) -> TokenType {
    const FIRST_UNSPACED: char = '\u{e00}';
    const KEYCAP: char = '\u{20e3}';
    match word.chars().next().unwrap_or_default() {
        first if first < FIRST_UNSPACED && LETTERS.has(first) => TokenType::Alphanumeric,
        first if HAN.has(first) => TokenType::Ideograph,
        first if HIRAGANA.has(first) => TokenType::Hiragana,
        first if UNSPACED.has(first) => TokenType::SoutheastAsian,
        first if LETTERS.has(first) && word.chars().all(|it| KATAKANA.has(it)) => TokenType::Katakana,
        first if LETTERS.has(first) && word.chars().all(|it| HANGUL.has(it)) => TokenType::Hangul,
        _ if word.chars().any(|it| LETTERS.has(it)) => TokenType::Alphanumeric,
        _ if word.chars().any(|it| DIGITS.has(it)) && !word.contains(KEYCAP) => TokenType::Number,
        _ => TokenType::Emoji,
    }
}
