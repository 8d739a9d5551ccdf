//! Probes for the counting scan's postings a superblock at a time, without making candidates of them.
//!
//! Most postings that a list leaves open turn out not to match. To make a candidate of each, with its frequencies, costs
//! more than its probe. So the superblock is put aside, with only the masks of what the list tells. The probes' answers
//! are written into those masks, and it is then counted and ranked as if the list had covered the search.

use super::Peers;
use super::pass::{Execution, Purpose};
use super::prefilter::Prefiltered;
use super::scan::Source;
use super::verify::{Answers, Question};
use super::window::{Presence, Window};
use epochal_model::Seq;
use epochal_store::{Masks, Verdict};

/// A superblock that waits for probes.
pub struct Deferred<'a> {
    /// Its place among the driver's postings, and its number there.
    pub source: usize,
    number: usize,
    /// Those that wait, and the ones that are certain to pass the clauses that name no list.
    postings: Masks,
    filtered: Masks,
    presence: Presence<'a>,
    /// For each of the tests of `presence`.
    asked: Vec<Asked>,
}

/// The postings of a superblock that one list is probed for.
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
    fn new(presence: &mut Presence, test: usize, window: &mut Window, open: Masks) -> Asked {
        let Verdict { certain, possible } = presence.of(test, window, open);
        let postings = match presence.tests[test].is_scored {
            true if presence.is_probed(test) => Masks::NONE,
            true if presence.tests[test].is_word() && !certain.is_empty() => {
                let mut frequencies = Vec::new();
                window.superblock.append_times(window.word(&presence.tests[test]), &possible, &mut frequencies);
                possible.filter(frequencies.iter().map(|it| it.min < it.max))
            }
            true => possible,
            false => possible - certain,
        };
        let mut seqs = Vec::new();
        window.superblock.append_seqs(&postings, &mut seqs);
        Asked { postings, seqs }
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
    /// It takes masks for every list, and superblocks whose seqs do not overlap.
    pub fn can_defer(&self) -> bool {
        self.presence.tests.len() + 1 == self.pass.lists.len() && self.pass.lists[self.driver].terms.len() == 1
    }

    /// Puts the open postings of the source's superblock aside, if other groups can tell more of them. Returns the rest.
    pub fn defer(&mut self, source: &mut Source<'a>, prefiltered: Prefiltered) -> Prefiltered {
        let Prefiltered { matching: Verdict { certain, possible }, filtered } = self.probe_here(source, prefiltered);
        let open = possible - certain;
        let tests = if open.is_empty() { 0..0 } else { 0..self.presence.tests.len() };
        let asked = Vec::from_iter(tests.map(|test| Asked::new(&mut self.presence, test, &mut source.window, open)));
        let probes: usize = asked.iter().map(|asked| asked.seqs.len()).sum();
        if probes == 0 {
            return Prefiltered { matching: Verdict { certain, possible }, filtered };
        }
        self.add_work(self.driver, probes as u64 / 2);
        self.sample_len += open.len();
        self.uncounted += open.len();

        // If the certain ones wait too, the codes are read only once. But they would be missed as a first threshold.
        let postings = if self.pass.count_limit == u64::MAX && !self.is_scored() { possible } else { open };
        let number = source.window.superblock.number();
        let presence = self.presence.clone();
        self.deferred.push(Deferred { source: source.window.source, number, postings, filtered, presence, asked });
        Prefiltered { matching: Verdict::exactly(possible - postings), filtered }
    }

    /// Decides what the other lists of this group can.
    fn probe_here(&mut self, source: &mut Source<'a>, mut prefiltered: Prefiltered) -> Prefiltered {
        for (number, test) in self.presence.tests.iter().enumerate() {
            let Verdict { certain, possible } = prefiltered.matching;
            let local = self.local_lists.iter().find(|(place, _)| *place == test.place);
            let Some((_, reader)) = local.filter(|_| certain != possible) else { continue };
            let Asked { postings, seqs } =
                Asked::new(&mut self.presence, number, &mut source.window, possible - certain);
            self.presence.learn(number, postings, &reader.probe(&seqs));
            self.add_work(test.place, seqs.len() as u64);
            prefiltered =
                source.prefilter.again(&mut source.window, &mut self.presence, possible, prefiltered.filtered);
        }
        prefiltered
    }

    /// Adds the questions that some superblocks wait for. The newest must come first.
    pub fn ask_about(&self, deferred: &[Deferred], questions: &mut Vec<Question>) -> Vec<Routes> {
        let first = questions.len();
        let tests = self.presence.tests.iter().enumerate().filter(|_| !deferred.is_empty());
        let routes = tests.map(|(number, test)| {
            let seqs = Vec::from_iter(deferred.iter().rev().map(|superblock| &superblock.asked[number].seqs[..]));
            let (shares, pieces) = self.pass.lists[test.place].place.deal_out(seqs.concat());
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

    /// Counts and ranks the matches in those superblocks, given the answers.
    pub async fn resume(&mut self, deferred: Vec<Deferred<'a>>, routes: &[Routes], answers: &mut [Answers]) {
        let mut frequencies: Vec<Vec<u32>> = routes.iter().map(|routes| routes.gather(answers)).collect();
        for Deferred { source: place, number, postings, filtered, presence, asked } in deferred {
            self.presence = presence;
            for (test, (asked, frequencies)) in asked.iter().zip(&mut frequencies).enumerate() {
                let older = frequencies.len().saturating_sub(asked.seqs.len());
                self.presence.learn(test, asked.postings, &frequencies[older..]);
                frequencies.truncate(older);
            }
            let mut source = self.open(place);
            source.window.superblock.seek(number);
            let prefiltered = source.prefilter.again(&mut source.window, &mut self.presence, postings, filtered);
            self.count_and_rank(&mut source.window, &prefiltered);
            self.put_back(source, Purpose::Rank);
            self.pause_if_due().await;
        }
        self.refine_gathered(Purpose::Rank);
    }
}
