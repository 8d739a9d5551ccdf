//! How an index turns text into words, where that is not the standard way.

use epochal_compat::{ClusterVersion, Since};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The analyzers and normalizers that an index defines for itself. Those that documents are indexed with never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Analyzers {
    /// What each name stands for.
    pub by_name: BTreeMap<String, Namesakes>,
    /// The JSON that defined them, to be shown to clients. Empty if there was none.
    pub definition: String,
    /// Whether the index was made under [`AnalysisRules::V10`] or later ones, which bear on it even if it defines no analyzer.
    pub are_of_version_10: Since<10, bool>,
}

impl Analyzers {
    /// Those of an index that is made under some rules, and defines none.
    pub fn under(rules: AnalysisRules) -> Analyzers {
        Analyzers { are_of_version_10: Since(rules >= AnalysisRules::V10), ..Analyzers::default() }
    }

    pub(crate) fn pipelines(&self) -> impl Iterator<Item = &Pipeline> {
        self.by_name.values().flat_map(|named| named.analyzer.iter().chain(&named.normalizer))
    }

    /// The analyzer or the normalizer of a name.
    pub fn pipeline(&self, name: &str, is_normalizer: bool) -> Option<&Pipeline> {
        let named = self.by_name.get(name)?;
        if is_normalizer { named.normalizer.as_ref() } else { named.analyzer.as_ref() }
    }

    /// The rules that they were all defined under, unless those make no difference to the index.
    pub fn rules(&self) -> Option<AnalysisRules> {
        let of_index = self.are_of_version_10.0.then_some(AnalysisRules::V10);
        self.pipelines().next().map(|pipeline| pipeline.rules.0).or(of_index)
    }

    /// Their regular expressions.
    pub fn patterns(&self) -> impl Iterator<Item = (AnalysisRules, &str)> {
        self.pipelines().flat_map(Pipeline::patterns)
    }

    /// The same with empty lists of synonyms, if they have any, in all but the analyzers whose names are to be spared.
    pub(crate) fn without_synonyms(&self, is_spared: impl Fn(&str) -> bool) -> Option<Analyzers> {
        self.pipelines().flat_map(|it| &it.filters).find(|filter| filter.is_synonyms())?;
        let emptied = |name: &str, filter: &WordFilter| match filter {
            _ if filter.is_synonyms() && !is_spared(name) => WordFilter::Synonyms(BTreeMap::new()),
            other => other.clone(),
        };
        let by_name = self.by_name.iter().map(|(name, Namesakes { analyzer, normalizer })| {
            let analyzer = analyzer.as_ref().map(|Pipeline { char_filters, tokenizer, filters, rules }| Pipeline {
                char_filters: char_filters.clone(),
                tokenizer: tokenizer.clone(),
                filters: filters.iter().map(|filter| emptied(name, filter)).collect(),
                rules: *rules,
            });
            (name.clone(), Namesakes { analyzer, normalizer: normalizer.clone() })
        });
        Some(Analyzers { by_name: by_name.collect(), definition: self.definition.clone(), ..*self })
    }
}

/// An analyzer and a normalizer may have the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namesakes {
    /// For texts.
    pub analyzer: Option<Pipeline>,
    /// For keywords. It makes exactly one word of any value.
    pub normalizer: Option<Pipeline>,
}

/// The stages that a text goes through, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pipeline {
    /// They edit the whole text.
    pub char_filters: Vec<CharFilter>,
    /// It cuts that into words.
    pub tokenizer: Tokenizer,
    /// They change, drop and add words.
    pub filters: Vec<WordFilter>,
    /// What those stages mean.
    pub rules: Since<8, AnalysisRules>,
}

