//! Which of a plan's passes go together, and which wait for the threshold that those find.
//!
//! For a scored union this is MaxScore (Turtle and Flood, 1995), across groups. With the rarest list first, a list is
//! *essential* if it and the later ones can together reach the threshold. The others need no pass, since they are probed
//! for the candidates of the essential ones. They are the common words, and have nine in ten of the postings.
//!
//! Each stage costs two to six messages in a row, so the threshold is first estimated from the weights, and the lists that
//! are essential by that go together. The estimate decides only who waits. A pass is skipped only by the true threshold.

use super::plan::{Overlap, Plan};
use crate::order;
use crate::score::Bm25;
use std::ops::Range;

const MAX_PASSES_AT_ONCE: usize = 64;
const MAX_SCORED_PASSES_AT_ONCE: usize = 8;
/// If more lists than this are essential, it halves the work to let the [`RAREST`] find a threshold for the others.
const FEW_ESSENTIAL: usize = 3;
const RAREST: usize = 2;

/// The last hit of a page is expected to have this share of the highest score of the rarest word that could fill it,
const SHARE_OF_RAREST: f32 = 0.6;
/// and this share of each commoner word's. One search in ten then finds that it needs another list.
const SHARE_OF_OTHERS: f32 = 0.15;

impl Plan<'_> {
    /// The places of the drivers in each stage. None is empty.
    pub(super) fn stages(&self) -> Vec<Range<usize>> {
        let all = self.drivers.len();
        if self.overlap != Overlap::Merged || !order::is_led_by_score(&self.search.sort) {
            return chunks(0..all, MAX_PASSES_AT_ONCE).collect();
        }
        let essential = self.essential_drivers();
        let first = if essential > FEW_ESSENTIAL { RAREST } else { essential };
        let kinds = [0..first, first..essential, essential..all];
        kinds.into_iter().flat_map(|drivers| chunks(drivers, MAX_SCORED_PASSES_AT_ONCE)).collect()
    }

    /// How many of the drivers are probably essential.
    fn essential_drivers(&self) -> usize {
        let threshold = self.estimated_threshold();
        let mut places = vec![usize::MAX; self.query.lists.len()];
        self.drivers.iter().enumerate().for_each(|(place, list)| places[list.0 as usize] = place);
        self.drivers.partition_point(|driver| {
            let is_earlier = |term: &Bm25| places[term.list.0 as usize] < places[driver.0 as usize];
            self.query.score.bound(&|term| if is_earlier(term) { 0.0 } else { term.max_score() }) >= threshold
        })
    }

    fn estimated_threshold(&self) -> f64 {
        let fills_page = |list| self.query.list(list).estimate.is_some_and(|postings| postings >= self.depth() as u64);
        let rarest = self.drivers.iter().copied().find(|&list| fills_page(list));
        self.query.score.bound(&|term| match term.list {
            list if Some(list) == rarest => SHARE_OF_RAREST * term.max_score(),
            list if fills_page(list) => SHARE_OF_OTHERS * term.max_score(),
            _ => 0.0,
        })
    }
}

fn chunks(places: Range<usize>, max_len: usize) -> impl Iterator<Item = Range<usize>> {
    let end = places.end;
    places.step_by(max_len).map(move |start| start..end.min(start + max_len))
}
