use crate::{Counter, Heat, Sample};
use epochal_model::{
    Field, FieldId, FieldKind, GroupId, Grouping, Index, IndexId, Placement, Schema, SignedWord, Term, WordHash,
};
use std::time::Duration;

const SHARDS: u32 = 64;

struct Bench {
    index: Index,
    heat: Heat,
    state: u64,
}

fn term(name: &str) -> Term {
    Term::new(FieldId(0), name.as_bytes())
}

impl Bench {
    fn new() -> Bench {
        let schema = Schema::default();
        let splits = Vec::new();
        let index = Index {
            id: IndexId(1),
            name: String::new(),
            shards: SHARDS,
            groups: Grouping::founding(32),
            regrouping: None,
            schema,
            splits,
            common_words: Default::default(),
            splits_hot_terms: true,
            keeps_words_together: Default::default(),
        };
        Bench { index, heat: Heat::default(), state: 1 }
    }

    fn random(&mut self) -> u64 {
        self.state = self.state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        self.state >> 33
    }

    /// Events that each have twelve of a million terms, and each hot term in so many cases of a hundred.
    fn sample(&mut self, events: usize, hot: &[(&str, u64)]) -> Sample {
        let mut counter = Counter::default();
        for _ in 0..events {
            counter.event();
            let mut terms: Vec<Term> = (0..12).map(|_| term(&(self.random() % 1_000_000).to_string())).collect();
            terms.extend(hot.iter().filter(|&&(_, share)| self.random() % 100 < share).map(|(name, _)| term(name)));
            terms.iter().for_each(|term| counter.add(&self.index, term.as_bytes(), 1));
        }
        counter.finish()
    }

    /// An even background of any weight, and some terms of any heat.
    fn any_sample(&mut self, events: u64, hot: u64) -> Sample {
        let background = events * (self.random() % 12) / u64::from(self.index.shards);
        let mut sample = Sample { events, by_home: vec![background; self.index.shards as usize], ..Sample::default() };
        let most = 1 + self.random() % 100;
        for term in (0..hot).map(|number| term(&format!("hot{number}"))) {
            let postings = events * (self.random() % most).pow(2) / most / 100;
            sample.by_home[self.index.shard_of(term.as_bytes()) as usize] += postings;
            sample.terms.insert(term, postings);
        }
        sample.words = sample.by_home.iter().sum();
        sample.covering_by_home.0 = sample.by_home.clone();
        sample.delays = self.index.groups.ids().map(|group| (group, events)).collect();
        sample
    }

    /// Gives the number of changes.
    fn follow_advice(&mut self) -> usize {
        let advice = self.heat.advise(&self.index);
        for (term, pieces) in &advice {
            self.index.edit_split(term, |split| split.place(Placement { from: 0, pieces: pieces.clone() }));
        }
        advice.len()
    }

    fn write(&mut self, rounds: usize, hot: &[(&str, u64)]) -> usize {
        let round = |_| {
            let sample = self.sample(2000, hot);
            self.heat.add_writes(sample, 0);
            self.follow_advice()
        };
        (0..rounds).map(round).sum()
    }

    fn pieces(&self, name: &str) -> Option<usize> {
        self.index.split(&term(name)).map(|split| split.newest().pieces.len())
    }
}

#[test]
fn even_traffic_splits_nothing() {
    assert_eq!(Bench::new().write(40, &[]), 0);
}

#[test]
fn only_hot_terms_are_split_and_then_they_are_left_alone() {
    let mut bench = Bench::new();
    let hot = [("new", 60), ("sale", 30), ("vintage", 1)];
    bench.write(10, &hot);
    assert_eq!(bench.index.splits.len(), 2);
    assert!(bench.pieces("new") > bench.pieces("sale") && bench.pieces("sale") > Some(1));
    assert_eq!(bench.write(40, &hot), 0);
}

