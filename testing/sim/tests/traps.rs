//! The traps that broke earlier drafts of the design, and a few more stories, each played out on a whole cluster.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_model::{
    Action, ErrorKind::Unavailable, Expect, ExternalVersion, Extras, Fill, FillPhase, FillToken, NodeState, Schema,
    Write,
};
use epochal_sim::Condition::{self, Deaf, Down, Frozen, Mute};
use epochal_sim::Landmark::{CheckpointCopied, PinCopied, Resubmitted, StagerRestarted};
use epochal_sim::{Client, Cluster, Shape, Simulation};
use futures::future::join;
use std::{collections::BTreeSet, path::PathBuf, time::Duration};
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];

const SECOND: Duration = Duration::from_secs(1);
const MOMENT: Duration = Duration::from_millis(50);

/// Plays a story a few times, with each role on a node of its own.
fn play(story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation| {
            // A gateway that has not yet heard of the index would wait for the coordinator before it staged anything.
            let mut client = simulation.client();
            for gateway in GATEWAYS {
                client.read(gateway).await.unwrap();
            }
            story(simulation, &mut client).await;
        });
    }
}

/// The coordinator's leader, and then the other two members.
async fn members(simulation: &Simulation) -> [usize; 3] {
    let leader = simulation.cluster.leader(GATEWAYS[0]).await;
    let mut members = MEMBERS;
    members.sort_by_key(|&member| Some(member) != leader);
    members
}

#[test]
fn trap_2_a_restarted_member_gives_no_watermark_until_it_has_made_up_for_what_it_forgot() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [writer, reader, _] = GATEWAYS;
        let [leader, forgetful, ignorant] = members(simulation).await;
        let _reader_misses_the_leader = cluster.impose(&[reader], &Condition::apart_from(&[leader]));
        let _one_hears_nothing =
            cluster.impose(&[ignorant], &[Deaf(cluster.shape.except(&[leader, forgetful, reader]))]);
        let asleep = cluster.impose(&[reader], &[Frozen]);
        let written = client.write(writer).await.unwrap();

        // Of the two members that the reader can ask, one never knew of the write, and the other forgets it.
        let unreminded = cluster.impose(&[forgetful], &[Deaf(cluster.shape.except(&[leader, ignorant, reader]))]);
        cluster.strike(forgetful).kill();
        sleep(SECOND).await;
        cluster.lift(asleep);
        client.timeout = SECOND;
        assert_eq!(client.read(reader).await.unwrap_err().kind, Unavailable);

        cluster.lift(unreminded);
        assert!(cluster.comes_to_serve(forgetful).await);
        client.timeout = 5 * SECOND;
        assert!(client.read(reader).await.unwrap().epoch >= written);
    });
}

#[test]
fn trap_3_a_batch_whose_stagers_have_all_been_wiped_is_staged_again() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let proposal_is_held_up = cluster.impose(&[GATEWAYS[0]], &[Mute(MEMBERS.into())]);
        let wipe_in_turn = async {
            sleep(MOMENT).await;
            for replica in REPLICAS {
                cluster.tamper(replica).wipe();
                assert!(cluster.comes_to_serve(replica).await);
            }
            cluster.lift(proposal_is_held_up);
        };
        client.timeout = 20 * SECOND;
        join(client.write(GATEWAYS[0]), wipe_in_turn).await.0.unwrap();
        assert!(simulation.coverage().of(StagerRestarted) > 0);
    });
}

#[test]
fn trap_4_a_batch_that_is_proposed_again_after_its_leader_died_is_applied_once() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, ..] = members(simulation).await;
        let verdict_is_held_up = cluster.impose(&[GATEWAYS[0]], &[Deaf(MEMBERS.into())]);
        let kill_the_leader = async {
            sleep(MOMENT).await;
            cluster.strike(leader).power_cut();
            let _stays_down = cluster.impose(&[leader], &[Down]);
            cluster.lift(verdict_is_held_up);
        };
        join(client.write(GATEWAYS[0]), kill_the_leader).await.0.unwrap();
        assert!(simulation.coverage().of(Resubmitted) > 0);
    });
}

