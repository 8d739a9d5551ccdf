//! No plan changes an answer. Each feature of a search is crossed with each [shortcut](crate::shortcut), under lengths that are
//! unknown, true, wrong or zero.

use super::cluster::{Cluster, Traffic};
use super::exactness::{cluster_of, edit_with, shuffle_terms, terms};
use super::random::Random;
use crate::place::Place;
use crate::shortcut::Shortcut::*;
use crate::shortcut::{self, Shortcut};
use crate::{Estimates, Limits, holds_throughout};
use epochal_model::{
    Bool, FieldId, FieldKind, Function, FunctionScore, GroupId, Query, Search, SortBy, SortKey, SortMode, Term,
};
use epochal_platform::sim::World;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

fn has(search: &Search, is_it: impl Fn(&Query) -> bool) -> bool {
    !holds_throughout(&search.query, &|part| !is_it(part))
}

fn is_rescored(search: &Search, is_it: impl Fn(&FunctionScore) -> bool) -> bool {
    has(search, |part| matches!(part, Query::FunctionScore(scored) if is_it(scored)))
}

/// Its name, whether a search has it, and the shortcuts that it rules out.
type Feature = (&'static str, fn(&Search) -> bool, &'static [Shortcut]);

const FEATURES: &[Feature] = &[
    ("anything", |_| true, &[]),
    (
        "a min_score",
        |it| is_rescored(it, |scored| scored.min_score.is_some()),
        &[Tally, FieldsApart, FieldsCountedApart],
    ),
    ("functions", |it| is_rescored(it, |scored| !scored.functions.is_empty()), &[]),
    (
        "a script's score",
        |it| is_rescored(it, |it| it.functions.iter().any(|it| matches!(it.function, Function::Script(_)))),
        &[],
    ),
    ("a script's filter", |it| has(it, |part| matches!(part, Query::Script(_))), &[]),
    ("a phrase", |it| has(it, |part| matches!(part, Query::Phrase(..) | Query::LoosePhrase(_))), &[]),
    ("typos", |it| has(it, |part| matches!(part, Query::Fuzzy(_))), &[]),
    ("a pattern", |it| has(it, |part| matches!(part, Query::Wildcard(_) | Query::TermRange(..))), &[]),
    ("shared weights", |it| has(it, |part| matches!(part, Query::Synonyms(..) | Query::Blended(..))), &[]),
    ("a must_not", |it| has(it, |part| matches!(part, Query::Bool(clauses) if !clauses.must_not.is_empty())), &[]),
    ("a range", |it| has(it, |part| matches!(part, Query::NumberRange(..))), &[]),
    ("a slice", |it| has(it, |part| matches!(part, Query::Slots(..))), &[TotalFromStatistics, CountFromDictionary]),
    (
        "a field's order",
        |it| it.sort.iter().any(|key| matches!(key.by, SortBy::Field(..))),
        &[PresumedWeights, Misweighed],
    ),
    (
        "a script's order",
        |it| it.sort.iter().any(|key| matches!(key.by, SortBy::Script(_))),
        &[PresumedWeights, Misweighed],
    ),
    ("from", |it| it.from > 0, &[]),
    (
        "search_after",
        |it| it.after.is_some(),
        &[RarerAlternatives, RareWordsDrive, RareWordsProbed, Outscored, PresumedWeights, Misweighed],
    ),
    ("aggregations", |it| !it.aggregations.is_empty(), &[UnscoredReads, GatheredRanges]),
];

/// These are for searches that have no other features than some.
/// Those that have none are for shapes that only [keystrokes](super::keystrokes), [trees](super::trees), [sorting](super::sorting) and [counting](super::counting) draw.
const NARROW: &[(Shortcut, &[&str])] = &[
    (RangesAlone, &["anything", "a pattern", "from"]),
    (NewestOfARange, &["anything", "a pattern", "from"]),
    (SiftedRanges, &[]),
    (ListsBesideVersions, &["anything", "a pattern"]),
    (ReissuesSkipped, &[]),
    (FacetsInTheirFilters, &[]),
    (TallyOfAStretch, &[]),
    (GuessByCodes, &[]),
    (GuessByBounds, &[]),
    (RankedAgain, &[]),
    (Plane, &["anything"]),
    (FacetsOfAMemtable, &["anything"]),
];

