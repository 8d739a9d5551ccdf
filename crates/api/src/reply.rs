//! Responses. Those of searches and writes are written straight into their buffer, piece by piece.

use crate::batches::Batches;
use crate::filter_path::FilterPath;
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Piece, Quoted, emit};
use epochal_gateway::{Expiry, Read};
use epochal_model::{Account, Epoch, Unread};
use epochal_platform::Deadline;
use epochal_platform::in_proportion_to;
use flate2::{Compression, write::GzEncoder};
use futures::stream::{self, BoxStream, StreamExt};
use http_body_util::{Either, Full, StreamBody};
use hyper::body::Frame;
use hyper::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER,
    USER_AGENT, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS,
};
use hyper::{HeaderMap, Response, StatusCode};
use serde_json::Value as Json;
use std::{convert::Infallible, io::Write};

/// A shorter body fits in one packet anyway.
const MIN_BYTES_TO_COMPRESS: usize = 1024;

/// A body is indented or compressed this much at a time. One that is no longer is always finished, whatever the time.
const STRETCH_BYTES: usize = 64 << 10;

const JSON: &str = "application/json; charset=UTF-8";
/// The console may load its own files and ask its own gateway, and no other page may put it in a frame.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The body of a response, whole or streamed.
pub type Body = Either<Full<Bytes>, StreamBody<BoxStream<'static, std::result::Result<Frame<Bytes>, Infallible>>>>;

/// An endpoint's answer, before it is filtered, indented and compressed.
pub struct Reply {
    status: u16,
    /// Unless it is JSON.
    content_type: Option<&'static str>,
    body: Vec<u8>,
    /// A further member of the body.
    batches: Option<Batches>,
    epoch: Option<Epoch>,
    is_stale: bool,
    /// If it is stale because its gateway is cut off.
    pub expiry: Option<Expiry>,
    /// If it is an error, the length of the body before anything was added to it.
    error_bytes: Option<usize>,
    /// Whether it has passed [`Reply::unless_backed_up`], which then holds.
    is_let_through: bool,
    /// A pin that it has opened. That is closed unless whoever sends the reply hands it out.
    pub new_pin: Option<Box<epochal_gateway::UntoldPin>>,
}

impl Reply {
    /// An answer whose body is JSON text.
    pub fn new(status: u16, body: Vec<u8>) -> Reply {
        Reply {
            status,
            content_type: None,
            body,
            batches: None,
            epoch: None,
            is_stale: false,
            expiry: None,
            error_bytes: None,
            is_let_through: false,
            new_pin: None,
        }
    }

    /// One whose body is `{"error":…,"status":…}`.
    pub fn error(status: u16, body: Vec<u8>) -> Reply {
        Reply { error_bytes: Some(body.len()), ..Reply::new(status, body) }
    }

    /// Takes from an error the members that OpenSearch's have not.
    pub fn with_bare_error(mut self) -> Reply {
        if let Some(bytes) = self.error_bytes {
            self.body.truncate(bytes - 1);
            self.body.push(b'}');
        }
        self
    }

    /// A success that is not JSON.
    pub fn typed(content_type: &'static str, body: Vec<u8>) -> Reply {
        Reply { content_type: Some(content_type), ..Reply::new(200, body) }
    }

    /// An answer with the status 200.
    pub fn ok(body: &Json) -> Reply {
        Reply::new(200, body.to_string().into_bytes())
    }

    /// The reply to a read. It names its snapshot even if it is an error, such as that an index did not exist then.
    pub fn of_read<T>(read: Read<Result<T>>, render: impl FnOnce(T, Snapshot) -> Reply) -> Reply {
        let snapshot = Snapshot { epoch: read.epoch, stale: read.stale };
        let reply = match read.value {
            Ok(value) => render(value, snapshot),
            Err(failure) => Reply::from(failure).extended(|out| emit!(out, snapshot)),
        };
        Reply { epoch: Some(read.epoch), is_stale: read.stale, expiry: read.expiry, ..reply }
    }

    /// For a reply that has more in it than was read. Only a stale snapshot is named, and it bounds the reply's age.
    pub fn no_newer_than<T>(self, read: &Read<T>) -> Reply {
        Reply { epoch: read.stale.then_some(read.epoch), is_stale: read.stale, expiry: read.expiry, ..self }
    }

    /// For the only reply that has the id of a pin.
    pub fn telling_of(self, pin: epochal_gateway::UntoldPin) -> Reply {
        Reply { new_pin: Some(pin.into()), ..self }
    }

