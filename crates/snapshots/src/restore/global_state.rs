//! Restores the templates and the stored scripts. The coordinator takes all of them as it reveals the indexes.

use crate::endpoints::headers_of_a_restore;
use crate::format::Definitions;
use epochal_api::request::Request;
use epochal_api::shared::{IGNORES_ROUTING_HEADER, SAVED_RULES_HEADER, read_template};
use epochal_dsl::failure::Result;
use epochal_gateway::{GlobalState, Reader};
use epochal_jobs::Step;
use epochal_model::TemplateKind;
use hyper::HeaderMap;
use serde_json::Value as Json;

/// Fails unless the cluster could take all of them now.
pub async fn read(step: &Step, saved: &Definitions) -> Result<GlobalState> {
    let text = |json: &Json| json.as_str().unwrap_or_default().to_owned();
    let mut templates = Vec::new();
    for template in saved.templates.as_array().into_iter().flatten() {
        let kind = if template["api"] == "_template" { TemplateKind::Legacy } else { TemplateKind::Composable };
        let (headers, account) = (&headers_for(template), &step.request().account.part());
        let (body, warnings) = (template["definition"].to_string().into(), &Default::default());
        let mut request = Request { headers, account, body, warnings, ..step.request() };
        templates.push(read_template(&mut request, kind, &text(&template["name"])).await?.into());
    }
    let scripts = saved.scripts.as_object().into_iter().flatten();
    let scripts = scripts.map(|(id, body)| (id.clone(), text(&body["script"]["source"]).into())).collect();
    let state = GlobalState { templates, scripts };
    step.gateway().check_global_state(&state, step.time_left()).await?;
    Ok(state)
}

/// The name of a template or a script that the cluster has with another definition.
pub async fn first_replaced(step: &Step, saved: &Definitions) -> Result<Option<String>> {
    let read = |reader: Reader| async move { Ok(Definitions::read(&reader, &[], 1, true)) };
    let present = step.request().read(step.fresh(), read).await?.value;
    let replaces = |saved: &&Json| {
        present.templates.as_array().into_iter().flatten().any(|present| {
            ["api", "name"].iter().all(|key| present[key] == saved[key])
                && !is_saved_template(&present["definition"], &saved["definition"], saved["analysis_rules"].is_u64())
        })
    };
    let template = saved.templates.as_array().into_iter().flatten().find(replaces).and_then(|it| it["name"].as_str());
    let mut scripts = saved.scripts.as_object().into_iter().flatten();
    let script = scripts.find(|&(id, saved)| present.scripts.get(id).is_some_and(|present| present != saved));
    Ok(template.map(String::from).or(script.map(|(id, _)| id.clone())))
}

/// Whether a template has the definition that was saved. An earlier release saved neither its rules nor the filters of its aliases.
pub fn is_saved_template(present: &Json, saved: &Json, has_saved_rules: bool) -> bool {
    // A client's tree has a double where that of a backup has a numeral.
    let saved = &epochal_dsl::numerals::write(saved).parse::<Json>().unwrap_or_else(|_| saved.clone());
    let mut without_filters = present.clone();
    for path in ["/aliases", "/template/aliases"] {
        for (_, alias) in without_filters.pointer_mut(path).and_then(Json::as_object_mut).into_iter().flatten() {
            alias.as_object_mut().and_then(|alias| alias.remove("filter"));
        }
    }
    present == saved || !has_saved_rules && without_filters == *saved
}

fn headers_for(template: &Json) -> HeaderMap {
    let mut headers = headers_of_a_restore();
    if let Some(rules) = template["analysis_rules"].as_u64() {
        headers.insert(SAVED_RULES_HEADER, rules.into());
    }
    if template["ignores_routing"] == true {
        headers.insert(IGNORES_ROUTING_HEADER, 1.into());
    }
    headers
}

/// No longer used, but part of a restore's cursor.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct NextGlobal {
    place: usize,
    seen: Option<String>,
}
