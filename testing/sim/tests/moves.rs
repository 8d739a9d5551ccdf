//! Replicas that move between nodes: stories of the hand-over, and random runs in which faults interrupt it.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_gateway::Gateway;
use epochal_model::NodeState::Failed;
use epochal_model::{Action, ErrorKind, Expect, NodeStatus, Order, Roles, Status, Write};
use epochal_sim::Condition::{self, Down, Frozen, Mute, SyncsFailing};
use epochal_sim::Landmark::{self, CheckpointCopied, DiskFailed, PinCopied, StagerMoved};
use epochal_sim::{Client, FIRST_CHANGING_SEED, Shape, Simulation, sweep};
use futures::future::join;
use std::{num::NonZeroU32, time::Duration};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

const GATEWAYS: [usize; 3] = [0, 6, 10];
const MEMBERS: [usize; 3] = [1, 7, 11];
/// The nodes with documents, and those with terms: in zone a the old and the new, then those of zones b and c.
const DOCUMENTS: [usize; 4] = [2, 4, 8, 12];
const TERMS: [usize; 4] = [3, 5, 9, 13];

/// Plays a story a few times. There is one partition and one group, so the new nodes wait with nothing.
fn play(story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c d t +d +t", "g c d t", "g c d t"]).with_sets(1), async |simulation| {
            let cluster = &simulation.cluster;
            let mut client = simulation.client();
            [DOCUMENTS[1], TERMS[1]].into_iter().for_each(|node| cluster.switch_on(node));
            cluster.await_serving().await;
            for gateway in GATEWAYS {
                client.read(gateway).await.unwrap();
            }
            story(simulation, &mut client).await;
        });
    }
}

fn is_handed_over(status: &Status) -> bool {
    status.moves.iter().any(|it| it.handed_over)
}

fn is_still(status: &Status) -> bool {
    status.moves.is_empty()
}

async fn keep_writing(client: &mut Client<'_>, length: Duration) {
    let end = Instant::now() + length;
    while Instant::now() < end {
        client.write(GATEWAYS[1]).await.unwrap();
        sleep(SECOND / 4).await;
    }
}

#[test]
fn the_first_status_of_a_gateway_that_was_cut_off_has_the_nodes_that_joined_meanwhile() {
    Simulation::run(0, Shape::new(["g c d t +d", "g c d t", "g c d t"]).with_sets(1), async |simulation| {
        let (cluster, gateway, newcomer) = (&simulation.cluster, GATEWAYS[0], DOCUMENTS[1]);
        let before = cluster.status(gateway).await.unwrap();
        let cut = cluster.impose(&[gateway], &Condition::apart_from(&Vec::from_iter(1..13)));
        cluster.switch_on(newcomer);
        assert!(cluster.comes_to_serve(newcomer).await);
        cluster.lift(cut);
        let after = cluster.await_status(gateway, |status| status.leader.is_some()).await;
        assert_eq!(after.nodes.len(), before.nodes.len() + 1);
    });
}

/// A copy of the first order lies in the frozen leader's socket, while its successor takes another copy and a second order.
#[test]
fn an_order_that_was_held_up_undoes_no_later_one() {
    play(async |Simulation { cluster, .. }, _| {
        let set = async |copy_rate, timeout| {
            let order = Order::Set { rebuild_after: None, copy_rate: NonZeroU32::new(copy_rate) };
            let given = cluster.run_on(GATEWAYS[0], async move |it: Gateway| it.order(order, timeout).await);
            given.unwrap().await.unwrap().map_err(|error| error.kind)
        };
        for member in MEMBERS {
            let frozen = cluster.impose(&[member], &[Frozen]);
            assert_eq!([set(7, 10 * SECOND).await, set(8, 10 * SECOND).await], [Ok(()); 2]);
            cluster.lift(frozen);
            // As a gateway finds one that has waited for it.
            assert_eq!(set(9, Duration::ZERO).await, Err(ErrorKind::Unavailable));
            sleep(5 * SECOND).await;
            assert_eq!(cluster.status(GATEWAYS[0]).await.unwrap().policy.copy_rate.get(), 8);
        }
    });
}

