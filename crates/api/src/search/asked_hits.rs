//! The options of the `inner_hits` of a `nested` query.

use super::body::SearchBody;
use epochal_dsl::failure::Result;
use epochal_dsl::json::{self, Object};
use epochal_dsl::query::nested::AskedHits;
use epochal_model::{Nested, Query, Reduction, Schema};

/// One list that each hit is to have.
pub struct InnerHits {
    pub name: String,
    pub nested: Nested,
    pub body: SearchBody,
    /// The parts of its query that have a `_name`.
    pub named: Vec<(String, Query)>,
    /// The lists that each of its own hits is to have.
    pub deeper: Vec<InnerHits>,
}

impl InnerHits {
    pub fn parse_all(schema: &Schema, asked: &[AskedHits]) -> Result<Vec<InnerHits>> {
        asked.iter().map(|asked| InnerHits::parse(schema, asked)).collect()
    }

    fn parse(schema: &Schema, AskedHits { nested, options, named, deeper }: &AskedHits) -> Result<InnerHits> {
        let deeper = InnerHits::parse_all(schema, deeper)?;
        let mut options = Object::new("inner_hits", options.clone())?;
        let name = options.read("name", json::string)?.unwrap_or_else(|| schema.nested_path(nested.path).into());
        options.ignore(&["ignore_unmapped"]);
        let mut body = SearchBody::parse_inner(options)?;
        body.within = Some(nested.path);
        body.hides_sort_scores = true;
        let nested = Nested { score_mode: Some(Reduction::Max), ..nested.clone() };
        Ok(InnerHits { name, nested, body, named: named.clone(), deeper })
    }
}
