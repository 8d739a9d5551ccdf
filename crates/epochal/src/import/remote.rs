//! The OpenSearch or Elasticsearch that an index is copied from. It is only refreshed and read, and never shown our own API key.

use super::records::{Place, Record, Records};
use crate::client::{Refused, segment};
use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use epochal_json::RawBuf;
use indicatif::ProgressBar;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use ureq::http::{HeaderValue, Request, Uri, header::AUTHORIZATION};
use ureq::tls::{Certificate, PemItem, RootCerts, TlsConfig};

const TIMEOUT: Duration = Duration::from_secs(120);
/// Longer than a batch may be retried, during which no page is asked for.
const KEEP_ALIVE: &str = "10m";

#[derive(clap::Args)]
#[command(next_help_heading = "Copying from OpenSearch")]
pub struct Access {
    /// A file with USER:PASSWORD, or with a whole Authorization header such as "Bearer TOKEN"
    #[arg(long, value_name = "FILE", requires = "from")]
    from_auth: Option<PathBuf>,
    /// Trust the certificates in this PEM file [default: those of this system]
    #[arg(long, value_name = "FILE", requires = "from")]
    from_ca: Option<PathBuf>,
    // Saves fetching the source's authority for `--from-ca`. Off, since anybody in between could pass for the source.
    // Give it only for a trial cluster in a trusted network. There is no gain to measure, and no journal entry: see
    // docs/switching.md.
    /// Take any certificate, such as OpenSearch's demo one. Whoever is in between can then read the password
    #[arg(long, requires = "from", conflicts_with = "from_ca")]
    from_insecure: bool,
}

pub struct Remote {
    agent: ureq::Agent,
    /// Without the password and the index.
    url: String,
    authorization: Option<HeaderValue>,
    /// The last part of the URL's path, if it has one.
    pub index: Option<String>,
}

impl Remote {
    pub fn new(url: &str, access: &Access) -> Result<Remote> {
        let hint = "--from must be like http://host:9200/index";
        let uri: Uri = url.parse().context(hint)?;
        let scheme = uri.scheme_str().filter(|scheme| ["http", "https"].contains(scheme)).context(hint)?;
        ensure!(uri.query().is_none(), hint);
        let authority = uri.authority().context(hint)?.as_str();
        let (user, host) = authority.rsplit_once('@').map_or((None, authority), |(user, host)| (Some(user), host));
        let (prefix, index) = uri.path().trim_end_matches('/').rsplit_once('/').unwrap_or_default();
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();

        let authorization = match &access.from_auth {
            Some(file) => Some(authorization(std::fs::read_to_string(file).context("reading --from-auth")?.trim())?),
            None => user.map(|user| authorization(&decode(user))).transpose()?,
        };
        let mut config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        if scheme == "https" {
            config = config.tls_config(access.tls()?);
        }
        Ok(Remote {
            agent: config.timeout_global(Some(TIMEOUT)).build().into(),
            url: format!("{scheme}://{host}{prefix}"),
            authorization,
            index: (!index.is_empty()).then(|| decode(index)),
        })
    }

    /// The own name of the one index that a name stands for, and its aliases, mappings and dotted settings.
    pub fn definition(&self, name: &str) -> Result<(String, Value)> {
        let path = format!("/{}?flat_settings=true", segment(name));
        let mut indexes: BTreeMap<String, epochal_json::RawBuf> = self.ask("GET", &path, None)?;
        if indexes.len() > 1 {
            bail!("{name} is several indexes; copy each by itself: {}", Vec::from_iter(indexes.into_keys()).join(", "));
        }
        let (name, definition) = indexes.pop_first().with_context(|| format!("{} has no index {name}", self.url))?;
        let mut tree = epochal_json::wrapped_value(definition.get().as_bytes())?;
        // That tree rounds long numbers, which would change what a filter finds.
        let parts: BTreeMap<String, epochal_json::Raw> = epochal_json::from_str(definition.get())?;
        let aliases: BTreeMap<String, epochal_json::Raw> =
            parts.get("aliases").map_or(Ok(BTreeMap::new()), |aliases| epochal_json::from_str(aliases.get()))?;
        for (alias, options) in aliases {
            let options = epochal_api::numerals::read(options.get());
            tree["aliases"][&alias] = options.with_context(|| format!("the alias {alias} cannot be read"))?;
        }
        Ok((name, tree))
    }

    /// Lets searches see all the writes that have been acknowledged.
    pub fn refresh(&self, index: &str) -> Result<()> {
        let answer: Value = self.ask("POST", &format!("/{}/_refresh", segment(index)), None)?;
        // Replicas that are not assigned count as neither successful nor failed.
        let failed = answer["_shards"]["failed"].as_u64().unwrap_or(0);
        ensure!(failed == 0, "{failed} of its shards failed");
        Ok(())
    }

    fn ask<T: DeserializeOwned>(&self, method: &str, path: &str, body: Option<Value>) -> Result<T> {
        let url = format!("{}{path}", self.url);
        let exchange = || {
            let mut request = Request::builder().method(method).uri(&url).header("Content-Type", "application/json");
            if let Some(authorization) = &self.authorization {
                request = request.header(AUTHORIZATION, authorization);
            }
            let mut response = self.agent.run(request.body(body.map(|it| it.to_string()).unwrap_or_default())?)?;
            let answer = response.body_mut().with_config().limit(u64::MAX).read_to_vec()?;
            match response.status().as_u16() {
                200 => Ok(epochal_json::from_slice(&answer)?),
                401 => bail!("status 401: give a user and a password that it knows, with --from-auth"),
                status => Err(Refused::new(status, &answer).into()),
            }
        };
        exchange().with_context(|| format!("{method} {url}"))
    }
}

