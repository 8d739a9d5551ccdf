//! Searches that count every match of long lists, again and again while a few listings are edited.
//!
//! They count by the places of postings, put superblocks aside for their probes, and recall from earlier searches which
//! postings were alive. `planted/hunt` shows what this catches.

use super::cluster::Cluster;
use super::naive::Fields;
use super::random::{Random, field};
use crate::shortcut::Shortcut;
use crate::step::{Request, Step};
use crate::{Frequency, Limits, frequencies};
use epochal_compat::ClusterVersion;
use epochal_model::{
    Aggregation, Arithmetic, Bool, Branch, BucketOrder, Epoch, FieldId, FieldKind, Fork, Found, Query, Schema, Search,
    SortBy, SortKey, SortMode, Term, TermsAggregation, Value,
};
use epochal_platform::sim::World;
use std::collections::BTreeMap;

const TITLE: FieldId = FieldId(0);
/// It has so many values that a code takes two bytes.
const CATEGORY: FieldId = FieldId(1);
/// Its codes are rounded.
const PRICE: FieldId = FieldId(2);
/// No signature tells of it.
const TAG: FieldId = FieldId(3);
/// Its codes take one byte, and some listings have two.
const COLOUR: FieldId = FieldId(4);

/// The commonest word then has several superblocks in a segment.
const LISTINGS: usize = 9000;
/// Each word, and how many titles in a hundred have it.
const WORDS: [(&str, usize); 4] = [("oak", 95), ("elm", 40), ("ash", 15), ("yew", 2)];

fn schema() -> Schema {
    use FieldKind::*;
    let kinds =
        [(Text, false), (Keyword, true), (Long, true), (Keyword, false), (Keyword, true)].into_iter().enumerate();
    let fields = kinds.map(|(number, (kind, doc_values))| field(number, kind, true, doc_values));
    Schema { fields: fields.collect(), ..Schema::default() }
}

fn listing(random: &mut Random, has_two_colours: bool) -> Fields {
    let rng = &mut random.rng;
    let mut title = Vec::new();
    for (word, percent) in WORDS {
        let frequency = if rng.usize(..100) < percent { 1 + rng.usize(..40).saturating_sub(36) } else { 0 };
        title.extend(vec![word.to_string(); frequency]);
    }
    // These fill the signature, so that it often passes for a word that is absent.
    title.extend((0..rng.usize(12..16)).map(|_| format!("pad{}", rng.usize(..300))));
    let category = (rng.u8(..20) > 0).then(|| if rng.bool() { "c0".into() } else { format!("c{}", rng.usize(..400)) });
    let tag = rng.bool().then(|| "sale".to_string());
    let colours = (0..1 + usize::from(has_two_colours)).map(|_| format!("k{}", rng.usize(..3))).collect();
    let keywords = |keywords: Vec<String>| Vec::from_iter(keywords.into_iter().map(Value::Keyword));
    let price = vec![Value::Number(rng.i64(0..5000))];
    vec![keywords(title), keywords(Vec::from_iter(category)), price, keywords(Vec::from_iter(tag)), keywords(colours)]
}

fn facet(field: FieldId) -> Aggregation {
    Aggregation::Terms(TermsAggregation { field, size: 1000, min_count: 1, order: BucketOrder::ValueAscending })
}

fn search(random: &mut Random) -> Search {
    let skipped = random.pick(&[0, 0, 1]);
    let words = WORDS.iter().skip(skipped).take(random.pick(&[0, 1, 1, 1, 2, 2, 3, 4]));
    let words: Vec<Query> = words.map(|(word, _)| Query::Term(TITLE, word.to_string())).collect();
    let mut query = match random.rng.bool() || words.is_empty() {
        true => Bool { must: words, ..Bool::default() },
        false => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
    };
    let sale = Query::Term(TAG, "sale".into());
    match if query.must.is_empty() && query.should.is_empty() { random.rng.u8(..3) } else { random.rng.u8(..12) } {
        0 => query.filter.push(Query::Term(COLOUR, "k0".into())),
        1 => query.filter.push(Query::Term(CATEGORY, "c0".into())),
        2 => query.filter.push(sale),
        3 => query.must_not.push(sale),
        4 | 5 => query.filter.push(Query::NumberRange(PRICE, random.rng.i64(0..2000), random.rng.i64(3000..5000))),
        _ => {}
    }
    let facets: &[FieldId] = random.pick(&[&[CATEGORY][..], &[CATEGORY], &[COLOUR], &[CATEGORY, COLOUR], &[]]);
    let by = random.pick(&[SortBy::Score, SortBy::Field(PRICE, SortMode::Max)]);
    Search {
        query: Query::Bool(query),
        sort: vec![SortKey::new(by, true)],
        after: None,
        from: 0,
        size: random.pick(&[0, 5, 40]),
        count_up_to: random.pick(&[500, u64::MAX]),
        aggregations: facets.iter().copied().map(facet).collect(),
    }
}

