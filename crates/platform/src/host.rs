//! A [`Host`] is how a process reads the clock, draws random numbers, starts tasks and reaches its data directory.

use std::fmt::Display;
use std::future::poll_fn;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use epochal_compat::Supported;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::task::AbortHandle;

use crate::real::{ReadOnlyDisk, RealDisk, RealProcess};
use crate::system::{Priority, Process};
use crate::tls::Tls;
use crate::{Dir, DiskClaims, FileWriter};

/// What the jobs of [`Host::background_reading`] may hold together.
pub(crate) const MEBIBYTES_FOR_READING: usize = 64;

/// One process's tasks, clock, randomness and data directory. Use it inside a tokio runtime.
#[derive(Clone)]
pub struct Host {
    pub(crate) process: Arc<dyn Process>,
    pub(crate) dir: Dir,
    pub(crate) memory: usize,
    pub(crate) versions: Supported,
    /// Each job of [`Host::background`] holds a receiver.
    pub(crate) in_background: watch::Sender<()>,
    /// A permit for each of the [`MEBIBYTES_FOR_READING`].
    pub(crate) room_for_reading: Arc<Semaphore>,
    pub(crate) damage_found: Arc<AtomicU64>,
    pub(crate) is_draining: Arc<AtomicBool>,
    pub(crate) disk_claims: Arc<DiskClaims>,
    pub(crate) nodes_on_machine: Arc<AtomicUsize>,
    pub(crate) steps: Arc<crate::step_times::Sampled>,
}

impl Host {
    /// The memory budget of a process that has not been given another.
    pub const USUAL_MEMORY: usize = 8 << 30;
    /// So many nodes on one machine are a crowd, in which what each takes just by running comes to much.
    pub const CROWD: usize = 32;

    /// The real world. Creates `data_dir`, and locks it for as long as the host or any [`Dir`] from it lives.
    pub fn real(data_dir: &Path) -> io::Result<Host> {
        Host::real_with(data_dir, None)
    }

    /// Like [`Host::real`]. With `tls`, it calls and answers only the nodes of the same authority.
    pub fn real_with(data_dir: &Path, tls: Option<Tls>) -> io::Result<Host> {
        let disk = RealDisk::lock(data_dir)
            .map_err(|error| io::Error::new(error.kind(), format!("data directory {}: {error}", data_dir.display())))?;
        Ok(Host::real_in(Dir::new(Arc::new(disk), data_dir), tls))
    }

    /// Like [`Host::real`], for a directory that exists, and in which nothing can be changed through this host.
    pub fn read_only(data_dir: &Path) -> io::Result<Host> {
        Ok(Host::real_in(Dir::new(Arc::new(ReadOnlyDisk::lock(data_dir)?), data_dir), None))
    }

    fn real_in(dir: Dir, tls: Option<Tls>) -> Host {
        Host {
            process: Arc::new(RealProcess::new(tls)),
            dir,
            memory: Host::USUAL_MEMORY,
            versions: Supported::BUILD,
            in_background: Default::default(),
            room_for_reading: Semaphore::new(MEBIBYTES_FOR_READING).into(),
            damage_found: Arc::default(),
            is_draining: Arc::default(),
            disk_claims: Arc::default(),
            nodes_on_machine: Arc::default(),
            steps: Arc::default(),
        }
    }

    /// The same host, with a memory budget of so many bytes.
    pub fn with_memory(self, memory: usize) -> Host {
        Host { memory, ..self }
    }

    /// The same host, for a process that is to pass for an older build.
    pub fn with_versions(self, versions: Supported) -> Host {
        Host { versions, ..self }
    }

    /// The cluster versions that the process supports.
    pub fn versions(&self) -> Supported {
        self.versions
    }

    /// Tells the host how many nodes run on its machine, its own included.
    pub fn set_nodes_on_machine(&self, count: usize) {
        self.nodes_on_machine.store(count, Relaxed);
    }

