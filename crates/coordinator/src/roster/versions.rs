//! The cluster version, and the nodes' part in raising it.
//!
//! ```text
//!   at N, with old builds   --restart each node-->  at N, with old and new builds --finish-->  at N + 1
//!                           <------go back--------
//! ```
//!
//! Each node says what it supports whenever it registers. Registering and finishing are both entries of the log, so one
//! comes first: either a node that has gone back keeps the upgrade from being finished, or it is refused.

use super::Roster;
use epochal_compat::{ClusterVersion, Supported};
use epochal_events::{Event, emit};
use epochal_model::NodeId;

/// How many nodes a refusal names.
const MAX_NAMED: usize = 10;

impl Roster {
    /// What a node supported when it last registered.
    pub fn versions(&self, node: NodeId) -> Supported {
        self.entry(node).versions
    }

    /// The version that some node has been upgraded for, if the cluster is not at that yet.
    pub fn next_version(&self) -> Option<ClusterVersion> {
        self.members().map(|(node, _)| self.versions(node).newest).max().filter(|&next| next > self.cluster_version)
    }

    pub(crate) fn note_versions(&mut self, node: NodeId, versions: Supported) {
        self.entry_mut(node).versions = versions;
        self.version += 1;
    }

    /// Names the nodes that do not support a version. One that is down counts too, since it may hold the only other copy
    /// of something.
    pub fn check_all_support(&self, next: ClusterVersion) -> Result<(), String> {
        let behind = self.members().filter(|&(node, _)| self.versions(node).newest < next);
        let names = Vec::from_iter(behind.map(|(_, member)| member.name.as_str()));
        if !names.is_empty() {
            let more = if names.len() > MAX_NAMED { " and more" } else { "" };
            let names = names[..names.len().min(MAX_NAMED)].join(", ");
            return Err(format!("not every node supports cluster version {next}: upgrade or remove {names}{more}"));
        }
        Ok(())
    }

    pub(super) fn finish_upgrade(&mut self) -> Result<(), String> {
        let Some(next) = self.next_version() else { return Ok(()) };
        self.check_all_support(next)?;
        self.set_cluster_version(next);
        Ok(())
    }

    /// For a look at a log that may not be committed. The cluster version decides which of its later registrations were refused.
    /// One that this build does not serve is kept, since it tells that the log has commands of that version.
    pub(crate) fn replay_end_of_upgrade(&mut self) {
        let next = self.next_version().filter(|&next| self.check_all_support(next).is_ok());
        if let Some(next) = next.filter(|_| self.cluster_version >= Supported::BUILD.oldest) {
            self.cluster_version = next;
        }
    }

    pub(crate) fn set_cluster_version(&mut self, version: ClusterVersion) {
        tracing::debug!(version = version.0, "the cluster version is set");
        emit(Event::VersionSet(version.0));
        self.cluster_version = version;
    }
}
