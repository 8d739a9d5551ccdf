//! Searches take few steps and move few postings, even where no list [covers](super::covering) them.

use super::cluster::{Cluster, Traffic};
use super::random::field;
use crate::Limits;
use epochal_compat::ClusterVersion;
use epochal_model::{
    Aggregation, Bool, BucketOrder, FieldId, FieldKind, Function, FunctionScore, Modifier, Query, Schema, Search,
    SortBy, SortKey, SortMode, Symbol, Term, TermsAggregation, Value, ValueFactor, WeightedFunction, Wildcard, number,
};
use epochal_platform::sim::World;
use std::ops::Bound;

const DOCUMENTS: usize = 20_000;
const GROUPS: u16 = 30;
const LIMITS: Limits = Limits { short_list: 256, ..Limits::NORMAL };

const TEXT: FieldId = FieldId(0);
const KEYWORD: FieldId = FieldId(1);
/// Grows with each document.
const TIME: FieldId = FieldId(2);
const SCATTERED: FieldId = FieldId(3);

/// Document `n` has the word `in<k>` for each of these that divides `n`.
const PERIODS: [usize; 5] = [1, 2, 3, 700, 1000];

fn with_cluster(test: impl AsyncFnOnce(&Cluster)) {
    World::run(1, async |world| {
        use FieldKind::*;
        let fields = [(Text, false), (Keyword, true), (Long, true), (Long, true)].into_iter().enumerate();
        let fields = fields.map(|(number, (kind, doc_values))| field(number, kind, true, doc_values)).collect();
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, GROUPS, 240, 2).await;
        cluster.set_version(ClusterVersion::V7);
        let document = |n: usize| {
            let words = PERIODS.iter().filter(|&&period| n.is_multiple_of(period)).map(|period| format!("in{period}"));
            let words = words.chain([format!("only{}", n % 4000)]).map(Value::Keyword).collect();
            let numbers = [n, n * 7919 % 10_007].map(|number| vec![Value::Number(number as i64)]);
            let fields = [words, vec![Value::Keyword(format!("k{}", n % 500))]].into_iter().chain(numbers);
            (n.to_string(), Some(fields.collect()))
        };
        for start in (0..DOCUMENTS).step_by(DOCUMENTS / 5) {
            cluster.write((start..start + DOCUMENTS / 5).map(document), false).await;
        }
        // Memtables keep no bounds for blocks, so let the horizon pass the writes, and have them flushed.
        for _ in 0..4 {
            cluster.write([], false).await;
        }
        let terms = PERIODS.map(|period| Term::new(TEXT, format!("in{period}").as_bytes()));
        let mut groups = terms.map(|term| cluster.index.group_of(&term)).to_vec();
        groups.sort();
        assert!(groups.is_sorted_by(|a, b| a < b), "these tests need each word on a group of its own");
        test(&cluster).await;
    });
}

fn every(period: usize) -> Query {
    Query::Term(TEXT, format!("in{period}"))
}

fn all(must: impl Into<Vec<Query>>) -> Query {
    Query::Bool(Bool { must: must.into(), ..Bool::default() })
}

fn any(should: impl Into<Vec<Query>>) -> Query {
    Query::Bool(Bool { should: should.into(), minimum_should_match: 1, ..Bool::default() })
}

fn by(field: FieldId) -> SortBy {
    SortBy::Field(field, SortMode::Max)
}

fn page(query: Query, by: SortBy) -> Search {
    let sort = vec![SortKey::new(by, true)];
    Search { query, sort, after: None, from: 0, size: 10, count_up_to: 100, aggregations: Vec::new() }
}

async fn cost(cluster: &Cluster, search: Search) -> (usize, usize) {
    let (_, Traffic { steps, moved, .. }) = cluster.check(LIMITS, cluster.latest(), &search).await;
    (steps.len(), moved)
}

#[test]
fn the_rarest_required_term_drives() {
    with_cluster(async |cluster| {
        // The first is tried, and is too long. The others are measured. Then the rare word drives, and the other two are
        // probed for its 20 postings.
        let words = || page(all([every(1), every(1000), every(2)]), SortBy::Score);
        assert_eq!(cost(cluster, words()).await, (7, 2 * 20));
        assert_eq!(cost(cluster, words()).await, (3, 2 * 20), "the lengths are recalled");
        assert_eq!(cost(cluster, page(all([every(1), every(5)]), SortBy::Score)).await.1, 0, "a word is missing");

        let rare = ["only7", "only8"].map(|word| Query::Term(TEXT, word.into()));
        assert_eq!(cost(cluster, page(all(rare), by(TIME))).await, (1, 0), "unknown words are taken to be rare");

        let keyword = || Query::Term(KEYWORD, "k0".into());
        assert_eq!(cost(cluster, page(all([every(1), keyword()]), by(TIME))).await.1, 40, "the keyword drives");
        let filtered = all([every(700), keyword(), Query::NumberRange(TIME, 5, 15_000)]);
        assert_eq!(cost(cluster, page(filtered, by(TIME))).await, (1, 0), "columns decide the filters on the spot");
    });
}

