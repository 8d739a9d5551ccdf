//! Reads and writes a repository's files. Nothing is given out before its hash has been checked.
//!
//! A folder may be unmounted, or a bucket replaced, between any two calls. So a file counts as written or as missing, and a
//! listing as whole, only if `repository.json` has the store's *identity* afterwards. The store may have come back just
//! before that was read, so a file that was missing, or a new root, is then looked for once more.

use crate::alarm;
use crate::format::{FORMAT, List, Object, Segment, Time, segment_path};
use crate::segments::PAGE_BYTES;
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_jobs::Delays;
use epochal_json::Raw;
use epochal_model::Epoch;
use epochal_platform::Host;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, path::Path};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt::Display, io, path::PathBuf, sync::Arc};
use tokio::time::sleep;

/// However a store trickles or hangs, a call ends by then, unless it may carry megabytes.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// Operators are told of a call that has taken so long, since it may go on for minutes. One stall and its retry take less.
const SLOW: Duration = Duration::from_secs(40);
/// More than any packet holds, since a link with a wrong MTU carries small ones.
const PROBE_BYTES: usize = 16 << 10;
const ZSTD_LEVEL: i32 = 3;
pub const MARK: &str = "repository.json";
/// How many small files are read at once.
pub const AT_ONCE: usize = 16;
pub const IF_ABSENT: &str = "all gateways must share its storage, and have it mounted. If its files are gone for good, \
                             delete the repository and register it again";
const DAMAGED: &str = "corrupt_repository_exception";

#[derive(Clone)]
pub struct Store {
    pub name: String,
    pub identity: u64,
    files: Arc<dyn ObjectStore>,
    /// Where they are, unless that is a bucket.
    folder: Option<PathBuf>,
    host: Host,
    /// Of the job that has opened it.
    delays: Delays,
}

/// An object that has the hash which names it.
#[derive(Clone)]
pub struct Packed(Bytes);

impl Packed {
    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

#[derive(Deserialize)]
struct Envelope<'a> {
    format: u32,
    sha256: String,
    #[serde(borrow)]
    body: Raw<'a>,
}

/// What `repository.json` holds.
#[derive(Serialize, Deserialize)]
struct Mark {
    /// Drawn at random, or 0 in a store that was set up by a build without it.
    #[serde(default)]
    identity: u64,
}

/// The streams of a log, each with the epochs that its segments follow, ascending.
pub type Streams = BTreeMap<String, Vec<Epoch>>;

/// An entry of a listing.
pub struct File {
    pub path: String,
    pub bytes: u64,
    pub written: Time,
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
    pub fn new(name: &str, files: Arc<dyn ObjectStore>, folder: Option<PathBuf>, host: &Host) -> Store {
        Store { name: name.into(), identity: 0, files, folder, host: host.clone(), delays: Delays::of_this_job() }
    }

    pub fn damaged(&self, path: &str, how: impl Display) -> Failure {
        Failure::new(500, DAMAGED, format!("[{}] is damaged: [{path}] {how}", self.name))
    }

    fn failed(&self, doing: &str, path: &str, error: &dyn std::error::Error) -> Failure {
        let causes = std::iter::successors(Some(error), |it| it.source());
        let (whole, root) = (error.to_string(), causes.last().map(|it| it.to_string()).unwrap_or_default());
        let cause = if whole.contains(&root) { whole } else { format!("{whole}: {root}") };
        fault(&self.name, format!("{doing} [{path}] has failed: {cause}"))
    }

    /// Any error is a failure. A call to which one is an answer must make it a value.
    async fn call<T>(&self, doing: &str, path: &str, call: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        self.call_within(CALL_TIMEOUT, doing, path, call).await
    }

    async fn call_within<T>(
        &self,
        limit: Duration,
        doing: &str,
        path: &str,
        call: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let tell = async {
            // A pause of this gateway counts as only one of these.
            for _ in 0..8 {
                sleep(SLOW / 8).await;
            }
            let reason = fault(&self.name, format!("{doing} [{path}] has taken over {} s", SLOW.as_secs())).reason;
            alarm::raise(format_args!("{reason}"));
            let _delay = self.delays.begin(&reason);
            sleep(limit.saturating_sub(SLOW)).await;
        };
        let outcome = tokio::select! {
            biased;
            outcome = call => Ok(outcome),
            () = tell => Err(()),
        };
        match outcome {
            Ok(outcome) => outcome.map_err(|error| self.failed(doing, path, &error)),
            Err(()) => Err(self.failed(doing, path, &io::Error::other("the store has taken over two minutes"))),
        }
    }

    fn path(&self, path: &str) -> Result<Path> {
        Path::parse(path).map_err(|_| self.damaged(path, "is no path"))
    }

