//! `hybrid`: several queries whose scores are fused.

use super::{Compiler, Parts};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, Query, Schema};
use serde_json::Value as Json;

/// As in OpenSearch.
const MAX_QUERIES: usize = 5;

/// A search's whole query, if that is a `hybrid`.
pub struct Hybrid {
    /// Each has the common filter.
    pub queries: Vec<Query>,
    /// How many of each one's hits are fused, if the client has said.
    pub depth: Option<u64>,
}

impl Hybrid {
    /// Given the value of `hybrid`. Its queries share the limits of one.
    pub fn compile(schema: &Schema, options: Json, meter: Meter, parts: &mut Parts) -> Result<Hybrid> {
        let (mut compiler, mut options) = (Compiler::new(schema, meter, parts), Object::new("hybrid", options)?);
        let queries = json::array("queries", options.require("queries")?)?;
        let (filter, depth) = (options.take("filter"), options.read("pagination_depth", json::count)?);
        if options.read("boost", json::number)?.is_some_and(|boost| boost != 1.0) {
            return Err(Failure::illegal("[hybrid] takes no [boost]; give its pipeline [weights]"));
        }
        options.finish()?;
        if !(1..=MAX_QUERIES).contains(&queries.len()) || depth == Some(0) {
            let reason = format!("[hybrid] needs from 1 to {MAX_QUERIES} [queries], and a [pagination_depth] above 0");
            return Err(Failure::illegal(reason));
        }
        let filter = compiler.clauses(filter, false)?;
        // A `knn` must be the same in the copies that names and inner hits get, so it is narrowed as it is compiled.
        let narrows_first = meter.cluster_version >= ClusterVersion::V11;
        compiler.among = if narrows_first { filter.clone() } else { Vec::new() };
        let compile = |query| {
            let mut query = compiler.query(query)?;
            if filter.is_empty() {
                return Ok(query);
            }
            filter.iter().try_for_each(|it| compiler.pay_for_copy(it))?;
            if !narrows_first {
                let mut knns = 0;
                query.for_each_part(&mut |part| knns += usize::from(matches!(part, Query::Nearest(_))));
                (0..knns).flat_map(|_| &filter).try_for_each(|it| compiler.pay_for_copy(it))?;
                query.keep_neighbours_within(&filter);
            }
            Ok(Query::Bool(Bool { must: vec![query], filter: filter.clone(), ..Bool::default() }))
        };
        Ok(Hybrid { queries: queries.into_iter().map(compile).collect::<Result<_>>()?, depth })
    }
}
