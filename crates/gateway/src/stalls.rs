//! Tells a load balancer that this gateway keeps stalling, as when its host takes its cores, while the others do not.
//!
//! A search gets round any slow machine but that of its own gateway. So the gateway notes how late a timer wakes it, which needs
//! no traffic, and so also shows when it has recovered. It *stands aside* only while two thirds of the gateways say that they are well.
//! Those never stand aside, so trouble that all have in common leaves all in service.

use crate::{Gateway, Shared};
use epochal_compat::ClusterVersion;
use epochal_platform::requests;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{future::ready, sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

const TICK: Duration = Duration::from_millis(10);
/// A busy machine wakes its tasks so late without any stall.
const MAX_USUAL_LATENESS: Duration = Duration::from_millis(5);
/// A longer stall counts as this, since one says little of the next.
const MAX_STALL: Duration = Duration::from_millis(50);
/// The share of the time that is lost is taken over about this long.
const SPAN: Duration = Duration::from_secs(3);
/// A gateway is stalling from the one share on, until it is below the other.
const STALLING: f64 = 0.04;
const RECOVERED: f64 = 0.02;
const SURVEY_EVERY: Duration = Duration::from_millis(500);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_SURVEYED: usize = 12;
/// The timer runs only while a balancer keeps asking.
const WATCH_FOR: Duration = Duration::from_secs(30);
/// A balancer sends a gateway clients only once that has passed so many checks in a row. Each of several balancers needs its own.
const CHECKS_TO_RISE: u32 = 2;
const TIME_TO_RISE: Duration = Duration::from_secs(2);

requests! {
    402 => IsWell -> bool,
}

/// Asks whether a balancer is sending clients to a gateway, and it could take another's clients.
#[derive(Serialize, Deserialize)]
struct IsWell;

#[derive(Default)]
pub(crate) struct Stalls {
    state: Mutex<State>,
    probed: Notify,
}

#[derive(Default)]
struct State {
    watched_until: Option<Instant>,
    lost_share: f64,
    is_stalling: bool,
    stands_aside: bool,
    /// When it passed the first check since the last that it failed, and how many it has passed.
    passed: Option<(Instant, u32)>,
}

/// Why a load balancer is to send no clients to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unready {
    /// Its node is about to stop.
    Draining,
    /// No majority of the coordinator is in reach.
    CutOff,
    /// It keeps stalling, while others do not.
    Stalling,
}

impl Gateway {
    /// Answers a load balancer's check. The gateway keeps track of its stalls only while it is checked.
    pub fn check_readiness(&self) -> Result<(), Unready> {
        let Stalls { state, probed } = &self.0.stalls;
        let mut state = state.lock();
        if state.watched_until.replace(Instant::now() + WATCH_FOR).is_none() {
            probed.notify_one();
        }
        let readiness = state.readiness(&self.0);
        let (since, checks) = state.passed.unwrap_or((Instant::now(), 0));
        state.passed = readiness.ok().map(|()| (since, checks.saturating_add(1)));
        readiness
    }

    /// Whether it fails that check since its clients would be better off at other gateways.
    pub fn stands_aside(&self) -> bool {
        self.check_readiness() == Err(Unready::Stalling)
    }
}

/// The gateway's task.
pub(crate) async fn watch(gateway: Arc<Shared>) {
    gateway.rpc.serve_with(&gateway, |gateway, IsWell| {
        let state = gateway.stalls.state.lock();
        let has_risen =
            state.passed.is_some_and(|(since, checks)| checks >= CHECKS_TO_RISE && since.elapsed() >= TIME_TO_RISE);
        ready(has_risen && !state.is_stalling && state.readiness(&gateway).is_ok())
    });
    let Stalls { state, probed } = &gateway.stalls;
    let mut next_survey = Instant::now();
    loop {
        probed.notified().await;
        loop {
            let due = Instant::now() + TICK;
            sleep_until(due).await;
            let (is_stalling, stood_aside) = {
                let mut state = state.lock();
                if state.watched_until.is_none_or(|until| until < due) {
                    *state = State::default();
                    break;
                }
                state.observe(due.elapsed());
                (state.is_stalling, state.stands_aside)
            };
            if is_stalling && due < next_survey {
                continue;
            }
            next_survey = if is_stalling { due + SURVEY_EVERY } else { due };
            let stands_aside = is_stalling && are_enough_well(&gateway).await;
            state.lock().stands_aside = stands_aside;
            match (stood_aside, stands_aside) {
                (false, true) => tracing::warn!("this gateway keeps stalling while others do not, so it is not ready"),
                (true, false) => tracing::info!("this gateway no longer stands aside"),
                _ => {}
            }
        }
    }
}

impl State {
    fn readiness(&self, gateway: &Shared) -> Result<(), Unready> {
        if gateway.host.is_draining() {
            Err(Unready::Draining)
        } else if !gateway.watermarks.is_surely_connected() {
            Err(Unready::CutOff)
        } else if self.stands_aside {
            Err(Unready::Stalling)
        } else {
            Ok(())
        }
    }

    fn observe(&mut self, lateness: Duration) {
        let lost = if lateness > MAX_USUAL_LATENESS { lateness.min(MAX_STALL) } else { Duration::ZERO };
        let kept = 1.0 - (TICK + lost).div_duration_f64(SPAN);
        self.lost_share = self.lost_share * kept + lost.div_duration_f64(SPAN);
        self.is_stalling = self.lost_share > if self.is_stalling { RECOVERED } else { STALLING };
    }
}

/// Of many gateways, this one and the next few stand for all.
async fn are_enough_well(gateway: &Shared) -> bool {
    let (rpc, roster) = (&gateway.rpc, gateway.coordinator.roster());
    if roster.cluster_version < ClusterVersion::V10 {
        return false;
    }
    let gateways = roster.members().filter(|(_, member)| member.roles.gateway);
    let mut peers = Vec::from_iter(gateways.map(|(node, _)| roster.peer(node)));
    let Some(own) = peers.iter().position(|peer| rpc.is_me(peer)) else { return false };
    peers.rotate_left(own);
    peers.truncate(MAX_SURVEYED);
    let ask = |peer| timeout(SURVEY_TIMEOUT, rpc.call(peer, &IsWell));
    let replies = join_all(Vec::from_iter(peers[1..].iter().copied().map(ask))).await;
    3 * replies.iter().filter(|reply| matches!(reply, Ok(Ok(true)))).count() >= 2 * peers.len()
}
