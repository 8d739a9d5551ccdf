//! Filters on keywords that no list covers and no node has copied, beside words that are rarer or commoner.

use super::cluster::Cluster;
use super::random::field;
use crate::Limits;
use crate::shortcut::Shortcut;
use crate::step::{Request, Step};
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, SortMode, Term, Value};
use epochal_platform::sim::World;
use std::collections::BTreeMap;

const TAGS: FieldId = FieldId(0);
const TITLE: FieldId = FieldId(1);
const PRICE: FieldId = FieldId(2);
const DOCUMENTS: usize = 6000;
/// Each with the share of the documents that have it, in thousandths.
const SHARES: [(&str, u32); 4] = [("tall", 700), ("wide", 200), ("flat", 30), ("thin", 3)];
const LIMITS: Limits = Limits { short_list: 32, filter_uses: u32::MAX, ..Limits::NORMAL };

fn document(rng: &mut fastrand::Rng) -> Vec<Vec<Value>> {
    let mut drawn = || {
        let names = SHARES.iter().filter(|(_, share)| rng.u32(..1000) < *share);
        Vec::from_iter(names.map(|&(name, _)| Value::Keyword(name.into())))
    };
    vec![drawn(), drawn(), vec![Value::Number(rng.i64(0..100_000))]]
}

async fn start(world: &World, groups: u16, version: ClusterVersion, rng: &mut fastrand::Rng) -> Cluster {
    let kinds = [(FieldKind::Keyword, false), (FieldKind::Text, false), (FieldKind::Long, true)];
    let fields = kinds.into_iter().enumerate().map(|(number, (kind, values))| field(number, kind, true, values));
    let schema = Schema { fields: fields.collect(), ..Schema::default() };
    let mut cluster = Cluster::start(world, schema, groups, 24, 100_000).await;
    cluster.set_version(version);
    cluster.write(Vec::from_iter((0..DOCUMENTS).map(|n| (n.to_string(), Some(document(rng))))), true).await;
    cluster
}

fn by_price(query: Bool) -> Search {
    let sort = vec![SortKey::new(SortBy::Field(PRICE, SortMode::Max), true)];
    Search { query: Query::Bool(query), sort, after: None, from: 0, size: 10, count_up_to: 30, aggregations: vec![] }
}

fn random_search(rng: &mut fastrand::Rng) -> Search {
    let mut terms = |field: FieldId, most: usize| {
        Vec::from_iter((0..rng.usize(1..=most)).map(|_| Query::Term(field, SHARES[rng.usize(..4)].0.into())))
    };
    let (words, tags) = (terms(TITLE, 2), terms(TAGS, 2));
    let mut query = match rng.u8(..4) {
        0 => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
        _ => Bool { must: words, ..Bool::default() },
    };
    tags.into_iter().for_each(|tag| if rng.u8(..4) == 0 { &mut query.must_not } else { &mut query.filter }.push(tag));
    query.filter.extend(rng.bool().then(|| Query::NumberRange(PRICE, rng.i64(0..50_000), 80_000)));
    let search = Search { count_up_to: [30, 700, u64::MAX][rng.usize(..3)], ..by_price(query) };
    if rng.bool() { search } else { Search { sort: vec![SortKey::new(SortBy::Score, true)], ..search } }
}

/// Tells how many searches took each shortcut, and how many excerpts were asked for.
fn check_joins(seed: u64, groups: u16, version: ClusterVersion) -> (BTreeMap<Shortcut, usize>, usize) {
    World::run(seed, async |world| {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut cluster = start(&world, groups, version, rng).await;
        let (mut taken, mut excerpts) = (BTreeMap::new(), 0);
        for round in 0..10 {
            if round == 5 {
                cluster.place(&Term::new(TAGS, b"wide"), vec![0, 1, 2]);
            }
            let edits = [0, 20, 1500][rng.usize(..3)];
            let edit = |_| (rng.usize(..DOCUMENTS).to_string(), (rng.u8(..8) > 0).then(|| document(rng)));
            cluster.write(Vec::from_iter((0..edits).map(edit)), round % 4 == 2).await;
            for _ in 0..20 {
                let search = random_search(rng);
                let epoch = if rng.bool() { cluster.latest() } else { rng.choice(cluster.readable_epochs()).unwrap() };
                // Short chunks make a list come in many excerpts, from replicas that cut it into different blocks.
                let limits = Limits { chunk_postings: rng.u32(10..700), probe_candidates: 64, ..LIMITS };
                let (_, traffic) = cluster.check(limits, epoch, &search).await;
                traffic.shortcuts.into_iter().for_each(|it| *taken.entry(it).or_default() += 1);
                excerpts += traffic.steps.iter().filter(|(_, Step(it))| matches!(it, Request::Excerpt { .. })).count();
            }
        }
        (taken, excerpts)
    })
}

#[test]
fn fetched_lists_are_joined_exactly_under_edits_pins_and_splits() {
    for seed in super::seeds(2) {
        let (taken, excerpts) = check_joins(seed, 7, ClusterVersion::NEWEST);
        assert!(taken[&Shortcut::Fetched] >= 20 && excerpts >= 20, "{taken:?}, and {excerpts} excerpts");
        assert!(taken.contains_key(&Shortcut::FilteredAfterProbes), "{taken:?}");
    }
}

#[test]
fn lists_of_one_group_are_joined_exactly() {
    let (taken, _) = check_joins(2, 1, ClusterVersion::NEWEST);
    assert!(taken[&Shortcut::JoinedHere] >= 20, "{taken:?}");
}

#[test]
fn no_excerpt_is_asked_for_until_every_node_can_give_one() {
    let (taken, excerpts) = check_joins(3, 7, ClusterVersion::V10);
    assert!(taken[&Shortcut::Fetched] >= 20 && excerpts == 0, "{taken:?}, and {excerpts} excerpts");
}

#[test]
fn a_tag_drives_beside_a_far_commoner_word_unless_that_would_read_all_of_its_rows() {
    World::run(1, async |world| {
        let cluster = start(&world, 7, ClusterVersion::NEWEST, &mut fastrand::Rng::with_seed(1)).await;
        let (word, tag) = (Term::new(TITLE, b"tall"), Term::new(TAGS, b"wide"));
        let does_the_tag_drive = async |search: &Search, lengths: [u64; 2]| {
            for (term, length) in [&word, &tag].into_iter().zip(lengths) {
                cluster.estimates.set(cluster.index.id, cluster.index.group_of(term), term, length);
            }
            let (_, traffic) = cluster.check(Limits::NORMAL, cluster.latest(), search).await;
            let pass = traffic.steps.iter().find_map(|(_, step)| step.0.pass()).expect("it has a pass");
            pass.lists.iter().any(|list| list.id == pass.driver && list.terms[0] == tag)
        };
        let (must, filter) = (vec![Query::Term(TITLE, "tall".into())], vec![Query::Term(TAGS, "wide".into())]);
        let mut query = Bool { must, filter, ..Bool::default() };
        let sorted = by_price(query.clone());
        assert!(does_the_tag_drive(&sorted, [40_000_000, 3_000_000]).await);
        assert!(!does_the_tag_drive(&sorted, [4_000_000, 1_000_000]).await);

        let counted = Search { count_up_to: u64::MAX, ..sorted };
        assert!(does_the_tag_drive(&counted, [40_000_000, 600_000]).await);
        assert!(!does_the_tag_drive(&counted, [40_000_000, 3_000_000]).await);

        query.filter.push(Query::NumberRange(PRICE, 0, 50_000));
        assert!(!does_the_tag_drive(&by_price(query), [40_000_000, 3_000_000]).await);
    });
}
