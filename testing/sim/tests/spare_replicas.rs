//! No search is refused while some replica of its group has time for it.

use epochal_sim::Condition::{self, Frozen, SlowNetwork, SlowSteps};
use epochal_sim::{Shape, Simulation};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;

const GATEWAY: usize = 0;
const GROUPS: [usize; 3] = [3, 7, 11];
const SECOND: Duration = Duration::from_secs(1);

/// Two replicas are swamped, and the third has a condition, or the member of its zone has.
fn assert_none_is_refused(node: usize, condition: Condition) {
    for seed in 0..3 {
        Simulation::run(seed, Shape::new(["g c d t"; 3]), async |simulation @ Simulation { cluster, .. }| {
            simulation.expect_overload();
            let swamped = cluster.impose(&[GROUPS[0], GROUPS[2]], &[SlowSteps(SECOND / 10)]);
            let fault = cluster.impose(&[node], std::slice::from_ref(&condition));
            let searches = (0..2000).map(async |number| {
                sleep(number * SECOND / 400).await;
                simulation.client().read(GATEWAY).await.err()
            });
            let errors = Vec::from_iter(join_all(searches).await.into_iter().flatten());
            assert!(errors.is_empty(), "{} failed, such as {:?}", errors.len(), errors[0]);
            cluster.lift(fault);
            cluster.lift(swamped);
        });
    }
}

#[test]
fn not_though_the_member_of_its_zone_is_frozen() {
    assert_none_is_refused(5, Frozen);
}

#[test]
fn not_though_it_is_late_with_its_pings() {
    assert_none_is_refused(GROUPS[1], SlowNetwork(Duration::from_millis(12)));
}
