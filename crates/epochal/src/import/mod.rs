//! `epochal import`: loads documents from a file, or copies an index from a running OpenSearch.
//!
//! Each source gives [`records`], and one [`loader`] sends them.

mod copy;
mod fields;
mod file;
mod line;
mod loader;
mod records;
mod remote;
mod survey;

pub use file::text_of;
pub use line::Reading;
pub use loader::Loader;
pub use records::Lines;

use crate::client::Target;
use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use records::Records;
use std::path::PathBuf;

/// If so many fail at the start, the mistake is about the whole input.
const TRIAL_RECORDS: u64 = 100;

#[derive(clap::Args)]
pub struct Options {
    /// The index to load into. If a file meets none, it is made, and its types chosen from the whole file
    #[arg(required_unless_present = "from")]
    index: Option<String>,
    /// NDJSON, a JSON array, CSV or TSV, gzipped or not, or - for standard input. A document may have an _id, or be
    /// wrapped as {"_id": ..., "_source": DOCUMENT}
    #[arg(required_unless_present = "from")]
    file: Option<PathBuf>,
    // Gains the good documents of a file that begins with bad ones. Off, since such a start mostly means a wrong format
    // or mapping. Give it when you know that it does not. There is no gain to measure. The entry on imports is
    // journal/operations/backups.md, which does not discuss this flag.
    /// Go on even if the first 100 documents all fail
    #[arg(long)]
    keep_going: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    reading: file::FileOptions,
    #[command(flatten)]
    copy: copy::CopyOptions,
}

pub fn run(options: &Options) -> Result<()> {
    match (&options.copy.from, &options.index, &options.file) {
        (Some(url), ..) => copy::import(options, url),
        (None, Some(index), Some(file)) => file::import(options, index, file),
        _ => unreachable!("the arguments are required"),
    }
}

impl Options {
    fn load(&self, loader: &Loader, records: &mut dyn Records) -> Result<()> {
        if loader.load_some(records, TRIAL_RECORDS)? < TRIAL_RECORDS {
            return Ok(());
        }
        ensure!(
            loader.loaded() > 0 || self.keep_going,
            "the first {TRIAL_RECORDS} documents all failed; --keep-going tries the others too"
        );
        loader.load(records)
    }
}

/// Counts bytes. It shows only on a terminal.
pub fn progress_bar(verb: &'static str, bytes: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match bytes {
        Some(bytes) => (ProgressBar::new(bytes), "{prefix} {wide_bar} {bytes}/{total_bytes}, {eta} left{msg}"),
        None => (ProgressBar::no_length(), "{prefix} {spinner} {bytes}{msg}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?).with_prefix(verb))
}
