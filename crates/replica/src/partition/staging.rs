//! Holds the slices that gateways have sent ahead of their batches' proposals.
//!
//! A slice is synced here, but has no effect unless its batch is sealed. It is kept until its partition [lets go](super::recent)
//! of that epoch, or if it is never sealed, until its deadline.

use crate::jobs::Jobs;
use crate::partition::footprint::Room;
use crate::partition::throttle::WriteThrottle;
use bytes::Bytes;
use epochal_coordinator::ProposalId;
use epochal_events::{Event, emit};
use epochal_model::LogTime;
use epochal_platform::{Dir, Host, Wal, copying, is_damage};
use epochal_routes::messages::{Refusal, Stage};
use epochal_routes::{decode, encode};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, time::Duration};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

const LOG_FILE_BYTES: u64 = 16 << 20;
const MAX_UNSYNCED: usize = 1024;
/// How often the log is trimmed while no slices come.
const IDLE_TRIM: Duration = Duration::from_secs(2);
/// By this long after a slice was applied, the groups have logged its feeds, and all nodes have looked at their disks.
const ROOM_KEPT_FOR: Duration = Duration::from_millis(500);

pub(crate) struct Staging {
    held: Mutex<Held>,
    to_sync: mpsc::Sender<Unsynced>,
    pub arrived: Notify,
    pub throttle: WriteThrottle,
    /// Whether the log is to compress them.
    pub packs_slices: AtomicBool,
    /// Slices that nobody seals must not fill the memory while they wait for their deadline.
    pub max_bytes: usize,
}

#[derive(Default)]
struct Held {
    slices: BTreeMap<ProposalId, Stage>,
    /// Of each slice as it came.
    checksums: BTreeMap<ProposalId, u64>,
    /// Of those that have come since the start.
    bytes: usize,
    /// Of the small ones among them.
    small_bytes: usize,
    /// Those that were examined, and passed for ordinary.
    vouched: BTreeSet<ProposalId>,
    /// Those that the start found in the log. Most were released long ago, as the log is trimmed a file at a time, but only
    /// their deadlines will show which.
    read_back: BTreeSet<ProposalId>,
    /// On the disk, for what will be made of the slices that have not been applied.
    room: BTreeMap<ProposalId, Room>,
    /// The same for those that have just been, each with when.
    used_room: VecDeque<(Duration, Room)>,
    /// The time of some epoch that the watermark covers. A slice with an earlier deadline will never be sealed, or
    /// else is in the epoch logs of a majority.
    settled: LogTime,
}

/// Without a slice, it only waits for those before it.
type Unsynced = (Option<Stage>, oneshot::Sender<()>);

/// The half that writes to disk.
pub(crate) struct StagingLog {
    log: Wal,
    unsynced: mpsc::Receiver<Unsynced>,
    /// For each record: the number of the next, and its batch.
    records: VecDeque<(u64, ProposalId)>,
}

impl Staging {
    /// Blocks. A damaged log is cut down to its intact slices, each of which may be the last of a sealed epoch. It is still
    /// an error: only a new incarnation of the node may start without the others.
    pub fn open(dir: &Dir, max_bytes: usize) -> io::Result<(Staging, StagingLog)> {
        Self::load(dir, max_bytes).or_else(|error| {
            if is_damage(&error) {
                Wal::cut_down(dir, |record| decode::<Stage>(record).is_ok())?;
            }
            Err(error)
        })
    }

    /// One that holds nothing, and takes nothing.
    pub fn closed() -> Staging {
        let (to_sync, _) = mpsc::channel(1);
        Staging {
            held: Mutex::default(),
            to_sync,
            arrived: Notify::new(),
            throttle: WriteThrottle::new(usize::MAX),
            packs_slices: AtomicBool::new(false),
            max_bytes: 0,
        }
    }

    fn load(dir: &Dir, max_bytes: usize) -> io::Result<(Staging, StagingLog)> {
        let log = Wal::open(dir.clone(), LOG_FILE_BYTES)?;
        let mut held = Held::default();
        let mut records = VecDeque::new();
        let mut next = log.range().start;
        while next < log.range().end {
            for record in log.read(next, LOG_FILE_BYTES as usize)? {
                let stage: Stage = decode(&record)?;
                next += 1;
                records.push_back((next, stage.batch));
                held.read_back.insert(stage.batch);
                held.checksums.insert(stage.batch, xxh3_64(&stage.slice));
                held.slices.insert(stage.batch, stage);
            }
        }
        let (to_sync, unsynced) = mpsc::channel(MAX_UNSYNCED);
        let staging = Staging {
            held: Mutex::new(held),
            to_sync,
            arrived: Notify::new(),
            throttle: WriteThrottle::new(max_bytes),
            packs_slices: AtomicBool::new(false),
            max_bytes,
        };
        Ok((staging, StagingLog { log, unsynced, records }))
    }

