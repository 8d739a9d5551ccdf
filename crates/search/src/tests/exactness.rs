//! Random searches of random histories get just the naive evaluator's answers, scores included, to the last bit.
//! That holds whether the estimates are missing, of another epoch or plain wrong, and however terms are split.

use super::cluster::{Cluster, Traffic};
use super::naive::Fields;
use super::random::{Random, field};
use crate::Limits;
use crate::step::Step;
use epochal_model::{
    Aggregation, Bool, FieldId, FieldKind, Function, FunctionScore, GroupId, LoosePhrase, Modifier, Query, Schema,
    Search, SortBy, SortKey, Term, Value, ValueFactor, WeightedFunction,
};
use epochal_platform::sim::World;

/// Starts a cluster of random shape.
pub async fn cluster(world: &World, random: &mut Random) -> Cluster {
    cluster_of(world, random.schema.clone(), random, &[20_000, 300_000, 1 << 30]).await
}

/// The same, with any schema and one of some sizes of memtable.
pub async fn cluster_of(world: &World, schema: Schema, random: &mut Random, bytes: &[usize]) -> Cluster {
    // This makes lists of a few postings long enough for planes and codes.
    world.shrink_limits(random.pick(&[1, 8, 1000, 1000]));
    let groups = random.rng.u16(1..=5);
    let shards = random.pick(&[2, 16, 240]);
    let mut cluster = Cluster::start(world, schema, groups, shards, random.pick(bytes)).await;
    // The others are like indexes of version 9.
    cluster.index.keeps_words_together.0 = !(u32::from(groups) + shards).is_multiple_of(3);
    cluster.leap = (shards == 16 && groups % 2 == 1).then_some(epochal_model::Epoch(2));
    cluster
}

/// Applies an epoch of up to so many writes.
pub async fn edit(cluster: &mut Cluster, random: &mut Random, most: usize) {
    edit_with(Random::document, cluster, random, most).await;
}

pub async fn edit_with(document: fn(&mut Random) -> Fields, cluster: &mut Cluster, random: &mut Random, most: usize) {
    cluster.vary_lists();
    let count = random.rng.usize(..=most);
    let writes: Vec<_> =
        (0..count).map(|_| (random.id(), (random.rng.usize(..8) > 0).then(|| document(random)))).collect();
    cluster.write(writes, random.rng.usize(..5) == 0).await;
}

/// The terms that a search named, each with a group that it asked about it.
pub fn terms(traffic: &Traffic) -> impl Iterator<Item = (GroupId, &Term)> {
    traffic.steps.iter().flat_map(|(group, Step(request))| request.terms().map(|term| (*group, term)))
}

/// Gives the terms that a search named estimates that have nothing to do with them.
fn mislead(cluster: &Cluster, random: &mut Random, traffic: &Traffic) {
    for (group, term) in terms(traffic) {
        cluster.estimates.set(cluster.index.id, group, term, random.pick(&[0, 0, 1, 30, 2000, u64::MAX]));
    }
}

/// Splits, moves, joins or settles some of the terms that a search named.
pub async fn shuffle_terms(cluster: &mut Cluster, random: &mut Random, named: &[Term]) {
    for _ in 0..named.len().min(random.pick(&[0, 2, 12])) {
        let term = random.pick(named);
        let shards = cluster.index.shards;
        match random.rng.usize(..9) {
            0 | 1 => cluster.settle(&term).await,
            8 => cluster.mark(&term),
            2 => cluster.place(&term, vec![cluster.index.shard_of(term.as_bytes())]),
            _ => cluster.place(&term, (0..random.rng.usize(1..6)).map(|_| random.rng.u32(..shards)).collect()),
        }
    }
}

fn check_history(seed: u64, ids: usize, epochs: usize, searches_an_epoch: usize) {
    check_shrunk_history(seed, None, ids, epochs, searches_an_epoch);
}

