//! Dynamic pruning: skips the driver's postings that cannot reach the threshold.
//!
//! For a sort by a field, the bound is the column's block maximum and then each posting's code. For a score it is, as in
//! Block-Max WAND (Ding and Suel, 2011), BM25 at the block's highest frequency and shortest length. Signatures then sort
//! the postings into classes by which words they may have and repeat, and each class has a longest competitive length.

use super::prefilter::Presence;
use crate::condition::ListId;
use crate::order::{self, NormalizedKey, Threshold};
use crate::score::{Bm25, Score};
use crate::step::Pass;
use epochal_model::{FieldId, Seq, Signature, SortBy, SortKey};
use epochal_store::{Bounds, Interval, Masks, Numbers, Part, Postings, SUPERBLOCK, Superblock};
use foldhash::HashMap;
use smallvec::SmallVec;
use std::collections::BinaryHeap;
use std::ops::Range;

/// Postings are told apart by how many optional words they may have, up to so many.
const COUNTED_WORDS: usize = 4;
/// Covers the rounding of a sum that is not added in the score's own order.
const ROUNDING: f64 = 1.0 + 1e-5;

/// Some consecutive blocks of one superblock, and the best key that a posting in them can have.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub best_key: NormalizedKey,
    /// Of equal runs the newest is best, since ties go to the newest version.
    pub end: usize,
    pub start: usize,
}

pub struct Pruner<'a> {
    by: &'a SortKey,
    /// A match with a higher key comes before `search_after`.
    ceiling: NormalizedKey,
    /// Set if the best scores come first, once the terms have their weights.
    scores: Option<ScoreBounds>,
}

