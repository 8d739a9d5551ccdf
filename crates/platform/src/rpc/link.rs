//! The calling side: a connection to one peer, kept alive and made again when it fails.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use epochal_compat::ClusterVersion;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout, timeout_at};

use super::connection::{Connection, Outbox};
use super::frame::{self, Header, Kind};
use super::seeds::TOO_EARLY;
use super::{Error, IfDropped, Introduction, Peer, Request, Rpc, WRONG_PEER, body};
use crate::copying;
use crate::damage::damage;
use crate::system::Stream;

/// Short, so that a healed network is found by a fresh attempt and not by TCP's backoff.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HELLO_TIMEOUT: Duration = Duration::from_secs(3);
/// After an attempt that fails at once, calls fail too for between one and two times this.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How often an unreachable peer is tried while nobody calls it.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Silence is counted in ticks, not read off a clock: however long we were frozen ourselves, it counts as one.
const TICK: Duration = Duration::from_millis(500);
const SILENT_TICKS_TO_PING: u32 = 2;
const SILENT_TICKS_TO_DROP: u32 = 6;
/// The kind of error for a connection that was [doubted](Link::doubt), and stayed silent.
const OUTLIVED: io::ErrorKind = io::ErrorKind::ConnectionAborted;

type Answer = Result<Vec<u8>, Error>;

pub struct Link {
    peer: Peer,
    outbox: Arc<Outbox>,
    calls: Mutex<Calls>,
    next_call: AtomicU64,
    responsive: AtomicBool,
    /// When it last ceased to be.
    fell_silent: Mutex<Option<Instant>>,
    /// When the present connection was made, if there is one.
    connected_at: Mutex<Option<Instant>>,
    /// For how many milliseconds that may stay silent, if it has just been [doubted](Link::doubt). Otherwise 0.
    grace: AtomicU64,
    pub bytes_received: AtomicU64,
    pub mismatch: Mutex<Option<Arc<str>>>,
}

#[derive(Default)]
struct Calls {
    waiting: BTreeMap<u64, Waiting>,
    /// Requests and pings not yet answered, including those that nobody waits for any more.
    owed: usize,
    /// Why calls fail at once, while they do.
    down: Option<Arc<str>>,
}

struct Waiting {
    caller: oneshot::Sender<Answer>,
    is_assured: bool,
}

impl Link {
    pub fn new(peer: Peer) -> Link {
        Link {
            peer,
            outbox: Arc::default(),
            calls: Mutex::default(),
            next_call: AtomicU64::new(0),
            responsive: AtomicBool::new(true),
            fell_silent: Mutex::new(None),
            connected_at: Mutex::default(),
            grace: AtomicU64::new(0),
            bytes_received: AtomicU64::new(0),
            mismatch: Mutex::default(),
        }
    }

    pub fn call<R: Request>(self: Arc<Link>, rpc: &Rpc, request: &R, kind: Kind, if_dropped: IfDropped) -> Call<R> {
        let id = self.next_call.fetch_add(1, Relaxed);
        let (sender, answer) = oneshot::channel();
        let mut sender = Some(sender);
        let header = Header { kind, call: id, method: R::METHOD, cluster: rpc.cluster() };
        let queued = frame::encode(rpc.versions().oldest, header, request, |frame| {
            // Held over the push, so that a request is never sent after its call has been failed.
            let mut calls = self.calls.lock();
            if let Some(cause) = &calls.down {
                return Err(cause.clone());
            }
            if !self.outbox.has_room(frame.len()) {
                return Err(self.blame("its send queue is full"));
            }
            calls.waiting.extend(sender.take().map(|caller| (id, Waiting { caller, is_assured: false })));
            calls.owed += 1;
            self.outbox.push_or_take(frame);
            Ok(())
        });
        if let (Err(cause), Some(sender)) = (queued.unwrap_or_else(|cause| Err(self.blame(cause))), sender) {
            let _ = sender.send(Err(Error::NotSent(cause)));
        }
        let cancels = if_dropped == IfDropped::Cancelled && rpc.cluster_version() >= ClusterVersion::V10;
        Call { link: self, id, answer, answered: false, cancels, request: PhantomData }
    }

