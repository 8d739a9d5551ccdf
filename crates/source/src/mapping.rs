//! Mappings, to and from OpenSearch's JSON.

use crate::templates::Templates;
use crate::value::{coerce, parse_keyword};
use crate::varieties::{self, VARIETIES};
use crate::{Analyzer, Obstacles, date, excerpt};
use epochal_compat::Since;
use epochal_model::{
    Analyzers, Error, ErrorKind, Extent, Field, FieldKind, FieldOption, MappingChange, Schema, UnknownFields, Variety,
    number,
};
use serde_json::{Map, Value as Json, json};

use std::collections::BTreeMap;

type Object = Map<String, Json>;

/// The most parts that a dotted name may have.
pub(crate) const MAX_DEPTH: usize = 20;
const MAX_NESTING: usize = 64;
/// It travels with every epoch that writes to its index.
const MAX_META_BYTES: usize = 16 << 10;

const KINDS: [(&str, FieldKind); 10] = [
    ("text", FieldKind::Text),
    ("keyword", FieldKind::Keyword),
    ("integer", FieldKind::Integer),
    ("long", FieldKind::Long),
    ("unsigned_long", FieldKind::UnsignedLong),
    ("float", FieldKind::Float),
    ("double", FieldKind::Double),
    ("date", FieldKind::Date),
    ("boolean", FieldKind::Boolean),
    ("geo_point", FieldKind::GeoPoint),
];

const FLAT: &str = "flat_object";
const NESTED: &str = "nested";
const SCALED: &str = "scaled_float";
/// Integers of a smaller range, with their bits.
const NARROW: [(&str, u8); 2] = [("short", 16), ("byte", 8)];
const MAX_COPY_TARGETS: usize = 16;
/// Each null in a document becomes as much.
const MAX_NULL_VALUE_BYTES: usize = 64;

const DYNAMIC: [(&str, UnknownFields); 5] = [
    ("true", UnknownFields::Add),
    ("false", UnknownFields::Ignore),
    ("strict", UnknownFields::Refuse),
    ("false_allow_templates", UnknownFields::TemplateOrIgnore),
    ("strict_allow_templates", UnknownFields::TemplateOrRefuse),
];

/// Reads the `mappings` of a request to create an index. Whatever is not supported is an error that names it.
pub fn parse_mapping(mappings: &Json) -> Result<Schema, Error> {
    parse_mapping_with(Analyzers::default(), mappings)
}

/// The same, for an index that defines analyzers.
pub fn parse_mapping_with(analyzers: Analyzers, mappings: &Json) -> Result<Schema, Error> {
    parse_mapping_into(Schema { analyzers, ..Schema::default() }, mappings)
}

/// Reads a request to add to the mapping of an index that has this one.
pub fn parse_mapping_change(schema: &Schema, mappings: &Json) -> Result<MappingChange, Error> {
    let Schema { fields, objects, nested, unknown_fields, unknown_fields_in, templates, meta, options, .. } =
        parse_beside(Some(schema), emptied(schema), mappings)?;
    let unknown_fields = mappings.get("dynamic").map(|_| unknown_fields);
    Ok(MappingChange {
        fields,
        objects,
        nested,
        unknown_fields,
        unknown_fields_in,
        templates: mappings.get("dynamic_templates").map(|_| templates),
        meta: mappings.get("_meta").and(meta),
        options: Since((options != schema.options).then_some(options.0)),
        ..MappingChange::default()
    })
}

/// As in OpenSearch, an index's `default_search` comes before a new field's own `analyzer`. The field is made to say so,
/// since older fields must go on being searched as they were, and an older gateway must search a new one alike.
pub fn prefer_default_search(analyzers: &Analyzers, field: &mut Field) {
    let is_defined = has_default_search(analyzers);
    let is_searched = field.kind == FieldKind::Text && !field.is_of_word_prefixes();
    if is_defined && is_searched && field.analyzer.is_some() && field.search_analyzer().is_none() {
        field.options.push(FieldOption::SearchAnalyzer("default_search".into()));
        field.options.sort_unstable();
    }
}

fn has_default_search(analyzers: &Analyzers) -> bool {
    analyzers.by_name.get("default_search").is_some_and(|named| named.analyzer.is_some())
}

