//! Turns the texts of a frozen memtable into numbers, and tells its flush which of them each posting is to have.

use super::band::{self, Band, CLASS_BITS, Class, Era, History, Sample};
use super::recent::RecentWords;
use super::{NO_NUMBER, NUMBER_BITS, Vocabulary};
use crate::Breaks;
use crate::FeatureWriter;
use crate::RowId;
use crate::checked::Checked;
use crate::codec::prefetch;
use crate::companions::Texts;
use crate::companions::{Companions, TIMES_BITS, Text};
use crate::damage::{evened, unevened};
use crate::deletes::RowSet;
use crate::interner::{Interner, Key};
use crate::rank::ones;
use epochal_events::{Event, emit};
use epochal_model::{FieldId, Head, Seq, Term};
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hint::select_unpredictable;
use std::io;
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// So many words are looked up together, so that their cache misses overlap. It is also the most that are changed while
/// searches wait.
const BATCH: usize = 256;
const BATCHES_BETWEEN_BREAKS: usize = 128;
/// How many words ahead a cache miss is started.
const LEAD: usize = 16;
/// When the sample reaches so many versions, all counts are halved.
const FULL_SAMPLE: f64 = 30e6;
/// A wider gap between two rows is not taken to be all versions.
const MAX_VERSIONS_FOR_A_ROW: Seq = 1024;
/// While a vocabulary has fewer words, a flush first looks through so many rows for the commonest.
const FEW_WORDS: u32 = 4096;
const ROWS_FOR_RANKING: usize = 1 << 15;
/// How often a word must have been seen to get a number, once half of the room is taken. It doubles as the rest halves.
const MIN_SIGHTINGS: f64 = 8.0;
const MIN_SIGHTING_CELLS: usize = 1024;
/// In a text. Few words take less.
const USUAL_WORD_BYTES: usize = 6;
const PARITY_BIT: u32 = 7;

/// What flushes keep for themselves. None of it is saved: after a start, bands just stay until enough has been counted.
#[derive(Default)]
pub struct Census {
    /// No row from this seq on has been numbered.
    end: Seq,
    /// Those of the [`Sample`] of each text.
    versions: f64,
    rows: BTreeMap<FieldId, f64>,
    /// By number, how many of those rows have the word.
    counts: Vec<u32>,
    /// By number, the [step](step_of) of that count after the last flush.
    steps: Vec<u8>,
    /// By number, the top of the word's band, under a bit of parity. Unlike the entries, these fit in the cache.
    highs: Vec<u8>,
    /// By hash, how often words without a number have been seen lately, and the sum of that.
    sightings: Vec<u8>,
    all_sightings: usize,
    recent: RecentWords,
}

/// One term of one row: its number, the top of its band, and its frequency.
#[derive(Clone, Copy)]
struct Cell(u32);

const _: () = assert!(NUMBER_BITS + CLASS_BITS + TIMES_BITS == u32::BITS && Companions::MAX_TERMS <= 64);

impl Cell {
    #[inline]
    fn new(number: u32, high: Class, times: u32) -> Cell {
        Cell((number << CLASS_BITS | u32::from(high)) << TIMES_BITS | times)
    }

    #[inline]
    fn number(self) -> u32 {
        self.0 >> (CLASS_BITS + TIMES_BITS)
    }

    #[inline]
    fn high(self) -> Class {
        (self.0 >> TIMES_BITS) as Class % (1 << CLASS_BITS)
    }

    #[inline]
    fn times(self) -> u32 {
        self.0 % (1 << TIMES_BITS)
    }

    /// What comes before the cells of a text. Like a guest's, its frequency is 0.
    fn header(FieldId(field): FieldId, terms: usize, has_repeats: bool) -> Cell {
        Cell(u32::from(field) << 16 | ((terms as u32) << 1 | u32::from(has_repeats)) << TIMES_BITS)
    }

    #[inline]
    fn as_header(self) -> (FieldId, usize, bool) {
        let rest = usize::from(self.0 as u16 >> TIMES_BITS);
        (FieldId((self.0 >> 16) as u16), rest >> 1, rest & 1 == 1)
    }
}

