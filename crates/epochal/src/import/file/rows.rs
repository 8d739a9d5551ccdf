//! Cuts CSV into rows and cells.
//!
//! The usual parsers never fail: a quote that is left open takes the following rows for its cell's text. Here it spoils
//! only its own line, and reading goes on with the next. Spaces around a cell are padding, unless they are inside its quotes.

use crate::import::records::MAX_RECORD_BYTES;
use anyhow::{Result, ensure};
use memchr::{memchr, memchr_iter, memchr2, memchr2_iter, memchr3};
use std::io::Read;

const READ_BYTES: usize = 256 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Quoting {
    /// A cell that begins with a quote ends with one, and may hold separators and line breaks
    Standard,
    /// A quote is a character like any other
    None,
}

#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    /// If it is not given, a row that could be read either way is an error.
    pub quoting: Option<Quoting>,
}

pub struct Rows<R> {
    input: R,
    dialect: Dialect,
    buffer: Vec<u8>,
    /// Where the next row begins in the buffer.
    start: usize,
    is_at_end: bool,
    line: u64,
}

#[derive(Clone, Default)]
pub struct Row {
    /// Where it begins.
    pub line: u64,
    /// Why it has no cells.
    pub fault: Option<&'static str>,
    text: Vec<u8>,
    ends: Vec<usize>,
}

/// Why some bytes do not begin with a row.
enum Obstacle {
    NeedsMore,
    BadQuote,
}

impl<R: Read> Rows<R> {
    pub fn new(input: R, dialect: Dialect) -> Rows<R> {
        Rows { input, dialect, buffer: Vec::new(), start: 0, is_at_end: false, line: 1 }
    }

