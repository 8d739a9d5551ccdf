//! Imports a file.

use super::loader::Loader;
use super::records::{Items, Lines, Records};
use super::table::Table;
use super::{Options, Reading, progress_bar};
use crate::client::{Gateways, Refused, new_key, segment};
use anyhow::{Context, Result};
use flate2::bufread::MultiGzDecoder;
use serde_json::{Value, json};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write, stderr, stdin};
use std::path::Path;

const BUFFER_BYTES: usize = 256 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// A document on each line
    Ndjson,
    /// One array of documents
    Json,
    /// Rows, of which the first names the fields
    Csv,
}

pub fn import(options: &Options, index: &str, file: &Path) -> Result<()> {
    let (input, length) = open(file)?;
    let gateways = options.target.connect()?;
    let progress = progress_bar("Importing", length)?;
    let id_field = options.id_field.as_deref();
    let mut input = text_of(progress.wrap_read(input))?;
    let format = options.format.unwrap_or(guess_format(file, input.fill_buf()?));
    let unreadable = || format!("reading {}", file.display());
    let mut records: Box<dyn Records> = match format {
        Format::Ndjson => Box::new(Lines::new(input)),
        Format::Json => Box::new(Items::new(input).with_context(unreadable)?),
        Format::Csv => {
            let mut table = Table::new(input, options.delimiter, id_field).with_context(unreadable)?;
            let (mut gateways, index) = (gateways.clone(), index.to_owned());
            table.take_types(Box::new(move |documents| map(&mut gateways, &index, documents)))?;
            Box::new(table)
        }
    };
    let loader = Loader::new(&gateways, index, Reading::Import(id_field), &progress);
    let loader = if crate::backup::holds(file) { loader.of_backup() } else { loader };
    let finished = options.load(&loader, &mut *records);
    loader.report()?;
    let (created, replaced) = (loader.created(), loader.loaded().saturating_sub(loader.created()));
    if replaced > 0 {
        writeln!(stderr(), "{created} were new, and {replaced} replaced one with the same id.")?;
    }
    finished.with_context(|| format!("{} was not imported to its end", file.display()))?;
    loader.ensure_none_refused()
}

/// With its length, if that is known.
fn open(file: &Path) -> Result<(Box<dyn Read>, Option<u64>)> {
    if file.as_os_str() == "-" {
        return Ok((Box::new(stdin()), None));
    }
    let opened = File::open(file).with_context(|| format!("opening {}", file.display()))?;
    let length = opened.metadata().ok().filter(|it| it.is_file()).map(|it| it.len());
    Ok((Box::new(opened), length))
}

/// The text in a stream that may be gzipped.
pub fn text_of<'a>(input: impl Read + 'a) -> Result<Box<dyn BufRead + 'a>> {
    const GZIP: u8 = 0x1f;
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    let mut text: Box<dyn BufRead> = match input.fill_buf()?.first() {
        Some(&GZIP) => Box::new(BufReader::with_capacity(BUFFER_BYTES, MultiGzDecoder::new(input))),
        _ => Box::new(input),
    };
    if text.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        text.consume(BYTE_ORDER_MARK.len());
    }
    Ok(text)
}

/// Files of both kinds of JSON are called `.json`, so those are told apart by how they begin.
fn guess_format(file: &Path, start: &[u8]) -> Format {
    let name = file.to_string_lossy().to_lowercase();
    let name = name.trim_end_matches(".gz");
    match start.trim_ascii_start().first() {
        _ if name.ends_with(".csv") || name.ends_with(".tsv") => Format::Csv,
        Some(b'[') => Format::Json,
        _ => Format::Ndjson,
    }
}

/// Has an index map the fields of some documents, and gives its mappings. Null if it cannot be written to.
///
/// Only the cluster knows what its templates and aliases make of a write. It creates the index and the fields before it
/// looks at a write's condition, so one whose condition fails does just that.
fn map(gateways: &mut Gateways, index: &str, documents: Vec<Value>) -> Result<Value> {
    let action = json!({"index": {"_id": new_key()?, "if_seq_no": 0, "if_primary_term": 1}});
    let lines = String::from_iter(documents.iter().map(|document| format!("{action}\n{document}\n")));
    let answer: Value = gateways.ask("POST", &format!("/{}/_bulk", segment(index)), &lines)?;
    let written = answer["items"][0]["index"]["_index"].as_str().unwrap_or(index);
    match gateways.ask::<Value>("GET", &format!("/{}/_mapping", segment(written)), "") {
        Ok(mut indexes) => Ok(indexes[written]["mappings"].take()),
        Err(error) if error.downcast_ref().is_some_and(|refused: &Refused| refused.status == 404) => Ok(Value::Null),
        Err(error) => Err(error),
    }
}
