//! Starts the nodes of this machine that are not running, and waits for them to serve.

use super::directory::{Entry, Lock};
use super::{Cluster, EXIT_TIMEOUT, MOMENT, ensure_free, wait_until};
use crate::client::is_distrust;
use crate::security::Credentials;
use crate::settings::{Role, Sets, Settings};
use crate::status::Status;
use anyhow::{Context, Result, bail, ensure};
use epochal_platform::Host;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, Instant};

pub const SERVE_TIMEOUT: Duration = Duration::from_secs(600);

impl Cluster {
    /// Starts the nodes that are stopped, and waits until all serve or `keep_waiting` fails.
    pub fn up(&self, keep_waiting: impl Fn() -> Result<()>) -> Result<()> {
        if self.urls().iter().any(|url| url.starts_with("https://")) {
            Credentials::get()?;
        }
        self.ensure_can_take_over()?;
        match self.start_until_serving(self.is_new(), keep_waiting) {
            Ok(()) => self.dir.end_founding(&self.dir.lock()?),
            // Nodes that have yet to join a cluster are of no use to anybody.
            Err(error) if self.is_new() => self.down().and(Err(error)),
            Err(error) => Err(error),
        }
    }

    fn start_until_serving(&self, is_new: bool, keep_waiting: impl Fn() -> Result<()>) -> Result<()> {
        // A gateway that is asked connects to every node, so a few are enough.
        let began = Instant::now();
        let mut gateways = self.gateways();
        gateways.truncate(3);
        let mut started = BTreeSet::new();
        let mut next_report = Duration::from_secs(5);
        loop {
            // On every round, as a node that seemed to be running may have been on its way out.
            let cluster = self.reread()?;
            if cluster.nodes.iter().any(|node| self.needs_start(node)) {
                self.start_stopped(&mut started)?;
            }
            let status = Status::from_any(&gateways);
            let is_hopeless = status.as_ref().is_ok_and(|status| status.poison_epoch().is_some());
            let Err(obstacle) = status.and_then(|status| cluster.ensure_serving(&status, is_new)) else {
                return Ok(());
            };
            if is_distrust(&obstacle) {
                return Err(obstacle);
            }
            ensure!(!is_hopeless, "the nodes run, but can take no writes: {obstacle:#}");
            keep_waiting()?;
            ensure!(began.elapsed() < SERVE_TIMEOUT, "gave up after {SERVE_TIMEOUT:?}: {obstacle:#}");
            if began.elapsed() > next_report {
                eprintln!("waiting: {obstacle:#}");
                next_report += Duration::from_secs(5);
            }
            std::thread::sleep(Duration::from_millis(50 + self.names().count() as u64));
        }
    }

    /// Fails if one of them has been `started` before.
    fn start_stopped(&self, started: &mut BTreeSet<String>) -> Result<()> {
        let (cluster, lock) = self.lock()?;
        let stopped: Vec<&Entry> = cluster.nodes.iter().filter(|node| self.needs_start(node)).collect();
        if let Some(node) = stopped.iter().find(|node| !started.insert(node.name.clone())) {
            self.dir.write_manifest(&cluster.nodes, &lock)?;
            bail!("{} exited. {}", node.name, self.log_tail(node));
        }
        cluster.start_under(&stopped, &[], &lock)
    }

    fn ensure_serving(&self, status: &Status, is_new: bool) -> Result<()> {
        if let Some(obstacle) = status.obstacles.first() {
            bail!("{obstacle}");
        }
        let state = |name| status.node(name).map_or("not joined", |node| &node.state);
        // A new cluster needs every machine. Later on, one must be able to come back while another is down.
        let awaited = if is_new { self.names().count() } else { self.nodes.len() };
        let states = self.names().take(awaited).map(|name| (name, state(name.as_str())));
        let behind: Vec<_> = states.filter(|&(_, state)| state != "serving").collect();
        if let Some((name, state)) = behind.first() {
            let may_be_removed = status.leader.is_some() && status.node(name).is_none() && !self.dir.is_founding();
            let cure = if may_be_removed { ". If it was being removed, run `cluster remove` again" } else { "" };
            let failure =
                status.nodes.iter().find_map(|node| Some(format!(". {}: {}", node.name, node.reason.as_ref()?)));
            let failure = failure.unwrap_or_default();
            bail!("{} of {awaited} nodes do not serve yet, such as {name} ({state}){cure}{failure}", behind.len());
        }
        ensure!(status.leader.is_some(), "the coordinator has no leader");
        Ok(())
    }

