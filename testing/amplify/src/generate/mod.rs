//! Makes up cases. Each is a function of the seed and its number alone, and has indexes of its own.
//!
//! Every request is well formed and within the limits of `docs/limits.md`, or nearly so. What is drawn at random is how
//! large each of its parts is, since the cost that limits miss is a product: of an item's repeats and the size of the
//! document that it names, say, or of a pattern's stars and a document's keys.

mod aggregations;
mod analysis;
mod dice;
mod document;
mod extremes;
mod index;
mod limits;
mod management;
mod merchandising;
mod nested;
mod patterns;
mod query;
mod reads;
mod scripts;
mod shop;
mod vectors;
mod writes;

use dice::Dice;
use index::Index;
use referee::http::Request;
use std::time::Duration;

/// Bytes for a body without documents, whose limit is 8 MB.
const JSON_ROOM: usize = 7 << 20;
/// Bytes for a `_bulk`, whose limit is 16 MB when a node has 1G.
const BULK_ROOM: usize = 15 << 20;
/// Two that make and stock the index, and ten more. Those of the [`shop`] follow them, and then the extremes and a story of [`limits`].
pub const ORDINARY_REQUESTS: usize = 12;
const SHOP_REQUESTS: usize = 11;
const EXTREMES_IN_A_CASE: usize = 5;
const MAX_COPIES: usize = 24;
const SETUP_TIMEOUT: Duration = Duration::from_secs(20);

/// All of a case's indexes have names that begin with this.
pub const PREFIX: &str = "case";

/// In a sequel, this stands for the id that the first answer gave.
pub const ID: &str = "$ID";
/// In a body, this stands for the largest number with which the script of a shot's first request is not refused.
pub const ROUNDS: &str = "$ROUNDS";

/// In a body, this stands for the winner of a [`Race`].
pub const SLOWEST: &str = "$SLOWEST";

/// Finds which of some texts makes a small request take the longest.
pub struct Race {
    pub request: Request,
    pub texts: Vec<String>,
}

/// One request of a case.
pub struct Shot {
    pub kind: &'static Kind,
    pub request: Request,
    /// What its client sends next, unless it is a write that has failed.
    pub sequels: Vec<Request>,
    pub race: Option<Race>,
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

static SETUP: [Kind; 2] = [
    write("create-index", 0, |dice, index| Draft::plain("PUT", format!("/{}", index.name), index.definition(dice))),
    write("stock", 0, writes::stock),
];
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
static EXTREMES: [Kind; 7] = [
    write("wide-mappings", 1, extremes::wide_mappings),
    write("many-indexes", 3, extremes::many_indexes),
    read("listing", 4, extremes::listing),
    read("recursion", 1, extremes::recursion),
    read("time-zone", 1, extremes::time_zone),
    read("gzip", 1, extremes::gzip),
    write("vectors", 2, vectors::story),
];

/// The names of the kinds of request that follow a case's setup.
pub fn kinds() -> impl Iterator<Item = &'static str> {
    KINDS
        .iter()
        .chain(&shop::KINDS)
        .chain(&EXTREMES)
        .chain(limits::STORIES.iter().map(|it| &it.reads))
        .map(|kind| kind.name)
}

/// A request that has no timeout yet.
struct Draft {
    method: &'static str,
    path: String,
    /// Each begins with `&`.
    parameters: String,
    body: String,
    gzip: Option<Vec<u8>>,
    sequels: Vec<Draft>,
    race: Option<Race>,
    /// How many clients send it and with what timeout, if that is not left to chance.
    sending: Option<(usize, Duration)>,
}

impl Draft {
    fn new(method: &'static str, path: String, parameters: String, body: String) -> Draft {
        Draft { method, path, parameters, body, gzip: None, sequels: Vec::new(), race: None, sending: None }
    }

    /// One whose parameters, if it has any, are in its URL.
    fn plain(method: &'static str, url: impl AsRef<str>, body: impl Into<String>) -> Draft {
        let url = url.as_ref();
        let (path, parameters) =
            url.split_once('?').map_or((url, String::new()), |(path, rest)| (path, format!("&{rest}")));
        Draft::new(method, path.into(), parameters, body.into())
    }

    /// Adds a [sequel](Shot::sequels).
    fn then(mut self, method: &'static str, url: impl AsRef<str>, body: impl Into<String>) -> Draft {
        self.sequels.push(Draft::plain(method, url, body));
        self
    }

    /// So many clients send it with that timeout, unless it says otherwise.
    fn into_shot(mut self, kind: &'static Kind, sending: (usize, Duration), gateway: usize, sizes: String) -> Shot {
        let (copies, timeout) = self.sending.unwrap_or(sending);
        let sequels = self.sequels.drain(..).map(|sequel| sequel.into_request(timeout)).collect();
        let (gzip, race, request) = (self.gzip.take(), self.race.take(), self.into_request(timeout));
        Shot { kind, request, sequels, race, gzip, copies, gateway, timeout, sizes }
    }

    fn into_request(self, timeout: Duration) -> Request {
        Request::new(self.method, format!("{}?timeout={}s{}", self.path, timeout.as_secs(), self.parameters), self.body)
    }
}

/// Draws the requests for one index.
struct Part {
    dice: Dice,
    index: Index,
    /// Those that have yet to make and stock it.
    setup: std::slice::Iter<'static, Kind>,
}

