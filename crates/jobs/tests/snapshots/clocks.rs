//! Wall clocks that jump forward or back, for a while or for good, on one machine or on all.

use super::retention::{add_vault_with, snapshots};
use super::*;
use epochal_sim::Condition;

const HOUR: i64 = 3_600_000;
const DAY: i64 = 24 * HOUR;
const ALL: &[usize] = &[0, 1, 2];

fn with_steady_clocks(shape: fn() -> Shape, story: impl AsyncFn(&Rig)) {
    for_seeds(1, shape, async |rig| {
        rig.steady_the_clocks();
        rig.load("shop", 1).await;
        story(rig).await;
        remove_vault(rig).await;
    });
}

async fn jump_for_a_while(rig: &Rig<'_>, nodes: &[usize], lead: i64) -> Vec<(i64, Contents)> {
    rig.set_clocks(nodes, lead);
    let moments = edit(rig, 2).await;
    rig.set_clocks(nodes, 0);
    moments
}

/// Gives the true time after each edit, with what the shop then held.
async fn edit(rig: &Rig<'_>, count: usize) -> Vec<(i64, Contents)> {
    let mut moments = Vec::new();
    for _ in 0..count {
        sleep(2 * SECOND).await;
        rig.must("PUT /shop/_doc/0", json!({"n": rig.true_time().await})).await;
        sleep(3 * SECOND).await;
        moments.push((rig.true_time().await, rig.contents("shop").await.1));
    }
    sleep(SECOND).await;
    rig.must("PUT /shop/_doc/0", json!({"n": 0})).await;
    // A log cannot tell when a clock was set, other than that it was after its last segment.
    await_listing(rig).await;
    moments
}

/// Why some of the times are refused. Each of the others must give what the shop held.
async fn refusals(rig: &Rig<'_>, moments: &[(i64, Contents)]) -> Vec<String> {
    let mut refused = Vec::new();
    for (time, contents) in moments {
        let mut body = as_copy();
        body["time"] = json!(time);
        match rig.insist("POST /_snapshot/vault/_restore?wait_for_completion=true", &body.to_string()).await {
            (200, _) => {
                assert_eq!(&rig.contents("copy").await.1, contents, "at {time}");
                rig.must("DELETE /copy", "").await;
            }
            (status, answer) => {
                assert_eq!((status, &answer["error"]["type"]), (400, &json!("snapshot_restore_exception")));
                refused.push(format!("{time}: {}", answer["error"]["reason"]));
            }
        }
    }
    refused
}

#[test]
fn no_clock_makes_anything_expire_and_none_keeps_it_from_expiring() {
    with_steady_clocks(shape, async |rig| {
        add_vault_with(rig, "10s", "7d").await;
        await_coverage(rig, 0).await;
        let (epoch, contents) = rig.contents("shop").await;
        rig.must("PUT /shop/_doc/0", json!({})).await;
        // The last of them stays.
        let jumps: [(&[usize], i64); 6] = [(&[0], 8), (&[1], 8), (&[2], -8), (ALL, -8), (ALL, 8), (ALL, -16)];
        for (nodes, days) in jumps {
            let before = snapshots(rig).await;
            rig.set_clocks(ALL, 0);
            rig.set_clocks(nodes, days * DAY);
            rig.until("another snapshot is taken", async || snapshots(rig).await.len() > before.len()).await;
            for node in ALL {
                assert_eq!(rig.send(*node, "POST /_snapshot/vault/_cleanup", None, "").await.unwrap().0, 200);
            }
            assert_eq!(snapshots(rig).await[..before.len()], before, "{nodes:?} by {days} days");
        }
        assert_eq!(restore(rig, Err(epoch)).await, Some((epoch, contents)));

        let old = snapshots(rig).await;
        add_vault_with(rig, "10s", "15s").await;
        rig.until("they have expired", async || snapshots(rig).await.iter().all(|it| !old.contains(it))).await;
        assert!(!is_listed(rig, epoch).await);
    });
}

