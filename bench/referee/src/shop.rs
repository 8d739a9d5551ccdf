//! A marketplace's searches, dressed as shop software sends them.

use crate::market::{Listing, Market, Search, Sort, Text};
use crate::random::Random;
use crate::wire;
use crate::workload::Shop;
use serde::Deserialize;
use serde_json::{Map, Value, json};

const SUGGESTIONS: usize = 10;
/// A search box waits for so many letters of a word.
pub const MIN_TYPED: usize = 2;
/// OpenSearch's, for what a search does not say.
const DEFAULT_COUNT: u64 = 10_000;
const DEFAULT_FUZZINESS: Fuzziness = Fuzziness { prefix_length: 0, max_expansions: 50 };

pub const PHRASE_BOOST: f64 = 2.0;
/// Listings with this tag score more by this factor, if popularity counts.
pub const PROMOTED: (&str, f64) = ("sale", 1.2);
/// In cents. Each band ends where the next begins.
pub const PRICE_BANDS: [u32; 3] = [1000, 5000, 20000];

/// The kinds from `SeveralFields` on need listings with details.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum Kind {
    /// A misspelt word, with the workload's `prefix_length` and `max_expansions`.
    Typo,
    AsYouType,
    PhraseBoost,
    PopularityBoost,
    /// Categories and prices, with a price in the `post_filter`.
    FilteredFacets,
    /// A misspelt word, with OpenSearch's defaults for the fuzziness and the count.
    DefaultTypo,
    /// A `multi_match` of the title, the brand and the description.
    SeveralFields,
    TypoInFields,
    AsYouTypeInFields,
    PhraseBoostInFields,
    /// One is of sellers. A colour and a style are in the `post_filter`.
    EightFacets,
    /// One hit for each seller.
    Collapse,
    MatchAllFiveFacets,
    MatchAllEightFacets,
}

