//! Each bucket of a tree has what the naive evaluator finds when the search is narrowed to that bucket.

use super::cluster::Cluster;
use super::exactness::{cluster, edit, shuffle_terms, terms};
use super::random::Random;
use crate::shortcut::Shortcut;
use crate::{Limits, is_decided_by_rows};
use epochal_compat::ClusterVersion;
use epochal_model::{
    Aggregated, Aggregation, Arithmetic, Bool, Branch, BucketOrder, Epoch, FieldKind, Fork, Query, Search, Subtree,
    TermsAggregation, Total, Value, number,
};
use epochal_platform::sim::World;

fn branch(random: &mut Random, depth: usize) -> Branch {
    let fork = match random.rng.usize(..4) {
        0 => {
            let schema = random.schema.clone();
            let queries = std::iter::repeat_with(|| random.query(2));
            Fork::Filters(queries.filter(|query| is_decided_by_rows(&schema, query, false)).take(3).collect())
        }
        1 => {
            let field = random.field(|field| field.kind == FieldKind::Long && field.doc_values);
            Fork::Numbers(field, Arithmetic::Ranges(vec![(-5.0, 5.0), (0.0, 20.0), (1e3, 1e5)]))
        }
        _ => {
            let mut chosen = Vec::from_iter((-3..3).map(Value::Number));
            chosen.extend(["w1", "w2", "w5"].map(|word| Value::Keyword(word.into())));
            Fork::Values(random.field(|field| field.doc_values), random.rng.bool().then_some(chosen))
        }
    };
    let mut inner = Vec::from_iter((0..random.rng.usize(..3)).map(|_| random.aggregation()));
    inner.splice(0..0, (depth > 0 && random.rng.bool()).then(|| Aggregation::Tree(branch(random, depth - 1).into())));
    Branch { fork, inner }
}

fn count(
    (cluster, epoch): (&Cluster, Epoch),
    search: &Search,
    query: &Query,
    aggregation: Option<Aggregation>,
) -> (u64, Option<Aggregated>) {
    let aggregations = Vec::from_iter(aggregation);
    let search = Search { query: query.clone(), size: 0, count_up_to: u64::MAX, aggregations, ..search.clone() };
    let mut found = cluster.expected(epoch, &search);
    let (Total::Exactly(count) | Total::MoreThan(count)) = found.total;
    (count, found.aggregations.pop())
}

pub fn expected(cluster: (&Cluster, Epoch), search: &Search, query: &Query, aggregation: &Aggregation) -> Aggregated {
    let Aggregation::Tree(branch) = aggregation else {
        return count(cluster, search, query, Some(aggregation.clone())).1.unwrap();
    };
    let by_place = |filters: Vec<Query>| (0..).map(|place| Value::Number(number::from_f64(place.into()))).zip(filters);
    let buckets: Vec<(Value, Query)> = match &branch.fork {
        Fork::Filters(filters) => by_place(filters.clone()).collect(),
        Fork::Numbers(field, Arithmetic::Ranges(ranges)) => {
            by_place(ranges.iter().map(|&(from, to)| Query::NumberRange(*field, from as i64, to as i64 - 1)).collect())
                .collect()
        }
        &Fork::Values(field, ref chosen) => {
            let all = TermsAggregation { field, size: usize::MAX, min_count: 1, order: BucketOrder::ValueAscending };
            let Aggregated::Terms(all) = expected(cluster, search, query, &Aggregation::Terms(all)) else { panic!() };
            let values = all.buckets.into_iter().map(|bucket| bucket.value);
            let with_filter = |value: Value| match value.clone() {
                Value::Number(number) => (value, Query::Numbers(field, vec![number])),
                Value::Keyword(keyword) => (value, Query::Terms(field, [keyword].into())),
            };
            values.filter(|value| chosen.as_ref().is_none_or(|it| it.contains(value))).map(with_filter).collect()
        }
        _ => unreachable!("none is made"),
    };
    let subtree = |(key, filter): (Value, Query)| {
        let query = Query::Bool(Bool { must: vec![query.clone()], filter: vec![filter], ..Bool::default() });
        let count = Some(count(cluster, search, &query, None).0).filter(|&count| count > 0)?;
        Some(Subtree {
            key,
            count,
            inner: branch.inner.iter().map(|it| expected(cluster, search, &query, it)).collect(),
        })
    };
    Aggregated::Tree(Some(buckets.into_iter().filter_map(subtree).collect()))
}

