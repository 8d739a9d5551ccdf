//! Members of the coordinator that change their addresses. With the right seeds, they must always meet again.

mod leftovers;
mod stopping;
mod vetting;

use epochal_compat::Supported;
use epochal_gateway::{Gateway, ReadOptions, Work};
use epochal_model::{Epoch, Error, Member, NodeState, Roles, Schema, Size};
use epochal_node::{Config, Node};
use epochal_platform::{Host, sim::World};
use epochal_sim::PREVIOUS_BUILD;
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const ZONES: [&str; 3] = ["a", "b", "c"];
const SECOND: Duration = Duration::from_secs(1);
const DECADES: Duration = Duration::from_secs(1 << 30);
const PATIENCE: Duration = Duration::from_secs(30);

/// Three members, each at first on a machine that is named after its zone.
struct Members {
    world: World,
    machines: [&'static str; 3],
    seeds: [String; 3],
    build: Supported,
    hosts: [Option<Host>; 3],
    nodes: [Arc<Mutex<Option<Arc<Node>>>>; 3],
}

impl Members {
    fn on(world: World, machines: [&'static str; 3], build: Supported) -> Members {
        let seeds = machines.map(|machine| format!("{machine}:9300"));
        Members { world, machines, seeds, build, hosts: Default::default(), nodes: Default::default() }
    }

    fn start(&mut self, seat: usize, is_founder: bool) {
        self.start_with(seat, is_founder, false);
    }

    fn start_with(&mut self, seat: usize, is_founder: bool, takes_back: bool) {
        let roles = Roles { gateway: true, coordinator: true, documents: true, terms: true };
        let (zone, address) = (ZONES[seat], &self.seeds[seat]);
        let config = Config {
            member: Member { name: format!("{zone}1"), zone: zone.into(), address: address.clone(), roles },
            listen: address.clone(),
            seeds: self.seeds.to_vec(),
            found: is_founder.then_some(Size { nodes: 3, partitions: None, groups: None, origin: Epoch(0) }),
            without: None,
            takes_back,
        };
        self.nodes[seat] = Arc::default();
        let (host, node) =
            (self.world.machine(self.machines[seat]).boot().with_versions(self.build), self.nodes[seat].clone());
        // No story may rest on a wall clock, so they all run backwards.
        self.world.machine(self.machines[seat]).set_wall_clock(DECADES - self.world.elapsed(), -1);
        let process = host.clone();
        let start = async move {
            let started = Node::start(&process, config).await.unwrap();
            *node.lock() = Some(started);
        };
        host.spawn(start).detach();
        self.hosts[seat] = Some(host);
    }

    fn gateway(&self, seat: usize) -> Process {
        Process(self.hosts[seat].clone().unwrap(), self.nodes[seat].lock().as_ref().unwrap().gateway().unwrap())
    }

    async fn await_serving(&self, when: &str) {
        let serves = |node: &Arc<Node>| node.health().state == NodeState::Serving;
        let all_serve = async {
            while !self.nodes.iter().all(|node| node.lock().as_ref().is_some_and(serves)) {
                sleep(SECOND / 10).await;
            }
        };
        timeout(PATIENCE, all_serve).await.unwrap_or_else(|_| panic!("the members did not meet {when}"));
    }

    /// The others go on running, and get the new seeds at their next start.
    async fn replace(&mut self, seat: usize, port: u16) {
        self.world.machine(ZONES[seat]).wipe();
        self.seeds[seat] = format!("{}:{port}", ZONES[seat]);
        // Only going back to the founder's address takes the operator's word.
        self.start_with(seat, false, port == 9300);
        self.await_serving("after a replacement").await;
    }

    async fn cut_power(&mut self) {
        ZONES.iter().for_each(|zone| self.world.machine(zone).power_cut());
        for seat in 0..3 {
            sleep(self.world.below(3) as u32 * SECOND / 2).await;
            self.start(seat, false);
        }
        self.await_serving("after a power cut").await;
    }

    /// An idle cluster's log grows by an epoch a second.
    async fn await_snapshot(&self) {
        sleep(60 * SECOND).await;
    }
}

/// A gateway, which stays in reach of the test once its node has been replaced.
struct Process(Host, Gateway);

impl Process {
    async fn run<F: Future<Output: Send> + Send + 'static>(&self, call: impl FnOnce(Gateway) -> F) -> F::Output {
        let ((sender, outcome), call) = (tokio::sync::oneshot::channel(), call(self.1.clone()));
        self.0.spawn(async move { drop(sender.send(call.await)) }).detach();
        outcome.await.unwrap()
    }

