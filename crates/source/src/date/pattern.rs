//! Java's patterns for dates, such as `yyyy-MM-dd HH:mm`. Names are English.

use super::{CYCLE_YEARS, Parts, Round, UNIX_EPOCH, civil, hours_and_minutes, iso_offset};
use jiff::civil::{Date, Time};
use jiff::tz::Offset;
use std::fmt::Write;

#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September", "October", "November", "December",
];
const WEEKDAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
const HALVES: [&str; 2] = ["AM", "PM"];

#[derive(Clone, Copy)]
pub struct Pattern<'a> {
    pub text: &'a str,
    /// Whether numbers may lack their leading zeros.
    pub is_lenient: bool,
}

#[derive(Clone, Copy)]
enum Item<'a> {
    /// A letter, so many times in a row.
    Part(char, usize),
    Literal(&'a str),
    /// What lies between these two is optional.
    Open,
    Close,
}

/// What has been read of a date.
#[derive(Clone, Copy, Default)]
struct Found {
    year: Option<i32>,
    month: Option<i32>,
    day: Option<i32>,
    day_of_year: Option<i32>,
    hour: Option<i32>,
    is_afternoon: bool,
    minute: Option<i32>,
    second: Option<i32>,
    millis: Option<i32>,
    offset_seconds: Option<i32>,
}

impl<'a> Pattern<'a> {
    /// Whether a client's pattern is well formed, and has only letters that are supported.
    pub fn is_valid(self) -> bool {
        let mut depth = 0;
        let is_valid = |item| match item {
            Item::Part(letter, count) => {
                let counts = match letter {
                    'y' | 'u' | 'M' | 'E' => 1..=4,
                    'd' | 'H' | 'h' | 'm' | 's' => 1..=2,
                    'D' | 'X' | 'x' => 1..=3,
                    'Z' if count == 5 => 5..=5,
                    'Z' => 1..=3,
                    'S' => 1..=9,
                    'a' => 1..=1,
                    'V' => 2..=2,
                    _ => return false,
                };
                counts.contains(&count) && (letter != 'h' || self.has('a')) && (letter != 'a' || self.has('h'))
            }
            Item::Literal(_) => true,
            Item::Open | Item::Close => {
                depth += if matches!(item, Item::Open) { 1 } else { -1 };
                depth >= 0
            }
        };
        self.items().all(is_valid)
            && depth == 0
            && !self.text.is_empty()
            && self.text.matches('\'').count().is_multiple_of(2)
    }

    pub(super) fn parse(self, mut text: Parts, round: Round) -> Option<super::Date> {
        let mut found = Found::default();
        // What to go back to, for each optional section that is open.
        let mut sections = Vec::new();
        let mut items = self.items();
        while let Some(item) = items.next() {
            let fits = match item {
                Item::Part(letter @ ('y' | 'u'), count @ (1 | 3..)) if text.may_be_rare => {
                    let year = self.read_rare_year(letter, count, items.clone(), &mut text);
                    year.map(|year| found.year = Some(year))
                        .or_else(|| self.read(letter, count, &mut text, &mut found))
                        .is_some()
                }
                Item::Part(letter, count) => self.read(letter, count, &mut text, &mut found).is_some(),
                Item::Literal(literal) => text.literal(literal),
                Item::Open => {
                    sections.push((text, found));
                    true
                }
                Item::Close => sections.pop().is_some(),
            };
            if !fits {
                (text, found) = sections.pop()?;
                let mut depth = 1;
                while depth > 0 {
                    match items.next()? {
                        Item::Open => depth += 1,
                        Item::Close => depth -= 1,
                        Item::Part(..) | Item::Literal(_) => {}
                    }
                }
            }
        }
        found.date(round).filter(|_| text.rest.is_empty())
    }

    pub fn render(self, millis: i64, offset: Offset, zone_name: Option<&str>) -> String {
        let (year, time) = civil(millis, offset);
        let mut out = String::new();
        let name = |name: &'static str, count| if count < 4 { &name[..3] } else { name };
        for item in self.items() {
            let (letter, count) = match item {
                Item::Part(letter, count) => (letter, count),
                Item::Literal(literal) => {
                    out.push_str(literal);
                    continue;
                }
                Item::Open | Item::Close => continue,
            };
            let mut number = |number: i64| _ = write!(out, "{number:0count$}");
            match (letter, count) {
                ('y' | 'u', 2) => number(year.rem_euclid(100)),
                // OpenSearch's format `year` has no plus.
                ('y' | 'u', _)
                    if year < 0 || year > 9999 && count == 4 && !(self.is_lenient && self.text == "uuuu") =>
                {
                    _ = write!(out, "{year:+0width$}", width = count + 1)
                }
                ('y' | 'u', _) => number(year),
                ('Z', 5) if offset.seconds() % 60 != 0 => {
                    _ = write!(out, "{}:{:02}", hours_and_minutes(offset, ":"), offset.seconds().abs() % 60)
                }
                ('M', ..3) => number(time.month().into()),
                ('M', _) => out.push_str(name(MONTHS[time.month() as usize - 1], count)),
                ('d', _) => number(time.day().into()),
                ('D', _) => number(time.day_of_year().into()),
                ('E', _) => out.push_str(name(WEEKDAYS[time.weekday().to_monday_zero_offset() as usize], count)),
                ('H', _) => number(time.hour().into()),
                ('h', _) => number((i64::from(time.hour()) + 11) % 12 + 1),
                ('a', _) => out.push_str(HALVES[time.hour() as usize / 12]),
                ('m', _) => number(time.minute().into()),
                ('s', _) => number(time.second().into()),
                ('S' | 'f', _) => out.push_str(&format!("{:09}", time.subsec_nanosecond())[..count]),
                ('V', _) => out.push_str(zone_name.unwrap_or(&iso_offset(offset))),
                ('X', _) if offset.is_zero() => out.push('Z'),
                ('x' | 'X', 1) if offset.seconds() % 3600 == 0 => out.push_str(&hours_and_minutes(offset, "")[..3]),
                ('x' | 'X', ..3) | ('Z', ..=3) => out.push_str(&hours_and_minutes(offset, "")),
                ('x' | 'X', _) => out.push_str(&hours_and_minutes(offset, ":")),
                _ => out.push_str(&iso_offset(offset)),
            }
        }
        out
    }

