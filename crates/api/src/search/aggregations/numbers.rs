//! The aggregations of numbers: `range`, `histogram`, and `stats` with its parts.

use super::common::{MAX_BUCKETS, WriteInner};
use epochal_dsl::date_math::{DateReader, End};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, escaped_len, separated};
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{
    Aggregated, Aggregation, Arithmetic, Field, FieldId, FieldKind, Precision, Query, Stats, histogram_bucket, number,
};
use epochal_source::{Notation, key_as_string};
use serde_json::{Map, Value as Json};

pub const TYPES: &[&str] = &["range", "date_range", "histogram", "stats", "min", "max", "sum", "avg"];
/// Every match is tested against each.
const MAX_RANGES: usize = 256;

pub struct Numbers {
    type_name: &'static str,
    field: Option<FieldId>,
    kind: FieldKind,
    /// Bounds are rounded to it, as those of a `range` query are, so that each bucket agrees with its filter.
    precision: Option<Precision>,
    date_format: Option<String>,
    /// Whether the buckets are an object, rather than an array.
    keyed: bool,
    shape: Shape,
}

enum Shape {
    Ranges(Vec<Range>),
    /// `extent` is the lowest and highest value to have a bucket, even if it is empty.
    Histogram {
        width: f64,
        offset: f64,
        min_count: u64,
        extent: [Option<f64>; 2],
    },
    Stats,
}

struct Range {
    key: Option<String>,
    from: f64,
    to: f64,
}

impl Numbers {
    pub fn parse(
        type_name: &'static str,
        id: Option<FieldId>,
        field: Option<&Field>,
        options: &mut Object,
        meter: Meter,
    ) -> Result<Numbers> {
        let if_unmapped = if type_name == "date_range" { FieldKind::Date } else { FieldKind::Double };
        let kind = field.map_or(Ok(if_unmapped), kind_with_doc_values)?;
        if let Some(Field { name, kind: FieldKind::Keyword, .. }) = field {
            let reason = format!("Field [{name}] of type [keyword] is not supported for aggregation [{type_name}]");
            return Err(Failure::illegal(reason).in_search_phase());
        }
        let format = if type_name == "date_range" { options.read("format", json::string)? } else { None };
        let date_format = format.as_deref().or(field.and_then(|field| field.date_format()));
        let shape = match type_name {
            "date_range" if kind != FieldKind::Date => {
                return Err(Failure::illegal("[date_range] needs a date; use [range]").in_search_phase());
            }
            "range" | "date_range" => {
                let notation = Notation::from(kind).with_date_format(date_format)?;
                let dates = (kind == FieldKind::Date).then(|| DateReader { notation, zone: None, meter });
                Shape::Ranges(parse_ranges(dates, type_name == "date_range", options.require("ranges")?)?)
            }
            "histogram" => parse_histogram(options)?,
            _ => Shape::Stats,
        };
        let keyed = !matches!(shape, Shape::Stats) && options.read("keyed", json::flag)?.unwrap_or(false);
        Ok(Numbers {
            type_name,
            field: id,
            kind,
            precision: field.and_then(Precision::of),
            date_format: date_format.map(String::from),
            keyed,
            shape,
        })
    }

    pub fn request(&self) -> Option<Aggregation> {
        let arithmetic = match self.shape {
            Shape::Ranges(ref ranges) => Arithmetic::Ranges(ranges.iter().map(|range| self.bounds(range)).collect()),
            Shape::Histogram { width, offset, .. } => match self.precision {
                Some(precision) => Arithmetic::RoundedHistogram { width, offset, precision },
                None => Arithmetic::Histogram { width, offset },
            },
            Shape::Stats => Arithmetic::Stats,
        };
        Some(Aggregation::Numbers(self.field?, arithmetic))
    }

    fn bounds(&self, range: &Range) -> (f64, f64) {
        (self.rounded(range.from), self.rounded(range.to))
    }

    fn rounded(&self, bound: f64) -> f64 {
        self.precision.map_or(bound, |precision| precision.round(bound))
    }

    /// Makes the result hold just the buckets to show, empty ones included, and tells how many they are.
    pub fn finish(&self, result: &mut Option<Aggregated>) -> usize {
        let counts = if let Some(Aggregated::Counts(counts)) = result { &counts[..] } else { &[] };
        let counted = |key: f64| {
            (key, counts.binary_search_by(|(other, _)| other.total_cmp(&key)).map_or(0, |place| counts[place].1))
        };
        let shown: Vec<(f64, u64)> = match self.shape {
            Shape::Stats => return 0,
            Shape::Ranges(ref ranges) => (0..ranges.len()).map(|place| counted(place as f64)).collect(),
            Shape::Histogram { width, offset, min_count: 0, extent } => {
                let [low, high] =
                    extent.map(|value| Some(histogram_bucket(width, offset, self.precision, self.rounded(value?))));
                let first = counts.first().map(|&(key, _)| key).into_iter().chain(low).reduce(f64::min);
                let last = counts.last().map(|&(key, _)| key).into_iter().chain(high).reduce(f64::max);
                // Beyond 2^53, adding 1 may give the same number again. Adding 0 turns -0 into 0.
                let next = |key: &f64| Some((key + 1.0).max(key.next_up()));
                let keys = first.zip(last).map(|(first, last)| {
                    std::iter::successors(Some(first + 0.0), next).take_while(move |&key| key <= last)
                });
                keys.into_iter().flatten().take(MAX_BUCKETS + 1).map(counted).collect()
            }
            Shape::Histogram { min_count, .. } => counts.iter().copied().filter(|it| it.1 >= min_count).collect(),
        };
        let buckets = shown.len();
        *result = Some(Aggregated::Counts(shown));
        buckets
    }

