//! Dates. All are in UTC, as those of documents are.

use crate::Fault;
use crate::heap::{Outcome, Value};
use crate::tree::Method as M;
use jiff::{Timestamp, civil::DateTime, tz::Offset};

pub const SECOND: i64 = 1000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

fn civil(millis: i64) -> Outcome<DateTime> {
    Timestamp::from_millisecond(millis).map(|it| Offset::UTC.to_datetime(it)).map_err(|_| out_of_range())
}

fn out_of_range() -> Box<Fault> {
    Fault::new("the date is out of range")
}

pub fn parse(text: &str) -> Outcome<Value> {
    let parsed = text.parse::<Timestamp>().ok().filter(|_| text.ends_with('Z') || text.ends_with("+00:00"));
    let millis = parsed.map(|it| it.as_nanosecond().div_euclid(1_000_000) as i64);
    millis
        .map(Value::Date)
        .ok_or_else(|| Fault::new(format!("[{text}] is not a date in UTC, such as [2030-01-31T12:00:00Z]")))
}

pub fn printed(millis: i64) -> Outcome<String> {
    civil(millis).map(|time| format!("{time:.3}Z"))
}

#[inline(never)]
pub fn of_date(millis: i64, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
    let part = |part: fn(DateTime) -> i16| civil(millis).map(|time| Value::Int(part(time).into()));
    let shifted = |by: &Value, unit: i64| {
        by.to_long()?.checked_mul(unit).and_then(|by| millis.checked_add(by)).map(Value::Date).ok_or_else(out_of_range)
    };
    Ok(Some(match (method, arguments) {
        (M::toInstant, []) => Value::Date(millis),
        (M::getMillis | M::getTime | M::toEpochMilli, []) => Value::Long(millis),
        (M::toEpochSecond | M::getEpochSecond, []) => Value::Long(millis.div_euclid(SECOND)),
        (M::getYear, []) => part(DateTime::year)?,
        (M::getMonthValue, []) => part(|it| it.month().into())?,
        (M::getDayOfMonth, []) => part(|it| it.day().into())?,
        (M::getDayOfYear, []) => part(DateTime::day_of_year)?,
        (M::getHour, []) => part(|it| it.hour().into())?,
        (M::getMinute, []) => part(|it| it.minute().into())?,
        (M::getSecond, []) => part(|it| it.second().into())?,
        (M::getDayOfWeek | M::getDayOfWeekEnum, []) => Value::Weekday(civil(millis)?.weekday().to_monday_one_offset()),
        (M::isBefore, &[Value::Date(other)]) => Value::Boolean(millis < other),
        (M::isAfter, &[Value::Date(other)]) => Value::Boolean(millis > other),
        (M::isEqual, &[Value::Date(other)]) => Value::Boolean(millis == other),
        (M::plusDays, [by]) => shifted(by, DAY)?,
        (M::plusHours, [by]) => shifted(by, HOUR)?,
        (M::plusMinutes, [by]) => shifted(by, MINUTE)?,
        (M::plusSeconds, [by]) => shifted(by, SECOND)?,
        (M::minusDays, [by]) => shifted(by, -DAY)?,
        (M::minusHours, [by]) => shifted(by, -HOUR)?,
        (M::minusMinutes, [by]) => shifted(by, -MINUTE)?,
        (M::minusSeconds, [by]) => shifted(by, -SECOND)?,
        _ => return Ok(None),
    }))
}
