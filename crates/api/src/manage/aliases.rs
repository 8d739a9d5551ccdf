//! Adding, removing and listing aliases: `_aliases` and `_alias`.

use super::indexes;
use crate::names::{self, work_of_matching};
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use crate::warnings::Warnings;
use crate::write::MAX_ROUTING_BYTES;
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json::{self, Object};
use epochal_dsl::render::emit;
use epochal_gateway::{ReadOptions, Reader};
use epochal_model::{Alias, AliasChange, ErrorKind, Index, IndexId, Pattern};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Map, Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_CHANGES: usize = AliasChange::MAX_AT_ONCE;
/// Several times the longest name. Each is copied into every change that it is part of, and so into the coordinator's log.
const MAX_PATTERN_BYTES: usize = 1024;
/// Likewise, of the filters of one request.
const MAX_BYTES_OF_FILTERS: usize = 1 << 20;
/// To compile a byte of a filter is like scanning so many.
const WORK_FOR_A_BYTE: usize = 100;

/// `POST /_aliases`: all of the actions happen in one epoch.
pub async fn change(request: Request<'_>) -> Result<Reply> {
    let mut body = request.object("aliases")?;
    let actions = json::array("actions", body.require("actions")?)?;
    body.finish()?;
    let mut changes = Vec::new();
    actions.into_iter().try_for_each(|action| parse_action(action, &mut changes))?;
    submit(request, changes).await
}

pub async fn add(request: Request<'_>, indexes: &str, name: &str) -> Result<Reply> {
    check_names(names::patterns(indexes).chain([name]))?;
    let alias = parse_alias(name.to_owned(), request.object("alias")?)?;
    let changes = names::patterns(indexes).map(|index| AliasChange::Add(index.into(), alias.clone()));
    submit(request, changes.take(MAX_CHANGES + 1).collect()).await
}

pub async fn remove(request: Request<'_>, indexes: &str, names: &str) -> Result<Reply> {
    request.object("alias")?.finish()?;
    check_names(names::patterns(indexes).chain(names::patterns(names)))?;
    names::refuse_exclusions(names::patterns(names))?;
    let remove = |index: &str, name: &str| AliasChange::Remove(index.into(), name.into());
    let changes =
        names::patterns(indexes).flat_map(|index| names::patterns(names).map(move |name| remove(index, name)));
    submit(request, changes.take(MAX_CHANGES + 1).collect()).await
}

/// Without `names`, it also lists the indexes that have no alias.
pub async fn list(mut request: Request<'_>, expression: Option<&str>, names: Option<&str>) -> Result<Reply> {
    request.params.ignore(&["local"]);
    let of_index = |_: &Index, aliases: &[&Alias]| {
        (names.is_none() || !aliases.is_empty()).then(|| json!({"aliases": describe(aliases)}))
    };
    let listed =
        indexes::descriptions(&mut request, expression, |all| all, Some(names.unwrap_or("*")), of_index).await?;
    Ok(Reply::of_read(listed, |text, snapshot| {
        let Some(name) = names.and_then(|names| first_missing(names, &text)) else { return Reply::new(200, text) };
        let missing = Failure::from(ErrorKind::AliasMissing.because(format!("alias [{name}] missing")));
        // As in OpenSearch, those that exist are listed beside the error.
        Reply::from(missing).extended(|out| {
            emit!(out, snapshot);
            if let [b'{', members @ .., b'}'] = &text[..]
                && !members.is_empty()
            {
                out.push(b',');
                out.extend_from_slice(members);
            }
        })
    }))
}

/// An alias that was asked for by its whole name, and is not in a listing.
fn first_missing<'a>(names: &'a str, listing: &[u8]) -> Option<&'a str> {
    #[derive(Deserialize)]
    struct Listed {
        aliases: BTreeMap<String, IgnoredAny>,
    }
    if listing == b"{}" && !names::patterns(names).any(|name| name.contains('*')) {
        return names.split(',').next();
    }
    // An earlier one may have been excluded.
    let asked = names.rsplit(',').take_while(|name| !name.starts_with('-'));
    let asked = Vec::from_iter(asked.filter(|name| !name.is_empty() && *name != "_all" && !name.contains('*')));
    if asked.is_empty() {
        return None;
    }
    let listed: BTreeMap<String, Listed> = serde_json::from_slice(listing).ok()?;
    let found = BTreeSet::from_iter(listed.values().flat_map(|index| index.aliases.keys().map(String::as_str)));
    asked.into_iter().rfind(|name| !found.contains(name))
}

