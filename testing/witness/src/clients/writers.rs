//! Clients that write the same documents through different gateways.

use std::thread;

use serde_json::json;

use super::{Client, WRITERS_PER_GATEWAY, generate};
use crate::history::Call;
use crate::op::{Action, Op, Read, Verb, Write};

pub fn write(mut client: Client, writer: usize) {
    // Of a write whose answer is lost, a receipt tells the epoch but not the place within it. That place can be
    // inferred if no document has two such writes in one epoch, so writers share the documents out and take turns.
    let writers = client.connections.len() * WRITERS_PER_GATEWAY;
    let mut turns = (writer..generate::DOCUMENTS).step_by(writers).cycle();
    let mut count = 0;
    while client.pace(80) {
        count += 1;
        let name = format!("{}-{writer}-{count}", client.workload.listings);
        if client.rng.u8(..4) == 0 {
            client.write_once(name, turns.by_ref().take(3));
        } else {
            client.write_with_key(name);
        }
    }
}

/// If one of these took effect, the document's versions would have a gap.
pub fn trespass(mut client: Client) {
    while client.pace(200) {
        let id = generate::id(&mut client.rng);
        let doc = generate::document(&mut client.rng, 0.9);
        let actions = vec![Action::new(Verb::Index, &client.workload.listings, id, doc)];
        let gateway = client.pick_gateway();
        let bulk = client.rng.bool();
        client.call(gateway, &Op::Trespass(Write { key: None, bulk, actions }));
    }
}

impl Client<'_> {
    fn write_once(&mut self, receipt: String, documents: impl Iterator<Item = usize>) {
        let listings = &self.workload.listings;
        let ledger = &self.workload.ledger;
        let index =
            |number| Action::new(Verb::Index, listings, format!("d{number}"), generate::document(&mut self.rng, 0.9));
        let mut actions: Vec<_> = documents.map(index).collect();
        actions.push(Action::new(Verb::Index, ledger, receipt, json!({"rev": 0})));
        self.call(self.home, &Op::Write(Write { key: None, bulk: true, actions }));
    }

    fn write_with_key(&mut self, key: String) {
        let bulk = self.rng.bool();
        let mut actions: Vec<_> = (0..if bulk { self.rng.u8(1..9) } else { 1 }).map(|_| self.action()).collect();
        if bulk && self.rng.u8(..10) == 0 {
            let id = generate::id(&mut self.rng);
            let bad = json!({"price": "dear"});
            actions.push(Action::new(Verb::Index, &self.workload.listings, id, bad));
        }
        let write = Write { key: Some(key), bulk, actions };
        let op = Op::Write(write.clone());
        let attempts = if self.rng.u8(..10) == 0 { self.race(&op) } else { vec![self.call(self.home, &op)] };
        if attempts.iter().all(Call::refused) && self.rng.bool() {
            // Left alone, so that it is noticed if it ever takes effect.
            return;
        }
        if !attempts.iter().any(Call::decided) && !self.insist(&op).decided() {
            return;
        }
        let elsewhere = self.pick_gateway();
        match self.rng.u8(..20) {
            0 | 1 => drop(self.call(elsewhere, &op)),
            2 => {
                let id = generate::id(&mut self.rng);
                let doc = generate::document(&mut self.rng, 0.9);
                let actions = vec![Action::new(Verb::Index, &self.workload.listings, id, doc)];
                self.call(elsewhere, &Op::ReuseKey(Write { actions, ..write }));
            }
            _ => {}
        }
    }

    /// Sends the same request through two gateways at once.
    fn race(&mut self, op: &Op) -> Vec<Call> {
        let mut twin = Client::new(self.workload, self.pick_gateway(), self.rng.fork());
        thread::scope(|scope| {
            let other = scope.spawn(|| twin.call(twin.home, op));
            vec![self.call(self.home, op), other.join().expect("a call does not panic")]
        })
    }

    fn action(&mut self) -> Action {
        let listings = &self.workload.listings;
        let rng = &mut self.rng;
        let id = generate::id(rng);
        let (verb, doc) = match rng.u8(..12) {
            0..=3 => (Verb::Index, generate::document(rng, 0.9)),
            4 | 5 => (Verb::Update, generate::document(rng, 0.3)),
            // Often changes nothing.
            6 => (Verb::Update, json!({"sold": true})),
            7 => (Verb::Upsert, generate::document(rng, 0.5)),
            8 => (Verb::Create, generate::document(rng, 0.9)),
            9 | 10 => (Verb::Delete, json!(null)),
            _ => {
                let index = self.workload.ledger.clone();
                let doc = generate::document(rng, 0.0);
                return Action { verb: Verb::Index, index, id: None, doc, if_seq_no: None, padding: 0 };
            }
        };
        let mut action = Action::new(verb, listings, id.clone(), doc);
        if matches!(verb, Verb::Index | Verb::Update | Verb::Delete) && rng.u8(..6) == 0 {
            let read = Op::Read { index: listings.clone(), read: Read::Get(id), min_epoch: Some(0) };
            action.if_seq_no = self.call(self.home, &read).json()["_seq_no"].as_u64();
        }
        action
    }
}
