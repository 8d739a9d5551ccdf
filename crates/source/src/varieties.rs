//! The [varieties](Variety) of field, and their parameters.
use crate::mapping::{as_object, invalid, show};
use crate::structured::{contexts_of, max_input_length};
use crate::{ADDRESS_ORDER, Analyzer, date, excerpt};
use epochal_model::{Error, Field, FieldKind, FieldOption, MappingOptions, Schema, SourceFilter, Variety};
use serde_json::{Value as Json, json};

pub(crate) const VARIETIES: [(&str, FieldKind, Variety); 10] = [
    ("binary", FieldKind::Keyword, Variety::Binary),
    ("wildcard", FieldKind::Keyword, Variety::Wildcard),
    ("ip", FieldKind::Keyword, Variety::Ip),
    ("match_only_text", FieldKind::Text, Variety::MatchOnlyText),
    ("search_as_you_type", FieldKind::Text, Variety::SearchAsYouType(3)),
    ("half_float", FieldKind::Float, Variety::HalfFloat),
    ("rank_feature", FieldKind::Long, Variety::RankFeature),
    ("rank_features", FieldKind::Long, Variety::RankFeatures),
    ("completion", FieldKind::Long, Variety::Completion),
    (crate::vectors::mapping::TYPE, FieldKind::Long, Variety::Vector),
];
const MAX_CONTEXTS: usize = 10;
const MAX_LISTED: usize = 256;
const MAX_LISTED_BYTES: usize = 255;

pub(crate) fn name_of(variety: Variety) -> &'static str {
    let variety = match variety {
        Variety::IpOrder => Variety::Ip,
        Variety::SearchAsYouType(_) | Variety::Shingles(_) | Variety::Prefixes(_) => Variety::SearchAsYouType(3),
        other => other,
    };
    VARIETIES.iter().find(|(.., other)| *other == variety).map_or("", |(name, ..)| name)
}

/// A field with the defaults of its type and of its index.
pub(crate) fn new_field(schema: &Schema, name: &str, kind: FieldKind, variety: Option<Variety>) -> Field {
    let mut field = Field::new(name, kind);
    field.options.extend(variety.map(FieldOption::Variety));
    field.indexed = variety != Some(Variety::Binary);
    field.doc_values &=
        !matches!(variety, Some(Variety::Binary | Variety::RankFeature | Variety::RankFeatures | Variety::Vector));
    field.analyzer = (variety == Some(Variety::Completion)).then(|| "simple".into());
    let switched_on = schema.switches_for(&field).filter(|(_, is_on)| *is_on);
    field.options.extend(Vec::from_iter(switched_on.map(|(option, _)| option)));
    field
}

