//! Replicas of document partitions and of term groups.
//!
//! A replica has no leader and holds no elections. It is a function of the sealed epochs: for each one in turn it
//! gets a *record*, appends that to its log, applies it to its store, and reports. The two kinds differ only in where
//! records come from and what they mean:
//!
//! | | A record is | From | Applying it |
//! | --- | --- | --- | --- |
//! | Partition | a sealed epoch and its staged slices | the coordinator, gateways | stores documents, makes feeds |
//! | Group | every partition's feed for the epoch | the partitions | stores postings |
//!
//! All replicas of a set get the same records, so one that has fallen behind reads a peer's log, and one that has
//! fallen too far behind, or whose disk is damaged, copies a peer's checkpoint.
//!
//! [`Replicas`] runs those of one node. [`Routes`] sends the [`messages`] to the best replica of a set.

mod context;
mod countdown;
mod group;
mod home;
pub mod ids;
mod jobs;
mod keeper;
pub mod messages;
mod node;
mod partition;
mod replica;
mod routes;
mod timing;
mod tuning;

pub use home::distrust_replicas;
pub use node::{Replicas, Stopped};
pub use partition::{
    Budget, Edited, Editor, Forecast, Payer, SetAside, Survivor, Witnesses, forecast, foresee, read_remains,
};
pub use routes::{Hedge, Routes};
pub use timing::{Phase, Timing};

use bytes::Bytes;
use epochal_platform::copying;
use serde::{Deserialize, Serialize};
use std::io;

fn encode(value: &impl Serialize) -> Bytes {
    // A record is mostly a few long runs of bytes, so measuring it costs less than growing its buffer.
    let write = |bytes: &mut Vec<u8>| {
        let size = postcard::experimental::serialized_size(value)?;
        bytes.reserve_exact(size);
        *bytes = copying(size, || postcard::to_extend(value, std::mem::take(bytes)))?;
        Ok(())
    };
    let mut bytes = Vec::new();
    epochal_compat::encode_with(&mut bytes, write).expect("records are plain data");
    bytes.into()
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    let undecodable = |error| format!("cannot decode a {}: {error}", std::any::type_name::<T>());
    epochal_compat::decode(bytes).map_err(|error| io::Error::new(error.kind(), undecodable(error)))
}
