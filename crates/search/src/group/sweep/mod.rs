//! Runs a [sweep](crate::sweep): all of one group's spellings in one step, with one page and one threshold.
//!
//! Each of a driver's lists is a *source*. First every source is given what its features cannot tell (`sources`). Then its postings
//! are taken a window at a time. The few that have any other word are judged one by one (`sightings`), and all others together,
//! by masks. Only those whose bounds reach the threshold are scored (`bounds`). Filters are tested as a pass tests them, and the
//! candidates that those leave open wait for a round of probes.

mod bounds;
mod probes;
mod sightings;
mod sources;

use super::candidates::{Candidates, Values};
use super::collect::{Counters, Memory, TopK};
use super::prefilter::{Prefilter, Prefiltered};
use super::probe::ListReader;
use super::pruning::Pruner;
use super::window::{DriverList, Presence, Tests};
use super::{Peers, columns, evaluate};
use crate::condition::Truth;
use crate::order::NormalizedKey;
use crate::score::Bm25;
use crate::step::{PassResults, ProbedList, Reply};
use crate::sweep::Sweep;
use crate::tuning::scan::{CODES_PER_ROW, GROWTH, MAX_CANDIDATES, WORK_BETWEEN_PAUSES};
use bounds::Bounds;
use epochal_model::{Error, ErrorKind, GroupId, Seq, SortBy, SortMode};
use epochal_store::{Frequency, Hosted, Masks, Sieve, Snapshot, Verdict};
use foldhash::HashSet;
use sightings::Sightings;
use sources::Source;
use std::ops::Range;

pub async fn answer(snapshot: &Snapshot, group: GroupId, sweep: &Sweep, peers: &impl Peers) -> Result<Reply, Error> {
    let pass = &sweep.pass;
    let by = pass.goal.sort.first().filter(|_| is_sound(sweep));
    let by = by.ok_or_else(|| ErrorKind::IllegalArgument.because("a sweep lacks its sort key, a list or a word"))?;
    let interpreters = peers.account().part();
    interpreters.charge(super::scripts::idle_bytes(pass))?;

    let list_of = |driver: &crate::sweep::Driver| ProbedList {
        id: sweep.probed_id(driver.word),
        terms: [driver.term.clone()].into(),
        is_scored: true,
        measure: false,
        pattern: Default::default(),
    };
    let lists = Vec::from_iter(sweep.drivers.iter().map(list_of));
    let readers = Vec::from_iter(lists.iter().map(|list| ListReader::new(snapshot, list)));
    // The group's own listed drivers come first. A word that is not listed keeps its distance from the last.
    let listed_drivers = sweep.drivers.partition_point(|driver| (driver.word as usize) < sweep.listed);
    let unlisted = sweep.words.iter().filter_map(|word| word.unlisted.as_ref().map(|(term, _)| term));
    let words = snapshot.word_set(sweep.drivers[..listed_drivers].iter().map(|it| &it.term).chain(unlisted).collect());
    let hosted =
        |(place, driver): (usize, &crate::sweep::Driver)| match (driver.word as usize).checked_sub(sweep.listed) {
            Some(unlisted) => words.hosted(listed_drivers + unlisted, listed_drivers + unlisted + 1),
            None => words.hosted(place, listed_drivers),
        };
    let hosted = Vec::from_iter(sweep.drivers.iter().enumerate().map(hosted));

    let tests = Tests::new(pass, |list| peers.filters().look_up(peers.index(), list, snapshot.epoch()));
    let memory = Memory::new(peers.account());
    let is_scored = pass.goal.depth > 0 && pass.goal.sort.iter().any(|key| key.by == SortBy::Score);
    let mut terms = vec![None; pass.lists.len()];
    pass.score.for_each_term(&mut |term| {
        let place = pass.lists.iter().position(|list| list.id == term.list && list.terms.is_empty());
        place.into_iter().for_each(|place| terms[place] = Some(term));
    });
    let top_k = TopK::new(pass, by, &memory);
    let mut sweeping = Sweeping {
        snapshot,
        group,
        sweep,
        peers,
        readers: &readers,
        hosted: &hosted,
        word_shift: (sweep.listed - listed_drivers) as u32,
        is_scored,
        bounds: Bounds::new(sweep, by, is_scored),
        sightings: Sightings::new(sweep),
        terms,
        presence: Presence::new(&tests.lists),
        pruner: Pruner::new(by, top_k.ceiling().unwrap_or(i128::MAX), pass),
        counters: Counters::new(snapshot, pass, false, &memory),
        top_k,
        ranked: HashSet::default(),
        waiting: Vec::new(),
        round_len: pass.limits.probe_candidates.max(1) as usize,
        work: 0,
        results: PassResults::default(),
    };
    let Some(sources) = sweeping.sources(&interpreters).await? else { return Ok(Reply::Declined(Vec::new())) };
    memory.watch(sweeping.run(sources)).await?;
    let Sweeping { counters, top_k, mut results, .. } = sweeping;
    counters.finish(&mut results);
    top_k.finish(&mut results);
    memory.check()?;
    super::scripts::check(pass)?;
    Ok(Reply::Passed(Box::new(results)))
}