    /// Returns once the slice is on disk.
    pub async fn stage(&self, stage: Stage, is_vouched: bool) -> Result<(), Refusal> {
        // A slice that is turned away, or staged anew, comes again and again, and must not be charged for each time.
        let is_full = self.held.lock().is_full_for(&stage, self.max_bytes);
        if is_full
            || self.slice(stage.batch).is_none() && !self.throttle.admit(stage.slice.len(), stage.is_large()).await
        {
            return Err(Refusal::NO_ROOM);
        }
        let checksum = copying(stage.slice.len(), || xxh3_64(&stage.slice));
        let place = self.to_sync.try_reserve().map_err(|_| Refusal::Behind)?;
        let (synced, when_synced) = oneshot::channel();
        {
            let mut held = self.held.lock();
            if held.is_full_for(&stage, self.max_bytes) {
                return Err(Refusal::NO_ROOM);
            }
            // Nothing paces further copies, and no room is kept for them on the disk.
            let is_copy = held.checksums.get(&stage.batch) == Some(&checksum) && !held.read_back.contains(&stage.batch);
            held.insert(&stage);
            held.checksums.insert(stage.batch, checksum);
            held.vouched.extend(is_vouched.then_some(stage.batch));
            // Under the lock, so that a copy cannot overtake the original.
            place.send(((!is_copy).then_some(stage), synced));
        }
        self.arrived.notify_waiters();
        when_synced.await.map_err(|_| Refusal::Behind)
    }

    /// Keeps this room for as long as the batch's slice is held, or until it is [given back](Self::give_room_back).
    pub(super) fn keep_room(&self, batch: ProposalId, room: Room) {
        let mut held = self.held.lock();
        if held.slices.contains_key(&batch) {
            held.room.insert(batch, room);
        }
    }

    /// Takes note that these batches have been applied, and lets go of the room of earlier ones that the disks show by now.
    pub fn give_room_back(&self, batches: impl Iterator<Item = ProposalId>, now: Duration) {
        let Held { room, used_room, .. } = &mut *self.held.lock();
        used_room.extend(batches.filter_map(|batch| Some((now, room.remove(&batch)?))));
        let shown = used_room.partition_point(|&(applied, _)| applied + ROOM_KEPT_FOR <= now);
        used_room.drain(..shown);
    }

    /// Whether a batch's slice is held, and came as [large](Stage::is_large).
    pub fn is_large(&self, batch: ProposalId) -> bool {
        self.held.lock().slices.get(&batch).is_some_and(Stage::is_large)
    }

    pub fn is_vouched(&self, batch: ProposalId) -> bool {
        self.held.lock().vouched.contains(&batch)
    }

    pub fn unstage(&self, batch: ProposalId) {
        tracing::debug!("dropping the slice of an abandoned batch");
        emit(Event::Unstaged);
        self.held.lock().remove(batch);
    }

    /// A slice that is held, unless it has been spoilt since it came.
    pub fn find(&self, batch: ProposalId) -> Option<Stage> {
        let stage = self.held.lock().slices.get(&batch).cloned();
        stage.filter(|stage| !copying(stage.slice.len(), || self.contradicts(batch, &stage.slice)))
    }

    pub fn slice(&self, batch: ProposalId) -> Option<Bytes> {
        self.held.lock().slices.get(&batch).map(|stage| stage.slice.clone())
    }

    /// Whether a batch's slice is held, and was not this one when it came.
    pub fn contradicts(&self, batch: ProposalId, slice: &[u8]) -> bool {
        let checksum = self.held.lock().checksums.get(&batch).copied();
        checksum.is_some_and(|checksum| checksum != xxh3_64(slice))
    }

    /// Frees the memory of these batches, of an epoch that the watermark has passed and that was sealed at `settled`,
    /// and of slices whose deadline was earlier. The disk lets go of them soon after.
    pub fn release(&self, batches: impl Iterator<Item = ProposalId>, settled: LogTime) {
        let mut held = self.held.lock();
        batches.for_each(|batch| held.remove(batch));
        // There are many after a restart, so they are looked through once a second and not once an epoch.
        if settled.0 >= held.settled.0 + 1000 {
            held.settled = settled;
            let expired = Vec::from_iter(held.slices.values().filter(|it| it.deadline < settled).map(|it| it.batch));
            if !expired.is_empty() {
                tracing::debug!(count = expired.len(), "dropped staged slices that are past their deadline");
                emit(Event::SlicesExpired);
            }
            expired.into_iter().for_each(|batch| held.remove(batch));
        }
    }
}