    /// Reads the next row that is not blank, and tells whether there was one.
    pub fn read(&mut self, row: &mut Row) -> Result<bool> {
        while self.start < self.buffer.len() || self.fill()? {
            (row.line, row.fault) = (self.line, None);
            let length = self.cut(row)?;
            let text = &self.buffer[self.start..][..length];
            let breaks = count_line_breaks(text);
            ensure!(
                breaks == 0 || self.dialect.quoting.is_some() || !may_be_several_rows(text, self.dialect.delimiter),
                "line {} opens a quote that line {} closes, but each of them looks like a row of its own. Give \
                 --quoting none if the quotes are part of the text, or --quoting standard if this is one row",
                self.line,
                self.line + breaks
            );
            self.line += breaks + 1;
            self.start += length;
            self.skip_line()?;
            if row.fault.is_some() || !row.text.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives the length of the row without its line break, or 0 if it has a fault.
    fn cut(&mut self, row: &mut Row) -> Result<usize> {
        let Dialect { delimiter, quoting } = self.dialect;
        let mut has_quotes = quoting != Some(Quoting::None);
        let fault = loop {
            let rest = &self.buffer[self.start..];
            // Feeds with tabs are as a rule not quoted.
            let may_be_feed = has_quotes && delimiter == b'\t' && quoting.is_none();
            match row.parse(rest, self.is_at_end, delimiter, has_quotes) {
                Ok(length) if may_be_feed && are_rows_of_feed(&rest[..length], row) => has_quotes = false,
                Ok(length) if length <= MAX_RECORD_BYTES => return Ok(length),
                Err(Obstacle::NeedsMore) if rest.len() <= MAX_RECORD_BYTES => _ = self.fill()?,
                _ if may_be_feed => has_quotes = false,
                Err(Obstacle::BadQuote) => {
                    break "a cell begins with a quote that is never closed, or is closed before the cell's end; give \
                           --quoting none if quotes are part of the text";
                }
                _ => break "it is too long, or has a quote that is never closed",
            }
        };
        *row = Row { line: row.line, fault: Some(fault), ..Row::default() };
        Ok(0)
    }

    fn skip_line(&mut self) -> Result<()> {
        while self.start < self.buffer.len() || self.fill()? {
            let Some(end) = memchr2(b'\n', b'\r', &self.buffer[self.start..]) else {
                self.start = self.buffer.len();
                continue;
            };
            self.start += end;
            if self.start + 1 == self.buffer.len() {
                self.fill()?;
            }
            self.start += 1 + usize::from(self.buffer[self.start..].starts_with(b"\r\n"));
            break;
        }
        Ok(())
    }

    /// Tells whether there was more. A long row is parsed again after each time, so its room is doubled.
    fn fill(&mut self) -> Result<bool> {
        self.buffer.drain(..std::mem::take(&mut self.start));
        let wanted = READ_BYTES.max(self.buffer.len());
        let read = self.input.by_ref().take(wanted as u64).read_to_end(&mut self.buffer)?;
        self.is_at_end = read < wanted;
        Ok(read > 0)
    }
}

impl Row {
    /// Whether it is a table's header once more. A single cell may as well be data.
    pub fn repeats(&self, header: &Row) -> bool {
        header.width() > 1 && self.filled().eq(header.filled())
    }

    pub fn width(&self) -> usize {
        self.ends.len()
    }

    /// It is empty beyond the row's end.
    pub fn cell(&self, place: usize) -> &[u8] {
        let start = || place.checked_sub(1).map_or(0, |before| self.ends[before]);
        self.ends.get(place).map_or(&[], |&end| &self.text[start()..end])
    }

    /// The cells that are not empty, with their places.
    pub fn filled(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.width()).map(|place| (place, self.cell(place))).filter(|(_, cell)| !cell.is_empty())
    }

    fn parse(&mut self, bytes: &[u8], is_all: bool, delimiter: u8, has_quotes: bool) -> Result<usize, Obstacle> {
        self.text.clear();
        self.ends.clear();
        // Files that were joined have the byte order mark of each.
        let mut at = if bytes.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        loop {
            at += bytes[at..].iter().take_while(|&&byte| byte == b' ' && byte != delimiter).count();
            let is_quoted = has_quotes && bytes.get(at) == Some(&b'"');
            while is_quoted && bytes.get(at) == Some(&b'"') {
                let inside = &bytes[at + 1..];
                let end = memchr(b'"', inside).ok_or(if is_all { Obstacle::BadQuote } else { Obstacle::NeedsMore })?;
                let is_doubled = inside.get(end + 1) == Some(&b'"');
                self.text.extend(&inside[..end + usize::from(is_doubled)]);
                at += end + 2;
            }
            let rest = &bytes[at..];
            let end = memchr3(delimiter, b'\n', b'\r', rest).or(is_all.then_some(rest.len()));
            let end = end.ok_or(Obstacle::NeedsMore)?;
            let bare = rest[..end].trim_ascii();
            if is_quoted && !bare.is_empty() {
                return Err(Obstacle::BadQuote);
            }
            self.text.extend(bare);
            self.ends.push(self.text.len());
            if rest.get(end) != Some(&delimiter) {
                return Ok(at + end);
            }
            at += end + 1;
        }
    }
}

fn count_line_breaks(text: &[u8]) -> u64 {
    memchr2_iter(b'\n', b'\r', text).filter(|&at| !text[at..].starts_with(b"\r\n")).count() as u64
}

/// Whether a cell has several lines, and its closing quote may be an inch mark.
fn ends_in_inches(cell: &[u8]) -> bool {
    cell.last().is_some_and(u8::is_ascii_digit) && count_line_breaks(cell) > 0
}

/// Whether a row is beyond doubt several: an inch mark ends a cell with tabs, and each line has as many tabs as the others.
fn are_rows_of_feed(text: &[u8], row: &Row) -> bool {
    let lines = text.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
    let mut tabs = lines.map(|line| memchr_iter(b'\t', line).count());
    row.filled().any(|(_, cell)| ends_in_inches(cell) && cell.contains(&b'\t'))
        && tabs.next().is_some_and(|first| tabs.all(|it| it == first))
}

/// Whether a row of several lines may be rows between a stray quote and an inch mark. A text seldom has tabs, but it may
/// well have as many commas as a row.
fn may_be_several_rows(text: &[u8], delimiter: u8) -> bool {
    let count = |text: &[u8]| memchr_iter(delimiter, text).count();
    let mut row = Row::default();
    let _ = row.parse(text, true, delimiter, true);
    let mut lines = text.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
    let is_row = |line: &[u8]| row.width() > 1 && count(line) + 1 == row.width();
    match delimiter {
        b'\t' => lines.filter(|line| is_row(line)).count() > 1,
        _ => lines.all(is_row) && row.filled().any(|(_, cell)| ends_in_inches(cell)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Each row's line and cells.
    fn read(text: &str, delimiter: u8, quoting: Option<Quoting>) -> Result<Vec<String>> {
        let mut rows = Rows::new(text.as_bytes(), Dialect { delimiter, quoting });
        let (mut row, mut shown) = (Row::default(), Vec::new());
        while rows.read(&mut row)? {
            let cells = Vec::from_iter((0..row.width()).map(|place| String::from_utf8_lossy(row.cell(place))));
            shown.push(format!("{} {}", row.line, row.fault.map_or(cells.join("|"), |_| "bad".into())));
        }
        Ok(shown)
    }

    #[test]
    fn a_quote_that_is_left_open_spoils_only_its_own_line() {
        let csv = "1,\"open\r\n2,12\" pizza\r\n\r\n3,\"a,\n\"\"b\"\"\",\n4,\"big\" chair\n5,\"\"\n6,\"open\n7";
        let expected = ["1 bad", "2 2|12\" pizza", "4 3|a,\n\"b\"|", "6 bad", "7 5|", "8 bad", "9 7"];
        assert_eq!(read(csv, b',', None).unwrap(), expected);
    }

    #[test]
    fn rows_between_a_quote_and_an_inch_mark_are_not_taken_for_one_unasked() {
        for (delimiter, end) in [("\t", "Oak"), (",", "Monitor 27")] {
            let text = format!("a;\"Print;1\nb;Frame;2\nc;{end}\";3\n").replace(';', delimiter);
            let read = |quoting| read(&text, delimiter.as_bytes()[0], quoting);
            assert!(read(None).unwrap_err().to_string().starts_with("line 1 opens a quote that line 3 closes"));
            assert_eq!(read(Some(Quoting::None)).unwrap(), ["1 a|\"Print|1", "2 b|Frame|2", &format!("3 c|{end}\"|3")]);
            assert_eq!(read(Some(Quoting::Standard)).unwrap().len(), 1);
        }
        for last in ["27\"|3", "Monitor|27\""] {
            let feed = format!("a|\"Print|1\nc|{last}\n").replace('|', "\t");
            assert_eq!(read(&feed, b'\t', None).unwrap(), ["1 a|\"Print|1", &format!("2 c|{last}")]);
        }
        let feed = "a\t\"Big\" chair\nb\t\"two\nlines\"\n";
        assert_eq!(read(feed, b'\t', None).unwrap(), ["1 a|\"Big\" chair", "2 b|two\nlines"]);
    }

    #[test]
    fn a_line_that_is_too_long_is_skipped() {
        assert_eq!(read(&format!("{}\nb", "a".repeat(3 * MAX_RECORD_BYTES)), b',', None).unwrap(), ["1 bad", "2 b"]);
    }

    proptest! {
        #[test]
        fn quoted_cells_come_back_wherever_the_buffer_ends(
            cells in prop::collection::vec("[a,\" \r\n]{1,5}", 1..4),
            line_end in "\n|\r|\r\n",
            room in 0..30_usize,
        ) {
            let quoted = Vec::from_iter(cells.iter().map(|cell| format!(" \"{}\"", cell.replace('"', "\"\""))));
            let text = [&" ".repeat(READ_BYTES - room), &quoted.join(","), "z"].join(&line_end);
            let last_line = 3 + cells.join("|").replace("\r\n", "\n").matches(['\r', '\n']).count();
            let expected = [format!("2 {}", cells.join("|")), format!("{last_line} z")];
            prop_assert_eq!(read(&text, b',', Some(Quoting::Standard)).unwrap(), expected);
        }
    }
}
