//! Finds how a table is laid out, from its first rows: what separates its cells, and which row names its columns.

use super::header::{self, count_titles};
use super::row::{Fault, Quoting, Row, RowEnd, Spaces, Syntax};
use super::rows::Rows;
use crate::import::file::FileOptions;
use crate::import::file::dialect::Dialect;
use crate::import::file::mapping::Mapping;
use anyhow::{Context, Result, bail, ensure};
use memchr::{memchr_iter, memmem};
use std::cmp::Reverse;
use std::io::Read;

const HEAD_BYTES: u64 = 4 << 20;
pub const HEAD_ROWS: usize = 200;
/// Where two fit alike, the later wins, since it is the rarer inside a cell.
const DELIMITERS: [u8; 4] = *b"|,;\t";

/// The start of a table.
pub struct Head {
    bytes: Vec<u8>,
    pub delimiter: u8,
    /// The header is in this line or below it. It is 0 if there is none.
    first_line: u64,
}

pub struct Layout {
    pub syntax: Syntax,
    pub has_quoted_cells: bool,
    pub spaces: Spaces,
    /// Its line is 0 if there is none.
    pub header: Row,
    /// By place. Empty for a column that has none, and `None` for one that is to be left out.
    pub names: Vec<Option<String>>,
    /// How many rows stand above the header.
    pub titles: usize,
    /// Whether the header was chosen without an option, and with no numbers or dates below it to bear that out.
    pub may_be_data: bool,
    /// What a row may have. They differ where the header or the other rows end in a separator.
    widths: [usize; 3],
}

impl Head {
    pub fn read(text: impl Read, options: &FileOptions) -> Result<Head> {
        let mut bytes = Vec::new();
        text.take(HEAD_BYTES).read_to_end(&mut bytes)?;
        let announced = announced_delimiter(&bytes);
        let first_line = options.header_line.unwrap_or(1 + u64::from(announced.is_some()));
        // The dialects are tried with this delimiter, and a plain reading of `\"` breaks the rows that would show it.
        let may_have_escapes = options.dialect.is_none() && memmem::find(&bytes, b"\\\"").is_some();
        let rated = |delimiter| {
            let syntax = Syntax::new(delimiter, options);
            let escaping = may_have_escapes.then(|| Syntax { dialect: Dialect::Backslash, ..syntax.clone() });
            let readings = escaping.iter().chain([&syntax]).map(|syntax| first_rows(&bytes, syntax, first_line));
            (readings.filter_map(|rows| fitness(&rows)).max(), delimiter)
        };
        let likeliest = || DELIMITERS.into_iter().map(rated).max_by_key(|it| it.0).filter(|it| it.0.is_some());
        // A dump has tabs unless it was told otherwise, however well the commas of its texts fit.
        let is_dump = options.dialect.is_some_and(|it| !it.has_quotes());
        let likeliest = || Some(rated(b'\t')).filter(|it| is_dump && it.0.is_some()).or_else(likeliest);
        let usual = if is_dump { b'\t' } else { b',' };
        let delimiter = options.delimiter.or(announced).or_else(|| Some(likeliest()?.1)).unwrap_or(usual);
        Ok(Head { bytes, delimiter, first_line })
    }

    /// MySQL escapes only the first byte of what ends its rows. So a line feed or a carriage return may be part of a text.
    fn row_end(&self, syntax: &Syntax) -> Result<RowEnd> {
        let before_line_feeds = || memchr_iter(b'\n', &self.bytes).map(|at| self.bytes[..at].last());
        let has_lone = before_line_feeds().any(|byte| !matches!(byte, Some(b'\r' | b'\\')));
        let has_both = before_line_feeds().any(|byte| byte == Some(&b'\r'));
        match (syntax.dialect, has_lone, has_both) {
            (Dialect::Mysql, false, true) => Ok(RowEnd::Both),
            (Dialect::Mysql, true, true) => {
                let fits = |&row_end: &RowEnd| self.has_one_width(Syntax { row_end, ..syntax.clone() });
                // An empty line is no row, so it cannot show that a line feed ends the others.
                let is_of_a_row = |at: usize| !matches!(self.bytes[..at].last(), None | Some(b'\n' | b'\r' | b'\\'));
                let mut ends = [RowEnd::Both, RowEnd::LineFeed];
                ends.rotate_left(memchr_iter(b'\n', &self.bytes).any(is_of_a_row).into());
                ends.into_iter().find(fits).context(
                    "only some of its line feeds follow a carriage return, and its rows differ in width whichever ends \
                     them. Export it again with one kind of LINES TERMINATED BY",
                )
            }
            (Dialect::Mysql | Dialect::MysqlBatch, true, _) => Ok(RowEnd::LineFeed),
            _ => Ok(RowEnd::Either),
        }
    }

    fn has_one_width(&self, syntax: Syntax) -> bool {
        let (mut rows, mut row, mut widths) = (Rows::new(&self.bytes[..], syntax), Row::default(), Vec::new());
        while rows.read(&mut row).is_ok_and(|has_row| has_row) {
            widths.extend((row.line >= self.first_line && row.fault.is_none()).then(|| row.width()));
        }
        // The last may go on beyond the head.
        widths.pop_if(|_| self.bytes.len() as u64 == HEAD_BYTES);
        widths.windows(2).all(|pair| pair[0] == pair[1])
    }
}

