//! The API keys that an admin adds and revokes while the cluster runs: `/_epochal/keys`.
//!
//! They are in the catalog. A key spells out its own name, so that a gateway can tell it from those of its files, and
//! asks the coordinator only about these. It does so for every request, so a revocation holds as soon as it is acknowledged.
use crate::access::{Caller, KeyId, Keys, Right, key_in};
use epochal_api::path::{segments, split_index};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_compat::Since;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_gateway::Gateway;
use epochal_model::{ApiKey, ErrorKind};
use hyper::{Method, header::AUTHORIZATION};
use serde_json::{Value as Json, json};
use sha2::{Digest, Sha256};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::{future::poll_fn, pin::Pin, sync::Arc, task::Context, time::Duration};

const PREFIX: &str = "epochal.";
const MAX_NAME_BYTES: usize = 64;
const MAX_PATTERNS: usize = 32;
const MAX_PATTERN_BYTES: usize = 255;
/// These keys are dealt among so many shares of a gateway.
pub const SHARES: usize = 64;

/// One of these keys, as it was when a request showed it.
pub struct AddedKey {
    name: String,
    pub key: Arc<ApiKey>,
}

impl AddedKey {
    /// Fails if it has been revoked or replaced since.
    pub fn check_among(&self, keys: &BTreeMap<String, Arc<ApiKey>>) -> Result<()> {
        keys.get(&self.name).filter(|key| key.digest == self.key.digest).map(drop).ok_or_else(crate::access::unknown)
    }

    /// Runs a read, and ends it once the gateway knows of a revocation. It may wait for an epoch that comes after that,
    /// and must then neither tell of that epoch nor pin it.
    pub async fn while_valid(
        &self,
        gateway: &Gateway,
        mut read: Pin<&mut impl Future<Output = Result<Reply>>>,
    ) -> Result<Reply> {
        let check = || self.check_among(&gateway.last_known_keys());
        let step = |cx: &mut Context| {
            check()?;
            read.as_mut().poll(cx)
        };
        let outcome = poll_fn(step).await;
        check().and(outcome)
    }

    /// The key, if anything is hidden from it.
    pub fn limits(&self) -> Option<Arc<ApiKey>> {
        self.key.is_limited().then(|| self.key.clone())
    }
}

/// The name in a key of this kind.
fn name_in(shown: &[u8]) -> Option<&str> {
    Some(str::from_utf8(shown).ok()?.strip_prefix(PREFIX)?.split_once('.')?.0)
}

/// Whose key this is. Its share is among those from `first_share` on.
pub async fn identify(
    gateway: &Gateway,
    shown: &[u8],
    first_share: usize,
    timeout: Duration,
) -> Result<Option<(Caller, AddedKey)>> {
    let Some(name) = name_in(shown) else { return Ok(None) };
    let digest: [u8; 32] = Sha256::digest(shown).into();
    let Some(key) = gateway.keys(timeout).await?.get(name).filter(|key| key.digest == digest).cloned() else {
        return Ok(None);
    };
    let owner = ApiKey::owner_of(digest);
    let right = if key.may_write { Right::Write } else { Right::Read };
    let share = KeyId(first_share + owner as usize % SHARES);
    let caller = Caller { key: share, right, owner, application: key.application_number() };
    Ok(Some((caller, AddedKey { name: name.into(), key })))
}

pub fn same_hash(key: &ApiKey) -> Failure {
    let name = &key.application;
    Failure::illegal(format!(
        "the application [{name}] has the same hash as another; give the key another [application]"
    ))
}

/// Refuses to a limited key every route that is not known to keep to its limits.
pub fn check_route(method: &Method, path: &str) -> Result<()> {
    let segments = segments(path)?;
    let segments: Vec<&str> = segments.iter().map(Cow::as_ref).collect();
    let (index, rest) = split_index(&segments);
    match (method.as_str(), index, rest) {
        ("GET" | "HEAD", None, [])
        | ("GET" | "POST", _, ["_search" | "_count" | "_msearch" | "_mget" | "_field_caps" | "_refresh"])
        | ("GET" | "POST", _, ["_search" | "_msearch" | "_render", "template"])
        | ("GET" | "POST", Some(_), ["_explain", _])
        | ("GET" | "HEAD", Some(_), ["_doc" | "_source", _])
        | ("POST" | "DELETE", _, ["_search", "point_in_time"])
        | ("GET" | "POST" | "DELETE", None, ["_search", "scroll", ..])
        | ("HEAD", Some(_), [])
        | ("GET", _, ["_mapping"])
        | ("POST" | "PUT", _, ["_bulk"])
        | ("POST" | "PUT" | "DELETE", Some(_), ["_doc"] | ["_doc" | "_create" | "_update", _]) => Ok(()),
        _ => Err(Failure::new(
            403,
            "security_exception",
            "this endpoint is refused to a key that is limited to some indexes or documents",
        )),
    }
}

/// Whether a path is one of these endpoints, and the name in it.
pub fn endpoint(path: &str) -> Option<&str> {
    path.strip_prefix("/_epochal/keys")
        .filter(|rest| rest.is_empty() || rest.starts_with('/'))
        .map(|rest| rest.trim_matches('/'))
}

