//! Keeps the results of requests that had an idempotency key, so that a retry is given the same answer.
//!
//! They are rows of a hidden index, [`RESULTS`](epochal_coordinator::RESULTS), and so are logged, copied and expired
//! like any others.

use crate::encode;
use crate::messages::{ItemResult, Keep, Kept};
use epochal_coordinator::KEY_LIFE;
use epochal_model::{Epoch, EpochHead, Seq};
use epochal_store::ChangeWriter;

/// The rows that one epoch adds.
pub(super) struct KeptResults {
    pub next_seq: Seq,
    pub rows: ChangeWriter,
}

impl KeptResults {
    /// The epoch tells apart the uses of a key that has expired in between.
    pub fn term(key: u128, epoch: Epoch) -> Vec<u8> {
        [&epoch.0.to_be_bytes()[..], &key.to_be_bytes()].concat()
    }

    pub fn add(&mut self, Keep { key, id_seed }: Keep, head: &EpochHead, results: &[ItemResult]) {
        self.rows.row(self.next_seq);
        self.rows.term(&Self::term(key, head.epoch), 1);
        self.rows.blob(&encode(&Kept { id_seed, results }));
        // Well after the coordinator forgets the key, so that a retry that it recognises always finds its results.
        self.rows.expires(head.time + 2 * KEY_LIFE);
        self.next_seq += 1;
    }
}
