//! Versions that may match, and what is known about them, stored by column.

use super::columns;
use super::window::DriverList;
use crate::condition::ListId;
use crate::order::NormalizedKey;
use crate::step::List;
use epochal_model::{ColumnId, Seq, SortMode, Term};
use epochal_store::{Frequency, Masks, Numbers, Part, Postings, RowId};
use std::sync::OnceLock;

/// Some postings of one of the driver's lists. Their seqs and rows are looked up only if something asks for them.
pub struct Candidates<'a> {
    pub part: Part<'a>,
    pub postings: Postings<'a>,
    pub term: &'a Term,
    /// Whether values lie beside those.
    pub is_covering: bool,
    /// Those of the pass.
    pub lists: &'a [List],
    /// Among the `postings`.
    pub places: Vec<u32>,
    seqs: OnceLock<Vec<Seq>>,
    /// `None` if they are the seqs.
    seq_nos: OnceLock<Option<Vec<Seq>>>,
    rows: OnceLock<Vec<RowId>>,
    /// Whether all are known to be.
    pub are_alive: bool,
    /// Whether all are known to meet the condition.
    pub are_matches: bool,
    /// For each of the `lists`, unless nothing more is to be decided.
    pub frequencies: Vec<Values<Frequency>>,
    /// Likewise in a [sweep](super::sweep), the scores for the lists that stand for words, where any has such a word.
    pub sums: Vec<Option<Values<f64>>>,
    /// Whether each is known to pass the clauses that name no list.
    pub is_filtered: Values<bool>,
    /// Upper bounds, which are exact once all frequencies are. They are zero until they have been worked out.
    pub scores: Values<f64>,
    /// It is empty until they are wanted.
    pub keys: Vec<NormalizedKey>,
    /// Likewise, their [facts](crate::facts), if the weights are presumed.
    pub classes: Vec<u128>,
    /// Some columns that have been read together, while the candidates are being counted.
    pub read_ahead: Vec<(Numbers<'a>, Vec<Option<i64>>)>,
}

/// Whether a list must be probed for what the search wants to know of a frequency.
#[inline]
pub fn is_open(frequency: Frequency, list: &List) -> bool {
    (frequency.min < frequency.max) & (list.is_scored | (frequency.min == 0))
}

/// A value for each candidate. Often it is the same for all, and then it costs nothing.
#[derive(Clone, Debug, PartialEq)]
pub enum Values<T> {
    Same(T),
    Each(Vec<T>),
}

