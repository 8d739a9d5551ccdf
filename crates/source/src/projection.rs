//! `_source` filtering: copies out of a source only the fields that a reader asked for.

use crate::json::{Cursor, Shape, write_key};
use epochal_model::{Error, SourceFilter};
use smallvec::SmallVec;

/// A [`SourceFilter`], ready to be applied. It is cheap to make.
pub struct Projection<'a>(Plan<'a>);

#[expect(clippy::large_enum_variant, reason = "it lives on the stack, and a box would cost more than it saves")]
enum Plan<'a> {
    All,
    Nothing,
    Paths(Paths<'a>),
}

impl<'a> Projection<'a> {
    /// Prepares a filter.
    pub fn new(filter: &'a SourceFilter) -> Projection<'a> {
        let prepare = |patterns: &'a [String]| patterns.iter().map(|pattern| Pattern::new(pattern)).collect();
        Projection(match filter {
            SourceFilter::All => Plan::All,
            SourceFilter::Nothing => Plan::Nothing,
            SourceFilter::Paths { includes, excludes } => {
                Plan::Paths(Paths { includes: prepare(includes), excludes: prepare(excludes) })
            }
        })
    }

    /// Appends what the filter lets through of a valid source. Values that it keeps whole keep their exact text.
    pub fn apply(&self, source: &[u8], out: &mut Vec<u8>) {
        match &self.0 {
            Plan::All => out.extend_from_slice(source),
            Plan::Nothing => {}
            Plan::Paths(paths) => {
                let start = out.len();
                let copied = Cursor::at_object(source)
                    .and_then(|mut cursor| paths.object(&mut cursor, "", paths.includes.is_empty(), out));
                // Sources are checked before they are stored. Even so, never hand out half an object.
                if copied.is_err() {
                    out.truncate(start);
                    out.extend_from_slice(b"{}");
                }
            }
        }
    }
}

struct Paths<'a> {
    includes: SmallVec<[Pattern<'a>; 4]>,
    excludes: SmallVec<[Pattern<'a>; 4]>,
}

impl Paths<'_> {
    /// Copies the wanted members of an object, and tells whether there were any. `prefix` is empty, or the object's
    /// path and a dot, and `included` says that an include covers the whole object.
    fn object(&self, cursor: &mut Cursor, prefix: &str, included: bool, out: &mut Vec<u8>) -> Result<bool, Error> {
        out.push(b'{');
        let empty = out.len();
        cursor.object(|cursor, key| {
            let path = if prefix.is_empty() { key.decode() } else { [prefix, &key.decode()].concat().into() };
            let included = included || self.includes.iter().any(|pattern| pattern.covers(&path));
            let excluded = self.excludes.iter().any(|pattern| pattern.covers(&path));
            let deciding = if included { &self.excludes } else { &self.includes };
            let shape = cursor.shape();

            if !excluded && shape != Shape::Scalar && deciding.iter().any(|pattern| pattern.reaches_into(&path)) {
                let start = out.len();
                write_key(out, key);
                if !self.value(cursor, &[&path, "."].concat(), included, out)? && !included {
                    out.truncate(start);
                }
            } else {
                let value = cursor.skip()?;
                if included && !excluded {
                    write_key(out, key);
                    out.extend_from_slice(value.as_bytes());
                }
            }
            Ok(())
        })?;
        out.push(b'}');
        Ok(out.len() > empty + 1)
    }

    /// The same for any value. An array loses the elements of which nothing is left.
    fn value(&self, cursor: &mut Cursor, prefix: &str, included: bool, out: &mut Vec<u8>) -> Result<bool, Error> {
        match cursor.shape() {
            Shape::Object => self.object(cursor, prefix, included, out),
            Shape::Scalar => {
                out.extend_from_slice(cursor.skip()?.as_bytes());
                Ok(included)
            }
            Shape::Array => {
                out.push(b'[');
                let empty = out.len();
                cursor.array(|cursor| {
                    let start = out.len();
                    if start > empty {
                        out.push(b',');
                    }
                    if !self.value(cursor, prefix, included, out)? {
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

/// A dotted path in which `*` stands for any characters, dots included.
struct Pattern<'a> {
    /// What precedes the first star, or all of it.
    head: &'a str,
    /// What follows the first star.
    tail: Option<&'a str>,
}

impl<'a> Pattern<'a> {
    fn new(pattern: &'a str) -> Pattern<'a> {
        match pattern.bytes().position(|byte| byte == b'*') {
            Some(star) => Pattern { head: &pattern[..star], tail: Some(&pattern[star + 1..]) },
            None => Pattern { head: pattern, tail: None },
        }
    }

    /// Whether it matches this path, or an object that the path lies in.
    #[inline]
    fn covers(&self, path: &str) -> bool {
        let Some(rest) = path.strip_prefix(self.head) else { return false };
        let Some(tail) = self.tail else { return rest.is_empty() || rest.starts_with('.') };
        // The pieces between stars may as well match as early as they can. The last must end where a name does.
        let (middle, last) = tail.rsplit_once('*').unwrap_or(("", tail));
        let rest = middle.split('*').try_fold(rest, |rest, piece| Some(rest.split_once(piece)?.1));
        rest.is_some_and(|rest| {
            rest.ends_with(last) || rest.match_indices('.').any(|(dot, _)| rest[..dot].ends_with(last))
        })
    }

    /// Whether it could match something inside the value at this path.
    fn reaches_into(&self, path: &str) -> bool {
        self.head.strip_prefix(path).is_some_and(|rest| rest.starts_with('.'))
            || (self.tail.is_some() && path.starts_with(self.head))
    }
}