    pub fn has_buckets(&self) -> bool {
        !matches!(self.shape, Shape::Stats)
    }

    /// What the names that the client gave to ranges take in a response.
    pub fn name_bytes(&self) -> usize {
        let Shape::Ranges(ranges) = &self.shape else { return 0 };
        ranges.iter().flat_map(|range| &range.key).map(|key| escaped_len(key)).sum()
    }

    /// What each bucket stands for. Its ends are found by the groups' own arithmetic, so that roundings agree.
    pub fn filters(&self, buckets: &[(f64, u64)]) -> Vec<Query> {
        let filter = |&(key, count): &(f64, u64)| {
            let field = self.field.filter(|_| count > 0)?;
            let (first, beyond) = match self.shape {
                Shape::Ranges(ref ranges) => {
                    let (from, to) = self.bounds(&ranges[key as usize]);
                    (self.first_that(|value| value >= from), self.first_that(|value| value >= to))
                }
                Shape::Histogram { width, offset, .. } => {
                    let key_of = |value| histogram_bucket(width, offset, self.precision, value);
                    (self.first_that(|value| key_of(value) >= key), self.first_that(|value| key_of(value) > key))
                }
                Shape::Stats => return None,
            };
            Some(Query::NumberRange(field, first.try_into().ok()?, (beyond - 1).try_into().ok()?))
        };
        buckets.iter().map(|bucket| filter(bucket).unwrap_or(Query::None)).collect()
    }

    /// The lowest encoded number from which on a test holds, or one more than the highest.
    fn first_that(&self, holds: impl Fn(f64) -> bool) -> i128 {
        let ends = match self.kind {
            FieldKind::Float | FieldKind::Double => [f64::NEG_INFINITY, f64::INFINITY].map(number::from_f64),
            _ => [i64::MIN, i64::MAX],
        };
        let mut low = i128::from(ends[0]);
        let mut high = i128::from(ends[1]) + 1;
        while low < high {
            let middle = (low + high) >> 1;
            if holds(number::decode(self.kind, middle as i64)) { high = middle } else { low = middle + 1 }
        }
        low
    }

    /// Whether it has one number by this name, by which buckets can be ordered.
    pub fn has_metric(&self, name: &str) -> bool {
        match self.type_name {
            "stats" => ["count", "min", "max", "avg", "sum"].contains(&name),
            _ => !self.has_buckets() && name == "value",
        }
    }

    /// As in OpenSearch, the lowest of no numbers is infinite, and their mean is NaN.
    pub fn metric(&self, name: &str, result: &Option<Aggregated>) -> f64 {
        let stats = if let Some(Aggregated::Stats(stats)) = result { *stats } else { None };
        let stats = stats.unwrap_or(Stats { count: 0, min: f64::INFINITY, max: f64::NEG_INFINITY, sum: 0.0 });
        match if name == "value" { self.type_name } else { name } {
            "count" => stats.count as f64,
            "min" => stats.min,
            "max" => stats.max,
            "avg" => stats.sum / stats.count as f64,
            _ => stats.sum,
        }
    }