#[test]
fn every_promise_holds_while_faults_interrupt_moves() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = (20 * cores as u64).clamp(40, 100);
    let sweep = sweep(FIRST_CHANGING_SEED..FIRST_CHANGING_SEED + seeds, cores, 1);
    assert!(sweep.failures.is_empty(), "replay with `--seeds N --log`: {:#?}", sweep.failures);
    let unseen = Landmark::OF_MOVES.into_iter().filter(|&landmark| sweep.coverage.of(landmark) == 0);
    assert_eq!(Vec::from_iter(unseen), [], "the runs never came across these");
}

#[test]
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
fn every_promise_holds_while_relays_and_their_groups_move() {
    std::thread::scope(|scope| {
        for zone in ["gcd t t +t", "gc d +d t t t +t"] {
            let run = move |seed| Simulation::run(seed, Shape::new([zone; 3]), Simulation::random_script);
            scope.spawn(move || (0..6).map(run).for_each(drop));
        }
    });
}

#[test]
fn trap_3_a_batch_that_was_staged_on_a_node_that_has_left_is_staged_again() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [old, _, other, third] = DOCUMENTS;
        let held_up = cluster.impose(&[GATEWAYS[0]], &[Mute([&MEMBERS[..], &[third]].concat())]);
        let move_and_lose_the_other_stager = async {
            sleep(SECOND).await;
            cluster.remove(GATEWAYS[1], old).await.unwrap().unwrap();
            cluster.await_status(GATEWAYS[1], is_still).await;
            let stays_down = cluster.impose(&[other], &[Down]);
            cluster.lift(held_up);
            stays_down
        };
        client.timeout = 25 * SECOND;
        join(client.write(GATEWAYS[0]), move_and_lose_the_other_stager).await.0.unwrap();
        assert!(simulation.coverage().of(StagerMoved) > 0);
    });
}

#[test]
fn trap_6_the_old_node_keeps_its_files_until_two_others_have_gone_further() {
    play(async |Simulation { cluster, .. }, client| {
        let [old, new, _, third] = TERMS;
        let keeps_files = || cluster.disk(old).names().keys().any(|dir| dir.ends_with("group-0/store"));
        let _down = cluster.impose(&[third], &[Down]);
        client.write(GATEWAYS[0]).await.unwrap();
        cluster.remove(GATEWAYS[0], old).await.unwrap().unwrap();
        cluster.await_status(GATEWAYS[0], is_handed_over).await;
        cluster.hold(&[new], &[Down], 60 * SECOND).await;
        assert!(keeps_files());
        cluster.await_status(GATEWAYS[0], is_still).await;
        sleep(5 * SECOND).await;
        assert!(!keeps_files());
    });
}

#[test]
fn trap_7_a_member_that_missed_a_hand_over_does_not_go_on_counting_the_old_node() {
    play(async |Simulation { cluster, .. }, client| {
        let [old, new, _, third] = TERMS;
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let behind = MEMBERS.into_iter().find(|&member| member != leader).unwrap();
        let informed = Vec::from_iter(MEMBERS.into_iter().filter(|&member| member != behind));
        let _neither_hears_of_it = cluster.impose(&[behind, old], &Condition::apart_from(&informed));
        cluster.remove(GATEWAYS[0], old).await.unwrap().unwrap();
        cluster.await_status(GATEWAYS[0], is_handed_over).await;

        // Of the three that now count only one is left, and the old node will delete what it has once it hears.
        let _down = cluster.impose(&[new, third], &[Down]);
        let mut acknowledged = 0;
        while client.write(GATEWAYS[0]).await.is_ok() {
            acknowledged += 1;
            assert!(acknowledged <= 4, "epochs become visible on the word of a node that no longer counts");
        }
    });
}

#[test]
fn trap_7_a_gateway_that_slept_through_every_move_answers_exactly_at_its_pin() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        keep_writing(client, 5 * SECOND).await;
        let pin = client.open_pin(GATEWAYS[0], 3600 * SECOND).await.unwrap();
        let asleep = cluster.impose(&[GATEWAYS[0]], &[Frozen]);
        keep_writing(client, 120 * SECOND).await;
        for old in [DOCUMENTS[0], TERMS[0]] {
            cluster.remove(GATEWAYS[1], old).await.unwrap().unwrap();
        }
        cluster.await_status(GATEWAYS[1], is_still).await;
        assert!(simulation.coverage().of(PinCopied) > 0);

        let _only_the_new_are_left = cluster.impose(&[&DOCUMENTS[2..], &TERMS[2..]].concat(), &[Down]);
        cluster.lift(asleep);
        for _ in 0..10 {
            client.read_pinned(GATEWAYS[0], pin).await.unwrap();
        }
    });
}

