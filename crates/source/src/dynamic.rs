//! Dynamic mapping: finds the fields that documents have and a schema lacks, and chooses their types.
//!
//! A gateway runs this on every write, and nearly always finds nothing. So it first only *glances* at a source: it
//! looks up the keys, and passes over the values unread.

use crate::document::{bad, check_path};
use crate::json::{Cursor, Scalar, Shape};
use crate::mapping::{add_properties, prefer_default_search};
use crate::path_hashes::PathHashes;
use crate::templates::Templates;
use crate::{Analysis, check_copies, date, doc_count, excerpt};
use epochal_compat::ClusterVersion;
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST, is_too_costly};
use epochal_model::{
    Error, ErrorKind, Extent, Field, FieldKind, Fractions, MappingChange, MappingOptions, Schema, UnknownFields,
};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

/// So many keys or values are read between two requests for leave.
const ITEMS_AT_A_STRETCH: u32 = 1024;
/// The cost that a source is first allowed, which is plenty for a listing.
const FIRST_COST: u64 = MAX_DOCUMENT_COST >> 12;
/// Work is counted too, so the most that has been measured is a byte for 2.7 units.
const COST_OF_A_BYTE: u64 = 2;
const MAX_UNKNOWN_PATHS: usize = 1024;

/// Allows work to go on with so many bytes of memory in all, or says why not.
pub type Leave<'a> = &'a dyn Fn(usize) -> Result<(), Error>;

/// Collects what some documents add to a schema.
pub struct Discovery<'a> {
    known: &'a Schema,
    /// See [`Discovery::with_precedents`].
    has_precedents: bool,
    /// See [`Discovery::without_rules`].
    lacks_rules: bool,
    /// See [`Discovery::barred`].
    is_barred: bool,
    /// See [`Discovery::at_version`].
    version: ClusterVersion,
    /// See [`Discovery::keep_fractions`].
    fractions: Option<&'a Fractions>,
    /// Made for the first document that needs more than a glance.
    grown: Option<Schema>,
    /// Of `grown`.
    weight: usize,
    path: String,
}

impl<'a> Discovery<'a> {
    /// Starts from an index's mapping.
    pub fn new(known: &'a Schema) -> Discovery<'a> {
        Discovery {
            known,
            has_precedents: false,
            lacks_rules: false,
            is_barred: false,
            version: ClusterVersion::FIRST,
            fractions: None,
            grown: None,
            weight: 0,
            path: String::new(),
        }
    }

    /// Tells whether stored documents may already hold the fields that it adds. Then a source gets its fields whatever they
    /// cost, since only its partition knows whether it is an edit, against which they are not held.
    pub fn with_precedents(self, has_precedents: bool) -> Discovery<'a> {
        Discovery { has_precedents, ..self }
    }

