//! The bytes on a connection. Each side sends a hello, and then frames. The first frame of the side that answers
//! is its [`Introduction`].
//!
//! ```text
//! hello:  "EPOCHRPC" | newest cluster version: u16 | oldest: u16
//! frame:  body length: u32 | kind: u8 | has cluster: u8 | method: u16 | call: u64 | cluster: u64
//!         | body checksum: u32 | header checksum: u32 | body                              (little-endian)
//! ```
//!
//! The header has a checksum of its own, or a corrupt length would leave the reader waiting for bytes that never come.

use std::cell::Cell;
use std::io;

use bytes::{Buf, BufMut};
use epochal_compat::{ClusterVersion, Supported};
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xxhash_rust::xxh3::xxh3_64;

use super::{Introduction, body};
use crate::copying;
use crate::damage::damage;
use crate::system::Stream;

const MAGIC: [u8; 8] = *b"EPOCHRPC";
pub const HEADER_BYTES: usize = 32;
/// An epoch that cannot be sent stops the cluster. Its feeds take at most a quarter of its cost, which is 2.5 GB at the most.
const MAX_BODY_BYTES: usize = 3 << 30;
const MAX_INTRODUCTION_BYTES: usize = 64 << 10;
/// Buffers that grew past this for a large frame are given back.
pub const KEPT_BUFFER_BYTES: usize = 64 << 10;

/// Opens a connection for calls. Gives the peer's introduction.
pub async fn greet_as_caller(stream: &mut dyn Stream, ours: Supported) -> io::Result<Introduction> {
    let cluster_version = Some(greet(stream, ours).await?.oldest);
    let mut frame = Vec::new();
    loop {
        let read = frame.len();
        match parse(&frame)? {
            Parsed::Frame { header, body, .. } if header.kind == Kind::Introduction => {
                return Ok(Introduction { cluster_version, ..body::decode(body).map_err(damage)? });
            }
            Parsed::Missing(bytes) if bytes <= MAX_INTRODUCTION_BYTES => frame.resize(read + bytes, 0),
            _ => return Err(damage("the peer did not introduce itself")),
        }
        stream.read_exact(&mut frame[read..]).await?;
    }
}

/// Opens a connection for answering, with an introduction in the newest version that both sides have. Gives the caller's versions.
pub async fn greet_as_server(
    stream: &mut dyn Stream,
    ours: Supported,
    introduce: impl FnOnce(ClusterVersion) -> Introduction,
) -> io::Result<Supported> {
    let theirs = greet(stream, ours).await?;
    let version = ours.newest.min(theirs.newest);
    let frame = encode(version, Header::new(Kind::Introduction, 0), &introduce(version), |frame| frame.clone())
        .map_err(io::Error::other)?;
    stream.write_all(&frame).await?;
    stream.flush().await?;
    Ok(theirs)
}

/// Exchanges hellos, which shows that the peer speaks our protocol and that its process, not only its kernel, is awake.
/// Gives the peer's versions.
async fn greet(stream: &mut dyn Stream, ours: Supported) -> io::Result<Supported> {
    stream.write_all(&[&MAGIC[..], &ours.newest.0.to_le_bytes(), &ours.oldest.0.to_le_bytes()].concat()).await?;
    stream.flush().await?;
    let mut hello = [0; 12];
    stream.read_exact(&mut hello).await?;
    let mut rest = hello.strip_prefix(&MAGIC).ok_or_else(|| damage("the peer does not speak Epochal's protocol"))?;
    let theirs = Supported { newest: ClusterVersion(rest.get_u16_le()), oldest: ClusterVersion(rest.get_u16_le()) };
    check_overlap(ours, theirs).map(|()| theirs)
}

