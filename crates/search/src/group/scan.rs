//! Reading the driver: a run of candidates at a time, from the newest to the oldest.

use super::judge::Judge;
use super::list::ListReader;
use crate::batch::{Batch, Values};
use crate::order::Bar;
use epochal_model::Seq;
use epochal_store::{BLOCK, Part, Postings};
use smallvec::SmallVec;
use std::collections::BinaryHeap;
use std::ops::Range;

/// What passing over a block costs, in postings.
const SKIP_COST: usize = 4;

pub struct Scan<'a, 'list> {
    driver: &'a ListReader<'list>,
    parts: &'a [Part<'a>],
    /// What has not been read yet.
    range: Range<Seq>,
    /// How many more postings may be read.
    budget: usize,
}

impl<'a, 'list> Scan<'a, 'list> {
    pub fn new(driver: &'a ListReader<'list>, parts: &'a [Part<'a>], range: Range<Seq>, budget: usize) -> Self {
        let oldest = parts.first().map_or(range.end, |part| part.seqs().start);
        Scan { driver, parts, range: range.start.max(oldest)..range.end, budget: budget.max(1) }
    }

    /// What is left for a later step.
    pub fn rest(self) -> Option<Range<Seq>> {
        Some(self.range).filter(|range| !range.is_empty())
    }

    /// Gives up the rest of the list.
    pub fn abandon(&mut self) {
        self.range.end = 0;
    }

    /// About `size` postings from one part, leaving out blocks that cannot hold a match that clears the bar.
    pub fn next_run(&mut self, size: usize, judge: &Judge, bar: Bar) -> Option<(Part<'a>, Batch)> {
        while !self.range.is_empty() && self.budget > 0 {
            let number = self.parts.iter().rposition(|part| part.seqs().start < self.range.end)?;
            let part = self.parts[number];
            let window = self.range.start.max(part.seqs().start)..self.range.end;
            if !bar.admits(judge.best_merit(window.end - 1), window.end - 1) {
                self.abandon();
                break;
            }
            // Each term may have a block across either end of a run, which is read for two runs.
            let postings = self.driver.postings(number);
            let size = size.max(postings.len() * BLOCK).min(self.budget);
            let (blocks, start) = self.choose_blocks(part, postings, &window, size, judge, bar);
            self.range.end = start;
            if !blocks.is_empty() {
                return Some((part, self.decode(postings, blocks, start..window.end)));
            }
        }
        None
    }

    /// Picks blocks, as (term, block), in descending order of their last seqs. Returns them with the seq from which
    /// on they hold all that is wanted of the window.
    fn choose_blocks(
        &mut self,
        part: Part<'a>,
        postings: &[Postings<'a>],
        window: &Range<Seq>,
        size: usize,
        judge: &Judge,
        bar: Bar,
    ) -> (Vec<(usize, usize)>, Seq) {
        let newest = window.end - 1;
        let mut waiting: BinaryHeap<(Seq, usize, usize)> = BinaryHeap::with_capacity(postings.len());
        for (term, postings) in postings.iter().enumerate() {
            let block = postings.seek(newest).min(postings.blocks() - 1);
            waiting.push((postings.last(block).min(newest), term, block));
        }
        let filters: SmallVec<[_; 1]> =
            postings.iter().map(|&postings| judge.block_filter(self.driver.list.id, part, postings, bar)).collect();

        let (mut chosen, mut spent, mut start) = (Vec::new(), 0, window.start);
        while let Some((last, term, block)) = waiting.pop().filter(|&(last, ..)| last >= window.start) {
            if spent >= size && last < newest {
                start = last + 1;
                break;
            }
            let cost = if filters[term].admits(block, last) {
                chosen.push((term, block));
                BLOCK.min(postings[term].len() - block * BLOCK)
            } else {
                SKIP_COST
            };
            // The run before paid for the blocks that it left unfinished, and progress must not hang on them.
            spent += if last < newest { cost } else { 0 };
            if let Some(block) = block.checked_sub(1) {
                waiting.push((postings[term].last(block), term, block));
            }
        }
        self.budget = self.budget.saturating_sub(spent.max(1));
        (chosen, start)
    }

    fn decode(&self, postings: &[Postings<'a>], mut blocks: Vec<(usize, usize)>, window: Range<Seq>) -> Batch {
        let with_frequencies = self.driver.list.scored && postings.len() == 1;
        let (mut seqs, mut frequencies) = (Vec::with_capacity(blocks.len() * BLOCK), Vec::new());
        blocks.sort_unstable();
        for (term, block) in blocks {
            postings[term].decode(block, &mut seqs);
            if with_frequencies {
                postings[term].frequencies(block, &mut frequencies);
            }
        }
        if postings.len() > 1 {
            // The stable sort merges runs that are in order already.
            seqs.sort();
            seqs.dedup();
        }
        let frequencies = if with_frequencies { Values::Each(frequencies) } else { Values::Same(1) };
        let batch = Batch { seqs, evidence: vec![(self.driver.list.id, frequencies)], rows: None };
        let places = batch.places(window);
        if places.len() == batch.len() { batch } else { batch.slice(places) }
    }
}