/// Only the searches of documents with [offers](super::offers) have these.
const FURTHER_FEATURES: &[Feature] = &[
    // Few of these can presume their weights at all.
    ("anything", |_| true, &[Misweighed]),
    ("nested objects", |it| has(it, |part| matches!(part, Query::Nested(_))), &[]),
    (
        "an order of objects",
        |it| it.sort.iter().any(|key| matches!(key.by, SortBy::Objects(_))),
        &[PresumedWeights, Misweighed],
    ),
    ("an area", |it| has(it, |part| matches!(part, Query::Within(..))), &[TotalFromStatistics]),
    (
        "an order of distances",
        |it| it.sort.iter().any(|key| matches!(key.by, SortBy::Distance(_))),
        &[PresumedWeights, Misweighed],
    ),
    ("a slop", |it| has(it, |part| matches!(part, Query::LoosePhrase(loose) if loose.slop > 0)), &[]),
];

/// The rarest shortcut meets the rarest feature about once in so many searches, so only a long run is held to every pair.
const SEARCHES_PER_CROSSING: u64 = 500_000;

/// How many searches there were, and how many took each shortcut beside each feature.
#[derive(Default)]
struct Census {
    has_offers: bool,
    searches: u64,
    crossings: BTreeMap<(Shortcut, &'static str), u64>,
}

impl Census {
    fn features(&self) -> &'static [Feature] {
        if self.has_offers { FURTHER_FEATURES } else { FEATURES }
    }

    fn add(&mut self, search: &Search, traffic: &Traffic) {
        self.searches += 1;
        for &(feature, ..) in self.features().iter().filter(|(_, is_in, _)| is_in(search)) {
            traffic.shortcuts.iter().for_each(|&taken| *self.crossings.entry((taken, feature)).or_default() += 1);
        }
    }
}

/// Gives one in so many of some terms a false length.
fn mislead(cluster: &Cluster, random: &mut Random, terms: &BTreeSet<(GroupId, Term)>, one_in: usize) {
    let lengths = random.pick(&[&[0][..], &[0], &[0, 1, 2], &[0, 1, 30, 2000, u64::MAX], &[3, 400, 900, 5000, 90_000]]);
    for (group, term) in terms {
        if random.rng.usize(..one_in) == 0 {
            cluster.estimates.set(cluster.index.id, *group, term, random.pick(lengths));
        }
    }
}

/// Those that a query spells out, in each of their groups. A plan need not name them all.
fn terms_of(cluster: &Cluster, query: &Query) -> BTreeSet<(GroupId, Term)> {
    let found = RefCell::new(BTreeSet::new());
    holds_throughout(query, &|part| {
        if let Query::Term(field, word) = part {
            let term = Term::new(*field, word.as_bytes());
            found
                .borrow_mut()
                .extend(Place::of(&cluster.index, &term).groups().into_iter().map(|at| (at, term.clone())));
        }
        true
    });
    found.into_inner()
}

/// Runs a search under several plans, and notes the terms that it names.
async fn check_plans(
    mut search: Search,
    cluster: &mut Cluster,
    random: &mut Random,
    is_large: bool,
    named: &mut Vec<Term>,
    census: &mut Census,
) {
    let epoch = if random.rng.usize(..4) == 0 { random.pick(&cluster.readable_epochs()) } else { cluster.latest() };
    let mut expected = cluster.expected(epoch, &search);
    if random.rng.bool() {
        cluster.estimates = Estimates::default();
    }
    let mut own = terms_of(cluster, &search.query);
    for wrong_one_in in [None, None, Some(5), Some(2), Some(1), None, Some(3), None] {
        wrong_one_in.into_iter().for_each(|one_in| mislead(cluster, random, &own, one_in));
        let others = if random.rng.usize(..4) == 0 { random.limits() } else { Limits::NORMAL };
        let limits = Limits { short_list: random.pick(&[1, 20, 300, 2000]), ..others };
        cluster.slack = random.pick(&[0.005, 0.005, 0.5]);
        let traffic = cluster.check_against(&expected, limits, epoch, &search).await;
        own.extend(terms(&traffic).take(100).map(|(group, term)| (group, term.clone())));
        census.add(&search, &traffic);
        if !expected.hits.is_empty() && random.rng.usize(..12) == 0 {
            search.after = Some(random.pick(&expected.hits).sort.into_vec());
            expected = cluster.expected(epoch, &search);
        }
    }
    // Counts come again and again, and each replica keeps tallies of its own.
    for query in [search.query.clone(), random.filtered_word()].into_iter().filter(|_| is_large) {
        let counts = Search { query, count_up_to: u64::MAX, ..search.clone() };
        let (expected, limits) =
            (cluster.expected(epoch, &counts), Limits { short_list: 20, filter_uses: 1, ..Limits::NORMAL });
        for _ in 0..5 {
            census.add(&counts, &cluster.check_against(&expected, limits, epoch, &counts).await);
        }
    }
    // So do filters. A rare one that is taken for common is copied, and its copy lacks whole parts.
    if search.from > 0 {
        let rare = Query::Term(FieldId(1), format!("w{}", 3 * (census.searches % 8) + 10));
        let (must, filter) = (vec![Query::Term(FieldId(0), "w1".into())], vec![rare.clone()]);
        let filtered = Search { query: Query::Bool(Bool { must, filter, ..Bool::default() }), from: 0, ..search };
        let expected = cluster.expected(epoch, &filtered);
        for _ in 0..4 {
            for (group, term) in terms_of(cluster, &rare) {
                cluster.estimates.set(cluster.index.id, group, &term, 90_000);
            }
            let limits = Limits { short_list: 1, filter_uses: 1, chunk_postings: 300, ..Limits::NORMAL };
            census.add(&filtered, &cluster.check_against(&expected, limits, epoch, &filtered).await);
        }
    }
    named.extend(own.into_iter().map(|(_, term)| term).filter(|term| term.field_and_value().is_some()));
}

