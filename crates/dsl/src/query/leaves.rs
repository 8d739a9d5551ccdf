//! The queries that look at a field. One that is not mapped matches nothing.

use super::{COPIES_OF_A_KEYWORD, Compiler, NO_CHOICE, flat};
use crate::date_math::{self, DateReader, End};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::json_tree::spelled;
use epochal_model::{Bool, Error, Field, FieldId, FieldKind, Query, Variety};
use epochal_source::{Notation, normalized, parse_keyword, parse_range, parse_term};
use serde_json::Value as Json;
use std::borrow::Cow;
use std::fmt::Display;
use std::ops::{Bound, RangeInclusive};

const MAX_TERMS: usize = 65_536;
/// OpenSearch can search these, so to treat them as unmapped would give another answer.
const METADATA_FIELDS: &[&str] = &["_field_names", "_ignored", "_index", "_routing", "_seq_no", "_source", "_version"];

/// What a field's name turns out to mean.
#[derive(Clone, Copy)]
pub enum Searched<'a> {
    Unmapped,
    Id,
    Text(FieldId),
    Keyword(FieldId),
    Number(FieldId, FieldKind),
    Flat(flat::Key<'a>),
}

impl Compiler<'_> {
    pub(super) fn term(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        if options.read("case_insensitive", json::flag)? == Some(true) {
            return self.in_any_case(name, &self.text(name, &options.require("value")?)?, None);
        }
        if name == "_index" {
            return self.in_indexes(vec![self.text(name, &options.require("value")?)?]);
        }
        self.equal_to(name, self.look_up(name)?, &options.require("value")?)
    }

    pub(super) fn terms(&mut self, options: &mut Object) -> Result<Query> {
        let (name, values) = std::mem::replace(options, Object::empty("terms")).only()?;
        let values =
            if values.is_object() { self.looked_up_values(&name, values)? } else { json::array("terms", values)? };
        let values = limited("terms", values)?;
        let strings = distinct(values.iter().map(|value| self.text(&name, value)).collect::<Result<_>>()?);
        if name == "_index" {
            return self.in_indexes(strings);
        }
        Ok(match self.look_up(&name)? {
            _ if values.is_empty() => Query::None,
            searched @ Searched::Keyword(id) if self.is_address(id) && strings.iter().any(|it| it.contains('/')) => {
                self.any_of(values.iter().map(|value| self.equal_to(&name, searched, value)).collect::<Result<_>>()?)?
            }
            Searched::Unmapped => Query::None,
            Searched::Id => Query::Ids(strings.into()),
            Searched::Flat(key) => {
                // Each of these keywords repeats the key.
                self.meter.spend(COPIES_OF_A_KEYWORD * strings.len() * name.len())?;
                Query::Terms(key.field(), strings.iter().map(|value| key.term(value)).collect())
            }
            Searched::Text(field) | Searched::Keyword(field) => {
                let values = strings.into_iter().map(|value| self.normalized(field, value));
                Query::Terms(field, distinct(values.collect::<Result<_>>()?).into())
            }
            Searched::Number(field, _) => {
                let ranges = values.iter().filter_map(|value| self.span(field, value).transpose());
                let ranges = ranges.collect::<Result<Vec<_>>>()?;
                if ranges.is_empty() {
                    return Ok(NO_CHOICE);
                }
                // A date without a time stands for its whole day.
                let (points, spans): (Vec<_>, Vec<_>) = ranges.into_iter().partition(|it| it.start() == it.end());
                let points = distinct(points.iter().map(|point| *point.start()).collect());
                let points = (!points.is_empty()).then(|| self.numbers(field, points));
                self.any_of(spans.into_iter().map(|span| between(field, span)).chain(points).collect())?
            }
        })
    }

    pub(super) fn ids(&mut self, options: &mut Object) -> Result<Query> {
        self.require_documents("ids")?;
        let ids = limited("ids", options.read("values", json::strings)?.unwrap_or_default())?;
        Ok(if ids.is_empty() { Query::None } else { Query::Ids(distinct(ids).into()) })
    }

    pub(super) fn range(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let lower = bound(options, ["gte", "gt", "from", "include_lower"])?;
        let upper = bound(options, ["lte", "lt", "to", "include_upper"])?;
        let format = options.read("format", json::string)?;
        let zone = options.read("time_zone", date_math::zone)?;
        let as_text = |bound: &Bound<Json>| match bound {
            Bound::Included(value) => self.text(name, value).map(Bound::Included),
            Bound::Excluded(value) => self.text(name, value).map(Bound::Excluded),
            Bound::Unbounded => Ok(Bound::Unbounded),
        };
        Ok(match self.look_up(name)? {
            Searched::Unmapped => Query::None,
            Searched::Id => return Err(Failure::without_terms("[range] is not supported on [_id]")),
            Searched::Flat(key) => key.range(as_text(&lower)?, as_text(&upper)?),
            Searched::Text(field) | Searched::Keyword(field) => match (as_text(&lower)?, as_text(&upper)?) {
                (Bound::Unbounded, Bound::Unbounded) => Query::Exists(field),
                (lower, upper) if self.is_address(field) => self.addresses(field, lower.as_ref(), upper.as_ref())?,
                (lower, upper) => {
                    let normalized = |bound| match bound {
                        Bound::Included(value) => self.normalized(field, value).map(Bound::Included),
                        Bound::Excluded(value) => self.normalized(field, value).map(Bound::Excluded),
                        Bound::Unbounded => Ok(Bound::Unbounded),
                    };
                    Query::TermRange(field, normalized(lower)?, normalized(upper)?)
                }
            },
            Searched::Number(field, FieldKind::Date) => {
                let notation = Notation::from(self.schema.field(field)).with_date_format(format.as_deref())?;
                let dates = DateReader { notation, zone, meter: self.meter };
                let read = |date, end| dates.read(date, end).map_err(|failure| unfit_because(name, &failure.reason));
                let first = match &lower {
                    Bound::Included(date) => Some(read(date, End::First)?),
                    Bound::Excluded(date) => read(date, End::Last)?.checked_add(1),
                    Bound::Unbounded => Some(i64::MIN),
                };
                let last = match &upper {
                    Bound::Included(date) => Some(read(date, End::Last)?),
                    Bound::Excluded(date) => read(date, End::First)?.checked_sub(1),
                    Bound::Unbounded => Some(i64::MAX),
                };
                let range = first.zip(last).map(|(first, last)| first..=last).filter(|range| !range.is_empty());
                // Only of dates does OpenSearch find out early that a range is empty.
                range.map_or(Query::None, |range| between(field, range))
            }
            Searched::Number(field, kind) => {
                let notation = Notation::from(self.schema.field(field)).with_date_format(format.as_deref())?;
                let range = parse_range(notation, lower.as_ref(), upper.as_ref()).map_err(unfit(name))?;
                range.map_or(NO_CHOICE, |range| match kind {
                    FieldKind::Boolean => self.numbers(field, (0..=1).filter(|it| range.contains(it)).collect()),
                    _ => between(field, range),
                })
            }
        })
    }

    /// An object exists if any field inside it does.
    pub(super) fn exists(&mut self, options: &mut Object) -> Result<Query> {
        let name = json::string("field", options.require("field")?)?;
        if name == "_id" {
            return Ok(Query::All);
        }
        if name.contains('*') || METADATA_FIELDS.contains(&name.as_str()) {
            return Err(Failure::against_mapping(format!("[exists] is not supported on [{name}]; name one field")));
        }
        if let Some((id, _, key)) = self.feature_named(&name) {
            return Ok(self.constant(Query::Term(id, key.into())));
        }
        if let Some(key) = flat::Key::find(self.schema, &name).filter(|_| self.is_in_scope(&name)) {
            return self.any_of(vec![key.exists()]);
        }
        let named = self.schema.find(&name);
        if let Some((id, _)) = named.filter(|(_, field)| self.meter.hides_fields && !field.indexed && !field.doc_values)
            && epochal_source::fields_left_out(self.schema).contains(&id)
        {
            return Err(Failure::against_mapping(format!(
                "[{name}] is left out of [_source] and is not indexed, so this API key is not told which documents have it"
            )));
        }
        let is_meant = |field: &Field| match named {
            Some(_) => field.name == name,
            None => field.name.strip_prefix(&name).is_some_and(|rest| rest.starts_with('.')),
        };
        let fields = self.schema.iter().filter(|(_, field)| is_meant(field) && self.is_in_scope(&field.name));
        let (known, unknown): (Vec<_>, Vec<_>) = fields.partition(|(_, field)| field.indexed || field.doc_values);
        // OpenSearch finds such a field, though not one that is merely in the `_source`. An object goes by its other fields.
        if let Some((_, stored)) = unknown.iter().find(|(_, field)| field.stored && known.is_empty()) {
            let reason = format!("[exists] needs [doc_values] or [index] on [{}], which is only stored", stored.name);
            return Err(Failure::against_mapping(reason));
        }
        self.any_of(known.into_iter().map(|(field, _)| Query::Exists(field)).collect())
    }

    pub(super) fn equal_to(&self, name: &str, searched: Searched, value: &Json) -> Result<Query> {
        let text = self.text(name, value)?;
        Ok(match searched {
            Searched::Unmapped => Query::None,
            Searched::Id => Query::Ids([text].into()),
            Searched::Flat(key) => self.constant(Query::Term(key.field(), key.term(&text))),
            Searched::Text(field) => Query::Term(field, text),
            Searched::Keyword(field) if self.is_address(field) && text.contains('/') => {
                self.addresses(field, Bound::Included(&text), Bound::Included(&text))?
            }
            // OpenSearch 3.9 gives every match of a keyword the same score.
            Searched::Keyword(field) => self.constant(Query::Term(field, self.normalized(field, text)?)),
            Searched::Number(field, _) => match self.span(field, value)? {
                None => NO_CHOICE,
                Some(point) if point.start() == point.end() => self.numbers(field, vec![*point.start()]),
                Some(span) => between(field, span),
            },
        })
    }

    /// A value as it is looked for among a field's words or keywords.
    pub(super) fn text(&self, name: &str, value: &Json) -> Result<String> {
        let Some(double) = value.as_f64().filter(|_| value.is_f64()) else {
            let text = parse_keyword(value).map_err(|error| Failure::malformed(format!("field [{name}]: {error}")))?;
            return Ok(text.into_owned());
        };
        let text = spelled(double);
        if self.parts.respelled.contains(&double.to_bits())
            && matches!(
                self.look_up(name),
                Ok(Searched::Id | Searched::Text(_) | Searched::Keyword(_) | Searched::Flat(_))
            )
        {
            return Err(Failure::illegal(format!(
                "a number would be looked for in [{name}] as [{text}], which is not how it was written; quote it"
            )));
        }
        Ok(text)
    }

    /// The encoded numbers that equal a value. A date that is rounded stands for all that it was rounded from.
    fn span(&self, id: FieldId, value: &Json) -> Result<Option<RangeInclusive<i64>>> {
        let field = self.schema.field(id);
        if field.kind != FieldKind::Date {
            return parse_term(field, value).map_err(unfit(&field.name));
        }
        let dates = DateReader::in_utc(field.date_format(), self.meter);
        let read = |end| dates.read(value, end).map_err(|failure| unfit_because(&field.name, &failure.reason));
        Ok(Some(read(End::First)?..=read(End::Last)?))
    }

    /// A value as a keyword's normalizer makes it, if the field has one.
    pub(super) fn normalized(&self, id: FieldId, value: String) -> Result<String> {
        let field = self.schema.field(id);
        let too_costly = |error| match unfit(&field.name)(error) {
            misfit if self.is_address(id) => misfit,
            other => Failure::against_mapping(other.reason),
        };
        let Cow::Owned(value) = normalized(self.schema, field, &value).map_err(too_costly)? else { return Ok(value) };
        self.meter.spend(COPIES_OF_A_KEYWORD * value.len())?;
        Ok(value)
    }

    /// One boolean, unlike a number, scores by how many documents have it.
    fn numbers(&self, id: FieldId, numbers: Vec<i64>) -> Query {
        let field = self.schema.field(id);
        match numbers[..] {
            [one] if field.kind == FieldKind::Boolean && field.indexed && self.scoring => {
                Query::Term(id, (one == 1).to_string())
            }
            _ => Query::Numbers(id, numbers),
        }
    }

    /// Joins queries that each score 1 into one that does.
    pub(super) fn any_of(&mut self, mut queries: Vec<Query>) -> Result<Query> {
        self.add_clauses(queries.len())?;
        Ok(match queries.len() {
            0 => Query::None,
            1 => queries.remove(0),
            _ => self.constant(Query::Bool(Bool { should: queries, minimum_should_match: 1, ..Bool::default() })),
        })
    }

    pub(super) fn look_up<'n>(&self, name: &'n str) -> Result<Searched<'n>> {
        let since = |why| format!("Cannot search on field [{name}] since {why}");
        match self.schema.find(name).filter(|(_, field)| !field.flat) {
            None if name == "_id" => self.require_documents("_id").map(|()| Searched::Id),
            None if METADATA_FIELDS.contains(&name) => {
                Err(Failure::against_mapping(since("of the metadata fields only [_id] is supported")))
            }
            _ if !self.is_in_scope(name) => Ok(Searched::Unmapped),
            None if name
                .strip_suffix("._index_prefix")
                .and_then(|it| self.schema.find(it))
                .is_some_and(|(_, it)| it.variety().is_some()) =>
            {
                Err(Failure::against_mapping(since(
                    "only a [search_as_you_type] in an index from cluster version 10 on has it; reindex, or use a \
                     [bool_prefix] on its parent",
                )))
            }
            Some((_, field)) if field.variety().is_some_and(|it| it.is_structured() || it == Variety::Binary) => {
                Err(Failure::misfit(since("its type is not one for searching by value")))
            }
            None => Ok(flat::Key::find(self.schema, name).map_or(Searched::Unmapped, Searched::Flat)),
            Some((_, field)) if !self.is_searchable(field) => {
                Err(Failure::misfit(since("it is not indexed, and has no doc_values")))
            }
            Some((id, field)) => Ok(match field.kind {
                FieldKind::Text => Searched::Text(id),
                FieldKind::Keyword => Searched::Keyword(id),
                kind => Searched::Number(id, kind),
            }),
        }
    }
}

