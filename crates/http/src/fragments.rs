//! Notices a `#` in a request's URL. hyper drops it with all that follows, so `/shop#old` would name the index `shop`.
//!
//! This knows nothing of where requests begin. It gives a verdict on the word before each `HTTP/1.`, and ends a read there if
//! that changes its latest verdicts. hyper reads on only once it has handed over every whole head that it has. So whenever it
//! hands one over, the latest verdicts are of that request's headers, and the one before those is of its first line.

use crate::escaping::Escaper;
use bytes::{Buf, Bytes};
use hyper::HeaderMap;
use std::io::{self, IoSlice};
use std::mem::take;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const PROTOCOL: &[u8] = b"HTTP/1.";

/// A bit for each of the latest mentions of the protocol, which is set if the word before it had a `#`. The lowest is the newest.
#[derive(Default)]
pub struct Verdicts(AtomicU64);

impl Verdicts {
    /// Of the request that hyper is handing over at this moment.
    pub fn url_had_fragment(&self, headers: &HeaderMap) -> bool {
        let mentions =
            |value: &[u8]| memchr::memchr_iter(b'H', value).filter(|&at| value[at..].starts_with(PROTOCOL)).count();
        let later: usize = headers.values().map(|value| mentions(value.as_bytes())).sum();
        // A verdict that so many headers have pushed out may have been either.
        later >= u64::BITS as usize || (self.0.load(Relaxed) >> later) & 1 == 1
    }
}

#[derive(Default)]
struct Scanner {
    /// See [`Verdicts`].
    verdicts: u64,
    is_in_this_word: bool,
    /// Whether the last word had a `#`, as long as this one may be the protocol.
    is_in_last_word: bool,
    /// How much of [`PROTOCOL`] has just been read.
    matched: usize,
}

impl Scanner {
    /// Reads until its verdicts change, and tells how many bytes that were.
    fn scan(&mut self, bytes: &[u8]) -> usize {
        let mut read = 0;
        while read < bytes.len() {
            if self.verdicts == 0 && !self.is_in_this_word && !self.is_in_last_word {
                self.matched = 0;
                let Some(skipped) = memchr::memchr(b'#', &bytes[read..]) else { break };
                read += skipped;
            }
            match bytes[read] {
                b' ' => (self.is_in_last_word, self.matched) = (take(&mut self.is_in_this_word), 0),
                byte if byte == PROTOCOL[self.matched] => self.matched += 1,
                byte => {
                    self.is_in_this_word |= byte == b'#';
                    (self.is_in_last_word, self.matched) = (false, usize::from(byte == PROTOCOL[0]));
                }
            }
            read += 1;
            if self.matched == PROTOCOL.len() {
                let before = self.verdicts;
                (self.verdicts, self.matched) = ((before << 1) | u64::from(take(&mut self.is_in_last_word)), 0);
                if self.verdicts != before {
                    return read;
                }
            }
        }
        bytes.len()
    }
}

/// A connection whose URLs are watched.
pub struct FragmentWatch<'a, S> {
    stream: S,
    scanner: Scanner,
    escaper: Escaper,
    /// What followed a change of the verdict in one read, or has grown by being escaped.
    held_back: Bytes,
    verdicts: &'a Verdicts,
}

impl<'a, S> FragmentWatch<'a, S> {
    pub fn around(stream: S, verdicts: &'a Verdicts) -> Self {
        FragmentWatch {
            stream,
            scanner: Scanner::default(),
            escaper: Escaper::default(),
            held_back: Bytes::new(),
            verdicts,
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for FragmentWatch<'_, S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let FragmentWatch { stream, scanner, escaper, held_back, verdicts } = self.get_mut();
        verdicts.0.store(scanner.verdicts, Relaxed);
        if held_back.is_empty() {
            let start = buffer.filled().len();
            *held_back = Bytes::new();
            ready!(Pin::new(stream).poll_read(cx, buffer))?;
            let Some(escaped) = escaper.escape(&buffer.filled()[start..]) else {
                let end = start + scanner.scan(&buffer.filled()[start..]);
                *held_back = Bytes::copy_from_slice(&buffer.filled()[end..]);
                buffer.set_filled(end);
                return Poll::Ready(Ok(()));
            };
            *held_back = escaped.into();
            buffer.set_filled(start);
        }
        let length = scanner.scan(&held_back[..held_back.len().min(buffer.remaining())]);
        buffer.put_slice(&held_back[..length]);
        held_back.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for FragmentWatch<'_, S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[test]
fn the_verdict_changes_at_the_same_bytes_however_they_are_cut_up() {
    let text =
        b"PUT /a HTTP/1.1\r\n\r\n{\"#\":1}GET /a HTTP/1.1\r\n\r\nGET /a#b HTTP/1.1\r\n\r\nGET /a HTTP/1.0\r\n\r\n";
    for size in 1..=text.len() {
        let (mut scanner, mut read, mut changes) = (Scanner::default(), 0, Vec::new());
        while read < text.len() {
            let before = scanner.verdicts;
            read += scanner.scan(&text[read..text.len().min(read + size)]);
            changes.extend((scanner.verdicts != before).then_some(text.len() - read));
        }
        assert_eq!(changes, [24, 5], "{size}");
    }
}
