//! A member that is asked to stop.

use super::{Members, SECOND, ZONES, play, play_with};
use epochal_compat::{ClusterVersion, Supported};
use epochal_model::NodeState;
use tokio::time::sleep;

#[test]
fn a_draining_node_does_not_pass_for_serving_but_still_counts() {
    let older = Supported { newest: ClusterVersion::V10, ..Supported::BUILD };
    for (build, state) in [(Supported::BUILD, NodeState::Draining), (older, NodeState::CatchingUp)] {
        play_with(build, async |members| {
            members.world.machine("c").kill();
            sleep(5 * SECOND).await;
            members.hosts[0].as_ref().unwrap().begin_draining();
            let status = members.gateway(1).run(|it| async move { it.status().await }).await;
            assert_eq!(status.nodes.iter().find(|it| it.member.name == "a1").unwrap().state, state);
            assert!(status.available || build == older);
            members.gateway(0).create("shop").await.unwrap();
        });
    }
}

/// The leader falls silent for good. So many milliseconds later the next member is asked to stop, while the third may stall.
async fn restart_beside_a_silent_leader(members: &mut Members, millis: u32, does_third_stall: bool) {
    let leader = members.gateway(0).leader().await.unwrap();
    let leader = ZONES.iter().position(|zone| leader.starts_with(zone)).unwrap();
    let [stopped, third] = [1, 2].map(|step| (leader + step) % 3);
    let world = members.world.clone();
    ZONES.iter().for_each(|zone| world.machine(zone).set_disk_delay(SECOND / 20));
    world.machine(ZONES[leader]).freeze();
    sleep(millis * SECOND / 1000).await;
    let node = members.nodes[stopped].lock().clone().unwrap();
    let process = members.gateway(stopped);
    let stall = async {
        if does_third_stall {
            world.machine(ZONES[third]).freeze();
            sleep(SECOND * 2 / 5).await;
            world.machine(ZONES[third]).thaw();
        }
    };
    let stop = async {
        process.run(|_| async move { node.hand_over().await }).await;
        world.machine(ZONES[stopped]).kill();
    };
    futures::future::join(stall, stop).await;
    members.start(stopped, false);
    sleep(10 * SECOND).await;
    members.gateway(third).create("shop").await.unwrap();
}

#[test]
fn a_member_that_is_asked_to_stop_during_an_election_can_come_back() {
    for millis in [100, 350, 400, 450] {
        play(async |members| restart_beside_a_silent_leader(members, millis, false).await);
    }
}

#[test]
fn so_can_one_whose_other_peer_misses_a_call_just_then() {
    play(async |members| restart_beside_a_silent_leader(members, 1000, true).await);
}