/// One end of a range, in any one of its three spellings.
fn bound(options: &mut Object, [closed, open, old, old_is_closed]: [&str; 4]) -> Result<Bound<Json>> {
    let mut take = |key| options.take(key).filter(|value| !value.is_null());
    let closed_at = take(closed);
    let open_at = take(open);
    let old_at = take(old);
    let is_closed = options.read(old_is_closed, json::flag)?;
    match (closed_at, open_at, old_at, is_closed) {
        (None, None, None, _) => Ok(Bound::Unbounded),
        (Some(at), None, None, None | Some(true)) | (None, None, Some(at), None | Some(true)) => {
            Ok(Bound::Included(at))
        }
        (None, Some(at), None, None | Some(false)) | (None, None, Some(at), Some(false)) => Ok(Bound::Excluded(at)),
        _ => Err(Failure::malformed(format!("[range] takes only one of [{closed}], [{open}] and [{old}]"))),
    }
}

impl Compiler<'_> {
    pub(super) fn is_searchable(&self, field: &Field) -> bool {
        let is_opaque = |it: Variety| match it {
            Variety::WordPrefixes(..) => self.meter.cluster_version < epochal_compat::ClusterVersion::V11,
            _ => it.is_structured() || matches!(it, Variety::Binary | Variety::IpOrder),
        };
        (field.indexed || field.doc_values) && !field.variety().is_some_and(is_opaque)
    }
}

pub(super) fn between(field: FieldId, range: RangeInclusive<i64>) -> Query {
    Query::NumberRange(field, *range.start(), *range.end())
}

fn unfit(field: &str) -> impl Fn(Error) -> Failure {
    move |error| unfit_because(field, &error)
}

fn unfit_because(field: &str, reason: &dyn Display) -> Failure {
    Failure::misfit(format!("failed to create query on field [{field}]: {reason}"))
}

fn limited<T>(query: &str, values: Vec<T>) -> Result<Vec<T>> {
    if values.len() > MAX_TERMS {
        return Err(Failure::against_mapping(format!(
            "[{query}] is limited to {MAX_TERMS} values, not {}",
            values.len()
        )));
    }
    Ok(values)
}

fn distinct<T: Ord>(mut values: Vec<T>) -> Vec<T> {
    values.sort_unstable();
    values.dedup();
    values
}
