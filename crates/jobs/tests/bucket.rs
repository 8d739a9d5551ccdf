//! A bucket in memory. Its calls take a random time, and while it is failing some fail, before or after their effect.

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::{memory::InMemory, path::Path, *};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::oneshot;

type HeldCall = oneshot::Sender<Result<()>>;

#[derive(Debug)]
struct Trap {
    beginning: String,
    skipped: usize,
    sprung: Option<oneshot::Sender<HeldCall>>,
    caller: Option<usize>,
}

/// How a call [behind S3's protocol](crate::s3) fails every time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// What is read is not found, and what is written is not kept.
    Missing,
    /// Other bytes are read, or kept.
    Damaged,
    Denied,
    /// No answer comes for as long as the fault lasts.
    Slow,
    /// The answer to a write that makes a file.
    FirstAnswerLost,
}

#[derive(Clone, Copy, Debug)]
pub struct Spoiled {
    /// How its method and path begin.
    pub call: &'static str,
    pub fault: Fault,
    /// The nodes before this one are spared.
    pub first_caller: usize,
}

#[derive(Clone, Debug)]
pub struct Bucket {
    spoiled: Arc<Mutex<Option<Spoiled>>>,
    files: Arc<Mutex<Arc<InMemory>>>,
    trap: Arc<Mutex<Option<Trap>>>,
    lost_listings: Arc<Mutex<Vec<String>>>,
    dice: Arc<Mutex<fastrand::Rng>>,
    failures_in_1000: Arc<AtomicU32>,
    delay: Arc<Mutex<Duration>>,
    max_objects: Arc<Mutex<Option<usize>>>,
    /// The node that calls it through this clone, and those whose calls all fail.
    caller: Option<usize>,
    cut_off: Arc<Mutex<std::ops::Range<usize>>>,
}

impl Bucket {
    pub const NAME: &str = "simulated";

    pub fn new(seed: u64) -> Bucket {
        let dice = Arc::new(fastrand::Rng::with_seed(seed).into());
        let (files, trap, lost_listings, failures_in_1000, delay, max_objects, cut_off, spoiled) = Default::default();
        Bucket {
            spoiled,
            files,
            trap,
            lost_listings,
            dice,
            failures_in_1000,
            delay,
            max_objects,
            caller: None,
            cut_off,
        }
    }

    pub fn spoil(&self, spoiled: Option<Spoiled>) {
        *self.spoiled.lock() = spoiled;
    }

    pub fn fault_of(&self, line: &str) -> Option<Fault> {
        let is_meant = |it: &Spoiled| line.starts_with(it.call) && self.caller >= Some(it.first_caller);
        self.spoiled.lock().filter(is_meant).map(|it| it.fault)
    }

    pub fn seen_by(&self, node: usize) -> Bucket {
        Bucket { caller: Some(node), ..self.clone() }
    }

    pub fn cut_off(&self, node: usize) {
        self.cut_off_all(node..node + 1);
    }

    pub fn cut_off_all(&self, nodes: std::ops::Range<usize>) {
        *self.cut_off.lock() = nodes;
    }

    /// Has so many of each thousand requests lost, and as many of the replies.
    pub fn fail(&self, in_1000: u32) {
        self.failures_in_1000.store(in_1000, Relaxed);
    }

    /// Adds this to the way of each request, and of each reply.
    pub fn slow_down(&self, delay: Duration) {
        *self.delay.lock() = delay;
    }

    /// Has it take no file while it holds so many objects of snapshots.
    pub fn limit_objects(&self, count: Option<usize>) {
        *self.max_objects.lock() = count;
    }

    /// Loses every other object.
    pub async fn damage(&self) {
        for object in self.paths("objects").await.iter().step_by(2) {
            self.files().delete(object).await.unwrap();
        }
    }

    /// What it holds, with no delay and no failure.
    pub fn files(&self) -> Arc<InMemory> {
        self.files.lock().clone()
    }

    pub async fn paths(&self, folder: &str) -> Vec<Path> {
        self.files().list(Some(&folder.into())).map_ok(|it| it.location).try_collect().await.unwrap()
    }

