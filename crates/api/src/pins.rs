//! Points in time, which the rest of Epochal calls pins.

use crate::names::{self, Resolved, Selection};
use crate::reply::{Reply, transposed};
use crate::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::params::parse_duration;
use epochal_gateway::{Pin, PinInfo, PinPurpose, PinUse, Read, ReadOptions, Reader};
use epochal_model::{Epoch, ErrorKind};
use serde_json::{Value as Json, json};
use std::time::Duration;

const MAX_KEEP_ALIVE: Duration = Duration::from_secs(24 * 60 * 60);
/// Several times as many as can be open. They all go into the coordinator's log.
const MAX_IDS_TO_CLOSE: usize = 1000;

pub async fn open(mut request: Request<'_>, index: &str) -> Result<Reply> {
    let given_keep_alive =
        request.params.take("keep_alive").ok_or_else(|| Failure::invalid("[keep_alive] is missing"))?;
    let keep_alive = parse_keep_alive("keep_alive", &given_keep_alive)?;
    // They have nothing to choose among, as the one index must exist.
    Selection::from_params(&mut request.params)?;
    request.params.flag("allow_partial_pit_creation")?;
    let min_epoch = request.read_options(None)?.min_epoch;
    // Java's high-level client repeats its URL there.
    let mut body = request.object("point_in_time")?;
    body.drop_default("keep_alive", given_keep_alive.as_ref().into());
    body.drop_default("indices", json!([index]));
    body.ignore(&[
        "allow_partial_pit_creation",
        "expand_wildcards",
        "ignore_unavailable",
        "allow_no_indices",
        "ignore_throttled",
    ]);
    body.finish()?;
    request.params.finish()?;
    let Read { value: found, epoch: seen, stale, .. } = check(&request, index, min_epoch, None).await?;
    let purpose = || purpose_of(&request, false);
    let Request { gateway, deadline, .. } = request;
    let open =
        |name| gateway.open_pin_for(purpose(), Some((name, Vec::new())), deadline.now, keep_alive, deadline.left());
    let pin = match open(index).await {
        // The coordinator also counts those indexes of an alias that are hidden from this key.
        Err(error) if error.kind == ErrorKind::IllegalArgument && found != index => open(&found).await?,
        opened => opened?,
    };
    // The name may stand for something else in the epoch that was pinned. A pin that has ended already shows nothing.
    let checking = Box::pin(check(&request, index, None, Some(PinUse { pin, keep_alive: None })));
    let pinned = match request.gateway.before_handing_out(pin, checking).await {
        // A follower's epoch is one of its source's.
        Ok(pinned) => pinned.map(drop),
        Err(failure) if failure.is_pin_missing() => {
            Read { epoch: if stale { seen } else { pin.epoch }, stale, expiry: None, value: () }
        }
        Err(failure) => {
            request.gateway.abandon_pin(pin, request.deadline.left()).await;
            return Err(failure);
        }
    };
    Ok(Reply::ok(&json!({
        "pit_id": encode(pin),
        "_shards": {"total": 1, "successful": 1, "skipped": 0, "failed": 0},
        "creation_time": request.deadline.now.0,
        "epoch": pinned.epoch,
    }))
    .no_newer_than(&pinned)
    .telling_of(gateway.untold(pin)))
}

/// Refuses a name that a point in time cannot stand for. It knows only its index, and not the alias that it was opened by.
/// Gives the name of that index.
async fn check(
    request: &Request<'_>,
    name: &str,
    min_epoch: Option<Epoch>,
    pin: Option<PinUse>,
) -> Result<Read<String>> {
    let look = |reader: &Reader| {
        let index = names::find(reader, name)?;
        reader.check_revealed(&index)?;
        if Resolved::new(reader, index.clone(), name)?.is_filtered() {
            let reason = format!("[{name}] has a filter, which a point in time would not keep; use a scroll");
            return Err(Failure::illegal(reason));
        }
        if reader.pinned_index().is_some_and(|pinned| pinned.id != index.id) {
            return Err(ErrorKind::Unavailable.because(format!("[{name}] has just been switched")).into());
        }
        Ok(index.name.clone())
    };
    let options = ReadOptions { min_epoch, pin, timeout: request.deadline.left() };
    transposed(request.read(options, |reader| std::future::ready(Ok(look(&reader)))).await?)
}

