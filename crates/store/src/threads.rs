//! Whether an epoch is applied on one thread or on several.

use epochal_platform::Host;

/// About ten milliseconds' work. For less, other threads cost more than they save, since they take their cores from searches.
const MIN_PARALLEL_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Threads<'a>(Option<&'a Host>);

impl<'a> Threads<'a> {
    pub fn for_changes(host: &'a Host, bytes: usize) -> Threads<'a> {
        Threads((bytes > host.limit(MIN_PARALLEL_BYTES)).then_some(host))
    }

    /// See [`Host::in_parallel`].
    pub fn map<I: Send, T: Send>(self, items: impl IntoIterator<Item = I>, work: impl Fn(I) -> T + Sync) -> Vec<T> {
        match self.0 {
            Some(host) => host.in_parallel(items, work),
            None => items.into_iter().map(work).collect(),
        }
    }
}
