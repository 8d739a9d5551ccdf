//! Finds the numbers that sources have in the fields which they would add to a mapping.

use crate::dynamic::{may_map, number_of};
use crate::json::{Cursor, Scalar, Shape};
use epochal_model::{Account, Error, Schema};
use std::collections::BTreeMap;

/// Beside its path.
const BYTES_FOR_AN_ENTRY: usize = 64;

/// What a field's numbers are like.
#[derive(Clone, Copy, Default)]
pub struct Numbers {
    /// Whether one would have it mapped for whole numbers, if it came first.
    pub has_whole: bool,
    /// Whether one would then be cut.
    pub has_fraction: bool,
}

impl Numbers {
    fn add(&mut self, other: Numbers) {
        self.has_whole |= other.has_whole;
        self.has_fraction |= other.has_fraction;
    }
}

/// Adds to `found`, by path, what some sources have. A fault in one is left for its partition to find.
pub fn new_numbers(
    schema: &Schema,
    sources: &[&[u8]],
    account: &Account,
    found: &mut BTreeMap<String, Numbers>,
) -> Result<(), Error> {
    let mut search = Search { schema, account, path: String::new(), found: BTreeMap::new(), refusal: None };
    for source in sources.iter().filter(|_| schema.may_add_fields()) {
        search.path.clear();
        let _ = Cursor::at_object(source).and_then(|mut cursor| search.value(&mut cursor));
        search.refusal.take().map_or(Ok(()), Err)?;
    }
    let is_in_a_field = |path: &str| {
        schema.fields.iter().any(|field| path.strip_prefix(&field.path).is_some_and(|rest| rest.starts_with('.')))
    };
    for (path, numbers) in &search.found {
        let copies = schema.fields.iter().filter(|field| field.path == *path).flat_map(|field| field.copy_targets());
        for path in copies.chain([path.as_str()]).filter(|path| may_map(schema, path) && !is_in_a_field(path)) {
            found.entry(path.into()).or_default().add(*numbers);
        }
    }
    Ok(())
}

struct Search<'a> {
    schema: &'a Schema,
    account: &'a Account,
    path: String,
    found: BTreeMap<String, Numbers>,
    refusal: Option<Error>,
}

impl Search<'_> {
    fn value(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        let parent = self.path.len();
        match cursor.shape() {
            Shape::Scalar => self.scalar(cursor.scalar()?),
            Shape::Array => cursor.array(|cursor| self.value(cursor)),
            Shape::Object => cursor.object(|cursor, key| {
                self.path.extend((parent > 0).then_some('.'));
                self.path.push_str(crate::field_name(&key.decode()));
                self.value(cursor).map(|()| self.path.truncate(parent))
            }),
        }
    }

    fn scalar(&mut self, value: Scalar) -> Result<(), Error> {
        let is_detected = matches!(value, Scalar::Number(_)) || self.schema.options.0.detects_numbers;
        let Some(number) = number_of(value) else { return Ok(()) };
        let has_fraction = number.fract() != 0.0;
        let numbers = Numbers { has_whole: is_detected && !has_fraction, has_fraction };
        if let Some(earlier) = self.found.get_mut(&self.path) {
            earlier.add(numbers);
            return Ok(());
        }
        let charged = self.account.charge(2 * (BYTES_FOR_AN_ENTRY + self.path.len()));
        charged.inspect_err(|error| self.refusal = Some(error.clone()))?;
        self.found.insert(self.path.clone(), numbers);
        Ok(())
    }
}