fn check_shrunk_history(seed: u64, shrinkage: Option<usize>, ids: usize, epochs: usize, searches_an_epoch: usize) {
    World::run(seed, async |world| {
        let mut random = Random::new(seed, ids);
        let mut cluster = cluster(&world, &mut random).await;
        shrinkage.inspect(|&factor| world.shrink_limits(factor));
        let mut named = Vec::new();
        for _ in 0..epochs {
            shuffle_terms(&mut cluster, &mut random, &named).await;
            edit(&mut cluster, &mut random, ids / 2).await;
            if random.rng.usize(..3) == 0 {
                cluster.reissue(Vec::from_iter((0..ids / 4).map(|_| random.id()))).await;
            }
            for _ in 0..searches_an_epoch {
                let epoch = random.pick(&cluster.readable_epochs());
                let mut search = match random.rng.usize(..5) {
                    0 => random.search_for_any_word(),
                    1 => random.search_of_a_shop(),
                    _ => random.search(),
                };
                search.sort.extend(random.rng.bool().then_some(SortKey::new(SortBy::SeqNo, true)));
                let (found, traffic) = cluster.check(random.limits(), epoch, &search).await;
                named.extend(terms(&traffic).map(|(_, term)| term.clone()).filter(|it| it.field_and_value().is_some()));
                if random.rng.bool() {
                    mislead(&cluster, &mut random, &traffic);
                    cluster.check(random.limits(), epoch, &search).await;
                }
                if let SortBy::Field(field, _) = search.sort[0].by
                    && random.schema.field(field).kind == FieldKind::Long
                {
                    // A filter on the sort field bounds the merits, unless a document has several values.
                    let filter = vec![Query::NumberRange(field, random.rng.i64(-9..9), random.rng.i64(9..25))];
                    let query = Query::Bool(Bool { must: vec![search.query.clone()], filter, ..Bool::default() });
                    cluster.check(random.limits(), epoch, &Search { query, ..search.clone() }).await;
                }
                if !found.hits.is_empty() && random.rng.bool() {
                    let next = Search { after: Some(random.pick(&found.hits).sort.into_vec()), ..search };
                    cluster.check(random.limits(), epoch, &next).await;
                }
            }
        }
    });
}

#[test]
fn searches_of_few_documents_with_many_edits_are_exact() {
    for seed in super::seeds(100) {
        check_history(seed, 60, 16, 8);
    }
}

/// Tables of a few KB are then swept, and mostly searched in the middle of a sweep.
#[test]
fn searches_of_lists_that_are_merged_apart_from_their_rows_are_exact() {
    for seed in super::seeds(24) {
        check_shrunk_history(seed, Some(20_000), [60, 60, 1000][seed as usize % 3], 30, 5);
    }
}

#[test]
fn searches_of_lists_with_many_blocks_are_exact() {
    for seed in super::seeds(12) {
        check_history(seed, 4000, 9, 15);
    }
}

#[test]
fn searches_of_lists_with_several_superblocks_are_exact() {
    for seed in super::seeds(2) {
        check_history(seed, 24_000, 6, 5);
    }
}

#[test]
fn a_boost_of_the_whole_does_not_reach_a_min_score_in_a_query_that_is_rewritten_and_not_scored() {
    World::run(1, async |world| {
        let schema = Schema { fields: vec![field(0, FieldKind::Text, true, false)], ..Schema::default() };
        let mut cluster = Cluster::start(&world, schema, 1, 240, 1 << 20).await;
        cluster.write([("a".to_owned(), Some(vec![vec![Value::Keyword("oak".into())]]))], false).await;
        let blended = Query::Blended(vec![(FieldId(0), "oak".into(), 1.0)], 0.0);
        let inner = FunctionScore { min_score: Some(0.01), ..FunctionScore::of(blended) };
        let whole = FunctionScore { is_boosted_whole: true, ..FunctionScore::of(inner.into()) };
        let (query, sort) = (Query::Boost(Query::from(whole).into(), 0.0), vec![SortKey::new(SortBy::SeqNo, true)]);
        let search = Search { query, sort, after: None, from: 0, size: 1, count_up_to: 0, aggregations: Vec::new() };
        assert_eq!(cluster.check(Limits::NORMAL, cluster.latest(), &search).await.0.hits.len(), 1);
    });
}

#[test]
fn the_best_of_scores_that_are_above_the_cap_of_a_product_is_not_capped() {
    World::run(1, async |world| {
        let schema = Schema { fields: vec![field(0, FieldKind::Text, true, false)], ..Schema::default() };
        let mut cluster = Cluster::start(&world, schema, 1, 240, 1 << 20).await;
        cluster.write([("a".to_owned(), Some(vec![vec![Value::Keyword("oak".into())]]))], false).await;
        let huge = Query::Boost(Query::All.into(), 1e30);
        let sum = Query::Bool(Bool { must: vec![huge; 4], ..Bool::default() });
        let query = Query::Best(vec![sum, Query::Term(FieldId(0), "oak".into())], 0.5);
        let sort = vec![SortKey::new(SortBy::Score, true)];
        let search = Search { query, sort, after: None, from: 0, size: 1, count_up_to: 0, aggregations: Vec::new() };
        assert_eq!(cluster.check(Limits::NORMAL, cluster.latest(), &search).await.0.max_score, Some(4e30));
    });
}

