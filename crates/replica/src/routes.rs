//! Gets an answer from a replica set, whichever of its replicas is dead, frozen or behind.

use crate::messages::Refusal;
use epochal_coordinator::Client;
use epochal_model::{NodeId, ReplicaSet};
use epochal_platform::Host;
use epochal_platform::rpc::{Address, Request, Rpc};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long a replica that was slow or behind is asked last.
const SHUN: Duration = Duration::from_millis(300);
/// The pause before a replica that has failed is asked again.
const RETRY: Duration = Duration::from_millis(15);
/// When all replicas are slow, second copies only make them slower. So each small request earns one credit, and a
/// hedge costs this many unless it wins.
const HEDGE_COST: u32 = 20;
/// Enough for all the requests that are under way to a node when it freezes.
const MOST_CREDITS: u32 = 1000 * HEDGE_COST;

/// Sends requests to replica sets: first to the replica in this node's zone, then to the others as need be.
pub struct Routes {
    host: Host,
    rpc: Rpc,
    coordinator: Arc<Client>,
    zone: String,
    shunned_until: Mutex<BTreeMap<(ReplicaSet, NodeId), Duration>>,
    credits: AtomicU32,
}

/// When to ask a second replica without giving up on the first.
#[derive(Clone, Copy)]
pub enum Hedge {
    /// The request is small, and somebody is waiting for it.
    Soon,
    /// The reply may be large, or take a while to make.
    Late,
    /// The request is expensive, and is expected to be slow.
    IfSilent,
}

impl Routes {
    /// Routes for a node in this zone.
    pub fn new(host: &Host, rpc: &Rpc, coordinator: &Arc<Client>, zone: &str) -> Arc<Routes> {
        let (host, rpc, coordinator) = (host.clone(), rpc.clone(), coordinator.clone());
        let (shunned_until, credits) = (Mutex::default(), AtomicU32::new(MOST_CREDITS));
        Arc::new(Routes { host, rpc, coordinator, zone: zone.into(), shunned_until, credits })
    }

    /// The zone that is asked first.
    pub fn zone(&self) -> &str {
        &self.zone
    }

    /// Asks until some replica answers, or says that what is asked for has been collected; then gives `None`.
    /// It never gives up otherwise, so the caller sets the time limit.
    pub async fn ask<T, R>(&self, set: ReplicaSet, request: &R, hedge: Hedge) -> Option<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        self.ask_when_due(set, request, hedge, || async {}).await
    }

    /// Like [`Routes::ask`], for a request that waits for news. Silence is held against a replica only once `due`.
    pub(crate) async fn ask_when_due<T, R, Due: Future>(
        &self,
        set: ReplicaSet,
        request: &R,
        hedge: Hedge,
        due: impl Fn() -> Due,
    ) -> Option<T>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let (mut patience, rounds_for_the_busy) = match hedge {
            Hedge::Soon => (Duration::from_millis(20), 4),
            Hedge::Late => (Duration::from_millis(50), 1),
            Hedge::IfSilent => (Duration::from_millis(50), 40),
        };
        // There are only so many of the others for each epoch or gateway, whatever the load.
        let is_rationed = matches!(hedge, Hedge::Soon);
        self.earn(is_rationed.into());
        let (mut version, mut idle) = (self.coordinator.roster().version, self.best_first(set));
        let mut untried = idle.len();
        let mut waiting: Vec<(NodeId, Address)> = Vec::new();
        let mut calls = FuturesUnordered::new();
        loop {
            if !idle.is_empty() {
                let (node, address) = idle.remove(0);
                let call = match hedge {
                    Hedge::Soon | Hedge::IfSilent => self.rpc.call(&address, request).left_future(),
                    Hedge::Late => self.rpc.call_bulk(&address, request).right_future(),
                };
                calls.push(call.map(move |reply| (node, reply)));
                waiting.push((node, address));
                untried = untried.saturating_sub(1);
            }
            let overdue = async {
                due().await;
                self.lose_patience(&waiting, patience, rounds_for_the_busy).await;
                if is_rationed && !idle.is_empty() && !self.pay_for_hedge() {
                    self.lose_patience(&waiting, SHUN, rounds_for_the_busy).await;
                }
            };
            tokio::select! {
                biased;
                Some((node, reply)) = calls.next() => {
                    let place = waiting.iter().position(|(asked, _)| *asked == node).expect("it was asked");
                    match reply {
                        Ok(Ok(answer)) => {
                            waiting[..place].iter().for_each(|(outrun, _)| self.shun(set, *outrun));
                            self.earn(if is_rationed { place as u32 * HEDGE_COST } else { 0 });
                            return Some(answer);
                        }
                        Ok(Err(Refusal::Collected)) => return None,
                        Ok(Err(Refusal::Behind)) | Err(_) => self.shun(set, node),
                    }
                    waiting.remove(place);
                    let roster = self.coordinator.roster();
                    idle.push((node, roster.address(node).clone()));
                    if std::mem::replace(&mut version, roster.version) != roster.version {
                        idle = self.best_first(set);
                        idle.retain(|(node, _)| waiting.iter().all(|(asked, _)| asked != node));
                    }
                    if untried == 0 {
                        tokio::time::sleep(RETRY).await;
                    }
                }
                () = overdue => {
                    // If a second replica is slow as well, then probably the request is, and more copies only add load.
                    patience = (patience * 2).min(SHUN);
                }
            }
        }
    }

    fn earn(&self, credits: u32) {
        if credits > 0 && self.credits.load(Relaxed) < MOST_CREDITS {
            self.credits.fetch_add(credits, Relaxed);
        }
    }

    fn pay_for_hedge(&self) -> bool {
        self.credits.fetch_update(Relaxed, Relaxed, |credits| credits.checked_sub(HEDGE_COST)).is_ok()
    }

    /// Waits for one round of `patience` if the replicas that were asked fall silent, and for `rounds` if they are
    /// only busy. When all are busy, a second copy of each slow request would make them busier still.
    async fn lose_patience(&self, waiting: &[(NodeId, Address)], patience: Duration, rounds: u32) {
        for _ in 0..rounds {
            tokio::time::sleep(patience / 2).await;
            waiting.iter().for_each(|(_, address)| self.rpc.suspect(address));
            tokio::time::sleep(patience / 2).await;
            if !waiting.iter().any(|(_, address)| self.rpc.is_responsive(address)) {
                return;
            }
        }
    }

    /// The set's replicas, most promising first.
    pub(crate) fn best_first(&self, set: ReplicaSet) -> Vec<(NodeId, Address)> {
        let (roster, now) = (self.coordinator.roster(), self.host.now());
        let mut replicas: Vec<_> =
            roster.replicas(set).iter().map(|&node| (node, roster.address(node).clone())).collect();
        // Each zone falls back on the next, so that their hedges do not all land on one.
        let own = replicas.iter().position(|(node, _)| roster.member(*node).zone == self.zone);
        replicas.rotate_left(own.unwrap_or(0));
        let doubt = |(node, address): &(NodeId, Address)| {
            let shunned = self.shunned_until.lock().get(&(set, *node)).is_some_and(|&until| now < until);
            (!self.rpc.is_responsive(address), shunned)
        };
        if replicas.first().is_some_and(|first| doubt(first) != (false, false)) {
            replicas.sort_by_cached_key(doubt);
        }
        replicas
    }

    fn shun(&self, set: ReplicaSet, node: NodeId) {
        self.shunned_until.lock().insert((set, node), self.host.now() + SHUN);
    }
}
