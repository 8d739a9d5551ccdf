//! What a request's first try may spend at each partition, and how much of that is set aside for the writes that bring fields.

use crate::Shared;
use epochal_model::cost::{self, Estimate, Grant, Portion};
use epochal_model::{
    ColumnId, Error, ErrorKind, Index, IndexId, PartitionId, Partitioning, Prepaid, Schema, Slot, Write,
};
use epochal_routes::ids;
use std::collections::BTreeMap;

/// Of the fields that one request brings, unless all are for one index. The coordinator seals nothing while it adds them.
const MAX_WEIGHT_FOR_SEVERAL_INDEXES: usize = 8 << 20;
/// Likewise of the pairs of a new field and any other of its index, which the coordinator compares.
const MAX_PAIRS_FOR_SEVERAL_INDEXES: u64 = 25_000_000;

/// Whether a request is better applied in one epoch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Unity {
    /// It is granted as much as others can bear to wait for.
    Whole,
    /// Nothing is lost if some of its items have no room, since its sender goes on with those. So it is granted little.
    Instalment,
}

/// The writes of a request that go to one partition.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    items: usize,
    bytes: usize,
    largest: usize,
}

impl Load {
    pub fn and(self, bytes: usize) -> Load {
        Load { items: self.items + 1, bytes: self.bytes + bytes, largest: self.largest.max(bytes) }
    }
}

impl Shared {
    /// One for each load.
    pub(super) fn grants(
        &self,
        loads: &[Load],
        estimate: Estimate,
        partitions: Partitioning,
        unity: Unity,
    ) -> Vec<Grant> {
        let portions = Vec::from_iter(loads.iter().map(|&Load { items, bytes, .. }| Portion { items, bytes }));
        let (memory, threads) = (self.host.memory(), self.host.parallelism());
        let most = match unity {
            Unity::Whole => u64::MAX,
            Unity::Instalment => cost::most_for_an_instalment(estimate, &portions),
        };
        let grants = cost::grants_by(estimate, &portions, partitions.count.into(), memory, threads);
        let mut grants = Vec::from_iter(grants.map(|grant| grant.within(most)));
        let largest = loads.iter().map(|load| load.largest);
        let outliers = largest.zip(0..).filter(|&(bytes, place)| cost::is_outlier(bytes, portions[place]));
        if let Some((_, place)) = outliers.max() {
            grants[place] = grants[place].for_outlier();
        }
        grants
    }
}

/// What is left of a grant for the writes that are not prepaid.
pub(super) fn rest_of(grant: Grant, prepaid: u64) -> Grant {
    let max_draw = grant.max_draw.saturating_sub(prepaid.saturating_sub(grant.allowance));
    Grant { allowance: grant.allowance.saturating_sub(prepaid), max_draw, ..grant }
}

/// The costs of a request's writes to one document, as far as they have been rehearsed and are not prepaid.
#[derive(Default)]
pub(super) struct Tab {
    /// With their positions.
    pub bills: Vec<(u32, Bill)>,
    /// Those that any of its versions has, ascending.
    pub columns: Vec<ColumnId>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Bill {
    pub cost: u64,
    /// Each is compared with every path of the mapping, also with those that later writes bring.
    pub keys: u64,
    /// So many of those comparisons are part of `cost` already.
    pub compared: u64,
}

impl Bill {
    fn and(self, other: Bill) -> Bill {
        Bill { cost: self.cost + other.cost, keys: self.keys + other.keys, compared: self.compared + other.compared }
    }

    fn with(self, paths: u64) -> u64 {
        self.cost + (self.keys * paths).saturating_sub(self.compared)
    }
}

/// Pays beforehand for the writes that bring fields, so that no partition turns one down for want of room.
pub(super) struct Purse<'a> {
    gateway: &'a Shared,
    writes: &'a [Write],
    id_seed: u128,
    estimate: Estimate,
    partitions: Partitioning,
    /// What is granted at each partition, and what is taken. It is empty until a write brings a field.
    funds: BTreeMap<PartitionId, (u64, Bill)>,
    paid: Vec<Tab>,
    /// Of the widest mapping that has grown.
    paths: u64,
    /// Of all new fields.
    weight: usize,
    pairs: BTreeMap<IndexId, u64>,
    is_spent: bool,
}

