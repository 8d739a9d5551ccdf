//! A replica of a group of term shards.
//!
//! Its record of an epoch is made of every partition's feed ([`feeds`]), which in a large cluster a [`relay`] pulls for
//! it. It stores the postings, and answers the steps of searches.

mod changes;
mod feeds;
pub mod relay;
pub mod scheduler;
mod steps;

pub(crate) use steps::run_step;

use crate::context::Context;
use crate::group::feeds::{EpochFeeds, Feeds, Unpulled};
use crate::group::relay::relay_of;
use crate::keeper::Upstream;
use crate::messages::{GroupRecord, ReadRelayed};
use crate::replica::{Replica, refusal_for};
use bytes::Bytes;
use epochal_events::{Event, emit};
use epochal_model::{Epoch, EpochHead, GroupId, ReplicaSet, Term};
use epochal_routes::Hedge;
use epochal_routes::decode;
use epochal_routes::messages::{CountWritten, Refusal};
use std::io;

pub(crate) fn apply(replica: &Replica, record: &Bytes) -> io::Result<()> {
    let GroupRecord::<&[u8]> { head, changes, .. } = decode(record)?;
    replica.check_version(&head)?;
    if !changes.is_intact() {
        let cause = format!("the changes of epoch {} do not match their checksum", head.epoch);
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    let shared = changes.by_index.into_iter().map(|(index, changes)| (index, record.slice_ref(changes)));
    replica.store.apply(&head, &Vec::from_iter(shared))
}

/// That of a record's epoch.
pub(crate) fn head_of(record: &[u8]) -> Option<EpochHead> {
    Some(decode::<GroupRecord<&[u8]>>(record).ok()?.head)
}

/// The cluster that a record names, if any.
pub(crate) fn cluster_of(record: &[u8]) -> Option<u64> {
    decode::<GroupRecord<&[u8]>>(record).ok()?.cluster.0
}

pub(crate) fn count_written(replica: &Replica, request: CountWritten) -> Result<Vec<u64>, Refusal> {
    /// Counting for one is like scanning so many bytes.
    const WORK_FOR_A_SHARD: usize = 256;
    replica.ready()?;
    let work = WORK_FOR_A_SHARD * request.shards.len();
    let count =
        |(index, shard)| replica.read_latest(index, |it| it.count(Term::postings_written(shard).as_bytes()) as u64);
    epochal_platform::in_proportion_to(work, || request.shards.into_iter().map(count).collect::<Result<_, _>>())
        .map_err(refusal_for)
}

/// Gets a group's records from its relay if it has one, and otherwise from the partitions.
pub(crate) struct Records<'a> {
    context: &'a Context,
    group: GroupId,
    feeds: Feeds,
}

impl<'a> Records<'a> {
    pub fn new(context: &'a Context, group: GroupId) -> Records<'a> {
        Records { context, group, feeds: Feeds::new(vec![group]) }
    }

    async fn fetch_unchecked(&mut self, first: Epoch) -> Option<Vec<Bytes>> {
        let context = self.context;
        let group = self.group;
        if let Some(relay) = relay_of(&context.host, &context.coordinator.roster(), group) {
            let set = ReplicaSet::Partition(relay);
            let request = ReadRelayed { group, first };
            let relayed = context.routes.ask_when_due(set, &request, Hedge::Feed, || context.is_sealed(first));
            if let Some(records) = relayed.await {
                return Some(records);
            }
        }
        let records = |pulled: Vec<EpochFeeds>| pulled.into_iter().flat_map(|pulled| pulled.records).collect();
        match self.feeds.pull(context, first, false).await {
            Err(Unpulled::Large) => {
                let turn = context.turn_for_large_record().await;
                Some(turn.last_for(records(self.feeds.pull(context, first, true).await.ok()?)))
            }
            pulled => pulled.ok().map(records),
        }
    }
}

impl Upstream for Records<'_> {
    /// A spoilt record must not reach the log, or it would cost a whole copy. A peer has it right.
    async fn fetch(&mut self, first: Epoch) -> Option<Vec<Bytes>> {
        let records = self.fetch_unchecked(first).await?;
        let is_intact = |record: &Bytes| decode::<GroupRecord<&[u8]>>(record).is_ok_and(|it| it.changes.is_intact());
        if records.iter().all(|record| epochal_platform::copying(record.len(), || is_intact(record))) {
            return Some(records);
        }
        tracing::warn!("{}: a record has been spoilt on its way, and is fetched again", ReplicaSet::Group(self.group));
        emit(Event::RecordSpoilt);
        None
    }
}
