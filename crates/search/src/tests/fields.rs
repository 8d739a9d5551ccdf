//! The same words in several fields, as a `multi_match` asks for them.

use super::exactness::{cluster_of, edit, shuffle_terms, terms};
use super::random::{Random, with_clause};
use crate::Estimates;
use crate::shortcut::Shortcut;
use epochal_model::{Bool, FieldId, FieldKind, Query, Search, SortBy, SortKey};
use epochal_platform::sim::World;
use std::collections::BTreeMap;

fn search_of_several_fields(random: &mut Random) -> Search {
    let texts = random.schema.iter().filter(|(_, field)| field.kind == FieldKind::Text).map(|(id, _)| id);
    let mut fields = Vec::from_iter(texts);
    // A keyword, or a text once more.
    fields.extend(random.pick(&[None, None, Some(FieldId(1)), Some(FieldId(0))]));
    random.rng.shuffle(&mut fields);
    let count = random.pick(&[1, 2, 2, 2, 3]);
    let words = Vec::from_iter((0..count).map(|_| format!("w{}", random.rng.usize(..12))));
    let needed = random.pick(&[1, 2, count, count]).min(count);
    let in_field = |&field: &FieldId| {
        let should = words.iter().map(|word| Query::Term(field, word.clone())).collect();
        let own = Query::Bool(Bool { should, minimum_should_match: needed, ..Bool::default() });
        let own = match random.rng.usize(..24) {
            0 => Query::Constant(own.into()),
            1 => with_clause(own, random.query(0), random.rng.usize(..5)),
            _ => own,
        };
        Query::Boost(own.into(), random.pick(&[1.0, 1.0, 0.0, 0.3, 3.0]))
    };
    let should = Vec::from_iter(fields.iter().map(in_field));
    let mut query = match random.pick(&[None, Some(0.3), Some(0.0), Some(0.0), Some(0.0), Some(0.0)]) {
        Some(others) => Query::Best(should, others),
        None => Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }),
    };
    for _ in 0..random.pick(&[0, 0, 1, 2]) {
        query = match random.rng.usize(..4) {
            0 => random.with_functions(query),
            1 => with_clause(query, Query::Term(fields[0], words[0].clone()), random.rng.usize(..5)),
            _ => with_clause(query, random.query(0), random.rng.usize(..5)),
        };
    }
    let mut search = Search { query, ..random.search() };
    if random.rng.bool() {
        search.sort = [SortBy::Score, SortBy::SeqNo].map(|by| SortKey::new(by, true)).into();
    }
    search
}

#[test]
fn searches_of_several_fields_are_exact_under_pins_and_splits() {
    let mut taken = BTreeMap::<Shortcut, usize>::new();
    for seed in super::seeds(24) {
        World::run(seed, async |world| {
            let ids = if seed % 4 == 3 { 1500 } else { 200 };
            let mut random = Random::new(seed, ids).with_a_second_text().with_any_similarities();
            let mut cluster = cluster_of(&world, random.schema.clone(), &mut random, &[20_000, 1 << 30]).await;
            let mut named = Vec::new();
            for _ in 0..6 {
                shuffle_terms(&mut cluster, &mut random, &named).await;
                edit(&mut cluster, &mut random, ids / 2).await;
                for _ in 0..14 {
                    let (epoch, search) =
                        (random.pick(&cluster.readable_epochs()), search_of_several_fields(&mut random));
                    if random.rng.usize(..4) == 0 {
                        cluster.estimates = Estimates::default();
                    }
                    let expected = cluster.expected(epoch, &search);
                    // The second knows what the first has learnt.
                    for _ in 0..2 {
                        let traffic = cluster.check_against(&expected, random.limits(), epoch, &search).await;
                        named
                            .extend(terms(&traffic).map(|it| it.1.clone()).filter(|it| it.field_and_value().is_some()));
                        traffic.shortcuts.iter().for_each(|&it| *taken.entry(it).or_default() += 1);
                    }
                }
            }
        });
    }
    for shortcut in [Shortcut::FieldsApart, Shortcut::FieldsCountedApart, Shortcut::PresumedWeights] {
        assert!(taken.get(&shortcut) > Some(&50), "{shortcut:?} among {taken:?}");
    }
}
