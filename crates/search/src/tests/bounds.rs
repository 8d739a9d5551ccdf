//! Searches that lean on signatures, codes and bounds, in collections where those are tight.
//!
//! The documents of [`exactness`](super::exactness) differ so much that a bound which is a little too low seldom loses a
//! hit. Here titles have few words and few lengths, so that a page is won by one repeat or one more word, and prices
//! are so dense that every filter and every threshold has neighbours on both sides. `planted/hunt` shows what this catches.

use super::cluster::Cluster;
use super::naive::Fields;
use super::random::{Random, field};
use crate::Limits;
use crate::shortcut::Shortcut;
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, SortMode, Term, Value};
use epochal_platform::sim::World;

const TITLE: FieldId = FieldId(0);
/// Its postings carry the title's signature.
const CATEGORY: FieldId = FieldId(1);
/// Too wide for a code each.
const PRICE: FieldId = FieldId(2);
/// Just narrow enough for that, or just too wide.
const RATING: FieldId = FieldId(3);
/// Its lists have extremes, and neither codes nor signatures.
const TAG: FieldId = FieldId(4);

const OLDEST_FIRST: SortKey = SortKey::new(SortBy::Seq, false);

const LISTINGS: usize = 3000;
/// One title in so many has each word, so that their weights differ.
const ODDS_OF_WORDS: [usize; 8] = [2, 2, 2, 2, 3, 4, 6, 10];
const WORDS: usize = ODDS_OF_WORDS.len();
const CATEGORIES: usize = 4;
/// With so many more, a category's code takes two bytes, and in a lean segment that of the title's length is in those too.
const RARE_CATEGORIES: usize = 300;
const TAGS: usize = 3;

struct Shop {
    random: Random,
    /// One title in so many repeats a word.
    repeat_odds: usize,
    /// Titles are padded to this many words, or to a few more.
    title_words: usize,
    are_prices_missing: bool,
    max_price: i64,
    max_rating: i64,
    has_rare_categories: bool,
    listings: usize,
}

fn schema() -> Schema {
    use FieldKind::*;
    let kinds = [(Text, false), (Keyword, true), (Long, true), (Long, true), (Keyword, false)];
    let fields =
        kinds.into_iter().enumerate().map(|(number, (kind, doc_values))| field(number, kind, true, doc_values));
    Schema { fields: fields.collect(), ..Schema::default() }
}

impl Shop {
    fn new(seed: u64) -> Shop {
        let mut random = Random::new(seed, LISTINGS);
        let repeat_odds = random.pick(&[3, 30, 100]);
        let title_words = random.pick(&[0, 8, 12]);
        let are_prices_missing = random.rng.bool();
        let max_price = random.pick(&[600, 1500]);
        let max_rating = random.pick(&[254, 255]);
        let has_rare_categories = seed % 2 == 1;
        Shop {
            random,
            repeat_odds,
            title_words,
            are_prices_missing,
            max_price,
            max_rating,
            has_rare_categories,
            listings: 0,
        }
    }

    fn one_in(&mut self, odds: usize) -> bool {
        self.random.rng.usize(..odds) == 0
    }

    fn name(&mut self, prefix: &str, count: usize) -> String {
        format!("{prefix}{}", self.random.rng.usize(..count))
    }

    fn title(&mut self) -> Vec<String> {
        let mut words = Vec::from_iter(
            (0..WORDS).filter(|number| self.one_in(ODDS_OF_WORDS[*number])).map(|number| format!("w{number}")),
        );
        if !words.is_empty() && self.one_in(self.repeat_odds) {
            for _ in 0..self.random.pick(&[1, 1, 1, 2]) {
                let repeats = if self.one_in(20) { 300 } else { self.random.pick(&[1, 1, 1, 2, 4]) };
                words.extend(vec![self.random.pick(&words); repeats]);
            }
        }
        // Some have too many words for a signature, and the words that are searched come last in any order.
        let length = if self.one_in(20) { 45 } else { self.title_words + self.random.rng.usize(..3) };
        let first = self.random.rng.usize(..100);
        let padding = (words.len()..length).map(|number| format!("pad{}", first + number));
        padding.chain(words).collect()
    }

    fn listing(&mut self) -> Fields {
        let title = self.title().into_iter().map(Value::Keyword).collect();
        let has_price = !(self.are_prices_missing && self.one_in(50));
        let mut category = self.name("c", CATEGORIES);
        self.listings += 1;
        if self.has_rare_categories && self.listings.is_multiple_of(4) {
            category = format!("rare{}", self.listings / 4 % RARE_CATEGORIES);
        }
        vec![
            title,
            vec![Value::Keyword(category)],
            Vec::from_iter(has_price.then(|| Value::Number(self.random.rng.i64(0..=self.max_price)))),
            vec![Value::Number(self.random.rng.i64(0..=self.max_rating))],
            vec![Value::Keyword(self.name("t", TAGS))],
        ]
    }

