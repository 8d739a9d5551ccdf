//! The `composite` aggregation: a bucket for each combination of some fields' values, in order, a page at a time.
//!
//! It walks the combinations depth first. One search gives the first field's values, and each of those that the page
//! reaches takes a further search for the second field's, and so on.

use super::common::{MAX_BUCKETS, WriteInner, in_order, look_up};
use super::missing::lacking;
use super::selector;
use crate::search::narrowing::{Narrower, Scope};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{
    Aggregated, Aggregation, Bool, BucketOrder, FieldId, FieldKind, Query, Schema, TermsAggregation, Value, Variety,
};
use epochal_source::render_number;
use futures::future::{BoxFuture, FutureExt};
use serde_json::Value as Json;
use std::cmp::Ordering;

const DEFAULT_SIZE: u64 = 10;
const MAX_SOURCES: usize = 16;
/// A part of a key without its name and its keyword, in memory and in the response.
const PART_BYTES: usize = 96;
/// A keyword is in a key, in the bucket's filter, and in the response.
const COPIES_OF_A_KEYWORD: usize = 3;

/// One value for each source. `None` stands for the documents that have none.
pub type Key = Vec<Option<Value>>;

pub struct Composite {
    sources: Vec<Source>,
    size: usize,
    after: Option<Key>,
}

struct Source {
    name: String,
    /// `None` if it is not mapped.
    field: Option<FieldId>,
    kind: FieldKind,
    has_addresses: bool,
    descending: bool,
    has_missing_bucket: bool,
    missing_first: bool,
}

impl Composite {
    pub fn parse(schema: &Schema, mut options: Object) -> Result<Composite> {
        let given = json::array("sources", options.require("sources")?)?;
        if !(1..=MAX_SOURCES).contains(&given.len()) {
            return Err(Failure::illegal(format!("[composite] must have 1 to {MAX_SOURCES} [sources]")));
        }
        let sources: Vec<Source> = given.into_iter().map(|it| Source::parse(schema, it)).collect::<Result<_>>()?;
        if (1..sources.len()).any(|place| sources[..place].iter().any(|other| other.name == sources[place].name)) {
            return Err(Failure::illegal("the [sources] of a [composite] must have different names"));
        }
        let size = options.read("size", json::count)?.unwrap_or(DEFAULT_SIZE);
        if !(1..=MAX_BUCKETS as u64).contains(&size) {
            return Err(Failure::illegal(format!("[size] of a [composite] must be 1 to {MAX_BUCKETS}")));
        }
        let after = options.read("after", |_, after| {
            let mut after = Object::new("after", after)?;
            let key = sources.iter().map(|source| source.parse_value(after.require(&source.name)?));
            let key = key.collect::<Result<Key>>()?;
            after.finish().map(|()| key)
        })?;
        options.finish().map(|()| Composite { sources, size: size as usize, after })
    }

    /// The keys and the counts of the page.
    pub async fn page(&self, narrower: &Narrower<'_>, scope: &Scope<'_>) -> Result<Vec<(Key, u64)>> {
        let mut page = Vec::new();
        self.fill(narrower, scope, Key::new(), &mut page).await.map(|()| page)
    }

