//! Where the words of a text are, as a group's rows hold that.
//!
//! A row has a column for each text, with a number for each occurrence of the words *whose postings are in that group*.
//! So the groups between them hold each position once, and only a phrase ever reads one.
//!
//! ```text
//! column     = code occurrence*                                    ascending
//! occurrence = FIRST_OCCURRENCE + (value, position, tag)           each of as many bits as the code says
//! ```
//!
//! A word is named by its *tag*, some bits of its hash. The code is chosen so that no two words of the text have the same
//! tag, and postings tell whether the text has the word at all. Together that is exact.

use crate::{ColumnId, FieldId};
use xxhash_rust::xxh3::xxh3_64;

const FIRST_COLUMN: u16 = 1 << 15;
const FIRST_OCCURRENCE: i64 = 1 << 15;

impl ColumnId {
    /// In a group, the rows of the versions that have positions have the number 0 here.
    pub const HAS_POSITIONS: ColumnId = ColumnId(FIRST_COLUMN - 1);

    /// Whether it is some text's [`FieldId::positions`].
    pub fn is_of_positions(self) -> bool {
        (FIRST_COLUMN..ColumnId::SEQ_NO.0).contains(&self.0)
    }

    /// The field whose values or positions it has in a group, if any.
    pub fn field(self) -> Option<FieldId> {
        match self.is_of_positions() {
            true => Some(FieldId(self.0 - FIRST_COLUMN)),
            false => self.0.checked_sub(1).filter(|_| self < ColumnId::HAS_POSITIONS).map(FieldId),
        }
    }
}

impl FieldId {
    /// The column with the positions of a text's words.
    pub fn positions(self) -> ColumnId {
        ColumnId(self.0.saturating_add(FIRST_COLUMN))
    }
}

/// Where a word is in a field. Those of different values are further apart than any phrase is long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(pub u32);

impl Position {
    const BITS_IN_A_VALUE: u32 = 20;

    /// At a position of the field's value with this number, unless either is too high.
    #[inline]
    pub fn new(value: u32, position: u32) -> Option<Position> {
        let fits = value >> (u32::BITS - Self::BITS_IN_A_VALUE) == 0 && position >> (Self::BITS_IN_A_VALUE - 1) == 0;
        fits.then_some(Position(value << Self::BITS_IN_A_VALUE | position))
    }

    /// How many values of the field come before its own.
    #[inline]
    pub fn value(self) -> u32 {
        self.0 >> Self::BITS_IN_A_VALUE
    }

    /// How many positions of its value come before it.
    #[inline]
    pub fn in_value(self) -> u32 {
        self.0 & ((1 << Self::BITS_IN_A_VALUE) - 1)
    }
}

/// A word's term, as far as its tags depend on that.
#[derive(Clone, Copy)]
pub struct TaggedWord(u64);

impl TaggedWord {
    /// For a term, given as [`Term::as_bytes`](crate::Term::as_bytes).
    #[inline]
    pub fn new(term: &[u8]) -> TaggedWord {
        TaggedWord(xxh3_64(term))
    }

    /// The first so many bits of what it is called under a [seed](PositionCode::seed).
    #[inline]
    pub fn tag(self, seed: u32, bits: u32) -> u32 {
        let mixed =
            self.0.rotate_left(4 * seed).wrapping_mul(0x9e37_79b9_7f4a_7c15_u64.wrapping_add(2 * u64::from(seed)));
        mixed.unbounded_shr(u64::BITS - bits) as u32
    }
}

/// How one text's occurrences are written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PositionCode {
    seed: u32,
    tag_bits: u32,
    position_bits: u32,
}

impl PositionCode {
    /// The most words that a text with positions may have. An occurrence then fits in a number.
    pub const MAX_WORDS: usize = 1 << 13;
    const SEEDS: u32 = 16;

