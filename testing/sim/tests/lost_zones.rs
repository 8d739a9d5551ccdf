//! A zone stays down while the nodes of the others restart.

use epochal_sim::Condition::{self, Down, Frozen};
use epochal_sim::{Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
/// Each zone has a member with a gateway, and then a data node.
const LOST: [usize; 2] = [4, 5];

#[test]
fn any_other_node_restarts_with_any_disk_and_the_zone_comes_back() {
    for seed in 0..6 {
        Simulation::run(seed, Shape::new(["gc dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            client.timeout = 10 * SECOND;
            client.write(0).await.unwrap();
            let survivors = cluster.shape.except(&LOST);
            let old_disks = Vec::from_iter(survivors.iter().map(|&node| cluster.disk(node)));
            let outages = [vec![Down], vec![Frozen], Condition::apart_from(&survivors).into()];
            let outage = cluster.impose(&LOST, &outages[seed as usize % 3]);
            sleep(60 * SECOND).await;

            for (node, disk) in survivors.iter().flat_map(|&node| ["own", "old", "empty"].map(|disk| (node, disk))) {
                match disk {
                    "own" => cluster.strike(node).power_cut(),
                    "old" => cluster.tamper(node).restore_disk(&old_disks[node]),
                    _ => cluster.tamper(node).wipe(),
                }
                assert!(cluster.comes_to_serve(node).await, "node {node} does not come back with its {disk} disk");
                let written = client.write(0).await.unwrap();
                assert!(client.read(2).await.unwrap().epoch >= written);
            }

            cluster.lift(outage);
            cluster.await_serving().await;
            sleep(SECOND).await;
            let _another_zone = cluster.impose(&[0, 1], &[Down]);
            client.write(2).await.unwrap();
        });
    }
}
