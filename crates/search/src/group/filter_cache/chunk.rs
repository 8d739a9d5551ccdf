//! One stretch of a list that has been copied from the groups that hold it.

use crate::packing::PackedSeqs;
use crate::step::Reply;
use epochal_model::{Epoch, Seq, Term};
use epochal_store::{BLOCK, RUN, Snapshot, ones, prefetch};
use std::ops::Range;
use std::sync::Arc;

/// Which versions in a range of seqs have a term.
pub struct Chunk {
    pub seqs: Range<Seq>,
    /// All of those versions existed by then. It holds the ones that were alive, and maybe some others.
    pub epoch: Epoch,
    pub postings: usize,
    /// Whether it ends because there were no newer versions, and not because it is full.
    pub is_newest: bool,
    set: Set,
}

/// A word has so many bits, under one of parity.
const BITS: u64 = 63;
/// The seqs in one line of the cache.
pub const LINE_SPAN: usize = 8 * BITS as usize;

/// The seqs of a run are looked up in a plain copy of the bitmap, if they lie within so many words, and are at least as many.
const MAX_COPIED_WORDS: usize = 64;

/// Whichever is smaller.
enum Set {
    Bitmap { first: Seq, words: Box<[u64]> },
    Sorted(Box<[Seq]>),
}

impl Chunk {
    /// Takes what each group of a list has answered for a range: its postings, and the seq before which it has no more.
    pub fn new(seqs: Range<Seq>, epoch: Epoch, shares: &[(Vec<Seq>, Seq)]) -> Chunk {
        let is_newest = shares.iter().all(|&(_, end)| end >= seqs.end);
        let seqs = seqs.start..shares.iter().map(|&(_, end)| end).fold(seqs.end, Seq::min).max(seqs.start);
        let shares = Vec::from_iter(shares.iter().map(|(share, _)| within(share, &seqs)));
        let postings: usize = shares.iter().map(|share| share.len()).sum();
        let first = shares.iter().filter_map(|share| share.first()).min().copied().unwrap_or(0);
        let words = shares.iter().filter_map(|share| share.last()).max().map_or(0, |last| (last - first) / BITS + 1);
        let set = if words <= postings as u64 {
            let mut words = vec![0; words as usize];
            for share in shares {
                share.iter().for_each(|seq| words[((seq - first) / BITS) as usize] |= 1 << ((seq - first) % BITS));
            }
            Set::Bitmap { first, words: words.into_iter().map(with_parity).collect() }
        } else {
            let mut sorted = shares.concat();
            sorted.sort();
            Set::Sorted(sorted.into_iter().map(with_parity).collect())
        };
        Chunk { seqs, epoch, postings, is_newest, set }
    }

    /// One for several that follow each other, unless any is damaged.
    pub fn joined(chunks: &[Arc<Chunk>]) -> Option<Chunk> {
        let (first, last) = (chunks.first()?, chunks.last()?);
        let (mut postings, mut reading) = (Vec::new(), Reading::default());
        for chunk in chunks {
            match &chunk.set {
                Set::Bitmap { first, words } => {
                    for (word, start) in words.iter().zip((*first..).step_by(BITS as usize)) {
                        let mut bits = reading.read(word);
                        while bits != 0 {
                            postings.push(start + u64::from(bits.trailing_zeros()));
                            bits &= bits - 1;
                        }
                    }
                }
                Set::Sorted(sorted) => postings.extend(sorted.iter().map(|posting| reading.read(posting))),
            }
        }
        let epoch = chunks.iter().map(|chunk| chunk.epoch).max()?;
        (!reading.is_damaged).then(|| Chunk::new(first.seqs.start..last.seqs.end, epoch, &[(postings, last.seqs.end)]))
    }

    /// Whether it is sure to have none of some seqs.
    pub fn has_none_of(&self, seqs: &Range<Seq>) -> bool {
        match &self.set {
            Set::Bitmap { first, words } => seqs.end <= *first || first + BITS * words.len() as u64 <= seqs.start,
            Set::Sorted(sorted) => {
                let mut reading = Reading::default();
                let next = sorted.get(sorted.partition_point(|posting| reading.read(posting) < seqs.start));
                next.is_none_or(|posting| reading.read(posting) >= seqs.end) && !reading.is_damaged
            }
        }
    }

