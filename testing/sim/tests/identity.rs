//! Addresses that have changed hands, wrong seeds, and other clusters: no process may pass for another.

use epochal_model::{
    Action, Epoch, ErrorKind::Unavailable, Member, NodeState, Order, ReplicaSet, Roles, Schema, Size, Write,
};
use epochal_node::{Config, Node};
use epochal_platform::{Host, sim::World};
use epochal_salvage::{Survivor, read_remains};
use epochal_sim::Condition::{self, AddressTaken, Down};
use epochal_sim::{Client, Shape, Simulation};

use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::sleep;

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];

const SECOND: Duration = Duration::from_secs(1);

fn play(shape: Shape, story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..3 {
        Simulation::run(seed, shape.clone(), async |simulation| story(simulation, &mut simulation.client()).await);
    }
}

fn shape() -> Shape {
    Shape::new(["g c dt"; 3])
}

#[test]
fn a_member_at_anothers_address_is_no_majority_by_itself() {
    play(shape(), async |Simulation { cluster, .. }, client| {
        let ([reader, writer, _], [near, far, _]) = (GATEWAYS, MEMBERS);
        let _taken = cluster.impose(&[far], &[AddressTaken { by: near, misled: vec![reader] }]);
        cluster.strike(reader).kill();
        assert!(cluster.comes_to_serve(reader).await);

        let zone = cluster.shape.zone_of(near);
        let _cut = cluster.impose(&zone, &Condition::apart_from(&cluster.shape.except(&zone)));
        client.write(writer).await.unwrap();
        sleep(6 * SECOND).await;
        assert_eq!(client.read(reader).await.unwrap_err().kind, Unavailable);
    });
}

#[test]
fn a_slice_is_not_sealed_with_one_copy_that_answers_at_two_addresses() {
    for shape in [shape(), shape().of_previous_build()] {
        play(shape, async |Simulation { cluster, .. }, client| {
            let [dead, living, third] = REPLICAS;
            let away = cluster.impose(&[third], &[Down]);
            let taken = cluster.impose(&[dead], &[Down, AddressTaken { by: living, misled: GATEWAYS.into() }]);
            sleep(SECOND).await;
            // Sealed, it would have an unknown outcome, and be lost with the one disk.
            assert_eq!(client.write(GATEWAYS[0]).await.unwrap_err().kind, Unavailable);
            cluster.tamper(living).wipe();
            cluster.lift(taken);
            cluster.lift(away);
            cluster.strike(GATEWAYS[0]).kill();
        });
    }
}

#[test]
fn a_dead_node_does_not_serve_because_another_has_its_address() {
    play(Shape::new(["gc dt dt"; 3]), async |Simulation { cluster, .. }, _| {
        let _dead = cluster.impose(&[1], &[Down, AddressTaken { by: 2, misled: cluster.shape.except(&[]) }]);
        sleep(SECOND).await;
        let status = cluster.status(0).await.unwrap();
        let state_of = |name: &str| &status.nodes.iter().find(|node| node.member.name == name).unwrap().state;
        assert_eq!([state_of("a1"), state_of("a2")], [&NodeState::Unreachable, &NodeState::Serving]);
    });
}

#[test]
fn members_that_were_led_to_each_others_addresses_meet_once_the_names_are_right() {
    play(shape(), async |Simulation { cluster, .. }, client| {
        let [one, other, _] = MEMBERS;
        let swap = [(one, other), (other, one)].map(|(node, by)| {
            cluster.strike(node).kill();
            cluster.impose(&[node], &[AddressTaken { by, misled: cluster.shape.except(&[]) }])
        });
        sleep(3 * SECOND).await;
        swap.into_iter().for_each(|it| cluster.lift(it));
        cluster.await_serving().await;
        client.write(GATEWAYS[0]).await.unwrap();
    });
}

#[test]
fn a_member_that_is_its_own_only_seed_takes_no_part() {
    for shape in [shape(), shape().of_previous_build()] {
        play(shape, async |Simulation { cluster, .. }, client| {
            let member = MEMBERS[0];
            let meanwhile = async {
                sleep(3 * SECOND).await;
                let state = cluster.state_of(member);
                assert!(matches!(&state, NodeState::Failed(why) if why.contains("founded with 3 seeds")), "{state:?}");
                client.write(GATEWAYS[1]).await.unwrap();
            };
            cluster.with_seeds(member, &[member], meanwhile).await;
        });
    }
}

#[test]
fn a_gateway_does_not_take_its_only_seed_for_a_majority() {
    for shape in [shape(), shape().of_previous_build()] {
        play(shape, async |Simulation { cluster, .. }, client| {
            let (reader, seed) = (GATEWAYS[0], MEMBERS[0]);
            let meanwhile = async {
                sleep(3 * SECOND).await;
                let others = cluster.shape.except(&[reader, seed]);
                let _cut = cluster.impose(&[seed], &Condition::apart_from(&others));
                client.write(GATEWAYS[1]).await.unwrap();
                assert_eq!(client.read(reader).await.unwrap_err().kind, Unavailable);
            };
            cluster.with_seeds(reader, &[seed], meanwhile).await;
        });
    }
}