    /// Tells whether a restore has put other rules in place of the index's own. Then a source with an unknown field is
    /// refused, since to ignore the field would hide it from searches for good.
    pub fn without_rules(self, lacks_rules: bool) -> Discovery<'a> {
        Discovery { lacks_rules, ..self }
    }

    /// From cluster version 11, a source is tried by all the rules that the coordinator will give its new fields.
    pub fn at_version(self, version: ClusterVersion) -> Discovery<'a> {
        Discovery { version, ..self }
    }

    /// Tells whether a restore has yet to give the index's fields their multi-fields. Then any source is refused.
    pub fn barred(self, is_barred: bool) -> Discovery<'a> {
        Discovery { is_barred, ..self }
    }

    /// Fails if it is [barred](Self::barred).
    pub fn check_unbarred(&self) -> Result<(), Error> {
        if self.is_barred {
            return Err(ErrorKind::Blocked
                .because("the index is still being restored, and takes no documents until it has its last mapping"));
        }
        Ok(())
    }

    /// Names the fields that the next sources must not give a type for whole numbers.
    pub fn keep_fractions(&mut self, fractions: Option<&'a Fractions>) {
        self.fractions = fractions;
    }

    /// Adds the new fields of a source, or of a patch. If it would not fit the mapping that they make, it adds none
    /// and must not be written. Any other fault of a document is left for its partition to find.
    pub fn read(&mut self, source: &[u8]) -> Result<(), Error> {
        self.read_with_leave(source, &|_| Ok(()), |_, _| Ok(()))
    }

    /// The same, but it asks for leave now and then, and stops with the error of a refusal. Before it adds
    /// anything, it has `take_room` allow the mapping to go from one weight to another.
    pub fn read_with_leave(
        &mut self,
        source: &[u8],
        leave: Leave,
        take_room: impl FnOnce(usize, usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.read_judged(source, leave, |_, (before, after), check| {
            check(source).and_then(|()| take_room(before, after))
        })
    }

    /// The same, but it is for `judge` to say whether the source fits. That is given the grown mapping, its weights before and
    /// after, and the usual check of a source.
    pub fn read_judged(
        &mut self,
        source: &[u8],
        leave: Leave,
        judge: impl FnOnce(&Schema, (usize, usize), &dyn Fn(&[u8]) -> Result<(), Error>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut yielder = Yielder { leave, items: 0, is_refused: false };
        let Some(start) = self.start_if_unknown(source, &mut yielder)? else { return Ok(()) };
        let schema = self.grown.as_mut().expect("it was made for this source");
        let before = schema.extent();
        let templates = Templates::of(schema)?;
        let mut growth = Growth::new(schema, &templates, yielder);
        let mut outcome = growth.members("", &mut start.clone());
        for path in growth.whole.iter().chain(&growth.floats) {
            if let Some(&kind) = self.fractions.and_then(|fractions| fractions.get(path)) {
                growth.fractional.insert(path.clone(), kind);
            }
        }
        // As a `long`, a field would lose the fractions of its very first document, and of every later one.
        if outcome.is_ok() && !growth.fractional.is_empty() {
            growth.schema.truncate(before);
            outcome = growth.members("", &mut start.clone());
        }
        if self.version >= ClusterVersion::V11 {
            schema.fields[before.fields..].iter_mut().for_each(|field| field.give_rules_of_new_field(self.version));
        }
        // A stored document must stay editable, whatever objects it has.
        if outcome.is_ok() && schema.objects.len() > before.objects && !self.has_precedents {
            outcome = check_copies(self.known, &[], &schema.objects[before.objects..], &schema.nested);
        }
        // Likewise if it has this member, which in OpenSearch makes a document count so many times.
        let adds_doc_count = schema.fields[before.fields..].iter().any(|field| field.path == doc_count::DOC_COUNT);
        if adds_doc_count && !self.has_precedents {
            outcome = Err(doc_count::refusal());
        }
        let weight = self.weight + schema.weight_beyond(before);
        let check = |source: &[u8]| match check_fit(schema, before, source, leave) {
            Err(error) if self.has_precedents && is_too_costly(&error) => Ok(()),
            fit => fit,
        };
        if outcome.is_ok() && schema.extent() != before {
            outcome = judge(schema, (self.weight, weight), &check);
        }
        outcome.map(|()| self.weight = weight).inspect_err(|_| schema.truncate(before))
    }

    /// Whether a source would add anything. It stops at the first new field, and adds none.
    pub fn would_grow_by(&mut self, source: &[u8], leave: Leave) -> Result<bool, Error> {
        let mut yielder = Yielder { leave, items: 0, is_refused: false };
        let Some(mut start) = self.start_if_unknown(source, &mut yielder)? else { return Ok(false) };
        let schema = self.grown.as_mut().expect("it was made for this source");
        let templates = Templates::of(schema)?;
        let mut growth = Growth { may_add: false, ..Growth::new(schema, &templates, yielder) };
        let outcome = growth.members("", &mut start);
        if growth.has_met_one { Ok(true) } else { outcome.map(|()| false) }
    }

    /// The start of a source, unless a glance tells that it adds nothing. Then there is also a schema to grow.
    fn start_if_unknown<'s>(&mut self, source: &'s [u8], yielder: &mut Yielder) -> Result<Option<Cursor<'s>>, Error> {
        self.check_unbarred()?;
        let Ok(start) = Cursor::at_object(source) else { return Ok(None) };
        let all_known = self.knows_all(&start, yielder);
        if yielder.is_refused {
            return all_known.map(|_| None);
        }
        if matches!(all_known, Ok(true)) || start.clone().check().is_err() {
            return Ok(None);
        }
        if self.lacks_rules {
            return Err(ErrorKind::UnmappedForNow.because(
                "the index is still being restored or copied, and until then takes only fields that are in its mapping",
            ));
        }

        self.grown.get_or_insert_with(|| {
            self.weight = self.known.weight();
            self.known.clone()
        });
        Ok(Some(start))
    }

    /// Finds a source's fault in what is mapped already.
    pub fn check_fit(&self, source: &[u8], leave: Leave) -> Result<(), Error> {
        check_fit(self.schema(), self.schema().extent(), source, leave)
    }

    /// The outermost paths of a source that the index's mapping lacks, unless they are many. Until one of them is mapped,
    /// no new field changes how the source is read.
    pub fn unknown_paths(&self, source: &[u8], leave: Leave) -> Option<BTreeSet<String>> {
        let mut paths = BTreeSet::new();
        let mut note = |path: &str, _| {
            let mut parents = path.match_indices('.').map(|(dot, _)| &path[..dot]);
            if paths.len() <= MAX_UNKNOWN_PATHS {
                let outermost = parents.find(|parent| self.known.objects.iter().all(|object| object != parent));
                paths.insert(outermost.unwrap_or(path).to_owned());
            }
        };
        let mut yielder = Yielder { leave, items: 0, is_refused: false };
        let mut start = Cursor::at_object(source).ok()?;
        glance(self.known, &mut PathHashes::default(), false, &mut String::new(), &mut start, &mut note, &mut yielder)
            .ok()?;
        (paths.len() <= MAX_UNKNOWN_PATHS).then_some(paths)
    }

    /// Whether it takes more than a glance to tell that a source would add nothing.
    pub fn may_grow_by(&mut self, source: &[u8], leave: Leave) -> bool {
        let mut yielder = Yielder { leave, items: 0, is_refused: false };
        !matches!(Cursor::at_object(source).and_then(|start| self.knows_all(&start, &mut yielder)), Ok(true))
    }

    fn knows_all(&mut self, start: &Cursor, yielder: &mut Yielder) -> Result<bool, Error> {
        let mut all_known = true;
        if self.known.may_add_fields() || self.lacks_rules {
            self.path.clear();
            let schema = self.grown.as_ref().unwrap_or(self.known);
            let mut note = |_: &str, may_be_added: bool| all_known &= !may_be_added;
            glance(
                schema,
                &mut PathHashes::default(),
                self.lacks_rules,
                &mut self.path,
                &mut start.clone(),
                &mut note,
                yielder,
            )?;
        }
        Ok(all_known)
    }

    /// The mapping with all that has been added.
    pub fn schema(&self) -> &Schema {
        self.grown.as_ref().unwrap_or(self.known)
    }

    /// What was added, if anything.
    pub fn finish(self) -> Option<MappingChange> {
        let known = self.known.extent();
        let mut grown = self.grown.filter(|grown| grown.extent() != known)?;
        let mut fields = grown.fields.split_off(known.fields);
        // Only the coordinator knows whether every node has them.
        fields.iter_mut().for_each(Field::forget_present_rules);
        let objects = grown.objects.split_off(known.objects);
        let nested = grown.nested.split_off(self.known.nested.len());
        grown.unknown_fields_in.retain(|path, _| objects.contains(path));
        let unknown_fields_in = grown.unknown_fields_in;
        Some(MappingChange { fields, objects, nested, unknown_fields_in, ..MappingChange::default() })
    }
}

