//! Hands a sealed batch's results to its requests.

use super::{BatchTask, Sliced};
use crate::Shared;
use crate::relay::ReadAllResults;
use crate::write::retries::{Retry, outcomes};
use epochal_compat::Since;
use epochal_coordinator::{Decision, Outcome, Repeat};
use epochal_model::{Epoch, ErrorKind, ReplicaSet};
use epochal_routes::Hedge;
use epochal_routes::messages::{ItemResult, Kept, ReadResults};
use futures::FutureExt;
use futures::future::{join, join_all};
use std::{collections::BTreeMap, time::Duration};

/// How long a batch waits for a silent relay. Half of it is more than the usual wait, so few batches ping it.
const RESULTS_TIMEOUT: Duration = Duration::from_millis(200);

impl BatchTask {
    /// Waits for the batch's results, and hands each request its own. A retry gets those of its first attempt.
    pub(super) async fn answer(mut self, sliced: Sliced, Decision { epoch, outcome }: Decision) -> Option<()> {
        let Ok(Outcome::Written(repeats)) = outcome else { return None };
        let mut repeats: BTreeMap<u32, Repeat> = repeats.into_iter().collect();
        let mut by_request: Vec<Vec<ItemResult>> = vec![Vec::new(); self.requests.len()];
        let mut requests = Vec::from_iter(std::mem::take(&mut self.requests).into_iter().zip(0..));
        let is_late =
            |number| matches!(repeats.get(&number), Some(Repeat::Refused(it)) if it.kind == ErrorKind::TimedOut);
        // The leader errs on the safe side, so one may have time for another batch. That refuses the others.
        let late = requests.extract_if(.., |(_, number)| is_late(*number)).map(|(request, _)| request);
        self.send_alone(late.filter(|request| request.claim.reopen()).collect());
        let gateway = &*self.gateway;
        let results = gateway.results(&sliced, epoch).await?;

        for result in results {
            by_request.get_mut(result.request as usize)?.push(result);
        }
        let partitions = sliced.partitions;
        let replies = requests.into_iter().map(|(request, number)| {
            let (repeat, results) = (repeats.remove(&number), std::mem::take(&mut by_request[number as usize]));
            async move {
                let (epoch, kept) = match repeat {
                    None => (epoch, Kept { id_seed: request.id_seed, results, ..Kept::default() }),
                    Some(Repeat::Of(first, Since(application))) => {
                        let retry = Retry { key: request.key()?.of_application(application), first, retried: epoch };
                        (first, gateway.kept_results(retry, partitions).await?)
                    }
                    Some(Repeat::Refused(error)) => return request.reply.send(Err(error)).ok(),
                };
                request.reply.send(Ok(outcomes(request.writes, epoch, kept)?)).ok()
            }
        });
        join_all(replies.collect::<Vec<_>>()).await;
        Some(())
    }
}

impl Shared {
    /// Waits until a batch's epoch is confirmed, and gives its results unless they have been collected.
    async fn results(&self, sliced: &Sliced, epoch: Epoch) -> Option<Vec<ItemResult>> {
        let batch = sliced.id;
        let directly = async {
            // Until then a partition may well be applying the epoch, and is not late.
            let confirmed = &self.watermarks.confirm(epoch).shared();
            let results = sliced.slices.keys().map(|&partition| async move {
                let request = ReadResults { partition, epoch, batch };
                let set = ReplicaSet::Partition(partition);
                self.routes.ask_when_due(set, &request, Hedge::Late, || confirmed.clone()).await
            });
            let (results, ()) = join(join_all(results.collect::<Vec<_>>()), confirmed.clone()).await;
            Some(results.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
        };
        if !sliced.is_small() {
            return directly.await;
        }
        let request = || ReadAllResults { epoch, batch, partitions: sliced.slices.keys().copied().collect() };
        self.relay.ask_or(request, Some, RESULTS_TIMEOUT, directly).await
    }
}