impl Access {
    fn tls(&self) -> Result<TlsConfig> {
        let roots: Vec<Certificate> = match &self.from_ca {
            Some(file) => {
                let pem = std::fs::read(file).context("reading --from-ca")?;
                let certificate = |item| if let Ok(PemItem::Certificate(it)) = item { Some(it) } else { None };
                ureq::tls::parse_pem(&pem).filter_map(certificate).collect()
            }
            None => {
                let found = rustls_native_certs::load_native_certs().certs;
                found.iter().map(|der| Certificate::from_der(der).to_owned()).collect()
            }
        };
        ensure!(self.from_insecure || !roots.is_empty(), "there is no certificate to trust; name one with --from-ca");
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .root_certs(RootCerts::from(roots))
            .disable_verification(self.from_insecure);
        Ok(tls.build())
    }
}

fn authorization(secret: &str) -> Result<HeaderValue> {
    let header = match secret.split_once(' ') {
        Some(("Basic" | "Bearer" | "ApiKey", _)) => secret.to_owned(),
        _ => format!("Basic {}", BASE64_STANDARD.encode(secret)),
    };
    let mut header = HeaderValue::try_from(header).context("--from-auth must have one line")?;
    header.set_sensitive(true);
    Ok(header)
}

/// All the documents that an index had when this was opened. Every version of OpenSearch and Elasticsearch has scrolls,
/// whereas paging through a point in time needs a sort key that only the newest have.
///
/// No page is asked for twice: a scroll moves on even if its answer is lost, so a retry would skip documents.
pub struct Scroll<'a> {
    remote: &'a Remote,
    progress: &'a ProgressBar,
    id: Option<String>,
    hits: VecDeque<RawBuf>,
    total: u64,
    given: u64,
}

#[derive(Deserialize)]
struct Page {
    _scroll_id: Option<String>,
    timed_out: bool,
    _shards: Shards,
    hits: Hits,
}

#[derive(Deserialize)]
struct Shards {
    total: u64,
    successful: u64,
}

#[derive(Deserialize)]
struct Hits {
    total: Total,
    hits: VecDeque<RawBuf>,
}

#[derive(Deserialize)]
struct Total {
    value: u64,
}

#[derive(Deserialize)]
struct Hit {
    _id: String,
    _source: Option<IgnoredAny>,
}

impl<'a> Scroll<'a> {
    pub fn open(
        remote: &'a Remote,
        index: &str,
        settings: &Value,
        page_size: u32,
        progress: &'a ProgressBar,
    ) -> Result<Scroll<'a>> {
        // A refresh does not wait for replicas that fetch segments. Versions without those know no `_primary`.
        let replication = settings["index.replication.type"].as_str().unwrap_or_default();
        let preference = if replication.eq_ignore_ascii_case("segment") { "&preference=_primary" } else { "" };
        // A search pipeline can leave documents out, or rewrite them. Versions without those refuse the parameter.
        let pipeline = if settings["index.search.default_pipeline"].is_null() { "" } else { "&search_pipeline=_none" };
        let path = format!("/{}/_search?scroll={KEEP_ALIVE}{preference}{pipeline}", segment(index));
        let search = json!({"size": page_size, "sort": ["_doc"], "version": true, "track_total_hits": true});
        let page: Page = remote.ask("POST", &path, Some(search))?;
        let total = page.hits.total.value;
        progress.set_length(total);
        let mut scroll = Scroll { remote, progress, id: None, hits: VecDeque::new(), total, given: 0 };
        scroll.take(page).map(|()| scroll)
    }

    fn take(&mut self, page: Page) -> Result<()> {
        self.id = page._scroll_id.or(self.id.take());
        let Shards { total, successful } = page._shards;
        ensure!(successful == total, "only {successful} of the source's {total} shards answered");
        ensure!(!page.timed_out, "the source gave part of a page, as its search timed out");
        self.hits = page.hits.hits;
        Ok(())
    }
}

impl Records for Scroll<'_> {
    fn next(&mut self, text: &mut Vec<u8>) -> Result<Option<Record>> {
        if self.given == self.total {
            return Ok(None);
        }
        if self.hits.is_empty() {
            let next = json!({"scroll": KEEP_ALIVE, "scroll_id": self.id});
            self.take(self.remote.ask("POST", "/_search/scroll", Some(next))?)?;
        }
        let Some(hit) = self.hits.pop_front() else {
            bail!("the source gave only {} of its {} documents", self.given, self.total);
        };
        let Hit { _id, _source } = serde_json::from_str(hit.get())?;
        ensure!(_source.is_some(), "the source does not keep the _source of document {_id:?}");
        // JSON has line breaks only between its tokens, where a space does as well.
        text.extend(hit.get().bytes().map(|byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }));
        self.given += 1;
        self.progress.inc(1);
        Ok(Some(Record { place: Place::Document(_id), fault: None }))
    }
}

impl Drop for Scroll<'_> {
    fn drop(&mut self) {
        if let Some(id) = &self.id {
            // If this fails, the scroll soon expires by itself.
            let _ = self.remote.ask::<IgnoredAny>("DELETE", "/_search/scroll", Some(json!({"scroll_id": [id]})));
        }
    }
}
