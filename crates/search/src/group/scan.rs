//! The two scans of a [pass](super::pass), which turn the driver's postings into candidates.
//!
//! Both test a superblock by masks for as long as many of its postings are left. The few that remain are *gathered* with
//! those of other superblocks, and are then refined together.

use super::Peers;
use super::candidates::{Candidates, Values};
use super::pass::{Execution, Purpose};
use super::prefilter::{Prefilter, Prefiltered};
use super::probe::ListReader;
use super::pruning::Run;
use super::window::{Companions, Tests, Window};
use crate::order::NormalizedKey;
use crate::tuning::scan::{
    CODES_PER_ROW, COUNTED_PER_ROW, FEW_POSTINGS, GATHERED, LIVE_SHARE, WEIGHT_OF_COMPETITIVE, WORK_BETWEEN_PAUSES,
};
use epochal_model::{Error, Seq, Term};
use epochal_store::{BLOCK, Followed, Frequency, Masks, SUPERBLOCK, Verdict};
use std::collections::BinaryHeap;
use std::ops::Range;

/// A prefix may have thousands of lists, and each that is open keeps what it has decoded.
const MAX_OPEN_SOURCES: usize = 24;
/// With more lists than this, a round holds fewer candidates, since each has a frequency for every list.
const FEW_LISTS: usize = 4;
/// A superblock that waits for probes takes about as much memory as so many candidates.
const CANDIDATES_PER_DEFERRED: usize = 128;

/// How far the counting scan has come. All that it has passed has been counted and ranked, or is in the sample.
///
/// It takes segments from the newest to the oldest, and memtables last, since a posting costs most there.
#[derive(Clone, Copy)]
pub struct Cursor {
    /// Among the [`ListReader`]'s postings, and how many of those are left, with these.
    postings: usize,
    left: usize,
    /// The blocks of those from this one on are done. `None` if none is.
    block: Option<usize>,
}

impl Cursor {
    pub fn new(reader: &ListReader) -> Cursor {
        let postings = reader.postings.iter().position(|(part, ..)| !part.is_memtable()).unwrap_or(0);
        Cursor { postings, left: reader.postings.len(), block: None }
    }

    pub fn is_at_end(&self) -> bool {
        self.left == 0
    }

    /// About how many postings it has yet to pass.
    pub fn postings_left(&self, reader: &ListReader) -> usize {
        let len = |cursor: Cursor| cursor.block.map_or(reader.postings[cursor.postings].1.len(), |block| block * BLOCK);
        self.onwards(reader).map(len).sum()
    }

    /// How many times as many those are as the ones that it has passed.
    pub fn left_over_done(&self, reader: &ListReader) -> f64 {
        let left = self.postings_left(reader);
        left as f64 / (Cursor::new(reader).postings_left(reader) - left).max(1) as f64
    }

    fn next(self, reader: &ListReader) -> Cursor {
        Cursor { postings: (self.postings + 1) % reader.postings.len(), left: self.left - 1, block: None }
    }

    /// Itself, and one at the start of each later list.
    fn onwards(self, reader: &ListReader) -> impl Iterator<Item = Cursor> {
        (0..self.left).scan(self, |cursor, _| Some(std::mem::replace(cursor, cursor.next(reader))))
    }
}

/// One term's postings in one part, ready to be scanned.
pub struct Source<'a> {
    pub window: Window<'a>,
    pub prefilter: Prefilter<'a>,
}

/// The driver's lists that the scans have open.
pub struct Sources<'a> {
    tests: &'a Tests<'a>,
    /// Those of the term that was opened last.
    companions: Option<(&'a Term, Companions)>,
    /// The one that was used last comes last.
    #[expect(clippy::vec_box, reason = "they are large, and are taken out for each superblock")]
    open: Vec<Box<Source<'a>>>,
    /// How many candidates they have gathered, by their weights, and how many of those are to be counted.
    gathered: usize,
    uncounted: usize,
    /// Of one list, all postings before a block have been found to be older than a seq.
    older: (usize, usize, Seq),
}

impl<'a> Sources<'a> {
    pub fn new(tests: &'a Tests<'a>) -> Sources<'a> {
        Sources { tests, companions: None, open: Vec::new(), gathered: 0, uncounted: 0, older: (0, 0, 0) }
    }

    /// Has each opened anew, since what its tests cost has changed. Nothing may be left gathered.
    pub fn close(&mut self) {
        self.open.clear();
    }
}

