//! A member whose disk no peer vouches for. It may be a copy's, or the peer may be a machine that was replaced.

use super::{DECADES, Members, SECOND, ZONES, cut, play, play_with};
use epochal_compat::{ClusterVersion, Supported};
use epochal_platform::sim::DiskCopy;
use epochal_sim::PREVIOUS_BUILD;
use tokio::time::sleep;

const WITHOUT_STAMPS: Supported = PREVIOUS_BUILD;
const WITH_STAMPS: [Supported; 2] = [Supported { newest: ClusterVersion::V10, ..Supported::BUILD }, Supported::BUILD];

impl Members {
    /// Lets machines reach only those on their side. The name `c` leads to the successor on the side that has it.
    fn part(&self, sides: &[&[&str]]) {
        self.world.heal();
        for (place, side) in sides.iter().enumerate() {
            cut(&self.world, side, &sides[place + 1..].concat());
            side.iter().filter(|_| side.contains(&"new")).for_each(|asker| self.world.misdirect(asker, "c", "new"));
        }
    }

    /// Vacates the seat of a1, and replaces c1 while it runs. Then b1 and the successor create `shop`, and go on for so many seconds.
    async fn replace_beside_a_vacant_seat(&mut self, seconds: u32) {
        self.world.machine("new");
        self.part(&[&["b", "c"], &["a", "new"]]);
        sleep(10 * SECOND).await;
        self.part(&[&["b", "new"], &["a"], &["c"]]);
        // What is sent before the connections have ended would tell the old machine of its successor, once the cut heals.
        sleep(5 * SECOND).await;
        self.machines[2] = "new";
        self.start(2, false);
        sleep(10 * SECOND).await;
        self.gateway(1).create("shop").await.unwrap();
        sleep(seconds * SECOND).await;
    }

    async fn assert_shop_is_never_denied(&self) {
        for seat in [0, 1].repeat(10) {
            sleep(SECOND).await;
            assert_ne!(self.gateway(seat).sees("shop").await, Ok(false));
        }
    }

    async fn assert_obstacle(&self, seat: usize, words: &str) {
        let obstacles = self.gateway(seat).run(|it| async move { it.status().await.obstacles }).await;
        assert!(obstacles.iter().any(|it| it.contains(words)), "{obstacles:?}");
    }

    /// Turns the replaced machine off, and restarts nothing that runs.
    async fn go_on_with_the_successor(&mut self) {
        self.world.machine("c").kill();
        self.part(&[&["a", "b", "new"]]);
        if !self.world.machine("new").is_running() {
            self.start(2, false);
        }
        self.await_serving("once the replaced machine was off").await;
        assert_eq!(self.gateway(0).sees("shop").await, Ok(true));
    }
}

#[derive(Clone, Copy)]
enum Mishap {
    None,
    MissingStamp,
    DamagedStamp,
    FullDisk,
}

/// The successor dies, and b1 restarts beside a1 and the replaced machine. So its log is the only whole one.
async fn restart_with_the_only_whole_log(members: &mut Members, mishap: Mishap) {
    let b = members.world.machine("b");
    [members.world.machine("new"), b.clone()].iter().for_each(|machine| machine.kill());
    match mishap {
        Mishap::None => {}
        Mishap::MissingStamp => {
            let dir = b.boot().dir();
            dir.remove("stamp").and_then(|()| dir.sync()).unwrap();
        }
        Mishap::DamagedStamp => assert!(b.flip_bit(|name| name.ends_with("stamp")).is_some()),
        Mishap::FullDisk => b.set_disk_room(Some(0)),
    }
    members.part(&[&["a", "b", "c"]]);
    members.start(1, false);
    members.assert_shop_is_never_denied().await;
    b.set_disk_room(None);
    members.assert_shop_is_never_denied().await;
}

/// After 400 seconds the two logs no longer overlap, and only the eras show that they are of one history.
#[test]
fn a_member_with_the_only_whole_log_keeps_it_and_serves_beside_the_replaced_machine() {
    use Mishap::*;
    let [ten, newest] = WITH_STAMPS;
    let stamps = [(ten, 400, None), (ten, 0, MissingStamp), (newest, 0, DamagedStamp), (newest, 5, FullDisk)];
    for (build, seconds, mishap) in stamps.into_iter().chain([(WITHOUT_STAMPS, 0, None), (WITHOUT_STAMPS, 0, FullDisk)])
    {
        play_with(build, async |members| {
            members.world.shrink_limits(if seconds > 100 { 200 } else { 1 });
            members.replace_beside_a_vacant_seat(seconds).await;
            restart_with_the_only_whole_log(members, mishap).await;
            assert_eq!(members.gateway(0).sees("shop").await, Ok(true));
            members.go_on_with_the_successor().await;
        });
    }
}

