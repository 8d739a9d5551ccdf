//! Strings with half of a surrogate pair. `charAt` and `substring` cut an emoji in two, and appending joins it again.

use crate::Fault;
use crate::heap::{Heap, Outcome, Span, Value};
use crate::lists::Form;
use crate::machine::within;
use crate::strings::without_case;
use crate::tree::Method as M;

/// A string that is being put together.
#[derive(Default)]
pub struct Printed {
    /// With U+FFFD for each half.
    pub text: String,
    /// The offset of each of those, and the unit that it stands for.
    halves: Vec<(usize, u16)>,
}

const SPACE: u16 = b' ' as u16;
const HALF_BYTES: usize = char::REPLACEMENT_CHARACTER.len_utf8();

impl Printed {
    pub fn push_unit(&mut self, unit: u16) {
        if let Some(&(at, high @ ..0xdc00)) = self.halves.last().filter(|(at, _)| at + HALF_BYTES == self.text.len())
            && let Some(Ok(whole)) = char::decode_utf16([high, unit]).next()
        {
            self.halves.pop();
            self.text.truncate(at);
            self.text.push(whole);
        } else {
            let whole = char::from_u32(unit.into());
            self.halves.extend(whole.is_none().then_some((self.text.len(), unit)));
            self.text.push(whole.unwrap_or(char::REPLACEMENT_CHARACTER));
        }
    }
}

impl Heap {
    pub fn finish(&mut self, Printed { text, halves }: Printed) -> Outcome<Value> {
        if halves.is_empty() {
            return self.string(&text);
        }
        self.charge(20 + 8 * text.len())?;
        let (start, mut from) = (self.units.len(), 0);
        for (at, half) in halves {
            self.units.extend(text[from..at].encode_utf16().chain([half]));
            from = at + HALF_BYTES;
        }
        self.units.extend(text[from..].encode_utf16());
        Ok(Value::Halves(Span { start: start as u32, len: (self.units.len() - start) as u32 }, 0))
    }

    /// From UTF-8 in which a half has three bytes, as if it were a character.
    pub fn string_with_halves(&mut self, mut bytes: &[u8]) -> Outcome<Value> {
        self.charge(16 * bytes.len())?;
        let mut out = Printed::default();
        while let Some(chunk) = bytes.utf8_chunks().next() {
            out.text.push_str(chunk.valid());
            let [_, middle, last, rest @ ..] = &bytes[chunk.valid().len()..] else { break };
            out.push_unit(0xd000 | u16::from(middle & 0x3f) << 6 | u16::from(last & 0x3f));
            bytes = rest;
        }
        self.finish(out)
    }

    pub fn units_of(&mut self, string: Value) -> Outcome<Vec<u16>> {
        let (Value::Text(span, _) | Value::Halves(span, _)) = string else { return Err(Fault::cast(string, "String")) };
        self.charge(40 + 8 * span.len as usize)?;
        Ok(if let Value::Text(..) = string {
            self.str(span).encode_utf16().collect()
        } else {
            self.units[span.range()].into()
        })
    }

    pub fn print_units(&mut self, units: &[u16], out: &mut Printed) -> Outcome<()> {
        self.charge(160 + 40 * units.len())?;
        units.iter().for_each(|&unit| out.push_unit(unit));
        Ok(())
    }

    fn string_of_units(&mut self, units: &[u16]) -> Outcome<Value> {
        let mut out = Printed::default();
        self.print_units(units, &mut out)?;
        self.finish(out)
    }

    /// The units of a string, once a search for them has been paid for.
    fn sought_in(&mut self, units: &[u16], string: Value) -> Outcome<Vec<u16>> {
        let sought = self.units_of(string)?;
        self.charge(units.len() * (sought.len() / 8))?;
        Ok(sought)
    }

