//! `epochal cluster`: a three-zone cluster of processes on this machine's loopback, or its share of one that spans many.
//!
//! Nothing supervises the nodes. Each command finds out from the [`directory`] what is running, acts, and exits.

mod change;
mod directory;
mod plan;
mod process;

use crate::client::is_distrust;
use crate::security::{Credentials, Security};
use crate::settings::{Role, Sets, Settings};
use crate::status::Status;
use anyhow::{Context, Result, bail, ensure};
use directory::{Directory, Entry, Lock, Remote};
use plan::Plan;
pub use plan::Shape;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Huge pages make a node faster, and 10 to 15 MB larger however little it holds. So many on one machine do without.
const CROWD: usize = 100;
/// How long a process that was just told to stop may go on looking alive, or holding its ports.
const MOMENT: Duration = Duration::from_secs(1);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const SERVE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start every node that is stopped, wait until all serve, and print the gateways' URLs
    Up {
        /// Where the cluster keeps its data, settings and logs
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        shape: Shape,
    },
    /// Start one node, without waiting for it to serve
    Start {
        /// Its name in cluster.json
        name: String,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Start more nodes, show progress until they have their share of the replicas, and print the gateways' URLs
    Add {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
        /// How many. They are dealt out to the zones
        #[arg(long, value_name = "N", default_value_t = 1)]
        nodes: usize,
        /// What they do, separated by commas
        #[arg(long, value_delimiter = ',', default_value = "gateway,documents,terms")]
        roles: Vec<Role>,
    },
    /// Move every replica off some nodes, then stop them and delete their data
    Remove {
        /// Their names in cluster.json
        #[arg(required = true)]
        names: Vec<String>,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Delete a node's data, start it afresh, and show progress until it serves. It may be a coordinator
    Replace {
        /// Its name in cluster.json
        name: String,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Restart the nodes one by one, each once the last serves again
    Restart {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Stop every node. The data stays
    Down {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up { dir, shape } => {
            let cluster = Cluster::open_or_create(&dir, &shape)?;
            cluster.up(|| Ok(()))?;
            println!("{}", cluster.urls().join(","));
            Ok(())
        }
        Command::Start { name, dir } => Cluster::open(&dir)?.start_one(&name),
        Command::Add { dir, nodes, roles } => {
            let mut cluster = Cluster::open(&dir)?;
            cluster.add(nodes, &roles)?;
            println!("{}", cluster.urls().join(","));
            Ok(())
        }
        Command::Remove { names, dir } => Cluster::open(&dir)?.remove(&names),
        Command::Replace { name, dir } => Cluster::open(&dir)?.replace(&name),
        Command::Restart { dir } => Cluster::open(&dir)?.restart(),
        Command::Down { dir } => Cluster::open(&dir)?.down(),
    }
}

/// A node that took a cluster's directory for its own would find it empty, as if all were lost.
pub fn ensure_none_in(path: &Path) -> Result<()> {
    let is_cluster = Directory::new(path)?.holds_cluster();
    ensure!(!is_cluster, "{} holds a whole cluster, which `epochal cluster up` starts", path.display());
    Ok(())
}

pub struct Cluster {
    dir: Directory,
    nodes: Vec<Entry>,
    elsewhere: Vec<Remote>,
}

impl Cluster {
    pub fn open(path: &Path) -> Result<Cluster> {
        let dir = Directory::new(path)?;
        Ok(Cluster { nodes: dir.read_manifest()?, elsewhere: dir.read_elsewhere()?, dir })
    }

    pub fn open_or_create(path: &Path, shape: &Shape) -> Result<Cluster> {
        let dir = Directory::new(path)?;
        let lock = dir.lock()?;
        let security = shape.security.absolute()?;
        if !dir.holds_cluster() {
            let cores = std::thread::available_parallelism()?.get();
            let plan = Plan::new(shape, cores)?;
            for node in plan.nodes.iter().filter(|node| node.here) {
                security.protect(&node.listen, node.http.as_deref(), &node.listen)?;
                node.http
                    .iter()
                    .chain([&node.listen])
                    .try_for_each(|address| ensure_free(address))
                    .context("choose another --port")?;
            }
            dir.lay_out(&plan, shape.sets, &security, &lock)?;
        } else {
            let is_fine = shape.sets == Sets::default() || dir.sets_to_found().is_ok_and(|sets| sets == shape.sets);
            ensure!(is_fine, "a cluster keeps its partitions and groups; leave out --partitions and --groups");
            ensure!(shape.memory.is_none(), "to change a cluster's --memory, set `memory` in its config/*.toml");
        }
        let cluster = Cluster::open(path)?;
        ensure!(
            security == Security::default() || security == cluster.security()?,
            "this cluster was made with other flags for security; it is now set by the files in {}",
            path.join("config").display()
        );
        let (count, first) = (cluster.names().count(), cluster.urls().into_iter().next().unwrap_or_default());
        let Shape { nodes, port, .. } = *shape;
        ensure!(
            nodes.is_none_or(|nodes| nodes == count) && port.is_none_or(|port| first.ends_with(&format!(":{port}"))),
            "{} already holds a cluster of {count} nodes at {first}; leave out --nodes and --port to start it",
            path.display()
        );
        Ok(cluster)
    }

    fn security(&self) -> Result<Security> {
        let node = self.nodes.first().context("this machine has no node")?;
        Ok(Settings::read(&self.dir.config(&node.name))?.security)
    }

    /// The gateways of all machines, in the order of their ports.
    pub fn urls(&self) -> Vec<String> {
        let mut urls = self.urls_from_near_to_far();
        urls.sort_by_key(|url| url.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok()));
        urls
    }

    fn urls_from_near_to_far(&self) -> Vec<String> {
        let (near, far) = (self.nodes.iter().map(|node| &node.url), self.elsewhere.iter().map(|node| &node.url));
        near.chain(far).flatten().cloned().collect()
    }

    /// The nodes of all machines.
    fn names(&self) -> impl Iterator<Item = &String> {
        self.nodes.iter().map(|node| &node.name).chain(self.elsewhere.iter().map(|node| &node.name))
    }

    /// Starts the nodes that are stopped, and waits until all serve or `keep_waiting` fails.
    pub fn up(&self, keep_waiting: impl Fn() -> Result<()>) -> Result<()> {
        if self.urls().iter().any(|url| url.starts_with("https://")) {
            Credentials::get()?;
        }
        match self.start_until_serving(keep_waiting) {
            Ok(()) => self.dir.end_founding(&self.dir.lock()?),
            // Half of a cluster that has never served is of no use to anybody.
            Err(error) if self.dir.is_founding() => self.down().and(Err(error)),
            Err(error) => Err(error),
        }
    }

    fn start_until_serving(&self, keep_waiting: impl Fn() -> Result<()>) -> Result<()> {
        // A gateway that is asked connects to every node, so a few are enough.
        let (began, mut urls) = (Instant::now(), self.urls_from_near_to_far());
        urls.truncate(3);
        let mut started = BTreeSet::new();
        let mut next_report = Duration::from_secs(5);
        loop {
            // On every round, as a node that seemed to be running may have been on its way out.
            let stopped: Vec<&Entry> = self.nodes.iter().filter(|node| self.needs_start(node)).collect();
            if let Some(node) = stopped.iter().find(|node| !started.insert(&node.name)) {
                self.dir.write_manifest(&self.nodes, &self.dir.lock()?)?;
                bail!("{} exited. {}", node.name, self.log_tail(node));
            }
            if !stopped.is_empty() {
                self.start(&stopped)?;
            }
            let Err(obstacle) = Status::from_any(&urls).and_then(|status| self.ensure_serving(&status)) else {
                return Ok(());
            };
            if is_distrust(&obstacle) {
                return Err(obstacle);
            }
            keep_waiting()?;
            ensure!(began.elapsed() < SERVE_TIMEOUT, "gave up after {SERVE_TIMEOUT:?}: {obstacle:#}");
            if began.elapsed() > next_report {
                eprintln!("waiting: {obstacle:#}");
                next_report += Duration::from_secs(5);
            }
            std::thread::sleep(Duration::from_millis(50 + self.names().count() as u64));
        }
    }

    fn ensure_serving(&self, status: &Status) -> Result<()> {
        let state = |name| status.node(name).map_or("not joined", |node| &node.state);
        // A new cluster needs every machine. Later on, one must be able to come back while another is down.
        let awaited = if self.dir.is_founding() { self.names().count() } else { self.nodes.len() };
        let states = self.names().take(awaited).map(|name| (name, state(name.as_str())));
        let behind: Vec<_> = states.filter(|&(_, state)| state != "serving").collect();
        if let Some((name, state)) = behind.first() {
            let may_be_removed = status.leader.is_some() && status.node(name).is_none() && !self.dir.is_founding();
            let cure = if may_be_removed { ". If it was being removed, run `cluster remove` again" } else { "" };
            bail!("{} of {awaited} nodes do not serve yet, such as {name} ({state}){cure}", behind.len());
        }
        ensure!(status.leader.is_some(), "the coordinator has no leader");
        Ok(())
    }

    fn node(&self, name: &str) -> Result<&Entry> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("cluster.json has no node called {name}"))
    }

    fn start_one(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        if wait_until(MOMENT, || self.needs_start(node)) {
            return self.start(&[node]);
        }
        eprintln!("{name} is already running");
        Ok(())
    }

    fn needs_start(&self, node: &Entry) -> bool {
        let process = self.dir.process(&node.name);
        process.is_doomed() || !process.is_running()
    }

    fn start(&self, nodes: &[&Entry]) -> Result<()> {
        let lock = self.dir.lock()?;
        let spawn = |node: &&Entry| self.spawn(node, &lock).with_context(|| format!("starting {}", node.name));
        let spawned = nodes.iter().try_for_each(spawn);
        spawned.and(self.dir.write_manifest(&self.nodes, &lock))
    }

    fn spawn(&self, node: &Entry, _: &Lock) -> Result<()> {
        if !self.needs_start(node) {
            return Ok(()); // Another command was quicker.
        }
        let (process, config) = (self.dir.process(&node.name), self.dir.config(&node.name));
        ensure!(wait_until(EXIT_TIMEOUT, || !process.is_running()), "its last process was killed but does not exit");
        let Settings { listen, http, dir, .. } = Settings::read(&config)?;
        listen.iter().chain(&http).try_for_each(|address| ensure_free(address))?;

        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg("node").arg("--config").arg(config);
        command.arg("--dir").arg(dir.unwrap_or_else(|| self.dir.data(&node.name)));
        if self.nodes.len() >= CROWD {
            command.env("MIMALLOC_ALLOW_THP", "0");
        }
        if self.dir.is_founding() && node.roles.contains(&Role::Coordinator) {
            command.arg("--found").arg(self.names().count().to_string());
            let Sets { partitions, groups } = self.dir.sets_to_found()?;
            command.args(partitions.map(|count| format!("--partitions={count}")));
            command.args(groups.map(|count| format!("--groups={count}")));
        }
        process.spawn(command, File::options().create(true).append(true).open(self.dir.log(&node.name))?)
    }

    /// Returns once every node has let go of its ports and its data.
    pub fn down(&self) -> Result<()> {
        let lock = self.dir.lock()?;
        let processes: Vec<_> = self.nodes.iter().map(|node| self.dir.process(&node.name)).collect();
        // SIGKILL costs a node nothing that it has promised, and it also ends one that is frozen.
        processes.iter().for_each(|process| process.signal(Signal::KILL));
        let exited = wait_until(EXIT_TIMEOUT, || !processes.iter().any(process::Process::is_running));
        self.dir.write_manifest(&self.nodes, &lock)?;
        ensure!(exited, "some nodes do not exit; cluster.json has their pids");
        Ok(())
    }

    fn log_tail(&self, node: &Entry) -> String {
        let path = self.dir.log(&node.name);
        let log = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        let lines: Vec<&str> = log.lines().collect();
        format!("{} ends:\n{}", path.display(), lines[lines.len().saturating_sub(15)..].join("\n"))
    }
}

fn ensure_free(address: &str) -> Result<()> {
    if !wait_until(MOMENT, || TcpListener::bind(address).is_ok()) {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    Ok(())
}

/// Whether the condition came to hold in time.
fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !condition() {
        if began.elapsed() > timeout {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}
