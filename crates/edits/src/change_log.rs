//! How a partition's store holds the [changes](DocumentChange) of an index that is followed, and how they are read.
//!
//! A row is a *block* of consecutive changes, since a row for each would cost as much as the document's own. It has the
//! seq of its last change. Its blob begins with its term, so that it can be transferred. It does not matter to which new
//! partition, since a reader asks them all.

use bytes::Bytes;
use epochal_compat::Since;
use epochal_model::{Change, ColumnId, DocumentChange, Epoch, Recording, Seq};
use epochal_routes::messages::{ChangeBlocks, ReadChanges};
use epochal_store::{ChangeWriter, Row, Snapshot};
use serde::{Deserialize, Serialize, Serializer};
use std::io;

const EPOCH: ColumnId = ColumnId(0);
const FIRST_SEQ: ColumnId = ColumnId(1);
const BYTES: ColumnId = ColumnId(2);
/// It is 1 if each change is followed by its [`DocumentChange::original_seq`], and 2 if by its original epoch too.
const HAS_ORIGINALS: ColumnId = ColumnId(3);

/// The length of a block's term, with which its blob begins.
pub const TERM_BYTES: usize = size_of::<Seq>();
/// A block ends with the change that makes it this large.
const BLOCK_BYTES: usize = 16 << 10;

/// One change, as a block has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct LoggedChange<'a> {
    pub seq: Seq,
    pub version: u64,
    pub change: Change,
    pub id: &'a str,
    #[serde(serialize_with = "as_bytes")]
    pub routing: Option<&'a [u8]>,
    #[serde(serialize_with = "as_bytes")]
    pub source: Option<&'a [u8]>,
    #[serde(serialize_with = "as_bytes")]
    pub old_source: Option<&'a [u8]>,
}

fn as_bytes<S: Serializer>(bytes: &Option<&[u8]>, serializer: S) -> Result<S::Ok, S::Error> {
    struct Whole<'a>(&'a [u8]);
    impl Serialize for Whole<'_> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.serialize_bytes(self.0)
        }
    }
    bytes.map(Whole).serialize(serializer)
}

/// Writes the rows of one chunk of an epoch.
pub(crate) struct Recorder {
    recording: Recording,
    epoch: Epoch,
    rows: ChangeWriter,
    block: Vec<u8>,
    /// The first and the last of the block.
    seqs: Option<(Seq, Seq)>,
    /// See [`HAS_ORIGINALS`].
    originals: i64,
}

impl Recorder {
    pub fn new(recording: Recording, epoch: Epoch) -> Recorder {
        Recorder { recording, epoch, rows: ChangeWriter::default(), block: Vec::new(), seqs: None, originals: 0 }
    }

    pub fn keeps_old(&self) -> bool {
        self.recording.keeps_old
    }

    pub fn add(&mut self, mut change: LoggedChange, original_seq: Option<Seq>, original_epoch: Option<Epoch>) {
        let originals = original_seq.into_iter().chain(original_epoch.map(|epoch| epoch.0));
        if self.originals != originals.clone().count() as i64 {
            self.end_block();
            self.originals = originals.clone().count() as i64;
        }
        change.old_source.take_if(|_| !self.recording.keeps_old);
        self.seqs = Some((self.seqs.map_or(change.seq, |(first, _)| first), change.seq));
        postcard::to_io(&change, &mut self.block).expect("a vector takes any bytes");
        for number in originals {
            postcard::to_io(&number, &mut self.block).expect("a vector takes any bytes");
        }
        if self.block.len() >= BLOCK_BYTES {
            self.end_block();
        }
    }

    pub fn finish(mut self) -> Option<Bytes> {
        self.end_block();
        (!self.rows.is_empty()).then(|| self.rows.finish())
    }

    fn end_block(&mut self) {
        let Some((first, last)) = self.seqs.take() else { return };
        self.rows.row(last);
        self.rows.term(&last.to_be_bytes(), 1);
        self.rows.number(EPOCH, self.epoch.0 as i64);
        self.rows.number(FIRST_SEQ, first as i64);
        self.rows.number(BYTES, self.block.len() as i64);
        if self.originals > 0 {
            self.rows.number(HAS_ORIGINALS, self.originals);
        }
        self.rows.blob(&last.to_be_bytes());
        self.rows.blob(&self.block);
        self.block.clear();
    }
}

/// The changes that a request asks for, as far as they fit its bound.
pub fn read(volume: &Snapshot, request: &ReadChanges) -> io::Result<ChangeBlocks> {
    let ReadChanges { from, slice, max_bytes, takes_any_block, .. } = *request;
    let mut found = ChangeBlocks { changes: Vec::new(), bytes: 0, next: None };
    for row in volume.rows_from(first_after(volume, from.epoch, from.seq)) {
        let [epoch, first, bytes] = numbers(&row);
        if found.bytes + bytes as usize > max_bytes && !(takes_any_block && found.bytes == 0) {
            found.next = Some((first, Epoch(epoch)));
            break;
        }
        found.bytes += bytes as usize;
        let mut blob = Vec::with_capacity(TERM_BYTES + bytes as usize);
        row.blob(&mut blob);
        let blob = Bytes::from(blob);
        let mut rest = &blob[TERM_BYTES..];
        let count = row.number(HAS_ORIGINALS).unwrap_or(0) as usize;
        while !rest.is_empty() {
            let logged;
            (logged, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            let LoggedChange { seq, version, change, id, routing, source, old_source } = logged;
            let mut originals = [None; 2];
            for original in originals.iter_mut().take(count) {
                let (number, behind) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                (*original, rest) = (Some(number), behind);
            }
            if seq >= from.seq && slice.has(id) {
                let routing = routing.map(|routing| String::from_utf8_lossy(routing).into());
                let [source, old_source] = [source, old_source].map(|it| it.map(|json| blob.slice_ref(json)));
                let (id, epoch) = (id.into(), Epoch(epoch));
                found.changes.push(DocumentChange {
                    id,
                    epoch,
                    seq,
                    version,
                    change,
                    routing,
                    source,
                    old_source,
                    original_seq: Since(originals[0]),
                    original_epoch: Since(originals[1].map(Epoch)),
                });
            }
        }
    }
    Ok(found)
}

/// The lowest seq from `low` on beyond which all rows are of later epochs than this. Epochs grow with seqs.
fn first_after(volume: &Snapshot, epoch: Epoch, mut low: Seq) -> Seq {
    let earlier_row = |seq| volume.rows_from(seq).next().filter(|row| numbers(row)[0] <= epoch.0);
    let end = volume.parts().map(|part| part.seqs().end).max().unwrap_or(0);
    let mut high = if earlier_row(low).is_some() { end } else { low };
    while low < high {
        let middle = low + (high - low) / 2;
        match earlier_row(middle) {
            Some(row) => low = row.seq() + 1,
            None => high = middle,
        }
    }
    low
}

fn numbers(row: &Row) -> [u64; 3] {
    row.numbers([EPOCH, FIRST_SEQ, BYTES]).map(|number| number.expect("every block has these columns") as u64)
}
