//! A stretch of a list as it travels to the group that joins it with a list of its own.
//!
//! ```text
//! excerpt = (start:u64 span:u32 (postings - 1):u8 block)* padding
//! ```
//!
//! A [`block`] has no frequencies here. Its offsets count from `start`, and the last of them is `span`. So a segment's blocks are
//! copied without being decoded, and the other side decodes only those that its own postings fall into, straight into the join.

use crate::block::{self, Block, Decoded, Finder, OVERREAD};
use crate::codec::gallop;
use crate::lines::MAX_BUFFERED;
use crate::{BLOCK, Mask, mask};
use bytes::Bytes;
use epochal_model::Seq;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use wide::u8x16;

const HEAD_BYTES: usize = 13;
/// So many offsets are [stamped](Stamps), or looked up among the stamps, in the time that one is searched for in a block.
const STAMPED_PER_SEARCHED: usize = 8;
/// They stay in the first level of cache, and one offset in a hundred meets the stamp of another.
const STAMPS: usize = 16 << 10;

/// Some ascending seqs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excerpt(Bytes);

impl Excerpt {
    pub fn of(seqs: &[Seq]) -> Excerpt {
        let mut writer = ExcerptWriter::default();
        writer.add_seqs(seqs);
        writer.finish()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// Takes ascending seqs.
#[derive(Default)]
pub struct ExcerptWriter {
    bytes: Vec<u8>,
    /// How many it has taken, and one more than the last.
    pub postings: usize,
    pub end: Seq,
}

impl ExcerptWriter {
    pub fn add_seqs(&mut self, mut seqs: &[Seq]) {
        while let [start, ..] = *seqs {
            let (mut offsets, near) = ([0; BLOCK], &seqs[..seqs.len().min(BLOCK)]);
            let len = near.partition_point(|seq| seq - start < u32::MAX.into());
            offsets.iter_mut().zip(&near[..len]).for_each(|(offset, seq)| *offset = (seq - start) as u32);
            self.add_head(start, offsets[len - 1], len);
            block::put(&mut self.bytes, None, &offsets[..len], &[]);
            seqs = &seqs[len..];
        }
    }

    /// Makes room for some blocks of so many bytes, and for one more.
    pub(super) fn reserve(&mut self, blocks: usize, bytes: usize) {
        self.bytes.reserve(bytes + blocks * HEAD_BYTES + MAX_BUFFERED);
    }

    /// Takes a block whose gaps count from the seq before `start`.
    #[inline]
    pub(super) fn add_block(&mut self, start: Seq, span: u32, block: &Block) {
        self.add_head(start, span, block.len);
        block.put_gaps(&mut self.bytes);
    }

    #[inline]
    fn add_head(&mut self, start: Seq, span: u32, len: usize) {
        self.bytes.extend_from_slice(&start.to_le_bytes());
        self.bytes.extend_from_slice(&span.to_le_bytes());
        self.bytes.push((len - 1) as u8);
        (self.postings, self.end) = (self.postings + len, start + Seq::from(span) + 1);
    }

    pub fn finish(mut self) -> Excerpt {
        self.bytes.extend_from_slice(&[0; OVERREAD]);
        Excerpt(self.bytes.into())
    }
}

/// Some excerpts that follow each other, ready to be joined.
#[derive(Default)]
pub struct Excerpts {
    bytes: Vec<Bytes>,
    blocks: Vec<Head>,
    postings: usize,
}

struct Head {
    start: Seq,
    last: Seq,
    len: u32,
    /// Where its block is.
    excerpt: u32,
    at: usize,
}

impl Excerpts {
    /// Gives how many postings it had. `None` if it is malformed, or does not follow the others.
    pub fn push(&mut self, Excerpt(bytes): Excerpt) -> Option<usize> {
        let (mut rest, before, excerpt) = (&bytes[..], self.postings, self.bytes.len() as u32);
        self.bytes.push(bytes.clone());
        while rest.len() > OVERREAD {
            let (start, span, len);
            (start, rest) = rest.split_first_chunk().map(|(it, rest)| (Seq::from_le_bytes(*it), rest))?;
            (span, rest) = rest.split_first_chunk().map(|(it, rest)| (u32::from_le_bytes(*it), rest))?;
            (len, rest) = rest.split_first().map(|(&it, rest)| (usize::from(it) + 1, rest))?;
            let is_next = self.blocks.last().is_none_or(|before| before.last < start);
            (is_next && len <= BLOCK && u32::from(*rest.first()?) <= u32::BITS).then_some(())?;
            let (last, at) = (start.checked_add(span.into())?, bytes.len() - rest.len());
            rest = rest.get(Block::new(rest, len).size()..).filter(|rest| rest.len() >= OVERREAD)?;
            self.blocks.push(Head { start, last, len: len as u32, excerpt, at });
            self.postings += len;
        }
        Some(self.postings - before)
    }

    pub fn postings(&self) -> usize {
        self.postings
    }

    /// About how many of those are among some seqs. It is zero only if none is.
    pub fn postings_near(&self, seqs: RangeInclusive<Seq>) -> usize {
        let first = self.blocks.partition_point(|head| head.last < *seqs.start());
        let blocks = &self.blocks[first..];
        let blocks = &blocks[..blocks.partition_point(|head| head.start <= *seqs.end())];
        blocks.len().saturating_sub(1) * BLOCK + blocks.last().map_or(0, |head| head.len as usize)
    }

    pub fn join(&self) -> Join<'_> {
        Join { of: self, block: 0, is_decoded: false, offsets: [0; BLOCK], stamps: None }
    }
}

/// Goes through some [`Excerpts`] once. It must be asked about ascending seqs.
pub struct Join<'a> {
    of: &'a Excerpts,
    block: usize,
    is_decoded: bool,
    /// Those of that block, and then the highest number.
    offsets: Decoded,
    stamps: Option<Box<Stamps>>,
}

