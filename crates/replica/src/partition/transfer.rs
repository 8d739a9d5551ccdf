//! Sends rows from the partitions that own an epoch to those that are to succeed them. [`Partitioning`] has the
//! picture.
//!
//! In every such epoch each old partition packs a *parcel* for each new one. It has the rows that are alive at the end
//! of the epoch among the seqs of the [`Transfer`], and names those below them that the epoch has killed. Like a feed,
//! it depends on the sealed order alone, leaves only once it is confirmed, and carries a checksum to where it is
//! unpacked.

use super::{change_log, documents, kept::KeptResults};
use crate::context::Context;
use crate::messages::{Parcel, ReadParcels};
use crate::replica::Replica;
use bytes::Bytes;
use epochal_coordinator::{RESULTS, Transfer};
use epochal_events::{Event, emit};
use epochal_model::{ColumnId, Epoch, IndexId, LogTime, PartitionId, Partitioning, ReplicaSet, Seq, Slot};
use epochal_platform::Host;
use epochal_routes::Hedge;
use epochal_routes::encode;
use epochal_store::{ChangeWriter, Damage, Row, Snapshot};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range};
use xxhash_rust::xxh3::xxh3_64;

/// What a row counts for besides its blob, so that a long run of tombstones does not make a slow epoch.
const ROW_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Kill(IndexId, Seq),
    Row(IndexId, Seq, #[serde(borrow)] Contents<'a>),
}

/// All that a partition's row has.
#[derive(Serialize, Deserialize)]
struct Contents<'a> {
    /// Its one term is the beginning of its blob.
    term_length: usize,
    #[serde(serialize_with = "as_bytes")]
    blob: &'a [u8],
    numbers: SmallVec<[(ColumnId, i64); 8]>,
    expiry: Option<LogTime>,
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Parcel {
    /// The simulator may flip a bit of it, as bad memory would.
    pub fn exposed(self, host: &Host) -> Parcel {
        Parcel { entries: host.expose(self.entries), ..self }
    }
}

impl<B: AsRef<[u8]>> Parcel<B> {
    fn is_intact(&self) -> bool {
        xxh3_64(self.entries.as_ref()) == self.checksum
    }

    pub(crate) fn bytes(&self) -> usize {
        self.entries.as_ref().len()
    }
}

/// Packs one epoch's parcels. It looks at the store just before the epoch is applied, and just after.
pub(super) struct Packer<'a> {
    replica: &'a Replica,
    transfer: &'a Transfer,
    now: LogTime,
    /// The rows that have been transferred, and that the epoch's writes may kill.
    endangered: BTreeMap<IndexId, BTreeSet<(Seq, Slot)>>,
    /// For each of the new partitions in turn.
    entries: Vec<Vec<u8>>,
}

impl<'a> Packer<'a> {
    /// `written` gives the ids that the epoch writes to in an index.
    pub fn before<'id, Ids: Iterator<Item = &'id str>>(
        replica: &'a Replica,
        transfer: &'a Transfer,
        now: LogTime,
        written: impl Fn(IndexId) -> Ids,
    ) -> Result<Packer<'a>, Damage> {
        let entries = vec![Vec::new(); transfer.to.count.into()];
        let mut packer = Packer { replica, transfer, now, endangered: BTreeMap::new(), entries };
        for (index, seqs) in &transfer.seqs {
            replica.read_latest(*index, |before| {
                for (table, before) in tables(*index, before) {
                    // All the revisions of a codebook have its id.
                    let rows_of = |id: &'id str| before.find_every(id.as_bytes()).into_iter().map(move |row| (row, id));
                    let rows = written(*index).flat_map(rows_of);
                    let transferred = rows.filter(|(row, _)| row.seq() < seqs.start && !packer.has_expired(row));
                    let endangered = transferred.map(|(row, id)| (row.seq(), Slot::of(id))).collect();
                    packer.endangered.insert(table, endangered);
                }
            })?;
        }
        Ok(packer)
    }

    pub fn pack(mut self) -> Result<BTreeMap<PartitionId, Parcel>, Damage> {
        let Packer { replica, transfer, .. } = self;
        for (index, seqs) in &transfer.seqs {
            replica.read_latest(*index, |after| {
                tables(*index, after).for_each(|(table, after)| self.pack_table(table, after, seqs));
            })?;
        }
        let parcel = |entries: Vec<u8>| Parcel { checksum: xxh3_64(&entries), entries: entries.into() };
        Ok(transfer.to.ids().zip(self.entries.into_iter().map(parcel)).collect())
    }

    fn pack_table(&mut self, index: IndexId, after: &Snapshot, seqs: &Range<Seq>) {
        for (seq, slot) in self.endangered.remove(&index).unwrap_or_default() {
            if after.row(seq).is_none() {
                self.add(slot, &Entry::Kill(index, seq));
            }
        }
        let mut blob = Vec::new();
        for row in after.rows_in(seqs.clone()) {
            if self.has_expired(&row) {
                continue;
            }
            blob.clear();
            row.blob(&mut blob);
            let term_length = match index {
                RESULTS => KeptResults::TERM_BYTES,
                _ if index.is_volume() => change_log::TERM_BYTES,
                _ => documents::id_length(&row),
            };
            let numbers = documents::columns().filter_map(|column| Some((column, row.number(column)?))).collect();
            let contents = Contents { term_length, blob: &blob, numbers, expiry: row.expiry() };
            self.add(Slot::of(&blob[..term_length]), &Entry::Row(index, row.seq(), contents));
        }
    }

    /// Replicas drop an expired row at different times, so it must count for nothing while it is still here.
    fn has_expired(&self, row: &Row) -> bool {
        row.expiry().is_some_and(|expiry| expiry <= self.now)
    }

    fn add(&mut self, slot: Slot, entry: &Entry) {
        let to = self.transfer.to;
        let place = to.place_of(to.partition_of(slot)).expect("it is one of them");
        self.entries[place].extend_from_slice(&encode(entry));
    }
}

