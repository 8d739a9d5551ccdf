//! Creating, describing and deleting indexes.

use super::definition::{Definition, Draft};
use super::{alias_definitions, idle_options, settings, templates};
use crate::names::{self, Selection};
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use epochal_compat::{ClusterVersion, Since};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json;
use epochal_dsl::json::Object;
use epochal_dsl::render::{Quoted, emit};
use epochal_gateway::{Read, ReadOptions, Reader, Remapped, Terms};
use epochal_model::{
    Alias, AliasChange, AnalysisRules, ErrorKind, IdempotencyKey, Index, IndexId, Schema, SettingsChange, TemplateKind,
    check_index_name,
};
use serde_json::{Value as Json, json};
use std::sync::Arc;

/// Describing an index is like scanning so many bytes, and so many for each of its fields and aliases, and for each
/// byte of its `analysis`, its `_meta` and its dynamic templates.
const WORK_FOR_AN_INDEX: usize = 8 << 10;
const WORK_FOR_A_FIELD: usize = 2 << 10;
const WORK_FOR_A_BYTE: usize = 30;

/// Which part of an index's description is asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    All,
    Mappings,
    Settings,
}

pub async fn create(mut request: Request<'_>, name: &str) -> Result<Reply> {
    check_index_name(name)?;
    let mut body = request.object("create index").or_else(|failure| {
        let body =
            request.is_restoring().then(|| epochal_dsl::json::parse_restored(&request.body, &failure, request.meter()));
        epochal_dsl::json::Object::new("create index", body.flatten().ok_or(failure)?)
    })?;
    let fill = body.read("fill", super::fills::parse)?;
    if fill.as_ref().is_some_and(|fill| !fill.withheld.0.is_empty())
        && !request.gateway.is_at(epochal_compat::ClusterVersion::V10, request.deadline.left()).await?
    {
        return Err(Failure::illegal("[withheld] needs cluster version 10, so finish the upgrade first"));
    }
    let mut draft = Draft::take(&mut body)?;
    body.finish()?;
    let ignores_templates = request.params.flag("ignore_templates")?.unwrap_or(false);
    request.take_active_shards()?;
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;
    let terms = request.terms()?;
    draft.is_restored = request.is_restoring();
    super::versions::check_draft(&request, &draft).await?;
    super::versions::check_aliases(&request, fill.as_ref().map_or(&[][..], |fill| &fill.aliases)).await?;
    if !draft.is_restored {
        request.check_from_version_10(draft.check_as_new()).await?;
    }
    let rules = request.analysis_rules().await?;
    let Request { gateway, deadline, .. } = request;
    let definition = async {
        if !ignores_templates && let Some((kind, template)) = templates::draft_for(&request, name).await? {
            draft.is_from_old_template = template.is_from_old_template;
            draft.fill_from(template, kind)?;
        }
        let definition = draft.finish(gateway.copies(), rules, request.warnings)?;
        let of_fill = fill.iter().flat_map(|fill| &fill.aliases);
        let mut aliases = definition.aliases.iter().chain(of_fill).filter(|_| !request.is_restoring());
        aliases.try_for_each(|alias| crate::sight::check_filter_fits(alias, &definition.schema, request.meter()))?;
        Ok(definition)
    };
    match definition.await {
        Ok(Definition { sharding, schema, aliases, common_filters }) => {
            let fields = if common_filters.is_empty() { Vec::new() } else { schema.fields.clone() };
            let created = match fill {
                None => gateway.create_aliased_index(name, sharding, schema, aliases, terms, deadline.left()).await,
                Some(fill) if aliases.is_empty() => {
                    gateway.create_to_fill(name, sharding, schema, fill, terms, deadline.left()).await
                }
                Some(_) => return Err(Failure::illegal("an index with a [fill] gets only the aliases of that fill")),
            };
            created.map_err(|error| Failure::from(error).about(name))?;
            gateway.mark_terms(name, &fields, common_filters, deadline.left()).await;
        }
        Err(failure) => refuse_unless_applied(&request, terms.key, failure).await.map_err(|it| it.about(name))?,
    }
    Ok(Reply::ok(&json!({"acknowledged": true, "shards_acknowledged": true, "index": name})))
}

