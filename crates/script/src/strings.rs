//! Printing and ordering values, and the methods of strings. Positions count UTF-16 units, as in Java.

use crate::Fault;
use crate::heap::{Heap, Outcome, Span, Value, check_nesting};
use crate::machine::within;
use crate::numbers::decimal;
use crate::tree::Method;

const WEEKDAYS: [&str; 7] = ["MONDAY", "TUESDAY", "WEDNESDAY", "THURSDAY", "FRIDAY", "SATURDAY", "SUNDAY"];

impl Heap {
    pub fn printed(&mut self, value: Value) -> Outcome<String> {
        let mut out = String::new();
        self.print(value, &mut out, 0).map(|()| out)
    }

    fn print(&mut self, value: Value, out: &mut String, depth: u32) -> Outcome<()> {
        check_nesting(depth)?;
        let (items, [open, between, close]) = match value {
            Value::Map(map) => (self.items(Value::View(map, crate::heap::Part::Entries))?, ["{", ", ", "}"]),
            Value::Entry(map, place) => {
                let (_, key, value) = self.maps[map as usize].entries[place as usize];
                (vec![key, value], ["", "=", ""])
            }
            Value::Builder(list) => (self.items(Value::List(list))?, [""; 3]),
            Value::List(_) | Value::View(..) | Value::Field(_) => (self.items(value)?, ["[", ", ", "]"]),
            _ => return self.print_scalar(value, out),
        };
        self.charge(60)?;
        out.push_str(open);
        for (place, item) in items.into_iter().enumerate() {
            out.push_str(if place > 0 { between } else { "" });
            self.print(item, out, depth + 1)?;
        }
        out.push_str(close);
        Ok(())
    }

    #[inline(never)]
    fn print_scalar(&mut self, value: Value, out: &mut String) -> Outcome<()> {
        let text = match (self.big_integer(value), value) {
            (Some(span), _) | (_, Value::Text(span, _) | Value::Exception(span)) => {
                return self.charge(30 + 2 * span.len as usize).map(|()| out.push_str(self.str(span)));
            }
            (_, Value::Null | Value::Void) => "null".into(),
            (_, Value::Boolean(it)) => it.to_string(),
            (_, Value::Char(it)) => String::from_utf16_lossy(&[it]),
            (_, Value::Float(it)) => decimal(it),
            (_, Value::Double(it, _)) => decimal(it),
            (_, Value::Date(millis)) => crate::dates::printed(millis)?,
            (_, Value::Weekday(day)) => WEEKDAYS[day as usize - 1].into(),
            _ => value.as_long().ok_or_else(|| Fault::cast(value, "String"))?.to_string(),
        };
        self.charge(200).map(|()| out.push_str(&text))
    }

    pub fn concat(&mut self, a: Value, b: Value) -> Outcome<Value> {
        let mut text = self.printed(a)?;
        self.print(b, &mut text, 0)?;
        self.string(&text)
    }

    pub fn join(&mut self, separator: Value, parts: Value) -> Outcome<Value> {
        let mut text = String::new();
        for (place, part) in self.items(parts)?.into_iter().enumerate() {
            if place > 0 {
                self.print(separator, &mut text, 0)?;
            }
            self.print(part, &mut text, 0)?;
        }
        self.string(&text)
    }

    /// Java's `compareTo`.
    pub fn compare(&mut self, a: Value, b: Value) -> Outcome<i32> {
        self.charge(20)?;
        Ok(match (a, b) {
            (Value::Text(a, _), Value::Text(b, _)) => {
                self.charge((a.len + b.len) as usize)?;
                let (a, b) = (self.str(a).encode_utf16(), self.str(b).encode_utf16());
                let difference = a.clone().zip(b.clone()).map(|(a, b)| i32::from(a) - i32::from(b)).find(|&it| it != 0);
                difference.unwrap_or_else(|| a.count() as i32 - b.count() as i32)
            }
            (Value::Date(a), Value::Date(b)) => a.cmp(&b) as i32,
            (Value::Boolean(a), Value::Boolean(b)) => a.cmp(&b) as i32,
            _ => match (a.as_long().zip(b.as_long()), a.to_double()?, b.to_double()?) {
                (Some((a, b)), ..) => a.cmp(&b) as i32,
                // The sign of a NaN depends on the processor.
                (_, a, b) if a.is_nan() || b.is_nan() => i32::from(a.is_nan()) - i32::from(b.is_nan()),
                (_, a, b) => a.total_cmp(&b) as i32,
            },
        })
    }