fn check_history(seed: u64) {
    World::run(seed, async |world| {
        let mut random = Random::new(seed, LISTINGS);
        let mut cluster = Cluster::start(&world, schema(), 2 + (seed % 4) as u16, 240, 100_000).await;
        if seed % 2 == 1 {
            cluster.place(&Term::new(TITLE, b"elm"), vec![0, 1, 2]);
        }
        let stock = Vec::from_iter((0..LISTINGS).map(|id| (id.to_string(), Some(listing(&mut random, false)))));
        cluster.vary_lists();
        cluster.write(stock, false).await;

        for round in 0..24 {
            if round == 12 {
                // It gets no mark yet, so its pieces are probed.
                cluster.place(&Term::new(TAG, b"sale"), vec![0, 1, 2]);
            }
            // The most are more than a segment's log of deletes holds.
            let edits = random.pick(&[0, 10, 40, 40, 300, 900]);
            let edit = |_| (random.id(), (random.rng.u8(..4) > 0).then(|| listing(&mut random, round > 16)));
            cluster.vary_lists();
            cluster.write(Vec::from_iter((0..edits).map(edit)), round % 7 == 3).await;
            for _ in 0..8 {
                let epoch = if random.rng.bool() { cluster.latest() } else { random.pick(&cluster.readable_epochs()) };
                let limits = if random.rng.bool() { Limits::NORMAL } else { random.limits() };
                cluster.check(limits, epoch, &search(&mut random)).await;
            }
            // The statistics answer this for as long as no listing has two colours.
            let query = Query::Bool(Bool { filter: vec![Query::Term(COLOUR, "k0".into())], ..Bool::default() });
            let one_bucket = Search { query, aggregations: vec![facet(COLOUR)], ..search(&mut random) };
            cluster.check(Limits::NORMAL, cluster.latest(), &one_bucket).await;
        }
    });
}

/// The usual seeds stay as they are, so that what `planted/hunt` has seen caught stays caught.
#[test]
fn counts_of_long_lists_stay_exact_while_listings_die() {
    super::on_four_threads(super::seeds(4), check_history);
}

/// Searches that come again and again: with no filter, with one by codes, by a copy and by a word, and with filtered facets.
fn usual_searches() -> Vec<Search> {
    let word = |word: &str| Query::Term(TITLE, word.into());
    let oak = |filter, must_not| Query::Bool(Bool { must: vec![word("oak")], filter, must_not, ..Bool::default() });
    let (sale, cheap) = (Query::Term(TAG, "sale".into()), Query::NumberRange(PRICE, 130, 2777));
    let either =
        Query::Bool(Bool { should: vec![word("elm"), word("oak")], minimum_should_match: 1, ..Bool::default() });
    let bands = Aggregation::Numbers(
        PRICE,
        Arithmetic::Ranges(vec![(-5.0, 1001.0), (1001.0, 1003.0), (70.0, 4e3), (6e3, 7e3)]),
    );
    let fork = Fork::Filters(vec![cheap.clone(), Query::Terms(CATEGORY, ["c0".into(), "c7".into()].into())]);
    let chosen = Aggregation::Tree(Branch { fork, inner: vec![facet(CATEGORY), bands.clone()] }.into());
    let searches = [
        (word("oak"), vec![facet(CATEGORY)]),
        (oak(vec![cheap], vec![]), vec![facet(CATEGORY)]),
        (oak(vec![sale.clone()], vec![]), vec![facet(COLOUR)]),
        (oak(vec![], vec![sale]), vec![facet(COLOUR)]),
        (Query::Bool(Bool { must: vec![word("elm"), word("oak")], ..Bool::default() }), vec![]),
        (either, vec![facet(COLOUR), bands.clone()]),
        (word("oak"), vec![bands, chosen]),
    ];
    let sort = vec![SortKey::new(SortBy::Field(PRICE, SortMode::Max), true)];
    let search = |(query, aggregations)| Search {
        query,
        sort: sort.clone(),
        after: None,
        from: 0,
        size: 12,
        count_up_to: u64::MAX,
        aggregations,
    };
    searches.map(search).into()
}

