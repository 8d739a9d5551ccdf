//! Reads a date as people and spreadsheets write it, and spells it as ISO 8601 does.

use epochal_model::FieldKind;
use epochal_source::{Notation, Round};
use jiff::civil::Date;
use jiff::fmt::strtime;
use std::ops::Range;

/// A year of two digits is in the last century from this one on, as POSIX has it.
const PIVOT_YEAR: i16 = 69;
const USUAL_YEARS: Range<i16> = 1700..2200;
/// From April 1970 to the year 2286.
const USUAL_MILLIS: Range<f64> = 1e10..1e13;
/// The years 1 and 9999 are further than this from 1970, and the fourteen digits of a usual day and time are less.
const LEAST_MILLIS_FOR_NEVER: f64 = 6e13;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/01/2024
    Dmy,
    /// 01/31/2024
    Mdy,
}

#[derive(PartialEq)]
pub struct Moment {
    pub iso: String,
    /// Then it may be no date at all, or begin with its year.
    pub has_short_year: bool,
}

/// Whether a field of dates takes it as it is.
pub fn is_iso(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0'..=b'9', _, _, _, b'-', ..])
        && Notation::from(FieldKind::Date).parse_date(text, Round::Down).is_ok()
}

/// Whether it is what a spreadsheet shows for a day between 1970 and 2050, in a cell that is not formatted as a date.
pub fn may_be_serial(text: &str) -> bool {
    text.parse().is_ok_and(|days: f64| (25_569.0..54_789.0).contains(&days))
}

/// The day that eight digits such as `20240131` stand for.
pub fn parse_compact(text: &str) -> Option<String> {
    let day = Date::strptime("%Y%m%d", text).ok().filter(|day| text.len() == 8 && USUAL_YEARS.contains(&day.year()))?;
    Some(day.to_string())
}

/// Whether it is a number that a field of dates would take for milliseconds, though it hardly counts those. It may count
/// seconds or days, or be the digits of a date.
pub fn passes_for_millis(text: &str) -> bool {
    let Ok(number) = text.parse::<f64>() else { return false };
    let is_year = text.len() == 4 && text.parse::<u16>().is_ok();
    let has_a_day = text.len() == 12 && text.get(..8).and_then(parse_compact).is_some();
    let are_millis = number == 0.0 || USUAL_MILLIS.contains(&number.abs()) || number.abs() >= LEAST_MILLIS_FOR_NEVER;
    !is_year && (has_a_day || !are_millis)
}

/// Whether a date of ISO 8601 is so far off that it may be a code. Databases write the years 1 and 9999 for "never".
pub fn is_remote(iso: &str) -> bool {
    iso.get(..4)
        .and_then(|year| year.parse().ok())
        .is_some_and(|it| !USUAL_YEARS.contains(&it) && ![1, 9999].contains(&it))
}

/// The order matters only for three numbers, of which the last is the year.
pub fn parse(text: &str, order: DateOrder) -> Option<Moment> {
    let is_joint = |it: char| "/-., ".contains(it);
    let (first, rest) = split_run(text, |it| it.is_ascii_alphanumeric());
    let (joint, rest) = split_run(rest, is_joint);
    let (second, rest) = split_run(rest, |it| it.is_ascii_alphanumeric());
    let (next_joint, rest) = split_run(rest, is_joint);
    let (third, time) = split_run(rest, |it| it.is_ascii_digit());
    let small = |digits: &str| digits.parse::<i8>().ok().filter(|_| digits.len() <= 2);
    let are_alike = joint == next_joint && ["/", "-", "."].contains(&joint);
    let (year, month, day) = match (small(first), small(second)) {
        _ if third.is_empty() => return None,
        (Some(day), None) => (third, month_called(second)?, day),
        (None, Some(month)) if are_alike && first.parse::<u16>().is_ok() => (first, month, small(third)?),
        (None, Some(day)) => (third, month_called(first)?, day),
        // Such as the version 1.2.10.
        _ if !are_alike || joint != "/" && third.len() == 2 && first.len() + second.len() < 4 => return None,
        (day, month) if order == DateOrder::Dmy => (third, month?, day?),
        (month, day) => (third, month?, day?),
    };
    let has_short_year = year.len() == 2;
    let year = match year.parse().ok()? {
        year @ 0..PIVOT_YEAR if has_short_year => 2000 + year,
        year if has_short_year => 1900 + year,
        year @ 1000.. => year,
        _ => return None,
    };
    let day = Date::new(year, month, day).ok()?;
    let iso = if time.is_empty() { day.to_string() } else { format!("{day}T{}", time_of_day(time)?) };
    is_iso(&iso).then_some(Moment { iso, has_short_year })
}

fn split_run(text: &str, belongs: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|it| !belongs(it)).unwrap_or(text.len()))
}

fn month_called(name: &str) -> Option<i8> {
    strtime::parse(if name.len() == 3 { "%b" } else { "%B" }, name).ok()?.month()
}

/// Keeps the seconds and the offset, if it has them.
fn time_of_day(text: &str) -> Option<String> {
    let (hour, rest) = text.strip_prefix([' ', 'T', ','])?.trim_start().split_once(':')?;
    let (minutes, suffix) = split_run(rest, |it| it.is_ascii_digit() || ":.".contains(it));
    let (hour, offset) = match (hour.parse::<u8>().ok()?, suffix.trim_start()) {
        (hour @ 1..=12, "AM" | "am") => (hour % 12, ""),
        (hour @ 1..=12, "PM" | "pm") => (hour % 12 + 12, ""),
        (hour, "UTC" | "GMT") => (hour, "Z"),
        other => other,
    };
    Some(format!("{hour:02}:{minutes}{offset}"))
}

#[test]
fn each_spelling_gives_its_moment() {
    for (text, iso) in [
        ("1/2/2024", "2024-01-02"),
        ("1.2.2024", "2024-01-02"),
        ("2024/1/31", "2024-01-31"),
        ("31-Jan-99", "1999-01-31"),
        ("January 31, 2024 12:05 AM", "2024-01-31T00:05"),
        ("1/31/24 2:05:09 PM", "2024-01-31T14:05:09"),
        ("2024-01-31 10:30:00.25 -0500", "2024-01-31T10:30:00.25-0500"),
        ("2024-01-31 10:30:00 UTC", "2024-01-31T10:30:00Z"),
    ] {
        assert_eq!(parse(text, DateOrder::Mdy).expect(text).iso, iso);
    }
    for text in
        ["31/1/2024", "2/30/2024", "1.2.10", "1/2", "1/2/345", "1 2 2024", "1/2/2024 sale", "1/2/2024 25:00", ""]
    {
        assert!(parse(text, DateOrder::Mdy).is_none(), "{text}");
    }
}
