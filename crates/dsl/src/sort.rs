//! `sort`, the sort values of hits, and their way back in through `search_after`.

mod several;

pub use several::SortTypes;

use super::date_math::{DateReader, End};
use super::query::compile_filter;
use super::query::nested::path_below;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use crate::render::{Quoted, emit, separated};
use epochal_compat::Since;
use epochal_model::{
    Field, FieldKind, Hit, NestedId, NestedLevel, ObjectSort, Query, Reduction, Schema, ScriptResult, Search, SortBy,
    SortKey, SortMode, Value, Variety, number,
};
use epochal_source::{parse_keyword, parse_number, render_sort_value};
use serde_json::Value as Json;
use std::sync::Arc;

const MAX_KEYS: usize = 32;
/// The order by score.
pub const BEST_FIRST: SortKey = SortKey::new(SortBy::Score, true);
/// The order that breaks ties.
pub const NEWEST_FIRST: SortKey = SortKey::new(SortBy::Seq, true);
/// The same by `_seq_no`, which no reissue changes.
pub const LAST_WRITTEN_FIRST: SortKey = SortKey::new(SortBy::SeqNo, true);

const DIRECTIONS: &[(&str, bool)] = &[("asc", false), ("desc", true)];
const MODES: &[(&str, Reduction)] =
    &[("min", Reduction::Min), ("max", Reduction::Max), ("sum", Reduction::Sum), ("avg", Reduction::Mean)];
const KINDS: &[(&str, FieldKind)] = &[
    ("keyword", FieldKind::Keyword),
    ("byte", FieldKind::Integer),
    ("short", FieldKind::Integer),
    ("integer", FieldKind::Integer),
    ("long", FieldKind::Long),
    ("unsigned_long", FieldKind::UnsignedLong),
    ("float", FieldKind::Float),
    ("double", FieldKind::Double),
    ("half_float", FieldKind::Float),
    ("scaled_float", FieldKind::Double),
    ("date", FieldKind::Date),
    ("boolean", FieldKind::Boolean),
];

/// How the client asked for its hits to be ordered.
#[derive(Clone)]
pub struct Order {
    /// Empty if it is by descending score alone, in which case hits show no sort values.
    levels: Vec<Level>,
    /// A key that the client does not see, where there would otherwise be none.
    hidden: Option<SortKey>,
    /// The place among a hit's values of a score that is only to be shown.
    tracked_score: Option<usize>,
    /// The score of every hit, if the engine is not asked for it.
    equal_score: Option<f32>,
}

#[derive(Clone)]
struct Level {
    /// `None` for a field that is not mapped. Every hit lacks it, so the engine is not asked.
    key: Option<SortKey>,
    kind: FieldKind,
    date_format: Option<String>,
    stand_in: Option<i64>,
    /// Whether other indexes of the search encode their numbers in another way. A missing one is then shown as infinite.
    is_mixed: bool,
    descending: bool,
    missing_first: bool,
}

impl Order {
    /// For hits that are documents, or else some nested objects.
    pub fn parse(schema: &Schema, within: Option<NestedId>, sort: Vec<Json>, meter: Meter) -> Result<Order> {
        let mut levels = Vec::new();
        for entry in sort {
            match entry {
                Json::String(name) => levels.push(Level::parse(schema, within, &name, Object::empty("sort"), meter)?),
                entry => {
                    for (name, options) in json::members("sort", entry)? {
                        levels.push(Level::parse(
                            schema,
                            within,
                            &name,
                            Object::or_shorthand("sort", "order", options)?,
                            meter,
                        )?);
                    }
                }
            }
        }
        if levels.len() > MAX_KEYS {
            return Err(Failure::illegal(format!("[sort] is limited to {MAX_KEYS} keys")));
        }
        if matches!(&levels[..], [only] if only.key == Some(BEST_FIRST)) {
            levels.clear();
        }
        let mut order = Order { levels, hidden: None, tracked_score: None, equal_score: None };
        if order.levels.is_empty() {
            order.hidden = Some(BEST_FIRST);
        } else if order.each_key().next().is_none() {
            order.hidden = Some(NEWEST_FIRST);
        }
        Ok(order)
    }

