//! Static methods and constants. `Math` comes from `libm`, which gives the same on every processor.

use crate::dates::Class;
use crate::heap::{Heap, Outcome, Span, Value};
use crate::lists::Form;
use crate::machine::Machine;
use crate::numbers::cost_of_rounding;
use crate::tree::{Method as M, Type as T};
use crate::{Fault, dates};

pub fn constant(class: T, name: &str) -> Option<Value> {
    Some(match (class, name) {
        (T::Integer, "MAX_VALUE") => Value::Int(i32::MAX),
        (T::Integer, "MIN_VALUE") => Value::Int(i32::MIN),
        (T::Long, "MAX_VALUE") => Value::Long(i64::MAX),
        (T::Long, "MIN_VALUE") => Value::Long(i64::MIN),
        (T::Float, "MAX_VALUE") => Value::Float(f32::MAX),
        (T::Float, "MIN_VALUE") => Value::Float(f32::from_bits(1)),
        (T::Double, "MAX_VALUE") => Value::double(f64::MAX),
        (T::Double, "MIN_VALUE") => Value::double(f64::from_bits(1)),
        (T::Double | T::Float, "POSITIVE_INFINITY" | "NEGATIVE_INFINITY" | "NaN") => {
            let value = if name == "NaN" {
                f64::NAN
            } else if name.starts_with('P') {
                f64::INFINITY
            } else {
                f64::NEG_INFINITY
            };
            if class == T::Float { Value::Float(value as f32) } else { Value::double(value) }
        }
        (T::Boolean, "TRUE" | "FALSE") => Value::Boolean(name == "TRUE"),
        (T::Math, "PI") => Value::double(std::f64::consts::PI),
        (T::Math, "E") => Value::double(std::f64::consts::E),
        (T::ChronoUnit, "MILLIS") => Value::Unit(1),
        (T::ChronoUnit, "SECONDS") => Value::Unit(dates::SECOND),
        (T::ChronoUnit, "MINUTES") => Value::Unit(dates::MINUTE),
        (T::ChronoUnit, "HOURS") => Value::Unit(dates::HOUR),
        (T::ChronoUnit, "DAYS") => Value::Unit(dates::DAY),
        (T::ChronoUnit, "WEEKS") => Value::Unit(7 * dates::DAY),
        _ => return None,
    })
}

/// Of a static method's result, if that is a number.
pub fn type_of(class: T, method: M) -> T {
    match (class, method) {
        (T::Math, M::round) | (T::Long, M::parseLong | M::min | M::max) | (T::System, _) => T::long,
        (T::Math, _) | (T::Double, M::parseDouble | M::min | M::max) => T::double,
        (T::Integer, M::parseInt | M::min | M::max) | (_, M::compare) => T::int,
        (T::Float, M::parseFloat | M::min | M::max) => T::float,
        _ => T::def,
    }
}

