//! Values from JSON, and back. What a script leaves alone, or only moves, keeps its spelling.

use crate::Fault;
use crate::heap::{Heap, Outcome, Span, Value, check_nesting};
use crate::numbers::cost_of_rounding;
use crate::tree::Type;

impl Heap {
    pub fn read_json(&mut self, json: &[u8]) -> Outcome<Value> {
        self.charge(2 * json.len())?;
        let span = self.span(str::from_utf8(json).map_err(|_| malformed())?)?;
        // It ends the spelling of a number.
        self.text.push(' ');
        self.read_value(&mut span.range(), 0)
    }

    /// The next byte that is not white space.
    fn next_byte(&self, rest: &mut std::ops::Range<usize>) -> Outcome<u8> {
        rest.map(|at| self.text.as_bytes()[at]).find(|byte| !byte.is_ascii_whitespace()).ok_or_else(malformed)
    }

    fn read_value(&mut self, rest: &mut std::ops::Range<usize>, depth: u32) -> Outcome<Value> {
        check_nesting(depth)?;
        let first = self.next_byte(rest)?;
        if let b'[' | b'{' = first {
            let (id, close) = if first == b'[' { (self.new_list(Vec::new())?, b']') } else { (self.new_map()?, b'}') };
            let mut next = if self.next_byte(&mut rest.clone())? == close { self.next_byte(rest)? } else { b',' };
            while next == b',' {
                let item = self.read_value(rest, depth + 1)?;
                if first == b'[' {
                    self.push(id, item)?;
                } else {
                    self.next_byte(rest)?;
                    let value = self.read_value(rest, depth + 1)?;
                    self.put(id, item, value)?;
                }
                next = self.next_byte(rest)?;
            }
            return Ok(if first == b'[' { Value::List(id) } else { Value::Map(id) });
        }
        let start = rest.start as u32 - 1;
        let span = self.spelling(start);
        rest.start = span.range().end;
        self.charge(30)?;
        if first != b'"' {
            self.charge(self.text.get(span.range()).map_or(0, cost_of_rounding::<f64>))?;
        }
        Ok(match self.text.get(span.range()).ok_or_else(malformed)? {
            "null" => Value::Null,
            text @ ("true" | "false") => Value::Boolean(text == "true"),
            text if first == b'"' && text.contains('\\') => {
                let Unescaped(bytes) = Unescaped::of(text).ok_or_else(malformed)?;
                if str::from_utf8(&bytes).is_ok() {
                    return Ok(Value::Text(self.span(&String::from_utf8_lossy(&bytes))?, start));
                }
                let Value::Halves(units, _) = self.string_with_halves(&bytes)? else { return Err(malformed()) };
                Value::Halves(units, start)
            }
            text if first == b'"' && text.len() > 1 && text.ends_with('"') => {
                Value::Text(Span { start: start + 1, len: span.len - 2 }, start)
            }
            text => match text.parse::<i64>() {
                Ok(long) => i32::try_from(long).map_or(Value::Long(long), Value::Int),
                Err(_) if is_whole_number(text) => Value::BigInteger(span),
                Err(_) => Value::Double(text.parse().map_err(|_| malformed())?, start),
            },
        })
    }

    /// The digits of a whole number that no `long` can hold, where a double stands for it: in a doc value.
    pub fn big_integer(&mut self, value: Value) -> Option<Span> {
        let Value::Double(number, start @ 1..) = value else { return None };
        let span = (number.abs() > 9e18).then(|| self.spelling(start))?;
        self.spent += u64::from(span.len);
        (!self.str(span).contains(['.', 'e', 'E'])).then_some(span)
    }

    /// Such a doc value as the whole number that it is. Any other value stays.
    pub fn exact(&mut self, value: Value) -> Value {
        self.big_integer(value).map_or(value, Value::BigInteger)
    }

