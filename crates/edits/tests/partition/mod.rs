//! A partition's store and editor, without a cluster around them.

#![allow(dead_code, reason = "each test file uses a part of this")]

use bytes::Bytes;
use epochal_edits::{Budget, Editor};
use epochal_model::cost::{self, Grant, Portion};
use epochal_model::{Action, EpochHead, ErrorKind, GroupId, Grouping, Index, IndexId, Update};
use epochal_platform::Host;
use epochal_routes::messages::{Item, ItemRef};
use epochal_store::{Options, Store};
use serde_json::{Value as Json, json};
use std::time::Duration;
use xxhash_rust::xxh3::Xxh3;

pub struct Partition {
    pub host: Host,
    pub store: Store,
    pub index: Index,
    pub head: EpochHead,
    /// What each request gets in place of the usual grant.
    pub grant: Option<Grant>,
    _directory: tempfile::TempDir,
}

pub struct Applied {
    /// By request and item: the version, or the error.
    pub outcomes: Vec<Vec<Result<u64, ErrorKind>>>,
    /// All that was made: rows, feeds, and sources to be shown.
    pub bytes: usize,
    /// How many pieces of memory are in the feeds of several groups.
    pub wide_rows: usize,
    /// How many chunks the writes were cut into.
    pub chunks: usize,
    /// A hash of the rows and the feeds.
    pub digest: u64,
    pub feeds: Vec<(GroupId, Bytes)>,
}

impl Partition {
    pub async fn new(properties: Json) -> Partition {
        let directory = tempfile::tempdir().unwrap();
        let host = Host::real(directory.path()).unwrap();
        let options = Options { searched: false, memtable_bytes: 1 << 30, memtable_age: Duration::from_secs(3600) };
        let store = Store::open(&host, host.dir().subdir("store").unwrap(), options).await.unwrap();
        let schema = epochal_source::parse_mapping(&json!({"dynamic": false, "properties": properties})).unwrap();
        let name = "shop".into();
        let index = Index {
            id: IndexId(1),
            name,
            shards: 8,
            groups: Grouping::founding(4),
            regrouping: None,
            schema,
            splits: vec![],
            common_words: Default::default(),
            splits_hot_terms: true,
            keeps_words_together: Default::default(),
        };
        Partition { host, store, index, head: EpochHead::default(), grant: None, _directory: directory }
    }

    pub fn apply(&mut self, requests: &[Vec<Item>]) -> Applied {
        self.try_to_apply(requests, u64::MAX).expect("patience is unlimited")
    }

    pub fn try_to_apply(&mut self, requests: &[Vec<Item>], patience: u64) -> Option<Applied> {
        let slice = epochal_compat::encode(&requests);
        let requests: Vec<Vec<ItemRef>> = epochal_compat::decode(&slice).unwrap();
        let mut budget = Budget::new(cost::reserve(1), patience);
        let mut items = Vec::new();
        for request in &requests {
            let portion = Portion { items: request.len(), bytes: request.iter().map(|it| it.action.bytes()).sum() };
            let payer = budget.admit(self.grant.or(cost::grants(&[portion], 1, Host::USUAL_MEMORY).next()).unwrap());
            items.extend(request.iter().map(|item| (item, payer)));
        }
        let before = self.store.snapshot(self.index.id, self.head.epoch).unwrap();
        let head = EpochHead { epoch: self.head.epoch.next(), ..self.head.clone() };
        let edited =
            Editor::default().edit(&self.host, (&self.index, &head), &before, head.epoch.0 << 20, &items, &mut budget);
        if budget.has_given_up() {
            return None;
        }
        let shown = edited.outcomes.iter().flatten().flat_map(|(_, shown)| shown);
        let bytes = shown
            .chain(edited.feeds.iter().map(|(_, changes)| changes))
            .chain(&edited.documents)
            .chain(&edited.vectors)
            .map(|made| made.len())
            .sum();
        let mut places = Vec::from_iter(edited.feeds.iter().map(|(_, changes)| changes.as_ptr()));
        places.sort_unstable();
        let wide_rows = places.chunk_by(|a, b| a == b).filter(|same| same.len() > 1).count();
        let mut digest = Xxh3::new();
        edited.documents.iter().chain(&edited.vectors).for_each(|changes| digest.update(changes));
        for (group, changes) in &edited.feeds {
            digest.update(&group.0.to_le_bytes());
            digest.update(changes);
        }
        let mut changes = Vec::from_iter(edited.documents.into_iter().map(|changes| (self.index.id, changes)));
        let chunks = changes.len();
        changes.extend(edited.vectors.into_iter().map(|changes| (self.index.id.vectors(), changes)));
        self.store.apply(&head, &changes).unwrap();
        self.head = head;
        let mut outcomes = edited.outcomes.into_iter().map(|it| it.map(|it| it.0.version).map_err(|error| error.kind));
        let outcomes = requests.iter().map(|request| outcomes.by_ref().take(request.len()).collect()).collect();
        Some(Applied { outcomes, bytes, wide_rows, chunks, digest: digest.digest(), feeds: edited.feeds })
    }
}

pub fn item(id: &str, action: Action) -> Item {
    Item { position: 0, index: IndexId(1), id: id.into(), action, if_seq: None, extras: None, aliased: None }
}

pub fn put(id: &str, source: &Json) -> Item {
    item(id, Action::Index(source.to_string().into()))
}

pub fn patch(id: &str, patch: Json) -> Item {
    item(id, Action::Update(Update { patch: patch.to_string().into(), upsert: None, detect_noop: true }))
}
