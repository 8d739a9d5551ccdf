//! The `terms` aggregation.

use super::common::{MAX_BUCKETS, WriteInner};
use super::count;
use super::missing::lacking;
use super::selector::{self, Selector};
use super::tree::{self, Kind, Outcome};
use crate::search::narrowing::{Narrower, Scope};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::merged::{CHOSEN, Key};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{
    Aggregated, Aggregation, Bool, Bucket, BucketOrder, Field, FieldId, FieldKind, Query, TermsAggregation,
    TermsResult, Value, Variety,
};
use epochal_platform::in_proportion_to;
use epochal_source::{Notation, key_as_string, render_number};
use serde_json::Value as Json;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

const DEFAULT_SIZE: u64 = 10;

pub struct Terms {
    kind: FieldKind,
    date_format: Option<String>,
    /// `None` if the field is not mapped, or is of other nested objects or documents than those that are counted.
    field: Option<FieldId>,
    /// The same wherever it is, since even then its values get buckets of zero.
    listed: Option<FieldId>,
    size: usize,
    /// At 0, every value that any document has gets a bucket.
    min_count: u64,
    order: BucketOrder,
    /// What documents without a value count as having.
    missing: Option<Value>,
    include: Option<Selector>,
    exclude: Option<Selector>,
    by_metric: Option<MetricOrder>,
    /// Whether its keywords are addresses in the form that has their order.
    has_addresses: bool,
    /// Whether it is one index's part of a sum, which decides what is shown.
    is_part: bool,
    /// The only buckets of such a part that are filled.
    chosen: Option<BTreeSet<Key>>,
}

/// An order by a number that one of the aggregations inside gives for each bucket.
struct MetricOrder {
    place: usize,
    metric: String,
    descending: bool,
}

impl MetricOrder {
    /// The lowest comes first.
    fn rank(&self, aggregation: &tree::Aggregation, result: &Option<Aggregated>) -> (bool, f64) {
        let metric = match (&aggregation.kind, result) {
            (Kind::Numbers(numbers), _) => numbers.metric(&self.metric, result),
            (Kind::Filters(_), Some(Aggregated::Counts(counts))) => counts[0].1 as f64,
            _ => count::value(result) as f64,
        };
        (metric.is_nan(), if self.descending { -metric } else { metric })
    }
}

impl Terms {
    /// Takes the numbers for its `field` and its `listed`, and the definition of that.
    pub fn parse(
        name: &str,
        [counted, listed]: [Option<FieldId>; 2],
        field: Option<&Field>,
        options: &mut Object,
        inner: &[tree::Aggregation],
        meter: Meter,
    ) -> Result<Terms> {
        let size = options.read("size", json::count)?.unwrap_or(DEFAULT_SIZE);
        let min_count = options.read("min_doc_count", json::count)?.unwrap_or(1);
        let order = options.read("order", |_, order| parse_order(order, inner))?;
        let (order, by_metric) = order.unwrap_or((BucketOrder::CountDescending, None));
        options.allow("show_term_doc_count_error", false)?;
        // These trade accuracy for speed in OpenSearch. Counts are exact here.
        options.ignore(&["shard_size", "shard_min_doc_count", "execution_hint", "collect_mode"]);
        if size == 0 {
            return Err(Failure::illegal(format!("[size] of [{name}] must be at least 1")));
        }
        // Clients ask for a huge size to mean "all". One bucket over the limit shows that there are too many.
        let size = size.min(MAX_BUCKETS as u64 + 1) as usize;
        let kind = field.map_or(Ok(FieldKind::Keyword), kind_with_doc_values)?;
        let date_format = field.and_then(Field::date_format);
        let has_addresses = match field.and_then(Field::variety) {
            // That of another index.
            Some(Variety::Ip) => listed.is_none(),
            variety => variety == Some(Variety::IpOrder),
        };
        let missing = options.read("missing", |name, json| {
            selector::value(kind, date_format, &json, meter)?
                .ok_or_else(|| json::expected(name, "a value that the field can have", &json))
        })?;
        let missing = missing.map(|value| selector::in_order(has_addresses, value)).transpose()?;
        let mut selector =
            |name| options.read(name, |name, json| Selector::parse(name, json, kind, date_format, meter));
        Ok(Terms {
            kind,
            date_format: date_format.map(String::from),
            include: selector("include")?,
            exclude: selector("exclude")?,
            by_metric,
            field: counted,
            listed,
            has_addresses,
            is_part: false,
            chosen: None,
            size,
            min_count,
            order,
            missing,
        })
    }

