//! The two scans of a [pass](super::pass), which turn the driver's postings into candidates.
//!
//! Both take a list a window at a time, and narrow that by masks. What a window costs beside its postings is a few cache
//! misses in a row, so it is as wide as is likely to be needed, and most lists take one.

use super::Peers;
use super::candidates::{Candidates, Values};
use super::pass::{Execution, Purpose};
use super::prefilter::{Prefilter, Prefiltered};
use super::probe::ListReader;
use super::pruning::Run;
use super::window::{Companions, DriverList, Tests};
use crate::limits::HIGH_COUNT_LIMIT;
use crate::order::NormalizedKey;
use crate::tuning::scan::{
    CODES_PER_ROW, COUNTED_PER_ROW, GROWTH, LIVE_SHARE, MAX_CANDIDATES, SPARE_SHARE, WINDOWS_PER_RANGE,
    WORK_BETWEEN_PAUSES,
};
use epochal_model::{Error, Term};
use epochal_store::{BLOCK, Frequency, Liveness, Masks, SUPERBLOCK, Sieve, Verdict};
use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

/// With more lists than this, a round holds fewer candidates, since each has a frequency for every list. With more tests,
/// a window holds fewer postings.
const FEW_LISTS: usize = 4;
/// A window that waits for probes takes about as much memory as so many candidates, beside its postings.
const CANDIDATES_PER_DEFERRED: usize = 16;

/// How far the counting scan has come. All that it has passed has been counted and ranked, or is in the sample.
///
/// It takes segments from the newest to the oldest, and memtables last, since a posting costs most there.
#[derive(Clone, Copy)]
pub struct Cursor {
    /// Among the [`ListReader`]'s postings, and how many of those are left, with these.
    pub postings: usize,
    left: usize,
    /// The blocks of those from this one on are done. `None` if none is.
    block: Option<usize>,
}

impl Cursor {
    pub const END: Cursor = Cursor { postings: 0, left: 0, block: None };

    pub fn new(reader: &ListReader) -> Cursor {
        let postings = reader.postings.iter().position(|(part, ..)| !part.is_memtable()).unwrap_or(0);
        Cursor { postings, left: reader.postings.len(), block: None }
    }

    pub fn is_at_end(&self) -> bool {
        self.left == 0
    }

    fn next(self, reader: &ListReader) -> Cursor {
        Cursor { postings: (self.postings + 1) % reader.postings.len(), left: self.left - 1, block: None }
    }

    /// Itself, and one at the start of each later list.
    pub fn onwards(self, reader: &ListReader) -> impl Iterator<Item = Cursor> {
        (0..self.left).scan(self, |cursor, _| Some(std::mem::replace(cursor, cursor.next(reader))))
    }
}

/// One of the driver's lists, ready to be scanned.
pub struct Source<'a> {
    pub list: DriverList<'a>,
    pub prefilter: Prefilter<'a>,
    pub liveness: Liveness<'a>,
    /// Those of its postings that are within the pass's seqs.
    pub places: Range<usize>,
    /// Whether the counting scan has left any of them open, in the stretch at hand.
    has_open: bool,
}

/// What the scans keep from one list to the next.
pub struct Scans<'a> {
    tests: &'a Tests<'a>,
    /// Those of the term that was opened last.
    companions: Option<(&'a Term, Companions)>,
    /// See [`Prefilter::new`].
    ordinal: Option<u32>,
    /// How many postings the counting scan has tested, and how many of them were certain to match, or open.
    tested: f64,
    certain: f64,
    open: f64,
    /// How many more blocks it may take, if lists have been fetched for only so many.
    fetched_blocks: Option<usize>,
    /// The blocks that have been counted, and are still to be ranked, after the places of their lists.
    pub set_aside: Vec<(usize, Range<usize>)>,
    /// The counting scan has [warmed](super::warming) its lists up to the one that leaves so many.
    cold: usize,
}