#[test]
fn once_a_filter_is_known_other_keywords_are_marked_only_if_they_are_searched() {
    let mut bench = Bench::new();
    bench.index.mark_filter(&term("vintage"), 0);
    bench.write(10, &[("new", 60), ("sale", 30), ("vintage", 5)]);
    assert!(bench.index.unmarked_terms().eq(&[term("new"), term("sale")]));
    assert_eq!(bench.heat.unmarked_filters(&bench.index), []);

    let searches = bench.sample(30_000, &[("new", 1), ("sale", 80)]);
    bench.heat.add_searches(searches);
    assert_eq!(bench.heat.unmarked_filters(&bench.index), [term("sale")]);
    bench.heat.versions = 400_000_000;
    assert_eq!(bench.heat.unmarked_filters(&bench.index), []);
    bench.index.mark_filter(&term("sale"), 100);
    assert_eq!(bench.heat.unmarked_filters(&bench.index), []);
}

#[test]
fn a_term_that_is_placed_unmarked_gets_no_mark_and_loses_none() {
    let mut index = Bench::new().index;
    index.edit_split(&term("marked"), |split| split.place(Placement { from: 0, pieces: vec![3, 4] }));
    let has_mark = ["marked", "whole"].map(term).map(|term| {
        index.place_unmarked(&term, Placement { from: 0, pieces: vec![1, 2] });
        index.split(&term).unwrap().mark().is_some()
    });
    assert_eq!(has_mark, [true, false]);
}

#[test]
fn a_common_keyword_earns_a_mark_by_being_filtered_on_however_large_the_index() {
    let mut bench = Bench::new();
    let sample = bench.sample(20_000, &[("vintage", 5), ("unsought", 5), ("rare", 1)]);
    bench.heat.add_writes(sample, 400_000_000);
    let mut counter = Counter::default();
    (0..1000).flat_map(|_| ["vintage", "rare"]).for_each(|tag| counter.filter(term(tag)));
    let second = counter.finish();
    (0..700).for_each(|_| bench.heat.add_searches(second.clone()));
    assert_eq!(bench.heat.unmarked_filters(&bench.index), []);
    (0..700).for_each(|_| bench.heat.add_searches(second.clone()));
    assert_eq!(bench.heat.unmarked_filters(&bench.index), [term("vintage")]);
    bench.index.mark_filter(&term("vintage"), 0);
    bench.write(10, &[("vintage", 5)]);
    assert!(bench.index.split(&term("vintage")).is_some_and(|split| split.mark().is_some()));
    assert_eq!(bench.heat.unmarked_filters(&bench.index), []);
}

#[test]
fn a_new_index_takes_its_few_commonest_keywords_for_filters() {
    let mut bench = Bench::new();
    let hot = [("a", 90), ("b", 80), ("c", 70), ("d", 60), ("e", 50), ("f", 40), ("g", 30)];
    let sample = bench.sample(2000, &hot);
    bench.heat.add_writes(sample, 10_000);
    let filters = bench.heat.unmarked_filters(&bench.index);
    assert_eq!(filters, ["a", "b", "c", "d", "e", "f"].map(term));
    filters.iter().for_each(|filter| bench.index.mark_filter(filter, 0));
    bench.write(10, &hot);
    assert!(bench.index.unmarked_terms().eq(&[term("g")]));
    assert_eq!(bench.heat.unmarked_filters(&bench.index), []);
}

#[test]
fn a_flash_sale_is_split_widely_at_once_and_goes_home_when_it_ends() {
    let mut bench = Bench::new();
    bench.write(20, &[]);
    bench.write(1, &[("flash", 100)]);
    assert!(bench.pieces("flash") >= Some(10));
    bench.write(40, &[]);
    assert_eq!(bench.index.splits, []);
}

#[test]
fn a_term_that_is_only_searched_is_split_too() {
    let mut bench = Bench::new();
    bench.write(10, &[]);
    let sample = bench.sample(30_000, &[("oak", 80)]);
    bench.heat.add_searches(sample);
    bench.follow_advice();
    assert!(bench.pieces("oak") > Some(1) && bench.index.splits.len() == 1);
    assert_eq!(bench.write(10, &[]), 0);
}

