//! Who may do what: API keys, and the right that each route needs.

use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_api::route::{segments, split_index};
use epochal_dsl::failure::{Failure, Result};
use hyper::header::AUTHORIZATION;
use hyper::{HeaderMap, Method};
use sha2::{Digest, Sha256};
use std::borrow::Cow;
use std::collections::HashMap;

/// What a key allows. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// Searching, getting documents, and looking at the cluster.
    Read,
    /// Changing documents.
    Write,
    /// Everything.
    Admin,
}

impl Right {
    /// From the least to the most.
    pub const ALL: [Right; 3] = [Right::Read, Right::Write, Right::Admin];

    /// As operators write it.
    pub fn name(self) -> &'static str {
        ["read", "write", "admin"][self as usize]
    }

    /// What a request needs, or `None` if it is open to all. A route that is not named here is for admins alone.
    pub(crate) fn needed(method: &Method, path: &str) -> Option<Right> {
        let Ok(segments) = segments(path) else { return Some(Right::Admin) };
        let segments: Vec<&str> = segments.iter().map(Cow::as_ref).collect();
        let (index, rest) = split_index(&segments);
        Some(match (method.as_str(), index, rest) {
            ("GET" | "HEAD", None, ["_epochal", "ready" | "live"]) => return None,

            ("GET" | "POST", _, ["_search" | "_count" | "_msearch" | "_mget" | "_analyze"])
            | ("GET" | "POST", Some(_), ["_explain", _])
            | ("GET" | "POST", _, ["_field_caps"] | ["_validate", "query"])
            | ("GET" | "HEAD", Some(_), ["_doc" | "_source", _])
            | ("POST" | "DELETE", _, ["_search", "point_in_time"])
            | ("GET" | "POST" | "DELETE", None, ["_search", "scroll", ..])
            | ("GET" | "HEAD", None, ["_index_template" | "_template" | "_nodes", ..])
            | (
                "GET" | "HEAD",
                _,
                [] | ["_mapping" | "_settings" | "_alias" | "_aliases"] | ["_alias" | "_settings", _],
            )
            | (
                "GET",
                None,
                ["_cluster", "health", ..] | ["_cat", "nodes" | "indices" | "shards" | "health" | "aliases", ..],
            )
            | ("GET", None, ["_epochal", "status"] | ["_epochal", "console", ..])
            | ("GET", Some("metrics"), ["gateway"]) => Right::Read,

            ("POST" | "PUT", _, ["_bulk"])
            | ("POST", Some(_), ["_delete_by_query" | "_update_by_query"])
            | ("POST", None, ["_reindex"])
            | ("POST" | "PUT" | "DELETE", Some(_), ["_doc"] | ["_doc" | "_create" | "_update", _])
            | ("GET" | "POST", _, ["_refresh" | "_flush"]) => Right::Write,

            _ => Right::Admin,
        })
    }
}

/// Tells a gateway's keys apart. They are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId(pub usize);

impl KeyId {
    /// Stands for all the clients of a gateway that has no keys.
    pub const ANYONE: KeyId = KeyId(0);
}

/// Who sent a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub key: KeyId,
    pub right: Right,
    /// Of its idempotency keys. Unlike a [`KeyId`] it is the same at every gateway.
    pub owner: u64,
}

impl Caller {
    /// Any client of a gateway that has no keys.
    pub const ANYONE: Caller = Caller { key: KeyId::ANYONE, right: Right::Admin, owner: 0 };

    /// Refuses a request whose key is not enough for it.
    pub fn check(self, needed: Right) -> Result<()> {
        if self.right < needed {
            let reason =
                format!("this request needs a key for [{}], and has one for [{}]", needed.name(), self.right.name());
            return Err(Failure::new(403, "security_exception", reason));
        }
        Ok(())
    }
}

/// The keys that a gateway accepts. It holds only their digests, so neither its files nor its timing give one away.
pub struct Keys(HashMap<[u8; 32], Caller>);

impl Keys {
    /// A key's line in the list that [`Keys::parse`] reads: its right, and its SHA-256 in hexadecimal.
    pub fn line(right: Right, key: &str) -> String {
        format!("{} {}\n", right.name(), hex::encode(Sha256::digest(key)))
    }

    /// A complaint names the line and never quotes it, as somebody may have put a key there.
    pub fn parse(list: &str) -> std::result::Result<Keys, String> {
        let entry = |line: &str| {
            let (right, digest) = line.trim().split_once(' ')?;
            Some((hex::FromHex::from_hex(digest).ok()?, Right::ALL.into_iter().find(|it| it.name() == right)?))
        };
        let lines = list.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
        let complaint = |number| format!("line {number} is not `read`, `write` or `admin`, a space and a SHA-256");
        let mut keys = HashMap::new();
        for (line, number) in lines {
            let (digest, right) = entry(line).ok_or_else(|| complaint(number))?;
            let key = KeyId(keys.len());
            let owner = u64::from_le_bytes(*Sha256::digest(digest).first_chunk().expect("a digest has 32 bytes"));
            keys.entry(digest).or_insert(Caller { key, right, owner }).right = right;
        }
        Ok(Keys(keys))
    }

