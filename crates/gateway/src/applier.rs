//! Applies versions of documents that were decided elsewhere: by the source of a live reindex, or by a cluster that has saved
//! them in a backup.
//!
//! Each takes the place of whatever has its id, with its own version and routing. So applying bears repeating, only the order
//! of one document's versions matters, and of those that wait together only the last is written.

use crate::{Gateway, ReadOptions, Reader};
use epochal_compat::Since;
use epochal_model::{
    Account, Action, Change::Created, Document, Epoch, Error, ErrorKind, Expect, ExternalVersion, Extras, FillToken,
    IdempotencyKey, Index, IndexId, Original, Partitioning, Provenance, Slot, Write, cost::is_too_costly,
};
use epochal_platform::Backoff;
use epochal_routes::messages::LARGE_SLICE_BYTES;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// More than a write takes in a slice, besides its id, its routing and its source.
const BYTES_FOR_A_WRITE: usize = 128;
/// Between the tries of a batch that a busy cluster refuses.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// The index that gets a version.
#[derive(Clone, Copy)]
pub enum Destination<'a> {
    /// One that a restore is filling.
    Fill(FillToken),
    /// That of a live reindex, by its name and number. Clients see the original's seq and epoch there.
    Mirror(&'a str, IndexId),
}

/// The write of a version, with the epoch in which that was made.
pub type Mirrored = (Write, Epoch);

impl Destination<'_> {
    /// A document without a source is a delete.
    pub fn write_of(self, document: Document) -> Mirrored {
        let original = Original { seq: document.seq, epoch: document.shown_epoch() };
        let (index, expect, original) = match self {
            Destination::Fill(token) => (token.to_string(), Expect::Index, Since(None)),
            Destination::Mirror(name, id) => (name.into(), Expect::Same(id), Since(Some(original))),
        };
        let Document { id, version, epoch, routing, source, .. } = document;
        let version = Some(ExternalVersion { number: version, may_repeat: true });
        let extras = Some(Box::new(Extras { version, routing, mirrors: Since(true), original, ..Extras::default() }));
        let action = source.map_or(Action::Delete, Action::Index);
        (Write { index, expect, id: Some(id), action, if_seq: None, extras }, epoch)
    }
}

/// Who has accepted the versions. That vouches for one which is too costly for a new document.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// Some cluster. What is refused is sent alone, and held to no limit on its cost.
    Backup,
    /// An index of this cluster. The counter gets the number of documents that are created.
    Index(&'a Index, &'a AtomicU64),
}

/// Applies versions for one step of a job.
pub struct Applier<'a> {
    /// The one that runs the job.
    pub gateway: &'a Gateway,
    /// Each batch is charged to a part of it.
    pub account: &'a Account,
    /// Of the versions.
    pub source: Source<'a>,
    /// Of the step.
    pub deadline: Instant,
    /// Makes a key that keeps one batch from being applied after the step has ended.
    pub fresh_key: Box<dyn Fn() -> Option<IdempotencyKey> + Send + Sync + 'a>,
    /// Whether the job has been asked to stop.
    pub is_cancelled: Box<dyn Fn() -> bool + Send + Sync + 'a>,
}

