//! Refuses a table that may have escapes, until `--dialect` says whether it has.
//!
//! Each dialect is tried on the whole file, so the message names only those that can read it. Most files with backslashes
//! are read by none, since no program writes the `\U` of `C:\Users`.

use super::layout::{HEAD_ROWS, usual_width};
use super::row::{Fault, Quoting, Row, Syntax};
use super::rows::Rows;
use crate::import::file::FileOptions;
use crate::import::file::dialect::Dialect;
use crate::import::file::input::Input;
use anyhow::{Result, bail};
use indicatif::ProgressBar;
use std::io::BufRead;

/// Of the text on either side of what a message shows.
const CONTEXT_CHARS: usize = 24;
/// The first stands for all that have no quotes.
const CANDIDATES: [(Dialect, &str); 4] = [
    (
        Dialect::Postgres,
        "if PostgreSQL's COPY wrote it (--dialect mysql for INTO OUTFILE, --dialect mysql-batch for mysql --batch)",
    ),
    (Dialect::MysqlCsv, "if it has a database's escapes, as from INTO OUTFILE with ENCLOSED BY"),
    (Dialect::Backslash, r#"if only \" and \\ inside quotes are escapes"#),
    (Dialect::Php, "if PHP's fputcsv wrote it, and the backslashes are part of the text"),
];

/// What a dialect makes of a file.
#[derive(Default)]
struct Trial {
    bad_rows: u64,
    has_quoted_cells: bool,
    /// The first row that has an escape.
    example: Option<Row>,
}

pub fn ensure_none(input: &Input, delimiter: u8, options: &FileOptions) -> Result<()> {
    let follows = bytes_after_backslashes(input)?;
    let may_find_escapes = |dialect: Dialect| match dialect.has_escapes() {
        true => follows.contains(&true),
        false => follows[usize::from(b'"')] || follows[usize::from(b'\\')],
    };
    let syntax = |dialect, quoting| Syntax { dialect, quoting, ..Syntax::new(delimiter, options) };
    let mut fitting = Vec::new();
    for (dialect, when) in CANDIDATES.into_iter().filter(|it| may_find_escapes(it.0)) {
        if let Some(Trial { bad_rows, has_quoted_cells, example: Some(example) }) =
            try_out(input, syntax(dialect, None), options)?
            && has_quoted_cells == dialect.has_quotes()
        {
            fitting.push((bad_rows, dialect, when, example));
        }
    }
    let Some(fewest) = fitting.iter().map(|it| it.0).min() else { return Ok(()) };
    fitting.retain(|it| it.0 == fewest);
    // A dump without quotes has tabs as a rule.
    if fitting.len() > 1 && delimiter != b'\t' {
        fitting.retain(|it| it.1.has_quotes());
    }
    let quoting = options.quoting.or(Some(Quoting::Standard));
    let plain = try_out(input, syntax(Dialect::Plain, quoting), options)?.unwrap_or_default();
    if plain.bad_rows < fewest {
        return Ok(());
    }

    let mut cures = String::new();
    for (_, dialect, when, example) in &fitting {
        cures += &format!("\n  {dialect} {when}. Line {} then has {:?}", example.line, excerpt(example));
    }
    // Otherwise a plain reading would leave rows out, or keep the quotes around their cells.
    let need_quotes = fitting.iter().all(|it| it.1.has_quotes());
    match options.quoting {
        Some(Quoting::None) if need_quotes => cures += "\nEach of them reads quotes, so leave --quoting out",
        _ if need_quotes && plain.bad_rows > fewest => {}
        _ => cures += "\n  --dialect plain if the backslashes are part of the text",
    }
    bail!("line {} has a backslash that may be an escape. Give{cures}", fitting[0].3.line)
}

/// By their values. This takes far less time than a trial.
fn bytes_after_backslashes(input: &Input) -> Result<[bool; 256]> {
    let (mut text, mut follows) = (input.text(&ProgressBar::hidden())?, [false; 256]);
    loop {
        text.skip_until(b'\\')?;
        let Some(&byte) = text.fill_buf()?.first() else { return Ok(follows) };
        follows[usize::from(byte)] = true;
    }
}

/// Gives nothing if the dialect cannot have written the file.
fn try_out(input: &Input, syntax: Syntax, options: &FileOptions) -> Result<Option<Trial>> {
    let mut rows = Rows::new(input.text(&ProgressBar::hidden())?, syntax);
    let (mut trial, mut row, mut head) = (Trial::default(), Row::default(), Vec::new());
    let mut width = None;
    while rows.read(&mut row)? && options.last_line.is_none_or(|last| row.line <= last) {
        if row.fault == Some(Fault::StrayBackslash) {
            return Ok(None);
        }
        match width {
            Some(width) => trial.add(&row, width),
            None => head.push(row.clone()),
        }
        if width.is_none() && head.len() == HEAD_ROWS {
            width = Some(trial.add_head(&head));
        }
    }
    if width.is_none() {
        trial.add_head(&head);
    }
    Ok(Some(trial))
}

impl Trial {
    /// Gives the table's width.
    fn add_head(&mut self, head: &[Row]) -> usize {
        // A dialect that joins all rows of a small table must not pass for one that fits them.
        let first = head.first().map(Row::width).filter(|&first| first > 1 && head.len() <= 2);
        let width = first.unwrap_or_else(|| usual_width(head.iter()));
        head.iter().for_each(|row| self.add(row, width));
        width
    }

    fn add(&mut self, row: &Row, width: usize) {
        self.has_quoted_cells |= row.has_quoted_cell();
        if row.fault.is_some() || row.width() != width {
            self.bad_rows += 1;
        } else if row.escaped.is_some() && self.example.is_none() {
            self.example = Some(row.clone());
        }
    }
}

/// The part of a row's escaped cell around the first character that an escape may stand for.
fn excerpt(row: &Row) -> String {
    let cell = String::from_utf8_lossy(row.cell(row.escaped.unwrap_or_default()));
    let first = cell.chars().position(|it| it.is_control() || "\\\"".contains(it)).unwrap_or_default();
    cell.chars().skip(first.saturating_sub(CONTEXT_CHARS)).take(2 * CONTEXT_CHARS).collect()
}
