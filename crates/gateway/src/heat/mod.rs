//! Splits hot terms, and joins them again when they cool.
//!
//! One gateway does this at a time, as a rule. If two do, or none, then load is uneven for a while and no harm is
//! done: each change is one proposal, and is right whatever others have been made. A successor needs no hand-over,
//! since the catalog says what is unfinished.
//!
//! - [`election`] chooses that gateway.
//! - [`watch`] samples the traffic, and proposes the placements that `epochal-heat` advises.
//! - [`sweep`] empties the placements that those have superseded.
//! - [`work`] is every gateway's record of what its searches read.

mod election;
mod sweep;
mod watch;
mod work;

pub(crate) use work::{ReadWork, Work};

use crate::{Gateway, codebooks, deadline};
use epochal_coordinator::Intent;
use epochal_model::{Error, Field, IndexId, Term, WordHash};
use futures::future::join4;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(5);
const ELECT_EVERY: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// How many versions a second are being written to each index that is watched.
type WriteRates = Mutex<BTreeMap<IndexId, f64>>;

impl Gateway {
    /// Shares a term out over these shards, from the next epoch on. Its earlier postings follow by and by.
    pub async fn place_term(&self, index: IndexId, term: Term, pieces: Vec<u32>) -> Result<(), Error> {
        self.0.decide(Intent::PlaceTerm(index, term, pieces), deadline(TIMEOUT)).await.map(drop)
    }

    /// Gives a term a [mark](epochal_model::Mark), from the next epoch on. Its earlier versions follow by and by.
    pub async fn mark_filter(&self, index: IndexId, term: Term) -> Result<(), Error> {
        self.0.decide(Intent::MarkFilter(index, term), deadline(TIMEOUT)).await.map(drop)
    }

    /// Has just these words set more bits of a signature, from the next epoch on.
    pub async fn set_common_words(&self, index: IndexId, words: BTreeSet<WordHash>) -> Result<(), Error> {
        self.0.decide(Intent::SetCommonWords(index, words), deadline(TIMEOUT)).await.map(drop)
    }

    /// Marks some terms of a new index, before any document would have to be reissued for that. It only saves searches
    /// time, so a failure is no more than logged.
    pub async fn mark_terms(&self, index: &str, fields: &[Field], terms: Vec<Term>, max_wait: Duration) {
        if terms.is_empty() {
            return;
        }
        let mark_all = async {
            let view = self.0.watermarks.fresh().await?;
            let index = view.catalog.index_at(index, view.epoch)?;
            // The name may have passed to an index whose fields have other numbers.
            for term in terms.into_iter().filter(|_| index.schema.fields.starts_with(fields)) {
                self.mark_filter(index.id, term).await?;
            }
            Ok(())
        };
        if let Err(error) = timeout(max_wait, mark_all).await.unwrap_or_else(|_| Err(crate::no_majority())) {
            tracing::warn!("the common filters of [{index}] are left where they are: {error}");
        }
    }

    pub(crate) async fn tend_hot_terms(self) {
        self.0.coordinator.laid_out(0).await;
        let election = election::Election::default();
        let until = async |in_charge| {
            while election.is_won(&self.0).await != in_charge {
                sleep(ELECT_EVERY).await;
            }
        };
        loop {
            until(true).await;
            let rates = WriteRates::default();
            tokio::select! {
                biased;
                () = until(false) => {}
                _ = join4(watch::run(&self, &rates), sweep::run(&self, &rates), self.tend_sets(), codebooks::tend(&self)) => {}
            }
        }
    }
}