impl<'a> Scans<'a> {
    pub fn new(tests: &'a Tests<'a>) -> Scans<'a> {
        Scans {
            tests,
            companions: None,
            ordinal: None,
            tested: 0.0,
            certain: 0.0,
            open: 0.0,
            fetched_blocks: None,
            set_aside: Vec::new(),
            cold: usize::MAX,
        }
    }

    /// Is told that lists have been fetched, for so many blocks from the cursor on, or else for all.
    pub fn note_fetch(&mut self, blocks: Option<usize>) {
        (self.tested, self.certain, self.open, self.fetched_blocks) = (0.0, 0.0, 0.0, blocks);
    }

    /// How many blocks are likely to have so many matches, or else so many open postings.
    fn blocks_for(&self, matches: f64, match_rate: f64, open: usize) -> usize {
        // Before any has been tested, half are taken to match.
        let matching = (LIVE_SHARE * self.certain + match_rate * self.open + 8.0) / (self.tested + 16.0);
        let postings =
            (matches / matching).min(open as f64 * (self.tested + 1.0) / (self.open + 1.0).min(self.tested + 1.0));
        ((postings * (1.0 + SPARE_SHARE) / BLOCK as f64) as usize)
            .saturating_add(1)
            .min(self.fetched_blocks.unwrap_or(usize::MAX))
    }
}

