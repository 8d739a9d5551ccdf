//! A store's manifest and segments, overwritten or cut. The store is refused, or reads exactly as it did.

#![no_main]

mod sample;

use bytes::Bytes;
use epochal_model::Epoch;
use epochal_platform::{is_damage, sim::World};
use epochal_store::Store;
use sample::{INDEX, OPTIONS, changes, head, read_all, settle};
use std::io::{ErrorKind, Write};
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64;

const EPOCHS: u64 = 3;

/// The files of a small store, and what it holds.
static INTACT: LazyLock<(Vec<(String, Bytes)>, Vec<u8>)> = LazyLock::new(|| {
    World::run(0, |world| async move {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
        (1..=EPOCHS).for_each(|epoch| store.apply(&head(epoch), &[(INDEX, changes(epoch))]).unwrap());
        settle(&store, EPOCHS).await;
        assert_eq!(store.checkpoint(), Epoch(EPOCHS));
        (store.export().files().to_vec(), read_all(&store, Epoch(EPOCHS)))
    })
});

libfuzzer_sys::fuzz_target!(|input: (u8, bool, Option<u16>, Vec<(u16, u8)>)| {
    let (choice, forge_checksum, cut, edits) = input;
    let (files, contents) = &*INTACT;
    let (name, bytes) = &files[usize::from(choice) % files.len()];
    let mut bytes = bytes.to_vec();
    for (at, byte) in edits {
        let at = usize::from(at) % bytes.len();
        bytes[at] = byte;
    }
    bytes.truncate(cut.map_or(usize::MAX, usize::from));
    // This lets the input through to the readers behind the checksum.
    if forge_checksum && let Some((summed, checksum)) = bytes.split_last_chunk_mut() {
        *checksum = xxh3_64(summed).to_le_bytes();
    }
    World::run(0, |world| async move {
        let host = world.machine("a").boot();
        for (other, intact) in files {
            let mut file = host.dir().create(other).unwrap();
            file.write_all(if other == name { &bytes } else { intact }).and_then(|()| file.sync()).unwrap();
        }
        match Store::open(&host, host.dir(), OPTIONS).await {
            Err(error) => assert!(is_damage(&error) || error.kind() == ErrorKind::Unsupported, "{error}"),
            // A forged manifest may describe another store, which is just as sound.
            Ok(store) if forge_checksum && name == "manifest" => drop(read_all(&store, store.checkpoint())),
            Ok(store) => assert_eq!(&read_all(&store, Epoch(EPOCHS)), contents),
        }
    })
});
