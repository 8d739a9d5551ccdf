//! The vectors in a source.
//!
//! A partition keeps them apart from the rest, and leaves a [`GAP`] in the place of each.

pub(crate) mod mapping;

use crate::document::unfit;
use crate::excerpt;
use crate::json::{Cursor, Scalar, Shape};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, ErrorKind, Field, FieldId, Schema};
use std::ops::Range;

/// It is no vector, since none is empty.
pub const GAP: &str = "[]";
/// Of reading one byte, and of all that is done for one dimension.
const BYTE_COST: usize = 4;
const DIMENSION_COST: usize = 40;

/// Where a source has a field's values that are not null. It may not notice if the source is broken.
pub fn locate(source: &[u8], field: &Field) -> Result<Vec<Range<usize>>, Error> {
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
    Ok(found)
}

/// The same for each of some fields, in one pass. They are in the order of their paths.
pub fn locate_each(source: &[u8], fields: &[&Field]) -> Result<Vec<Vec<Range<usize>>>, Error> {
    /// The paths of the fields are alike in their first `depth` bytes, which lead to the cursor.
    fn find(
        cursor: &mut Cursor,
        depth: usize,
        fields: &[&Field],
        found: &mut [Vec<Range<usize>>],
    ) -> Result<(), Error> {
        match cursor.shape() {
            Shape::Scalar => cursor.scalar().map(drop),
            Shape::Array => cursor.array(|cursor| find(cursor, depth, fields, found)),
            Shape::Object => cursor.object(|cursor, key| {
                let key = key.decode();
                let name = crate::field_name(&key);
                let from = |text: &str| fields.partition_point(|field| &field.path[depth..] < text);
                // A slash is the next character after a dot.
                let (own, inside) = (from(name), from(&format!("{name}."))..from(&format!("{name}/")));
                if !inside.is_empty() {
                    return find(cursor, depth + name.len() + 1, &fields[inside.clone()], &mut found[inside]);
                }
                let (start, value) = (cursor.position(), cursor.skip_stored()?);
                if fields.get(own).is_some_and(|field| &field.path[depth..] == name) && value != "null" {
                    found[own].push(start..start + value.len());
                }
                Ok(())
            }),
        }
    }
    let mut found = vec![Vec::new(); fields.len()];
    find(&mut Cursor::at_object(source)?, 0, fields, &mut found)?;
    Ok(found)
}

/// Refuses a document that has so many vectors in a field, unless it may.
pub fn check_count(schema: &Schema, id: FieldId, vectors: usize) -> Result<(), Error> {
    let reason = match vectors {
        2.. if !schema.is_nested(id) => {
            "a document may have only one vector in it, unless its objects are [nested]".into()
        }
        ..=Schema::MAX_NESTED_VECTORS => return Ok(()),
        _ => format!("a document may have at most {} vectors in it", Schema::MAX_NESTED_VECTORS),
    };
    Err(unfit(schema.field(id), &reason))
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
    if let Some(vector) = parse_numbers(json, dimension) {
        return options.space.check(&vector, dimension).map(|()| vector).map_err(bad);
    }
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

/// What nearly every vector is: an array of nothing but numbers. It takes a third of the time that a [`Cursor`] does.
fn parse_numbers(json: &str, dimension: usize) -> Option<Vec<f32>> {
    let inside = json.strip_prefix('[')?.strip_suffix(']')?;
    let (mut vector, mut start) = (Vec::with_capacity(dimension.min(json.len())), 0);
    for end in memchr::memchr_iter(b',', inside.as_bytes()).chain([inside.len()]) {
        let number = &inside[std::mem::replace(&mut start, end + 1)..end];
        let number = number.strip_prefix(' ').unwrap_or(number);
        // Rust takes some spellings that JSON does not, such as `01`, `1.` and `inf`.
        let unsigned = &number.as_bytes()[usize::from(number.starts_with('-'))..];
        let whole = unsigned.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let has_fraction =
            unsigned.get(whole) != Some(&b'.') || unsigned.get(whole + 1).is_some_and(u8::is_ascii_digit);
        let is_json = has_fraction && (whole == 1 || whole > 1 && unsigned[0] != b'0');
        vector.push(number.parse().ok().filter(|_| is_json)?);
    }
    Some(vector)
}

/// The vectors that a source with all of its vectors has in a field. There are none if any is bad, or they are too many.
pub fn find(source: &[u8], field: &Field) -> Vec<Vec<f32>> {
    let spans =
        locate(source, field).ok().filter(|spans| spans.len() <= Schema::MAX_NESTED_VECTORS).unwrap_or_default();
    let read = |span: Range<usize>| read(&source[span], field, &CostMeter::unlimited()).ok();
    spans.into_iter().map(read).collect::<Option<_>>().unwrap_or_default()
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

#[test]
fn the_quick_parser_takes_only_what_json_does_and_reads_it_alike() {
    let pieces = ["", "0", "7", "-", "+", ".", "e", "E", " ", ",", "inf"];
    for number in 0..pieces.len().pow(5) {
        let inside = String::from_iter((0..5).map(|place| pieces[number / pieces.len().pow(place) % pieces.len()]));
        let json = format!("[{inside}]");
        let Some(quick) = parse_numbers(&json, 2).filter(|it| it.iter().all(|value| value.is_finite())) else {
            continue;
        };
        assert_eq!(serde_json::from_str::<Vec<f32>>(&json).ok(), Some(quick), "{json}");
    }
    assert_eq!(parse_numbers("[-0.25, 10,3e-2]", 3), Some(vec![-0.25, 10.0, 0.03]));
}

#[test]
fn one_pass_finds_what_a_pass_for_each_field_does() {
    let paths = ["a-b", "a.b", "a.c.d", "ab", "z"];
    let fields = paths.map(|path| Field::new(path, epochal_model::FieldKind::Keyword));
    for source in [
        r#"{"z": [1], "a": [{"b": [2], "c.d": [3]}, {"b": null, "c.": {"d": [4], "e": [5]}}], "a-b": [6], "a.b": [7]}"#,
        r#"{"a": 1, "ab.": [1], "b": {"z": [2]}, "a.c": [[{"d": [3]}]], "": 4}"#,
    ] {
        let each = fields.each_ref().map(|field| locate(source.as_bytes(), field).unwrap());
        assert_eq!(locate_each(source.as_bytes(), &fields.each_ref()).unwrap(), each);
    }
}