    /// Calls a method on each run of whole characters, and keeps the halves between them.
    fn between_halves(&mut self, units: &[u16], method: M, arguments: &[Value]) -> Outcome<Value> {
        let (mut own, mut made, mut from) = (Printed::default(), Vec::new(), 0);
        self.print_units(units, &mut own)?;
        for (to, half) in own.halves.iter().map(|&(at, half)| (at, Some(half))).chain([(own.text.len(), None)]) {
            let Value::Text(run, _) = self.string(&own.text[from..to])? else { return Err(unsupported(method)) };
            let changed = self.of_string(run, method, arguments)?.ok_or_else(|| unsupported(method))?;
            made.extend(self.units_of(changed)?.into_iter().chain(half));
            from = to + HALF_BYTES;
        }
        self.string_of_units(&made)
    }

    /// The methods of a string, if it, an argument or the result has a half.
    #[cold]
    pub fn of_units(&mut self, string: Value, method: M, arguments: &[Value]) -> Outcome<Value> {
        let own = self.units_of(string)?;
        Ok(match (method, arguments) {
            (M::length, []) => Value::Int(own.len() as i32),
            (M::isEmpty, []) => Value::Boolean(own.is_empty()),
            (M::charAt, [at]) => Value::Char(own[within(at.to_int()?, own.len())?]),
            (M::concat, &[other @ (Value::Text(..) | Value::Halves(..))]) => self.concat(string, other)?,
            (M::substring, [from] | [from, _]) => {
                let to = arguments.get(1).map_or(Ok(own.len()), |to| within(to.to_int()?, own.len() + 1))?;
                self.string_of_units(&own[within(from.to_int()?, to + 1)?..to])?
            }
            (M::trim, []) => {
                let to = own.iter().rposition(|&unit| unit > SPACE).map_or(0, |last| last + 1);
                self.string_of_units(&own[own.iter().position(|&unit| unit > SPACE).unwrap_or(0)..to])?
            }
            (M::toLowerCase | M::toUpperCase, []) => self.between_halves(&own, method, arguments)?,
            (M::replace, [Value::Text(old, _), Value::Text(..)]) if old.len > 0 => {
                self.between_halves(&own, method, arguments)?
            }
            (M::splitOnToken, &[token @ (Value::Text(span, _) | Value::Halves(span, _))]) if span.len > 0 => {
                let (token, mut rest, mut parts) = (self.sought_in(&own, token)?, &own[..], Vec::new());
                while let Some(at) = rest.windows(token.len()).position(|it| *it == token[..]) {
                    parts.push(self.string_of_units(&rest[..at])?);
                    rest = &rest[at + token.len()..];
                }
                parts.push(self.string_of_units(rest)?);
                Value::List(self.new_list_as(Form::Array, parts)?)
            }
            (M::equalsIgnoreCase, [Value::Null]) => Value::Boolean(false),
            (M::equalsIgnoreCase, &[other]) => {
                let other = self.units_of(other)?;
                self.charge(48 * (own.len() + other.len()))?;
                let letters = |units: Vec<u16>| char::decode_utf16(units).map(|it| it.map(without_case));
                Value::Boolean(letters(own).eq(letters(other)))
            }
            (M::lastIndexOf, &[other]) => {
                let other = self.sought_in(&own, other)?;
                Value::Int((0..=own.len()).rfind(|&at| own[at..].starts_with(&other)).map_or(-1, |at| at as i32))
            }
            (M::startsWith, &[other]) => Value::Boolean(own.starts_with(&self.units_of(other)?)),
            (M::endsWith, &[other]) => Value::Boolean(own.ends_with(&self.units_of(other)?)),
            (M::contains | M::indexOf, &[other]) | (M::indexOf, &[other, _]) => {
                let from = arguments.get(1).map_or(Ok(0), |from| from.to_int())?.max(0) as usize;
                let other = self.sought_in(&own, other)?;
                let found = (from.min(own.len())..=own.len()).find(|&at| own[at..].starts_with(&other));
                if method == M::contains {
                    Value::Boolean(found.is_some())
                } else {
                    Value::Int(found.map_or(-1, |at| at as i32))
                }
            }
            _ => return Err(unsupported(method)),
        })
    }
}

fn unsupported(method: M) -> Box<Fault> {
    Fault::new(format!("[{method:?}] is not supported for half of a surrogate pair"))
}
