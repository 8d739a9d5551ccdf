//! A real process: its threads and their priorities, its clock, its randomness and its sockets.

use std::any::Any;
use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{io, thread};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::names::Names;
use super::parallel::Pool;
use super::spare_cores;
use super::threads::JOBS;
use crate::system::{Listener, Priority, Process, Stream};
use crate::tls::Tls;

#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
/// On macOS it is this clock that counts a suspend.
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// A clock that nobody can set. Unlike an `Instant`, it counts the time for which the machine sleeps.
pub fn uptime() -> Duration {
    let time = clock_gettime(CLOCK);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The kernel ends idle connections whose peer has vanished, so that they need no timer of ours.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(120)).with_interval(Duration::from_secs(10));

/// Room for a whole cluster to connect at once.
const LISTEN_BACKLOG: i32 = 4096;

/// This leaves a thread a sixth of a normal one's share of a busy core: it gives way, but is never starved.
const NICENESS: i32 = 8;

thread_local!(pub(super) static IS_LOWERED: Cell<bool> = const { Cell::new(false) });

pub(crate) struct RealProcess {
    /// Remembered so that threads outside the runtime can spawn tasks too.
    runtime: OnceLock<Handle>,
    /// Random numbers are a counter, hashed with a key from the operating system.
    key: RandomState,
    draws: AtomicU64,
    tls: Option<Tls>,
    names: Names,
    /// For callers of normal priority, and of lower. Each is started by its first.
    pools: [OnceLock<Option<Pool>>; 2],
}

impl RealProcess {
    pub fn new(tls: Option<Tls>) -> RealProcess {
        RealProcess {
            runtime: OnceLock::new(),
            key: RandomState::new(),
            draws: AtomicU64::new(0),
            tls,
            names: Names::default(),
            pools: Default::default(),
        }
    }

    fn runtime(&self) -> &Handle {
        self.runtime.get_or_init(Handle::current)
    }
}

impl Process for RealProcess {
    fn spawn(&self, task: BoxFuture<'static, ()>) -> AbortHandle {
        self.runtime().spawn(task).abort_handle()
    }

    fn start_job(&self, priority: Priority, job: Box<dyn FnOnce() + Send>) {
        let runtime = self.runtime();
        match priority {
            Priority::Normal | Priority::Steady => start_at_normal_priority(runtime.clone(), job),
            Priority::Low | Priority::Idle => {
                let slot = Arc::new(Mutex::new(Some(job)));
                let run = move || slot.lock().take().map_or((), |job| job());
                let fallback = run.clone();
                let started = thread::Builder::new().name("background".into()).spawn(move || {
                    lower_thread_priority();
                    if matches!(priority, Priority::Idle) {
                        spare_cores::confine();
                    }
                    run();
                });
                if let Err(error) = started {
                    tracing::warn!(%error, "no thread for a background job; it will run at normal priority");
                    start_at_normal_priority(runtime.clone(), fallback);
                }
            }
        }
    }

    fn parallelism(&self) -> usize {
        self.runtime().metrics().num_workers()
    }

    fn run_in_parallel(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        // Threads that it started would inherit its policy, and others would then wait for them.
        if spare_cores::is_confined() {
            return (0..count).for_each(job);
        }
        let start = || Some(self.parallelism() - 1).filter(|&others| others > 0).and_then(Pool::new);
        match self.pools[usize::from(IS_LOWERED.get())].get_or_init(start) {
            Some(pool) => pool.run(count, job),
            None => (0..count).for_each(job),
        }
    }

    /// The pools' threads also apply epochs, and must not wait for the disk. Callers take turns, or all of a node's flushes
    /// together would fill the disk's queue, and the logs would wait behind them.
    fn wait_in_parallel(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = (count > 0).then(|| TURN.lock());
        thread::scope(|scope| {
            for number in 0..count {
                let is_last = number + 1 == count;
                if is_last
                    || thread::Builder::new().name("sync".into()).spawn_scoped(scope, move || job(number)).is_err()
                {
                    job(number);
                }
            }
        });
    }

    fn rest(&self, time: Duration) {
        thread::sleep(time);
    }

    fn is_starved(&self) -> bool {
        spare_cores::is_starved()
    }

    fn caught_panic(&self, _: Box<dyn Any + Send>) {
        // The panic hook has already reported it.
    }

    fn now(&self) -> Duration {
        uptime()
    }

    fn thread_cpu_time(&self) -> Duration {
        crate::time_taken::thread_cpu_time()
    }

    fn wall_clock(&self) -> Duration {
        // Through the C library, where the fault tests can falsify it.
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }

    fn random(&self) -> u64 {
        self.key.hash_one(self.draws.fetch_add(1, Ordering::Relaxed))
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let listener = TcpListener::bind(address).await?;
            SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
            Ok(match &self.tls {
                Some(tls) => tls.guard(listener),
                None => Box::new(listener),
            })
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let addresses = self.names.resolve(address).await?;
            let stream = tune(TcpStream::connect(&*addresses).await?)?;
            match &self.tls {
                Some(tls) => tls.connect(address, stream).await,
                None => Ok(Box::new(stream) as _),
            }
        })
    }

    fn reach<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move { TcpStream::connect(&*self.names.resolve(address).await?).await.map(drop) })
    }
}

fn start_at_normal_priority(runtime: Handle, job: impl FnOnce() + Send + 'static) {
    JOBS.spawn_blocking(move || {
        let _entered = runtime.enter();
        job();
    });
}

fn lower_thread_priority() {
    super::pinning::unpin();
    IS_LOWERED.set(true);
    // Elsewhere this would apply to the whole process.
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICENESS)
    {
        tracing::debug!(%error, "could not lower a thread's priority");
    }
}

pub(crate) fn tune(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(stream)
}

impl Listener for TcpListener {
    fn port(&self) -> io::Result<u16> {
        Ok(self.local_addr()?.port())
    }

    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, String)>> {
        Box::pin(async move {
            let (stream, peer) = TcpListener::accept(self).await?;
            Ok((Box::new(tune(stream)?) as _, peer.to_string()))
        })
    }
}
