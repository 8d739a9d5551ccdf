//! Keeps proposals of a later cluster version out of the log, where they would stop every member of an older build.

use crate::proposal::{Intent, Proposal};
use crate::replication::ReplicationChange;
use epochal_compat::{ClusterVersion, Supported, version_of};
use epochal_model::ErrorKind;

/// The proposal as every member of a cluster at this version can read it, or else its refusal.
pub(super) fn fit(proposal: Proposal, version: ClusterVersion) -> Proposal {
    if version == ClusterVersion::NEWEST {
        return proposal;
    }
    let needed = first_version(&proposal.intent).max(version_of(&proposal));
    if needed <= version {
        return proposal;
    }
    let reason = format!("this request takes cluster version {needed}; finish the upgrade first");
    Proposal::new(proposal.id, proposal.deadline, Intent::Refuse(ErrorKind::IllegalArgument.because(reason)))
}

/// The first version that is served and has this kind of intent.
fn first_version(intent: &Intent) -> ClusterVersion {
    use Intent::*;
    match intent {
        ChangeReplication(ReplicationChange::PromoteWithoutDeletes | ReplicationChange::Fence(_)) => {
            ClusterVersion::V11
        }
        ChangeJob(_, crate::JobChange::HoldDelayed(..)) => ClusterVersion::V11,
        ChangeReplication(_) | PinPresent(..) => ClusterVersion::V10,
        Write(_)
        | CreateIndex(..)
        | DeleteIndex(_)
        | Remap(..)
        | RemapAll(_)
        | ChangeAliases(_)
        | ChangeSettings(..)
        | PlaceTerm(..)
        | MarkFilter(..)
        | SetCommonWords(..)
        | SettleTerm(..)
        | Regroup { .. }
        | SwitchGroups(..)
        | OpenPin { .. }
        | OpenPointInTime { .. }
        | ClosePointsInTime(_)
        | ClosePin(_)
        | RefusePins(_)
        | Attach(..)
        | Repartition { .. }
        | AdvanceTransfer(_)
        | PutTemplate { .. }
        | DeleteTemplates(..)
        | Refuse(_)
        | Bookmark(_)
        | Nothing
        | Tick(_)
        | CreateToFill(..)
        | ChangeFills(_)
        | AdvanceConversion(..)
        | KeepStep(_)
        | ChangeJob(..)
        | DropVolumes(..)
        | OpenScroll { .. }
        | StoreScript(..)
        | ChangeKey(..)
        | SetRepository(..)
        | PlaceUnmarked(..)
        | SliceById(_) => Supported::BUILD.oldest,
    }
}
