//! The numbers among the parameters of a script or a template that a tree of JSON cannot hold as they were written.
//!
//! Anywhere else such a number is kept as a string of its digits, since whatever reads a number takes a string too. A script
//! tells the two apart, so here that string is a *numeral*: it begins with a mark. [`write`] makes a number of it again, and
//! is how a tree that may have a script becomes text. So no mark is stored in the catalog or shown to a client.

use crate::json;
use crate::meter::Meter;
use serde::ser::{Serialize, Serializer};
use serde_json::Value as Json;
use serde_json::ser::Formatter;
use std::io::{self, Write};

const MARK: &str = "\0number ";

/// The numeral for a number that was written so.
pub(crate) fn numeral(digits: &str) -> String {
    [MARK, digits].concat()
}

/// How a number was written, if the value is its numeral.
pub(crate) fn digits(json: &Json) -> Option<&str> {
    json.as_str()?.strip_prefix(MARK).filter(|it| it.trim() == *it && it.parse::<serde_json::Number>().is_ok())
}

/// The text of a tree, with each number as it was written.
pub fn write(json: &Json) -> String {
    let mut text = Vec::new();
    let mut output = serde_json::Serializer::with_formatter(&mut text, Verbatim);
    Written(json).serialize(&mut output).expect("a tree has only strings for keys");
    String::from_utf8(text).expect("JSON is UTF-8")
}

/// The tree of a filter or a template that was stored as [`write`] gave it.
pub fn read(text: &str) -> Option<Json> {
    json::parse(text.as_bytes(), Meter::unlimited()).ok()
}

/// Makes each numeral the string of its digits: for a script before cluster version 10, and in data that only looks like one.
pub fn make_strings(json: &mut Json) {
    match json {
        Json::Array(items) => items.iter_mut().for_each(make_strings),
        Json::Object(members) => members.values_mut().for_each(make_strings),
        _ => {
            if let Some(digits) = digits(json) {
                *json = digits.into();
            }
        }
    }
}

/// Hands the digits of a numeral over as bytes, which no other value of a tree is.
struct Written<'a>(&'a Json);

impl Serialize for Written<'_> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match (self.0, digits(self.0)) {
            (_, Some(digits)) => output.serialize_bytes(digits.as_bytes()),
            (Json::Array(items), _) => output.collect_seq(items.iter().map(Written)),
            (Json::Object(members), _) => output.collect_map(members.iter().map(|(key, it)| (key, Written(it)))),
            (other, _) => other.serialize(output),
        }
    }
}

/// Compact JSON, in which bytes are written as they are.
struct Verbatim;

impl Formatter for Verbatim {
    fn write_byte_array<W: ?Sized + Write>(&mut self, output: &mut W, digits: &[u8]) -> io::Result<()> {
        output.write_all(digits)
    }
}

#[test]
fn parameters_are_written_as_they_were_read() {
    let params = r#"{"big":[18446744073709551616,9007199254740993.5],"ids":[1.10],"_meta":-18446744073709551616,"text":"18446744073709551616"}"#;
    for around in
        [r#"{"script":{"params":PARAMS}}"#, r#"{"prefix":{"script":{"params":PARAMS}}}"#, r#"{"params":PARAMS}"#]
    {
        let text = around.replace("PARAMS", params);
        assert_eq!(write(&read(&text).unwrap()), text);
    }
    let elsewhere = read(r#"{"term":{"params":18446744073709551616}}"#).unwrap();
    assert_eq!(elsewhere["term"]["params"], "18446744073709551616");
    let forged = Json::from(numeral("1,2"));
    assert_eq!(write(&forged), forged.to_string());
}
