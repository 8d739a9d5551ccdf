//! `_analyze`, which shows the words that an analyzer makes of a text.

use crate::names;
use crate::reply::Reply;
use crate::request::{Request, meter_of};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_dsl::meter::Meter;
use epochal_gateway::Reader;
use epochal_model::Schema;

/// The most that the analysis and its answer take. It is as much work as scanning so many bytes.
const MAX_ANALYSIS_BYTES: usize = 32 << 20;

pub async fn analyze(mut request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    let body = json::parse_search(&request.required_body()?, request.meter())?;
    request.meter().spend(MAX_ANALYSIS_BYTES)?;
    let rules = request.gateway.known_analysis_rules();
    let answer = |schema: Option<&Schema>, meter: Meter| {
        meter
            .in_turn(MAX_ANALYSIS_BYTES, || epochal_source::inspect_analysis(schema, &body, rules))?
            .map_err(Failure::from)
    };
    let Some(name) = name else {
        request.params.finish()?;
        return Ok(Reply::ok(&answer(None, request.meter())?));
    };
    let options = request.read_options(None)?;
    request.params.finish()?;
    let read = |reader: Reader| {
        std::future::ready(Ok(
            names::find(&reader, name).and_then(|index| answer(Some(&index.schema), meter_of(&reader)))
        ))
    };
    Ok(Reply::of_read(request.read(options, read).await?, |tokens, _| Reply::ok(&tokens)))
}
