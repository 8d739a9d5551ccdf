//! Whole clusters under open-loop traffic. Work takes no simulated time, so a slow network or slow steps stand in for
//! busy cores.

use epochal_model::ErrorKind::Overloaded;
use epochal_sim::Condition::{self, Down, Frozen, SlowNetwork, SlowSteps};
use epochal_sim::{Shape, Simulation};
use futures::future::{join, join_all};
use std::{cell::Cell, time::Duration};
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const SECOND: Duration = Duration::from_secs(1);

/// Sends requests at a steady rate, of which every twentieth is a write, and counts the refused reads and writes.
/// Any other failure is a panic.
async fn offer(simulation: &Simulation, per_second: u32, seconds: u32) -> [usize; 2] {
    let requests = (0..per_second * seconds).map(|number| async move {
        sleep(SECOND * number / per_second).await;
        let mut client = simulation.client();
        let is_write = number % 20 == 0;
        let error = if is_write { client.write(GATEWAY).await.err() } else { client.read(GATEWAY).await.err() }?;
        assert_eq!(error.kind, Overloaded, "{error:?}");
        Some(is_write)
    });
    let refused: Vec<bool> = join_all(requests).await.into_iter().flatten().collect();
    [false, true].map(|kind| refused.iter().filter(|&&is_write| is_write == kind).count())
}

/// Sends reads at a steady rate, and gives how long each took, from the quickest to the slowest.
async fn time_reads(simulation: &Simulation, per_second: u32, seconds: u32) -> Vec<Duration> {
    let reads = (0..per_second * seconds).map(|number| async move {
        sleep(SECOND * number / per_second).await;
        let began = Instant::now();
        simulation.client().read(GATEWAY).await.unwrap();
        began.elapsed()
    });
    let mut times = join_all(reads).await;
    times.sort();
    times
}

/// One of the two zones leads in some seed. The gateway's own replicas are busy enough to send some steps there.
#[test]
fn searches_stay_quick_from_the_moment_that_another_zone_is_cut_off() {
    for (seed, zone) in (0..6).zip([[3, 4, 5], [6, 7, 8]].into_iter().cycle()) {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let busy = cluster.impose(&[2], &[SlowSteps(SECOND / 1000)]);
            offer(simulation, 200, 1).await;
            let cut = cluster.impose(&zone, &Condition::apart_from(&cluster.shape.except(&zone)));
            let (refused, times) = join(offer(simulation, 200, 1), time_reads(simulation, 300, 1)).await;
            let p99 = times[times.len() * 99 / 100];
            assert!(refused == [0, 0] && p99 <= Duration::from_millis(50), "{refused:?} and {p99:?}");
            cluster.lift(cut);
            cluster.lift(busy);
        });
    }
}

/// Its round trips are too short for a hedge, and it is never busy.
#[test]
fn searches_keep_away_from_a_slow_node_and_come_back_when_it_has_recovered() {
    const NEAR: usize = 3;
    Simulation::run(0, Shape::new(["g c d t"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let look = async || {
            time_reads(simulation, 300, 2).await;
            let before = cluster.bytes_sent(&[NEAR]);
            let times = time_reads(simulation, 300, 2).await;
            ([50, 90, 99].map(|percent| times[times.len() * percent / 100]), cluster.bytes_sent(&[NEAR]) - before)
        };
        offer(simulation, 200, 1).await;
        let (usual, usual_bytes) = look().await;
        let slow = cluster.impose(&[NEAR], &[SlowNetwork(Duration::from_millis(7))]);
        let (beside_slow, _) = look().await;
        cluster.lift(slow);
        let (_, later_bytes) = look().await;
        println!("p50, p90 and p99 went from {usual:?} to {beside_slow:?}");
        assert!(beside_slow[0] < usual[0] + Duration::from_millis(3));
        assert!(later_bytes > usual_bytes * 3 / 4, "{later_bytes} of {usual_bytes}");
    });
}

#[test]
fn no_stall_and_no_single_fault_makes_a_gateway_refuse() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let faults = async {
            let leader = cluster.leader(GATEWAY).await.unwrap();
            cluster.hold(&cluster.shape.except(&[GATEWAY]), &[Frozen], SECOND / 5).await;
            sleep(SECOND / 2).await;
            cluster.hold(&[leader], &[Frozen], 2 * SECOND).await;
            sleep(SECOND).await;
            cluster.hold(&[2], &[Down], SECOND).await;
        };
        assert_eq!(join(offer(simulation, 600, 5), faults).await.0, [0, 0]);
    });
}