#[test]
fn searches_that_a_large_group_absorbs_split_nothing() {
    let mut bench = Bench::new();
    bench.index.groups.count = 2;
    bench.write(10, &[]);
    let sample = bench.sample(30_000, &[("oak", 80)]);
    bench.heat.add_searches(sample);
    assert_eq!(bench.follow_advice(), 0);
}

#[test]
fn a_busy_group_gives_up_its_short_much_searched_lists_whole_and_an_uneven_one_nothing() {
    let mut bench = Bench::new();
    bench.index.groups.count = 8;
    let group_of = |index: &Index, name: &String| index.group_of_shard(index.shard_of(term(name).as_bytes()));
    let names = (0..).map(|number| format!("word{number}")).filter(|name| group_of(&bench.index, name) == GroupId(0));
    let names = Vec::from_iter(names.take(8));
    let (common, rare) = names.split_at(4);
    bench.write(10, &Vec::from_iter(common.iter().map(|name| (&name[..], 1))));

    // Each has the searches of a mean shard, so the group has twice its share, and no shard has too much.
    let mut searches = Sample { events: 400_000, by_home: vec![1000; SHARDS as usize], ..Sample::default() };
    for term in names.iter().map(|name| term(name)) {
        searches.by_home[bench.index.shard_of(term.as_bytes()) as usize] += 1000;
        searches.terms.insert(term, 1000);
    }
    bench.heat.add_searches(searches.clone());
    assert_eq!(bench.follow_advice(), 0);

    searches.delays.insert(GroupId(0), 10_000);
    bench.heat.add_searches(searches);
    assert_eq!(bench.follow_advice(), 4);
    assert!(rare.iter().all(|name| bench.pieces(name) == Some(1)));
    assert_eq!(bench.write(10, &[]), 0);
}

/// Texts in which the word of each rank is in one of 10 + rank, on 15 groups. Gives the most work that searches would
/// be for a group, over the mean, if each word's went with the square of its documents.
fn load_texts(bench: &mut Bench, language: u64, versions: u64) -> f64 {
    let words = Vec::from_iter((0..60).map(|rank| (term(&format!("word{rank}of{language}")), 10 + rank)));
    for _ in 0..8 {
        let mut counter = Counter::default();
        for _ in 0..2000 {
            counter.event();
            let mut terms = Vec::from_iter((0..40).map(|_| Term::new(FieldId(1), &bench.random().to_le_bytes())));
            terms.extend((0..8).map(|_| term(&bench.random().to_string())));
            terms.extend(words.iter().filter(|it| bench.random().is_multiple_of(it.1)).map(|it| it.0.clone()));
            terms.iter().for_each(|term| counter.add(&bench.index, term.as_bytes(), 1));
        }
        bench.heat.add_writes(counter.finish(), versions);
        bench.follow_advice();
    }
    let index = &bench.index;
    let mut groups = [0.0; 15];
    for (word, rarity) in &words {
        let pieces = index.split(word).map_or(vec![index.shard_of(word.as_bytes())], |it| it.newest().pieces.clone());
        for &shard in &pieces {
            groups[usize::from(index.group_of_shard(shard).0)] += (*rarity as f64).powi(-2) / pieces.len() as f64;
        }
    }
    groups.into_iter().fold(0.0, f64::max) * 15.0 / groups.iter().sum::<f64>()
}

fn bench_of_texts() -> Bench {
    let mut bench = Bench::new();
    bench.index.shards = 240;
    bench.index.groups.count = 15;
    bench.index.schema.fields = vec![Field::new("title", FieldKind::Text), Field::new("tag", FieldKind::Keyword)];
    bench
}