    /// The one that was written first.
    pub async fn first_object(&self) -> Path {
        let mut all: Vec<_> = self.files().list(Some(&"objects".into())).try_collect().await.unwrap();
        all.retain(|it| it.location.filename() != Some("anchor"));
        all.into_iter().min_by_key(|it| it.e_tag.clone().map(|number| (number.len(), number))).unwrap().location
    }

    /// Puts other files in the place of all, and gives those.
    pub fn swap(&self, files: Arc<InMemory>) -> Arc<InMemory> {
        std::mem::replace(&mut self.files.lock(), files)
    }

    /// Holds up a call whose method and path begin so, once so many have passed, until it is told to go on or to fail.
    pub fn trap(&self, beginning: &str, skipped: usize) -> oneshot::Receiver<HeldCall> {
        let (sprung, receiver) = oneshot::channel();
        *self.trap.lock() = Some(Trap { beginning: beginning.into(), skipped, sprung: Some(sprung), caller: None });
        receiver
    }

    /// Whose call the trap has caught.
    pub fn trapped(&self) -> Option<usize> {
        self.trap.lock().as_ref()?.caller
    }

    pub fn below(&self, end: usize) -> usize {
        self.dice.lock().usize(..end)
    }

    pub fn disarm(&self) {
        *self.trap.lock() = None;
    }

    /// Has the listings of these folders get a 404.
    pub fn lose_listings(&self, folders: &[&str]) {
        *self.lost_listings.lock() = folders.iter().map(|it| format!("LIST {it}")).collect();
    }

    pub fn is_failing(&self) -> bool {
        self.failures_in_1000.load(Relaxed) > 0 || self.trap.lock().is_some() || !self.lost_listings.lock().is_empty()
    }

    async fn travel(&self) -> Result<()> {
        let longest = if self.dice.lock().u32(..100) == 0 { 2000 } else { 20 };
        let time = Duration::from_millis(self.dice.lock().u64(..longest)) + *self.delay.lock();
        tokio::time::sleep(time).await;
        let is_cut_off = self.caller.is_some_and(|caller| self.cut_off.lock().contains(&caller));
        match self.dice.lock().u32(..1000) < self.failures_in_1000.load(Relaxed) || is_cut_off {
            true => Err(Error::Generic { store: Bucket::NAME, source: "the connection was lost".into() }),
            false => Ok(()),
        }
    }

    async fn call<T>(&self, line: String, call: impl Future<Output = Result<T>>) -> Result<T> {
        let spring = |trap: &mut Trap| match trap.skipped.checked_sub(1) {
            Some(left) => (trap.skipped = left, None).1,
            None => trap.sprung.take().inspect(|_| trap.caller = self.caller),
        };
        let sprung = self.trap.lock().as_mut().filter(|trap| line.starts_with(&trap.beginning)).and_then(spring);
        if let Some(sprung) = sprung {
            let (held, verdict) = oneshot::channel();
            sprung.send(held).unwrap();
            verdict.await.unwrap_or(Ok(()))?;
        }
        if self.lost_listings.lock().contains(&line) {
            return Err(Error::NotFound { path: line, source: "there is no such bucket".into() });
        }
        self.travel().await?;
        let outcome = call.await;
        self.travel().await.and(outcome)
    }
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(Bucket::NAME)
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let max_objects = *self.max_objects.lock();
        if let Some(max) = max_objects
            && self.paths("objects").await.len() >= max
        {
            return Err(Error::Generic { store: Bucket::NAME, source: "it is full".into() });
        }
        self.call(format!("PUT {path}"), async { self.files().put_opts(path, payload, options).await }).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.call(format!("GET {path}"), async { self.files().get_opts(path, options).await }).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let delete = async |this: Bucket, path: Path| {
            this.call(format!("DELETE {path}"), async { this.files().delete(&path).await }).await.map(|()| path.clone())
        };
        let this = self.clone();
        paths.and_then(move |path| delete(this.clone(), path)).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        let line = format!("LIST {}", prefix.clone().unwrap_or_default());
        let all = async move { this.call(line, async { Ok(this.files().list(prefix.as_ref())) }).await };
        stream::once(all).try_flatten().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("no object is large")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("folders are listed whole")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("no object is copied")
    }
}
