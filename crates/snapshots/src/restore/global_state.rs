//! Restores the templates and the stored scripts. The coordinator takes all of them as it reveals the indexes.
//!
//! Before cluster version 9, they are checked together, and then written one in each step. Clients may write them meanwhile.
//! A step writes one only if it is still as the step before saw it. So a step that is taken again does not undo what a client
//! has stored since its first try.

use super::fenced;
use crate::endpoints::{call, headers_of_a_restore, segment};
use crate::format::Definitions;
use crate::segments::fresh;
use crate::store::sha256;
use epochal_api::request::Request;
use epochal_api::shared::{SAVED_RULES_HEADER, read_template};
use epochal_dsl::failure::Result;
use epochal_gateway::{GlobalState, Reader};
use epochal_jobs::Step;
use epochal_model::TemplateKind;
use hyper::HeaderMap;
use serde::{Deserialize, Serialize};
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
    let present = step.request().read(fresh(step), read).await?.value;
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

/// Whether a template has the definition that was saved. `bb576157` saved neither its rules nor the filters of its aliases.
pub fn is_saved_template(present: &Json, saved: &Json, has_saved_rules: bool) -> bool {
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
    headers
}

/// The one that is to be written next.
#[derive(Clone, Serialize, Deserialize)]
pub struct NextGlobal {
    place: usize,
    /// The hash of what it replaces.
    seen: Option<String>,
}

/// Gives where to go on, unless all are written.
pub async fn put_next(step: &Step, saved: &Definitions, at: Option<NextGlobal>) -> Result<Option<NextGlobal>> {
    let look = |reader: Reader| async move { Ok(Definitions::read(&reader, &[], 0, true)) };
    let present = step.request().read(fresh(step), look).await?.value;
    let hash_of = |path: &str| parts(&present).find(|it| it.0 == path).map(|it| sha256(it.1.to_string().as_bytes()));
    let part = |place| parts(saved).nth(place);
    if let Some(NextGlobal { place, seen }) = &at
        && let Some((path, body, headers)) = part(*place).filter(|(path, ..)| hash_of(path) == *seen)
    {
        call(Request { gateway: &fenced(step), headers: &headers, ..step.request() }, &(), "PUT", &path, body).await?;
    }
    let place = at.map_or(0, |at| at.place + 1);
    Ok(part(place).map(|(path, ..)| NextGlobal { place, seen: hash_of(&path) }))
}

/// The path, the body and the headers of the request that stores each.
fn parts(definitions: &Definitions) -> impl Iterator<Item = (String, &Json, HeaderMap)> {
    let templates = definitions.templates.as_array().into_iter().flatten().map(|template| {
        let [api, name] = ["api", "name"].map(|key| template[key].as_str().unwrap_or_default());
        let api = if api == "_template" { api } else { "_index_template" };
        (format!("/{api}/{}", segment(name)), &template["definition"], headers_for(template))
    });
    let scripts = definitions.scripts.as_object().into_iter().flatten();
    templates.chain(scripts.map(|(id, body)| (format!("/_scripts/{}", segment(id)), body, HeaderMap::new())))
}