/// That no refused write appears is among the checks that follow every simulation.
#[test]
fn a_standing_backlog_is_refused_until_it_has_gone() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        simulation.expect_overload();
        let slow = cluster.impose(&[GATEWAY], &[SlowNetwork(SECOND / 10)]);
        let [reads, writes] = offer(simulation, 600, 5).await;
        assert!((100..2500).contains(&reads) && (1..130).contains(&writes), "refused {reads} and {writes}");
        cluster.lift(slow);
        assert_eq!(offer(simulation, 600, 1).await, [0, 0]);
    });
}

#[test]
fn a_slow_gateway_does_not_go_on_refusing_writes_that_the_cluster_has_room_for() {
    (0..20).for_each(assert_that_refusals_end);
}

/// Its writes take longer than their target however few they are, so each refusal would lower its limit further.
fn assert_that_refusals_end(seed: u64) {
    const PER_SECOND: u32 = 250;
    Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        simulation.expect_overload();
        let slow = cluster.impose(&[GATEWAY], &[SlowNetwork(Duration::from_millis(110))]);
        let writes = (0..40 * PER_SECOND).map(|number| async move {
            sleep(SECOND * number / PER_SECOND).await;
            let began = Instant::now();
            simulation.client().write(GATEWAY).await.map(|_| began.elapsed())
        });
        let outcomes = join_all(writes).await;
        let times = Vec::from_iter(outcomes.iter().flatten().copied());
        let mean = times.iter().sum::<Duration>() / times.len() as u32;
        let refused_until = SECOND * outcomes.iter().rposition(Result::is_err).unwrap_or(0) as u32 / PER_SECOND;
        println!("writes took {mean:?}, and the last was refused after {refused_until:?}");
        assert!(mean > SECOND / 2);
        assert!(refused_until < 15 * SECOND, "the refusals go on");
        cluster.lift(slow);
    });
}

/// Each pin makes the catalog longer, and each request waits for the epoch that has changed it.
#[test]
fn requests_that_wait_together_do_not_each_fetch_the_catalog() {
    const MEMBERS: [usize; 3] = [1, 4, 7];
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let bytes_for_each = async |pins: usize| {
            let before = cluster.bytes_sent(&MEMBERS);
            let open = |_| async { simulation.client().open_pin(GATEWAY, SECOND).await.unwrap() };
            join_all((0..pins).map(open)).await;
            (cluster.bytes_sent(&MEMBERS) - before) / pins
        };
        let few = bytes_for_each(20).await;
        let many = bytes_for_each(250).await;
        assert!(many < 2 * few, "{few} bytes for each of a few, and {many} for each of many");
    });
}

#[test]
fn a_busy_replicas_steps_go_to_its_peers_and_nothing_is_refused() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let slow = cluster.impose(&[2], &[SlowSteps(SECOND / 50)]);
        assert_eq!(offer(simulation, 300, 3).await, [0, 0]);
        cluster.lift(slow);
    });
}

/// Were steps only hedged, and not declined, nothing would be refused either. But each would first wait at the busy
/// replica.
#[test]
fn steps_do_not_wait_at_a_busy_replica_before_they_go_to_its_peers() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let slow = cluster.impose(&[2], &[SlowSteps(SECOND / 100)]);
        let (refused, times) = join(offer(simulation, 300, 3), time_reads(simulation, 100, 3)).await;
        assert_eq!(refused, [0, 0]);
        // Over four seeds it is 22 to 28 ms, and 57 to 77 if no step is declined.
        let p90 = times[times.len() * 9 / 10];
        assert!(p90 < Duration::from_millis(40), "{p90:?}");
        cluster.lift(slow);
    });
}

#[test]
fn an_overloaded_group_refuses_searches_while_every_write_goes_through() {
    let refused = overload_groups(SECOND / 50);
    assert!((100..1500).contains(&refused), "refused {refused}");
}

