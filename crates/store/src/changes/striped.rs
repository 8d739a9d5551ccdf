//! The terms of a large feed: in no order but that of a memtable's stripes.
//!
//! To sort and front-code terms, and for a group to undo that and sort them by stripe, was a fifth of applying an edit. This
//! layout takes more bytes, but is written and read by a few short loops that hardly branch.
//!
//! ```text
//! striped  = (terms of the stripe)*32 count(postings) header:u8* count(text) text postings count(escapes) escapes
//! header   = shortfall << 5 | has postings << 4 | length         the shortfall is the number of postings less the net
//! postings = (row << 2 | has frequency << 1 | is its term's first)*       in as few bits as the number of rows allows
//! escapes  = (length? signed-shortfall?)* frequency*             of those that their header or their bit cannot tell
//! ```
//!
//! Repeats are found by a cache and not by a full table, so that no choice of terms can slow that down. A term may thus
//! come several times, each with later rows than the last.

use super::mentions::{Mention, Mentions};
use super::terms::{Posting, TermChanges};
use epochal_model::Head;
use epochal_segment::codec::{Reader, put_signed, put_varint, u64_at};
use epochal_segment::interner::{Key, hash_of};
use std::hint::select_unpredictable;

/// Terms come in so many runs, by the lowest bits of their [hashes](Key::hash).
pub const STRIPES: usize = 32;
const HAS_POSTINGS: u8 = 1 << 4;
const SHORTFALL_SHIFT: u32 = 5;
/// This one stands for any other that is not lower.
const ESCAPED_SHORTFALL: u8 = 7;
/// A head is stored and loaded whole, whatever its length, and bits are a word at a time.
const PADDING: usize = 16;
const MAX_CACHED_TERMS: usize = 1 << 17;

/// What a term's mentions come to.
#[derive(Clone, Copy, Default)]
struct TermTotals {
    /// The place of the first of them.
    first: u32,
    /// How many there are, and later where the next goes.
    postings: u32,
    shortfall: i64,
}

impl Mentions {
    pub fn put_striped(&self, out: &mut Vec<u8>, rows: usize) {
        let (earlier, firsts) = self.find_repeats();
        let mut places = [0_u32; STRIPES];
        firsts.iter().for_each(|&(_, stripe)| places[stripe as usize % STRIPES] += 1);
        let mut count = 0;
        for place in &mut places {
            put_varint(out, (*place).into());
            count += std::mem::replace(place, count);
        }
        let mut tallies = vec![TermTotals::default(); firsts.len()];
        let mut terms = vec![0; earlier.len()];
        for (first, stripe) in firsts {
            let place = &mut places[stripe as usize % STRIPES];
            (tallies[*place as usize].first, terms[first as usize]) = (first, *place);
            *place += 1;
        }
        earlier.iter().enumerate().for_each(|(place, &earlier)| terms[place] = terms[earlier as usize]);
        let mut numbers = earlier;
        let postings = self.tally(&mut tallies, &mut terms, &mut numbers);
        put_varint(out, postings as u64);

        let mut escapes = Vec::new();
        let mut are_first = vec![false; postings + 1];
        self.put_terms(out, &mut escapes, &mut tallies, &mut are_first);
        let mut by_term = vec![0; postings];
        for (&term, number) in terms[..postings].iter().zip(numbers) {
            let next = &mut tallies[term as usize].postings;
            by_term[*next as usize] = number;
            *next += 1;
        }
        self.put_bits(out, &mut escapes, by_term.into_iter().zip(are_first), rows);
        put_varint(out, escapes.len() as u64);
        out.extend_from_slice(&escapes);
    }

