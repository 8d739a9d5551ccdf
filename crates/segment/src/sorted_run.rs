//! Runs: the lists of one segment, or of several neighbours.
//!
//! A run has a *header*, which says what the codes, bounds and offsets of its lists stand for, and *slabs*, which are
//! [dictionaries](super::dictionary) with the lists of a range of terms each. A flush or a small merge gives a segment a run of its
//! *own*, whose header is the segment's `N.rows` and whose only slab is `N.terms`. Any other has [a header](super::header) in a
//! file apart, and outlasts the rewriting of its segments.
//!
//! A *sweep* writes a run from older ones, a slab at a time. Meanwhile it has only the terms before some term, and they only the rest.

use super::dictionary::{self, Dictionary, Entry, LOOKUP_STEPS};
use super::file::Soundness;
use super::impacts::ImpactCache;
use super::letters::TermsInMemory;
use super::live_postings::LivePostings;
use super::ordinal_maps::OrdinalMaps;
use super::rows::Rows;
use super::weights::SlabWeights;
use super::{Key, List, Segment, file_names};
use crate::codec::bisect;
use bytes::Bytes;
use epochal_model::{LogTime, Seq};
use epochal_platform::Dir;
use std::{io, sync::Arc};

/// Where memory is short, so much of a list is read when it is opened. Of a longer one, a search needs only parts.
const MAX_READ_AHEAD_BYTES: usize = 256 << 10;

/// It never changes. Each step of a sweep makes another, with the same header.
#[derive(Clone)]
pub struct SortedRun {
    pub header: Arc<Header>,
    /// Ascending. There is at least one.
    slabs: Vec<Arc<Slab>>,
    /// The [`head_of`] each one's first term.
    heads: Vec<u128>,
    /// A sweep has taken over the terms before this one.
    from: Box<[u8]>,
    /// Set if it is a sweep, which has yet to come to this term.
    until: Option<Box<[u8]>>,
    /// When it last got a slab, or was opened.
    pub stepped_at: LogTime,
}

/// What all of a run's slabs have in common.
pub struct Header {
    /// That of its segment, if it is that one's own.
    pub id: u64,
    pub is_own: bool,
    /// Unless it is a segment's own, these have layouts and keywords, but no records or ranks.
    pub rows: Arc<Rows>,
    pub live_postings: LivePostings,
    pub ordinal_maps: OrdinalMaps,
    pub terms_in_memory: TermsInMemory,
    pub impacts: ImpactCache,
}

pub struct Slab {
    pub id: u64,
    /// None of its terms is lower, and all of the slab before are.
    pub first: Box<[u8]>,
    /// How many rows its postings were taken from.
    pub versions: u32,
    pub(crate) dictionary: Dictionary,
    weights: SlabWeights,
}

/// What a run says of a term.
#[derive(Clone, Copy, Hash)]
pub struct Located {
    slab: u32,
    pub entry: Entry,
}

impl Header {
    pub fn file_name(id: u64) -> String {
        format!("{id:08}.header")
    }

    pub fn open(dir: &Dir, id: u64) -> io::Result<Header> {
        Ok(Header::new(id, false, Arc::new(Rows::open(dir, &Header::file_name(id), Soundness::Whole)?)))
    }

    fn new(id: u64, is_own: bool, rows: Arc<Rows>) -> Header {
        let (live_postings, ordinal_maps, terms_in_memory, impacts) = Default::default();
        Header { id, is_own, rows, live_postings, ordinal_maps, terms_in_memory, impacts }
    }
}

impl Slab {
    pub fn file_name(id: u64) -> String {
        let [_, terms] = file_names(id);
        terms
    }

    pub fn open(
        dir: &Dir,
        id: u64,
        header: &Header,
        (first, versions): (&[u8], u32),
        soundness: Soundness,
    ) -> io::Result<Slab> {
        let dictionary = Dictionary::open(dir, &Slab::file_name(id), soundness)?;
        // A salvage merges nothing, and must not fail for damage that it can do without reading.
        let is_weighed = soundness != Soundness::InPart;
        let weights = if is_weighed { SlabWeights::sample(header, &dictionary) } else { SlabWeights::default() };
        Ok(Slab { id, first: first.into(), versions, dictionary, weights })
    }

    pub fn checksum(&self) -> u64 {
        self.dictionary.checksum
    }

    pub fn bytes(&self) -> u64 {
        self.dictionary.file.stored().len() as u64
    }

    /// See [`Dictionary::debt_bytes`].
    pub fn debt_bytes(&self) -> u64 {
        self.dictionary.debt_bytes()
    }
}

impl SortedRun {
    /// One that is whole, or else a sweep that has come as far as a term.
    pub fn new(header: Arc<Header>, slabs: Vec<Arc<Slab>>, until: Option<Box<[u8]>>, time: LogTime) -> SortedRun {
        let heads = slabs.iter().map(|slab| head_of(&slab.first)).collect();
        SortedRun { header, slabs, heads, from: Box::default(), until, stepped_at: time }
    }

