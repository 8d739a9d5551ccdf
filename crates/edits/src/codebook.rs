//! How a partition keeps the [revisions](epochal_model::Revision) of a codebook, in its table of vectors.
//!
//! ```text
//! blob = id epoch:u64 revision
//! ```
//!
//! All of one codebook have one id, so they are in one partition, and move together.

use crate::documents::ID_LENGTH;
use crate::vectors::read;
use bytes::Bytes;
use epochal_model::{Epoch, FieldId, NewRevision, Seq, codebook_id};
use epochal_routes::messages::{Revisions, StoredRevision};
use epochal_store::{ChangeWriter, Row, Snapshot};

/// Adds a revision's row, and kills those that it has no more use for. It does neither unless it follows the newest in the snapshot,
/// which is that of the documents.
pub(crate) fn revise(
    before: &Snapshot,
    rows: &mut ChangeWriter,
    (id, seq, epoch): (&str, Seq, Epoch),
    revision: &NewRevision,
) -> bool {
    let earlier = before.vectors().map_or_else(Vec::new, |table| table.find_every(id.as_bytes()));
    if earlier.first().map(Row::seq) != revision.after {
        return false;
    }
    let unneeded = earlier.iter().rev().map(Row::seq).filter(|seq| revision.kept.binary_search(seq).is_err());
    unneeded.for_each(|seq| rows.kill(seq));
    rows.row(seq);
    rows.term(id.as_bytes(), 1);
    rows.number(ID_LENGTH, id.len() as i64);
    rows.blob(id.as_bytes());
    rows.blob(&epoch.0.to_le_bytes());
    rows.blob(&revision.encoded);
    true
}

/// A field's revisions from a seq on, until they take about so many bytes. The snapshot is that of the documents.
pub fn revisions(snapshot: &Snapshot, field: FieldId, from: Seq, max_bytes: usize) -> Revisions {
    let (id, mut found) = (codebook_id(field), Revisions::default());
    let Some(table) = snapshot.vectors() else { return found };
    found.newest = table.find(id.as_bytes()).map(|row| row.seq());
    if found.newest < Some(from) {
        return found;
    }
    let (mut blob, mut bytes) = (Vec::new(), 0);
    for row in table.find_every(id.as_bytes()).into_iter().rev().filter(|row| row.seq() >= from) {
        let (epoch, encoded) = read(row, &mut blob).split_first_chunk().expect("a revision has an epoch");
        let (epoch, encoded) = (Epoch(u64::from_le_bytes(*epoch)), Bytes::copy_from_slice(encoded));
        bytes += encoded.len();
        found.some.push(StoredRevision { seq: row.seq(), epoch, encoded });
        if bytes >= max_bytes {
            break;
        }
    }
    found
}
