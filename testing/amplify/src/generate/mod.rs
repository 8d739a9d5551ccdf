//! Makes up cases. Each is a function of the seed and its number alone, and has indexes of its own.
//!
//! Every request is well formed and within the limits of `docs/api.md`, or nearly so. What is drawn at random is how
//! large each of its parts is, since the cost that limits miss is a product: of an item's repeats and the size of the
//! document that it names, say, or of a pattern's stars and a document's keys.

mod aggregations;
mod analysis;
mod dice;
mod document;
mod extremes;
mod index;
mod management;
mod merchandising;
mod nested;
mod patterns;
mod query;
mod reads;
mod scripts;
mod writes;

use dice::Dice;
use index::Index;
use referee::http::Request;
use std::time::Duration;

/// Bytes for a body without documents, whose limit is 8 MB.
const JSON_ROOM: usize = 7 << 20;
/// Bytes for a `_bulk`, whose limit is 16 MB when a node has 1G.
const BULK_ROOM: usize = 15 << 20;
/// Two that make and stock the index, and ten more. The extremes follow them.
pub const ORDINARY_REQUESTS: usize = 12;
const EXTREMES_IN_A_CASE: usize = 5;
const MAX_COPIES: usize = 24;
const SETUP_TIMEOUT: Duration = Duration::from_secs(20);

/// All of a case's indexes have names that begin with this.
pub const PREFIX: &str = "case";

/// One request of a case.
pub struct Shot {
    pub kind: &'static Kind,
    pub request: Request,
    /// What is sent in place of the request's body, if that is encoded.
    pub gzip: Option<Vec<u8>>,
    /// How many clients send it at once.
    pub copies: usize,
    pub gateway: usize,
    pub timeout: Duration,
    /// Its large sizes, by name.
    pub sizes: String,
}

pub struct Kind {
    pub name: &'static str,
    /// The work of a write goes on after its timeout, once it is sealed.
    pub only_reads: bool,
    weight: usize,
    draw: fn(&mut Dice, &Index) -> Draft,
}

const fn read(name: &'static str, weight: usize, draw: fn(&mut Dice, &Index) -> Draft) -> Kind {
    Kind { name, only_reads: true, weight, draw }
}

const fn write(name: &'static str, weight: usize, draw: fn(&mut Dice, &Index) -> Draft) -> Kind {
    Kind { name, only_reads: false, weight, draw }
}

static CREATE: Kind = write("create-index", 0, |dice, index| {
    Draft::new("PUT", format!("/{}", index.name), String::new(), index.definition(dice))
});
static STOCK: Kind = write("stock", 0, writes::stock);
static KINDS: [Kind; 31] = [
    read("search", 20, reads::search),
    read("search-several", 1, reads::search_of_several),
    read("search-nested", 6, nested::search),
    read("suggest", 2, nested::suggest),
    read("count", 2, reads::count),
    read("msearch", 5, reads::multi_search),
    read("scroll", 2, reads::scroll),
    read("analyze", 3, analysis::analyze),
    read("get", 1, reads::get),
    read("mget", 4, reads::multi_get),
    write("put", 3, writes::put),
    write("delete", 1, writes::delete),
    write("update", 3, writes::update),
    write("bulk-updates", 5, writes::bulk_of_updates),
    write("bulk-trifles", 2, writes::bulk_of_trifles),
    write("bulk-novelties", 1, writes::bulk_of_novelties),
    write("delete-by-query", 1, writes::delete_by_query),
    write("update-by-query", 1, writes::update_by_query),
    write("scripted-write", 2, scripts::write),
    read("scripted-search", 2, scripts::search),
    write("merchandising-write", 1, merchandising::write),
    read("merchandising-search", 3, merchandising::search),
    write("reindex", 2, writes::reindex),
    write("template", 2, management::template),
    write("remap", 1, management::remap),
    write("add-aliases", 1, management::add_aliases),
    write("remove-aliases", 1, management::remove_aliases),
    read("describe", 2, management::describe),
    read("field-caps", 1, management::field_caps),
    read("observe", 1, management::observe),
    write("pin", 1, management::pin),
];
static EXTREMES: [Kind; 6] = [
    write("wide-mappings", 1, extremes::wide_mappings),
    write("many-indexes", 3, extremes::many_indexes),
    read("listing", 4, extremes::listing),
    read("recursion", 1, extremes::recursion),
    read("time-zone", 1, extremes::time_zone),
    read("gzip", 1, extremes::gzip),
];

/// The names of the kinds of request that follow a case's setup.
pub fn kinds() -> impl Iterator<Item = &'static str> {
    KINDS.iter().chain(&EXTREMES).map(|kind| kind.name)
}

/// A request that has no timeout yet.
struct Draft {
    method: &'static str,
    path: String,
    /// Each begins with `&`.
    parameters: String,
    body: String,
    gzip: Option<Vec<u8>>,
}

impl Draft {
    fn new(method: &'static str, path: String, parameters: String, body: String) -> Draft {
        Draft { method, path, parameters, body, gzip: None }
    }
}

/// The requests of one case, in order, each made when it is needed.
pub fn case(seed: u64, number: u64, gateways: usize) -> impl Iterator<Item = Shot> {
    let mut dice = Dice::new(&[seed, number]);
    let index = Index::draw(&mut dice, format!("{PREFIX}{number}"));
    let weigh = |kinds: &'static [Kind]| Vec::from_iter(kinds.iter().flat_map(|kind| vec![kind; kind.weight]));
    let (ordinary, extremes) = (weigh(&KINDS), weigh(&EXTREMES));
    (0..ORDINARY_REQUESTS + EXTREMES_IN_A_CASE).map(move |place| {
        let (kind, copies, timeout) = match [&CREATE, &STOCK].get(place) {
            Some(&kind) => (kind, 1, SETUP_TIMEOUT),
            None => {
                let copies = if dice.one_in(4) { 2 + dice.below(MAX_COPIES - 1) } else { 1 };
                let kind = dice.pick(if place < ORDINARY_REQUESTS { &ordinary } else { &extremes });
                // A write may first have to wait for seconds, until the one before it has left the nodes' memory.
                let seconds = dice.pick(if kind.only_reads { &[1, 1, 3] } else { &[1, 10, 10] });
                (kind, copies, Duration::from_secs(seconds))
            }
        };
        let Draft { method, path, parameters, body, gzip } = (kind.draw)(&mut dice, &index);
        let request = Request::new(method, format!("{path}?timeout={}s{parameters}", timeout.as_secs()), body);
        Shot { kind, request, gzip, copies, gateway: dice.below(gateways), timeout, sizes: dice.take_notes() }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::de::IgnoredAny;

    #[test]
    fn a_case_is_the_same_every_time() {
        let texts = |seed| case(seed, 3, 3).map(|shot| shot.request.path + &shot.request.body).collect::<Vec<_>>();
        assert!(texts(1) == texts(1) && texts(1) != texts(2));
    }

    #[test]
    fn every_body_is_json() {
        for shot in (0..20).flat_map(|number| case(1, number, 3)) {
            for value in serde_json::Deserializer::from_str(&shot.request.body).into_iter::<IgnoredAny>() {
                assert!(value.is_ok(), "{} with {}: {value:?}", shot.kind.name, shot.sizes);
            }
        }
    }
}
