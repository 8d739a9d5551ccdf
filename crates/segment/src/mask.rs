//! Choosing among the postings of a block, or of a list.

use crate::codec::gallop;
use crate::rank::ones;
use crate::{BLOCK, SUPERBLOCK};
use std::hint::select_unpredictable;
use std::ops::{BitAnd, BitOr, Range, Sub};

/// Two sets are joined by an index of the second's blocks if the first has so many, within so many, and the second has no more
/// than so many for each.
const MIN_INDEXED_BLOCKS: usize = 16;
const MAX_INDEXED_SPAN: usize = 1024;
const MAX_INDEXED_PER_BLOCK: usize = 16;

/// A bit for each posting of a block.
pub type Mask = u128;

/// A block's number in its list, and some of its postings.
pub type Entry = (u32, Mask);

/// Some postings of one list, as a mask for each block that has any. So work on them costs by the blocks that are left, and
/// not by the stretch of the list that they lie in. Subtraction is that of sets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Masks(Vec<Entry>);

/// What a test could tell of some postings.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// No others pass.
    pub possible: Masks,
    /// Those of them that may fail after all. Mostly there are none.
    pub open: Masks,
}

impl Masks {
    /// No posting.
    pub const NONE: Masks = Masks(Vec::new());

    /// None yet, with room for some postings in each block of these.
    #[inline]
    pub fn like(others: &Masks) -> Masks {
        Masks(Vec::with_capacity(others.0.len()))
    }

    #[inline]
    pub fn reserve(&mut self, blocks: usize) {
        self.0.reserve(blocks);
    }

    /// The postings at some places of a list.
    pub fn at(places: Range<usize>) -> Masks {
        let mut masks = Masks::NONE;
        masks.add_places(places);
        masks
    }

    /// The postings at some ascending places.
    pub fn of_places(places: &[u32]) -> Masks {
        let entry =
            |run: &[u32]| (run[0] / BLOCK as u32, run.iter().fold(0, |mask, at| mask | 1 << (at % BLOCK as u32)));
        Masks(places.chunk_by(|a, b| a / BLOCK as u32 == b / BLOCK as u32).map(entry).collect())
    }

    /// Adds the postings at some places, which must be in later blocks than its own.
    pub fn add_places(&mut self, places: Range<usize>) {
        if places.is_empty() {
            return;
        }
        let (start, blocks) = (self.0.len(), places.start / BLOCK..places.end.div_ceil(BLOCK));
        self.0.extend(blocks.clone().map(|block| (block as u32, Mask::MAX)));
        self.0[start].1 &= !first(places.start % BLOCK);
        self.0[start + blocks.len() - 1].1 &= first(places.end - (blocks.end - 1) * BLOCK);
    }

    /// Adds some postings of a later block than its own. Whether there are any cannot be predicted, so it does not branch.
    #[inline(always)]
    pub fn push(&mut self, block: usize, mask: Mask) {
        let len = self.0.len();
        self.0.push((block as u32, mask));
        self.0.truncate(len + usize::from(mask != 0));
    }

    /// Adds, of the postings of some later blocks than its own, those that `kept` gives for each.
    #[inline(always)]
    pub fn append(&mut self, entries: &[Entry], mut kept: impl FnMut(usize) -> Mask) {
        let start = self.0.len();
        self.0.extend_from_slice(entries);
        let (new, mut len) = (&mut self.0[start..], 0);
        for &(block, mask) in entries {
            let mask = mask & kept(block as usize);
            new[len] = (block, mask);
            len += usize::from(mask != 0);
        }
        self.0.truncate(start + len);
    }

