//! Just enough of an HTTP client to talk to gateways. Every request of the command line goes through [`Client::call`].

use crate::cluster::{Cluster, Process};
use crate::security::Credentials;
use crate::status::Status;
use anyhow::{Context, Result, anyhow, ensure};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use std::fmt;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use ureq::http::{Request, header::AUTHORIZATION};

/// Longer than a gateway's own default, so that its explanation arrives.
const TIMEOUT: Duration = Duration::from_secs(6);
/// What a gateway is given for one attempt at a page or a batch.
const LONG_TIMEOUT: Duration = Duration::from_secs(15);
/// Within the life of a backup's pin, and well within that of an idempotency key.
const MAX_WAIT: Duration = Duration::from_secs(4 * 60);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// Which cluster a command is for.
#[derive(clap::Args)]
pub struct Target {
    /// Gateways, separated by commas. When one fails, the next is asked
    #[arg(long, value_delimiter = ',', value_parser = parse_url)]
    #[arg(default_values_t = [format!("http://127.0.0.1:{}", crate::DEFAULT_PORT)])]
    url: Vec<String>,
    /// Use the gateways of the cluster that `cluster up` made in this directory
    #[arg(long, conflicts_with = "url")]
    dir: Option<PathBuf>,
}

fn parse_url(text: &str) -> Result<String, &'static str> {
    let has_scheme = text.starts_with("http://") || text.starts_with("https://");
    has_scheme.then(|| text.into()).ok_or("it must begin with http:// or https://")
}

impl Target {
    pub fn clients(&self) -> Result<Vec<Client>> {
        match &self.dir {
            Some(dir) => Ok(Cluster::open(dir)?.gateways()),
            None => Ok(self.url.iter().map(|url| Client::new(url)).collect()),
        }
    }

    /// Fails at once if no gateway answers, since a wrong address is not worth waiting out. A long job then keeps to the
    /// cluster that answered first, whoever has the other addresses, or comes to have this one.
    pub fn connect(&self) -> Result<Gateways> {
        self.connect_within(MAX_WAIT)
    }

    /// Likewise for an order, which chooses among them by itself.
    pub fn clients_of_one_cluster(&self) -> Result<Vec<Client>> {
        Ok(self.connect_within(TIMEOUT)?.clients)
    }

    /// Waits so long for one of the gateways that answer to join its cluster.
    fn connect_within(&self, max_wait: Duration) -> Result<Gateways> {
        let clients = self.clients()?;
        let began = Instant::now();
        loop {
            let mut failure = anyhow!("there is no gateway to ask");
            let mut newcomer = None;
            for (next, client) in clients.iter().enumerate() {
                match client.greet() {
                    Ok(Membership::Of(cluster)) => {
                        let clients = clients.iter().map(|it| it.clone().of_cluster(cluster.clone())).collect();
                        return Ok(Gateways { clients, next });
                    }
                    Ok(Membership::Pending) => newcomer = Some(&client.url),
                    // A refusal says more than another gateway's being down.
                    Err(_) if is_distrust(&failure) => {}
                    Err(error) => failure = error,
                }
            }
            let url = newcomer.ok_or(failure)?;
            ensure!(began.elapsed() < max_wait, "{url} has no majority of a coordinator in reach");
            std::thread::sleep(5 * FIRST_PAUSE);
        }
    }
}

enum Membership {
    /// Gateways of earlier releases do not name their cluster.
    Of(Option<String>),
    Pending,
}

/// One gateway.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    url: String,
    /// The `cluster_uuid` that it must have. Gateways of earlier releases do not look at it.
    cluster: Option<String>,
    /// The process that it must be. While that is not running, whoever has its port is a stranger.
    process: Option<Process>,
    /// Those that every request has.
    headers: Vec<(&'static str, String)>,
}

/// An answer with any status but success.
#[derive(Debug)]
pub struct Refused {
    pub status: u16,
    /// The answer's `error.type`, if it has one.
    pub kind: String,
    pub reason: String,
}

impl Client {
    pub fn new(url: &str) -> Client {
        let mut config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        // If they are missing, the first call says so.
        if let Ok(Some(credentials)) = credentials_for(url) {
            config = config.tls_config(credentials.tls.clone());
        }
        let agent = config.max_idle_connections_per_host(16).build().into();
        Client { agent, url: url.trim_end_matches('/').into(), cluster: None, process: None, headers: Vec::new() }
    }

    /// It keeps to a cluster that it was given before.
    pub fn of_cluster(self, cluster: Option<String>) -> Client {
        Client { cluster: self.cluster.or(cluster), ..self }
    }

    pub fn of_process(self, process: Process) -> Client {
        Client { process: Some(process), ..self }
    }

