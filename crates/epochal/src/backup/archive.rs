//! A backup on disk. Ordinary tools can read and check it.
//!
//! | File | Contents |
//! | --- | --- |
//! | `N-P.ndjson.gz` | the documents of the Nth index in partition P, a line each: `_id`, `_version`, `_routing`, `_mapping`, `_source` |
//! | `set-aside.ndjson` | only in some salvages: writes that were not applied, as the body of a `_bulk`. A restore ignores it |
//! | `doubtful.ndjson` | likewise: the writes that would undo those which were applied, but may have been refused |
//! | `estimated-versions.ndjson` | likewise: the `_index` and `_id` of each document whose `_version` is an estimate |
//! | `manifest.json` | a [`Manifest`] |
//! | `SHA256SUMS` | a checksum of each of those, as `sha256sum` writes them |
//!
//! `SHA256SUMS` is written last, once all else is synced. A directory without it is not a backup.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

pub const FORMAT: u32 = 1;
const MANIFEST: &str = "manifest.json";
pub const SET_ASIDE: &str = "set-aside.ndjson";
pub const DOUBTFUL: &str = "doubtful.ndjson";
pub const ESTIMATED_VERSIONS: &str = "estimated-versions.ndjson";
const SUMS: &str = "SHA256SUMS";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    pub epoch: u64,
    /// Only in a salvage: clients may have seen any epoch below this, so it is restored only above.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_epoch: Option<u64>,
    pub indexes: BTreeMap<String, SavedIndex>,
    /// As they were when the backup began, since templates have no history.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub templates: Vec<SavedTemplate>,
    /// Likewise the stored scripts: the body that stores each, by its id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub scripts: BTreeMap<String, Value>,
}

/// What a manifest of any format has.
#[derive(Deserialize)]
struct Head {
    format: u32,
}

#[derive(Serialize, Deserialize)]
pub struct SavedTemplate {
    /// `_index_template` or `_template`.
    pub api: String,
    pub name: String,
    /// The body of the request that makes it. It may be nested as deeply as a parser allows, so only `epochal_json` reads it.
    pub definition: Value,
    /// The cluster version whose rules its analyzers follow. Earlier releases did not save that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub analysis_rules: Option<u64>,
    /// Its `_routing` is only in its text, as in one that was put before that option was kept.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ignores_routing: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SavedIndex {
    /// The body of a request that makes it as it was at the epoch: aliases, mappings and settings.
    #[serde(deserialize_with = "epochal_json::wrapped_field")]
    pub definition: Value,
    pub documents: u64,
    #[serde(default)]
    pub files: Vec<String>,
    /// Those that documents name as their `_mapping`, because they hold fields that were mapped only later.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub earlier_mappings: Mappings,
    /// A restore or a copy had suspended its rules for unknown fields, so the definition lacks them.
    #[serde(default, rename = "unfinished", skip_serializing_if = "std::ops::Not::not")]
    pub is_unfinished: bool,
    /// The definition leaves out these settings, since the index could not be filled under them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub write_blocks: Vec<String>,
}

/// By numbers that grow with time.
pub type Mappings = BTreeMap<u64, Value>;

impl Manifest {
    pub fn files(&self) -> impl Iterator<Item = &String> {
        self.indexes.values().flat_map(|index| &index.files)
    }

    pub fn name_unfinished(&self) -> io::Result<()> {
        self.indexes.iter().filter(|(_, index)| index.is_unfinished).try_for_each(|(name, _)| {
            writeln!(
                io::stderr(),
                "Note: a restore or a copy had not finished {name}. It may lack documents, and a restore leaves it unfinished."
            )
        })
    }

    pub fn summary(&self) -> String {
        let documents: u64 = self.indexes.values().map(|index| index.documents).sum();
        let indexes = if self.indexes.len() == 1 { "index" } else { "indexes" };
        format!("epoch {}: {documents} documents in {} {indexes}", self.epoch, self.indexes.len())
    }
}

pub struct Archive {
    dir: PathBuf,
    /// By file name, in hexadecimal.
    sums: BTreeMap<String, String>,
}

impl Archive {
    /// Never overwrites anything.
    pub fn create(dir: &Path) -> Result<Archive> {
        make_directories(dir, &mut sync_directory).with_context(|| format!("making {}", dir.display()))?;
        ensure!(dir.read_dir()?.next().is_none(), "{} is not empty; a backup needs a new directory", dir.display());
        Ok(Archive { dir: dir.canonicalize()?, sums: BTreeMap::new() })
    }

