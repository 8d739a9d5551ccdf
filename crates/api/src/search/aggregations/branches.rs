//! Has the engine work out the aggregations inside buckets together with the buckets, where it can.

use super::filters::Within;
use super::tree::{Aggregation, Kind, Outcome};
use epochal_gateway::is_decided_by_rows;
use epochal_model::{self as model, Aggregated, Branch, Fork, Query, Schema, Value, number};

/// How the engine can tell which of an aggregation's buckets a match is in, before any bucket is known.
pub fn fork(schema: &Schema, within: Within, type_name: &str, kind: &Kind, inner: &[Aggregation]) -> Option<Fork> {
    let has_requests = inner.iter().any(|inner| inner.request_count() > 0);
    match kind {
        _ if has_scripts(inner) => None,
        Kind::Filters(_) if type_name == "global" => None,
        Kind::Filters(filters) => match filters.destination {
            Some(to) => Some(Fork::Move(to)),
            None => (filters.queries().all(|query| is_decided_by_rows(schema, query, within.is_some())))
                .then(|| Fork::Filters(filters.queries().cloned().collect())),
        },
        Kind::Terms(terms) if has_requests => Some(Fork::Values(terms.request()?.field()?, None)),
        Kind::Numbers(numbers) if has_requests => match numbers.request()? {
            model::Aggregation::Numbers(field, arithmetic) => Some(Fork::Numbers(field, arithmetic)),
            _ => None,
        },
        _ => None,
    }
}

/// A tree runs none.
fn has_scripts(level: &[Aggregation]) -> bool {
    level.iter().any(|aggregation| aggregation.script.is_some())
}

impl Aggregation {
    /// What to ask of the search for its level: its own [request](Self::request), and then its tree.
    pub(super) fn requests(&self) -> impl Iterator<Item = model::Aggregation> {
        self.request().into_iter().chain(self.fork.iter().map(|fork| self.tree(fork.clone())))
    }

    /// How many those are.
    pub(super) fn request_count(&self) -> usize {
        usize::from(self.request().is_some()) + usize::from(self.fork.is_some())
    }

    fn tree(&self, fork: Fork) -> model::Aggregation {
        let inner = self.inner.iter().flat_map(|inner| Vec::from_iter(inner.requests())).collect();
        model::Aggregation::Tree(Box::new(Branch { fork, inner }))
    }

    /// A tree for just the buckets that have been chosen, if that spares any searches.
    pub(super) fn tree_of_chosen(&self, outcome: &Outcome) -> Option<model::Aggregation> {
        if outcome.subtrees.is_some()
            || has_scripts(&self.inner)
            || self.inner.iter().all(|inner| inner.request_count() == 0)
        {
            return None;
        }
        match (&self.kind, &self.fork, outcome.result.as_ref()?) {
            (Kind::Terms(terms), Some(Fork::Values(field, _)), Aggregated::Terms(result))
                if terms.filled(result).len() > 1 =>
            {
                let mut chosen = Vec::from_iter(terms.filled(result).iter().map(|bucket| bucket.value.clone()));
                chosen.sort_unstable();
                Some(self.tree(Fork::Values(*field, Some(chosen))))
            }
            (Kind::Dates(dates), _, Aggregated::Counts(counts)) if counts.len() > 1 => {
                Some(self.tree(dates.fork(counts)?))
            }
            _ => None,
        }
    }

    /// Takes out the count and the inner results of a bucket that has this filter, if the engine has given them.
    pub(super) fn take_subtree(
        &self,
        outcome: &mut Outcome,
        bucket: usize,
        filter: &Query,
    ) -> Option<(u64, Vec<Aggregated>)> {
        let of_place = |place: f64| Value::Number(number::from_f64(place + 0.0));
        let key = match (&self.kind, outcome.result.as_ref()?) {
            _ if *filter == Query::None => return None,
            (Kind::Terms(terms), Aggregated::Terms(result)) => {
                Some(result.buckets[bucket].value.clone()).filter(|value| !terms.stands_for_missing(value))?
            }
            (Kind::Numbers(_), Aggregated::Counts(counts)) => of_place(counts[bucket].0),
            _ => of_place(bucket as f64),
        };
        let subtrees = outcome.subtrees.as_mut()?;
        Some(match subtrees.binary_search_by(|subtree| subtree.key.cmp(&key)) {
            Ok(place) => (subtrees[place].count, std::mem::take(&mut subtrees[place].inner)),
            Err(_) => (0, Vec::new()),
        })
    }
}
