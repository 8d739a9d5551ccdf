//! Open-loop traffic: searches and edits fall due whatever the server does. Each client is a
//! thread that takes the next due time from its lane, sleeps until then and sends.

use crate::histograms::Histograms;
use crate::history::{Ask, Bulk, Failure, History, Outcome, Read, SECOND, Sample, Trip, Write};
use crate::http::{Request, Response};
use crate::lane::Lane;
use crate::market::Search;
use crate::random::Random;
use crate::run::{Isolation, Options, micros};
use crate::sale::Sale;
use crate::shop::Dress;
use crate::state::State;
use crate::target::Target;
use crate::{shop, wire};
use rayon::prelude::*;
use serde_json::{Value, json};
use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// An operation that no client was free to send within this time has failed.
const BACKLOG_LIMIT: u64 = 3 * SECOND;
/// How long after a failure, or a very slow answer, the answers are favoured for checking.
const TROUBLE: u64 = 2 * SECOND;
const PROBE_GAP: u64 = SECOND / 20;
const PINNED_SEARCHES: usize = 8;
const PINNED_ROUNDS: u64 = 20;
/// How far apart the parts of a run are in the workload's sequence of searches.
const SEARCHES_PER_PART: u64 = 1 << 40;

/// Given a session number, sends its share of the traffic and returns what it saw.
type Client<'a> = Box<dyn FnOnce(u32) -> History + Send + 'a>;

/// Runs beside the traffic, and is told when that started. The traffic ends early if it returns.
pub type Script<'a> = &'a mut dyn FnMut(Instant);

/// The cluster remembers keys for minutes, so those of one run must differ from the last run's too.
fn new_idempotency_key() -> String {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    format!("{}-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos(), COUNT.fetch_add(1, Relaxed))
}

pub fn drive(target: &Target, state: &State, options: &Options, script: Option<Script>) -> History {
    let workload = &target.market.workload;
    let edit_rate = options.edit_rate.unwrap_or(options.rate * workload.edits.per_search);
    let earlier = state.written();
    let searches = Lane::new(target, options, options.rate, 0.06);
    let edits = Lane::new(target, options, edit_rate / workload.edits.per_request as f64, 0.5);
    let traffic = &Traffic {
        target,
        state,
        options,
        sale: options.sale_from.map(|from| Sale::new(state, from, options.sale_shares)),
        start: OnceLock::new(),
        end: options.end().into(),
        troubled_until: AtomicU64::new(0),
        kept: Default::default(),
        histograms: options.histograms.is_some().then(|| Histograms::new(&target.nodes)),
    };
    let mut clients: Vec<Client> = Vec::new();
    for _ in 0..searches.clients {
        clients.push(Box::new(|session| traffic.shopper(&searches, session)));
    }
    for _ in 0..edits.clients {
        clients.push(Box::new(|_| traffic.seller(&edits)));
    }
    for isolation in &options.isolated {
        clients.push(Box::new(move |session| traffic.isolated_shopper(isolation, session, true)));
        clients.push(Box::new(move |session| traffic.isolated_shopper(isolation, session, false)));
        clients.push(Box::new(move |_| traffic.isolated_seller(isolation)));
    }
    if let Some(seconds) = options.pin_seconds {
        clients.push(Box::new(move |session| traffic.pinned_shopper(seconds, session).unwrap_or_default()));
    }

    let mut history = History { first_epoch: state.header.epoch, earlier, ..History::default() };
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for (client, session) in clients.into_iter().zip(0..) {
            threads.push(scope.spawn(move || {
                let log = client(session);
                traffic.sleep_past_end(); // Threads that end hold up those still at work.
                log
            }));
        }
        let start_at = Duration::from_secs(options.start_at.unwrap_or(0));
        std::thread::sleep(start_at.saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default()));
        let start = *traffic.start.get_or_init(Instant::now);
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        eprintln!("traffic started at {unix_time:.3}: {} searches/s, {edit_rate:.0} edits/s", options.rate);
        let (clients_running, clients_ended) = mpsc::channel();
        if let Some((histograms, path)) = traffic.histograms.as_ref().zip(options.histograms.as_ref()) {
            scope.spawn(move || {
                let written = traffic.write_histograms(histograms, path, unix_time as u64, &clients_ended);
                written.unwrap_or_else(|e| eprintln!("--histograms: {e}"));
            });
        }
        if let Some(script) = script {
            script(start);
            traffic.end.fetch_min(traffic.now(), Relaxed);
        }
        for thread in threads {
            let part = thread.join().expect("a client panicked");
            history.reads.extend(part.reads);
            history.bulks.extend(part.bulks);
            history.samples.extend(part.samples);
        }
        drop(clients_running);
    });
    history.end = traffic.end.load(Relaxed);
    history.reads.par_sort_by_key(|read| read.trip.sent);
    history.bulks.par_sort_by_key(|bulk| bulk.trip.sent);
    history.samples.extend(traffic.chosen_samples());
    history
}

