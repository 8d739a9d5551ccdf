//! Reading and probing posting lists.

use super::{Numbers, Part};
use crate::memtable::{Extent, Memtable, TermId, is_repeated, offset};
use epochal_model::{Seq, Term};
use epochal_segment::codec::{bisect, gallop, prefetch};
use epochal_segment::column::Bounds;
use epochal_segment::{BLOCK, Key, Mask, Masks, SUPERBLOCK, mask};
use epochal_segment::{CHUNK, Decoded, Extremes, Features, List, ListBounds, ListValues, Payload, Rows};
use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

/// How many seqs are looked for at once in a memtable.
const STRIDE: usize = 16;
/// With up to so many postings for each seq, loading a stretch whole is quicker than waiting for a few of its lines.
const WORTH_LOADING: usize = 64;

/// One term's postings in one part, in blocks of [`BLOCK`]. There is at least one.
#[derive(Clone, Copy)]
pub struct Postings<'a> {
    of: Of<'a>,
    base: Seq,
    end: Seq,
    len: usize,
}

#[derive(Clone, Copy)]
enum Of<'a> {
    Segment(List<'a>),
    Memtable {
        memtable: &'a Memtable,
        term: TermId,
        max_frequency: u32,
    },
    /// The offsets of a [union](super::union). In a vast segment, which is then given, they are rows.
    United(&'a [u32], Option<&'a Rows>),
}

#[allow(clippy::len_without_is_empty, reason = "it is never empty")]
impl<'a> Postings<'a> {
    #[inline]
    pub(super) fn of_segment(list: List<'a>, unborn: Seq) -> Option<Postings<'a>> {
        let Range { start: base, end } = list.rows.seqs();
        let whole = Postings { of: Of::Segment(list), base, end, len: list.len };
        if end <= unborn { Some(whole) } else { whole.before(unborn) }
    }

    pub(super) fn of_union(part: Part<'a>, offsets: &'a [u32]) -> Option<Postings<'a>> {
        let (base, end) = (part.seqs().start, part.seqs().end.min(part.unborn));
        let whole = Postings { of: Of::United(offsets, part.vast_rows()), base, end, len: offsets.len() };
        let len = offsets.partition_point(|&offset| whole.seq(offset) < end);
        (len > 0).then_some(Postings { len, ..whole })
    }