fn check_tallies(seed: u64, search: &Search, range_postings: u32) {
    World::run(seed, async |world| {
        let mut random = Random::new(seed, LISTINGS);
        let mut cluster = Cluster::start(&world, schema(), 5, 240, 100_000).await;
        cluster.set_version(ClusterVersion::NEWEST);
        let stock = Vec::from_iter((0..LISTINGS).map(|id| (id.to_string(), Some(listing(&mut random, false)))));
        cluster.write(stock, false).await;
        let limits = Limits { short_list: 300, filter_uses: 1, chunk_postings: 3000, range_postings, ..Limits::NORMAL };
        let (mut scanned, mut by_stretches) = (Vec::new(), 0);
        for round in 0..30 {
            let edits = if round == 20 { 900 } else { random.pick(&[0, 3, 30]) };
            let edit = |_| (random.id(), (random.rng.u8(..4) == 0).then(|| listing(&mut random, false)));
            cluster.write(Vec::from_iter((0..edits).map(edit)), round % 7 == 3).await;
            let (any, before) = (random.pick(&cluster.readable_epochs()), Epoch(cluster.latest().0 - 1));
            let before = Some(before).filter(|it| cluster.readable_epochs().contains(it)).unwrap_or(any);
            if round % 3 == 0 {
                // This takes the live postings past the tally's epoch.
                let other = Search { aggregations: vec![facet(COLOUR), facet(COLOUR)], size: 0, ..search.clone() };
                cluster.check(Limits { short_list: u32::MAX, ..limits }, cluster.latest(), &other).await;
            }
            for (epoch, size) in [(random.pick(&[any, before]), search.size), (cluster.latest(), 0)] {
                let search = &Search { size, ..search.clone() };
                let expected = |it| super::trees::expected((&cluster, epoch), search, &search.query, it);
                let page = cluster.expected(epoch, &Search { aggregations: Vec::new(), ..search.clone() });
                let expected = Found { aggregations: search.aggregations.iter().map(expected).collect(), ..page };
                let mut fewest = usize::MAX;
                // Each step goes to either replica, and each of those has tallies of its own.
                for _ in 0..if size == 0 { 6 } else { 2 } {
                    let (found, traffic) = cluster.search(limits, epoch, search).await;
                    assert_eq!(found.as_ref(), Ok(&expected), "in round {round}, at epoch {epoch}, {search:?}");
                    fewest = fewest.min(traffic.scanned);
                    by_stretches += usize::from(traffic.shortcuts.contains(&Shortcut::TallyOfAStretch));
                }
                scanned.extend((size == 0).then_some(fewest));
            }
        }
        let spared = scanned.iter().filter(|&&postings| postings < LISTINGS / 10).count();
        // In the first rounds, all is still in memtables.
        assert!(spared >= 10, "tallies served only {spared} of {scanned:?}, of {search:?}");
        assert_eq!(by_stretches > 0, (range_postings as usize) < LISTINGS, "{search:?}");
    });
}

/// Each has a length of its ranges.
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
fn check_usual_searches(range_postings: [u32; 7]) {
    let searches = usual_searches();
    std::thread::scope(|scope| {
        for ((seed, search), range_postings) in (0..).zip(&searches).zip(range_postings) {
            scope.spawn(move || check_tallies(seed, search, range_postings));
        }
    });
}

#[test]
fn a_count_that_comes_again_reads_only_those_who_have_died_since() {
    check_usual_searches([Limits::NORMAL.range_postings; 7]);
}

#[test]
fn a_count_that_is_cut_into_ranges_leaves_tallies_for_the_next() {
    // No tally is kept that has more bytes than its stretch has postings, so facets of categories need longer ones.
    check_usual_searches([2048, 2048, 1024, 1024, 1024, 1024, 4096]);
}

