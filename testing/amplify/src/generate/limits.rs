//! Stories in which one size at a time is at its limit, and all others are as in a shop.
//!
//! Where a third of all sizes are at their limits, most requests are refused before they do any work. These are mostly answered.

use super::dice::{Dice, joined, list};
use super::{Draft, Kind, SETUP_TIMEOUT, read, write};

/// Of a bulk that a node of the least `--memory` takes. It goes in instalments only if it is costly.
const BULK_ROOM: usize = 6 << 20;
/// Of one that does so for its size, which takes a node of 1G.
const INSTALMENTS_ROOM: usize = 11 << 20;
const SEARCHES: usize = 6;

/// Writes stock an index, and some searches of it follow.
pub struct Story {
    pub writes: Kind,
    pub reads: Kind,
    tell: fn(&mut Dice, &str) -> Told,
}

/// The index's definition, its bulks, and a way to draw a search of it.
struct Told {
    definition: String,
    bulks: Vec<String>,
    search: Box<dyn Fn(&mut Dice) -> String>,
}

const fn story(name: &'static str, tell: fn(&mut Dice, &str) -> Told) -> Story {
    const UNUSED: fn(&mut Dice, &super::Index) -> Draft = |_, _| unreachable!("a story draws its own requests");
    Story { writes: write(name, 0, UNUSED), reads: read(name, 0, UNUSED), tell }
}

pub static STORIES: [Story; 5] = [
    story("limit-vectors", vectors),
    story("limit-hybrid", hybrid),
    story("limit-typos", |dice, _| texts(dice, typo)),
    story("limit-prefixes", |dice, _| texts(dice, keystroke)),
    story("limit-instalments", instalments),
];

impl Story {
    /// Each request with its kind, and the sizes that were at their limits.
    pub(super) fn draw(&'static self, dice: &mut Dice, index: &str) -> Vec<(&'static Kind, Draft, String)> {
        let Told { definition, bulks, search } = (self.tell)(dice, index);
        let sizes = dice.take_notes();
        let bulks = bulks.into_iter().map(|bulk| Draft::plain("POST", format!("/{index}/_bulk"), bulk));
        let writes = [Draft::plain("PUT", format!("/{index}"), definition)].into_iter().chain(bulks);
        let alone = |draft| (&self.writes, Draft { sending: Some((1, SETUP_TIMEOUT)), ..draft }, sizes.clone());
        let mut all = Vec::from_iter(writes.map(alone));
        for _ in 0..SEARCHES {
            let draft = Draft::plain("POST", format!("/{index}/_search"), search(dice));
            all.push((&self.reads, draft, format!("{sizes} {}", dice.take_notes())));
        }
        all
    }
}

/// So many documents, or as many as three bulks have room for. Each has its number for its id.
fn stock(count: usize, mut document: impl FnMut(usize) -> String) -> Vec<String> {
    let mut bulks = vec![String::new()];
    for id in 0..count {
        let item = format!("{{\"index\":{{\"_id\":{id}}}}}\n{}\n", document(id));
        match &mut bulks[..] {
            [.., last] if last.is_empty() || last.len() + item.len() <= BULK_ROOM => *last += &item,
            [_, _, _] => break,
            _ => bulks.push(item),
        }
    }
    bulks
}

fn vector(dice: &mut Dice, dimension: usize) -> String {
    format!("[{}]", list(dimension, |_| (1 + dice.below(9)).to_string()))
}