    #[cold]
    fn before(self, end: Seq) -> Option<Postings<'a>> {
        let block = self.seek(end).min(self.blocks() - 1);
        let mut seqs = Vec::new();
        self.decode(block, &mut seqs);
        let len = block * BLOCK + seqs.partition_point(|&seq| seq < end);
        (len > 0).then_some(Postings { end, len, ..self })
    }

    /// Its list, if that is in a segment and has no posting that is too new for the snapshot.
    pub(super) fn whole_list(&self) -> Option<List<'a>> {
        let Of::Segment(list) = self.of else { return None };
        (self.len == list.len).then_some(list)
    }

    /// A memtable's lists have none.
    #[inline]
    pub(super) fn payload(&self) -> Option<Payload<'a>> {
        let Of::Segment(list) = self.of else { return None };
        Some(list.payload())
    }

    #[inline]
    pub(super) fn features(&self) -> Option<Features<'a>> {
        let Of::Segment(list) = self.of else { return None };
        list.features()
    }

    /// Whether it has codes for columns, and planes for marks.
    #[inline]
    pub fn has_codes(&self) -> bool {
        self.payload().is_some_and(|payload| payload.contents.is_long)
    }

    /// Whether it tells of its postings' other words.
    pub fn has_features(&self) -> bool {
        self.features().is_some()
    }

    /// Whether values lie beside its postings, so that a search of it seldom reads a row.
    #[inline]
    pub fn is_covering(&self) -> bool {
        self.payload().is_some_and(|payload| payload.contents.has_values)
    }

    /// Whether the list has a column's exact values, so that they can be read without any row.
    pub fn covers(&self, numbers: Numbers<'a>) -> bool {
        self.values(numbers).is_some()
    }

    #[inline]
    pub(super) fn values(&self, numbers: Numbers<'a>) -> Option<ListValues<'a>> {
        ListValues::new(self.payload()?, numbers.layout()?)
    }

    /// The term's number, if the part is a memtable.
    #[inline]
    pub(super) fn term_in_memtable(&self) -> Option<u32> {
        let Of::Memtable { term, .. } = self.of else { return None };
        Some(term.0)
    }

    pub(super) fn of_memtable(memtable: &'a Memtable, extent: Extent, key: Key<'_>) -> Option<Postings<'a>> {
        let (term, terms) = memtable.terms.find(key)?;
        let list = terms.verified_list(term.local());
        // Snapshots are mostly fresh, so few postings are too new for them.
        let len = list.len() - gallop(0, list.len(), |back| offset(list[list.len() - 1 - back]) >= extent.span);
        let of = Of::Memtable { memtable, term, max_frequency: terms.max_frequency(term.local()) };
        (len > 0).then_some(Postings { of, base: memtable.base, end: memtable.base + Seq::from(extent.span), len })
    }

    /// The number of postings, those of dead rows included.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The number of blocks.
    #[inline]
    pub fn blocks(&self) -> usize {
        self.len.div_ceil(BLOCK)
    }

    /// The first block whose last seq is this one or later, or else the number of blocks.
    pub fn seek(&self, seq: Seq) -> usize {
        if seq <= self.base {
            0
        } else if seq >= self.end {
            self.blocks()
        } else {
            bisect(0, self.blocks(), |block| self.last(block) < seq)
        }
    }

    /// A block's last seq.
    #[inline]
    pub fn last(&self, block: usize) -> Seq {
        self.seq(match self.of {
            Of::Segment(list) if self.len == list.len => list.last(block),
            Of::Segment(list) => list.decode(block, &mut [0; BLOCK])[self.places(block).len() - 1],
            Of::United(offsets, _) => offsets[self.places(block).end - 1],
            Of::Memtable { memtable, term, .. } => {
                offset(memtable.terms.of(term).list(term.local())[self.places(block).end - 1])
            }
        })
    }

    /// Starts loading what is needed to find and judge blocks. For a list of a few blocks, that is all of it.
    pub fn prefetch(&self) {
        match self.of {
            Of::Segment(list) => list.prefetch(),
            Of::United(..) => {}
            Of::Memtable { memtable, term, .. } => {
                let terms = memtable.terms.of(term);
                let list = &terms.list(term.local())[..self.len];
                (BLOCK - 1..list.len()).step_by(BLOCK).rev().take(16).for_each(|last| prefetch(list, last));
            }
        }
    }

    /// Starts loading a few blocks.
    #[inline]
    pub(super) fn prefetch_blocks(&self, blocks: impl Iterator<Item = usize> + Clone) {
        if let Of::Segment(list) = self.of
            && list.len > BLOCK
        {
            blocks.clone().for_each(|block| list.prefetch_skips(block));
            blocks.for_each(|block| list.prefetch_block(block));
        }
    }

    /// Starts loading the first of its [attachments](Self::attachments).
    pub fn prefetch_attachments(&self) {
        self.payload().inspect(Payload::prefetch_attachments);
    }

    /// Starts loading what a test of a column begins with, in a list that is too short for codes.
    pub fn prefetch_records(&self) {
        self.payload().inspect(Payload::prefetch_records);
    }

    /// Starts loading what a scan begins with: the features of its newest postings, and its widest bounds in a column.
    pub fn prefetch_for_scan(&self, numbers: Option<Numbers<'a>>) {
        let Of::Segment(list) = self.of else { return };
        list.features().inspect(|features| features.prefetch((list.len - 1) / CHUNK));
        let Some(key) = numbers.map(|numbers| numbers.key()) else { return };
        if let Some(bounds) = list.summarized_bounds(key).or_else(|| list.bounds(key)) {
            bounds.prefetch(0..self.blocks().min(SUPERBLOCK));
        }
    }

    #[inline]
    pub(super) fn blocks_of(&self, superblock: usize) -> Range<usize> {
        superblock * SUPERBLOCK..self.blocks().min((superblock + 1) * SUPERBLOCK)
    }

    /// The places of the postings that are within a range of seqs.
    pub fn places_in(&self, seqs: &Range<Seq>) -> Range<usize> {
        let place_of = |seq: Seq| match self.seek(seq) {
            _ if seq <= self.base => 0,
            block if block == self.blocks() => self.len,
            block => block * BLOCK + self.offsets(block, &mut [0; BLOCK]).partition_point(|&it| self.seq(it) < seq),
        };
        let start = place_of(seqs.start);
        start..place_of(seqs.end).max(start)
    }

    /// Shows each of some blocks' offsets, and how many those are. Their cache misses overlap.
    #[inline]
    pub(super) fn decode_each(
        &self,
        blocks: impl Iterator<Item = usize> + Clone,
        mut each: impl FnMut(&mut Decoded, usize),
    ) {
        if let Of::Segment(list) = self.of {
            return list.decode_each(blocks, |block, decoded, _| each(decoded, self.places(block).len()));
        }
        let mut decoded = [0; BLOCK];
        for block in blocks {
            let len = self.offsets(block, &mut decoded).len();
            each(&mut decoded, len);
        }
    }

    /// Gives the last seqs of blocks that may lie close together.
    #[inline]
    pub(super) fn lasts(&self) -> impl FnMut(usize) -> Seq {
        let mut of_list = match &self.of {
            Of::Segment(list) if self.len == list.len => Some(list.lasts()),
            _ => None,
        };
        move |block| of_list.as_mut().map_or_else(|| self.last(block), |last| self.seq(last(block)))
    }

    /// Appends the seqs of some blocks.
    pub fn decode_all(&self, blocks: Range<usize>, seqs: &mut Vec<Seq>) {
        seqs.reserve(blocks.len() * BLOCK);
        self.decode_each(blocks, |offsets, len| match self.base() {
            Some(base) => seqs.extend(offsets[..len].iter().map(|&offset| base + Seq::from(offset))),
            None => seqs.extend(offsets[..len].iter().map(|&offset| self.seq(offset))),
        });
    }

    /// Appends a block's seqs.
    pub fn decode(&self, block: usize, seqs: &mut Vec<Seq>) {
        let mut decoded = [0; BLOCK];
        let offsets = self.offsets(block, &mut decoded).iter();
        match self.base() {
            Some(base) => seqs.extend(offsets.map(|&offset| base + Seq::from(offset))),
            None => seqs.extend(offsets.map(|&offset| self.seq(offset))),
        }
    }

    /// Appends the seqs at some places of the list. Each run of places in one block has that decoded once.
    pub fn append_seqs(&self, places: &[u32], seqs: &mut Vec<Seq>) {
        let mut rest = places;
        let is_in_block_of = |first: u32, place: u32| first as usize / BLOCK == place as usize / BLOCK;
        let blocks = places.chunk_by(|&a, &b| is_in_block_of(a, b)).map(|run| run[0] as usize / BLOCK);
        self.decode_each(blocks, |offsets, _| {
            let run;
            (run, rest) = rest.split_at(rest.iter().take_while(|&&place| is_in_block_of(rest[0], place)).count());
            seqs.extend(run.iter().map(|&place| self.seq(offsets[place as usize % BLOCK])));
        });
    }

    /// Shows what some ascending places were [given](crate::ChangeWriter::attach), one after another and several at a time.
    /// The list is of this term.
    pub fn attachments(&self, term: &[u8], places: &[u32], mut each: impl FnMut(&[u8])) {
        match self.of {
            Of::Segment(list) => list.payload().read_attachments(places, each),
            Of::United(..) => unreachable!("lists are not united if their attachments are wanted"),
            Of::Memtable { memtable, .. } => {
                let (mut seqs, mut bytes) = (Vec::new(), Vec::new());
                self.append_seqs(places, &mut seqs);
                for seqs in seqs.chunks(BLOCK) {
                    bytes.clear();
                    let offsets = seqs.iter().map(|seq| (seq - self.base) as u32);
                    Term::field_of(term).and_then(|field| {
                        memtable.read().attachments(field).map(|it| it.append(term, offsets, &mut bytes))
                    });
                    each(&bytes);
                }
            }
        }
    }

    /// Appends the frequencies of a block's `wanted` postings.
    pub fn frequencies(&self, block: usize, wanted: Mask, out: &mut Vec<u32>) {
        let wanted = wanted & mask::first(self.places(block).len());
        match self.of {
            Of::Segment(list) if wanted == Mask::MAX => list.append_frequencies(block, out),
            Of::United(..) => mask::extend(out, wanted, |_| 1),
            Of::Segment(list) => {
                list.read_block(block, |block| mask::extend(out, wanted, |place| block.frequency(place)));
            }
            Of::Memtable { memtable, term, .. } => {
                let terms = memtable.terms.of(term);
                let postings = &terms.list(term.local())[self.places(block)];
                mask::extend(out, wanted, |place| terms.frequency(term.local(), postings[place]));
            }
        }
    }

    /// The postings of a block whose frequency is above 1.
    pub(super) fn repeating(&self, block: usize) -> Mask {
        match self.of {
            Of::Segment(list) => list.repeating(block) & mask::first(self.places(block).len()),
            Of::Memtable { max_frequency: 1, .. } | Of::United(..) => 0,
            Of::Memtable { memtable, term, .. } => {
                let places = self.places(block);
                let mut postings = [0; BLOCK];
                postings[..places.len()].copy_from_slice(&memtable.terms.of(term).list(term.local())[places]);
                mask::passing(&postings, is_repeated)
            }
        }
    }

    /// For each of some blocks, a frequency that none in it is higher than.
    pub(super) fn max_frequencies(&self, blocks: impl ExactSizeIterator<Item = usize>, out: &mut [u32]) {
        match self.of {
            Of::Segment(list) => list.max_frequencies(blocks, out),
            Of::Memtable { max_frequency, .. } => out[..blocks.len()].fill(max_frequency),
            Of::United(..) => out[..blocks.len()].fill(1),
        }
    }

    pub(super) fn extremes(&self, numbers: Numbers<'a>) -> Option<Extremes<'a>> {
        let Of::Segment(list) = self.of else { return None };
        list.extremes(numbers.key())
    }

    /// Visits the blocks of some postings with their bounds in a column. For short lists and in memtables, they are those of the part.
    #[inline]
    pub fn each_bounds(&self, numbers: Numbers<'a>, postings: &Masks, mut each: impl FnMut(usize, Mask, Bounds)) {
        if let Some(bounds) = self.block_bounds(numbers) {
            return bounds.each_of(postings, each);
        }
        let of_part = numbers.bounds();
        postings.blocks().for_each(|(block, mask)| each(block, mask, of_part));
    }

    /// Those of each block, if it has any.
    #[inline]
    pub fn block_bounds(&self, numbers: Numbers<'a>) -> Option<ListBounds<'a>> {
        let Of::Segment(list) = self.of else { return None };
        list.bounds(numbers.key())
    }

    /// The bounds of some blocks together.
    fn bounds(&self, numbers: Numbers<'a>, blocks: Range<usize>) -> Bounds {
        let Some(of_blocks) = self.block_bounds(numbers) else { return numbers.bounds() };
        let mut all = Bounds::EMPTY;
        of_blocks.each(blocks, |_, bounds| all = all.union(bounds));
        all
    }

    /// Visits some superblocks with their bounds in a column.
    #[inline]
    pub fn each_superblock_bounds(
        &self,
        numbers: Numbers<'a>,
        superblocks: Range<usize>,
        mut each: impl FnMut(usize, Bounds),
    ) {
        if let Of::Segment(list) = self.of
            && let Some(bounds) = list.summarized_bounds(numbers.key())
        {
            bounds.prefetch(superblocks.clone());
            return bounds.each(superblocks, each);
        }
        superblocks.for_each(|superblock| each(superblock, self.bounds(numbers, self.blocks_of(superblock))));
    }

    /// Visits some superblocks with a frequency that none in them is higher than.
    pub fn each_superblock_frequency(&self, superblocks: Range<usize>, mut each: impl FnMut(usize, u32)) {
        if let Of::Segment(list) = self.of
            && list.summarized_frequencies(superblocks.clone(), &mut each).is_some()
        {
            return;
        }
        for superblock in superblocks {
            let mut highest = [0; SUPERBLOCK];
            self.max_frequencies(self.blocks_of(superblock), &mut highest);
            each(superblock, highest.into_iter().fold(0, u32::max));
        }
    }

    /// For each of these ascending seqs that is in the list, dead or alive, raises the same place of `out` to its
    /// frequency. Other places are left alone, so one buffer serves for all parts.
    pub fn probe(&self, seqs: &[Seq], out: &mut [u32]) {
        let within = self.within(seqs);
        let seqs = &seqs[within.clone()];
        let out = &mut out[within];
        match self.of {
            Of::Segment(list) => list.probe(seqs, out),
            Of::United(offsets, _) => self.find_among(offsets, seqs, |place| out[place] = out[place].max(1)),
            Of::Memtable { memtable, term, .. } => {
                self.search(memtable, term, seqs, |place, frequency| out[place] = out[place].max(frequency));
            }
        }
    }

    /// Like [`probe`](Self::probe), but only sets `true`.
    pub fn contains(&self, seqs: &[Seq], out: &mut [bool]) {
        let within = self.within(seqs);
        let seqs = &seqs[within.clone()];
        let out = &mut out[within];
        match self.of {
            Of::Segment(list) => list.contains(seqs, out),
            Of::United(offsets, _) => self.find_among(offsets, seqs, |place| out[place] = true),
            Of::Memtable { memtable, term, .. } => {
                self.search(memtable, term, seqs, |place, frequency| out[place] |= frequency > 0);
            }
        }
    }

    /// Tries the seqs from the last to the first.
    pub fn find_last<T>(&self, mut each: impl FnMut(Seq) -> Option<T>) -> Option<T> {
        let mut decoded = [0; BLOCK];
        let mut blocks = (0..self.blocks()).rev();
        blocks.find_map(|block| self.offsets(block, &mut decoded).iter().rev().find_map(|&at| each(self.seq(at))))
    }

    /// Reports the places of the seqs that are in a union.
    fn find_among(&self, offsets: &[u32], seqs: &[Seq], report: impl FnMut(usize)) {
        match self.of {
            Of::United(_, Some(rows)) => {
                self.leapfrog(offsets, seqs, (|seq| rows.row_near(seq), |row| rows.seq(row)), report)
            }
            _ => {
                let base = self.base;
                self.leapfrog(offsets, seqs, (|seq| (seq - base) as u32, |offset| base + Seq::from(offset)), report);
            }
        }
    }

    /// Each side skips to the other's next, so the steps go by the shorter. A seq's offset is the first that is not before it.
    #[inline]
    fn leapfrog(
        &self,
        offsets: &[u32],
        seqs: &[Seq],
        (offset_of, seq_of): (impl Fn(Seq) -> u32, impl Fn(u32) -> Seq),
        mut report: impl FnMut(usize),
    ) {
        let (mut at, mut place) = (0, 0);
        while place < seqs.len() {
            let wanted = offset_of(seqs[place]);
            at = gallop(at, self.len, |at| offsets[at] < wanted);
            let Some(next) = offsets[..self.len].get(at).map(|&offset| seq_of(offset)) else { return };
            place = gallop(place, seqs.len(), |place| seqs[place] < next);
            while seqs.get(place) == Some(&next) {
                report(place);
                place += 1;
            }
        }
    }

    /// Reports the frequencies of seqs in a memtable's list. Those that are absent get 0, if they are reported at all.
    fn search(&self, memtable: &Memtable, term: TermId, seqs: &[Seq], mut report: impl FnMut(usize, u32)) {
        let terms = memtable.terms.of(term);
        let list = &terms.list(term.local())[..self.len];
        let mut start = 0;
        let wanted = |seqs: &[Seq], place: usize| (seqs[place.min(seqs.len() - 1)] - self.base) as u32;
        let load_if_short = |start: usize, end: usize, seqs: usize| {
            if end - start <= WORTH_LOADING * seqs {
                load(&list[start..end]);
            }
        };
        // Finding the last seq of each stride first leaves the others only a short stretch to search.
        for (seqs, first) in seqs.chunks(STRIDE * STRIDE).zip((0..).step_by(STRIDE * STRIDE)) {
            let lasts = std::array::from_fn(|stride| wanted(seqs, (stride + 1) * STRIDE - 1));
            load_if_short(start, list.len(), seqs.len().min(4 * STRIDE));
            let ends = bisect_all(list, start..=list.len() - 1, &lasts);
            load_if_short(start, ends[0], STRIDE);
            for (stride, (seqs, first)) in seqs.chunks(STRIDE).zip((first..).step_by(STRIDE)).enumerate() {
                let end = ends[stride];
                load_if_short(end, ends[(stride + 1).min(STRIDE - 1)], STRIDE);
                let wanted = std::array::from_fn(|place| wanted(seqs, place));
                let places = bisect_all(list, start..=end, &wanted);
                for (place, (at, wanted)) in (first..first + seqs.len()).zip(places.into_iter().zip(wanted)) {
                    report(
                        place,
                        select_unpredictable(offset(list[at]) == wanted, terms.frequency(term.local(), list[at]), 0),
                    );
                }
                start = end;
            }
        }
    }

    pub(super) fn offsets<'b>(&self, block: usize, out: &'b mut Decoded) -> &'b [u32] {
        match self.of {
            Of::Segment(list) => &list.decode(block, out)[..self.places(block).len()],
            Of::United(offsets, _) => {
                let offsets = &offsets[self.places(block)];
                out[..offsets.len()].copy_from_slice(offsets);
                &out[..offsets.len()]
            }
            Of::Memtable { memtable, term, .. } => {
                let terms = memtable.terms.of(term);
                let postings = &terms.list(term.local())[self.places(block)];
                out.iter_mut().zip(postings).for_each(|(out, &posting)| *out = offset(posting));
                &out[..postings.len()]
            }
        }
    }

    /// The places of the seqs that are within the part.
    fn within(&self, seqs: &[Seq]) -> Range<usize> {
        if seqs.first() >= Some(&self.base) && seqs.last() < Some(&self.end) {
            return 0..seqs.len();
        }
        seqs.partition_point(|&seq| seq < self.base)..seqs.partition_point(|&seq| seq < self.end)
    }

    /// The places of a block's postings in the list.
    #[inline]
    pub fn places(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.len.min((block + 1) * BLOCK)
    }

    #[inline]
    pub(super) fn seq(&self, offset: u32) -> Seq {
        match self.of {
            Of::Segment(list) => list.rows.seq_of_posting(offset),
            Of::United(_, Some(rows)) => rows.seq(offset),
            Of::Memtable { .. } | Of::United(_, None) => self.base + Seq::from(offset),
        }
    }

    /// What the offsets count from, unless the segment is so vast that they are rows.
    #[inline]
    pub(super) fn base(&self) -> Option<Seq> {
        match self.of {
            Of::Segment(list) if list.rows.is_vast() => None,
            Of::United(_, Some(_)) => None,
            _ => Some(self.base),
        }
    }
}

#[inline]
fn load(postings: &[u32]) {
    (0..postings.len()).step_by(16).for_each(|place| prefetch(postings, place));
}

/// For each offset, the first place in a stretch of a memtable's list that is not before it, or else the last place.
/// Bisecting for all in step has no branches, and lets their cache misses overlap.
#[inline]
fn bisect_all(list: &[u32], stretch: RangeInclusive<usize>, wanted: &[u32; STRIDE]) -> [usize; STRIDE] {
    let mut places = [*stretch.start(); STRIDE];
    let mut len = stretch.end() + 1 - stretch.start();
    while len > 1 {
        let half = len / 2;
        for (at, &wanted) in places.iter_mut().zip(wanted) {
            *at = select_unpredictable(offset(list[*at + half - 1]) < wanted, *at + half, *at);
        }
        len -= half;
    }
    places
}
