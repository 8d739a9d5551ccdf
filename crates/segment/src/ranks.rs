//! A segment's map from offsets to rows.

use super::SPAN;
use super::file::{Array, Format, Output};
use super::lines::{CONTENT_BYTES, Lines};
use crate::RowId;
use crate::codec::{bisect, fixed_at, u64_at};
use crate::rank::{self, RankWords, WORD_SPAN};
use serde::{Deserialize, Serialize};
use std::io;

/// A line has so many bytes of bits, and then the number of rows before them.
const BITS_BYTES: usize = CONTENT_BYTES - size_of::<RowId>();
const LINE_SPAN: u32 = u8::BITS * BITS_BYTES as u32;
const WORDS: usize = BITS_BYTES / size_of::<u64>();

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Ranks {
    /// The words of [`RankWords`], if there is a row to a word or more. Only before format 5.
    Dense(Array),
    /// Each row's offset, and for each value of `offset >> shift` the number of rows below it.
    Sparse { offsets: Array, buckets: Array, shift: u32 },
    /// The bits of so many such words, with only one count for each line of the file. That takes 1.14 bits for a seq.
    Lines { first_line: usize, words: usize },
}

impl Ranks {
    pub fn write(out: &mut Output<'_>, offsets: impl Iterator<Item = u64>, rows: u32, span: u64) -> io::Result<Ranks> {
        if span <= SPAN && span / u64::from(WORD_SPAN) <= rows.into() {
            let mut ranks = RankWords::default();
            offsets.for_each(|offset| ranks.push(offset as u32));
            if out.format < Format::V5 {
                return out.array(u64::MAX, ranks.words).map(Ranks::Dense);
            }
            out.pad_to(CONTENT_BYTES, 0);
            let first_line = out.position() / CONTENT_BYTES;
            for line in lines_of(&ranks.words) {
                out.buffer.extend_from_slice(&line);
                out.drain()?;
            }
            return Ok(Ranks::Lines { first_line, words: ranks.words.len() });
        }
        // Four to eight rows to a bucket.
        let shift = ((span / u64::from(rows)).ilog2() + 3).min(63);
        let mut buckets = Vec::new();
        let offsets = offsets.zip(0..).map(|(offset, row)| {
            buckets.resize((offset >> shift) as usize + 1, row);
            offset
        });
        let offsets = out.array(span, offsets)?;
        buckets.push(rows.into());
        Ok(Ranks::Sparse { offsets, buckets: out.array(rows.into(), buckets)?, shift })
    }

    /// How many rows come before an offset within the segment's span, and whether it has one.
    #[inline(always)]
    pub fn rank(&self, file: &Lines, offset: u64) -> (RowId, bool) {
        match *self {
            Ranks::Lines { first_line, .. } => {
                let offset = offset as u32;
                rank_in_line(&file.copy_of_line(first_line + (offset / LINE_SPAN) as usize), offset % LINE_SPAN)
            }
            Ranks::Dense(_) => {
                let (word, bit) = (file.number(self.position(offset), 8), offset as u32 % WORD_SPAN);
                (rank::rows_before(word, bit), word >> bit & 1 == 1)
            }
            Ranks::Sparse { ref offsets, ref buckets, shift } => sparse_rank(file, offsets, buckets, shift, offset),
        }
    }

    /// For ranking offsets that may lie close together.
    #[inline]
    pub fn ranker<'a>(&'a self, file: &'a Lines) -> Ranker<'a> {
        Ranker { ranks: self, file, first: 0, span: 0, line: CountedLine::default() }
    }

    /// The row at such an offset.
    #[inline]
    pub fn row(&self, file: &Lines, offset: u64) -> Option<RowId> {
        let (row, is_present) = self.rank(file, offset);
        is_present.then_some(row)
    }

    /// The offset of a row.
    pub fn offset(&self, file: &Lines, row: RowId) -> u64 {
        match self {
            Ranks::Sparse { offsets, .. } => offsets.get(file, row as usize),
            _ => rank::offset_of(self.len_in_words(), |place| self.word(file, place), row).into(),
        }
    }

