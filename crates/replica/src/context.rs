//! What all replicas of a node share, and how a replica asks its peers for something.

use crate::keeper::lagging::CatchUpThrottle;
use crate::keeper::large::Turns;
use crate::keeper::poison::Blame;
use crate::partition::HURRY;
use epochal_coordinator::Client;
use epochal_model::{Epoch, NodeId, Pool, ReplicaSet};
use epochal_platform::rpc::{self, Lane, MaxReply, Peer, Request, Rpc};
use epochal_platform::{DiskClaims, Host};
use epochal_routes::Routes;
use epochal_routes::messages::Refusal;
use epochal_store::Commons;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::{future::pending, sync::Arc, time::Duration};
use tokio::time::sleep;

const PING: Duration = Duration::from_millis(150);
/// A connection does not outlast a longer silence.
const MAX_PINGS: u32 = 20;
/// So many bytes are a part of some answer, and not just refusals and pongs.
const PROGRESS_BYTES: u64 = 1 << 10;
/// They may be another replica's answers, so they excuse a peer for only so long.
const MAX_EXCUSED: Duration = Duration::from_secs(5);
/// How much longer the first peer has, before a second sends the same large reply.
const LARGE_TIMEOUT: Duration = Duration::from_millis(300);

pub(crate) struct Context {
    pub host: Host,
    pub rpc: Rpc,
    pub coordinator: Arc<Client>,
    pub routes: Arc<Routes>,
    pub pool: Arc<Pool>,
    /// Is notified when some replica has news for the coordinator.
    pub progressed: tokio::sync::Notify,
    pub catch_up_throttle: CatchUpThrottle,
    /// Held by a replica that would be blamed if the process died now.
    pub suspect_turn: tokio::sync::Mutex<()>,
    pub blame: Arc<Blame>,
    pub large_records: Turns,
    /// For all of its partitions together.
    pub write_throttle: Arc<crate::partition::WriteThrottle>,
    pub commons: Arc<Commons>,
    /// This node's share of the room for feeds on the groups' disks.
    pub claims_on_groups: Arc<DiskClaims>,
    /// Whether that might be more if every node were in action.
    pub groups_lack_a_node: AtomicBool,
    /// How many peers in a row were given up on, with no quick answer in between. Each has the next waited for longer, since it
    /// may be this node's own link that is slow.
    pub silent_peers: AtomicU32,
    /// Until then, pins or change logs are close to running short of disk.
    pub room_wanted_until: Mutex<Duration>,
    /// Until then, the disk may seem short only because of the log that some replica keeps for a peer that is away.
    pub absence_counts_until: Mutex<Duration>,
    /// The lender of each copy that is under way.
    pub lenders_at_work: Mutex<BTreeMap<ReplicaSet, Peer>>,
}

impl Context {
    /// The other replicas of a set that count, most promising first.
    pub fn peers(&self, set: ReplicaSet, me: NodeId) -> Vec<Peer> {
        let roster = self.coordinator.roster();
        let peers = self.routes.best_first(&roster, set).into_iter().filter(|&node| node != me);
        peers.map(|node| roster.peer(node).clone()).collect()
    }

    /// How many times their usual rate of writes this node's partitions may take just now.
    pub fn haste(&self, me: NodeId) -> u32 {
        /// Partitions take less than half of the memory that a write does.
        const WITHOUT_GROUPS: usize = 2;
        let roster = self.coordinator.roster();
        // Only a node that holds groups too can tell by its own memory how much writes take of theirs.
        if roster.present(me).is_some_and(|me| me.roles.terms) {
            return if self.pool.has_memory_to_spare() { HURRY } else { 1 };
        }
        let with_documents = roster.members().filter(|(_, it)| it.roles.documents).count();
        let with_only_terms = roster.members().filter(|(_, it)| it.roles.terms && !it.roles.documents).count();
        (with_only_terms / with_documents.max(1)).clamp(1, WITHOUT_GROUPS) as u32
    }

    /// Whether logs are to compress their records just now.
    pub fn packs_logs(&self) -> bool {
        self.host.dir().is_congested()
    }

    /// Waits until an epoch is known to exist.
    pub async fn is_sealed(&self, epoch: Epoch) {
        let _ = self.coordinator.sealed().wait_for(|&sealed| sealed >= epoch).await;
    }

