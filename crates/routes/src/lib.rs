//! The callers' side of replicas: what can be asked of them, and which replica of a set is asked.
//!
//! [`Routes`] sends one of the [`messages`] to the best replica of a set, and to another if that one is dead, behind or late.
//! Gateways use it, and so do groups for their probes. Nothing here touches a store.

mod encoding;
pub mod ids;
pub mod messages;
mod routes;
mod timing;
mod tuning;

pub use encoding::{decode, encode};
pub use routes::{Hedge, Routes};
pub use timing::{Phase, Timing};
pub use tuning::hedging::DEAR;
