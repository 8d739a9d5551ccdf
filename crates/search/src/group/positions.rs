//! Decides the phrases of a [pass](super::pass), in a round of their own after each round of probes.
//!
//! By then the pass knows which candidates have all of a phrase's words. It asks each word's group where in those texts the
//! word is. Candidates that the count does not need go best first, so that most fall below the threshold before their turn.
//! A phrase that every match must have is decided for [whole windows](super::deferred) of the counting scan.

use super::Peers;
use super::candidates::{Candidates, Values, places_where};
use super::evaluate;
use super::pass::{Execution, Purpose};
use super::verify::Site;
use crate::condition::{ListId, Truth};
use crate::order::{self, Threshold};
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::phrase::{Matcher, NumberedPhrase, PhraseList};
use crate::step::{Pass, PositionsWanted, Probe, ProbedList, Reply, Request, Step, WordPositions, unexpected};
use epochal_model::{Account, ColumnId, Error, FieldId, GroupId, Position, Seq, TaggedWord};
use epochal_store::{Frequency, Snapshot};
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};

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
/// Each share of the candidates that are only ranked is so many times the last.
const SHARE_GROWTH: usize = 8;
/// A text's positions take as long to fetch as so many postings take to scan.
const POSTINGS_PER_TEXT: usize = 16;
/// A phrase's two rarest words are looked for among so many of a pass's clauses.
const MAX_SIFTING_WORDS: usize = 4;