#[test]
fn where_nothing_tells_a_replaced_machine_from_a_copy_the_member_waits_and_keeps_its_log() {
    play_with(WITHOUT_STAMPS, async |members| {
        members.replace_beside_a_vacant_seat(400).await;
        restart_with_the_only_whole_log(members, Mishap::None).await;
        members.assert_obstacle(1, "a machine that was replaced long ago").await;
        members.go_on_with_the_successor().await;
    });
}

#[test]
fn a_member_that_restarts_beside_the_replaced_machine_alone_does_not_go_back_to_its_vacancy() {
    for build in WITH_STAMPS.into_iter().chain([WITHOUT_STAMPS]) {
        play_with(build, async |members| {
            members.replace_beside_a_vacant_seat(0).await;
            members.part(&[&["a", "b", "new"], &["c"]]);
            members.await_serving("once a1 is back").await;
            let b = members.world.machine("b");
            let dir = b.boot().dir();
            dir.remove("stamp").and_then(|()| dir.sync()).unwrap();
            members.part(&[&["a", "new"], &["b", "c"]]);
            members.start(1, false);
            members.assert_shop_is_never_denied().await;
            assert_eq!(members.gateway(1).leader().await, None);
            members.go_on_with_the_successor().await;
        });
    }
}

#[test]
fn a_copys_disk_beside_a_vacant_seat_stops_the_cluster_and_takes_no_log() {
    for (build, is_third_back) in [WITH_STAMPS[0], WITHOUT_STAMPS].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        play_with(build, async |members| {
            let world = members.world.clone();
            world.machine("c").kill();
            sleep(10 * SECOND).await;
            // Without tokens, a copy that could reach its original would refuse to start.
            cut(&world, &["x", "y", "z"], &ZONES);
            let copies = super::let_a_copy_get_ahead(members).await;
            copies.machines.iter().for_each(|machine| world.machine(machine).kill());
            members.gateway(1).create("shop").await.unwrap();
            world.machine("a").kill();
            let own = world.machine("a").copy_disk();
            world.machine("a").restore_disk(&world.machine("x").copy_disk());
            if is_third_back {
                members.start(2, false);
                sleep(SECOND).await;
            }
            members.start(0, false);
            members.assert_shop_is_never_denied().await;
            members.assert_obstacle(1, "may lack what the one at b:9300 has applied").await;

            world.machine("a").restore_disk(&own);
            [0, 2].into_iter().for_each(|seat| members.start(seat, false));
            members.await_serving("with the right disk").await;
            assert_eq!(
                [members.gateway(0).sees("shop").await, members.gateway(0).sees("copy").await],
                [Ok(true), Ok(false)]
            );
        });
    }
}

