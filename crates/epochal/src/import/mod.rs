//! `epochal import`: loads a file with one document on each line.

mod line;
mod loader;

pub use line::Reading;
pub use loader::Loader;

use crate::client::Target;
use anyhow::{Context, Result, ensure};
use flate2::bufread::MultiGzDecoder;
use indicatif::{ProgressBar, ProgressStyle};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write, stdin, stdout};
use std::path::PathBuf;

const BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Options {
    /// The index to load into. If there is none, it is made, and its mapping guessed
    index: String,
    /// NDJSON, gzipped or not, or - for standard input. A line is a document, or {"_id": ..., "_source": DOCUMENT}
    file: PathBuf,
    /// Take each document's id from this field of it [default: the line's _id, or else a new one]
    #[arg(long, value_name = "FIELD")]
    id_field: Option<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Options { index, file, id_field, target }: &Options) -> Result<()> {
    let (input, length): (Box<dyn Read>, _) = if file.as_os_str() == "-" {
        (Box::new(stdin()), None)
    } else {
        let opened = File::open(file).with_context(|| format!("opening {}", file.display()))?;
        let length = opened.metadata().ok().filter(|it| it.is_file()).map(|it| it.len());
        (Box::new(opened), length)
    };
    let (gateways, progress) = (target.connect()?, progress_bar("Importing", length)?);
    let loader = Loader::new(&gateways, index, Reading::Import(id_field.as_deref()), &progress);
    let finished = lines_of(progress.wrap_read(input)).and_then(|input| loader.load(input));
    progress.finish_and_clear();
    writeln!(stdout(), "Imported {} documents into {index}.", loader.loaded())?;
    finished.with_context(|| format!("{} was not imported to its end", file.display()))?;
    ensure!(loader.refused() == 0, "bad lines were left out: {}", loader.refused());
    Ok(())
}

/// Counts bytes. It shows only on a terminal.
pub fn progress_bar(verb: &'static str, bytes: Option<u64>) -> Result<ProgressBar> {
    let (bar, template) = match bytes {
        Some(bytes) => (ProgressBar::new(bytes), "{prefix} {wide_bar} {bytes}/{total_bytes}, {eta} left{msg}"),
        None => (ProgressBar::no_length(), "{prefix} {spinner} {bytes}{msg}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?).with_prefix(verb))
}

/// The text in a stream that may be gzipped.
pub fn lines_of<'a>(input: impl Read + 'a) -> Result<Box<dyn BufRead + 'a>> {
    const GZIP: u8 = 0x1f;
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    Ok(match input.fill_buf()?.first() {
        Some(&GZIP) => Box::new(BufReader::with_capacity(BUFFER_BYTES, MultiGzDecoder::new(input))),
        _ => Box::new(input),
    })
}
