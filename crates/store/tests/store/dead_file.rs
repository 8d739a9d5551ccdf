//! A store whose dead rows are too many for its manifest.

use crate::import;
use crate::merging::{INDEX, OPTIONS};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Epoch, EpochHead, Seq};
use epochal_platform::{Host, is_damage, sim::Machine, sim::World};
use epochal_store::{ByHand, ChangeWriter, Options, Soundness, Store};

const ROWS: Seq = 60_000;
const SHRINKAGE: usize = 100;

/// The first epoch writes all rows. The second kills a tenth of them, and each later one a few.
fn death_of(seq: Seq) -> u64 {
    let mut rng = fastrand::Rng::with_seed(seq);
    if rng.u8(..10) == 0 { 2 } else { rng.u64(3..1000) }
}

fn apply_next(store: &Store, version: ClusterVersion) {
    let (epoch, mut changes) = (store.applied().0.next(), ChangeWriter::default());
    (0..ROWS).filter(|_| epoch.0 == 1).for_each(|seq| changes.row(seq));
    (0..ROWS).filter(|&seq| death_of(seq) == epoch.0).for_each(|seq| changes.kill(seq));
    let head = EpochHead { epoch, horizon: epoch, cluster_version: Since(version), ..EpochHead::default() };
    store.apply(&head, &[(INDEX, changes.finish())]).unwrap();
}

fn check(store: &Store) {
    let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
    let are_alive = snapshot.rows(0..ROWS).into_iter().map(|row| row.is_some());
    assert!(are_alive.eq((0..ROWS).map(|seq| death_of(seq) > store.checkpoint().0)));
}

async fn by_hand(host: &Host) -> ByHand {
    ByHand::new(Store::open(host, host.dir(), OPTIONS).await.unwrap(), 0)
}

fn dead_file(store: &Store) -> Option<String> {
    store.export().files().iter().map(|(name, _)| name.clone()).find(|name| name.ends_with(".dead"))
}

#[test]
fn commits_write_a_third_as_much_once_the_cluster_version_allows_the_file() {
    let [before, after] = [ClusterVersion::V9, ClusterVersion::NEWEST].map(|version| {
        World::run(1, async move |world| {
            world.shrink_limits(SHRINKAGE);
            let (jobs, mut last, mut written) = (by_hand(&world.machine("a").boot()).await, None, 0);
            for _ in 0..40 {
                apply_next(jobs.store(), version);
                assert!(jobs.flush().unwrap());
                let new = dead_file(jobs.store()).filter(|name| last.replace(name.clone()).as_ref() != Some(name));
                let export = jobs.store().export();
                let files = export.files().iter().filter(|(name, _)| name == "manifest" || Some(name) == new.as_ref());
                written += files.map(|(_, bytes)| bytes.len()).sum::<usize>();
            }
            assert_eq!(last.is_some(), version == ClusterVersion::NEWEST);
            written
        })
    });
    assert!(3 * after < before, "{after} bytes against {before}");
}

#[test]
fn a_power_cut_at_any_disk_operation_a_copy_and_a_salvage_keep_every_row_dead_or_alive() {
    World::run(1, async |world| {
        world.shrink_limits(SHRINKAGE);
        let (machine, mut outcomes) = (world.machine("a"), std::collections::BTreeSet::new());
        // The first flush after a start writes the file anew, and the next few do not.
        for (flushes_before, operations) in [3, 0].into_iter().flat_map(|it| (0..24).map(move |cut| (it, cut))) {
            let jobs = by_hand(&machine.boot()).await;
            for _ in 0..flushes_before {
                apply_next(jobs.store(), ClusterVersion::NEWEST);
                assert!(jobs.flush().unwrap());
                jobs.merge().unwrap();
            }
            let (durable, file) = (jobs.store().checkpoint(), dead_file(jobs.store()));
            apply_next(jobs.store(), ClusterVersion::NEWEST);
            machine.crash_after(operations);
            let is_committed = jobs.flush().is_ok();
            machine.power_cut();
            let host = machine.boot();
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            assert!(store.checkpoint() >= Epoch(durable.0 + u64::from(is_committed)));
            assert_eq!(host.dir().list().unwrap().len(), store.export().files().len(), "orphans are removed");
            check(&store);
            outcomes.insert((flushes_before, is_committed, dead_file(&store) != file));
            if operations % 8 == 7 {
                let copy = world.machine(&format!("copy{durable}")).boot();
                import(&store.export(), &copy.dir());
                check(&Store::salvage(&copy, copy.dir(), OPTIONS, Epoch(0), Soundness::Whole).unwrap().0);
                check(by_hand(&copy).await.store());
            }
        }
        let wanted = [(3, false, false), (3, true, false), (0, false, false), (0, true, true)];
        assert!(wanted.iter().all(|it| outcomes.contains(it)), "{outcomes:?}");
    });
}

