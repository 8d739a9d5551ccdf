//! Real `epochal` processes for tests, on free ports and in temporary directories.
//!
//! [`Server`] is `epochal serve`, and [`Cluster`] is `epochal cluster up`. Dropping either stops its processes and
//! removes its data, and shows the end of each log if the test is failing.

#![allow(dead_code, unused_imports, reason = "each test file uses a part of this")]

mod client;
mod fixtures;
mod ledger;
mod ports;
mod postings;
mod recording;

pub use client::{Client, Reply};
pub use fixtures::{DELETED, FLUSHED, LOGGED, fixture, listing, search_write_and_upgrade};
pub use ledger::{Ledger, under_load};
pub use ports::Ports;
pub use postings::{assert_all_can_be_removed, checkpoint_of, groups_in};
pub use recording::{Brought, Recording, differences};
pub use rustix::process::Signal;

use epochal_compat::ClusterVersion;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

/// The binary under test.
pub fn epochal() -> Command {
    Command::new(this_build())
}

pub fn this_build() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_epochal"))
}

/// The same, passing for the build whose newest version is this.
pub fn epochal_at(version: ClusterVersion) -> Command {
    passing_for(this_build(), version)
}

/// Likewise for any program.
pub fn passing_for(program: &Path, version: ClusterVersion) -> Command {
    let mut command = Command::new(program);
    command.env("EPOCHAL_MAX_VERSION", version.to_string());
    command
}

/// Polls until the condition holds, and panics if it never does.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < PATIENCE, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn signal(pid: i32, signal: Signal) {
    rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), signal).unwrap();
}

/// What a command printed, which must have succeeded.
#[track_caller]
pub fn stdout(output: Output) -> String {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Copies a directory, with all that is below it.
pub fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let copy = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy_files(&entry.path(), &copy);
        } else {
            fs::copy(entry.path(), copy).unwrap();
        }
    }
}

/// The contents of every file below a directory.
pub fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let of =
        |path: PathBuf| if path.is_dir() { files(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() };
    fs::read_dir(dir).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
}

/// A child that is asked to stop when the test ends, however that happens.
pub struct Stopping(pub Child);

impl Drop for Stopping {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            signal(self.0.id() as i32, Signal::TERM);
            let _ = self.0.wait();
        }
    }
}

#[track_caller]
pub fn assert_refused(output: Output, cause: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(cause), "{}: {message}", output.status);
}

/// One process with every role. It has two workers, whatever the machine has.
pub struct Server {
    process: Child,
    ports: Ports,
    dir: TempDir,
    program: PathBuf,
    version: ClusterVersion,
}

impl Server {
    /// Returns once it serves.
    pub fn start() -> Server {
        Server::start_at(ClusterVersion::NEWEST)
    }

    /// The same, passing for the build whose newest version is this.
    pub fn start_at(version: ClusterVersion) -> Server {
        Server::start_program(this_build(), version, None)
    }

    /// The same, on a copy of a data directory.
    pub fn start_from(data: &Path) -> Server {
        Server::start_program(this_build(), ClusterVersion::NEWEST, Some(data))
    }

    pub fn data(&self) -> PathBuf {
        self.dir.path().join("data")
    }

    /// Any program, passing for the build whose newest version is this, on a copy of a data directory or on none.
    pub fn start_program(program: &Path, version: ClusterVersion, data: Option<&Path>) -> Server {
        Server::start_on(Ports::claim(), program, version, data)
    }

    /// The same, on these ports.
    pub fn start_on(ports: Ports, program: &Path, version: ClusterVersion, data: Option<&Path>) -> Server {
        let dir = TempDir::new().unwrap();
        data.inspect(|data| copy_files(data, &dir.path().join("data")));
        let process = Server::spawn(program, &ports, dir.path(), version);
        let mut server = Server { process, ports, dir, program: program.into(), version };
        server.wait_serving();
        server
    }

    pub fn client(&self) -> Client {
        Client::new(&format!("http://127.0.0.1:{}", self.ports.first))
    }

    /// Kills it, starts it on the same data, and returns once it serves.
    pub fn restart(&mut self) {
        self.kill();
        self.process = Server::spawn(&self.program, &self.ports, self.dir.path(), self.version);
        self.wait_serving();
    }

    /// Restarts it as another program, or as one that passes for another build.
    pub fn restart_as(&mut self, program: &Path, version: ClusterVersion) {
        (self.program, self.version) = (program.into(), version);
        self.restart();
    }

    /// Restarts it as the newest build, and finishes the upgrade.
    pub fn upgrade(&mut self) {
        self.restart_as(this_build(), ClusterVersion::NEWEST);
        self.finish_upgrade();
    }