struct Traffic<'a> {
    target: &'a Target,
    state: &'a State,
    options: &'a Options,
    sale: Option<Sale>,
    /// Set once every client's thread is up.
    start: OnceLock<Instant>,
    end: AtomicU64,
    troubled_until: AtomicU64,
    /// Answers that were stale, near trouble, and neither.
    kept: [Reservoir; 3],
    histograms: Option<Histograms>,
}

impl Traffic<'_> {
    fn now(&self) -> u64 {
        self.start.wait().elapsed().as_micros() as u64
    }

    fn sleep_until(&self, time: u64) {
        std::thread::sleep(
            (*self.start.wait() + Duration::from_micros(time)).saturating_duration_since(Instant::now()),
        );
    }

    /// In steps, as a script may bring the end forward.
    fn sleep_past_end(&self) {
        let past_end = || self.end.load(Relaxed) + SECOND / 4;
        while self.now() < past_end() {
            self.sleep_until(past_end().min(self.now() + SECOND));
        }
    }

    fn write_histograms(
        &self,
        histograms: &Histograms,
        path: &Path,
        origin: u64,
        ended: &Receiver<()>,
    ) -> std::io::Result<()> {
        let mut file = File::create(path)?;
        while ended.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
            histograms.write_until((self.now() / SECOND).saturating_sub(1), origin, &mut file)?;
        }
        histograms.write_until(u64::MAX, origin, &mut file)
    }

    /// Waits until the lane's next operation is due. `Err` if it is too late to send it.
    fn next_trip(&self, lane: &Lane) -> Option<Result<Trip, Trip>> {
        let due = lane.wait_for_next(&self.end, |due| self.sleep_until(due))?;
        let now = self.now();
        let trip = Trip { node: 0, due, sent: now, done: now, scheduled: true };
        Some(if now > due + BACKLOG_LIMIT { Err(trip) } else { Ok(Trip { node: lane.enter(now), ..trip }) })
    }

    fn shopper(&self, lane: &Lane, session: u32) -> History {
        let mut log = History::default();
        let mut token = (session & 1 == 1 && !self.target.options.peer).then_some(self.state.header.epoch);
        while let Some(trip) = self.next_trip(lane) {
            let node = trip.ok().map(|trip| trip.node);
            let read = match trip {
                Err(trip) => Read { trip, session, ask: Ask::Fresh, result: Err(Failure::Backlog) },
                Ok(trip) => {
                    let read = self.search(trip, session, &mut token);
                    lane.leave(&read.trip, read.result.is_err());
                    read
                }
            };
            if let Some(histograms) = &self.histograms {
                histograms.add("search", node, &read.trip, std::iter::once(read.result.err()));
            }
            log.reads.push(read);
        }
        log
    }

    fn seller(&self, lane: &Lane) -> History {
        let mut log = History::default();
        while let Some(trip) = self.next_trip(lane) {
            let node = trip.ok().map(|trip| trip.node);
            let bulk = match trip {
                Err(trip) => Bulk { trip, writes: Vec::new(), dropped: self.target.market.workload.edits.per_request },
                Ok(trip) => {
                    let bulk = self.edit(trip);
                    lane.leave(&bulk.trip, bulk.writes.iter().all(|write| write.failure().is_some()));
                    bulk
                }
            };
            if let Some(histograms) = &self.histograms {
                histograms.add("edit", node, &bulk.trip, bulk.failures());
            }
            log.bulks.push(bulk);
        }
        log
    }

    /// Stays on a cut-off node, so its `min_epoch` remains low enough to be given stale answers.
    fn isolated_shopper(&self, isolation: &Isolation, session: u32, with_token: bool) -> History {
        let mut token = with_token.then_some(self.state.header.epoch);
        let reads = self.probes(isolation).map(|trip| self.search(trip, session, &mut token)).collect();
        History { reads, ..History::default() }
    }

    fn isolated_seller(&self, isolation: &Isolation) -> History {
        History { bulks: self.probes(isolation).map(|trip| self.edit(trip)).collect(), ..History::default() }
    }

    fn probes<'a>(&'a self, isolation: &'a Isolation) -> impl Iterator<Item = Trip> + 'a {
        std::iter::from_fn(move || {
            let due = self.now().max(isolation.from) + PROBE_GAP;
            (due < isolation.to.min(self.end.load(Relaxed))).then(|| {
                self.sleep_until(due);
                Trip { node: isolation.node, due, ..Trip::default() }
            })
        })
    }

    /// Asks the same few searches under one point in time, through every node in turn.
    fn pinned_shopper(&self, seconds: f64, session: u32) -> Option<History> {
        let target = self.target;
        let span = (seconds * SECOND as f64) as u64;
        self.sleep_until(self.options.pin_from.map_or(SECOND.min(self.options.end() / 10), micros));
        let open = format!("/_search/point_in_time?keep_alive={}s", (seconds + target.options.patience + 60.0) as u64);
        let pit: Value = target.insist(&target.request("POST", &open, "")).map_err(|e| eprintln!("{e:#}")).ok()?;
        let opened = self.now();
        let epoch = pit["epoch"].as_u64()?;
        let searches: Vec<_> = (0..PINNED_SEARCHES).map(|_| self.next_search()).collect();
        let mut log = History::default();
        for due in (1..=PINNED_ROUNDS).map(|round| opened + span * round / PINNED_ROUNDS) {
            self.sleep_until(due);
            for (search, dress) in searches.iter().take_while(|_| self.now() < opened + span + 10 * SECOND) {
                let body = shop::body(&target.market, search, dress.as_ref());
                let body = format!(r#"{{"pit":{},{}"#, json!({"id": pit["pit_id"]}), &body[1..]);
                let mut trip = Trip { node: log.reads.len() % target.nodes.len(), due, ..Trip::default() };
                let response = self.call(&mut trip, &Request::new("POST", "/_search", body));
                let result = wire::snapshot(response, false).map(|(snapshot, answer)| {
                    log.samples.push(Sample { search: search.clone(), dress: dress.clone(), epoch, answer });
                    snapshot
                });
                log.reads.push(Read { trip, session, ask: Ask::Pinned(epoch), result });
            }
        }
        let close = Request::new("DELETE", "/_search/point_in_time", json!({"pit_id": [pit["pit_id"]]}).to_string());
        let _ = target.next_node().call(&close, target.timeout()); // Or else it expires.
        Some(log)
    }

    fn next_search(&self) -> (Search, Option<Dress>) {
        let n = self.state.header.next_search.fetch_add(1, Relaxed) + u64::from(self.options.part) * SEARCHES_PER_PART;
        let mut search = self.target.market.search(n);
        search.tags.extend(self.open_sale().and_then(|sale| sale.filter(n)));
        shop::dress(&self.target.market, search, n)
    }

    fn next_write(&self) -> Write {
        let on_sale = self.open_sale().and_then(|sale| sale.claim(self.state));
        on_sale.unwrap_or_else(|| self.state.claim(&self.target.market))
    }

    fn open_sale(&self) -> Option<&Sale> {
        self.sale.as_ref().filter(|sale| sale.from <= self.now())
    }

    fn call(&self, trip: &mut Trip, request: &Request) -> Result<Response, Failure> {
        trip.sent = self.now();
        let response = self.target.nodes[trip.node].call(request, self.target.timeout());
        trip.done = self.now();
        if trip.done - trip.sent > SECOND || !response.as_ref().is_ok_and(|response| response.status < 300) {
            self.troubled_until.fetch_max(trip.done + TROUBLE, Relaxed);
        }
        response
    }

    /// `token` is the session's `min_epoch`, if it passes one.
    fn search(&self, mut trip: Trip, session: u32, token: &mut Option<u64>) -> Read {
        let (search, dress) = self.next_search();
        let ask = token.map_or(Ask::Fresh, Ask::MinEpoch);
        let body = shop::body(&self.target.market, &search, dress.as_ref());
        let path = token.map_or("/_search".into(), |epoch| format!("/_search?min_epoch={epoch}"));
        let request = self.target.request("POST", &path, body);
        let result =
            wire::snapshot(self.call(&mut trip, &request), self.target.options.peer).map(|(snapshot, answer)| {
                *token = token.map(|epoch| epoch.max(snapshot.epoch));
                let [stale, troubled, calm] = &self.kept;
                let reservoir = match snapshot.stale {
                    true => stale,
                    false if trip.done < self.troubled_until.load(Relaxed) => troubled,
                    false => calm,
                };
                reservoir.offer(Sample { search, dress, epoch: snapshot.epoch, answer }, self.options.check);
                snapshot
            });
        Read { trip, session, ask, result }
    }

    fn edit(&self, mut trip: Trip) -> Bulk {
        let market = &self.target.market;
        let mut writes: Vec<Write> = (0..market.workload.edits.per_request).map(|_| self.next_write()).collect();
        let mut request = wire::write_request(self.target, &writes);
        if self.options.wait_for_refresh {
            request = request.with("refresh=wait_for");
        }
        request.idempotency_key = self.options.idempotency_keys.then(new_idempotency_key);
        let outcomes = wire::outcomes(self.call(&mut trip, &request), writes.len(), self.target.options.peer);
        for (write, outcome) in writes.iter_mut().zip(outcomes) {
            write.outcome = outcome;
            match outcome {
                Outcome::Acknowledged(_) => self.state.release(write.id, write.after),
                Outcome::Refused(_) => self.state.release(write.id, write.before),
                Outcome::Unknown(_) => {}
            }
        }
        Bulk { trip, writes, dropped: 0 }
    }

    /// Takes from each reservoir in turn, so the rare kinds get a third of the sample each.
    fn chosen_samples(&self) -> Vec<Sample> {
        let mut kinds: Vec<_> =
            self.kept.iter().map(|kept| std::mem::take(&mut *kept.samples.lock().unwrap())).collect();
        let turns = (0..kinds.len()).cycle().take(kinds.len() * self.options.check);
        turns.filter_map(|kind| kinds[kind].pop()).take(self.options.check).collect()
    }
}

/// A uniform sample of all that is offered, in random order.
#[derive(Default)]
struct Reservoir {
    offered: AtomicU64,
    samples: Mutex<Vec<Sample>>,
}

impl Reservoir {
    fn offer(&self, sample: Sample, capacity: usize) {
        let n = self.offered.fetch_add(1, Relaxed);
        let place = Random::keyed(&[n]).below(n + 1) as usize;
        if place < capacity {
            let mut samples = self.samples.lock().unwrap();
            samples.push(sample);
            let last = samples.len() - 1;
            samples.swap(place.min(last), last);
            samples.truncate(capacity);
        }
    }
}
