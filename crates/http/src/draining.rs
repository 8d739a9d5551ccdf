//! Lets a gateway stop without failing a request.
//!
//! It first says that it is not ready, and serves on while a load balancer takes note. Then it takes no more connections, and
//! ends each one once its request has been answered.

use epochal_api::reply::Reply;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// A gateway whose readiness has been asked for within this time is taken to be behind a load balancer.
const PROBED_WITHIN: Duration = Duration::from_secs(60);
/// For how long such a gateway serves on. Within these bounds, it waits for its requests to pause.
const MIN_NOTICE: Duration = Duration::from_secs(3);
const MAX_NOTICE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_secs(1);
/// How long requests that have begun may then take.
const MAX_FINISHING: Duration = Duration::from_secs(10);

/// Shared by a server and whoever is to stop it.
#[derive(Clone)]
pub struct Drain(Arc<State>);

struct State {
    began: Instant,
    /// In seconds since it began, counted from 1. Zero if there has been none.
    last_probe: AtomicU64,
    is_draining: AtomicBool,
    has_had_request: AtomicBool,
    /// The listener and each connection hold a receiver.
    is_closed: watch::Sender<bool>,
}

impl Default for Drain {
    fn default() -> Drain {
        let (last_probe, is_draining, has_had_request, is_closed) = Default::default();
        Drain(Arc::new(State { began: Instant::now(), last_probe, is_draining, has_had_request, is_closed }))
    }
}

impl Drain {
    /// Returns once the server has answered its last request, which takes at most 25 seconds.
    pub async fn run(&self) {
        let State { last_probe, is_draining, has_had_request, is_closed, .. } = &*self.0;
        is_draining.store(true, Relaxed);
        let last_probe = last_probe.load(Relaxed);
        if last_probe > 0 && self.second() <= last_probe + PROBED_WITHIN.as_secs() {
            let until_requests_pause = async {
                sleep(MIN_NOTICE - PAUSE).await;
                has_had_request.store(true, Relaxed);
                while has_had_request.swap(false, Relaxed) {
                    sleep(PAUSE).await;
                }
            };
            let _ = timeout(MAX_NOTICE, until_requests_pause).await;
        }
        is_closed.send_replace(true);
        let _ = timeout(MAX_FINISHING, is_closed.closed()).await;
    }

    fn second(&self) -> u64 {
        self.0.began.elapsed().as_secs() + 1
    }

    /// Whether clients are to be sent elsewhere.
    pub(crate) fn is_draining(&self) -> bool {
        self.0.is_draining.load(Relaxed)
    }

    /// Takes note of a request, and answers it if it is a probe that must fail.
    pub(crate) fn intercept(&self, path: &str) -> Option<Reply> {
        if path != "/_epochal/ready" {
            if self.is_draining() {
                self.0.has_had_request.store(true, Relaxed);
            }
            return None;
        }
        self.0.last_probe.store(self.second(), Relaxed);
        let body = br#"{"ready":false,"reason":"this node is stopping"}"#;
        self.is_draining().then(|| Reply::new(503, body.to_vec()))
    }

    /// The drain waits until this has been dropped.
    pub(crate) fn hold(&self) -> Hold {
        Hold(self.0.is_closed.subscribe())
    }
}

/// Held by whatever may still answer a request.
pub(crate) struct Hold(watch::Receiver<bool>);

impl Hold {
    /// Returns once no further request is to be taken.
    pub async fn closed(&mut self) {
        let _ = self.0.wait_for(|&is_closed| is_closed).await;
    }
}
