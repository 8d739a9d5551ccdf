//! Leases for the aliases by which copies replace documents in cluster version 7. [`super::fills`] succeeds them.
//!
//! Such an index is in use, and pays for the alias by keeping its deletions. So that of a copy which was killed must not
//! stay. A copy that was only held up writes by its alias, and so can write nothing once that has gone.

use super::State;
use crate::catalog::Target;
use epochal_compat::ClusterVersion;
use epochal_model::{Alias, AliasChange, FillPhase};
use std::collections::BTreeMap;
use std::time::Duration;

/// From a copy's last write. Its scroll of the source expires sooner.
pub(super) const COPY_LEASE: Duration = Duration::from_secs(30 * 60);

impl State {
    pub(super) fn renew_copies(&mut self, targets: &[Target]) {
        let renewed = self.time() + COPY_LEASE;
        for target in targets {
            if let Some(deadline) = self.copy_deadlines.0.get_mut(&target.name) {
                *deadline = renewed;
            }
        }
    }

    /// Gives each new alias its lease, and removes those whose leases have run out.
    pub(super) fn expire_copies(&mut self) {
        if self.roster.cluster_version != ClusterVersion::V7 {
            return;
        }
        let (now, catalog) = (self.time(), self.catalog.clone());
        let mut deadlines = BTreeMap::new();
        let copies =
            catalog.aliases_at(self.sealed).filter(|(alias, _)| alias.fill_phase() == Some(FillPhase::Replacing));
        for (Alias { name, .. }, index) in copies {
            let deadline = self.copy_deadlines.0.get(name).copied().unwrap_or(now + COPY_LEASE);
            if deadline > now {
                deadlines.insert(name.clone(), deadline);
            } else if let Some(entry) = catalog.entry(index) {
                // If that is refused, the alias gets another lease.
                let _ = self.change_aliases(vec![AliasChange::Remove(entry.index.name.clone(), name.clone())]);
            }
        }
        self.copy_deadlines.0 = deadlines;
    }
}
