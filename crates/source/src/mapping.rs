//! Mappings, to and from OpenSearch's JSON.

use crate::{Analyzer, date, excerpt};
use epochal_model::{Analyzers, Error, ErrorKind, Field, FieldKind, Schema, UnknownFields};
use serde_json::{Map, Value as Json, json};

type Object = Map<String, Json>;

/// Counts objects and multi-fields too, as OpenSearch's `total_fields` limit does.
const MAX_FIELDS: usize = 1000;
/// The most parts that a dotted name may have.
const MAX_DEPTH: usize = 20;

const KINDS: [(&str, FieldKind); 8] = [
    ("text", FieldKind::Text),
    ("keyword", FieldKind::Keyword),
    ("integer", FieldKind::Integer),
    ("long", FieldKind::Long),
    ("float", FieldKind::Float),
    ("double", FieldKind::Double),
    ("date", FieldKind::Date),
    ("boolean", FieldKind::Boolean),
];

/// Reads the `mappings` of a request to create an index. Whatever is not supported is an error that names it.
pub fn parse_mapping(mappings: &Json) -> Result<Schema, Error> {
    parse_mapping_with(Analyzers::default(), mappings)
}

/// The same, for an index that defines analyzers.
pub fn parse_mapping_with(analyzers: Analyzers, mappings: &Json) -> Result<Schema, Error> {
    let root = as_object(mappings, "mappings")?;
    if let Some(parameter) = root.keys().find(|key| !matches!(key.as_str(), "dynamic" | "properties")) {
        return Err(invalid(format!("mapping parameter [{}] is not supported", excerpt(parameter))));
    }
    let unknown_fields = root.get("dynamic").map(parse_dynamic).transpose()?.unwrap_or_default();
    let mut schema = Schema { unknown_fields, analyzers, ..Schema::default() };
    if let Some(properties) = root.get("properties") {
        add_properties(&mut schema, "", properties)?;
    }
    Ok(schema)
}

/// Writes a mapping as OpenSearch does: nested, sorted by name, and without the parameters that have their defaults.
pub fn render_mapping(schema: &Schema) -> Json {
    let dynamic = match schema.unknown_fields {
        UnknownFields::Refuse => "strict",
        UnknownFields::Ignore => "false",
    };
    let mut root = json!({"dynamic": dynamic});
    if let Some(properties) = render_properties(schema, "") {
        root["properties"] = properties;
    }
    root
}

/// Whether OpenSearch keeps this top-level name for itself.
pub(crate) fn is_metadata(name: &str) -> bool {
    const NAMES: [&str; 9] =
        ["_field_names", "_id", "_ignored", "_index", "_nested_path", "_routing", "_seq_no", "_source", "_version"];
    NAMES.contains(&name)
}

/// The name of a type in a mapping.
pub(crate) fn type_name(kind: FieldKind) -> &'static str {
    KINDS.iter().find(|(_, other)| *other == kind).map_or("", |(name, _)| name)
}

fn parse_dynamic(value: &Json) -> Result<UnknownFields, Error> {
    match value {
        _ if value == "strict" => Ok(UnknownFields::Refuse),
        _ if value == false || value == "false" => Ok(UnknownFields::Ignore),
        _ => Err(invalid(format!(
            "[dynamic] set to [{}] is not supported: map every field, and use \"strict\" to refuse any others or \
             false to keep them unsearched",
            show(value)
        ))),
    }
}

/// `prefix` is empty, or an object's path and a dot.
fn add_properties(schema: &mut Schema, prefix: &str, properties: &Json) -> Result<(), Error> {
    for (key, definition) in as_object(properties, &format!("{prefix}properties"))? {
        let name = format!("{prefix}{key}");
        check_name(&name)?;
        for (dot, _) in name.match_indices('.') {
            add_object(schema, &name[..dot])?;
        }
        let definition = as_object(definition, &name)?;
        match definition.get("type") {
            Some(kind) if kind != "object" => add_field(schema, &name, &name, definition)?,
            None if !definition.contains_key("properties") && !definition.contains_key("dynamic") => {
                return Err(invalid(format!("no type specified for field [{name}]")));
            }
            _ => define_object(schema, &name, definition)?,
        }
    }
    Ok(())
}

fn check_name(name: &str) -> Result<(), Error> {
    let problem = if name.split('.').any(|part| part.trim().is_empty()) {
        "has an empty part".to_owned()
    } else if name.split('.').count() > MAX_DEPTH {
        format!("exceeds the mapping depth limit of [{MAX_DEPTH}]")
    } else if name.split('.').next().is_some_and(is_metadata) {
        "is that of a metadata field".to_owned()
    } else {
        return Ok(());
    };
    Err(invalid(format!("field name [{}] {problem}", excerpt(name))))
}

fn define_object(schema: &mut Schema, name: &str, definition: &Object) -> Result<(), Error> {
    add_object(schema, name)?;
    for (parameter, value) in definition {
        match parameter.as_str() {
            "type" => {}
            "properties" => add_properties(schema, &format!("{name}."), value)?,
            "dynamic" if parse_dynamic(value)? == schema.unknown_fields => {}
            "dynamic" => {
                return Err(invalid(format!("[dynamic] on object [{name}] is not supported unless it is the index's")));
            }
            _ => return Err(unsupported(parameter, name, "object")),
        }
    }
    Ok(())
}

fn add_object(schema: &mut Schema, name: &str) -> Result<(), Error> {
    if !schema.objects.iter().any(|object| object == name) {
        check_room(schema, name)?;
        schema.objects.push(name.to_owned());
    }
    Ok(())
}

