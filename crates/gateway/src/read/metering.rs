//! Charges a read for what its searches are sent and what they find.

use epochal_model::{Account, Aggregated, Error, Found, Hit};
use serde::Serialize;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A reply is packed, and is in hand both so and unpacked.
const MEMORY_FOR_EACH_BYTE_OF_A_REPLY: usize = 4;

/// Room for unpacking a search's replies. What it keeps of them, it charges for itself.
pub(super) struct Replies {
    account: Account,
    largest: AtomicUsize,
}

impl Replies {
    pub fn new(account: &Account) -> Replies {
        Replies { account: account.part(), largest: AtomicUsize::new(0) }
    }

    pub fn admit<T: Serialize>(&self, reply: T) -> Result<T, Error> {
        let bytes = epochal_compat::encoded_size(&reply);
        let growth = bytes.saturating_sub(self.largest.fetch_max(bytes, Relaxed));
        if growth > 0 {
            self.account.charge(growth * MEMORY_FOR_EACH_BYTE_OF_A_REPLY)?;
        }
        Ok(reply)
    }
}

/// About how much memory a search's result takes.
pub(super) fn bytes_of(found: &Found) -> usize {
    found.hits.iter().map(Hit::bytes).chain(found.aggregations.iter().map(Aggregated::bytes)).sum()
}