    /// Its status and its body.
    pub fn into_parts(self) -> (u16, Vec<u8>) {
        self.new_pin.into_iter().for_each(|pin| pin.hand_out());
        (self.status, self.body)
    }

    /// Adds members, each with its leading comma, to a body that is an object with some already.
    pub fn extended(mut self, write: impl FnOnce(&mut Vec<u8>)) -> Reply {
        self.body.pop();
        write(&mut self.body);
        self.body.push(b'}');
        self
    }

    /// Such a reply is neither indented nor compressed.
    pub fn followed_by(self, batches: Batches) -> Reply {
        Reply { batches: Some(batches), ..self }
    }

    /// An error is left whole. So is the reply if this fails.
    pub fn filter(&mut self, filter: FilterPath, meter: Meter) -> Result<()> {
        if self.status < 400 {
            self.body = in_proportion_to(self.body.len() * 16, || filter.apply(&self.body, meter))?;
            self.batches = self.batches.take().map(|batches| batches.filter(filter));
        }
        Ok(())
    }

    /// A reply that there is no time or no memory to indent means the same without.
    pub fn indented(self, meter: Meter) -> Reply {
        if self.content_type.is_some() || self.batches.is_some() {
            return self;
        }
        let part = meter.account.part();
        let Ok(body) = in_proportion_to(self.body.len() * 8, || indent(&self.body, meter.on(&part))) else {
            return self;
        };
        if self.is_let_through && meter.account.check_answer(body.len()).is_err() {
            return self;
        }
        meter.account.absorb(&part);
        Reply { body, ..self }
    }

    /// The reply to a read, or a refusal if [too many others](Account::check_answer) are waiting for its client.
    pub fn unless_backed_up(self, account: &Account) -> std::result::Result<Reply, Failure> {
        if !self.is_let_through {
            account.check_answer(self.body.len())?;
        }
        Ok(Reply { is_let_through: true, ..self })
    }

    /// A reply that there is no time or no memory to compress is sent as it is. The account stays charged for the body,
    /// and for no more, until the client has taken it.
    pub fn into_response(self, may_compress: bool, account: Account, deadline: Deadline) -> Response<Body> {
        let compressed = (may_compress && self.batches.is_none() && self.body.len() >= MIN_BYTES_TO_COMPRESS)
            .then(|| in_proportion_to(self.body.len() * 4, || gzip(&self.body, Meter::new(&account, deadline)).ok()));
        let compressed = compressed.flatten();
        let is_compressed = compressed.is_some();
        let mut response = Response::new(match self.batches {
            None => Either::Left(Full::new(Unsent::hold(compressed.unwrap_or(self.body), account))),
            Some(batches) => in_pieces(self.body, batches, account),
        });
        *response.status_mut() = StatusCode::from_u16(self.status).expect("every status is a constant");
        let headers = response.headers_mut();
        headers.insert(
            CONTENT_TYPE,
            self.content_type.map_or(const { HeaderValue::from_static(JSON) }, HeaderValue::from_static),
        );
        // A browser runs nothing in JSON, so searches are spared these bytes.
        if self.content_type.is_some() {
            headers.insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
            headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        }
        if is_compressed {
            headers.insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        }
        if let Some(epoch) = self.epoch {
            headers.insert(const { HeaderName::from_static("epochal-epoch") }, epoch.0.into());
        }
        // Not every body has a place to say so.
        if self.is_stale {
            headers.insert(const { HeaderName::from_static("epochal-stale") }, HeaderValue::from_static("true"));
        }
        if self.status == StatusCode::UNAUTHORIZED {
            // This makes a browser ask for the key, and Java's client send it.
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(r#"Basic realm="Epochal""#));
        }
        if self.status == StatusCode::TOO_MANY_REQUESTS {
            headers.insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

/// The account lasts until the end, since it has paid for the filter.
fn in_pieces(head: Vec<u8>, batches: Batches, account: Account) -> Body {
    account.overdraw(head.len());
    let frames = stream::iter(batches.after(head)).then(move |piece| {
        let _held = &account;
        async {
            // A client that keeps up would otherwise have a worker to itself.
            tokio::task::yield_now().await;
            Ok(Frame::data(piece.into()))
        }
    });
    Either::Right(StreamBody::new(frames.boxed()))
}

/// A body that waits for its client.
struct Unsent {
    body: Vec<u8>,
    _memory: Unread,
}

impl Unsent {
    fn hold(body: Vec<u8>, account: Account) -> Bytes {
        // So much fits the connection's own buffers.
        if body.len() <= STRETCH_BYTES {
            return body.into();
        }
        Bytes::from_owner(Unsent { _memory: account.into_unread(body.len()), body })
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

/// Whether it may be Java's high-level client, which has no name of its own. That cannot read an error with any other
/// member than `error` and `status`, and so would not know a conflict or a missing index for what it is.
pub fn needs_bare_errors(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Apache-HttpAsyncClient/"))
}

/// Whether it is a JavaScript client, whose helpers put a scroll's id in the path.
pub fn sends_scroll_ids_in_urls(headers: &HeaderMap) -> bool {
    let agent = headers.get(USER_AGENT).map_or(&[][..], |agent| agent.as_bytes());
    agent.starts_with(b"opensearch-js/") || agent.starts_with(b"elasticsearch-js/")
}

/// Whether a request's `Accept-Encoding` names gzip, and not with a weight of zero.
pub fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, ""));
        let is_refused = weight.split_once('=').is_some_and(|(_, weight)| weight.trim().parse() == Ok(0.0));
        name.trim().eq_ignore_ascii_case("gzip") && !is_refused
    })
}

fn gzip(body: &[u8], meter: Meter) -> Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::with_capacity(body.len() / 4), Compression::fast());
    for (place, stretch) in body.chunks(STRETCH_BYTES).enumerate() {
        if place > 0 {
            meter.spend(STRETCH_BYTES / 2)?;
        }
        encoder.write_all(stretch).expect("memory takes all writes");
    }
    Ok(encoder.finish().expect("memory takes all writes"))
}