    /// Whether it has no posting.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many postings it has.
    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, mask)| mask.count_ones() as usize).sum()
    }

    /// Whether it has more than so many. It counts no further.
    #[inline]
    pub fn has_over(&self, postings: usize) -> bool {
        self.0.iter().try_fold(postings, |left, (_, mask)| left.checked_sub(mask.count_ones() as usize)).is_none()
    }

    /// The blocks that have any, each with its mask.
    #[inline]
    pub fn blocks(&self) -> impl DoubleEndedIterator<Item = (usize, Mask)> + ExactSizeIterator + Clone {
        self.0.iter().map(|&(block, mask)| (block as usize, mask))
    }

    #[inline]
    pub fn entries(&self) -> &[Entry] {
        &self.0
    }

    /// The superblocks that have any, each with its blocks.
    #[inline]
    pub fn by_superblock(&self) -> impl Iterator<Item = (usize, &[Entry])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (first, number) = rest.first().map(|entry| (entry.0 as usize, entry.0 as usize / SUPERBLOCK))?;
            // Mostly it has all of the blocks that are left in the superblock.
            let most = &rest[..rest.len().min(SUPERBLOCK - first % SUPERBLOCK)];
            let is_in_it = |entry: &Entry| entry.0 as usize / SUPERBLOCK == number;
            let len = if most.last().is_some_and(is_in_it) { most.len() } else { most.partition_point(is_in_it) };
            Some((number, rest.split_off(..len)?))
        })
    }

    /// From the first of those blocks to the last.
    #[inline]
    pub fn span(&self) -> Range<usize> {
        self.0.first().zip(self.0.last()).map_or(0..0, |(first, last)| first.0 as usize..last.0 as usize + 1)
    }

    /// Keeps, of each block's postings, those that `kept` gives.
    #[inline]
    pub fn narrow(&mut self, mut kept: impl FnMut(usize, Mask) -> Mask) {
        let mut len = 0;
        for place in 0..self.0.len() {
            let (block, mask) = self.0[place];
            let mask = mask & kept(block as usize, mask);
            self.0[len] = (block, mask);
            len += usize::from(mask != 0);
        }
        self.0.truncate(len);
    }

    /// The same, where `kept` is given the other's mask for each block.
    #[inline(always)]
    fn narrow_by(&mut self, other: &Masks, kept: impl Fn(Mask) -> Mask) {
        let span = self.span();
        let is_of_like_size = (1..=MAX_INDEXED_SPAN.min(MAX_INDEXED_PER_BLOCK * self.0.len())).contains(&other.0.len());
        if self.0.len() < MIN_INDEXED_BLOCKS || span.len() > MAX_INDEXED_SPAN || !is_of_like_size {
            let mut mask_of = other.finder();
            return self.narrow(|block, _| kept(mask_of(block)));
        }
        // Which blocks both have cannot be predicted, so a search for each would mostly wait for wrong guesses.
        let mut places = [u16::MAX; MAX_INDEXED_SPAN + 1];
        for (place, (block, _)) in (0..).zip(other.blocks()) {
            places[block.wrapping_sub(span.start).min(MAX_INDEXED_SPAN)] = place;
        }
        self.narrow(|block, _| {
            let place = usize::from(places[block - span.start]);
            kept(select_unpredictable(place < other.0.len(), &other.0[place.min(other.0.len() - 1)], &(0, 0)).1)
        });
    }

    /// Keeps the postings at some places.
    pub fn keep_places(&mut self, places: Range<usize>) {
        let below = |end: usize, block: usize| first(end.saturating_sub(block * BLOCK).min(BLOCK));
        self.narrow(|block, _| below(places.end, block) & !below(places.start, block));
    }

    /// Takes out its last whole blocks, as few as have at least so many postings.
    pub fn take_newest(&mut self, postings: usize) -> Masks {
        let mut taken = 0;
        let has_room = |(_, mask): &&Entry| {
            let had_room = taken < postings;
            taken += mask.count_ones() as usize;
            had_room
        };
        match self.0.len() - self.0.iter().rev().take_while(has_room).count() {
            0 => std::mem::take(self),
            kept => Masks(self.0.split_off(kept)),
        }
    }

    /// Gives its mask for each of some blocks, which must ascend.
    #[inline]
    pub fn finder(&self) -> impl FnMut(usize) -> Mask {
        let mut rest = &self.0[..];
        #[inline(always)]
        move |block| {
            // Masks that meet mostly have the same blocks, or one has far fewer.
            match *rest {
                [] => return 0,
                [(first, mask), ref later @ ..] if first as usize == block => {
                    rest = later;
                    return mask;
                }
                [(first, _), ..] if first as usize > block => return 0,
                _ => {}
            }
            let passed = gallop(0, rest.len(), |place| (rest[place].0 as usize) < block);
            let found = rest.get(passed).filter(|entry| entry.0 as usize == block).map(|entry| entry.1);
            rest = &rest[passed + usize::from(found.is_some())..];
            found.unwrap_or(0)
        }
    }

    /// Appends the places of its postings in their list.
    pub fn append_places(&self, places: &mut Vec<u32>) {
        places.reserve(self.len());
        self.blocks().for_each(|(block, mask)| extend(places, mask, |place| (block * BLOCK + place) as u32));
    }

    /// Visits its postings, all of which are `wanted`, by their places among those.
    #[inline]
    pub fn each_among(&self, wanted: &Masks, mut each: impl FnMut(usize)) {
        if self.is_empty() {
            return;
        }
        let (mut before, mut mask_of) = (0, self.finder());
        for (block, wanted) in wanted.blocks() {
            let len = wanted.count_ones() as usize;
            let mut rest = mask_of(block);
            if rest == wanted {
                (before..before + len).for_each(&mut each);
                rest = 0;
            }
            while rest != 0 {
                each(before + (wanted & (rest - 1) & !rest).count_ones() as usize);
                rest &= rest - 1;
            }
            before += len;
        }
    }

    /// Some of its postings, by their places among its own. Those ascend.
    pub fn pick(&self, places: impl Iterator<Item = u32>) -> Masks {
        let (mut picked, mut places, mut first) = (Masks::NONE, places.peekable(), 0);
        for (block, mask) in self.blocks() {
            let (mut kept, mut left, end) = (0, mask, first + mask.count_ones());
            while let Some(place) = places.next_if(|&place| place < end) {
                left = match mask {
                    Mask::MAX => left << (place - first),
                    _ => (first..place).fold(left, |left, _| left & (left - 1)),
                };
                (kept, first) = (kept | left & left.wrapping_neg(), place);
            }
            picked.push(block, kept);
            first = end;
        }
        picked
    }

    /// Those of its postings that pass, given whether each does, in order.
    pub fn filter(&self, mut passes: impl Iterator<Item = bool>) -> Masks {
        let mut passing = Masks::like(self);
        for (block, mask) in self.blocks() {
            passing.push(block, keep(mask, |_| passes.next() == Some(true)));
        }
        passing
    }
}

