//! Gives up on a client that stops reading, since its answer takes memory that other clients' requests need.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::task::{Context, Poll, ready};
use std::{pin::Pin, time::Duration};
use tokio::io::AsyncWrite;
use tokio::time::{Instant, Sleep, sleep};

/// For how long a client may read nothing.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// Each byte that it reads gives so much of that back, so a trickle cannot keep an answer for ever either.
const TIME_FOR_A_BYTE: Duration = Duration::from_micros(100);

/// Otherwise the kernel takes megabytes, and tells of a slow client's progress only once a third of those are gone.
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// Has a socket take more of an answer as soon as its client has read a little.
pub fn limit_unsent(socket: &impl AsFd) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)
}

/// Writes to a client, and fails once that has fallen too far behind.
pub struct WriteTimeout<W> {
    writer: W,
    /// Set from the first write that has to wait until the next flush.
    due: Option<Pin<Box<Sleep>>>,
}

impl<W> WriteTimeout<W> {
    pub fn around(writer: W) -> WriteTimeout<W> {
        WriteTimeout { writer, due: None }
    }

    fn time(&mut self, cx: &mut Context, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if written.is_pending() {
            ready!(self.due.get_or_insert_with(|| Box::pin(sleep(TIMEOUT))).as_mut().poll(cx));
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the client does not read its answer")));
        }
        if let (Some(due), Poll::Ready(Ok(bytes))) = (&mut self.due, &written) {
            let (now, earned) = (Instant::now(), TIME_FOR_A_BYTE * u32::try_from(*bytes).unwrap_or(u32::MAX));
            let later = (due.deadline().max(now) + earned).min(now + TIMEOUT);
            due.as_mut().reset(later);
        }
        written
    }
}

impl<W: AsyncWrite + Unpin> AsyncWrite for WriteTimeout<W> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.writer).poll_write(cx, bytes);
        self.time(cx, written)
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.writer).poll_write_vectored(cx, parts);
        self.time(cx, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.writer.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.due = None;
        Pin::new(&mut self.writer).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(cx)
    }
}

#[test]
fn a_slow_reader_gets_its_answer_and_one_that_all_but_stands_still_does_not() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let is_sent = |bytes_a_second: usize| async move {
        let (writer, mut reader) = tokio::io::duplex(64 << 10);
        tokio::spawn(async move {
            while reader.read_exact(&mut vec![0; bytes_a_second]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        WriteTimeout::around(writer).write_all(&vec![0; 4 << 20]).await.is_ok()
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    assert_eq!([0, 100, 20_000].map(|pace| runtime.block_on(is_sent(pace))), [false, false, true]);
}

#[test]
fn the_kernel_holds_less_of_an_answer_than_a_slow_client_reads_in_time() {
    use std::io::Write;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut socket, _) = listener.accept().unwrap();
    socket.set_nonblocking(true).and_then(|()| limit_unsent(&socket)).unwrap();
    let taken: usize = std::iter::from_fn(|| socket.write(&[0; 4096]).ok()).sum();
    // The client's own socket has some of that.
    assert!(taken < 600 << 10, "{taken}");
}
