//! A list that covers a search answers it alone, and one that does not costs only probes.

use super::cluster::{Cluster, Traffic};
use super::naive::Fields;
use super::random::field;
use crate::Limits;
use epochal_compat::ClusterVersion;
use epochal_model::{
    Aggregation, Arithmetic, Bool, BucketOrder, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, SortMode,
    Term, TermsAggregation, Total, Value,
};
use epochal_platform::sim::World;
use epochal_store::rows_read;
use std::collections::BTreeSet;
use std::ops::Range;

const TITLE: FieldId = FieldId(0);
const BRAND: FieldId = FieldId(1);
const CATEGORY: FieldId = FieldId(2);
const COLOUR: FieldId = FieldId(3);
const PRICE: FieldId = FieldId(4);
const TAG: FieldId = FieldId(5);

const GROUPS: u16 = 12;
/// So that the rarest word drives, however short the others' lists.
const LIMITS: Limits = Limits { short_list: 16, ..Limits::NORMAL };
/// Listing `n` has each of these words whose period divides `n`, once for each time that it does.
const PERIODS: [(&str, usize); 4] = [("oak", 2), ("table", 5), ("round", 11), ("antique", 29)];

async fn start(world: &World) -> Cluster {
    use FieldKind::*;
    let kinds = [(Text, false), (Text, false), (Keyword, true), (Keyword, true), (Long, true), (Keyword, false)];
    let fields =
        kinds.into_iter().enumerate().map(|(number, (kind, has_column))| field(number, kind, true, has_column));
    Cluster::start(world, Schema { fields: fields.collect(), ..Schema::default() }, GROUPS, 240, 2).await
}

fn usual_title(n: usize) -> Vec<String> {
    let times = |period: usize| (1..4).take_while(|&power| n.is_multiple_of(period.pow(power))).count();
    let words = PERIODS.iter().flat_map(|&(word, period)| vec![word.to_owned(); times(period)]);
    words.chain((0..=n % 3).map(|place| format!("pad{place}"))).collect()
}

fn listing(n: usize, title: Vec<String>) -> Fields {
    let keywords = |keywords: Vec<String>| Vec::from_iter(keywords.into_iter().map(Value::Keyword));
    let one_in = |odds: usize, keyword: &str| keywords(Vec::from_iter(n.is_multiple_of(odds).then(|| keyword.into())));
    vec![
        keywords(title),
        one_in(3, "oak"),
        keywords(vec![format!("c{}", n % 7)]),
        keywords(vec![format!("k{}", n % 13)]),
        vec![Value::Number((n * 7919 % 10_007) as i64)],
        one_in(3, "sale"),
    ]
}

/// Writes some listings, and has them flushed.
async fn stock(cluster: &mut Cluster, ids: Range<usize>, title: impl Fn(usize) -> Vec<String>) {
    cluster.write(ids.map(|n| (n.to_string(), Some(listing(n, title(n))))), false).await;
    for _ in 0..5 {
        cluster.write([], false).await;
    }
}

/// The usual title, with a word more for one listing in so many.
fn with_word(word: &str, odds: usize) -> impl Fn(usize) -> Vec<String> {
    move |n| usual_title(n).into_iter().chain(n.is_multiple_of(odds).then(|| word.into())).collect()
}

fn words(words: &[&str]) -> Vec<Query> {
    words.iter().map(|&word| Query::Term(TITLE, word.into())).collect()
}

fn all(of: &[&str]) -> Bool {
    Bool { must: words(of), ..Bool::default() }
}

fn any(of: &[&str]) -> Bool {
    Bool { should: words(of), minimum_should_match: 1, ..Bool::default() }
}

fn facet(field: FieldId) -> Aggregation {
    Aggregation::Terms(TermsAggregation { field, size: 20, min_count: 1, order: BucketOrder::ValueAscending })
}

fn page(query: &Bool, by: SortBy) -> Search {
    let sort = vec![SortKey::new(by, true), SortKey::new(SortBy::SeqNo, true)];
    let query = Query::Bool(query.clone());
    Search { query, sort, after: None, from: 0, size: 10, count_up_to: 100, aggregations: Vec::new() }
}