pub async fn close(request: Request<'_>) -> Result<Reply> {
    let mut body = request.object("point_in_time")?;
    let ids = json::strings("pit_id", body.require("pit_id")?)?;
    check_count("pit_id", ids.len())?;
    body.finish()?;
    request.params.finish()?;
    close_these(&request, ids.iter().map(|id| decode(id)).collect::<Result<_>>()?).await
}

pub fn check_count(name: &str, ids: usize) -> Result<()> {
    if ids > MAX_IDS_TO_CLOSE {
        return Err(Failure::illegal(format!("[{name}] may have at most {MAX_IDS_TO_CLOSE} ids, not {ids}")));
    }
    Ok(())
}

pub async fn close_all(request: Request<'_>) -> Result<Reply> {
    request.finish_without_body()?;
    let open = request.gateway.pins(request.deadline.left()).await?;
    let pins = open.iter().map(|info| info.pin).filter(|pin| !pin.chooses_writes()).collect();
    close_these(&request, request.first_choice(pins).await?).await
}

/// As in OpenSearch, closing what is already closed succeeds.
async fn close_these(request: &Request<'_>, mut pins: Vec<Pin>) -> Result<Reply> {
    let results: Vec<Json> =
        pins.iter().map(|&pin| json!({"successful": !pin.chooses_writes(), "pit_id": encode(pin)})).collect();
    pins.retain(|pin| !pin.chooses_writes());
    if !pins.is_empty() {
        request.gateway.close_pins(pins, request.deadline.left()).await?;
    }
    Ok(Reply::ok(&json!({"pits": results})))
}

pub async fn list(request: Request<'_>) -> Result<Reply> {
    request.finish_without_body()?;
    let describe = |info @ &PinInfo { pin, keep_alive, opened, .. }: &PinInfo| {
        let keep_alive_ms = keep_alive.as_millis() as u64;
        // Java's high-level client needs one.
        let creation_time = opened.0.map_or(0, |time| time.0);
        json!({"pit_id": encode(pin), "creation_time": creation_time, "keep_alive": keep_alive_ms, "epoch": info.shown_epoch()})
    };
    let open = request.gateway.pins(request.deadline.left()).await?;
    Ok(Reply::ok(&json!({"pits": open.iter().map(describe).collect::<Json>()})))
}

/// Reads a search's `pit`.
pub fn parse_use(json: Json) -> Result<PinUse> {
    let mut pit = Object::new("pit", json)?;
    let pin = decode(&json::string("id", pit.require("id")?)?)?;
    let keep_alive = pit.read("keep_alive", |name, time| parse_keep_alive(name, &json::string(name, time)?))?;
    pit.finish().map(|()| PinUse { pin, keep_alive })
}

/// Whose share a request's pin counts against.
pub(crate) fn purpose_of(request: &Request, chooses_writes: bool) -> PinPurpose {
    let owner = Some(request.owner).filter(|&owner| owner != 0 && !request.is_admin);
    PinPurpose { application: request.application, owner, chooses_writes }
}

pub fn parse_keep_alive(name: &str, text: &str) -> Result<Duration> {
    let keep_alive = parse_duration(name, text)?;
    if keep_alive.is_zero() || keep_alive > MAX_KEEP_ALIVE {
        return Err(Failure::illegal(format!("[{name}] must be above zero and at most 24h, not [{text}]")));
    }
    Ok(keep_alive)
}

pub fn encode(pin: Pin) -> String {
    format!("{:016x}{:016x}", pin.epoch.0, pin.token)
}

pub fn decode(id: &str) -> Result<Pin> {
    match u128::from_str_radix(id, 16) {
        Ok(bits) if id.len() == 32 => Ok(Pin { epoch: Epoch((bits >> 64) as u64), token: bits as u64 }),
        _ => Err(Failure::illegal(format!("[{id}] is not the id of a point in time"))),
    }
}

#[test]
fn an_id_holds_the_epoch_and_the_token() {
    let pin = decode(&encode(Pin { epoch: Epoch(41), token: u64::MAX })).unwrap();
    assert_eq!((pin.epoch, pin.token), (Epoch(41), u64::MAX));
    assert!(decode("41").is_err());
}
