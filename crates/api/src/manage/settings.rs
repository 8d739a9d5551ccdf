//! An index's settings: reading those that can change, and showing them.

use crate::names;
use crate::result_window::{DEFAULT_RESULT_WINDOW, MAX_RESULT_WINDOW};
use crate::warnings::Warnings;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_dsl::params::parse_duration;
use epochal_model::cost::{MAX_DOCUMENT_COST, MAX_NEW_DOCUMENT_COST};
use epochal_model::{
    AnalysisRules, Analyzers, Error, ErrorKind, Formula, Index, Namesakes, Pattern, Pipeline, Schema, Sharding, Space,
    Tokenizer,
};
use epochal_source::Obstacles;
use serde_json::{Map, Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

const MAX_RETENTION_SECONDS: u64 = 30 * 24 * 60 * 60;
/// Of a name with its value. Those that are kept travel with every epoch that writes to the index.
const MAX_SETTING_BYTES: usize = 160;

/// Settings, and families of them, that tune machinery of OpenSearch's, or move limits that are fixed here.
const IDLE_SETTINGS: &[&str] = &[
    "analyze.max_token_count",
    "auto_expand_replicas",
    "codec",
    "compound_format",
    "highlight.max_analyzed_offset",
    "indexing.slowlog",
    "knn.advanced",
    "knn.algo_param",
    "knn.derived_source",
    "load_fixed_bitset_filters_eagerly",
    "mapping.depth.limit",
    "mapping.field_name_length.limit",
    "mapping.nested_fields.limit",
    "max_docvalue_fields_search",
    "max_inner_result_window",
    "max_ngram_diff",
    "max_refresh_listeners",
    "max_regex_length",
    "max_rescore_window",
    "max_script_fields",
    "max_shingle_diff",
    "max_slices_per_scroll",
    "max_terms_count",
    "merge",
    "number_of_routing_shards",
    "priority",
    "queries.cache",
    "refresh_interval",
    "replication.type",
    "requests.cache",
    "routing.allocation",
    "routing.rebalance",
    "search.concurrent_segment_search",
    "search.idle",
    "search.slowlog",
    "soft_deletes",
    "store",
    "translog",
    "unassigned.node_left",
    "write.wait_for_active_shards",
];

/// Switches, and families of them, that are taken only if they are off.
const SWITCHES: &[&str] = &["append_only.enabled", "blocks", "derived_source.enabled", "hidden"];

/// Settings, and families of them, that give fields other defaults.
const DEFAULTS_OF_FIELDS: &[&str] = &["mapping.coerce", "mapping.ignore_malformed", "similarity"];

/// The family that has the numbers of shards and of replicas which an index was given, where it has others. It is shown with
/// those, since Hibernate Search does not start on an index that lacks what it asked for. Only backups show the family itself.
pub const ASKED: &str = "asked";

/// Settings by their dotted names, without `index.`.
pub type Flat = BTreeMap<String, Json>;

/// Settings may be nested, dotted, or some of each.
pub fn flatten(name: &str, settings: Json) -> Result<Flat> {
    fn add(prefix: &str, settings: Map<String, Json>, flat: &mut Flat) -> Result<()> {
        for (key, value) in settings {
            let name = format!("{prefix}{key}");
            if name.len() > 2 * MAX_SETTING_BYTES {
                return Err(unsupported(&name));
            }
            match value {
                Json::Object(inner) => add(&format!("{name}."), inner, flat)?,
                value => drop(flat.insert(name.strip_prefix("index.").unwrap_or(&name).into(), value)),
            }
        }
        Ok(())
    }
    let mut flat = Flat::new();
    add("", json::members(name, settings)?, &mut flat).map(|()| flat)
}

/// Adds to [`ASKED`] the numbers that will not be obeyed, and takes back those that will.
pub fn note_asked_numbers(settings: &mut Flat, copies: usize) {
    let mut note = |name: &str, is_obeyed: &dyn Fn(u64) -> bool, takes_back: bool| {
        let Some(given) = settings.get(name) else { return };
        let asked = json::count(name, given.clone()).ok().filter(|&it| !is_obeyed(it));
        if asked.is_some() || takes_back {
            settings.insert(format!("{ASKED}.{name}"), asked.into());
        }
    };
    // A backup has both numbers of shards.
    note("number_of_shards", &|shards| shards != 1, false);
    note("number_of_replicas", &|replicas| replicas == copies as u64 - 1, true);
}

/// What a request says of the settings that can change.
#[derive(Default)]
pub struct Changes {
    /// `None` takes a setting back to its default.
    pub kept: BTreeMap<String, Option<String>>,
    /// Those whose names begin with `analysis.`.
    pub analysis: Flat,
}

impl Changes {
    /// Takes those that it can, and notes what is wrong with the others.
    pub fn parse_noting(
        settings: Flat,
        copies: usize,
        warnings: &Warnings,
        obstacles: &mut Obstacles,
    ) -> Result<Changes> {
        let mut changes = Changes::default();
        for (name, value) in settings {
            obstacles.note(changes.add(name, value, copies, warnings).map_err(Failure::into_error))?;
        }
        Ok(changes)
    }

    fn add(&mut self, name: String, value: Json, copies: usize, warnings: &Warnings) -> Result<()> {
        match name.as_str() {
            "split_hot_terms" | "common_filters" => return Err(is_final(&name)),
            Schema::CLOSED => return Err(Failure::illegal(format!("[index.{name}] is set by [_close] and [_open]"))),
            _ if name.contains('*') && value.is_null() => self.keep(name, value)?,
            _ if name.starts_with("analysis.") => drop(self.analysis.insert(name, value)),
            _ if value.is_null() => self.keep(name, value)?,
            "number_of_replicas" => {
                let replicas = copies as u64 - 1;
                if json::count(&name, value)? != replicas {
                    warnings.add(&format!("[index.{name}] is {replicas} here, as each zone holds one copy"));
                }
            }
            "asked.number_of_shards" | "asked.number_of_replicas" => {
                let count = json::count(&name, value)?;
                self.keep(name, count.into())?;
            }
            "max_result_window" => {
                let window = json::count(&name, value)?;
                if window == 0 {
                    return Err(Failure::illegal(format!("[index.{name}] must be at least 1")));
                }
                if window > MAX_RESULT_WINDOW {
                    warnings.add(&format!("[from] + [size] is at most {MAX_RESULT_WINDOW}, whatever [{name}] is"));
                }
                self.keep(name, window.into())?;
            }
            Schema::NESTED_OBJECTS_LIMIT => {
                let limit = json::count(&name, value)?;
                let max = Schema::MAX_NESTED_OBJECTS;
                if limit > max as u64 {
                    warnings.add(&format!("a document has at most {max} nested objects, whatever [{name}] is"));
                }
                self.keep(name, limit.into())?;
            }
            Schema::DOCUMENT_COST_LIMIT => {
                let (limit, least, most) = (json::count(&name, value)?, MAX_NEW_DOCUMENT_COST, MAX_DOCUMENT_COST);
                if !(least..=most).contains(&limit) {
                    return Err(Failure::illegal(format!("[index.{name}] must be from {least} to {most}")));
                }
                self.keep(name, limit.into())?;
            }
            Schema::CHANGES => match value.as_str() {
                Some("none" | "after" | "both") => self.keep(name, value)?,
                _ => return Err(Failure::illegal("[index.changes] must be [none], [after] or [both]")),
            },
            Schema::CHANGES_RETENTION => {
                let seconds = parse_duration(&name, &json::string(&name, value)?)?.as_secs();
                if !(1..=MAX_RETENTION_SECONDS).contains(&seconds) {
                    return Err(Failure::illegal(format!("[index.{name}] must be from 1s to 30d")));
                }
                self.keep(name, format!("{seconds}s").into())?;
            }
            // Indexes, templates and backups of earlier releases may have any value here.
            Schema::GC_DELETES => {
                warnings.add(&format!("[index.{name}] is at least 10m, and a longer time holds for later deletes"));
                self.keep(name, value)?;
            }
            _ if Schema::WRITE_BLOCKS.contains(&name.as_str()) => {
                let is_on = json::flag(&name, value)?;
                self.keep(name, if is_on { true.into() } else { Json::Null })?;
            }
            epochal_dsl::pipeline::DEFAULT_SETTING => {
                let pipeline = json::string(&name, value)?;
                self.keep(name, pipeline.into())?;
            }
            Schema::VECTOR_SPACE => match Space::NAMES.iter().any(|(own, space)| value == *own && space.has_bounds()) {
                true => self.keep(name, value)?,
                false => {
                    return Err(Failure::illegal(format!(
                        "[index.{name}] must be [l2], [cosinesimil] or [innerproduct]"
                    )));
                }
            },
            // Every index can have vectors.
            "knn" if value.is_null() || json::as_flag(&value) == Some(true) => self.keep(name, value)?,
            _ if is_in(&["knn"], &name) && json::as_flag(&value) == Some(false) => {}
            _ if is_in(SWITCHES, &name) && json::as_flag(&value) == Some(false) => {}
            _ if is_in(IDLE_SETTINGS, &name) => {
                warnings.add(&format!("the setting [index.{name}] has no effect here"));
                self.keep(name, value)?;
            }
            // Indexes, templates and backups of earlier releases may have any value here.
            _ if is_in(&[Schema::FIELDS_LIMIT], &name) => {
                let limit = json::count(&name, value.clone()).ok().filter(|_| name == Schema::FIELDS_LIMIT);
                let (least, most) = (Schema::MAX_FIELDS as u64, Schema::MAX_RAISED_FIELDS as u64);
                if !limit.is_some_and(|limit| (least..=most).contains(&limit)) {
                    warnings.add(&format!("the limit on fields is {least}, and [{name}] raises it up to {most}"));
                }
                self.keep(name, limit.map_or(value, Json::from))?;
            }
            "mapping.ignore_malformed" | "mapping.coerce" => {
                let is_on = json::flag(&name, value)?;
                self.keep(name, is_on.into())?;
            }
            _ if name.starts_with("similarity.") => {
                let within = |most: f64| json::number(&name, value.clone()).is_ok_and(|it| (0.0..=most).contains(&it));
                let is_fit = match name.split('.').collect::<Vec<_>>()[1..] {
                    [own, _] if Formula::named(own).is_some() => false,
                    [_, "type"] => value.as_str().and_then(Formula::named).is_some(),
                    [_, "k1"] => within(1e6),
                    [_, "b"] => within(1.0),
                    [_, "discount_overlaps"] => json::as_flag(&value) == Some(true),
                    _ => false,
                };
                if !is_fit {
                    return Err(Failure::illegal(format!(
                        "[index.{name}] set to [{value}] is not supported: a similarity has a [type] of BM25, LegacyBM25 or boolean, a [k1] and a [b]"
                    )));
                }
                self.keep(name, value)?;
            }
            _ => return Err(unsupported(&name)),
        }
        Ok(())
    }

    fn keep(&mut self, name: String, value: Json) -> Result<()> {
        let text = (!value.is_null()).then(|| value.as_str().map_or_else(|| value.to_string(), String::from));
        if name.len() + text.as_ref().map_or(0, String::len) > MAX_SETTING_BYTES {
            return Err(Failure::illegal(format!("[index.{name}] and its value exceed {MAX_SETTING_BYTES} bytes")));
        }
        self.kept.insert(name, text);
        Ok(Schema::check_settings(self.kept.len())?)
    }
}

/// The setting in which a backup records an index's [`AnalysisRules`], by their version. It leaves out those of version 7.
pub const ANALYSIS_RULES: &str = "analysis_rules";

/// The value of that setting.
pub fn saved_rules(rules: AnalysisRules) -> Option<Json> {
    match rules {
        AnalysisRules::V7 => None,
        AnalysisRules::V8 => Some("8".into()),
        AnalysisRules::V10 => Some("10".into()),
        AnalysisRules::V11 => Some("11".into()),
    }
}

/// The rules that a restored index had, so that it finds what it found. `newest` are the newest that the cluster knows.
pub fn restored_rules(saved: Option<Json>, newest: AnalysisRules) -> Result<AnalysisRules> {
    match saved.map(|version| json::count(ANALYSIS_RULES, version)).transpose()? {
        None => Ok(AnalysisRules::V7),
        Some(8) if newest >= AnalysisRules::V8 => Ok(AnalysisRules::V8),
        Some(10) if newest >= AnalysisRules::V10 => Ok(AnalysisRules::V10),
        Some(11) if newest >= AnalysisRules::V11 => Ok(AnalysisRules::V11),
        Some(version) => Err(Failure::illegal(format!(
            "the index's analyzers need cluster version {version}: finish the cluster's upgrade first"
        ))),
    }
}

/// Reads all of an index's `analysis` settings. One that is null is as good as left out.
pub fn analyzers(analysis: Flat, is_restored: bool, rules: AnalysisRules) -> Result<Analyzers> {
    let mut nested = Json::Null;
    for (name, value) in analysis.into_iter().filter(|(_, value)| !value.is_null()) {
        nest(&mut nested, &name, value)?;
    }
    let parse = if is_restored { epochal_source::parse_restored_analyzers } else { epochal_source::parse_analyzers };
    Ok(nested.get("analysis").map_or(Ok(Analyzers::under(rules)), |analysis| parse(analysis, rules))?)
}

/// Something for each name that some refused settings define, so that the mapping can be checked even so.
pub fn stand_ins(analysis: &Flat) -> Analyzers {
    let pipeline = Pipeline {
        char_filters: Vec::new(),
        tokenizer: Tokenizer::Keyword,
        filters: Vec::new(),
        rules: Default::default(),
    };
    let both = Namesakes { analyzer: Some(pipeline.clone()), normalizer: Some(pipeline) };
    let names = analysis.keys().filter_map(|name| name.split('.').nth(2));
    Analyzers { by_name: names.map(|name| (name.into(), both.clone())).collect(), ..Analyzers::default() }
}

/// Whether an index's settings give its fields other defaults than the usual.
pub fn gives_defaults(schema: &Schema) -> bool {
    schema.settings.keys().any(|name| is_in(DEFAULTS_OF_FIELDS, name))
}

/// Refuses parameters that belong to no type, and so would have no effect.
pub fn check_similarities(schema: &Schema) -> std::result::Result<(), Error> {
    let mut names =
        schema.settings.keys().filter_map(|name| Some(name.strip_prefix("similarity.")?.split_once('.')?.0));
    match names.find(|name| schema.similarity_named(name).is_none()) {
        Some(name) => {
            Err(ErrorKind::IllegalArgument.because(format!("Similarity [{name}] must have an associated type")))
        }
        None => Ok(()),
    }
}

/// Settings that define the similarities which a mapping names and a schema lacks, so that the mapping can be read even so.
/// Earlier releases let one be removed from under its fields, which are then scored in the usual way.
pub fn lost_similarities(schema: &Schema, mappings: &Json) -> Vec<(String, String)> {
    let lost = mappings["similarity"].as_str().filter(|name| schema.similarity_named(name).is_none());
    let inner = mappings.as_object().into_iter().flat_map(Map::values).chain(mappings.as_array().into_iter().flatten());
    let own = lost.map(|name| (format!("similarity.{name}.type"), "BM25".into()));
    inner.flat_map(|inner| lost_similarities(schema, inner)).chain(own).collect()
}

/// Drops the settings that were given a null: by their own names, by those of their families, or by patterns.
pub fn reset(settings: &mut Flat, nulls: &BTreeSet<&str>) {
    let patterns = Vec::from_iter(nulls.iter().filter(|name| name.contains('*')).map(|name| Pattern::new(name)));
    settings.retain(|name, _| {
        let mut names = name.match_indices('.').map(|(end, _)| &name[..end]).chain([name.as_str()]);
        !(names.any(|it| nulls.contains(it)) || patterns.iter().any(|pattern| pattern.fits(name)))
    });
}

/// An index's settings as clients see them, nested.
pub fn describe(index: &Index, copies: usize) -> Json {
    let mut all = as_they_are(index, copies);
    let settings = all["index"].as_object_mut().expect("they are an object");
    if let Some(Json::Object(mut asked)) = settings.shift_remove(ASKED) {
        // A copy may have been given a number of its own.
        asked.retain(|name, _| name != "number_of_shards" || index.shards == Sharding::default().shards);
        settings.extend(asked);
    }
    all
}

/// All of an index's settings, nested.
pub fn as_they_are(index: &Index, copies: usize) -> Json {
    let mut settings = json!({
        "number_of_shards": index.shards.to_string(),
        "number_of_replicas": (copies - 1).to_string(),
        "provided_name": index.name,
        "uuid": index.id.0.to_string(),
    });
    if !index.splits_hot_terms {
        settings["split_hot_terms"] = "false".into();
    }
    if let Ok(analysis) = serde_json::from_str(&index.schema.analyzers.definition) {
        settings["analysis"] = analysis;
    }
    for (name, value) in &index.schema.settings {
        insert(&mut settings, name, value.as_str().into());
    }
    json!({"index": settings})
}

/// Those that an index has not been given, and that have an effect.
pub fn defaults(schema: &Schema) -> Json {
    match schema.settings.contains_key("max_result_window") {
        true => json!({}),
        false => json!({"index": {"max_result_window": DEFAULT_RESULT_WINDOW.to_string()}}),
    }
}

/// Reads a list of the names of settings, which may have wildcards.
pub fn patterns(names: &str) -> Result<Vec<Pattern>> {
    Schema::check_settings(names.split(',').count())?;
    Ok(names::patterns(names).map(Pattern::new).collect())
}

/// Those of an index's settings that fit some patterns, nested again or by their dotted names.
pub fn narrow(settings: Json, wanted: &[Pattern], is_flat: bool) -> Json {
    let mut narrowed = json!({});
    for (name, value) in flatten("settings", settings).unwrap_or_default() {
        let name = format!("index.{name}");
        match wanted.iter().any(|pattern| pattern.fits(&name)) {
            true if is_flat => narrowed[name] = value,
            true => insert(&mut narrowed, &name, value),
            false => {}
        }
    }
    narrowed
}

/// Puts a value at its dotted name. Where one setting's name begins another's, the rest of that one stays dotted.
pub fn insert(settings: &mut Json, name: &str, value: Json) {
    const MAX_DEPTH: usize = 8;
    let mut parent = settings;
    let mut rest = name;
    for _ in 0..MAX_DEPTH {
        let Some((first, more)) = rest.split_once('.') else { break };
        if parent.get(first).is_some_and(|taken| !taken.is_object()) {
            break;
        }
        parent = &mut parent[first];
        rest = more;
    }
    parent[rest] = value;
}

/// Undoes [`flatten`] for a setting of the form `analysis.filter.name.option`.
fn nest(settings: &mut Json, name: &str, value: Json) -> Result<()> {
    let [analysis, section, item, option] = name.split('.').collect::<Vec<_>>()[..] else {
        return Err(unsupported(name));
    };
    settings[analysis][section][item][option] = value;
    Ok(())
}

pub fn is_in(families: &[&str], setting: &str) -> bool {
    let mut rests = families.iter().filter_map(|family| setting.strip_prefix(family));
    rests.any(|rest| rest.is_empty() || rest.starts_with('.'))
}

pub fn is_final(name: &str) -> Failure {
    Failure::illegal(format!("[index.{name}] is final, and set when an index is created"))
}

fn unsupported(name: &str) -> Failure {
    Failure::illegal(format!("the setting [index.{name}] is not supported"))
}
