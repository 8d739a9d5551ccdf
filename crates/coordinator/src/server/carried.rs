//! Sends the sealed epochs without the mappings that they carry.
//!
//! An epoch has the mapping of each index that it writes to, and those seldom change. So in place of each, a member says since
//! when it has been the same. A node [fetches](crate::client) only those that it has not got as of some epoch since.

use super::Coordinator;
use crate::Sealed;
use crate::messages::{AbridgedEpoch, Follow, FollowAbridged, ReadCarried};
use crate::packed::Packed;
use crate::state::State;
use epochal_model::{Epoch, Index, IndexId};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Of the mappings that come with the epoch in which they change. Every node lacks those, and is spared a call.
const MAX_WEIGHT_OF_NEWS: usize = 16 << 10;

/// A node downloads only what some member has, and a sound one is seldom further behind than this.
const TIME_TO_CATCH_UP: std::time::Duration = std::time::Duration::from_millis(30);

/// One member's notes. They may say that a mapping has been the same for less long than it has.
#[derive(Default)]
pub(super) struct Carried {
    /// Each index as it was last carried, and the first epoch that carried it so.
    indexes: BTreeMap<IndexId, (Arc<Index>, Epoch)>,
    /// The epochs above the horizon, as far as they have been looked at.
    epochs: VecDeque<Arc<AbridgedEpoch>>,
}

impl Carried {
    /// The epochs from `first` on, or `None` if that one is no longer kept.
    fn from(&mut self, first: Epoch, state: &State) -> Option<impl Iterator<Item = &Arc<AbridgedEpoch>>> {
        let next = self.epochs.back().map(|last| last.sealed.head.epoch.next());
        let unseen = next.and_then(|next| state.history(next)).or_else(|| {
            // An index may have changed, and changed back, in an epoch that has gone unseen.
            *self = Carried::default();
            state.history(state.horizon.next())
        });
        unseen?.for_each(|sealed| self.see(sealed));
        self.epochs.drain(..self.epochs.partition_point(|it| it.sealed.head.epoch <= state.horizon));
        let skipped = first.0.checked_sub(state.horizon.next().0)?;
        Some(self.epochs.iter().skip(skipped as usize))
    }

    fn see(&mut self, whole: &Sealed) {
        let epoch = whole.head.epoch;
        let mut sealed = Sealed { indexes: Vec::new(), ..whole.clone() };
        let (mut unchanged_since, mut weight) = (Vec::new(), 0);
        for index in &whole.indexes {
            let same = self.indexes.get(&index.id).filter(|(last, _)| Arc::ptr_eq(last, index) || last == index);
            let since = same.map_or(epoch, |&(_, since)| since);
            self.indexes.insert(index.id, (index.clone(), since));
            unchanged_since.push((index.id, since));
            if since == epoch && weight <= MAX_WEIGHT_OF_NEWS {
                weight += index.schema.weight();
                sealed.indexes.extend((weight <= MAX_WEIGHT_OF_NEWS).then(|| index.clone()));
            }
        }
        whole.head.dropped.iter().for_each(|index| _ = self.indexes.remove(index));
        self.epochs.push_back(Arc::new(AbridgedEpoch { sealed, unchanged_since }));
    }
}

/// Declines a download that would have to wait for this member's log, so that the next member is asked.
pub(super) async fn unless_behind<T>(read: impl Future<Output = Option<T>>) -> Option<T> {
    tokio::time::timeout(TIME_TO_CATCH_UP, read).await.ok()?
}

impl Coordinator {
    pub(super) async fn follow_abridged(
        self: Arc<Self>,
        FollowAbridged(Follow { first, most }): FollowAbridged,
    ) -> Option<Vec<Arc<AbridgedEpoch>>> {
        self.ledger.wait_until(|progress| progress.sealed >= first).await;
        let (state, mut carried) = (self.ledger.state.lock(), self.carried.lock());
        Some(carried.from(first, &state)?.take(most.min(super::MAX_EPOCHS_IN_A_REPLY) as usize).cloned().collect())
    }

    pub(super) async fn read_carried(self: Arc<Self>, ReadCarried { epoch, indexes }: ReadCarried) -> Option<Packed> {
        let wanted =
            |sealed: &Arc<Sealed>| sealed.indexes.iter().filter(|it| indexes.contains(&it.id)).cloned().collect();
        let found: Option<Vec<Arc<Index>>> =
            unless_behind(self.read_at(epoch, |state| state.history(epoch)?.next().map(wanted))).await?;
        Packed::of(&found)
    }
}

#[test]
fn a_mapping_that_has_changed_back_is_not_taken_for_unchanged() {
    use crate::state::{Seal, tests::cluster};
    let state = cluster();
    let index = state.catalog.current().next().unwrap().clone();
    let other = Arc::new(Index { shards: index.shards + 1, ..Index::clone(&index) });
    let mut carried = Carried::default();
    let mut since = |epoch, indexes: &[&Arc<Index>]| {
        let head = epochal_model::EpochHead { epoch: Epoch(epoch), ..Default::default() };
        let indexes = indexes.iter().map(|index| Arc::new(Index::clone(index))).collect();
        carried.see(&Sealed { head, indexes, ..Sealed::default() });
        let AbridgedEpoch { sealed, unchanged_since } = &**carried.epochs.back().unwrap();
        unchanged_since.first().map(|&(_, since)| (since.0, sealed.indexes.len()))
    };
    let seen = [since(1, &[&index]), since(2, &[]), since(3, &[&index]), since(4, &[&other]), since(5, &[&index])];
    assert_eq!(seen, [Some((1, 1)), None, Some((1, 0)), Some((4, 1)), Some((5, 1))]);

    let mut state = state;
    (0..9).for_each(|_| drop(state.seal(Seal { horizon: state.sealed, ..Seal::default() })));
    assert!(carried.from(state.horizon, &state).is_none() && carried.indexes.is_empty());
    assert_eq!(carried.from(state.sealed, &state).unwrap().count(), 1);
}