    /// The peers, and then those that have just handed over. Such a one may be all that holds something.
    pub fn lenders(&self, set: ReplicaSet, me: NodeId) -> Vec<Peer> {
        let mut lenders = self.peers(set, me);
        let roster = self.coordinator.roster();
        let former = roster.moves_of(set).filter(|it| it.handed_over.is_some() && it.from != me);
        lenders.extend(former.map(|it| roster.peer(it.from).clone()));
        lenders
    }

    /// Asks each lender at most once. Without an answer, the refusal is `Collected` if any peer's was.
    ///
    /// A reply is sent even if it is no longer wanted, and then delays those behind it. So the next lender is asked only when
    /// the last has refused or fallen silent, or with `max_wait`, when it has sent nothing for so long.
    pub async fn ask_peers<T, R>(
        &self,
        set: ReplicaSet,
        me: NodeId,
        request: &R,
        max_wait: Option<Duration>,
    ) -> Result<T, Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let (mut lenders, suspects): (Vec<_>, Vec<_>) =
            self.lenders(set, me).into_iter().partition(|peer| self.rpc.is_responsive(peer));
        lenders.sort_by_cached_key(|peer| self.rpc.has_abandoned_downloads(peer));
        let mut calls = FuturesUnordered::new();
        let mut refusal = Refusal::Behind;
        for turn in 0.. {
            if let Some(peer) = lenders.get(turn) {
                calls.push(self.ask_peer(
                    peer,
                    request,
                    if calls.is_empty() { MaxReply::Any } else { MaxReply::Small },
                ));
            }
            let is_time_for_the_next = async {
                match (lenders.get(turn..), max_wait) {
                    (Some([asked, next, ..]), Some(max_wait)) => self.time_out(asked, next, max_wait).await,
                    _ => pending().await,
                }
            };
            tokio::select! {
                biased;
                reply = calls.next() => match reply {
                    Some(Ok(answer)) => return Ok(answer),
                    Some(Err(Refusal::Collected)) => refusal = Refusal::Collected,
                    Some(Err(Refusal::Behind | Refusal::Busy(_))) => {}
                    None => break,
                },
                () = is_time_for_the_next => {}
            }
        }
        // That refusal costs a whole copy, which is worth the wait for a peer that may only seem silent.
        for peer in suspects.iter().filter(|_| matches!(refusal, Refusal::Collected)) {
            if let Ok(answer) = self.ask_peer(peer, request, MaxReply::Any).await {
                return Ok(answer);
            }
        }
        Err(refusal)
    }

    /// Returns once one peer is sending nothing, and another is free to.
    async fn time_out(&self, asked: &Peer, next: &Peer, max_wait: Duration) {
        for round in 1.. {
            let before = self.rpc.bytes_downloaded(asked);
            sleep(max_wait).await;
            let is_sending = self.rpc.bytes_downloaded(asked) >= before + PROGRESS_BYTES;
            if (!is_sending || max_wait * round >= MAX_EXCUSED) && !self.rpc.has_abandoned_downloads(next) {
                return;
            }
        }
    }

    async fn ask_peer<T, R>(&self, peer: &Peer, request: &R, at_first: MaxReply) -> Result<T, Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let download = async {
            match self.rpc.call_on(Lane::Download, at_first, peer, request).await {
                Err(rpc::Error::TooLarge) => {}
                reply => return reply,
            }
            sleep(LARGE_TIMEOUT).await;
            self.rpc.download(peer, request).await
        };
        let asked = self.host.now();
        tokio::select! {
            biased;
            reply = download => {
                if reply.is_ok() && self.host.now() < asked + PING {
                    self.silent_peers.store(0, Relaxed);
                }
                reply.unwrap_or(Err(Refusal::Behind))
            }
            () = self.falls_silent(peer) => Err(Refusal::Behind),
        }
    }

    /// A large answer may take long, so a peer is given up on only when it stops answering pings too.
    async fn falls_silent(&self, peer: &Peer) {
        loop {
            let before = self.rpc.bytes_from(peer);
            sleep(PING).await;
            if self.rpc.bytes_from(peer) == before {
                self.rpc.suspect(peer);
                sleep(PING * self.silent_peers.load(Relaxed).clamp(1, MAX_PINGS)).await;
            }
            if self.rpc.bytes_from(peer) == before {
                self.silent_peers.fetch_add(1, Relaxed);
                return;
            }
        }
    }
}
