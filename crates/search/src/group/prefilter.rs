//! Evaluates a condition over a superblock of the driver, by what lies beside its postings.
//!
//! It decides most postings without their rows, and never decides one wrongly. A signature can rule a word out, but not in.
//! So under a `Not` it can make a posting certain, but never rules one out.

use super::candidates::{Frequency, Values};
use super::filter_cache::CachedList;
use crate::condition::{Condition, ListId, Predicate};
use crate::step::{List, Pass};
use epochal_model::{ColumnId, Mark, Signature, SignedWord, WordWeight};
use epochal_store::{Interval, Masks, Numbers, Part, Superblock, Verdict};
use smallvec::SmallVec;
use std::ops::RangeInclusive;

/// Each takes a few planes for every superblock, and a frequency for every candidate.
const MAX_TESTED_LISTS: usize = 64;
/// A filter on more values than this is cheaper by the rows.
const MAX_TESTED_VALUES: usize = 8;
/// Of the table that counts how many clauses hold.
const MAX_COUNTING_CELLS: usize = 256;

/// How the driver's postings tell of another list.
pub struct ListTest {
    /// Among the pass's lists.
    pub place: usize,
    pub id: ListId,
    pub is_scored: bool,
    mark: Option<Mark>,
    cached: Option<CachedList>,
    /// One for each of its terms, if signatures cover them.
    terms: SmallVec<[(SignedWord, WordWeight); 1]>,
    /// Set if signatures cover its word, and that is scored.
    pub repeated: Option<Signature>,
}

impl ListTest {
    /// For a pass's other lists. If they are too many, it is only for some that its driver's postings tell of.
    pub fn all(pass: &Pass, cached: impl Fn(&List) -> Option<CachedList>) -> Vec<ListTest> {
        let others = pass.lists.iter().enumerate().filter(|(_, list)| list.id != pass.driver);
        let are_few = pass.lists.len() <= 1 + MAX_TESTED_LISTS;
        let tests = others.map(|(place, list)| ListTest::new(place, list, are_few.then(|| cached(list)).flatten()));
        tests.filter(|test| are_few || test.mark.is_some() || !test.terms.is_empty()).take(MAX_TESTED_LISTS).collect()
    }

    fn new(place: usize, list: &List, cached: Option<CachedList>) -> ListTest {
        let terms = if list.weights.len() == list.terms.len() { &list.terms[..] } else { &[] };
        let repeated = match terms {
            [word] if list.is_scored => Some(Signature::of_repeated(word.as_bytes())),
            _ => None,
        };
        let terms =
            terms.iter().map(|term| SignedWord::new(term.as_bytes())).zip(list.weights.iter().copied()).collect();
        ListTest { place, id: list.id, is_scored: list.is_scored, mark: list.mark, cached, terms, repeated }
    }

    fn presence(&self, superblock: &mut Superblock, wanted: Masks) -> Verdict {
        match (self.mark, &self.cached) {
            // Without planes, a mark is read from each posting's row. A signature spares most of those.
            (Some(mark), _) if self.terms.len() == 1 && !superblock.has_codes() => {
                let passing = may_have(self.terms[0], superblock, wanted);
                Verdict::exactly(superblock.marked(mark, passing))
            }
            (Some(mark), _) => Verdict::exactly(superblock.marked(mark, wanted)),
            (None, Some(cached)) => cached.test(superblock, wanted),
            (None, None) if self.terms.is_empty() => Verdict::at_most(wanted),
            (None, None) if self.terms.len() == 1 => Verdict::at_most(may_have(self.terms[0], superblock, wanted)),
            (None, None) => {
                let passing = self.terms.iter().map(|&term| may_have(term, superblock, wanted));
                Verdict::at_most(passing.fold(Masks::NONE, |any, passing| any | passing))
            }
        }
    }
}

