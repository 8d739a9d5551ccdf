//! The `format` of a date field: names of OpenSearch's and patterns, with `||` between them.

use super::pattern::Pattern;
use super::{Date, Parts, Round, calendar, epoch_millis, render};
use crate::excerpt;
use crate::mapping::invalid;
use epochal_model::Error;
use jiff::Timestamp;
use jiff::tz::{Offset, TimeZone};

const MAX_FORMAT_BYTES: usize = 256;
/// Every bucket of an aggregation may repeat it.
const MAX_PATTERN_BYTES: usize = 64;

/// Only these have the letters `f`, for a fraction of any length, and `o`, for an offset. Those with separators may have
/// `strict_` before their names, and otherwise need no leading zeros.
const NAMED: &[(&str, &str)] = &[
    ("basic_date", "uuuuMMdd"),
    ("basic_date_time", "uuuuMMdd'T'HHmmss.fffo"),
    ("basic_date_time_no_millis", "uuuuMMdd'T'HHmmsso"),
    ("basic_ordinal_date", "uuuuDDD"),
    ("basic_time", "HHmmss.fffo"),
    ("basic_time_no_millis", "HHmmsso"),
    ("date", "uuuu[-MM[-dd]]"),
    ("date_hour", "uuuu-MM-dd'T'HH"),
    ("date_hour_minute", "uuuu-MM-dd'T'HH:mm"),
    ("date_hour_minute_second", "uuuu-MM-dd'T'HH:mm:ss"),
    ("date_hour_minute_second_fraction", "uuuu-MM-dd'T'HH:mm:ss.fff"),
    ("date_hour_minute_second_millis", "uuuu-MM-dd'T'HH:mm:ss.fff"),
    ("date_optional_time", "uuuu[-MM[-dd]]['T'HH[:mm[:ss[.fff]]][o]]"),
    ("date_time", "uuuu-MM-dd'T'HH:mm:ss[.fff]o"),
    ("date_time_no_millis", "uuuu-MM-dd'T'HH:mm:sso"),
    ("hour", "HH"),
    ("hour_minute", "HH:mm"),
    ("hour_minute_second", "HH:mm:ss"),
    ("hour_minute_second_fraction", "HH:mm:ss.fff"),
    ("hour_minute_second_millis", "HH:mm:ss.fff"),
    ("ordinal_date", "uuuu-DDD"),
    ("time", "HH:mm:ss.fffo"),
    ("time_no_millis", "HH:mm:sso"),
    ("year", "uuuu"),
    ("year_month", "uuuu-MM"),
    ("year_month_day", "uuuu[-MM[-dd]]"),
];

#[derive(Clone, Copy)]
enum Format<'a> {
    Iso,
    Millis,
    Seconds,
    Named(Pattern<'a>),
    Own(Pattern<'a>),
}

pub fn check(formats: &str) -> Result<(), Error> {
    if formats.len() > MAX_FORMAT_BYTES {
        return Err(invalid(format!("a date's [format] is limited to {MAX_FORMAT_BYTES} bytes")));
    }
    each(formats).try_for_each(|format| match format {
        Format::Own(pattern) if pattern.text.len() > MAX_PATTERN_BYTES || !pattern.is_valid() => {
            Err(invalid(format!("the date [format] [{}] is not supported", excerpt(pattern.text))))
        }
        _ => Ok(()),
    })
}

/// By the first format that fits.
pub fn parse_in(formats: &str, text: &str, round: Round) -> Option<Date> {
    by_first_that_fits(formats, Parts::usual(text), round)
}

/// The same for a date whose year has a sign or more digits, or whose offset has seconds. It is tried last, so that every
/// date which earlier releases took keeps its meaning.
#[cold]
pub fn parse_rare_in(formats: &str, text: &str, round: Round) -> Option<Date> {
    by_first_that_fits(formats, Parts { rest: text, may_be_rare: true }, round)
}

fn by_first_that_fits(formats: &str, text: Parts, round: Round) -> Option<Date> {
    each(formats).find_map(|format| match format {
        Format::Iso => calendar(text, round),
        Format::Millis => Some(Date::new(epoch_millis(text.rest)?, None)),
        Format::Seconds => Some(Date::new(epoch_seconds(text.rest, round)?, None)),
        Format::Named(pattern) | Format::Own(pattern) => pattern.parse(text, round),
    })
}

/// In the first format.
pub fn render_in(formats: &str, millis: i64, zone: &TimeZone) -> String {
    let offset = Timestamp::from_second(millis.div_euclid(1000)).map_or(Offset::UTC, |time| zone.to_offset(time));
    match each(formats).next().unwrap_or(Format::Iso) {
        Format::Iso => render(millis, offset),
        Format::Millis => millis.to_string(),
        Format::Seconds => (millis as f64 / 1000.0).to_string(),
        Format::Named(pattern) | Format::Own(pattern) => {
            pattern.render(millis, offset, zone.iana_name().filter(|&name| name != "UTC"))
        }
    }
}

fn each(formats: &str) -> impl Iterator<Item = Format<'_>> {
    formats.split("||").map(|text| match text {
        "strict_date_optional_time" | "strict_date_optional_time_nanos" | "iso8601" => Format::Iso,
        "epoch_millis" => Format::Millis,
        "epoch_second" => Format::Seconds,
        _ => {
            let strict = text.strip_prefix("strict_");
            let is_lenient = strict.is_none() && !text.starts_with("basic_");
            match NAMED.iter().find(|(name, _)| *name == strict.unwrap_or(text)) {
                Some(&(_, text)) => Format::Named(Pattern { text, is_lenient }),
                None => Format::Own(Pattern { text, is_lenient: false }),
            }
        }
    })
}

fn epoch_seconds(text: &str, round: Round) -> Option<i64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if !(1..20).contains(&whole.len()) || whole == "-" || fraction.len() > 9 || !fraction.is_ascii() {
        return None;
    }
    let padded = format!("{fraction:0<4}");
    let millis = epoch_millis(&format!("{whole}{}.{}", &padded[..3], &padded[3..]))?;
    millis.checked_add(if fraction.is_empty() && round == Round::Up { 999 } else { 0 })
}
