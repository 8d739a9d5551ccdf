//! The coordinator's replicated log: every replica's [`StateMachine`] is given the same commands in the same order.
//!
//! Elections and replication are the `raft` crate's. Raft trusts each disk to keep what it synced, and we do not: a
//! disk may come back empty, corrupt, or as an older copy that passes every checksum. So a replica begins each
//! *incarnation* by recovering from both of its peers, and only then takes part.
//!
//! ```text
//!   open the disk ──> fence ──> survey ──> save the best log ──> take part in Raft
//!        ^            └─ both peers ─┘                                  │ a write or a sync fails
//!        └───────────────────────── a second later ─────────────────────┘
//! ```
//!
//! Nothing acknowledged is lost as long as one disk at a time goes bad, and its replica recovers before the next does.
//! The price is that a replica cannot start while a peer is down, unless that peer's [seat](Seating) was vacated first. If
//! two disks are found empty, none goes on: the third may have been behind. Membership is fixed, and this crate neither
//! looks inside commands nor forwards them to the leader.

mod applier;
mod claims;
mod context;
mod courier;
mod disk;
mod image;
mod inbox;
mod incarnation;
mod lag;
mod links;
mod machine;
mod recovery;
mod remains;
mod replica;
mod rivals;
mod seating;
mod stall;
mod tenure;
mod tuning;
mod wire;

pub use context::{Config, Obstacle, Standing};
pub use machine::{ProposeError, StateMachine};
pub use remains::beginning_of_log;
pub use seating::Seating;
pub use tenure::{Tenure, Tenures};
pub use tuning::VACATE_AFTER;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

use epochal_platform::Host;
use epochal_platform::rpc::{Address, Rpc};
use tokio::sync::{mpsc, oneshot, watch};

use crate::applier::Applier;
use crate::context::Context;
use crate::image::Image;
use crate::inbox::{Event, Inbox};
use crate::remains::Remains;
use crate::tenure::Holders;

/// A handle to this process's replica.
pub struct Consensus<S: StateMachine> {
    events: mpsc::UnboundedSender<Event<S>>,
    standing: watch::Receiver<Standing>,
    obstacle: watch::Receiver<Option<Obstacle>>,
    seating: watch::Receiver<Seating>,
    holders: watch::Receiver<Holders>,
    successors: watch::Receiver<BTreeMap<usize, Address>>,
    is_disk_stalled: Arc<AtomicBool>,
    led_in: Arc<AtomicU64>,
    must_step_down: Arc<AtomicBool>,
    is_stopping: Arc<AtomicBool>,
    may_found: Arc<AtomicBool>,
    is_admitted: watch::Sender<bool>,
}

impl<S: StateMachine> Consensus<S> {
    /// Starts the replica, which runs for as long as the process does, in the subdirectory `coordinator`.
    pub fn start(host: &Host, rpc: &Rpc, config: Config, machine: Arc<S>) -> Self {
        Self::start_once(async { false }, host, rpc, config, machine)
    }

    /// The same, but the replica shows nobody its disk, and takes no part, until it is `cleared`. That tells whether a peer has
    /// vouched for the disk's being of this cluster, and not of a copy.
    pub fn start_once(
        cleared: impl Future<Output = bool> + Send + 'static,
        host: &Host,
        rpc: &Rpc,
        config: Config,
        machine: Arc<S>,
    ) -> Self {
        let (publisher, standing) = watch::channel(Standing::Recovering);
        let context = Arc::new(Context {
            host: host.clone(),
            rpc: rpc.clone(),
            may_found: Arc::new(config.may_found.into()),
            config,
            standing: publisher,
            obstacle: Default::default(),
            seating: Default::default(),
            successors: Default::default(),
            is_disk_stalled: Arc::default(),
            led_in: Arc::default(),
            must_step_down: Arc::default(),
            is_stopping: Arc::default(),
            is_admitted: Default::default(),
            has_absent_returned: Default::default(),
            holders: Default::default(),
            tenure_file: Default::default(),
            courier: Default::default(),
            neighbours: Box::new({
                let machine = machine.clone();
                move |seat| machine.neighbours(seat)
            }),
        });
        let (events, inbox) = Inbox::serve(&context);
        let holders = context.holders.subscribe();
        let obstacle = context.obstacle.subscribe();
        let seating = context.seating.subscribe();
        let successors = context.successors.subscribe();
        let is_disk_stalled = context.is_disk_stalled.clone();
        let led_in = context.led_in.clone();
        let must_step_down = context.must_step_down.clone();
        let is_stopping = context.is_stopping.clone();
        let may_found = context.may_found.clone();
        let is_admitted = context.is_admitted.clone();
        let scrubbed = context.clone();
        host.spawn(async move { match scrubbed.scrub_tenures().await {} }).detach();
        host.spawn(incarnation::run(context, inbox, Applier::new(machine), cleared)).detach();
        Self {
            events,
            standing,
            obstacle,
            seating,
            holders,
            successors,
            is_disk_stalled,
            led_in,
            must_step_down,
            is_stopping,
            may_found,
            is_admitted,
        }
    }

