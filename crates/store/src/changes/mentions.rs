//! The terms of some changes.
//!
//! An epoch is small, so most of its terms come only once. So nothing is looked up: each mention is appended, and one
//! sort of plain integers brings those of a term together. Whether the next mention is of the same term, and whether it
//! is a posting, cannot be predicted. So all are written alike, and neither writing nor reading branches on those.
//!
//! ```text
//! mention = front-coded-bytes (row << 2 | kind) (frequency signed-delta)?      see `codec`; a row is named by its place
//! ```
//!
//! | Kind | The row has the term | Its count changes by |
//! | --- | --- | --- |
//! | 0 | no | -1 |
//! | 1 | once | 0 |
//! | 2 | once | 1 |
//! | 3 | as often as follows | what follows |

use crate::RowId;
use crate::codec::{Reader, put_signed, put_term, put_varint};
use crate::interner::Key;
use epochal_model::Head;
use std::hint::select_unpredictable;
use std::ops::Range;

/// Room that is never used costs nothing, and growing in small steps would copy cold memory.
const FIRST_CAPACITY: usize = 4096;

/// The last kind. In a [`Mentions`], it also marks a number that is a place in `unusual`.
const UNUSUAL: u32 = 3;

#[derive(Default)]
pub struct Mentions {
    /// Each mention's head, numbered with its row and kind, or with its place in `unusual`.
    order: Vec<u128>,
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

impl Mention {
    /// Its row and kind, unless that is the last.
    #[inline]
    fn pack(self) -> Option<u32> {
        let fits = self.row < 1 << 30 && matches!((self.frequency, self.delta), (0, -1) | (1, 0 | 1));
        fits.then(|| self.row << 2 | (self.delta + 1) as u32)
    }

    fn put(self, out: &mut Vec<u8>) {
        if let Some(packed) = self.pack() {
            return put_packed(out, packed);
        }
        put_varint(out, u64::from(self.row) << 2 | u64::from(UNUSUAL));
        put_varint(out, self.frequency.into());
        put_signed(out, self.delta);
    }

    #[inline(always)]
    fn read(reader: &mut Reader<'_>) -> Option<Mention> {
        let packed = read_packed(reader)?;
        let row = RowId::try_from(packed >> 2).ok()?;
        Some(match packed as u32 & 3 {
            UNUSUAL => Mention { row, frequency: reader.varint()?.try_into().ok()?, delta: reader.signed()? },
            kind => Mention { row, frequency: u32::from(kind > 0), delta: i64::from(kind) - 1 },
        })
    }
}

impl Mentions {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    /// A term's postings come in the order of their rows.
    #[inline(always)]
    pub fn push(&mut self, term: &[u8], mention: Mention) {
        let head = Head::of(term);
        let number = mention.pack().filter(|_| head.is_whole()).unwrap_or_else(|| self.push_unusual(term, mention));
        if self.order.len() == self.order.capacity() {
            self.order.reserve(FIRST_CAPACITY);
        }
        self.order.push(head.numbered(number));
    }

    fn push_unusual(&mut self, term: &[u8], mention: Mention) -> u32 {
        let start = self.long.len();
        self.long.extend_from_slice(term);
        self.unusual.push((mention, start..self.long.len()));
        (self.unusual.len() as u32 - 1) << 2 | UNUSUAL
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put_varint(out, self.order.len() as u64);
        let mut order = by_head(&self.order);
        let (mut next, mut previous) = (0, Head::default());
        while let Some(&numbered) = order.get(next) {
            let (head, number) = Head::split(numbered);
            if head.is_whole() {
                put_short_term(out, previous, head);
                match number & 3 {
                    UNUSUAL => self.unusual(numbered).0.put(out),
                    _ => put_packed(out, number),
                }
                next += 1;
            } else {
                let alike = order[next..].iter().take_while(|&&other| Head::split(other).0 == head).count();
                self.put_long(out, previous, &mut order[next..next + alike]);
                next += alike;
            }
            previous = head;
        }
    }

    /// Appends all the mentions of the long terms that have one head.
    fn put_long(&self, out: &mut Vec<u8>, previous: Head, alike: &mut [u128]) {
        alike.sort_by_key(|&numbered| self.unusual(numbered).1);
        let mut previous = &previous.to_bytes()[..previous.len().min(Head::BYTES)];
        for (mention, term) in alike.iter().map(|&numbered| self.unusual(numbered)) {
            put_term(out, std::mem::replace(&mut previous, term), term);
            mention.put(out);
        }
    }

