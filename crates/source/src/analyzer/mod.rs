//! Analyzers other than the standard one, and the positions and offsets of words.
//!
//! Postings keep neither. A phrase or a highlight gets them by analyzing the document again.

mod folding;
mod porter;
mod settings;

use crate::words::{lower_case_into, spans};
use epochal_model::{Field, Schema, Stretch, WordFilter};
pub use settings::parse_analyzers;
use std::ops::Range;
use std::sync::LazyLock;

const ENGLISH_STOP_WORDS: &str = "a an and are as at be but by for if in into is it no not of on or such that the \
                                  their then there these they this to was will with";

static ENGLISH: LazyLock<[WordFilter; 4]> =
    LazyLock::new(|| [WordFilter::Possessive, WordFilter::Lowercase, english_stop_words(), WordFilter::Stem]);

fn english_stop_words() -> WordFilter {
    WordFilter::Stop(ENGLISH_STOP_WORDS.split(' ').map(str::to_owned).collect())
}

/// A way to turn text into words.
#[derive(Clone, Copy)]
pub struct Analyzer<'a>(&'a [WordFilter]);

/// A word of a document.
pub struct Token<'a> {
    /// The word as it is indexed.
    pub word: &'a str,
    /// How many words come before it, stop words included.
    pub position: u32,
    /// The bytes of the text that it came from.
    pub span: Range<usize>,
}

impl<'a> Analyzer<'a> {
    /// Unicode words, lower-cased.
    pub const STANDARD: Analyzer<'static> = Analyzer(&[WordFilter::Lowercase]);

