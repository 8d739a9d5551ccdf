//! Asks the members whether a replica's last epoch is of this cluster's history. See [`crate::state::eras`].

use super::Client;
use crate::messages::{CheckHistory, History};
use crate::tuning::client::{CALM_RETRY, RETRY};
use epochal_model::{Epoch, Era};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::sleep;

impl Client {
    /// The first verdict that a member gives, however long that takes. It needs cluster version 10.
    pub async fn check_history(&self, epoch: Epoch, era: Era) -> History {
        let request = &CheckHistory(epoch, era);
        let ask = async |member| loop {
            match self.rpc.call(member, request).await {
                Ok(Some(verdict)) => return verdict,
                Ok(None) => sleep(RETRY).await,
                Err(_) => sleep(CALM_RETRY).await,
            }
        };
        FuturesUnordered::from_iter(self.members.iter().map(ask)).next().await.expect("there is a member")
    }
}
