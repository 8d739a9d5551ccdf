//! The answering side: accepting connections and running handlers.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use epochal_compat::ClusterVersion;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::Serialize;
use tokio::task::AbortHandle;

use super::connection::{Connection, Outbox};
use super::frame::{self, Header, Kind};
use super::{Request, Rpc, body};
use crate::damage::damage;
use crate::system::{Listener, Stream};
use crate::{Host, copying};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long in handlers, a connection sends the replies that it has and lets other tasks run.
pub const TIME_SLICE: Duration = Duration::from_millis(1);
/// A larger reply is encoded by a task of its own.
const MAX_BYTES_AT_ONCE: usize = 16 << 20;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Accepting fails when file descriptors run out, and trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Decodes a request and starts on it, or says why it cannot be decoded.
pub type Handler = Arc<dyn Fn(&[u8], Caller) -> Result<BoxFuture<'static, ()>, String> + Send + Sync>;

pub fn erase<R: Request, F: Future<Output = R::Reply> + Send + 'static>(
    handler: Arc<impl Fn(R) -> F + Send + Sync + 'static>,
) -> Handler {
    Arc::new(move |body, caller| {
        let reply = CALLER.scope(caller.clone(), handler(body::decode(body)?));
        Ok(Box::pin(reply.then(move |reply| caller.reply(reply))))
    })
}

tokio::task_local! {
    /// That of the handler which is running.
    static CALLER: Caller;
}

/// From inside a handler, tells its caller that the request is much work and is getting on. A ping could not show that, since one
/// thread may answer it while the handler's has no core.
pub fn assure_caller() {
    // A handler's own calls begin inside it, so theirs is the innermost.
    if super::own::IS_ASSURED.try_with(|is_assured| is_assured.store(true, Relaxed)).is_ok() {
        return;
    }
    let _ = CALLER.try_with(|caller| caller.outbox.push(&frame::signal_for(caller.call, Kind::Progress)));
}

/// Where the answer to one request goes.
#[derive(Clone)]
pub struct Caller {
    outbox: Arc<Outbox>,
    call: u64,
    /// One that it is known to support.
    version: ClusterVersion,
    max_bytes: Option<usize>,
}

impl Caller {
    /// This may be run by the connection's task, which would be taken for dead if it answered no ping for seconds.
    async fn reply(self, reply: impl Serialize) {
        let send = |frame: &mut Vec<u8>| self.outbox.push_or_take(frame);
        let limit = self.max_bytes.unwrap_or(MAX_BYTES_AT_ONCE);
        if frame::encode_within(limit, self.version, Header::new(Kind::Reply, self.call), &reply, send).is_err() {
            if self.max_bytes.is_some() {
                return self.answer(Kind::TooLarge, &());
            }
            tokio::task::yield_now().await;
            self.answer(Kind::Reply, &reply);
        }
    }

    fn answer(&self, kind: Kind, body: &impl Serialize) {
        let send = |frame: &mut Vec<u8>| self.outbox.push_or_take(frame);
        if let Err(cause) = frame::encode(self.version, Header::new(kind, self.call), body, send) {
            tracing::error!(cause, "a reply cannot be sent");
            let _ = frame::encode(
                self.version,
                Header::new(Kind::Failed, self.call),
                &format!("no reply, as {cause}"),
                send,
            );
        }
    }

    fn panicked(&self, host: &Host, panic: Box<dyn std::any::Any + Send>) {
        self.answer(Kind::Failed, &"the handler panicked");
        host.process.caught_panic(panic);
    }
}

/// Answers a call whose handler is dropped, since the caller counts what it is owed.
struct Unanswered(Option<Caller>);

impl Unanswered {
    fn disarm(&mut self) -> Option<Caller> {
        self.0.take()
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        self.0.iter().for_each(|caller| caller.answer(Kind::Failed, &"the call was cancelled"));
    }
}

/// The tasks of a connection's calls, or of a listener's connections, among them some that have ended.
#[derive(Default)]
pub struct Handling(Vec<(u64, AbortHandle)>);

impl Handling {
    fn add(&mut self, call: u64, task: AbortHandle) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|(_, task)| !task.is_finished());
            // The next look is then as many calls away as there are tasks to look at.
            self.0.reserve(self.0.len());
            self.0.shrink_to(4 * self.0.len().max(4));
        }
        self.0.push((call, task));
    }

    fn cancel(&self, call: u64) {
        self.0.iter().rfind(|(of, _)| *of == call).into_iter().for_each(|(_, task)| task.abort());
    }
}

impl Rpc {
    /// Ends every connection that others have made to this process. Each caller then looks the address up again, which it never does
    /// while it is answered.
    pub fn hang_up(&self) {
        let Handling(connections) = std::mem::take(&mut *self.0.accepted.lock());
        connections.iter().for_each(|(_, task)| task.abort());
    }
}

