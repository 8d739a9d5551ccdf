//! A few scripts, each with what it means, and that no plan decides whether a script fails its search.

use super::cluster::Cluster;
use super::exactness::{cluster, edit};
use super::random::Random;
use epochal_compat::Since;
use epochal_model::{
    Bool, BoostMode, ErrorKind, FieldId, FieldKind, Function, FunctionScore, OnFailure, Query, ScriptField,
    ScriptResult, ScriptUse, Search, SearchScript, SortBy, SortKey, WallTime, WeightedFunction,
};
use epochal_platform::sim::World;
use std::sync::Arc;

/// The field that they read.
pub const NUMBERS: FieldId = FieldId(2);

/// What a script gives for a document's least number and its score. A match is 1.
type Meaning = fn(Option<i64>, f64) -> f64;

pub const FILTER: (&str, Meaning) =
    ("doc['f2'].size() > 0 && doc['f2'].value % 3 != 0", |least, _| f64::from(least.is_some_and(|it| it % 3 != 0)));
/// The first does not read the score, and the last falls as that rises.
pub const FORMULAS: [(&str, Meaning); 3] = [
    ("doc['f2'].size() == 0 ? 1 : doc['f2'].value & 7", |least, _| least.map_or(1, |it| it & 7) as f64),
    ("_score * 2", |_, score| score * 2.0),
    ("3 / (1 + _score)", |_, score| 3.0 / (1.0 + score)),
];

pub fn script(source: &str, result: ScriptResult) -> Arc<ScriptUse> {
    let script = SearchScript {
        reads_vectors: Default::default(),
        source: source.into(),
        params: "{}".into(),
        now: WallTime(0),
        fields: vec![ScriptField {
            name: "f2".into(),
            id: NUMBERS,
            kind: Some(FieldKind::Long),
            is_nested: false,
            is_vector: Default::default(),
        }],
        reads_score: source.contains("_score"),
        reads_documents: false,
        reads_source: false,
        has_rules_of_9: Since(true),
    };
    ScriptUse::new(script.into(), result, OnFailure::Stop)
}

pub fn meaning(script: &ScriptUse) -> Meaning {
    FORMULAS.into_iter().chain([FILTER]).find(|(source, _)| *source == script.script.source).unwrap().1
}

/// The same search with a script in each place that it can have. It fails for any document without a number.
fn with_a_script(base: &Search) -> Vec<Search> {
    let number = |result| script("doc['f2'].value & 7", result);
    let filter = vec![Query::Script(script("doc['f2'].value != 0", ScriptResult::Match))];
    let filtered = Query::Bool(Bool { must: vec![base.query.clone()], filter, ..Bool::default() });
    let scored = |max_factor| {
        let function = Function::Script(number(ScriptResult::Score));
        let functions = vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }];
        let boost_mode = BoostMode::Replace;
        Query::from(FunctionScore { functions, max_factor, boost_mode, ..FunctionScore::of(base.query.clone()) })
    };
    let by_script = SortBy::Script(number(ScriptResult::Number));
    let shapes = [
        (filtered, vec![SortBy::Score]),
        (scored(f32::MAX), vec![SortBy::Score]),
        (scored(2.0), vec![SortBy::Score]),
        (base.query.clone(), vec![by_script.clone()]),
        (Query::Constant(base.query.clone().into()), vec![SortBy::Score, by_script]),
    ];
    let sort = |keys: Vec<SortBy>| keys.into_iter().map(|by| SortKey::new(by, true)).collect();
    shapes.into_iter().map(|(query, keys)| Search { query, sort: sort(keys), ..base.clone() }).collect()
}

