//! A Bloom filter of a short text's words, which each posting of that text carries.
//!
//! With it, the group that has one word of a search can rule out most documents that lack the others, without asking
//! their groups. The idea is that of BitFunnel (Goodwin and others, SIGIR 2017), inside inverted lists and not in their
//! place.
//!
//! A signature only ever proves an absence. A bit that is set proves nothing.

use crate::{Field, FieldId, FieldKind, Schema, WordHash, WordWeights};
use xxhash_rust::xxh3::xxh3_64;

/// A set of bits. A text's has those of each of its words, and of each word that it repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature(pub u64);

const FILTER_BITS: u64 = 62;
const MAX_DRAWS: u32 = 5;
/// Those that a word sets for being there are up to its [`WordWeight`](crate::WordWeight).
const BITS_PER_REPEAT: u32 = 3;
/// So many keyword fields carry a text's signature. Each costs eight bytes a posting.
const MAX_KEYWORD_FIELDS: usize = 4;

impl Signature {
    /// Rules nothing out. It stands for that of a posting which has none.
    pub const FULL: Signature = Signature(u64::MAX);
    /// With more distinct words than this, over half of the absent ones would pass, so the text gets no signature.
    pub const MAX_WORDS: usize = 32;
    /// Set if the text has more words than distinct ones.
    const REPEATS: Signature = Signature(1 << FILTER_BITS);
    /// Set if it has at least two more. Otherwise no word's frequency is above 2.
    pub const REPEATS_OFTEN: Signature = Signature(2 << FILTER_BITS);

    /// That of a text with these distinct terms and frequencies, unless there are too many.
    pub fn of_text<'a>(terms: impl Iterator<Item = (&'a [u8], u32)>, weights: &WordWeights) -> Option<Signature> {
        let mut bits = 0;
        let mut repeats: u32 = 0;
        for (seen, (term, frequency)) in terms.enumerate() {
            if seen == Signature::MAX_WORDS {
                return None;
            }
            let word = SignedWord::new(term);
            bits |= word.signature(weights.bits(word.hash())).0;
            bits |= if frequency > 1 { Signature::of_repeated(term).0 } else { 0 };
            repeats = repeats.saturating_add(frequency - 1);
        }
        Some(Signature(if repeats > 1 { bits | Signature::REPEATS_OFTEN.0 } else { bits }))
    }

    /// The bits that a text has, beside those [of the word](SignedWord), if the term's frequency is above 1.
    pub fn of_repeated(term: &[u8]) -> Signature {
        Signature(filter_bits(xxh3_64(term) >> 32, BITS_PER_REPEAT) | Signature::REPEATS.0)
    }
}

/// A word, as signatures know it.
#[derive(Clone, Copy, Debug)]
pub struct SignedWord(u64);

impl SignedWord {
    /// For its term.
    #[inline]
    pub fn new(term: &[u8]) -> SignedWord {
        SignedWord(xxh3_64(term))
    }

    /// What its weight goes by.
    #[inline]
    pub fn hash(self) -> WordHash {
        WordHash((self.mixed() >> 48) as u16)
    }

    /// Its first so many bits, of up to five.
    #[inline]
    pub fn signature(self, bits: u32) -> Signature {
        // The upper half of the hash is for the bits of a repeat.
        Signature(filter_bits(self.0 & ((1 << 30) - 1) | self.mixed() << 2 & !((1 << 30) - 1), bits))
    }

    #[inline]
    fn mixed(self) -> u64 {
        self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

#[inline]
fn filter_bits(hash: u64, draws: u32) -> u64 {
    let position = |draw: u32| ((hash >> (10 * draw) & 1023) * FILTER_BITS) >> 10;
    // A word's weight cannot be predicted, so the loop is the same for all.
    (0..MAX_DRAWS).fold(0, |bits, draw| bits | u64::from(draw < draws) << position(draw))
}

impl Schema {
    /// For each field, the text whose signature its postings carry, if any.
    ///
    /// A text carries its own. A keyword that can be aggregated, such as a category, often drives a search for words,
    /// so the first few carry that of the first text. Fields are only ever appended, so a field's source never changes
    /// once it has one.
    pub fn signature_sources(&self) -> impl Iterator<Item = Option<FieldId>> {
        let is_text = |field: &Field| field.indexed && field.kind == FieldKind::Text && !field.is_of_word_prefixes();
        let first_text = self.iter().find(|(_, field)| is_text(field)).map(|(id, _)| id);
        let mut facets = 0;
        self.iter().map(move |(id, field)| {
            // A multi-field such as `title.raw` has lists of one document, which need no help.
            if field.kind == FieldKind::Keyword && field.indexed && field.doc_values && field.name == field.path {
                facets += 1;
                return first_text.filter(|_| facets <= MAX_KEYWORD_FIELDS);
            }
            is_text(field).then_some(id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CommonWords;

    fn words() -> Vec<String> {
        (0..5000).map(|number| format!("w{number}")).collect()
    }

    fn passes(text: Signature, wanted: Signature) -> bool {
        text.0 & wanted.0 == wanted.0
    }

    /// Of 100,000 tests for words from the 4,000th on, in titles of 12 words. Four of those are from the 3,000th on.
    fn false_positives(common: &CommonWords) -> usize {
        let words = words();
        let tested = |word: &String| {
            let word = SignedWord::new(word.as_bytes());
            word.signature(common.weight(word.hash()).bits_in(&(0..1)))
        };
        let mut false_positives = 0;
        for (rare, common_ones) in words.chunks(8).zip(words[3000..].chunks(4)).take(100) {
            let title = || rare.iter().chain(common_ones);
            let frequencies = title().map(String::as_bytes).zip([2].into_iter().chain([1; 11]));
            let signature = Signature::of_text(frequencies, &common.weights()).unwrap();
            assert!(title().all(|word| passes(signature, tested(word))));
            assert!(passes(signature, Signature::of_repeated(rare[0].as_bytes())));
            assert!(!passes(signature, Signature::REPEATS_OFTEN));
            false_positives += words[4000..].iter().filter(|word| passes(signature, tested(word))).count();
        }
        false_positives
    }

    #[test]
    fn a_title_passes_for_all_of_its_words_and_about_a_tenth_of_the_others() {
        assert!((5000..15_000).contains(&false_positives(&CommonWords::default())));
    }

    #[test]
    fn it_passes_for_far_fewer_common_words_once_those_are_known() {
        let mut common = CommonWords::default();
        common.replace(0, words()[3000..].iter().map(|word| SignedWord::new(word.as_bytes()).hash()).collect());
        assert!((1000..4000).contains(&false_positives(&common)));
    }

    #[test]
    fn a_long_text_has_none() {
        let weights = CommonWords::default().weights();
        assert_eq!(Signature::of_text(words().iter().map(|word| (word.as_bytes(), 1)), &weights), None);
    }
}
