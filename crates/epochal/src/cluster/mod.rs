//! `epochal cluster`: a three-zone cluster of processes on this machine's loopback, or its share of one that spans many.
//!
//! Nothing supervises the nodes. Each command finds out from the [`directory`] what is running, acts, and exits.

mod change;
mod command;
mod cores;
mod directory;
mod plan;
mod process;
mod start;

pub use command::{Command, run};
pub use directory::LOST_AND_FOUND;
pub use plan::Shape;
pub use process::Process;
pub use start::{SERVE_TIMEOUT, tail_of_log};

use crate::client::Client;
use crate::security::Security;
use crate::settings::{Sets, Settings};
use crate::stores::Stores;
use anyhow::{Context, Result, ensure};
use directory::{Directory, Entry, Lock, Remote};
use epochal_node::{check_directory, cluster_in};
use epochal_platform::Dir;
use plan::Plan;
use rustix::process::Signal;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long a process that was just told to stop may go on looking alive, or holding its ports.
const MOMENT: Duration = Duration::from_secs(1);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether `cluster up` has made a directory.
pub fn is_in(path: &Path) -> Result<bool> {
    Ok(Directory::new(path)?.holds_cluster())
}

/// A node that took a cluster's directory for its own would find it empty, as if all were lost.
pub fn ensure_none_in(path: &Path) -> Result<()> {
    ensure!(!is_in(path)?, "{} holds a whole cluster, which `epochal cluster up` starts", path.display());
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
            ensure!(
                is_fine,
                "a cluster keeps its sets and epochs; leave out --partitions and --groups, and --after-epoch"
            );
            ensure!(shape.memory.is_none(), "to change a cluster's --memory, set `memory` in its config/*.toml");
        }
        let cluster = Cluster::open(path)?;
        ensure!(
            security == Security::default() || security == cluster.security()?,
            "this cluster was made with other flags for security; it is now set by the files in {}",
            path.join("config").display()
        );
        if !shape.snapshots.is_empty() {
            let stores = shape.snapshots.absolute()?;
            let has_them = |own: &Stores| stores.clone().or(own.clone()) == *own;
            ensure!(
                cluster.settings()?.iter().all(|(_, node)| has_them(&node.snapshots)),
                "to change a cluster's --snapshot-folder or --s3-clients, set `folders` or `s3_clients` under [snapshots] \
                 in its config/*.toml"
            );
        }
        let count = cluster.names().count();
        let first = cluster.urls().into_iter().next().unwrap_or_default();
        let Shape { nodes, port, .. } = *shape;
        ensure!(
            nodes.is_none_or(|nodes| nodes == count) && port.is_none_or(|port| first.ends_with(&format!(":{port}"))),
            "{} already holds a cluster of {count} nodes at {first}; leave out --nodes and --port to start it",
            path.display()
        );
        Ok(cluster)
    }

    /// Makes the directory of a cluster of these nodes. The caller founds it and fills their [data](Self::data).
    pub fn create_stopped<'a>(path: &Path, nodes: impl Iterator<Item = &'a Settings>) -> Result<Cluster> {
        let dir = Directory::new(path)?;
        dir.lay_out_nodes(nodes, &dir.lock()?)?;
        Cluster::open(path)
    }

    /// The names and settings of this machine's nodes.
    pub fn settings(&self) -> Result<Vec<(String, Settings)>> {
        self.nodes.iter().map(|node| Ok((node.name.clone(), Settings::read(&self.dir.config(&node.name))?))).collect()
    }

    /// A node's data directory, unless its settings name another.
    pub fn data(&self, name: &str) -> PathBuf {
        self.dir.data(name)
    }

    /// The data directories of this machine's nodes, as far as they exist.
    pub fn data_of_all(&self) -> Result<Vec<PathBuf>> {
        let all = self.settings()?.into_iter().map(|(name, settings)| settings.dir.unwrap_or_else(|| self.data(&name)));
        Ok(all.filter(|data| data.is_dir()).collect())
    }

    /// Before any node is stopped or started, so that a refusal leaves all as it was.
    fn ensure_can_take_over(&self) -> Result<()> {
        self.data_of_all()?.iter().try_for_each(|data| {
            Dir::glance(data).and_then(|dir| check_directory(&dir)).with_context(|| data.display().to_string())
        })
    }

    /// Whether no other machine has a share of it.
    pub fn is_all_here(&self) -> bool {
        self.elsewhere.is_empty()
    }

    /// The cluster as it is now, since other commands may have added or removed nodes.
    fn reread(&self) -> Result<Cluster> {
        Ok(Cluster { dir: self.dir.clone(), nodes: self.dir.read_manifest()?, elsewhere: self.elsewhere.clone() })
    }

    /// Only a list of nodes that was read under the lock may be acted on, or written back.
    fn lock(&self) -> Result<(Cluster, Lock)> {
        let lock = self.dir.lock()?;
        let cluster = self.reread()?;
        // While a disk still shows that it was founded. Otherwise a start without the disks would found another.
        if !cluster.is_new() {
            self.dir.end_founding(&lock)?;
        }
        Ok((cluster, lock))
    }

    /// The file alone does not tell, since the first `up` may have been interrupted while its nodes went on.
    fn is_new(&self) -> bool {
        self.dir.is_founding() && self.uuid().is_none()
    }

    fn security(&self) -> Result<Security> {
        let node = self.nodes.first().context("this machine has no node")?;
        Ok(Settings::read(&self.dir.config(&node.name))?.security)
    }

    /// The gateways of all machines, in the order of their ports.
    pub fn urls(&self) -> Vec<String> {
        let near = self.nodes.iter().map(|node| &node.url);
        let mut urls = Vec::from_iter(near.chain(self.elsewhere.iter().map(|node| &node.url)).flatten().cloned());
        urls.sort_by_key(|url| url.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok()));
        urls
    }

    /// Those of this machine come first. Another cluster may have their ports, even a copy of this one, so each is
    /// asked only while its own process runs.
    pub fn gateways(&self) -> Vec<Client> {
        let own = |node: &Entry| Some(Client::new(node.url.as_ref()?).of_process(self.dir.process(&node.name)));
        let far = self.elsewhere.iter().flat_map(|node| &node.url).map(|url| Client::new(url));
        let uuid = self.uuid();
        self.nodes.iter().filter_map(own).chain(far).map(|client| client.of_cluster(uuid.clone())).collect()
    }

    /// That of most of this machine's disks, since one may have been swapped for a stranger's. The first breaks a tie.
    fn uuid(&self) -> Option<String> {
        let clusters = Vec::from_iter(self.nodes.iter().flat_map(|node| cluster_in(&self.dir.data(&node.name))));
        let disks = |cluster: &&u64| clusters.iter().filter(|other| other == cluster).count();
        clusters.iter().rev().max_by_key(disks).copied().map(epochal_http::cluster_uuid)
    }

    /// The nodes of all machines.
    fn names(&self) -> impl Iterator<Item = &String> {
        self.nodes.iter().map(|node| &node.name).chain(self.elsewhere.iter().map(|node| &node.name))
    }

    fn node(&self, name: &str) -> Result<&Entry> {
        let node = self.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("cluster.json has no node called {name}"))
    }

    /// Returns once every node has let go of its ports and its data.
    pub fn down(&self) -> Result<()> {
        let (cluster, lock) = self.lock()?;
        let processes: Vec<_> = cluster.nodes.iter().map(|node| self.dir.process(&node.name)).collect();
        // SIGKILL costs a node nothing that it has promised, and it also ends one that is frozen.
        processes.iter().for_each(|process| process.signal(Signal::KILL));
        let exited = wait_until(EXIT_TIMEOUT, || !processes.iter().any(Process::is_running));
        self.dir.write_manifest(&cluster.nodes, &lock)?;
        ensure!(exited, "some nodes do not exit; cluster.json has their pids");
        Ok(())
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