/// The numbered texts of those of a memtable's rows that are kept, by the rows of its segment.
pub struct Numbered {
    vocabulary: Arc<Vocabulary>,
    /// Where each row's cells start, and where the last one's end.
    starts: Vec<u32>,
    cells: Vec<Cell>,
    text_fields: BTreeSet<FieldId>,
    guest_fields: BTreeSet<FieldId>,
    /// What its segment has to keep.
    pub changes: Vec<u8>,
}

/// A term whose postings are to know other words.
#[derive(Clone, Copy)]
pub struct Host {
    text: FieldId,
    number: u32,
    low: Class,
    is_guest: bool,
}

/// A term that is yet to be looked up.
struct Mention<'a> {
    key: Key<'a>,
    seq: Seq,
    cell: usize,
    text: FieldId,
}

/// The same, before it is known to need the vocabulary.
struct Glimpse<'a> {
    head: Head,
    term: &'a [u8],
    row: RowId,
    cell: u32,
    text: FieldId,
}

struct Numbering<'a> {
    vocabulary: &'a Vocabulary,
    census: &'a mut Census,
    cells: Vec<Cell>,
}

impl Vocabulary {
    /// Whether it has numbered rows from a seq on. If their flush was never committed, it is of no use for another.
    pub fn has_passed(&self, seq: Seq) -> bool {
        self.census.lock().end > seq
    }

    /// Numbers the texts of rows with these seqs, which come after all that it has numbered before. Those of some fields, which ascend,
    /// are `left_out`.
    pub fn number(
        self: &Arc<Self>,
        (texts, left_out): (&Texts, &[FieldId]),
        seqs: &[Seq],
        dropped: &RowSet,
        breaks: &Breaks,
    ) -> io::Result<Numbered> {
        let thrown_away = Mutex::default();
        let census = &mut *if self.is_frozen.load(Relaxed) { &thrown_away } else { &self.census }.lock();
        let (first_new, complete_until) = {
            let words = self.words.read();
            (words.entries.len() as u32, *words.complete_until.get())
        };
        census.counts.resize(first_new as usize, 0);
        let rows = seqs.len() - dropped.len() as usize;
        census.recent.expect(rows.max(first_new as usize));
        let cells = Vec::with_capacity(texts.memory() / USUAL_WORD_BYTES);
        let mut numbering = Numbering { vocabulary: self, census, cells };
        let (mut text_fields, mut guest_fields) = (BTreeSet::new(), BTreeSet::new());
        let mut starts = Vec::with_capacity(rows + 1);
        let mut glimpses = Vec::with_capacity(2 * BATCH);
        let mut mentions = Vec::with_capacity(2 * BATCH);
        let mut batches = 0;
        let kept = || dropped.others(0..seqs.len() as RowId);
        let texts_of = |row| texts.of(row).filter(|text| left_out.binary_search(&text.field()).is_err());
        if first_new < FEW_WORDS {
            numbering.begin_with_commonest(kept().take(ROWS_FOR_RANKING).flat_map(texts_of), seqs[0]);
        }
        for row in kept() {
            let seq = seqs[row as usize];
            let cells = &mut numbering.cells;
            starts.push(cells.len() as u32);
            for (text, terms) in texts_of(row).map(|text| (text.field(), text.terms())) {
                let header = cells.len();
                cells.push(Cell(0));
                let mut has_repeats = false;
                for (term, times) in terms {
                    let head = Head::of(term);
                    numbering.census.recent.prefetch(head);
                    glimpses.push(Glimpse { head, term, row, cell: cells.len() as u32, text });
                    cells.push(Cell::new(NO_NUMBER, 0, times));
                    has_repeats |= times > 1;
                    if times == 0 {
                        guest_fields.extend(Term::field_of(term));
                    }
                }
                let terms = cells.len() - header - 1;
                cells[header] = Cell::header(text, terms, has_repeats);
                // One of them is what brought the text here, and so says nothing of other groups' words.
                *numbering.census.rows.entry(text).or_default() += 1.0 - 1.0 / terms.max(1) as f64;
                text_fields.insert(text);
            }
            numbering.census.end = seq + 1;
            let gap = seq - seqs[row.saturating_sub(1) as usize];
            numbering.census.versions += gap.clamp(1, MAX_VERSIONS_FOR_A_ROW) as f64;
            if glimpses.len() >= BATCH {
                numbering.recall(&mut glimpses, seqs, &mut mentions);
                if mentions.len() >= BATCH {
                    numbering.look_up(&mut mentions);
                }
                batches += 1;
                if batches % BATCHES_BETWEEN_BREAKS == 0 {
                    breaks.take()?;
                }
            }
        }
        numbering.recall(&mut glimpses, seqs, &mut mentions);
        numbering.look_up(&mut mentions);
        starts.push(numbering.cells.len() as u32);

        let changed = numbering.revise_bands(first_new, seqs[0]);
        let cells = numbering.finish();
        let words = self.words.read();
        let has_changed = !changed.is_empty() || *words.complete_until.get() != complete_until;
        let changes = if has_changed { words.save(changed.into_iter(), first_new) } else { Vec::new() };
        Ok(Numbered { vocabulary: self.clone(), starts, cells, text_fields, guest_fields, changes })
    }
}

