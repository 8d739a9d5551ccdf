//! What a word is, in any script: a regular expression over the [kinds](Alphabet) of characters.
//!
//! It has the rules of Unicode's annex 29 for words and of its standard 51 for emoji, as Lucene reads them. At each place the
//! longest match is a word. If there is none, one character is passed over.

use super::MAX_WORD_UNITS;
use super::alphabet::Alphabet;
use regex_automata::MatchKind;
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::util::{primitives::StateID, start, syntax};
use std::sync::LazyLock;

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(Grammar::new);

fn pattern() -> String {
    // Marks belong to the character before them, and make no difference to what may follow it.
    let marked = |property: &str| format!("(<{property}> (<mark> | <as_text> | <as_emoji>)*)");
    let letter = marked("letter");
    let digit = marked("digit");
    let hebrew = marked("hebrew");
    let connector = marked("connector");

    let letters = format!("{letter} ({} {letter})*", marked("between_letters"));
    let number = format!("{digit} ({} {digit})*", marked("between_digits"));
    let abbreviation = format!("{hebrew} ({} | {} {hebrew})", marked("apostrophe"), marked("quote"));
    let part = format!("(({letters} | {number} | {abbreviation})+ | {}+)", marked("katakana"));
    let word = format!("{connector}* {part} ({connector}+ {part})* {connector}*");

    let picture = "(<joiner>* <pictograph> <mark>* <as_emoji>? | (<joiner>* <skin> <mark>*)? <skin_tone> <mark>*)";
    let emoji = format!("{picture} ((<joiner> {picture})* | <tag>+ <end_of_tags>)");
    let keycap = "<key> <mark>* <as_emoji>? <keycap> <mark>*".to_owned();
    let flag = marked("flag_letter") + "{2}";

    // Only a dictionary could find the words in a run of Thai, so it stays whole. Each ideograph stands alone.
    [word, emoji, keycap, flag, marked("unspaced") + "+", marked("han"), marked("hiragana")].join("|")
}

struct Grammar {
    alphabet: Alphabet,
    automaton: dense::DFA<Vec<u32>>,
    start: StateID,
}

impl Grammar {
    fn new() -> Grammar {
        let alphabet = Alphabet::new();
        let automaton = dense::Builder::new()
            .syntax(syntax::Config::new().unicode(false).utf8(false).ignore_whitespace(true))
            .configure(dense::Config::new().match_kind(MatchKind::All).start_kind(StartKind::Anchored))
            .build(&alphabet.spell_out(pattern()))
            .expect("the grammar is a regular expression");
        let anchored = start::Config::new().anchored(regex_automata::Anchored::Yes);
        let start = automaton.start_state(&anchored).expect("it was built for anchored searches");
        Grammar { alphabet, automaton, start }
    }

    /// The length of the longest word that a text begins with, or else how far the search for one went.
    fn first_word(&self, text: &str) -> Result<usize, usize> {
        let mut state = self.start;
        let mut longest = None;
        let mut read = 0;
        let mut units = 0;
        for character in text.chars() {
            units += character.len_utf16();
            state = self.automaton.next_state(state, self.alphabet.kind_of(character));
            if units > MAX_WORD_UNITS || self.automaton.is_dead_state(state) {
                break;
            }
            read += character.len_utf8();
            if self.automaton.is_match_state(self.automaton.next_eoi_state(state)) {
                longest = Some(read);
            }
        }
        longest.ok_or(read)
    }
}

/// Cuts any text into words, as they are written.
pub(super) fn unicode_words(text: &str, mut each: impl FnMut(&str)) {
    let grammar = &*GRAMMAR;
    // Where one underscore leads to no word, neither does the next. Trying each would take quadratic time.
    let mut fruitless_until = [0; Alphabet::MAX_KINDS];
    let mut at = 0;
    while let Some(first) = text[at..].chars().next() {
        let fruitless_until = &mut fruitless_until[usize::from(grammar.alphabet.kind_of(first))];
        let mut length = first.len_utf8();
        if at >= *fruitless_until {
            match grammar.first_word(&text[at..]) {
                Ok(word) => {
                    length = word;
                    each(&text[at..at + length]);
                }
                Err(read) => *fruitless_until = at + read,
            }
        }
        at += length;
    }
}
