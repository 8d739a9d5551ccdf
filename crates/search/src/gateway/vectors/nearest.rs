//! Finds the nearest vectors.
//!
//! The choice is approximate, but follows from the query and the epoch alone:
//!
//! 1. If the filter, or the lack of one, leaves at most [`MAX_EXHAUSTIVE`] vectors, all are compared exactly.
//! 2. Otherwise the [candidates](super::candidates) are those that it leaves in the closest cells. They are put in the order of the
//!    bounds that their codes give, and then of their `_seq_no`s.
//! 3. The first [`Nearest::min_compared`] are compared exactly.
//! 4. So are the next ones whose bounds are above the k-th best so far, up to three times as many again. This is repeated until
//!    there are none, or [`MAX_COMPARED`] have been.
//! 5. If that limit has cut it short, so are the best of each of the query's [homes](epochal_vectors::Rings::with_homes). The bounds
//!    of a cell whose centre is far, or of the first, are loose, and would otherwise crowd out nearer vectors with tight ones.
//!    They go on at least down to the bound that the query itself would have there, however many that takes. They do so
//!    too if step 4 has ended above that bound.
//!
//! So vectors that their codes tell apart badly take more work, and are found all the same. No estimate of a list's length and no
//! [limit](crate::Limits) has a say, since gateways could differ in those.
//!
//! In nested objects, each vector is a candidate, and its whole document is compared, by the nearest of them. So is each document
//! that has yet to get codes for all of its vectors.
//!
//! A radial search is one for [`FIRST_RADIAL_K`] neighbours, and then for ten times as many, until one of them is outside the radius.

use super::super::{Groups, KnownMatch, Searcher};
use super::candidates::{Candidates, Home, Wanted, bound_of, cell_of, seq_no_of};
use super::has_vectors;
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, Cell, Error, ErrorKind, Found, Hit, Nearest, Query, Search, Seq, Target};
use epochal_vectors::{Codebook, Point};
use foldhash::HashSet;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

/// To compare so many takes about as long as a search without a filter does. With the tiny cells of a simulation, they are fewer.
const MAX_EXHAUSTIVE: usize = 1024;
const MAX_COMPARED: usize = 4096;
const COMPARED_AT_HOME: usize = 256;
const GROWTH: usize = 4;
const FIRST_RADIAL_K: usize = 100;
const RADIAL_GROWTH: usize = 10;
/// A search for more neighbours than this reads more cells.
const USUAL_K: f64 = 10.0;
/// A neighbour is copied into the steps that are under way.
const MEMORY_FOR_A_NEIGHBOUR: usize = 256;
const MEMORY_FOR_A_SEEN: usize = 2 * size_of::<Seq>();

/// A vector that has been compared.
struct Neighbour {
    score: f32,
    candidate: Hit,
}

/// The vectors that have been compared so far.
struct Neighbours<'a> {
    target: &'a Arc<Target>,
    k: usize,
    /// How many candidates have been taken, and their versions.
    compared: usize,
    seen: HashSet<Seq>,
    /// The best k. The best is first.
    best: Vec<Neighbour>,
}

