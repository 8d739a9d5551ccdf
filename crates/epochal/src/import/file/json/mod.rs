//! Reads documents that are JSON already. They are sent as they are, unless `--dialect` names what has wrapped them.

mod dump;
mod envelope;
mod fields;
mod items;
mod mongodb;

use super::FileOptions;
use super::dialect::Dialect;
use super::input::Format;
use super::mapping::Mapping;
use super::table::Spaces;
use super::types::Contents;
use crate::import::records::{Lines, Record, Records};
use anyhow::{Context, Result, bail};
use epochal_json::Raw;
use fields::Fields;
use items::Items;
use memchr::memmem;
use serde::de::{MapAccess, Visitor};
use std::io::{BufRead, BufReader};

const MAX_DEPTH: usize = 128;

pub fn records<'a>(text: impl BufRead + 'a, format: Format, options: &'a FileOptions) -> Result<Box<dyn Records + 'a>> {
    let path = options.documents_at.as_deref().filter(|path| *path != ".");
    // As jq spells it too.
    let path = path.map(|path| path.strip_prefix('.').unwrap_or(path)).or((format == Format::Json).then_some(""));
    let is_escaped = matches!(options.dialect, Some(Dialect::Postgres | Dialect::Mysql | Dialect::MysqlBatch));
    let records: Box<dyn Records> = match path {
        Some(path) if is_escaped => return Ok(Box::new(Items::new(BufReader::new(dump::Unescaped(text)), path)?)),
        Some(path) => Box::new(Items::new(text, path)?),
        None => Box::new(Lines::new(text)),
    };
    Ok(match options.dialect {
        None | Some(Dialect::Plain) => records,
        Some(dialect @ (Dialect::Mongodb | Dialect::Postgres | Dialect::Mysql | Dialect::MysqlBatch)) => {
            Box::new(InDialect { records, dialect, missing: &options.missing })
        }
        Some(dialect) => bail!("{dialect} is for tables, but this file is read as JSON; --format csv changes that"),
    })
}

/// Fails if it is in doubt what the documents are. Bad ones are passed over, and reported when they are loaded.
pub fn profile(
    records: &mut dyn Records,
    is_of_backup: bool,
    mapping: &Mapping,
    options: &FileOptions,
) -> Result<Contents> {
    let (mut fields, mut text) = (Fields::new(mapping), Vec::new());
    let (mut envelope, mut dump) = (envelope::Signs::default(), dump::Signs::default());
    let (mut wrapper, mut has_ids) = (None, false);
    let id_key = memmem::Finder::new(r#""_id""#);
    while let Some(Record { place, fault }) = records.next(&mut text).map_err(|it| with_cure(it, &text, options))? {
        envelope.add(&text);
        if !has_ids && options.id_field.is_some() && id_key.find(&text).is_some() {
            has_ids = Members::of(&text).is_some_and(|members| members.has("_id"));
        }
        if fault.is_none() {
            fields.add(&text, &place)?;
        }
        if fault.is_none() && options.dialect.is_none() && !is_of_backup {
            dump.add(&text, &place);
            wrapper = wrapper.or_else(|| mongodb::find_wrapper(&text).map(|json| format!("{place} has {json:.80}")));
        }
        text.clear();
    }
    if let Some(wrapper) = wrapper {
        bail!(
            "{wrapper}, as MongoDB wraps a value. Give --dialect mongodb to store the values themselves, or --dialect \
             plain to keep such keys"
        );
    }
    if let Some(example) = dump.example() {
        bail!(
            "every backslash is doubled, as in {example}. Give --dialect postgres or --dialect mysql if that database \
             has escaped the JSON once more, or --dialect plain if the backslashes are part of the text"
        );
    }
    let note = if options.documents_at.is_none() { envelope.ensure_none(options)? } else { None };
    let notes = note.into_iter().chain(options.note_on_ids(has_ids, "rename that key")).collect();
    Ok(Contents { fields: fields.profiles, delimiter: None, spaces: Spaces::Keep, notes })
}

/// Given what has been read of the item at which a file stopped making sense.
fn with_cure(error: anyhow::Error, item: &[u8], options: &FileOptions) -> anyhow::Error {
    if options.dialect.is_some() || memmem::find(item, br#"\\""#).is_none() {
        return error;
    }
    error.context("give --dialect postgres or --dialect mysql if that database has escaped the JSON once more")
}

/// Gives records as plain JSON.
struct InDialect<'a> {
    records: Box<dyn Records + 'a>,
    dialect: Dialect,
    missing: &'a [String],
}

impl Records for InDialect<'_> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        let Some(Record { place, fault }) = self.records.next(text)? else { return Ok(None) };
        let mut convert = || match self.dialect {
            Dialect::Mongodb => mongodb::unwrap(text, self.missing),
            dialect => dump::unescaped(text)
                .map(|json| *text = json)
                .with_context(|| format!("it is not JSON once the escapes of {dialect} are undone")),
        };
        let fault = fault.or_else(|| Some(format!("{:#}", convert().err()?)));
        Ok(Some(Record { place, fault }))
    }
}

/// The keys and values of an object, in their order and as they are spelled.
struct Members<'a>(Vec<(Raw<'a>, Raw<'a>)>);

impl<'a> Members<'a> {
    fn of(json: &'a [u8]) -> Option<Members<'a>> {
        json.trim_ascii_start().starts_with(b"{").then(|| epochal_json::visit(json, Members(Vec::new())).ok())?
    }

    fn has(&self, key: &str) -> bool {
        self.0.iter().any(|(own, _)| own.get().trim_matches('"') == key)
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut members: A) -> Result<Self, A::Error> {
        while let Some(member) = members.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