/// Makes an index with another's definition, but for some settings and fields, and by the newest rules of analysis.
/// It must suit the aliases that it is to take over.
pub async fn create_like(
    request: &Request<'_>,
    name: &str,
    differences: Option<Json>,
    (original, aliases): (Arc<Index>, Vec<Alias>),
) -> Result<()> {
    let Request { gateway, deadline, .. } = *request;
    let rules = request.analysis_rules().await?;
    let Definition { sharding, schema, common_filters, .. } =
        define_like(request, differences, original.clone(), rules).await?;
    crate::sight::check_filters_stay_fit(&aliases, &original.schema, &schema, request.meter())?;
    let fields = schema.fields.clone();
    let created = gateway.create_aliased_index(name, sharding, schema, Vec::new(), request.terms()?, deadline.left());
    created.await.map_err(|error| Failure::from(error).about(name))?;
    gateway.mark_terms(name, &fields, common_filters, deadline.left()).await;
    Ok(())
}

/// Whether an index has the rules and settings that [`create_like`] would give it now. Fields and write blocks do not count.
pub async fn is_still_like(
    request: &Request<'_>,
    made: &Index,
    differences: Option<Json>,
    original: Arc<Index>,
) -> Result<bool> {
    // The cluster's upgrade may have been finished since.
    let rules = made.schema.analyzers.rules().unwrap_or(AnalysisRules::V8);
    let now = define_like(request, differences, original, rules).await?.schema;
    let [then, now] = [made.schema.clone(), now].map(|mut it| {
        it.settings.retain(|name, _| !Schema::WRITE_BLOCKS.contains(&name.as_str()));
        it.unknown_fields_in.retain(|path, _| made.schema.objects.contains(path));
        (it.settings, it.analyzers, it.unknown_fields, it.unknown_fields_in, it.templates, it.options, it.meta)
    });
    Ok(then == now)
}

async fn define_like(
    request: &Request<'_>,
    differences: Option<Json>,
    original: Arc<Index>,
    rules: AnalysisRules,
) -> Result<Definition> {
    let like = super::backup::request_for(&original, std::iter::empty(), request.gateway.copies());
    let draft_of = |json| Draft::take(&mut Object::new("create index", json)?);
    let (mut draft, mut like) = (draft_of(differences.unwrap_or_else(|| json!({})))?, draft_of(like)?);
    request.check_from_version_10(draft.check_as_new()).await?;
    super::versions::check_draft(request, &draft).await?;
    like.settings.remove(settings::ANALYSIS_RULES);
    like.give_way_to(&mut draft)?;
    draft.fill_from(like, TemplateKind::Composable)?;
    draft.original = Some(original);
    draft.finish(request.gateway.copies(), rules, request.warnings)
}

/// For a failure that depends on what the catalog holds now. An earlier copy of the request may have found it otherwise,
/// and a later one must not.
pub async fn refuse_unless_applied(request: &Request<'_>, key: Option<IdempotencyKey>, failure: Failure) -> Result<()> {
    if !failure.is_final() {
        return Err(failure);
    }
    let own = failure.clone().into_error();
    let outcome = request.gateway.refuse(own.clone(), key, request.deadline.left()).await;
    outcome.map_err(|error| if error == own { failure } else { error.into() })
}

