//! Connections, and what every request goes through.

use crate::access::{Keys, Right, permit};
use crate::body::{Budget, Upload};
use crate::failure::{Failure, Result};
use crate::filter_path::FilterPath;
use crate::observe::Traffic;
use crate::params::Params;
use crate::reply::{Reply, accepts_gzip};
use crate::request::{Deadline, Request};
use crate::route::{route, work};
use bytes::Bytes;
use epochal_gateway::{Gateway, Work};
use epochal_model::{ErrorKind, Quota};
use epochal_platform::since_arrival;
use epochal_platform::tls::{Lobby, Ticket, Tls};
use futures::FutureExt;
use http_body_util::Full;
use hyper::{body::Incoming, http::request::Parts, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{convert::Infallible, panic::AssertUnwindSafe, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// Long, because a write that crosses the closing of its connection has an unknown outcome.
const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);
const BRIEF_IDLE_LIMIT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
/// About what an open connection holds.
const CONNECTION_BYTES: usize = 64 << 10;
/// Connections that have shown no key yet. They also get no more than a quarter of all.
const MOST_STRANGERS: usize = 1024;
/// With a [`Guard`], the longest head of a request, since a stranger can make us hold one.
const MAX_HEAD_BYTES: usize = 64 << 10;

/// Makes a gateway speak HTTPS and ask for keys.
pub struct Guard {
    /// The certificate that it shows.
    pub tls: Tls,
    /// The keys that it accepts.
    pub keys: Keys,
}

/// A connection to a gateway that has a [`Guard`].
struct Visit<'a> {
    keys: &'a Keys,
    ticket: &'a Ticket,
    has_shown_key: AtomicBool,
}

struct Server {
    gateway: Gateway,
    node_name: String,
    budget: Budget,
    /// Half of the connections may stay open. The others serve one request each, so idle clients shut nobody out.
    lasting: Semaphore,
    traffic: Traffic,
}

/// Answers HTTP/1.1 clients for as long as it is polled.
pub async fn serve(listener: TcpListener, gateway: Gateway, node_name: String, guard: Option<Guard>) {
    let (budget, most) = (Budget::new(gateway.memory()), Quota::Connections.of(gateway.memory()) / CONNECTION_BYTES);
    let server =
        Arc::new(Server { gateway, node_name, budget, lasting: Semaphore::new(most / 2), traffic: Traffic::default() });
    let connections = Arc::new(Semaphore::new(most));
    let (guard, lobby) = (guard.map(Arc::new), Lobby::new(MOST_STRANGERS.min(most / 4)));
    loop {
        let place = connections.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((stream, client)) => {
                // This fails only if the client has already gone, which the first read will show.
                let _ = stream.set_nodelay(true);
                let (server, socket, done) = (server.clone(), stream.as_raw_fd(), |()| drop(place));
                match guard.clone() {
                    Some(guard) => tokio::spawn(server.receive(stream, guard, lobby.enter(client.ip())).map(done)),
                    None => tokio::spawn(async move { server.converse(stream, socket, None).await }.map(done)),
                };
            }
            Err(error) => {
                // Most likely out of file descriptors, which passes as other connections close.
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

impl Server {
    async fn receive(self: Arc<Server>, stream: TcpStream, guard: Arc<Guard>, ticket: Ticket) {
        let visit = Visit { keys: &guard.keys, ticket: &ticket, has_shown_key: AtomicBool::new(false) };
        let conversation = async {
            let socket = stream.as_raw_fd();
            match guard.tls.accept_client(stream).await {
                Ok(stream) => self.converse(stream, socket, Some(&visit)).await,
                Err(error) => tracing::debug!(%error, "a client's handshake failed"),
            }
        };
        ticket.unless_turned_out(conversation).await;
    }

    async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin, socket: RawFd, visit: Option<&Visit<'_>>) {
        let service = service_fn(|request| {
            self.respond(request, Deadline::start(since_arrival(socket)), visit).map(Ok::<_, Infallible>)
        });
        let mut http = http1::Builder::new();
        if visit.is_some() {
            http.max_buf_size(MAX_HEAD_BYTES);
        }
        let lasting = self.lasting.try_acquire();
        let idle_limit = if lasting.is_ok() { IDLE_LIMIT } else { BRIEF_IDLE_LIMIT };
        // A client that closes its side has gone: its request is dropped, and so sends no more steps.
        http.timer(TokioTimer::new()).header_read_timeout(idle_limit).keep_alive(lasting.is_ok()).half_close(false);
        if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!(%error, "a client's connection broke");
        }
    }

    async fn respond(
        &self,
        request: hyper::Request<Incoming>,
        deadline: Deadline,
        visit: Option<&Visit<'_>>,
    ) -> hyper::Response<Full<Bytes>> {
        let passage = self.traffic.begin(request.method(), request.uri().path());
        let (mut pretty, may_compress) = (false, accepts_gzip(request.headers()));
        let outcome = AssertUnwindSafe(self.answer(request, deadline, visit, &mut pretty)).catch_unwind().await;
        let reply = outcome.unwrap_or_else(|_| Err(Failure::panic())).unwrap_or_else(Reply::from);
        let response = if pretty { reply.indented() } else { reply }.into_response(may_compress);
        passage.end(response.status());
        response
    }

    async fn answer(
        &self,
        request: hyper::Request<Incoming>,
        mut deadline: Deadline,
        visit: Option<&Visit<'_>>,
        pretty: &mut bool,
    ) -> Result<Reply> {
        let (head, body) = request.into_parts();
        let upload = Upload::new(&head.headers, body);
        if let Some(visit) = visit {
            visit.check(&head, &upload)?;
        }
        let work = work(&head.method, head.uri.path());
        work.map_or(Ok(()), |work| self.gateway.admit(work))?;
        let mut params = Params::parse(head.uri.query().unwrap_or_default())?;
        *pretty = params.flag("pretty")?.unwrap_or(false);
        let filter = params.take("filter_path").as_deref().map(FilterPath::parse).transpose()?;
        params.ignore(&["human", "error_trace"]);
        if let Some(timeout) = params.duration("timeout")? {
            deadline.set(timeout);
        }
        // To start it now would only add to the load, and might leave its outcome unknown.
        if work == Some(Work::Write) && deadline.left().is_zero() {
            let reason = "not applied: its [timeout] ran out before this gateway came to it";
            return Err(ErrorKind::Unavailable.because(reason).into());
        }
        let (body, _charge) = upload.receive(&head.headers, &self.budget, &deadline).await?;
        let request = Request { gateway: &self.gateway, headers: &head.headers, params, body, deadline };
        route(&head.method, head.uri.path(), request, &self.node_name, &self.traffic)
            .await
            .map(|reply| reply.filtered(filter))
    }
}

impl Visit<'_> {
    /// Comes before all else, so that no byte of a stranger's body is kept or parsed.
    fn check(&self, head: &Parts, upload: &Upload) -> Result<()> {
        let needed = match Right::needed(&head.method, head.uri.path()) {
            None if upload.is_empty() => return Ok(()),
            needed => needed.unwrap_or(Right::Read),
        };
        let held = self.keys.identify(&head.headers)?;
        if !self.has_shown_key.load(Relaxed) {
            // Work that began now would be cut off, with its outcome unknown.
            if !self.ticket.leave() {
                return Err(ErrorKind::Overloaded.because("too many connections have yet to show a key").into());
            }
            self.has_shown_key.store(true, Relaxed);
        }
        permit(held, needed, &head.method, &head.headers)
    }
}
