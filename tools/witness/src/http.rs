//! Just enough HTTP/1.1. A library might retry by itself, or blur "never sent" and "never answered".

use std::fmt::Display;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::history::{Outcome, Reply};

pub struct Request {
    pub method: &'static str,
    pub target: String,
    pub key: Option<String>,
    pub body: String,
}

impl Request {
    pub fn new(method: &'static str, target: impl Display, body: impl Display) -> Self {
        Self { method, target: target.to_string(), key: None, body: body.to_string() }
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

pub struct Connection {
    address: SocketAddr,
    idle: Option<TcpStream>,
}

impl Connection {
    pub fn to(address: SocketAddr) -> Self {
        Self { address, idle: None }
    }

    pub fn send(&mut self, request: &Request, patience: Duration) -> Outcome {
        let reused = self.idle.take().filter(is_open);
        let Some(stream) = reused.or_else(|| TcpStream::connect_timeout(&self.address, patience).ok()) else {
            return Outcome::Unsent;
        };
        match exchange(&stream, request, patience) {
            Ok(reply) => {
                // A server may close the connection after an error, at the very moment of the next request.
                self.idle = (reply.status < 400).then_some(stream);
                Outcome::Answered(reply)
            }
            Err(error) => Outcome::Lost(error.to_string()),
        }
    }
}

/// A connection that died while idle must not be blamed on the restarted server.
fn is_open(stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).is_ok()
        && stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        && stream.set_nonblocking(false).is_ok()
}

fn exchange(mut stream: &TcpStream, request: &Request, patience: Duration) -> Result<Reply> {
    let Request { method, target, key, body } = request;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(patience))?;
    stream.set_write_timeout(Some(patience))?;
    let key = key.as_ref().map(|key| format!("Idempotency-Key: {key}\r\n")).unwrap_or_default();
    let headers = format!("Host: epochal\r\nContent-Type: application/json\r\nContent-Length: {}\r\n{key}", body.len());
    stream.write_all(format!("{method} {target} HTTP/1.1\r\n{headers}\r\n{body}").as_bytes())?;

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
