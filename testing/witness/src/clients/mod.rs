//! The clients. Each waits for one answer before it asks again, so every gateway has its own: a frozen gateway then
//! holds up only those, and the rest keep up the load.

mod catalogue;
mod flood;
mod freight;
mod generate;
mod readers;
mod writers;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope};
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use parking_lot::Mutex;
use serde_json::Value;

use crate::history::{Call, Event, Extras, Layout, MILLISECOND, Outcome, Recorder, SECOND};
use crate::http::{Connection, Gateway, Key, Request};
use crate::op::{Op, Read};
use readers::Token;

pub const DEFAULT_TIMEOUT_MS: u64 = 5000;
const SHORT_TIMEOUT_MS: u64 = 700;
const WRITERS_PER_GATEWAY: usize = 4;

/// What all clients share.
pub struct Workload<'a> {
    recorder: &'a Recorder,
    gateways: Vec<Gateway>,
    extras: Extras,
    /// The index that is fought over and searched.
    listings: String,
    /// The index of documents that are written once: receipts, and those with made-up ids.
    ledger: String,
    /// The large index, if `extras` asks for one.
    catalogue: String,
    /// The index of the huge bulks, if `extras` asks for them.
    freight: String,
    /// Points in time that should last the whole run.
    pins: Mutex<Vec<String>>,
    stopping: AtomicBool,
}

impl<'a> Workload<'a> {
    /// Creates the indexes. Their names are new each time, as somebody else's cluster may hold an earlier run's.
    pub fn prepare(recorder: &'a Recorder, gateways: Vec<Gateway>, extras: Extras, seed: u64) -> Result<Self> {
        let run = fastrand::u32(..);
        let listings = format!("listings-{run:x}");
        let ledger = format!("ledger-{run:x}");
        let catalogue = format!("catalogue-{run:x}");
        let freight = format!("freight-{run:x}");
        let optional = [(extras.catalogue > 0).then_some(&catalogue), extras.bulks.then_some(&freight)];
        for index in [&listings, &ledger].into_iter().chain(optional.into_iter().flatten()) {
            let request = Request::new("PUT", format!("/{index}"), generate::mappings().to_string());
            let outcome = Connection::to(gateways[0].clone()).send(&request, Key::Genuine, Duration::from_secs(10));
            let created = matches!(&outcome, Outcome::Answered(reply) if reply.status == 200);
            ensure!(created, "cannot create {index}: {}", serde_json::to_string(&outcome)?);
        }
        let workload = Self {
            recorder,
            gateways,
            extras,
            listings,
            ledger,
            catalogue,
            freight,
            pins: Default::default(),
            stopping: Default::default(),
        };
        catalogue::load(&workload, seed)?;
        Ok(workload)
    }

    /// Keeps up the traffic for as long as `meanwhile` runs.
    pub fn run<T>(&self, seed: u64, meanwhile: impl FnOnce() -> T) -> T {
        let mut rng = Rng::with_seed(seed);
        // Nobody uses this one until the read-back, by when it must have expired.
        Client::new(self, 0, rng.fork()).open_pin(1);
        thread::scope(|scope| {
            scope.spawn(|| self.watch_own_stalls());
            for home in 0..self.gateways.len() {
                self.start_clients(scope, home, &mut rng);
            }
            self.start_extras(scope, &mut rng);
            let result = meanwhile();
            self.stopping.store(true, Ordering::Relaxed);
            result
        })
    }

