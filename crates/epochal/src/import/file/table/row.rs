//! Cuts one row into cells, and undoes the quotes and the escapes of its dialect.
//!
//! A cell outside quotes is given without the spaces around it, which the row keeps aside for the columns that are stored as text.

use crate::import::file::FileOptions;
use crate::import::file::dialect::{Dialect, begins_with_drive, unescape};
use memchr::{memchr, memchr2, memchr3};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// With this line `pg_dump` ends a table.
const END_OF_COPY: &[u8] = br"\.";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Quoting {
    /// A cell that begins with a quote ends with one, and may hold separators and line breaks
    Standard,
    /// A quote is a character like any other
    None,
}

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Spaces {
    /// They are part of the text, as RFC 4180 says
    #[default]
    Keep,
    /// They are padding
    Trim,
}

/// How a table is written.
#[derive(Clone)]
pub struct Syntax {
    pub delimiter: u8,
    /// If it is not given, a plain row that could be read either way is an error.
    pub quoting: Option<Quoting>,
    pub dialect: Dialect,
    /// What stands for no value, besides the dialect's own marks.
    pub null: Option<String>,
    pub row_end: RowEnd,
    /// PHP writes `\"` both for those two characters, and for a backslash at the end of a text. If this is set, it is the latter before a separator.
    pub may_end_in_backslash: bool,
}

/// What ends a row where the dialect has escapes.
#[derive(Clone, Copy, PartialEq)]
pub enum RowEnd {
    /// A line feed, with any carriage return before it.
    Either,
    /// A line feed alone, so a carriage return before it is part of the text.
    LineFeed,
    /// Only both together, so a line feed alone is part of the text.
    Both,
}

#[derive(Clone, Default)]
pub struct Row {
    /// Where it begins.
    pub line: u64,
    /// Why it has no cells.
    pub fault: Option<Fault>,
    /// Whether it is spelled with a backslash, other than that of `\N`.
    pub has_backslash: bool,
    /// The place of a cell that the dialect has read otherwise than a plain file's, unless that may well be a path.
    pub escaped: Option<usize>,
    /// The places of the cells `NULL` and `\N` that have no quotes, and were taken for text.
    pub possible_nulls: Vec<usize>,
    /// The places of the cells that are `""` or have only spaces.
    pub blanks: Vec<usize>,
    /// The places of the cells in quotes.
    pub quoted: Vec<usize>,
    /// The cells that have spaces around them, by their places and with those spaces.
    padded: Vec<(usize, Vec<u8>)>,
    text: Vec<u8>,
    ends: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    BadQuote,
    TooLong,
    /// A backslash before something that the dialect never escapes.
    StrayBackslash,
}

/// Why some bytes do not begin with a row.
pub enum Obstacle {
    NeedsMore,
    Fault(Fault),
}

/// The bytes that a row begins with.
struct Cursor<'a> {
    bytes: &'a [u8],
    /// The file has no more.
    is_all: bool,
    at: usize,
    syntax: &'a Syntax,
    has_quotes: bool,
    /// What the present cell has had.
    has_escape: bool,
    has_stray: bool,
}

impl Syntax {
    pub fn new(delimiter: u8, options: &FileOptions) -> Syntax {
        let dialect = options.dialect.unwrap_or(Dialect::Plain);
        let (quoting, null) = (options.quoting, options.null.clone());
        Syntax { delimiter, quoting, dialect, null, row_end: RowEnd::Either, may_end_in_backslash: false }
    }

    pub fn has_quotes(&self) -> bool {
        self.quoting.map_or(self.dialect.has_quotes(), |quoting| quoting == Quoting::Standard)
    }

    pub fn are_quotes_in_doubt(&self) -> bool {
        self.quoting.is_none() && self.dialect == Dialect::Plain
    }

    fn is_null(&self, cell: &[u8]) -> bool {
        self.dialect.nulls().contains(&cell) || self.null.as_ref().is_some_and(|null| null.as_bytes() == cell)
    }
}

impl Row {
    pub fn faulty(line: u64, fault: Fault) -> Row {
        Row { line, fault: Some(fault), ..Row::default() }
    }

    pub fn is_blank(&self) -> bool {
        self.fault.is_none() && self.text.is_empty()
    }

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

    pub fn has_quoted_cell(&self) -> bool {
        !self.quoted.is_empty()
    }

    /// A cell with the spaces around it, if it has any.
    pub fn padded(&self, place: usize) -> Option<&[u8]> {
        self.padded.binary_search_by_key(&place, |it| it.0).ok().map(|found| &self.padded[found].1[..])
    }