    pub fn into_part(self, options: &mut Object) -> Result<Terms> {
        options.drop_default(CHOSEN, Json::Null);
        let chosen = options.read(CHOSEN, json::array)?.map(|keys| keys.iter().map(Key::of).collect());
        Ok(Terms { is_part: true, chosen, ..self })
    }

    fn key(&self, value: &Value) -> Json {
        match *selector::spelled(self.has_addresses, value) {
            Value::Keyword(ref keyword) => keyword.as_str().into(),
            Value::Number(number) => render_number(self.kind, number),
        }
    }

    fn is_filled(&self, bucket: &Bucket) -> bool {
        self.chosen.as_ref().is_none_or(|keys| keys.contains(&Key::of(&self.key(&bucket.value))))
    }

    /// The buckets in which the aggregations inside are worked out. They come first.
    pub fn filled<'a>(&self, result: &'a TermsResult) -> &'a [Bucket] {
        &result.buckets[..result.buckets.partition_point(|bucket| self.is_filled(bucket))]
    }

    /// The engine knows nothing of selectors and metrics. And OpenSearch leaves the buckets below `min_doc_count` out of
    /// the sum of the others, which the engine does not. So with any of those, it is asked for all the buckets.
    fn is_cut_here(&self) -> bool {
        let has_selector = self.include.is_some() || self.exclude.is_some();
        self.min_count != 1 || has_selector || self.by_metric.is_some() || self.missing.is_some()
    }

    /// Whether it has buckets that the values of the matches do not give.
    pub fn needs_more_searches(&self) -> bool {
        self.min_count == 0 || self.missing.is_some()
    }

    pub fn request(&self) -> Option<Aggregation> {
        self.field.map(|field| self.request_for(field))
    }

    fn request_for(&self, field: FieldId) -> Aggregation {
        Aggregation::Terms(TermsAggregation {
            field,
            size: if self.is_cut_here() { usize::MAX } else { self.size },
            min_count: if self.needs_more_searches() { 1 } else { self.min_count },
            order: self.order,
        })
    }

    /// Adds the bucket of the matches that have no value, and the empty ones.
    pub async fn add_buckets(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        result: Option<Aggregated>,
    ) -> Result<Aggregated> {
        let buckets_of =
            |result| if let Some(Aggregated::Terms(result)) = result { result.buckets } else { Vec::new() };
        if scope.is_filler {
            // OpenSearch makes such a bucket up without looking at the index, so it knows of no values.
            return Ok(Aggregated::Terms(TermsResult { buckets: Vec::new(), others: 0 }));
        }
        let mut added = Vec::new();
        if let Some(field) = self.listed.filter(|_| self.min_count == 0) {
            let (_, mut all) = narrower.count(&Scope::everything(), vec![self.request_for(field)]).await?;
            added.extend(buckets_of(all.pop()).into_iter().map(|bucket| Bucket { count: 0, ..bucket }));
        }
        if let Some(value) = self.missing.clone() {
            let (count, _) = narrower.count(&scope.and(&lacking(self.field)), Vec::new()).await?;
            added.push(Bucket { value, count });
        }
        let found = buckets_of(result);
        let bytes = 2 * (size_of_val(&found[..]) + size_of_val(&added[..]));
        narrower.meter().spend(bytes)?;
        let buckets = in_proportion_to(10 * bytes, || self.in_order(found.into_iter().chain(added)));
        Ok(Aggregated::Terms(TermsResult { buckets, others: 0 }))
    }

    /// Joins the buckets that have the same value, and drops those that are too small.
    fn in_order(&self, buckets: impl Iterator<Item = Bucket>) -> Vec<Bucket> {
        let mut counts = BTreeMap::<Value, u64>::new();
        buckets.for_each(|bucket| *counts.entry(bucket.value).or_default() += bucket.count);
        counts.retain(|_, count| *count >= self.min_count);
        let mut buckets = Vec::from_iter(counts.into_iter().map(|(value, count)| Bucket { value, count }));
        match self.order {
            BucketOrder::CountDescending => buckets.sort_by_key(|bucket| Reverse(bucket.count)),
            BucketOrder::CountAscending => buckets.sort_by_key(|bucket| bucket.count),
            BucketOrder::ValueAscending => {}
            BucketOrder::ValueDescending => buckets.reverse(),
        }
        buckets
    }

    /// Brings the result to the size asked for, unless metrics are to decide, and tells how many buckets the client is shown.
    pub fn finish(&self, result: &mut Option<Aggregated>, meter: Meter) -> Result<usize> {
        let bytes = result.as_ref().filter(|_| self.is_cut_here()).map(Aggregated::bytes);
        let Some(Aggregated::Terms(result)) = result else { return Ok(0) };
        if let Some(bytes) = bytes {
            meter.check_time()?;
            let is_selected = |Bucket { value, .. }: &Bucket| {
                let value = &*selector::spelled(self.has_addresses, value);
                self.include.as_ref().is_none_or(|it| it.has(value)) && !self.exclude.iter().any(|it| it.has(value))
            };
            in_proportion_to(bytes, || result.buckets.retain(is_selected));
            if self.by_metric.is_none() {
                cut(result, self.size);
            }
        }
        if self.chosen.is_some() {
            let work = 10 * size_of_val(&result.buckets[..]);
            in_proportion_to(work, || result.buckets.sort_by_cached_key(|bucket| !self.is_filled(bucket)));
        }
        Ok(if self.is_part { 0 } else { result.buckets.len().min(self.size) })
    }

    /// What each bucket stands for.
    pub fn filters(&self, result: &TermsResult) -> Vec<Query> {
        let filter = |Bucket { value, count }: &Bucket| {
            let having = match (self.field, value) {
                _ if *count == 0 => return Query::None,
                (Some(field), Value::Keyword(keyword)) => Query::Term(field, keyword.clone()),
                (Some(field), Value::Number(number)) => Query::Numbers(field, vec![*number]),
                (None, _) => Query::None,
            };
            if !self.stands_for_missing(value) {
                return having;
            }
            Query::Bool(Bool { should: vec![having, lacking(self.field)], minimum_should_match: 1, ..Bool::default() })
        };
        self.filled(result).iter().map(filter).collect()
    }

    pub fn stands_for_missing(&self, value: &Value) -> bool {
        self.missing.as_ref() == Some(value)
    }

    /// Keeps the best buckets before anything is worked out inside them, if the engine has given every one's metric.
    pub fn choose_by_metric(&self, inner: &[tree::Aggregation], outcome: &mut Outcome) -> bool {
        let (Some(order), Some(Aggregated::Terms(result)), Some(subtrees)) =
            (&self.by_metric, &mut outcome.result, &outcome.subtrees)
        else {
            return false;
        };
        let metric = &inner[order.place];
        if self.missing.is_some() || metric.missing.is_some() || metric.request_count() != 1 {
            return false;
        }
        let place: usize = inner[..order.place].iter().map(tree::Aggregation::request_count).sum();
        let rank = |bucket: &Bucket| {
            let subtree = subtrees.binary_search_by(|it| it.key.cmp(&bucket.value)).ok().map(|at| &subtrees[at]);
            match subtree.and_then(|subtree| subtree.inner.get(place)) {
                Some(Aggregated::Tree(found)) => {
                    let count = found.as_ref().and_then(|found| found.first()).map_or(0, |it| it.count);
                    order.rank(metric, &Some(Aggregated::Counts(vec![(0.0, count)])))
                }
                found => order.rank(metric, &found.cloned()),
            }
        };
        let mut ranked = Vec::from_iter(result.buckets.drain(..).map(|bucket| (rank(&bucket), bucket)));
        ranked.sort_by(|a, b| a.0.partial_cmp(&b.0).unwrap_or(std::cmp::Ordering::Equal));
        result.buckets.extend(ranked.into_iter().map(|(_, bucket)| bucket));
        cut(result, self.size);
        true
    }

    /// Otherwise it keeps them once the aggregations inside all of them are known.
    pub fn order_by_metric(&self, inner: &[tree::Aggregation], outcome: &mut Outcome) {
        let (Some(order), Some(Aggregated::Terms(result))) = (&self.by_metric, &mut outcome.result) else {
            return;
        };
        let rank = |outcomes: &[Outcome]| order.rank(&inner[order.place], &outcomes[order.place].result);
        let mut buckets: Vec<_> = result.buckets.drain(..).zip(outcome.inner.drain(..)).collect();
        buckets.sort_by(|a, b| rank(&a.1).partial_cmp(&rank(&b.1)).unwrap_or(std::cmp::Ordering::Equal));
        (result.buckets, outcome.inner) = buckets.into_iter().unzip();
        cut(result, self.size);
    }

    pub fn type_name(&self) -> &'static str {
        match self.kind {
            FieldKind::Text | FieldKind::Keyword | FieldKind::GeoPoint => "sterms",
            FieldKind::Float | FieldKind::Double => "dterms",
            FieldKind::UnsignedLong => "ulterms",
            FieldKind::Integer | FieldKind::Long | FieldKind::Date | FieldKind::Boolean => "lterms",
        }
    }

    pub fn write(&self, out: &mut Vec<u8>, result: &Option<Aggregated>, inner: WriteInner) {
        let (others, buckets) = match result {
            Some(Aggregated::Terms(result)) => (result.others, &result.buckets[..]),
            _ => (0, &[][..]),
        };
        emit!(out, r#""doc_count_error_upper_bound":0,"sum_other_doc_count":"#, others, r#","buckets":["#);
        separated(out, buckets.iter().enumerate(), |out, (place, bucket)| {
            let value = selector::spelled(self.has_addresses, &bucket.value);
            open_bucket(out, self.kind, self.date_format.as_deref(), &value, bucket.count);
            inner(out, place);
            out.push(b'}');
        });
        out.push(b']');
    }
}

