//! Each step of a bulk in instalments meets each change of what its names stand for. Every item is then applied once, in the index
//! that its name first led to, or is refused.

use epochal_compat::Since;
use epochal_gateway::{Bulk, Gateway, ReadOptions, Reader};
use epochal_model::{
    Account, Action, Alias, AliasChange, Document, Error, ErrorKind, Expect, IdempotencyKey, Schema, ScriptedUpdate,
    UnknownFields, WallTime, Write, WriteOutcome,
};
use epochal_sim::Condition::SlowNetwork;
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::join;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const GROUPS: [usize; 3] = [2, 5, 8];
const PATIENCE: Duration = Duration::from_secs(60);
/// So many items go to an index that nothing happens to, and the others to one that is rebound.
const STEADY: usize = 15;
const ITEMS: usize = 60;
/// An instalment has six such.
const LINE_BYTES: u32 = 200_000;
const STEPS: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rebinding {
    ScriptReplaced,
    IndexDeleted,
    IndexRemade,
    /// Its items give an alias, then another, and then its own name.
    IndexOfManyNamesDeleted,
    IndexOfManyNamesDeletedLongAgo,
    AliasMoved,
    /// And the catalog forgets where it was.
    AliasMovedLongAgo,
}

/// One bulk, with names of its own.
struct Case<'a> {
    cluster: &'a Cluster,
    rebinding: Rebinding,
    name: String,
}

