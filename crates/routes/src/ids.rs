//! Makes up the ids of documents that were written without one.
//!
//! They depend on nothing that a client chooses, so no two requests have the same. A retry is told the first attempt's
//! ids all the same, because the partitions keep that attempt's seed with its results.

use epochal_coordinator::ProposalId;
use xxhash_rust::xxh3::xxh3_128;

const DIGITS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const LENGTH: usize = 20;
/// A gateway numbers requests and batches from one counter, and seldom gets so far while a request waits for its batch.
const MAX_LEAD: u64 = 1 << 14;

/// A seed that no other request has.
pub fn seed(unique: ProposalId) -> u128 {
    u128::from(unique.gateway) << 64 | u128::from(unique.number)
}

/// The id for one place in the request that has this seed.
pub fn make_up(seed: u128, position: u32) -> String {
    digits(seed, position).map(char::from).collect()
}

fn digits(seed: u128, position: u32) -> impl Iterator<Item = u8> {
    let mut input = [0; size_of::<u128>() + size_of::<u32>()];
    let (front, back) = input.split_at_mut(size_of::<u128>());
    front.copy_from_slice(&seed.to_le_bytes());
    back.copy_from_slice(&position.to_le_bytes());
    let hash = xxh3_128(&input);
    (0..LENGTH).map(move |digit| DIGITS[(hash >> (6 * digit)) as usize % DIGITS.len()])
}

/// Those of a request's ids that its gateway has lately made up, given each with its position. Clients choose ids of the same
/// form, so this looks for the seed. A client that sends one back as its own passes too.
pub fn made_up<'a>(batch: ProposalId, ids: impl Iterator<Item = (u32, &'a str)>) -> Vec<&'a str> {
    let earlier = (batch.number.saturating_sub(MAX_LEAD)..batch.number).rev();
    let seeds = earlier.map(|number| seed(ProposalId { number, ..batch }));
    let mut found = None;
    let mut is_made_up = |position, id: &str| {
        let makes = |&seed: &u128| digits(seed, position).eq(id.bytes());
        found = found.or_else(|| seeds.clone().find(makes));
        found.as_ref().is_some_and(makes)
    };
    ids.filter(|&(position, id)| id.len() == LENGTH && is_made_up(position, id)).map(|(_, id)| id).collect()
}