fn may_add(rule: UnknownFields) -> bool {
    !matches!(rule, UnknownFields::Refuse | UnknownFields::Ignore)
}

/// Nobody knows beforehand how many terms a source makes, so it is read again with four times the room until that is enough.
fn check_fit(schema: &Schema, before: Extent, source: &[u8], leave: Leave) -> Result<(), Error> {
    let mut max_cost = FIRST_COST;
    loop {
        leave((max_cost / COST_OF_A_BYTE) as usize)?;
        let meter = CostMeter::new(max_cost);
        let outcome = Analysis::default().read_metered(schema, source, &meter);
        if !meter.is_over() {
            return outcome;
        }
        if max_cost == MAX_DOCUMENT_COST {
            // If it is too costly even without its new fields, only its partition knows whether it has a precedent.
            let mut earlier = schema.clone();
            earlier.truncate(before);
            let meter = CostMeter::new(max_cost);
            let _ = Analysis::default().read_metered(&earlier, source, &meter);
            return if meter.is_over() { Ok(()) } else { outcome };
        }
        max_cost = (4 * max_cost).min(MAX_DOCUMENT_COST);
    }
}

/// Each key is compared with every field, so one source can take seconds.
struct Yielder<'a> {
    leave: Leave<'a>,
    items: u32,
    is_refused: bool,
}

