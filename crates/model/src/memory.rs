//! How a node's memory budget is shared out. `docs/overload.md` adds the shares up.

/// What a node takes beside its shares: threads, buffers, and the allocator's part-filled pages.
const FIXED_BYTES: usize = 512 << 20;
/// A larger node has more to spare for writes, since several other shares stop growing. See `journal/writes/parallel-applying.md`.
const SMALL_NODE_BYTES: usize = 4 << 30;

/// A node that takes less than this has memory to spare. Up to half of its budget may be pages that it has freed, so the mark is
/// above that. A small node is never sure of enough room for what comes between two measurements.
pub(crate) fn mark_of_plenty(budget: usize) -> usize {
    if budget > SMALL_NODE_BYTES { budget / 8 * 5 } else { 0 }
}

/// Something that would grow with the load, if it were not held to a share of the budget.
#[derive(Clone, Copy, Debug)]
pub enum Quota {
    /// The active memtables of a node's partitions. Frozen ones take several times that.
    Documents,
    /// Likewise of its groups. The more seldom they are flushed, the fewer parts a search meets, and the less is
    /// merged.
    Postings,
    /// A node's copies of the lists that its searches filter on most.
    Filters,
    /// The partitions' slices above the horizon, and the rows and feeds made from them. In the memtables of partitions
    /// and groups, and with the allocator's slack, they take about five times this.
    Recent,
    /// Large write requests that a gateway has sent on, and that a majority of the replicas has yet to apply.
    Window,
    /// Clients' connections.
    Connections,
    /// Small reads that wait at a gateway, and as many writes.
    Requests,
    /// All that requests hold beyond that, as their [`Account`](crate::Account)s count it.
    Accounts,
    /// The bodies of all requests.
    Bodies,
    /// One body. Applying it takes many times its size, all at once.
    Body,
    /// What applying one request may make, if its body is small.
    Amplified,
}

impl Quota {
    /// The part of each of so many stores. The cap on memtables is for one, so a large node merges no more than small ones would.
    pub fn for_each_of(self, stores: usize, budget: usize) -> usize {
        match self {
            Quota::Documents | Quota::Postings => self.of((budget - FIXED_BYTES) / stores + FIXED_BYTES),
            _ => self.of(budget) / stores,
        }
    }

    /// Its bytes, out of a budget of so many, which is at least 768 MiB.
    pub fn of(self, budget: usize) -> usize {
        let budget = budget - FIXED_BYTES;
        match self {
            Quota::Documents => (budget / 64).min(120_000_000),
            Quota::Postings => (budget / 32).min(250_000_000),
            Quota::Recent => budget / 12 + budget.saturating_sub(SMALL_NODE_BYTES - FIXED_BYTES) / 16,
            Quota::Window => (budget / 512).min(16 << 20),
            Quota::Accounts => budget / 3,
            Quota::Connections => budget / 8,
            Quota::Requests | Quota::Bodies | Quota::Filters => budget / 16,
            Quota::Amplified => budget / 4 * 3,
            Quota::Body => (budget / 32).min(100 << 20),
        }
    }
}
