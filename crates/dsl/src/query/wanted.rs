//! The options of the queries whose text is analyzed.

use super::{Compiler, NO_CHOICE};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::Query;
use serde_json::Value as Json;

const DEFAULT_EXPANSIONS: u64 = 50;

/// How the words of a text are to be found.
#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    /// `match`
    Words,
    /// `match_bool_prefix`: the last word may be unfinished.
    AsTyped,
    /// `match_phrase`
    Phrase,
    /// `match_phrase_prefix`
    PhraseAsTyped,
}

/// A text, and the options that hold for every field that it is looked for in.
#[derive(Clone)]
pub struct Wanted {
    pub manner: Manner,
    pub value: Json,
    pub analyzer: Option<String>,
    pub is_lenient: bool,
    /// Whether a `*` followed the text, so that its last word is unfinished whatever comes after that.
    pub is_prefix: bool,
    pub needs_all: bool,
    pub rule: Option<String>,
    pub wordless_matches: bool,
    /// Whether a synonym of several words is a phrase.
    pub keeps_synonyms_whole: bool,
    pub fuzziness: Option<Fuzziness>,
    pub slop: u32,
    /// How many words the unfinished last one of a phrase may stand for.
    pub completions: usize,
    /// Whether the field at hand has shingles of another that is searched too.
    pub is_beside_its_words: bool,
}

#[derive(Clone, Copy)]
pub struct Fuzziness {
    /// The lengths from which a word may have one edit, and two.
    pub lengths: [usize; 2],
    pub swaps: bool,
    pub fixed: usize,
    pub max_words: usize,
}

impl Compiler<'_> {
    /// The options that `match` and `multi_match` share.
    pub(super) fn wanted(&self, manner: Manner, options: &mut Object) -> Result<Wanted> {
        let mut wanted = Wanted::parse(manner, options)?;
        // Its number takes the place of `max_expansions`.
        if let Some(words) = options.choice("fuzzy_rewrite", &[("top_terms_blended_freqs_50", 50)])?
            && let Some(fuzziness) = &mut wanted.fuzziness
            && self.meter.cluster_version >= ClusterVersion::V10
        {
            fuzziness.max_words = words;
        }
        Ok(wanted)
    }
}

impl Wanted {
    pub fn parse(manner: Manner, options: &mut Object) -> Result<Wanted> {
        let slop = options.read("slop", json::count)?.unwrap_or(0).try_into().unwrap_or(u32::MAX);
        let lengths = options.read("fuzziness", lengths)?;
        if lengths.is_some() && matches!(manner, Manner::Phrase | Manner::PhraseAsTyped) {
            return Err(Failure::malformed("[fuzziness] is not allowed in a phrase"));
        }
        let fuzziness = Fuzziness::parse(lengths.unwrap_or(AUTO), "fuzzy_transpositions", options)?;
        Ok(Wanted {
            manner,
            value: options.require("query")?,
            analyzer: options.read("analyzer", json::string)?,
            is_lenient: false,
            is_prefix: false,
            needs_all: options.choice("operator", &[("or", false), ("and", true)])?.unwrap_or(false),
            rule: options.read("minimum_should_match", json::string)?,
            wordless_matches: options.choice("zero_terms_query", &[("none", false), ("all", true)])?.unwrap_or(false),
            keeps_synonyms_whole: options.read("auto_generate_synonyms_phrase_query", json::flag)?.unwrap_or(true),
            fuzziness: lengths.map(|_| fuzziness),
            slop,
            completions: fuzziness.max_words,
            is_beside_its_words: false,
        })
    }

    pub(super) fn without_words(&self) -> Query {
        if self.wordless_matches { Query::All } else { NO_CHOICE }
    }
}

impl Fuzziness {
    pub fn parse(lengths: [usize; 2], swaps: &str, options: &mut Object) -> Result<Fuzziness> {
        let max_words = options.read("max_expansions", json::count)?.unwrap_or(DEFAULT_EXPANSIONS);
        if max_words == 0 {
            return Err(Failure::illegal("[max_expansions] must be at least 1"));
        }
        Ok(Fuzziness {
            lengths,
            swaps: options.read(swaps, json::flag)?.unwrap_or(true),
            fixed: options.read("prefix_length", json::count)?.unwrap_or(0) as usize,
            max_words: max_words.min(u32::MAX.into()) as usize,
        })
    }
}

pub const AUTO: [usize; 2] = [3, 6];

/// So many edits for a word of any length, but at most two.
pub fn lengths_for(edits: u32) -> [usize; 2] {
    [1, 2].map(|needed| if edits >= needed { 0 } else { usize::MAX })
}

/// Reads `fuzziness`. See [`Fuzziness::lengths`].
pub fn lengths(name: &str, json: Json) -> Result<[usize; 2]> {
    let given = json::string(name, json.clone())?.to_ascii_uppercase();
    let chosen = || {
        let (one, two) = given.strip_prefix("AUTO:")?.split_once(',')?;
        Some([one.parse().ok()?, two.parse().ok()?]).filter(|[one, two]| one <= two)
    };
    match given.as_str() {
        "AUTO" => Ok(AUTO),
        "0" => Ok(lengths_for(0)),
        "1" => Ok(lengths_for(1)),
        "2" => Ok(lengths_for(2)),
        _ => chosen().ok_or_else(|| json::expected(name, "0, 1, 2, AUTO or AUTO:low,high", &json)),
    }
}
