//! Java's numbers: their promotion, overflow, casts and printing.

use crate::Fault;
use crate::heap::{Outcome, Part, Value};
use crate::tree::{Op, Type};
use std::fmt::{Display, LowerExp};
use std::str::FromStr;

impl Value {
    /// Of a whole number.
    #[inline]
    pub fn as_long(self) -> Option<i64> {
        match self {
            Value::Int(it) => Some(it.into()),
            Value::Long(it) => Some(it),
            Value::Byte(it) => Some(it.into()),
            Value::Short(it) => Some(it.into()),
            Value::Char(it) => Some(it.into()),
            _ => None,
        }
    }

    #[inline]
    pub fn as_double(self) -> Option<f64> {
        match self {
            Value::Double(it, _) => Some(it),
            Value::Float(it) => Some(it.into()),
            _ => self.as_long().map(|it| it as f64),
        }
    }

    pub fn to_double(self) -> Outcome<f64> {
        self.as_double().ok_or_else(|| Fault::cast(self, "double"))
    }

    pub fn to_long(self) -> Outcome<i64> {
        self.as_long().ok_or_else(|| Fault::cast(self, "long"))
    }

    pub fn to_int(self) -> Outcome<i32> {
        self.as_long()
            .filter(|_| !matches!(self, Value::Long(_)))
            .map(|it| it as i32)
            .ok_or_else(|| Fault::cast(self, "int"))
    }

    #[inline]
    pub fn to_boolean(self) -> Outcome<bool> {
        if let Value::Boolean(it) = self { Ok(it) } else { Err(Fault::cast(self, "boolean")) }
    }

    pub fn is(self, ty: Type) -> bool {
        use Type as T;
        match (ty, self) {
            (_, Value::Null | Value::Void) => false,
            (T::def | T::Object, _)
            | (T::boolean | T::Boolean, Value::Boolean(_))
            | (T::Integer, Value::Int(_))
            | (T::Long, Value::Long(_))
            | (T::Float, Value::Float(_))
            | (T::Double, Value::Double(..))
            | (T::String, Value::Text(..) | Value::Halves(..))
            | (T::Number, Value::BigInteger(_))
            | (T::StringBuilder, Value::Builder(_))
            | (T::Collection | T::List, Value::List(_) | Value::Field(_))
            | (T::ArrayList, Value::List(_))
            | (T::Collection, Value::View(..))
            | (T::Set | T::HashSet, Value::View(_, Part::Set | Part::Keys | Part::Entries))
            | (T::Map | T::HashMap | T::LinkedHashMap, Value::Map(_) | Value::Doc)
            | (T::Entry, Value::Entry(..))
            | (T::Date | T::Instant | T::ZonedDateTime, Value::Date(..))
            | (T::Exception | T::RuntimeException, Value::Exception(_)) => true,
            (T::Number, _) => self.as_double().is_some(),
            _ => self.primitive_type() == ty,
        }
    }

    /// What a variable of a type makes of it. Only a cast may lose digits.
    #[inline]
    pub fn assigned_to(self, ty: Type) -> Outcome<Value> {
        match ty {
            Type::def => Ok(self),
            _ if ty.rank().is_some() && self.primitive_type().rank() > ty.rank() => {
                Err(Fault::cast(self, &format!("{ty:?}")))
            }
            _ => self.cast(ty),
        }
    }

    pub fn cast(self, ty: Type) -> Outcome<Value> {
        let whole = self.as_long();
        let int = |double: f64| whole.map_or(double as i32, |it| it as i32);
        Ok(match (ty, self.as_double()) {
            (Type::void, _) => Value::Null,
            (Type::byte, Some(double)) => Value::Byte(int(double) as i8),
            (Type::short, Some(double)) => Value::Short(int(double) as i16),
            (Type::char, Some(double)) => Value::Char(int(double) as u16),
            (Type::int, Some(double)) => Value::Int(int(double)),
            (Type::long, Some(double)) => Value::Long(whole.unwrap_or(double as i64)),
            (Type::float, Some(double)) => Value::Float(whole.map_or(double as f32, |it| it as f32)),
            (Type::double, Some(double)) => Value::double(double),
            _ if self.is(ty) || self == Value::Null && ty.rank().is_none() && ty != Type::boolean => self,
            _ => return Err(Fault::cast(self, &format!("{ty:?}"))),
        })
    }
}

macro_rules! operate {
    ($op:expr, $a:expr, $b:expr, $($other:tt)*) => {
        match $op {
            Op::Less => Value::Boolean($a < $b),
            Op::AtMost => Value::Boolean($a <= $b),
            Op::Greater => Value::Boolean($a > $b),
            Op::AtLeast => Value::Boolean($a >= $b),
            Op::Equal | Op::Same => Value::Boolean($a == $b),
            Op::Unequal | Op::NotSame => Value::Boolean($a != $b),
            $($other)*
        }
    };
}

