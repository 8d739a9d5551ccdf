//! So many gateways on one machine that they learn the watermark through a relay, which the simulation cannot show: each
//! of its nodes has a machine of its own.

use crate::harness::{Cluster, Ledger, Ports, stdout, wait_until};
use serde_json::json;

#[test]
fn many_gateways_see_each_others_writes_with_their_relay_or_without_and_never_without_a_majority() {
    const RELAY: usize = 0;
    let cluster = Cluster::start(3);
    let ports = Ports::claim();
    // With the relay's own, that makes 16 in its zone.
    let start = |number: u16| cluster.start_gateway_at(&format!("extra{number}"), ports.first + 2 * number);
    let (_processes, clients): (Vec<_>, Vec<_>) = (0..15).map(start).unzip();
    let ledger = Ledger::create(&clients[0]);
    let go_round = || {
        for pair in clients.windows(2) {
            ledger.write_and_find(&pair[0]);
            ledger.verify(&pair[1]);
            let page = pair[1].post("/ledger/_search", json!({"sort": ["number"], "size": 3})).ok();
            assert_eq!(page["hits"]["hits"][2]["_source"]["number"], 2);
        }
    };
    go_round();

    cluster.freeze(RELAY);
    go_round();
    cluster.thaw(RELAY);
    stdout(cluster.run(&["nodes", "wait", "a1"]));
    go_round();

    cluster.freeze(1);
    cluster.freeze(2);
    wait_until("the gateway to refuse", || clients[0].post("/ledger/_search", json!({})).status == 503);
}
