//! From a seq to its row.
//!
//! A part knows a seq by its *offset* from the part's base. A table lacks some seqs, and loses more to merges, so a
//! row is the offset's rank among those present.

use crate::damage::ensure_intact;
use crate::{
    RowId,
    codec::{bisect, prefetch},
};

/// The offsets that one word covers.
pub const WORD_SPAN: u32 = 32;

/// Ranks with one memory access. A word's low half has a bit for each of its offsets, and its high half counts the
/// rows before them.
#[derive(Default)]
pub struct RankWords {
    pub words: Vec<u64>,
    pub rows: u32,
}

impl RankWords {
    /// Adds a row, at an offset beyond all the others.
    pub fn push(&mut self, offset: u32) {
        let word = (offset / WORD_SPAN) as usize;
        self.words.resize(word + 1, u64::from(self.rows) << 32);
        self.words[word] |= 1 << (offset % WORD_SPAN);
        self.rows += 1;
    }

    /// Whether the bits and the counts agree.
    pub fn is_consistent(&self) -> bool {
        let after =
            |before: u32, &word: &u64| (word >> 32 == u64::from(before)).then(|| before + (word as u32).count_ones());
        self.words.iter().try_fold(0, after) == Some(self.rows)
    }

    #[inline]
    pub fn prefetch(&self, offset: u32) {
        prefetch(&self.words, (offset / WORD_SPAN) as usize);
    }

    #[inline]
    pub fn row(&self, offset: u32) -> Option<RowId> {
        let place = (offset / WORD_SPAN) as usize;
        row_in_word((place < self.words.len()).then(|| self.word(place))?, offset)
    }

    /// A word, whose count and bits must add up to the count of the next.
    #[inline]
    pub fn word(&self, place: usize) -> u64 {
        let word = self.words[place];
        let after = self.words.get(place + 1).map_or(self.rows.into(), |next| next >> 32);
        ensure_intact((word >> 32) + u64::from((word as u32).count_ones()) == after, "the set of a memtable's rows");
        word
    }
}

/// The row at an offset, given the word that covers it.
#[inline]
pub fn row_in_word(word: u64, offset: u32) -> Option<RowId> {
    let bit = offset % WORD_SPAN;
    (word >> bit & 1 == 1).then_some(rows_before(word, bit))
}

/// How many rows come before one of a word's offsets.
#[inline]
pub fn rows_before(word: u64, bit: u32) -> RowId {
    (word >> 32) as u32 + (word as u32 & ((1 << bit) - 1)).count_ones()
}

/// The offset of a row that is in one of so many words.
pub fn offset_of(words: usize, word: impl Fn(usize) -> u64, row: RowId) -> u32 {
    let place = bisect(1, words, |place| rows_before(word(place), 0) <= row) - 1;
    let bit = ones(word(place)).nth((row - rows_before(word(place), 0)) as usize).expect("the row is in this word");
    place as u32 * WORD_SPAN + bit
}

/// The offsets that are present in these words, ascending.
pub fn offsets(words: impl Iterator<Item = u64>) -> impl Iterator<Item = u32> {
    words.enumerate().flat_map(|(place, word)| ones(word & 0xffff_ffff).map(move |bit| place as u32 * WORD_SPAN + bit))
}

/// The first offset from this one on that is present in `len` words.
pub fn next_offset(len: usize, word: impl Fn(usize) -> u64, from: u32) -> Option<u32> {
    let first = (from / WORD_SPAN) as usize;
    (first..len).find_map(|place| {
        let wanted = if place == first { u32::MAX << (from % WORD_SPAN) } else { u32::MAX };
        ones((word(place) as u32 & wanted).into()).next().map(|bit| place as u32 * WORD_SPAN + bit)
    })
}

/// The positions of a word's set bits, ascending.
pub fn ones(mut word: u64) -> impl Iterator<Item = u32> + Clone {
    std::iter::from_fn(move || {
        let bit = word.trailing_zeros();
        word &= word.checked_sub(1)?;
        Some(bit)
    })
}
