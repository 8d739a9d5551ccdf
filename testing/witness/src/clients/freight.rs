//! Bulks of up to nearly the largest size that has one epoch, and searches that would show a part of one.

use serde_json::json;

use super::{Client, generate};
use crate::op::{Action, Op, Read, Verb, Write};

pub const BULK_DOCUMENTS: usize = 10_000;
/// Sets of documents, which take turns so that no two unanswered writes of one meet in an epoch.
const TURNS: usize = 3;
/// One lets a bulk finish, and the other often ends while it is under way.
pub const TIMEOUTS_MS: [u64; 2] = [30_000, 1500];
/// For each document, which makes bulks of about 3, 6 and 10 MB.
const PADDINGS: [usize; 3] = [0, 350, 680];

pub fn write(mut client: Client) {
    let workload = client.workload;
    let mut count = 0;
    while client.pace(3000) {
        count += 1;
        let name = format!("{}-{count}", workload.freight);
        let padding = PADDINGS[client.rng.usize(..PADDINGS.len())];
        let index = |number| {
            let id = format!("d{}", number * TURNS + count % TURNS);
            let doc = generate::document(&mut client.rng, 0.9);
            Action { padding, ..Action::new(Verb::Index, &workload.freight, id, doc) }
        };
        let mut actions = Vec::from_iter((0..BULK_DOCUMENTS).map(index));
        client.home = client.pick_gateway();
        if client.rng.bool() {
            client.insist(&Op::Write(Write { key: Some(name), bulk: true, actions }));
        } else {
            actions.push(Action::new(Verb::Index, &workload.ledger, name, json!({"rev": 0})));
            client.call(client.home, &Op::Write(Write { key: None, bulk: true, actions }));
        }
    }
}

/// Every bulk gives its documents new values, so a total is wrong if it sees only some of them.
pub fn read(mut client: Client) {
    while client.pace(800) {
        let read = match client.rng.u8(..8) {
            0 => sample(&mut client),
            1 => Read::Count(generate::query(&mut client.rng, 2)),
            _ => {
                let query = generate::query(&mut client.rng, 2);
                Read::Search(json!({
                    "query": query, "size": 1, "track_total_hits": 100_000, "version": true, "seq_no_primary_term": true
                }))
            }
        };
        let index = client.workload.freight.clone();
        let min_epoch = client.rng.bool().then_some(0);
        client.call(client.home, &Op::Read { index, read, min_epoch });
    }
}

pub fn sample(client: &mut Client) -> Read {
    Read::MultiGet((0..30).map(|_| format!("d{}", client.rng.usize(..BULK_DOCUMENTS * TURNS))).collect())
}
