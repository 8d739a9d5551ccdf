//! Scored searches take one round trip, and are exact however the weights that they presume are off.

use super::cluster::Cluster;
use super::random::field;
use crate::Limits;
use crate::place::Place;
use crate::shortcut::Shortcut::{Misweighed, PresumedWeights};
use epochal_model::{Bool, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, Term, Value};
use epochal_platform::sim::World;

const TEXT: FieldId = FieldId(0);
const WORDS: [&str; 5] = ["oak", "table", "red", "old", "lamp"];

/// The words are about equally common, so that a small error in a weight reorders the documents that repeat one or another.
async fn start(world: &World, repeats_one_in: u64) -> Cluster {
    let schema = Schema { fields: vec![field(0, FieldKind::Text, true, false)], ..Schema::default() };
    let mut cluster = Cluster::start(world, schema, 7, 7, 20_000).await;
    for _ in 0..5 {
        let document = |_| {
            let times = |_| (world.below(2) + u64::from(world.below(repeats_one_in) == 0)) as usize;
            let words = WORDS.iter().flat_map(|word| std::iter::repeat_n(*word, times(word)));
            let words = words.chain(std::iter::repeat_n("filler", world.below(3) as usize));
            (world.below(2500).to_string(), Some(vec![words.map(|word| Value::Keyword(word.into())).collect()]))
        };
        cluster.write(Vec::from_iter((0..600).map(document)), false).await;
        cluster.reissue(Vec::from_iter((0..100).map(|_| world.below(2500).to_string()))).await;
    }
    cluster
}

fn page(words: &[&str], needs_all: bool, size: usize) -> Search {
    let words = Vec::from_iter(words.iter().map(|&word| Query::Term(TEXT, word.into())));
    let query = match needs_all {
        true => Bool { must: words, ..Bool::default() },
        false => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
    };
    let sort = vec![SortKey::new(SortBy::Score, true), SortKey::new(SortBy::SeqNo, true)];
    Search { query: Query::Bool(query), sort, after: None, from: 0, size, count_up_to: 100, aggregations: Vec::new() }
}

#[test]
fn weights_that_are_a_little_off_change_no_answer_and_take_no_further_round() {
    let mut misweighed = 0;
    for seed in super::seeds(6) {
        misweighed += World::run(seed, async |world| {
            let mut cluster = start(&world, [3, 30, 1000][seed as usize % 3]).await;
            cluster.slack = 0.14;
            if seed % 2 == 1 {
                cluster.place(&Term::new(TEXT, b"oak"), vec![1, 2, 3]);
                cluster.settle(&Term::new(TEXT, b"oak")).await;
                cluster.write([], false).await;
            }
            let (mut held, mut failed) = (0, 0);
            for _ in 0..60 {
                let words = &WORDS[world.below(2) as usize..3 + world.below(3) as usize];
                let search = page(words, world.below(2) == 0, 1 + world.below(30) as usize);
                cluster.check(Limits::NORMAL, cluster.latest(), &search).await;
                for term in words.iter().map(|word| Term::new(TEXT, word.as_bytes())) {
                    for group in Place::of(&cluster.index, &term).groups() {
                        let known = cluster.estimates.get(cluster.index.id, group, &term).unwrap();
                        cluster.estimates.set(cluster.index.id, group, &term, known * (95 + world.below(11)) / 100);
                    }
                }
                let (_, traffic) = cluster.check(Limits::NORMAL, cluster.latest(), &search).await;
                assert!(traffic.shortcuts.contains(&PresumedWeights));
                if traffic.shortcuts.contains(&Misweighed) {
                    failed += 1;
                } else {
                    held += u32::from(traffic.trips_of_a_step == 1);
                }
            }
            assert!(held >= 25, "{held} took one round trip, and {failed} were misweighed");
            failed
        });
    }
    assert!(misweighed > 0);
}

#[test]
fn a_pass_that_meets_too_many_ties_gives_up() {
    World::run(1, async |world| {
        let cluster = start(&world, 1_000_000).await;
        let (limits, search) = (Limits { short_list: 1, ..Limits::NORMAL }, page(&WORDS[..2], true, 1));
        cluster.check(limits, cluster.latest(), &search).await;
        assert!(cluster.check(limits, cluster.latest(), &search).await.1.shortcuts.contains(&Misweighed));
    });
}
