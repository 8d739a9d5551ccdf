//! Searches whose groups probe each other, while something is wrong on the way.
//!
//! A link is found to be silent only by using it, and nobody can say when that will first be. So each may hold up one
//! search, whenever that comes, and never a second. Sound links are left out, since any packet may take 20 ms.

use epochal_sim::Condition::{self, Frozen};
use epochal_sim::Landmark::GroupProbed;
use epochal_sim::{Client, Shape, Simulation};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const ITS_TERM_NODES: [usize; 3] = [1, 2, 3];

/// A node that asks, and the one that it asks.
type Link = [usize; 2];

/// Plays a story on a few seeds. It gives how many links held up a search. Every answer is checked.
fn play(story: impl AsyncFn(&Simulation, &mut Client) -> usize) {
    let mut slow_links = 0;
    let run = |seed| {
        Simulation::run(seed, Shape::new(["gcd t t t"; 3]), async |simulation| {
            let mut client = simulation.client();
            for _ in 0..10 {
                client.write(GATEWAY).await.unwrap();
            }
            search(simulation, &mut client, |_| false, &mut BTreeSet::new()).await;
            slow_links += story(simulation, &mut client).await;
        })
    };
    let reports = Vec::from_iter((0..4).map(run));
    assert!(reports.iter().any(|report| report.coverage.of(GroupProbed) > 20));
    assert!(slow_links > 0);
}

/// Makes some searches, none of which may wait for a broken link that is `known` to have held up another.
async fn search(
    simulation: &Simulation,
    client: &mut Client<'_>,
    is_broken: impl Fn(&Link) -> bool,
    known: &mut BTreeSet<Link>,
) {
    simulation.take_overdue_steps();
    for _ in 0..100 {
        let began = Instant::now();
        client.read(GATEWAY).await.unwrap();
        // A search that was held up may be answered by a second replica, and its first step must not pass for the next search's.
        if began.elapsed() > Duration::from_millis(10) {
            sleep(Duration::from_millis(50)).await;
        }
        for link in BTreeSet::from_iter(simulation.take_overdue_steps().into_iter().filter(&is_broken)) {
            assert!(known.insert(link), "the link {link:?} held up a second search");
        }
    }
}

#[test]
fn a_frozen_group_holds_up_one_search_and_is_then_avoided() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        client.timeout = Duration::from_millis(500);
        let mut known = BTreeSet::new();
        for node in ITS_TERM_NODES {
            let frozen = cluster.impose(&[node], &[Frozen]);
            for _ in 0..2 {
                search(simulation, client, |&[_, asked]| asked == node, &mut known).await;
            }
            cluster.lift(frozen);
            cluster.await_serving().await;
        }
        known.len()
    });
}

#[test]
fn groups_that_cannot_reach_each_other_soon_turn_to_other_zones() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let _cuts = ITS_TERM_NODES.map(|node| {
            let others = Vec::from_iter(ITS_TERM_NODES.into_iter().filter(|&other| other != node));
            cluster.impose(&[node], &Condition::apart_from(&others))
        });
        let is_cut = |link: &Link| link.iter().all(|node| ITS_TERM_NODES.contains(node));
        let mut known = BTreeSet::new();
        for _ in 0..5 {
            search(simulation, client, is_cut, &mut known).await;
            // Long enough for a silent connection to be dropped.
            tokio::time::sleep(Duration::from_secs(4)).await;
        }
        known.len()
    });
}
