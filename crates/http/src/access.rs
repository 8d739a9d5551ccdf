//! Who may do what: API keys, and the right that each route needs.

use crate::keys::AddedKey;
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_api::path::{segments, split_index};
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Gateway;
use epochal_model::{ApiKey, Application};
use hyper::header::AUTHORIZATION;
use hyper::{HeaderMap, Method};
use sha2::{Digest, Sha256};
use std::borrow::Cow;
use std::collections::HashMap;
use std::time::Duration;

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
            ("GET" | "HEAD" | "OPTIONS", None, ["_epochal", "ready" | "live"]) => return None,

            ("GET" | "POST", _, ["_search" | "_count" | "_msearch" | "_mget" | "_analyze"])
            | ("GET" | "POST", Some(_), ["_explain", _])
            | (
                "GET" | "POST",
                _,
                ["_field_caps"] | ["_validate", "query"] | ["_search" | "_msearch" | "_render", "template"],
            )
            | ("GET" | "HEAD", Some(_), ["_doc" | "_source", _])
            | ("POST" | "DELETE", _, ["_search", "point_in_time"])
            | ("GET" | "POST" | "DELETE", None, ["_search", "scroll", ..])
            | ("GET", None, ["_search", "pipeline", ..])
            | ("GET" | "HEAD", None, ["_index_template" | "_template" | "_scripts" | "_nodes", ..])
            | (
                "GET" | "HEAD",
                _,
                [] | ["_mapping" | "_mappings" | "_settings" | "_alias" | "_aliases"] | ["_alias" | "_settings", _],
            )
            | (
                "GET",
                None,
                ["_cluster", "health", ..] | ["_cat", "nodes" | "indices" | "shards" | "health" | "aliases", ..],
            )
            | ("GET", None, ["_epochal", "status" | "fills"] | ["_epochal", "console", ..])
            | ("OPTIONS", None, [])
            | ("GET", Some(_), ["_changes" | "_codebooks"])
            | ("GET", None, ["_tasks"] | ["_tasks", _])
            | ("GET", _, ["_stats", ..] | ["_mapping", "field", _])
            | ("GET", None, ["_cluster", "stats" | "settings"] | ["_cat", "count" | "plugins", ..])
            | ("GET", Some("metrics"), ["gateway"]) => Right::Read,

            ("POST" | "PUT", _, ["_bulk"])
            | ("POST", Some(_), ["_delete_by_query" | "_update_by_query"])
            | ("POST", None, ["_reindex"])
            | ("POST", None, ["_delete_by_query" | "_update_by_query" | "_reindex", _, "_rethrottle"])
            | ("POST" | "PUT" | "DELETE", Some(_), ["_doc"] | ["_doc" | "_create" | "_update", _])
            | ("GET" | "POST", _, ["_refresh" | "_flush"]) => Right::Write,

            _ => Right::Admin,
        })
    }
}

/// Tells a gateway's keys apart. They are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId(pub usize);

impl From<KeyId> for Option<usize> {
    fn from(KeyId(number): KeyId) -> Option<usize> {
        Some(number)
    }
}

impl KeyId {
    /// Stands for all the clients of a gateway that has no keys.
    pub const ANYONE: KeyId = KeyId(0);
}

/// Who sent a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub key: KeyId,
    pub right: Right,
    /// Stands for its API key. Unlike a [`KeyId`] it is the same at every gateway.
    pub owner: u64,
    /// Whose idempotency keys it uses.
    pub application: Application,
}

impl Caller {
    /// Any client of a gateway that has no keys.
    pub const ANYONE: Caller =
        Caller { key: KeyId::ANYONE, right: Right::Admin, owner: 0, application: Application::UNKNOWN };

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
pub struct Keys {
    callers: HashMap<[u8; 32], Caller>,
    /// The names of their applications.
    applications: HashMap<Application, String>,
}

impl Keys {
    /// A key's line in the list that [`Keys::parse`] reads: its right, its SHA-256 in hexadecimal, and its application.
    pub fn line(right: Right, key: &str, application: Option<&str>) -> String {
        let application = application.map(|name| format!(" {name}")).unwrap_or_default();
        format!("{} {}{application}\n", right.name(), hex::encode(Sha256::digest(key)))
    }

    /// Whether an application may have this name.
    pub fn is_application_name(name: &str) -> bool {
        !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    }

    /// A complaint names the line and never quotes it, as somebody may have put a key there.
    pub fn parse(list: &str) -> std::result::Result<Keys, String> {
        let mut entries = Vec::new();
        for (line, number) in list.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
            let form = "`read`, `write` or `admin`, a space and a SHA-256, and perhaps a space and an application";
            entries.push((number, Entry::parse(line).ok_or_else(|| format!("line {number} is not {form}"))?));
        }
        let default = entries.iter().any(|(_, entry)| entry.application.is_some()).then_some(Application::DEFAULT_NAME);
        let mut keys = HashMap::new();
        let mut names = HashMap::new();
        for (number, Entry { right, digest, application }) in entries {
            let name = application.or(default);
            let application = name.map_or(Application::UNKNOWN, Application::named);
            if *names.entry(application).or_insert(name) != name {
                return Err(format!("the application of line {number} has the same hash as another; rename it"));
            }
            let key = KeyId(keys.len());
            let owner = ApiKey::owner_of(digest);
            let caller = keys.entry(digest).or_insert(Caller { key, right, owner, application });
            if caller.application != application {
                return Err(format!("the key of line {number} is also listed for another application"));
            }
            caller.right = right;
        }
        let applications = names.into_iter().filter_map(|(number, name)| Some((number, name?.into()))).collect();
        Ok(Keys { callers: keys, applications })
    }

