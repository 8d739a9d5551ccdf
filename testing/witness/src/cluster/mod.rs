//! Six `epochal node` processes in three zones, each a gateway, which reach one another through [`Links`].
//!
//! Node `n` is in zone `n % 3`. Nodes 0 to 2 are the coordinator, and replicas of one another; so are nodes 3 to 5.
//! With `--moves` a seventh comes and goes, and then only the zones say who may be whose replica.

mod disk;
pub mod faults;
mod visitor;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use harness::links::Links;
use harness::nodes::{Node, Processes};
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::history::Extras;
use crate::http::{Credentials, Gateway};
use visitor::{VISITOR, Visitor};

const NODES: usize = 6;
const NAMES: [&str; NODES] = ["a1", "b1", "c1", "a2", "b2", "c2"];
/// No document limits the time to catch up. This only tells "slow" from "never".
const RECOVERY_PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    binary: PathBuf,
    first_port: u16,
    /// They are killed first, before their links and their data go.
    processes: Processes,
    links: Links,
    data: TempDir,
    logs: PathBuf,
    extras: Extras,
    credentials: Option<Arc<Credentials>>,
    visitor: Option<Visitor>,
}

#[derive(Clone, Copy)]
enum Port {
    Peer,
    Proxy,
    Http,
}

impl Cluster {
    /// Founds a cluster and waits until it serves. Its data lasts as long as it does; its logs stay in `out`.
    pub fn found(binary: &Path, first_port: u16, out: &Path, extras: Extras) -> Result<Self> {
        let mut cluster = Self {
            binary: binary.into(),
            first_port,
            processes: Processes::default(),
            links: Links::default(),
            data: TempDir::new_in(out)?,
            logs: out.into(),
            extras,
            credentials: None,
            visitor: None,
        };
        if extras.tls {
            cluster.make_secrets()?;
        }
        for node in 0..NODES + usize::from(extras.moves) {
            cluster.links.serve(node, cluster.address(node, Port::Proxy), cluster.address(node, Port::Peer))?;
            fs::create_dir(cluster.dir(node))?;
            File::create(cluster.log(node))?;
        }
        for node in 0..NODES {
            cluster.spawn(node, node < 3)?;
        }
        ensure!(cluster.wait_until_whole(), "the cluster did not start; see the logs in {}", out.display());
        Ok(cluster)
    }

    fn make_secrets(&mut self) -> Result<()> {
        let secrets = self.data.path().join("secrets");
        let made =
            Command::new(&self.binary).args(["secrets", "--hosts", "127.0.0.1", "--dir"]).arg(&secrets).output()?;
        ensure!(made.status.success(), "cannot make secrets: {}", String::from_utf8_lossy(&made.stderr));
        self.credentials = Some(Arc::new(Credentials::read(&secrets)?));
        Ok(())
    }

    pub fn gateways(&self) -> Vec<Gateway> {
        (0..NODES).map(|node| self.gateway(node)).collect()
    }

    fn gateway(&self, node: usize) -> Gateway {
        let credentials = self.credentials.clone();
        Gateway { address: self.address(node, Port::Http), credentials, may_lose_power: false }
    }

    fn nodes(&self) -> Vec<usize> {
        (0..NODES + usize::from(self.visitor.is_some())).collect()
    }

    fn zone(&self, node: usize) -> usize {
        self.visitor.as_ref().filter(|_| node == VISITOR).map_or(node % 3, |visitor| visitor.zone)
    }

    fn name(&self, node: usize) -> &str {
        NAMES.get(node).copied().or(self.visitor.as_ref().map(|visitor| &*visitor.name)).unwrap_or_default()
    }

    fn address(&self, node: usize, port: Port) -> SocketAddr {
        ([127, 0, 0, 1], self.first_port + (port as usize * (NODES + 1) + node) as u16).into()
    }

    fn dir(&self, node: usize) -> PathBuf {
        self.data.path().join(NAMES.get(node).unwrap_or(&"visitor"))
    }

    fn log(&self, node: usize) -> PathBuf {
        self.logs.join(NAMES.get(node).unwrap_or(&"visitor")).with_extension("log")
    }

    fn start(&mut self, node: usize) -> Result<()> {
        self.spawn(node, false)
    }

    fn spawn(&mut self, node: usize, founder: bool) -> Result<()> {
        let roles = ["gateway,coordinator,documents,terms", "gateway,documents,terms", "documents,terms"][node / 3];
        let flags = Node {
            name: self.name(node),
            zone: &self.name(node)[..1],
            roles,
            listen: self.address(node, Port::Peer),
            advertise: self.address(node, Port::Proxy),
            http: (node != VISITOR).then(|| self.address(node, Port::Http)),
            seeds: &[0, 1, 2].map(|seed| self.address(seed, Port::Proxy)),
            threads: 2,
            dir: self.dir(node),
            found: founder.then_some(NODES),
        };
        let mut command = flags.command(&self.binary);
        if self.extras.tls {
            command.arg("--secrets").arg(self.data.path().join("secrets/hosts/127.0.0.1"));
        }
        if self.extras.overload {
            command.args(["--memory", "768M"]);
        }
        let pid = self.processes.spawn(node, command, &self.log(node))?;
        self.links.introduce(node, pid);
        Ok(())
    }

    fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        self.processes.signal(node, signal)
    }

    fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.processes.kill(nodes)
    }

    fn status(&self, node: usize) -> Option<Value> {
        self.gateway(node).status(Duration::from_secs(6))
    }

    fn leader(&self) -> Option<usize> {
        (0..NODES).filter_map(|node| self.status(node)).find_map(|s| NAMES.iter().position(|&name| s["leader"] == name))
    }

    /// Waits until every gateway sees every node serve. Each must hold an epoch from after the wait began, since a
    /// report from before a fault would also say "serving".
    fn wait_until_whole(&self) -> bool {
        let deadline = Instant::now() + RECOVERY_PATIENCE;
        let mut watermark = None;
        while Instant::now() < deadline {
            let statuses: Option<Vec<_>> = (0..NODES).map(|node| self.status(node)).collect();
            if let Some(statuses) = statuses {
                watermark = watermark.or(statuses.iter().filter_map(|status| status["watermark"].as_u64()).max());
                let serves = |node: &&Value| node["state"] == "serving" && node["durable_epoch"].as_u64() >= watermark;
                let whole = |status: &Value| {
                    status["available"] == true
                        && status["nodes"].as_array().is_some_and(|nodes| {
                            nodes
                                .iter()
                                .filter(|node| NAMES.iter().any(|&name| node["name"] == name))
                                .filter(serves)
                                .count()
                                == NODES
                        })
                        && self.visitor.as_ref().is_none_or(|visitor| visitor.is_settled(status))
                };
                if statuses.iter().all(whole) {
                    return true;
                }
            }
            sleep(Duration::from_millis(100));
        }
        false
    }
}
