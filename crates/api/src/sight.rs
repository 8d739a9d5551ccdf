//! The filters of aliases and of API keys. They are kept as JSON, and compiled with the mapping of each read's epoch.
use crate::request::meter_of;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::{json, numerals, query};
use epochal_gateway::Reader;
use epochal_model::{Alias, Bool, Error, ErrorKind, Index, Query, Schema};
use serde_json::Value as Json;

const MAX_FILTER_BYTES: usize = 16 << 10;

/// Checks what can be of a filter without a mapping, and gives it as it is kept.
pub fn parse_filter(name: &str, filter: Json) -> Result<String> {
    let text = numerals::write(&filter);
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

/// Refuses a mapping for the index that is to take another's place, if a filter of its aliases would then cease to fit.
pub fn check_filters_stay_fit(aliases: &[Alias], old: &Schema, new: &Schema, meter: Meter) -> Result<()> {
    aliases.iter().try_for_each(|alias| match check_filter_fits(alias, new, meter) {
        Err(failure) if failure.is_of_whole_request() || check_filter_fits(alias, old, meter).is_ok() => Err(failure),
        _ => Ok(()),
    })
}

/// A query for what any of some filters matches.
pub(crate) fn compile(reader: &Reader, index: &Index, filters: &[&str]) -> Result<Query> {
    // An admin has written these.
    let meter = Meter { hides_documents: false, hides_fields: false, ..meter_of(reader) };
    let unmasked = reader.unmasked(index);
    let index = unmasked.as_deref().unwrap_or(index);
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