#[test]
fn a_file_that_is_missing_damaged_or_an_older_one_is_refused() {
    World::run(1, async |world| {
        world.shrink_limits(SHRINKAGE);
        let machine = world.machine("a");
        let jobs = by_hand(&machine.boot()).await;
        let mut files = Vec::new();
        while files.len() < 2 {
            apply_next(jobs.store(), ClusterVersion::NEWEST);
            assert!(jobs.flush().unwrap());
            files.extend(jobs.store().export().files().iter().filter(|(name, _)| name.ends_with(".dead")).cloned());
            files.dedup_by_key(|(name, _)| name.clone());
        }
        let (intact, name) = (machine.copy_disk(), &files[1].0);
        for fault in 0..3 {
            machine.restore_disk(&intact);
            let host = machine.boot();
            match fault {
                0 => host.dir().remove(name).unwrap(),
                1 => drop(machine.flip_bit(|path| path.ends_with(name)).unwrap()),
                _ => std::io::Write::write_all(&mut host.dir().create(name).unwrap(), &files[0].1).unwrap(),
            }
            assert!(Store::open(&host, host.dir(), OPTIONS).await.is_err_and(|error| is_damage(&error)), "{fault}");
        }
    });
}

#[test]
fn a_salvage_of_a_partition_does_without_its_manifest_and_its_file() {
    World::run(1, async |world| {
        world.shrink_limits(SHRINKAGE);
        let (machine, options) = (world.machine("a"), Options { searched: false, ..OPTIONS });
        let open = async |host: &Host| Store::open(host, host.dir(), options).await.unwrap();
        let spoilt = world.machine("spoilt");
        let check_salvages = |machine: &Machine, store: &Store| {
            let (intact, mut names) = (machine.copy_disk(), vec!["manifest".to_owned()]);
            names.extend(dead_file(store));
            for (lost, is_removed) in [(&names[..1], false), (&names[names.len() - 1..], false), (&names[..], true)] {
                spoilt.power_cut();
                spoilt.restore_disk(&intact);
                let host = spoilt.boot();
                for name in lost {
                    match is_removed {
                        true => host.dir().remove(name).unwrap(),
                        false => drop(spoilt.flip_bit(|path| path.ends_with(name)).unwrap()),
                    }
                }
                let (salvaged, flaws) = Store::salvage(&host, host.dir(), options, Epoch(0), Soundness::Whole).unwrap();
                assert_eq!((salvaged.checkpoint(), flaws.cause.is_some()), (store.checkpoint(), true), "{lost:?}");
                check(&salvaged);
            }
        };
        let (jobs, mut files) = (ByHand::new(open(&machine.boot()).await, 0), std::collections::BTreeSet::new());
        while files.len() < 3 {
            apply_next(jobs.store(), ClusterVersion::NEWEST);
            assert!(jobs.flush().unwrap());
            files.insert(dead_file(jobs.store()));
            check_salvages(&machine, jobs.store());
        }

        // A peer's copy has no spares until it is opened with room for them, like a store of an earlier release.
        let copy = world.machine("copy");
        let host = copy.boot();
        import(&jobs.store().export(), &host.dir());
        copy.set_disk_room(Some(0));
        check(&open(&host).await);
        copy.set_disk_room(None);
        check_salvages(&copy, &open(&host).await);
    });
}