    /// For each mention, the place of an earlier one of its term, or else its own. And those firsts, each with its stripe.
    ///
    /// No store in these loops depends on what is loaded from the cache, so no mention has to wait for the one before.
    #[inline(never)]
    fn find_repeats(&self) -> (Vec<u32>, Vec<(u32, u8)>) {
        let order = &self.order[..];
        let is_long = |numbered| !Head::split(numbered).0.is_whole();
        let cache = &mut vec![0_u32; (2 * order.len()).next_power_of_two().min(MAX_CACHED_TERMS)][..];
        let (mut earlier, mut stripes) = (vec![0; order.len()], vec![0; order.len()]);
        for ((&numbered, slot), stripe) in order.iter().zip(&mut earlier).zip(&mut stripes) {
            let hash = if is_long(numbered) { self.hash_of_long(numbered) } else { hash_of(Head::split(numbered).0) };
            (*slot, *stripe) = ((hash >> 32) as u32, hash as u8);
        }
        for (place, slot) in (0..).zip(&mut earlier) {
            *slot = std::mem::replace(&mut cache[*slot as usize & (cache.len() - 1)], place);
        }
        let (mut firsts, mut count) = (vec![(0, 0); order.len()], 0);
        for (place, ((&numbered, earlier), stripe)) in (0..).zip(order.iter().zip(&mut earlier).zip(stripes)) {
            let other = order[*earlier as usize];
            *earlier = select_unpredictable((other ^ numbered) >> 32 == 0, *earlier, place);
            if is_long(numbered) && !self.are_same_long(other, numbered) {
                *earlier = place;
            }
            // To add one and take it back costs less than a branch.
            firsts[count] = (place, stripe);
            count += usize::from(*earlier == place);
        }
        firsts.truncate(count);
        (earlier, firsts)
    }

    #[cold]
    #[inline(never)]
    fn are_same_long(&self, a: u128, b: u128) -> bool {
        a >> 32 == b >> 32 && self.long(a) == self.long(b)
    }

    #[cold]
    #[inline(never)]
    fn hash_of_long(&self, numbered: u128) -> u64 {
        Key::new(self.long(numbered)).hash
    }

    /// Adds each mention to its term's tally. Leaves the terms and numbers of the postings in front, and counts those.
    #[inline(never)]
    fn tally(&self, tallies: &mut [TermTotals], terms: &mut [u32], numbers: &mut [u32]) -> usize {
        let mut postings = 0;
        for (place, &numbered) in self.order.iter().enumerate() {
            let (term, Mention { frequency, delta, .. }) = (terms[place], self.mention(numbered));
            let tally = &mut tallies[term as usize];
            tally.postings += u32::from(frequency > 0);
            tally.shortfall = tally.shortfall.wrapping_add(i64::from(frequency > 0)).wrapping_sub(delta);
            (terms[postings], numbers[postings]) = (term, Head::split(numbered).1);
            postings += usize::from(frequency > 0);
        }
        postings
    }

    /// Appends the headers and the text, and tells each tally where its postings begin.
    fn put_terms(&self, out: &mut Vec<u8>, escapes: &mut Vec<u8>, tallies: &mut [TermTotals], are_first: &mut [bool]) {
        let start = out.len();
        out.resize(start + tallies.len(), 0);
        let mut text = vec![0; tallies.len() * Head::BYTES + PADDING];
        let (mut len, mut postings) = (0, 0);
        for (header, tally) in out[start..].iter_mut().zip(tallies) {
            let first = self.order[tally.first as usize];
            let (head, _) = Head::split(first);
            if head.is_whole() {
                text[len..][..16].copy_from_slice(&head.to_bytes());
                len += head.len();
            } else {
                let long = self.long(first);
                put_varint(escapes, long.len() as u64);
                text.resize(text.len() + long.len(), 0);
                text[len..][..long.len()].copy_from_slice(long);
                len += long.len();
            }
            let shortfall = (tally.shortfall as u64).min(ESCAPED_SHORTFALL.into()) as u8;
            if shortfall == ESCAPED_SHORTFALL {
                put_signed(escapes, tally.shortfall);
            }
            *header = shortfall << SHORTFALL_SHIFT | (u8::from(tally.postings > 0) * HAS_POSTINGS) | head.len() as u8;
            are_first[postings as usize] = true;
            postings += std::mem::replace(&mut tally.postings, postings);
        }
        put_varint(out, len as u64);
        out.extend_from_slice(&text[..len]);
    }

