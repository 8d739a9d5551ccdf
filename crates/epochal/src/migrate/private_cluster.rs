//! Nodes that run only for a migration. Their gateways listen where no client looks, and they never outlive the command.

use super::Node;
use crate::client::{Client, is_distrust};
use crate::cluster::{SERVE_TIMEOUT, tail_of_log};
use crate::security::Credentials;
use crate::settings::{Role, Settings};
use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Deserialize;
use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// Dropping it kills the nodes, which costs them nothing that they have acknowledged.
pub struct PrivateCluster {
    program: PathBuf,
    url: String,
    pub gateway: Client,
    processes: Vec<NodeProcess>,
    /// Whether it is being founded, so that its status may not have all of its nodes yet.
    is_new: bool,
}

struct NodeProcess {
    name: String,
    log: PathBuf,
    child: Child,
}

/// The part of `/_epochal/status` that every release has.
#[derive(Deserialize)]
pub struct Status {
    pub watermark: u64,
    pub policy: Policy,
    leader: Option<String>,
    nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
pub struct Policy {
    pub rebuild_after_ms: u64,
    pub copy_rate: u32,
}

#[derive(Deserialize)]
struct NodeStatus {
    name: String,
    state: String,
}

impl PrivateCluster {
    /// Returns once all serve. The coordinators get the flags in `founding`, and the settings and logs go to `work`.
    pub fn start(
        program: &Path,
        nodes: &[Node],
        data: impl Fn(&Node) -> PathBuf,
        founding: &[String],
        work: &Path,
    ) -> Result<PrivateCluster> {
        let has = |node: &Node, role| node.settings.roles.contains(&role);
        let gateway = nodes.iter().find(|node| has(node, Role::Gateway)).context("the cluster has no gateway")?;
        let address = free_address()?;
        let url = gateway.settings.security.url(&address);
        if gateway.settings.security.guards_clients() {
            Credentials::get()?;
        }
        let (processes, is_new) = (Vec::new(), !founding.is_empty());
        let mut cluster =
            PrivateCluster { program: program.into(), gateway: Client::new(&url), url, processes, is_new };
        for node in nodes {
            let http = if node.name == gateway.name { &address } else { "127.0.0.1:0" };
            let settings = Settings { http: has(node, Role::Gateway).then(|| http.into()), ..node.settings.clone() };
            let [config, log] = ["toml", "log"].map(|kind| work.join(format!("{}.{kind}", node.name)));
            fs::write(&config, toml::to_string(&settings)?)?;
            let mut command = cluster.command("node");
            command.arg("--config").arg(config).arg("--dir").arg(data(node)).stderr(File::create(&log)?);
            if has(node, Role::Coordinator) {
                command.args(founding);
            }
            let child = command.spawn().with_context(|| format!("running {}", program.display()))?;
            cluster.processes.push(NodeProcess { name: node.name.clone(), log, child });
        }
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    /// Runs the nodes' own program's `backup` or `restore`.
    pub fn run(&self, subcommand: &str, backup: &Path) -> Result<()> {
        let status = self.command(subcommand).arg(backup).args(["--url", &self.url]).status()?;
        ensure!(status.success(), "`{} {subcommand}` ended with {status}", self.program.display());
        Ok(())
    }

    pub fn status(&self) -> Result<Status> {
        self.gateway.send("GET", "/_epochal/status", "")
    }

    fn wait_until_serving(&mut self) -> Result<()> {
        let began = Instant::now();
        loop {
            for NodeProcess { name, log, child } in &mut self.processes {
                let program = self.program.display();
                ensure!(child.try_wait()?.is_none(), "{program} cannot run {name}. {}", tail_of_log(log));
            }
            match self.ensure_serving() {
                Err(error) if !is_distrust(&error) && began.elapsed() < SERVE_TIMEOUT => {}
                outcome => return outcome,
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn ensure_serving(&self) -> Result<()> {
        let Status { leader, nodes, .. } = self.status()?;
        let serves = |name: &str| nodes.iter().any(|node| node.name == name && node.state == "serving");
        // One that has been removed may still be among the launcher's.
        let is_awaited = |name: &str| self.is_new || nodes.iter().any(|node| node.name == name);
        match self.processes.iter().find(|process| is_awaited(&process.name) && !serves(&process.name)) {
            Some(NodeProcess { name, log, .. }) => Err(anyhow!("{name} does not serve. {}", tail_of_log(log))),
            None => leader.map(drop).context("the coordinator has no leader"),
        }
    }

    /// The kernel kills the process when this one ends, even by SIGKILL.
    #[allow(unsafe_code)]
    fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.arg(subcommand).stdin(Stdio::null());
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        command
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // Both fail only if it has been waited for already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// An address on loopback that nothing listens on.
fn free_address() -> Result<String> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string())
}
