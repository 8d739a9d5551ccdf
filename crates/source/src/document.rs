//! Walks a source alongside its schema, and finds the values of each mapped field.

use crate::excerpt;
use crate::geo::{from_text, point_of};
use crate::json::{Cursor, Scalar, Shape};
use crate::mapping::{MAX_DEPTH, dynamic_name, is_metadata, type_name};
use crate::path_hashes::PathHashes;
use crate::structured::tree::Tree;
use crate::value::{coerce, key_as_string, render_sort_value};
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST};
use epochal_model::{
    Error, ErrorKind, Extent, Field, FieldId, FieldKind, FieldOption, GeoPoint, Pattern, Schema, UnknownFields, Variety,
};
use serde_json::Value as Json;
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Each value inside a `flat_object` repeats its key, so a long one would multiply the size of a document.
const MAX_FLAT_KEY_BYTES: usize = 255;

/// The cost of a member of an object, beside that of comparing its path with all of the schema's.
const MEMBER_COST: usize = 40;
/// Beyond so many members, and so many fields, a source's paths are looked up in a [`Paths`] instead.
const MEMBERS_WITHOUT_A_TABLE: usize = 256;
const FIELDS_WITHOUT_A_TABLE: usize = 16;
/// The cost of parsing a byte once more, for a multi-field.
const REREAD_BYTE_COST: usize = 2;
/// A point is read into a tree of JSON, and its numbers are written out and read again.
const POINT_COST: usize = 1000;
const POINT_BYTE_COST: usize = 20;
const MAX_POINT_BYTES: usize = 1024;
/// A value that may be malformed is read twice, and may make an error.
const MALFORMED_COST: usize = 200;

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
    /// Whether a key ended in a dot, so that any field may have values in several members.
    pub has_final_dots: bool,
}

/// A valid source that has been walked, and its [`Buffers::spans`].
#[derive(Clone, Copy, Default)]
pub struct Known<'a> {
    pub source: &'a [u8],
    pub spans: &'a [Range<usize>],
}

/// Is shown what a [`walk`] finds.
pub trait Visitor {
    fn value(&mut self, id: FieldId, field: &Field, text: &str) -> Result<(), Error>;

    /// May take some of an array's next elements itself, but never the last, if it has a faster way than one by one.
    #[inline]
    fn take_elements(&mut self, _id: FieldId, _field: &Field, _array: &mut Cursor) -> Result<(), Error> {
        Ok(())
    }

    /// A mapped object begins at this byte of the source.
    fn enter(&mut self, _path: &str, _start: usize) -> Result<(), Error> {
        Ok(())
    }

    /// It ends before this one, or before some white space does.
    fn leave(&mut self, _path: &str, _end: usize) -> Result<(), Error> {
        Ok(())
    }
}

impl<F: FnMut(FieldId, &Field, &str) -> Result<(), Error>> Visitor for F {
    #[inline(always)]
    fn value(&mut self, id: FieldId, field: &Field, text: &str) -> Result<(), Error> {
        self(id, field, text)
    }
}