/// Random documents seldom make these the best hits.
#[test]
fn pruning_keeps_those_who_win_by_repeating_a_common_word_or_by_a_factor() {
    World::run(1, async |world| {
        let fields = vec![field(0, FieldKind::Text, true, false), field(1, FieldKind::Long, true, true)];
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 3, 240, 1 << 20).await;
        let document = |n: i64| {
            let words = match (n % 400, n % 40, n % 4) {
                (0, ..) => ["common"; 4],
                (_, 1, _) => ["oak", "x", "x", "x"],
                (_, 3, _) => ["elm", "x", "x", "x"],
                (.., 0) => ["common", "x", "x", "x"],
                _ => ["x"; 4],
            };
            let words = words.map(|word| Value::Keyword(word.into())).into();
            (n.to_string(), Some(vec![words, vec![Value::Number(n)]]))
        };
        cluster.write((0..2000).map(document), false).await;

        let word = |(word, boost): (&str, f32)| Query::Boost(Query::Term(FieldId(0), word.into()).into(), boost);
        let should = [("common", 1.0), ("oak", 0.45), ("elm", 0.45)].map(word).into();
        let words = Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() });
        let function = Function::Value(FieldId(1), ValueFactor { missing: None, scale: 1.0, modifier: Modifier::None });
        let functions = vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }];
        for query in [words.clone(), FunctionScore { functions, ..FunctionScore::of(words) }.into()] {
            let sort = vec![SortKey::new(SortBy::Score, true)];
            let search =
                Search { query, sort, after: None, from: 0, size: 3, count_up_to: 0, aggregations: Vec::new() };
            cluster.check(Limits { spare_nominees: 0, ..Limits::NORMAL }, cluster.latest(), &search).await;
        }
    });
}

#[test]
fn each_shard_counts_the_postings_added_to_it_and_removed_from_it() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 1);
        let mut cluster = Cluster::start(&world, random.schema.clone(), 3, 7, 1 << 20).await;
        let mut document = vec![Vec::new(); random.schema.fields.len()];
        document[0] = ["oak", "oak", "table"].map(|word| Value::Keyword(word.into())).into();
        let id = random.id();
        cluster.write([(id.clone(), Some(document)), (id, None)], false).await;

        let written = |shard| {
            let snapshot = cluster.snapshot(cluster.index.group_of_shard(shard), cluster.latest());
            snapshot.count(Term::postings_written(shard).as_bytes())
        };
        // Two words, the id, and the term that every document has.
        assert_eq!((0..7).map(written).sum::<i64>(), 2 * 4);
    });
}

/// With all texts of one length, a page is soon out of the reach of those who have a word only once.
#[test]
fn pages_that_take_repeated_words_are_exact() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 1500);
            let mut cluster = Cluster::start(&world, random.schema.clone(), 1 + seed as u16, 240, 100_000).await;
            for _ in 0..5 {
                let write = |_| {
                    let words = ["oak", "table"]
                        .map(|word| vec![word; [0, 1, 1, 2, 3, 9][random.rng.usize(..6).min(random.rng.usize(..6))]]);
                    let words = words.concat().into_iter().chain(["and"; 18]).take(18);
                    let mut document = vec![Vec::new(); random.schema.fields.len()];
                    document[0] = words.map(|word| Value::Keyword(word.into())).collect();
                    (random.id(), Some(document))
                };
                cluster.vary_lists();
                cluster.write(Vec::from_iter((0..500).map(write)), false).await;
                let words = Vec::from(["oak", "table"].map(|word| Query::Term(FieldId(0), word.into())));
                for must in [&words[..1], &words, &words] {
                    let query = Query::Bool(Bool { must: must.to_vec(), ..Bool::default() });
                    let sort = vec![SortKey::new(SortBy::Score, true)];
                    let search =
                        Search { query, sort, size: 40, count_up_to: 30, aggregations: Vec::new(), ..random.search() };
                    cluster.check(random.limits(), cluster.latest(), &search).await;
                }
            }
        });
    }
}

