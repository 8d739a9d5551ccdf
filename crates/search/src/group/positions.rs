//! Decides the phrases of a [pass](super::pass), in a round of their own after each round of probes.
//!
//! By then the pass knows which candidates have all of a phrase's words. It asks each word's group where in those texts the
//! word is, unless the candidate is sure to match anyway and cannot reach the page.

use super::Peers;
use super::candidates::{Candidates, Values};
use super::evaluate;
use super::pass::{Execution, Purpose};
use super::verify::Site;
use crate::condition::Truth;
use crate::order;
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::phrase::{Matcher, NumberedPhrase};
use crate::step::{PositionsWanted, Reply, Request, Step, WordPositions, unexpected};
use epochal_model::{ColumnId, Error, FieldId, GroupId, Position, PositionCode, Seq, TaggedWord};
use epochal_store::{Frequency, Key, Part, Snapshot};
use futures::future::try_join_all;
use std::collections::BTreeMap;

/// A candidate's positions take as long to read as so many are probed for.
const PROBES_PER_TEXT: usize = 4;
/// So many steps of one phrase to one group are under way at a time.
const STEPS_AT_ONCE: usize = 4;
/// If some texts have too many positions for a step, they are asked about in so many times as many steps.
const SHRINKING: usize = 4;
/// So many comparisons of words take as long as reading a row.
const COMPARISONS_PER_ROW: usize = 8;
/// A position is unpacked, and then gathered with those of the other groups.
const BYTES_FOR_A_POSITION: usize = 24;

/// Whether some of the group's versions with a text may have positions, and whether some may have none.
pub fn survey(snapshot: &Snapshot, field: FieldId) -> Reply {
    let parts = || snapshot.parts().filter(|part| part.numbers(field.column()).is_some());
    let marks = || parts().map(|part| part.numbers(ColumnId::HAS_POSITIONS));
    Reply::HasPositions {
        some: marks().any(|marks| marks.is_some()),
        all: marks().all(|marks| marks.is_some_and(|marks| !marks.bounds().missing)),
    }
}

pub fn answer(snapshot: &Snapshot, wanted: &PositionsWanted) -> Result<Reply, Error> {
    let PositionsWanted { field, terms, seqs, max } = wanted;
    let seqs = seqs.unpack()?;
    let max = if seqs.len() > 1 { *max as usize } else { usize::MAX };
    let tagged = Vec::from_iter(terms.iter().map(|term| TaggedWord::new(term.as_bytes())));
    let mut found = Found { counts: vec![0; seqs.len()], terms: Vec::new(), positions: Vec::new() };
    for part in snapshot.parts() {
        let [first, end] = [part.seqs().start, part.seqs().end].map(|end| seqs.partition_point(|&seq| seq < end));
        let Some(numbers) = part.numbers(field.positions()).filter(|_| first < end) else { continue };
        let held = held_terms(part, terms.iter().map(|term| term.as_bytes()), &seqs[first..end]);
        let mut living = Vec::new();
        part.rows(&seqs[first..end], &mut living);
        let (mut texts, mut rows) = (Vec::with_capacity(living.len()), Vec::with_capacity(living.len()));
        for text in held.chunk_by(|a, b| a.0 == b.0) {
            if let Some(row) = living[text[0].0 as usize] {
                texts.push(text);
                rows.push(row);
            }
        }

        numbers.each_array(&rows, |text, numbers| {
            let Some((code, occurrences)) = numbers.split_first().filter(|_| found.terms.len() <= max) else { return };
            let Some(code) = PositionCode::from_number(code) else { return };
            for &(seq, term) in texts[text] {
                let at_start = code.occurrence(Position(0), code.tag(tagged[term as usize]));
                occurrences.each_ending_as(at_start, code.tag_bits(), |occurrence| {
                    found.counts[first + seq as usize] += 1;
                    found.terms.push(term);
                    found.positions.push(code.position_of(occurrence).0);
                });
            }
        });
        if found.terms.len() > max {
            return Ok(Reply::Positions(None));
        }
    }
    Ok(Reply::Positions(Some(WordPositions {
        counts: PackedFrequencies::new(&found.counts),
        terms: PackedFrequencies::new(&found.terms),
        positions: PackedFrequencies::new(&found.positions),
    })))
}

