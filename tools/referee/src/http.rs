//! A blocking HTTP/1.1 client with a pool of keep-alive connections for each node.

use crate::history::Failure;
use anyhow::{Context, Result, ensure};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};

pub struct Request {
    pub method: &'static str,
    pub path: String,
    pub body: String,
    pub idempotency_key: Option<String>,
}

impl Request {
    pub fn new(method: &'static str, path: impl Into<String>, body: impl Into<String>) -> Self {
        Request { method, path: path.into(), body: body.into(), idempotency_key: None }
    }

    pub fn with(mut self, parameter: &str) -> Self {
        self.path.push(if self.path.contains('?') { '&' } else { '?' });
        self.path.push_str(parameter);
        self
    }
}

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
}

pub struct Node {
    pub host: String,
    idle: Mutex<Vec<Connection>>,
}

struct Connection {
    stream: BufReader<TcpStream>,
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
        let mut connection = self.connection(within, timeout).map_err(|_| Failure::Connect)?;
        let (response, reusable) = connection.exchange(&self.host, request).map_err(|error| {
            self.idle.lock().unwrap().clear(); // The others are likely dead too.
            match error.kind() {
                ErrorKind::WouldBlock | ErrorKind::TimedOut => Failure::Timeout,
                ErrorKind::InvalidData => Failure::Malformed,
                _ => Failure::Disconnected,
            }
        })?;
        if reusable {
            connection.last_used = Instant::now();
            self.idle.lock().unwrap().push(connection);
        }
        Ok(response)
    }

    fn connection(&self, within: Duration, timeout: Duration) -> io::Result<Connection> {
        let pooled = self.idle.lock().unwrap().pop();
        if let Some(connection) = pooled.filter(|pooled| pooled.timeout == timeout && pooled.seems_open()) {
            return Ok(connection);
        }
        let mut addresses = self.host.to_socket_addrs()?;
        let stream = addresses.find_map(|address| TcpStream::connect_timeout(&address, within).ok());
        let stream = stream.ok_or(ErrorKind::NotConnected)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        stream.set_write_timeout(Some(timeout))?;
        Ok(Connection { stream: BufReader::with_capacity(16 << 10, stream), timeout, last_used: Instant::now() })
    }
}

impl Connection {
    /// A write on a connection that the server closed long ago would have a needlessly unknown outcome.
    fn seems_open(&self) -> bool {
        let socket = self.stream.get_ref();
        let silent = || socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        self.last_used.elapsed() < Duration::from_millis(100)
            || (socket.set_nonblocking(true).is_ok() && silent() && socket.set_nonblocking(false).is_ok())
    }

    /// Returns the response, and whether the connection can carry another.
    fn exchange(&mut self, host: &str, request: &Request) -> io::Result<(Response, bool)> {
        let Request { method, path, body, idempotency_key } = request;
        let key = idempotency_key.as_ref().map_or(String::new(), |key| format!("Idempotency-Key: {key}\r\n"));
        let format = if path.contains("/_bulk") { "x-ndjson" } else { "json" };
        let message = format!(
            "{method} {path} HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/{format}\r\n\
             {key}Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        self.stream.get_mut().write_all(message.as_bytes())?;

        let mut head = Vec::with_capacity(256);
        while self.line(&mut head)? > 2 {}
        let mut headers = [httparse::EMPTY_HEADER; 48];
        let mut parsed = httparse::Response::new(&mut headers);
        parsed.parse(&head).map_err(|_| ErrorKind::InvalidData)?;
        let header = |name: &str| {
            let found = parsed.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            std::str::from_utf8(found.value).ok()
        };
        let mut reusable = !header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
        let mut body = Vec::new();
        if header("transfer-encoding").is_some() {
            self.chunks(&mut body)?;
        } else if let Some(length) = header("content-length") {
            self.bytes(length.trim().parse().map_err(|_| ErrorKind::InvalidData)?, &mut body)?;
        } else {
            self.stream.read_to_end(&mut body)?;
            reusable = false;
        }
        Ok((Response { status: parsed.code.ok_or(ErrorKind::InvalidData)?, body }, reusable))
    }

    fn chunks(&mut self, body: &mut Vec<u8>) -> io::Result<()> {
        loop {
            let mut line = Vec::new();
            self.line(&mut line)?;
            let Ok(httparse::Status::Complete((_, size))) = httparse::parse_chunk_size(&line) else {
                return Err(ErrorKind::InvalidData.into());
            };
            self.bytes(size as usize, body)?;
            while self.line(&mut line)? > 2 {} // The chunk's line break, or the trailers.
            if size == 0 {
                return Ok(());
            }
        }
    }

    fn line(&mut self, out: &mut Vec<u8>) -> io::Result<usize> {
        match self.stream.read_until(b'\n', out)? {
            length if length > 0 && out.ends_with(b"\n") => Ok(length),
            _ => Err(ErrorKind::UnexpectedEof.into()),
        }
    }

    fn bytes(&mut self, count: usize, out: &mut Vec<u8>) -> io::Result<()> {
        let start = out.len();
        out.resize(start + count, 0);
        self.stream.read_exact(&mut out[start..])
    }
}
