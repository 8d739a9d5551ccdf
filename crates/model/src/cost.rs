//! What applying writes costs, and how much of that an epoch allows.
//!
//! A sealed epoch cannot be refused, and a small write can make much work: a patch of ten bytes makes a new version of
//! a whole document. So a partition counts the cost of each item as it goes, and fails those that their request cannot
//! pay for. The count depends on the log alone, so every replica fails the same items.
//!
//! A unit of cost stands for about a nanosecond of one core, and for at most a byte of memory. A request first spends
//! its own allowance, which nobody else can touch, and then draws on the epoch's [`reserve`]. Its gateway sets the
//! limits of both in a [`Grant`], which goes through the log with it.

use crate::{Error, ErrorKind, Quota, Schema};
use epochal_compat::{ClusterVersion, Since};
use serde::{Deserialize, Serialize};
use std::cell::Cell;

/// The most that a client may make one version of a document cost. Replacing it costs half as much again. What more
/// groups or a wider mapping add to that later is not held against it.
pub const MAX_DOCUMENT_COST: u64 = 320_000_000;
/// The most that a new document may cost by default, beside what its bytes cost to store. One thread edits or deletes it, which takes
/// the costliest shapes some 4 ns a unit. A stored one that costs more is held only to [`MAX_DOCUMENT_COST`].
pub const MAX_NEW_DOCUMENT_COST: u64 = 100_000_000;
/// A document is *outgrown* if more groups or a wider mapping have made it cost more than this.
pub const MAX_GROWN_COST: u64 = 2 * MAX_DOCUMENT_COST;
/// The most that a write may make an outgrown document cost. Every later write waits for it, as for the largest bulk.
pub const MAX_OUTGROWN_COST: u64 = 4_000_000_000;
/// The same while other clients are writing. One thread does all of it, and their writes must not time out meanwhile.
pub const MAX_OUTGROWN_COST_BESIDE_WRITES: u64 = 840_000_000;
/// The largest source.
pub const MAX_SOURCE_BYTES: usize = 16 << 20;
/// The allowances of an epoch's batches. One that has more may still come in alone.
pub const MAX_EPOCH_ALLOWANCE: u64 = 2_000_000_000;
/// A request with more than this, at all partitions together, is *heavy*. Others may pass it on its way to an epoch.
pub const MAX_LIGHT_ALLOWANCE: u64 = 20_000_000;
/// A request whose [usual cost](Portion::usual_cost) is no more, as that of a hundred listings is, is an *edit*. Larger ones are
/// paced for its sake.
pub const MAX_COST_OF_AN_EDIT: u64 = 5_000_000;

/// A listing of 500 bytes costs about 25 for each byte, and half as much again if it replaces another.
pub const ALLOWANCE_PER_BYTE: u64 = 48;
/// The most that an [`Estimate`] raises that to.
const MAX_ALLOWANCE_PER_BYTE: u64 = 8 * ALLOWANCE_PER_BYTE;
/// Enough to patch such a listing.
pub const ALLOWANCE_PER_ITEM: u64 = 20_000;
/// Enough to patch one of 10 KB.
pub const ALLOWANCE_PER_REQUEST: u64 = 256_000;

/// What a request's allowance may come to for each of a node's threads, unless its bytes earn more. The costliest shapes take
/// some 6 ns a unit, so with its draw that keeps a write behind it within the default timeout, even on two threads.
const MAX_ALLOWANCE_PER_THREAD: u64 = MAX_DOCUMENT_COST;

/// What a request may have of its own and of the reserve, if its dry run shows that no grant would do for all of it. A partition
/// cannot share such a request's items among its threads, since each depends on what the earlier ones have left.
const MAX_ALLOWANCE_OF_A_PART: u64 = 160_000_000;
const MAX_DRAW_OF_A_PART: u64 = 120_000_000;

/// What an instalment may have of both, unless its bytes earn more. What it has no room for follows it in a later epoch, so
/// this need only be much beside the work of an epoch itself. Two may be under way, each on one thread at each partition.
const MAX_COST_OF_AN_INSTALMENT: u64 = 96_000_000;

/// A few large documents need not spread evenly over more partitions than this.
const MAX_PARALLEL_PARTITIONS: u64 = 4;