impl Layout {
    pub fn find(head: &Head, mapping: &Mapping, options: &FileOptions) -> Result<Layout> {
        let mut syntax = Syntax::new(head.delimiter, options);
        syntax.row_end = head.row_end(&syntax)?;
        let rows = first_rows(&head.bytes, &syntax, head.first_line);
        let has_quoted_cells = rows.iter().any(Row::has_quoted_cell);
        let titles = if options.header_line.is_some() { 0 } else { count_titles(&rows) };
        let header = rows.get(titles).filter(|_| head.first_line > 0).cloned().unwrap_or_default();
        if let Some(fault) = header.fault {
            bail!("line {} should name the columns, but {}", header.line, describe(fault, &syntax, has_quoted_cells));
        }
        match options.header_line {
            Some(line) => ensure!(header.line == line, "--header-line is {line}, but no row begins there"),
            None => header::ensure_names_columns(&rows, titles, mapping, options)?,
        }
        let usual_width = usual_width(rows.iter().filter(|row| row.line > header.line));
        let width = if header.line == 0 { usual_width } else { header.width() };
        let names = names(&header, width, options)?;
        let named = names.iter().rposition(|name| name.as_deref() != Some("")).map_or(0, |last| last + 1);
        let spaces = options.spaces.unwrap_or(if header.is_padded() { Spaces::Trim } else { Spaces::Keep });
        let widths = [named, width, usual_width.max(named)];
        let body = rows.get(titles + 1..).unwrap_or_default();
        let may_be_data = options.header_line.is_none() && header.line > 0 && !header::names_values(&header, body);
        Ok(Layout { syntax, has_quoted_cells, spaces, header, names, titles, may_be_data, widths })
    }

    /// Why a row's cells cannot be given to the columns.
    pub fn fault(&self, row: &Row) -> Option<String> {
        let (width, expected) = (row.width(), self.names.len());
        let fits = self.widths.contains(&width) && (expected..width).all(|place| row.cell(place).is_empty());
        let misfit = || (!fits).then(|| format!("it has {width} cells, where the table has {expected} columns"));
        row.fault.map(|fault| describe(fault, &self.syntax, self.has_quoted_cells)).or_else(misfit)
    }
}

pub fn decode(cell: &[u8], line: u64) -> Result<&str> {
    str::from_utf8(cell).ok().with_context(|| {
        format!("line {line} is not UTF-8. Save the file as UTF-8, or give its encoding, as in --encoding windows-1252")
    })
}

fn names(header: &Row, width: usize, options: &FileOptions) -> Result<Vec<Option<String>>> {
    let name = |place| Ok(Some(decode(header.cell(place), header.line)?.trim().to_owned()));
    let mut names = (0..width).map(name).collect::<Result<Vec<_>>>()?;
    for (number, name) in &options.column {
        ensure!(number.get() <= width, "--column names column {number}, but there are only {width}");
        names[number.get() - 1] = Some(name.clone()).filter(|name| !name.is_empty());
    }
    Ok(names)
}

/// A first line such as `sep=;` is meant for Excel.
fn announced_delimiter(head: &[u8]) -> Option<u8> {
    let line = head.split(|byte| b"\r\n".contains(byte)).next()?.to_ascii_lowercase();
    line.strip_prefix(b"\"").unwrap_or(&line).strip_prefix(b"sep=")?.first().copied()
}

fn first_rows(head: &[u8], syntax: &Syntax, first_line: u64) -> Vec<Row> {
    let read = |syntax| {
        let (mut rows, mut row, mut first) = (Rows::new(head, syntax), Row::default(), Vec::new());
        while first.len() < HEAD_ROWS && rows.read(&mut row)? {
            first.extend((row.line >= first_line).then(|| row.clone()));
        }
        anyhow::Ok(first)
    };
    // A doubt about quotes is raised later, when all rows are read.
    read(syntax.clone())
        .or_else(|_| read(Syntax { quoting: Some(Quoting::None), ..syntax.clone() }))
        .unwrap_or_default()
}

/// Among quoted cells `--quoting none` is no cure, since they would all keep their quotes.
fn describe(fault: Fault, syntax: &Syntax, has_quoted_cells: bool) -> String {
    const BAD_QUOTE: &str = "a cell begins with a quote that is never closed, or is closed before the cell's end";
    match fault {
        Fault::BadQuote if has_quoted_cells => {
            format!("{BAD_QUOTE}; put that cell in quotes, and write each quote inside it twice")
        }
        Fault::BadQuote => format!("{BAD_QUOTE}; give --quoting none if quotes are part of the text"),
        Fault::TooLong => "it is too long, or has a quote that is never closed".into(),
        Fault::StrayBackslash => format!(
            "it has a backslash that begins no escape of {}; leave that option out, and any dialect that fits is named",
            syntax.dialect
        ),
    }
}

/// Of two that are as common, the greater, since titles are narrower than their table.
pub fn usual_width<'a>(rows: impl Iterator<Item = &'a Row> + Clone) -> usize {
    let widths = rows.map(Row::width).filter(|&width| width > 0);
    widths.clone().max_by_key(|&width| (widths.clone().filter(|&it| it == width).count(), width)).unwrap_or(0)
}

/// How well a delimiter has cut some rows, if it gives the header several cells.
fn fitness(rows: &[Row]) -> Option<(usize, Reverse<usize>, usize, usize)> {
    let titles = count_titles(rows);
    let header = rows.get(titles).filter(|header| header.width() > 1)?;
    let usual_width = usual_width(rows[titles..].iter()).max(header.width());
    let fitting = rows[titles..].iter().filter(|row| [header.width(), usual_width].contains(&row.width()));
    // A feed's tabs may cut through quotes, so those inside quoted cells would fit as well as the true separator.
    let quoted = rows.iter().filter(|row| row.has_quoted_cell()).count();
    Some((fitting.count(), Reverse(titles), quoted, header.width()))
}
