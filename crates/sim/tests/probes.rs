//! Searches whose groups probe each other, while something is wrong on the way.

use epochal_sim::Condition::{self, Frozen};
use epochal_sim::Landmark::{ConnectionDropped, GroupProbed, StepOverdue};
use epochal_sim::{Client, Shape, Simulation};
use std::time::Duration;

const GATEWAY: usize = 0;
const ITS_TERM_NODES: [usize; 3] = [1, 2, 3];

/// Plays a story on a few seeds, and gives how many steps were overdue in all. Every answer is checked.
fn play(story: impl AsyncFn(&Simulation, &mut Client)) -> u64 {
    let run = |seed| {
        Simulation::run(seed, Shape::new(["gcd t t t"; 3]), async |simulation| {
            let mut client = simulation.client();
            for _ in 0..10 {
                client.write(GATEWAY).await.unwrap();
            }
            search(simulation, &mut client).await;
            story(simulation, &mut client).await;
        })
    };
    let reports = Vec::from_iter((0..4).map(run));
    assert!(reports.iter().any(|report| report.coverage.of(GroupProbed) > 20));
    reports.iter().map(|report| report.coverage.of(StepOverdue)).sum()
}

/// Gives how many of some searches' steps were overdue.
async fn search(simulation: &Simulation, client: &mut Client<'_>) -> u64 {
    let before = simulation.coverage().of(StepOverdue);
    for _ in 0..100 {
        client.read(GATEWAY).await.unwrap();
    }
    simulation.coverage().of(StepOverdue) - before
}

#[test]
fn a_frozen_group_holds_up_one_search_and_is_then_avoided() {
    let overdue = play(async |simulation @ Simulation { cluster, .. }, client| {
        client.timeout = Duration::from_millis(500);
        for node in ITS_TERM_NODES {
            let frozen = cluster.impose(&[node], &[Frozen]);
            search(simulation, client).await;
            assert_eq!(search(simulation, client).await, 0);
            cluster.lift(frozen);
            cluster.await_serving().await;
        }
    });
    assert!(overdue > 0);
}

#[test]
fn groups_that_cannot_reach_each_other_soon_turn_to_other_zones() {
    let overdue = play(async |simulation @ Simulation { cluster, .. }, client| {
        let _cuts = ITS_TERM_NODES.map(|node| {
            let others = Vec::from_iter(ITS_TERM_NODES.into_iter().filter(|&other| other != node));
            cluster.impose(&[node], &Condition::apart_from(&others))
        });
        for _ in 0..4 {
            search(simulation, client).await;
            tokio::time::sleep(Duration::from_secs(4)).await;
        }
        // An idle connection is found dead only by using it, and some may not have been used yet. Each is good for one
        // more round with late steps, and nothing else is.
        let dropped = || simulation.coverage().of(ConnectionDropped);
        while search(simulation, client).await > 0 {
            let before = dropped();
            tokio::time::sleep(Duration::from_secs(4)).await;
            assert!(dropped() > before, "a step was sent where there is known to be no connection");
            assert!(dropped() <= 6, "there are only six connections among three nodes");
        }
    });
    assert!(overdue > 0);
}
