//! Reads the documents that are left on the disks of a cluster that cannot start again.
//!
//! [`read_remains`] finds out what the coordinator knew. A [`Survivor`] pools what the replicas of one partition have, and
//! replays it in memory. Where something is lost, the groups are [`Witnesses`] of what came of each write, and one that stays
//! in doubt is [`SetAside`] for the operator. Calls block, and no file is changed.

mod histories;
mod numbering;
mod patchwork;
mod survivor;
mod uncertain;
mod witness;

pub use histories::read_remains;
pub use survivor::Survivor;
pub use uncertain::SetAside;
pub use witness::Witnesses;
