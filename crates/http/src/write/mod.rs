//! Writes: one document at a time, or in `_bulk`.

mod bulk;
mod item;

pub use item::Verb;

use crate::failure::{Failure, Result};
use crate::params::Params;
use crate::reply::{Quoted, Reply, emit, separated};
use crate::request::Request;
use crate::{PRIMARY_TERM, in_proportion_to};
use bytes::Bytes;
use epochal_model::{Change, WriteOutcome, Written};
use item::Item;

/// About the length of one item's result.
const RESULT_BYTES: usize = 200;

pub async fn single(mut request: Request<'_>, mut verb: Verb, index: &str, id: Option<&str>) -> Result<Reply> {
    let params = &mut request.params;
    take_common_params(params)?;
    match verb {
        Verb::Index => verb = params.parsed("op_type", &"index or create", Verb::from_op_type)?.unwrap_or(verb),
        Verb::Create => params.allow("op_type", &["create"])?,
        // Updates are applied in the epoch's order, so they never race and there is nothing to retry.
        Verb::Update => drop(params.number("retry_on_conflict")?),
        Verb::Delete => {}
    }
    let (if_seq_no, if_primary_term) = (params.number("if_seq_no")?, params.number("if_primary_term")?);
    let body = match verb {
        Verb::Delete => request.finish_without_body().map(|()| Bytes::new())?,
        _ => request.params.finish().and_then(|()| request.required_body())?,
    };

    let item = Item { verb, index: index.to_owned(), id: id.map(str::to_owned), if_seq_no, if_primary_term };
    let (key, write) = in_proportion_to(body.len(), || {
        let condition = [if_seq_no, if_primary_term].map(|number| number.unwrap_or(u64::MAX).to_le_bytes());
        let [verb, index, id] = [verb.name(), index, id.unwrap_or_default()].map(str::as_bytes);
        (request.idempotency_key(&[verb, index, id, condition.as_flattened(), &body]), item.into_write(body))
    });
    let outcomes = request.gateway.write(vec![write?], key?, request.deadline.left()).await?;
    let WriteOutcome { id, epoch, result } = outcomes.into_iter().next().expect("each write has an outcome");

    let reply = match result {
        Ok(written) => {
            let mut out = Vec::with_capacity(RESULT_BYTES);
            emit!(&mut out, r#"{"_index":"#, Quoted(index), r#","_id":"#, Quoted(&id));
            write_written(&mut out, written, request.gateway.copies());
            out.push(b'}');
            Reply::new(status(written.change), out)
        }
        Err(error) => Failure::from(error).about(index).into(),
    };
    Ok(reply.extended(|out| emit!(out, r#","_epoch":"#, epoch.0)))
}

pub async fn bulk(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    take_common_params(&mut request.params)?;
    request.params.finish()?;
    request.required_body()?;
    let (key, parsed) = in_proportion_to(request.body.len(), || {
        let key = request.idempotency_key(&[b"bulk", index.unwrap_or_default().as_bytes(), &request.body]);
        (key, bulk::parse(&request.body, index))
    });
    let (writes, labels) = parsed?;
    let outcomes = request.gateway.write(writes, key?, request.deadline.left()).await?;

    let (copies, bytes) = (request.gateway.copies(), (outcomes.len() + 1) * RESULT_BYTES);
    let mut out = Vec::with_capacity(bytes);
    let errors = outcomes.iter().any(|outcome| outcome.result.is_err());
    emit!(&mut out, r#"{"took":"#, request.deadline.took_ms(), r#","errors":"#, Quoted(errors), r#","items":["#);
    in_proportion_to(bytes, || {
        separated(&mut out, labels.iter().zip(outcomes), |out, ((verb, index), outcome)| {
            write_item(out, verb, index, outcome, copies);
        });
    });
    emit!(&mut out, "]}");
    Ok(Reply::new(200, out))
}

/// Every write waits until it is durable on a majority and visible, whatever these ask for.
fn take_common_params(params: &mut Params<'_>) -> Result<()> {
    params.ignore(&["wait_for_active_shards"]);
    params.allow("refresh", &["", "true", "false", "wait_for"])?;
    params.allow("require_alias", &["false"])?;
    params.allow("_source", &["false"])
}

fn write_item(out: &mut Vec<u8>, verb: Verb, index: &str, outcome: WriteOutcome, copies: usize) {
    emit!(out, r#"{""#, verb.name(), r#"":{"_index":"#, Quoted(index), r#","_id":"#, Quoted(&outcome.id));
    let status = match outcome.result {
        Ok(written) => {
            write_written(out, written, copies);
            status(written.change)
        }
        Err(error) => {
            let failure = Failure::from(error).about(index);
            emit!(out, r#","error":"#);
            failure.write_cause(out);
            failure.status
        }
    };
    emit!(out, r#","_epoch":"#, outcome.epoch.0, r#","status":"#, status, "}}");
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

fn status(change: Change) -> u16 {
    match change {
        Change::Created => 201,
        Change::NotFound => 404,
        Change::Updated | Change::Deleted | Change::Noop => 200,
    }
}