    /// Makes a file and syncs it. Returns its checksum, for [`Archive::commit`].
    pub fn write(&self, name: &str, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<String> {
        let path = self.dir.join(name);
        let write = || {
            let mut file = Summed { file: File::create_new(&path)?, sum: Sha256::new() };
            fill(&mut file)?;
            file.file.sync_all()?;
            anyhow::Ok(file.finish())
        };
        write().with_context(|| format!("writing {}", path.display()))
    }

    pub fn commit(&self, manifest: &Manifest, mut sums: BTreeMap<String, String>) -> Result<()> {
        let text = serde_json::to_string_pretty(manifest)? + "\n";
        sums.insert(MANIFEST.into(), self.write(MANIFEST, |file| Ok(file.write_all(text.as_bytes())?))?);
        sync_directory(&self.dir)?;
        let text: String = sums.iter().map(|(name, sum)| format!("{sum}  {name}\n")).collect();
        self.write(SUMS, |file| Ok(file.write_all(text.as_bytes())?))?;
        // The operator may have made the directory only just now, so its parent is synced too.
        Ok(self.dir.ancestors().take(2).try_for_each(sync_directory)?)
    }

    /// Checks the manifest, but none of the files that it names.
    pub fn open(dir: &Path) -> Result<(Archive, Manifest)> {
        let sums = fs::read(dir.join(SUMS));
        let sums = sums.with_context(|| format!("{} is no backup, or an unfinished one: {SUMS}", dir.display()))?;
        let sums = String::from_utf8_lossy(&sums);
        let sums = sums.lines().filter_map(|line| line.split_once("  ")).map(|(sum, name)| (name.into(), sum.into()));
        let archive = Archive { dir: dir.into(), sums: sums.collect() };

        let mut text = Vec::new();
        archive.read(MANIFEST, |file| Ok(file.read_to_end(&mut text).map(drop)?))?;
        let Head { format } = serde_json::from_slice(&text)?;
        ensure!(format == FORMAT, "the backup has format {format}, and this build reads format {FORMAT}");
        Ok((archive, epochal_json::from_slice(&text)?))
    }

    pub fn len(&self, name: &str) -> Result<u64> {
        Ok(fs::metadata(self.dir.join(name)).with_context(|| damaged(name))?.len())
    }

    /// Fails afterwards, unless `consume` has read exactly what was written.
    pub fn read(&self, name: &str, consume: impl FnOnce(&mut dyn Read) -> Result<()>) -> Result<()> {
        ensure!(!name.contains('/'), "{}: it is outside the backup", damaged(name));
        let expected = self.sums.get(name).with_context(|| format!("{}: {SUMS} does not list it", damaged(name)))?;
        let file = File::open(self.dir.join(name)).with_context(|| damaged(name))?;
        let mut file = Summed { file, sum: Sha256::new() };
        consume(&mut file).with_context(|| name.to_owned())?;
        ensure!(file.finish() == *expected, "{}: its checksum is not the one in {SUMS}", damaged(name));
        Ok(())
    }
}

/// Makes a directory and its missing ancestors. Each survives a power cut only once its parent has been synced.
fn make_directories(dir: &Path, sync: &mut dyn FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = dir.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&dir)?;
    dir.ancestors().skip(1).take(missing).try_for_each(sync)
}

fn sync_directory(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

fn damaged(name: &str) -> String {
    format!("the backup is damaged: {name}")
}

/// A file, and the checksum of all that has passed through it.
struct Summed {
    file: File,
    sum: Sha256,
}

impl Summed {
    fn finish(self) -> String {
        format!("{:x}", self.sum.finalize())
    }
}

impl Read for Summed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|&length| self.sum.update(&buffer[..length]))
    }
}

impl Write for Summed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&length| self.sum.update(&bytes[..length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[test]
fn the_parent_of_every_new_directory_is_synced() {
    let root = tempfile::tempdir().unwrap();
    let mut synced = Vec::new();
    let mut note = |dir: &Path| dir.read_dir().map(|entries| synced.push((dir.to_owned(), entries.count())));
    make_directories(&root.path().join("a/b/c"), &mut note).unwrap();
    assert_eq!(synced, ["a/b", "a", ""].map(|dir| (root.path().join(dir), 1)));
}
