//! Evaluates a condition over a window of the driver, by what lies beside its postings.
//!
//! It decides most postings without their rows, and never decides one wrongly. What is only possible stays so under a `Not`.

use super::window::{DriverList, ListTest, Presence, any_of};
use crate::condition::{Condition, Predicate};
use crate::shortcut::Shortcut;
use epochal_model::ColumnId;
use epochal_store::{Interval, Masks, Numbers, Part, Sieve, Verdict};
use smallvec::SmallVec;
use std::mem::take;
use std::ops::RangeInclusive;

/// A filter on more values than this is cheaper by the candidates' own.
const MAX_TESTED_VALUES: usize = 8;
/// The filter of an aggregation is left to the candidates if it has more.
const MAX_TESTS_OF_COLUMNS: usize = 16;
/// Of the table that counts how many clauses hold.
const MAX_COUNTING_CELLS: usize = 256;

/// A pass's condition, made ready for one part.
pub struct Prefilter<'a> {
    clauses: SmallVec<[(Stage, Test<'a>); 4]>,
}

/// Clauses are tested in this order, which has the cheapest first.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Those that name some list. Each takes a bit or less for a posting.
    Lists,
    /// Those that name none.
    Filters,
    /// Those that name a list which [takes a seq or a row](Presence::is_dear) for each posting.
    DearLists,
}