impl Case<'_> {
    async fn on_gateway<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        gateway: usize,
        work: impl FnOnce(Gateway) -> F + Send + 'static,
    ) -> T {
        self.cluster.run_on(GATEWAYS[gateway], work).unwrap().await.unwrap()
    }

    fn named(&self, part: &str) -> String {
        format!("{}-{part}", self.name)
    }

    fn has_alias(&self) -> bool {
        matches!(self.rebinding, Rebinding::AliasMoved | Rebinding::AliasMovedLongAgo)
    }

    fn has_many_names(&self) -> bool {
        matches!(self.rebinding, Rebinding::IndexOfManyNamesDeleted | Rebinding::IndexOfManyNamesDeletedLongAgo)
    }

    fn is_deleted(&self) -> bool {
        matches!(self.rebinding, Rebinding::IndexDeleted | Rebinding::IndexRemade) || self.has_many_names()
    }

    fn name_of_item(&self, at: usize) -> String {
        self.named(match at {
            ..STEADY => "steady",
            _ if self.has_many_names() => ["live", "second", "old"][3 * (at - STEADY) / (ITEMS - STEADY)],
            _ if self.has_alias() => "live",
            _ => "old",
        })
    }

    async fn create(&self, part: &str) {
        let (name, schema) = (self.named(part), Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() });
        // The rest of the bulk may have made it.
        let _ = self.on_gateway(2, async move |it| it.create_index(&name, 1, schema, PATIENCE).await).await;
    }

    async fn point_alias_at(&self, part: &str) {
        let alias = Alias { index_routing: Since(Some(part.into())), ..Alias::new(self.named("live"), None) };
        let changes = [
            AliasChange::RemoveIfPresent(self.named("old"), self.named("live")),
            AliasChange::Add(self.named(part), alias),
        ];
        let changes = changes[usize::from(part == "old")..].to_vec();
        self.on_gateway(2, async move |it| it.change_aliases(changes, None, PATIENCE).await).await.unwrap();
    }

    async fn prepare(&self) {
        for part in ["steady", "old", "new"] {
            self.create(part).await;
        }
        self.point_alias_at("old").await;
        let second = vec![AliasChange::Add(self.named("old"), Alias::new(self.named("second"), None))];
        self.on_gateway(2, async move |it| it.change_aliases(second, None, PATIENCE).await).await.unwrap();
    }

    async fn rebind(&self) {
        let old = self.named("old");
        match self.rebinding {
            Rebinding::ScriptReplaced => {}
            _ if self.is_deleted() => {
                self.on_gateway(2, async move |it| it.delete_index(&old, None, PATIENCE).await).await.unwrap()
            }
            _ => self.point_alias_at("new").await,
        }
        match self.rebinding {
            Rebinding::IndexRemade => self.create("old").await,
            Rebinding::AliasMovedLongAgo | Rebinding::IndexOfManyNamesDeletedLongAgo => {
                sleep(Duration::from_secs(20)).await
            }
            _ => {}
        }
    }

    /// Each item raises a count of its own, by a script with a comment of so many bytes.
    async fn send(
        &self,
        gateway: usize,
        comment: usize,
        is_keyed: bool,
        timeout: Duration,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let item = |at: usize| {
            let script = format!("ctx._source.n += 1 /*{}*/", " ".repeat(comment)).into();
            let upsert = Some(r#"{"n":1}"#.into());
            let update =
                ScriptedUpdate { script, params: "{}".into(), upsert, runs_on_upsert: false, now: WallTime(0) };
            let name = self.name_of_item(at);
            Write {
                expect: Expect::Nothing,
                action: Action::Script(update.into()),
                ..Write::reissue(&name, at.to_string())
            }
        };
        let (writes, sizes) = ((0..ITEMS).map(item).collect(), vec![LINE_BYTES; ITEMS]);
        let bulk = Bulk { writes, sizes, is_large: true, is_atomic: false, names_stored_script: true };
        let key = is_keyed.then(|| IdempotencyKey::new(self.name.as_bytes(), &[]));
        let write = async move |it: Gateway| it.write_bulk(&Account::unlimited(), bulk, key, timeout, || timeout).await;
        self.on_gateway(gateway, write).await.map(|bulk| bulk.outcomes)
    }

    /// By the items' positions.
    async fn stored_in(&self, part: &str) -> Vec<Option<Document>> {
        let (name, ids) = (self.named(part), Vec::from_iter((0..ITEMS).map(|at| at.to_string())));
        let read = async move |it: Gateway| {
            let (name, ids) = (&name, &ids);
            let get = |reader: Reader| async move { reader.get(&*reader.index(name)?, ids, &Default::default()).await };
            it.read(ReadOptions { min_epoch: None, pin: None, timeout: PATIENCE }, get).await
        };
        match self.on_gateway(0, read).await {
            Err(error) if error.kind == ErrorKind::IndexNotFound => vec![None; ITEMS],
            found => found.unwrap().value,
        }
    }

    /// Gives how many items the old index was given, of those that were sent to its name.
    async fn check(&self, outcomes: &[WriteOutcome]) -> usize {
        let name = &self.name;
        let (steady, old, new) =
            (self.stored_in("steady").await, self.stored_in("old").await, self.stored_in("new").await);
        assert!(steady.iter().chain(&old).chain(&new).flatten().all(|it| it.version == 1), "{name} was applied twice");
        assert!(
            outcomes[..STEADY].iter().all(|it| it.result.is_ok()) && steady.iter().flatten().count() == STEADY,
            "{name}"
        );
        let is_gone = self.is_deleted();
        let (part, successor) = if is_gone { ("old", &old) } else { ("new", &new) };
        let mut in_successor = successor.iter().flatten().count();
        if self.has_many_names() {
            // Each name makes an index of its own if the deletion has come before all of the items.
            for part in ["live", "second"] {
                in_successor += self.stored_in(part).await.iter().flatten().count();
            }
            if in_successor == ITEMS - STEADY {
                return 0;
            }
        }
        assert!([0, ITEMS - STEADY].contains(&in_successor), "{name} has {in_successor} items in a later index");
        let (part, home) = if in_successor > 0 { (part, successor) } else { ("old", &old) };
        for (outcome, stored) in outcomes.iter().zip(home).skip(STEADY) {
            match (outcome.result.as_ref().map_err(|error| error.kind), stored) {
                (Ok(_), None) => assert!(is_gone && in_successor == 0, "{name} has lost {outcome:?}"),
                (Ok(_), Some(stored)) if self.has_alias() => {
                    assert_eq!(
                        (outcome.aliased.clone(), stored.routing.as_deref()),
                        (Some(self.named(part)), Some(part))
                    )
                }
                (Ok(_), Some(_)) => {}
                (Err(ErrorKind::IndexNotFound), None) if is_gone => {}
                (Err(ErrorKind::Overloaded), None)
                    if matches!(
                        self.rebinding,
                        Rebinding::AliasMovedLongAgo | Rebinding::IndexOfManyNamesDeletedLongAgo
                    ) => {}
                _ => panic!("{name} was told {outcome:?}"),
            }
        }
        outcomes[STEADY..].iter().filter(|it| it.result.is_ok()).count() - in_successor
    }

    /// A simulation ends by counting each store's files, of which every index has its own.
    async fn clean_up(&self) {
        for name in ["steady", "old", "new", "live", "second"].map(|part| self.named(part)) {
            let _ = self.on_gateway(2, async move |it| it.delete_index(&name, None, PATIENCE).await).await;
        }
    }

    async fn count_in_old(&self) -> usize {
        self.stored_in("old").await.iter().flatten().count()
    }
}