    pub fn open_own(dir: &Dir, segment: &Segment, soundness: Soundness) -> io::Result<SortedRun> {
        let header = Header::new(segment.id, true, segment.rows.clone());
        let slab = Slab::open(dir, segment.id, &header, (&[], segment.rows.len()), soundness)?;
        Ok(SortedRun::new(header.into(), vec![slab.into()], None, LogTime::default()))
    }

    /// For a salvage that has lost a segment's lists. Its rows can be listed, but every lookup of a term meets damage.
    pub fn lost(segment: &Segment) -> SortedRun {
        let (id, dictionary) = (segment.id, Dictionary::lost(&Slab::file_name(segment.id)));
        let slab = Slab { id, first: Box::default(), versions: 0, dictionary, weights: SlabWeights::default() };
        SortedRun::new(Header::new(id, true, segment.rows.clone()).into(), vec![slab.into()], None, LogTime::default())
    }

    /// What is left of it once a sweep has come as far as a term.
    pub fn swept_until(&self, term: &[u8]) -> SortedRun {
        let first = self.place_of(term);
        let (slabs, heads) = (self.slabs[first..].to_vec(), self.heads[first..].to_vec());
        SortedRun { slabs, heads, from: term.into(), ..self.clone() }
    }

    pub fn id(&self) -> u64 {
        self.header.id
    }

    pub fn slabs(&self) -> &[Arc<Slab>] {
        &self.slabs
    }

    /// The first term that it may have.
    pub fn from(&self) -> &[u8] {
        &self.from
    }

    /// If it is a sweep, the first term that it has yet to come to.
    pub fn until(&self) -> Option<&[u8]> {
        self.until.as_deref()
    }

    /// Whether it has the lists of all terms.
    pub fn is_whole(&self) -> bool {
        self.from.is_empty() && self.until.is_none()
    }

    /// Whether it has a term's list and count, if that has any.
    #[inline]
    pub fn answers_for(&self, term: &[u8]) -> bool {
        (self.from.is_empty() || *self.from <= *term) && self.until().is_none_or(|until| term < until)
    }

    /// The names and contents of its files, but for a segment's rows.
    pub fn files(&self) -> impl Iterator<Item = (String, Bytes)> {
        let Header { id, is_own, rows, .. } = &*self.header;
        let header = (!is_own).then(|| (Header::file_name(*id), rows.file.stored().clone()));
        self.slabs.iter().map(|slab| (Slab::file_name(slab.id), slab.dictionary.file.stored().clone())).chain(header)
    }

    /// What those take.
    pub fn bytes(&self) -> u64 {
        self.header_bytes() + self.slabs.iter().map(|slab| slab.bytes()).sum::<u64>()
    }

    fn header_bytes(&self) -> u64 {
        if self.header.is_own { 0 } else { self.header.rows.file.stored().len() as u64 }
    }

    pub fn debt_bytes(&self) -> u64 {
        self.slabs.iter().map(|slab| slab.debt_bytes()).sum()
    }

    /// Takes note of which rows are alive at the newest checkpoint.
    pub fn weigh(&self, is_alive: impl Fn(Seq) -> bool) {
        self.slabs.iter().for_each(|slab| slab.weights.update(&is_alive));
    }

    /// About how many of its bytes, other than debts, were then of dead rows, given how many rows are alive.
    pub fn dead_bytes(&self, living: u32) -> f64 {
        let dead_of = |versions: u32| f64::from(versions.saturating_sub(living)) / f64::from(versions.max(1));
        let of_slab = |slab: &Arc<Slab>| {
            slab.bytes().saturating_sub(slab.debt_bytes()) as f64 * slab.weights.dead_share(dead_of(slab.versions))
        };
        self.header_bytes() as f64 * dead_of(self.header.rows.len()) + self.slabs.iter().map(of_slab).sum::<f64>()
    }

    /// Those bytes of its first slab that a sweep has passed, and nobody will read but for a pin.
    pub fn passed_bytes(&self) -> &[u8] {
        let Dictionary { file, .. } = &self.slabs[0].dictionary;
        let cursor = self.terms_from(&[]).filter(|cursor| cursor.slab == 0);
        &file.stored()[..cursor.map_or(0, |cursor| cursor.entry().start)]
    }

    /// Starts the first cache miss of a lookup, which is the only one if the term is absent.
    pub fn prefetch(&self, key: Key<'_>) {
        self.dictionary_of(key).inspect(|dictionary| dictionary.prefetch(key, 0));
    }