/// Some postings of a superblock on their way to becoming candidates.
#[derive(Clone, Copy)]
struct Chosen<'m> {
    postings: &'m Masks,
    /// Those that are certain to pass the clauses that name no list.
    filtered: &'m Masks,
    are_alive: bool,
    purpose: Purpose,
}

impl<'a, P: Peers> Execution<'a, P> {
    /// Goes on until the count should reach its limit, or `at_least` more matches should be found, if `match_rate` of the
    /// sample match. Tells whether it stopped short of that because it is time for a round.
    pub async fn scan_to_count(&mut self, cursor: &mut Cursor, at_least: u64, match_rate: f64) -> bool {
        let missing = |this: &Self| {
            let to_count = this.counters.total.missing() as f64 - match_rate * this.uncounted as f64;
            to_count.max(at_least as f64 - match_rate * this.sample_len as f64)
        };
        while !cursor.is_at_end() && missing(self) > 0.0 && !self.is_round_due() {
            let mut blocks = self.blocks_left(*cursor);
            while !blocks.is_empty() && missing(self) > 0.0 && !self.is_round_due() {
                let mut source = self.open(cursor.postings);
                if let Some(next) = ((blocks.end - 1) / SUPERBLOCK).checked_sub(1) {
                    source.window.superblock.prefetch(next);
                }
                let wanted = if self.waits_only_for_weights() { self.first_share() as f64 } else { missing(self) };
                blocks.end = self.count_superblock(&mut source, blocks.clone(), wanted, match_rate);
                cursor.block = Some(blocks.end);
                self.put_back(source, Purpose::Rank);
                if self.sources.uncounted as f64 >= missing(self).max(FEW_POSTINGS as f64) {
                    self.refine_gathered(Purpose::Rank);
                }
                self.pause_if_due().await;
            }
            if blocks.is_empty() {
                *cursor = cursor.next(self.reader);
            }
        }
        self.refine_gathered(Purpose::Rank);
        !cursor.is_at_end() && missing(self) > 0.0
    }

    /// Without weights every match becomes a candidate, so they are fetched as soon as there is a page to rank. And
    /// the first probes are few, since they may show that a list is better fetched.
    fn is_round_due(&self) -> bool {
        let most = match self.probed.iter().all(|&probed| probed == 0) {
            _ if self.waits_only_for_weights() => self.pass.goal.depth.max(1),
            true => self.pass.limits.probe_candidates.max(1) as usize,
            false => usize::MAX,
        };
        self.sample_len + self.deferred.len() * CANDIDATES_PER_DEFERRED >= self.round_candidates().min(most)
    }

    fn waits_only_for_weights(&self) -> bool {
        !self.is_sample_open && self.deferred.is_empty() && !self.is_weighed()
    }

    /// Counts from the newest of some blocks until `missing` matches are expected, or to the end of its superblock.
    /// Returns the last block that it took.
    fn count_superblock(
        &mut self,
        source: &mut Source<'a>,
        blocks: Range<usize>,
        mut missing: f64,
        match_rate: f64,
    ) -> usize {
        let first = (blocks.end - 1) / SUPERBLOCK * SUPERBLOCK;
        let mut taken = first.max(blocks.start);
        let Some(wanted) = self.select(source, blocks) else { return taken };
        let begun = self.begin(source, wanted);
        if self.gather_if_few(source, &begun.possible, Purpose::Count) {
            return taken;
        }
        let mut prefiltered = source.prefilter.finish(&mut source.window, &mut self.presence, begun);
        let Prefiltered { matching: Verdict { certain, possible }, filtered } = &mut prefiltered;
        if source.window.is_covering && possible.len() <= FEW_POSTINGS {
            let few = Chosen { postings: possible, filtered, are_alive: false, purpose: Purpose::Count };
            self.gather(&mut source.window, few, 1);
            return taken;
        }
        for (place, mask) in possible.blocks().rev() {
            let certain = f64::from(certain.0[place].count_ones());
            missing -= LIVE_SHARE * certain + match_rate * (f64::from(mask.count_ones()) - certain);
            if missing <= 0.0 {
                taken = first + place;
                break;
            }
        }
        certain.0[..taken - first].fill(0);
        possible.0[..taken - first].fill(0);

        if certain != possible && self.can_defer() {
            prefiltered = self.defer(source, prefiltered);
        }
        self.count_and_rank(&mut source.window, &prefiltered);
        taken
    }

