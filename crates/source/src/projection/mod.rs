//! `_source` filtering: copies out of a source only the fields that a reader asked for.

mod left_out;
mod patterns;

use crate::json::{Cursor, Shape, write_key};
use epochal_model::{Error, Schema, SourceFilter};
pub use left_out::fields_left_out;
use patterns::{FEW_PATTERNS, Patterns, Place, Verdict};

/// Leaves of a document's source only what its mapping's `_source` lets clients see.
#[inline]
pub fn hide_source(schema: &Schema, document: &mut epochal_model::Document) {
    match (&schema.options.0.source, &document.source) {
        (SourceFilter::All, _) | (_, None) => {}
        (SourceFilter::Nothing, _) => document.source = None,
        (_, Some(whole)) => {
            let mut shown = Vec::new();
            Projection::of_mapping(schema).apply(whole, &mut shown);
            document.source = Some(shown.into());
        }
    }
}

/// A [`SourceFilter`], ready to be applied. It is cheap to make.
pub struct Projection<'a>(Plan<'a>);

enum Plan<'a> {
    All,
    Nothing,
    Paths(Filter<'a>),
}

struct Filter<'a> {
    includes: Patterns<'a>,
    excludes: Patterns<'a>,
    /// Whether the excludes also take a key for the [field that it names](crate::field_name).
    excludes_fields: bool,
    /// Set if it only names a few members of the source itself, as most filters do.
    names: Option<&'a [String]>,
}

impl Filter<'_> {
    fn root(&self) -> Paths<'_> {
        Paths {
            includes: self.includes.root(),
            excludes: self.excludes.root(),
            excluded_fields: self.excludes_fields.then(|| self.excludes.root()).flatten(),
        }
    }
}

