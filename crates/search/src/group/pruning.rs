//! Dynamic pruning: skips the driver's postings that cannot reach the threshold.
//!
//! Each superblock has a bound on its keys, and the best are visited first. For a sort by a field, the bounds of its blocks
//! come next, and then each posting's code. Those of scores are in [`score_bounds`](super::score_bounds).

use super::probe::ListReader;
use super::score_bounds::ScoreBounds;
use super::window::{DriverList, ListTest, Presence};
use crate::condition::{Condition, Predicate};
use crate::order::{self, NormalizedKey, Threshold};
use crate::score::Score;
use crate::shortcut::Shortcut;
use crate::step::Pass;
use crate::tuning::scan::{GROWTH, MAX_CANDIDATES};
use epochal_model::{ColumnId, Nearness, Seq, SortBy, SortKey, Term, number};
use epochal_store::{Bounds, Interval, Masks, Numbers, Part, Postings, SUPERBLOCK, Snapshot};
use std::ops::{Range, RangeInclusive};

/// Some consecutive blocks of one superblock, and the best key that a posting in them can have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub best_key: NormalizedKey,
    /// Of equal runs the newest is best, since ties go to the newest version.
    pub end: u32,
    pub start: u32,
}

pub struct Pruner<'a> {
    by: &'a SortKey,
    /// A match with a higher key comes before `search_after`.
    ceiling: NormalizedKey,
    /// The values that a filter requires of the field that is sorted by.
    allowed: Option<RangeInclusive<i64>>,
    /// Set if the best scores come first, once the terms have their weights.
    scores: Option<ScoreBounds<'a>>,
}

