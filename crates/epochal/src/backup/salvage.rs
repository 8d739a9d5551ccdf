//! `epochal salvage`: makes a backup of whatever the data directories of a stopped cluster still hold.
//!
//! Once two disks of a set are lost, the sets may be left at different epochs, and the coordinator behind them all. Only
//! the documents cannot be made again, so this takes all that the copies of each partition have, and leaves the rest to a restore.

use super::archive::{Archive, DOUBTFUL, ESTIMATED_VERSIONS, FORMAT, Manifest, SET_ASIDE, SavedIndex};
use super::copy;
use super::survivors::{self, Source};
use anyhow::{Context, Result, ensure};
use epochal_coordinator::Remains;
use epochal_model::{Action, Epoch, Grouping, Index, IndexId, ReplicaSet, Schema, Slot, UnknownFields, Update};
use epochal_platform::Host;
use epochal_salvage::{SetAside, Survivor, read_remains};
use indicatif::ProgressBar;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Write, stdout};
use std::path::PathBuf;
use std::sync::Arc;

/// Nobody knows how far the cluster got without the survivors. But to seal this many epochs takes it 95 years.
const EPOCH_LEAP: u64 = 1_000_000_000_000;
const COPIES: usize = 3;

/// A file of writes that are left to the operator.
struct List {
    name: &'static str,
    writes: fn(&mut Survivor, IndexId) -> io::Result<Vec<&SetAside>>,
    /// Follows their number.
    explanation: &'static str,
}

const LISTS: [List; 2] = [
    List {
        name: SET_ASIDE,
        writes: Survivor::set_aside,
        explanation: "writes depend on what is lost, so they are not applied, but kept",
    },
    List {
        name: DOUBTFUL,
        writes: Survivor::undoings,
        explanation: "writes are applied, but may have been refused: no group in these directories tells. What they replaced is kept",
    },
];

#[derive(clap::Args)]
pub struct Options {
    /// A new or empty directory, for the backup
    to: PathBuf,
    /// The data directories that are left, or copies of them. Their nodes must be stopped
    #[arg(required = true)]
    from: Vec<PathBuf>,
    // Gains a backup of what is left. Off, so that the operator first reads what would be lost. Give it when the lost
    // disks will not return. There is no gain to measure. See journal/repair/two-lost-disks.md.
    /// Write the backup, although acknowledged writes may be missing from it. Without this, only say what is left
    #[arg(long)]
    accept_loss: bool,
}

pub fn run(options: &Options) -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_max_level(tracing::Level::WARN).init();
    tokio::runtime::Runtime::new()?.block_on(salvage(options))
}

async fn salvage(Options { to, from, accept_loss }: &Options) -> Result<()> {
    let hosts = open_directories(from).await?;
    let remains = read_remains(&hosts).await?;
    let remains = remains.context("no directory has the coordinator's log, without which no index has a name")?;
    ensure!(
        from.iter().filter_map(|path| epochal_node::cluster_in(path)).all(|cluster| cluster == remains.cluster),
        "a directory that has lost its identity has another cluster's log, so leave it out"
    );
    if !remains.abandoned.is_empty() {
        writeln!(stdout(), "Some epochs were sealed twice. Only one of the two histories is followed.")?;
    }
    writeln!(stdout(), "The coordinator's log reaches epoch {}.", remains.sealed)?;
    let (mut sources, mut whole_through) = survivors::choose(&remains, from, &hosts)?;
    let survivors = Vec::from_iter(sources.iter().map(|source| &source.survivor));
    let mut indexes = newest_indexes(&remains, &survivors)?;
    let last_epoch = survivors.iter().map(|it| it.last_epoch()).fold(remains.sealed, Epoch::max);
    let after_epoch = last_epoch.0 + EPOCH_LEAP;
    for Source { survivor, .. } in &mut sources {
        add_unlisted_indexes(&remains, last_epoch, survivor, &mut indexes)?;
    }
    if report_replication(&remains)? | report_lost_rows(&mut sources, &indexes)? {
        whole_through = remains.origin;
    }
    let lists = LISTS.iter().map(|list| Ok((list.name, list.report(&mut sources, &indexes, &mut whole_through)?)));
    let mut lists = lists.collect::<Result<Vec<_>>>()?;
    lists.push((ESTIMATED_VERSIONS, report_estimated_versions(&mut sources, &indexes)?));

    writeln!(
        stdout(),
        "All that was acknowledged through epoch {whole_through} is left. Later writes may be lost, or kept in part."
    )?;
    ensure!(*accept_loss, "nothing was written. If no lost disk can be put back, run this again with --accept-loss");

    let mut manifest = Manifest {
        format: FORMAT,
        epoch: whole_through.0,
        after_epoch: Some(after_epoch),
        indexes: BTreeMap::new(),
        scripts: serde_json::from_value(epochal_api::backup_scripts(&remains.catalog.scripts.0))?,
        templates: serde_json::from_value(epochal_api::backup_templates(&remains.catalog.templates))?,
    };
    let saved = save(&Archive::create(to)?, &mut manifest, &remains, &indexes, sources, &lists);
    saved.with_context(|| format!("the backup in {} is unfinished", to.display()))?;
    writeln!(stdout(), "Salvaged {}.", manifest.summary())?;
    Ok(writeln!(stdout(), "Found a new cluster with `--after-epoch {after_epoch}`, and restore this into it.")?)
}

