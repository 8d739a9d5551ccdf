//! Tells the coordinator's members how far all of a node's replicas have got.
//!
//! The watermark needs the groups' reports as much as the partitions', and a group is the later to hold an epoch. So the
//! node reports once for each epoch, when the last of its replicas has it, in one write to each member. A replica that is
//! late holds the others' reports back only briefly, and one that is well behind not at all.

use crate::context::Context;
use crate::keeper::reporting::{REPORT_AGAIN, relay_for, report_of};
use crate::node::supervisor::{Ending, Stopped};
use crate::node::tenancy::Supervisors;
use crate::replica::Replica;
use epochal_coordinator::{Incarnation, Receipt, Report};
use epochal_model::{Epoch, ReplicaSet};
use epochal_platform::rpc::Peer;
use futures::future::join_all;
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long news may wait for the node's other replicas.
const MAX_WAIT: Duration = Duration::from_millis(10);
/// A replica that is more epochs than this behind another is not waited for.
const MAX_LAG: u64 = 2;
/// A group that has a relay is still reported on this often, to learn whether the incarnation has been superseded.
const REPORT_PAST_RELAY: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(50);

pub(super) struct Reporter {
    pub context: Arc<Context>,
    pub supervisors: Arc<Supervisors>,
    pub incarnation: Incarnation,
    pub ending: Ending,
}

/// What a member was last told of one replica.
struct Told {
    replica: Weak<Replica>,
    durable: Option<Epoch>,
    at: Instant,
}

impl Reporter {
    /// Ends the incarnation once the node has been registered again by somebody else.
    pub async fn run(self) {
        let news = watch::Sender::new(());
        let members = self.context.coordinator.members().iter();
        let mut reporting = FuturesUnordered::from_iter(members.map(|member| self.keep_told(member, news.subscribe())));
        tokio::select! {
            biased;
            never = self.gather(&news) => match never {},
            _ = reporting.next() => self.ending.end(Stopped::Superseded),
        }
    }

    /// Signals `news` whenever it is time to report it.
    async fn gather(&self, news: &watch::Sender<()>) -> Infallible {
        let mut reported = None;
        loop {
            self.context.progressed.notified().await;
            let all_have_progressed = async {
                while self.level().is_some_and(|level| Some(level) == reported) {
                    self.context.progressed.notified().await;
                }
            };
            let _ = timeout(MAX_WAIT, all_have_progressed).await;
            reported = self.level();
            news.send_replace(());
        }
    }

    /// The epoch that all the replicas hold which are worth waiting for.
    fn level(&self) -> Option<Epoch> {
        let roster = self.context.coordinator.roster();
        let supervisors = self.supervisors.read();
        let direct = supervisors.iter().flatten().filter(|&(&set, _)| relay_for(&self.context, &roster, set).is_none());
        let epochs = direct.filter_map(|(_, supervisor)| supervisor.slot.read().replica()?.durable());
        let newest = epochs.clone().max()?;
        epochs.filter(|epoch| epoch.0 + MAX_LAG >= newest.0).min()
    }

    /// One for each replica that is open.
    fn reports(&self, registrations: u64) -> Vec<(Arc<Replica>, Report)> {
        let supervisors = self.supervisors.read();
        let reports = supervisors.iter().flatten().filter_map(|(&set, supervisor)| {
            let slot = supervisor.slot.read();
            let report = report_of(&self.context, self.incarnation, set, slot.replica()?, supervisor.poison.get()?);
            Some((slot.replica()?.clone(), Report { registrations, ..report }))
        });
        reports.collect()
    }

    /// Returns when the member says that the incarnation has been superseded.
    async fn keep_told(&self, member: &Peer, mut news: watch::Receiver<()>) {
        let coordinator = &self.context.coordinator;
        let mut rosters = coordinator.rosters();
        let mut told = BTreeMap::<ReplicaSet, Told>::new();
        let mut registrations = 0;
        loop {
            news.mark_unchanged();
            let (now, roster) = (Instant::now(), rosters.borrow_and_update().clone());
            let mut next_round = now + REPORT_PAST_RELAY;
            let mut reports = self.reports(registrations);
            reports.retain(|(replica, Report { set, durable, .. })| {
                let is_relayed = relay_for(&self.context, &roster, *set).is_some();
                let again = if is_relayed { REPORT_PAST_RELAY } else { REPORT_AGAIN };
                let stands = told.get(set).is_some_and(|told| {
                    let is_same = told.replica.as_ptr() == Arc::as_ptr(replica);
                    is_same && now < told.at + again && (is_relayed || told.durable == *durable)
                });
                if !stands {
                    told.insert(*set, Told { replica: Arc::downgrade(replica), durable: *durable, at: now });
                }
                next_round = next_round.min(told[set].at + again);
                !stands
            });

            let receipts = join_all(Vec::from_iter(reports.iter().map(|(_, it)| coordinator.report(member, it)))).await;
            for ((replica, _), receipt) in reports.into_iter().zip(&receipts) {
                let &Ok(Receipt { superseded, ceiling, registrations: latest, .. }) = receipt else { continue };
                if superseded {
                    return;
                }
                registrations = latest;
                if let Some(ceiling) = ceiling.filter(|&ceiling| ceiling < replica.progress.borrow().owed) {
                    replica.progress.send_modify(|progress| progress.owed = ceiling);
                }
            }
            if receipts.iter().any(Result::is_err) {
                told.retain(|&set, _| relay_for(&self.context, &roster, set).is_some());
                sleep(RETRY).await;
                continue;
            }
            // A group gains or loses its relay with the roster, and must not fall silent in between.
            tokio::select! {
                biased;
                _ = timeout_at(next_round, news.changed()) => {}
                _ = rosters.changed() => {}
            }
        }
    }
}