    /// One that the index defines, or one that is built in.
    pub fn named(schema: &'a Schema, name: &str) -> Option<Analyzer<'a>> {
        match (schema.analyzers.by_name.get(name), name) {
            (Some(filters), _) => Some(Analyzer(filters)),
            (None, "standard" | "default") => Some(Analyzer::STANDARD),
            (None, "english") => Some(Analyzer(&*ENGLISH)),
            (None, _) => None,
        }
    }

    /// The one for a text field's values.
    #[inline]
    pub fn of_documents(schema: &'a Schema, field: &Field) -> Analyzer<'a> {
        Analyzer::named(schema, field.analyzer.as_deref().unwrap_or("default")).unwrap_or(Analyzer::STANDARD)
    }

    /// The one for what is searched for in a text field.
    pub fn of_searches(schema: &'a Schema, field: &Field) -> Analyzer<'a> {
        let name = field.search_analyzer.as_deref().or(field.analyzer.as_deref()).unwrap_or("default_search");
        Analyzer::named(schema, name).unwrap_or_else(|| Analyzer::of_documents(schema, field))
    }

    /// Whether [`words`](crate::words()) gives the same words, which is quicker.
    pub fn is_standard(self) -> bool {
        matches!(self.0, [WordFilter::Lowercase])
    }

    pub(crate) fn filter_count(self) -> usize {
        self.0.len()
    }

    /// Whether it can be used for searches only.
    pub fn has_synonyms(self) -> bool {
        self.0.iter().any(|filter| matches!(filter, WordFilter::Synonyms(_)))
    }

    /// The words of a document's text.
    pub fn tokens(self, text: &str, mut each: impl FnMut(Token)) {
        let (mut word, mut spare, mut position) = (String::new(), String::new(), 0);
        spans(text, |span| {
            word.replace_range(.., &text[span.clone()]);
            if self.0.iter().all(|filter| apply(filter, &mut word, &mut spare)) {
                each(Token { word: &word, position, span });
            }
            position += 1;
        });
    }

    /// The words of a search's text, with their synonyms. `None` if the text has more than `most`.
    pub fn stretches(self, text: &str, most: usize) -> Option<Vec<Stretch>> {
        let mut stretches: Vec<Stretch> = Vec::new();
        spans(text, |span| {
            if stretches.len() <= most {
                stretches.push(vec![vec![Some(text[span].to_owned())]]);
            }
        });
        if stretches.len() > most {
            return None;
        }
        let mut spare = String::new();
        for filter in self.0 {
            if let WordFilter::Synonyms(rules) = filter {
                stretches = with_synonyms(rules, stretches);
            }
            for word in stretches.iter_mut().flatten().flatten() {
                word.take_if(|word| !apply(filter, word, &mut spare));
            }
        }
        Some(if self.has_synonyms() { stretches.into_iter().flat_map(tidied).collect() } else { stretches })
    }
}

/// Later filters may have made readings alike, or left gaps at their ends. A lone reading is a stretch for each word.
fn tidied(mut stretch: Stretch) -> Vec<Stretch> {
    for reading in &mut stretch {
        while reading.pop_if(|word| word.is_none()).is_some() {}
        reading.drain(..reading.iter().take_while(|word| word.is_none()).count());
    }
    stretch.retain(|reading| !reading.is_empty());
    stretch.sort_unstable();
    stretch.dedup();
    match stretch.len() {
        0 => vec![vec![vec![None]]],
        1 => stretch.into_iter().flatten().map(|word| vec![vec![word]]).collect(),
        _ => vec![stretch],
    }
}

/// Changes one word, and tells whether to keep it.
fn apply(filter: &WordFilter, word: &mut String, spare: &mut String) -> bool {
    match filter {
        WordFilter::Lowercase if word.is_ascii() => word.make_ascii_lowercase(),
        WordFilter::Lowercase => {
            lower_case_into(word, spare);
            std::mem::swap(word, spare);
        }
        WordFilter::FoldToAscii if word.is_ascii() => {}
        WordFilter::FoldToAscii => {
            spare.clear();
            for character in word.chars() {
                match folding::folded(character) {
                    Some(ascii) => spare.push_str(ascii),
                    None => spare.push(character),
                }
            }
            std::mem::swap(word, spare);
        }
        WordFilter::Possessive => {
            let owner = word.strip_suffix(['s', 'S']).and_then(|rest| rest.strip_suffix(['\'', '’', '＇']));
            word.truncate(owner.map_or(word.len(), str::len));
        }
        WordFilter::Stop(words) => return !words.contains(word),
        WordFilter::Stem => porter::stem(word),
        WordFilter::Synonyms(_) => {}
    }
    true
}

type Rules = std::collections::BTreeMap<Vec<String>, std::collections::BTreeSet<Vec<String>>>;

/// There is at most one filter of synonyms, so each stretch is still a single word or a gap.
fn with_synonyms(rules: &Rules, stretches: Vec<Stretch>) -> Vec<Stretch> {
    let (mut replaced, mut rest) = (Vec::new(), &stretches[..]);
    while !rest.is_empty() {
        let (mut run, mut longest) = (Vec::new(), None);
        for word in rest.iter().map_while(|stretch| stretch[0][0].as_ref()) {
            run.push(word.clone());
            match rules.range(run.clone()..).next() {
                Some((from, to)) if *from == run => longest = Some((run.len(), to)),
                Some((from, _)) if from.starts_with(&run) => {}
                _ => break,
            }
        }
        replaced.push(match longest {
            Some((_, to)) => to.iter().map(|words| words.iter().cloned().map(Some).collect()).collect(),
            None => rest[0].clone(),
        });
        rest = &rest[longest.map_or(1, |(words, _)| words)..];
    }
    replaced
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use serde_json::json;

    fn schema() -> Schema {
        let rules = ["sofa, couch", "tv, flat screen", "flat screen tv => television", "Chaise Longue => daybed"];
        let analyzers = parse_analyzers(&json!({
            "filter": {"furniture": {"type": "synonym_graph", "synonyms": rules}},
            "analyzer": {
                "folding": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding"]},
                "asking": {"tokenizer": "standard", "filter": ["lowercase", "furniture", "stop", "porter_stem"]},
            },
        }));
        Schema { analyzers: analyzers.unwrap(), ..Schema::default() }
    }

    fn tokens(analyzer: &str, text: &str) -> String {
        let mut found = Vec::new();
        Analyzer::named(&schema(), analyzer).unwrap().tokens(text, |Token { word, position, span }| {
            found.push(format!("{position}:{}>{word}", &text[span]));
        });
        found.join(" ")
    }

    #[test]
    fn english_drops_stop_words_and_endings() {
        assert_eq!(
            tokens("english", "The Joiner's chairs, and a table"),
            "1:Joiner's>joiner 2:chairs>chair 5:table>tabl"
        );
    }

    #[test]
    fn only_latin_letters_are_folded() {
        assert_eq!(
            tokens("folding", "Crème Straße Łódź Москва"),
            "0:Crème>creme 1:Straße>strasse 2:Łódź>lodz 3:Москва>москва"
        );
    }

    #[test]
    fn the_longest_rule_applies_and_later_filters_see_its_words() {
        let read = |text| {
            let stretches = Analyzer::named(&schema(), "asking").unwrap().stretches(text, 9).unwrap();
            let reading = |words: &Vec<Option<String>>| {
                words.iter().map(|word| word.as_deref().unwrap_or("_")).collect::<Vec<_>>().join("+")
            };
            stretches
                .iter()
                .map(|stretch| stretch.iter().map(reading).collect::<Vec<_>>().join("|"))
                .collect::<Vec<_>>()
        };
        assert_eq!(read("Sofa and chaise longue"), ["couch|sofa", "_", "dayb"]);
        assert_eq!(read("flat screen tv flat screen flat"), ["televis", "flat+screen|tv", "flat"]);
    }

    proptest! {
        #[test]
        fn the_standard_analyzer_has_the_words_of_the_quick_path(text in "[aÉ1İ𐐀 '.-]{0,30}|[aÉ𐐀]{120,300}|[aB]{250,520}") {
            let (mut quick, mut general) = (Vec::new(), Vec::new());
            crate::words(&text, |word| quick.push(word.to_owned()));
            Analyzer::STANDARD.tokens(&text, |token| general.push(token.word.to_owned()));
            prop_assert_eq!(quick, general);
        }

        #[test]
        fn no_text_upsets_the_english_analyzer(text in "([aeybslé'𐐀]{0,4}(ing|ed|eed|ies|ion|ll|e|ation|s)? ){0,9}") {
            Analyzer(&*ENGLISH).tokens(&text, |token| assert!(!token.word.is_empty()));
        }
    }
}
