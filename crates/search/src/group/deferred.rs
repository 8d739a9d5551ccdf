//! Probes for the counting scan's postings a window at a time, without making candidates of them.
//!
//! Most postings that a list leaves open turn out not to match. To make a candidate of each, with its frequencies, costs
//! more than its probe. So the window is put aside, with only the masks of what the list tells. The probes' answers
//! are written into those masks, and it is then counted and ranked as if the list had covered the search.
//! A phrase that every match must have is decided in the same way, by one more round, for the postings that have its words.

use super::Peers;
use super::pass::Execution;
use super::positions::phrases_of;
use super::prefilter::Prefiltered;
use super::scan::Source;
use super::verify::{Answers, Question};
use super::window::{DriverList, ListTest, Presence};
use crate::phrase::PhraseList;
use crate::shortcut::Shortcut;
use crate::tuning::rounds::{FETCHED_PER_CANDIDATE, PROBES_PER_ROW, SHORT_LIST_PER_JOIN};
use epochal_model::{Error, Seq};
use epochal_store::Masks;

/// The open postings of a window, which wait for probes.
pub struct Deferred<'a> {
    /// Its place among the driver's postings.
    pub source: usize,
    prefiltered: Prefiltered,
    presence: Presence<'a>,
    /// For each of the tests of `presence`.
    asked: Vec<Asked>,
}

/// The postings of a window that one list is probed for.
#[derive(Default)]
struct Asked {
    postings: Masks,
    seqs: Vec<Seq>,
}

/// Where one list's answers are among those of a round.
pub struct Routes {
    /// For each group of the list, the place of its question, and the list's place in that.
    questions: Vec<(usize, usize)>,
    /// For each seq, which of those has it. It is empty if the list is whole.
    pieces: Vec<u16>,
}

impl Asked {
    /// Those of some open postings that a test's list could tell more of.
    fn postings(presence: &mut Presence, test: usize, list: &DriverList, open: &Masks) -> Masks {
        let own = &presence.tests[test];
        let is_told = || own.is_word() && list.word(own).is_none_or(|word| list.sieve.untold(word, open).is_empty());
        match own.is_scored && !own.is_in_phrase {
            false if !presence.is_known_present(test) => presence.of(test, list, open.clone()).open,
            true if !presence.is_probed(test) && !is_told() => match presence.of(test, list, open.clone()) {
                verdict if own.is_word() && verdict.has_certain() => {
                    let mut frequencies = Vec::new();
                    list.sieve.append_times(list.word(own), 0, &verdict.possible, &mut frequencies);
                    verdict.possible.filter(frequencies.iter().map(|it| it.min < it.max))
                }
                verdict => verdict.possible,
            },
            _ => Masks::NONE,
        }
    }

    fn about(list: &DriverList, postings: Masks) -> Asked {
        let mut seqs = Vec::new();
        list.sieve.append_seqs(&postings, &mut seqs);
        Asked { postings, seqs }
    }
}

impl Deferred<'_> {
    /// How many of its postings a test's list is to be probed for.
    pub fn asked_of(&self, test: usize) -> usize {
        self.asked[test].seqs.len()
    }

    /// Goes by a list that is not scored and has since been fetched whole, in place of probing it.
    pub fn take_fetched(&mut self, test: usize, presence: &Presence) {
        self.presence.share_fetched(test, presence);
        self.asked[test] = Asked::default();
    }
}

impl Routes {
    /// Takes the list's frequencies out of the answers, in the order of their seqs.
    fn gather(&self, answers: &mut [Answers]) -> Vec<u32> {
        if let [(question, list)] = self.questions[..] {
            return std::mem::take(&mut answers[question][list]);
        }
        let mut shares: Vec<_> =
            self.questions.iter().map(|&(question, list)| answers[question][list].iter()).collect();
        let next = |&piece: &u16| *shares[usize::from(piece)].next().expect("each seq has been answered for");
        self.pieces.iter().map(next).collect()
    }
}