impl Held {
    /// Large slices may wait long for their epoch, and must leave room for the small ones that pass them.
    fn is_full_for(&self, stage: &Stage, max_bytes: usize) -> bool {
        let is_full = self.bytes > max_bytes && (stage.is_large() || self.small_bytes > max_bytes / 4);
        is_full && !self.slices.contains_key(&stage.batch)
    }

    fn insert(&mut self, stage: &Stage) {
        // One that is staged anew keeps its room on the disk.
        let room = self.room.remove_entry(&stage.batch);
        self.remove(stage.batch);
        self.room.extend(room);
        self.bytes += stage.slice.len();
        self.small_bytes += if_small(stage);
        self.slices.insert(stage.batch, stage.clone());
    }

    fn remove(&mut self, batch: ProposalId) {
        self.room.remove(&batch);
        self.checksums.remove(&batch);
        self.vouched.remove(&batch);
        let was_counted = !self.read_back.remove(&batch);
        if let Some(stage) = self.slices.remove(&batch).filter(|_| was_counted) {
            self.bytes -= stage.slice.len();
            self.small_bytes -= if_small(&stage);
        }
    }
}

fn if_small(stage: &Stage) -> usize {
    if stage.is_large() { 0 } else { stage.slice.len() }
}

impl StagingLog {
    /// Syncs slices as they come, until the disk fails.
    pub async fn run(mut self, host: &Host, jobs: &Jobs, staging: &Staging) -> io::Result<()> {
        let log = self.log.clone();
        let mut scrub = Box::pin(log.scrub(host));
        let mut waiting = Vec::new();
        loop {
            tokio::select! {
                biased;
                error = &mut scrub => {
                    tracing::error!("the staged slices will be written anew: {error}");
                    emit(Event::StagingMended);
                    host.count_damage();
                    self.rewrite(jobs, staging).await?;
                    scrub.set(log.scrub(host));
                }
                count = timeout(IDLE_TRIM, self.unsynced.recv_many(&mut waiting, MAX_UNSYNCED)) => {
                    if count == Ok(0) {
                        return Ok(());
                    }
                }
            }
            let (stages, waiters): (Vec<_>, Vec<_>) = waiting.drain(..).unzip();
            let began = host.now();
            log.pack(staging.packs_slices.load(Relaxed));
            self.append(jobs, stages.into_iter().flatten().collect()).await?;
            tracing::trace!(target: "epochs", slices = waiters.len(), took = (host.now() - began).as_micros(), "staged");
            for waiter in waiters {
                let _ = waiter.send(());
            }

            let released = self.records.iter().take_while(|&&(_, batch)| staging.slice(batch).is_none()).count();
            if let Some((before, _)) = self.records.drain(..released).next_back()
                && log.trimmable_bytes(before) > 0
            {
                let log = self.log.clone();
                jobs.run(move || log.trim(before)).await?;
            }
        }
    }

    async fn append(&mut self, jobs: &Jobs, stages: Vec<Stage>) -> io::Result<()> {
        if stages.is_empty() {
            return Ok(());
        }
        let log = self.log.clone();
        let first = self.log.range().end;
        self.records.extend((first + 1..).zip(stages.iter().map(|stage| stage.batch)));
        jobs.run(move || log.append(first, &stages.iter().map(encode).collect::<Vec<_>>())).await
    }

    /// Replaces all of the log's files. Every slice that still matters is in memory.
    async fn rewrite(&mut self, jobs: &Jobs, staging: &Staging) -> io::Result<()> {
        let first = self.log.range().end;
        let log = self.log.clone();
        jobs.run(move || log.roll()).await?;
        self.records.clear();
        let stages = staging.held.lock().slices.values().cloned().collect();
        self.append(jobs, stages).await?;
        let log = self.log.clone();
        jobs.run(move || log.trim(first)).await
    }
}

#[test]
fn one_bad_slice_does_not_take_the_others_along() {
    for seed in 0..200 {
        epochal_platform::sim::World::run(seed, |world| async move {
            let machine = world.machine("a");
            let dir = machine.boot().dir();
            let batches = Vec::from_iter((0..10).map(|number| ProposalId { gateway: 1, number }));
            let log = Wal::open(dir.clone(), LOG_FILE_BYTES).unwrap();
            for &batch in &batches {
                let stage = Stage {
                    batch,
                    partition: epochal_model::PartitionId(0),
                    deadline: LogTime(1),
                    slice: vec![7; 100].into(),
                    is_of_a_load: Default::default(),
                };
                log.append(batch.number, &[encode(&stage)]).unwrap();
            }
            machine.flip_bit(|_| true);
            machine.crash_after(seed % 40);
            let _ = Staging::open(&dir, usize::MAX);
            machine.power_cut();
            let dir = machine.boot().dir();
            let (staging, _) = Staging::open(&dir, usize::MAX).or_else(|_| Staging::open(&dir, usize::MAX)).unwrap();
            assert!(batches.iter().filter(|&&batch| staging.slice(batch).is_none()).count() <= 1);
        });
    }
}