impl Numbering<'_> {
    /// Gives the lowest numbers to the commonest words of some texts, since low numbers take lists the fewest bytes.
    fn begin_with_commonest<'t>(&mut self, texts: impl Iterator<Item = Text<'t>>, seq: Seq) {
        let mut seen = Interner::<(u32, u16)>::default();
        for (text, (term, _)) in texts.flat_map(|text| text.terms().map(move |term| (text, term))) {
            let id = seen.intern(Key::new(term));
            *seen.value_mut(id) = (seen.value(id).0 + 1, text.field().0);
        }
        let mut common = Vec::from_iter((0..seen.len() as u32).filter(|&id| seen.value(id).0 > 1));
        common.sort_by_key(|&id| Reverse(seen.value(id).0));
        // Their cell belongs to no row.
        self.cells.push(Cell(0));
        let mention =
            |&id: &u32| Mention { key: Key::new(seen.text(id)), seq, cell: 0, text: FieldId(seen.value(id).1) };
        common.chunks(BATCH).for_each(|ids| self.look_up(&mut ids.iter().map(mention).collect()));
    }

    /// Numbers the words that have been met lately, and passes the others on.
    fn recall<'t>(&mut self, glimpses: &mut Vec<Glimpse<'t>>, seqs: &[Seq], mentions: &mut Vec<Mention<'t>>) {
        let Census { recent, counts, .. } = &mut *self.census;
        for glimpses in glimpses.chunks(64) {
            let mut unknown = 0;
            for (place, &Glimpse { head, cell, .. }) in glimpses.iter().enumerate() {
                let found = recent.find(head);
                let cell = &mut self.cells[cell as usize];
                *cell = Cell::new(select_unpredictable(found > 0, found.wrapping_sub(1), NO_NUMBER), 0, cell.times());
                prefetch(counts, found.wrapping_sub(1) as usize);
                unknown |= u64::from(found == 0) << place;
            }
            mentions.extend(ones(unknown).map(|place| {
                let Glimpse { head, term, row, cell, text } = glimpses[place as usize];
                Mention { key: Key::with_head(term, head), seq: seqs[row as usize], cell: cell as usize, text }
            }));
        }
        // In a loop of its own, since a count cannot be loaded before it is known which the earlier stores go to.
        for number in glimpses.drain(..).map(|glimpse| self.cells[glimpse.cell as usize].number()) {
            let is_known = number != NO_NUMBER;
            if let Some(count) = counts.get_mut(select_unpredictable(is_known, number, 0) as usize) {
                *count += u32::from(is_known);
            }
        }
    }

    fn look_up(&mut self, mentions: &mut Vec<Mention<'_>>) {
        let lock = &self.vocabulary.words;
        let words = lock.read();
        let mut new = Vec::new();
        for round in 0..mentions.len() + 2 * LEAD {
            let behind = |lag: usize| mentions.get(round.wrapping_sub(lag));
            behind(0).inspect(|it| words.entries.prefetch_slot(it.key.secret_hash));
            behind(LEAD).inspect(|it| words.entries.prefetch_likely_entry(it.key.secret_hash));
            if let Some(mention) = behind(2 * LEAD) {
                match words.entries.find(mention.key) {
                    Some(number) => {
                        self.note(mention, number);
                        self.census.recent.remember(Head::of(mention.key.bytes), number);
                    }
                    None => new.push(mention),
                }
            }
        }
        let is_complete = *words.complete_until.get() == Seq::MAX;
        drop(words);

        let mut locked = None;
        let mut first_refused = None;
        for mention in new {
            // It may have come earlier in this batch.
            let found = locked.as_deref().and_then(|words: &super::Words| words.entries.find(mention.key));
            if found.is_none() && (self.vocabulary.is_frozen.load(Relaxed) || !self.admits(mention.key)) {
                first_refused.get_or_insert(mention.seq);
                continue;
            }
            let words = locked.get_or_insert_with(|| {
                // To grow it in place would keep searches waiting.
                let enlarged = lock.read().entries.enlarged(mentions.len());
                drop(enlarged.map(|entries| std::mem::replace(&mut lock.write().entries, entries)));
                lock.write()
            });
            let number = found.unwrap_or_else(|| {
                let since = if is_complete && first_refused.is_none() { 0 } else { mention.seq };
                self.census.counts.push(0);
                let history = History::from_elem(Era { since, band: Band::WIDEST }, 1);
                self.vocabulary.add(words, mention.key, mention.text, history)
            });
            self.note(mention, number);
        }
        drop(locked);
        if let Some(seq) = first_refused.filter(|_| is_complete) {
            emit(Event::VocabularyCrowded);
            lock.write().complete_until = Checked::new(seq);
        }
        mentions.clear();
    }

    #[inline(always)]
    fn note(&mut self, mention: &Mention<'_>, number: u32) {
        let cell = &mut self.cells[mention.cell];
        *cell = Cell::new(number, 0, cell.times());
        self.census.counts[number as usize] += 1;
    }

    /// Whether a word is to get a number. The less room is left, the commoner it must be, so there is always some for a
    /// word that comes into fashion.
    fn admits(&mut self, key: Key<'_>) -> bool {
        let Census { counts, sightings, all_sightings, .. } = &mut *self.census;
        let room = &self.vocabulary.room;
        let taken = room.bytes.load(Relaxed) as f64 / room.max_bytes.max(1) as f64;
        let left = 1.0 - taken.max(counts.len() as f64 / f64::from(NO_NUMBER));
        if left > 0.5 {
            return true;
        }
        if *all_sightings >= sightings.len() {
            *sightings = vec![0; counts.len().max(MIN_SIGHTING_CELLS).next_power_of_two()];
            *all_sightings = 0;
        }
        *all_sightings += 1;
        let place = key.hash as usize & (sightings.len() - 1);
        sightings[place] = sightings[place].saturating_add(1);
        let is_common = f64::from(sightings[place]) * 2.0 * left >= MIN_SIGHTINGS;
        if is_common {
            sightings[place] = 0;
        }
        is_common
    }

    /// Gives the numbers of the words that are new or have changed, ascending.
    fn revise_bands(&mut self, first_new: u32, first_seq: Seq) -> Vec<u32> {
        let Census { counts, steps, versions, rows, highs, .. } = &mut *self.census;
        let lock = &self.vocabulary.words;
        let checked = |high: Class| evened(high.into(), PARITY_BIT) as u8;
        let words = lock.read();
        highs.extend((highs.len()..counts.len()).map(|number| checked(words.band(number as u32).high)));
        drop(words);

        if self.vocabulary.is_frozen.load(Relaxed) {
            return Vec::new();
        }
        steps.resize(counts.len(), 0);
        let mut due = Vec::new();
        for ((&count, step), number) in counts.iter().zip(steps).zip(0..) {
            if std::mem::replace(step, step_of(count)) < *step || number >= first_new {
                due.push(number);
            }
        }
        let mut changed = Vec::new();
        for numbers in due.chunks(BATCH) {
            let words = lock.read();
            let revised = Vec::from_iter(numbers.iter().enumerate().filter_map(|(place, &number)| {
                numbers.get(place + LEAD).inspect(|&&later| words.entries.prefetch_entry(later));
                let mut history = words.history(number);
                let sample =
                    Sample { versions: *versions, rows: rows.get(&words.text(number)).copied().unwrap_or(0.0) };
                let has_changed = band::revise(&mut history, counts[number as usize], sample, first_seq);
                (has_changed || number >= first_new).then_some((number, history))
            }));
            drop(words);
            let mut locked = None;
            for (number, history) in revised {
                highs[number as usize] = checked(history[history.len() - 1].band.high);
                self.vocabulary.set_history(locked.get_or_insert_with(|| lock.write()), number, history);
                changed.push(number);
            }
        }
        if *versions >= FULL_SAMPLE {
            counts.iter_mut().for_each(|count| *count /= 2);
            rows.values_mut().chain([versions]).for_each(|sum| *sum /= 2.0);
        }
        changed
    }

    /// Gives each word's cell the top of its band. Guests and words without a number keep 0, which no host covers.
    fn finish(mut self) -> Vec<Cell> {
        for cell in self.cells.iter_mut().filter(|cell| cell.times() > 0) {
            let high = self.census.highs.get(cell.number() as usize).copied().unwrap_or(0);
            let high = unevened(high.into(), PARITY_BIT, "a word's band") as Class;
            *cell = Cell::new(cell.number(), high, cell.times());
        }
        self.cells
    }
}

