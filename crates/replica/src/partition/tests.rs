//! A replica that has got something else out of an epoch than its peers.

use super::*;
use crate::home::{Home, Verdict};
use crate::keeper::lineage::Lineage;
use crate::messages::DigestReport;
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Allotment, Remains};
use epochal_model::{
    Grouping, Index, Layout, LogTime, NodeId, ReplicaSet, Schema, SourceFilter, UnknownFields, cost::Grant,
};
use epochal_platform::sim::World;
use epochal_routes::encode;
use epochal_salvage::Survivor;
use futures::FutureExt;
use tokio::time::{sleep, timeout};

const ID: PartitionId = PartitionId(0);
const INDEX: IndexId = IndexId(1);
const EPOCH: Epoch = Epoch(1);
const RIGHT: &str = r#"{"price":4200}"#;
const WRONG: &str = r#"{"price":6200}"#;

fn record(source: &'static str) -> Bytes {
    let action = Action::Index(source.into());
    let item = Item { position: 0, index: INDEX, id: "1".into(), action, if_seq: None, extras: None, aliased: None };
    let request = SliceRequest {
        number: 0,
        keep: None,
        grant: Grant { allowance: 1 << 20, ..Grant::default() },
        items: vec![item],
    };
    let index = Index {
        id: INDEX,
        name: "shop".into(),
        shards: 1,
        groups: Grouping::founding(1),
        regrouping: None,
        schema: Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() },
        splits: Vec::new(),
        common_words: Default::default(),
        splits_hot_terms: false,
        keeps_words_together: Default::default(),
    };
    let batch = SealedBatch { id: ProposalId { gateway: 1, number: 1 }, partitions: vec![ID], skipped: Vec::new() };
    let sealed = Sealed {
        head: EpochHead { epoch: EPOCH, cluster_version: Since(ClusterVersion::NEWEST), ..EpochHead::default() },
        batches: vec![batch],
        indexes: vec![Arc::new(index)],
        allotments: vec![Allotment { index: INDEX, partition: ID, first: 0 }],
        ..Sealed::default()
    };
    encode(&Record { sealed, slices: vec![Slice { requests: vec![request] }.encode()], parcels: Vec::new() })
}

/// One that has logged the right record, and has made this document of it.
async fn replica(world: &World, name: &str, source: &'static str) -> Arc<Partition> {
    replica_that_logged(world, name, RIGHT, source).await
}

async fn replica_that_logged(world: &World, name: &str, logged: &'static str, source: &'static str) -> Arc<Partition> {
    let partition = unlogged_replica(world, name, source).await;
    partition.replica.log.append(EPOCH.0, &[record(logged)]).unwrap();
    partition.replica.progress.send_modify(|progress| progress.logged = EPOCH);
    partition
}

/// One that was sent the right slice.
async fn unlogged_replica(world: &World, name: &str, source: &'static str) -> Arc<Partition> {
    let host = world.machine(name).boot();
    let set = ReplicaSet::Partition(ID);
    let home = Home::make(&host, set).unwrap();
    let replica =
        Replica::open(&host, &home, set, Lineage::default(), Epoch(0), Epoch(0), (1 << 20, Default::default()))
            .await
            .unwrap();
    let digests = Digests::new(Epoch(0), Lineage::default(), true, None);
    let incarnation = Incarnation { node: NodeId(0), number: 1 };
    let (staging, _log) = Staging::open(&home.staging, 1 << 20).unwrap();
    let Record::<Bytes> { sealed, mut slices, .. } = decode(&record(RIGHT)).unwrap();
    let stage = Stage {
        partition: ID,
        batch: sealed.batches[0].id,
        deadline: LogTime(30_000),
        slice: slices.remove(0),
        is_of_a_load: Default::default(),
    };
    // Nothing syncs here, so only a refusal is an answer.
    assert_eq!(staging.stage(stage, false).now_or_never(), None);
    let partition = Partition::new(ID, Arc::new(replica), digests, Arc::new(staging), incarnation);
    partition.apply(&record(source), u64::MAX).unwrap();
    partition.replica.progress.send_modify(|progress| progress.applied = EPOCH);
    Arc::new(partition)
}

async fn get(partition: &Arc<Partition>) -> Result<Bytes, Refusal> {
    let wanted = vec![Wanted::Id("1".into())];
    let epoch = partition.replica.store.applied().0;
    let fetch = Fetch { partition: ID, index: INDEX, epoch, wanted, filter: SourceFilter::All };
    Ok(partition.fetch(fetch).await?.remove(0).unwrap().source.unwrap())
}

#[test]
fn a_document_is_served_only_once_a_peer_has_derived_the_same() {
    for (source, answer) in [(RIGHT, Ok(RIGHT.into())), (WRONG, Err(Refusal::Behind))] {
        World::run(0, async |world| {
            let (own, peer) = (replica(&world, "a", source).await, replica(&world, "b", RIGHT).await);
            let late_digest = async {
                sleep(Duration::from_millis(100)).await;
                own.digests.hear(1, peer.digests.report(ReadDigests { partition: ID, first: EPOCH }).await.unwrap());
            };
            let timed = async { (get(&own).await, world.elapsed() >= Duration::from_millis(100)) };
            assert_eq!(tokio::join!(timed, late_digest).0, (answer, true));
        });
    }
}

