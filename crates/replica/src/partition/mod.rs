//! A replica of a document partition.
//!
//! Gateways first send it slices, which wait in [`staging`] if their [`footprint`] fits.
//! Once their epoch is sealed, [`records`] joins them with
//! it, and [`Partition::apply`] has an [`Editor`] make each write.
//! That stores the new [`documents`], and leaves in memory what others come to ask for: the groups their feeds, and the gateways their
//! results. Both wait until [`digests`] show that a peer has come to the same. When the number of partitions changes,
//! they [`transfer`] their rows.

mod costly;
pub mod digests;
mod dry_run;
mod footprint;
mod kept;
mod recent;
mod records;
mod sampling;
mod second_look;
pub mod staging;
#[cfg(test)]
mod tests;
mod throttle;
pub mod transfer;
mod transfer_pace;
mod vectors;

pub(crate) use records::SealedEpochs;
pub use records::{Record, cluster_of, fingerprints_of, head_of};
pub(crate) use throttle::{HURRY, WriteThrottle};

use crate::context::Context;
use crate::messages::*;
use crate::replica::{Replica, refusal_for};
use bytes::Bytes;
use costly::{Ceilings, Finding, GREAT_EXCESS, Suspects, ordinary_cost};
use digests::Digests;
use epochal_compat::Since;
use epochal_coordinator::{Incarnation, ProposalId, RESULTS, Sealed, SealedBatch};
use epochal_edits::{Budget, Editor, Oversight, Payer, change_log, documents};
use epochal_heat::Sample;
use epochal_model::{
    Action, Document, Epoch, EpochHead, Error, GroupId, IndexId, PartitionId, ReplicaSet, Seq, Written, cost,
};
use epochal_routes::decode;
use epochal_routes::messages::*;
use epochal_store::{ChangeWriter, Snapshot};
use footprint::Footprints;
use kept::KeptResults;
use parking_lot::Mutex;
use recent::{Output, Recent};
use second_look::SecondLook;
use staging::Staging;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::{io, sync::Arc, time::Duration};
use tokio::time::Instant;
use transfer::Packer;
use transfer_pace::TransferPace;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// When a relay's slice is put off, its gateway sends it again at once, before it has stood in line. From the line it asks later.
const NEWCOMER_FOR: Duration = Duration::from_millis(20);
/// Feeds and slices that only a lagging replica would ask for may take one part in so many of the share for recent writes.
const PARTS_KEPT_FOR_LAGGARDS: usize = 8;
const FEED_WAIT: Duration = Duration::from_secs(2);
const FEED_BYTES: usize = 1 << 20;
/// About the most that one page of documents takes.
pub const PAGE_BYTES: usize = 1 << 20;
const RESULTS_WAIT: Duration = Duration::from_millis(500);

/// One partition's part of a batch, read where it lies in the record.
pub type BatchRequests<'a> = (ProposalId, Vec<SliceRequest<ItemRef<'a>>>);
/// An epoch's writes to each index, in order, each with the request that pays for it.
pub type Writes<'a> = BTreeMap<IndexId, Vec<(&'a ItemRef<'a>, Payer)>>;

pub(crate) struct Partition {
    pub id: PartitionId,
    pub replica: Arc<Replica>,
    pub digests: Digests,
    staging: Arc<Staging>,
    incarnation: Incarnation,
    recent: Mutex<Recent>,
    editor: Mutex<Editor<'static>>,
    suspects: Mutex<Suspects>,
    /// The latest batches that were found costly, with their excess and when.
    found_costly: dry_run::Remembered<(u64, Instant)>,
    ceilings: Ceilings,
    footprints: Footprints,
    transfer_pace: Mutex<TransferPace>,
    second_look: SecondLook,
}

