//! A slab's terms, in order for merges and ranges, and hashed for lookups.
//!
//! ```text
//! body  = (list* zero* page)* (start and end of a page)* slot*
//! page  = (bytes since its first list) count entry*            16 entries, but for the last page
//! entry = front-coded-bytes shape list-size? (feature-bytes | zero attachment-bytes)?    see `codec`
//! list-size = bytes of its list, above a bit for each optional part that it has
//! ```
//!
//! A slot is a `u32`: zero, or some bits of a term's hash above the number of its page plus one. Probing is linear.
//! So a term that is absent usually costs one cache miss, and the table five bytes for each that is present.
//!
//! The hash has no secret, so clients can choose terms that fill one long run of slots. Writing takes no longer for
//! that, and a lookup that does not soon end gives up on the slots and bisects the pages.

use super::file::{self, Array, Format, Opened, Output, Soundness};
use super::lines::{CONTENT_BYTES, Lines, Seed};
use super::payload::Contents;
use super::weights::{Sampler, scatter};
use super::{BLOCK, List, rows::Rows};
use crate::codec::{Reader, Shape, bisect, common_prefix, put_short_term, put_term, put_varint};
use crate::damage::{ensure_intact, evened, is_even};
use crate::interner::{Key, hash_of};
use epochal_model::{Head, Seq};
use epochal_platform::Dir;
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{cmp::Ordering, io, ops::Range};

/// A lookup reads a slot, then the position of a page, then the page.
pub const LOOKUP_STEPS: usize = 3;
const PAGE_ENTRIES: usize = 16;
const USUAL_PAGE_HEADER_BYTES: usize = 3;
const SLOT_BYTES_PER_TERM: usize = 5;
/// By chance, fewer than one lookup in a thousand takes so many.
const MAX_PROBES: usize = 256;
/// Reading a page counts as so many probes.
const PROBES_FOR_A_PAGE: usize = 64;

#[derive(Serialize, Deserialize)]
struct Footer {
    /// Two positions for each.
    pages: Array,
    slots: Array,
    debt_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct ListParts {
    /// How many bits of an entry say which optional parts its list has. A later build may know of more.
    flags: u32,
}

/// The flags of format 3, and those of format 4.
const OLD_FLAGS: u32 = 2;
const FLAGS: u32 = Contents::BITS + 1;
/// With no bytes of features, it stands for attachments. No list has both, and none had those before cluster version 10.
const HAS_FEATURES: u64 = 1 << Contents::BITS;

pub struct Dictionary {
    pub file: Lines,
    pub checksum: u64,
    footer: Footer,
    flags: u32,
    /// The [`head_of`] each page's first term, or zero until a seek has read it. Pages lie far apart in the file.
    heads: OnceLock<Box<[AtomicU64]>>,
}

/// What a dictionary says of a term.
#[derive(Clone, Copy, Hash)]
pub struct Entry {
    pub shape: Shape,
    /// Where its list is in the file.
    pub start: usize,
    pub end: usize,
    pub payload: Contents,
    /// So many of the last bytes are its features.
    pub feature_bytes: usize,
}

/// Where a hash is looked for first.
fn home(hash: u64, slots: usize) -> usize {
    ((u128::from(hash) * slots as u128) >> 64) as usize
}

/// The slot at which the terms of each home begin, if they follow each other in the order of their homes. A slot beyond
/// the last stands for one at the start.
fn first_slots(hashes: &[u64], slots: usize) -> Vec<u32> {
    let mut firsts = vec![0; slots];
    hashes.iter().for_each(|&hash| firsts[home(hash, slots)] += 1);
    let end = (0..).zip(&firsts).fold(0, |free: u32, (home, count)| free.max(home) + count);
    // Some slot stays empty, so making way for what wraps around does not push any more over the end.
    let mut free = end.saturating_sub(slots as u32);
    for (home, first) in (0..).zip(&mut firsts) {
        free = free.max(home);
        free += std::mem::replace(first, free);
    }
    firsts
}

/// A term's first bytes, as a number that ends in a bit of parity. Terms whose heads differ sort as those do.
fn head_of(term: &[u8]) -> u64 {
    evened(u64::from_be_bytes(std::array::from_fn(|at| term.get(at).copied().unwrap_or(0))) & !1, 0)
}

/// The bits of a slot that number a page.
fn page_mask(pages: usize) -> u32 {
    (pages + 1).next_power_of_two() as u32 - 1
}

impl Dictionary {
    pub fn open(dir: &Dir, name: &str, soundness: Soundness) -> io::Result<Dictionary> {
        let Opened { file, footer, supplement, checksum, .. } = file::open(dir, name, soundness)?;
        let flags = supplement.map_or(OLD_FLAGS, |ListParts { flags }| flags);
        if flags > FLAGS {
            let cause = format!("the lists in {name} have parts that this build does not know");
            return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
        }
        Ok(Dictionary { file, checksum, footer, flags, heads: OnceLock::new() })
    }

