//! Works out a function of vectors for every document that it may be asked for.
//!
//! Partitions compare vectors with a target by themselves. For a script the gateway fetches them, with any other values that it
//! turns out to read.

use super::super::{Groups, Searcher, scripts};
use crate::functions::usable;
use crate::score::times;
use epochal_model::{
    Error, ErrorKind, Function, Hit, Query, Search, SearchScript, Seq, SortBy, SortKey, Total, Value, number,
};
use std::sync::Arc;

/// The most documents whose vectors one function may read, which takes some seconds.
const MAX_READ: usize = 1_000_000;
/// The most values that may be listed, since they go with every later step.
const MAX_LISTED: usize = 100_000;
const MEMORY_FOR_A_VALUE: usize = 128;
const MATCHES_IN_A_PAGE: usize = 8 << 10;
/// A score that is this near to another may tie with it, once it is rounded.
const ROUNDING: f64 = 1.0 - 1e-6;

/// Which of a function's values a search needs, if that alone gives its scores.
#[derive(Clone, Copy)]
pub(super) struct Needed {
    /// So many of the highest, with all that tie with the last.
    pub depth: usize,
    /// The same under a `min_score`, where the matches that are counted need theirs too. `None` if all do.
    pub counted: Option<usize>,
    /// None that gives a lower score than this.
    pub least: f64,
    /// The score that the page comes after. The search then matches no others than those that it needs.
    pub after: Option<f64>,
    /// What the values are multiplied by.
    pub boost: f32,
}

impl Needed {
    /// A floor and a ceiling of the score that a value gives. Those that are very small or very large are rounded coarsely.
    fn scores_of(&self, value: f64) -> (f64, f64) {
        let (boost, tiny) = (f64::from(self.boost), f64::from(f32::from_bits(1)));
        let score = |value: f64| times(times(value.max(0.0), 1.0), boost);
        (score(value - tiny) * ROUNDING - tiny, score(value + tiny) / ROUNDING + tiny)
    }

    fn keep_in(&self, values: &mut Vec<(Seq, f64)>) {
        values.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        let after = self.after.unwrap_or(f64::INFINITY);
        let start = values.partition_point(|it| self.scores_of(it.1).0 > after);
        // Those that may tie with the page before may have been on it.
        let later = values.partition_point(|it| self.scores_of(it.1).1 >= after);
        let last = values.get(later.saturating_add(self.depth.max(1) - 1));
        let least = last.map_or(0.0, |it| self.scores_of(it.1).0).max(self.least);
        values.truncate(values.partition_point(|it| self.scores_of(it.1).1 >= least));
        // The very best is the search's `max_score`.
        values.drain(start.min(1).min(values.len())..start.min(values.len()));
    }
}

