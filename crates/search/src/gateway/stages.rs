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
use crate::score::{Bm25, Score};
use crate::tuning::stages::{FEW_ESSENTIAL, RAREST, SHARE_OF_EXPECTED, SHARE_OF_OTHERS};
use std::ops::Range;

const MAX_PASSES_AT_ONCE: usize = 64;
const MAX_SCORED_PASSES_AT_ONCE: usize = 8;

impl Plan<'_> {
    /// The places of the drivers in each stage. None is empty.
    pub(super) fn stages(&self) -> Vec<Range<usize>> {
        let mut stages = self.stages_by_weight();
        // A long list of the longest text must be probed for, or have its rows read. The passes before it often leave it nothing to do.
        let long = u64::from(self.limits.short_list) / 2;
        let cut = self.query.first_of_the_last_text(&self.drivers, long).filter(|_| self.overlap == Overlap::Merged);
        if let Some(cut) = cut
            && let Some(place) = stages.iter().position(|stage| stage.start < cut && cut < stage.end)
        {
            let end = std::mem::replace(&mut stages[place].end, cut);
            stages.insert(place + 1, cut..end);
        }
        stages
    }

    fn stages_by_weight(&self) -> Vec<Range<usize>> {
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
        let (likely, documents) = match &self.presumed {
            Some(presumed) => (&presumed.likely(&self.query.score), presumed.documents),
            None => (&self.query.score, self.query.documents),
        };
        let threshold = self.estimated_threshold(likely, documents);
        let mut places = vec![usize::MAX; self.query.lists.len()];
        self.drivers.iter().enumerate().for_each(|(place, list)| places[list.0 as usize] = place);
        self.drivers.partition_point(|driver| {
            let is_earlier = |term: &Bm25| places[term.list.0 as usize] < places[driver.0 as usize];
            likely.bound(&|term| if is_earlier(term) { 0.0 } else { term.max_score() }) >= threshold
        })
    }

    fn estimated_threshold(&self, score: &Score, all_documents: u64) -> f64 {
        let mut shares = vec![0.0; self.query.lists.len()];
        // Those with all of the words that the page is expected to have, were words independent of each other.
        let mut documents = all_documents as f64;
        for &driver in &self.drivers {
            let postings = self.query.list(driver).estimate.unwrap_or(0) as f64;
            let with_it = documents * postings / all_documents.max(1) as f64;
            shares[driver.0 as usize] = if with_it >= self.depth() as f64 {
                documents = with_it;
                SHARE_OF_EXPECTED
            } else if postings >= self.depth() as f64 {
                SHARE_OF_OTHERS
            } else {
                0.0
            };
        }
        score.bound(&|term| shares[term.list.0 as usize] * term.max_score())
    }
}

fn chunks(places: Range<usize>, max_len: usize) -> impl Iterator<Item = Range<usize>> {
    let end = places.end;
    places.step_by(max_len).map(move |start| start..end.min(start + max_len))
}
