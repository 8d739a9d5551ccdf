//! How often epochs are sealed, and how long writes wait for them.

use epochal_model::{Action, Epoch, Expect, Write};
use epochal_sim::{Condition::SlowNetwork, Shape, Simulation};
use futures::future::{join, join_all};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const SECOND: Duration = Duration::from_secs(1);

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() / 2]
}

async fn timed_write(simulation: &Simulation) -> (Epoch, Duration) {
    let began = Instant::now();
    let epoch = simulation.client().write(GATEWAY).await.unwrap();
    (epoch, began.elapsed())
}

async fn median_of_a_lone_writer(simulation: &Simulation) -> Duration {
    let mut times = Vec::new();
    for _ in 0..41 {
        times.push(timed_write(simulation).await.1);
    }
    median(times)
}

#[test]
fn nodes_that_have_come_and_gone_do_not_slow_writes() {
    let crowded_zone = format!("gcdt{}", " +dt".repeat(100));
    Simulation::run(0, Shape::new([&crowded_zone, "gcdt", "gcdt"]).with_sets(1), async |simulation| {
        let cluster = &simulation.cluster;
        let before = median_of_a_lone_writer(simulation).await;

        let visitors = Vec::from_iter(cluster.shape.nodes().filter(|&node| cluster.is_off(node)));
        visitors.iter().for_each(|&node| cluster.switch_on(node));
        cluster.await_status(GATEWAY, |status| status.nodes.len() == 3 + visitors.len()).await;
        for node in visitors {
            cluster.remove(GATEWAY, node).await.unwrap().unwrap();
        }
        cluster.await_status(GATEWAY, |status| status.nodes.len() == 3).await;

        // The removals' own epochs can slow a lone writer for about a second.
        sleep(3 * SECOND).await;
        let after = median_of_a_lone_writer(simulation).await;
        assert!(after < before * 3 / 2, "a write took {before:?} before, and {after:?} after");
    });
}

/// A batch that left as soon as the last was sealed would make the median write wait for one and a half pauses.
#[test]
fn a_large_cluster_seals_few_epochs_and_most_writes_catch_the_next() {
    const PAUSE: Duration = Duration::from_millis(50);
    const WRITES: u32 = 600;
    let zone = format!("gcd{}", " t".repeat(16));
    Simulation::run(0, Shape::new([&zone; 3].map(String::as_str)).with_sets(1), async |simulation| {
        let writes = (0..WRITES).map(|number| async move {
            sleep(3 * SECOND * number / WRITES).await;
            timed_write(simulation).await
        });
        let (mut epochs, times): (Vec<_>, Vec<_>) = join_all(writes).await.into_iter().unzip();
        epochs.dedup();
        assert!(epochs.len() <= 62, "{} epochs in three seconds", epochs.len());
        let median = median(times);
        assert!(median < PAUSE * 3 / 2, "the median write took {median:?}");
    });
}

/// The first of each pair finds its gateway idle, and leaves at once.
#[test]
fn a_write_that_leaves_between_epochs_does_not_make_the_next_miss_one() {
    const QUIET_GATEWAY: usize = 17;
    const PAIRS: u32 = 40;
    let zone = format!("gcd{}", " t".repeat(16));
    Simulation::run(0, Shape::new([&zone; 3].map(String::as_str)).with_sets(1), async |simulation| {
        let write_at = async |millis: u32, gateway| {
            sleep(SECOND * millis / 1000).await;
            simulation.client().write(gateway).await.unwrap()
        };
        let steady = join_all((0..600).map(|number| write_at(10 * number, GATEWAY)));
        let pair = |number| join_all([200, 202].map(|millis| write_at(137 * number + millis, QUIET_GATEWAY)));
        let (_, pairs) = join(steady, join_all((0..PAIRS).map(pair))).await;
        let parted = pairs.iter().filter(|epochs| epochs[0] != epochs[1]).count() as u32;
        // It still does if it leaves just in time for an epoch itself.
        assert!(parted <= PAIRS / 3, "{parted} of {PAIRS} pairs were in different epochs");
    });
}

/// Its batches take longer to be sealed than the leader pauses.
#[test]
fn a_distant_gateway_is_in_nearly_every_epoch() {
    const DISTANT_GATEWAY: usize = 17;
    let zone = format!("gcd{}", " t".repeat(16));
    Simulation::run(0, Shape::new([&zone; 3].map(String::as_str)).with_sets(1), async |simulation| {
        let slow = simulation.cluster.impose(&[DISTANT_GATEWAY], &[SlowNetwork(Duration::from_millis(15))]);
        let steadily = |gateway| {
            join_all((0..600).map(move |number| async move {
                sleep(SECOND * number / 100).await;
                let began = Instant::now();
                (simulation.client().write(gateway).await.unwrap(), began.elapsed())
            }))
        };
        let mut distant = join(steadily(GATEWAY), steadily(DISTANT_GATEWAY)).await.1;
        let (epochs, times): (BTreeSet<_>, Vec<_>) = distant.split_off(200).into_iter().unzip();
        let all = epochs.last().unwrap().0 - epochs.first().unwrap().0 + 1;
        let (joined, median) = (epochs.len() as u64, median(times));
        assert!(joined > all * 3 / 4, "it was in {joined} of {all} epochs, and its median write took {median:?}");
        simulation.cluster.lift(slow);
    });
}

/// By their rate alone, these would get a pause that is longer than all the rest of a write.
#[test]
fn clients_that_wait_for_their_answers_do_not_wait_for_pauses_too() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).with_sets(12), async |simulation| {
        let median_among = async |clients| {
            let end = Instant::now() + 4 * SECOND;
            let client = |_| {
                let writes = simulation.cluster.run_on(GATEWAY, move |gateway| async move {
                    let action = Action::Index("{}".into());
                    let write = Write { expect: Expect::Nothing, action, ..Write::reissue("stock", "1".into()) };
                    let mut times = Vec::new();
                    while Instant::now() < end {
                        let began = Instant::now();
                        gateway.write(vec![write.clone()], None, 5 * SECOND).await.unwrap();
                        times.push(began.elapsed());
                    }
                    times
                });
                writes.unwrap()
            };
            median(join_all((0..clients).map(client)).await.into_iter().flat_map(|times| times.unwrap()).collect())
        };
        let (alone, together) = (median_among(1).await, median_among(32).await);
        assert!(together < alone * 3 / 2, "a write took {alone:?} alone, and {together:?} among 32");
    });
}