#[test]
fn a_replica_that_hears_no_peer_serves_what_it_derives_twice() {
    World::run(0, async |world| {
        assert_eq!(get(&replica(&world, "a", RIGHT).await).await, Ok(RIGHT.into()));
        assert_eq!(get(&replica(&world, "b", WRONG).await).await, Err(Refusal::Behind));
    });
}

#[test]
fn a_replica_that_hears_no_peer_does_not_serve_what_was_spoilt_before_it_was_logged() {
    World::run(0, async |world| {
        assert_eq!(get(&replica_that_logged(&world, "a", WRONG, WRONG).await).await, Err(Refusal::Behind));
    });
}

/// Applies empty epochs up to this one, or as far as it can, and flushes what it may.
async fn go_on(partition: &Partition, end: u64) {
    for epoch in partition.replica.store.applied().0.next().0..end {
        let (horizon, time) = (Epoch(epoch - 1), LogTime(100 * epoch));
        let head = EpochHead {
            epoch: Epoch(epoch),
            horizon,
            time,
            cluster_version: Since(ClusterVersion::NEWEST),
            ..EpochHead::default()
        };
        let sealed = Sealed { head, ..Sealed::default() };
        let record = encode(&Record::<Bytes> { sealed, slices: Vec::new(), parcels: Vec::new() });
        if partition.apply(&record, u64::MAX).is_err() {
            break;
        }
        partition.replica.progress.send_modify(|progress| progress.applied = Epoch(epoch));
    }
    let _ = timeout(Duration::from_secs(60), partition.replica.store.maintain()).await;
}

#[test]
fn a_replica_that_hears_no_peer_for_long_flushes_only_what_it_derives_twice() {
    for (source, answer) in [(RIGHT, Ok(RIGHT.into())), (WRONG, Err(Refusal::Behind))] {
        World::run(0, async |world| {
            let partition = replica(&world, "a", source).await;
            go_on(&partition, 2000).await;
            assert_eq!(get(&partition).await, answer);
            assert_eq!(partition.replica.store.checkpoint() >= EPOCH, source == RIGHT);
        });
    }
}

#[test]
fn what_its_peers_have_forgotten_a_replica_serves_and_flushes_only_if_it_derives_it_twice() {
    for (source, answer) in [(RIGHT, Ok(RIGHT.into())), (WRONG, Err(Refusal::Behind))] {
        World::run(0, async |world| {
            let [read, unread] = [replica(&world, "a", source).await, replica(&world, "b", source).await];
            let restarted =
                DigestReport { lineage: Lineage::default(), first: Epoch(1000), digests: Default::default() };
            [&read, &unread].iter().for_each(|partition| partition.digests.hear(0, restarted.clone()));
            assert_eq!(get(&read).await, answer);

            go_on(&unread, 1000).await;
            assert_eq!(unread.replica.store.checkpoint() >= EPOCH, source == RIGHT);
        });
    }
}

#[test]
fn an_unconfirmed_epoch_stays_out_of_the_checkpoint_while_its_record_is_not_in_the_log() {
    World::run(0, async |world| {
        let partition = unlogged_replica(&world, "a", WRONG).await;
        go_on(&partition, 2000).await;
        assert!(partition.replica.store.checkpoint() < EPOCH);
    });
}

#[test]
fn a_salvage_takes_the_record_that_most_replicas_have_logged_and_last_that_of_one_that_is_outvoted() {
    let outvoted = Some(Verdict::Outvoted(EPOCH));
    for logs in [&[(WRONG, None), (RIGHT, None), (RIGHT, None)][..], &[(WRONG, outvoted), (RIGHT, None)]] {
        World::run(0, async |world| {
            let remains = Remains {
                cluster: 1,
                origin: Epoch(0),
                sealed: EPOCH,
                horizon: Epoch(0),
                borne_out: Epoch(0),
                epochs: BTreeMap::new(),
                layout: Layout { partitionings: Vec::new(), groupings: Vec::new() },
                last_index: INDEX,
                catalog: Arc::default(),
                abandoned: Default::default(),
            };
            let mut survivor = Survivor::new(ID, Epoch(0), Arc::default());
            for (name, &(logged, verdict)) in ["a", "b", "c"].into_iter().zip(logs) {
                let host = replica_that_logged(&world, name, logged, logged).await.replica.host.clone();
                let home = Home::make(&host, ReplicaSet::Partition(ID)).unwrap();
                verdict.into_iter().for_each(|verdict| home.save_verdict(Lineage::default(), verdict).unwrap());
                survivor.add(&host, true, &remains).unwrap();
            }
            assert_eq!(survivor.scan(INDEX, 0).unwrap().documents[0].source, Some(RIGHT.into()));
        });
    }
}
