//! Charges a read for what its searches are sent and what they find.

use epochal_model::{Account, Aggregated, Error, Found, Hit, Value};
use serde::Serialize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Several replies are in hand at once, and each is unpacked.
const MEMORY_FOR_EACH_BYTE_OF_A_REPLY: usize = 16;

/// The working memory of one search. It folds each reply into its result and lets go of it, so it is charged by the
/// largest, and not by their sum.
pub(super) struct Replies {
    account: Account,
    largest: AtomicUsize,
}

impl Replies {
    pub fn new(account: &Account) -> Replies {
        Replies { account: account.part(), largest: AtomicUsize::new(0) }
    }

    pub fn admit<T: Serialize>(&self, reply: T) -> Result<T, Error> {
        self.make_room(postcard::experimental::serialized_size(&reply).expect("it came over the wire")).map(|()| reply)
    }

    /// For unpacking something of so many bytes.
    pub fn make_room(&self, bytes: usize) -> Result<(), Error> {
        let growth = bytes.saturating_sub(self.largest.fetch_max(bytes, Relaxed));
        if growth > 0 {
            self.account.charge(growth * MEMORY_FOR_EACH_BYTE_OF_A_REPLY)?;
        }
        Ok(())
    }
}

/// About how much memory a search's result takes.
pub(super) fn bytes_of(found: &Found) -> usize {
    let of_hit = |hit: &Hit| size_of::<Hit>() + hit.sort.iter().flatten().map(Value::bytes).sum::<usize>();
    found.hits.iter().map(of_hit).chain(found.aggregations.iter().map(Aggregated::bytes)).sum()
}