    fn unusual(&self, numbered: u128) -> (Mention, &[u8]) {
        let (mention, term) = &self.unusual[Head::split(numbered).1 as usize >> 2];
        (*mention, &self.long[term.clone()])
    }
}

/// Mentions that have been read and checked, and brought together by term.
#[derive(Default)]
pub struct TermChanges {
    /// [`Head::to_bytes`] of each term. The last four bytes of a long one's are its place in `long`.
    heads: Vec<[u8; 16]>,
    long: Vec<Range<usize>>,
    long_bytes: Vec<u8>,
    /// The change to each term's count.
    pub nets: Vec<i64>,
    /// In the order of their terms.
    postings: Vec<Posting>,
}

#[derive(Clone, Copy)]
pub struct Posting {
    /// Its term's place.
    pub term: u32,
    pub row: RowId,
    pub frequency: u32,
}

impl TermChanges {
    pub fn read(reader: &mut Reader<'_>, rows: u32) -> Option<TermChanges> {
        let count = reader.count().filter(|&count| u32::try_from(count).is_ok())?;
        let (mut heads, mut nets, mut postings) =
            (Vec::with_capacity(count), Vec::with_capacity(count), Vec::with_capacity(count));
        let (mut long, mut long_bytes) = (Vec::new(), Vec::new());
        // The term that is being read, its net so far, and the lowest row that its next posting may have.
        let (mut current, mut net, mut next_row) = (0, 0_i64, 0);
        let mut is_sound = true;
        for place in 0..count {
            let term = match read_short_term(reader, current) {
                Some(term) => term,
                None => read_any_term(reader, current, &mut long, &mut long_bytes)?,
            };
            let Mention { row, frequency, delta } = Mention::read(reader)?;
            let (is_same, is_posting) = ((term == current) & (place > 0), frequency > 0);
            (net, next_row) = select_unpredictable(is_same, (net, next_row), (0, 0));
            is_sound &= (term >= current) & (!is_posting | (next_row <= row) & (row < rows));
            (current, net) = (term, net.wrapping_add(delta));
            next_row = select_unpredictable(is_posting, row.wrapping_add(1), next_row);

            // Pushing and taking back costs less than a branch.
            let earlier = heads.len() - usize::from(is_same);
            heads.truncate(earlier);
            heads.push(term.to_be_bytes());
            nets.truncate(earlier);
            nets.push(net);
            postings.push(Posting { term: earlier as u32, row, frequency });
            postings.truncate(postings.len() - usize::from(!is_posting));
        }
        is_sound.then_some(TermChanges { heads, long, long_bytes, nets, postings })
    }

    pub fn len(&self) -> usize {
        self.heads.len()
    }

    #[inline(always)]
    pub fn key(&self, term: usize) -> Key<'_> {
        let bytes = &self.heads[term];
        match Head::split(u128::from_be_bytes(*bytes)) {
            (head, _) if head.is_whole() => Key::with_head(&bytes[..head.len()], head),
            (head, place) => Key::with_head(&self.long_bytes[self.long[place as usize].clone()], head),
        }
    }

    /// The postings of a run of terms.
    pub fn postings(&self, terms: Range<usize>) -> &[Posting] {
        let start = |term| self.postings.partition_point(|posting| (posting.term as usize) < term);
        &self.postings[start(terms.start)..start(terms.end)]
    }
}

/// As [`put_varint`], with no branch between one byte and two.
#[inline(always)]
fn put_packed(out: &mut Vec<u8>, packed: u32) {
    if packed >= 1 << 14 {
        return put_varint(out, packed.into());
    }
    let is_short = packed < 0x80;
    out.extend_from_slice(&[packed as u8 | u8::from(!is_short) << 7, (packed >> 7) as u8]);
    out.truncate(out.len() - usize::from(is_short));
}

#[inline(always)]
fn read_packed(reader: &mut Reader<'_>) -> Option<u64> {
    match *reader.0 {
        [low, high, ..] if low & high < 0x80 => {
            reader.0 = &reader.0[1 + usize::from(low >> 7)..];
            Some(u64::from(low & 0x7f) | u64::from(high * (low >> 7)) << 7)
        }
        _ => reader.varint(),
    }
}

