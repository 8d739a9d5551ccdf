//! Builds the tree of a request's JSON, which can take a hundred times the memory of its text, and charges for it.

use crate::failure::{Failure, Result};
use crate::meter::Meter;
use crate::numerals::numeral;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value as Json, map::Entry};
use std::{collections::BTreeSet, fmt};

/// A value's place in an array or an object, which may be half empty.
const VALUE_BYTES: usize = 2 * size_of::<Json>();
/// What a member of an object has besides: its key's header, and its hash and slot.
const MEMBER_BYTES: usize = 96;
/// An array or an object starts with room for several values.
const CONTAINER_BYTES: usize = 2 * VALUE_BYTES;
/// The meter is consulted once for so much.
const BATCH_BYTES: usize = 16 << 10;
/// A number under one of these keys names something, so `1.10` is not `1.1`.
const NAMING_KEYS: [&str; 9] = ["_id", "ids", "routing", "_routing", "_index", "index", "indices", "alias", "aliases"];
/// OpenSearch reads the value in these queries as it was written. The others have a double, which is [`spelled`] anew.
const VERBATIM_ON_A_FIELD: [&str; 3] = ["prefix", "wildcard", "regexp"];
/// Their keys are fields too, whatever those are called.
const OTHERS_ON_A_FIELD: [&str; 9] = [
    "term",
    "terms",
    "terms_set",
    "range",
    "fuzzy",
    "match",
    "match_phrase",
    "match_phrase_prefix",
    "match_bool_prefix",
];
const VERBATIM_STRINGS: [&str; 2] = ["query_string", "simple_query_string"];
/// From here on, a double cannot tell every whole number from the next.
pub const INEXACT_DOUBLES: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// The most that the tree of a text can take.
pub fn most_bytes(text: &[u8]) -> usize {
    let values = text.iter().filter(|byte| b",[{".contains(byte)).count();
    text.len() + values * (VALUE_BYTES + MEMBER_BYTES + CONTAINER_BYTES)
}

/// No object may repeat a key. `serde_json` would keep the last, and so drop a clause without a word.
///
/// The tree has only 64 bits for a number. One that would lose digits which matter is kept as a string of them, which
/// whatever reads a number takes as well. Among parameters it is kept as a [numeral](crate::numerals).
pub fn build(text: &[u8], meter: Meter) -> Result<Json> {
    let numbers = Numbers { rest: text, skipped: 0 };
    let mut builder = Builder { meter, unpaid: 0, refusal: None, numbers, role: Role::Any, place: Place::Script };
    let mut input = serde_json::Deserializer::from_slice(text);
    match builder.deserialize(&mut input).and_then(|json| input.end().map(|()| json)) {
        Ok(json) => Ok(meter.account.charge(builder.unpaid).map(|()| json)?),
        Err(error) => Err(builder.refusal.unwrap_or_else(|| {
            Failure::bad_request("json_parse_exception", format!("the JSON is broken or nested too deeply: {error}"))
        })),
    }
}

/// As Java writes a double, and so as OpenSearch looks for it in a text or a keyword.
pub fn spelled(double: f64) -> String {
    if double == 0.0 || (1e-3..1e7).contains(&double.abs()) {
        return format!("{double:?}");
    }
    let short = format!("{double:E}");
    if short.contains('.') { short } else { short.replace('E', ".0E") }
}

/// The bits of those doubles in valid JSON that are not written as they are [`spelled`].
pub fn respelled(text: &[u8]) -> BTreeSet<u64> {
    let mut numbers = Numbers { rest: text, skipped: 0 };
    let fractions = std::iter::from_fn(|| numbers.next_text()).filter(|text| text.contains(['.', 'e', 'E']));
    fractions.filter_map(|text| text.parse().ok().filter(|&it| spelled(it) != text).map(f64::to_bits)).collect()
}

struct Builder<'a> {
    meter: Meter<'a>,
    unpaid: usize,
    /// Serde's errors cannot carry it.
    refusal: Option<Failure>,
    numbers: Numbers<'a>,
    /// Of the value that is being read.
    role: Role,
    place: Place,
}

/// Where a value is, with regard to parameters.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// It is a script or a template. The whole body may be one.
    Script,
    Parameters,
    Elsewhere,
}

impl Place {
    fn of_member(self, key: &str, role: Role) -> Place {
        match (self, key) {
            (Place::Parameters, _) | (Place::Script, "params") => Place::Parameters,
            (_, "script" | "minimum_should_match_script" | "collate") if role != Role::Note => Place::Script,
            _ => Place::Elsewhere,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Any,
    Name,
    /// Its members are fields, whose values are like names.
    Fields,
    /// Its members are fields or labels, whose names say nothing of their values. OpenSearch has a double even for `_id`.
    Chosen,
    /// It is only kept to be shown again, so a string will not do for a number.
    Note,
}

impl Role {
    fn of_member(self, key: &str) -> Role {
        match (self, key) {
            (Role::Note, _) | (_, "_meta") => Role::Note,
            (Role::Fields, _) | (Role::Name, "value" | "values" | "query" | "wildcard") => Role::Name,
            (_, "filters") => Role::Chosen,
            (Role::Chosen, _) => Role::Any,
            _ if OTHERS_ON_A_FIELD.contains(&key) => Role::Chosen,
            _ if NAMING_KEYS.contains(&key) || VERBATIM_STRINGS.contains(&key) => Role::Name,
            _ if VERBATIM_ON_A_FIELD.contains(&key) => Role::Fields,
            _ => Role::Any,
        }
    }
}

/// Finds how a number was written, which the parser does not tell. It follows the parser, so all that it reads is valid.
struct Numbers<'a> {
    rest: &'a [u8],
    /// Those in `rest` whose text nobody needed.
    skipped: usize,
}

impl<'a> Numbers<'a> {
    fn next_text(&mut self) -> Option<&'a str> {
        let mut bytes = self.rest.iter();
        loop {
            let start = bytes.as_slice();
            match bytes.next()? {
                b'"' => {
                    while bytes.find(|byte| matches!(byte, b'"' | b'\\')) == Some(&b'\\') {
                        bytes.next();
                    }
                }
                b'-' | b'0'..=b'9' => {
                    let length = start.iter().take_while(|byte| b"0123456789+-.eE".contains(byte)).count();
                    let (number, rest) = start.split_at(length);
                    if self.skipped == 0 {
                        self.rest = rest;
                        return Some(str::from_utf8(number).expect("it is ASCII"));
                    }
                    self.skipped -= 1;
                    bytes = rest.iter();
                }
                _ => {}
            }
        }
    }
}

