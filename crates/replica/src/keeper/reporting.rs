//! Has the coordinator told how far a replica has got: by its relay if it has one, and otherwise by its node.

use crate::context::Context;
use crate::group::relay::relay_of;
use crate::keeper::Keeper;
use crate::keeper::poison::Poison;
use crate::messages::PassOn;
use crate::replica::{Progress, Replica};
use epochal_compat::Since;
use epochal_coordinator::{Incarnation, Report, Roster};
use epochal_model::{Epoch, ReplicaSet};
use epochal_routes::Hedge;
use std::{convert::Infallible, time::Duration};
use tokio::time::timeout;

/// A restarted member of the coordinator knows nothing, so reports are repeated even when there is no news.
pub(crate) const REPORT_AGAIN: Duration = Duration::from_millis(500);

pub(crate) fn relay_for(context: &Context, roster: &Roster, set: ReplicaSet) -> Option<ReplicaSet> {
    let ReplicaSet::Group(group) = set else { return None };
    relay_of(&context.host, roster, group).map(ReplicaSet::Partition)
}

pub(crate) fn report_of(
    context: &Context,
    from: Incarnation,
    set: ReplicaSet,
    replica: &Replica,
    poison: &Poison,
) -> Report {
    // The replica may move on meanwhile. In this order, the report claims no more than it admits to having reported.
    let durable = replica.durable();
    let Progress { applied, logged, .. } = *replica.progress.borrow();
    Report {
        set,
        from,
        durable,
        max_reported: poison.max_reported(applied, logged),
        poison: poison.epoch(),
        registrations: 0,
        roster: context.coordinator.roster().version,
        applied: Since(*replica.fingerprint.lock()),
    }
}

impl Keeper<'_> {
    pub(super) async fn tell_of_progress(&self) -> Infallible {
        let Context { routes, coordinator, progressed, .. } = self.context;
        let mut rosters = coordinator.rosters();
        progressed.notify_one();
        loop {
            let relay = relay_for(self.context, &rosters.borrow_and_update(), self.set);
            let Some(relay) = relay else {
                let durable = self.replica.durable();
                progressed.notify_one();
                tokio::select! {
                    biased;
                    () = self.moves_on_from(durable) => {}
                    _ = rosters.changed() => {}
                }
                continue;
            };
            let report = report_of(self.context, self.incarnation, self.set, self.replica, self.poison);
            if let Ok(Some(answer)) = timeout(REPORT_AGAIN, routes.ask(relay, &PassOn(report), Hedge::Soon)).await {
                coordinator.learn_sealed(answer.sealed);
                coordinator.learn_roster(answer.roster);
                let _ = timeout(REPORT_AGAIN, self.moves_on_from(report.durable)).await;
            }
        }
    }

    async fn moves_on_from(&self, durable: Option<Epoch>) {
        let mut progress = self.replica.progress.subscribe();
        while self.replica.durable() == durable && progress.changed().await.is_ok() {}
    }
}