impl<G: Groups> Searcher<'_, G> {
    /// A function's values for the matches of a query, or for those that are needed, by ascending seq. Those that are 0 are left out,
    /// unless a page comes after another.
    pub(super) async fn list_values(
        &self,
        function: &Function,
        among: Query,
        needed: Option<Needed>,
    ) -> Result<Vec<(Seq, f64)>, Error> {
        let reads_score = matches!(function, Function::Script(it) if it.script.reads_score);
        let keys = [SortBy::Seq].into_iter().chain(reads_score.then_some(SortBy::Score));
        let max_read = if needed.is_some() { MAX_READ } else { MAX_LISTED };
        let (is_limited, lists_zeros) = (self.failing.is_none(), needed.is_some_and(|it| it.after.is_some()));
        let mut page = Search {
            // What the other scripts of a key's filter fail for is hidden later, when it has no vectors left.
            query: if is_limited { among } else { scripts::harmless(&among, self.groups.cluster_version()) },
            sort: keys.map(|by| SortKey::new(by, true)).collect(),
            after: None,
            from: 0,
            size: MATCHES_IN_A_PAGE,
            count_up_to: if is_limited { max_read as u64 } else { 0 },
            aggregations: Vec::new(),
        };
        let (mut values, account) = (Vec::<(Seq, f64)>::new(), self.groups.account().part());
        loop {
            let found = self.search(&page).await?;
            if is_limited && page.after.is_none() && matches!(found.total, Total::MoreThan(_)) {
                return Err(too_many());
            }
            account.resize(MEMORY_FOR_A_VALUE * (values.len() + found.hits.len()))?;
            let own = match function {
                Function::Similarity(target) => {
                    let score = |closeness: Option<f64>| closeness.map_or(0.0, |it| target.space.score(it).into());
                    self.groups.closeness(&found.hits, target).await?.into_iter().map(score).collect()
                }
                Function::Script(script) => self.run_script(&script.script, &found.hits).await?,
                _ => unreachable!("no other function reads vectors"),
            };
            values.extend(found.hits.iter().map(|hit| hit.seq).zip(own).filter(|it| it.1 > 0.0 || lists_zeros));
            let last = found.hits.get(page.size - 1);
            needed.inspect(|needed| needed.keep_in(&mut values));
            if is_limited && values.len() > MAX_LISTED {
                return Err(too_many());
            }
            let Some(last) = last else { break };
            (page.after, page.count_up_to) = (Some(last.sort.to_vec()), 0);
        }
        self.groups.account().charge(MEMORY_FOR_A_VALUE * values.len())?;
        values.sort_unstable_by_key(|&(seq, _)| seq);
        Ok(values)
    }

    async fn run_script(&self, script: &Arc<SearchScript>, hits: &[Hit]) -> Result<Vec<f64>, Error> {
        let score = |hit: &Hit| match hit.sort.get(1) {
            Some(&Some(Value::Number(score))) => number::to_f64(score),
            _ => 0.0,
        };
        let scores = Vec::from_iter(hits.iter().map(score));
        let values = self.groups.run_script(script, (hits, &scores), self.failing.is_some()).await?;
        for (hit, _) in hits.iter().zip(&values).filter(|(_, value)| value.is_none()) {
            if self.failing.as_ref().is_some_and(|failing| failing.lock().insert(hit.seq)) {
                self.groups.account().charge(MEMORY_FOR_A_VALUE)?;
            }
        }
        Ok(values.into_iter().map(|value| value.map_or(0.0, usable)).collect())
    }
}

pub(super) fn too_many() -> Error {
    ErrorKind::IllegalArgument.because(format!(
        "a score of vectors is worked out for at most {MAX_READ} documents if it alone orders the hits, and otherwise for \
         {MAX_LISTED}; add a filter, or use a [knn] query"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(values: &[f64], depth: usize, after: Option<f64>, boost: f32) -> Vec<f64> {
        let mut values = Vec::from_iter((0..).zip(values.iter().copied()));
        Needed { depth, counted: None, least: 0.0, after, boost }.keep_in(&mut values);
        values.into_iter().map(|(_, value)| value).collect()
    }

    #[test]
    fn all_that_may_tie_with_the_last_hit_are_kept() {
        assert_eq!(kept(&[1.0, 3.0, 2.0, 2.0, 0.5], 2, None, 1.0), [3.0, 2.0, 2.0]);
        assert_eq!(kept(&[1e31, 1e35, 1e33, 1e29], 1, None, 1.0), [1e35, 1e33, 1e31]);
        assert_eq!(kept(&[1e21, 1e25, 1e19], 1, None, 1e10), [1e25, 1e21]);
        assert_eq!(kept(&[1.0e-15, 1.1e-15, 1e-3], 2, None, 1e-30).len(), 3);
    }

    #[test]
    fn a_later_page_keeps_the_best_its_ties_and_its_own() {
        assert_eq!(kept(&[9.0, 8.0, 7.0, 5.0, 5.0, 4.0, 0.0, 3.0], 2, Some(10.0), 2.0), [9.0, 5.0, 5.0, 4.0, 3.0]);
        assert_eq!(kept(&[9.0, 8.0, 0.0], 2, Some(1.0), 1.0), [9.0, 0.0]);
    }
}
