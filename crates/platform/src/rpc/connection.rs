//! Moving frames over a stream, in as few system calls and wake-ups as possible.
//!
//! One task does both the reading and the writing of a connection. What it queues itself, such as the replies to the
//! requests it has just read, therefore goes out without waking anyone.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWrite};

use super::frame::{self, Header, KEPT_BUFFER_BYTES, Parsed};
use crate::copying;
use crate::system::Stream;

/// Bounds what a peer that has stopped reading can cost us: this much waiting, and as much again being written.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MIN_READ_BYTES: usize = 1 << 10;
/// A frame's length is only the peer's word, so memory is reserved at most this far ahead of the bytes.
const MAX_RESERVE_BYTES: usize = 1 << 20;

/// A larger frame is queued as it is. To copy it would keep the queue locked, and its task's worker waiting.
const MAX_COPIED_BYTES: usize = 1 << 20;
/// After moving so much in one direction, a connection lets other tasks run.
const MAX_BYTES_AT_A_STRETCH: usize = 4 << 20;

/// A larger buffer for sending is kept only while large writes are a habit. The few rosters that are sent to each of a
/// thousand peers would otherwise stay with every connection.
const SMALL_WRITE_BYTES: usize = 4 << 10;
/// A large write makes up for so many small ones.
const LARGE_WRITE: u8 = 32;
const HABIT: u8 = 4 * LARGE_WRITE;

/// Frames that wait for their connection's task.
#[derive(Default)]
pub struct Outbox(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// Large frames, and the small ones between them. These go first.
    earlier: VecDeque<Vec<u8>>,
    frames: Vec<u8>,
    /// Present only while the task is asleep with nothing to write.
    task: Option<Waker>,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.earlier.is_empty()
    }

    fn len(&self) -> usize {
        self.frames.len() + self.earlier.iter().map(Vec::len).sum::<usize>()
    }
}

impl Outbox {
    pub fn push(&self, frame: &[u8]) {
        self.add(|queue| queue.frames.extend_from_slice(frame));
    }

    /// Like [`Outbox::push`], but it takes the buffer of a large frame.
    pub fn push_or_take(&self, frame: &mut Vec<u8>) {
        if frame.len() <= MAX_COPIED_BYTES {
            return self.push(frame);
        }
        self.add(|queue| {
            let buffers = [&mut queue.frames, frame].map(std::mem::take);
            queue.earlier.extend(buffers.into_iter().filter(|buffer| !buffer.is_empty()));
        });
    }

    fn add(&self, frame: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.lock();
        frame(&mut queue);
        let task = queue.task.take();
        drop(queue);
        if let Some(task) = task {
            task.wake();
        }
    }

    /// Whether a frame of `len` bytes fits. Any frame fits if none is waiting.
    pub fn has_room(&self, len: usize) -> bool {
        let queue = self.0.lock();
        queue.is_empty() || queue.len() + len <= MAX_QUEUED_BYTES
    }

