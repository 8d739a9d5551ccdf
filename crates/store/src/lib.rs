//! The versioned row store: what a replica keeps, whether of a group (postings and covered columns) or of a
//! partition (ids and sources).
//!
//! A *row* is one version of one document. It is named by its [`Seq`](epochal_model::Seq), and has terms, columns and
//! a blob. Rows never change: an epoch adds some and kills others. A [`ChangeWriter`] records that,
//! [`Store::apply`] makes it readable, and a [`Snapshot`] shows exactly the rows that were alive at one epoch.
//!
//! ```
//! # use epochal_model::{Epoch, EpochHead, IndexId};
//! # use epochal_store::{ChangeWriter, Options, Store};
//! # epochal_platform::sim::World::run(1, |world| async move {
//! # let host = world.machine("a").boot();
//! # let options = Options { searched: true, memtable_bytes: 1 << 20, memtable_age: std::time::Duration::from_secs(9) };
//! let store = Store::open(&host, host.dir(), options).await?;
//! let (index, mut first, mut second) = (IndexId(0), ChangeWriter::default(), ChangeWriter::default());
//! first.row(7);
//! first.term(b"lamp", 1);
//! second.kill(7);
//! for (epoch, changes) in [(Epoch(1), first), (Epoch(2), second)] {
//!     store.apply(&EpochHead { epoch, ..EpochHead::default() }, &[(index, changes.finish())])?;
//! }
//! let (before, after) = (store.snapshot(index, Epoch(1))?, store.snapshot(index, Epoch(2))?);
//! assert!(store.read(|| before.find(b"lamp").is_some() && after.find(b"lamp").is_none())?);
//! # Ok::<_, Box<dyn std::error::Error>>(()) }).unwrap();
//! ```
//!
//! # Parts
//!
//! Each index has a table, which is a list of [`Part`]s with ascending, disjoint ranges of seqs:
//!
//! ```text
//!   segments: on disk, immutable      memtables: frozen       active
//!  [--------------][-------][---]    [---]    [---]          [--
//!                               ^         ^                     ^
//!                      checkpoint         horizon               applied
//! ```
//!
//! All tables' memtables freeze at the same epoch, as one *generation*. Once the horizon reaches that epoch, nobody
//! will ask for an earlier one, so the generation is flushed to segments that know nothing of epochs, and that epoch
//! becomes the *checkpoint*. Merges join neighbouring segments and leave out the rows that were dead at the checkpoint.
//! The pins of a generation share a *pinned snapshot*, which keeps the segments of that time.
//!
//! # Damage
//!
//! Every read of a file is verified, each time, and a scrub looks at what nobody reads. Snapshots are used inside
//! [`Store::read`], which gives a [`Damage`] in place of any result that would have rested on damaged bytes.
//!
//! # What it does not do
//!
//! The store has no log: its owner replays what came after the checkpoint. It knows nothing of schemas, queries or
//! scores. The byte layouts are described in the modules `changes`, `segment` and `checkpoint`.

mod changes;
mod checked;
mod checkpoint;
mod codec;
mod column;
mod commons;
mod companions;
mod damage;
mod delete_epochs;
mod deletes;
mod interner;
mod maintain;
mod mask;
mod memtable;
mod pinned;
mod rank;
mod read;
mod segment;
mod store;
mod threads;
mod tuning;
mod usage;
mod vocabulary;

pub use changes::{ChangeWriter, trace_terms};
pub use checkpoint::{Export, Flaws, Space, lacks_manifest};
pub use column::Bounds;
pub use commons::Commons;
pub use companions::{Companions, Text};
pub use damage::Damage;
pub use interner::Key;
pub use maintain::ByHand;
pub use mask::{Mask, Masks, Verdict};
pub use read::{
    Companion, Frequency, GlobalOrdinals, Interval, Keywords, Letters, Liveness, MAX_MERGED_POSTINGS, Numbers,
    OrdinalMap, Part, Postings, Row, Sieve, Snapshot, TermCursor, TermSet,
};
pub use read::{OutOfTime, count_values, read_within, rows_read};
pub use segment::{Footprint, Soundness, check_file};
pub use store::{Options, Store, Unreadable};

/// A row's place in its [`Part`]. It ascends with the row's seq.
pub type RowId = u32;

/// The postings in each block of a list but the last.
pub const BLOCK: usize = 128;
/// The blocks in each *superblock* of a list but the last. A long list has bounds for each, and is laid out by them.
pub const SUPERBLOCK: usize = 32;