/// What a [`Prefilter`] found.
#[derive(Default)]
pub struct Prefiltered {
    pub matching: Verdict,
    /// The postings that may yet fail a clause which names no list. Some may have failed others since.
    pub unfiltered: Masks,
    /// The places of the other clauses that have left any posting open.
    undecided: SmallVec<[usize; 4]>,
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
    /// `ordinal` is that of the keyword that was last looked up, in any part.
    pub fn new(condition: &Condition, presence: &Presence, part: Part<'a>, ordinal: &mut Option<u32>) -> Prefilter<'a> {
        let staged = |clause: &Condition| {
            let test = Test::new(clause, presence.tests, part, ordinal);
            match clause.names_lists() {
                true if test.any(&|it| matches!(it, &Test::In(list) if presence.is_dear(list, part))) => {
                    (Stage::DearLists, test)
                }
                true => (Stage::Lists, test),
                false => (Stage::Filters, test),
            }
        };
        Prefilter { clauses: condition.clauses().iter().map(staged).collect() }
    }

    /// The same for one of the part's lists, in which some dear tests may have planes.
    pub fn for_list(mut self, presence: &Presence, sieve: &Sieve<'a>) -> Prefilter<'a> {
        let is_dear = |it: &Test| matches!(*it, Test::In(test) if presence.is_dear(test, sieve.part) && !presence.has_plane(test, sieve));
        for (stage, _) in
            self.clauses.iter_mut().filter(|(stage, test)| *stage == Stage::DearLists && !test.any(&is_dear))
        {
            *stage = Stage::Lists;
        }
        self
    }

    /// For a condition that names no list, if a list has codes for all that it tests.
    pub fn of_columns(condition: &Condition, sieve: &Sieve<'a>) -> Option<Prefilter<'a>> {
        let prefilter = Prefilter::new(condition, &Presence::new(&[]), sieve.part, &mut None);
        let tests = std::cell::Cell::new(0);
        let is_dear = |test: &Test<'a>| {
            tests.replace(tests.get() + 1) >= MAX_TESTS_OF_COLUMNS
                || !matches!(test, &Test::Within(numbers, _) if sieve.has_codes_of(numbers) && !numbers.is_multi_valued())
        };
        let is_exact =
            |(stage, test): &(Stage, Test<'a>)| *stage == Stage::Filters && !test.any(&is_dear) && test.is_narrow();
        prefilter.clauses.iter().all(is_exact).then_some(prefilter)
    }

    /// The postings that meet such a condition.
    pub fn passing(&self, list: &DriverList<'a>, wanted: Masks) -> Masks {
        let Verdict { possible, open } = self.filter_by_values(list, wanted).matching;
        assert!(open.is_empty(), "values decide every test of a column");
        possible
    }

    /// Reads the values of the postings that only their codes have left open, so that those need not become candidates.
    pub fn settle(&self, list: &DriverList<'a>, all: &mut Prefiltered) {
        if all.undecided.is_empty() && !all.matching.open.is_empty() && !list.is_covering {
            let certain = all.matching.certain();
            *all = self.filter_by_values(list, take(&mut all.matching.open));
            all.matching.possible = take(&mut all.matching.possible) | certain;
        }
    }

    fn filter_by_values(&self, list: &DriverList<'a>, wanted: Masks) -> Prefiltered {
        let mut all = Prefiltered { matching: Verdict::exactly(wanted), ..Prefiltered::default() };
        // The rows have whatever values the list lacks.
        let list = DriverList { is_covering: true, words: list.words.clone(), ..*list };
        self.narrow(self.places_in(Stage::Filters), &list, &mut Presence::new(&[]), &mut all);
        all
    }

    /// How many tests it has, unless some read a row for each posting of a list.
    pub fn quick_tests(&self, list: &DriverList<'a>) -> Option<usize> {
        let tests = std::cell::Cell::new(0);
        let reads_rows = |test: &Test<'a>| {
            tests.set(tests.get() + 1);
            matches!(test, &Test::Within(numbers, _) if !list.sieve.has_codes_of(numbers))
        };
        (!self.clauses.iter().any(|(_, test)| test.any(&reads_rows))).then(|| tests.get())
    }

    /// The first stage.
    pub fn begin(&self, list: &DriverList<'a>, presence: &mut Presence, mut wanted: Masks) -> Prefiltered {
        if list.sieve.part.is_memtable() {
            // Its signatures spare reading the texts of most rows.
            let words = self.clauses.iter().filter_map(|(_, test)| match *test {
                Test::In(test) if presence.tests[test].is_word() => list.word(&presence.tests[test]),
                _ => None,
            });
            wanted = list.sieve.signed_for(words, 1, wanted);
        }
        let mut all = Prefiltered { matching: Verdict::exactly(wanted), ..Prefiltered::default() };
        self.narrow(self.places_in(Stage::Lists), list, presence, &mut all);
        all
    }

    /// The other two, for those of the postings that are still possible.
    pub fn finish(&self, list: &DriverList<'a>, presence: &mut Presence, all: &mut Prefiltered) {
        self.narrow(self.places_in(Stage::Filters).chain(self.places_in(Stage::DearLists)), list, presence, all);
    }

    /// The same, but if some postings have to be probed for, the filters are left for those that then pass.
    pub fn finish_after_probes(&self, list: &DriverList<'a>, presence: &mut Presence, all: &mut Prefiltered) {
        if all.undecided.is_empty() || self.places_in(Stage::Filters).next().is_none() {
            return self.finish(list, presence, all);
        }
        Shortcut::FilteredAfterProbes.note();
        self.narrow(self.places_in(Stage::DearLists), list, presence, all);
        all.unfiltered = all.matching.possible.clone();
        all.matching.open = all.matching.possible.clone();
    }

    /// For postings that have passed it before, now that probes have told more of them.
    pub fn again(&self, list: &DriverList<'a>, presence: &mut Presence, all: &mut Prefiltered) {
        all.matching.open = all.unfiltered.clone();
        self.narrow(take(&mut all.undecided).into_iter(), list, presence, all);
    }

    fn places_in(&self, stage: Stage) -> impl Iterator<Item = usize> {
        (0..self.clauses.len()).filter(move |&place| self.clauses[place].0 == stage)
    }

    /// Applies some clauses, each to the postings that the earlier ones have left.
    fn narrow(
        &self,
        places: impl Iterator<Item = usize>,
        list: &DriverList<'a>,
        presence: &mut Presence,
        all: &mut Prefiltered,
    ) {
        let Prefiltered { matching, unfiltered, undecided } = all;
        for place in places {
            if matching.possible.is_empty() {
                break;
            }
            let (stage, test) = &self.clauses[place];
            let Verdict { possible, open } = test.apply(list, presence, take(&mut matching.possible));
            match stage {
                _ if open.is_empty() => {}
                Stage::Filters => *unfiltered = take(unfiltered) | open.clone(),
                Stage::Lists | Stage::DearLists => undecided.push(place),
            }
            *matching = Verdict { possible, open: take(&mut matching.open) | open };
        }
        matching.open = take(&mut matching.open) & &matching.possible;
    }
}

impl Prefiltered {
    /// Takes out the open postings, with all that is needed to test them again.
    pub fn take_open(&mut self) -> Prefiltered {
        let open = take(&mut self.matching.open);
        self.matching.possible = take(&mut self.matching.possible) - &open;
        Prefiltered {
            matching: Verdict::at_most(open),
            unfiltered: take(&mut self.unfiltered),
            undecided: take(&mut self.undecided),
        }
    }
}

impl<'a> Test<'a> {
    fn new(condition: &Condition, lists: &[ListTest], part: Part<'a>, ordinal: &mut Option<u32>) -> Test<'a> {
        let mut each =
            |clauses: &[Condition]| clauses.iter().map(|clause| Test::new(clause, lists, part, ordinal)).collect();
        match condition {
            Condition::In(id) => lists.iter().position(|list| list.id == *id).map_or(Test::Unknown, Test::In),
            Condition::Column { column, predicate, .. } => Test::of_column(*column, predicate, part, ordinal),
            Condition::Among(_) | Condition::Nested(_) | Condition::Script(_) | Condition::Reaches(..) => Test::Unknown,
            Condition::Not(inner) => Test::Not(Box::new(Test::new(inner, lists, part, ordinal))),
            Condition::All(clauses) => Test::AtLeast(clauses.len(), each(clauses)),
            Condition::AtLeast(needed, clauses) => Test::AtLeast(*needed, each(clauses)),
        }
    }

    fn of_column(column: ColumnId, predicate: &Predicate, part: Part<'a>, last: &mut Option<u32>) -> Test<'a> {
        let keywords = part.keywords(column);
        let Some(numbers) = part.numbers(column).or(keywords.map(|keywords| keywords.ordinals())) else {
            return Test::AtLeast(1, Vec::new());
        };
        let within = |values: RangeInclusive<i64>| Test::Within(numbers, Interval { values, or_missing: false });
        let any =
            |values: &mut dyn Iterator<Item = i64>| match SmallVec::<[i64; MAX_TESTED_VALUES]>::from_iter(values)[..] {
                [only] => within(only..=only),
                ref values => Test::AtLeast(1, values.iter().map(|&it| within(it..=it)).collect()),
            };
        match (predicate, keywords) {
            (Predicate::Exists, _) => within(i64::MIN..=i64::MAX),
            // Codes tell only of latitudes, so they rule points out, and never in.
            (Predicate::Within(area), None) => Test::AtLeast(2, vec![within(area.numbers()), Test::Unknown]),
            (&Predicate::NumberRange(low, high), None) => within(low..=high),
            (Predicate::Numbers(wanted), None) if wanted.len() <= MAX_TESTED_VALUES => any(&mut wanted.iter().copied()),
            (Predicate::Keywords(wanted), Some(keywords))
                if wanted.len() <= MAX_TESTED_VALUES && keywords.have_one_ordinal_each() =>
            {
                let ordinal =
                    |keyword: &String| keywords.ordinal_like(keyword.as_bytes(), *last).inspect(|&it| *last = Some(it));
                any(&mut wanted.iter().filter_map(ordinal).map(i64::from))
            }
            _ => Test::Unknown,
        }
    }

    /// Whether none of its parts has too many clauses to count.
    fn is_narrow(&self) -> bool {
        match self {
            Test::Unknown | Test::Within(..) | Test::In(_) => true,
            Test::Not(inner) => inner.is_narrow(),
            Test::AtLeast(needed, tests) => {
                needed.saturating_mul(tests.len().max(1)) <= MAX_COUNTING_CELLS && tests.iter().all(Test::is_narrow)
            }
        }
    }

    /// Whether something is so of any of the tests that it is made of.
    fn any(&self, is_so: &impl Fn(&Test<'a>) -> bool) -> bool {
        match self {
            Test::Unknown | Test::Within(..) | Test::In(_) => is_so(self),
            Test::Not(inner) => inner.any(is_so),
            Test::AtLeast(_, tests) => tests.iter().any(|test| test.any(is_so)),
        }
    }

    fn apply(&self, list: &DriverList<'a>, presence: &mut Presence, wanted: Masks) -> Verdict {
        match self {
            Test::In(test) => presence.of(*test, list, wanted),
            Test::Within(numbers, interval) if list.is_covering && !numbers.is_multi_valued() => {
                Verdict::exactly(list.sieve.exactly_within(*numbers, interval, wanted))
            }
            Test::Within(numbers, interval) => list.sieve.within(*numbers, interval, wanted),
            Test::Not(inner) => {
                let Verdict { possible, open } = inner.apply(list, presence, wanted.clone());
                Verdict { possible: wanted - &(possible - &open), open }
            }
            Test::AtLeast(1, tests) => any_of(tests, wanted, |test, rest| test.apply(list, presence, rest)),
            Test::AtLeast(needed, tests) if needed.saturating_mul(tests.len().max(1)) <= MAX_COUNTING_CELLS => {
                // At each place, the postings that are certain to have passed so many of the tests so far, and those that may have.
                let mut passed = vec![[Masks::NONE, Masks::NONE]; needed + 1];
                passed[0] = [wanted.clone(), wanted.clone()];
                for test in tests {
                    let verdict = test.apply(list, presence, wanted.clone());
                    for (kind, passing) in [verdict.certain(), verdict.possible].iter().enumerate() {
                        for count in (1..=*needed).rev() {
                            passed[count][kind] = take(&mut passed[count][kind]) | (&passed[count - 1][kind] & passing);
                        }
                    }
                }
                let [certain, possible] = passed.swap_remove(*needed);
                Verdict { open: possible.clone() - &certain, possible }
            }
            Test::Unknown | Test::AtLeast(..) => Verdict::at_most(wanted),
        }
    }
}