/// Checks a source, and gives `visit` every value of every mapped field, in the order of the source, and for a null any `null_value`.
/// A value is given as text, whether it was a string, a number or a boolean. Fields that are written exactly as
/// in the `known` source may be passed over.
///
/// A source that is stored already comes with the extent of the schema that it was `accepted` under. All that lies
/// beyond is passed over as it was then, whatever the schema would now make of it. So is a value of the wrong shape,
/// which a reader meets if it gives the whole schema for an older source.
pub fn walk(
    schema: &Schema,
    accepted: Option<Extent>,
    source: Cursor,
    known: Known<'_>,
    buffers: &mut Buffers,
    meter: &CostMeter,
    mut visit: impl FnMut(FieldId, &Field, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    walk_with(schema, accepted, source, known, buffers, meter, &mut visit)
}

/// The same, for a visitor that may want to know where objects begin and end.
pub fn walk_with(
    schema: &Schema,
    accepted: Option<Extent>,
    mut cursor: Cursor,
    known: Known<'_>,
    buffers: &mut Buffers,
    meter: &CostMeter,
    visitor: &mut impl Visitor,
) -> Result<(), Error> {
    buffers.path.clear();
    buffers.has_final_dots = false;
    buffers.spans.clear();
    buffers.spans.resize(schema.fields.len(), 0..0);
    buffers.passed.clear();
    buffers.passed.resize(schema.fields.len(), false);
    let extent = accepted.unwrap_or(schema.extent());
    let fields = &schema.fields[..extent.fields];
    let objects = &schema.objects[..extent.objects];
    let rules = accepted.is_none().then_some(schema);
    let has_copies = fields.iter().any(|field| !field.options.is_empty() && field.copy_targets().next().is_some());
    let has_old_rules = extent.has_old_rules.0;
    Walk {
        fields,
        objects,
        rules,
        has_old_rules,
        has_copies,
        members: 0,
        hashes: PathHashes::default(),
        paths: None,
        known,
        buffers,
        meter,
        visitor,
    }
    .members(&mut cursor)?;
    if buffers.has_final_dots {
        buffers.spans.fill(0..0);
    }
    cursor.finish()
}

/// A [`walk`] of a source that has been paid for, with nothing to keep for the next.
fn walk_once(
    schema: &Schema,
    accepted: Option<Extent>,
    source: &[u8],
    visit: impl FnMut(FieldId, &Field, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    let source = Cursor::at_object(source)?;
    walk(schema, accepted, source, Known::default(), &mut Buffers::default(), &CostMeter::unlimited(), visit)
}

/// Visits the values that a stored source, or a part of one, has for a field. The extent is that of the mapping when it
/// was written, since a field that was added later copies nothing of it.
pub fn texts(
    schema: &Schema,
    extent: Extent,
    source: &[u8],
    field: FieldId,
    mut each: impl FnMut(&str),
) -> Result<(), Error> {
    walk_once(schema, Some(extent), source, |id, mapped, text| {
        if id == field && !mapped.flat {
            each(text);
        }
        Ok(())
    })
}

/// Whether the whole schema would accept a source, and find nothing in it that a part of the schema does not. Nor may
/// finding that out take much of what a document may cost.
pub fn lies_within(schema: &Schema, extent: Extent, source: &[u8]) -> bool {
    let mut bounds = Bounds { schema, extent, is_within: true };
    let meter = CostMeter::new(MAX_DOCUMENT_COST / 16);
    let walked = Cursor::at_object(source).and_then(|source| {
        walk_with(schema, None, source, Known::default(), &mut Buffers::default(), &meter, &mut bounds)
    });
    walked.is_ok() && bounds.is_within
}

struct Bounds<'a> {
    schema: &'a Schema,
    extent: Extent,
    is_within: bool,
}

impl Visitor for Bounds<'_> {
    fn value(&mut self, FieldId(place): FieldId, _: &Field, _: &str) -> Result<(), Error> {
        self.is_within &= usize::from(place) < self.extent.fields;
        Ok(())
    }

    /// A nested object is found even if it has no values.
    fn enter(&mut self, path: &str, _: usize) -> Result<(), Error> {
        let is_later = || self.schema.objects[self.extent.objects..].iter().any(|object| object == path);
        self.is_within &= !(self.schema.find_nested(path).is_some() && is_later());
        Ok(())
    }
}

/// The keyword for a value inside a `flat_object`. The key is each part of its path after a dot. Every value is also
/// indexed under the empty key.
pub fn flat_term(key: &str, value: &str) -> String {
    [key, "\0", value].concat()
}