#[test]
fn the_commonest_words_of_a_new_index_are_dealt_out_before_any_search_and_those_of_a_large_one_are_not() {
    let mean_unevenness =
        |versions| (0..4).map(|language| load_texts(&mut bench_of_texts(), language, versions)).sum::<f64>() / 4.0;
    let [new, large] = [16_000, 400_000_000].map(mean_unevenness);
    assert!(new < 1.3 && large > 1.45, "{new} and {large}");
}

#[test]
fn the_groups_of_a_new_index_get_about_as_many_words_each_and_keep_them() {
    let words = Vec::from_iter((0..400).map(|rank| (term(&format!("word{rank}")), 30 + rank)));
    let largest_group = |versions| {
        let mut bench = bench_of_texts();
        bench.index.groups.count = 13;
        let look = |bench: &mut Bench, versions| {
            let mut counter = Counter::default();
            for _ in 0..2000 {
                let mut terms = Vec::from_iter((0..30).map(|_| Term::new(FieldId(1), &bench.random().to_le_bytes())));
                terms.extend((0..6).map(|_| term(&bench.random().to_string())));
                terms.extend(words.iter().filter(|it| bench.random().is_multiple_of(it.1)).map(|it| it.0.clone()));
                counter.version(&bench.index, std::iter::empty(), terms.iter().map(Term::as_bytes));
            }
            bench.heat.add_writes(counter.finish(), versions);
            bench.follow_advice()
        };
        (0..12).for_each(|_| _ = look(&mut bench, versions));
        assert_eq!((0..12).map(|_| look(&mut bench, 400_000_000)).sum::<usize>(), 0);

        let (index, mut groups) = (&bench.index, [0.0; 13]);
        let mut add = |shard, postings: f64| groups[usize::from(index.group_of_shard(shard).0)] += postings;
        (0..240).for_each(|shard| add(shard, 6.0 / 240.0));
        for (word, rarity) in &words {
            let home = vec![index.shard_of(word.as_bytes())];
            let pieces = index.split(word).map_or(&home, |it| &it.newest().pieces);
            pieces.iter().for_each(|&shard| add(shard, 1.0 / *rarity as f64 / pieces.len() as f64));
        }
        groups.into_iter().fold(0.0, f64::max) * 13.0 / groups.iter().sum::<f64>()
    };
    let [new, large] = [16_000, 400_000_000].map(largest_group);
    assert!(new < 1.035 && large > 1.06, "{new} and {large}");
}

#[test]
fn common_words_stay_where_they_were_dealt_when_writes_cease() {
    let mut bench = bench_of_texts();
    load_texts(&mut bench, 0, 16_000);
    let placed = bench.index.splits.len();
    for minutes in [30, 60] {
        bench.heat.reach_age(Duration::from_secs(60 * minutes));
    }
    assert!(bench.heat.is_unwritten && placed > 5);
    assert!((0..5).any(|_| bench.follow_advice() == 0));
    assert_eq!(bench.index.splits.len(), placed);
}

#[test]
fn a_term_that_no_split_could_even_out_is_not_moved_for_ever() {
    let mut bench = Bench::new();
    for round in 0..20 {
        let mut counter = Counter::default();
        (0..2000).for_each(|_| counter.event());
        counter.add(&bench.index, term("active").as_bytes(), 2000);
        bench.heat.add_writes(counter.finish(), 0);
        assert_eq!(bench.follow_advice(), usize::from(round == 0));
    }
}

#[test]
fn terms_go_home_some_time_after_their_writes_or_searches_have_ceased() {
    let mut bench = Bench::new();
    bench.write(10, &[("sale", 30)]);
    let searches = bench.sample(30_000, &[("oak", 80)]);
    let mut splits_after = |minutes: u64, is_searched| {
        let trickle = bench.sample(10, &[("sale", 30)]);
        bench.heat.add_writes(trickle, 0);
        if is_searched {
            bench.heat.add_searches(searches.clone());
        }
        bench.heat.reach_age(Duration::from_secs(60 * minutes));
        bench.follow_advice();
        ["sale", "oak"].map(|name| bench.pieces(name).is_some())
    };
    assert_eq!(splits_after(30, true), [true, true]);
    assert_eq!(splits_after(59, true), [true, true]);
    assert_eq!(splits_after(60, true), [false, true]);
    assert_eq!(splits_after(90, false), [false, false]);
    bench.write(10, &[("sale", 30)]);
    assert!(bench.pieces("sale") > Some(1));
}

