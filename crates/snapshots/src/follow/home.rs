//! Keeps the followers of a cluster from one of its *copies*, which has the same number, repositories and jobs.
//!
//! Nothing on a disk tells the two apart, but a copy has seeds of its own. So a backup is *in doubt* once most members have new
//! addresses at once, or once it finds that another cluster writes its stream. It goes on, but no follower takes its segments,
//! and it lights no beacon. A cluster that has merely moved looks the same, so its operator ends the doubt by registering the repository again.

use epochal_compat::ClusterVersion;
use epochal_gateway::Gateway;
use serde::{Deserialize, Serialize};

pub const ADVICE: &str =
    "If the source has only moved to new addresses, or is the original, register the repository there again";

/// Where a cluster is, since one registration of a repository. It is empty before cluster version 11.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Home {
    /// Drawn at random.
    registration: u64,
    /// Those of the members, by their seats.
    addresses: Vec<String>,
    is_in_doubt: bool,
}

/// What a backup has to do about its [`Home`].
pub enum Finding {
    Nothing,
    /// It has come to be in doubt.
    MayBeACopy,
    /// Its followers need a snapshot to go on from.
    IsVouchedFor,
}

impl Home {
    /// For a repository that is being registered.
    pub fn new(gateway: &Gateway) -> Home {
        addresses(gateway).map_or_else(Home::default, |addresses| Home {
            registration: gateway.host().random(),
            addresses,
            is_in_doubt: false,
        })
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    pub fn doubt(&mut self) {
        self.is_in_doubt = !self.addresses.is_empty();
    }

    pub fn warn(&self, repository: &str) {
        if self.is_in_doubt {
            tracing::warn!("this cluster may be a copy, so no follower of [{repository}] takes its writes. {ADVICE}");
        }
    }

    /// Brings it up to date with the cluster, and with the repository's own.
    pub fn update(&mut self, gateway: &Gateway, registered: &Home) -> Finding {
        let Some(present) = addresses(gateway) else { return Finding::Nothing };
        let was_in_doubt = self.is_in_doubt;
        if self.registration != registered.registration {
            self.clone_from(registered);
        }
        let former = std::mem::replace(&mut self.addresses, present);
        let moves = former.iter().zip(&self.addresses).filter(|(former, present)| former != present).count();
        if moves > former.len() / 2 {
            self.is_in_doubt = true;
            Finding::MayBeACopy
        } else if was_in_doubt && !self.is_in_doubt {
            Finding::IsVouchedFor
        } else {
            Finding::Nothing
        }
    }
}

fn addresses(gateway: &Gateway) -> Option<Vec<String>> {
    (gateway.known_cluster_version() >= ClusterVersion::V11).then(|| gateway.known_addresses_of_members())
}
