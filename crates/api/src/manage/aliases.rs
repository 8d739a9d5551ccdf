//! Adding, removing and listing aliases: `_aliases` and `_alias`.

use super::alias_definitions::{MAX_CHANGES, check_count, describe, parse_alias, take_options};
use super::indexes;
use crate::names;
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json::{self, Object};
use epochal_dsl::render::emit;
use epochal_gateway::{ReadOptions, Reader};
use epochal_model::{Alias, AliasChange, ErrorKind, Index, Pattern};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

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
    super::versions::check_aliases(request, Vec::from_iter(filtered.iter().map(|&(.., alias)| alias))).await?;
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
