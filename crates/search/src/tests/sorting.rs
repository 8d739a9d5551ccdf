//! Sorts by numbers of lists that are long enough for a first guess at the threshold, whose values often mislead that.

use super::cluster::Cluster;
use super::naive::Fields;
use super::random::{Random, field};
use crate::Limits;
use crate::shortcut::Shortcut;
use epochal_model::{Bool, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, SortMode, Value};
use epochal_platform::sim::World;
use std::collections::BTreeMap;

const LISTINGS: usize = 14_000;

const TITLE: FieldId = FieldId(0);
/// It has nothing to do with the others.
const SCATTERED: FieldId = FieldId(1);
/// It grows with each listing.
const TIME: FieldId = FieldId(2);
/// It has five values, and some listings have none.
const STARS: FieldId = FieldId(3);
/// Those of elm have neither the highest nor the lowest, and those of yew have both. Some listings have none.
const PRICE: FieldId = FieldId(4);

/// Each word, and how many titles in a hundred have it.
const WORDS: [(&str, usize); 4] = [("oak", 95), ("elm", 50), ("ash", 25), ("yew", 3)];

fn listing(random: &mut Random, time: usize) -> Fields {
    let rng = &mut random.rng;
    let words = Vec::from_iter(WORDS.iter().filter(|(_, percent)| rng.usize(..100) < *percent).map(|(word, _)| *word));
    let price = match words {
        _ if words.contains(&"elm") => rng.i64(4000..6000),
        _ if words.contains(&"yew") => rng.i64(-50..0) + 10_050 * i64::from(rng.bool()),
        _ => rng.i64(0..10_000),
    };
    let [stars, price] = [rng.i64(1..=5), price].map(|number| Some(number).filter(|_| rng.u8(..50) > 0));
    let numbers = [Some(rng.i64(..1 << 40)), Some(time as i64), stars, price];
    let title = words.into_iter().map(|word| Value::Keyword(word.into())).collect();
    [title].into_iter().chain(numbers.map(|number| Vec::from_iter(number.map(Value::Number)))).collect()
}

fn search(random: &mut Random) -> Search {
    let word = |random: &mut Random| Query::Term(TITLE, random.pick(&["oak", "oak", "elm", "ash"]).into());
    let words = Vec::from_iter((0..random.pick(&[1, 1, 2])).map(|_| word(random)));
    let mut query = match random.rng.u8(..4) {
        0 => Bool { should: words, minimum_should_match: 1, ..Bool::default() },
        _ => Bool { must: words, ..Bool::default() },
    };
    match random.rng.u8(..8) {
        0 => query.filter.push(Query::NumberRange(PRICE, random.rng.i64(0..5000), random.rng.i64(5000..11_000))),
        1 => query.filter.push(Query::NumberRange(TIME, 0, random.rng.i64(0..LISTINGS as i64))),
        2 => query.filter.push(Query::NumberRange(STARS, 2, 4)),
        3 => query.must_not.push(Query::Term(TITLE, "yew".into())),
        _ => {}
    }
    let key = |random: &mut Random| {
        let by = SortBy::Field(random.pick(&[SCATTERED, TIME, STARS, PRICE, PRICE]), SortMode::Min);
        SortKey { missing_first: random.rng.u8(..5) == 0, ..SortKey::new(by, random.rng.bool()) }
    };
    Search {
        query: Query::Bool(query),
        sort: (0..random.pick(&[1, 1, 1, 2])).map(|_| key(random)).collect(),
        after: None,
        from: random.pick(&[0, 0, 0, 7]),
        size: random.pick(&[1, 1, 3, 10, 40]),
        count_up_to: random.pick(&[0, 50, 1000, 1000, 3000, u64::MAX]),
        aggregations: Vec::new(),
    }
}

#[test]
fn a_first_guess_changes_no_page_though_the_best_die_or_fail_the_condition() {
    let mut taken = BTreeMap::<Shortcut, usize>::new();
    for seed in super::seeds(2) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, LISTINGS);
            let kind = |number: usize| if number == 0 { FieldKind::Text } else { FieldKind::Long };
            let fields = (0..5).map(|number| field(number, kind(number), true, number > 0)).collect();
            let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 2, 240, 100_000).await;
            let mut stock = Vec::from_iter((0..LISTINGS).map(|time| listing(&mut random, time)));
            for ids in [0..9000, 9000..12_500, 12_500..LISTINGS] {
                cluster.write(ids.map(|id| (id.to_string(), Some(stock[id].clone()))), false).await;
            }
            for round in 0..8 {
                // The bounds and the codes go on speaking of those at either end of a column.
                let column = random.pick(&[SCATTERED, TIME, PRICE]).0 as usize;
                let mut ids = Vec::from_iter(0..LISTINGS);
                ids.sort_by_key(|&id| stock[id][column].first().cloned());
                let best = if random.rng.bool() { &ids[..60] } else { &ids[LISTINGS - 60..] };
                best.iter().for_each(|&id| stock[id] = listing(&mut random, LISTINGS / 2));
                cluster.write(best.iter().map(|&id| (id.to_string(), Some(stock[id].clone()))), round == 5).await;
                for _ in 0..if round < 3 { 0 } else { 40 } {
                    let (search, epoch) = (search(&mut random), random.pick(&cluster.readable_epochs()));
                    let limits = Limits { range_postings: random.pick(&[1000, 1 << 20, 1 << 20]), ..Limits::NORMAL };
                    let (_, traffic) = cluster.check(limits, epoch, &search).await;
                    traffic.shortcuts.into_iter().for_each(|shortcut| *taken.entry(shortcut).or_default() += 1);
                }
            }
        });
    }
    for shortcut in [Shortcut::GuessByCodes, Shortcut::GuessByBounds, Shortcut::RankedAgain] {
        assert!(taken.get(&shortcut) >= Some(&20), "{shortcut:?} is seldom taken: {taken:?}");
    }
}
