//! Searches with typos, in a vocabulary where every word has dozens of neighbours, and words come and go. Word lists and sweeps
//! must give what the naive evaluator gives, and what the walks and passes of cluster version 9 give.

use super::cluster::Cluster;
use super::exactness::{cluster_of, shuffle_terms, terms};
use super::naive::Fields;
use super::random::{Random, field, with_clause};
use crate::Limits;
use crate::shortcut::Shortcut;
use crate::step::{Request, Step};
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, FieldId, FieldKind, Fuzzy, GroupId, Query, Schema, Search, SortBy, SortKey, Term, Value};
use epochal_platform::sim::World;
use std::collections::BTreeMap;
use std::time::Duration;

const TITLE: FieldId = FieldId(0);

/// A few are in most documents, and most are in one.
fn word(random: &mut Random, letters: &[char]) -> String {
    let mut number = 30_000f64.powf(random.rng.f64().powf(1.5)) as usize + letters.len();
    let mut word = String::new();
    while number > 0 {
        word.push(letters[number % letters.len()]);
        number /= letters.len();
    }
    word
}

const LETTERS: &[char] = &['a', 'b', 'c', 'd', 'e'];

/// A title is now and then too long for its postings to know it.
fn document(random: &mut Random) -> Fields {
    let mut fields = random.document();
    let most = if random.rng.usize(..40) == 0 { 90 } else { 8 };
    fields[0] = (0..random.rng.usize(..most)).map(|_| Value::Keyword(word(random, LETTERS))).collect();
    for value in fields.last_mut().unwrap() {
        *value = Value::Keyword(word(random, LETTERS));
    }
    fields
}

fn search_with_typos(random: &mut Random) -> Search {
    let other = FieldId(random.schema.fields.len() as u16 - 1);
    let texts = random.pick(&[vec![TITLE], vec![TITLE], vec![TITLE], vec![other], vec![TITLE, other]]);
    let words =
        Vec::from_iter((0..random.pick(&[1, 2, 2, 3])).map(|_| (word(random, LETTERS), random.rng.u8(..5).min(2))));
    let (swaps, fixed, max_words) = (random.rng.bool(), random.rng.usize(..2), random.pick(&[2, 10, 50]));
    let minimum_should_match = random.pick(&[1, words.len(), words.len(), words.len().div_ceil(2)]);
    let in_text = |(&field, boost): (&FieldId, f32)| {
        let word = |(word, edits): (String, u8)| match edits {
            0 => Query::Term(field, word),
            _ => Query::Fuzzy(Fuzzy { field, word, edits, swaps, fixed, max_words }),
        };
        let should = words.iter().cloned().map(word).collect();
        Query::Boost(Query::Bool(Bool { should, minimum_should_match, ..Bool::default() }).into(), boost)
    };
    let mut query = Query::Best(texts.iter().zip([3.0, 1.0]).map(in_text).collect(), random.pick(&[0.0, 0.3]));
    for _ in 0..random.pick(&[0, 1, 1, 2]) * (texts.len() - 1) {
        query = with_clause(query, Query::Term(FieldId(1), random.word()), random.rng.usize(..4));
    }
    for _ in 0..random.pick(&[0, 0, 1, 1, 2]) {
        let beside = match random.rng.usize(..5) {
            0 => Query::Term(FieldId(1), random.word()),
            1 => Query::Term(TITLE, word(random, LETTERS)),
            2 => Query::Synonyms(TITLE, vec![word(random, LETTERS), word(random, LETTERS)]),
            3 => Query::Phrase(TITLE, (0..2).map(|_| vec![vec![Some(word(random, LETTERS))]]).collect()),
            _ => random.query(0),
        };
        query = with_clause(query, beside, random.rng.usize(..5));
    }
    if random.rng.usize(..4) == 0 {
        query = random.with_functions(query);
    }
    let mut search = Search { query, ..random.search() };
    if random.rng.usize(..3) > 0 {
        search.sort[0] = SortKey::new(SortBy::Score, true);
    }
    search.sort.extend(random.rng.bool().then_some(SortKey::new(SortBy::SeqNo, true)));
    search
}

