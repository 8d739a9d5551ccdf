//! Aggregations over several indexes. Each index is asked for all that an exact sum needs, and the answers are added up.
//!
//! It works on the JSON of requests and answers, since the indexes need have no mapping in common. An answer's
//! aggregations have their types before their names, as with `typed_keys`.
//!
//! Which buckets of a `terms` are shown is known only from the sum. So if one has aggregations inside it, a round of searches
//! first chooses its buckets, and the next fills just those.
mod histograms;

pub use histograms::SPAN;

use crate::exact::Exact;
use crate::failure::{Failure, Result};
use crate::json;
use crate::meter::Meter;
use epochal_model::{Field, FieldKind, FieldOption, Index, Variety, number};
use serde_json::{Map, Number, Value as Json, json};
use std::cell::Cell;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The option of a `terms` that lists the keys of the only buckets to fill. No client can give it.
pub const CHOSEN: &str = "_chosen";
/// Of one `terms` in one index.
const MAX_TERMS: u64 = 20_000;
const SINGLE_BUCKETS: [&str; 5] = ["filter", "global", "missing", "nested", "reverse_nested"];
const FIXED_BUCKETS: [&str; 3] = ["filters", "range", "date_range"];
const HISTOGRAMS: [&str; 2] = ["histogram", "date_histogram"];
const METRICS: [&str; 5] = ["min", "max", "sum", "value_count", "stats"];

/// The aggregations of a search of several indexes.
pub struct Merger<'a>(Vec<Asked<'a>>);

/// One aggregation of a request.
struct Asked<'a> {
    name: &'a str,
    definition: &'a Json,
    kind: &'a str,
    options: &'a Json,
    /// Unless a script gives its values, or no index maps it.
    field: Option<&'a Field>,
    inner: Vec<Asked<'a>>,
    /// The keys that a `terms` shows in any bucket around it, once they are known.
    chosen: Option<BTreeMap<Key, Json>>,
    gaps: Option<histograms::Gaps>,
}

/// The key of a bucket, whatever type an index gives it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(Option<Exact>, String);

impl Key {
    /// Reads it from an answer.
    pub fn of(key: &Json) -> Key {
        key.as_str().map_or_else(|| Key(Exact::parse(key), String::new()), |text| Key(None, text.into()))
    }
}

/// What a `terms` is ordered by.
enum Criterion<'a> {
    Count,
    Key,
    /// An aggregation inside it, and a member of its answer.
    Metric(&'a Asked<'a>, &'a str),
}

/// What all parts of one sum share.
struct Sum<'m> {
    meter: Meter<'m>,
    typed_keys: bool,
    /// Those that it shows so far.
    buckets: Cell<usize>,
}

/// A field as the first index that maps it has it. The others read and show its values in the same way.
pub fn field_among<'a>(indexes: &'a [Arc<Index>], name: &str) -> Option<&'a Field> {
    indexes.iter().find_map(|index| index.schema.find(name)).map(|(_, field)| field)
}

/// One index's date with the format of [the first](field_among), if that differs.
pub fn in_common_format(indexes: &[Arc<Index>], own: &Field) -> Option<Field> {
    let first = field_among(indexes, &own.name).filter(|first| [first.kind, own.kind] == [FieldKind::Date; 2])?;
    (first.date_format() != own.date_format()).then(|| {
        let mut field = own.clone();
        field.options.retain(|option| !matches!(option, FieldOption::DateFormat(_)));
        field.options.extend(first.date_format().map(|format| FieldOption::DateFormat(format.into())));
        field.options.sort_unstable();
        field
    })
}

