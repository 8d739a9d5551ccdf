//! Whether the cells that can be read as numbers with commas could as well be lists, such as the sizes `38,40`.

use super::profile::Seen;
use crate::import::records::Place;

/// Most prices end so, and few lists do.
const ENDINGS_OF_PRICES: [&str; 2] = [",95", ",99"];

/// A tally of a field's numbers that have a comma.
#[derive(Default)]
pub struct Lists {
    pub all: Seen,
    /// Whether any is spelled as no list is, such as `7,00`, `0,5` or `1,50 €`.
    has_proof_against: bool,
    prices: u64,
    /// Those whose parts rise in small steps.
    runs: u64,
}

impl Lists {
    pub fn add(&mut self, text: &str, place: &Place) {
        if !text.contains(',') {
            return;
        }
        self.all.note_if(true, &text, place);
        self.prices += u64::from(ENDINGS_OF_PRICES.iter().any(|ending| text.ends_with(ending)));
        let item = |part: &str| part.parse::<u128>().ok().filter(|_| !part.starts_with(['0', '+']));
        match text.split(',').map(item).collect::<Option<Vec<_>>>() {
            Some(items) => self.runs += u64::from(items.is_sorted_by(|a, b| a < b && b - a <= a / 4 && *a >= 10)),
            None => self.has_proof_against = true,
        }
    }

    /// Whether nothing speaks against lists.
    pub fn are_possible(&self) -> bool {
        !self.has_proof_against && 2 * self.prices < self.all.count
    }

    /// Whether they look like lists even in a file that has decimal commas.
    pub fn are_likely(&self) -> bool {
        self.are_possible() && self.runs == self.all.count
    }
}
