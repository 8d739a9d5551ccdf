//! What can be told from one answer alone: its status, its headers and its shape.

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{Report, elements};
use crate::history::{Call, History, Reply};
use crate::op::{Op, Read};

pub fn check(history: &History, report: &mut Report) {
    for (line, call) in history.calls() {
        let Some(reply) = call.reply() else { continue };
        let body = call.json();
        let check = if matches!(call.op, Op::ReuseKey(_)) { "key bound to its body" } else { "expected status" };
        report.judge(check, line, expected_status(call, reply.status), || format!("{} {body}", reply.status));
        if reply.status >= 405 || matches!(reply.status, 400 | 401) || !body["error"].is_null() {
            report.judge_result("error body", line, error_body(reply, &body));
        } else if let Op::Read { read, .. } = &call.op {
            let parts = parts(read, &body);
            let whole = parts.iter().try_for_each(|part| read_answer(reply, part));
            report.judge_result("epoch marked, answer whole", line, whole);
        }
    }
}

/// The answers in a response: one, unless it is that of a `_msearch`.
pub fn parts<'a>(read: &Read, body: &'a Value) -> &'a [Value] {
    match read {
        Read::MultiSearch(_) => elements(&body["responses"]),
        _ => std::slice::from_ref(body),
    }
}

fn expected_status(call: &Call, status: u16) -> bool {
    let unknown_outcome = match &call.op {
        Op::Read { .. } => None,
        Op::Write(write) | Op::ReuseKey(write) if write.key.is_some() => Some(504),
        _ => Some(500),
    };
    if matches!(status, 429 | 503) || Some(status) == unknown_outcome {
        return true;
    }
    match &call.op {
        Op::Write(write) if write.bulk => status == 200,
        Op::Write(_) => matches!(status, 200 | 201 | 404 | 409),
        Op::ReuseKey(_) => status == 422,
        Op::Read { .. } if call.op.pin().is_some() => matches!(status, 200 | 400 | 404),
        Op::Read { read: Read::Get(_), .. } | Op::ClosePin(_) => matches!(status, 200 | 404),
        Op::Read { .. } | Op::OpenPin { .. } => status == 200,
        Op::Trespass(_) => status == 401,
        Op::Nonsense { .. } => status == 400,
    }
}

fn error_body(reply: &Reply, body: &Value) -> Result<()> {
    let error = &body["error"];
    let explained = error["reason"].as_str().is_some_and(|reason| !reason.is_empty());
    ensure!(explained && !elements(&error["root_cause"]).is_empty() && body["status"] == reply.status, "{body}");
    let types: &[&str] = match reply.status {
        401 => &["security_exception"],
        // The indexes always exist, so `index_not_found_exception` would be a lie.
        404 => &["document_missing_exception", "search_context_missing_exception"],
        409 => &["version_conflict_engine_exception"],
        422 => &["idempotency_key_reused_exception"],
        429 => &["rejected_execution_exception"],
        503 => &["unavailable_exception"],
        500 | 504 => &["outcome_unknown_exception"],
        _ => return Ok(()),
    };
    ensure!(types.iter().any(|&name| error["type"] == name), "wrong type: {body}");
    ensure!(reply.status != 429 || reply.retry_after.is_some(), "a 429 without Retry-After");
    Ok(())
}

fn read_answer(reply: &Reply, answer: &Value) -> Result<()> {
    let header = reply.epoch_header;
    ensure!(header.is_some() && answer["epoch"].as_u64() == header, "Epochal-Epoch is {header:?} for {answer}");
    ensure!(answer["stale"].is_boolean(), "no `stale` in {answer}");
    ensure!(answer["timed_out"] != true && answer["_shards"]["failed"].as_u64().unwrap_or(0) == 0, "partial: {answer}");
    Ok(())
}
