//! Reads every date of a search: in a `format`, in a `time_zone`, or such as `now-7d/d` and `2025-01-31||+1M`.
//! Times are milliseconds since 1970.

use crate::failure::Result;
use crate::json;
use crate::meter::Meter;
use epochal_model::FieldKind;
use epochal_source::{Notation, Round, parse_keyword};
use jiff::civil::{Date, Time};
use jiff::tz::{Offset, TimeZone};
use jiff::{Span, Timestamp, Unit, ZonedDateTime};
use serde_json::Value as Json;

const MAX_BYTES: usize = 256;

/// What a request's dates are read by.
pub struct DateReader<'a> {
    /// How the dates are written.
    pub notation: Notation<'a>,
    /// For rounding, and for dates that have no offset of their own. As in OpenSearch, counts from 1970 are among those.
    pub zone: Option<TimeZone>,
    /// It says what `now` means.
    pub meter: Meter<'a>,
}

/// Which end of its span a rounded or incomplete date stands for.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    /// The period's beginning.
    First,
    /// The period's end.
    Last,
}

impl<'a> DateReader<'a> {
    /// A reader for a request that names no time zone.
    pub fn in_utc(format: Option<&'a str>, meter: Meter<'a>) -> DateReader<'a> {
        DateReader { notation: Notation::new(FieldKind::Date, format), zone: None, meter }
    }

    /// A JSON number is read as its digits are. Where it is milliseconds in any format, the caller sees to that.
    pub fn read(&self, date: &Json, end: End) -> Result<i64> {
        let text = parse_keyword(date)?;
        let time = match (text.strip_prefix("now"), text.split_once("||")) {
            (Some(steps), _) => self.follow(self.meter.now(), steps, end),
            (None, Some((anchor, steps))) => self.follow(self.plain(anchor, End::First)?, steps, end),
            (None, None) => return self.plain(&text, end),
        };
        time.ok_or_else(|| {
            json::expected("date math", "like [now-7d/d], with the units y, M, w, d, h, m and s, and in range", date)
        })
    }

    fn plain(&self, text: &str, end: End) -> Result<i64> {
        let date = self.notation.parse_date(text, if end == End::First { Round::Down } else { Round::Up })?;
        let time = date.millis;
        match &self.zone {
            Some(zone) if !date.has_offset => {
                let shown = Timestamp::from_millisecond(time).map(|time| Offset::UTC.to_datetime(time));
                match shown.and_then(|shown| zone.to_timestamp(shown)) {
                    Ok(time) => Ok(time.as_millisecond()),
                    // A count that stands for "never" or "always" is beyond every calendar.
                    Err(_) => Ok(time),
                }
            }
            _ => Ok(time),
        }
    }

    fn follow(&self, anchor: i64, mut steps: &str, end: End) -> Option<i64> {
        if steps.len() > MAX_BYTES {
            return None;
        }
        let zone = self.zone.clone().unwrap_or(TimeZone::UTC);
        let mut time = Timestamp::from_millisecond(anchor).ok()?.to_zoned_datetime(zone);
        while !steps.is_empty() {
            let (step, rest) = steps.split_at(steps.find(|letter: char| letter.is_ascii_alphabetic())?);
            let unit = unit(rest.as_bytes()[0])?;
            time = match step {
                "/" if end == End::First => round_down(&time, unit)?,
                "/" => add(&add(&round_down(&time, unit)?, 1, unit)?, -1, Unit::Millisecond)?,
                "+" => add(&time, 1, unit)?,
                "-" => add(&time, -1, unit)?,
                _ if step.starts_with(['+', '-']) => add(&time, step.parse().ok()?, unit)?,
                _ => return None,
            };
            steps = &rest[1..];
        }
        Some(time.timestamp().as_millisecond())
    }
}

fn unit(letter: u8) -> Option<Unit> {
    Some(match letter {
        b'y' => Unit::Year,
        b'M' => Unit::Month,
        b'w' => Unit::Week,
        b'd' => Unit::Day,
        b'h' | b'H' => Unit::Hour,
        b'm' => Unit::Minute,
        b's' => Unit::Second,
        _ => return None,
    })
}

fn add(time: &ZonedDateTime, count: i64, unit: Unit) -> Option<ZonedDateTime> {
    let span = match unit {
        Unit::Year => Span::new().try_years(count),
        Unit::Month => Span::new().try_months(count),
        Unit::Week => Span::new().try_weeks(count),
        Unit::Day => Span::new().try_days(count),
        Unit::Hour => Span::new().try_hours(count),
        Unit::Minute => Span::new().try_minutes(count),
        Unit::Second => Span::new().try_seconds(count),
        _ => Span::new().try_milliseconds(count),
    };
    match unit {
        Unit::Year | Unit::Month | Unit::Week | Unit::Day => on(time, time.date().checked_add(span.ok()?).ok()?),
        _ => time.checked_add(span.ok()?).ok(),
    }
}

