//! A zone stays down while the nodes of the others restart, or take its replicas.

use epochal_model::{ErrorKind, Order, Status};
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

/// How many replicas each data node of a zone holds.
fn holdings(status: &Status, zone: &str) -> Vec<usize> {
    let nodes = status.nodes.iter().filter(|node| node.member.zone == zone && node.member.roles.terms);
    nodes.map(|node| node.holds.len()).collect()
}

#[test]
fn a_lost_zone_is_rebuilt_in_the_others_so_that_any_one_more_node_may_fail_and_is_moved_back() {
    for seed in 0..6 {
        Simulation::run(
            seed,
            Shape::new(["g c dt dt"; 3]).with_sets(4),
            async |simulation @ Simulation { cluster, .. }| {
                let place = seed as usize / 2;
                let (zone, lost) = (["a", "b", "c"][place], cluster.shape.zone_of(4 * place));
                let (member, survivors) = (lost[1], cluster.shape.except(&lost));
                let gateway = survivors[0];
                let write_and_read = async || {
                    let mut client = simulation.client();
                    let written = client.write(gateway).await.unwrap();
                    assert!(client.read(survivors[4]).await.unwrap().epoch >= written);
                };
                let under_load = async |order, sets_sharing_a_zone| {
                    cluster.order(gateway, order).await.unwrap().unwrap();
                    let is_done = |it: &Status| it.moves.is_empty() && it.sets_sharing_a_zone == sets_sharing_a_zone;
                    for _ in 0..400 {
                        write_and_read().await;
                        if let Some(status) = cluster.status(gateway).await.filter(is_done) {
                            return status;
                        }
                        sleep(SECOND / 4).await;
                    }
                    panic!("the moves do not end: {:#?}", cluster.status(gateway).await)
                };
                for _ in 0..20 {
                    write_and_read().await;
                }
                let conditions = if seed % 2 == 0 { vec![Down] } else { Condition::apart_from(&survivors).into() };
                let outage = cluster.impose(&[lost[0], lost[2], lost[3]], &conditions);
                let without_member = cluster.impose(&[member], &[Down]);
                sleep(20 * SECOND).await;

                let evacuated = under_load(Order::Evacuate(zone.into()), 8).await;
                for other in ["a", "b", "c"] {
                    let (held, share) = (holdings(&evacuated, other), if other == zone { 0..=0 } else { 5..=7 });
                    assert!(held.iter().all(|it| share.contains(it)), "{other} holds {held:?}");
                    let again = cluster.order(gateway, Order::Evacuate(other.into())).await.unwrap();
                    assert_eq!(again.is_ok(), other == zone);
                }
                // The operator replaces the zone's member.
                cluster.tamper(member).wipe();
                cluster.lift(without_member);
                assert!(cluster.comes_to_serve(member).await);
                for &node in survivors.iter().filter(|&node| node % 4 > 0) {
                    let down = cluster.impose(&[node], &[Down]);
                    write_and_read().await;
                    cluster.lift(down);
                    assert!(cluster.comes_to_serve(node).await);
                }

                cluster.lift(outage);
                cluster.await_serving().await;
                let restored = under_load(Order::EndEvacuation(zone.into()), 0).await;
                assert_eq!(["a", "b", "c"].map(|zone| holdings(&restored, zone)), [[4; 2]; 3]);
                let _another_zone = cluster.impose(&survivors[4..], &[Down]);
                simulation.client().write(gateway).await.unwrap();
            },
        );
    }
}

#[test]
fn an_evacuation_needs_a_known_zone_and_three_other_nodes() {
    let (small, large) = (|| Shape::new(["gc dt"; 3]), || Shape::new(["gc dt dt"; 3]));
    for (shape, zone) in [(large(), "z"), (small(), "c")] {
        Simulation::run(0, shape, async |Simulation { cluster, .. }| {
            let refusal = cluster.order(0, Order::Evacuate(zone.into())).await.unwrap().unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::IllegalArgument);
        });
    }
}

#[test]
fn a_member_that_lacks_the_only_peer_with_a_vote_names_the_cure() {
    Simulation::run(0, Shape::new(["gc dt"; 3]), async |Simulation { cluster, .. }| {
        let pause = cluster.impose(&LOST, &[Frozen]);
        let status = cluster.await_status(2, |status| status.vacant_seat.is_some()).await;
        assert_eq!(status.obstacles, [""; 0]);
        sleep(SECOND).await;
        let loss = cluster.impose(&[0], &[Down]);
        cluster.lift(pause);
        cluster.await_status(2, |status| status.obstacles.iter().any(|it| it.contains("--lost-for-good"))).await;
        cluster.lift(loss);
        cluster.await_status(2, |status| status.obstacles.is_empty() && status.vacant_seat.is_none()).await;
    });
}

