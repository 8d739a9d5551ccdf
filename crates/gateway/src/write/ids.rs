//! Makes up the ids of documents that were written without one.
//!
//! They depend on nothing that a client chooses, so no two requests have the same. A retry is told the first attempt's
//! ids all the same, because the partitions keep that attempt's seed with its results.

use epochal_coordinator::ProposalId;
use xxhash_rust::xxh3::xxh3_128;

const DIGITS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const LENGTH: usize = 20;

/// A seed that no other request has.
pub(super) fn seed(unique: ProposalId) -> u128 {
    u128::from(unique.gateway) << 64 | u128::from(unique.number)
}

/// The id for one place in the request that has this seed.
pub(super) fn make_up(seed: u128, position: u32) -> String {
    let hash = xxh3_128(&[&seed.to_le_bytes()[..], &position.to_le_bytes()].concat());
    (0..LENGTH).map(|digit| char::from(DIGITS[(hash >> (6 * digit)) as usize % DIGITS.len()])).collect()
}
