//! `epochal node` processes that are this program's own children.
//!
//! `epochal cluster up` is simpler, and [`launched`](crate::launched) looks at what that starts. This is for a tool
//! that puts [`links`](crate::links) between the nodes, or changes their environment.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

/// The flags that every node needs.
pub struct Node<'a> {
    pub name: &'a str,
    pub zone: &'a str,
    pub roles: &'a str,
    pub listen: SocketAddr,
    /// Where its peers reach it, which may be a proxy.
    pub advertise: SocketAddr,
    /// A gateway's port for clients.
    pub http: Option<SocketAddr>,
    pub seeds: &'a [SocketAddr],
    pub threads: usize,
    pub dir: PathBuf,
    /// Has it found a cluster of so many nodes.
    pub found: Option<usize>,
}

impl Node<'_> {
    pub fn command(&self, epochal: &Path) -> Command {
        let seeds = Vec::from_iter(self.seeds.iter().map(SocketAddr::to_string)).join(",");
        let mut command = Command::new(epochal);
        command.args(["node", "--name", self.name, "--zone", self.zone, "--roles", self.roles, "--seeds", &seeds]);
        command.args(["--listen", &self.listen.to_string(), "--advertise", &self.advertise.to_string()]);
        command.args(["--threads", &self.threads.to_string(), "--dir"]).arg(&self.dir);
        if let Some(http) = self.http {
            command.args(["--http", &http.to_string()]);
        }
        if let Some(nodes) = self.found {
            command.args(["--found", &nodes.to_string()]);
        }
        command
    }
}

/// The nodes that are running, by number. Dropping this kills them.
#[derive(Default)]
pub struct Processes(BTreeMap<usize, Child>);

impl Processes {
    /// Starts a node, whose output is appended to `log`, and gives its process id.
    pub fn spawn(&mut self, node: usize, mut command: Command, log: &Path) -> Result<u32> {
        let mut log = File::options().create(true).append(true).open(log)?;
        // Through a pipe, so that a node which may not write to files can still say so.
        let (mut output, input) = std::io::pipe()?;
        let spawned = command.stdout(input.try_clone()?).stderr(input).spawn();
        let child = spawned.with_context(|| format!("cannot run {}", command.get_program().display()))?;
        std::thread::spawn(move || std::io::copy(&mut output, &mut log));
        let pid = child.id();
        assert!(self.0.insert(node, child).is_none(), "node {node} was running already");
        Ok(pid)
    }

    pub fn pid(&self, node: usize) -> Result<Pid> {
        self.0.get(&node).map(Pid::from_child).with_context(|| format!("node {node} is not running"))
    }

    pub fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid(node)?, signal)?)
    }

    /// Sends SIGKILL to all before it waits for any, so that they die together. Returns when they are gone.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        let mut children: Vec<Child> = nodes.iter().filter_map(|node| self.0.remove(node)).collect();
        children.iter_mut().try_for_each(Child::kill)?;
        Ok(children.iter_mut().try_for_each(|child| child.wait().map(drop))?)
    }

    /// A node that has stopped without being killed, if there is one.
    pub fn stopped_by_itself(&mut self) -> Result<Option<(usize, ExitStatus)>> {
        for (&node, child) in &mut self.0 {
            if let Some(exit) = child.try_wait()? {
                return Ok(Some((node, exit)));
            }
        }
        Ok(None)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        if let Err(error) = self.kill(&Vec::from_iter(self.0.keys().copied())) {
            eprintln!("could not stop the nodes: {error}");
        }
    }
}
