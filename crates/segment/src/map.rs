//! A very common term's frequency at every offset, because nearly every probe of its blocks would decode another.
//!
//! ```text
//! map = (bits for an offset):u8 code*          packed lowest bit first
//! ```
//!
//! A code is the frequency, or 0. It has one bit if that is enough, and otherwise two. A map of no bits is one
//! that was left out.

use super::SPAN;
use super::lines::Lines;
use crate::BLOCK;
use epochal_model::Seq;
use std::ops::Range;

/// This code stands for itself or any higher frequency.
pub const SATURATED: u32 = 3;
/// A word has a map if it is at one of so many offsets.
const WORD_DENSITY: u64 = 64;
/// Keywords are dozens to a document, and few of the common ones are ever probed.
const KEYWORD_DENSITY: u64 = 32;
/// Seqs that are on average no further apart in a map than this are looked up so many at a time.
const MAX_BYTES_PER_DENSE_SEQ: usize = 40;
const DENSE_RUN: usize = 128;
/// All that there is of a map that was left out.
pub const LEFT_OUT: u8 = 0;

/// Whether a list of so many postings has a place for a map, in a segment of these seqs.
pub fn has_place(len: usize, seqs: Range<Seq>) -> bool {
    len > BLOCK && SPAN.min(len as u64 * WORD_DENSITY) >= seqs.end - seqs.start
}

/// Whether such a list gets one.
pub fn is_kept(len: usize, is_of_a_word: bool, seqs: Range<Seq>) -> bool {
    len as u64 * if is_of_a_word { WORD_DENSITY } else { KEYWORD_DENSITY } >= seqs.end - seqs.start
}

/// Reports the code of each seq to its place in `out`, from the map that starts `at` a position. The seqs are within the
/// segment, which starts at `base`.
#[inline]
pub fn probe<T>(file: &Lines, at: usize, base: Seq, seqs: &[Seq], out: &mut [T], report: impl Fn(&mut T, u32)) {
    match file.number(at, 1) {
        1 => probe_codes::<1, T>(file, at + 1, base, seqs, out, report),
        _ => probe_codes::<2, T>(file, at + 1, base, seqs, out, report),
    }
}

#[inline]
fn probe_codes<const BITS: usize, T>(
    file: &Lines,
    start: usize,
    base: Seq,
    seqs: &[Seq],
    out: &mut [T],
    report: impl Fn(&mut T, u32),
) {
    let position = |seq: Seq| (seq - base) as usize * BITS;
    let code = |codes: u32, seq: Seq| codes >> (position(seq) % 8) & ((1 << BITS) - 1);
    let byte = |seq: Seq| start + position(seq) / 8;
    let bytes_of = |seqs: &[Seq]| byte(seqs[0])..byte(seqs[seqs.len() - 1]) + 1;
    if seqs.len() >= DENSE_RUN && bytes_of(seqs).len() <= MAX_BYTES_PER_DENSE_SEQ * seqs.len() && seqs.is_sorted() {
        // Nearly every line is wanted, and where the next begins cannot be predicted. So whole stretches are verified at once.
        let (mut buffer, mut ahead) = (Vec::new(), seqs.chunks(DENSE_RUN).skip(1));
        for (seqs, out) in seqs.chunks(DENSE_RUN).zip(out.chunks_mut(DENSE_RUN)) {
            ahead.next().inspect(|next| file.prefetch_range(bytes_of(next)));
            let (first, codes) = (byte(seqs[0]), file.read_into(bytes_of(seqs), &mut buffer));
            seqs.iter().zip(out).for_each(|(&seq, out)| report(out, code(codes[byte(seq) - first].into(), seq)));
        }
        return;
    }
    let mut window = file.window();
    for run in file.read_ahead(seqs, byte) {
        for (&seq, out) in seqs[run.clone()].iter().zip(&mut out[run]) {
            report(out, code(window.number(byte(seq), 1) as u32, seq));
        }
    }
}

pub struct MapWriter(pub Vec<u8>);

impl MapWriter {
    pub fn new(seqs: Range<Seq>, has_frequencies: bool) -> MapWriter {
        let bits = 1 + u8::from(has_frequencies);
        let mut map = vec![0; 1 + ((seqs.end - seqs.start) as usize * usize::from(bits)).div_ceil(8)];
        map[0] = bits;
        MapWriter(map)
    }

    pub fn set(&mut self, offset: u32, frequency: u32) {
        let position = offset as usize * usize::from(self.0[0]);
        self.0[1 + position / 8] |= (frequency.min(SATURATED) as u8) << (position % 8);
    }
}
