//! `epochal restore`: checks a backup from end to end, and only then makes its indexes and loads them.

use super::archive::{Archive, Manifest, SavedIndex, SavedTemplate};
use super::repository::{self, Choice, Wanted};
use crate::client::{Gateways, Target, new_key, segment};
use crate::fill::{FillOptions, Job, OwnIndex, finish};
use crate::import::{Lines, Loader, progress_bar, text_of};
use crate::status::Status;
use anyhow::{Context, Result, ensure};
use epochal_api::RESERVED_ALIASES;
use epochal_api::shared::{IGNORES_ROUTING_HEADER, SAVED_RULES_HEADER};
use epochal_compat::ClusterVersion;
use epochal_model::{FillPhase, Pattern};
use epochal_snapshots::{
    has_late_options, is_saved_template, last_settings, only_reserves, restore_rules, saved_aliases, suspend_limits,
    suspend_rules, with_first_options, withheld_aliases,
};
use indicatif::ProgressBar;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{self, Write, stdout};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// The directory that `epochal backup` wrote
    #[arg(required_unless_present = "repository", conflicts_with = "Wanted")]
    from: Option<PathBuf>,
    /// Restore from this repository of the cluster instead
    #[arg(long, value_name = "NAME", conflicts_with_all = ["from", "check"])]
    repository: Option<String>,
    #[command(flatten)]
    wanted: Wanted,
    #[command(flatten)]
    choice: Choice,
    // Finds a damaged backup before it is needed, in 0.2 s for a million listings. Off, since it restores nothing. Use
    // it after making or moving a backup. See journal/operations/backups.md.
    /// Only check that the backup is whole. This needs no cluster
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    fill: FillOptions,
}

pub fn run(Options { from, repository, wanted, choice, check, target, fill }: &Options) -> Result<()> {
    let Some(from) = from else {
        return repository::restore(target, repository.as_deref().unwrap_or_default(), wanted, choice);
    };
    let (archive, mut manifest) = Archive::open(from)?;
    choose(&mut manifest, choice)?;
    let bytes = manifest.files().map(|name| archive.len(name)).sum::<Result<u64>>()?;
    let progress = progress_bar("Checking", Some(bytes))?;
    for name in manifest.files() {
        archive.read(name, |file| Ok(io::copy(&mut progress.wrap_read(file), &mut io::sink()).map(drop)?))?;
    }
    progress.finish_and_clear();
    manifest.name_unfinished()?;
    if *check {
        return Ok(writeln!(stdout(), "The backup is whole, and holds {}.", manifest.summary())?);
    }

    for SavedIndex { definition, earlier_mappings, .. } in manifest.indexes.values_mut() {
        earlier_mappings.values_mut().chain([&mut definition["mappings"]]).for_each(mend_null_values);
    }
    let mut gateways = target.connect()?;
    gateways.ensure_can_restore()?;
    gateways.begin_restoring();
    ensure_epochs_grow(&mut gateways, &manifest)?;
    ensure_names_are_free(&mut gateways, &manifest)?;
    add_templates(&mut gateways, &manifest.templates)?;
    add_scripts(&mut gateways, &manifest)?;
    let progress = progress_bar("Restoring", Some(bytes))?;
    let restored =
        Job::run(&mut gateways, fill, |gateways, job| restore(gateways, job, &archive, &manifest, &progress));
    progress.finish_and_clear();
    restored.context("the restore is unfinished; delete its indexes before trying again")?;
    Ok(writeln!(stdout(), "Restored {}.", manifest.summary())?)
}

/// Leaves in a manifest only what is to be restored.
fn choose(manifest: &mut Manifest, Choice { index, new_name }: &Choice) -> Result<()> {
    let Some(names) = index else { return Ok(()) };
    let (mut all, mut chosen) = (std::mem::take(&mut manifest.indexes), BTreeMap::new());
    for name in names.split(',') {
        let pattern = Pattern::new(name);
        chosen.extend(all.extract_if(.., |name, _| pattern.fits(name)));
        ensure!(chosen.keys().any(|name| pattern.fits(name)), "the backup has no index called {name}");
    }
    if let Some(new_name) = new_name {
        let only = chosen.pop_first().filter(|_| chosen.is_empty());
        let (_, mut index) = only.context("--as needs an --index that names only one")?;
        index.definition["aliases"] = json!({});
        index.definition[RESERVED_ALIASES] = json!([]);
        chosen.insert(new_name.clone(), index);
    }
    (manifest.indexes, manifest.templates, manifest.scripts) = (chosen, Vec::new(), BTreeMap::new());
    Ok(())
}

