//! Printing and ordering values, and the methods of strings. Positions count UTF-16 units, as in Java.

use crate::Fault;
use crate::halves::Printed;
use crate::heap::{Heap, Outcome, Span, Value, check_nesting};
use crate::lists::Form;
use crate::machine::within;
use crate::numbers::{cost_of_printing, decimal};
use crate::tree::Method;

const WEEKDAYS: [&str; 7] = ["MONDAY", "TUESDAY", "WEDNESDAY", "THURSDAY", "FRIDAY", "SATURDAY", "SUNDAY"];

impl Heap {
    /// Half of a surrogate pair becomes U+FFFD, as it does in a key of OpenSearch's sorts and buckets.
    pub fn printed(&mut self, value: Value) -> Outcome<String> {
        let mut out = Printed::default();
        self.print(value, &mut out, 0).map(|()| out.text)
    }

    /// Java's `String.valueOf`.
    pub fn string_of(&mut self, value: Value) -> Outcome<Value> {
        let mut out = Printed::default();
        self.print(value, &mut out, 0)?;
        self.finish(out)
    }

    fn print(&mut self, value: Value, out: &mut Printed, depth: u32) -> Outcome<()> {
        check_nesting(depth)?;
        let (items, [open, between, close]) = match value {
            Value::Map(map) => (self.items(Value::View(map, crate::heap::Part::Entries))?, ["{", ", ", "}"]),
            Value::Entry(map, place) => (self.maps[map as usize].entry(place).into(), ["", "=", ""]),
            // Java would print its address.
            _ if self.is_array(value) => return Err(Fault::new("an array cannot be printed; use [String.join]")),
            Value::Builder(list) => (self.items(Value::List(list))?, [""; 3]),
            Value::List(_) | Value::View(..) | Value::Field(_) => (self.items(value)?, ["[", ", ", "]"]),
            _ => return self.print_scalar(value, out),
        };
        self.charge(60)?;
        out.text.push_str(open);
        for (place, item) in items.into_iter().enumerate() {
            out.text.push_str(if place > 0 { between } else { "" });
            self.print(item, out, depth + 1)?;
        }
        out.text.push_str(close);
        Ok(())
    }

    #[inline(never)]
    fn print_scalar(&mut self, value: Value, out: &mut Printed) -> Outcome<()> {
        if matches!(value, Value::Float(_) | Value::Double(..)) {
            self.charge(cost_of_printing(value.to_double()?))?;
        }
        let text = match (self.big_integer(value), value) {
            (Some(span), _) | (_, Value::Text(span, _) | Value::BigInteger(span) | Value::Exception(span)) => {
                return self.charge(30 + 2 * span.len as usize).map(|()| out.text.push_str(self.str(span)));
            }
            (_, Value::Null | Value::Void) => "null".into(),
            (_, Value::Boolean(it)) => it.to_string(),
            (_, Value::Halves(..)) => return self.units_of(value).and_then(|units| self.print_units(&units, out)),
            (_, Value::Char(it)) => return self.print_units(&[it], out),
            (_, Value::Float(it)) => decimal(it),
            (_, Value::Double(it, _)) => decimal(it),
            (_, Value::Date(millis, nanos, class)) => crate::dates::printed(millis, nanos, class)?,
            (_, Value::Weekday(day)) => WEEKDAYS[day as usize - 1].into(),
            _ => value.as_long().ok_or_else(|| Fault::cast(value, "String"))?.to_string(),
        };
        self.charge(200).map(|()| out.text.push_str(&text))
    }

    pub fn concat(&mut self, a: Value, b: Value) -> Outcome<Value> {
        let mut text = Printed::default();
        self.print(a, &mut text, 0)?;
        self.print(b, &mut text, 0)?;
        self.finish(text)
    }

    pub fn join(&mut self, separator: Value, parts: Value, may_begin_with_it: bool) -> Outcome<Value> {
        let mut text = Printed::default();
        for (place, part) in self.items(parts)?.into_iter().enumerate() {
            if place > 0 && (may_begin_with_it || !text.text.is_empty()) {
                self.print(separator, &mut text, 0)?;
            }
            self.print(part, &mut text, 0)?;
        }
        self.finish(text)
    }

