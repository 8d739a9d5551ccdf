//! Which terms to place anew, and where.

mod forecast;
mod groups;
mod sizes;

use crate::tuning::searches::MAX_GROUPS_TO_WEIGH;
use crate::tuning::writes::{FILLED, MIN_MOVED, OVERLOADED, PIECE, SHARE_OF_A_GROUP, TOLERATED_IF_LARGE};
use crate::{FULL_SEARCHES, Heat, Sample};
use epochal_model::{Index, Term};
use forecast::Forecast;
use std::collections::{BTreeMap, BTreeSet};

const MAX_PIECES: usize = 32;
/// Smaller samples count for nothing.
pub(crate) const MIN_WRITES: u64 = 1000;
pub(crate) const MIN_SEARCHES: u64 = 20_000;

/// New pieces for some terms. A term that is to go home has just its home shard.
pub type Advice = BTreeMap<Term, Vec<u32>>;

/// Of writes, and of searches.
type Load = [f64; 2];

/// The loads that the shards would have if the advice so far were followed.
struct Draft<'a> {
    index: &'a Index,
    shards: Vec<Load>,
    /// Every term that is split or warm, with its pieces.
    terms: BTreeMap<&'a Term, (Load, Vec<u32>)>,
    /// The most that a piece should have.
    piece: Load,
    forecast: Forecast<'a>,
    advice: Advice,
}

impl Heat {
    /// The changes that would even the shards' loads out, and those that would spare searches a needless step.
    pub fn advise(&self, index: &Index) -> Advice {
        let writes = &self.writes;
        let searches = &self.searches;
        let weight =
            |sample: &Sample, fewest, weight| if sample.events >= fewest && sample.mean() > 0.0 { weight } else { 0.0 };
        let samples = [
            (writes, if self.is_unwritten { 0.0 } else { weight(writes, MIN_WRITES, 1.0) }),
            (searches, weight(searches, MIN_SEARCHES, search_weight(index))),
        ];
        let forecast = if writes.events >= MIN_WRITES { Forecast::new(index, writes) } else { Forecast::default() };
        let mut draft = Draft::new(index, samples, forecast);
        if self.is_sure() || self.is_unwritten {
            draft.shrink(|term| self.filter_uses.contains_key(term) || sizes::may_fill_a_group(index, writes, term));
        }
        // A shard must be over the limit by more than chance would put one of some hundreds.
        let lists_a_shard = searches.events as f64 / f64::from(index.shards);
        let tolerated = if self.is_large() { TOLERATED_IF_LARGE } else { 0.0 };
        draft.relieve(
            [tolerated + 4.0 / writes.mean().sqrt(), 6.0 / lists_a_shard.sqrt()].map(|slack| OVERLOADED + slack),
        );
        if searches.events >= FULL_SEARCHES / 2 {
            searches.busy_groups(index).for_each(|group| draft.relieve_group(group));
        } else if searches.events < MIN_SEARCHES && self.is_sure() && self.is_being_filled() {
            draft.follow_forecast();
            if draft.advice.is_empty() {
                draft.even_sizes(writes);
            }
        }
        draft.advice
    }
}