    fn put_bits(
        &self,
        out: &mut Vec<u8>,
        escapes: &mut Vec<u8>,
        postings: impl ExactSizeIterator<Item = (u32, bool)>,
        rows: usize,
    ) {
        let (start, width) = (out.len(), bits_of_a_posting(rows));
        let end = start + (postings.len() * width).div_ceil(8);
        out.resize(end + PADDING, 0);
        let bytes = &mut out[start..];
        let (mut at, mut word, mut bits) = (0, 0, 0);
        for (number, is_first) in postings {
            let Mention { row, frequency, .. } = self.mention(number.into());
            if frequency > 1 {
                put_varint(escapes, frequency.into());
            }
            word |= (u64::from(row) << 2 | u64::from(frequency > 1) << 1 | u64::from(is_first)) << bits;
            bits += width;
            bytes[at..][..8].copy_from_slice(&word.to_le_bytes());
            (at, word, bits) = (at + bits / 8, word >> (bits & !7), bits % 8);
        }
        out.truncate(end);
    }
}

fn bits_of_a_posting(rows: usize) -> usize {
    2 + rows.next_power_of_two().ilog2() as usize
}

/// Some bytes, with those that follow them if there are enough, and otherwise with zeros.
fn padded<'a>(reader: &mut Reader<'a>, len: usize) -> Option<std::borrow::Cow<'a, [u8]>> {
    let with_more = reader.0.get(..len.checked_add(PADDING)?);
    let own = reader.bytes(len)?;
    Some(with_more.map_or_else(|| [own, &[0; PADDING]].concat().into(), Into::into))
}

impl TermChanges {
    /// It takes on trust that each term is in its own stripe, and that a repeated one has later rows. To find that out would
    /// cost what the layout saves, and a feed comes with a checksum on which two replicas have agreed.
    pub fn read_striped(reader: &mut Reader<'_>, rows: u32) -> Option<TermChanges> {
        let mut ends = Vec::with_capacity(STRIPES);
        for _ in 0..STRIPES {
            ends.push(reader.count()? + ends.last().unwrap_or(&0));
        }
        let count = usize::try_from(reader.varint()?).ok()?;
        let headers = reader.bytes(ends[STRIPES - 1])?;
        let text_bytes = reader.count()?;
        let text = padded(reader, text_bytes)?;
        let width = bits_of_a_posting(rows as usize);
        let bits = padded(reader, count.checked_mul(width)?.div_ceil(8))?;
        let mut escapes = reader.count().and_then(|len| reader.bytes(len)).map(Reader)?;

        let mut changes = TermChanges { stripe_ends: Some(ends), ..TermChanges::default() };
        (changes.heads, changes.nets) = (vec![[0; 16]; headers.len()], vec![0; headers.len()]);
        // The terms that have postings, counted from 1.
        let mut owners = vec![0; headers.len() + 2];
        let (mut at, mut owned) = (0, 0);
        for (term, (&header, (head, net))) in
            (0..).zip(headers.iter().zip(changes.heads.iter_mut().zip(&mut changes.nets)))
        {
            let mut len = usize::from(header % HAS_POSTINGS);
            if len <= Head::BYTES {
                *head = Head::of_first(text.get(at..)?.first_chunk()?, len).to_bytes();
            } else {
                len = usize::try_from(escapes.varint()?).ok().filter(|&len| len > Head::BYTES)?;
                let (long, start) = (text.get(at..)?.get(..len)?, changes.long_bytes.len());
                *head = Head::of(long).numbered(changes.long.len() as u32).to_be_bytes();
                changes.long.push(start..start + len);
                changes.long_bytes.extend_from_slice(long);
            }
            at += len;
            let shortfall = header >> SHORTFALL_SHIFT;
            *net = if shortfall == ESCAPED_SHORTFALL { escapes.signed()? } else { shortfall.into() }.wrapping_neg();
            owners[owned + 1] = term;
            owned += usize::from(header & HAS_POSTINGS != 0);
        }

        let (owners, nets) = (&owners[..=owned], &mut changes.nets[..]);
        let mut is_sound = at == text_bytes && (count == 0 || (bits[0] & 1 == 1 && owned > 0));
        is_sound.then_some(())?;
        let (mut owner, mut last_row) = (0, 0);
        let read = |place: usize| {
            let bits = u64_at(&bits, place * width / 8) >> (place * width % 8) & !(u64::MAX << width);
            let (row, is_first) = ((bits >> 2) as u32, bits & 1 == 1);
            is_sound &= (row < rows) & (is_first | (row > last_row));
            (owner, last_row) = (owner + usize::from(is_first), row);
            let term = owners.get(owner).copied().unwrap_or(0);
            nets[term as usize] = nets[term as usize].wrapping_add(1);
            let mut frequency = 1;
            if bits & 2 != 0 {
                frequency = escapes.varint().and_then(|it| it.try_into().ok()).unwrap_or(0);
                is_sound &= frequency > 1;
            }
            Posting { term, row, frequency }
        };
        changes.postings = (0..count).map(read).collect();
        (is_sound && owner == owned && escapes.0.is_empty()).then_some(changes)
    }
}

