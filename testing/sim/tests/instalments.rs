//! Bulks that are applied in instalments.

use epochal_gateway::{Bulk, Gateway, ReadOptions, Reader};
use epochal_model::{
    Account, Action, Error, ErrorKind, Expect, FieldKind, IdempotencyKey, Schema, UnknownFields, Write, WriteOutcome,
};
use epochal_sim::Condition::{Deaf, Down, Frozen, Mute, SlowNetwork};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::{join, join_all};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const GROUPS: [usize; 3] = [2, 5, 8];
const INDEX: &str = "feed";
/// Each instalment has some ten of them.
const PADDING: usize = 100_000;

fn shape() -> Shape {
    Shape::new(["g cd t"; 3]).with_sets(2)
}

async fn create_index(cluster: &Cluster) {
    let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let create = async |it: Gateway| it.create_index(INDEX, 1, schema, 5 * SECOND).await;
    cluster.run_on(GATEWAYS[0], create).unwrap().await.unwrap().unwrap();
}

fn put(id: String, source: String) -> Write {
    Write { expect: Expect::Nothing, action: Action::Index(source.into()), ..Write::reissue(INDEX, id) }
}

/// Its last third writes earlier ids again.
fn bulk(name: &str, items: usize) -> Vec<Write> {
    let item = |at: usize| {
        put(format!("{name}-{}", at % (items * 2 / 3)), format!(r#"{{"at":{at},"p":"{}"}}"#, "x".repeat(PADDING)))
    };
    (0..items).map(item).collect()
}

fn large_bulk(writes: &[Write]) -> Bulk {
    let (writes, sizes) = (writes.to_vec(), writes.iter().map(|write| write.action.bytes() as u32).collect());
    Bulk { writes, sizes, is_large: true, is_atomic: false, names_stored_script: false }
}

/// A gateway that dies leaves the outcome unknown.
async fn send(
    cluster: &Cluster,
    gateway: usize,
    writes: &[Write],
    key: Option<IdempotencyKey>,
    timeout: Duration,
) -> Result<Vec<WriteOutcome>, ErrorKind> {
    let bulk = large_bulk(writes);
    let write = async move |it: Gateway| it.write_bulk(&Account::unlimited(), bulk, key, timeout, || timeout).await;
    let answer = cluster.run_on(gateway, write).ok_or(ErrorKind::Unavailable)?.await.ok();
    answer.ok_or(ErrorKind::OutcomeUnknown)?.map(|it| it.outcomes).map_err(|error: Error| error.kind)
}

fn key(name: &str, body: &str) -> Option<IdempotencyKey> {
    Some(IdempotencyKey::new(name.as_bytes(), &[body.as_bytes()]))
}

/// Asserts that the documents are as one request with just the applied writes would have left them.
async fn assert_stored(cluster: &Cluster, writes: &[Write], is_applied: impl Fn(usize) -> bool) {
    let mut expected = BTreeMap::from_iter(writes.iter().map(|write| (write.id.clone().unwrap(), None)));
    for (_, write) in writes.iter().enumerate().filter(|&(at, _)| is_applied(at)) {
        let last = expected.get_mut(write.id.as_ref().unwrap()).unwrap();
        *last = Some((last.as_ref().map_or(1, |(version, _)| version + 1), write.action.clone()));
    }
    let ids = Vec::from_iter(expected.keys().cloned());
    let read = async move |it: Gateway| {
        let ids = &ids;
        let get = |reader: Reader| async move { reader.get(&*reader.index(INDEX)?, ids, &Default::default()).await };
        it.read(ReadOptions { min_epoch: None, pin: None, timeout: 30 * SECOND }, get).await.unwrap().value
    };
    for (found, (id, expected)) in cluster.run_on(GATEWAYS[0], read).unwrap().await.unwrap().into_iter().zip(expected) {
        let found = found.map(|it| (it.version, Action::Index(it.source.unwrap())));
        assert!(found == expected, "{id} has the version {:?}", found.map(|(version, _)| version));
    }
}

fn epochs(outcomes: &[WriteOutcome]) -> usize {
    BTreeSet::from_iter(outcomes.iter().map(|outcome| outcome.epoch)).len()
}

/// Two clients send each bulk until they have an answer, and a third sends another body under its key. Set `SEEDS` to try more.
#[test]
fn every_keyed_retry_is_applied_once_under_faults() {
    for seed in 0..std::env::var("SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        Simulation::run(seed, shape(), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let seed = seed as u32;
            let until_answered = async |client: u32, writes: &[Write], key| {
                for attempt in 0.. {
                    let (gateway, timeout) =
                        ((client + attempt) as usize % 3, 20 + 7 * seed % 50 + 15 * attempt * attempt);
                    match send(cluster, GATEWAYS[gateway], writes, key, Duration::from_millis(timeout.into())).await {
                        Err(ErrorKind::OutcomeUnknown | ErrorKind::Unavailable | ErrorKind::Overloaded) => {
                            sleep(SECOND * client / 20).await
                        }
                        answer => return answer,
                    }
                }
                unreachable!()
            };
            let bulks = async {
                for number in 0..3 {
                    let name = format!("bulk-{number}");
                    let (ours, theirs) = (bulk(&name, 90), bulk(&format!("other-{number}"), 45));
                    let copies = join_all([1, 2].map(|client| until_answered(client, &ours, key(&name, "ours"))));
                    let (copies, other) = join(copies, async {
                        sleep(SECOND * ((seed + number) % 3) / 10).await;
                        until_answered(3, &theirs, key(&name, "theirs")).await
                    })
                    .await;
                    assert!(copies[0] == copies[1] && copies[0].is_ok() != other.is_ok());
                    for (writes, answer) in [(&ours, &copies[0]), (&theirs, &other)] {
                        match answer {
                            Ok(outcomes) => {
                                assert!(epochs(outcomes) > 1 && outcomes.iter().all(|it| it.result.is_ok()))
                            }
                            Err(kind) => assert_eq!(*kind, ErrorKind::KeyReused),
                        }
                        sleep(SECOND / 10).await;
                        assert!(
                            until_answered(0, writes, key(&name, if writes == &ours { "ours" } else { "theirs" }))
                                .await
                                == *answer
                        );
                    }
                }
            };
            let faults = async {
                for round in seed as usize..seed as usize + 8 {
                    sleep(SECOND * (1 + (round as u32 * 7) % 5) / 10).await;
                    let (gateway, zone) = ([GATEWAYS[1 + round % 2]], round % 3);
                    match round % 4 {
                        0 => cluster.hold(&gateway, &[Down], SECOND / 10).await,
                        1 => cluster.hold(&gateway, &[Deaf(MEMBERS.to_vec())], SECOND).await,
                        2 => cluster.hold(&[MEMBERS[zone]], &[Down], SECOND / 10).await,
                        _ => cluster.hold(&gateway, &[Mute(MEMBERS.to_vec())], SECOND).await,
                    }
                }
            };
            join(bulks, faults).await;
            // By then no proposal can be sealed any more.
            sleep(35 * SECOND).await;
            for name in (0..3).map(|number| format!("bulk-{number}")) {
                let (ours, theirs) = (bulk(&name, 90), bulk(&name.replace("bulk", "other"), 45));
                let is_ours = until_answered(0, &ours, key(&name, "ours")).await.is_ok();
                assert_stored(cluster, &ours, |_| is_ours).await;
                assert_stored(cluster, &theirs, |_| !is_ours).await;
            }
        });
    }
}

