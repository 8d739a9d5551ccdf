//! Who a replica is, and how it tells its owner what it is doing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use epochal_compat::ClusterVersion;
use epochal_platform::Host;
use epochal_platform::rpc::{Address, Peer, Rpc};
use tokio::sync::watch;
use tracing::{error, info, warn};

use crate::claims::TenureFile;
use crate::courier::Courier;
use crate::seating::Seating;
use crate::tenure::{Holders, Tenures};

/// Who the replicas are.
#[derive(Clone, Debug)]
pub struct Config {
    /// The one or three replicas, in the same order everywhere. An [alias](Rpc::point) lets one change its address.
    pub peers: Vec<Peer>,
    /// This replica's position in `peers`.
    pub me: usize,
    /// Whether to found a new cluster if no replica has any state. One replica with this set is enough.
    pub may_found: bool,
    /// An operator's override: recover without this peer. It is safe only if our own disk has not been rolled back.
    pub absent: Option<usize>,
    /// A further override: give the third seat its vote back without that peer. It is safe only if that one never runs again
    /// with its disk, where the seat would still be vacant.
    pub is_absent_for_good: bool,
    /// An operator's word that this is not the machine which was once replaced at its address.
    pub takes_back: bool,
    /// Names a command that this replica knows to have been committed, or is empty. The state machine may
    /// [object](crate::StateMachine::objection) to a log that lacks it.
    pub receipt: Vec<u8>,
    /// How long both of its peers must have missed a replica before they vacate its seat.
    pub vacate_after: Duration,
}

/// What a replica is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It waits for its peers to answer, or for one of the three to found the cluster.
    Recovering,
    /// It has dropped out for the reason given, and keeps trying to come back.
    Failed(String),
    /// It takes part, and believes that the replica at this position in [`Config::peers`] leads.
    Following(Option<usize>),
    /// The same, but it has no vote until its [seat](Seating) has been given back.
    Returning(Option<usize>),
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
    /// Only a machine that has been replaced answers for this peer.
    Replaced {
        /// Which.
        peer: usize,
        /// Where the log has it now.
        successor: Address,
        /// As above.
        has_state: bool,
    },
    /// This peer has applied entries that this replica's log is not known to have. Either this disk has been in a copy of the cluster,
    /// or that machine was replaced long ago.
    Disputed(usize),
    /// This replica's log has gone on with processes that neither peer's disk knows of. So it has been in a copy of the cluster, or both of those are older.
    Stranger,
    /// The better of this replica's log and this peer's has the third seat vacant, and the other disk knows nothing of that. Either the one has
    /// been in a copy of the cluster, or the other is an older one.
    DoubtfulVacancy(usize),
    /// The state machine has this against a peer's log, which would take the place of the others.
    Objection(String),
    /// This peer finds another process at this replica's address, which takes part in its seat.
    SeatTaken(usize),
    /// This replica's disk is empty, and the process that answers for this peer is not the last that has held its seat.
    NotTheHolder(usize),
    /// This replica is new at its address, which its peers cannot record while this one's seat is vacant.
    NewBesideVacancy(usize),
    /// No replica has any state, and this one may not found a cluster.
    NotFounded,
    /// Two replicas have lost their disks, and with them whatever they had committed without this one.
    SoleSurvivor(usize),
}

/// What stays the same from one incarnation to the next.
pub struct Context {
    pub host: Host,
    pub rpc: Rpc,
    pub config: Config,
    pub standing: watch::Sender<Standing>,
    pub obstacle: watch::Sender<Option<Obstacle>>,
    /// By this replica's log, as of when it last took part.
    pub seating: watch::Sender<Seating>,
    /// The peers that the last recovery found at their successors' addresses, as their seeds lead to machines that were replaced.
    pub successors: watch::Sender<BTreeMap<usize, Address>>,
    pub is_disk_stalled: Arc<AtomicBool>,
    /// The last Raft term in which this replica has led.
    pub led_in: Arc<AtomicU64>,
    pub must_step_down: Arc<AtomicBool>,
    pub is_stopping: Arc<AtomicBool>,
    pub may_found: Arc<AtomicBool>,
    /// Whether the log has committed that this process has its place.
    pub is_admitted: watch::Sender<bool>,
    pub has_absent_returned: AtomicBool,
    pub holders: watch::Sender<Holders>,
    pub tenure_file: TenureFile,
    pub courier: Courier,
    /// See [`StateMachine::neighbours`](crate::StateMachine::neighbours).
    pub neighbours: Box<dyn Fn(usize) -> Vec<Peer> + Send + Sync>,
}

impl Context {
    pub fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.config.peers.len()).filter(|peer| self.is_other(*peer))
    }

    /// The replica that is neither this one nor `peer`.
    pub fn third(&self, peer: usize) -> usize {
        self.others().find(|&other| other != peer).expect("a replica that has a peer has two")
    }

    pub fn is_other(&self, peer: usize) -> bool {
        peer < self.config.peers.len() && peer != self.config.me
    }

    pub fn is_alone(&self) -> bool {
        self.config.peers.len() == 1
    }

    pub fn has_version_10(&self) -> bool {
        self.rpc.cluster_version() >= ClusterVersion::V10
    }

    pub fn holders(&self) -> Holders {
        *self.holders.borrow()
    }

    /// Whether the replicas number their tenures.
    pub fn has_tenures(&self) -> bool {
        !self.is_alone() || self.holders().known != Tenures::default()
    }

    /// An operator's word is for one start, and says nothing of a replacement after that.
    pub fn takes_back(&self) -> bool {
        self.config.takes_back && !*self.is_admitted.borrow()
    }

    /// See [`Config::absent`]. That says nothing of a later absence.
    pub fn absent(&self) -> Option<usize> {
        self.config.absent.filter(|_| !self.has_absent_returned.load(Relaxed))
    }

    /// The peer that an operator has given up for good, until this process has registered without it.
    pub fn lost_peer(&self) -> Option<usize> {
        self.absent().filter(|_| self.config.is_absent_for_good && !*self.is_admitted.borrow())
    }

    /// See [`Holders::learn`].
    pub fn learn(&self, told: Tenures) {
        if told != self.holders().known {
            self.holders.send_modify(|holders| holders.learn(self.config.me, told));
        }
    }

    pub fn publish_seating(&self, seating: Seating) {
        if self.seating.send_replace(seating) != seating {
            warn!(?seating, "the coordinator's voting seats have changed");
        }
        self.name_partner(seating);
    }

    /// Tells the only other member that votes which cluster it is of, in case its disk is empty.
    pub fn name_partner(&self, seating: Seating) {
        let excluded = seating.excluded().filter(|&seat| self.is_other(seat));
        self.rpc.set_partner(excluded.map(|seat| self.config.peers[self.third(seat)].clone()));
    }

    pub fn publish(&self, standing: Standing) {
        if *self.standing.borrow() == standing {
            return;
        }
        match &standing {
            Standing::Failed(reason) => error!(%reason, "the coordinator replica has dropped out"),
            _ => info!(?standing, "the coordinator replica's standing has changed"),
        }
        self.standing.send_replace(standing);
    }
}
