//! Reads the rows below a table's header: once to profile its columns, and again to make documents of them.
//!
//! An empty cell is a missing field. A name with dots makes objects, which an update can be merged with.

mod escapes;
mod header;
mod layout;
mod row;
mod rows;

pub use layout::Layout;
pub use row::{Quoting, Spaces};

use super::FileOptions;
use super::cell::Conversion;
use super::dialect::Dialect;
use super::input::Input;
use super::mapping::Mapping;
use super::profile::{Profile, Seen, is_missing};
use super::types::{Choice, Contents};
use crate::import::records::{Place, Record, Records};
use anyhow::{Result, anyhow, bail, ensure};
use header::is_value;
use indicatif::ProgressBar;
use layout::{Head, decode};
use row::{Fault, Row, object_id};
use rows::Rows;
use std::collections::BTreeMap;
use std::io::Read;
use std::iter::repeat_n;

/// Deeper than any mapping, and not too deep for a parser.
const MAX_KEYS: usize = 32;
const WORDS_FOR_TOTAL: [&str; 10] =
    ["total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "totale", "totaal", "合計"];

/// The rows that hold data.
struct Body<'a, R> {
    rows: Rows<R>,
    layout: &'a Layout,
    options: &'a FileOptions,
}

pub struct Table<'a, R> {
    body: Body<'a, R>,
    row: Row,
    /// Those of one object are next to each other.
    columns: Vec<Column<'a>>,
}

struct Column<'a> {
    name: &'a str,
    keys: Vec<&'a str>,
    /// Where its cell is in a row.
    place: usize,
    conversion: &'a Conversion,
}

impl<'a, R: Read> Body<'a, R> {
    fn new(text: R, layout: &'a Layout, options: &'a FileOptions) -> Self {
        Body { rows: Rows::new(text, layout.syntax.clone()), layout, options }
    }

