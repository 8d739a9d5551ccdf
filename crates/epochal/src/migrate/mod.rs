//! `epochal migrate`: makes a directory of this build from one that is too old to open.
//!
//! The release that wrote the old directory serves a copy of it and backs that up. This build then founds the same nodes
//! anew and restores the backup. So no reader of old formats has to be kept, and the old directory is only ever read.
//!
//! ```text
//! TO.unfinished/old/NAME/   the copy of each node's data, until it is backed up
//! TO.unfinished/backup/
//! TO.unfinished/new/        renamed to TO once it is whole
//! ```

mod private_cluster;

use crate::cluster::{self, Cluster};
use crate::settings::{Role, STANDALONE_NAME, STANDALONE_ZONE, Settings};
use anyhow::{Context, Result, bail, ensure};
use private_cluster::PrivateCluster;
use serde::de::IgnoredAny;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Write, stderr, stdout};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A running node tries to reach the coordinator several times in this long.
const LISTEN_FOR_NODES: Duration = Duration::from_secs(3);
const BY_BACKUP: &str =
    "For a cluster on several machines, run the old build's `epochal backup` and this build's `epochal restore`";

#[derive(clap::Args)]
pub struct Options {
    /// The directory of `epochal serve` or `epochal cluster up`. Its nodes must be stopped, and it is not changed
    from: PathBuf,
    /// The directory to make
    to: PathBuf,
    /// The `epochal` program that last ran in the old directory
    #[arg(long, value_name = "PROGRAM")]
    with: PathBuf,
}

/// A node of the old directory.
struct Node {
    name: String,
    /// Without `dir`.
    settings: Settings,
    data: PathBuf,
}

struct Migration {
    nodes: Vec<Node>,
    is_launched: bool,
    work: PathBuf,
}

pub fn run(Options { from, to, with }: &Options) -> Result<()> {
    let is_launched = cluster::is_in(from)?;
    let nodes = if is_launched { launched_nodes(from)? } else { vec![standalone_node(from)?] };
    let _locks = lock(&nodes)?;
    let to = new_path(to, nodes.iter().map(|node| &node.data).chain([from]))?;
    if is_launched {
        ensure_no_other_node_runs(&nodes[0].settings.seeds)?;
    }

    let work = to.with_added_extension("unfinished");
    ensure!(!work.exists(), "{} belongs to another migration; delete it if that has ended", work.display());
    fs::create_dir(&work).with_context(|| format!("making {}", work.display()))?;
    let migration = Migration { nodes, is_launched, work };
    let migrated = migration.make(&to, with);
    let removed = fs::remove_dir_all(&migration.work);
    migrated.with_context(|| format!("the migration failed, and {} is unchanged", from.display()))?;
    removed.with_context(|| format!("{} is ready, but {} is left", to.display(), migration.work.display()))?;

    let command = if is_launched { "cluster up" } else { "serve" };
    Ok(writeln!(stdout(), "Migrated. Start it with `epochal {command} --dir {}`.", to.display())?)
}

impl Migration {
    fn make(&self, to: &Path, old_program: &Path) -> Result<()> {
        let [old, backup, new] = ["old", "backup", "new"].map(|name| self.work.join(name));
        fs::create_dir(&new)?;

        writeln!(stderr(), "Copying the old directory, and backing the copy up with {}", old_program.display())?;
        for Node { name, data, .. } in self.nodes.iter().filter(|node| node.data.exists()) {
            copy_files(data, &old.join(name)).with_context(|| format!("copying {}", data.display()))?;
        }
        let source = PrivateCluster::start(old_program, &self.nodes, |node| old.join(&node.name), &[], &self.work)?;
        source.run("backup", &backup)?;
        let status = source.status()?;
        drop(source);
        fs::remove_dir_all(old)?;

        writeln!(stderr(), "Restoring the backup with this build")?;
        // Clients keep their `min_epoch`, and must never see an epoch a second time.
        let mut founding = vec![format!("--found={}", self.nodes.len()), format!("--after-epoch={}", status.watermark)];
        let launched = if self.is_launched {
            Some(Cluster::create_stopped(&new, self.nodes.iter().map(|node| &node.settings))?)
        } else {
            founding.extend(["--partitions=1".into(), "--groups=1".into()]);
            None
        };
        let data = |node: &Node| launched.as_ref().map_or(new.clone(), |cluster| cluster.data(&node.name));
        let target = PrivateCluster::start(&std::env::current_exe()?, &self.nodes, data, &founding, &self.work)?;
        target.run("restore", &backup)?;
        let (delay, rate) = (status.policy.rebuild_after_ms, status.policy.copy_rate);
        target.gateway.send::<IgnoredAny>(
            "PUT",
            &format!("/_epochal/policy?rebuild_after={delay}ms&copy_rate={rate}"),
            "",
        )?;
        drop(target);

        fs::rename(new, to).with_context(|| format!("making {}", to.display()))?;
        to.ancestors().take(2).try_for_each(|dir| File::open(dir)?.sync_all())?;
        if self.is_launched {
            // This gives `cluster.json` the final paths.
            Cluster::open(to)?.down()?;
        }
        Ok(())
    }
}

