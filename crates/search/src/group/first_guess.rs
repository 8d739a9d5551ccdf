//! Makes the first [guess](super::guesses) of a sort by a number, before any value has been read.
//!
//! A match whose value is read costs ten cache misses, and without a threshold most of the first ones enter the page only to be
//! pushed out again. Two things tell where the page will end at far less cost:
//!
//! - **The codes of the matches that were counted.** These are *postponed*, and ranked when the counting scan has ended.
//! - **The bounds of the lists.** The count tells what share of the postings the page is among, so some share of the blocks or
//!   superblocks has one of those. That holds only if the condition has nothing to do with the order, so after a failure the share
//!   is taken to be larger, and after another the bounds are not asked again.

use super::Peers;
use super::pass::{Execution, Purpose};
use super::pruning::Run;
use super::scan::Cursor;
use super::window::DriverList;
use crate::condition::Condition;
use crate::order::{NormalizedKey, Threshold};
use crate::shortcut::Shortcut;
use crate::tuning::guesses::{
    GROWTH_AFTER_FAILURE, MAX_BEST_PER_BOUND, MAX_POSTINGS_PER_SAMPLED, MAX_POSTPONED, SAMPLED_BEST_BLOCKS,
    SAMPLED_SUPERBLOCKS, SPARE_HITS, STANDARD_DEVIATIONS, UNKNOWN_MATCH_RATE,
};
use crate::tuning::scan::LIVE_SHARE;
use epochal_store::{BLOCK, Masks, SUPERBLOCK};
use std::cmp::Reverse;
use std::ops::Range;

pub struct FirstGuess<'a> {
    /// What all lists are held against.
    pub key: NormalizedKey,
    /// The one that the codes gave, which is seldom too high.
    by_codes: NormalizedKey,
    by_bounds: ByBounds,
    /// Live matches that have been counted and not ranked. It is `None` once no more may wait.
    postponed: Option<Vec<(DriverList<'a>, Masks)>>,
    room: usize,
}

/// How far the guesses by bounds have come. Two states have the share of the postings that the page is taken to be among.
#[derive(Clone, Copy)]
enum ByBounds {
    Untried,
    Tried(f64),
    Due(f64),
    Done,
}

impl FirstGuess<'_> {
    pub fn new(applies: bool) -> Self {
        FirstGuess {
            key: NormalizedKey::MIN,
            by_codes: NormalizedKey::MIN,
            by_bounds: if applies { ByBounds::Untried } else { ByBounds::Done },
            postponed: applies.then(Vec::new),
            room: MAX_POSTPONED,
        }
    }

    pub fn is_made(&self) -> bool {
        self.key > NormalizedKey::MIN
    }

    /// Is told the true threshold after all lists have been held against it. If it was too high, the next is lower.
    pub fn revise(&mut self, threshold: Threshold) {
        let blames_bounds = self.key > threshold.key.max(self.by_codes);
        self.by_bounds = match self.by_bounds {
            ByBounds::Tried(share) if blames_bounds => ByBounds::Due(share * GROWTH_AFTER_FAILURE),
            _ => ByBounds::Done,
        };
        self.key = if blames_bounds { self.by_codes } else { NormalizedKey::MIN };
        self.by_codes = self.key;
    }
}

impl<'a, P: Peers> Execution<'a, P> {
    /// Puts off ranking some live matches. It gives them back if they cannot wait, or are too many.
    pub fn postpone(&mut self, list: &DriverList<'a>, matches: Masks) -> Masks {
        let FirstGuess { postponed: Some(postponed), room, .. } = &mut self.guesses.first else { return matches };
        let Some(left) = room.checked_sub(matches.len()) else {
            *room = 0;
            return matches;
        };
        *room = left;
        self.pruner.prefetch_codes(list, &matches);
        postponed.push((list.clone(), matches));
        Masks::NONE
    }

    /// Ranks those that have been put off. No others are afterwards.
    pub async fn rank_postponed(&mut self) {
        let Some(postponed) = self.guesses.first.postponed.take() else { return };
        // Of a few, nearly all enter the page.
        let are_many = postponed.iter().map(|(_, matches)| matches.len()).sum::<usize>() > self.first_share();
        // A small sample adds little to what the bounds have told.
        let is_telling =
            !self.guesses.first.is_made() || self.guesses.passed * MAX_POSTINGS_PER_SAMPLED >= self.guesses.postings;
        let codes_of = |(list, matches): &(_, _)| {
            if are_many && is_telling { self.pruner.codes(list, matches) } else { Vec::new() }
        };
        let codes = Vec::from_iter(postponed.iter().map(codes_of));
        if let Some(key) = self.guess_by_codes(postponed.iter().map(|(list, _)| list).zip(&codes)) {
            Shortcut::GuessByCodes.note();
            let first = &mut self.guesses.first;
            (first.by_codes, first.key) = (key, key.max(first.key));
        }
        for ((list, mut matches), codes) in postponed.into_iter().zip(codes) {
            // This takes note that the list has been held against the guess.
            self.guess(list.source, Purpose::Rank);
            if !codes.is_empty() {
                let is_competitive = self.pruner.code_reaches(&list, self.guesses.current.key);
                matches = matches.filter(codes.into_iter().map(is_competitive));
            }
            self.rank_counted(&list, matches, true).await;
        }
    }