async fn open_directories(paths: &[PathBuf]) -> Result<Vec<Host>> {
    let mut hosts = Vec::new();
    let mut clusters = BTreeSet::new();
    for path in paths {
        ensure!(path.is_dir(), "{} is not a directory", path.display());
        let host =
            Host::read_only(path).with_context(|| format!("opening {}, whose node must be stopped", path.display()))?;
        let is_too_old = |error: &std::io::Error| error.kind() == std::io::ErrorKind::Unsupported;
        ensure!(
            !epochal_node::check_directory(&host.dir()).is_err_and(|error| is_too_old(&error)),
            "{} has epochs or commands of a cluster version that this build cannot replay. Run the `epochal salvage` \
             of the release that last ran there. This build restores the backup that it makes",
            path.display()
        );
        clusters.extend(epochal_node::cluster_of(&host).await.with_context(|| path.display().to_string())?);
        ensure!(clusters.len() <= 1, "{} belongs to another cluster than those before it", path.display());
        hosts.push(host);
    }
    Ok(hosts)
}

/// A partition that is ahead of the coordinator's log knows of later indexes and mappings.
fn newest_indexes(remains: &Remains, survivors: &[&Survivor]) -> Result<Vec<Arc<Index>>> {
    let mut mentions = Vec::from_iter(remains.catalog.current().map(|index| (remains.sealed, index.clone())));
    for survivor in survivors {
        mentions.extend(survivor.indexes_after(remains.sealed)?.into_values());
    }
    mentions.sort_by_key(|&(epoch, _)| epoch);
    let by_name: BTreeMap<_, _> = mentions.into_iter().map(|(_, index)| (index.name.clone(), index)).collect();
    for (name, _) in by_name.iter().filter(|(_, index)| index.id > remains.last_index) {
        writeln!(
            stdout(),
            "[{name}] was made later than the coordinator's log tells, so it has no aliases. If a switch made it, it may have \
             documents that its source lacks."
        )?;
    }
    Ok(by_name.into_values().collect())
}

