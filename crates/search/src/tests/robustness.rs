//! Bad searches and bad steps get errors.

use super::exactness::{cluster, edit};
use super::random::Random;
use crate::Limits;
use crate::Step;
use crate::condition::Condition;
use epochal_model::{Bool, ErrorKind, FieldId, Query, Search, SortBy, SortKey, SortMode};
use epochal_platform::sim::World;
use proptest::prelude::*;

proptest! {
    #![proptest_config(ProptestConfig { cases: 10, max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn no_garbled_step_makes_a_group_panic(seed: u64) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 600);
            let mut cluster = cluster(&world, &mut random).await;
            for _ in 0..6 {
                edit(&mut cluster, &mut random, 300).await;
            }
            for _ in 0..60 {
                let (_, traffic) = cluster.search(random.limits(), cluster.latest(), &random.search()).await;
                for _ in 0..traffic.steps.len().min(4) * 30 {
                    let (group, step) = random.pick(&traffic.steps);
                    let mut bytes = postcard::to_stdvec(&step).unwrap();
                    let place = random.rng.usize(..bytes.len());
                    let any = random.rng.u8(..);
                    let garbage = random.pick(&[&[0][..], &[1], &[any], &[0xff, 0xff, 3], &[0xff; 9]]).to_vec();
                    bytes.splice(place..=place, garbage);
                    if let Ok(step) = postcard::from_bytes::<Step>(&bytes) {
                        let _any_result = cluster.wire(Limits::NORMAL, cluster.latest()).call(group, step).await;
                    }
                }
            }
        });
    }
}

#[test]
fn a_step_cannot_be_nested_deeply_enough_to_overflow_the_stack() {
    let not = postcard::to_stdvec(&Condition::Not(Box::new(Condition::TRUE))).unwrap();
    let bytes = [vec![not[0]; 1_000_000], not].concat();
    assert!(postcard::from_bytes::<Condition>(&bytes).is_err());
}

#[test]
fn impossible_searches_are_refused_and_the_deepest_possible_one_is_answered() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 100);
        let mut cluster = cluster(&world, &mut random).await;
        edit(&mut cluster, &mut random, 100).await;
        let nest = |depth| {
            let word = |word: &str| Query::Term(FieldId(0), word.into());
            (0..depth).fold(Query::All, |inner, _| {
                let (must, should) = (vec![word("w1")], vec![word("w2"), inner]);
                Query::Bool(Bool { must, should, minimum_should_match: 1, ..Bool::default() })
            })
        };
        let sort = |by| vec![SortKey { by, descending: true, missing_first: false }];
        let deepest = Search { query: nest(120), sort: sort(SortBy::Score), size: 5, ..random.search() };
        cluster.check(Limits::NORMAL, cluster.latest(), &deepest).await;

        for search in [
            Search { query: nest(121), ..deepest.clone() },
            Search { query: Query::Exists(FieldId(99)), ..deepest.clone() },
            Search { sort: Vec::new(), ..deepest.clone() },
            Search { sort: sort(SortBy::Field(FieldId(0), SortMode::Min)), ..deepest.clone() },
            Search { after: Some(Vec::new()), ..deepest.clone() },
        ] {
            let (result, _) = cluster.search(Limits::NORMAL, cluster.latest(), &search).await;
            assert_eq!(result.unwrap_err().kind, ErrorKind::IllegalArgument);
        }
    });
}
