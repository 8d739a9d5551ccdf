//! Reads the numbers and flags of a write as OpenSearch does. Shippers' templates put them in quotes.

use epochal_json::Raw;
use serde::de::{Deserialize, Deserializer, Error};
use std::str::FromStr;

/// For `deserialize_with`. It reads the text, since a version may have more digits than a double.
pub fn read<'a, D: Deserializer<'a>, T: FromStr>(deserializer: D) -> Result<Option<T>, D::Error> {
    let Some(json) = Option::<Raw>::deserialize(deserializer)? else { return Ok(None) };
    let text = json.get().trim_matches('"');
    let whole = text.split_once('.').filter(|(_, fraction)| fraction.bytes().all(|digit| digit == b'0'));
    let parsed = whole.map_or(text, |(whole, _)| whole).parse().or_else(|error| match text.parse::<f64>() {
        // Whoever writes an exponent has printed a double.
        Ok(number) if text.contains(['e', 'E']) && number.fract() == 0.0 => format!("{number:.0}").parse(),
        _ => Err(error),
    });
    parsed
        .map(Some)
        .map_err(|_| D::Error::custom(format!("[{text:.40}] is not the whole number or the flag that is expected")))
}