    async fn create(&self, index: &'static str) -> Result<(), Error> {
        self.run(|it| async move { it.create_index(index, 2, Schema::default(), 10 * SECOND).await.map(drop) }).await
    }

    async fn sees(&self, index: &'static str) -> Result<bool, Error> {
        let options = ReadOptions { min_epoch: None, pin: None, timeout: 5 * SECOND };
        let read = move |reader: epochal_gateway::Reader| async move { Ok(reader.index(index).is_ok()) };
        self.run(|it| async move { Ok(it.read(options, read).await?.value) }).await
    }

    async fn leader(&self) -> Option<String> {
        self.run(|it| async move { it.status().await.leader }).await
    }
}

fn play(story: impl AsyncFn(&mut Members)) {
    play_with(Supported::BUILD, story);
}

fn play_with(build: Supported, story: impl AsyncFn(&mut Members)) {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let log = || {
                tracing::subscriber::set_default(
                    tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG).with_test_writer().finish(),
                )
            };
            let _logging = std::env::var_os("STORY_LOG").map(|_| log());
            world.shrink_limits(200);
            let mut members = Members::on(world, ZONES, build);
            (0..3).for_each(|seat| members.start(seat, true));
            members.await_serving("to found the cluster").await;
            members.await_snapshot().await;
            story(&mut members).await;
        });
    }
}

#[test]
fn members_that_were_replaced_since_the_last_snapshot_meet_after_a_power_cut() {
    play(async |members| {
        members.replace(1, 9301).await;
        members.replace(2, 9302).await;
        members.cut_power().await;
    });
}

#[test]
fn members_meet_though_the_last_snapshot_says_that_their_machines_have_been_replaced() {
    play(async |members| {
        members.replace(1, 9301).await;
        members.replace(2, 9302).await;
        members.await_snapshot().await;
        members.replace(1, 9300).await;
        members.replace(2, 9300).await;
        members.cut_power().await;
    });
}

#[test]
fn members_that_all_move_while_they_are_down_meet_at_their_new_addresses() {
    play(async |members| {
        for port in [9301, 9302, 9300] {
            members.seeds = ZONES.map(|zone| format!("{zone}:{port}"));
            members.cut_power().await;
        }
    });
}

#[test]
fn a_copy_of_a_cluster_serves_beside_the_original_and_does_not_join_it() {
    play(async |members| {
        let (world, machines) = (members.world.clone(), ["x", "y", "z"]);
        ZONES.iter().for_each(|zone| world.machine(zone).kill());
        for (copy, zone) in machines.iter().zip(ZONES) {
            world.machine(copy).restore_disk(&world.machine(zone).copy_disk());
        }
        members.cut_power().await;
        members.gateway(0).create("original").await.unwrap();

        world.machine("b").kill();
        let mut copies = Members::on(world, machines, members.build);
        (0..3).for_each(|seat| copies.start(seat, false));
        sleep(10 * SECOND).await;
        members.start(1, false);
        members.await_serving("beside a copy").await;
        for (seat, index) in ["copy-a", "copy-b", "copy-c"].into_iter().enumerate() {
            copies.gateway(seat).create(index).await.unwrap();
            assert_eq!(copies.gateway(seat).sees("original").await, Ok(false));
            for seat in 0..3 {
                assert_eq!(members.gateway(seat).sees(index).await, Ok(false));
            }
        }

        ZONES.iter().for_each(|zone| members.world.machine(zone).kill());
        (0..3).for_each(|seat| copies.start(seat, false));
        copies.await_serving("once the original was stopped").await;
        members.cut_power().await;
        assert_eq!(copies.gateway(1).sees("original").await, Ok(false));
    });
}

/// Copies the running cluster. The copy is restarted a few times, so that its log is of a later term than the original's.
async fn let_a_copy_get_ahead(members: &Members) -> Members {
    let (world, machines) = (members.world.clone(), ["x", "y", "z"]);
    for (copy, zone) in machines.iter().zip(ZONES) {
        world.machine(copy).restore_disk(&world.machine(zone).copy_disk());
    }
    let mut copies = Members::on(world, machines, members.build);
    for _ in 0..4 {
        (0..3).for_each(|seat| copies.start(seat, false));
        copies.await_serving("as a copy").await;
    }
    copies.gateway(0).create("copy").await.unwrap();
    copies
}