/// The fields that begin or cease to name `default_search`, if an index's new analyzers add or remove it.
pub fn follow_default_search(schema: &Schema, new: &Analyzers) -> Vec<Field> {
    if has_default_search(new) == has_default_search(&schema.analyzers) {
        return Vec::new();
    }
    let named = FieldOption::SearchAnalyzer("default_search".into());
    let updated = |known: &Field| {
        let mut field = known.clone();
        field.options.retain(|option| *option != named);
        prefer_default_search(new, &mut field);
        (field != *known).then_some(field)
    };
    schema.fields.iter().filter(|field| field.analyzer.is_some()).filter_map(updated).collect()
}

/// All of a schema but its fields and objects.
pub(crate) fn emptied(schema: &Schema) -> Schema {
    let mut emptied = schema.clone();
    emptied.truncate(Extent::default());
    emptied
}

/// Reads a mapping into a schema that has only its analyzers and its settings.
pub fn parse_mapping_into(schema: Schema, mappings: &Json) -> Result<Schema, Error> {
    parse_beside(None, schema, mappings)
}

/// The same, for a change to the mapping that is `known`, if any.
fn parse_beside(known: Option<&Schema>, mut schema: Schema, mappings: &Json) -> Result<Schema, Error> {
    let mut obstacles = Obstacles::default();
    for (parameter, value) in as_object(mappings, "mappings")? {
        obstacles.note(read_root_parameter(&mut schema, parameter, value))?;
    }
    if let Some(properties) = mappings.get("properties") {
        add_each(&mut schema, known, "", properties, &mut obstacles)?;
    }
    obstacles.finish().map(|()| schema)
}

fn read_root_parameter(schema: &mut Schema, parameter: &str, value: &Json) -> Result<(), Error> {
    match parameter {
        "properties" => {}
        "_meta" => schema.meta = Some(parse_meta(value)?),
        "dynamic" => schema.unknown_fields = parse_dynamic(value)?,
        "dynamic_templates" => schema.templates = Templates::parse(schema, value)?,
        _ if varieties::read_root_parameter(&mut schema.options.0, parameter, value)? => {}
        _ => return Err(invalid(format!("mapping parameter [{}] is not supported", excerpt(parameter)))),
    }
    Ok(())
}

/// Writes a mapping as OpenSearch does: nested, sorted by name, and without the parameters that have their defaults.
pub fn render_mapping(schema: &Schema) -> Json {
    let mut root = json!({});
    if schema.unknown_fields != UnknownFields::Add {
        root["dynamic"] = dynamic_name(schema.unknown_fields).into();
    }
    if !schema.templates.is_empty() {
        root["dynamic_templates"] = Templates::render(schema);
    }
    if let Some(meta) = schema.meta.as_deref().and_then(|meta| meta.parse().ok()) {
        root["_meta"] = meta;
    }
    varieties::render_root_parameters(&schema.options.0, &mut root);
    if let Some(properties) = render_properties(&Tree::of(schema), "") {
        root["properties"] = properties;
    }
    root
}

/// The name that a key of a document or a mapping stands for. As in OpenSearch, `Item No.` is the field `Item No`.
#[inline]
pub fn field_name(key: &str) -> &str {
    if key.ends_with('.') {
        Some(key.trim_end_matches('.')).filter(|name| !name.is_empty()).unwrap_or(key)
    } else {
        key
    }
}

/// Whether OpenSearch keeps this top-level name for itself.
pub(crate) fn is_metadata(name: &str) -> bool {
    const NAMES: [&str; 9] =
        ["_field_names", "_id", "_ignored", "_index", "_nested_path", "_routing", "_seq_no", "_source", "_version"];
    NAMES.contains(&name)
}

/// The name of a type in a mapping.
pub(crate) fn type_name(field: &Field) -> &'static str {
    if field.flat {
        return FLAT;
    } else if field.is_disabled() {
        return "object";
    } else if let Some(variety) = field.variety() {
        return varieties::name_of(variety);
    } else if field.scaling_factor().is_some() {
        return SCALED;
    } else if let Some((name, _)) = NARROW.into_iter().find(|&(_, bits)| field.bits() == Some(bits)) {
        return name;
    }
    KINDS.iter().find(|(_, other)| *other == field.kind).map_or("", |(name, _)| name)
}