    /// Takes those of a superblock's postings that are certain to match, and makes candidates of the others.
    pub fn count_and_rank(&mut self, window: &mut Window<'a>, prefiltered: &Prefiltered) {
        let Prefiltered { matching: Verdict { certain, possible }, filtered } = prefiltered;
        if !certain.is_empty() {
            let are_alive = self.counters.total.missing() > 0;
            let matches = if are_alive { &self.count(window, certain) } else { certain };
            if self.pass.goal.depth > 0 {
                let least = self.least_key(window.source, window.superblock.blocks().end, Purpose::Rank);
                let skimmed = self.pruner.skim(window, least, *matches);
                let postings = &self.pruner.competitive(window, &mut self.presence, least, skimmed);
                self.rank(window, Chosen { postings, filtered, are_alive, purpose: Purpose::Rank });
            }
        }
        if certain != possible {
            let postings = &(*possible - *certain);
            self.gather(window, Chosen { postings, filtered, are_alive: false, purpose: Purpose::Count }, 1);
        }
    }

    /// Counts postings that are sure to match if they are alive, and returns those that are.
    fn count(&mut self, window: &mut Window<'a>, postings: &Masks) -> Masks {
        let Window { part, superblock, liveness, .. } = window;
        // Only a search that may count the whole list can afford to bring all of its live postings up to date.
        let alive = match self.counters.total.missing() >= window.postings.len() as u64 {
            true => liveness.alive(superblock, *postings),
            false => superblock.alive(*postings),
        };
        if self.counters.can_count_in_place(*part, superblock) {
            self.add_work(self.driver, postings.len() as u64 / COUNTED_PER_ROW);
            self.counters.count_in_place(*part, superblock, &alive);
        } else {
            let mut matches = Candidates::new(*part, window.postings, window.is_covering, &self.pass.lists);
            matches.append(superblock, &alive, true);
            self.add_work(self.driver, postings.len() as u64 / 4);
            self.counters.collect(&mut matches);
        }
        alive
    }

    /// Gathers competitive postings. While they are many, a few at a time go to the collectors, and raise the threshold
    /// for the rest.
    fn rank(&mut self, window: &mut Window<'a>, chosen: Chosen) {
        let purpose = chosen.purpose;
        let mut share = self.first_share().max(if purpose == Purpose::Nominate { self.nominees.wanted() } else { 0 });
        let mut postings = *chosen.postings;
        while postings.len() / 2 > share {
            let newest = postings.newest(share);
            self.gather(window, Chosen { postings: &newest, ..chosen }, 0);
            self.refine(window.unranked.take(), purpose);
            let least = self.least_key(window.source, window.superblock.blocks().end, purpose);
            postings = self.pruner.competitive(window, &mut self.presence, least, postings - newest);
            share = share.saturating_mul(3);
        }
        self.gather(window, Chosen { postings: &postings, ..chosen }, WEIGHT_OF_COMPETITIVE);
    }

    /// Finds the competitive postings among all that the counting scan has not come to. It takes the superblocks of all
    /// parts by their bounds, the best first, and ends at the first that is below the threshold.
    pub async fn scan_to_rank(&mut self, mut cursor: Cursor) -> Result<(), Error> {
        let mut runs = Vec::new();
        while !cursor.is_at_end() {
            let (part, postings, _) = self.reader.postings[cursor.postings];
            let blocks = self.blocks_left(cursor);
            self.add_work(self.driver, 1 + blocks.len() as u64 / 8);
            if !blocks.is_empty() {
                self.pruner.append_runs(cursor.postings, (part, postings), blocks, &mut runs);
            }
            cursor = cursor.next(self.reader);
            self.pause_if_due().await;
        }
        let floor = self.threshold(Purpose::Nominate).key;
        runs.retain(|run| run.best_key >= floor);
        let mut runs = BinaryHeap::from(runs);
        while let Some(run) = runs.pop().filter(|run| run.best_key >= self.threshold(Purpose::Nominate).key) {
            let (place, blocks) = (run.source.0 as usize, run.start as usize..run.end as usize);
            let least = self.least_key(place, blocks.end, Purpose::Nominate);
            if run.best_key < least {
                continue;
            }
            runs.peek().into_iter().for_each(|next| self.prefetch(next));
            let mut source = self.open(place);
            self.rank_run(&mut source, blocks, least);
            self.put_back(source, Purpose::Nominate);
            if self.nominees.held >= self.round_candidates() {
                self.refine_gathered(Purpose::Nominate);
                self.verify().await?;
            }
            self.pause_if_due().await;
        }
        self.refine_gathered(Purpose::Nominate);
        Ok(())
    }