#[test]
fn a_gateway_whose_seeds_are_in_another_order_still_serves() {
    play(shape(), async |Simulation { cluster, .. }, client| {
        let [first, second, third] = MEMBERS;
        let meanwhile = async {
            sleep(3 * SECOND).await;
            assert_eq!(cluster.state_of(GATEWAYS[0]), NodeState::Serving);
            client.write(GATEWAYS[0]).await.unwrap();
        };
        cluster.with_seeds(GATEWAYS[0], &[second, third, first], meanwhile).await;
    });
}

/// Starts a node on the machine of this name.
async fn start(world: &World, machine: &str, seeds: [&str; 3]) -> Arc<Node> {
    boot(world, machine, config(machine, seeds)).await
}

async fn start_as(world: &World, machine: &str, seeds: [&str; 3], roles: Roles, nodes: usize) -> Arc<Node> {
    boot(world, machine, config_as(machine, seeds, roles, nodes)).await
}

/// A seed has every role, and any other is a gateway.
fn config(machine: &str, seeds: [&str; 3]) -> Config {
    let is_seed = seeds.contains(&machine);
    let roles = Roles { gateway: true, coordinator: is_seed, documents: is_seed, terms: is_seed };
    config_as(machine, seeds, roles, 3)
}

fn config_as(machine: &str, seeds: [&str; 3], roles: Roles, nodes: usize) -> Config {
    let address = format!("{machine}:9300");
    // `a` and `other-a` are nodes of the same name.
    let name = machine.trim_start_matches("other-");
    Config {
        member: Member { name: name.into(), zone: name[..1].into(), roles, address: address.clone() },
        listen: address,
        seeds: seeds.map(|seed| format!("{seed}:9300")).into(),
        found: roles.coordinator.then_some(Size { nodes, partitions: None, groups: None, origin: Epoch(0) }),
        without: None,
        takes_back: false,
    }
}

async fn boot(world: &World, machine: &str, config: Config) -> Arc<Node> {
    let host = world.machine(machine).boot();
    let (started, node) = oneshot::channel();
    host.clone().spawn(async move { drop(started.send(Node::start(&host, config).await.unwrap())) }).detach();
    node.await.unwrap()
}

async fn found(world: &World, seeds: [&str; 3]) -> Vec<Arc<Node>> {
    let mut nodes = Vec::new();
    for seed in seeds {
        world.machine(seed).wipe();
    }
    for seed in seeds {
        nodes.push(start(world, seed, seeds).await);
        sleep(SECOND).await;
    }
    sleep(10 * SECOND).await;
    nodes
}

async fn create(node: &Node, name: &str) -> Result<(), String> {
    let created = node.gateway().unwrap().create_index(name, 1, Schema::default(), 5 * SECOND).await;
    created.map(drop).map_err(|error| error.to_string())
}

async fn create_index(node: &Node, name: &str) {
    create(node, name).await.unwrap();
}

const SEEDS: [&str; 3] = ["a", "b", "c"];
const OTHER_SEEDS: [&str; 3] = ["other-a", "other-b", "other-c"];

#[test]
fn a_new_cluster_neither_believes_nor_admits_a_node_that_is_left_of_an_old_one() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            found(&world, SEEDS).await;
            start(&world, "left", SEEDS).await;
            sleep(100 * SECOND).await;

            let nodes = found(&world, SEEDS).await;
            create_index(&nodes[0], "shop").await;
            let left = start(&world, "left", SEEDS).await;
            sleep(5 * SECOND).await;
            assert_ne!(left.health().state, NodeState::Serving);
            assert_eq!(nodes[0].gateway().unwrap().status().await.nodes.len(), 3);
        });
    }
}

#[test]
fn an_empty_member_that_is_led_to_another_cluster_takes_neither_its_log_nor_a_place_in_it() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let others = found(&world, OTHER_SEEDS).await;
            sleep(100 * SECOND).await;
            let nodes = found(&world, SEEDS).await;
            create_index(&nodes[0], "shop").await;

            world.machine("a").wipe();
            let seat = 1 + seed as usize % 2;
            world.misdirect("a", SEEDS[seat], OTHER_SEEDS[seat]);
            let empty = start(&world, "a", SEEDS).await;
            sleep(5 * SECOND).await;
            world.heal();
            sleep(15 * SECOND).await;
            assert!(others.iter().chain([&empty]).all(|node| node.health().state == NodeState::Serving));
            let status = empty.gateway().unwrap().status().await;
            assert!(status.nodes.iter().all(|node| !node.member.address.starts_with("other-")), "{status:?}");
        });
    }
}

fn fails_with(node: &Node, words: &str) -> bool {
    matches!(node.health().state, NodeState::Failed(reason) if reason.contains(words))
}

#[test]
fn a_replaced_machine_that_comes_back_with_an_empty_disk_is_turned_away() {
    World::run(0, async |world| {
        found(&world, SEEDS).await;
        world.machine("a").wipe();
        let successor = start(&world, "other-a", ["other-a", "b", "c"]).await;
        sleep(10 * SECOND).await;
        let former = start(&world, "a", SEEDS).await;
        sleep(10 * SECOND).await;
        assert_eq!(successor.health().state, NodeState::Serving);
        assert!(fails_with(&former, "a is running at other-a:9300"));

        // It is welcome once the other is dead, on the operator's word.
        world.machine("other-a").kill();
        let former = boot(&world, "a", Config { takes_back: true, ..config("a", SEEDS) }).await;
        sleep(10 * SECOND).await;
        assert_eq!(former.health().state, NodeState::Serving);
    });
}