/// The values of a valid source whose [keywords](flat_term) in a `flat_object` begin in this way, without that beginning.
pub fn flat_values(schema: &Schema, source: &[u8], field: FieldId, start: &str) -> Vec<String> {
    let mut values = Vec::new();
    let walked = walk_once(schema, Some(schema.extent()), source, |id, _, keyword| {
        values.extend(keyword.strip_prefix(start).filter(|_| id == field).map(String::from));
        Ok(())
    });
    walked.map_or(Vec::new(), |()| values)
}

/// The JSON of the objects that a valid source has at the path of a `flat_object`.
pub fn flat_objects<'a>(source: &'a [u8], path: &str) -> Vec<&'a str> {
    fn find<'a>(cursor: &mut Cursor<'a>, rest: &str, found: &mut Vec<&'a str>) -> Result<(), Error> {
        match cursor.shape() {
            Shape::Scalar => cursor.scalar().map(drop),
            Shape::Array => cursor.array(|cursor| find(cursor, rest, found)),
            Shape::Object if rest.is_empty() => cursor.skip_stored().map(|object| found.push(object)),
            Shape::Object => cursor.object(|cursor, key| {
                let after = rest.strip_prefix(crate::field_name(&key.decode()));
                match after.and_then(|after| if after.is_empty() { Some("") } else { after.strip_prefix('.') }) {
                    Some(rest) => find(cursor, rest, found),
                    None => cursor.skip_stored().map(drop),
                }
            }),
        }
    }
    let mut found = Vec::new();
    let walked = Cursor::at_object(source).and_then(|mut cursor| find(&mut cursor, path, &mut found));
    walked.map_or(Vec::new(), |()| found)
}

/// The values of those of these fields that are `stored` and that a valid source has, as OpenSearch shows them.
pub fn stored_values(schema: &Schema, source: &[u8], names: &[String]) -> Json {
    let names = Vec::from_iter(names.iter().map(|name| Pattern::new(name)));
    let is_named = |field: &Field| field.stored && names.iter().any(|name| name.fits(&field.name));
    let mut found = field_values(schema, source, &Vec::from_iter(schema.fields.iter().map(is_named)));
    for field in schema.fields.iter().filter(|field| field.kind == FieldKind::Date) {
        for value in found.get_mut(&field.name).and_then(Json::as_array_mut).into_iter().flatten() {
            *value = value.as_i64().and_then(|millis| key_as_string(field, millis)).into();
        }
    }
    found
}

/// The same for any fields, but with dates in milliseconds. A vector is one value. `is_wanted` has an entry for each of the schema's.
pub fn field_values(schema: &Schema, source: &[u8], is_wanted: &[bool]) -> Json {
    let mut found = serde_json::Map::new();
    let collect = |FieldId(place), field: &Field, text: &str| {
        let value = match field.kind {
            _ if !is_wanted[usize::from(place)] => None,
            _ if field.vector().is_some() => text.parse().ok().filter(Json::is_array),
            _ if field.variety().is_some_and(Variety::is_generated) => None,
            _ if field.variety().is_some_and(Variety::is_structured) => text.parse().ok(),
            _ if field.variety() == Some(Variety::Ip) => {
                crate::address::keyword(field, text).and_then(Result::ok).map(Json::from)
            }
            FieldKind::Text | FieldKind::Keyword => Some(text.into()),
            FieldKind::GeoPoint => {
                from_text(text).map(|it| serde_json::json!({"type": "Point", "coordinates": [it.lon, it.lat]}))
            }
            FieldKind::Boolean => coerce(field, text).ok().flatten().map(|number| (number != 0).into()),
            FieldKind::Float if field.variety() == Some(Variety::HalfFloat) => {
                let given = coerce(field, text).ok().flatten().and(text.trim().parse().ok());
                given.map(|given| render_sort_value(field.kind, epochal_model::number::from_f64(given)))
            }
            kind => coerce(field, text).ok().flatten().map(|number| render_sort_value(kind, number)),
        };
        if let Some(value) = value
            && let Json::Array(values) = found.entry(&field.name).or_insert(Json::Array(Vec::new()))
        {
            values.push(value);
        }
        Ok(())
    };
    walk_once(schema, Some(schema.extent()), source, collect).map_or(Json::Null, |()| found.into())
}

