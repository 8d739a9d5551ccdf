//! No pin of a snapshot is left behind, whenever its gateway dies.

use super::*;
use epochal_sim::Condition;

/// Each snapshot's gateway dies a little later than that of the last, so some have pinned an epoch and recorded no job.
async fn abandon_snapshots(rig: &Rig<'_>) {
    let pins = async || rig.cluster.status(0).await.and_then(|it| it.progress).map(|it| it.pins.len());
    for turn in 0..24 {
        let dying = async {
            sleep(SECOND * turn / 50).await;
            rig.cluster.hold(&[0], &[Condition::Down], SECOND / 10).await;
        };
        join(rig.send(0, &format!("PUT /_snapshot/vault/try-{turn}"), None, ""), dying).await;
        rig.cluster.await_serving().await;
        rig.until("it takes requests", async || rig.send(0, "GET /_snapshot/vault", None, "").await.is_some()).await;
    }
    assert_ne!(rig.get("/_snapshot/vault/try-*").await["snapshots"], json!([]));
    assert_ne!(pins().await, Some(0), "no gateway died with a pin");
    rig.until("no pin is open", async || pins().await == Some(0)).await;
}

#[test]
fn a_gateway_that_dies_as_a_snapshot_begins_leaves_no_pin() {
    with_plain_vault(abandon_snapshots);
}

#[test]
fn nor_does_it_beside_a_continuous_backup_that_goes_on() {
    with_backup(abandon_snapshots);
}
