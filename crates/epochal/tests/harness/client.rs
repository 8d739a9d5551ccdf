//! A JSON client for one gateway.

use serde_json::Value;
use std::path::Path;
use std::time::Duration;
use ureq::http::{HeaderMap, Request};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// A failure to get any answer panics, except in [`Client::try_send`]. Any status is an answer.
#[derive(Clone)]
pub struct Client {
    pub url: String,
    agent: ureq::Agent,
    headers: Vec<(String, String)>,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
    /// Null if the text is not JSON.
    pub json: Value,
}

impl Client {
    pub fn new(url: &str) -> Client {
        Client::with_tls(url, TlsConfig::builder().build())
    }

    /// A client for HTTPS, with this authority's certificate.
    pub fn trusting(url: &str, authority: &Path) -> Client {
        let root = Certificate::from_pem(&std::fs::read(authority).unwrap()).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(provider).root_certs(RootCerts::from([root]));
        Client::with_tls(url, tls.build())
    }

    fn with_tls(url: &str, tls: TlsConfig) -> Client {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).tls_config(tls);
        Client { url: url.into(), agent: config.build().into(), headers: Vec::new() }
    }

    /// A client that also sends this header.
    pub fn with_header(&self, name: &str, value: &str) -> Client {
        let mut client = self.clone();
        client.headers.push((name.into(), value.into()));
        client
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Reply {
        self.send("GET", path, "")
    }

    #[track_caller]
    pub fn delete(&self, path: &str) -> Reply {
        self.send("DELETE", path, "")
    }

    #[track_caller]
    pub fn put(&self, path: &str, body: Value) -> Reply {
        self.send("PUT", path, body.to_string())
    }

    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Reply {
        self.send("POST", path, body.to_string())
    }

    /// Posts one value a line, as `_bulk` and `_msearch` take them.
    #[track_caller]
    pub fn post_lines(&self, path: &str, lines: impl IntoIterator<Item = Value>) -> Reply {
        let body: String = lines.into_iter().map(|line| format!("{line}\n")).collect();
        self.with_header("Content-Type", "application/x-ndjson").send("POST", path, body)
    }

    #[track_caller]
    pub fn send(&self, method: &str, path: &str, body: impl AsRef<[u8]>) -> Reply {
        match self.try_send(method, path, body) {
            Ok(reply) => reply,
            Err(error) => panic!("{method} {}{path}: {error}", self.url),
        }
    }

    pub fn try_send(&self, method: &str, path: &str, body: impl AsRef<[u8]>) -> Result<Reply, ureq::Error> {
        let mut request = Request::builder().method(method).uri(format!("{}{path}", self.url));
        if !self.headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("Content-Type")) {
            request = request.header("Content-Type", "application/json");
        }
        let request = self.headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let request = self.agent.configure_request(request.body(body.as_ref())?).timeout_global(Some(patience(path)));
        let (head, mut body) = self.agent.run(request.build())?.into_parts();
        let text = body.with_config().limit(u64::MAX).read_to_string()?;
        let json = serde_json::from_str(&text).unwrap_or_default();
        Ok(Reply { status: head.status.as_u16(), headers: head.headers, text, json })
    }
}

/// How long to wait for an answer. That is longer than any `timeout` in seconds that the URL asks for.
fn patience(path: &str) -> Duration {
    let asked = path.split(['?', '&']).find_map(|it| it.strip_prefix("timeout=")?.strip_suffix('s')?.parse().ok());
    Duration::from_secs(asked.map_or(0, |seconds: u64| seconds.min(600) + 5).max(30))
}

impl Reply {
    /// The body, which must have come with a status of success.
    #[track_caller]
    pub fn ok(self) -> Value {
        assert!((200..300).contains(&self.status), "status {}: {}", self.status, self.text);
        self.json
    }

    /// The body, which must have come with this status.
    #[track_caller]
    pub fn expect(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        self.json
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }
}
