//! Answers the [lookups](epochal_dsl::lookups) of a search, at its epoch.
use crate::manage::indexes;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::lookups::{LookedUp, Lookup, Lookups};
use epochal_gateway::Reader;
use epochal_model::{Index, Pattern, Query, SourceFilter};
use epochal_suggest::Corpus;
use serde_json::Value as Json;

pub async fn answer(reader: &Reader, index: &Index, lookups: &Lookups) -> Result<()> {
    while let Some(lookup) = lookups.wanted() {
        lookups.answer(match lookup {
            Lookup::Likeness(options) => {
                let corpus = Corpus { reader, index, meter: meter_of(reader) };
                LookedUp::Query(epochal_suggest::more_like_this(corpus, Object::new("more_like_this", options)?).await?)
            }
            Lookup::Terms(_, options) => LookedUp::Values(values(reader, Object::new("terms", options)?).await?),
            Lookup::IndexName(patterns) => {
                LookedUp::Query(if is_named(reader, index, &patterns)? { Query::All } else { Query::None })
            }
        });
    }
    Ok(())
}

/// Whether an index, or an alias of it, fits any of some patterns.
pub fn is_named(reader: &Reader, index: &Index, patterns: &[String]) -> Result<bool> {
    let aliases = reader.aliases().filter(|(_, id)| *id == index.id).map(|(alias, _)| &alias.name);
    let names = Vec::from_iter(aliases.chain([&index.name]));
    for pattern in patterns.iter().map(|pattern| Pattern::new(pattern)) {
        meter_of(reader).check_time()?;
        if names.iter().any(|name| pattern.fits(name)) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn values(reader: &Reader, mut options: Object) -> Result<Vec<Json>> {
    let mut string = |key| json::string(key, options.require(key)?);
    let (index, id, path) = (string("index")?, string("id")?, string("path")?);
    options.drop_default("routing", Json::Null);
    let routing = options.read("routing", json::string)?;
    options.read("store", json::flag)?;
    options.finish()?;
    if path.len() > 1024 || path.contains('*') {
        return Err(Failure::illegal("the [path] of a lookup must be that of one field"));
    }
    let filter = SourceFilter::Paths { includes: vec![path.clone()], excludes: Vec::new() };
    let found =
        reader.look_up_source((&index, &*indexes::find(reader, &index)?), &id, routing.as_deref(), &filter).await?;
    let Some(source) = found else { return Ok(Vec::new()) };
    // Each value is kept with what is left of the path.
    let (mut open, mut values) = (vec![(json::parse_search(&source, meter_of(reader))?, &path[..])], Vec::new());
    while let Some((value, rest)) = open.pop() {
        let after = |key: &str| if key == rest { Some("") } else { rest.strip_prefix(key)?.strip_prefix('.') };
        match value {
            Json::Object(members) => open.extend(members.into_iter().filter_map(|(key, it)| Some((it, after(&key)?)))),
            Json::Array(items) => open.extend(items.into_iter().map(|item| (item, rest))),
            Json::Null => {}
            value => values.extend(rest.is_empty().then_some(value)),
        }
    }
    Ok(values)
}
