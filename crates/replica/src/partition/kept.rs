//! Keeps the results of requests that had an idempotency key, so that a retry is given the same answer.
//!
//! They are rows of a hidden index, [`RESULTS`](epochal_coordinator::RESULTS), and so are logged, copied and expired
//! like any others. A row's blob begins with its term, so that it can be transferred to a new partition too.

use epochal_compat::Since;
use epochal_coordinator::LONGEST_KEY_TTL;
use epochal_model::{Epoch, EpochHead, Seq};
use epochal_routes::messages::{Fruitless, ItemResult, Keep, Kept};
use epochal_routes::{decode, encode};
use epochal_store::{ChangeWriter, Snapshot};
use std::io;

/// The rows that one epoch adds.
pub(super) struct KeptResults {
    pub next_seq: Seq,
    pub rows: ChangeWriter,
}

impl KeptResults {
    pub const TERM_BYTES: usize = size_of::<Epoch>() + size_of::<u128>();

    /// A second term, of the rows whose results call for another try.
    const FRUITLESS: &[u8] = b"fruitless";

    /// The epoch tells apart the uses of a key that has expired in between.
    fn term(key: u128, epoch: Epoch) -> Vec<u8> {
        [&epoch.0.to_be_bytes()[..], &key.to_be_bytes()].concat()
    }

    pub fn add(&mut self, Keep { key, id_seed, attempt }: Keep, head: &EpochHead, results: &[ItemResult]) {
        let term = Self::term(key, head.epoch);
        self.rows.row(self.next_seq);
        self.rows.term(&term, 1);
        let fruitless = attempt.0.and_then(|attempt| attempt.fruitless(results));
        if fruitless.is_some() {
            self.rows.term(Self::FRUITLESS, 1);
        }
        self.rows.blob(&term);
        self.rows.blob(&encode(&Kept { id_seed, results, fruitless: Since(fruitless) }));
        // Well after the coordinator forgets the key, so that a retry that it recognises always finds its results.
        self.rows.expires(head.time + 2 * LONGEST_KEY_TTL);
        self.next_seq += 1;
    }

    /// What a partition has of a request. It may have been sent the rows of several older partitions.
    pub fn find(snapshot: &Snapshot, key: u128, epoch: Epoch) -> io::Result<Option<Kept>> {
        let mut all: Option<Kept> = None;
        for row in snapshot.find_every(&Self::term(key, epoch)) {
            let mut blob = Vec::new();
            row.blob(&mut blob);
            let Kept { id_seed, results, .. } = Self::read(&blob)?;
            all.get_or_insert(Kept { id_seed, ..Kept::default() }).results.extend(results);
        }
        Ok(all)
    }

    /// What a partition has of the fruitless tries after an epoch.
    pub fn fruitless(snapshot: &Snapshot, after: Option<Epoch>) -> io::Result<Vec<(Epoch, Fruitless)>> {
        let mut found = Vec::new();
        // The newest come first.
        for row in snapshot.find_every(Self::FRUITLESS) {
            let mut blob = Vec::new();
            row.blob(&mut blob);
            let epoch = Epoch(blob.first_chunk().map_or(0, |&bytes| u64::from_be_bytes(bytes)));
            if Some(epoch) <= after {
                break;
            }
            found.extend(Self::read(&blob)?.fruitless.0.map(|it| (epoch, it)));
        }
        Ok(found)
    }

    /// The term that a row with this blob has beside the one that the blob begins with.
    pub fn second_term(blob: &[u8]) -> io::Result<Option<&'static [u8]>> {
        Ok(Self::read(blob)?.fruitless.0.map(|_| Self::FRUITLESS))
    }

    fn read(blob: &[u8]) -> io::Result<Kept> {
        decode(&blob[Self::TERM_BYTES..])
    }
}