/// Some postings of a window on their way to becoming candidates.
#[derive(Clone, Copy)]
struct Chosen<'m> {
    /// See [`Prefiltered::unfiltered`].
    unfiltered: &'m Masks,
    are_matches: bool,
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
        let goes_on = |this: &Self| missing(this) > 0.0 && this.room_in_round() > 0;
        while !cursor.is_at_end() && goes_on(self) {
            let mut blocks = self.blocks_left(*cursor);
            if cursor.left <= self.scans.cold && !blocks.is_empty() {
                let blocks = self.scans.blocks_for(missing(self), match_rate, self.room_in_round());
                self.scans.cold = cursor.left - self.warm_to_count(*cursor, blocks);
            }
            let mut source = (!blocks.is_empty()).then(|| self.open(cursor.postings));
            // The stretch that may leave a tally, and the count before it.
            let mut begun = None;
            while let Some(source) = source.as_mut().filter(|_| !blocks.is_empty() && goes_on(self)) {
                if let Some(stretch) = self.stretch_before(source, blocks.end) {
                    if self.count_by_tally(source, &stretch).is_some() {
                        (blocks.end, cursor.block) = (stretch.start / BLOCK, Some(stretch.start / BLOCK));
                        self.pause_if_due().await;
                        continue;
                    }
                    self.counters.leave();
                    (begun, source.has_open) = (Some((stretch, self.counters.total.count())), false);
                }
                let wanted = if self.waits_only_for_weights() { self.first_share() as f64 } else { missing(self) };
                let window = self.within_a_stretch(source, blocks.clone());
                let taken = self.count_window(source, window, wanted, match_rate).await;
                self.scans.fetched_blocks.iter_mut().for_each(|left| *left -= blocks.end - taken);
                (blocks.end, cursor.block) = (taken, Some(taken));
                if let Some((stretch, before)) = begun.take_if(|(stretch, _)| stretch.start == taken * BLOCK)
                    && !source.has_open
                {
                    self.keep_tally(source, stretch, before);
                }
                self.pause_if_due().await;
            }
            if blocks.is_empty() {
                *cursor = cursor.next(self.reader);
            }
        }
        self.scans.fetched_blocks = None;
        !cursor.is_at_end() && missing(self) > 0.0
    }

    /// How many more candidates the sample can take. Without weights every match becomes one, so they are fetched as soon as
    /// there is a page to rank. And the first probes are few, since they may show that a list is better fetched.
    fn room_in_round(&self) -> usize {
        let most = match self.probed.iter().all(|&probed| probed == 0) {
            _ if self.scans.fetched_blocks == Some(0) => 0,
            _ if self.waits_only_for_weights() && self.sample_len >= self.pass.goal.depth.max(1) => 0,
            true => self.pass.limits.probe_candidates.max(1) as usize,
            false => usize::MAX,
        };
        self.round_candidates()
            .min(most)
            .saturating_sub(self.sample_len + self.deferred.len() * CANDIDATES_PER_DEFERRED)
    }

    fn waits_only_for_weights(&self) -> bool {
        !self.is_sample_open && self.deferred.is_empty() && !self.is_weighed()
    }

    /// Counts from the newest of some blocks until `missing` matches are expected, or for one window. Returns the last block
    /// that it took.
    async fn count_window(
        &mut self,
        source: &mut Source<'a>,
        blocks: Range<usize>,
        mut missing: f64,
        match_rate: f64,
    ) -> usize {
        let mut room = self.room_in_round();
        let widest = self.widest_window(source);
        let mut taken = match self.scans.blocks_for(missing, match_rate, room) {
            len if len.min(widest) >= blocks.len() => blocks.start,
            len if len < widest => blocks.end - len,
            // A long scan keeps in step with the superblocks and the chunks of features.
            _ => (blocks.end - widest).next_multiple_of(widest),
        };
        let wanted = self.select(source, std::iter::once(taken..blocks.end));
        self.scans.tested += wanted.len() as f64;
        let mut prefiltered = self.begin(source, wanted);
        let finish =
            if self.probes_before_rows(&source.list) { Prefilter::finish_after_probes } else { Prefilter::finish };
        finish(&source.prefilter, &source.list, &mut self.presence, &mut prefiltered);

        let Verdict { possible, open } = &mut prefiltered.matching;
        let (possible_len, open_len) = (possible.len(), open.len());
        self.scans.certain += (possible_len - open_len) as f64;
        self.scans.open += open_len as f64;
        let expected = |possible: usize, open: usize| LIVE_SHARE * (possible - open) as f64 + match_rate * open as f64;
        if expected(possible_len, open_len) > missing || open_len > room {
            let mut opens = open.blocks().rev().peekable();
            let is_last = |&(block, mask): &(usize, u128)| {
                let open = opens.next_if(|it| it.0 == block).map_or(0, |(_, mask)| mask.count_ones() as usize);
                (missing, room) = (missing - expected(mask.count_ones() as usize, open), room.saturating_sub(open));
                missing <= 0.0 || room == 0
            };
            taken = possible.blocks().rev().find(is_last).map_or(taken, |(block, _)| block);
            drop(opens);
            [possible, open].into_iter().for_each(|postings| postings.keep_places(taken * BLOCK..usize::MAX));
        }
        self.guesses.passed += source.list.sieve.postings.len().min(blocks.end * BLOCK) - taken * BLOCK;
        source.prefilter.settle(&source.list, &mut prefiltered);
        source.has_open |= !prefiltered.matching.open.is_empty();
        if !prefiltered.matching.open.is_empty() && self.can_defer() {
            self.defer(source, &mut prefiltered);
        }
        self.count_and_rank(source, prefiltered).await;
        taken
    }

    /// Takes those of a window's postings that are certain to match, and makes candidates of the others.
    pub async fn count_and_rank(&mut self, source: &mut Source<'a>, prefiltered: Prefiltered) {
        let Prefiltered { matching: Verdict { possible, mut open }, ref unfiltered, .. } = prefiltered;
        let mut matches = possible - &open;
        let are_alive = self.counters.total.missing() > 0;
        if are_alive && !matches.is_empty() {
            matches = self.count(source, &matches).await;
        }
        let list = &source.list;
        if self.pass.goal.depth > 0 && !matches.is_empty() {
            let matches = if are_alive { self.postpone(list, matches) } else { matches };
            self.rank_counted(list, matches, are_alive).await;
        }
        while !open.is_empty() {
            let chosen = Chosen { unfiltered, are_matches: false, are_alive: false, purpose: Purpose::Count };
            let candidates = self.candidates(list, &open.take_newest(MAX_CANDIDATES), chosen);
            self.refine(candidates, Purpose::Count);
            self.pause_if_due().await;
        }
    }

    /// Ranks matches that the counting scan has found.
    pub async fn rank_counted(&mut self, list: &DriverList<'a>, mut matches: Masks, are_alive: bool) {
        if matches.is_empty() {
            return;
        }
        self.guess(list.source, Purpose::Rank);
        let least = self.least_key(list.source, matches.span().end, Purpose::Rank);
        matches = self.pruner.skim(list, least, matches);
        matches = self.pruner.competitive(list, &mut self.presence, least, matches);
        let chosen = Chosen { unfiltered: &Masks::NONE, are_matches: true, are_alive, purpose: Purpose::Rank };
        self.rank(list, matches, least, chosen).await;
    }

    /// Counts postings that are sure to match if they are alive, and returns those that are.
    async fn count(&mut self, Source { list, liveness, .. }: &mut Source<'a>, postings: &Masks) -> Masks {
        let sieve = &list.sieve;
        let is_exhaustive = self.counters.total.missing() >= HIGH_COUNT_LIMIT.max(sieve.postings.len() as u64);
        let alive = liveness.alive(sieve, postings, is_exhaustive);
        if let Some(mut left) = self.counters.count_in_place(list, &alive) {
            self.add_work(self.driver, (postings.len() * left.facets.max(1)) as u64 / COUNTED_PER_ROW);
            while let Some(rows) = self.counters.collect_by_rows(list, &mut left) {
                self.add_work(self.driver, rows as u64 / 4);
                self.pause_if_due().await;
            }
            return alive;
        }
        let mut rest = alive.clone();
        while !rest.is_empty() {
            let mut matches = Candidates::new(list, &self.pass.lists, &rest.take_newest(MAX_CANDIDATES), true);
            self.add_work(self.driver, matches.len() as u64 / 4);
            self.counters.collect(&mut matches);
            self.pause_if_due().await;
        }
        alive
    }

    /// Takes postings whose keys may reach `least`. While they are many, a few at a time go to the collectors, and raise the
    /// threshold for the rest.
    async fn rank(&mut self, list: &DriverList<'a>, mut postings: Masks, mut least: NormalizedKey, chosen: Chosen<'_>) {
        let purpose = chosen.purpose;
        let mut share = self.least_share().max(if purpose == Purpose::Nominate { self.nominees_missing() } else { 0 });
        while !postings.is_empty() {
            share = share.min(MAX_CANDIDATES);
            let some = self.pruner.take_first(list, &mut postings, share);
            let candidates = self.candidates(list, &some, chosen);
            self.refine(candidates, purpose);
            if postings.is_empty() {
                break;
            }
            self.top_k.exact_threshold();
            self.guess(list.source, purpose);
            let before = std::mem::replace(&mut least, self.least_key(list.source, postings.span().end, purpose));
            if least > before {
                if self.pruner.column().is_some() {
                    postings = self.pruner.skim(list, least, postings);
                }
                postings = self.pruner.competitive(list, &mut self.presence, least, postings);
            }
            share *= GROWTH;
            self.pause_if_due().await;
        }
    }

    /// Finds the competitive postings among all that the counting scan has not come to. It takes the lists by their bounds, the
    /// best first, and the superblocks of each likewise, in ever greater shares.
    pub async fn scan_to_rank(&mut self, cursor: Cursor) -> Result<(), Error> {
        let reader = self.reader;
        let set_aside = self.scans.set_aside.iter().cloned();
        let mut unranked = Vec::with_capacity(cursor.left + set_aside.len());
        unranked.extend(cursor.onwards(reader).map(|it| (it.postings, self.blocks_left(it))).chain(set_aside));
        for &(place, _) in unranked.iter().filter(|(_, blocks)| !blocks.is_empty()).take(SUPERBLOCK) {
            self.pruner.prefetch(reader.postings[place].0, reader.postings[place].1);
        }
        let most_runs = unranked.iter().map(|(_, blocks)| blocks.len().div_ceil(SUPERBLOCK) + 1).sum();
        let (mut runs, mut lists) = (Vec::with_capacity(most_runs), Vec::with_capacity(cursor.left));
        for (place, blocks) in unranked {
            let ((part, postings, _), first) = (reader.postings[place], runs.len());
            self.add_work(self.driver, 1 + blocks.len() as u64 / 8);
            if !blocks.is_empty() {
                self.pruner.append_runs((part, postings), blocks, &mut runs);
            }
            let best_key = runs[first..].iter().map(|run| run.best_key).max();
            lists.extend(best_key.map(|key| (Reverse(key), place, first..runs.len())));
            self.pause_if_due().await;
        }
        lists.sort_unstable_by_key(|&(key, place, _)| (key, place));
        self.guess_by_bounds(cursor, lists.iter().map(|(_, place, own)| (*place, own.clone())), &runs);
        self.rank_postponed().await;
        // The counting scan has mostly left a threshold to begin with.
        let least = self.threshold(Purpose::Nominate).key.max(self.guesses.first.key);
        let mut share = if least > NormalizedKey::MIN { GROWTH * GROWTH } else { 1 };
        for (number, (_, place, own)) in lists.iter().cloned().enumerate() {
            // The first may well leave the others nothing. After a first guess, few of the lines that this loads would be read.
            if number % SUPERBLOCK == 1 && !self.guesses.first.is_made() {
                let least = self.threshold(Purpose::Nominate);
                let is_competitive =
                    |it: &&(Reverse<_>, usize, _)| it.0.0 >= least.least_key(reader.postings[it.1].0.seqs().end);
                self.warm(lists[number..].iter().take(SUPERBLOCK).filter(is_competitive).map(|it| it.1));
            }
            let blocks: u32 = runs[own.clone()].iter().map(|run| run.end - run.start).sum();
            self.guesses.passed += reader.postings[place].1.len().min(blocks as usize * BLOCK);
            self.rank_list(place, &mut runs[own], &mut share).await?;
        }
        Ok(())
    }

    async fn rank_list(&mut self, place: usize, mut runs: &mut [Run], share: &mut usize) -> Result<(), Error> {
        let mut opened = None;
        loop {
            self.guess(place, Purpose::Nominate);
            let least = self.threshold(Purpose::Nominate).least_key(self.reader.postings[place].0.seqs().end - 1);
            let mut len = 0;
            for at in 0..runs.len() {
                runs[len] = runs[at];
                len += usize::from(runs[at].best_key >= least);
            }
            if len == 0 {
                return Ok(());
            }
            let (rest, mut best) = (len.saturating_sub(*share), &mut runs[..len]);
            if rest > 0 {
                best.select_nth_unstable(rest);
            }
            (runs, best) = best.split_at_mut(rest);
            best.sort_unstable_by_key(|run| run.start);
            *share = share.saturating_add((GROWTH - 1) * best.len());
            let source = opened.get_or_insert_with(|| self.open(place));
            for window in windows(best, self.widest_window(source).div_ceil(SUPERBLOCK)) {
                self.rank_window(source, window).await;
                if self.nominees.held >= self.round_candidates() {
                    self.verify().await?;
                }
                self.pause_if_due().await;
            }
        }
    }

    async fn rank_window(&mut self, source: &Source<'a>, runs: &[Run]) {
        let (Source { list, prefilter, .. }, purpose) = (source, Purpose::Nominate);
        let least = self.least_key(list.source, runs[runs.len() - 1].end as usize, purpose);
        let runs = runs.iter().filter(|run| run.best_key >= least).map(|run| run.start as usize..run.end as usize);
        let mut wanted = match self.pruner.skim_runs(list, least, runs.clone()) {
            Some(mut skimmed) => {
                if source.places.len() < list.sieve.postings.len() {
                    skimmed.keep_places(source.places.clone());
                }
                self.add_work(self.driver, runs.count() as u64);
                self.narrow_selection(list, skimmed)
            }
            None => {
                let selected = self.select(source, runs);
                self.pruner.skim(list, least, selected)
            }
        };
        // Such a list's tests would read every row, whereas the threshold has extremes or a cached column to go by.
        let is_plain = match list.sieve.part.is_memtable() {
            true => !self.is_scored(),
            false => !list.is_covering && !list.sieve.has_codes() && !list.sieve.has_signatures(),
        };
        if is_plain {
            wanted = self.pruner.competitive(list, &mut self.presence, least, wanted);
        }
        if wanted.is_empty() {
            return;
        }
        let mut prefiltered = self.begin(source, wanted);
        if !is_plain {
            let possible = &mut prefiltered.matching.possible;
            *possible = self.pruner.competitive(list, &mut self.presence, least, take(possible));
        }
        prefilter.finish(list, &mut self.presence, &mut prefiltered);
        let Prefiltered { matching: Verdict { possible, open }, ref unfiltered, .. } = prefiltered;
        let chosen = Chosen { unfiltered, are_matches: open.is_empty(), are_alive: false, purpose };
        self.rank(list, possible, least, chosen).await;
    }

    /// The lowest key that is competitive in a list's blocks before `end`.
    fn least_key(&self, source: usize, end: usize, purpose: Purpose) -> NormalizedKey {
        let threshold = self.threshold(purpose);
        let (part, postings, _) = &self.reader.postings[source];
        // Finding a block's last seq costs a read, and matters only in the part that has the threshold's own.
        let is_here = part.seqs().contains(&threshold.seq) && threshold.seq > 0;
        threshold.least_key(if is_here { postings.last(end - 1) } else { part.seqs().start })
    }

    /// Those of the cursor's list that are still to be counted.
    pub fn blocks_left(&self, cursor: Cursor) -> Range<usize> {
        self.blocks_before(cursor.postings, cursor.block)
    }

    /// Those of a list that are within the pass's seqs, and before a block, if one is given.
    pub fn blocks_before(&self, place: usize, block: Option<usize>) -> Range<usize> {
        let (part, postings, _) = &self.reader.postings[place];
        let seqs = &self.pass.seqs;
        let end = match block {
            _ if seqs.end <= part.seqs().start => 0,
            Some(block) => block,
            None => postings.blocks().min(postings.seek(seqs.end) + 1),
        };
        postings.seek(seqs.start).min(end)..end
    }

    /// About how many postings a cursor has yet to pass.
    pub fn postings_left(&self, cursor: Cursor) -> usize {
        let len = |cursor: Cursor| {
            (self.blocks_left(cursor).len() * BLOCK).min(self.reader.postings[cursor.postings].1.len())
        };
        cursor.onwards(self.reader).map(len).sum()
    }

    /// The other words, as one of the driver's terms knows them.
    pub fn companions(&mut self, term: &'a Term) -> Companions {
        let Scans { tests, companions, .. } = &mut self.scans;
        companions.take_if(|(of, _)| !std::ptr::eq(*of, term));
        companions.get_or_insert_with(|| (term, tests.companions(self.snapshot, term))).1.clone()
    }

    pub fn open(&mut self, place: usize) -> Source<'a> {
        let (part, postings, term) = self.reader.postings[place];
        let (words, ordinal) = (self.companions(term), &mut self.scans.ordinal);
        let sieve = Sieve::new(part, postings, Term::field_of(term.as_bytes()));
        Source {
            list: DriverList { source: place, term, sieve, is_covering: postings.is_covering(), words },
            prefilter: Prefilter::new(&self.pass.condition, &self.presence, part, ordinal)
                .for_list(&self.presence, &sieve),
            liveness: Liveness::new(self.snapshot, term.as_bytes()),
            places: postings.places_in(&self.pass.seqs),
            has_open: false,
        }
    }

    /// The most blocks in a window, which is a power of two. The pass cannot pause while it tests one.
    fn widest_window(&self, Source { list, prefilter, .. }: &Source<'a>) -> usize {
        let widest = (self.pass.limits.range_postings as usize / WINDOWS_PER_RANGE / BLOCK).max(1);
        let is_quick =
            list.sieve.postings.blocks() > SUPERBLOCK && list.sieve.has_codes() && !self.pruner.reads_rows(list);
        let tests = is_quick.then(|| prefilter.quick_tests(list)).flatten();
        let width = tests.map_or(0, |tests| widest * FEW_LISTS / tests.max(self.presence.tests.len()).max(FEW_LISTS));
        1 << width.max(widest.min(SUPERBLOCK)).ilog2()
    }

    /// Begins a window of some ascending ranges of blocks.
    fn select(
        &mut self,
        Source { list, places, .. }: &Source<'a>,
        ranges: impl Iterator<Item = Range<usize>>,
    ) -> Masks {
        let mut selected = Masks::NONE;
        ranges.for_each(|blocks| {
            selected.add_places(places.start.max(blocks.start * BLOCK)..places.end.min(blocks.end * BLOCK))
        });
        self.narrow_selection(list, selected)
    }

    /// Begins one of some postings within the pass's seqs, less those that other lists rule out at once.
    fn narrow_selection(&mut self, list: &DriverList<'a>, mut selected: Masks) -> Masks {
        self.presence.forget();
        self.add_work(self.driver, 4 + selected.blocks().len() as u64 / 8);
        selected = self
            .scans
            .tests
            .required_copies()
            .fold(selected, |left, copy| copy.narrow(&list.sieve, left, self.pass.limits));
        match self.pass.condition.possible_seqs() {
            Some(seqs) => list.sieve.among(seqs, &selected),
            None => selected,
        }
    }

    fn begin(&mut self, Source { list, prefilter, .. }: &Source<'a>, wanted: Masks) -> Prefiltered {
        let scanned = wanted.len() as u64;
        self.results.cost.postings_scanned += scanned;
        self.add_work(self.driver, if list.sieve.has_codes() { scanned / CODES_PER_ROW } else { scanned });
        prefilter.begin(list, &mut self.presence, wanted)
    }

    /// Makes candidates of some postings, with all that their list tells of them.
    fn candidates(&mut self, list: &DriverList<'a>, postings: &Masks, chosen: Chosen) -> Candidates<'a> {
        let mut out = Candidates::new(list, &self.pass.lists, postings, chosen.are_alive);
        out.are_matches = chosen.are_matches;
        if chosen.are_matches && !self.is_scored() {
            return out;
        }
        let len = out.len();
        match chosen.unfiltered & postings {
            unfiltered if unfiltered == *postings => out.is_filtered = Values::Same(false),
            unfiltered => unfiltered.each_among(postings, |place| out.is_filtered.each_mut(len)[place] = false),
        }
        out.frequencies.resize(self.pass.lists.len(), Values::Same(Frequency::UNKNOWN));
        let bounds = self.pruner.knowing(list, postings).filter(|_| chosen.are_matches);
        let known = |id| bounds?.frequencies(id, postings);
        match known(self.pass.driver) {
            _ if !self.pass.lists[self.driver].is_scored => {
                out.frequencies[self.driver] = Values::Same(Frequency::exactly(1))
            }
            Some(known) => out.frequencies[self.driver] = known,
            None => list.sieve.append_times(None, 1, postings, out.frequencies[self.driver].each_mut(0)),
        }
        for (number, test) in self.presence.tests.iter().enumerate() {
            let known = known(test.id).filter(|_| test.is_scored && !test.is_in_phrase);
            out.frequencies[test.place] =
                known.unwrap_or_else(|| self.presence.frequencies(number, list, postings, chosen.are_matches));
        }
        out
    }

    fn round_candidates(&self) -> usize {
        (self.pass.limits.round_candidates as usize * FEW_LISTS / self.pass.lists.len().max(FEW_LISTS)).max(1)
    }

    pub async fn pause_if_due(&mut self) {
        self.work_since_pause += super::scripts::take_work();
        if self.work_since_pause >= WORK_BETWEEN_PAUSES {
            self.work_since_pause = 0;
            self.peers.pause().await;
        }
    }
}

/// Cuts some ascending runs into windows of at most so many, the newest first. As far as it can, it keeps in step with the chunks of
/// features, each of which would otherwise be searched twice.
fn windows(mut runs: &[Run], width: usize) -> impl Iterator<Item = &[Run]> {
    let chunk = move |run: &Run| run.start as usize / (width * SUPERBLOCK);
    std::iter::from_fn(move || {
        let mut first = runs.len().saturating_sub(width);
        if let Some(cut) = first.checked_sub(1).map(|before| chunk(&runs[before])) {
            first += runs[first..runs.len() - 1].partition_point(|run| chunk(run) == cut);
        }
        runs.split_off(first..).filter(|window| !window.is_empty())
    })
}
