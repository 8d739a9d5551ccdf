//! How a field's [`Codebook`](epochal_vectors::Codebook) is kept and changed, and how vectors come into its cells.
//!
//! A codebook is a chain of [`Revision`]s. Each is one write, which the partition of the codebook's [id](codebook_id) keeps as a row
//! in the index's table of vectors. So an epoch has a codebook just as it has documents, and a pin keeps it. Partitions never
//! look inside.
//!
//! A gateway chooses the cell of each vector that it passes on, and sends that along as [`Filings`]. A vector that comes without
//! goes to the [first cell](Cell::FIRST), which every search reads. So does one that comes late: filings are valid for the codebook's
//! *lease*, counted from an epoch that had the codebook which they go by. A cell that is empty a lease after it was retired
//! therefore stays so, and only then is it dropped.

use crate::{Epoch, FieldId, IndexId, Seq};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_vectors::{Cell, Region};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// No document's id is as long.
const CODEBOOK_ID_BYTES: usize = 513;

/// What a field's revisions are written to.
pub fn codebook_id(field: FieldId) -> String {
    format!("{:0CODEBOOK_ID_BYTES$}", field.0)
}

/// What a gateway adds to a write about vectors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VectorExtras {
    /// Where its vectors belong. A reissue moves them there.
    Filings(Filings),
    /// It is a reissue to a [`codebook_id`], and touches no document.
    Revision(NewRevision),
}

impl VectorExtras {
    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        size_of::<VectorExtras>()
            + match self {
                VectorExtras::Filings(all) => all.each.iter().map(|it| size_of::<Filing>() + it.code.len()).sum(),
                VectorExtras::Revision(revision) => revision.encoded.len() + size_of_val(&revision.kept[..]),
            }
    }
}

/// The cells of some vectors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filings {
    /// Whose cells they are. The write may end up in another.
    pub index: IndexId,
    /// In a later epoch they count for nothing.
    pub valid_until: Epoch,
    /// Those of vectors that the document turns out not to have are passed over.
    pub each: Vec<Filing>,
}

/// The cell of one vector.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filing {
    /// Its field.
    pub field: FieldId,
    /// See [`Filing::hash_of`].
    pub hash: u64,
    /// Its cell. If several vectors of a document have the same, the partition gives each a [lane](Cell::lane) of it.
    pub cell: Cell,
    /// Its code there.
    pub code: Bytes,
}

impl Filing {
    /// Tells a vector, given as it is [stored](epochal_vectors::floats), from the document's others and its earlier ones.
    pub fn hash_of(stored: &[u8]) -> u64 {
        xxh3_64(stored)
    }
}

/// A [`Revision`], as a partition needs to know it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewRevision {
    /// It has no effect unless this is the seq of the newest.
    pub after: Option<Seq>,
    /// The earlier ones that still have a region. They ascend.
    pub kept: Vec<Seq>,
    /// The revision.
    pub encoded: Bytes,
}

/// One change to a codebook. With the regions of the earlier ones that it lists, it is all of that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    /// See [`Codebook::cell_size`](epochal_vectors::Codebook::cell_size).
    pub cell_size: u32,
    /// In epochs. It is that of the first revision.
    pub lease: u64,
    /// By their seqs, which ascend, with what has become of each of their regions.
    pub earlier: Vec<(Seq, Vec<Standing>)>,
    /// The open regions that it adds.
    pub regions: Vec<Region>,
    /// Whether each nested vector is from now on filed in its nearest cell, whatever its document's others are. Earlier regions
    /// may lack some of theirs, and are replaced.
    pub has_lanes: Since<11, bool>,
}

/// What has become of a region.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// Vectors are filed in it.
    Open,
    /// It was retired in this epoch, or else is by the revision that says so.
    Retired(Option<Epoch>),
    /// It is empty for good.
    Dropped,
}