#[test]
fn one_wrong_clock_changes_no_restore_by_time() {
    with_steady_clocks(shape, async |rig| {
        rig.set_clocks(&[0], 10_000);
        add_vault_at_gateway_0(rig).await;
        let mut moments = edit(rig, 1).await;
        for (node, lead) in [(0, HOUR), (0, -HOUR), (1, -10_000), (2, DAY)] {
            moments.extend(jump_for_a_while(rig, &[node], lead).await);
        }
        assert_eq!(refusals(rig, &moments).await, [""; 0]);
        assert_eq!(rig.get("/_snapshot/vault/_continuous").await["covered"][0]["except_times"], Json::Null);
    });
}

#[test]
fn a_gateway_beside_a_wrong_clock_follows_the_right_one_while_the_third_member_is_down() {
    with_steady_clocks(shape, async |rig| {
        add_vault_at_gateway_0(rig).await;
        rig.shunned.set(Some(2));
        let jump = async {
            sleep(10 * SECOND).await;
            jump_for_a_while(rig, &[0], HOUR).await
        };
        let (moments, ()) = join(jump, rig.cluster.hold(&[2], &[Condition::Down], 40 * SECOND)).await;
        assert_eq!(refusals(rig, &moments).await, [""; 0]);
    });
}

#[test]
fn a_jump_that_nobody_outvotes_has_only_its_own_times_refused() {
    let at_version_9 = || shape().of_previous_build();
    for (shape, nodes) in [(shape as fn() -> Shape, ALL), (at_version_9, &[0])] {
        with_steady_clocks(shape, async |rig| {
            add_vault_at_gateway_0(rig).await;
            let (mut sound, mut jumped) = (edit(rig, 1).await, Vec::new());
            for lead in [HOUR, -HOUR] {
                jumped.extend(jump_for_a_while(rig, nodes, lead).await);
                sound.extend(edit(rig, 1).await);
            }
            assert_eq!((refusals(rig, &sound).await, refusals(rig, &jumped).await.len()), (vec![], jumped.len()));
            let listed = rig.get("/_snapshot/vault/_continuous").await["covered"][0]["except_times"].take();
            assert_eq!(listed.as_array().map(Vec::len), Some(2), "{listed}");
        });
    }
}

#[test]
fn no_time_gives_another_state_after_all_clocks_were_a_little_wrong() {
    for lead in [6000, -6000] {
        with_steady_clocks(shape, async |rig| {
            add_hourly_vault(rig).await;
            let moments = [edit(rig, 3).await, jump_for_a_while(rig, ALL, lead).await, edit(rig, 3).await].concat();
            assert!(refusals(rig, &moments).await.len() <= 4);
        });
    }
}

#[test]
fn the_last_epoch_is_never_taken_from_an_older_log_whose_clocks_were_ahead() {
    with_steady_clocks(shape, async |rig| {
        rig.set_clocks(ALL, DAY);
        add_hourly_vault(rig).await;
        remove_vault(rig).await;
        rig.set_clocks(ALL, 0);
        let epoch = rig.must("PUT /shop/_doc/0", json!({})).await["_epoch"].as_u64();
        rig.must("PUT /_snapshot/vault", vault(json!({"continuous": true}))).await;
        let has_both = async || !rig.get("/_snapshot/vault/_continuous").await["covered"][1].is_null();
        rig.until("the new log is listed", has_both).await;
        let line = "POST /_snapshot/vault/_restore?wait_for_completion=true";
        let (status, answer) = rig.insist(line, &as_copy().to_string()).await;
        assert!(status == 400 || answer["snapshot"]["epoch"].as_u64() >= epoch, "{answer}");
    });
}

#[test]
fn a_clock_that_is_ahead_takes_no_running_snapshot_of_a_neighbour_for_dead() {
    with_steady_clocks(shape, async |rig| {
        add_plain_vault(rig).await;
        let trap = rig.bucket.trap("PUT objects", 2);
        let task = rig.must("PUT /_snapshot/vault/slow", "").await;
        let held = trap.await.unwrap();
        rig.bucket.disarm();
        rig.with_neighbour(async |other: &Rig| {
            other.steady_the_clocks();
            // The bucket dates its files by the real clock.
            other.set_clocks(ALL, 200 * 365 * DAY);
            add_plain_vault(other).await;
            other.must("POST /_snapshot/vault/_cleanup", "").await;
        })
        .await;
        held.send(Ok(())).unwrap();
        rig.wait_for(&task).await;
        assert_is_current(rig, "slow").await;
    });
}
