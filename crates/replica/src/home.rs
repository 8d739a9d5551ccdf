//! Where one replica's files are, and how a finished copy takes the place of its store.
//!
//! Putting a copy in place takes many steps, so the `standing` file says beforehand that it is to be done. Whoever
//! finds that file after a crash finishes the job. At every moment the disk thus holds all of the old store or all of
//! the new one.

use crate::keeper::lineage::Lineage;
use crate::replica::LOG_FILE_BYTES;
use crate::{group, partition};
use bytes::Bytes;
use epochal_model::{Epoch, ReplicaSet};
use epochal_platform::{Dir, Host, Wal, is_damage};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, io};

const STANDING: &str = "standing";
const DAMAGED_LOG: &str = "damaged-log";

#[derive(Clone)]
pub(crate) struct Home {
    root: Dir,
    pub store: Dir,
    pub log: Dir,
    pub staging: Dir,
    /// The files that have arrived of a peer's checkpoint.
    pub copy: Dir,
}

/// Both peers agree on another result for this epoch. No checksum would show that after a restart, so it is saved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// They came to it independently, so this replica is wrong.
    Outvoted(Epoch),
    /// One may have it from the other, so nobody can tell who is wrong.
    Disputed(Epoch),
}

impl Verdict {
    /// It may be wrong from the beginning, as nothing says which cluster it is of.
    pub const NAMELESS: Verdict = Verdict::Outvoted(Epoch(0));
}

/// For a data directory that has lost its identity. Has each replica whose log does not name this cluster copied anew
/// before it answers, since it may be another's. Its files stay until then. Blocks.
pub fn distrust_replicas(data: &Dir, cluster: u64) -> io::Result<()> {
    for name in data.list_subdirs()? {
        let cluster_of = match name.split_once('-') {
            Some(("partition", _)) => partition::cluster_of,
            Some(("group", _)) => group::cluster_of,
            _ => continue,
        };
        let root = data.subdir(&name)?;
        if last_record(&root)?.and_then(|record| cluster_of(&record)) != Some(cluster) {
            // What it has noted of poison would speak of another history's epochs.
            root.clear()?;
            root.save(STANDING, &Standing { verdict: Some(Verdict::NAMELESS), ..Standing::default() })?;
        }
    }
    Ok(())
}

fn last_record(root: &Dir) -> io::Result<Option<Bytes>> {
    let read = || {
        let log = Wal::open(root.subdir("log")?, LOG_FILE_BYTES)?;
        log.range().next_back().map_or(Ok(None), |last| Ok(log.read(last, 1)?.pop()))
    };
    read().or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

/// What is known of a replica beyond its store and log. One that was never copied or judged has no such file.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub lineage: Lineage,
    pub verdict: Option<Verdict>,
    /// The names of the new store's files, while they are being put in place.
    adopted: Option<BTreeSet<String>>,
}

impl Home {
    pub fn make(host: &Host, set: ReplicaSet) -> io::Result<Home> {
        let root = host.dir().subdir(&set.to_string())?;
        Ok(Home {
            store: root.subdir("store")?,
            log: root.subdir("log")?,
            staging: root.subdir("staging")?,
            copy: root.subdir("copy")?,
            root,
        })
    }

    /// Finishes putting a copy in place, if that was begun. It must come before the store or the log is opened.
    pub fn recover(&self) -> io::Result<Standing> {
        let mut standing: Standing = self.root.load(STANDING)?.unwrap_or_default();
        if let Some(names) = standing.adopted.take() {
            self.log.clear()?;
            self.copy.list()?.iter().try_for_each(|name| self.copy.move_to(name, &self.store))?;
            self.copy.sync()?;
            self.store.clear_except(&names)?;
            self.root.save(STANDING, &standing)?;
        }
        Ok(standing)
    }

    /// Where the store's files are if nothing may be moved, and what the peers have found.
    pub fn as_it_is(&self) -> io::Result<(Dir, Option<Verdict>)> {
        let standing: Standing = match self.root.load(STANDING) {
            Err(error) if is_damage(&error) => Standing::default(),
            loaded => loaded?.unwrap_or_default(),
        };
        let store = if standing.adopted.is_some() { self.copy.over(&self.store) } else { self.store.clone() };
        Ok((store, standing.verdict))
    }