impl<'a> Merger<'a> {
    /// For a search's `aggs`.
    pub fn new(all: &'a Json, indexes: &'a [Arc<Index>]) -> Result<Merger<'a>> {
        let all = all.as_object().ok_or_else(|| json::expected("aggs", "an object", all))?;
        all.iter().map(|(name, definition)| Asked::new(name, definition, indexes)).collect::<Result<_>>().map(Merger)
    }

    /// Whether the next round only serves to [choose](Self::choose).
    pub fn has_choice(&self) -> bool {
        self.0.iter().any(Asked::has_choice)
    }

    /// What to ask of each index in the next round, in place of the search's `aggs`.
    pub fn request(&self) -> Result<Json> {
        self.0.iter().map(|asked| asked.request(true)).collect()
    }

    /// Takes what the indexes answered to that, if there is a choice.
    pub fn choose(&mut self, parts: &[&Json]) -> Result<()> {
        self.0.iter_mut().try_for_each(|asked| asked.choose(&[parts.to_vec()]))
    }

    /// Otherwise adds it up, and tells how many buckets the sum has.
    pub fn add_up(&self, parts: &[&Json], typed_keys: bool, meter: Meter) -> Result<(Json, usize)> {
        let sum = Sum { meter, typed_keys, buckets: Cell::new(0) };
        Ok((self.0.iter().map(|asked| asked.member(parts, &sum)).collect::<Result<_>>()?, sum.buckets.get()))
    }
}

fn buckets(answer: &Json) -> Vec<&Json> {
    match &answer["buckets"] {
        Json::Array(list) => list.iter().collect(),
        keyed => keyed.as_object().into_iter().flat_map(Map::values).collect(),
    }
}

fn total(parts: &[&Json], key: &str) -> u64 {
    parts.iter().filter_map(|part| part[key].as_u64()).sum()
}

fn compare(a: &Json, b: &Json) -> Ordering {
    Key::of(a).cmp(&Key::of(b))
}