    /// The pause of a scrub that would rest for this long on a machine of its own.
    ///
    /// A crowd of nodes shares one node's pace. At full pace each, 67 of them read a gigabyte a second, and left
    /// nothing of the searches' in the processor's cache.
    pub fn scrub_pause(&self, usual: Duration) -> Duration {
        match self.nodes_on_machine.load(Relaxed) {
            ..Host::CROWD => usual,
            crowd => usual * crowd as u32,
        }
    }

    /// How many bytes the process should keep to. It is up to the host's users to do so.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// How many threads run its tasks.
    pub fn workers(&self) -> usize {
        tokio::runtime::Handle::current().metrics().num_workers()
    }

    /// Runs a future as a task of this process.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) -> Task {
        Task(Some(self.process.spawn(Box::pin(future))))
    }

    /// Offers the rest of a request to another worker. One connection's requests are otherwise handled one after another.
    pub async fn spread(&self) {
        // A process's calls to itself come from many tasks, and so are spread already.
        let mut yields = !crate::rpc::is_in_own_call() && self.workers() > 1;
        // Not `yield_now`, which wakes no other worker, and goes on only once this one has nothing else to do.
        poll_fn(|cx| match std::mem::take(&mut yields) {
            true => {
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            false => Poll::Ready(()),
        })
        .await
    }

    /// Runs short disk work. Once started, the job runs to its end even if this future is dropped.
    pub async fn blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.run(Priority::Normal, job).await
    }

    /// Like [`Host::blocking`], for long work that should give way to requests. Each job takes a thread of its own, so
    /// the caller bounds how many there are.
    pub async fn background<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let running = self.in_background.subscribe();
        self.run(Priority::Low, move || (job(), running).0).await
    }

    /// Like [`Host::background`], for seconds of computing that nothing waits for. It gets only the cores that are spare, and may lose
    /// its own for long at any moment, so it must hold no lock that requests need. It must end once it [is starved](Host::is_starved).
    pub async fn on_spare_cores<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let running = self.in_background.subscribe();
        self.run(Priority::Idle, move || (job(), running).0).await
    }

    /// From inside a job [on spare cores](Host::on_spare_cores), whether there are too few of those. If it is begun again, it
    /// then gets the share of any other background job.
    pub fn is_starved(&self) -> bool {
        self.process.is_starved()
    }

    /// Like [`Host::background`], for a job that holds so many bytes of a file in memory. All of a node's replicas may
    /// have one at the same moment, so those of a mebibyte or more wait for room.
    pub async fn background_reading<T: Send + 'static>(
        &self,
        bytes: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _room = match (bytes >> 20).min(MEBIBYTES_FOR_READING) {
            0 => None,
            mebibytes => self.room_for_reading.acquire_many(mebibytes as u32).await.ok(),
        };
        self.background(job).await
    }

    /// Like [`Host::background`], for work that writes wait for in the end. It gives way only by its
    /// [rests](Host::rest), since a thread cannot take back a priority that it gave up.
    pub async fn steadily<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let running = self.in_background.subscribe();
        self.run(Priority::Steady, move || (job(), running).0).await
    }

    /// How many threads [`Host::in_parallel`] can use, the caller's included.
    pub fn parallelism(&self) -> usize {
        self.process.parallelism()
    }

    /// Does some computing for each item, and gives the results in the items' order. It blocks. Idle threads of the caller's
    /// priority help, which pays only if an item takes a millisecond or so. A panic goes on in the caller.
    pub fn in_parallel<I: Send, T: Send>(
        &self,
        items: impl IntoIterator<Item = I>,
        work: impl Fn(I) -> T + Sync,
    ) -> Vec<T> {
        let slots = Vec::from_iter(items.into_iter().map(|item| Mutex::new((Some(item), None))));
        self.process.run_in_parallel(slots.len(), &|place| {
            let (item, result) = &mut *slots[place].lock();
            *result = item.take().map(&work);
        });
        slots.into_iter().map(|slot| slot.into_inner().1.expect("each item is taken once")).collect()
    }

    /// Syncs some files at the same time, which takes a disk little longer than one. It blocks, and takes a thread for each.
    pub fn sync_together(&self, files: Vec<FileWriter>) -> io::Result<()> {
        let slots = Vec::from_iter(files.into_iter().map(|file| Mutex::new((file, Ok(())))));
        self.process.wait_in_parallel(slots.len(), &|place| {
            let (file, outcome) = &mut *slots[place].lock();
            *outcome = file.sync();
        });
        slots.into_iter().try_for_each(|slot| slot.into_inner().1)
    }

    /// How many jobs of [`Host::background`] and [`Host::steadily`] are under way.
    pub fn background_jobs(&self) -> u32 {
        self.in_background.receiver_count() as u32
    }

    /// Holds up a job of [`Host::background`], from inside it.
    pub fn rest(&self, time: Duration) {
        self.process.rest(time);
    }

    async fn run<T: Send + 'static>(&self, priority: Priority, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, outcome) = oneshot::channel();
        let process = self.process.clone();
        let job = move || {
            if let Err(Err(panic)) = done.send(catch_unwind(AssertUnwindSafe(job))) {
                process.caught_panic(panic);
            }
        };
        self.process.start_job(priority, Box::new(job));
        match outcome.await {
            Ok(outcome) => outcome.unwrap_or_else(|panic| resume_unwind(panic)),
            // Only a process that is ending drops a job unrun.
            Err(_) => std::future::pending().await,
        }
    }

    /// Runs a job, and makes an error of its panic. A simulation still fails by that, unless it had asked for it.
    pub fn catch_panic<T>(&self, job: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            let error = io::Error::other(format!("a panic: {}", message.unwrap_or("no message")));
            self.process.caught_panic(panic);
            Err(error)
        })
    }

    /// Does nothing, unless a simulation has been told to fail at this place and number, in place of a bug.
    pub fn fail_point(&self, place: &dyn Display, number: u64) -> io::Result<()> {
        self.process.fail_point(place, number)
    }

    /// Does nothing, unless a simulation, in which work takes no time, has been told to stand in for slow cores.
    pub async fn take_time(&self) {
        let time = self.process.computing_time();
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
    }

    /// Monotonic time from an arbitrary origin. It runs on while the machine is suspended, as a lease needs.
    pub fn now(&self) -> Duration {
        self.process.now()
    }

    /// The time since 1970, by a clock that may be wrong and may jump. Nothing may count on it alone for an order.
    pub fn wall_clock(&self) -> Duration {
        self.process.wall_clock()
    }

    /// A uniformly random number.
    pub fn random(&self) -> u64 {
        self.process.random()
    }

    /// A size at which something is rolled over, flushed or cut up. It is the usual one, unless a simulation has
    /// shrunk it so that a small workload gets there.
    pub fn limit(&self, usual: usize) -> usize {
        self.dir.limit(usual)
    }

    /// Takes note that some file was found damaged.
    pub fn count_damage(&self) {
        self.damage_found.fetch_add(1, Relaxed);
    }

    /// How often that has happened in this process. Damage is soon mended, but a disk that keeps causing it must go.
    pub fn damage_found(&self) -> u64 {
        self.damage_found.load(Relaxed)
    }

    /// Takes note that the process has been asked to stop.
    pub fn begin_draining(&self) {
        self.is_draining.store(true, Relaxed);
    }

    /// Whether it has. It still works, but nobody is to count on that. All that tells of the node's readiness goes by this.
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    /// Gives the bytes back as they are, unless a simulation has this machine's memory spoil them.
    pub fn expose(&self, bytes: Bytes) -> Bytes {
        self.process.expose(bytes)
    }

    /// The room on the data directory's disk that jobs have claimed.
    pub fn disk_claims(&self) -> &Arc<DiskClaims> {
        &self.disk_claims
    }

    /// The data directory.
    pub fn dir(&self) -> Dir {
        self.dir.clone()
    }
}

/// A running task, which is aborted when this is dropped.
#[must_use = "dropping a task aborts it"]
pub struct Task(Option<AbortHandle>);

impl Task {
    /// Lets the task run until it ends or the process does.
    pub fn detach(mut self) {
        self.0 = None;
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        if let Some(task) = &self.0 {
            task.abort();
        }
    }
}
