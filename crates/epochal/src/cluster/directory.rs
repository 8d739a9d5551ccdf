//! The files of a cluster on one machine.
//!
//! ```text
//! cluster.json        the nodes, for scripts and for later commands; it exists once the rest is complete
//! elsewhere.json      the nodes of other machines, if the cluster spans several
//! founding            exists until a command has seen the cluster founded, and says how many sets to make
//! lock                held while a command starts or stops nodes
//! config/NAME.toml    for `epochal node --config`; it has no `dir`, so that all this can be moved or copied
//! data/NAME/          the node's data and nothing else, so that an operator may empty or swap it
//! logs/NAME.log
//! run/NAME.pid
//! ```

use super::plan::Plan;
use super::process::Process;
use crate::security::Security;
use crate::settings::{Role, Sets, Settings};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::fs::{self, DirEntry, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

const MANIFEST: &str = "cluster.json";
const ELSEWHERE: &str = "elsewhere.json";
const FOUNDING: &str = "founding";
/// It is the file system's own, and only root may enter it.
pub const LOST_AND_FOUND: &str = "lost+found";

#[derive(Clone)]
pub struct Directory(PathBuf);

/// Proof that no other command is starting or stopping nodes.
pub struct Lock {
    _file: File,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    nodes: Vec<Entry>,
}

/// A node that another machine runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Remote {
    pub name: String,
    pub url: Option<String>,
}

/// A node in `cluster.json`. Scripts rely on these names.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub zone: String,
    pub roles: Vec<Role>,
    pid: Option<i32>,
    pub url: Option<String>,
    dir: PathBuf,
}

impl Directory {
    pub fn new(path: &Path) -> Result<Directory> {
        Ok(Directory(std::path::absolute(path)?))
    }

    pub fn lock(&self) -> Result<Lock> {
        let path = self.0.join("lock");
        let file = fs::create_dir_all(&self.0).and_then(|()| File::create(&path));
        let file = file.with_context(|| format!("creating {}", path.display()))?;
        file.lock()?;
        Ok(Lock { _file: file })
    }

    pub fn holds_cluster(&self) -> bool {
        self.0.join(MANIFEST).exists()
    }

    /// Writes the files of a new cluster.
    pub fn lay_out(&self, plan: &Plan, sets: Sets, security: &Security, lock: &Lock) -> Result<()> {
        self.make_folders()?;
        let coordinators = plan.nodes.iter().filter(|node| node.roles.contains(&Role::Coordinator));
        let seeds: Vec<String> = coordinators.map(|node| node.listen.clone()).collect();
        let mut entries = Vec::new();
        let mut elsewhere = Vec::new();
        for node in &plan.nodes {
            let name = node.name.clone();
            let zone = node.zone.to_string();
            let roles = node.roles.clone();
            let http = node.http.clone();
            let url = http.as_ref().map(|address| security.url(address));
            if !node.here {
                elsewhere.push(Remote { name, url });
                continue;
            }
            let settings = Settings {
                name: Some(name),
                zone: Some(zone),
                roles,
                listen: Some(node.listen.clone()),
                advertise: None,
                seeds: seeds.clone(),
                http,
                dir: None,
                threads: Some(node.threads),
                memory: plan.memory,
                log_format: None,
                security: security.clone(),
                snapshots: plan.snapshots.clone(),
            };
            entries.push(self.enter(&settings, lock)?);
        }
        File::open(self.0.join("config"))?.sync_all()?;
        if !elsewhere.is_empty() {
            write_synced(&self.0.join(ELSEWHERE), &serde_json::to_string_pretty(&elsewhere)?)?;
        }
        write_synced(&self.0.join(FOUNDING), &toml::to_string(&sets)?)?;
        self.write_manifest(&entries, lock)
    }