#[test]
fn a_replaced_machine_with_an_empty_disk_waits_for_a_successor_that_is_down() {
    World::run(0, async |world| {
        found(&world, SEEDS).await;
        world.machine("a").wipe();
        start(&world, "other-a", ["other-a", "b", "c"]).await;
        sleep(10 * SECOND).await;
        world.machine("other-a").kill();
        let former = start(&world, "a", SEEDS).await;
        sleep(60 * SECOND).await;
        let successor = start(&world, "other-a", ["other-a", "b", "c"]).await;
        sleep(10 * SECOND).await;
        assert_eq!(successor.health().state, NodeState::Serving);
        assert!(fails_with(&former, "a is running at other-a:9300"));

        // So does a data node, and even once its successor is lost.
        start_one_apart(&world, "a-data").await;
        sleep(10 * SECOND).await;
        world.machine("a-data").wipe();
        start_one_apart(&world, "other-a-data").await;
        sleep(10 * SECOND).await;
        world.machine("other-a-data").kill();
        let former = start_one_apart(&world, "a-data").await;
        sleep(320 * SECOND).await;
        let successor = start_one_apart(&world, "other-a-data").await;
        sleep(30 * SECOND).await;
        assert_eq!(successor.health().state, NodeState::Serving);
        assert!(fails_with(&former, "a-data is running at other-a-data:9300"));
    });
}

/// The disk has gone to another machine, and the first starts again without it.
#[test]
fn a_machine_that_a_node_has_moved_from_does_not_take_its_name_while_it_is_down() {
    World::run(0, async |world| {
        found(&world, SEEDS).await;
        start(&world, "g", SEEDS).await;
        sleep(SECOND).await;
        world.machine("other-g").restore_disk(&world.machine("g").copy_disk());
        world.machine("g").wipe();
        start(&world, "other-g", SEEDS).await;
        sleep(5 * SECOND).await;

        world.machine("other-g").kill();
        start(&world, "g", SEEDS).await;
        sleep(10 * SECOND).await;
        let moved = start(&world, "other-g", SEEDS).await;
        sleep(10 * SECOND).await;
        assert_eq!(moved.health().state, NodeState::Serving);

        // With its disk it may move back unasked.
        world.machine("g").restore_disk(&world.machine("other-g").copy_disk());
        world.machine("other-g").wipe();
        let back = start(&world, "g", SEEDS).await;
        sleep(10 * SECOND).await;
        assert_eq!(back.health().state, NodeState::Serving);
    });
}

/// At its own address or a new one it needs nobody's word, and at one that it has moved from only the operator's.
#[test]
fn a_node_that_has_moved_gets_its_name_back_when_it_loses_its_disk() {
    for (seed, (first, second)) in (0..).zip([("c", "other-c"), ("c-data", "other-c-data")]) {
        World::run(seed, async |world| {
            let start_at = |name: &'static str, takes_back| {
                let is_seed = name.ends_with('c');
                let roles = Roles { gateway: true, coordinator: is_seed, documents: !is_seed, terms: !is_seed };
                let seeds = if is_seed { ["a", "b", name] } else { SEEDS };
                boot(&world, name, Config { takes_back, ..config_as(name, seeds, roles, 6) })
            };
            start_apart(&world, SEEDS).await;
            start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;
            move_disk(&world, first, second);
            start_at(second, false).await;
            sleep(10 * SECOND).await;
            for (name, takes_back) in [(second, false), (first, true), (first, false)] {
                [first, second].iter().for_each(|name| world.machine(name).wipe());
                let node = start_at(name, takes_back).await;
                sleep(20 * SECOND).await;
                assert_eq!(node.health().state, NodeState::Serving, "{name}");
            }
        });
    }
}

/// Silence does not show that it is dead, and two processes in one seat could each make a majority.
#[test]
fn a_member_that_is_cut_off_until_it_is_lost_keeps_its_seat_from_the_machine_that_it_replaced() {
    World::run(0, async |world| {
        found(&world, SEEDS).await;
        world.machine("a").wipe();
        let successor = start(&world, "other-a", ["other-a", "b", "c"]).await;
        sleep(10 * SECOND).await;
        for other in SEEDS {
            world.cut("other-a", other);
            world.cut(other, "other-a");
        }
        start(&world, "a", SEEDS).await;
        sleep(320 * SECOND).await;
        world.heal();
        sleep(30 * SECOND).await;
        assert_eq!(successor.health().state, NodeState::Serving);
    });
}

#[test]
fn a_node_with_an_empty_disk_gets_its_name_back_over_a_slow_link() {
    World::run(0, async |world| {
        found(&world, SEEDS).await;
        start(&world, "gateway", SEEDS).await;
        sleep(10 * SECOND).await;
        world.machine("gateway").wipe();
        world.machine("gateway").set_network_delay(SECOND * 3 / 20);
        let gateway = start(&world, "gateway", SEEDS).await;
        sleep(30 * SECOND).await;
        assert_eq!(gateway.health().state, NodeState::Serving);
    });
}

