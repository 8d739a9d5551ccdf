//! Walks a source alongside its schema, and finds the values of each mapped field.

use crate::excerpt;
use crate::json::{Cursor, Scalar, Shape};
use crate::mapping::{is_metadata, type_name};
use epochal_model::{Error, ErrorKind, Field, FieldId, Schema, UnknownFields};
use std::ops::Range;

/// The buffers of a walk, kept for the next.
#[derive(Default)]
pub struct Buffers {
    /// The dotted path of the value under the cursor.
    path: String,
    unescaped: String,
    /// By field, where its value is in the source, if it has just one, at the top level, that is a string or an array.
    pub spans: Vec<Range<usize>>,
    /// By field, whether it was passed over.
    pub passed: Vec<bool>,
}

/// A valid source that has been walked, and its [`Buffers::spans`].
#[derive(Clone, Copy, Default)]
pub struct Known<'a> {
    pub source: &'a [u8],
    pub spans: &'a [Range<usize>],
}

/// Checks a source, and gives `visit` every value but null of every mapped field, in the order of the source.
/// A value is given as text, whether it was a string, a number or a boolean. Fields that are written exactly as
/// in the `known` source may be passed over.
pub fn walk(
    schema: &Schema,
    source: &[u8],
    known: Known<'_>,
    buffers: &mut Buffers,
    visit: impl FnMut(FieldId, &Field, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut cursor = Cursor::at_object(source)?;
    buffers.path.clear();
    buffers.spans.clear();
    buffers.spans.resize(schema.fields.len(), 0..0);
    buffers.passed.clear();
    buffers.passed.resize(schema.fields.len(), false);
    Walk { schema, known, buffers, visit }.members(&mut cursor)?;
    cursor.finish()
}

/// Visits the values that a stored source, or a part of one, has for a field.
pub fn texts(schema: &Schema, source: &[u8], field: FieldId, mut each: impl FnMut(&str)) -> Result<(), Error> {
    walk(schema, source, Known::default(), &mut Buffers::default(), |id, _, text| {
        if id == field {
            each(text);
        }
        Ok(())
    })
}

struct Walk<'a, V> {
    schema: &'a Schema,
    known: Known<'a>,
    buffers: &'a mut Buffers,
    visit: V,
}

impl<V: FnMut(FieldId, &Field, &str) -> Result<(), Error>> Walk<'_, V> {
    fn members(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        let parent = self.buffers.path.len();
        cursor.unchecked_object(|cursor, key| {
            if parent > 0 {
                self.buffers.path.push('.');
            }
            self.buffers.path.push_str(key);
            self.member(cursor)?;
            self.buffers.path.truncate(parent);
            Ok(())
        })
    }

    fn member(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        let (schema, path) = (self.schema, &self.buffers.path);
        let mut fields = schema.iter().filter(|(_, field)| field.path == *path);
        if let Some(first) = fields.next() {
            // A multi-field reads the same value again. Few fields have any, so they are looked for just once.
            let others: smallvec::SmallVec<[_; 4]> = fields.collect();
            let (start, FieldId(place)) = (cursor.clone(), first.0);
            let known = self.known.spans.get(usize::from(place)).map_or(&[][..], |at| &self.known.source[at.clone()]);
            if cursor.pass_over(known) {
                others.iter().chain([&first]).for_each(|(id, _)| self.buffers.passed[usize::from(id.0)] = true);
                return Ok(());
            }
            // A dotted path can be spelled in several ways, so other members may have values for the same field.
            let is_only = !path.contains('.');
            self.values(cursor, first)?;
            if is_only {
                self.buffers.spans[usize::from(place)] = cursor.closed_span(&start);
            }
            others.into_iter().try_for_each(|other| self.values(&mut start.clone(), other))
        } else if schema.objects.contains(path) {
            self.objects(cursor)
        } else {
            check_unmapped(schema, path)?;
            cursor.check()
        }
    }

    fn values(&mut self, cursor: &mut Cursor, (id, field): (FieldId, &Field)) -> Result<(), Error> {
        let text = match cursor.shape() {
            Shape::Array => return cursor.array(|cursor| self.values(cursor, (id, field))),
            Shape::Object => return Err(unfit(field, "its value is an object")),
            Shape::Scalar => match cursor.scalar()? {
                Scalar::Null => return Ok(()),
                Scalar::Boolean(true) => "true",
                Scalar::Boolean(false) => "false",
                Scalar::Number(digits) => digits,
                Scalar::String(quoted) => quoted.decode_in(&mut self.buffers.unescaped),
            },
        };
        (self.visit)(id, field, text).map_err(|error| unfit(field, &error.reason))
    }

    fn objects(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        match cursor.shape() {
            Shape::Object => self.members(cursor),
            Shape::Array => cursor.array(|cursor| self.objects(cursor)),
            Shape::Scalar => match cursor.scalar()? {
                Scalar::Null => Ok(()),
                _ => {
                    Err(bad(format!("field [{}] is mapped as an object, but has a concrete value", self.buffers.path)))
                }
            },
        }
    }
}

/// Decides whether a path that the schema lacks may stay in the source.
fn check_unmapped(schema: &Schema, path: &str) -> Result<(), Error> {
    let name = excerpt(path);
    let is_parent = |field: &&Field| path.strip_prefix(&field.path).is_some_and(|rest| rest.starts_with('.'));
    if path.split('.').next().is_some_and(is_metadata) {
        Err(bad(format!("field [{name}] is a metadata field and cannot be added inside a document")))
    } else if path.split('.').any(str::is_empty) {
        Err(bad(format!("field name [{name}] is empty or has an empty part")))
    } else if let Some(parent) = schema.fields.iter().find(is_parent) {
        Err(unfit(parent, &format!("it is not an object, so it cannot hold [{name}]")))
    } else if schema.unknown_fields == UnknownFields::Refuse {
        Err(ErrorKind::UnmappedField.because(format!(
            "field [{name}] is not in the mapping, and dynamic introduction of fields is not allowed: create the \
             index with this field under \"properties\", or with \"dynamic\": false to keep such fields unsearched"
        )))
    } else {
        Ok(())
    }
}

fn unfit(field: &Field, problem: &str) -> Error {
    bad(format!("failed to parse field [{}] of type [{}]: {problem}", field.name, type_name(field.kind)))
}

#[cold]
fn bad(reason: String) -> Error {
    ErrorKind::BadDocument.because(reason)
}