/// Whether every number in it names something.
fn is_sound(Sweep { pass, words, listed, drivers, .. }: &Sweep) -> bool {
    let is_sound = |(place, word): (usize, &crate::sweep::Word)| {
        word.unlisted.is_some() == (place >= *listed) && word.uses.iter().all(|it| usize::from(it.0) < pass.lists.len())
    };
    pass.lists.len() <= crate::sweep::Formula::MAX_LISTS
        && *listed <= words.len()
        && words.iter().enumerate().all(is_sound)
        && drivers.is_sorted_by(|a, b| a.word < b.word)
        && drivers.iter().all(|driver| (driver.word as usize) < words.len())
}

/// What some candidates are wanted for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Count,
    Rank,
}

/// One sweep on its way.
struct Sweeping<'a, P> {
    snapshot: &'a Snapshot,
    group: GroupId,
    sweep: &'a Sweep,
    peers: &'a P,
    /// For each driver its postings, and the words that they are asked about.
    readers: &'a [ListReader<'a>],
    hosted: &'a [Hosted<'a>],
    /// What to add to such a word's number, to get that in the sweep.
    word_shift: u32,
    is_scored: bool,
    /// By the places of the lists that stand for words, how those are scored.
    terms: Vec<Option<&'a Bm25>>,
    bounds: Bounds<'a>,
    sightings: Sightings<'a>,
    presence: Presence<'a>,
    pruner: Pruner<'a>,
    counters: Counters<'a>,
    top_k: TopK<'a>,
    /// A later driver may come to these too, and score them lower.
    ranked: HashSet<Seq>,
    /// For probes of the filters, and how many of them make a round.
    waiting: Vec<(Purpose, Candidates<'a>)>,
    round_len: usize,
    /// Since the last pause, in rows read.
    work: u64,
    results: PassResults,
}

impl<'a, P: Peers> Sweeping<'a, P> {
    async fn run(&mut self, sources: Vec<Source<'a>>) -> Result<(), Error> {
        let mut ordinal = None;
        for source in sources {
            let part = source.list.sieve.part;
            let prefilter = Prefilter::new(&self.sweep.pass.condition, &self.presence, part, &mut ordinal);
            self.bounds.enter(part, &self.terms);
            let (places, mut end) = (&source.places, source.places.end);
            while end > places.start && (self.counters.total.missing() > 0 || self.may_rank(&source)) {
                let start = places.start.max((end - 1) / Sieve::CHUNK * Sieve::CHUNK);
                self.window(&source, &prefilter, start..end).await;
                if self.waiting.iter().map(|(_, candidates)| candidates.len()).sum::<usize>() >= self.round_len {
                    self.probe_filters().await?;
                }
                end = start;
            }
        }
        self.probe_filters().await
    }

    /// Whether any posting of a source could be competitive, if it had all the later words.
    fn may_rank(&mut self, source: &Source<'a>) -> bool {
        let least = self.least_key(&source.list);
        self.sweep.pass.goal.depth > 0 && self.bounds.may_reach(least, source.word)
    }

    fn least_key(&self, list: &DriverList<'a>) -> NormalizedKey {
        self.top_k.threshold().least_key(list.sieve.part.seqs().end)
    }