    /// Whether each of its separators has a space beside it.
    pub fn is_padded(&self) -> bool {
        let has_space = |place: usize| {
            self.padded(place - 1).is_some_and(|cell| cell.ends_with(b" "))
                || self.padded(place).is_some_and(|cell| cell.starts_with(b" "))
        };
        self.width() > 1 && (1..self.width()).all(has_space)
    }

    /// The cells that are not empty, with their places.
    pub fn filled(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.width()).map(|place| (place, self.cell(place))).filter(|(_, cell)| !cell.is_empty())
    }

    /// A cell that would be quoted, if quotes counted.
    pub fn cell_in_quotes(&self) -> Option<&[u8]> {
        let is_in_quotes = |cell: &&[u8]| match cell {
            [b'"', inside @ .., b'"'] => inside.split(|&byte| byte != b'"').all(|quotes| quotes.len() % 2 == 0),
            _ => false,
        };
        self.filled().map(|(_, cell)| cell).find(is_in_quotes)
    }

    /// Gives the length of the row without its line break.
    pub fn parse(&mut self, bytes: &[u8], is_all: bool, syntax: &Syntax, has_quotes: bool) -> Result<usize, Obstacle> {
        self.text.clear();
        self.ends.clear();
        self.possible_nulls.clear();
        self.blanks.clear();
        self.quoted.clear();
        self.padded.clear();
        self.escaped = None;
        // Files that were joined have the byte order mark of each.
        let at = if bytes.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        let mut cursor = Cursor { bytes, is_all, at, syntax, has_quotes, has_escape: false, has_stray: false };
        loop {
            self.add_cell(&mut cursor)?;
            self.ends.push(self.text.len());
            if bytes.get(cursor.at) != Some(&syntax.delimiter) {
                return Ok(cursor.at);
            }
            cursor.at += 1;
        }
    }

    fn add_cell(&mut self, cursor: &mut Cursor) -> Result<(), Obstacle> {
        let Syntax { delimiter, dialect, .. } = *cursor.syntax;
        let (place, start) = (self.ends.len(), self.text.len());
        let begins_at = cursor.at;
        if dialect == Dialect::Plain {
            cursor.at += cursor.rest().iter().take_while(|&&byte| byte == b' ' && byte != delimiter).count();
        }
        let is_quoted = cursor.has_quotes && cursor.rest().first() == Some(&b'"');
        let spelling = cursor.rest();
        (cursor.has_escape, cursor.has_stray) = (false, false);
        if is_quoted {
            cursor.read_quoted(&mut self.text)?;
        }
        let bare = match dialect.has_escapes() {
            true => cursor.read_escaped(&mut self.text)?,
            false => cursor.read_bare(&mut self.text)?,
        };
        let whole = &cursor.bytes[begins_at..cursor.at];
        let padded = match dialect {
            _ if is_quoted => None,
            Dialect::Plain => (whole.len() > bare.len()).then(|| whole.into()),
            _ => self.take_padding(start),
        };
        if self.text.len() == start && !whole.is_empty() {
            self.blanks.push(place);
        } else {
            self.padded.extend(padded.map(|cell| (place, cell)));
        }
        if is_quoted {
            self.quoted.push(place);
            if !bare.is_empty() {
                return Err(Obstacle::Fault(Fault::BadQuote));
            }
        } else if cursor.syntax.is_null(bare) || dialect == Dialect::Postgres && place == 0 && bare == END_OF_COPY {
            self.text.truncate(start);
            return Ok(());
        } else if matches!(bare, b"NULL" | br"\N") {
            self.possible_nulls.push(place);
        } else if dialect == Dialect::Mongodb
            && let Some(hex) = object_id(bare)
        {
            self.text.splice(start.., hex.iter().copied());
        }
        if cursor.has_stray && dialect.has_escapes() {
            return Err(Obstacle::Fault(Fault::StrayBackslash));
        }
        if cursor.has_escape && !begins_with_drive(spelling.strip_prefix(b"\"").unwrap_or(spelling)) {
            self.escaped.get_or_insert(place);
        }
        Ok(())
    }

    /// Drops the spaces around the last cell, whose escapes have been undone. If it had any, gives it with them.
    fn take_padding(&mut self, start: usize) -> Option<Vec<u8>> {
        let cell = &self.text[start..];
        let padded = (cell.starts_with(b" ") || cell.ends_with(b" ")).then(|| cell.to_vec())?;
        while self.text.len() > start && self.text.pop_if(|byte| *byte == b' ').is_some() {}
        self.text.drain(start..start + self.text[start..].iter().take_while(|&&byte| byte == b' ').count());
        Some(padded)
    }
}

