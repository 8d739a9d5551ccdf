//! Which snapshots a repository has, and how one comes to be there and is deleted.
//!
//! Stores delete a file by its path alone, and a gateway may be paused between any two calls. So what a late call does to
//! `snapshots/NAME.json` must not matter. A snapshot has two files with its UUID in their paths:
//!
//! - Its *anchor* is written once, before any other gateway can run its job, and is the first file to be deleted. Without
//!   it a manifest does not count, so a late write brings no snapshot back.
//! - A *copy* of its manifest stands in for the original, so a late deletion takes no newer snapshot of the same name.
//!
//! A *spare* of the anchor lies among the snapshot's objects, and either will do. So no lost file or folder passes for a deletion.

use crate::format::*;
use crate::store::{AT_ONCE, Store, fault, is_damage};
use epochal_dsl::failure::{Failure, Result};
use epochal_json::RawBuf;
use futures::{StreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};

/// The snapshots of a repository at one moment.
#[derive(Default)]
pub struct Roots {
    /// The oldest first.
    pub manifests: Vec<Manifest>,
    pub begun: Vec<Begun>,
    /// By path.
    pub damaged: BTreeMap<String, Failure>,
    /// The name and the UUID of each anchor.
    pub anchors: BTreeSet<(String, String)>,
    /// The paths of the manifests that have outlasted their anchors.
    pub remains: Vec<String>,
    /// The listing from which all this was read.
    paths: Vec<String>,
}

impl Store {
    /// It reads them again until no snapshot has begun, ended or been deleted meanwhile.
    pub async fn roots(&self) -> Result<Roots> {
        let mut paths = self.paths_of_roots().await?;
        let mut gone = None;
        for _ in 0..20 {
            let roots = self.read_roots(&paths).await?;
            gone = roots.as_ref().err().cloned();
            let earlier = std::mem::replace(&mut paths, self.paths_of_roots().await?);
            if let Some(mut roots) = roots.ok().filter(|_| earlier == paths) {
                roots.manifests.sort_by_key(|it| (it.head.order(), it.head.epoch));
                return Ok(Roots { paths, ..roots });
            }
        }
        let reason = gone.map(|path| format!("lists [{path}], and does not give it"));
        Err(fault(&self.name, reason.as_deref().unwrap_or("its snapshots keep changing")))
    }

    /// Whether a snapshot has begun, ended or come back since they were read.
    pub async fn has_more_than(&self, roots: &Roots) -> Result<bool> {
        let known = BTreeSet::from_iter(&roots.paths);
        Ok(self.paths_of_roots().await?.iter().any(|path| !known.contains(path)))
    }

    async fn paths_of_roots(&self) -> Result<Vec<String>> {
        let (snapshots, anchors) = futures::try_join!(self.list("snapshots"), self.list("anchors"))?;
        Ok(snapshots.into_iter().chain(anchors).map(|it| it.path).filter(|it| it.matches('/').count() == 1).collect())
    }

    /// Or else the path of one that has gone since it was listed.
    async fn read_roots(&self, paths: &[String]) -> Result<std::result::Result<Roots, String>> {
        let anchors = paths.iter().filter_map(|path| name_and_uuid(path.strip_prefix("anchors/")?)).collect();
        let mut roots = Roots { anchors, ..Roots::default() };
        let is_begun = |path: &str| path.strip_suffix(".begun").and_then(name_and_uuid).is_some();
        let is_root = |path: &&String| path.starts_with("snapshots/") && (path.ends_with(".json") || is_begun(path));
        let read = |path: String| async move { (self.root::<RawBuf>(&path).await, path) };
        let mut files = stream::iter(Vec::from_iter(paths.iter().filter(is_root).cloned())).map(read).buffered(AT_ONCE);
        while let Some((file, path)) = files.next().await {
            let unreadable = |error| self.damaged(&path, error);
            match file {
                Ok(Some(body)) if is_begun(&path) => {
                    roots.begun.push(epochal_json::from_str(body.get()).map_err(unreadable)?);
                }
                Ok(Some(body)) => match epochal_json::from_str::<Manifest>(body.get()) {
                    Ok(it) if roots.has_anchor(&it.head) || self.is_kept(&it.head).await? => roots.manifests.push(it),
                    Ok(_) => roots.remains.push(path),
                    // Another repository lies in this folder.
                    Err(_) if path == manifest_path("repository") => {}
                    Err(error) => return Err(unreadable(error)),
                },
                Ok(None) => return Ok(Err(path)),
                // macOS keeps a file's attributes under such a name.
                Err(failure) if is_damage(&failure) && path.starts_with("snapshots/._") => {}
                Err(failure) if is_damage(&failure) => _ = roots.damaged.insert(path, failure),
                Err(failure) => return Err(failure),
            }
        }
        for (name, uuid) in roots.anchors.clone() {
            if roots.manifests.iter().any(|it| it.head.uuid == uuid) {
                continue;
            }
            // In this order, since a snapshot that ends writes the copy and then deletes the other.
            let begun = begun_path(&name, &uuid);
            if !paths.contains(&begun) {
                roots.begun.extend(self.root(&begun).await?);
            }
            match self.copy(&name, &uuid).await {
                Err(failure) if is_damage(&failure) => _ = roots.damaged.insert(manifest_path(&name), failure),
                copy => roots.manifests.extend(copy?),
            }
        }
        for path in paths {
            if let Some(copied) = path.strip_prefix("anchors/").and_then(|it| name_and_uuid(it.strip_suffix(".json")?))
                && !roots.anchors.contains(&copied)
                && !self.is_anchored(&copied.0, &copied.1).await?
            {
                roots.remains.push(path.clone());
            }
        }
        Ok(Ok(roots))
    }

