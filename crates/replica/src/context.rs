//! What all replicas of a node share, and how a replica asks its peers for something.

use crate::keeper::lagging::CatchUpThrottle;
use crate::keeper::large::Turns;
use crate::keeper::poison::Blame;
use crate::messages::Refusal;
use crate::routes::Routes;
use epochal_coordinator::Client;
use epochal_model::{Epoch, NodeId, ReplicaSet};
use epochal_platform::rpc::{Peer, Request, Rpc};
use epochal_platform::{DiskClaims, Host};
use epochal_store::Commons;
use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use std::sync::atomic::AtomicBool;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// The second peer is asked this much later than the first, so that as a rule only one does the work.
const STAGGER: Duration = Duration::from_millis(10);
const PING: Duration = Duration::from_millis(150);

pub(crate) struct Context {
    pub host: Host,
    pub rpc: Rpc,
    pub coordinator: Arc<Client>,
    pub routes: Arc<Routes>,
    /// Is notified when some replica has news for the coordinator.
    pub progressed: tokio::sync::Notify,
    pub catch_up_throttle: CatchUpThrottle,
    /// Held by a replica that would be blamed if the process died now.
    pub suspect_turn: tokio::sync::Mutex<()>,
    pub blame: Arc<Blame>,
    pub large_records: Turns,
    pub commons: Arc<Commons>,
    /// This node's share of the room for feeds on the groups' disks.
    pub claims_on_groups: Arc<DiskClaims>,
    /// Whether that might be more if every node were in action.
    pub groups_lack_a_node: AtomicBool,
}

impl Context {
    /// The other replicas of a set that count, most promising first.
    pub fn peers(&self, set: ReplicaSet, me: NodeId) -> Vec<Peer> {
        let roster = self.coordinator.roster();
        let peers = self.routes.best_first(&roster, set).into_iter().filter(|&node| node != me);
        peers.map(|node| roster.peer(node).clone()).collect()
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
    pub async fn ask_peers<T, R>(&self, set: ReplicaSet, me: NodeId, request: &R) -> Result<T, Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        let ask = |(peer, place): (Peer, u32)| async move {
            if place > 0 {
                sleep(STAGGER).await;
            }
            self.ask_peer(peer, request).await
        };
        first_answer(self.responsive_lenders(set, me).zip(0..).map(ask).collect::<FuturesUnordered<_>>()).await
    }

    /// Likewise, but one after another, for an answer that is too large to be sent twice.
    pub async fn ask_peers_singly<T, R>(&self, set: ReplicaSet, me: NodeId, request: &R) -> Result<T, Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        first_answer(stream::iter(self.responsive_lenders(set, me)).then(|peer| self.ask_peer(peer, request))).await
    }

    fn responsive_lenders(&self, set: ReplicaSet, me: NodeId) -> impl Iterator<Item = Peer> + use<> {
        let mut lenders = self.lenders(set, me);
        lenders.retain(|peer| self.rpc.is_responsive(peer));
        lenders.into_iter()
    }

    async fn ask_peer<T, R>(&self, peer: Peer, request: &R) -> Result<T, Refusal>
    where
        R: Request<Reply = Result<T, Refusal>>,
    {
        tokio::select! {
            biased;
            reply = self.rpc.download(&peer, request) => reply.unwrap_or(Err(Refusal::Behind)),
            () = self.falls_silent(&peer) => Err(Refusal::Behind),
        }
    }

    /// A large answer may take long, so a peer is given up on only when it stops answering pings too.
    async fn falls_silent(&self, peer: &Peer) {
        sleep(PING).await;
        loop {
            self.rpc.suspect(peer);
            sleep(PING).await;
            if !self.rpc.is_responsive(peer) {
                return;
            }
        }
    }
}

async fn first_answer<T>(replies: impl Stream<Item = Result<T, Refusal>>) -> Result<T, Refusal> {
    let mut replies = std::pin::pin!(replies);
    let mut refusal = Refusal::Behind;
    while let Some(reply) = replies.next().await {
        match reply {
            Ok(answer) => return Ok(answer),
            Err(Refusal::Collected) => refusal = Refusal::Collected,
            Err(Refusal::Behind | Refusal::Busy(_)) => {}
        }
    }
    Err(refusal)
}
