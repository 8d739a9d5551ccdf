//! What the values of one field look like, over a whole file. It takes the same memory however many they are.
//!
//! Which decimal mark or order of dates is right is known only at the end, so each reading has a tally of its own.

use super::FileOptions;
use super::date::{self, DateOrder};
use super::lists::Lists;
use super::number::{DecimalMark, MINUS, Number, fits_float, unguarded};
use crate::import::records::Place;
use std::fmt::{self, Display};

/// No number or date is longer.
const MAX_VALUE_BYTES: usize = 64;
/// What people, spreadsheets and databases write where a number, a date or a boolean is missing.
#[rustfmt::skip]
const MISSING_MARKS: [&str; 26] = [
    "", "-", "--", "–", "—", "?", ".", "n/a", "na", "n.a.", "<na>", "nan", "nat", "nil", "none", "null", r"\n", "#n/a",
    "#div/0!", "#name?", "#null!", "#num!", "#ref!", "#value!", "0000-00-00", "0000-00-00 00:00:00",
];

/// The values of some kind.
#[derive(Default)]
pub struct Seen {
    pub count: u64,
    /// The first of them, and where it is.
    example: String,
}

#[derive(Default)]
pub struct Profile {
    /// All that are not missing.
    pub values: u64,
    pub missing: Seen,
    pub booleans: u64,
    pub not_booleans: Seen,
    /// How many are `t` or `f`.
    pub short_booleans: u64,
    /// The cells `NULL` and `\N` without quotes.
    pub possible_nulls: Seen,
    /// The cells with the likes of `\n`.
    pub possible_escapes: Seen,
    /// The cells that have spaces around them.
    pub padded: Seen,
    /// The cells that are `""` or have only spaces.
    pub blanks: Seen,
    /// By [`DecimalMark`].
    pub numbers: [Numbers; 2],
    /// By [`DateOrder`].
    pub dates: [Dates; 2],
    /// See [`date::passes_for_millis`]. Only the first is counted.
    pub false_millis: Seen,
    /// The strings of JSON, but for the empty ones.
    pub strings: Seen,
    pub empty_strings: Seen,
}

#[derive(Default)]
pub struct Numbers {
    pub fitting: Seen,
    pub others: Seen,
    /// Those of the others that do not look like a SKU either.
    pub words: Seen,
    /// Those with decimals that the other mark cannot read.
    pub proof: Seen,
    pub grouped: Seen,
    /// Grouped by plain spaces, as telephone numbers are too.
    pub spaced: Seen,
    pub codes: Seen,
    pub lists: Lists,
    /// How many are spelled as addresses of IPv4 are.
    pub addresses: u64,
    /// Those that are negative only to an accountant, such as `4.4-` and `(2015)`.
    pub odd_signs: Seen,
    /// See [`unguarded`].
    pub guarded: Seen,
    pub rounded: Seen,
    /// See [`Number::may_be_rounded`].
    pub perhaps_rounded: Seen,
    /// See [`Number::may_be_a_name`].
    pub names: Seen,
    pub decimals: Seen,
    pub fractions: Seen,
    pub beyond_float: Seen,
    /// Those, from the first on, that may be a spreadsheet's numbers for days.
    pub serials: u64,
    /// The first that came.
    pub unit: String,
    pub with_unit: Seen,
    pub with_other_unit: Seen,
}

#[derive(Default)]
pub struct Dates {
    pub count: u64,
    pub others: Seen,
    /// Those that are not spelled as in ISO 8601.
    pub respelled: Seen,
    /// Those of them that are like `2024/01/31` or `2024/01/31 10:30:00`, which a cluster knows for dates by itself.
    pub slashed: u64,
    /// Those of them that are like `31.01.2024`.
    pub dotted: u64,
    /// Those that the other order cannot read.
    pub proof: Seen,
    /// Those that the other order reads as another day.
    pub ambiguous: Seen,
    pub short_years: Seen,
    /// Those like `1200-11`, which may be part numbers.
    pub without_days: Seen,
    /// See [`date::is_remote`].
    pub remote: Seen,
}

impl Seen {
    pub fn any(&self) -> bool {
        self.count > 0
    }

    #[inline]
    pub fn note_if(&mut self, is_such: bool, value: &dyn Display, place: &Place) {
        if is_such && self.count == 0 {
            self.example = format!("{:?} in {place}", format!("{:.MAX_VALUE_BYTES$}", value.to_string()));
        }
        self.count += u64::from(is_such);
    }
}

impl Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.example)
    }
}

/// Only a field of numbers, dates or booleans goes by this. A seller may be called NA.
pub fn is_missing(text: &str, further_marks: &[String]) -> bool {
    let mut marks = MISSING_MARKS.iter().copied().chain(further_marks.iter().map(String::as_str));
    marks.any(|mark| mark.eq_ignore_ascii_case(text))
}