fn add_field(schema: &mut Schema, name: &str, path: &str, definition: &Object) -> Result<(), Error> {
    let given = definition.get("type").ok_or_else(|| invalid(format!("no type specified for field [{name}]")))?;
    let &(type_name, kind) = KINDS.iter().find(|(type_name, _)| given == type_name).ok_or_else(|| {
        let supported = KINDS.map(|(type_name, _)| type_name).join(", ");
        invalid(format!("type [{}] of field [{name}] is not supported; the types are {supported}", show(given)))
    })?;

    let mut field = Field { path: path.into(), ..Field::new(name, kind) };
    for (parameter, value) in definition {
        let unfit = |what| invalid(format!("[{parameter}] on field [{name}] must be {what}, not [{}]", show(value)));
        let flag = || show(value).parse().map_err(|_| unfit("true or false"));
        match (parameter.as_str(), kind) {
            ("type", _) => {}
            ("fields", _) if name == path => {}
            ("index", _) => field.indexed = flag()?,
            ("doc_values", _) if kind != FieldKind::Text || !flag()? => field.doc_values = flag()?,
            ("ignore_above", FieldKind::Keyword) => {
                field.ignore_above = Some(show(value).parse().map_err(|_| unfit("a number of characters"))?);
            }
            ("analyzer" | "search_analyzer", FieldKind::Text) => match Analyzer::named(schema, &show(value)) {
                None => return Err(unfit("standard, english or one that the index defines")),
                Some(_) if parameter == "search_analyzer" => field.search_analyzer = Some(show(value)),
                Some(analyzer) if analyzer.has_synonyms() => {
                    return Err(unfit("one without synonyms, which belong in its [search_analyzer]"));
                }
                Some(_) => field.analyzer = Some(show(value)),
            },
            ("format", FieldKind::Date) if value == date::FORMAT => {}
            _ => return Err(unsupported(parameter, name, type_name)),
        }
    }
    check_room(schema, name)?;
    schema.fields.push(field);

    if let Some(multi_fields) = definition.get("fields") {
        for (key, definition) in as_object(multi_fields, &format!("{name}.fields"))? {
            if key.contains('.') || key.trim().is_empty() {
                return Err(invalid(format!("multi-field [{}] of [{name}] needs a name without dots", excerpt(key))));
            }
            let name = format!("{name}.{key}");
            add_field(schema, &name, path, as_object(definition, &name)?)?;
        }
    }
    Ok(())
}

/// Checks that the schema can take one more field or object, of this name.
fn check_room(schema: &Schema, name: &str) -> Result<(), Error> {
    if schema.find(name).is_some() || schema.objects.iter().any(|object| object == name) {
        Err(invalid(format!("[{name}] is defined twice, or as both a field and an object")))
    } else if schema.fields.len() + schema.objects.len() >= MAX_FIELDS {
        Err(invalid(format!("the limit of total fields [{MAX_FIELDS}] has been exceeded")))
    } else {
        Ok(())
    }
}

fn render_properties(schema: &Schema, prefix: &str) -> Option<Json> {
    let fields =
        schema.fields.iter().filter_map(|field| Some((child(prefix, &field.name)?, render_field(schema, field))));
    let objects = schema.objects.iter().filter_map(|object| {
        let key = child(prefix, object)?;
        let properties = render_properties(schema, &format!("{object}."));
        Some((key, properties.map_or(json!({"type": "object"}), |properties| json!({"properties": properties}))))
    });
    let mut properties: Object = fields.chain(objects).collect();
    properties.sort_keys();
    (!properties.is_empty()).then_some(properties.into())
}

fn render_field(schema: &Schema, field: &Field) -> Json {
    let mut definition = json!({"type": type_name(field.kind)});
    if !field.indexed {
        definition["index"] = false.into();
    }
    if !field.doc_values && field.kind != FieldKind::Text {
        definition["doc_values"] = false.into();
    }
    if let Some(limit) = field.ignore_above {
        definition["ignore_above"] = limit.into();
    }
    for (parameter, name) in [("analyzer", &field.analyzer), ("search_analyzer", &field.search_analyzer)] {
        if let Some(name) = name {
            definition[parameter] = name.as_str().into();
        }
    }
    if let Some(multi_fields) = render_properties(schema, &format!("{}.", field.name)) {
        definition["fields"] = multi_fields;
    }
    definition
}

/// The last part of a name that lies directly under `prefix`.
fn child(prefix: &str, name: &str) -> Option<String> {
    name.strip_prefix(prefix).filter(|rest| !rest.contains('.')).map(str::to_owned)
}

pub(crate) fn as_object<'a>(value: &'a Json, name: &str) -> Result<&'a Object, Error> {
    value.as_object().ok_or_else(|| invalid(format!("[{name}] must be an object, not [{}]", show(value))))
}

/// A value without its quotes. OpenSearch takes `"false"` for `false`, and `"256"` for `256`.
pub(crate) fn show(value: &Json) -> String {
    excerpt(&value.as_str().map_or_else(|| value.to_string(), str::to_owned)).into_owned()
}

fn unsupported(parameter: &str, name: &str, type_name: &str) -> Error {
    invalid(format!("parameter [{}] on field [{name}] of type [{type_name}] is not supported", excerpt(parameter)))
}

pub(crate) fn invalid(reason: String) -> Error {
    ErrorKind::IllegalArgument.because(reason)
}
