//! The script of an `_update_by_query` or a `_reindex`. The gateway runs it, on each document as the request's snapshot has it.

use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::script::Script;
use epochal_gateway::Gateway;
use epochal_json::RawBuf;
use epochal_model::cost::CostMeter;
use epochal_model::{Document, WallTime};
use epochal_script::{Context, Edited, MAX_RUN_COST, update};
use serde::Deserialize;
use std::time::Duration;

/// What a run is first allowed. Memory is charged for all that it is allowed, so only one that needs more gets more.
const FIRST_COST: u64 = 1 << 20;

/// As the request has it. Its parameters keep their spelling, since they may become part of documents.
pub struct Given(RawBuf);

/// Ready to run on one page.
pub struct Editing<'a> {
    source: String,
    params: &'a str,
    now: i64,
}

impl Given {
    /// For a body that has a `script`.
    pub fn parse(body: &[u8], meter: Meter) -> Result<Given> {
        #[derive(Deserialize)]
        struct Body {
            script: RawBuf,
        }
        let body: Body =
            epochal_json::from_slice(body).map_err(|error| Failure::malformed(format!("[script]: {error}")))?;
        match Script::of_write(body.script.as_raw(), meter) {
            Err(failure) if failure.is_for_stored_scripts() => {}
            script => _ = script?.source?,
        }
        Ok(Given(body.script))
    }

    /// The source that is stored under its id now, if it gives an id.
    pub async fn look_up(&self, gateway: &Gateway, meter: Meter<'_>, timeout: Duration) -> Result<Option<String>> {
        match Script::of_write(self.0.as_raw(), meter) {
            Err(failure) if failure.is_for_stored_scripts() => {
                let stored = gateway.stored_scripts(timeout).await?;
                Ok(Some(Script::of_write(self.0.as_raw(), Meter { stored_scripts: Some(&stored), ..meter })?.source?))
            }
            script => script.map(|_| None),
        }
    }

    /// `stored` is what was [looked up](Self::look_up).
    pub fn at(&self, now: WallTime, stored: Option<String>, meter: Meter) -> Result<Editing<'_>> {
        let Script { source, params } =
            Script::of_write(self.0.as_raw(), Meter { stored_scripts: Some(&Default::default()), ..meter })?;
        Ok(Editing { source: stored.map_or(source, Ok)?, params, now: now.0 })
    }
}

impl Editing<'_> {
    pub fn run(&self, index: &str, document: &Document, meter: Meter) -> Result<Edited> {
        let context = Context {
            source: document.source.as_deref().expect("the source was asked for"),
            index,
            id: &document.id,
            routing: document.routing.as_deref(),
            version: Some(document.version),
            now: self.now,
        };
        let mut limit = FIRST_COST;
        loop {
            let (scratch, cost) = (meter.account.part(), CostMeter::new(limit));
            meter.on(&scratch).spend(limit.min(MAX_RUN_COST) as usize)?;
            let edited = update(&self.source, self.params.as_bytes(), context, &cost);
            if !cost.is_over() {
                return Ok(edited.map_err(|error| error.kind.because(format!("[{}]: {error}", document.id)))?);
            }
            limit *= 4;
        }
    }
}