    fn greet(&self) -> Result<Membership> {
        #[derive(Deserialize)]
        struct Greeting {
            cluster_uuid: Option<String>,
        }
        let named = || self.send("GET", "/", "").map(|it: Greeting| it.cluster_uuid.filter(|uuid| uuid != "_na_"));
        if let Some(cluster) = named()?.or(self.cluster.clone()) {
            return Ok(Membership::Of(Some(cluster)));
        }
        // One that is ready has joined, and says so now unless it is of an earlier release.
        match self.send::<IgnoredAny>("GET", "/_epochal/ready", "") {
            Err(error) if matches!(error.downcast_ref(), Some(Refused { status: 503, .. })) => Ok(Membership::Pending),
            _ => named().map(Membership::Of),
        }
    }

    /// One attempt. Any status but success is an error.
    pub fn send<T: DeserializeOwned>(&self, method: &str, path: &str, body: &str) -> Result<T> {
        let answer = self.call(method, path, None, body.as_bytes(), TIMEOUT)?;
        epochal_json::from_slice(&answer).with_context(|| format!("the answer to {method} {}{path}", self.url))
    }

    fn call(&self, method: &str, path: &str, key: Option<&str>, body: &[u8], timeout: Duration) -> Result<Vec<u8>> {
        let url = format!("{}{path}", self.url);
        let exchange = || {
            ensure!(
                self.process.as_ref().is_none_or(Process::is_running),
                "no gateway is running there for this --dir"
            );
            let mut request = Request::builder().method(method).uri(&url).header("Content-Type", "application/json");
            if let Some(credentials) = credentials_for(&url)? {
                request = request.header(AUTHORIZATION, &credentials.authorization);
            }
            if let Some(cluster) = &self.cluster {
                request = request.header(epochal_http::CLUSTER_HEADER, cluster);
            }
            for (name, value) in &self.headers {
                request = request.header(*name, value);
            }
            if let Some(key) = key {
                request = request.header("Idempotency-Key", key);
            }
            let request = self.agent.configure_request(request.body(body)?).timeout_global(Some(timeout)).build();
            let mut response = self.agent.run(request).map_err(explain)?;
            let answer = response.body_mut().with_config().limit(u64::MAX).read_to_vec()?;
            match response.status() {
                status if status.is_success() => anyhow::Ok(answer),
                status => Err(Refused::new(status.as_u16(), &answer).into()),
            }
        };
        exchange().with_context(|| format!("{method} {url}"))
    }
}

/// Says what the commonest mistakes mean.
fn explain(error: ureq::Error) -> anyhow::Error {
    let meaning = match &error {
        ureq::Error::Io(error) if error.kind() == ErrorKind::ConnectionRefused => "no gateway is running there",
        ureq::Error::Protocol(_) => "that is not a gateway's port for clients, or it needs https://",
        _ => return error.into(),
    };
    anyhow::Error::new(error).context(meaning)
}

fn credentials_for(url: &str) -> Result<Option<&'static Credentials>> {
    url.starts_with("https://").then(Credentials::get).transpose()
}

/// Whether a gateway refused our key, or we its certificate. Waiting will not change that.
pub fn is_distrust(error: &anyhow::Error) -> bool {
    let is_tls = |error: &std::io::Error| error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>());
    matches!(error.downcast_ref(), Some(Refused { status: 401 | 403, .. }))
        || matches!(error.downcast_ref(), Some(ureq::Error::Io(error)) if is_tls(error))
}

/// All of a cluster's gateways, for long jobs. It keeps to one until that fails.
#[derive(Clone)]
pub struct Gateways {
    clients: Vec<Client>,
    next: usize,
}

impl Gateways {
    /// From now on, indexes and templates are taken whatever they weigh together, since some cluster once took them.
    /// And bulks replace nothing that a client has written.
    pub fn begin_restoring(&mut self) {
        self.add_header("Epochal-Restoring", "true");
    }

    pub fn add_header(&mut self, name: &'static str, value: &str) {
        self.clients.iter_mut().for_each(|client| client.headers.push((name, value.into())));
    }

    /// Fails for a cluster whose catalog has no fills.
    pub fn ensure_can_restore(&mut self) -> Result<()> {
        let Status { cluster_version, .. } = self.ask("GET", "/_epochal/status", "")?;
        let cluster_version = cluster_version.context(
            "the gateway has not reached the coordinator since it started. Nothing was changed: see `epochal status`",
        )?;
        ensure!(
            cluster_version >= epochal_compat::Supported::BUILD.oldest,
            "the cluster is at version {cluster_version}, which is too old for this command. \
             Nothing was changed: upgrade the cluster, or use its own release's command"
        );
        Ok(())
    }