struct Walk<'a, V> {
    fields: &'a [Field],
    objects: &'a [String],
    /// Says what becomes of unknown fields. `None` if the source was accepted long ago.
    rules: Option<&'a Schema>,
    /// See [`Extent::has_old_rules`].
    has_old_rules: bool,
    /// Whether any field has a `copy_to`.
    has_copies: bool,
    /// How many have been read.
    members: usize,
    hashes: PathHashes,
    paths: Option<Box<Paths<'a>>>,
    known: Known<'a>,
    buffers: &'a mut Buffers,
    meter: &'a CostMeter,
    visitor: &'a mut V,
}

/// A schema's fields and objects by their paths.
struct Paths<'a> {
    fields: BTreeMap<&'a str, SmallVec<[(FieldId, &'a Field); 4]>>,
    objects: BTreeSet<&'a str>,
}

impl<'a> Paths<'a> {
    #[cold]
    fn new(fields: &'a [Field], objects: &'a [String]) -> Box<Paths<'a>> {
        let mut paths = Paths { fields: BTreeMap::new(), objects: objects.iter().map(String::as_str).collect() };
        for (id, field) in (0..).map(FieldId).zip(fields) {
            paths.fields.entry(&field.path).or_default().push((id, field));
        }
        paths.into()
    }

    /// The first field that a path lies below, if there is one.
    fn parent_of(&self, path: &str) -> &'a [Field] {
        let parents = path.match_indices('.').take(MAX_DEPTH).filter_map(|(dot, _)| self.fields.get(&path[..dot]));
        parents.map(|fields| fields[0]).min_by_key(|(id, _)| *id).map_or(&[], |(_, field)| std::slice::from_ref(field))
    }
}

