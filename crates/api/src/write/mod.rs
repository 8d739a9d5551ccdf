//! Writes: one document at a time, or in `_bulk`.

mod bulk;
mod item;
mod lenient;
mod shown;

pub use item::{Verb, VersionType};

use crate::documents::PRIMARY_TERM;
use crate::reply::{Reply, needs_bare_errors};
use crate::request::Request;
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_dsl::source_filter;
use epochal_gateway::{Bulk, BulkOutcome, MAX_BYTES_OF_ONE_EPOCH};
use epochal_model::{Action, Change, Error, ErrorKind, Write, WriteOutcome, Written};
use epochal_platform::{Deadline, in_proportion_to};
use item::{Item, RESULT_BYTES, Shared};
use shown::Filters;
use std::time::Duration;

/// Instalments give way to edits, so each of their bytes lengthens the default timeout so many times as much.
const SLOWNESS_OF_INSTALMENTS: usize = 4;
/// Instalments have by default at least as long as a write of so many bytes, since a small bulk comes to them by its cost. That is 25 s,
/// and so less than JavaScript's and Java's clients wait.
const LEAST_BYTES_TO_ALLOW_FOR_INSTALMENTS: usize = 80 << 20;
/// So much of the timeout is kept back for writing each. An error takes longest, and most are such if time runs out.
const TIME_FOR_A_RESULT: Duration = Duration::from_micros(2);