#[test]
fn nothing_is_advised_that_the_coordinator_would_refuse() {
    let mut bench = Bench::new();
    let hot = [("new", 60), ("sale", 30)];
    // They are cold, but have been placed so often that they cannot go home before they have been swept.
    for term in (1..Index::MAX_SPLITS).map(|number| term(&format!("cold{number}"))) {
        let placements = (1..5).map(|from| Placement { from, pieces: vec![0, from as u32] });
        bench.index.edit_split(&term, |split| placements.for_each(|placement| split.place(placement)));
    }
    assert_eq!(bench.write(10, &hot), 1);
    assert_eq!(bench.index.splits.len(), Index::MAX_SPLITS);
}

/// Samples hardly fade while little is written, so advice that went in a circle would reissue documents all night.
#[test]
fn advice_comes_to_rest_whatever_the_traffic() {
    for seed in 0..3000 {
        let mut bench = Bench { state: seed, ..Bench::new() };
        bench.index.shards = [2, 4, 8, 16, 64, 240][seed as usize % 6];
        bench.index.groups.count = [2, 4, 32][bench.random() as usize % 3];
        bench.index.schema.fields.extend((seed % 12 < 6).then(|| Field::new("title", FieldKind::Text)));
        let hot = 1 + bench.random() % 30;
        for _ in 0..3 {
            let searches = bench.random() % 2 * 400_000;
            bench.heat = Heat {
                writes: bench.any_sample(16_000, hot),
                searches: bench.any_sample(searches, hot),
                ..Heat::default()
            };
            assert!((0..20).any(|_| bench.follow_advice() == 0), "seed {seed}");
        }
    }
}

#[test]
fn words_become_common_once_an_index_is_large_and_change_only_for_a_newcomer_that_matters() {
    let mut bench = Bench::new();
    let hash = |word: &str| SignedWord::new(term(word).as_bytes()).hash();
    let write = |bench: &mut Bench, versions: u64, hot: &[(&str, u64)]| {
        let mut changes = 0;
        for _ in 0..40 {
            let mut sample = Sample::default();
            for _ in 0..2000 {
                let mut words = Vec::from_iter((0..6).map(|_| WordHash(bench.random() as u16)));
                words.extend(
                    hot.iter().filter(|&&(_, odds)| bench.random().is_multiple_of(odds)).map(|(word, _)| hash(word)),
                );
                sample.signed.add(words.into_iter());
            }
            bench.heat.add_writes(sample, versions);
            if let Some(words) = bench.heat.common_words(&bench.index) {
                std::sync::Arc::make_mut(&mut bench.index.common_words).replace(0, words);
                changes += 1;
            }
        }
        changes
    };
    let is_common = |bench: &Bench, word| bench.index.common_words.words().any(|it| it == hash(word));

    assert_eq!(write(&mut bench, 1000, &[("oak", 10)]), 0);
    assert_eq!(write(&mut bench, 1_000_000, &[("oak", 10), ("ash", 300), ("yew", 20_000)]), 1);
    assert!(is_common(&bench, "oak") && is_common(&bench, "ash") && !is_common(&bench, "yew"));
    assert_eq!(write(&mut bench, 1_000_000, &[("oak", 10), ("elm", 700)]), 0);
    assert_eq!(write(&mut bench, 1_000_000, &[("tinsel", 20)]), 1);
    assert!(is_common(&bench, "tinsel") && is_common(&bench, "oak"), "older versions still have the others");
    assert!(bench.index.common_words.words().count() < 20);
}
