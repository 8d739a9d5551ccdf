//! An epoch's changes to a store, as a log or a feed holds them. They are refused, or can be flushed and read.

#![no_main]

mod sample;

use bytes::Bytes;
use epochal_model::Epoch;
use epochal_platform::{is_damage, sim::World};
use epochal_store::Store;
use sample::{INDEX, OPTIONS, changes, head, read_all, settle};
use std::io::ErrorKind;

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    // Edits of real changes get further than bytes from nowhere, so there are both.
    let (edits, tail) = input;
    let mut bytes = if edits.is_empty() { Vec::new() } else { changes(2).to_vec() };
    for (at, byte) in edits {
        let at = usize::from(at) % bytes.len();
        bytes[at] = byte;
    }
    bytes.extend(tail);
    World::run(0, |world| async move {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        store.apply(&head(1), &[(INDEX, changes(1))]).unwrap();
        match store.apply(&head(2), &[(INDEX, Bytes::from(bytes))]) {
            Err(error) => assert!(is_damage(&error) || error.kind() == ErrorKind::Unsupported, "{error}"),
            Ok(()) => {
                read_all(&store, Epoch(2));
                settle(&store, 2).await;
                read_all(&store, Epoch(2));
            }
        }
    })
});
