//! `PUT _settings` and `PUT _block`.

use super::settings::{
    Changes, Flat, analyzers, check_similarities, flatten, is_final, is_in, lost_similarities, note_asked_numbers,
    reset,
};
use super::{definition, indexes};
use crate::names;
use crate::reply::Reply;
use crate::request::Request;
use epochal_compat::Since;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_gateway::Remapped;
use epochal_model::{AnalysisRules, Analyzers, ErrorKind, Index, MappingChange, Pattern, Schema, SettingsChange};
use epochal_source::Obstacles;
use serde_json::json;
use std::collections::BTreeSet;

/// `PUT _settings`. All of its indexes change in one epoch.
pub async fn change(request: Request<'_>, expression: Option<&str>) -> Result<Reply> {
    change_all(request, expression, false).await.map(|_| Reply::ok(&json!({"acknowledged": true})))
}

/// Gives the names of the indexes. If they `are_reported`, all copies of the request get the same.
async fn change_all(mut request: Request<'_>, expression: Option<&str>, are_reported: bool) -> Result<Vec<String>> {
    let mut body = json::parse(&request.required_body()?, request.meter())?;
    if let Some(inner) = body.as_object_mut().filter(|body| body.len() == 1).and_then(|it| it.remove("settings")) {
        body = inner;
    }
    let mut settings = flatten("settings", body)?;
    super::versions::check_settings(&request, &settings).await?;
    if settings.contains_key(Schema::VECTOR_SPACE) {
        return Err(is_final(Schema::VECTOR_SPACE));
    }
    if settings.contains_key("number_of_replicas") && request.analysis_rules().await? >= AnalysisRules::V11 {
        note_asked_numbers(&mut settings, request.gateway.copies());
    }
    // Libraries send what differs from what they asked for, as it does if they asked for one shard.
    let shards = settings.remove("number_of_shards").map(|count| json::count("number_of_shards", count)).transpose()?;
    let shards = shards.map(|count| definition::shards_for(count, request.warnings)).transpose()?;
    let mut obstacles = Obstacles::default();
    let Changes { kept, analysis } =
        Changes::parse_noting(settings, request.gateway.copies(), request.warnings, &mut obstacles)?;
    obstacles.finish()?;
    let may_touch = |family: &str| {
        let may_fit = |name: &str| name.split_once('*').is_some_and(|it| family.starts_with(it.0));
        kept.keys().any(|name| is_in(&[family], name) || may_fit(name))
    };
    let needs_schema =
        !analysis.is_empty() || may_touch("analysis") || !request.is_restoring() && may_touch("similarity");
    let preserves_existing = request.params.flag("preserve_existing")?.unwrap_or(false);
    request.params.ignore(&["flat_settings", "cluster_manager_timeout", "master_timeout"]);
    let terms = request.terms()?;
    request.body.clear();

    let fits_space = |name: &String| {
        [name.clone(), format!("{name}.*")].iter().any(|it| Pattern::new(it).fits(Schema::VECTOR_SPACE))
    };
    let resets_space = kept.iter().any(|(name, value)| value.is_none() && fits_space(name));
    let final_setting = |index: &Index| match shards {
        Some(asked) if asked != index.shards => Some("number_of_shards"),
        _ => Some(Schema::VECTOR_SPACE).filter(|name| resets_space && index.schema.settings.contains_key(*name)),
    };
    let chosen = indexes::choose_to_change(&mut request, expression, |_, index| {
        (index.id, final_setting(index), index.name.clone())
    })
    .await?;
    let (epoch, chosen) = (chosen.epoch, chosen.value);
    let chosen = chosen.and_then(|chosen| {
        let unless_final =
            |(id, setting, name): (_, Option<&str>, _)| setting.map_or(Ok((id, name)), |it| Err(is_final(it)));
        chosen.into_iter().map(unless_final).collect::<Result<Vec<_>>>()
    });
    let change = SettingsChange { settings: kept, preserves_existing, chosen_at: Since(Some(epoch)) };
    let nulls = analysis.iter().filter(|(_, value)| value.is_null()).map(|(name, _)| name.as_str());
    let others = change.settings.iter().filter(|(_, value)| value.is_none()).map(|(name, _)| name.as_str());
    let resets = BTreeSet::from_iter(nulls.chain(others));
    let newest_rules = request.gateway.known_analysis_rules();
    let with_resets = |schema: &Schema, resets: &BTreeSet<&str>| {
        // Stored documents were indexed by the rules that the index has.
        let rules = match schema.analyzers.rules() {
            Some(AnalysisRules::V7) if schema.is_blank() => AnalysisRules::V8,
            // Later rules differ from these only in the analyzers that an index defines.
            Some(AnalysisRules::V10) if schema.analyzers.by_name.is_empty() => newest_rules.max(AnalysisRules::V10),
            own => own.unwrap_or(AnalysisRules::V8),
        };
        let analyzers = analyzers_with(&schema.analyzers, resets, &analysis, preserves_existing, rules);
        let analyzers = analyzers.map_err(|failure| ErrorKind::IllegalArgument.because(failure.reason))?;
        let updated_fields = Since(epochal_source::follow_default_search(schema, &analyzers));
        let change = MappingChange { analyzers: Some(analyzers), updated_fields, ..change.of(schema) };
        let mut changed = schema.changed(change.clone(), epochal_model::Epoch(0))?;
        check_similarities(&changed)?;
        // A template's analyzers and similarities must stay too.
        let templates =
            epochal_source::render_mapping(&Schema { templates: changed.templates.clone(), ..Schema::default() });
        changed.settings.extend(lost_similarities(schema, &templates));
        epochal_source::parse_mapping_change(&changed, &templates).map(|_| change)
    };
    let with_analysis = |schema: &Schema| match with_resets(schema, &resets) {
        // This one means all that can be reset.
        Err(error) if resets.contains("*") => with_resets(schema, &(&resets - &BTreeSet::from(["*"])))
            .inspect(|_| request.warnings.add(&format!("[index.analysis] stays, since {}", error.reason))),
        change => change,
    };
    let changed = match chosen {
        Ok(chosen) if needs_schema => {
            let (ids, names) = chosen.into_iter().unzip();
            let (among, time) = (Remapped::Among(ids, epoch), request.deadline.left());
            request.gateway.remap_all(among, with_analysis, terms, time).await.map(|()| names).map_err(Failure::from)
        }
        chosen => indexes::change_chosen(&request, chosen, change, terms, are_reported).await,
    };
    changed.map_err(|failure| names::name_missing_index(failure, expression.unwrap_or("*")))
}

