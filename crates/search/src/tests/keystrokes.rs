//! What a search box sends for each keystroke: some words and a prefix, in one text or several.

use super::cluster::Cluster;
use super::exactness::{cluster_of, edit, shuffle_terms, terms};
use super::random::{Random, field, with_clause};
use crate::shortcut::Shortcut;
use crate::step::{Request, Step};
use crate::{Estimates, Limits};
use epochal_model::{Bool, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, Value};
use epochal_platform::sim::World;
use std::collections::BTreeMap;

impl Random {
    pub fn keystroke(&mut self) -> Search {
        let texts = self.schema.iter().filter(|(_, field)| field.kind == FieldKind::Text).map(|(id, _)| id);
        let texts = Vec::from_iter(texts.take(self.rng.usize(1..=2)));
        let words = Vec::from_iter((0..self.pick(&[0, 0, 0, 1, 1, 2])).map(|_| self.word()));
        let mut prefix = self.word();
        prefix.truncate(prefix.floor_char_boundary(self.rng.usize(1..5)));
        let needs_all = self.rng.usize(..4) > 0;
        let mut in_text = |&field| {
            let words = words.iter().map(|word| Query::Term(field, word.clone()));
            let should = Vec::from_iter(words.chain([Query::beginning_with(field, prefix.clone())]));
            let minimum_should_match = if needs_all { should.len() } else { 1 };
            let clauses = Bool { should, minimum_should_match, ..Bool::default() };
            Query::Boost(Query::Bool(clauses).into(), self.pick(&[1.0, 1.0, 0.0, 0.3, 3.0]))
        };
        let mut query = Query::Best(texts.iter().map(&mut in_text).collect(), self.pick(&[0.0, 0.3, 1.0]));
        match self.rng.usize(..8) {
            0 => query = with_clause(query, self.query(0), self.rng.usize(..5)),
            1 => query = with_clause(query, Query::beginning_with(texts[0], self.word()), self.rng.usize(..5)),
            _ => {}
        }
        let mut search = Search { query, aggregations: Vec::new(), ..self.search() };
        if self.rng.usize(..6) > 0 {
            use SortBy::{Score, Seq, SeqNo};
            let keys =
                self.pick(&[&[Score, SeqNo][..], &[Score, SeqNo], &[Score], &[Score, Seq], &[SeqNo, Score], &[Seq]]);
            search.sort = keys.iter().map(|by| SortKey::new(by.clone(), true)).collect();
        }
        search
    }
}

#[test]
fn keystrokes_are_exact_under_pins_splits_and_reissues() {
    let mut taken = BTreeMap::<Shortcut, usize>::new();
    for seed in super::seeds(24) {
        World::run(seed, async |world| {
            let ids = if seed % 4 == 3 { 2000 } else { 200 };
            let mut random = Random::new(seed, ids).with_a_second_text().with_any_similarities();
            let mut cluster = cluster_of(&world, random.schema.clone(), &mut random, &[20_000, 1 << 30]).await;
            let mut named = Vec::new();
            for _ in 0..8 {
                shuffle_terms(&mut cluster, &mut random, &named).await;
                edit(&mut cluster, &mut random, ids / 2).await;
                let reissued = random.pick(&[0, 0, ids / 8, 3 * ids]);
                cluster.reissue(Vec::from_iter((0..reissued).map(|_| random.id()))).await;
                for _ in 0..12 {
                    let (epoch, mut search) = (random.pick(&cluster.readable_epochs()), random.keystroke());
                    if random.rng.bool() {
                        cluster.estimates = Estimates::default();
                    }
                    // The second knows what the first has learnt, and the third goes on to another page.
                    for is_last in [false, false, true] {
                        let (found, traffic) = cluster.check(random.limits(), epoch, &search).await;
                        let words = terms(&traffic).map(|(_, term)| term.clone());
                        named.extend(words.filter(|it| it.field_and_value().is_some()));
                        traffic.shortcuts.iter().for_each(|&it| *taken.entry(it).or_default() += 1);
                        if let Some(hit) = found.hits.last().filter(|_| is_last && random.rng.bool()) {
                            search.after = Some(hit.sort.to_vec());
                            cluster.check(random.limits(), epoch, &search).await;
                        }
                    }
                }
            }
        });
    }
    use Shortcut::*;
    let of_ranges_alone = [NewestOfARange, RangesAlone, SiftedRanges];
    for shortcut in [GatheredRanges, ListsBesideVersions, Surveyed, PatternAsOneList, TwoPhases, UnscoredReads]
        .into_iter()
        .chain(of_ranges_alone)
    {
        assert!(taken.get(&shortcut) > Some(&50), "{shortcut:?} among {taken:?}");
    }
}

