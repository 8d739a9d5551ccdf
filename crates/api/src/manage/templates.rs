//! Index templates: `_index_template`, and the older `_template`.

use super::definition::{Definition, Draft};
use super::{alias_definitions, settings};
use crate::names::{self, work_of_matching};
use crate::reply::Reply;
use crate::request::Request;
use crate::warnings::Warnings;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_model::{
    AnalysisRules, ErrorKind, IndexTemplate, Pattern, TemplateKind, check_alias_name, check_index_name,
};
use serde_json::{Map, Value as Json, json};
use std::sync::Arc;

const MAX_PATTERNS: usize = 16;
const MAX_PATTERN_BYTES: usize = 255;
/// Showing a template is like scanning so many bytes for each of its own.
const WORK_FOR_A_BYTE: usize = 30;
/// A restore gives in it the `analysis_rules` that a template was saved with. The backups of earlier releases have none.
pub const SAVED_RULES_HEADER: &str = "epochal-saved-rules";
/// A restore sends it for a template that was saved with `ignores_routing`.
pub const IGNORES_ROUTING_HEADER: &str = "epochal-ignores-routing";

pub async fn put(mut request: Request<'_>, kind: TemplateKind, name: &str) -> Result<Reply> {
    let must_be_new = request.params.flag("create")?.unwrap_or(false);
    let template = read(&mut request, kind, name).await?;
    request.gateway.put_template(template, must_be_new, request.terms()?, request.deadline.left()).await?;
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

/// The template that a request is to store.
pub async fn read(request: &mut Request<'_>, kind: TemplateKind, name: &str) -> Result<IndexTemplate> {
    check_index_name(name).map_err(|error| Failure::bad_request("invalid_index_template_exception", error.reason))?;
    let mut body = request.object("index template")?;
    let patterns = json::strings("index_patterns", body.require("index_patterns")?)?;
    if !(1..=MAX_PATTERNS).contains(&patterns.len()) || patterns.iter().any(|it| it.len() > MAX_PATTERN_BYTES) {
        let reason = format!("[index_patterns] needs 1 to {MAX_PATTERNS} patterns of up to {MAX_PATTERN_BYTES} bytes");
        return Err(Failure::illegal(reason));
    }
    let mut shown = json!({"index_patterns": patterns});
    if let Some(version) = body.read("version", json::count)? {
        shown["version"] = version.into();
    }
    let (priority, mut draft) = match kind {
        TemplateKind::Composable => take_composable(&mut body, &mut shown)?,
        TemplateKind::Legacy => {
            let order = body.read("order", json::count)?.unwrap_or(0);
            shown["order"] = order.into();
            let draft = Draft::take(&mut body)?;
            let empty = ["settings", "mappings", "aliases"].map(|part| (part.to_owned(), json!({})));
            empty.into_iter().chain(describe(&draft)).for_each(|(part, value)| shown[part] = value);
            (order, draft)
        }
    };
    body.finish()?;
    request.params.ignore(&["cause", "cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;

    super::versions::check_draft(request, &draft).await?;
    let mut rules = request.analysis_rules().await?;
    let mut ignores_routing = false;
    if request.is_restoring() {
        // A release that saved no rules kept no `_routing` either.
        ignores_routing =
            request.headers.contains_key(IGNORES_ROUTING_HEADER) || !request.headers.contains_key(SAVED_RULES_HEADER);
        let saved = request.headers.get(SAVED_RULES_HEADER).map(|it| String::from_utf8_lossy(it.as_bytes()));
        rules = match saved.as_deref() {
            // Release 0.10 saved its own rules as those of version 8.
            None | Some("7" | "8") => rules.min(AnalysisRules::V10),
            Some(version) => settings::restored_rules(Some(version.into()), rules)?,
        };
        if let Some(saved) = saved {
            draft.rules = Some(if saved == "7" { AnalysisRules::V7 } else { rules });
        } else if let Some(present) =
            fitting(request, kind, name, request.gateway.templates(request.deadline.left()).await?)?.pop()
        {
            keep_what_was_not_saved(&mut draft, &draft_of(request, &present)?);
            ignores_routing &= !present.schema.options.0.requires_routing.0;
        }
        draft = as_it_was_taken(draft, request.gateway.copies(), rules);
    } else {
        request.check_from_version_10(draft.check_as_new()).await?;
    }
    let Definition { sharding, mut schema, aliases, common_filters } =
        draft.finish(request.gateway.copies(), rules, request.warnings)?;
    schema.options.0.requires_routing.0 &= !ignores_routing;
    aliases.iter().try_for_each(|alias| check_alias_name(&alias.name))?;
    if !common_filters.is_empty() || aliases.iter().any(|alias| alias.name.contains("{index}")) {
        return Err(Failure::illegal("[common_filters], and [{index}] in an alias, are not supported in a template"));
    }
    let definition = epochal_dsl::numerals::write(&shown);
    let template = IndexTemplate { kind, name: name.into(), patterns, priority, definition, sharding, schema, aliases };
    // An earlier release did not count the filters of its aliases.
    if !request.is_restoring() {
        template.check_size()?;
    }
    Ok(template)
}

/// Earlier releases saved neither the filters of a template's aliases nor its rules of analysis. Its namesake still has them.
fn keep_what_was_not_saved(saved: &mut Draft, present: &Draft) {
    for alias in saved.aliases.iter_mut().filter(|alias| alias.filter.0.is_none()) {
        alias.filter.0 = present.aliases.iter().find(|it| it.name == alias.name).and_then(|it| it.filter.0.clone());
    }
    let is_of_analysis = |(name, _): &(&String, &Json)| name.starts_with("analysis.");
    if saved.settings.iter().filter(is_of_analysis).eq(present.settings.iter().filter(is_of_analysis)) {
        saved.rules = present.rules;
    }
}

/// A template is kept as it was sent, and earlier releases did not record all that they read it by. This has it read in the
/// newest way that takes it. Each of the earlier rules is tried before any option is dropped, since later ones make more fields.
fn as_it_was_taken(draft: Draft, copies: usize, newest: AnalysisRules) -> Draft {
    // Only the patterns of the first rules would mean something else under later ones.
    let all_rules = match draft.rules {
        Some(AnalysisRules::V7) => vec![AnalysisRules::V7],
        _ => vec![newest, newest.min(AnalysisRules::V10), AnalysisRules::V8],
    };
    let ways = [(false, false), (false, true), (true, false), (true, true)];
    let mut drafts = ways.into_iter().flat_map(|way| all_rules.iter().map(move |&rules| (way, rules))).map(
        |((is_from_old_template, is_restored), rules)| Draft {
            is_from_old_template,
            is_restored,
            // A backup that names no rules is of the first.
            rules: (draft.rules.is_some() || !is_restored).then_some(rules),
            ..draft.clone()
        },
    );
    let is_taken = |it: &Draft| it.clone().finish(copies, newest, &Warnings::default()).is_ok();
    drafts.find(is_taken).unwrap_or_else(|| Draft { rules: Some(all_rules[0]), ..draft.clone() })
}

fn take_composable(body: &mut Object, shown: &mut Json) -> Result<(u64, Draft)> {
    if body.read("composed_of", json::array)?.is_some_and(|components| !components.is_empty()) {
        return Err(Failure::illegal("[composed_of] is not supported: put all of it in [template]"));
    }
    shown["composed_of"] = json!([]);
    let priority = body.read("priority", json::count)?;
    if let Some(priority) = priority {
        shown["priority"] = priority.into();
    }
    if let Some(meta) = body.read("_meta", json::members)? {
        shown["_meta"] = meta.into();
    }
    let mut template = Object::new("template", body.take("template").unwrap_or_else(|| json!({})))?;
    let draft = Draft::take(&mut template)?;
    shown["template"] = describe(&draft).into();
    template.finish().map(|()| (priority.unwrap_or(0), draft))
}

/// The parts that it has, with the settings nested and as strings, as OpenSearch shows them.
fn describe(draft: &Draft) -> Map<String, Json> {
    let mut parts = json!({});
    for (name, value) in &draft.settings {
        let value = if value.is_number() || value.is_boolean() { value.to_string().into() } else { value.clone() };
        settings::insert(&mut parts["settings"]["index"], name, value);
    }
    if let Some(mappings) = &draft.mappings {
        parts["mappings"] = mappings.clone();
    }
    if !draft.aliases.is_empty() {
        parts["aliases"] = alias_definitions::describe(&Vec::from_iter(&draft.aliases)).into();
    }
    json::members("template", parts).expect("it is an object")
}

/// What the template for a new index says, if there is one.
pub async fn draft_for(request: &Request<'_>, index: &str) -> Result<Option<(TemplateKind, Draft)>> {
    let templates = request.gateway.templates(request.deadline.left()).await?;
    let Some(template) = IndexTemplate::choose(&templates, index) else { return Ok(None) };
    let draft = draft_of(request, template)?;
    Ok(Some((template.kind, as_it_was_taken(draft, request.gateway.copies(), request.analysis_rules().await?))))
}

fn draft_of(request: &Request<'_>, template: &IndexTemplate) -> Result<Draft> {
    draft_from(template, definition_of(request, template)?)
}

fn draft_from(template: &IndexTemplate, mut shown: Json) -> Result<Draft> {
    let mut parts = if template.kind == TemplateKind::Composable { shown["template"].take() } else { shown };
    // One that is older than this option has this only in its text, and its clients may send no routings.
    if !template.schema.options.0.requires_routing.0
        && let Some(Json::Object(mappings)) = parts.get_mut("mappings")
    {
        mappings.shift_remove("_routing");
    }
    Ok(Draft { rules: template.schema.analyzers.rules(), ..Draft::take(&mut Object::new("template", parts)?)? })
}

pub async fn get(mut request: Request<'_>, kind: TemplateKind, names: Option<&str>) -> Result<Reply> {
    request.params.allow("flat_settings", &["false"])?;
    request.params.ignore(&["local", "cluster_manager_timeout", "master_timeout"]);
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let (names, mut read) = (names.unwrap_or("*"), request.gateway.read_templates(options).await?);
    let templates = fitting(&request, kind, names, std::mem::take(&mut read.value))?;
    let bytes: usize = templates.iter().map(|template| template.definition.len()).sum();
    let shown = request.meter().in_turn(WORK_FOR_A_BYTE * bytes, || show(&request, kind, names, &templates))?;
    Ok(shown.unwrap_or_else(Reply::from).no_newer_than(&read))
}

fn show(request: &Request<'_>, kind: TemplateKind, names: &str, templates: &[Arc<IndexTemplate>]) -> Result<Reply> {
    let mut found = Map::new();
    for template in templates {
        found.insert(template.name.clone(), definition_of(request, template)?);
    }
    let is_missing = found.is_empty() && names != "*";
    let body = match kind {
        TemplateKind::Legacy => Json::from(found),
        TemplateKind::Composable if is_missing && !names.contains('*') => {
            let reason = format!("index template matching [{names}] not found");
            return Err(Failure::new(404, "resource_not_found_exception", reason));
        }
        TemplateKind::Composable => {
            let entry = |(name, definition)| json!({"name": name, "index_template": definition});
            json!({"index_templates": found.into_iter().map(entry).collect::<Json>()})
        }
    };
    Ok(Reply::new(if is_missing { 404 } else { 200 }, epochal_dsl::numerals::write(&body).into_bytes()))
}

pub async fn delete(mut request: Request<'_>, kind: TemplateKind, names: &str) -> Result<Reply> {
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.finish_without_body()?;
    names::refuse_exclusions(names::patterns(names))?;
    request.gateway.await_earlier_changes(request.deadline.left()).await?;
    let all = request.gateway.templates(request.deadline.left()).await?;
    let found = Vec::from_iter(fitting(&request, kind, names, all)?.iter().map(|template| template.name.clone()));
    let (key, time) = (request.key_of_whole()?, request.deadline.left());
    let outcome = if found.is_empty() && names != "*" {
        let missing = ErrorKind::IndexNotFound.because(format!("index_template [{names}] missing"));
        request.gateway.refuse(missing, key, time).await
    } else {
        request.gateway.delete_templates(kind, found, key, time).await
    };
    outcome.map_err(|error| match error.kind {
        ErrorKind::IndexNotFound => Failure::new(404, "index_template_missing_exception", error.reason),
        _ => error.into(),
    })?;
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

fn fitting(
    request: &Request<'_>,
    kind: TemplateKind,
    names: &str,
    mut templates: Vec<Arc<IndexTemplate>>,
) -> Result<Vec<Arc<IndexTemplate>>> {
    let work = work_of_matching(names, templates.iter().map(|template| template.name.as_str()));
    request.meter().in_turn(work, || {
        let patterns = Vec::from_iter(names::patterns(names).map(Pattern::new));
        templates.retain(|template| template.kind == kind && patterns.iter().any(|it| it.fits(&template.name)));
        templates
    })
}

fn definition_of(request: &Request<'_>, template: &IndexTemplate) -> Result<Json> {
    json::parse(template.definition.as_bytes(), request.meter()).map(|stored| with_whole_aliases(template, stored))
}

/// Completes a template's stored definition. An earlier release left the filters of its aliases out of that text.
pub fn with_whole_aliases(template: &IndexTemplate, mut stored: Json) -> Json {
    if !template.aliases.is_empty() {
        let parts = if template.kind == TemplateKind::Composable { &mut stored["template"] } else { &mut stored };
        parts["aliases"] = alias_definitions::describe(&Vec::from_iter(&template.aliases)).into();
    }
    stored
}

#[test]
fn a_definition_that_was_stored_without_its_filters_gets_them_back() {
    let whole = json!({"anns": {"filter": {"term": {"seller": "ann"}}}});
    let template = IndexTemplate {
        kind: TemplateKind::Composable,
        name: "shops".into(),
        patterns: Vec::new(),
        priority: 0,
        definition: json!({"template": {"aliases": {"anns": {}}}}).to_string(),
        sharding: Default::default(),
        schema: Default::default(),
        aliases: alias_definitions::parse_all("aliases", whole.clone()).unwrap(),
    };
    assert_eq!(super::backup::templates(&[template.into()])[0]["definition"]["template"]["aliases"], whole);
}

#[test]
fn a_template_requires_a_routing_only_if_that_was_kept_when_it_was_put() {
    let shown = json!({"mappings": {"_routing": {"required": true}}});
    let (name, patterns, priority, definition, sharding, schema, aliases) = Default::default();
    let mut template =
        IndexTemplate { kind: TemplateKind::Legacy, name, patterns, priority, definition, sharding, schema, aliases };
    for was_kept in [false, true] {
        template.schema.options.0.requires_routing.0 = was_kept;
        let mappings = draft_from(&template, shown.clone()).unwrap().mappings.unwrap();
        assert_eq!(mappings.get("_routing").is_some(), was_kept);
    }
}