/// Takes a parameter of a field, and tells whether it was one of these.
pub(crate) fn read_parameter(schema: &Schema, field: &mut Field, parameter: &str, value: &Json) -> Result<bool, Error> {
    let name = field.name.clone();
    let unfit = |what| invalid(format!("[{parameter}] on field [{name}] must be {what}, not [{}]", show(value)));
    let (variety, is_text) = (field.variety(), field.kind == FieldKind::Text);
    let switch = match (parameter, variety) {
        ("ignore_malformed", _) if field.may_be_malformed() => Some((FieldOption::IgnoreMalformed, true)),
        ("coerce", _) if field.is_plain_number() => Some((FieldOption::NoCoercion, false)),
        ("norms", _) if is_text => Some((FieldOption::NoNorms, false)),
        ("index_phrases", _) if is_text => Some((FieldOption::IndexPhrases, true)),
        ("positive_score_impact", Some(Variety::RankFeature | Variety::RankFeatures)) => {
            Some((FieldOption::NegativeImpact, false))
        }
        ("preserve_separators", Some(Variety::Completion)) => Some((FieldOption::NoSeparators, false)),
        ("preserve_position_increments", Some(Variety::Completion)) => Some((FieldOption::NoGaps, false)),
        _ => None,
    };
    if let Some((option, meant)) = switch {
        let given: bool = show(value).parse().map_err(|_| unfit("true or false"))?;
        field.options.retain(|other| *other != option);
        field.options.extend((given == meant).then_some(option));
        return Ok(true);
    }
    match (parameter, variety) {
        // Where it says nothing new it is not kept.
        ("similarity", _) if value.is_null() || value == "BM25" && schema.similarity_named("default").is_none() => {}
        ("similarity", _) if is_text || field.kind == FieldKind::Keyword => {
            schema
                .similarity_named(&show(value))
                .ok_or_else(|| unfit("BM25, boolean, or one that the index defines"))?;
            field.options.push(FieldOption::Similarity(show(value)));
        }
        ("index_options", _) if is_text && value == "docs" => field.options.push(FieldOption::NoFrequencies),
        ("term_vector", _) if is_text => field.options.push(FieldOption::TermVector(show(value))),
        ("index_prefixes", None) if is_text && value.is_null() => {}
        ("index_prefixes", None) if is_text => {
            let is_plain = as_object(value, parameter)?.keys().all(|key| ["min_chars", "max_chars"].contains(&&**key));
            let length = |key, usual| value.get(key).map_or(Some(usual), |it| show(it).parse::<u8>().ok());
            let (min, max) = (length("min_chars", 2).zip(length("max_chars", 5)))
                .filter(|&(min, max)| is_plain && 0 < min && min <= max && max < 20)
                .ok_or_else(|| unfit("a [min_chars] and a [max_chars], in that order from 1 to 19"))?;
            field.options.push(FieldOption::IndexPrefixes(min, max));
        }
        ("max_shingle_size", Some(Variety::SearchAsYouType(_))) => {
            let size =
                show(value).parse().ok().filter(|size| (2..=4).contains(size)).ok_or_else(|| unfit("2, 3 or 4"))?;
            field.options.retain(|option| !matches!(option, FieldOption::Variety(_)));
            field.options.push(FieldOption::Variety(Variety::SearchAsYouType(size)));
        }
        ("doc_values", Some(Variety::SearchAsYouType(_))) if show(value) == "false" => {}
        ("max_input_length", Some(Variety::Completion)) => {
            let length = show(value).parse().ok().filter(|&length| length > 0).ok_or_else(|| unfit("above 0"))?;
            field.options.extend((length != max_input_length(field)).then_some(FieldOption::MaxInputLength(length)));
        }
        ("analyzer" | "search_analyzer", Some(Variety::Completion)) => {
            Analyzer::named(schema, &show(value)).ok_or_else(|| unfit("built in, or one that the index defines"))?;
            match parameter {
                "analyzer" => field.analyzer = Some(show(value)),
                _ => field.options.push(FieldOption::SearchAnalyzer(show(value))),
            }
        }
        ("contexts", Some(Variety::Completion)) => {
            let contexts = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
            for context in contexts {
                let is_plain =
                    as_object(context, parameter)?.keys().all(|key| ["name", "type", "path"].contains(&&**key));
                let is_category = context["type"].as_str().is_some_and(|kind| kind.eq_ignore_ascii_case("category"));
                if !(is_plain && is_category && context["name"].is_string()) || contexts.len() > MAX_CONTEXTS {
                    return Err(unfit("a few, each with a name and the type [category]"));
                }
                field.options.push(FieldOption::Context(show(&context["name"]), context.get("path").map(show)));
            }
        }
        ("fields" | "type", _) => return Ok(false),
        ("index", Some(Variety::Binary)) | ("normalizer" | "ignore_above", Some(Variety::Binary | Variety::Ip)) => {
            return Err(crate::mapping::unsupported(parameter, &name, variety.map_or("", name_of)));
        }
        (_, Some(variety)) if variety.is_structured() => {
            return Err(crate::mapping::unsupported(parameter, &name, name_of(variety)));
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// The multi-fields that come with a field.
pub(crate) fn generated(schema: &Schema, parent: &Field) -> Vec<Field> {
    let child = |name: &str, variety| {
        let mut field = Field { name: format!("{}.{name}", parent.name), stored: false, ..parent.clone() };
        field.options.retain(|option| !matches!(option, FieldOption::Variety(_) | FieldOption::CopyTo(_)));
        field.options.push(FieldOption::Variety(variety));
        field.options.sort_unstable();
        field
    };
    match parent.variety() {
        Some(Variety::Ip) => vec![Field { indexed: false, doc_values: true, ..child(ADDRESS_ORDER, Variety::IpOrder) }],
        Some(Variety::SearchAsYouType(most)) => {
            let prefixes = schema.analyzers.are_of_version_10.0.then(|| {
                let mut field = child("_index_prefix", Variety::Prefixes(most));
                field.options.retain(|option| *option != FieldOption::NoNorms);
                field.options.push(FieldOption::NoNorms);
                field.options.sort_unstable();
                field
            });
            (2..=most).map(|size| child(&format!("_{size}gram"), Variety::Shingles(size))).chain(prefixes).collect()
        }
        // The records of nested objects have every word, and the words of an older index are fixed.
        None if parent.indexed
            && schema.analyzers.are_of_version_10.0
            && schema.nested_around(&parent.path).is_none() =>
        {
            let prefixes = parent.index_prefixes().map(|(min, max)| {
                let mut field = child("_index_prefix", Variety::WordPrefixes(min, max));
                field.options.retain(|option| matches!(option, FieldOption::Variety(_) | FieldOption::NullValue(_)));
                field
            });
            prefixes.into_iter().collect()
        }
        _ => Vec::new(),
    }
}

/// Whether a text would get other prefixes than it has, were it made anew with its present `index_prefixes`.
pub fn has_late_prefixes(schema: &Schema, text: &Field) -> bool {
    let is_missing = |wanted: &Field| schema.find(&wanted.name).is_none_or(|(_, it)| it.variety() != wanted.variety());
    text.index_prefixes().is_some() && generated(schema, text).iter().any(is_missing)
}

/// Adds to a field's definition what [`read_parameter`] takes, and removes what its type implies.
pub(crate) fn render_parameters(schema: &Schema, field: &Field, definition: &mut Json) {
    let usual = new_field(schema, "", field.kind, field.variety());
    let switches = [
        ("ignore_malformed", FieldOption::IgnoreMalformed, true),
        ("coerce", FieldOption::NoCoercion, false),
        ("norms", FieldOption::NoNorms, false),
        ("index_phrases", FieldOption::IndexPhrases, true),
        ("positive_score_impact", FieldOption::NegativeImpact, false),
    ];
    for (parameter, option, meant) in switches.iter().filter(|(_, it, _)| field.has(it) != usual.has(it)) {
        definition[parameter] = (field.has(option) == *meant).into();
    }
    for option in &field.options {
        match option {
            FieldOption::Similarity(name) => definition["similarity"] = name.as_str().into(),
            FieldOption::TermVector(parts) => definition["term_vector"] = parts.as_str().into(),
            FieldOption::NoFrequencies => definition["index_options"] = "docs".into(),
            FieldOption::IndexPrefixes(min, max) => {
                definition["index_prefixes"] = json!({"min_chars": min, "max_chars": max});
            }
            FieldOption::Variety(Variety::SearchAsYouType(size)) => {
                definition["doc_values"] = false.into();
                definition["max_shingle_size"] = (*size).into();
            }
            FieldOption::Variety(Variety::Completion) => {
                definition["preserve_separators"] = (!field.has(&FieldOption::NoSeparators)).into();
                definition["preserve_position_increments"] = (!field.has(&FieldOption::NoGaps)).into();
                definition["max_input_length"] = max_input_length(field).into();
            }
            FieldOption::Vector(options) => crate::vectors::mapping::render(&options.0, definition),
            FieldOption::Context(..) => {
                let context = |(name, path): (&str, Option<&str>)| match path {
                    Some(path) => json!({"name": name, "type": "CATEGORY", "path": path}),
                    None => json!({"name": name, "type": "CATEGORY"}),
                };
                definition["contexts"] = contexts_of(field).map(context).collect();
            }
            _ => {}
        }
    }
}

/// Takes a parameter of a whole mapping, and tells whether it was one of these.
pub(crate) fn read_root_parameter(options: &mut MappingOptions, parameter: &str, value: &Json) -> Result<bool, Error> {
    let flag = |value| show(value).parse::<bool>().map_err(|_| invalid(format!("[{parameter}] must be true or false")));
    let strings = |value: &Json| {
        let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
        let string = |item: &Json| item.as_str().filter(|it| it.len() <= MAX_LISTED_BYTES).map(String::from);
        let strings = items.iter().map(string).collect::<Option<Vec<_>>>().filter(|it| it.len() <= MAX_LISTED);
        strings.ok_or_else(|| invalid(format!("[{parameter}] takes at most {MAX_LISTED} short strings")))
    };
    match parameter {
        "date_detection" => options.ignores_dates = !flag(value)?,
        "numeric_detection" => options.detects_numbers = flag(value)?,
        "dynamic_date_formats" => {
            let formats = strings(value)?;
            formats.iter().try_for_each(|format| date::check(format))?;
            options.date_formats = Some(formats);
        }
        "_routing" => {
            for (key, value) in as_object(value, parameter)? {
                match key.as_str() {
                    "required" => options.requires_routing.0 = flag(value)?,
                    _ => return Err(invalid(format!("[{}] in [_routing] is not supported", excerpt(key)))),
                }
            }
        }
        "_source" => {
            let (mut is_enabled, mut includes, mut excludes) = (true, Vec::new(), Vec::new());
            for (key, value) in as_object(value, parameter)? {
                match key.as_str() {
                    "enabled" => is_enabled = flag(value)?,
                    "includes" => includes = strings(value)?,
                    "excludes" => excludes = strings(value)?,
                    _ => return Err(invalid(format!("[{}] in [_source] is not supported", excerpt(key)))),
                }
            }
            options.source = match (is_enabled, includes.len() + excludes.len()) {
                (false, _) => SourceFilter::Nothing,
                (true, 0) => SourceFilter::All,
                (true, _) => SourceFilter::Paths { includes, excludes },
            };
        }
        _ => return Ok(false),
    }
    Ok(true)
}

pub(crate) fn render_root_parameters(options: &MappingOptions, root: &mut Json) {
    match &options.source {
        SourceFilter::All => {}
        SourceFilter::Nothing => root["_source"] = json!({"enabled": false}),
        SourceFilter::Paths { includes, excludes } => {
            let lists = [("includes", includes), ("excludes", excludes)].into_iter().filter(|(_, it)| !it.is_empty());
            root["_source"] = lists.map(|(key, list)| (key, list.clone())).collect();
        }
    }
    if let Some(formats) = &options.date_formats {
        root["dynamic_date_formats"] = formats.clone().into();
    }
    if options.requires_routing.0 {
        root["_routing"] = json!({"required": true});
    }
    if options.ignores_dates {
        root["date_detection"] = false.into();
    }
    if options.detects_numbers {
        root["numeric_detection"] = true.into();
    }
}