/// By score and by price, each as a page alone and with facets.
fn searches(query: &Bool) -> Vec<Search> {
    let aggregations = vec![facet(CATEGORY), facet(COLOUR), Aggregation::Numbers(PRICE, Arithmetic::Stats)];
    let pages = [SortBy::Score, SortBy::Field(PRICE, SortMode::Max)].map(|by| page(query, by));
    let faceted =
        pages.clone().map(|page| Search { aggregations: aggregations.clone(), count_up_to: u64::MAX, ..page });
    [pages, faceted].concat()
}

/// Checks a query's searches while the lengths of its lists are unknown, and again. Tells how many candidates then moved.
async fn check(cluster: &Cluster, query: &Bool) -> usize {
    let mut moved = 0;
    for _ in 0..2 {
        moved = 0;
        for search in searches(query) {
            let (found, traffic) = cluster.check(LIMITS, cluster.latest(), &search).await;
            assert!(!found.hits.is_empty(), "{query:?} tests nothing");
            moved += traffic.moved;
        }
    }
    moved
}

#[test]
fn benchmark_reads_no_row() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        cluster.mark(&Term::new(TAG, b"sale"));
        stock(&mut cluster, 0..20_000, usual_title).await;
        // Some die, and these lists are short.
        stock(&mut cluster, 500..900, usual_title).await;

        let sale = Query::Term(TAG, "sale".into());
        let category = Query::Term(CATEGORY, "c3".into());
        let price = Query::NumberRange(PRICE, 1234, 8765);
        let queries = [
            all(&["oak"]),
            all(&["oak", "table"]),
            all(&["table", "antique", "oak"]),
            any(&["oak", "round", "antique"]),
            Bool { filter: vec![category.clone()], ..Bool::default() },
        ];
        for query in queries {
            for (filter, must_not) in [
                (vec![], vec![]),
                (vec![sale.clone(), price.clone()], vec![]),
                (vec![category.clone()], vec![sale.clone()]),
            ] {
                let query = Bool { filter: [query.filter.clone(), filter].concat(), must_not, ..query.clone() };
                let before = rows_read();
                assert_eq!((check(&cluster, &query).await, rows_read() - before), (0, 0), "{query:?}");
            }
        }
    });
}

#[test]
fn a_covered_search_takes_one_step_and_beside_it_one_for_each_weight() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        stock(&mut cluster, 0..6000, usual_title).await;
        let names = ["oak", "table", "round"];
        let groups = BTreeSet::from(names.map(|word| cluster.index.group_of(&Term::new(TITLE, word.as_bytes()))));
        assert!(groups.len() > 1);
        let query = all(&names);
        check(&cluster, &query).await;
        let steps = async |search| {
            let (_, traffic) = cluster.check(LIMITS, cluster.latest(), &search).await;
            (traffic.steps.len(), traffic.trips_of_a_step)
        };
        assert_eq!(steps(page(&query, SortBy::Field(PRICE, SortMode::Max))).await, (1, 1));
        assert_eq!(steps(page(&query, SortBy::Score)).await, (groups.len(), 1));
    });
}

#[test]
fn absence_needs_coverage() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        // The word is first in lists that know no other, then too rare to be covered, and at last the commonest.
        cluster.set_version(ClusterVersion::V7);
        stock(&mut cluster, 0..2000, with_word("walnut", 3)).await;
        cluster.set_version(ClusterVersion::NEWEST);
        for (ids, odds) in [(2000..6000, 300), (6000..9000, 1), (9000..12_000, 1)] {
            stock(&mut cluster, ids, with_word("walnut", odds)).await;
            let without = Bool { must_not: words(&["walnut"]), ..all(&["table"]) };
            assert!(check(&cluster, &without).await > 0, "the older postings must be probed for");
            check(&cluster, &all(&["table", "walnut"])).await;
            check(&cluster, &Bool { should: words(&["walnut"]), ..all(&["table"]) }).await;
        }
    });
}