    async fn download(&self, path: &str) -> Result<Option<Bytes>> {
        let parsed = self.path(path)?;
        let download = async {
            if let Some(root) = self.folder.clone() {
                let path = path.to_owned();
                self.host.blocking(move || refresh_folders(&root, &path)).await;
            }
            match self.files.get(&parsed).await {
                Err(Error::NotFound { .. }) => Ok(None),
                file => file?.bytes().await.map(Some),
            }
        };
        // The client of a bucket gives up after a silence by itself, and may be reading the largest of pages over a slow link.
        let limit = if self.folder.is_some() { CALL_TIMEOUT } else { crate::uploads::most_for(PAGE_BYTES) };
        self.call_within(limit, "reading", path, download).await
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        match self.download(path).await? {
            None => self.check_identity().await?,
            found => return Ok(found),
        }
        match self.download(path).await? {
            None => self.check_identity().await.map(|()| None),
            found => Ok(found),
        }
    }

    /// It downloads none of them, unless one seems to be missing.
    pub async fn has_all(&self, paths: impl IntoIterator<Item = String>) -> Result<bool> {
        let has = |path: String| async move {
            let is_seen = self.call("finding", &path, self.files.head(&self.path(&path)?)).await.is_ok();
            Ok(is_seen || self.has(&path).await?)
        };
        stream::iter(paths).map(has).buffer_unordered(AT_ONCE).try_all(std::future::ready).await
    }

    /// Gives false only if it may not replace a file, and there is one.
    async fn upload(&self, path: &str, bytes: Vec<u8>, mode: PutMode) -> Result<bool> {
        let (parsed, must_be_new) = (self.path(path)?, mode == PutMode::Create);
        let limit = CALL_TIMEOUT.max(crate::uploads::SILENCE + crate::uploads::most_for(bytes.len()));
        let upload = async {
            match self.files.put_opts(&parsed, bytes.into(), mode.into()).await {
                Err(Error::AlreadyExists { .. }) if must_be_new => Ok(false),
                outcome => outcome.map(|_| true),
            }
        };
        self.call_within(limit, "writing", path, upload).await
    }

    async fn put(&self, path: &str, bytes: Vec<u8>, mode: PutMode) -> Result<bool> {
        let is_written = self.upload(path, bytes, mode).await?;
        self.check_identity().await.map(|()| is_written)
    }

    /// For small files. The answer to a `HEAD` would not tell a missing file from a missing bucket.
    pub async fn has(&self, path: &str) -> Result<bool> {
        Ok(self.get(path).await?.is_some())
    }

    pub async fn delete(&self, path: &str) -> Result<()> {
        let parsed = self.path(path)?;
        let delete = async {
            match self.files.delete(&parsed).await {
                Err(Error::NotFound { .. }) => Ok(()),
                outcome => outcome,
            }
        };
        self.call("deleting", path, delete).await
    }

    pub async fn delete_all(&self, paths: Vec<String>) -> Result<()> {
        let deletions = stream::iter(paths).map(|path| async move { self.delete(&path).await });
        deletions.buffer_unordered(AT_ONCE).try_collect().await
    }

    /// All files below a folder, in the order of their paths.
    pub async fn list(&self, folder: &str) -> Result<Vec<File>> {
        let mut all: Vec<File> = self.list_into(folder).await?;
        all.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(all)
    }

