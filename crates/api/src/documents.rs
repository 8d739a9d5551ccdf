//! What the endpoints that address or show a document share.

use epochal_dsl::failure::Result;
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit};
use epochal_model::{Document, Index};
use epochal_platform::in_proportion_to;

/// Shards have no primaries here, so the primary term that OpenSearch's clients expect never changes.
pub const PRIMARY_TERM: u64 = 1;
pub const MAX_ROUTING_BYTES: usize = 512;
/// What a document has around its source in a response, or what an error has around its reason.
pub const WRAPPING_BYTES: usize = 256;
/// The most that a byte of a source takes, as part of a stored field's value and again in the response.
pub const STORED_FIELD_EXPANSION: usize = 96;

/// The JSON of those stored fields of a source that fit some names. It is empty if there are none.
pub fn stored_values(index: &Index, source: &[u8], names: &[String], meter: Meter) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    let tree = meter.account.part();
    let views =
        index.schema.max_views_of_a_value(&Vec::from_iter(index.schema.fields.iter().map(|field| field.stored)));
    meter.on(&tree).spend(source.len() * STORED_FIELD_EXPANSION * views)?;
    in_proportion_to(source.len() * (10 + names.len()), || {
        let values = epochal_source::stored_values(&index.schema, source, names);
        if values.as_object().is_some_and(|values| !values.is_empty()) {
            emit!(&mut out, Quoted(values));
        }
    });
    meter.spend(2 * out.len()).map(|()| out)
}

/// About how many bytes these take in a response.
pub fn room_for<'a>(documents: impl IntoIterator<Item = &'a Document>) -> usize {
    documents.into_iter().map(|document| WRAPPING_BYTES / 2 + document.bytes()).sum()
}