fn vectors(dice: &mut Dice, _: &str) -> Told {
    let [dimension, documents, fields, objects, numbers, text] = dice.one_at_its_limit([
        ("dimension", 16, 16_000),
        ("documents", 6000, 150_000),
        ("vector_fields", 1, 900),
        ("vector_objects", 1, 1024),
        ("numbers", 1, 100_000),
        ("text_bytes", 10, 4 << 20),
    ]);
    let field = format!(r#"{{"type":"knn_vector","dimension":{dimension}}}"#);
    let own = list(fields, |number| format!(r#""v{number}":{field}"#));
    let others = r#""price":{"type":"long"},"sizes":{"type":"long"},"kind":{"type":"keyword"}"#;
    let parts = format!(r#""parts":{{"type":"nested","properties":{{"v":{field}}}}}"#);
    let definition = format!(r#"{{"mappings":{{"dynamic":false,"properties":{{{own},{parts},{others}}}}}}}"#);
    let bulks = stock(documents, |id| {
        let own = list(fields, |number| format!(r#""v{number}":{}"#, vector(dice, dimension)));
        let parts = list(objects, |_| format!(r#"{{"v":{}}}"#, vector(dice, dimension)));
        let (sizes, manual) = (list(numbers, |it| (it % 10).to_string()), r#"\"oak\" "#.repeat(text / 8));
        format!(r#"{{"manual":"{manual}",{own},"parts":[{parts}],"price":{id},"kind":{},"sizes":[{sizes}]}}"#, id % 100)
    });
    Told { definition, bulks, search: Box::new(move |dice| search_of_vectors(dice, dimension, fields)) }
}

fn search_of_vectors(dice: &mut Dice, dimension: usize, fields: usize) -> String {
    let [k, size, queries, rounds, effort] = dice.one_at_its_limit([
        ("k", 10, 10_000),
        ("size", 10, 10_000),
        ("vector_queries", 1, 15),
        ("rounds", 1, 20_000),
        ("ef_search", 100, 10_000),
    ]);
    let target = vector(dice, dimension);
    let filter = dice.pick(&[r#"{"match_all":{}}"#, r#"{"range":{"price":{"gte":1}}}"#, r#"{"term":{"kind":0}}"#]);
    let reach = if dice.one_in(4) { r#""min_score":1e-9"#.into() } else { format!(r#""k":{k}"#) };
    let knn =
        format!(r#"{{"vector":{target},{reach},"filter":{filter},"method_parameters":{{"ef_search":{effort}}}}}"#);
    let value = match dice.below(4) {
        0 => "l2Squared(params.q,doc['v0'])".into(),
        1 => "doc['v0'].size()+doc['price'].size()+doc['kind'].size()".into(),
        2 => "doc['v0'].size()+doc['sizes'].size()".into(),
        _ => format!("doc['v'+i%{fields}].size()"),
    };
    let source = format!("double s=l1Norm(params.q,doc['v0']);for(int i=0;i<{rounds};i++)s+={value};return s");
    let script = format!(r#"{{"source":"{source}","params":{{"q":{target}}}}}"#);
    let exact = format!(r#"{{"field":"v0","query_value":{target},"space_type":"l2"}}"#);
    let any = |query: String| format!(r#""query":{{"bool":{{"should":[{}]}}}}"#, list(queries, |_| query.clone()));
    let scored = |script| format!(r#"{{"script_score":{{"query":{filter},"script":{script}}}}}"#);
    let search = match dice.below(7) {
        0 => any(format!(r#"{{"knn":{{"v0":{knn}}}}}"#)),
        1 => format!(
            r#""query":{{"nested":{{"path":"parts","query":{{"knn":{{"parts.v":{knn}}}}},"inner_hits":{{}}}}}}"#
        ),
        2 => any(scored(script)),
        3 => format!(
            r#""query":{},"min_score":0"#,
            scored(format!(r#"{{"lang":"knn","source":"knn_score","params":{exact}}}"#))
        ),
        4 => format!(r#""query":{},"collapse":{{"field":"kind","inner_hits":{{"name":"all"}}}}"#, scored(script)),
        5 => format!(r#""script_fields":{{{}}}"#, list(queries, |name| format!(r#""s{name}":{{"script":{script}}}"#))),
        _ => format!(r#""sort":{{"_script":{{"type":"number","script":{script}}}}}"#),
    };
    format!(r#"{{{search},"size":{size},"_source":false}}"#)
}

fn hybrid(dice: &mut Dice, index: &str) -> Told {
    let [documents, listed, seller_bytes] =
        dice.one_at_its_limit([("documents", 3000, 100_000), ("listed", 100, 65_536), ("seller_bytes", 36, 30_000)]);
    let definition = r#"{"mappings":{"dynamic":false,"properties":{"v":{"type":"knn_vector","dimension":4},
        "title":{"type":"text"},"seller":{"type":"keyword"},"kind":{"type":"keyword"}}}}"#;
    let seller = |number: usize| format!(r#""{number:0seller_bytes$}""#);
    let bulks = stock(documents, |id| {
        let followed = list(if id == 0 { listed } else { 0 }, seller);
        let (vector, seller, kind) = (vector(dice, 4), seller(id), id % 1000);
        format!(r#"{{"v":{vector},"title":"oak w{kind}","seller":{seller},"kind":{kind},"followed":[{followed}]}}"#)
    });
    let lookup = format!(r#"{{"terms":{{"seller":{{"index":"{index}","id":"0","path":"followed"}}}}}}"#);
    Told { definition: definition.into(), bulks, search: Box::new(move |dice| search_of_both(dice, &lookup)) }
}

fn search_of_both(dice: &mut Dice, lookup: &str) -> String {
    let [halves, knns, depth, lookups, buckets, named] = dice.one_at_its_limit([
        ("hybrid_queries", 2, 5),
        ("vector_queries", 1, 14),
        ("pagination_depth", 20, 10_000),
        ("lookups", 1, 60),
        ("buckets", 5, 1000),
        ("named", 1, 60),
    ]);
    let knn = format!(r#"{{"knn":{{"v":{{"vector":{},"k":{depth}}}}}}}"#, vector(dice, 4));
    let near = format!(r#"{{"bool":{{"should":[{}]}}}}"#, list(knns, |_| knn.clone()));
    let word = |name| format!(r#"{{"match":{{"title":{{"query":"oak","_name":"n{name}"}}}}}}"#);
    let words = format!(r#"{{"bool":{{"should":[{}]}}}}"#, list(named, word));
    let queries = list(halves, |place| if place % 2 == 0 { near.clone() } else { words.clone() });
    let filter = format!(r#"{{"bool":{{"should":[{}]}}}}"#, list(lookups, |_| lookup.into()));
    let scaled =
        |technique| format!(r#"{{"normalization-processor":{{"normalization":{{"technique":"{technique}"}}}}}}"#);
    let processors = [r#"{"score-ranker-processor":{}}"#.into(), scaled("min_max"), scaled("l2"), scaled("z_score")];
    let pipeline = format!(r#"{{"phase_results_processors":[{}]}}"#, processors[dice.below(processors.len())]);
    let facet = format!(
        r#"{{"terms":{{"field":"kind","size":{buckets}}},"aggs":{{"best":{{"top_hits":{{"_source":false}}}}}}}}"#
    );
    let extra = match dice.below(4) {
        0 => format!(r#""aggs":{{"kinds":{facet}}}"#),
        1 => format!(r#""aggs":{{"kinds":{facet}}},"min_score":0.001,"post_filter":{lookup}"#),
        2 => format!(r#""collapse":{{"field":"kind","inner_hits":{{"name":"all","_source":false}}}},"size":{buckets}"#),
        _ => format!(r#""size":{depth}"#),
    };
    let hybrid = format!(r#"{{"queries":[{queries}],"filter":{filter},"pagination_depth":{depth}}}"#);
    format!(r#"{{"query":{{"hybrid":{hybrid}}},"search_pipeline":{pipeline},"_source":false,{extra}}}"#)
}

/// Words of six letters, of which each is within two edits of thousands of others.
fn word(number: usize) -> String {
    let letter = |place: u32| char::from(b'a' + (number / 26usize.pow(place) % 26) as u8);
    ['o', 'a', 'k', letter(2), letter(1), letter(0)].into_iter().collect()
}

fn texts(dice: &mut Dice, search: fn(&mut Dice) -> String) -> Told {
    let [documents, words, vocabulary, padding] = dice.one_at_its_limit([
        ("documents", 5000, 150_000),
        ("text_words", 8, 17_000),
        ("vocabulary", 30, 17_000),
        ("text_bytes", 0, 5 << 20),
    ]);
    let vocabulary = vocabulary.max(words);
    let definition =
        r#"{"mappings":{"properties":{"title":{"type":"text"},"body":{"type":"text"},"kind":{"type":"keyword"}}}}"#;
    let bulks = stock(documents, |id| {
        let [title, body] = [4, words].map(|count| joined(count, " ", |_| word(dice.below(vocabulary))));
        format!(r#"{{"title":"{title}","body":"{body} {}","kind":{}}}"#, "-".repeat(padding), id % 100)
    });
    Told { definition: definition.into(), bulks, search: Box::new(search) }
}

/// The rest of a search for a text.
fn page(dice: &mut Dice, query: String, size: usize) -> String {
    let extra = dice.pick(&[
        r#""track_total_hits":false"#,
        r#""track_total_hits":false"#,
        r#""track_total_hits":true"#,
        r#""aggs":{"kinds":{"terms":{"field":"kind"}}}"#,
        r#""sort":"kind""#,
    ]);
    format!(r#"{{"query":{query},"size":{size},"_source":false,{extra}}}"#)
}

fn typo(dice: &mut Dice) -> String {
    let [words, expansions, size] =
        dice.one_at_its_limit([("words", 1, 40), ("expansions", 50, 2048), ("size", 10, 10_000)]);
    let (text, fields) = (joined(words, " ", word), dice.pick(&[r#""body""#, r#""title""#, r#""title","body""#]));
    let (kind, operator) = (dice.pick(&["best_fields", "most_fields"]), dice.pick(&["and", "or"]));
    let options = format!(r#""type":"{kind}","operator":"{operator}","fuzziness":2,"max_expansions":{expansions}"#);
    page(dice, format!(r#"{{"multi_match":{{"query":"{text}","fields":[{fields}],{options}}}}}"#), size)
}

fn keystroke(dice: &mut Dice) -> String {
    let [words, expansions, prefixes, size] =
        dice.one_at_its_limit([("words", 1, 60), ("expansions", 50, 2048), ("prefixes", 1, 40), ("size", 10, 10_000)]);
    let (text, fields) = (joined(words, " ", word), dice.pick(&[r#""body""#, r#""title""#, r#""title","body""#]));
    let (kind, operator) = (dice.pick(&["bool_prefix", "bool_prefix", "phrase_prefix"]), dice.pick(&["and", "or"]));
    let options =
        format!(r#""fields":[{fields}],"type":"{kind}","operator":"{operator}","max_expansions":{expansions}"#);
    let letters = 1 + dice.below(5);
    let one = |number| format!(r#"{{"multi_match":{{"query":"{text} {}",{options}}}}}"#, &word(26 * number)[..letters]);
    page(dice, format!(r#"{{"bool":{{"must":[{}]}}}}"#, list(prefixes, one)), size)
}

/// A bulk that is cut, for its size or for its cost.
fn instalments(dice: &mut Dice, _: &str) -> Told {
    let [items, words, repeats] =
        dice.one_at_its_limit([("items", 2000, 200_000), ("text_words", 300, 20_000), ("items_of_an_id", 1, 2000)]);
    let kind = dice.pick(&["text", "search_as_you_type"]);
    let definition =
        format!(r#"{{"mappings":{{"properties":{{"title":{{"type":"{kind}"}},"kind":{{"type":"keyword"}}}}}}}}"#);
    let words = if items > 2000 { 1 } else { words };
    let (mut bulk, room) = (String::new(), dice.pick(&[BULK_ROOM, INSTALMENTS_ROOM]));
    for item in 0..items {
        let (id, title) = (item / repeats, joined(words, " ", |_| word(dice.below(17_000))));
        let lines = format!("{{\"index\":{{\"_id\":{id}}}}}\n{{\"title\":\"{title}\"}}\n");
        if bulk.len() + lines.len() > room {
            break;
        }
        bulk += &lines;
    }
    Told { definition, bulks: vec![bulk], search: Box::new(keystroke) }
}