    fn start_clients<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, home: usize, rng: &mut Rng) {
        let mut client = || Client::new(self, home, rng.fork());
        for number in 0..WRITERS_PER_GATEWAY {
            // Sooner or later all who roam wait for a frozen gateway, and then only this one keeps the writes coming.
            let client = Client { roams: number > 0, ..client() };
            scope.spawn(move || writers::write(client, home * WRITERS_PER_GATEWAY + number));
        }
        for token in [Token::None, Token::Zero, Token::Highest] {
            let client = client();
            scope.spawn(move || readers::read(client, token));
        }
        let keeper = client();
        let user = client();
        scope.spawn(move || readers::cycle_pins(keeper));
        scope.spawn(move || readers::read_lasting_pins(user));
    }

    fn start_extras<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, rng: &mut Rng) {
        if self.extras.catalogue > 0 || self.extras.moves {
            scope.spawn(|| self.watch_layout());
        }
        for home in (0..self.gateways.len()).filter(|_| self.extras.catalogue > 0) {
            for behaviour in [catalogue::edit, catalogue::shop] {
                let client = Client::new(self, home, rng.fork());
                scope.spawn(move || behaviour(client));
            }
        }
        if self.extras.overload {
            flood::start(scope, self, rng);
        }
        if self.extras.tls {
            let client = Client::new(self, 0, rng.fork());
            scope.spawn(move || writers::trespass(client));
        }
        if self.extras.bulks {
            let client = Client::new(self, 0, rng.fork());
            scope.spawn(move || freight::write(client));
            for home in 0..self.gateways.len() {
                let client = Client::new(self, home, rng.fork());
                scope.spawn(move || freight::read(client));
            }
        }
    }

    /// Reads every document that was ever sent through every gateway, and tries old keys and pins again.
    pub fn read_back(&self, seed: u64) {
        let receipts = self.receipts();
        let mut keyed = Vec::new();
        let mut pins = Vec::new();
        for (_, call) in self.recorder.history.lock().calls() {
            match &call.op {
                // A key is promised for 10 minutes; half of that leaves room for retries.
                Op::Write(write)
                    if write.key.is_some() && call.decided() && call.sent + 300 * SECOND > self.recorder.now() =>
                {
                    keyed.push(call.op.clone());
                }
                Op::OpenPin { index, .. } if *index == self.listings => {
                    pins.extend(call.json()["pit_id"].as_str().map(String::from))
                }
                _ => {}
            }
        }
        let ids = |count| Vec::from_iter((0..count).map(|number| format!("d{number}")));
        let listings = ids(generate::DOCUMENTS);
        let catalogue = ids(self.extras.catalogue);
        let mut rng = Rng::with_seed(seed);
        for home in 0..self.gateways.len() {
            let mut client = Client::new(self, home, rng.fork());
            for op in rng.choose_multiple(keyed.iter(), 20) {
                client.insist(op);
            }
            let mut reads = vec![
                (&self.listings, Read::MultiGet(listings.clone())),
                (&self.ledger, Read::Count(serde_json::json!({"match_all": {}}))),
            ];
            reads.extend(receipts.chunks(2000).map(|ids| (&self.ledger, Read::MultiGet(ids.to_vec()))));
            let share = catalogue.chunks(2000).skip(home).step_by(self.gateways.len());
            reads.extend(share.map(|ids| (&self.catalogue, Read::MultiGet(ids.to_vec()))));
            reads.extend(self.extras.bulks.then(|| (&self.freight, freight::sample(&mut client))));
            for (index, read) in reads {
                client.insist(&Op::Read { index: index.clone(), read, min_epoch: None });
            }
            for pin in &pins {
                client.search_pin(pin, None);
            }
        }
    }

    /// Learns the fate of the unanswered writes from any gateway that is left. Without that, the checks would take
    /// each of them for a write from nowhere, and bury the true failure under thousands of false ones.
    pub fn read_receipts(&self, seed: u64) {
        let mut client = Client::new(self, 0, Rng::with_seed(seed));
        for ids in self.receipts().chunks(2000) {
            client.insist(&Op::Read {
                index: self.ledger.clone(),
                read: Read::MultiGet(ids.to_vec()),
                min_epoch: None,
            });
        }
    }

    fn receipts(&self) -> Vec<String> {
        let receipt = |(_, call): (usize, &Call)| match &call.op {
            Op::Write(write) if write.key.is_none() => write.receipt()?.id.clone(),
            _ => None,
        };
        self.recorder.history.lock().calls().filter_map(receipt).collect()
    }

    /// On a busy machine a late answer may be the witness's own lateness, which must not count against the server.
    fn watch_own_stalls(&self) {
        let mut before = self.recorder.now();
        while self.running() {
            thread::sleep(Duration::from_millis(5));
            let now = self.recorder.now();
            if now - before > 25 * MILLISECOND {
                self.recorder.record(Event::Stall(before, now));
            }
            before = now;
        }
    }

    fn watch_layout(&self) {
        for gateway in self.gateways.iter().cycle().take_while(|_| self.running()) {
            thread::sleep(Duration::from_millis(100));
            let Some(status) = gateway.status(Duration::from_millis(500)) else { continue };
            let list = |name: &str| status[name].as_array().into_iter().flatten();
            let split = list("split_terms").filter(|term| term["field"] == "tags" && !term["pieces"][1].is_null());
            let name = |term: &Value| Some((term["index"].as_str()?.into(), term["term"].as_str()?.into()));
            let split_tags = split.filter_map(name).collect();
            let moves = list("moves").count();
            self.recorder.record(Event::Layout(Layout { at: self.recorder.now(), split_tags, moves }));
        }
    }

    fn running(&self) -> bool {
        !self.stopping.load(Ordering::Relaxed)
    }
}