    /// The first offset from this one on that has a row.
    pub fn next_offset(&self, file: &Lines, from: u64) -> Option<u64> {
        let Ranks::Sparse { offsets, .. } = self else {
            return rank::next_offset(self.len_in_words(), |place| self.word(file, place), from as u32).map(u64::from);
        };
        let row = bisect(0, offsets.len, |row| offsets.get(file, row) < from);
        (row < offsets.len).then(|| offsets.get(file, row))
    }

    /// Where in the file `rank` looks first.
    #[inline(always)]
    pub fn position(&self, offset: u64) -> usize {
        match self {
            Ranks::Lines { first_line, .. } => (first_line + (offset as u32 / LINE_SPAN) as usize) * CONTENT_BYTES,
            Ranks::Dense(words) => words.start + (offset / u64::from(WORD_SPAN)) as usize * 8,
            Ranks::Sparse { buckets, shift, .. } => buckets.start + (offset >> shift) as usize * buckets.width,
        }
    }

    /// How many rank words it stands for. It has none if it is sparse.
    pub fn len_in_words(&self) -> usize {
        match *self {
            Ranks::Dense(words) => words.len,
            Ranks::Sparse { .. } => 0,
            Ranks::Lines { words, .. } => words,
        }
    }

    /// One of those.
    #[inline]
    pub fn word(&self, file: &Lines, place: usize) -> u64 {
        let offset = place as u32 * WORD_SPAN;
        let Ranks::Lines { first_line, .. } = self else { return file.number(self.position(offset.into()), 8) };
        let (line, bit) = (file.copy_of_line(first_line + (offset / LINE_SPAN) as usize), offset % LINE_SPAN);
        u64::from(rank_in_line(&line, bit).0) << u32::BITS | fixed_at(&line, bit as usize / 8, size_of::<u32>())
    }

    /// All of them, unless it is sparse.
    pub fn words<'a>(&'a self, file: &'a Lines) -> Option<impl Iterator<Item = u64>> {
        const LINE_WORDS: usize = (LINE_SPAN / WORD_SPAN) as usize;
        let (mut line, mut before) = ([0; _], 0);
        let words = (0..self.len_in_words()).map(move |place| {
            let Ranks::Lines { first_line, .. } = self else { return self.word(file, place) };
            if place % LINE_WORDS == 0 {
                line = file.copy_of_line(first_line + place / LINE_WORDS);
                before = fixed_at(&line, BITS_BYTES, size_of::<RowId>());
            }
            let bits = fixed_at(&line, place % LINE_WORDS * size_of::<u32>(), size_of::<u32>());
            let word = before << u32::BITS | bits;
            before += u64::from(bits.count_ones());
            word
        });
        (!matches!(self, Ranks::Sparse { .. })).then_some(words)
    }

    /// Each row's offset.
    pub fn offsets<'a>(&'a self, file: &'a Lines) -> impl Iterator<Item = u64> {
        let listed = if let Ranks::Sparse { offsets, .. } = self { *offsets } else { Array::default() };
        listed.iter(file).chain(rank::offsets(self.words(file).into_iter().flatten()).map(u64::from))
    }

    /// Those of some offsets, in a file of their own.
    #[cfg(test)]
    pub fn of(offsets: &[u32]) -> (Ranks, Lines) {
        let mut ranks = RankWords::default();
        offsets.iter().for_each(|&offset| ranks.push(offset));
        let seal = |(number, line)| super::lines::Seed::of("ranks").seal(number, &line);
        let file = Vec::from_iter(lines_of(&ranks.words).enumerate().flat_map(seal));
        (Ranks::Lines { first_line: 0, words: ranks.words.len() }, Lines::new("ranks", file.into()))
    }
}

fn lines_of(words: &[u64]) -> impl Iterator<Item = [u8; CONTENT_BYTES]> {
    words.chunks((LINE_SPAN / WORD_SPAN) as usize).map(|words| {
        let mut line = [0; CONTENT_BYTES];
        line.as_chunks_mut().0.iter_mut().zip(words).for_each(|(bits, &word)| *bits = (word as u32).to_le_bytes());
        line[BITS_BYTES..].copy_from_slice(&rank::rows_before(words[0], 0).to_le_bytes());
        line
    })
}