    /// Says that a command has been committed which gives this process its place. One that takes the place
    /// [from another machine](StateMachine::changes_hands) waits for that.
    pub fn admit(&self) {
        self.is_admitted.send_replace(true);
        self.may_found.store(false, Relaxed);
    }

    /// Has the effect of [`Config::may_found`] from now on, until this process is [admitted](Self::admit).
    pub fn found(&self) {
        self.may_found.store(true, Relaxed);
    }

    /// Queues a command at once, in the order of the calls. Resolves when this replica has applied it.
    pub fn propose(
        &self,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output, ProposeError>> + Send + 'static + use<S> {
        self.propose_in(None, command)
    }

    /// The same, but given a [term](Self::led_in), it enters the log in no other. So it follows nothing that another leader has
    /// taken since the term was asked for, however long the caller was held up.
    pub fn propose_in(
        &self,
        term: Option<u64>,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output, ProposeError>> + Send + 'static + use<S> {
        let (reply, outcome) = oneshot::channel();
        let _ = self.events.send(Event::Propose { command: image::encode(&command), term, reply });
        async move { outcome.await.unwrap_or(Err(ProposeError::Unknown)) }
    }

    /// The last Raft term in which this replica has led.
    pub fn led_in(&self) -> u64 {
        self.led_in.load(SeqCst)
    }

    /// Watches what the replica is doing.
    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.standing.clone()
    }

    /// Whether a write has long been waiting for the disk. The replica then follows or leads as ever, but it takes both
    /// of its peers to commit.
    pub fn is_disk_stalled(&self) -> bool {
        self.is_disk_stalled.load(Relaxed)
    }

    /// Has this replica stop leading, if it does. It names a successor, and is last in line if that one is not elected.
    pub fn step_down(&self) {
        self.must_step_down.store(true, Relaxed);
    }

    /// Says that this process is about to end. A frozen peer then loses its seat as soon as one that is lost, so that the next can recover.
    pub fn prepare_to_stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// Which replicas vote, by this one's log.
    pub fn seating(&self) -> Seating {
        *self.seating.borrow()
    }

    /// Who holds the seats, unless this process has another tenure than `own`, or none.
    pub fn tenures_while_holding(&self, own: Tenure) -> Option<Tenures> {
        let holders = self.holders.borrow();
        (holders.own == Some(own)).then_some(holders.known)
    }

    /// Where the last recovery found the peers whose seeds lead to machines that were replaced.
    pub fn successors(&self) -> BTreeMap<usize, Address> {
        self.successors.borrow().clone()
    }

    /// What recovery is waiting for, if it is not just a matter of a moment.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.obstacle.borrow().clone()
    }
}

/// Gives a machine the whole of the best log on some stopped replicas' disks, whether or not its end was committed.
/// Where one is damaged, the others fill in. Nothing is written.
pub async fn salvage<S: StateMachine>(hosts: &[Host], machine: Arc<S>) -> io::Result<()> {
    let mut images = Vec::new();
    let mut fragments = Vec::new();
    for host in hosts {
        let root = host.dir();
        let remains = host.blocking(move || Remains::read(&root)).await?;
        images.push(remains.image);
        fragments.extend(remains.fragments);
    }
    // Of logs that come as far, the one that needed the least help is taken.
    images.sort_by_key(Image::last);
    for image in &mut images {
        while fragments.iter().any(|fragment| fragment.extend(image)) {}
    }
    let best = images.into_iter().max_by_key(Image::last).unwrap_or_default();
    Applier::new(machine).catch_up(&best, best.last().index)
}

impl<S: StateMachine> Clone for Consensus<S> {
    fn clone(&self) -> Self {
        Self {
            events: self.events.clone(),
            standing: self.standing.clone(),
            obstacle: self.obstacle.clone(),
            seating: self.seating.clone(),
            holders: self.holders.clone(),
            successors: self.successors.clone(),
            is_disk_stalled: self.is_disk_stalled.clone(),
            led_in: self.led_in.clone(),
            must_step_down: self.must_step_down.clone(),
            is_stopping: self.is_stopping.clone(),
            may_found: self.may_found.clone(),
            is_admitted: self.is_admitted.clone(),
        }
    }
}
