//! Reads and writes a repository's files. Nothing is given out before its hash has been checked.

use crate::format::{Begun, FORMAT, Head, Manifest, Object, Time};
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_model::Epoch;
use epochal_platform::Host;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, path::Path};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{json, value::RawValue};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::{fmt::Display, sync::Arc, time::Duration};

/// However a store trickles or hangs, a call ends by then.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const ZSTD_LEVEL: i32 = 3;
const MARK: &str = "repository.json";
/// How many small files are read at once.
pub const AT_ONCE: usize = 16;
const DAMAGED: &str = "corrupt_repository_exception";

#[derive(Clone)]
pub struct Store {
    pub name: String,
    files: Arc<dyn ObjectStore>,
    host: Host,
}

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format: u32,
    sha256: String,
    #[serde(borrow)]
    body: &'a RawValue,
}

/// The snapshots of a repository at one moment.
#[derive(Default)]
pub struct Roots {
    /// The oldest first.
    pub manifests: Vec<Manifest>,
    pub begun: Vec<Begun>,
    /// By path.
    pub damaged: BTreeMap<String, Failure>,
}

pub fn fault(repository: &str, reason: impl Display) -> Failure {
    Failure::new(500, "repository_exception", format!("[{repository}] {reason}"))
}

pub fn is_damage(failure: &Failure) -> bool {
    failure.name == DAMAGED
}

pub fn sha256(bytes: &[u8]) -> String {
    format!("{:x}", Sha256::digest(bytes))
}

impl Store {
    pub fn new(name: &str, files: Arc<dyn ObjectStore>, host: &Host) -> Store {
        Store { name: name.into(), files, host: host.clone() }
    }

    /// By this gateway's wall clock.
    pub fn now(&self) -> Time {
        self.host.wall_clock().as_millis() as Time
    }

    pub fn damaged(&self, path: &str, how: impl Display) -> Failure {
        Failure::new(500, DAMAGED, format!("[{}] is damaged: [{path}] {how}", self.name))
    }

    /// Gives `None` if the file is missing where it is wanted, or is there where it is not.
    async fn call<T>(
        &self,
        doing: &str,
        path: &str,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> Result<Option<T>> {
        let failed = |cause: &dyn Display| fault(&self.name, format!("{doing} [{path}] has failed: {cause}"));
        match tokio::time::timeout(CALL_TIMEOUT, call).await {
            Ok(Ok(value)) => Ok(Some(value)),
            Ok(Err(Error::NotFound { .. })) if doing != "writing" => Ok(None),
            Ok(Err(Error::AlreadyExists { .. })) => Ok(None),
            Ok(Err(error)) => {
                let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
                let (whole, root) = (error.to_string(), causes.last().map(|it| it.to_string()).unwrap_or_default());
                Err(if whole.contains(&root) { failed(&whole) } else { failed(&format!("{whole}: {root}")) })
            }
            Err(_) => Err(failed(&"the store has taken over two minutes")),
        }
    }

    fn path(&self, path: &str) -> Result<Path> {
        Path::parse(path).map_err(|_| self.damaged(path, "is no path"))
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        let parsed = self.path(path)?;
        self.call("reading", path, async { self.files.get(&parsed).await?.bytes().await }).await
    }

    async fn put(&self, path: &str, bytes: Vec<u8>, mode: PutMode) -> Result<bool> {
        let parsed = self.path(path)?;
        Ok(self.call("writing", path, self.files.put_opts(&parsed, bytes.into(), mode.into())).await?.is_some())
    }

    pub async fn has(&self, path: &str) -> Result<bool> {
        Ok(self.call("reading", path, self.files.head(&self.path(path)?)).await?.is_some())
    }

    pub async fn delete(&self, path: &str) -> Result<()> {
        self.call("deleting", path, self.files.delete(&self.path(path)?)).await.map(drop)
    }

    pub async fn delete_all(&self, paths: Vec<String>) -> Result<()> {
        let deletions = stream::iter(paths).map(|path| async move { self.delete(&path).await });
        deletions.buffer_unordered(AT_ONCE).try_collect().await
    }

    /// All files below a folder, in the order of their paths.
    pub async fn list(&self, folder: &str) -> Result<Vec<ObjectMeta>> {
        let (mut listing, mut all) = (self.files.list(Some(&self.path(folder)?)), Vec::new());
        while let Some(file) = self.call("listing", folder, listing.try_next()).await?.flatten() {
            all.push(file);
        }
        all.sort_by(|a, b| a.location.cmp(&b.location));
        Ok(all)
    }

    /// Makes it a repository unless it is one, and shows that it can be written to, and only where there is no file.
    pub async fn set_up(&self) -> Result<()> {
        self.create_root(MARK, &json!({})).await?;
        self.check_format().await?;
        let probe = format!("probes/{:x}", self.host.random());
        let is_sound = self.create_root(&probe, &1).await? && !self.create_root(&probe, &2).await?;
        let is_sound = is_sound && self.root(&probe).await? == Some(1);
        self.delete(&probe).await?;
        is_sound.then_some(()).ok_or_else(|| fault(&self.name, "the store does not honour conditional writes"))
    }

    /// This also shows up a folder that the gateways do not share, or that is not mounted.
    pub async fn check_format(&self) -> Result<()> {
        let absent =
            || fault(&self.name, format!("has no [{MARK}], as this gateway sees it; all must share its storage"));
        self.root::<serde_json::Value>(MARK).await?.map(drop).ok_or_else(absent)
    }

    /// Also gives the object's size.
    pub async fn put_text(&self, folder: &str, text: Vec<u8>) -> Result<(Object, u64)> {
        let pack = move || {
            let packed = zstd::bulk::compress(&text, ZSTD_LEVEL).expect("the level is valid");
            (sha256(&packed), packed)
        };
        let (hash, packed) = self.host.blocking(pack).await;
        let (path, bytes) = (format!("{folder}/{hash}"), packed.len() as u64);
        self.put(&path, packed, PutMode::Overwrite).await.map(|_| (path, bytes))
    }

    pub async fn text(&self, object: &str) -> Result<Bytes> {
        let packed = self.get(object).await?.ok_or_else(|| self.damaged(object, "is missing"))?;
        let hash = object.rsplit('/').next().unwrap_or_default().to_owned();
        let unpack = move || (sha256(&packed) == hash).then(|| zstd::decode_all(&packed[..]).ok().map(Bytes::from))?;
        self.host.blocking(unpack).await.ok_or_else(|| self.damaged(object, "does not have the hash that names it"))
    }

    pub async fn put_json(&self, folder: &str, value: &impl Serialize) -> Result<Object> {
        Ok(self.put_text(folder, serde_json::to_vec(value).expect("it serializes")).await?.0)
    }

    pub async fn json<T: DeserializeOwned>(&self, object: &str) -> Result<T> {
        serde_json::from_slice(&self.text(object).await?).map_err(|error| self.damaged(object, error))
    }

    /// Tells whether it was written, which it is not if there is such a file.
    pub async fn create_root(&self, path: &str, value: &impl Serialize) -> Result<bool> {
        self.put(path, seal(value), PutMode::Create).await
    }

    pub async fn replace_root(&self, path: &str, value: &impl Serialize) -> Result<()> {
        self.put(path, seal(value), PutMode::Overwrite).await.map(drop)
    }

    pub async fn root<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let Some(bytes) = self.get(path).await? else { return Ok(None) };
        let envelope: Envelope = serde_json::from_slice(&bytes).map_err(|error| self.damaged(path, error))?;
        if envelope.format != FORMAT {
            let reason = format!("[{path}] has format {}, and this build reads format {FORMAT}", envelope.format);
            return Err(fault(&self.name, reason));
        } else if envelope.sha256 != sha256(envelope.body.get().as_bytes()) {
            return Err(self.damaged(path, "does not have the hash that it states"));
        }
        serde_json::from_str(envelope.body.get()).map_err(|error| self.damaged(path, error))
    }