    /// Takes the place of one that cannot be opened. Every lookup meets damage.
    pub fn lost(name: &str) -> Dictionary {
        let mut bad_line = Seed::of(name).seal(0, &[0; CONTENT_BYTES]);
        bad_line[0] ^= 1;
        let footer = Footer { pages: Array::default(), slots: Array { start: 0, len: 1, width: 4 }, debt_bytes: 0 };
        Dictionary {
            file: Lines::new(name, bad_line.to_vec().into()),
            checksum: 0,
            footer,
            flags: FLAGS,
            heads: OnceLock::new(),
        }
    }

    /// The bytes spent on terms that have no postings here and a negative net. Each cancels an older segment's entry.
    pub fn debt_bytes(&self) -> u64 {
        self.footer.debt_bytes
    }

    pub fn find(&self, key: Key<'_>) -> Option<Entry> {
        self.likely_pages(key).find_map(|page| {
            let page = page.or_else(|| self.page_by_order(key.bytes))?;
            self.read_page(page, |page, bytes| page.find(bytes, key.bytes))?
        })
    }

    /// Whether a term may be here, as far as the first of the [`LOOKUP_STEPS`] tells.
    #[inline]
    pub fn may_have(&self, key: Key<'_>) -> bool {
        self.likely_pages(key).next().is_some()
    }

    /// Starts one of the [`LOOKUP_STEPS`] cache misses of `find`, each of which needs the one before.
    #[inline]
    pub fn prefetch(&self, key: Key<'_>, step: usize) {
        let Footer { pages, slots, .. } = self.footer;
        let page = || self.likely_pages(key).next().flatten().map(|page| pages.position(2 * page));
        let (position, lines) = match step {
            0 => (Some(slots.position(home(key.hash, slots.len))), 2),
            1 => (page(), 1),
            _ => (page().map(|page| self.file.guess(page, pages.width) as usize), 4),
        };
        if let Some(position) = position {
            self.file.prefetch(position, lines);
        }
    }

    /// The pages that have a term whose hash looks like this one's. A last `None` says that it may be in any other too.
    #[inline]
    fn likely_pages(&self, key: Key<'_>) -> impl Iterator<Item = Option<usize>> {
        let slots = self.footer.slots;
        let mask = page_mask(self.pages());
        let home = home(key.hash, slots.len);
        let mut window = self.file.window();
        let probed = (home..slots.len).chain(0..home).map(move |at| window.number(slots.start + 4 * at, 4) as u32);
        let mut run = probed.take_while(|&slot| slot != 0);
        let mut probes = 0;
        let mut has_given_up = false;
        std::iter::from_fn(move || {
            while probes < MAX_PROBES {
                let slot = run.next()?;
                probes += 1;
                if (slot ^ key.hash as u32) & !mask == 0 {
                    probes += PROBES_FOR_A_PAGE;
                    return Some(Some((slot & mask) as usize - 1));
                }
            }
            (!std::mem::replace(&mut has_given_up, true)).then_some(None)
        })
    }

