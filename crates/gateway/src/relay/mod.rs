//! Where gateways are many, each has a document node make its calls to the partitions and to the coordinator's members.
//!
//! A busy gateway's reads share their rounds of the watermark and their packets ([`waves`](crate::waves)), and its writes
//! share their slices. One of hundreds is never busy enough for that, and pays a call to every partition for each page,
//! and four for each batch. So it sends one call to its *relay*, on its own machine if there is one. The relay is busy
//! enough, since it has the calls of many gateways.
//!
//! A relay keeps nothing, and all that it is asked may be done twice. So if it fails or is slow, the gateway does the
//! same by itself, beside it.
//!
//! A gateway that cannot reach a majority must say so. A relay on another machine may be on the other side of a cut, so
//! only one on the same machine [speaks for the members](Relayed::SPEAKS_FOR_MEMBERS).

mod server;

pub use server::serve_as_relay;

use epochal_coordinator::{Client, Incarnation, ProposalId, Roster, Watermark};
use epochal_model::{Document, Epoch, IndexId, PartitionId, Seq, SourceFilter};
use epochal_platform::rpc::{Lane, MaxReply, Peer, Request, Rpc};
use epochal_platform::{Host, requests};
use epochal_routes::messages::{ItemResult, Stage};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

requests! {
    440 => ReadView -> Option<Watermark>,
    441 => FetchPage -> Option<Vec<Option<Document>>>,
    442 => StageAll -> Option<Vec<Incarnation>>,
    443 => ReadAllResults -> Option<Vec<ItemResult>>,
    444 => ReadHeld -> Option<Option<Epoch>>,
}

/// How long a read waits for a silent relay.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_millis(60);
/// With fewer gateways in its zone, the extra hop would cost a gateway more than it saves.
const MIN_GATEWAYS: usize = 16;
/// How many times its timeout a gateway waits for a relay that still answers pings. If all gateways gave up on busy
/// relays at once, they would only make the partitions busier.
const ROUNDS_FOR_THE_BUSY: u32 = 4;
/// A relay that answers pings may be out of reach of the rest. If a gateway waited for it in vain, and was then quick by
/// itself, it does without for this long.
const SHUN: Duration = Duration::from_secs(2);

/// Asks for a confirmed watermark, from a round that begins after this has arrived.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadView {
    /// The versions that the gateway has.
    pub roster: u64,
    pub catalog: u64,
}

/// Asks, while no majority answers, for the newest epoch that the replicas within reach can answer at.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadHeld;

/// Asks for the documents of some versions, as far as a [joint fetch](crate::read::joint_fetch) gives them.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchPage {
    pub index: IndexId,
    pub epoch: Epoch,
    pub filter: SourceFilter,
    pub versions: Vec<(PartitionId, Seq)>,
}

/// Asks for a batch's slices to be synced by a majority of each partition, and by whom that was done.
#[derive(Serialize, Deserialize)]
pub(crate) struct StageAll {
    /// The version that says who holds the partitions. A relay that has another declines.
    pub roster: u64,
    pub stages: Vec<Stage>,
}

/// Asks for a sealed batch's results, once its epoch is confirmed.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadAllResults {
    pub epoch: Epoch,
    pub batch: ProposalId,
    pub partitions: Vec<PartitionId>,
}

/// A request that a relay answers, or declines with `None`.
pub(crate) trait Relayed: Request {
    /// Whether the answer depends on which side of a cut the relay is.
    const SPEAKS_FOR_MEMBERS: bool;
}

impl Relayed for ReadView {
    const SPEAKS_FOR_MEMBERS: bool = true;
}

impl Relayed for ReadHeld {
    const SPEAKS_FOR_MEMBERS: bool = true;
}

impl Relayed for ReadAllResults {
    const SPEAKS_FOR_MEMBERS: bool = true;
}

impl Relayed for FetchPage {
    const SPEAKS_FOR_MEMBERS: bool = false;
}

impl Relayed for StageAll {
    const SPEAKS_FOR_MEMBERS: bool = false;
}

