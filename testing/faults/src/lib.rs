//! What the fault table shares with the benchmark's scenarios: how a fault is judged, and how figures are drawn.

#![allow(missing_docs, reason = "only the tools of this repository use it")]

pub mod chart;
pub mod judge;
pub mod plot;
