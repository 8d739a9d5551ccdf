//! A *window* on one of the driver's lists, and what its postings tell of the other lists.
//!
//! Each test gives two masks: the postings that are *certain* to pass, and those that *possibly* do. They are the same
//! where the list covers what is asked. Probes settle the difference.

use super::candidates::{Candidates, Values};
use super::filter_cache::CachedList;
use super::pass::Purpose;
use crate::condition::ListId;
use crate::step::{List, Pass};
use epochal_model::{ColumnId, Mark, Seq, Term, WordWeight};
use epochal_store::{Companion, Followed, Frequency, Liveness, Masks, Part, Postings, Snapshot, Superblock, Verdict};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::OnceLock;

/// Each takes a few masks for every superblock, and a frequency for every candidate.
const MAX_TESTED_LISTS: usize = 64;

/// One term's postings in one part, seen a superblock at a time.
pub struct Window<'a> {
    /// Among the driver's postings.
    pub source: usize,
    pub part: Part<'a>,
    pub postings: Postings<'a>,
    pub superblock: Superblock<'a>,
    pub liveness: Liveness<'a>,
    /// Whether values lie beside the postings, so that its candidates seldom need their rows.
    pub is_covering: bool,
    /// For each of the [`Tests`]' words.
    words: SmallVec<[Followed; 4]>,
    /// Candidates that are being gathered, so that their cache misses overlap: those to be counted, and those only to be ranked.
    pub uncounted: Candidates<'a>,
    pub unranked: Candidates<'a>,
}

/// How the driver's postings tell of a pass's other lists.
pub struct Tests<'a> {
    /// If the lists are too many, it has only some of those that the postings tell of.
    pub lists: Vec<ListTest>,
    /// The terms of those that are in the text which the driver's postings know.
    words: Vec<(&'a Term, WordWeight)>,
}

pub struct ListTest {
    /// Among the pass's lists.
    pub place: usize,
    pub id: ListId,
    pub is_scored: bool,
    mark: Option<Mark>,
    cached: Option<CachedList>,
    /// All of its postings that the pass may ask about, once they have been [fetched](super::fetched).
    pub fetched: OnceLock<Vec<Seq>>,
    /// Its terms among the words of all tests: every one, or none.
    words: Range<usize>,
}

/// The words of the [`Tests`], as one term of the driver knows them. Its own is `None`.
pub type Companions = Vec<Option<Companion>>;

impl<'a> Tests<'a> {
    pub fn new(pass: &'a Pass, cached: impl Fn(&List) -> Option<CachedList>) -> Tests<'a> {
        let are_few = pass.lists.len() <= 1 + MAX_TESTED_LISTS;
        let has_words = |list: &List| list.weights.len() == list.terms.len();
        let is_tested = |list: &List| {
            list.id != pass.driver && list.phrase.0.is_none() && (are_few || list.mark.is_some() || has_words(list))
        };
        let mut words = Vec::new();
        let test = |(place, list): (usize, &'a List)| {
            let first = words.len();
            words.extend(list.terms.iter().zip(list.weights.iter().copied()).filter(|_| has_words(list)));
            let cached = are_few.then(|| cached(list)).flatten();
            ListTest {
                place,
                id: list.id,
                is_scored: list.is_scored,
                mark: list.mark,
                cached,
                fetched: OnceLock::new(),
                words: first..words.len(),
            }
        };
        let tested = pass.lists.iter().enumerate().filter(|(_, list)| is_tested(list));
        let lists = tested.take(MAX_TESTED_LISTS).map(test).collect();
        Tests { lists, words }
    }

    pub fn companions(&self, snapshot: &Snapshot, driver: &Term) -> Companions {
        let companion = |&(word, weight): &(&Term, WordWeight)| {
            (word != driver).then(|| snapshot.companion(driver.as_bytes(), word.as_bytes(), Some(weight)))
        };
        self.words.iter().map(companion).collect()
    }
}

impl ListTest {
    /// Whether it is of one word, whose frequencies the driver's postings tell or bound.
    pub fn is_word(&self) -> bool {
        self.words.len() == 1
    }

