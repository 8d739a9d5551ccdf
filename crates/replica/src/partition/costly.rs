//! Tells the requests that make far more work than their size suggests, such as tiny patches of a large document.
//!
//! What they cost beyond the ordinary is their *excess*, which the [`throttle`](super::throttle) charges to an account of
//! its own. While that is in debt, each slice is examined before it is staged, so that only the costly ones wait. At other
//! times small slices get a glance, lest many costly ones be sealed before the first has made a debt.
//! Nothing here affects what an epoch comes to, and replicas need not agree on it.

use super::dry_run::dry_run;
use super::{documents, sort_by_index};
use crate::replica::Replica;
use epochal_coordinator::Sealed;
use epochal_edits::Budget;
use epochal_model::cost::{Grant, Portion};
use epochal_model::{Action, Epoch, EpochHead, Index, IndexId};
use epochal_routes::decode;
use epochal_routes::messages::{ItemRef, LARGE_SLICE_BYTES, Slice, SliceRequest};
use epochal_store::Snapshot;
use parking_lot::Mutex;
use std::collections::{BTreeMap, btree_map::Entry};
use std::{io, sync::Arc};

/// Enough to patch some 40 KB.
const ORDINARY_FOR_A_REQUEST: u64 = 1_000_000;
/// A small slice is not paced, and so must not earn much by its number of items.
const MAX_ITEMS_OF_SMALL: usize = 200;
/// A request whose dry run takes longer than this is taken for costly.
const MAX_DRY_RUN: u64 = 32_000_000;
/// Slices with more than this share no turn.
pub(super) const GREAT_EXCESS: u64 = 64_000_000;

/// The indexes that costly requests have lately written to, as of the last epoch that wrote to each.
#[derive(Clone, Default)]
pub(super) struct Suspects {
    indexes: BTreeMap<IndexId, Arc<Index>>,
    head: EpochHead,
}

/// What a slice has been found to be, with the excess that is expected of it.
pub(super) enum Finding {
    Ordinary,
    Costly(u64),
    /// Some of its several requests are costly.
    Mixed(u64),
}

/// The most that a request may cost without being costly, if it came in a slice of this size.
pub(super) fn ordinary_cost(request: &SliceRequest<ItemRef>, slice_bytes: usize) -> u64 {
    let max_items = if slice_bytes < LARGE_SLICE_BYTES { MAX_ITEMS_OF_SMALL } else { usize::MAX };
    let bytes: usize = request.items.iter().map(|item| item.action.bytes()).sum();
    let items = request.items.len().min(max_items);
    ORDINARY_FOR_A_REQUEST + Portion { items, bytes }.usual_cost()
}

/// For each index, a cost that none of its versions exceeds. It spares most requests any lookup.
#[derive(Default)]
pub(super) struct Ceilings(Mutex<(Epoch, BTreeMap<IndexId, u64>)>);

impl Ceilings {
    /// The most that the old versions of some writes can have cost, as of an epoch that has been applied or a later one.
    fn sum(&self, replica: &Replica, applied: Epoch, items: &[ItemRef]) -> io::Result<u64> {
        let (epoch, by_index) = &mut *self.0.lock();
        if *epoch < applied {
            (*epoch, *by_index) = (applied, BTreeMap::new());
        }
        let mut sum = 0;
        for items in items.chunk_by(|a, b| a.index == b.index) {
            let ceiling = match by_index.entry(items[0].index) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(place) => *place.insert(replica.read_latest(items[0].index, documents::highest_cost)?),
            };
            sum += ceiling * items.len() as u64;
        }
        Ok(sum)
    }
}

/// Looks only at the old versions.
pub(super) fn glance(replica: &Replica, ceilings: &Ceilings, slice: &[u8]) -> io::Result<Finding> {
    let (applied, _) = replica.store.applied();
    find(slice, GREAT_EXCESS, |request| {
        let ordinary = ordinary_cost(request, slice.len());
        if ceilings.sum(replica, applied, &request.items)? <= ordinary {
            return Ok(0);
        }
        let mut cost = 0;
        for items in request.items.chunk_by(|a, b| a.index == b.index) {
            cost += cost_of_old_versions(replica, items[0].index, items.iter())?;
        }
        Ok(cost.saturating_sub(ordinary))
    })
}

/// Stops looking once it has found more than `enough`.
fn find(
    slice: &[u8],
    enough: u64,
    excess_of: impl Fn(&SliceRequest<ItemRef>) -> io::Result<u64>,
) -> io::Result<Finding> {
    let Slice::<ItemRef> { requests } = decode(slice)?;
    let mut excess = 0;
    for request in &requests {
        excess += excess_of(request)?;
        if excess > enough {
            break;
        }
    }
    Ok(match excess {
        0 => Finding::Ordinary,
        _ if requests.len() == 1 => Finding::Costly(excess),
        _ => Finding::Mixed(excess),
    })
}

fn cost_of_old_versions<'a>(
    replica: &Replica,
    index: IndexId,
    items: impl Iterator<Item = &'a ItemRef<'a>>,
) -> io::Result<u64> {
    let ids = items.map(|item| item.id.as_bytes());
    let sum = |before: &Snapshot| before.find_all(ids).into_iter().flatten().map(|row| documents::cost(&row)).sum();
    Ok(replica.read_latest(index, sum)?)
}

impl Suspects {
    /// Takes note of an epoch, in which costly requests wrote to these indexes.
    pub fn follow(&mut self, sealed: &Sealed, is_costly: impl Fn(IndexId) -> bool) {
        for index in &sealed.indexes {
            if is_costly(index.id) || self.indexes.contains_key(&index.id) {
                self.indexes.insert(index.id, index.clone());
                self.head = sealed.head.clone();
            }
        }
    }

    /// Goes by the documents as they are now, so it can be wrong. Blocks.
    pub fn examine(&self, replica: &Replica, slice: &[u8]) -> io::Result<Finding> {
        find(slice, 0, |request| self.excess_of(replica, request, slice.len()))
    }

    fn excess_of(&self, replica: &Replica, request: &SliceRequest<ItemRef>, slice_bytes: usize) -> io::Result<u64> {
        let mut budget = Budget::new(0, MAX_DRY_RUN);
        let ordinary = ordinary_cost(request, slice_bytes);
        let payer = budget.admit(Grant { allowance: ordinary, ..Grant::default() });
        let mut writes = sort_by_index([request], |_| payer);
        // Without the mapping, only the old versions can tell. A reissue costs what its old version did.
        let untried =
            writes.extract_if(.., |id, it| !self.indexes.contains_key(id) || it[0].0.action == Action::Reissue);
        let mut of_old_versions = 0;
        for (index, items) in untried.filter(|_| slice_bytes < LARGE_SLICE_BYTES) {
            of_old_versions += cost_of_old_versions(replica, index, items.iter().map(|&(item, _)| item))?;
        }
        if dry_run(replica, (self.indexes.values(), &self.head), &writes, &mut budget)?.is_over_budget {
            return Ok(GREAT_EXCESS + 1);
        }
        Ok((budget.spent(payer) + of_old_versions).saturating_sub(ordinary))
    }
}