#[test]
fn other_fields_are_unknown() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        stock(&mut cluster, 0..6000, with_word("quercus", 165)).await;
        // A brand has the same word as some titles, but for other listings.
        let brand = vec![Query::Term(BRAND, "oak".into())];
        // Of these, the first is covered, the second is too rare for that, and no title has the third.
        let spellings = Vec::from(["oak", "quercus", "roble"].map(String::from));
        let synonyms = vec![Query::Synonyms(TITLE, spellings.clone())];
        for clause in [brand, synonyms, vec![Query::Terms(TITLE, spellings.into())]] {
            for driver in [Query::Term(TITLE, "round".into()), Query::Term(CATEGORY, "c3".into())] {
                let query = Bool { must: vec![driver.clone()], ..Bool::default() };
                check(&cluster, &Bool { must: [vec![driver], clause.clone()].concat(), ..Bool::default() }).await;
                check(&cluster, &Bool { must_not: clause.clone(), ..query.clone() }).await;
                check(&cluster, &Bool { should: clause.clone(), ..query }).await;
            }
        }
    });
}

#[test]
fn union_counts_once() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        // Each word is the rarer for a while, and in a long title neither covers the other.
        stock(&mut cluster, 0..4000, with_word("walnut", 100)).await;
        stock(&mut cluster, 4000..7000, with_word("walnut", 1)).await;
        let long = |n| (0..40).map(|place| format!("pad{place}")).chain(with_word("walnut", 4)(n)).collect();
        stock(&mut cluster, 7000..7400, long).await;

        let query = any(&["table", "walnut"]);
        for [table, walnut] in [[1, 9000], [9000, 1]] {
            for search in searches(&query) {
                for (word, length) in [("table", table), ("walnut", walnut)] {
                    let term = Term::new(TITLE, word.as_bytes());
                    cluster.estimates.set(cluster.index.id, cluster.index.group_of(&term), &term, length);
                }
                let search = Search { count_up_to: search.count_up_to.max(9000), ..search };
                let (found, _) = cluster.check(LIMITS, cluster.latest(), &search).await;
                assert_eq!(found.total, Total::Exactly(800 + 3000 + 160));
            }
        }
    });
}

#[test]
fn a_union_in_a_category_is_driven_by_its_rarer_words_and_by_the_category_for_the_others() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        stock(&mut cluster, 0..9000, usual_title).await;
        // A category has one listing in 7.
        let filter = vec![Query::Term(CATEGORY, "c3".into())];
        for words in
            [&["oak", "table", "round", "antique"][..], &["oak", "antique"], &["round", "antique"], &["oak", "table"]]
        {
            assert_eq!(check(&cluster, &Bool { filter: filter.clone(), ..any(words) }).await, 0, "{words:?}");
        }
        let search = page(&Bool { filter, ..any(&["oak", "antique"]) }, SortBy::Field(PRICE, SortMode::Max));
        let (_, Traffic { scanned, .. }) = cluster.check(LIMITS, cluster.latest(), &search).await;
        assert!(scanned < 9000 / 4, "{scanned} postings were scanned");
    });
}

#[test]
fn union_cursor_uses_whole_score() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        stock(&mut cluster, 0..3000, usual_title).await;
        let mut search = Search { size: 37, ..page(&any(&["table", "round", "antique"]), SortBy::Score) };
        let mut seen = BTreeSet::new();
        loop {
            let (found, _) = cluster.check(LIMITS, cluster.latest(), &search).await;
            let Some(last) = found.hits.last() else { break };
            assert!(found.hits.iter().all(|hit| seen.insert(hit.seq)), "a hit came again with a part of its score");
            search.after = Some(last.sort.to_vec());
        }
        assert_eq!(seen.len(), (0..3000).filter(|n| [5, 11, 29].iter().any(|period| n % period == 0)).count());
    });
}

