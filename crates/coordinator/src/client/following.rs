//! Gets the sealed epochs for all of a node's partitions, as a rule with one call for each epoch.
//!
//! The leader is the first to know that an epoch is sealed. So for as long as it is also the first to answer, the other
//! members are asked only now and then, or when it is late. They send the epochs without their mappings, which the node keeps, and
//! fetches from one of them when they change.

use super::Client;
use crate::Sealed;
use crate::messages::{AbridgedEpoch, Follow, FollowAbridged, Followed, ReadCarried};
use crate::tuning::client::{EPOCHS_BETWEEN_RACES, HEDGE};
use epochal_compat::ClusterVersion;
use epochal_model::{Epoch, Index, IndexId};
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::{sync::OnceCell, time::sleep};

/// A node's partitions are seldom more epochs apart.
const ANSWERS_KEPT: usize = 4;
/// A mapping that none of so many epochs has carried may be forgotten. A node that was behind may have missed its deletion.
const MAPPINGS_KEPT_FOR: u64 = 1 << 14;

type SharedAnswer = Arc<OnceCell<Vec<Arc<Sealed>>>>;

#[derive(Default)]
pub(super) struct Following {
    /// The latest that were asked for, each with its first epoch.
    answers: VecDeque<(Epoch, SharedAnswer)>,
    /// The member that gave the last.
    quickest: Option<usize>,
    /// The latest of each index, with some epochs of which all that carry it have it so. The first and the last do carry it.
    mappings: BTreeMap<IndexId, (Arc<Index>, RangeInclusive<Epoch>)>,
    /// Each download of some has a reference to it.
    downloads: Arc<()>,
}

/// What a member has answered with.
enum Epochs {
    Whole(Vec<Arc<Sealed>>),
    Abridged(Vec<Arc<AbridgedEpoch>>),
}

impl Following {
    fn answer_from(&mut self, first: Epoch) -> SharedAnswer {
        if let Some((_, answer)) = self.answers.iter().find(|&&(epoch, _)| epoch == first) {
            return answer.clone();
        }
        self.answers.truncate(ANSWERS_KEPT - 1);
        self.answers.push_front((first, SharedAnswer::default()));
        self.answers[0].1.clone()
    }

    /// An index that has been the same throughout these epochs, if it is at hand. Two such ranges that overlap share the end of
    /// one, and that epoch carries it.
    fn mapping(&self, index: IndexId, epochs: RangeInclusive<Epoch>) -> Option<Arc<Index>> {
        let (index, known) = self.mappings.get(&index)?;
        (known.start() <= epochs.end() && epochs.start() <= known.end()).then(|| index.clone())
    }

    fn keep(&mut self, index: &Arc<Index>, epochs: RangeInclusive<Epoch>) {
        let (kept, known) = self.mappings.entry(index.id).or_insert_with(|| (index.clone(), epochs.clone()));
        if epochs.end() > known.end() {
            (*kept, *known) = (index.clone(), epochs);
        }
    }
}

impl Client {
    /// Waits for some sealed epochs from `first` on. `None` means that it is below the horizon, and the members have
    /// forgotten it.
    pub async fn follow(&self, first: Epoch) -> Option<Vec<Arc<Sealed>>> {
        let answer = self.following.lock().answer_from(first);
        answer.get_or_try_init(|| async { self.ask_for_epochs(first).await.ok_or(()) }).await.ok().cloned()
    }

    /// While the node is downloading mappings, a number that grows as they arrive.
    pub fn progress_of_mappings(&self) -> Option<u64> {
        (Arc::strong_count(&self.following.lock().downloads) > 1).then(|| self.bytes_downloaded())
    }

    async fn ask_for_epochs(&self, first: Epoch) -> Option<Vec<Arc<Sealed>>> {
        let is_race = first.0.is_multiple_of(EPOCHS_BETWEEN_RACES);
        let favourite =
            self.following.lock().quickest.filter(|&member| member == self.leader.load(Relaxed) && !is_race);
        let ask = |member: usize| async move {
            if favourite.is_some_and(|favourite| favourite != member) {
                sleep(HEDGE).await;
            }
            loop {
                let most = self.sealed.borrow().0.saturating_sub(first.0) + 2;
                let (to, follow) = (&self.members[member], Follow { first, most });
                let reply = match self.roster().cluster_version >= ClusterVersion::V10 {
                    true => self.rpc.call(to, &FollowAbridged(follow)).await.map(|it| it.map(Epochs::Abridged)),
                    false => self.rpc.call(to, &follow).await.map(|followed| match followed {
                        Followed::Epochs(epochs) => Some(Epochs::Whole(epochs)),
                        Followed::BelowHorizon => None,
                    }),
                };
                match reply {
                    Ok(Some(Epochs::Whole(epochs))) if epochs.is_empty() => {}
                    Ok(Some(Epochs::Abridged(epochs))) if epochs.is_empty() => {}
                    Ok(epochs) => return Some((member, epochs?)),
                    Err(_) => sleep(HEDGE).await,
                }
            }
        };
        let (member, epochs) = (0..self.members.len()).map(ask).collect::<FuturesUnordered<_>>().next().await??;
        self.following.lock().quickest = Some(member);
        let epochs = match epochs {
            Epochs::Whole(epochs) => epochs,
            Epochs::Abridged(epochs) => self.complete(epochs).await?,
        };
        self.learn_sealed(epochs.last()?.head.epoch);
        Some(epochs)
    }

    /// Gives epochs their mappings back. It fetches those of the first alone, and ends before any other that lacks one.
    async fn complete(&self, abridged: Vec<Arc<AbridgedEpoch>>) -> Option<Vec<Arc<Sealed>>> {
        self.learn_sealed(abridged.last()?.sealed.head.epoch);
        let mut epochs = Vec::new();
        for AbridgedEpoch { sealed, unchanged_since } in abridged.iter().map(Arc::as_ref) {
            let epoch = sealed.head.epoch;
            let at_hand = |&(id, since): &(IndexId, Epoch)| self.following.lock().mapping(id, since..=epoch);
            let found = unchanged_since.iter().filter_map(at_hand).chain(sealed.indexes.iter().cloned());
            let mut found = BTreeMap::from_iter(found.map(|index| (index.id, index)));
            let missing =
                BTreeSet::from_iter(unchanged_since.iter().map(|it| it.0).filter(|id| !found.contains_key(id)));
            if !missing.is_empty() {
                if !epochs.is_empty() {
                    break;
                }
                let mut draw = DefaultHasher::new();
                (self.rpc.address().to_string(), epoch.0).hash(&mut draw);
                let _downloading = self.following.lock().downloads.clone();
                let fetched: Option<Vec<Arc<Index>>> =
                    self.download(&ReadCarried { epoch, indexes: missing }, draw.finish()).await;
                found.extend(fetched?.into_iter().map(|index| (index.id, index)));
            }
            let indexes = unchanged_since.iter().map(|(id, _)| found.remove(id)).collect::<Option<Vec<_>>>()?;
            let mut following = self.following.lock();
            indexes.iter().zip(unchanged_since).for_each(|(index, &(_, since))| following.keep(index, since..=epoch));
            sealed.head.dropped.iter().for_each(|index| _ = following.mappings.remove(index));
            if epoch.0.is_multiple_of(MAPPINGS_KEPT_FOR) {
                following.mappings.retain(|_, (_, known)| known.end().0 + MAPPINGS_KEPT_FOR > epoch.0);
            }
            epochs.push(Arc::new(Sealed { indexes, ..sealed.clone() }));
        }
        Some(epochs)
    }
}