    #[inline(never)]
    pub fn of_string(&mut self, span: Span, method: Method, arguments: &[Value]) -> Outcome<Option<Value>> {
        use {Method as M, Value::Boolean, Value::Int, Value::Text};
        let of_arguments: usize =
            arguments.iter().map(|it| if let Text(span, _) = it { span.len as usize } else { 0 }).sum();
        let is_slow = matches!(method, M::toLowerCase | M::toUpperCase | M::equalsIgnoreCase);
        self.charge(20 + (span.len as usize + of_arguments) * if is_slow { 16 } else { 2 })?;
        let own = self.str(span);
        let units = |text: &str| if text.is_ascii() { text.len() } else { text.encode_utf16().count() };
        let position = |found: Option<usize>| Int(found.map_or(-1, |at| units(&own[..at]) as i32));
        // The offset of the character that has a unit.
        let offset = |unit: usize| {
            let mut each = own.char_indices().flat_map(|(at, it)| std::iter::repeat_n(at, it.len_utf16()));
            each.nth(unit).unwrap_or(own.len())
        };
        let made = match (method, arguments) {
            (M::toLowerCase, []) => own.to_lowercase(),
            (M::toUpperCase, []) => own.to_uppercase(),
            (M::trim, []) => own.trim_matches(|it| it <= ' ').into(),
            (M::substring, [from] | [from, _]) => {
                let len = units(own);
                let to = arguments.get(1).map_or(Ok(len), |to| within(to.to_int()?, len + 1))?;
                own[offset(within(from.to_int()?, to + 1)?)..offset(to)].into()
            }
            (M::replace, &[Text(old, _), Text(new, _)]) => {
                let count = own.matches(self.str(old)).count();
                self.charge(count * (20 + 2 * new.len as usize))?;
                self.str(span).replace(self.str(old), self.str(new))
            }
            _ => {
                return Ok(Some(match (method, arguments) {
                    (M::length, []) => Int(units(own) as i32),
                    (M::isEmpty, []) => Boolean(own.is_empty()),
                    (M::charAt, [at]) => {
                        Value::Char(own.encode_utf16().nth(within(at.to_int()?, units(own))?).unwrap_or(0))
                    }
                    (M::contains, &[Text(other, _)]) => Boolean(own.contains(self.str(other))),
                    (M::startsWith, &[Text(other, _)]) => Boolean(own.starts_with(self.str(other))),
                    (M::endsWith, &[Text(other, _)]) => Boolean(own.ends_with(self.str(other))),
                    (M::equalsIgnoreCase, &[Text(other, _)]) => {
                        Boolean(own.to_lowercase() == self.str(other).to_lowercase())
                    }
                    (M::equalsIgnoreCase, [Value::Null]) => Boolean(false),
                    (M::indexOf, &[Text(other, _)]) => position(own.find(self.str(other))),
                    (M::indexOf, &[Text(other, _), from]) => {
                        let from = offset(from.to_int()?.max(0) as usize);
                        position(own[from..].find(self.str(other)).map(|at| from + at))
                    }
                    (M::lastIndexOf, &[Text(other, _)]) => position(own.rfind(self.str(other))),
                    (M::concat, &[other @ Text(..)]) => self.concat(Text(span, 0), other)?,
                    (M::splitOnToken, &[Text(token, _)]) if token.len > 0 => self.split(span, token)?,
                    _ => return Ok(None),
                }));
            }
        };
        self.string(&made).map(Some)
    }

    fn split(&mut self, text: Span, token: Span) -> Outcome<Value> {
        self.charge(2 * size_of::<Value>() * self.str(text).matches(self.str(token)).count())?;
        let parts = self.str(text).split(self.str(token)).scan(text.start, |start, part| {
            let span = Span { start: *start, len: part.len() as u32 };
            *start += span.len + token.len;
            Some(Value::Text(span, 0))
        });
        self.new_list(parts.collect()).map(Value::List)
    }
}
