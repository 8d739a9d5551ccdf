//! How a node's memory budget is shared out. `docs/overload.md` adds the shares up.

/// Something that would grow with the load, if it were not held to a share of the budget.
#[derive(Clone, Copy, Debug)]
pub enum Quota {
    /// One memtable, at which it is frozen. A replica has several while they wait for the horizon and for flushing.
    Memtable,
    /// A partition's slices above the horizon. This limits the rate of writes, and so all that is made from them.
    Staging,
    /// Clients' connections.
    Connections,
    /// Small reads that wait at a gateway, and as many writes.
    Requests,
    /// The bodies of all requests.
    Bodies,
    /// One body. Applying it takes many times its size, all at once.
    Body,
    /// The documents that reads have fetched.
    Answers,
}

impl Quota {
    /// Its bytes, out of a budget of so many.
    pub fn of(self, budget: usize) -> usize {
        match self {
            Quota::Memtable => (budget / 40).min(100_000_000),
            Quota::Staging | Quota::Connections => budget / 8,
            Quota::Requests | Quota::Bodies => budget / 16,
            Quota::Body => (budget / 32).min(100 << 20),
            Quota::Answers => budget / 32,
        }
    }
}