    fn guess_by_codes<'l>(
        &mut self,
        lists: impl Iterator<Item = (&'l DriverList<'a>, &'l Vec<u32>)>,
    ) -> Option<NormalizedKey>
    where
        'a: 'l,
    {
        let (depth, mut best) = (self.pass.goal.depth, Vec::new());
        lists.for_each(|(list, codes)| self.pruner.append_worst_keys(list, codes, depth, &mut best));
        best.sort_unstable_by_key(|&(key, _)| Reverse(key));
        let key_at = |place: usize| {
            let mut passed = 0;
            best.iter().find_map(|&(key, matches)| {
                passed += matches;
                (passed >= place).then_some(key)
            })
        };
        let likely = self.guesses.place(depth).and_then(key_at);
        key_at(depth).max(likely.map(|key| key.min(self.highest_guess())))
    }

    /// Is shown what a ranking scan from a cursor is about to go through: each list by its place, with its own of the runs.
    pub fn guess_by_bounds(
        &mut self,
        cursor: Cursor,
        lists: impl Iterator<Item = (usize, Range<usize>)>,
        runs: &[Run],
    ) {
        let (of_postings, next) = match self.guesses.first.by_bounds {
            ByBounds::Untried => {
                self.share_of_page(cursor).map_or((1.0, ByBounds::Done), |it| (it, ByBounds::Tried(it)))
            }
            ByBounds::Due(share) => (share, ByBounds::Done),
            ByBounds::Tried(_) | ByBounds::Done => return,
        };
        self.guesses.first.by_bounds = next;
        if of_postings * BLOCK as f64 > MAX_BEST_PER_BOUND {
            return;
        }
        let bounded = lists.filter(|&(place, _)| self.pruner.has_bounds(&self.reader.postings[place]));
        let bounded = Vec::from_iter(bounded.map(|(place, own)| (&self.reader.postings[place], &runs[own])));
        let runs = || bounded.iter().flat_map(|&(list, runs)| runs.iter().map(move |run| (list, run)));
        let blocks = runs().map(|(_, run)| (run.end - run.start) as usize).sum::<usize>();
        // That of the stretches of so many postings which have any of the best.
        let share_with_any = |postings: usize| 1.0 - (-of_postings * postings as f64).exp();
        let key = if of_postings * (SUPERBLOCK * BLOCK) as f64 <= MAX_BEST_PER_BOUND {
            let higher = share_with_any(SUPERBLOCK * BLOCK) * blocks as f64 / SUPERBLOCK as f64;
            key_after(higher as usize, runs().map(|(_, run)| run.best_key))
        } else {
            let share = share_with_any(BLOCK);
            let wanted = (SAMPLED_SUPERBLOCKS * SUPERBLOCK).max((SAMPLED_BEST_BLOCKS / share) as usize);
            let keys = self.pruner.keys_of_blocks(runs().step_by((blocks / wanted).max(1)));
            key_after((share * keys.len() as f64) as usize, keys.into_iter())
        };
        Shortcut::GuessByBounds.note_if(|| key.is_some());
        self.guesses.first.key = self.guesses.first.key.max(key.unwrap_or(NormalizedKey::MIN));
    }

    /// The share of the postings that the page is likely to be among, if the condition has nothing to do with the order.
    fn share_of_page(&self, cursor: Cursor) -> Option<f64> {
        let is_decided = self.sample_len == 0 && self.probed.iter().all(|&probed| probed == 0);
        (is_decided && !self.pruner.is_filtered_by_its_column()).then_some(())?;
        let (count, postings) = (self.counters.total.count() as f64, self.guesses.postings as f64);
        let matches = match self.guesses.postings.saturating_sub(self.postings_left(cursor)) {
            0 if self.pass.condition == Condition::TRUE => LIVE_SHARE * postings,
            0 => UNKNOWN_MATCH_RATE * postings,
            counted => count * postings / counted as f64,
        };
        let depth = self.pass.goal.depth as f64;
        Some((depth + STANDARD_DEVIATIONS * depth.sqrt() + SPARE_HITS) / matches.max(1.0))
    }
}

/// The highest key after so many. Few of them are held at a time.
fn key_after(higher: usize, keys: impl Iterator<Item = NormalizedKey>) -> Option<NormalizedKey> {
    let select = |best: &mut [NormalizedKey]| *best.select_nth_unstable_by_key(higher, |&key| Reverse(key)).1;
    let (mut best, mut floor) = (Vec::new(), NormalizedKey::MIN);
    keys.for_each(|key| {
        if key > floor {
            best.push(key);
            if best.len() > 4 * (higher + 1) {
                floor = select(&mut best);
                best.truncate(higher + 1);
            }
        }
    });
    (higher < best.len()).then(|| select(&mut best))
}
