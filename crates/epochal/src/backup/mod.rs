//! `epochal backup`, `epochal restore` and `epochal salvage`.
//!
//! A backup pins an epoch and reads every partition's documents at it, while writes go on. It holds documents, not
//! postings, so it fits a cluster of any size and any later format of the store.

mod archive;
mod repository;
pub mod restore;
pub mod salvage;
mod survivors;

use crate::client::{Gateways, Target, segment};
use anyhow::{Context, Result, ensure};
use archive::{Archive, FORMAT, Manifest, Mappings, SavedIndex, SavedTemplate};
use epochal_model::{Alias, FillPhase};
use flate2::{Compression, write::GzEncoder};
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, de::IgnoredAny};
use std::collections::BTreeMap;
use std::io::{Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// How many partitions are read at once.
const THREADS: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// A new or empty directory
    #[arg(required_unless_present = "repository")]
    to: Option<PathBuf>,
    /// Take a snapshot in this repository of the cluster instead, which adds only what has changed
    #[arg(long, value_name = "NAME", conflicts_with = "to")]
    repository: Option<String>,
    /// The snapshot's name [default: the time]
    #[arg(long, value_name = "NAME", conflicts_with = "to")]
    snapshot: Option<String>,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Pin {
    id: String,
    epoch: u64,
}

#[derive(Deserialize)]
struct Contents {
    partitions: u16,
    indexes: BTreeMap<String, SavedIndex>,
    /// A cluster of an older version names none.
    #[serde(default)]
    templates: Vec<SavedTemplate>,
    #[serde(default)]
    scripts: BTreeMap<String, serde_json::Value>,
}

/// The last line of a page.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PageEnd {
    next: Option<u64>,
    /// A cluster of an older version names none.
    #[serde(default)]
    mappings: Mappings,
}

/// One index's documents in one partition.
struct Share {
    index: String,
    /// Where to ask for its pages.
    path: String,
    file: String,
}

pub fn run(Options { to, repository, snapshot, target }: &Options) -> Result<()> {
    let Some(to) = to else {
        return repository::back_up(target, repository.as_deref().unwrap_or_default(), snapshot.as_deref());
    };
    let mut gateways = target.connect()?;
    let archive = Archive::create(to)?;
    let Pin { id, epoch } = gateways.ask("POST", "/_epochal/backup", "")?;
    let pin = format!("/_epochal/backup/{id}");
    let saved = save(&mut gateways, &pin, epoch, &archive);
    if let Err(error) = gateways.ask::<IgnoredAny>("DELETE", &pin, "") {
        writeln!(stderr(), "The epoch stays pinned for a few more minutes: {error:#}")?;
    }
    let manifest = saved.with_context(|| format!("the backup in {} is unfinished", to.display()))?;
    Ok(writeln!(stdout(), "Backed up {}.", manifest.summary())?)
}

/// Whether a file is one of those of a finished backup, and still lies in it.
pub fn holds(file: &Path) -> bool {
    let manifest = file.parent().and_then(|dir| Archive::open(dir).ok()).map(|(_, manifest)| manifest);
    manifest.is_some_and(|manifest| manifest.files().any(|name| file.file_name() == Some(name.as_ref())))
}

fn save(gateways: &mut Gateways, pin: &str, epoch: u64, archive: &Archive) -> Result<Manifest> {
    let Contents { partitions, mut indexes, templates, scripts } = gateways.ask("GET", pin, "")?;
    let mut shares = Vec::new();
    for (number, (name, index)) in indexes.iter_mut().enumerate() {
        // A cluster of release 0.6, which can still be backed up, does not say so, but shows the alias that does.
        let mut aliases = index.definition["aliases"].as_object().into_iter().flatten();
        index.is_unfinished |= aliases.any(|(name, options)| {
            Alias::new(name.clone(), options["is_write_index"].as_bool())
                .fill_phase()
                .is_some_and(FillPhase::suspends_rules)
        });
        for partition in 0..partitions {
            let file = format!("{number}-{partition}.ndjson.gz");
            index.files.push(file.clone());
            shares.push(Share { index: name.clone(), path: format!("{pin}/{}/{partition}", segment(name)), file });
        }
    }
    let style = ProgressStyle::with_template("Backing up {wide_bar} {human_pos}/{human_len} documents, {eta} left")?;
    let progress = ProgressBar::new(indexes.values().map(|index| index.documents).sum()).with_style(style);
    let saved = in_parallel(gateways, shares, |gateways, share| {
        let mut copied = Default::default();
        let page = |from| gateways.insist("GET", &format!("{}?from={from}", share.path), None, &[]);
        let sum = archive.write(&share.file, |file| copy(page, file, &progress).map(|it| copied = it))?;
        Ok((share, copied, sum))
    })?;
    progress.finish_and_clear();

    let mut sums = BTreeMap::new();
    let mut counts = BTreeMap::<String, u64>::new();
    for (Share { index, file, .. }, (documents, mappings), sum) in saved {
        indexes.entry(index.clone()).and_modify(|index| index.earlier_mappings.extend(mappings));
        *counts.entry(index).or_default() += documents;
        sums.insert(file, sum);
    }
    for (name, SavedIndex { documents, .. }) in &indexes {
        let copied = counts[name];
        ensure!(copied == *documents, "{name} has {documents} documents at epoch {epoch}, but {copied} were read");
    }
    let manifest = Manifest { format: FORMAT, epoch, after_epoch: None, indexes, templates, scripts };
    archive.commit(&manifest, sums)?;
    manifest.name_unfinished()?;
    Ok(manifest)
}

/// Returns the number of documents, and the earlier mappings that they name.
fn copy(
    mut page_from: impl FnMut(u64) -> Result<Vec<u8>>,
    file: &mut dyn Write,
    progress: &ProgressBar,
) -> Result<(u64, Mappings)> {
    let mut mappings = Mappings::new();
    let mut file = GzEncoder::new(file, Compression::fast());
    let mut documents = 0;
    let mut next = Some(0);
    while let Some(from) = next {
        let page = page_from(from)?;
        let last_line = memchr::memrchr(b'\n', page.trim_ascii_end()).map_or(0, |at| at + 1);
        let (lines, end) = page.split_at(last_line);
        let end: PageEnd = serde_json::from_slice(end).context("a page is cut short")?;
        next = end.next;
        mappings.extend(end.mappings);
        file.write_all(lines)?;
        let count = memchr::memchr_iter(b'\n', lines).count() as u64;
        documents += count;
        progress.inc(count);
    }
    file.finish()?;
    Ok((documents, mappings))
}

/// After a failure, no more shares are begun.
fn in_parallel<T: Send>(
    gateways: &Gateways,
    shares: Vec<Share>,
    work: impl Fn(&mut Gateways, Share) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let shares = Mutex::new(shares);
    let left = || shares.lock().expect("it is held only to take from it");
    let work_through = |mut gateways| {
        let done = std::iter::from_fn(|| left().pop()).map(|share| work(&mut gateways, share));
        done.collect::<Result<Vec<T>>>().inspect_err(|_| left().clear())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = gateways.spread(THREADS).map(|it| scope.spawn(|| work_through(it))).collect();
        let done = threads.into_iter().map(|thread| thread.join().expect("copying does not panic"));
        Ok(done.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    })
}
