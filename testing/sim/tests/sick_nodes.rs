//! Nodes that still run, and are of little use: the rest must get by without them, and the status must say so.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_model::ErrorKind::{PinMissing, Unavailable};
use epochal_model::{NodeState, Status};
use epochal_sim::Condition::{self, AddressTaken, Down, Frozen, Mute, Seeds, SlowDisk, SlowNetwork};
use epochal_sim::{Client, Cluster, Shape, Simulation};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];
const SECOND: Duration = Duration::from_secs(1);

fn play(story: impl AsyncFn(&Simulation)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), &story);
    }
}

#[test]
fn a_leader_that_is_slow_but_never_silent_is_replaced() {
    for delay in [130, 220] {
        play(async |simulation @ Simulation { cluster, .. }| {
            let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
            let _slow = cluster.impose(&[leader], &[SlowNetwork(Duration::from_millis(delay))]);
            sleep(2 * SECOND).await;
            let mut client = simulation.client();
            client.timeout = SECOND / 4;
            for gateway in GATEWAYS.repeat(5) {
                client.write(gateway).await.unwrap();
            }
        });
    }
}

/// The followers have an epoch's entry, but not the news of its commit, which the replicas have from the leader. A story
/// is given the leader, the followers, and a client whose gateway cannot reach the leader, from the moment of that cut.
fn after_a_missed_commit(story: impl AsyncFn(&Cluster, usize, &[usize], &mut Client)) {
    // Some of these fall between an entry and its commit.
    for moment in (10..70).step_by(10).map(Duration::from_millis) {
        play(async |simulation @ Simulation { cluster, .. }| {
            let [mut writer, mut reader] = [(); 2].map(|()| simulation.client());
            let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
            let followers = Vec::from_iter(MEMBERS.into_iter().filter(|&member| member != leader));
            let _far = cluster.impose(&followers, &[SlowNetwork(Duration::from_millis(10))]);
            writer.write(GATEWAYS[0]).await.unwrap();
            let _apart = cluster.impose(&[GATEWAYS[1]], &Condition::apart_from(&[leader]));
            reader.read(GATEWAYS[1]).await.unwrap();
            reader.timeout = SECOND / 10;

            let fail_and_read = async {
                sleep(moment).await;
                let mute = cluster.impose(&[leader], &[Mute(followers.clone())]);
                story(cluster, leader, &followers, &mut reader).await;
                cluster.lift(mute);
            };
            join(writer.write(GATEWAYS[0]), fail_and_read).await.0.unwrap();
        });
    }
}

#[test]
fn a_commit_that_both_followers_miss_makes_no_search_wait_for_the_next_leader() {
    after_a_missed_commit(async |cluster, leader, _, reader| {
        sleep(SECOND / 10).await;
        let frozen = cluster.impose(&[leader], &[Frozen]);
        reader.read(GATEWAYS[1]).await.unwrap();
        cluster.lift(frozen);
    });
}

/// The followers' disks draw the election out, so that the leader steps down long before it ends.
#[test]
fn a_commit_that_both_followers_miss_makes_no_search_wait_once_the_leader_has_stepped_down() {
    after_a_missed_commit(async |cluster, _, followers, reader| {
        let slow = cluster.impose(followers, &[SlowDisk(SECOND / 2)]);
        sleep(SECOND / 10).await;
        for _ in 0..20 {
            reader.read(GATEWAYS[1]).await.unwrap();
            sleep(SECOND / 100).await;
        }
        cluster.lift(slow);
    });
}

#[test]
fn a_search_under_an_idle_pin_needs_no_leader_and_renews_it_though_its_gateway_dies() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        let pin = client.open_pin(GATEWAYS[0], 20 * SECOND).await.unwrap();
        sleep(12 * SECOND).await;
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let _frozen = cluster.impose(&[leader], &[Frozen]);
        client.timeout = SECOND / 10;
        client.read_pinned(GATEWAYS[0], pin).await.unwrap();

        let _dead = cluster.impose(&[GATEWAYS[0]], &[Down]);
        sleep(19 * SECOND).await;
        client.timeout = SECOND;
        client.read_pinned(GATEWAYS[1], pin).await.unwrap();
    });
}