    async fn window(&mut self, source: &Source<'a>, prefilter: &Prefilter<'a>, places: Range<usize>) {
        let list = &source.list;
        self.presence.forget();
        self.results.cost.postings_scanned += places.len() as u64;
        self.sightings.begin(source, places.clone());
        self.sightings.read(&list.sieve, &self.hosted[source.driver], self.word_shift, self.is_scored);
        self.work += 8 + places.len() as u64 / CODES_PER_ROW + self.sightings.len() as u64 / 4;
        let (mut matches, mut owned) = self.sightings.judge(&self.sweep.formula, &source.ceded);
        if let Some(seqs) = self.sweep.pass.condition.possible_seqs().filter(|_| !matches.is_empty()) {
            matches = list.sieve.among(seqs, &matches);
            owned = owned & &matches;
        }

        let mut uncounted = if self.counters.total.missing() > 0 { owned.clone() } else { Masks::NONE };
        while !uncounted.is_empty() && self.counters.total.missing() > 0 {
            // Some fail their filters, or are dead.
            let wanted = usize::try_from(self.counters.total.missing()).unwrap_or(usize::MAX).saturating_mul(GROWTH);
            self.count(list, prefilter, uncounted.take_newest(wanted)).await;
        }
        if self.sweep.pass.goal.depth > 0 {
            // Without a score, the word that counts a document knows all that matters of it.
            self.rank(list, prefilter, if self.is_scored { matches } else { owned }).await;
        }
        self.pause_if_due().await;
    }

    fn filter(&mut self, list: &DriverList<'a>, prefilter: &Prefilter<'a>, postings: Masks) -> Verdict {
        let mut prefiltered: Prefiltered = prefilter.begin(list, &mut self.presence, postings);
        prefilter.finish(list, &mut self.presence, &mut prefiltered);
        prefiltered.matching
    }

    async fn count(&mut self, list: &DriverList<'a>, prefilter: &Prefilter<'a>, postings: Masks) {
        let Verdict { possible, open } = self.filter(list, prefilter, postings);
        let mut certain = list.sieve.alive(&(possible - &open));
        if !certain.is_empty()
            && let Some(mut left) = self.counters.count_in_place(list, &certain)
        {
            while let Some(rows) = self.counters.collect_by_rows(list, &mut left) {
                self.work += rows as u64 / 4;
                self.pause_if_due().await;
            }
            self.work += std::mem::take(&mut certain).len() as u64 / 4;
        }
        for (mut postings, are_matches) in [(certain, true), (open, false)] {
            while !postings.is_empty() {
                let candidates =
                    self.candidates(list, &postings.take_newest(MAX_CANDIDATES), are_matches, Purpose::Count);
                self.refine(candidates, Purpose::Count);
                self.pause_if_due().await;
            }
        }
    }

    /// The best go first, a few at a time, and raise the threshold for the rest.
    async fn rank(&mut self, list: &DriverList<'a>, prefilter: &Prefilter<'a>, mut left: Masks) {
        if self.is_scored && !left.is_empty() {
            self.sightings.weigh(&list.sieve, &left, &self.bounds);
        }
        let mut least = self.least_key(list);
        left = self.competitive(list, least, left);
        if left.is_empty() {
            return;
        }
        let Verdict { possible: mut left, open } = self.filter(list, prefilter, left);
        let mut share = self.sweep.pass.goal.depth.saturating_add(8);
        while !left.is_empty() {
            share = share.min(MAX_CANDIDATES);
            let some = match self.bounds.is_by_score() {
                true => self.sightings.take_best(&mut left, share),
                false => self.pruner.take_first(list, &mut left, share),
            };
            let mut candidates = self.candidates(list, &some, (&some & &open).is_empty(), Purpose::Rank);
            if self.is_scored {
                self.weigh(&list.sieve, &some, &mut candidates);
            }
            self.refine(candidates, Purpose::Rank);
            self.top_k.exact_threshold();
            if std::mem::replace(&mut least, self.least_key(list)) < least {
                left = self.competitive(list, least, left);
            }
            share *= GROWTH;
            self.pause_if_due().await;
        }
    }

    fn competitive(&mut self, list: &DriverList<'a>, least: NormalizedKey, postings: Masks) -> Masks {
        if postings.is_empty() {
            postings
        } else if self.bounds.is_by_score() {
            self.sightings.reaching(&list.sieve, self.bounds.needed(least), &self.bounds, postings)
        } else {
            let postings = self.pruner.skim(list, least, postings);
            self.pruner.competitive(list, &mut self.presence, least, postings)
        }
    }

