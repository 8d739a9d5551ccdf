//! Cutting time into the intervals of a `date_histogram`, and naming them. Times are milliseconds since 1970.

use epochal_dsl::date_math::{DateReader, zone};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_model::FieldKind;
use epochal_source::Notation;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::{Offset, TimeZone};
use serde_json::Value as Json;
use std::ops::Range;

const SECOND: i64 = 1000;
const MINUTE: i64 = 60 * SECOND;
const HOUR: i64 = 60 * MINUTE;
const DAY: i64 = 24 * HOUR;
/// No interval or offset is longer, so that sums cannot overflow.
const MAX_SPAN: i64 = 1_000_000 * DAY;

#[derive(Clone, Copy)]
enum Interval {
    Millis(i64),
    Day,
    Week,
    Months(i8),
}

const UNITS: &[(&str, &str, Interval)] = &[
    ("second", "1s", Interval::Millis(SECOND)),
    ("minute", "1m", Interval::Millis(MINUTE)),
    ("hour", "1h", Interval::Millis(HOUR)),
    ("day", "1d", Interval::Day),
    ("week", "1w", Interval::Week),
    ("month", "1M", Interval::Months(1)),
    ("quarter", "1q", Interval::Months(3)),
    ("year", "1y", Interval::Months(12)),
];

pub struct Calendar {
    interval: Interval,
    zone: TimeZone,
    offset: i64,
    /// That of the request, or else the field's.
    format: Option<String>,
}

impl Calendar {
    pub fn parse(options: &mut Object, mapped_format: Option<&str>) -> Result<Calendar> {
        let unit = |text: &str| UNITS.iter().find(|unit| text == unit.0 || text == unit.1).map(|unit| unit.2);
        let fixed = |text: &str| span(text).filter(|&millis| millis > 0).map(Interval::Millis);
        let mut given = |name| options.read(name, json::string);
        let interval = match (given("calendar_interval")?, given("fixed_interval")?, given("interval")?) {
            (Some(text), None, None) => unit(&text),
            (None, Some(text), None) => fixed(&text),
            (None, None, Some(text)) => unit(&text).or_else(|| fixed(&text)),
            _ => None,
        };
        let reason =
            "[date_histogram] needs one [calendar_interval], such as [month], or [fixed_interval], such as [12h]";
        let offset = |name: &str, json: Json| {
            let millis =
                json.as_i64().filter(|it| it.unsigned_abs() <= MAX_SPAN as u64).or_else(|| span(json.as_str()?));
            millis.ok_or_else(|| json::expected(name, "a time such as [+6h]", &json))
        };
        let format = options.read("format", json::string)?;
        Notation::from(FieldKind::Date).with_date_format(format.as_deref())?;
        Ok(Calendar {
            interval: interval.ok_or_else(|| Failure::illegal(reason))?,
            zone: options.read("time_zone", zone)?.unwrap_or(TimeZone::UTC),
            offset: options.read("offset", offset)?.unwrap_or(0),
            format: format.or(mapped_format.map(String::from)),
        })
    }

    /// Where the interval around a time starts. `None` outside the years -9999 to 9999.
    pub fn start_of(&self, time: i64) -> Option<i64> {
        let mut time = time.checked_sub(self.offset)?;
        // Each turn goes back over one change of the clocks.
        loop {
            let shift = self.shift_at(time)?;
            let local = self.round_down(time + shift)?;
            let just_after = Timestamp::from_second(time.div_euclid(SECOND) + 1).ok()?;
            let change = self.zone.preceding(just_after).next().map(|change| change.timestamp().as_millisecond());
            match change.filter(|&change| change > local - shift) {
                None if matches!(self.interval, Interval::Millis(_)) => return Some(local - shift + self.offset),
                // A day whose midnight comes twice starts at the first.
                None => return Some(self.first_showing(local)? + self.offset),
                // The clocks skipped the time at which it should have started.
                Some(change) if local >= change + self.shift_at(change - 1)? => return Some(change + self.offset),
                // Whatever a zone's rules say, no turn may come again.
                Some(change) => time = Some(change - 1).filter(|&earlier| earlier < time)?,
            }
        }
    }