impl Part {
    fn new(key: &[u64], name: String, setup: &'static [Kind]) -> Part {
        let mut dice = Dice::new(key);
        Part { index: Index::draw(&mut dice, name), dice, setup: setup.iter() }
    }

    fn draw(&mut self, kinds: &'static [Kind], gateways: usize) -> Shot {
        let Part { dice, index, setup } = self;
        let (kind, copies, timeout) = match setup.next() {
            Some(kind) => (kind, 1, SETUP_TIMEOUT),
            None => {
                let copies = copies(dice);
                let kind = dice.pick(&Vec::from_iter(kinds.iter().flat_map(|kind| vec![kind; kind.weight])));
                (kind, copies, timeout(dice, kind))
            }
        };
        let draft = (kind.draw)(dice, index);
        draft.into_shot(kind, (copies, timeout), dice.below(gateways), dice.take_notes())
    }
}

/// How many clients send a request at once.
fn copies(dice: &mut Dice) -> usize {
    if dice.one_in(4) { 2 + dice.below(MAX_COPIES - 1) } else { 1 }
}

fn timeout(dice: &mut Dice, kind: &Kind) -> Duration {
    // A write may first have to wait for seconds, until the one before it has left the nodes' memory.
    Duration::from_secs(dice.pick(if kind.only_reads { &[1, 1, 3] } else { &[1, 10, 10] }))
}

/// The requests of one of the [`limits`]' stories.
fn story(seed: u64, number: u64, gateways: usize) -> Vec<Shot> {
    let dice = &mut Dice::new(&[seed, number, 2]);
    let story = &limits::STORIES[dice.below(limits::STORIES.len())];
    let drafts = story.draw(dice, &format!("{PREFIX}{number}limit"));
    let shot = |(kind, draft, sizes): (_, Draft, _)| {
        draft.into_shot(kind, (copies(dice), timeout(dice, kind)), dice.below(gateways), sizes)
    };
    drafts.into_iter().map(shot).collect()
}

/// The requests of one case, in order, each made when it is needed.
pub fn case(seed: u64, number: u64, gateways: usize) -> impl Iterator<Item = Shot> {
    let mut first = Part::new(&[seed, number], format!("{PREFIX}{number}"), &SETUP);
    let mut shop = Part::new(&[seed, number, 1], format!("{PREFIX}{number}shop"), &shop::SETUP);
    let shots = (0..ORDINARY_REQUESTS + SHOP_REQUESTS + EXTREMES_IN_A_CASE).map(move |place| {
        match place.checked_sub(ORDINARY_REQUESTS) {
            None => first.draw(&KINDS, gateways),
            Some(..SHOP_REQUESTS) => shop.draw(&shop::KINDS, gateways),
            Some(_) => first.draw(&EXTREMES, gateways),
        }
    });
    shots.chain(std::iter::once_with(move || story(seed, number, gateways)).flatten())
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
            for request in shot.sequels.iter().chain([&shot.request]) {
                for value in serde_json::Deserializer::from_str(&request.body).into_iter::<IgnoredAny>() {
                    assert!(value.is_ok(), "{} with {}: {value:?}", shot.kind.name, shot.sizes);
                }
            }
        }
    }

    /// So a feature cannot be added to the manual without being added here.
    #[test]
    fn every_endpoint_query_aggregation_and_key_of_a_search_in_the_manual_is_sent() {
        // These take no input that could make them costly, or need API keys or the token of a restore, or change the nodes.
        let left_out = "live ready console gateway keys upgrade finish evacuation policy fill";
        let pages = [
            (include_str!("../../../../docs/api.md"), "## Endpoints"),
            (include_str!("../../../../docs/api/search.md"), "## The body"),
            (include_str!("../../../../docs/api/queries.md"), "# Queries"),
            (include_str!("../../../../docs/api/aggregations.md"), "# Aggregations"),
        ];
        let mut missing = std::collections::BTreeSet::new();
        for (page, heading) in pages {
            let lines = page.lines().skip_while(|line| *line != heading).skip_while(|line| !line.starts_with('|'));
            let cells = lines.map_while(|line| line.split('|').nth(1));
            let names = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
            let words = names.flat_map(|name| name.split([' ', '/', '[', ']', '?', '=']));
            missing.extend(words.filter(|word| !word.is_empty() && word.chars().all(is_of_a_name)));
        }
        assert!(missing.len() > 120, "the tables were not found: {missing:?}");
        missing.retain(|word| !left_out.split(' ').any(|it| it == *word));
        // Documents take long to make, and have none of those words.
        let kinds = KINDS.iter().chain(&shop::KINDS).chain(&EXTREMES);
        let draws = (0..400).flat_map(|number| kinds.clone().map(move |kind| (number, kind)));
        for (number, kind) in draws.filter(|(number, kind)| kind.only_reads || *number < 12) {
            let shot = Part::new(&[number], PREFIX.into(), &[]).draw(std::slice::from_ref(kind), 3);
            for text in shot.sequels.iter().chain([&shot.request]).flat_map(|it| [&it.path, &it.body]) {
                text.split(|it| !is_of_a_name(it)).take(2000).for_each(|word| _ = missing.remove(word));
            }
            if missing.is_empty() {
                return;
            }
        }
        panic!("never sent: {missing:?}");
    }

    fn is_of_a_name(character: char) -> bool {
        character.is_ascii_lowercase() || character == '_'
    }
}