#[test]
fn the_page_of_a_prefix_lies_behind_the_documents_that_have_been_reissued() {
    let mut skipped = 0;
    for seed in super::seeds(8) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 400).with_a_second_text();
            let mut cluster = cluster_of(&world, random.schema.clone(), &mut random, &[20_000]).await;
            cluster.write(Vec::from_iter((0..400).map(|id| (id.to_string(), Some(random.document())))), false).await;
            // As when a term moves, the newest go first.
            for ids in Vec::from_iter((0..random.pick(&[300, 400])).rev().map(|id| id.to_string())).chunks(50) {
                cluster.reissue(ids.to_vec()).await;
                for _ in 0..12 {
                    let sort = [SortBy::Score, SortBy::SeqNo].map(|by| SortKey::new(by, true)).into();
                    let (epoch, search) = (random.pick(&cluster.readable_epochs()), random.keystroke());
                    let (_, traffic) = cluster.check(random.limits(), epoch, &Search { sort, ..search }).await;
                    skipped += usize::from(traffic.shortcuts.contains(&Shortcut::ReissuesSkipped));
                }
            }
        });
    }
    assert!(skipped > 20, "{skipped}");
}

const TITLE: FieldId = FieldId(0);

/// So many titles in four groups, each of one word.
async fn cluster_of_words(world: &World, count: usize, word: impl Fn(usize) -> String) -> Cluster {
    let schema = Schema { fields: vec![field(0, FieldKind::Text, true, false)], ..Schema::default() };
    let mut cluster = Cluster::start(world, schema, 4, 16, 1 << 30).await;
    cluster.write((0..count).map(|id| (id.to_string(), Some(vec![vec![Value::Keyword(word(id))]]))), false).await;
    cluster
}

fn first_page(query: Query, count_up_to: u64) -> Search {
    let sort = vec![SortKey::new(SortBy::Score, true)];
    Search { query, sort, after: None, from: 0, size: 10, count_up_to, aggregations: Vec::new() }
}

#[test]
fn a_word_or_a_rare_prefix_does_not_have_every_document_probed_for() {
    World::run(1, async |world| {
        let word = |id: usize| ["oak".into(), format!("pine{id}")].get(id % 200).cloned().unwrap_or("elm".into());
        let cluster = cluster_of_words(&world, 6000, word).await;
        let oak = Query::Constant(Query::Term(TITLE, "oak".into()).into());
        let should = vec![oak, Query::beginning_with(TITLE, "pin".into())];
        let query = Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() });
        for count_up_to in [1000, u64::MAX] {
            let search = first_page(query.clone(), count_up_to);
            let (_, traffic) = cluster.check(Limits::NORMAL, cluster.latest(), &search).await;
            assert!(traffic.shortcuts.contains(&Shortcut::GatheredRanges));
            assert!(traffic.scanned + traffic.moved < 300, "{} and {}", traffic.scanned, traffic.moved);
        }
    });
}

#[test]
fn the_count_of_a_prefix_gathers_about_as_much_more_as_it_lacks() {
    World::run(1, async |world| {
        // One group has half of the postings, and so the first round tells of three quarters of the count.
        let word = |id: usize| if id % 8 < 3 { "pine".into() } else { format!("p{id}") };
        let cluster = cluster_of_words(&world, 6000, word).await;
        let search = first_page(Query::beginning_with(TITLE, "p".into()), 1000);
        let (_, traffic) = cluster.check(Limits::NORMAL, cluster.latest(), &search).await;
        let wanted = traffic.steps.iter().filter_map(|(_, Step(step))| match step {
            Request::Gather(ranges) => Some(ranges[0].max),
            _ => None,
        });
        let wanted = Vec::from_iter(wanted);
        assert!(wanted.len() == 2 * 4 && wanted.iter().sum::<u32>() <= 4000, "{wanted:?}");
    });
}