    /// The one that it keeps to, for what is not worth a second attempt.
    pub fn present(&self) -> &Client {
        &self.clients[self.next % self.clients.len()]
    }

    /// One for each of several threads, starting at different gateways.
    pub fn spread(&self, threads: usize) -> impl Iterator<Item = Gateways> {
        (0..threads).map(|thread| Gateways { next: self.next + thread, ..self.clone() })
    }

    /// Tries until a gateway gives a final answer, or for some minutes. The request must be safe to repeat, which a
    /// write is only with a `key`.
    pub fn insist(&mut self, method: &str, path: &str, key: Option<&str>, body: &[u8]) -> Result<Vec<u8>> {
        self.insist_while(|| Ok(()), method, path, key, body)
    }

    /// Likewise, but asks for `leave` before each attempt.
    pub fn insist_while(
        &mut self,
        leave: impl Fn() -> Result<()>,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: &[u8],
    ) -> Result<Vec<u8>> {
        let joint = if path.contains('?') { '&' } else { '?' };
        let path = format!("{path}{joint}timeout={}s", LONG_TIMEOUT.as_secs());
        let mut backoff = Backoff::new();
        loop {
            leave()?;
            let error = match self.present().call(method, &path, key, body, LONG_TIMEOUT + Duration::from_secs(1)) {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            let is_final = |it: &Refused| !it.is_transient();
            if error.downcast_ref().is_some_and(is_final) {
                return Err(error);
            }
            backoff.pause_after(error)?;
            self.next += 1;
        }
    }

    /// [`Gateways::insist`], with JSON for an answer.
    pub fn ask<T: DeserializeOwned>(&mut self, method: &str, path: &str, body: &str) -> Result<T> {
        let answer = self.insist(method, path, None, body.as_bytes())?;
        epochal_json::from_slice(&answer).with_context(|| format!("the answer to {method} {path}"))
    }

    /// Whether an index or an alias has this name.
    pub fn has_index(&mut self, name: &str) -> Result<bool> {
        match self.ask::<IgnoredAny>("GET", &format!("/{}/_settings", segment(name)), "") {
            Err(error) if error.downcast_ref().is_some_and(|refused: &Refused| refused.status == 404) => Ok(false),
            answer => answer.map(|_| true),
        }
    }
}

/// Ever longer pauses between attempts, for some minutes in all.
pub struct Backoff {
    began: Instant,
    pauses: epochal_platform::Backoff,
}

impl Backoff {
    pub fn new() -> Backoff {
        Backoff { began: Instant::now(), pauses: epochal_platform::Backoff(FIRST_PAUSE, MAX_PAUSE) }
    }

    /// Gives the error back once the time is up.
    pub fn pause_after(&mut self, error: anyhow::Error) -> Result<()> {
        // The time is looked at last: this process may have been stopped for longer than a key is remembered.
        std::thread::sleep(self.pauses.pause().mul_f64(0.5 + fastrand::f64()));
        match self.began.elapsed() {
            waited if waited > MAX_WAIT => Err(error.context(format!("giving up after {} s", waited.as_secs()))),
            _ => Ok(()),
        }
    }
}

/// An `Idempotency-Key` that nobody has used.
pub fn new_key() -> Result<String> {
    Ok(format!("import-{}", random_name()?))
}

fn random_name() -> Result<String> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(std::io::Error::from)?;
    Ok(format!("{:032x}", u128::from_le_bytes(bytes)))
}

/// A name as one segment of a path.
pub fn segment(name: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
    utf8_percent_encode(name, ESCAPED).collect()
}

impl Refused {
    /// Whether another attempt may succeed. A 500 that is no unknown outcome is a bug, which would only be hit again.
    fn is_transient(&self) -> bool {
        matches!(self.status, 421 | 429 | 502..=504) || self.kind == "outcome_unknown_exception"
    }

    pub fn new(status: u16, answer: &[u8]) -> Refused {
        let json: serde_json::Value = serde_json::from_slice(answer).unwrap_or_default();
        let reason = json["error"]["reason"].as_str().map_or(String::from_utf8_lossy(answer), Into::into);
        Refused { status, kind: json["error"]["type"].as_str().unwrap_or_default().into(), reason: reason.into() }
    }
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "status {}: {}", self.status, self.reason)
    }
}

impl std::error::Error for Refused {}

#[test]
fn a_500_is_worth_another_attempt_only_if_it_is_an_unknown_outcome() {
    let is_transient =
        |status, kind| Refused { status, kind: String::from(kind), reason: String::new() }.is_transient();
    assert!(is_transient(500, "outcome_unknown_exception") && is_transient(504, "outcome_unknown_exception"));
    assert!(!is_transient(500, "internal_server_error") && !is_transient(400, "illegal_argument_exception"));
}
