//! Vectors, and searches for the nearest ones.

use crate::IndexId;

const OF_VECTORS: u32 = 1 << 30;

impl IndexId {
    /// The table in which partitions keep this index's vectors. No index has so high a number.
    pub fn vectors(self) -> IndexId {
        IndexId(self.0 | OF_VECTORS)
    }

    /// The index, if this names its vectors. Any other table is its own.
    pub fn owner(self) -> IndexId {
        if self.is_volume() { self } else { IndexId(self.0 & !OF_VECTORS) }
    }

    /// Whether it names a table of documents, and none of the hidden ones.
    pub fn is_of_documents(self) -> bool {
        (1..OF_VECTORS).contains(&self.0)
    }
}
