//! Keeps a copy from mapping whole numbers where a later document has a fraction. An update by a query counts as one too.
//!
//! A new field gets its type from the first document that is stored, and a copy's client has no say in which that is. The
//! source's mapping tells of most fields whether they hold fractions. For the others, a copy has to look at its documents.

use crate::Step;
use epochal_dsl::failure::Result;
use epochal_gateway::Reader;
use epochal_model::{Account, Field, FieldKind, Fractions, IndexId, IndexTemplate, Schema, Variety, Write};
use epochal_platform::in_proportion_to;
use epochal_source::{Numbers, new_numbers};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Of the paths in a cursor.
const MAX_BYTES: usize = 32 << 10;

/// The new fields in which a copy has seen fractions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Seen {
    paths: BTreeSet<String>,
    /// If they were too many to keep, any field may be one.
    is_overfull: bool,
}

/// The numbers that some writes have in fields that their indexes have yet to map, by path.
pub struct NewNumbers(BTreeMap<String, Numbers>);

impl NewNumbers {
    pub async fn of(step: &Step, account: &Account, writes: Vec<&Write>) -> Result<NewNumbers> {
        if writes.is_empty() {
            return Ok(NewNumbers(BTreeMap::new()));
        }
        let mut sources = BTreeMap::<&str, Vec<&[u8]>>::new();
        for write in writes {
            sources.entry(&write.index).or_default().extend(write.action.sources().map(|source| &source[..]));
        }
        let names = &Vec::from_iter(sources.keys().map(|&name| name.to_owned()));
        let look_up = |reader: Reader| async move {
            Ok((Vec::from_iter(names.iter().map(|name| reader.index(name).ok())), reader.templates().to_vec()))
        };
        let (indexes, templates) = step.gateway().read(step.fresh(), look_up).await?.value;
        let (mut found, blank) = (BTreeMap::new(), Schema::default());
        for ((name, sources), index) in sources.into_iter().zip(indexes) {
            let schema = match &index {
                Some(index) => &index.schema,
                None => IndexTemplate::choose(&templates, name).map_or(&blank, |template| &template.schema),
            };
            let bytes = sources.iter().map(|source| source.len()).sum();
            in_proportion_to(bytes, || new_numbers(schema, &sources, account, &mut found))?;
        }
        Ok(NewNumbers(found))
    }

    /// Whether a whole number may choose the type of a field that may hold fractions. `original` is the mapping that all
    /// of the copy's documents were written under, if there is one.
    pub fn are_in_doubt(&self, original: Option<&Schema>) -> bool {
        let is_number = |path: &str| {
            let Some((original, (_, field))) = original.zip(original.and_then(|it| it.find(path))) else {
                return false;
            };
            // A rank feature keeps its fractions in a long, and a multi-field may keep those that its parent cuts off.
            let hides_fractions = |other: &Field| {
                other.variety().is_some_and(Variety::is_structured) || holds_fractions(other) && !holds_fractions(field)
            };
            !matches!(field.kind, FieldKind::Text | FieldKind::Keyword | FieldKind::GeoPoint)
                && !original.fields.iter().any(|other| other.path == field.path && hides_fractions(other))
        };
        self.0.iter().any(|(path, numbers)| numbers.has_whole && !is_number(path))
    }
}

fn holds_fractions(field: &Field) -> bool {
    matches!(field.kind, FieldKind::Float | FieldKind::Double)
}

impl Seen {
    pub fn note(&mut self, NewNumbers(found): &NewNumbers) {
        self.paths.extend(found.iter().filter(|(_, numbers)| numbers.has_fraction).map(|(path, _)| path.clone()));
        self.is_overfull |= self.paths.iter().map(String::len).sum::<usize>() > MAX_BYTES;
        if self.is_overfull {
            self.paths.clear();
        }
    }

    /// Tells the writes that have these numbers which of their new fields hold fractions. `original` is the mapping of the
    /// index that they were read from.
    pub fn tell<'a>(&self, new: NewNumbers, original: &Schema, writes: impl Iterator<Item = &'a mut Write>) {
        let with_kind = |path: String| match original.find(&path) {
            Some((_, field)) if holds_fractions(field) => Some((path, field.kind)),
            // A `float` would round its whole numbers from 17 million on.
            _ => self.has(&path).then_some((path, FieldKind::Double)),
        };
        attach(new.0.into_keys().filter_map(with_kind).collect(), writes);
    }

    /// The same for a copy of several indexes. A field becomes a `float` only if it is one in all of them.
    pub async fn tell_of_several(
        &self,
        step: &Step,
        new: NewNumbers,
        sources: &[IndexId],
        writes: Vec<&mut Write>,
    ) -> Result<()> {
        if new.0.is_empty() {
            return Ok(());
        }
        let list = |reader: Reader| async move { Ok(reader.indexes()) };
        let indexes = step.gateway().read(step.fresh(), list).await?.value;
        let schemas = BTreeMap::from_iter(indexes.iter().map(|index| (index.id, &index.schema)));
        let with_kind = |(path, numbers): (String, Numbers)| {
            let fields = || sources.iter().map(|id| Some(schemas.get(id)?.find(&path)?.1));
            if fields().all(|field| field.is_some_and(|field| field.kind == FieldKind::Float)) {
                return Some((path, FieldKind::Float));
            }
            let has_fractions = numbers.has_fraction || self.has(&path) || fields().flatten().any(holds_fractions);
            has_fractions.then_some((path, FieldKind::Double))
        };
        let fields: usize = sources.iter().filter_map(|id| schemas.get(id)).map(|schema| schema.fields.len()).sum();
        let fractions = in_proportion_to(fields * new.0.len(), || new.0.into_iter().filter_map(with_kind).collect());
        attach(fractions, writes.into_iter());
        Ok(())
    }

    fn has(&self, path: &str) -> bool {
        self.is_overfull || self.paths.contains(path)
    }
}

fn attach<'a>(fractions: Fractions, writes: impl Iterator<Item = &'a mut Write>) {
    let fractions = Arc::new(fractions);
    for write in writes.filter(|_| !fractions.is_empty()) {
        write.extras.get_or_insert_default().fractions = Some(fractions.clone());
    }
}
