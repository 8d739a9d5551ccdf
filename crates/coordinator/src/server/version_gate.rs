//! Keeps proposals of a later cluster version out of the log, where they would stop every member of an older build.

use crate::proposal::{Intent, Proposal};
use epochal_compat::{ClusterVersion, version_of};
use epochal_model::ErrorKind;

/// The proposal as every member of a cluster at this version can read it, or else its refusal.
pub(super) fn fit(mut proposal: Proposal, version: ClusterVersion) -> Proposal {
    // There is no refusal before version 7, but nor does a gateway of this build propose anything then.
    if !(ClusterVersion::V7..ClusterVersion::NEWEST).contains(&version) {
        return proposal;
    }
    proposal.fit_refusal_to(version);
    let needed = first_version(&proposal.intent).max(version_of(&proposal));
    if needed <= version {
        return proposal;
    }
    let reason = format!("this request takes cluster version {needed}; finish the upgrade first");
    Proposal::new(proposal.id, proposal.deadline, Intent::Refuse(ErrorKind::IllegalArgument.because(reason)))
}

impl Proposal {
    /// Gives a refusal a kind of error that this version has.
    pub(crate) fn fit_refusal_to(&mut self, version: ClusterVersion) {
        if let Intent::Refuse(error) = &mut self.intent {
            error.kind = error.kind.at(version);
        }
    }
}

/// The first version that is served and has this kind of intent.
fn first_version(intent: &Intent) -> ClusterVersion {
    use Intent::*;
    match intent {
        KeepStep(step) if matches!(step.effect, Some(crate::JobEffect::Reveal(..))) => ClusterVersion::V9,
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
        | Tick(_) => ClusterVersion::V7,
        CreateToFill(..)
        | ChangeFills(_)
        | AdvanceConversion(..)
        | KeepStep(_)
        | ChangeJob(..)
        | DropVolumes(..)
        | OpenScroll { .. }
        | StoreScript(..)
        | ChangeKey(..)
        | SetRepository(..)
        | PlaceUnmarked(..) => ClusterVersion::V8,
        SliceById(_) => ClusterVersion::V9,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proposal::ProposalId;

    fn refusal(intent: Intent, version: ClusterVersion) -> Option<ErrorKind> {
        let proposal = Proposal::new(ProposalId { gateway: 1, number: 1 }, Default::default(), intent);
        let Intent::Refuse(error) = fit(proposal, version).intent else { return None };
        Some(error.kind)
    }

    #[test]
    fn a_refusal_is_logged_with_a_kind_that_the_version_has() {
        let missing = || Intent::Refuse(ErrorKind::ScriptMissing.because("no such script"));
        assert_eq!(refusal(missing(), ClusterVersion::V7), Some(ErrorKind::IllegalArgument));
        assert_eq!(refusal(missing(), ClusterVersion::V8), Some(ErrorKind::ScriptMissing));
    }

    #[test]
    fn an_intent_is_refused_before_its_version() {
        let forget = || Intent::StoreScript("ranking".into(), None, Default::default());
        assert_eq!(refusal(forget(), ClusterVersion::V7), Some(ErrorKind::IllegalArgument));
        assert_eq!(refusal(forget(), ClusterVersion::V8), None);
    }
}