/// b1 claims its seat twice with the replaced machine, on a disk that takes nothing else. Then that disk goes back to before those claims.
#[test]
fn claims_that_an_older_disk_has_forgotten_hide_no_fork_while_its_clock_is_right() {
    play_with(Supported::BUILD, async |members| {
        let b = members.world.machine("b");
        members.replace_beside_a_vacant_seat(0).await;
        b.kill();
        let older = b.copy_disk();
        let restart = async |members: &mut Members| {
            members.start(1, false);
            b.set_wall_clock(DECADES + members.world.elapsed(), 1);
            sleep(15 * SECOND).await;
        };
        members.part(&[&["b", "c"], &["a"], &["new"]]);
        b.set_disk_room(Some(0));
        restart(members).await;
        restart(members).await;

        b.set_disk_room(None);
        b.restore_disk(&older);
        members.part(&[&["b", "new"], &["a"], &["c"]]);
        restart(members).await;
        members.part(&[&["a", "b", "new"], &["c"]]);
        members.await_serving("once a1 is back").await;

        members.part(&[&["b", "new"], &["a", "c"]]);
        members.gateway(1).create("later").await.unwrap();
        sleep(15 * SECOND).await;
        assert_ne!(members.gateway(0).sees("later").await, Ok(false));
        assert_eq!(members.gateway(0).leader().await, None);
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    VoterRestarts,
    VoterIsCutOff,
    CopyHasVacatedTheVoter,
}

#[test]
fn nor_does_a_copys_disk_make_a_majority_with_the_member_that_returns_to_the_vacant_seat() {
    for twist in [Twist::VoterRestarts, Twist::VoterIsCutOff, Twist::CopyHasVacatedTheVoter] {
        play_with(Supported::BUILD, async |members| {
            let world = members.world.clone();
            world.machine("c").kill();
            sleep(10 * SECOND).await;
            let copies = super::let_a_copy_get_ahead(members).await;
            if twist == Twist::CopyHasVacatedTheVoter {
                world.machine("y").kill();
                sleep(5 * SECOND).await;
            }
            copies.machines.iter().for_each(|machine| world.machine(machine).kill());
            members.gateway(1).create("shop").await.unwrap();
            sleep(4 * SECOND).await;
            world.machine("a").kill();
            let own = world.machine("a").copy_disk();
            world.machine("a").restore_disk(&world.machine("x").copy_disk());
            if twist == Twist::VoterRestarts {
                members.start(1, false);
            }
            for seat in [2, 0] {
                members.start(seat, false);
                sleep(3 * SECOND).await;
            }
            if twist == Twist::VoterIsCutOff {
                members.part(&[&["a", "c"], &["b"]]);
                sleep(10 * SECOND).await;
                world.heal();
            }
            members.assert_shop_is_never_denied().await;

            world.machine("a").restore_disk(&own);
            members.start(0, false);
            members.await_serving("with the right disk").await;
            assert_eq!(members.gateway(2).sees("shop").await, Ok(true));
        });
    }
}

/// Beside the vacant seat of c1, a1 gets its disk from a copy that has vacated the seat of b1. That alone has `shop`.
async fn let_a_copy_vacate_the_voter(members: &mut Members) -> DiskCopy {
    let world = members.world.clone();
    world.machine("c").kill();
    sleep(10 * SECOND).await;
    // Without tokens, a copy that could reach its original would refuse to start.
    cut(&world, &["x", "y", "z"], &ZONES);
    let copies = super::let_a_copy_get_ahead(members).await;
    world.machine("y").kill();
    sleep(10 * SECOND).await;
    copies.machines.iter().for_each(|machine| world.machine(machine).kill());
    members.gateway(1).create("shop").await.unwrap();
    sleep(4 * SECOND).await;
    world.machine("a").kill();
    let own = world.machine("a").copy_disk();
    world.machine("a").restore_disk(&world.machine("x").copy_disk());
    own
}

/// The two that run are just as they would be in the copy, had c1 been given an older disk there. So they wait.
#[test]
fn nor_does_one_whose_log_has_vacated_the_seat_of_a_voter_that_is_down() {
    for (build, is_frozen) in [Supported::BUILD, WITHOUT_STAMPS].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        play_with(build, async |members| {
            let (own, b) = (let_a_copy_vacate_the_voter(members).await, members.world.machine("b"));
            if is_frozen {
                b.freeze()
            } else {
                b.kill()
            }
            [2, 0].into_iter().for_each(|seat| members.start(seat, false));
            for seat in [0, 2].repeat(20) {
                sleep(SECOND).await;
                assert_ne!(members.gateway(seat).sees("shop").await, Ok(false));
            }
            members.assert_obstacle(2, "has this seat vacant").await;
            if is_frozen {
                b.thaw()
            } else {
                members.start(1, false)
            }
            members.assert_shop_is_never_denied().await;

            members.world.machine("a").restore_disk(&own);
            members.start(0, false);
            members.await_serving("with the right disk").await;
            assert_eq!(members.gateway(2).sees("shop").await, Ok(true));
        });
    }
}

/// The voter's log is the better one, so it has nothing against the copy's.
#[test]
fn nor_if_the_voter_dies_once_the_others_have_been_vetted() {
    play(async |members| {
        let (own, world) = (let_a_copy_vacate_the_voter(members).await, members.world.clone());
        let stray = world.machine("a").copy_disk();
        world.machine("a").restore_disk(&own);
        for _ in 0..8 {
            (0..2).for_each(|seat| members.start(seat, false));
            sleep(10 * SECOND).await;
        }
        let own = world.machine("a").copy_disk();
        world.machine("a").restore_disk(&stray);
        // Neither gets as far as the voter's log.
        members.part(&[&["a", "b"], &["c"]]);
        [2, 0].into_iter().for_each(|seat| members.start(seat, false));
        sleep(SECOND / 2).await;
        members.part(&[&["c", "b"], &["a"]]);
        sleep(2 * SECOND).await;
        world.machine("b").kill();
        world.heal();
        for seat in [0, 2].repeat(20) {
            sleep(SECOND).await;
            assert_ne!(members.gateway(seat).sees("shop").await, Ok(false));
        }
        world.machine("a").restore_disk(&own);
        (0..2).for_each(|seat| members.start(seat, false));
        members.await_serving("with the right disk").await;
        assert_eq!(members.gateway(2).sees("shop").await, Ok(true));
    });
}

#[test]
fn an_older_disk_that_looks_just_so_waits_for_the_third_member_or_gives_way_to_an_empty_one() {
    for is_emptied in [false, true] {
        play(async |members| {
            let (world, b) = (members.world.clone(), members.world.machine("b"));
            let older = b.copy_disk();
            members.start(1, false);
            members.await_serving("after a restart").await;
            world.machine("c").kill();
            members.gateway(0).create("shop").await.unwrap();
            sleep(5 * SECOND).await;
            b.restore_disk(&older);
            (0..2).for_each(|seat| members.start(seat, false));
            members.assert_shop_is_never_denied().await;
            members.assert_obstacle(0, "has this seat vacant").await;
            if is_emptied {
                b.wipe();
            }
            members.start(if is_emptied { 1 } else { 2 }, false);
            sleep(15 * SECOND).await;
            assert_eq!(members.gateway(1).sees("shop").await, Ok(true));
        });
    }
}
