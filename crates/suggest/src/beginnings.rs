//! The terms of a `completion` field that a typed text stands for: with the gaps of stop words, and with typos.
use crate::{Corpus, count_in};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_model::{FieldId, FieldOption, Fuzzy};
use epochal_source::GAP;
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};

/// Beside its letters, in a list and in the step that looks it up.
const TERM_BYTES: usize = 200;

/// The options of `fuzzy`.
struct Typos {
    edits: u8,
    swaps: bool,
    min_length: usize,
    fixed: usize,
    /// Otherwise all those count bytes.
    counts_characters: bool,
}

/// Each with its boost. As in Lucene, a fuzzy one is boosted by how much it shares with what was typed.
pub async fn beginnings(
    corpus: Corpus<'_>,
    field: FieldId,
    keys: Vec<String>,
    fuzzy: Option<Json>,
) -> Result<BTreeMap<String, u32>> {
    let typos = fuzzy.map(Typos::parse).transpose()?;
    // Where words run together, a gap means nothing. It is in the terms even so.
    let mapped = corpus.index.schema.field(field);
    let ignores_gaps = mapped.has(&FieldOption::NoSeparators) && !mapped.has(&FieldOption::NoGaps);
    let bare = |key: &str| if ignores_gaps { key.replace(GAP, "") } else { key.to_owned() };
    let keys = BTreeSet::from_iter(keys.iter().map(|key| bare(key)).filter(|key| !key.is_empty()));
    let mut near = BTreeSet::new();
    for key in &keys {
        for word in if ignores_gaps { with_gaps(corpus, field, key).await? } else { vec![key.clone()] } {
            if let Some(typos) = typos.as_ref().filter(|typos| typos.apply_to(key)) {
                let (edits, swaps) = (typos.edits, typos.swaps);
                let gaps = if ignores_gaps { word.chars().take_while(|&it| it == GAP).count() } else { 0 };
                let fixed = gaps + typos.fixed_characters(key);
                let fuzzy = Fuzzy { field, word: word.clone(), edits, swaps, fixed, max_words: usize::MAX };
                let found = corpus.reader.spellings(corpus.index, &fuzzy).await?;
                corpus.meter.in_turn(4 * found.len() * key.len() * key.len(), || {
                    near.extend(found.into_iter().map(|it| it.word).filter(|word| typos.allow(key, &bare(word))));
                })?;
            }
            near.insert(word);
        }
    }
    let mut shortest = BTreeMap::<String, u32>::new();
    for word in near.into_iter().filter(|word| !word.starts_with('\0')) {
        if shortest.last_key_value().is_none_or(|(last, _)| !word.starts_with(last)) {
            let own = bare(&word);
            let shared = keys.iter().filter_map(|key| Some(typos.as_ref()?.shared(key, &own))).max();
            shortest.insert(word, shared.unwrap_or(0) as u32);
        }
    }
    Ok(shortest)
}

/// A key as it is, and with gaps wherever some input has them.
async fn with_gaps(corpus: Corpus<'_>, field: FieldId, key: &str) -> Result<Vec<String>> {
    let (mut all, mut starts) = (Vec::new(), vec![String::new()]);
    while !starts.is_empty() {
        let mut longer = Vec::new();
        for start in starts {
            let rest = &key[start.replace(GAP, "").len()..];
            corpus.meter.spend(rest.len() * (TERM_BYTES + 3 * (start.len() + rest.len())))?;
            longer.extend(rest.char_indices().map(|(end, _)| format!("{start}{}{GAP}", &rest[..end])));
            all.push(start + rest);
        }
        starts = corpus.reader.words_in_use(corpus.index, field, longer).await?;
    }
    Ok(all)
}

impl Typos {
    fn parse(fuzzy: Json) -> Result<Typos> {
        let mut options = if fuzzy.is_object() { Object::new("fuzzy", fuzzy)? } else { Object::empty("fuzzy") };
        let edits = match options.read("fuzziness", json::string)?.as_deref() {
            Some("0") => 0,
            Some("2") => 2,
            Some(given) if given != "1" && !given.eq_ignore_ascii_case("auto") => {
                return Err(Failure::illegal("the [fuzziness] of a completion must be 0, 1, 2 or AUTO"));
            }
            _ => 1,
        };
        let typos = Typos {
            edits,
            swaps: options.read("transpositions", json::flag)?.unwrap_or(true),
            min_length: count_in(&mut options, "min_length", 3, 0)?,
            fixed: count_in(&mut options, "prefix_length", 1, 0)?,
            counts_characters: options.read("unicode_aware", json::flag)?.unwrap_or(false),
        };
        options.ignore(&["max_determinized_states"]);
        options.finish().map(|()| typos)
    }

    /// A character for each thing that counts in a text.
    fn units(&self, text: &str) -> Vec<char> {
        if self.counts_characters { text.chars().collect() } else { text.bytes().map(char::from).collect() }
    }

    fn apply_to(&self, key: &str) -> bool {
        self.edits > 0 && self.units(key).len() >= self.min_length.max(self.fixed + 1)
    }

    fn fixed_characters(&self, key: &str) -> usize {
        if self.counts_characters { self.fixed } else { key[..key.floor_char_boundary(self.fixed)].chars().count() }
    }

    fn shared(&self, key: &str, word: &str) -> usize {
        self.units(key).into_iter().zip(self.units(word)).take_while(|(a, b)| a == b).count()
    }

    /// Whether a word that is near enough in characters is so in what counts. Its last character need not be whole.
    fn allow(&self, key: &str, word: &str) -> bool {
        if self.counts_characters || key.is_ascii() && word.is_ascii() {
            return true;
        }
        let distance = if self.swaps { strsim::osa_distance } else { strsim::levenshtein };
        let (typed, units) = (String::from_iter(self.units(key)), self.units(word));
        let mut ends = word.floor_char_boundary(word.len().saturating_sub(1)) + 1..=word.len();
        self.shared(key, word) >= self.fixed
            && ends.any(|end| distance(&typed, &String::from_iter(&units[..end])) <= self.edits.into())
    }
}