    /// For a query that gives every match a score of 1. If that is all that hits go by, they fall newest first, and in
    /// that order the engine can begin where the last page ended, and need not rank every match again.
    pub fn knowing_equal_scores(self) -> Order {
        if self.levels.is_empty() { Order { hidden: Some(NEWEST_FIRST), equal_score: Some(1.0), ..self } } else { self }
    }

    /// Whether it is anything but the descending score alone.
    pub fn is_explicit(&self) -> bool {
        !self.levels.is_empty()
    }

    /// The score of every hit, if all are known to have the same.
    pub fn equal_score(&self) -> Option<f32> {
        self.equal_score
    }

    /// The engine's keys.
    pub fn keys(&self) -> Vec<SortKey> {
        self.each_key().cloned().collect()
    }

    fn each_key(&self) -> impl Iterator<Item = &SortKey> {
        self.levels.iter().flat_map(|level| &level.key).chain(&self.hidden)
    }

    /// A reissue between two pages would change a hit's `_doc` and `_shard_doc`, though no client has written it.
    pub fn needs_pit_to_page(&self) -> bool {
        self.levels.iter().any(|level| matches!(level.key, Some(SortKey { by: SortBy::Seq, .. })))
    }

    /// Has what ties in a search of this order go by `_seq_no`, which no reissue between two pages can change.
    pub fn break_ties(&self, search: &mut Search) {
        if self.hidden == Some(NEWEST_FIRST) {
            search.sort = vec![LAST_WRITTEN_FIRST];
        } else if !self.needs_pit_to_page() {
            search.sort.push(LAST_WRITTEN_FIRST);
        }
        // No value comes last, so this lets through no hit that ties on all the other keys.
        search.after.iter_mut().for_each(|values| values.resize(search.sort.len(), None));
    }

    /// Has the hits of a search of this order bring their scores. The engine gives only keys, so the score becomes the last. It
    /// decides nothing there, since `ties` is put before it unless another key leaves no ties.
    pub fn track_scores(&mut self, search: &mut Search, ties: SortKey) {
        if self.equal_score.is_some() || self.place_of_score().is_some() {
            return;
        }
        let has_ties = !search.sort.iter().any(|key| key.by.is_unique());
        search.sort.extend(has_ties.then_some(ties));
        self.tracked_score = Some(search.sort.len());
        search.sort.push(BEST_FIRST);
        // No value comes last, so this lets through no hit that ties on all the other keys.
        search.after.iter_mut().for_each(|values| values.resize(search.sort.len(), None));
    }

    /// Whether `search_after` has a score among its values.
    pub fn pages_by_score(&self) -> bool {
        self.levels.iter().any(|level| matches!(level.key, Some(SortKey { by: SortBy::Score, .. })))
    }

    fn place_of_score(&self) -> Option<usize> {
        self.each_key().position(|key| key.by == SortBy::Score).or(self.tracked_score)
    }

    /// Turns `search_after` into one value for each of the engine's keys. If hits that tie on all of those are to be let through,
    /// there is one more, for the key that [breaks ties](Self::break_ties).
    pub fn after(&self, values: &[Json], meter: Meter) -> Result<Vec<Option<Value>>> {
        let refuse = |reason| Err(Failure::illegal(reason).in_search_phase());
        if self.levels.is_empty() {
            return refuse("[search_after] needs a [sort] with more than the score, such as a unique field".into());
        }
        if values.len() != self.levels.len() {
            return refuse(format!(
                "[search_after] has {} value(s) but [sort] has {}",
                values.len(),
                self.levels.len()
            ));
        }
        let mut after = Vec::new();
        for (level, json) in self.levels.iter().zip(values) {
            let Some((value, side)) = level.nearest_to(json, meter) else {
                return refuse(format!("[search_after] has [{json}], which its sort key cannot have"));
            };
            after.extend(level.key.as_ref().map(|_| value));
            if side.is_ne() {
                // No hit of this index ties with the given value, so the later keys must decide nothing.
                let later = self.levels.iter().filter(|level| level.key.is_some()).skip(after.len());
                after.extend(later.map(|level| level.end(side.is_gt())));
                after.extend(side.is_gt().then_some(Some(Value::Number(i64::MAX))));
                break;
            }
        }
        // A hidden key descends, and must not let through a hit that ties on all the others.
        after.extend(self.hidden.as_ref().filter(|_| after.is_empty()).map(|_| Some(Value::Number(0))));
        Ok(after)
    }

