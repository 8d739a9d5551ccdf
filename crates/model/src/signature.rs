//! A Bloom filter of a short text's words, which each posting of that text carries.
//!
//! With it, the group that has one word of a search can rule out most documents that lack the others, without asking
//! their groups. The idea is that of BitFunnel (Goodwin and others, SIGIR 2017), inside inverted lists and not in their place.
//!
//! A signature only ever proves an absence. A bit that is set proves nothing.

use crate::{Field, FieldId, FieldKind, Schema};
use xxhash_rust::xxh3::xxh3_64;

/// A set of bits. A text's has those of each of its words, and of each word that it repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature(pub u64);

const FILTER_BITS: u64 = 62;
const BITS_PER_WORD: u32 = 3;
/// With more distinct words than this, over half of the absent ones would pass, so the text gets no signature.
const MAX_WORDS: usize = 32;
/// So many keyword fields carry a text's signature. Each costs eight bytes a posting.
const MAX_KEYWORD_FIELDS: usize = 4;

impl Signature {
    /// Rules nothing out. It stands for that of a posting which has none.
    pub const FULL: Signature = Signature(u64::MAX);
    /// Set if the text has more words than distinct ones.
    const REPEATS: Signature = Signature(1 << FILTER_BITS);
    /// Set if it has at least two more. Otherwise no word's frequency is above 2.
    pub const REPEATS_OFTEN: Signature = Signature(2 << FILTER_BITS);

    /// That of a text with these distinct terms and frequencies, unless there are too many.
    pub fn of_text<'a>(terms: impl Iterator<Item = (&'a [u8], u32)>) -> Option<Signature> {
        let mut bits = 0;
        let mut repeats: u32 = 0;
        for (seen, (term, frequency)) in terms.enumerate() {
            if seen == MAX_WORDS {
                return None;
            }
            bits |= Signature::of_term(term).0 | if frequency > 1 { Signature::of_repeated(term).0 } else { 0 };
            repeats = repeats.saturating_add(frequency - 1);
        }
        Some(Signature(if repeats > 1 { bits | Signature::REPEATS_OFTEN.0 } else { bits }))
    }

    /// The bits that every text with this term has.
    #[inline]
    pub fn of_term(term: &[u8]) -> Signature {
        Signature(filter_bits(xxh3_64(term) as u32))
    }

    /// The bits that a text has, beside those [of the term](Self::of_term), if the term's frequency is above 1.
    pub fn of_repeated(term: &[u8]) -> Signature {
        Signature(filter_bits((xxh3_64(term) >> 32) as u32) | Signature::REPEATS.0)
    }
}

#[inline]
fn filter_bits(hash: u32) -> u64 {
    let position = |draw: u32| (u64::from(hash >> (10 * draw) & 1023) * FILTER_BITS) >> 10;
    (0..BITS_PER_WORD).fold(0, |bits, draw| bits | 1 << position(draw))
}

impl Schema {
    /// For each field, the text whose signature its postings carry, if any.
    ///
    /// A text carries its own. A keyword that can be aggregated, such as a category, often drives a search for words,
    /// so the first few carry that of the first text. Fields are only ever appended, so a field's source never changes
    /// once it has one.
    pub fn signature_sources(&self) -> impl Iterator<Item = Option<FieldId>> {
        let is_text = |field: &Field| field.indexed && field.kind == FieldKind::Text;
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

#[test]
fn a_title_passes_for_all_of_its_words_and_about_a_tenth_of_the_others() {
    let words: Vec<String> = (0..5000).map(|number| format!("w{number}")).collect();
    let passes = |text: Signature, wanted: Signature| text.0 & wanted.0 == wanted.0;
    let mut false_positives = 0;
    for title in words.chunks(12).take(100) {
        let frequencies = title.iter().zip([2].into_iter().chain([1; 11]));
        let signature = Signature::of_text(frequencies.map(|(word, frequency)| (word.as_bytes(), frequency))).unwrap();
        assert!(title.iter().all(|word| passes(signature, Signature::of_term(word.as_bytes()))));
        assert!(passes(signature, Signature::of_repeated(title[0].as_bytes())));
        assert!(!passes(signature, Signature::REPEATS_OFTEN));
        false_positives +=
            words[4000..].iter().filter(|word| passes(signature, Signature::of_term(word.as_bytes()))).count();
    }
    assert!((5000..15_000).contains(&false_positives), "{false_positives} of 100,000");
    assert_eq!(Signature::of_text(words.iter().map(|word| (word.as_bytes(), 1))), None);
}