#[test]
fn stale_weights_lose_no_hit() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        let title =
            |word: &'static str| move |n: usize| vec!["oak".to_owned(), if n % 4 == 1 { word } else { "pad" }.into()];
        stock(&mut cluster, 0..2000, title("elm")).await;
        stock(&mut cluster, 2000..3996, title("ash")).await;
        // One listing at a time, "ash" goes from the rarer to the commoner. Beside a great boost, rounding makes them tie.
        for n in [5001, 5005, 5009] {
            for boost in [1.0, 1e9] {
                let must = vec![Query::Boost(Query::Term(TITLE, "oak".into()).into(), boost)];
                check(&cluster, &Bool { must: must.clone(), ..any(&["elm", "ash"]) }).await;
                check(&cluster, &Bool { must, should: words(&["elm", "ash"]), ..Bool::default() }).await;
            }
            stock(&mut cluster, n..n + 1, title("ash")).await;
        }
    });
}

#[test]
fn a_ranking_visits_only_the_best_superblocks_of_all_parts() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        // The older a listing, the dearer, so that each part beats all of the newer ones.
        for ids in [0..24_000, 24_000..29_000, 29_000..30_000] {
            let priced = |n: usize| {
                let mut fields = listing(n, vec!["oak".into()]);
                fields[usize::from(PRICE.0)] = vec![Value::Number(30_000 - n as i64)];
                (n.to_string(), Some(fields))
            };
            cluster.write(ids.map(priced), false).await;
            stock(&mut cluster, 0..0, usual_title).await;
        }
        let search = page(&all(&["oak"]), SortBy::Field(PRICE, SortMode::Max));
        let (_, Traffic { scanned, .. }) = cluster.check(LIMITS, cluster.latest(), &search).await;
        assert!(scanned <= 4096, "{scanned} postings were scanned");
    });
}

#[test]
fn a_list_that_is_shorter_than_the_candidates_is_fetched() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        stock(&mut cluster, 0..30_000, with_word("walnut", 2000)).await;
        stock(&mut cluster, 0..900, usual_title).await;
        let limits = Limits { round_candidates: 4096, chunk_postings: 500, filter_uses: u32::MAX, ..LIMITS };
        for query in [
            Bool { must_not: words(&["walnut"]), ..all(&["oak"]) },
            Bool { should: words(&["walnut"]), ..all(&["oak"]) },
        ] {
            for search in searches(&query) {
                let (_, Traffic { moved, .. }) = cluster.check(limits, cluster.latest(), &search).await;
                assert!(moved < 9000, "{moved} of 15,000 postings moved for {search:?}");
            }
        }
    });
}

#[test]
fn a_count_fetches_a_list_that_does_not_fit_a_stretch_at_a_time() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        for ids in [0..20_000, 20_000..30_000, 0..900] {
            stock(&mut cluster, ids, usual_title).await;
        }
        // A pass holds 2,000 fetched postings, and the tag has 10,000.
        let limits = Limits { round_candidates: 500, chunk_postings: 300, filter_uses: u32::MAX, ..LIMITS };
        let sale = vec![Query::Term(TAG, "sale".into())];
        for query in [Bool { filter: sale.clone(), ..all(&["oak"]) }, Bool { must_not: sale, ..all(&["oak"]) }] {
            check(&cluster, &query).await;
            for search in searches(&query).into_iter().map(|it| Search { count_up_to: it.count_up_to.max(3000), ..it })
            {
                let (_, Traffic { moved, .. }) = cluster.check(limits, cluster.latest(), &search).await;
                assert!(moved < 4000, "{moved} of 15,000 postings moved for {search:?}");
            }
        }
    });
}

#[test]
fn a_range_that_has_all_of_the_matches_counts_beyond_its_share() {
    World::run(1, async |world| {
        let mut cluster = start(&world).await;
        stock(&mut cluster, 0..2400, usual_title).await;
        stock(&mut cluster, 2400..20_000, with_word("walnut", 1)).await;
        let query = Bool { must_not: words(&["walnut"]), ..all(&["oak"]) };
        let search = Search { count_up_to: 1500, ..page(&query, SortBy::Score) };
        let (found, _) = cluster.check(Limits { range_postings: 20, ..LIMITS }, cluster.latest(), &search).await;
        assert_eq!(found.total, Total::Exactly(1200));
    });
}