#[test]
fn a_script_fails_a_search_for_any_match_whether_or_not_the_page_needs_that() {
    let mut outcomes = [0, 0];
    for seed in 0..6 {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 1000);
            let mut cluster = cluster(&world, &mut random).await;
            edit(&mut cluster, &mut random, 20).await;
            let with_a_number = |id: i64| {
                let mut document = random.document();
                document[usize::from(NUMBERS.0)] = vec![epochal_model::Value::Number(id)];
                (format!("sound{id}"), Some(document))
            };
            cluster.write(Vec::from_iter((0..1000).map(with_a_number)), false).await;
            for _ in 0..15 {
                let query = random.search_for_any_word().query;
                let sort = vec![SortKey::new(SortBy::Seq, true)];
                let base =
                    Search { query, sort, after: None, from: 0, size: 2, count_up_to: 0, aggregations: Vec::new() };
                let lacking = Bool {
                    filter: vec![base.query.clone()],
                    must_not: vec![Query::Exists(NUMBERS)],
                    ..Bool::default()
                };
                let failing =
                    cluster.expected(cluster.latest(), &Search { query: Query::Bool(lacking), ..base.clone() });
                let expected = failing.hits.first().map(|_| ErrorKind::Script);
                outcomes[usize::from(expected.is_some())] += 1;
                for search in with_a_script(&base) {
                    let failure = cluster.search(random.limits(), cluster.latest(), &search).await.0.err();
                    assert_eq!(failure.as_ref().map(|error| error.kind), expected, "seed {seed}: {search:?}");
                    assert!(failure.is_none_or(|error| error.reason.contains("value")));
                }
            }
        });
    }
    assert!(outcomes.iter().all(|&times| times >= 10), "{outcomes:?}");
}

#[test]
fn a_script_that_breaks_ties_counts_for_just_the_matches_that_can_reach_the_page() {
    let mut outcomes = [0, 0];
    for seed in 0..4 {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 1000);
            let mut cluster = cluster(&world, &mut random).await;
            edit(&mut cluster, &mut random, 20).await;
            for turn in 0..40 {
                let (query, size) = (random.search_for_any_word().query, 1 + turn % 4);
                let by = |source| {
                    let keys = [SortBy::Score, SortBy::Script(script(source, ScriptResult::Number))];
                    let sort = keys.map(|by| SortKey::new(by, true)).into();
                    Search {
                        query: query.clone(),
                        sort,
                        after: None,
                        from: turn % 2,
                        size,
                        count_up_to: 0,
                        aggregations: Vec::new(),
                    }
                };
                let guarded = by(FORMULAS[0].0);
                let page = cluster.expected(cluster.latest(), &guarded).hits;
                let lacking =
                    Bool { must: vec![query.clone()], must_not: vec![Query::Exists(NUMBERS)], ..Bool::default() };
                let failing = cluster
                    .expected(cluster.latest(), &Search { query: Query::Bool(lacking), from: 0, ..guarded })
                    .hits;
                let fails =
                    failing.first().is_some_and(|it| page.get(size - 1).is_none_or(|last| it.sort[0] >= last.sort[0]));
                outcomes[usize::from(fails)] += failing.len().min(1);
                let found = cluster.search(random.limits(), cluster.latest(), &by("doc['f2'].value & 7")).await.0;
                let expected = if fails { Err(ErrorKind::Script) } else { Ok(page) };
                assert_eq!(found.map(|it| it.hits).map_err(|it| it.kind), expected, "seed {seed}: {query:?}");
            }
        });
    }
    assert!(outcomes.iter().all(|&times| times >= 10), "{outcomes:?}");
}

#[test]
fn only_the_first_page_of_a_scroll_tries_its_script_on_every_document() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 1);
        let mut cluster = Cluster::start(&world, random.schema.clone(), 1, 240, 1 << 30).await;
        cluster.write(Vec::from_iter((0..3000).map(|id| (id.to_string(), Some(random.document())))), false).await;
        let (query, sort) =
            (Query::Script(script(FILTER.0, ScriptResult::Match)), vec![SortKey::new(SortBy::Seq, true)]);
        let first = Search { query, sort, after: None, from: 0, size: 10, count_up_to: 0, aggregations: Vec::new() };
        let later = Search { after: Some(vec![Some(epochal_model::Value::Number(2000))]), ..first.clone() };
        let scanned = async |search| cluster.check(crate::Limits::NORMAL, cluster.latest(), search).await.1.scanned;
        assert!(scanned(&first).await >= 3000 && scanned(&later).await < 3000);
    });
}
