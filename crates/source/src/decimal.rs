//! Decimal numbers, read exactly. Going through a float would lose the low digits of a large `long`.

/// The whole numbers on either side of a value, which are equal if it is whole itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Decimal {
    pub floor: i128,
    pub ceiling: i128,
}

/// Larger magnitudes are read as this one, which no field accepts either.
const HUGE: i128 = 1 << 100;

impl Decimal {
    /// Reads `[sign] digits [. digits] [e [sign] digits]`.
    pub fn parse(text: &str) -> Option<Decimal> {
        if let Ok(whole) = text.parse::<i64>() {
            return Some(Decimal { floor: whole.into(), ceiling: whole.into() });
        }
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (before, after) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let mut digits = before.bytes().chain(after.bytes());
        if before.len() + after.len() == 0 || !digits.clone().all(|digit| digit.is_ascii_digit()) {
            return None;
        }

        // The exponent moves the point. Forty places past the last digit, anything but zero is already huge.
        let point = before.len() as i64 + i64::from(exponent.parse::<i32>().ok()?);
        let places = point.clamp(0, mantissa.len() as i64 + 40);
        let low = (0..places).fold(0, |sum, _| (sum * 10 + i128::from(digits.next().unwrap_or(b'0') - b'0')).min(HUGE));
        let high = low + i128::from(digits.any(|digit| digit != b'0'));
        let (floor, ceiling) = if text.starts_with('-') { (-high, -low) } else { (low, high) };
        Some(Decimal { floor, ceiling })
    }
}

#[test]
fn decimals_are_bracketed_exactly() {
    for (text, floor, ceiling) in [
        ("1.5", 1, 2),
        ("-0.001", -1, 0),
        ("+12.50e1", 125, 125),
        (".5E-400", 0, 1),
        ("0e2000000000", 0, 0),
        ("7e2000000000", HUGE, HUGE),
        ("9007199254740993.0", 9007199254740993, 9007199254740993),
    ] {
        assert_eq!(Decimal::parse(text), Some(Decimal { floor, ceiling }), "{text}");
    }
    for text in ["", "-", ".", "e5", "1e", "1.2.3", "--1", "0x10", "NaN", "1 2"] {
        assert_eq!(Decimal::parse(text), None, "{text}");
    }
}
