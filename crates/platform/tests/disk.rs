//! Logs and saved values on a simulated disk, through crashes and damage.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use epochal_platform::sim::World;
use epochal_platform::{Dir, Wal, is_damage};

const FILE_BYTES: u64 = 600;

fn records(numbers: Range<u64>) -> Vec<Bytes> {
    numbers.map(|number| vec![number as u8; (number * 37 % 150) as usize].into()).collect()
}

/// A log of records 5 to 44, in several files.
fn filled(dir: Dir) -> Wal {
    let log = Wal::open(dir, FILE_BYTES).unwrap();
    for first in (5..45).step_by(4) {
        log.append(first, &records(first..first + 4)).unwrap();
    }
    log
}

#[test]
fn a_log_keeps_what_it_promised_wherever_it_crashes() {
    crash_anywhere(records, |_, _| ());
}

/// Most of them are large enough to be packed.
fn large_records(numbers: Range<u64>) -> Vec<Bytes> {
    records(numbers).into_iter().map(|record| record.repeat(100).into()).collect()
}

#[test]
fn a_log_that_packs_some_of_its_records_keeps_what_it_promised_too() {
    crash_anywhere(large_records, |world, log| log.pack(world.below(4) > 0));
}

#[test]
fn packed_records_take_less_of_the_disk_and_are_measured_and_salvaged_as_they_were_appended() {
    World::run(0, async |world| {
        let (dir, all) = (world.machine("a").boot().dir(), large_records(2..5));
        let log = Wal::open(dir.clone(), 1 << 20).unwrap();
        log.pack(true);
        log.append(2, &all).unwrap();
        assert!(dir.len(&dir.list().unwrap()[0]).unwrap() < 1000);
        for log in [log, Wal::open(dir.clone(), 1 << 20).unwrap()] {
            assert_eq!(log.record_len(3), Some(all[1].len()));
            assert_eq!(log.read(2, all[0].len() + all[1].len()).unwrap(), all[..2]);
        }
        assert_eq!(Wal::salvage(&dir).unwrap()[0].records, all);
    });
}

type Records = fn(Range<u64>) -> Vec<Bytes>;

fn crash_anywhere(records: Records, before_appending: fn(&World, &Wal)) {
    // Works until the disk fails. `promised` is what the log has shown or acknowledged, and not been told to trim.
    let work = |world: &World, dir: Dir, promised: &mut Range<u64>| -> io::Result<()> {
        let log = Wal::open(dir, FILE_BYTES)?;
        let held = log.range();
        assert!(promised.is_empty() || held.start <= promised.start && promised.end <= held.end);
        assert_eq!(log.read(held.start, usize::MAX)?, records(held.clone()));
        *promised = if held.is_empty() { Range { start: world.below(3), end: 0 } } else { held };
        loop {
            let first = promised.end.max(promised.start);
            let end = first + 1 + world.below(4);
            before_appending(world, &log);
            log.append(first, &records(first..end))?;
            *promised = promised.start.max(end.saturating_sub(30))..end;
            log.trim(promised.start)?;
        }
    };
    for seed in 0..1000 {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let mut promised = 0..0;
            for _ in 0..20 {
                let dir = machine.boot().dir();
                machine.crash_after(world.below(30));
                let error = work(&world, dir, &mut promised).unwrap_err();
                assert!(!is_damage(&error) && !machine.is_running(), "{error}");
                if world.below(2) == 0 {
                    machine.power_cut();
                }
            }
        });
    }
}

#[test]
fn a_flipped_byte_never_silently_changes_a_log() {
    let noticed = (0..2000).filter(|&seed| {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let log = filled(machine.boot().dir());
            let file = machine.corrupt_disk().unwrap();
            let reread = log.read(5, usize::MAX);
            let reopened = Wal::open(machine.boot().dir(), FILE_BYTES).and_then(|log| log.read(5, usize::MAX));
            for outcome in [&reread, &reopened] {
                match outcome {
                    Ok(read) => assert_eq!(*read, records(5..45)),
                    Err(error) => assert!(error.kind() == ErrorKind::InvalidData && error.to_string().contains(&file)),
                }
            }
            reopened.is_err()
        })
    });
    // Only a file's final seal can be lost without harm.
    assert!(noticed.count() > 1900);
}

