//! A version is killed under every term that it was indexed with, whatever has changed since. If a feed left one out, that
//! list's masks of live postings would keep the version, and searches would count it and return it.

use crate::partition::{Partition, item, patch, put};
use crate::vectors::{filings, with};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Action, Epoch, EpochHead, GroupId, Placement, Regrouping, Term, VectorExtras};
use epochal_routes::messages::Item;
use epochal_source::{parse_mapping, parse_mapping_change};
use epochal_store::{BLOCK, ByHand, Liveness, Masks, Options, Sieve, Store, trace_terms};
use fastrand::Rng;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const DOCUMENTS: usize = 900;
const WORDS: [&str; 4] = ["oak", "Tables", "running", "incomprehensibilities"];

/// Documents have all of these members from the start, but the mapping gains some only later.
fn member(rng: &mut Rng) -> (&'static str, Json) {
    let mut word = || WORDS[rng.usize(..WORDS.len())];
    let (a, b) = (word(), word());
    let members = [
        ("title", json!(format!("{a} {b}"))),
        ("notes", json!([a, b])),
        ("all", json!(a)),
        ("maker", json!(a)),
        ("tags", json!([a, b])),
        ("secret", json!(a)),
        ("box", json!(format!("{a} {b}"))),
        ("sold", json!(a < b)),
        ("price", json!(a.len())),
        ("attributes", json!({"colour": a, "size": {"name": b}})),
        ("offers", json!([{"shop": a}, {"shop": b, "terms": a}])),
        ("parts", json!({"sketch": [1, 2, 3 + u8::from(a == b)]})),
    ];
    rng.choice(members).unwrap()
}

fn members(rng: &mut Rng, most: usize) -> Json {
    Json::Object((0..most).map(|_| member(rng)).map(|(name, value)| (name.into(), value)).collect())
}

fn first_mapping() -> Json {
    json!({"dynamic": false, "_source": {"excludes": ["secret"]}, "properties": {
        "title": {"type": "text", "copy_to": "all"},
        "all": {"type": "text"},
        "notes": {"type": "text", "analyzer": "english"},
        "tags": {"type": "keyword", "ignore_above": 10},
        "secret": {"type": "keyword"},
        "box": {"type": "search_as_you_type"},
        "sold": {"type": "boolean"},
        "price": {"type": "long"},
        "offers": {"type": "nested", "properties": {"shop": {"type": "keyword"}}},
    }})
}

/// A partition, and the groups that it feeds.
struct Shop {
    partition: Partition,
    /// Each with every term that it has been given.
    groups: BTreeMap<GroupId, (ByHand, BTreeSet<Vec<u8>>)>,
    rng: Rng,
    /// How many dead postings the checks have met in lists that are long enough for masks.
    dead_in_long_lists: usize,
}

impl Shop {
    async fn new(seed: u64) -> Shop {
        let mut partition = Partition::new(json!({})).await;
        partition.index.schema = parse_mapping(&first_mapping()).unwrap();
        partition.head.cluster_version = Since(ClusterVersion::V9);
        let mut groups = BTreeMap::new();
        for group in partition.index.groups.ids().chain(partition.index.groups.successor(3).unwrap().ids()) {
            let dir = partition.host.dir().subdir(&group.0.to_string()).unwrap();
            let options = Options { searched: true, memtable_bytes: 1 << 30, memtable_age: Duration::from_secs(1) };
            let store = Store::open(&partition.host, dir, options).await.unwrap();
            groups.insert(group, (ByHand::new(store, 0), BTreeSet::new()));
        }
        Shop { partition, groups, rng: Rng::with_seed(seed), dead_in_long_lists: 0 }
    }

    fn next_epoch(&self) -> Epoch {
        self.partition.head.epoch.next()
    }

    fn next_seq(&self) -> u64 {
        self.next_epoch().0 << 20
    }

    fn add_fields(&mut self, properties: Json) {
        let schema = &self.partition.index.schema;
        let change = parse_mapping_change(schema, &json!({"properties": properties})).unwrap();
        self.partition.index.schema = schema.changed(change, self.next_epoch()).unwrap();
    }

    fn term(&self, field: &str, value: &str) -> Term {
        Term::new(self.partition.index.schema.find(field).unwrap().0, value.as_bytes())
    }

    fn split(&mut self, field: &str, value: &str) {
        let pieces = (0..3).map(|_| self.rng.u32(..self.partition.index.shards)).collect();
        let (term, placement) = (self.term(field, value), Placement { from: self.next_seq(), pieces });
        self.partition.index.edit_split(&term, |split| split.place(placement));
    }

