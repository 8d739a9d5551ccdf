//! Writes while every replica of a partition has a backlog of flushes.

use epochal_model::{Action, Expect, Schema, UnknownFields, Write};
use epochal_sim::{Cluster, Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

const GATEWAY: usize = 0;
const SECOND: Duration = Duration::from_secs(1);
/// An index that the history's checks leave alone.
const HEAVY: &str = "heavy";
/// About a third of a memtable, as the seed shrinks them.
const USUAL_BYTES: usize = 8000;

async fn write_heavy(cluster: &Cluster, bytes: usize) {
    let action = Action::Index(format!(r#"{{"text":"{}"}}"#, "x".repeat(bytes)).into());
    let write = Write { expect: Expect::Index, action, ..Write::reissue(HEAVY, "1".to_string()) };
    let written = cluster.run_on(GATEWAY, |gateway| async move { gateway.write(vec![write], None, 5 * SECOND).await });
    written.unwrap().await.unwrap().unwrap()[0].result.clone().unwrap();
}

/// See journal/bugs/a-large-epoch-stalls-writes-behind-a-backlog.md.
#[test]
fn a_small_write_is_served_after_a_large_one_though_flushes_are_far_behind() {
    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(1), async |simulation @ Simulation { cluster, .. }| {
        let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
        let created =
            cluster.run_on(GATEWAY, |gateway| async move { gateway.create_index(HEAVY, 1, schema, 5 * SECOND).await });
        created.unwrap().await.unwrap().unwrap();

        // The horizon stands while no member of the coordinator has run for five seconds, so nothing is flushed.
        for _ in 0..20 {
            cluster.shape.coordinators().into_iter().for_each(|member| cluster.strike(member).kill());
            for _ in 0..100 {
                write_heavy(cluster, USUAL_BYTES).await;
            }
        }
        // Now it jumps, and all of that is to be flushed at once.
        cluster.await_serving().await;
        sleep(4 * SECOND).await;

        let mut client = simulation.client();
        client.write(GATEWAY).await.expect("a backlog alone holds nobody up");
        write_heavy(cluster, 800 * USUAL_BYTES).await;
        // The check of the history says whether these were served.
        for _ in 0..3 {
            let _ = client.write(GATEWAY).await;
        }
    });
}
