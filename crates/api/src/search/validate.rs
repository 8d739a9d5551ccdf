//! `_validate/query`: whether a query fits the mappings of some indexes. It is compiled, and not run.

use super::body::SearchBody;
use super::plan::Plan;
use crate::names::Selection;
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use epochal_dsl::failure::{Result, own_fault};
use epochal_dsl::lookups::Lookups;
use epochal_dsl::meter::Meter;
use epochal_dsl::render::escaped_len;
use epochal_dsl::url_query;
use epochal_gateway::Reader;
use epochal_model::Index;
use serde_json::{Value as Json, json};
use std::sync::Arc;

/// A verdict without its words, as a tree and as text.
const VERDICT_BYTES: usize = 512;
/// Compiling the query for one index is like scanning so many bytes, and so many for each byte of the query.
const WORK_FOR_AN_INDEX: usize = 4 << 10;
const WORK_FOR_A_BYTE: usize = 8;

pub async fn validate(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let before = request.account.charged();
    let mut given = request.search_object("validate")?;
    url_query::move_into_vacant(&mut given, &mut request.params)?;
    let mut body = SearchBody::parse_count(given, index)?;
    body.bytes = request.account.charged() - before;
    body.selection = Selection::from_params(&mut request.params)?;
    let explains = request.params.flag("explain")?.unwrap_or(false);
    request.params.allow("rewrite", &["false"])?;
    request.params.ignore(&["all_shards"]);
    let options = request.read_options(None)?;
    request.params.finish()?;
    let judge = |reader: Reader| std::future::ready(own_fault(verdicts(&reader, &body)));
    Ok(Reply::of_read(request.read(options, judge).await?, |verdicts, _| {
        let mut answer = json!({
            "_shards": {"total": verdicts.len(), "successful": verdicts.len(), "failed": 0},
            "valid": verdicts.iter().all(|verdict| verdict["valid"] == true),
        });
        if explains {
            answer["explanations"] = verdicts.into();
        }
        Reply::ok(&answer)
    }))
}

fn verdicts(reader: &Reader, body: &SearchBody) -> Result<Vec<Json>> {
    let meter = meter_of(reader);
    let indexes = body.indexes(reader)?;
    let work = indexes.len() * (WORK_FOR_AN_INDEX + WORK_FOR_A_BYTE * body.bytes);
    meter.in_turn(work, || judge(&indexes, body, meter))?
}

fn judge(indexes: &[Arc<Index>], body: &SearchBody, meter: Meter) -> Result<Vec<Json>> {
    let mut verdicts = Vec::new();
    for index in indexes {
        // What the query would look up is only noted, since nothing is run.
        let (account, lookups) = (meter.account.part(), Lookups::default());
        let fault = match Plan::new(body, &index.schema, Meter { lookups: Some(&lookups), ..meter.on(&account) }) {
            Ok(_) => None,
            Err(failure) if failure.status == 400 => Some(failure.reason),
            Err(failure) => return Err(failure),
        };
        meter.spend(VERDICT_BYTES + 2 * (index.name.len() + fault.as_deref().map_or(0, escaped_len)))?;
        verdicts.push(match fault {
            None => json!({"index": index.name, "valid": true}),
            Some(error) => json!({"index": index.name, "valid": false, "error": error}),
        });
    }
    Ok(verdicts)
}