    /// The `_score` to show for a hit.
    pub fn score(&self, hit: &Hit) -> Option<f32> {
        let Some(place) = self.place_of_score() else { return self.equal_score };
        match hit.sort[place] {
            Some(Value::Number(score)) => Some(number::to_f64(score) as f32),
            _ => None,
        }
    }

    fn values<'a>(&'a self, hit: &'a Hit) -> impl Iterator<Item = (&'a Level, Option<&'a Value>)> {
        let mut values = hit.sort.iter();
        self.levels.iter().map(move |level| (level, level.key.as_ref().and_then(|_| values.next()?.as_ref())))
    }

    /// Writes `,"sort":[…]`, if hits show it.
    pub fn write_values(&self, out: &mut Vec<u8>, hit: &Hit) {
        if self.levels.is_empty() {
            return;
        }
        emit!(out, r#","sort":["#);
        separated(out, self.values(hit), |out, (level, value)| match value {
            Some(Value::Keyword(keyword)) => emit!(out, Quoted(keyword)),
            Some(&Value::Number(number)) => emit!(out, Quoted(render_sort_value(level.kind, number))),
            None => emit!(out, Quoted(level.shown_if_missing().map(|(kind, number)| render_sort_value(kind, number)))),
        });
        out.push(b']');
    }
}

impl Level {
    fn parse(
        schema: &Schema,
        within: Option<NestedId>,
        name: &str,
        mut options: Object,
        meter: Meter,
    ) -> Result<Level> {
        let descending = options.choice("order", DIRECTIONS)?.unwrap_or(name == "_score");
        let mut missing_first = false;
        let (by, kind) = match name {
            "_score" => (Some(SortBy::Score), FieldKind::Float),
            "_doc" | "_shard_doc" => (Some(SortBy::Seq), FieldKind::Long),
            // Groups do not know ids, so this is sorted as a script that reads them is.
            "_id" if within.is_none() => {
                options.set("order", if descending { "desc" } else { "asc" }.into());
                options.set("type", "string".into());
                options.set("script", "doc['_id'].value".into());
                options.ignore(&["missing", "unmapped_type"]);
                return Level::parse(schema, within, "_script", options, meter);
            }
            "_script" if within.is_none() => {
                let kinds = [
                    ("number", (ScriptResult::Number, FieldKind::Double)),
                    ("string", (ScriptResult::Text, FieldKind::Keyword)),
                ];
                let (result, kind) = json::choice("type", options.require("type")?, &kinds)?;
                // A script gives one value.
                options.choice("mode", MODES)?;
                let by = SortBy::Script(crate::script::for_engine(options.require("script")?, result, schema, meter)?);
                options.finish()?;
                return Ok(Level {
                    key: Some(SortKey::new(by, descending)),
                    kind,
                    date_format: None,
                    stand_in: None,
                    is_mixed: false,
                    descending,
                    missing_first,
                });
            }
            "_script" => return Err(Failure::illegal("nested objects cannot be sorted by a [_script]")),
            "_geo_distance" => {
                // A document without a point is infinitely far away.
                missing_first = descending;
                let sort = super::query::geo::distance_sort(schema, &mut options, descending)?;
                let is_unfit =
                    |field: &&Field| !field.doc_values || within.or(schema.nested_around(&field.name)).is_some();
                if let Some(Field { name, .. }) = sort.map(|sort| schema.field(sort.field)).filter(is_unfit) {
                    let reason =
                        format!("[_geo_distance] needs [{name}] to have doc_values, and takes no nested objects");
                    return Err(Failure::illegal(reason));
                }
                (sort.map(SortBy::Distance), FieldKind::Double)
            }
            "_id" | "_index" | "_seq_no" => {
                return Err(Failure::illegal(format!(
                    "sorting on [{name}] is not supported; under a [pit], [_shard_doc] breaks ties"
                )));
            }
            _ => {
                missing_first = options.choice("missing", &[("_last", false), ("_first", true)])?.unwrap_or(false);
                let mode = options.choice("mode", MODES)?;
                let mode = mode.unwrap_or(if descending { Reduction::Max } else { Reduction::Min });
                let way = take_way(&mut options);
                if super::query::flat::owner(schema, name).is_some() {
                    return Err(Failure::illegal(format!("sorting on [{name}], of a flat_object, is not supported")));
                }
                match (schema.find(name), options.choice("unmapped_type", KINDS)?) {
                    (Some((_, field)), _) if field.variety() == Some(Variety::Ip) => {
                        return Err(Failure::illegal(format!("sorting on [{name}], of the type ip, is not supported")));
                    }
                    (Some((id, field)), _) => {
                        let kind = kind_with_doc_values(field)?;
                        let levels = parse_levels(schema, within, way, meter)?;
                        (key_of_field(schema, within, ObjectSort { levels, field: id, kind, reduction: mode })?, kind)
                    }
                    (None, Some(kind)) => (None, kind),
                    (None, None) => {
                        return Err(Failure::against_mapping(format!(
                            "No mapping found for [{name}] in order to sort on"
                        )));
                    }
                }
            }
        };
        options.finish()?;
        let stand_in = stand_in(kind, descending == missing_first);
        let key = by.map(|by| {
            let ties = matches!(by, SortBy::Field(..) | SortBy::Objects(_));
            SortKey { by, descending, missing_first, stand_in: Since(stand_in.filter(|_| ties)) }
        });
        let date_format = schema.find(name).and_then(|(_, field)| field.date_format()).map(String::from);
        Ok(Level { key, kind, date_format, stand_in, is_mixed: false, descending, missing_first })
    }

