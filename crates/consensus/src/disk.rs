//! Keeps an [`Image`] on disk, without ever making the replica wait.
//!
//! ```text
//! coordinator/image    an image, and the number of the first record that it does not include; replaced atomically
//! coordinator/log/     numbered records, each a change to the image: a new ballot, or entries from some index on
//! coordinator/tenures  who holds the seats, which `claims` keeps
//! ```
//!
//! Records are only appended: entries that a new leader overwrites are superseded by a later record. Whatever replaces
//! the log as a whole, such as recovery, saves a new image, so that a crash leaves the old log or the new one.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use epochal_platform::{Dir, Host, Wal};
use futures::future::{BoxFuture, join};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, mpsc};
use tokio::time::sleep;

use crate::image::{Ballot, Entry, Image, encode};

pub const DIR: &str = "coordinator";
pub const LOG_DIR: &str = "log";
pub const IMAGE_FILE: &str = "image";
pub const TENURES_FILE: &str = "tenures";
const LOG_FILE_BYTES: u64 = 1 << 20;
pub const VERIFY_EVERY: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub image: Image,
    pub next_record: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Ballot(Ballot),
    Entries { first: u64, entries: Vec<Entry> },
}

pub enum Write {
    Append(Record),
    /// An image that does not follow from the records so far.
    Replace(Image),
    /// The image that the records so far lead to, which lets them go. Later writes do not wait for it.
    Compact(Image),
    /// The same image, to take the place of every file, since one is damaged.
    Mend(Image),
}

/// The replica's end of a running [`Disk`]. Writes are numbered from 1, and become durable in that order.
pub struct Writes {
    queue: mpsc::UnboundedSender<Write>,
    progress: mpsc::UnboundedReceiver<io::Result<u64>>,
    queued: u64,
    durable: u64,
}

impl Writes {
    pub fn push(&mut self, write: Write) {
        self.queued += 1;
        // A writer that has stopped has left its error in `progress`.
        let _ = self.queue.send(write);
    }

    /// The number of the last write pushed.
    pub fn queued(&self) -> u64 {
        self.queued
    }

    /// The number of the last durable write, as of the last [`Self::advance`].
    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// Waits until more writes are durable.
    pub async fn advance(&mut self) -> io::Result<()> {
        let stopped = || io::Error::other("the log's writer has stopped");
        let newly_durable = self.progress.recv().await.ok_or_else(stopped)??;
        self.durable += newly_durable;
        assert!(self.durable <= self.queued, "each write is reported once");
        Ok(())
    }
}

#[derive(Clone)]
pub struct Disk {
    host: Host,
    dir: Dir,
    log: Wal,
}

impl Disk {
    /// Opens the files and reads them back. The image is empty if there are none.
    pub async fn open(host: &Host) -> io::Result<(Self, Image)> {
        let root = host.dir();
        let owner = host.clone();
        host.blocking(move || {
            let dir = root.subdir(DIR)?;
            let log = Wal::open(dir.subdir(LOG_DIR)?, LOG_FILE_BYTES)?;
            let disk = Self { host: owner, dir, log };
            let image = disk.replay()?;
            Ok((disk, image))
        })
        .await
    }

    /// Removes the image and the log, and opens what is then an empty disk.
    pub async fn open_cleared(host: &Host) -> io::Result<Self> {
        let root = host.dir();
        host.blocking(move || {
            let dir = root.subdir(DIR)?;
            dir.clear_except(&[TENURES_FILE.into()].into())?;
            dir.subdir(LOG_DIR)?.clear()
        })
        .await?;
        Ok(Self::open(host).await?.0)
    }

    /// Saves the image with which an incarnation begins.
    pub async fn begin(&self, image: Image) -> io::Result<()> {
        // With a record before every image, a log that has vanished cannot pass for one that was never written.
        self.append(vec![encode(&Record::Ballot(image.ballot))]).await?;
        self.replace(image).await
    }

