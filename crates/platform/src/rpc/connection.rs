//! Moving frames over a stream, in as few system calls and wake-ups as possible.
//!
//! One task does both the reading and the writing of a connection. What it queues itself, such as the replies to the
//! requests it has just read, therefore goes out without waking anyone. While it sleeps, other tasks [write their own frames](super::sending).

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::{AsyncReadExt, AsyncWrite};

use super::frame::{self, Header, KEPT_BUFFER_BYTES, Parsed};
use super::sending;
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

/// Frames that wait to be written.
#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    /// That of the present connection. It is locked before the queue.
    wire: Mutex<Option<Wire>>,
}

/// A stream, and what is being written to it.
struct Wire {
    stream: Box<dyn Stream>,
    sending: Vec<u8>,
    /// How much of `sending` the stream has accepted.
    sent: usize,
    /// Rises with each large write, and falls with each small one.
    habit: u8,
}

#[derive(Default)]
struct Queue {
    /// Large frames, and the small ones between them. These go first.
    earlier: VecDeque<Vec<u8>>,
    frames: Vec<u8>,
    /// Present only while the task is asleep with nothing to write.
    task: Option<Waker>,
    /// Whether the task need not hear of new frames, so that others may write them.
    is_shared: bool,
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

    /// Like [`Outbox::push`], but a small frame may be written by the task that calls this, and a large one's buffer is taken.
    pub fn push_or_take(self: &Arc<Self>, frame: &mut Vec<u8>) {
        if frame.len() <= KEPT_BUFFER_BYTES {
            let mut queue = self.queue.lock();
            if queue.is_shared && queue.task.is_some() && sending::send_soon(self) {
                return queue.frames.extend_from_slice(frame);
            }
        }
        if frame.len() <= MAX_COPIED_BYTES {
            return self.push(frame);
        }
        self.add(|queue| {
            let buffers = [&mut queue.frames, frame].map(std::mem::take);
            queue.earlier.extend(buffers.into_iter().filter(|buffer| !buffer.is_empty()));
        });
    }

    fn add(&self, frame: impl FnOnce(&mut Queue)) {
        let mut queue = self.queue.lock();
        frame(&mut queue);
        let task = queue.task.take();
        drop(queue);
        if let Some(task) = task {
            task.wake();
        }
    }

    /// Writes what is queued in the name of the connection's task, unless that is awake. It is woken for any trouble.
    pub fn send(&self) {
        let Some(task) = ({
            let mut queue = self.queue.lock();
            if queue.is_empty() { None } else { queue.task.take() }
        }) else {
            return;
        };
        let flushed = self
            .wire
            .try_lock()
            .and_then(|mut wire| wire.as_mut()?.flush(&mut Context::from_waker(&task), self, KEPT_BUFFER_BYTES).ok());
        if flushed.is_none() {
            task.wake();
        }
    }

    /// Has the connection's task write what is queued.
    pub fn wake(&self) {
        self.add(|_| {});
    }

    /// Says whether other tasks may write their frames without waking the connection's.
    pub fn share(&self, is_shared: bool) {
        self.queue.lock().is_shared = is_shared;
    }

    /// Whether a frame of `len` bytes fits. Any frame fits if none is waiting.
    pub fn has_room(&self, len: usize) -> bool {
        let queue = self.queue.lock();
        queue.is_empty() || queue.len() + len <= MAX_QUEUED_BYTES
    }