    /// Appends its postings among some seqs. `None` if they are dense, or would make over `max`, or are damaged.
    pub fn append_few(&self, seqs: &Range<Seq>, max: usize, out: &mut Vec<Seq>) -> Option<()> {
        let Set::Sorted(sorted) = &self.set else { return self.has_none_of(seqs).then_some(()) };
        let mut reading = Reading::default();
        let [start, end] = [seqs.start, seqs.end].map(|seq| sorted.partition_point(|it| reading.read(it) < seq));
        let few = sorted.get(start..end).filter(|few| out.len() + few.len() <= max)?;
        out.extend(few.iter().map(|posting| reading.read(posting)));
        (!reading.is_damaged).then_some(())
    }

    pub fn bytes(&self) -> usize {
        let (Set::Bitmap { words: items, .. } | Set::Sorted(items)) = &self.set;
        size_of::<Chunk>() + size_of_val(&items[..])
    }

    #[inline]
    pub fn prefetch(&self, seq: Seq) {
        if let Set::Bitmap { first, words } = &self.set {
            prefetch(words, (seq.wrapping_sub(*first) / BITS) as usize);
        }
    }

    /// The `wanted` places of a run whose seqs it has. There must be some, all of its range. Those of one `reading` must ascend.
    #[inline]
    pub fn having(&self, seqs: &[Seq; RUN], wanted: u64, reading: &mut Reading) -> u64 {
        if let Set::Bitmap { first, words } = &self.set
            && let Some(present) = having_close_seqs(*first, words, seqs, wanted, reading)
        {
            return present;
        }
        // It stays in registers.
        let mut own = Reading { ..*reading };
        let present = pick(seqs, wanted, |seq| self.contains(seq, &mut own).into());
        *reading = own;
        present
    }

    /// Whether it has one seq.
    #[inline(always)]
    fn contains(&self, seq: Seq, reading: &mut Reading) -> bool {
        match &self.set {
            Set::Bitmap { first, words } => {
                let bit = seq.wrapping_sub(*first);
                words.get((bit / BITS) as usize).is_some_and(|word| reading.read(word) >> (bit % BITS) & 1 == 1)
            }
            Set::Sorted(sorted) => {
                let (rest, mut reach) = (&sorted[reading.passed..], 1);
                while rest.get(reach).is_some_and(|posting| reading.read(posting) < seq) {
                    reach *= 2;
                }
                reading.passed += rest[..rest.len().min(reach)].partition_point(|posting| reading.read(posting) < seq);
                sorted.get(reading.passed).is_some_and(|posting| reading.read(posting) == seq)
            }
        }
    }
}

/// Each word is verified once, and leaves its parity behind, so that a seq takes no division. `None` if the seqs are too far apart.
#[inline]
fn having_close_seqs(first: Seq, words: &[u64], seqs: &[Seq; RUN], wanted: u64, reading: &mut Reading) -> Option<u64> {
    let [lowest, highest] = [wanted.trailing_zeros(), wanted.ilog2()].map(|place| seqs[place as usize % RUN]);
    let (start, end) = (lowest.checked_sub(first)? / BITS, (highest - first) / BITS + 1);
    let words = words.get(start as usize..end as usize)?;
    (words.len() <= MAX_COPIED_WORDS.min(wanted.count_ones() as usize)).then_some(())?;

    // Each word of the copy has one more bit of the next word than the last had.
    let (mut plain, mut odd, mut next) = ([0; MAX_COPIED_WORDS], 0, 0);
    for (place, &word) in words.iter().enumerate().rev() {
        let bits = word & !(1 << BITS);
        plain[place] = bits >> place | next << (BITS as usize - place);
        (odd, next) = (odd | word.count_ones(), bits);
    }
    reading.is_damaged |= odd % 2 == 1;
    let origin = first + start * BITS;
    let bit_of = |seq: Seq| {
        let bit = seq.wrapping_sub(origin);
        plain[bit as usize / 64 % MAX_COPIED_WORDS] >> (bit % 64) & 1
    };
    Some(match wanted.count_ones() as usize > RUN / 2 {
        true => wanted & seqs.iter().rfold(0, |bits, &seq| 2 * bits + bit_of(seq)),
        false => pick(seqs, wanted, bit_of),
    })
}

