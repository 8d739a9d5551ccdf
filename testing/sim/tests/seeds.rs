//! Random runs, and a long one.

use epochal_sim::{
    FIRST_COPYING_SEED, FIRST_RELOCATING_SEED, FIRST_REPLACING_SEED, FIRST_TIGHT_SEED, Landmark, Shape, Simulation,
    run_seed, sweep,
};
use std::time::Duration;

/// Each takes about a second of one core.
const SEEDS_FOR_EACH_CORE: usize = 100;
const MAX_SEEDS: usize = 400;

#[test]
fn every_promise_holds_under_random_faults() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = (SEEDS_FOR_EACH_CORE * cores.max(2)).min(MAX_SEEDS);
    let sweep = sweep(0..seeds as u64, cores, 1);
    assert!(sweep.failures.is_empty(), "replay with `--seeds N --log`: {:#?}", sweep.failures);
    let of_changes = [&Landmark::OF_MOVES[..], &Landmark::OF_REGROUPING, &Landmark::OF_REPARTITIONING].concat();
    let is_expected = |it: &Landmark| !of_changes.contains(it) && !Landmark::OF_VARIED_TITLES.contains(it);
    let unseen = Vec::from_iter(sweep.coverage.counts().filter(|(it, count)| *count == 0 && is_expected(it)));
    assert_eq!(unseen, [], "the runs never came across these");
}

fn assert_holds(seeds: std::ops::Range<u64>) {
    let failures = sweep(seeds, 2, 1).failures;
    assert!(failures.is_empty(), "replay with `--seeds N --log`: {failures:#?}");
}

#[test]
fn the_cluster_goes_on_after_members_have_moved_beside_a_vacant_seat() {
    assert_holds(FIRST_RELOCATING_SEED..FIRST_RELOCATING_SEED + 10);
}

#[test]
fn a_cluster_and_its_copy_stay_apart() {
    assert_holds(FIRST_COPYING_SEED..FIRST_COPYING_SEED + 6);
}

#[test]
fn the_cluster_goes_on_with_documents_of_very_uneven_size_on_tight_disks() {
    assert_holds(FIRST_TIGHT_SEED..FIRST_TIGHT_SEED + 6);
}

#[test]
fn a_replaced_machine_that_still_runs_breaks_no_promise_whatever_the_clocks_say() {
    assert_holds(FIRST_REPLACING_SEED..FIRST_REPLACING_SEED + 6);
}

/// In release 0.10, a member gave up its log in these. The stories of `addresses::vetting` do not depend on how a seed plays out.
#[test]
fn nor_does_a_member_give_up_its_log_for_such_a_machines() {
    [6_007_710_037, 6_007_720_128].into_iter().for_each(|seed| assert_holds(seed..seed + 1));
}

#[test]
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
fn a_seed_replays_exactly() {
    // A thread of its own has other keys for its hash maps, and other addresses.
    let run = |seed| std::thread::spawn(move || run_seed(seed, false));
    let reports = [1, 2, 3, 4].map(|seed| [run(seed), run(seed)].map(|thread| thread.join().expect("it passes")));
    for [first, replay] in &reports {
        assert_eq!(first, replay);
    }
    assert_ne!(reports[0][0].digest, reports[1][0].digest);
}

/// Random runs are too short for that. Some of the documents are deleted as each pause begins.
#[test]
fn a_deleted_documents_version_is_kept_for_ten_minutes_and_then_forgotten() {
    Simulation::run(0, Shape::new(["gcdt"; 3]), async |simulation| {
        let mut client = simulation.client();
        for minutes in [10, 12, 0] {
            for _ in 0..20 {
                client.write(0).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(60 * minutes)).await;
        }
    });
}