    /// Resolves once there is something to write.
    pub fn poll_filled(&self, cx: &Context) -> Poll<()> {
        let mut queue = self.queue.lock();
        if queue.is_empty() {
            queue.task = Some(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    /// Says that the task is running, and will flush before it next sleeps.
    pub fn mark_awake(&self) {
        self.queue.lock().task = None;
    }

    fn wire(&self) -> MappedMutexGuard<'_, Wire> {
        MutexGuard::map(self.wire.lock(), |wire| wire.as_mut().expect("an outbox has one connection at a time"))
    }

    pub fn clear(&self) {
        *self.queue.lock() = Queue::default();
    }
}

pub struct Connection {
    outbox: Arc<Outbox>,
    received: Vec<u8>,
    /// How much of `received` has been handed out as frames.
    parsed: usize,
    /// How much to read next. It follows the traffic, so that quiet connections stay small.
    appetite: usize,
    /// How much has been read since the task last waited.
    stretch: usize,
}

impl Drop for Connection {
    /// Closes the stream, so that no frame for the next connection can go to it.
    fn drop(&mut self) {
        let _wire = self.outbox.wire.lock().take();
    }
}

impl Connection {
    pub fn new(stream: Box<dyn Stream>, outbox: &Arc<Outbox>) -> Connection {
        *outbox.wire.lock() = Some(Wire { stream, sending: Vec::new(), sent: 0, habit: 0 });
        Connection { outbox: outbox.clone(), received: Vec::new(), parsed: 0, appetite: MIN_READ_BYTES, stretch: 0 }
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
        let read = ready!(pin!(self.outbox.wire().stream.read_buf(&mut self.received)).poll(cx))?;
        if read == 0 {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")));
        }
        self.stretch = stretch + read;
        self.appetite = (2 * read).clamp(MIN_READ_BYTES, KEPT_BUFFER_BYTES);
        Poll::Ready(Ok(read))
    }

    /// Writes all that the stream will take, and has the task woken when there is more to do.
    pub fn flush(&mut self, cx: &mut Context) -> io::Result<()> {
        self.outbox.wire().flush(cx, &self.outbox, MAX_BYTES_AT_A_STRETCH)
    }
}

impl Wire {
    fn flush(&mut self, cx: &mut Context, outbox: &Outbox, max_bytes: usize) -> io::Result<()> {
        let mut stretch = 0;
        while stretch <= max_bytes {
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
                let mut queue = outbox.queue.lock();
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
    let outbox = Arc::default();
    let mut connection = Connection::new(Box::new(near), &outbox);
    let frames =
        [(1, 10), (2, 5 << 20), (3, 2 << 20), (4, 10), (5, 2 << 20), (6, 10)].map(|(byte, len)| vec![byte; len]);
    frames.iter().for_each(|frame| outbox.push_or_take(&mut frame.clone()));
    while !outbox.queue.lock().is_empty() || !outbox.wire().sending.is_empty() {
        connection.flush(&mut Context::from_waker(Waker::noop())).unwrap();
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
    let outbox = Arc::default();
    let mut connection = Connection::new(Box::new(tokio::io::BufWriter::new(near)), &outbox);
    outbox.push(b"frame");
    connection.flush(&mut Context::from_waker(Waker::noop())).unwrap();
    assert_eq!(far.read(&mut [0; 64]).now_or_never().map(Result::unwrap), Some(5));
}

#[cfg(all(test, feature = "sim"))]
#[test]
fn a_task_writes_its_own_frames_in_one_go_and_wakes_the_connection_only_if_it_cannot() {
    use futures::FutureExt;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    #[derive(Default)]
    struct Wakes(AtomicUsize);
    impl std::task::Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }
    crate::sim::World::run(0, async |world| {
        let (host, outbox, wakes) = (world.machine("a").boot(), Arc::<Outbox>::default(), Arc::<Wakes>::default());
        let (near, mut far) = tokio::io::duplex(64);
        let mut connection = Connection::new(Box::new(near), &outbox);
        let waker = Waker::from(wakes.clone());
        let mut send_two_frames = async || {
            let outbox = outbox.clone();
            let _task = host.spawn(async move { (0..2).for_each(|byte| outbox.push_or_take(&mut vec![byte; 3])) });
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            (far.read(&mut [0; 64]).now_or_never().map(Result::unwrap), wakes.0.load(Relaxed))
        };
        connection.flush(&mut Context::from_waker(&waker)).unwrap();
        assert_eq!(send_two_frames().await, (None, 1));

        outbox.share(true);
        connection.flush(&mut Context::from_waker(&waker)).unwrap();
        assert_eq!(send_two_frames().await, (Some(12), 1));
        assert_eq!(send_two_frames().await, (Some(6), 1));

        // These are kept for the next connection.
        drop(connection);
        assert_eq!(send_two_frames().await, (Some(0), 2));
        assert_eq!(outbox.queue.lock().len(), 6);
    });
}