impl BitAnd<&Masks> for Masks {
    type Output = Masks;

    fn bitand(mut self, other: &Masks) -> Masks {
        self.narrow_by(other, |theirs| theirs);
        self
    }
}

impl BitAnd for &Masks {
    type Output = Masks;

    fn bitand(self, other: &Masks) -> Masks {
        if self.0.len() < other.0.len() { self.clone() & other } else { other.clone() & self }
    }
}

impl Sub<&Masks> for Masks {
    type Output = Masks;

    fn sub(mut self, other: &Masks) -> Masks {
        if !other.is_empty() {
            self.narrow_by(other, |theirs| !theirs);
        }
        self
    }
}

impl BitOr for Masks {
    type Output = Masks;

    fn bitor(self, other: Masks) -> Masks {
        if self.is_empty() || other.is_empty() {
            return if self.is_empty() { other } else { self };
        }
        let (mut ours, mut theirs) = (&self.0[..], &other.0[..]);
        let mut both = Vec::with_capacity(ours.len() + theirs.len());
        while let ([a, ..], [b, ..]) = (ours, theirs) {
            let (takes_ours, takes_theirs) = (a.0 <= b.0, b.0 <= a.0);
            both.push((a.0.min(b.0), if takes_ours { a.1 } else { 0 } | if takes_theirs { b.1 } else { 0 }));
            (ours, theirs) = (&ours[usize::from(takes_ours)..], &theirs[usize::from(takes_theirs)..]);
        }
        both.extend_from_slice(if ours.is_empty() { theirs } else { ours });
        Masks(both)
    }
}

impl Verdict {
    /// Just these pass.
    #[inline]
    pub fn exactly(passing: Masks) -> Verdict {
        Verdict { possible: passing, open: Masks::NONE }
    }

    /// Any of these may pass, and no others.
    #[inline]
    pub fn at_most(possible: Masks) -> Verdict {
        Verdict { open: possible.clone(), possible }
    }

    /// The first are sure to pass, and the second may.
    pub fn of(certain: Masks, perhaps: Masks) -> Verdict {
        let open = perhaps - &certain;
        Verdict { possible: certain | open.clone(), open }
    }

    /// Those that are sure to pass.
    pub fn certain(&self) -> Masks {
        self.possible.clone() - &self.open
    }

    /// Whether any is.
    pub fn has_certain(&self) -> bool {
        self.possible != self.open
    }
}

/// The mask of the first so many postings.
#[inline]
pub fn first(len: usize) -> Mask {
    !Mask::MAX.unbounded_shl(len as u32)
}