/// The value of `dynamic` in a mapping.
pub(crate) fn dynamic_name(unknown_fields: UnknownFields) -> &'static str {
    DYNAMIC.iter().find(|(_, other)| *other == unknown_fields).map_or("", |(name, _)| name)
}

fn parse_meta(value: &Json) -> Result<String, Error> {
    as_object(value, "_meta")?;
    check_nesting(value, "_meta")?;
    let text = value.to_string();
    if text.len() > MAX_META_BYTES {
        return Err(invalid(format!("[_meta] is limited to {} KB", MAX_META_BYTES >> 10)));
    }
    Ok(text)
}

fn parse_dynamic(value: &Json) -> Result<UnknownFields, Error> {
    let given = show(value);
    DYNAMIC.iter().find(|(name, _)| *name == given).map(|&(_, meaning)| meaning).ok_or_else(|| {
        invalid(format!("[dynamic] must be one of {}, not [{given}]", DYNAMIC.map(|(name, _)| name).join(", ")))
    })
}

/// `prefix` is empty, or an object's path and a dot.
pub(crate) fn add_properties(schema: &mut Schema, prefix: &str, properties: &Json) -> Result<(), Error> {
    let mut obstacles = Obstacles::default();
    add_each(schema, None, prefix, properties, &mut obstacles).and_then(|()| obstacles.finish())
}

fn add_each(
    schema: &mut Schema,
    known: Option<&Schema>,
    prefix: &str,
    properties: &Json,
    obstacles: &mut Obstacles,
) -> Result<(), Error> {
    // PHP writes an empty object so.
    if properties.as_array().is_some_and(Vec::is_empty) {
        return Ok(());
    }
    let properties = obstacles.note(as_object(properties, &format!("{prefix}properties")))?;
    for (key, definition) in properties.into_iter().flatten() {
        let name = format!("{prefix}{}", field_name(key));
        if let Some(Some(inside)) = obstacles.note(add_property(schema, known, &name, definition))? {
            add_each(schema, known, &format!("{name}."), inside, obstacles)?;
        }
    }
    Ok(())
}

/// Gives the properties that are yet to be added inside it.
fn add_property<'a>(
    schema: &mut Schema,
    known: Option<&Schema>,
    name: &str,
    definition: &'a Json,
) -> Result<Option<&'a Json>, Error> {
    check_name(name)?;
    for (dot, _) in name.match_indices('.') {
        add_object(schema, &name[..dot])?;
    }
    let definition = as_object(definition, name)?;
    match definition.get("type") {
        Some(kind) if kind == FLAT => add_flat_object(schema, name, definition)?,
        Some(kind) if kind != "object" && kind != NESTED => add_field(schema, known, name, name, definition)?,
        _ if definition.get("enabled").is_some_and(|it| show(it) == "false") => {
            add_disabled_object(schema, name, definition)?
        }
        None if !definition.contains_key("properties") && !definition.contains_key("dynamic") => {
            return Err(invalid(format!("no type specified for field [{name}]")));
        }
        _ => return define_object(schema, name, definition).map(|()| definition.get("properties")),
    }
    Ok(None)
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
            "type" if value == NESTED && schema.find_nested(name).is_none() => schema.add_nested(name.to_owned())?,
            "type" | "properties" => {}
            "dynamic" => _ = schema.unknown_fields_in.insert(name.to_owned(), parse_dynamic(value)?),
            "include_in_parent" | "include_in_root" if show(value) == "false" => {}
            _ => return Err(unsupported(parameter, name, "object")),
        }
    }
    Ok(())
}

fn add_object(schema: &mut Schema, name: &str) -> Result<(), Error> {
    if !schema.objects.iter().any(|object| object == name) {
        schema.check_room(name)?;
        schema.objects.push(name.to_owned());
    }
    Ok(())
}

/// Its `properties` and its `dynamic` mean nothing, and are not kept.
fn add_disabled_object(schema: &mut Schema, name: &str, definition: &Object) -> Result<(), Error> {
    let is_known = |parameter: &&String| ["type", "enabled", "properties", "dynamic"].contains(&parameter.as_str());
    if let Some(parameter) = definition.keys().find(|parameter| !is_known(parameter)) {
        return Err(unsupported(parameter, name, "object"));
    }
    schema.check_room(name)?;
    schema.fields.push(Field::disabled(name));
    Ok(())
}