/// The naive evaluator has no slop. But with an aggregation, every candidate is read, and no bound is relied on.
#[test]
fn reading_only_the_best_candidates_of_a_phrase_with_a_slop_gives_the_same_page() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 1);
        let fields = vec![field(0, FieldKind::Text, true, false), field(1, FieldKind::Long, true, true)];
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 3, 240, 20_000).await;
        let words = |random: &mut Random, count| {
            Vec::from_iter((0..count).map(|_| random.pick(&["a", "b", "c", "d"]).to_owned()))
        };
        let document = |n: usize| {
            let text = words(&mut random, 2 + n % 9).into_iter().map(Value::Keyword).collect();
            (n.to_string(), Some(vec![text, Vec::new()]))
        };
        cluster.write(Vec::from_iter((0..600).map(document)), false).await;

        for round in 0..60 {
            let places = words(&mut random, 2 + round % 2).into_iter().map(|word| vec![word]).collect();
            let phrase = LoosePhrase { field: FieldId(0), places, slop: random.pick(&[1, 2, 9]), completions: None };
            let query = Query::Boost(Query::LoosePhrase(phrase).into(), random.pick(&[1.0, 0.3, 7.0]));
            let sort = vec![SortKey::new(SortBy::Score, true)];
            let page = Search { query, sort, after: None, from: 0, size: 5, count_up_to: 50, aggregations: Vec::new() };
            let thorough = Search { aggregations: vec![Aggregation::Distinct(FieldId(1))], ..page.clone() };
            let limits = Limits { first_reads: 1, ..Limits::NORMAL };
            let found = cluster.search(limits, cluster.latest(), &page).await.0.unwrap();
            let expected = cluster.search(limits, cluster.latest(), &thorough).await.0.unwrap();
            assert_eq!((found.hits, found.total), (expected.hits, expected.total), "{page:?}");
        }
    });
}

/// Such a search names each word several times, for and against, and its passes wait for each other.
#[test]
fn the_same_words_in_a_short_text_a_long_one_and_their_phrases_are_exact() {
    World::run(1, async |world| {
        let mut random = Random::new(1, 1);
        // The numbers make the records wide enough to be copied.
        let kind = |id| if id < 2 { FieldKind::Text } else { FieldKind::Long };
        let fields = (0..8).map(|id| field(id, kind(id), true, id >= 2)).collect();
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 3, 240, 20_000).await;
        let words = |random: &mut Random, count| {
            Vec::from_iter((0..count).map(|_| format!("w{}", random.rng.usize(..24).min(random.rng.usize(..24)))))
        };
        for batch in 0..40 {
            let document = |n: usize| {
                let texts = [1 + n % 5, 20 + 3 * n]
                    .map(|len| words(&mut random, len).into_iter().map(Value::Keyword).collect());
                let numbers = (2..8).map(|_| vec![Value::Number(random.rng.i64(0..1 << 50))]);
                ((n + 20 * batch).to_string(), Some(texts.into_iter().chain(numbers).collect()))
            };
            cluster.write(Vec::from_iter((0..25).map(document)), false).await;
        }

        for round in 0..300 {
            let words = words(&mut random, 1 + round % 3);
            let term = |text, word: &String| Query::Term(FieldId(text), word.clone());
            let all =
                |text| Query::Bool(Bool { must: words.iter().map(|it| term(text, it)).collect(), ..Bool::default() });
            let phrase =
                |text| Query::Phrase(FieldId(text), words.iter().map(|it| vec![vec![Some(it.clone())]]).collect());
            let either = |[short, long]: [Query; 2]| Query::Best(vec![Query::Boost(short.into(), 3.0), long], 0.0);
            let mut clauses = Bool { must: vec![either([0, 1].map(all))], ..Bool::default() };
            let further = random.pick(&[either([0, 1].map(phrase)), phrase(1), term(0, &words[0]), Query::All]);
            match random.rng.usize(..4) {
                0 => clauses.must.push(further),
                1 => clauses.must_not.push(further),
                _ => clauses.should.push(further),
            }
            let (query, sort) = (Query::Bool(clauses), vec![SortKey::new(SortBy::Score, true)]);
            let count_up_to = random.pick(&[0, 50, 10_000, 1 << 40]);
            let search = Search { query, sort, after: None, from: 0, size: 3, count_up_to, aggregations: Vec::new() };
            cluster.check(random.limits(), cluster.latest(), &search).await;
        }
    });
}
