//! Numbers the words of a table's short texts, and decides which of them each word's postings tell of.
//!
//! A search is driven by its rarest word, so a posting need only know the words of its text that are commoner than its own.
//! Nobody knows just how common a word will be, so each has a [`Band`], and a posting *covers* the words whose bands reach
//! up to its own:
//!
//! ```text
//!              rare ..................................... common
//!  "zither"    [----------]
//!  "walnut"                    [-----]                            its postings cover "veneer" and "table"
//!  "veneer"                 [-----]
//!  "table"                                        [---]
//! ```
//!
//! A band starts wide, and narrows as rows are counted, which stays true of the postings that have been written. Only a word
//! that leaves its band begins a new *era*. So coverage goes by ranges of seqs, a merge just carries what postings know
//! along, and a wrong band costs a search a probe, and never a hit.
//!
//! All of this is private to a replica, and numbers never change. There is no file for it: each segment has the changes that
//! its flushes made ([`saved`]), so whatever commits, copies or scrubs a segment does the same for its words.

mod band;
mod numbering;
mod recent;
mod saved;

pub use numbering::{Host, Numbered};
pub use saved::fold;

use crate::checked::Checked;
use crate::interner::{Interner, Key};
use band::{Band, Era, History};
use epochal_model::{FieldId, Seq, Term};
use numbering::Census;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const NUMBER_BITS: u32 = 21;
/// No word has this number.
const NO_NUMBER: u32 = (1 << NUMBER_BITS) - 1;
/// What a word takes in memory beside its spelling.
const BYTES_PER_WORD: usize = 52;

/// Only flushes change it, and all that it has ever said of a segment stays true.
pub struct Vocabulary {
    words: RwLock<Words>,
    /// Held throughout the numbering of a memtable.
    census: Mutex<Census>,
    room: Arc<Room>,
    /// What it has taken of that.
    bytes: AtomicUsize,
    /// See `ByHand::borrow_vocabularies`.
    pub is_frozen: AtomicBool,
}

/// The memory that the vocabularies of one store share.
pub struct Room {
    max_bytes: usize,
    bytes: AtomicUsize,
}

struct Words {
    entries: Interner<Checked<Entry>>,
    /// Those of the few words that have had several eras.
    histories: Vec<Checked<History>>,
    /// Every word of the rows before this one has a number.
    complete_until: Checked<Seq>,
}

/// With its parity, it fills an entry of the interner.
#[derive(Clone, Copy, Default, Hash)]
struct Entry {
    /// The only era, unless there is a `history`.
    since: [u8; 8],
    band: Band,
    /// The field whose words its postings know: its own, unless it is a guest.
    text: u16,
    /// A place in [`Words::histories`], counting from 1.
    history: u32,
}

/// What one term's postings in segments tell of another word.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Coverage {
    /// Its number, if it has one.
    pub word: Option<u32>,
    /// Ascending. A posting among these seqs, unless it is unknown, has the word's number just if its row has the word.
    pub seqs: SmallVec<[Range<Seq>; 1]>,
}

/// All that a vocabulary says of one term.
pub struct Standing {
    pub number: Option<u32>,
    field: Option<FieldId>,
    /// The field whose words its postings know.
    text: Option<FieldId>,
    /// It is empty if the term has no number.
    history: History,
    complete_until: Seq,
}

impl Standing {
    /// `None` if its postings tell nothing of the other word.
    #[inline]
    pub fn coverage(&self, word: &Standing) -> Option<Coverage> {
        (word.field? == self.text?).then_some(())?;
        let unnumbered = Era { since: 0, band: Band::UNNUMBERED };
        let absent_until = word.history.first().map_or(Seq::MAX, |era| era.since).min(word.complete_until);
        let before = [Era { since: 0, band: Band::WIDEST }, Era { since: absent_until, ..unnumbered }];
        // A flush gives the same band to all of a host's postings, even those from before it had a number.
        let first = Era { since: 0, ..*self.history.first().unwrap_or(&unnumbered) };

        let mut seqs = SmallVec::<[Range<Seq>; 1]>::new();
        for (hosting, host) in spans([first].iter().chain(self.history.iter().skip(1))) {
            for (covered, _) in spans(before.iter().chain(&word.history)).filter(|&(_, word)| host.covers(word)) {
                let both = hosting.start.max(covered.start)..hosting.end.min(covered.end);
                match seqs.last_mut() {
                    _ if both.is_empty() => {}
                    Some(last) if last.end == both.start => last.end = both.end,
                    _ => seqs.push(both),
                }
            }
        }
        (!seqs.is_empty()).then_some(Coverage { word: word.number, seqs })
    }
}