fn launched_nodes(dir: &Path) -> Result<Vec<Node>> {
    let cluster = Cluster::open(dir)?;
    ensure!(cluster.is_all_here(), "{} is one machine's share of a cluster. {BY_BACKUP}", dir.display());
    let node = |(name, mut settings): (String, Settings)| {
        let data = settings.dir.take().unwrap_or_else(|| cluster.data(&name));
        Node { name, settings, data }
    };
    let nodes = Vec::from_iter(cluster.settings()?.into_iter().map(node));
    ensure!(!nodes.is_empty(), "the cluster in {} has no node", dir.display());
    Ok(nodes)
}

/// The node of `epochal serve`, which has no file of settings.
fn standalone_node(dir: &Path) -> Result<Node> {
    let name = epochal_node::node_in(dir).with_context(|| format!("{} is not a data directory", dir.display()))?;
    ensure!(
        name == STANDALONE_NAME,
        "{} holds only the node {name}. If `epochal cluster up` started it, give that command's directory. {BY_BACKUP}",
        dir.display()
    );
    let address = standalone_address(dir).with_context(|| format!("reading {}", dir.display()))?;
    let settings = Settings {
        name: Some(name.clone()),
        zone: Some(STANDALONE_ZONE.into()),
        roles: vec![Role::Gateway, Role::Coordinator, Role::Documents, Role::Terms],
        // A node calls itself without the network, so that port need not be free.
        listen: Some("127.0.0.1:0".into()),
        advertise: Some(address.clone()),
        seeds: vec![address],
        ..Settings::default()
    };
    Ok(Node { name, settings, data: dir.into() })
}

/// The address with which the node of `epochal serve` last registered.
///
/// Under any other, a node of version 4 may read this one from its roster before it has registered again, and then looks
/// for its coordinator there for ever.
fn standalone_address(dir: &Path) -> Result<String> {
    // The name, zone and roles of an encoded `Member`, which its address follows.
    const MEMBER: &[u8] = b"\x0astandalone\x01a\x01\x01\x01\x01";
    let log = dir.join("coordinator/log").read_dir()?.map(|entry| Ok(entry?.path()));
    let log = log.collect::<Result<BTreeSet<_>>>()?;
    for file in log.into_iter().rev().chain([dir.join("coordinator/image")]) {
        let bytes = fs::read(file)?;
        for start in memchr::memmem::rfind_iter(&bytes, MEMBER) {
            let address = bytes[start + MEMBER.len()..].split_first().and_then(|(&len, rest)| rest.get(..len.into()));
            // The log may end in a torn record.
            if let Some(address) = address.and_then(|it| str::from_utf8(it).ok()?.parse::<SocketAddr>().ok()) {
                return Ok(address.to_string());
            }
        }
    }
    bail!("its coordinator has no record of the node")
}

/// Takes the locks that the nodes hold while they run, so that none can take a write which the copy would lack.
fn lock(nodes: &[Node]) -> Result<Vec<File>> {
    let lock = |node: &Node| {
        let dir = File::open(&node.data).with_context(|| format!("opening {}", node.data.display()))?;
        match dir.try_lock() {
            Err(fs::TryLockError::WouldBlock) => bail!("{} is in use; stop its node first", node.data.display()),
            locked => Ok(locked.map(|()| dir)?),
        }
    };
    nodes.iter().filter(|node| node.data.exists()).map(lock).collect()
}

/// The absolute path of the directory to make, which must lie outside the old ones.
fn new_path<'a>(to: &Path, old: impl Iterator<Item = &'a PathBuf>) -> Result<PathBuf> {
    ensure!(to.symlink_metadata().is_err(), "{} exists; a migration makes a new directory", to.display());
    let to = std::path::absolute(to)?;
    let (parent, name) = to.parent().zip(to.file_name()).context("the new directory has no name")?;
    let parent = parent.canonicalize().with_context(|| format!("opening {}", parent.display()))?;
    for dir in old.filter_map(|dir| dir.canonicalize().ok()) {
        ensure!(!parent.starts_with(&dir), "the new directory must lie outside {}", dir.display());
    }
    Ok(parent.join(name))
}

/// A node that was started by hand is not in the launcher's directory. It would take the copy for its cluster.
fn ensure_no_other_node_runs(seeds: &[String]) -> Result<()> {
    let listen =
        |seed| TcpListener::bind(seed).with_context(|| format!("the migration needs the cluster's port {seed}"));
    let listeners = seeds.iter().map(listen).collect::<Result<Vec<_>>>()?;
    std::thread::sleep(LISTEN_FOR_NODES);
    for (listener, seed) in listeners.iter().zip(seeds) {
        listener.set_nonblocking(true)?;
        ensure!(listener.accept().is_err(), "a node that was started by hand still calls {seed}; stop it first");
    }
    Ok(())
}

/// It follows links, so that the copy shares no file with the original.
fn copy_files(from: &Path, to: &Path) -> std::io::Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir_all(to)?;
    for entry in from.read_dir()? {
        let name = entry?.file_name();
        if name != cluster::LOST_AND_FOUND {
            copy_files(&from.join(&name), &to.join(name))?;
        }
    }
    Ok(())
}
