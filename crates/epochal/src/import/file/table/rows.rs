//! Cuts CSV into rows.
//!
//! The usual parsers never fail: a quote that is left open takes the following rows for its cell's text. Here it spoils
//! only its own line, and reading goes on with the next.

use super::row::{Fault, Obstacle, Row, Syntax};
use crate::import::file::dialect::Dialect;
use crate::import::records::MAX_RECORD_BYTES;
use anyhow::{Result, ensure};
use memchr::{memchr_iter, memchr2, memchr2_iter};
use std::io::Read;

const READ_BYTES: usize = 256 << 10;

pub struct Rows<R> {
    input: R,
    syntax: Syntax,
    buffer: Vec<u8>,
    /// Where the next row begins in the buffer.
    start: usize,
    is_at_end: bool,
    line: u64,
    /// That of the first row.
    width: Option<usize>,
}

impl<R: Read> Rows<R> {
    pub fn new(input: R, syntax: Syntax) -> Rows<R> {
        Rows { input, syntax, buffer: Vec::new(), start: 0, is_at_end: false, line: 1, width: None }
    }

    /// Reads the next row that is not blank, and tells whether there was one.
    pub fn read(&mut self, row: &mut Row) -> Result<bool> {
        while self.start < self.buffer.len() || self.fill()? {
            (row.line, row.fault) = (self.line, None);
            let length = self.cut_to_fit(row)?;
            let text = &self.buffer[self.start..][..length];
            row.has_backslash =
                row.fault.is_some() || memchr_iter(b'\\', text).any(|at| text.get(at + 1) != Some(&b'N'));
            let breaks = match self.syntax.dialect.has_escapes() {
                true => memchr_iter(b'\n', text).count() as u64,
                false => count_line_breaks(text),
            };
            ensure!(
                breaks == 0 || !self.syntax.are_quotes_in_doubt() || !may_be_several_rows(text, &self.syntax),
                "line {} opens a quote that line {} closes, but each of them looks like a row of its own. Give \
                 --quoting none if the quotes are part of the text, or --quoting standard if this is one row",
                self.line,
                self.line + breaks
            );
            self.line += breaks + 1;
            self.start += length;
            self.skip_line()?;
            if !row.is_blank() {
                self.width = self.width.or(row.fault.is_none().then(|| row.width()));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes PHP's [other meaning](Syntax::may_end_in_backslash) of a quote after a backslash where only that makes a row of the table.
    fn cut_to_fit(&mut self, row: &mut Row) -> Result<usize> {
        let (length, width) = (self.cut(row)?, self.width);
        let fits = |row: &Row| row.fault.is_none() && width.is_none_or(|width| width == row.width());
        if self.syntax.dialect != Dialect::Php || fits(row) {
            return Ok(length);
        }
        let mut other = Row::default();
        other.line = row.line;
        self.syntax.may_end_in_backslash = true;
        let other_length = self.cut(&mut other);
        self.syntax.may_end_in_backslash = false;
        if !fits(&other) {
            return other_length.map(|_| length);
        }
        *row = other;
        other_length
    }

    /// Gives the length of the row without its line break, or 0 if it has a fault.
    fn cut(&mut self, row: &mut Row) -> Result<usize> {
        let mut has_quotes = self.syntax.has_quotes();
        // Feeds with tabs are as a rule not quoted.
        let may_be_feed = self.syntax.delimiter == b'\t' && self.syntax.are_quotes_in_doubt();
        let fault = loop {
            let rest = &self.buffer[self.start..];
            match row.parse(rest, self.is_at_end, &self.syntax, has_quotes) {
                Ok(length) if may_be_feed && has_quotes && are_rows_of_feed(&rest[..length], row) => has_quotes = false,
                // Its other cells would keep the quotes that those of the other rows lose.
                Ok(_) if may_be_feed && !has_quotes && row.cell_in_quotes().is_some() => break Fault::BadQuote,
                Ok(length) if length <= MAX_RECORD_BYTES => return Ok(length),
                Err(Obstacle::NeedsMore) if rest.len() <= MAX_RECORD_BYTES => _ = self.fill()?,
                _ if may_be_feed && has_quotes => has_quotes = false,
                Err(Obstacle::Fault(fault)) => break fault,
                _ => break Fault::TooLong,
            }
        };
        *row = Row::faulty(row.line, fault);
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
fn may_be_several_rows(text: &[u8], syntax: &Syntax) -> bool {
    let delimiter = syntax.delimiter;
    let count = |text: &[u8]| memchr_iter(delimiter, text).count();
    let mut row = Row::default();
    let _ = row.parse(text, true, syntax, true);
    let mut lines = text.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
    let is_row = |line: &[u8]| row.width() > 1 && count(line) + 1 == row.width();
    match delimiter {
        b'\t' => lines.filter(|line| is_row(line)).count() > 1,
        _ => lines.all(is_row) && row.filled().any(|(_, cell)| ends_in_inches(cell)),
    }
}

#[cfg(test)]
mod tests {
    use super::super::row::{Quoting, RowEnd};
    use super::*;
    use crate::import::file::dialect::Dialect;
    use proptest::prelude::*;

    /// Each row's line and cells.
    fn read(text: &str, delimiter: u8, quoting: Option<Quoting>) -> Result<Vec<String>> {
        read_as(
            text,
            Syntax {
                delimiter,
                quoting,
                dialect: Dialect::Plain,
                null: None,
                row_end: RowEnd::Either,
                may_end_in_backslash: false,
            },
        )
    }

    fn read_as(text: &str, syntax: Syntax) -> Result<Vec<String>> {
        let keeps_spaces = syntax.dialect != Dialect::Plain;
        let mut rows = Rows::new(text.as_bytes(), syntax);
        let (mut row, mut shown) = (Row::default(), Vec::new());
        while rows.read(&mut row)? {
            let cells = Vec::from_iter((0..row.width()).map(|place| {
                String::from_utf8_lossy(row.padded(place).filter(|_| keeps_spaces).unwrap_or(row.cell(place)))
            }));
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
        fn escaped_cells_come_back_wherever_the_buffer_ends(
            cells in prop::collection::vec("[Nn,\" \\\\\n]{1,5}", 1..4),
            dialect in prop::sample::select(&[Dialect::Mysql, Dialect::MysqlCsv, Dialect::Backslash][..]),
            line_end in "\n|\r\n",
            room in 2..40_usize,
        ) {
            prop_assume!(dialect != Dialect::Mysql || cells.iter().all(|cell| cell.contains(|it| it != ' ')));
            let spell = |cell: &String| match (dialect, cell.replace('\\', r"\\")) {
                (Dialect::Mysql, cell) => cell.replace(',', r"\,").replace('\n', "\\\n"),
                (_, cell) => format!("\"{}\"", cell.replace('"', "\\\"")),
            };
            let row = Vec::from_iter(cells.iter().map(spell)).join(",");
            let text = [&"a".repeat(READ_BYTES - room), &row, "z"].join(&line_end);
            let last_line = 3 + cells.concat().matches('\n').count();
            let expected = [format!("2 {}", cells.join("|")), format!("{last_line} z")];
            let rows = read_as(&text, Syntax { delimiter: b',', quoting: None, dialect, null: None, row_end: RowEnd::Either, may_end_in_backslash: false }).unwrap();
            prop_assert_eq!(&rows[1..], expected);
        }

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