#[test]
fn a_bulk_that_runs_out_of_time_says_which_items_to_send_again_unless_it_has_a_key() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let slow = cluster.impose(&GROUPS, &[SlowNetwork(SECOND / 10)]);
        let (plain, keyed) = (bulk("plain", 900), bulk("keyed", 900));
        let outcomes = send(cluster, GATEWAYS[0], &plain, None, 3 * SECOND).await.unwrap();
        let kinds = BTreeSet::from_iter(outcomes.iter().map(|it| it.result.as_ref().err().map(|it| it.kind as u8)));
        assert_eq!(kinds, [None, Some(ErrorKind::NoRoom as u8)].into());
        let unfinished = send(cluster, GATEWAYS[0], &keyed, key("k", ""), 3 * SECOND).await;
        assert_eq!(unfinished.err(), Some(ErrorKind::OutcomeUnknown));
        cluster.lift(slow);

        // The retry comes at the last moment, and outlasts the key of its first instalment.
        sleep(590 * SECOND).await;
        let retry = send(cluster, GATEWAYS[1], &keyed, key("k", ""), 200 * SECOND);
        let (retried, ()) = join(retry, async {
            sleep(SECOND / 5).await;
            cluster.hold(&[MEMBERS[0], MEMBERS[1]], &[SlowNetwork(SECOND)], 70 * SECOND).await
        })
        .await;
        assert!(retried.unwrap().iter().all(|outcome| outcome.result.is_ok()));
        assert_stored(cluster, &plain, |at| outcomes[at].result.is_ok()).await;
        assert_stored(cluster, &keyed, |_| true).await;
    });
}

#[test]
fn a_retry_does_not_bring_back_an_index_that_has_been_deleted() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let (slow, writes) = (cluster.impose(&GROUPS, &[SlowNetwork(SECOND / 10)]), bulk("gone", 900));
        let unfinished = send(cluster, GATEWAYS[0], &writes, key("k", ""), 3 * SECOND).await;
        assert_eq!(unfinished.err(), Some(ErrorKind::OutcomeUnknown));
        cluster.lift(slow);
        let delete = async |it: Gateway| it.delete_index(INDEX, None, 5 * SECOND).await;
        cluster.run_on(GATEWAYS[0], delete).unwrap().await.unwrap().unwrap();
        let retried = send(cluster, GATEWAYS[1], &writes, key("k", ""), 60 * SECOND).await.unwrap();
        assert!(retried[0].result.is_ok());
        assert_eq!(retried[599].result.as_ref().unwrap_err().kind, ErrorKind::IndexNotFound);
    });
}

