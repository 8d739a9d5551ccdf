//! Reads a number as people and spreadsheets write it. Its digits never go through a float, which would round them.

/// A spreadsheet writes a number of so many digits with an exponent, and drops most of them.
const DIGITS_OF_ROUNDED: i64 = 12;
/// In a narrow column it does so to shorter ones too, and no barcode has fewer digits than this.
const DIGITS_OF_BARCODE: i64 = 8;
/// With a plus, so many digits are a telephone number.
const DIGITS_OF_TELEPHONE: usize = 7;
pub const MINUS: [char; 2] = ['-', '−'];
const MAX_UNIT_CHARS: usize = 6;
const CURRENCY_SIGNS: &str = "$€£¥￥₹₩₽₺₪₫฿₴₦₱";
const CURRENCY_NAMES: &str = "AED ARS AUD BGN BRL CAD CHF CLP CNY COP CZK DKK EGP EUR GBP HKD HUF IDR ILS INR ISK JPY \
    KRW MXN MYR NGN NOK NZD PEN PHP PKR PLN RON RUB SAR SEK SGD THB TRY TWD UAH USD VND ZAR Fr. Ft Kč kr kr. lei Rp Rs \
    Rs. zł 円 元";
/// Before a number, these currencies are also the names of programs, grades and ratings.
const NAMES_OF_OTHER_THINGS: [&str; 10] = ["AED", "ARS", "CAD", "CLP", "COP", "PEN", "PHP", "RON", "SAR", "TRY"];

/// What comes before the decimals. The other of the two may separate thousands.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,234.5
    #[value(alias = ".")]
    Point,
    /// 1.234,5
    #[value(alias = ",")]
    Comma,
}

#[derive(Clone, Copy)]
pub struct Number<'a> {
    sign: Option<char>,
    /// With the separators of its thousands.
    whole: &'a str,
    pub separator: Option<char>,
    decimals: Option<&'a str>,
    /// What follows the `e`.
    exponent: &'a str,
    /// A currency on either side, or a short word after it. Empty if there is none.
    pub unit: &'a str,
}

impl<'a> Number<'a> {
    pub fn parse(text: &'a str, mark: DecimalMark) -> Option<Number<'a>> {
        let (mark, other_mark) = if mark == DecimalMark::Point { ('.', ',') } else { (',', '.') };
        let first = text.bytes().position(|byte| byte.is_ascii_digit())?;
        let end = text.bytes().rposition(|byte| byte.is_ascii_digit())? + 1;
        let start = first - usize::from(text[..first].ends_with(mark) && !is_currency(&text[..first]));
        let (sign, unit) = sign_and_unit(&text[..start], &text[end..])?;

        let digits = &text[start..end];
        let (mantissa, exponent) = digits.split_once(['e', 'E']).unwrap_or((digits, ""));
        let (whole, decimals) = mantissa.split_once([mark]).map_or((mantissa, None), |(whole, it)| (whole, Some(it)));
        let separator = whole.chars().find(|it| !it.is_ascii_digit());
        let separates =
            |it: char| (it == other_mark || it.is_whitespace() || "'’".contains(it)) && is_grouped(whole, it);
        let is_sound = separator.is_none_or(separates)
            && decimals.is_none_or(is_digits)
            // The years `2015-` have no end, and the price `¥980-` has no decimals.
            && (decimals.is_some() || !text.ends_with(MINUS))
            && (exponent.is_empty() || exponent.parse::<i16>().is_ok());
        is_sound.then_some(Number { sign, whole, separator, decimals, exponent, unit })
    }

    fn digits(&self) -> impl Iterator<Item = u8> {
        self.whole.bytes().filter(u8::is_ascii_digit).chain(self.decimals.unwrap_or_default().bytes())
    }

    /// How many digits come before the decimal mark, once the exponent has moved it.
    fn places(&self) -> i64 {
        self.whole.bytes().filter(u8::is_ascii_digit).count() as i64 + self.exponent.parse().unwrap_or(0)
    }

    pub fn has_mark(&self) -> bool {
        self.decimals.is_some()
    }

    /// They may all be zeros.
    pub fn has_decimals(&self) -> bool {
        self.digits().count() as i64 > self.places()
    }

    pub fn has_fraction(&self) -> bool {
        self.digits().skip(self.places().max(0) as usize).any(|digit| digit != b'0')
    }

    /// Its value, if that is whole and has no more than 38 digits.
    pub fn to_whole(self) -> Option<i128> {
        let mut digits = self.digits().chain(std::iter::repeat(b'0')).take(self.places().max(0) as usize);
        let size = digits.try_fold(0_i128, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()))?;
        (!self.has_fraction()).then_some(if self.sign == Some('-') { -size } else { size })
    }

