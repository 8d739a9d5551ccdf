//! What other clients do beside a task, and what they have been told.

use super::Kind;
use crate::rig::{Rig, text};
use crate::sellers::Contents;
use serde_json::{Value as Json, json};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

/// The two names that a task is given.
pub const SOURCE: &str = "shop";
pub const DESTINATION: &str = "copy";
/// Two in three of them match.
pub const DOCUMENTS: u64 = 24;
/// The one that clients edit.
const EDITED: &str = "shop-23";
const VERSIONED: &str = "_doc/sold?version_type=external&version=";

/// Each is drawn so many times as often.
macro_rules! upheavals {
    ($($name:ident: $weight:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Upheaval {
            $($name,)*
        }

        impl Upheaval {
            pub fn draw(rig: &Rig) -> Upheaval {
                let all = [$(&[Upheaval::$name; $weight][..],)*].concat();
                all[rig.below(all.len())]
            }
        }
    };
}

upheavals! {
    Delete: 1,
    Remake: 3,
    MoveAlias: 2,
    Switch: 2,
    ChangeScript: 1,
    DeleteScript: 1,
    MapField: 1,
    BeStrict: 1,
    BlockWrites: 1,
    BeReadOnly: 1,
    Close: 1,
    Edit: 1,
    DeleteByVersion: 1,
    ClosePins: 1,
    Cancel: 1,
}

/// An index that one of the two names has meant. It has an alias of its own, which follows it through every switch.
#[derive(Clone, Debug)]
pub struct Generation {
    pub number: usize,
    pub name: &'static str,
    /// Whether that name began as an alias.
    is_alias: bool,
    /// Whether it had the name before the task's request was answered.
    pub may_be_meant: bool,
    pub may_be_gone: bool,
    /// As clients have written them.
    pub documents: BTreeMap<String, Json>,
    acknowledged: BTreeSet<Upheaval>,
}

impl Generation {
    pub fn alias(&self) -> String {
        format!("generation-{}", self.number)
    }

    pub fn is_whole_in(&self, contents: &Contents) -> bool {
        contents.keys().eq(self.documents.keys()) && contents.values().all(|(_, it)| it["generation"] == self.number)
    }

    fn edited(&self) -> Json {
        json!({"generation": self.number, "state": "edited", "runs": 0})
    }
}

pub struct World<'a> {
    pub rig: &'a Rig<'a>,
    pub kind: Kind,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    generations: Vec<Generation>,
    /// The generation that each name means.
    meanings: BTreeMap<&'static str, usize>,
    scripts_stored: u64,
    /// The first answer to the task's request, and how many scripts had been stored by then.
    answer: Option<(Json, u64)>,
    has_excuse: bool,
    has_lost_destination: bool,
    /// Whether the copy of the first generation has taken an edit by its own name.
    has_edited_copy: bool,
}