impl Applier<'_> {
    /// A batch is light, so that the coordinator has it wait behind no large bulk, and no edit waits long behind it.
    pub const BATCH_WRITES: usize = 250;
    /// Likewise.
    pub const BATCH_BYTES: usize = 128 << 10;
    /// Of all that a step writes.
    pub const BATCHES_AT_ONCE: usize = 64;

    /// Keeps the last version of each document, so that the batches may be applied in any order. Given the partitions, only
    /// a large document makes a large slice, since a busy partition lets all small ones go first.
    pub fn batches(mut writes: Vec<Mirrored>, partitions: Option<Partitioning>) -> Vec<Vec<Mirrored>> {
        let mut later = HashSet::with_capacity(writes.len());
        let mut is_last = Vec::from_iter(writes.iter().rev().map(|(write, _)| later.insert((&write.index, &write.id))));
        writes.retain(|_| is_last.pop() == Some(true));
        let (mut batches, mut bytes, mut slices) = (Vec::<Vec<Mirrored>>::new(), 0, BTreeMap::new());
        for (write, epoch) in writes {
            let (id, size) = (write.id.as_deref().unwrap_or_default(), write.action.bytes());
            let routing = write.extras.as_ref().and_then(|it| it.routing.as_ref()).map_or(0, String::len);
            let in_slice = BYTES_FOR_A_WRITE + id.len() + routing + size;
            let partition = partitions.map(|all| all.partition_of(Slot::of(id)));
            let makes_large =
                partition.and(slices.get(&partition)).is_some_and(|it| it + in_slice >= LARGE_SLICE_BYTES);
            let is_full = |last: &Vec<_>| last.len() >= Self::BATCH_WRITES || bytes + size > Self::BATCH_BYTES;
            if makes_large || batches.last().is_none_or(is_full) {
                batches.push(Vec::new());
                (bytes, slices) = Default::default();
            }
            bytes += size;
            *slices.entry(partition).or_insert(0) += in_slice;
            batches.last_mut().expect("there is one by now").push((write, epoch));
        }
        batches
    }

    /// Writes so many of some [`batches`](Self::batches) at once.
    pub async fn apply(&self, batches: Vec<Vec<Mirrored>>, at_once: usize) -> Result<(), Error> {
        let admitted = AtomicU64::new(0);
        let writes = Vec::from_iter(batches.into_iter().map(|batch| self.write(batch.into(), &admitted)));
        stream::iter(writes).buffer_unordered(at_once).try_collect().await
    }

    async fn write(&self, mut left: VecDeque<Mirrored>, admitted: &AtomicU64) -> Result<(), Error> {
        let (Applier { gateway, account, fresh_key, .. }, mut count) = (self, left.len());
        while !left.is_empty() {
            let batch = Vec::from_iter(left.drain(..count.min(left.len())));
            let writes = || batch.iter().map(|(write, _)| write.clone()).collect();
            let send = || async { gateway.write_for(&account.part(), writes(), fresh_key(), self.time_left()).await };
            let mut outcomes = match (self.until_admitted(send, admitted).await, self.source) {
                (Err(Error { kind: ErrorKind::OverBudget, .. }), Source::Backup) => Vec::new().into_iter(),
                (outcomes, _) => outcomes?.into_iter(),
            };
            let (sent, waiting) = (batch.len(), left.len());
            for (mut write, made) in batch {
                match (outcomes.next().map(|it| it.result), self.source) {
                    (Some(Ok(_)), Source::Backup) => {}
                    (Some(Ok(it)), Source::Index(_, new)) => _ = new.fetch_add((it.change == Created).into(), Relaxed),
                    (Some(Err(error)), Source::Index(index, _)) => {
                        let is_unpaid = error.kind == ErrorKind::NoRoom && sent > 1
                            || is_too_costly(&error)
                                && gateway.vouch_for(&mut write, index, made, self.time_left()).await?;
                        if !is_unpaid {
                            return Err(refusal(&write, "copied", error));
                        }
                        left.push_back((write, made));
                    }
                    _ => {
                        let unlimited = &Account::unlimited();
                        let send = || gateway.restore(unlimited, write.clone(), fresh_key(), self.time_left());
                        let mut results = self.until_admitted(send, admitted).await?.into_iter().map(|it| it.result);
                        results.try_for_each(|it| it.map(drop)).map_err(|error| refusal(&write, "restored", error))?;
                    }
                }
            }
            // The next batch is as large as what this epoch could pay for.
            count = (sent + waiting - left.len()).max(1);
        }
        Ok(())
    }

    /// Other batches, which are counted when `admitted`, may hold the room that one lacks. If it failed, the step would send
    /// all of them again. But a live reindex must learn of a cluster that is busy otherwise, since it then takes smaller steps.
    async fn until_admitted<T, F>(&self, send: impl Fn() -> F, admitted: &AtomicU64) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut backoff = Backoff(Duration::from_millis(40), LONGEST_PAUSE);
        let may_wait = || self.time_left() > 2 * LONGEST_PAUSE && !(self.is_cancelled)();
        loop {
            let before = admitted.load(Relaxed);
            match (send().await, self.source) {
                (Err(error), _) if error.kind != ErrorKind::Overloaded => return Err(error),
                (Err(_), Source::Backup) if may_wait() => sleep(backoff.pause()).await,
                (Err(_), Source::Index(..)) if admitted.load(Relaxed) > before => {}
                (outcome, _) => return outcome.inspect(|_| _ = admitted.fetch_add(1, Relaxed)),
            }
        }
    }

    fn time_left(&self) -> Duration {
        self.deadline.duration_since(Instant::now())
    }
}

fn refusal(write: &Write, done: &str, error: Error) -> Error {
    error.kind.because(format!("the document [{}] cannot be {done}: {error}", write.id.as_deref().unwrap_or_default()))
}

impl Gateway {
    /// For the copy of a document that is too costly for a new one, as it may have become since its index accepted it in the
    /// epoch `made`. Tells whether it is worth another try.
    pub async fn vouch_for(
        &self,
        write: &mut Write,
        source: &Index,
        made: Epoch,
        timeout: Duration,
    ) -> Result<bool, Error> {
        if write.extras.as_ref().is_some_and(|extras| extras.provenance.0.is_some()) {
            return Ok(false);
        }
        let name = &write.index;
        let look_up = |reader: Reader| async move { reader.index(name) };
        let destination = self.read(ReadOptions { min_epoch: None, pin: None, timeout }, look_up).await?.value;
        let shared = destination.schema.fields_shared_with(&source.schema);
        let extent = source.schema.extent_at(made).unwrap_or(source.schema.extent());
        let had = |name: &str| source.schema.find(name).is_some_and(|(id, _)| usize::from(id.0) < extent.fields);
        let indexed =
            shared.iter().copied().filter(|id| had(&destination.schema.fields[usize::from(id.0)].name)).collect();
        write.extras.get_or_insert_default().provenance = Since(Some(Provenance::Copy { shared, indexed }));
        Ok(true)
    }
}
