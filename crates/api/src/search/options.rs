//! What a request says of its searches outside their bodies.

use super::body::SearchBody;
use crate::request::Request;
use epochal_dsl::failure::Result;
use epochal_dsl::json::Object;
use epochal_dsl::meter::Meter;
use epochal_dsl::mustache;

/// How a request gives its searches.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Plain,
    Template,
}

impl Form {
    pub(super) fn read(self, given: Object, meter: Meter) -> Result<Object> {
        match self {
            Form::Plain => Ok(given),
            Form::Template => Object::new("search", mustache::search_of(given, meter)?),
        }
    }
}

/// Ways to say how OpenSearch should go about a search. Results are never partial here, and a
/// `routing` reaches every document, as it does in an index of one shard.
pub const HARMLESS_OPTIONS: &[&str] = &[
    "allow_partial_search_results",
    "batched_reduce_size",
    "ccs_minimize_roundtrips",
    "max_concurrent_shard_requests",
    "pre_filter_shard_size",
    "request_cache",
    "routing",
];

/// Returns `typed_keys`.
pub fn take_common_params<'a>(
    request: &mut Request<'_>,
    bodies: impl IntoIterator<Item = &'a mut SearchBody>,
) -> Result<bool> {
    request.params.ignore(HARMLESS_OPTIONS);
    request.params.take_preference()?;
    if request.params.flag("rest_total_hits_as_int")? == Some(true) {
        bodies.into_iter().try_for_each(SearchBody::show_total_as_number)?;
    }
    Ok(request.params.flag("typed_keys")?.unwrap_or(false))
}