/// A log of small records in one long file, which has just been given zeros to spare.
fn preallocated(dir: &Dir) -> Wal {
    let log = Wal::open(dir.clone(), 1 << 20).unwrap();
    log.append(0, &records(0..2000)).unwrap();
    log.append(2000, &records(2000..2001)).unwrap();
    assert!(dir.read(&dir.list().unwrap()[0]).unwrap().ends_with(&[0; 16 << 10]));
    log
}

#[test]
fn a_preallocated_log_keeps_what_it_promised_through_a_power_cut() {
    for seed in 0..300 {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let log = preallocated(&machine.boot().dir());
            machine.crash_after(world.below(200));
            let mut end = log.range().end;
            while log.append(end, &records(end..end + 8)).is_ok() {
                end += 8;
                if world.below(60) == 0 && log.roll().is_err() {
                    break;
                }
            }
            machine.power_cut();
            let host = machine.boot();
            let log = Wal::open(host.dir(), 1 << 20).unwrap();
            assert_eq!(log.read(0, usize::MAX).unwrap(), records(0..end.max(log.range().end)));
            let scrub = tokio::time::timeout(Duration::from_secs(10), log.scrub(&host));
            assert!(scrub.await.is_err() && host.damage_found() == 0, "there is no false alarm");
        });
    }
}

#[test]
fn a_last_record_that_turns_to_zeros_does_not_pass_for_preallocated_space() {
    World::run(0, async |world| {
        let dir = world.machine("a").boot().dir();
        preallocated(&dir).append(2001, &["the last".into()]).unwrap();
        let name = &dir.list().unwrap()[0];
        let mut bytes = dir.read(name).unwrap();
        let at = bytes.windows(8).position(|bytes| bytes == b"the last").unwrap();
        bytes[at - 12..at + 8].fill(0);
        let mut file = dir.create(name).unwrap();
        file.write_all(&bytes).and_then(|()| file.sync()).unwrap();
        assert!(is_damage(&Wal::open(dir, 1 << 20).err().unwrap()));
    });
}

#[test]
fn a_log_takes_records_that_fit_on_the_disk_though_its_zeros_do_not() {
    World::run(0, async |world| {
        let machine = world.machine("a");
        let dir = machine.boot().dir();
        drop(preallocated(&dir));
        let log = Wal::open(dir.clone(), 1 << 20).unwrap();
        machine.set_disk_room(Some(4000));
        (2001..2011).for_each(|next| log.append(next, &records(next..next + 1)).unwrap());
        assert!(dir.free_bytes().unwrap() > 2000);
    });
}

#[test]
fn a_missing_log_file_is_damage() {
    World::run(0, async |world| {
        let dir = world.machine("a").boot().dir();
        filled(dir.clone());
        dir.remove(&dir.list().unwrap()[1]).unwrap();
        assert_eq!(Wal::open(dir, FILE_BYTES).err().unwrap().kind(), ErrorKind::InvalidData);
    });
}

#[test]
fn a_log_never_appends_again_after_a_disk_error() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let fault = |on| if seed % 2 == 0 { machine.set_disk_full(on) } else { machine.set_syncs_failing(on) };
            let log = Wal::open(machine.boot().dir(), FILE_BYTES).unwrap();
            log.append(1, &records(1..2)).unwrap();
            fault(true);
            assert!(!is_damage(&log.append(2, &records(2..4)).unwrap_err()));
            fault(false);
            assert!(log.append(2, &records(2..4)).is_err());
            assert_eq!(log.range(), 1..2);
            let log = Wal::open(machine.boot().dir(), FILE_BYTES).unwrap();
            assert_eq!(log.read(1, usize::MAX).unwrap(), records(1..log.range().end.max(2)));
        });
    }
}

#[test]
fn a_saved_value_is_old_or_new_and_once_loaded_it_stays() {
    for seed in 0..300 {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let dir = machine.boot().dir();
            dir.save("value", &1).unwrap();
            machine.crash_after(world.below(7));
            let saved = dir.save("value", &2).is_ok();
            if world.below(2) == 0 {
                machine.power_cut();
            }
            let value: i32 = machine.boot().dir().load("value").unwrap().unwrap();
            assert!(value == 2 || value == 1 && !saved);
            machine.power_cut();
            assert_eq!(machine.boot().dir().load("value").unwrap(), Some(value));
        });
    }
}