#[test]
fn a_node_that_stays_dead_is_rebuilt_after_the_delay_and_not_before() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        cluster.rebuild_after(120 * SECOND).await;
        let _dead = cluster.impose(&[DOCUMENTS[0], TERMS[0]], &[Down]);
        keep_writing(client, 110 * SECOND).await;
        assert!(cluster.status(GATEWAYS[0]).await.unwrap().nodes.iter().all(|node| !node.lost));
        assert_eq!(simulation.coverage().of(CheckpointCopied), 0);

        keep_writing(client, 20 * SECOND).await;
        let _another_zone = cluster.impose(&[DOCUMENTS[2], TERMS[2]], &[Down]);
        keep_writing(client, 10 * SECOND).await;
        client.read(GATEWAYS[0]).await.unwrap();
    });
}

#[test]
fn a_move_to_a_node_that_dies_is_given_up_and_the_old_node_stays() {
    play(async |Simulation { cluster, .. }, client| {
        cluster.rebuild_after(10 * SECOND).await;
        let [old, new, other, _] = TERMS;
        let _dead = cluster.impose(&[new], &[Down]);
        cluster.remove(GATEWAYS[0], old).await.unwrap().unwrap();
        cluster.await_status(GATEWAYS[0], is_still).await;
        let _another_zone = cluster.impose(&[other], &[Down]);
        client.write(GATEWAYS[0]).await.unwrap();
    });
}

#[test]
fn what_cannot_be_spared_is_not_removed() {
    play(async |Simulation { cluster, .. }, _| {
        cluster.remove(GATEWAYS[0], TERMS[1]).await.unwrap().unwrap();
        for node in [MEMBERS[0], TERMS[0], DOCUMENTS[2]] {
            assert_eq!(cluster.remove(GATEWAYS[0], node).await.unwrap().unwrap_err().kind, ErrorKind::IllegalArgument);
        }
    });
}

#[test]
fn a_damaged_node_that_was_removed_between_two_incarnations_says_that_it_was_removed() {
    let [gateway, damaged, spare] = [0, 2, 3];
    for seed in 0..4 {
        let shape = Shape::new(["g c dt +dt", "g c dt", "g c dt"]).with_sets(1);
        Simulation::run(seed, shape, async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            client.write(gateway).await.unwrap();
            let members = cluster.shape.coordinators();
            let peers = cluster.shape.except(&[&members[..], &[gateway, damaged]].concat());
            let cannot_copy = cluster.impose(&[damaged], &Condition::apart_from(&peers));
            cluster.tamper(damaged).flip_bit(|path| path.contains("group-0/log/")).unwrap();
            let is_damaged = |node: &NodeStatus| matches!(&node.state, Failed(why) if why.contains("is damaged"));
            cluster.await_status(gateway, |status| status.nodes.iter().any(is_damaged)).await;

            let cannot_register = cluster.impose(&[damaged], &Condition::apart_from(&members));
            let failing = cluster.impose(&[damaged], &[SyncsFailing]);
            client.write(gateway).await.unwrap();
            cluster.switch_on(spare);
            assert!(cluster.comes_to_serve(spare).await);
            cluster.remove(gateway, damaged).await.unwrap().unwrap();
            cluster.await_status(gateway, |status| status.nodes.iter().all(|node| node.member.name != "a2")).await;
            assert!(simulation.coverage().of(DiskFailed) > 0);

            [cannot_copy, cannot_register, failing].into_iter().for_each(|fault| cluster.lift(fault));
            cluster.await_serving().await;
            assert!(cluster.is_off(damaged));
        });
    }
}

/// No group can catch up while the partitions lack their majorities.
#[test]
fn a_groups_move_gives_way_to_the_rebuild_of_partitions_that_it_waits_for() {
    let (gateway, absent, dead, added) = (0, 3, 5, 6);
    let shape = Shape::new(["gc dt", "gc dt", "gc dt +dt"]).with_sets(4);
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(gateway).await.unwrap();
        let status = cluster.status(gateway).await.unwrap();
        let mut members = status.nodes.into_iter().map(|node| node.member);
        let name = members.find(|it| it.zone == "c" && it.roles.terms).unwrap().name;
        cluster.rebuild_after(30 * SECOND).await;
        let _outage = cluster.impose(&[absent, dead], &[Down]);
        sleep(5 * SECOND).await;
        cluster.switch_on(added);
        cluster
            .await_status(gateway, |it| it.nodes.iter().any(|it| it.member.name == name && it.holds.is_empty()))
            .await;
        client.write(gateway).await.unwrap();
    });
}

