//! Asks a gateway, and says exactly what came of it: never sent, never answered, or answered.

pub use harness::http::Request;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use serde_json::Value;

use crate::history::{Outcome, Reply};

/// No machine loses power and serves again within this time.
const QUICKEST_BOOT: Duration = Duration::from_secs(1);

/// Which API key to show, if the cluster asks for one.
#[derive(Clone, Copy)]
pub enum Key {
    Genuine,
    Forged,
}

/// What a client needs of a cluster that has certificates and keys.
pub struct Credentials {
    tls: Arc<ClientConfig>,
    api_key: String,
}

impl Credentials {
    /// From the directory that `epochal secrets` made.
    pub fn read(secrets: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(secrets.join("ca.pem"))?)?;
        let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
        let builder = builder.with_safe_default_protocol_versions()?;
        let tls = Arc::new(builder.with_root_certificates(roots).with_no_client_auth());
        Ok(Self { tls, api_key: std::fs::read_to_string(secrets.join("keys/admin.key"))?.trim().into() })
    }
}

#[derive(Clone)]
pub struct Gateway {
    pub address: SocketAddr,
    pub credentials: Option<Arc<Credentials>>,
    /// A power cut, unlike a kill, closes no connection. The machine resets each when it is next used.
    pub may_lose_power: bool,
}

impl Gateway {
    /// The body of the answer, if that is a 200.
    pub fn ask(&self, request: &Request, patience: Duration) -> Option<Value> {
        match Connection::to(self.clone()).send(request, Key::Genuine, patience) {
            Outcome::Answered(reply) if reply.status == 200 => serde_json::from_str(&reply.body).ok(),
            _ => None,
        }
    }

    pub fn status(&self, patience: Duration) -> Option<Value> {
        self.ask(&Request::new("GET", "/_epochal/status", ""), patience)
    }
}

pub struct Connection {
    gateway: Gateway,
    /// With the time at which its last request was sent.
    idle: Option<(harness::http::Connection, Instant)>,
}

impl Connection {
    pub fn to(gateway: Gateway) -> Self {
        Self { gateway, idle: None }
    }

    pub fn send(&mut self, request: &Request, key: Key, patience: Duration) -> Outcome {
        // A connection that died while idle must not be blamed on the restarted server.
        let may_be_forgotten = |used: &Instant| self.gateway.may_lose_power && used.elapsed() > QUICKEST_BOOT;
        let reused = self.idle.take().filter(|(connection, used)| connection.is_open() && !may_be_forgotten(used));
        let used = Instant::now();
        let Some(mut connection) = reused.map(|(connection, _)| connection).or_else(|| self.connect(patience)) else {
            return Outcome::Unsent;
        };
        match self.send_on(&mut connection, request, key, patience) {
            Ok(reply) => {
                // A server may close the connection after an error, at the very moment of the next request.
                self.idle = (reply.status < 400).then_some((connection, used));
                Outcome::Answered(reply)
            }
            Err(error) => Outcome::Lost(error.to_string()),
        }
    }

    fn connect(&self, patience: Duration) -> Option<harness::http::Connection> {
        let Gateway { address, credentials, .. } = &self.gateway;
        let mut connection = harness::http::Connection::open(*address, patience).ok()?;
        if let Some(credentials) = credentials {
            let session = ClientConnection::new(credentials.tls.clone(), address.ip().into());
            connection.secure(session.expect("the settings for TLS are the usual ones"));
        }
        Some(connection)
    }

    fn send_on(
        &self,
        connection: &mut harness::http::Connection,
        request: &Request,
        key: Key,
        patience: Duration,
    ) -> Result<Reply> {
        let authorization = self.gateway.credentials.as_ref().map(|credentials| match key {
            Key::Genuine => format!("Bearer {}", credentials.api_key),
            Key::Forged => format!("Bearer {}", String::from_iter(credentials.api_key.chars().rev())),
        });
        let mut headers = vec![("Host", "epochal"), ("Content-Type", "application/json")];
        headers.extend(authorization.as_deref().map(|value| ("Authorization", value)));

        connection.set_timeout(patience)?;
        let response = connection.exchange(request, &headers)?;
        // Without either, an answer that was cut short could pass for a whole one. The last chunk has been seen.
        response.header("content-length").or(response.header("transfer-encoding")).context("no Content-Length")?;
        Ok(Reply {
            status: response.status,
            epoch_header: response.header("epochal-epoch").and_then(|value| value.trim().parse().ok()),
            retry_after: response.header("retry-after").map(|value| value.trim().to_owned()),
            body: String::from_utf8(response.body)?,
        })
    }
}

#[test]
fn a_connection_from_before_a_power_cut_is_not_held_against_the_server() {
    use std::io::{BufRead, BufReader, Write};

    let answers_after_a_pause = |may_lose_power| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let gateway = Gateway { address: listener.local_addr().unwrap(), credentials: None, may_lose_power };
        // It answers once on each connection, and then has forgotten it: to close with bytes unread is to reset.
        std::thread::spawn(move || {
            for mut socket in listener.incoming().map(Result::unwrap) {
                BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
                socket.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").unwrap();
                let _ = socket.peek(&mut [0]);
            }
        });
        let mut connection = Connection::to(gateway);
        let mut is_answered = || {
            let outcome = connection.send(&Request::new("GET", "/", ""), Key::Genuine, Duration::from_secs(60));
            matches!(outcome, Outcome::Answered(_))
        };
        assert!(is_answered());
        std::thread::sleep(QUICKEST_BOOT);
        is_answered()
    };
    assert!(answers_after_a_pause(true));
    assert!(!answers_after_a_pause(false), "where only processes are killed, a reset is the server's doing");
}
