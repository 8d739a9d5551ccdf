//! The idempotency keys that are in use: millions of them, with no pause to grow, to forget or to take a snapshot.
//!
//! Keys are numbered as they come, and are kept in that order, as short records in *chunks*. Only the last chunk ever
//! changes, so a snapshot shares the others, and a chunk expires whole. To be found, each record points back to the
//! last one before it in the same *bucket*, and a table has each bucket's newest. Nothing is ever unlinked: a chain
//! ends where the chunks do.
//!
//! All applications' uses of one key are in the same chain, so that a request of an unknown application finds them.

mod inherited;

use super::api_keys::AddedApplications;
use crate::proposal::Repeat;
use bytes::{Bytes, BytesMut};
use epochal_compat::Since;
use epochal_model::{Application, Epoch, Error, ErrorKind, IdempotencyKey, LogTime};
use inherited::{INHERITED, SourceClock, SourceTime, already_applied};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// For how long clients may send retries.
pub const RETRY_TIME: Duration = Duration::from_secs(10 * 60);
/// How much longer a retry may be on its way.
pub const KEY_SLACK: Duration = Duration::from_secs(45);
/// How long an idempotency key is remembered at least, in log time.
pub const KEY_TTL: Duration = RETRY_TIME.saturating_add(KEY_SLACK);
/// The longest for which any release has remembered one. Partitions keep results by it, so it is a rule of applying.
pub const LONGEST_KEY_TTL: Duration = Duration::from_secs(11 * 60);
/// A chunk takes keys for this long, and so its first may outlive [`KEY_TTL`] by as much.
const CHUNK_TIME: Duration = Duration::from_secs(1);
/// A little over 12,000 a second.
const MAX_KEYS: u64 = 8_000_000;
const BUCKETS: usize = 1 << 20;
/// Chance gives a bucket 8 at most on average, and never this many. Only keys that were chosen to collide do.
/// Each application has this many places in a bucket.
const MAX_CHAIN: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Keys {
    /// Oldest first.
    chunks: VecDeque<Chunk>,
    /// The number of the newest key. The first is 1.
    newest: u64,
    /// The number of each bucket's newest key, or 0. It is empty until there is a key.
    #[serde(skip)]
    heads: Vec<u64>,
    /// How many keys each application holds, if it holds any.
    #[serde(skip)]
    held: BTreeMap<Application, u64>,
    pub added: Since<9, AddedApplications>,
    source_clock: Since<11, Option<SourceClock>>,
}

#[derive(Serialize, Deserialize)]
struct Chunk {
    /// The number of its first key.
    first: u64,
    /// When that came.
    epoch: Epoch,
    time: LogTime,
    #[serde(skip)]
    records: Bytes,
    /// Whether its records end with their applications.
    has_applications: Since<8, bool>,
    /// When the source had its keys come, if they are inherited and that is known.
    claimed: Since<11, Option<SourceTime>>,
}

impl Chunk {
    fn record_bytes(&self) -> usize {
        Record::BYTES + if self.has_applications.0 { size_of::<Application>() } else { 0 }
    }

    fn record(&self, number: u64) -> Record {
        let bytes = self.record_bytes();
        Record::read(&self.records[(number - self.first) as usize * bytes..][..bytes])
    }

    fn records(&self) -> impl Iterator<Item = Record> {
        self.records.chunks_exact(self.record_bytes()).map(Record::read)
    }
}

/// The request that first used a key.
struct Record {
    /// Enough of the hash that, at the highest rate, two keys are taken for one once in 400,000 years. That is a 422.
    key: [u8; 10],
    body: [u8; 6],
    /// How many keys back the next of its chain is, or 0.
    back: u32,
    /// How many epochs after its chunk's it was sealed.
    epochs: u16,
    application: Application,
    /// Its request may yet come to nothing, so no follower gets this record. See [`Keys::confirm`].
    is_tentative: bool,
}

/// The bit of [`Record::back`] that [`Record::is_tentative`] is kept in, from cluster version 11 on.
const TENTATIVE: u32 = 1 << 31;

impl Record {
    /// Without its application.
    const BYTES: usize = 22;

    /// One that has no place yet.
    fn of(key: u128, body: u64, application: Application) -> Record {
        let (key, body) = (prefix(&key.to_le_bytes()), prefix(&body.to_le_bytes()));
        Record { key, body, back: 0, epochs: 0, application, is_tentative: false }
    }

    fn read(bytes: &[u8]) -> Record {
        let back = u32::from_le_bytes(prefix(&bytes[16..]));
        let application = bytes[Record::BYTES..].first_chunk().map(|&bytes| Application(u32::from_le_bytes(bytes)));
        Record {
            key: prefix(bytes),
            body: prefix(&bytes[10..]),
            back: back & !TENTATIVE,
            is_tentative: back & TENTATIVE != 0,
            epochs: u16::from_le_bytes(prefix(&bytes[20..])),
            application: application.unwrap_or(Application::UNKNOWN),
        }
    }