impl<'a> Projection<'a> {
    /// Prepares a filter.
    pub fn new(filter: &'a SourceFilter) -> Projection<'a> {
        Projection::prepare(filter, false)
    }

    /// Prepares a mapping's own. What that excludes stays out under any spelling of its keys.
    pub fn of_mapping(schema: &'a Schema) -> Projection<'a> {
        Projection::prepare(&schema.options.0.source, true)
    }

    fn prepare(filter: &'a SourceFilter, excludes_fields: bool) -> Projection<'a> {
        Projection(match filter {
            SourceFilter::All => Plan::All,
            SourceFilter::Nothing => Plan::Nothing,
            SourceFilter::Paths { includes, excludes } => Plan::Paths(Filter {
                includes: Patterns::new(includes),
                excludes: Patterns::new(excludes),
                excludes_fields,
                names: Some(&includes[..]).filter(|names| excludes.is_empty() && are_few_and_plain(names)),
            }),
        })
    }

    /// Whether it lets through all that a source may have under this key.
    pub fn keeps_whole(&self, key: &str) -> bool {
        self.keeps(key, |inside| inside.is_whole())
    }

    /// Whether it lets through a string, a number or a boolean at this path.
    fn keeps_scalar(&self, path: &str) -> bool {
        self.keeps(path, |inside| inside.includes.is_none())
    }

    fn keeps(&self, key: &str, is_enough: impl FnOnce(Paths) -> bool) -> bool {
        match &self.0 {
            Plan::All => true,
            Plan::Nothing => false,
            Plan::Paths(filter) => filter.root().inside(key).is_some_and(is_enough),
        }
    }

    /// Whether it lets through all that a patch is compared with. Nobody need have checked the patch.
    pub fn shows_all_patched_by(&self, patch: &[u8]) -> bool {
        let Plan::Paths(filter) = &self.0 else { return matches!(self.0, Plan::All) };
        let paths = filter.root();
        let shows_all =
            |mut cursor: Cursor| cursor.clone().check().and_then(|()| paths.show_all_patched_by(&mut cursor));
        Cursor::at_object(patch).and_then(shows_all).unwrap_or(false)
    }

    /// Appends what the filter lets through of a valid source. Values that it keeps whole keep their exact text.
    pub fn apply(&self, source: &[u8], out: &mut Vec<u8>) {
        match &self.0 {
            Plan::All => out.extend_from_slice(source),
            Plan::Nothing => {}
            Plan::Paths(filter) => {
                let start = out.len();
                let copied = Cursor::at_object(source).and_then(|mut cursor| match filter.names {
                    Some(names) => copy_members(names, &mut cursor, out),
                    None => filter.root().object(&mut cursor, out).map(drop),
                });
                // Sources are checked before they are stored. Even so, never hand out half an object.
                if copied.is_err() {
                    out.truncate(start);
                    out.extend_from_slice(b"{}");
                }
            }
        }
    }
}

fn are_few_and_plain(names: &[String]) -> bool {
    (1..=FEW_PATTERNS).contains(&names.len())
        && names.iter().all(|name| !name.bytes().any(|byte| matches!(byte, b'.' | b'*')))
}

/// Copies the members that have one of some plain names, or a dotted key that passes through one.
fn copy_members(names: &[String], cursor: &mut Cursor, out: &mut Vec<u8>) -> Result<(), Error> {
    out.push(b'{');
    cursor.object(|cursor, key| {
        let (value, path) = (cursor.skip_stored()?, key.decode());
        let path = path.as_bytes();
        let is_named = |name: &String| {
            path.get(name.len()).map_or(path.len() == name.len(), |&next| next == b'.')
                && name.bytes().zip(path).all(|(a, &b)| a == b)
        };
        if names.iter().any(is_named) {
            write_key(out, key);
            out.extend_from_slice(value.as_bytes());
        }
        Ok(())
    })?;
    out.push(b'}');
    Ok(())
}

/// The patterns that are still to be matched inside some value.
struct Paths<'a> {
    /// `None` if an include covers the whole value.
    includes: Option<Place<'a>>,
    excludes: Option<Place<'a>>,
    /// The same, matched with the names of the fields instead of the keys.
    excluded_fields: Option<Place<'a>>,
}

impl<'a> Paths<'a> {
    /// Copies the wanted members of an object, and tells whether there were any.
    fn object(&self, cursor: &mut Cursor, out: &mut Vec<u8>) -> Result<bool, Error> {
        out.push(b'{');
        let empty = out.len();
        cursor.object(|cursor, key| {
            let Some(inside) = self.inside(&key.decode()) else { return cursor.skip_stored().map(drop) };
            let start = out.len();
            write_key(out, key);
            if inside.is_whole() {
                out.extend_from_slice(cursor.skip_stored()?.as_bytes());
            } else if !inside.value(cursor, out)? && inside.includes.is_some() {
                out.truncate(start);
            }
            Ok(())
        })?;
        out.push(b'}');
        Ok(out.len() > empty + 1)
    }

    fn show_all_patched_by(&self, patch: &mut Cursor) -> Result<bool, Error> {
        match patch.shape() {
            _ if self.is_whole() => patch.skip().map(|_| true),
            Shape::Scalar => patch.skip().map(|_| self.includes.is_none()),
            // It is compared whole, with whatever is left out of its elements.
            Shape::Array => patch.skip().map(|_| false),
            Shape::Object => {
                let (mut shows_all, mut is_empty) = (true, true);
                patch.object(|patch, key| {
                    is_empty = false;
                    shows_all &= match self.inside(&key.decode()) {
                        Some(inside) => inside.show_all_patched_by(patch)?,
                        None => patch.skip().map(|_| false)?,
                    };
                    Ok(())
                })?;
                // An object that has nothing which is included is not shown.
                Ok(if is_empty { self.includes.is_none() } else { shows_all })
            }
        }
    }

    /// `None` if nothing of the member with this key is wanted.
    #[inline(always)]
    fn inside(&self, key: &str) -> Option<Paths<'a>> {
        let includes = match self.includes.as_ref().map(|place| place.judge(key)) {
            None | Some(Verdict::Whole) => None,
            Some(Verdict::Inside(place)) => Some(place),
            Some(Verdict::Missed) => return None,
        };
        let left = |excludes: &Option<Place<'a>>, key| match excludes.as_ref().map(|place| place.judge(key)) {
            None | Some(Verdict::Missed) => Some(None),
            Some(Verdict::Inside(place)) => Some(Some(place)),
            Some(Verdict::Whole) => None,
        };
        let (excludes, excluded_fields) =
            (left(&self.excludes, key)?, left(&self.excluded_fields, crate::field_name(key))?);
        Some(Paths { includes, excludes, excluded_fields })
    }

    /// Whether all of the value is wanted.
    fn is_whole(&self) -> bool {
        self.includes.is_none() && self.excludes.is_none() && self.excluded_fields.is_none()
    }

    /// The same for any value. An array loses the elements of which nothing is left.
    fn value(&self, cursor: &mut Cursor, out: &mut Vec<u8>) -> Result<bool, Error> {
        match cursor.shape() {
            Shape::Object => self.object(cursor, out),
            Shape::Scalar => {
                out.extend_from_slice(cursor.skip_stored()?.as_bytes());
                Ok(self.includes.is_none())
            }
            Shape::Array => {
                out.push(b'[');
                let empty = out.len();
                cursor.array(|cursor| {
                    let start = out.len();
                    if start > empty {
                        out.push(b',');
                    }
                    if !self.value(cursor, out)? {
                        out.truncate(start);
                    }
                    Ok(())
                })?;
                out.push(b']');
                Ok(out.len() > empty + 1)
            }
        }
    }
}