/// Enough to replace the costliest document.
const MAX_DRAW: u64 = MAX_DOCUMENT_COST * 3 / 2;
/// Only an absurd mapping makes a smaller source cost more than any bulk may draw.
const MIN_OUTLIER_BYTES: usize = 16 << 10;
/// No request may take more than two thirds of it.
const RESERVE: u64 = MAX_DRAW * 3 / 2;
/// A group takes the feeds of all partitions in one record, so their reserves together must be bounded too.
const MAX_FULL_RESERVES: u64 = 4;

impl Schema {
    /// The setting that raises [`MAX_NEW_DOCUMENT_COST`].
    pub const DOCUMENT_COST_LIMIT: &str = "mapping.document_cost.limit";

    /// What a new document may cost beside its bytes, unless only [`MAX_DOCUMENT_COST`] limits it.
    pub fn max_new_document_cost(&self, version: ClusterVersion) -> Option<u64> {
        let given = self.settings.get(Schema::DOCUMENT_COST_LIMIT).and_then(|limit| limit.parse().ok());
        let limit = given.unwrap_or(0).max(MAX_NEW_DOCUMENT_COST);
        (version >= ClusterVersion::V10 && limit < MAX_DOCUMENT_COST).then_some(limit)
    }
}

/// What one request may spend at one partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Its own.
    pub allowance: u64,
    /// The most that it may then take from the reserve.
    pub max_draw: u64,
    /// Only a grant that has this may write an [outgrown](MAX_GROWN_COST) document, and make it cost so much.
    pub outgrown: Since<7, Option<u64>>,
    /// Whether such a document is held to [`MAX_OUTGROWN_COST_BESIDE_WRITES`], even if it has been indexed at a greater size.
    pub is_beside_writes: Since<9, bool>,
}

impl Grant {
    /// Does for any one write, whatever else its epoch holds, as far as nodes with this memory budget can bear it. The
    /// coordinator lets only one such be under way.
    pub fn for_any_write(memory: usize) -> Grant {
        let outgrown = (Quota::Amplified.of(memory) as u64).clamp(MAX_GROWN_COST, MAX_OUTGROWN_COST);
        Grant {
            allowance: 2 * MAX_DOCUMENT_COST,
            max_draw: MAX_DRAW,
            outgrown: Since(Some(outgrown)),
            ..Grant::default()
        }
    }

    /// The same, but for no document that would keep other clients' writes waiting for too long.
    pub fn beside_writes(self) -> Grant {
        let outgrown = Since(self.outgrown.0.map(|cost| cost.min(MAX_OUTGROWN_COST_BESIDE_WRITES)));
        Grant { outgrown, is_beside_writes: Since(true), ..self }
    }

    /// The same, but for no more than this in all.
    pub fn within(self, most: u64) -> Grant {
        let allowance = self.allowance.min(most);
        Grant { allowance, max_draw: self.max_draw.min(most - allowance), ..self }
    }

    /// The same, for the portion with an [outlier](is_outlier).
    pub fn for_outlier(self) -> Grant {
        Grant { max_draw: MAX_DRAW, ..self }
    }
}

/// The part of a request that goes to one partition.
#[derive(Clone, Copy)]
pub struct Portion {
    /// How many writes.
    pub items: usize,
    /// The size of their sources and patches.
    pub bytes: usize,
}

impl Portion {
    /// The most that such writes ordinarily cost.
    pub fn usual_cost(self) -> u64 {
        ALLOWANCE_PER_ITEM * self.items as u64 + ALLOWANCE_PER_BYTE * self.bytes as u64
    }
}

/// What a request is expected to cost, by its gateway's dry run of its first documents.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Estimate {
    /// No more than [is usual](Portion::usual_cost).
    #[default]
    Usual,
    /// Its mapping makes the analysis of each byte cost so much, as n-grams do.
    PerByte(u64),
    /// One document is heavy by itself. No threads can share such work, so an epoch is not to have many of them.
    HeavyDocument,
    /// The gateway was too busy to tell.
    Unknown,
}

impl Estimate {
    /// Whether the request may well spend all of its draw on the reserve.
    pub fn is_amplified(self) -> bool {
        match self {
            Estimate::Usual => false,
            Estimate::PerByte(cost) => cost > 2 * ALLOWANCE_PER_BYTE,
            Estimate::HeavyDocument | Estimate::Unknown => true,
        }
    }

