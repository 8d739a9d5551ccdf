//! Has a follower's clients read its [sync points](SyncPoint), and gives its source what a follower needs to know.

use crate::watermark::View;
use crate::{Gateway, Pin, Read, ReadOptions, Reader, deadline, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{
    Blueprint, GlobalState, IndexBlueprint, Intent, KeyPage, Replication, ReplicationChange, Revision, SyncPoint,
    no_sync_point,
};
use epochal_model::{
    Alias, Epoch, Error, ErrorKind, IdempotencyKey, Index, IndexTemplate, KeyTag, ReplicaSet, Sharding,
};
use epochal_routes::Hedge;
use epochal_routes::messages::{Fruitless, ListFruitless};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// How often a read looks for the source's epoch that it waits for.
const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// Whose reads a gateway makes. It matters only on a follower, and on a fenced source.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Caller {
    Client,
    Job,
    Cluster,
}

impl Gateway {
    /// One that needs no `min_epoch` on a follower or on a fenced source, whose backup must go on.
    pub fn for_job(&self) -> Gateway {
        Gateway { 4: Caller::Job, ..self.clone() }
    }

    /// One for the cluster's own work. Even on a follower it reads the present, which may be no epoch of the source.
    pub fn at_present(&self) -> Gateway {
        Gateway { 4: Caller::Cluster, ..self.clone() }
    }

    /// With every change that has been acknowledged. A promotion that is not confirmed yet is waited for.
    pub async fn replication(&self, timeout: Duration) -> Result<Arc<Replication>, Error> {
        let read = async {
            let replication = self.0.watermarks.fresh().await?.catalog.replication.0.clone();
            if let Some(promotion) = replication.following.as_ref().and_then(|it| it.promotion) {
                self.0.watermarks.confirm(promotion.epoch).await;
            }
            Ok(replication)
        };
        timeout_at(deadline(timeout), read).await.map_err(|_| no_majority())?
    }