/// The meaning of an analyzer's stages, named for the cluster version that brought it. An index keeps the rules that it
/// was made under, because a document's postings are removed by analyzing it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AnalysisRules {
    /// Patterns are kept in the syntax of the `regex` crate, and mean what they do there.
    #[default]
    V7,
    /// Patterns are kept in Java's syntax, and [`Delimiting`] classifies characters and parts as Lucene does.
    V8,
    /// A synonym may end in a stop word, and synonyms keep the order of their rule. A `search_as_you_type` has Lucene's
    /// very shingles, and a field of their [prefixes](crate::Variety::Prefixes).
    V10,
    /// Each line of a string is a rule of synonyms, and a word that is its own synonym is given twice. The filter `limit` leaves
    /// no gap. A `search_as_you_type` has all of Lucene's shingles, whatever its filters.
    V11,
}

impl AnalysisRules {
    /// Those of an index that is made at some cluster version.
    pub fn at(version: ClusterVersion) -> AnalysisRules {
        if version >= ClusterVersion::V11 {
            AnalysisRules::V11
        } else if version >= ClusterVersion::V10 {
            AnalysisRules::V10
        } else {
            AnalysisRules::V8
        }
    }
}

impl Pipeline {
    /// Its regular expressions, each with the rules that give it its meaning.
    pub fn patterns(&self) -> impl Iterator<Item = (AnalysisRules, &str)> {
        let in_char_filters = self.char_filters.iter().filter_map(|filter| match filter {
            CharFilter::Replace(replacement) => Some(&replacement.pattern),
            _ => None,
        });
        let in_tokenizer = match &self.tokenizer {
            Tokenizer::Split(pattern) | Tokenizer::Matches(pattern, _) => Some(pattern),
            _ => None,
        };
        let in_filters = self.filters.iter().filter_map(WordFilter::pattern);
        let captured = self.filters.iter().flat_map(|filter| match filter {
            WordFilter::Capture { patterns, .. } => &patterns[..],
            _ => &[],
        });
        let in_filters = in_filters.chain(captured.map(|(pattern, _)| pattern));
        in_char_filters.chain(in_tokenizer).chain(in_filters).map(|pattern| (self.rules.0, pattern.as_str()))
    }
}

/// A change to a text before it is cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CharFilter {
    /// Removes all tags but these, and decodes entities.
    StripHtml(BTreeSet<String>),
    /// Replaces strings, the longest first.
    Mapping(BTreeMap<String, String>),
    /// Replaces the matches of a regular expression.
    Replace(Replacement),
}

/// What to put in place of a regular expression's matches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// In the syntax of its pipeline's [`AnalysisRules`].
    pub pattern: String,
    /// Pieces of text, each followed by what a group matched, if it has that group's number.
    pub pieces: Vec<(String, Option<u8>)>,
    /// Otherwise only the first match is replaced.
    pub replaces_all: bool,
}

/// A way to cut a text into words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tokenizer {
    /// Unicode's words.
    Standard,
    /// The whole text is one word.
    Keyword,
    /// The runs of these characters.
    RunsOf(Characters),
    /// The runs of all others.
    RunsBetween(Characters),
    /// The n-grams of the runs of some characters, or else of the whole text. Each has a position of its own.
    Grams(Grams, Option<Characters>),
    /// What lies between the matches of a regular expression.
    Split(String),
    /// What a group of a regular expression matches.
    Matches(String, u8),
    /// A path with this delimiter, and each of its ancestors.
    Path(char),
}

/// A set of characters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Characters {
    /// All of these.
    pub classes: Vec<CharacterClass>,
    /// And these.
    pub others: BTreeSet<char>,
}

/// As Java defines them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CharacterClass {
    /// In any script.
    Letter,
    /// Decimal, in any script.
    Digit,
    /// Not the spaces that forbid a break.
    Whitespace,
    /// Such as `!` and `-`.
    Punctuation,
    /// Such as `$` and `+`.
    Symbol,
}

/// Which substrings to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grams {
    /// The fewest characters in one.
    pub min: usize,
    /// The most.
    pub max: usize,
    /// Whether only prefixes are made.
    pub is_edge: bool,
}

/// Which runs of words to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shingles {
    /// The fewest words in one.
    pub min: usize,
    /// The most.
    pub max: usize,
    /// Whether the words are kept too.
    pub keeps_words: bool,
    /// Whether they are kept if they are too few for a shingle.
    pub keeps_too_few: bool,
    /// What goes between two words.
    pub separator: String,
    /// What stands for a word that was dropped.
    pub filler: String,
}