    /// Whether its spelling matters, as in `007`, `01.11`, `+4930123456`, `12E4` or more digits than a `long` holds.
    pub fn is_code(&self) -> bool {
        let length = self.whole.len();
        let is_too_long = || length > 18 && self.to_whole().is_none_or(|it| i64::try_from(it).is_err());
        let is_whole_code = || {
            self.sign == Some('+') && length >= DIGITS_OF_TELEPHONE
                || self.exponent.starts_with(|it: char| it.is_ascii_digit())
                || is_too_long()
        };
        self.unit.is_empty() && (length > 1 && self.whole.starts_with('0') || !self.has_mark() && is_whole_code())
    }

    /// Whether it is what a spreadsheet leaves of a barcode, such as `2.10001E+12`.
    pub fn is_rounded(&self) -> bool {
        self.hides_digits_of(DIGITS_OF_ROUNDED)
    }

    /// Whether it may be what is left of a shorter one, such as `8.8591E+10`. `text` is its spelling.
    pub fn may_be_rounded(&self, text: &str) -> bool {
        self.exponent.len() == "+10".len() && text.contains("E+") && self.hides_digits_of(DIGITS_OF_BARCODE)
    }

    fn hides_digits_of(&self, least: i64) -> bool {
        let has_exponent = self.exponent.starts_with('+') || self.has_mark() && !self.exponent.is_empty();
        has_exponent && self.places() >= least.max(self.digits().count() as i64 + 1)
    }

    /// Whether it is like `PHP 8.1` or `RON 95`, with neither the cents nor the thousands of an amount. `text` is its spelling.
    pub fn may_be_a_name(&self, text: &str) -> bool {
        NAMES_OF_OTHER_THINGS.contains(&self.unit)
            && text.starts_with(self.unit)
            && self.separator.is_none()
            && self.decimals.is_none_or(|decimals| decimals.len() != 2)
    }

    pub fn fits_float(&self) -> bool {
        self.exponent.is_empty() && self.digits().count() <= f32::DIGITS as usize
            || self.to_json().parse().is_ok_and(fits_float)
    }

    /// One that is spelled as in JSON stays as it is.
    pub fn to_json(self) -> String {
        let mut json = String::with_capacity(24);
        json.extend(self.sign.filter(|&sign| sign == '-'));
        let whole = self.whole.trim_start_matches('0');
        json.extend(whole.chars().filter(char::is_ascii_digit).chain(whole.is_empty().then_some('0')));
        for (mark, part) in [(".", self.decimals.unwrap_or_default()), ("e", self.exponent)] {
            if !part.is_empty() {
                json.extend([mark, part]);
            }
        }
        json
    }
}

/// Without the apostrophe of `'-3`, by which an export keeps a spreadsheet from taking the sign for the start of a formula.
pub fn unguarded(text: &str) -> &str {
    text.strip_prefix('\'').filter(|rest| rest.starts_with(['-', '+'])).unwrap_or(text)
}

/// Whether a `float` tells it from the other numbers with as many digits.
pub fn fits_float(number: f64) -> bool {
    const WHOLE_LIMIT: f64 = (1 << f32::MANTISSA_DIGITS) as f64;
    // Most numbers are small prices, which are not worth printing.
    let is_short = number.abs() < 1e4 && (number * 100.0).round() / 100.0 == number;
    is_short
        || number.abs() < WHOLE_LIMIT && (number.fract() == 0.0 || (number as f32).to_string().parse() == Ok(number))
}