    /// The first code that tells some distinct words apart, if any does. None of them is further into its value than
    /// `last_position`.
    pub fn choose(words: &[TaggedWord], last_position: u32) -> Option<PositionCode> {
        let position_bits = u32::BITS - last_position.leading_zeros();
        // With as many tags as there are pairs of words, more than a third of the seeds will do.
        let least_bits = (words.len().pow(2) / 2).max(2).next_power_of_two().ilog2();
        let mut tags = Vec::with_capacity(words.len());
        let codes = (0..Self::SEEDS).map(|seed| PositionCode { seed, tag_bits: least_bits + seed / 4, position_bits });
        codes.filter(|_| words.len() <= Self::MAX_WORDS).find(|code| {
            tags.clear();
            tags.extend(words.iter().map(|&word| code.tag(word)));
            tags.sort_unstable();
            tags.is_sorted_by(|a, b| a < b)
        })
    }

    /// As the first number of a column.
    pub fn to_number(self) -> i64 {
        (self.seed | self.tag_bits << 4 | self.position_bits << 9).into()
    }

    /// Undoes that. `None` for the number of an occurrence.
    #[inline]
    pub fn from_number(number: i64) -> Option<PositionCode> {
        let bits = (number < FIRST_OCCURRENCE).then_some(number as u32)?;
        Some(PositionCode { seed: bits & 15, tag_bits: (bits >> 4 & 31).max(1), position_bits: bits >> 9 & 31 })
    }

    /// What a word is called in this text, if it is there.
    #[inline]
    pub fn tag(self, word: TaggedWord) -> u32 {
        word.tag(self.seed, self.tag_bits)
    }

    /// Which of 16 hashes its tags are of.
    #[inline]
    pub fn seed(self) -> u32 {
        self.seed
    }

    /// The number of an occurrence. Those of a text ascend as their positions do, and then their tags.
    #[inline]
    pub fn occurrence(self, position: Position, tag: u32) -> i64 {
        let place = i64::from(position.value()) << self.position_bits | i64::from(position.in_value());
        FIRST_OCCURRENCE + (place << self.tag_bits | i64::from(tag))
    }

    /// So many of an occurrence's lowest bits depend on its tag alone, and tell it.
    #[inline]
    pub fn tag_bits(self) -> u32 {
        self.tag_bits
    }

    /// The tag of an occurrence.
    #[inline]
    pub fn tag_of(self, occurrence: i64) -> u32 {
        ((occurrence - FIRST_OCCURRENCE) & ((1 << self.tag_bits) - 1)) as u32
    }

    /// Its position.
    #[inline]
    pub fn position_of(self, occurrence: i64) -> Position {
        let place = (occurrence - FIRST_OCCURRENCE) >> self.tag_bits;
        let (value, in_value) = (place >> self.position_bits, place & ((1 << self.position_bits) - 1));
        Position((value << Position::BITS_IN_A_VALUE | in_value) as u32)
    }
}

#[test]
fn a_code_tells_a_texts_words_apart_and_gives_their_positions_back() {
    const { assert!(crate::Schema::MAX_FIELDS < ColumnId::HAS_POSITIONS.0 as usize - 3) };
    for count in [1, 2, 3, 70, 1000, PositionCode::MAX_WORDS] {
        let words = Vec::from_iter((0..count).map(|word| TaggedWord::new(format!("w{word}").as_bytes())));
        let last = Position::new(4095, (1 << 19) - 1).unwrap();
        let code = PositionCode::choose(&words, last.in_value()).unwrap();
        assert_eq!(PositionCode::from_number(code.to_number()), Some(code));
        assert_eq!(std::collections::BTreeSet::from_iter(words.iter().map(|&word| code.tag(word))).len(), count);
        for position in [Position(0), last] {
            let occurrence = code.occurrence(position, code.tag(words[0]));
            assert_eq!(PositionCode::from_number(occurrence), None);
            assert_eq!((code.position_of(occurrence), code.tag_of(occurrence)), (position, code.tag(words[0])));
        }
    }
    assert_eq!(PositionCode::choose(&[TaggedWord(7); 2], 1), None);
}