    /// A cluster that knows of no anchors leaves the copy behind when it deletes a snapshot, but not its objects.
    async fn copy(&self, name: &str, uuid: &str) -> Result<Option<Manifest>> {
        Ok(match self.root::<Manifest>(&copy_path(name, uuid)).await? {
            Some(copy) if self.has(&copy.definitions).await? => Some(copy),
            _ => None,
        })
    }

    /// Whether it has its anchor or the spare, if it ever had them.
    pub async fn is_kept(&self, head: &Head) -> Result<bool> {
        Ok(!head.is_anchored || self.is_anchored(&head.name, &head.uuid).await?)
    }

    async fn is_anchored(&self, name: &str, uuid: &str) -> Result<bool> {
        Ok(self.has(&anchor_path(name, uuid)).await? || self.has(&spare_anchor_path(uuid)).await?)
    }

    pub async fn delete_anchors(&self, name: &str, uuid: &str) -> Result<()> {
        for path in anchor_paths(name, uuid) {
            self.delete(&path).await?;
        }
        if self.is_anchored(name, uuid).await? {
            return Err(fault(&self.name, format!("still has the snapshot [{name}], so it may have been away")));
        }
        Ok(())
    }

    /// That of the snapshot which has a name.
    pub async fn manifest(&self, name: &str) -> Result<Option<Manifest>> {
        if let Some(manifest) = self.root::<Manifest>(&manifest_path(name)).await?
            && self.is_kept(&manifest.head).await?
        {
            return Ok(Some(manifest));
        }
        for file in self.list("anchors").await? {
            if let Some((_, uuid)) = name_and_uuid(&file.path["anchors/".len()..]).filter(|it| it.0 == name)
                && let Some(copy) = self.copy(name, &uuid).await?
            {
                return Ok(Some(copy));
            }
        }
        Ok(None)
    }

    /// Gives a snapshot its name, unless another has that.
    pub async fn claim_name(&self, manifest: &Manifest) -> Result<()> {
        let (name, path) = (&manifest.head.name, manifest_path(&manifest.head.name));
        if self.manifest(name).await?.is_none()
            && !self.create_root(&path, manifest).await?
            && self.manifest(name).await?.is_none()
        {
            // What was in its way is left of a deleted snapshot.
            self.delete(&path).await?;
            self.create_root(&path, manifest).await?;
        }
        Ok(())
    }

    /// One that is running stops when it finds that. Without a UUID, only a damaged manifest is deleted.
    pub async fn delete_snapshot(&self, name: &str, uuid: Option<&str>) -> Result<()> {
        if let Some(uuid) = uuid {
            self.delete_anchors(name, uuid).await?;
            for path in [begun_path(name, uuid), copy_path(name, uuid)] {
                self.delete(&path).await?;
            }
        }
        match self.root::<Manifest>(&manifest_path(name)).await {
            Ok(Some(manifest)) if Some(manifest.head.uuid.as_str()) == uuid => {}
            Err(failure) if !is_damage(&failure) => return Err(failure),
            Err(_) if uuid.is_none() => {}
            _ => return Ok(()),
        }
        self.delete(&manifest_path(name)).await
    }
}

/// The parts of `NAME.UUID`.
fn name_and_uuid(file: &str) -> Option<(String, String)> {
    file.rsplit_once('.').filter(|(_, uuid)| is_hex(uuid, UUID_DIGITS)).map(|(name, uuid)| (name.into(), uuid.into()))
}

impl Roots {
    pub fn heads(&self) -> impl Iterator<Item = &Head> {
        self.manifests.iter().map(|it| &it.head).chain(self.begun.iter().map(|it| &it.head))
    }

    fn has_anchor(&self, head: &Head) -> bool {
        self.anchors.contains(&(head.name.clone(), head.uuid.clone()))
    }

    /// Of the snapshots whose manifests are damaged.
    pub fn damaged_names(&self) -> impl Iterator<Item = &str> {
        self.damaged.keys().filter_map(|path| path.strip_prefix("snapshots/")?.strip_suffix(".json"))
    }
}