    /// `None` unless the peer should be at this process's own address. Such a link has no task and no connection, and this
    /// tells why the process is not the one that is meant, if it is not.
    pub fn check_if_own(&self, rpc: &Rpc) -> Option<Result<(), Arc<str>>> {
        if self.peer.address() != rpc.address() {
            return None;
        }
        let checked = rpc.0.identity.read().own.check_is(&self.peer).map_err(|why| self.blame(why));
        if checked.is_ok() != self.is_responsive() {
            self.responsive.store(checked.is_ok(), Relaxed);
            *self.mismatch.lock() = checked.clone().err();
        }
        Some(checked)
    }

    pub fn is_responsive(&self) -> bool {
        self.responsive.load(Relaxed)
    }

    pub fn awaits_unwanted_replies(&self) -> bool {
        let calls = self.calls.lock();
        calls.owed > calls.waiting.len()
    }

    pub fn suspect(&self) {
        if self.fall_silent() {
            self.ping();
        }
    }

    /// Tells whether it was responsive until now.
    fn fall_silent(&self) -> bool {
        let mut fell_silent = self.fell_silent.lock();
        let was_responsive = self.responsive.swap(false, Relaxed);
        if was_responsive {
            *fell_silent = Some(Instant::now());
        }
        was_responsive
    }