    /// Writes the files of a cluster of these nodes, which the caller founds.
    pub fn lay_out_nodes<'a>(&self, nodes: impl Iterator<Item = &'a Settings>, lock: &Lock) -> Result<()> {
        self.make_folders()?;
        let entries = nodes.map(|settings| self.enter(settings, lock)).collect::<Result<Vec<_>>>()?;
        File::open(self.0.join("config"))?.sync_all()?;
        self.write_manifest(&entries, lock)
    }

    fn make_folders(&self) -> Result<()> {
        // A node's own directory, such as that of `epochal serve`, has an identity.
        let has_data = ["data", "identity"].iter().any(|name| self.0.join(name).exists());
        ensure!(!has_data, "{} has data but no {MANIFEST}; use a new directory", self.0.display());
        Ok(["config", "logs", "run"].iter().try_for_each(|folder| fs::create_dir_all(self.0.join(folder)))?)
    }

    /// Writes a new node's settings, and gives its entry for the manifest.
    pub fn enter(&self, settings: &Settings, _: &Lock) -> Result<Entry> {
        let Settings { name, zone, roles, http, security, .. } = settings.clone();
        let (name, zone) = name.zip(zone).context("a node needs a name and a zone")?;
        write_synced(&self.config(&name), &toml::to_string(settings)?)?;
        let url = http.map(|address| security.url(&address));
        let dir = self.data(&name);
        Ok(Entry { name, zone, roles, pid: None, url, dir })
    }

    pub fn has_data(&self, name: &str) -> bool {
        fs::read_dir(self.data(name)).into_iter().flatten().flatten().any(|entry| entry.file_name() != LOST_AND_FOUND)
    }

    /// Deletes a stopped node's data. The directory stays, as it may be where a disk is mounted, or a link to one.
    pub fn empty(&self, name: &str, _: &Lock) -> Result<()> {
        let data = self.data(name);
        let remove = |entry: DirEntry| match entry.file_type()?.is_dir() {
            true if entry.file_name() == LOST_AND_FOUND => Ok(()),
            true => fs::remove_dir_all(entry.path()),
            false => fs::remove_file(entry.path()),
        };
        let emptied = match fs::read_dir(&data) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            entries => entries.and_then(|mut entries| entries.try_for_each(|entry| remove(entry?))),
        };
        emptied.with_context(|| format!("emptying {}", data.display()))
    }

    /// Deletes all but the log of a node that is no longer in the manifest.
    pub fn forget(&self, name: &str, lock: &Lock) -> Result<()> {
        self.empty(name, lock)?;
        let _ = fs::remove_dir(self.data(name)); // A mount point cannot be removed.
        Ok(fs::remove_file(self.config(name))?)
    }

    pub fn read_manifest(&self) -> Result<Vec<Entry>> {
        ensure!(self.holds_cluster(), "there is no cluster in {}; `epochal cluster up` makes one", self.0.display());
        let path = self.0.join(MANIFEST);
        let manifest = serde_json::from_slice::<Manifest>(&fs::read(&path)?);
        Ok(manifest.with_context(|| format!("reading {}", path.display()))?.nodes)
    }

    pub fn read_elsewhere(&self) -> Result<Vec<Remote>> {
        let path = self.0.join(ELSEWHERE);
        if !path.exists() {
            return Ok(Vec::new());
        }
        serde_json::from_slice(&fs::read(&path)?).with_context(|| format!("reading {}", path.display()))
    }

    /// Replaces `cluster.json` atomically, with the pids and paths of this moment.
    pub fn write_manifest(&self, nodes: &[Entry], _: &Lock) -> Result<()> {
        let renew =
            |node: &Entry| Entry { pid: self.process(&node.name).pid(), dir: self.data(&node.name), ..node.clone() };
        let nodes = nodes.iter().map(renew).collect();
        let draft = self.0.join("cluster.json.new");
        write_synced(&draft, &(serde_json::to_string_pretty(&Manifest { nodes })? + "\n"))?;
        fs::rename(draft, self.0.join(MANIFEST))?;
        Ok(File::open(&self.0)?.sync_all()?)
    }

    pub fn is_founding(&self) -> bool {
        self.0.join(FOUNDING).exists()
    }

    pub fn sets_to_found(&self) -> Result<Sets> {
        Ok(toml::from_str(&fs::read_to_string(self.0.join(FOUNDING))?)?)
    }

    /// From now on no node is started with `--found`, whatever happens to its data.
    pub fn end_founding(&self, _: &Lock) -> Result<()> {
        if self.is_founding() {
            fs::remove_file(self.0.join(FOUNDING))?;
            File::open(&self.0)?.sync_all()?;
        }
        Ok(())
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.0.join("data").join(name)
    }

    pub fn config(&self, name: &str) -> PathBuf {
        self.0.join(format!("config/{name}.toml"))
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.0.join(format!("logs/{name}.log"))
    }

    pub fn process(&self, name: &str) -> Process {
        Process { pid_file: self.0.join(format!("run/{name}.pid")) }
    }
}

fn write_synced(path: &Path, text: &str) -> Result<()> {
    let written =
        File::create(path).and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()));
    written.with_context(|| format!("writing {}", path.display()))
}