impl<'a> Candidates<'a> {
    pub fn new(list: &DriverList<'a>, lists: &'a [List], postings: &Masks, are_alive: bool) -> Candidates<'a> {
        let mut places = Vec::new();
        postings.append_places(&mut places);
        Candidates {
            part: list.sieve.part,
            postings: list.sieve.postings,
            term: list.term,
            is_covering: list.is_covering,
            lists,
            places,
            seqs: OnceLock::new(),
            seq_nos: OnceLock::new(),
            rows: OnceLock::new(),
            are_alive,
            are_matches: false,
            frequencies: Vec::new(),
            sums: Vec::new(),
            is_filtered: Values::Same(true),
            scores: Values::Same(0.0),
            keys: Vec::new(),
            classes: Vec::new(),
            read_ahead: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn seqs(&self) -> &[Seq] {
        self.seqs.get_or_init(|| {
            let mut seqs = Vec::with_capacity(self.len());
            self.postings.append_seqs(&self.places, &mut seqs);
            seqs
        })
    }

    /// A dead candidate has the part's first.
    pub fn rows(&self) -> &[RowId] {
        self.rows.get_or_init(|| self.living_rows().iter().map(|row| row.unwrap_or(0)).collect())
    }

    fn living_rows(&self) -> Vec<Option<RowId>> {
        let mut rows = Vec::new();
        self.part.rows(self.seqs(), &mut rows);
        rows
    }

    /// What clients see as their `_seq_no`s.
    pub fn seq_nos(&self) -> &[Seq] {
        let read = || {
            self.part.numbers(ColumnId::SEQ_NO)?;
            let kept = columns::numbers(self, ColumnId::SEQ_NO, SortMode::Min);
            Some(self.seqs().iter().zip(kept).map(|(&seq, kept)| kept.map_or(seq, |it| it as Seq)).collect())
        };
        self.seq_nos.get_or_init(read).as_deref().unwrap_or_else(|| self.seqs())
    }

    pub fn frequencies_of(&self, id: ListId) -> &Values<Frequency> {
        let place = self.lists.binary_search_by_key(&id, |list| list.id).ok();
        place.and_then(|place| self.frequencies.get(place)).unwrap_or(&Values::Same(Frequency::UNKNOWN))
    }

    /// See [`Self::sums`].
    pub fn sums_of(&self, id: ListId) -> Option<&Values<f64>> {
        self.sums.first()?;
        self.sums[self.lists.binary_search_by_key(&id, |list| list.id).ok()?].as_ref()
    }

    /// Whether each candidate has a frequency that a probe would tell more of.
    pub fn have_open_frequencies(&self) -> Values<bool> {
        self.are_open_in(|_| true)
    }

    /// Whether any has.
    pub fn is_any_open(&self) -> bool {
        self.lists.iter().zip(&self.frequencies).any(|(list, frequencies)| match frequencies {
            Values::Same(frequency) => is_open(*frequency, list),
            Values::Each(frequencies) => frequencies.iter().any(|&frequency| is_open(frequency, list)),
        })
    }

    /// Likewise for each, in some of the lists.
    pub fn are_open_in(&self, is_meant: impl Fn(&List) -> bool) -> Values<bool> {
        let lists = self.lists.iter().zip(&self.frequencies).filter(|(list, _)| is_meant(list));
        lists.fold(Values::Same(false), |any, (list, frequencies)| match any {
            Values::Same(true) => any,
            _ => any.zip(frequencies, |any, frequency| any | is_open(frequency, list)),
        })
    }

    /// Drops those that were deleted by the snapshot's epoch. They must be in order.
    pub fn drop_deleted(&mut self) {
        self.drop_deleted_by(!self.is_covering);
    }

    /// The same, but only if their rows are about to be read for a column.
    pub fn drop_deleted_before(&mut self, column: ColumnId) {
        if self.part.numbers(column).is_none_or(|numbers| !self.postings.covers(numbers)) {
            self.drop_deleted_by(true);
        }
    }

    fn drop_deleted_by(&mut self, rows: bool) {
        if std::mem::replace(&mut self.are_alive, true) || self.is_empty() {
            return;
        }
        let mut are_alive = Vec::new();
        if !rows {
            self.part.alive(self.seqs(), &mut are_alive);
        } else {
            // The rows will be wanted, and finding them tells this too.
            let rows = self.living_rows();
            are_alive.extend(rows.iter().map(Option::is_some));
            self.rows = Vec::from_iter(rows.iter().map(|row| row.unwrap_or(0))).into();
        }
        self.retain(&Values::Each(are_alive));
    }

    pub fn retain(&mut self, keep: &Values<bool>) {
        match keep {
            Values::Same(true) => {}
            Values::Same(false) => *self = self.pick(&[]),
            Values::Each(keep) if keep.contains(&false) => {
                retain(&mut self.places, keep);
                retain(&mut self.keys, keep);
                retain(&mut self.classes, keep);
                self.seqs.get_mut().into_iter().for_each(|seqs| retain(seqs, keep));
                self.seq_nos.get_mut().into_iter().flatten().for_each(|seq_nos| retain(seq_nos, keep));
                self.rows.get_mut().into_iter().for_each(|rows| retain(rows, keep));
                self.frequencies.iter_mut().for_each(|frequencies| frequencies.retain(keep));
                self.sums.iter_mut().flatten().for_each(|sums| sums.retain(keep));
                self.is_filtered.retain(keep);
                self.scores.retain(keep);
            }
            Values::Each(_) => {}
        }
    }

    /// Takes out some candidates.
    pub fn extract(&mut self, take: &Values<bool>) -> Candidates<'a> {
        let (taken, kept) = match take {
            Values::Same(false) => return self.pick(&[]),
            Values::Same(true) => return std::mem::replace(self, self.pick(&[])),
            Values::Each(take) => (places_where(take, true), places_where(take, false)),
        };
        match (taken.len(), kept.len()) {
            (0, _) => self.extract(&Values::Same(false)),
            (_, 0) => self.extract(&Values::Same(true)),
            _ => std::mem::replace(self, self.pick(&kept)).pick(&taken),
        }
    }

