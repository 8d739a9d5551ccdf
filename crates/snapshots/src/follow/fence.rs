//! Fences a source once one of its repositories has a follower's claim. `testing/spec/src/promotion.rs` is the model.
//!
//! The backup's job looks at each turn. While it is behind, as when it cannot write, every gateway [watches](watch) in its stead.

use crate::format::*;
use crate::repository::Repository;
use crate::store::{Store, is_damage};
use crate::{Settings, Snapshots};
use epochal_api::request::Request;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::Result;
use epochal_gateway::{Gateway, ReplicationChange, ReplicationEffect};
use futures::future::join;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// A [`Successor`], as far as it can be read.
pub struct Claim {
    successor: Option<u64>,
    stream: Option<String>,
}

impl Claim {
    /// Looks once. A fenced cluster looks only whether its successor has been forced since. A failure says nothing of whether there is one.
    pub async fn find(gateway: &Gateway, store: &Store) -> Result<Option<Claim>> {
        let (may_be, known) = (gateway.known_cluster_version() >= ClusterVersion::V10, gateway.known_replication());
        let Some(cluster) = gateway.cluster().filter(|_| may_be) else { return Ok(None) };
        if known.fenced.is_some() {
            let Some(planned) = known.successor.0 else { return Ok(None) };
            let forced = Claim::at(store, forced_successor_path(cluster)).await?;
            return Ok(forced.filter(|it| it.successor == Some(!planned)));
        }
        match join(Claim::at(store, forced_successor_path(cluster)), Claim::at(store, successor_path(cluster))).await {
            (Ok(Some(forced)), _) | (_, Ok(Some(forced @ Claim { stream: None, .. }))) => Ok(Some(forced)),
            (forced, planned) => forced.and(planned),
        }
    }

    async fn at(store: &Store, path: String) -> Result<Option<Claim>> {
        match store.peek(&path).await {
            Ok(found) => Ok(found.map(|it: Successor| Claim { successor: Some(it.name()), stream: it.stream })),
            // Its follower may be taking writes.
            Err(failure) if is_damage(&failure) => Ok(Some(Claim { successor: None, stream: None })),
            Err(failure) => Err(failure),
        }
    }

    /// `saved` is the stream that has just been saved to, if there is one. A follower that waits for the source's last writes gets
    /// no fence unless it can have those, or neither cluster would take any.
    pub fn holds(&self, saved: Option<&str>) -> bool {
        self.stream.as_deref().is_none_or(|wanted| Some(wanted) == saved)
    }

    pub fn effect(&self, gateway: &Gateway) -> ReplicationEffect {
        let successor = self.successor.filter(|_| gateway.known_cluster_version() >= ClusterVersion::V11);
        successor.map_or(ReplicationEffect::Fence, ReplicationEffect::FenceFor)
    }
}

/// For a backup that is about to begin. The claim of a successor that has been given up would fence the cluster anew, and would keep
/// other followers from beginning.
pub async fn remove_lifted_claim(
    request: &Request<'_>,
    settings: &Arc<Settings>,
    repository: &Repository,
) -> Result<()> {
    let replication = request.gateway.replication(request.deadline.left()).await?;
    if let Some((lifted, cluster)) = replication.lifted_successor().zip(request.gateway.cluster()) {
        let store = repository.open(settings, request.gateway).await?;
        for path in [successor_path(cluster), forced_successor_path(cluster)] {
            if store.sound_root::<Successor>(&path).await?.is_some_and(|it| it.name() == lifted) {
                store.delete(&path).await?;
            }
        }
    }
    Ok(())
}

pub fn announce(repository: &str) {
    tracing::warn!("a follower of [{repository}] takes this cluster's place, so it takes no more writes");
}

/// It only reads the store, and never ends.
pub async fn watch(Snapshots { settings, gateway, .. }: Snapshots, repository: Repository) {
    let mut opened = None;
    loop {
        let look = async {
            let store = match opened.take() {
                Some(store) => store,
                None => repository.open(&settings, &gateway).await?,
            };
            if let Some(claim) = Claim::find(&gateway, &store).await?.filter(|it| it.holds(None)) {
                announce(&repository.name);
                gateway.change_replication(ReplicationChange::Fence(claim.successor), None, 5 * BETWEEN_LOOKS).await?;
            }
            opened = Some(store);
            Result::Ok(())
        };
        if let Err(failure) = look.await {
            tracing::debug!("it is not known whether a follower has taken this cluster's place: {}", failure.reason);
        }
        sleep(BETWEEN_LOOKS).await;
    }
}