    /// Resolves once there is something to write.
    pub fn poll_filled(&self, cx: &Context) -> Poll<()> {
        let mut queue = self.0.lock();
        if queue.is_empty() {
            queue.task = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Says that the task is running, and will flush before it next sleeps.
    pub fn mark_awake(&self) {
        self.0.lock().task = None;
    }

    pub fn clear(&self) {
        *self.0.lock() = Queue::default();
    }
}

pub struct Connection {
    stream: Box<dyn Stream>,
    received: Vec<u8>,
    /// How much of `received` has been handed out as frames.
    parsed: usize,
    /// How much to read next. It follows the traffic, so that quiet connections stay small.
    appetite: usize,
    /// How much has been read since the task last waited.
    stretch: usize,
    sending: Vec<u8>,
    /// How much of `sending` the stream has accepted.
    sent: usize,
    /// Rises with each large write, and falls with each small one.
    habit: u8,
}

impl Connection {
    pub fn new(stream: Box<dyn Stream>) -> Connection {
        Connection {
            stream,
            received: Vec::new(),
            parsed: 0,
            appetite: MIN_READ_BYTES,
            stretch: 0,
            sending: Vec::new(),
            sent: 0,
            habit: 0,
        }
    }

    /// The next frame among the bytes already received.
    pub fn next_frame(&mut self) -> io::Result<Option<(Header, &[u8])>> {
        match frame::parse(&self.received[self.parsed..])? {
            Parsed::Frame { header, body, len } => {
                self.parsed += len;
                Ok(Some((header, body)))
            }
            Parsed::Missing(bytes) => {
                self.appetite = self.appetite.max(bytes.min(MAX_RESERVE_BYTES));
                Ok(None)
            }
        }
    }

    /// Whether some received bytes have not yet been handed out as a frame.
    pub fn is_mid_frame(&self) -> bool {
        self.parsed < self.received.len()
    }

    /// Reads whatever has arrived, and tells how many bytes that was. The end of the stream is an error.
    pub fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<usize>> {
        self.received.drain(..std::mem::take(&mut self.parsed));
        if self.received.is_empty() && self.received.capacity() > 2 * KEPT_BUFFER_BYTES {
            self.received = Vec::new();
            self.appetite = self.appetite.min(KEPT_BUFFER_BYTES);
        }
        let stretch = std::mem::take(&mut self.stretch);
        if stretch > MAX_BYTES_AT_A_STRETCH {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.received.spare_capacity_mut().len() < self.appetite {
            copying(self.received.len(), || self.received.reserve(self.appetite));
        }
        let read = ready!(pin!(self.stream.read_buf(&mut self.received)).poll(cx))?;
        if read == 0 {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")));
        }
        self.stretch = stretch + read;
        self.appetite = (2 * read).clamp(MIN_READ_BYTES, KEPT_BUFFER_BYTES);
        Poll::Ready(Ok(read))
    }

    /// Writes all that the stream will take, and has the task woken when there is more to do.
    pub fn flush(&mut self, cx: &mut Context, outbox: &Outbox) -> io::Result<()> {
        let mut stretch = 0;
        while stretch <= MAX_BYTES_AT_A_STRETCH {
            if self.sent == self.sending.len() {
                self.habit = match std::mem::take(&mut self.sent) {
                    0 => self.habit,
                    1..SMALL_WRITE_BYTES => self.habit.saturating_sub(1),
                    _ => self.habit.saturating_add(LARGE_WRITE),
                };
                let kept = if self.habit > HABIT { KEPT_BUFFER_BYTES } else { SMALL_WRITE_BYTES };
                self.sending.clear();
                if self.sending.capacity() > kept {
                    self.sending = Vec::new();
                }
                let mut queue = outbox.0.lock();
                if queue.is_empty() {
                    queue.task = Some(cx.waker().clone());
                    drop(queue);
                    // TLS accepts bytes that the socket has no room for, and passes them on only when it is asked to.
                    let _ = Pin::new(&mut self.stream).poll_flush(cx)?;
                    return Ok(());
                }
                match queue.earlier.pop_front() {
                    Some(frames) => self.sending = frames,
                    None => std::mem::swap(&mut self.sending, &mut queue.frames),
                }
            }
            match Pin::new(&mut self.stream).poll_write(cx, &self.sending[self.sent..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(written) => {
                    self.sent += written;
                    stretch += written;
                }
                Poll::Pending => return Ok(()),
            }
        }
        cx.waker().wake_by_ref();
        Ok(())
    }
}

#[tokio::test]
async fn large_and_small_frames_leave_in_the_order_in_which_they_were_queued() {
    let (near, mut far) = tokio::io::duplex(64 << 20);
    let mut connection = Connection::new(Box::new(near));
    let outbox = Outbox::default();
    let frames =
        [(1, 10), (2, 5 << 20), (3, 2 << 20), (4, 10), (5, 2 << 20), (6, 10)].map(|(byte, len)| vec![byte; len]);
    frames.iter().for_each(|frame| outbox.push_or_take(&mut frame.clone()));
    while !outbox.0.lock().is_empty() || !connection.sending.is_empty() {
        connection.flush(&mut Context::from_waker(Waker::noop()), &outbox).unwrap();
    }
    drop(connection);
    let mut sent = Vec::new();
    far.read_to_end(&mut sent).await.unwrap();
    assert!(sent == frames.concat());
}

#[tokio::test]
async fn a_stream_that_buffers_is_left_holding_nothing() {
    use futures::FutureExt;
    let (near, mut far) = tokio::io::duplex(64);
    let mut connection = Connection::new(Box::new(tokio::io::BufWriter::new(near)));
    let outbox = Outbox::default();
    outbox.push(b"frame");
    connection.flush(&mut Context::from_waker(Waker::noop()), &outbox).unwrap();
    assert_eq!(far.read(&mut [0; 64]).now_or_never().map(Result::unwrap), Some(5));
}