    fn write(&self, with_application: bool, out: &mut BytesMut) {
        let back = self.back | if self.is_tentative { TENTATIVE } else { 0 };
        for field in [&self.key[..], &self.body, &back.to_le_bytes(), &self.epochs.to_le_bytes()] {
            out.extend_from_slice(field);
        }
        if with_application {
            out.extend_from_slice(&self.application.0.to_le_bytes());
        }
    }
}

fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the bytes are long enough")
}

fn bucket_of(key: &[u8; 10]) -> usize {
    u32::from_le_bytes(prefix(key)) as usize % BUCKETS
}

pub(super) fn reused() -> Error {
    ErrorKind::KeyReused.because("this Idempotency-Key was used for another request; choose a new key")
}

impl Keys {
    /// What a request is told if its key is taken.
    pub fn find(&self, wanted: IdempotencyKey) -> Option<Repeat> {
        // A second try may have applied the write minutes after this key came, and the promised time counts from then.
        let applied_by = |key| {
            self.find_try(key).filter(|it| !matches!(it, Repeat::Refused(Error { kind: ErrorKind::KeyReused, .. })))
        };
        let found = self.find_try(wanted).or_else(|| wanted.of_later_tries().find_map(applied_by));
        found.or_else(|| self.find_inherited_try(wanted))
    }

    fn find_try(&self, wanted: IdempotencyKey) -> Option<Repeat> {
        let (record, first_use) = self.use_of(wanted)?;
        let body = prefix(&wanted.body.to_le_bytes());
        (first_use == INHERITED || !wanted.has_outlived(first_use)).then(|| match record.body == body {
            true if first_use == INHERITED => Repeat::Refused(already_applied()),
            true => Repeat::Of(first_use, Since(record.application)),
            false => Repeat::Refused(reused()),
        })
    }

    fn use_of(&self, wanted: IdempotencyKey) -> Option<(Record, Epoch)> {
        let key = prefix(&wanted.key.to_le_bytes());
        let body = prefix(&wanted.body.to_le_bytes());
        let is_use = |(record, _): &(Record, Epoch)| {
            record.key == key && self.added.0.may_be_one(record.application, wanted.application.0)
        };
        let mut uses = self.chain(self.head(&key)).filter(is_use);
        let mut found = uses.next()?;
        // A request of an unknown application may be the retry of any of those that have used the key.
        if found.0.body != body && found.0.application != Application::UNKNOWN {
            found = uses.find(|(record, _)| record.body == body).unwrap_or(found);
        }
        Some(found)
    }

    /// Claims a key for the present epoch, unless it is taken.
    pub fn claim(&mut self, wanted: IdempotencyKey, epoch: Epoch, now: LogTime) -> Option<Repeat> {
        self.claim_as(wanted, false, epoch, now)
    }

    /// The same. If it `is_tentative`, it passes to a follower only once it is [confirmed](Keys::confirm).
    pub fn claim_as(
        &mut self,
        wanted: IdempotencyKey,
        is_tentative: bool,
        epoch: Epoch,
        now: LogTime,
    ) -> Option<Repeat> {
        if let Some(repeat) = self.find(wanted) {
            return Some(repeat);
        }
        let record = Record { is_tentative, ..Record::of(wanted.key, wanted.body, wanted.application.0) };
        if !self.has_room_for(&record.key, record.application) {
            let reason = format!("too many idempotency keys are in use, of {MAX_KEYS} at most; send larger bulks");
            return Some(Repeat::Refused(ErrorKind::Overloaded.because(reason)));
        }
        self.add(record, (epoch, None), now);
        None
    }

    /// Whether [`Keys::claim`] would succeed.
    pub fn may_claim(&self, wanted: IdempotencyKey) -> bool {
        self.find(wanted).is_none() && self.has_room_for(&prefix(&wanted.key.to_le_bytes()), wanted.application.0)
    }

    /// No application can crowd out another: one that holds less than an equal share goes on, though the table is full.
    fn has_room_for(&self, key: &[u8; 10], application: Application) -> bool {
        let has_its_share = self.held.get(&application).is_some_and(|held| held * self.held.len() as u64 >= MAX_KEYS);
        let neighbours = self.chain(self.head(key)).filter(|(record, _)| record.application == application);
        (self.len() < MAX_KEYS || !has_its_share) && neighbours.count() < MAX_CHAIN
    }