    /// The same, in any order.
    pub async fn list_into<T: Default + Extend<File> + Send + 'static>(&self, folder: &str) -> Result<T> {
        self.list_after(folder, None).await
    }

    /// The same, of those whose paths sort after one that is given.
    pub async fn list_after<T>(&self, folder: &str, after: Option<String>) -> Result<T>
    where
        T: Default + Extend<File> + Send + 'static,
    {
        let mut all = T::default();
        if let Some(root) = self.folder.clone() {
            let name = folder.to_owned();
            let listing = async { Ok(self.host.blocking(move || list_folder(&root, &name, after)).await) };
            all =
                self.call("listing", folder, listing).await?.map_err(|error| self.failed("listing", folder, &error))?;
        } else {
            let mut listing = match after {
                Some(after) => self.files.list_with_offset(Some(&self.path(folder)?), &self.path(&after)?),
                None => self.files.list(Some(&self.path(folder)?)),
            };
            while let Some(it) = self.call("listing", folder, listing.try_next()).await? {
                let file =
                    File { path: it.location.into(), bytes: it.size, written: it.last_modified.timestamp_millis() };
                // Some tools make an empty file that stands for the folder itself.
                all.extend(Some(file).filter(|file| file.path != folder));
            }
        }
        self.check_identity().await.map(|()| all)
    }

    /// Whether it is a repository.
    pub async fn is_set_up(&self) -> Result<bool> {
        Ok(self.download(MARK).await?.is_some())
    }

    /// Makes it a repository unless it is one.
    pub async fn set_up(&self) -> Result<()> {
        self.upload(MARK, seal(&Mark { identity: self.host.random() | 1 }), PutMode::Create).await.map(drop)
    }

    /// Shows that it can be written to, and only where there is no file.
    pub async fn probe(&self) -> Result<()> {
        let probe = format!("probes/{:x}", self.host.random());
        // A write that is tried again may find itself.
        let first = "1".repeat(PROBE_BYTES);
        self.create_root(&probe, &first).await?;
        let is_sound = !self.create_root(&probe, &"2").await? && self.root(&probe).await? == Some(first);
        self.delete(&probe).await?;
        is_sound.then_some(()).ok_or_else(|| fault(&self.name, "the store does not honour conditional writes"))
    }

    /// Binds it to the store that is there now, which must be the expected one.
    pub async fn identify(self, expected: Option<u64>) -> Result<Store> {
        Ok(Store { identity: self.read_identity(expected).await?, ..self })
    }

    pub async fn check_identity(&self) -> Result<()> {
        self.read_identity(Some(self.identity)).await.map(drop)
    }

    async fn read_identity(&self, expected: Option<u64>) -> Result<u64> {
        let mark = self.download(MARK).await?.map(|bytes| self.unseal(MARK, &bytes)).transpose()?;
        let what = match mark {
            Some(Mark { identity }) if expected.is_none_or(|it| it == identity) => return Ok(identity),
            Some(_) => "another repository's",
            None => "no",
        };
        Err(fault(&self.name, format!("has {what} [{MARK}], as this gateway sees it; {IF_ABSENT}")))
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
        self.unpack(object, self.packed(object).await?).await
    }

    pub async fn packed(&self, object: &str) -> Result<Packed> {
        let bytes = self.get(object).await?.ok_or_else(|| self.damaged(object, "is missing"))?;
        let hash = object.rsplit('/').next().unwrap_or_default().to_owned();
        let check = move || (sha256(&bytes) == hash).then_some(Packed(bytes));
        self.host.blocking(check).await.ok_or_else(|| self.damaged(object, "does not have the hash that names it"))
    }

    pub async fn unpack(&self, object: &str, Packed(bytes): Packed) -> Result<Bytes> {
        let text = self.host.blocking(move || zstd::decode_all(&bytes[..])).await;
        text.map(Bytes::from).map_err(|error| self.damaged(object, error))
    }

    pub async fn put_json(&self, folder: &str, value: &impl Serialize) -> Result<Object> {
        Ok(self.put_text(folder, serde_json::to_vec(value).expect("it serializes")).await?.0)
    }

    pub async fn json<T: DeserializeOwned>(&self, object: &str) -> Result<T> {
        epochal_json::from_slice(&self.text(object).await?).map_err(|error| self.damaged(object, error))
    }

    /// The objects that each of some [`List`]s names.
    pub fn objects_in(&self, lists: Vec<Object>) -> BoxStream<'_, Result<Vec<Object>>> {
        let read = move |list: Object| async move {
            Ok(self.json::<List>(&list).await?.pieces().map(|piece| piece.object.clone()).collect())
        };
        stream::iter(lists).map(read).buffer_unordered(AT_ONCE).boxed()
    }

    /// Tells whether it was written, which it is not if there is such a file.
    pub async fn create_root(&self, path: &str, value: &impl Serialize) -> Result<bool> {
        let is_written = self.put(path, seal(value), PutMode::Create).await?;
        if is_written && !self.has_all([path.into()]).await? {
            return Err(fault(&self.name, format!("[{path}] has just been written, and is gone")));
        }
        Ok(is_written)
    }

    pub async fn replace_root(&self, path: &str, value: &impl Serialize) -> Result<()> {
        self.put(path, seal(value), PutMode::Overwrite).await.map(drop)
    }

    pub async fn root<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.get(path).await?.map(|bytes| self.unseal(path, &bytes)).transpose()
    }

    /// The same in one call, for a file that is awaited. One that is not found may only be out of sight.
    pub async fn peek<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        self.download(path).await?.map(|bytes| self.unseal(path, &bytes)).transpose()
    }

    fn unseal<T: DeserializeOwned>(&self, path: &str, bytes: &[u8]) -> Result<T> {
        let envelope: Envelope = epochal_json::from_slice(bytes).map_err(|error| self.damaged(path, error))?;
        if envelope.format != FORMAT {
            let reason = format!("[{path}] has format {}, and this build reads format {FORMAT}", envelope.format);
            return Err(fault(&self.name, reason));
        } else if envelope.sha256 != sha256(envelope.body.get().as_bytes()) {
            return Err(self.damaged(path, "does not have the hash that it states"));
        }
        epochal_json::from_str(envelope.body.get()).map_err(|error| self.damaged(path, error))
    }

    pub async fn streams(&self) -> Result<Streams> {
        self.streams_after(None).await
    }

    /// The segments of a stream from one on, and those of the streams whose names sort after its.
    pub async fn streams_from(&self, stream: &str, after: Epoch) -> Result<Streams> {
        self.streams_after(Some(segment_path(stream, Epoch(after.0.saturating_sub(1))))).await
    }

    async fn streams_after(&self, path: Option<String>) -> Result<Streams> {
        let (mut streams, mut files) = (Streams::new(), self.list_after::<Vec<File>>("log", path).await?);
        files.sort_by(|a, b| a.path.cmp(&b.path));
        for file in files {
            if let ["log", stream, after] = Vec::from_iter(file.path.split('/'))[..] {
                streams.entry(stream.to_owned()).or_default().extend(after.parse().ok().map(Epoch));
            }
        }
        streams.retain(|_, segments| !segments.is_empty());
        Ok(streams)
    }

    /// `None` if it is missing or damaged, either of which is a hole in the log.
    pub async fn sound_segment(&self, stream: &str, after: Epoch) -> Result<Option<Segment>> {
        self.sound_root(&segment_path(stream, after)).await
    }

    /// `None` if it is missing or damaged.
    pub async fn sound_root<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        match self.root(path).await {
            Err(failure) if is_damage(&failure) => Ok(None),
            root => root,
        }
    }

    /// A root that must be there.
    pub async fn required<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.root(path).await?.ok_or_else(|| self.damaged(path, "is missing"))
    }
}