/// What an epoch's writes come to, before anything has changed.
struct Derived<'a> {
    changes: Vec<(IndexId, Bytes)>,
    feeds: Vec<(IndexId, Vec<(GroupId, Bytes)>)>,
    results: Vec<(ProposalId, Arc<Vec<ItemResult>>)>,
    items: Writes<'a>,
    budget: Budget,
}

impl Partition {
    pub fn new(
        id: PartitionId,
        replica: Arc<Replica>,
        digests: Digests,
        staging: Arc<Staging>,
        incarnation: Incarnation,
    ) -> Partition {
        let transfer_pace = Mutex::new(TransferPace::new(staging.max_bytes));
        let (recent, editor, second_look, suspects, found_costly, ceilings, footprints) = Default::default();
        Partition {
            id,
            replica,
            digests,
            staging,
            incarnation,
            recent,
            editor,
            transfer_pace,
            second_look,
            suspects,
            found_costly,
            ceilings,
            footprints,
        }
    }

    fn batches<'a>(&self, sealed: &'a Sealed) -> impl Iterator<Item = &'a SealedBatch> + use<'a> {
        let id = self.id;
        sealed.batches.iter().filter(move |batch| batch.partitions.contains(&id))
    }

    fn is_filled_by(&self, sealed: &Sealed) -> bool {
        sealed.transfer.as_ref().is_some_and(|transfer| transfer.to.place_of(self.id).is_some())
    }

    /// Applies the record of the next epoch. False, with nothing changed, if that would cost more than `max_cost`.
    pub fn apply(&self, record: &[u8], max_cost: u64) -> io::Result<bool> {
        self.staging.throttle.keeping_turn(|| self.apply_record(record, max_cost, None))
    }

    pub fn apply_record(
        &self,
        record: &[u8],
        max_cost: u64,
        oversight: Option<&mut dyn Oversight>,
    ) -> io::Result<bool> {
        let began = self.replica.host.now();
        let Record { sealed, slices, parcels: received } = decode::<Record<&[u8]>>(record)?;
        let head = &sealed.head;
        self.replica.check_version(head)?;
        let outgoing = sealed.transfer.as_ref().filter(|_| sealed.partitions.place_of(self.id).is_some());
        // Sending older rows is not metered, and may be any amount of work.
        if outgoing.is_some_and(|transfer| transfer.has_older_rows) && max_cost < u64::MAX {
            return Ok(false);
        }

        if max_cost < u64::MAX && self.first_unfit_to_flush(head.horizon).is_some() {
            return Ok(false);
        }
        self.vouch_before_flush(head.horizon)?;

        // Work out what the writes do. Nothing changes yet, so it is still possible to give up.
        let batches = self.decode_requests(&sealed, &slices)?;
        let derived = match oversight {
            Some(oversight) => self.derive(&sealed, &batches, max_cost, &mut Editor::overseen_by(oversight))?,
            None => self.derive(&sealed, &batches, max_cost, &mut self.editor.lock())?,
        };
        let Some(Derived { mut changes, feeds, results, items, budget }) = derived else { return Ok(false) };
        let is_spoilt =
            self.batches(&sealed).zip(&slices).any(|(batch, slice)| self.staging.contradicts(batch.id, slice));

        // Change the store. The parcels for new partitions take a look at it both before and after.
        let own_changes = changes.len();
        changes.extend(transfer::unpack(&received)?);
        let ids = |index| items.get(&index).into_iter().flatten().map(|(item, _)| item.id);
        let packer = outgoing.map(|transfer| Packer::before(&self.replica, transfer, head.time, ids)).transpose()?;
        self.replica.store.apply(&EpochHead { horizon: self.fit_to_flush(head.horizon), ..head.clone() }, &changes)?;
        *self.replica.fingerprint.lock() = sealed.fingerprints.0.own.map(|own| (head.epoch, own));
        let parcels = packer.map(Packer::pack).transpose()?.unwrap_or_default();

        // All that was made stays in memory until the horizon passes it, so new slices have to wait for it. But what is
        // replayed at a start or caught up on is passed soon, and the peers have held it to their rate.
        if self.replica.durable().is_some() && !self.replica.is_lagging.load(Relaxed) {
            // What is counted takes five times its size in memory. A block of changes or a vector takes only its size, and a
            // distinct keyword far more.
            let is_bulky = |table: IndexId| table.is_volume() || table.owner() != table;
            let counted = |(table, rows): &(IndexId, Bytes)| rows.len() / if is_bulky(*table) { 5 } else { 1 };
            let documents = changes[..own_changes].iter().map(counted);
            let postings = feeds.iter().flat_map(|(_, by_group)| by_group).map(|(_, changes)| changes);
            let shown = results.iter().flat_map(|(_, results)| results.iter()).flat_map(|result| &result.shown);
            let made: usize = postings.chain(shown).map(Bytes::len).chain(documents).sum();
            let of_keywords = budget.cost_of_distinct_keywords() / 5;
            let took = self.replica.host.now().saturating_sub(began);
            self.charge(made + of_keywords + budget.cost_of_columns() / 5, took, &sealed, &batches, &slices, &budget);
            let mut pace = self.transfer_pace.lock();
            let staged: usize = slices.iter().map(|slice| slice.len()).sum();
            let rows = changes[..own_changes].iter().map(|(_, documents)| documents.len()).sum();
            pace.count_writes(staged + made + of_keywords, rows);
            if let Some(transfer) = outgoing {
                // They are held here and by the new partitions, which have no say in how fast they come.
                let copies = 1 + sealed.partitions.count.div_ceil(transfer.to.count);
                pace.charge(parcels.values().map(Parcel::bytes).sum(), copies);
            }
        }

        self.staging.give_room_back(sealed.batches.iter().map(|batch| batch.id), self.replica.host.now());

        // The output is in place before the digest, whose confirmation lets others read it.
        let feeds = self.sort_by_group(feeds);
        let digest = digest_of(&changes, &feeds, &parcels);
        let bytes = record.len() + feeds.values().map(GroupChanges::bytes).sum::<usize>();
        let (partitions, feeds) = (sealed.partitions, Some(feeds));
        self.remember(Output { head: head.clone(), partitions, feeds, bytes, results, parcels });
        self.second_look.note(head, &changes, is_spoilt, self.digests.confirmed());
        self.digests.record(head.epoch, xxh3_64(record), digest);
        Ok(true)
    }

    /// Works out what an epoch's writes do to the store as it was before them. `None` if that would cost more than
    /// `max_cost`.
    fn derive<'a>(
        &self,
        sealed: &Sealed,
        batches: &'a [BatchRequests<'a>],
        max_cost: u64,
        editor: &mut Editor,
    ) -> io::Result<Option<Derived<'a>>> {
        let (host, store, head) = (&self.replica.host, &self.replica.store, &sealed.head);
        let (mut budget, items) = admit(sealed, batches, max_cost);
        let mut changes = Vec::new();
        let mut feeds = Vec::new();
        let mut outcomes = BTreeMap::new();
        for index in &sealed.indexes {
            let Some(first_seq) = self.first_seq(sealed, index.id) else { continue };
            let Some(items) = items.get(&index.id) else { continue };
            // A store that is damaged fails the read, which tells its owner so.
            let before = store.snapshot(index.id, Epoch(head.epoch.0 - 1));
            let edit = || before.map(|before| editor.edit(host, (index, head), &before, first_seq, items, &mut budget));
            let edited = store.read(edit)?.map_err(io::Error::other)?;
            if budget.has_given_up() {
                return Ok(None);
            }
            changes.extend(edited.documents.into_iter().map(|documents| (index.id, documents)));
            changes.extend(edited.vectors.into_iter().map(|vectors| (index.id.vectors(), vectors)));
            if let Some(recording) = head.recorded.0.get(&index.id) {
                changes.extend(edited.change_log.into_iter().map(|blocks| (recording.volume, blocks)));
            }
            feeds.push((index.id, edited.feeds));
            outcomes.insert(index.id, edited.outcomes.into_iter());
        }
        let next_seq = self.first_seq(sealed, RESULTS).unwrap_or(0);
        let mut kept = KeptResults { next_seq, rows: ChangeWriter::default() };
        let results = results_of(batches, outcomes, head, &mut kept);
        if !kept.rows.is_empty() {
            changes.push((RESULTS, kept.rows.finish()));
        }
        Ok(Some(Derived { changes, feeds, results, items, budget }))
    }

    /// Shares the bytes and the time of an epoch among the throttle's accounts, by what its requests have cost.
    fn charge(
        &self,
        made: usize,
        took: Duration,
        sealed: &Sealed,
        batches: &[BatchRequests],
        slices: &[&[u8]],
        budget: &Budget,
    ) {
        let throttle = &self.staging.throttle;
        let mut spent = budget.spent_by_each();
        let (mut excess, mut unforeseen, mut cost_of_large) = (0, 0, 0);
        let mut indexes = BTreeSet::new();
        for ((batch, requests), slice) in batches.iter().zip(slices) {
            let is_large = slice.len() >= LARGE_SLICE_BYTES || self.staging.is_large(*batch);
            for (request, spent) in requests.iter().zip(&mut spent) {
                cost_of_large += if is_large { spent } else { 0 };
                let of_request = spent.saturating_sub(ordinary_cost(request, slice.len()));
                if of_request > 0 {
                    excess += of_request;
                    unforeseen += if self.staging.is_vouched(*batch) { of_request } else { 0 };
                    indexes.extend(request.items.iter().map(|item| item.index));
                }
            }
        }
        let mut suspects = self.suspects.lock();
        if throttle.is_settled() {
            *suspects = Suspects::default();
        }
        suspects.follow(sealed, |index| indexes.contains(&index));

        let part_of = |cost: u64| cost as f64 / budget.spent_by_each().sum::<u64>().max(1) as f64;
        // If costly requests can pass for ordinary ones, memory is safe only if all slices wait.
        let of_costly = made.min((made as f64 * part_of(excess - unforeseen)) as usize);
        let ordinary = made - of_costly;
        let of_large = ordinary.min((ordinary as f64 * part_of(cost_of_large)) as usize);
        throttle.charge(of_large, true);
        throttle.charge(ordinary - of_large, false);
        if excess > 0 {
            throttle.charge_costly(took.mul_f64(part_of(excess)), of_costly);
        }
        throttle.end_sharing(batches.iter().map(|&(batch, _)| batch));
    }

    /// The requests that this partition is to apply, without those that the coordinator has left out.
    pub fn decode_requests<'a>(&self, sealed: &Sealed, slices: &[&'a [u8]]) -> io::Result<Vec<BatchRequests<'a>>> {
        let mut batches = Vec::new();
        for (batch, slice) in self.batches(sealed).zip(slices) {
            let Slice::<ItemRef> { mut requests } = decode(slice)?;
            requests.retain(|request| !batch.skipped.contains(&request.number));
            batches.push((batch.id, requests));
        }
        Ok(batches)
    }

    /// The seq of this partition's first new version of an index, if it has writes to that.
    pub fn first_seq(&self, sealed: &Sealed, index: IndexId) -> Option<Seq> {
        let allotment = sealed.allotments.iter().find(|at| at.index == index && at.partition == self.id);
        allotment.map(|allotment| allotment.first)
    }

    /// Keeps an epoch's output, and lets go of what is no longer needed of earlier ones, with their slices.
    fn remember(&self, output: Output) {
        let max_bytes = self.replica.host.limit(self.staging.max_bytes / PARTS_KEPT_FOR_LAGGARDS);
        let logged = self.replica.progress.borrow().logged;
        let gone = self.recent.lock().push(output, max_bytes, logged);
        for old in gone {
            self.staging.release(old.results.iter().map(|(batch, _)| *batch), old.head.time);
        }
    }

    /// Takes each index's changes by group, and gives each group's.
    fn sort_by_group(&self, by_index: Vec<(IndexId, Vec<(GroupId, Bytes)>)>) -> BTreeMap<GroupId, GroupChanges> {
        let mut feeds = BTreeMap::<GroupId, GroupChanges>::new();
        for (index, by_group) in by_index {
            for (group, changes) in by_group {
                feeds.entry(group).or_default().push(index, self.replica.host.expose(changes));
            }
        }
        feeds
    }

    /// Looks at the outputs from an applied epoch on.
    fn recall<T>(&self, first: Epoch, look: impl FnOnce(&mut dyn Iterator<Item = &Output>) -> T) -> Result<T, Refusal> {
        let recent = self.recent.lock();
        Ok(look(&mut recent.since(first).ok_or(Refusal::Collected)?))
    }

    pub async fn stage(&self, context: &Context, stage: Stage) -> Result<Incarnation, Refusal> {
        self.staging.throttle.hurry(context.haste(self.incarnation.node));
        self.staging.packs_slices.store(context.packs_logs(), Relaxed);
        let is_vouched = self.screen(&stage).await?;
        let batch = stage.batch;
        let room = match self.staging.slice(batch) {
            None => Some(self.footprints.claim(context, &self.replica, self.incarnation.node, &stage).await?),
            Some(_) => None,
        };
        // A replica that is catching up keeps the slice, for it will soon need it, but is not yet one to rely on.
        let synced = self.staging.stage(stage, is_vouched).await;
        if let Some(room) = room {
            self.staging.keep_room(batch, room);
        }
        self.replica.durable().ok_or(Refusal::Behind)?;
        synced.map(|()| self.incarnation)
    }

    pub async fn restage(&self, context: &Context, Restage { batch, .. }: Restage) -> Result<Incarnation, Refusal> {
        self.stage(context, self.staging.find(batch).ok_or(Refusal::Collected)?).await
    }

    /// Turns a costly slice away, unless it is its turn. Tells whether the slice was examined and found ordinary.
    async fn screen(&self, stage: &Stage) -> Result<bool, Refusal> {
        let throttle = &self.staging.throttle;
        if self.replica.durable().is_none() || self.staging.slice(stage.batch).is_some() {
            return Ok(self.staging.is_vouched(stage.batch));
        }
        let is_in_debt = !throttle.debt().is_zero();
        let may_share = |excess| excess <= GREAT_EXCESS && throttle.share_turn(stage.batch, excess);
        let take_turn = |excess| match may_share(excess) {
            true => Ok(false),
            false => throttle.take_turn().map(|()| false).map_err(Refusal::Busy),
        };
        if is_in_debt && let Some((excess, found)) = self.found_costly.get(stage.batch) {
            return if found.elapsed() < NEWCOMER_FOR { Err(Refusal::Busy(Duration::ZERO)) } else { take_turn(excess) };
        }
        let finding = if is_in_debt {
            let (suspects, replica, slice) = (self.suspects.lock().clone(), self.replica.clone(), stage.slice.clone());
            self.replica.jobs.run(move || replica.host.catch_panic(|| suspects.examine(&replica, &slice))).await
        } else if stage.slice.len() < LARGE_SLICE_BYTES {
            costly::glance(&self.replica, &self.ceilings, &stage.slice)
        } else {
            return Ok(false);
        };
        match finding.map_err(|_| Refusal::Behind)? {
            Finding::Ordinary => Ok(is_in_debt),
            Finding::Costly(excess) => {
                self.found_costly.insert(stage.batch, (excess, Instant::now()));
                // During a debt a newcomer is to join its gateway's line, and not to pass those who stand in it.
                if is_in_debt { Err(Refusal::Busy(Duration::ZERO)) } else { take_turn(excess) }
            }
            Finding::Mixed(excess) if !is_in_debt && may_share(excess) => Ok(false),
            // Its gateway then sends each request by itself.
            Finding::Mixed(_) => Err(Refusal::Busy(throttle.debt())),
        }
    }

    pub async fn read_feed(&self, context: &Context, request: ReadFeed) -> Result<Vec<Feed>, Refusal> {
        let ReadFeed { groups, first, has_turn: Since(has_turn), .. } = request;
        let max_usual = groups.first().map_or(0, |&group| context.max_usual_record(ReplicaSet::Group(group)));
        self.replica.reach(first, FEED_WAIT).await?;
        let unconfirmed = self.digests.await_confirmed(first, FEED_WAIT).await?;
        self.recall(first, |outputs| {
            let mut outputs = outputs.peekable();
            outputs.peek().and_then(|first| first.feeds.as_ref()).ok_or(Refusal::Collected)?;
            let mut bytes = 0;
            let feeds = outputs.take_while(|output| output.head.epoch < unconfirmed).map_while(|output| {
                let feeds = output.feeds.as_ref()?;
                let by_group = || groups.iter().map(|group| feeds.get(group).cloned().unwrap_or_default()).collect();
                let feed = (bytes < self.replica.host.limit(FEED_BYTES)).then(|| Feed {
                    head: output.head.clone(),
                    partitions: output.partitions,
                    by_group: by_group(),
                })?;
                let sizes = feed.by_group.iter().map(GroupChanges::bytes);
                bytes += sizes.clone().sum::<usize>();
                (sizes.max() <= Some(max_usual) || has_turn && feed.head.epoch == first).then_some(feed)
            });
            Ok(feeds.collect())
        })?
    }

    pub async fn read_parcels(&self, ReadParcels { to, first, .. }: ReadParcels) -> Result<Vec<Parcel>, Refusal> {
        self.replica.reach(first, FEED_WAIT).await?;
        let unconfirmed = self.digests.await_confirmed(first, FEED_WAIT).await?;
        self.recall(first, |outputs| {
            let mut room = self.replica.host.limit(FEED_BYTES);
            let parcels = outputs.take_while(|output| output.head.epoch < unconfirmed).map_while(|output| {
                let parcel = output.parcels.get(&to).filter(|_| room > 0)?;
                room = room.saturating_sub(parcel.bytes());
                Some(parcel.clone().exposed(&self.replica.host))
            });
            parcels.collect()
        })
    }

    pub async fn read_results(
        &self,
        ReadResults { epoch, batch, .. }: ReadResults,
    ) -> Result<Vec<ItemResult>, Refusal> {
        self.replica.reach(epoch, RESULTS_WAIT).await?;
        self.digests.await_confirmed(epoch, RESULTS_WAIT).await?;
        let results = self.recall(epoch, |outputs| {
            outputs.next()?.results.iter().find(|(id, _)| *id == batch).map(|(_, results)| results.clone())
        });
        // To copy a huge bulk's under the lock would hold up its feeds.
        let results = results?.ok_or(Refusal::Collected)?;
        Ok(epochal_platform::in_proportion_to(size_of_val(&results[..]), || results.to_vec()))
    }

    /// `None` if the request had nothing for this partition.
    pub async fn read_kept_results(self: &Arc<Self>, request: ReadKeptResults) -> Result<Option<Kept>, Refusal> {
        self.replica.reach(request.retried, RESULTS_WAIT).await?;
        self.vouch_for(RESULTS, request.retried).await?;
        let kept = self
            .replica
            .read_latest(RESULTS, |kept| KeptResults::find(kept, request.key, request.epoch))
            .map_err(refusal_for)?;
        kept.map_err(|_| Refusal::Behind)
    }

    pub async fn list_fruitless(self: &Arc<Self>, request: ListFruitless) -> Result<Vec<(Epoch, Fruitless)>, Refusal> {
        self.replica.reach(request.epoch, RESULTS_WAIT).await?;
        self.vouch_for(RESULTS, request.epoch).await?;
        let replica = self.replica.clone();
        let list = move || replica.read_latest(RESULTS, |kept| KeptResults::fruitless(kept, request.after));
        self.replica.host.blocking(list).await.map_err(refusal_for)?.map_err(|_| Refusal::Behind)
    }

    pub async fn sample_writes(&self, request: SampleWrites) -> Result<(Sample, Seq), Refusal> {
        self.replica.ready()?;
        let replica = self.replica.clone();
        let sample = move || replica.read_latest(request.index.id, |snapshot| sampling::sample(snapshot, &request));
        self.replica.host.blocking(sample).await.map_err(refusal_for)
    }

    async fn snapshot(self: &Arc<Self>, index: IndexId, epoch: Epoch) -> Result<Snapshot, Refusal> {
        let snapshot = self.replica.snapshot(index, epoch).await?;
        self.vouch_for(index, epoch).await?;
        Ok(snapshot)
    }

    pub async fn fetch(self: &Arc<Self>, request: Fetch) -> Result<Vec<Option<Document>>, Refusal> {
        let snapshot = self.snapshot(request.index, request.epoch).await?;
        let has_deletes = matches!(request.wanted.first(), Some(Wanted::IdOrDelete(_)));
        let now = has_deletes.then(|| self.replica.store.applied().1);
        let fetch = move || documents::fetch(&snapshot, &request.wanted, &request.filter, now);
        if !epochal_platform::paging::are_misses_common() {
            return self.replica.store.read(fetch).map_err(refusal_for);
        }
        let store = self.replica.store.clone();
        Box::pin(epochal_platform::paging::waiting_for_pages(move || store.read(fetch))).await.map_err(refusal_for)
    }

    pub async fn list_old(
        self: &Arc<Self>,
        ListOld { index, epoch, seqs, max_ids, .. }: ListOld,
    ) -> Result<OldDocuments, Refusal> {
        let snapshot = self.snapshot(index, epoch).await?;
        let host = &self.replica.host;
        let max_bytes = host.limit(PAGE_BYTES);
        let store = self.replica.store.clone();
        host.blocking(move || store.read(|| documents::list_old(&snapshot, seqs, max_ids, max_bytes)))
            .await
            .map_err(refusal_for)
    }

    pub async fn measure_rows(self: &Arc<Self>, request: MeasureRows) -> Result<Measurement, Refusal> {
        let snapshot = self.snapshot(request.index, request.epoch).await?;
        let store = self.replica.store.clone();
        let max_bytes = request.max_bytes.min(self.transfer_pace.lock().max_stride());
        let measure = move || store.read(|| transfer::measure(&snapshot, request.from, max_bytes));
        let (until, bytes) = self.replica.host.blocking(measure).await.map_err(refusal_for)?;
        let bytes = Since(Some(bytes));
        Ok(Measurement { until, backlog: self.transfer_pace.lock().backlog(), bytes })
    }

    pub async fn read_changes(self: &Arc<Self>, request: ReadChanges) -> Result<ChangeBlocks, Refusal> {
        let snapshot = self.snapshot(request.volume, request.epoch).await?;
        let store = self.replica.store.clone();
        let found = self
            .replica
            .host
            .blocking(move || store.read(|| change_log::read(&snapshot, &request)))
            .await
            .map_err(refusal_for)?;
        found.map_err(|_| Refusal::Behind)
    }

    pub async fn scan(
        self: &Arc<Self>,
        Scan { index, epoch, from, max_bytes, below, to_mirror, .. }: Scan,
    ) -> Result<Page, Refusal> {
        let snapshot = self.snapshot(index, epoch).await?;
        let host = &self.replica.host;
        // A whole index is not likely to be in memory.
        let max_bytes = host.limit(PAGE_BYTES).min(max_bytes.0.unwrap_or(usize::MAX));
        let store = self.replica.store.clone();
        let (seqs, now) = (from..below.0.unwrap_or(Seq::MAX), store.applied().1);
        let scan = move || match to_mirror.0 {
            Some(written_by) => documents::scan_to_mirror(&snapshot, seqs, max_bytes, written_by, now),
            None => documents::scan(&snapshot, seqs, max_bytes),
        };
        host.blocking(move || store.read(scan)).await.map_err(refusal_for)
    }
}

