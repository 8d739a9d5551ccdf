//! Lets a gateway stop without leaving a request unanswered, which a load balancer or a client would send again.
//!
//! It first says that it is not ready, and serves on while the balancers take note. Then it takes no more connections, and brings
//! the deadline of every request forward. So each endpoint gives the answer that it has for a timeout. A request that is still
//! waiting after that is cut off, with a 503 if it only reads, and otherwise with an unknown outcome.
//!
//! The answer to a bulk can take minutes to send, so the gateway stays for as long as the client of a write goes on reading.

use crate::write_timeout;
use epochal_api::reply::Reply;
use epochal_gateway::Gateway;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A gateway whose readiness has been asked for within this time is taken to be behind a load balancer.
const PROBED_WITHIN: Duration = Duration::from_secs(60);
/// For how long such a gateway serves on. Within these bounds, it waits until its balancers have noticed and its requests pause.
const MIN_NOTICE: Duration = Duration::from_secs(3);
const MAX_NOTICE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_secs(1);
/// HAProxy and Kubernetes take so many by default to give a gateway up.
const FAILED_CHECKS: u32 = 3;
/// Anybody may probe.
const MAX_PROBERS: usize = 256;
/// From the end of the notice until the requests' deadline, until they are cut off, and until a read's answer must have been sent.
const TIME_TO_WORK: Duration = Duration::from_secs(7);
const TIME_TO_ANSWER: Duration = Duration::from_secs(9);
const MAX_FINISHING: Duration = Duration::from_secs(10);
/// The answer to a write has so long from the beginning of the drain, and more while any other gateway would wait for its client.
const USUAL_DRAIN: Duration = MAX_NOTICE.saturating_add(MAX_FINISHING);
/// No drain takes longer. Whoever kills a node that is slow to stop must allow for this.
pub const LONGEST_DRAIN: Duration = Duration::from_secs(300);

/// Shared by a server and whoever is to stop it.
#[derive(Clone, Default)]
pub struct Drain(Arc<State>);

#[derive(Default)]
struct State {
    probers: Mutex<BTreeMap<IpAddr, Prober>>,
    began: OnceLock<Instant>,
    has_had_request: AtomicBool,
    /// The listener and each connection hold a receiver.
    is_closed: watch::Sender<bool>,
    /// Each connection that may still owe the answer to a write holds a receiver.
    debts: watch::Sender<()>,
    end: OnceLock<End>,
}

/// Whoever asks for the gateway's readiness from one address.
struct Prober {
    last: Instant,
    /// Between its last two probes.
    interval: Duration,
    failed: u32,
}

impl Prober {
    /// Whether it still probes, and may take the gateway for ready.
    fn has_yet_to_notice(&self) -> bool {
        self.failed < FAILED_CHECKS && self.last.elapsed() < 2 * self.interval
    }
}

/// What is left to the requests of a gateway that takes no more.
#[derive(Clone, Copy)]
pub(crate) struct End {
    pub deadline: Instant,
    /// No write takes effect after this, so it may be told that its outcome is unknown.
    pub cut_off: Instant,
}

impl Drain {
    /// Returns once the server has answered its last request. That takes at most 25 seconds, unless a write's answer is still being read.
    pub async fn run(&self) {
        let State { probers, began, has_had_request, is_closed, debts, .. } = &*self.0;
        let began = began.get_or_init(Instant::now);
        if probers.lock().values().any(|prober| prober.last.elapsed() <= PROBED_WITHIN) {
            let until_noticed = async {
                sleep(MIN_NOTICE - PAUSE).await;
                while probers.lock().values().any(Prober::has_yet_to_notice) {
                    sleep(PAUSE / 10).await;
                }
                has_had_request.store(true, Relaxed);
                while has_had_request.swap(false, Relaxed) {
                    sleep(PAUSE).await;
                }
            };
            let _ = timeout(MAX_NOTICE, until_noticed).await;
        }
        is_closed.send_replace(true);
        let _ = timeout(MAX_FINISHING, is_closed.closed()).await;
        let _ = timeout(LONGEST_DRAIN.saturating_sub(began.elapsed()), debts.closed()).await;
    }