/// Earlier releases saved a long's `null_value` as a double, and so rounded the largest ones out of a long's range.
fn mend_null_values(field: &mut Value) {
    if field["type"] == "long"
        && let Some(rounded) = field["null_value"].as_f64().filter(|_| field["null_value"].is_f64())
        && rounded.abs() >= i64::MAX as f64
    {
        field["null_value"] = (rounded as i64).into();
    }
    for key in ["properties", "fields"] {
        let children = field.get_mut(key).and_then(Value::as_object_mut);
        children.into_iter().flat_map(|it| it.values_mut()).for_each(mend_null_values);
    }
}

/// The clients of a cluster that was salvaged carry on, and must never see an epoch a second time.
fn ensure_epochs_grow(gateways: &mut Gateways, manifest: &Manifest) -> Result<()> {
    let Some(least) = manifest.after_epoch else { return Ok(()) };
    let Status { watermark, .. } = gateways.ask("GET", "/_epochal/status", "")?;
    let watermark = watermark.context("the gateway knows no epoch of this cluster yet; nothing was restored")?;
    ensure!(
        watermark >= least,
        "this cluster is at epoch {watermark}, which clients of the salvaged one may have seen. \
         Found one with `--after-epoch {least}`; nothing was restored"
    );
    Ok(())
}

/// A restore never mixes with what is there.
fn ensure_names_are_free(gateways: &mut Gateways, manifest: &Manifest) -> Result<()> {
    let aliases = Vec::from_iter(manifest.indexes.values().map(|index| saved_aliases(&index.definition)));
    let withheld = Vec::from_iter(manifest.indexes.values().flat_map(|index| withheld_aliases(&index.definition)));
    let aliases = aliases.iter().flat_map(|it| it.keys()).chain(&withheld);
    for name in manifest.indexes.keys().chain(aliases) {
        ensure!(
            !gateways.has_index(name)?,
            "the cluster already has an index or an alias called {name}; nothing was restored"
        );
    }
    Ok(())
}

/// A stored script or a search pipeline that is there already must be the same.
fn add_scripts(gateways: &mut Gateways, manifest: &Manifest) -> Result<()> {
    for (id, body) in &manifest.scripts {
        let (path, body) = match epochal_api::shared::pipeline_in(id).zip(body["script"]["source"].as_str()) {
            Some((name, definition)) => (format!("/_search/pipeline/{}", segment(name)), definition.into()),
            None => (format!("/_scripts/{}", segment(id)), body.to_string()),
        };
        let added = gateways.insist("PUT", &format!("{path}?create=true"), Some(&new_key()?), body.as_bytes());
        added.context("a stored script or a search pipeline of the backup was refused, and no index was restored")?;
    }
    Ok(())
}

/// Before the indexes, so that a clash with the cluster's own templates shows at once. One that is there already, as
/// after an unfinished restore, must be the same, and is left as it is.
fn add_templates(gateways: &mut Gateways, templates: &[SavedTemplate]) -> Result<()> {
    #[derive(Deserialize)]
    struct Listing {
        index_templates: Vec<Listed>,
    }
    #[derive(Deserialize)]
    struct Listed {
        name: String,
        index_template: Value,
    }
    let Listing { index_templates } = gateways.ask("GET", "/_index_template", "")?;
    let legacy: BTreeMap<String, Value> = gateways.ask("GET", "/_template", "")?;
    let mut absent = Vec::new();
    for template @ SavedTemplate { api, name, definition, analysis_rules, .. } in templates {
        let present = match api.as_str() {
            "_template" => legacy.get(name),
            _ => index_templates.iter().find(|listed| listed.name == *name).map(|listed| &listed.index_template),
        };
        ensure!(
            present.is_none_or(|present| is_saved_template(present, definition, analysis_rules.is_some())),
            "the cluster already has another {api} called {name}; nothing was restored"
        );
        absent.extend(present.is_none().then_some(template));
    }
    for SavedTemplate { api, name, definition, analysis_rules, ignores_routing } in absent {
        let path = format!("/{}/{}", segment(api), segment(name));
        let mut gateways = gateways.clone();
        analysis_rules.inspect(|rules| gateways.add_header(SAVED_RULES_HEADER, &rules.to_string()));
        if *ignores_routing {
            gateways.add_header(IGNORES_ROUTING_HEADER, "1");
        }
        let added = gateways.insist("PUT", &path, Some(&new_key()?), definition.to_string().as_bytes());
        added.context("a template of the backup was refused, and no index was restored")?;
    }
    Ok(())
}

