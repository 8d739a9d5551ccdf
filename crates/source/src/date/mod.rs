//! Dates, as milliseconds since 1970. This file has OpenSearch's default format.

mod format;
mod pattern;

use crate::decimal::Decimal;
pub use format::{check, parse_in, parse_rare_in, render_in};
use jiff::SignedDuration;
use jiff::civil::{DateTime, date};
use jiff::tz::Offset;

/// OpenSearch's name for the default format.
pub const FORMAT: &str = "strict_date_optional_time||epoch_millis";

const UNIX_EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);
/// The calendar repeats every 400 years, which brings any date within the library's range.
const CYCLE_YEARS: i32 = 400;
const CYCLE_MILLIS: i64 = 146_097 * 86_400_000;
/// As in Java.
const MAX_DIGITS_OF_A_YEAR: usize = 9;

/// What stands in for the parts of the time of day that a date leaves out. A missing month or day is always the first.
#[derive(Clone, Copy, PartialEq)]
pub enum Round {
    /// The start of the day, hour, minute or second.
    Down,
    /// Its last millisecond.
    Up,
}

/// A date that has been read.
#[derive(Clone, Copy)]
pub struct Date {
    /// As if it were in UTC, unless it has an offset.
    pub millis: i64,
    /// Whether it says where it is, so that no other time zone applies.
    pub has_offset: bool,
}

impl Date {
    fn new(local_millis: i64, offset_seconds: Option<i32>) -> Date {
        let millis = local_millis - i64::from(offset_seconds.unwrap_or(0)) * 1000;
        Date { millis, has_offset: offset_seconds.is_some() }
    }

    /// The same so many cycles of the calendar later. As in OpenSearch, it stops at either end of the milliseconds.
    fn after_cycles(self, cycles: i32) -> Date {
        let millis = i128::from(self.millis) + i128::from(cycles) * i128::from(CYCLE_MILLIS);
        Date { millis: millis.clamp(i64::MIN.into(), i64::MAX.into()) as i64, ..self }
    }
}

/// Reads a date. The calendar is tried first, so `2024` is a year, and `20245` a count of milliseconds.
pub fn parse(text: &str, round: Round) -> Option<Date> {
    calendar(Parts::usual(text), round).or_else(|| Some(Date::new(epoch_millis(text)?, None)))
}

/// Writes a date such as `2024-03-05T00:00:00.000Z`.
fn render(millis: i64, offset: Offset) -> String {
    let (year, time) = civil(millis, offset);
    let year = if (0..=9999).contains(&year) { format!("{year:04}") } else { format!("{year:+05}") };
    format!("{year}-{}{}", time.strftime("%m-%dT%H:%M:%S%.3f"), iso_offset(offset))
}

/// `Z`, or such as `+05:30`.
fn iso_offset(offset: Offset) -> String {
    if offset.is_zero() { "Z".into() } else { hours_and_minutes(offset, ":") }
}

fn hours_and_minutes(offset: Offset, separator: &str) -> String {
    let (sign, minutes) = (if offset.is_negative() { '-' } else { '+' }, offset.seconds().abs() / 60);
    format!("{sign}{:02}{separator}{:02}", minutes / 60, minutes % 60)
}

/// The year, and the same day and time in a year that has the same calendar.
fn civil(millis: i64, offset: Offset) -> (i64, DateTime) {
    let millis = millis.saturating_add(i64::from(offset.seconds()) * 1000);
    let time = UNIX_EPOCH.saturating_add(SignedDuration::from_millis(millis.rem_euclid(CYCLE_MILLIS)));
    (i64::from(time.year()) + i64::from(CYCLE_YEARS) * millis.div_euclid(CYCLE_MILLIS), time)
}

fn epoch_millis(text: &str) -> Option<i64> {
    if text.contains(['e', 'E', '+']) {
        return None;
    }
    Decimal::parse(text)?.floor.try_into().ok()
}