impl<'a> Pruner<'a> {
    pub fn new(by: &'a SortKey, ceiling: NormalizedKey) -> Pruner<'a> {
        Pruner { by, ceiling, scores: None }
    }

    pub fn set_score(&mut self, pass: &Pass, score: &Score, presence: &Presence) {
        self.scores = order::is_led_by_score(&pass.goal.sort).then(|| ScoreBounds::new(pass, score, presence));
    }

    /// Cuts some blocks of a list into runs, to be taken best first.
    pub fn runs(
        &self,
        part: Part<'a>,
        postings: Postings<'a>,
        blocks: Range<usize>,
        has_codes: bool,
    ) -> BinaryHeap<Run> {
        let numbers = self.sorted_numbers(part);
        // Without codes each posting of a run costs a row, so runs are as short as the bounds allow.
        let len = if has_codes || !numbers.is_some_and(|it| postings.has_block_bounds(it)) { SUPERBLOCK } else { 1 };
        let mut runs: Vec<Run> = (blocks.start / len..blocks.end.div_ceil(len))
            .map(|run| (run * len).max(blocks.start)..((run + 1) * len).min(blocks.end))
            .map(|Range { start, end }| Run { best_key: NormalizedKey::MIN, end, start })
            .collect();
        match numbers {
            Some(numbers) => postings.each_bounds(numbers, blocks.clone(), |block, bounds| {
                let best = &mut runs[block / len - blocks.start / len].best_key;
                *best = self.best_within(bounds).max(*best);
            }),
            None => runs.iter_mut().for_each(|run| run.best_key = self.best_of_run(part, postings, run)),
        }
        runs.into()
    }

    /// Drops whole blocks by their bounds.
    pub fn skim(
        &mut self,
        part: Part<'a>,
        superblock: &mut Superblock<'a>,
        least: NormalizedKey,
        wanted: Masks,
    ) -> Masks {
        match (self.sorted_numbers(part), &mut self.scores) {
            (Some(numbers), _) => superblock.skim(numbers, &self.interval(least), wanted).possible,
            (None, Some(scores)) => scores.skim(self.by, part, superblock, least, wanted),
            (None, None) if self.by.by == SortBy::Seq => {
                let seqs = self.interval(least).values;
                let seq = |number: i64| number.max(0) as Seq;
                wanted & superblock.select(superblock.blocks(), &(seq(*seqs.start())..seq(*seqs.end()) + 1))
            }
            (None, None) => wanted,
        }
    }

    /// The postings whose keys may be this high.
    pub fn competitive(
        &mut self,
        part: Part<'a>,
        superblock: &mut Superblock<'a>,
        presence: &mut Presence,
        least: NormalizedKey,
        wanted: Masks,
    ) -> Masks {
        match (self.sorted_numbers(part), &mut self.scores) {
            _ if wanted.is_empty() => wanted,
            (Some(numbers), _) => superblock.within(numbers, &self.interval(least), wanted).possible,
            (None, Some(scores)) if least > Threshold::NONE.key => {
                scores.competitive(self.by, part, superblock, presence, least, wanted)
            }
            (None, _) => wanted,
        }
    }

    fn sorted_numbers(&self, part: Part<'a>) -> Option<Numbers<'a>> {
        let SortBy::Field(field, _) = self.by.by else { return None };
        part.numbers(field.column())
    }

    /// The values whose keys are from this one up to the ceiling.
    fn interval(&self, least: NormalizedKey) -> Interval {
        let (low, high) = match self.by.descending {
            true => (least, self.ceiling),
            false => (self.ceiling.saturating_neg(), least.saturating_neg()),
        };
        let clamp = |key: NormalizedKey| key.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        Interval {
            values: clamp(low)..=clamp(high),
            or_missing: (least..=self.ceiling).contains(&order::number_key(self.by, None)),
        }
    }

    #[inline]
    fn best_within(&self, Bounds { min, max, missing }: Bounds) -> NormalizedKey {
        let best = (min <= max).then_some(if self.by.descending { max } else { min });
        order::number_key(self.by, best.filter(|_| !(missing && self.by.missing_first)))
    }

    fn best_of_run(&self, part: Part<'a>, postings: Postings<'a>, run: &Run) -> NormalizedKey {
        match (self.by.by, &self.scores) {
            (_, Some(scores)) => order::score_key(self.by, scores.highest),
            (SortBy::Seq, _) if self.by.descending => order::seq_key(self.by, postings.last(run.end - 1)),
            (SortBy::Seq, _) => {
                order::seq_key(self.by, run.start.checked_sub(1).map_or(part.seqs().start, |it| postings.last(it)))
            }
            _ => NormalizedKey::MAX,
        }
    }
}

/// Upper bounds of a score, for classes of the driver's postings.
struct ScoreBounds {
    score: Score,
    highest: f64,
    driver: ListId,
    /// The text whose lengths the bounds go by: that of the driver, or else that of its signatures.
    text: Option<FieldId>,
    /// If the driver's word is scored, the bits of the signatures that repeat it.
    driver_repeated: Option<Signature>,
    /// The other scored words that signatures cover.
    words: SmallVec<[Word; 4]>,
    bounds: HashMap<(Class, u8), f64>,
}

struct Word {
    id: ListId,
    /// Its place among the tests of [`Presence`].
    test: usize,
    repeated: Signature,
    is_required: bool,
}

/// What is known of some postings' frequencies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Class {
    /// Only that the driver's is at most this.
    Driver(u32),
    /// None of the driver and the [`Word`]s is repeated, and at most so many that are optional are present.
    Once(usize),
}

impl ScoreBounds {
    fn new(pass: &Pass, score: &Score, presence: &Presence) -> ScoreBounds {
        let mut text = None;
        let mut driver_repeated = None;
        let mut words = SmallVec::new();
        score.for_each_term(&mut |term| {
            let test = presence.tests.iter().position(|test| test.id == term.list);
            if let Some((test, repeated)) = test.and_then(|test| Some((test, presence.tests[test].repeated?))) {
                let is_required = pass.condition.clauses().iter().any(|clause| clause.as_list() == Some(term.list));
                words.push(Word { id: term.list, test, repeated, is_required });
                text = Some(term.field);
            } else if term.list == pass.driver && term.is_text {
                let driver = pass.lists.iter().find(|list| list.id == pass.driver).and_then(|list| list.terms.first());
                driver_repeated = driver.map(|word| Signature::of_repeated(word.as_bytes()));
                text = Some(term.field);
            }
        });
        let highest = score.bound(&Bm25::max_score);
        let bounds = HashMap::default();
        ScoreBounds { score: score.clone(), highest, driver: pass.driver, text, driver_repeated, words, bounds }
    }

