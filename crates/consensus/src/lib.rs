//! The coordinator's replicated log: every replica's [`StateMachine`] is given the same commands in the same order.
//!
//! Elections and replication are the `raft` crate's. Raft trusts each disk to keep what it synced, and we do not: a
//! disk may come back empty, corrupt, or as an older copy that passes every checksum. So a replica begins each *incarnation*
//! by recovering from both of its peers, and only then takes part.
//!
//! ```text
//!   open the disk ──> fence ──> survey ──> save the best log ──> take part in Raft
//!        ^            └─ both peers ─┘                                  │ a write or a sync fails
//!        └───────────────────────── a second later ─────────────────────┘
//! ```
//!
//! Nothing acknowledged is lost as long as one disk at a time goes bad, and its replica recovers before the next does.
//! The price is that a replica cannot start while a peer is down. If two disks are found empty, none goes on: the third
//! may have been behind. Membership is fixed, and this crate neither looks inside commands nor forwards them to the leader.

mod applier;
mod disk;
mod image;
mod inbox;
mod incarnation;
mod links;
mod recovery;
mod replica;
mod wire;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use epochal_platform::rpc::{Address, Rpc};
use epochal_platform::{Host, is_damage};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot, watch};

use crate::applier::Applier;
use crate::disk::Disk;
use crate::image::Image;
use crate::inbox::{Event, Inbox};
use crate::incarnation::Context;

/// The state that is replicated. It is shared with its owner, through interior locking.
///
/// Its methods run on the task that also sends heartbeats, so they should return within milliseconds.
pub trait StateMachine: Send + Sync + 'static {
    /// A change to the state.
    type Command: Serialize + DeserializeOwned + Send + 'static;
    /// What the proposer of a command gets back.
    type Output: Send + 'static;

    /// Applies the next committed command. No command is applied twice in one process.
    fn apply(&self, command: Self::Command) -> Self::Output;

    /// Fails if this build must not apply any more, as after a command that changes the rules. The replica then stops.
    fn check(&self) -> io::Result<()> {
        Ok(())
    }

    /// Encodes the effect of everything applied, in any number of parts. A part that the machine holds anyway is not copied.
    fn snapshot(&self) -> Vec<Bytes>;

    /// Replaces the state with a later one.
    fn restore(&self, snapshot: &[Bytes]) -> io::Result<()>;
}

/// Who the replicas are.
#[derive(Clone, Debug)]
pub struct Config {
    /// The one or three replicas, in the same order everywhere. An [alias](Rpc::point) lets one change its address.
    pub peers: Vec<Address>,
    /// This replica's position in `peers`.
    pub me: usize,
    /// Whether to found a new cluster if no replica has any state. One replica with this set is enough.
    pub may_found: bool,
    /// An operator's override: recover without this peer. It is safe only if our own disk has not been rolled back.
    pub absent: Option<usize>,
}

/// What a replica is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It waits for both peers to answer, or for one of the three to found the cluster.
    Recovering,
    /// It has dropped out for the reason given, and keeps trying to come back.
    Failed(String),
    /// It takes part, and believes that the replica at this position in [`Config::peers`] leads.
    Following(Option<usize>),
    /// It leads, and has applied all that earlier leaders committed.
    Leading,
}

/// What keeps a replica [recovering](Standing::Recovering). Replicas are named by their positions in [`Config::peers`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// These peers have not answered for a while.
    Silent {
        /// Which.
        peers: Vec<usize>,
        /// Whether this replica's own disk holds anything, without which [`Config::absent`] is of no help.
        has_state: bool,
    },
    /// No replica has any state, and this one may not found a cluster.
    NotFounded,
    /// Two replicas have lost their disks, and with them whatever they had committed without this one.
    SoleSurvivor(usize),
}

/// Why a proposal has no output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command is certainly not in the log.
    #[error("this replica is not the leader")]
    NotLeader,
    /// The command may yet commit.
    #[error("the leader stepped down before it learned whether the command was committed")]
    Unknown,
}

/// A handle to this process's replica.
pub struct Consensus<S: StateMachine> {
    events: mpsc::UnboundedSender<Event<S>>,
    standing: watch::Receiver<Standing>,
    obstacle: watch::Receiver<Option<Obstacle>>,
}

impl<S: StateMachine> Consensus<S> {
    /// Starts the replica, which runs for as long as the process does, in the subdirectory `coordinator`.
    pub fn start(host: &Host, rpc: &Rpc, config: Config, machine: Arc<S>) -> Self {
        let (events, inbox) = Inbox::serve(rpc, config.peers.clone());
        let (publisher, standing) = watch::channel(Standing::Recovering);
        let context =
            Context { host: host.clone(), rpc: rpc.clone(), config, standing: publisher, obstacle: Default::default() };
        let obstacle = context.obstacle.subscribe();
        host.spawn(incarnation::run(context, inbox, Applier::new(machine))).detach();
        Self { events, standing, obstacle }
    }

    /// Queues a command at once, in the order of the calls. Resolves when this replica has applied it.
    pub fn propose(
        &self,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output, ProposeError>> + Send + 'static + use<S> {
        let (reply, outcome) = oneshot::channel();
        let _ = self.events.send(Event::Propose { command: wire::encode(&command), reply });
        async move { outcome.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    /// Watches what the replica is doing.
    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.standing.clone()
    }

    /// What recovery is waiting for, if it is not just a matter of a moment.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.obstacle.borrow().clone()
    }
}

/// Gives a machine the whole of the best log on some stopped replicas' disks, whether or not its end was committed.
/// Damaged disks are passed over.
pub async fn salvage<S: StateMachine>(hosts: &[Host], machine: Arc<S>) -> io::Result<()> {
    let mut best = Image::default();
    for host in hosts {
        match Disk::open(host).await {
            Ok((_, image)) if image.last() > best.last() => best = image,
            Ok(_) => {}
            Err(error) if is_damage(&error) => tracing::warn!("passing over a damaged log: {error}"),
            Err(error) => return Err(error),
        }
    }
    Applier::new(machine).catch_up(&best, best.last().index)
}

impl<S: StateMachine> Clone for Consensus<S> {
    fn clone(&self) -> Self {
        Self { events: self.events.clone(), standing: self.standing.clone(), obstacle: self.obstacle.clone() }
    }
}