#[test]
fn a_kill_keeps_unsynced_writes_and_a_power_cut_may_do_anything_to_them() {
    let outcomes = (0..200).map(|seed| {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let mut file = machine.boot().dir().create("file").unwrap();
            file.write_all(&[1; 100]).and_then(|()| file.flush()).unwrap();
            assert_eq!(machine.boot().dir().read("file").unwrap(), [1; 100]);
            machine.power_cut();
            match machine.boot().dir().read("file") {
                Err(_) => "gone",
                Ok(bytes) if bytes.contains(&0) => "holed",
                Ok(bytes) if bytes.len() < 100 => "cut",
                Ok(_) => "whole",
            }
        })
    });
    assert_eq!(outcomes.collect::<BTreeSet<_>>().len(), 4);
}

#[test]
fn a_disk_can_be_wiped_and_rolled_back() {
    World::run(0, async |world| {
        let machine = world.machine("a");
        let log = filled(machine.boot().dir());
        let copy = machine.copy_disk();
        log.append(45, &records(45..46)).unwrap();
        machine.wipe();
        assert!(log.read(5, 0).is_err() && machine.boot().dir().list().unwrap().is_empty());
        machine.restore_disk(&copy);
        assert_eq!(Wal::open(machine.boot().dir(), FILE_BYTES).unwrap().range(), 5..45);
    });
}

#[test]
fn a_crash_inside_a_job_ends_the_task_that_waits_for_it() {
    World::run(0, async |world| {
        let machine = world.machine("a");
        let host = machine.boot();
        let worker = machine.clone();
        machine.set_disk_delay(Duration::from_secs(2));
        machine.crash_after(2);
        let owner = host.clone();
        let _task = host.spawn(async move {
            let dir = owner.dir();
            let _ = owner.blocking(move || dir.save("value", &1)).await;
            panic!("{} outlived its process", worker.name());
        });
        machine.stopped().await;
        assert!(world.elapsed() >= Duration::from_secs(1));
        tokio::time::sleep(Duration::from_secs(10)).await;
    });
}

#[test]
fn the_scrub_of_a_log_puts_back_the_files_that_it_still_has_open() {
    World::run(0, |world| async move {
        let machine = world.machine("a");
        let host = machine.boot();
        let log = filled(host.dir());
        let scrub = || tokio::time::timeout(Duration::from_secs(60), log.scrub(&host));
        assert!(scrub().await.is_err() && host.damage_found() == 0, "there is no false alarm");
        let names = host.dir().list().unwrap();
        host.dir().remove(&names[0]).unwrap();
        machine.rot_platter(|path| path.ends_with(&names[1]));
        host.dir().save(names.last().unwrap(), &"something else").unwrap();
        assert!(scrub().await.is_err(), "the open files have every record");
        assert_eq!(host.damage_found(), 3);
        log.append(45, &records(45..46)).unwrap();

        machine.power_cut();
        let log = Wal::open(machine.boot().dir(), FILE_BYTES).unwrap();
        assert_eq!(log.read(5, usize::MAX).unwrap(), records(5..46));
    });
}

#[test]
fn the_scrub_of_a_log_misses_a_file_that_is_gone_and_cannot_be_put_back() {
    World::run(0, |world| async move {
        let machine = world.machine("a");
        let host = machine.boot();
        let log = filled(host.dir());
        host.dir().remove(&host.dir().list().unwrap()[1]).unwrap();
        machine.set_disk_full(true);
        assert!(is_damage(&tokio::time::timeout(Duration::from_secs(60), log.scrub(&host)).await.unwrap()));
    });
}

/// One epoch's feeds can be as large. This length is also what a seal begins with.
#[test]
fn a_log_takes_a_record_of_over_a_gibibyte() {
    let bytes = u32::from_le_bytes(*b"SEAL") as usize;
    World::run(0, async |world| {
        let dir = world.machine("a").boot().dir();
        Wal::open(dir.clone(), FILE_BYTES).unwrap().append(1, &[vec![0; bytes].into()]).unwrap();
        assert_eq!(Wal::open(dir, FILE_BYTES).unwrap().read(1, 0).unwrap()[0].len(), bytes);
    });
}