fn move_disk(world: &World, from: &str, to: &str) {
    world.machine(from).kill();
    world.machine(to).restore_disk(&world.machine(from).copy_disk());
    world.machine(from).wipe();
}

fn isolate(world: &World, machine: &str) {
    for other in ["a", "b", "c", "other-c"].into_iter().filter(|&other| other != machine) {
        world.cut(machine, other);
        world.cut(other, machine);
    }
}

#[test]
fn a_member_with_old_seeds_does_not_recover_from_a_machine_that_has_been_replaced() {
    for (seed, is_emptied) in (0..6).zip([false, true].into_iter().cycle()) {
        World::run(seed, async |world| {
            // A gateway would have asked for the roster at once.
            let roles = Roles { gateway: false, coordinator: true, documents: true, terms: true };
            let first = start(&world, "a", SEEDS).await;
            start_as(&world, "b", SEEDS, roles, 3).await;
            start(&world, "c", SEEDS).await;
            sleep(10 * SECOND).await;
            world.machine("c").kill();
            let successor = start(&world, "other-c", ["a", "b", "other-c"]).await;
            sleep(10 * SECOND).await;
            let older = world.machine("b").copy_disk();
            isolate(&world, "a");
            create_index(&successor, "shop").await;

            // Now only the successor has the index.
            if is_emptied {
                world.machine("c").wipe();
                world.machine("b").restore_disk(&older);
            } else {
                world.machine("b").wipe();
            }
            world.heal();
            isolate(&world, "other-c");
            start(&world, "c", SEEDS).await;
            let forgetful = start_as(&world, "b", SEEDS, roles, 3).await;
            sleep(10 * SECOND).await;
            world.heal();
            sleep(20 * SECOND).await;
            for node in [&first, &forgetful, &successor] {
                assert_eq!(node.health().state, NodeState::Serving);
            }
            let again = first.gateway().unwrap().create_index("shop", 1, Schema::default(), 5 * SECOND).await;
            assert!(again.is_err_and(|error| error.to_string().contains("already exists")));
        });
    }
}

/// Its disk has gone elsewhere, so it must not pass for one that has lost it.
#[test]
fn a_member_with_old_seeds_does_not_recover_from_a_machine_that_a_peer_has_moved_from() {
    let new_seeds = ["a", "b", "other-c"];
    for seed in 0..3 {
        World::run(seed, async |world| {
            let nodes = found(&world, SEEDS).await;
            world.machine("c").kill();
            world.machine("other-c").restore_disk(&world.machine("c").copy_disk());
            world.machine("c").wipe();
            let moved = start(&world, "other-c", new_seeds).await;
            sleep(10 * SECOND).await;
            let older = world.machine("b").copy_disk();
            isolate(&world, "a");
            create_index(&moved, "shop").await;

            ["b", "other-c"].iter().for_each(|name| world.machine(name).power_cut());
            world.machine("b").restore_disk(&older);
            world.heal();
            join_all(["b", "c"].map(|name| start(&world, name, SEEDS))).await;
            sleep(20 * SECOND).await;
            assert!(create(&nodes[0], "shop").await.is_err(), "the index has been lost");

            let moved = start(&world, "other-c", new_seeds).await;
            sleep(30 * SECOND).await;
            assert_eq!(moved.health().state, NodeState::Serving);
            assert_eq!(create(&nodes[0], "shop").await.map_err(|error| error.contains("already exists")), Err(true));
        });
    }
}

/// The peers are restarted with the successor among their seeds, so they answer it before it has registered.
#[test]
fn a_successor_decides_nothing_until_both_of_its_peers_know_of_it() {
    let new_seeds = ["a", "b", "other-c"];
    // Whether b's disk will be emptied and not put back to an older copy, and whether the successor is given c's disk.
    let cases = [(false, false), (true, false), (false, true)];
    for (seed, (is_emptied, is_moved)) in (0..18).zip(cases.into_iter().cycle()) {
        World::run(seed, async |world| {
            found(&world, SEEDS).await;
            // That a peer has moved before, and come back, must not pass for its moving together with this one.
            for (from, to) in [("a", "other-a"), ("other-a", "a")].into_iter().filter(|_| seed >= 9) {
                move_disk(&world, from, to);
                start(&world, to, [to, "b", "c"]).await;
                sleep(10 * SECOND).await;
            }
            SEEDS.iter().for_each(|name| world.machine(name).power_cut());
            let older = world.machine("b").copy_disk();
            if is_moved {
                world.machine("other-c").restore_disk(&world.machine("c").copy_disk());
                world.machine("c").wipe();
            }
            let nodes = join_all(new_seeds.map(|name| start(&world, name, new_seeds))).await;
            // That is long enough to recover, and too short for an election.
            sleep(SECOND / 4).await;
            isolate(&world, "a");
            sleep(10 * SECOND).await;
            if create(&nodes[1], "shop").await.is_err() {
                world.heal();
                sleep(10 * SECOND).await;
                isolate(&world, "a");
                create_index(&nodes[1], "shop").await;
            }

            // One disk is lost, while the successor is down and the old machine has come back.
            ["b", "other-c"].iter().for_each(|name| world.machine(name).power_cut());
            if is_emptied {
                world.machine("b").wipe()
            } else {
                world.machine("b").restore_disk(&older)
            }
            world.heal();
            join_all(["b", "c"].map(|name| start(&world, name, SEEDS))).await;
            sleep(20 * SECOND).await;
            assert!(create(&nodes[0], "shop").await.is_err(), "the index has been lost");

            world.machine("c").kill();
            let successor = start(&world, "other-c", new_seeds).await;
            sleep(30 * SECOND).await;
            assert_eq!(successor.health().state, NodeState::Serving);
            assert_eq!(create(&nodes[0], "shop").await.map_err(|error| error.contains("already exists")), Err(true));
        });
    }
}