fn cut(result: &mut TermsResult, size: usize) {
    result.others = result.buckets.iter().skip(size).map(|bucket| bucket.count).sum();
    result.buckets.truncate(size);
}

fn parse_metric(path: &str, direction: Json, inner: &[tree::Aggregation]) -> Result<MetricOrder> {
    let metric_of = |aggregation: &tree::Aggregation| {
        let rest = path.strip_prefix(&aggregation.name)?;
        let metric = if rest.is_empty() { "value" } else { rest.strip_prefix('.')? };
        let is_known = match &aggregation.kind {
            Kind::Numbers(numbers) => numbers.has_metric(metric),
            Kind::Count(_) => metric == "value",
            _ => aggregation.type_name == "filter" && ["value", "doc_count"].contains(&metric),
        };
        is_known.then_some(metric)
    };
    let Some((place, metric)) = inner.iter().enumerate().find_map(|(place, it)| Some((place, metric_of(it)?))) else {
        let reason = format!("[order] does not support [{path}], only [_count], [_key] or a metric just inside");
        return Err(Failure::malformed(reason));
    };
    let descending = json::choice("order", direction, &[("asc", false), ("desc", true)])?;
    Ok(MetricOrder { place, metric: metric.into(), descending })
}

/// The order of the engine's buckets, which breaks the ties of any metric.
fn parse_order(json: Json, inner: &[tree::Aggregation]) -> Result<(BucketOrder, Option<MetricOrder>)> {
    let mut by_metric = None;
    let mut levels = Vec::new();
    for level in json::one_or_many(json) {
        let (by, direction) = Object::new("order", level)?.only()?;
        let (ascending, descending) = match by.as_str() {
            "_count" => (BucketOrder::CountAscending, BucketOrder::CountDescending),
            "_key" => (BucketOrder::ValueAscending, BucketOrder::ValueDescending),
            _ if levels.is_empty() && by_metric.is_none() => {
                by_metric = Some(parse_metric(&by, direction, inner)?);
                continue;
            }
            _ => {
                return Err(Failure::malformed(format!(
                    "[order] supports a metric such as [{by}] only in first place"
                )));
            }
        };
        levels.push(json::choice("order", direction, &[("asc", ascending), ("desc", descending)])?);
    }
    match levels[..] {
        [] if by_metric.is_some() => Ok((BucketOrder::ValueAscending, by_metric)),
        // Keys never tie, and equal counts go by ascending key anyway.
        [by_key @ (BucketOrder::ValueAscending | BucketOrder::ValueDescending), ..] => Ok((by_key, by_metric)),
        [by_count] | [by_count, BucketOrder::ValueAscending] => Ok((by_count, by_metric)),
        _ => Err(Failure::malformed("[order] supports only [_key] ascending after [_count]")),
    }
}

fn open_bucket(out: &mut Vec<u8>, kind: FieldKind, date_format: Option<&str>, value: &Value, count: u64) {
    match *value {
        Value::Keyword(ref keyword) => emit!(out, r#"{"key":"#, Quoted(keyword)),
        Value::Number(number) => {
            emit!(out, r#"{"key":"#, Quoted(render_number(kind, number)));
            if let Some(text) = key_as_string(Notation::new(kind, date_format), number) {
                emit!(out, r#","key_as_string":"#, Quoted(text));
            }
        }
    }
    emit!(out, r#","doc_count":"#, count);
}