    /// Reads the files over and over, and returns once one is damaged or cannot be read. Nothing else reads them before
    /// the next start, when the peers that this replica would recover from may be down or damaged too.
    pub fn scrub(&self) -> BoxFuture<'static, io::Error> {
        let disk = self.clone();
        Box::pin(async move {
            tokio::select! {
                biased;
                error = disk.log.scrub(&disk.host) => error,
                error = disk.scrub_image() => error,
            }
        })
    }

    async fn scrub_image(&self) -> io::Error {
        loop {
            sleep(VERIFY_EVERY).await;
            let dir = self.dir.clone();
            if let Err(error) = self.host.background(move || dir.verify_saved(IMAGE_FILE)).await {
                return error;
            }
        }
    }

    /// Returns a queue of writes, and the work of carrying them out, which ends once the queue has been dropped.
    pub fn writer(self) -> (Writes, impl Future<Output = ()>) {
        let (queue, writes) = mpsc::unbounded_channel();
        let (report, progress) = mpsc::unbounded_channel();
        let work = async move {
            // Images must reach the disk in order, so whoever saves one holds this. A compaction takes it along.
            let saving = Mutex::new(());
            let (compactions, mut due) = mpsc::channel(1);
            let write = async {
                if let Err(error) = self.write(writes, &saving, compactions, &report).await {
                    let _ = report.send(Err(error));
                }
            };
            let compact = async {
                while let Some((saved, _turn)) = due.recv().await {
                    let disk = self.clone();
                    if let Err(error) = self.host.background(move || disk.save(&saved)).await {
                        let _ = report.send(Err(error));
                    }
                }
            };
            join(write, compact).await;
        };
        (Writes { queue, progress, queued: 0, durable: 0 }, work)
    }

    async fn write<'a>(
        &self,
        mut writes: mpsc::UnboundedReceiver<Write>,
        saving: &'a Mutex<()>,
        compactions: mpsc::Sender<(Saved, MutexGuard<'a, ()>)>,
        report: &mpsc::UnboundedSender<io::Result<u64>>,
    ) -> io::Result<()> {
        let mut batch = Vec::new();
        // All that was queued during one sync shares the next.
        while writes.recv_many(&mut batch, usize::MAX).await > 0 {
            let count = batch.len() as u64;
            let mut records = Vec::new();
            for write in batch.drain(..) {
                match write {
                    Write::Append(record) => records.push(encode(&record)),
                    Write::Replace(image) => {
                        self.append(std::mem::take(&mut records)).await?;
                        let _turn = saving.lock().await;
                        self.replace(image).await?;
                    }
                    Write::Mend(image) => {
                        self.append(std::mem::take(&mut records)).await?;
                        let _turn = saving.lock().await;
                        let log = self.log.clone();
                        self.host.blocking(move || log.roll()).await?;
                        self.replace(image).await?;
                    }
                    // If the last compaction is still being saved, skipping this one only leaves the log longer.
                    Write::Compact(image) => {
                        if let Ok(turn) = saving.try_lock() {
                            self.append(std::mem::take(&mut records)).await?;
                            let _ = compactions.send((Saved { image, next_record: self.log.range().end }, turn)).await;
                        }
                    }
                }
            }
            self.append(records).await?;
            let _ = report.send(Ok(count));
        }
        Ok(())
    }

    async fn append(&self, records: Vec<Bytes>) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let log = self.log.clone();
        self.host.blocking(move || log.append(log.range().end, &records)).await
    }

    async fn replace(&self, image: Image) -> io::Result<()> {
        let disk = self.clone();
        let saved = Saved { image, next_record: self.log.range().end };
        self.host.blocking(move || disk.save(&saved)).await
    }

    fn save(&self, saved: &Saved) -> io::Result<()> {
        self.dir.save(IMAGE_FILE, saved)?;
        self.log.trim(saved.next_record)
    }

    fn replay(&self) -> io::Result<Image> {
        let held = self.log.range();
        let saved: Option<Saved> = self.dir.load(IMAGE_FILE)?;
        let mut next = saved.as_ref().map_or(0, |saved| saved.next_record);
        if next < held.start || next > held.end {
            return Err(damage(format!("record {next} should come next, but the log holds {held:?}")));
        }
        let mut image = saved.map(|saved| saved.image);
        while next < held.end {
            for bytes in self.log.read(next, LOG_FILE_BYTES as usize)? {
                let record =
                    epochal_compat::decode(&bytes).map_err(|error| damage(format!("record {next}: {error}")))?;
                match (record, &mut image) {
                    (Record::Ballot(ballot), Some(image)) => image.ballot = ballot,
                    (Record::Entries { first, entries }, Some(image)) => image.write(first, entries)?,
                    // A crash came between the two steps of the first `begin`.
                    (Record::Ballot(_), None) => {}
                    (Record::Entries { .. }, None) => return Err(damage(format!("`{IMAGE_FILE}` is missing"))),
                }
                next += 1;
            }
        }
        Ok(image.unwrap_or_default())
    }
}

fn damage(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{DIR}: {reason}"))
}
