//! Turns this process into a node.
//!
//! SIGTERM has it finish its clients' requests and hand over the lead. Nothing is saved then: whatever a node has promised is synced,
//! so every restart exercises the one path that recovery has.

use crate::memory::{Memory, give_back_freed_pages, keep_freed_pages, spare_a_small_node_huge_pages};
use crate::settings::{LogFormat, Settled};
use anyhow::{Context, Result};
use epochal_compat::{ClusterVersion, Supported};
use epochal_http::Drain;
use epochal_model::Pool;
use epochal_node::Node;
use epochal_platform::{Host, tls::Tls};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;
use std::io::{self, IsTerminal};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpSocket};
use tracing::{info, level_filters::LevelFilter, warn};
use tracing_subscriber::EnvFilter;

/// When a gateway fails, all of its clients connect to the others at once.
const HTTP_BACKLOG: u32 = 4096;
const TAKE_OVER_TIMEOUT: Duration = Duration::from_secs(2);
/// The variable that names a folder, by which the nodes of one disk take turns at it. In a trial, that took the p99 of small syncs
/// from 66 ms to 7, for 30% of the merges' bandwidth. The launcher sets it. It is unset otherwise, since a node cannot know its
/// neighbours, so set it wherever several share a disk. See journal/writes/taking-turns-at-the-disk.md.
pub const SHARED_DISK: &str = "EPOCHAL_SHARED_DISK";

/// The variable that lists a core for each worker. The launcher sets it for nodes that share a machine. A lone node gains 8% of its p99
/// by it, but cannot know that no other program takes its cores, so set it only on a machine that does nothing else. See
/// journal/request-path/pinned-workers.md.
pub const WORKER_CORES: &str = "EPOCHAL_WORKER_CORES";

pub fn run(settled: Settled) -> Result<()> {
    let budget = settled.memory.map_or(Host::USUAL_MEMORY, Memory::bytes);
    spare_a_small_node_huge_pages(budget);
    keep_freed_pages();
    crate::cluster::ensure_none_in(&settled.dir)?;
    log_to_stderr(settled.log_format);
    raise_open_file_limit();
    if let Some(folder) = std::env::var_os(SHARED_DISK) {
        epochal_platform::share_disk_through(folder.into());
    }
    #[cfg(target_os = "linux")]
    wake_without_preempting();
    #[cfg(target_os = "linux")]
    std::thread::Builder::new().name("code-pages".into()).spawn(crate::code_pages::make_huge)?;
    // Catching SIGXFSZ makes a file size limit an error of the write, like a full disk, instead of sudden death.
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGXFSZ])?;

    let threads = settled.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    pin_workers()?;
    let mut runtime = epochal_platform::runtime_within(budget);
    let runtime = runtime.worker_threads(threads.get()).enable_all().thread_name("worker").build()?;
    let pool = Arc::new(OnceLock::<Arc<Pool>>::new());
    let watched = pool.clone();
    let report = move |bytes| watched.get().map_or((), |pool| pool.observe(bytes));
    std::thread::Builder::new().name("memory".into()).spawn(move || give_back_freed_pages(budget, report))?;
    let drain = Drain::default();
    let node = runtime.block_on(start(settled, budget, drain.clone()))?;
    pool.get_or_init(|| node.pool().clone());

    let waiting = signals.handle();
    let mut signals = signals.forever().filter(|&signal| signal != SIGXFSZ);
    let signal = signals.next();
    // A supervisor may kill it before it has drained, which is no epoch's fault either.
    node.prepare_to_exit();
    if signal == Some(SIGTERM) {
        info!("draining");
        let node = node.clone();
        runtime.spawn(async move {
            drain.run().await;
            node.hand_over().await;
            waiting.close();
        });
        // A second signal cuts that short.
        signals.next();
    }
    info!("stopping");
    epochal_platform::exit_promptly()
}