    /// `None` if the value does not fit, and `Some(None)` if it stands for a missing one.
    fn parse_value(&self, json: &Json, meter: Meter) -> Option<Option<Value>> {
        let can_be_missing = !matches!(self.key, Some(SortKey { by: SortBy::Score | SortBy::Seq, .. }));
        let number = match self.kind {
            _ if json.is_null() => return can_be_missing.then_some(None),
            FieldKind::Keyword => return Some(Some(Value::Keyword(parse_keyword(json).ok()?.into_owned()))),
            FieldKind::Long | FieldKind::Date if is_rounded_from(i64::MAX.into(), json) => i64::MAX,
            FieldKind::Long | FieldKind::Date if is_rounded_from(i64::MIN.into(), json) => i64::MIN,
            FieldKind::UnsignedLong if is_rounded_from(u64::MAX.into(), json) => i64::MAX,
            // The stand-ins are neither booleans nor dates, and a sum of integers may be none.
            FieldKind::Boolean | FieldKind::Date | FieldKind::Integer if json.is_i64() => json.as_i64()?,
            // Some clients send all values of a cursor back as strings.
            FieldKind::Boolean | FieldKind::Integer if quoted_integer(json).is_some() => quoted_integer(json)?,
            FieldKind::Date if json.is_string() => {
                DateReader::in_utc(self.date_format.as_deref(), meter).read(json, End::First).ok()?
            }
            kind => parse_number(kind, json).ok()??,
        };
        Some((!can_be_missing || Some(number) != self.stand_in).then_some(Value::Number(number)))
    }
}

fn quoted_integer(json: &Json) -> Option<i64> {
    json.as_str()?.parse().ok()
}

/// JavaScript reads every number as a double, and so sends an end of a `long`'s range back as one just beyond it.
fn is_rounded_from(end: i128, json: &Json) -> bool {
    let Ok(text) = parse_keyword(json) else { return false };
    let is_within = text.parse::<i128>().is_ok_and(|whole| whole.unsigned_abs() <= end.unsigned_abs());
    !is_within && text.parse() == Ok(end as f64)
}

/// The number that OpenSearch shows for a missing value: an end of the type's range. A missing keyword is null.
fn stand_in(kind: FieldKind, is_high: bool) -> Option<i64> {
    let (low, high) = match kind {
        FieldKind::Text | FieldKind::Keyword | FieldKind::GeoPoint => return None,
        FieldKind::Integer | FieldKind::Boolean => (i32::MIN.into(), i32::MAX.into()),
        FieldKind::Long | FieldKind::UnsignedLong | FieldKind::Date => (i64::MIN, i64::MAX),
        FieldKind::Float | FieldKind::Double => (number::from_f64(f64::NEG_INFINITY), number::from_f64(f64::INFINITY)),
    };
    Some(if is_high { high } else { low })
}

