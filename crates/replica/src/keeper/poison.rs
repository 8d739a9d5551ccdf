//! What a replica does about a *poison* epoch: one that it cannot apply, be it with an error, a panic, or the death of
//! its process at every try.
//!
//! A sealed epoch cannot be skipped. So the replica stops before it, says why, and goes on answering for the epochs
//! that it has. If a peer gets past the epoch, the fault was this node's, and it copies from there.
//!
//! A death proves little, since `kill -9` or a power cut at that moment leaves the same trace. So an epoch that is
//! blamed only for deaths is tried again, after a pause that doubles with each.
//!
//! Two kinds of file in the replica's directory carry what it knows over a restart:
//!
//! - `try-EPOCH-N` is there while one of the last epochs of a start is applied. Those that stay count the deaths. They
//!   need only outlive the process, so they are not synced. A process that is asked to stop removes its own.
//! - `unapplied` names an epoch that is in the log but was never reported, which the log alone cannot tell. With it the
//!   coordinator can show that no client has seen that epoch, and so may serve the one before.

use crate::keeper::lagging::FAR;
use crate::keeper::reporting::REPORT_AGAIN;
use crate::keeper::{Halt, Keeper};
use bytes::Bytes;
use epochal_model::{Epoch, ReplicaSet};
use epochal_platform::{Dir, Host, is_damage};
use parking_lot::Mutex;
use std::{io, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

const UNAPPLIED: &str = "unapplied";
const TRY_PREFIX: &str = "try-";
/// One death may be a coincidence. The first of all is not counted, since nothing is on the watch for it.
const MAX_DEATHS: usize = 2;
/// Before the next try. Reads go on meanwhile, and soon for long enough to take a backup.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
/// A record so large might exhaust a group's memory, so that is prepared for. Smaller ones are not worth two syncs.
const LARGE_RECORD_BYTES: usize = 16 << 20;

/// What one replica knows of poison, for one incarnation.
pub(crate) struct Poison {
    dir: Dir,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    failure: Option<Failure>,
    /// As in the file.
    unapplied: Option<Epoch>,
    /// The tries that earlier processes did not survive, each with its file.
    deaths: Vec<(Epoch, String)>,
    /// When the epoch that is blamed for them is tried again.
    next_try: Option<(Epoch, Instant)>,
}

/// The file that will blame an epoch if the process ends now. A node has at most one.
#[derive(Default)]
pub(crate) struct Blame(Mutex<BlameState>);

#[derive(Default)]
struct BlameState {
    file: Option<(Dir, String)>,
    is_stopping: bool,
}

impl Blame {
    /// Has the file be there while the work is done.
    fn during<T>(&self, dir: Dir, name: String, work: impl FnOnce() -> T) -> T {
        let mut state = self.0.lock();
        // A disk that is too full for the file is no reason not to try.
        if !state.is_stopping && dir.create(&name).is_ok() {
            state.file = Some((dir, name));
        }
        drop(state);
        let outcome = work();
        self.0.lock().remove_file();
        outcome
    }

    /// From now on, the end of the process is no epoch's fault. Blocks.
    pub fn waive(&self) {
        let mut state = self.0.lock();
        state.is_stopping = true;
        state.remove_file();
    }
}

impl BlameState {
    fn remove_file(&mut self) {
        if let Some((dir, name)) = self.file.take() {
            let _ = dir.remove(&name);
        }
    }
}

#[derive(Clone)]
struct Failure {
    epoch: Epoch,
    cause: String,
}

impl Poison {
    /// Blocks.
    pub fn load(host: &Host, set: ReplicaSet) -> io::Result<Poison> {
        let dir = host.dir().subdir(&set.to_string())?;
        // Without the file, the replica only claims less.
        let unapplied = dir.load(UNAPPLIED).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })?;
        let death = |name: String| Some((Epoch(name.strip_prefix(TRY_PREFIX)?.split_once('-')?.0.parse().ok()?), name));
        let deaths = dir.list()?.into_iter().filter_map(death).collect();
        Ok(Poison { dir, state: Mutex::new(State { unapplied, deaths, ..State::default() }) })
    }

    /// The epoch that the replica has given up on.
    pub fn epoch(&self) -> Option<Epoch> {
        self.state.lock().failure.as_ref().map(|failure| failure.epoch)
    }

    /// The same, in words for an operator.
    pub fn describe(&self, set: ReplicaSet) -> Option<String> {
        let Failure { epoch, cause } = self.state.lock().failure.clone()?;
        Some(format!(
            "{set} cannot apply epoch {epoch}: {cause}. See \"An epoch that cannot be applied\" in the operations manual"
        ))
    }

    /// No incarnation of the replica has reported a later epoch than this, unless its disk has lost something.
    pub fn max_reported(&self, applied: Epoch, logged: Epoch) -> Epoch {
        let unapplied = self.state.lock().unapplied.filter(|&epoch| epoch > applied);
        unapplied.map_or(logged, |epoch| Epoch(epoch.0 - 1))
    }

    fn deaths_at(&self, epoch: Epoch) -> usize {
        self.state.lock().deaths.iter().filter(|(at, _)| *at == epoch).count()
    }

    fn is_pausing_at(&self, epoch: Epoch) -> bool {
        self.state.lock().next_try.is_some_and(|(at, _)| at == epoch)
    }
}

