//! How words are spelt. In either vocabulary each word has a spelling of its own, of three or more lower-case letters or digits.

use crate::market::Word;
use serde::Deserialize;

/// Words that only descriptions have, and that nobody searches for. Neither vocabulary spells another word so.
pub const FUNCTION_WORDS: [&str; 20] = [
    "the", "and", "of", "to", "a", "in", "is", "it", "on", "as", "at", "an", "or", "are", "its", "our", "all", "be",
    "by", "so",
];

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Vocabulary {
    /// Nearly every string of syllables is a word, so each has dozens of neighbours.
    #[default]
    Syllables,
    /// Words of 3 to 15 letters that are built as English ones are, with plurals and model numbers. Few have neighbours,
    /// and a category's words often come in pairs.
    Natural,
}

impl Vocabulary {
    /// `shuffle` is the same for all words.
    pub fn spell(self, word: Word, mut shuffle: crate::random::Random, out: &mut String) {
        match self {
            Vocabulary::Syllables => syllables(word, shuffle.below(SYLLABLES), out),
            Vocabulary::Natural => natural(word, shuffle.bits() >> 32, out),
        }
    }
}

const CONSONANTS: &[u8] = b"bcdfghjklmnprstvwz";
const VOWELS: &[u8] = b"aeiou";
const SYLLABLES: u64 = (CONSONANTS.len() * VOWELS.len()) as u64;

fn syllables(word: Word, mut turn: u64, out: &mut String) {
    let mut rest = word as u64 + SYLLABLES;
    while rest > 0 {
        turn = (turn * 7 + rest) % SYLLABLES;
        out.push(CONSONANTS[turn as usize / VOWELS.len()] as char);
        out.push(VOWELS[turn as usize % VOWELS.len()] as char);
        rest /= SYLLABLES;
    }
}

// Runs of consonants and of vowels alternate, so a spelling can be cut into its runs in only one way.
const ONSETS: &[&str] = &[
    "b", "c", "d", "f", "g", "h", "j", "k", "l", "m", "n", "p", "r", "s", "t", "v", "w", "bl", "br", "ch", "cl", "cr",
    "dr", "fl", "fr", "gl", "gr", "pl", "pr", "sc", "sh", "sl", "sp", "st", "str", "sw", "th", "tr",
];
const STRESSED: &[&str] = &["a", "e", "i", "o", "u", "ai", "ea", "ee", "oo", "ou"];
const LINKS: &[&str] = &[
    "b", "c", "d", "f", "g", "l", "m", "n", "p", "r", "s", "t", "v", "w", "x", "z", "bl", "ch", "ck", "ct", "dd", "ll",
    "lt", "lv", "mb", "mm", "mp", "nc", "nd", "ng", "nn", "nt", "pp", "rb", "rd", "rm", "rr", "rt", "sh", "ss", "st",
    "th", "tr", "tt",
];
const UNSTRESSED: &[&str] = &["a", "e", "i", "o", "u"];
/// None ends as a plural does.
const CODAS: &[&str] = &[
    "b", "d", "f", "g", "k", "l", "m", "n", "p", "r", "t", "w", "x", "y", "ch", "ck", "ct", "ft", "ld", "ll", "lt",
    "mp", "nd", "ng", "nk", "nt", "rd", "rk", "rm", "rn", "rt", "sh", "st", "th",
];
const DIGITS: &[&str] = &["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"];

/// A third of the words below this have one syllable,
const SHORT_WORDS: u64 = 9_000;
/// and the others two. So have half of the words below this, and the rest three. A third of those beyond are model numbers.
const EVERYDAY_WORDS: u64 = 1_000_000;
/// One word in so many is the plural of the one before.
const WORDS_PER_PLURAL: Word = 8;
/// A prime above the length of every table, so that its multiples visit each spelling of a form once.
const STRIDE: u64 = 2_654_435_761;

fn natural(word: Word, shift: u64, out: &mut String) {
    if word % WORDS_PER_PLURAL == WORDS_PER_PLURAL - 1 {
        natural(word - 1, shift, out);
        return out.push('s');
    }
    let number = u64::from(word);
    let form: &[&[&str]] = match number {
        ..SHORT_WORDS if number % 3 == 0 => &[ONSETS, STRESSED, CODAS],
        ..EVERYDAY_WORDS if number < SHORT_WORDS || number % 2 == 0 => &[ONSETS, STRESSED, LINKS, UNSTRESSED, CODAS],
        EVERYDAY_WORDS.. if number % 3 == 0 => &[ONSETS, LINKS, DIGITS, DIGITS, DIGITS, DIGITS, DIGITS],
        _ => &[ONSETS, STRESSED, LINKS, UNSTRESSED, LINKS, UNSTRESSED, CODAS],
    };
    let mut rest = number * STRIDE + shift;
    for (place, runs) in form.iter().enumerate() {
        // The two runs of consonants that begin a model number are kept apart.
        out.extend((place == 1 && *runs == LINKS).then_some('q'));
        out.push_str(runs[(rest % runs.len() as u64) as usize]);
        rest /= runs.len() as u64;
    }
}

#[test]
fn no_two_words_are_spelt_alike() {
    for vocabulary in [Vocabulary::Syllables, Vocabulary::Natural] {
        let mut seen = std::collections::HashSet::from(FUNCTION_WORDS.map(String::from));
        for word in (0..1_200_000).chain(50_800_000..51_000_000) {
            let mut spelling = String::new();
            vocabulary.spell(word, crate::random::Random::keyed(&[1]), &mut spelling);
            assert!(spelling.len() >= 3 && seen.insert(spelling), "{vocabulary:?}, word {word}");
        }
    }
}