/// `run` is given each moment of a bulk's life, and tells whether the rebinding came after some of its items and before others.
fn at_each_step(rebindings: &[Rebinding], run: impl AsyncFn(&Case<'_>, Duration) -> bool) {
    for &rebinding in rebindings {
        Simulation::run(0, Shape::new(["g cd t"; 3]).with_sets(2), async |Simulation { cluster, .. }| {
            let slow = cluster.impose(&GROUPS, &[SlowNetwork(Duration::from_millis(40))]);
            let case = |step| Case { cluster, rebinding, name: format!("{rebinding:?}-{step}").to_lowercase() };
            let undisturbed = case(0);
            undisturbed.prepare().await;
            let began = Instant::now();
            undisturbed.send(0, 0, true, PATIENCE).await.unwrap();
            let (life, mut has_come_between) = (began.elapsed(), false);
            for step in 1..=STEPS {
                let case = case(step);
                case.prepare().await;
                has_come_between |= run(&case, life * step / STEPS).await;
                case.clean_up().await;
            }
            assert!(has_come_between, "{rebinding:?}");
            cluster.lift(slow);
        });
    }
}

fn is_a_part(items: usize) -> bool {
    (1..ITEMS - STEADY).contains(&items)
}

#[test]
fn a_retry_through_another_gateway_goes_on_where_the_first_copy_was_aimed() {
    use Rebinding::*;
    let rebindings = [
        ScriptReplaced,
        IndexDeleted,
        IndexRemade,
        IndexOfManyNamesDeleted,
        IndexOfManyNamesDeletedLongAgo,
        AliasMoved,
        AliasMovedLongAgo,
    ];
    at_each_step(&rebindings, async |case, moment| {
        let first = case.send(0, 0, true, moment).await;
        sleep(Duration::from_secs(1)).await;
        let before = case.count_in_old().await;
        case.rebind().await;
        let comment = if case.rebinding == ScriptReplaced { 30_000 } else { 0 };
        let retried = case.send(1, comment, true, PATIENCE).await.unwrap();
        assert!(case.check(&retried).await >= before);
        assert!(first.is_err() || first.as_ref() == Ok(&retried));
        assert_eq!(case.send(2, 0, true, PATIENCE).await.unwrap(), retried);
        is_a_part(before)
    });
}

#[test]
fn a_bulk_that_is_under_way_goes_on_where_it_was_aimed() {
    use Rebinding::*;
    at_each_step(&[IndexDeleted, IndexRemade, IndexOfManyNamesDeleted, AliasMoved], async |case, moment| {
        let rebind = async {
            sleep(moment).await;
            case.rebind().await;
            Instant::now()
        };
        let send = async { (case.send(0, 0, false, PATIENCE).await.unwrap(), Instant::now()) };
        let ((outcomes, answered), rebound) = join(send, rebind).await;
        let in_old = case.check(&outcomes).await;
        if case.has_alias() { in_old > 0 && rebound < answered } else { is_a_part(in_old) }
    });
}