    pub(super) fn start_one(&self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        if wait_until(MOMENT, || self.needs_start(node)) {
            let (cluster, lock) = self.lock()?;
            return cluster.start_under(&[cluster.node(name)?], &[], &lock);
        }
        eprintln!("{name} is already running");
        Ok(())
    }

    pub(super) fn needs_start(&self, node: &Entry) -> bool {
        let process = self.dir.process(&node.name);
        process.is_doomed() || !process.is_running()
    }

    pub(super) fn start_under(&self, nodes: &[&Entry], flags: &[&str], lock: &Lock) -> Result<()> {
        let is_new = self.is_new();
        let spawn =
            |node: &&Entry| self.spawn(node, flags, is_new, lock).with_context(|| format!("starting {}", node.name));
        let spawned = nodes.iter().try_for_each(spawn);
        spawned.and(self.dir.write_manifest(&self.nodes, lock))
    }

    fn spawn(&self, node: &Entry, flags: &[&str], is_new: bool, _: &Lock) -> Result<()> {
        if !self.needs_start(node) {
            return Ok(()); // Another command was quicker.
        }
        let process = self.dir.process(&node.name);
        let config = self.dir.config(&node.name);
        ensure!(wait_until(EXIT_TIMEOUT, || !process.is_running()), "its last process was killed but does not exit");
        let Settings { listen, http, dir, .. } = Settings::read(&config)?;
        listen.iter().chain(&http).try_for_each(|address| ensure_free(address))?;

        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg("node").arg("--config").arg(config).args(flags);
        if dir.is_none() {
            command.envs(self.dir.data(&node.name).parent().map(|common| (crate::node::SHARED_DISK, common)));
        }
        command.arg("--dir").arg(dir.unwrap_or_else(|| self.dir.data(&node.name)));
        // Huge pages make a node faster, and 10 to 15 MB larger however little it holds. With them it also keeps the pages
        // that it has freed, from its neighbours too.
        if self.nodes.len() >= Host::CROWD {
            command.env("MIMALLOC_ALLOW_THP", "0");
        }
        if std::env::var_os(crate::node::WORKER_CORES).is_none() {
            command.envs(self.cores_of(node).map(|cores| (crate::node::WORKER_CORES, cores)));
        }
        if is_new && node.roles.contains(&Role::Coordinator) {
            command.arg("--found").arg(self.names().count().to_string());
            let Sets { partitions, groups, after_epoch } = self.dir.sets_to_found()?;
            command.args(partitions.map(|count| format!("--partitions={count}")));
            command.args(groups.map(|count| format!("--groups={count}")));
            command.args(after_epoch.map(|epoch| format!("--after-epoch={epoch}")));
        }
        process.spawn(command, File::options().create(true).append(true).open(self.dir.log(&node.name))?)
    }

    /// As a list, if each worker on this machine can have a core of its own.
    fn cores_of(&self, node: &Entry) -> Option<String> {
        let cores = epochal_platform::allowed_cores();
        // Under a quota of time, the cores are shared with whatever else the host runs.
        (std::thread::available_parallelism().ok()?.get() == cores.len() && self.nodes.len() <= cores.len())
            .then_some(())?;
        let workers = self.nodes.iter().map(|it| Some(Settings::read(&self.dir.config(&it.name)).ok()?.threads?.get()));
        let place = self.nodes.iter().position(|it| it.name == node.name)?;
        let path = self.dir.config(&self.nodes[0].name);
        let turn = path.as_os_str().as_encoded_bytes().iter().map(|&byte| usize::from(byte)).sum();
        let own = super::cores::of_node(place, &workers.collect::<Option<Vec<_>>>()?, &cores, turn)?;
        Some(Vec::from_iter(own.iter().map(usize::to_string)).join(","))
    }

    pub(super) fn log_tail(&self, node: &Entry) -> String {
        tail_of_log(&self.dir.log(&node.name))
    }
}

pub fn tail_of_log(path: &Path) -> String {
    let log = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let lines: Vec<&str> = log.lines().collect();
    format!("{} ends:\n{}", path.display(), lines[lines.len().saturating_sub(15)..].join("\n"))
}