#[test]
fn a_tree_is_exact_unless_it_is_abandoned_for_its_size() {
    for seed in super::seeds(40) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 80);
            let mut cluster = cluster(&world, &mut random).await;
            for _ in 0..5 {
                edit(&mut cluster, &mut random, 50).await;
                cluster.set_version(ClusterVersion::NEWEST);
                let tree = Aggregation::Tree(branch(&mut random, 1).into());
                let search = Search { aggregations: vec![tree.clone()], ..random.search_for_any_word() };
                let expected = expected((&cluster, cluster.latest()), &search, &search.query, &tree);
                for limits in [Limits::NORMAL, random.limits()] {
                    let found =
                        cluster.search(limits, cluster.latest(), &search).await.0.unwrap().aggregations.remove(0);
                    let may_be_abandoned = limits.round_candidates < Limits::NORMAL.round_candidates;
                    assert!(found == expected || may_be_abandoned && found == Aggregated::Tree(None), "{search:?}");
                }
            }
        });
    }
}

/// Some keywords are chosen, and each facet is counted under some of the choices.
fn facets_under_choices(random: &mut Random) -> Vec<Aggregation> {
    let is_facet = |field: &epochal_model::Field| field.kind == FieldKind::Keyword && field.doc_values;
    let choice = |_| match (random.field(is_facet), random.rng.usize(..8)) {
        (_, 0) => Query::NumberRange(random.field(|it| it.kind == FieldKind::Long && it.doc_values), 0, i64::MAX),
        (field, 1 | 2) => Query::Terms(field, Vec::from_iter((0..random.rng.usize(..3)).map(|_| random.word())).into()),
        (field, _) => Query::Term(field, random.word()),
    };
    let choices = Vec::from_iter((0..3).map(choice));
    let facet = |_| {
        let filter = |_| {
            let mut clauses = Bool::default();
            for _ in 0..random.rng.usize(1..3) {
                let kinds = [&mut clauses.must_not, &mut clauses.should, &mut clauses.must, &mut clauses.filter];
                kinds
                    .into_iter()
                    .nth(random.pick(&[0, 1, 2, 2, 2, 2, 3, 3, 3, 3]))
                    .unwrap()
                    .push(random.pick(&choices));
            }
            Query::Bool(clauses)
        };
        let mut filters = Vec::from_iter((0..2).map(filter));
        filters.truncate(random.pick(&[1, 1, 1, 2]));
        Aggregation::Tree(Branch { fork: Fork::Filters(filters), inner: vec![random.aggregation()] }.into())
    };
    (0..3).map(facet).collect()
}

#[test]
fn facets_under_each_others_choices_are_exact_under_pins_and_splits() {
    let mut taken = std::collections::BTreeMap::<Shortcut, usize>::new();
    for seed in super::seeds(24) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 300);
            let (mut cluster, mut named) = (cluster(&world, &mut random).await, Vec::new());
            for _ in 0..6 {
                shuffle_terms(&mut cluster, &mut random, &named).await;
                edit(&mut cluster, &mut random, 300).await;
                for _ in 0..6 {
                    let (epoch, mut search) = (random.pick(&cluster.readable_epochs()), random.search());
                    search.aggregations.clear();
                    let range =
                        Query::NumberRange(random.field(|it| it.kind == FieldKind::Long && it.doc_values), 0, 99);
                    search.query = random.pick(&[Query::All, Query::All, range, search.query.clone()]);
                    let mut wanted = cluster.expected(epoch, &search);
                    search.aggregations = facets_under_choices(&mut random);
                    let of_tree = |tree| expected((&cluster, epoch), &search, &search.query, tree);
                    wanted.aggregations = search.aggregations.iter().map(of_tree).collect();
                    let limits = Limits { round_candidates: Limits::NORMAL.round_candidates, ..random.limits() };
                    let traffic = cluster.check_against(&wanted, limits, epoch, &search).await;
                    named.extend(terms(&traffic).map(|it| it.1.clone()).filter(|it| it.field_and_value().is_some()));
                    traffic.shortcuts.iter().for_each(|&it| *taken.entry(it).or_default() += 1);
                }
            }
        });
    }
    for shortcut in [Shortcut::FacetsInTheirFilters, Shortcut::FacetsByCodes, Shortcut::SomeFacetsByRows] {
        assert!(taken.get(&shortcut) > Some(&20), "{shortcut:?} among {taken:?}");
    }
}
