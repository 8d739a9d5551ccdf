//! The two scans of a [pass](super::pass), which turn the driver's postings into candidates.

use super::Peers;
use super::candidates::{Candidates, Frequency, Values};
use super::pass::{Execution, Purpose};
use super::prefilter::{Prefilter, Prefiltered};
use super::probe::ListReader;
use super::pruning::Run;
use crate::order::{NormalizedKey, Threshold};
use crate::tuning::scan::{CODES_PER_ROW, COUNTED_PER_ROW, LIVE_SHARE, MIN_RANKED_BATCH, WORK_BETWEEN_PAUSES};
use epochal_model::{ColumnId, Error, Term};
use epochal_store::{BLOCK, Liveness, Masks, Part, Postings, SUPERBLOCK, Superblock, Verdict};
use std::ops::Range;

/// With more lists than this, a round holds fewer candidates, since each has a frequency for every list.
const FEW_LISTS: usize = 4;
/// A superblock that waits for probes takes about as much memory as so many candidates.
const CANDIDATES_PER_DEFERRED: usize = 128;

/// How far the counting scan has come. All that is newer has been counted and ranked, or is in the sample.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    /// Among the [`ListReader`]'s postings.
    postings: usize,
    /// The blocks of those from this one on are done. `None` if none is.
    block: Option<usize>,
}

impl Cursor {
    pub fn is_at_end(&self, reader: &ListReader) -> bool {
        self.postings == reader.postings.len()
    }

    /// About how many postings are older.
    pub fn postings_left(&self, reader: &ListReader) -> usize {
        let mut lengths = reader.postings[self.postings..].iter().map(|(_, postings)| postings.len());
        let current = lengths.next().map_or(0, |len| self.block.map_or(len, |block| block * BLOCK));
        current + lengths.sum::<usize>()
    }
}

/// One term's postings in one part, ready to be scanned.
pub struct Source<'a> {
    /// Among the [`ListReader`]'s postings.
    pub place: usize,
    part: Part<'a>,
    postings: Postings<'a>,
    /// The blocks that are to be scanned.
    blocks: Range<usize>,
    pub superblock: Superblock<'a>,
    prefilter: Option<Prefilter<'a>>,
    liveness: Liveness<'a>,
}

impl<'a, P: Peers> Execution<'a, P> {
    /// Goes on until the count should reach its limit, or `at_least` more matches should be found, if `match_rate` of the
    /// sample match. Tells whether it stopped short of that because the sample is full.
    pub async fn scan_to_count(&mut self, cursor: &mut Cursor, at_least: u64, match_rate: f64) -> bool {
        let missing = |this: &Self| {
            let to_count = this.counters.total.missing() as f64 - match_rate * this.uncounted as f64;
            to_count.max(at_least as f64 - match_rate * this.sample_len as f64)
        };
        while !cursor.is_at_end(self.reader) && missing(self) > 0.0 {
            let mut source = self.source(*cursor);
            while !source.blocks.is_empty() && missing(self) > 0.0 {
                if self.sample_len + self.deferred.len() * CANDIDATES_PER_DEFERRED >= self.round_candidates() {
                    return true;
                }
                if let Some(next) = ((source.blocks.end - 1) / SUPERBLOCK).checked_sub(1) {
                    source.superblock.prefetch(next);
                }
                source.blocks.end = self.count_superblock(&mut source, missing(self), match_rate);
                cursor.block = Some(source.blocks.end);
                self.pause_if_due().await;
            }
            if source.blocks.is_empty() {
                *cursor = Cursor { postings: cursor.postings + 1, block: None };
            }
        }
        false
    }

