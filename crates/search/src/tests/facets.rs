//! Facets over words so common that most of their matches are counted by the block, without becoming candidates.

use super::cluster::Cluster;
use super::random::{Random, field};
use epochal_model::FieldKind::{Keyword, Long, Text};
use epochal_model::{
    Aggregation, Bool, BucketOrder, FieldId, Query, Schema, Search, SortBy, SortKey, SortMode, TermsAggregation, Value,
};
use epochal_platform::sim::World;
use fastrand::Rng;

const TITLE: FieldId = FieldId(0);
const CATEGORY: FieldId = FieldId(1);
const PRICE: FieldId = FieldId(2);
/// Its values are so far apart that those beside the postings are rounded.
const SERIAL: FieldId = FieldId(3);
/// A document may have several.
const TAGS: FieldId = FieldId(4);
const WORDS: [&str; 3] = ["oak", "elm", "ash"];

#[test]
fn facets_over_common_words_are_exact_at_every_epoch() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let kinds = [Text, Keyword, Long, Long, Keyword].into_iter().enumerate();
            let fields = kinds.map(|(number, kind)| field(number, kind, kind != Long, kind != Text)).collect();
            let schema = Schema { fields, ..Schema::default() };
            let mut cluster = Cluster::start(&world, schema, 1 + seed as u16, 16, 200_000).await;
            let mut random = Random::new(seed, 1);
            for round in 0..8 {
                let rng = &mut random.rng;
                let writes =
                    Vec::from_iter((0..600).map(|_| (rng.u32(..3000).to_string(), Some(document(rng, round)))));
                cluster.vary_lists();
                cluster.write(writes, round % 3 == 1).await;
                for _ in 0..20 {
                    let epoch = random.pick(&cluster.readable_epochs());
                    cluster.check(random.limits(), epoch, &search(&mut random)).await;
                }
            }
        });
    }
}

#[test]
fn merges_give_codes_to_the_keywords_that_searches_read() {
    const KEYWORDS: usize = 12;
    World::run(0, async |world| {
        let keywords = (1..=KEYWORDS).map(|number| field(number, Keyword, false, true));
        let fields = [field(0, Text, true, false)].into_iter().chain(keywords).collect();
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 1, 16, 200_000).await;
        let mut random = Random::new(0, 1);
        let last = FieldId(KEYWORDS as u16);
        let facet = TermsAggregation { field: last, size: 10, min_count: 1, order: BucketOrder::CountDescending };
        let search = Search {
            query: Query::Term(TITLE, WORDS[0].into()),
            sort: vec![SortKey::new(SortBy::Score, true)],
            after: None,
            aggregations: vec![Aggregation::Terms(facet)],
            ..search(&mut random)
        };
        let mut by_codes = Vec::new();
        for round in 0..30 {
            let listing = |number: usize| {
                let keywords = (0..KEYWORDS).map(|_| vec![Value::Keyword(random.rng.u8(..5).to_string())]);
                let fields = [vec![Value::Keyword(WORDS[0].into())]].into_iter().chain(keywords).collect();
                (format!("{round} {number}"), Some(fields))
            };
            cluster.write(Vec::from_iter((0..600).map(listing)), false).await;
            if round >= 8 {
                let (_, traffic) = cluster.check(crate::Limits::NORMAL, cluster.latest(), &search).await;
                by_codes.push(traffic.shortcuts.contains(&crate::shortcut::Shortcut::FacetsByCodes));
            }
        }
        assert!(!by_codes[0] && by_codes[by_codes.len() - 1], "{by_codes:?}");
    });
}

#[test]
fn a_search_can_be_stopped_between_two_merges_of_many_buckets() {
    World::run(0, async |world| {
        let fields = vec![field(0, Text, true, false), field(1, Keyword, false, true)];
        let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 3, 16, 200_000).await;
        let listing = |number: usize| {
            let categories = (0..400).map(|place| Value::Keyword(format!("{number:0100}{place}")));
            (number.to_string(), Some(vec![vec![Value::Keyword(WORDS[number % 3].into())], categories.collect()]))
        };
        cluster.write((0..30).map(listing), false).await;
        let should = WORDS.map(|word| Query::Term(TITLE, word.into())).into();
        let facet = TermsAggregation { field: CATEGORY, size: 10, min_count: 1, order: BucketOrder::CountDescending };
        let search = Search {
            query: Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }),
            sort: vec![SortKey::new(SortBy::Score, true)],
            aggregations: vec![Aggregation::Terms(facet)],
            ..search(&mut Random::new(0, 1))
        };
        let (_, traffic) = cluster.check(crate::Limits::NORMAL, epochal_model::Epoch(1), &search).await;
        assert!(traffic.pauses >= 2, "{}", traffic.pauses);
    });
}

/// Each round has some categories that the others lack.
fn document(rng: &mut Rng, round: usize) -> Vec<Vec<Value>> {
    let keyword = |text: String| Value::Keyword(text);
    let title = WORDS.iter().filter(|_| rng.u8(..3) > 0).map(|word| keyword(word.to_string())).collect();
    let category = (rng.u8(..9) > 0).then(|| keyword(rng.usize(3 * round..3 * round + 12).to_string()));
    let price = rng.i64(0..100);
    let serial = rng.i64(0..2) << 50 | rng.i64(0..100);
    let tags = (0..rng.u8(..3)).map(|_| keyword(rng.u8(..4).to_string())).collect();
    vec![title, Vec::from_iter(category), vec![Value::Number(price)], vec![Value::Number(serial)], tags]
}

fn search(random: &mut Random) -> Search {
    let words = WORDS[..random.pick(&[1, 1, 2, 3])].iter().map(|word| Query::Term(TITLE, word.to_string())).collect();
    let mut query = match random.rng.u8(..4) {
        0 => Bool { must: words, ..Bool::default() },
        _ => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
    };
    let low = random.rng.i64(0..40);
    match random.rng.u8(..8) {
        0 | 1 => query.filter.push(Query::NumberRange(PRICE, low, 99)),
        2 => query.filter.push(Query::NumberRange(SERIAL, low, i64::MAX)),
        3 => query.must_not.push(Query::NumberRange(PRICE, 0, low)),
        _ => {}
    }
    let facet = |&field| TermsAggregation { field, size: 1000, min_count: 1, order: BucketOrder::ValueAscending };
    let facets: &[FieldId] = random.pick(&[&[CATEGORY][..], &[CATEGORY], &[CATEGORY], &[CATEGORY, TAGS], &[]]);
    let by = random.pick(&[SortBy::Score, SortBy::Field(PRICE, SortMode::Max)]);
    Search {
        query: Query::Bool(query),
        sort: vec![SortKey::new(by, true)],
        after: None,
        from: 0,
        size: random.pick(&[0, 5]),
        count_up_to: random.pick(&[700, u64::MAX]),
        aggregations: facets.iter().map(facet).map(Aggregation::Terms).collect(),
    }
}
