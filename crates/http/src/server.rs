//! Connections, and what every request goes through.

use crate::access::{Caller, KeyId, Keys, Right};
use crate::aside::Aside;
use crate::body::{Budget, Upload};
use crate::browser;
use crate::connections::{Connections, Visit};
use crate::dating::{Dated, Dates, Listener};
use crate::draining::{Drain, Hold};
use crate::fragments::{FragmentWatch, Verdicts};
use crate::keys::{self, AddedKey};
use crate::self_wakes::absorbing_self_wakes;
use crate::{CLUSTER_HEADER, cluster_uuid};
use epochal_api::filter_path::FilterPath;
use epochal_api::reply::{Body, Reply, accepts_gzip, needs_bare_errors};
use epochal_api::request::{Deadline, Request};
use epochal_api::route::{route, work};
use epochal_api::warnings::Warnings;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::params::Params;
use epochal_gateway::{Gateway, Work};
use epochal_jobs::Jobs;
use epochal_model::{Account, ErrorKind, Holder, Quota};
use epochal_observe::Observatory;
use epochal_platform::tls::{Ticket, Tls};
use epochal_platform::{has_hung_up, is_backed_up, since_arrival, since_sending};
use epochal_snapshots::{Settings, Snapshots};
use futures::future::{BoxFuture, FutureExt};
use hyper::header::{CONNECTION, EXPECT, HeaderName, HeaderValue};
use hyper::{Method, body::Incoming, http::request::Parts, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::future::{pending, poll_fn};
use std::net::IpAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{io, panic::AssertUnwindSafe, pin::pin, task::Poll, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, timeout_at};

const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
const PAUSE_BETWEEN_LOOKS_FOR_A_CLIENT: Duration = Duration::from_secs(1);
/// For how long a read may keep its connection backed up. One with the usual `timeout` has ended by then.
const MAX_JAM: Duration = Duration::from_secs(6);
/// With a [`Guard`], the longest head of a request, since a stranger can make us hold one.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// A list in a URL, such as of fields to sort by, can take this many times its length once it is split.
const URL_EXPANSION: usize = 40;

// A name that is given as a string would be checked and put in lower case for each request.
static CLUSTER: HeaderName = HeaderName::from_static(CLUSTER_HEADER);
static IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
static OPAQUE_ID: HeaderName = HeaderName::from_static("x-opaque-id");

/// Whom a gateway answers.
pub enum Access {
    /// Whoever reaches it by a name that fits one of these patterns, or by one that no web page can have. It has no keys.
    Named(Vec<String>),
    /// Whoever has a key.
    Guarded(Guard),
}

/// Makes a gateway speak HTTPS and ask for keys.
pub struct Guard {
    /// The certificate that it shows.
    pub tls: Tls,
    /// The keys that it accepts.
    pub keys: Keys,
}

struct Server {
    gateway: Gateway,
    access: Access,
    connections: Connections,
    budget: Budget,
    restore_budget: Budget,
    /// All that are not in `api`.
    more_endpoints: Observatory<Snapshots>,
    aside: Aside,
    drain: Drain,
    /// One for each key, if there are several.
    holders: Vec<Holder>,
}

/// What the requests of one connection share.
struct Line<'a> {
    socket: RawFd,
    was_jammed: AtomicBool,
    /// Whether the client may or may not send the body, since it has asked for a `100 Continue`.
    may_withhold_body: AtomicBool,
    dates: &'a Dates,
    client: IpAddr,
    /// Set once the gateway takes no more requests.
    latest_deadline: Arc<OnceLock<Instant>>,
    /// Set if the one in hand must be answered at once, since the gateway stops. The connection is then polled.
    is_cut_off: AtomicBool,
    /// Whether any request may have changed something. Its answer may be unsent though the next has been read.
    has_had_write: AtomicBool,
}

/// Marks a request whose URL hyper has cut short at a `#`.
#[derive(Clone)]
struct HadFragment;

fn is_read(method: &Method, work: Option<Work>) -> bool {
    work.map_or(method.is_safe(), |work| work == Work::Read)
}

/// Whether it may be sent again, whatever has become of it.
fn only_reads(method: &Method, path: &str, work: Option<Work>) -> bool {
    is_read(method, work) || Right::needed(method, path) == Some(Right::Read)
}

/// The answer to a request that has had too little time because its gateway stops.
fn cut_short(only_reads: bool) -> Failure {
    Failure::from(match only_reads {
        true => ErrorKind::Unavailable.because("this gateway is stopping; try another"),
        false => {
            ErrorKind::OutcomeUnknown.because("this gateway is stopping, and the request may or may not take effect")
        }
    })
}