    /// How many there are.
    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    /// Whose key a request shows.
    pub(crate) fn identify(&self, headers: &HeaderMap) -> Result<Caller> {
        let refusal = |reason| Failure::new(401, "security_exception", reason);
        let missing = "this request needs an API key, as the password of Basic authentication or as a Bearer token";
        let shown = headers.get(AUTHORIZATION).ok_or_else(|| refusal(missing))?;
        let digest = shown.to_str().ok().and_then(digest_of_key);
        digest.and_then(|digest| self.0.get(&digest).copied()).ok_or_else(|| refusal("the API key is not known"))
    }
}

/// OpenSearch's clients, Prometheus and browsers all have Basic. Its user's name is ignored.
fn digest_of_key(authorization: &str) -> Option<[u8; 32]> {
    let (scheme, value) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("Basic") {
        let pair = BASE64_STANDARD.decode(value.trim()).ok()?;
        return Some(Sha256::digest(&pair[memchr::memchr(b':', &pair)? + 1..]).into());
    }
    scheme.eq_ignore_ascii_case("Bearer").then(|| Sha256::digest(value.trim()).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routes_need_the_rights_that_the_documents_say() {
        let open = "GET /_epochal/ready, HEAD /_epochal/live";
        let read = "GET /, HEAD /shop, POST /shop/_search, POST /_msearch, POST /_mget, GET /shop/_count, \
            GET /shop/_doc/1, HEAD /shop/_source/1, POST /shop/_search/point_in_time, DELETE /_search/point_in_time, \
            GET /_mapping, GET /shop/_settings, GET /_alias/live, GET /_cluster/health/shop, GET /_cat/shards, \
            GET /_epochal/status, GET /_epochal/console, GET /metrics, GET /metrics/gateway, \
            POST /_search/scroll, DELETE /_search/scroll/a, GET /_nodes/http, GET /_cat/aliases, GET /_template";
        let write = "POST /_bulk, PUT /shop/_bulk, POST /shop/_doc, PUT /shop/_doc/_search, DELETE /shop/_doc/1, \
            PUT /shop/_create/1, POST /shop/_update/1, POST /shop/_refresh, POST /shop/%5Fbulk, \
            POST /shop/_delete_by_query, POST /shop/_update_by_query, POST /_reindex";
        let admin = "PUT /shop, DELETE /shop, DELETE /metrics, PUT /shop/_mapping, POST /_aliases, PUT /shop/_alias/a, \
            DELETE /shop/_alias/a, GET /_search/point_in_time/_all, DELETE /_search/point_in_time/_all, \
            DELETE /_epochal/nodes/a1, PUT /_epochal/policy, POST /_epochal/backup, GET /_epochal/backup/1, \
            GET /_new, POST /_epochal/ready, GET /_epochal/ready/../backup/1, GET /shop/_epochal/ready, GET //, \
            PUT /shop/_settings, PUT /_index_template/a, DELETE /_template/a, POST /shop/_close";
        let [r, w, a] = Right::ALL.map(Some);
        for (needed, requests) in [(None, open), (r, read), (w, write), (a, admin)] {
            for request in requests.split(", ") {
                let (method, path) = request.split_once(' ').unwrap();
                assert_eq!(Right::needed(&method.parse().unwrap(), path), needed, "{request}");
            }
        }
    }

    #[test]
    fn a_key_comes_as_a_password_or_a_token() {
        let line = Keys::line(Right::Write, "sesame");
        let keys = Keys::parse(&line).unwrap();
        let identify =
            |value: &str| keys.identify(&HeaderMap::from_iter([(AUTHORIZATION, value.parse().unwrap())])).ok();
        let basic = |pair| format!("Basic {}", BASE64_STANDARD.encode(pair));
        for right in [&basic("anyone:sesame"), &basic(":sesame"), "bearer sesame"] {
            assert_eq!(identify(right).map(|caller| caller.right), Some(Right::Write));
        }
        let digest = line.replace("write", "Bearer");
        for wrong in [&basic("sesame"), &basic("sesame:"), "Basic sesame", "Bearer ", "sesame", "", digest.trim()] {
            assert!(identify(wrong).is_none(), "{wrong}");
        }
    }

    #[test]
    fn a_bad_line_is_not_quoted() {
        let complaint = Keys::parse("\nadmin sesame").err().unwrap();
        assert!(complaint.contains("line 2") && !complaint.contains("sesame"));
    }
}
