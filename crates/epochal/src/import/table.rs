//! CSV, whose first row names the fields.
//!
//! A cell has no type, and a guessed mapping would make a text of every price. So a column takes its type from the
//! index's mapping. If that lacks it, the index is shown what its first rows hold, and maps it by its own rules.
//! An empty cell is a missing field. A name with dots makes objects, which an update can be merged with.

use super::records::{Place, Record, Records};
use super::rows::{Row, Rows};
use anyhow::{Context, Error, Result, bail, ensure};
use serde_json::{Number, Value, json};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::BufRead;
use std::iter::repeat_n;
use std::mem::take;

const SAMPLE_ROWS: usize = 1000;
/// Deeper than any mapping, and not too deep for a parser.
const MAX_KEYS: usize = 32;
const DELIMITERS: [u8; 4] = *b"|\t;,";

pub struct Table<R> {
    rows: Rows<R>,
    /// Those of one object are next to each other.
    columns: Vec<Column>,
    /// The rows from which the types were guessed, until they are given out.
    sample: VecDeque<Row>,
    map: Box<Map>,
}

/// Has the index map the fields of some documents, without storing them, and gives its mappings.
type Map = dyn FnMut(Vec<Value>) -> Result<Value>;

struct Column {
    name: String,
    /// Where its cell is in a row.
    place: usize,
    kind: Kind,
    /// Whether its kind still goes by its first rows.
    is_guessed: bool,
    /// Its field would cut a fraction off. Any import may have guessed that type, this or an earlier one.
    is_long: bool,
    /// Set for strings that a dynamic template may yet give a `long`. It is the first of them, or empty until there is one.
    undecided: Option<String>,
}

impl Column {
    /// A document with only this column.
    fn specimen(&self, value: Value) -> Value {
        keys(&self.name).into_iter().rfold(value, |value, key| json!({key: value}))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Text,
    Number,
    Whole,
    Flag,
}

impl<R: BufRead> Table<R> {
    pub fn new(mut input: R, delimiter: Option<u8>, id_field: Option<&str>) -> Result<Table<R>> {
        let delimiter = delimiter.unwrap_or(commonest_delimiter(input.fill_buf()?));
        let mut rows = Rows::new(input, delimiter);
        let names = read_names(&mut rows).context("reading the names of the columns")?;
        let mut seen = BTreeSet::new();
        for (place, name) in names.iter().enumerate() {
            ensure!(!name.is_empty(), "column {} has no name in the first row", place + 1);
            ensure!(seen.insert(name), "two columns are called [{name}]");
        }
        let sample: VecDeque<_> = rows.by_ref().take(SAMPLE_ROWS).collect::<Result<_, _>>()?;
        let column = |(place, name): (usize, &str)| {
            let whole_rows = sample.iter().flat_map(|row| &row.cells).filter(|row| row.len() == names.len());
            let cells = Vec::from_iter(whole_rows.map(|row| &row[place][..]).filter(|cell| !cell.is_empty()));
            // An id must stay as it is spelled.
            let is_guessed = name != "_id" && Some(name) != id_field;
            let kind = if is_guessed { guess_kind(&cells) } else { Kind::Text };
            Column { name: name.into(), place, kind, is_guessed, is_long: false, undecided: None }
        };
        let mut columns = Vec::from_iter(names.iter().map(String::as_str).enumerate().map(column));
        gather_objects(&mut columns);
        Ok(Table { rows, columns, sample, map: Box::new(|_| Ok(Value::Null)) })
    }

