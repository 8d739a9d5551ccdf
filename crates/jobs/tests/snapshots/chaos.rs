//! All faults of a store at once: S3's errors, outages, a store that vanishes, is swapped or is rolled back, gateways that are
//! paused or killed at any call, and a second cluster in the same place. Meanwhile documents and definitions change, and
//! snapshots are taken, deleted and expired.
//!
//! *Images* of the store are made at random moments. In the end, whatever an image lists is restored from it, and must be just
//! what its cluster had at that epoch.

use super::history::{changes, everything, restore_everything};
use super::*;
use crate::rig::for_seeds_within;
use crate::s3;
use epochal_sim::Condition;
use futures::future::join_all;
use object_store::memory::InMemory;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::time::timeout;

const FAULTS: usize = 12;
/// How the calls begin at which a gateway is stopped. Without the longer ones, it would nearly always be a `GET`.
const CALLS: [&str; 14] = [
    "",
    "GET snapshots",
    "GET anchors",
    "LIST ",
    "PUT ",
    "PUT objects",
    "PUT snapshots",
    "PUT anchors",
    "PUT changes",
    "PUT log",
    "DELETE ",
    "DELETE snapshots",
    "DELETE objects",
    "DELETE log",
];

/// A cluster, and what its clients know.
struct Owner<'a> {
    rig: &'a Rig<'a>,
    /// That of an index which only this cluster has.
    name: &'static str,
    /// All that it has held, in order, each with the first epoch and the last at which that is certain.
    states: RefCell<Vec<(u64, u64, Json)>>,
}

/// What operators have been told of their snapshots.
#[derive(Clone, Default)]
struct Ledger {
    /// The UUIDs of those that have succeeded, and that nobody has tried to delete, by their names.
    kept: BTreeMap<String, String>,
    deleted: BTreeSet<String>,
    rollbacks: usize,
}

struct Chaos<'a> {
    owners: Vec<Owner<'a>>,
    ledger: RefCell<Ledger>,
    /// The true store, wherever it is.
    store: RefCell<Arc<InMemory>>,
    images: RefCell<Vec<(InMemory, Ledger)>>,
    is_over: Cell<bool>,
}

#[test]
fn whatever_a_store_lists_at_any_moment_is_restored_exactly() {
    for_seeds_within(
        7200 * SECOND,
        1,
        || Shape::new(["gcdt"; 3]).with_sets(1),
        async |rig| match rig.below(2) {
            0 => play(vec![Owner::new(rig, "ann")]).await,
            _ => {
                let both = async |other: &Rig| play(vec![Owner::new(rig, "ann"), Owner::new(other, "bob")]).await;
                rig.with_neighbour(both).await
            }
        },
    );
}

fn behind_s3(settings: Json) -> Json {
    let mut definition = vault(settings);
    definition["settings"]["bucket"] = s3::NAME.into();
    definition
}

async fn play(owners: Vec<Owner<'_>>) {
    let rig = owners[0].rig;
    rig.must("PUT /_snapshot/stranger", behind_s3(json!({}))).await;
    rig.must("DELETE /_snapshot/stranger", "").await;
    let stranger = rig.bucket.swap(Default::default());
    join_all(owners.iter().map(Owner::begin)).await;

    let (ledger, images, is_over) = Default::default();
    let chaos = Chaos { owners, ledger, store: rig.bucket.files().into(), images, is_over };
    let clients = chaos.owners.iter().map(|it| join3(chaos.change(it), chaos.operate(it, 0), chaos.operate(it, 1)));
    rig.bucket.fail(1);
    join3(join_all(clients), chaos.harm(&stranger), chaos.make_images()).await;
    rig.bucket.fail(0);

    let last_epochs = join_all(chaos.owners.iter().map(Owner::end)).await;
    // By then, no late request is on its way.
    sleep(25 * SECOND).await;
    chaos.make_image();
    for (files, ledger) in chaos.images.take() {
        rig.bucket.swap(files.into());
        join_all(chaos.owners.iter().map(|owner| owner.audit(&ledger, chaos.owners.len() == 1))).await;
    }
    for (owner, epoch) in chaos.owners.iter().zip(last_epochs) {
        let ranges = owner.listing().await.1;
        assert!(ranges.iter().any(|it| it.1["to_epoch"].as_u64() >= Some(epoch)), "{epoch} is not in {ranges:?}");
    }
}