/// The `nested` of a sort key, in either of its spellings.
fn take_way(options: &mut Object) -> Option<Json> {
    options.take("nested").or_else(|| {
        let path = ("path", options.take("nested_path")?);
        Some([path].into_iter().chain(options.take("nested_filter").map(|filter| ("filter", filter))).collect())
    })
}

fn parse_levels(
    schema: &Schema,
    mut within: Option<NestedId>,
    mut way: Option<Json>,
    meter: Meter,
) -> Result<Vec<NestedLevel>> {
    let mut levels = Vec::new();
    while let Some(options) = way {
        let mut options = Object::new("nested", options)?;
        let path = path_below(schema, within, &json::string("path", options.require("path")?)?)?;
        within = Some(path);
        let filter = options.take("filter").map(|filter| compile_filter(schema, within, filter, meter));
        levels.push(NestedLevel { path, filter: filter.unwrap_or(Ok(Query::All))? });
        way = options.take("nested");
        options.finish()?;
    }
    Ok(levels)
}

/// `None` if the field is not one of those of the hits, or of the objects that the levels lead to.
fn key_of_field(schema: &Schema, within: Option<NestedId>, sort: ObjectSort) -> Result<Option<SortBy>> {
    let name = &schema.field(sort.field).name;
    let mode = match sort.reduction {
        Reduction::Min => Some(SortMode::Min),
        Reduction::Max => Some(SortMode::Max),
        _ if sort.kind != FieldKind::Keyword && !sort.levels.is_empty() => None,
        _ => {
            let reason = format!("the [mode] of [{name}] can be [sum] or [avg] only for numbers, and with [nested]");
            return Err(Failure::malformed(reason));
        }
    };
    if schema.nested_around(name) != sort.levels.last().map(|level| level.path).or(within) {
        return Ok(None);
    }
    // A document's column has the values of all of its objects, and bounds by which whole blocks are skipped.
    let is_in_column = within.is_none() && sort.levels.iter().all(|level| level.filter == Query::All);
    Ok(Some(match mode {
        Some(mode) if is_in_column || sort.levels.is_empty() => SortBy::Field(sort.field, mode),
        _ => SortBy::Objects(Arc::new(sort)),
    }))
}

/// Whether the best come first, and the client has no further key.
pub fn is_by_score_alone(keys: &[SortKey]) -> bool {
    keys == [BEST_FIRST] || keys == [BEST_FIRST, LAST_WRITTEN_FIRST]
}

/// Whether these could be the values of a hit.
pub fn fit_keys(schema: &Schema, keys: &[SortKey], values: &[Option<Value>]) -> bool {
    let fits = |(key, value): (&SortKey, &Option<Value>)| match (&key.by, value) {
        (SortBy::Field(..) | SortBy::Objects(_), None) => true,
        (SortBy::Objects(sort), Some(value)) => matches!(value, Value::Keyword(_)) == (sort.kind == FieldKind::Keyword),
        (&SortBy::Field(field, _), Some(value)) => {
            matches!(value, Value::Keyword(_)) == (schema.field(field).kind == FieldKind::Keyword)
        }
        (SortBy::Script(it), Some(value)) => matches!(value, Value::Keyword(_)) == (it.result == ScriptResult::Text),
        (SortBy::Distance(_), None) => true,
        (_, value) => matches!(value, Some(Value::Number(_))),
    };
    keys.len() == values.len() && keys.iter().zip(values).all(fits)
}

