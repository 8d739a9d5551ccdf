//! A replica that has got something else out of an epoch than its peers.

use super::*;
use crate::encode;
use crate::home::Home;
use crate::keeper::lineage::Lineage;
use epochal_coordinator::Allotment;
use epochal_model::{Grouping, Index, NodeId, ReplicaSet, Schema, SourceFilter, UnknownFields, cost::Grant};
use epochal_platform::sim::World;
use tokio::time::sleep;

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
    };
    let batch = SealedBatch { id: ProposalId { gateway: 1, number: 1 }, partitions: vec![ID], skipped: Vec::new() };
    let sealed = Sealed {
        head: EpochHead { epoch: EPOCH, ..EpochHead::default() },
        batches: vec![batch],
        indexes: vec![Arc::new(index)],
        allotments: vec![Allotment { index: INDEX, partition: ID, first: 0 }],
        ..Sealed::default()
    };
    encode(&Record { sealed, slices: vec![Slice { requests: vec![request] }.encode()], parcels: Vec::new() })
}

/// One that has logged the right record, and has made this document of it.
async fn replica(world: &World, name: &str, source: &'static str) -> Arc<Partition> {
    let host = world.machine(name).boot();
    let set = ReplicaSet::Partition(ID);
    let home = Home::make(&host, set).unwrap();
    let replica = Replica::open(&host, &home, set, Lineage::default(), Epoch(0), Epoch(0), 1 << 20).await.unwrap();
    let digests = Digests::new(Epoch(0), Lineage::default(), true, None);
    let incarnation = Incarnation { node: NodeId(0), number: 1 };
    let partition = Partition::new(ID, Arc::new(replica), digests, Arc::new(Staging::closed()), incarnation);
    partition.replica.log.append(EPOCH.0, &[record(RIGHT)]).unwrap();
    partition.apply(&record(source), u64::MAX).unwrap();
    partition.replica.progress.send_modify(|progress| (progress.applied, progress.logged) = (EPOCH, EPOCH));
    Arc::new(partition)
}

async fn get(partition: &Arc<Partition>) -> Result<Bytes, Refusal> {
    let wanted = vec![Wanted::Id("1".into())];
    let fetch = Fetch { partition: ID, index: INDEX, epoch: EPOCH, wanted, filter: SourceFilter::All };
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
