//! What writes do to documents, and what they cost.
//!
//! An [`Editor`] applies one epoch's writes to one index of a partition, within a [`Budget`]. It gives the changes to the
//! partition's own [`documents`] and the feeds for the groups. Every replica must make the same bytes of an epoch, so nothing
//! here reads a clock, calls another node or changes a store.
//!
//! A gateway uses the same rules to [`foresee`] a write's outcome and to [`forecast`] its cost.

mod budget;
pub mod change_log;
mod chunks;
pub mod codebook;
mod decision;
pub mod documents;
mod edit;
mod foresight;
mod oversight;
mod panics;
mod prices;
mod pricing;
mod scripted;
pub mod vectors;

pub use budget::{Budget, Payer};
pub use edit::{DRY_RUN_SEQ, Edited, Editor};
pub use foresight::{Forecast, forecast, foresee};
pub use oversight::Oversight;
