//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them.

/// How much is merged, and how soon.
pub mod merging {
    /// The share of a table's living bytes that one merge may join. Its sources stay on the disk until it ends, and
    /// searches find what it wrote cold, so a table is renewed a piece at a time.
    pub const MAX_JOINED: f64 = 0.5;
    /// In a large table, where that would take much disk and push the other segments out of memory, the share is this.
    pub const MAX_JOINED_IF_LARGE: f64 = 0.125;
    /// A merge beside another may write this share of what one may alone, which keeps new segments from piling up.
    pub const MAX_BESIDE: f64 = 0.3;
    /// The share of a large table's bytes that may be of dead rows, since memory is what such a table is short of.
    pub const MAX_DEAD_IF_LARGE: f64 = 0.1;
    /// Nor may that share be more than what is free of the machine's memory, less this for merges and the kernel,
    pub const MEMORY_KEPT_FREE: f64 = 0.12;
    /// down to this, at which some 16 bytes are merged for each that dies.
    pub const MIN_MAX_DEAD: f64 = 0.03;
    /// Garbage that takes less than this share of the memory is not what fills it.
    pub const NEGLIGIBLE_MEMORY: f64 = 0.005;
    /// However small the memory, a merge may join this share of its table, or there would be no end of segments.
    pub const MIN_MAX_JOINED: f64 = 0.04;
    /// The share that may be debts. As much again is the counts that they cancel.
    pub const MAX_DEBT: f64 = 0.2;
    /// A small table costs little to merge, and each segment is two files. So whatever the policy, it may have more
    /// than a few segments only if they average so many bytes.
    pub const FEW_SEGMENTS: usize = 5;
    pub const MIN_AVERAGE_BYTES: f64 = 8e6;
    /// A table may always have so many more segments than merges could bring it down to, or each flush would be merged
    /// at once.
    pub const YOUNG_SEGMENTS: usize = 4;
    /// A merge no longer waits for spare cores once there are so many more than are wanted.
    pub const SPARE_SEGMENTS: usize = 4;
    /// To rewrite a segment that a pin keeps frees nothing, and takes as much disk again. So under a pin of this age, its
    /// dead rows count for so much.
    pub const LONG_PIN: std::time::Duration = std::time::Duration::from_secs(60);
    pub const WEIGHT_OF_PINNED_GARBAGE: f64 = 0.7;
    /// Where the disk has no room for a second copy of the store, such a segment is *held*, which is not rewritten at all,
    /// if it has over so many bytes. That ends once this share of it is dead, or its table has so many segments.
    pub const MIN_HELD_BYTES: usize = 128 << 20;
    pub const MAX_DEAD_IF_HELD: f64 = 0.2;
    pub const MAX_SEGMENTS_IF_HELD: usize = 48;
    /// A peer is taken to be copying the store for so long after its last read.
    pub const LOAN: std::time::Duration = std::time::Duration::from_secs(30);
    /// A merge of over so many bytes writes a lean segment if memory is tight, or the disk has less than so many bytes
    /// free for each of the store's. See `journal/storage/lean-segments.md`.
    pub const MIN_LEAN_BYTES: usize = 128 << 20;
    pub const MIN_FREE_FOR_A_BYTE: u64 = 2;
    /// Likewise for a merge of rows alone.
    pub const MIN_LEAN_ROW_BYTES: usize = 8 << 20;
}

/// The jobs in a large table that is searched.
pub mod sweeping {
    /// A table is swept if it is so many times as large as a merge of whole segments may be.
    pub const MIN_WHOLE_MERGES_IF_SWEPT: f64 = 4.0;
    /// A store is as large as so many slabs, within these bounds. Each costs a commit, and a sweep keeps up to one of each source twice.
    pub const SLABS: usize = 256;
    pub const MIN_SLAB_BYTES: usize = 4 << 20;
    pub const MAX_SLAB_BYTES: f64 = 256e6;
    /// Segments are merged with their lists up to this share of the store.
    pub const SHARE_IF_WHOLE: f64 = 0.01;
    /// A store is as large as so many merges of rows alone. The fewer, the fewer segments a search reads rows from.
    pub const MERGES_OF_ROWS: usize = 66;
    /// A segment of over so many times that is cut into pieces when it is rewritten, and each of those goes through its ranks.
    pub const MAX_UNCUT: f64 = 1.25;
    pub const MAX_PIECES: usize = 16;
    /// A merge of either kind may always write so much.
    pub const SMALL_JOB_BYTES: usize = 16 << 20;
    /// Runs may have so many more segments between them than they could be brought down to, and a quarter as many again.
    pub const SPARE_ROW_SEGMENTS: usize = 4;
    /// A sweep of less than this share of its table goes on without pauses.
    pub const SHARE_IF_HURRIED: f64 = 0.125;
    /// No sweep pauses for longer. Until it ends, a search of the terms that it has not come to asks all of its sources.
    pub const MAX_PAUSE: std::time::Duration = std::time::Duration::from_secs(120);
    /// Garbage stays at its limit, so that is lower than where it falls with each merge.
    pub const MAX_DEAD: f64 = 0.15;
    /// Garbage may take all of the machine's memory but this share, which is for the kernel, logs, flushes and merges.
    pub const MEMORY_KEPT_FREE: f64 = 0.07;
}

/// The merge of a small table whose writes have stopped. See `journal/storage/long-texts-in-fewer-bytes.md`.
pub mod resting {
    /// A larger table's dictionaries are a small share of it.
    pub const MAX_BYTES: f64 = 128e6;
    /// A table is at rest so long after its last flush, and a second more for so many bytes. However its writes come, these merges
    /// then take under a twentieth of a core.
    pub const MIN_REST: std::time::Duration = std::time::Duration::from_secs(30);
    pub const BYTES_FOR_A_SECOND: f64 = 2e6;
    /// It is merged if this share of it is garbage, or outside its largest run.
    pub const MIN_CHANGED: f64 = 0.1;
    /// With up to so many rows, it is made lean.
    pub const MAX_LEAN_ROWS: u32 = 1 << 17;
}

/// Where a checkpoint's dead rows are saved. See `journal/storage/what-a-commit-costs.md`.
pub mod checkpoints {
    /// If they take less, they are all in the manifest, and a commit syncs no second file.
    pub const MIN_DEAD_FILE_BYTES: usize = 256 << 10;
    /// The file is written anew once the manifest has this share of them.
    pub const MAX_SHARE_IN_MANIFEST: f64 = 0.125;
}
