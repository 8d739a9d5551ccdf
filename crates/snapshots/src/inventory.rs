//! Finds the snapshots and the segments that lack an object.
//!
//! No store makes a deletion depend on another file. So one that is on its way while the store is rolled back can hit any
//! object of what comes back, and only a look at that very object shows it. To read all that names objects would take too long.
//! So each root has a [`tally`] of its own objects, and its parts are read only if its folder has another.

use crate::format::*;
use crate::store::{AT_ONCE, File, Store, is_damage};
use epochal_dsl::failure::{Failure, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Snapshots from before there were tallies are read through only if they have at most so many lists between them.
const MAX_UNTALLIED_LISTS: usize = 4000;
/// A snapshot that is watched is looked at no more often, and for no greater share of the time.
const BETWEEN_LOOKS: Duration = Duration::from_secs(30);
const PAUSES_FOR_A_LOOK: u32 = 100;

/// What a listing has shown. There may be millions of files, so it keeps only the [`fingerprint`] of each path.
#[derive(Default)]
pub struct Inventory {
    files: BTreeSet<u64>,
    tallies: BTreeMap<u64, u64>,
}

/// What each snapshot lacks that cannot be restored whole, by its UUID.
pub type Hollow = BTreeMap<String, Failure>;

impl Extend<File> for Inventory {
    fn extend<T: IntoIterator<Item = File>>(&mut self, files: T) {
        for File { path, .. } in files {
            if let Some(folder) = folder_of(&path).filter(|_| self.files.insert(fingerprint(&path))) {
                let tally = self.tallies.entry(fingerprint(folder)).or_default();
                *tally = tally.wrapping_add(fingerprint(&path));
            }
        }
    }
}

impl Inventory {
    /// That of all objects which lie right in a folder.
    pub fn tally(&self, folder: &str) -> u64 {
        self.tallies.get(&fingerprint(folder)).copied().unwrap_or_default()
    }

    /// Fails for damage unless the store has all of them. One that was not listed may be newer than the listing.
    pub async fn require(&self, store: &Store, objects: &[Object]) -> Result<()> {
        for object in objects {
            if !self.files.contains(&fingerprint(object)) && !store.has_all([object.clone()]).await? {
                return Err(store.damaged(object, "is missing"));
            }
        }
        Ok(())
    }
}

/// The oldest should come first.
pub async fn find_hollow(store: &Store, manifests: &[Manifest]) -> Result<Hollow> {
    let mut folders = Folders { store, listed: BTreeMap::new() };
    folders.list(manifests.iter().map(|it| objects_folder(&it.head.uuid)).collect()).await?;
    let untallied = manifests.iter().filter(|it| it.sources.is_none()).flat_map(Manifest::lists).count();
    let (mut whole, mut hollow) = (BTreeSet::new(), Hollow::new());
    for manifest @ Manifest { head, sources, .. } in manifests {
        let own = objects_folder(&head.uuid);
        let checked = match sources {
            Some(Sources { tally, parent })
                if *tally == folders.listed[&own].tally(&own) && parent.iter().all(|it| whole.contains(it)) =>
            {
                Ok(())
            }
            None if untallied > MAX_UNTALLIED_LISTS => match folders.require(manifest.objects()).await {
                Ok(()) => continue,
                failed => failed,
            },
            _ => folders.read_through(manifest).await,
        };
        match checked {
            Ok(()) => _ = whole.insert(&head.uuid),
            Err(failure) if is_damage(&failure) => _ = hollow.insert(head.uuid.clone(), failure),
            Err(failure) => return Err(failure),
        }
    }
    Ok(hollow)
}

/// Ends only once a snapshot is found to lack an object.
pub async fn until_hollow(store: &Store, name: &str) {
    let mut pause = BETWEEN_LOOKS;
    loop {
        sleep(pause).await;
        let began = Instant::now();
        // Whoever else uses the store tells of its failures.
        let Ok(Some(manifest)) = store.manifest(name).await else { continue };
        let Ok(hollow) = find_hollow(store, &[manifest]).await else { continue };
        if !hollow.is_empty() {
            return;
        }
        pause = BETWEEN_LOOKS.max(PAUSES_FOR_A_LOOK * began.elapsed());
    }
}

/// Those of snapshots' objects. Each is listed when it is first needed.
struct Folders<'a> {
    store: &'a Store,
    listed: BTreeMap<String, Inventory>,
}

impl Folders<'_> {
    async fn list(&mut self, mut folders: BTreeSet<String>) -> Result<()> {
        folders.retain(|it| !self.listed.contains_key(it));
        let store = self.store;
        let list = |folder: String| async move { store.list_into(&folder).await.map(|files| (folder, files)) };
        let listed: Vec<_> = stream::iter(folders).map(list).buffer_unordered(AT_ONCE).try_collect().await?;
        self.listed.extend::<Vec<(String, Inventory)>>(listed);
        Ok(())
    }

    async fn require(&mut self, objects: Vec<Object>) -> Result<()> {
        self.list(objects.iter().filter_map(|it| folder_of(it)).map(String::from).collect()).await?;
        for object in objects {
            let folder = folder_of(&object).ok_or_else(|| self.store.damaged(&object, "is no object"))?;
            self.listed[folder].require(self.store, std::slice::from_ref(&object)).await?;
        }
        Ok(())
    }

    async fn read_through(&mut self, manifest: &Manifest) -> Result<()> {
        self.require(manifest.objects()).await?;
        let mut lists = self.store.objects_in(manifest.lists().cloned().collect());
        while let Some(objects) = lists.try_next().await? {
            self.require(objects).await?;
        }
        Ok(())
    }
}
