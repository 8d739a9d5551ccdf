//! Just enough HTTP/1.1, on one blocking connection.
//!
//! A library might retry by itself, or blur "never sent" and "never answered". Here, only a failure of
//! [`Connection::open`] means that nothing was sent. When to use a connection again is left to each tool.

use std::fmt::{Display, Write as _};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

const MAX_HEADERS: usize = 48;
/// A longer body is sent from where it is. A copy would delay the head, and so count as the server's lateness.
const LONGEST_COPIED_BODY: usize = 1 << 20;

pub struct Request {
    pub method: &'static str,
    /// With its query string.
    pub path: String,
    pub body: String,
    pub idempotency_key: Option<String>,
}

impl Request {
    pub fn new(method: &'static str, path: impl Into<String>, body: impl Into<String>) -> Self {
        Request { method, path: path.into(), body: body.into(), idempotency_key: None }
    }

    /// Adds a URL parameter, given as `name=value`.
    pub fn with(mut self, parameter: &str) -> Self {
        self.path.push(if self.path.contains('?') { '&' } else { '?' });
        self.path.push_str(parameter);
        self
    }

    /// Adds a URL parameter, if it has a value.
    pub fn with_optional(self, name: &str, value: Option<impl Display>) -> Self {
        match value {
            Some(value) => self.with(&format!("{name}={value}")),
            None => self,
        }
    }
}

pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
    /// Whether the server has left the connection open for another request.
    pub is_reusable: bool,
    head: Vec<u8>,
}

impl Response {
    pub fn header(&self, name: &str) -> Option<&str> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut parsed = httparse::Response::new(&mut headers);
        parsed.parse(&self.head).ok()?;
        find(parsed.headers, name)
    }
}

fn find<'a>(headers: &[httparse::Header<'a>], name: &str) -> Option<&'a str> {
    let found = headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
    std::str::from_utf8(found.value).ok()
}

pub struct Connection {
    stream: BufReader<Stream>,
}

struct Stream {
    socket: TcpStream,
    #[cfg(feature = "tls")]
    session: Option<rustls::ClientConnection>,
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        #[cfg(feature = "tls")]
        if let Some(session) = &mut self.session {
            return rustls::Stream::new(session, &mut self.socket).read(buffer);
        }
        self.socket.read(buffer)
    }
}

impl Stream {
    fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        #[cfg(feature = "tls")]
        if let Some(session) = &mut self.session {
            return rustls::Stream::new(session, &mut self.socket).write_all(bytes);
        }
        self.socket.write_all(bytes)
    }
}

impl Connection {
    pub fn open(address: SocketAddr, within: Duration) -> io::Result<Connection> {
        let socket = TcpStream::connect_timeout(&address, within)?;
        socket.set_nodelay(true)?;
        let stream = Stream {
            socket,
            #[cfg(feature = "tls")]
            session: None,
        };
        Ok(Connection { stream: BufReader::with_capacity(16 << 10, stream) })
    }

    /// Has a new connection speak TLS. The handshake is part of the first exchange.
    #[cfg(feature = "tls")]
    pub fn secure(&mut self, session: rustls::ClientConnection) {
        self.stream.get_mut().session = Some(session);
    }

    /// Limits each read and each write, and not a whole exchange.
    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        let socket = &self.stream.get_ref().socket;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))
    }

    /// Whether the server has neither closed it nor sent anything while it was idle.
    pub fn is_open(&self) -> bool {
        let socket = &self.stream.get_ref().socket;
        socket.set_nonblocking(true).is_ok()
            && socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && socket.set_nonblocking(false).is_ok()
    }

    /// Sends a request once, and reads its answer. One that is not HTTP is `InvalidData`.
    pub fn exchange(&mut self, request: &Request, headers: &[(&str, &str)]) -> io::Result<Response> {
        let Request { method, path, body, idempotency_key } = request;
        let key = idempotency_key.as_deref().map(|key| ("Idempotency-Key", key));
        let (copied, rest) = body.split_at(if body.len() <= LONGEST_COPIED_BODY { body.len() } else { 0 });
        let mut message = String::with_capacity(path.len() + copied.len() + 256);
        let _ = write!(message, "{method} {path} HTTP/1.1\r\n");
        for (name, value) in headers.iter().chain(&key) {
            let _ = write!(message, "{name}: {value}\r\n");
        }
        let _ = write!(message, "Content-Length: {}\r\n\r\n{copied}", body.len());
        self.stream.get_mut().send(message.as_bytes())?;
        self.stream.get_mut().send(rest.as_bytes())?;
        self.receive()
    }

    /// The same for a request that has been written out, and need not be text.
    pub fn exchange_bytes(&mut self, message: &[u8]) -> io::Result<Response> {
        self.stream.get_mut().send(message)?;
        self.receive()
    }

    fn receive(&mut self) -> io::Result<Response> {
        let mut head = Vec::with_capacity(256);
        while self.line(&mut head)? > 2 {}
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut parsed = httparse::Response::new(&mut headers);
        parsed.parse(&head).map_err(|_| ErrorKind::InvalidData)?;
        let header = |name| find(parsed.headers, name);

        let mut is_reusable = !header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close"));
        let mut body = Vec::new();
        if header("transfer-encoding").is_some() {
            self.chunks(&mut body)?;
        } else if let Some(length) = header("content-length") {
            self.bytes(length.trim().parse().map_err(|_| ErrorKind::InvalidData)?, &mut body)?;
        } else {
            self.stream.read_to_end(&mut body)?;
            is_reusable = false;
        }
        let status = parsed.code.ok_or(ErrorKind::InvalidData)?;
        Ok(Response { status, body, is_reusable, head })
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
