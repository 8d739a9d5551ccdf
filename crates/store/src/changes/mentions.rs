//! The terms of some changes, while they are being written.
//!
//! An epoch is small, so most of its terms come only once, and the format wants them in order anyway. So nothing is
//! looked up: each mention is appended, and one sort of plain integers brings those of a term together.

use crate::RowId;
use crate::codec::{Shape, put_term, put_varint};
use epochal_model::Head;
use std::ops::Range;

#[derive(Default)]
pub struct Mentions {
    /// Each mention's head, numbered with its place in `details`.
    order: Vec<u128>,
    details: Vec<Mention>,
    /// The terms that are not whole in their heads.
    long: Vec<u8>,
}

struct Mention {
    row: RowId,
    /// Zero if it is no posting.
    frequency: u32,
    delta: i64,
    long: Range<u32>,
}

impl Mentions {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    /// Notes a change to a term's count, and a posting unless the frequency is zero.
    #[inline]
    pub fn push(&mut self, term: &[u8], row: RowId, frequency: u32, delta: i64) {
        let (head, start) = (Head::of(term), self.long.len() as u32);
        if !head.is_whole() {
            self.long.extend_from_slice(term);
        }
        self.order.push(head.numbered(self.details.len() as u32));
        self.details.push(Mention { row, frequency, delta, long: start..self.long.len() as u32 });
    }

    pub fn put(mut self, out: &mut Vec<u8>) {
        let mut order = std::mem::take(&mut self.order);
        order.sort_unstable();
        let count_at = out.len();
        out.extend_from_slice(&[0; 4]);
        let (mut count, mut previous, mut previous_long) = (0_u32, Head::default(), &[][..]);
        for alike in order.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
            let (head, _) = Head::split(alike[0]);
            if head.is_whole() {
                put_short_term(out, previous, head);
                self.put_postings(out, alike);
                (count, previous) = (count + 1, head);
                continue;
            }
            alike.sort_by_key(|&mention| self.long(mention));
            for same in alike.chunk_by(|&a, &b| self.long(a) == self.long(b)) {
                let short = &previous.to_bytes()[..previous.len()];
                put_term(out, if previous.is_whole() { short } else { previous_long }, self.long(same[0]));
                self.put_postings(out, same);
                (count, previous, previous_long) = (count + 1, head, self.long(same[0]));
            }
        }
        out[count_at..][..4].copy_from_slice(&count.to_le_bytes());
    }

    #[inline]
    fn detail(&self, mention: u128) -> &Mention {
        &self.details[Head::split(mention).1 as usize]
    }

    fn long(&self, mention: u128) -> &[u8] {
        let Range { start, end } = self.detail(mention).long;
        &self.long[start as usize..end as usize]
    }

    /// Appends what follows a term, given all of its mentions.
    #[inline(always)]
    fn put_postings(&self, out: &mut Vec<u8>, mentions: &[u128]) {
        let details = || mentions.iter().map(|&mention| self.detail(mention));
        let (mut len, mut net, mut only) = (0, 0_i64, (0, 0));
        for mention in details() {
            len += u32::from(mention.frequency > 0);
            net = net.wrapping_add(mention.delta);
            only = (only.0 | mention.row, only.1 | mention.frequency);
        }
        let shape = Shape::new(len, only, net);
        shape.put(out);
        if let Shape::List { len: 1.., .. } = shape {
            let mut last = 0;
            for &Mention { row, frequency, .. } in details().filter(|mention| mention.frequency > 0) {
                put_varint(out, u64::from(row - last) << 1 | u64::from(frequency > 1));
                if frequency > 1 {
                    put_varint(out, frequency.into());
                }
                last = row;
            }
        }
    }
}

/// As [`put_term`], for a term that is whole in its head.
#[inline]
fn put_short_term(out: &mut Vec<u8>, previous: Head, term: Head) {
    let differences = previous.numbered(0) ^ term.numbered(0);
    let shared = (differences.leading_zeros() as usize / 8).min(previous.len()).min(term.len());
    let (rest, start) = (term.len() - shared, out.len());
    let lengths = (shared << 4 | rest) as u128;
    out.extend_from_slice(&(lengths << 120 | term.numbered(0) << (8 * shared) >> 8).to_be_bytes());
    out.truncate(start + 1 + rest);
}
