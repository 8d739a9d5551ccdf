//! Tells the earliest time at which a request can have been sent, so that an old retry never passes for a new one.
//!
//! The kernel tells only when a socket's latest bytes came. Those may belong to a later request, or have waited in the
//! sender's kernel for room here. So bytes are dated by the last time before them that their socket was seen empty.

use crate::write_timeout::WriteTimeout;
use epochal_platform::{is_backed_up, is_drained, since_arrival};
use parking_lot::Mutex;
use std::os::fd::{AsRawFd, RawFd};
use std::task::{Context, Poll};
use std::{io, net::SocketAddr, pin::Pin, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream, tcp::ReadHalf};
use tokio::time::{Instant, Sleep, sleep, timeout};

/// How often an idle socket is looked at. A request may seem so much older than it is.
const PAUSE_BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// A socket that has not been seen empty for so long has been left unread.
const NEGLECT: Duration = Duration::from_secs(4);

/// The time, if a socket is empty. It is taken first, since the process may be paused at any point.
fn time_if_drained(socket: RawFd) -> Option<Instant> {
    Some(Instant::now()).filter(|_| is_drained(socket))
}

/// Dates the connections that it accepts, since a request may have been sent long before that.
pub struct Listener {
    listener: TcpListener,
    drained: Instant,
}

impl Listener {
    pub fn new(listener: TcpListener) -> Listener {
        Listener { listener, drained: Instant::now() }
    }

    pub async fn accept(&mut self) -> io::Result<(TcpStream, SocketAddr, Dates)> {
        loop {
            self.drained = time_if_drained(self.listener.as_raw_fd()).unwrap_or(self.drained);
            if let Ok(accepted) = timeout(PAUSE_BETWEEN_LOOKS, self.listener.accept()).await {
                let (stream, client) = accepted?;
                // It may have come while the node was starting, before the first look.
                let arrived = Instant::now().checked_sub(since_arrival(stream.as_raw_fd()));
                let drained = arrived.map_or(self.drained, |arrived| arrived.min(self.drained));
                let state = State { drained, of_last_read: drained, is_behind: false, is_awaited: false };
                return Ok((stream, client, Dates(Mutex::new(state))));
            }
        }
    }
}

/// What is known of when a connection's bytes were sent.
pub struct Dates(Mutex<State>);

struct State {
    /// All that was sent before this has been read.
    drained: Instant,
    of_last_read: Instant,
    is_behind: bool,
    /// Whether the last read found nothing.
    is_awaited: bool,
}

impl Dates {
    /// The bytes that were read last were sent no earlier.
    pub fn of_last_read(&self) -> Instant {
        self.0.lock().of_last_read
    }

    /// Whether the socket has been left full, and its client has not paused since. Whatever comes may then be as old,
    /// even if the socket is empty for a moment.
    pub fn is_behind(&self) -> bool {
        self.0.lock().is_behind
    }

    /// Whether nothing has come behind the present request. hyper reads on only if it holds no bytes of another.
    pub fn is_awaited(&self) -> bool {
        self.0.lock().is_awaited
    }
}

/// Reads from a socket, and keeps its [`Dates`].
pub struct Dated<'a> {
    half: ReadHalf<'a>,
    dates: &'a Dates,
    next_look: Pin<Box<Sleep>>,
    /// Whether the socket was empty at the last look, and nothing has come since.
    is_idle: bool,
}

impl<'a> Dated<'a> {
    pub fn around(stream: &'a mut TcpStream, dates: &'a Dates) -> impl AsyncRead + AsyncWrite + Unpin {
        let (half, writer) = stream.split();
        tokio::io::join(
            Dated { half, dates, next_look: Box::pin(sleep(PAUSE_BETWEEN_LOOKS)), is_idle: false },
            WriteTimeout::around(writer),
        )
    }
}

impl AsyncRead for Dated<'_> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Dated { half, dates, next_look, is_idle } = self.get_mut();
        let (socket, mut state) = (half.as_ref().as_raw_fd(), dates.0.lock());
        let began = Instant::now();
        state.is_behind |= began - state.drained > NEGLECT && is_backed_up(socket);
        let read = Pin::new(half).poll_read(cx, buffer);
        state.is_awaited = read.is_pending();
        let mut drained = None;
        if read.is_ready() {
            (state.of_last_read, *is_idle) = (state.drained, false);
            // A read that has not filled its buffer has emptied the socket.
            drained = if buffer.remaining() > 0 { Some(began) } else { time_if_drained(socket) };
        }
        while read.is_pending() && next_look.as_mut().poll(cx).is_ready() {
            drained = time_if_drained(socket);
            state.is_behind &= !(*is_idle && drained.is_some());
            *is_idle = drained.is_some();
            next_look.as_mut().reset(Instant::now() + PAUSE_BETWEEN_LOOKS);
        }
        state.drained = drained.filter(|_| !state.is_behind).unwrap_or(state.drained);
        read
    }
}