async fn keep_writing(client: &mut Client<'_>, length: Duration) {
    let end = Instant::now() + length;
    while Instant::now() < end {
        client.write(GATEWAYS[1]).await.unwrap();
        sleep(SECOND / 4).await;
    }
}

#[test]
fn trap_6_a_short_absence_costs_no_copy() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        keep_writing(client, 60 * SECOND).await;
        join(keep_writing(client, 15 * SECOND), cluster.hold(&[REPLICAS[0]], &[Down], 15 * SECOND)).await;
        cluster.await_serving().await;
        assert_eq!(simulation.coverage().of(CheckpointCopied), 0);
    });
}

#[test]
fn a_replica_that_missed_its_slices_is_not_sent_the_same_epochs_again_and_again() {
    play(async |Simulation { cluster, .. }, client| {
        let away = cluster.impose(&[REPLICAS[0]], &Condition::apart_from(&cluster.shape.except(&[REPLICAS[0]])));
        let start = cluster.bytes_sent(&MEMBERS);
        let end = Instant::now() + 5 * SECOND;
        while Instant::now() < end {
            client.write(GATEWAYS[1]).await.unwrap();
        }
        let healed = cluster.bytes_sent(&MEMBERS);
        cluster.lift(away);
        sleep(5 * SECOND).await;
        let writing = healed - start;
        let catching_up = cluster.bytes_sent(&MEMBERS) - healed;
        assert!(catching_up < writing, "the epochs took {writing} bytes to make, and {catching_up} to catch up with");
    });
}

#[test]
fn a_member_that_was_behind_does_not_answer_each_old_request_with_all_that_it_missed() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, laggard, _] = members(simulation).await;
        let behind = cluster.impose(&[laggard], &[Deaf(vec![leader])]);
        let start = cluster.bytes_sent(&MEMBERS);
        let end = Instant::now() + 2 * SECOND;
        while Instant::now() < end {
            client.write(GATEWAYS[1]).await.unwrap();
        }
        let healed = cluster.bytes_sent(&MEMBERS);
        cluster.lift(behind);
        sleep(2 * SECOND).await;
        let writing = healed - start;
        let catching_up = cluster.bytes_sent(&MEMBERS) - healed;
        assert!(catching_up < writing, "the epochs took {writing} bytes to make, and {catching_up} to catch up with");
    });
}

/// The files in the logs of all replicas but the first.
fn peers_logs(Simulation { cluster, .. }: &Simulation) -> BTreeSet<(usize, PathBuf)> {
    let dirs =
        REPLICAS[1..].iter().flat_map(|&node| cluster.disk(node).names().into_iter().map(move |dir| (node, dir)));
    let logs = dirs.filter(|(_, (dir, _))| dir.ends_with("log") && !dir.starts_with("data/coordinator"));
    logs.flat_map(|(node, (dir, files))| files.into_iter().map(move |file| (node, dir.join(file)))).collect()
}

#[test]
fn trap_6_a_copy_brings_the_pinned_versions_along() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let away = cluster.impose(&[REPLICAS[0]], &[Down]);
        keep_writing(client, 5 * SECOND).await;
        let missed = peers_logs(simulation);
        let pin = client.open_pin(GATEWAYS[1], 600 * SECOND).await.unwrap();
        keep_writing(client, 60 * SECOND).await;
        // While the peers' logs reach back that far, there is nothing to copy. When they are trimmed is random.
        // With the 60 s above, this is the 130 s that logs get to go at the end of every run.
        let deadline = Instant::now() + 70 * SECOND;
        while !peers_logs(simulation).is_disjoint(&missed) {
            assert!(Instant::now() < deadline, "the peers' logs are never trimmed");
            keep_writing(client, SECOND).await;
        }
        cluster.lift(away);
        cluster.await_serving().await;
        assert!(simulation.coverage().of(PinCopied) > 0);

        // This also stalls all writes, which must not keep the pin from being read.
        let _only_the_copy_is_left = cluster.impose(&REPLICAS[1..], &[Down]);
        for _ in 0..10 {
            client.read_pinned(GATEWAYS[0], pin).await.unwrap();
            sleep(2 * SECOND).await;
        }
    });
}