    /// The only page that can have a term. Unlike a seek, this keeps nothing in memory.
    #[cold]
    fn page_by_order(&self, term: &[u8]) -> Option<usize> {
        let begins_by = |mut page: Page, bytes: &[u8]| page.next(bytes).is_some_and(|(_, first, _)| first <= term);
        bisect(0, self.pages(), |number| self.read_page(number, begins_by) == Some(true)).checked_sub(1)
    }

    pub fn cursor(&self) -> Cursor<'_> {
        let entry = Entry {
            shape: Shape::List { len: 0, net: 0 },
            start: 0,
            end: 0,
            payload: Contents::default(),
            feature_bytes: 0,
        };
        Cursor { dictionary: self, page: Page::default(), bytes: Vec::new(), next_page: 0, term: Vec::new(), entry }
    }

    /// The first page from one on that begins after a term, or else the number of pages.
    fn first_page_after(&self, from: usize, term: &[u8]) -> usize {
        let pages = self.pages();
        let heads = self.heads.get_or_init(|| (0..pages).map(|_| AtomicU64::new(0)).collect());
        let wanted = head_of(term);
        let begins_by = |number: usize| {
            let head = heads[number].load(Relaxed);
            ensure_intact(is_even(head), "the head of a dictionary's page");
            if head != 0 && head != wanted {
                return head < wanted;
            }
            let compare = |mut page: Page, bytes: &[u8]| {
                let (_, first, _) = page.next(bytes)?;
                heads[number].store(head_of(first), Relaxed);
                Some(first <= term)
            };
            self.read_page(number, compare).flatten() == Some(true)
        };
        // Most seeks are short, so this gallops.
        let mut low = from.min(pages);
        let mut step = 1;
        while low + step <= pages && begins_by(low + step - 1) {
            low += step;
            step *= 2;
        }
        bisect(low, pages.min(low + step - 1), begins_by)
    }

    /// The seqs that the [sampled](super::weights) bytes belong to. A term's bytes are those of all its postings alike.
    pub fn sample_owners(&self, rows: &Rows, sampler: Sampler) -> Vec<Seq> {
        let owner = |position| {
            let list = List::new(rows, &self.file, self.entry_around(position)?)?;
            let place = scatter(position, list.len);
            Some(rows.seq_of_posting(list.decode(place / BLOCK, &mut [0; BLOCK])[place % BLOCK]))
        };
        sampler.places(self.file.len(), self.footer.pages.start).filter_map(owner).collect()
    }

    /// The entry that has a byte of the file, in its list or in itself.
    fn entry_around(&self, position: usize) -> Option<Entry> {
        let number = bisect(0, self.pages().checked_sub(1)?, |page| self.page_range(page).end <= position);
        let Range { start, end } = self.page_range(number);
        self.read_page(number, |mut page, bytes| {
            loop {
                let (.., entry) = page.next(bytes)?;
                if position < if position < start { entry.end } else { end - bytes.len() + page.at } {
                    return Some(entry);
                }
            }
        })?
    }

    /// For tests of damage.
    pub fn flip_head(&self) {
        self.heads.get().unwrap()[1].fetch_xor(1 << 62, Relaxed);
    }

    fn pages(&self) -> usize {
        self.footer.pages.len / 2
    }

    fn page_range(&self, page: usize) -> Range<usize> {
        let mut window = self.file.window();
        let mut position = |index| self.footer.pages.get_near(&mut window, index) as usize;
        position(2 * page)..position(2 * page + 1)
    }

    /// Shows a page's entries, unless there is no such page.
    #[inline]
    fn read_page<T>(&self, page: usize, look: impl FnOnce(Page, &[u8]) -> T) -> Option<T> {
        let range = (page < self.pages()).then(|| self.page_range(page))?;
        self.file.read(range.clone(), |bytes| {
            let mut reader = Reader(bytes);
            let next_list = range.start - reader.varint()? as usize;
            Some(look(Page { left: reader.byte()?, at: 0, next_list, flags: self.flags }, reader.0))
        })
    }
}

