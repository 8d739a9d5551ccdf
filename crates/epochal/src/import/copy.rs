//! Imports an index from a running OpenSearch: its definition, then its documents, and last its aliases.

use super::Options;
use super::loader::Loader;
use super::remote::{Access, Remote, Scroll};
use super::survey::Survey;
use crate::backup::restore::put_rules_back;
use crate::client::{Gateways, segment};
use crate::fill::{FillOptions, Job, OwnIndex, ensure_is_finished, finish};
use anyhow::{Context, Result, anyhow, ensure};
use epochal_snapshots::suspend_rules;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use std::io::{Write, stderr, stdout};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(next_help_heading = "Copying from OpenSearch")]
pub struct CopyOptions {
    /// Copy an index of a running OpenSearch, such as http://host:9200/listings, with its mapping, settings and aliases
    #[arg(long, value_name = "URL", conflicts_with_all = ["file", "format", "delimiter", "id_field"])]
    pub from: Option<String>,
    // Shows what a copy would lack before any cluster exists. Off, since it copies nothing. Use it first when
    // switching. There is no gain to measure, and no journal entry: see docs/switching.md.
    /// Only list what cannot be taken. This needs no cluster
    #[arg(long, requires = "from")]
    check: bool,
    /// Write all that can be taken to this file, as the body of a request that creates the index
    #[arg(long, value_name = "FILE", requires = "from")]
    save_definition: Option<PathBuf>,
    // Gains a copy of an index that uses something we lack. Off, since a field that is left out cannot be searched.
    // Give it once `--check` lists nothing that you need. There is no gain to measure, and no journal entry: see
    // docs/switching.md.
    /// Go on without what cannot be taken. The documents stay whole
    #[arg(long, requires = "from")]
    skip_unsupported: bool,
    // Lets the operator choose the definition. Off, since it writes over documents in an index that exists. Give it
    // after creating the index from an edited `--save-definition`. There is no gain to measure. See
    // journal/bugs/a14-import-lost-documents.md.
    /// Copy only the documents, into an index that you have made. They replace those that it had with their ids
    #[arg(long, requires = "from", conflicts_with_all = ["check", "save_definition", "skip_unsupported"])]
    documents_only: bool,
    // Gains a copy by a user who may only read. Off, since acknowledged writes could be left out. Give it once the
    // source's writers have stopped and it has been refreshed. There is no gain to measure. See
    // journal/bugs/t-a-copy-missed-unrefreshed-writes.md.
    /// Do not refresh the source first, for want of the right. Writes since its last refresh are then left out
    #[arg(long, requires = "from")]
    no_refresh: bool,
    // Gains a copy of what the source still has. Off, since fields would be lost in silence. Give it when you can do
    // without them, or will write them again. There is no gain to measure. See
    // journal/bugs/t-a-copy-lost-fields-left-out-of-the-source.md.
    /// Copy an index whose mapping leaves fields out of _source. Those fields are lost
    #[arg(long, requires = "from")]
    partial_source: bool,
    /// How many documents to ask for at once
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..), requires = "from")]
    page_size: u32,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    fill: FillOptions,
}

pub fn import(options: &Options, url: &str) -> Result<()> {
    let remote = Remote::new(url, &options.copy.access)?;
    let name = remote.index.as_ref().or(options.index.as_ref()).context("name the index at the end of --from")?;
    let (source, definition) = remote.definition(name)?;
    let index = options.index.as_ref().unwrap_or(&source);
    let survey = (!options.copy.documents_only).then(|| survey(&options.copy, &source, &definition)).transpose();
    // After the survey has listed its obstacles, but before it offers ways around them that would lose these fields.
    ensure_source_is_whole(&options.copy, &source, &definition["mappings"]["_source"])?;
    let survey = survey?;
    if survey.is_some() || options.index.is_none() {
        ensure_shows_all(name, &source, &definition)?;
    }
    if options.copy.check {
        return Ok(writeln!(stdout(), "The index {source} can be copied.")?);
    }

    let mut gateways = options.target.connect()?;
    let style = ProgressStyle::with_template("Copying {wide_bar} {human_pos}/{human_len} documents, {eta} left")?;
    let progress = ProgressBar::no_length().with_style(style);
    gateways.ensure_can_restore()?;
    let exists = gateways.has_index(index)?;
    if exists {
        ensure_is_finished(&mut gateways, index)?;
    }
    let open = || {
        if !options.copy.no_refresh {
            let cure = "refresh it yourself, and add --no-refresh";
            remote
                .refresh(&source)
                .with_context(|| format!("a copy would lack the last writes to {source}; {cure}"))?;
        }
        // By the name that was given, so that an alias's filter counts.
        Scroll::open(&remote, name, &definition["settings"], options.copy.page_size, &progress)
    };
    let Some(survey) = survey else {
        ensure!(exists, "--documents-only needs an index called {index}");
        let present: Value = gateways.ask("GET", &format!("/{}/_search?size=0", segment(index)), "")?;
        let began = present["epoch"].as_u64().context("the cluster did not tell its epoch")?;
        let replace = |gateways: &Gateways, own: &OwnIndex| {
            let mut filling = gateways.clone();
            filling.begin_restoring();
            let loader = Loader::replacing_up_to(began, &filling, own, &progress);
            let finished = options.load(&loader, &mut open()?);
            loader.report()?;
            finished.context("the copy is unfinished")?;
            own.report_deleted(&mut filling.clone(), loader.loaded())?;
            Ok(loader.ensure_none_refused())
        };
        // The fill begins after that epoch, so the partitions look after every document that the copy may replace.
        return Job::run(&mut gateways, &options.copy.fill, |gateways, job| job.borrow(gateways, index, replace))?;
    };
    ensure!(!exists, "the cluster already has {index}; delete it, name another index, or add --documents-only");
    let mut scroll = open()?;
    let (source_now, definition_now) = remote.definition(name)?;
    ensure!(
        source_now == source && definition_now["mappings"] == definition["mappings"],
        "the mapping of {name} has just changed; nothing was copied, so try again"
    );

    Job::run(&mut gateways, &options.copy.fill, |gateways, job| {
        let mut own = create(gateways, job, index, &survey)?;
        let mut filling = gateways.clone();
        filling.begin_restoring();
        let loader = Loader::filling(&filling, &own, None, &progress);
        let finished = options.load(&loader, &mut scroll);
        loader.report()?;
        finished.with_context(|| format!("the copy is unfinished; delete {index} before trying again"))?;
        let complete = loader.ensure_none_refused().and_then(|()| own.report_deleted(gateways, loader.loaded()));
        put_rules_back(gateways, job, &mut own, &survey.mappings.clone().into())?;
        // Last, so that clients who go by an alias never see part of the index.
        finish(gateways, &[&own], complete.is_ok())
            .with_context(|| format!("{index} is loaded, but lacks its aliases"))?;
        complete.with_context(|| format!("{index} lacks some documents, so it was given no aliases"))
    })
}

