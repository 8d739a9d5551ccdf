//! Fences a source once one of its repositories has a follower's claim. `testing/spec/src/promotion.rs` is the model.
//!
//! The backup's job looks at each turn. While it is behind, as when it cannot write, every gateway [watches](watch) in its stead.

use crate::Snapshots;
use crate::format::*;
use crate::repository::Repository;
use crate::store::{Store, is_damage};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::Result;
use epochal_gateway::{Gateway, ReplicationChange, ReplicationEffect};
use std::time::Duration;
use tokio::time::sleep;

const BETWEEN_LOOKS: Duration = Duration::from_secs(2);

/// A [`Successor`], as far as it can be read.
pub struct Claim {
    successor: Option<u64>,
    stream: Option<String>,
}

impl Claim {
    /// Looks once, unless the cluster is fenced already. A failure says nothing of whether there is one.
    pub async fn find(gateway: &Gateway, store: &Store) -> Result<Option<Claim>> {
        let may_be =
            gateway.known_cluster_version() >= ClusterVersion::V10 && gateway.known_replication().fenced.is_none();
        let Some(cluster) = gateway.cluster().filter(|_| may_be) else { return Ok(None) };
        match store.peek(&successor_path(cluster)).await {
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
