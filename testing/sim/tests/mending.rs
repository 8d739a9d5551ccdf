//! Stories of replicas that are damaged or have worked out something wrong, and of the copies that mend them.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_model::NodeState;
use epochal_platform::sim::{DiskCopy, World};
use epochal_sim::Condition::{DiskRoom, Doomed, Down, SlowNetwork};
use epochal_sim::Landmark::{self, *};
use epochal_sim::{Client, Imposed, Shape, Simulation};
use epochal_store::{Options, Store};
use futures::future::join;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
/// The replicas of the one partition. C prefers to copy from A.
const A: usize = 2;
const B: usize = 5;
const C: usize = 8;

const SECOND: Duration = Duration::from_secs(1);
const FOR_EVER: u32 = u32::MAX;

fn play(story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation| {
            let mut client = simulation.client();
            keep_writing(&mut client, 40 * SECOND).await;
            story(simulation, &mut client).await;
        });
    }
}

async fn keep_writing(client: &mut Client<'_>, length: Duration) {
    let end = Instant::now() + length;
    while Instant::now() < end {
        client.write(GATEWAYS[1]).await.unwrap();
        sleep(SECOND / 4).await;
    }
}

async fn until(what: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + 30 * SECOND;
    while !condition() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(5)).await;
    }
}

fn count(simulation: &Simulation, landmark: Landmark) -> u64 {
    simulation.coverage().of(landmark)
}

/// The files in one of the directories of a node's partition.
fn files(simulation: &Simulation, node: usize, dir: &str) -> BTreeSet<String> {
    let mut dirs = simulation.cluster.disk(node).names();
    dirs.remove(&std::path::Path::new("data/partition-0").join(dir)).into_iter().flatten().collect()
}

/// The files of the partition's store that its manifest names. It panics unless all of them are there, and whole.
#[expect(clippy::disallowed_methods, reason = "one world cannot run inside another on the same thread")]
fn committed_files(disk: DiskCopy) -> Vec<String> {
    let open = async |world: World| {
        let machine = world.machine("examiner");
        machine.restore_disk(&disk);
        let host = machine.boot();
        let dir = host.dir().subdir("partition-0").unwrap().subdir("store").unwrap();
        let options = Options { searched: false, memtable_bytes: 1 << 20, memtable_age: SECOND };
        // It removes all others.
        Store::open(&host, dir.clone(), options).await.unwrap();
        dir.list().unwrap()
    };
    // In a world of its own, which leaves the story's dice alone.
    let files = std::thread::scope(|scope| scope.spawn(|| World::run(0, open)).join().unwrap());
    assert!(files.iter().any(|name| name.ends_with(".rows")));
    files
}

/// Keeps C down until the others' logs no longer have what it lacks.
async fn leave_c_behind(simulation: &Simulation, client: &mut Client<'_>) -> Imposed {
    let away = simulation.cluster.impose(&[C], &[Down]);
    keep_writing(client, 5 * SECOND).await;
    let missed = [A, B].map(|node| (node, files(simulation, node, "log")));
    let deadline = Instant::now() + 130 * SECOND;
    while missed.iter().any(|(node, missed)| !files(simulation, *node, "log").is_disjoint(missed)) {
        assert!(Instant::now() < deadline, "the logs are never trimmed");
        keep_writing(client, SECOND).await;
    }
    away
}

async fn copy_a_to_c(Simulation { cluster, .. }: &Simulation, away: Imposed) {
    let only_a_lends = cluster.impose(&[B], &[Down]);
    cluster.lift(away);
    assert!(cluster.comes_to_serve(C).await);
    cluster.lift(only_a_lends);
    cluster.await_serving().await;
}

/// Flips a bit in each of the partition's files with this ending, so that no merge is likely to do away with them all.
fn damage(simulation: &Simulation, node: usize, ending: &str) {
    for name in files(simulation, node, "store").into_iter().filter(|name| name.ends_with(ending)) {
        simulation.cluster.strike(node).flip_bit(|path| path == format!("data/partition-0/store/{name}"));
    }
}

async fn read_everywhere(client: &mut Client<'_>) {
    for gateway in GATEWAYS.into_iter().cycle().take(30) {
        client.read(gateway).await.unwrap();
    }
}

/// A's group and then C's would log A's wrong postings, and outvote B's.
#[test]
fn what_one_partition_gets_wrong_while_another_is_away_reaches_no_group() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let away = cluster.impose(&[C], &[Down]);
        let doomed = cluster.impose(&[A], &[Doomed]);
        cluster.strike(A).spoil_memory(1);
        client.timeout = 20 * SECOND;
        keep_writing(client, 10 * SECOND).await;
        assert!(count(simulation, AppliedAgain) > 0);

        cluster.lift(away);
        cluster.lift(doomed);
        cluster.await_serving().await;
        read_everywhere(client).await;
        assert_eq!(count(simulation, ReplicaDamaged), 0);
    });
}