/// Counts what the searches took.
fn check_history(seed: u64, ids: usize, searches: usize, taken: &mut BTreeMap<String, usize>) {
    World::run(seed, async |world| {
        let mut random = Random::new(seed, ids).with_a_second_text().with_any_similarities();
        let mut cluster = cluster_of(&world, random.schema.clone(), &mut random, &[20_000, 300_000, 1 << 30]).await;
        let mut named = Vec::new();
        for _ in 0..8 {
            shuffle_terms(&mut cluster, &mut random, &named).await;
            let count = random.rng.usize(..=ids / 2);
            let writes = Vec::from_iter(
                (0..count).map(|_| (random.id(), (random.rng.usize(..6) > 0).then(|| document(&mut random)))),
            );
            cluster.write(writes, random.rng.usize(..4) == 0).await;
            for _ in 0..random.pick(&[0, 0, 3]) {
                cluster.write([], false).await;
            }
            for _ in 0..searches {
                let (epoch, wanted) = (random.pick(&cluster.readable_epochs()), search_with_typos(&mut random));
                let limits = if random.rng.bool() {
                    random.limits()
                } else {
                    Limits { short_list: random.pick(&[20, 300]), ..Limits::NORMAL }
                };
                let (found, traffic) = cluster.check(limits, epoch, &wanted).await;
                let has_walked =
                    traffic.steps.iter().any(|(_, Step(it))| matches!(it, Request::Expand(it) if it.near.is_some()));
                *taken.entry(if has_walked { "walks" } else { "word lists" }.into()).or_default() += 1;
                let is_led =
                    |step: &Request| matches!(step, Request::Sweep(it) if it.pass.condition.possible_seqs().is_some());
                *taken.entry("a filter's lead".into()).or_default() +=
                    usize::from(traffic.steps.iter().any(|(_, Step(it))| is_led(it)));
                traffic.shortcuts.iter().for_each(|it| *taken.entry(format!("{it:?}")).or_default() += 1);
                named.extend(terms(&traffic).map(|(_, term)| term.clone()).filter(|it| it.field_and_value().is_some()));
                match random.rng.usize(..4) {
                    0 => assert_eq!(cluster.search_by(ClusterVersion::V9, limits, epoch, &wanted).await.0, Ok(found)),
                    1 if !found.hits.is_empty() => {
                        let after = Some(random.pick(&found.hits).sort.into_vec());
                        cluster.check(limits, epoch, &Search { after, ..wanted }).await;
                    }
                    // Meanwhile word lists are made.
                    _ => tokio::time::sleep(Duration::from_millis(300)).await,
                }
            }
        }
    });
}

#[test]
fn sweeps_are_exact_under_edits_pins_and_splits() {
    let mut taken = BTreeMap::new();
    super::seeds(16).for_each(|seed| check_history(seed, if seed % 8 == 7 { 5000 } else { 300 }, 12, &mut taken));
    println!("{taken:#?}");
    let ways = [Shortcut::SweptByFeatures, Shortcut::SweptByLists, Shortcut::SweepProbes, Shortcut::ListedAmong]
        .map(|it| format!("{it:?}"));
    for way in ways.iter().map(String::as_str).chain(["walks", "word lists", "a filter's lead"]) {
        assert!(taken.get(way) >= Some(&20), "too few took {way}: {taken:?}");
    }
}

#[test]
fn word_lists_suggest_what_the_dictionaries_do_under_edits_pins_and_splits() {
    let mut ways = [0; 2];
    for seed in super::seeds(12) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 300).with_a_second_text();
            let mut cluster = cluster_of(&world, random.schema.clone(), &mut random, &[20_000, 1 << 30]).await;
            let mut named = Vec::new();
            for _ in 0..8 {
                shuffle_terms(&mut cluster, &mut random, &named).await;
                let write = |_| (random.id(), (random.rng.usize(..4) > 0).then(|| document(&mut random)));
                cluster.write(Vec::from_iter((0..150).map(write)), random.rng.usize(..4) == 0).await;
                for _ in 0..12 {
                    let (epoch, limits) = (random.pick(&cluster.readable_epochs()), random.limits());
                    let typo = typo(&word(&mut random, LETTERS), random.rng.u8(..=2), usize::MAX);
                    let typo = Fuzzy { swaps: random.rng.bool(), fixed: random.rng.usize(..3), ..typo };
                    let (found, has_walked) = cluster.spellings_by(ClusterVersion::NEWEST, limits, epoch, &typo).await;
                    let by_walks = cluster.spellings_by(ClusterVersion::V9, limits, epoch, &typo).await;
                    ways[usize::from(has_walked)] += usize::from(!found.is_empty());
                    named.extend(found.iter().take(2).map(|(word, ..)| Term::new(TITLE, word.as_bytes())));
                    assert_eq!((found, true), by_walks, "{typo:?} at {epoch}");
                    tokio::time::sleep(Duration::from_millis(300)).await;
                }
            }
        });
    }
    assert!(ways.iter().all(|&times| times > 50), "{ways:?}");
}

fn title(words: impl IntoIterator<Item = String>) -> Option<Fields> {
    Some(vec![words.into_iter().map(Value::Keyword).collect()])
}

fn by_score(query: Query) -> Search {
    let sort = vec![SortKey::new(SortBy::Score, true)];
    Search { query, sort, after: None, from: 0, size: 20, count_up_to: 1000, aggregations: Vec::new() }
}

