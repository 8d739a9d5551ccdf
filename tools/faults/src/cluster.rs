//! The cluster under test: the same layout as `epochal cluster up` makes, but of this program's own children, so
//! that it can put relays between them, limit their files and tell them the wrong time.

use crate::Setup;
use crate::clock::Clocks;
use crate::relay::Relays;
use anyhow::{Context, Result, anyhow, bail, ensure};
use faults::layout::{COORDINATORS, name, zone_name, zone_of};
use referee::http::{self, Request};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// How long nodes have to return to serving.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
/// A gateway answers within 5 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);

pub struct Cluster<'a> {
    setup: &'a Setup,
    children: Vec<Option<Child>>,
    logs: PathBuf,
    pub rigging: Option<Rigging>,
}

pub struct Rigging {
    pub relays: Relays,
    pub clocks: Clocks,
}

#[derive(Clone, Copy)]
enum Port {
    Http,
    Peer,
    Relay,
}

#[derive(Deserialize)]
pub struct Status {
    leader: Option<String>,
    nodes: Vec<NodeStatus>,
}

#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    name: String,
    pub state: String,
    pub reason: Option<String>,
    pub damage_found: Option<u64>,
}

impl Status {
    pub fn node(&self, node: usize) -> Option<&NodeStatus> {
        self.nodes.iter().find(|status| status.name == name(node))
    }
}

impl<'a> Cluster<'a> {
    /// Returns once every node serves.
    pub fn found(setup: &'a Setup, logs: PathBuf, rigged: bool) -> Result<Cluster<'a>> {
        let mut cluster = Cluster { setup, children: (0..setup.nodes).map(|_| None).collect(), logs, rigging: None };
        for dir in [&cluster.scratch(), &cluster.logs] {
            let _ = fs::remove_dir_all(dir); // Left by an earlier run, if it is there at all.
            fs::create_dir_all(dir)?;
        }
        if rigged {
            let routes = cluster.all().map(|node| [Port::Relay, Port::Peer].map(|port| cluster.address(node, port)));
            let (relays, clocks) = (Relays::start(routes)?, Clocks::build(&cluster.scratch(), setup.nodes)?);
            cluster.rigging = Some(Rigging { relays, clocks });
        }
        cluster.all().try_for_each(|node| cluster.spawn(node, true))?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    pub fn all(&self) -> Range<usize> {
        0..self.children.len()
    }

    pub fn zone(&self, zone: usize) -> Vec<usize> {
        self.all().filter(|&node| zone_of(node) == zone).collect()
    }

    /// The nodes of the two other zones, except their coordinators.
    pub fn plain_nodes_outside(&self, zone: usize) -> Vec<usize> {
        self.all().skip(COORDINATORS).filter(|&node| zone_of(node) != zone).collect()
    }

    pub fn url(&self, node: usize) -> String {
        format!("http://{}", self.address(node, Port::Http))
    }

    /// A directory that goes when the cluster does.
    pub fn scratch(&self) -> PathBuf {
        self.setup.out.join("cluster-data")
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.scratch().join(name(node))
    }

    fn address(&self, node: usize, port: Port) -> String {
        format!("127.0.0.1:{}", usize::from(self.setup.port) + port as usize * self.children.len() + node)
    }

    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.spawn(node, false))
    }

    fn spawn(&mut self, node: usize, founding: bool) -> Result<()> {
        let advertised = |node| self.address(node, if self.rigging.is_some() { Port::Relay } else { Port::Peer });
        let seeds: Vec<String> = (0..COORDINATORS).map(advertised).collect();
        let coordinates = node < COORDINATORS;
        let roles = if coordinates { "gateway,coordinator,documents,terms" } else { "gateway,documents,terms" };
        let threads = (3 * std::thread::available_parallelism()?.get() / (2 * self.children.len())).max(2);

        let mut command = Command::new(&self.setup.epochal);
        command.args(["node", "--name", &name(node), "--zone", zone_name(node), "--roles", roles]);
        command.args(["--listen", &self.address(node, Port::Peer), "--advertise", &advertised(node)]);
        command.args(["--http", &self.address(node, Port::Http), "--seeds", &seeds.join(",")]);
        command.args(["--threads", &threads.to_string(), "--dir"]).arg(self.data(node));
        if founding && coordinates {
            command.args(["--found", &self.children.len().to_string()]);
        }
        if let Some(rigging) = &self.rigging {
            rigging.clocks.fit(node, &mut command);
        }
        let mut log = File::options().create(true).append(true).open(self.log(node))?;
        let spawned = command.stderr(Stdio::piped()).spawn();
        let child = self.children[node].insert(spawned.with_context(|| self.setup.epochal.display().to_string())?);
        if let Some(rigging) = &self.rigging {
            rigging.relays.introduce(node, child.id());
        }
        // Through a pipe, so that a node with a full disk can still say so.
        let mut stderr = child.stderr.take().context("no pipe")?;
        std::thread::spawn(move || std::io::copy(&mut stderr, &mut log));
        Ok(())
    }