    fn add(&mut self, record: Record, (epoch, claimed): (Epoch, Option<SourceTime>), now: LogTime) {
        let Record { key, application, .. } = record;
        let head = self.head(&key);
        let has_chain = self.chunks.front().is_some_and(|oldest| oldest.first <= head);
        self.newest += 1;
        let back = if has_chain { (self.newest - head) as u32 } else { 0 };
        self.set_head(&key, self.newest);
        *self.held.entry(application).or_default() += 1;
        let chunk = self.chunk_for_newest(application != Application::UNKNOWN, (epoch, claimed), now);
        // This copies nothing, unless a snapshot shares the chunk.
        let mut records = BytesMut::from(std::mem::take(&mut chunk.records));
        let record = Record { back, epochs: (epoch.0 - chunk.epoch.0) as u16, ..record };
        record.write(chunk.has_applications.0, &mut records);
        chunk.records = records.freeze();
    }

    pub fn forget_expired(&mut self, now: LogTime) {
        self.source_clock.0.iter_mut().for_each(|clock| clock.advance(now));
        let has_expired = |chunk: &&Chunk| chunk.time + CHUNK_TIME + KEY_TTL < now || self.has_lapsed_at_source(chunk);
        let expired = self.chunks.iter().take_while(has_expired).count();
        self.forget_chunks(expired);
    }

    fn forget_chunks(&mut self, count: usize) {
        for chunk in self.chunks.drain(..count) {
            chunk.records().for_each(|record| *self.held.entry(record.application).or_default() -= 1);
            self.held.retain(|_, held| *held > 0);
        }
    }

    /// What its serialized form leaves out.
    pub fn records(&self) -> impl Iterator<Item = Bytes> {
        self.chunks.iter().map(|chunk| chunk.records.clone())
    }

    /// Gives the [`records`](Keys::records) back to keys that have been deserialized. `None` if they are not theirs.
    pub fn restore(&mut self, records: &[Bytes]) -> Option<()> {
        if records.len() != self.chunks.len() {
            return None;
        }
        let mut chunks = std::mem::take(&mut self.chunks);
        for (chunk, records) in chunks.iter_mut().zip(records) {
            chunk.records = records.clone();
            for (record, number) in chunk.records().zip(chunk.first..) {
                self.set_head(&record.key, number);
                *self.held.entry(record.application).or_default() += 1;
            }
        }
        self.chunks = chunks;
        (self.held.values().sum::<u64>() == self.len()).then_some(())
    }

    fn len(&self) -> u64 {
        self.chunks.front().map_or(0, |oldest| self.newest + 1 - oldest.first)
    }

    /// The records from this one back that are still in force, each with its epoch.
    fn chain(&self, head: u64) -> impl Iterator<Item = (Record, Epoch)> {
        let mut next = Some(head);
        std::iter::from_fn(move || {
            let number = next?;
            let chunk = &self.chunks[self.chunks.partition_point(|chunk| chunk.first <= number).checked_sub(1)?];
            let record = chunk.record(number);
            next = (record.back > 0).then(|| number - u64::from(record.back));
            let epoch = Epoch(chunk.epoch.0 + u64::from(record.epochs));
            Some((!self.has_lapsed_at_source(chunk)).then_some((record, epoch)))
        })
        .flatten()
    }

    fn head(&self, key: &[u8; 10]) -> u64 {
        self.heads.get(bucket_of(key)).copied().unwrap_or(0)
    }

    fn set_head(&mut self, key: &[u8; 10], number: u64) {
        if self.heads.is_empty() {
            self.heads = vec![0; BUCKETS];
        }
        self.heads[bucket_of(key)] = number;
    }

    fn chunk_for_newest(
        &mut self,
        has_application: bool,
        (epoch, claimed): (Epoch, Option<SourceTime>),
        now: LogTime,
    ) -> &mut Chunk {
        let is_open = |chunk: &Chunk| {
            now <= chunk.time + CHUNK_TIME
                && (epoch == INHERITED) == (chunk.epoch == INHERITED)
                && claimed == chunk.claimed.0
                && u16::try_from(epoch.0 - chunk.epoch.0).is_ok()
        };
        if !self.chunks.back().is_some_and(|chunk| is_open(chunk) && (chunk.has_applications.0 || !has_application)) {
            if let Some(full) = self.chunks.back_mut() {
                // Gives back the room that it had to grow in.
                full.records = Bytes::copy_from_slice(&full.records);
            }
            let (records, has_applications, claimed) = (Bytes::new(), Since(has_application), Since(claimed));
            self.chunks.push_back(Chunk { first: self.newest, epoch, time: now, records, has_applications, claimed });
        }
        self.chunks.back_mut().expect("there is one by now")
    }
}

#[cfg(test)]
mod tests;
