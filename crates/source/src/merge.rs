//! Partial updates: merges the `doc` of an `_update` into the stored source.

use crate::json::{Cursor, Quoted, Scalar, Shape, write_key};
use epochal_model::{Error, cost::CostMeter};
use smallvec::SmallVec;
use std::borrow::Cow;

/// The cost of listing and sorting a member. A byte costs 1 each time that it is passed over, which is once for each
/// object or array that it lies in.
const MEMBER_COST: usize = 200;
const ELEMENT_COST: usize = 20;

/// Merges a patch, which nobody has checked yet, into a valid source. Gives `None` if that would change nothing.
///
/// An object is merged into an object, key by key. Any other value, null and arrays included, replaces what was there.
/// Keys keep their order, with new ones last, and values that do not change keep their exact text.
pub fn merge(source: &[u8], patch: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    merge_metered(source, patch, &CostMeter::unlimited())
}

/// The same, charging for all but one pass over the source.
pub fn merge_metered(source: &[u8], patch: &[u8], meter: &CostMeter) -> Result<Option<Vec<u8>>, Error> {
    meter.charge(4 * patch.len())?;
    let mut out = Vec::with_capacity(source.len() + patch.len());
    let mut patch = Cursor::at_object(patch)?;
    let mut checker = patch.clone();
    checker.check()?;
    checker.finish()?;

    let changed = merge_objects(&mut Cursor::at_object(source)?, &mut patch, &mut out, meter)?;
    Ok(changed.then_some(out))
}

/// Reads an object from each cursor, writes their merger, and tells whether it differs from the source.
fn merge_objects(source: &mut Cursor, patch: &mut Cursor, out: &mut Vec<u8>, meter: &CostMeter) -> Result<bool, Error> {
    let mut edits = Members::read(patch, meter)?;
    let mut changed = false;
    out.push(b'{');
    source.object(|source, key| {
        write_key(out, key);
        match edits.take(&key.decode()) {
            None => out.extend_from_slice(source.skip()?.as_bytes()),
            Some((mut edit, _)) if edit.shape() == Shape::Object && source.shape() == Shape::Object => {
                changed |= merge_objects(source, &mut edit, out, meter)?;
            }
            Some((edit, new)) => {
                let same = equal(source.clone(), edit, meter)?;
                let old = source.skip()?;
                out.extend_from_slice(if same { old } else { new }.as_bytes());
                changed |= !same;
            }
        }
        Ok(())
    })?;
    for (key, text) in edits.rest() {
        write_key(out, key);
        out.extend_from_slice(text.as_bytes());
        changed = true;
    }
    out.push(b'}');
    Ok(changed)
}

/// Whether two valid values mean the same, whatever their spacing, escapes and order of keys.
fn equal(mut a: Cursor, mut b: Cursor, meter: &CostMeter) -> Result<bool, Error> {
    match (a.shape(), b.shape()) {
        (Shape::Scalar, Shape::Scalar) => Ok(match (a.scalar()?, b.scalar()?) {
            (Scalar::Null, Scalar::Null) => true,
            (Scalar::Boolean(a), Scalar::Boolean(b)) => a == b,
            (Scalar::Number(a), Scalar::Number(b)) => {
                // A source is kept, and its keywords and longs are indexed, by the text of its numbers.
                a == b
            }
            (Scalar::String(a), Scalar::String(b)) => a.means_the_same_as(b),
            _ => false,
        }),
        (Shape::Array, Shape::Array) => loop {
            match (a.next_element(), b.next_element()) {
                (true, true) if equal(a.clone(), b.clone(), meter)? => {
                    meter.charge(ELEMENT_COST + a.skip()?.len() + b.skip()?.len())?;
                }
                (more, more_too) => return Ok(!more && !more_too),
            }
        },
        (Shape::Object, Shape::Object) => {
            let a = Members::read(&mut a, meter)?.0;
            let b = Members::read(&mut b, meter)?.0;
            let same_length = a.len() == b.len();
            a.into_iter()
                .zip(b)
                .try_fold(same_length, |same, (a, b)| Ok(same && a.name == b.name && equal(a.value, b.value, meter)?))
        }
        _ => Ok(false),
    }
}

/// The members of a valid object, sorted by name so that a wide patch to a wide source does not take quadratic time.
struct Members<'a>(SmallVec<[Member<'a>; 4]>);

struct Member<'a> {
    name: Cow<'a, str>,
    key: Quoted<'a>,
    value: Cursor<'a>,
    text: &'a str,
    /// Its place in the object, until it is taken.
    place: Option<usize>,
}

impl<'a> Members<'a> {
    fn read(cursor: &mut Cursor<'a>, meter: &CostMeter) -> Result<Members<'a>, Error> {
        let mut members = SmallVec::<[Member; 4]>::new();
        cursor.object(|cursor, key| {
            let value = cursor.clone();
            let text = cursor.skip()?;
            members.push(Member { name: key.decode(), key, value, text, place: Some(members.len()) });
            meter.charge(MEMBER_COST + text.len())
        })?;
        members.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(Members(members))
    }

    /// A member's value, and the text of that.
    fn take(&mut self, name: &str) -> Option<(Cursor<'a>, &'a str)> {
        let index = self.0.binary_search_by(|member| member.name.bytes().cmp(name.bytes())).ok()?;
        self.0[index].place = None;
        Some((self.0[index].value.clone(), self.0[index].text))
    }

    /// Those that were not taken, in the object's order.
    fn rest(&mut self) -> impl Iterator<Item = (Quoted<'a>, &'a str)> {
        self.0.sort_unstable_by_key(|member| member.place);
        self.0.iter().filter(|member| member.place.is_some()).map(|member| (member.key, member.text))
    }
}
