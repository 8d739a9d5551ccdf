//! Writes a cell of a table as a value of JSON.

use super::date::{self, DateOrder};
use super::number::{DecimalMark, Number, unguarded};
use anyhow::{Context, Result, bail, ensure};

/// How the cells of a column become values.
#[derive(Clone)]
pub enum Conversion {
    /// Only in text is a mark such as `n/a` a value too.
    Text,
    /// The same, where a field of whole numbers indexes it too.
    TextWithoutFractions,
    Boolean,
    Number {
        mark: DecimalMark,
        /// The one unit or currency that a number may have, and loses.
        unit: String,
        must_be_whole: bool,
        /// It is the id too.
        keeps_spelling: bool,
        /// A keyword indexes it too, so a whole number with leading zeros stays as it is spelled.
        keeps_zeros: bool,
    },
    Date(DateOrder),
    /// A date, whose field says how it is spelled.
    OwnFormat,
    /// Numbers in brackets, as pandas and pgvector write them.
    Vector,
}

const CUTS_A_FRACTION: &str = "has a fraction, which its field of whole numbers would cut off; create the index first, \
    with a float, or give --cut-fractions";

impl Conversion {
    /// The error goes on from the column's name.
    pub fn write(&self, cell: &str, json: &mut Vec<u8>) -> Result<()> {
        let bare = cell.trim();
        match self {
            Conversion::Text | Conversion::OwnFormat => serde_json::to_writer(json, cell)?,
            Conversion::TextWithoutFractions => {
                ensure!(!bare.parse::<f64>().is_ok_and(|it| it.is_finite() && it.fract() != 0.0), CUTS_A_FRACTION);
                serde_json::to_writer(json, cell)?;
            }
            Conversion::Boolean => match &*bare.to_ascii_lowercase() {
                "true" | "t" | "yes" | "y" | "1" => json.extend(b"true"),
                "false" | "f" | "no" | "n" | "0" => json.extend(b"false"),
                _ => bail!("is neither true nor false: {bare:.64}"),
            },
            Conversion::Number { mark, unit, must_be_whole, keeps_spelling, keeps_zeros } => {
                let bare = unguarded(bare);
                // Such a cell as `8.` makes no column one of numbers, since it may be an ordinal. But a field of numbers takes it.
                let whole = bare.strip_suffix(if *mark == DecimalMark::Point { '.' } else { ',' });
                let whole = whole.and_then(|whole| Number::parse(whole, *mark)).filter(|it| !it.has_mark());
                let number = Number::parse(bare, *mark).or(whole).filter(|it| it.unit.is_empty() || it.unit == unit);
                let number = number.with_context(|| format!("is not a number: {bare:.64}"))?;
                ensure!(!(*must_be_whole && number.has_fraction()), CUTS_A_FRACTION);
                let whole = must_be_whole.then(|| number.to_whole()).flatten();
                let plain = whole.map_or_else(|| number.to_json(), |whole| whole.to_string());
                let has_zeros = plain != bare && bare.bytes().all(|it| it.is_ascii_digit());
                match *keeps_spelling || *keeps_zeros && has_zeros {
                    true => serde_json::to_writer(json, cell)?,
                    false => json.extend(plain.as_bytes()),
                }
            }
            Conversion::Vector => {
                let vector = serde_json::from_str::<Vec<serde_json::Number>>(bare).ok();
                let vector = vector.with_context(|| format!("is not a vector such as [0.5, -1]: {bare:.64}"))?;
                serde_json::to_writer(json, &vector)?;
            }
            Conversion::Date(_) if date::is_iso(bare) => serde_json::to_writer(json, bare)?,
            Conversion::Date(order) => {
                // The field would take it for milliseconds, and so for the first minutes of 1970.
                let is_serial = date::may_be_serial(bare);
                ensure!(!is_serial, "is a spreadsheet's number for a day, {bare}; format that column as dates");
                let iso = date::parse(bare, *order).map(|it| it.iso).or_else(|| date::parse_compact(bare));
                ensure!(
                    iso.is_some() || !date::passes_for_millis(bare),
                    "would be taken for {bare} milliseconds since 1970; write it as 2024-01-31T10:30"
                );
                serde_json::to_writer(json, iso.as_deref().unwrap_or(bare))?;
            }
        }
        Ok(())
    }
}
