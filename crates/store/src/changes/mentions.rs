//! The terms of some changes, while they are being written.
//!
//! Nothing is looked up: each mention is only appended. Those of a term are brought together at the end, by
//! [striping](super::striped) or, in a small feed, by one sort of plain integers.

use crate::RowId;
use epochal_model::{Head, Headed};
use epochal_segment::codec::{Shape, prefetch_for_appending, put_short_term, put_term, put_varint};
use std::ops::Range;

#[derive(Default)]
pub struct Mentions {
    /// Each mention's head, numbered with the mention itself if that can be packed, and else with its place in `unusual`.
    pub(super) order: Vec<u128>,
    /// Each with its place in `long`.
    unusual: Vec<(Mention, Range<usize>)>,
    /// Their terms, which need not be whole in their heads.
    long: Vec<u8>,
}

/// A change to a term's count, and a posting unless the frequency and the row are zero.
#[derive(Clone, Copy)]
pub struct Mention {
    pub row: RowId,
    pub frequency: u32,
    pub delta: i64,
}

/// The lowest two bits of a number that is no packed mention.
pub(super) const UNUSUAL: u32 = 3;

impl Mention {
    #[inline]
    fn pack(self) -> Option<u32> {
        let fits = self.row < 1 << 26 && self.frequency < 16 && (-1..=1).contains(&self.delta);
        fits.then(|| self.row << 6 | self.frequency << 2 | (self.delta + 1) as u32)
    }

    #[inline]
    fn unpack(number: u32) -> Mention {
        Mention { row: number >> 6, frequency: number >> 2 & 15, delta: i64::from(number & 3) - 1 }
    }
}

impl Mentions {
    pub fn with_capacity(mentions: usize) -> Mentions {
        Mentions { order: Vec::with_capacity(mentions), ..Mentions::default() }
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn capacity(&self) -> usize {
        self.order.capacity()
    }

    #[inline(always)]
    pub fn push(&mut self, Headed { head, bytes }: Headed<'_>, mention: Mention) {
        let number = mention.pack().filter(|_| head.is_whole()).unwrap_or_else(|| self.push_unusual(bytes, mention));
        prefetch_for_appending(&self.order);
        self.order.push(head.numbered(number));
    }

    #[cold]
    fn push_unusual(&mut self, term: &[u8], mention: Mention) -> u32 {
        let start = self.long.len();
        self.long.extend_from_slice(term);
        self.unusual.push((mention, start..self.long.len()));
        (self.unusual.len() as u32 - 1) << 2 | UNUSUAL
    }

    pub fn put_sorted(mut self, out: &mut Vec<u8>) {
        let mut order = by_head(&std::mem::take(&mut self.order));
        let count_at = out.len();
        out.extend_from_slice(&[0; 4]);
        let mut count = 0_u32;
        let mut previous = Head::default();
        let mut previous_long = &[][..];
        for alike in order.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
            let (head, _) = Head::split(alike[0]);
            if head.is_whole() {
                put_short_term(out, previous, head);
                self.put_postings(out, alike);
                count += 1;
                previous = head;
                continue;
            }
            alike.sort_by_key(|&mention| self.long(mention));
            for same in alike.chunk_by_mut(|&a, &b| self.long(a) == self.long(b)) {
                let short = &previous.to_bytes()[..previous.len()];
                put_term(out, if previous.is_whole() { short } else { previous_long }, self.long(same[0]));
                self.put_postings(out, same);
                count += 1;
                previous = head;
                previous_long = self.long(same[0]);
            }
        }
        out[count_at..][..4].copy_from_slice(&count.to_le_bytes());
    }

    #[inline]
    pub(super) fn mention(&self, numbered: u128) -> Mention {
        match Head::split(numbered).1 {
            number if number & UNUSUAL == UNUSUAL => self.unusual[number as usize >> 2].0,
            number => Mention::unpack(number),
        }
    }

    /// The term of an unusual mention.
    pub(super) fn long(&self, numbered: u128) -> &[u8] {
        &self.long[self.unusual[Head::split(numbered).1 as usize >> 2].1.clone()]
    }

    /// Appends what follows a term, given all of its mentions.
    #[inline(always)]
    fn put_postings(&self, out: &mut Vec<u8>, mentions: &mut [u128]) {
        let mut len = 0;
        let mut net = 0_i64;
        let mut only = (0, 0);
        for mention in mentions.iter().map(|&it| self.mention(it)) {
            len += u32::from(mention.frequency > 0);
            net = net.wrapping_add(mention.delta);
            only = (only.0 | mention.row, only.1 | mention.frequency);
        }
        let shape = Shape::new(len, only, net);
        shape.put(out);
        let Shape::List { len: 1.., .. } = shape else { return };
        // They are in this order already, unless some are packed and some are not.
        if !mentions.is_sorted_by_key(|&it| self.mention(it).row) {
            mentions.sort_by_key(|&it| self.mention(it).row);
        }
        let mut last = 0;
        for Mention { row, frequency, .. } in mentions.iter().map(|&it| self.mention(it)).filter(|it| it.frequency > 0)
        {
            put_varint(out, u64::from(row - last) << 1 | u64::from(frequency > 1));
            if frequency > 1 {
                put_varint(out, frequency.into());
            }
            last = row;
        }
    }
}

/// Puts numbered heads in the order of the heads. Integers half as wide sort twice as fast, and the first six bytes or
/// so leave few ties.
fn by_head(numbered: &[u128]) -> Vec<u128> {
    let places = numbered.len().next_power_of_two() as u64 - 1;
    let mut keys: Vec<u64> = numbered.iter().zip(0..).map(|(&it, place)| (it >> 64) as u64 & !places | place).collect();
    keys.sort_unstable();
    let mut order: Vec<u128> = keys.iter().map(|key| numbered[(key & places) as usize]).collect();
    let mut next = 1;
    while let Some(early) = (next..order.len()).find(|&at| order[at] >> 32 < order[at - 1] >> 32) {
        let ties = |key: &&u64| (*key ^ keys[early]) & !places == 0;
        let first = early - keys[..early].iter().rev().take_while(ties).count();
        next = early + keys[early..].iter().take_while(ties).count();
        order[first..next].sort_unstable();
    }
    order
}
