//! Dates. All are in UTC, as those of documents are.

use crate::Fault;
use crate::heap::{Heap, Outcome, Value};
use crate::tree::Method as M;
use jiff::{SignedDuration, civil::DateTime};

pub const SECOND: i64 = 1000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;
const NANOS_IN_A_MILLI: i128 = 1_000_000;
const START: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// Java's classes of dates have the same methods here, but each is printed in its own way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Class {
    Date,
    Instant,
    Zoned,
}

impl Heap {
    pub fn parse_date(&self, text: &str, class: Class) -> Outcome<Value> {
        let local = text.strip_suffix('Z').or(text.strip_suffix("+00:00"));
        let nanos = local
            .filter(|local| has_javas_form(local, class))
            .and_then(|local| Some(local.parse::<DateTime>().ok()?.duration_since(START).as_nanos()));
        let nanos = nanos
            .ok_or_else(|| Fault::new(format!("[{text}] is not a date in UTC, such as [2030-01-31T12:00:00Z]")))?;
        let (millis, rest) = (nanos.div_euclid(NANOS_IN_A_MILLI) as i64, nanos.rem_euclid(NANOS_IN_A_MILLI) as u32);
        Ok(Value::Date(millis, rest, class))
    }
}

/// Java takes fewer forms than the library does, and no leap second. A digit of the pattern is the highest for its place.
fn has_javas_form(local: &str, class: Class) -> bool {
    let fits =
        |(own, wanted): (u8, u8)| own.eq_ignore_ascii_case(&wanted) || wanted <= b'9' && (b'0'..wanted).contains(&own);
    (matches!(local.len(), 19 | 21..=29) || local.len() == 16 && class == Class::Zoned)
        && local.bytes().zip(*b"9999-99-99T99:99:59.999999999").all(fits)
}

fn in_nanos((millis, nanos): (i64, u32)) -> i128 {
    i128::from(millis) * NANOS_IN_A_MILLI + i128::from(nanos)
}

fn civil(millis: i64, nanos: u32) -> Outcome<DateTime> {
    let time = START.checked_add(SignedDuration::from_millis(millis) + SignedDuration::from_nanos(nanos.into())).ok();
    time.ok_or_else(out_of_range)
}

fn out_of_range() -> Box<Fault> {
    Fault::new("the date is out of range")
}

/// With so many digits of the second's fraction. Java gives a year before 0 four digits, and the library six.
fn iso(time: DateTime, digits: usize) -> String {
    format!("{time:.digits$}Z").replacen("-00", "-", usize::from(time.year() < 0))
}

/// How many digits the second's fraction has.
fn precision(time: DateTime) -> usize {
    (0..9).find(|&digits| time.subsec_nanosecond() % 10_i32.pow(9 - digits) == 0).unwrap_or(9) as usize
}

/// Java's `toString`.
pub fn printed(millis: i64, nanos: u32, class: Class) -> Outcome<String> {
    let time = civil(millis, nanos)?;
    Ok(match class {
        // Java has the Julian calendar there.
        Class::Date if time.year() <= 1582 => return Err(out_of_range()),
        Class::Date => time.strftime("%a %b %d %H:%M:%S UTC %Y").to_string(),
        Class::Zoned if time.second() == 0 && precision(time) == 0 => iso(time, 0).replace(":00Z", "Z"),
        Class::Zoned | Class::Instant => iso(time, precision(time).next_multiple_of(3)),
    })
}

/// As OpenSearch writes a date into JSON.
pub fn stored(millis: i64, nanos: u32) -> Outcome<String> {
    civil(millis, nanos).map(|time| iso(time, precision(time).max(3)))
}

/// Java's `compareTo`, which within one second gives the difference.
pub fn compare(a: (i64, u32), b: (i64, u32), class: Class) -> i32 {
    if matches!(class, Class::Instant | Class::Zoned) && a.0.div_euclid(SECOND) == b.0.div_euclid(SECOND) {
        (in_nanos(a) - in_nanos(b)) as i32
    } else {
        a.cmp(&b) as i32
    }
}

/// In whole units of so many milliseconds.
pub fn between(from: Value, to: Value, unit: i64) -> Option<Value> {
    match (from, to) {
        (Value::Date(.., Class::Instant), _) if unit > DAY => None,
        (Value::Date(from, x, _), Value::Date(to, y, _)) => {
            i64::try_from((in_nanos((to, y)) - in_nanos((from, x))) / in_nanos((unit, 0))).ok().map(Value::Long)
        }
        _ => None,
    }
}

#[inline(never)]
pub fn of_date(date: Value, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
    let Value::Date(millis, nanos, class) = date else { return Ok(None) };
    let part = |part: fn(DateTime) -> i16| civil(millis, nanos).map(|time| Value::Int(part(time).into()));
    let shifted = |by: &Value, unit: i64| {
        let millis = by.to_long()?.checked_mul(unit).and_then(|by| millis.checked_add(by));
        millis.map(|millis| Value::Date(millis, nanos, class)).ok_or_else(out_of_range)
    };
    Ok(Some(match (method, arguments) {
        (M::toInstant, []) => Value::Date(millis, nanos, Class::Instant),
        (M::getMillis | M::getTime | M::toEpochMilli, []) => Value::Long(millis),
        (M::toEpochSecond | M::getEpochSecond, []) => Value::Long(millis.div_euclid(SECOND)),
        (M::getYear, []) => part(DateTime::year)?,
        (M::getMonthValue, []) => part(|it| it.month().into())?,
        (M::getDayOfMonth, []) => part(|it| it.day().into())?,
        (M::getDayOfYear, []) => part(DateTime::day_of_year)?,
        (M::getHour, []) => part(|it| it.hour().into())?,
        (M::getMinute, []) => part(|it| it.minute().into())?,
        (M::getSecond, []) => part(|it| it.second().into())?,
        (M::getDayOfWeek | M::getDayOfWeekEnum, []) => {
            Value::Weekday(civil(millis, nanos)?.weekday().to_monday_one_offset())
        }
        (M::isBefore, &[Value::Date(other, rest, _)]) => Value::Boolean((millis, nanos) < (other, rest)),
        (M::isAfter, &[Value::Date(other, rest, _)]) => Value::Boolean((millis, nanos) > (other, rest)),
        (M::isEqual, &[Value::Date(other, rest, _)]) => Value::Boolean((millis, nanos) == (other, rest)),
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