    /// Has the drain wait for a [closed](Hold::closed) connection that has brought a write, while its client takes the answer.
    pub(crate) async fn wait_for_answer(&self, has_write: impl Fn() -> bool, since_sending: impl Fn() -> Duration) {
        let _debt = self.0.debts.subscribe();
        sleep(MAX_FINISHING).await;
        if let Some(&began) = self.0.began.get().filter(|_| has_write()) {
            sleep_until(began + USUAL_DRAIN).await;
            while since_sending() < write_timeout::TIMEOUT {
                sleep(PAUSE).await;
            }
        }
    }

    /// Whether clients are to be sent elsewhere.
    pub(crate) fn is_draining(&self) -> bool {
        self.0.began.get().is_some()
    }

    /// For a connection that has been [closed](Hold::closed). It is the same for all.
    pub(crate) fn end(&self, gateway: &Gateway) -> End {
        *self.0.end.get_or_init(|| {
            let (deadline, cut_off) = (Instant::now() + TIME_TO_WORK, Instant::now() + TIME_TO_ANSWER);
            End { deadline, cut_off: cut_off.max(gateway.end_proposals(deadline)) }
        })
    }

    /// Takes note of a request, and answers it if it is a probe that must fail.
    pub(crate) fn intercept(&self, path: &str, client: IpAddr) -> Option<Reply> {
        let is_draining = self.is_draining();
        if path != "/_epochal/ready" {
            if is_draining {
                self.0.has_had_request.store(true, Relaxed);
            }
            return None;
        }
        let (mut probers, now) = (self.0.probers.lock(), Instant::now());
        let new = Prober { last: now, interval: Duration::ZERO, failed: 0 };
        let prober = probers.entry(client).or_insert(new);
        let interval = Some(now - prober.last).filter(|&it| it <= PROBED_WITHIN).unwrap_or_default();
        *prober = Prober { last: now, interval, failed: prober.failed + u32::from(is_draining) };
        if probers.len() > MAX_PROBERS {
            let oldest = probers.values().map(|prober| prober.last).min();
            probers.retain(|_, prober| Some(prober.last) != oldest);
        }
        let body = br#"{"ready":false,"reason":"this node is stopping"}"#;
        is_draining.then(|| Reply::new(503, body.to_vec()))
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

#[test]
fn the_notice_lasts_until_each_balancer_has_seen_three_checks_fail() {
    let notice = |seconds_apart: &'static [u64]| {
        epochal_platform::sim::World::run(0, |_| async move {
            let drain = Drain::default();
            let probe = async |(seconds, last_byte): (&u64, u8)| loop {
                drain.intercept("/_epochal/ready", [10, 0, 0, last_byte].into());
                sleep(Duration::from_secs(*seconds)).await;
            };
            let stop = async {
                sleep(Duration::from_millis(12_500)).await;
                let began = Instant::now();
                drain.run().await;
                began.elapsed().as_secs()
            };
            tokio::select! {
                biased;
                _ = futures::future::join_all(seconds_apart.iter().zip(0..).map(probe)) => unreachable!(),
                seconds = stop => seconds,
            }
        })
    };
    assert_eq!([&[1][..], &[2], &[1, 4], &[6], &[50]].map(notice), [3, 6, 12, 15, 3]);
}

#[test]
fn a_drain_waits_for_the_answer_to_a_write_while_that_is_being_read() {
    let seconds = |(has_write, reads_for): (bool, u64)| {
        epochal_platform::sim::World::run(0, move |_| async move {
            let (drain, began) = (Drain::default(), Instant::now());
            let mut hold = drain.hold();
            let connection = async {
                hold.closed().await;
                drain
                    .wait_for_answer(|| has_write, || began.elapsed().saturating_sub(Duration::from_secs(reads_for)))
                    .await;
                std::future::pending::<()>().await
            };
            tokio::select! {
                biased;
                () = connection => unreachable!(),
                () = drain.run() => began.elapsed().as_secs(),
            }
        })
    };
    assert_eq!([(false, 60), (true, 0), (true, 60), (true, 3600)].map(seconds), [10, 30, 90, 300]);
}