/// All that a search asks beyond a [`Search`], whose filters, order and first hit it keeps.
#[derive(Clone, Debug)]
pub struct Dress {
    pub kind: Kind,
    /// As they were typed. Without any, every listing matches.
    pub words: Vec<String>,
    /// With their boosts. The best counts, or all of them if the last word is unfinished.
    pub texts: &'static [(Text, f64)],
    pub fuzziness: Option<Fuzziness>,
    pub is_unfinished: bool,
    pub boosts_phrase: bool,
    pub boosts_popularity: bool,
    pub collapses: bool,
    /// Each narrows the hits and the other facets, but not its own.
    pub choices: Vec<Choice>,
    pub facets: &'static [Facet],
    pub size: usize,
    pub count_up_to: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fuzziness {
    pub prefix_length: usize,
    pub max_expansions: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Facet {
    Categories,
    Makers,
    Colours,
    Materials,
    Styles,
    Sizes,
    Sellers,
    Prices,
}

#[derive(Clone, Copy, Debug)]
pub enum Choice {
    /// Inclusive.
    Price(u32, u32),
    Value(Facet, u32),
}

const TITLE: &[(Text, f64)] = &[(Text::Title, 1.0)];
const ALL_TEXTS: &[(Text, f64)] = &[(Text::Title, 3.0), (Text::Brand, 2.0), (Text::Description, 1.0)];
const ALL_FACETS: &[Facet] = {
    use Facet::*;
    &[Categories, Makers, Colours, Materials, Styles, Sizes, Sellers, Prices]
};

impl Kind {
    pub fn needs_details(self) -> bool {
        self >= Kind::SeveralFields
    }

    /// As a workload has it.
    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("none is skipped").get_name().into()
    }
}

/// The `n`th search as the workload sends it: dressed, if it is a shop's and has a word.
pub fn dress(market: &Market, search: Search, n: u64) -> (Search, Option<Dress>) {
    match market.workload.searches.shop.as_ref().filter(|_| !search.words.is_empty()) {
        Some(shop) => dress_as(market, shop, None, search, n),
        None => (search, None),
    }
}

/// The same for a search that has a word, of a given kind or else the one that is drawn.
pub fn dress_as(market: &Market, shop: &Shop, kind: Option<Kind>, search: Search, n: u64) -> (Search, Option<Dress>) {
    use Kind::*;
    let mut random = Random::keyed(&[market.workload.seed, n]);
    let drawn = random.weighted(&Vec::from_iter(shop.kinds.values().copied()));
    let kind = kind.unwrap_or_else(|| *shop.kinds.keys().nth(drawn).expect("it is among the weights"));
    let mix = &market.workload.searches;
    let mut dress = Dress {
        kind,
        words: search.words.iter().map(|&word| wire::text(market, &[word])).collect(),
        texts: if kind.needs_details() { ALL_TEXTS } else { TITLE },
        fuzziness: None,
        is_unfinished: false,
        boosts_phrase: matches!(kind, PhraseBoost | PhraseBoostInFields),
        boosts_popularity: kind == PopularityBoost,
        collapses: kind == Collapse,
        choices: Vec::new(),
        facets: &[],
        size: mix.page,
        count_up_to: Some(if kind >= DefaultTypo { DEFAULT_COUNT } else { mix.count_up_to }),
    };
    let sort = search.sort;
    let mut search = Search { sort: Sort::Score, facet: false, ..search };
    let unfiltered =
        |search: Search| Search { tags: Vec::new(), without_tag: None, category: None, price: None, ..search };
    let words = &mut dress.words;
    match kind {
        Typo | DefaultTypo | TypoInFields => {
            let place = random.below(words.len() as u64) as usize;
            misspell(&mut words[place], &mut random);
            let given = Fuzziness { prefix_length: shop.prefix_length, max_expansions: shop.max_expansions };
            (dress.fuzziness, search.any_word) = (Some(if kind == Typo { given } else { DEFAULT_FUZZINESS }), false);
        }
        AsYouType | AsYouTypeInFields => {
            words.truncate(1 + random.below(words.len() as u64) as usize);
            let last = words.last_mut().expect("one is left");
            last.truncate(MIN_TYPED + random.below((last.len() - MIN_TYPED + 1) as u64) as usize);
            (dress.is_unfinished, dress.size, dress.count_up_to) = (true, SUGGESTIONS, None);
            search = Search { any_word: false, from: 0, ..unfiltered(search) };
        }
        FilteredFacets => {
            let (low, high) = search.price.take().unwrap_or((1000, 5000));
            (dress.choices, dress.facets) = (vec![Choice::Price(low, high)], &[Facet::Categories, Facet::Prices]);
            search.sort = sort;
        }
        EightFacets | MatchAllFiveFacets | MatchAllEightFacets => {
            dress.choices = [Facet::Colours, Facet::Styles].map(|it| Choice::Value(it, random.below(5) as u32)).into();
            dress.facets = if kind == MatchAllFiveFacets { &ALL_FACETS[..5] } else { ALL_FACETS };
            if kind != EightFacets {
                words.clear();
                search = Search { sort: Sort::Rank, ..unfiltered(search) };
            }
        }
        PhraseBoost | PopularityBoost | SeveralFields | PhraseBoostInFields | Collapse => {}
    }
    (search, Some(dress))
}

/// Drops, doubles, replaces or swaps a letter other than the first.
fn misspell(word: &mut String, random: &mut Random) {
    let at = 1 + random.below(word.len() as u64 - 2) as usize;
    let letter = word.remove(at);
    match random.below(4) {
        0 => {}
        1 => word.insert_str(at, &format!("{letter}{letter}")),
        2 => word.insert(at, char::from(b'a' + random.below(26) as u8)),
        _ => word.insert(at + 1, letter),
    }
}

/// The body of any search.
pub fn body(market: &Market, search: &Search, dress: Option<&Dress>) -> String {
    dress.map_or_else(|| wire::search_body(market, search), |dress| dress.body(market, search).to_string())
}

impl Dress {
    fn body(&self, market: &Market, search: &Search) -> Value {
        if self.is_unfinished {
            let query = self.matching("match_bool_prefix", "bool_prefix", json!({"operator": "and"}));
            return json!({"size": self.size, "track_total_hits": false, "_source": ["title"], "query": query});
        }
        let mut body: Value = serde_json::from_str(&wire::search_body(market, search)).expect("a body is JSON");
        body["track_total_hits"] = json!(self.count_up_to);

        let mut options = json!({"operator": if search.any_word { "or" } else { "and" }});
        if let Some(fuzziness) = self.fuzziness {
            options["fuzziness"] = "AUTO".into();
            if fuzziness != DEFAULT_FUZZINESS {
                options["prefix_length"] = fuzziness.prefix_length.into();
                options["max_expansions"] = fuzziness.max_expansions.into();
            }
        }
        let query = &mut body["query"];
        query["bool"]["must"] = json!([self.matching("match", "best_fields", options)]);
        if self.boosts_phrase {
            query["bool"]["should"] = json!([self.matching("match_phrase", "phrase", json!({"boost": PHRASE_BOOST}))]);
        }
        if self.boosts_popularity {
            let functions = json!([{"field_value_factor": {"field": "rank", "modifier": "log2p"}},
                                   {"filter": {"term": {"tags": PROMOTED.0}}, "weight": PROMOTED.1}]);
            *query = json!({"function_score": {"query": query.take(), "functions": functions}});
        }
        if self.words.is_empty() {
            *query = json!({"match_all": {}});
        }

        if self.collapses {
            body["collapse"] = json!({"field": "seller"});
        }
        if let Some(chosen) = self.filter(None) {
            body["post_filter"] = chosen;
        }
        let aggregation = |&facet: &Facet| {
            let values = facet.aggregation();
            let filtered = self.filter(Some(facet)).map(|filter| json!({"filter": filter, "aggs": {"values": values}}));
            (facet.name().to_string(), filtered.unwrap_or(values))
        };
        if !self.facets.is_empty() {
            body["aggs"] = Map::from_iter(self.facets.iter().map(aggregation)).into();
        }
        body
    }

