//! How many documents the indexes have, for `_cat/indices`.
//!
//! One small request asks for a search of every index, and is never refused for an overload. So a gateway counts once
//! at a time, for all who were waiting when it began.

use epochal_api::shared::count_documents;
use epochal_gateway::{Gateway, ReadOptions, Reader, Survey};
use epochal_model::IndexId;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// The table is wanted most when part of the cluster does not answer.
const TIMEOUT: Duration = Duration::from_secs(1);

/// At one epoch. An index that nobody answered for has `None`.
pub type Counts = BTreeMap<IndexId, Option<u64>>;

/// The indexes' counts of documents, which the operators' endpoints share.
#[derive(Default)]
pub struct Census {
    /// What the next count is to cover.
    wanted: Mutex<BTreeSet<IndexId>>,
    survey: Survey<Counts>,
}

impl Census {
    /// Of these indexes, and perhaps of others.
    pub async fn count(&self, gateway: &Gateway, indexes: &[IndexId]) -> Arc<Counts> {
        self.wanted.lock().extend(indexes);
        let gather = async {
            let mut wanted = std::mem::take(&mut *self.wanted.lock());
            // A count that was to cover them may have been dropped with its client.
            wanted.extend(indexes);
            count_all(gateway, &wanted).await
        };
        self.survey.answer(|counts| indexes.iter().all(|id| counts.contains_key(id)), Box::pin(gather)).await
    }
}

async fn count_all(gateway: &Gateway, wanted: &BTreeSet<IndexId>) -> Counts {
    let count_each = |reader: Reader| async move {
        let reader = &reader;
        let indexes = reader.indexes().into_iter().filter(|index| wanted.contains(&index.id));
        let counts = indexes.map(|index| async move {
            (index.id, timeout(TIMEOUT, count_documents(reader, index)).await.ok().and_then(Result::ok))
        });
        Ok(join_all(counts.collect::<Vec<_>>()).await)
    };
    let options = ReadOptions { min_epoch: None, pin: None, timeout: 2 * TIMEOUT };
    let counted = gateway.for_job().read(options, count_each).await.map(|read| read.value).unwrap_or_default();
    wanted.iter().map(|&id| (id, None)).chain(counted).collect()
}