#[test]
fn a_replica_that_keeps_differing_from_two_independent_peers_is_replaced() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let doomed = cluster.impose(&[B], &[Doomed]);
        cluster.strike(B).spoil_memory(FOR_EVER);
        let mended = async {
            until("B is outvoted", || count(simulation, ReplicaDamaged) > 0).await;
            cluster.strike(B).spoil_memory(0);
        };
        join(keep_writing(client, 5 * SECOND), mended).await;
        cluster.lift(doomed);
        cluster.await_serving().await;
        assert!(count(simulation, CheckpointCopied) > 0);
        read_everywhere(client).await;
    });
}

#[test]
fn a_copy_and_its_original_do_not_outvote_the_third_replica() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let away = leave_c_behind(simulation, client).await;
        copy_a_to_c(simulation, away).await;
        let copies = count(simulation, CheckpointCopied);
        let is_disputed = || matches!(cluster.state_of(B), NodeState::Failed(why) if why.contains("keeps its files"));

        let doomed = cluster.impose(&[B], &[Doomed]);
        cluster.strike(B).spoil_memory(FOR_EVER);
        join(keep_writing(client, 5 * SECOND), until("B stands aside", is_disputed)).await;
        let (before, disk) = (files(simulation, B, "store"), cluster.disk(B));
        cluster.strike(B).spoil_memory(0);
        cluster.strike(B).power_cut();
        // Standing aside may have cut a flush short, whose files the power cut then takes, as they were never synced.
        let store = files(simulation, B, "store");
        let newest = before.iter().rev().find_map(|name| name.strip_suffix(".rows")).unwrap();
        assert!(before.symmetric_difference(&store).all(|name| name.starts_with(newest)), "{before:?}, {store:?}");
        assert_eq!(committed_files(disk), committed_files(cluster.disk(B)));
        keep_writing(client, 30 * SECOND).await;
        assert!(is_disputed(), "a restart has changed its mind");
        assert_eq!((count(simulation, CheckpointCopied), files(simulation, B, "store")), (copies, store));

        // The operator decides against it.
        cluster.tamper(B).wipe();
        cluster.lift(doomed);
    });
}

#[test]
fn a_damaged_lender_is_told_and_the_other_peer_is_copied() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let away = leave_c_behind(simulation, client).await;
        let slow = cluster.impose(&[C], &[SlowNetwork(Duration::from_millis(20))]);
        cluster.lift(away);
        until("C copies", || !files(simulation, C, "copy").is_empty()).await;
        damage(simulation, A, ".terms");
        until("A knows", || count(simulation, ReplicaDamaged) > 0).await;
        cluster.lift(slow);
        cluster.await_serving().await;
        assert_eq!(count(simulation, ReplicaDamaged), 1, "C never opened a damaged copy");
        read_everywhere(client).await;
    });
}

#[test]
fn with_both_peers_damaged_nobody_deletes_anything() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let away = leave_c_behind(simulation, client).await;
        let sound = cluster.disk(B);
        let own = files(simulation, C, "store");
        let doomed = cluster.impose(&[A, B], &[Doomed]);
        damage(simulation, A, ".rows");
        damage(simulation, B, ".terms");
        cluster.lift(away);
        until("both know", || [A, B].iter().all(|&it| matches!(cluster.state_of(it), NodeState::Failed(_)))).await;
        let manifests = || [A, B, C].map(|node| files(simulation, node, "store").contains("manifest"));
        for _ in 0..60 {
            sleep(SECOND).await;
            assert_eq!(manifests(), [true; 3]);
        }
        assert!(files(simulation, C, "store").is_superset(&own), "it may only have flushed what its log had");

        // One good disk is enough for all three.
        cluster.strike(B).restore_disk(&sound);
        cluster.lift(doomed);
    });
}

#[test]
fn segments_outlast_a_start_without_their_manifest() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        // A log that has everything makes up for any store.
        let has_everything = |node| files(simulation, node, "log").contains(&format!("{:020}.log", 1));
        while [A, B, C].into_iter().any(has_everything) {
            keep_writing(client, SECOND).await;
        }
        let doomed = cluster.impose(&[A, B, C], &[Doomed]);
        let sound = cluster.disk(B);
        let before = [A, B, C].map(|node| {
            cluster.strike(node).restore_disk(&cluster.disk(node).without("manifest"));
            files(simulation, node, "store")
        });
        until("all know", || [A, B, C].iter().all(|&it| matches!(cluster.state_of(it), NodeState::Failed(_)))).await;
        sleep(30 * SECOND).await;
        assert_eq!([A, B, C].map(|node| files(simulation, node, "store")), before);

        cluster.strike(B).restore_disk(&sound);
        cluster.lift(doomed);
    });
}