/// An index's vectors go by the same seqs as its documents. None is above that of its document, so they are there in time.
fn tables(index: IndexId, snapshot: &Snapshot) -> impl Iterator<Item = (IndexId, &Snapshot)> {
    [(index, snapshot)].into_iter().chain(snapshot.vectors().map(|vectors| (index.vectors(), vectors)))
}

/// The changes that an epoch's parcels make to a new partition's store.
pub(super) fn unpack(parcels: &[Parcel<&[u8]>]) -> io::Result<Vec<(IndexId, Bytes)>> {
    let damaged = |cause: String| io::Error::new(io::ErrorKind::InvalidData, cause);
    let mut writers = BTreeMap::<IndexId, ChangeWriter>::new();
    let mut rows = Vec::new();
    for parcel in parcels {
        if !parcel.is_intact() {
            return Err(damaged("a parcel does not match its checksum".into()));
        }
        let mut rest = parcel.entries;
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).map_err(|error| damaged(error.to_string()))?;
            match entry {
                Entry::Kill(index, seq) => writers.entry(index).or_default().kill(seq),
                Entry::Row(index, seq, contents) => rows.push((index, seq, contents)),
            }
        }
    }
    // The old partitions' seqs interleave, and a store takes its rows in order.
    rows.sort_by_key(|&(index, seq, _)| (index, seq));
    for (index, seq, Contents { term_length, blob, numbers, expiry }) in rows {
        let writer = writers.entry(index).or_default();
        writer.row(seq);
        writer.term(&blob[..term_length], 1);
        if index == RESULTS {
            KeptResults::second_term(blob)?.into_iter().for_each(|term| writer.term(term, 1));
        }
        numbers.into_iter().for_each(|(column, value)| writer.number(column, value));
        writer.blob(blob);
        expiry.into_iter().for_each(|at| writer.expires(at));
    }
    Ok(writers.into_iter().map(|(index, writer)| (index, writer.finish())).collect())
}

/// Waits for a new partition's parcels of some epochs from `first` on: for each epoch, one from each old partition.
/// `None` if one of those no longer has them.
pub(super) async fn fetch(
    context: &Context,
    from: Partitioning,
    to: PartitionId,
    first: Epoch,
) -> Option<Vec<Vec<Parcel>>> {
    let ask = |partition| async move {
        let request = ReadParcels { partition, to, first };
        context.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::LateDownload).await
    };
    let runs: Vec<Vec<Parcel>> =
        join_all(Vec::from_iter(from.ids().map(ask))).await.into_iter().collect::<Option<_>>()?;
    // A spoilt parcel must not reach the log, or it would cost a whole copy.
    if !runs.iter().flatten().all(Parcel::is_intact) {
        tracing::warn!("{}: a parcel is spoilt, and is fetched again", ReplicaSet::Partition(to));
        emit(Event::ParcelSpoilt);
        return None;
    }
    let epochs = runs.iter().map(Vec::len).min().filter(|&epochs| epochs > 0)?;
    Some((0..epochs).map(|epoch| runs.iter().map(|run| run[epoch].clone()).collect()).collect())
}

/// The seq below which the rows from `from` on take about so many bytes, unless all of them take less, and what they take.
pub(super) fn measure(snapshot: &Snapshot, from: Seq, max_bytes: usize) -> (Option<Seq>, usize) {
    let mut blob = Vec::new();
    let mut bytes = 0;
    let mut documents = snapshot.rows_from(from).peekable();
    let mut vectors = snapshot.vectors().into_iter().flat_map(|table| table.rows_from(from)).peekable();
    while let Some(seq) = documents.peek().into_iter().chain(vectors.peek()).map(Row::seq).min() {
        if bytes > max_bytes {
            return (Some(seq), bytes);
        }
        for row in documents.next_if(|it| it.seq() == seq).into_iter().chain(vectors.next_if(|it| it.seq() == seq)) {
            blob.clear();
            row.blob(&mut blob);
            bytes += ROW_BYTES + blob.len();
        }
    }
    (None, bytes)
}