#[test]
fn trap_6_a_slow_read_outlasts_the_horizon_and_a_replica() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let before = client.write(GATEWAYS[0]).await.unwrap();
        let loss = async {
            sleep(90 * SECOND).await;
            cluster.hold(&[REPLICAS[0]], &[Down], 40 * SECOND).await;
        };
        let mut slow = simulation.client();
        let writes = keep_writing(client, 130 * SECOND);
        let (epoch, _) = join(slow.read_slowly(GATEWAYS[0], 60 * SECOND), join(writes, loss)).await;
        assert!(epoch.unwrap().0 > before.0 + 100, "its first epoch was collected, so it began again under a pin");
    });
}

#[test]
fn trap_6_pins_that_press_on_space_are_kept_and_new_ones_are_refused() {
    play(async |Simulation { cluster, .. }, client| {
        let pin = client.open_pin(GATEWAYS[1], 60 * SECOND).await.unwrap();
        let _pressed = cluster.impose(&[REPLICAS[0]], &[Condition::DiskNearlyFull]);
        keep_writing(client, 50 * SECOND).await;
        assert_eq!(client.try_pin(GATEWAYS[0]).await.unwrap_err().kind, epochal_model::ErrorKind::Overloaded);
        client.read_pinned(GATEWAYS[0], pin).await.unwrap();

        // Once it is abandoned, it expires, and its files go.
        keep_writing(client, 90 * SECOND).await;
        assert_eq!(client.read_pinned(GATEWAYS[0], pin).await.unwrap_err().kind, epochal_model::ErrorKind::PinMissing);
        client.try_pin(GATEWAYS[0]).await.unwrap();
    });
}

#[test]
fn a_deleted_documents_version_lasts_ten_minutes_through_lost_disks_and_a_power_cut() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |Simulation { cluster, .. }| {
        let version_after = async |action| {
            let write = Write { action, expect: Expect::Nothing, ..Write::reissue("orders", "1".into()) };
            let outcomes =
                cluster.run_on(GATEWAYS[0], |it| async move { it.write(vec![write], None, 5 * SECOND).await });
            outcomes.unwrap().await.unwrap().unwrap().remove(0).result.unwrap().version
        };
        assert_eq!(version_after(Action::Index("{}".into())).await, 1);
        let deleted = Instant::now();
        assert_eq!(version_after(Action::Delete).await, 2);
        for replica in REPLICAS {
            sleep(120 * SECOND).await;
            cluster.tamper(replica).wipe();
            assert!(cluster.comes_to_serve(replica).await);
        }
        cluster.shape.nodes().for_each(|node| cluster.strike(node).power_cut());
        sleep(600 * SECOND - deleted.elapsed()).await;
        assert_eq!(version_after(Action::Index("{}".into())).await, 3);
    });
}

/// Whether a write is applied. A restore or a copy sends a create with a version.
async fn is_applied(cluster: &Cluster, index: &str, id: &str, action: Action, version: Option<u64>) -> bool {
    let version = version.map(|number| ExternalVersion { number, may_repeat: false });
    let extras = Some(Extras { version, ..Extras::default() }.into());
    let write = Write { action, extras, ..Write::reissue(index, id.into()) };
    let outcomes = cluster.run_on(GATEWAYS[0], |it| async move { it.write(vec![write], None, 5 * SECOND).await });
    outcomes.unwrap().await.unwrap().unwrap().remove(0).result.is_ok()
}

/// Makes the index `orders` for a restore, and gives the token of its fill.
async fn begin_filling(cluster: &Cluster) -> String {
    let token = FillToken { job: 7, number: 1 };
    let fill = Fill { token: Some(token), phase: FillPhase::Open, aliases: Vec::new(), withheld: Default::default() };
    let sharding = epochal_model::Sharding { shards: 4, ..Default::default() };
    let begun = cluster.run_on(GATEWAYS[0], move |it| async move {
        it.create_to_fill("orders", sharding, Schema::default(), fill, Default::default(), 5 * SECOND).await
    });
    begun.unwrap().await.unwrap().unwrap();
    token.to_string()
}