pub async fn single(mut request: Request<'_>, mut verb: Verb, index: &str, id: Option<&str>) -> Result<Reply> {
    let (shared, is_forced) = take_common_params(&mut request)?;
    let params = &mut request.params;
    match verb {
        Verb::Index => verb = params.parsed("op_type", &"index or create", Verb::from_op_type)?.unwrap_or(verb),
        Verb::Create => params.allow("op_type", &["create"])?,
        // Updates are applied in the epoch's order, so they never race and there is nothing to retry.
        Verb::Update => drop(params.number("retry_on_conflict")?),
        Verb::Delete => {}
    }
    let if_seq_no = params.number("if_seq_no")?;
    let if_primary_term = params.number("if_primary_term")?;
    let version = item::version_of(verb, params.parsed("version", &"a whole number", |text| text.parse().ok())?)?;
    let must_upsert = verb == Verb::Update && params.flag("doc_as_upsert")? == Some(true);
    let version_type = VersionType::take(params)?;
    let body = match verb {
        Verb::Delete => request.finish_without_body().map(|()| Bytes::new())?,
        _ => request.params.finish().and_then(|()| request.required_body())?,
    };

    let item = Item {
        verb,
        index: index.to_owned(),
        id: id.map(str::to_owned),
        if_seq_no,
        if_primary_term,
        version,
        version_type,
        shared,
    };
    let key = in_proportion_to(body.len(), || {
        let rest = meaning_of(&item.shared);
        let condition = [if_seq_no, if_primary_term, version, version_type.map(|kind| kind as u64)]
            .map(|number| number.unwrap_or(u64::MAX).to_le_bytes());
        let [verb, index, id] = [verb.name(), index, id.unwrap_or_default()].map(str::as_bytes);
        request.idempotency_key(&[verb, index, id, condition.as_flattened(), &rest, &body])
    });
    let ((write, filter), _) =
        with_stored_scripts(&request, |meter| item.clone().into_write(body.clone(), meter)).await?;
    // Java's high-level client says it in both places.
    if must_upsert && !matches!(&write.action, Action::Update(update) if update.upsert.as_ref() == Some(&update.patch))
    {
        return Err(Failure::illegal("[doc_as_upsert] must be in the update's body, and not only in its URL"));
    }
    let mut filters = Filters::default();
    filters.add(0, filter);
    let mut outcomes = request.gateway.write_for(request.account, vec![write], key?, request.deadline.left()).await?;
    filters.apply(&mut outcomes, request.meter().deadline)?;
    let WriteOutcome { id, epoch, result, aliased, shown } =
        outcomes.into_iter().next().expect("each write has an outcome");
    let index = aliased.as_deref().unwrap_or(index);

    let reply = match result {
        Ok(written) => {
            let mut out = Vec::with_capacity(RESULT_BYTES);
            emit!(&mut out, r#"{"_index":"#, Quoted(index), r#","_id":"#, Quoted(&id));
            write_written(&mut out, written, request.gateway.copies());
            write_extras(&mut out, is_forced, shown);
            out.push(b'}');
            Reply::new(status(written.change), out)
        }
        Err(error) => Failure::from(error).about(index).into(),
    };
    Ok(reply.extended(|out| emit!(out, r#","_epoch":"#, epoch.0)))
}

pub async fn bulk(request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    // Shippers split a bulk that gets a 413, and drop one that gets a 400.
    let too_large =
        |failure: Failure| if failure.is_over_budget() { Failure::too_large(failure.reason) } else { failure };
    apply_bulk(request, index).await.map_err(too_large)
}

async fn apply_bulk(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let (mut shared, is_forced) = take_common_params(&mut request)?;
    if request.is_restoring() {
        shared.is_restoring = true;
        // It is there to be refused by a gateway that would ignore the header.
        request.params.ignore(&["restoring"]);
    }
    let is_atomic = request.params.flag("atomic")? == Some(true);
    request.params.finish()?;
    request.required_body()?;
    let is_large = request.body.len() > MAX_BYTES_OF_ONE_EPOCH;
    if is_large && is_atomic {
        return Err(Failure::too_large(
            "only a bulk of up to 10 MB can be [atomic]; fill a new index and move an alias",
        ));
    }
    request.deadline.allow_for(request.body.len() * if is_large { SLOWNESS_OF_INSTALMENTS } else { 1 });
    let key = in_proportion_to(request.body.len(), || {
        request.idempotency_key(&[b"bulk", index.unwrap_or_default().as_bytes(), &meaning_of(&shared), &request.body])
    });
    // What has been parsed must be freed before the client is refused.
    let deadline = Deadline::after(request.deadline.left_beside(request.body.len()));
    let parse = |meter: Meter| bulk::parse(&request.body, index, &shared, Meter { deadline, ..meter });
    let ((mut writes, mut labels, filters), names_stored_script) = with_stored_scripts(&request, parse).await?;
    spare_what_clients_made(&request, &mut writes);
    let time_to_reply = TIME_FOR_A_RESULT.saturating_mul(writes.len() as u32);
    let timeout = || {
        let time_left = request.deadline.left_beside(request.body.len());
        // Instalments go on for as long as they are let, whereas one epoch that is given up has an unknown outcome.
        time_left.saturating_sub(if is_large { time_to_reply } else { time_to_reply.min(time_left / 10) })
    };
    if is_large && timeout().is_zero() {
        let reason = format!("not applied: the [timeout] leaves no time to answer for {} items", writes.len());
        in_proportion_to(request.body.len(), || drop(writes));
        return Err(ErrorKind::Overloaded.because(reason).into());
    }
    let time_for_instalments = || {
        if !is_atomic {
            request.deadline.allow_for(LEAST_BYTES_TO_ALLOW_FOR_INSTALMENTS);
        }
        timeout()
    };
    let bulk = Bulk { writes, sizes: std::mem::take(&mut labels.sizes), is_large, is_atomic, names_stored_script };
    let BulkOutcome { mut outcomes, is_in_instalments } =
        request.gateway.write_bulk(request.account, bulk, key?, timeout(), time_for_instalments).await?;
    if is_in_instalments {
        request.warnings.add(
            "a bulk of over 10 MB, or too costly for one epoch, is applied in instalments, so a search may see a part of it",
        );
    }

    request.account.overdraw(outcomes.iter().map(unforeseen_bytes).sum());
    filters.apply(&mut outcomes, request.meter().deadline)?;
    let copies = request.gateway.copies();
    let bytes = (outcomes.len() + 1) * RESULT_BYTES;
    let mut out = Vec::with_capacity(bytes);
    let errors = outcomes.iter().any(|outcome| outcome.result.is_err());
    emit!(&mut out, r#"{"took":"#, request.deadline.took_ms(), r#","errors":"#, Quoted(errors));
    // Java's high-level client fails on any member that it does not know.
    if is_in_instalments && !needs_bare_errors(request.headers) {
        let epoch = outcomes.iter().map(|outcome| outcome.epoch).max().unwrap_or_default();
        emit!(&mut out, r#","epoch":"#, epoch.0);
    }
    emit!(&mut out, r#","items":["#);
    in_proportion_to(bytes, || {
        separated(&mut out, labels.iter().zip(outcomes), |out, ((verb, index), outcome)| {
            write_item(out, verb, index, outcome, copies, is_forced);
        });
    });
    emit!(&mut out, "]}");
    Ok(Reply::new(200, out))
}

/// One document of a backup that a `_bulk` has refused, in the same form. Some cluster accepted it, so it is held neither
/// to this gateway's limit on a body nor to this cluster's on what a new document may cost.
pub async fn restore(request: Request<'_>, index: &str) -> Result<Reply> {
    request.params.finish()?;
    let (key, parsed) = in_proportion_to(request.body.len(), || {
        let key = request.idempotency_key(&[b"restore", index.as_bytes(), &request.body]);
        let shared = Shared { is_restoring: request.is_restoring(), ..Shared::default() };
        (key, bulk::parse(&request.body, Some(index), &shared, request.meter()))
    });
    let Ok([mut write @ Write { action: Action::Index(_), .. }]) = <[Write; 1]>::try_from(parsed?.0) else {
        return Err(Failure::illegal("documents are restored one at a time, each by an [index] action"));
    };
    spare_what_clients_made(&request, std::slice::from_mut(&mut write));
    let outcomes = request.gateway.restore(request.account, write, key?, request.deadline.left()).await?;
    let copies = request.gateway.copies();
    let mut out = Vec::with_capacity(RESULT_BYTES);
    emit!(&mut out, r#"{"items":["#);
    separated(&mut out, outcomes, |out, it| write_item(out, Verb::Index, index, it, copies, false));
    emit!(&mut out, "]}");
    Ok(Reply::new(200, out))
}

/// Parses a body. The stored scripts are fetched only if it turns out to name one, which this tells.
async fn with_stored_scripts<T>(request: &Request<'_>, parse: impl Fn(Meter) -> Result<T>) -> Result<(T, bool)> {
    match in_proportion_to(request.body.len(), || parse(request.meter())) {
        Err(failure) if failure.is_for_stored_scripts() => {}
        parsed => return Ok((parsed?, false)),
    }
    let scripts = Box::pin(request.gateway.stored_scripts(request.deadline.left())).await?;
    let parsed =
        in_proportion_to(request.body.len(), || parse(Meter { stored_scripts: Some(&scripts), ..request.meter() }));
    // Another cluster may have the script. But a fenced source may have applied some instalments of a keyed bulk.
    let replication = request.gateway.known_replication();
    let may_be_applied =
        replication.fenced.is_some() && parsed.is_ok() && request.headers.contains_key("idempotency-key");
    if replication.check_takes_writes().is_err() && !may_be_applied {
        request.check_takes_changes().await?;
    }
    Ok((parsed?, true))
}

/// `epochal restore` and `import --from` fill an index that they have made. Whatever is there has been written by a client,
/// though their own version may well be higher. Where they mean to replace a document, they name its `_seq_no`.
fn spare_what_clients_made(request: &Request<'_>, writes: &mut [Write]) {
    if !request.is_restoring() {
        return;
    }
    for write in writes.iter_mut().filter(|write| write.if_seq.is_none()) {
        if let Action::Index(source) = &write.action {
            write.action = Action::Create(source.clone());
        }
    }
}

/// What an outcome and its result take beyond what was charged before the write. Applying an epoch bounds that.
fn unforeseen_bytes(outcome: &WriteOutcome) -> usize {
    let reason = outcome.result.as_ref().map_or_else(|error| error.reason.len(), |_| 0);
    2 * (reason + outcome.shown.as_ref().map_or(0, Bytes::len))
}

/// Also tells whether a refresh is demanded, which the result confirms. Every write waits until it is durable on a
/// majority and visible, whatever it asks for.
fn take_common_params(request: &mut Request<'_>) -> Result<(Shared, bool)> {
    request.take_active_shards()?;
    let params = &mut request.params;
    let is_forced = params.parsed("refresh", &"true, false or wait_for", |refresh| match refresh {
        "" | "true" => Some(true),
        "false" | "wait_for" => Some(false),
        _ => None,
    });
    let shared = Shared {
        routing: params.take("routing").map(String::from),
        require_alias: params.flag("require_alias")?.unwrap_or(false),
        pipeline: params.take("pipeline").map(String::from),
        source: source_filter::from_params(params)?.map(Into::into),
        is_restoring: false,
    };
    // Retries may differ in `refresh`, and must not in their results.
    Ok((shared, is_forced? == Some(true) && !request.headers.contains_key("idempotency-key")))
}

/// What a retry must repeat of them.
fn meaning_of(shared: &Shared) -> Vec<u8> {
    if *shared == Shared::default() {
        return Vec::new();
    }
    let Shared { routing, require_alias, pipeline, source, is_restoring: _ } = shared;
    serde_json::json!([routing, require_alias, pipeline, source]).to_string().into_bytes()
}

fn write_item(out: &mut Vec<u8>, verb: Verb, index: &str, outcome: WriteOutcome, copies: usize, is_forced: bool) {
    let index = outcome.aliased.as_deref().unwrap_or(index);
    emit!(out, r#"{""#, verb.name(), r#"":{"_index":"#, Quoted(index), r#","_id":"#, Quoted(&outcome.id));
    let status = match outcome.result {
        Ok(written) => {
            write_written(out, written, copies);
            write_extras(out, is_forced, outcome.shown);
            status(written.change)
        }
        Err(error) => {
            let failure = failure_of_item(error).about(index);
            emit!(out, r#","error":"#);
            failure.write_cause(out);
            failure.status
        }
    };
    emit!(out, r#","_epoch":"#, outcome.epoch.0, r#","status":"#, status, "}}");
}

/// Shippers send an item again only after a 429. A write that is not part of a bulk keeps the 400 that OpenSearch gives.
fn failure_of_item(error: Error) -> Failure {
    match error.kind {
        ErrorKind::Blocked | ErrorKind::UnmappedForNow => Failure::new(429, "cluster_block_exception", error.reason),
        _ => error.into(),
    }
}

fn write_written(out: &mut Vec<u8>, Written { change, version, seq }: Written, copies: usize) {
    let result = match change {
        Change::Created => "created",
        Change::Updated => "updated",
        Change::Deleted => "deleted",
        Change::NotFound => "not_found",
        Change::Noop => "noop",
    };
    let (total, majority) = if change == Change::Noop { (0, 0) } else { (copies, copies / 2 + 1) };
    emit!(out, r#","_version":"#, version, r#","result":""#, result);
    emit!(out, r#"","_shards":{"total":"#, total, r#","successful":"#, majority, r#","failed":0}"#);
    emit!(out, r#","_seq_no":"#, seq, r#","_primary_term":"#, PRIMARY_TERM);
}

fn write_extras(out: &mut Vec<u8>, is_forced: bool, shown: Option<Bytes>) {
    if is_forced {
        emit!(out, r#","forced_refresh":true"#);
    }
    if let Some(source) = shown {
        emit!(out, r#","get":{"found":true,"_source":"#, &source[..], "}");
    }
}

fn status(change: Change) -> u16 {
    match change {
        Change::Created => 201,
        Change::NotFound => 404,
        Change::Updated | Change::Deleted | Change::Noop => 200,
    }
}
