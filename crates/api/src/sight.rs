//! The filters of aliases and of API keys. They are kept as JSON, and compiled with the mapping of each read's epoch.
use crate::manage::indexes;
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::{json, query};
use epochal_gateway::Reader;
use epochal_model::{Alias, Bool, Error, ErrorKind, Index, Pattern, Query, Schema};
use serde_json::Value as Json;
use std::collections::BTreeSet;

const MAX_FILTER_BYTES: usize = 16 << 10;

/// Checks what can be of a filter without a mapping, and gives it as it is kept.
pub fn parse_filter(name: &str, filter: Json) -> Result<String> {
    let text = filter.to_string();
    if text.len() > MAX_FILTER_BYTES {
        return Err(Failure::illegal(format!("[{name}] is limited to {} KB", MAX_FILTER_BYTES >> 10)));
    }
    match query::compile_filter(&Schema::default(), None, filter, Meter::unlimited()) {
        Err(failure) if failure.name == "parsing_exception" => {
            Err(Failure::illegal(format!("failed to parse [{name}]: {}", failure.reason)))
        }
        _ => Ok(text),
    }
}

/// Refuses a new alias whose filter would fail every search of an index with this mapping.
pub fn check_filter_fits(alias: &Alias, schema: &Schema, meter: Meter) -> Result<()> {
    let Some(filter) = &alias.filter.0 else { return Ok(()) };
    let scratch = meter.account.part();
    let meter = Meter { hides_documents: false, ..meter.on(&scratch) };
    meter.check_time()?;
    match query::compile_filter(schema, None, json::parse_search(filter.as_bytes(), meter)?, meter) {
        Err(failure) if !failure.is_of_whole_request() => {
            Err(Failure::illegal(format!("failed to parse filter for alias [{}]: {}", alias.name, failure.reason)))
        }
        outcome => outcome.map(drop),
    }
}

fn compile(reader: &Reader, index: &Index, filters: &[&str]) -> Result<Query> {
    // An admin has written these.
    let meter = Meter { hides_documents: false, ..meter_of(reader) };
    let filters = filters.iter().map(|filter| json::parse_search(filter.as_bytes(), meter)).collect::<Result<_>>()?;
    let mut should = query::compile_filters(&index.schema, None, filters, meter)?;
    Ok(if should.len() == 1 {
        should.remove(0)
    } else {
        Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() })
    })
}

/// A filter that does not fit an index shows nothing of that.
pub fn compile_filter_of_key(reader: &Reader, index: &Index, filter: &str) -> std::result::Result<Query, Error> {
    compile(reader, index, &[filter]).map_err(|failure| match failure.is_of_whole_request() {
        true => failure.into_error(),
        false => ErrorKind::Forbidden
            .because(format!("the filter of this API key does not fit [{}]: {}", index.name, failure.reason)),
    })
}

/// The index of a name, for what reads all of it and so cannot keep to the filter of an alias.
pub fn whole_index(reader: &Reader, name: &str) -> Result<std::sync::Arc<Index>> {
    let index = reader.open_index(name).map_err(|error| Failure::from(error).about(name))?;
    reader.check_revealed(&index)?;
    if filter_of_aliases(reader, &index, name)?.is_some() {
        return Err(Failure::illegal(format!("[{name}] has a filter, which this cannot keep to; name its index")));
    }
    Ok(index)
}

/// What an expression such as `red,blue-*` finds of an index, unless that is all of it: what any of the aliases finds by
/// which it names the index.
pub fn filter_of_aliases(reader: &Reader, index: &Index, expression: &str) -> Result<Option<Query>> {
    if expression == index.name {
        return Ok(None);
    }
    let own = Vec::from_iter(reader.aliases().filter(|(_, id)| *id == index.id).map(|(alias, _)| alias));
    if own.iter().all(|alias| alias.filter.0.is_none()) {
        return Ok(None);
    }
    // `None` stands for the whole index.
    let mut filters = BTreeSet::new();
    let mut has_met_wildcard = false;
    for part in indexes::patterns(expression) {
        meter_of(reader).check_time()?;
        let excluded = part.strip_prefix('-').filter(|_| has_met_wildcard);
        has_met_wildcard |= part.contains('*');
        let pattern = Pattern::new(excluded.unwrap_or(part));
        let aliased = own.iter().filter(|alias| pattern.fits(&alias.name)).map(|alias| alias.filter.0.as_deref());
        let mut named = aliased.chain(pattern.fits(&index.name).then_some(None));
        if excluded.is_none() {
            filters.extend(named);
        } else if named.next().is_some() {
            filters.clear();
        }
    }
    let filters = filters.into_iter().collect::<Option<Vec<_>>>().filter(|filters| !filters.is_empty());
    filters.map(|filters| compile(reader, index, &filters)).transpose()
}