#[test]
fn the_status_keeps_its_watermark_while_no_member_remembers_one() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let written = simulation.client().write(0).await.unwrap();
        let _down = cluster.impose(&cluster.shape.coordinators(), &[Down]);
        assert!(cluster.status(0).await.unwrap().watermark >= Some(written));
    });
}

#[test]
fn a_gateway_that_has_never_had_a_majority_makes_up_no_watermark_or_version() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        simulation.client().write(0).await.unwrap();
        let _down = cluster.impose(&cluster.shape.coordinators(), &[Down]);
        cluster.lift(cluster.impose(&[0], &[Down]));
        sleep(SECOND).await;
        let status = cluster.status(0).await.unwrap();
        assert_eq!((status.watermark, status.cluster_version), (None, None));
    });
}

#[test]
fn a_frozen_member_whose_zone_runs_keeps_its_seat_and_stands_in_once_it_wakes() {
    for seed in 0..6 {
        Simulation::run(seed, Shape::new(["gc dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let [frozen, dying, survivor] = [0, 1, 2].map(|place| (seed as usize + place) % 3 * 2);
            let stall = cluster.impose(&[frozen], &[Frozen]);
            sleep(25 * SECOND).await;
            let _dead = cluster.impose(&[dying], &[Down]);
            cluster.lift(stall);
            sleep(10 * SECOND).await;
            simulation.client().write(survivor).await.unwrap();
        });
    }
}

#[test]
fn it_loses_its_seat_after_half_a_minute_or_with_its_zone() {
    for (seed, is_zone_lost) in (0..6).zip([false, true].into_iter().cycle()) {
        Simulation::run(seed, Shape::new(["gc dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let _stall = cluster.impose(&LOST[..1], &[Frozen]);
            sleep(if is_zone_lost { 10 } else { 30 } * SECOND).await;
            let _outage = is_zone_lost.then(|| cluster.impose(&LOST[1..], &[Frozen]));
            sleep(4 * SECOND).await;
            cluster.strike(0).kill();
            sleep(10 * SECOND).await;
            simulation.client().write(2).await.unwrap();
        });
    }
}

/// journal/bugs/v8-a-vacant-seat-cannot-stand-in.md says why this is open.
#[test]
#[should_panic(expected = "two sound members take writes")]
fn a_member_whose_seat_is_vacant_stands_in_for_a_survivor_that_has_died() {
    Simulation::run(0, Shape::new(["gc dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let cut = cluster.impose(&LOST, &Condition::apart_from(&cluster.shape.except(&LOST)));
        sleep(40 * SECOND).await;
        let _dead = cluster.impose(&[0], &[Down]);
        cluster.lift(cut);
        sleep(60 * SECOND).await;
        simulation.client().write(2).await.expect("two sound members take writes");
    });
}

/// The one member in reach may answer the gateway's round just before it learns where the other has gone.
#[test]
fn gateways_find_a_member_that_moves_while_a_zone_is_lost() {
    for seed in 0..8 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let (gateways, [staying, moving]) = ([0, 6], [1, 7]);
            let _outage = cluster.impose(&[3, 4, 5], &[Down]);
            sleep(40 * SECOND).await;
            cluster.relocate(&[moving], &[staying]);
            sleep(10 * SECOND).await;
            for gateway in gateways {
                simulation.client().read(gateway).await.unwrap();
            }
        });
    }
}

#[test]
fn a_gateway_refuses_no_read_once_a_majority_is_back() {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let (gateway, absent) = (0, [4, 7]);
            let outage = cluster.impose(&absent, &[Frozen]);
            sleep(8 * SECOND).await;
            assert_eq!(simulation.client().read(gateway).await.unwrap_err().kind, ErrorKind::Unavailable);
            cluster.lift(outage);
            simulation.client().read(gateway).await.unwrap();
        });
    }
}

#[test]
fn a_gateway_answers_no_read_as_stale_once_a_majority_is_back() {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let (gateway, absent) = (0, [4, 7]);
            simulation.client().read(gateway).await.unwrap();
            sleep(SECOND).await;
            let outage = cluster.impose(&absent, &[Frozen]);
            sleep(3 * SECOND).await;
            assert!(simulation.client().read_in_session(gateway).await.unwrap().stale);
            cluster.lift(outage);
            assert!(!simulation.client().read_in_session(gateway).await.unwrap().stale);
        });
    }
}