/// Each posting that a part has of some terms and seqs, as the place of its seq and that of its term. They ascend.
fn held_terms<'t>(part: Part, terms: impl Iterator<Item = &'t [u8]>, seqs: &[Seq]) -> Vec<(u32, u32)> {
    let mut held = Vec::new();
    let mut are_present = vec![false; seqs.len()];
    for (term, postings) in (0..).zip(terms).filter_map(|(place, it)| Some((place, part.postings(Key::new(it))?))) {
        are_present.fill(false);
        postings.contains(seqs, &mut are_present);
        held.extend((0..).zip(&are_present).filter(|(_, is_present)| **is_present).map(|(seq, _)| (seq, term)));
    }
    // The stable sort merges runs that are in order already.
    held.sort();
    held
}

/// [`WordPositions`], unpacked.
#[derive(Default)]
struct Found {
    counts: Vec<u32>,
    terms: Vec<u32>,
    positions: Vec<u32>,
}

/// A candidate's seq, its batch, and its place in that.
type Address = (Seq, u32, u32);

impl<'a, P: Peers> Execution<'a, P> {
    /// Gives candidates whose words are all known their frequencies in the lists of phrases. Where one cannot matter, it is 0.
    pub async fn decide_phrases(&mut self, batches: &mut [Candidates<'a>], purposes: &[Purpose]) -> Result<(), Error> {
        let lists = self.pass.lists.iter().enumerate();
        let phrases = Vec::from_iter(lists.filter_map(|(place, list)| Some((place, list.phrase.0.as_ref()?))));
        if phrases.is_empty() {
            return Ok(());
        }
        let mut wanted: Vec<Vec<Address>> = vec![Vec::new(); phrases.len()];
        for ((number, batch), &purpose) in (0..).zip(batches.iter_mut()).zip(purposes) {
            phrases.iter().for_each(|&(list, _)| batch.frequencies[list] = Values::Same(Frequency::UNKNOWN));
            batch.retain(&self.truths(batch).map(|truth| truth != Truth::No));
            let have_words = Vec::from_iter(phrases.iter().map(|(_, it)| evaluate::all([&it.has_words], batch)));
            let matter = self.where_phrases_matter(batch, purpose);
            for ((&(list, _), have_words), wanted) in phrases.iter().zip(have_words).zip(&mut wanted) {
                let places = (0..batch.len()).filter(|&it| have_words.get(it) == Truth::Yes && matter.get(it));
                wanted.extend(places.map(|place| (batch.seqs()[place], number, place as u32)));
                batch.frequencies[list] = Values::Same(Frequency::exactly(0));
            }
        }

        wanted.iter_mut().for_each(|addresses| addresses.sort());
        let site = self.site();
        let each = phrases.iter().zip(&wanted).map(|((_, it), wanted)| site.frequencies(&it.phrase, wanted));
        let answers = try_join_all(Vec::from_iter(each)).await?;
        self.results.cost.rounds += u32::from(answers.iter().any(|(_, steps)| *steps > 0));
        for ((&(list, _), wanted), (frequencies, steps)) in phrases.iter().zip(&wanted).zip(answers) {
            self.results.cost.steps += steps;
            self.results.cost.candidates_moved += if steps > 0 { wanted.len() as u64 } else { 0 };
            for (&(_, batch, place), frequency) in wanted.iter().zip(frequencies).filter(|(_, it)| *it > 0.0) {
                let batch = &mut batches[batch as usize];
                let len = batch.len();
                batch.frequencies[list].each_mut(len)[place as usize] = Frequency::exactly(frequency.to_bits());
            }
        }
        Ok(())
    }

    /// Whether phrases decide if each candidate matches, or could lift it onto the page.
    fn where_phrases_matter(&self, batch: &Candidates<'a>, purpose: Purpose) -> Values<bool> {
        let are_undecided = self.truths(batch).map(|truth| truth == Truth::Undecided);
        let Some(score) = self.score.as_ref().filter(|_| !batch.is_empty()) else { return are_undecided };
        let sort = &self.pass.goal.sort;
        if !order::is_led_by_score(sort) || !self.is_weighed() {
            return Values::Same(true);
        }
        let least = self.top_k.threshold().key;
        evaluate::scores(score, batch).zip(&are_undecided, |bound, is_undecided| {
            is_undecided && purpose == Purpose::Count || order::score_key(&sort[0], bound) >= least
        })
    }
}

impl<P: Peers> Site<'_, P> {
    /// A phrase's frequency in each of some ascending candidates, and the steps to other groups that this took.
    async fn frequencies(&self, phrase: &NumberedPhrase, wanted: &[Address]) -> Result<(Vec<f32>, u32), Error> {
        let mut in_a_step = (self.pass.limits.probe_candidates as usize / PROBES_PER_TEXT).min(wanted.len()).max(1);
        let (mut frequencies, mut steps) = (Vec::with_capacity(wanted.len()), 0);
        while frequencies.len() < wanted.len() {
            let shares = wanted[frequencies.len()..].chunks(in_a_step).take(STEPS_AT_ONCE);
            let shares = Vec::from_iter(shares.map(|share| self.frequencies_in_one_round(phrase, share)));
            for share in try_join_all(shares).await? {
                let Some((found, own_steps)) = share else {
                    in_a_step = in_a_step.div_ceil(SHRINKING);
                    break;
                };
                frequencies.extend(found);
                steps += own_steps;
            }
        }
        Ok((frequencies, steps))
    }