pub fn is_huge(op: &Op) -> bool {
    matches!(op, Op::Write(write) if write.actions.len() >= freight::BULK_DOCUMENTS)
}

struct Client<'a> {
    workload: &'a Workload<'a>,
    home: usize,
    /// Whether it also uses other gateways than its own.
    roams: bool,
    connections: Vec<Connection>,
    rng: Rng,
}

impl<'a> Client<'a> {
    fn new(workload: &'a Workload<'a>, home: usize, rng: Rng) -> Self {
        Self {
            workload,
            home,
            roams: true,
            connections: workload.gateways.iter().cloned().map(Connection::to).collect(),
            rng,
        }
    }

    /// Pauses for up to `max_ms`, and says whether to go on.
    fn pace(&mut self, max_ms: u64) -> bool {
        thread::sleep(Duration::from_millis(self.rng.u64(..max_ms)));
        self.workload.running()
    }

    fn pick_gateway(&mut self) -> usize {
        if self.roams { self.rng.usize(..self.connections.len()) } else { self.home }
    }

    fn call(&mut self, gateway: usize, op: &Op) -> Call {
        // Short timeouts make for more writes of unknown outcome, and keep a cut-off gateway's clients asking.
        let short = self.rng.bool();
        let timeout_ms = if is_huge(op) {
            Some(freight::TIMEOUTS_MS[usize::from(short)])
        } else {
            short.then_some(SHORT_TIMEOUT_MS)
        };
        let request = op.request().with_optional("timeout", timeout_ms.map(|ms| format!("{ms}ms")));
        let patience = Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS) + 8000);
        let key = if matches!(op, Op::Trespass(_)) { Key::Forged } else { Key::Genuine };
        let recorder = self.workload.recorder;
        let sent = recorder.now();
        let outcome = self.connections[gateway].send(&request, key, patience);
        let call = Call { gateway, sent, ended: recorder.now(), timeout_ms, op: op.clone(), outcome };
        recorder.record(Event::Call(call.clone()));
        call
    }

    /// Tries at home and then anywhere until the request is decided, or for 90 s.
    fn insist(&mut self, op: &Op) -> Call {
        let mut call = self.call(self.home, op);
        let deadline = call.sent + 90 * SECOND;
        while !call.decided() && call.ended < deadline {
            self.pace(200);
            let gateway = self.pick_gateway();
            call = self.call(gateway, op);
        }
        call
    }
}
