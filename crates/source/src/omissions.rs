//! What a change of a mapping may not leave out.
//!
//! Some parameters can be changed here that OpenSearch holds fixed. A client that does not mention one has not asked for that.

use crate::mapping::{field_name, invalid};
use epochal_model::{Error, FieldOption, Schema, SourceFilter};
use serde_json::Value as Json;

/// Refuses a request that would take a parameter of a mapping back by not naming it, as OpenSearch does.
pub fn check_omissions(schema: &Schema, mappings: &Json) -> Result<(), Error> {
    if let Some(given) = mappings.get("_source") {
        match &schema.options.0.source {
            SourceFilter::All => {}
            SourceFilter::Nothing => require(given, "_source", "enabled")?,
            SourceFilter::Paths { includes, excludes } => {
                let lists = [("includes", includes), ("excludes", excludes)].into_iter();
                lists.filter(|(_, list)| !list.is_empty()).try_for_each(|(key, _)| require(given, "_source", key))?
            }
        }
    }
    check_below(schema, "", mappings)
}

fn check_below(schema: &Schema, prefix: &str, parent: &Json) -> Result<(), Error> {
    for (key, given) in ["properties", "fields"].into_iter().filter_map(|it| parent[it].as_object()).flatten() {
        let name = format!("{prefix}{}", field_name(key));
        for option in schema.find(&name).iter().flat_map(|(_, known)| known.search_options()) {
            let parameter = match option {
                FieldOption::NoNorms => "norms",
                FieldOption::Similarity(_) => "similarity",
                FieldOption::IndexPhrases => "index_phrases",
                FieldOption::IndexPrefixes(..) => "index_prefixes",
                FieldOption::NoFrequencies => "index_options",
                // OpenSearch too takes a `search_analyzer` back.
                _ => continue,
            };
            require(given, &name, parameter)?;
        }
        if given["type"] == "object" && schema.find_nested(&name).is_some() {
            return Err(invalid(format!("cannot change object mapping of [{name}] from nested to non-nested")));
        }
        check_below(schema, &format!("{name}."), given)?;
    }
    Ok(())
}

fn require(given: &Json, name: &str, parameter: &str) -> Result<(), Error> {
    given.get(parameter).map(drop).ok_or_else(|| {
        invalid(format!(
            "Mapper for [{name}] conflicts with existing mapper: Cannot update parameter [{parameter}] by leaving it out; \
             repeat it, or give its new value"
        ))
    })
}
