//! The vectors in a source.
//!
//! A partition keeps them apart from the rest, and leaves a [`GAP`] in the place of each.

pub(crate) mod mapping;

use crate::document::unfit;
use crate::excerpt;
use crate::json::{Cursor, Scalar, Shape};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, ErrorKind, Field};
use std::ops::Range;

/// It is no vector, since none is empty.
pub const GAP: &str = "[]";
/// Of reading one byte, and of all that is done for one dimension.
const BYTE_COST: usize = 4;
const DIMENSION_COST: usize = 40;

/// Where a source has a field's value, unless that is missing or null. It may not notice if the source is broken.
pub fn locate(source: &[u8], field: &Field) -> Result<Option<Range<usize>>, Error> {
    fn find(cursor: &mut Cursor, rest: &str, found: &mut Vec<Range<usize>>) -> Result<(), Error> {
        match cursor.shape() {
            Shape::Scalar => cursor.scalar().map(drop),
            Shape::Array => cursor.array(|cursor| find(cursor, rest, found)),
            Shape::Object => cursor.object(|cursor, key| {
                let after = rest.strip_prefix(crate::field_name(&key.decode()));
                if let Some(inside) = after.and_then(|after| after.strip_prefix('.')) {
                    return find(cursor, inside, found);
                }
                let (start, value) = (cursor.position(), cursor.skip_stored()?);
                found.extend((after == Some("") && value != "null").then(|| start..start + value.len()));
                Ok(())
            }),
        }
    }
    let mut found = Vec::new();
    find(&mut Cursor::at_object(source)?, &field.path, &mut found)?;
    if found.len() > 1 { Err(unfit(field, "a document may have only one vector in it")) } else { Ok(found.pop()) }
}

/// The vector that a field's value stands for. The error names the field.
pub fn read(json: &[u8], field: &Field, meter: &CostMeter) -> Result<Vec<f32>, Error> {
    let json = str::from_utf8(json).unwrap_or_default();
    parse(json, field, meter).map_err(|error| unfit(field, &error.reason))
}

/// The same, with only the reason.
pub(crate) fn parse(json: &str, field: &Field, meter: &CostMeter) -> Result<Vec<f32>, Error> {
    let options = field.vector().expect("it is a field of vectors");
    let (dimension, bad) = (usize::from(options.dimension), |reason| ErrorKind::BadDocument.because(reason));
    meter.charge(BYTE_COST * json.len() + DIMENSION_COST * dimension.min(json.len()))?;
    let mut cursor = Cursor::at_value(json);
    if cursor.shape() != Shape::Array {
        return Err(bad(format!("a vector must be an array of numbers, not [{}]", excerpt(json))));
    }
    let mut vector = Vec::with_capacity(dimension.min(json.len()));
    cursor.array(|cursor| {
        let start = cursor.clone();
        let value = match (cursor.shape() == Shape::Scalar).then(|| cursor.scalar()).transpose()? {
            Some(Scalar::Number(digits)) => digits.parse().ok(),
            Some(Scalar::String(quoted)) => quoted.decode().parse().ok(),
            _ => None,
        };
        let shown = || excerpt(start.clone().skip().unwrap_or_default());
        vector.push(value.ok_or_else(|| bad(format!("a vector must have only numbers, and has [{}]", shown())))?);
        Ok(())
    })?;
    cursor.finish()?;
    options.space.check(&vector, dimension).map_err(bad)?;
    Ok(vector)
}

/// The vector that a source with all of its vectors has in a field.
pub fn find(source: &[u8], field: &Field) -> Option<Vec<f32>> {
    read(&source[locate(source, field).ok()??], field, &CostMeter::unlimited()).ok()
}

/// Appends a vector as JSON. Each value has the fewest digits that are read as the same float.
pub fn write(vector: impl Iterator<Item = f32>, out: &mut Vec<u8>) {
    for (place, value) in vector.enumerate() {
        out.push(if place == 0 { b'[' } else { b',' });
        serde_json::to_writer(&mut *out, &value).expect("a vector takes any bytes");
    }
    out.push(b']');
}

/// Whether a member at the top of a source, with this key, may be or hold a field's value.
pub fn may_lead_to(key: &str, field: &Field) -> bool {
    key.split('.').next() == field.path.split('.').next()
}

/// Whether something is true of any key at the top of an object. It may not notice if that is broken.
pub fn has_key(object: &[u8], holds: impl Fn(&str) -> bool) -> bool {
    let mut has = false;
    let mut member = |cursor: &mut Cursor, key: &str| {
        has |= holds(key);
        cursor.skip_stored().map(drop)
    };
    let walked = Cursor::at_object(object).and_then(|mut it| it.object(|cursor, key| member(cursor, &key.decode())));
    has || walked.is_err()
}