impl Machine<'_> {
    /// The functions of scores, which have no class, have `def`.
    #[inline(never)]
    pub fn call_static(&mut self, class: T, method: M, arguments: &[Value]) -> Outcome<Value> {
        let primitive = match class {
            T::Integer => T::int,
            T::Long => T::long,
            T::Float => T::float,
            T::Double => T::double,
            _ => T::def,
        };
        let missing = || Fault::no_method(&format!("{class:?}"), method);
        self.heap.charge(60)?;
        Ok(match (class, method, arguments) {
            (T::Math, M::round, [x]) => {
                let (x, floor) = x.to_double().map(|x| (x, libm::floor(x)))?;
                Value::Long(if x - floor >= 0.5 { floor + 1.0 } else { floor } as i64)
            }
            (T::def, ..) if crate::vectors::space_of(method).is_some() => self.compare_vectors(method, arguments)?,
            (T::Math | T::def, ..) if arguments.len() <= 5 => {
                self.heap.charge(cost_of_an_angle(method))?;
                let mut numbers = [0.0; 5];
                numbers.iter_mut().zip(arguments).try_for_each(|(to, from)| from.to_double().map(|it| *to = it))?;
                let numbers = &numbers[..arguments.len()];
                Value::double(
                    if class == T::Math { math(method, numbers) } else { of_scores(method, numbers) }
                        .ok_or_else(missing)?,
                )
            }
            (T::Integer, M::parseInt | M::valueOf, &[Value::Text(text, _)])
            | (T::Long, M::parseLong | M::valueOf, &[Value::Text(text, _)])
            | (T::Float, M::parseFloat | M::valueOf, &[Value::Text(text, _)])
            | (T::Double, M::parseDouble | M::valueOf, &[Value::Text(text, _)]) => {
                self.heap.parse_number(primitive, text)?
            }
            (T::Boolean, M::parseBoolean, &[Value::Text(text, _)]) => {
                Value::Boolean(self.heap.str(text).eq_ignore_ascii_case("true"))
            }
            (T::String, M::valueOf, [value]) | (_, M::toString, [value]) => {
                self.heap.string_of(value.assigned_to(primitive)?)?
            }
            (_, M::valueOf, [value]) if primitive != T::def => value.assigned_to(primitive)?,
            (T::Double | T::Float, M::isNaN, [value]) => Value::Boolean(value.to_double()?.is_nan()),
            (T::Double | T::Float, M::min | M::max, _) => {
                self.call_static(T::Math, method, arguments)?.cast(primitive)?
            }
            (_, M::compare | M::min | M::max, [a, b]) if primitive != T::def => {
                let (a, b) = (a.assigned_to(primitive)?, b.assigned_to(primitive)?);
                let order = self.heap.compare(a, b)?;
                if method == M::compare {
                    Value::Int(order)
                } else if (order < 0) == (method == M::min) {
                    a
                } else {
                    b
                }
            }
            (T::String, M::join, &[separator, parts]) => {
                let is_text = |it: &Value| it.is(T::String) || matches!(it, Value::Builder(_) | Value::Null);
                if let Some(other) = self.heap.items(parts)?.into_iter().find(|it| !is_text(it)) {
                    return Err(Fault::cast(other, "String"));
                }
                self.heap.join(separator, parts, true)?
            }
            (T::Objects, M::equals, &[a, b]) => Value::Boolean(self.heap.equals(a, b, 0)?),
            (T::Objects, M::isNull | M::nonNull, [it]) => Value::Boolean((*it == Value::Null) == (method == M::isNull)),
            (T::Collections, M::emptyList, []) | (T::Collections, M::singletonList, [_]) => {
                Value::List(self.heap.new_list_as(Form::Immutable, arguments.into())?)
            }
            (T::Collections, M::sort | M::reverse, &[list]) => self.call(list, method, &[])?,
            (T::Collections, M::min | M::max, &[all]) => {
                let items = self.heap.items(all)?;
                let first = *items.first().ok_or_else(|| Fault::new("the collection is empty"))?;
                let sign = if method == M::max { 1 } else { -1 };
                items.into_iter().try_fold(first, |best, it| {
                    self.heap.natural_order(it, best).map(|order| if order * sign > 0 { it } else { best })
                })?
            }
            (T::System, M::currentTimeMillis, []) => Value::Long(self.now),
            (T::Instant, M::ofEpochMilli, [millis]) => Value::Date(millis.to_long()?, 0, Class::Instant),
            (T::Instant, M::ofEpochSecond, [_]) => {
                self.call(Value::Date(0, 0, Class::Instant), M::plusSeconds, arguments)?
            }
            (T::Instant | T::ZonedDateTime, M::parse, &[Value::Text(text, _)]) => {
                self.heap.charge(200 + text.len as usize)?;
                self.heap
                    .parse_date(self.heap.str(text), if class == T::Instant { Class::Instant } else { Class::Zoned })?
            }
            _ => return Err(missing()),
        })
    }
}

impl Heap {
    /// The last 64 of a whole number of any size.
    pub fn low_bits(&mut self, digits: Span) -> Outcome<i64> {
        self.charge(digits.len as usize)?;
        let (sign, digits) = self.str(digits).strip_prefix('-').map_or((1, self.str(digits)), |digits| (-1, digits));
        Ok(digits.bytes().fold(0, |sum: i64, digit| sum.wrapping_mul(10).wrapping_add(sign * i64::from(digit - b'0'))))
    }

