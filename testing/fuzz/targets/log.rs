//! A log file that has been overwritten or cut. It is refused, or gives back exactly some first records.

#![no_main]

use bytes::Bytes;
use epochal_platform::{Wal, is_damage, sim::World};
use std::io::Write;

libfuzzer_sys::fuzz_target!(|input: (Vec<Vec<u8>>, Vec<(u16, &[u8])>, Option<u16>)| {
    let (records, edits, cut) = input;
    let records: Vec<Bytes> = records.into_iter().map(Bytes::from).collect();
    World::run(0, |world| async move {
        let dir = world.machine("a").boot().dir();
        let log = Wal::open(dir.clone(), 200).unwrap();
        for (first, record) in records.iter().enumerate() {
            log.append(first as u64, std::slice::from_ref(record)).unwrap();
        }
        drop(log);
        let names = dir.list().unwrap();
        let Some(name) = names.get(edits.len() % names.len().max(1)) else { return };
        let mut bytes = dir.read(name).unwrap();
        for (at, new) in edits {
            let at = usize::from(at) % (bytes.len() + 1);
            bytes.splice(at..bytes.len().min(at + new.len()), new.iter().copied());
        }
        bytes.truncate(cut.map_or(usize::MAX, usize::from));
        let mut file = dir.create(name).unwrap();
        file.write_all(&bytes).and_then(|()| file.sync()).unwrap();

        match Wal::open(dir, 200) {
            Err(error) => assert!(is_damage(&error), "{error}"),
            Ok(log) => {
                for number in log.range() {
                    assert_eq!(log.read(number, 1).unwrap()[0], records[number as usize]);
                }
            }
        }
    })
});