/// Shows what it finds, and fails if that stands in the way.
fn survey(options: &CopyOptions, source: &str, definition: &Value) -> Result<Survey> {
    let survey = Survey::of(definition).map_err(|reason| anyhow!("{source} cannot be taken: {reason}"))?;
    for warning in &survey.warnings {
        writeln!(stderr(), "Note: {warning}")?;
    }
    for obstacle in &survey.obstacles {
        writeln!(stderr(), "Cannot take {obstacle}")?;
    }
    if let Some(file) = &options.save_definition {
        let definition = survey.definition();
        let exact = epochal_api::numerals::write(&definition);
        // Indenting it would spoil the long numbers of a script.
        let is_plain = exact == serde_json::to_string(&definition)?;
        let text = if is_plain { serde_json::to_string_pretty(&definition)? } else { exact } + "\n";
        std::fs::write(file, text).with_context(|| format!("writing {}", file.display()))?;
    }
    ensure!(
        survey.obstacles.is_empty() || options.skip_unsupported,
        "parts of {source} that cannot be taken: {}. Nothing was copied. Add --skip-unsupported to go on without them, \
         or make the index yourself from --save-definition and add --documents-only",
        survey.obstacles.len()
    );
    Ok(survey)
}

/// A part of an index must not get the name and the aliases of the whole.
fn ensure_shows_all(name: &str, source: &str, definition: &Value) -> Result<()> {
    let aliases = &definition["aliases"];
    // Only the source knows which of them a pattern, a list or a name with a date stands for.
    let may_be_meant = |alias: &str| alias == name || name != source && aliases.get(name).is_none();
    for (alias, options) in aliases.as_object().into_iter().flatten().filter(|(alias, _)| may_be_meant(alias)) {
        ensure!(
            options["filter"].is_null() && options["search_routing"].is_null(),
            "the alias {alias} shows only part of {source}. Copy {source} by its own name, or name an index that you \
             have made for that part and add --documents-only"
        );
    }
    Ok(())
}

/// OpenSearch can search a field that it leaves out of `_source`, but cannot give it back.
fn ensure_source_is_whole(options: &CopyOptions, source: &str, filter: &Value) -> Result<()> {
    ensure!(filter["enabled"] != false, "{source} keeps no _source, so its documents cannot be copied");
    let losses = [("excludes", "the fields"), ("includes", "all fields but")].map(|(key, what)| {
        let patterns = filter.get(key).filter(|patterns| patterns.as_array().is_none_or(|it| !it.is_empty()))?;
        Some(format!("{what} {patterns}"))
    });
    let lost = Vec::from_iter(losses.into_iter().flatten()).join(", and ");
    ensure!(
        lost.is_empty() || options.partial_source,
        "{source} leaves {lost} out of its _source, so a copy would lose them. Nothing was copied. Load the documents \
         from where they came, or add --partial-source to go on without those fields"
    );
    Ok(())
}

/// For now it ignores unknown fields. Whatever the source could search is in its mapping, so the others are those that
/// it ignored too, or that were left out here, and they must be neither refused nor given a guessed type.
fn create(gateways: &mut Gateways, job: &mut Job, index: &str, survey: &Survey) -> Result<OwnIndex> {
    let (mappings, phase) = suspend_rules(&survey.mappings.clone().into());
    let mut aliases = survey.aliases.clone();
    aliases.remove(index);
    job.create(gateways, index, json!({"settings": survey.settings, "mappings": mappings}), aliases, phase)
}