#[test]
fn a_search_under_a_pin_that_is_about_to_expire_needs_no_leader() {
    for (keep_alive, idle) in [(2 * SECOND, Duration::ZERO), (20 * SECOND, 20 * SECOND - SECOND / 10)] {
        play(async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
            let pin = client.open_pin(GATEWAYS[0], keep_alive).await.unwrap();
            sleep(idle).await;
            let _frozen = cluster.impose(&[leader], &[Frozen]);
            client.timeout = SECOND / 10;
            client.read_pinned(GATEWAYS[0], pin).await.expect("it waited for the election");
            sleep(keep_alive - SECOND / 5).await;
            client.read_pinned(GATEWAYS[1], pin).await.unwrap();
        });
    }
}

/// It goes on sealing epochs, and hears of each renewal only after its search has been answered.
#[test]
fn a_slow_leader_expires_no_pin_whose_renewal_the_other_members_hold() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let _slow = cluster.impose(&[leader], &[SlowNetwork(Duration::from_millis(70))]);
        let use_late = async |number| {
            let mut client = simulation.client();
            let pin = client.open_pin(GATEWAYS[0], 5 * SECOND).await.unwrap();
            sleep(6 * SECOND + SECOND / 50 * number).await;
            let was_open = client.read_pinned(GATEWAYS[0], pin).await.is_ok();
            sleep(4 * SECOND).await;
            assert_eq!(client.read_pinned(GATEWAYS[1], pin).await.is_ok(), was_open);
            was_open
        };
        let were_open = join_all((0..150).map(use_late)).await;
        assert!(were_open.contains(&true) && were_open.contains(&false), "the uses fall on both sides of the expiry");
    });
}

/// The members then always hold the renewal of some pin that has just been closed.
#[test]
fn a_pin_expires_in_time_while_others_are_used_and_closed_under_a_slow_leader() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let _slow = cluster.impose(&[leader], &[SlowNetwork(Duration::from_millis(15))]);
        let mut client = simulation.client();
        let abandoned = client.open_pin(GATEWAYS[0], 2 * SECOND).await.unwrap();
        let use_briefly = async |number| {
            sleep(SECOND / 50 * number).await;
            let mut client = simulation.client();
            let pin = client.open_pin(GATEWAYS[0], 20 * SECOND).await.unwrap();
            client.read_pinned(GATEWAYS[0], pin).await.unwrap();
            client.close_pin(GATEWAYS[0], pin).await.unwrap();
        };
        let come_back = async {
            sleep(7 * SECOND).await;
            assert_eq!(client.read_pinned(GATEWAYS[1], abandoned).await.unwrap_err().kind, PinMissing);
        };
        join(join_all((0..400).map(use_briefly)), come_back).await;
    });
}

#[test]
fn a_pin_expires_in_time_while_a_member_is_down() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        let _down = cluster.impose(&[MEMBERS[0]], &[Down]);
        let pin = client.open_pin(GATEWAYS[0], 2 * SECOND).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(client.read_pinned(GATEWAYS[1], pin).await.unwrap_err().kind, PinMissing);
    });
}

#[test]
fn a_renewal_that_the_members_hold_outlasts_a_power_cut() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        let pin = client.open_pin(GATEWAYS[0], 60 * SECOND).await.unwrap();
        sleep(40 * SECOND).await;
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let down = cluster.impose(&[leader], &[Down]);
        client.read_pinned(GATEWAYS[0], pin).await.unwrap();

        cluster.shape.nodes().for_each(|node| cluster.strike(node).power_cut());
        cluster.lift(down);
        sleep(50 * SECOND).await;
        client.read_pinned(GATEWAYS[1], pin).await.unwrap();

        // It is renewed once, and not again at each start.
        sleep(40 * SECOND).await;
        cluster.shape.nodes().for_each(|node| cluster.strike(node).power_cut());
        sleep(40 * SECOND).await;
        assert_eq!(client.read_pinned(GATEWAYS[1], pin).await.unwrap_err().kind, PinMissing);
    });
}

