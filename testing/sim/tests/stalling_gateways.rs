//! What gateways tell a load balancer while some of them are stopped for 20 ms in every 100.

use epochal_gateway::Unready;
use epochal_model::NodeState;
use epochal_sim::Condition::Frozen;
use epochal_sim::{Shape, Simulation};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::sleep;

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MILLI: Duration = Duration::from_millis(1);

async fn probe(Simulation { cluster, .. }: &Simulation) -> Vec<bool> {
    let ask = |node| cluster.run_on(node, async |gateway| gateway.stands_aside()).unwrap();
    join_all(GATEWAYS.map(ask)).await.into_iter().map(Result::unwrap).collect()
}

/// Which gateways stand aside after some have stalled for so many seconds.
async fn after_stalls(simulation: &Simulation, stalling: &[usize], seconds: u32) -> Vec<bool> {
    probe(simulation).await;
    for _ in 0..10 * seconds {
        simulation.cluster.hold(stalling, &[Frozen], 20 * MILLI).await;
        sleep(80 * MILLI).await;
    }
    probe(simulation).await
}

#[test]
fn a_gateway_stands_aside_only_while_it_keeps_stalling_and_two_thirds_are_well() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation| {
        assert_eq!(after_stalls(simulation, &[], 1).await, [false; 3]);
        simulation.cluster.hold(&GATEWAYS[..1], &[Frozen], 2000 * MILLI).await;
        assert_eq!(after_stalls(simulation, &[], 1).await, [false; 3], "one pause is no habit");
        assert_eq!(after_stalls(simulation, &GATEWAYS[..1], 2).await, [true, false, false]);
        assert_eq!(after_stalls(simulation, &GATEWAYS[..2], 3).await, [false; 3]);
        assert_eq!(after_stalls(simulation, &GATEWAYS[1..2], 8).await, [false, true, false]);
        assert_eq!(after_stalls(simulation, &[], 8).await, [false; 3]);
    });
}

#[test]
fn a_gateway_is_not_well_while_it_drains_nor_before_a_balancer_has_taken_it_back() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let (stalling, restarted) = (&GATEWAYS[..1], GATEWAYS[1]);
        after_stalls(simulation, &[], 1).await;
        assert_eq!(after_stalls(simulation, stalling, 3).await, [true, false, false]);
        cluster.begin_draining(restarted);
        assert_eq!(after_stalls(simulation, stalling, 1).await, [false; 3]);
        let readiness = cluster.run_on(restarted, async |gateway| gateway.check_readiness()).unwrap();
        assert_eq!(readiness.await, Ok(Err(Unready::Draining)));

        cluster.strike(restarted).kill();
        while cluster.state_of(restarted) != NodeState::Serving {
            sleep(10 * MILLI).await;
        }
        assert_eq!(after_stalls(simulation, stalling, 1).await, [false; 3]);
        assert_eq!(after_stalls(simulation, stalling, 3).await, [true, false, false]);
    });
}
