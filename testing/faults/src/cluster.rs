//! The cluster under test: the same layout as `epochal cluster up` makes, but of this program's own children, so
//! that it can put proxies between them, limit their files and tell them the wrong time.

use crate::Setup;
use crate::clock::Clocks;
use anyhow::{Context, Result, anyhow, bail, ensure};
use harness::layout::{COORDINATORS, name, zone_name, zone_of};
use harness::links::Links;
use harness::nodes::{Node, Processes};
use referee::http::{self, Request};
use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fs;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// How long nodes have to return to serving.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
/// A gateway answers within 5 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);

pub struct Cluster<'a> {
    setup: &'a Setup,
    processes: Processes,
    logs: PathBuf,
    pub rigging: Option<Rigging>,
}

pub struct Rigging {
    pub links: Links,
    pub clocks: Clocks,
}

#[derive(Clone, Copy)]
enum Port {
    Http,
    Peer,
    Proxy,
}

#[derive(Deserialize)]
pub struct Status {
    leader: Option<String>,
    pub watermark: Option<u64>,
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
        let mut cluster = Cluster { setup, processes: Processes::default(), logs, rigging: None };
        for dir in [&cluster.scratch(), &cluster.logs] {
            let _ = fs::remove_dir_all(dir); // Left by an earlier run, if it is there at all.
            fs::create_dir_all(dir)?;
        }
        if rigged {
            let mut links = Links::default();
            for node in cluster.all() {
                links.serve(node, cluster.address(node, Port::Proxy), cluster.address(node, Port::Peer))?;
            }
            let clocks = Clocks::build(&cluster.scratch(), setup.nodes)?;
            cluster.rigging = Some(Rigging { links, clocks });
        }
        cluster.all().try_for_each(|node| cluster.spawn(node, true))?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    pub fn all(&self) -> Range<usize> {
        0..self.setup.nodes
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

    fn address(&self, node: usize, port: Port) -> SocketAddr {
        ([127, 0, 0, 1], self.setup.port + (port as usize * self.setup.nodes + node) as u16).into()
    }

    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.spawn(node, false))
    }

    fn spawn(&mut self, node: usize, founding: bool) -> Result<()> {
        let advertised = |node| self.address(node, if self.rigging.is_some() { Port::Proxy } else { Port::Peer });
        let coordinates = node < COORDINATORS;
        let flags = Node {
            name: &name(node),
            zone: zone_name(node),
            roles: if coordinates { "gateway,coordinator,documents,terms" } else { "gateway,documents,terms" },
            listen: self.address(node, Port::Peer),
            advertise: advertised(node),
            http: Some(self.address(node, Port::Http)),
            seeds: &Vec::from_iter((0..COORDINATORS).map(advertised)),
            threads: (3 * std::thread::available_parallelism()?.get() / (2 * self.setup.nodes)).max(2),
            dir: self.data(node),
            found: (founding && coordinates).then_some(self.setup.nodes),
        };
        let mut command = flags.command(&self.setup.epochal);
        if let Some(rigging) = &self.rigging {
            rigging.clocks.fit(node, &mut command);
        }
        let pid = self.processes.spawn(node, command, &self.log(node))?;
        if let Some(rigging) = &self.rigging {
            rigging.links.introduce(node, pid);
        }
        Ok(())
    }

    fn log(&self, node: usize) -> PathBuf {
        self.logs.join(name(node) + ".log")
    }

    /// SIGKILL to all of them at once. Returns when they are gone.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.processes.kill(nodes)
    }

    pub fn freeze(&self, node: usize, duration: Duration) -> Result<()> {
        self.processes.signal(node, Signal::STOP)?;
        std::thread::sleep(duration);
        self.processes.signal(node, Signal::CONT)
    }

    /// While there is no room, every write to a file fails.
    pub fn set_room(&self, node: usize, room: bool) -> Result<()> {
        prlimit(
            Some(self.processes.pid(node)?),
            Resource::Fsize,
            Rlimit { current: (!room).then_some(0), maximum: None },
        )?;
        Ok(())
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
            if let Some((node, exit)) = self.processes.stopped_by_itself()? {
                bail!("{} stopped by itself ({exit}); see {}", name(node), self.log(node).display());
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