    /// That of a collection's elements. Java has none for numbers of two types.
    pub fn natural_order(&mut self, a: Value, b: Value) -> Outcome<i32> {
        if a.primitive_type() != b.primitive_type() {
            // The doc values of an `unsigned_long` are of one type there.
            let has_doc_value = [a, b].iter().any(|it| matches!(it, Value::Double(..)));
            return self.order_by_size(a, b).filter(|_| has_doc_value).ok_or_else(|| Fault::cast(b, &a.type_name()));
        }
        self.compare(a, b)
    }

    /// The order of two whole numbers, if just one of them is beyond a `long`.
    pub fn order_by_size(&mut self, a: Value, b: Value) -> Option<i32> {
        let (large, sign) = if b.as_long().is_some() { (a, 1) } else { a.as_long().map(|_| (b, -1))? };
        let Value::BigInteger(digits) = self.exact(large) else { return None };
        Some(if self.str(digits).starts_with('-') { -sign } else { sign })
    }

    /// Beside any other number, a large doc value stays a double.
    pub fn exact_if_both_are_large(&mut self, a: Value, b: Value) -> (Value, Value) {
        match (self.exact(a), self.exact(b)) {
            both @ (Value::BigInteger(_), Value::BigInteger(_)) => both,
            _ => (a, b),
        }
    }

    /// Java's `compareTo`.
    pub fn compare(&mut self, a: Value, b: Value) -> Outcome<i32> {
        self.charge(20)?;
        Ok(match self.exact_if_both_are_large(a, b) {
            (Value::Text(a, _), Value::Text(b, _)) => {
                self.charge((a.len + b.len) as usize)?;
                let (a, b) = (self.str(a).encode_utf16(), self.str(b).encode_utf16());
                let difference = a.clone().zip(b.clone()).map(|(a, b)| i32::from(a) - i32::from(b)).find(|&it| it != 0);
                difference.unwrap_or_else(|| a.count() as i32 - b.count() as i32)
            }
            (Value::Date(a, x, class), Value::Date(b, y, _)) => crate::dates::compare((a, x), (b, y), class),
            (Value::BigInteger(a), Value::BigInteger(b)) => {
                self.charge(a.len as usize / 8)?;
                let key = |digits: Span| (!self.str(digits).starts_with('-'), digits.len, self.str(digits));
                let (a, b) = (key(a), key(b));
                (if a.0 || b.0 { a.cmp(&b) } else { b.cmp(&a) }) as i32
            }
            (Value::Byte(_) | Value::Short(_) | Value::Char(_), _) => a.to_int()? - b.to_int()?,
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
        let cuts_a_pair = |at: &Value| {
            at.as_long().is_some_and(|at| matches!(own.encode_utf16().nth(at as usize), Some(0xdc00..0xe000)))
        };
        let makes_halves = || match (method, arguments) {
            (M::substring | M::indexOf, _) => !own.is_ascii() && arguments.iter().any(cuts_a_pair),
            (M::replace, [Text(old, _), _]) => old.len == 0 && own.chars().any(|it| it.len_utf16() == 2),
            _ => false,
        };
        if makes_halves() || arguments.iter().any(|it| matches!(it, Value::Halves(..))) {
            return self.of_units(Text(span, 0), method, arguments).map(Some);
        }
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
                        Boolean(own.chars().map(without_case).eq(self.str(other).chars().map(without_case)))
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
        self.new_list_as(Form::Array, parts.collect()).map(Value::List)
    }
}

/// Java compares character by character, so `ß` is not `SS`.
pub fn without_case(letter: char) -> char {
    let mut upper = letter.to_uppercase();
    let upper = if upper.len() == 1 { upper.next() } else { None };
    upper.unwrap_or(letter).to_lowercase().next().unwrap_or(letter)
}