/// By a number of bytes, the bits that they take in a head.
static LEADING: [u128; 16] = {
    let (mut masks, mut bytes) = ([0; 16], 0);
    while bytes < 16 {
        masks[bytes] = !(u128::MAX >> (8 * bytes));
        bytes += 1;
    }
    masks
};

/// Reads a term as a numbered head, if it is whole in that, follows from the previous, and is not near the end.
#[inline(always)]
fn read_short_term(reader: &mut Reader<'_>, previous: u128) -> Option<u128> {
    let (&lengths, bytes) = reader.0.split_first()?;
    let (shared, rest) = (usize::from(lengths >> 4), usize::from(lengths & 15));
    let word =
        bytes.first_chunk().filter(|_| shared + rest <= Head::BYTES && shared <= Head::split(previous).0.len())?;
    reader.0 = &bytes[rest..];
    let text = previous & LEADING[shared] | (u128::from_be_bytes(*word) & LEADING[rest]) >> (8 * shared);
    Some(Head::of_leading(text, shared + rest).numbered(0))
}

/// Likewise for any term. A long one is numbered with its place in `long`, so that numbered heads ascend as terms do.
fn read_any_term(
    reader: &mut Reader<'_>,
    previous: u128,
    long: &mut Vec<Range<usize>>,
    bytes: &mut Vec<u8>,
) -> Option<u128> {
    let ((shared, rest), (head, place), start) = (reader.term()?, Head::split(previous), bytes.len());
    let before = if head.is_whole() { None } else { Some(long[place as usize].clone()) };
    match before.clone() {
        None => bytes.extend_from_slice(head.to_bytes()[..head.len()].get(..shared)?),
        Some(before) if shared == before.len() && rest.is_empty() => return Some(previous),
        Some(before) => {
            (rest.first() > bytes[before.clone()].get(shared..)?.first()).then_some(())?;
            bytes.extend_from_within(before.start..before.start + shared);
        }
    }
    bytes.extend_from_slice(rest);
    let head = Head::of(&bytes[start..]);
    if head.is_whole() {
        bytes.truncate(start);
        return Some(head.numbered(0));
    }
    long.push(start..bytes.len());
    Some(head.numbered(long.len() as u32 - 1))
}

/// Puts numbered heads in the order of the heads, and keeps that of equal ones. Integers half as wide sort twice as fast, and the first six bytes or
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
        order[first..next].sort_by_key(|numbered| numbered >> 32);
    }
    order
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

#[test]
fn mentions_come_back_by_term_and_garbage_is_refused_or_in_order() {
    use std::collections::BTreeMap;
    type ByTerm = BTreeMap<Vec<u8>, (i64, Vec<(RowId, u32)>)>;
    let read = |bytes: &[u8], rows| {
        let changes = TermChanges::read(&mut Reader(bytes), rows)?;
        let of_term = |term| {
            let postings = Vec::from_iter(changes.postings(term..term + 1).iter().map(|it| (it.row, it.frequency)));
            assert!(postings.is_sorted_by(|a, b| a.0 < b.0) && postings.iter().all(|it| it.0 < rows));
            (changes.key(term).bytes.to_vec(), (changes.nets[term], postings))
        };
        let terms = Vec::from_iter((0..changes.len()).map(of_term));
        assert!(terms.is_sorted_by(|a, b| a.0 < b.0));
        Some(ByTerm::from_iter(terms))
    };
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let (mut mentions, mut expected, mut row) = (Mentions::default(), ByTerm::new(), 0);
        for _ in 0..rng.usize(..60) {
            let mut term = vec![0; rng.choice([0, 5, 9, 10, 20]).unwrap()];
            term.extend((0..rng.usize(..4)).map(|_| rng.choice([0, 1, 255]).unwrap()));
            row += 1 + (rng.u32(..1 << 13) >> rng.u8(..14));
            let (frequency, delta) = (rng.choice([0, 1, 1, 300]).unwrap(), rng.choice([-1, 0, 1, 1 << 40]).unwrap());
            mentions.push(&term, Mention { row: row * frequency.min(1), frequency, delta });
            let (net, postings) = expected.entry(term).or_default();
            *net += delta;
            postings.extend((frequency > 0).then_some((row, frequency)));
        }
        let mut bytes = Vec::new();
        mentions.put(&mut bytes);
        assert_eq!(read(&bytes, row + 1), Some(expected));
        let place = rng.usize(..bytes.len());
        bytes[place] ^= 1 << rng.u8(..8);
        read(&bytes, row + 1);
    }
}
