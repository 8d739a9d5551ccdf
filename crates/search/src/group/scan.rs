//! Reading the driver, a run of candidates at a time.
//!
//! A step always takes the newest end off its range, so that one seq says how far it came. Within what it takes, it
//! is free to read blocks in any order.

use super::aggregate::is_foregone;
use super::judge::Judge;
use super::list::ListReader;
use super::sieve::{Aim, Bystanders, Sieve};
use crate::batch::{Batch, Values};
use crate::order::{Bar, Merit};
use crate::step::Counted;
use epochal_model::Seq;
use epochal_store::{BLOCK, Part};
use smallvec::SmallVec;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::{Range, RangeInclusive};

/// What passing over a block costs, in postings.
const SKIP_COST: usize = 1;
/// What sieving a block costs, in postings, besides the candidates that come of it.
const SIEVE_COST: usize = 6;
/// So many candidates that are only counted, by what lies beside their postings, cost as much as one of the others.
const COUNTED_FOR_ONE: usize = 4;
/// The same for bystanders.
const BYSTANDERS_FOR_ONE: usize = 8;
/// A driver with more terms in a part has short lists, and is cheaper to merge first and to judge by its rows.
const MOST_SIEVES: usize = 8;
/// How many of the most promising blocks are read before the bar is looked at again: the more have been read, the
/// less it moves.
const BEST_BLOCKS: RangeInclusive<usize> = 4..=64;

pub struct Scan<'a, 'list> {
    driver: &'a ListReader<'list>,
    parts: &'a [Part<'a>],
    judge: &'a Judge<'a>,
    /// What has not been taken yet.
    range: Range<Seq>,
    /// What is not to be taken at all, ascending.
    skip: &'a [Seq],
    /// How many more postings may be taken. Most turn out cheaper than that, and are then paid back.
    budget: isize,
    /// By part and term, once the part has been read.
    sieves: Vec<Vec<Sieve<'a>>>,
    /// What [`Scan::best_run`] has taken and not yet read, with the most promising blocks last.
    backlog: Vec<Window>,
    /// How many blocks it has read.
    best_read: usize,
}

/// What was read at once, all of it from one part.
pub struct Run<'a> {
    pub part: Part<'a>,
    pub batch: Batch,
    pub bystanders: Bystanders,
}

/// Some seqs of one part, and the blocks that hold all the postings among them that may matter.
struct Window {
    part: usize,
    seqs: Range<Seq>,
    blocks: Vec<Block>,
}

/// The more promising of two is the greater.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Block {
    best_merit: Merit,
    newest: Seq,
    term: usize,
    number: usize,
    cost: usize,
}

