//! Builds the tree of a request's JSON, which can take a hundred times the memory of its text, and charges for it.

use crate::failure::{Failure, Result};
use crate::meter::Meter;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value as Json, map::Entry};
use std::fmt;

/// A value's place in an array or an object, which may be half empty.
const VALUE_BYTES: usize = 2 * size_of::<Json>();
/// What a member of an object has besides: its key's header, and its hash and slot.
const MEMBER_BYTES: usize = 96;
/// An array or an object starts with room for several values.
const CONTAINER_BYTES: usize = 2 * VALUE_BYTES;
/// The meter is consulted once for so much.
const BATCH_BYTES: usize = 16 << 10;

/// No object may repeat a key. `serde_json` would keep the last, and so drop a clause without a word.
pub fn build(text: &[u8], meter: Meter) -> Result<Json> {
    let mut builder = Builder { meter, unpaid: 0, refusal: None };
    let mut input = serde_json::Deserializer::from_slice(text);
    match builder.deserialize(&mut input).and_then(|json| input.end().map(|()| json)) {
        Ok(json) => Ok(meter.account.charge(builder.unpaid).map(|()| json)?),
        Err(error) => Err(builder.refusal.unwrap_or_else(|| {
            Failure::bad_request("json_parse_exception", format!("the JSON is broken or nested too deeply: {error}"))
        })),
    }
}

struct Builder<'a> {
    meter: Meter<'a>,
    unpaid: usize,
    /// Serde's errors cannot carry it.
    refusal: Option<Failure>,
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

macro_rules! visit_scalars {
    ($($method:ident: $scalar:ty),+) => {$(
        fn $method<E>(self, value: $scalar) -> std::result::Result<Json, E> {
            Ok(value.into())
        }
    )+};
}

impl<'de> Visitor<'de> for &mut Builder<'_> {
    type Value = Json;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    visit_scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64);

    fn visit_str<E: de::Error>(self, text: &str) -> std::result::Result<Json, E> {
        self.take(text.len()).map(|()| text.into())
    }

    fn visit_unit<E>(self) -> std::result::Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> std::result::Result<Json, A::Error> {
        self.take(CONTAINER_BYTES)?;
        let mut items = Vec::new();
        while let Some(item) = input.next_element_seed(&mut *self)? {
            items.push(item);
        }
        Ok(Json::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut input: A) -> std::result::Result<Json, A::Error> {
        self.take(CONTAINER_BYTES)?;
        let mut members = Map::new();
        while let Some(key) = input.next_key::<String>()? {
            self.take(MEMBER_BYTES + key.len())?;
            match members.entry(key) {
                Entry::Vacant(entry) => entry.insert(input.next_value_seed(&mut *self)?),
                Entry::Occupied(entry) => return Err(de::Error::custom(format!("duplicate field [{}]", entry.key()))),
            };
        }
        Ok(Json::Object(members))
    }
}
