//! Takes the values of MongoDB's extended JSON out of their wrappers, such as `{"$numberDecimal": "19.99"}`.
//!
//! The relaxed, the canonical and the legacy form differ only in which wrappers they use. Digits never go through a float.

use super::{MAX_DEPTH, Members};
use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use epochal_json::Raw;
use jiff::SignedDuration;
use serde::Deserialize;
use serde::de::IgnoredAny;

/// The keys of each wrapper. One that has any other key is an ordinary object.
const WRAPPERS: [&[&str]; 19] = [
    &["$oid"],
    &["$date"],
    &["$numberInt"],
    &["$numberLong"],
    &["$numberDouble"],
    &["$numberDecimal"],
    &["$binary"],
    &["$binary", "$type"],
    &["$uuid"],
    &["$regularExpression"],
    &["$regex", "$options"],
    &["$timestamp"],
    &["$symbol"],
    &["$code"],
    &["$code", "$scope"],
    &["$dbPointer"],
    &["$minKey"],
    &["$maxKey"],
    &["$undefined"],
];
const SUBTYPE_OF_UUID: u8 = 4;

/// The keys of the wrapper that an object is, and their values.
fn as_wrapper<'a>(members: &Members<'a>) -> Option<(&'static [&'static str], Vec<Raw<'a>>)> {
    let value = |key: &&str| members.0.iter().find(|(own, _)| own.get().trim_matches('"') == *key).map(|it| it.1);
    let mut fitting = WRAPPERS.into_iter().filter(|keys| keys.len() == members.0.len());
    fitting.find_map(|keys| Some((keys, keys.iter().map(value).collect::<Option<_>>()?)))
}

/// Whether some JSON is worth taking apart. Most has no key of a wrapper, even if it has prices such as `"$5"`.
fn may_have_wrapper(json: &[u8]) -> bool {
    let is_key = |at: usize| WRAPPERS.iter().any(|keys| json[at..].starts_with(keys[0].as_bytes()));
    memchr::memchr_iter(b'$', json).any(|at| json[..at].ends_with(b"\"") && is_key(at))
}

/// The first wrapper in a document. Its own `_id` does not count if it is an `$oid`, which is read in any dialect.
pub fn find_wrapper(document: &[u8]) -> Option<&str> {
    fn find(value: Raw<'_>, depth: usize) -> Option<&str> {
        let json = Some(value.get()).filter(|json| depth < MAX_DEPTH && may_have_wrapper(json.as_bytes()))?;
        match Members::of(json.as_bytes()) {
            Some(members) if as_wrapper(&members).is_some() => Some(json),
            Some(members) => members.0.into_iter().find_map(|(_, value)| find(value, depth + 1)),
            None => epochal_json::from_str::<Vec<Raw>>(json).ok()?.into_iter().find_map(|item| find(item, depth + 1)),
        }
    }
    let members = may_have_wrapper(document).then(|| Members::of(document))??;
    let is_oid =
        |json: &str| Members::of(json.as_bytes()).and_then(|it| as_wrapper(&it)).is_some_and(|it| it.0 == ["$oid"]);
    let mut others = members.0.into_iter().filter(|(key, value)| key.get() != r#""_id""# || !is_oid(value.get()));
    others.find_map(|(_, value)| find(value, 0))
}

/// Leaves what is not a JSON object as it is. `missing` may have numbers that JSON lacks, such as `Infinity`.
pub fn unwrap(document: &mut Vec<u8>, missing: &[String]) -> Result<()> {
    let mut writer = Writer { json: String::with_capacity(document.len()), missing };
    if let Some(members) = Members::of(document) {
        writer.object(members, 0)?;
        *document = writer.json.into_bytes();
    }
    Ok(())
}

struct Writer<'a> {
    json: String,
    missing: &'a [String],
}

