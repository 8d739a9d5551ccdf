//! `_source` filtering: copies out of a source only the fields that a reader asked for.

mod patterns;

use crate::json::{Cursor, Shape, write_key};
use epochal_model::{Error, SourceFilter};
use patterns::{Patterns, Place, Verdict};

/// Leaves of a document's source only what its mapping's `_source` lets clients see.
#[inline]
pub fn hide_source(schema: &epochal_model::Schema, document: &mut epochal_model::Document) {
    match (&schema.options.0.source, &document.source) {
        (SourceFilter::All, _) | (_, None) => {}
        (SourceFilter::Nothing, _) => document.source = None,
        (filter, Some(whole)) => {
            let mut shown = Vec::new();
            Projection::new(filter).apply(whole, &mut shown);
            document.source = Some(shown.into());
        }
    }
}

/// A [`SourceFilter`], ready to be applied. It is cheap to make.
pub struct Projection<'a>(Plan<'a>);

enum Plan<'a> {
    All,
    Nothing,
    Paths { includes: Patterns<'a>, excludes: Patterns<'a> },
}

impl<'a> Projection<'a> {
    /// Prepares a filter.
    pub fn new(filter: &'a SourceFilter) -> Projection<'a> {
        Projection(match filter {
            SourceFilter::All => Plan::All,
            SourceFilter::Nothing => Plan::Nothing,
            SourceFilter::Paths { includes, excludes } => {
                Plan::Paths { includes: Patterns::new(includes), excludes: Patterns::new(excludes) }
            }
        })
    }

    /// Whether it lets through all that a source may have under this key.
    pub fn keeps_whole(&self, key: &str) -> bool {
        match &self.0 {
            Plan::All => true,
            Plan::Nothing => false,
            Plan::Paths { includes, excludes } => Paths { includes: includes.root(), excludes: excludes.root() }
                .inside(key)
                .is_some_and(|inside| inside.includes.is_none() && inside.excludes.is_none()),
        }
    }

    /// Whether it lets through all that a patch is compared with. Nobody need have checked the patch.
    pub fn shows_all_patched_by(&self, patch: &[u8]) -> bool {
        let Plan::Paths { includes, excludes } = &self.0 else { return matches!(self.0, Plan::All) };
        let paths = Paths { includes: includes.root(), excludes: excludes.root() };
        let shows_all =
            |mut cursor: Cursor| cursor.clone().check().and_then(|()| paths.show_all_patched_by(&mut cursor));
        Cursor::at_object(patch).and_then(shows_all).unwrap_or(false)
    }

    /// Appends what the filter lets through of a valid source. Values that it keeps whole keep their exact text.
    pub fn apply(&self, source: &[u8], out: &mut Vec<u8>) {
        match &self.0 {
            Plan::All => out.extend_from_slice(source),
            Plan::Nothing => {}
            Plan::Paths { includes, excludes } => {
                let paths = Paths { includes: includes.root(), excludes: excludes.root() };
                let start = out.len();
                let copied = Cursor::at_object(source).and_then(|mut cursor| paths.object(&mut cursor, out));
                // Sources are checked before they are stored. Even so, never hand out half an object.
                if copied.is_err() {
                    out.truncate(start);
                    out.extend_from_slice(b"{}");
                }
            }
        }
    }
}

/// The patterns that are still to be matched inside some value.
struct Paths<'a> {
    /// `None` if an include covers the whole value.
    includes: Option<Place<'a>>,
    excludes: Option<Place<'a>>,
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
            if inside.includes.is_none() && inside.excludes.is_none() {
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
            _ if self.includes.is_none() && self.excludes.is_none() => patch.skip().map(|_| true),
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
        let excludes = match self.excludes.as_ref().map(|place| place.judge(key)) {
            None | Some(Verdict::Missed) => None,
            Some(Verdict::Inside(place)) => Some(place),
            Some(Verdict::Whole) => return None,
        };
        Some(Paths { includes, excludes })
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