#[test]
fn a_renewal_that_the_members_hold_outlasts_a_start_at_which_their_syncs_fail() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        let pin = client.open_pin(GATEWAYS[0], 60 * SECOND).await.unwrap();
        sleep(40 * SECOND).await;
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let down = cluster.impose(&[leader], &[Down]);
        client.read_pinned(GATEWAYS[0], pin).await.unwrap();

        cluster.shape.nodes().for_each(|node| cluster.strike(node).power_cut());
        let slow = cluster.impose(&MEMBERS, &[SlowDisk(SECOND)]);
        cluster.lift(down);
        // A process that cannot read its identity exits. The renewals are read next.
        let fail_once_started = async |member| {
            while cluster.state_of(member) == NodeState::Unreachable {
                sleep(SECOND / 100).await;
            }
            cluster.hold(&[member], &[Condition::SyncsFailing], 3 * SECOND).await;
        };
        join_all(MEMBERS.map(fail_once_started)).await;
        cluster.lift(slow);
        sleep(50 * SECOND).await;
        client.read_pinned(GATEWAYS[1], pin).await.unwrap();
    });
}

#[test]
fn a_renewal_outlasts_the_disk_of_one_member_that_holds_it_though_the_other_is_then_cut_off() {
    // Some of these fall between the first one's recovery and the election.
    for moment in (1..12).map(|it| it * SECOND / 2) {
        Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            let pin = client.open_pin(GATEWAYS[0], 30 * SECOND).await.unwrap();
            sleep(25 * SECOND).await;
            let [unaware, forgetful, cut_off] = MEMBERS;
            let alone = cluster.impose(&[unaware], &Condition::apart_from(&[forgetful, cut_off, GATEWAYS[0]]));
            let apart = cluster.impose(&[forgetful], &Condition::apart_from(&[cut_off]));
            sleep(SECOND).await;
            client.read_pinned(GATEWAYS[0], pin).await.unwrap();

            // Its own request for the renewal could still arrive.
            cluster.strike(GATEWAYS[0]).power_cut();
            cluster.strike(forgetful).power_cut();
            cluster.tamper(forgetful).wipe();
            let slow = cluster.impose(&[forgetful], &[SlowDisk(SECOND / 2)]);
            let aside = cluster.impose(&[unaware], &Condition::apart_from(&[cut_off]));
            [alone, apart].into_iter().for_each(|it| cluster.lift(it));
            sleep(moment).await;
            cluster.lift(slow);
            let others = cluster.shape.except(&[cut_off]);
            cluster.hold(&[cut_off], &Condition::apart_from(&others), 15 * SECOND).await;
            cluster.lift(aside);
            cluster.await_serving().await;
            client.read_pinned(GATEWAYS[1], pin).await.unwrap();
        });
    }
}

#[test]
fn a_pin_is_closed_if_its_request_is_dropped_while_it_is_being_opened() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let slow = cluster.impose(&MEMBERS, &[SlowDisk(SECOND)]);
        let now = simulation.wall_time();
        let give_up = cluster.run_on(GATEWAYS[0], |gateway| async move {
            timeout(SECOND / 10, gateway.open_pin("listings", now, 3600 * SECOND, 5 * SECOND)).await.unwrap_err();
        });
        give_up.unwrap().await.unwrap();
        cluster.lift(slow);
        sleep(5 * SECOND).await;
        let pins = cluster.run_on(GATEWAYS[0], |gateway| async move { gateway.pins(SECOND).await.unwrap().len() });
        assert_eq!(pins.unwrap().await, Ok(0));
    });
}