/// The `wanted` places whose seqs have a `bit` of 1.
#[inline(always)]
fn pick(seqs: &[Seq; RUN], wanted: u64, mut bit: impl FnMut(Seq) -> u64) -> u64 {
    ones(wanted).fold(0, |bits, place| bits | bit(seqs[place as usize % RUN]) << place)
}

/// What is kept from one look at a chunk to the next.
#[derive(Default)]
pub struct Reading {
    /// Of its postings.
    pub passed: usize,
    /// Whether a bit has flipped, so that nothing that was read can be trusted.
    pub is_damaged: bool,
}

impl Reading {
    #[inline]
    fn read(&mut self, &word: &u64) -> u64 {
        self.is_damaged |= word.count_ones() % 2 == 1;
        word & !(1 << BITS)
    }
}

fn with_parity(word: u64) -> u64 {
    word | u64::from(word.count_ones() % 2) << BITS
}

/// One group's first postings of a term in a range, dead or alive: all of them, or else a little over `max`.
pub fn postings_in(snapshot: &Snapshot, term: &Term, seqs: &Range<Seq>, max: usize) -> Reply {
    let lists = snapshot.postings(term.as_bytes()).filter_map(|(_, postings)| postings);
    let step = (max / BLOCK / 16).max(1);
    let runs = lists.flat_map(|list| {
        let end = list.blocks().min(list.seek(seqs.end) + 1);
        (list.seek(seqs.start)..end).step_by(step).map(move |first| (list, first..end.min(first + step)))
    });
    let mut postings = Vec::new();
    let mut end = seqs.end;
    for (list, blocks) in runs {
        list.decode_all(blocks, &mut postings);
        let after = postings.last().map_or(0, |last| last + 1);
        if postings.len() >= max || after >= end {
            end = end.min(after);
            break;
        }
    }
    Reply::Listed { postings: PackedSeqs::new(within(&postings, &(seqs.start..end))), end }
}

fn within<'a>(ascending: &'a [Seq], seqs: &Range<Seq>) -> &'a [Seq] {
    let from = &ascending[ascending.partition_point(|&seq| seq < seqs.start)..];
    &from[..from.partition_point(|&seq| seq < seqs.end)]
}

#[test]
fn a_chunk_with_a_flipped_bit_tells_nothing() {
    for postings in [vec![1, 2, 3], vec![1, 5000]] {
        let mut chunk = Chunk::new(0..9000, Epoch(1), &[(postings, 9000)]);
        let mut reading = Reading::default();
        assert_eq!(([0, 1].map(|seq| chunk.contains(seq, &mut reading)), reading.is_damaged), ([false, true], false));
        let (Set::Bitmap { words, .. } | Set::Sorted(words)) = &mut chunk.set;
        words[0] ^= 1;
        chunk.contains(1, &mut reading);
        assert!(reading.is_damaged && Chunk::joined(&[Arc::new(chunk)]).is_none());
    }
}

#[test]
fn a_run_of_seqs_is_looked_up_as_each_would_be_and_shows_a_flipped_bit() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..4000 {
        let (start, one_in, gap) =
            (rng.u64(..300), [1, 2, 20, 400][rng.usize(..4)], [1, 8, 64, 126, 200][rng.usize(..5)]);
        let postings = Vec::from_iter((start..rng.u64(start..9000)).filter(|_| rng.u32(..one_in) == 0));
        let mut chunk = Chunk::new(0..20_000, Epoch(1), &[(postings.clone(), 20_000)]);
        let mut seq = rng.u64(..3000);
        let mut seqs: [Seq; RUN] = std::array::from_fn(|_| {
            seq += rng.u64(1..=gap);
            seq
        });
        let wanted = [u64::MAX, rng.u64(..) | rng.u64(..), rng.u64(..) & rng.u64(..)][rng.usize(..3)];
        ones(!wanted).for_each(|place| seqs[place as usize] = rng.u64(..));

        let mut reading = Reading::default();
        let expected = pick(&seqs, wanted, |seq| postings.binary_search(&seq).is_ok().into());
        assert_eq!((chunk.having(&seqs, wanted, &mut reading), reading.is_damaged), (expected, false));
        if let Set::Bitmap { first, words } = &mut chunk.set
            && let Some(place) = ones(expected).last()
        {
            words[((seqs[place as usize] - *first) / BITS) as usize] ^= 1 << rng.u32(..64);
            chunk.having(&seqs, wanted, &mut reading);
            assert!(reading.is_damaged);
        }
    }
}
