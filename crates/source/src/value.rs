//! Numbers, dates and booleans: from documents and queries to their [encoding](epochal_model::number), and back.

use crate::date::{self, Date, Round};
use crate::decimal::Decimal;
use crate::excerpt;
use epochal_model::{Error, ErrorKind, Field, FieldKind, FieldOption, GeoPoint, Precision, number};
use jiff::tz::TimeZone;
use serde_json::Value as Json;
use std::borrow::Cow;
use std::ops::{Bound, RangeInclusive};

/// How a field's values are written. A [`FieldKind`] alone stands for its usual way.
#[derive(Clone, Copy)]
pub struct Notation<'a> {
    kind: FieldKind,
    date_format: Option<&'a str>,
    /// Only if its kind does not say it.
    precision: Option<Precision>,
    takes_rare_dates: bool,
}

impl From<FieldKind> for Notation<'_> {
    fn from(kind: FieldKind) -> Self {
        Notation::new(kind, None)
    }
}

impl<'a> From<&'a Field> for Notation<'a> {
    #[inline]
    fn from(field: &'a Field) -> Self {
        Notation { precision: coarser_precision(field), ..Notation::new(field.kind, field.date_format()) }
    }
}

impl<'a> Notation<'a> {
    /// For a field's kind, and its format if it has one.
    pub fn new(kind: FieldKind, date_format: Option<&'a str>) -> Notation<'a> {
        Notation { kind, date_format, precision: None, takes_rare_dates: true }
    }

    /// With another format for dates, if one is given.
    pub fn with_date_format(self, format: Option<&'a str>) -> Result<Notation<'a>, Error> {
        format.map(date::check).transpose()?;
        Ok(Notation { date_format: format.or(self.date_format), ..self })
    }

    /// Reads a date by the first format that fits.
    #[inline]
    pub fn parse_date(self, text: &str, round: Round) -> Result<Date, Error> {
        let usual = match self.date_format {
            None => date::parse(text, round),
            Some(format) => date::parse_in(format, text, round),
        };
        let format = self.date_format.unwrap_or(date::FORMAT);
        let rare = || self.takes_rare_dates.then(|| date::parse_rare_in(format, text, round))?;
        usual.or_else(rare).ok_or_else(|| not_a_date(text, format))
    }

    /// Writes a date in the first format, as the clocks of a zone show it.
    pub fn render_date(self, millis: i64, zone: &TimeZone) -> String {
        date::render_in(self.date_format.unwrap_or(date::FORMAT), millis, zone)
    }
}

/// Reads a string, number or boolean of a query as a keyword, or as a text to analyze.
pub fn parse_keyword(value: &Json) -> Result<Cow<'_, str>, Error> {
    match value {
        Json::String(text) => Ok(text.into()),
        Json::Number(_) | Json::Bool(_) => Ok(value.to_string().into()),
        _ => Err(unfit(&value.to_string(), "is not a string, a number or a boolean")),
    }
}

/// The encoded numbers that a `term` query matches. There are none for a fraction on a field of whole numbers, and
/// many for a date that leaves out part of the time of day.
pub fn parse_term<'a>(notation: impl Into<Notation<'a>>, value: &Json) -> Result<Option<RangeInclusive<i64>>, Error> {
    parse_range(notation, Bound::Included(value), Bound::Included(value))
}