impl Neighbours<'_> {
    async fn compare(&mut self, groups: &impl Groups, hits: &[Hit]) -> Result<(), Error> {
        let unseen = Vec::from_iter(hits.iter().filter(|hit| self.seen.insert(hit.seq)).cloned());
        for (closeness, candidate) in groups.closeness(&unseen, self.target).await?.into_iter().zip(unseen) {
            let lost = || ErrorKind::Unavailable.because("a posting has no vector");
            self.best.push(Neighbour { score: self.target.space.score(closeness.ok_or_else(lost)?), candidate });
        }
        self.compared += hits.len();
        self.best.sort_unstable_by_key(|it| Reverse((it.score.to_bits(), seq_no_of(&it.candidate))));
        self.best.truncate(self.k);
        Ok(())
    }

    /// Whether all k score as a vector that equals it would.
    fn are_as_near_as_the_query(&self) -> bool {
        let Target { space, vector, .. } = &**self.target;
        self.best.get(self.k - 1).is_some_and(|last| last.score >= space.score(space.closeness(vector, vector)))
    }

    /// Whether the bound that a hit is sorted by leaves it a chance.
    fn may_admit(&self, hit: &Hit) -> bool {
        self.best.get(self.k - 1).is_none_or(|last| self.target.space.score(bound_of(hit)) > last.score)
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// A query for just the neighbours, with their scores. The filter needs no vectors.
    pub(super) async fn find_nearest(&self, nearest: &Nearest) -> Result<Query, Error> {
        let (neighbours, codebook) = self.neighbours(nearest).await?;
        let mut scores = Vec::from_iter(neighbours.iter().map(|it| (it.candidate.seq, it.score)));
        scores.sort_unstable_by_key(|&(seq, _)| seq);
        // Their cells give them lists to be driven by.
        let numbers = BTreeSet::from_iter(neighbours.iter().map(|it| cell_of(&it.candidate)));
        let cells = numbers.into_iter().filter_map(|number| codebook.cell_numbered(number));
        let is_nested = self.index.schema.is_nested(nearest.target.field);
        let of_objects = |cell| (is_nested && cell == Cell::FIRST).then_some(Cell::FIRST_OF_OBJECTS);
        let cells = cells.flat_map(|cell| [cell].into_iter().chain(of_objects(cell)));
        let cells = Query::Terms(nearest.target.field, cells.map(Cell::name).collect());
        Ok(Query::Bool(Bool { must: vec![Query::Versions(scores)], filter: vec![cells], ..Bool::default() }))
    }

    /// The answer to a search for just the neighbours, if nothing but their scores and seqs order them. That spares it a round trip.
    pub(super) async fn answer_by_neighbours(&self, search: &Search) -> Result<Option<Found>, Error> {
        let Query::Nearest(nearest) = &search.query else { return Ok(None) };
        if !KnownMatch::suffices_for(search) || has_vectors(&nearest.filter) {
            return Ok(None);
        }
        let known = |Neighbour { score, candidate }: Neighbour| KnownMatch {
            seq: candidate.seq,
            slot: candidate.slot,
            seq_no: seq_no_of(&candidate),
            score,
        };
        let matches = Vec::from_iter(self.neighbours(nearest).await?.0.into_iter().map(known));
        Ok(Some(KnownMatch::answer(search, &matches)))
    }

    /// The best is first, and of equals the one that was written last.
    async fn neighbours(&self, nearest: &Nearest) -> Result<(Vec<Neighbour>, Arc<Codebook>), Error> {
        let codebook = self.groups.codebook(nearest.target.field).await?;
        let mut k = if nearest.min_score.is_some() { FIRST_RADIAL_K.min(nearest.k) } else { nearest.k };
        loop {
            let mut best =
                self.best(nearest, &codebook, k, nearest.min_compared.max((2 * k).min(Nearest::MAX_K))).await?;
            best.retain(|it| nearest.min_score.is_none_or(|min| it.score >= min));
            if best.len() < k || k == nearest.k {
                self.groups.account().charge(MEMORY_FOR_A_NEIGHBOUR * best.len())?;
                return Ok((best, codebook));
            }
            k = nearest.k.min(k * RADIAL_GROWTH);
        }
    }

    async fn compare_at_home(
        &self,
        candidates: &Candidates<'_>,
        home: &Home,
        neighbours: &mut Neighbours<'_>,
    ) -> Result<(), Error> {
        let (mut last, mut size) = (None, COMPARED_AT_HOME);
        loop {
            let mut page = candidates.at_home(self, home, (last.as_ref(), size)).await?;
            page.retain(|it| neighbours.may_admit(it) || bound_of(it) >= home.own_bound);
            self.groups.account().charge(MEMORY_FOR_A_SEEN * page.len())?;
            neighbours.compare(self.groups, &page).await?;
            // Otherwise a search for a vector that very many documents have would compare them all.
            let has_enough = neighbours.are_as_near_as_the_query();
            last = page.get(size - 1).filter(|it| bound_of(it) >= home.own_bound && !has_enough).cloned();
            if last.is_none() {
                return Ok(());
            }
            size = MAX_COMPARED.min(GROWTH * size);
        }
    }

    async fn best(
        &self,
        nearest: &Nearest,
        codebook: &Codebook,
        k: usize,
        min_compared: usize,
    ) -> Result<Vec<Neighbour>, Error> {
        let Nearest { target, filter, .. } = nearest;
        let has_rules_of_11 = self.groups.version_of_filings() >= ClusterVersion::V11;
        let may_compare_all = has_rules_of_11 || *filter != Query::All || self.index.schema.is_nested(target.field);
        let few = if codebook.open().is_empty() { MAX_EXHAUSTIVE } else { 4 * codebook.cell_size() as usize };
        let most = MAX_COMPARED.max(min_compared);
        let wanted = Wanted {
            target,
            point: &Point::new(&target.vector),
            filter,
            breadth: f64::from(nearest.breadth) * (k as f64 / USUAL_K).max(1.0).sqrt().sqrt(),
            min_matches: 2 * min_compared + 1,
            max_exhaustive: min_compared.max(if may_compare_all { few.min(MAX_EXHAUSTIVE) } else { 0 }),
            min_compared,
            // A second page takes a second scan, so the first has as many as nearly every search compares.
            page: most.min(2 * min_compared),
        };
        let mut candidates = Candidates::find(self, codebook, wanted).await?;
        let mut neighbours = Neighbours { target, k, compared: 0, seen: HashSet::default(), best: Vec::new() };
        let first = if candidates.are_few { candidates.hits.len() } else { candidates.hits.len().min(min_compared) };
        neighbours.compare(self.groups, &candidates.hits[..first]).await?;
        while neighbours.compared < most
            && candidates.hits.get(neighbours.compared).is_some_and(|next| neighbours.may_admit(next))
        {
            let end = most.min(GROWTH * neighbours.compared);
            if end >= candidates.hits.len() && candidates.hits.last().is_some_and(|last| neighbours.may_admit(last)) {
                candidates.extend_to(self, end + 1).await?;
            }
            let batch = &candidates.hits[neighbours.compared..end.min(candidates.hits.len())];
            neighbours.compare(self.groups, &batch[..batch.partition_point(|it| neighbours.may_admit(it))]).await?;
        }
        let (next, is_cut_short) =
            (candidates.hits.get(neighbours.compared).map(bound_of), neighbours.compared >= most);
        for home in if next.is_some() { candidates.homes(codebook) } else { Vec::new() } {
            // A code may be too coarse even for its bound to hold.
            if is_cut_short || next >= Some(home.own_bound) && !neighbours.are_as_near_as_the_query() {
                self.compare_at_home(&candidates, &home, &mut neighbours).await?;
            }
        }
        let mut last = None;
        while candidates.has_uncoded {
            let mut page = candidates.uncoded_after(self, last.as_ref()).await?;
            // None of them is a candidate, or comes twice.
            neighbours.seen.clear();
            neighbours.compare(self.groups, &page).await?;
            last = page.pop();
            candidates.has_uncoded = last.is_some();
        }
        // The candidates may all be the nested vectors of a few documents.
        if neighbours.best.len() < k && !candidates.are_few {
            drop(candidates);
            return Box::pin(self.best(nearest, codebook, k, GROWTH * most)).await;
        }
        Ok(neighbours.best)
    }
}
