//! The tables of `_cat`, as text or as JSON.

use crate::reply::Reply;
use crate::request::Request;
use epochal_dsl::failure::{Failure, Result};
use serde_json::{Map, json};

const JSON_TYPES: [&str; 2] = ["application/json", "application/vnd.opensearch+json"];
const UNITS: [&str; 5] = ["b", "kb", "mb", "gb", "tb"];

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Unknown,
    Text(String),
    Number(u64),
    Size(u64),
}

impl From<&str> for Cell {
    fn from(text: &str) -> Cell {
        Cell::Text(text.into())
    }
}

#[derive(Clone)]
pub struct Table<const N: usize> {
    heads: [&'static str; N],
    pub rows: Vec<[Cell; N]>,
    pub shown: Vec<usize>,
    /// Columns, and whether each descends.
    order: Vec<(usize, bool)>,
    /// Its place in [`UNITS`], if all sizes are to be in one.
    unit: Option<usize>,
    with_heads: bool,
    as_json: bool,
}

impl<const N: usize> Table<N> {
    pub fn new(heads: [&'static str; N], request: &mut Request<'_>) -> Result<Table<N>> {
        let accepted = request.headers.get(hyper::header::ACCEPT).and_then(|it| it.to_str().ok()?.split(';').next());
        let accepts_json =
            accepted.is_some_and(|it| JSON_TYPES.iter().any(|json| it.trim().eq_ignore_ascii_case(json)));
        let params = &mut request.params;
        params.ignore(&["local", "cluster_manager_timeout", "master_timeout"]);
        let column = |name: &str| {
            let unknown = || Failure::illegal(format!("there is no column [{name}], only [{}]", heads.join(", ")));
            heads.iter().position(|head| *head == name).ok_or_else(unknown)
        };
        let key = |key: &str| match key.strip_suffix(":desc") {
            Some(name) => Ok((column(name)?, true)),
            None => Ok((column(key.strip_suffix(":asc").unwrap_or(key))?, false)),
        };
        let is_json = |format: &str| ["text", "json"].contains(&format).then_some(format == "json");
        let table = Table {
            heads,
            rows: Vec::new(),
            shown: params.take("h").map_or(Ok((0..N).collect()), |names| names.split(',').map(column).collect())?,
            order: params.take("s").map_or(Ok(Vec::new()), |keys| keys.split(',').map(key).collect::<Result<_>>())?,
            unit: params.parsed("bytes", &UNITS.join(", "), |unit| UNITS.iter().position(|known| *known == unit))?,
            with_heads: params.flag("v")?.unwrap_or(false),
            as_json: params.parsed("format", &"text or json", is_json)?.unwrap_or(accepts_json),
        };
        if table.shown.len().max(table.order.len()) > N {
            return Err(Failure::illegal(format!("[h] and [s] may each name at most {N} columns")));
        }
        Ok(table)
    }

    pub fn finish(mut self) -> Reply {
        for &(column, descends) in self.order.iter().rev() {
            self.rows.sort_by(|a, b| if descends { b[column].cmp(&a[column]) } else { a[column].cmp(&b[column]) });
        }
        if self.as_json {
            let object = |row: &[Cell; N]| -> Map<_, _> {
                self.shown.iter().map(|&column| (self.heads[column].into(), json!(self.text(&row[column])))).collect()
            };
            return Reply::ok(&self.rows.iter().map(object).collect());
        }
        let heads = self.with_heads.then(|| self.heads.map(String::from));
        let texts = self.rows.iter().map(|row| row.each_ref().map(|cell| self.text(cell).unwrap_or_default()));
        let lines: Vec<[String; N]> = heads.into_iter().chain(texts).collect();
        let widths: [usize; N] =
            std::array::from_fn(|column| lines.iter().map(|line| line[column].chars().count()).fold(0, usize::max));
        let lay_out = |line: &[String; N]| {
            let cells = self.shown.iter().map(|&column| format!("{:1$} ", line[column], widths[column]));
            format!("{}\n", cells.collect::<String>().trim_end())
        };
        Reply::typed("text/plain; charset=UTF-8", lines.iter().map(lay_out).collect::<String>().into_bytes())
    }

    fn text(&self, cell: &Cell) -> Option<String> {
        Some(match (cell, self.unit) {
            (Cell::Unknown, _) => return None,
            (Cell::Text(text), _) => text.clone(),
            (Cell::Number(number), _) => number.to_string(),
            (Cell::Size(bytes), Some(unit)) => (bytes >> (10 * unit)).to_string(),
            (&Cell::Size(bytes), None) => match (bytes.max(1).ilog2() as usize / 10).min(UNITS.len() - 1) {
                0 => format!("{bytes}b"),
                unit => format!("{:.1}{}", bytes as f64 / (1u64 << (10 * unit)) as f64, UNITS[unit]),
            },
        })
    }
}