    /// Drops the keys that are certainly not here, and brings what the others' lookups will read into the cache.
    pub fn sift<T>(&self, keys: &mut Vec<(T, Key<'_>)>) {
        let load = |keys: &[(T, Key<'_>)], step| {
            keys.iter().for_each(|&(_, key)| _ = self.dictionary_of(key).inspect(|it| it.prefetch(key, step)));
        };
        load(keys, 0);
        keys.retain(|&(_, key)| self.dictionary_of(key).is_some_and(|dictionary| dictionary.may_have(key)));
        (1..LOOKUP_STEPS).for_each(|step| load(keys, step));
    }

    /// Looks a term up in each of these, with their cache misses overlapping.
    pub fn locate_in<'a>(
        runs: impl Iterator<Item = &'a SortedRun>,
        key: Key<'_>,
    ) -> impl Iterator<Item = Option<Located>> {
        let slab_of = |run: &'a SortedRun| run.slab_of(key.bytes).map(|slab| (slab, &run.slabs[slab].dictionary));
        let slabs = smallvec::SmallVec::<[_; 24]>::from_iter(runs.map(slab_of));
        for step in 0..LOOKUP_STEPS {
            slabs.iter().flatten().for_each(|(_, dictionary)| dictionary.prefetch(key, step));
        }
        slabs
            .into_iter()
            .map(move |it| it.and_then(|(slab, it)| Some(Located { slab: slab as u32, entry: it.find(key)? })))
    }

    #[inline]
    pub fn list_at(&self, Located { slab, entry }: Located) -> Option<List<'_>> {
        let file = &self.slabs[slab as usize].dictionary.file;
        file.will_need(entry.start..entry.end.min(entry.start + MAX_READ_AHEAD_BYTES));
        List::new(&self.header.rows, file, entry)
    }

    pub fn list(&self, key: Key<'_>) -> Option<List<'_>> {
        let slab = self.slab_of(key.bytes)?;
        self.list_at(Located { slab: slab as u32, entry: self.slabs[slab].dictionary.find(key)? })
    }

    /// A cursor on the first term that is not below this one, if there is any.
    pub fn terms_from(&self, start: &[u8]) -> Option<RunCursor<'_>> {
        let start = start.max(&self.from);
        let slab = self.slab_of(start)?;
        let mut cursor = RunCursor { run: self, slab, inner: self.slabs[slab].dictionary.cursor() };
        (cursor.advance() && cursor.seek(start)).then_some(cursor)
    }

    /// For tests of damage.
    pub fn flip_head(&self) {
        self.slabs[0].dictionary.flip_head();
    }

    #[inline]
    fn dictionary_of(&self, key: Key<'_>) -> Option<&Dictionary> {
        self.slab_of(key.bytes).map(|slab| &self.slabs[slab].dictionary)
    }

    #[inline]
    fn slab_of(&self, term: &[u8]) -> Option<usize> {
        self.answers_for(term).then(|| self.place_of(term))
    }

    /// That of the last slab that does not begin after a term.
    #[inline]
    fn place_of(&self, term: &[u8]) -> usize {
        if self.heads.len() == 1 {
            return 0;
        }
        let (heads, head) = (&self.heads, head_of(term));
        bisect(1, heads.len(), |at| heads[at] < head || heads[at] == head && *self.slabs[at].first <= *term) - 1
    }
}

/// A term's first bytes. Terms whose heads differ sort as those do.
fn head_of(term: &[u8]) -> u128 {
    let mut head = [0; size_of::<u128>()];
    head.iter_mut().zip(term).for_each(|(byte, &own)| *byte = own);
    u128::from_be_bytes(head)
}

/// Walks through a run's terms in order. It is always at one.
pub struct RunCursor<'a> {
    run: &'a SortedRun,
    pub(crate) slab: usize,
    inner: dictionary::Cursor<'a>,
}

impl<'a> RunCursor<'a> {
    #[inline]
    pub fn term(&self) -> &[u8] {
        &self.inner.term
    }

    #[inline]
    pub(crate) fn entry(&self) -> Entry {
        self.inner.entry
    }

    /// That of the term.
    #[inline]
    pub fn list(&self) -> Option<List<'a>> {
        self.run.list_at(Located { slab: self.slab as u32, entry: self.inner.entry })
    }

    /// Goes on to the next term. Tells whether there is one.
    #[inline]
    pub fn advance(&mut self) -> bool {
        self.inner.advance() || self.enter(self.slab + 1)
    }

    /// Goes on to the first term that is not below the target. Tells whether there is one.
    pub fn seek(&mut self, target: &[u8]) -> bool {
        let is_later = self.run.slabs.get(self.slab + 1).is_some_and(|next| *next.first <= *target);
        (!is_later || self.enter(self.run.place_of(target))) && (self.inner.seek(target) || self.enter(self.slab + 1))
    }

    /// Goes to the first term from a slab on.
    #[cold]
    fn enter(&mut self, first: usize) -> bool {
        (first..self.run.slabs.len()).any(|slab| {
            (self.slab, self.inner) = (slab, self.run.slabs[slab].dictionary.cursor());
            self.inner.advance()
        })
    }
}