    /// Makes way for a new log. The old one's intact records may turn out to be bad in the peers' logs, so they are kept if
    /// there is room.
    pub fn set_log_aside(&self) -> io::Result<()> {
        let keep = |aside: Dir| {
            // A file that is there already is the longer, since its successor was still being fetched.
            let earlier = aside.list()?;
            for name in self.log.list()?.iter().filter(|name| !earlier.contains(name)) {
                self.log.move_to(name, &aside)?;
            }
            aside.sync()
        };
        match self.damaged_log().and_then(keep) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error),
            _ => self.log.clear(),
        }
    }

    /// Has a damaged log, until its records have been fetched again. Only a salvage reads it. It is made no sooner than it
    /// is needed, as a full disk has no room for a directory.
    pub fn damaged_log(&self) -> io::Result<Dir> {
        self.root.subdir(DAMAGED_LOG)
    }

    pub fn discard_damaged_log(&self) -> io::Result<()> {
        self.root.remove_subdir(DAMAGED_LOG)
    }

    /// Commits to the store that is made of these files. Each is in `copy`, or else in `store` already.
    pub fn adopt_copy(&self, lineage: Lineage, names: BTreeSet<String>) -> io::Result<()> {
        self.copy.sync()?;
        self.root.save(STANDING, &Standing { lineage, verdict: None, adopted: Some(names) })
    }

    /// Writes the `standing` of an open replica again if it has gone bad, and tells whether it had.
    pub fn scrub_standing(&self, lineage: Lineage) -> io::Result<bool> {
        match self.root.verify_saved(STANDING) {
            Err(error) if is_damage(&error) => {
                self.root.save(STANDING, &Standing { lineage, ..Standing::default() }).map(|()| true)
            }
            verified => verified.map(|()| false),
        }
    }

    pub fn save_verdict(&self, lineage: Lineage, verdict: Verdict) -> io::Result<()> {
        self.root.save(STANDING, &Standing { lineage, verdict: Some(verdict), adopted: None })
    }
}

#[test]
fn wherever_the_power_fails_the_old_store_is_whole_or_the_new_one_is() {
    use std::io::Write;

    fn write(dir: &Dir, names: &[&str], contents: &str) {
        for name in names {
            let mut file = dir.create(name).unwrap();
            file.write_all(contents.as_bytes()).and_then(|()| file.sync()).and_then(|()| dir.sync()).unwrap();
        }
    }

    let mut outcomes = BTreeSet::new();
    for seed in 0..400 {
        outcomes.insert(epochal_platform::sim::World::run(seed, |world| async move {
            let machine = world.machine("a");
            let set = ReplicaSet::Group(epochal_model::GroupId(0));
            let home = Home::make(&machine.boot(), set).unwrap();
            write(&home.store, &["both", "kept", "old"], "old");
            write(&home.log, &["log"], "old");
            write(&home.copy, &["both", "new"], "new");
            machine.crash_after(seed % 40);
            let names = ["both", "kept", "new"].map(String::from).into();
            let _ = home.adopt_copy(Lineage::default(), names).and_then(|()| home.recover());
            machine.power_cut();

            let home = Home::make(&machine.boot(), set).unwrap();
            home.recover().unwrap();
            let mut files = Vec::new();
            for dir in [home.store, home.log] {
                let describe = |name: String| format!("{name}={}", dir.read(&name).unwrap().escape_ascii());
                files.extend(dir.list().unwrap().into_iter().map(describe));
            }
            files.join(" ")
        }));
    }
    assert_eq!(Vec::from_iter(outcomes), ["both=new kept=old new=new", "both=old kept=old old=old log=old"]);
}

/// A replica that cannot be opened cannot free any room either.
#[test]
fn a_full_disk_keeps_no_replica_from_opening_or_from_giving_up_a_damaged_log() {
    epochal_platform::sim::World::run(0, |world| async move {
        let machine = world.machine("a");
        let host = machine.boot();
        // As release 0.6 leaves it.
        let root = host.dir().subdir("group-0").unwrap();
        let [log, ..] = ["log", "store", "staging", "copy"].map(|name| root.subdir(name).unwrap());
        log.save("damaged", &0).unwrap();
        machine.set_disk_full(true);

        let home = Home::make(&host, ReplicaSet::Group(epochal_model::GroupId(0))).unwrap();
        home.set_log_aside().unwrap();
        assert!(log.list().unwrap().is_empty());
    });
}