impl Writer<'_> {
    fn value(&mut self, value: Raw, depth: usize) -> Result<()> {
        let json = value.get();
        if !json.starts_with(['{', '[']) || !may_have_wrapper(json.as_bytes()) {
            self.json += json;
            return Ok(());
        }
        ensure!(depth < MAX_DEPTH, "it is nested too deeply");
        match Members::of(json.as_bytes()) {
            Some(members) => match as_wrapper(&members) {
                Some((keys, values)) => {
                    self.wrapper(keys, &values, depth).with_context(|| format!("it has {json:.80}"))
                }
                None => self.object(members, depth),
            },
            None => {
                self.json.push('[');
                for (place, item) in epochal_json::from_str::<Vec<Raw>>(json)?.into_iter().enumerate() {
                    self.json.extend((place > 0).then_some(','));
                    self.value(item, depth + 1)?;
                }
                self.json.push(']');
                Ok(())
            }
        }
    }

    fn object(&mut self, members: Members, depth: usize) -> Result<()> {
        self.json.push('{');
        for (place, (key, value)) in members.0.into_iter().enumerate() {
            self.json.extend([if place > 0 { "," } else { "" }, key.get(), ":"]);
            self.value(value, depth + 1)?;
        }
        self.json.push('}');
        Ok(())
    }

    fn wrapper(&mut self, keys: &[&str], values: &[Raw], depth: usize) -> Result<()> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Binary {
            base64: String,
            sub_type: String,
        }
        #[derive(Deserialize)]
        struct Expression {
            pattern: String,
            options: String,
        }

        let inner = values[0].get();
        let string = |place: usize| serde_json::from_str::<String>(values[place].get());
        let text = match keys {
            ["$numberInt" | "$numberLong" | "$numberDouble" | "$numberDecimal"] => {
                return self.number(inner.trim_matches('"'));
            }
            ["$date"] if !inner.starts_with('"') => return self.millis(inner),
            ["$timestamp" | "$dbPointer"] => return self.value(values[0], depth + 1),
            ["$undefined"] => return self.push("null"),
            ["$code", "$scope"] => {
                self.json.extend([r#"{"code":"#, inner, r#","scope":"#]);
                self.value(values[1], depth + 1)?;
                return self.push("}");
            }
            ["$binary"] => serde_json::from_str(inner).map(|Binary { base64, sub_type }| binary(base64, &sub_type))?,
            ["$binary", "$type"] => binary(string(0)?, &string(1)?),
            ["$regularExpression"] => {
                serde_json::from_str(inner).map(|Expression { pattern, options }| format!("/{pattern}/{options}"))?
            }
            ["$regex", "$options"] => format!("/{}/{}", string(0)?, string(1)?),
            ["$minKey"] => "MinKey".into(),
            ["$maxKey"] => "MaxKey".into(),
            _ => string(0)?,
        };
        self.push(&serde_json::to_string(&text)?)
    }

    fn number(&mut self, digits: &str) -> Result<()> {
        let is_number =
            digits.ends_with(|it: char| it.is_ascii_digit()) && serde_json::from_str::<IgnoredAny>(digits).is_ok();
        match digits {
            _ if is_number => self.push(digits),
            _ if digits == "NaN" || self.missing.iter().any(|it| it.eq_ignore_ascii_case(digits)) => self.push("null"),
            _ => bail!("JSON has no such number, and --missing {digits:.32} would store null for it"),
        }
    }

    /// One beyond the years of ISO 8601 stays a number, which a field of dates takes too.
    fn millis(&mut self, json: &str) -> Result<()> {
        let wrapped = Members::of(json.as_bytes()).and_then(|it| as_wrapper(&it)).filter(|it| it.0 == ["$numberLong"]);
        let millis: i64 = wrapped.map_or(json, |(_, values)| values[0].get().trim_matches('"')).parse()?;
        let moment = jiff::civil::date(1970, 1, 1).at(0, 0, 0, 0).checked_add(SignedDuration::from_millis(millis));
        let iso = moment.ok().filter(|it| it.year() >= 0).map(|it| format!("\"{it}Z\""));
        self.push(&iso.unwrap_or(millis.to_string()))
    }

    fn push(&mut self, json: &str) -> Result<()> {
        self.json += json;
        Ok(())
    }
}

/// A UUID as people write it, and any other bytes in Base64.
fn binary(base64: String, subtype: &str) -> String {
    match BASE64_STANDARD.decode(&base64).map(hex::encode) {
        Ok(hex) if hex.len() == 32 && u8::from_str_radix(subtype, 16) == Ok(SUBTYPE_OF_UUID) => {
            [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
        }
        _ => base64,
    }
}