/// The postings whose signatures have all the bits that a word is sure to have set in them.
fn may_have((word, weight): (SignedWord, WordWeight), superblock: &mut Superblock, wanted: Masks) -> Masks {
    let mut seqs = superblock.part().seqs();
    // The superblock's own range takes a read, which few parts repay.
    if weight.changes_in(&seqs) {
        seqs = superblock.seqs();
    }
    superblock.signed_with(word.signature(weight.bits_in(&seqs)), wanted)
}

/// What is known of which lists one superblock's postings are in, so that no posting is tested twice.
#[derive(Clone)]
pub struct Presence<'t> {
    pub tests: &'t [ListTest],
    /// For each test, the postings that have been tested, and the outcome.
    verdicts: Vec<Option<(Masks, Verdict)>>,
    /// The scored lists that have been probed: each one's test, the postings that were asked about, and their frequencies.
    probed: Vec<(usize, Masks, Vec<u32>)>,
}

impl<'t> Presence<'t> {
    pub fn new(tests: &'t [ListTest]) -> Presence<'t> {
        Presence { tests, verdicts: vec![None; tests.len()], probed: Vec::new() }
    }

    /// Before another superblock.
    pub fn forget(&mut self) {
        self.verdicts.iter_mut().for_each(|verdict| *verdict = None);
        self.probed.clear();
    }

    /// Takes in the frequencies that a probe has found in a test's list. The postings must have been tested.
    pub fn learn(&mut self, test: usize, asked: Masks, frequencies: &[u32]) {
        let Some((_, known)) = self.verdicts[test].as_mut().filter(|_| !asked.is_empty()) else { return };
        let present = asked.filter(frequencies.iter().map(|&frequency| frequency > 0));
        *known =
            Verdict { certain: known.certain | present, possible: (known.possible - asked) | known.certain | present };
        if self.tests[test].is_scored {
            self.probed.push((test, asked, frequencies.to_vec()));
        }
    }

    /// Whether a scored list has been probed for some postings.
    pub fn is_probed(&self, test: usize) -> bool {
        self.probed.iter().any(|(probed, ..)| *probed == test)
    }

    pub fn of(&mut self, test: usize, superblock: &mut Superblock, wanted: Masks) -> Verdict {
        let Some((tested, known)) = &mut self.verdicts[test] else {
            let verdict = self.tests[test].presence(superblock, wanted);
            self.verdicts[test] = Some((wanted, verdict));
            return verdict;
        };
        let untested = wanted - *tested;
        if !untested.is_empty() {
            let Verdict { certain, possible } = self.tests[test].presence(superblock, untested);
            *tested = *tested | untested;
            *known = Verdict { certain: known.certain | certain, possible: known.possible | possible };
        }
        Verdict { certain: known.certain & wanted, possible: known.possible & wanted }
    }

    /// Adds the bounds of some postings' frequencies to those of `len` earlier candidates.
    pub fn append_frequencies(
        &mut self,
        superblock: &mut Superblock,
        wanted: Masks,
        len: usize,
        frequencies: &mut [Values<Frequency>],
    ) {
        for (number, test) in self.tests.iter().enumerate() {
            let Verdict { certain, possible } = self.of(number, superblock, wanted);
            let probed = self.probed.iter().find(|(probed, ..)| *probed == number);
            let unprobed = probed.map_or(possible, |&(_, asked, _)| possible - asked);
            let repeating = test.repeated.map_or(unprobed, |repeated| superblock.signed_with(repeated, unprobed));
            let unbounded = match test.repeated {
                Some(_) => superblock.signed_with(Signature::REPEATS_OFTEN, repeating),
                None => unprobed,
            };
            let frequencies = &mut frequencies[test.place];
            if certain.is_empty() && unbounded == wanted && *frequencies == Values::Same(Frequency::UNKNOWN) {
                continue;
            }
            let frequencies = frequencies.each_mut(len);
            possible.append(&wanted, frequencies, |is_possible| Frequency { min: 0, max: is_possible.into() });
            let appended = &mut frequencies[len..];
            certain.each_among(&wanted, |place| appended[place].min = 1);
            repeating.each_among(&wanted, |place| appended[place].max = 2);
            unbounded.each_among(&wanted, |place| appended[place].max = u32::MAX);
            if let Some((_, asked, found)) = probed {
                let mut exact = Vec::new();
                (possible & *asked).each_among(asked, |place| exact.push(Frequency::exactly(found[place])));
                let mut exact = exact.into_iter();
                (possible & *asked)
                    .each_among(&wanted, |place| appended[place] = exact.next().expect("each was asked about"));
            }
        }
    }
}

/// A pass's condition, made ready for one part.
pub struct Prefilter<'a> {
    /// The clauses that name some list, and the others.
    with_lists: Vec<Test<'a>>,
    filters: Vec<Test<'a>>,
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
        let tests = |names_lists: bool| {
            let clauses = condition.clauses().iter().filter(|clause| clause.names_lists() == names_lists);
            clauses.map(|clause| Test::new(clause, lists, part)).collect()
        };
        let mut with_lists: Vec<_> = tests(true);
        // The test of a copied list decodes every posting that is left.
        with_lists.sort_by_key(|test| matches!(test, Test::In(list) if lists[*list].cached.is_some()));
        Prefilter { with_lists, filters: tests(false) }
    }

    pub fn apply(&self, superblock: &mut Superblock<'a>, presence: &mut Presence, wanted: Masks) -> Prefiltered {
        // Signatures go first, since they take the fewest bytes and rule out the most.
        let by_lists = self.apply_lists(superblock, presence, wanted);
        let Verdict { certain: filtered, possible } = narrow(&self.filters, superblock, presence, by_lists.possible);
        Prefiltered { matching: Verdict { certain: by_lists.certain & filtered, possible }, filtered }
    }

    /// Tests only the clauses that name some list.
    pub fn apply_lists(&self, superblock: &mut Superblock<'a>, presence: &mut Presence, wanted: Masks) -> Verdict {
        narrow(&self.with_lists, superblock, presence, wanted)
    }
}

