//! The terms of one stripe of a memtable, in a hash table whose slots hold all that is known of them.
//!
//! Most of an epoch's terms are rare, and not in any cache. With a table of ids, each would take a cache miss for its id,
//! another for its entry and a third for its parity. Here it takes one.

use epochal_model::Head;
use epochal_segment::codec::{prefetch, u64_at};
use epochal_segment::damage::{ensure_intact, parity_of_text};
use epochal_segment::interner::{Key, Text, is_whole};

/// The table is never fuller than this. It starts well below, so that it can follow a memtable that outgrows the last.
const MAX_LOAD: f64 = 0.8;
const USUAL_LOAD: f64 = 0.6;
const MIN_SLOTS: usize = 16;
/// Of a term's id, and of its slot's place.
pub const ID_BITS: u32 = 27;
const LIST_PARITY: u32 = 1 << 30;
const PARITY: u32 = 1 << 31;

#[derive(Default)]
pub struct Dictionary {
    /// Open addressing, with linear probing.
    slots: Vec<Term>,
    /// By id, which never changes.
    places: Vec<u32>,
    /// The terms that are too long for their slots, each followed by its parity.
    overflow: Vec<u8>,
}

/// One slot, in half a cache line. It has an even number of ones, so a flipped bit shows.
#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
pub struct Term {
    /// A long one has its place and length in the overflow, and then three bytes of its hash.
    text: Text,
    /// The id plus one, or 0 in an empty slot, below [`LIST_PARITY`] and [`PARITY`].
    tag: u32,
    pub state: State,
}

/// What epochs change of a term.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct State {
    /// The length of the list, above the bits of its highest frequency.
    pub summary: u32,
    /// Where the list starts in the arena. A list of one posting is kept here instead.
    pub list: u32,
    pub net: i32,
    /// The number of the newest undo, counting from 1.
    pub undo: u32,
}

impl State {
    #[inline(always)]
    fn folded(self) -> u32 {
        self.summary ^ self.list ^ self.net as u32 ^ self.undo
    }
}

impl Term {
    #[inline]
    pub fn id(&self) -> u32 {
        (self.tag % LIST_PARITY).wrapping_sub(1)
    }

    /// Whether its postings together have an odd number of ones.
    #[inline]
    pub fn list_parity(&self) -> bool {
        self.tag & LIST_PARITY != 0
    }

    /// Changes it, and takes note of a posting that has been appended, or else 0. The parity goes by the difference, so that
    /// earlier damage is not given a good one.
    #[inline(always)]
    pub fn set(&mut self, state: State, posting: u32) {
        let is_odd = (self.state.folded() ^ state.folded()).count_ones() % 2;
        self.tag ^= (is_odd * PARITY) ^ (posting.count_ones() % 2 * (PARITY | LIST_PARITY));
        self.state = state;
    }

    #[inline(always)]
    fn is_odd(&self) -> bool {
        let rest = u32::from_le_bytes(*self.text.last_chunk().expect("it is longer")) ^ self.tag ^ self.state.folded();
        (u64_at(&self.text, 0) ^ u64::from(rest)).count_ones() % 2 == 1
    }

    #[inline(always)]
    fn verified(&self) -> &Term {
        ensure_intact(!self.is_odd(), "a term of a memtable");
        self
    }
}

impl Dictionary {
    /// An empty one with room for as many terms as this has. Growing would copy it.
    pub fn successor(&self) -> Dictionary {
        Dictionary::with_slots((self.len() as f64 / USUAL_LOAD) as usize)
    }

    /// A copy that can take so many more terms, unless this can.
    pub fn enlarged(&self, more: usize) -> Option<Dictionary> {
        (self.len() + more > room_in(self.slots.len())).then(|| {
            let mut larger = Dictionary::with_slots(((2 * self.len() + more) as f64 / MAX_LOAD) as usize + MIN_SLOTS);
            larger.places.resize(self.len(), 0);
            larger.overflow.clone_from(&self.overflow);
            // Slots are in the order of their hashes, so this reads and writes them in sequence.
            for (_, term) in self.terms() {
                let mut place = larger.home(Key::new(self.text_of(term)).secret_hash);
                while larger.slots[place].tag != 0 {
                    place = larger.after(place);
                }
                larger.slots[place] = *term;
                larger.places[term.id() as usize] = place as u32;
            }
            larger
        })
    }