/// How far the entries of a page have been read.
#[derive(Default)]
struct Page {
    left: u8,
    /// Among the entries' bytes.
    at: usize,
    /// In the file.
    next_list: usize,
    flags: u32,
}

impl Page {
    /// The next entry, after how much its term shares with the previous one and the rest of the term.
    #[inline(always)]
    fn next<'a>(&mut self, bytes: &'a [u8]) -> Option<(usize, &'a [u8], Entry)> {
        self.left = self.left.checked_sub(1)?;
        let mut reader = Reader(&bytes[self.at..]);
        let (shared, rest) = reader.term()?;
        let shape = reader.shape()?;
        let start = self.next_list;
        let list = if let Shape::List { len: 1.., .. } = shape { reader.varint()? } else { 0 };
        self.next_list += (list >> self.flags) as usize;
        let flags = list & ((1 << self.flags) - 1);
        let feature_bytes = if flags & HAS_FEATURES != 0 { reader.varint()? as usize } else { 0 };
        let mut payload = Contents::from_bits(flags);
        if flags & HAS_FEATURES != 0 && feature_bytes == 0 {
            payload.attachment_bytes = reader.varint()? as u16;
        }
        self.at = bytes.len() - reader.0.len();
        Some((shared, rest, Entry { shape, start, end: self.next_list, payload, feature_bytes }))
    }

    /// Finds a term without rebuilding those before it.
    #[inline]
    fn find(mut self, bytes: &[u8], term: &[u8]) -> Option<Entry> {
        // How much of the term the previous entry had.
        let mut matched = 0;
        loop {
            let (shared, rest, entry) = self.next(bytes)?;
            match shared.cmp(&matched) {
                Ordering::Less => return None,
                Ordering::Greater => {}
                Ordering::Equal => {
                    let more = common_prefix(rest, &term[matched..]);
                    matched += more;
                    if more == rest.len() && matched == term.len() {
                        return Some(entry);
                    }
                }
            }
        }
    }
}

/// Walks through the terms in order. It starts before its first.
pub struct Cursor<'a> {
    pub term: Vec<u8>,
    pub entry: Entry,
    dictionary: &'a Dictionary,
    page: Page,
    bytes: Vec<u8>,
    next_page: usize,
}

impl Cursor<'_> {
    pub fn advance(&mut self) -> bool {
        if self.page.left == 0 {
            self.dictionary.read_page(self.next_page, |page, bytes| {
                self.page = page;
                bytes.clone_into(&mut self.bytes);
            });
            self.next_page += 1;
        }
        let Some((shared, rest, entry)) = self.page.next(&self.bytes) else { return false };
        self.term.truncate(shared);
        self.term.extend_from_slice(rest);
        self.entry = entry;
        true
    }

    /// From some term, goes on to the first that is not below the target. Tells whether there is one.
    pub fn seek(&mut self, target: &[u8]) -> bool {
        let after = self.dictionary.first_page_after(self.next_page, target);
        if after > self.next_page {
            self.next_page = after - 1;
            self.page.left = 0;
        }
        // Terms are short, so a call to compare them would take longer than this.
        while self.term.iter().lt(target) {
            if !self.advance() {
                return false;
            }
        }
        true
    }
}

pub struct DictionaryWriter<'a> {
    /// The next term's list is to be appended to this.
    pub out: Output<'a>,
    /// Where that list starts.
    list_start: usize,
    hashes: Vec<u64>,
    pages: Vec<[u64; 2]>,
    debt_bytes: u64,
    // The page that is being filled.
    entries: Vec<u8>,
    previous: Head,
    /// That term, unless it is whole in its head.
    previous_long: Vec<u8>,
    lists_start: usize,
}