/// Which snapshot a read saw, written as the members `,"epoch":…,"stale":…`.
#[derive(Clone, Copy)]
pub struct Snapshot {
    epoch: Epoch,
    stale: bool,
}

impl Piece for Snapshot {
    fn write_to(self, out: &mut Vec<u8>) {
        emit!(out, r#","epoch":"#, self.epoch.0, r#","stale":"#, Quoted(self.stale));
    }
}

impl From<Failure> for Reply {
    fn from(failure: Failure) -> Reply {
        let mut out = vec![b'{'];
        failure.write_error(&mut out);
        emit!(&mut out, r#","status":"#, failure.status, "}");
        Reply { is_stale: failure.is_stale, ..Reply::error(failure.status, out) }
    }
}

/// A read's failure by itself, which keeps the mark of a stale read, or else its value with its snapshot.
pub fn transposed<T>(Read { epoch, stale, expiry, value }: Read<Result<T>>) -> Result<Read<T>> {
    match value {
        Ok(value) => Ok(Read { epoch, stale, expiry, value }),
        Err(mut failure) => {
            failure.is_stale = stale;
            Err(failure)
        }
    }
}

/// Lays JSON out as OpenSearch's `pretty` does. It works on the text, so a source's numbers keep every digit.
fn indent(json: &[u8], meter: Meter) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    let mut paid = STRETCH_BYTES;
    let mut depth = 0usize;
    let mut in_string = false;
    let mut escaped = false;
    let mut previous = 0;
    for &byte in json {
        if out.len() > paid {
            meter.spend(2 * STRETCH_BYTES)?;
            paid += STRETCH_BYTES;
        }
        if in_string {
            out.push(byte);
            in_string = escaped || byte != b'"';
            escaped = !escaped && byte == b'\\';
            continue;
        }
        if byte.is_ascii_whitespace() {
            continue;
        }
        let opened = matches!(previous, b'{' | b'[');
        let closing = matches!(byte, b'}' | b']');
        depth = (depth + usize::from(opened)).saturating_sub(usize::from(closing));
        if (opened && closing) || byte == b':' || previous == b':' {
            out.push(b' ');
        } else if opened || closing || previous == b',' {
            out.push(b'\n');
            out.resize(out.len() + 2 * depth, b' ');
        }
        out.push(byte);
        in_string = byte == b'"';
        previous = byte;
    }
    out.push(b'\n');
    Ok(out)
}

#[test]
fn indenting_leaves_strings_and_numbers_alone() {
    let indented = indent(br#"{"a\"{": [1.10, {}], "b" :"x,\\"}"#, Meter::unlimited()).unwrap();
    let expected = "{\n  \"a\\\"{\" : [\n    1.10,\n    { }\n  ],\n  \"b\" : \"x,\\\\\"\n}\n";
    assert_eq!(String::from_utf8(indented).unwrap(), expected);
}
