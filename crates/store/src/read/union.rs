//! The postings of many terms as one list.
//!
//! A short prefix has thousands of terms, nearly all with a few postings. To open each as a list, and to look each
//! candidate up in each, takes far longer than to merge them first.

use super::{Part, Postings, Snapshot};
use crate::Letters;
use crate::{BLOCK, Key};
use epochal_model::{Seq, Term};
use epochal_segment::damage::ensure_intact;
use epochal_segment::rank::ones;
use epochal_segment::time_limit::count_values;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use std::hash::{Hash, Hasher};
use std::ops::{Bound, RangeBounds};
use std::sync::{Arc, OnceLock};

/// A longer list is not merged with the others of a [`TermSet`]. A search may skip most of it, and it covers words and columns.
pub const MAX_MERGED_POSTINGS: usize = 8 << 10;
/// So many postings are merged in the time that it takes to come to a term.
const POSTINGS_PER_TERM: usize = 16;
/// Likewise, so many bytes of a word are matched with a pattern.
const BYTES_PER_TERM: usize = 16;
/// Postings are marked in a bitmap, and not sorted, if there is one for so many seqs.
const SEQS_PER_POSTING: usize = 512;
/// Enough for the steps of the searches that are under way to share what the first has merged.
const CACHED_BYTES: u64 = 8 << 20;
const CACHED_UNIONS: usize = 256;

/// Some of a field's terms.
pub struct TermSet<'a> {
    /// Equal only for equal sets.
    pub name: &'a [u8],
    /// That of the field.
    pub prefix: &'a [u8],
    /// None is below this,
    pub start: &'a [u8],
    /// or beyond this.
    pub end: Bound<&'a [u8]>,
    /// They all have these.
    pub letters: Option<Letters>,
    /// Is told a word between those, without the prefix.
    pub has: &'a dyn Fn(&[u8]) -> bool,
}

/// One part's postings of some terms.
#[derive(Default, Hash)]
struct Union {
    /// Those of the short lists, as distances from the part's first seq, or in a vast one as rows. They ascend.
    offsets: Vec<u32>,
    long_lists: Vec<Term>,
}

/// With its checksum.
type Sealed = Arc<(Union, u64)>;

impl Union {
    fn checksum(&self) -> u64 {
        let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
        self.hash(&mut hasher);
        hasher.finish()
    }

    fn sealed(self) -> Sealed {
        let checksum = self.checksum();
        Arc::new((self, checksum))
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.offsets[..])
            + self.long_lists.iter().map(|it| size_of::<Term>() + it.as_bytes().len()).sum::<usize>()
    }

    fn add(&mut self, postings: Postings) {
        let mut decoded = [0; BLOCK];
        (0..postings.blocks()).for_each(|block| self.offsets.extend(postings.offsets(block, &mut decoded)));
    }

    fn put_in_order(&mut self, part: Part) {
        let span = part.vast_rows().map_or(part.seqs().end - part.seqs().start, |rows| rows.len().into()) as usize;
        if span > SEQS_PER_POSTING * self.offsets.len() {
            self.offsets.sort_unstable();
            return self.offsets.dedup();
        }
        let mut words = vec![0_u64; span.div_ceil(64)];
        self.offsets.drain(..).for_each(|offset| words[offset as usize / 64] |= 1 << (offset % 64));
        let offsets = (0..)
            .step_by(64)
            .zip(words)
            .flat_map(|(first, word): (u64, _)| ones(word).map(move |bit| first as u32 + bit));
        self.offsets.extend(offsets);
    }
}

/// The unions that some runs have had lately, by the run's id and the set's name.
#[derive(Default)]
pub struct UnionCache(Mutex<Option<Cache<Name, Sealed, ByBytes>>>);

type Name = (u64, Vec<u8>);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Name, Sealed> for ByBytes {
    fn weight(&self, (_, name): &Name, sealed: &Sealed) -> u64 {
        (name.len() + sealed.0.bytes()) as u64 + CACHED_BYTES / (8 * CACHED_UNIONS as u64)
    }
}