#[test]
fn signatures_keep_most_documents_without_the_other_word_at_home() {
    with_cluster(async |cluster| {
        let query = all([every(3), Query::Term(TEXT, "only7".into())]);
        let search = Search {
            count_up_to: 10_000,
            ..page(Query::Bool(Bool { filter: vec![every(2)], must_not: vec![query], ..Bool::default() }), by(TIME))
        };
        let (_, moved) = cost(cluster, search).await;
        assert!(moved < 500, "{moved} of 10,000 postings moved");
    });
}

#[test]
fn the_newest_of_a_long_list_are_found_in_its_first_superblock() {
    with_cluster(async |cluster| {
        let (_, Traffic { scanned, .. }) = cluster.check(LIMITS, cluster.latest(), &page(every(1), by(TIME))).await;
        assert!(scanned <= 4096, "{scanned} of {DOCUMENTS} postings were scanned");
    });
}

#[test]
fn once_counting_is_over_only_candidates_for_the_page_move() {
    with_cluster(async |cluster| {
        let (_, moved) = cost(cluster, page(all([every(2), every(3)]), by(SCATTERED))).await;
        assert!(moved < 1000, "{moved} of 6,667 postings moved");
        let (steps, moved) = cost(cluster, page(all([every(2), every(3)]), by(TIME))).await;
        assert!(steps <= 6 && moved < 800, "older blocks should be skipped: {steps} steps moved {moved} postings");
        assert_eq!(cost(cluster, page(every(1), by(TIME))).await.1, 0);
    });
}

#[test]
fn when_any_word_will_do_the_longest_list_stays_where_it_is() {
    with_cluster(async |cluster| {
        let query = || any([every(1), every(700), every(1000)]);
        let facet = TermsAggregation { field: KEYWORD, size: 5, min_count: 1, order: BucketOrder::CountDescending };
        for search in [
            page(query(), by(SCATTERED)),
            Search { count_up_to: 10, ..page(query(), SortBy::Score) },
            Search { aggregations: vec![Aggregation::Terms(facet)], ..page(query(), SortBy::Score) },
        ] {
            let (_, moved) = cost(cluster, search).await;
            assert!(moved < 300, "{moved} postings moved");
        }
    });
}

#[test]
fn a_word_too_common_to_reach_the_page_alone_is_never_scanned() {
    with_cluster(async |cluster| {
        let search = page(any([every(2), every(3), every(700)]), SortBy::Score);
        let (_, Traffic { scanned, .. }) = cluster.check(LIMITS, cluster.latest(), &search).await;
        assert!(scanned <= 2 * DOCUMENTS.div_ceil(700), "{scanned} postings were scanned");
    });
}

#[test]
fn any_of_many_rare_words_takes_a_few_steps_for_each() {
    with_cluster(async |cluster| {
        let words = (0..40).map(|n| Query::Term(TEXT, format!("only{}", 100 * n))).chain([every(2), every(700)]);
        let (steps, moved) = cost(cluster, page(any(Vec::from_iter(words)), SortBy::Score)).await;
        assert!(steps <= 3 * 42 && moved < 500, "{steps} steps moved {moved} postings");
    });
}

#[test]
fn common_words_that_nobody_repeats_are_not_scored_in_full() {
    with_cluster(async |cluster| {
        let search = || page(all([every(1), every(2)]), SortBy::Score);
        cost(cluster, search()).await;
        let (_, moved) = cost(cluster, search()).await;
        assert!(moved < 1500, "{moved} of 10,000 postings moved");
    });
}

#[test]
fn hundreds_of_terms_take_one_step_for_each_group() {
    with_cluster(async |cluster| {
        let query = Query::Terms(TEXT, (0..300).map(|n| format!("only{n}")).collect());
        assert_eq!(cost(cluster, Search { count_up_to: 10_000, ..page(query, by(TIME)) }).await, (GROUPS.into(), 0));
        let count = Search { size: 0, count_up_to: u64::MAX, ..page(Query::All, SortBy::Score) };
        assert_eq!(cost(cluster, count).await, (GROUPS.into(), 0));
    });
}