#[test]
fn a_members_disk_from_a_copy_does_not_replace_the_originals_log() {
    play(async |members| {
        let (world, _copies) = (members.world.clone(), let_a_copy_get_ahead(members).await);
        for (index, restarted) in [("warm", 0..1), ("cold", 0..3)] {
            members.gateway(1).create(index).await.unwrap();
            world.machine("a").restore_disk(&world.machine("x").copy_disk());
            restarted.clone().for_each(|seat| members.start(seat, false));
            sleep(15 * SECOND).await;
            assert_ne!(members.gateway(1).sees(index).await, Ok(false));
            assert!(members.gateway(0).sees(index).await.is_err());
            assert!(restarted.len() == 3 || members.gateway(1).create("meanwhile").await.is_ok());

            world.machine("a").wipe();
            members.cut_power().await;
            assert_eq!(
                [members.gateway(0).sees(index).await, members.gateway(0).sees("copy").await],
                [Ok(true), Ok(false)]
            );
        }
    });
}

/// Gives a1 its disk from a copy that ran the last release, which keeps no stamp, so not even an address gives it away. By the
/// original's `lead` in seconds, that ends beyond the original's last epoch, above its horizon, or below.
async fn take_in_a_disk_of_version_9(members: &mut Members, lead: i32, restarted: Range<usize>) {
    let world = members.world.clone();
    ZONES.iter().for_each(|zone| world.machine(zone).kill());
    let copies = let_a_copy_get_ahead(members).await;
    sleep(lead.min(0).unsigned_abs() * SECOND).await;
    copies.machines.iter().for_each(|machine| world.machine(machine).kill());
    members.cut_power().await;
    members.gateway(1).create("shop").await.unwrap();
    sleep(lead.max(0) as u32 * SECOND).await;

    let dir = world.machine("x").boot().dir();
    dir.remove("stamp").and_then(|()| dir.sync()).unwrap();
    world.machine("a").restore_disk(&world.machine("x").copy_disk());
    restarted.for_each(|seat| members.start(seat, false));
    for seat in (0..3).cycle().take(50) {
        sleep(SECOND / 5).await;
        assert_ne!(members.gateway(seat).sees("shop").await, Ok(false));
        assert_ne!(members.gateway(seat).sees("copy").await, Ok(true));
    }
}

#[test]
fn nor_does_it_before_the_upgrade_is_finished() {
    for lead in [-10, 0, 4, 8, 16, 100] {
        play_with(PREVIOUS_BUILD, async |members| {
            take_in_a_disk_of_version_9(members, lead, 0..1).await;
            members.gateway(1).create("meanwhile").await.unwrap();
            // Only a disk that no log reaches back to is copied anew.
            match members.nodes[0].lock().as_ref().unwrap().health().state {
                NodeState::Failed(reason) => assert!(reason.contains("has served in a copy"), "{reason}"),
                state => assert!(state == NodeState::Serving && lead > 10, "{state:?}"),
            }
            members.world.machine("a").wipe();
            members.cut_power().await;
            assert_eq!(members.gateway(0).sees("shop").await, Ok(true));
        });
    }
}

#[test]
fn such_a_disk_gives_no_wrong_answer_though_other_members_restart_with_it() {
    for (lead, restarted) in [(-30, 0..2), (4, 0..2), (30, 0..2), (-30, 0..3), (4, 0..3), (30, 0..3)] {
        play_with(PREVIOUS_BUILD, async |members| take_in_a_disk_of_version_9(members, lead, restarted.clone()).await);
    }
}

#[test]
fn the_cluster_comes_back_once_such_a_disk_is_gone() {
    play_with(PREVIOUS_BUILD, async |members| {
        take_in_a_disk_of_version_9(members, 4, 0..3).await;
        members.world.machine("a").wipe();
        members.cut_power().await;
    });
}