impl Yielder<'_> {
    fn tick(&mut self) -> Result<(), Error> {
        self.items += 1;
        if self.items.is_multiple_of(ITEMS_AT_A_STRETCH) {
            (self.leave)(0).inspect_err(|_| self.is_refused = true)?;
        }
        Ok(())
    }
}

/// Reads an object, or the arrays and nulls that may stand for one. It does not check that the text is valid.
/// `unknown` is given each path that the schema lacks, and whether it may be added.
fn glance(
    schema: &Schema,
    hashes: &mut PathHashes,
    lacks_rules: bool,
    path: &mut String,
    cursor: &mut Cursor,
    unknown: &mut impl FnMut(&str, bool),
    yielder: &mut Yielder,
) -> Result<(), Error> {
    let parent = path.len();
    match cursor.shape() {
        Shape::Scalar => cursor.skip().map(drop),
        Shape::Array => cursor.array(|cursor| glance(schema, hashes, lacks_rules, path, cursor, unknown, yielder)),
        Shape::Object => cursor.object(|cursor, key| {
            yielder.tick()?;
            path.push_str(crate::field_name(&key.decode()));
            if let Some(field) = hashes.find(&schema.fields, path) {
                let is_empty = matches!(cursor.skip()?, "null" | "[]");
                for target in field.copy_targets().filter(|_| !is_empty) {
                    yielder.tick()?;
                    if hashes.find(&schema.fields, target).is_none() {
                        unknown(target, true);
                    }
                }
            } else if schema.objects.contains(path) {
                path.push('.');
                glance(schema, hashes, lacks_rules, path, cursor, unknown, yielder)?;
            } else {
                // Some clients send every optional field, and those that are always empty are never mapped.
                let has_parent =
                    || path.rsplit_once('.').is_none_or(|(parent, _)| schema.objects.iter().any(|it| it == parent));
                let is_passed_over = match cursor.skip()? {
                    "null" => true,
                    "[]" if has_parent() => true,
                    _ => !lacks_rules && !may_add(schema.rule_for_unknown(path)),
                };
                unknown(path, !is_passed_over);
            }
            path.truncate(parent);
            Ok(())
        }),
    }
}

/// Extends a schema by one valid source.
struct Growth<'a> {
    schema: &'a mut Schema,
    templates: &'a Templates,
    yielder: Yielder<'a>,
    /// The new fields whose first value is a whole number, and whose type would hold no other.
    whole: BTreeSet<String>,
    /// Those of them that have a fraction further on, with the kind that is to hold it.
    fractional: BTreeMap<String, FieldKind>,
    /// The new fields whose first value is a fraction, for which a copy may know a wider kind.
    floats: BTreeSet<String>,
    /// If not, it stops with an error where it would add a field or an object.
    may_add: bool,
    /// Whether it has stopped so.
    has_met_one: bool,
}