/// The same time on another day. If that day has it twice, this is the one with the same offset, as in OpenSearch.
fn on(time: &ZonedDateTime, day: Date) -> Option<ZonedDateTime> {
    time.with().date(day).build().ok()
}

fn round_down(time: &ZonedDateTime, unit: Unit) -> Option<ZonedDateTime> {
    // Of two midnights, this is the one that has the offset of the time itself, as in OpenSearch.
    let midnight = |day: &ZonedDateTime| day.with().time(Time::midnight()).build();
    let start = match unit {
        Unit::Year => midnight(&on(time, time.date().first_of_year())?),
        Unit::Month => midnight(&on(time, time.date().first_of_month())?),
        Unit::Week => midnight(&add(time, (-time.weekday().to_monday_zero_offset()).into(), Unit::Day)?),
        Unit::Day => midnight(time),
        Unit::Hour => time.with().minute(0).second(0).subsec_nanosecond(0).build(),
        Unit::Minute => time.with().second(0).subsec_nanosecond(0).build(),
        _ => time.with().subsec_nanosecond(0).build(),
    };
    start.ok()
}

/// Reads a time zone.
pub fn zone(name: &str, json: Json) -> Result<TimeZone> {
    let zone = json.as_str().and_then(named_or_fixed);
    zone.ok_or_else(|| json::expected(name, "a zone such as [Europe/Paris] or [+01:00]", &json))
}

/// The zones that Java knows. POSIX rules are not among them: their changes can contradict their offsets, and they take
/// `UTC+1` to be west of Greenwich.
fn named_or_fixed(text: &str) -> Option<TimeZone> {
    let offset = ["UTC", "UT", "GMT"].iter().find_map(|prefix| text.strip_prefix(prefix)).unwrap_or(text);
    let parse = |offset: &str| jiff::fmt::temporal::DateTimeParser::new().parse_time_zone(offset).ok();
    match offset.as_bytes() {
        _ if matches!(text, "Z" | "UT") => Some(TimeZone::UTC),
        [b'+' | b'-', _] => parse(&format!("{}0{}", &offset[..1], &offset[1..])),
        [b'+' | b'-', ..] => parse(offset),
        _ => TimeZone::get(text).ok(),
    }
}

#[test]
fn a_zone_is_a_name_or_an_offset() {
    let hours = |text| Some(named_or_fixed(text)?.to_offset(Timestamp::UNIX_EPOCH).seconds() / 3600);
    assert_eq!(["Z", "UTC", "GMT", "UT", "GMT0"].map(hours), [Some(0); 5]);
    assert_eq!(["Europe/Paris", "+01:00", "+0100", "+1", "UTC+1", "GMT+01:00", "Etc/GMT-1"].map(hours), [Some(1); 7]);
    assert_eq!(["EST5EDT", "-05"].map(hours), [Some(-5); 2]);
    assert_eq!(["AAA0BBB5,M3.2.0,365", "UTC+1BBB,M3.2.0,365", "AAA3", "", "+", "+é"].map(hours), [None; 6]);
}

#[test]
fn steps_follow_the_calendar_and_the_clocks_of_a_zone() {
    let reader = DateReader {
        notation: FieldKind::Date.into(),
        zone: Some(TimeZone::get("Europe/Paris").unwrap()),
        meter: Meter::unlimited(),
    };
    let now = "2025-03-30T20:15:00Z".parse::<Timestamp>().unwrap().as_millisecond();
    for (date, end, expected) in [
        ("now", End::Last, "2025-03-30T20:15:00Z"),
        ("now-1d", End::First, "2025-03-29T21:15:00Z"),
        ("now/w", End::First, "2025-03-23T23:00:00Z"),
        ("now/d", End::Last, "2025-03-30T21:59:59.999Z"),
        ("2025-01-31||+1M+h", End::Last, "2025-02-28T00:00:00Z"),
        ("2025-07-01", End::Last, "2025-07-01T21:59:59.999Z"),
        ("2025-07-01T10:00-03:00", End::First, "2025-07-01T13:00:00Z"),
        ("86400000", End::First, "1970-01-01T23:00:00Z"),
    ] {
        let time = match date.strip_prefix("now") {
            Some(steps) => reader.follow(now, steps, end).unwrap(),
            None => reader.read(&date.into(), end).unwrap(),
        };
        assert_eq!(Timestamp::from_millisecond(time).unwrap().to_string(), expected);
    }
    for date in ["now-", "now1d", "now/2d", "now+1x", "now+99999y", "now+éd", "soon||+1d"] {
        assert!(reader.read(&date.into(), End::First).is_err(), "{date}");
    }
}