fn add_flat_object(schema: &mut Schema, name: &str, definition: &Object) -> Result<(), Error> {
    let parameters = definition.iter().filter(|(parameter, _)| *parameter != "type");
    let parameters =
        String::from_iter(parameters.take(8).map(|(it, value)| format!(" [{} : {}]", excerpt(it), show(value))));
    if !parameters.is_empty() {
        return Err(invalid(format!("Mapping definition for [{name}] has unsupported parameters: {parameters}")));
    }
    schema.check_room(name)?;
    schema.fields.push(Field { flat: true, doc_values: false, ..Field::new(name, FieldKind::Keyword) });
    Ok(())
}

fn add_field(
    schema: &mut Schema,
    known: Option<&Schema>,
    name: &str,
    path: &str,
    definition: &Object,
) -> Result<(), Error> {
    let given = definition.get("type").ok_or_else(|| invalid(format!("no type specified for field [{name}]")))?;
    let types = || {
        let plain = KINDS
            .into_iter()
            .chain([(SCALED, FieldKind::Double)])
            .chain(NARROW.map(|(name, _)| (name, FieldKind::Integer)));
        plain.chain(VARIETIES.map(|(name, kind, _)| (name, kind)))
    };
    let (type_name, kind) = types().find(|(type_name, _)| given == type_name).ok_or_else(|| {
        let supported = Vec::from_iter(types().map(|(type_name, _)| type_name)).join(", ");
        invalid(format!("type [{}] of field [{name}] is not supported; the types are {supported}", show(given)))
    })?;

    let variety = VARIETIES.iter().find(|(name, ..)| *name == type_name).map(|&(.., variety)| variety);
    if variety.is_some_and(|it| it.is_structured() && it != Variety::Vector) && schema.nested_around(path).is_some() {
        return Err(invalid(format!("field [{name}] of type [{type_name}] is not supported in nested objects")));
    }
    let mut field = Field { path: path.into(), ..varieties::new_field(schema, name, kind, variety) };
    let is_vector = variety == Some(Variety::Vector);
    if is_vector {
        crate::vectors::mapping::read(schema, &mut field, definition)?;
    }
    for (parameter, value) in definition.iter().filter(|_| !is_vector) {
        let unfit = |what| invalid(format!("[{parameter}] on field [{name}] must be {what}, not [{}]", show(value)));
        let flag = || show(value).parse().map_err(|_| unfit("true or false"));
        match (parameter.as_str(), kind) {
            _ if varieties::read_parameter(schema, &mut field, parameter, value)? => {}
            ("type", _) => {}
            ("fields", _) if name == path => {}
            ("ignore_z_value", FieldKind::GeoPoint) if flag()? => {}
            ("store", _) => field.stored = flag()?,
            ("index", _) => field.indexed = flag()?,
            ("doc_values", _) if kind != FieldKind::Text || !flag()? => field.doc_values = flag()?,
            ("ignore_above", FieldKind::Keyword) => {
                field.ignore_above = Some(show(value).parse().map_err(|_| unfit("a number of characters"))?);
            }
            ("analyzer" | "search_analyzer", FieldKind::Text) => match Analyzer::named(schema, &show(value)) {
                None => return Err(unfit("built in, or one that the index defines")),
                Some(_) if parameter == "search_analyzer" => {
                    field.options.push(FieldOption::SearchAnalyzer(show(value)))
                }

                Some(_) => field.analyzer = Some(show(value)),
            },
            ("normalizer", FieldKind::Keyword) if value.is_null() => {}
            ("normalizer", FieldKind::Keyword) => match Analyzer::normalizer(schema, &show(value)) {
                None => return Err(unfit("lowercase, or one that the index defines")),
                Some(_) => field.analyzer = Some(show(value)),
            },
            ("format", FieldKind::Date) if value == date::FORMAT => {}
            ("format", FieldKind::Date) => {
                let format = value.as_str().ok_or_else(|| unfit("a string"))?;
                date::check(format)?;
                field.options.push(FieldOption::DateFormat(format.into()));
            }
            ("scaling_factor", _) if type_name == SCALED => {
                let factor = show(value).parse().ok().filter(|factor: &f64| factor.is_normal() && *factor > 0.0);
                let factor = factor.ok_or_else(|| unfit("a positive number"))?;
                field.options.push(FieldOption::ScalingFactor(number::from_f64(factor)));
            }
            ("null_value", _) if value.is_null() => {}
            ("null_value", _) if takes_null_value(kind) => {
                let text = parse_keyword(value).ok().filter(|text| text.len() <= MAX_NULL_VALUE_BYTES);
                let text = text.ok_or_else(|| unfit("a number, a boolean or a short string"))?;
                field.options.push(FieldOption::NullValue(text.into()));
            }
            ("copy_to", _) if name == path => field.options.extend(parse_copy_targets(name, value)?),
            _ => return Err(unsupported(parameter, name, type_name)),
        }
    }
    if type_name == SCALED && field.scaling_factor().is_none() {
        return Err(invalid(format!("field [{name}] of type [{SCALED}] needs a [scaling_factor]")));
    }
    field.options.extend(NARROW.iter().find(|(name, _)| *name == type_name).map(|&(_, bits)| FieldOption::Bits(bits)));
    if let Some(text) = field.null_value().filter(|_| kind != FieldKind::Keyword) {
        coerce(&field, text).map_err(|error| invalid(format!("[null_value] on field [{name}]: {}", error.reason)))?;
    }
    field.options.sort_unstable();
    field.options.dedup();
    let mut generated = varieties::generated(schema, &field);
    // A field that was made without one for its prefixes never gets that, since its documents would be missing from it.
    if let Some(known) = known.filter(|known| !generated.is_empty() && known.find(name).is_some()) {
        generated
            .retain(|it| !it.is_of_any_prefixes() || known.find(&it.name).is_some_and(|it| it.1.is_of_any_prefixes()));
    }
    for field in [field].into_iter().chain(generated) {
        schema.check_room(&field.name)?;
        schema.fields.push(field);
    }

    if let Some(multi_fields) = definition.get("fields").filter(|it| !it.as_array().is_some_and(Vec::is_empty)) {
        for (key, definition) in as_object(multi_fields, &format!("{name}.fields"))? {
            if key.contains('.') || key.trim().is_empty() {
                return Err(invalid(format!("multi-field [{}] of [{name}] needs a name without dots", excerpt(key))));
            }
            let name = format!("{name}.{key}");
            add_field(schema, known, &name, path, as_object(definition, &name)?)?;
        }
    }
    Ok(())
}

