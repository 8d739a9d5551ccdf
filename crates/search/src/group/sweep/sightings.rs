//! What is known of the other words of one window's postings. Those that have any are *sighted*, and the others are *lone*.

use super::bounds::Bounds;
use super::sources::Source;
use crate::sweep::{Formula, Sweep};
use epochal_store::{BLOCK, Hosted, Interval, Mask, Masks, Sieve, Sighting};
use smallvec::SmallVec;
use std::ops::Range;

/// Lone postings are told apart by their frequencies up to this.
const MAX_TIMES: u32 = 8;
/// With fewer lone postings, it is quicker to score them than to test their lengths first.
const MIN_FOR_LENGTHS: usize = 64;

pub struct Sightings<'a> {
    /// By word, a bit for each of its lists.
    lists: Vec<u64>,
    sweep: &'a Sweep,
    /// The driver's word, and the places of the window.
    own: u32,
    places: Range<usize>,
    all: Vec<Sighting>,
    /// A mask of the sighted postings for each block of the window, and how many are in earlier blocks.
    blocks: Vec<(Mask, u32)>,
    /// The same as masks, and then in their order.
    sighted: Masks,
    postings: Vec<Sighted>,
    /// For each sighting, one more than the place of the one before it that is of the same posting.
    earlier: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Sighted {
    /// The lists of its other words, and of those of them that are not listed.
    lists: u64,
    unlisted: u64,
    merit: f32,
    /// One more than the place of its last sighting.
    last: u32,
}

