//! Telling which postings may enter the page, by the column on which their merit depends: the sort field, or the
//! lengths of the term's field.

use super::judge::Judge;
use super::sieve::Aim;
use crate::condition::ListId;
use crate::order::{self, Bar, Merit};
use crate::score::Bm25;
use crate::step::List;
use epochal_model::{Seq, SortBy};
use epochal_store::{BlockBounds, Bounds, Detail, Inline, Mask, Part, Postings};
use std::ops::RangeInclusive;

const LONGEST_CODE: i64 = u8::MAX as i64;

/// That column, beside one term's postings in one part.
pub struct Lead<'a> {
    judge: &'a Judge<'a>,
    list: ListId,
    postings: Postings<'a>,
    pub values: Inline<'a>,
    bounds: BlockBounds<'a>,
    /// What the condition demands of the sort field.
    demanded: RangeInclusive<i64>,
    /// What [`Lead::longest`] has worked out, for the bar's merit and a frequency.
    longest: Vec<((Merit, u32), i64)>,
}

impl<'a> Lead<'a> {
    pub fn new(judge: &'a Judge<'a>, list: &List, part: Part<'a>, postings: Postings<'a>) -> Option<Lead<'a>> {
        let demanded = judge.sorted_range();
        let (field, detail) = match judge.key.by {
            // The hits may then lie anywhere in a block's range.
            SortBy::Field(field, _) if judge.task.after.is_some() || demanded.is_some() => (field, Detail::Full),
            SortBy::Field(field, _) if judge.key.descending => (field, Detail::Highest),
            SortBy::Field(field, _) => (field, Detail::Lowest),
            SortBy::Score if judge.key.descending && list.scored => {
                let mut field = None;
                judge.score.for_each_term(&mut |term| {
                    if term.list == list.id && term.is_text {
                        field = Some(term.field);
                    }
                });
                (field?, Detail::Full)
            }
            _ => return None,
        };
        Some(Lead {
            judge,
            list: list.id,
            postings,
            values: part.inline(postings, part.numbers(field.column())?, detail)?,
            bounds: postings.bounds(field.column()),
            demanded: demanded.unwrap_or(i64::MIN..=i64::MAX),
            longest: Vec::new(),
        })
    }

    /// Those of a block's `wanted` postings that may enter the page.
    pub fn hopeful(&mut self, block: usize, newest: Seq, aim: Aim, wanted: Mask) -> Mask {
        if aim.bar == Bar::NONE {
            return wanted;
        }
        let key = self.judge.key;
        let least = aim.bar.merit.saturating_add((newest < aim.bar.seq).into());
        if key.by != SortBy::Score {
            let most = aim.ceiling.unwrap_or(Merit::MAX);
            let ends = if key.descending { [least, most] } else { [most, least].map(Merit::saturating_neg) };
            let [low, high] = ends.map(|end| end.clamp(i64::MIN.into(), i64::MAX.into()) as i64);
            let (low, high) = (low.max(*self.demanded.start()), high.min(*self.demanded.end()));
            return wanted & self.within(block, low..=high, order::number_merit(key, None) >= least);
        }

        let once = wanted & self.short_enough(block, least, 1);
        let repeating = if once == wanted { 0 } else { wanted & self.postings.repeating(block) };
        once | if repeating == 0 {
            0
        } else {
            repeating & self.short_enough(block, least, self.postings.max_frequency(block))
        }
    }

    /// The postings of a block that could reach a merit, if they had this frequency.
    fn short_enough(&mut self, block: usize, merit: Merit, frequency: u32) -> Mask {
        match self.longest(merit, frequency) {
            LONGEST_CODE => Mask::MAX,
            longest => self.within(block, i64::MIN..=longest, false),
        }
    }

    fn within(&mut self, block: usize, range: RangeInclusive<i64>, or_missing: bool) -> Mask {
        let Bounds { min, max, missing } = self.bounds.get(block);
        let is_possible = min <= *range.end() && *range.start() <= max || missing && or_missing;
        if is_possible { self.values.within(block, &range, or_missing).0 } else { 0 }
    }

    /// The highest code of a length at which the term can reach a merit with this frequency, or -1.
    fn longest(&mut self, merit: Merit, frequency: u32) -> i64 {
        if let Some(&(_, known)) = self.longest.iter().rev().take(8).find(|(key, _)| *key == (merit, frequency)) {
            return known;
        }
        let mut field = None;
        self.judge.score.for_each_term(&mut |term| field = field.or((term.list == self.list).then_some(term.field)));
        let reaches = |code: i64| {
            let share = |term: &Bm25| match term.list == self.list {
                true => term.share(frequency, term.density(code)),
                false if Some(term.field) == field => term.best_share_at(code),
                false => term.best_share(),
            };
            self.judge.score_merit(self.judge.score.bound(&share)) >= merit
        };
        let step = |longest: i64, half: i64| if reaches(longest + half) { longest + half } else { longest };
        let longest =
            if reaches(LONGEST_CODE) { LONGEST_CODE } else { [128, 64, 32, 16, 8, 4, 2, 1].into_iter().fold(-1, step) };
        self.longest.push(((merit, frequency), longest));
        longest
    }
}
