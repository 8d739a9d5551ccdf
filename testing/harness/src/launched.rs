//! The processes and files of a cluster that `epochal cluster up` started on this machine.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

pub struct Cluster {
    pub dir: PathBuf,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub url: Option<String>,
    pub roles: Vec<String>,
    pid: i32,
    dir: PathBuf,
}

/// Of all nodes together, in bytes.
#[derive(Clone, Copy)]
pub struct Usage {
    /// Resident memory that no file backs.
    pub anonymous: u64,
    /// All resident memory, mapped files included.
    pub resident: u64,
    pub disk: u64,
}

impl Cluster {
    pub fn open(dir: &Path) -> Result<Cluster> {
        #[derive(Deserialize)]
        struct Manifest {
            nodes: Vec<Node>,
        }
        let path = dir.join("cluster.json");
        let text = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        let Manifest { nodes } = serde_json::from_slice(&text).context("a node of the cluster is not running")?;
        let cluster = Cluster { dir: dir.into(), nodes };
        ensure!(cluster.dead().is_empty(), "{:?} are not running", cluster.dead());
        Ok(cluster)
    }

    /// The nodes whose process has ended since `open`.
    pub fn dead(&self) -> Vec<&str> {
        self.nodes.iter().filter(|node| node.memory("VmRSS:").is_none()).map(|node| node.name.as_str()).collect()
    }

    pub fn usage(&self) -> Usage {
        let memory = |field| self.nodes.iter().filter_map(|node| node.memory(field)).sum();
        let disk = self.nodes.iter().map(|node| allocated(&node.dir)).sum();
        Usage { anonymous: memory("RssAnon:"), resident: memory("VmRSS:"), disk }
    }

    /// The command that starts a node again once it is gone.
    pub fn restart_command(&self, node: &Node) -> Result<Command> {
        let mut command = self.command()?;
        command.args(["start", &node.name, "--dir"]).arg(&self.dir);
        Ok(command)
    }

    /// `epochal cluster`, of the build that the nodes run.
    pub fn command(&self) -> Result<Command> {
        let line = fs::read_to_string(format!("/proc/{}/cmdline", self.nodes.first().context("no nodes")?.pid))?;
        let mut command = Command::new(line.split('\0').next().unwrap_or_default());
        command.arg("cluster");
        Ok(command)
    }
}

impl Node {
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_raw(self.pid).context("a bad pid")?, signal)?)
    }

    /// Lets all of its threads run on these cores only.
    pub fn confine(&self, cores: Range<usize>) -> Result<()> {
        let list = format!("{}-{}", cores.start, cores.end - 1);
        let done = Command::new("taskset").args(["-a", "-p", "-c", &list, &self.pid.to_string()]).output();
        ensure!(done.context("running taskset")?.status.success(), "{} cannot be confined to cores {list}", self.name);
        Ok(())
    }

    /// Its resident memory that no file backs, in bytes, unless it has ended.
    pub fn anonymous_memory(&self) -> Option<u64> {
        self.memory("RssAnon:")
    }

    /// What all its threads have used so far, unless it has ended.
    pub fn cpu_time(&self) -> Option<Duration> {
        cpu_time_in(&fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?)
    }

    /// The same for those of its present threads that serve requests, and do not flush or merge.
    pub fn cpu_time_of_workers(&self) -> Option<Duration> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).ok()?.flatten();
        let stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
        stats.filter(|stat| stat.contains("(worker)")).map(|stat| cpu_time_in(&stat)).sum()
    }

    /// `None` if the process has ended, even if nobody has reaped it.
    fn memory(&self, field: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        let kibibytes = status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?;
        Some(kibibytes.parse::<u64>().ok()? * 1024)
    }
}

fn cpu_time_in(stat: &str) -> Option<Duration> {
    // `utime` and `stime`, counted from the end of the command's name, which may hold spaces.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
    Some(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
}

/// Files come and go meanwhile, and those that have gone count as nothing.
fn allocated(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => allocated(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}