/// Ranks offsets, and keeps the line that had the last, verified and counted. In a long list, dozens in a row have the same.
pub struct Ranker<'a> {
    ranks: &'a Ranks,
    file: &'a Lines,
    /// The first offset of that line, and how many it has. That is none until one has been read.
    first: u64,
    span: u64,
    line: CountedLine,
}

impl Ranker<'_> {
    /// How many rows come before an offset within the segment's span.
    #[inline(always)]
    pub fn rows_before(&mut self, offset: u64) -> RowId {
        if offset.wrapping_sub(self.first) >= self.span {
            let Ranks::Lines { first_line, .. } = *self.ranks else { return self.ranks.rank(self.file, offset).0 };
            let number = offset as u32 / LINE_SPAN;
            self.line = CountedLine::new(&self.file.copy_of_line(first_line + number as usize));
            (self.first, self.span) = ((number * LINE_SPAN).into(), LINE_SPAN.into());
        }
        self.line.rank((offset - self.first) as u32).0
    }
}

/// A line's words of bits, and the rows before each. Which of them has a bit cannot be predicted, so all are counted.
#[derive(Default)]
struct CountedLine {
    words: [u64; WORDS],
    before: [RowId; WORDS],
}

impl CountedLine {
    #[inline(always)]
    fn new(line: &[u8]) -> CountedLine {
        let mut words = [0; WORDS];
        let mut before = [fixed_at(line, BITS_BYTES, size_of::<RowId>()) as RowId; WORDS];
        for (place, word) in words.iter_mut().enumerate() {
            *word = u64_at(line, 8 * place);
        }
        for place in 1..WORDS {
            before[place] = before[place - 1] + words[place - 1].count_ones();
        }
        CountedLine { words, before }
    }

    #[inline(always)]
    fn rank(&self, bit: u32) -> (RowId, bool) {
        let (place, bit) = ((bit / u64::BITS) as usize, bit % u64::BITS);
        let word = self.words[place];
        (self.before[place] + (word & ((1 << bit) - 1)).count_ones(), word >> bit & 1 == 1)
    }
}

#[inline(always)]
fn rank_in_line(line: &[u8], bit: u32) -> (RowId, bool) {
    CountedLine::new(line).rank(bit)
}

fn sparse_rank(file: &Lines, offsets: &Array, buckets: &Array, shift: u32, offset: u64) -> (RowId, bool) {
    let bucket = (offset >> shift) as usize;
    let mut window = file.window();
    let [from, to] = [bucket, bucket + 1].map(|bucket| buckets.get_near(&mut window, bucket) as usize);
    let row = bisect(from, to, |row| offsets.get_near(&mut window, row) < offset);
    (row as RowId, row < to && offsets.get_near(&mut window, row) == offset)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn lines_rank_every_offset_as_a_search_of_the_offsets_does(
        offsets in proptest::collection::btree_set(0..3000_u32, 1..2000),
    ) {
        let offsets = Vec::from_iter(offsets);
        let (ranks, file) = Ranks::of(&offsets);
        for offset in 0..=offsets[offsets.len() - 1] {
            let found = offsets.binary_search(&offset);
            let row = found.unwrap_or_else(|before| before);
            assert_eq!(ranks.rank(&file, offset.into()), (row as RowId, found.is_ok()));
            assert_eq!(ranks.next_offset(&file, offset.into()), Some(offsets[row].into()));
            assert_eq!(ranks.offset(&file, row as RowId), offsets[row].into());
        }
        let (mut ranker, mut rng) = (ranks.ranker(&file), fastrand::Rng::with_seed(offsets.len() as u64));
        let (mut offset, span) = (0, offsets[offsets.len() - 1] + 1);
        for _ in 0..2000 {
            offset = if rng.u8(..8) == 0 { rng.u32(..span) } else { (offset + rng.u32(..40)) % span };
            assert_eq!(ranker.rows_before(offset.into()) as usize, offsets.partition_point(|&it| it < offset));
        }
        assert!(ranks.words(&file).unwrap().eq((0..ranks.len_in_words()).map(|place| ranks.word(&file, place))));
        assert!(ranks.offsets(&file).eq(offsets.iter().copied().map(u64::from)));
    }
}