    fn word(&mut self) -> Query {
        let word = Query::Term(TITLE, self.name("w", WORDS));
        if self.one_in(6) { Query::Boost(word.into(), self.random.pick(&[0.1, 5.0])) } else { word }
    }

    /// The same word may come twice.
    fn words(&mut self, counts: &[usize]) -> Vec<Query> {
        (0..self.random.pick(counts)).map(|_| self.word()).collect()
    }

    fn filter(&mut self) -> Query {
        let (field, max) =
            self.random.pick(&[(PRICE, self.max_price), (PRICE, self.max_price), (RATING, self.max_rating)]);
        // A block's extremes tell something only near either end.
        let near = self.random.rng.i64(0..max / 10);
        let anywhere = self.random.rng.i64(0..max);
        let (low, high) = self.random.pick(&[(0, near), (max - near, max), (anywhere, anywhere + near)]);
        match self.random.rng.usize(..6) {
            0 => Query::Term(CATEGORY, self.name("c", CATEGORIES)),
            1 => Query::Term(TAG, self.name("t", TAGS)),
            _ => Query::NumberRange(field, low, high),
        }
    }

    fn query(&mut self) -> Query {
        let mut query = match self.random.rng.usize(..8) {
            0 | 1 => Bool { filter: vec![Query::Term(TAG, self.name("t", TAGS))], ..Bool::default() },
            2 => Bool { must: self.words(&[1]), ..Bool::default() },
            3 | 4 => Bool { must: self.words(&[1, 2, 3]), should: self.words(&[0, 0, 1, 3, 7]), ..Bool::default() },
            5 => {
                let filter = vec![Query::Term(CATEGORY, self.name("c", CATEGORIES))];
                Bool { filter, must: self.words(&[0, 1, 2]), should: self.words(&[0, 2, 6]), ..Bool::default() }
            }
            _ => {
                let minimum_should_match = self.random.pick(&[1, 1, 2]);
                Bool { should: self.words(&[2, 3, 7]), minimum_should_match, ..Bool::default() }
            }
        };
        query.filter.extend(self.one_in(2).then(|| self.filter()));
        query.must_not.extend(self.one_in(5).then(|| self.word()));
        query.must_not.extend(self.one_in(8).then(|| self.filter()));
        Query::Bool(query)
    }

    fn search(&mut self) -> Search {
        let by_field = SortBy::Field(self.random.pick(&[PRICE, PRICE, RATING]), SortMode::Min);
        let key = match self.one_in(3) {
            true => SortKey {
                by: by_field,
                descending: self.one_in(2),
                missing_first: self.one_in(4),
                stand_in: Default::default(),
            },
            false => SortKey::new(SortBy::Score, true),
        };
        let mut query = self.query();
        if key.by == SortBy::Field(PRICE, SortMode::Min) && self.one_in(2) {
            // Otherwise every page would lie in the first code or the last.
            let low = self.random.rng.i64(0..self.max_price / 2);
            let filter = vec![Query::NumberRange(PRICE, low, low + self.max_price / 2)];
            query = Query::Bool(Bool { must: vec![query], filter, ..Bool::default() });
        }
        Search {
            query,
            // A second key makes every tie for the last place matter, and not only the newest.
            sort: [key].into_iter().chain(self.one_in(2).then_some(OLDEST_FIRST)).collect(),
            after: None,
            from: 0,
            size: self.random.pick(&[1, 3, 10, 40]),
            count_up_to: self.random.pick(&[0, 0, 0, 100, u64::MAX]),
            aggregations: Vec::new(),
        }
    }

    /// A split term's mark takes the place of its lists once it has settled.
    async fn split_a_term(&mut self, cluster: &mut Cluster) {
        let (field, prefix, count) = self.random.pick(&[(TITLE, "w", WORDS), (TAG, "t", TAGS)]);
        let term = Term::new(field, self.name(prefix, count).as_bytes());
        cluster.place(&term, (0..3).map(|_| self.random.rng.u32(..cluster.index.shards)).collect());
        if self.one_in(2) {
            cluster.write([], false).await;
            cluster.settle(&term).await;
        }
    }
}

