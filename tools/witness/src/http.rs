//! Just enough HTTP/1.1. A library might retry by itself, or blur "never sent" and "never answered".

use std::fmt::Display;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use serde_json::Value;

use crate::history::{Outcome, Reply};

pub struct Request {
    pub method: &'static str,
    pub target: String,
    pub key: Option<String>,
    pub body: String,
    /// Whether to show a wrong API key.
    pub forged: bool,
}

impl Request {
    pub fn new(method: &'static str, target: impl Display, body: impl Display) -> Self {
        Self { method, target: target.to_string(), key: None, body: body.to_string(), forged: false }
    }

    /// Adds a URL parameter, if it has a value.
    pub fn with(mut self, name: &str, value: Option<impl Display>) -> Self {
        if let Some(value) = value {
            let separator = if self.target.contains('?') { '&' } else { '?' };
            self.target += &format!("{separator}{name}={value}");
        }
        self
    }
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
}

impl Gateway {
    /// The body of the answer, if that is a 200.
    pub fn ask(&self, request: &Request, patience: Duration) -> Option<Value> {
        match Connection::to(self.clone()).send(request, patience) {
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
    idle: Option<(TcpStream, Option<ClientConnection>)>,
}

impl Connection {
    pub fn to(gateway: Gateway) -> Self {
        Self { gateway, idle: None }
    }

    pub fn send(&mut self, request: &Request, patience: Duration) -> Outcome {
        let reused = self.idle.take().filter(|(stream, _)| is_open(stream));
        let connect = || Some((TcpStream::connect_timeout(&self.gateway.address, patience).ok()?, None));
        let Some((mut stream, mut session)) = reused.or_else(connect) else {
            return Outcome::Unsent;
        };
        match self.send_on(&mut stream, &mut session, request, patience) {
            Ok(reply) => {
                // A server may close the connection after an error, at the very moment of the next request.
                self.idle = (reply.status < 400).then_some((stream, session));
                Outcome::Answered(reply)
            }
            Err(error) => Outcome::Lost(error.to_string()),
        }
    }

    fn send_on(
        &self,
        stream: &mut TcpStream,
        session: &mut Option<ClientConnection>,
        request: &Request,
        patience: Duration,
    ) -> Result<Reply> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        let Some(Credentials { tls, api_key }) = self.gateway.credentials.as_deref() else {
            return exchange(stream, request, "");
        };
        let session = match session {
            Some(session) => session,
            None => session.insert(ClientConnection::new(tls.clone(), self.gateway.address.ip().into())?),
        };
        let api_key = if request.forged { &api_key.chars().rev().collect() } else { api_key };
        exchange(rustls::Stream::new(session, stream), request, &format!("Authorization: Bearer {api_key}\r\n"))
    }
}

/// A connection that died while idle must not be blamed on the restarted server.
fn is_open(stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).is_ok()
        && stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        && stream.set_nonblocking(false).is_ok()
}

fn exchange(mut stream: impl Read + Write, request: &Request, authorization: &str) -> Result<Reply> {
    let Request { method, target, key, body, .. } = request;
    let key = key.as_ref().map(|key| format!("Idempotency-Key: {key}\r\n")).unwrap_or_default();
    let headers = format!("Host: epochal\r\nContent-Type: application/json\r\nContent-Length: {}\r\n{key}", body.len());
    stream.write_all(format!("{method} {target} HTTP/1.1\r\n{headers}{authorization}\r\n{body}").as_bytes())?;

    let mut reader = BufReader::new(stream);
    let status = read_line(&mut reader)?.split(' ').nth(1).context("no status")?.parse()?;
    let (mut length, mut epoch_header, mut retry_after) = (None, None, None);
    while let Some((name, value)) = read_line(&mut reader)?.split_once(':') {
        match name.to_ascii_lowercase().as_str() {
            "content-length" => length = value.trim().parse().ok(),
            "epochal-epoch" => epoch_header = value.trim().parse().ok(),
            "retry-after" => retry_after = Some(value.trim().to_owned()),
            _ => {}
        }
    }
    let mut body = vec![0; length.context("no Content-Length")?];
    reader.read_exact(&mut body)?;
    Ok(Reply { status, epoch_header, retry_after, body: String::from_utf8(body)? })
}

fn read_line(reader: &mut impl BufRead) -> Result<String> {
    let mut line = String::new();
    ensure!(reader.read_line(&mut line)? > 0, "connection closed");
    Ok(line)
}