impl Keeper<'_> {
    /// Applies the next epoch, unless that is poison.
    pub(super) async fn apply_guarded(&self, record: Bytes) -> Result<(), Halt> {
        let epoch = self.next_epoch();
        let deaths = self.poison.deaths_at(epoch);
        if self.poison.epoch() == Some(epoch) && !self.poison.is_pausing_at(epoch) {
            return Err(self.stand_before(epoch, 1).await);
        }
        if deaths >= MAX_DEATHS {
            self.pause_before(epoch, deaths).await?;
        }
        self.prepare_for(epoch, &record).await?;
        // Sealing stops soon after the watermark does, so an epoch that ended the last incarnation is among the last.
        let is_suspect = self.incarnation.number > 1 && (epoch.0..epoch.0 + FAR).contains(&self.replica.joined_at.0);
        let outcome = if is_suspect || deaths > 0 {
            self.apply_counting_deaths(record, epoch, deaths).await
        } else {
            self.apply_one(record).await
        };
        match outcome {
            Ok(()) => Ok(self.clear_suspicion(epoch).await?),
            Err(error) => Err(self.fail_at(epoch, error).await),
        }
    }

    pub(super) async fn prepare_for(&self, epoch: Epoch, record: &[u8]) -> io::Result<()> {
        if matches!(self.set, ReplicaSet::Group(_)) && record.len() >= self.context.host.limit(LARGE_RECORD_BYTES) {
            self.note_unapplied(epoch).await?;
        }
        Ok(())
    }

    async fn apply_counting_deaths(&self, record: Bytes, epoch: Epoch, deaths: usize) -> io::Result<()> {
        // The node's other replicas must not be blamed for this one's death.
        let _alone = self.context.suspect_turn.lock().await;
        let dir = self.poison.dir.clone();
        let apply = self.applier(epoch);
        let name = format!("{TRY_PREFIX}{epoch}-{deaths}");
        let blame = self.context.blame.clone();
        self.replica.jobs.run(move || blame.during(dir, name, || apply(&record, u64::MAX)).map(drop)).await
    }

    /// Returns when it is time to try an epoch again that the process has died at, unless a copy may get past it.
    async fn pause_before(&self, epoch: Epoch, deaths: usize) -> Result<(), Halt> {
        let pause = FIRST_PAUSE * (1 << (deaths - MAX_DEATHS).min(16));
        let earlier = self.poison.state.lock().next_try.filter(|&(at, _)| at == epoch);
        let next_try = earlier.map_or_else(|| Instant::now() + pause, |(_, next_try)| next_try);
        if Instant::now() < next_try {
            self.poison.state.lock().next_try = Some((epoch, next_try));
            let cause = format!("the process died at each of {deaths} tries, perhaps for want of memory");
            self.give_up(epoch, format!("{cause}, so it pauses for {} s before the next", pause.as_secs()));
            // If a copy has not helped, another will only once two peers carry the watermark, and so their checkpoints, on.
            let peers = if earlier.is_some() { 2 } else { 1 };
            if let Ok(halt) = timeout_at(next_try, self.stand_before(epoch, peers)).await {
                return Err(halt);
            }
        }
        let mut state = self.poison.state.lock();
        state.next_try = None;
        state.failure = None;
        Ok(())
    }

    /// Decides what follows from an error or a panic in applying an epoch.
    pub(super) async fn fail_at(&self, epoch: Epoch, error: io::Error) -> Halt {
        let store = &self.replica.store;
        if store.damage().is_some() {
            return error.into();
        }
        if let Err(error) = self.note_unapplied(epoch).await {
            return error.into();
        }
        self.give_up(epoch, error.to_string());
        if store.is_torn() || store.applied().0 >= epoch { Halt::Torn } else { self.stand_before(epoch, 1).await }
    }

    fn give_up(&self, epoch: Epoch, cause: String) {
        self.poison.state.lock().failure = Some(Failure { epoch, cause });
        tracing::error!("{}", self.poison.describe(self.set).unwrap_or_default());
    }

    /// Waits until so many peers have applied the epoch, which may be for ever, and then has the replica copied.
    async fn stand_before(&self, epoch: Epoch, peers: usize) -> Halt {
        loop {
            let overviews = self.context.coordinator.overviews(REPORT_AGAIN).await;
            let sets = overviews.iter().flatten().flat_map(|overview| &overview.progress.sets);
            let mut views = sets.filter(|of| of.set == self.set).map(|of| of.replicas.iter());
            if views.any(|reports| reports.filter(|(_, durable)| *durable >= Some(epoch)).count() >= peers) {
                break;
            }
            sleep(REPORT_AGAIN).await;
        }
        // The copy may have to apply it after all. That is not hurried, in case it fails again.
        sleep(REPORT_AGAIN).await;
        let cause = self.poison.state.lock().failure.take().map(|failure| failure.cause).unwrap_or_default();
        let reason = format!("a peer has applied epoch {epoch}, and this replica cannot: {cause}");
        Halt::Disk(io::Error::new(io::ErrorKind::InvalidData, reason))
    }

    async fn note_unapplied(&self, epoch: Epoch) -> io::Result<()> {
        // What was in the log at the start may have been reported by an earlier incarnation.
        if epoch <= self.replica.logged_at_start || self.poison.state.lock().unapplied == Some(epoch) {
            return Ok(());
        }
        // It is true already, and must be removed later even if saving it only half succeeds.
        self.poison.state.lock().unapplied = Some(epoch);
        let dir = self.poison.dir.clone();
        self.replica.jobs.run(move || dir.save(UNAPPLIED, &epoch)).await
    }

    /// Comes between applying an epoch and reporting it.
    async fn clear_suspicion(&self, epoch: Epoch) -> io::Result<()> {
        let is_past = |at: &Epoch| *at <= epoch;
        let mut names = Vec::new();
        {
            let mut state = self.poison.state.lock();
            state.failure.take_if(|failure| is_past(&failure.epoch));
            names.extend(state.deaths.extract_if(.., |(at, _)| is_past(at)).map(|(_, name)| name));
            names.extend(state.unapplied.filter(is_past).map(|_| UNAPPLIED.to_owned()));
        }
        if names.is_empty() {
            return Ok(());
        }
        let dir = self.poison.dir.clone();
        let remove = move || {
            dir.list()?.iter().filter(|name| names.contains(name)).try_for_each(|name| dir.remove(name))?;
            dir.sync()
        };
        self.replica.jobs.run(remove).await?;
        self.poison.state.lock().unapplied.take_if(|at| is_past(at));
        Ok(())
    }
}

#[test]
fn a_process_that_is_asked_to_stop_blames_no_epoch() {
    epochal_platform::sim::World::run(0, |world| async move {
        let dir = world.machine("a").boot().dir();
        let files = || dir.list().unwrap().len();
        let blame = Blame::default();
        let stop = || (files(), blame.waive(), files());
        assert_eq!(blame.during(dir.clone(), "try-7-0".into(), stop), (1, (), 0));
        assert_eq!(blame.during(dir.clone(), "try-8-0".into(), files), 0);
    });
}
