//! Clients that read, at the newest epoch and at points in time.

use serde_json::json;

use super::{Client, generate};
use crate::op::{Op, Read};

/// What a reader passes as `min_epoch`.
#[derive(Clone, Copy)]
pub enum Token {
    None,
    Zero,
    /// The highest epoch it has seen. This reader wanders between gateways, and so across partitions.
    Highest,
}

/// Higher than any epoch that a run reaches.
const FAR_FUTURE: u64 = 1 << 40;

pub fn read(mut client: Client, token: Token) {
    let mut highest = 0;
    while client.pace(60) {
        let (gateway, min_epoch) = match token {
            Token::None => (client.home, None),
            Token::Zero => (client.home, Some(0)),
            Token::Highest => (client.pick_gateway(), Some(highest)),
        };
        let index = client.workload.listings.clone();
        let rng = &mut client.rng;
        let read = match rng.u8(..10) {
            0 => Read::MultiSearch((0..3).map(|_| generate::search(rng)).collect()),
            1 => Read::Count(generate::query(rng, 2)),
            2 => Read::Get(generate::id(rng)),
            3 => Read::MultiGet((0..8).map(|_| generate::id(rng)).collect()),
            _ => Read::Search(generate::search(rng)),
        };
        let call = client.call(gateway, &Op::Read { index, read, min_epoch });
        highest = highest.max(call.reply().and_then(|reply| reply.epoch_header).unwrap_or(0));
    }
}

/// Opens points in time that live only by being renewed, closes some, and sends the requests that must be refused.
pub fn cycle_pins(mut client: Client) {
    while client.pace(200) {
        let Some(pin) = client.open_pin(3) else { continue };
        for _ in 0..client.rng.u8(5..40) {
            if client.pace(400) {
                client.search_pin(&pin, None);
            }
        }
        client.search_pin(&pin, Some(FAR_FUTURE));
        if client.rng.bool() {
            client.call(client.home, &Op::ClosePin(pin.clone()));
            client.search_pin(&pin, None);
        }
        client.ask_the_impossible();
    }
}

/// Opens one point in time for the rest of the run, and reads everybody's through its own gateway.
pub fn read_lasting_pins(mut client: Client) {
    let mut opened = false;
    while client.pace(120) {
        if !opened && client.rng.u8(..40) == 0 {
            let pin = client.open_pin(600);
            opened = pin.is_some();
            client.workload.pins.lock().extend(pin);
        }
        let pin = client.rng.choice(client.workload.pins.lock().iter()).cloned();
        if let Some(pin) = pin {
            let min_epoch = client.rng.bool().then_some(0);
            client.search_pin_at(client.home, &pin, min_epoch);
        }
    }
}

impl Client<'_> {
    pub(super) fn open_pin(&mut self, keep_alive_s: u64) -> Option<String> {
        let op = Op::OpenPin { index: self.workload.listings.clone(), keep_alive_s };
        self.call(self.home, &op).json()["pit_id"].as_str().map(String::from)
    }

    pub(super) fn search_pin(&mut self, pin: &str, min_epoch: Option<u64>) {
        let gateway = self.pick_gateway();
        self.search_pin_at(gateway, pin, min_epoch);
    }

    fn search_pin_at(&mut self, gateway: usize, pin: &str, min_epoch: Option<u64>) {
        let mut search = generate::search(&mut self.rng);
        search["pit"] = json!({"id": pin});
        self.call(gateway, &Op::Read { index: self.workload.listings.clone(), read: Read::Search(search), min_epoch });
    }

    fn ask_the_impossible(&mut self) {
        let index = self.workload.listings.clone();
        let deep = format!("{}{{\"match_all\":{{}}}}{}", "{\"bool\":{\"must\":".repeat(500), "}}".repeat(500));
        let nonsense = [
            ("_search", "{\"query\":".to_owned()),
            ("_search", json!({"query": {"span_term": {"title": "oak"}}}).to_string()),
            ("_search", json!({"from": 9999, "size": 2}).to_string()),
            ("_search", format!("{{\"query\":{deep}}}")),
            ("_search/point_in_time?keep_alive=25h", String::new()),
            ("_doc/d0", json!({"unmapped": 1}).to_string()),
            ("_bulk", "{\"delete\":{\"_id\":\"d0\"}}\n{\"explode\":{}}\n".to_owned()),
        ];
        let (endpoint, body) = nonsense[self.rng.usize(..nonsense.len())].clone();
        self.call(self.home, &Op::Nonsense { path: format!("/{index}/{endpoint}"), body });
        if self.rng.u8(..4) == 0 {
            self.call(self.home, &Op::Read { index, read: Read::Get("d0".into()), min_epoch: Some(FAR_FUTURE) });
        }
    }
}