#[test]
fn mentions_come_back_in_their_stripes_and_garbage_is_refused_or_within_bounds() {
    use std::collections::BTreeMap;
    type ByTerm = BTreeMap<Vec<u8>, (i64, Vec<(u32, u32)>)>;
    let mut rng = fastrand::Rng::with_seed(1);
    let mut repeats = 0;
    for _ in 0..3000 {
        let (mut mentions, mut expected) = (Mentions::default(), ByTerm::new());
        let (mut rows, stride) = (0, 1 << rng.u8(..25));
        for _ in 0..rng.usize(..120) {
            let mut term = vec![0; rng.choice([0, 5, 9, 10, 20]).unwrap()];
            term.extend((0..rng.usize(..4)).map(|_| rng.choice([0, 1, 255]).unwrap()));
            let frequency = rng.choice([0, 1, 1, 2, 300]).unwrap();
            let delta = rng.choice([-1, 0, 1, 1, -6, 1 << 40]).unwrap();
            mentions.push(term[..].into(), Mention { row: rows * frequency.min(1), frequency, delta });
            let (net, postings) = expected.entry(term).or_default();
            *net += delta;
            postings.extend((frequency > 0).then_some((rows, frequency)));
            rows += 1 + rng.u32(..stride);
        }
        let mut bytes = Vec::new();
        mentions.put_striped(&mut bytes, rows as usize);

        let changes = TermChanges::read_striped(&mut Reader(&bytes), rows).unwrap();
        let mut found = ByTerm::new();
        for term in 0..changes.len() {
            let stripe = changes.stripe_ends.as_ref().unwrap().partition_point(|&end| end <= term);
            assert_eq!(changes.key(term).hash as usize % STRIPES, stripe);
            let (net, postings) = found.entry(changes.key(term).bytes.to_vec()).or_default();
            *net += changes.nets[term];
            postings.extend(changes.postings(term..term + 1).iter().map(|it| (it.row, it.frequency)));
        }
        assert_eq!(found, expected);
        repeats += changes.len() - found.len();

        let place = rng.usize(..bytes.len());
        bytes[place] ^= 1 << rng.u8(..8);
        if let Some(changes) = TermChanges::read_striped(&mut Reader(&bytes), rows) {
            let postings = changes.postings(0..changes.len());
            assert!(postings.is_sorted_by(|a, b| (a.term, a.row) < (b.term, b.row)));
            assert!(postings.iter().all(|it| it.row < rows && changes.key(it.term as usize).bytes.len() < 200));
        }
    }
    assert!(repeats > 0);
}
