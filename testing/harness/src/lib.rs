//! What the test tools share: starting nodes, cutting the links between them, and speaking HTTP.
//!
//! It knows a cluster only as an operator or a client does, and links none of the server's code. It judges nothing:
//! each tool has its own checks.

#![allow(missing_docs, reason = "only the tools of this repository use it")]

pub mod http;
pub mod launched;
pub mod layout;
#[cfg(target_os = "linux")]
pub mod links;
pub mod nodes;
#[cfg(target_os = "linux")]
mod sockets;