/// Fails unless two nodes have a cluster version in common.
pub fn check_overlap(ours: Supported, theirs: Supported) -> io::Result<()> {
    if ours.overlaps(theirs) {
        return Ok(());
    }
    let (older, newer) =
        if ours.newest < theirs.newest { ("this node", "the peer") } else { ("the peer", "this node") };
    Err(io::Error::new(
        io::ErrorKind::Unsupported,
        format!(
            "{older}'s build is too old: it supports cluster versions up to {}, and {newer} needs {} or later",
            ours.newest.min(theirs.newest),
            ours.oldest.max(theirs.oldest),
        ),
    ))
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Request,
    Reply,
    /// The handler did not run. The body says why.
    Refused,
    /// The handler ran and gave no reply. The body says why.
    Failed,
    Ping,
    Pong,
    /// A request is getting on. Either it is long and still arriving, and a ping would be stuck behind it. Or the
    /// frame names the call, whose handler [assures](super::assure_caller) its caller.
    Progress,
    Introduction,
    /// A request with [`MaxReply::Small`](super::MaxReply::Small). This and the next two are sent.
    RequestForSmall,
    /// One with [`MaxReply::Page`](super::MaxReply::Page).
    RequestForPage,
    /// The handler ran, and its reply was larger than the request allows.
    TooLarge,
    /// Nobody waits for the call any more, which is answered all the same. It is sent from cluster version 10 on.
    Cancel,
}

impl Kind {
    /// For a request that bounds its reply.
    pub fn max_reply_bytes(self) -> Option<usize> {
        match self {
            Kind::RequestForSmall => Some(256 << 10),
            Kind::RequestForPage => Some(2 << 20),
            _ => None,
        }
    }
}

const KINDS: [Kind; 12] = [
    Kind::Request,
    Kind::Reply,
    Kind::Refused,
    Kind::Failed,
    Kind::Ping,
    Kind::Pong,
    Kind::Progress,
    Kind::Introduction,
    Kind::RequestForSmall,
    Kind::RequestForPage,
    Kind::TooLarge,
    Kind::Cancel,
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub kind: Kind,
    /// Pairs an answer with its request.
    pub call: u64,
    pub method: u16,
    /// Every request names its sender's cluster, since a node may join one while its connections are open.
    pub cluster: Option<u64>,
}

impl Header {
    pub fn new(kind: Kind, call: u64) -> Header {
        Header { kind, call, method: 0, cluster: None }
    }

    fn encode(self, body: &[u8]) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut out = &mut bytes[..];
        out.put_u32_le(body.len() as u32);
        out.put_u8(self.kind as u8);
        out.put_u8(self.cluster.is_some().into());
        out.put_u16_le(self.method);
        out.put_u64_le(self.call);
        out.put_u64_le(self.cluster.unwrap_or(0));
        out.put_u32_le(checksum(body));
        let (fields, mut last) = bytes.split_at_mut(HEADER_BYTES - 4);
        last.put_u32_le(checksum(fields));
        bytes
    }
}

fn checksum(bytes: &[u8]) -> u32 {
    copying(bytes.len(), || xxh3_64(bytes) as u32)
}

/// Encodes a frame and lends it to `send`, which may keep it. This keeps the work of encoding outside any queue's lock.
/// The peer must support the `version`.
pub fn encode<T>(
    version: ClusterVersion,
    header: Header,
    body: &impl Serialize,
    send: impl FnOnce(&mut Vec<u8>) -> T,
) -> Result<T, String> {
    encode_within(usize::MAX, version, header, body, send)
}

/// Like [`encode`], but it gives up before the frame would grow past about `limit` bytes.
pub fn encode_within<T>(
    limit: usize,
    version: ClusterVersion,
    header: Header,
    body: &impl Serialize,
    send: impl FnOnce(&mut Vec<u8>) -> T,
) -> Result<T, String> {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut frame = SCRATCH.take();
    frame.resize(HEADER_BYTES, 0);
    epochal_compat::encode_from(version, &mut frame, |frame| {
        postcard::serialize_with_flavor(body, Sink { frame, limit })
    })
    .map_err(|error| format!("it cannot be encoded: {error}"))?;
    let (head, body) = frame.split_at_mut(HEADER_BYTES);
    if body.len() > MAX_BODY_BYTES {
        return Err(format!("its {} bytes are over the limit of {MAX_BODY_BYTES}", body.len()));
    }
    head.copy_from_slice(&header.encode(body));
    let sent = send(&mut frame);
    if frame.capacity() <= 16 * KEPT_BUFFER_BYTES {
        SCRATCH.set(frame);
    }
    Ok(sent)
}