/// Its peers have long had its registration, so it need not wait for them to commit by themselves, which they cannot.
#[test]
fn a_successor_restarts_like_any_member_while_a_peers_disk_is_full() {
    let new_seeds = ["a", "b", "other-c"];
    for (seed, is_moved) in (0..4).zip([false, true].into_iter().cycle()) {
        World::run(seed, async |world| {
            let nodes = found(&world, SEEDS).await;
            world.machine("c").kill();
            if is_moved {
                world.machine("other-c").restore_disk(&world.machine("c").copy_disk());
            }
            start(&world, "other-c", new_seeds).await;
            sleep(10 * SECOND).await;
            world.machine("a").set_disk_full(true);
            create_index(&nodes[1], "before").await;

            start(&world, "other-c", new_seeds).await;
            sleep(20 * SECOND).await;
            create_index(&nodes[1], "after").await;
        });
    }
}

/// Any of the members get new addresses while the cluster is down, and one of the three may have lost its disk.
#[test]
fn members_move_and_are_replaced_in_every_combination_while_the_cluster_is_down() {
    let cases = (0..8).flat_map(|moved| [None, Some(0), Some(2)].map(|emptied| (moved, emptied)));
    for (seed, (moved, emptied)) in (0..).zip(cases) {
        World::run(seed, async |world| {
            let nodes = found(&world, SEEDS).await;
            create_index(&nodes[0], "shop").await;
            let new_seeds = [0, 1, 2].map(|seat| if moved >> seat & 1 == 1 { OTHER_SEEDS[seat] } else { SEEDS[seat] });
            // To take a seat back with an empty disk, the peers must be running.
            let may_return = emptied.is_none_or(|seat| new_seeds[seat] == SEEDS[seat]);
            for (from, to) in [(SEEDS, new_seeds)].into_iter().chain(may_return.then_some((new_seeds, SEEDS))) {
                from.iter().for_each(|name| world.machine(name).power_cut());
                for seat in 0..3 {
                    let disk = world.machine(from[seat]).copy_disk();
                    world.machine(from[seat]).wipe();
                    if emptied != Some(seat) {
                        world.machine(to[seat]).restore_disk(&disk);
                    }
                }
                let nodes = join_all(to.map(|name| start(&world, name, to))).await;
                sleep(30 * SECOND).await;
                let states = Vec::from_iter(nodes.iter().map(|node| node.health().state));
                assert_eq!(states, [const { NodeState::Serving }; 3], "{from:?} to {to:?}, {emptied:?} emptied");
                assert!(create(&nodes[1], "shop").await.is_err_and(|error| error.contains("already exists")));
            }
        });
    }
}

/// The old machine is running, so the operator would not know what to do if told to start it.
#[test]
fn a_member_says_that_it_waits_for_the_successor_and_can_do_without() {
    World::run(0, async |world| {
        found(&world, SEEDS).await;
        world.machine("c").kill();
        start(&world, "other-c", ["a", "b", "other-c"]).await;
        sleep(10 * SECOND).await;
        ["a", "b", "other-c"].iter().for_each(|name| world.machine(name).power_cut());

        let nodes = join_all(SEEDS.map(|seed| start(&world, seed, SEEDS))).await;
        sleep(10 * SECOND).await;
        let status = format!("{:?}", nodes[0].gateway().unwrap().status().await);
        assert!(status.contains("It waits for other-c:9300"), "{status}");
        let (outright, conditional) = status.split_once("If that is certainly not so").expect(&status);
        assert!(conditional.contains("`--without-seed c:9300`") && conditional.contains("an empty disk"), "{status}");
        assert!(!outright.contains("empty") && outright.contains("loses acknowledged writes"), "{status}");

        let absent = epochal_node::AbsentSeed { seed: "c:9300".into(), is_lost_for_good: false };
        let without_c = |seed| boot(&world, seed, Config { without: Some(absent.clone()), ..config(seed, SEEDS) });
        let nodes = join_all(["a", "b"].map(without_c)).await;
        sleep(10 * SECOND).await;
        create_index(&nodes[0], "shop").await;
    });
}