/// By index, the aliases that fit any of some patterns, and no later one that begins with `-`.
pub fn choose<'a>(reader: &'a Reader, names: &str) -> Result<BTreeMap<IndexId, Vec<&'a Alias>>> {
    let meter = meter_of(reader);
    meter.in_turn(work_of_matching(names, reader.aliases().map(|(alias, _)| alias.name.as_str())), || {
        let parse = |part: &str| Pattern::new(part.strip_prefix('-').unwrap_or(part));
        let patterns = Vec::from_iter(names::patterns(names).map(|part| (parse(part), part)));
        let mut chosen = BTreeMap::<_, Vec<_>>::new();
        for (alias, index) in reader.aliases() {
            meter.check_time()?;
            let last = patterns.iter().rfind(|(pattern, _)| pattern.fits(&alias.name));
            if last.is_some_and(|(_, part)| !part.starts_with('-')) {
                chosen.entry(index).or_default().push(alias);
            }
        }
        Ok(chosen)
    })?
}

pub fn describe(aliases: &[&Alias]) -> Map<String, Json> {
    let definition = |alias: &Alias| {
        let filter = alias.filter.0.as_deref().and_then(|filter| Some(("filter", filter.parse().ok()?)));
        let routings = [("index_routing", &alias.index_routing.0), ("search_routing", &alias.search_routing.0)];
        let routings = routings.into_iter().filter_map(|(key, routing)| Some((key, routing.as_deref()?.into())));
        Json::from_iter(
            filter.into_iter().chain(routings).chain(alias.takes_writes.map(|it| ("is_write_index", Json::from(it)))),
        )
    };
    aliases.iter().map(|alias| (alias.name.clone(), definition(alias))).collect()
}

/// Reads the `aliases` of a new index.
pub fn parse_all(name: &str, json: Json) -> Result<Vec<Alias>> {
    let aliases = json::members(name, json)?;
    check_count(aliases.len())?;
    parse_members(aliases)
}

pub fn parse_members(aliases: impl IntoIterator<Item = (String, Json)>) -> Result<Vec<Alias>> {
    aliases.into_iter().map(|(name, alias)| parse_alias(name, Object::new("alias", alias)?)).collect()
}

fn parse_alias(name: String, mut definition: Object) -> Result<Alias> {
    let alias = take_options(name, &mut definition)?;
    definition.finish().map(|()| alias)
}

fn take_options(name: String, options: &mut Object) -> Result<Alias> {
    options.drop_default("is_write_index", Json::Null);
    options.drop_default("filter", Json::Null);
    options.drop_default("filter", json!({}));
    let mut alias = Alias::new(name, options.read("is_write_index", json::flag)?);
    alias.filter.0 = options.read("filter", crate::sight::parse_filter)?.map(Into::into);
    let both = take_routing(options, "routing")?;
    alias.index_routing.0 = take_routing(options, "index_routing")?.or_else(|| both.clone());
    alias.search_routing.0 = take_routing(options, "search_routing")?.or(both);
    if alias.index_routing.0.as_deref().is_some_and(|routing| routing.contains(',')) {
        return Err(Failure::illegal("an alias cannot have several index routing values"));
    }
    Ok(alias)
}

fn take_routing(options: &mut Object, key: &'static str) -> Result<Option<Arc<str>>> {
    options.drop_default(key, Json::Null);
    let routing = options.read(key, json::string)?.filter(|routing| !routing.is_empty());
    if routing.as_ref().is_some_and(|routing| routing.len() > MAX_ROUTING_BYTES) {
        return Err(Failure::illegal(format!("[{key}] is longer than {MAX_ROUTING_BYTES} bytes")));
    }
    Ok(routing.map(Into::into))
}

/// For a template from before routings were obeyed.
pub fn drop_routings<'a>(aliases: impl IntoIterator<Item = &'a mut Alias>, warnings: &Warnings) {
    for alias in aliases.into_iter().filter(|alias| alias.has_routing()) {
        warnings.add("the [routing] of an alias is not kept, since the template is older than routings");
        (alias.index_routing.0, alias.search_routing.0) = (None, None);
    }
}