    /// Gives the columns the types of their fields.
    pub fn take_types(&mut self, map: Box<Map>) -> Result<()> {
        self.map = map;
        if self.sample.is_empty() {
            return Ok(());
        }
        let mappings = (self.map)(vec![json!({})])?;
        let has_templates = mappings["dynamic_templates"].as_array().is_some_and(|it| !it.is_empty());
        for column in self.columns.iter_mut().filter(|column| column.name != "_id") {
            match type_of(&mappings, &column.name) {
                Some(field_type) => {
                    column.is_long = field_type == "long";
                    if take(&mut column.is_guessed) {
                        column.kind = kind_of(field_type);
                    }
                }
                None => column.undecided = (has_templates && column.kind == Kind::Text).then(String::new),
            }
        }
        // A field of any type takes a string for what it spells, so only the others are in doubt.
        let mut unmapped = Vec::from_iter(self.columns.iter_mut().filter(|it| it.is_guessed && it.kind != Kind::Text));
        if unmapped.is_empty() {
            return Ok(());
        }
        let specimen = |column: &&mut Column| {
            column.specimen(match column.kind {
                Kind::Whole => json!(1),
                Kind::Flag => json!(true),
                _ => json!(0.5),
            })
        };
        let mappings = (self.map)(unmapped.iter().map(specimen).collect())?;
        for column in &mut unmapped {
            column.kind = match (type_of(&mappings, &column.name), column.kind) {
                (Some(field_type), _) => kind_of(field_type),
                (None, Kind::Whole) => Kind::Number,
                (None, guessed) => guessed,
            };
            column.is_long = column.kind == Kind::Whole;
        }
        Ok(())
    }

    /// Learns the type of an [undecided](Column::undecided) column at its first fraction. To ask sooner would map
    /// columns that stay empty.
    fn decide_types(&mut self, row: &[Vec<u8>]) -> Result<()> {
        for column in &mut self.columns {
            let (Some(first), cell) = (&mut column.undecided, &row[column.place]) else { continue };
            if first.is_empty() {
                *first = String::from_utf8_lossy(cell).into();
            }
            if has_fraction(cell) {
                let first = column.undecided.take();
                // The first cell maps nothing if it does not fit the template's type.
                let cells = [first, Some(String::from_utf8_lossy(cell).into())];
                let mappings = (self.map)(cells.map(|cell| column.specimen(cell.into())).into())?;
                column.is_long = type_of(&mappings, &column.name) == Some("long");
            }
        }
        Ok(())
    }

    fn write_row(&self, row: &[Vec<u8>], text: &mut Vec<u8>) -> Result<()> {
        let expected = self.columns.len();
        ensure!(row.len() == expected, "it has {} cells, where the first row has {expected}", row.len());
        text.push(b'{');
        // Of the last cell that was written. All but the last of them have their objects open.
        let mut last = Vec::new();
        for Column { name, place, kind, is_long, .. } in
            self.columns.iter().filter(|column| !row[column.place].is_empty())
        {
            let cell = &row[*place][..];
            let keys = keys(name);
            let shared = last.iter().zip(&keys).take_while(|(last, key)| last == key).count();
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
            match kind {
                _ if *is_long && has_fraction(cell) => bail!(
                    "its [{name}] has a fraction, which its field, a long, would cut off; create the index first, with a float"
                ),
                Kind::Number | Kind::Whole if is_number(cell) => text.extend(cell),
                Kind::Flag if is_flag(cell) => text.extend(cell.to_ascii_lowercase()),
                _ => {
                    let cell = str::from_utf8(cell).ok().with_context(|| format!("its [{name}] is not UTF-8"))?;
                    serde_json::to_writer(&mut *text, cell)?;
                }
            }
        }
        text.extend(repeat_n(b'}', last.len().max(1)));
        Ok(())
    }
}

impl<R: BufRead> Records for Table<R> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        let row = self.sample.pop_front().map(Ok).or_else(|| self.rows.next());
        let Some(Row { line, cells }) = row.transpose()? else { return Ok(None) };
        if let Some(cells) = cells.as_ref().ok().filter(|cells| cells.len() == self.columns.len()) {
            self.decide_types(cells)?;
        }
        let written = cells.map_err(Error::msg).and_then(|cells| self.write_row(&cells, text));
        Ok(Some(Record { place: Place::Line(line), fault: written.err().map(|fault| fault.to_string()) }))
    }

    fn may_be_a_bulk(&self) -> bool {
        false
    }
}

/// The keys that lead to a field, from the outermost object on. A name such as `No.` has no object in it.
fn keys(name: &str) -> Vec<&str> {
    // An object of this name would pass for the whole document, and the other columns be dropped.
    let is_one_key = name.split('.').any(str::is_empty) || name.starts_with("_source.");
    if is_one_key { vec![name] } else { name.splitn(MAX_KEYS, '.').collect() }
}