#[test]
fn slices_that_are_read_back_at_a_start_leave_room_for_new_ones() {
    use futures::FutureExt;
    const SLICE_BYTES: usize = 1000;
    let stage = |number| Stage {
        batch: ProposalId { gateway: 1, number },
        partition: epochal_model::PartitionId(0),
        deadline: LogTime(30_000),
        slice: vec![7; SLICE_BYTES].into(),
        is_of_a_load: Default::default(),
    };
    epochal_platform::sim::World::run(0, |world| async move {
        let dir = world.machine("a").boot().dir();
        let log = Wal::open(dir.clone(), LOG_FILE_BYTES).unwrap();
        log.append(0, &Vec::from_iter((0..2000).map(|number| encode(&stage(number))))).unwrap();
        drop(log);
        let (staging, _log) = Staging::open(&dir, 1000 * SLICE_BYTES).unwrap();
        // Nothing syncs here, so only a refusal is an answer.
        assert_eq!(staging.stage(stage(2000), false).now_or_never(), None);
        assert!((0..=2000).all(|number| staging.slice(stage(number).batch).is_some()));

        staging.release((0..1000).map(|number| stage(number).batch), LogTime(5000));
        assert_eq!(staging.held.lock().bytes, SLICE_BYTES);
    });
}

#[test]
fn large_slices_that_wait_for_their_epoch_leave_room_for_small_ones() {
    use epochal_routes::messages::LARGE_SLICE_BYTES;
    use futures::FutureExt;
    let stage = |number, bytes| Stage {
        batch: ProposalId { gateway: 1, number },
        partition: epochal_model::PartitionId(0),
        deadline: LogTime(30_000),
        slice: vec![7; bytes].into(),
        is_of_a_load: Default::default(),
    };
    epochal_platform::sim::World::run(0, |world| async move {
        let (staging, _log) = Staging::open(&world.machine("a").boot().dir(), 4 * LARGE_SLICE_BYTES).unwrap();
        // Nothing syncs here, so only a refusal is an answer.
        let is_taken = |number, bytes| staging.stage(stage(number, bytes), false).now_or_never().is_none();
        assert!(is_taken(0, 5 * LARGE_SLICE_BYTES));
        tokio::time::sleep(Duration::from_secs(20)).await;
        assert!(!is_taken(1, LARGE_SLICE_BYTES));
        assert_eq!([2, 3, 4].map(|number| is_taken(number, LARGE_SLICE_BYTES * 3 / 4)), [true, true, false]);
    });
}

#[test]
fn a_slice_that_comes_again_is_written_once_and_answered_only_when_it_is_on_disk() {
    use futures::FutureExt;
    let batch = ProposalId { gateway: 1, number: 1 };
    let stage = Stage {
        batch,
        partition: epochal_model::PartitionId(0),
        deadline: LogTime(1),
        slice: vec![7; 100].into(),
        is_of_a_load: Default::default(),
    };
    epochal_platform::sim::World::run(0, |world| async move {
        let host = world.machine("a").boot();
        let (staging, writer) = Staging::open(&host.dir(), 1 << 20).unwrap();
        let (log, jobs) = (writer.log.clone(), Jobs::new(&host));
        (0..2).for_each(|_| assert_eq!(staging.stage(stage.clone(), false).now_or_never(), None));
        let again = async {
            for _ in 0..10 {
                staging.stage(stage.clone(), false).await.unwrap();
                assert_eq!(log.range(), 0..1);
            }
            staging.unstage(batch);
            staging.stage(stage.clone(), false).await.unwrap();
            assert_eq!(log.range().end, 2);
        };
        tokio::select! {
            biased;
            () = again => {}
            ended = writer.run(&host, &jobs, &staging) => panic!("{ended:?}"),
        }
    });
}

#[test]
fn a_slice_that_was_spoilt_in_memory_is_not_staged_anew() {
    use futures::FutureExt;
    let batch = ProposalId { gateway: 1, number: 1 };
    let stage = Stage {
        batch,
        partition: epochal_model::PartitionId(0),
        deadline: LogTime(1),
        slice: vec![7; 100].into(),
        is_of_a_load: Default::default(),
    };
    epochal_platform::sim::World::run(0, |world| async move {
        let (staging, _log) = Staging::open(&world.machine("a").boot().dir(), 1 << 20).unwrap();
        staging.stage(stage.clone(), false).now_or_never();
        staging.held.lock().slices.get_mut(&batch).unwrap().slice = vec![6; 100].into();
        assert!(staging.find(batch).is_none());
        staging.stage(stage.clone(), false).now_or_never();
        assert_eq!(staging.find(batch).unwrap().slice, stage.slice);
    });
}
