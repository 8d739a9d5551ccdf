//! Finds the nearest vectors.
//!
//! The choice is approximate, but follows from the query and the epoch alone:
//!
//! 1. If a filter leaves at most [`MAX_EXHAUSTIVE`] vectors, all are compared exactly.
//! 2. Otherwise those that it leaves are put in the order of the bounds that their codes give, and then of their `_seq_no`s.
//! 3. The first [`Nearest::min_compared`] are compared exactly.
//! 4. So are the next ones whose bounds are above the k-th best so far, up to three times as many again. This is repeated until
//!    there are none, or [`MAX_COMPARED`] have been.
//!
//! So vectors that their codes tell apart badly take more work, and are found all the same. No estimate of a list's length and no
//! [limit](crate::Limits) has a say, since gateways could differ in those.

use super::super::{Groups, Searcher};
use super::all_of;
use epochal_model::{
    Bool, Cell, Error, ErrorKind, Hit, Nearest, Nearness, Query, Search, Seq, SortBy, SortKey, Value, number,
};
use epochal_vectors::Estimator;
use std::cmp::Reverse;
use std::sync::Arc;

/// To compare so many takes about as long as a scan of fifty thousand codes.
const MAX_EXHAUSTIVE: usize = 1024;
const MAX_COMPARED: usize = 4096;
const GROWTH: usize = 4;
/// A candidate is held as a hit and with its score, and a neighbour is copied into the steps that are under way.
const MEMORY_FOR_A_CANDIDATE: usize = 256;
const MEMORY_FOR_A_NEIGHBOUR: usize = 256;

/// The vectors that have been compared so far.
struct Neighbours<'a> {
    nearest: &'a Nearest,
    compared: usize,
    /// The best k, each as the bits of its score, its `_seq_no` and its seq. The best is first.
    best: Vec<(u32, i64, Seq)>,
}

impl Neighbours<'_> {
    /// The hits' last sort values are their `_seq_no`s.
    async fn compare(&mut self, groups: &impl Groups, hits: &[Hit]) -> Result<(), Error> {
        let Nearest { target, k, .. } = self.nearest;
        for (hit, closeness) in hits.iter().zip(groups.closeness(hits, target).await?) {
            let lost = || ErrorKind::Unavailable.because("a posting has no vector");
            let score = target.space.score(closeness.ok_or_else(lost)?);
            self.best.push((score.to_bits(), sort_value(hit, hit.sort.len() - 1), hit.seq));
        }
        self.compared += hits.len();
        self.best.sort_unstable_by_key(|&it| Reverse(it));
        self.best.truncate(*k);
        Ok(())
    }

    /// Whether the bound that a hit is sorted by leaves it a chance.
    fn may_admit(&self, hit: &Hit) -> bool {
        let bound = self.nearest.target.space.score(number::to_f64(sort_value(hit, 0)));
        self.best.get(self.nearest.k - 1).is_none_or(|&(score, ..)| bound > f32::from_bits(score))
    }
}

fn sort_value(hit: &Hit, place: usize) -> i64 {
    if let Some(Some(Value::Number(number))) = hit.sort.get(place) { *number } else { 0 }
}

impl<G: Groups> Searcher<'_, G> {
    /// A query for just the neighbours, with their scores. The filter needs no vectors.
    pub(super) async fn find_nearest(&self, nearest: &Nearest) -> Result<Query, Error> {
        let Nearest { target, min_compared, filter, .. } = nearest;
        let cell = Query::Term(target.field, Cell::FIRST.name());
        let search = |query: Query, sort: Vec<SortKey>, size: usize| Search {
            query: all_of(vec![query, filter.clone()]),
            sort,
            after: None,
            from: 0,
            size,
            count_up_to: 0,
            aggregations: Vec::new(),
        };
        let account = self.groups.account().part();
        let mut neighbours = Neighbours { nearest, compared: 0, best: Vec::new() };
        let last_written = SortKey::new(SortBy::SeqNo, true);

        let mut few = None;
        if *filter != Query::All {
            let most = MAX_EXHAUSTIVE.max(*min_compared);
            account.charge(MEMORY_FOR_A_CANDIDATE * most)?;
            let matches = self.search(&search(cell.clone(), vec![last_written.clone()], most + 1)).await?.hits;
            few = Some(matches).filter(|matches| matches.len() <= most);
        }
        if let Some(matches) = few {
            neighbours.compare(self.groups, &matches).await?;
        } else {
            let most = MAX_COMPARED.max(*min_compared);
            let nearness = Nearness { field: target.field, estimator: Estimator::new(target.space, &target.vector) };
            let sort = vec![SortKey::new(SortBy::Nearness(Arc::new(nearness)), true), last_written];
            // A second page takes a second scan, so the first has enough for two batches.
            let mut page = search(cell.clone(), sort, most.min(GROWTH * min_compared + 1));
            account.resize(MEMORY_FOR_A_CANDIDATE * page.size)?;
            let mut candidates = self.search(&page).await?.hits;
            let mut has_all = candidates.len() < page.size;
            neighbours.compare(self.groups, &candidates[..candidates.len().min(*min_compared)]).await?;
            while candidates.get(neighbours.compared).is_some_and(|next| neighbours.may_admit(next)) {
                let end = most.min(GROWTH * neighbours.compared);
                if let Some(last) = candidates.last().filter(|last| neighbours.may_admit(last))
                    && end > candidates.len()
                    && !std::mem::replace(&mut has_all, true)
                {
                    (page.after, page.size) = (Some(last.sort.to_vec()), most - candidates.len());
                    account.charge(MEMORY_FOR_A_CANDIDATE * page.size)?;
                    candidates.extend(self.search(&page).await?.hits);
                }
                let batch = &candidates[neighbours.compared..end.min(candidates.len())];
                neighbours.compare(self.groups, &batch[..batch.partition_point(|it| neighbours.may_admit(it))]).await?;
            }
        }

        self.groups.account().charge(MEMORY_FOR_A_NEIGHBOUR * neighbours.best.len())?;
        let mut scores =
            Vec::from_iter(neighbours.best.into_iter().map(|(score, _, seq)| (seq, f32::from_bits(score))));
        scores.sort_unstable_by_key(|&(seq, _)| seq);
        // Their cell gives them a list to be driven by.
        Ok(Query::Bool(Bool { must: vec![Query::Versions(scores)], filter: vec![cell], ..Bool::default() }))
    }
}
