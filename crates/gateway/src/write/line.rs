//! Where costly requests wait once a partition has put them off.
//!
//! A replica gives its next turn to whoever happens to ask. So only the oldest at a gateway do, and the rest stand in line.
//! Each API key has lines of its own, so that none waits behind another's flood.

use epochal_model::{Account, MAX_HELD_FOR_EACH_FREE, PartitionId};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// They are not among the requests in hand, so nothing else bounds their number.
const MAX_WAITING: usize = 256;
/// One may be waiting for another partition too.
const ASKING_AT_ONCE: usize = 2;

/// Whose requests, and for which partition.
type Line = (Option<usize>, PartitionId);

/// The front of each line. Every request that is in it, or at the front, has one reference to that.
#[derive(Default)]
pub(super) struct Lines(Mutex<BTreeMap<Line, Arc<Semaphore>>>);

impl Lines {
    /// Waits for a place at the front of a partition's line, unless too many wait or there is none by this time.
    pub async fn reach_front(&self, of: &Account, partition: PartitionId, by: Instant) -> Option<OwnedSemaphorePermit> {
        timeout_at(by, self.join(of.holder(), partition)?.acquire_owned()).await.ok()?.ok()
    }

    fn join(&self, holder: Option<usize>, partition: PartitionId) -> Option<Arc<Semaphore>> {
        let length = |front: &Arc<Semaphore>| Arc::strong_count(front) - 1;
        let mut fronts = self.0.lock();
        fronts.retain(|_, front| length(front) > 0);
        let free = MAX_WAITING - fronts.values().map(length).sum::<usize>();
        let held: usize = fronts.iter().filter(|((whose, _), _)| *whose == holder).map(|(_, it)| length(it)).sum();
        let has_room = free > 0 && (holder.is_none() || held < MAX_HELD_FOR_EACH_FREE * free);
        has_room
            .then(|| fronts.entry((holder, partition)).or_insert_with(|| Semaphore::new(ASKING_AT_ONCE).into()).clone())
    }
}

#[test]
fn the_lines_are_bounded_and_a_key_leaves_places_for_the_next() {
    let lines = Lines::default();
    let fill = |holder| Vec::from_iter((0..1000).map_while(|number| lines.join(holder, PartitionId(number % 3))));
    assert_eq!([Some(1), Some(2), None].map(fill).map(|places| places.len()), [192, 48, 16]);
    assert_eq!(fill(None).len(), MAX_WAITING);
}