    /// Makes candidates of some postings that have the words, with all that their list tells of the filters.
    fn candidates(
        &mut self,
        list: &DriverList<'a>,
        postings: &Masks,
        are_matches: bool,
        purpose: Purpose,
    ) -> Candidates<'a> {
        let lists = &self.sweep.pass.lists;
        let mut out = Candidates::new(list, lists, postings, are_matches && purpose == Purpose::Count);
        out.are_matches = are_matches;
        self.work += out.len() as u64;
        if !are_matches || self.is_scored && purpose == Purpose::Rank {
            out.frequencies.resize(lists.len(), Values::Same(Frequency::exactly(0)));
            for (number, test) in
                self.presence.tests.iter().enumerate().filter(|it| !lists[it.1.place].terms.is_empty())
            {
                out.frequencies[test.place] = self.presence.frequencies(number, list, postings, are_matches);
            }
        }
        out
    }

    /// Gives candidates their frequencies in the lists that stand for words, and their scores for those.
    fn weigh(&mut self, sieve: &Sieve<'a>, postings: &Masks, candidates: &mut Candidates<'a>) {
        let words = self.sightings.words_of(sieve, postings);
        let mut lengths = Vec::<(_, Vec<Option<i64>>)>::new();
        let len = candidates.len();
        candidates.sums.resize(self.terms.len(), None);
        for (candidate, word, times) in words {
            for &(list, weight) in &self.sweep.words[word as usize].uses {
                let list = usize::from(list);
                candidates.frequencies[list].each_mut(len)[candidate] = Frequency::exactly(times);
                let Some(term) = self.terms[list] else { continue };
                let place = lengths.iter().position(|it| it.0 == term.field).unwrap_or_else(|| {
                    let of_text =
                        term.is_text.then(|| columns::numbers(candidates, term.field.column(), SortMode::Min));
                    lengths.push((term.field, of_text.unwrap_or_default()));
                    lengths.len() - 1
                });
                let norm = term.norm(lengths[place].1.get(candidate).copied().flatten().unwrap_or(i64::MAX));
                let score = Bm25 { weight, ..*term }.score(if term.is_text { times } else { 1 }, norm);
                // A double holds such a sum of floats exactly, so their order makes no difference.
                candidates.sums[list].get_or_insert(Values::Same(0.0)).each_mut(len)[candidate] += f64::from(score);
            }
        }
    }

    /// Decides all that can be decided here, and collects the candidates that need no probe.
    fn refine(&mut self, mut candidates: Candidates<'a>, purpose: Purpose) {
        candidates.drop_deleted();
        if purpose == Purpose::Rank
            && self.is_scored
            && self.sweep.listed < self.sweep.words.len()
            && self.readers.len() > 1
        {
            let are_new = Vec::from_iter(candidates.seqs().iter().map(|&seq| self.ranked.insert(seq)));
            candidates.retain(&Values::Each(are_new));
        }
        let mut are_open = match purpose {
            Purpose::Rank if self.is_scored => candidates.have_open_frequencies(),
            _ => Values::Same(false),
        };
        if !candidates.are_matches && !candidates.is_empty() {
            let truths = evaluate::all(self.sweep.pass.condition.clauses(), &candidates);
            are_open = are_open.zip(&truths, |is_open, truth| truth != Truth::No && (is_open || truth != Truth::Yes));
            let open =
                candidates.pick(&super::candidates::places_where(&are_open.clone().into_vec(candidates.len()), true));
            candidates.retain(&truths.zip(&are_open, |truth, is_open| truth == Truth::Yes && !is_open));
            self.waiting.extend((!open.is_empty()).then_some((purpose, open)));
        } else if are_open != Values::Same(false) {
            self.waiting.extend(Some((purpose, candidates.extract(&are_open))).filter(|it| !it.1.is_empty()));
        }
        self.collect(candidates, purpose);
    }

    /// Takes live matches, of which all is known.
    fn collect(&mut self, mut matches: Candidates<'a>, purpose: Purpose) {
        match purpose {
            _ if matches.is_empty() => {}
            Purpose::Count => self.counters.collect(&mut matches),
            Purpose::Rank => {
                if self.is_scored {
                    matches.scores = evaluate::scores(&self.sweep.pass.score, &matches);
                }
                (matches.frequencies, matches.sums) = Default::default();
                self.top_k.collect(matches);
            }
        }
    }

    async fn pause_if_due(&mut self) {
        self.work += super::scripts::take_work();
        if self.work >= WORK_BETWEEN_PAUSES {
            self.work = 0;
            self.peers.pause().await;
        }
    }
}
