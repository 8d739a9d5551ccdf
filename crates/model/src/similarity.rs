//! How a field's words are scored: an index's `similarity` settings, and a field's `similarity`, `norms` and `index_options`.
use crate::{Error, ErrorKind, Field, FieldOption, Schema, Variety};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};

/// BM25 with its parameters, or a relative of it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Similarity {
    /// Which.
    pub formula: Formula,
    /// How slowly repeats of a word stop counting. It is above 0.
    pub k1: f32,
    /// How much a text's length counts, from 0 to 1.
    pub b: f32,
    /// Otherwise every text is taken to have one word, though the mean length is the true one.
    pub has_norms: bool,
    /// Whether a word counts once, however often a text has it.
    pub ignores_repeats: Since<9, bool>,
}

/// The `type` of a similarity.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Formula {
    /// Lucene's.
    Bm25,
    /// That times `k1` + 1, as in OpenSearch 2.
    LegacyBm25,
    /// Every match scores 1.
    Boolean,
}

impl Formula {
    /// By their names in the settings. Each is also a similarity of that name.
    pub const ALL: [(&str, Formula); 3] =
        [("BM25", Formula::Bm25), ("LegacyBM25", Formula::LegacyBm25), ("boolean", Formula::Boolean)];

    /// One of those.
    pub fn named(name: &str) -> Option<Formula> {
        Formula::ALL.into_iter().find_map(|(other, formula)| (other == name).then_some(formula))
    }
}

impl Similarity {
    /// Unless a mapping says otherwise.
    pub const USUAL: Similarity =
        Similarity { formula: Formula::Bm25, k1: 1.2, b: 0.75, has_norms: true, ignores_repeats: Since(false) };
    /// Scores are those of 0 to the last bit, and nothing is divided by zero.
    const LEAST_K1: f32 = 1e-20;

    /// What each occurrence of a word is worth in a text of this length. It never rises with the length.
    #[inline]
    pub fn norm(&self, length: u32, mean_length: f32) -> f32 {
        // Bounds ask about empty texts too. With a `b` of 1 that would be infinite, and no number for a word that is absent.
        let length = if self.has_norms { length.max(1) as f32 } else { 1.0 };
        1.0 / (self.k1 * (1.0 - self.b + self.b * length / mean_length))
    }

    /// How many of so many occurrences count.
    #[inline]
    pub fn counted(&self, frequency: f32) -> f32 {
        if self.ignores_repeats.0 { frequency.min(1.0) } else { frequency }
    }

    /// For a sum of the frequencies of synonyms, each of which has been [counted](Self::counted) by itself.
    pub fn with_repeats(self) -> Similarity {
        Similarity { ignores_repeats: Since(false), ..self }
    }

    /// The most that a word with this inverse document frequency can score.
    pub fn rarity(&self, inverse_frequency: f32) -> f32 {
        match self.formula {
            Formula::Bm25 => inverse_frequency,
            Formula::LegacyBm25 => inverse_frequency * (1.0 + self.k1),
            Formula::Boolean => 1.0,
        }
    }
}

impl Default for Similarity {
    fn default() -> Similarity {
        Similarity::USUAL
    }
}

impl Schema {
    /// That of one of its fields.
    #[inline]
    pub fn similarity(&self, field: &Field) -> Similarity {
        if field.options.is_empty() && !self.settings.contains_key("similarity.default.type") {
            return Similarity::USUAL;
        }
        let named = field.options.iter().find_map(|option| match option {
            FieldOption::Similarity(name) => Some(name.as_str()),
            FieldOption::Variety(Variety::MatchOnlyText) => Some("boolean"),
            _ => None,
        });
        let similarity = self.similarity_named(named.unwrap_or("default")).unwrap_or_default();
        let ignores_repeats = Since(field.has(&FieldOption::NoFrequencies));
        let has_norms = !field.has(&FieldOption::NoNorms) && !field.is_of_word_prefixes();
        Similarity { has_norms, ignores_repeats, ..similarity }
    }

    /// Refuses new settings that take away one which a field names.
    pub(crate) fn check_similarities_stay(&self, new: &Schema) -> Result<(), Error> {
        for field in &self.fields {
            for option in &field.options {
                if let FieldOption::Similarity(name) = option
                    && new.similarity_named(name).is_none()
                    && self.similarity_named(name).is_some()
                {
                    let reason = format!("the similarity [{name}] cannot be removed while [{}] names it", field.name);
                    return Err(ErrorKind::IllegalArgument.because(reason));
                }
            }
        }
        Ok(())
    }

    /// One that the settings define, or one that is built in.
    pub fn similarity_named(&self, name: &str) -> Option<Similarity> {
        let setting = |option: &str| self.settings.get(&format!("similarity.{name}.{option}"));
        let number = |option, usual: f32| setting(option).and_then(|text| text.parse().ok()).unwrap_or(usual);
        let formula = Formula::named(setting("type").map_or(name, String::as_str))?;
        let k1 = if formula == Formula::Boolean { 0.0 } else { number("k1", Similarity::USUAL.k1) };
        let b = number("b", Similarity::USUAL.b);
        Some(Similarity { formula, k1: k1.max(Similarity::LEAST_K1), b, ..Similarity::USUAL })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_for_an_empty_text_is_a_number() {
        assert!(Similarity { b: 1.0, ..Similarity::USUAL }.norm(0, 4.0).is_finite());
    }
}