impl Builder<'_> {
    fn take<E: de::Error>(&mut self, bytes: usize) -> std::result::Result<(), E> {
        self.unpaid += bytes;
        if self.unpaid > BATCH_BYTES
            && let Err(refusal) = self.meter.spend(std::mem::take(&mut self.unpaid))
        {
            self.refusal = Some(refusal);
            return Err(E::custom("refused"));
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for &mut Builder<'_> {
    type Value = Json;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> std::result::Result<Json, D::Error> {
        self.take(VALUE_BYTES)?;
        input.deserialize_any(self)
    }
}

macro_rules! visit_integers {
    ($($method:ident: $integer:ty),+) => {$(
        fn $method<E>(self, value: $integer) -> std::result::Result<Json, E> {
            self.numbers.skipped += 1;
            Ok(value.into())
        }
    )+};
}

impl<'de> Visitor<'de> for &mut Builder<'_> {
    type Value = Json;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    visit_integers!(visit_i64: i64, visit_u64: u64);

    fn visit_f64<E: de::Error>(self, value: f64) -> std::result::Result<Json, E> {
        let text = self.numbers.next_text().expect("the parser has found the number");
        let is_long_integer = value != 0.0 && !text.contains(['.', 'e', 'E']);
        let is_long = value.abs() >= INEXACT_DOUBLES && !text.contains(['e', 'E']);
        let is_respelled = || Json::from(value).to_string().as_str() != text || spelled(value) != text;
        match self.role {
            role if self.place == Place::Parameters && (is_long || role == Role::Name && is_respelled()) => {
                self.visit_str(&numeral(text))
            }
            Role::Note if is_long_integer => {
                self.refusal = Some(Failure::illegal(format!("[_meta] cannot keep the digits of [{text}]; quote it")));
                Err(E::custom("refused"))
            }
            Role::Name if is_respelled() => self.visit_str(text),
            Role::Name | Role::Fields | Role::Chosen | Role::Any if is_long => self.visit_str(text),
            _ if text == "-0" => Ok(0.into()),
            _ => Ok(value.into()),
        }
    }

    fn visit_bool<E>(self, value: bool) -> std::result::Result<Json, E> {
        Ok(value.into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> std::result::Result<Json, E> {
        self.take(text.len()).map(|()| text.into())
    }

    fn visit_unit<E>(self) -> std::result::Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> std::result::Result<Json, A::Error> {
        self.take(CONTAINER_BYTES)?;
        let mut items = Vec::new();
        let role = self.role;
        // Filters in a list have no labels.
        self.role = if role == Role::Chosen { Role::Any } else { role };
        while let Some(item) = input.next_element_seed(&mut *self)? {
            items.push(item);
        }
        self.role = role;
        Ok(Json::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> std::result::Result<Json, A::Error> {
        self.take(CONTAINER_BYTES)?;
        let mut members = Map::new();
        let (role, place) = (self.role, self.place);
        while let Some(key) = input.next_key::<String>()? {
            (self.role, self.place) = (role.of_member(&key), place.of_member(&key, role));
            self.take(MEMBER_BYTES + key.len())?;
            match members.entry(key) {
                Entry::Vacant(entry) => entry.insert(input.next_value_seed(&mut *self)?),
                Entry::Occupied(entry) => return Err(de::Error::custom(format!("duplicate field [{}]", entry.key()))),
            };
        }
        (self.role, self.place) = (role, place);
        Ok(Json::Object(members))
    }
}

#[test]
fn names_and_long_integers_keep_their_digits() {
    let built = |text: &str| build(text.as_bytes(), Meter::unlimited()).map(|json| json.to_string());
    let given =
        r#"{"7\"1\\":[-1,2.50,true,"3"],"ids":{"values":[1.10,4,1E2,-0,1.5],"boost":1.10},"n":18446744073709551616}"#;
    let kept = r#"{"7\"1\\":[-1,2.5,true,"3"],"ids":{"values":["1.10",4,"1E2","-0",1.5],"boost":1.1},"n":"18446744073709551616"}"#;
    assert_eq!(built(given).unwrap(), kept);
    let unlabelled = built(r#"{"filters":{"filters":[{"ids":{"values":[1.10]}},{"prefix":{"code":1.10}}]}}"#);
    assert_eq!(unlabelled.unwrap().matches(r#""1.10""#).count(), 2);
    assert!(built(r#"{"_meta":{"a":[18446744073709551616]}}"#).unwrap_err().reason.contains("quote it"));
}