/// Only an admin gets this far.
pub async fn answer(request: Request<'_>, name: &str, of_file: Option<&Keys>) -> Result<Reply> {
    let Request { gateway, deadline, line: (method, _), .. } = request;
    request.params.finish()?;
    let Some(of_file) = of_file else {
        return Err(Failure::illegal(
            "this gateway asks for no keys, so one would limit nobody; start it with --secrets",
        ));
    };
    if !name.is_empty() && (!Keys::is_application_name(name) || name.len() > MAX_NAME_BYTES) {
        return Err(Failure::illegal(format!("a key's name has up to {MAX_NAME_BYTES} letters, digits, [-] and [_]")));
    }
    match method.as_str() {
        "GET" => {
            let keys = gateway.keys(deadline.left()).await?;
            let chosen = || keys.iter().filter(|(own, _)| name.is_empty() || *own == name);
            let bytes = 16 * chosen().map(|(_, key)| key.weight()).sum::<usize>();
            request.meter().spend(bytes)?;
            let listed = request
                .meter()
                .in_turn(bytes, || Json::from_iter(chosen().map(|(name, key)| (name, describe(key)))))?;
            Ok(Reply::new(
                if bytes == 0 && !name.is_empty() { 404 } else { 200 },
                epochal_dsl::numerals::write(&listed).into(),
            ))
        }
        "PUT" | "POST" if !name.is_empty() => {
            let others = gateway.keys(deadline.left()).await?;
            // A retry must survive the replacement of its key.
            let application = others.get(name).map_or_else(|| format!("key-{name}"), |old| old.application.clone());
            let key = parse(&request, application)?;
            of_file.check_apart(&key)?;
            let (text, digest) = make_up(&request, name).await?;
            let (key, once) = (ApiKey { digest, ..key }, request.key_of_part(&hex::encode(digest))?);
            gateway.change_key(name.into(), Some(key), once, deadline.left()).await?;
            Ok(Reply::ok(&json!({"name": name, "key": text})))
        }
        "DELETE" if !name.is_empty() => {
            gateway.change_key(name.into(), None, request.key_of_whole()?, deadline.left()).await?;
            Ok(Reply::ok(&json!({"acknowledged": true})))
        }
        _ => Err(Failure::illegal("use GET /_epochal/keys, or GET, PUT or DELETE /_epochal/keys/{name}")),
    }
}

/// The text of a new key, and its digest. All copies of a request with an `Idempotency-Key` come to the same. The coordinator
/// keeps only a random seed for them, which gives no key without the admin's own.
async fn make_up(request: &Request<'_>, name: &str) -> Result<(String, [u8; 32])> {
    let shown = request.headers.get(AUTHORIZATION).and_then(|header| key_in(header.to_str().ok()?));
    let of_admin = shown.ok_or_else(crate::access::unknown)?;
    let from = |seed: [u8; 32]| {
        let secret = Sha256::new().chain_update(seed).chain_update(&of_admin).finalize();
        let text = format!("{PREFIX}{name}.{}", hex::encode(secret));
        let digest: [u8; 32] = Sha256::digest(&text).into();
        (text, digest)
    };
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|_| Failure::panic())?;
    let (seed, digest) = request.first_choice((seed, from(seed).1)).await?;
    let reason =
        "this Idempotency-Key was used under another admin's key, which alone can be told the result; choose a new one";
    Some(from(seed)).filter(|made| made.1 == digest).ok_or_else(|| ErrorKind::KeyReused.because(reason).into())
}

/// The key has no digest yet.
fn parse(request: &Request, usual_application: String) -> Result<ApiKey> {
    let mut body = request.object("key")?;
    let key = ApiKey {
        digest: Default::default(),
        may_write: body.choice("right", &[("read", false), ("write", true)])?.unwrap_or(false),
        indexes: body.read("indexes", json::strings)?,
        filter: body.read("filter", epochal_api::sight::parse_filter)?,
        application: body.read("application", json::string)?.unwrap_or(usual_application),
        renumbered: Since(None),
    };
    body.finish()?;
    let is_fit =
        |pattern: &String| pattern.len() <= MAX_PATTERN_BYTES && !pattern.contains(',') && !pattern.starts_with('-');
    let problem = if key.may_write && key.filter.is_some() {
        "a key with a [filter] can only read".into()
    } else if key.indexes.as_ref().is_some_and(|patterns| patterns.len() > MAX_PATTERNS || !patterns.iter().all(is_fit))
    {
        format!("[indexes] is a list of up to {MAX_PATTERNS} names and patterns, without exclusions")
    } else if !Keys::is_application_name(&key.application) || key.application.len() > 2 * MAX_NAME_BYTES {
        "an [application] has a short name of letters, digits, [-] and [_]".into()
    } else {
        return Ok(key);
    };
    Err(Failure::illegal(problem))
}

fn describe(key: &ApiKey) -> Json {
    let filter = key.filter.as_deref().and_then(epochal_dsl::numerals::read);
    let right = if key.may_write { Right::Write } else { Right::Read };
    json!({"right": right.name(), "indexes": key.indexes, "filter": filter, "application": key.application})
}
