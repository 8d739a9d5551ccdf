//! A bucket in memory. Its calls take a random time, and while it is failing some fail, before or after their effect.

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::{memory::InMemory, path::Path, *};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Bucket {
    files: Arc<InMemory>,
    dice: Arc<Mutex<fastrand::Rng>>,
    failures_in_1000: Arc<AtomicU32>,
    delay: Arc<Mutex<Duration>>,
}

impl Bucket {
    pub const NAME: &str = "simulated";

    pub fn new(seed: u64) -> Bucket {
        let dice = Arc::new(fastrand::Rng::with_seed(seed).into());
        Bucket { files: Arc::default(), dice, failures_in_1000: Arc::default(), delay: Arc::default() }
    }

    /// Has so many of each thousand requests lost, and as many of the replies.
    pub fn fail(&self, in_1000: u32) {
        self.failures_in_1000.store(in_1000, Relaxed);
    }

    /// Adds this to the way of each request, and of each reply.
    pub fn slow_down(&self, delay: Duration) {
        *self.delay.lock() = delay;
    }

    /// Loses every other object.
    pub async fn damage(&self) {
        let objects: Vec<_> = self.files.list(Some(&"objects".into())).try_collect().await.unwrap();
        for object in objects.iter().step_by(2) {
            self.files.delete(&object.location).await.unwrap();
        }
    }

    pub fn is_failing(&self) -> bool {
        self.failures_in_1000.load(Relaxed) > 0
    }

    async fn travel(&self) -> Result<()> {
        let longest = if self.dice.lock().u32(..100) == 0 { 2000 } else { 20 };
        let time = Duration::from_millis(self.dice.lock().u64(..longest)) + *self.delay.lock();
        tokio::time::sleep(time).await;
        match self.dice.lock().u32(..1000) < self.failures_in_1000.load(Relaxed) {
            true => Err(Error::Generic { store: Bucket::NAME, source: "the connection was lost".into() }),
            false => Ok(()),
        }
    }

    async fn call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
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
        self.call(self.files.put_opts(path, payload, options)).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.call(self.files.get_opts(path, options)).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let delete = async |this: Bucket, path: Path| this.call(this.files.delete(&path)).await.map(|()| path.clone());
        let this = self.clone();
        paths.and_then(move |path| delete(this.clone(), path)).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        let all = async move { this.call(async { Ok(this.files.list(prefix.as_ref())) }).await };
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