    /// Counts from the newest of the source's blocks until `missing` matches are expected, or to the end of its superblock.
    /// Returns the last block that it took.
    fn count_superblock(&mut self, source: &mut Source<'a>, mut missing: f64, match_rate: f64) -> usize {
        let wanted = self.select(source, source.blocks.clone());
        let Prefiltered { matching: Verdict { mut certain, mut possible }, filtered } = self.prefilter(source, wanted);
        let first = source.superblock.blocks().start;
        let mut taken = first.max(source.blocks.start);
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

        let mut prefiltered = Prefiltered { matching: Verdict { certain, possible }, filtered };
        if self.can_defer() {
            prefiltered = self.defer(source, prefiltered);
        }
        self.count_and_rank(source, prefiltered);
        taken
    }

    /// Takes those of a superblock's postings that are certain to match, and makes candidates of the others.
    pub fn count_and_rank(&mut self, source: &mut Source<'a>, prefiltered: Prefiltered) {
        let Prefiltered { matching: Verdict { certain, possible }, filtered } = prefiltered;
        if possible.is_empty() {
            return;
        }
        self.count(source, certain);
        if self.pass.goal.depth > 0 {
            self.pruner.enter(source.part, source.postings.len());
            let least = least_key(source, self.top_k.threshold(), source.superblock.blocks().end);
            let skimmed = self.pruner.skim(source.part, &mut source.superblock, least, certain);
            let mut candidates = self.no_candidates(source.part);
            self.rank(source, skimmed, filtered, Purpose::Rank, &mut candidates);
            self.refine(candidates, Purpose::Rank);
        }
        let mut candidates = self.no_candidates(source.part);
        self.append(source, possible - certain, filtered, Purpose::Count, &mut candidates);
        self.refine(candidates, Purpose::Count);
    }

    /// Counts postings that are sure to match if they are alive.
    fn count(&mut self, source: &mut Source<'a>, postings: Masks) {
        if postings.is_empty() || self.counters.total.missing() == 0 {
            return;
        }
        if self.counters.can_count_in_place(source.part, &source.superblock) {
            self.add_work(self.driver, postings.len() as u64 / COUNTED_PER_ROW);
            // Only a search that may count the whole list can afford to bring all of its live postings up to date.
            let matches = match self.counters.total.missing() >= source.postings.len() as u64 {
                true => source.liveness.alive(&mut source.superblock, postings),
                false => source.superblock.alive(postings),
            };
            return self.counters.count_in_place(source.part, &mut source.superblock, &matches);
        }
        let mut matches = Candidates::new(source.part, &self.pass.lists);
        source.superblock.append_seqs(&postings, &mut matches.seqs);
        self.counters
            .wanted_columns(source.part)
            .for_each(|column| append_codes(source, column, &postings, &mut matches));
        self.add_work(self.driver, matches.len() as u64 / 4);
        if self.counters.need_rows(&matches) {
            matches.drop_deleted();
        } else {
            matches.drop_deleted_quickly();
        }
        self.counters.collect(&mut matches);
    }

    /// Makes candidates of the competitive ones of some postings. While many are, a few at a time go to the collectors, and
    /// raise the threshold for the rest.
    fn rank(
        &mut self,
        source: &mut Source<'a>,
        mut postings: Masks,
        filtered: Masks,
        purpose: Purpose,
        out: &mut Candidates<'a>,
    ) {
        let mut share = self.first_share().max(if purpose == Purpose::Nominate { self.nominees.wanted() } else { 0 });
        loop {
            let threshold =
                if purpose == Purpose::Nominate { self.ranking_threshold() } else { self.top_k.threshold() };
            let least = least_key(source, threshold, source.superblock.blocks().end);
            postings =
                self.pruner.competitive(source.part, &mut source.superblock, &mut self.presence, least, postings);
            if postings.len() / 3 <= share {
                return self.append(source, postings, filtered, purpose, out);
            }
            let newest = postings.newest(share);
            self.append(source, newest, filtered, purpose, out);
            self.refine(std::mem::replace(out, self.no_candidates(source.part)), purpose);
            postings = postings - newest;
            share = share.saturating_mul(3);
        }
    }