fn parse_action(action: Json, changes: &mut Vec<AliasChange>) -> Result<()> {
    let (verb, action) = Object::new("actions", action)?.only()?;
    let mut action = Object::new("alias action", action)?;
    let indexes = take_names(&mut action, "index", "indices")?;
    names::refuse_exclusions(indexes.iter().map(String::as_str))?;
    if verb == "remove_index" {
        indexes.iter().try_for_each(|name| names::single(name).map(drop))?;
        changes.extend(indexes.into_iter().map(AliasChange::DeleteIndex));
        return action.finish();
    }
    let names = take_names(&mut action, "alias", "aliases")?;
    check_count(AliasChange::count(changes) + indexes.len() * names.len())?;
    let spelt_out = |name: &String| if name == "_all" { "*".to_owned() } else { name.clone() };
    let pairs = indexes.iter().flat_map(|index| names.iter().map(move |name| (spelt_out(index), name)));
    match verb.as_str() {
        "add" => {
            let alias = take_options(String::new(), &mut action)?;
            changes.extend(
                pairs.map(|(index, name)| AliasChange::Add(index, Alias { name: name.clone(), ..alias.clone() })),
            );
        }
        "remove" => {
            names::refuse_exclusions(names.iter().map(String::as_str))?;
            match action.read("must_exist", json::flag)? {
                None => changes.extend(pairs.map(|(index, name)| AliasChange::Remove(index, spelt_out(name)))),
                // Here OpenSearch takes `_all` for the name of an alias.
                Some(true) => {
                    changes.push(AliasChange::RemoveAllExisting(indexes.iter().map(spelt_out).collect(), names))
                }
                // OpenSearch acknowledges this, and removes nothing.
                Some(false) if names.iter().any(|name| spelt_out(name).contains('*')) => {
                    return Err(Failure::illegal(
                        "a pattern of aliases is not supported with [must_exist] set to false",
                    ));
                }
                Some(false) => {
                    changes.extend(pairs.map(|(index, name)| AliasChange::RemoveIfPresent(index, name.clone())))
                }
            }
        }
        _ => return Err(Failure::malformed(format!("[actions] does not support [{verb}]"))),
    }
    action.finish()
}

fn take_names(action: &mut Object, singular: &str, plural: &str) -> Result<Vec<String>> {
    let names = json::strings(singular, action.take(plural).map_or_else(|| action.require(singular), Ok)?)?;
    if names.is_empty() || names.iter().any(String::is_empty) {
        return Err(Failure::malformed(format!("[{singular}] and [{plural}] cannot be empty")));
    }
    check_names(names.iter().map(String::as_str))?;
    Ok(names)
}

fn check_names<'a>(names: impl Iterator<Item = &'a str>) -> Result<()> {
    for name in names {
        if name.len() > MAX_PATTERN_BYTES {
            return Err(Failure::illegal(format!("a name or a pattern is limited to {MAX_PATTERN_BYTES} bytes")));
        }
        epochal_model::refuse_date_math(name)?;
    }
    Ok(())
}

fn check_count(changes: usize) -> Result<()> {
    if changes > MAX_CHANGES {
        return Err(Failure::illegal(format!("a request is limited to {MAX_CHANGES} changes of aliases")));
    }
    Ok(())
}

async fn submit(mut request: Request<'_>, changes: Vec<AliasChange>) -> Result<Reply> {
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;
    check_count(AliasChange::count(&changes))?;
    let bytes = |change: &AliasChange| {
        if let AliasChange::Add(_, alias) = change { alias.option_bytes() } else { 0 }
    };
    if changes.iter().map(bytes).sum::<usize>() > MAX_BYTES_OF_FILTERS {
        return Err(Failure::illegal(format!("a request is limited to {} KB of filters", MAX_BYTES_OF_FILTERS >> 10)));
    }
    if changes.is_empty() {
        return Err(Failure::invalid("no action specified"));
    }
    let key = request.key_of_whole()?;
    match check_filters(&request, &changes).await {
        Ok(()) => request.gateway.change_aliases(changes, key, request.deadline.left()).await?,
        Err(failure) => indexes::refuse_unless_applied(&request, key, failure).await?,
    }
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

async fn check_filters(request: &Request<'_>, changes: &[AliasChange]) -> Result<()> {
    let filtered = &Vec::from_iter(changes.iter().filter_map(|change| match change {
        AliasChange::Add(indexes, alias) if alias.filter.0.is_some() => Some((indexes, Pattern::new(indexes), alias)),
        _ => None,
    }));
    // A field that was mapped after its alias may be at odds with the filter, and a restore must take that.
    if filtered.is_empty() || request.is_restoring() {
        return Ok(());
    }
    let check = |reader: Reader| async move {
        let (indexes, meter) = (reader.indexes(), meter_of(&reader));
        let work = filtered.iter().map(|(.., alias)| WORK_FOR_A_BYTE * alias.option_bytes() * indexes.len()).sum();
        let outcome = meter.in_turn(work, || {
            filtered.iter().try_for_each(|(name, pattern, alias)| {
                let fitting = indexes.iter().filter(|index| pattern.fits(&index.name));
                let mut chosen =
                    fitting.filter(|it| it.name == **name || !(it.schema.is_closed() || reader.is_hidden(it)));
                chosen.try_for_each(|index| crate::sight::check_filter_fits(alias, &index.schema, meter))
            })
        });
        own_fault(outcome.and_then(|checked| checked))
    };
    request.read(ReadOptions { min_epoch: None, pin: None, timeout: request.deadline.left() }, check).await?.value
}