impl<'a> Pruner<'a> {
    pub fn new(by: &'a SortKey, ceiling: NormalizedKey, pass: &Pass) -> Pruner<'a> {
        let allowed = pass.condition.clauses().iter().find_map(|clause| match (clause, &by.by) {
            (Condition::Column { column, predicate, .. }, SortBy::Field(field, _)) if *column == field.column() => {
                let Predicate::NumberRange(low, high) = **predicate else { return None };
                Some(low..=high)
            }
            _ => None,
        });
        Pruner { by, ceiling, allowed, scores: None }
    }

    pub fn set_score(&mut self, snapshot: &'a Snapshot, pass: &Pass, score: &Score, tests: &[ListTest]) {
        let bounds = || ScoreBounds::new(snapshot, self.by, pass, score, tests);
        self.scores = order::is_led_by_score(&pass.goal.sort).then(bounds);
    }

    /// See [`FullClasses::note`](super::ties::FullClasses::note).
    pub fn note_full_class(&mut self, class: u128, floor: Seq) {
        self.scores.iter_mut().for_each(|scores| scores.full_classes.note(class, floor));
    }

    /// The bounds of scores, if they have just read the frequencies of these postings.
    pub fn knowing(&self, list: &DriverList<'a>, postings: &Masks) -> Option<&ScoreBounds<'a>> {
        self.scores.as_ref().filter(|scores| scores.has_read(list, postings))
    }

    /// Cuts some blocks of one of the driver's lists into their superblocks.
    pub fn append_runs(
        &mut self,
        (part, postings): (Part<'a>, Postings<'a>),
        blocks: Range<usize>,
        runs: &mut Vec<Run>,
    ) {
        let superblocks = blocks.start / SUPERBLOCK..blocks.end.div_ceil(SUPERBLOCK);
        let blocks_of =
            |number: usize| (number * SUPERBLOCK).max(blocks.start)..((number + 1) * SUPERBLOCK).min(blocks.end);
        let mut add = |number: usize, best_key: NormalizedKey| {
            let Range { start, end } = blocks_of(number);
            runs.push(Run { best_key, end: end as u32, start: start as u32 });
        };
        if let Some(numbers) = self.sorted_numbers(part) {
            let best_allowed = self.best_allowed(numbers);
            postings.each_superblock_bounds(numbers, superblocks, |number, bounds| {
                add(number, self.best_within(bounds).min(best_allowed));
            });
        } else if let Some(scores) = &mut self.scores {
            scores.each_best_key(part, postings, superblocks, add);
        } else {
            superblocks.for_each(|number| add(number, self.best_by_seq(part, postings, blocks_of(number))));
        }
    }

    /// A key that parts with half of the driver's postings may reach. Where newer parts have higher values, as with dates, the
    /// first matches tell nothing of the rest. It is the lowest key for any order but that of a number or of the best scores.
    pub fn typical_best(&self, driver: &ListReader<'a>) -> NormalizedKey {
        if self.scores.is_some() {
            return NormalizedKey::MAX;
        }
        let best = |part| self.sorted_numbers(part).map_or(NormalizedKey::MIN, |it| self.best_within(it.bounds()));
        let mut parts = Vec::from_iter(driver.postings.iter().map(|(part, postings, _)| (best(*part), postings.len())));
        parts.sort_unstable();
        let mut left = parts.iter().map(|(_, postings)| postings).sum::<usize>() / 2;
        let is_past_half = |(_, postings): &(_, usize)| left.checked_sub(*postings).map(|less| left = less).is_none();
        parts.into_iter().find(is_past_half).map_or(NormalizedKey::MIN, |(key, _)| key)
    }

    /// Whether a filter has a say in which values of the column that is sorted by can match.
    pub fn is_filtered_by_its_column(&self) -> bool {
        self.allowed.is_some()
    }

    /// Whether one of the driver's lists has bounds for each block in that column.
    pub fn has_bounds(&self, (part, postings, _): &(Part<'a>, Postings<'a>, &Term)) -> bool {
        !part.is_memtable() && self.sorted_numbers(*part).is_some_and(|it| postings.block_bounds(it).is_some())
    }

    /// The best key of each block of some runs, in such lists.
    pub fn keys_of_blocks<'r>(
        &self,
        runs: impl Iterator<Item = (&'r (Part<'a>, Postings<'a>, &'a Term), &'r Run)>,
    ) -> Vec<NormalizedKey>
    where
        'a: 'r,
    {
        let runs = Vec::from_iter(runs.filter_map(|((part, postings, _), run)| {
            let (bounds, blocks) =
                (postings.block_bounds(self.sorted_numbers(*part)?)?, run.start as usize..run.end as usize);
            bounds.prefetch(blocks.clone());
            Some((bounds, blocks))
        }));
        let mut keys = Vec::with_capacity(runs.len() * SUPERBLOCK);
        runs.into_iter().for_each(|(bounds, blocks)| bounds.each(blocks, |_, it| keys.push(self.best_within(it))));
        keys
    }

    /// The codes that some postings have in the column that is sorted by. There are none unless the list has codes of a byte.
    pub fn codes(&self, list: &DriverList<'a>, postings: &Masks) -> Vec<u32> {
        let mut codes = Vec::new();
        let numbers = self.sorted_numbers(list.sieve.part).filter(|it| it.has_codes_of_a_byte());
        numbers.inspect(|&numbers| _ = list.sieve.append_codes(numbers, postings, &mut codes));
        codes
    }

    /// Starts loading the first of those.
    pub fn prefetch_codes(&self, list: &DriverList<'a>, postings: &Masks) {
        self.sorted_numbers(list.sieve.part).inspect(|&numbers| list.sieve.prefetch_codes(numbers, postings));
    }

    /// Appends the worst key that each of the best of some such codes can stand for, with how often it comes, until those are so many.
    pub fn append_worst_keys(
        &self,
        list: &DriverList<'a>,
        codes: &[u32],
        mut wanted: usize,
        keys: &mut Vec<(NormalizedKey, usize)>,
    ) {
        let numbers = self.sorted_numbers(list.sieve.part).filter(|_| !codes.is_empty());
        let Some(values_of) = numbers.and_then(|it| it.decoder()) else { return };
        let mut counts = [0u32; 1 << u8::BITS];
        codes.iter().for_each(|&code| counts[code as u8 as usize] += 1);
        for place in 0..=u8::MAX {
            let code = if self.by.descending { u8::MAX - place } else { place };
            let count = counts[usize::from(code)] as usize;
            let Some(values) = (count > 0).then(|| values_of(code.into())).flatten() else { continue };
            let worst = if self.by.descending { *values.start() } else { *values.end() };
            keys.push((order::number_key(self.by, Some(worst)), count));
            wanted = wanted.saturating_sub(count);
            if wanted == 0 {
                return;
            }
        }
    }

    /// Tells whether a posting with such a code may have a key this high.
    pub fn code_reaches(&self, list: &DriverList<'a>, least: NormalizedKey) -> impl Fn(u32) -> bool + use<> {
        let Interval { values, or_missing } = self.interval(least);
        let codes = self.sorted_numbers(list.sieve.part).and_then(|it| it.possible_codes(&values));
        let codes = codes.unwrap_or(0..u32::MAX);
        move |code| codes.contains(&code) | or_missing & (code == 0)
    }

    /// The column that its bounds go by.
    pub fn column(&self) -> Option<ColumnId> {
        if let SortBy::Field(field, _) = self.by.by { Some(field.column()) } else { None }
    }

    /// Starts loading what ranking a list begins with.
    pub fn prefetch(&self, part: Part<'a>, postings: Postings<'a>) {
        if !part.is_memtable() {
            postings.prefetch_for_scan(self.sorted_numbers(part));
        }
    }

    /// Whether [`competitive`](Self::competitive) may read a row for each posting of a list that has codes.
    pub fn reads_rows(&self, list: &DriverList<'a>) -> bool {
        self.sorted_numbers(list.sieve.part).is_some_and(|it| !it.is_multi_valued() && !list.sieve.has_codes_of(it))
    }

    /// Drops whole blocks by their bounds.
    pub fn skim(&mut self, list: &DriverList<'a>, least: NormalizedKey, mut wanted: Masks) -> Masks {
        match (self.sorted_numbers(list.sieve.part), &mut self.scores) {
            (Some(numbers), _) => list.sieve.skim(numbers, &self.interval(least), wanted),
            (None, Some(scores)) => scores.skim(list, least, wanted),
            (None, None) if self.by.by == SortBy::Seq => {
                let seqs = self.interval(least).values;
                let seq = |number: i64| number.max(0) as Seq;
                wanted.keep_places(list.sieve.postings.places_in(&(seq(*seqs.start())..seq(*seqs.end()) + 1)));
                wanted
            }
            (None, None) => wanted,
        }
    }

    /// The same for all of some runs, if the list has bounds in the column that is sorted by.
    pub fn skim_runs(
        &self,
        list: &DriverList<'a>,
        least: NormalizedKey,
        runs: impl Iterator<Item = Range<usize>> + Clone,
    ) -> Option<Masks> {
        list.sieve.skim_blocks(self.sorted_numbers(list.sieve.part)?, &self.interval(least), runs)
    }

    /// The postings whose keys may be this high.
    pub fn competitive(
        &mut self,
        list: &DriverList<'a>,
        presence: &mut Presence,
        least: NormalizedKey,
        wanted: Masks,
    ) -> Masks {
        if wanted.is_empty() {
            return wanted;
        } else if let SortBy::Nearness(nearness) = &self.by.by {
            return near_enough(nearness, list, least, wanted);
        }
        match (self.sorted_numbers(list.sieve.part), &mut self.scores) {
            (Some(numbers), _) => list.sieve.possibly_within(numbers, &self.interval(least), wanted),
            (None, Some(scores)) if least > Threshold::NONE.key => scores.competitive(list, presence, least, wanted),
            (None, _) => match self.near_enough(list.sieve.part, least) {
                Some((points, band)) => list.sieve.within(points, &band, wanted).possible,
                None => wanted,
            },
        }
    }

    /// Takes out some postings to be ranked before the others: so many of the best, if codes tell which those are, and otherwise
    /// more of the newest.
    pub fn take_first(&self, list: &DriverList<'a>, postings: &mut Masks, share: usize) -> Masks {
        if postings.len() / 2 <= share {
            return std::mem::take(postings);
        }
        let most = (GROWTH * share).min(MAX_CANDIDATES);
        let Some(numbers) = self.sorted_numbers(list.sieve.part).filter(|&it| list.sieve.has_codes_of(it)) else {
            return postings.take_newest(most);
        };
        let newest = postings.take_newest(MAX_CANDIDATES);
        let mut best =
            list.sieve.leading(numbers, self.by.descending, &newest, share).unwrap_or_else(|| newest.clone());
        let best = best.take_newest(most);
        *postings = std::mem::take(postings) | (newest - &best);
        best
    }

    /// If the nearest come first, the points, and the band of latitudes outside which none is near enough.
    fn near_enough(&self, part: Part<'a>, least: NormalizedKey) -> Option<(Numbers<'a>, Interval)> {
        let SortKey { by: SortBy::Distance(sort), descending: false, missing_first, .. } = self.by else { return None };
        let farthest = number::to_f64(i64::try_from(least.checked_neg()?).ok()?);
        let values = sort.origin.numbers_within(Some(farthest * sort.unit).filter(|metres| metres.is_finite())?);
        Some((part.numbers(sort.field.column())?, Interval { values, or_missing: *missing_first }))
    }

    fn sorted_numbers(&self, part: Part<'a>) -> Option<Numbers<'a>> {
        let SortBy::Field(field, _) = self.by.by else { return None };
        part.numbers(field.column())
    }

    /// No match in a column's part has a higher key. Without this, a page of the cheapest from some price on would read the
    /// row of every posting whose code is that of the price.
    fn best_allowed(&self, numbers: Numbers<'a>) -> NormalizedKey {
        // Of a row's several values, one may pass the filter and another be sorted by.
        let Some(allowed) = self.allowed.as_ref().filter(|_| !numbers.is_multi_valued()) else {
            return NormalizedKey::MAX;
        };
        Shortcut::BoundedByFilter.note();
        let allowed = numbers.tighten(allowed);
        order::number_key(self.by, Some(if self.by.descending { *allowed.end() } else { *allowed.start() }))
    }

    /// The values whose keys are from this one up to the ceiling.
    fn interval(&self, least: NormalizedKey) -> Interval {
        Shortcut::PrunedByField.note_if(|| least > Threshold::NONE.key && self.column().is_some());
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

    fn best_by_seq(&self, part: Part<'a>, postings: Postings<'a>, blocks: Range<usize>) -> NormalizedKey {
        match self.by.by {
            SortBy::Seq | SortBy::SeqNo if self.by.descending => order::seq_key(self.by, postings.last(blocks.end - 1)),
            SortBy::Seq => {
                order::seq_key(self.by, blocks.start.checked_sub(1).map_or(part.seqs().start, |it| postings.last(it)))
            }
            _ => NormalizedKey::MAX,
        }
    }
}

/// The postings of a cell whose codes give a bound that is as high as a key.
fn near_enough(nearness: &Nearness, list: &DriverList, least: NormalizedKey, wanted: Masks) -> Masks {
    let Ok(least) = i64::try_from(least) else { return wanted };
    let (mut places, mut bounds) = (Vec::with_capacity(wanted.len()), super::nearest::Bounds::default());
    wanted.append_places(&mut places);
    bounds.read(nearness, (list.term, nearness.cosine_of(list.term)), &list.sieve.postings, &places);
    wanted.filter(bounds.each.into_iter().map(|bound| number::from_f64(bound) >= least))
}