/// Gives each request its share of the epoch's budget, and sorts the writes by index.
pub(crate) fn admit<'a>(sealed: &Sealed, batches: &'a [BatchRequests<'a>], max_cost: u64) -> (Budget, Writes<'a>) {
    let written_to = BTreeSet::from_iter(sealed.allotments.iter().map(|allotment| allotment.partition));
    let mut budget = Budget::new(cost::reserve(written_to.len()), max_cost);
    let items = sort_by_index(batches.iter().flat_map(|(_, requests)| requests), |grant| budget.admit(grant));
    (budget, items)
}

fn sort_by_index<'a>(
    requests: impl IntoIterator<Item = &'a SliceRequest<ItemRef<'a>>>,
    mut admit: impl FnMut(cost::Grant) -> Payer,
) -> Writes<'a> {
    let mut items = Writes::new();
    for request in requests {
        let payer = admit(request.grant);
        for run in request.items.chunk_by(|a, b| a.index == b.index) {
            items.entry(run[0].index).or_default().extend(run.iter().map(|item| (item, payer)));
        }
    }
    items
}

/// Puts each index's outcomes back in the order of the requests, and adds to `kept` what a retry may ask for.
fn results_of(
    batches: &[BatchRequests],
    mut outcomes: BTreeMap<IndexId, impl Iterator<Item = Result<(Written, Option<Bytes>), Error>>>,
    head: &EpochHead,
    kept: &mut KeptResults,
) -> Vec<(ProposalId, Arc<Vec<ItemResult>>)> {
    let mut results = Vec::new();
    for (batch, requests) in batches {
        let mut of_batch = Vec::with_capacity(requests.iter().map(|request| request.items.len()).sum());
        for request in requests {
            let start = of_batch.len();
            for item in &request.items {
                let outcome = outcomes.get_mut(&item.index).and_then(Iterator::next);
                let (result, shown) = match (outcome, &item.action) {
                    (Some(Ok((written, shown))), _) => (Ok(written), shown),
                    (Some(Err(error)), _) => (Err(error), None),
                    (None, Action::Refuse(error)) => (Err(error.clone()), None),
                    (None, _) => (Err(Error::no_such_index(&format!("number {}", item.index.0))), None),
                };
                let aliased = item.aliased.map(str::to_owned);
                of_batch.push(ItemResult { request: request.number, position: item.position, result, aliased, shown });
            }
            if let Some(keep) = request.keep {
                kept.add(keep, head, &of_batch[start..]);
            }
        }
        results.push((*batch, Arc::new(of_batch)));
    }
    results
}

fn digest_of(
    documents: &[(IndexId, Bytes)],
    feeds: &BTreeMap<GroupId, GroupChanges>,
    parcels: &BTreeMap<PartitionId, Parcel>,
) -> u64 {
    let digest = documents.iter().fold(0, |digest, (_, changes)| xxh3_64_with_seed(changes, digest));
    let digest = parcels.values().fold(digest, |digest, it| xxh3_64_with_seed(&it.checksum.to_le_bytes(), digest));
    feeds.iter().fold(digest, |digest, (group, feed)| {
        xxh3_64_with_seed(&feed.checksum.to_le_bytes(), digest ^ u64::from(group.0))
    })
}
