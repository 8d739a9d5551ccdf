//! Evaluates a condition over a superblock of the driver, by what lies beside its postings.
//!
//! It decides most postings without their rows, and never decides one wrongly. What is only possible stays so under a `Not`.

use super::window::{ListTest, Presence, Window};
use crate::condition::{Condition, Predicate};
use epochal_model::ColumnId;
use epochal_store::{Interval, Masks, Numbers, Part, Verdict};
use std::ops::RangeInclusive;

/// A filter on more values than this is cheaper by the candidates' own.
const MAX_TESTED_VALUES: usize = 8;
/// Of the table that counts how many clauses hold.
const MAX_COUNTING_CELLS: usize = 256;

/// A pass's condition, made ready for one part. Its clauses are in three stages, of which the cheapest is first.
pub struct Prefilter<'a> {
    /// Those that name some list. Each takes a bit or less for a posting.
    lists: Vec<Test<'a>>,
    /// Those that name none.
    filters: Vec<Test<'a>>,
    /// Those that name a list which [takes a seq or a row](ListTest::is_dear) for each posting.
    dear_lists: Vec<Test<'a>>,
}

/// What a [`Prefilter`] found.
pub struct Prefiltered {
    pub matching: Verdict,
    /// The postings that are certain to pass the clauses that name no list.
    pub filtered: Masks,
}

enum Test<'a> {
    Unknown,
    /// By its place among the [`ListTest`]s.
    In(usize),
    Within(Numbers<'a>, Interval),
    Not(Box<Test<'a>>),
    AtLeast(usize, Vec<Test<'a>>),
}

impl<'a> Prefilter<'a> {
    pub fn new(condition: &Condition, lists: &[ListTest], part: Part<'a>) -> Prefilter<'a> {
        let mut prefilter = Prefilter { lists: Vec::new(), filters: Vec::new(), dear_lists: Vec::new() };
        for clause in condition.clauses() {
            let test = Test::new(clause, lists, part);
            match clause.names_lists() {
                true if test.is_dear(lists, part) => prefilter.dear_lists.push(test),
                true => prefilter.lists.push(test),
                false => prefilter.filters.push(test),
            }
        }
        prefilter
    }

    /// Whether the superblock may have each of the required words at all.
    pub fn may_pass(&self, window: &mut Window<'a>, lists: &[ListTest]) -> bool {
        self.lists.iter().all(|test| !matches!(test, Test::In(list) if !window.may_be_in(&lists[*list])))
    }

    /// The first stage.
    pub fn begin(&self, window: &mut Window<'a>, presence: &mut Presence, wanted: Masks) -> Verdict {
        let mut verdict = Verdict::exactly(wanted);
        // A memtable's signatures spare reading the texts of most rows.
        for test in self.dear_lists.iter().filter(|_| window.part.is_memtable()) {
            if let &Test::In(list) = test
                && presence.tests[list].is_word()
            {
                let word = window.word(&presence.tests[list]);
                verdict = Verdict::exactly(window.superblock.signed_for(word, 1, verdict.possible));
            }
        }
        narrow(&self.lists, window, presence, &mut verdict);
        verdict
    }

    /// The other two.
    pub fn finish(&self, window: &mut Window<'a>, presence: &mut Presence, mut matching: Verdict) -> Prefiltered {
        let mut filtered = matching.possible;
        if !self.filters.is_empty() {
            let mut by_filters = Verdict::exactly(matching.possible);
            narrow(&self.filters, window, presence, &mut by_filters);
            filtered = by_filters.certain;
            matching = Verdict { certain: matching.certain & filtered, possible: by_filters.possible };
        }
        narrow(&self.dear_lists, window, presence, &mut matching);
        Prefiltered { matching, filtered }
    }

    /// Those of some postings that are certain to pass the clauses that name no list, if none of these is tested.
    pub fn unfiltered<'m>(&self, postings: &'m Masks) -> &'m Masks {
        if self.filters.is_empty() { postings } else { &Masks::NONE }
    }

    /// For postings that have passed it before, now that probes have told more of them.
    pub fn again(
        &self,
        window: &mut Window<'a>,
        presence: &mut Presence,
        postings: Masks,
        filtered: Masks,
    ) -> Prefiltered {
        let mut matching = self.begin(window, presence, postings);
        narrow(&self.dear_lists, window, presence, &mut matching);
        matching.certain = matching.certain & filtered;
        Prefiltered { matching, filtered }
    }
}

/// Applies tests that must all pass, each to the postings that the earlier ones have left.
fn narrow<'a>(tests: &[Test<'a>], window: &mut Window<'a>, presence: &mut Presence, all: &mut Verdict) {
    for test in tests {
        if all.possible.is_empty() {
            break;
        }
        let Verdict { certain, possible } = match test {
            &Test::In(list) => presence.including(list, window, &all.possible),
            _ => &test.apply(window, presence, all.possible),
        };
        all.certain &= certain;
        all.possible &= possible;
    }
}

