//! An index large enough for long lists, with a tag that is hot for a while and then gives way to the next.

use std::thread;

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::{Value, json};

use super::{Client, Workload, generate};
use crate::history::SECOND;
use crate::op::{Action, Op, Read, Verb, Write};

const SALE_SECONDS: u64 = 15;
const LOAD_BULK: usize = 500;
const RARE_WORDS: u32 = 3000;
const PINS_PER_SHOPPER: usize = 3;

/// Writes every document once, through all gateways.
pub fn load(workload: &Workload, seed: u64) -> Result<()> {
    let numbers = Vec::from_iter(0..workload.extras.catalogue);
    let gateways = workload.gateways.len();
    let load_share = |home| {
        let mut client = Client::new(workload, home, Rng::with_seed(seed << 8 | home as u64));
        numbers.chunks(LOAD_BULK).skip(home).step_by(gateways).all(|numbers| {
            let actions = numbers.iter().map(|&number| client.listing(Verb::Index, number)).collect();
            client.sell(format!("load-{}", numbers[0]), actions)
        })
    };
    let loaded = thread::scope(|scope| {
        let loaders = Vec::from_iter((0..gateways).map(|home| scope.spawn(move || load_share(home))));
        loaders.into_iter().all(|loader| loader.join().expect("a call does not panic"))
    });
    ensure!(loaded, "cannot load the catalogue");
    Ok(())
}

pub fn edit(mut client: Client) {
    let mut count = 0;
    while client.pace(200) {
        count += 1;
        let mut action = || {
            let verb = [Verb::Delete, Verb::Update].get(client.rng.usize(..8)).copied().unwrap_or(Verb::Index);
            let number = client.rng.usize(..client.workload.extras.catalogue);
            client.listing(verb, number)
        };
        let actions = (0..10).map(|_| action()).collect();
        client.sell(format!("edit-{}-{count}", client.home), actions);
    }
}

/// Searches now and at points in time, which it opens along the way and keeps to the end.
pub fn shop(mut client: Client) {
    let index = client.workload.catalogue.clone();
    let mut pins = Vec::new();
    while client.pace(400) {
        if pins.len() < PINS_PER_SHOPPER && client.rng.usize(..=pins.len() * 100) == 0 {
            let opened = client.call(client.home, &Op::OpenPin { index: index.clone(), keep_alive_s: 600 });
            pins.extend(opened.json()["pit_id"].as_str().map(String::from));
        }
        let sale = client.sale();
        let mut search = search(&mut client.rng, sale);
        let read = match (client.rng.u8(..8), client.rng.choice(&pins)) {
            (0, _) => Read::Count(search["query"].take()),
            (1 | 2, Some(pin)) => {
                search["pit"] = json!({"id": pin});
                Read::Search(search)
            }
            _ => Read::Search(search),
        };
        let min_epoch = client.rng.bool().then_some(0);
        client.call(client.home, &Op::Read { index: index.clone(), read, min_epoch });
    }
}

impl Client<'_> {
    fn sale(&self) -> u64 {
        self.workload.recorder.now() / (SALE_SECONDS * SECOND)
    }

    fn sell(&mut self, name: String, actions: Vec<Action>) -> bool {
        let key = Some(format!("{}-{name}", self.workload.catalogue));
        self.insist(&Op::Write(Write { key, bulk: true, actions })).decided()
    }

    fn listing(&mut self, verb: Verb, number: usize) -> Action {
        let sale = self.sale();
        let rng = &mut self.rng;
        let mut doc = generate::document(rng, if verb == Verb::Index { 0.95 } else { 0.3 });
        if let Value::String(title) = &mut doc["title"] {
            (0..rng.u8(..4)).for_each(|_| *title += &format!(" {}", rare_word(rng)));
        }
        if let Some(tags) = doc["tags"].as_array_mut().filter(|_| rng.u8(..4) > 0) {
            tags.push(json!(format!("sale{sale}")));
        }
        doc.as_object_mut().into_iter().for_each(|fields| fields.retain(|_, value| !value.is_null()));
        Action::new(verb, &self.workload.catalogue, format!("d{number}"), doc)
    }
}

/// The chance of each falls with its number, so there are lists of every length.
fn rare_word(rng: &mut Rng) -> String {
    format!("w{}", f64::from(RARE_WORDS).powf(rng.f64()) as u32)
}

/// Mostly what a shop asks: words, narrowed by tags that are or were hot, with a facet.
fn search(rng: &mut Rng, sale: u64) -> Value {
    let mut search = generate::search(rng);
    if rng.u8(..5) == 0 {
        return search;
    }
    let tag = |rng: &mut Rng| match rng.u8(..3) {
        0 => json!({"term": {"tags": generate::value(rng, "tags")}}),
        1 => json!({"term": {"tags": format!("sale{sale}")}}),
        _ => json!({"term": {"tags": format!("sale{}", rng.u64(..=sale))}}),
    };
    let word = |rng: &mut Rng| if rng.bool() { generate::words(rng, 1) } else { rare_word(rng) };
    let words = Vec::from_iter((0..rng.u8(1..6)).map(|_| word(rng))).join(" ");
    let operator = if rng.u8(..4) == 0 { "and" } else { "or" };
    let must = (rng.u8(..5) > 0).then(|| json!({"match": {"title": {"query": words, "operator": operator}}}));
    let mut filter = Vec::from_iter((0..rng.u8(..3)).map(|_| tag(rng)));
    filter.extend((rng.u8(..4) == 0).then(|| generate::query(rng, 0)));
    let must_not = Vec::from_iter((rng.u8(..3) == 0).then(|| tag(rng)));
    if must.is_none() && filter.is_empty() {
        filter.push(tag(rng));
    }
    search["query"] = json!({"bool": {"must": Vec::from_iter(must), "filter": filter, "must_not": must_not}});
    if search["search_after"].is_null() && rng.u8(..8) == 0 {
        search["from"] = json!(rng.u16(..3000));
    }
    search
}
