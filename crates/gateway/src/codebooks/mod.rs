//! The codebooks of the fields of vectors. [`Revision`](epochal_model::Revision) tells how the cluster keeps one.
//!
//! - [`edition`] is one codebook as of one revision.
//! - [`cache`] has those that this gateway has lately used, and finds that of an epoch.
//! - [`filing`] chooses the cells of the vectors that clients write.
//! - [`tending`] has one gateway train new regions, and [`refiling`] has it move the vectors of retired ones.

mod cache;
mod edition;
mod filing;
mod refiling;
mod tending;

pub(crate) use cache::Codebooks;
pub(crate) use edition::Edition;
pub use tending::CodebookState;
pub(crate) use tending::run as tend;