#[test]
fn a_copy_brings_back_no_document_that_a_client_has_deleted() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |Simulation { cluster, .. }| {
        let alias = begin_filling(cluster).await;
        let (put, create) = (|| Action::Index("{}".into()), || Action::Create("{}".into()));
        for id in ["1", "2"] {
            assert!(is_applied(cluster, "orders", id, put(), Some(50)).await);
            assert!(is_applied(cluster, "orders", id, Action::Delete, None).await);
        }
        let deleted = Instant::now();
        for (minutes, replica) in [9, 12, 15].into_iter().zip(REPLICAS) {
            sleep(minutes * 60 * SECOND - deleted.elapsed()).await;
            let is_back = is_applied(cluster, &alias, "1", create(), Some(100)).await;
            assert!(!is_back, "the copy has undone a deletion of {minutes} minutes before");
            cluster.tamper(replica).wipe();
            assert!(cluster.comes_to_serve(replica).await);
        }
        // For clients, its version is forgotten as usual.
        assert!(is_applied(cluster, "orders", "2", put(), Some(1)).await);
    });
}

#[test]
fn many_pins_of_one_generation_are_each_exact_after_every_replica_has_restarted() {
    play(async |Simulation { cluster, .. }, client| {
        let mut pins = Vec::new();
        for _ in 0..40 {
            client.write(GATEWAYS[1]).await.unwrap();
            pins.push(client.open_pin(GATEWAYS[1], 600 * SECOND).await.unwrap());
        }
        keep_writing(client, 60 * SECOND).await;
        cluster.hold(&REPLICAS, &[Down], SECOND).await;
        cluster.await_serving().await;
        for (&pin, gateway) in pins.iter().zip(GATEWAYS.into_iter().cycle()) {
            client.read_pinned(gateway, pin).await.unwrap();
        }
    });
}

#[test]
fn trap_8_a_leader_that_hears_nothing_is_replaced_within_a_second() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, ..] = members(simulation).await;
        let _deaf = cluster.impose(&[leader], &[Deaf(cluster.shape.except(&[]))]);
        client.timeout = SECOND;
        client.write(GATEWAYS[0]).await.unwrap();
    });
}

#[test]
fn trap_8_followers_forward_what_cannot_reach_the_leader() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, ..] = members(simulation).await;
        let _cut = cluster.impose(&[GATEWAYS[0]], &[Mute(vec![leader])]);
        client.timeout = SECOND;
        client.write(GATEWAYS[0]).await.unwrap();
        assert_eq!(cluster.leader(GATEWAYS[1]).await, Some(leader));
    });
}

#[test]
fn a_gateway_that_reaches_the_leader_only_through_followers_says_that_the_cluster_is_available() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, ..] = members(simulation).await;
        let _cut = cluster.impose(&[GATEWAYS[0]], &[Mute(vec![leader])]);
        client.write(GATEWAYS[0]).await.unwrap();
        assert!(cluster.status(GATEWAYS[0]).await.unwrap().available, "its status is red");
    });
}

#[test]
fn trap_8_a_leader_that_hears_only_its_followers_goes_on_sealing() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, ..] = members(simulation).await;
        let _deaf = cluster.impose(&[leader], &[Deaf(cluster.shape.except(&MEMBERS))]);
        client.timeout = SECOND;
        // Far more epochs than may be sealed ahead of the watermark.
        for _ in 0..30 {
            client.write(GATEWAYS[0]).await.unwrap();
        }
    });
}

#[test]
fn trap_9_the_minority_side_answers_for_less_than_five_seconds() {
    play(async |Simulation { cluster, .. }, client| {
        let gateway = GATEWAYS[0];
        let zone = cluster.shape.zone_of(GATEWAYS[0]);
        client.write(gateway).await.unwrap();
        client.read(gateway).await.unwrap();
        sleep(MOMENT).await;
        let _cut_off = cluster.impose(&zone, &Condition::apart_from(&cluster.shape.except(&zone)));
        let end = Instant::now() + 5 * SECOND;
        assert!(client.read_in_session(gateway).await.unwrap().stale);
        assert_eq!(client.read(gateway).await.unwrap_err().kind, Unavailable);
        assert!(client.read_in_session(gateway).await.unwrap().stale);
        tokio::time::sleep_until(end).await;
        assert_eq!(client.read_in_session(gateway).await.unwrap_err().kind, Unavailable);
    });
}