impl<'a, P: Peers> Execution<'a, P> {
    /// It takes masks for every list but those of phrases, and windows whose seqs do not overlap.
    pub fn can_defer(&self) -> bool {
        self.presence.tests.len() + 1 + phrases_of(self.pass).count()
            == self.pass.lists.len() + self.required_phrases().count()
            && self.pass.lists[self.driver].terms.len() == 1
    }

    /// Whether a list's filters would read a row for each posting, and a probe or two rule out most of them for less.
    pub fn probes_before_rows(&self, DriverList { sieve, is_covering, .. }: &DriverList) -> bool {
        let is_one_required_term = |test: &ListTest| test.is_required && self.pass.lists[test.place].terms.len() == 1;
        !is_covering
            && !sieve.has_codes()
            && !sieve.postings.has_features()
            && !sieve.has_signatures()
            && !sieve.part.is_memtable()
            && self.pass.lists.len() <= 1 + PROBES_PER_ROW
            && self.presence.tests.iter().all(is_one_required_term)
            && phrases_of(self.pass).next().is_none()
    }

    /// Each after its place among the tests.
    pub fn required_phrases(&self) -> impl Iterator<Item = (usize, &'a PhraseList)> + use<'a, P> {
        let (lists, tests) = (&self.pass.lists, self.presence.tests.iter().enumerate());
        tests.filter_map(move |(number, test)| Some((number, lists[test.place].phrase.0.as_deref()?)))
    }

    /// Takes the open postings of a window out and puts them aside, if other groups can tell more of them.
    pub fn defer(&mut self, source: &Source<'a>, prefiltered: &mut Prefiltered) {
        self.probe_here(source, prefiltered);
        let open = &prefiltered.matching.open;
        let tests = if open.is_empty() { 0..0 } else { 0..self.presence.tests.len() };
        let asked = Vec::from_iter(tests.map(|test| match self.pass.lists[self.presence.tests[test].place].phrase.0 {
            Some(_) => Asked::default(),
            None => Asked::about(&source.list, Asked::postings(&mut self.presence, test, &source.list, open)),
        }));
        let probes: usize = asked.iter().map(|asked| asked.seqs.len()).sum();
        if probes == 0 && (open.is_empty() || self.required_phrases().next().is_none()) {
            return;
        }
        Shortcut::Deferred.note();
        self.add_work(self.driver, probes as u64 / 2);
        self.sample_len += open.len();
        self.uncounted += open.len();
        let (prefiltered, presence) = (prefiltered.take_open(), self.presence.clone());
        self.deferred.push(Deferred { source: source.list.source, prefiltered, presence, asked });
    }

    /// Decides what the other lists of this group can.
    fn probe_here(&mut self, source: &Source<'a>, prefiltered: &mut Prefiltered) {
        for (number, test) in self.presence.tests.iter().enumerate() {
            let open = &prefiltered.matching.open;
            let local = self.local_lists.iter().find(|(place, _)| *place == test.place);
            let Some((_, reader)) = local.filter(|_| !open.is_empty()) else { continue };
            let (postings, sieve) =
                (Asked::postings(&mut self.presence, number, &source.list, open), source.list.sieve);
            let len = postings.len();
            if len == 0 {
                continue;
            }
            let is_worth_a_look = !test.is_scored && len > self.pass.limits.short_list as usize / SHORT_LIST_PER_JOIN;
            let most = (FETCHED_PER_CANDIDATE * len as f64) as usize;
            if let Some(other) = is_worth_a_look.then(|| reader.excerpts(&sieve.seqs(&postings), most)).flatten() {
                Shortcut::JoinedHere.note();
                let present = sieve.join(&[other], postings.clone());
                self.presence.learn_presence(number, postings, present);
                self.add_work(test.place, len as u64 / FETCHED_PER_CANDIDATE as u64);
            } else {
                let Asked { postings, seqs } = Asked::about(&source.list, postings);
                self.presence.learn(number, postings, &reader.probe(&seqs));
                self.add_work(test.place, len as u64);
            }
            source.prefilter.again(&source.list, &mut self.presence, prefiltered);
        }
    }

    /// Adds the questions that some windows wait for. The newest must come first.
    pub fn ask_about(&self, deferred: &[Deferred], questions: &mut Vec<Question>) -> Vec<Routes> {
        let first = questions.len();
        let tests = self.presence.tests.iter().enumerate().filter(|_| !deferred.is_empty());
        let routes = tests.map(|(number, test)| {
            let (shares, pieces) = self.pass.lists[test.place].place.deal_out(seqs_asked(deferred, number));
            let add = |(group, seqs)| {
                // The words of a conjunction ask about the same seqs.
                let is_same = |&at: &usize| questions[at].group == group && questions[at].seqs == seqs;
                let at = (first..questions.len()).find(is_same).unwrap_or_else(|| {
                    questions.push(Question { group, lists: Vec::new(), seqs });
                    questions.len() - 1
                });
                questions[at].lists.push(test.place);
                (at, questions[at].lists.len() - 1)
            };
            Routes { questions: shares.into_iter().map(add).collect(), pieces }
        });
        routes.collect()
    }

    /// Counts and ranks the matches in those windows, given the answers.
    pub async fn resume(
        &mut self,
        mut deferred: Vec<Deferred<'a>>,
        routes: &[Routes],
        answers: &mut [Answers],
    ) -> Result<(), Error> {
        for (test, routes) in routes.iter().enumerate() {
            learn(&mut deferred, test, &routes.gather(answers));
        }
        let mut opened = None;
        for (test, phrase) in Vec::from_iter(self.required_phrases()) {
            for window in &mut deferred {
                let source = self.test_again(window, &mut opened);
                // A filter that is still open reads less than the phrase does, so those go on as candidates.
                let open = window.prefiltered.matching.open.clone() - &window.prefiltered.unfiltered;
                window.asked[test] = Asked::about(&source.list, open);
            }
            // Boxed, lest every pass's future be larger.
            let frequencies = Box::pin(self.phrase_frequencies(test, phrase, seqs_asked(&deferred, test))).await?;
            learn(&mut deferred, test, &frequencies);
        }
        for mut window in deferred {
            let source = self.test_again(&mut window, &mut opened);
            self.presence = window.presence;
            self.count_and_rank(source, window.prefiltered).await;
            self.pause_if_due().await;
        }
        Ok(())
    }

    /// Narrows a window by what it has learnt, and gives its list.
    fn test_again<'s>(&mut self, window: &mut Deferred<'a>, opened: &'s mut Option<Source<'a>>) -> &'s mut Source<'a> {
        opened.take_if(|source| source.list.source != window.source);
        let source = opened.get_or_insert_with(|| self.open(window.source));
        source.prefilter.again(&source.list, &mut window.presence, &mut window.prefiltered);
        source
    }

