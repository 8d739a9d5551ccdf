//! Finds a document's nested objects, and writes the [record](record) that tells which of them has which values.

mod record;

pub use record::{NestedObject, NestedText, Objects, Values};

use crate::Analyzer;
use crate::analysis::{DATE_FORMAT_BYTE_COST, LONG_TERM_BYTE_COST, TERM_COST, VALUE_BYTE_COST, VALUE_COST, is_ignored};
use crate::document::{self, Buffers, Known, Visitor, bad};
use crate::json::Cursor;
use crate::terms::Terms;
use crate::value::coerce;
use epochal_model::cost::CostMeter;
use epochal_model::{Epoch, Error, Extent, Field, FieldId, FieldKind, NestedId, Schema, length};
use record::{KEYWORDS, NUMBERS, TEXT, put_number, put_signed, put_sized};
use std::ops::Range;

/// What things cost, in the unit of [`epochal_model::cost`].
const OBJECT_COST: usize = 200;
const WORD_COST: usize = 40;
const PATH_COST: usize = 4;

/// Where a nested object is in its document.
pub struct Location {
    /// What it is one of.
    pub path: NestedId,
    /// The [number](NestedObject::number) of the nested object around it.
    pub parent: Option<usize>,
    /// How many with the same path and parent come before it.
    pub offset: usize,
    /// Its bytes in the source.
    pub span: Range<usize>,
}

/// The record of a stored source that was written in this epoch, and where each of its objects is, by number.
pub fn locate_nested(schema: &Schema, written: Epoch, source: &[u8]) -> Result<(Vec<u8>, Vec<Location>), Error> {
    let extent = schema.extent_at(written).unwrap_or(schema.extent());
    let mut findings = NestedFindings::default();
    findings.read(schema, Some(extent), source, &CostMeter::unlimited())?;
    Ok((findings.record, findings.locations))
}

/// What the nested objects of one source come to.
#[derive(Default)]
pub(crate) struct NestedFindings {
    pub record: Vec<u8>,
    /// A term's frequency here is the number of objects that have it.
    pub terms: Terms,
    /// For each object and each of its fields that has a term, the number of its words or of its distinct keywords.
    pub lengths: Vec<(FieldId, u32)>,
    locations: Vec<Location>,
    buffers: Buffers,
}

impl NestedFindings {
    /// Replaces the contents with those of a valid source.
    pub fn read(
        &mut self,
        schema: &Schema,
        accepted: Option<Extent>,
        source: &[u8],
        meter: &CostMeter,
    ) -> Result<(), Error> {
        self.terms.clear();
        self.lengths.clear();
        self.locations.clear();
        let mut buffers = std::mem::take(&mut self.buffers);
        // The limit may have been lowered since a stored source was accepted.
        let max_objects = if accepted.is_some() { usize::MAX } else { schema.max_nested_objects() };
        let mut recorder = Recorder { schema, meter, max_objects, findings: self, open: vec![Open::default()] };
        document::walk_with(
            schema,
            accepted,
            Cursor::at_object(source)?,
            Known::default(),
            &mut buffers,
            meter,
            &mut recorder,
        )?;
        self.record = recorder.open.swap_remove(0).children;
        self.buffers = buffers;
        Ok(())
    }
}

struct Recorder<'a> {
    schema: &'a Schema,
    meter: &'a CostMeter,
    max_objects: usize,
    findings: &'a mut NestedFindings,
    /// The document, and the nested objects that the walk is inside.
    open: Vec<Open>,
}

#[derive(Default)]
struct Open {
    /// Its path and its number, unless it is the document.
    name: Option<(NestedId, usize)>,
    values: Vec<(FieldId, Value)>,
    /// The record of the objects inside it so far, and by path how many they are.
    children: Vec<u8>,
    child_counts: Vec<usize>,
}

enum Value {
    Number(i64),
    Keyword(String),
    /// Its words as a record has them, and how many positions they fill.
    Text(Vec<u8>, u32),
}

impl Open {
    fn path(&self) -> Option<NestedId> {
        self.name.map(|(path, _)| path)
    }
}

impl Visitor for Recorder<'_> {
    fn value(&mut self, id: FieldId, field: &Field, text: &str) -> Result<(), Error> {
        self.meter.charge(PATH_COST * self.schema.nested.len())?;
        let Some(path) = self.schema.nested_around(&field.path) else { return Ok(()) };
        // It is not the innermost if the value was copied here.
        let place = self.open.iter().rposition(|open| open.path() == Some(path)).ok_or_else(|| self.outside(path))?;
        self.meter.charge(VALUE_COST + VALUE_BYTE_COST * text.len())?;
        let value = self.parse(field, text)?;
        self.open[place].values.extend(value.map(|value| (id, value)));
        Ok(())
    }

    fn enter(&mut self, name: &str, start: usize) -> Result<(), Error> {
        self.meter.charge(2 * PATH_COST * self.schema.nested.len())?;
        let Some(path) = self.schema.find_nested(name) else { return Ok(()) };
        self.meter.charge(OBJECT_COST)?;
        if let Some(around) = self.schema.nested_around(name).filter(|&it| self.innermost().path() != Some(it)) {
            return Err(self.outside(around));
        }
        let number = self.findings.locations.len();
        if number == self.max_objects {
            return Err(bad(format!(
                "The number of nested documents has exceeded the allowed limit of [{number}]. This limit can be set by \
                 changing the [index.{}] index level setting.",
                Schema::NESTED_OBJECTS_LIMIT
            )));
        }
        let paths = self.schema.nested.len();
        let parent = self.innermost();
        parent.child_counts.resize(paths, 0);
        let offset = parent.child_counts[usize::from(path.0)];
        parent.child_counts[usize::from(path.0)] += 1;
        let parent = parent.name.map(|(_, number)| number);
        self.findings.locations.push(Location { path, parent, offset, span: start..start });
        self.open.push(Open { name: Some((path, number)), ..Open::default() });
        Ok(())
    }

    fn leave(&mut self, name: &str, end: usize) -> Result<(), Error> {
        let schema = self.schema;
        let Some((path, number)) = self.innermost().name.filter(|&(path, _)| schema.nested_path(path) == name) else {
            return Ok(());
        };
        let Open { mut values, children, .. } = self.open.pop().expect("it was the innermost");
        self.findings.locations[number].span.end = end;
        values.sort_by_key(|&(id, _)| id);
        let mut fields = Vec::new();
        for values in values.chunk_by(|a, b| a.0 == b.0) {
            self.write_field(values, &mut fields)?;
        }
        self.meter.charge(fields.len() + children.len())?;
        let out = &mut self.innermost().children;
        put_number(out, path.0.into());
        put_number(out, number as u64);
        put_sized(out, &fields);
        put_sized(out, &children);
        Ok(())
    }
}