#[test]
fn a_removed_machine_is_turned_away_though_its_name_has_been_given_out_again() {
    World::run(0, async |world| {
        let nodes = found(&world, SEEDS).await;
        start(&world, "g", SEEDS).await;
        sleep(SECOND).await;
        world.machine("g").kill();
        nodes[0].gateway().unwrap().order(Order::Remove(vec!["g".into()]), 5 * SECOND).await.unwrap();
        sleep(SECOND).await;
        start(&world, "other-g", SEEDS).await;
        sleep(SECOND).await;

        // Its successor need not even be running.
        world.machine("other-g").kill();
        let removed = start(&world, "g", SEEDS).await;
        sleep(5 * SECOND).await;
        assert!(fails_with(&removed, "g has been replaced by the node at other-g:9300"));
    });
}

const DATA_NODES: [&str; 3] = ["a-data", "b-data", "c-data"];

/// Starts a node of a cluster whose members hold no data.
async fn start_one_apart(world: &World, name: &str) -> Arc<Node> {
    let is_seed = SEEDS.contains(&name);
    let roles = Roles { gateway: true, coordinator: is_seed, documents: !is_seed, terms: !is_seed };
    start_as(world, name, SEEDS, roles, 6).await
}

async fn start_apart(world: &World, names: [&str; 3]) -> Vec<Arc<Node>> {
    join_all(names.map(|name| start_one_apart(world, name))).await
}

/// That is one lost disk more than the promises allow, so nothing is checked but that it is noticed.
#[test]
fn a_coordinator_that_has_lost_epochs_which_other_nodes_have_seen_stops_and_says_so() {
    for (seed, do_all_restart) in (0..6).zip([false, true].into_iter().cycle()) {
        World::run(seed, async |world| {
            start_apart(&world, SEEDS).await;
            let mut nodes = start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;

            let older = world.machine("b").copy_disk();
            world.machine("c").kill();
            sleep(2 * SECOND).await;
            create_index(&nodes[0], "shop").await;
            world.machine("a").wipe();
            world.machine("b").restore_disk(&older);
            if do_all_restart {
                nodes = start_apart(&world, DATA_NODES).await;
            }
            let members = start_apart(&world, SEEDS).await;
            sleep(20 * SECOND).await;

            assert!(say_that_the_log_is_short(&members));
            for gateway in members.iter().chain(&nodes).filter_map(|node| node.gateway()) {
                assert!(gateway.templates(SECOND).await.is_err());
                assert!(gateway.create_index("shop", 1, Schema::default(), SECOND).await.is_err());
            }
        });
    }
}

/// The third member was only frozen, so it has the best log and leads without having restarted.
#[test]
fn a_leader_that_never_restarted_says_so_too() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let members = start_apart(&world, SEEDS).await;
            let nodes = start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;

            let older = world.machine("b").copy_disk();
            sleep(2 * SECOND).await;
            world.machine("c").freeze();
            sleep(20 * SECOND).await;
            world.machine("a").wipe();
            world.machine("b").restore_disk(&older);
            world.machine("c").thaw();
            sleep(SECOND).await;
            let restarted = join_all(["a", "b"].map(|name| start_one_apart(&world, name))).await;
            sleep(20 * SECOND).await;

            assert!(nodes[0].gateway().unwrap().templates(SECOND).await.is_err());
            assert!(members[2..].iter().chain(&restarted).any(|it| fails_with(it, "other nodes have seen epoch")));
        });
    }
}

/// Has the coordinator lose its last few epochs while the data nodes are down, and gives its members. The one that is `away`
/// misses those epochs because it is frozen, or else stopped.
async fn lose_a_few_epochs(world: &World, order: [&str; 3], is_frozen: bool) -> Vec<Arc<Node>> {
    lose_the_epochs_of(world, order, is_frozen, async |node| create_index(node, "lost").await).await
}

async fn lose_the_epochs_of(
    world: &World,
    [wiped, older, away]: [&str; 3],
    is_frozen: bool,
    requests: impl AsyncFnOnce(&Node),
) -> Vec<Arc<Node>> {
    let mut members = start_apart(world, [wiped, older, away]).await;
    let nodes = start_apart(world, DATA_NODES).await;
    while nodes.iter().any(|node| node.health().state != NodeState::Serving) {
        sleep(SECOND / 10).await;
    }
    create_index(&nodes[0], "kept").await;

    let copy = world.machine(older).copy_disk();
    if is_frozen {
        world.machine(away).freeze();
    } else {
        world.machine(away).kill();
    }
    requests(&nodes[0]).await;
    DATA_NODES.iter().for_each(|name| world.machine(name).power_cut());
    if is_frozen {
        // Otherwise it would find the epochs in its sockets.
        [wiped, older].iter().for_each(|name| world.machine(name).power_cut());
    }
    world.machine(wiped).wipe();
    world.machine(older).restore_disk(&copy);
    if is_frozen {
        world.machine(away).thaw();
        members.splice(..2, join_all([wiped, older].map(|name| start_one_apart(world, name))).await);
    } else {
        members = start_apart(world, SEEDS).await;
    }
    sleep(20 * SECOND).await;
    members
}

fn say_that_the_log_is_short(members: &[Arc<Node>]) -> bool {
    members.iter().any(|member| fails_with(member, "other nodes have seen epoch"))
}

/// Had the leader sealed as many epochs again before the first report, nothing would have shown the loss.
#[test]
fn a_few_lost_epochs_are_not_sealed_again_before_the_replicas_have_reported() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let members = lose_a_few_epochs(&world, SEEDS, false).await;
            start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;

            assert!(say_that_the_log_is_short(&members));
        });
    }
}