impl<'a> Growth<'a> {
    fn new(schema: &'a mut Schema, templates: &'a Templates, yielder: Yielder<'a>) -> Growth<'a> {
        let (whole, fractional, floats) = Default::default();
        Growth { schema, templates, yielder, whole, fractional, floats, may_add: true, has_met_one: false }
    }

    fn members(&mut self, prefix: &str, cursor: &mut Cursor) -> Result<(), Error> {
        cursor.object(|cursor, key| self.value(&format!("{prefix}{}", crate::field_name(&key.decode())), cursor))
    }

    fn value(&mut self, path: &str, cursor: &mut Cursor) -> Result<(), Error> {
        if cursor.shape() == Shape::Array {
            // Unlike a null, an array brings the objects of its key even if it has no value.
            self.yielder.tick()?;
            let mut has_parents = true;
            if path.contains('.') && may_map(self.schema, path) {
                check_path(&self.schema.fields, path)?;
                has_parents = self.map_parents(path)?;
            }
            if has_parents
                && may_map(self.schema, path)
                && let Some(definition) = self.templates.definition_of_array(path)
            {
                check_path(&self.schema.fields, path)?;
                self.add(path, definition)?;
            }
            return cursor.array(|cursor| self.value(path, cursor));
        }
        self.map_if_unknown(path, cursor)?;
        if cursor.shape() == Shape::Object && self.schema.objects.iter().any(|object| object == path) {
            return self.members(&format!("{path}."), cursor);
        }
        let field = self.schema.fields.iter().find(|field| field.path == path && cursor.shape() == Shape::Scalar);
        for target in Vec::from_iter(field.into_iter().flat_map(|field| field.copy_targets().map(String::from))) {
            self.map_if_unknown(&target, cursor)?;
        }
        cursor.skip().map(drop)
    }

    fn map_if_unknown(&mut self, path: &str, cursor: &Cursor) -> Result<(), Error> {
        self.yielder.tick()?;
        if !may_map(self.schema, path) {
            if cursor.shape() == Shape::Scalar && self.whole.contains(path) && has_fraction(cursor.clone().scalar()?) {
                self.fractional.insert(path.into(), FieldKind::Float);
            }
            return Ok(());
        }
        check_path(&self.schema.fields, path)?;
        let detected = match cursor.shape() {
            Shape::Scalar if self.fractional.contains_key(path) => Some(Detected::fraction(self.fractional[path])),
            Shape::Scalar => detect(&self.schema.options.0, cursor.clone().scalar()?),
            _ => Some(Detected::object()),
        };
        let Some(detected) = detected else { return Ok(()) };
        if !self.map_parents(path)? {
            return Ok(());
        }
        self.floats.extend((detected.name == "double").then(|| path.to_owned()));
        let may_be_fractional =
            detected.name == "long" && self.choose(path, Detected::fraction(FieldKind::Float)).is_some();
        let Some(definition) = self.choose(path, detected).filter(|_| may_map(self.schema, path)) else {
            return Ok(());
        };
        self.whole.extend((may_be_fractional && is_integer(&definition)).then(|| path.to_owned()));
        self.add(path, definition)
    }

    /// A dotted key, or a copy, brings objects that the source does not spell out. Tells whether all are there now.
    fn map_parents(&mut self, path: &str) -> Result<bool, Error> {
        for parent in path.match_indices('.').map(|(dot, _)| &path[..dot]) {
            if self.schema.objects.iter().any(|object| object == parent) {
                continue;
            }
            let Some(definition) = self.choose(parent, Detected::object()).filter(|_| may_map(self.schema, parent))
            else {
                return Ok(false);
            };
            if definition["type"] == "nested" {
                return Err(bad(format!(
                    "It is forbidden to create dynamic nested objects ([{}]) through `copy_to` or dots in field names",
                    excerpt(parent)
                )));
            }
            self.add(parent, definition)?;
            if !may_map(self.schema, path) {
                return Ok(false);
            }
            check_path(&self.schema.fields, path)?;
        }
        Ok(true)
    }

    fn add(&mut self, path: &str, definition: Json) -> Result<(), Error> {
        if !self.may_add {
            self.has_met_one = true;
            return Err(ErrorKind::UnmappedField.because(format!("[{}] is not mapped", excerpt(path))));
        }
        let before = self.schema.fields.len();
        add_properties(self.schema, "", &json!({path: definition}))?;
        self.schema.fields[before..].iter_mut().for_each(|field| prefer_default_search(&self.schema.analyzers, field));
        self.schema.fields[before..].iter_mut().for_each(Field::give_present_rules);
        Ok(())
    }

    fn choose(&self, path: &str, detected: Detected) -> Option<Json> {
        let by_template = self.templates.definition(path, detected.name, &detected.definition);
        by_template.or((self.schema.rule_for_unknown(path) == UnknownFields::Add).then_some(detected.definition))
    }
}

/// Whether a path is unknown, and the rules let unknown fields in.
pub(crate) fn may_map(schema: &Schema, path: &str) -> bool {
    let is_field = schema.fields.iter().any(|field| field.path == path || field.swallows(path));
    let is_known = is_field || schema.objects.iter().any(|object| object == path);
    !is_known && may_add(schema.rule_for_unknown(path))
}

fn is_integer(definition: &Json) -> bool {
    ["long", "integer", "short", "byte", "unsigned_long"].iter().any(|kind| definition["type"] == *kind)
}

fn has_fraction(value: Scalar) -> bool {
    number_of(value).is_some_and(|number| number.fract() != 0.0)
}

pub(crate) fn number_of(value: Scalar) -> Option<f64> {
    let number = match value {
        Scalar::Number(digits) => digits.parse::<f64>(),
        Scalar::String(text) => text.decode().parse(),
        Scalar::Null | Scalar::Boolean(_) => return None,
    };
    number.ok().filter(|number| number.is_finite())
}

struct Detected {
    /// What a template's `match_mapping_type` calls it.
    name: &'static str,
    /// How it is mapped if no template says otherwise.
    definition: Json,
}

impl Detected {
    fn fraction(kind: FieldKind) -> Detected {
        Detected {
            name: "double",
            definition: json!({"type": if kind == FieldKind::Double { "double" } else { "float" }}),
        }
    }

