//! Bounds the score of each posting by just the words that its signature may have and repeat, and by its length.
//!
//! [Pruning](super::pruning) by classes is nearly free, but it takes every word to be the heaviest, and to be repeated if
//! any is. That leaves a few postings in a hundred, and to make a candidate of one takes its seq, which costs a block's
//! decoding. This rules out most of them from what has been read already.

use crate::condition::ListId;
use crate::order::{self, NormalizedKey};
use crate::score::Score;
use epochal_model::SortKey;
use epochal_store::{Masks, Numbers, Superblock};
use foldhash::HashMap;

/// Two bits for each word, which are the place of its highest frequency in [`FREQUENCIES`].
type Pattern = u64;

const FREQUENCIES: [u32; 4] = [0, 1, 2, u32::MAX];
const MAX_WORDS: usize = Pattern::BITS as usize / 2;
const MAX_REMEMBERED: usize = 1 << 14;

/// The postings of a superblock that may have one word, and those that may have it more than once.
pub struct Occurrences {
    pub present: Masks,
    pub repeated: Masks,
}

pub struct PostingBounds {
    score: Score,
    /// The lists of the words that signatures tell of. All are of one text.
    words: Vec<ListId>,
    /// The best key for each pattern and length that has been met.
    keys: HashMap<(Pattern, u8), NormalizedKey>,
}

impl PostingBounds {
    pub fn new(score: &Score, words: Vec<ListId>) -> PostingBounds {
        PostingBounds { score: score.clone(), words, keys: HashMap::default() }
    }

    /// The `wanted` postings whose keys may be this high, given the occurrences of each word. Only those that repeat
    /// words `often` can have any more than twice.
    #[expect(clippy::too_many_arguments, reason = "it goes on from all that the classes have read")]
    pub fn competitive<'a>(
        &mut self,
        by: &SortKey,
        least: NormalizedKey,
        superblock: &mut Superblock<'a>,
        lengths: Numbers<'a>,
        occurrences: &[Occurrences],
        often: &Masks,
        wanted: Masks,
    ) -> Masks {
        let mut codes = Vec::new();
        let is_worthwhile = (2..=MAX_WORDS).contains(&self.words.len()) && !wanted.is_empty();
        let Some(decode) = lengths.decoder().filter(|_| is_worthwhile) else { return wanted };
        if !superblock.append_codes(lengths, &wanted, &mut codes) {
            return wanted;
        }
        let mut patterns = Vec::with_capacity(codes.len());
        wanted.each_place(|place| {
            let of_repeat = 1 + Pattern::from(often.contains(place));
            patterns.push(occurrences.iter().rfold(0, |pattern, Occurrences { present, repeated }| {
                4 * pattern
                    + Pattern::from(present.contains(place))
                    + of_repeat * Pattern::from(repeated.contains(place))
            }));
        });
        wanted.filter(patterns.into_iter().zip(codes).map(|(pattern, code)| {
            // A document without the text may score by its other fields.
            let length = decode(code).map_or(0, |lengths| (*lengths.start()).clamp(0, u8::MAX.into()) as u8);
            self.best_key(by, pattern, length) >= least
        }))
    }

    fn best_key(&mut self, by: &SortKey, pattern: Pattern, length: u8) -> NormalizedKey {
        if self.keys.len() == MAX_REMEMBERED {
            self.keys.clear();
        }
        *self.keys.entry((pattern, length)).or_insert_with(|| {
            let bound = self.score.bound(&|term| match self.words.iter().position(|&word| word == term.list) {
                Some(word) => term.score(FREQUENCIES[(pattern >> (2 * word)) as usize % 4], term.norm(length.into())),
                None => term.max_score(),
            });
            order::score_key(by, bound)
        })
    }
}