fn restore(
    gateways: &mut Gateways,
    job: &mut Job,
    archive: &Archive,
    manifest: &Manifest,
    progress: &ProgressBar,
) -> Result<()> {
    let made = manifest.indexes.iter().map(|(name, index)| create(gateways, job, name, index));
    let mut made = made.collect::<Result<Vec<_>>>()?;
    // One index that falls short is no reason to leave the others empty.
    let mut shortfalls = Vec::new();
    for ((name, index), own) in manifest.indexes.iter().zip(&mut made) {
        let SavedIndex { definition, documents, files, .. } = index;
        let mut arrived = 0;
        for (place, (number, mapping, phase)) in mappings(index).enumerate() {
            if place > 0 {
                progress.inc_length(files.iter().map(|file| archive.len(file)).sum::<Result<u64>>()?);
                add_fields(gateways, job, own, index, &mapping, phase)?;
            }
            let loader = Loader::filling(gateways, own, number, progress).of_backup();
            for file in files {
                archive.read(file, |file| loader.load(&mut Lines::new(text_of(progress.wrap_read(file))?)))?;
            }
            arrived += loader.loaded() + loader.superseded();
        }
        if index.is_unfinished {
            own.stays_unfinished = true;
        } else {
            put_rules_back(gateways, job, own, &definition["mappings"])?;
        }
        for settings in last_settings(definition, &index.write_blocks) {
            own.ask(gateways, "PUT", "_settings", &settings.to_string())?;
        }
        own.report_deleted(gateways, arrived)?;
        if arrived != *documents {
            shortfalls.push(format!("{name} has {arrived} documents, where the backup has {documents}"));
        }
    }
    ensure!(shortfalls.is_empty(), shortfalls.join("; "));
    // Last, so that clients who go by an alias never see part of an index.
    let ending = manifest.indexes.values().zip(&made).filter(|(index, _)| !only_reserves(&index.definition));
    let ending = Vec::from_iter(ending.map(|(_, own)| own));
    finish(gateways, &ending, true)?;
    if ending.len() < made.len() {
        job.abandon(gateways);
    }
    Ok(())
}

/// Undoes [`suspend_rules`].
pub fn put_rules_back(gateways: &mut Gateways, job: &mut Job, own: &mut OwnIndex, mappings: &Value) -> Result<()> {
    if suspend_rules(mappings).1 == FillPhase::Open {
        return Ok(());
    }
    set_mapping(gateways, job, own, &restore_rules(mappings), FillPhase::Open)
}

/// Gives an index that is closed to clients one of its [`mappings`].
fn add_fields(
    gateways: &mut Gateways,
    job: &mut Job,
    own: &mut OwnIndex,
    index: &SavedIndex,
    mapping: &Value,
    phase: FillPhase,
) -> Result<()> {
    if has_late_options(&index.definition) {
        set_mapping(gateways, job, own, &with_first_options(mapping.clone(), &index.definition), FillPhase::Closed)?;
    }
    set_mapping(gateways, job, own, mapping, phase)
}

fn set_mapping(
    gateways: &mut Gateways,
    job: &mut Job,
    own: &mut OwnIndex,
    mapping: &Value,
    phase: FillPhase,
) -> Result<()> {
    own.ask(gateways, "PUT", "_mapping", &mapping.to_string())?;
    // An attempt that was held up would undo the next mapping, or a client's.
    job.advance(gateways, own, phase)
}

fn create(gateways: &mut Gateways, job: &mut Job, name: &str, index: &SavedIndex) -> Result<OwnIndex> {
    let (settings, _) = suspend_limits(&index.definition);
    let mut blank = json!({"settings": settings, "mappings": {"dynamic": false}});
    let withheld = withheld_aliases(&index.definition);
    if !withheld.is_empty() {
        let Status { cluster_version, .. } = gateways.ask("GET", "/_epochal/status", "")?;
        if cluster_version >= Some(ClusterVersion::V10) {
            blank["fill"]["withheld"] = withheld.into();
        }
    }
    let (_, mapping, phase) = mappings(index).next().expect("it has its last mapping");
    let aliases = saved_aliases(&index.definition);
    let mut own = job.create(gateways, name, blank, aliases, FillPhase::Closed)?;
    // At once, since clients can write nothing until then.
    add_fields(gateways, job, &mut own, index, &mapping, phase)?;
    Ok(own)
}

/// The mappings that an index goes through while it is loaded, each with the number by which its documents name it.
fn mappings(index: &SavedIndex) -> impl Iterator<Item = (Option<u64>, Value, FillPhase)> {
    let (last, phase) = suspend_rules(&index.definition["mappings"]);
    // Under these, a client's document could miss a multi-field, a `null_value`, or a field of the one that it patches.
    let earlier =
        index.earlier_mappings.iter().map(|(&number, it)| (Some(number), suspend_rules(it).0, FillPhase::Closed));
    let phase = if index.is_unfinished { FillPhase::RulesSuspended } else { phase };
    earlier.chain([(None, last, phase)])
}
