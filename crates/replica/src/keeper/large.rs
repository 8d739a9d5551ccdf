//! Lets only one of a node's groups have a large record in hand at a time.
//!
//! Every group's record of an epoch may hold the same wide row, and is copied several times on its way to the log. So
//! whoever is asked for such a record gives an empty answer, unless the asker says that it has its turn.

use crate::context::Context;
use bytes::Bytes;
use epochal_model::ReplicaSet;
use std::{sync::Arc, time::Duration};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// Records are large if one for each group would take more than one part in so many of a node's memory.
const PARTS_OF_MEMORY: usize = 16;
/// A group that cannot get its record, or cannot apply it, must not keep the others from theirs.
const MAX_TURN: Duration = Duration::from_secs(5);

pub(crate) struct Turns(Arc<Semaphore>);

impl Default for Turns {
    fn default() -> Turns {
        Turns(Arc::new(Semaphore::new(1)))
    }
}

/// It ends when it is dropped.
pub(crate) struct LargeRecordPermit {
    _ends: oneshot::Sender<()>,
}

impl LargeRecordPermit {
    /// Makes the turn last until the first of the records has been logged and applied, and so is dropped.
    pub fn last_for(self, mut records: Vec<Bytes>) -> Vec<Bytes> {
        struct InHand(Bytes, #[allow(dead_code, reason = "it is only held")] LargeRecordPermit);
        impl AsRef<[u8]> for InHand {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        if let Some(first) = records.first_mut() {
            *first = Bytes::from_owner(InHand(std::mem::take(first), self));
        }
        records
    }
}

impl Context {
    /// The largest of a set's records that needs no turn.
    pub fn max_usual_record(&self, set: ReplicaSet) -> usize {
        let roster = self.coordinator.roster();
        match roster.layout.as_ref().and_then(|layout| layout.grouping_of(set)) {
            Some(grouping) => self.host.memory() / PARTS_OF_MEMORY / usize::from(grouping.groups.count),
            None => usize::MAX,
        }
    }

    pub async fn turn_for_large_record(&self) -> LargeRecordPermit {
        let permit = self.large_records.0.clone().acquire_owned().await.expect("it is never closed");
        let (ends, ended) = oneshot::channel();
        let hold = async move {
            let _ = timeout(MAX_TURN, ended).await;
            drop(permit);
        };
        self.host.spawn(hold).detach();
        LargeRecordPermit { _ends: ends }
    }
}
