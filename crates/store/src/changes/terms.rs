//! The terms of some changes, once they have been read.

use super::striped::STRIPES;
use crate::RowId;
use epochal_model::Head;
use epochal_segment::codec::{Reader, Shape};
use epochal_segment::interner::Key;
use std::ops::Range;

/// They have been checked, and ascend unless they are in the order of their stripes.
#[derive(Default)]
pub struct TermChanges {
    /// [`Head::to_bytes`] of each term. The last four bytes of a long one's are its place in `long`.
    pub(super) heads: Vec<[u8; 16]>,
    pub(super) long: Vec<Range<usize>>,
    pub(super) long_bytes: Vec<u8>,
    /// The change to each term's count.
    pub nets: Vec<i64>,
    /// In the order of their terms.
    pub(super) postings: Vec<Posting>,
    /// Where the terms of each of the [`STRIPES`] end, if they are in that order. A term may then come several times.
    pub(super) stripe_ends: Option<Vec<usize>>,
}

#[derive(Clone, Copy)]
pub struct Posting {
    /// Its term's place.
    pub term: u32,
    pub row: RowId,
    pub frequency: u32,
}

impl TermChanges {
    pub fn read_sorted(reader: &mut Reader<'_>, rows: u32) -> Option<TermChanges> {
        let count = u32::from_le_bytes(reader.bytes(4)?.try_into().ok()?);
        let room = Some(count as usize).filter(|&count| count <= reader.0.len())?;
        let mut heads = Vec::with_capacity(room);
        let mut nets = Vec::with_capacity(room);
        let mut postings = Vec::with_capacity(2 * room);
        let mut long = Vec::new();
        let mut long_bytes = Vec::new();
        let mut previous = 0;
        // A copy of its own can stay in registers.
        let mut rest = *reader;
        for term in 0..count {
            let head = match read_short_term(&mut rest, previous) {
                Some(head) => head,
                None => {
                    let (shared, own) = rest.term()?;
                    join_term(previous, shared, own, &mut long, &mut long_bytes)?
                }
            };
            (head > std::mem::replace(&mut previous, head) || term == 0).then_some(())?;
            let shape = rest.shape()?;
            match shape {
                Shape::One { posting: row, .. } => {
                    (row < rows).then(|| postings.push(Posting { term, row, frequency: 1 }))?
                }
                Shape::List { len, .. } => read_postings(&mut rest, term, len, rows, &mut postings)?,
            }
            heads.push(head.to_be_bytes());
            nets.push(shape.net());
        }
        *reader = rest;
        Some(TermChanges { heads, long, long_bytes, nets, postings, stripe_ends: None })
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

    /// The terms of some neighbours among the [`STRIPES`], if they are in that order.
    pub fn of_stripes(&self, stripes: Range<usize>) -> Option<Range<usize>> {
        let ends = self.stripe_ends.as_ref()?;
        Some(ends[..stripes.start].last().map_or(0, |&end| end)..ends[stripes.end - 1])
    }

    /// A copy in the order of the stripes, unless they are in that order already.
    pub fn regrouped(&self) -> Option<TermChanges> {
        self.stripe_ends.is_none().then(|| self.regroup())
    }

    fn regroup(&self) -> TermChanges {
        let class = Vec::from_iter((0..self.len()).map(|term| (self.key(term).hash as usize % STRIPES) as u8));
        let mut copy = TermChanges {
            heads: vec![[0; 16]; self.len()],
            long: self.long.clone(),
            long_bytes: self.long_bytes.clone(),
            nets: vec![0; self.len()],
            postings: self.postings.clone(),
            stripe_ends: None,
        };

        // Two counting sorts. Each run starts empty, and grows to its size.
        let mut runs = empty_runs(STRIPES, class.iter().copied());
        let mut new_places = Vec::with_capacity(self.len());
        for (term, &class) in class.iter().enumerate() {
            let run = &mut runs[usize::from(class)];
            copy.heads[run.end] = self.heads[term];
            copy.nets[run.end] = self.nets[term];
            new_places.push(run.end as u32);
            run.end += 1;
        }

        let class_of = |posting: &Posting| class[posting.term as usize];
        let mut runs_of_postings = empty_runs(STRIPES, self.postings.iter().map(class_of));
        for posting in &self.postings {
            let run = &mut runs_of_postings[usize::from(class_of(posting))];
            copy.postings[run.end] = Posting { term: new_places[posting.term as usize], ..*posting };
            run.end += 1;
        }
        TermChanges { stripe_ends: Some(runs.iter().map(|run| run.end).collect()), ..copy }
    }

    /// The postings of a run of terms.
    pub fn postings(&self, terms: Range<usize>) -> &[Posting] {
        let start = |term| self.postings.partition_point(|posting| (posting.term as usize) < term);
        &self.postings[start(terms.start)..start(terms.end)]
    }
}

/// For each class, an empty range at the place where its items begin once all are sorted by class.
fn empty_runs(classes: usize, items: impl Iterator<Item = u8>) -> Vec<Range<usize>> {
    let mut sizes = vec![0; classes];
    items.for_each(|class| sizes[usize::from(class)] += 1);
    let mut start = 0;
    let run = |size: usize| {
        let run = start..start;
        start += size;
        run
    };
    sizes.into_iter().map(run).collect()
}

/// By a number of bytes, the bits that they take in a head.
static LEADING: [u128; 16] = {
    let mut masks = [0; 16];
    let mut bytes = 0;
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
    let shared = usize::from(lengths >> 4);
    let rest = usize::from(lengths & 15);
    let word =
        bytes.first_chunk().filter(|_| shared + rest <= Head::BYTES && shared <= Head::split(previous).0.len())?;
    reader.0 = &bytes[rest..];
    let text = previous & LEADING[shared] | (u128::from_be_bytes(*word) & LEADING[rest]) >> (8 * shared);
    Some(Head::of_leading(text, shared + rest).numbered(0))
}

/// Makes any term from some bytes of the previous and its own. A long one is numbered with its place in `long`, so that
/// numbered heads ascend as terms do.
fn join_term(
    previous: u128,
    shared: usize,
    own: &[u8],
    long: &mut Vec<Range<usize>>,
    bytes: &mut Vec<u8>,
) -> Option<u128> {
    let (head, place) = Head::split(previous);
    let start = bytes.len();
    if head.is_whole() {
        bytes.extend_from_slice(head.to_bytes()[..head.len()].get(..shared)?);
    } else {
        let before = long[place as usize].clone();
        (own.first() > bytes[before.clone()].get(shared..)?.first()).then_some(())?;
        bytes.extend_from_within(before.start..before.start + shared);
    }
    bytes.extend_from_slice(own);
    let head = Head::of(&bytes[start..]);
    if head.is_whole() {
        bytes.truncate(start);
        return Some(head.numbered(0));
    }
    long.push(start..bytes.len());
    Some(head.numbered(long.len() as u32 - 1))
}

#[inline(always)]
fn read_postings(reader: &mut Reader<'_>, term: u32, len: u32, rows: u32, out: &mut Vec<Posting>) -> Option<()> {
    let mut row: RowId = 0;
    for place in 0..len {
        let tagged = reader.varint()?;
        let distance = u32::try_from(tagged >> 1).ok().filter(|&distance| distance > 0 || place == 0)?;
        row = row.checked_add(distance).filter(|&row| row < rows)?;
        let frequency = if tagged & 1 == 1 { u32::try_from(reader.varint()?).ok()?.max(1) } else { 1 };
        out.push(Posting { term, row, frequency });
    }
    Some(())
}

#[test]
fn mentions_come_back_by_term_and_garbage_is_refused_or_in_order() {
    use super::mentions::{Mention, Mentions};
    use std::collections::BTreeMap;
    type ByTerm = BTreeMap<Vec<u8>, (i64, Vec<(RowId, u32)>)>;
    let read = |bytes: &[u8], rows| {
        let changes = TermChanges::read_sorted(&mut Reader(bytes), rows)?;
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
        let mut mentions = Mentions::default();
        let mut expected = ByTerm::new();
        let mut row = 0;
        for _ in 0..rng.usize(..60) {
            let mut term = vec![0; rng.choice([0, 5, 9, 10, 20]).unwrap()];
            term.extend((0..rng.usize(..4)).map(|_| rng.choice([0, 1, 255]).unwrap()));
            row += 1 + (rng.u32(..1 << 13) >> rng.u8(..14));
            let frequency = rng.choice([0, 1, 1, 300]).unwrap();
            let delta = rng.choice([-1, 0, 1, 1 << 40]).unwrap();
            mentions.push(term[..].into(), Mention { row: row * frequency.min(1), frequency, delta });
            let (net, postings) = expected.entry(term).or_default();
            *net += delta;
            postings.extend((frequency > 0).then_some((row, frequency)));
        }
        let mut bytes = Vec::new();
        mentions.put_sorted(&mut bytes);
        assert_eq!(read(&bytes, row + 1), Some(expected));
        let place = rng.usize(..bytes.len());
        bytes[place] ^= 1 << rng.u8(..8);
        read(&bytes, row + 1);
    }
}
