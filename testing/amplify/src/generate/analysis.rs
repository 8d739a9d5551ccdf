//! Analyzers that make many words of few, and `_analyze`.

use super::Draft;
use super::dice::{Dice, list};
use super::index::Index;
use super::patterns::parameters;

const MAX_FILTERS: usize = 16;
const MAX_GRAM: usize = 1024;
const MAX_TEXT_BYTES: usize = 1_000_000;

/// The parts of an analyzer, each as the JSON that defines it.
pub struct Chain {
    char_filter: String,
    tokenizer: String,
    filter: String,
    /// How often the character filter is applied, and likewise the filter.
    char_filters: usize,
    filters: usize,
}

impl Chain {
    pub fn draw(dice: &mut Dice) -> Chain {
        let char_filters = if dice.one_in(3) { dice.size("char_filters", MAX_FILTERS / 2) } else { 0 };
        Chain {
            char_filter: char_filter(dice),
            tokenizer: tokenizer(dice),
            filter: filter(dice),
            char_filters,
            filters: dice.size("filters", MAX_FILTERS - char_filters),
        }
    }

    /// An index's `analysis`, in which it is the analyzer `cut`, with one more filter and one more analyzer.
    pub fn analysis(&self, other_filter: &str, other_analyzer: &str) -> String {
        let Chain { char_filter, tokenizer, filter, .. } = self;
        let part = r#""part""#;
        let analyzer = self.members(part, part, part);
        format!(
            r#"{{"char_filter":{{"part":{char_filter}}},"tokenizer":{{"part":{tokenizer}}},
                "filter":{{"part":{filter},{other_filter}}},"analyzer":{{"cut":{{{analyzer}}},{other_analyzer}}}}}"#
        )
    }

    fn members(&self, char_filter: &str, tokenizer: &str, filter: &str) -> String {
        let char_filters = list(self.char_filters, |_| char_filter.into());
        let filters = list(self.filters, |_| filter.into());
        format!(r#""char_filter":[{char_filters}],"tokenizer":{tokenizer},"filter":[{filters}]"#)
    }
}

fn char_filter(dice: &mut Dice) -> String {
    match dice.below(3) {
        0 => format!(r#"{{"type":"mapping","mappings":["w => {}"]}}"#, "w".repeat(dice.size("replacement", 10_000))),
        1 => pattern_replace(dice),
        _ => r#"{"type":"html_strip"}"#.into(),
    }
}

fn tokenizer(dice: &mut Dice) -> String {
    match dice.below(8) {
        0 | 1 => grams(dice),
        2 => format!(r#"{{"type":"pattern","pattern":"{}"}}"#, costly_pattern(dice)),
        3 => format!(r#"{{"type":"path_hierarchy","delimiter":"{}"}}"#, dice.pick(&["w", "x", " "])),
        4 => r#"{"type":"keyword"}"#.into(),
        _ => r#"{"type":"whitespace"}"#.into(),
    }
}

fn filter(dice: &mut Dice) -> String {
    match dice.below(8) {
        0 | 1 => grams(dice),
        2 | 3 => format!(r#"{{"type":"shingle","max_shingle_size":{}}}"#, 1 + dice.size("shingle_words", 15)),
        4 => r#"{"type":"word_delimiter_graph","preserve_original":true,"catenate_all":true}"#.into(),
        5 => pattern_replace(dice),
        _ => format!(r#"{{"type":"{}"}}"#, dice.pick(&["keyword_repeat", "unique", "remove_duplicates", "snowball"])),
    }
}

fn grams(dice: &mut Dice) -> String {
    let kind = dice.pick(&["ngram", "edge_ngram"]);
    format!(r#"{{"type":"{kind}","min_gram":1,"max_gram":{}}}"#, dice.size("max_gram", MAX_GRAM))
}

fn pattern_replace(dice: &mut Dice) -> String {
    let replacement = "$0".repeat(dice.size("replacement", 400));
    format!(r#"{{"type":"pattern_replace","pattern":"{}","replacement":"{replacement}"}}"#, costly_pattern(dice))
}

/// One that matches everywhere, has a large automaton, or reads to the end of the text for each match.
fn costly_pattern(dice: &mut Dice) -> &'static str {
    dice.pick(&["w", "", ".+", ".*w.{6}z", ".*z|w", "(w|x|[0-9]){1,30}"])
}

pub fn analyze(dice: &mut Dice, index: &Index) -> Draft {
    let analyzer = match dice.below(3) {
        0 => format!(r#""field":"{}""#, dice.pick(&["title", "title.cut"])),
        1 => format!(r#""analyzer":"{}""#, dice.pick(&["asked", "cut", "cjk", "german"])),
        _ => {
            let chain = Chain::draw(dice);
            chain.members(&chain.char_filter, &chain.tokenizer, &chain.filter)
        }
    };
    let fit = MAX_TEXT_BYTES / index.word_bytes();
    let texts = dice.size("texts", fit.min(10_000));
    let text = index.text(0, dice.size("words", fit / texts));
    let body = format!(r#"{{{analyzer},"text":[{}]}}"#, list(texts, |_| format!(r#""{text}""#)));
    Draft::new("POST", format!("/{}/_analyze", index.name), parameters(dice, &[]), body)
}