/// A stage that follows the tokenizer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WordFilter {
    /// Changes or drops each word on its own.
    Edit(WordEdit),
    /// Gives each word as edited, and then as it was if that differs.
    EditAndKeep(WordEdit),
    /// Replaces runs of words, the longest first, with any of some others.
    Synonyms(BTreeMap<Vec<String>, BTreeSet<Vec<String>>>),
    /// Replaces a word with its n-grams, all at its position.
    Grams {
        /// Which.
        grams: Grams,
        /// Whether a word stays if it is too short or too long to be one of them.
        keeps_word: bool,
    },
    /// Joins neighbouring words.
    Shingles(Shingles),
    /// Makes overlapping pairs of Chinese, Japanese and Korean characters.
    CjkBigrams {
        /// Whether each character is a word too.
        keeps_singles: bool,
    },
    /// Gives each word twice, the first time protected from stemmers.
    Repeat,
    /// Drops a word that has come before.
    Unique {
        /// Whether only words at its own position count.
        within_position: bool,
    },
    /// Cuts a word into parts.
    Delimit(Delimiting),
    /// Like `Synonyms`, but the words of each replacement take the positions of the text's own, one after another, in
    /// the order given.
    FlatSynonyms(BTreeMap<Vec<String>, Vec<Vec<String>>>),
    /// Replaces a word with what the groups of some regular expressions match in it, if they match anything.
    Capture {
        /// Each with its number of groups.
        patterns: Vec<(String, u8)>,
        /// Whether the word stays too.
        keeps_word: bool,
    },
    /// Adds the parts of a compound word.
    Decompound(Decompounding),
    /// Drops all but the first so many words.
    Limit(usize),
    /// Like `Synonyms`, but the replacements are in the order of their tokens. From cluster version 10.
    OrderedSynonyms(BTreeMap<Vec<String>, Vec<Vec<String>>>),
    /// As [`WordFilter::Limit`], but it reads the rest of the text too, so its last word is not where a keystroke ends.
    LimitReadingAll(usize),
}

impl WordFilter {
    /// That of an edit.
    pub fn pattern(&self) -> Option<&String> {
        match self {
            WordFilter::Edit(WordEdit::Replace(it)) | WordFilter::EditAndKeep(WordEdit::Replace(it)) => {
                Some(&it.pattern)
            }
            WordFilter::Edit(WordEdit::ProtectMatches(pattern)) => Some(pattern),
            _ => None,
        }
    }

    /// Whether it has a list of them.
    pub fn is_synonyms(&self) -> bool {
        self.is_graph_of_synonyms() || matches!(self, WordFilter::FlatSynonyms(_))
    }

    /// Whether it gives each of some synonyms positions of its own.
    pub fn is_graph_of_synonyms(&self) -> bool {
        matches!(self, WordFilter::Synonyms(_) | WordFilter::OrderedSynonyms(_))
    }
}

/// Which parts of a word are words themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decompounding {
    /// Those to look for.
    pub words: BTreeSet<String>,
    /// A word of fewer characters has no parts.
    pub min_word: usize,
    /// The fewest characters in a part.
    pub min_part: usize,
    /// The most.
    pub max_part: usize,
    /// Whether only the longest counts, of those that begin at one place.
    pub takes_longest: bool,
}

/// Where to cut a word, and what to make of its parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delimiting {
    /// Whether parts that are joined cover the positions of them all.
    pub is_graph: bool,
    /// Whether a capital after a small letter begins a part.
    pub splits_on_case: bool,
    /// Whether letters and digits are parted.
    pub splits_on_numbers: bool,
    /// Whether a part loses its `'s`.
    pub removes_possessives: bool,
    /// Whether each part of letters is a word.
    pub gives_words: bool,
    /// Whether each part of digits is.
    pub gives_numbers: bool,
    /// Whether each run of parts of letters is, joined.
    pub joins_words: bool,
    /// Whether each run of parts of digits is.
    pub joins_numbers: bool,
    /// Whether all parts together are.
    pub joins_all: bool,
    /// Whether the word stays too.
    pub keeps_word: bool,
    /// Whether a part has its own offsets, or else the word's.
    pub adjusts_offsets: bool,
    /// Whether words that are protected from stemmers are left whole.
    pub spares_protected: bool,
    /// These always are.
    pub protected_words: BTreeSet<String>,
    /// The characters that are not to be taken for what they are.
    pub classes: BTreeMap<char, PartClass>,
}