impl<'a, 'list> Scan<'a, 'list> {
    pub fn new(
        driver: &'a ListReader<'list>,
        parts: &'a [Part<'a>],
        judge: &'a Judge<'a>,
        range: Range<Seq>,
        skip: &'a [Seq],
        budget: usize,
    ) -> Self {
        let oldest = parts.first().map_or(range.end, |part| part.seqs().start);
        let range = range.start.max(oldest)..range.end;
        let (sieves, budget) = (parts.iter().map(|_| Vec::new()).collect(), budget.max(1) as isize);
        Scan { driver, parts, judge, range, skip, budget, sieves, backlog: Vec::new(), best_read: 0 }
    }

    /// What is left for a later step.
    pub fn rest(self) -> Option<Range<Seq>> {
        Some(self.range).filter(|range| !range.is_empty())
    }

    /// The range that has not been read, or not all of it, and the budget that is left for it.
    pub fn unread(&self) -> (Range<Seq>, usize) {
        let end = self.backlog.iter().map(|window| window.seqs.end).fold(self.range.end, Seq::max);
        let taken: usize = self.backlog.iter().flat_map(|window| &window.blocks).map(|block| block.cost).sum();
        (self.range.start..end, taken.saturating_add_signed(self.budget))
    }

    /// Gives up the rest of the list.
    pub fn abandon(&mut self) {
        self.range.end = 0;
    }

    /// About `size` of the newest postings, leaving out blocks that cannot hold a match that clears the bar.
    pub fn newest_run(&mut self, size: usize, aim: Aim) -> Option<Run<'a>> {
        self.take(size, aim.bar_to_matter()).map(|window| self.read(window, aim))
    }

    /// The postings of the few blocks with the best bounds. They tend to raise the bar so far that most other blocks
    /// need no reading. A document that has several of the driver's terms may come more than once.
    pub fn best_run(&mut self, aim: Aim) -> Option<Run<'a>> {
        let bar = aim.bar;
        for Window { blocks, .. } in &mut self.backlog {
            let beaten = blocks.partition_point(|block| !bar.admits(block.best_merit, block.newest));
            self.budget +=
                blocks.drain(..beaten).map(|block| block.cost.saturating_sub(SKIP_COST)).sum::<usize>() as isize;
        }
        self.backlog.retain(|window| !window.blocks.is_empty());
        if self.backlog.is_empty() {
            while let Some(mut window) = self.take(usize::MAX, bar) {
                window.blocks.sort_unstable();
                self.backlog.push(window);
            }
        }
        let best = self.backlog.iter_mut().max_by(|a, b| a.blocks.last().cmp(&b.blocks.last()))?;
        let size = (self.best_read / 4).clamp(*BEST_BLOCKS.start(), *BEST_BLOCKS.end());
        let blocks = best.blocks.split_off(best.blocks.len().saturating_sub(size));
        self.best_read += blocks.len();
        let window = Window { part: best.part, seqs: best.seqs.clone(), blocks };
        Some(self.read(window, aim))
    }

    /// The next window that has any blocks, if the budget reaches it.
    fn take(&mut self, size: usize, bar: Bar) -> Option<Window> {
        while !self.range.is_empty() && self.budget > 0 {
            let newest = self.range.end - 1;
            if !bar.admits(self.judge.best_merit(newest), newest) {
                self.abandon();
                break;
            }
            let part = self.parts.iter().rposition(|part| part.seqs().start <= newest)?;
            let window = self.take_from(part, size, bar);
            if !window.blocks.is_empty() {
                return Some(window);
            }
        }
        None
    }

    /// Goes through the blocks of all terms in descending order of their last seqs. Wherever that stops, every
    /// posting above the next block's last is in a block that was seen.
    fn take_from(&mut self, part: usize, size: usize, bar: Bar) -> Window {
        let (terms, newest) = (self.driver.postings(part), self.range.end - 1);
        // Each term may have a block across either end of a window, which is read for two.
        let size = size.max(terms.len() * BLOCK).min(self.budget as usize);
        let mut waiting = BinaryHeap::with_capacity(terms.len());
        let mut filters = SmallVec::<[_; 1]>::new();
        for (term, &postings) in terms.iter().enumerate() {
            let number = if postings.blocks() == 1 { 0 } else { postings.seek(newest).min(postings.blocks() - 1) };
            waiting.push((postings.last(number).min(newest), term, number));
            filters.push(self.judge.block_filter(self.driver.list.id, self.parts[part], postings, bar));
        }

        let (mut blocks, mut spent, mut start) = (Vec::new(), 0, self.range.start.max(self.parts[part].seqs().start));
        while let Some(mut next) = waiting.peek_mut().filter(|next| next.0 >= start) {
            let (last, term, number) = *next;
            // The window before paid for the blocks that it left unfinished, and progress must not hang on them.
            let is_paid_for = last == newest;
            if spent >= size && !is_paid_for {
                start = last + 1;
                break;
            }
            let cost = if is_paid_for { 0 } else { BLOCK.min(terms[term].len() - number * BLOCK) };
            match filters[term].promise(number, last) {
                Some(best_merit) => {
                    blocks.push(Block { best_merit, newest: last, term, number, cost });
                    spent += cost;
                }
                None => spent += cost.min(SKIP_COST),
            }
            match number.checked_sub(1) {
                Some(number) => *next = (terms[term].last(number), term, number),
                None => _ = PeekMut::pop(next),
            }
        }
        self.budget -= spent.max(1) as isize;
        self.range.end = start;
        Window { part, seqs: start..newest + 1, blocks }
    }

    fn read(&mut self, mut window: Window, aim: Aim) -> Run<'a> {
        let (part, terms) = (self.parts[window.part], self.driver.postings(window.part));
        window.blocks.sort_unstable_by_key(|block| (block.term, block.number));
        let postings = window.blocks.iter().map(|block| terms[block.term].places(block.number).len() as u64);
        self.driver.work.update(|work| work + postings.sum::<u64>());
        let [start, end] = [window.seqs.start, window.seqs.end].map(|end| self.skip.partition_point(|&seq| seq < end));
        let skip = &self.skip[start..end];
        if terms.len() > MOST_SIEVES {
            let mut seqs = Vec::with_capacity(window.blocks.len() * BLOCK);
            window.blocks.iter().for_each(|block| terms[block.term].decode(block.number, &mut seqs));
            seqs.retain(|seq| window.seqs.contains(seq) && skip.binary_search(seq).is_err());
            // The stable sort merges runs that are in order already.
            seqs.sort();
            seqs.dedup();
            let batch = Batch { seqs, evidence: vec![(self.driver.list.id, Values::Same(1))], ..Batch::default() };
            return Run { part, batch, bystanders: Bystanders::default() };
        }
        let sieves = &mut self.sieves[window.part];
        if sieves.is_empty() {
            sieves.extend(terms.iter().map(|&postings| Sieve::new(self.judge, self.driver.list, part, postings)));
        }
        let read = |blocks: &[Block]| {
            let numbers: SmallVec<[_; 16]> = blocks.iter().map(|block| (block.number, block.newest)).collect();
            sieves[blocks[0].term].read(&numbers, &window.seqs, skip, aim)
        };
        // Only a list of one term has bystanders.
        let union = |(ours, none): (Batch, Bystanders), (theirs, _)| (ours.union(theirs), none);
        let (batch, bystanders) =
            window.blocks.chunk_by(|a, b| a.term == b.term).map(read).reduce(union).unwrap_or_default();

        let charged: usize = window.blocks.iter().map(|block| block.cost).sum();
        let is_noted = |counted: &Counted| is_foregone(counted, part) || batch.notes.ordinals(counted.column).is_some();
        let is_cheap = batch.notes.hopefuls.is_some() && self.judge.task.aggregations.iter().all(is_noted);
        let candidates = batch.len() / if is_cheap { COUNTED_FOR_ONE } else { 1 } + bystanders.len / BYSTANDERS_FOR_ONE;
        let spent = charged.min(SIEVE_COST * window.blocks.len() + candidates)
            + sieves.iter_mut().map(Sieve::take_gathered).sum::<usize>() / 2;
        self.budget += charged as isize - spent as isize;
        Run { part, batch, bystanders }
    }
}