/// No member of the original has registered since the copying, so the copy's log has all of their registrations.
#[test]
fn nor_does_it_when_the_original_first_restarts() {
    play(async |members| {
        let (world, _copies) = (members.world.clone(), let_a_copy_get_ahead(members).await);
        members.gateway(1).create("shop").await.unwrap();
        sleep(4 * SECOND).await;
        world.machine("a").restore_disk(&world.machine("x").copy_disk());
        (0..3).for_each(|seat| members.start(seat, false));
        sleep(15 * SECOND).await;
        let obstacles = members.gateway(1).run(|it| async move { it.status().await.obstacles }).await;
        assert!(obstacles.iter().any(|it| it.contains("has been in a copy")), "{obstacles:?}");

        world.machine("a").wipe();
        members.cut_power().await;
        assert_eq!(members.gateway(0).sees("shop").await, Ok(true));
    });
}

#[test]
fn a_node_that_has_served_in_a_copy_is_refused_by_the_original_and_serves_nothing() {
    play(async |members| {
        let mut copies = let_a_copy_get_ahead(members).await;
        members.world.machine("a").kill();
        copies.seeds[1..].clone_from_slice(&members.seeds[1..]);
        copies.start(0, false);
        sleep(10 * SECOND).await;
        let stray = copies.gateway(0);
        assert!(stray.1.admit(Work::Write).unwrap_err().reason.contains("has registered with a copy"));
        assert!(stray.create("stray").await.is_err() && stray.sees("copy").await.is_err());
        members.start(0, false);
        members.await_serving("beside a node of the copy").await;
        for index in ["copy", "stray"] {
            assert_eq!(members.gateway(0).sees(index).await, Ok(false));
        }
    });
}

#[test]
fn a_member_that_moves_with_its_disk_is_found_by_those_that_go_on_running() {
    play(async |members| {
        for port in [9301, 9300] {
            members.seeds[1] = format!("b:{port}");
            members.start(1, false);
            members.await_serving("after a move").await;
        }
    });
}

#[test]
fn members_that_move_beside_a_vacant_seat_meet_at_their_new_addresses() {
    play(async |members| {
        for (port, moved) in (9301..).zip([&[0][..], &[1, 2], &[2], &[0, 1]]) {
            members.world.machine(ZONES[2]).kill();
            sleep(40 * SECOND).await;
            moved.iter().for_each(|&seat| members.seeds[seat] = format!("{}:{port}", ZONES[seat]));
            members.cut_power().await;
        }
    });
}

#[test]
fn a_replacement_that_cannot_be_recorded_beside_a_vacant_seat_says_so() {
    play(async |members| {
        members.world.machine("c").kill();
        sleep(40 * SECOND).await;
        members.world.machine("b").wipe();
        members.seeds[1] = "b:9301".into();
        (0..3).for_each(|seat| members.start(seat, false));
        sleep(15 * SECOND).await;
        for seat in 0..3 {
            let obstacles = members.gateway(seat).run(|it| async move { it.status().await.obstacles }).await;
            assert!(obstacles.iter().any(|it| it.contains("--without-seed b:9301 --lost-for-good")), "{obstacles:?}");
        }
        members.seeds[1] = "b:9300".into();
        members.cut_power().await;
    });
}

fn cut(world: &World, side: &[&str], others: &[&str]) {
    for (one, other) in side.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        world.cut(one, other);
        world.cut(other, one);
    }
}

/// Replaces c1 under its own address while it is only cut off. Then b1 joins the old machine behind the cut, and finds
/// that under the address again. Gives the old machine's gateway.
async fn replace_a_living_member(members: &mut Members) -> Process {
    let (world, old) = (members.world.clone(), members.gateway(2));
    world.machine("new");
    cut(&world, &["c"], &["a", "b", "new"]);
    sleep(5 * SECOND).await;
    ["a", "b"].iter().for_each(|asker| world.misdirect(asker, "c", "new"));
    members.machines[2] = "new";
    members.start(2, false);
    members.await_serving("after a replacement").await;
    world.heal();
    world.misdirect("a", "c", "new");
    cut(&world, &["b", "c"], &["a", "new"]);
    old
}

#[test]
fn a_member_that_was_replaced_while_it_was_cut_off_makes_no_read_fresh() {
    play(async |members| {
        let old = replace_a_living_member(members).await;
        members.gateway(0).create("shop").await.unwrap();
        sleep(10 * SECOND).await;
        assert_ne!(old.sees("shop").await, Ok(false));
        assert_ne!(members.gateway(1).sees("shop").await, Ok(false));
    });
}

#[test]
fn a_member_that_was_replaced_while_it_was_cut_off_elects_no_second_leader() {
    play(async |members| {
        replace_a_living_member(members).await;
        sleep(15 * SECOND).await;
        assert!(members.gateway(0).leader().await.is_some());
        assert_eq!(members.gateway(1).leader().await, None);
    });
}