/// Moves the columns of each object up to its first. One that has the object's own name comes before them.
fn gather_objects(columns: &mut [Column]) {
    let mut first_places = BTreeMap::new();
    let mut ranks = Vec::new();
    for Column { name, place, .. } in &*columns {
        let keys = keys(name);
        let first_place = |depth| *first_places.entry(keys[..depth].join(".")).or_insert(*place);
        ranks.push(Vec::from_iter((1..=keys.len()).map(first_place)));
    }
    columns.sort_by_key(|column| &ranks[column.place]);
}

fn read_names(rows: &mut Rows<impl BufRead>) -> Result<Vec<String>> {
    let cells = rows.next().transpose()?.map_or(Ok(Vec::new()), |row| row.cells).map_err(Error::msg)?;
    cells.iter().map(|cell| Ok(str::from_utf8(cell)?.trim().to_owned())).collect()
}

fn commonest_delimiter(start: &[u8]) -> u8 {
    let first_row = start.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let count = |delimiter: &u8| memchr::memchr_iter(*delimiter, first_row).count();
    DELIMITERS.into_iter().max_by_key(count).expect("there are some")
}

fn type_of<'a>(mappings: &'a Value, name: &str) -> Option<&'a str> {
    name.split('.').try_fold(mappings, |parent, key| parent["properties"].get(key))?["type"].as_str()
}

fn kind_of(field_type: &str) -> Kind {
    match field_type {
        "long" => Kind::Whole,
        "byte" | "short" | "integer" | "unsigned_long" | "float" | "double" | "scaled_float" => Kind::Number,
        "boolean" => Kind::Flag,
        _ => Kind::Text,
    }
}

fn guess_kind(cells: &[&[u8]]) -> Kind {
    let all = |test: fn(&[u8]) -> bool| cells.iter().all(|cell| test(cell));
    match cells {
        [] => Kind::Text,
        _ if all(is_flag) => Kind::Flag,
        _ if !all(is_number) => Kind::Text,
        _ if all(is_whole) => Kind::Whole,
        _ => Kind::Number,
    }
}

/// By JSON's rules, so a postcode with a leading zero is none. Nor is a code with more digits than a `long` has.
fn is_number(cell: &[u8]) -> bool {
    let number = str::from_utf8(cell).ok().and_then(|text| text.parse::<Number>().ok());
    number.is_some_and(|number| number.is_i64() || !is_whole(cell))
}

fn is_whole(number: &[u8]) -> bool {
    !number.iter().any(|byte| b".eE".contains(byte))
}

fn has_fraction(cell: &[u8]) -> bool {
    let text = str::from_utf8(cell).unwrap_or_default().trim();
    // A double has no room for the fraction of a large number.
    let decimals = text.split_once('.').map(|(_, rest)| rest).filter(|rest| !rest.contains(['e', 'E']));
    let has_decimals = decimals.is_some_and(|decimals| decimals.bytes().any(|digit| digit != b'0'));
    text.parse::<f64>().is_ok_and(|number| has_decimals || number.fract().abs() > 0.0)
}

fn is_flag(cell: &[u8]) -> bool {
    cell.eq_ignore_ascii_case(b"true") || cell.eq_ignore_ascii_case(b"false")
}

#[test]
fn a_column_has_the_type_of_its_field_or_else_of_its_cells() {
    let csv = "sku;price;zip;new;size;name\n7;12;01067;TRUE;42;\"a;\n\"\"b\"\"\"\n1.5;9.5;10115;;44;\n8;1\n";
    let mappings = json!({"properties": {"size": {"type": "keyword"}}});
    let mut table = Table::new(csv.as_bytes(), None, Some("sku")).unwrap();
    table.take_types(Box::new(move |_| Ok(mappings.clone()))).unwrap();
    let mut next = || {
        let mut text = Vec::new();
        let Record { place, fault } = table.next(&mut text).unwrap()?;
        Some(format!("{place}: {}", fault.unwrap_or(String::from_utf8(text).unwrap())))
    };
    let expected = [
        r#"line 2: {"sku":"7","price":12,"zip":"01067","new":true,"size":"42","name":"a;\n\"b\""}"#,
        r#"line 4: {"sku":"1.5","price":9.5,"zip":"10115","size":"44"}"#,
        "line 5: it has 2 cells, where the first row has 6",
    ];
    assert_eq!(Vec::from_iter(std::iter::from_fn(&mut next)), expected);
}