/// Such as the cheapest from some price on.
fn ordered_by_its_filter(random: &mut Random) -> Search {
    let field = random.field(|field| field.kind == FieldKind::Long && field.doc_values);
    let filter = vec![Query::NumberRange(field, random.number() / 2, i64::MAX)];
    let query = Query::Bool(Bool { must: vec![Query::Term(FieldId(0), random.word())], filter, ..Bool::default() });
    let sort = vec![SortKey::new(SortBy::Field(field, SortMode::Min), random.rng.bool())];
    Search { query, sort, after: None, ..random.search() }
}

fn check_history(seed: u64, census: &mut Census) {
    World::run(seed, async |world| {
        // A tally takes a list of several blocks in a segment, and room beside the memtable.
        let (ids, memtables) =
            if seed % 8 == 7 { (1000, &[100_000][..]) } else { (150, &[20_000, 100_000, 1 << 30][..]) };
        let mut random = Random::new(seed, ids).with_a_second_text().with_any_similarities();
        let (schema, document): (_, fn(&mut Random) -> _) = match census.has_offers {
            true => (random.schema_with_offers(), Random::document_with_offers),
            false => (random.schema.clone(), Random::document),
        };
        let mut cluster = cluster_of(&world, schema, &mut random, memtables).await;
        let mut named = Vec::new();
        for _ in 0..4 {
            shuffle_terms(&mut cluster, &mut random, &named).await;
            edit_with(document, &mut cluster, &mut random, ids).await;
            // Meanwhile memtables become segments.
            for _ in 0..random.pick(&[0, 4]) {
                cluster.write([], false).await;
            }
            for _ in 0..16 {
                let mut search =
                    if random.rng.usize(..6) == 0 { random.search() } else { random.search_with_any_features() };
                if census.has_offers {
                    search = random.add_offers_places_or_slops(search);
                }
                check_plans(search, &mut cluster, &mut random, ids > 150, &mut named, census).await;
            }
        }
        // Some shortcuts are for shapes that are seldom drawn by chance.
        for round in 0..8 {
            let mut search = if round < 6 { random.keystroke() } else { ordered_by_its_filter(&mut random) };
            if census.has_offers && random.rng.usize(..4) == 0 {
                search = random.add_offers_places_or_slops(search);
            }
            check_plans(search, &mut cluster, &mut random, false, &mut named, census).await;
        }
    });
}

#[test]
fn every_shortcut_meets_every_feature_and_changes_no_answer() {
    check_histories(72, Census::default());
}

#[test]
fn every_shortcut_meets_nested_objects_points_and_slops() {
    check_histories(48, Census { has_offers: true, ..Census::default() });
}

#[test]
fn a_nested_score_that_reaches_its_bound_keeps_its_last_bit() {
    check_history(1_700_103, &mut Census { has_offers: true, ..Census::default() });
}

fn check_histories(count: u64, mut census: Census) {
    super::seeds(count).for_each(|seed| check_history(seed, &mut census));
    println!("{} searches", census.searches);
    let mut missing = Vec::new();
    for &shortcut in shortcut::ALL {
        let times = |feature| census.crossings.get(&(shortcut, feature)).copied().unwrap_or(0);
        println!("{:>9} took {shortcut:?}", times("anything"));
        let unmet = census.features().iter().filter(|&&(feature, _, ruled_out)| {
            times(feature) < if feature == "anything" { 10 } else { census.searches / SEARCHES_PER_CROSSING }.min(10)
                && !ruled_out.contains(&shortcut)
                && NARROW.iter().all(|(narrow, features)| *narrow != shortcut || features.contains(&feature))
        });
        missing.extend(unmet.map(|(feature, ..)| (shortcut, feature)));
    }
    assert!(missing.is_empty(), "too few searches have these: {missing:?}");
}