    pub fn parse_number(&mut self, ty: T, text: Span) -> Outcome<Value> {
        self.charge(8 * text.len as usize)?;
        match ty {
            T::float => self.charge(cost_of_rounding::<f32>(bare_decimal(self.str(text))))?,
            T::double => self.charge(cost_of_rounding::<f64>(bare_decimal(self.str(text))))?,
            _ => {}
        }
        let text = self.str(text);
        parse(ty, text).ok_or_else(|| Fault::new(format!("[{text}] is not a number of the type [{ty:?}]")))
    }
}

/// What it may take to reduce a large one to less than a turn, if the method does that.
pub fn cost_of_an_angle(method: M) -> usize {
    if matches!(method, M::sin | M::cos | M::tan) { 250 } else { 0 }
}

fn bare_decimal(text: &str) -> &str {
    let decimal = text.trim_matches(|it| it <= ' ');
    decimal.strip_suffix(['d', 'D', 'f', 'F']).unwrap_or(decimal)
}

fn parse(ty: T, text: &str) -> Option<Value> {
    let decimal = bare_decimal(text);
    let is_decimal =
        !decimal.contains(['n', 'N']) || matches!(decimal.trim_start_matches(['+', '-']), "NaN" | "Infinity");
    match ty {
        T::int => text.parse().ok().map(Value::Int),
        T::long => text.parse().ok().map(Value::Long),
        T::float => decimal.parse().ok().filter(|_| is_decimal).map(Value::Float),
        _ => decimal.parse().ok().filter(|_| is_decimal).map(Value::double),
    }
}

/// In Painless these take and give only doubles.
pub fn math(method: M, arguments: &[f64]) -> Option<f64> {
    Some(match (method, arguments) {
        (M::min | M::max, [x, y]) if x.is_nan() || y.is_nan() => f64::NAN,
        (M::min, &[x, y]) => std::cmp::min_by(x, y, f64::total_cmp),
        (M::max, &[x, y]) => std::cmp::max_by(x, y, f64::total_cmp),
        (M::pow, &[x, y]) if x.abs() == 1.0 && !y.is_finite() => f64::NAN,
        (M::pow, &[x, y]) => libm::pow(x, y),
        (M::atan2, &[x, y]) => libm::atan2(x, y),
        (M::hypot, &[x, y]) => libm::hypot(x, y),
        (M::signum, &[x]) => {
            if x == 0.0 {
                x
            } else {
                x.signum()
            }
        }
        (_, &[x]) => (match method {
            M::abs => f64::abs,
            M::floor => libm::floor,
            M::ceil => libm::ceil,
            M::rint => libm::rint,
            M::sqrt => libm::sqrt,
            M::cbrt => libm::cbrt,
            M::exp => libm::exp,
            M::log => libm::log,
            M::log10 => libm::log10,
            M::log1p => libm::log1p,
            M::sin => libm::sin,
            M::cos => libm::cos,
            M::tan => libm::tan,
            M::asin => libm::asin,
            M::acos => libm::acos,
            M::atan => libm::atan,
            M::tanh => libm::tanh,
            M::toRadians => f64::to_radians,
            M::toDegrees => f64::to_degrees,
            _ => return None,
        })(x),
        _ => return None,
    })
}

pub fn of_scores(method: M, arguments: &[f64]) -> Option<f64> {
    Some(match (method, arguments) {
        (M::saturation, &[value, k]) => value / (k + value),
        (M::sigmoid, &[value, k, a]) => libm::pow(value, a) / (libm::pow(k, a) + libm::pow(value, a)),
        (_, &[origin, scale, offset, decay, value]) => {
            let scales = math(M::max, &[(value - origin).abs() - offset, 0.0])? / scale;
            match method {
                M::decayNumericLinear => math(M::max, &[1.0 - (1.0 - decay) * scales, 0.0])?,
                M::decayNumericExp => libm::exp(libm::log(decay) * scales),
                M::decayNumericGauss => libm::exp(libm::log(decay) * scales * scales),
                _ => return None,
            }
        }
        _ => return None,
    })
}
