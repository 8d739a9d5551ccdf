//! An operator's orders to change the cluster.

use super::outcome_unknown;
use crate::{Gateway, deadline, no_majority};
use epochal_coordinator::Unanswered;
use epochal_model::{Error, ErrorKind, Order};
use std::time::Duration;

impl Gateway {
    /// Has a change to the cluster begun. [`Gateway::status`] shows how it goes on.
    pub async fn order(&self, order: Order, timeout: Duration) -> Result<(), Error> {
        self.order_for(None, order, timeout).await
    }

    /// The same, but a conflict once the roster is past a [version](Gateway::roster_version), if only by this very order.
    pub async fn order_for(&self, roster_version: Option<u64>, order: Order, timeout: Duration) -> Result<(), Error> {
        let by = deadline(timeout);
        match self.0.coordinator.order(order, roster_version, by).await {
            Ok(Err(reason)) if roster_version.is_some_and(|version| version < self.roster_version()) => {
                Err(ErrorKind::VersionConflict.because(reason))
            }
            Ok(outcome) => outcome.map_err(|reason| ErrorKind::IllegalArgument.because(reason)),
            Err(Unanswered::NeverSealed | Unanswered::PutOff(_)) => Err(no_majority()),
            Err(Unanswered::Unknown) => Err(outcome_unknown()),
        }
    }

    /// A status with this [`roster_version`](epochal_model::Status::roster_version) or a later one shows every order that
    /// this gateway has acknowledged.
    pub fn roster_version(&self) -> u64 {
        self.0.coordinator.roster().version
    }
}