#[test]
fn a_zone_that_was_behind_when_it_was_cut_off_answers_from_what_it_holds() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let gateway = GATEWAYS[0];
        let zone = cluster.shape.zone_of(GATEWAYS[0]);
        client.write(gateway).await.unwrap();
        let held = client.read(gateway).await.unwrap().epoch;
        sleep(MOMENT).await;
        let _behind =
            cluster.impose(&[REPLICAS[0]], &Condition::apart_from(&cluster.shape.except(&[gateway, REPLICAS[0]])));
        let mut other = simulation.client();
        let missed = other.write(GATEWAYS[1]).await.unwrap();
        other.read(gateway).await.unwrap();
        let _cut_off = cluster.impose(&zone, &Condition::apart_from(&cluster.shape.except(&zone)));
        sleep(MOMENT).await;
        let read = client.read_in_session(gateway).await.unwrap();
        assert!(read.stale && (held..missed).contains(&read.epoch));
        assert_eq!(other.read_in_session(gateway).await.unwrap_err().kind, Unavailable);
    });
}

#[test]
fn trap_9_a_gateway_that_was_frozen_in_a_stale_read_looks_at_the_clock_again() {
    play(async |Simulation { cluster, .. }, client| {
        let gateway = GATEWAYS[0];
        let _cut_off = cluster.impose(&[gateway], &Condition::apart_from(&MEMBERS));
        sleep(2 * SECOND).await;
        let replies_are_held_up = cluster.impose(&[gateway], &[Deaf(REPLICAS.into())]);
        let freeze = async {
            sleep(MOMENT).await;
            let frozen = cluster.impose(&[gateway], &[Frozen]);
            cluster.lift(replies_are_held_up);
            sleep(3 * SECOND).await;
            cluster.lift(frozen);
        };
        assert_eq!(join(client.read_in_session(gateway), freeze).await.0.unwrap_err().kind, Unavailable);
    });
}

#[test]
fn a_member_that_cannot_hear_the_leader_still_makes_a_majority() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [leader, behind, _] = members(simulation).await;
        let _cut = cluster.impose(&[leader], &[Mute(vec![behind, GATEWAYS[0]])]);
        for _ in 0..5 {
            client.write(GATEWAYS[0]).await.unwrap();
            client.read(GATEWAYS[0]).await.unwrap();
        }
    });
}

#[test]
fn with_two_replicas_down_writes_fail_and_searches_go_on() {
    play(async |Simulation { cluster, .. }, client| {
        let written = client.write(GATEWAYS[0]).await.unwrap();
        sleep(MOMENT).await;
        let _down = cluster.impose(&REPLICAS[1..], &[Down]);
        for gateway in GATEWAYS {
            assert_eq!(client.write(gateway).await.unwrap_err().kind, Unavailable);
            assert!(client.read(gateway).await.unwrap().epoch >= written);
        }
    });
}

/// After a power cut, an idle connection is found dead only by using it. Here a cut link holds the news back as long.
#[test]
fn a_status_that_is_asked_on_a_dead_connection_finds_the_node_that_has_returned() {
    play(async |Simulation { cluster, .. }, _| {
        let [asker, other, _] = GATEWAYS;
        cluster.status(asker).await.unwrap();
        let unaware = cluster.impose(&[asker], &[Deaf(vec![other])]);
        cluster.strike(other).kill();
        assert!(cluster.comes_to_serve(other).await);
        let find_out = async {
            sleep(MOMENT).await;
            cluster.lift(unaware);
        };
        let nodes = join(cluster.status(asker), find_out).await.0.unwrap().nodes;
        assert!(nodes.iter().all(|node| node.state == NodeState::Serving), "{nodes:?}");
    });
}