/// Puts it in an [`Envelope`].
fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = serde_json::to_string(value).expect("it serializes");
    format!(r#"{{"format":{FORMAT},"sha256":"{}","body":{body}}}"#, sha256(body.as_bytes())).into_bytes()
}

/// A client of NFS remembers for up to a minute that a file is missing, unless its folder is opened, which has it ask the server.
/// Followers and sources wait for files, and take a file that is missing for a hole. The read that follows reports any error.
fn refresh_folders(root: &std::path::Path, path: &str) {
    let folders = Vec::from_iter(std::path::Path::new(path).ancestors().skip(1));
    folders.into_iter().rev().for_each(|folder| drop(std::fs::read_dir(root.join(folder))));
}

/// `object_store` would leave out whatever it cannot look at.
fn list_folder<T: Default + Extend<File>>(
    root: &std::path::Path,
    folder: &str,
    after: Option<String>,
) -> io::Result<T> {
    let describe = |entry: walkdir::Result<walkdir::DirEntry>| {
        let entry = entry?;
        let metadata = entry.metadata()?;
        let written = metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as Time;
        let path = entry.path().strip_prefix(root).ok().and_then(|path| path.to_str()).filter(|_| metadata.is_file());
        io::Result::Ok(path.map(|path| File { path: path.into(), bytes: metadata.len(), written }))
    };
    let is_deleted = |file: &io::Result<_>| file.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    let after = after.map(|after| root.join(after));
    let is_wanted = |entry: &walkdir::DirEntry| {
        after.as_ref().is_none_or(|after| entry.file_type().is_dir() || entry.path().as_os_str() > after.as_os_str())
    };
    let files = walkdir::WalkDir::new(root.join(folder)).follow_links(true).into_iter();
    let files = files.filter_entry(is_wanted).map(describe);
    // The library writes each file under such a name first, and can neither read nor delete one that a crash has left.
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let mut all = T::default();
    for file in files.filter(|it| !is_deleted(it)) {
        match file? {
            Some(file) if file.path == folder => return Err(io::ErrorKind::NotADirectory.into()),
            Some(file) if file.path.rsplit_once('#').is_some_and(|(_, suffix)| is_number(suffix)) => {}
            file => all.extend(file),
        }
    }
    Ok(all)
}

#[test]
fn an_upload_that_was_cut_short_is_not_listed() {
    let root = tempfile::tempdir().unwrap();
    std::fs::create_dir(root.path().join("changes")).unwrap();
    for path in ["changes/whole", "changes/half#1"] {
        std::fs::write(root.path().join(path), "?").unwrap();
    }
    let listed: Vec<File> = list_folder(root.path(), "changes", None).unwrap();
    assert_eq!(Vec::from_iter(listed.into_iter().map(|file| file.path)), ["changes/whole"]);
}