/// After a switch, some documents may be only in an index that the catalog lacks. That is the deleted source if their partition
/// is behind, and the copy if the catalog is.
fn add_unlisted_indexes(
    remains: &Remains,
    last_epoch: Epoch,
    survivor: &mut Survivor,
    indexes: &mut Vec<Arc<Index>>,
) -> Result<()> {
    let logged = survivor.indexes_after(Epoch(0))?;
    for id in BTreeSet::from_iter(survivor.stored_indexes().into_iter().chain(logged.keys().copied())) {
        let is_deleted = id <= remains.last_index || logged.contains_key(&id);
        let deletion = remains.deletion_of(id);
        // The end of a member's log may never have been committed, and the partitions have then gone on without it.
        let doubted = deletion.filter(|&(_, epoch)| epoch > remains.borne_out && epoch <= survivor.epoch());
        // The catalog forgets a deleted index only below its horizon.
        let at_the_latest = if id <= remains.last_index { remains.horizon } else { last_epoch };
        let is_gone = is_deleted && survivor.epoch() >= deletion.map_or(at_the_latest, |(_, epoch)| epoch);
        if is_gone && doubted.is_none() || indexes.iter().any(|index| index.id == id) {
            continue;
        }
        let page = survivor.scan(id, 0)?;
        if page.documents.is_empty() && page.next.is_none() {
            continue;
        }
        if let Some((index, _)) = doubted.filter(|(own, _)| indexes.iter().all(|index| index.name != own.name)) {
            writeln!(
                stdout(),
                "The coordinator's log deletes [{}], but no partition bears that out. It is saved, without its aliases.",
                index.name
            )?;
            indexes.push(index.clone());
            continue;
        }
        let (kind, fate) =
            if is_deleted { ("deleted", "deleted later") } else { ("nameless", "made later than any log tells") };
        let former = logged.get(&id).map_or("index", |(_, index)| &index.name);
        let mut names = (id.0..).map(|number| format!("{kind}-{number}-{former:.50}"));
        let name = names.find(|name| indexes.iter().all(|index| index.name != *name)).expect("some name is free");
        writeln!(stdout(), "An index was {fate}, perhaps by a switch. What is left of it is saved as [{name}].")?;
        indexes.push(Arc::new(Index {
            id,
            name,
            shards: 1,
            groups: Grouping { first: 0, count: 1 },
            regrouping: None,
            schema: Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() },
            splits: Vec::new(),
            common_words: Arc::default(),
            splits_hot_terms: true,
            keeps_words_together: Default::default(),
        }));
    }
    indexes.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(())
}

/// Tells whether the cluster was a follower, whose own epochs need not be any of its source's.
fn report_replication(remains: &Remains) -> Result<bool> {
    let replication = &remains.catalog.replication.0;
    if let Some(epoch) = replication.fenced {
        writeln!(
            stdout(),
            "This cluster was fenced at epoch {epoch}. It lacks all that its successor has taken since."
        )?;
    }
    if let Some(following) = replication.follower() {
        writeln!(
            stdout(),
            "This cluster was a follower, so its indexes may be half loaded, or mix several of its source's epochs. Restore \
             from the repository [{}] instead, if that is left.",
            following.repository
        )?;
    }
    Ok(replication.follower().is_some())
}

/// Tells whether there are any.
fn report_lost_rows(sources: &mut [Source], indexes: &[Arc<Index>]) -> Result<bool> {
    let mut has_lost_rows = false;
    for Source { id, survivor, .. } in sources {
        for index in indexes {
            if survivor.loses_rows_of(index.id)? {
                let (set, name) = (ReplicaSet::Partition(*id), &index.name);
                writeln!(
                    stdout(),
                    "No copy of {set} has all of [{name}], so some of its documents may be lost or old."
                )?;
                has_lost_rows = true;
            }
        }
    }
    Ok(has_lost_rows)
}

/// Gives a line for each document whose `_version` is an estimate.
fn report_estimated_versions(sources: &mut [Source], indexes: &[Arc<Index>]) -> Result<String> {
    let mut lines = Vec::new();
    for Source { survivor, slots, .. } in sources {
        for index in indexes {
            let ids = survivor.estimated_versions(index.id)?.into_iter().filter(|id| slots.contains(&Slot::of(id)));
            lines.extend(ids.map(|id| format!("{}\n", json!({"_index": index.name, "_id": id}))));
        }
    }
    if !lines.is_empty() {
        writeln!(
            stdout(),
            "{} documents may have been acknowledged with another `_version`, because of what is lost. \
             They are listed in the backup's {ESTIMATED_VERSIONS}.",
            lines.len()
        )?;
    }
    Ok(lines.concat())
}

impl List {
    /// Gives the writes as the body of a `_bulk`. Nothing is whole from the first of them on.
    fn report(&self, sources: &mut [Source], indexes: &[Arc<Index>], whole_through: &mut Epoch) -> Result<String> {
        let mut body = String::new();
        let mut count = 0;
        for Source { survivor, slots, .. } in sources {
            for index in indexes {
                let writes = (self.writes)(survivor, index.id)?;
                for write in writes.into_iter().filter(|write| slots.contains(&Slot::of(&write.id))) {
                    body += &bulk_lines(&index.name, write);
                    count += 1;
                    *whole_through = Epoch(write.epoch.0 - 1).min(*whole_through);
                }
            }
        }
        if count > 0 {
            writeln!(stdout(), "{count} {} in the backup's {}.", self.explanation, self.name)?;
        }
        Ok(body)
    }
}