    fn log(&self, node: usize) -> PathBuf {
        self.logs.join(name(node) + ".log")
    }

    /// SIGKILL to all of them at once. Returns when they are gone.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        let mut children: Vec<Child> = nodes.iter().filter_map(|&node| self.children[node].take()).collect();
        children.iter_mut().try_for_each(Child::kill)?;
        Ok(children.iter_mut().try_for_each(|child| child.wait().map(drop))?)
    }

    pub fn freeze(&self, node: usize, duration: Duration) -> Result<()> {
        kill_process(self.pid(node)?, Signal::STOP)?;
        std::thread::sleep(duration);
        Ok(kill_process(self.pid(node)?, Signal::CONT)?)
    }

    /// While there is no room, every write to a file fails.
    pub fn set_room(&self, node: usize, room: bool) -> Result<()> {
        prlimit(Some(self.pid(node)?), Resource::Fsize, Rlimit { current: (!room).then_some(0), maximum: None })?;
        Ok(())
    }

    fn pid(&self, node: usize) -> Result<Pid> {
        self.children[node].as_ref().map(Pid::from_child).with_context(|| format!("{} is not running", name(node)))
    }

    /// One request through a node's gateway, which must succeed.
    pub fn ask<T: DeserializeOwned>(&self, node: usize, request: &Request) -> Result<T> {
        let what = || format!("{} {} through {}", request.method, request.path, name(node));
        let response = http::Node::new(&self.url(node))?.call(request, REQUEST_TIMEOUT);
        let response = response.map_err(|failure| anyhow!("{}: {failure}", what()))?;
        ensure!(response.status < 300, "{}: {} {}", what(), response.status, String::from_utf8_lossy(&response.body));
        serde_json::from_slice(&response.body).with_context(what)
    }

    pub fn status(&self, gateway: usize) -> Result<Status> {
        self.ask(gateway, &Request::new("GET", "/_epochal/status", ""))
    }

    pub fn leader(&self) -> Result<usize> {
        let leader = self.status(0)?.leader;
        self.all().find(|&node| Some(name(node)) == leader).context("a healthy cluster has no leader")
    }

    pub fn wait_until_serving(&mut self) -> Result<()> {
        let began = Instant::now();
        loop {
            for node in self.all() {
                if let Some(exit) = self.children[node].as_mut().map(Child::try_wait).transpose()?.flatten() {
                    bail!("{} stopped by itself ({exit}); see {}", name(node), self.log(node).display());
                }
            }
            match self.ensure_serving() {
                Err(_) if began.elapsed() < RECOVERY_TIMEOUT => std::thread::sleep(Duration::from_millis(100)),
                result => return result.with_context(|| format!("not recovered after {RECOVERY_TIMEOUT:?}")),
            }
        }
    }

    fn ensure_serving(&self) -> Result<()> {
        let status = self.status(0)?;
        for node in self.all() {
            let node = status.node(node).with_context(|| format!("{} has not joined", name(node)))?;
            ensure!(node.state == "serving", "{node:?}");
        }
        ensure!(status.leader.is_some(), "there is no leader");
        Ok(())
    }
}

impl Drop for Cluster<'_> {
    fn drop(&mut self) {
        let _ = self.kill(&Vec::from_iter(self.all()));
        let _ = fs::remove_dir_all(self.scratch());
    }
}
