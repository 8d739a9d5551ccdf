//! Guesses the final threshold from the part of the driver that has been ranked, after Donjerkovic and Ramakrishnan (1999).
//!
//! A tenth of the postings has about a tenth of the top k. So the key of the match in that place, with a margin, is a far better
//! threshold for the rest than that of the k-th. A guess decides only what is looked at first: each list that was held against one
//! which the true threshold has not reached in the end is ranked again. A sort by a number has a
//! [first guess](super::first_guess) before it has any hit.

use super::Peers;
use super::first_guess::FirstGuess;
use super::pass::{Execution, Purpose};
use crate::order::{NormalizedKey, Threshold};
use crate::shortcut::Shortcut;
use crate::tuning::guesses::{MIN_NOMINEES, SPARE_HITS, STANDARD_DEVIATIONS};

pub struct Guesses<'a> {
    /// The driver's postings within the pass's seqs, and those that the scans have come to.
    pub postings: usize,
    pub passed: usize,
    /// What the list at hand is held against.
    pub current: Threshold,
    /// No guess is higher, once this has been worked out. See [`Pruner::typical_best`](super::pruning::Pruner::typical_best).
    highest: Option<NormalizedKey>,
    /// Each list that has been held against a guess, with the highest.
    used: Vec<(usize, NormalizedKey)>,
    /// Whether a sample has shown that nominees are to be expected throughout the driver.
    pub are_for_nominees: bool,
    pub first: FirstGuess<'a>,
}

impl<'a> Guesses<'a> {
    pub fn new(postings: usize, first: FirstGuess<'a>) -> Guesses<'a> {
        Guesses {
            postings,
            passed: 0,
            current: Threshold::NONE,
            highest: None,
            used: Vec::new(),
            are_for_nominees: false,
            first,
        }
    }

    /// Ends the guessing by hits. Gives the lists that may have more hits, given the true threshold.
    pub fn take_wrong(&mut self, threshold: Threshold) -> Vec<usize> {
        (self.passed, self.current) = (self.postings, Threshold::NONE);
        let mut wrong = Vec::from_iter(self.used.drain(..).filter(|it| it.1 > threshold.key).map(|(list, _)| list));
        wrong.sort_unstable();
        wrong.dedup();
        Shortcut::RankedAgain.note_if(|| !wrong.is_empty());
        self.first.revise(threshold);
        wrong
    }

    /// The place among the matches so far that is unlikely to be among the best so many of all, if it is before theirs.
    pub fn place(&self, k: usize) -> Option<usize> {
        let share = (self.passed as f64 / self.postings.max(1) as f64).min(1.0);
        let expected = k as f64 * share;
        let place = expected + STANDARD_DEVIATIONS * (expected * (1.0 - share)).sqrt() + SPARE_HITS;
        Some(place.ceil() as usize).filter(|&place| place < k)
    }
}

impl<P: Peers> Execution<'_, P> {
    /// Brings the guesses up to date, for more postings of one of the driver's lists.
    pub fn guess(&mut self, list: usize, purpose: Purpose) {
        let guesses = &mut self.guesses;
        let for_page = guesses.place(self.pass.goal.depth).and_then(|place| self.top_k.key_at(place));
        let for_nominees =
            guesses.place(self.nominees.k).filter(|_| guesses.are_for_nominees && purpose == Purpose::Nominate);
        let for_nominees = for_nominees.and_then(|place| self.nominees.key_at(place.max(MIN_NOMINEES)));
        let [for_page, for_nominees] = [for_page, for_nominees].map(|key| key.map(|key| key.min(self.highest_guess())));
        let guesses = &mut self.guesses;
        guesses.current = Threshold::NONE;
        if let Some(key) = for_page.max(Some(guesses.first.key).filter(|&key| key > NormalizedKey::MIN)) {
            Shortcut::Guess.note();
            guesses.current.key = key;
            match guesses.used.last_mut().filter(|last| last.0 == list) {
                Some((_, used)) => *used = key.max(*used),
                None => guesses.used.push((list, key)),
            }
        }
        if let Some(key) = for_nominees {
            self.nominees.threshold = self.nominees.threshold.max(Threshold { key, seq: 0 });
        }
    }

    /// No guess from the first matches is higher.
    pub fn highest_guess(&mut self) -> NormalizedKey {
        *self.guesses.highest.get_or_insert_with(|| self.pruner.typical_best(self.reader))
    }

    /// So many candidates are enough to raise the threshold, or the guess at it.
    pub fn least_share(&self) -> usize {
        self.guesses.place(self.pass.goal.depth).map_or(usize::MAX, |place| place + 4).min(self.first_share() / 2)
    }

    /// How many more nominees that takes.
    pub fn nominees_missing(&self) -> usize {
        let place = self.guesses.place(self.nominees.k).filter(|_| self.guesses.are_for_nominees);
        self.nominees.wanted(place.map_or(usize::MAX, |place| place.max(MIN_NOMINEES)))
    }
}
