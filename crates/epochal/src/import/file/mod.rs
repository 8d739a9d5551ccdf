//! Imports a file, which it reads twice.
//!
//! A field's type is fixed for good by the first write, so the first reading writes nothing: it makes a [`profile`] of
//! each field, from which [`types`] chooses. If anything is in doubt, the import ends there. Otherwise the new fields are
//! added to the [`mapping`], and the second reading sends the documents.

mod cell;
mod copies;
mod date;
mod decoding;
mod dialect;
mod input;
mod json;
mod lists;
mod mapping;
mod number;
mod options;
mod profile;
mod table;
#[cfg(test)]
mod tests;
mod types;

pub use input::text_of;
pub use options::FileOptions;

use super::loader::Loader;
use super::records::Records;
use super::{Options, Reading, progress_bar};
use anyhow::{Context, Result, bail, ensure};
use input::{Format, Input};
use mapping::{Mapping, Slot};
use std::io::{BufRead, Write, stderr, stdout};
use std::path::Path;
use table::{Layout, Table};
use types::Choice;

pub fn import(options: &Options, index: &str, path: &Path) -> Result<()> {
    let reading = &options.reading;
    let mut gateways = options.target.connect()?;
    let input = Input::open(path, reading.encoding)?;
    let mapping = Mapping::read(&mut gateways, index)?;
    let is_of_backup = crate::backup::holds(path);
    // An index that was made for a backup's files takes them as the original did.
    let plan = match is_of_backup && mapping.exists {
        true => Plan { format: Format::Ndjson, layout: None, choices: Vec::new(), notes: Vec::new() },
        false => Plan::make(&input, path, &mapping, reading)
            .with_context(|| format!("nothing was imported from {}", path.display()))?,
    };
    if reading.dry_run {
        return plan.show(&mut stdout());
    }
    let new_fields = Vec::from_iter(plan.choices.iter().filter_map(|it| Some((it.name.as_str(), it.to_map?))));
    mapping.add_fields(&mut gateways, index, &new_fields)?;
    if !new_fields.is_empty() {
        plan.check_types(&Mapping::read(&mut gateways, index)?)?;
    }

    let progress = progress_bar("Importing", Some(input.bytes()?))?;
    let loader = Loader::new(&gateways, index, Reading::Import(reading.id_field.as_deref()), &progress);
    let loader = if is_of_backup { loader.of_backup() } else { loader };
    let finished = options.load(&loader, &mut *plan.records(input.text(&progress)?, reading)?);
    progress.finish_and_clear();
    if finished.is_ok() {
        plan.show(&mut stderr())?;
    }
    report(&loader, index, mapping.exists)?;
    finished.with_context(|| format!("{} was not imported to its end", path.display()))?;
    loader.ensure_none_refused()
}

/// The cluster tells which documents were new. To remember the ids here would take memory for each.
fn report(loader: &Loader, index: &str, index_existed: bool) -> Result<()> {
    let (created, replaced) = (loader.created(), loader.loaded().saturating_sub(loader.created()));
    let (imported, note) = match index_existed {
        true => (loader.loaded(), format!("{created} were new, and {replaced} replaced one with the same id.")),
        false => {
            (created, format!("{replaced} more were replaced, since the file repeats their ids and the last wins."))
        }
    };
    writeln!(stdout(), "Imported {imported} documents into {index}.")?;
    if replaced > 0 {
        writeln!(stderr(), "{note}")?;
    }
    Ok(())
}

/// How a file is to be read.
struct Plan {
    format: Format,
    /// Set for a table.
    layout: Option<Layout>,
    choices: Vec<Choice>,
    notes: Vec<String>,
}

impl Plan {
    fn make(input: &Input, path: &Path, mapping: &Mapping, options: &FileOptions) -> Result<Plan> {
        let format = options.format.map_or_else(|| input.guess_format(path, options.are_for_a_table()), Ok)?;
        let progress = progress_bar("Checking", Some(input.bytes()?))?;
        let (layout, contents) = if format == Format::Csv {
            ensure!(options.documents_at.is_none(), "--documents-at is for JSON, but this file is read as a table");
            table::survey(input, &progress, mapping, options).map(|(layout, contents)| (Some(layout), contents))?
        } else {
            ensure!(options.null.is_none(), "--null is for tables, but this file is read as JSON");
            let mut records = json::records(input.text(&progress)?, format, options)?;
            (None, json::profile(&mut *records, crate::backup::holds(path), mapping, options)?)
        };
        Ok(Plan { format, layout, choices: types::choose(&contents, mapping, options)?, notes: contents.notes })
    }

    fn records<'a>(&'a self, text: impl BufRead + 'a, options: &'a FileOptions) -> Result<Box<dyn Records + 'a>> {
        match &self.layout {
            Some(layout) => Ok(Box::new(Table::new(text, layout, &self.choices, options))),
            None => json::records(text, self.format, options),
        }
    }

    /// Fails if the index has given a new field another type than was chosen, as when somebody else has mapped it meanwhile.
    fn check_types(&self, mapping: &Mapping) -> Result<()> {
        for Choice { name, type_name, .. } in self.choices.iter().filter(|choice| choice.to_map.is_some()) {
            if let Slot::Mapped(definition) = mapping.slot(name)
                && let Some(found) = definition["type"].as_str().filter(|found| found != type_name)
            {
                bail!("nothing was imported, since the index has made [{name}] a {found}, and not a {type_name}");
            }
        }
        Ok(())
    }

    fn show(&self, out: &mut impl Write) -> Result<()> {
        self.notes.iter().try_for_each(|note| writeln!(out, "{note}"))?;
        let fields = self.choices.iter().filter(|choice| choice.name != "_id");
        let Some(width) = fields.clone().map(|choice| choice.name.chars().count()).max() else { return Ok(()) };
        writeln!(out, "Fields:")?;
        for Choice { name, type_name, remarks, .. } in fields {
            let line = format!("  {name:0$}  {type_name:8} {1}", width.min(40), remarks.join("; "));
            writeln!(out, "{}", line.trim_end())?;
        }
        Ok(())
    }
}
