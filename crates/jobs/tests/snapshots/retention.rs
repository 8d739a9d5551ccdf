//! What a continuous backup must keep, and what it may rest on.

use super::*;

pub async fn add_vault_with(rig: &Rig<'_>, interval: &str, retention: &str) {
    let settings = json!({"continuous": true, "snapshot_interval": interval, "retention": retention});
    rig.must("PUT /_snapshot/vault", vault(settings)).await;
}

/// The UUIDs of those that have ended, the oldest first.
pub async fn snapshots(rig: &Rig<'_>) -> Vec<String> {
    let all = rig.get("/_snapshot/vault/_all").await;
    let ended = all["snapshots"].as_array().unwrap().iter().filter(|it| it["state"] != "IN_PROGRESS");
    ended.map(|it| text(&it["uuid"])).collect()
}

async fn lose_objects_of(rig: &Rig<'_>, uuid: &str) {
    for path in rig.bucket.paths(&format!("objects/{uuid}")).await {
        rig.bucket.files().delete(&path).await.unwrap();
    }
}

#[test]
fn a_short_retention_takes_nothing_from_a_neighbour_with_a_long_one() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 3).await;
        add_hourly_vault(rig).await;
        let (epoch, own) = (rig.contents("shop").await.0, snapshots(rig).await.remove(0));
        await_listing(rig).await;
        rig.with_neighbour(async |other: &Rig| {
            add_vault_with(other, "10s", "15s").await;
            rig.until("the neighbour has a snapshot", async || snapshots(rig).await.len() > 1).await;
            let doomed = snapshots(rig).await.remove(1);
            rig.until("that has expired", async || !snapshots(rig).await.contains(&doomed)).await;
            assert!(snapshots(rig).await.contains(&own) && is_listed(rig, epoch).await);
            remove_vault(other).await;
        })
        .await;
        remove_vault(rig).await;
    });
}

#[test]
fn the_retention_keeps_a_whole_snapshot_though_a_later_one_has_lost_its_objects() {
    for_seeds(1, shape, async |rig| {
        rig.load("shop", 3).await;
        add_vault_with(rig, "20s", "1h").await;
        await_coverage(rig, 0).await;
        rig.must("PUT /shop/_doc/second", json!({})).await;
        rig.until("there are two snapshots", async || snapshots(rig).await.len() == 2).await;
        rig.must("PUT /shop/_doc/third", json!({})).await;
        let (epoch, contents) = rig.contents("shop").await;
        rig.must("PUT /shop/_doc/fourth", json!({})).await;
        rig.until("there are three", async || snapshots(rig).await.len() == 3).await;
        lose_objects_of(rig, &snapshots(rig).await[1]).await;
        add_vault_with(rig, "20s", "18s").await;
        // Its sweep then fails for the damage.
        rig.end_of(&rig.must("POST /_snapshot/vault/_cleanup?wait_for_completion=false", "").await).await;
        assert_eq!(restore(rig, Err(epoch)).await, Some((epoch, contents)));
        remove_vault(rig).await;
    });
}

#[test]
fn a_backup_whose_snapshot_has_lost_its_objects_goes_on_from_a_new_one() {
    with_backup(async |rig| {
        lose_objects_of(rig, &snapshots(rig).await[0]).await;
        sleep(60 * SECOND).await;
        let (epoch, contents) = rig.contents("shop").await;
        sleep(15 * SECOND).await;
        assert!(is_listed(rig, epoch).await);
        assert_eq!(restore(rig, Err(epoch)).await, Some((epoch, contents)));
    });
}
