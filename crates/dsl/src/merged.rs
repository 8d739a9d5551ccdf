//! Aggregations over several indexes. Each index is asked for all that an exact sum needs, and the answers are added up.
//!
//! It works on the JSON of requests and answers, since the indexes need have no mapping in common. An answer's
//! aggregations have their types before their names, as with `typed_keys`.
use crate::failure::{Failure, Result};
use crate::json;
use serde_json::{Map, Value as Json, json};
use std::cmp::Ordering;
use std::collections::BTreeSet;

/// Of one `terms` in one index.
const MAX_TERMS: u64 = 20_000;
const SINGLE_BUCKETS: [&str; 5] = ["filter", "global", "missing", "nested", "reverse_nested"];
const FIXED_BUCKETS: [&str; 3] = ["filters", "range", "date_range"];
const HISTOGRAMS: [&str; 2] = ["histogram", "date_histogram"];
const METRICS: [&str; 5] = ["min", "max", "sum", "value_count", "stats"];

/// One aggregation of a request.
struct Asked<'a> {
    kind: &'a str,
    options: &'a Json,
    inner: Option<&'a Json>,
}

impl<'a> Asked<'a> {
    fn new(name: &str, definition: &'a Json) -> Result<Asked<'a>> {
        let mut members = definition.as_object().into_iter().flatten();
        let given = members
            .find(|(key, options)| options.is_object() && !["aggs", "aggregations", "meta"].contains(&key.as_str()));
        let (kind, options) =
            given.ok_or_else(|| Failure::malformed(format!("the aggregation [{name}] needs a type")))?;
        Ok(Asked { kind, options, inner: definition.get("aggs").or(definition.get("aggregations")) })
    }

    fn count(&self, key: &str, usual: u64) -> Result<u64> {
        self.options.get(key).map_or(Ok(usual), |given| json::count(key, given.clone()))
    }
}

/// What to ask of each index in place of a search's `aggs`.
pub fn for_each_index(all: &Json) -> Result<Json> {
    let mut all = json::members("aggs", all.clone())?;
    for (name, definition) in &mut all {
        let asked = Asked::new(name, definition)?;
        let (mut kind, mut options) = (asked.kind, asked.options.clone());
        let least = asked.count("min_doc_count", u64::from(kind == "terms"))?.min(1);
        match kind {
            "terms" => {
                asked.count("size", 10)?;
                options["size"] = MAX_TERMS.into();
                options["min_doc_count"] = least.into();
                options["order"] = json!({"_key": "asc"});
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
        let mut widened = definition.clone();
        let members = widened.as_object_mut().expect("it has a type");
        members.retain(|key, _| ![asked.kind, "aggs", "aggregations"].contains(&key.as_str()));
        members.insert(kind.into(), options);
        members.extend(asked.inner.map(for_each_index).transpose()?.map(|inner| ("aggs".into(), inner)));
        *definition = widened;
    }
    Ok(all.into())
}

/// Adds up what the indexes answered to that.
pub fn add_up(all: &Json, parts: &[&Json], typed_keys: bool) -> Result<Map<String, Json>> {
    let mut sums = Map::new();
    for (name, definition) in all.as_object().into_iter().flatten() {
        let asked = Asked::new(name, definition)?;
        let typed = parts.iter().filter_map(|part| part.as_object()).flatten();
        let typed =
            Vec::from_iter(typed.filter_map(|(key, it)| Some((key.split_once('#').filter(|it| it.1 == name)?.0, it))));
        let parts = Vec::from_iter(typed.iter().map(|(_, it)| *it));
        // An index in which the field is not mapped takes it for a keyword.
        let kind = typed.iter().max_by_key(|(_, it)| !buckets(it).is_empty()).map_or(asked.kind, |(kind, _)| kind);
        let kind = if matches!(asked.kind, "avg" | "cardinality") { asked.kind } else { kind };
        let mut sum = asked.add_up(name, &parts, typed_keys)?;
        if let Some(meta) = definition.get("meta") {
            sum["meta"] = meta.clone();
        }
        sums.insert(if typed_keys { format!("{kind}#{name}") } else { name.clone() }, sum);
    }
    Ok(sums)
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
    match (a.as_i64().zip(b.as_i64()), a.as_f64().zip(b.as_f64())) {
        (Some((a, b)), _) => a.cmp(&b),
        (_, Some((a, b))) => a.total_cmp(&b),
        _ => (a.is_number(), a.as_str()).cmp(&(b.is_number(), b.as_str())),
    }
}

impl Asked<'_> {
    fn add_up(&self, name: &str, parts: &[&Json], typed_keys: bool) -> Result<Json> {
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
        let mut answer = json!({});
        match self.kind {
            "min" => extreme("value", Ordering::Less, &mut answer),
            "max" => extreme("value", Ordering::Greater, &mut answer),
            "sum" => answer["value"] = sum("value").into(),
            "value_count" => answer["value"] = total(parts, "value").into(),
            "avg" => answer["value"] = mean.into(),
            "stats" => {
                answer["count"] = total(parts, "count").into();
                extreme("min", Ordering::Less, &mut answer);
                extreme("max", Ordering::Greater, &mut answer);
                (answer["avg"], answer["sum"]) = (mean.into(), sum("sum").into());
            }
            kind if SINGLE_BUCKETS.contains(&kind) => answer = self.bucket(parts, typed_keys)?,
            kind if FIXED_BUCKETS.contains(&kind) => {
                let each = Vec::from_iter(parts.iter().map(|part| buckets(part)));
                answer["buckets"] = parts.first().map_or(json!([]), |first| first["buckets"].clone());
                let slots: Vec<&mut Json> = match &mut answer["buckets"] {
                    Json::Array(list) => list.iter_mut().collect(),
                    keyed => keyed.as_object_mut().into_iter().flat_map(Map::values_mut).collect(),
                };
                for (place, slot) in slots.into_iter().enumerate() {
                    *slot =
                        self.bucket(&Vec::from_iter(each.iter().filter_map(|it| it.get(place).copied())), typed_keys)?;
                }
            }
            _ => answer = self.by_key(name, parts, typed_keys)?,
        }
        Ok(answer)
    }

    /// One bucket of all the indexes.
    fn bucket(&self, parts: &[&Json], typed_keys: bool) -> Result<Json> {
        let own = parts.first().and_then(|first| first.as_object()).into_iter().flatten();
        let mut bucket =
            Map::from_iter(own.filter(|(key, _)| !key.contains('#')).map(|(key, it)| (key.clone(), it.clone())));
        bucket.insert("doc_count".into(), total(parts, "doc_count").into());
        bucket.extend(self.inner.map(|inner| add_up(inner, parts, typed_keys)).transpose()?.unwrap_or_default());
        Ok(bucket.into())
    }

    fn by_key(&self, name: &str, parts: &[&Json], typed_keys: bool) -> Result<Json> {
        if total(parts, "sum_other_doc_count") > 0 {
            return Err(Failure::illegal(format!(
                "[{name}] is over several indexes, so each may have {MAX_TERMS} values at most"
            )));
        }
        let mut all = Vec::from_iter(parts.iter().flat_map(|part| buckets(part)));
        all.sort_by(|a, b| compare(&a["key"], &b["key"]));
        let alike = all.chunk_by(|a, b| compare(&a["key"], &b["key"]).is_eq());
        if self.kind == "cardinality" {
            return Ok(json!({"value": alike.count()}));
        }
        let least = self.count("min_doc_count", u64::from(self.kind == "terms"))?;
        let mut sums = alike.map(|alike| self.bucket(alike, typed_keys)).collect::<Result<Vec<_>>>()?;
        let matched = total(&Vec::from_iter(&sums), "doc_count");
        sums.retain(|bucket| bucket["doc_count"].as_u64() >= Some(least));
        if self.kind != "terms" {
            return self.histogram(name, parts, sums, least);
        }
        let mut criteria = Vec::new();
        for order in json::one_or_many(self.options.get("order").cloned().unwrap_or(json!({"_count": "desc"}))) {
            for (path, direction) in json::members("order", order)? {
                criteria.push((path, json::choice("order", direction, &[("asc", false), ("desc", true)])?));
            }
        }
        let value = |bucket: &Json, path: &str| {
            let (name, part) = path.split_once('.').unwrap_or((path, "value"));
            let is_named = |key: &str| key.split_once('#').map_or(key, |(_, name)| name) == name;
            match path {
                "_count" => Some(bucket["doc_count"].clone()),
                "_key" | "_term" => Some(bucket["key"].clone()),
                _ => {
                    bucket.as_object()?.iter().find(|(key, _)| is_named(key)).and_then(|(_, it)| it.get(part).cloned())
                }
            }
        };
        let mut ranked = Vec::new();
        for bucket in sums {
            let unknown = |path| Failure::illegal(format!("[{name}] cannot be ordered by [{path}]"));
            let values = criteria.iter().map(|(path, _)| value(&bucket, path).ok_or_else(|| unknown(path)));
            ranked.push((values.collect::<Result<Vec<_>>>()?, bucket));
        }
        ranked.sort_by(|(a, _), (b, _)| {
            let each = a.iter().zip(b).zip(&criteria).map(|((a, b), (_, descends))| {
                a.is_null().cmp(&b.is_null()).then(if *descends { compare(b, a) } else { compare(a, b) })
            });
            each.fold(Ordering::Equal, Ordering::then)
        });
        let shown = Vec::from_iter(ranked.into_iter().map(|(_, bucket)| bucket).take(self.count("size", 10)? as usize));
        let others = matched - total(&Vec::from_iter(&shown), "doc_count");
        Ok(json!({"doc_count_error_upper_bound": 0, "sum_other_doc_count": others, "buckets": shown}))
    }

    fn histogram(&self, name: &str, parts: &[&Json], sums: Vec<Json>, least: u64) -> Result<Json> {
        let ends = |part: &&Json| {
            buckets(part).first().zip(buckets(part).last()).map(|(a, b)| (a["key"].clone(), b["key"].clone()))
        };
        let spans = Vec::from_iter(parts.iter().filter_map(ends));
        let is_reached =
            |first: &Json| spans.iter().any(|(a, b)| compare(a, first).is_lt() && compare(b, first).is_ge());
        let starts =
            BTreeSet::from_iter(spans.iter().filter(|(first, _)| !is_reached(first)).map(|(it, _)| it.to_string()));
        // No index would tell of the empty buckets between its own and another's.
        if least == 0 && starts.len() > 1 || parts.iter().any(|part| part["buckets"].is_object()) {
            return Err(Failure::illegal(format!(
                "[{name}] is over several indexes, so it cannot be [keyed], and where their values lie apart it needs \
                 [extended_bounds] or a [min_doc_count] of 1"
            )));
        }
        Ok(json!({"buckets": sums}))
    }
}
