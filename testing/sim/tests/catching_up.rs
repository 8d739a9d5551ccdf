//! What a replica that is behind may cost the network, and its peers.

use epochal_model::{Action, Error, Expect, Schema, UnknownFields, Write};
use epochal_sim::Condition::{Down, SlowNetwork};
use epochal_sim::{Cluster, Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

const GATEWAY: usize = 0;
const PEERS: [usize; 2] = [2, 5];
const LAGGARD: usize = 8;
const JUNK: &str = "junk";
const DOCUMENT_BYTES: usize = 32 << 10;
const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

async fn create_index(cluster: &Cluster) {
    let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let created =
        cluster.run_on(GATEWAY, |gateway| async move { gateway.create_index(JUNK, 2, schema, TIMEOUT).await });
    created.unwrap().await.unwrap().unwrap();
}

async fn write(cluster: &Cluster, id: usize) -> Result<(), Error> {
    let action = Action::Index(format!(r#"{{"pad":"{}"}}"#, "x".repeat(DOCUMENT_BYTES)).into());
    let write = Write {
        index: JUNK.into(),
        expect: Expect::Index,
        id: Some(id.to_string()),
        action,
        if_seq: None,
        extras: None,
    };
    let written = cluster.run_on(GATEWAY, |gateway| async move { gateway.write(vec![write], None, TIMEOUT).await });
    written.unwrap().await.unwrap()?[0].result.clone().map(drop)
}

#[test]
fn a_distant_replica_is_sent_what_it_has_missed_only_once() {
    const MISSED: usize = 100;
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let away = cluster.impose(&[LAGGARD], &[Down]);
            for id in 0..MISSED {
                write(cluster, id).await.unwrap();
            }
            sleep(8 * SECOND).await;

            let before = cluster.bytes_sent(&PEERS);
            let far = cluster.impose(&[LAGGARD], &[SlowNetwork(SECOND / 60)]);
            cluster.lift(away);
            assert!(cluster.comes_to_serve(LAGGARD).await);
            let percent = 100 * (cluster.bytes_sent(&PEERS) - before) / (MISSED * DOCUMENT_BYTES);
            assert!((100..140).contains(&percent), "it was sent {percent}% of what it had missed");
            cluster.lift(far);
        });
    }
}