impl Chaos<'_> {
    async fn pause(&self, most_seconds: usize) {
        sleep(SECOND * self.owners[0].rig.below(1000 * most_seconds) as u32 / 1000).await;
    }

    /// Some of its requests are refused, which does not matter.
    async fn change(&self, owner: &Owner<'_>) {
        let (rig, changes) = (owner.rig, changes());
        while !self.is_over.get() {
            self.pause(3).await;
            let document = format!("/{}/_doc/{}", ["shop", "old"][rig.below(2)], rig.below(6));
            let (line, body) = match rig.below(8) {
                0 => (format!("DELETE {document}"), Json::Null),
                1..4 => (format!("PUT {document}"), json!({"n": rig.below(1000), format!("f{}", rig.below(9)): 1})),
                4 => ("DELETE /shop/_alias/live".into(), Json::Null),
                _ => {
                    let (line, body) = changes[rig.below(changes.len())].clone();
                    (line.into(), body)
                }
            };
            // A write that made its own index would pass through one more state.
            let index = line.strip_prefix("PUT ").and_then(|path| path.split_once("/_doc")).map(|it| it.0);
            let (line, body) = match index {
                Some(index) if rig.insist(&format!("GET {index}"), "").await.0 == 404 => {
                    (format!("PUT {index}"), Json::Null)
                }
                _ => (line, body),
            };
            let before = rig.contents("shop").await.0;
            rig.insist(&line, &if body.is_null() { String::new() } else { body.to_string() }).await;
            owner.states.borrow_mut().last_mut().unwrap().1 = before;
            owner.note_state().await;
        }
    }

    /// Takes and deletes snapshots of one name.
    async fn operate(&self, owner: &Owner<'_>, number: usize) {
        let (rig, name) = (owner.rig, format!("{}-{number}", owner.name));
        let attempt = async |method: &str, last: &str| {
            let (status, task) =
                rig.insist(&format!("{method} /_snapshot/vault/{last}?wait_for_completion=false"), "").await;
            if status == 200 { rig.end_of(&task).await["response"].take() } else { Json::Null }
        };
        while !self.is_over.get() {
            self.pause(8).await;
            let rollbacks = self.ledger.borrow().rollbacks;
            // A rollback may undo whatever was done before it.
            let ledger = || Some(self.ledger.borrow_mut()).filter(|it| it.rollbacks == rollbacks);
            match rig.below(5) {
                0 => _ = attempt("POST", "_cleanup").await,
                1 | 2 => {
                    let uuid = self.ledger.borrow_mut().kept.remove(&name);
                    if attempt("DELETE", &name).await["acknowledged"] == true
                        && let Some(mut ledger) = ledger()
                    {
                        ledger.deleted.extend(uuid);
                    }
                }
                _ => {
                    let taken = attempt("PUT", &name).await["snapshot"].take();
                    if taken["state"] == "SUCCESS"
                        && let Some(mut ledger) = ledger()
                    {
                        ledger.kept.insert(name.clone(), text(&taken["uuid"]));
                    }
                }
            }
        }
    }

    async fn harm(&self, stranger: &InMemory) {
        let Owner { rig: rig @ Rig { bucket, .. }, .. } = self.owners[0];
        for _ in 0..FAULTS {
            bucket.fail([1, 10, 50][rig.below(3)]);
            self.pause(10).await;
            let fault = rig.below(12);
            tracing::info!("the store's fault is of kind {fault}");
            match fault {
                0..3 => {
                    bucket.fail([200, 1000, 1000][fault]);
                    self.pause(25).await;
                }
                3..6 => {
                    let mounted = bucket.swap(if fault == 3 { stranger.fork() } else { InMemory::new() }.into());
                    self.pause([1, 10][rig.below(2)]).await;
                    bucket.swap(mounted);
                }
                6 => self.roll_back().await,
                _ => self.stop_a_gateway().await,
            }
        }
        self.is_over.set(true);
    }

    /// Half of the time, it waits for a deletion to be on its way.
    async fn roll_back(&self) {
        let Owner { rig: rig @ Rig { bucket, .. }, .. } = self.owners[0];
        let earlier = Arc::new(bucket.files().fork());
        self.pause([1, 10][rig.below(2)]).await;
        let held = match ["DELETE objects", "DELETE changes"].get(rig.below(4)) {
            Some(call) => timeout(20 * SECOND, bucket.trap(call, rig.below(4))).await.ok(),
            None => None,
        };
        bucket.disarm();
        bucket.swap(earlier.clone());
        self.store.replace(earlier);
        self.ledger.replace_with(|it| Ledger { rollbacks: it.rollbacks + 1, ..Ledger::default() });
        drop(held);
    }

    async fn stop_a_gateway(&self) {
        let rig = self.owners[0].rig;
        let mut trap = rig.bucket.trap(CALLS[rig.below(CALLS.len())], rig.below(3));
        let (held, caller) = (timeout(15 * SECOND, &mut trap).await, rig.bucket.trapped());
        rig.bucket.disarm();
        let Some(caller) = caller else { return };
        let rig = self.owners.iter().rfind(|it| it.rig.first_caller <= caller).unwrap().rig;
        let (node, condition) =
            (caller - rig.first_caller, if rig.below(4) == 0 { Condition::Down } else { Condition::Frozen });
        rig.shunned.set(Some(node));
        rig.cluster.hold(&[node], &[condition], SECOND * rig.below(30) as u32).await;
        drop(held);
        rig.cluster.await_serving().await;
        rig.shunned.set(None);
    }

    async fn make_images(&self) {
        while !self.is_over.get() {
            self.pause(10).await;
            if self.owners[0].rig.below(8) == 0 {
                self.make_image();
            }
        }
    }

    fn make_image(&self) {
        tracing::info!("an image of the store is made");
        self.images.borrow_mut().push((self.store.borrow().fork(), self.ledger.borrow().clone()));
    }
}