/// Reads `yyyy[-MM[-dd]][T[HH[:mm[:ss[.fraction]]][zone]]]`.
fn calendar(mut text: Parts, round: Round) -> Option<Date> {
    let year = text.signed_year(4, 0).or_else(|| text.number("", 4)).or_else(|| Some(-text.number("-", 4)?))?;
    let month = text.number("-", 2);
    let day = month.and_then(|_| text.number("-", 2));
    let hour = text.literal("T").then(|| text.number("", 2)).flatten();
    let minute = hour.and_then(|_| text.number(":", 2));
    let second = minute.and_then(|_| text.number(":", 2));
    let millis = second.and_then(|_| text.fraction());
    let offset = hour.and_then(|_| text.zone(true));
    if !text.rest.is_empty() {
        return None;
    }

    let or = |part: Option<i32>, last| part.unwrap_or(if round == Round::Up { last } else { 0 });
    let month = month.unwrap_or(1) as i8;
    let day = day.unwrap_or(1) as i8;
    let hour = or(hour, 23) as i8;
    let minute = or(minute, 59) as i8;
    let second = or(second, 59) as i8;
    let local = DateTime::new((year % CYCLE_YEARS) as i16, month, day, hour, minute, second, 0).ok()?;
    let millis = local.duration_since(UNIX_EPOCH).as_secs() * 1000 + i64::from(or(millis, 999));
    Some(Date::new(millis, offset).after_cycles(year / CYCLE_YEARS))
}

/// The rest of a date. A part that is not there consumes nothing.
#[derive(Clone, Copy)]
struct Parts<'a> {
    rest: &'a str,
    /// See [`parse_rare_in`].
    may_be_rare: bool,
}

impl Parts<'_> {
    fn usual(text: &str) -> Parts<'_> {
        Parts { rest: text, may_be_rare: false }
    }

    /// A year of a rare date that has a minus and the `fewest` digits or more, or a plus and over four.
    fn signed_year(&mut self, fewest: usize, digits_after: usize) -> Option<i32> {
        match self.rest.as_bytes().first().filter(|_| self.may_be_rare)? {
            b'-' => self.long_year("-", fewest, digits_after).map(|year| -year),
            b'+' => self.long_year("+", 5, digits_after),
            _ => None,
        }
    }

    /// A year of a rare date that has all the digits there are, but for so many of the parts that follow it.
    fn long_year(&mut self, prefix: &str, fewest: usize, digits_after: usize) -> Option<i32> {
        let rest = self.rest.strip_prefix(prefix).filter(|_| self.may_be_rare)?;
        let digits = rest.bytes().take(MAX_DIGITS_OF_A_YEAR + digits_after).take_while(u8::is_ascii_digit).count();
        let width = digits.checked_sub(digits_after).filter(|&width| width >= fewest)?;
        self.number(prefix, width).filter(|&year| year > 0)
    }

    fn literal(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self, prefix: &str, width: usize) -> Option<i32> {
        let (digits, rest) = self.rest.strip_prefix(prefix)?.split_at_checked(width)?;
        let number = digits.chars().try_fold(0, |sum, digit| Some(sum * 10 + digit.to_digit(10)? as i32))?;
        self.rest = rest;
        Some(number)
    }

    /// One to nine digits after a point or comma, in milliseconds.
    fn fraction(&mut self) -> Option<i32> {
        let prefix = if self.rest.starts_with(',') { "," } else { "." };
        (1..=9).rev().find_map(|width| self.millis(prefix, width))
    }

    /// A fraction of a second that has so many digits.
    fn millis(&mut self, prefix: &str, width: usize) -> Option<i32> {
        Some(self.number(prefix, width)? * 10_i32.pow(9 - width as u32) / 1_000_000)
    }

    /// `Z`, `UTC`, or an offset of `HH`, `HHmm` or `HH:mm`, in seconds. In a rare date, it may be `HH:mm:ss` if it `takes_seconds`.
    fn zone(&mut self, takes_seconds: bool) -> Option<i32> {
        if self.literal("Z") || self.literal("UTC") {
            return Some(0);
        }
        let mut rest = *self;
        let (prefix, sign) = if self.rest.starts_with('-') { ("-", -1) } else { ("+", 1) };
        let hours = rest.number(prefix, 2)?;
        let minutes = rest.number(":", 2);
        let seconds =
            minutes.filter(|_| takes_seconds && self.may_be_rare).and_then(|_| rest.number(":", 2)).unwrap_or(0);
        let minutes = minutes.or_else(|| rest.number("", 2)).unwrap_or(0);
        let offset = (hours * 60 + minutes) * 60 + seconds;
        (minutes < 60 && seconds < 60 && offset <= 18 * 3600).then(|| {
            *self = rest;
            sign * offset
        })
    }
}