#[test]
fn a_replaced_member_makes_no_read_fresh_with_one_whose_seat_was_vacant() {
    play(async |members| {
        let (world, old) = (members.world.clone(), members.gateway(2));
        world.machine("new");
        cut(&world, &["b"], &["a", "c"]);
        sleep(40 * SECOND).await;
        world.heal();
        world.misdirect("a", "c", "new");
        cut(&world, &["b", "c"], &["a", "new"]);
        members.machines[2] = "new";
        members.start(2, false);
        sleep(20 * SECOND).await;
        members.gateway(0).create("shop").await.unwrap();
        assert_ne!(old.sees("shop").await, Ok(false));
    });
}

#[test]
fn a_member_that_restarts_and_finds_the_replaced_machine_makes_no_majority_with_it() {
    play(async |members| {
        let (world, old) = (members.world.clone(), replace_a_living_member(members).await);
        world.heal();
        world.misdirect("a", "c", "new");
        cut(&world, &["c"], &["a", "new"]);
        cut(&world, &["b"], &["new"]);
        members.start(1, false);
        // With no leader in reach, it gets no further than to recover.
        world.machine("new").freeze();
        sleep(SECOND / 4).await;
        cut(&world, &["b"], &["a"]);
        world.machine("new").thaw();
        members.gateway(0).create("shop").await.unwrap();
        sleep(15 * SECOND).await;
        assert_ne!(old.sees("shop").await, Ok(false));
        assert_eq!(members.gateway(1).leader().await, None);
    });
}

#[test]
fn a_member_that_is_cut_off_just_as_a_successor_registers_makes_no_read_fresh_with_the_replaced_one() {
    for is_vacated in [false, true] {
        play(async |members| {
            let (world, old) = (members.world.clone(), members.gateway(2));
            world.machine("new");
            cut(&world, &["c"], &["a", "b", "new"]);
            sleep(if is_vacated { 5 } else { 2 } * SECOND).await;
            // Both peers answer the successor, but b1 gets no more of the log.
            cut(&world, &["a"], &["b"]);
            world.misdirect("a", "c", "new");
            members.machines[2] = "new";
            members.start(2, false);
            sleep(SECOND * 2 / 5).await;
            world.heal();
            world.misdirect("a", "c", "new");
            cut(&world, &["b", "c"], &["a", "new"]);
            sleep(40 * SECOND).await;
            members.gateway(0).create("shop").await.unwrap();
            assert_ne!(old.sees("shop").await, Ok(false));
        });
    }
}

/// Beside a vacant seat, a1 restarts on a disk that takes nothing, and with a clock that is fast, and meets the replaced machine.
#[test]
fn what_a_member_tells_a_replaced_machine_from_a_full_disk_gives_that_no_majority_later() {
    for (room, do_writes_fail) in [(Some(0), false), (None, true)] {
        play(async |members| {
            let (world, a) = (members.world.clone(), members.world.machine("a"));
            let part = |sides: &[&[&str]]| {
                world.heal();
                for (place, side) in sides.iter().enumerate() {
                    cut(&world, side, &sides[place + 1..].concat());
                    side.iter().filter(|_| side.contains(&"new")).for_each(|asker| world.misdirect(asker, "c", "new"));
                }
            };
            part(&[&["a", "c"], &["b", "new"]]);
            sleep(40 * SECOND).await;
            part(&[&["a", "new"], &["b"], &["c"]]);
            members.machines[2] = "new";
            members.start(2, false);
            sleep(15 * SECOND).await;

            part(&[&["a", "c"], &["b"], &["new"]]);
            members.start(0, false);
            a.set_wall_clock(2 * DECADES, 1);
            a.set_disk_room(room);
            a.set_disk_full(do_writes_fail);
            sleep(15 * SECOND).await;
            part(&[&["a", "new"], &["b"], &["c"]]);
            members.start(0, false);
            a.set_disk_room(None);
            a.set_disk_full(false);
            sleep(15 * SECOND).await;
            part(&[&["a", "b", "new"], &["c"]]);
            members.await_serving("once b1 is back").await;

            part(&[&["a", "new"], &["b", "c"]]);
            members.gateway(0).create("shop").await.unwrap();
            sleep(15 * SECOND).await;
            assert_ne!(members.gateway(1).sees("shop").await, Ok(false));
            assert_eq!(members.gateway(1).leader().await, None);
        });
    }
}