    fn prefetch(&mut self, run: &Run) {
        if let Some(source) = self.sources.open.iter_mut().rfind(|it| it.window.source == run.source.0 as usize) {
            source.window.superblock.prefetch(run.start as usize / SUPERBLOCK);
        }
    }

    fn rank_run(&mut self, source: &mut Source<'a>, blocks: Range<usize>, least: NormalizedKey) {
        let purpose = Purpose::Nominate;
        let Some(wanted) = self.select(source, blocks) else { return };
        let window = &mut source.window;
        let mut wanted = self.pruner.skim(window, least, wanted);
        // Such a list's tests would read every row, whereas the threshold has extremes or a cached column to go by.
        let is_plain = match window.part.is_memtable() {
            true => !self.is_scored(),
            false => !window.is_covering && !window.superblock.has_codes() && !window.superblock.has_signatures(),
        };
        if is_plain {
            wanted = self.pruner.competitive(window, &mut self.presence, least, wanted);
        }
        if wanted.is_empty() {
            return;
        }
        wanted = self.begin(source, wanted).possible;
        if !is_plain {
            // The classes of a score drop most postings without reading any value.
            if !self.is_scored() && self.gather_if_few(source, &wanted, purpose) {
                return;
            }
            wanted = self.pruner.competitive(&mut source.window, &mut self.presence, least, wanted);
        }
        if wanted.is_empty()
            || source.prefilter.unfiltered(&wanted).is_empty() && self.gather_if_few(source, &wanted, purpose)
        {
            return;
        }
        let Prefiltered { matching, filtered } =
            &source.prefilter.finish(&mut source.window, &mut self.presence, Verdict::at_most(wanted));
        self.rank(&mut source.window, Chosen { postings: &matching.possible, filtered, are_alive: false, purpose });
    }

    /// The lowest key that is competitive in a list's blocks before `end`.
    fn least_key(&mut self, source: usize, end: usize, purpose: Purpose) -> NormalizedKey {
        let threshold = self.threshold(purpose);
        let (part, postings, _) = &self.reader.postings[source];
        // Finding a block's last seq costs a read, and matters only in the part that has the threshold's own.
        if !part.seqs().contains(&threshold.seq) || threshold.seq == 0 {
            return threshold.least_key(part.seqs().start);
        }
        let (known_source, known_end, known_seq) = self.sources.older;
        if known_source == source && end <= known_end && known_seq <= threshold.seq {
            return threshold.least_key(0);
        }
        let newest = postings.last(end - 1);
        if newest < threshold.seq {
            self.sources.older = (source, end, newest + 1);
        }
        threshold.least_key(newest)
    }

    /// Those of the cursor's list that are within the pass's seqs.
    fn blocks_left(&self, cursor: Cursor) -> Range<usize> {
        let (part, postings, _) = &self.reader.postings[cursor.postings];
        let seqs = &self.pass.seqs;
        let end = match cursor.block {
            _ if seqs.end <= part.seqs().start => 0,
            Some(block) => block,
            None => postings.blocks().min(postings.seek(seqs.end) + 1),
        };
        postings.seek(seqs.start).min(end)..end
    }