/// Only a follower hears the replicas, and passes its watermark on with each request for the leader.
#[test]
fn lost_epochs_are_not_sealed_again_on_the_word_of_a_follower_that_knows_better() {
    for (seed, hearing) in (0..6).zip(SEEDS.into_iter().cycle()) {
        World::run(seed, async |world| {
            let members = lose_a_few_epochs(&world, SEEDS, false).await;
            for deaf in SEEDS.into_iter().filter(|&member| member != hearing) {
                DATA_NODES.iter().for_each(|name| world.cut(name, deaf));
            }
            start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;
            start_one_apart(&world, DATA_NODES[0]).await;
            sleep(20 * SECOND).await;
            world.heal();
            sleep(10 * SECOND).await;

            assert!(say_that_the_log_is_short(&members));
        });
    }
}

/// A gateway that has slept through the lost epochs holds just the watermark that the short log ends with.
#[test]
fn a_gateways_old_watermark_does_not_vouch_for_a_short_log() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            start_apart(&world, SEEDS).await;
            let nodes = start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;
            let roles = Roles { gateway: true, coordinator: false, documents: false, terms: false };
            let sleeper = start_as(&world, "a-gateway", SEEDS, roles, 6).await;
            create_index(&sleeper, "kept").await;
            sleep(SECOND / 10).await;
            sleeper.gateway().unwrap().templates(SECOND).await.unwrap();

            let older = world.machine("b").copy_disk();
            world.machine("a-gateway").freeze();
            world.machine("c").kill();
            create_index(&nodes[0], "lost").await;
            DATA_NODES.iter().for_each(|name| world.machine(name).power_cut());
            world.machine("a").wipe();
            world.machine("b").restore_disk(&older);
            let members = start_apart(&world, SEEDS).await;
            sleep(5 * SECOND).await;
            world.machine("a-gateway").thaw();
            sleep(5 * SECOND).await;
            assert!(sleeper.gateway().unwrap().templates(SECOND).await.is_err());

            start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;
            assert!(say_that_the_log_is_short(&members));
            assert!(sleeper.gateway().unwrap().templates(SECOND).await.is_err());
        });
    }
}

/// The member that slept still has its watermark, so the epochs are sealed again, and their numbers show nothing.
#[test]
fn lost_epochs_that_were_sealed_again_are_told_from_those_that_the_replicas_have() {
    let orders = [["a", "b", "c"], ["b", "c", "a"], ["c", "a", "b"]];
    for (seed, order) in (0..9).zip(orders.into_iter().cycle()) {
        World::run(seed, async |world| {
            let mut members = lose_a_few_epochs(&world, order, true).await;
            for _start in 0..2 {
                let nodes = start_apart(&world, DATA_NODES).await;
                sleep(10 * SECOND).await;

                assert!(members.iter().any(|member| fails_with(member, "epochal salvage")));
                for gateway in members.iter().chain(&nodes).filter_map(|node| node.gateway()) {
                    assert!(gateway.templates(SECOND).await.is_err());
                    assert!(gateway.create_index("lost", 1, Schema::default(), SECOND).await.is_err());
                }
                // The evidence is on the replicas' disks, and stays there.
                members = start_apart(&world, SEEDS).await;
            }
        });
    }
}

/// The data node that missed a write applies the epochs that were sealed in its place, and so gets further than the others.
#[test]
fn a_salvage_prefers_lost_epochs_to_those_that_were_sealed_in_their_place() {
    const DOCUMENTS: usize = 40;
    let orders = [["a", "b", "c"], ["b", "c", "a"], ["c", "a", "b"]];
    for (seed, order) in (0..).zip(orders) {
        World::run(seed, async |world| {
            let write = async |node: &Node| {
                world.machine("c-data").kill();
                create_index(node, "lost").await;
                let write =
                    |id: usize| Write { action: Action::Index("{}".into()), ..Write::reissue("lost", id.to_string()) };
                let outcomes =
                    node.gateway().unwrap().write((0..DOCUMENTS).map(write).collect(), None, 5 * SECOND).await;
                assert!(outcomes.unwrap().iter().all(|outcome| outcome.result.is_ok()));
            };
            lose_the_epochs_of(&world, order, true, write).await;
            start_one_apart(&world, "c-data").await;
            sleep(10 * SECOND).await;

            let hosts = ["c-data", "a-data", "a", "b", "c"].map(|name| {
                world.machine(name).power_cut();
                world.machine(name).boot()
            });
            let (sender, found) = oneshot::channel();
            let host = hosts[0].clone();
            host.spawn(async move { sender.send(salvage(&hosts).await).unwrap() }).detach();
            assert_eq!(found.await.unwrap(), DOCUMENTS);
        });
    }
}