/// The type of a field that is to be sorted or aggregated on.
pub fn kind_with_doc_values(field @ Field { name, kind, doc_values, .. }: &Field) -> Result<FieldKind> {
    let why = match kind {
        _ if field.vector().is_some() => "it holds vectors",
        _ if field.variety().is_some_and(Variety::is_structured) => "it holds features or completions",
        FieldKind::GeoPoint => "it is a geo_point; sort by [_geo_distance]",
        _ if *doc_values => return Ok(*kind),
        FieldKind::Text => "it is text; use a keyword field",
        _ => "it has no doc_values",
    };
    Err(Failure::illegal(format!("cannot sort or aggregate on [{name}]: {why}")).in_search_phase())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{field, schema};
    use epochal_model::Slot;
    use serde_json::json;

    fn order(sort: Json) -> Result<Order> {
        Order::parse(&schema(), None, json::one_or_many(sort), Meter::unlimited())
    }

    /// Checks how a hit's values are shown, and that they come back as they were.
    fn round_trip(sort: Json, values: Vec<Option<Value>>, shown: &str) {
        let order = order(sort).unwrap();
        let mut out = Vec::new();
        order.write_values(&mut out, &Hit { seq: 1, slot: Slot(0), sort: values.clone().into() });
        assert_eq!(String::from_utf8(out).unwrap(), format!(r#","sort":{shown}"#));
        assert_eq!(
            order.after(&serde_json::from_str::<Vec<Json>>(shown).unwrap(), Meter::unlimited()).unwrap(),
            values
        );
    }

    #[test]
    fn missing_values_are_shown_as_in_opensearch_and_come_back() {
        let ascending = json!(["tags", "price", "weight", "listed"]);
        round_trip(ascending, vec![None; 4], r#"[null,2147483647,"Infinity",9223372036854775807]"#);
        let low = json!([{"price": {"missing": "_first"}}, {"weight": "desc", "listed": {"order": "desc"}}]);
        round_trip(low, vec![None; 3], r#"[-2147483648,"-Infinity",-9223372036854775808]"#);
        round_trip(
            json!([{"nothing": {"unmapped_type": "keyword"}}, "_doc"]),
            vec![Some(Value::Number(7))],
            "[null,7]",
        );
    }

    #[test]
    fn floats_and_scores_come_back_exactly() {
        let tenth = Some(Value::Number(number::from_f64(0.1f32.into())));
        round_trip(json!(["_score", "weight"]), vec![tenth.clone(), tenth], "[0.1,0.1]");
    }

    #[test]
    fn the_direction_chooses_among_several_values() {
        let by = |sort| order(sort).unwrap().keys().remove(0).by;
        assert_eq!(by(json!("price")), SortBy::Field(field("price"), SortMode::Min));
        assert_eq!(by(json!({"price": "desc"})), SortBy::Field(field("price"), SortMode::Max));
        assert_eq!(by(json!({"price": {"mode": "max"}})), SortBy::Field(field("price"), SortMode::Max));
    }

    #[test]
    fn the_score_is_a_key_by_default_and_when_tracked() {
        assert_eq!(order(json!([])).unwrap().keys(), [BEST_FIRST]);
        assert_eq!(order(json!("_score")).unwrap().keys(), [BEST_FIRST]);
        let mut by_price = order(json!("price")).unwrap();
        let (query, sort) = (Query::All, by_price.keys());
        let mut search =
            Search { query, sort, after: None, from: 0, size: 1, count_up_to: 0, aggregations: Vec::new() };
        by_price.track_scores(&mut search, NEWEST_FIRST);
        assert_eq!(search.sort[1..], [NEWEST_FIRST, BEST_FIRST]);
    }

    #[test]
    fn the_values_of_a_forged_scroll_do_not_fit() {
        let keys = order(json!(["tags", "_doc"])).unwrap().keys();
        let keyword = || Some(Value::Keyword("a".into()));
        let number = || Some(Value::Number(1));
        assert!(fit_keys(&schema(), &keys, &[keyword(), number()]) && fit_keys(&schema(), &keys, &[None, number()]));
        for forged in [vec![keyword()], vec![number(), number()], vec![keyword(), keyword()], vec![keyword(), None]] {
            assert!(!fit_keys(&schema(), &keys, &forged), "{forged:?}");
        }
    }

    #[test]
    fn a_bad_sort_names_its_fault() {
        for (sort, fault) in [
            (json!("title"), "text"),
            (json!("seller.name"), "doc_values"),
            (json!("nothing"), "[nothing]"),
            (json!("_seq_no"), "[_seq_no]"),
            (json!({"price": {"mode": "avg"}}), "avg"),
            (json!({"price": {"missing": 0}}), "[missing]"),
            (json!({"price": {"nested": {}}}), "[nested]"),
        ] {
            assert!(order(sort).err().expect(fault).reason.contains(fault), "{fault}");
        }
    }
}
