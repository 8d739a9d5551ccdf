//! Keeps a replica from applying an epoch that is older than the versions which this build serves.

use crate::keeper::{Halt, Keeper};
use crate::{group, partition};
use bytes::Bytes;
use epochal_compat::Supported;
use epochal_coordinator::Leftover;
use epochal_model::ReplicaSet;
use epochal_platform::{Dir, Wal};
use std::{io, time::Duration};

/// A peer's checkpoint may be too old as well, for two minutes at most.
const BETWEEN_COPIES: Duration = Duration::from_secs(1);

/// The replicas in a data directory that would replay such an epoch from their own logs. It changes nothing. Blocks.
///
/// One whose files cannot be read is left out. It will be copied from a peer, or find out as it goes.
pub fn leftovers_in(data: &Dir) -> io::Result<Vec<Leftover>> {
    let is_left_over = |name: &String| {
        let is_partition = name.starts_with("partition-");
        (is_partition || name.starts_with("group-"))
            && first_to_replay(data, name).is_ok_and(|it| it.is_some_and(|record| is_too_old(is_partition, &record)))
    };
    Ok(data.list_subdirs()?.into_iter().filter(is_left_over).map(Leftover::Epochs).collect())
}

fn first_to_replay(data: &Dir, name: &str) -> io::Result<Option<Bytes>> {
    let root = data.existing_subdir(name);
    let checkpoint = epochal_store::checkpoint_in(&root.existing_subdir("store"))?;
    Wal::peek(&root.existing_subdir("log"), checkpoint.map(|epoch| epoch.next().0))
}

fn is_too_old(is_partition: bool, record: &[u8]) -> bool {
    let head = if is_partition { partition::head_of(record) } else { group::head_of(record) };
    let version = head.map(|head| head.cluster_version.0);
    version.is_some_and(|version| version < Supported::BUILD.oldest)
}

impl Keeper<'_> {
    /// Has a replica that was away during an earlier upgrade copied from a peer, before such a record gets into its log.
    pub(crate) async fn refuse_old_epochs(&self, records: &[Bytes]) -> Result<(), Halt> {
        // Versions only rise, so the first record after the checkpoint tells.
        let is_first = self.replica.progress.borrow().applied == self.replica.store.checkpoint();
        let is_partition = matches!(self.set, ReplicaSet::Partition(_));
        if is_first && records.first().is_some_and(|record| is_too_old(is_partition, record)) {
            tracing::warn!("{}: its next epoch is too old for this build, so it needs a copy", self.set);
            tokio::time::sleep(BETWEEN_COPIES).await;
            return Err(Halt::LeftBehind);
        }
        Ok(())
    }
}
