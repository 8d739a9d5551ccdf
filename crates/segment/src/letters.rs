//! Rules most of a field's words out by which letters they have, at about a nanosecond each.
//!
//! A word's *sketch* has a bit for each of 26 classes of characters, and its length. A typo adds or removes one class at
//! most, and a pattern's own letters must all be there. Scanning sketches takes the same time however many groups share
//! the words, whereas each group's walk of its dictionary with an automaton takes nearly as long as one walk of all.

use crate::Run;
use crate::damage::{ensure_intact, evened, is_even};
use crate::{Allowance, Grant, Segment};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

const CLASSES: u32 = 26;
const LETTERS: u32 = (1 << CLASSES) - 1;
/// It stands for any greater length too.
const MAX_LENGTH: u32 = 31;
const PARITY_BIT: u32 = 31;
/// A segment with more words in a field is walked with an automaton, which takes no memory and gains with its size.
const MAX_WORDS: usize = 256 << 10;
const MAX_TEXT_BYTES: usize = 4 << 20;
/// A word's span, its sketch and its parity, in buffers that grew by doubling.
const BYTES_FOR_A_WORD: usize = 24;
/// So many are tested at once, with no branch.
const LANES: usize = 16;

/// What a word's sketch must be like, for the word to be worth a look.
#[derive(Clone, Copy, Debug)]
pub struct Letters {
    wanted: u32,
    unwanted: u32,
    /// Each is 1 if one more class may be missing, and one more be unwanted.
    edits: [u32; 2],
    shortest: u32,
    longest: u32,
}

impl Letters {
    /// Those of the words that are within so many edits of one. `None` if the edits are too many to tell anything.
    pub fn near(word: &str, edits: u8) -> Option<Letters> {
        let (wanted, length) = (classes_of(word.chars()), word.chars().count());
        let lengths = length.saturating_sub(edits.into())..=length + usize::from(edits);
        let edits = Some([1, 2].map(|edit| u32::from(edits >= edit))).filter(|_| edits <= 2)?;
        Some(Letters { unwanted: LETTERS & !wanted, edits, ..Letters::including(word.chars(), lengths) })
    }

    /// Those of the words that have all of some characters, in either case if they are ASCII, and so many in all.
    pub fn including(characters: impl Iterator<Item = char>, lengths: RangeInclusive<usize>) -> Letters {
        let [shortest, longest] = [lengths.start(), lengths.end()].map(|&it| it.min(MAX_LENGTH as usize) as u32);
        Letters { wanted: classes_of(characters), unwanted: 0, edits: [0; 2], shortest, longest }
    }

    #[inline(always)]
    fn pass(self, sketch: u32) -> bool {
        let less_edits = |classes: u32| self.edits.iter().fold(classes, |left, &edit| left & left.wrapping_sub(edit));
        let length = sketch >> CLASSES & MAX_LENGTH;
        (less_edits(self.wanted & !sketch) | less_edits(self.unwanted & sketch) == 0)
            & (self.shortest <= length)
            & (length <= self.longest)
    }

    /// The place of the first sketch from one on that passes, or else their number.
    pub fn first_passing(self, sketches: &[u32], from: usize) -> usize {
        let mut rest = sketches.get(from..).unwrap_or_default();
        let mut parity = 0;
        while let Some((lanes, later)) = rest.split_first_chunk::<LANES>()
            && !lanes.iter().fold(false, |any, &sketch| any | self.pass(sketch))
        {
            parity = lanes.iter().fold(parity, |parity, sketch| parity ^ sketch);
            rest = later;
        }
        let failing = rest.iter().take_while(|&&sketch| !self.pass(sketch)).inspect(|&&it| parity ^= it).count();
        ensure_intact(is_even(parity.into()), "a word's sketch");
        sketches.len() - rest.len() + failing
    }
}

fn classes_of(characters: impl Iterator<Item = char>) -> u32 {
    characters.fold(0, |classes, character| classes | 1 << (u32::from(character.to_ascii_lowercase()) % CLASSES))
}

pub fn sketch_of(word: &[u8]) -> u32 {
    let word = String::from_utf8_lossy(word);
    let length = word.chars().count().min(MAX_LENGTH as usize) as u32;
    evened((classes_of(word.chars()) | length << CLASSES).into(), PARITY_BIT) as u32
}

/// A segment's terms in the fields that have been searched by their letters, by their prefixes.
#[derive(Default)]
pub struct TermsInMemory(Mutex<BTreeMap<Vec<u8>, Arc<Held>>>);

type Held = OnceLock<Option<(Arc<Run>, Grant)>>;

impl Segment {
    /// A field's terms, unless they are too many, or there was no room for them.
    pub fn terms_in_memory(&self, prefix: &[u8], allowance: &Arc<Allowance>) -> Option<Arc<Run>> {
        let read = || {
            let (mut run, mut words, mut bytes) = (Run::default(), 0, 0);
            let mut cursor = self.terms_from(prefix);
            while let Some(at) = cursor.as_mut().filter(|cursor| cursor.term.starts_with(prefix)) {
                (words, bytes) = (words + 1, bytes + at.term.len());
                (words <= MAX_WORDS && bytes <= MAX_TEXT_BYTES).then(|| run.push(&at.term))?;
                cursor.take_if(|cursor| !cursor.advance());
            }
            Some((Arc::new(run), allowance.grant(2 * bytes + BYTES_FOR_A_WORD * words)?))
        };
        let held = self.terms_in_memory.0.lock().entry(prefix.to_vec()).or_default().clone();
        held.get_or_init(read).as_ref().map(|(run, _)| run.clone())
    }
}

#[test]
fn no_word_within_the_edits_is_ruled_out_and_most_others_are() {
    let words = ["table", "tabel", "tble", "stables", "TABLE", "täble", "chair", "tablecloth", "ab", "lamps"];
    let sketches = Vec::from_iter(words.iter().cycle().take(50).map(|word| sketch_of(word.as_bytes())));
    let passing = |letters: Letters| {
        let places = std::iter::successors(Some(letters.first_passing(&sketches, 40)), |place| {
            Some(letters.first_passing(&sketches, place + 1))
        });
        Vec::from_iter(places.map_while(|place| words.get(place - 40).copied()))
    };
    assert_eq!(passing(Letters::near("table", 2).unwrap()), words[..6]);
    assert_eq!(passing(Letters::near("table", 0).unwrap()), ["table", "tabel", "TABLE"]);
    assert_eq!(passing(Letters::including("ch".chars(), 6..=usize::MAX)), ["tablecloth"]);
    assert_eq!(Letters::including("z".chars(), 0..=9).first_passing(&sketches, 0), 50);
}