    pub fn silence(&self) -> Duration {
        self.fell_silent.lock().filter(|_| !self.is_responsive()).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Takes note that another lane to the peer has failed at some time, and is connected again. The peer may have restarted
    /// without closing this one, whose calls would then wait for seconds while all else takes the peer to be back.
    fn doubt(&self, failed_at: Instant, handshake: Duration) {
        if self.connected_at.lock().is_some_and(|at| at < failed_at) {
            self.grace.store((TICK + handshake).as_millis() as u64, Relaxed);
            self.ping();
        }
    }

    fn ping(&self) {
        let mut calls = self.calls.lock();
        calls.owed += 1;
        self.outbox.push(&frame::signal(Kind::Ping));
    }

    fn blame(&self, cause: impl std::fmt::Display) -> Arc<str> {
        format!("{}: {cause}", self.peer).into()
    }

    /// Fails every call so far and forgets their frames. New calls fail too if the link is left `down`.
    fn fail(&self, error: Error, down: Option<Arc<str>>) {
        let mut calls = self.calls.lock();
        self.fall_silent();
        let failed = std::mem::replace(&mut *calls, Calls { down, ..Calls::default() });
        self.outbox.clear();
        drop(calls);
        for Waiting { caller, .. } in failed.waiting.into_values() {
            let _ = caller.send(Err(error.clone()));
        }
    }

    /// The link's task. It connects, serves the connection until that fails, and starts again.
    pub fn run(self: Arc<Link>, rpc: Rpc) -> impl Future<Output = ()> {
        let link = FailOnDrop(self);
        async move {
            let FailOnDrop(link) = &link;
            let mut failed_at = None;
            loop {
                // The pause is random, so that nodes which lost the same peer do not all come back at once.
                let started = Instant::now();
                let pause = RETRY_PAUSE.mul_f64(1.0 + rpc.0.host.random() as f64 / u64::MAX as f64);
                let connected = link.connect(&rpc).await;
                let is_mismatch =
                    |error: &&io::Error| matches!(error.kind(), io::ErrorKind::Unsupported | WRONG_PEER | TOO_EARLY);
                let mismatch = connected.as_ref().err().filter(is_mismatch);
                *link.mismatch.lock() = mismatch.map(|error| link.blame(error));
                match connected {
                    Ok(stream) => {
                        link.responsive.store(true, Relaxed);
                        if let Some(failed_at) = failed_at {
                            let lanes = rpc.0.all_links().filter_map(|links| links.read().get(&link.peer).cloned());
                            lanes.for_each(|lane| lane.doubt(failed_at, started.elapsed()));
                        }
                        *link.connected_at.lock() = Some(Instant::now());
                        let Err(error) = link.exchange(Connection::new(stream, &link.outbox)).await;
                        *link.connected_at.lock() = None;
                        // On a congested link, two lanes could otherwise end each other for ever.
                        failed_at = (error.kind() != OUTLIVED).then(Instant::now);
                        super::report(link.peer.address(), &error);
                        // The peer may have got any of the open calls. New ones queue up for the next connection.
                        link.fail(Error::Lost(link.blame(error)), None);
                        sleep_until(started + pause).await;
                    }
                    Err(error) => {
                        // A new node turns its first seed down as a matter of course, until a second has answered.
                        if link.is_responsive() && (error.kind() != WRONG_PEER || rpc.cluster().is_some()) {
                            super::report(link.peer.address(), &error);
                        }
                        // Nothing was sent. Until the pause ends new calls fail at once, and their callers go elsewhere.
                        let cause = link.blame(error);
                        link.fail(Error::NotSent(cause.clone()), Some(cause));
                        sleep_until(started + pause).await;
                        link.calls.lock().down = None;
                        // The next call tries again, and without one, so does a timer.
                        let called = poll_fn(|cx| link.outbox.poll_filled(cx));
                        let _ = timeout_at(started + PROBE_INTERVAL, called).await;
                        // The peer has been forgotten, and no call is waiting.
                        if Arc::strong_count(link) == 1 {
                            return;
                        }
                    }
                }
            }
        }
    }

    /// Gives no connection to any process but the one that is meant.
    async fn connect(&self, rpc: &Rpc) -> io::Result<Box<dyn Stream>> {
        let began = Instant::now();
        let (stream, met) = self.meet(rpc).await?;
        let spoken_for = rpc.0.seeds.borrow().spoken_for_by(self.peer.address(), &met);
        rpc.0.identity.write().check(&self.peer, &met, spoken_for).map_err(|why| io::Error::new(WRONG_PEER, why))?;
        // One that has outlasted its timeouts says that this process was paused, and nothing of the network.
        let handshake = Some(began.elapsed()).filter(|&took| took <= CONNECT_TIMEOUT + HELLO_TIMEOUT);
        rpc.check_affiliation(self.peer.address(), &met, handshake.unwrap_or_default()).await?;
        Ok(stream)
    }

    /// Connects to whoever is at the peer's address.
    pub async fn meet(&self, rpc: &Rpc) -> io::Result<(Box<dyn Stream>, Introduction)> {
        let greeted = self.greet(rpc).await;
        let met = greeted.as_ref().ok().map(|(_, met)| met);
        rpc.0.seeds.send_if_modified(|seeds| seeds.note(self.peer.address(), met));
        greeted
    }

    /// Whether the peer's process says nothing, though its machine takes a connection. It waits so long for each.
    pub async fn finds_frozen(&self, rpc: &Rpc, max_wait: Duration) -> bool {
        timeout(max_wait, self.greet(rpc)).await.is_err()
            && matches!(timeout(max_wait, rpc.0.host.process.reach(self.peer.address())).await, Ok(Ok(())))
    }

    async fn greet(&self, rpc: &Rpc) -> io::Result<(Box<dyn Stream>, Introduction)> {
        let late = |cause| io::Error::new(io::ErrorKind::TimedOut, cause);
        let connected = timeout(CONNECT_TIMEOUT, rpc.0.host.process.connect(self.peer.address())).await;
        let mut stream = connected.map_err(|_| late("connecting timed out"))??;
        let met = timeout(HELLO_TIMEOUT, frame::greet_as_caller(&mut *stream, rpc.versions()))
            .await
            .map_err(|_| late("connected, but got no hello"))??;
        Ok((stream, met))
    }

    async fn exchange(&self, mut connection: Connection) -> io::Result<Infallible> {
        let mut watchdog =
            Watchdog { timer: pin!(sleep(TICK)), armed: true, heard: false, silent_ticks: 0, is_doubted: false };
        poll_fn(|cx| {
            self.outbox.mark_awake();
            while let Poll::Ready(bytes) = connection.poll_receive(cx)? {
                self.bytes_received.fetch_add(bytes as u64, Relaxed);
                watchdog.heard = true;
                while let Some((header, body)) = connection.next_frame()? {
                    self.deliver(header, body)?;
                }
            }
            connection.flush(cx)?;
            // After the flush, since from there on any new call that matters to its timer wakes this task.
            watchdog.watch(cx, self)?;
            Poll::Pending
        })
        .await
    }

    fn deliver(&self, header: Header, body: &[u8]) -> io::Result<()> {
        let cause = || self.blame(body::decode::<String>(body).unwrap_or_else(|undecodable| undecodable));
        let answer = match header.kind {
            Kind::Reply => Some(Ok(copying(body.len(), || body.to_vec()))),
            Kind::TooLarge => Some(Err(Error::TooLarge)),
            Kind::Refused => Some(Err(Error::Refused(cause()))),
            Kind::Failed => Some(Err(Error::Lost(cause()))),
            Kind::Pong => None,
            Kind::Progress => {
                if let Some(waiting) = self.calls.lock().waiting.get_mut(&header.call) {
                    waiting.is_assured = true;
                }
                return Ok(());
            }
            Kind::Request
            | Kind::RequestForSmall
            | Kind::RequestForPage
            | Kind::Ping
            | Kind::Cancel
            | Kind::Introduction => {
                return Err(damage(format!("the peer answered with a {:?}", header.kind)));
            }
        };
        self.responsive.store(true, Relaxed);
        let mut calls = self.calls.lock();
        calls.owed = calls.owed.saturating_sub(1);
        if let Some(answer) = answer
            && let Some(Waiting { caller, .. }) = calls.waiting.remove(&header.call)
        {
            drop(calls);
            let _ = caller.send(answer);
        }
        Ok(())
    }
}

/// Ends a link's calls if its task is dropped, as it is when the process stops.
struct FailOnDrop(Arc<Link>);

impl Drop for FailOnDrop {
    fn drop(&mut self) {
        let cause = self.0.blame("this process is stopping");
        self.0.fail(Error::Lost(cause.clone()), Some(cause));
    }
}

/// Notices a peer that owes answers and says nothing. Its timer runs only while something is owed.
struct Watchdog<'a> {
    timer: Pin<&'a mut Sleep>,
    armed: bool,
    /// Whether any bytes came since the last tick.
    heard: bool,
    silent_ticks: u32,
    is_doubted: bool,
}

