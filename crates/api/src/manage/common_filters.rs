//! The setting `common_filters`: keywords that many documents have, and that many searches filter on.

use epochal_dsl::failure::{Failure, Result};
use epochal_model::{FieldId, FieldKind, Schema, Term};

/// Half of the marks. The rest are for terms that turn out to be hot.
const MAX_FILTERS: usize = 8;
/// A placement travels with every epoch.
const MAX_VALUE_BYTES: usize = 200;

/// The terms of some filters, each of the form `field:value`.
pub fn parse(filters: &[String], schema: &Schema) -> Result<Vec<Term>> {
    if filters.len() > MAX_FILTERS {
        return Err(Failure::illegal(format!("[common_filters] takes at most {MAX_FILTERS} keywords")));
    }
    let keyword_field = |name| -> Option<FieldId> {
        schema.find(name).filter(|(_, field)| field.kind == FieldKind::Keyword).map(|(id, _)| id)
    };
    let mut terms = Vec::new();
    for filter in filters {
        let parts = filter.split_once(':').filter(|(_, value)| value.len() <= MAX_VALUE_BYTES);
        let term = parts.and_then(|(field, value)| Some(Term::new(keyword_field(field)?, value.as_bytes())));
        terms.push(term.ok_or_else(|| {
            let form = format!("[field:value], with a keyword field of the mapping and up to {MAX_VALUE_BYTES} bytes");
            Failure::illegal(format!("[common_filters] takes {form}, and not [{filter}]"))
        })?);
    }
    Ok(terms)
}