    fn is_multiplied(self) -> bool {
        matches!(self, Estimate::PerByte(_)) && self.is_amplified()
    }

    fn allowance(self, portion: Portion, max_draw: u64) -> u64 {
        let (usual, bytes) = (portion.usual_cost(), portion.bytes as u64);
        match self {
            Estimate::Usual | Estimate::Unknown => usual,
            // Rows and old versions may cost as much again as the analysis.
            Estimate::PerByte(cost) => {
                usual + bytes * (2 * cost).min(MAX_ALLOWANCE_PER_BYTE).saturating_sub(ALLOWANCE_PER_BYTE)
            }
            // What its other items earn by their number, together with its draw, pays for only one of the costliest.
            Estimate::HeavyDocument => {
                usual.min(ALLOWANCE_PER_BYTE * bytes + MAX_LIGHT_ALLOWANCE + MAX_DOCUMENT_COST.saturating_sub(max_draw))
            }
        }
    }
}

/// The grant for each portion of a usual request, in a cluster of so many partitions, from a gateway with this memory budget
/// and many threads.
pub fn grants(portions: &[Portion], partitions: usize, memory: usize) -> impl Iterator<Item = Grant> {
    grants_by(Estimate::Usual, portions, partitions, memory, usize::MAX)
}

/// The same for any request, and any number of threads.
pub fn grants_by(
    estimate: Estimate,
    portions: &[Portion],
    partitions: usize,
    memory: usize,
    threads: usize,
) -> impl Iterator<Item = Grant> {
    // No request is allowed more than the largest body would need. Partitions work side by side and the epoch waits for
    // the slowest, so one whose ids all fall in one partition does not get all of that there.
    let of_largest_body = ALLOWANCE_PER_BYTE * Quota::Body.of(memory) as u64;
    // A small node cannot hold that much unless it is spent on new documents, which only a large body can bring.
    let of_small_body = of_largest_body.min(Quota::Amplified.of(memory) as u64);
    let bytes: usize = portions.iter().map(|portion| portion.bytes).sum();
    let in_good_time = MAX_ALLOWANCE_PER_THREAD.saturating_mul(threads.max(2) as u64);
    // Bytes earn more only so that ordinary documents fit. Those that their mapping multiplies would not fit anyway.
    let is_multiplied = estimate.is_multiplied();
    let of_bytes = if is_multiplied { 0 } else { ALLOWANCE_PER_BYTE * bytes as u64 };
    let max_total = of_bytes.clamp(of_small_body.min(in_good_time), of_largest_body);
    // A write that comes alone cannot be made smaller, so it must do for any document.
    let max_draw = match portions {
        [Portion { items: 1, .. }] => MAX_DRAW,
        _ => MAX_DRAW.min(of_small_body / 4) / among(portions.len()),
    };
    let is_only_a_part = is_multiplied
        && portions.iter().map(|portion| portion.items).sum::<usize>() > 1
        && matches!(estimate, Estimate::PerByte(cost) if cost.saturating_mul(bytes as u64) > max_total + MAX_DRAW);
    let (max_total, max_draw) = match is_only_a_part {
        true => (max_total.min(MAX_ALLOWANCE_OF_A_PART), max_draw.min(MAX_DRAW_OF_A_PART / among(portions.len()))),
        false => (max_total, max_draw),
    };
    let wanted = move |&portion: &Portion| {
        (ALLOWANCE_PER_REQUEST + estimate.allowance(portion, max_draw)).min(max_total / among(partitions))
    };
    let total = portions.iter().map(wanted).sum::<u64>();
    let cut = move |share: u64| (u128::from(share) * u128::from(max_total) / u128::from(total)) as u64;
    let allowances = portions.iter().map(wanted).map(move |share| if total > max_total { cut(share) } else { share });
    allowances.map(move |allowance| Grant { allowance, max_draw, ..Grant::default() })
}

/// The most that an instalment's grant may come to at each partition. There is no such limit if it is of documents that
/// cannot be divided: of one alone, or of heavy ones.
pub fn most_for_an_instalment(estimate: Estimate, portions: &[Portion]) -> u64 {
    if estimate == Estimate::HeavyDocument || matches!(portions, [Portion { items: 1, .. }]) {
        return u64::MAX;
    }
    let bytes = if estimate.is_multiplied() { 0 } else { portions.iter().map(|portion| portion.bytes as u64).sum() };
    MAX_COST_OF_AN_INSTALMENT.max(ALLOWANCE_PER_BYTE * bytes) / among(portions.len())
}

