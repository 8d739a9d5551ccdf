//! What the benchmark's scenarios share with other tools: a view of a running cluster from outside.

#![allow(missing_docs, reason = "only the tools of this repository use it")]

pub mod cluster;