impl<'a> Purse<'a> {
    pub fn new(
        gateway: &'a Shared,
        writes: &'a [Write],
        id_seed: u128,
        estimate: Estimate,
        partitions: Partitioning,
    ) -> Purse<'a> {
        let (funds, paid, paths, weight, pairs, is_spent) = Default::default();
        Purse { gateway, writes, id_seed, estimate, partitions, funds, paid, paths, weight, pairs, is_spent }
    }

    /// Whether it has refused a write. Pricing further ones would be work that nothing bounds.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }

    pub fn refuse(&mut self) -> Error {
        self.is_spent = true;
        ErrorKind::NoRoom.because("not applied: with its new fields, too much work for one epoch; send smaller bulks")
    }

    /// Pays a tab whose last write makes an index's mapping `grown`, which adds some weight, if `also` succeeds too.
    pub fn pay(
        &mut self,
        tab: &mut Tab,
        (index, grown, weight): (&Index, &Schema, usize),
        also: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        if self.funds.is_empty() {
            self.fill();
        }
        let partition = self.partition_of(tab.bills[0].0);
        let due = tab.bills.iter().fold(self.funds[&partition].1, |sum, &(_, bill)| sum.and(bill));
        let [known, width] = [&index.schema, grown].map(|it| (it.fields.len() + it.objects.len()) as u64);
        let (paths, weight, pairs) = (self.paths.max(width), self.weight + weight, (width - known) * width);
        let is_covered = self
            .funds
            .iter()
            .all(|(&it, &(granted, taken))| if it == partition { due } else { taken }.with(paths) <= granted);
        let of_others: u64 = self.pairs.iter().filter(|(other, _)| **other != index.id).map(|(_, pairs)| pairs).sum();
        let is_light = of_others == 0
            || weight <= MAX_WEIGHT_FOR_SEVERAL_INDEXES && of_others + pairs <= MAX_PAIRS_FOR_SEVERAL_INDEXES;
        if !(is_covered && is_light) {
            return Err(self.refuse());
        }
        also()?;
        self.funds.entry(partition).and_modify(|(_, taken)| *taken = due);
        self.pairs.insert(index.id, pairs);
        (self.paths, self.weight) = (paths, weight);
        self.paid.push(std::mem::take(tab));
        Ok(())
    }

    /// By the writes' positions.
    pub fn finish(self) -> BTreeMap<u32, Prepaid> {
        let each = |Tab { bills, mut columns }| {
            let mut prepaid =
                move |bill: Bill| Prepaid { cost: bill.with(self.paths), columns: std::mem::take(&mut columns) };
            bills.into_iter().map(move |(position, bill)| (position, prepaid(bill)))
        };
        self.paid.into_iter().flat_map(each).collect()
    }

    fn fill(&mut self) {
        let mut loads = BTreeMap::<PartitionId, Load>::new();
        for (write, position) in self.writes.iter().zip(0..) {
            let load = loads.entry(self.partition_of(position)).or_default();
            *load = load.and(write.action.bytes());
        }
        let (places, loads): (Vec<_>, Vec<_>) = loads.into_iter().unzip();
        // Every epoch that brings fields is followed by a pause, so even an instalment is to bring as many as it can.
        let grants = self.gateway.grants(&loads, self.estimate, self.partitions, Unity::Whole);
        self.funds =
            places.into_iter().zip(grants.iter().map(|it| (it.allowance + it.max_draw, Bill::default()))).collect();
    }

    fn partition_of(&self, position: u32) -> PartitionId {
        let made_up = || Slot::of(ids::make_up(self.id_seed, position));
        self.partitions.partition_of(self.writes[position as usize].id.as_deref().map_or_else(made_up, Slot::of))
    }
}