    /// Takes out one of the driver's lists, which must be [put back](Self::put_back).
    pub fn open(&mut self, place: usize) -> Box<Source<'a>> {
        let Sources { tests, companions, open, .. } = &mut self.sources;
        if let Some(known) = open.iter().rposition(|source| source.window.source == place) {
            return open.remove(known);
        }
        let list @ (part, _, term) = self.reader.postings[place];
        companions.take_if(|(of, _)| *of != term);
        let (_, companions) = companions.get_or_insert_with(|| (term, tests.companions(self.snapshot, term)));
        Box::new(Source {
            window: Window::new(self.snapshot, self.pass, place, list, companions),
            prefilter: Prefilter::new(&self.pass.condition, &tests.lists, part),
        })
    }

    /// Also refines what has been gathered, if that is enough. `purpose` is that of those which are only to be ranked.
    pub fn put_back(&mut self, source: Box<Source<'a>>, purpose: Purpose) {
        self.sources.open.push(source);
        let are_too_many = self.sources.open.len() > MAX_OPEN_SOURCES;
        if are_too_many || self.sources.gathered >= GATHERED {
            self.refine_gathered(purpose);
        }
        if are_too_many {
            self.sources.open.drain(..MAX_OPEN_SOURCES / 2);
        }
    }

    pub fn refine_gathered(&mut self, purpose: Purpose) {
        for place in 0..self.sources.open.len() {
            for purpose in [purpose, Purpose::Count] {
                let gathered = self.sources.open[place].window.gathered(purpose);
                if !gathered.is_empty() {
                    let candidates = gathered.take();
                    self.refine(candidates, purpose);
                }
            }
        }
        self.sources.gathered = 0;
        self.sources.uncounted = 0;
    }

    /// Turns to the superblock that has the last of some blocks, and gives their postings in it, unless none can match.
    fn select(&mut self, Source { window, prefilter }: &mut Source<'a>, blocks: Range<usize>) -> Option<Masks> {
        window.superblock.seek((blocks.end - 1) / SUPERBLOCK);
        self.presence.forget();
        self.add_work(self.driver, 4);
        if !prefilter.may_pass(window, self.presence.tests) {
            return None;
        }
        let selected = window.superblock.select(blocks, &self.pass.seqs);
        Some(self.pass.condition.possible_seqs().map_or(selected, |seqs| window.superblock.among(seqs, selected)))
    }

    fn begin(&mut self, Source { window, prefilter }: &mut Source<'a>, wanted: Masks) -> Verdict {
        let scanned = wanted.len() as u64;
        self.results.cost.postings_scanned += scanned;
        self.add_work(self.driver, if window.superblock.has_codes() { scanned / CODES_PER_ROW } else { scanned });
        prefilter.begin(window, &mut self.presence, wanted)
    }

    /// Gathers postings that the filters have not seen, if they are too few to be worth tests of their own. Tells whether they are.
    fn gather_if_few(
        &mut self,
        Source { window, prefilter }: &mut Source<'a>,
        postings: &Masks,
        purpose: Purpose,
    ) -> bool {
        let are_few = postings.len() <= if window.is_covering { FEW_POSTINGS } else { 0 };
        if are_few {
            self.gather(
                window,
                Chosen { postings, filtered: prefilter.unfiltered(postings), are_alive: false, purpose },
                1,
            );
        }
        are_few
    }

    /// Makes candidates of some postings, with all that the superblock tells of them.
    fn gather(&mut self, window: &mut Window<'a>, chosen: Chosen, weight: usize) {
        let Chosen { postings, filtered, are_alive, purpose } = chosen;
        if postings.is_empty() {
            return;
        }
        let Window { superblock, uncounted, unranked, .. } = window;
        let out = if purpose == Purpose::Count { uncounted } else { unranked };
        let len = out.len();
        out.append(superblock, postings, are_alive);
        self.sources.gathered += weight * (out.len() - len);
        self.sources.uncounted += if purpose == Purpose::Count { out.len() - len } else { 0 };

        let is_any_filtered = !filtered.is_empty();
        let are_same = !is_any_filtered || filtered.includes(postings);
        if are_same && (len == 0 || out.is_filtered == Values::Same(is_any_filtered)) {
            out.is_filtered = Values::Same(is_any_filtered);
        } else {
            filtered.append(postings, out.is_filtered.each_mut(len), |is_filtered| is_filtered);
        }

        let mut frequencies = std::mem::take(&mut out.frequencies);
        frequencies.resize(self.pass.lists.len(), Values::Same(Frequency::UNKNOWN));
        match self.pass.lists[self.driver].is_scored {
            true => superblock.append_times(Followed::OWN, postings, frequencies[self.driver].each_mut(len)),
            false => frequencies[self.driver] = Values::Same(Frequency::exactly(1)),
        }
        self.presence.append_frequencies(window, postings, len, &mut frequencies);
        window.gathered(purpose).frequencies = frequencies;
    }

    fn round_candidates(&self) -> usize {
        (self.pass.limits.round_candidates as usize * FEW_LISTS / self.pass.lists.len().max(FEW_LISTS)).max(1)
    }

    pub async fn pause_if_due(&mut self) {
        if self.work_since_pause >= WORK_BETWEEN_PAUSES {
            self.work_since_pause = 0;
            self.peers.pause().await;
        }
    }
}