/// They fill a short page, so that only the oldest win. A long one has room for others, whose threshold must not hide them.
#[test]
fn listings_without_a_price_come_first_from_every_part() {
    World::run(0, async |world| {
        let mut shop = Shop { are_prices_missing: true, max_price: 1500, ..Shop::new(0) };
        let mut cluster = Cluster::start(&world, schema(), 1, 240, 2).await;
        for part in 0..8 {
            let ids = part * 1500..(part + 1) * 1500;
            cluster.write(Vec::from_iter(ids.map(|id| (id.to_string(), Some(shop.listing())))), false).await;
            for (tag, descending) in (0..TAGS).flat_map(|tag| [(tag, true), (tag, false)]) {
                let query = Query::Term(TAG, format!("t{tag}"));
                let sort = vec![SortKey {
                    by: SortBy::Field(PRICE, SortMode::Min),
                    descending,
                    missing_first: true,
                    stand_in: Default::default(),
                }];
                let search = Search { query, sort, size: 12 * (part + 1), count_up_to: 0, ..shop.search() };
                cluster.check(Limits::NORMAL, cluster.latest(), &search).await;
                let short = Search { sort: vec![search.sort[0].clone(), OLDEST_FIRST], size: 3, ..search };
                cluster.check(Limits::NORMAL, cluster.latest(), &short).await;
            }
        }
    });
}

/// The parts and superblocks come to hold versions from before and after several changes.
#[test]
fn searches_are_exact_while_the_common_words_change() {
    for seed in super::seeds(3) {
        World::run(seed, async |world| {
            let mut shop = Shop::new(seed);
            let mut cluster = Cluster::start(&world, schema(), 4, 240, 1 << 30).await;
            cluster.set_version(ClusterVersion::V7);
            let words = Vec::from_iter((0..WORDS).map(|number| Term::new(TITLE, format!("w{number}").as_bytes())));
            for round in 0..12 {
                let ids = round * 1000..round * 1000 + shop.random.pick(&[100, 1200]);
                cluster.write(Vec::from_iter(ids.map(|id| (id.to_string(), Some(shop.listing())))), round == 3).await;
                for _ in 0..10 {
                    let epoch = shop.random.pick(&cluster.readable_epochs());
                    let search = Search { count_up_to: u64::MAX, ..shop.search() };
                    cluster.check(shop.random.limits(), epoch, &search).await;
                }
                cluster.set_common_words(words.iter().filter(|_| !shop.one_in(5)));
            }
        });
    }
}

/// Most of them tie, and a reissued one lies among postings that are newer than its place among those.
#[test]
fn no_reissue_moves_a_hit_whose_ties_go_by_seq_no() {
    for seed in super::seeds(3) {
        World::run(seed, async |world| {
            let mut shop = Shop::new(seed);
            let mut cluster = Cluster::start(&world, schema(), shop.random.pick(&[1, 4]), 240, 1 << 30).await;
            cluster.write(Vec::from_iter((0..LISTINGS).map(|id| (id.to_string(), Some(shop.listing())))), true).await;
            let loaded = cluster.latest();
            for _ in 0..3 {
                cluster.reissue(Vec::from_iter((0..LISTINGS / 3).map(|_| shop.random.id()))).await;
                for _ in 0..20 {
                    let mut search = Search { from: shop.random.pick(&[0, 0, 25]), ..shop.search() };
                    search.sort.truncate(usize::from(!shop.one_in(8)));
                    search.sort.push(SortKey::new(SortBy::SeqNo, true));
                    let (found, _) = cluster.check(shop.random.limits(), cluster.latest(), &search).await;
                    let before = cluster.expected(loaded, &search).hits;
                    assert!(found.hits.iter().map(|hit| &hit.sort).eq(before.iter().map(|hit| &hit.sort)));
                }
            }
        });
    }
}

