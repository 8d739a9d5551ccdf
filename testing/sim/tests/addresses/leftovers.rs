//! Machines that go on running after they were given up, and empty disks that must find their cluster beside a vacant seat.

use super::{SECOND, play, play_with};
use epochal_compat::Supported;
use epochal_sim::PREVIOUS_BUILD;
use tokio::time::sleep;

/// The pause is too short to end a connection.
#[test]
fn a_machine_that_was_replaced_during_a_pause_leaves_its_seat_and_its_callers_to_the_successor() {
    play(async |members| {
        let (world, old) = (members.world.clone(), members.world.machine("c"));
        world.machine("new");
        old.freeze();
        ["a", "b", "new"].iter().for_each(|asker| world.misdirect(asker, "c", "new"));
        members.machines[2] = "new";
        members.start(2, false);
        sleep(2 * SECOND).await;
        old.thaw();
        sleep(5 * SECOND).await;
        members.await_serving("beside the old machine").await;
        world.machine("a").kill();
        members.gateway(1).create("shop").await.unwrap();
        assert_eq!(members.gateway(2).sees("shop").await, Ok(true));
    });
}

#[test]
fn an_empty_member_joins_a_survivor_that_has_restarted_beside_a_vacant_seat() {
    for build in [Supported::BUILD, PREVIOUS_BUILD] {
        play_with(build, async |members| {
            members.world.machine("c").kill();
            sleep(10 * SECOND).await;
            members.gateway(1).create("shop").await.unwrap();
            members.world.machine("a").wipe();
            members.start(1, false);
            sleep(SECOND).await;
            members.start(0, false);
            sleep(10 * SECOND).await;
            members.gateway(1).create("later").await.unwrap();
            assert_eq!(members.gateway(0).sees("shop").await, Ok(true));
        });
    }
}

#[test]
fn the_machine_that_a_member_has_moved_from_does_not_keep_its_empty_successor_out() {
    play(async |members| {
        let (world, new) = (members.world.clone(), members.world.machine("new"));
        let mut start_at = |machine: &'static str| {
            (members.machines[1], members.seeds[1]) = (machine, format!("{machine}:9300"));
            members.start(1, false);
        };
        world.machine("b").kill();
        new.restore_disk(&world.machine("b").copy_disk());
        for machine in ["new", "b"] {
            start_at(machine);
            sleep(10 * SECOND).await;
        }
        world.machine("a").kill();
        sleep(10 * SECOND).await;
        new.wipe();
        sleep(5 * SECOND).await;
        start_at("new");
        sleep(15 * SECOND).await;
        members.gateway(2).create("shop").await.unwrap();
        assert_eq!(members.gateway(1).sees("shop").await, Ok(true));
    });
}
