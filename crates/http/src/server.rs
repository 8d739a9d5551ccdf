//! Connections, and what every request goes through.

use crate::body::{Budget, Upload};
use crate::failure::{Failure, Result};
use crate::filter_path::FilterPath;
use crate::observe::Traffic;
use crate::params::Params;
use crate::reply::{Reply, accepts_gzip};
use crate::request::{Deadline, Request};
use crate::route::{route, work};
use bytes::Bytes;
use epochal_gateway::Gateway;
use epochal_model::Quota;
use futures::FutureExt;
use http_body_util::Full;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::{convert::Infallible, panic::AssertUnwindSafe, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// Long, because a write that crosses the closing of its connection has an unknown outcome.
const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);
const BRIEF_IDLE_LIMIT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);
/// About what an open connection holds.
const CONNECTION_BYTES: usize = 32 << 10;

struct Server {
    gateway: Gateway,
    node_name: String,
    budget: Budget,
    /// Half of the connections may stay open. The others serve one request each, so idle clients shut nobody out.
    lasting: Semaphore,
    traffic: Traffic,
}

/// Answers HTTP/1.1 clients for as long as it is polled.
pub async fn serve(listener: TcpListener, gateway: Gateway, node_name: String) {
    let (budget, most) = (Budget::new(gateway.memory()), Quota::Connections.of(gateway.memory()) / CONNECTION_BYTES);
    let server =
        Arc::new(Server { gateway, node_name, budget, lasting: Semaphore::new(most / 2), traffic: Traffic::default() });
    let connections = Arc::new(Semaphore::new(most));
    loop {
        let place = connections.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(Arc::clone(&server).converse(stream).map(|()| drop(place)))),
            Err(error) => {
                // Most likely out of file descriptors, which passes as other connections close.
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

impl Server {
    async fn converse(self: Arc<Server>, stream: TcpStream) {
        // This fails only if the client has already gone, which the first read will show.
        let _ = stream.set_nodelay(true);
        let service = service_fn(|request| self.respond(request).map(Ok::<_, Infallible>));
        let mut http = http1::Builder::new();
        let lasting = self.lasting.try_acquire();
        let idle_limit = if lasting.is_ok() { IDLE_LIMIT } else { BRIEF_IDLE_LIMIT };
        // A client that closes its side has gone: its request is dropped, and so sends no more steps.
        http.timer(TokioTimer::new()).header_read_timeout(idle_limit).keep_alive(lasting.is_ok()).half_close(false);
        if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!(%error, "a client's connection broke");
        }
    }

    async fn respond(&self, request: hyper::Request<Incoming>) -> hyper::Response<Full<Bytes>> {
        let passage = self.traffic.begin(request.method(), request.uri().path());
        let (mut pretty, may_compress) = (false, accepts_gzip(request.headers()));
        let outcome = AssertUnwindSafe(self.answer(request, &mut pretty)).catch_unwind().await;
        let reply = outcome.unwrap_or_else(|_| Err(Failure::panic())).unwrap_or_else(Reply::from);
        let response = if pretty { reply.indented() } else { reply }.into_response(may_compress);
        passage.end(response.status());
        response
    }

    async fn answer(&self, request: hyper::Request<Incoming>, pretty: &mut bool) -> Result<Reply> {
        let mut deadline = Deadline::start();
        let (head, body) = request.into_parts();
        let upload = Upload::new(&head.headers, body);
        work(&head.method, head.uri.path()).map_or(Ok(()), |work| self.gateway.admit(work))?;
        let mut params = Params::parse(head.uri.query().unwrap_or_default())?;
        *pretty = params.flag("pretty")?.unwrap_or(false);
        let filter = params.take("filter_path").as_deref().map(FilterPath::parse).transpose()?;
        params.ignore(&["human", "error_trace"]);
        if let Some(timeout) = params.duration("timeout")? {
            deadline.set(timeout);
        }
        let (body, _charge) = upload.receive(&head.headers, &self.budget, &deadline).await?;
        let request = Request { gateway: &self.gateway, headers: &head.headers, params, body, deadline };
        route(&head.method, head.uri.path(), request, &self.node_name, &self.traffic)
            .await
            .map(|reply| reply.filtered(filter))
    }
}