impl Profile {
    /// Adds a cell, with the options for reading its table, or a string of JSON.
    pub fn add_text(&mut self, text: &str, place: &Place, options: Option<&FileOptions>) {
        let text = text.trim();
        if is_missing(text, options.map_or(&[], |it| &it.missing)) {
            return self.missing.note_if(true, &text, place);
        }
        let (mut numbers, mut is_iso, mut moments) = ([None; 2], false, [None, None]);
        if text.len() <= MAX_VALUE_BYTES && text.bytes().any(|byte| byte.is_ascii_digit()) {
            // JSON is stored as it is.
            let digits = if options.is_some() { unguarded(text) } else { text };
            numbers = [Number::parse(digits, DecimalMark::Point); 2];
            if text.contains(['.', ',']) {
                numbers[1] = Number::parse(digits, DecimalMark::Comma);
            }
            is_iso = date::is_iso(text);
            if !is_iso && numbers.iter().all(Option::is_none) {
                moments = [DateOrder::Dmy, DateOrder::Mdy].map(|order| date::parse(text, order));
            }
            self.false_millis.note_if(!self.false_millis.any() && date::passes_for_millis(text), &text, place);
        }
        self.add_value(text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false"), &text, place);
        self.short_booleans += u64::from(matches!(text, "t" | "f"));
        for (reading, tally) in self.numbers.iter_mut().enumerate() {
            match &numbers[reading] {
                Some(number) => tally.add(number, numbers[1 - reading].is_none(), text, place),
                None => tally.add_other(text, place),
            }
        }
        for (reading, tally) in self.dates.iter_mut().enumerate() {
            let (moment, other) = (&moments[reading], &moments[1 - reading]);
            tally.count += u64::from(is_iso || moment.is_some());
            tally.others.note_if(!is_iso && moment.is_none(), &text, place);
            tally.without_days.note_if(is_iso && text.len() < "2024-01-31".len(), &text, place);
            let iso = moment.as_ref().map(|it| it.iso.as_str()).or(is_iso.then_some(text));
            tally.remote.note_if(iso.is_some_and(date::is_remote), &text, place);
            let Some(moment) = moment else { continue };
            tally.respelled.note_if(true, &text, place);
            tally.dotted += u64::from(text.trim_start_matches(|it: char| it.is_ascii_digit()).starts_with('.'));
            if let [_, _, _, _, b'/', _, _, b'/', _, _, time @ ..] = text.as_bytes() {
                tally.slashed += u64::from(matches!(time, [] | [b' ', _, _, b':', _, _, b':', _, _]));
            }
            tally.proof.note_if(other.is_none(), &text, place);
            tally.ambiguous.note_if(other.as_ref().is_some_and(|other| other != moment), &text, place);
            tally.short_years.note_if(moment.has_short_year, &text, place);
        }
    }

    /// Adds a number of JSON.
    pub fn add_number(&mut self, number: &serde_json::Number, place: &Place) {
        self.add_value(false, number, place);
        self.dates.iter_mut().for_each(|tally| tally.others.note_if(true, number, place));
        self.false_millis.note_if(
            !self.false_millis.any() && date::passes_for_millis(&number.to_string()),
            number,
            place,
        );
        let value = number.as_f64().unwrap_or_default();
        let is_beyond_float = self.numbers[0].beyond_float.any() || !fits_float(value);
        for tally in &mut self.numbers {
            tally.fitting.note_if(true, number, place);
            tally.codes.note_if(!number.is_i64() && value.abs() >= i64::MAX as f64, number, place);
            tally.decimals.note_if(number.is_f64(), number, place);
            tally.fractions.note_if(number.is_f64() && value.fract() != 0.0, number, place);
            tally.beyond_float.note_if(is_beyond_float, number, place);
        }
    }

    fn add_value(&mut self, is_boolean: bool, value: &dyn Display, place: &Place) {
        self.values += 1;
        self.booleans += u64::from(is_boolean);
        self.not_booleans.note_if(!is_boolean, value, place);
    }
}

impl Numbers {
    fn add(&mut self, number: &Number, is_only_reading: bool, text: &str, place: &Place) {
        self.guarded.note_if(text.starts_with('\''), &text, place);
        self.lists.add(text, place);
        self.addresses += u64::from(number.separator == Some('.') && text.parse::<std::net::Ipv4Addr>().is_ok());
        let is_bare = !number.has_mark() && number.separator.is_none() && number.unit.is_empty();
        self.odd_signs.note_if(text.ends_with(MINUS) || is_bare && text.ends_with(')'), &text, place);
        let text = &text;
        self.serials += u64::from(self.serials == self.fitting.count && date::may_be_serial(&number.to_json()));
        self.fitting.note_if(true, text, place);
        self.proof.note_if(is_only_reading && number.has_mark(), text, place);
        self.grouped.note_if(matches!(number.separator, Some('.' | ',')), text, place);
        self.spaced.note_if(number.separator == Some(' '), text, place);
        self.codes.note_if(number.is_code(), text, place);
        self.rounded.note_if(number.is_rounded(), text, place);
        self.perhaps_rounded.note_if(number.may_be_rounded(text), text, place);
        self.names.note_if(number.may_be_a_name(text), text, place);
        if number.has_decimals() {
            self.decimals.note_if(true, text, place);
            self.fractions.note_if(number.has_fraction(), text, place);
        }
        self.beyond_float.note_if(!self.beyond_float.any() && !number.fits_float(), text, place);
        if !number.unit.is_empty() {
            if self.unit.is_empty() {
                self.unit = number.unit.into();
            }
            self.with_unit.note_if(true, text, place);
            self.with_other_unit.note_if(number.unit != self.unit, text, place);
        }
    }

    fn add_other(&mut self, text: &str, place: &Place) {
        let is_sku = || {
            text.bytes().any(|byte| byte.is_ascii_digit())
                && text.bytes().any(|byte| byte.is_ascii_alphabetic())
                && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte))
        };
        self.others.note_if(true, &text, place);
        self.words.note_if(self.words.any() || !is_sku(), &text, place);
    }
}
