//! One stretch of a list that has been copied from the groups that hold it.

use crate::packing::PackedSeqs;
use crate::step::Reply;
use epochal_model::{Epoch, Seq, Term};
use epochal_store::{BLOCK, Snapshot, prefetch};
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

    /// Whether it has a seq of its range. Those that one `reading` is used for must ascend.
    #[inline]
    pub fn contains(&self, seq: Seq, reading: &mut Reading) -> bool {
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
