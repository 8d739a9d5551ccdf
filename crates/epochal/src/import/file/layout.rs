//! Finds how a table is laid out, from its first rows: what separates its cells, and which row names its columns.

use super::FileOptions;
use super::date::{self, DateOrder};
use super::number::{DecimalMark, Number, is_currency};
use super::profile::is_missing;
use super::rows::{Dialect, Quoting, Row, Rows};
use anyhow::{Context, Result, bail, ensure};
use std::cmp::Reverse;
use std::io::Read;

const HEAD_BYTES: u64 = 4 << 20;
const HEAD_ROWS: usize = 200;
/// Where two fit alike, the later wins, since it is the rarer inside a cell.
const DELIMITERS: [u8; 4] = *b"|,;\t";

pub struct Layout {
    pub dialect: Dialect,
    /// Its line is 0 if there is none.
    pub header: Row,
    /// By place. Empty for a column that has none, and `None` for one that is to be left out.
    pub names: Vec<Option<String>>,
    /// How many rows stand above the header.
    pub titles: usize,
    /// What a row may have. They differ where the header or the other rows end in a separator.
    widths: [usize; 3],
}

impl Layout {
    pub fn find(text: impl Read, options: &FileOptions) -> Result<Layout> {
        let mut head = Vec::new();
        text.take(HEAD_BYTES).read_to_end(&mut head)?;
        let announced = announced_delimiter(&head);
        let first_line = options.header_line.unwrap_or(1 + u64::from(announced.is_some()));
        let rows_by = |delimiter| {
            // A doubt about quotes is raised later, when all rows are read.
            let rows = |quoting| first_rows(&head, Dialect { delimiter, quoting }, first_line);
            rows(options.quoting).or_else(|_| rows(Some(Quoting::None))).unwrap_or_default()
        };
        let likeliest = || DELIMITERS.into_iter().map(|it| (fitness(&rows_by(it)), it)).max_by_key(|it| it.0);
        let likeliest = || likeliest().filter(|(fitness, _)| fitness.is_some()).map(|(_, delimiter)| delimiter);
        let delimiter = options.delimiter.or(announced).or_else(likeliest).unwrap_or(b',');

        let rows = rows_by(delimiter);
        let titles = if options.header_line.is_some() { 0 } else { count_titles(&rows) };
        let header = rows.get(titles).filter(|_| first_line > 0).cloned().unwrap_or_default();
        if let Some(fault) = header.fault {
            bail!("line {} should name the columns, but {fault}", header.line);
        }
        match (options.header_line, header.filled().find(|(_, cell)| is_value(cell))) {
            (Some(line), _) => ensure!(header.line == line, "--header-line is {line}, but no row begins there"),
            (None, Some((_, value))) => bail!(
                "line {} should name the columns, but has {:?}. Give --header-line with the line that does, or \
                 --header-line 0 and a --column NUMBER=NAME for each",
                header.line,
                String::from_utf8_lossy(value)
            ),
            (None, None) => ensure!(
                titles == 0 || is_surely_a_header(&rows[titles - 1], &header, &rows[titles + 1..]),
                "line {0} may be a title, or may name the columns. Give --header-line {1} if it is a title. Otherwise give \
                 --header-line {0}, or --delimiter '\\t' if each line is one cell",
                rows[titles - 1].line,
                header.line
            ),
        }
        let mut named = options.types.iter().map(|(name, _)| name).chain(&options.id_field);
        let is_vouched_for =
            options.header_line.is_some() || named.any(|name| header.filled().any(|(_, cell)| cell == name.as_bytes()));
        if !is_vouched_for && let Some(cell) = like_its_column(&header, rows.get(titles + 1..).unwrap_or_default()) {
            bail!(
                "line {0} should name the columns, but has {1:?}, which is like the cells below it. Give --header-line {0} \
                 if it does name them, or --header-line 0 and a --column NUMBER=NAME for each",
                header.line,
                String::from_utf8_lossy(cell)
            );
        }
        let usual_width = usual_width(rows.iter().filter(|row| row.line > header.line));
        let width = if header.line == 0 { usual_width } else { header.width() };
        let names = names(&header, width, options)?;
        let named = names.iter().rposition(|name| name.as_deref() != Some("")).map_or(0, |last| last + 1);
        let dialect = Dialect { delimiter, quoting: options.quoting };
        Ok(Layout { dialect, header, names, titles, widths: [named, width, usual_width.max(named)] })
    }

