//! Rules most of a field's words out by which letters they have, at about a nanosecond each.
//!
//! A word's *sketch* has a bit for each of 26 classes of characters, and its length. A typo adds or removes one class at
//! most, and a pattern's own letters must all be there. Scanning sketches takes the same time however many groups share
//! the words, whereas each group's walk of its dictionary with an automaton takes nearly as long as one walk of all.
//! The few words that pass are then tested by their *pairs* of neighbouring characters, of which a typo changes two at most.

use crate::Run;
use crate::damage::{ensure_intact, evened, is_even, unevened};
use crate::rank::ones;
use crate::{Allowance, Grant, SortedRun};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use wide::u8x16;

const CLASSES: u32 = 26;
const LETTERS: u32 = (1 << CLASSES) - 1;
/// It stands for any greater length too.
const MAX_LENGTH: u32 = 31;
const PARITY_BIT: u32 = 31;
/// The bit above them is for parity.
const CLASSES_OF_PAIRS: u32 = 63;
/// A segment with more words in a field is walked with an automaton, which takes no memory and gains with its size.
const MAX_WORDS: usize = 256 << 10;
const MAX_TEXT_BYTES: usize = 4 << 20;
/// A word's span, its sketch, its pairs and its parity, in buffers that grew by doubling.
const BYTES_FOR_A_WORD: usize = 32;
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
    pairs: u64,
    /// That of the word, if others are to be near it.
    length: Option<u32>,
}

/// Those of some words, in order.
pub struct Sketches {
    letters: Vec<u32>,
    pairs: Vec<u64>,
}

impl Letters {
    /// Those of the words that are within so many edits of one. `None` if the edits are too many to tell anything.
    pub fn near(word: &str, edits: u8) -> Option<Letters> {
        let (wanted, length) = (classes_of(word.chars()), word.chars().count());
        let lengths = length.saturating_sub(edits.into())..=length + usize::from(edits);
        let edits = Some([1, 2].map(|edit| u32::from(edits >= edit))).filter(|_| edits <= 2)?;
        Some(Letters {
            unwanted: LETTERS & !wanted,
            edits,
            pairs: pairs_of_word(word),
            length: Some(length.min(MAX_LENGTH as usize) as u32),
            ..Letters::including(word.chars().map(Some), lengths)
        })
    }

    /// Those of the words that have all of some characters, in either case if they are ASCII, and so many in all. Each
    /// follows the one before, unless a `None` is between them.
    pub fn including(
        characters: impl Iterator<Item = Option<char>> + Clone,
        lengths: RangeInclusive<usize>,
    ) -> Letters {
        let [shortest, longest] = [lengths.start(), lengths.end()].map(|&it| it.min(MAX_LENGTH as usize) as u32);
        let (wanted, pairs) = (classes_of(characters.clone().flatten()), pairs_of(characters));
        Letters { wanted, unwanted: 0, edits: [0; 2], shortest, longest, pairs, length: None }
    }

    #[inline(always)]
    fn pass(self, sketch: u32) -> bool {
        let less_edits = |classes: u32| self.edits.iter().fold(classes, |left, &edit| left & left.wrapping_sub(edit));
        let length = sketch >> CLASSES & MAX_LENGTH;
        (less_edits(self.wanted & !sketch) | less_edits(self.unwanted & sketch) == 0)
            & (self.shortest <= length)
            & (length <= self.longest)
    }

    /// A finer test, for a word that has passed. A longer word has spent edits on insertions, each of which takes no class
    /// away and only one pair. Likewise a shorter one on deletions.
    #[inline]
    fn pass_closely(self, sketch: u32, pairs: u64) -> bool {
        let Some(own) = self.length else { return self.pairs & !pairs == 0 };
        let (edits, length) = (self.edits[0] + self.edits[1], sketch >> CLASSES & MAX_LENGTH);
        let (inserted, deleted) = (length.saturating_sub(own), own.saturating_sub(length));
        ((self.wanted & !sketch).count_ones() + inserted <= edits)
            & ((self.unwanted & sketch).count_ones() + deleted <= edits)
            & ((self.pairs & !pairs).count_ones() + inserted <= 2 * edits)
            & ((pairs & !self.pairs).count_ones() + deleted <= 2 * edits)
    }

    /// The place of the first word from one on that passes, or else their number.
    pub fn first_passing(self, Sketches { letters, pairs }: &Sketches, from: usize) -> usize {
        let passes_closely = |&place: &usize| {
            self.pass_closely(letters[place], unevened(pairs[place], CLASSES_OF_PAIRS, "a word's pairs"))
        };
        let (runs, rest) = letters.get(from..).unwrap_or_default().as_chunks::<LANES>();
        let mut parities = [0; LANES];
        let in_runs = runs.iter().enumerate().find_map(|(run, lanes)| {
            parities.iter_mut().zip(lanes).for_each(|(parity, sketch)| *parity ^= sketch);
            let passing = u8x16::from(lanes.map(|sketch| u8::from(self.pass(sketch)).wrapping_neg())).to_bitmask();
            ones(passing.into()).map(|lane| from + run * LANES + lane as usize).find(passes_closely)
        });
        let parity = parities.iter().chain(rest).fold(0, |all, parity| all ^ parity);
        ensure_intact(is_even(parity.into()), "a word's sketch");
        let mut last = (letters.len() - rest.len()..letters.len()).filter(|&place| self.pass(letters[place]));
        in_runs.or_else(|| last.find(passes_closely)).unwrap_or(letters.len())
    }
}