impl<'a> Asked<'a> {
    fn new(name: &'a str, definition: &'a Json, indexes: &'a [Arc<Index>]) -> Result<Asked<'a>> {
        let mut members = definition.as_object().into_iter().flatten();
        let given = members
            .find(|(key, options)| options.is_object() && !["aggs", "aggregations", "meta"].contains(&key.as_str()));
        let (kind, options) =
            given.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs a type")))?;
        if let Some(own) = [CHOSEN, SPAN].into_iter().find(|own| options.get(own).is_some()) {
            return Err(Failure::malformed(format!("[{kind}] does not support [{own}]")));
        }
        let field = options["field"].as_str().filter(|_| options.get("script").is_none());
        let field = field.and_then(|name| field_among(indexes, name));
        let inner = definition.get("aggs").or(definition.get("aggregations"));
        let inner = inner.map(|all| Merger::new(all, indexes)).transpose()?.map_or(Vec::new(), |all| all.0);
        Ok(Asked { name, definition, kind, options, field, inner, chosen: None, gaps: None })
    }

    fn count(&self, key: &str, usual: u64) -> Result<u64> {
        self.options.get(key).map_or(Ok(usual), |given| json::count(key, given.clone()))
    }

    fn min_count(&self) -> Result<u64> {
        self.count("min_doc_count", u64::from(self.kind == "terms"))
    }

    fn must_choose(&self) -> bool {
        self.kind == "terms" && !self.inner.is_empty() && self.chosen.is_none()
    }

    fn has_choice(&self) -> bool {
        self.must_choose() || self.inner.iter().any(Asked::has_choice)
    }

    /// Its name and its definition for each index, with or without what is inside it.
    fn request(&self, is_whole: bool) -> Result<(&'a str, Json)> {
        let (mut kind, mut options) = (self.kind, self.options.clone());
        let least = self.min_count()?.min(1);
        match kind {
            "terms" => {
                // Each index refuses a size of 0.
                options["size"] = (MAX_TERMS * self.count("size", 10)?.min(1)).into();
                options["min_doc_count"] = least.into();
                options["order"] = json!({"_key": "asc"});
                options[CHOSEN] = self.chosen.as_ref().map(|keys| Json::from_iter(keys.values().cloned())).into();
            }
            "cardinality" => {
                kind = "terms";
                options.as_object_mut().and_then(|it| it.shift_remove("precision_threshold"));
                options["size"] = MAX_TERMS.into();
            }
            "avg" => kind = "stats",
            _ if HISTOGRAMS.contains(&kind) => options["min_doc_count"] = least.into(),
            _ if [&SINGLE_BUCKETS[..], &FIXED_BUCKETS, &METRICS].concat().contains(&kind) => {}
            _ => {
                return Err(Failure::illegal(format!("the aggregation [{kind}] needs one index, not several indexes")));
            }
        }
        let mut inner = Vec::new();
        if is_whole && self.must_choose() {
            for (criterion, _) in self.criteria()? {
                if let Criterion::Metric(metric, _) = criterion {
                    inner.push(metric.request(false)?);
                }
            }
        } else if is_whole {
            inner = self.inner.iter().map(|asked| asked.request(true)).collect::<Result<_>>()?;
        }
        let members = self.definition.as_object().into_iter().flatten();
        let others = members.filter(|(key, _)| ![self.kind, "aggs", "aggregations"].contains(&key.as_str()));
        let own = [(kind, options), ("aggs", inner.into_iter().collect())];
        let own = own.into_iter().take(1 + usize::from(!self.inner.is_empty()));
        Ok((self.name, others.map(|(key, it)| (key.as_str(), it.clone())).chain(own).collect()))
    }

    /// Each with whether it descends.
    fn criteria(&self) -> Result<Vec<(Criterion<'_>, bool)>> {
        let Some(order) = self.options.get("order") else { return Ok(vec![(Criterion::Count, true)]) };
        let mut criteria = Vec::new();
        for level in order.as_array().map_or(std::slice::from_ref(order), Vec::as_slice) {
            for (path, direction) in level.as_object().ok_or_else(|| json::expected("order", "an object", level))? {
                let unknown = || Failure::illegal(format!("[{}] cannot be ordered by [{path}]", self.name));
                let criterion = match path.as_str() {
                    "_count" => Criterion::Count,
                    "_key" | "_term" => Criterion::Key,
                    _ => self.inner.iter().find_map(|metric| metric.criterion(path)).ok_or_else(unknown)?,
                };
                criteria
                    .push((criterion, json::choice("order", direction.clone(), &[("asc", false), ("desc", true)])?));
            }
        }
        Ok(criteria)
    }

    /// If a path names one of its numbers.
    fn criterion<'b>(&'b self, path: &'b str) -> Option<Criterion<'b>> {
        let member = match (self.kind, path.strip_prefix(self.name)?) {
            ("stats", rest @ (".count" | ".min" | ".max" | ".avg" | ".sum")) => &rest[1..],
            ("min" | "max" | "sum" | "avg" | "value_count" | "cardinality", "" | ".value") => "value",
            (kind, "" | ".value" | ".doc_count") if SINGLE_BUCKETS.contains(&kind) => "doc_count",
            _ => return None,
        };
        Some(Criterion::Metric(self, member))
    }

    /// Its answers in the indexes' parts of one bucket around it, each with its type.
    fn answers<'j>(&self, around: &[&'j Json]) -> (Vec<&'j str>, Vec<&'j Json>) {
        let members = around.iter().filter_map(|part| part.as_object()).flatten();
        members.filter_map(|(key, it)| Some((key.split_once('#').filter(|it| it.1 == self.name)?.0, it))).unzip()
    }

    /// Takes the parts of each bucket around it.
    fn choose(&mut self, around: &[Vec<&Json>]) -> Result<()> {
        let mut shown = Vec::new();
        for parts in around.iter().filter(|_| self.has_choice()) {
            shown.extend(self.shown(&self.answers(parts).1)?.0);
        }
        if !self.must_choose() {
            return self.inner.iter_mut().try_for_each(|asked| asked.choose(&shown));
        }
        self.chosen = Some(shown.iter().map(|parts| (Key::of(&parts[0]["key"]), parts[0]["key"].clone())).collect());
        Ok(())
    }

    /// The indexes' parts of each bucket that it shows, in order, and the documents of those that its `size` cuts off.
    fn shown<'j>(&self, parts: &[&'j Json]) -> Result<(Vec<Vec<&'j Json>>, u64)> {
        if SINGLE_BUCKETS.contains(&self.kind) {
            return Ok((vec![parts.to_vec()], 0));
        }
        if total(parts, "sum_other_doc_count") > 0 {
            let name = self.name;
            return Err(Failure::illegal(format!(
                "[{name}] is over several indexes, so each may have {MAX_TERMS} values at most"
            )));
        }
        let mut by_key = BTreeMap::<Key, Vec<&Json>>::new();
        for (place, bucket) in parts.iter().flat_map(|part| buckets(part).into_iter().enumerate()) {
            let key = if FIXED_BUCKETS.contains(&self.kind) { Key::of(&place.into()) } else { self.key(bucket) };
            by_key.entry(key).or_default().push(bucket);
        }
        if by_key.keys().any(|key| key.0.is_some()) && by_key.keys().any(|key| key.0.is_none()) {
            let reason = format!("[{}] has keywords in one index, and numbers in another", self.name);
            return Err(Failure::illegal(reason).in_search_phase());
        }
        let least = self.min_count()?;
        let all = Vec::from_iter(by_key.into_values().filter(|parts| total(parts, "doc_count") >= least));
        let documents = |buckets: &[Vec<&Json>]| buckets.iter().map(|parts| total(parts, "doc_count")).sum::<u64>();
        let matched = documents(&all);
        let shown = if self.kind == "terms" { self.best(all)? } else { all };
        let others = matched - documents(&shown);
        Ok((shown, others))
    }

    /// Addresses go by their numbers.
    fn key(&self, bucket: &Json) -> Key {
        let text = bucket["key"].as_str().filter(|_| self.field.and_then(Field::variety) == Some(Variety::Ip));
        let address = text.and_then(|text| Some(epochal_source::address_range(text).ok()?.into_inner().0 + text));
        address.map_or_else(|| Key::of(&bucket["key"]), |address| Key(None, address))
    }

    /// The buckets of a `terms`, from all that it has in the order of their keys.
    fn best<'j>(&self, mut all: Vec<Vec<&'j Json>>) -> Result<Vec<Vec<&'j Json>>> {
        all.retain(|parts| self.chosen.as_ref().is_none_or(|keys| keys.contains_key(&Key::of(&parts[0]["key"]))));
        let (criteria, mut ranked) = (self.criteria()?, Vec::new());
        for parts in all {
            let values = criteria.iter().map(|(criterion, _)| match criterion {
                Criterion::Count => Ok(Some(Key::of(&total(&parts, "doc_count").into()))),
                Criterion::Key => Ok(Some(self.key(parts[0]))),
                Criterion::Metric(metric, member) => metric.rank(member, &parts),
            });
            ranked.push((values.collect::<Result<Vec<_>>>()?, parts));
        }
        ranked.sort_by(|(a, _), (b, _)| {
            let each = a.iter().zip(b).zip(&criteria).map(|((a, b), (_, descends))| {
                a.is_none().cmp(&b.is_none()).then(if *descends { b.cmp(a) } else { a.cmp(b) })
            });
            each.fold(Ordering::Equal, Ordering::then)
        });
        Ok(ranked.into_iter().map(|(_, parts)| parts).take(self.count("size", 10)? as usize).collect())
    }

    /// One of its numbers in a bucket around it. As in one index, the lowest of no numbers is infinite, and they have no mean.
    fn rank(&self, member: &str, around: &[&Json]) -> Result<Option<Key>> {
        let of_none = match if member == "value" { self.kind } else { member } {
            "min" => Some(f64::INFINITY),
            "max" => Some(f64::NEG_INFINITY),
            _ => None,
        };
        let whole = Sum { meter: Meter::unlimited(), typed_keys: false, buckets: Cell::new(0) };
        let parts = self.answers(around).1;
        let sum =
            if member == "doc_count" { json!({member: total(&parts, member)}) } else { self.add_up(&parts, &whole)? };
        let value = sum[member].as_f64().or(of_none);
        Ok(value.map(|value| Key(Some(Exact::decode(FieldKind::Double, number::from_f64(value + 0.0))), String::new())))
    }

    /// Its name and its sum in a bucket around it.
    fn member(&self, around: &[&Json], whole: &Sum) -> Result<(String, Json)> {
        let (kinds, parts) = self.answers(around);
        let mut sum = self.add_up(&parts, whole)?;
        // Clients go by the type, so it must hold every key. An index that has none does not widen it.
        let with_keys = Vec::from_iter(kinds.iter().zip(&parts).filter(|it| !buckets(it.1).is_empty()).map(|it| *it.0));
        let kinds = if with_keys.is_empty() { kinds } else { with_keys };
        let has_keywords = buckets(&sum).iter().any(|bucket| bucket["key"].is_string());
        let widest = ["sterms", "dterms", "ulterms", "lterms"].into_iter().skip(usize::from(!has_keywords));
        let kind = widest.chain(kinds.first().copied()).find(|kind| kinds.contains(kind));
        let kind = kind.filter(|_| !matches!(self.kind, "avg" | "cardinality")).unwrap_or(self.kind);
        if kind == "dterms" {
            for key in sum["buckets"].as_array_mut().into_iter().flatten().map(|bucket| &mut bucket["key"]) {
                // A whole number that no double holds keeps its digits, or two buckets would have one key.
                let is_exact =
                    |double: &f64| key.as_number().and_then(Number::as_i128).is_none_or(|it| it == *double as i128);
                if let Some(double) = key.as_f64().filter(is_exact) {
                    *key = double.into();
                }
            }
        }
        if let Some(meta) = self.definition.get("meta") {
            sum["meta"] = meta.clone();
        }
        Ok((if whole.typed_keys { format!("{kind}#{}", self.name) } else { self.name.into() }, sum))
    }

    fn add_up(&self, parts: &[&Json], whole: &Sum) -> Result<Json> {
        let sum = |key: &str| parts.iter().filter_map(|part| part[key].as_f64()).fold(0.0, |a, b| a + b);
        let mean = Some(sum("sum") / total(parts, "count") as f64).filter(|it| it.is_finite());
        // The end of a range of dates comes with its text.
        let extreme = |key: &str, order: Ordering, into: &mut Json| {
            let with_values = parts.iter().filter(|part| part[key].is_number());
            let best = with_values.reduce(|a, b| if compare(&b[key], &a[key]) == order { b } else { a });
            into[key] = best.map_or(Json::Null, |best| best[key].clone());
            let key = format!("{key}_as_string");
            best.and_then(|best| best.get(&key)).into_iter().for_each(|text| into[&key] = text.clone());
        };
        let put = |key: &str, value: Option<f64>, into: &mut Json| {
            into[key] = value.into();
            let spelled = value.filter(|_| self.kind != "stats" || mean.is_some()).zip(self.field);
            let text = spelled.and_then(|(value, field)| epochal_source::key_as_string(field, value as i64));
            text.into_iter().for_each(|text| into[format!("{key}_as_string")] = text.into());
        };
        let mut answer = json!({});
        match self.kind {
            "min" => extreme("value", Ordering::Less, &mut answer),
            "max" => extreme("value", Ordering::Greater, &mut answer),
            "sum" => put("value", Some(sum("value")), &mut answer),
            "value_count" => answer["value"] = total(parts, "value").into(),
            "avg" => put("value", mean, &mut answer),
            "stats" => {
                answer["count"] = total(parts, "count").into();
                extreme("min", Ordering::Less, &mut answer);
                extreme("max", Ordering::Greater, &mut answer);
                put("avg", mean, &mut answer);
                put("sum", Some(sum("sum")), &mut answer);
            }
            _ => answer = self.of_buckets(parts, whole)?,
        }
        Ok(answer)
    }

    fn of_buckets(&self, parts: &[&Json], whole: &Sum) -> Result<Json> {
        let (shown, others) = self.shown(parts)?;
        if self.kind == "cardinality" {
            return Ok(json!({"value": shown.len()}));
        }
        whole.buckets.set(whole.buckets.get() + shown.len());
        let mut sums = shown.iter().map(|parts| self.bucket(parts, whole)).collect::<Result<Vec<_>>>()?;
        Ok(match (self.kind, parts.first().and_then(|first| first["buckets"].as_object())) {
            ("terms", _) => json!({"doc_count_error_upper_bound": 0, "sum_other_doc_count": others, "buckets": sums}),
            (kind, _) if SINGLE_BUCKETS.contains(&kind) => sums.remove(0),
            (kind, _) if HISTOGRAMS.contains(&kind) => self.histogram(parts, sums, whole)?,
            (_, Some(keyed)) => json!({"buckets": Json::from_iter(keyed.keys().zip(sums))}),
            (_, None) => json!({"buckets": sums}),
        })
    }

    /// One bucket of all the indexes.
    fn bucket(&self, parts: &[&Json], whole: &Sum) -> Result<Json> {
        let own = parts.first().and_then(|first| first.as_object()).into_iter().flatten();
        let mut bucket =
            Map::from_iter(own.filter(|(key, _)| !key.contains('#')).map(|(key, it)| (key.clone(), it.clone())));
        bucket.insert("doc_count".into(), total(parts, "doc_count").into());
        for asked in &self.inner {
            bucket.extend([asked.member(parts, whole)?]);
        }
        Ok(bucket.into())
    }
}
