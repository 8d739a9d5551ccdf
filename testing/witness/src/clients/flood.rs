//! More than a cluster with the least memory can take, in surges, so that gateways start and stop refusing.

use std::thread::Scope;

use fastrand::Rng;
use serde_json::json;

use super::{Client, Workload, generate};
use crate::history::SECOND;
use crate::op::{Action, Op, Read, Verb, Write};

/// A gateway refuses nothing while it has 64 requests in hand, or fewer.
const CLIENTS: usize = 100;
/// Each writer's heavy documents, which take turns so that no two unanswered writes of one meet in an epoch.
const BALLASTS: usize = 8;

pub fn start<'scope>(scope: &'scope Scope<'scope, '_>, workload: &'scope Workload, rng: &mut Rng) {
    let gateways = workload.gateways.len();
    for number in 0..CLIENTS {
        for home in [0, 4] {
            let client = Client::new(workload, home % gateways, rng.fork());
            scope.spawn(move || write(client, home * CLIENTS + number));
        }
        let client = Client::new(workload, 2 % gateways, rng.fork());
        scope.spawn(move || search(client));
    }
}

/// Waits for a surge, and says whether to go on.
fn surge(client: &mut Client, was_decided: bool) -> bool {
    client.pace(if was_decided { 1 } else { 400 });
    while client.workload.recorder.now() / SECOND % 10 >= 7 && client.pace(100) {}
    client.workload.running()
}

fn write(mut client: Client, writer: usize) {
    let ledger = &client.workload.ledger;
    let mut count = 0;
    let mut decided = true;
    while surge(&mut client, decided) {
        count += 1;
        let index = |id| Action::new(Verb::Index, ledger, id, json!({"rev": 0}));
        // From 512 KB a write waits in a queue of its own.
        let padding = if writer.is_multiple_of(10) { 600_000 } else { 60_000 };
        let ballast = Action { padding, ..index(format!("ballast-{writer}-{}", count % BALLASTS)) };
        let actions = vec![ballast, index(format!("flood-{writer}-{count}"))];
        decided = client.call(client.home, &Op::Write(Write { key: None, bulk: true, actions })).decided();
    }
}

/// Dozens of scored words make a search a long one.
fn search(mut client: Client) {
    let mut decided = true;
    while surge(&mut client, decided) {
        let absent = Vec::from_iter((0..80).map(|number| format!("w{number}"))).join(" ");
        let words = format!("{} {absent}", generate::words(&mut client.rng, 3));
        let query = json!({"match": {"title": {"query": words}}});
        let read = Read::Search(json!({"query": query, "size": 2, "version": true, "seq_no_primary_term": true}));
        let index = client.workload.listings.clone();
        decided = client.call(client.home, &Op::Read { index, read, min_epoch: None }).decided();
    }
}
