//! Opens the drivers' lists, and gives each what its features cannot tell: the gateway's join, and the answers to probes.

use super::probes::Question;
use super::{Peers, Sweeping};
use crate::group::window::DriverList;
use crate::shortcut::Shortcut;
use crate::step::{ProbedList, unexpected};
use crate::sweep::Shared;
use crate::tuning::typos::UNTOLD_PER_POSTING;
use epochal_model::{Account, Error, Seq, Term};
use epochal_store::{Masks, Sieve, Sighting, Wanted};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// One driver's postings in one part.
pub struct Source<'a> {
    pub list: DriverList<'a>,
    /// Its place among the drivers, and its word.
    pub driver: usize,
    pub word: u32,
    /// Those of its postings that are within the pass's seqs.
    pub places: Range<usize>,
    /// All that is known of them beside their features, by ascending place.
    pub given: Vec<Sighting>,
    /// Those that are another driver's.
    pub ceded: Masks,
}

/// That a version has a word so many times.
type Fact = (Seq, u32, u32);

/// What is [`Shared`]: the seqs that are ceded, those of the facts, and the facts.
type Unpacked = (Vec<Seq>, Vec<Seq>, Vec<Fact>);

impl Source<'_> {
    /// Those of some ascending seqs that it has, and their postings.
    fn find(&self, seqs: &[Seq]) -> Masks {
        let (sieve, part) = (&self.list.sieve, self.list.sieve.part.seqs());
        let [start, end] = [part.start, part.end].map(|end| seqs.partition_point(|&seq| seq < end));
        if start == end { Masks::NONE } else { sieve.among(&seqs[start..end], &Masks::at(self.places.clone())) }
    }

    /// Takes facts that ascend by their seqs, which are given too.
    fn learn(&mut self, seqs: &[Seq], facts: &[Fact]) {
        let (found, mut own, mut places) = (self.find(seqs), Vec::new(), Vec::new());
        self.list.sieve.append_seqs(&found, &mut own);
        found.append_places(&mut places);
        let mut rest = &facts[own.first().map_or(facts.len(), |&first| seqs.partition_point(|&seq| seq < first))..];
        for (seq, place) in own.into_iter().zip(places) {
            while let Some(&(of, word, times)) = rest.first().filter(|fact| fact.0 <= seq) {
                self.given.extend((of == seq && word > self.word).then_some(Sighting { place, word, times }));
                rest = &rest[1..];
            }
        }
    }
}

impl<'a, P: Peers> Sweeping<'a, P> {
    /// In the order of the drivers. `None` if too much would have to be probed for.
    pub(super) async fn sources(&mut self, account: &Account) -> Result<Option<Vec<Source<'a>>>, Error> {
        let (sweep, readers, words) = (self.sweep, self.readers, Arc::<[_]>::from([]));
        let lists = readers.iter().flat_map(|reader| &reader.postings).map(|(part, postings, _)| (part, postings));
        Wanted { columns: &[], marks: &[], words: &[], repeats: true }.warm(lists);

        let mut sources = Vec::with_capacity(readers.iter().map(|reader| reader.postings.len()).sum());
        let mut untold = BTreeMap::<u32, Vec<Seq>>::new();
        let postings: usize = readers.iter().map(|reader| reader.len()).sum();
        let mut room = UNTOLD_PER_POSTING * (postings + sweep.pass.limits.round_candidates as usize);
        for (place, (driver, reader)) in sweep.drivers.iter().zip(readers).enumerate() {
            let shared = driver.shared.as_deref().map(|shared| self.unpack(shared, account)).transpose()?;
            for &(part, postings, term) in &reader.postings {
                let sieve = Sieve::new(part, postings, Term::field_of(term.as_bytes()));
                let list = DriverList {
                    source: sources.len(),
                    term,
                    sieve,
                    is_covering: postings.is_covering(),
                    words: words.clone(),
                };
                let places = postings.places_in(&sweep.pass.seqs);
                let mut source =
                    Source { list, driver: place, word: driver.word, places, given: Vec::new(), ceded: Masks::NONE };
                if source.places.is_empty() {
                    continue;
                }
                if !self.hosted[place].is_empty() {
                    let wanted = Masks::at(source.places.clone());
                    for (words, postings) in sieve.untold_words(&self.hosted[place], &wanted, &mut source.given) {
                        let Some(less) = room.checked_sub(words.len() * postings.len()) else { return Ok(None) };
                        account.charge((room - less) * 2 * size_of::<Seq>())?;
                        let mut seqs = Vec::new();
                        sieve.append_seqs(&postings, &mut seqs);
                        words.for_each(|word| untold.entry(word + self.word_shift).or_default().extend(&seqs));
                        room = less;
                    }
                    source.given.iter_mut().for_each(|sighting| sighting.word += self.word_shift);
                    account.charge(size_of_val(&source.given[..]))?;
                    self.work += if part.is_memtable() { 4 * wanted.len() as u64 } else { 4 };
                }
                if let Some((ceded, seqs, facts)) = &shared {
                    source.ceded = source.find(ceded);
                    source.learn(seqs, facts);
                    self.work += source.given.len() as u64;
                }
                sources.push(source);
                self.pause_if_due().await;
            }
        }
        if !untold.is_empty() {
            Shortcut::SweepProbes.note();
            let facts = self.probe_words(untold).await?;
            let seqs = Vec::from_iter(facts.iter().map(|fact| fact.0));
            sources.iter_mut().for_each(|source| source.learn(&seqs, &facts));
        }
        sources.iter_mut().for_each(|source| source.given.sort_by_key(|sighting| sighting.place));
        Ok(Some(sources))
    }

    fn unpack(&self, shared: &Shared, account: &Account) -> Result<Unpacked, Error> {
        account.charge(shared.ceded.unpacked_bytes() + 6 * shared.seqs.unpacked_bytes())?;
        let (seqs, mut words, mut frequencies) = (shared.seqs.unpack()?, Vec::new(), Vec::new());
        shared.words.unpack(seqs.len(), &mut words)?;
        shared.frequencies.unpack(seqs.len(), &mut frequencies)?;
        if words.iter().any(|&word| word as usize >= self.sweep.listed) {
            return Err(unexpected(self.group));
        }
        let facts = seqs.iter().zip(words).zip(frequencies).map(|((&seq, word), times)| (seq, word, times)).collect();
        Ok((shared.ceded.unpack()?, seqs, facts))
    }

    /// Asks each word's groups about some seqs. The facts ascend.
    async fn probe_words(&mut self, untold: BTreeMap<u32, Vec<Seq>>) -> Result<Vec<Fact>, Error> {
        let sweep = self.sweep;
        let question = |(&word, mut seqs): (&u32, Vec<Seq>)| {
            let (term, place) =
                sweep.words[word as usize].unlisted.as_ref().expect("no list is asked about a listed word");
            seqs.sort();
            seqs.dedup();
            let (id, terms) = (sweep.probed_id(word), [term.clone()].into());
            Question {
                list: ProbedList { id, terms, is_scored: true, measure: false, pattern: Default::default() },
                place,
                seqs,
            }
        };
        let words = Vec::from_iter(untold.keys().copied());
        let questions = Vec::from_iter(words.iter().zip(untold.into_values()).map(question));
        let mut facts = Vec::new();
        for ((word, question), found) in words.into_iter().zip(&questions).zip(self.probe(&questions).await?) {
            facts.extend(question.seqs.iter().zip(found).filter(|it| it.1 > 0).map(|(&seq, times)| (seq, word, times)));
        }
        facts.sort();
        Ok(facts)
    }
}
