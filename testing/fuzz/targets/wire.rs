//! What one node reads from another: frames, and the requests and replies in them.
//!
//! The platform keeps its decoders to itself, so their source files are compiled in here.

#![no_main]

#[path = "../../../crates/platform/src/rpc/body.rs"]
mod body;
#[path = "../../../crates/platform/src/damage.rs"]
#[allow(dead_code)]
mod damage;
#[path = "../../../crates/platform/src/rpc/frame.rs"]
#[allow(dead_code)]
mod frame;

mod system {
    pub trait Stream: tokio::io::AsyncRead + tokio::io::AsyncWrite + Unpin {}
}

use epochal_coordinator::{Catalog, Decision, Joined, Proposal, ReadWatermark, Report, Roster, Sealed};
use epochal_platform::copying;
use epochal_platform::rpc::{Introduction, Request};
use epochal_routes::messages::*;
use frame::Parsed;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

const DECODERS: &[fn(&[u8])] = &[
    frames,
    value::<Introduction>,
    value::<Proposal>,
    value::<Decision>,
    value::<Sealed>,
    value::<Joined>,
    value::<Catalog>,
    value::<Roster>,
    call::<Report>,
    call::<ReadWatermark>,
    call::<Stage>,
    call::<ReadResults>,
    call::<ReadKeptResults>,
    call::<ListFruitless>,
    call::<Fetch>,
    call::<RunStep>,
    call::<CountWritten>,
    call::<SampleWrites>,
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&choice, bytes)) = input.split_first() {
        DECODERS[usize::from(choice) % DECODERS.len()](bytes);
    }
});

/// With true checksums, which anybody can work out but a fuzzer.
fn frames(bytes: &[u8]) {
    let _ = frame::parse(bytes);
    let Some((fields, body)) = bytes.split_at_checked(24) else { return };
    let checksum = |bytes: &[u8]| (xxh3_64(bytes) as u32).to_le_bytes();
    let head = [fields, &checksum(body)].concat();
    let whole = [&head[..], &checksum(&head), body].concat();
    if let Ok(Parsed::Frame { len, .. }) = frame::parse(&whole) {
        assert!(len <= whole.len());
    }
}

fn call<R: Request>(bytes: &[u8]) {
    value::<R>(bytes);
    value::<R::Reply>(bytes);
}

/// What can be read can be passed on, and read again.
fn value<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(value) = body::decode::<T>(bytes) {
        body::decode::<T>(&epochal_compat::encode(&value)).unwrap();
    }
}