    /// Finds the competitive postings among all that the counting scan has not come to.
    pub async fn scan_to_rank(&mut self, mut cursor: Cursor) -> Result<(), Error> {
        while !cursor.is_at_end(self.reader) {
            let mut source = self.source(cursor);
            let mut runs = self.pruner.runs(source.part, source.postings, source.blocks.clone());
            let mut candidates = self.no_candidates(source.part);
            self.add_work(self.driver, 1 + source.blocks.len() as u64 / 8);

            while let Some(Run { best_key, start, end }) = runs.pop() {
                let threshold = self.ranking_threshold();
                if best_key < threshold.key {
                    break;
                }
                let least = least_key(&source, threshold, end);
                if best_key >= least {
                    if let Some(next) = runs.peek() {
                        source.superblock.prefetch(next.start / SUPERBLOCK);
                    }
                    self.rank_run(&mut source, start..end, least, &mut candidates);
                }
                if candidates.len() >= MIN_RANKED_BATCH {
                    self.refine(std::mem::replace(&mut candidates, self.no_candidates(source.part)), Purpose::Nominate);
                }
                if self.nominees.held >= self.round_candidates() {
                    self.verify().await?;
                }
                self.pause_if_due().await;
            }
            self.refine(candidates, Purpose::Nominate);
            cursor = Cursor { postings: cursor.postings + 1, block: None };
        }
        Ok(())
    }

    fn rank_run(
        &mut self,
        source: &mut Source<'a>,
        blocks: Range<usize>,
        least: NormalizedKey,
        out: &mut Candidates<'a>,
    ) {
        let wanted = self.select(source, blocks);
        self.pruner.enter(source.part, source.postings.len());
        let mut wanted = self.pruner.skim(source.part, &mut source.superblock, least, wanted);
        if !source.superblock.has_codes() && !source.superblock.has_signatures() {
            // Its filters would read every row, whereas the threshold has the blocks' extremes to go by.
            self.presence.forget();
            wanted = self.pruner.competitive(source.part, &mut source.superblock, &mut self.presence, least, wanted);
        }
        if wanted.is_empty() {
            return self.add_work(self.driver, 8);
        }
        let Prefiltered { matching, filtered } = self.prefilter(source, wanted);
        self.rank(source, matching.possible, filtered, Purpose::Nominate, out);
    }