pub fn is_currency(unit: &str) -> bool {
    // As in US$ and R$.
    let mut sign = unit.trim_start_matches(|it: char| it.is_ascii_uppercase()).chars();
    sign.next().is_some_and(|it| CURRENCY_SIGNS.contains(it)) && sign.next().is_none()
        || (2..=3).contains(&unit.len())
            && CURRENCY_NAMES.contains(unit)
            && CURRENCY_NAMES.split(' ').any(|it| it == unit)
}

/// Reads what stands on either side of the digits. Accountants put a minus behind them, or brackets around them.
fn sign_and_unit<'a>(mut before: &'a str, mut after: &'a str) -> Option<(Option<char>, &'a str)> {
    if before.is_empty() && after.is_empty() {
        return Some((None, ""));
    }
    // `$-5` is an amount, but `PEN-5` is a SKU.
    let after_sign = before.strip_suffix(MINUS).filter(|it| !it.ends_with(char::is_alphabetic));
    let mut sign = Some('-');
    if let (Some(opened), Some(closed)) =
        (before.strip_prefix('(').or(before.strip_suffix('(')), after.strip_suffix(')'))
    {
        (before, after) = (opened, closed);
    } else if let Some(rest) = before.strip_prefix(MINUS).or(after_sign) {
        before = rest;
    } else if let Some(rest) = after.strip_suffix(MINUS) {
        after = rest;
    } else {
        sign = before.starts_with('+').then_some('+');
        before = before.strip_prefix('+').unwrap_or(before);
    }
    let is_unit = |unit: &str| {
        unit.chars().nth(MAX_UNIT_CHARS).is_none()
            && unit.chars().all(|it| it.is_alphabetic() || "%°²³/\"".contains(it))
    };
    let is_sku = before.ends_with(|it: char| it.is_ascii_uppercase());
    match (before.trim(), after.trim()) {
        ("", unit) if is_unit(unit) || is_currency(unit) => Some((sign, unit)),
        (unit, "") if !is_sku && is_currency(unit) => Some((sign, unit)),
        _ => None,
    }
}

/// In threes, or as in India in twos before the last three.
fn is_grouped(whole: &str, separator: char) -> bool {
    let mut groups = whole.split(separator);
    groups.clone().all(is_digits)
        && groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
        && groups.next_back().is_some_and(|last| last.len() == 3)
        && groups.all(|group| group.len() == 3 || group.len() == 2 && separator == ',')
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::DecimalMark::{Comma, Point};
    use super::*;

    #[test]
    fn each_spelling_gives_its_exact_value() {
        for (text, mark, json, unit) in [
            (".5", Point, "0.5", ""),
            ("+007.50", Point, "7.50", ""),
            ("-$1,299.50", Point, "-1299.50", "$"),
            ("(1.25)", Point, "-1.25", ""),
            ("1,25-", Comma, "-1.25", ""),
            ("−3", Point, "-3", ""),
            ("1.299,50 €", Comma, "1299.50", "€"),
            ("1\u{202f}299,5", Comma, "1299.5", ""),
            ("CHF 1'299.50", Point, "1299.50", "CHF"),
            ("Rs.12,34,567", Point, "1234567", "Rs."),
            ("1.5E-3 kg", Point, "1.5e-3", "kg"),
        ] {
            let number = Number::parse(text, mark).expect(text);
            assert_eq!((&*number.to_json(), number.unit), (json, unit));
        }
        for text in ["", "-", "1,5", "0,500", "1.2.3", "1-2", "A12", "PEN12", "PEN-12", "ca. 12", "--1", "1e1e1", "1 2"]
        {
            assert!(Number::parse(text, Point).is_none(), "{text}");
        }
    }

    #[test]
    fn a_fraction_is_seen_however_small_it_is_and_however_it_is_spelled() {
        let whole = |text| Number::parse(text, Point).unwrap().to_whole();
        for text in ["9007199254740993.5", "9.0071992547409935e15", "1e-400", "15E-1", ".5", "+1.000000000000000000001"]
        {
            assert_eq!(whole(text), None, "{text}");
        }
        assert_eq!(["12.0", "-1.5e2", "9.007199254740993e15"].map(whole), [12, -150, 9007199254740993].map(Some));
    }
}