impl<'a> World<'a> {
    pub async fn new(rig: &'a Rig<'a>, kind: Kind) -> World<'a> {
        let world = World { rig, kind, state: Default::default() };
        world.store_script().await;
        world.make(SOURCE, rig.below(2) == 0).await;
        if kind == Kind::Reindex {
            world.make(DESTINATION, rig.below(2) == 0).await;
        }
        world
    }

    pub fn note_answer(&self, answer: &Json) {
        println!("the client is told {answer}");
        let mut state = self.state.borrow_mut();
        state.answer = Some((answer.clone(), state.scripts_stored));
    }

    pub fn is_answered(&self) -> bool {
        self.state.borrow().answer.is_some()
    }

    pub fn has_excuse(&self) -> bool {
        self.state.borrow().has_excuse
    }

    pub fn has_lost_destination(&self) -> bool {
        self.state.borrow().has_lost_destination
    }

    pub fn may_mean_script(&self, number: u64) -> bool {
        self.state.borrow().answer.as_ref().is_some_and(|&(_, stored)| number <= stored)
    }

    pub fn generations(&self, has_switched: bool) -> Vec<Generation> {
        let mut all = self.state.borrow().generations.clone();
        if let Some(it) = all.first_mut().filter(|_| has_switched && self.state.borrow().has_edited_copy) {
            it.documents.insert(EDITED.into(), it.edited());
        }
        all
    }

    pub async fn index_of(&self, name: &str) -> Option<String> {
        let (status, found) = self.rig.insist(&format!("GET /{name}/_settings"), "").await;
        (status == 200).then(|| found.as_object().unwrap().keys().next().unwrap().clone())
    }

    pub async fn contents(&self, name: &str) -> Option<Contents> {
        let contents = self.rig.contents(&self.index_of(name).await?).await.1;
        // The first write to its generation has brought that field.
        assert_eq!(self.rig.get(&format!("/{name}/_count?q=_exists_:runs")).await["count"], contents.len(), "{name}");
        Some(contents)
    }

    /// Tells whether a request has been acknowledged.
    async fn attempt(&self, line: String, body: Json) -> bool {
        let (status, answer) =
            self.rig.insist(&line, &if body.is_null() { String::new() } else { body.to_string() }).await;
        println!("{line} {body}: {status} {}", answer["error"]["reason"]);
        answer["error"].is_null()
    }

    pub async fn suffer(&self, upheaval: Upheaval) {
        use Upheaval::*;
        let World { rig, kind, .. } = *self;
        let has_destination = matches!(kind, Kind::Reindex | Kind::Switch | Kind::Restore);
        let name = if has_destination && rig.below(2) == 0 { DESTINATION } else { SOURCE };
        let is_answered = self.is_answered();
        self.state.borrow_mut().has_excuse |= match upheaval {
            ChangeScript | Edit | DeleteByVersion | ClosePins => false,
            MoveAlias if (kind, name) == (Kind::Restore, DESTINATION) => true,
            MoveAlias | Switch | DeleteScript => !is_answered,
            MapField => kind == Kind::Switch,
            Delete | Remake | BeStrict | BlockWrites | BeReadOnly | Close | Cancel => true,
        };
        match upheaval {
            Delete | Remake => {
                if self.delete(name).await && upheaval == Remake {
                    self.make(name, false).await;
                }
            }
            MoveAlias => self.make(name, true).await,
            Switch => {
                let dest = json!({"index": format!("switched-{}", rig.below(1 << 30))});
                let body = json!({"source": {"index": name}, "dest": dest, "delete_source": rig.below(2) == 0});
                self.attempt("POST /_reindex/_switch?wait_for_completion=false".into(), body).await;
            }
            ChangeScript => self.store_script().await,
            DeleteScript => _ = self.attempt("DELETE /_scripts/stamp".into(), Json::Null).await,
            ClosePins => _ = self.attempt("DELETE /_search/point_in_time/_all".into(), Json::Null).await,
            Cancel => {
                let task = self.state.borrow().answer.as_ref().and_then(|(answer, _)| answer.get("task").map(text));
                let which = task.map(|task| format!("/{task}")).unwrap_or_default();
                self.attempt(format!("POST /_tasks{which}/_cancel"), Json::Null).await;
            }
            Edit if (kind, name) == (Kind::Switch, DESTINATION) => self.edit_copy().await,
            MapField | BeStrict | BlockWrites | BeReadOnly | Close | Edit | DeleteByVersion => {
                self.change(name, upheaval).await
            }
        }
    }

    async fn store_script(&self) {
        self.state.borrow_mut().scripts_stored += 1;
        let number = self.state.borrow().scripts_stored;
        let source = format!("ctx._source.runs += 1; ctx._source.script = {number}; ctx._source.at = ctx._now");
        self.rig.must("PUT /_scripts/stamp", json!({"script": {"lang": "painless", "source": source}})).await;
    }

    /// Makes a generation, and gives it a name if that can be had.
    async fn make(&self, name: &'static str, is_alias: bool) {
        let number = self.state.borrow().generations.len();
        let document = |id| {
            let state = if id % 3 == 0 { "kept" } else { "old" };
            (format!("{name}-{id}"), json!({"generation": number, "state": state, "runs": 0}))
        };
        let (documents, acknowledged) = ((0..DOCUMENTS).map(document).collect(), BTreeSet::new());
        let mut new = Generation {
            number,
            name,
            is_alias,
            may_be_meant: !self.is_answered(),
            may_be_gone: false,
            documents,
            acknowledged,
        };
        let index = if is_alias { format!("index-{number}") } else { name.into() };
        let mappings = json!({"properties": {"state": {"type": "keyword"}}});
        if !self.attempt(format!("PUT /{index}"), json!({"mappings": mappings, "aliases": {new.alias(): {}}})).await {
            return;
        }
        let lines = new.documents.iter().map(|(id, source)| format!("{}\n{source}\n", json!({"index": {"_id": id}})));
        let loaded = self.rig.must(&format!("POST /{index}/_bulk"), String::from_iter(lines)).await;
        assert_eq!(loaded["errors"], false, "{loaded}");
        let actions = json!([{"remove": {"index": "*", "alias": name}}, {"add": {"index": index, "alias": name}}]);
        let has_name = !is_alias || self.attempt("POST /_aliases".into(), json!({"actions": actions})).await;
        new.may_be_meant &= has_name;
        let mut state = self.state.borrow_mut();
        state.generations.push(new);
        if has_name {
            state.meanings.insert(name, number);
            state.has_lost_destination |= name == DESTINATION;
        }
    }

    /// Deletes whatever a name leads to, and tells whether it is free.
    async fn delete(&self, name: &'static str) -> bool {
        {
            let State { generations, meanings, has_lost_destination, .. } = &mut *self.state.borrow_mut();
            *has_lost_destination |= name == DESTINATION;
            let may_be_switched = (self.kind, name) == (Kind::Switch, DESTINATION);
            for it in generations {
                it.may_be_gone |= meanings.get(name) == Some(&it.number) || may_be_switched && it.may_be_meant;
            }
        }
        while let Some(index) = self.index_of(name).await {
            if !self.attempt(format!("DELETE /{index}"), Json::Null).await && self.index_of(name).await == Some(index) {
                return false;
            }
        }
        self.state.borrow_mut().meanings.remove(name);
        true
    }

    /// Writes to the destination of a switch by its own name.
    async fn edit_copy(&self) {
        let Some(index) = self.index_of(DESTINATION).await.filter(|_| self.is_answered() && !self.has_excuse()) else {
            return;
        };
        let edited = self.state.borrow().generations[0].edited();
        if self.attempt(format!("PUT /{index}/_doc/{EDITED}"), edited).await {
            self.state.borrow_mut().has_edited_copy = true;
        }
    }

    /// Asks for something that must last if it is acknowledged.
    async fn change(&self, name: &str, upheaval: Upheaval) {
        let Some(number) = self.state.borrow().meanings.get(name).copied() else { return };
        let generation = self.state.borrow().generations[number].clone();
        if generation.may_be_gone {
            return;
        }
        let edited = EDITED.replace(SOURCE, name);
        let (method, path, body) = match upheaval {
            Upheaval::MapField => ("PUT", "_mapping".into(), json!({"properties": {"sku": {"type": "keyword"}}})),
            Upheaval::BeStrict => ("PUT", "_mapping".into(), json!({"dynamic": "strict"})),
            Upheaval::BlockWrites => ("PUT", "_settings".into(), json!({"blocks.write": true})),
            Upheaval::BeReadOnly => ("PUT", "_settings".into(), json!({"blocks.read_only": true})),
            Upheaval::Close => ("POST", "_close".into(), Json::Null),
            Upheaval::Edit => ("PUT", format!("_doc/{edited}?require_alias=true"), generation.edited()),
            _ => ("DELETE", format!("{VERSIONED}9"), Json::Null),
        };
        if self.attempt(format!("{method} /{}/{path}", generation.alias()), body.clone()).await {
            let generation = &mut self.state.borrow_mut().generations[number];
            generation.acknowledged.extend((upheaval != Upheaval::Edit).then_some(upheaval));
            generation.documents.extend((upheaval == Upheaval::Edit).then_some((edited, body)));
        }
    }

    pub async fn lift_blocks(&self, index: &str) {
        self.rig
            .must(&format!("PUT /{index}/_settings"), json!({"blocks.write": null, "blocks.read_only": null}))
            .await;
        self.rig.must(&format!("POST /{index}/_open"), "").await;
    }

    pub async fn check_definitions_and_lift_blocks(&self) {
        let rig = self.rig;
        for generation in self.generations(false) {
            let Some(index) = self.index_of(&generation.alias()).await else { continue };
            let shown = rig.get(&format!("/{index}")).await[&index].take();
            let has_name = self.state.borrow().meanings.get(generation.name) == Some(&generation.number);
            let is_named = self.index_of(generation.name).await.is_some_and(|it| it == index);
            // A switch that keeps its source moves only aliases.
            assert!(is_named == has_name || has_name && !generation.is_alias, "{index}: {shown}");
            let (mappings, blocks) = (&shown["mappings"], &shown["settings"]["index"]["blocks"]);
            let mut found = vec![
                (Upheaval::MapField, mappings["properties"]["sku"]["type"] == "keyword"),
                (Upheaval::BeStrict, mappings["dynamic"] == "strict"),
                (Upheaval::BlockWrites, blocks["write"] == "true"),
                (Upheaval::BeReadOnly, blocks["read_only"] == "true"),
                (Upheaval::Close, rig.insist(&format!("GET /{index}/_count"), "").await.0 == 400),
            ];
            self.lift_blocks(&index).await;
            found.push((
                Upheaval::DeleteByVersion,
                rig.insist(&format!("DELETE /{index}/{VERSIONED}5"), "").await.0 == 409,
            ));
            let found =
                BTreeSet::from_iter(found.into_iter().filter_map(|(upheaval, holds)| holds.then_some(upheaval)));
            assert_eq!(found, generation.acknowledged, "{index}: {shown}");
        }
    }
}