impl<'a> Draft<'a> {
    fn new(index: &'a Index, samples: [(&'a Sample, f64); 2], forecast: Forecast<'a>) -> Draft<'a> {
        let at_home = |shard: usize| {
            samples.map(|(sample, weight)| match sample.by_home.get(shard) {
                Some(&count) if weight > 0.0 => weight * count as f64 / sample.mean(),
                _ => 0.0,
            })
        };
        let shards = (0..index.shards as usize).map(at_home).collect();
        let named = samples.iter().flat_map(|(sample, _)| sample.terms.keys());
        let terms = Vec::from_iter(named.chain(index.splits.iter().map(|it| &it.term)).chain(forecast.words()));
        let mut draft =
            Draft { index, shards, terms: BTreeMap::new(), piece: [0.0; 2], forecast, advice: Advice::new() };
        for term in terms {
            let load = samples.map(|(sample, weight)| weight * sample.share(term));
            let is_warm = peak(load) >= MIN_MOVED || draft.forecast.is_heavy(term);
            // Only words and keywords can be split.
            if term.field_and_value().is_some() && (is_warm || index.split(term).is_some()) {
                draft.terms.insert(term, (load, vec![index.shard_of(term.as_bytes())]));
            }
        }
        for split in &index.splits {
            draft.lift(&split.term);
            draft.put(&split.term, split.newest().pieces.clone());
        }
        draft.piece = [0, 1].map(|kind| {
            let mut loads: Vec<f64> = draft.shards.iter().map(|load| load[kind]).collect();
            let idle = *loads.select_nth_unstable_by(index.shards as usize / 4, f64::total_cmp).1;
            (FILLED - idle).clamp(*PIECE.start(), *PIECE.end())
        });
        draft
    }

    /// Sends cold terms home, and gives fewer pieces to those that have far too many. Some have another reason to stay, such
    /// as a filter that is in use and would lose its mark.
    fn shrink(&mut self, stays: impl Fn(&Term) -> bool) {
        let index = self.index;
        for split in index.splits.iter().filter(|split| index.can_place(&split.term, 0)) {
            let term = &split.term;
            let home = vec![self.index.shard_of(split.term.as_bytes())];
            let (load, pieces) = &self.terms[term];
            if peak(*load) < MIN_MOVED / 2.0 && !self.forecast.is_heavy(term) && !stays(term) && *pieces != home {
                self.lift(term);
                self.put(term, home.clone());
                self.advice.insert(term.clone(), home);
            } else if 2 * self.pieces_for(term, load.map(|load| 1.25 * load)) <= pieces.len() {
                self.spread(term);
            }
        }
    }

    /// Takes the largest piece off the busiest shard, for as long as some shard is over its limits and can be helped.
    fn relieve(&mut self, limits: Load) {
        let mut hopeless = BTreeSet::new();
        loop {
            let cells = (0..self.index.shards).flat_map(|shard| [(shard, 0), (shard, 1)]);
            let excess = |&(shard, kind): &(u32, usize)| self.shards[shard as usize][kind] - limits[kind];
            let overloaded = cells.filter(|cell| excess(cell) > 0.0 && !hopeless.contains(cell));
            let Some((shard, kind)) = overloaded.max_by(|a, b| excess(a).total_cmp(&excess(b))) else { return };

            let newcomers = self.newcomers();
            let may_move = |term: &Term| !self.advice.contains_key(term) && self.index.can_place(term, newcomers);
            let here = self.terms.iter().filter(|(term, (_, pieces))| pieces.contains(&shard) && may_move(term));
            let sizes = here.map(|(&term, (load, pieces))| (term, load[kind] / pieces.len() as f64));
            let idlest = self.shards.iter().map(|load| load[kind]).fold(f64::INFINITY, f64::min);
            let helps = |&(term, size): &(&Term, f64)| {
                let (load, _) = self.terms[term];
                let new_size = load[kind] / self.pieces_for(term, load) as f64;
                size >= MIN_MOVED
                    && idlest + new_size + MIN_MOVED < self.shards[shard as usize][kind]
                    && (new_size <= self.piece[kind] || 2.0 * new_size <= size)
            };
            match sizes.filter(helps).max_by(|a, b| a.1.total_cmp(&b.1)) {
                Some((term, _)) => self.spread(term),
                None => _ = hopeless.insert((shard, kind)),
            }
        }
    }

    /// How many terms the advice so far would split that are not split yet.
    fn newcomers(&self) -> usize {
        self.advice.keys().filter(|term| self.index.split(term).is_none()).count()
    }

    fn pieces_for(&self, term: &Term, load: Load) -> usize {
        let pieces = peak([0, 1].map(|kind| load[kind] / self.piece[kind])).ceil() as usize;
        pieces.max(self.forecast.pieces_for(term)).clamp(1, MAX_PIECES.min(self.shards.len()))
    }

    /// Cuts a term that has been lifted into pieces, for the shards that they would leave least loaded.
    fn choose_pieces(&self, term: &Term) -> Vec<u32> {
        let (load, _) = self.terms[term];
        let count = self.pieces_for(term, load);
        let with_piece = |shard: u32| {
            let after = [0, 1].map(|kind| self.shards[shard as usize][kind] + load[kind] / count as f64);
            peak(after)
        };
        let mut pieces: Vec<u32> = (0..self.index.shards).collect();
        pieces.sort_by(|&a, &b| with_piece(a).total_cmp(&with_piece(b)));
        if self.forecast.is_heavy(term) {
            let work = |shard| self.forecast.work_of(self.index.group_of_shard(shard));
            let with_room = pieces.partition_point(|&shard| with_piece(shard) <= FILLED);
            pieces[..with_room].sort_by(|&a, &b| work(a).total_cmp(&work(b)));
        }
        // Each group costs a search a step, so a term goes to no more of them than it needs. Searches are relieved only
        // by other machines, and so need as many as there are pieces.
        let mean_group = f64::from(self.index.shards) / f64::from(self.index.groups.count);
        let needed =
            if load[1] > load[0] { count } else { (load[0] / (SHARE_OF_A_GROUP * mean_group)).ceil() as usize };
        let needed = if self.forecast.is_heavy(term) { count } else { needed.max(2) };
        let mut groups = BTreeSet::new();
        pieces.sort_by_cached_key(|&shard| {
            let group = self.index.group_of_shard(shard);
            (!(groups.len() < needed && groups.insert(group)), !groups.contains(&group))
        });
        pieces.truncate(count);
        pieces.sort_unstable();
        pieces
    }

    fn spread(&mut self, term: &Term) {
        self.lift(term);
        let pieces = self.choose_pieces(term);
        self.put(term, pieces.clone());
        let home = [self.index.shard_of(term.as_bytes())];
        if pieces != self.index.split(term).map_or(&home[..], |split| &split.newest().pieces) {
            self.advice.insert(term.clone(), pieces);
        } else {
            // It is where it is best off, and is not to be looked at again.
            self.terms.remove(term);
        }
    }

    /// Takes a term's load off its shards.
    fn lift(&mut self, term: &Term) {
        self.charge(term, -1.0);
    }

    fn put(&mut self, term: &Term, pieces: Vec<u32>) {
        self.terms.get_mut(term).expect("it was lifted").1 = pieces;
        self.charge(term, 1.0);
    }

    fn charge(&mut self, term: &Term, sign: f64) {
        let (load, pieces) = &self.terms[term];
        for (&shard, kind) in pieces.iter().flat_map(|shard| [(shard, 0), (shard, 1)]) {
            self.shards[shard as usize][kind] += sign * load[kind] / pieces.len() as f64;
        }
        for &shard in pieces {
            self.forecast.charge(term, self.index.group_of_shard(shard), sign / pieces.len() as f64);
        }
    }
}

/// What a mean shard's searching counts for. Splitting a term makes each search of it dearer, so that is done only once
/// its searches weigh on the machine: when they are those of two mean shards, and half of a mean group besides.
fn search_weight(index: &Index) -> f64 {
    let groups = index.groups.count.min(MAX_GROUPS_TO_WEIGH);
    OVERLOADED / (2.0 + f64::from(index.shards) / f64::from(groups) / 2.0)
}

fn peak([writes, searches]: Load) -> f64 {
    writes.max(searches)
}