impl<V: Visitor> Walk<'_, V> {
    fn members(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        let parent = self.buffers.path.len();
        let is_checked = self.rules.is_none();
        let mut member = |cursor: &mut Cursor, key: &str| {
            if parent > 0 {
                self.buffers.path.push('.');
            }
            let name = crate::field_name(key);
            self.buffers.has_final_dots |= name.len() < key.len();
            self.buffers.path.push_str(name);
            self.member(cursor)?;
            self.buffers.path.truncate(parent);
            Ok(())
        };
        if is_checked {
            cursor.object(|cursor, key| member(cursor, &key.decode()))
        } else {
            cursor.unchecked_object(member)
        }
    }

    fn member(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        self.members += 1;
        if self.members == MEMBERS_WITHOUT_A_TABLE && self.fields.len() + self.objects.len() > FIELDS_WITHOUT_A_TABLE {
            self.paths = Some(Paths::new(self.fields, self.objects));
        }
        let lookups = usize::from(self.paths.is_none() || self.meter.counts_lookups());
        self.meter.charge(MEMBER_COST + lookups * self.fields.len())?;
        let path = &self.buffers.path;
        let mut fields = SmallVec::<[_; 4]>::new();
        match &self.paths {
            None => self.hashes.each_at(self.fields, path, |id, field| fields.push((id, field))),
            Some(paths) => fields.extend_from_slice(paths.fields.get(path.as_str()).map_or(&[], |it| it)),
        }
        // The others are multi-fields, which read the same value again.
        if let Some((&first, others)) = fields.split_first() {
            let start = cursor.clone();
            let FieldId(place) = first.0;
            let known = self.known.spans.get(usize::from(place)).map_or(&[][..], |at| &self.known.source[at.clone()]);
            if cursor.pass_over(known) {
                others.iter().chain([&first]).for_each(|(id, _)| self.buffers.passed[usize::from(id.0)] = true);
                return Ok(());
            }
            // A dotted path can be spelled in several ways, so other members may have values for the same field.
            let is_only = !path.contains('.');
            if first.1.flat {
                return self.flat(cursor, first, "");
            }
            self.values(cursor, first)?;
            // Neither end of a copy may be passed over, since a target's terms come from several members.
            let is_in_a_copy = self.has_copies && self.copy(first.1, &start, cursor.distance_from(&start))?;
            if is_only && !is_in_a_copy {
                self.buffers.spans[usize::from(place)] = cursor.closed_span(&start);
            }
            return others.iter().try_for_each(|&other| {
                self.meter.charge(REREAD_BYTE_COST * cursor.distance_from(&start))?;
                self.values(&mut start.clone(), other)
            });
        }
        self.meter.charge(2 * lookups * (self.fields.len() + self.objects.len()))?;
        if self.paths.as_ref().map_or_else(|| self.objects.contains(path), |it| it.objects.contains(path.as_str())) {
            self.objects(cursor)
        } else {
            if let Some(rules) = self.rules {
                let parents = self.paths.as_ref().map_or(self.fields, |paths| paths.parent_of(path));
                if !parents.iter().any(|parent| parent.swallows(path)) {
                    check_path(parents, path)?;
                    check_unknown(rules.rule_for_unknown(path), path)?;
                }
            }
            cursor.check()
        }
    }

    /// Gives a member's values to the fields that it is copied to. Tells whether its field is at either end of a copy.
    #[cold]
    fn copy(&mut self, field: &Field, member: &Cursor, bytes: usize) -> Result<bool, Error> {
        let fields = self.fields;
        for target in field.copy_targets() {
            self.meter.charge(MEMBER_COST + 2 * (fields.len() + self.objects.len()))?;
            let mut is_mapped = false;
            for (id, other) in (0..).map(FieldId).zip(fields).filter(|(_, other)| other.path == target && !other.flat) {
                is_mapped = true;
                self.meter.charge(REREAD_BYTE_COST * bytes)?;
                self.values(&mut member.clone(), (id, other))?;
            }
            if let Some(rules) = self.rules.filter(|_| !is_mapped) {
                if self.objects.iter().chain(fields.iter().map(|it| &it.path)).any(|path| path == target) {
                    return Err(unfit(field, &format!("it cannot be copied to [{target}], which is an object")));
                }
                check_path(fields, target)?;
                check_unknown(rules.rule_for_unknown(target), target)?;
            }
        }
        self.meter.charge(fields.iter().map(|other| 2 + 2 * other.options.len()).sum())?;
        let is_target = || fields.iter().flat_map(Field::copy_targets).any(|target| target == field.path);
        Ok(field.copy_targets().next().is_some() || is_target())
    }

    fn values(&mut self, cursor: &mut Cursor, (id, field): (FieldId, &Field)) -> Result<(), Error> {
        if !field.options.is_empty() && self.read_by_options(cursor, (id, field))? {
            return Ok(());
        }
        match cursor.shape() {
            _ if field.kind == FieldKind::GeoPoint => self.points(cursor, (id, field)),
            Shape::Array => cursor.array(|cursor| {
                self.visitor.take_elements(id, field, cursor).map_err(|error| unfit(field, &error.reason))?;
                self.values(cursor, (id, field))
            }),
            Shape::Object if self.rules.is_none() => cursor.check(),
            Shape::Object => Err(unfit(field, "its value is an object")),
            Shape::Scalar => self.value(cursor, (id, field)),
        }
    }

    #[inline(always)]
    fn value(&mut self, cursor: &mut Cursor, (id, field): (FieldId, &Field)) -> Result<(), Error> {
        let is_null =
            |text: &str| text.is_empty() && !self.has_old_rules && field.options.contains(&FieldOption::EmptyIsNull);
        let text = as_text(cursor.scalar()?, &mut self.buffers.unescaped).filter(|text| !is_null(text));
        let text = text.or_else(|| field.null_value());
        text.map_or(Ok(()), |text| self.visitor.value(id, field, text)).map_err(|error| unfit(field, &error.reason))
    }

    /// Reads a value if its field's options call for more than the usual, and tells whether it has.
    #[inline(never)]
    fn read_by_options(&mut self, cursor: &mut Cursor, (id, field): (FieldId, &Field)) -> Result<bool, Error> {
        if field.is_disabled() {
            return cursor.check().map(|()| true);
        } else if field.variety().is_some_and(Variety::is_structured) {
            let json = cursor.clone().skip()?;
            cursor.check()?;
            return self.visitor.value(id, field, json).map(|()| true).map_err(|error| unfit(field, &error.reason));
        }
        let (is_lenient, is_strict) = (field.has(&FieldOption::IgnoreMalformed), field.has(&FieldOption::NoCoercion));
        if is_lenient && field.kind != FieldKind::GeoPoint && cursor.shape() == Shape::Object {
            return cursor.check().map(|()| true);
        }
        if !(is_lenient || is_strict) || field.kind == FieldKind::GeoPoint || cursor.shape() != Shape::Scalar {
            return Ok(false);
        }
        let scalar = cursor.clone().scalar()?;
        let is_quoted = matches!(scalar, Scalar::String(_));
        let Some(text) = as_text(scalar, &mut self.buffers.unescaped) else { return Ok(false) };
        self.meter
            .charge(MALFORMED_COST + REREAD_BYTE_COST * text.len() + 8 * field.date_format().map_or(0, str::len))?;
        let is_whole = !matches!(field.kind, FieldKind::Float | FieldKind::Double);
        let is_coerced = is_strict && (is_quoted || is_whole && text.parse::<f64>().is_ok_and(|it| it.fract() != 0.0));
        let fits = || crate::address::keyword(field, text).map_or_else(|| coerce(field, text).is_ok(), |it| it.is_ok());
        match (is_coerced, is_lenient) {
            (true, false) if self.rules.is_some() => Err(unfit(field, "it would have to be coerced")),
            (false, false) => Ok(false),
            (false, true) if fits() => Ok(false),
            _ => cursor.check().map(|()| true),
        }
    }

    /// Visits each as `lat,lon`, however it was written.
    #[inline(never)]
    fn points(&mut self, cursor: &mut Cursor, (id, field): (FieldId, &Field)) -> Result<(), Error> {
        let text = cursor.clone().skip()?;
        self.meter.charge(REREAD_BYTE_COST * text.len())?;
        let is_number =
            |text: &str| text.trim_start().starts_with(|first: char| first == '-' || first.is_ascii_digit());
        if text.strip_prefix('[').is_some_and(|elements| !is_number(elements)) {
            return cursor.array(|cursor| self.points(cursor, (id, field)));
        }
        cursor.check()?;
        self.meter.charge(POINT_COST + POINT_BYTE_COST * text.len())?;
        let point = match Some(text).filter(|text| text.len() <= MAX_POINT_BYTES).map(Tree::parse_like_a_point) {
            Some(Ok(Json::Null)) => return Ok(()),
            Some(Ok(json)) => point_of(field, &json).map_err(|error| unfit(field, &error.reason)),
            _ => Err(unfit(field, "its value is not a point")),
        };
        match point {
            Ok(GeoPoint { lat, lon }) => self.visitor.value(id, field, &format!("{lat},{lon}")),
            Err(_) if self.rules.is_none() || field.has(&FieldOption::IgnoreMalformed) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn flat(&mut self, cursor: &mut Cursor, (id, field): (FieldId, &Field), key: &str) -> Result<(), Error> {
        match cursor.shape() {
            Shape::Array => cursor.array(|cursor| self.flat(cursor, (id, field), key)),
            Shape::Object => cursor.unchecked_object(|cursor, part| {
                match key.len() + part.len() < MAX_FLAT_KEY_BYTES && !part.contains('\0') {
                    true => self.flat(cursor, (id, field), &format!("{key}.{part}")),
                    false if self.rules.is_none() => cursor.check(),
                    false => Err(unfit(field, &format!("a key has a null character, or {MAX_FLAT_KEY_BYTES} bytes"))),
                }
            }),
            Shape::Scalar => match as_text(cursor.scalar()?, &mut self.buffers.unescaped) {
                Some(_) if key.is_empty() && self.rules.is_some() => Err(unfit(field, "it is not an object")),
                Some(text) => {
                    [key, ""].into_iter().try_for_each(|key| self.visitor.value(id, field, &flat_term(key, text)))
                }
                None => Ok(()),
            },
        }
    }

    fn objects(&mut self, cursor: &mut Cursor) -> Result<(), Error> {
        match cursor.shape() {
            Shape::Object => {
                self.visitor.enter(&self.buffers.path, cursor.position())?;
                self.members(cursor)?;
                self.visitor.leave(&self.buffers.path, cursor.position())
            }
            Shape::Array => cursor.array(|cursor| self.objects(cursor)),
            Shape::Scalar if self.rules.is_none() => cursor.check(),
            Shape::Scalar => match cursor.scalar()? {
                Scalar::Null => Ok(()),
                _ => {
                    Err(bad(format!("field [{}] is mapped as an object, but has a concrete value", self.buffers.path)))
                }
            },
        }
    }
}

#[inline(always)]
fn as_text<'a>(scalar: Scalar<'a>, scratch: &'a mut String) -> Option<&'a str> {
    match scalar {
        Scalar::Null => None,
        Scalar::Boolean(true) => Some("true"),
        Scalar::Boolean(false) => Some("false"),
        Scalar::Number(digits) => Some(digits),
        Scalar::String(quoted) => Some(quoted.decode_in(scratch)),
    }
}

/// Checks that a path which the schema lacks could be that of a field.
pub fn check_path(fields: &[Field], path: &str) -> Result<(), Error> {
    let name = excerpt(path);
    let is_parent = |field: &&Field| path.strip_prefix(&field.path).is_some_and(|rest| rest.starts_with('.'));
    if path.split('.').next().is_some_and(is_metadata) {
        Err(bad(format!("field [{name}] is a metadata field and cannot be added inside a document")))
    } else if path.ends_with("..") || path == "." {
        Err(bad(format!("field name cannot contain only the character [.], as in [{name}]")))
    } else if path.split('.').any(str::is_empty) {
        Err(bad(format!("field name [{name}] is empty or has an empty part")))
    } else if let Some(parent) = fields.iter().find(is_parent) {
        Err(unfit(parent, &format!("it is not an object, so it cannot hold [{name}]")))
    } else {
        Ok(())
    }
}

/// Where fields are added, the gateway has seen to that. What is left has no value, or was ignored when it was first
/// written and is only carried along by a partial update.
fn check_unknown(unknown_fields: UnknownFields, path: &str) -> Result<(), Error> {
    if !matches!(unknown_fields, UnknownFields::Refuse | UnknownFields::TemplateOrRefuse) {
        return Ok(());
    }
    Err(ErrorKind::UnmappedField.because(format!(
        "mapping set to {}, dynamic introduction of [{}] within [_doc] is not allowed",
        dynamic_name(unknown_fields),
        excerpt(path)
    )))
}

const UNFIT: &str = "failed to parse field";

pub(crate) fn unfit(field: &Field, problem: &str) -> Error {
    bad(format!("{UNFIT} [{}] of type [{}]: {problem}", field.name, type_name(field)))
}

/// The name of the field, if an error is for a value that does not fit one.
pub fn unfit_field(error: &Error) -> Option<&str> {
    Some(error.reason.strip_prefix(UNFIT)?.strip_prefix(" [")?.split_once("] of type [")?.0)
}

#[cold]
pub fn bad(reason: String) -> Error {
    ErrorKind::BadDocument.because(reason)
}