/// What a character is to [`Delimiting`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartClass {
    /// A small letter.
    Lower,
    /// A capital.
    Upper,
    /// A letter that has no case.
    Letter,
    /// A digit.
    Digit,
    /// Both a letter and a digit.
    Alphanumeric,
    /// It is in no part.
    Delimiter,
}

/// What is done to one word. One that is dropped leaves a gap, which a phrase must have too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WordEdit {
    /// Lower-cases.
    Lowercase,
    /// Upper-cases.
    Uppercase,
    /// Replaces Latin letters and punctuation with their nearest in ASCII.
    FoldToAscii,
    /// Makes the spellings of German's umlauts and sharp s alike.
    FoldGerman,
    /// Makes full-width ASCII narrow, and half-width katakana wide.
    FoldWidth,
    /// Removes a final `'s`.
    Possessive,
    /// Removes one of these articles, and the apostrophe after it.
    Elide(WordSet),
    /// Drops these words.
    Stop(WordSet),
    /// Drops words with fewer characters than the first number, or more than the second.
    Length(usize, usize),
    /// Keeps so many characters.
    Truncate(usize),
    /// Removes whitespace from both ends.
    Trim,
    /// Puts the characters in the opposite order.
    Reverse,
    /// Replaces the matches of a regular expression.
    Replace(Replacement),
    /// Protects these words from stemmers.
    Protect(WordSet),
    /// Gives these words these stems, and protects them.
    OverrideStems(BTreeMap<String, String>),
    /// Removes endings.
    Stem(Stemmer),
    /// Changes nothing.
    Keep,
    /// Protects from stemmers the words that a regular expression matches, which is anchored at both ends.
    ProtectMatches(String),
    /// Drops all but these words.
    KeepOnly(WordSet),
    /// Removes the first apostrophe, and all that follows it.
    CutAtApostrophe,
    /// Makes the decimal digits of every script those of ASCII.
    FoldDigits,
    /// Makes spellings alike as one language needs it.
    Fold(Spelling),
}

/// See [`WordEdit::Fold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spelling {
    /// Lower-cases, with a dotted and a dotless i.
    Turkish,
    /// Lower-cases, and removes accents.
    Greek,
    /// Makes the forms of some letters alike, and removes vowel signs.
    Arabic,
    /// Puts commas in place of the cedillas below s and t.
    Romanian,
    /// Makes the vowels of Danish, Norwegian and Swedish plain, and their doubled spellings single.
    Scandinavian,
}

/// Words to look for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WordSet {
    /// In lower case, if case is ignored.
    pub words: BTreeSet<String>,
    /// Whether it is.
    pub ignores_case: bool,
}

/// A set of rules for removing endings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stemmer {
    /// Porter's, for English.
    Porter,
    /// One of Snowball's, by its name in lower case.
    Snowball(String),
    /// For English plurals only.
    MinimalEnglish,
    /// Savoy's, for French.
    LightFrench,
    /// For German.
    LightGerman,
    /// For Italian.
    LightItalian,
    /// For Portuguese.
    LightPortuguese,
    /// For Spanish.
    LightSpanish,
    /// Dolamic and Savoy's.
    Czech,
    /// Larkey's light one.
    Arabic,
    /// Lucene's for the Portuguese of Brazil.
    Brazilian,
    /// Ntais's.
    Greek,
}

/// One part of a search's text, with every reading of it. With the standard analyzer, that is one reading of one word.
pub type Stretch = Vec<Reading>;

/// Words in a row. `None` is the gap that a stop word left.
pub type Reading = Vec<Option<String>>;