    /// `None` if their positions are too many for one step.
    async fn frequencies_in_one_round(
        &self,
        phrase: &NumberedPhrase,
        wanted: &[Address],
    ) -> Result<Option<(Vec<f32>, u32)>, Error> {
        let mut words_by_group = BTreeMap::<GroupId, Vec<u32>>::new();
        for (word, (_, place)) in (0..).zip(&phrase.words) {
            place.groups().into_iter().for_each(|group| words_by_group.entry(group).or_default().push(word));
        }
        let account = self.peers.account().part();
        let ask = async |(&group, words): (&GroupId, &Vec<u32>)| {
            let words = || words.iter().map(|&word| &phrase.words[word as usize]);
            let is_there = |&at: &usize| words().any(|(_, place)| place.group_at(wanted[at].0) == Some(group));
            let asked = Vec::from_iter((0..wanted.len()).filter(is_there));
            let mut found = Found::default();
            if asked.is_empty() {
                return Ok(Some((asked, found)));
            }
            let seqs = PackedSeqs::new(&Vec::from_iter(asked.iter().map(|&at| wanted[at].0)));
            let (terms, max) = (words().map(|it| it.0.clone()).collect(), self.pass.limits.chunk_postings);
            let request = PositionsWanted { field: phrase.field, terms, seqs, max };
            let reply = match group == self.group {
                true => answer(self.snapshot, &request)?,
                false => self.peers.ask(group, Step(Request::Positions(request))).await?.0,
            };
            let WordPositions { counts, terms, positions } = match reply {
                Reply::Positions(Some(positions)) => positions,
                Reply::Positions(None) if asked.len() > 1 => return Ok(None),
                _ => return Err(unexpected(group)),
            };
            counts.unpack(asked.len(), &mut found.counts)?;
            let total = found.counts.iter().map(|&count| count as usize).sum::<usize>();
            account.charge(total.saturating_mul(BYTES_FOR_A_POSITION))?;
            terms.unpack(total, &mut found.terms)?;
            positions.unpack(total, &mut found.positions)?;
            let are_known = found.terms.iter().all(|&term| (term as usize) < words().count());
            if are_known { Ok(Some((asked, found))) } else { Err(unexpected(group)) }
        };
        let answers = try_join_all(Vec::from_iter(words_by_group.iter().map(ask))).await?;
        let Some(answers) = answers.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let is_a_step =
            |(group, (asked, _)): &(&GroupId, &(Vec<usize>, Found))| **group != self.group && !asked.is_empty();
        let steps = words_by_group.keys().zip(&answers).filter(is_a_step).count() as u32;

        // For each group, how many of its candidates and of its positions have been taken.
        let mut taken = vec![(0, 0); answers.len()];
        let mut matcher = Matcher::new(phrase);
        let (mut frequencies, mut text) = (Vec::with_capacity(wanted.len()), Vec::new());
        for at in 0..wanted.len() {
            text.clear();
            for (((asked, found), words), (next, start)) in answers.iter().zip(words_by_group.values()).zip(&mut taken)
            {
                if asked.get(*next) == Some(&at) {
                    let own = *start..*start + found.counts[*next] as usize;
                    (*next, *start) = (*next + 1, own.end);
                    text.extend(own.map(|it| (Position(found.positions[it]), words[found.terms[it] as usize])));
                }
            }
            text.sort_unstable();
            frequencies.push(matcher.frequency(&text));
            if matcher.work / COMPARISONS_PER_ROW >= crate::tuning::scan::WORK_BETWEEN_PAUSES as usize {
                matcher.work = 0;
                self.peers.pause().await;
            }
        }
        Ok(Some((frequencies, steps)))
    }
}