impl Room {
    pub fn new(max_bytes: usize) -> Arc<Room> {
        Arc::new(Room { max_bytes, bytes: 0.into() })
    }
}

impl Vocabulary {
    fn new(room: &Arc<Room>) -> Vocabulary {
        let words =
            Words { entries: Interner::default(), histories: Vec::new(), complete_until: Checked::new(Seq::MAX) };
        let (census, bytes, is_frozen) = Default::default();
        Vocabulary { words: RwLock::new(words), census, room: room.clone(), bytes, is_frozen }
    }

    /// `None` if the host's postings tell nothing of the word.
    pub fn coverage(&self, host: &[u8], word: &[u8]) -> Option<Coverage> {
        let keys = [host, word].map(Key::new);
        let words = self.words.read();
        keys.iter().for_each(|key| words.entries.prefetch_slot(key.secret_hash));
        let [of_host, of_word] = keys.map(|key| words.standing(key));
        drop(words);
        of_host.coverage(&of_word).filter(|_| word != host)
    }

    /// Those of some different terms, from which each one's coverage of each other follows.
    pub fn standings<'t>(&self, terms: impl Iterator<Item = &'t [u8]>) -> Vec<Standing> {
        let keys = Vec::from_iter(terms.map(Key::new));
        let words = self.words.read();
        keys.iter().for_each(|key| words.entries.prefetch_slot(key.secret_hash));
        keys.into_iter().map(|key| words.standing(key)).collect()
    }

    fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.room.bytes.fetch_add(bytes, Relaxed);
    }

    /// Gives the next number to a word that has none.
    fn add(&self, words: &mut Words, key: Key<'_>, text: FieldId, history: History) -> u32 {
        self.charge(BYTES_PER_WORD + key.bytes.len());
        let number = words.entries.intern(key);
        *words.entries.value_mut(number) = Checked::new(Entry { text: text.0, ..Entry::default() });
        self.set_history(words, number, history);
        number
    }

    fn set_history(&self, words: &mut Words, number: u32, history: History) {
        let mut entry = *words.entries.value(number).get();
        match (entry.history.checked_sub(1), &history[..]) {
            (Some(place), _) => words.histories[place as usize] = Checked::new(history),
            (None, &[Era { since, band }]) => entry = Entry { since: since.to_le_bytes(), band, ..entry },
            (None, _) => {
                self.charge(2 * size_of::<History>());
                words.histories.push(Checked::new(history));
                entry.history = words.histories.len() as u32;
            }
        }
        *words.entries.value_mut(number) = Checked::new(entry);
    }
}

impl Drop for Vocabulary {
    fn drop(&mut self) {
        self.room.bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

impl Words {
    fn standing(&self, key: Key<'_>) -> Standing {
        let (number, field) = (self.entries.find(key), Term::field_of(key.bytes));
        Standing {
            number,
            field,
            text: number.map(|number| self.text(number)).or(field),
            history: number.map_or_else(History::new, |number| self.history(number)),
            complete_until: *self.complete_until.get(),
        }
    }

    fn text(&self, number: u32) -> FieldId {
        FieldId(self.entries.value(number).get().text)
    }

    fn history(&self, number: u32) -> History {
        let &Entry { since, band, history, .. } = self.entries.value(number).get();
        match history.checked_sub(1) {
            Some(place) => self.histories[place as usize].get().clone(),
            None => History::from_elem(Era { since: Seq::from_le_bytes(since), band }, 1),
        }
    }

    fn band(&self, number: u32) -> Band {
        let entry = self.entries.value(number).get();
        let history = entry.history.checked_sub(1).map(|place| self.histories[place as usize].get());
        history.map_or(entry.band, |history| history.last().expect("it has an era").band)
    }
}

/// Each era's seqs, with its band.
fn spans<'e>(history: impl Iterator<Item = &'e Era> + Clone) -> impl Iterator<Item = (Range<Seq>, Band)> {
    let ends = history.clone().skip(1).map(|era| era.since).chain([Seq::MAX]);
    history.zip(ends).map(|(era, end)| (era.since..end, era.band))
}