    pub fn whole_source(&self, place: usize) -> Source<'a> {
        self.source(Cursor { postings: place, block: None })
    }

    fn source(&self, cursor: Cursor) -> Source<'a> {
        let (part, postings) = self.reader.postings[cursor.postings];
        let field = self.pass.lists[self.driver].terms.first().and_then(|term| Term::field_of(term.as_bytes()));
        let seqs = &self.pass.seqs;
        let end = match cursor.block {
            _ if seqs.end <= part.seqs().start => 0,
            Some(block) => block,
            None => postings.blocks().min(postings.seek(seqs.end) + 1),
        };
        let blocks = postings.seek(seqs.start).min(end)..end;
        let superblock = Superblock::new(part, postings, field);
        Source {
            place: cursor.postings,
            part,
            postings,
            blocks,
            superblock,
            prefilter: None,
            liveness: Liveness::new(self.snapshot),
        }
    }

    /// Turns to the superblock that has the last of some blocks, and gives their postings in it.
    fn select(&self, source: &mut Source<'a>, blocks: Range<usize>) -> Masks {
        source.superblock.seek((blocks.end - 1) / SUPERBLOCK);
        let selected = source.superblock.select(blocks, &self.pass.seqs);
        self.pass.condition.possible_seqs().map_or(selected, |seqs| source.superblock.among(seqs, selected))
    }

    fn prefilter(&mut self, source: &mut Source<'a>, wanted: Masks) -> Prefiltered {
        let scanned = wanted.len() as u64;
        self.results.cost.postings_scanned += scanned;
        self.add_work(self.driver, if source.superblock.has_codes() { scanned / CODES_PER_ROW } else { scanned });

        self.presence.forget();
        let tests = self.presence.tests;
        let prefilter =
            source.prefilter.get_or_insert_with(|| Prefilter::new(&self.pass.condition, tests, source.part));
        prefilter.apply(&mut source.superblock, &mut self.presence, wanted)
    }

    /// For postings that have passed it before, now that probes have told more of them.
    pub fn prefilter_again(&mut self, source: &mut Source<'a>, postings: Masks, filtered: Masks) -> Prefiltered {
        let tests = self.presence.tests;
        let prefilter =
            source.prefilter.get_or_insert_with(|| Prefilter::new(&self.pass.condition, tests, source.part));
        let Verdict { certain, possible } = prefilter.apply_lists(&mut source.superblock, &mut self.presence, postings);
        Prefiltered { matching: Verdict { certain: certain & filtered, possible }, filtered }
    }

    fn no_candidates(&self, part: Part<'a>) -> Candidates<'a> {
        let mut frequencies = vec![Values::Same(Frequency::UNKNOWN); self.pass.lists.len()];
        frequencies[self.driver] = Values::Same(Frequency::exactly(1));
        Candidates { frequencies, ..Candidates::new(part, &self.pass.lists) }
    }

    /// Makes candidates of some postings, with all that the superblock tells of them.
    fn append(
        &mut self,
        source: &mut Source<'a>,
        postings: Masks,
        filtered: Masks,
        purpose: Purpose,
        out: &mut Candidates<'a>,
    ) {
        if postings.is_empty() {
            return;
        }
        let len = out.len();
        source.superblock.append_seqs(&postings, &mut out.seqs);
        let counted = self.counters.wanted_columns(source.part).filter(|_| purpose == Purpose::Count);
        let keyed = self.pruner.keyed_column().filter(|_| self.pass.goal.depth > 0);
        counted.chain(keyed).for_each(|column| append_codes(source, column, &postings, out));
        if out.is_filtered != Values::Same(true) || !(postings - filtered).is_empty() {
            filtered.append(&postings, out.is_filtered.each_mut(len), |is_filtered| is_filtered);
        }
        if self.pass.lists[self.driver].is_scored {
            let mut frequencies = Vec::new();
            source.superblock.append_frequencies(&postings, &mut frequencies);
            out.frequencies[self.driver].each_mut(len).extend(frequencies.into_iter().map(Frequency::exactly));
        }
        self.presence.append_frequencies(&mut source.superblock, postings, len, &mut out.frequencies);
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

/// Adds the postings' codes in a column to the candidates that they have just become, if the list has any.
fn append_codes<'a>(source: &mut Source<'a>, column: ColumnId, postings: &Masks, out: &mut Candidates<'a>) {
    let Source { part, superblock, .. } = source;
    let Some(numbers) = part.numbers(column).or_else(|| Some(part.keywords(column)?.ordinals())) else { return };
    match out.codes.iter_mut().find(|(id, _)| *id == column) {
        // Two collectors may want the same column.
        Some((_, codes)) if codes.len() == out.seqs.len() => {}
        Some((_, codes)) => {
            assert!(superblock.append_codes(numbers, postings, codes), "all of a list has codes or none")
        }
        None => {
            let mut codes = Vec::new();
            if superblock.append_codes(numbers, postings, &mut codes) {
                out.codes.push((column, codes));
            }
        }
    }
}

/// The lowest key that is competitive in the blocks before `end`.
fn least_key(source: &Source, threshold: Threshold, end: usize) -> NormalizedKey {
    let part = source.part.seqs();
    // Finding a block's last seq costs a read, and matters only in the part that has the threshold's own.
    threshold.least_key(if part.contains(&threshold.seq) { source.postings.last(end - 1) } else { part.start })
}
