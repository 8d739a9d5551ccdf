//! Answers the [lookups](epochal_dsl::lookups) of a search, at its epoch.
use crate::names;
use crate::request::meter_of;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::lookups::{LookedUp, Lookup, Lookups};
use epochal_dsl::meter::Meter;
use epochal_gateway::Reader;
use epochal_model::{Index, Pattern, Query, SourceFilter};
use epochal_suggest::Corpus;
use futures::FutureExt;
use serde_json::Value as Json;

/// Compiles a search, and again if it has had to look anything up.
pub async fn compile<T>(
    reader: &Reader,
    index: &Index,
    meter: Meter<'_>,
    compile: impl Fn(Meter) -> Result<T>,
) -> Result<T> {
    let lookups = Lookups::default();
    let meter = Meter { lookups: Some(&lookups), ..meter };
    let compiled = compile(meter)?;
    if lookups.wanted().is_none() {
        return Ok(compiled);
    }
    answer(reader, index, &lookups).boxed().await?;
    compile(meter)
}

async fn answer(reader: &Reader, index: &Index, lookups: &Lookups) -> Result<()> {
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

/// The first of a search's `indices_boost` that is meant for an index.
pub fn boost_of(reader: &Reader, index: &Index, boosts: &[(String, f32)]) -> Result<Option<f32>> {
    for (pattern, boost) in boosts {
        if pattern == "_all" || is_named(reader, index, std::slice::from_ref(pattern))? {
            return Ok(Some(*boost));
        }
    }
    Ok(None)
}

/// Whether an index, or an alias of it, fits any of some patterns.
fn is_named(reader: &Reader, index: &Index, patterns: &[String]) -> Result<bool> {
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
    let (name, id, path) = (string("index")?, string("id")?, string("path")?);
    options.drop_default("routing", Json::Null);
    let routing = options.read("routing", json::string)?;
    let is_stored = options.read("store", json::flag)?.unwrap_or(false);
    options.finish()?;
    if path.len() > 1024 || path.contains('*') {
        return Err(Failure::illegal("the [path] of a lookup must be that of one field"));
    }
    let index = (name.as_str(), &*names::find(reader, &name)?);
    let leaves_out = index.1.schema.options.0.source != SourceFilter::All;
    let is_stored = is_stored && (leaves_out || reader.cluster_version() >= ClusterVersion::V10);
    let stored = index.1.schema.find(&path).filter(|(_, field)| is_stored && field.stored).map(|(_, field)| field);
    let includes = stored.map_or_else(|| vec![path.clone()], |field| index.1.schema.paths_into(field));
    let filter = SourceFilter::Paths { includes, excludes: Vec::new() };
    let Some(found) = reader.look_up_source(index, &id, routing.as_deref(), &filter).await? else {
        return Ok(Vec::new());
    };
    if stored.is_some() {
        let text =
            crate::documents::stored_values(index.1, found.indexed(), std::slice::from_ref(&path), meter_of(reader))?;
        let mut fields = if text.is_empty() { Json::Null } else { json::parse_search(&text, meter_of(reader))? };
        return Ok(fields.get_mut(&path).map(Json::take).map(json::one_or_many).unwrap_or_default());
    }
    // Each value is kept with what is left of the path.
    let mut source = json::parse_search(found.source(), meter_of(reader))?;
    epochal_dsl::numerals::make_strings(&mut source);
    let (mut open, mut values) = (vec![(source, &path[..])], Vec::new());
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