    pub fn finish_upgrade(&self) {
        wait_until("the upgrade is finished", || {
            self.client().send("POST", "/_epochal/upgrade/finish", "").status == 200
        });
    }

    fn spawn(program: &Path, ports: &Ports, dir: &Path, version: ClusterVersion) -> Child {
        let log = File::options().create(true).append(true).open(dir.join("log")).unwrap();
        let mut command = passing_for(program, version);
        command.args(["serve", "--port", &ports.first.to_string(), "--dir"]).arg(dir.join("data"));
        command.args(["--threads", "2"]).stderr(log).spawn().unwrap()
    }

    fn wait_serving(&mut self) {
        let client = self.client();
        wait_until("the server serves", || {
            assert_eq!(self.process.try_wait().unwrap(), None, "the server exited");
            status(&client).is_some_and(|status| serving(&status) == 1)
        });
    }

    pub fn kill(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
        show_if_failing(&self.dir.path().join("log"));
    }
}

/// Processes in three zones. Nodes are numbered from 0 in the order of `cluster.json`; the first three coordinate.
pub struct Cluster {
    pub ports: Ports,
    pub dir: TempDir,
}

/// An entry of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Node {
    pub name: String,
    pub zone: String,
    pub roles: Vec<String>,
    pub pid: Option<i32>,
    pub url: Option<String>,
    pub dir: PathBuf,
}

impl Cluster {
    /// Returns once all of its nodes serve.
    pub fn start(nodes: usize) -> Cluster {
        Cluster::start_with(&["--nodes", &nodes.to_string()])
    }

    /// The same, with these flags of `cluster up`.
    pub fn start_with(flags: &[&str]) -> Cluster {
        let cluster = Cluster::unstarted();
        stdout(cluster.run(&[&["cluster", "up", "--port", &cluster.ports.first.to_string()], flags].concat()));
        cluster
    }

    /// A new cluster, with all that another has saved in its repository `vault`. Without a snapshot's name, it has the last
    /// epoch of the continuous backup.
    pub fn restored_from(other: &Cluster, snapshot: Option<&str>) -> Cluster {
        let cluster = Cluster::start_with(&["--snapshot-folder", other.snapshots().to_str().unwrap()]);
        let client = cluster.client(0);
        client.put("/_snapshot/vault", json!({"type": "fs", "settings": {"location": "vault", "readonly": true}})).ok();
        let source = snapshot.map_or("vault".into(), |name| format!("vault/{name}"));
        let path = format!("/_snapshot/{source}/_restore?wait_for_completion=true");
        client.post(&path, json!({"include_global_state": true})).ok();
        cluster
    }

    /// The folder for its repositories.
    pub fn snapshots(&self) -> PathBuf {
        self.dir.path().join("snapshots")
    }

    /// Only the ports and the directory.
    pub fn unstarted() -> Cluster {
        Cluster { ports: Ports::claim(), dir: TempDir::new().unwrap() }
    }

    /// Runs `epochal` with these arguments and this cluster's `--dir`.
    pub fn run(&self, arguments: &[&str]) -> Output {
        epochal().args(arguments).arg("--dir").arg(self.dir.path()).output().unwrap()
    }

    pub fn nodes(&self) -> Vec<Node> {
        read_nodes(self.dir.path())
    }

    pub fn client(&self, node: usize) -> Client {
        Client::new(self.nodes()[node].url.as_ref().expect("a gateway"))
    }

    /// SIGKILL. Like `kill -9`, it does not wait for the process to exit.
    pub fn kill(&self, node: usize) {
        self.signal(node, Signal::KILL);
    }