#[test]
fn scores_follow_the_textbook_formula() {
    with_cluster(async |cluster| {
        let (found, _) = cluster.check(LIMITS, cluster.latest(), &page(every(1000), SortBy::Score)).await;
        let words: usize = PERIODS.iter().map(|period| DOCUMENTS.div_ceil(*period)).sum::<usize>() + DOCUMENTS;
        let rarity = (1.0 + (DOCUMENTS as f64 - 20.0 + 0.5) / 20.5).ln();
        // The shortest documents with the word have four.
        let expected = rarity / (1.0 + 1.2 * (0.25 + 0.75 * 4.0 * DOCUMENTS as f64 / words as f64));
        let Some(Value::Number(score)) = found.hits[0].sort[0] else { panic!("no score") };
        assert!((number::to_f64(score) / expected - 1.0).abs() < 1e-6);
    });
}

#[test]
fn a_phrase_reads_only_documents_that_have_its_words_and_pass_the_clauses_around_it() {
    with_cluster(async |cluster| {
        let phrase = Query::Phrase(TEXT, ["in2", "in3"].map(|word| vec![vec![Some(word.into())]]).into());
        let aggregations = vec![Aggregation::Distinct(KEYWORD)];
        let search = |query| Search { aggregations: aggregations.clone(), ..page(query, SortBy::Score) };
        let read = async |query| cluster.check(LIMITS, cluster.latest(), &search(query)).await.1.read;
        assert_eq!(read(phrase.clone()).await, DOCUMENTS.div_ceil(6));
        assert_eq!(read(all([phrase, every(1000)])).await, DOCUMENTS.div_ceil(3000));
    });
}

#[test]
fn a_page_reads_only_the_best_candidates_of_a_phrase_or_a_wide_prefix() {
    with_cluster(async |cluster| {
        let phrase = Query::Phrase(TEXT, ["in2", "in3"].map(|word| vec![vec![Some(word.into())]]).into());
        let boosted = Query::Bool(Bool { must: vec![every(2)], should: vec![phrase.clone()], ..Bool::default() });
        let prefix = Query::TermRange(TEXT, Bound::Included("only1".into()), Bound::Excluded("only3".into()));
        let limits = Limits { first_reads: 300, expanded_terms: 64, ..LIMITS };
        for query in [phrase, boosted, all([every(3), prefix])] {
            let (_, Traffic { read, .. }) = cluster.check(limits, cluster.latest(), &page(query, SortBy::Score)).await;
            assert!((1..=1200).contains(&read), "{read} documents were read");
        }
    });
}

#[test]
fn a_boost_by_a_field_skips_the_postings_whose_values_are_too_low() {
    with_cluster(async |cluster| {
        let function = Function::Value(TIME, ValueFactor { missing: None, scale: 1.0, modifier: Modifier::Square });
        let functions = vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }];
        let search = page(FunctionScore { functions, ..FunctionScore::of(every(1)) }.into(), SortBy::Score);
        let (_, Traffic { scanned, .. }) = cluster.check(LIMITS, cluster.latest(), &search).await;
        assert!(scanned <= DOCUMENTS / 2, "{scanned} of {DOCUMENTS} postings were scanned");
    });
}

#[test]
fn a_step_tries_a_pattern_on_fewer_terms_if_they_are_long() {
    let steps_for = |length: usize| {
        World::run(1, async move |world| {
            let fields = vec![field(0, FieldKind::Keyword, true, false)];
            let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 1, 1, 1 << 30).await;
            let document = |n: usize| (n.to_string(), Some(vec![vec![Value::Keyword(format!("{n:0length$}"))]]));
            cluster.write((0..5000).map(document), false).await;
            // Every term has these letters, so the pattern must be tried on all.
            let symbols = [Symbol::Any].into_iter().chain("0000".chars().map(Symbol::Just)).collect();
            let query = Query::Wildcard(Wildcard { field: FieldId(0), symbols, ignores_case: false, automaton: None });
            let limits = Limits { expanded_terms: 8, ..LIMITS };
            cluster.check(limits, cluster.latest(), &page(query, SortBy::Score)).await.1.steps.len()
        })
    };
    let [short, long] = [8, 200].map(steps_for);
    assert!(long > 4 * short, "{short} steps for short terms, and {long} for long ones");
}
