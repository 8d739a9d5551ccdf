//! Encodes blobs with a table of FSST symbols, several at a time.
//!
//! Each step of one blob needs the length of the step before, and what it will find cannot be predicted. The library's
//! encoder spends its time on wrong guesses. This one has no branch on the text, and takes a few blobs in step so that
//! their waits overlap.

use crate::codec::u64_at;
use std::hint::select_unpredictable;
use std::ops::Range;

const LANES: usize = 4;
const LONG_SLOTS: usize = 1 << 12;
/// This code is followed by a byte that stands for itself.
const ESCAPE: u8 = u8::MAX;
/// A step reads so many bytes, whatever it uses.
const WORD: usize = size_of::<u64>();

pub struct Encoder {
    /// By the next byte, and by the next two.
    singles: [Match; 256],
    pairs: Box<[Match; 1 << 16]>,
    /// The symbols of three bytes or more, by a hash of their first three.
    long: Box<[Long; LONG_SLOTS]>,
    multiplier: u32,
}

#[derive(Clone, Copy)]
#[repr(align(2))]
struct Match {
    code: u8,
    len: u8,
}

#[derive(Clone, Copy)]
struct Long {
    bytes: u64,
    mask: u64,
    found: Match,
}

/// One blob on its way.
#[derive(Clone, Copy, Default)]
struct Lane {
    from: usize,
    end: usize,
    to: usize,
}

impl Encoder {
    pub fn new(symbols: &[(u64, u8)]) -> Encoder {
        let coded = || symbols.iter().zip(0..).map(|(&(bytes, len), code)| (bytes, Match { code, len }));
        let mut singles = [Match { code: ESCAPE, len: 1 }; 256];
        coded().filter(|(_, it)| it.len == 1).for_each(|(bytes, it)| singles[bytes as u8 as usize] = it);
        let mut pairs = singles.repeat(256);
        coded().filter(|(_, it)| it.len == 2).for_each(|(bytes, it)| pairs[bytes as u16 as usize] = it);

        // A symbol whose slot another takes is merely never used, so the best of a few hashes will do.
        let long_symbols = || coded().filter(|(_, it)| it.len > 2);
        let collisions = |&multiplier: &u32| {
            let mut taken = [false; LONG_SLOTS];
            long_symbols().filter(|&(bytes, _)| std::mem::replace(&mut taken[slot(bytes, multiplier)], true)).count()
        };
        let multiplier = (1..256_u32).map(|n| n.wrapping_mul(0x9e37_79b1) | 1).min_by_key(collisions).unwrap_or(1);
        let mut long = vec![Long { bytes: 1, mask: 0, found: singles[0] }; LONG_SLOTS];
        for (bytes, found) in long_symbols() {
            long[slot(bytes, multiplier)] = Long { bytes, mask: u64::MAX >> (64 - 8 * found.len), found };
        }
        Encoder { singles, pairs: boxed(pairs), long: boxed(long), multiplier }
    }

    /// Encodes the blobs that lie one after another in `plain`, up to these ends, and hands each to `each`.
    pub fn encode(&self, plain: &mut Vec<u8>, ends: &[usize], codes: &mut Vec<u8>, mut each: impl FnMut(&[u8])) {
        plain.extend([0; WORD]);
        // Each blob has room of its own, for the case that all of its bytes are escaped.
        codes.resize(codes.len().max(2 * plain.len()), 0);
        let (plain, codes) = (&plain[..], &mut codes[..]);
        let starts = [0].iter().chain(ends);
        let mut waiting = starts.zip(ends).map(|(&from, &end)| Lane { from, end, to: 2 * from }).enumerate();
        let mut done: Vec<Range<usize>> = vec![0..0; ends.len()];
        let mut finish = |place: usize, mut lane: Lane, codes: &mut [u8]| {
            while lane.from < lane.end {
                self.step::<true>(&mut lane, plain, codes);
            }
            done[place] = place.checked_sub(1).map_or(0, |before| 2 * ends[before])..lane.to;
        };

        if ends.len() >= LANES {
            let mut running: [_; LANES] = std::array::from_fn(|_| waiting.next().expect("there are enough"));
            let mut is_fed = true;
            while is_fed {
                let [mut a, mut b, mut c, mut d] = running.map(|(_, lane)| lane);
                while a.has_word() & b.has_word() & c.has_word() & d.has_word() {
                    self.step::<false>(&mut a, plain, codes);
                    self.step::<false>(&mut b, plain, codes);
                    self.step::<false>(&mut c, plain, codes);
                    self.step::<false>(&mut d, plain, codes);
                }
                for (slot, lane) in running.iter_mut().zip([a, b, c, d]) {
                    slot.1 = lane;
                    if !lane.has_word() {
                        match waiting.next() {
                            Some(next) => finish(std::mem::replace(slot, next).0, lane, codes),
                            None => is_fed = false,
                        }
                    }
                }
            }
            running.into_iter().for_each(|(place, lane)| finish(place, lane, codes));
        }
        waiting.for_each(|(place, lane)| finish(place, lane, codes));
        done.into_iter().for_each(|place| each(&codes[place]));
    }

    /// Encodes the longest symbol that comes next. Near the end, it must take care not to run past that.
    #[inline(always)]
    fn step<const NEAR_END: bool>(&self, lane: &mut Lane, plain: &[u8], codes: &mut [u8]) {
        let word = u64_at(plain, lane.from);
        let fits = |found: Match| !NEAR_END || usize::from(found.len) <= lane.end - lane.from;
        let (long, pair) = (&self.long[slot(word, self.multiplier)], self.pairs[word as u16 as usize]);
        let short = select_unpredictable(fits(pair), pair, self.singles[word as u8 as usize]);
        let Match { code, len } =
            select_unpredictable((word & long.mask == long.bytes) & fits(long.found), long.found, short);
        codes[lane.to..lane.to + 2].copy_from_slice(&[code, word as u8]);
        lane.to += 1 + usize::from(code == ESCAPE);
        lane.from += usize::from(len);
    }
}

impl Lane {
    #[inline(always)]
    fn has_word(&self) -> bool {
        self.from + WORD <= self.end
    }
}

#[inline(always)]
fn slot(word: u64, multiplier: u32) -> usize {
    (((word as u32) << 8).wrapping_mul(multiplier) >> (u32::BITS - LONG_SLOTS.ilog2())) as usize
}

fn boxed<T, const N: usize>(items: Vec<T>) -> Box<[T; N]> {
    items.try_into().ok().expect("it has that length")
}