impl<'a> Owner<'a> {
    fn new(rig: &'a Rig, name: &'static str) -> Owner<'a> {
        Owner { rig, name, states: Default::default() }
    }

    async fn begin(&self) {
        let rig = self.rig;
        rig.load("shop", 12).await;
        rig.must(&format!("PUT /{}", self.name), "").await;
        self.note_state().await;
        let (interval, retention) = [("15s", "20s"), ("30s", "60s"), ("1h", "1d")][rig.below(3)];
        let settings = json!({"continuous": true, "snapshot_interval": interval, "retention": retention});
        rig.must("PUT /_snapshot/vault", behind_s3(settings)).await;
    }

    async fn note_state(&self) {
        let (epoch, state) = (self.rig.contents("shop").await.0, everything(self.rig).await.1);
        self.states.borrow_mut().push((epoch, u64::MAX, state));
    }

    /// Waits until the backup says that it has everything, and stops it. Gives an epoch that it must then have.
    async fn end(&self) -> u64 {
        let (rig, epoch) = (self.rig, self.rig.contents("shop").await.0);
        // An idle log takes its time.
        rig.must(&format!("POST /{}/_doc", self.name), json!({})).await;
        let now = rig.true_time().await as u64;
        let has_caught_up = async || status_of_backup(rig).await["covered_time_in_millis"].as_u64() > Some(now);
        rig.until("the backup has caught up", has_caught_up).await;
        rig.must("PUT /_snapshot/vault", behind_s3(json!({"readonly": true}))).await;
        await_no_task(rig).await;
        epoch
    }

    /// This cluster's whole snapshots, and its ranges of epochs, each with the name of the snapshot that it goes on from.
    async fn listing(&self) -> (Vec<Json>, Vec<(String, Json)>) {
        let is_own =
            |it: &&Json| it["state"] == "SUCCESS" && it["indices"].as_array().unwrap().contains(&self.name.into());
        let all = self.rig.get("/_snapshot/vault/_all").await;
        let own = Vec::from_iter(all["snapshots"].as_array().unwrap().iter().filter(is_own).cloned());
        let with_base = |range: &Json| {
            let is_base = |it: &&Json| it["epoch"] == range["from_epoch"] && it["start_time"] == range["from_time"];
            let base = all["snapshots"].as_array().unwrap().iter().find(is_base).expect("a range begins at a snapshot");
            own.contains(base).then(|| (text(&base["snapshot"]), range.clone()))
        };
        let covered = self.rig.get("/_snapshot/vault/_continuous").await["covered"].take();
        let ranges = covered.as_array().unwrap().iter().filter_map(with_base).collect();
        (own, ranges)
    }

    async fn audit(&self, ledger: &Ledger, is_alone: bool) {
        let (snapshots, ranges) = self.listing().await;
        let uuids = BTreeSet::from_iter(snapshots.iter().map(|it| text(&it["uuid"])));
        for (name, uuid) in ledger.kept.iter().filter(|(name, _)| name.starts_with(self.name)) {
            assert!(uuids.contains(uuid), "the snapshot {name} {uuid} is lost");
        }
        assert_eq!(&uuids & &ledger.deleted, BTreeSet::new(), "deleted snapshots are listed");
        assert!(ranges.len() <= 1 || ledger.rollbacks > 0, "the log has a gap: {ranges:?}");

        for snapshot in &snapshots {
            let from = format!("vault/{}", text(&snapshot["snapshot"]));
            assert_eq!(self.assert_restores(&from, json!({})).await, snapshot["epoch"]);
        }
        for (base, range) in &ranges {
            let from = if is_alone { "vault".into() } else { format!("vault/{base}") };
            let [first, last] = ["from_epoch", "to_epoch"].map(|end| range[end].as_u64().unwrap());
            for epoch in [last, first + self.rig.below((last - first + 1) as usize) as u64] {
                assert_eq!(self.assert_restores(&from, json!({"epoch": epoch})).await, epoch);
            }
        }
        // A rollback may leave a segment behind a hole, and then the last epoch is rightly refused.
        if let Some((_, range)) = ranges.last().filter(|_| is_alone) {
            let restored = restore_everything(self.rig, "vault", json!({})).await;
            let is_hole = |error: &Json| ledger.rollbacks > 0 && error.to_string().contains("; to restore ");
            if !restored.as_ref().is_err_and(is_hole) {
                assert!(Some(self.assert_is_exact("vault", json!({}), restored).await) >= range["to_epoch"].as_u64());
            }
        }
    }

    /// Gives the epoch.
    async fn assert_restores(&self, from: &str, moment: Json) -> u64 {
        let restored = restore_everything(self.rig, from, moment.clone()).await;
        self.assert_is_exact(from, moment, restored).await
    }

    async fn assert_is_exact(&self, from: &str, moment: Json, restored: Result<u64, Json>) -> u64 {
        let epoch = restored.unwrap_or_else(|error| panic!("{from} {moment} is listed, but: {error}"));
        let (found, states) = (everything(self.rig).await.1, self.states.borrow());
        // While a change was under way, the state may be the one before it or the one after.
        let (earliest, latest) = (states.iter().rfind(|it| it.0 <= epoch), states.iter().find(|it| epoch <= it.1));
        let expected = [&earliest.unwrap().2, &latest.unwrap().2];
        // A write may map its fields before it is applied.
        let is_right = expected.iter().any(|it| documents(it) == documents(&found))
            && expected.iter().any(|it| definitions(it) == definitions(&found));
        assert!(
            is_right,
            "{from} {moment} has at {epoch}
{found}, and not
{}",
            expected[0]
        );
        epoch
    }
}

/// Of a state, by index.
fn documents(state: &Json) -> Json {
    let filled = state[0].as_object().unwrap().iter().filter(|(_, index)| index["documents"] != json!({}));
    filled.map(|(name, index)| (name, json!([index["documents"], index["sized"]]))).collect()
}

/// The rest of it.
fn definitions(state: &Json) -> Json {
    let mut state = state.clone();
    for index in state[0].as_object_mut().unwrap().values_mut() {
        (index["documents"], index["sized"]) = Default::default();
    }
    state
}