#[test]
fn a_silent_member_is_not_looked_for_at_an_old_seed_that_another_may_have() {
    for shape in [Shape::new(["g c dt"; 3]), Shape::new(["g c dt"; 3]).of_previous_build()] {
        Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
            let ([reader, writer, former], [near, _, third]) = (GATEWAYS, MEMBERS);
            let _gone = cluster.impose(&[former], &[Down]);
            let _old_seeds = cluster.impose(&[reader], &[Seeds(vec![near, former, third])]);
            cluster.strike(reader).kill();
            assert!(cluster.comes_to_serve(reader).await);
            sleep(3 * SECOND).await;

            let _taken = cluster.impose(&[former], &[AddressTaken { by: near, misled: vec![reader] }]);
            let zone = cluster.shape.zone_of(near);
            let _cut = cluster.impose(&zone, &Condition::apart_from(&[3, 4, 5, 7, 8]));
            sleep(6 * SECOND).await;
            let mut client = simulation.client();
            client.write(writer).await.unwrap();
            assert_eq!(client.read(reader).await.unwrap_err().kind, Unavailable);
        });
    }
}

fn serves(status: &Status, name: &str) -> bool {
    status.nodes.iter().any(|node| node.member.name == name && node.state == NodeState::Serving)
}

#[test]
fn a_replica_that_can_call_nobody_does_not_serve_and_two_leave_no_majority() {
    play(async |Simulation { cluster, .. }| {
        let [first, second, _] = REPLICAS;
        let others = |node| cluster.shape.except(&[node, GATEWAYS[2]]);
        let _first = cluster.impose(&[first], &[Mute(others(first))]);
        sleep(10 * SECOND).await;
        let status = cluster.status(GATEWAYS[2]).await.unwrap();
        assert!(!serves(&status, "a2") && serves(&status, "b2") && status.available, "{status:#?}");

        let _second = cluster.impose(&[second], &[Mute(others(second))]);
        sleep(10 * SECOND).await;
        let status = cluster.status(GATEWAYS[2]).await.unwrap();
        assert!(!serves(&status, "b2") && !status.available, "{status:#?}");
    });
}

#[test]
fn a_member_that_cannot_reach_its_peers_does_not_serve() {
    play(async |Simulation { cluster, .. }| {
        let mute = cluster.impose(&[MEMBERS[0]], &[Mute(MEMBERS[1..].to_vec())]);
        sleep(10 * SECOND).await;
        let status = cluster.status(GATEWAYS[2]).await.unwrap();
        assert!(!serves(&status, "a1") && serves(&status, "b1") && status.available, "{status:#?}");
        cluster.lift(mute);
        cluster.await_status(GATEWAYS[2], |status| serves(status, "a1")).await;
    });
}

/// It hears its peers and applies what they commit, but neither of them could commit anything with it alone.
#[test]
fn a_member_whose_disk_hangs_does_not_serve() {
    play(async |Simulation { cluster, .. }| {
        for (member, name) in MEMBERS.into_iter().zip(["a1", "b1", "c1"]) {
            let hung = cluster.impose(&[member], &[SlowDisk(3600 * SECOND)]);
            sleep(10 * SECOND).await;
            let status = cluster.status(GATEWAYS[2]).await.unwrap();
            assert!(!serves(&status, name) && status.available, "{name} serves");
            cluster.lift(hung);
            cluster.strike(member).kill();
            cluster.await_serving().await;
        }
    });
}

/// What it then reads is from before the peer had met either new process.
#[test]
fn a_member_that_was_frozen_in_a_handshake_does_not_wait_as_long_again() {
    play(async |Simulation { cluster, .. }| {
        let [sleeper, restarted, peer] = MEMBERS;
        let silent = cluster.impose(&[peer], &[Frozen]);
        [sleeper, restarted].into_iter().for_each(|member| cluster.strike(member).kill());
        sleep(10 * SECOND).await;
        let asleep = cluster.impose(&[sleeper], &[Frozen]);
        cluster.lift(silent);
        sleep(60 * SECOND).await;
        cluster.lift(asleep);
        cluster.await_serving().await;
    });
}