#[test]
fn groups_that_can_hardly_keep_up_refuse_few_searches() {
    // The first is so near their capacity that they may refuse none.
    let refused = [10, 14].map(|millis| overload_groups(SECOND * millis / 1000));
    assert!(refused[0] < 500 && (1..500).contains(&refused[1]), "refused {refused:?}");
}

/// Three replicas begin to refuse searches when a step takes about 12 ms, and two at about 8.
fn assert_a_frozen_group_costs_no_search(step: Duration) {
    Simulation::run(0, Shape::new(["g c d t"; 3]), async |simulation @ Simulation { cluster, .. }| {
        simulation.expect_overload();
        let groups = cluster.shape.having(|roles| roles.terms);
        let busy = cluster.impose(&groups, &[SlowSteps(step)]);
        assert_eq!(offer(simulation, 400, 5).await, [0, 0]);
        let frozen = cluster.impose(&groups[..1], &[Frozen]);
        assert_eq!(offer(simulation, 400, 10).await, [0, 0], "beside the frozen node");
        cluster.lift(frozen);
        cluster.lift(busy);
    });
}

#[test]
fn groups_that_are_half_idle_refuse_no_search_while_one_is_frozen() {
    assert_a_frozen_group_costs_no_search(SECOND * 4 / 1000);
    assert_a_frozen_group_costs_no_search(SECOND * 6 / 1000);
}

/// journal/bugs/v8-failures-under-load-that-were-run-again.md says why this is open.
#[test]
#[should_panic(expected = "beside the frozen node")]
fn nor_do_busier_ones() {
    assert_a_frozen_group_costs_no_search(SECOND * 9 / 1000);
}

#[test]
fn a_flood_through_one_gateway_gets_no_search_through_another_refused() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        simulation.expect_overload();
        let slow = cluster.impose(&[2, 5, 8], &[SlowSteps(SECOND / 50)]);
        let bystander = async {
            let mut client = simulation.client();
            for _ in 0..25 {
                client.read(3).await.unwrap();
                sleep(SECOND / 10).await;
            }
        };
        let [refused, _] = join(offer(simulation, 400, 5), bystander).await.0;
        assert!(refused > 100, "refused {refused}");
        cluster.lift(slow);
    });
}

/// Gives how many of 1,900 searches were refused while each step took this long. None is refused afterwards.
fn overload_groups(step: Duration) -> usize {
    let mut refused = 0;
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        simulation.expect_overload();
        let slow = cluster.impose(&[2, 5, 8], &[SlowSteps(step)]);
        let writes = async {
            let mut client = simulation.client();
            client.timeout = SECOND;
            for _ in 0..40 {
                client.write(GATEWAY).await.unwrap();
                sleep(SECOND / 10).await;
            }
        };
        [refused, _] = join(offer(simulation, 400, 5), writes).await.0;
        cluster.lift(slow);
        assert_eq!(offer(simulation, 400, 1).await, [0, 0]);
    });
    refused
}

/// With its rests it would apply fewer epochs than are sealed, so only its schedule can save it.
#[test]
fn a_lagging_replica_that_cannot_afford_to_rest_catches_up_all_the_same_and_the_status_tells_of_it() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        const LAGGING: usize = 5;
        let catch_up = async || {
            let status = cluster.run_on(GATEWAY, async |gateway| gateway.status().await).unwrap().await.unwrap();
            status.nodes.iter().find_map(|node| node.catch_up)
        };
        let is_over = Cell::new(false);
        let writes = async {
            let mut client = simulation.client();
            while !is_over.get() {
                client.write(GATEWAY).await.unwrap();
            }
        };
        let story = async {
            cluster.hold(&[LAGGING], &[Frozen], 4 * SECOND).await;
            let busy = cluster.impose(&[LAGGING], &[SlowSteps(SECOND / 50)]);
            sleep(SECOND).await;
            assert!(catch_up().await.is_some_and(|it| it.epochs > 16));
            sleep(8 * SECOND).await;
            for _ in 0..10 {
                assert_eq!(catch_up().await, None);
                sleep(SECOND / 4).await;
            }
            cluster.lift(busy);
            is_over.set(true);
        };
        join(writes, story).await;
    });
}