/// The encoded numbers that a `range` query matches, if any.
pub fn parse_range<'a>(
    notation: impl Into<Notation<'a>>,
    lower: Bound<&Json>,
    upper: Bound<&Json>,
) -> Result<Option<RangeInclusive<i64>>, Error> {
    let notation = notation.into();
    let bracket = |value, round| match notation.precision {
        // A bound is rounded as the values are, so that each document is found by its own number.
        Some(precision) => rounded(precision, &parse_keyword(value)?).map(|number| (number, number)),
        None => bracket(notation, &parse_keyword(value)?, round),
    };
    let first = match lower {
        Bound::Included(value) => Some(bracket(value, Round::Down)?.1),
        Bound::Excluded(value) => bracket(value, Round::Up)?.0.checked_add(1),
        Bound::Unbounded => Some(i64::MIN),
    };
    let last = match upper {
        Bound::Included(value) => Some(bracket(value, Round::Up)?.0),
        Bound::Excluded(value) => bracket(value, Round::Down)?.1.checked_sub(1),
        Bound::Unbounded => Some(i64::MAX),
    };
    Ok(first.zip(last).map(|(first, last)| first..=last).filter(|range| !range.is_empty()))
}

/// Reads back a hit's sort value, or gives `None` if no stored value can equal it. This also takes what no document
/// may hold but a hit may show: the extremes that stand for a missing value, and booleans as 0 and 1.
pub fn parse_number<'a>(notation: impl Into<Notation<'a>>, value: &Json) -> Result<Option<i64>, Error> {
    let notation @ Notation { kind, .. } = notation.into();
    let text = parse_keyword(value)?;
    let kind = match (kind, &*text) {
        (FieldKind::Float | FieldKind::Double, "Infinity") => return Ok(Some(number::from_f64(f64::INFINITY))),
        (FieldKind::Float | FieldKind::Double, "-Infinity") => return Ok(Some(number::from_f64(f64::NEG_INFINITY))),
        (FieldKind::Integer, _) => FieldKind::Long,
        (FieldKind::Date | FieldKind::Boolean, _) if value.is_number() => FieldKind::Long,
        _ => kind,
    };
    let (floor, ceiling) = bracket(Notation { kind, ..notation }, &text, Round::Down)?;
    Ok((floor == ceiling).then_some(floor))
}

/// An encoded number as the key of a bucket.
pub fn render_number(kind: FieldKind, number: i64) -> Json {
    match (kind, number::to_f64(number)) {
        (FieldKind::Float | FieldKind::Double, f64::INFINITY) => "Infinity".into(),
        (FieldKind::Float | FieldKind::Double, f64::NEG_INFINITY) => "-Infinity".into(),
        (FieldKind::Float | FieldKind::Double, float) => float.into(),
        (FieldKind::UnsignedLong, _) => number::to_u64(number).into(),
        _ => number.into(),
    }
}

/// An encoded number as a hit's sort value, where a `float` has only the digits that single precision needs.
pub fn render_sort_value(kind: FieldKind, number: i64) -> Json {
    let shortest = || (number::to_f64(number) as f32).to_string().parse().map_or(number, number::from_f64);
    render_number(kind, if kind == FieldKind::Float { shortest() } else { number })
}

/// The `key_as_string` that the buckets of dates and booleans have.
pub fn key_as_string<'a>(notation: impl Into<Notation<'a>>, number: i64) -> Option<String> {
    let notation = notation.into();
    match notation.kind {
        FieldKind::Date => Some(notation.render_date(number, &TimeZone::UTC)),
        FieldKind::Boolean => Some((number != 0).to_string()),
        _ => None,
    }
}

/// Encodes a value of a document, given as the text of a string, number or boolean.
/// Fractions of whole numbers are cut off, and an empty number is as good as null.
#[inline]
pub(crate) fn coerce(field: &Field, text: &str) -> Result<Option<i64>, Error> {
    let kind = field.kind;
    match kind {
        FieldKind::GeoPoint => Ok(crate::geo::from_text(text).map(GeoPoint::encode)),
        FieldKind::Boolean if text.is_empty() => Ok(Some(0)),
        FieldKind::Integer | FieldKind::Long | FieldKind::Float | FieldKind::Double if text.is_empty() => Ok(None),
        FieldKind::UnsignedLong if text.is_empty() => Ok(None),
        FieldKind::Integer | FieldKind::Long => {
            let (floor, ceiling) = whole(kind, text)?;
            if let Some(bits) = field.bits().filter(|bits| floor < -(1 << (bits - 1)) || ceiling >= 1 << (bits - 1)) {
                return Err(unfit(text, &format!("is out of range for {bits} bits")));
            }
            Ok(Some(if floor < 0 { ceiling } else { floor }))
        }
        FieldKind::Date => {
            let notation = Notation { takes_rare_dates: field.has(&FieldOption::TakesRareDates), ..field.into() };
            Ok(Some(notation.parse_date(text, Round::Down)?.millis))
        }
        _ => match coarser_precision(field) {
            Some(precision) => rounded(precision, text).map(Some),
            None => Ok(Some(bracket(field.into(), text, Round::Down)?.0)),
        },
    }
}