    /// The candidates at some places, in that order.
    pub fn pick(&self, places: &[u32]) -> Candidates<'a> {
        Candidates {
            places: pick(&self.places, places),
            seqs: self.seqs.get().map_or_else(OnceLock::new, |seqs| pick(seqs, places).into()),
            seq_nos: self.seq_nos.get().map_or_else(OnceLock::new, |it| it.as_ref().map(|it| pick(it, places)).into()),
            rows: self.rows.get().map_or_else(OnceLock::new, |rows| pick(rows, places).into()),
            frequencies: self.frequencies.iter().map(|frequencies| frequencies.pick(places)).collect(),
            sums: self.sums.iter().map(|sums| sums.as_ref().map(|sums| sums.pick(places))).collect(),
            is_filtered: self.is_filtered.pick(places),
            scores: self.scores.pick(places),
            keys: if self.keys.is_empty() { Vec::new() } else { pick(&self.keys, places) },
            classes: if self.classes.is_empty() { Vec::new() } else { pick(&self.classes, places) },
            read_ahead: Vec::new(),
            ..*self
        }
    }
}

fn pick<T: Copy>(values: &[T], places: &[u32]) -> Vec<T> {
    places.iter().map(|&place| values[place as usize]).collect()
}

/// It has no branch on the flags, which would be mispredicted half of the time.
fn retain<T: Copy>(values: &mut Vec<T>, keep: &[bool]) {
    let mut len = 0;
    for (place, &is_kept) in keep.iter().enumerate().take(values.len()) {
        values[len] = values[place];
        len += usize::from(is_kept);
    }
    values.truncate(len);
}

/// Nor has this.
pub fn places_where(flags: &[bool], wanted: bool) -> Vec<u32> {
    let mut places = vec![0; flags.len() + 1];
    let mut len = 0;
    for (place, &flag) in (0..).zip(flags) {
        places[len] = place;
        len += usize::from(flag == wanted);
    }
    places.truncate(len);
    places
}

impl<T: Copy> Values<T> {
    #[inline]
    pub fn get(&self, place: usize) -> T {
        match self {
            Values::Same(value) => *value,
            Values::Each(values) => values[place],
        }
    }

    /// A value for each of so many candidates, which can be changed or added to.
    pub fn each_mut(&mut self, len: usize) -> &mut Vec<T> {
        if let Values::Same(value) = *self {
            *self = Values::Each(vec![value; len]);
        }
        let Values::Each(values) = self else { unreachable!("it was just made so") };
        values
    }

    pub fn into_vec(mut self, len: usize) -> Vec<T> {
        std::mem::take(self.each_mut(len))
    }

    pub fn map<U>(&self, f: impl Fn(T) -> U) -> Values<U> {
        match self {
            Values::Same(value) => Values::Same(f(*value)),
            Values::Each(values) => Values::Each(values.iter().map(|&value| f(value)).collect()),
        }
    }

    pub fn update(&mut self, f: impl Fn(&mut T)) {
        match self {
            Values::Same(value) => f(value),
            Values::Each(values) => values.iter_mut().for_each(f),
        }
    }

    pub fn zip<U: Copy, V>(&self, other: &Values<U>, f: impl Fn(T, U) -> V) -> Values<V> {
        match (self, other) {
            (_, Values::Same(theirs)) => self.map(|ours| f(ours, *theirs)),
            (Values::Same(ours), _) => other.map(|theirs| f(*ours, theirs)),
            (Values::Each(ours), Values::Each(theirs)) => {
                Values::Each(ours.iter().zip(theirs).map(|(&ours, &theirs)| f(ours, theirs)).collect())
            }
        }
    }

    fn retain(&mut self, keep: &[bool]) {
        if let Values::Each(values) = self {
            retain(values, keep);
        }
    }

    fn pick(&self, places: &[u32]) -> Values<T> {
        match self {
            Values::Same(value) => Values::Same(*value),
            Values::Each(values) => Values::Each(pick(values, places)),
        }
    }
}