impl<'a> Test<'a> {
    fn new(condition: &Condition, lists: &[ListTest], part: Part<'a>) -> Test<'a> {
        let each = |clauses: &[Condition]| clauses.iter().map(|clause| Test::new(clause, lists, part)).collect();
        match condition {
            Condition::In(id) => lists.iter().position(|list| list.id == *id).map_or(Test::Unknown, Test::In),
            Condition::Column { column, predicate, .. } => Test::of_column(*column, predicate, part),
            Condition::Among(_) | Condition::Nested(_) | Condition::Reaches(..) => Test::Unknown,
            Condition::Not(inner) => Test::Not(Box::new(Test::new(inner, lists, part))),
            Condition::All(clauses) => Test::AtLeast(clauses.len(), each(clauses)),
            Condition::AtLeast(needed, clauses) => Test::AtLeast(*needed, each(clauses)),
        }
    }

    fn of_column(column: ColumnId, predicate: &Predicate, part: Part<'a>) -> Test<'a> {
        let keywords = part.keywords(column);
        let Some(numbers) = part.numbers(column).or(keywords.map(|keywords| keywords.ordinals())) else {
            return Test::AtLeast(1, Vec::new());
        };
        let within = |values: RangeInclusive<i64>| Test::Within(numbers, Interval { values, or_missing: false });
        let any = |values: &mut dyn Iterator<Item = i64>| Test::AtLeast(1, values.map(|it| within(it..=it)).collect());
        match (predicate, keywords) {
            (Predicate::Exists, _) => within(i64::MIN..=i64::MAX),
            // Codes tell only of latitudes, so they rule points out, and never in.
            (Predicate::Within(area), None) => Test::AtLeast(2, vec![within(area.numbers()), Test::Unknown]),
            (&Predicate::NumberRange(low, high), None) => within(low..=high),
            (Predicate::Numbers(wanted), None) if wanted.len() <= MAX_TESTED_VALUES => any(&mut wanted.iter().copied()),
            (Predicate::Keywords(wanted), Some(keywords)) if wanted.len() <= MAX_TESTED_VALUES => {
                any(&mut wanted.iter().filter_map(|keyword| keywords.ordinal(keyword.as_bytes())).map(i64::from))
            }
            _ => Test::Unknown,
        }
    }

    fn is_dear(&self, lists: &[ListTest], part: Part) -> bool {
        match self {
            Test::Unknown | Test::Within(..) => false,
            Test::In(list) => lists[*list].is_dear(part),
            Test::Not(inner) => inner.is_dear(lists, part),
            Test::AtLeast(_, tests) => tests.iter().any(|test| test.is_dear(lists, part)),
        }
    }

    fn apply(&self, window: &mut Window<'a>, presence: &mut Presence, wanted: Masks) -> Verdict {
        match self {
            Test::In(test) => presence.of(*test, window, wanted),
            Test::Within(numbers, interval) if window.postings.covers(*numbers) => {
                Verdict::exactly(window.superblock.exactly_within(*numbers, interval, wanted))
            }
            Test::Within(numbers, interval) => window.superblock.within(*numbers, interval, wanted),
            Test::Not(inner) => {
                let Verdict { certain, possible } = inner.apply(window, presence, wanted);
                Verdict { certain: wanted - possible, possible: wanted - certain }
            }
            Test::AtLeast(1, tests) if tests.len() == 1 => tests[0].apply(window, presence, wanted),
            Test::AtLeast(1, tests) => tests.iter().fold(Verdict::exactly(Masks::NONE), |any, test| {
                let Verdict { certain, possible } = test.apply(window, presence, wanted);
                Verdict { certain: any.certain | certain, possible: any.possible | possible }
            }),
            Test::AtLeast(needed, tests) if needed.saturating_mul(tests.len().max(1)) <= MAX_COUNTING_CELLS => {
                // At each place, the postings that have passed at least so many of the tests so far.
                let mut passed = vec![Verdict::exactly(Masks::NONE); needed + 1];
                passed[0] = Verdict::exactly(wanted);
                for test in tests {
                    let this = test.apply(window, presence, wanted);
                    for count in (1..=*needed).rev() {
                        passed[count] = Verdict {
                            certain: passed[count].certain | passed[count - 1].certain & this.certain,
                            possible: passed[count].possible | passed[count - 1].possible & this.possible,
                        };
                    }
                }
                passed[*needed]
            }
            Test::Unknown | Test::AtLeast(..) => Verdict::at_most(wanted),
        }
    }
}