/// `PUT /{index}/_block/{kind}`
pub async fn block(request: Request<'_>, expression: &str, kind: &str) -> Result<Reply> {
    request.object("block")?.finish()?;
    let body = json!({format!("blocks.{kind}"): true}).to_string().into();
    let names = change_all(Request { body, ..request }, Some(expression), true).await?;
    let indexes = Vec::from_iter(names.iter().map(|name| json!({"name": name, "blocked": true})));
    Ok(Reply::ok(&json!({"acknowledged": true, "shards_acknowledged": true, "indices": indexes})))
}

/// An index's analyzers, once some of the settings that defined them have been reset, and others added.
fn analyzers_with(
    present: &Analyzers,
    resets: &BTreeSet<&str>,
    added: &Flat,
    preserves_existing: bool,
    rules: AnalysisRules,
) -> Result<Analyzers> {
    let definition = present.definition.parse().unwrap_or_else(|_| json!({}));
    let before = flatten("settings", json!({"analysis": definition}))?;
    let mut analysis = before.clone();
    if !preserves_existing {
        reset(&mut analysis, resets);
    }
    for (name, value) in added.iter().filter(|(_, value)| !value.is_null()) {
        if !(preserves_existing && analysis.contains_key(name)) {
            analysis.insert(name.clone(), value.clone());
        }
    }
    // An older index's definition would not be read in the same way today.
    if analysis != before { analyzers(analysis, false, rules) } else { Ok(present.clone()) }
}