/// Adds fields to a mapping, or changes what becomes of unknown ones.
pub async fn remap(mut request: Request<'_>, name: &str) -> Result<Reply> {
    let as_sent = &json::parse(&request.required_body()?, request.meter())?;
    // They have nothing to choose among, as the one index or alias must exist.
    Selection::from_params(&mut request.params)?;
    let is_for_one = request.params.flag("write_index_only")?.unwrap_or(false);
    let indexes = if is_for_one { Remapped::WrittenAs(name) } else { Remapped::Named(name) };
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;
    let is_restoring = request.is_restoring();
    super::versions::check_mappings(&request, as_sent).await?;
    if !is_restoring {
        request.check_from_version_10(idle_options::check(as_sent)).await?;
    }
    let is_at_11 = request.analysis_rules().await? >= AnalysisRules::V11;
    let change = |schema: &Schema| {
        let (mut mappings, has_defaults) = (as_sent.clone(), settings::gives_defaults(schema));
        idle_options::remove(
            &mut mappings,
            idle_options::Context {
                warnings: request.warnings,
                is_from_old_template: false,
                has_defaults,
                keeps_term_vectors: is_at_11,
            },
        );
        let work = super::definition::work_of_reading(&mappings);
        let mut lenient = std::borrow::Cow::Borrowed(schema);
        if is_restoring {
            lenient.to_mut().settings.extend(settings::lost_similarities(schema, &mappings));
        }
        let mut change =
            epochal_platform::in_proportion_to(work, || epochal_source::parse_mapping_change(&lenient, &mappings))
                .map_err(|error| ErrorKind::BadDocument.because(error.reason))?;
        for field in change.fields.iter_mut().filter(|field| field.analyzer.is_some()) {
            // A definition that is sent again means what it did.
            if schema.find(&field.name).map_or(!is_restoring, |(_, known)| known.search_analyzer().is_some()) {
                epochal_source::prefer_default_search(&schema.analyzers, field);
            }
        }
        if !is_restoring {
            epochal_source::check_copies(schema, &change.fields, &change.objects, &change.nested)?;
            epochal_platform::in_proportion_to(work, || epochal_source::check_omissions(schema, as_sent))?;
        }
        let is_updated = |field: &mut epochal_model::Field| {
            let Some((_, known)) = schema.find(&field.name) else { return false };
            !known.is_defined_as(field)
                && (known.is_indexed_as(field) || is_at_11 && known.copying_as(field).is_indexed_as(field))
        };
        change.updated_fields.0 =
            epochal_platform::in_proportion_to(work, || change.fields.extract_if(.., is_updated).collect());
        Ok(change)
    };
    let changed = request.gateway.remap_all(indexes, change, request.terms()?, request.deadline.left()).await;
    changed.map_err(|error| Failure::from(error).about(name))?;
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

/// Deletes all of the indexes in one epoch, or none.
pub async fn delete(mut request: Request<'_>, expression: &str) -> Result<Reply> {
    let selection = Selection::from_params(&mut request.params)?;
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.finish_without_body()?;
    let key = request.key_of_whole()?;
    if names::is_single(expression) {
        let deleted = request.gateway.delete_index(names::single(expression)?, key, request.deadline.left()).await;
        match deleted.map_err(Failure::from) {
            Err(failure) if selection.ignore_unavailable && failure.status == 404 => {}
            deleted => deleted.map_err(|failure| failure.about(expression))?,
        }
    } else {
        let deleted = Box::pin(delete_several(&request, selection, expression, key)).await;
        deleted.map_err(|failure| names::name_missing_index(failure, expression))?;
    }
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

async fn delete_several(
    request: &Request<'_>,
    selection: Selection,
    expression: &str,
    key: Option<IdempotencyKey>,
) -> Result<()> {
    // An older gateway would refuse a retry, though this copy had been applied.
    if !request.gateway.is_at(ClusterVersion::V10, request.deadline.left()).await? {
        return Err(Failure::illegal("several indexes cannot be deleted at once until the upgrade is finished"));
    }
    let choose = |reader: &Reader| {
        let indexes = selection.select_to_delete(reader, expression)?;
        if indexes.len() > AliasChange::MAX_AT_ONCE {
            let (most, count) = (AliasChange::MAX_AT_ONCE, indexes.len());
            return Err(Failure::illegal(format!(
                "a request deletes at most {most} indexes, and this one names {count}"
            )));
        }
        Ok(Vec::from_iter(indexes.iter().map(|index| AliasChange::DeleteIndex(index.name.clone()))))
    };
    request.gateway.await_earlier_changes(request.deadline.left()).await?;
    let options = ReadOptions { min_epoch: None, pin: None, timeout: request.deadline.left() };
    match request.read(options, |reader| std::future::ready(own_fault(choose(&reader)))).await?.value {
        // It is proposed even if it has nothing to delete, so that a retry under its key spares what is made meanwhile.
        Ok(deletions) => Ok(request.gateway.change_aliases(deletions, key, request.deadline.left()).await?),
        Err(failure) => refuse_unless_applied(request, key, failure).await,
    }
}

pub async fn describe(request: Request<'_>, name: Option<&str>, part: Part) -> Result<Reply> {
    describe_with(request, name, part, None).await
}

/// The same, with only those settings that fit some patterns.
pub async fn describe_with(
    mut request: Request<'_>,
    name: Option<&str>,
    part: Part,
    setting_names: Option<&str>,
) -> Result<Reply> {
    request.params.ignore(&["local", "cluster_manager_timeout", "master_timeout"]);
    let is_flat = request.params.flag("flat_settings")?.unwrap_or(false);
    let shows_defaults = request.params.flag("include_defaults")?.unwrap_or(false) && part != Part::Mappings;
    let wanted = settings::patterns(setting_names.unwrap_or("*"))?;
    let copies = request.gateway.copies();
    let describe = |index: &Index, aliases: &[&Alias]| {
        let mut description = description(aliases, index, copies, part);
        if let Some(all) = description.get_mut("settings").filter(|_| is_flat || setting_names.is_some()) {
            *all = settings::narrow(all.take(), &wanted, is_flat);
        }
        if shows_defaults {
            description["defaults"] = settings::narrow(settings::defaults(&index.schema), &wanted, is_flat);
        }
        Some(description)
    };
    let aliases = (part == Part::All).then_some("*");
    let described = descriptions(&mut request, name, Selection::sparing_closed, aliases, describe).await?;
    Ok(Reply::of_read(described, |text, _| Reply::new(200, text)))
}

/// The text of an object with a member for each of the named indexes that has a description. It can be far larger and
/// slower than its request, so it is made in a turn, and charged for as it grows. Each index is described with
/// those of its aliases that some patterns choose.
pub async fn descriptions(
    request: &mut Request<'_>,
    expression: Option<&str>,
    adjust: fn(Selection) -> Selection,
    alias_names: Option<&str>,
    describe: impl Fn(&Index, &[&Alias]) -> Option<Json> + Sync,
) -> Result<Read<Result<Vec<u8>>>> {
    let selection = adjust(Selection::from_params(&mut request.params)?);
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let write_all = |reader: &Reader| {
        let (indexes, meter) = (selection.select(reader, expression.unwrap_or("*"))?, meter_of(reader));
        let aliases = alias_names.map(|names| names::choose_aliases(reader, names)).transpose()?.unwrap_or_default();
        let aliases_of = |index: &Index| aliases.get(&index.id).map_or(&[][..], Vec::as_slice);
        let work = indexes.iter().map(|index| work_of_describing(&index.schema, aliases_of(index).len())).sum();
        meter.in_turn(work, || {
            let mut text = b"{".to_vec();
            for index in &indexes {
                meter.check_time()?;
                let Some(description) = describe(index, aliases_of(index)).as_ref().map(epochal_dsl::numerals::write)
                else {
                    continue;
                };
                // The buffer grows by doubling.
                meter.spend(2 * (index.name.len() + description.len()))?;
                let comma = if text.len() > 1 { "," } else { "" };
                emit!(&mut text, comma, Quoted(&index.name), ":", description.as_str());
            }
            text.push(b'}');
            Ok(text)
        })?
    };
    Ok(request.read(options, |reader| std::future::ready(own_fault(write_all(&reader)))).await?)
}

fn work_of_describing(Schema { fields, analyzers, meta, templates, .. }: &Schema, aliases: usize) -> usize {
    let bytes: usize = templates.iter().chain(meta).chain([&analyzers.definition]).map(String::len).sum();
    WORK_FOR_AN_INDEX + WORK_FOR_A_FIELD * (fields.len() + aliases) + WORK_FOR_A_BYTE * bytes
}

/// `HEAD`, for which a wildcard must find something.
pub async fn exists(mut request: Request<'_>, name: &str) -> Result<Reply> {
    request.params.ignore(&["local", "flat_settings", "include_defaults", "cluster_manager_timeout", "master_timeout"]);
    let found = read(&mut request, Some(name), |_, _| ()).await?;
    Ok(Reply::of_read(found, |found, _| Reply::new(if found.is_empty() { 404 } else { 200 }, Vec::new())))
}

/// `_close`. From its epoch on, the indexes refuse clients' reads and writes of documents.
pub async fn close(request: Request<'_>, expression: &str) -> Result<Reply> {
    let names = set_closed(request, expression, true).await?;
    let indices = Json::from_iter(names.into_iter().map(|name| (name, json!({"closed": true}))));
    Ok(Reply::ok(&json!({"acknowledged": true, "shards_acknowledged": true, "indices": indices})))
}

/// `_open`
pub async fn open(request: Request<'_>, expression: &str) -> Result<Reply> {
    set_closed(request, expression, false).await?;
    Ok(Reply::ok(&json!({"acknowledged": true, "shards_acknowledged": true})))
}

/// Changes all of the indexes in one epoch, and gives their names.
async fn set_closed(mut request: Request<'_>, expression: &str, is_closed: bool) -> Result<Vec<String>> {
    request.take_active_shards()?;
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    let terms = request.terms()?;
    let chosen = choose_to_change(&mut request, Some(expression), |_, index| (index.id, index.name.clone()));
    let chosen = chosen.await?;
    let settings = [(Schema::CLOSED.into(), is_closed.then(|| "true".into()))].into();
    let change = SettingsChange { settings, preserves_existing: false, chosen_at: Since(Some(chosen.epoch)) };
    change_chosen(&request, chosen.value, change, terms, is_closed).await
}

/// Changes the settings of the indexes that this copy of a request has chosen, unless an earlier one has been decided. If the answer
/// lists them, it gives the names of those that were changed.
pub(super) async fn change_chosen(
    request: &Request<'_>,
    chosen: Result<Vec<(IndexId, String)>>,
    change: SettingsChange,
    terms: Terms,
    lists_them: bool,
) -> Result<Vec<String>> {
    let Request { gateway, deadline, .. } = request;
    let key = terms.key.filter(|_| lists_them);
    let (ids, own): (Vec<_>, Vec<_>) = chosen.iter().flatten().cloned().unzip();
    let is_in_receipt = key.is_some() && gateway.is_at(ClusterVersion::V11, deadline.left()).await?;
    let names = if is_in_receipt { own } else { request.names_to_report(key, own).await? };
    if let Err(failure) = chosen {
        refuse_unless_applied(request, terms.key, failure).await?;
        if !is_in_receipt {
            return Ok(names);
        }
    }
    match gateway.change_settings(ids, change, terms, deadline.left()).await? {
        Some(changed) => Ok(changed),
        // Its first copy came before the upgrade was finished.
        None if is_in_receipt => request.names_to_report(key, names).await,
        None => Ok(names),
    }
}

/// Has nothing to do, as an acknowledged write is already visible and durable, and segments merge by themselves.
pub async fn refresh(mut request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    request.params.ignore(&["flush", "force", "max_num_segments", "only_expunge_deletes", "wait_if_ongoing"]);
    Ok(Reply::of_read(read(&mut request, name, |_, index| u64::from(index.shards)).await?, |shards, _| {
        let shards: u64 = shards.iter().sum();
        Reply::ok(&json!({"_shards": {"total": shards, "successful": shards, "failed": 0}}))
    }))
}

/// Looks at the named indexes, or else at all. Wildcards pass over closed ones, unless the request asks for those.
pub async fn read<T: Send>(
    request: &mut Request<'_>,
    expression: Option<&str>,
    look: impl Fn(&Reader, &Arc<Index>) -> T + Sync,
) -> Result<Read<Result<Vec<T>>>> {
    read_as(request, expression, Selection::sparing_closed, look).await
}

/// The same for those that a request is about to change, after all earlier changes.
pub(super) async fn choose_to_change<T: Send>(
    request: &mut Request<'_>,
    expression: Option<&str>,
    look: impl Fn(&Reader, &Arc<Index>) -> T + Sync,
) -> Result<Read<Result<Vec<T>>>> {
    request.gateway.await_earlier_changes(request.deadline.left()).await?;
    read_as(request, expression, Selection::changing, look).await
}

/// The same, but `adjust` says how the expression is read.
pub async fn read_as<T>(
    request: &mut Request<'_>,
    expression: Option<&str>,
    adjust: fn(Selection) -> Selection,
    look: impl Fn(&Reader, &Arc<Index>) -> T + Sync,
) -> Result<Read<Result<Vec<T>>>>
where
    T: Send,
{
    let selection = adjust(Selection::from_params(&mut request.params)?);
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let look_up = |reader: Reader| {
        let indexes = selection.select(&reader, expression.unwrap_or("*"));
        std::future::ready(Ok(indexes.map(|indexes| indexes.iter().map(|index| look(&reader, index)).collect())))
    };
    Ok(request.read(options, look_up).await?)
}

pub fn description(aliases: &[&Alias], index: &Index, copies: usize, part: Part) -> Json {
    let mappings = epochal_source::render_mapping(&index.schema);
    let settings = settings::describe(index, copies);
    match part {
        Part::All => {
            json!({"aliases": alias_definitions::describe(aliases), "mappings": mappings, "settings": settings})
        }
        Part::Mappings => json!({"mappings": mappings}),
        Part::Settings => json!({"settings": settings}),
    }
}