/// The unions that a snapshot has lent out, each leading to the next.
#[derive(Default)]
pub(super) struct Lent(OnceLock<Box<(Sealed, Lent)>>);

impl Lent {
    fn keep(&self, union: Sealed) -> &Union {
        let (mut last, mut union) = (self, Some(union));
        loop {
            let (held, next) =
                &**last.0.get_or_init(|| Box::new((union.take().expect("it is kept once"), Lent::default())));
            if union.is_none() {
                return &held.0;
            }
            last = next;
        }
    }
}

impl Drop for Lent {
    /// One at a time, since they may be too many for the stack.
    fn drop(&mut self) {
        let mut next = self.0.take();
        while let Some(mut link) = next {
            next = link.1.0.take();
        }
    }
}

impl Snapshot {
    /// One list with the postings of several of a part's, each with the frequency 1. `None` if
    /// it would be empty. It takes four bytes a posting, until the snapshot is dropped.
    pub fn unite<'a>(&'a self, part: Part<'a>, lists: impl Iterator<Item = Postings<'a>>) -> Option<Postings<'a>> {
        let mut union = Union::default();
        lists.for_each(|postings| union.add(postings));
        union.put_in_order(part);
        Postings::of_union(part, &self.lent.keep(Arc::new((union, 0))).offsets)
    }

    /// Lists that between them have a part's postings of a set. Those of one term come with it, and the rest are [united](Self::unite).
    /// `None` if that would take longer than to come to `looks` terms, which it counts down.
    pub fn lists_of<'a>(
        &'a self,
        part: Part<'a>,
        set: &TermSet,
        looks: &mut usize,
    ) -> Option<impl Iterator<Item = (Postings<'a>, Option<&'a Term>)> + use<'a>> {
        let cache = &self.table.term_cache.unions.0;
        let key = part.run.map(|run| (run.id(), set.name.to_vec()));
        let cached = key.as_ref().and_then(|key| cache.lock().as_ref()?.get(key).cloned());
        let union = match cached {
            Some(sealed) => {
                ensure_intact(sealed.0.checksum() == sealed.1, "a union of lists");
                sealed
            }
            None => {
                // What is cached must serve every epoch.
                let sealed = self.merge(Part { unborn: Seq::MAX, ..part }, set, looks)?.sealed();
                if let Some(key) = key {
                    let new = || Cache::with_weighter(CACHED_UNIONS, CACHED_BYTES, ByBytes);
                    cache.lock().get_or_insert_with(new).insert(key, sealed.clone());
                }
                sealed
            }
        };
        let Union { offsets, long_lists } = self.lent.keep(union);
        let long =
            long_lists.iter().filter_map(move |term| Some((part.postings(Key::new(term.as_bytes()))?, Some(term))));
        Some(long.chain(Postings::of_union(part, offsets).map(|postings| (postings, None))))
    }

    fn merge(&self, part: Part, set: &TermSet, looks: &mut usize) -> Option<Union> {
        let mut union = Union::default();
        for mut cursor in self.term_cursors(part, set.prefix, set.start, set.letters) {
            while let Some(term) =
                cursor.term().filter(|term| RangeBounds::<[u8]>::contains(&(Bound::Unbounded, set.end), *term))
                && let Some(word) = term.strip_prefix(set.prefix)
            {
                let mut work = 1 + word.len() / BYTES_PER_TERM;
                match (set.has)(word).then(|| cursor.postings(part)).flatten() {
                    None => {}
                    Some(postings) if postings.len() <= MAX_MERGED_POSTINGS => {
                        work += postings.len() / POSTINGS_PER_TERM;
                        union.add(postings);
                    }
                    Some(_) => union.long_lists.push(Term::from_bytes(term)),
                }
                count_values(POSTINGS_PER_TERM * work);
                *looks = looks.checked_sub(work)?;
                cursor.advance();
            }
        }
        union.put_in_order(part);
        union.offsets.shrink_to_fit();
        Some(union)
    }
}