    fn read(self, letter: char, count: usize, text: &mut Parts, found: &mut Found) -> Option<()> {
        let fewest = if self.is_lenient { 1 } else { count };
        let mut number = |most: usize| (fewest..=most.max(count)).rev().find_map(|width| text.number("", width));
        match (letter, count) {
            ('y' | 'u', 2) => found.year = Some(2000 + number(2)?),
            ('y' | 'u', _) => found.year = Some(number(4)?),
            ('M', ..3) => found.month = Some(number(2)?),
            ('M', _) => found.month = Some(1 + text.name(&MONTHS, count)?),
            ('d', _) => found.day = Some(number(2)?),
            ('D', _) => found.day_of_year = Some(number(3)?),
            ('E', _) => _ = text.name(&WEEKDAYS, count)?,
            ('H', _) => found.hour = Some(number(2)?),
            ('h', _) => found.hour = Some(number(2).filter(|hour| (1..=12).contains(hour))? % 12),
            ('a', _) => found.is_afternoon = text.name(&HALVES, 4)? == 1,
            ('m', _) => found.minute = Some(number(2)?),
            ('s', _) => found.second = Some(number(2)?),
            ('S', _) => found.millis = Some(text.millis("", count)?),
            ('f', _) => found.millis = Some((1..=9).rev().find_map(|width| text.millis("", width))?),
            // No rules of time zones are kept, since replicas could have different ones. An offset makes them needless.
            ('V', _) if found.offset_seconds.is_some() => {
                let rest = text.rest.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || "/_+-:".contains(it));
                text.rest = Some(rest).filter(|rest| rest.len() < text.rest.len())?;
            }
            _ => found.offset_seconds = Some(text.zone(matches!((letter, count), ('Z', 5) | ('V' | 'o', _)))?),
        }
        Some(())
    }

    /// Only four letters take a plus, and they need it for more digits. Numbers that follow at once keep their digits.
    fn read_rare_year(
        self,
        letter: char,
        count: usize,
        next: impl Iterator<Item = Item<'a>>,
        text: &mut Parts,
    ) -> Option<i32> {
        let digits = |item| match item {
            Item::Part('M', count @ ..3) | Item::Part('d' | 'D' | 'H' | 'h' | 'm' | 's' | 'S', count) => Some(count),
            _ => None,
        };
        let (after, fewest) = (next.map_while(digits).sum(), if self.is_lenient { 1 } else { count });
        match text.rest.as_bytes().first()? {
            b'-' if letter == 'u' => text.signed_year(fewest, after),
            b'+' if count == 4 => text.signed_year(fewest, after),
            _ if count < 4 || self.is_lenient => text.long_year("", 5, after),
            _ => None,
        }
    }

    fn has(self, wanted: char) -> bool {
        self.items().any(|item| matches!(item, Item::Part(letter, _) if letter == wanted))
    }

    fn items(self) -> impl Iterator<Item = Item<'a>> + Clone {
        let mut rest = self.text;
        std::iter::from_fn(move || {
            let first = rest.chars().next()?;
            let (item, length) = match first {
                '[' => (Item::Open, 1),
                ']' => (Item::Close, 1),
                '\'' => match rest[1..].find('\'')? {
                    0 => (Item::Literal("'"), 2),
                    length => (Item::Literal(&rest[1..=length]), length + 2),
                },
                _ if first.is_ascii_alphabetic() => {
                    let count = rest.len() - rest.trim_start_matches(first).len();
                    (Item::Part(first, count), count)
                }
                _ => (Item::Literal(&rest[..first.len_utf8()]), first.len_utf8()),
            };
            rest = &rest[length..];
            Some(item)
        })
    }
}

impl Found {
    fn date(self, round: Round) -> Option<super::Date> {
        let year = self.year.unwrap_or(1970);
        let mut date =
            Date::new((year % CYCLE_YEARS) as i16, self.month.unwrap_or(1) as i8, self.day.unwrap_or(1) as i8).ok()?;
        if let Some(day) = self.day_of_year {
            date = date.with().day_of_year(day as i16).build().ok()?;
        }
        let or = |part: Option<i32>, last| part.unwrap_or(if round == Round::Up { last } else { 0 });
        let hour = or(self.hour.map(|hour| hour + 12 * i32::from(self.is_afternoon)), 23);
        let time = Time::new(hour as i8, or(self.minute, 59) as i8, or(self.second, 59) as i8, 0).ok()?;
        let seconds = date.to_datetime(time).duration_since(UNIX_EPOCH).as_secs();
        Some(
            super::Date::new(seconds * 1000 + i64::from(or(self.millis, 999)), self.offset_seconds)
                .after_cycles(year / CYCLE_YEARS),
        )
    }
}

impl Parts<'_> {
    /// The place of a name, which is cut to three letters unless the pattern has four.
    fn name(&mut self, names: &[&str], count: usize) -> Option<i32> {
        names.iter().position(|name| self.literal(if count < 4 { &name[..3] } else { name })).map(|place| place as i32)
    }
}