/// The listener's task.
pub fn accept(rpc: Rpc, mut listener: Box<dyn Listener>) -> impl Future<Output = ()> {
    let rpc = UnserveOnDrop(rpc);
    async move {
        let UnserveOnDrop(rpc) = &rpc;
        loop {
            match listener.accept().await {
                Ok((stream, peer)) => {
                    let task = rpc.0.host.process.spawn(Box::pin(serve(rpc.clone(), stream, peer)));
                    rpc.0.accepted.lock().add(0, task);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

/// Handlers tend to hold the [`Rpc`] that holds them. This breaks the cycle when the process stops, so that a
/// simulation's dead processes are freed.
struct UnserveOnDrop(Rpc);

impl Drop for UnserveOnDrop {
    fn drop(&mut self) {
        let _handlers = std::mem::take(&mut *self.0.0.handlers.write());
    }
}

/// An accepted connection's task.
pub async fn serve(rpc: Rpc, stream: Box<dyn Stream>, peer: String) {
    let Err(error) = exchange(&rpc, stream, &peer).await;
    // A build that does not fit tries again and again, and says why itself.
    if error.kind() != io::ErrorKind::Unsupported {
        super::report(&peer, &error);
    }
}

async fn exchange(rpc: &Rpc, mut stream: Box<dyn Stream>, peer: &str) -> io::Result<Infallible> {
    let greeting = frame::greet_as_server(&mut *stream, rpc.versions(), |version| rpc.introduction(version));
    let versions = tokio::time::timeout(HELLO_TIMEOUT, greeting).await??;
    let host = &rpc.0.host;
    let outbox = Arc::new(Outbox::default());
    outbox.share(true);
    let mut connection = Connection::new(stream, &outbox);
    let mut handling = Handling::default();
    let mut progress_sent = host.now();
    poll_fn(|cx| {
        // The cluster version may have risen since the hello.
        frame::check_overlap(rpc.versions(), versions)?;
        // The last poll's handlers may have used up the task's budget before it could write.
        connection.flush(cx)?;
        outbox.mark_awake();
        let woken = host.now();
        loop {
            // A peer that does not read its replies gets no more work done.
            if !outbox.has_room(0) {
                connection.flush(cx)?;
                if !outbox.has_room(0) {
                    return Poll::Pending;
                }
            }
            match connection.next_frame()? {
                Some((header, body)) => match header.kind {
                    Kind::Request | Kind::RequestForSmall | Kind::RequestForPage => {
                        let ours = rpc.cluster();
                        let task = copying(body.len(), || dispatch(rpc, ours, peer, header, body, &outbox));
                        task.into_iter().for_each(|task| handling.add(header.call, task));
                        // For as long as the connection worked, the caller would not look its peer's name up again.
                        if ours.zip(header.cluster).is_some_and(|(ours, theirs)| ours != theirs) {
                            connection.flush(cx)?;
                            return Poll::Ready(Err(io::Error::other("the caller is of another cluster")));
                        }
                    }
                    Kind::Cancel => handling.cancel(header.call),
                    Kind::Ping => outbox.push(&frame::signal(Kind::Pong)),
                    kind => return Poll::Ready(Err(damage(format!("the peer sent a {kind:?} unasked")))),
                },
                None => match connection.poll_receive(cx)? {
                    Poll::Ready(_) => continue,
                    Poll::Pending => break,
                },
            }
            if host.now() - woken > TIME_SLICE {
                cx.waker().wake_by_ref();
                break;
            }
        }
        // A large request may take seconds to arrive, and its sender must not take that time for silence.
        if connection.is_mid_frame() && woken - progress_sent > PROGRESS_INTERVAL {
            outbox.push(&frame::signal(Kind::Progress));
            progress_sent = woken;
        }
        connection.flush(cx)?;
        Poll::Pending
    })
    .await
}

/// Runs a request's handler until it first waits. Most never do, and so never cost a task.
fn dispatch(
    rpc: &Rpc,
    cluster: Option<u64>,
    peer: &str,
    header: Header,
    body: &[u8],
    outbox: &Arc<Outbox>,
) -> Option<AbortHandle> {
    let host = &rpc.0.host;
    rpc.0.calls_served.fetch_add(1, Relaxed);
    let max_bytes = header.kind.max_reply_bytes();
    let caller = Caller { outbox: outbox.clone(), call: header.call, version: rpc.versions().oldest, max_bytes };
    let started = catch_unwind(AssertUnwindSafe(|| {
        let mut work = handler(rpc, cluster, header)?(body, caller.clone())
            .inspect_err(|cause| tracing::warn!(peer, cause, "a request is unreadable"))?;
        let waiting = work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending();
        Ok::<_, String>(waiting.then_some(work))
    }));
    match started {
        Ok(Ok(None)) => {}
        Ok(Ok(Some(work))) => {
            let (owner, mut unanswered) = (host.clone(), Unanswered(Some(caller)));
            let finish = async move {
                let outcome = AssertUnwindSafe(work).catch_unwind().await;
                if let Some((caller, panic)) = unanswered.disarm().zip(outcome.err()) {
                    caller.panicked(&owner, panic);
                }
            };
            return Some(host.process.spawn(Box::pin(finish)));
        }
        Ok(Err(cause)) => caller.answer(Kind::Refused, &cause),
        Err(panic) => caller.panicked(host, panic),
    }
    None
}

fn handler(rpc: &Rpc, cluster: Option<u64>, header: Header) -> Result<Handler, String> {
    match (cluster, header.cluster) {
        (Some(ours), Some(theirs)) if ours != theirs => {
            let [ours, theirs] = [ours, theirs].map(super::cluster_uuid);
            return Err(format!("it belongs to cluster {ours}, and the caller to cluster {theirs}"));
        }
        (None, Some(_)) if !rpc.0.open_methods.read().contains(&header.method) => {
            return Err("it has not joined a cluster yet".into());
        }
        _ => {}
    }
    let handler = rpc.0.handlers.read().get(&header.method).map(|handlers| handlers.encoded.clone());
    handler.ok_or_else(|| not_served(header.method))
}

pub fn not_served(method: u16) -> String {
    format!("it does not serve method {method}")
}