/// Copies the long runs of a large frame off the workers.
struct Sink<'a> {
    frame: &'a mut Vec<u8>,
    limit: usize,
}

impl Flavor for Sink<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.frame.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let len = self.frame.len() + bytes.len();
        if len > self.limit {
            return Err(postcard::Error::SerializeBufferFull);
        }
        if bytes.len() > KEPT_BUFFER_BYTES {
            copying(len, || self.frame.extend_from_slice(bytes));
        } else {
            self.frame.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// A frame that has no body.
pub fn signal(kind: Kind) -> [u8; HEADER_BYTES] {
    Header::new(kind, 0).encode(&[])
}

/// Likewise, about one call.
pub fn signal_for(call: u64, kind: Kind) -> [u8; HEADER_BYTES] {
    Header::new(kind, call).encode(&[])
}

pub enum Parsed<'a> {
    /// A verified frame, `len` bytes long in all.
    Frame { header: Header, body: &'a [u8], len: usize },
    /// At least this many more bytes are needed.
    Missing(usize),
}

/// Reads the frame that `bytes` start with.
pub fn parse(bytes: &[u8]) -> io::Result<Parsed<'_>> {
    let Some((head, rest)) = bytes.split_at_checked(HEADER_BYTES) else {
        return Ok(Parsed::Missing(HEADER_BYTES - bytes.len()));
    };
    let (mut fields, mut last) = head.split_at(HEADER_BYTES - 4);
    if checksum(fields) != last.get_u32_le() {
        return Err(damage("a frame's header does not match its checksum"));
    }
    let len = fields.get_u32_le() as usize;
    if len > MAX_BODY_BYTES {
        return Err(damage(format!("a frame of {len} bytes is over the limit of {MAX_BODY_BYTES}")));
    }
    let kind = fields.get_u8();
    let kind = *KINDS.get(usize::from(kind)).ok_or_else(|| damage(format!("a frame is of unknown kind {kind}")))?;
    let has_cluster = fields.get_u8() != 0;
    let method = fields.get_u16_le();
    let call = fields.get_u64_le();
    let cluster = has_cluster.then_some(fields.get_u64_le());
    let Some(body) = rest.get(..len) else {
        return Ok(Parsed::Missing(len - rest.len()));
    };
    if checksum(body) != fields.get_u32_le() {
        return Err(damage("a frame's body does not match its checksum"));
    }
    Ok(Parsed::Frame { header: Header { kind, call, method, cluster }, body, len: HEADER_BYTES + len })
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: Header = Header { kind: Kind::Request, call: 7, method: 300, cluster: Some(0) };

    #[test]
    fn a_frame_is_read_only_when_whole_and_intact() {
        let frame = encode(ClusterVersion::FIRST, HEADER, &"body", |frame| frame.clone()).unwrap();
        let Ok(Parsed::Frame { header, body, len }) = parse(&frame) else { panic!("not a frame") };
        assert_eq!((header, body, len), (HEADER, &b"\x04body"[..], frame.len()));
        for at in 0..frame.len() {
            assert!(matches!(parse(&frame[..at]), Ok(Parsed::Missing(1..))));
            let mut flipped = frame.clone();
            flipped[at] ^= 0x10;
            assert!(parse(&flipped).is_err());
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_on_its_header_alone() {
        let mut head = HEADER.encode(&[]);
        head[..4].fill(0xff);
        let sum = checksum(&head[..HEADER_BYTES - 4]);
        head[HEADER_BYTES - 4..].copy_from_slice(&sum.to_le_bytes());
        assert!(parse(&head).err().unwrap().to_string().contains("over the limit"));
    }
}