/// By how much work at so many partitions is sure to be spread.
fn among(partitions: usize) -> u64 {
    (partitions as u64).clamp(1, MAX_PARALLEL_PARTITIONS)
}

/// Whether a source is an *outlier*: large, and most of its portion. The largest outlier of a request may draw as much as a
/// write that comes alone, so that it is applied at once, or told at once that it can never be.
pub fn is_outlier(source_bytes: usize, portion: Portion) -> bool {
    source_bytes >= MIN_OUTLIER_BYTES && source_bytes > portion.bytes / 2
}

/// Whether a whole request may turn out to be heavy, in a cluster of so many partitions.
pub fn may_be_heavy(whole: Portion, partitions: usize) -> bool {
    ALLOWANCE_PER_REQUEST * whole.items.min(partitions) as u64 + whole.usual_cost() > MAX_LIGHT_ALLOWANCE
}

/// What the requests of an epoch share at each partition, if it writes to so many.
pub fn reserve(partitions: usize) -> u64 {
    RESERVE * MAX_FULL_RESERVES / (partitions as u64).max(MAX_FULL_RESERVES)
}

/// Counts the cost of some work, and stops it at a limit.
#[derive(Debug)]
pub struct CostMeter {
    spent: Cell<u64>,
    limit: u64,
    counts_lookups: bool,
}

impl CostMeter {
    /// Starts from nothing.
    pub fn new(limit: u64) -> CostMeter {
        CostMeter { spent: Cell::new(0), limit, counts_lookups: true }
    }

    /// One for which a member of a large document costs the same, however many fields the mapping has come to have.
    pub fn without_lookups(limit: u64) -> CostMeter {
        CostMeter { counts_lookups: false, ..CostMeter::new(limit) }
    }

    /// False for [`CostMeter::without_lookups`].
    pub fn counts_lookups(&self) -> bool {
        self.counts_lookups
    }

    /// For work that has been paid for in another way.
    pub fn unlimited() -> CostMeter {
        CostMeter::new(u64::MAX)
    }

    /// Adds to the count, and fails if that is now over the limit.
    #[inline]
    pub fn charge(&self, cost: usize) -> Result<(), Error> {
        self.spent.set(self.spent.get() + cost as u64);
        if self.is_over() { Err(too_costly()) } else { Ok(()) }
    }

    /// The count.
    pub fn spent(&self) -> u64 {
        self.spent.get()
    }

    /// What can still be charged.
    pub fn left(&self) -> u64 {
        self.limit.saturating_sub(self.spent.get())
    }

    /// Whether a charge has failed.
    #[inline]
    pub fn is_over(&self) -> bool {
        self.spent.get() > self.limit
    }
}

const TOO_COSTLY: &str = "the document is too costly to index; give it fewer words, values or fields";

/// The error of a [`CostMeter`] that is over its limit.
#[cold]
pub fn too_costly() -> Error {
    ErrorKind::BadDocument.because(TOO_COSTLY)
}

/// The same for one that is over [`Schema::max_new_document_cost`].
pub fn too_costly_to_be_new(limit: u64) -> Error {
    let setting = Schema::DOCUMENT_COST_LIMIT;
    ErrorKind::BadDocument.because(format!("with an [index.{setting}] of {limit}, {TOO_COSTLY}"))
}

/// Whether a write failed for a [`CostMeter`]'s limit. That has no kind of its own, which older nodes would not know.
pub fn is_too_costly(error: &Error) -> bool {
    error.kind == ErrorKind::BadDocument && error.reason.ends_with(TOO_COSTLY)
}

const OUTGROWN: &str = "with the fields that it has gained, the document is too costly to index for";

/// The error of an outgrown document that costs more than it was [granted](Grant::outgrown).
pub fn too_far_outgrown(granted: u64) -> Error {
    let limit = if granted < MAX_OUTGROWN_COST { "nodes of this --memory" } else { "any cluster" };
    ErrorKind::BadDocument.because(format!("{OUTGROWN} {limit}; shorten their values, or reindex it into fewer fields"))
}

