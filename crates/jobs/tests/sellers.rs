//! Clients that keep editing a few documents, and remember what they were told.

use crate::rig::{Rig, SECOND, text};
use serde_json::{Value as Json, json};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use tokio::time::sleep;

/// Each document's version and source.
pub type Contents = BTreeMap<String, (u64, Json)>;

#[derive(Default)]
pub struct Sellers {
    /// By their epochs and seqs, the results of the writes that changed something, each with the mark that it wrote.
    pub acknowledged: RefCell<BTreeMap<(u64, u64), (Json, u64)>>,
    pub must_stop: Cell<bool>,
    marks_made: Cell<u64>,
}

impl Sellers {
    /// Three of them send small bulks for ids below some number, until they must stop.
    pub async fn edit(&self, rig: &Rig<'_>, index: &str, ids: usize) {
        let seller = async || {
            while !self.must_stop.get() {
                let marks =
                    Vec::from_iter((0..=rig.below(6)).map(|_| self.marks_made.replace(self.marks_made.get() + 1)));
                let lines = marks.iter().map(|&mark| {
                    let id = json!({"_id": rig.below(ids)});
                    match rig.below(4) {
                        0 => format!("{}\n", json!({"delete": id})),
                        1 => format!("{}\n{}\n", json!({"update": id}), json!({"doc": {"n": 1000 + mark}})),
                        _ => format!("{}\n{}\n", json!({"index": id}), json!({"state": "new", "n": 1000 + mark})),
                    }
                });
                let answer = rig.must(&format!("POST /{index}/_bulk"), String::from_iter(lines)).await;
                for (item, mark) in answer["items"].as_array().unwrap().iter().zip(marks) {
                    let result = item.as_object().unwrap().values().next().unwrap();
                    if result["status"] != 404 {
                        assert!(result["error"].is_null(), "a write was refused: {result}");
                        let place = ["_epoch", "_seq_no"].map(|name| result[name].as_u64().unwrap());
                        self.acknowledged.borrow_mut().insert(place.into(), (result.clone(), 1000 + mark));
                    }
                }
                sleep(SECOND * rig.below(300) as u32 / 1000).await;
            }
        };
        futures::future::join3(seller(), seller(), seller()).await;
    }

    /// Asserts that an index of so many loaded documents has just what the acknowledged writes had made of it by an epoch.
    pub fn assert_made(&self, loaded: usize, (epoch, contents): &(u64, Contents)) {
        let mut expected = BTreeMap::from_iter((0..loaded).map(|id| (id.to_string(), (1, id as u64))));
        for (_, (result, mark)) in self.acknowledged.borrow().range(..=(*epoch, u64::MAX)) {
            match result["result"] == "deleted" {
                true => expected.remove(&text(&result["_id"])),
                false => expected.insert(text(&result["_id"]), (result["_version"].as_u64().unwrap(), *mark)),
            };
        }
        let found =
            contents.iter().map(|(id, (version, source))| (id.clone(), (*version, source["n"].as_u64().unwrap())));
        assert_eq!(BTreeMap::from_iter(found), expected, "at epoch {epoch}");
    }
}

/// Repartitions and regroups, which reissues every document, until the sellers stop.
pub async fn reshape(rig: &Rig<'_>, sellers: &Sellers) {
    while !sellers.must_stop.get() {
        sleep(SECOND * rig.below(8) as u32).await;
        let (gateway, count) = (rig.any_gateway(), 1 + rig.below(4) as u16);
        // It is refused while an earlier change is under way.
        match rig.below(2) {
            0 => drop(rig.cluster.repartition(gateway, count).await),
            _ => drop(rig.cluster.regroup(gateway, count).await),
        }
    }
}