/// The digits of `ObjectId(65a1b2c3d4e5f60718293a00)`, which is how `mongoexport` writes an id in CSV.
pub fn object_id(cell: &[u8]) -> Option<&[u8]> {
    let hex = cell.strip_prefix(b"ObjectId(")?.strip_suffix(b")")?;
    (hex.len() == 24 && hex.iter().all(u8::is_ascii_hexdigit)).then_some(hex)
}

impl<'a> Cursor<'a> {
    fn rest(&self) -> &'a [u8] {
        &self.bytes[self.at..]
    }

    /// Where something was found in the rest, or else the end of the file.
    fn or_end(&self, found: Option<usize>) -> Result<usize, Obstacle> {
        found.or(self.is_all.then_some(self.rest().len())).ok_or(Obstacle::NeedsMore)
    }

    /// Reads through the closing quote.
    fn read_quoted(&mut self, text: &mut Vec<u8>) -> Result<(), Obstacle> {
        let dialect = self.syntax.dialect;
        let (mut has_pair, mut has_single) = (false, false);
        self.at += 1;
        loop {
            let rest = self.rest();
            let end = if dialect.escapes_quotes() { memchr2(b'"', b'\\', rest) } else { memchr(b'"', rest) };
            let end = self.or_end(end)?;
            text.extend(&rest[..end]);
            self.at += end;
            let (meant, spelled): (&[u8], usize) = match &rest[end..] {
                [] => return Err(Obstacle::Fault(Fault::BadQuote)),
                [b'"', b'"', ..] if dialect != Dialect::Backslash => (b"\"", 2),
                [b'"', ..] => break,
                _ if dialect.has_escapes() => {
                    self.read_escape(text);
                    continue;
                }
                [_, b'"', next @ ..]
                    if self.syntax.may_end_in_backslash
                        && next.first().is_none_or(|next| [self.syntax.delimiter, b'\n', b'\r'].contains(next)) =>
                {
                    (b"\\", 1)
                }
                [_, b'"', ..] => {
                    self.has_escape = true;
                    (if dialect == Dialect::Php { b"\\\"" } else { b"\"" }, 2)
                }
                [_, b'\\', ..] if dialect == Dialect::Backslash => {
                    has_pair = true;
                    (b"\\", 2)
                }
                _ => {
                    has_single = true;
                    (b"\\", 1)
                }
            };
            text.extend(meant);
            self.at += spelled;
        }
        // The pair in `\\server\share` is no sign of escapes.
        self.has_escape |= has_pair && !has_single;
        self.at += 1;
        Ok(())
    }

    /// Reads up to the end of the cell, and gives that as it is spelled.
    fn read_bare(&mut self, text: &mut Vec<u8>) -> Result<&'a [u8], Obstacle> {
        let rest = self.rest();
        let end = self.or_end(memchr3(self.syntax.delimiter, b'\n', b'\r', rest))?;
        let bare = if self.syntax.dialect == Dialect::Plain { rest[..end].trim_ascii() } else { &rest[..end] };
        text.extend(bare);
        self.at += end;
        Ok(bare)
    }

    /// The same, with escapes. MySQL leaves a carriage return in a text as it is, so that ends no row by itself.
    fn read_escaped(&mut self, text: &mut Vec<u8>) -> Result<&'a [u8], Obstacle> {
        let start = self.at;
        loop {
            let rest = self.rest();
            let mut end = self.or_end(memchr3(self.syntax.delimiter, b'\n', b'\\', rest))?;
            let is_line_feed = rest.get(end) == Some(&b'\n');
            let ends_in_both = is_line_feed && rest[..end].ends_with(b"\r");
            let ends_the_file = self.is_all && end + 1 == rest.len();
            let is_text = is_line_feed && !ends_in_both && !ends_the_file && self.syntax.row_end == RowEnd::Both;
            end += usize::from(is_text);
            end -= usize::from(ends_in_both && self.syntax.row_end != RowEnd::LineFeed);
            text.extend(&rest[..end]);
            self.at += end;
            match rest.get(end) {
                _ if is_text => {}
                Some(b'\\') => self.read_escape(text),
                _ => return Ok(&self.bytes[start..self.at]),
            }
        }
    }

    /// If the bytes end inside it, the row is read again when there are more.
    fn read_escape(&mut self, text: &mut Vec<u8>) {
        self.at += 1;
        let length = match *self.rest() {
            // Where rows end in both, only the first is escaped.
            [b'\r', b'\n', ..] => {
                text.extend(b"\r\n");
                2
            }
            [byte, ..] => {
                let is_itself = byte == self.syntax.delimiter || self.has_quotes && byte == b'"';
                let meant = unescape(byte).or(is_itself.then_some(byte));
                text.extend(meant);
                usize::from(meant.is_some())
            }
            [] => 0,
        };
        self.at += length;
        self.has_escape = true;
        self.has_stray |= length == 0;
    }
}
