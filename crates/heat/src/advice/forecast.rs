//! Evens searches out among groups before any has been seen, by how common each word is.
//!
//! Once a collection is large and its searches show which groups are hot, moving a common word takes hours. While its
//! first documents are loaded, that takes seconds. And the documents tell enough: a search's work grows with the length
//! of the list that drives it, and people search for the words that people write.

use super::{Draft, FILLED};
use crate::Sample;
use crate::sample::is_word;
use crate::tuning::forecast::{EXPONENT, MAX_GROUP_WORK, MAX_PIECE_WORK, MIN_MOVED, RARE};
use epochal_model::{GroupId, Index, Term};
use std::collections::{BTreeMap, BTreeSet};

/// Each costs the word's searches a step.
const MAX_PIECES: usize = 4;
/// Every placement travels with every epoch.
const MAX_WORDS: usize = 24;

/// The work that searches are expected to be.
#[derive(Default)]
pub(super) struct Forecast<'a> {
    /// Of the words that are worth a placement, or nearly so.
    words: BTreeMap<&'a Term, f64>,
    /// As they would be if the advice so far were followed.
    groups: BTreeMap<GroupId, f64>,
}

impl<'a> Forecast<'a> {
    /// With every word at home.
    pub fn new(index: &Index, documents: &'a Sample) -> Forecast<'a> {
        let share = |postings: u64| postings as f64 / documents.events as f64;
        let named = || documents.terms.iter().filter(|(term, _)| is_word(index, term.as_bytes()));
        let of_rare = share(documents.words.saturating_sub(named().map(|(_, &postings)| postings).sum()));
        let of_rare = of_rare * RARE.powf(EXPONENT - 1.0);
        let mut words = Vec::from_iter(named().map(|(term, &postings)| (term, share(postings).powf(EXPONENT))));
        let mean_group = (of_rare + words.iter().map(|(_, work)| work).sum::<f64>()) / f64::from(index.groups.count);
        if words.is_empty() {
            return Forecast::default();
        }

        let mut forecast = Forecast::default();
        for shard in 0..index.shards {
            forecast.add(index.group_of_shard(shard), of_rare / mean_group / f64::from(index.shards));
        }
        words.iter_mut().for_each(|(_, work)| *work /= mean_group);
        words.iter().for_each(|&(term, work)| forecast.add(index.group_of(term), work));
        words.sort_by(|a, b| b.1.total_cmp(&a.1));
        let is_kept = |&(rank, (term, work)): &(usize, (&Term, f64))| match index.split(term) {
            Some(_) => rank < 2 * MAX_WORDS && work >= MIN_MOVED / 2.0,
            None => rank < MAX_WORDS && work >= MIN_MOVED,
        };
        forecast.words.extend(words.into_iter().enumerate().filter(is_kept).map(|(_, word)| word));
        forecast
    }

    pub fn words(&self) -> impl Iterator<Item = &'a Term> {
        self.words.keys().copied()
    }

    /// Whether it matters which groups a term is in.
    pub fn is_heavy(&self, term: &Term) -> bool {
        self.words.contains_key(term)
    }

    pub fn pieces_for(&self, term: &Term) -> usize {
        self.words.get(term).map_or(1, |work| ((work / MAX_PIECE_WORK).ceil() as usize).min(MAX_PIECES))
    }

    pub fn work_of(&self, group: GroupId) -> f64 {
        self.groups.get(&group).copied().unwrap_or(0.0)
    }

    /// Adds some share of a term's work to a group, or takes it off.
    pub fn charge(&mut self, term: &Term, group: GroupId, share: f64) {
        if let Some(&work) = self.words.get(term) {
            self.add(group, share * work);
        }
    }

    fn add(&mut self, group: GroupId, work: f64) {
        *self.groups.entry(group).or_default() += work;
    }
}

impl<'a> Draft<'a> {
    /// Offers every heavy word another place, the heaviest first, if it is in a group that is expected to be too busy.
    pub(super) fn follow_forecast(&mut self) {
        let mut tried = BTreeSet::new();
        while let Some(word) = self.heaviest_misplaced(&tried) {
            tried.insert(word);
            let before = self.busiest_group_of(word);
            let old_pieces = self.terms[word].1.clone();
            self.lift(word);
            let pieces = self.choose_pieces(word);
            self.put(word, pieces.clone());

            let has_room = |&shard: &u32| old_pieces.contains(&shard) || self.shards[shard as usize][0] <= FILLED;
            // Without a margin, chance in the samples would move words to and fro.
            if self.busiest_group_of(word) + MIN_MOVED / 2.0 < before && pieces.iter().all(has_room) {
                self.advice.insert(word.clone(), pieces);
            } else {
                self.lift(word);
                self.put(word, old_pieces);
            }
        }
    }

    fn heaviest_misplaced(&self, tried: &BTreeSet<&Term>) -> Option<&'a Term> {
        let newcomers = self.newcomers();
        let may_move = |word: &Term| {
            self.terms.contains_key(word) && !tried.contains(word) && self.index.can_place(word, newcomers)
        };
        let words = self.forecast.words.iter().filter(|(word, work)| **work >= MIN_MOVED && may_move(word));
        let misplaced = words.filter(|(word, _)| self.busiest_group_of(word) > MAX_GROUP_WORK);
        misplaced.max_by(|a, b| a.1.total_cmp(b.1)).map(|(&word, _)| word)
    }

    fn busiest_group_of(&self, word: &Term) -> f64 {
        let groups = self.terms[word].1.iter().map(|&shard| self.index.group_of_shard(shard));
        groups.map(|group| self.forecast.work_of(group)).fold(0.0, f64::max)
    }
}
