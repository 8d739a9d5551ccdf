//! The JSON that defines an alias, as requests give it and answers show it.

use crate::documents::MAX_ROUTING_BYTES;
use crate::warnings::Warnings;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_model::{Alias, AliasChange};
use serde_json::{Map, Value as Json, json};
use std::sync::Arc;

pub const MAX_CHANGES: usize = AliasChange::MAX_AT_ONCE;

pub fn describe(aliases: &[&Alias]) -> Map<String, Json> {
    let definition = |alias: &Alias| {
        let filter =
            alias.filter.0.as_deref().and_then(|filter| Some(("filter", epochal_dsl::numerals::read(filter)?)));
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

pub fn parse_alias(name: String, mut definition: Object) -> Result<Alias> {
    let alias = take_options(name, &mut definition)?;
    definition.finish().map(|()| alias)
}

pub fn take_options(name: String, options: &mut Object) -> Result<Alias> {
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

pub fn check_count(changes: usize) -> Result<()> {
    if changes > MAX_CHANGES {
        return Err(Failure::illegal(format!("a request is limited to {MAX_CHANGES} changes of aliases")));
    }
    Ok(())
}