    /// The JSON of the scalar that begins there.
    pub fn spelling(&self, start: u32) -> Span {
        let rest = &self.text.as_bytes()[start as usize..];
        let len = if rest[0] == b'"' {
            let mut at = 1;
            while rest.get(at).is_some_and(|&byte| byte != b'"') {
                at += if rest[at] == b'\\' { 2 } else { 1 };
            }
            rest.len().min(at + 1)
        } else {
            rest.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(byte)).count()
        };
        Span { start, len: len as u32 }
    }

    pub fn write_json(&mut self, value: Value, out: &mut Vec<u8>, depth: u32) -> Outcome<()> {
        check_nesting(depth)?;
        let before = out.len();
        match value {
            Value::Text(_, start @ 1..) | Value::Halves(_, start @ 1..) | Value::Double(_, start @ 1..) => {
                out.extend(self.str(self.spelling(start)).bytes())
            }
            Value::BigInteger(digits) => out.extend(self.str(digits).bytes()),
            Value::Halves(span, _) => {
                self.charge(100 * span.len as usize)?;
                out.push(b'"');
                for letter in char::decode_utf16(self.units[span.range()].iter().copied()) {
                    match letter.map_err(|it| it.unpaired_surrogate()) {
                        Ok(it) if it >= ' ' && it != '"' && it != '\\' => {
                            out.extend(it.encode_utf8(&mut [0; 4]).bytes())
                        }
                        other => out.extend(format!("\\u{:04x}", other.map_or_else(u32::from, u32::from)).bytes()),
                    }
                }
                out.push(b'"');
            }
            Value::Date(millis, nanos, _) => {
                self.charge(300)?;
                serde_json::to_writer(&mut *out, &crate::dates::stored(millis, nanos)?).map_err(|_| malformed())?;
            }
            Value::Char(_) | Value::Builder(_) => {
                return Err(Fault::new("JSON has no [char] or [StringBuilder]; call [toString]"));
            }
            Value::Map(map) => {
                out.push(b'{');
                for (place, (key, value)) in self.pairs(map)?.into_iter().enumerate() {
                    out.extend((place > 0).then_some(b','));
                    let key = if key.is(Type::String) { key } else { return Err(Fault::cast(key, "String")) };
                    self.write_json(key, out, depth)?;
                    out.push(b':');
                    self.write_json(value, out, depth + 1)?;
                }
                out.push(b'}');
                return Ok(());
            }
            Value::List(_) | Value::View(..) | Value::Field(_) => {
                out.push(b'[');
                for (place, item) in self.items(value)?.into_iter().enumerate() {
                    out.extend((place > 0).then_some(b','));
                    self.write_json(item, out, depth + 1)?;
                }
                out.push(b']');
                return Ok(());
            }
            _ if value.as_double().is_some_and(|it| !it.is_finite()) => {
                return Err(Fault::new("JSON has no infinite or undefined numbers"));
            }
            Value::Text(..) | Value::Weekday(_) => {
                let text = self.printed(value)?;
                serde_json::to_writer(&mut *out, &text).map_err(|_| malformed())?;
            }
            _ if matches!(value, Value::Null | Value::Void | Value::Boolean(_)) || value.as_double().is_some() => {
                out.extend(self.printed(value)?.bytes());
            }
            _ => return Err(Fault::cast(value, "JSON")),
        }
        self.charge(20 + 2 * (out.len() - before))
    }
}

/// A JSON string, which may have half of a surrogate pair.
struct Unescaped(Vec<u8>);

impl Unescaped {
    fn of(json: &str) -> Option<Unescaped> {
        struct Bytes;
        impl serde::de::Visitor<'_> for Bytes {
            type Value = Unescaped;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("a string")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Unescaped, E> {
                Ok(Unescaped(bytes.into()))
            }
        }
        serde::Deserializer::deserialize_bytes(&mut serde_json::Deserializer::from_str(json), Bytes).ok()
    }
}

fn is_whole_number(text: &str) -> bool {
    let digits = text.strip_prefix('-').unwrap_or(text);
    !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit())
}

fn malformed() -> Box<Fault> {
    Fault::new("the script was given something that is not JSON")
}