    async fn phrase_frequencies(&mut self, test: usize, list: &PhraseList, seqs: Vec<Seq>) -> Result<Vec<u32>, Error> {
        let (frequencies, steps) = self.site().frequencies(&list.phrase, &seqs).await?;
        self.probed[self.presence.tests[test].place] += seqs.len() as u64;
        if steps > 0 {
            self.results.cost.rounds += 1;
            self.results.cost.steps += steps;
            self.results.cost.candidates_moved += seqs.len() as u64;
        }
        Ok(frequencies.into_iter().map(f32::to_bits).collect())
    }
}

/// Those that one list is asked about, ascending. The newest window comes first.
fn seqs_asked(deferred: &[Deferred], test: usize) -> Vec<Seq> {
    Vec::from_iter(deferred.iter().rev().map(|window| &window.asked[test].seqs[..])).concat()
}

/// Deals the frequencies of those seqs out to their windows.
fn learn(deferred: &mut [Deferred], test: usize, mut frequencies: &[u32]) {
    for window in deferred {
        let own;
        let Asked { postings, seqs } = std::mem::take(&mut window.asked[test]);
        (frequencies, own) = frequencies.split_at(frequencies.len().saturating_sub(seqs.len()));
        window.presence.learn(test, postings, own);
    }
}