#[test]
fn an_expired_key_is_as_good_as_new_for_all_instalments() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let writes = bulk("again", 90);
        let (first, ()) = join(send(cluster, GATEWAYS[0], &writes, key("k", ""), 20 * SECOND), async {
            sleep(SECOND / 10).await;
            cluster.hold(&GROUPS[..2], &[Frozen], SECOND).await
        })
        .await;
        sleep(700 * SECOND).await;
        let second = send(cluster, GATEWAYS[1], &writes, key("k", ""), 20 * SECOND).await.unwrap();
        let last_of_first = first.unwrap().iter().map(|it| it.epoch).max();
        assert!(second.iter().all(|outcome| Some(outcome.epoch) > last_of_first));
    });
}

#[test]
fn a_bulk_that_had_one_epoch_is_not_applied_again_in_instalments() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let writes = bulk("whole", 45);
        let (copy, whole_key) = (writes.clone(), key("k", ""));
        let write = async move |it: Gateway| it.write(copy, whole_key, 20 * SECOND).await;
        let whole = cluster.run_on(GATEWAYS[0], write).unwrap().await.unwrap().unwrap();
        assert!(send(cluster, GATEWAYS[1], &writes, whole_key, 20 * SECOND).await == Ok(whole));
        assert_stored(cluster, &writes, |_| true).await;
    });
}

#[test]
fn a_bulk_has_one_epoch_until_the_upgrade_is_finished() {
    Simulation::run(0, shape().of_previous_build(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        assert_eq!(epochs(&send(cluster, GATEWAYS[0], &bulk("old", 45), None, 20 * SECOND).await.unwrap()), 1);
    });
}

#[test]
fn the_first_document_with_a_field_chooses_its_type() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        // Each field is a number from the end of one instalment on, and a string from the start of the next.
        let item = |at: usize| {
            let value = if at % 1000 == 999 { "7" } else { r#""7""# };
            put(at.to_string(), format!(r#"{{"f{}":{value}}}"#, (at + 1) / 1000))
        };
        let outcomes =
            send(cluster, GATEWAYS[0], &Vec::from_iter((0..6000).map(item)), None, 20 * SECOND).await.unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.result.is_ok()));
        let read = async |it: Gateway| {
            let options = ReadOptions { min_epoch: None, pin: None, timeout: SECOND };
            it.read(options, async |reader: Reader| reader.index(INDEX)).await.unwrap().value
        };
        let index = cluster.run_on(GATEWAYS[0], read).unwrap().await.unwrap();
        let kinds = Vec::from_iter((1..=6).map(|number| index.schema.find(&format!("f{number}")).unwrap().1.kind));
        assert!(kinds.iter().all(|&kind| kind != FieldKind::Text), "{kinds:?}");
    });
}

#[test]
fn an_instalment_that_needs_too_much_memory_is_applied_in_parts() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let small = (0..1000).map(|id| put(id.to_string(), "{}".into()));
        let large = (0..30).map(|at| put("large".into(), format!(r#"{{"at":{at},"p":"{}"}}"#, "x".repeat(PADDING))));
        let writes = Vec::from_iter(small.chain(large));
        let bulk = large_bulk(&writes);
        let write = async move |it: Gateway| {
            let account = it.pool().open();
            while account.charge(1 << 20).is_ok() {}
            account.refund(3 << 20);
            it.write_bulk(&account, bulk, key("k", ""), 60 * SECOND, || 60 * SECOND).await
        };
        let outcomes = cluster.run_on(GATEWAYS[0], write).unwrap().await.unwrap().unwrap().outcomes;
        assert!(epochs(&outcomes[1000..]) > 1 && outcomes.iter().all(|outcome| outcome.result.is_ok()));
        assert!(send(cluster, GATEWAYS[1], &writes, key("k", ""), 60 * SECOND).await == Ok(outcomes));
        assert_stored(cluster, &writes, |_| true).await;
    });
}

#[test]
fn a_bulk_whose_time_is_cut_short_says_which_items_to_send_again() {
    Simulation::run(0, shape(), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let (slow, writes) = (cluster.impose(&GROUPS, &[SlowNetwork(SECOND / 10)]), bulk("cut", 900));
        let bulk = large_bulk(&writes);
        let write = async move |it: Gateway| {
            let began = tokio::time::Instant::now();
            let left =
                || if began.elapsed() < SECOND { 600 * SECOND } else { (3 * SECOND).saturating_sub(began.elapsed()) };
            it.write_bulk(&Account::unlimited(), bulk, None, left(), left).await
        };
        let outcomes = cluster.run_on(GATEWAYS[0], write).unwrap().await.unwrap().unwrap().outcomes;
        assert!(outcomes[0].result.is_ok() && outcomes.iter().any(|outcome| outcome.result.is_err()));
        cluster.lift(slow);
        assert_stored(cluster, &writes, |at| outcomes[at].result.is_ok()).await;
    });
}