/// A band is revised each time that its word's count has doubled, and later each time that it has grown by a quarter or so.
#[inline]
fn step_of(count: u32) -> u8 {
    let bits = u32::BITS - count.leading_zeros();
    (4 * bits + bits.checked_sub(5).map_or(0, |shift| count >> (shift + 2) & 3)) as u8
}

impl Numbered {
    /// If not, no posting in a field can know any words.
    pub fn has_hosts_in(&self, field: FieldId) -> bool {
        self.text_fields.contains(&field) || self.guest_fields.contains(&field)
    }

    /// For each of a few terms of such fields, what it takes for its postings to know any words, if they can.
    pub fn hosts<'t>(&self, terms: impl Iterator<Item = &'t [u8]>) -> Vec<Option<Host>> {
        let words = self.vocabulary.words.read();
        let keys = Vec::from_iter(terms.map(Key::new).inspect(|key| words.entries.prefetch_slot(key.secret_hash)));
        keys.iter().for_each(|key| words.entries.prefetch_likely_entry(key.secret_hash));
        let host = |key: Key<'_>| {
            let field = Term::field_of(key.bytes)?;
            let is_guest = !self.text_fields.contains(&field);
            match words.entries.find(key) {
                Some(number) => Some(Host { text: words.text(number), number, low: words.band(number).low, is_guest }),
                None => {
                    (!is_guest).then_some(Host { text: field, number: NO_NUMBER, low: Band::UNNUMBERED.low, is_guest })
                }
            }
        };
        keys.into_iter().map(host).collect()
    }

    /// Starts the first of the two cache misses that a row's words take.
    #[inline]
    pub fn prefetch_place(&self, row: RowId) {
        prefetch(&self.starts, row as usize);
    }

    /// Starts the second.
    #[inline]
    pub fn prefetch(&self, row: RowId) {
        if let Some(&[start, end, ..]) = self.starts.get(row as usize..) {
            [start, end].into_iter().for_each(|at| prefetch(&self.cells, at as usize));
        }
    }

    /// Adds a host's posting to its features, with the words of its text that it covers. Tells whether its row has that text.
    #[inline]
    pub fn add_posting(&self, host: Host, row: RowId, features: &mut FeatureWriter) -> bool {
        let Some((text, has_repeats)) = self.text(host, row) else {
            features.add_unknown(1);
            return false;
        };
        let is_covered = |cell: &Cell| (cell.high() >= host.low) & (cell.number() != host.number);
        if has_repeats {
            features.add(text.iter().filter(|cell| is_covered(cell)).map(|cell| (cell.number(), cell.times())));
        } else {
            features.add_flagged(text.iter().map(|cell| (cell.number(), is_covered(cell))));
        }
        true
    }

    /// The text that a host's posting is to know, if its row has brought it, and whether any word is repeated in it.
    #[inline]
    fn text(&self, host: Host, row: RowId) -> Option<(&[Cell], bool)> {
        let &[start, end] = self.starts.get(row as usize..)?.first_chunk()?;
        let mut rest = &self.cells[start as usize..end as usize];
        let (cells, has_repeats) = loop {
            let (field, terms, has_repeats) = rest.split_off_first()?.as_header();
            let cells = rest.split_off(..terms)?;
            if field == host.text {
                break (cells, has_repeats);
            }
        };
        (!host.is_guest || cells.iter().any(|cell| cell.number() == host.number)).then_some((cells, has_repeats))
    }
}