/// The same for one that the cluster has borne at that size, and that is refused only [beside writes](Grant::is_beside_writes).
pub fn too_far_outgrown_beside_writes() -> Error {
    ErrorKind::BadDocument.because(format!("{OUTGROWN} a cluster that takes other writes"))
}

/// Whether it is either of those.
pub fn is_too_far_outgrown(error: &Error) -> bool {
    error.kind == ErrorKind::BadDocument && error.reason.starts_with(OUTGROWN)
}

#[test]
fn a_bulk_of_ten_megabytes_is_granted_only_what_the_threads_get_through_in_time() {
    let total = |estimate, items, bytes, threads| -> u64 {
        grants_by(estimate, &[Portion { items, bytes }; 4], 4, 8 << 30, threads)
            .map(|it| it.allowance + it.max_draw)
            .sum()
    };
    for estimate in [Estimate::Usual, Estimate::PerByte(100_000), Estimate::HeavyDocument, Estimate::Unknown] {
        assert!([2, 5000, 160_000].iter().all(|&items| total(estimate, items, 10 << 18, 2) <= 1_120_000_000));
    }
    assert!(total(Estimate::Usual, 160_000, 10 << 18, 16) > 4_000_000_000);
    assert!(total(Estimate::Usual, 50_000, 25_000_000, 2) > ALLOWANCE_PER_BYTE * 100_000_000);
}

#[test]
fn a_bulk_that_cannot_be_applied_whole_holds_up_no_partition_for_long() {
    let most = |cost, threads| {
        let grants =
            grants_by(Estimate::PerByte(cost), &[Portion { items: 30_000, bytes: 10 << 18 }; 4], 4, 8 << 30, threads);
        grants.map(|it| it.allowance + it.max_draw).max().unwrap()
    };
    assert_eq!([most(400, 2), most(4000, 2), most(4000, 32)], [70_000_000; 3]);
    assert!(most(400, 32) > 400 * (10 << 18));
}

#[test]
fn a_bulk_that_its_mapping_multiplies_is_granted_no_more_for_being_larger() {
    let total = |bytes| -> u64 {
        let portions = [Portion { items: 30_000, bytes }; 4];
        grants_by(Estimate::PerByte(1000), &portions, 4, 1 << 30, 2).map(|it| it.allowance).sum()
    };
    assert_eq!(total(15 << 18), total(5 << 18));
}

#[test]
fn no_request_is_granted_much_more_than_the_largest_ordinary_bulk() {
    for (partitions, memory) in [(1, 8 << 30), (4, 8 << 30), (4, 1 << 30), (256, 8 << 30)] {
        let total = |portions: &[Portion]| -> u64 {
            grants(portions, partitions, memory).map(|grant| grant.allowance + grant.max_draw).sum()
        };
        let bytes = Quota::Body.of(memory) / partitions;
        let ordinary = total(&vec![Portion { items: bytes / 500, bytes }; partitions]);
        assert!(ordinary >= 40 * Quota::Body.of(memory) as u64);
        let patches = Portion { items: 10_000_000, bytes };
        assert!(total(&vec![patches; partitions]) <= ordinary + 1000);
        let tiny_patches = Portion { bytes: 1000, ..patches };
        assert!(total(&vec![tiny_patches; partitions]) <= memory as u64 / 2 || memory == 8 << 30);
        assert!(partitions == 1 || total(&[patches]) <= ordinary / 2);
    }
}

#[test]
fn an_estimate_moves_a_grant_only_within_what_the_memory_and_one_thread_can_bear() {
    let total = |estimate, portions: &[Portion], memory| -> u64 {
        grants_by(estimate, portions, 4, memory, 16).map(|grant| grant.allowance + grant.max_draw).sum()
    };
    let listings = [Portion { items: 5000, bytes: 2_500_000 }; 4];
    assert!(total(Estimate::PerByte(150), &listings, 4 << 30) > 300 * 10_000_000);
    let most = Quota::Amplified.of(4 << 30) as u64 + MAX_DRAW;
    assert!(total(Estimate::PerByte(100_000), &listings, 4 << 30) <= most);
    for memory in [2 << 30, 8 << 30] {
        let padded = total(Estimate::HeavyDocument, &[Portion { items: 60_000, bytes: 100_000 }], memory);
        assert!((MAX_DOCUMENT_COST..MAX_DRAW + 2 * MAX_LIGHT_ALLOWANCE).contains(&padded), "{padded}");
    }
}