async fn start(
    Settled { config, dir, http, security, snapshots, .. }: Settled,
    budget: usize,
    drain: Drain,
) -> Result<Arc<Node>> {
    let stores = snapshots.load()?;
    let protection = security.protect(&config.listen, http.as_deref(), &config.member.address)?;
    if security.insecure || security.insecure_http {
        warn!("running insecurely, as told: whoever reaches this node can read, change and delete everything");
    }
    let host = take_over(&dir, protection.nodes).await?.with_memory(budget);
    let host = host.with_versions(supported_versions()?);
    let listener = match &http {
        Some(address) => Some(listen(address).await.with_context(|| format!("listening for clients on {address}"))?),
        None => None,
    };
    let member = config.member.clone();
    let node = Node::start(&host, config).await.with_context(|| format!("starting {}", member.name))?;
    info!(member.name, member.zone, member.address, dir = %dir.display(), supports = %host.versions(), "started");
    if let Some((listener, gateway)) = listener.zip(node.gateway()) {
        info!("listening on {}", security.url(&listener.local_addr()?.to_string()));
        gateway.publish_http_address(http_address(listener.local_addr()?, http.as_deref(), &member.address));
        tokio::spawn(epochal_http::serve(listener, gateway, member.name, protection.clients, stores, drain));
    }
    Ok(node)
}

fn pin_workers() -> Result<()> {
    let list = std::env::var(WORKER_CORES).unwrap_or_default();
    let cores = list.split_terminator(',').map(|core| core.trim().parse()).collect::<Result<_, _>>();
    let cores =
        cores.with_context(|| format!("{WORKER_CORES} takes numbers with commas between them, not `{list}`"))?;
    epochal_platform::pin_workers_to(cores)
        .map_err(|core| anyhow::anyhow!("{WORKER_CORES} has core {core}, which this process may not use"))
}

/// A gateway that listens on every interface goes by the host that it advertises to other nodes.
fn http_address(bound: SocketAddr, given: Option<&str>, advertised: &str) -> String {
    let named = given.filter(|_| !bound.ip().is_unspecified()).unwrap_or(advertised);
    format!("{}:{}", named.rsplit_once(':').map_or(named, |(host, _)| host), bound.port())
}

/// With `EPOCHAL_MAX_VERSION`, the node passes for an older build, so that an upgrade can be rehearsed with one binary.
/// It is unset otherwise, since it keeps the cluster from finishing an upgrade. Set it only in tests and rehearsals.
/// There is no gain to measure. See journal/cluster-changes/rolling-upgrades.md.
fn supported_versions() -> Result<Supported> {
    let Ok(max) = std::env::var("EPOCHAL_MAX_VERSION") else { return Ok(Supported::BUILD) };
    let newest = max.parse().ok().map(ClusterVersion).filter(|&max| Supported::BUILD.check("it", max).is_ok());
    let newest =
        newest.with_context(|| format!("EPOCHAL_MAX_VERSION is {max}, and this build has {}", Supported::BUILD))?;
    Ok(Supported { newest, ..Supported::BUILD })
}

/// A predecessor may still hold the directory's lock. It is waited for as long as it is seen to be ending, and a moment more.
async fn take_over(dir: &Path, tls: Option<Tls>) -> io::Result<Host> {
    let (mut deadline, mut has_said_so) = (Instant::now() + TAKE_OVER_TIMEOUT, false);
    loop {
        match Host::real_with(dir, tls.clone()) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                if epochal_platform::hasten_holder_of(dir) {
                    if !std::mem::replace(&mut has_said_so, true) {
                        info!("waiting for the last process of this directory to end");
                    }
                    deadline = Instant::now() + TAKE_OVER_TIMEOUT;
                } else if Instant::now() >= deadline {
                    return Err(error);
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            result => return result,
        }
    }
}

async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(HTTP_BACKLOG)
}

/// `RUST_LOG` chooses what is logged.
fn log_to_stderr(format: LogFormat) {
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy())
        .with_writer(io::stderr)
        .log_internal_errors(false); // Complaining of a full disk, to a log on that disk, would panic.
    match format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// The usual 1,024 would not cover a gateway's clients, or a large cluster's peers.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        warn!(%error, "could not raise the limit on open files");
    }
}

/// Where nodes share cores, each message would otherwise interrupt some thread in mid-step, to be handled alone. This
/// way messages gather and are handled together. It changes nothing while a core is idle. New threads inherit it.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn wake_without_preempting() {
    // SAFETY: the parameters are plain integers, for which zero is valid, and the call only reads them.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) } != 0 {
        warn!(error = %io::Error::last_os_error(), "could not choose batch scheduling");
    }
}