impl<'a> DictionaryWriter<'a> {
    pub fn new(out: Output<'a>) -> DictionaryWriter<'a> {
        let start = out.position();
        DictionaryWriter {
            lists_start: start,
            list_start: start,
            out,
            hashes: Default::default(),
            pages: Default::default(),
            debt_bytes: Default::default(),
            entries: Default::default(),
            previous: Default::default(),
            previous_long: Default::default(),
        }
    }

    /// Adds the next term, whose list has been appended. A term with no postings and no net is left out.
    ///
    /// The term need be given only if it is not whole in its head.
    #[inline]
    pub fn add(
        &mut self,
        head: Head,
        term: &[u8],
        shape: Shape,
        payload: Contents,
        feature_bytes: usize,
    ) -> io::Result<()> {
        let list_bytes = (self.out.position() - self.list_start) as u64;
        if shape == (Shape::List { len: 0, net: 0 }) {
            return Ok(());
        }
        let entry_start = self.entries.len();
        if head.is_whole() && self.previous.is_whole() {
            put_short_term(&mut self.entries, self.previous, head);
        } else {
            let [short, previous] = [head, self.previous].map(Head::to_bytes);
            let previous =
                if self.previous.is_whole() { &previous[..self.previous.len()] } else { &self.previous_long };
            put_term(&mut self.entries, previous, if head.is_whole() { &short[..head.len()] } else { term });
            term.clone_into(&mut self.previous_long);
        }
        shape.put(&mut self.entries);
        match shape {
            Shape::List { len: 1.., .. } => {
                let has_attachments = payload.attachment_bytes > 0;
                let flags = payload.to_bits() | if feature_bytes > 0 || has_attachments { HAS_FEATURES } else { 0 };
                let shift = if self.out.format >= Format::V4 { FLAGS } else { OLD_FLAGS };
                assert!(flags >> shift == 0, "the format has room for the list's parts");
                put_varint(&mut self.entries, list_bytes << shift | flags);
                if feature_bytes > 0 {
                    put_varint(&mut self.entries, feature_bytes as u64);
                } else if has_attachments {
                    self.entries.push(0);
                    put_varint(&mut self.entries, payload.attachment_bytes.into());
                }
            }
            Shape::List { net: ..0, .. } => {
                self.debt_bytes += (self.entries.len() - entry_start + SLOT_BYTES_PER_TERM) as u64
            }
            _ => {}
        }
        self.previous = head;
        self.hashes.push(if head.is_whole() { hash_of(head) } else { Key::new(term).hash });
        if self.hashes.len().is_multiple_of(PAGE_ENTRIES) {
            self.end_page();
        }
        self.list_start = self.out.position();
        self.out.drain()
    }

    pub fn finish(mut self) -> io::Result<()> {
        if !self.entries.is_empty() {
            self.end_page();
        }
        let mask = page_mask(self.pages.len());
        let mut slots = vec![0; self.hashes.len() * SLOT_BYTES_PER_TERM / size_of::<u32>() + 1];
        let mut next_slots = first_slots(&self.hashes, slots.len());
        for (place, &hash) in self.hashes.iter().enumerate() {
            let next = &mut next_slots[home(hash, slots.len())];
            let at = std::mem::replace(next, *next + 1) as usize;
            let at = at.checked_sub(slots.len()).unwrap_or(at);
            slots[at] = hash as u32 & !mask | (place / PAGE_ENTRIES + 1) as u32;
        }
        let pages = self.out.array(self.out.position() as u64, self.pages.into_iter().flatten())?;
        let slots = self.out.array(u32::MAX.into(), slots.into_iter().map(u64::from))?;
        self.out.finish(&Footer { pages, slots, debt_bytes: self.debt_bytes }, &ListParts { flags: FLAGS })
    }

    fn end_page(&mut self) {
        self.out.align(USUAL_PAGE_HEADER_BYTES + self.entries.len());
        let start = self.out.position();
        put_varint(&mut self.out.buffer, (start - self.lists_start) as u64);
        self.out.buffer.push((self.hashes.len() - self.pages.len() * PAGE_ENTRIES) as u8);
        self.out.buffer.append(&mut self.entries);
        self.pages.push([start as u64, self.out.position() as u64]);
        self.previous = Head::default();
        self.lists_start = self.out.position();
    }
}