    /// Refuses a client's change on a follower or a fenced source. It comes before any name is looked up, since the other cluster
    /// may have what this one lacks. A fenced source lets a retry pass, whose result only it can give.
    pub async fn check_takes_changes(&self, key: Option<IdempotencyKey>, timeout: Duration) -> Result<(), Error> {
        let by = deadline(timeout);
        let replication = self.replication(timeout).await?;
        let Err(refusal) = replication.check_takes_writes() else { return Ok(()) };
        let Some(key) = key.filter(|_| replication.follower().is_none()) else { return Err(refusal) };
        match self.is_decided(key, by.saturating_duration_since(Instant::now())).await {
            Ok(false) => Err(refusal),
            // Each endpoint has its own way to bind a key to its request.
            Ok(true) | Err(Error { kind: ErrorKind::KeyReused, .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// The index templates for a client, as any other read gives what it has found.
    pub async fn read_templates(&self, options: ReadOptions) -> Result<Read<Vec<Arc<IndexTemplate>>>, Error> {
        let by = deadline(options.timeout);
        let look =
            |reader: Reader| async move { Ok((reader.templates().to_vec(), reader.later_change_of_templates())) };
        loop {
            let read = self
                .read(ReadOptions { timeout: by.saturating_duration_since(Instant::now()), ..options }, look)
                .await?;
            if let Some(later) = read.value.1 {
                let unconfirmed =
                    |_| ErrorKind::Unavailable.because("a change of the templates has yet to be confirmed");
                timeout_at(by, self.0.watermarks.confirm(later)).await.map_err(unconfirmed)?;
                // A stale answer names its epoch.
                if read.stale {
                    continue;
                }
            }
            return Ok(read.map(|(templates, _)| templates));
        }
    }

    /// By the last catalog that it has seen.
    pub fn known_replication(&self) -> Arc<Replication> {
        self.0.watermarks.last_view().map(|view| view.catalog.replication.0.clone()).unwrap_or_default()
    }

    /// Gives an order to a follower, or to a fenced source.
    pub async fn change_replication(
        &self,
        change: ReplicationChange,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(Intent::ChangeReplication(change), key, timeout).await
    }

    /// The idempotency keys from a number on that were claimed between two epochs, but for those of fruitless tries. The second
    /// must have been read.
    pub async fn key_page(
        &self,
        (after, through): (Option<Epoch>, Epoch),
        from: u64,
        timeout: Duration,
    ) -> Result<KeyPage, Error> {
        let read = async {
            let page = self.0.coordinator.key_page((after, through), from, BTreeSet::new()).await;
            if page.records.is_empty() {
                return Ok(page);
            }
            Ok(match self.fruitless_tries(after).await? {
                fruitless if fruitless.is_empty() => page,
                fruitless => self.0.coordinator.key_page((after, through), from, fruitless).await,
            })
        };
        timeout_at(deadline(timeout), read).await.map_err(|_| no_majority())?
    }

    /// The claims of those [tries](epochal_routes::messages::Attempt) since an epoch. Their results outlast their keys.
    async fn fruitless_tries(&self, after: Option<Epoch>) -> Result<BTreeSet<(Epoch, KeyTag)>, Error> {
        let View { epoch, catalog, .. } = self.0.watermarks.fresh().await?;
        if catalog.cluster_version_at(epoch) < ClusterVersion::V11 {
            return Ok(BTreeSet::new());
        }
        let partitions = self.0.coordinator.roster().layout.as_ref().and_then(|layout| layout.partitions_at(epoch));
        let shares = partitions.ok_or_else(no_majority)?.ids().map(|partition| async move {
            let request = ListFruitless { partition, after, epoch };
            self.0.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Late).await
        });
        let shares: Option<Vec<_>> = join_all(Vec::from_iter(shares)).await.into_iter().collect();
        let mut failed = BTreeMap::<_, u32>::new();
        for (epoch, Fruitless { attempt, writes }) in shares.ok_or_else(no_majority)?.concat() {
            *failed.entry((epoch, attempt)).or_default() += writes;
        }
        failed.retain(|(_, attempt), writes| attempt.writes == *writes);
        Ok(failed.into_keys().map(|(epoch, attempt)| (epoch, attempt.key)).collect())
    }

    #[inline]
    pub(crate) fn needs_sync_point(&self, view: &View) -> bool {
        self.4 != Caller::Cluster && view.catalog.replication.0.following_at(view.epoch).is_some()
    }

    /// Whether its answers are stale because the cluster's successor may have acknowledged later writes.
    #[inline]
    pub(crate) fn is_superseded(&self, view: &View) -> bool {
        self.4 == Caller::Client && view.catalog.replication.0.fenced.is_some()
    }

    /// Gives no sync point, and a fresh view, if the follower is promoted meanwhile.
    pub(crate) async fn await_sync_point(
        &self,
        mut view: View,
        min_epoch: Option<Epoch>,
    ) -> Result<(View, Option<SyncPoint>), Error> {
        while let Some(following) = view.catalog.replication.0.following_at(view.epoch) {
            if min_epoch.is_none() && self.4 == Caller::Client && !following.allows_stale_reads {
                return Err(ErrorKind::Unavailable.because(
                    "this cluster is a follower, whose answers are stale; give a [min_epoch], which may be 0",
                ));
            } else if following.points.is_empty() && following.promotion.is_none() {
                return Err(no_sync_point());
            } else if let Some(point) = following.point_at(view.epoch).filter(|it| Some(it.source_epoch) >= min_epoch) {
                return Ok((view, Some(point)));
            }
            sleep(LOOK_AGAIN).await;
            view = self.0.watermarks.fresh().await?;
        }
        Ok((view, None))
    }

    pub(crate) async fn pin_for_slow_read(&self, by: Instant) -> Result<Pin, Error> {
        match self.4 == Caller::Cluster && self.known_replication().follower().is_some() {
            true => self.0.open_pin(Intent::PinPresent(by - Instant::now(), self.0.host.random()), by).await,
            false => self.0.open_own_pin(by - Instant::now(), by).await,
        }
    }
}

pub(crate) fn superseded() -> Error {
    ErrorKind::Unavailable.because(
        "this cluster is fenced, because its follower has taken its place; read there, or give a [min_epoch], which may be 0",
    )
}

impl Reader {
    /// It may have changed after this reader's epoch.
    pub fn replication(&self) -> &Replication {
        &self.catalog.replication.0
    }

    /// The epoch of its [templates](Reader::templates), if that is after its own.
    pub fn later_change_of_templates(&self) -> Option<Epoch> {
        Some(self.catalog.templates_changed.0).filter(|&changed| changed > self.epoch)
    }

    /// See [`Catalog::check_may_follow`](epochal_coordinator::Catalog::check_may_follow).
    pub fn check_may_follow(&self) -> Result<(), Error> {
        self.catalog.check_may_follow()
    }

    /// All that is defined at its epoch. The templates have no history but these revisions.
    pub fn blueprint(&self, revisions: &[Arc<Revision>]) -> Blueprint {
        let mut aliases = BTreeMap::<_, Vec<Alias>>::new();
        self.aliases().for_each(|(alias, id)| aliases.entry(id).or_default().push(alias.clone()));
        aliases.values_mut().for_each(|own| own.sort());
        let define = |index: Arc<Index>| {
            let Index { id, shards, splits_hot_terms, .. } = *index;
            let blueprint = IndexBlueprint {
                name: index.name.clone(),
                sharding: Sharding { shards, splits_hot_terms },
                schema: index.schema.clone(),
                aliases: aliases.remove(&id).unwrap_or_default(),
                fill: self.catalog.abandoned_fill_at(id, self.epoch),
            };
            (id, blueprint)
        };
        let indexes = self.indexes().into_iter().map(define).collect();
        let mut templates = self.templates().to_vec();
        let later = revisions.iter().rev().take_while(|revision| revision.epoch > self.epoch);
        for (kind, name, former) in later.flat_map(|revision| &revision.templates) {
            templates.retain(|it| (it.kind, &it.name) != (*kind, name));
            templates.extend(former.clone());
        }
        Blueprint { indexes, global: GlobalState { templates, scripts: self.stored_scripts().clone() } }
    }
}