/// It has one text, and each replica has its word list.
async fn cluster_of_titles(world: &World, groups: u16, titles: Vec<Option<Fields>>) -> Cluster {
    let schema = Schema { fields: vec![field(0, FieldKind::Text, true, false)], ..Schema::default() };
    let mut cluster = Cluster::start(world, schema, groups, 240, 1 << 20).await;
    cluster.write(titles.into_iter().enumerate().map(|(id, title)| (id.to_string(), title)), false).await;
    for _ in 0..30 {
        cluster.write([], false).await;
        cluster.index.groups.ids().for_each(|group| drop(cluster.snapshot(group, cluster.latest()).words(TITLE)));
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster
}

fn typo(word: &str, edits: u8, max_words: usize) -> Fuzzy {
    Fuzzy { field: TITLE, word: word.into(), edits, swaps: true, fixed: 0, max_words }
}

#[test]
fn word_lists_count_edits_by_characters() {
    World::run(1, async |world| {
        let (mut random, letters) = (Random::new(1, 0), &['a', 'é', 'ê', 'ש', 'ა', '𐐨']);
        let titles = (0..1500).map(|_| title([word(&mut random, letters)])).collect();
        let cluster = cluster_of_titles(&world, 3, titles).await;
        for _ in 0..300 {
            let typo = typo(&word(&mut random, letters), random.rng.u8(1..=2), random.pick(&[3, 40, 400]));
            let wanted =
                by_score(Query::Fuzzy(Fuzzy { swaps: random.rng.bool(), fixed: random.rng.usize(..3), ..typo }));
            let (found, traffic) = cluster.search(Limits::NORMAL, cluster.latest(), &wanted).await;
            assert!(traffic.steps.iter().all(|(_, Step(it))| !matches!(it, Request::Expand(_))));
            assert_eq!(
                found,
                cluster.search_by(ClusterVersion::V9, Limits::NORMAL, cluster.latest(), &wanted).await.0,
                "{wanted:?}"
            );
        }
    });
}

#[test]
fn a_pin_keeps_a_word_that_a_new_word_list_has_lost() {
    World::run(2, async |world| {
        let mut cluster = cluster_of_titles(&world, 2, vec![title(["lamp".into()]), title(["lump".into()])]).await;
        cluster.write([], true).await;
        let (pin, wanted) = (cluster.latest(), by_score(Query::Fuzzy(typo("limp", 1, 1))));
        cluster.write([("0".into(), None)], false).await;
        // So many new words that the lists are made anew, after merges have dropped the dead one.
        for round in 0..12 {
            let new =
                |number| (format!("{round}-{number}"), title((0..20).map(|it| format!("n{round}x{number}x{it}"))));
            cluster.write((0..100).map(new), false).await;
            tokio::time::sleep(Duration::from_secs(3)).await;
            for epoch in [pin, cluster.latest()] {
                assert_eq!(cluster.check(Limits::NORMAL, epoch, &wanted).await.0.hits.len(), 1);
            }
        }
        // Each time it is of either replica.
        let have_lists = |epoch| (0..20).all(|_| cluster.snapshot(GroupId(0), epoch).words(TITLE).is_some());
        assert_eq!([have_lists(pin), have_lists(cluster.latest())], [false, true]);
    });
}

#[test]
fn typos_take_two_steps_for_each_group() {
    World::run(3, async |world| {
        let mut random = Random::new(3, 0);
        let titles = (0..3000).map(|_| title(Vec::from_iter((0..8).map(|_| word(&mut random, LETTERS))))).collect();
        let cluster = cluster_of_titles(&world, 5, titles).await;
        let must = ["abc", "deab"].map(|word| Query::Fuzzy(typo(word, 2, 50))).into();
        let wanted = by_score(Query::Bool(Bool { must, ..Bool::default() }));
        let (found, traffic) = cluster.check(Limits::NORMAL, cluster.latest(), &wanted).await;
        assert!(
            !found.hits.is_empty() && traffic.steps.len() <= 2 * 5 && traffic.moved == 0,
            "{:?}",
            traffic.steps.len()
        );
    });
}

#[test]
fn a_group_with_more_than_its_share_of_the_nearest_words_is_asked_again() {
    World::run(4, async |world| {
        let mut cluster = cluster_of_titles(&world, 8, vec![title(["lumpy".into()])]).await;
        let all = ('a'..='z').flat_map(|a| ('a'..='z').map(move |b| format!("{a}am{b}s")));
        let is_in_the_first = |word: &String| cluster.index.group_of(&Term::new(TITLE, word.as_bytes())) == GroupId(0);
        let words = Vec::from_iter(all.filter(|word| is_in_the_first(word) || word.starts_with('z')));
        cluster.write(words.into_iter().map(|word| (word.clone(), title([word]))), false).await;
        let wanted = Search { size: 50, ..by_score(Query::Fuzzy(typo("lamps", 2, 50))) };
        let (found, traffic) = cluster.check(Limits::NORMAL, cluster.latest(), &wanted).await;
        let asked =
            traffic.steps.iter().filter(|(_, Step(it))| matches!(it, Request::Spell(it) if !it.typos.is_empty()));
        assert_eq!((found.hits.len(), asked.count()), (50, 8 + 1));
    });
}