#[test]
fn a_list_whose_first_matches_mislead_the_guess_is_ranked_again() {
    World::run(0, async |world| {
        let mut random = Random::new(0, 6000);
        let mut cluster = Cluster::start(&world, schema(), 2, 240, 100_000).await;
        let mut ids = (0u32..).map(|id| id.to_string());
        // The newest part is scanned first, and has a third of a page of the best. The others have one each, or their bounds
        // would keep the guess down.
        for (listings, best) in [(4000, 1), (1200, 1), (500, 1), (300, 20)] {
            let mut stock = Vec::from_iter((0..listings).map(|_| listing(&mut random, false)));
            for (fields, price) in stock[..best].iter_mut().zip(9000..) {
                fields[0] = ["oak", "oak", "elm"].map(|word| Value::Keyword(word.into())).into();
                (fields[2], fields[3]) = (vec![Value::Number(price)], vec![Value::Keyword("sale".into())]);
            }
            cluster.write(Vec::from_iter(stock.into_iter().map(|it| (ids.next().unwrap(), Some(it)))), false).await;
        }
        for _ in 0..60 {
            cluster.write([], false).await;
            let words = WORDS[..random.pick(&[1, 2])].iter().map(|(word, _)| Query::Term(TITLE, word.to_string()));
            let filters = [Query::NumberRange(PRICE, 100, 9999), Query::Term(TAG, "sale".into())];
            let filter = filters.into_iter().filter(|_| random.rng.bool()).collect();
            let query = Query::Bool(Bool { must: words.collect(), filter, ..Bool::default() });
            let by = if random.rng.bool() { SortBy::Score } else { SortBy::Field(PRICE, SortMode::Max) };
            let (sort, count_up_to) = (vec![SortKey::new(by, true)], random.pick(&[0, 50, 1000, 10_000]));
            let search = Search { query, sort, after: None, from: 0, size: 60, count_up_to, aggregations: Vec::new() };
            cluster.check(Limits::NORMAL, cluster.latest(), &search).await;
        }
    });
}

#[test]
fn the_rare_words_of_a_second_union_drive_so_that_no_list_is_probed_for_them() {
    World::run(0, async |world| {
        let mut random = Random::new(0, 2000);
        let mut cluster = Cluster::start(&world, schema(), 5, 240, 100_000).await;
        let stock = Vec::from_iter((0..2000).map(|id| (id.to_string(), Some(listing(&mut random, false)))));
        cluster.write(stock, false).await;
        let any = |words: &[&str]| {
            let should = words.iter().map(|word| Query::Term(TITLE, word.to_string())).collect();
            Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() })
        };
        for round in 0..12 {
            let edit = |_| (random.id(), random.rng.bool().then(|| listing(&mut random, false)));
            cluster.write(Vec::from_iter((0..20).map(edit)), false).await;
            let must = vec![any(&["elm", "pad1"][..1 + round % 2]), any(&["oak", "ash", "yew", "pad1"])];
            let (query, sort) =
                (Query::Bool(Bool { must, ..Bool::default() }), vec![SortKey::new(SortBy::Score, true)]);
            let count_up_to = random.pick(&[0, 100, 1000]);
            let search = Search { query, sort, after: None, from: 0, size: 30, count_up_to, aggregations: Vec::new() };
            let (_, traffic) =
                cluster.check(Limits { short_list: 20, ..Limits::NORMAL }, cluster.latest(), &search).await;
            let is_of_yew = |step: &Step| {
                let Request::Pass(pass) = &step.0 else { return false };
                pass.lists.iter().any(|list| list.id == pass.driver && list.terms[0] == Term::new(TITLE, b"yew"))
            };
            assert!(round < 2 || traffic.steps.iter().any(|(_, step)| is_of_yew(step)), "in round {round}");
        }
    });
}

#[test]
fn occurrences_are_those_of_the_living_however_the_steps_are_cut() {
    World::run(0, async |world| {
        let mut random = Random::new(0, 2000);
        let mut cluster = Cluster::start(&world, schema(), 2, 240, 100_000).await;
        cluster.place(&Term::new(TITLE, b"elm"), vec![0, 1, 2]);
        let (mut listings, words) = (BTreeMap::new(), WORDS.map(|(word, _)| word.to_owned()));
        for (round, chunk_postings) in [1, 300, 100_000].repeat(3).into_iter().enumerate() {
            let edit = |_| (random.id(), (random.rng.u8(..4) > 0).then(|| listing(&mut random, false)));
            let edits = Vec::from_iter((0..700).map(edit));
            listings.extend(edits.clone());
            if round < 3 {
                cluster.set_version(ClusterVersion::V7)
            } else {
                cluster.vary_lists()
            }
            cluster.write(edits, false).await;
            cluster.set_version(ClusterVersion::NEWEST);
            let all_words = || listings.values().flatten().flat_map(|fields| &fields[0]);
            let right =
                words.clone().map(Value::Keyword).map(|word| all_words().filter(|it| **it == word).count() as u64);
            let wire = cluster.wire(Limits { chunk_postings, ..Limits::NORMAL }, cluster.latest());
            let found = frequencies(&wire, &cluster.estimates, &cluster.index, TITLE, &words, Frequency::OfOccurrences);
            assert_eq!(found.await.unwrap(), right);
        }
    });
}