    /// SIGSTOP. On a busy machine some threads go on answering for a while, so this waits until none does.
    pub fn freeze(&self, node: usize) {
        self.signal(node, Signal::STOP);
        let threads = format!("/proc/{}/task", self.nodes()[node].pid.expect("a running node"));
        let runs = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("status")).is_ok_and(|status| !status.contains("State:\tT"))
        };
        wait_until("it has stopped", || !fs::read_dir(&threads).into_iter().flatten().flatten().any(runs));
    }

    /// SIGCONT.
    pub fn thaw(&self, node: usize) {
        self.signal(node, Signal::CONT);
    }

    fn signal(&self, node: usize, which: Signal) {
        signal(self.nodes()[node].pid.expect("a running node"), which);
    }

    /// Starts one node, without waiting for it to serve.
    #[track_caller]
    pub fn start_node(&self, node: usize) {
        stdout(self.run(&["cluster", "start", &self.nodes()[node].name]));
    }

    /// Starts one more gateway by hand, at the far end of the ports, and returns once it serves.
    pub fn start_gateway(&self) -> (Stopping, Client) {
        self.start_gateway_at("extra", self.ports.first + 29)
    }

    /// Likewise in zone a, under any name, on a port and the next.
    pub fn start_gateway_at(&self, name: &str, port: u16) -> (Stopping, Client) {
        self.spawn_gateway(name, port, &[])
    }

    /// Like [`Cluster::start_gateway`], with more flags.
    pub fn start_gateway_with(&self, flags: &[&str]) -> (Stopping, Client) {
        self.spawn_gateway("extra", self.ports.first + 29, flags)
    }

    /// Like [`Cluster::start_gateway`], but it may not even listen yet.
    pub fn start_gateway_without_waiting(&self) -> (Stopping, Client) {
        self.launch_node("extra", "gateway", self.ports.first + 29, &[])
    }

    fn spawn_gateway(&self, name: &str, port: u16, flags: &[&str]) -> (Stopping, Client) {
        let gateway = self.launch_node(name, "gateway", port, flags);
        stdout(self.run(&["nodes", "wait", name]));
        gateway
    }

    /// Starts a node with these roles in zone a, on a port for clients and the next for nodes. It may not even listen yet.
    pub fn launch_node(&self, name: &str, roles: &str, port: u16, flags: &[&str]) -> (Stopping, Client) {
        let [http, listen] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
        let mut command = epochal();
        command.args(["node", "--name", name, "--roles", roles, "--listen", &listen]);
        if roles.contains("gateway") {
            command.args(["--http", &http]);
        }
        let settings = std::fs::read_to_string(self.dir.path().join("config/a1.toml")).unwrap();
        let config = self.dir.path().join(format!("{name}.toml"));
        let shared = settings.lines().filter(|line| !line.starts_with("http ="));
        std::fs::write(&config, Vec::from_iter(shared).join("\n")).unwrap();
        command.arg("--config").arg(config).args(flags);
        command.arg("--dir").arg(self.dir.path().join(name));
        let log = File::create(self.dir.path().join(format!("logs/{name}.log"))).unwrap();
        let process = Stopping(command.stderr(log).spawn().unwrap());
        (process, Client::new(&format!("http://{http}")))
    }

    /// Starts every stopped node, and returns once all serve.
    #[track_caller]
    pub fn up(&self) {
        stdout(self.run(&["cluster", "up"]));
    }

    /// Kills every node, and returns once all have exited.
    #[track_caller]
    pub fn down(&self) {
        stdout(self.run(&["cluster", "down"]));
    }

    /// The nodes' data directories.
    pub fn data(&self) -> Vec<PathBuf> {
        self.nodes().into_iter().map(|node| node.dir).collect()
    }

    /// A replica that applies an epoch differently, or misreads a file, is repaired without any client noticing.
    #[track_caller]
    pub fn assert_no_errors_are_logged(&self) {
        for node in self.nodes() {
            let log = fs::read_to_string(self.dir.path().join(format!("logs/{}.log", node.name))).unwrap();
            assert!(!log.contains(" ERROR ") && !log.contains("cannot be decoded"), "{log}");
        }
    }

    /// Waits until this node's gateway sees every node serving.
    #[track_caller]
    pub fn wait_serving(&self, gateway: usize) {
        let client = self.client(gateway);
        let count = self.nodes().len();
        wait_until("every node serves", || status(&client).is_some_and(|status| serving(&status) == count));
    }

    /// The node that leads the coordinator, once this node's gateway knows of one.
    #[track_caller]
    pub fn leader(&self, gateway: usize) -> usize {
        let client = self.client(gateway);
        let nodes = self.nodes();
        let mut leader = None;
        wait_until("there is a leader", || {
            leader = status(&client).and_then(|status| nodes.iter().position(|node| status["leader"] == *node.name));
            leader.is_some()
        });
        leader.unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.run(&["cluster", "down"]);
        for log in fs::read_dir(self.dir.path().join("logs")).into_iter().flatten().flatten() {
            show_if_failing(&log.path());
        }
    }
}

/// The nodes in a directory's `cluster.json`.
pub fn read_nodes(dir: &Path) -> Vec<Node> {
    let mut manifest: Value = serde_json::from_slice(&fs::read(dir.join("cluster.json")).unwrap()).unwrap();
    serde_json::from_value(manifest["nodes"].take()).unwrap()
}

fn status(client: &Client) -> Option<Value> {
    client.try_send("GET", "/_epochal/status", "").ok().map(|reply| reply.json)
}

fn serving(status: &Value) -> usize {
    status["nodes"].as_array().into_iter().flatten().filter(|node| node["state"] == "serving").count()
}

fn show_if_failing(log: &Path) {
    if std::thread::panicking() {
        let text = fs::read_to_string(log).unwrap_or_default();
        let lines: Vec<&str> = text.lines().collect();
        eprintln!("--- {} ---\n{}", log.display(), lines[lines.len().saturating_sub(30)..].join("\n"));
    }
}