#[inline]
fn coarser_precision(field: &Field) -> Option<Precision> {
    Precision::of(field).filter(|precision| !matches!(precision, Precision::Single | Precision::Double))
}

fn rounded(precision: Precision, text: &str) -> Result<i64, Error> {
    let given = number::to_f64(finite(text, text.trim().parse().ok())?);
    finite(text, Some(precision.round(given)))
}

/// The nearest encoded numbers at or below, and at or above, a value. They differ only around a fraction.
fn bracket(notation @ Notation { kind, .. }: Notation, text: &str, round: Round) -> Result<(i64, i64), Error> {
    let exact = match kind {
        FieldKind::Integer | FieldKind::Long | FieldKind::UnsignedLong => return whole(kind, text),
        FieldKind::Float | FieldKind::Double if text == "-0" => number::from_f64(0.0),
        FieldKind::Float => finite(text, text.trim().parse::<f32>().ok().map(f64::from))?,
        FieldKind::Double => finite(text, text.trim().parse().ok())?,
        FieldKind::Date => notation.parse_date(text, round)?.millis,
        FieldKind::Boolean => text.parse::<bool>().map_err(|_| unfit(text, "is neither [true] nor [false]"))?.into(),
        FieldKind::GeoPoint => return Err(unfit(text, "cannot be compared with points; use a geo query")),
        FieldKind::Text | FieldKind::Keyword => return Err(unfit(text, "cannot be a number in a field of strings")),
    };
    Ok((exact, exact))
}

fn whole(kind: FieldKind, text: &str) -> Result<(i64, i64), Error> {
    let Decimal { floor, ceiling } = Decimal::parse(text.trim_ascii()).ok_or_else(|| unfit(text, "is not a number"))?;
    let (min, max, problem): (i128, i128, _) = match kind {
        FieldKind::Integer => (i32::MIN.into(), i32::MAX.into(), "is out of range for an integer"),
        FieldKind::UnsignedLong => (0, u64::MAX.into(), "is out of range for an unsigned long"),
        _ => (i64::MIN.into(), i64::MAX.into(), "is out of range for a long"),
    };
    let encode =
        |value: i128| if kind == FieldKind::UnsignedLong { number::from_u64(value as u64) } else { value as i64 };
    if min <= floor && ceiling <= max { Ok((encode(floor), encode(ceiling))) } else { Err(unfit(text, problem)) }
}

fn finite(text: &str, float: Option<f64>) -> Result<i64, Error> {
    match float {
        Some(float) if float.is_finite() => Ok(number::from_f64(float)),
        Some(_) => Err(unfit(text, "is out of range: only finite values are supported")),
        None => Err(unfit(text, "is not a number")),
    }
}

fn not_a_date(text: &str, format: &str) -> Error {
    if text.starts_with("now") || text.contains("||") {
        unfit(text, "uses date math, which only a range takes: give the date itself")
    } else {
        unfit(text, &format!("is not a date in the format [{format}]"))
    }
}

#[cold]
fn unfit(text: &str, problem: &str) -> Error {
    ErrorKind::IllegalArgument.because(format!("value [{}] {problem}", excerpt(text)))
}