impl Watchdog<'_> {
    fn watch(&mut self, cx: &mut Context, link: &Link) -> io::Result<()> {
        if link.grace.load(Relaxed) > 0 {
            (self.armed, self.is_doubted) = (true, true);
            self.heard = link.calls.lock().owed == 0;
            self.timer.as_mut().reset(Instant::now() + Duration::from_millis(link.grace.swap(0, Relaxed)));
        }
        while !self.armed || self.timer.as_mut().poll(cx).is_ready() {
            let heard = std::mem::take(&mut self.heard);
            if std::mem::take(&mut self.is_doubted) && !heard {
                return Err(io::Error::new(OUTLIVED, "the peer answers only on a newer connection"));
            }
            self.silent_ticks = if heard || !self.armed { 0 } else { self.silent_ticks + 1 };
            let calls = link.calls.lock();
            self.armed = calls.owed > 0;
            // Under that lock, so that the call which needs the timer to run again is sure to wake this task.
            link.outbox.share(self.armed);
            drop(calls);
            if !self.armed {
                break;
            }
            match self.silent_ticks {
                SILENT_TICKS_TO_PING => link.ping(),
                SILENT_TICKS_TO_DROP => {
                    let cause = format!("the peer has been silent for {:?}", TICK * SILENT_TICKS_TO_DROP);
                    return Err(io::Error::new(io::ErrorKind::TimedOut, cause));
                }
                _ => {}
            }
            self.timer.as_mut().reset(Instant::now() + TICK);
        }
        Ok(())
    }
}

/// A queued request, and the future of its reply.
pub struct Call<R> {
    link: Arc<Link>,
    id: u64,
    answer: oneshot::Receiver<Answer>,
    answered: bool,
    cancels: bool,
    request: PhantomData<fn(R)>,
}

impl<R> Call<R> {
    pub fn assurance(&self) -> Assurance {
        Assurance { link: self.link.clone(), call: self.id }
    }
}

/// The caller's end of [`assure_caller`](super::assure_caller).
pub struct Assurance {
    link: Arc<Link>,
    call: u64,
}

impl Assurance {
    /// Whether it has come, for a call that is still waiting.
    pub fn is_given(&self) -> bool {
        self.link.calls.lock().waiting.get(&self.call).is_some_and(|waiting| waiting.is_assured)
    }
}

impl<R: Request> Future for Call<R> {
    type Output = Result<R::Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let answer = ready!(Pin::new(&mut self.answer).poll(cx));
        self.answered = true;
        let body = answer.expect("a waiting call is answered or failed")?;
        Poll::Ready(copying(body.len(), || body::decode(&body)).map_err(|cause| {
            tracing::warn!(peer = %self.link.peer, cause, "a reply is unreadable");
            Error::Lost(self.link.blame(cause))
        }))
    }
}

impl<R> Drop for Call<R> {
    fn drop(&mut self) {
        if !self.answered && self.link.calls.lock().waiting.remove(&self.id).is_some() && self.cancels {
            self.link.outbox.push(&frame::signal_for(self.id, Kind::Cancel));
        }
    }
}