fn takes_null_value(kind: FieldKind) -> bool {
    use FieldKind::{Boolean, Date, Double, Float, Integer, Keyword, Long, UnsignedLong};
    matches!(kind, Keyword | Integer | Long | UnsignedLong | Float | Double | Date | Boolean)
}

fn parse_copy_targets(name: &str, value: &Json) -> Result<Vec<FieldOption>, Error> {
    let targets = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    let unfit =
        || invalid(format!("[copy_to] on field [{name}] must be the names of at most {MAX_COPY_TARGETS} fields"));
    if targets.len() > MAX_COPY_TARGETS {
        return Err(unfit());
    }
    let parse = |target: &Json| {
        let target = target.as_str().ok_or_else(unfit)?;
        check_name(target)?;
        Schema::default().check_room(target).map(|()| FieldOption::CopyTo(target.into()))
    };
    targets.iter().map(parse).collect()
}

/// A schema's fields and objects, by the paths that they lie directly under, each with its dot.
struct Tree<'a> {
    schema: &'a Schema,
    children: BTreeMap<&'a str, Vec<(&'a str, Option<&'a Field>)>>,
}

impl Tree<'_> {
    fn of(schema: &Schema) -> Tree<'_> {
        let shown = schema.fields.iter().filter(|field| !field.variety().is_some_and(Variety::is_generated));
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for (name, field) in shown.map(|it| (&it.name, Some(it))).chain(schema.objects.iter().map(|it| (it, None))) {
            children.entry(&name[..name.rfind('.').map_or(0, |dot| dot + 1)]).or_default().push((name.as_str(), field));
        }
        Tree { schema, children }
    }
}