fn bulk_lines(index: &str, SetAside { id, action, if_seq, extras, .. }: &SetAside) -> String {
    let mut target = json!({"_index": index, "_id": id});
    if let Some(seq) = if_seq {
        target["if_seq_no"] = json!(seq);
        target["if_primary_term"] = json!(1);
    }
    if let Some(routing) = extras.as_ref().and_then(|extras| extras.routing.as_ref()) {
        target["routing"] = json!(routing);
    }
    if let Some(version) = extras.as_ref().and_then(|extras| extras.version) {
        target["version"] = json!(version.number);
        target["version_type"] = json!(if version.may_repeat { "external_gte" } else { "external" });
    }
    // In JSON, the end of a line can only be white space.
    let text = |json: &[u8]| String::from_utf8_lossy(json).replace(['\n', '\r'], " ");
    let (kind, source) = match action {
        Action::Index(source) => ("index", text(source) + "\n"),
        Action::Create(source) => ("create", text(source) + "\n"),
        Action::Update(Update { patch, upsert, detect_noop }) => {
            let upsert = upsert.as_ref().map_or(String::new(), |source| format!(r#","upsert":{}"#, text(source)));
            ("update", format!(r#"{{"doc":{},"detect_noop":{detect_noop}{upsert}}}"#, text(patch)) + "\n")
        }
        Action::Script(update) => {
            let upsert =
                update.upsert.as_ref().map_or(String::new(), |source| format!(r#","upsert":{}"#, text(source)));
            let (source, params) = (json!(String::from_utf8_lossy(&update.script)), text(&update.params));
            let script = format!(r#""script":{{"source":{source},"params":{params}}}"#);
            ("update", format!(r#"{{{script},"scripted_upsert":{}{upsert}}}"#, update.runs_on_upsert) + "\n")
        }
        Action::Delete => ("delete", String::new()),
        Action::Refuse(_) | Action::Reissue => unreachable!("only what a client asked for is set aside"),
    };
    format!("{}\n{source}", json!({kind: target}))
}

fn save(
    archive: &Archive,
    manifest: &mut Manifest,
    remains: &Remains,
    indexes: &[Arc<Index>],
    sources: Vec<Source>,
    lists: &[(&str, String)],
) -> Result<()> {
    let reserved = remains.catalog.reservations_at(remains.sealed);
    for index in indexes {
        // A later index may have taken the name of an alias.
        let aliases = remains.catalog.aliases_at(remains.sealed);
        let aliases = aliases.filter(|(alias, _)| indexes.iter().all(|index| index.name != alias.name));
        let definition = epochal_api::backup_definition(index, aliases, &reserved, COPIES);
        let is_unfinished = remains.catalog.unfinished_at(remains.sealed).contains(&index.id);
        let (documents, files, earlier_mappings) = Default::default();
        let saved = SavedIndex {
            definition,
            documents,
            files,
            earlier_mappings,
            is_unfinished,
            write_blocks: index.schema.write_blocks(),
        };
        manifest.indexes.insert(index.name.clone(), saved);
    }
    let mut sums = BTreeMap::new();
    for (name, body) in lists.iter().filter(|(_, body)| !body.is_empty()) {
        sums.insert(name.to_string(), archive.write(name, |file| Ok(file.write_all(body.as_bytes())?))?);
    }
    // Each is dropped before the next is replayed, so that only one log is in memory at a time, unless they share slots.
    let mut others = VecDeque::from(sources);
    for place in 0..others.len() {
        let mut source = others.pop_front().expect("there are so many");
        for (number, (index, saved)) in indexes.iter().zip(manifest.indexes.values_mut()).enumerate() {
            let page_from = |from| {
                let page = source.scan(index.id, from, others.make_contiguous())?;
                Ok(epochal_api::backup_page(index, &page.documents, page.next))
            };
            let name = format!("{number}-{place}.ndjson.gz");
            let sum = archive.write(&name, |file| {
                let (documents, mappings) = copy(page_from, file, &ProgressBar::hidden())?;
                saved.documents += documents;
                saved.earlier_mappings.extend(mappings);
                Ok(())
            })?;
            saved.files.push(name.clone());
            sums.insert(name, sum);
        }
        if others.iter().any(|other| !other.slots.is_disjoint(&source.slots)) {
            others.push_back(source);
        }
    }
    archive.commit(manifest, sums)
}