    /// The times after the start of a day at which clocks, set back across midnight, show the day before again.
    /// They belong to the interval before.
    pub fn relapse(&self, start: i64) -> Option<Range<i64>> {
        if matches!(self.interval, Interval::Millis(_)) {
            return None;
        }
        let start = start - self.offset;
        let change = self.zone.following(Timestamp::from_millisecond(start).ok()?).next()?.timestamp().as_millisecond();
        let second_midnight = start + self.shift_at(start)? - self.shift_at(change)?;
        (change < second_midnight).then(|| change + self.offset..second_midnight + self.offset)
    }

    pub fn reader<'a>(&'a self, meter: Meter<'a>) -> DateReader<'a> {
        DateReader { zone: Some(self.zone.clone()), ..DateReader::in_utc(self.format.as_deref(), meter) }
    }

    /// The first time at which clocks in the zone show what those of UTC do at this one.
    fn first_showing(&self, time: i64) -> Option<i64> {
        let shown = Offset::UTC.to_datetime(Timestamp::from_millisecond(time).ok()?);
        Some(self.zone.to_timestamp(shown).ok()?.as_millisecond())
    }

    /// Whether it has neither a format nor a zone.
    pub fn is_plain(&self) -> bool {
        self.format.is_none() && self.zone == TimeZone::UTC
    }

    pub fn offset(&self) -> i64 {
        self.offset
    }

    fn shift_at(&self, time: i64) -> Option<i64> {
        let second = Timestamp::from_second(time.div_euclid(SECOND)).ok()?;
        Some(i64::from(self.zone.to_offset(second).seconds()) * SECOND)
    }

    fn round_down(&self, local: i64) -> Option<i64> {
        Some(match self.interval {
            Interval::Millis(width) => local - local.rem_euclid(width),
            Interval::Day => local - local.rem_euclid(DAY),
            // 1970 began three days after a Monday.
            Interval::Week => local - (local + 3 * DAY).rem_euclid(7 * DAY),
            Interval::Months(months) => {
                let date = Offset::UTC.to_datetime(Timestamp::from_millisecond(local).ok()?);
                let first = Date::new(date.year(), date.month() - (date.month() - 1) % months, 1).ok()?;
                Offset::UTC.to_timestamp(first.into()).ok()?.as_millisecond()
            }
        })
    }

    pub fn spell(&self, time: i64) -> String {
        Notation::new(FieldKind::Date, self.format.as_deref()).render_date(time, &self.zone)
    }
}

fn span(text: &str) -> Option<i64> {
    let units = [("ms", 1), ("s", SECOND), ("m", MINUTE), ("h", HOUR), ("d", DAY)];
    let millis =
        units.iter().find_map(|(unit, millis)| text.strip_suffix(unit)?.parse::<i64>().ok()?.checked_mul(*millis));
    millis.filter(|millis| (-MAX_SPAN..=MAX_SPAN).contains(millis))
}

#[test]
fn intervals_follow_the_clocks_of_a_zone() {
    for (interval, zone, time, start) in [
        ("day", "Europe/Paris", "2025-03-30T20:00:00Z", "2025-03-30T00:00:00.000+01:00"),
        ("day", "America/Sao_Paulo", "2018-11-04T12:00:00Z", "2018-11-04T01:00:00.000-02:00"),
        ("hour", "Europe/Paris", "2025-10-26T01:30:00Z", "2025-10-26T02:00:00.000+01:00"),
        ("year", "Europe/Paris", "2025-12-30T20:00:00Z", "2025-01-01T00:00:00.000+01:00"),
        ("quarter", "-03:00", "2025-04-01T02:00:00Z", "2025-01-01T00:00:00.000-03:00"),
        ("week", "UTC", "1969-12-31T02:00:00Z", "1969-12-29T00:00:00.000Z"),
    ] {
        let options = serde_json::json!({"calendar_interval": interval, "time_zone": zone});
        let calendar = Calendar::parse(&mut Object::new("date_histogram", options).unwrap(), None).unwrap();
        let time = time.parse::<Timestamp>().unwrap().as_millisecond();
        assert_eq!(calendar.spell(calendar.start_of(time).unwrap()), start);
    }
}
