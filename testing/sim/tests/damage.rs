//! Bits flip in the files of a node that goes on running. Every call is also checked as in a random run.

use epochal_sim::Condition::Down;
use epochal_sim::Landmark::{CoordinatorDamaged, CoordinatorMended, DamageRead, DiskFailed, StagingMended};
use epochal_sim::{Client, Shape, Simulation};
use std::{path::Path, time::Duration};
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const MEMBERS: [usize; 3] = [1, 4, 7];
/// The gateway asks this one first.
const REPLICA: usize = 2;

fn play(story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation| {
            let mut client = simulation.client();
            // Long enough for every store to have segments.
            keep_busy(&mut client, Duration::from_secs(40)).await;
            story(simulation, &mut client).await;
        });
    }
}

async fn keep_busy(client: &mut Client<'_>, length: Duration) {
    let end = Instant::now() + length;
    while Instant::now() < end {
        client.write(GATEWAY).await.unwrap();
        client.read(GATEWAY).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn segments_that_go_bad_in_use_cost_no_request_and_are_replaced() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        for _ in 0..300 {
            cluster.tamper(REPLICA).flip_bit(|path| path.ends_with(".rows") || path.ends_with(".terms")).unwrap();
        }
        for _ in 0..20 {
            client.read(GATEWAY).await.unwrap();
        }
        keep_busy(client, Duration::from_secs(5)).await;
        assert!(cluster.comes_to_serve(REPLICA).await);
        assert!(simulation.coverage().of(DamageRead) > 0);
    });
}

#[test]
fn a_log_that_nobody_reads_is_mended_too() {
    play(async |Simulation { cluster, .. }, _| {
        cluster.tamper(REPLICA).flip_bit(|path| path.contains("/log/")).unwrap();
        assert!(cluster.comes_to_serve(REPLICA).await);
    });
}

#[test]
fn staged_slices_and_the_identity_are_written_anew_from_memory() {
    play(async |simulation @ Simulation { cluster, .. }, _| {
        // Any file of slices but the last may be trimmed before it is scrubbed.
        let staged = cluster.disk(REPLICA).names().remove(Path::new("data/partition-0/staging")).unwrap();
        for kind in [&format!("/staging/{}", staged.last().unwrap()), "identity"] {
            cluster.tamper(REPLICA).flip_bit(|path| path.contains(kind)).unwrap();
            assert!(cluster.comes_to_serve(REPLICA).await);
        }
        assert_eq!(simulation.coverage().of(DiskFailed), 0);
        assert!(simulation.coverage().of(StagingMended) > 0);
    });
}

#[test]
fn a_member_of_the_coordinator_mends_its_files_without_dropping_out() {
    play(async |simulation @ Simulation { cluster, .. }, client| {
        let [damaged, absent, _] = MEMBERS;
        let down = cluster.impose(&[absent], &[Down]);
        // A snapshot may replace a file before the scrub comes to it.
        for kind in ["coordinator/image", "coordinator/log/"].repeat(5) {
            cluster.tamper(damaged).flip_bit(|path| path.contains(kind)).unwrap();
            assert!(cluster.comes_to_serve(damaged).await);
            keep_busy(client, Duration::from_secs(1)).await;
        }
        cluster.lift(down);
        cluster.strike(damaged).power_cut();
        cluster.await_serving().await;
        assert_eq!(simulation.coverage().of(CoordinatorDamaged), 0);
        assert!(simulation.coverage().of(CoordinatorMended) > 0);
    });
}
