//! Lets a salvage overrule an [`Editor`](crate::Editor), where the records or rows that a write depends on are lost.

use crate::documents::Version;
use epochal_model::{Change, Epoch, Error, IndexId};
use epochal_routes::messages::ItemRef;

/// Is asked about each write in turn. The *present* write is the one that has not been concluded yet.
pub trait Oversight: Send {
    /// Whether it must see the epoch's writes to an index, which are then applied on one thread.
    fn has_a_say_in(&self, index: IndexId) -> bool;

    /// Takes note that the epoch's writes to an index will come in the order of these places.
    fn reorder(&mut self, index: IndexId, places: &[usize]);

    /// Whether the present write may come out otherwise than it first did. Only such a write is concluded.
    fn is_in_doubt(&self, item: &ItemRef) -> bool;

    /// The version that a write meets, if the store has no row for it.
    fn rescued(&self, item: &ItemRef) -> Option<Version<'static>>;

    /// Fails a write that is not to be applied.
    fn admit(&mut self, epoch: Epoch, item: &ItemRef, old: Option<&Version>) -> Result<(), Error>;

    /// The number of a write's version, given the one that follows from its old version.
    fn number(&self, item: &ItemRef, next: u64) -> u64;

    /// Whether the present write is known to have met its conditions, and needs nothing else of the old version.
    fn is_borne_out(&self, item: &ItemRef) -> bool;

    /// Takes note that a write is replacing its document's version. Tells whether that was a rescued one.
    fn replaces_rescued(&mut self, item: &ItemRef) -> bool;

    /// Takes note of what has come of the present write. `last` is its document's latest version.
    fn conclude(&mut self, epoch: Epoch, item: &ItemRef, outcome: Result<Change, &Error>, last: Option<&Version>);
}