    fn lengths<'a>(&self, part: Part<'a>) -> Option<Numbers<'a>> {
        part.numbers(self.text?.column())
    }

    fn skim<'a>(
        &mut self,
        by: &SortKey,
        part: Part<'a>,
        superblock: &Superblock<'a>,
        least: NormalizedKey,
        mut wanted: Masks,
    ) -> Masks {
        if order::score_key(by, self.highest) < least {
            return Masks::NONE;
        }
        // Other words may be repeated any number of times, which leaves the driver's bounds nothing to decide.
        let is_worthwhile = self.driver_repeated.is_some() && self.words.is_empty() && least > Threshold::NONE.key;
        let Some(lengths) = self.lengths(part).filter(|_| is_worthwhile) else { return wanted };
        let frequencies = superblock.max_frequencies();
        superblock.each_bounds(lengths, |place, lengths| {
            let shortest = lengths.min.clamp(0, u8::MAX.into()) as u8;
            if order::score_key(by, self.bound(Class::Driver(frequencies[place]), shortest)) < least {
                wanted.0[place] = 0;
            }
        });
        wanted
    }

    fn competitive<'a>(
        &mut self,
        by: &SortKey,
        part: Part<'a>,
        superblock: &mut Superblock<'a>,
        presence: &mut Presence,
        least: NormalizedKey,
        wanted: Masks,
    ) -> Masks {
        if order::score_key(by, self.highest) < least {
            return Masks::NONE;
        }
        let Some(lengths) = self.lengths(part) else { return wanted };
        let mut repeating = Masks::NONE;
        // At each place, the postings that may have more than so many optional words.
        let mut more_than = [Masks::NONE; COUNTED_WORDS];
        for word in &self.words {
            let present = presence.of(word.test, superblock, wanted).possible;
            repeating = repeating | superblock.signed_with(word.repeated, present);
            if !word.is_required {
                for count in (1..COUNTED_WORDS).rev() {
                    more_than[count] = more_than[count] | more_than[count - 1] & present;
                }
                more_than[0] = more_than[0] | present;
            }
        }
        if let Some(repeated) = self.driver_repeated {
            let suspects = match superblock.has_codes() || !self.words.is_empty() {
                true => superblock.signed_with(repeated, wanted - repeating),
                false => wanted,
            };
            repeating = repeating | superblock.repeating(suspects);
        }

        let mut competitive = Masks::NONE;
        let mut add = |bounds: &mut ScoreBounds, class: Class, postings: Masks| {
            if !postings.is_empty()
                && let Some(longest) = bounds.longest(by, class, least)
            {
                // A document without the text may score by its other fields.
                let interval = Interval { values: i64::MIN..=longest.into(), or_missing: true };
                competitive = competitive | superblock.within(lengths, &interval, postings).possible;
            }
        };
        let mut rest = wanted - repeating;
        for (count, more) in more_than.into_iter().enumerate() {
            add(self, Class::Once(count), rest - more);
            rest = rest & more;
        }
        add(self, Class::Once(usize::MAX), rest);
        add(self, Class::Driver(u32::MAX), repeating);
        competitive
    }

    /// The highest length code at which a class is competitive, if it is at any.
    fn longest(&mut self, by: &SortKey, class: Class, least: NormalizedKey) -> Option<u8> {
        let mut is_competitive = |length: u8| order::score_key(by, self.bound(class, length)) >= least;
        let mut longest = is_competitive(0).then_some(0)?;
        for bit in (0..u8::BITS).rev() {
            longest |= u8::from(is_competitive(longest | 1 << bit)) << bit;
        }
        Some(longest)
    }

    /// The highest score in a class, among texts whose length code is at least this.
    fn bound(&mut self, class: Class, length: u8) -> f64 {
        if let Some(&known) = self.bounds.get(&(class, length)) {
            return known;
        }
        let bound = match class {
            Class::Driver(frequency) => self.score.bound(&|term| match term.list == self.driver && term.is_text {
                true => term.score(frequency, term.norm(length.into())),
                false => term.max_score(),
            }),
            Class::Once(optional) => self.bound_once(optional, length),
        };
        *self.bounds.entry((class, length)).or_insert(bound)
    }

    fn bound_once(&self, optional: usize, length: u8) -> f64 {
        let word = |term: &Bm25| self.words.iter().find(|word| word.id == term.list);
        let once = |term: &Bm25| term.score(1, term.norm(length.into()));
        let bound = |with_optional: bool| {
            self.score.bound(&|term| match word(term) {
                Some(word) if !word.is_required && !with_optional => 0.0,
                Some(_) => once(term),
                None if term.list == self.driver && term.is_text => once(term),
                None => term.max_score(),
            })
        };
        if optional == 0 {
            return bound(false);
        } else if !self.score.is_bounded_by_sum() {
            return bound(true);
        }
        let mut gains = Vec::new();
        self.score.for_each_term(&mut |term| gains.extend(word(term).filter(|it| !it.is_required).map(|_| once(term))));
        gains.sort_by(|a, b| b.total_cmp(a));
        let gain: f64 = gains.into_iter().take(optional).map(f64::from).sum();
        bound(true).min((bound(false) + gain) * ROUNDING)
    }
}