#[derive(Clone)]
struct Choice {
    peer: Peer,
    shares_machine: bool,
}

/// A gateway's relay, if it has one.
pub(crate) struct Relay {
    rpc: Rpc,
    coordinator: Arc<Client>,
    min_gateways: usize,
    /// Spreads the gateways over the relays.
    draw: usize,
    /// By the version of the roster that it was chosen from.
    chosen: Mutex<(u64, Option<Choice>)>,
    shunned_until: Mutex<Instant>,
}

impl Relay {
    pub fn new(host: &Host, rpc: &Rpc, coordinator: &Arc<Client>) -> Arc<Relay> {
        Arc::new(Relay {
            rpc: rpc.clone(),
            coordinator: coordinator.clone(),
            min_gateways: host.limit(MIN_GATEWAYS),
            draw: host.random() as usize,
            chosen: Mutex::default(),
            shunned_until: Mutex::new(Instant::now()),
        })
    }

    /// What `take` makes of the relay's answer to a request, or what doing without it gives, whichever comes first. That is begun only if
    /// the relay declines, is silent for as long as `max_wait`, or is very slow.
    pub async fn ask_or<T, Answer, R: Relayed<Reply = Option<Answer>>>(
        &self,
        request: impl FnOnce() -> R,
        take: impl FnOnce(Answer) -> T,
        max_wait: Duration,
        without: impl Future<Output = T>,
    ) -> T {
        let Some(Choice { peer: relay, .. }) = self.usable().filter(|it| it.shares_machine || !R::SPEAKS_FOR_MEMBERS)
        else {
            return without.await;
        };
        let mut call = self.rpc.call_on(Lane::Main, MaxReply::Page, &relay, &request());
        let early = tokio::select! {
            biased;
            reply = &mut call => Some(reply),
            () = self.time_out(&relay, max_wait) => None,
        };
        match early {
            Some(Ok(Some(answer))) => take(answer),
            Some(_) => without.await,
            None => {
                let began = Instant::now();
                tokio::select! {
                    biased;
                    Ok(Some(answer)) = call => take(answer),
                    answer = without => {
                        if began.elapsed() < max_wait {
                            *self.shunned_until.lock() = Instant::now() + SHUN;
                        }
                        answer
                    }
                }
            }
        }
    }

    async fn time_out(&self, relay: &Peer, max_wait: Duration) {
        for _ in 0..ROUNDS_FOR_THE_BUSY {
            sleep(max_wait / 2).await;
            self.rpc.suspect(relay);
            sleep(max_wait / 2).await;
            if !self.rpc.is_responsive(relay) {
                return;
            }
        }
    }

    pub fn is_usable(&self) -> bool {
        self.usable().is_some()
    }

    fn usable(&self) -> Option<Choice> {
        if Instant::now() < *self.shunned_until.lock() {
            return None;
        }
        let roster = self.coordinator.roster();
        let mut chosen = self.chosen.lock();
        if chosen.0 != roster.version {
            *chosen = (roster.version, self.choose(&roster));
        }
        chosen.1.clone().filter(|relay| self.rpc.is_responsive(&relay.peer))
    }

    fn choose(&self, roster: &Roster) -> Option<Choice> {
        let (_, me) = roster.members().find(|&(node, _)| self.rpc.is_me(roster.peer(node)))?;
        let zone = Vec::from_iter(roster.members().filter(|(_, member)| member.zone == me.zone));
        if me.roles.documents || zone.iter().filter(|(_, member)| member.roles.gateway).count() < self.min_gateways {
            return None;
        }
        let is_fit = |node| !roster.is_lost(node) && !roster.is_leaving(node);
        let mut relays = Vec::from_iter(zone.iter().filter(|&&(node, member)| member.roles.documents && is_fit(node)));
        if relays.iter().any(|(_, member)| member.shares_machine_with(me)) {
            relays.retain(|(_, member)| member.shares_machine_with(me));
        }
        let &(relay, member) = relays[self.draw.checked_rem(relays.len())?];
        Some(Choice { peer: roster.peer(relay).clone(), shares_machine: member.shares_machine_with(me) })
    }
}