    fn read(&mut self, row: &mut Row) -> Result<bool> {
        let header = &self.layout.header;
        while self.rows.read(row)? && self.options.last_line.is_none_or(|last| row.line <= last) {
            // Files that were joined have their header again.
            if row.line > header.line && !row.repeats(header) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// What the rows say about how the table is written.
#[derive(Default)]
struct Signs {
    rows: u64,
    has_backslashes: bool,
    has_quoted_cells: bool,
    /// The rows with a cell that keeps the quotes around it, since the dialect has none.
    kept_quotes: Seen,
    object_ids: Seen,
    /// The cells between tabs that lose their quotes, though no option has said that they should.
    dropped_quotes: Seen,
    /// Whether a spreadsheet would have quoted any of them, or all cells of a row are quoted.
    needs_quotes: bool,
}

/// Reads all of a table. Fails if it is in doubt how it is written, which rows are data, or what a column is called.
pub fn survey(
    input: &Input,
    progress: &ProgressBar,
    mapping: &Mapping,
    options: &FileOptions,
) -> Result<(Layout, Contents)> {
    if let (Some(dialect), Some(Quoting::None)) = (options.dialect, options.quoting) {
        ensure!(
            dialect == Dialect::Plain || !dialect.has_quotes(),
            "{dialect} has quotes, so leave --quoting none out"
        );
    }
    let head = Head::read(input.text(&ProgressBar::hidden())?, options)?;
    let mut signs = Signs::default();
    let outcome = Layout::find(&head, mapping, options).and_then(|mut layout| {
        let contents = profile(input.text(progress)?, &layout, &mut signs, options)?;
        layout.has_quoted_cells |= signs.has_quoted_cells;
        Ok((layout, contents))
    });
    // Escapes may be the cause of any other doubt, whose cure would then spoil the file.
    if options.dialect.is_none() && (signs.has_backslashes || outcome.is_err()) {
        escapes::ensure_none(input, head.delimiter, options)?;
    }
    signs.ensure_dialect_fits(head.delimiter)?;
    let (layout, mut contents) = outcome?;
    contents.notes.extend(signs.note_on_quotes(&layout)?);
    if layout.titles > 0 || layout.may_be_data {
        let above = if layout.titles > 0 { ", and what is above it is left out" } else { "" };
        let line = layout.header.line;
        contents.notes.push(format!("Line {line} names the columns{above}. --header-line changes that."));
    }
    Ok((layout, contents))
}

impl Signs {
    fn add(&mut self, row: &Row, layout: &Layout, options: &FileOptions) {
        let place = Place::Line(row.line);
        self.rows += 1;
        self.has_backslashes |= row.has_backslash;
        self.has_quoted_cells |= row.has_quoted_cell();
        let note = |seen: &mut Seen, cell: Option<&[u8]>| {
            cell.inspect(|cell| seen.note_if(true, &String::from_utf8_lossy(cell), &place));
        };
        if layout.syntax.delimiter == b'\t' && layout.syntax.are_quotes_in_doubt() {
            for cell in row.quoted.iter().map(|&place| row.cell(place)) {
                note(&mut self.dropped_quotes, Some(cell));
                self.needs_quotes |= cell.iter().any(|byte| b"\",\t\r\n".contains(byte));
            }
            self.needs_quotes |= row.width() > 1 && row.quoted.len() == row.width();
        }
        if options.dialect.is_none() {
            note(&mut self.object_ids, row.filled().map(|(_, cell)| cell).find(|cell| object_id(cell).is_some()));
        } else if options.quoting.is_none() && !layout.syntax.has_quotes() {
            note(&mut self.kept_quotes, row.cell_in_quotes());
        }
    }

    /// No standard says whether quotes between tabs are text. Spreadsheets add them, and databases do not.
    fn note_on_quotes(&self, layout: &Layout) -> Result<Option<String>> {
        let dropped = &self.dropped_quotes;
        ensure!(
            !dropped.any() || self.needs_quotes || layout.header.has_quoted_cell(),
            "it has quotes around {dropped}, but no cell needs any. Give --quoting none if they are part of the text, \
             as in a database's export, or --quoting standard to take them off"
        );
        Ok(dropped
            .any()
            .then(|| format!("The quotes around cells such as {dropped} are taken off. --quoting none keeps them.")))
    }

    fn ensure_dialect_fits(&self, delimiter: u8) -> Result<()> {
        let Signs { rows, kept_quotes, object_ids, .. } = self;
        ensure!(
            !object_ids.any(),
            "it has {object_ids}, as mongoexport writes an id. Give --dialect mongodb to store only its digits, or \
             --dialect plain to keep it as it is"
        );
        // Between tabs, a few texts may well be quotations.
        ensure!(
            !kept_quotes.any() || delimiter == b'\t' && 2 * kept_quotes.count < *rows,
            "it has {kept_quotes}, but this dialect puts no cell in quotes. Give --dialect postgres-csv or --dialect \
             mysql-csv in its place if the table was exported as CSV, or add --quoting none if they are part of the text"
        );
        Ok(())
    }
}

fn profile(text: impl Read, layout: &Layout, signs: &mut Signs, options: &FileOptions) -> Result<Contents> {
    let mut profiles = Vec::from_iter(layout.names.iter().map(|_| Profile::default()));
    let (mut body, mut row, mut last) = (Body::new(text, layout, options), Row::default(), Row::default());
    let mut first_fault = None;
    while body.read(&mut row)? {
        signs.add(&row, layout, options);
        if let Some(fault) = layout.fault(&row) {
            // The dialect is the wrong one, so it would misread other rows too.
            ensure!(row.fault != Some(Fault::StrayBackslash), "line {}: {fault}", row.line);
            first_fault.get_or_insert((row.line, fault));
            continue;
        }
        let line = Place::Line(row.line);
        for (place, cell) in row.filled().filter(|(place, _)| layout.names[*place].is_some()) {
            let (profile, cell) = (&mut profiles[place], decode(cell, row.line)?);
            profile.add_text(cell, &line, Some(options));
            if let Some(padded) = row.padded(place).filter(|_| options.spaces.is_none()) {
                profile.padded.note_if(true, &decode(padded, row.line)?, &line);
            }
            profile.possible_nulls.note_if(row.possible_nulls.contains(&place), &cell, &line);
            let may_have_escape = || cell.split('\\').skip(1).any(|rest| rest.starts_with(['n', 't', '"']));
            profile.possible_escapes.note_if(row.has_backslash && may_have_escape(), &cell, &line);
        }
        for &place in row.blanks.iter().filter(|&&place| place < layout.names.len()) {
            profiles[place].blanks.note_if(true, &"", &line);
        }
        std::mem::swap(&mut row, &mut last);
    }
    if let Some((line, fault)) = first_fault.filter(|_| last.line == 0) {
        let header = layout.header.line;
        bail!(
            "no row fits the names in line {header}, so it may need --header-line or --delimiter; line {line}: {fault}"
        );
    }
    ensure!(
        options.last_line.is_some() || !is_total(&last),
        "line {0} looks like a row of totals. Give --last-line {1} to leave it out, or --last-line {0} to import it",
        last.line,
        last.line - 1
    );
    let fields = name_columns(layout, profiles)?;
    if let Some(id) = options.id_field.as_ref().filter(|id| last.line > 0 && fields.iter().all(|it| it.0 != **id)) {
        let names = Vec::from_iter(fields.iter().map(|(name, _)| name));
        bail!("--id-field names [{id}], but the columns in line {} are {names:?}", layout.header.line);
    }
    let has_ids = fields.iter().any(|(name, profile)| name == "_id" && profile.values > 0);
    let notes = Vec::from_iter(options.note_on_ids(has_ids, "give it another name by --column"));
    Ok(Contents { fields, delimiter: Some(layout.syntax.delimiter), spaces: layout.spaces, notes })
}

/// A column needs a name of its own only if it has values.
fn name_columns(layout: &Layout, profiles: Vec<Profile>) -> Result<Vec<(String, Profile)>> {
    let (mut numbers, mut fields) = (BTreeMap::new(), Vec::new());
    for ((name, profile), number) in layout.names.iter().zip(profiles).zip(1..) {
        let Some(name) = name else { continue };
        if profile.values > 0 || profile.missing.any() {
            let line = layout.header.line;
            let cure = format!(
                "Give --column {number}=NAME to name it, --column {number}= to leave it out, or --header-line if \
                 another line has the names"
            );
            ensure!(!name.is_empty(), "column {number} has values, but no name in line {line}. {cure}");
            if let Some(first) = numbers.insert(name, number) {
                bail!("column {number} is called [{name}] in line {line}, and so is column {first}. {cure}");
            }
        }
        fields.push((name.clone(), profile));
    }
    Ok(fields)
}

/// A word such as Total, and beside it only numbers.
fn is_total(row: &Row) -> bool {
    let words = row.filled().filter(|(_, cell)| !is_value(cell) && !cell.iter().all(u8::is_ascii_digit));
    let mut words = words.map(|(_, cell)| String::from_utf8_lossy(cell).to_lowercase());
    words.next().is_some_and(|word| WORDS_FOR_TOTAL.contains(&word.trim_end_matches(':'))) && words.next().is_none()
}

impl<'a, R: Read> Table<'a, R> {
    pub fn new(text: R, layout: &'a Layout, choices: &'a [Choice], options: &'a FileOptions) -> Self {
        let conversions = BTreeMap::from_iter(choices.iter().map(|it| (it.name.as_str(), &it.conversion)));
        let column = |(place, name): (usize, &'a Option<String>)| {
            let name = name.as_deref()?;
            let conversion = conversions.get(name).copied().unwrap_or(&Conversion::Text);
            Some(Column { name, keys: keys(name), place, conversion })
        };
        let mut columns = Vec::from_iter(layout.names.iter().enumerate().filter_map(column));
        gather_objects(&mut columns);
        Table { body: Body::new(text, layout, options), row: Row::default(), columns }
    }

    fn write_row(&self, text: &mut Vec<u8>) -> Result<()> {
        text.push(b'{');
        // Of the last cell that was written. All but the last of them have their objects open.
        let mut last: &[&str] = &[];
        for Column { name, keys, place, conversion } in &self.columns {
            let is_text = matches!(conversion, Conversion::Text | Conversion::TextWithoutFractions);
            let padded = self.row.padded(*place).filter(|_| is_text && self.body.layout.spaces == Spaces::Keep);
            let cell = decode(padded.unwrap_or(self.row.cell(*place)), self.row.line)?;
            if self.row.cell(*place).is_empty() || !is_text && is_missing(cell.trim(), &self.body.options.missing) {
                continue;
            }
            let shared = last.iter().zip(keys).take_while(|(last, key)| last == key).count();
            if !last.is_empty() {
                ensure!(shared < last.len(), "it has both [{}] and [{name}]", last.join("."));
                text.extend(repeat_n(b'}', last.len() - 1 - shared).chain([b',']));
            }
            for (depth, key) in keys[shared..].iter().enumerate() {
                text.extend((depth > 0).then_some(b'{'));
                serde_json::to_writer(&mut *text, key)?;
                text.push(b':');
            }
            last = keys;
            conversion.write(cell, text).map_err(|fault| anyhow!("its [{name}] {fault}"))?;
        }
        text.extend(repeat_n(b'}', last.len().max(1)));
        Ok(())
    }
}

impl<R: Read> Records for Table<'_, R> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        if !self.body.read(&mut self.row)? {
            return Ok(None);
        }
        let fault = self.body.layout.fault(&self.row).or_else(|| Some(self.write_row(text).err()?.to_string()));
        Ok(Some(Record { place: Place::Line(self.row.line), fault }))
    }

    fn may_be_a_bulk(&self) -> bool {
        false
    }
}

/// The keys that lead to a field, from the outermost object on. A name such as `No.` has no object in it.
pub fn keys(name: &str) -> Vec<&str> {
    // An object of this name would pass for the whole document, and the other columns be dropped.
    let is_one_key = name.split('.').any(str::is_empty) || name.starts_with("_source.");
    if is_one_key { vec![name] } else { name.splitn(MAX_KEYS, '.').collect() }
}

/// Moves the columns of each object up to its first. One that has the object's own name comes before them.
fn gather_objects(columns: &mut [Column]) {
    let mut first_places = BTreeMap::new();
    let mut ranks = BTreeMap::new();
    for Column { keys, place, .. } in &*columns {
        let first_place = |depth| *first_places.entry(keys[..depth].join(".")).or_insert(*place);
        ranks.insert(*place, Vec::from_iter((1..=keys.len()).map(first_place)));
    }
    columns.sort_by_key(|column| &ranks[&column.place]);
}
