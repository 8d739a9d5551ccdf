//! The analyzer, which follows Lucene's standard one: the words of Unicode's annex 29, lower-cased.
//!
//! An edit analyzes the old source again to remove its postings. So a change to what any text gives needs a new data
//! format, and `tests/code_points.rs` notices every such change.

mod alphabet;
mod grammar;

use grammar::unicode_words;
use std::ops::Range;
use wide::u8x16;

/// A longer word is cut into several. Lucene counts UTF-16 code units.
const MAX_WORD_UNITS: usize = 255;

/// Cuts a text into the words that are indexed and searched.
pub fn words(text: &str, each: impl FnMut(&str)) {
    words_in(text, &mut String::new(), each);
}

/// As [`words`], with a buffer for those that have to be lower-cased.
pub(crate) fn words_in(text: &str, scratch: &mut String, mut each: impl FnMut(&str)) {
    cut(text, |word, may_have_capitals| match may_have_capitals {
        true => {
            lower_case_into(word, scratch);
            each(scratch);
        }
        false => each(word),
    });
}

/// Where the words are, as they are written.
pub(crate) fn spans(text: &str, mut each: impl FnMut(Range<usize>)) {
    cut(text, |word, _| {
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        each(start..start + word.len());
    });
}

/// Each word comes with whether it may have capitals.
fn cut(text: &str, mut each: impl FnMut(&str, bool)) {
    if !text.is_ascii() {
        return unicode_words(text, |word| each(word, true));
    }
    ascii_words(text, |word, has_capitals| match word.len() > MAX_WORD_UNITS {
        true => unicode_words(word, |word| each(word, has_capitals)),
        false => each(word, has_capitals),
    });
}

/// Lower-cases one character at a time, as Java does: there is no final sigma, and `İ` loses its dot.
pub(crate) fn lower_case_into(word: &str, out: &mut String) {
    out.clear();
    if word.is_ascii() {
        out.push_str(word);
        return out.make_ascii_lowercase();
    }
    for character in word.chars() {
        out.extend(character.to_lowercase().next());
    }
}

const LOWER: u8 = 1;
const UPPER: u8 = 2;
const DIGIT: u8 = 4;
const UNDERSCORE: u8 = 8;

/// The class of each byte that is part of a word wherever it stands, and 0 for the others.
const CLASSES: [u8; 256] = {
    let mut classes = [0; 256];
    let mut byte = 0;
    while byte < 128 {
        classes[byte as usize] = match byte {
            b'a'..=b'z' => LOWER,
            b'A'..=b'Z' => UPPER,
            b'0'..=b'9' => DIGIT,
            b'_' => UNDERSCORE,
            _ => 0,
        };
        byte += 1;
    }
    classes
};

/// What the grammar comes to for ASCII. Each word comes with whether it has capitals.
fn ascii_words(text: &str, mut each: impl FnMut(&str, bool)) {
    let bytes = text.as_bytes();
    let mut at = 0;
    while at < bytes.len() {
        let start = at;
        if let Some((len, has_capitals)) = bytes[at..].first_chunk().and_then(word_before_a_space) {
            each(&text[start..start + len], has_capitals);
            at += len + 1;
            continue;
        }
        let mut seen = 0;
        while let Some(&byte) = bytes.get(at) {
            let class = CLASSES[usize::from(byte)];
            if class == 0 && !(at > start && joins(bytes[at - 1], byte, bytes.get(at + 1))) {
                break;
            }
            seen |= class;
            at += 1;
        }
        if seen & !UNDERSCORE != 0 {
            each(&text[start..at], seen & UPPER != 0);
        }
        at += 1;
    }
}

/// If a block begins with letters or digits and then a space, as most do: how many those are, and whether any is a capital.
#[inline(always)]
fn word_before_a_space(block: &[u8; 16]) -> Option<(usize, bool)> {
    let bytes = u8x16::from(*block);
    let within =
        |first: u8, last: u8| bytes.max(u8x16::splat(first)).min(u8x16::splat(last)).simd_eq(bytes).to_bitmask();
    let capitals = within(b'A', b'Z');
    let len = (within(b'a', b'z') | capitals | within(b'0', b'9')).trailing_ones();
    (len > 0 && block.get(len as usize) == Some(&b' ')).then_some((len as usize, capitals.trailing_zeros() < len))
}

/// Whether punctuation holds its neighbours together, as in `o'clock` and `1,000.5`.
fn joins(before: u8, between: u8, after: Option<&u8>) -> bool {
    let both = |test: fn(&u8) -> bool| test(&before) && after.is_some_and(test);
    match between {
        b'.' | b'\'' => both(u8::is_ascii_alphabetic) || both(u8::is_ascii_digit),
        b':' => both(u8::is_ascii_alphabetic),
        b',' | b';' => both(u8::is_ascii_digit),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn cut(text: &str) -> Vec<String> {
        let mut found = Vec::new();
        words(text, |word| found.push(word.to_owned()));
        found
    }

    #[test]
    fn words_are_those_of_the_standard_analyzer() {
        for (text, expected) in [
            ("The 2 QUICK Brown-Foxes jumped, o'clock.", "the 2 quick brown foxes jumped o'clock"),
            ("1,000.5 a.b a.1 x_y __ www.example.com/a?b", "1,000.5 a.b a 1 x_y www.example.com a b"),
            ("ΟΔΟΣ İstanbul Straße", "οδοσ istanbul straße"),
            ("東京タワー です 한국어", "東 京 タワー で す 한국어"),
            ("ภาษาไทย ง่าย", "ภาษาไทย ง่าย"),
            ("★★★☆☆ ♪ ☞a♡ →", "★ ★ ★ ♪ ☞ a ♡"),
            ("½ m² 5€ ok👍🏽 🇫🇷", "m 5 ok 👍🏽 🇫🇷"),
        ] {
            assert_eq!(cut(text).join(" "), expected);
        }
    }

    #[test]
    fn long_words_are_cut() {
        for (letter, lengths) in [("a", [255, 45].as_slice()), ("É", &[255, 45]), ("𐐀", &[127, 127, 46])] {
            let found: Vec<usize> = cut(&letter.repeat(300)).iter().map(|word| word.chars().count()).collect();
            assert_eq!(found, lengths);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_ascii_path_agrees_with_the_general_one(
            text in "[aB1_.':,;\" \r\n-]{0,24}|([aZ09@\\[`{/]{0,17}[ .]){0,6}|[\\x00-\\x7f]{0,40}|[a_]{250,260}[.aB_ ]{0,4}|_{250,520}a",
        ) {
            let mut expected = Vec::new();
            unicode_words(&text, |word| expected.push(word.to_ascii_lowercase()));
            prop_assert_eq!(cut(&text), expected);
        }
    }
}