impl<'a> Join<'a> {
    /// Whether it has any of some seqs.
    #[inline]
    pub fn has_any(&mut self, seqs: RangeInclusive<Seq>) -> bool {
        let Some(head) = self.seek(*seqs.start()).filter(|head| head.start <= *seqs.end()) else { return false };
        let from = seqs.start().saturating_sub(head.start) as u32;
        head.last <= *seqs.end() || {
            self.decode(head);
            let next = Finder::padded(&self.offsets).find(from).0;
            head.start + Seq::from(self.offsets[next]) <= *seqs.end()
        }
    }

    /// Those of a block's `wanted` postings that it has. They are so many offsets from a seq.
    #[inline]
    pub fn having(&mut self, base: Seq, offsets: &mut Decoded, len: usize, mut wanted: Mask) -> Mask {
        offsets[len..].fill(u32::MAX);
        let (ours, mut found) = (&*offsets, 0);
        let (finder, last) = (Finder::padded(ours), base + Seq::from(ours[len - 1]));
        while wanted != 0 {
            let first = wanted.trailing_zeros() as usize % BLOCK;
            let seq = base + Seq::from(ours[first]);
            let Some(head) = self.seek(seq).filter(|head| head.start <= last) else { break };
            if seq < head.start {
                wanted &= !mask::first(finder.find((head.start - base) as u32).0);
                continue;
            }
            let end = if last <= head.last { len } else { finder.find((head.last - base) as u32 + 1).0 };
            let these = wanted & mask::first(end);
            wanted &= !these;
            self.decode(head);
            found |= these & self.in_block(ours, these, base.wrapping_sub(head.start) as u32);
        }
        found
    }

    /// Some of `ours` that are in the block at hand, and among them all that are `wanted`. Those are within its span, once shifted.
    #[inline]
    fn in_block(&mut self, ours: &Decoded, mut wanted: Mask, shift: u32) -> Mask {
        let (theirs, len) = (Finder::padded(&self.offsets), wanted.count_ones() as usize);
        let find = |place: usize| theirs.find(ours[place % BLOCK].wrapping_add(shift));
        if len > 2 {
            let ((from, _), (to, has_last)) = (find(wanted.trailing_zeros() as usize), find(wanted.ilog2() as usize));
            let near = self.offsets.get(from..to + usize::from(has_last)).unwrap_or_default();
            if near.len() * STAMPED_PER_SEARCHED <= len {
                let bit = |(place, is_there): (usize, bool)| Mask::from(is_there) << place;
                return near.iter().fold(0, |found, it| found | bit(Finder::padded(ours).find(it.wrapping_sub(shift))));
            } else if near.len() < len * STAMPED_PER_SEARCHED {
                wanted = self.stamps.get_or_insert_with(Stamps::new).sift(near, ours, wanted, shift);
            }
        }
        mask::keep(wanted, |place| find(place).1)
    }

    /// Moves on to the first block that does not end before a seq.
    #[inline]
    fn seek(&mut self, seq: Seq) -> Option<&'a Head> {
        let blocks = &self.of.blocks;
        if blocks.get(self.block)?.last < seq {
            self.block = gallop(self.block + 1, blocks.len(), |block| blocks[block].last < seq);
            self.is_decoded = false;
        }
        blocks.get(self.block)
    }

    #[inline]
    fn decode(&mut self, head: &Head) {
        if !std::mem::replace(&mut self.is_decoded, true) {
            Block::new(&self.of.bytes[head.excerpt as usize][head.at..], head.len as usize)
                .decode(None, &mut self.offsets);
            self.offsets[head.len as usize..].fill(u32::MAX);
        }
    }
}

