//! Bad searches and bad steps get errors.

use super::cluster::Cluster;
use super::exactness::{cluster, edit};
use super::random::Random;
use crate::Limits;
use crate::condition::Condition;
use crate::{Step, search};
use epochal_model::{
    Aggregation, Bool, BucketOrder, ErrorKind, FieldId, OnFailure, Pool, Query, ScriptResult, ScriptUse, Search,
    SortBy, SortKey, SortMode, TermsAggregation, Value, WallTime,
};
use epochal_platform::sim::World;
use epochal_store::{OutOfTime, read_within};
use std::task::{Context, Poll};
use std::time::Duration;

#[test]
fn no_garbled_step_makes_a_group_panic() {
    for seed in super::seeds(10) {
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
                    let mut bytes = epochal_compat::encode(&step);
                    let place = random.rng.usize(..bytes.len());
                    let any = random.rng.u8(..);
                    let garbage = random.pick(&[&[0][..], &[1], &[any], &[0xff, 0xff, 3], &[0xff; 9]]).to_vec();
                    bytes.splice(place..=place, garbage);
                    if let Ok(step) = epochal_compat::decode::<Step>(&bytes) {
                        let _any_result = cluster.wire(Limits::NORMAL, cluster.latest()).call(group, step).await;
                    }
                }
            }
        });
    }
}

#[test]
fn a_search_without_memory_for_its_buckets_or_hits_fails_and_gives_all_of_it_back() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 1);
        let mut cluster = Cluster::start(&world, random.schema.clone(), 2, 16, 1 << 30).await;
        let keywords = FieldId(1);
        let document = |number: usize| {
            let mut fields = vec![Vec::new(); random.schema.fields.len()];
            fields[1].push(Value::Keyword(format!("{number}{}", "x".repeat(10_000))));
            (number.to_string(), Some(fields))
        };
        cluster.write((0..300).map(document), false).await;

        let by = SortBy::Field(keywords, SortMode::Min);
        let key = SortKey::new(by, true);
        let facet = TermsAggregation { field: keywords, size: 1, min_count: 1, order: BucketOrder::CountDescending };
        let plain = Search {
            query: Query::All,
            sort: vec![key.clone()],
            after: None,
            from: 0,
            size: 1,
            aggregations: Vec::new(),
            ..random.search()
        };
        let faceted = Search { aggregations: vec![Aggregation::Terms(facet); 32], ..plain.clone() };
        let deep = Search { sort: vec![key; 32], size: 300, ..plain.clone() };
        for is_replica_short in [false, true] {
            let pool = Pool::new(768 << 20);
            for (wanted, refusal) in
                [(&plain, None), (&faceted, Some(ErrorKind::OverBudget)), (&deep, Some(ErrorKind::OverBudget))]
            {
                let mut wire = cluster.wire(Limits::NORMAL, cluster.latest());
                *(if is_replica_short { &mut wire.on_replicas } else { &mut wire.on_gateway }) = pool.open();
                let found = search(&wire, &cluster.estimates, &cluster.index, wanted).await;
                assert_eq!(found.err().map(|error| error.kind), refusal);
            }
            assert_eq!(pool.drawn(), 0);
        }
    });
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
                let must = vec![word("w1")];
                let should = vec![word("w2"), inner];
                Query::Bool(Bool { must, should, minimum_should_match: 1, ..Bool::default() })
            })
        };
        let sort = |by| vec![SortKey::new(by, true)];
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

#[test]
fn a_pass_that_runs_scripts_is_abandoned_once_its_time_is_up() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 1);
        let mut cluster = Cluster::start(&world, random.schema.clone(), 1, 16, 1 << 30).await;
        cluster.write(Vec::from_iter((0..300).map(|id| (id.to_string(), Some(random.document())))), false).await;
        let source = "int n = 0; while (n < 300) { n++ } n < 0";
        let script = epochal_script::bind(source, "{}".into(), &[], &random.schema, WallTime(0)).unwrap();
        let query = Query::Script(ScriptUse::new(script.into(), ScriptResult::Match, OnFailure::Stop));
        let search = Search { query, size: 1, after: None, aggregations: Vec::new(), ..random.search() };
        let mut answer = Box::pin(cluster.search(Limits::NORMAL, cluster.latest(), &search));
        let stretch = |cx: &mut Context| match read_within(Duration::ZERO, || answer.as_mut().poll(cx)) {
            Ok(progress) => progress.map(|_| Ok(())),
            Err(late) => Poll::Ready(Err(late)),
        };
        assert_eq!(std::future::poll_fn(stretch).await, Err(OutOfTime));
    });
}
