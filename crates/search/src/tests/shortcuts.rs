//! No estimate changes an answer. Each feature of a search is crossed with each of the planner's shortcuts, under lengths
//! that are unknown, true, wrong or zero.

use super::cluster::Cluster;
use super::exactness::{cluster, edit};
use super::random::Random;
use crate::{Estimates, Limits};
use epochal_model::{FieldKind, Search, Term};
use epochal_platform::sim::World;
use proptest::prelude::*;
use std::collections::BTreeMap;

/// Gives one term in so many a false length, whether or not any search has named it.
fn mislead(cluster: &Cluster, random: &mut Random, one_in: usize) {
    let lengths = random.pick(&[&[0][..], &[0, 1, 2], &[0, 1, 30, 2000, u64::MAX], &[3, 400, 900, 5000, 90_000]]);
    for (field, _) in cluster.index.schema.iter().filter(|(_, field)| field.kind != FieldKind::Long) {
        for term in Random::vocabulary().map(|word| Term::new(field, word.as_bytes())) {
            if random.rng.usize(..one_in) == 0 {
                cluster.estimates.set(cluster.index.id, cluster.index.group_of(&term), &term, random.pick(lengths));
            }
        }
    }
}

/// Tells how many searches took each shortcut.
fn check_history(seed: u64) -> BTreeMap<&'static str, usize> {
    let mut taken = BTreeMap::new();
    World::run(seed, async |world| {
        let mut random = Random::new(seed, 150).with_a_second_text();
        let mut cluster = cluster(&world, &mut random).await;
        for _ in 0..4 {
            edit(&mut cluster, &mut random, 150).await;
            for _ in 0..12 {
                let mut search = random.search_with_any_features();
                if random.rng.bool() {
                    cluster.estimates = Estimates::default();
                }
                for wrong_one_in in [None, None, Some(5), Some(2), Some(1), None] {
                    wrong_one_in.into_iter().for_each(|one_in| mislead(&cluster, &mut random, one_in));
                    let limits = Limits { short_list: random.pick(&[1, 20, 300, 2000]), ..random.limits() };
                    let (found, traffic) = cluster.check(limits, cluster.latest(), &search).await;
                    traffic.shortcuts.into_iter().for_each(|shortcut| *taken.entry(shortcut).or_default() += 1);
                    if !found.hits.is_empty() && random.rng.usize(..12) == 0 {
                        search = Search { after: Some(random.pick(&found.hits).sort.into_vec()), ..search };
                    }
                }
            }
        }
    });
    taken
}

#[test]
fn every_shortcut_is_taken_often_and_changes_no_answer() {
    let mut taken = BTreeMap::<_, usize>::new();
    (0..40).flat_map(check_history).for_each(|(shortcut, times)| *taken.entry(shortcut).or_default() += times);
    for shortcut in crate::gateway::SHORTCUTS {
        assert!(taken.get(shortcut) >= Some(&10), "too few searches take [{shortcut}]: {taken:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 30, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn searches_with_any_features_are_exact_under_any_estimates(seed: u64) {
        check_history(seed);
    }
}