    /// Whether to fetch its list could spare any probes.
    pub fn is_fetchable(&self) -> bool {
        self.mark.is_none() && self.fetched.get().is_none()
    }

    /// Whether it takes the seq or the row of each posting that is tested.
    pub fn is_dear(&self, part: Part) -> bool {
        self.cached.is_some() || self.fetched.get().is_some() || part.is_memtable() && !self.words.is_empty()
    }

    fn presence(&self, window: &mut Window, wanted: Masks) -> Verdict {
        let Window { superblock, words, .. } = window;
        if let Some(mark) = self.mark.filter(|_| superblock.has_codes() || superblock.part().is_memtable()) {
            return Verdict::exactly(superblock.marked(mark, wanted));
        }
        let verdict = match words[self.words.clone()] {
            [] => self.cached.as_ref().map_or(Verdict::at_most(wanted), |cached| cached.test(superblock, wanted)),
            [word] => superblock.has(word, 1, wanted),
            ref words => words.iter().fold(Verdict::exactly(Masks::NONE), |any, &word| {
                let Verdict { certain, possible } = superblock.has(word, 1, wanted - any.certain);
                Verdict { certain: any.certain | certain, possible: any.possible | possible }
            }),
        };
        // These may take a row or a seq for each posting, so they are only for what is still open.
        let open = || verdict.possible - verdict.certain;
        match (self.mark, self.fetched.get()) {
            (None, None) => verdict,
            _ if verdict.certain == verdict.possible => verdict,
            (Some(mark), _) => Verdict::exactly(verdict.certain | superblock.marked(mark, open())),
            (_, Some(seqs)) => Verdict::exactly(verdict.certain | superblock.among(seqs, open())),
        }
    }
}

/// Whether values lie beside a list's postings. Every covering list has the slots.
pub fn is_covering<'a>(part: &Part<'a>, postings: &Postings<'a>) -> bool {
    part.numbers(ColumnId::SLOT).is_some_and(|slots| postings.covers(slots))
}

impl<'a> Window<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        pass: &'a Pass,
        source: usize,
        (part, postings, term): (Part<'a>, Postings<'a>, &Term),
        companions: &Companions,
    ) -> Window<'a> {
        let mut superblock = Superblock::new(part, postings, Term::field_of(term.as_bytes()));
        let follow = |word: &Option<Companion>| word.as_ref().map_or(Followed::OWN, |word| superblock.follow(word));
        let words = companions.iter().map(follow).collect();
        let is_covering = is_covering(&part, &postings);
        let none = || Candidates::new(part, postings, is_covering, &pass.lists);
        let liveness = Liveness::new(snapshot);
        Window { source, part, postings, superblock, liveness, is_covering, words, uncounted: none(), unranked: none() }
    }

    pub fn gathered(&mut self, purpose: Purpose) -> &mut Candidates<'a> {
        if purpose == Purpose::Count { &mut self.uncounted } else { &mut self.unranked }
    }

    /// That of a test which [is of one](ListTest::is_word).
    pub fn word(&self, test: &ListTest) -> Followed {
        self.words[test.words.start]
    }

    /// Whether any posting of the superblock may be in a list. It takes no mask.
    pub fn may_be_in(&mut self, test: &ListTest) -> bool {
        let words = &self.words[test.words.clone()];
        test.mark.is_some() || words.is_empty() || words.iter().any(|&word| self.superblock.may_have(word, 1))
    }
}

/// What is known of which lists one superblock's postings are in, so that no posting is tested twice.
#[derive(Clone)]
pub struct Presence<'t> {
    pub tests: &'t [ListTest],
    verdicts: Vec<Known>,
    /// Whether any probe has had a part in those.
    has_learnt: bool,
    /// The scored lists that have been probed: each one's test, the postings that were asked about, and their frequencies.
    probed: Vec<(usize, Masks, Vec<u32>)>,
}

/// The outcome of a test, for the postings that it has had.
#[derive(Clone)]
struct Known {
    test: usize,
    tested: Masks,
    verdict: Verdict,
}