    fn object() -> Detected {
        Detected { name: "object", definition: json!({"type": "object"}) }
    }
}

/// OpenSearch takes these for dates too.
const SLASHED_DATES: &str = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd";

fn detect(options: &MappingOptions, value: Scalar) -> Option<Detected> {
    let (number, format) = match &value {
        Scalar::String(text) => {
            let text = text.decode();
            let is_number = text.parse::<f64>().is_ok_and(f64::is_finite);
            let mut formats = options.date_formats.iter().flatten().filter(|_| !options.ignores_dates && !is_number);
            let format = formats.find(|format| date::parse_in(format, &text, date::Round::Down).is_some());
            ((options.detects_numbers && is_number).then(|| text.parse::<i64>().is_ok()), format)
        }
        _ => (None, None),
    };
    let has_usual_dates = !options.ignores_dates && options.date_formats.is_none();
    let (name, definition) = match value {
        Scalar::Null => return None,
        Scalar::Boolean(_) => ("boolean", json!({"type": "boolean"})),
        Scalar::Number(digits) if digits.contains(['.', 'e', 'E']) => {
            return Some(Detected::fraction(FieldKind::Float));
        }
        Scalar::Number(_) => ("long", json!({"type": "long"})),
        Scalar::String(_) if number == Some(true) => ("long", json!({"type": "long"})),
        Scalar::String(_) if number == Some(false) => return Some(Detected::fraction(FieldKind::Float)),
        Scalar::String(_) if format.is_some() => ("date", json!({"type": "date", "format": format})),
        Scalar::String(text) if has_usual_dates && is_date(&text.decode()) => ("date", json!({"type": "date"})),
        Scalar::String(text)
            if has_usual_dates && date::parse_in(SLASHED_DATES, &text.decode(), date::Round::Down).is_some() =>
        {
            ("date", json!({"type": "date", "format": format!("{SLASHED_DATES}||epoch_millis")}))
        }
        Scalar::String(_) => {
            ("string", json!({"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}))
        }
    };
    Some(Detected { name, definition })
}

/// A date field would take `"2024"` or `"17"`, but a number in quotes is no reason to make one.
fn is_date(text: &str) -> bool {
    text.parse::<f64>().is_err() && date::parse(text, date::Round::Down).is_some()
}
