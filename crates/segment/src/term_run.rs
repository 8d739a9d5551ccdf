//! A copy of some of a part's terms, for the searches that walk a dictionary.

use crate::damage::{ensure_intact, parity_of_text};
use crate::letters::Sketches;
use std::{ops::Range, sync::OnceLock};

/// Some terms in order.
#[derive(Default)]
pub struct Run {
    /// Each term is followed by its parity.
    text: Vec<u8>,
    spans: Vec<Range<u32>>,
    sketches: OnceLock<Sketches>,
}

impl Run {
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Puts what has been pushed in order. The stable sort merges what is in order already.
    pub fn sort(&mut self) {
        self.spans.sort_by_key(|span| text_at(&self.text, span));
    }

    pub fn get(&self, place: usize) -> Option<&[u8]> {
        self.spans.get(place).map(|span| text_at(&self.text, span))
    }

    /// The first place from one on whose term is not below the target.
    pub fn seek(&self, from: usize, target: &[u8]) -> usize {
        // Most walks begin with the field, and each step of a bisection is two cache misses.
        if self.get(from).is_none_or(|first| first >= target) {
            return from;
        }
        from + self.spans[from..].partition_point(|span| text_at(&self.text, span) < target)
    }

    /// Those of its words, for [`Letters`](crate::letters::Letters). They follow a prefix of so many bytes.
    pub fn sketches(&self, prefix: usize) -> &Sketches {
        self.sketches.get_or_init(|| Sketches::of(self.spans.iter().map(|span| &text_at(&self.text, span)[prefix..])))
    }

    pub fn push(&mut self, term: &[u8]) {
        let start = self.text.len() as u32;
        self.text.extend_from_slice(term);
        self.spans.push(start..self.text.len() as u32);
        self.text.push(parity_of_text(term));
    }
}

fn text_at<'a>(text: &'a [u8], span: &Range<u32>) -> &'a [u8] {
    let term = &text[span.start as usize..span.end as usize];
    ensure_intact(parity_of_text(term) == text[span.end as usize], "a sorted term");
    term
}