    /// Adds the buckets whose keys begin in this way, while there is room.
    fn fill<'a>(
        &'a self,
        narrower: &'a Narrower<'a>,
        scope: &'a Scope<'a>,
        start: Key,
        page: &'a mut Vec<(Key, u64)>,
    ) -> BoxFuture<'a, Result<()>> {
        let fill = async move {
            let source = &self.sources[start.len()];
            let is_last = start.len() + 1 == self.sources.len();
            let resumes_at = self.after.as_ref().filter(|it| it.starts_with(&start)).map(|it| &it[start.len()]);
            // A document may have values on both sides of `after`, so no filter can leave out the earlier ones.
            let wanted = if is_last && resumes_at.is_none() { self.size - page.len() } else { usize::MAX };
            let values = source.values(narrower, scope, wanted).await?;
            let is_past = |value: &Option<Value>| match resumes_at.map(|after| source.compare(value, after)) {
                Some(Ordering::Less) => true,
                Some(Ordering::Equal) => is_last,
                _ => false,
            };
            for (value, count) in &values[values.partition_point(|(value, _)| is_past(value))..] {
                if page.len() == self.size {
                    break;
                }
                let key = [&start[..], std::slice::from_ref(value)].concat();
                if is_last {
                    narrower.meter().spend(self.room_for(&key))?;
                    page.push((key, *count));
                } else {
                    self.fill(narrower, &scope.and(&source.filter(value)), key, page).await?;
                }
            }
            Ok(())
        };
        fill.boxed()
    }

    fn room_for(&self, key: &Key) -> usize {
        let of_part = |(source, value): (&Source, &Option<Value>)| {
            let keyword = if let Some(Value::Keyword(keyword)) = value { escaped_len(keyword) } else { 0 };
            PART_BYTES + escaped_len(&source.name) + COPIES_OF_A_KEYWORD * keyword
        };
        self.sources.iter().zip(key).map(of_part).sum()
    }

    /// What each bucket stands for.
    pub fn filters(&self, page: &[(Key, u64)]) -> Vec<Query> {
        let filter = |(key, _): &(Key, u64)| {
            let filter = self.sources.iter().zip(key).map(|(source, value)| source.filter(value)).collect();
            Query::Bool(Bool { filter, ..Bool::default() })
        };
        page.iter().map(filter).collect()
    }

    pub fn write(&self, out: &mut Vec<u8>, combinations: &[(Key, u64)], inner: WriteInner) {
        if let Some((last, _)) = combinations.last() {
            emit!(out, r#""after_key":"#);
            self.write_key(out, last);
            out.push(b',');
        }
        emit!(out, r#""buckets":["#);
        separated(out, combinations.iter().enumerate(), |out, (place, (key, count))| {
            emit!(out, r#"{"key":"#);
            self.write_key(out, key);
            emit!(out, r#","doc_count":"#, *count);
            inner(out, place);
            out.push(b'}');
        });
        out.push(b']');
    }

    fn write_key(&self, out: &mut Vec<u8>, key: &Key) {
        out.push(b'{');
        separated(out, self.sources.iter().zip(key), |out, (source, value)| {
            let shown = match value.as_ref().map(|it| selector::spelled(source.has_addresses, it).into_owned()) {
                None => Json::Null,
                Some(Value::Keyword(keyword)) => keyword.into(),
                Some(Value::Number(number)) if source.kind == FieldKind::Boolean => (number != 0).into(),
                Some(Value::Number(number)) => render_number(source.kind, number),
            };
            emit!(out, Quoted(&source.name), ":", Quoted(shown));
        });
        out.push(b'}');
    }
}

impl Source {
    fn parse(schema: &Schema, source: Json) -> Result<Source> {
        let (name, definition) = Object::new("sources", source)?.only()?;
        let (type_name, options) = Object::new("sources", definition)?.only()?;
        if type_name != "terms" {
            return Err(Failure::malformed(format!("[composite] supports only [terms] sources, not [{type_name}]")));
        }
        let mut options = Object::new("terms", options)?;
        let field = options.read("field", json::string)?;
        let descending = options.choice("order", &[("asc", false), ("desc", true)])?.unwrap_or(false);
        let has_missing_bucket = options.read("missing_bucket", json::flag)?.unwrap_or(false);
        let places = [("first", true), ("last", false), ("default", !descending)];
        let missing_first = options.choice("missing_order", &places)?.unwrap_or(!descending);
        options.finish()?;
        let field = field.ok_or_else(|| Failure::malformed(format!("the source [{name}] needs a [field]")))?;
        let field = look_up(schema, "composite", &field)?.filter(|_| schema.nested_around(&field).is_none());
        let kind = field.map_or(Ok(FieldKind::Keyword), |(_, field)| kind_with_doc_values(field))?;
        let has_addresses = field.is_some_and(|(_, field)| field.variety() == Some(Variety::Ip));
        let field = field.map(|field| if has_addresses { in_order(schema, field).0 } else { field.0 });
        Ok(Source { name, field, kind, has_addresses, descending, has_missing_bucket, missing_first })
    }

    fn parse_value(&self, json: Json) -> Result<Option<Value>> {
        if json.is_null() && self.has_missing_bucket {
            return Ok(None);
        }
        let value =
            selector::key(self.kind, &json)?.map(|it| selector::in_order(self.has_addresses, it)).transpose()?;
        value.map(Some).ok_or_else(|| json::expected(&self.name, "a value that its field can have", &json))
    }

    /// The first values in a scope, in order, with their counts.
    async fn values(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        size: usize,
    ) -> Result<Vec<(Option<Value>, u64)>> {
        let mut values = Vec::new();
        if let Some(field) = self.field {
            let order = if self.descending { BucketOrder::ValueDescending } else { BucketOrder::ValueAscending };
            let request = Aggregation::Terms(TermsAggregation { field, size, min_count: 1, order });
            if let Some(Aggregated::Terms(result)) = narrower.count(scope, vec![request]).await?.1.pop() {
                narrower.meter().spend(size_of_val(&result.buckets[..]))?;
                values.extend(result.buckets.into_iter().map(|bucket| (Some(bucket.value), bucket.count)));
            }
        }
        if self.has_missing_bucket
            && let (count @ 1.., _) = narrower.count(&scope.and(&lacking(self.field)), Vec::new()).await?
        {
            values.insert(if self.missing_first { 0 } else { values.len() }, (None, count));
        }
        Ok(values)
    }

    /// `Less` if `a` comes first.
    fn compare(&self, a: &Option<Value>, b: &Option<Value>) -> Ordering {
        let is_reversed = if a.is_some() && b.is_some() { self.descending } else { !self.missing_first };
        if is_reversed { b.cmp(a) } else { a.cmp(b) }
    }

    fn filter(&self, value: &Option<Value>) -> Query {
        match (self.field, value) {
            (Some(field), Some(Value::Keyword(keyword))) => Query::Term(field, keyword.clone()),
            (Some(field), Some(Value::Number(number))) => Query::Numbers(field, vec![*number]),
            _ => lacking(self.field),
        }
    }
}