fn classes_of(characters: impl Iterator<Item = char>) -> u32 {
    characters.fold(0, |classes, character| classes | 1 << (u32::from(character.to_ascii_lowercase()) % CLASSES))
}

/// A bit for each two neighbours, in either order, so that to swap two characters keeps their own.
fn pairs_of(characters: impl Iterator<Item = Option<char>> + Clone) -> u64 {
    let hash = |character: char| (u32::from(character.to_ascii_lowercase()) + 1).wrapping_mul(0x9e37_79b9);
    let pairs = characters.clone().zip(characters.skip(1)).filter_map(|(first, second)| first.zip(second));
    pairs.fold(0, |all, (first, second)| all | 1 << (hash(first).wrapping_mul(hash(second)) % CLASSES_OF_PAIRS))
}

/// Its ends count as characters too.
fn pairs_of_word(word: &str) -> u64 {
    pairs_of([' '].into_iter().chain(word.chars()).chain([' ']).map(Some))
}

impl Sketches {
    pub fn of<'w>(words: impl Iterator<Item = &'w [u8]>) -> Sketches {
        let of_word = |word: &[u8]| {
            let word = String::from_utf8_lossy(word);
            let length = word.chars().count().min(MAX_LENGTH as usize) as u32;
            let sketch = evened((classes_of(word.chars()) | length << CLASSES).into(), PARITY_BIT) as u32;
            (sketch, evened(pairs_of_word(&word), CLASSES_OF_PAIRS))
        };
        let (letters, pairs) = words.map(of_word).unzip();
        Sketches { letters, pairs }
    }
}

/// A run's terms in the fields that have been searched by their letters, by their prefixes.
#[derive(Default)]
pub struct TermsInMemory(Mutex<BTreeMap<Vec<u8>, Arc<Held>>>);

type Held = OnceLock<Option<(Arc<Run>, Grant)>>;

impl SortedRun {
    /// A field's terms, unless they are too many, there was no room for them, or it is being swept.
    pub fn terms_in_memory(&self, prefix: &[u8], allowance: &Arc<Allowance>) -> Option<Arc<Run>> {
        let read = || {
            let (mut run, mut words, mut bytes) = (Run::default(), 0, 0);
            let mut cursor = self.terms_from(prefix);
            while let Some(at) = cursor.as_mut().filter(|cursor| cursor.term().starts_with(prefix)) {
                (words, bytes) = (words + 1, bytes + at.term().len());
                (words <= MAX_WORDS && bytes <= MAX_TEXT_BYTES).then(|| run.push(at.term()))?;
                cursor.take_if(|cursor| !cursor.advance());
            }
            Some((Arc::new(run), allowance.grant(2 * bytes + BYTES_FOR_A_WORD * words)?))
        };
        self.is_whole().then_some(())?;
        let held = self.header.terms_in_memory.0.lock().entry(prefix.to_vec()).or_default().clone();
        held.get_or_init(read).as_ref().map(|(run, _)| run.clone())
    }
}

#[test]
fn no_word_within_the_edits_is_ruled_out_and_most_others_are() {
    let words = ["table", "tabel", "tble", "stables", "TABLE", "täble", "chair", "tablecloth", "ab", "lamps"];
    let sketches = Sketches::of(words.iter().cycle().take(50).map(|word| word.as_bytes()));
    let passing = |letters: Letters| {
        let places = std::iter::successors(Some(letters.first_passing(&sketches, 40)), |place| {
            Some(letters.first_passing(&sketches, place + 1))
        });
        Vec::from_iter(places.map_while(|place| words.get(place - 40).copied()))
    };
    assert_eq!(passing(Letters::near("table", 2).unwrap()), words[..6]);
    assert_eq!(passing(Letters::near("table", 0).unwrap()), ["table", "TABLE"]);
    assert_eq!(passing(Letters::including([Some('c'), None, Some('h')].into_iter(), 6..=usize::MAX)), ["tablecloth"]);
    assert_eq!(passing(Letters::including("ch".chars().map(Some), 2..=usize::MAX)), ["chair"]);
    assert_eq!(Letters::including("z".chars().map(Some), 0..=9).first_passing(&sketches, 0), 50);
}

#[test]
fn a_word_passes_after_any_edits_that_are_allowed() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let letter = |rng: &mut fastrand::Rng| rng.choice(['a', 'b', 'c', 'k', 'r', 'B', 'é', ' ']).unwrap();
        let mut letters = Vec::from_iter((0..rng.usize(3..36)).map(|_| letter(&mut rng)));
        let (word, edits) = (String::from_iter(&letters), rng.u8(0..=2));
        for _ in 0..edits {
            let at = rng.usize(1..letters.len());
            match rng.u8(0..4) {
                0 => letters.swap(at - 1, at),
                1 => letters[at - rng.usize(0..2)] = letter(&mut rng),
                2 => letters.insert(at + 1 - rng.usize(0..3), letter(&mut rng)),
                _ => _ = letters.remove(at - rng.usize(0..2)),
            }
        }
        let edited = String::from_iter(letters);
        let sketches = Sketches::of(std::iter::repeat_n(edited.as_bytes(), rng.usize(1..20)));
        assert_eq!(Letters::near(&word, edits).unwrap().first_passing(&sketches, 0), 0, "[{word}] and [{edited}]");
    }
}