    /// Why a row's cells cannot be given to the columns.
    pub fn fault(&self, row: &Row) -> Option<String> {
        let (width, expected) = (row.width(), self.names.len());
        let fits = self.widths.contains(&width) && (expected..width).all(|place| row.cell(place).is_empty());
        let misfit = || (!fits).then(|| format!("it has {width} cells, where the table has {expected} columns"));
        row.fault.map(String::from).or_else(misfit)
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

fn first_rows(head: &[u8], dialect: Dialect, first_line: u64) -> Result<Vec<Row>> {
    let (mut rows, mut row, mut first) = (Rows::new(head, dialect), Row::default(), Vec::new());
    while first.len() < HEAD_ROWS && rows.read(&mut row)? {
        first.extend((row.line >= first_line).then(|| row.clone()));
    }
    Ok(first)
}

/// Of two that are as common, the greater, since titles are narrower than their table.
fn usual_width<'a>(rows: impl Iterator<Item = &'a Row> + Clone) -> usize {
    let widths = rows.map(Row::width).filter(|&width| width > 0);
    widths.clone().max_by_key(|&width| (widths.clone().filter(|&it| it == width).count(), width)).unwrap_or(0)
}

/// How well a delimiter has cut some rows, if it gives the header several cells.
fn fitness(rows: &[Row]) -> Option<(usize, Reverse<usize>, usize)> {
    let titles = count_titles(rows);
    let header = rows.get(titles).filter(|header| header.width() > 1)?;
    let usual_width = usual_width(rows[titles..].iter()).max(header.width());
    let fitting = rows[titles..].iter().filter(|row| [header.width(), usual_width].contains(&row.width()));
    Some((fitting.count(), Reverse(titles), header.width()))
}

/// Counts the rows above the header, such as a title or the date of an export. They fill fewer cells than it does.
fn count_titles(rows: &[Row]) -> usize {
    let usual_width = usual_width(rows[rows.len() / 2..].iter());
    let usual = rows.iter().filter(|row| row.width() == usual_width);
    let fullest = usual.map(|row| row.filled().count()).max().unwrap_or(0);
    let is_title = |(row, next): &(&Row, &Row)| {
        let filled = row.filled().count();
        let is_remark = row.cell(0).starts_with(b"#") || row.cell(0).ends_with(b":");
        let stands_apart = next.line > row.line + 1 && row.width() < next.width();
        let is_odd = 2 * filled <= fullest || is_remark || stands_apart || row.filled().any(|(_, it)| is_value(it));
        // R and pandas give the first column no name.
        let lacks_only_first = row.cell(0).is_empty() && filled + 1 == fullest;
        row.fault.is_none() && filled < fullest && is_odd && !lacks_only_first
    };
    let titles = rows.iter().zip(rows.iter().skip(1)).take_while(is_title).count();
    // If data comes next, the last of them was a header with gaps.
    let is_data = |row: &Row| row.width() == rows[titles - 1].width() && row.filled().any(|(_, it)| is_value(it));
    titles - usize::from(titles > 0 && is_data(&rows[titles]))
}

/// Whether the row below the last title cannot as well be data, under a header that names few columns.
fn is_surely_a_header(title: &Row, header: &Row, body: &[Row]) -> bool {
    let stands_apart = header.line - title.line > body.first().map_or(1, |first| first.line - header.line);
    let is_no_header = title.cell(0).starts_with(b"#") || title.filled().any(|(_, cell)| is_value(cell));
    stands_apart || is_no_header || names_values(header, body)
}

/// Whether a row has a word above a column of numbers or dates.
fn names_values(header: &Row, body: &[Row]) -> bool {
    let mut words = header.filled().filter(|(_, name)| !is_missing(&String::from_utf8_lossy(name), &[]));
    words.any(|(place, _)| are_most(body, place, is_value))
}

/// Whether something holds for most of the filled cells of a column.
fn are_most(body: &[Row], place: usize, holds: impl Fn(&[u8]) -> bool) -> bool {
    let cells = body.iter().map(|row| row.cell(place)).filter(|cell| !cell.is_empty());
    2 * cells.clone().filter(|cell| holds(cell)).count() > cells.count()
}

/// A cell which suggests that a table of texts has no header: it comes again in its column, or is built as most there are.
fn like_its_column<'a>(header: &'a Row, body: &[Row]) -> Option<&'a [u8]> {
    // Files that were joined have their header again.
    let body = Vec::from_iter(body.iter().filter(|row| !row.repeats(header)).cloned());
    let is_data = |&(place, name): &(usize, &[u8])| {
        body.iter().any(|row| row.cell(place) == name) || are_most(&body, place, |cell| are_built_alike(name, cell))
    };
    header.filled().find(is_data).map(|(_, cell)| cell).filter(|_| !names_values(header, &body))
}

/// Whether both are addresses of mail or of the web, differ only in their numbers, or are codes of one form.
fn are_built_alike(a: &[u8], b: &[u8]) -> bool {
    let both = |holds: fn(&[u8]) -> bool| holds(b) && holds(a);
    let is_kept = |byte: &&u8| !byte.is_ascii_digit();
    let form = |byte: &u8| if byte.is_ascii_alphanumeric() { b'0' } else { *byte };
    // Unlike the name `col12`.
    let is_code = |cell: &[u8]| {
        !cell.iter().any(u8::is_ascii_lowercase) || cell.iter().filter(|byte| byte.is_ascii_digit()).count() > 2
    };
    both(|cell| cell.starts_with(b"http://") || cell.starts_with(b"https://"))
        || both(|cell| cell.iter().skip(1).skip_while(|&&byte| byte != b'@').any(|&byte| byte == b'.'))
        || both(|cell| cell.iter().any(u8::is_ascii_digit))
            && (a.iter().filter(is_kept).eq(b.iter().filter(is_kept))
                || both(is_code) && a.iter().map(form).eq(b.iter().map(form)))
}

/// Whether it is a number or a date. A year is neither, since it often names a column.
pub fn is_value(cell: &[u8]) -> bool {
    let text = str::from_utf8(cell).unwrap_or_default();
    let is_number = |mark| Number::parse(text, mark).is_some_and(|it| it.unit.is_empty() || is_currency(it.unit));
    let is_date = |order| date::parse(text, order, false).is_some();
    !matches!(text.parse(), Ok(1990..2100))
        && ([DecimalMark::Point, DecimalMark::Comma].into_iter().any(is_number)
            || [DateOrder::Dmy, DateOrder::Mdy].into_iter().any(is_date))
}
