//! One row's [positions](epochal_model::PositionCode) in one text, as a segment stores them from format 5 on.
//!
//! ```text
//! text       = position-bits:5 has-tags:1 has-values:1 (seed:4 tag-bits:5)? value-bits:4? occurrence+ 1 0*     lowest bit first
//! occurrence = (tag, value, position)                                                                         ascending
//! ```
//!
//! A partition chooses tags that tell all of a text's words apart. But a row is asked only for a word whose posting it has, so here each
//! tag is cut to the bits that tell the row's own words apart. Values and positions get the bits that the row's highest needs.

use crate::codec::{bisect, u64_at};
use epochal_model::{Position, PositionCode, TaggedWord};

/// Unpacking loads whole words, and so up to this much beyond a text.
pub const OVERREAD: usize = size_of::<u64>();

/// Packs one row after another.
#[derive(Default)]
pub struct PositionPacker {
    /// Each tag above its position.
    occurrences: Vec<u64>,
}

impl PositionPacker {
    /// Appends a row's text, given its numbers as a partition made them. It appends nothing if they have no occurrence.
    pub fn put(&mut self, numbers: &[i64], out: &mut Vec<u8>) {
        let Some((&first, rest @ [_, ..])) = numbers.split_first() else { return };
        let Some(code) = PositionCode::from_number(first) else { return };
        let all = &mut self.occurrences;
        all.clear();
        all.extend(rest.iter().map(|&it| u64::from(code.tag_of(it)) << u32::BITS | u64::from(code.position_of(it).0)));
        all.sort_unstable();
        let tag_of = |occurrence: u64| (occurrence >> u32::BITS) as u32;
        // Neighbours have the most bits in common.
        let differences = all.windows(2).map(|pair| tag_of(pair[0] ^ pair[1])).filter(|&it| it != 0);
        let cut_bits = differences.min().map_or(code.tag_bits(), u32::ilog2);
        let highest = Position(all.iter().fold(0, |bits, &it| bits | it as u32));
        let widths = Widths {
            tag: code.tag_bits() - cut_bits,
            value: bits_of(highest.value()),
            position: bits_of(highest.in_value()).max(1),
        };

        let mut bits = BitWriter { out, pending: 0, filled: 0 };
        bits.put((widths.position | u32::from(widths.tag > 0) << 5 | u32::from(widths.value > 0) << 6).into(), 7);
        if widths.tag > 0 {
            bits.put((code.seed() | widths.tag << 4).into(), 9);
        }
        if widths.value > 0 {
            bits.put(widths.value.into(), 4);
        }
        for &occurrence in &*all {
            let position = Position(occurrence as u32);
            bits.put((position.value() << widths.position | position.in_value()).into(), widths.place());
            bits.put(u64::from(tag_of(occurrence)) >> cut_bits, widths.tag);
        }
        bits.put(1, 1);
        bits.put(0, 7);
    }
}

/// The bits of each part of an occurrence.
#[derive(Clone, Copy)]
struct Widths {
    tag: u32,
    value: u32,
    position: u32,
}

impl Widths {
    fn place(self) -> u32 {
        self.value + self.position
    }
}

/// Visits the positions of a word that the row has, in order. The text is followed by any zeros, and then by [`OVERREAD`] bytes.
#[inline]
pub fn each_position(bytes: &[u8], word: TaggedWord, mut each: impl FnMut(Position)) {
    let Some(last) = bytes[..bytes.len() - OVERREAD].iter().rposition(|&byte| byte != 0) else { return };
    let end = 8 * last + bytes[last].ilog2() as usize;
    let head = u64_at(bytes, 0) as u32;
    let (has_tags, has_values) = (head >> 5 & 1, head >> 6 & 1);
    let values_at = 7 + 9 * has_tags;
    let widths =
        Widths { tag: has_tags * (head >> 11 & 31), value: has_values * (head >> values_at & 15), position: head & 31 };
    let (start, stride) = ((values_at + 4 * has_values) as usize, (widths.tag + widths.place()) as usize);
    let read = |bit: usize, bits: u32| (u64_at(bytes, bit / 8) >> (bit % 8) & ((1 << bits) - 1)) as u32;
    let tag_at = |at: usize| read(start + at * stride + widths.place() as usize, widths.tag);

    let (wanted, len) = (word.tag(head >> 7 & 15, widths.tag), (end - start) / stride);
    for at in (bisect(0, len, |at| tag_at(at) < wanted)..len).take_while(|&at| tag_at(at) == wanted) {
        let place = read(start + at * stride, widths.place());
        each(Position::new(place >> widths.position, place & ((1 << widths.position) - 1)).expect("it was one"));
    }
}

fn bits_of(highest: u32) -> u32 {
    u32::BITS - highest.leading_zeros()
}

/// It writes only whole bytes.
struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    pending: u64,
    filled: u32,
}

impl BitWriter<'_> {
    #[inline]
    fn put(&mut self, value: u64, bits: u32) {
        self.pending |= value << self.filled;
        self.filled += bits;
        crate::codec::put_fixed(self.out, self.pending, self.filled as usize / 8);
        self.pending >>= self.filled & !7;
        self.filled %= 8;
    }
}

#[test]
fn a_rows_words_have_the_positions_that_they_were_given() {
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut packer, mut all_bytes, mut all_occurrences) = (PositionPacker::default(), 0, 0);
    for round in 0..4000 {
        let is_usual = round % 2 == 0;
        let count = if is_usual { 60 } else { 1 + (rng.usize(..PositionCode::MAX_WORDS) >> rng.u32(..14)) };
        let words = Vec::from_iter((0..count).map(|_| TaggedWord::new(&rng.u64(..).to_le_bytes())));
        let (values, positions) = if is_usual { (1, 100) } else { (1 << rng.u32(..=12), 1 << rng.u32(..=19)) };
        let code = PositionCode::choose(&words, positions - 1).unwrap();
        let own = &words[..if is_usual { 15 } else { rng.usize(1..=count.min(300)) }];
        let mut occurrences = Vec::new();
        for word in (0..own.len()).flat_map(|word| std::iter::repeat_n(word, if word % 5 == 4 { 3 } else { 1 })) {
            occurrences.push((Position::new(rng.u32(..values), rng.u32(..positions)).unwrap(), word));
        }
        occurrences.sort_unstable();
        let numbers = occurrences.iter().map(|&(position, word)| code.occurrence(position, code.tag(own[word])));
        let mut bytes = Vec::new();
        packer.put(&Vec::from_iter([code.to_number()].into_iter().chain(numbers)), &mut bytes);
        if is_usual {
            (all_bytes, all_occurrences) = (all_bytes + bytes.len(), all_occurrences + occurrences.len());
        }
        bytes.extend(std::iter::repeat_n(0, rng.usize(..3)).chain([u8::MAX; OVERREAD]));
        for (place, &word) in own.iter().enumerate() {
            let mut found = Vec::new();
            each_position(&bytes, word, |position| found.push((position, place)));
            assert_eq!(found, Vec::from_iter(occurrences.iter().copied().filter(|it| it.1 == place)));
        }
    }
    assert!(all_bytes < 2 * all_occurrences, "{all_bytes} bytes for {all_occurrences}");
}