/// Answers HTTP/1.1 clients for as long as it is polled, or until it has been drained.
pub fn serve(
    listener: TcpListener,
    gateway: Gateway,
    node_name: String,
    access: Access,
    stores: Settings,
    drain: Drain,
) -> BoxFuture<'static, ()> {
    // An unboxed future is compiled in the crate that polls it. For the program, that is after all else has been built.
    accept_clients(listener, gateway, node_name, access, stores, drain).boxed()
}

async fn accept_clients(
    listener: TcpListener,
    gateway: Gateway,
    node_name: String,
    access: Access,
    stores: Settings,
    drain: Drain,
) {
    let mut hold = drain.hold();
    let mut listener = Listener::new(listener);
    let keys = match &access {
        Access::Guarded(guard) => guard.keys.count() + keys::SHARES,
        Access::Named(_) => 1,
    };
    let connections = Connections::new(gateway.memory(), keys);
    let budget = Budget::new(gateway.memory(), keys);
    let holders = if keys > 1 { Vec::from_iter((0..keys).map(|_| Holder::default())) } else { Vec::new() };
    let server = Arc::new(Server {
        more_endpoints: Observatory::new(node_name, Snapshots::start(Jobs::start(&gateway), stores)),
        gateway,
        access,
        connections,
        budget,
        restore_budget: Budget::for_one_document(),
        aside: Aside::default(),
        drain,
        holders,
    });
    loop {
        let (room, accepted) = tokio::select! {
            biased;
            () = hold.closed() => return,
            next = async { (server.connections.room().await, listener.accept().await) } => next,
        };
        match accepted {
            Ok((stream, client, dates)) => {
                // This fails only if the client has already gone, which the first read will show.
                let _ = stream.set_nodelay(true).and_then(|()| crate::write_timeout::limit_unsent(&stream));
                // Entered here and not in the task, so that a burst of strangers cannot outrun the lobby's bound.
                let ticket = server.guard().map(|_| server.connections.enter_lobby(client.ip()));
                let receive = server.clone().receive((stream, client.ip()), dates, ticket, server.drain.hold());
                tokio::spawn(receive.map(|()| drop(room)));
            }
            Err(error) => {
                // Most likely out of file descriptors, which passes as other connections close.
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

/// Watches for a client to go. hyper sees that only if it has sent nothing beyond its request.
///
/// A close cannot overtake further requests that the socket has no room for. So a read that jams its connection is
/// refused: a client that has gone resets the connection at that answer.
async fn watch_client(socket: RawFd, is_read: bool, follows_a_jam: bool) -> io::Result<Failure> {
    // A client that has closed only its sending side may have left thousands of reads, which cannot each be waited for.
    let mut is_jammed = is_read && follows_a_jam && is_backed_up(socket);
    while !is_jammed {
        tokio::time::sleep(PAUSE_BETWEEN_LOOKS_FOR_A_CLIENT).await;
        if has_hung_up(socket) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        is_jammed = is_read && since_arrival(socket) >= MAX_JAM && is_backed_up(socket);
    }
    let reason = "too much has been pipelined behind a slow read; send that on a connection of its own";
    Ok(ErrorKind::Overloaded.because(reason).into())
}

impl Server {
    fn guard(&self) -> Option<&Guard> {
        match &self.access {
            Access::Guarded(guard) => Some(guard),
            Access::Named(_) => None,
        }
    }

    async fn receive(
        self: Arc<Server>,
        (mut stream, client): (TcpStream, IpAddr),
        dates: Dates,
        ticket: Option<Ticket>,
        hold: Hold,
    ) {
        let (was_jammed, may_withhold_body, latest_deadline, is_cut_off, has_had_write) = Default::default();
        let line = &Line {
            socket: stream.as_raw_fd(),
            was_jammed,
            may_withhold_body,
            dates: &dates,
            client,
            latest_deadline,
            is_cut_off,
            has_had_write,
        };
        let stream = Dated::around(&mut stream, &dates);
        let Some((guard, ticket)) = self.guard().zip(ticket) else {
            return self.converse(stream, line, &self.connections.visit_without_key(), hold).await;
        };
        let conversation = async {
            match guard.tls.accept_client(stream).await {
                Ok(stream) => self.converse(stream, line, &self.connections.visit_with_ticket(&ticket), hold).await,
                Err(error) => tracing::debug!(%error, "a client's handshake failed"),
            }
        };
        ticket.unless_turned_out(conversation).await;
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        line: &Line<'_>,
        visit: &Visit<'_>,
        mut hold: Hold,
    ) {
        let verdicts = &Verdicts::default();
        let stream = FragmentWatch::around(stream, verdicts);
        let service = service_fn(|mut request: hyper::Request<Incoming>| {
            if verdicts.url_had_fragment(request.headers()) {
                request.extensions_mut().insert(HadFragment);
            }
            self.respond(request, line, visit)
        });
        let mut http = http1::Builder::new();
        if self.guard().is_some() {
            http.max_buf_size(MAX_HEAD_BYTES);
        }
        // A client that closes its side has gone: its request is dropped, and so sends no more steps.
        http.timer(TokioTimer::new()).header_read_timeout(visit.idle_limit()).half_close(false);
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        let ended = tokio::select! {
            biased;
            ended = absorbing_self_wakes(connection.as_mut()) => ended,
            () = hold.closed() => {
                let end = self.drain.end(&self.gateway);
                line.latest_deadline.get_or_init(|| end.deadline);
                connection.as_mut().graceful_shutdown();
                Box::pin(self.finish(connection, line, end.cut_off)).await
            }
        };
        if let Err(error) = ended {
            tracing::debug!(%error, "a client's connection broke");
        }
    }

    /// Sees a connection's last request through, as the gateway stops.
    async fn finish<T>(&self, mut connection: impl Future<Output = T> + Unpin, line: &Line<'_>, cut_off: Instant) -> T {
        let ended = async {
            match timeout_at(cut_off, &mut connection).await {
                Ok(ended) => ended,
                Err(_) => {
                    line.is_cut_off.store(true, Relaxed);
                    connection.await
                }
            }
        };
        let waited = self.drain.wait_for_answer(|| line.has_had_write.load(Relaxed), || since_sending(line.socket));
        tokio::select! {
            biased;
            never = waited.then(|()| pending()) => never,
            ended = ended => ended,
        }
    }

    async fn respond(
        &self,
        request: hyper::Request<Incoming>,
        line: &Line<'_>,
        visit: &Visit<'_>,
    ) -> io::Result<hyper::Response<Body>> {
        let &Line { socket, ref was_jammed, ref may_withhold_body, dates, ref is_cut_off, .. } = line;
        may_withhold_body.store(request.headers().contains_key(EXPECT), Relaxed);
        let deadline = Deadline::start(since_arrival(socket)).no_later_than(line.latest_deadline.clone());
        let passage = self.more_endpoints.traffic.begin(request.method(), request.uri().path());
        let mut pretty = false;
        // JavaScript's client would try to inflate the body that a HEAD's answer lacks.
        let may_compress = request.method() != Method::HEAD && accepts_gzip(request.headers());
        let needs_bare_errors = needs_bare_errors(request.headers());
        let has_key = request.headers().contains_key(&IDEMPOTENCY_KEY);
        let opaque_id = request.headers().get(&OPAQUE_ID).cloned();
        let account = self.gateway.pool().open();
        let warnings = Warnings::default();
        let work = work(request.method(), request.uri().path());
        if !is_read(request.method(), work) {
            line.has_had_write.store(true, Relaxed);
        }
        let watch = watch_client(socket, is_read(request.method(), work), was_jammed.swap(false, Relaxed));
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let only_reads = || only_reads(&method, uri.path(), work);
        let cut_off = poll_fn(|_| if is_cut_off.load(Relaxed) { Poll::Ready(()) } else { Poll::Pending });
        let outcome = {
            // Pinned where it is made, since it is large to move.
            let answer = pin!(self.answer((request, line, work), &account, &deadline, &warnings, visit, &mut pretty));
            tokio::select! {
                biased;
                outcome = AssertUnwindSafe(answer).catch_unwind() => outcome.unwrap_or_else(|_| Err(Failure::panic())),
                refusal = watch, if work != Some(Work::Write) => {
                    was_jammed.store(true, Relaxed);
                    Err(refusal?)
                }
                () = cut_off => Err(cut_short(only_reads())),
            }
        };
        let reply = outcome.unwrap_or_else(|failure| {
            // It has not had its own time, and would have that at another gateway.
            let is_early = matches!(failure.status, 408 | 429) && deadline.is_brought_forward() && only_reads();
            let failure = if is_early { cut_short(true) } else { failure };
            // A retry does not learn which build may have answered the first copy, so only the client that needs it gets one.
            let has_uuid = !has_key || needs_bare_errors;
            failure.for_request(has_key).with_uuid(has_uuid).into()
        });
        let reply = if needs_bare_errors { reply.with_bare_error() } else { reply };
        let expiry = reply.expiry;
        let meter = self.meter_for(&reply, work, &deadline, &account);
        let end = meter.deadline;
        let reply = if pretty { reply.indented(meter) } else { reply };
        let mut reply =
            if work == Some(Work::Read) { reply.unless_backed_up(&account).unwrap_or_else(Into::into) } else { reply };
        let new_pin = reply.new_pin.take();
        let mut response = reply.into_response(may_compress, account, end);
        // This comes last, since all that is done to a large answer can take seconds.
        if let Some(Err(too_old)) = expiry.map(|expiry| self.gateway.time_left(expiry)) {
            response = Reply::from(Failure::from(too_old)).into_response(false, self.gateway.pool().open(), end);
        } else if let Some(pin) = new_pin {
            pin.hand_out();
        }
        warnings.write_to(response.headers_mut());
        opaque_id.into_iter().for_each(|id| _ = response.headers_mut().insert(&OPAQUE_ID, id));
        // On a new connection, its next request will not be taken for an old one, nor for the body of this.
        if !visit.may_stay_open()
            || self.drain.is_draining()
            || may_withhold_body.load(Relaxed)
            || dates.is_behind() && (has_key || dates.is_awaited())
        {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        passage.end(response.status());
        Ok(response)
    }

    async fn answer(
        &self,
        (request, line, work): (hyper::Request<Incoming>, &Line<'_>, Option<Work>),
        account: &Account,
        deadline: &Deadline,
        warnings: &Warnings,
        visit: &Visit<'_>,
        pretty: &mut bool,
    ) -> Result<Reply> {
        let (head, body) = request.into_parts();
        if let Some(unready) = self.drain.intercept(head.uri.path(), line.client) {
            return Ok(unready);
        }
        let upload = Upload::new(body, work == Some(Work::Write));
        // The timeout covers the look-up of a key, but a stranger is told of no fault in its URL.
        let params = Params::parse(head.uri.query().unwrap_or_default()).and_then(|mut params| {
            params.duration("timeout")?.into_iter().for_each(|timeout| deadline.set(timeout));
            Ok(params)
        });
        let (Caller { key, owner, application, right }, added) =
            self.let_in(&head, upload.is_empty(), visit, work, deadline).await?;
        if head.extensions.get::<HadFragment>().is_some() {
            return Err(Failure::illegal("a request's URL must not contain [#]; write it as [%23]"));
        }
        self.check_cluster(&head)?;
        let is_read = is_read(&head.method, work);
        let conditions = crate::conditions::check(&head.headers, is_read);
        // Older gateways refuse that one too.
        if is_read || head.headers.contains_key(hyper::header::IF_MATCH) {
            conditions?;
        } else {
            epochal_api::request::check_from_version_10(conditions, &self.gateway, &head.headers, deadline).await?;
        }
        work.map_or(Ok(()), |work| self.gateway.admit_within(work, deadline.left()))?;
        let mut params = params?;
        *pretty = params.flag("pretty")?.unwrap_or(false);
        let filter = params.take("filter_path").as_deref().map(FilterPath::parse).transpose()?;
        params.ignore(&["human", "error_trace"]);
        if work == Some(Work::Write) {
            deadline.allow_for(upload.declared_bytes());
        }
        // To start it now would only add to the load, and might leave its outcome unknown.
        if work == Some(Work::Write) && deadline.left().is_zero() {
            let reason = "not applied: its [timeout] ran out before this gateway came to it";
            return Err(ErrorKind::Unavailable.because(reason).into());
        }
        let is_restore = head.method == Method::POST && head.uri.path().starts_with("/_epochal/restore/");
        let (budget, payer) = if is_restore { (&self.restore_budget, KeyId::ANYONE) } else { (&self.budget, key) };
        let has_body = !upload.is_empty();
        // A retry has been sent in time if its last byte has, however long it has been held up since.
        let mut sent = line.dates.of_last_read();
        let note_end = || sent = line.dates.of_last_read();
        let (body, _charge) = upload.receive(&head.headers, budget, payer, &self.aside, deadline, note_end).await?;
        line.may_withhold_body.store(false, Relaxed);
        // The body may have been made up after the key was revoked. A read is checked as it runs.
        if let Some(added) = added.as_ref().filter(|_| has_body && !is_read) {
            added.check_among(&*Box::pin(self.gateway.keys(deadline.left())).await?)?;
        }
        if let Some(holder) = self.holders.get(key.0) {
            account.assign_to(holder);
        }
        // A small node's accounts cannot hold the copies of the largest document. Its budget lets in only one such.
        let unlimited = (body.len() > Quota::Body.of(self.gateway.memory())).then(Account::unlimited);
        let account = unlimited.as_ref().unwrap_or(account);
        account.charge(head.uri.query().map_or(0, str::len) * URL_EXPANSION + body.len())?;
        let keyed = head.headers.contains_key(&IDEMPOTENCY_KEY).then(|| self.gateway.for_request(sent.elapsed()));
        let gateway = keyed.as_ref().unwrap_or(&self.gateway);
        let limits = added.as_ref().and_then(AddedKey::limits);
        let limited = limits.map(|key| gateway.limited_to(key, epochal_api::sight::compile_filter_of_key));
        let request = Request {
            gateway: limited.as_ref().unwrap_or(gateway),
            headers: &head.headers,
            owner,
            application,
            is_admin: right == Right::Admin,
            line: (&head.method, &head.uri),
            params,
            body,
            account,
            deadline,
            warnings,
        };
        if let Some(name) = keys::endpoint(head.uri.path()) {
            return Box::pin(keys::answer(request, name, self.guard().map(|guard| &guard.keys))).await;
        }
        let endpoint = pin!(Some(route(&head.method, head.uri.path(), request, &self.more_endpoints)));
        let running = pin!(self.aside.run(account, deadline, endpoint));
        let mut reply = match added.as_ref().filter(|_| only_reads(&head.method, head.uri.path(), work)) {
            Some(added) => added.while_valid(&self.gateway, running).await?,
            None => running.await?,
        };
        // It may have joined its cluster only meanwhile.
        self.check_cluster(&head)?;
        match filter.map(|filter| reply.filter(filter, self.meter_for(&reply, work, deadline, account))) {
            // Anything else has taken effect, and its client must be told so.
            Some(Err(refusal)) if work == Some(Work::Read) => {
                reply.expiry.map(|expiry| self.gateway.time_left(expiry)).transpose()?;
                Err(refusal)
            }
            _ => Ok(reply),
        }
    }

    /// For work on a finished reply, which is of no use once that is too old to be sent.
    fn meter_for<'a>(&self, reply: &Reply, work: Option<Work>, deadline: &Deadline, account: &'a Account) -> Meter<'a> {
        let life = reply.expiry.map_or(Duration::MAX, |expiry| self.gateway.time_left(expiry).unwrap_or_default());
        // A drain waits for the answer to a write, and the less long the smaller that is.
        let left = if work == Some(Work::Read) { deadline.left() } else { deadline.own_time_left() };
        Meter::new(account, epochal_platform::Deadline::after(left.min(life)))
    }

    /// An address says nothing of who has it now.
    fn check_cluster(&self, head: &Parts) -> Result<()> {
        let Some(meant) = head.headers.get(&CLUSTER) else { return Ok(()) };
        match self.gateway.cluster().map(cluster_uuid) {
            Some(own) if *meant != own => {
                let reason = format!("this gateway is of another cluster: {own}, and not {meant:?}");
                Err(Failure::new(421, "wrong_cluster_exception", reason))
            }
            // The request would wait, and then take effect in whichever cluster that turns out to be.
            None if head.method != Method::GET => {
                Err(ErrorKind::Unavailable.because("not applied: this gateway has yet to join a cluster").into())
            }
            _ => Ok(()),
        }
    }

    /// Checks who sent a request. It comes before all else, so that no byte of a stranger's body is kept or parsed.
    async fn let_in(
        &self,
        head: &Parts,
        is_empty: bool,
        visit: &Visit<'_>,
        work: Option<Work>,
        deadline: &Deadline,
    ) -> Result<(Caller, Option<AddedKey>)> {
        if let Access::Named(names) = &self.access {
            browser::check_host(&head.headers, names)?;
        }
        browser::check_origin(&head.method, &head.uri, &head.headers)?;
        let (caller, added) = match self.guard() {
            None => (Caller::ANYONE, None),
            Some(guard) => {
                let needed = match Right::needed(&head.method, head.uri.path()) {
                    // A probe stays in the lobby, and has no body to charge to a key.
                    None if is_empty => return Ok((Caller::ANYONE, None)),
                    needed => needed.unwrap_or(Right::Read),
                };
                let (caller, added) = guard.keys.identify(&head.headers, &self.gateway, deadline.left()).await?;
                caller.check(needed)?;
                added
                    .as_ref()
                    .and_then(AddedKey::limits)
                    .map_or(Ok(()), |_| keys::check_route(&head.method, head.uri.path()))?;
                (caller, added)
            }
        };
        visit.seat(caller, work)?;
        if !is_empty {
            browser::check_content_type(&head.headers)?;
        }
        Ok((caller, added))
    }
}