/// Zone a has three nodes for one partition. The one that would get it next is in some condition when its holder is removed.
fn remove_beside_an_unfit_node(condition: impl Fn(&Simulation) -> Condition) {
    let [holder, unfit, sound] = [1, 2, 3];
    Simulation::run(0, Shape::new(["gct d +d +d", "gcdt", "gcdt"]).with_sets(1), async |simulation| {
        let cluster = &simulation.cluster;
        for node in [unfit, sound] {
            cluster.switch_on(node);
            cluster.await_serving().await;
        }
        let _unfit = cluster.impose(&[unfit], &[condition(simulation)]);
        cluster.strike(unfit).kill();
        sleep(2 * SECOND).await;
        cluster.remove(0, holder).await.unwrap().unwrap();
        let has_it = |node: &NodeStatus| node.member.name == "a3" && !node.holds.is_empty();
        cluster.await_status(0, |status| status.nodes.iter().any(has_it)).await;
    });
}

#[test]
fn a_removal_does_not_wait_for_a_dead_node_if_another_can_take_the_replica() {
    remove_beside_an_unfit_node(|_| Down);
}

#[test]
fn nor_for_one_whose_disk_fails() {
    remove_beside_an_unfit_node(|_| SyncsFailing);
}

#[test]
fn a_replica_is_not_handed_to_a_node_that_cannot_be_called() {
    remove_beside_an_unfit_node(|it| Condition::AddressTaken { by: 0, misled: it.cluster.shape.except(&[]) });
}

#[test]
fn a_replica_is_handed_over_while_a_load_keeps_every_replica_behind() {
    move_under_a_load(|roles| roles.documents);
}

#[test]
fn a_replica_catches_up_over_slow_links() {
    move_under_a_load(|roles| roles.terms);
}

/// No limit is shrunk, or a round trip would bring only one or two epochs.
fn move_under_a_load(has_slow_links: fn(Roles) -> bool) {
    Simulation::run(
        0,
        Shape::new(["gc d t +t", "gc d t", "gc d t"]).with_sets(1).with_memory(1 << 30),
        async |simulation| {
            let cluster = &simulation.cluster;
            cluster.switch_on(3);
            cluster.await_serving().await;
            let _slow = cluster.impose(&cluster.shape.having(has_slow_links), &[Condition::SlowNetwork(SECOND / 5)]);
            let load = async {
                loop {
                    let write = Write { action: Action::Index("{}".into()), ..Write::reissue("load", "1".into()) };
                    let write = Write { expect: Expect::Nothing, ..write };
                    drop(
                        cluster.run_on(0, |gateway| async move { gateway.write(vec![write], None, 5 * SECOND).await }),
                    );
                    sleep(SECOND / 20).await;
                }
            };
            let change = async {
                sleep(2 * SECOND).await;
                cluster.remove(0, 2).await.unwrap().unwrap();
                let began = Instant::now();
                cluster.await_status(0, is_handed_over).await;
                assert!(began.elapsed() < 15 * SECOND, "it took {:?}", began.elapsed());
            };
            tokio::select! {
                biased;
                () = change => {}
                () = load => {}
            }
        },
    );
}

#[test]
fn a_node_leaves_by_one_order_though_an_earlier_one_is_refused_meanwhile() {
    play(async |Simulation { cluster, .. }, _| {
        let (cut_off, node) = (GATEWAYS[0], DOCUMENTS[0]);
        // Its calls lead to a node that turns them down, so it knows that the order went nowhere.
        let cut = cluster.impose(&MEMBERS, &[Condition::AddressTaken { by: TERMS[0], misled: vec![cut_off] }]);
        cluster.strike(cut_off).kill();
        sleep(SECOND).await;
        let (refused, taken) = join(cluster.remove(cut_off, node), cluster.remove(GATEWAYS[1], node)).await;
        assert_eq!((refused.unwrap().unwrap_err().kind, taken), (ErrorKind::Unavailable, Some(Ok(()))));
        cluster.lift(cut);
        cluster.await_status(GATEWAYS[1], |_| cluster.is_off(node)).await;
    });
}