    /// A query of this name for the title, or a `multi_match` of this type.
    fn matching(&self, name: &str, multi_match_type: &str, mut options: Value) -> Value {
        options["query"] = self.words.join(" ").into();
        if self.texts == TITLE {
            return json!({name: {"title": options}});
        }
        options["type"] = multi_match_type.into();
        options["fields"] = self.texts.iter().map(|(text, boost)| format!("{}^{boost}", text.field())).collect();
        json!({"multi_match": options})
    }

    /// The choices that narrow a facet, or else the hits.
    pub fn choices_for(&self, facet: Option<Facet>) -> impl Iterator<Item = &Choice> {
        self.choices.iter().filter(move |choice| Some(choice.facet()) != facet)
    }

    fn filter(&self, facet: Option<Facet>) -> Option<Value> {
        let mut filters = Vec::from_iter(self.choices_for(facet).map(Choice::filter));
        if filters.len() > 1 { Some(json!({"bool": {"filter": filters}})) } else { filters.pop() }
    }
}

impl Choice {
    fn facet(&self) -> Facet {
        match *self {
            Choice::Price(..) => Facet::Prices,
            Choice::Value(facet, _) => facet,
        }
    }

    pub fn admits(&self, listing: &Listing) -> bool {
        match *self {
            Choice::Price(low, high) => (low..=high).contains(&listing.price),
            Choice::Value(facet, value) => facet.value(listing) == value,
        }
    }

    fn filter(&self) -> Value {
        match *self {
            Choice::Price(low, high) => json!({"range": {"price": {"gte": low, "lte": high}}}),
            Choice::Value(facet, value) => json!({"term": {facet.field(): format!("{}{value}", facet.letter())}}),
        }
    }
}

impl Facet {
    /// Its name in a search, its field, and the letter before the number in each of its keywords.
    fn names(self) -> (&'static str, &'static str, char) {
        match self {
            Facet::Categories => ("categories", "category", 'c'),
            Facet::Makers => ("makers", "maker", 'b'),
            Facet::Colours => ("colours", "colour", 'k'),
            Facet::Materials => ("materials", "material", 'm'),
            Facet::Styles => ("styles", "style", 'y'),
            Facet::Sizes => ("sizes", "size", 'z'),
            Facet::Sellers => ("sellers", "seller", 's'),
            Facet::Prices => ("prices", "price", 'p'),
        }
    }

    pub fn name(self) -> &'static str {
        self.names().0
    }

    pub fn field(self) -> &'static str {
        self.names().1
    }

    pub fn letter(self) -> char {
        self.names().2
    }

    /// The number in a listing's keyword, or that of its band of prices.
    pub fn value(self, listing: &Listing) -> u32 {
        let details = || listing.details.as_ref().expect("the workload has been checked");
        match self {
            Facet::Categories => listing.category,
            Facet::Makers => details().brand,
            Facet::Colours => details().colour,
            Facet::Materials => details().material,
            Facet::Styles => details().style,
            Facet::Sizes => details().size,
            Facet::Sellers => listing.seller,
            Facet::Prices => PRICE_BANDS.partition_point(|&start| start <= listing.price) as u32,
        }
    }

    fn aggregation(self) -> Value {
        let [cheap, fair, dear] = PRICE_BANDS;
        let bands = json!([{"to": cheap}, {"from": cheap, "to": fair}, {"from": fair, "to": dear}, {"from": dear}]);
        match self {
            Facet::Prices => json!({"range": {"field": "price", "ranges": bands}}),
            _ => json!({"terms": {"field": self.field(), "size": wire::FACET_SIZE}}),
        }
    }
}