/// Whether some of the group's versions with a text may have positions, and whether some may have none.
pub fn survey(snapshot: &Snapshot, field: FieldId) -> Reply {
    let parts = || snapshot.row_parts().filter(|part| part.numbers(field.column()).is_some());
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
    let room = || Vec::with_capacity(2 * seqs.len());
    let mut found = Found { counts: vec![0; seqs.len()], terms: room(), positions: room() };
    let all_held = held_terms(snapshot, terms.iter().map(|term| term.as_bytes()), &seqs);
    for part in snapshot.row_parts() {
        let [first, end] = [part.seqs().start, part.seqs().end].map(|end| seqs.partition_point(|&seq| seq < end));
        let Some(numbers) = part.numbers(field.positions()).filter(|_| first < end) else { continue };
        let [from, to] = [first, end].map(|place| all_held.partition_point(|&(seq, _)| (seq as usize) < place));
        let mut living = Vec::new();
        part.rows(&seqs[first..end], &mut living);
        let (mut texts, mut rows) = (Vec::with_capacity(living.len()), Vec::with_capacity(living.len()));
        for text in all_held[from..to].chunk_by(|a, b| a.0 == b.0) {
            if let Some(row) = living[text[0].0 as usize - first] {
                texts.push(text);
                rows.push(row);
            }
        }

        numbers.each_array(&rows, |text, numbers| {
            for &(seq, term) in if found.terms.len() <= max { texts[text] } else { &[] } {
                numbers.each_position(tagged[term as usize], |Position(position)| {
                    found.counts[seq as usize] += 1;
                    found.terms.push(term);
                    found.positions.push(position);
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

/// Each posting of some terms and seqs, as the place of its seq and that of its term. They ascend.
fn held_terms<'t>(snapshot: &Snapshot, terms: impl Iterator<Item = &'t [u8]>, seqs: &[Seq]) -> Vec<(u32, u32)> {
    let mut held = Vec::new();
    let mut are_present = vec![false; seqs.len()];
    for (term, bytes) in (0..).zip(terms) {
        are_present.fill(false);
        snapshot.postings(bytes).filter_map(|(_, it)| it).for_each(|it| it.contains(seqs, &mut are_present));
        held.extend(places_where(&are_present, true).into_iter().map(|seq| (seq, term)));
    }
    // The stable sort merges runs that are in order already.
    held.sort_by_key(|&(seq, _)| seq);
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
    /// Collects the matches among candidates whose words are all known.
    pub async fn collect_by_phrases(&mut self, batches: Vec<(Purpose, Candidates<'a>)>) -> Result<(), Error> {
        let sort = &self.pass.goal.sort;
        let has_bounds = self.is_scored() && self.is_weighed() && order::is_led_by_score(sort);
        let (mut due, mut waiting) = (Vec::new(), Vec::new());
        for (purpose, mut batch) in batches {
            self.add_work(self.driver, batch.len() as u64);
            for (list, phrase) in phrases_of(self.pass) {
                let bound = |has_words, from_window: Frequency| match has_words {
                    _ if from_window.min > 0 => from_window,
                    Truth::Yes => Frequency::UNKNOWN,
                    _ => Frequency::exactly(0),
                };
                batch.frequencies[list] =
                    evaluate::all([&phrase.has_words], &batch).zip(&batch.frequencies[list], bound);
            }
            batch.retain(&self.truths(&batch).map(|truth| truth != Truth::No));
            let is_due = |truth| truth == Truth::Undecided && purpose == Purpose::Count || !has_bounds;
            due.push((purpose, batch.extract(&self.truths(&batch).map(is_due))));
            batch.drop_deleted();
            if purpose == Purpose::Count {
                self.counters.collect(&mut batch);
            }
            if !batch.is_empty() {
                self.score(&mut batch);
                batch.keys = evaluate::keys(&sort[0], &batch);
                waiting.push(batch);
            }
            self.pause_if_due().await;
        }

        let mut share = self.first_share().saturating_add(self.pass.limits.spare_nominees as usize);
        while !(due.is_empty() && waiting.is_empty()) {
            let best = take_best(&mut waiting, self.top_k.exact_threshold(), share);
            due.extend(best.into_iter().map(|batch| (Purpose::Rank, batch)));
            due.retain(|(_, batch)| !batch.is_empty());
            self.decide_phrases(&mut due).await?;
            for (purpose, mut batch) in std::mem::take(&mut due) {
                batch.retain(&self.truths(&batch).map(|truth| truth == Truth::Yes));
                self.add_work(self.driver, batch.len() as u64);
                self.collect(batch, purpose);
                self.pause_if_due().await;
            }
            share = share.saturating_mul(SHARE_GROWTH);
        }
        Ok(())
    }

    /// Gives candidates their frequencies in the lists of phrases. Where one cannot matter, it is 0.
    async fn decide_phrases(&mut self, batches: &mut [(Purpose, Candidates<'a>)]) -> Result<(), Error> {
        let phrases = Vec::from_iter(phrases_of(self.pass));
        let mut wanted: Vec<Vec<Address>> = vec![Vec::new(); phrases.len()];
        // In this order, their seqs hardly need sorting.
        batches.sort_by_key(|(_, batch)| batch.seqs()[0]);
        for (number, (_, batch)) in (0..).zip(batches.iter_mut()) {
            let matter =
                if self.is_scored() { Values::Same(true) } else { self.truths(batch).map(|it| it != Truth::Yes) };
            for (&(list, _), wanted) in phrases.iter().zip(&mut wanted) {
                let is_wanted = |bound: Frequency, matters| (bound.min < bound.max) & matters;
                let are_wanted = batch.frequencies[list].zip(&matter, is_wanted).into_vec(batch.len());
                batch.frequencies[list].update(|frequency| frequency.max = frequency.min);
                let seqs = batch.seqs();
                wanted.extend(places_where(&are_wanted, true).into_iter().map(|at| (seqs[at as usize], number, at)));
            }
        }

        wanted.iter_mut().for_each(|addresses| addresses.sort());
        let site = self.site();
        let seqs = Vec::from_iter(wanted.iter().map(|addresses| Vec::from_iter(addresses.iter().map(|it| it.0))));
        let each = phrases.iter().zip(&seqs).map(|((_, it), seqs)| site.frequencies(&it.phrase, seqs));
        let answers = try_join_all(Vec::from_iter(each)).await?;
        self.results.cost.rounds += u32::from(answers.iter().any(|(_, steps)| *steps > 0));
        for ((&(list, _), wanted), (frequencies, steps)) in phrases.iter().zip(&wanted).zip(answers) {
            self.results.cost.steps += steps;
            self.results.cost.candidates_moved += if steps > 0 { wanted.len() as u64 } else { 0 };
            for (&(_, batch, place), frequency) in wanted.iter().zip(frequencies).filter(|(_, it)| *it > 0.0) {
                let (_, batch) = &mut batches[batch as usize];
                let len = batch.len();
                batch.frequencies[list].each_mut(len)[place as usize] = Frequency::exactly(frequency.to_bits());
            }
        }
        Ok(())
    }
}

/// Each after its place among the lists.
pub fn phrases_of(pass: &Pass) -> impl Iterator<Item = (usize, &PhraseList)> {
    pass.lists.iter().enumerate().filter_map(|(place, list)| Some((place, list.phrase.0.as_deref()?)))
}

/// Drops the candidates whose keys are below a threshold, and takes out about so many of the best.
fn take_best<'a>(waiting: &mut Vec<Candidates<'a>>, threshold: Threshold, share: usize) -> Vec<Candidates<'a>> {
    let reaching = |least: Threshold, batch: &Candidates| {
        Values::Each(batch.keys.iter().zip(batch.seqs()).map(|(&key, &seq)| least.admits(key, seq)).collect())
    };
    let mut standings = Vec::new();
    for batch in waiting.iter_mut() {
        batch.retain(&reaching(threshold, batch));
        standings.extend(batch.keys.iter().copied().zip(batch.seqs().iter().copied()));
    }
    if standings.len() / 2 <= share {
        return std::mem::take(waiting);
    }
    let (key, seq) = *standings.select_nth_unstable_by(share, |a, b| b.cmp(a)).1;
    waiting.iter_mut().map(|batch| batch.extract(&reaching(Threshold { key, seq }, batch))).collect()
}

/// What one group has told of some of a phrase's words.
struct Told {
    group: GroupId,
    words: Vec<u32>,
    /// The places of the candidates that it was asked about.
    asked: Vec<u32>,
    found: Found,
}

impl Told {
    /// Visits each occurrence: the place of its candidate, its position and its word.
    #[inline]
    fn each(&self, mut visit: impl FnMut(usize, Position, u32)) {
        // How many a candidate has cannot be predicted, so this goes by the occurrences, and counts the candidates that end.
        let (mut ending, mut end) = (vec![0_u32; self.found.terms.len() + 1], 0);
        for &count in &self.found.counts {
            end += count as usize;
            ending[end] += 1;
        }
        let mut at = 0;
        for ((&ending, &term), &position) in ending.iter().zip(&self.found.terms).zip(&self.found.positions) {
            at += ending as usize;
            visit(self.asked[at] as usize, Position(position), self.words[term as usize]);
        }
    }
}

/// What each group is to be asked of some words, in those of the candidates at some places that it could have.
fn deal_out(phrase: &NumberedPhrase, words: &[u32], wanted: &[Seq], places: &[u32]) -> Vec<Told> {
    let mut by_group = BTreeMap::<GroupId, (Vec<u32>, Values<bool>)>::new();
    for &word in words {
        let (_, place) = &phrase.words[word as usize];
        let homes = match place.whole() {
            None => Values::Each(places.iter().map(|&at| place.group_at(wanted[at as usize])).collect()),
            whole => Values::Same(whole),
        };
        for group in place.groups() {
            let (words, are_asked) = by_group.entry(group).or_insert((Vec::new(), Values::Same(false)));
            words.push(word);
            *are_asked = are_asked.zip(&homes, |is_asked, home| is_asked | (home == Some(group)));
        }
    }
    let share = |(group, (words, are_asked)): (GroupId, (Vec<u32>, Values<bool>))| {
        let mut asked = places_where(&are_asked.into_vec(places.len()), true);
        asked.iter_mut().for_each(|at| *at = places[*at as usize]);
        Told { group, words, asked, found: Found::default() }
    };
    by_group.into_iter().map(share).filter(|told| !told.asked.is_empty()).collect()
}

/// The place of a candidate, and a position at which the phrase may begin in its text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Start(u64);

impl Start {
    /// All that a word allows which is so far into the phrase. They ascend.
    fn allowed_by(word: u32, place: u32, told: &[Told]) -> Vec<Start> {
        let (mut starts, mut len) = (Vec::new(), 0);
        for told in told.iter().filter(|told| told.words.contains(&word)) {
            starts.resize(len + told.found.terms.len(), Start(0));
            told.each(|at, Position(position), it| {
                starts[len] = Start((at as u64) << u32::BITS | u64::from(position.wrapping_sub(place)));
                len += usize::from((it == word) & (position >= place));
            });
        }
        starts.truncate(len);
        // The stable sort merges the pieces of a split list.
        starts.sort();
        starts.dedup();
        starts
    }

    fn candidate(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }
}

/// Those that are in both. Which comes next cannot be predicted, so it has no branch on that.
fn intersection(ours: &[Start], theirs: &[Start]) -> Vec<Start> {
    let mut both = vec![Start(0); ours.len().min(theirs.len())];
    let (mut a, mut b, mut len) = (0, 0, 0);
    while let (Some(&own), Some(&other)) = (ours.get(a), theirs.get(b)) {
        both[len] = own;
        len += usize::from(own == other);
        (a, b) = (a + usize::from(own <= other), b + usize::from(other <= own));
    }
    both.truncate(len);
    both
}

impl<P: Peers> Site<'_, P> {
    /// A phrase's frequency in each of some ascending candidates, and the steps to other groups that this took.
    pub async fn frequencies(&self, phrase: &NumberedPhrase, wanted: &[Seq]) -> Result<(Vec<f32>, u32), Error> {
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
        wanted: &[Seq],
    ) -> Result<Option<(Vec<f32>, u32)>, Error> {
        let account = self.peers.account().part();
        let (mut left, mut all_told) = (Vec::from_iter(0..wanted.len() as u32), Vec::new());
        let mut starts: Option<Vec<Start>> = None;
        for words in self.stages(phrase, wanted.len()) {
            let shares = deal_out(phrase, &words, wanted, &left).into_iter();
            let steps = shares.map(|told| self.ask_where(phrase, told, wanted, &account));
            let Some(told) = Option::<Vec<Told>>::from_iter(try_join_all(Vec::from_iter(steps)).await?) else {
                return Ok(None);
            };
            for (place, word) in phrase.fixed_words().filter(|(_, word)| words.contains(word)) {
                let own = Start::allowed_by(word, place, &told);
                starts = Some(if let Some(so_far) = starts { intersection(&so_far, &own) } else { own });
            }
            if let Some(starts) = &starts {
                left = starts.iter().map(|start| start.candidate()).collect();
                left.dedup();
            }
            all_told.extend(told);
        }
        let steps = all_told.iter().filter(|told| told.group != self.group).count() as u32;
        let mut frequencies = vec![0.0; wanted.len()];
        if phrase.is_all_fixed() {
            starts.into_iter().flatten().for_each(|start| frequencies[start.candidate() as usize] += 1.0);
            return Ok(Some((frequencies, steps)));
        }

        // The occurrences of each candidate are brought together, as a counting sort does it.
        let mut ends = vec![0; wanted.len() + 1];
        for (&at, &count) in all_told.iter().flat_map(|told| told.asked.iter().zip(&told.found.counts)) {
            ends[at as usize + 1] += count as usize;
        }
        (1..ends.len()).for_each(|at| ends[at] += ends[at - 1]);
        let mut texts = vec![(Position(0), 0); ends[wanted.len()]];
        for told in all_told.iter().filter(|_| !left.is_empty()) {
            told.each(|at, position, word| {
                texts[ends[at]] = (position, word);
                ends[at] += 1;
            });
        }
        let mut matcher = Matcher::new(phrase);
        for at in left {
            let at = at as usize;
            let text = &mut texts[at.checked_sub(1).map_or(0, |before| ends[before])..ends[at]];
            text.sort_unstable_by_key(|&(position, word)| u64::from(position.0) << 32 | u64::from(word));
            frequencies[at] = matcher.frequency(text);
            if matcher.work / COMPARISONS_PER_ROW >= crate::tuning::scan::WORK_BETWEEN_PAUSES as usize {
                matcher.work = 0;
                self.peers.pause().await;
            }
        }
        let further_steps = self.add_lone_prefixes(phrase, wanted, &mut frequencies).await?;
        Ok(Some((frequencies, steps + further_steps)))
    }

    /// Gives the steps to other groups that this took. A version's posting is in one piece of a split list.
    async fn add_lone_prefixes(&self, phrase: &NumberedPhrase, wanted: &[Seq], sums: &mut [f32]) -> Result<u32, Error> {
        let mut steps = 0;
        for (term, place) in &phrase.lone_prefixes.0 {
            for group in BTreeSet::from_iter(place.groups()) {
                let (terms, pattern) = ([term.clone()].into(), Default::default());
                let list = ProbedList { id: ListId(0), terms, is_scored: true, measure: false, pattern };
                let probes = vec![Probe { lists: vec![list], seqs: PackedSeqs::new(wanted) }];
                let reply = match group == self.group {
                    true => super::probe::answer(self.snapshot, group, &probes)?,
                    false => self.peers.ask(group, Step(Request::Probe(probes))).await?.0,
                };
                let Reply::Probed { frequencies, .. } = reply else { return Err(unexpected(group)) };
                let mut found = Vec::new();
                frequencies.first().ok_or_else(|| unexpected(group))?.unpack(wanted.len(), &mut found)?;
                sums.iter_mut().zip(found).for_each(|(sum, frequency)| *sum += frequency as f32);
                steps += u32::from(group != self.group);
            }
        }
        Ok(steps)
    }

    /// The words to ask about first, and those that wait for the candidates which these leave. That is worth a round if the
    /// candidates are many: few have even the two rarest words in their places.
    fn stages(&self, phrase: &NumberedPhrase, candidates: usize) -> [Vec<u32>; 2] {
        let (all, pass) = (0..phrase.words.len() as u32, self.pass);
        // A pass tests its rarest words first.
        let required = [pass.driver].into_iter().chain(pass.condition.clauses().iter().filter_map(|it| it.as_list()));
        let words = required.take(MAX_SIFTING_WORDS).filter_map(|id| {
            let [term] = &pass.lists.iter().find(|list| list.id == id)?.terms[..] else { return None };
            phrase
                .fixed_words()
                .map(|(_, word)| word)
                .find(|&word| phrase.words.get(word as usize).is_some_and(|it| it.0 == *term))
        });
        let rarest = Vec::from_iter(words.take(2));
        if rarest.len() < 2 || candidates * POSTINGS_PER_TEXT < pass.limits.short_list as usize {
            return [all.collect(), Vec::new()];
        }
        let group_of = |word: u32| phrase.words[word as usize].1.whole();
        let shares_a_row = |a: u32, b: u32| a == b || group_of(a).is_some() && group_of(a) == group_of(b);
        let (first, later) = all.partition(|&word| rarest.iter().any(|&rare| shares_a_row(word, rare)));
        [first, later]
    }

    /// Asks a group for what it is to tell. `None` if that is too much for one step.
    async fn ask_where(
        &self,
        phrase: &NumberedPhrase,
        Told { group, words, asked, mut found }: Told,
        wanted: &[Seq],
        account: &Account,
    ) -> Result<Option<Told>, Error> {
        let own = Vec::from_iter(words.iter().map(|&word| &phrase.words[word as usize]));
        let seqs = PackedSeqs::new(&Vec::from_iter(asked.iter().map(|&at| wanted[at as usize])));
        let (terms, max) = (own.iter().map(|it| it.0.clone()).collect(), self.pass.limits.chunk_postings);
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
        let are_known = found.terms.iter().max().is_none_or(|&term| (term as usize) < words.len());
        if are_known { Ok(Some(Told { group, words, asked, found })) } else { Err(unexpected(group)) }
    }
}