/// Appends `make(place)` for each place in a mask, in order.
#[inline]
pub fn extend<T>(out: &mut Vec<T>, mask: Mask, make: impl Fn(usize) -> T) {
    // Among sparse postings this is predictable, and which half has the one is not.
    if mask.is_power_of_two() {
        return out.push(make(mask.trailing_zeros() as usize % BLOCK));
    }
    // Ranges tell the vector their lengths, so it checks its room only once for each.
    for (mut word, start) in [(mask as u64, 0), ((mask >> 64) as u64, 64)] {
        out.extend((0..word.count_ones()).map(|_| {
            let place = start + word.trailing_zeros() as usize % 64;
            word &= word - 1;
            make(place)
        }));
    }
}

/// Those of some places that pass. It does not branch on whether they do.
#[inline(always)]
pub fn keep(mask: Mask, mut passes: impl FnMut(usize) -> bool) -> Mask {
    if mask.is_power_of_two() {
        return mask & Mask::from(passes(mask.trailing_zeros() as usize % BLOCK)).wrapping_neg();
    }
    let mut halves = [mask as u64, (mask >> 64) as u64];
    for (half, start) in halves.iter_mut().zip([0, 64]) {
        *half = ones(*half).fold(0, |kept, bit| kept | u64::from(passes(start + bit as usize)) << bit);
    }
    Mask::from(halves[1]) << 64 | Mask::from(halves[0])
}

/// The places of a block whose items pass. It is written so that the compiler uses SIMD.
#[inline]
pub fn passing<T: Copy>(items: &[T; BLOCK], passes: impl Fn(T) -> bool) -> Mask {
    let flags: [u8; BLOCK] = std::array::from_fn(|place| u8::from(passes(items[place])));
    // The product gathers the lowest bits of eight bytes in its top byte.
    let byte = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    Mask::from_le_bytes(std::array::from_fn(|place| byte(flags.as_chunks().0[place])))
}

/// The places of the bits that are set, ascending.
#[inline]
pub fn places(mask: Mask) -> impl Iterator<Item = usize> {
    let rest = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    rest.take_while(|&mask| mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn masks_behave_as_sets_of_places(
        sets in proptest::array::uniform2(proptest::collection::btree_set(0..1500u32, 0..40)),
        start in 0..1500usize,
        end in 0..1500usize,
    ) {
        let masks = |set: &std::collections::BTreeSet<u32>| Masks::at(0..1500).filter((0..).map(|it| set.contains(&it)));
        let ([a, b], [ours, theirs]) = (&sets, sets.each_ref().map(masks));
        assert_eq!([&ours & &theirs, ours.clone() - &theirs], [masks(&(a & b)), masks(&(a - b))]);
        assert_eq!(ours.clone() | theirs, masks(&(a | b)));
        let mut kept = ours.clone();
        kept.keep_places(start..end);
        assert_eq!(kept, &ours & &Masks::at(start..end));
        let mut places = Vec::new();
        kept.append_places(&mut places);
        assert!(places.iter().eq(a.iter().filter(|&&place| (start..end).contains(&(place as usize)))));
    }
}

#[test]
fn sets_of_any_sizes_and_spans_are_joined_block_by_block() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let [ours, theirs] = [(); 2].map(|()| {
            let (start, odds) = (rng.usize(..300), rng.choice([1, 2, 30]).unwrap());
            let blocks = start..start + rng.choice([20, 500, MAX_INDEXED_SPAN, MAX_INDEXED_SPAN + 1]).unwrap();
            let has = |block| blocks.contains(&block) && rng.u8(..odds) == 0;
            Vec::from_iter((0..1400).map(has))
                .into_iter()
                .map(|has| Mask::from(has) * Mask::from(rng.u8(1..8)))
                .collect::<Vec<_>>()
        });
        let masks = |mask_of: &dyn Fn(usize) -> Mask| {
            Masks((0..ours.len()).map(|block| (block as u32, mask_of(block))).filter(|entry| entry.1 != 0).collect())
        };
        let [a, b] = [&ours, &theirs].map(|set| masks(&|block| set[block]));
        assert_eq!(a.clone() & &b, masks(&|block| ours[block] & theirs[block]));
        assert_eq!(a - &b, masks(&|block| ours[block] & !theirs[block]));
    }
}

#[test]
fn picking_by_places_is_filtering() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let mut masks = Masks::NONE;
        (0..6).for_each(|block| masks.push(block, [0, Mask::MAX, rng.u128(..)][rng.usize(..3)]));
        let share = rng.f64().powi(3);
        let passes = Vec::from_iter((0..masks.len()).map(|_| rng.f64() < share));
        let places = (0..).zip(&passes).filter(|(_, passes)| **passes).map(|(place, _)| place);
        assert_eq!(masks.pick(places).entries(), masks.filter(passes.iter().copied()).entries());
    }
}