impl<'t> Presence<'t> {
    pub fn new(tests: &'t [ListTest]) -> Presence<'t> {
        Presence { tests, verdicts: Vec::with_capacity(tests.len()), has_learnt: false, probed: Vec::new() }
    }

    /// Before another superblock.
    pub fn forget(&mut self) {
        self.verdicts.clear();
        self.has_learnt = false;
        self.probed.clear();
    }

    /// Takes in the frequencies that a probe has found in a test's list. The postings must have been tested.
    pub fn learn(&mut self, test: usize, asked: Masks, frequencies: &[u32]) {
        let known = self.verdicts.iter_mut().find(|known| known.test == test && !asked.is_empty());
        let Some(Known { verdict: known, .. }) = known else { return };
        self.has_learnt = true;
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

    pub fn of(&mut self, test: usize, window: &mut Window, wanted: Masks) -> Verdict {
        let mut verdict = *self.including(test, window, &wanted);
        verdict.certain &= &wanted;
        verdict.possible &= &wanted;
        verdict
    }

    /// The same with no copy, and so with whatever other postings have been tested.
    pub fn including(&mut self, test: usize, window: &mut Window, wanted: &Masks) -> &Verdict {
        let place = self.verdicts.iter().position(|known| known.test == test);
        let Some(place) = place else {
            self.verdicts.push(Known { test, tested: *wanted, verdict: self.tests[test].presence(window, *wanted) });
            return &self.verdicts[self.verdicts.len() - 1].verdict;
        };
        let Known { tested, verdict, .. } = &mut self.verdicts[place];
        let mut untested = *wanted;
        untested -= tested;
        if !untested.is_empty() {
            let Verdict { certain, possible } = &self.tests[test].presence(window, untested);
            *tested |= &untested;
            verdict.certain |= certain;
            verdict.possible |= possible;
        }
        verdict
    }

    /// Whether all of some postings have been found to be in a test's list.
    fn are_certain(&self, test: usize, postings: &Masks) -> bool {
        self.verdicts.iter().any(|known| known.test == test && known.verdict.certain.includes(postings))
    }

    /// Adds the bounds of some postings' frequencies to those of `len` earlier candidates.
    pub fn append_frequencies(
        &mut self,
        window: &mut Window,
        wanted: &Masks,
        len: usize,
        frequencies: &mut [Values<Frequency>],
    ) {
        const PRESENT: Frequency = Frequency { min: 1, max: u32::MAX };
        for (number, test) in self.tests.iter().enumerate() {
            let frequencies = &mut frequencies[test.place];
            let has_times = test.is_scored && test.is_word();
            let is_probed = self.is_probed(number);
            if has_times {
                let fewest = self.are_certain(number, wanted).into();
                window.superblock.append_times_above(window.word(test), fewest, wanted, frequencies.each_mut(len));
                let is_exact = frequencies.each_mut(len)[len..].iter().all(|it| it.min == it.max);
                if is_exact || test.is_fetchable() && !is_probed {
                    continue;
                }
            }
            // Most lists that are not scored have either been required, or are not told of at all.
            let is_untold = test.words.is_empty() && test.cached.is_none() && test.is_fetchable();
            let same = match is_probed || has_times {
                false if self.are_certain(number, wanted) => Some(PRESENT),
                false if is_untold && !self.has_learnt => Some(Frequency::UNKNOWN),
                _ => None,
            };
            if let Some(same) = same.map(Values::Same).filter(|same| len == 0 || frequencies == same) {
                *frequencies = same;
                continue;
            }
            let Verdict { certain, possible } = self.of(number, window, *wanted);
            if !has_times {
                frequencies.each_mut(len).resize(len + wanted.len(), Frequency::UNKNOWN);
            }
            let appended = &mut frequencies.each_mut(len)[len..];
            certain.each_among(wanted, |place| appended[place].min = appended[place].min.max(1));
            (*wanted - possible).each_among(wanted, |place| appended[place] = Frequency::exactly(0));
            if let Some((_, asked, found)) = self.probed.iter().find(|(probed, ..)| *probed == number) {
                let mut exact = Vec::new();
                (possible & *asked).each_among(asked, |place| exact.push(Frequency::exactly(found[place])));
                let mut exact = exact.into_iter();
                (possible & *asked)
                    .each_among(wanted, |place| appended[place] = exact.next().expect("each was asked about"));
            }
        }
    }
}
