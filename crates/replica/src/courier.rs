//! Carries a search's [`Journey`] from group to group, and its log straight back to the gateway.
//!
//! Nothing on the way is acknowledged or tried again. The gateway chooses the replicas and watches all of them, and if the
//! log is late it makes the journey itself, step by step, with all the hedging of [`Routes`].

use crate::messages::{Forward, Refusal, Return, Setback};
use crate::replica::Replica;
use crate::routes::Routes;
use epochal_model::{Epoch, Error, GroupId, IndexId, NodeId, ReplicaSet};
use epochal_platform::{Host, rpc::Rpc};
use epochal_search::{Journey, Log, Next};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::oneshot;

/// A gateway's end of its journeys.
pub struct Courier {
    rpc: Rpc,
    routes: Arc<Routes>,
    /// It starts at random, so that a log for an earlier process at this address is not taken for one of ours.
    next_number: AtomicU64,
    awaited: Mutex<BTreeMap<u64, Awaited>>,
}

struct Awaited {
    /// The branches that have come.
    log: Option<Log>,
    done: oneshot::Sender<Result<Log, Setback>>,
}

impl Courier {
    /// Starts taking the logs that groups return.
    pub fn start(host: &Host, rpc: &Rpc, routes: &Arc<Routes>) -> Arc<Courier> {
        let (next_number, awaited) = (AtomicU64::new(host.random()), Mutex::default());
        let courier = Arc::new(Courier { rpc: rpc.clone(), routes: routes.clone(), next_number, awaited });
        rpc.serve_with(&courier, |courier, returned: Return| async move { courier.receive(returned) });
        courier
    }

    /// Sends a journey on its way. If it fails or is late, `escort` is to make it by other means.
    pub async fn send<F: Future<Output = Result<Log, Error>>>(
        &self,
        index: IndexId,
        epoch: Epoch,
        journey: Journey,
        escort: impl FnOnce(Journey) -> F,
    ) -> Result<Log, Error> {
        let roster = self.routes.roster();
        let best = |group| Some((group, *self.routes.best_first(&roster, ReplicaSet::Group(group)).first()?));
        let Some(chosen) = journey.groups().map(best).collect::<Option<SmallVec<[(GroupId, NodeId); 8]>>>() else {
            return escort(journey).await;
        };
        let number = self.next_number.fetch_add(1, Relaxed);
        let (done, mut returned) = oneshot::channel();
        self.awaited.lock().insert(number, Awaited { log: None, done });
        let _forgets = Forgets(self, number);

        let addresses = chosen[1..].iter().map(|&(group, node)| (group, roster.address(node).clone())).collect();
        let forward = Forward { gateway: self.rpc.address().clone(), number, index, epoch, addresses, journey };
        if !self.rpc.tell(roster.address(chosen[0].1), &forward) {
            return escort(forward.journey).await;
        }
        let nodes: SmallVec<[NodeId; 8]> = chosen.iter().map(|&(_, node)| node).collect();
        tokio::select! {
            biased;
            returned = &mut returned => {
                match returned {
                    Ok(Ok(log)) => return Ok(log),
                    Ok(Err(Setback::Behind(behind))) => {
                        let replicas = chosen.iter().filter(|&&(group, _)| group == behind);
                        replicas.for_each(|&(group, node)| self.routes.shun(ReplicaSet::Group(group), node));
                    }
                    Ok(Err(Setback::Other)) | Err(_) => {}
                }
                tracing::debug!("a journey met with a setback");
                return escort(forward.journey).await;
            }
            () = self.routes.lose_patience_with_any(&roster, &nodes) => tracing::debug!("a journey is overdue"),
        }
        let mut escorted = pin!(escort(forward.journey));
        tokio::select! {
            biased;
            Ok(Ok(log)) = returned => Ok(log),
            log = &mut escorted => {
                self.routes.refund_hedge();
                log
            }
        }
    }

    fn receive(&self, Return { number, branch }: Return) {
        let mut awaited = self.awaited.lock();
        let Some(Awaited { log, done }) = awaited.remove(&number) else { return };
        match branch.map(|branch| log.into_iter().fold(branch, |branch, log| log.join(branch))) {
            Ok(log) if !log.is_whole() => drop(awaited.insert(number, Awaited { log: Some(log), done })),
            ended => {
                drop(awaited);
                let _ = done.send(ended);
            }
        }
    }
}

/// Stops waiting for a journey, however its search ends.
struct Forgets<'a>(&'a Courier, u64);

impl Drop for Forgets<'_> {
    fn drop(&mut self) {
        self.0.awaited.lock().remove(&self.1);
    }
}

/// A group's part: takes the step that is due, and sends on what comes of it.
pub(crate) async fn carry(rpc: &Rpc, replica: Result<Arc<Replica>, Refusal>, forward: Forward) {
    let Forward { gateway, number, index, epoch, addresses, journey } = forward;
    let address = |of| addresses.iter().find(|&&(group, _)| group == of).map(|(_, address)| address);
    let answer = async {
        let replica = replica?;
        let snapshot = crate::group::snapshot_for_step(&replica, index, epoch).await?;
        Ok(replica.store.read(|| epochal_search::answer(&snapshot, journey.step()))?)
    };
    let next = match answer.await {
        Ok(answer) => answer
            .and_then(|answer| journey.after(answer, |group| address(group).is_some_and(|it| rpc.is_connected(it))))
            .map_err(|_| Setback::Other),
        Err(Refusal::Behind) => Err(Setback::Behind(journey.group())),
        Err(Refusal::Collected) => Err(Setback::Other),
    };
    let send_on = |journey: Journey| {
        tracing::trace!("sent a journey on");
        let (to, gateway, addresses) = (address(journey.group()), gateway.clone(), addresses.clone());
        to.is_some_and(|to| rpc.tell(to, &Forward { gateway, number, index, epoch, addresses, journey }))
    };
    let branch = match next {
        Ok(Next::Onward(branches)) => match branches.into_iter().all(send_on) {
            true => return,
            false => Err(Setback::Other),
        },
        Ok(Next::Back(log)) => Ok(log),
        Err(setback) => Err(setback),
    };
    rpc.tell(&gateway, &Return { number, branch });
}
