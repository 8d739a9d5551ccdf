//! Gives the text of a file, as often as it is needed.

use super::decoding::Decoded;
use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, stdin};
use std::path::Path;

const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    /// A document on each line
    Ndjson,
    /// One array of documents, or documents of several lines each
    Json,
    /// Rows, below one that names the fields
    #[value(alias = "tsv")]
    Csv,
}

pub struct Input {
    file: File,
    encoding: Option<&'static Encoding>,
}

impl Input {
    /// What can be read only once, as a pipe, is copied to a temporary file.
    pub fn open(path: &Path, encoding: Option<&'static Encoding>) -> Result<Input> {
        let mut pipe: Box<dyn Read> = Box::new(stdin());
        if path.as_os_str() != "-" {
            let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
            let metadata = file.metadata()?;
            ensure!(!metadata.is_dir(), "{} is a directory", path.display());
            if metadata.is_file() {
                return Ok(Input { file, encoding });
            }
            pipe = Box::new(file);
        }
        let copied = tempfile::tempfile().and_then(|mut file| std::io::copy(&mut pipe, &mut file).map(|_| file));
        let failure = || format!("copying the input to {}; TMPDIR chooses that place", std::env::temp_dir().display());
        Ok(Input { file: copied.with_context(failure)?, encoding })
    }

    pub fn bytes(&self) -> Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    /// From its start. An earlier one must not be read any further.
    pub fn text(&self, progress: &ProgressBar) -> Result<Box<dyn BufRead + '_>> {
        (&self.file).rewind()?;
        decoded(progress.wrap_read(&self.file), self.encoding)
    }

    /// Files of both kinds of JSON are called `.json`, and anything may be called `.txt`, so the start counts too.
    pub fn guess_format(&self, path: &Path, has_options_of_a_table: bool) -> Result<Format> {
        let name = path.to_string_lossy().to_lowercase();
        let ending = name.trim_end_matches(".gz").rsplit_once('.').unwrap_or_default().1;
        let is_packed = ["xlsx", "xls", "ods", "numbers", "parquet", "zip", "zst", "xz", "bz2"].contains(&ending);
        ensure!(!is_packed, "a .{ending} file cannot be read. Unpack it, or save it as CSV");
        let mut start = Vec::new();
        self.text(&ProgressBar::hidden())?.take(BUFFER_BYTES as u64).read_to_end(&mut start)?;
        let (is_all, start) = (start.len() < BUFFER_BYTES, start.trim_ascii_start());
        Ok(match ending {
            "csv" | "tsv" => Format::Csv,
            _ if has_options_of_a_table && !["json", "ndjson", "jsonl"].contains(&ending) => Format::Csv,
            _ if start.starts_with(b"[") => Format::Json,
            _ if are_objects_across_lines(start, is_all) => Format::Json,
            "json" | "ndjson" | "jsonl" => Format::Ndjson,
            _ if start.split(|&byte| byte == b'\n').take(3).any(|line| line.starts_with(b"{")) => Format::Ndjson,
            // Any text would pass for a table of one column, even the message of a download that failed.
            _ if start.trim_ascii().iter().any(|it| b"\r\n".contains(it))
                && start.iter().any(|it| b",;|\t".contains(it)) =>
            {
                Format::Csv
            }
            _ => Format::Ndjson,
        })
    }
}

/// Whether the first line ends inside an object, and the next ones go on with it. Otherwise that line is a broken one.
/// Objects with no line feed between them count too.
fn are_objects_across_lines(start: &[u8], is_all: bool) -> bool {
    let mut values = serde_json::Deserializer::from_slice(start).into_iter::<serde::de::IgnoredAny>();
    let length = match values.next() {
        Some(Ok(_)) => values.byte_offset(),
        Some(Err(error)) if error.is_eof() && !is_all => start.len(),
        _ => 0,
    };
    let is_one_line = !start.trim_ascii_end().contains(&b'\n');
    let has_next = length > 0 && start[length..].trim_ascii_start().starts_with(b"{");
    start.starts_with(b"{") && (start[..length].contains(&b'\n') || is_one_line && has_next)
}

/// The text in a stream that may be gzipped.
pub fn text_of<'a>(input: impl Read + 'a) -> Result<Box<dyn BufRead + 'a>> {
    decoded(input, None)
}

fn decoded<'a>(input: impl Read + 'a, encoding: Option<&'static Encoding>) -> Result<Box<dyn BufRead + 'a>> {
    const GZIP: u8 = 0x1f;
    let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
    let bytes: Box<dyn Read> = match input.fill_buf()?.first() {
        Some(&GZIP) => Box::new(MultiGzDecoder::new(input)),
        _ => Box::new(input),
    };
    Ok(Box::new(Decoded::new(BufReader::with_capacity(BUFFER_BYTES, bytes), encoding)))
}