#[test]
fn two_replicas_that_are_damaged_in_different_files_are_mended_from_the_third() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let down = cluster.impose(&[A, B], &[Down]);
        damage(simulation, A, ".rows");
        damage(simulation, B, ".terms");
        cluster.lift(down);
        cluster.await_serving().await;
        assert_eq!(count(simulation, CheckpointCopied), 2);
        read_everywhere(client).await;
    });
}

#[test]
fn a_copy_that_is_interrupted_keeps_the_files_that_have_arrived() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        // Segments that nothing is written to outlast the interruption.
        let away = leave_c_behind(simulation, client).await;
        sleep(40 * SECOND).await;
        let slow = cluster.impose(&[C], &[SlowNetwork(Duration::from_millis(20))]);
        cluster.lift(away);
        let arrived = || files(simulation, C, "copy").iter().filter(|name| name.contains('.')).count();
        until("some files have arrived", || arrived() >= 2).await;
        cluster.strike(C).kill();
        cluster.lift(slow);
        cluster.await_serving().await;
        assert!(count(simulation, CopyResumed) > 0);
        assert_eq!(files(simulation, C, "copy"), BTreeSet::new());
    });
}

#[test]
fn a_replica_that_is_mended_from_its_original_fetches_only_what_it_lacks() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let away = leave_c_behind(simulation, client).await;
        sleep(40 * SECOND).await;
        copy_a_to_c(simulation, away).await;
        let down = cluster.impose(&[C], &[Down]);
        damage(simulation, C, ".terms");
        let before = count(simulation, CopyResumed);
        cluster.lift(down);
        cluster.await_serving().await;
        assert_eq!(count(simulation, CopyResumed), before + 1);
        read_everywhere(client).await;
    });
}

#[test]
fn a_damaged_log_costs_no_copy_while_the_peers_logs_reach_back() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        // With B away, A keeps its log.
        let away = cluster.impose(&[B], &[Down]);
        keep_writing(client, 10 * SECOND).await;
        // It reaches back only to A's own checkpoint of that time, so C needs a later one.
        let earlier = files(simulation, C, "store");
        while files(simulation, C, "store").is_subset(&earlier) {
            keep_writing(client, SECOND).await;
        }
        keep_writing(client, SECOND).await;
        let down = cluster.impose(&[C], &[Down]);
        let oldest = files(simulation, C, "log").pop_first().unwrap();
        cluster.tamper(C).flip_bit(|path| path == format!("data/partition-0/log/{oldest}"));
        cluster.lift(down);
        assert!(cluster.comes_to_serve(C).await);
        assert_eq!([LogFetchedAgain, CheckpointCopied].map(|landmark| count(simulation, landmark)), [1, 0]);
        cluster.lift(away);
    });
}

/// The peers' logs may be damaged too, at records that this one has whole.
#[test]
fn a_damaged_log_is_kept_until_it_has_been_fetched_again() {
    play(async |simulation @ Simulation { cluster, .. }, _| {
        let down = cluster.impose(&[C], &[Down]);
        let damaged = files(simulation, C, "log");
        let oldest = format!("data/partition-0/log/{}", damaged.first().unwrap());
        cluster.tamper(C).flip_bit(|path| path == oldest);
        let slow = cluster.impose(&[C], &[SlowNetwork(Duration::from_millis(100))]);
        cluster.lift(down);
        let is_dropped = || count(simulation, LogFetchedAgain) > 0 && files(simulation, C, "log").is_empty();
        until("C begins another log", is_dropped).await;
        assert_eq!(files(simulation, C, "damaged-log"), damaged);
        cluster.lift(slow);
        until("the damaged one is removed", || files(simulation, C, "damaged-log").is_empty()).await;
    });
}

#[test]
fn with_no_room_for_two_stores_the_old_one_goes_first() {
    play(async |simulation @ Simulation { cluster, .. }, _| {
        let down = cluster.impose(&[C], &[Down]);
        damage(simulation, C, ".rows");
        let slow = cluster.impose(&[C], &[SlowNetwork(Duration::from_millis(20))]);
        // It gets a little more room each time, and takes the first that will do.
        let mut room = 256;
        let mut tight = cluster.impose(&[C], &[DiskRoom(room)]);
        cluster.lift(down);
        // Files that the lender has too are spared, and the manifest may be one of them.
        let is_gone = || !files(simulation, C, "store").iter().any(|name| name.ends_with(".rows"));
        let store_goes = until("the old store goes", is_gone);
        let mut store_goes = std::pin::pin!(store_goes);
        let mut next_raise = Instant::now() + 2 * SECOND;
        // The limit is set anew all the time, or what the node's other files free could make room for both stores.
        while tokio::time::timeout(Duration::from_millis(5), &mut store_goes).await.is_err() {
            cluster.lift(tight);
            if Instant::now() >= next_raise {
                next_raise += 2 * SECOND;
                room += room / 2;
            }
            tight = cluster.impose(&[C], &[DiskRoom(room)]);
        }
        assert_eq!(count(simulation, CheckpointCopied), 0);
        cluster.lift(tight);
        cluster.lift(slow);
    });
}