/// Applies tests that must all pass, each to the postings that the earlier ones have left.
fn narrow<'a>(tests: &[Test<'a>], superblock: &mut Superblock<'a>, presence: &mut Presence, wanted: Masks) -> Verdict {
    let mut all = Verdict::exactly(wanted);
    for test in tests {
        if all.possible.is_empty() {
            break;
        }
        let Verdict { certain, possible } = test.apply(superblock, presence, all.possible);
        all = Verdict { certain: all.certain & certain, possible };
    }
    all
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

    fn apply(&self, superblock: &mut Superblock<'a>, presence: &mut Presence, wanted: Masks) -> Verdict {
        match self {
            Test::In(test) => presence.of(*test, superblock, wanted),
            Test::Within(numbers, interval) => superblock.within(*numbers, interval, wanted),
            Test::Not(inner) => {
                let Verdict { certain, possible } = inner.apply(superblock, presence, wanted);
                Verdict { certain: wanted - possible, possible: wanted - certain }
            }
            Test::AtLeast(1, tests) => tests.iter().fold(Verdict::exactly(Masks::NONE), |any, test| {
                let Verdict { certain, possible } = test.apply(superblock, presence, wanted);
                Verdict { certain: any.certain | certain, possible: any.possible | possible }
            }),
            Test::AtLeast(needed, tests) if needed.saturating_mul(tests.len().max(1)) <= MAX_COUNTING_CELLS => {
                // At each place, the postings that have passed at least so many of the tests so far.
                let mut passed = vec![Verdict::exactly(Masks::NONE); needed + 1];
                passed[0] = Verdict::exactly(wanted);
                for test in tests {
                    let this = test.apply(superblock, presence, wanted);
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
