//! A pool of keep-alive connections for each node.

pub use harness::http::{Request, Response};

use crate::history::Failure;
use anyhow::{Context, Result, ensure};
use harness::http::Connection;
use std::io::{self, ErrorKind};
use std::net::ToSocketAddrs;
use std::sync::Mutex;
use std::time::{Duration, Instant};

pub struct Node {
    pub host: String,
    idle: Mutex<Vec<Pooled>>,
}

struct Pooled {
    connection: Connection,
    timeout: Duration,
    last_used: Instant,
}

impl Node {
    pub fn new(url: &str) -> Result<Self> {
        let host = url.trim_start_matches("http://").trim_end_matches('/');
        ensure!(!host.contains('/'), "{url} is not of the form http://host:port");
        host.to_socket_addrs().with_context(|| format!("resolving {url}"))?;
        Ok(Node { host: host.into(), idle: Mutex::default() })
    }

    /// Never retries. `Failure::Connect` means that nothing was sent.
    pub fn call(&self, request: &Request, timeout: Duration) -> Result<Response, Failure> {
        self.call_if_reached(request, timeout, timeout)
    }

    /// The same, with a limit of its own for connecting. A machine that is gone does not refuse: it says nothing.
    pub fn call_if_reached(&self, request: &Request, within: Duration, timeout: Duration) -> Result<Response, Failure> {
        let mut pooled = self.connection(within, timeout).map_err(|_| Failure::Connect)?;
        let content_type = if request.path.contains("/_bulk") { "application/x-ndjson" } else { "application/json" };
        let headers = [("Host", &*self.host), ("Content-Type", content_type)];
        let response = pooled.connection.exchange(request, &headers).map_err(|error| {
            self.idle.lock().unwrap().clear(); // The others are likely dead too.
            match error.kind() {
                ErrorKind::WouldBlock | ErrorKind::TimedOut => Failure::Timeout,
                ErrorKind::InvalidData => Failure::Malformed,
                _ => Failure::Disconnected,
            }
        })?;
        if response.is_reusable {
            pooled.last_used = Instant::now();
            self.idle.lock().unwrap().push(pooled);
        }
        Ok(response)
    }

    fn connection(&self, within: Duration, timeout: Duration) -> io::Result<Pooled> {
        let pooled = self.idle.lock().unwrap().pop();
        if let Some(pooled) = pooled.filter(|pooled| pooled.timeout == timeout && pooled.seems_open()) {
            return Ok(pooled);
        }
        let mut addresses = self.host.to_socket_addrs()?;
        let connection = addresses.find_map(|address| Connection::open(address, within).ok());
        let connection = connection.ok_or(ErrorKind::NotConnected)?;
        connection.set_timeout(timeout)?;
        Ok(Pooled { connection, timeout, last_used: Instant::now() })
    }
}

impl Pooled {
    /// A write on a connection that the server closed long ago would have a needlessly unknown outcome.
    fn seems_open(&self) -> bool {
        self.last_used.elapsed() < Duration::from_millis(100) || self.connection.is_open()
    }
}