    fn apply(&mut self, items: Vec<Item>, flushes: bool) {
        let feeds = self.partition.apply(&Vec::from_iter(items.into_iter().map(|item| vec![item]))).feeds;
        for (group, (jobs, terms)) in &mut self.groups {
            let own = feeds.iter().filter(|feed| feed.0 == *group);
            let changes = Vec::from_iter(own.map(|(_, changes)| (self.partition.index.id, changes.clone())));
            for (_, changes) in &changes {
                trace_terms(changes, |term, rows, _| terms.extend((rows > 0).then(|| term.to_vec()))).unwrap();
            }
            let time = jobs.store().applied().1 + Duration::from_secs(flushes.into());
            let head = &self.partition.head;
            jobs.store().apply(&EpochHead { time, horizon: head.epoch, ..head.clone() }, &changes).unwrap();
            while jobs.flush().unwrap() {}
        }
        self.check();
    }

    /// Writes every document anew, so that the groups get long lists of versions under the present rules.
    fn stock(&mut self) {
        let items = (0..DOCUMENTS).map(|id| put(&id.to_string(), &members(&mut self.rng, 30))).collect();
        self.apply(items, true);
    }

    /// Some documents are written several times in the epoch.
    fn edit(&mut self) {
        let has_vectors = self.partition.index.schema.find("parts.sketch").is_some();
        let (rng, partition) = (&mut self.rng, &self.partition);
        let edit = |_| {
            let id = rng.usize(..DOCUMENTS).to_string();
            let edit = match rng.usize(..6) {
                0 => item(&id, Action::Delete),
                1 => item(&id, Action::Reissue),
                2 => put(&id, &members(rng, 20)),
                3 => patch(&id, json!({member(rng).0: null})),
                _ => patch(&id, members(rng, 2)),
            };
            let is_filed = has_vectors && rng.bool();
            if is_filed { with(VectorExtras::Filings(filings(partition, rng.u32(7..9))), edit) } else { edit }
        };
        let items = (0..120).map(edit).collect();
        self.apply(items, false);
    }

    /// Holds each list's masks, which the last check has left, and its count against the rows that are alive.
    fn check(&mut self) {
        let epoch = self.partition.head.epoch;
        for (group, (jobs, terms)) in &self.groups {
            let snapshot = jobs.store().snapshot(self.partition.index.id, epoch).unwrap();
            for term in terms {
                let place = || format!("[{}] in {group:?} at epoch {epoch}", term.escape_ascii());
                let mut living = 0;
                for (part, postings) in snapshot.postings(term).filter_map(|(part, it)| Some((part, it?))) {
                    let (sieve, all) = (Sieve::new(part, postings, None), Masks::at(0..postings.len()));
                    let alive = sieve.alive(&all);
                    assert_eq!(Liveness::new(&snapshot, term).alive(&sieve, &all, true), alive, "{}", place());
                    living += alive.len();
                    if !part.is_memtable() && postings.len() > BLOCK {
                        self.dead_in_long_lists += postings.len() - alive.len();
                    }
                }
                assert_eq!(snapshot.count(term), living as i64, "{}", place());
            }
        }
    }
}

#[tokio::test]
async fn no_list_keeps_a_dead_version_through_upgrades_new_fields_splits_and_regrouping() {
    let changes: [fn(&mut Shop); 9] = [
        |shop| shop.add_fields(json!({"maker": {"type": "keyword", "copy_to": ["all", "tags"]}})),
        |shop| {
            shop.add_fields(
                json!({"notes": {"type": "text", "analyzer": "english", "fields": {"whole": {"type": "keyword"}}}}),
            )
        },
        |shop| shop.add_fields(json!({"offers": {"type": "nested", "properties": {"terms": {"type": "text"}}}})),
        |shop| shop.add_fields(json!({"attributes": {"type": "flat_object"}})),
        |shop| shop.add_fields(json!({"parts": {"properties": {"sketch": {"type": "knn_vector", "dimension": 3}}}})),
        |shop| {
            [("all", "oak"), ("tags", "oak"), ("offers.shop", "oak")].into_iter().for_each(|it| shop.split(it.0, it.1))
        },
        |shop| [("all", "oak"), ("notes", "run"), ("secret", "oak")].into_iter().for_each(|it| shop.split(it.0, it.1)),
        |shop| {
            let (term, from) = (shop.term("tags", "Tables"), shop.next_seq());
            shop.partition.index.mark_filter(&term, from);
        },
        |shop| {
            let to = shop.partition.index.groups.successor(3).unwrap();
            shop.partition.index.regrouping = Some(Regrouping { to, from: shop.next_seq(), since: shop.next_epoch() });
        },
    ];
    for seed in 0..3 {
        let mut shop = Shop::new(seed).await;
        shop.stock();
        for version in [ClusterVersion::V10, ClusterVersion::V11] {
            shop.edit();
            shop.partition.head.cluster_version = Since(version);
        }
        let mut changes = changes;
        shop.rng.shuffle(&mut changes);
        for (number, change) in changes.into_iter().enumerate() {
            change(&mut shop);
            shop.edit();
            if number % 4 == 3 {
                shop.stock();
            }
        }
        shop.stock();
        shop.edit();
        assert!(shop.dead_in_long_lists > 100_000, "only {} were met", shop.dead_in_long_lists);
    }
}