fn render_properties(tree: &Tree, prefix: &str) -> Option<Json> {
    let render = |&(name, field): &(&str, Option<&Field>)| {
        (name[prefix.len()..].to_owned(), field.map_or_else(|| render_object(tree, name), |it| render_field(tree, it)))
    };
    let mut properties: Object = tree.children.get(prefix)?.iter().map(render).collect();
    properties.sort_keys();
    Some(properties.into())
}

fn render_object(tree: &Tree, path: &str) -> Json {
    let schema = tree.schema;
    let properties = render_properties(tree, &format!("{path}."));
    let mut definition = match (schema.find_nested(path), &properties) {
        (Some(_), _) => json!({"type": NESTED}),
        (None, None) => json!({"type": "object"}),
        (None, Some(_)) => json!({}),
    };
    if let Some(&rule) = schema.unknown_fields_in.get(path) {
        definition["dynamic"] = dynamic_name(rule).into();
    }
    if let Some(properties) = properties {
        definition["properties"] = properties;
    }
    definition
}

fn render_field(tree: &Tree, field: &Field) -> Json {
    let mut definition = json!({"type": type_name(field)});
    if field.is_disabled() {
        definition["enabled"] = false.into();
        return definition;
    }
    if let Some(text) = field.null_value() {
        let is_text = matches!(field.kind, FieldKind::Keyword | FieldKind::Date);
        // As a number it would go through a double, which cannot hold every long.
        let means_the_same = |number: &Json| coerce(field, &number.to_string()) == coerce(field, text);
        definition["null_value"] =
            text.parse().ok().filter(|it| !is_text && means_the_same(it)).unwrap_or_else(|| Json::from(text));
    }
    let usual = varieties::new_field(tree.schema, "", field.kind, field.variety());
    if field.indexed != usual.indexed {
        definition["index"] = field.indexed.into();
    }
    if field.doc_values != usual.doc_values && !field.flat {
        definition["doc_values"] = field.doc_values.into();
    }
    if field.stored {
        definition["store"] = true.into();
    }
    if let Some(limit) = field.ignore_above {
        definition["ignore_above"] = limit.into();
    }
    if let Some(factor) = field.scaling_factor() {
        definition["scaling_factor"] = factor.into();
    }
    if let Some(format) = field.date_format() {
        definition["format"] = format.into();
    }
    if field.copy_targets().next().is_some() {
        definition["copy_to"] = field.copy_targets().collect();
    }
    let analyzer = if field.kind == FieldKind::Keyword { "normalizer" } else { "analyzer" };
    for (parameter, name) in [(analyzer, field.analyzer.as_deref()), ("search_analyzer", field.search_analyzer())] {
        if let Some(name) = name {
            definition[parameter] = name.into();
        }
    }
    varieties::render_parameters(tree.schema, field, &mut definition);
    if let Some(multi_fields) = render_properties(tree, &format!("{}.", field.name)) {
        definition["fields"] = multi_fields;
    }
    definition
}

/// For JSON that is kept as it was given. Descriptions and backups wrap it in more, and must stay within what parsers take.
pub(crate) fn check_nesting(value: &Json, name: &str) -> Result<(), Error> {
    fn depth(value: &Json) -> usize {
        match value {
            Json::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
            Json::Object(members) => 1 + members.values().map(depth).max().unwrap_or(0),
            _ => 0,
        }
    }
    if depth(value) > MAX_NESTING {
        return Err(invalid(format!("[{name}] is limited to {MAX_NESTING} levels of nesting")));
    }
    Ok(())
}

pub(crate) fn as_object<'a>(value: &'a Json, name: &str) -> Result<&'a Object, Error> {
    value.as_object().ok_or_else(|| invalid(format!("[{name}] must be an object, not [{}]", show(value))))
}

/// A value without its quotes. OpenSearch takes `"false"` for `false`, and `"256"` for `256`.
pub(crate) fn show(value: &Json) -> String {
    excerpt(&value.as_str().map_or_else(|| value.to_string(), str::to_owned)).into_owned()
}

pub(crate) fn unsupported(parameter: &str, name: &str, type_name: &str) -> Error {
    invalid(format!("parameter [{}] on field [{name}] of type [{type_name}] is not supported", excerpt(parameter)))
}

pub(crate) fn invalid(reason: String) -> Error {
    ErrorKind::IllegalArgument.because(reason)
}