/// A byte for each offset, by its lowest bits. Each use has a new stamp, so nothing is ever cleared.
struct Stamps {
    bytes: [u8; STAMPS],
    stamp: u8,
}

impl Stamps {
    fn new() -> Box<Stamps> {
        Box::new(Stamps { bytes: [0; STAMPS], stamp: 0 })
    }

    /// Those of the `wanted` of `ours` that may be among `theirs`, once shifted.
    #[inline(never)]
    fn sift(&mut self, theirs: &[u32], ours: &Decoded, wanted: Mask, shift: u32) -> Mask {
        self.stamp = self.stamp % u8::MAX + 1;
        let Stamps { ref mut bytes, stamp } = *self;
        let mut put = |offset: u32| bytes[offset.wrapping_sub(shift) as usize % STAMPS] = stamp;
        let (runs, rest) = theirs.as_chunks::<8>();
        runs.iter().for_each(|&run| run.into_iter().for_each(&mut put));
        rest.iter().copied().for_each(put);

        let runs = wanted.trailing_zeros() as usize / 16..wanted.ilog2() as usize / 16 + 1;
        if 4 * (wanted.count_ones() as usize) < 16 * runs.len() {
            return mask::keep(wanted, |place| bytes[ours[place % BLOCK] as usize % STAMPS] == stamp);
        }
        let stamped = |run: usize| {
            let found = u8x16::from(ours.as_chunks::<16>().0[run % 8].map(|offset| bytes[offset as usize % STAMPS]));
            Mask::from(found.simd_eq(u8x16::splat(stamp)).to_bitmask())
        };
        wanted & runs.clone().rfold(0, |all, run| all << 16 | stamped(run)) << (16 * runs.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Their gaps change now and then, from none to more than a block can span.
    fn seqs(rng: &mut fastrand::Rng, len: usize, gaps: &[u64]) -> Vec<Seq> {
        let (mut seq, mut most) = (rng.u64(..1000), 1);
        let next = |place: usize| {
            if place == 0 || rng.usize(..200) == 0 {
                most = gaps[rng.usize(..gaps.len())];
            }
            seq += rng.u64(1..=most);
            seq
        };
        (0..len).map(next).collect()
    }

    #[test]
    fn a_join_finds_what_a_search_for_each_posting_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..3000 {
            let gaps = [&[1, 3, 40][..], &[1, 60, 900, 2500, 30_000], &[2, 2000, 1 << 33]][round % 3];
            let (their_len, our_len) = (rng.usize(..1500), rng.usize(1..1500));
            let (mut theirs, mut ours) = (seqs(&mut rng, their_len, gaps), seqs(&mut rng, our_len, gaps));
            let one_in = [1, 3, 50][rng.usize(..3)];
            theirs.extend(ours.iter().filter(|_| rng.usize(..one_in) == 0));
            theirs.sort_unstable();
            theirs.dedup();
            let base = ours[rng.usize(..ours.len())];
            ours.retain(|&seq| (base..base + Seq::from(u32::MAX)).contains(&seq));

            let mut excerpts = Excerpts::default();
            for share in theirs.chunks(rng.usize(1..700)) {
                assert_eq!(excerpts.push(Excerpt::of(share)), Some(share.len()));
            }
            let (mut join, mut ranges) = (excerpts.join(), excerpts.join());
            for block in ours.chunks(rng.usize(100..=BLOCK)) {
                let mut offsets = std::array::from_fn(|at| block.get(at).map_or(rng.u32(..), |it| (it - base) as u32));
                let thinned = (0..rng.usize(..7)).fold(Mask::MAX, |mask, _| mask & rng.u128(..));
                let wanted = mask::first(block.len()) & thinned;
                let expected = mask::keep(wanted, |place| theirs.binary_search(&block[place]).is_ok());
                assert_eq!(join.having(base, &mut offsets, block.len(), wanted), expected);

                let range = block[0] + 1..=block[rng.usize(..block.len())] + 1;
                let has_any = theirs.iter().any(|seq| range.contains(seq));
                assert_eq!(ranges.has_any(range.clone()), has_any);
                assert!(excerpts.postings_near(range) > 0 || !has_any);
            }
        }
    }

    #[test]
    fn an_excerpt_that_is_cut_short_or_out_of_order_is_refused() {
        let whole = Excerpt::of(&Vec::from_iter((0..100).map(|it| it * it)));
        for len in OVERREAD + 1..whole.bytes() {
            assert_eq!(Excerpts::default().push(Excerpt(whole.0.slice(..len))), None);
        }
        let mut excerpts = Excerpts::default();
        assert_eq!([excerpts.push(whole.clone()), excerpts.push(whole)], [Some(100), None]);
    }
}