/// Its lists have several superblocks. The first searches work out some of their impacts, and later ones go by those at other epochs.
#[test]
fn searches_of_one_word_in_long_lists_are_exact() {
    const MANY: usize = 7 * LISTINGS;
    super::on_four_threads(super::seeds(8), |seed| {
        World::run(seed, async |world| {
            let mut shop = Shop::new(seed);
            let mut cluster = Cluster::start(&world, schema(), 2, 240, 1 << 20).await;
            for first in (0..MANY).step_by(LISTINGS / 2) {
                let ids = first..first + LISTINGS / 2;
                let is_pinned = ids.end == MANY;
                cluster.write(Vec::from_iter(ids.map(|id| (id.to_string(), Some(shop.listing())))), is_pinned).await;
            }
            let mut with_impacts = 0;
            for round in 0..6 {
                if round == 3 {
                    shop.split_a_term(&mut cluster).await;
                }
                let edit = |_| (shop.random.rng.usize(..MANY).to_string(), (!shop.one_in(4)).then(|| shop.listing()));
                cluster.write(Vec::from_iter((0..1000).map(edit)), false).await;
                for _ in 0..15 {
                    let (must, filter) = (shop.words(&[1]), Vec::from_iter(shop.one_in(2).then(|| shop.filter())));
                    let mut search =
                        Search { query: Query::Bool(Bool { must, filter, ..Bool::default() }), ..shop.search() };
                    (search.sort[0], search.size) =
                        (SortKey::new(SortBy::Score, true), shop.random.pick(&[1, 10, 40, 300]));
                    let epoch = shop.random.pick(&cluster.readable_epochs());
                    // Each replica has impacts of its own.
                    let expected = cluster.expected(epoch, &search);
                    for _ in 0..5 {
                        let traffic = cluster.check_against(&expected, Limits::NORMAL, epoch, &search).await;
                        with_impacts += usize::from(traffic.shortcuts.contains(&Shortcut::Impacts));
                    }
                }
            }
            assert!(with_impacts >= 100, "only {with_impacts} searches went by impacts");
        });
    });
}

/// Hundreds of matches tie with each page, and the gateway recalls the words' lengths from the searches before.
#[test]
fn ties_that_are_skipped_under_presumed_weights_lose_no_hit() {
    let mut outdone = 0;
    for seed in super::seeds(6) {
        World::run(seed, async |world| {
            let mut shop = Shop { title_words: 8, ..Shop::new(seed) };
            let mut cluster = Cluster::start(&world, schema(), 4, 240, 1 << 19).await;
            cluster.slack = 0.05;
            for round in 0..8 {
                let listing = |id: usize| (id.to_string(), (!shop.one_in(10)).then(|| shop.listing()));
                cluster.write(Vec::from_iter((round * 1000..round * 1000 + 1500).map(listing)), round == 2).await;
                for _ in 0..20 {
                    let (words, filter) =
                        (shop.words(&[2, 2, 3]), Vec::from_iter(shop.one_in(3).then(|| shop.filter())));
                    let query = Query::Bool(match shop.one_in(3) {
                        true => Bool { should: words, minimum_should_match: 1, filter, ..Bool::default() },
                        false => Bool { must: words, filter, ..Bool::default() },
                    });
                    let search = Search { query, sort: vec![SortKey::new(SortBy::Score, true)], ..shop.search() };
                    let epoch = shop.random.pick(&cluster.readable_epochs());
                    let limits = if shop.one_in(2) { Limits::NORMAL } else { shop.random.limits() };
                    let (_, traffic) = cluster.check(limits, epoch, &search).await;
                    outdone += usize::from(traffic.shortcuts.contains(&Shortcut::Outdone));
                }
            }
        });
    }
    assert!(outdone >= 50, "only {outdone} searches skipped ties");
}

fn check_shop(seed: u64) {
    World::run(seed, async |world| {
        let mut shop = Shop::new(seed);
        world.shrink_limits(shop.random.pick(&[1, 1, 8]));
        let mut cluster = Cluster::start(&world, schema(), shop.random.pick(&[1, 4, 9]), 240, 1 << 30).await;
        let stock = Vec::from_iter((0..LISTINGS).map(|id| (id.to_string(), Some(shop.listing()))));
        cluster.vary_lists();
        cluster.write(stock, true).await;
        for round in 0..6 {
            if round >= 3 && shop.one_in(2) {
                shop.split_a_term(&mut cluster).await;
            }
            let edit = |_| (shop.random.id(), (!shop.one_in(4)).then(|| shop.listing()));
            cluster.vary_lists();
            cluster.write(Vec::from_iter((0..200).map(edit)), false).await;
            for _ in 0..30 {
                let epoch = shop.random.pick(&cluster.readable_epochs());
                let search = shop.search();
                let (found, _) = cluster.check(shop.random.limits(), epoch, &search).await;
                if let Some(last) = found.hits.last().filter(|_| shop.one_in(4)) {
                    let next = Search { after: Some(last.sort.to_vec()), ..search };
                    cluster.check(shop.random.limits(), epoch, &next).await;
                }
            }
        }
    });
}

/// The usual seeds stay as they are, so that what `planted/hunt` has seen caught stays caught.
#[test]
fn searches_of_listings_that_are_much_alike_are_exact() {
    super::on_four_threads(super::seeds(16), check_shop);
}