impl<'a> Sightings<'a> {
    pub fn new(sweep: &'a Sweep) -> Sightings<'a> {
        let lists = sweep.words.iter().map(|word| word.lists()).collect();
        let (all, blocks, sighted, postings, earlier) = Default::default();
        Sightings { lists, sweep, own: 0, places: 0..0, all, blocks, sighted, postings, earlier }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Turns to another window.
    pub fn begin(&mut self, source: &Source, places: Range<usize>) {
        let [start, end] =
            [places.start, places.end].map(|end| source.given.partition_point(|it| (it.place as usize) < end));
        self.all.clear();
        self.all.extend(&source.given[start..end]);
        (self.own, self.places) = (source.word, places);
    }

    /// Adds what the features tell.
    pub fn read(&mut self, sieve: &Sieve, hosted: &Hosted, word_shift: u32, with_repeats: bool) {
        let given = self.all.len();
        sieve.sight_words(hosted, self.places.clone(), with_repeats, &mut self.all);
        self.all[given..].iter_mut().for_each(|sighting| sighting.word += word_shift);

        (self.sighted, self.blocks) = (Masks::NONE, std::mem::take(&mut self.blocks));
        self.postings.clear();
        self.earlier.clear();
        if self.all.is_empty() {
            return;
        }
        let first = self.places.start / BLOCK;
        self.blocks.clear();
        self.blocks.resize(self.places.end.div_ceil(BLOCK) - first, (0, 0));
        self.all
            .iter()
            .for_each(|it| self.blocks[it.place as usize / BLOCK - first].0 |= 1 << (it.place as usize % BLOCK));
        let mut len = 0;
        for (block, (mask, before)) in (first..).zip(&mut self.blocks) {
            *before = len;
            len += mask.count_ones();
            self.sighted.push(block, *mask);
        }
        self.postings.resize(len as usize, Sighted::default());
        for (number, sighting) in (1..).zip(&self.all) {
            let (rank, lists) = (self.rank(sighting.place as usize), self.lists[sighting.word as usize]);
            let posting = &mut self.postings[rank];
            posting.lists |= lists;
            posting.unlisted |= if (sighting.word as usize) < self.sweep.listed { 0 } else { lists };
            self.earlier.push(std::mem::replace(&mut posting.last, number));
        }
    }

    /// That of a sighted posting among them all.
    #[inline]
    fn rank(&self, place: usize) -> usize {
        let (mask, before) = self.blocks[place / BLOCK - self.places.start / BLOCK];
        (before + (mask & ((1 << (place % BLOCK)) - 1)).count_ones()) as usize
    }

    /// The postings that have enough words, and those of them that this driver counts.
    pub fn judge(&self, formula: &Formula, ceded: &Masks) -> (Masks, Masks) {
        let own = self.lists[self.own as usize];
        let matches = self.sighted.filter(self.postings.iter().map(|it| formula.holds(it.lists | own)));
        let owned = self.sighted.filter(self.postings.iter().map(|it| !formula.holds(it.unlisted))) & &matches;
        let lone = if formula.holds(own) { Masks::at(self.places.clone()) - &self.sighted } else { Masks::NONE };
        ((matches | lone.clone()) - ceded, (owned | lone) - ceded)
    }

    /// Works out the merits of the sighted among some postings.
    pub fn weigh(&mut self, sieve: &Sieve, postings: &Masks, bounds: &Bounds) {
        let postings = postings & &self.sighted;
        if postings.is_empty() || !bounds.is_by_score() {
            return;
        }
        let (mut places, mut times) = (Vec::new(), Vec::new());
        postings.append_places(&mut places);
        sieve.append_times(None, 1, &postings, &mut times);
        let once = bounds.merit(self.own, 1);
        for (place, times) in places.into_iter().zip(times) {
            let rank = self.rank(place as usize);
            let others: f32 = self.others_of(rank).map(|(word, times)| bounds.merit(word, times)).sum();
            self.postings[rank].merit = others + if times.max == 1 { once } else { bounds.merit(self.own, times.max) };
        }
    }

    /// A sighted posting's other words, each once, with its frequency.
    #[inline]
    fn others_of(&self, rank: usize) -> impl Iterator<Item = (u32, u32)> + use<> {
        let last = self.postings[rank].last.checked_sub(1);
        let numbers = std::iter::successors(last, |&it| self.earlier[it as usize].checked_sub(1));
        let each = numbers.map(|number| self.all[number as usize]).map(|it| (it.word, it.times));
        let mut others = SmallVec::<[(u32, u32); 8]>::from_iter(each);
        // A word may have been sighted in several ways, of which the highest frequency is right.
        others.sort_unstable_by(|a, b| b.cmp(a));
        others.dedup_by_key(|(word, _)| *word);
        others.into_iter()
    }

    /// Those of some weighed postings whose merits may be so high.
    pub fn reaching(&self, sieve: &Sieve, needed: f32, bounds: &Bounds, postings: Masks) -> Masks {
        if needed <= 0.0 {
            return postings;
        }
        let sighted = self.sighted.filter(self.postings.iter().map(|it| it.merit >= needed)) & &postings;
        let lone = postings - &self.sighted;
        let is_enough =
            |&times: &u32| bounds.merit(self.own, if times < MAX_TIMES { times } else { u32::MAX }) >= needed;
        let Some(fewest) = (1..=MAX_TIMES).take_while(|_| !lone.is_empty()).find(is_enough) else { return sighted };
        let lone = sieve.has(None, fewest, lone).possible;
        let lengths = bounds.text_of(self.own).filter(|_| fewest < MAX_TIMES && lone.len() >= MIN_FOR_LENGTHS);
        let Some(lengths) = lengths.and_then(|text| sieve.part.numbers(text.column())) else { return sighted | lone };

        let with_more = sieve.has(None, fewest + 1, lone.clone()).possible;
        let (mut longest, mut too_long) = (0, u16::from(u8::MAX) + 1);
        while longest + 1 < too_long {
            let middle = longest.midpoint(too_long);
            if bounds.merit_in_text(self.own, fewest, middle as u8) >= needed {
                longest = middle
            } else {
                too_long = middle
            }
        }
        let short = Interval { values: i64::MIN..=longest.into(), or_missing: true };
        sighted | sieve.within(lengths, &short, lone - &with_more).possible | with_more
    }

    /// Takes out about so many of some weighed postings: the sighted with the highest merits, or else the newest.
    pub fn take_best(&self, postings: &mut Masks, share: usize) -> Masks {
        if postings.len() <= share + share / 2 {
            return std::mem::take(postings);
        }
        let mut sighted = &self.sighted & postings;
        let mut places = Vec::new();
        sighted.append_places(&mut places);
        if places.is_empty() {
            return postings.take_newest(share);
        } else if places.len() > share {
            let merit = |place: &u32| self.postings[self.rank(*place as usize)].merit;
            places.select_nth_unstable_by(share, |a, b| merit(b).total_cmp(&merit(a)).then(b.cmp(a)));
            places.truncate(share);
            places.sort_unstable();
            sighted = Masks::of_places(&places);
        }
        *postings = std::mem::take(postings) - &sighted;
        sighted
    }

    /// All words of some postings: the place of one among those, a word, and its frequency.
    pub fn words_of(&self, sieve: &Sieve, postings: &Masks) -> Vec<(usize, u32, u32)> {
        let mut times = Vec::new();
        sieve.append_times(None, 1, postings, &mut times);
        let mut words = Vec::from_iter(times.into_iter().enumerate().map(|(posting, it)| (posting, self.own, it.max)));
        let (sighted, mut places) = (&self.sighted & postings, Vec::new());
        sighted.append_places(&mut places);
        let mut places = places.into_iter();
        sighted.each_among(postings, |posting| {
            let rank = self.rank(places.next().expect("each has a place") as usize);
            words.extend(self.others_of(rank).map(|(word, times)| (posting, word, times)));
        });
        words
    }
}
