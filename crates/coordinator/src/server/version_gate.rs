//! Keeps proposals of a later cluster version out of the log, where they would stop every member of an older build.

use crate::proposal::{Intent, Proposal};
use crate::roster::{Change, Roster};
use epochal_compat::{ClusterVersion, version_of};
use epochal_model::{ErrorKind, Order};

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

/// Refuses an order while a cluster of version 6 is being raised, unless it is the one that ends that. The old build could not
/// read it, and is the only one that serves until then.
pub(super) fn check(change: &Change, roster: &Roster) -> Result<(), String> {
    match change {
        _ if roster.cluster_version != ClusterVersion::V6 => Ok(()),
        Change::OrderFor(_, Order::FinishUpgrade) => roster.check_all_support(ClusterVersion::V7),
        Change::OrderFor(..) => {
            Err("a cluster of version 6 takes no order until all of its nodes have started on this build. \
                 To remove one, start the others on the old build again"
                .into())
        }
        _ => Ok(()),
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
    fn a_cluster_of_version_6_logs_no_order_but_one_that_raises_it() {
        let mut roster = Roster::default();
        roster.set_cluster_version(ClusterVersion::V6);
        let (name, zone, address) = ("c2".into(), "c".into(), "c2:1".into());
        let node = roster.enter(epochal_model::Member { name, zone, address, roles: Default::default() }, None, true);
        let orders = [Order::Remove(vec!["c2".into()]), Order::FinishUpgrade];
        let taken = |roster: &Roster| orders.clone().map(|it| check(&Change::OrderFor(1, it), roster).is_ok());
        assert_eq!(taken(&roster), [false, false]);
        roster.note_versions(node, epochal_compat::Supported::WHILE_RAISING);
        assert_eq!(taken(&roster), [false, true]);
        roster.set_cluster_version(ClusterVersion::V7);
        assert_eq!(taken(&roster), [true, true]);
    }

    #[test]
    fn an_intent_is_refused_before_its_version() {
        let forget = || Intent::StoreScript("ranking".into(), None, Default::default());
        assert_eq!(refusal(forget(), ClusterVersion::V7), Some(ErrorKind::IllegalArgument));
        assert_eq!(refusal(forget(), ClusterVersion::V8), None);
    }
}