impl Recorder<'_> {
    fn innermost(&mut self) -> &mut Open {
        self.open.last_mut().expect("the document stays open")
    }

    fn outside(&self, path: NestedId) -> Error {
        let path = self.schema.nested_path(path);
        bad(format!(
            "a value of the nested [{path}] must be inside one of its objects, not under a dotted key or copied"
        ))
    }

    /// `None` for a value that can be neither searched for nor counted.
    fn parse(&self, field: &Field, text: &str) -> Result<Option<Value>, Error> {
        Ok(match field.kind {
            _ if !field.indexed && !field.doc_values => None,
            _ if field.vector().is_some() => (text != "null").then_some(Value::Number(0)),
            FieldKind::Text => Some(self.analyze(field, text)?),
            FieldKind::Keyword if is_ignored(field, text) => None,
            FieldKind::Keyword => Some(Value::Keyword(match Analyzer::of_keywords(self.schema, field) {
                Some(normalizer) => normalizer.normalize(text, self.meter)?,
                None => crate::address::keyword(field, text).unwrap_or_else(|| Ok(text.to_owned()))?,
            })),
            _ => {
                self.meter.charge(DATE_FORMAT_BYTE_COST * field.date_format().map_or(0, str::len))?;
                coerce(field, text)?.map(Value::Number)
            }
        })
    }

    fn analyze(&self, field: &Field, text: &str) -> Result<Value, Error> {
        let mut words = Vec::new();
        let mut positions = 0;
        let mut last_position = None;
        Analyzer::of_documents(self.schema, field).run(text, self.meter, &mut |token| {
            put_number(&mut words, token.position.into());
            put_sized(&mut words, token.word.as_bytes());
            positions += u32::from(last_position.replace(token.position) != Some(token.position));
            self.meter.charge(WORD_COST + VALUE_BYTE_COST * token.word.len())
        })?;
        Ok(Value::Text(words, positions))
    }

    /// Takes all that one object has in one field.
    fn write_field(&mut self, values: &[(FieldId, Value)], out: &mut Vec<u8>) -> Result<(), Error> {
        let id = values[0].0;
        let field = self.schema.field(id);
        let mut numbers = Vec::new();
        let mut terms: Vec<&[u8]> = Vec::new();
        let mut texts = Vec::new();
        let mut positions = 0;
        for (_, value) in values {
            match value {
                Value::Number(number) => numbers.push(*number),
                Value::Keyword(keyword) => terms.push(keyword.as_bytes()),
                Value::Text(words, filled) => {
                    terms.extend(NestedText(words).words().map(|(_, word)| word));
                    put_sized(&mut texts, words);
                    positions += filled;
                }
            }
        }
        if field.kind == FieldKind::Boolean {
            terms.extend(numbers.iter().map(|&number| if number == 1 { &b"true"[..] } else { b"false" }));
        }
        let words = terms.len();
        numbers.sort_unstable();
        terms.sort_unstable();
        terms.dedup();
        let counts_distinct = field.has(&epochal_model::FieldOption::CountsDistinctWords);
        let (words, positions) = if counts_distinct { (terms.len(), terms.len() as u32) } else { (words, positions) };

        let mut bytes = Vec::new();
        let tag = match field.kind {
            FieldKind::Text => {
                bytes.push(length::encode(positions));
                bytes.extend(texts);
                TEXT
            }
            FieldKind::Keyword => {
                terms.iter().for_each(|keyword| put_sized(&mut bytes, keyword));
                KEYWORDS
            }
            _ => {
                numbers.iter().for_each(|&number| put_signed(&mut bytes, number));
                NUMBERS
            }
        };
        put_number(out, id.0.into());
        put_number(out, tag);
        put_sized(out, &bytes);

        if field.indexed && !terms.is_empty() {
            let length = if field.kind == FieldKind::Text { words } else { terms.len() };
            self.findings.lengths.push((id, length as u32));
            terms.into_iter().try_for_each(|term| self.count(id, term))?;
        }
        Ok(())
    }

    /// Takes note of one more object with a term.
    fn count(&mut self, field: FieldId, term: &[u8]) -> Result<(), Error> {
        let objects = self.findings.terms.frequency(field, str::from_utf8(term).expect("it was written from a string"));
        *objects += 1;
        self.meter.charge(if *objects == 1 { 3 * TERM_COST + LONG_TERM_BYTE_COST * term.len() } else { 0 })
    }
}