    /// Refuses an added key whose application would be taken for another one of this list.
    pub(crate) fn check_apart(&self, added: &ApiKey) -> Result<()> {
        match self.applications.get(&added.application_number()) {
            Some(name) if *name != added.application => Err(crate::keys::same_hash(added)),
            _ => Ok(()),
        }
    }

    /// How many there are.
    pub(crate) fn count(&self) -> usize {
        self.callers.len()
    }

    fn find(&self, key: impl AsRef<[u8]>) -> Option<Caller> {
        self.callers.get::<[u8; 32]>(&Sha256::digest(key).into()).copied()
    }

    /// Whose key a request shows, and the key itself if it is one of the catalog's.
    pub(crate) async fn identify(
        &self,
        headers: &HeaderMap,
        gateway: &Gateway,
        timeout: Duration,
    ) -> Result<(Caller, Option<AddedKey>)> {
        let missing = "this request needs an API key, as the password of Basic authentication or as a Bearer token";
        let shown = headers.get(AUTHORIZATION).ok_or_else(|| Failure::new(401, "security_exception", missing))?;
        let shown = shown.to_str().ok().and_then(key_in).ok_or_else(unknown)?;
        if let Some(caller) = self.find(&shown) {
            return Ok((caller, None));
        }
        let (caller, key) =
            Box::pin(crate::keys::identify(gateway, &shown, self.count(), timeout)).await?.ok_or_else(unknown)?;
        if headers.contains_key("idempotency-key") {
            // The list may have got that application after the key was added.
            self.check_apart(&key.key)?;
        }
        Ok((caller, Some(key)))
    }
}

pub(crate) fn unknown() -> Failure {
    Failure::new(401, "security_exception", "the API key is not known")
}

/// See [`Caller::owner`].
/// One line of a list of keys.
struct Entry<'a> {
    right: Right,
    digest: [u8; 32],
    application: Option<&'a str>,
}

impl Entry<'_> {
    fn parse(line: &str) -> Option<Entry<'_>> {
        let mut words = line.trim().splitn(3, ' ');
        let (right, digest, application) = (words.next()?, words.next()?, words.next());
        let right = Right::ALL.into_iter().find(|it| it.name() == right)?;
        let entry = Entry { right, digest: hex::FromHex::from_hex(digest).ok()?, application };
        application.is_none_or(Keys::is_application_name).then_some(entry)
    }
}

/// OpenSearch's clients, Prometheus and browsers all have Basic. Its user's name is ignored.
pub(crate) fn key_in(authorization: &str) -> Option<Cow<'_, [u8]>> {
    let (scheme, value) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("Basic") {
        let pair = BASE64_STANDARD.decode(value.trim()).ok()?;
        return Some(pair[memchr::memchr(b':', &pair)? + 1..].to_vec().into());
    }
    scheme.eq_ignore_ascii_case("Bearer").then(|| value.trim().as_bytes().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routes_need_the_rights_that_the_documents_say() {
        let open = "GET /_epochal/ready, HEAD /_epochal/live, OPTIONS /_epochal/ready";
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
            DELETE /_epochal/nodes/a1, PUT /_epochal/policy, PUT /_epochal/evacuation/a, \
            POST /_epochal/backup, GET /_epochal/backup/1, \
            GET /_new, POST /_epochal/ready, GET /_epochal/ready/../backup/1, GET /shop/_epochal/ready, GET //, \
            GET /_snapshot, GET /_snapshot/a/_all, PUT /_snapshot/a/b, POST /_snapshot/a/_restore, GET /_cat/snapshots/a, \
            PUT /shop/_settings, PUT /_index_template/a, DELETE /_template/a, POST /shop/_close, \
            POST /_reindex/_switch, POST /_tasks/epochal:1/_cancel";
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
        let line = Keys::line(Right::Write, "sesame", None);
        let keys = Keys::parse(&line).unwrap();
        let identify = |value: &str| key_in(value).and_then(|key| keys.find(key));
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
    fn keys_that_name_no_application_are_one_of_their_own_once_any_other_does() {
        let applications = |names: &[Option<&str>]| {
            let lines = names.iter().zip(0..).map(|(&name, key)| Keys::line(Right::Write, &format!("{key}"), name));
            let mut callers = Vec::from_iter(Keys::parse(&lines.collect::<String>()).unwrap().callers.into_values());
            callers.sort_by_key(|caller| caller.key.0);
            Vec::from_iter(callers.iter().map(|caller| caller.application))
        };
        assert_eq!(applications(&[None, None]), [Application::UNKNOWN; 2]);
        let named = ["default", "shop", "shop"].map(Application::named);
        assert_eq!(applications(&[None, Some("shop"), Some("shop")]), named);
    }

    #[test]
    fn a_key_of_two_applications_and_a_bad_name_are_refused() {
        let line = |name| Keys::line(Right::Write, "sesame", Some(name));
        assert!(Keys::parse(&(line("shop") + &line("feed"))).err().unwrap().contains("line 2"));
        assert!(Keys::parse(&line("my shop")).err().unwrap().contains("line 1"));
    }

    #[test]
    fn a_bad_line_is_not_quoted() {
        let complaint = Keys::parse("\nadmin sesame").err().unwrap();
        assert!(complaint.contains("line 2") && !complaint.contains("sesame"));
    }
}