    fn with_slots(slots: usize) -> Dictionary {
        assert!(slots < 1 << ID_BITS, "a memtable is frozen long before it has so many terms");
        Dictionary { slots: vec![Term::default(); slots], places: Vec::with_capacity(slots), overflow: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    /// The memory in use, with an average share of the empty slots for each term.
    pub fn bytes(&self) -> usize {
        self.len() * ((size_of::<Term>() as f64 / USUAL_LOAD) as usize + size_of::<u32>()) + self.overflow.len()
    }

    /// Each term with its place, in no order that means anything.
    pub fn terms(&self) -> impl Iterator<Item = (u32, &Term)> {
        (0..).zip(self.slots.iter().map(Term::verified)).filter(|(_, term)| term.tag != 0)
    }

    #[inline]
    pub fn term(&self, id: u32) -> &Term {
        let term = self.slots.get(self.places[id as usize] as usize).filter(|term| term.id() == id);
        ensure_intact(term.is_some(), "the place of a memtable's term");
        term.expect("it is intact").verified()
    }

    /// A place holds until the table is enlarged.
    #[inline]
    pub fn at(&self, place: u32) -> &Term {
        self.slots[place as usize].verified()
    }

    /// For a term that has just been found, and so verified.
    #[inline]
    pub fn at_mut(&mut self, place: u32) -> &mut Term {
        &mut self.slots[place as usize]
    }

    #[inline]
    pub fn text(&self, id: u32) -> &[u8] {
        self.text_of(self.term(id))
    }

    #[inline]
    pub fn text_of<'a>(&'a self, Term { text, .. }: &'a Term) -> &'a [u8] {
        text[..Head::BYTES].get(..usize::from(text[Head::BYTES])).unwrap_or_else(|| {
            let span = u64_at(text, 0);
            let (text, parity) = self.overflow[(span >> 32) as usize..].split_at(span as u32 as usize);
            ensure_intact(parity_of_text(text) == parity[0], "a term of a memtable");
            text
        })
    }

    #[inline]
    pub fn head_of(&self, term: &Term) -> Head {
        if !is_whole(&term.text) {
            return Head::of(self.text_of(term));
        }
        let mut bytes = [0; size_of::<u128>()];
        bytes[..size_of::<Text>()].copy_from_slice(&term.text);
        Head::split(u128::from_be_bytes(bytes)).0
    }

    /// A term's id.
    #[inline]
    pub fn find(&self, key: Key<'_>) -> Option<u32> {
        self.locate(key).map(|(_, term)| term.id())
    }

    #[inline(always)]
    pub fn locate(&self, key: Key<'_>) -> Option<(u32, &Term)> {
        self.search(key).ok().map(|place| (place as u32, &self.slots[place]))
    }

    /// The place of a term, which is added if it is new. There must be [room](Self::enlarged).
    #[inline]
    pub fn add(&mut self, key: Key<'_>) -> u32 {
        let place = self.search(key).unwrap_or_else(|free| {
            assert!(self.len() < room_in(self.slots.len()), "room has been made");
            let mut term = Term { text: key.text, tag: self.len() as u32 + 1, state: State::default() };
            if !is_whole(&key.text) {
                let span = (self.overflow.len() as u64) << 32 | key.bytes.len() as u64;
                term.text[..8].copy_from_slice(&span.to_le_bytes());
                term.text[8..].copy_from_slice(&tail_of(key));
                self.overflow.extend_from_slice(key.bytes);
                self.overflow.push(parity_of_text(key.bytes));
            }
            term.tag |= u32::from(term.is_odd()) * PARITY;
            self.slots[free] = term;
            self.places.push(free as u32);
            free
        });
        place as u32
    }

    /// Starts the cache miss of a lookup.
    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        // The likeliest slots are two, which lie across two cache lines half of the time.
        prefetch(&self.slots, self.home(hash));
        prefetch(&self.slots, self.home(hash) + 1);
    }

    #[inline]
    pub fn prefetch_place(&self, place: u32) {
        prefetch(&self.slots, place as usize);
    }

    /// A term's place, or else the place where it belongs.
    #[inline(always)]
    fn search(&self, key: Key<'_>) -> Result<usize, usize> {
        let mut place = self.home(key.secret_hash);
        // Each slot on the way is verified, or a term could go unfound, and get a second id.
        while let Some(term) = self.slots.get(place).map(Term::verified).filter(|term| term.tag != 0) {
            let is_it = match is_whole(&key.text) {
                true => term.text == key.text,
                false => term.text[8..] == tail_of(key) && self.text_of(term) == key.bytes,
            };
            if is_it {
                return Ok(place);
            }
            place = self.after(place);
        }
        Err(place)
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 < self.slots.len() { place + 1 } else { 0 }
    }
}

#[inline]
fn room_in(slots: usize) -> usize {
    (slots as f64 * MAX_LOAD) as usize
}

/// How the text in a long term's slot ends.
#[inline]
fn tail_of(key: Key<'_>) -> [u8; 4] {
    let [first, second, third, ..] = key.secret_hash.to_le_bytes();
    [first, second, third, key.text[Head::BYTES]]
}

#[cfg(test)]
impl Dictionary {
    pub fn first_mut(&mut self) -> &mut Term {
        self.at_mut(self.places[0])
    }

    pub fn flip_first_text(&mut self) {
        self.first_mut().text[1] ^= 2;
    }

    pub fn flip_slot(&mut self) {
        self.first_mut().tag ^= 1;
    }
}