/// How many documents are found on the first two of these machines, in indexes that the coordinator's log does not tell of.
async fn salvage(hosts: &[Host]) -> usize {
    let remains = read_remains(hosts).await.unwrap().unwrap();
    let mut found = 0;
    for set in remains.layout.sets() {
        let ReplicaSet::Partition(id) = set else { continue };
        let mut survivor = Survivor::new(id, remains.origin, Arc::default());
        hosts[..2].iter().for_each(|host| drop(survivor.add(host, true, &remains).unwrap()));
        survivor.fill_in(&remains).unwrap();
        for (_, index) in survivor.indexes_after(remains.sealed).unwrap().into_values() {
            found += survivor.scan(index.id, 0).unwrap().documents.len();
        }
    }
    found
}

const IDENTITY_FILES: [&str; 2] = ["identity", "identity-spare"];

async fn remove_files(world: &World, machine: &str, names: &'static [&str]) {
    let host = world.machine(machine).boot();
    let (dir, (removed, done)) = (host.dir(), oneshot::channel());
    let remove = move || names.iter().try_for_each(|name| dir.remove(name)).and_then(|()| dir.sync());
    host.spawn(async move { drop(removed.send(remove())) }).detach();
    done.await.unwrap().unwrap();
}

/// Its log has the higher term, and would have taken the place of this cluster's.
#[test]
fn another_clusters_directory_does_not_pass_for_an_empty_one_without_its_identity() {
    let losses: [&'static [&str]; 6] = [&[], &["identity"], &[], &["identity"], &IDENTITY_FILES, &IDENTITY_FILES];
    for (seed, deleted) in (0..).zip(losses) {
        World::run(seed, async |world| {
            found(&world, OTHER_SEEDS).await;
            for _election in 0..5 {
                join_all(OTHER_SEEDS.map(|seed| start(&world, seed, OTHER_SEEDS))).await;
                sleep(20 * SECOND).await;
            }
            let nodes = found(&world, SEEDS).await;
            create_index(&nodes[1], "shop").await;

            let machine = world.machine("a");
            machine.restore_disk(&world.machine("other-a").copy_disk());
            if deleted.is_empty() {
                machine.flip_bit(|path| path.ends_with("identity")).unwrap();
            } else {
                remove_files(&world, "a", deleted).await;
            }
            let stranger = start(&world, "a", SEEDS).await;
            sleep(20 * SECOND).await;
            assert_ne!(stranger.health().state, NodeState::Serving);

            // Even the failure of a member that is sound must not give the stranger a say.
            world.machine("b").freeze();
            sleep(5 * SECOND).await;
            world.machine("b").thaw();
            sleep(5 * SECOND).await;
            create_index(&nodes[1], "later").await;
        });
    }
}

/// They are ahead of this cluster's, so they would answer for any epoch.
#[test]
fn another_clusters_replicas_are_copied_anew_if_nothing_says_whose_they_are() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            start_apart(&world, SEEDS).await;
            start_apart(&world, DATA_NODES).await;
            sleep(300 * SECOND).await;
            let foreign = world.machine("a-data").copy_disk();
            SEEDS.iter().chain(&DATA_NODES).for_each(|name| world.machine(name).wipe());
            let members = start_apart(&world, SEEDS).await;
            start_apart(&world, DATA_NODES).await;
            sleep(10 * SECOND).await;

            world.machine("a-data").restore_disk(&foreign);
            remove_files(&world, "a-data", &IDENTITY_FILES).await;
            let node = start_one_apart(&world, "a-data").await;
            sleep(120 * SECOND).await;
            let health = node.health();
            assert_eq!(health.state, NodeState::Serving);
            assert!(health.durable < Some(Epoch(200)), "{:?}", health.durable);
            create_index(&members[0], "shop").await;
        });
    }
}

#[test]
fn members_that_have_all_lost_their_identities_go_on_by_their_logs() {
    World::run(0, async |world| {
        create_index(&found(&world, SEEDS).await[0], "shop").await;
        for seed in SEEDS {
            remove_files(&world, seed, &IDENTITY_FILES).await;
        }
        let nodes = join_all(SEEDS.map(|seed| start(&world, seed, SEEDS))).await;
        sleep(10 * SECOND).await;
        assert!(nodes.iter().all(|node| node.health().state == NodeState::Serving));
    });
}

/// None has a peer to copy, but each one's logs say whose they are.
#[test]
fn a_set_whose_nodes_have_all_lost_their_identities_comes_back() {
    World::run(0, async |world| {
        let members = start_apart(&world, SEEDS).await;
        start_apart(&world, DATA_NODES).await;
        sleep(10 * SECOND).await;
        create_index(&members[0], "shop").await;
        for name in DATA_NODES {
            remove_files(&world, name, &IDENTITY_FILES).await;
        }
        let nodes = start_apart(&world, DATA_NODES).await;
        sleep(120 * SECOND).await;
        assert!(nodes.iter().all(|node| node.health().state == NodeState::Serving), "the set stays down");
        create_index(&members[0], "later").await;
    });
}

#[test]
fn an_empty_gateway_with_one_stale_seed_starts_while_a_zone_is_down() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let nodes = found(&world, SEEDS).await;
            create_index(&nodes[0], "shop").await;
            world.machine("c").kill();
            world.machine("former");
            sleep(5 * SECOND).await;
            let gateway = start(&world, "gateway", ["former", "b", "c"]).await;
            sleep(10 * SECOND).await;
            assert_eq!(gateway.health().state, NodeState::Serving);
        });
    }
}
