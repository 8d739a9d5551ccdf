//! The order of a source's words.

use epochal_model::{FieldId, Position};

/// A source with more occurrences than this gets no positions, which bounds what they cost.
const MAX_OCCURRENCES: usize = 64 << 10;

/// Every word of every text, as it was found.
#[derive(Default)]
pub struct WordOrder {
    /// Each word's place among the distinct terms, and its position in its value.
    words: Vec<(u32, u32)>,
    /// Each value's field, and where its words end.
    values: Vec<(FieldId, usize)>,
}

/// One word in one place.
#[derive(Clone, Copy)]
pub struct Occurrence {
    /// Its text.
    pub field: FieldId,
    /// Where it is in that.
    pub position: Position,
    /// Its place among [`Analysis::fields_terms`](crate::Analysis::fields_terms).
    pub term: u32,
}

impl WordOrder {
    pub fn clear(&mut self) {
        self.words.clear();
        self.values.clear();
    }

    /// It stops counting just beyond [`MAX_OCCURRENCES`].
    pub fn len(&self) -> usize {
        self.words.len()
    }

    #[inline]
    pub fn add_word(&mut self, term: usize, position: u32) {
        if self.words.len() <= MAX_OCCURRENCES {
            self.words.push((term as u32, position));
        }
    }

    #[inline]
    pub fn end_value(&mut self, field: FieldId) {
        if self.values.last().map_or(0, |&(_, end)| end) < self.words.len() {
            self.values.push((field, self.words.len()));
        }
    }

    /// Those of some fields, by field and then by value. `None` if they are too many, or lie too far apart.
    pub fn occurrences(&self, is_wanted: impl Fn(FieldId) -> bool) -> Option<Vec<Occurrence>> {
        (self.words.len() <= MAX_OCCURRENCES).then_some(())?;
        let starts = [0].into_iter().chain(self.values.iter().map(|&(_, end)| end));
        let values = self.values.iter().zip(starts).map(|(&(field, end), start)| (field, &self.words[start..end]));
        let mut values = Vec::from_iter(values.filter(|&(field, _)| is_wanted(field)));
        values.sort_by_key(|&(field, _)| field);
        let mut occurrences = Vec::with_capacity(self.words.len());
        for of_field in values.chunk_by(|a, b| a.0 == b.0) {
            for (number, &(field, words)) in (0..).zip(of_field) {
                for &(term, position) in words {
                    occurrences.push(Occurrence { field, position: Position::new(number, position)?, term });
                }
            }
        }
        Some(occurrences)
    }
}