macro_rules! whole {
    ($op:expr, $a:ident, $b:ident, $make:path, $unsigned:ty) => {
        operate!($op, $a, $b,
            Op::Divide | Op::Remainder if $b == 0 => return None,
            Op::Add => $make($a.wrapping_add($b)),
            Op::Subtract => $make($a.wrapping_sub($b)),
            Op::Multiply => $make($a.wrapping_mul($b)),
            Op::Divide => $make($a.wrapping_div($b)),
            Op::Remainder => $make($a.wrapping_rem($b)),
            Op::And => $make($a & $b),
            Op::Or => $make($a | $b),
            Op::Xor => $make($a ^ $b),
            Op::Left => $make($a.wrapping_shl($b as u32)),
            Op::Right => $make($a.wrapping_shr($b as u32)),
            Op::UnsignedRight => $make(($a as $unsigned).wrapping_shr($b as u32) as _),
        )
    };
}

macro_rules! fractional {
    ($op:expr, $a:ident, $b:ident, $make:path, $remainder:path) => {
        operate!($op, $a, $b,
            Op::Add => $make($a + $b),
            Op::Subtract => $make($a - $b),
            Op::Multiply => $make($a * $b),
            Op::Divide => $make($a / $b),
            Op::Remainder => $make($remainder($a, $b)),
            _ => return None,
        )
    };
}

/// `None` unless both are numbers that the operator takes.
#[inline]
pub fn arithmetic(op: Op, a: Value, b: Value) -> Option<Value> {
    let is_shift = matches!(op, Op::Left | Op::Right | Op::UnsignedRight);
    Some(match (a.as_long(), b.as_long()) {
        (Some(x), Some(y)) if matches!(a, Value::Long(_)) || matches!(b, Value::Long(_)) && !is_shift => {
            whole!(op, x, y, Value::Long, u64)
        }
        (Some(x), Some(y)) => {
            let (x, y) = (x as i32, y as i32);
            whole!(op, x, y, Value::Int, u32)
        }
        _ if matches!(a, Value::Double(..)) || matches!(b, Value::Double(..)) => {
            let (x, y) = (a.as_double()?, b.as_double()?);
            fractional!(op, x, y, Value::double, libm::fmod)
        }
        _ => {
            let float = |it: Value| if let Value::Float(it) = it { Some(it) } else { it.as_long().map(|it| it as f32) };
            let (x, y) = (float(a)?, float(b)?);
            fractional!(op, x, y, Value::Float, libm::fmodf)
        }
    })
}

/// What parsing a decimal number costs beyond reading it. The library needs tens of microseconds if the first 19 digits leave
/// open which way it is rounded.
pub fn cost_of_rounding<F: FromStr + PartialEq>(text: &str) -> usize {
    const DIGITS: usize = 19;
    if text.len() <= DIGITS {
        return 0;
    }
    let (number, power) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let mut digits = number.bytes().filter(u8::is_ascii_digit).skip_while(|&digit| digit == b'0');
    let first = digits.by_ref().take(DIGITS).fold(0, |sum, digit| 10 * sum + u64::from(digit - b'0'));
    let (rest, decimals) = (digits.count() as i64, number.split_once('.').map_or(0, |(_, it)| it.len() as i64));
    if rest == 0 {
        return 0;
    }
    let rounded = |first: u64, power: i32| format!("{first}e{}", i64::from(power) + rest - decimals).parse::<F>().ok();
    if power.parse().is_ok_and(|power| rounded(first, power) == rounded(first + 1, power)) { 500 } else { 100_000 }
}

/// What printing a fraction costs beyond a whole number. At worst the library calculates with all the digits of its power of two.
pub fn cost_of_printing(number: f64) -> usize {
    800 + 12 * libm::frexp(number).1.unsigned_abs() as usize
}

/// As Java prints a float or a double.
pub fn decimal<F: Into<f64> + LowerExp + Display + FromStr + Copy>(number: F) -> String {
    let value = number.into();
    if value.is_nan() {
        return "NaN".into();
    } else if value.is_infinite() {
        return if value > 0.0 { "Infinity" } else { "-Infinity" }.into();
    }
    let is_plain = value == 0.0 || (1e-3..1e7).contains(&value.abs());
    let shortest = if is_plain { number.to_string() } else { format!("{number:e}") };
    let (digits, power) = shortest.split_at(shortest.find('e').unwrap_or(shortest.len()));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, "0"));
    // Of the spellings with so many digits, Java takes the nearest, and the even one in a tie.
    let decimals = fraction.len();
    let nearest = if is_plain { format!("{number:.decimals$}") } else { format!("{number:.decimals$e}") };
    let nearest = Some(nearest).filter(|it| it.parse::<F>().is_ok_and(|it| it.into() == value));
    nearest.unwrap_or_else(|| format!("{whole}.{fraction}{power}")).replace('e', "E")
}