    pub fn write(&self, out: &mut Vec<u8>, result: &Option<Aggregated>, inner: WriteInner) {
        let counts = match result {
            Some(Aggregated::Counts(counts)) => counts,
            Some(Aggregated::Stats(stats)) => return write_members(out, &self.render_stats(*stats)),
            _ => return write_members(out, &self.render_stats(None)),
        };
        emit!(out, r#""buckets":"#, if self.keyed { "{" } else { "[" });
        separated(out, counts.iter().enumerate(), |out, (place, &(key, count))| {
            let mut bucket = Map::new();
            let name = match self.shape {
                Shape::Ranges(ref ranges) => self.describe_range(&mut bucket, &ranges[key as usize]),
                Shape::Histogram { width, offset, .. } => {
                    self.put(&mut bucket, "key", Some(key * width + offset));
                    self.spell(key * width + offset)
                }
                Shape::Stats => String::new(),
            };
            bucket.insert("doc_count".into(), count.into());
            if self.keyed {
                emit!(out, Quoted(name), ":");
            }
            out.push(b'{');
            write_members(out, &bucket);
            inner(out, place);
            out.push(b'}');
        });
        emit!(out, if self.keyed { "}" } else { "]" });
    }

    /// Returns its name.
    fn describe_range(&self, bucket: &mut Map<String, Json>, Range { key, from, to }: &Range) -> String {
        let end = |value: f64| if value.is_finite() { self.spell(value) } else { "*".into() };
        let name = key.clone().unwrap_or_else(|| format!("{}-{}", end(*from), end(*to)));
        if !self.keyed {
            bucket.insert("key".into(), name.clone().into());
        }
        for (end, value) in [("from", *from), ("to", *to)].into_iter().filter(|(_, value)| value.is_finite()) {
            self.put(bucket, end, Some(value));
        }
        name
    }

    fn render_stats(&self, stats: Option<Stats>) -> Map<String, Json> {
        let parts = [
            ("min", stats.map(|stats| stats.min)),
            ("max", stats.map(|stats| stats.max)),
            ("avg", stats.map(|stats| stats.sum / stats.count as f64)),
            ("sum", Some(stats.map_or(0.0, |stats| stats.sum))),
        ];
        let mut out = Map::new();
        if let Some(&(_, value)) = parts.iter().find(|(name, _)| *name == self.type_name) {
            self.put(&mut out, "value", value);
        } else {
            out.insert("count".into(), stats.map_or(0, |stats| stats.count).into());
            parts.into_iter().for_each(|(name, value)| self.put(&mut out, name, value));
            out.retain(|name, _| stats.is_some() || !name.ends_with("_as_string"));
        }
        out
    }

    /// Adds a number, and for a date or a boolean how it reads.
    fn put(&self, out: &mut Map<String, Json>, name: &str, value: Option<f64>) {
        out.insert(name.into(), value.map(render_float).into());
        let text = value.and_then(|value| self.as_string(value));
        out.extend(text.map(|text| (format!("{name}_as_string"), text.into())));
    }

    fn as_string(&self, value: f64) -> Option<String> {
        key_as_string(Notation::new(self.kind, self.date_format.as_deref()), value as i64)
    }

    fn spell(&self, value: f64) -> String {
        self.as_string(value).unwrap_or_else(|| spell(value))
    }
}

/// JSON has no number for what overflows, and null would say that there were no values.
pub fn render_float(value: f64) -> Json {
    match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if value.is_nan() => "NaN".into(),
        _ => value.into(),
    }
}

/// As Java writes it, since clients find buckets by these names.
pub fn spell(value: f64) -> String {
    match format!("{value:E}") {
        _ if value == 0.0 || (1e-3..1e7).contains(&value.abs()) => format!("{value:?}"),
        text if text.contains('.') => text,
        text => text.replace('E', ".0E"),
    }
}

pub fn write_members(out: &mut Vec<u8>, members: &Map<String, Json>) {
    separated(out, members, |out, (name, value)| emit!(out, Quoted(name), ":", Quoted(value)));
}

/// On a date, a `range` takes a JSON number for milliseconds, and a `date_range` reads it in the format.
fn parse_ranges(dates: Option<DateReader>, are_numbers_dates: bool, ranges: Json) -> Result<Vec<Range>> {
    let end = |name: &str, value: Json| match (value, &dates) {
        (Json::Null, _) => Ok(None),
        (date @ Json::String(_), Some(dates)) => match dates.read(&date, End::First) {
            Ok(millis) => Ok(Some(millis as f64)),
            Err(failure) => Ok(Some(json::long_number(&date).ok_or(failure)?)),
        },
        (number, Some(dates)) if are_numbers_dates => {
            Ok(Some(dates.read(&(json::number(name, number)? as i64).into(), End::First)? as f64))
        }
        (number, _) => json::number(name, number).map(Some),
    };
    let mut parsed = Vec::new();
    for range in json::array("ranges", ranges)? {
        let mut range = Object::new("ranges", range)?;
        parsed.push(Range {
            key: range.read("key", json::string)?,
            from: range.read("from", end)?.flatten().unwrap_or(f64::NEG_INFINITY),
            to: range.read("to", end)?.flatten().unwrap_or(f64::INFINITY),
        });
        range.finish()?;
    }
    if !(1..=MAX_RANGES).contains(&parsed.len()) {
        return Err(Failure::illegal(format!("[ranges] must have 1 to {MAX_RANGES} ranges")));
    }
    parsed.sort_by(|a, b| a.from.total_cmp(&b.from).then(a.to.total_cmp(&b.to)));
    Ok(parsed)
}

fn parse_histogram(options: &mut Object) -> Result<Shape> {
    let width = json::number("interval", options.require("interval")?)?;
    if width <= 0.0 {
        return Err(Failure::illegal("[interval] must be greater than 0"));
    }
    let mut extent = [None; 2];
    if let Some(bounds) = options.take("extended_bounds") {
        let mut bounds = Object::new("extended_bounds", bounds)?;
        extent = [bounds.read("min", json::number)?, bounds.read("max", json::number)?];
        bounds.finish()?;
    }
    if matches!(extent, [Some(low), Some(high)] if low > high) {
        return Err(Failure::illegal("[extended_bounds] has its [max] below its [min]"));
    }
    super::common::allow_order_by_key(options);
    let offset = options.read("offset", json::number)?.unwrap_or(0.0);
    Ok(Shape::Histogram { width, offset, min_count: options.read("min_doc_count", json::count)?.unwrap_or(0), extent })
}