    /// It reads them again until no snapshot has begun, ended or been deleted meanwhile.
    pub async fn roots(&self) -> Result<Roots> {
        let list =
            async || Ok::<_, Failure>(self.list("snapshots").await?.into_iter().map(|it| it.location.to_string()));
        for _ in 0..20 {
            let paths = Vec::from_iter(list().await?);
            let read = |path: String| async move { (self.root::<Box<RawValue>>(&path).await, path) };
            let mut files = stream::iter(paths.clone()).map(read).buffered(AT_ONCE);
            let (mut roots, mut is_whole) = (Roots::default(), true);
            while let Some((file, path)) = files.next().await {
                let unreadable = |error| self.damaged(&path, error);
                match file {
                    Ok(Some(body)) if path.ends_with(".begun") => {
                        roots.begun.push(serde_json::from_str(body.get()).map_err(unreadable)?);
                    }
                    Ok(Some(body)) => roots.manifests.push(serde_json::from_str(body.get()).map_err(unreadable)?),
                    Ok(None) => is_whole = false,
                    Err(failure) if is_damage(&failure) => _ = roots.damaged.insert(path, failure),
                    Err(failure) => return Err(failure),
                }
            }
            if is_whole && list().await?.eq(paths) {
                roots.manifests.sort_by_key(|it| (it.head.started, it.head.epoch));
                return Ok(roots);
            }
        }
        Err(fault(&self.name, "its snapshots keep changing"))
    }

    /// The streams of its log, each with the epochs that its segments follow, ascending.
    pub async fn streams(&self) -> Result<BTreeMap<String, Vec<Epoch>>> {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for file in self.list("log").await? {
            if let ["log", stream, after] = Vec::from_iter(file.location.as_ref().split('/'))[..] {
                streams.entry(stream.to_owned()).or_default().extend(after.parse().ok().map(Epoch));
            }
        }
        streams.retain(|_, segments| !segments.is_empty());
        Ok(streams)
    }

    /// A root that must be there.
    pub async fn required<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.root(path).await?.ok_or_else(|| self.damaged(path, "is missing"))
    }
}

fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = serde_json::value::to_raw_value(value).expect("it serializes");
    let envelope = Envelope { format: FORMAT, sha256: sha256(body.get().as_bytes()), body: &body };
    serde_json::to_vec(&envelope).expect("it serializes")
}

impl Roots {
    pub fn heads(&self) -> impl Iterator<Item = &Head> {
        self.manifests.iter().map(|it| &it.head).chain(self.begun.iter().map(|it| &it.head))
    }

    /// Of the snapshots whose manifests are damaged.
    pub fn damaged_names(&self) -> impl Iterator<Item = &str> {
        self.damaged.keys().filter_map(|path| path.strip_prefix("snapshots/")?.strip_suffix(".json"))
    }
}