/// Replaces c1 under its own address, and then starts the old machine again, while the new one may be frozen.
async fn boot_a_replaced_machine(members: &mut Members, is_emptied: bool, is_successor_frozen: bool) {
    let world = members.world.clone();
    world.machine("c").kill();
    let new = world.machine("new");
    ["a", "b"].iter().for_each(|asker| world.misdirect(asker, "c", "new"));
    members.machines[2] = "new";
    members.start(2, false);
    members.await_serving("after a replacement").await;
    let successor = (members.hosts[2].clone(), members.nodes[2].clone());
    if is_emptied {
        world.machine("c").wipe();
    }
    if is_successor_frozen {
        new.freeze();
    }
    members.machines[2] = "c";
    members.start(2, false);
    (members.hosts[2], members.nodes[2]) = successor;
    for _ in 0..150 {
        sleep(SECOND / 10).await;
        let state = members.nodes[2].lock().as_ref().unwrap().health().state;
        assert!(is_successor_frozen || state == NodeState::Serving, "{state:?}");
    }
    new.thaw();
}

#[test]
fn a_replaced_machine_that_boots_again_leaves_its_address_to_its_successor() {
    play(async |members| {
        let cases = [("one", false, false), ("two", false, true), ("three", true, false), ("four", true, true)];
        for (index, is_emptied, is_successor_frozen) in cases {
            boot_a_replaced_machine(members, is_emptied, is_successor_frozen).await;
            sleep(10 * SECOND).await;
            members.await_serving("beside the old machine").await;
            members.world.machine("a").kill();
            members.gateway(1).create(index).await.unwrap();
            members.start(0, false);
            members.await_serving("after a restart").await;
        }
    });
}

#[test]
fn a_replacement_moves_with_its_disk_to_the_address_of_the_machine_that_it_replaced() {
    play(async |members| {
        for others in [&[][..], &[1, 2]] {
            members.replace(0, 9301 + others.len() as u16).await;
            others.iter().for_each(|&seat: &usize| members.world.machine(ZONES[seat]).kill());
            members.seeds[0] = "a:9300".into();
            members.start_with(0, false, true);
            others.iter().for_each(|&seat| members.start(seat, false));
            members.await_serving("after a move back").await;
            members.cut_power().await;
        }
    });
}

#[test]
fn a_process_that_once_took_its_place_back_does_not_pass_for_a_later_successor() {
    for is_vacated in [false, true] {
        play(async |members| {
            let world = members.world.clone();
            members.replace(0, 9301).await;
            members.seeds[0] = "a:9300".into();
            members.start_with(0, false, true);
            members.await_serving("after a move back").await;

            let [hung, forgetful, absent, spare] = ["a", "b", "c", "spare"].map(|name| world.machine(name));
            hung.freeze();
            sleep(10 * SECOND).await;
            (members.machines[0], members.seeds[0]) = ("spare", "spare:9300".into());
            members.start(0, false);
            members.await_serving("after a second replacement").await;
            let older = forgetful.copy_disk();
            // A member that refuses connections loses its seat at once.
            if is_vacated {
                absent.kill()
            } else {
                absent.power_cut()
            }
            members.gateway(1).create("shop").await.unwrap();
            spare.power_cut();
            forgetful.power_cut();
            forgetful.restore_disk(&older);

            hung.thaw();
            members.seeds[0] = "a:9300".into();
            (1..3).for_each(|seat| members.start(seat, false));
            sleep(20 * SECOND).await;
            assert_ne!(members.gateway(1).sees("shop").await, Ok(false));
            members.seeds[0] = "spare:9300".into();
            members.start(0, false);
            members.await_serving("once the successor is back").await;
            assert_eq!(members.gateway(1).sees("shop").await, Ok(true));
        });
    }
}

#[test]
fn survivors_meet_though_a_machine_that_was_once_replaced_answers_for_the_vacant_seat() {
    play(async |members| {
        members.replace(0, 9301).await;
        members.world.machine("a").wipe();
        sleep(40 * SECOND).await;
        members.seeds[0] = "a:9300".into();
        (0..3).for_each(|seat| members.start(seat, false));
        sleep(10 * SECOND).await;
        members.gateway(1).create("shop").await.unwrap();
        members.start_with(0, false, true);
        members.await_serving("once it takes its place back").await;
    });
}
