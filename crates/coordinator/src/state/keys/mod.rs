//! The idempotency keys that are in use: millions of them, with no pause to grow, to forget or to take a snapshot.
//!
//! Keys are numbered as they come, and are kept in that order, as short records in *chunks*. Only the last chunk ever
//! changes, so a snapshot shares the others, and a chunk expires whole. To be found, each record points back to the
//! last one before it in the same *bucket*, and a table has each bucket's newest. Nothing is ever unlinked: a chain
//! ends where the chunks do.

use crate::proposal::Repeat;
use bytes::{Bytes, BytesMut};
use epochal_compat::ClusterVersion;
use epochal_model::{Epoch, Error, ErrorKind, IdempotencyKey, LogTime};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, time::Duration};

/// For how long clients may send retries.
pub const RETRY_TIME: Duration = Duration::from_secs(10 * 60);
/// How much longer a retry may be on its way.
pub const KEY_SLACK: Duration = Duration::from_secs(45);
/// How long an idempotency key is remembered at least, in log time.
pub const KEY_TTL: Duration = RETRY_TIME.saturating_add(KEY_SLACK);
/// The same before version 7.
pub const LONGEST_KEY_TTL: Duration = Duration::from_secs(11 * 60);
/// A chunk takes keys for this long, and so its first may outlive [`KEY_TTL`] by as much.
const CHUNK_TIME: Duration = Duration::from_secs(1);
/// A little over 12,000 a second.
const MAX_KEYS: u64 = 8_000_000;
const BUCKETS: usize = 1 << 20;
/// Chance gives a bucket 8 at most on average, and never this many. Only keys that were chosen to collide do.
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
}

impl Record {
    const BYTES: usize = 22;

    fn read(bytes: &[u8; Record::BYTES]) -> Record {
        Record {
            key: prefix(bytes),
            body: prefix(&bytes[10..]),
            back: u32::from_le_bytes(prefix(&bytes[16..])),
            epochs: u16::from_le_bytes(prefix(&bytes[20..])),
        }
    }

    fn write(&self, out: &mut BytesMut) {
        for field in [&self.key[..], &self.body, &self.back.to_le_bytes(), &self.epochs.to_le_bytes()] {
            out.extend_from_slice(field);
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
        // Version 6 knows neither owners nor second tries.
        if wanted.owner.0.is_none() {
            return self.find_try(wanted);
        }
        // A second try may have applied the write minutes after this key came, and the promised time counts from then.
        let second_try = || self.find_try(wanted.for_second_try()).filter(|it| matches!(it, Repeat::Of(_)));
        self.find_try(wanted).or_else(second_try)
    }

    fn find_try(&self, wanted: IdempotencyKey) -> Option<Repeat> {
        let key = prefix(&wanted.key.to_le_bytes());
        let (record, first_use) = self.chain(self.head(&key)).find(|(record, _)| record.key == key)?;
        let is_copy = record.body == prefix(&wanted.body.to_le_bytes());
        (!wanted.has_outlived(first_use))
            .then(|| if is_copy { Repeat::Of(first_use) } else { Repeat::Refused(reused()) })
    }

    /// Claims a key for the present epoch, unless it is taken.
    pub fn claim(&mut self, wanted: IdempotencyKey, epoch: Epoch, now: LogTime) -> Option<Repeat> {
        if let Some(repeat) = self.find(wanted) {
            return Some(repeat);
        }
        let key = prefix(&wanted.key.to_le_bytes());
        if self.len() >= MAX_KEYS || self.chain(self.head(&key)).count() >= MAX_CHAIN {
            let reason = format!("too many idempotency keys are in use, of {MAX_KEYS} at most; send larger bulks");
            return Some(Repeat::Refused(ErrorKind::Overloaded.because(reason)));
        }
        self.add(key, prefix(&wanted.body.to_le_bytes()), epoch, now);
        None
    }

    fn add(&mut self, key: [u8; 10], body: [u8; 6], epoch: Epoch, now: LogTime) {
        let head = self.head(&key);
        let has_chain = self.chain(head).next().is_some();
        self.newest += 1;
        let back = if has_chain { (self.newest - head) as u32 } else { 0 };
        self.set_head(&key, self.newest);
        let chunk = self.chunk_for_newest(epoch, now);
        // This copies nothing, unless a snapshot shares the chunk.
        let mut records = BytesMut::from(std::mem::take(&mut chunk.records));
        Record { key, body, back, epochs: (epoch.0 - chunk.epoch.0) as u16 }.write(&mut records);
        chunk.records = records.freeze();
    }

    pub fn forget_expired(&mut self, now: LogTime, version: ClusterVersion) {
        let ttl = if version >= ClusterVersion::V7 { KEY_TTL } else { LONGEST_KEY_TTL };
        while self.chunks.front().is_some_and(|chunk| chunk.time + CHUNK_TIME + ttl < now) {
            self.chunks.pop_front();
        }
    }

    /// What its serialized form leaves out.
    pub fn records(&self) -> impl Iterator<Item = Bytes> {
        self.chunks.iter().map(|chunk| chunk.records.clone())
    }

    /// Gives the [`records`](Keys::records) back to keys that have been deserialized. `None` if they are not theirs.
    pub fn restore(&mut self, records: &[Bytes]) -> Option<()> {
        let count = records.iter().map(Bytes::len).sum::<usize>() / Record::BYTES;
        if records.len() != self.chunks.len() || count as u64 != self.len() {
            return None;
        }
        for (place, records) in records.iter().enumerate() {
            self.chunks[place].records = records.clone();
            for (bytes, number) in records.as_chunks().0.iter().zip(self.chunks[place].first..) {
                self.set_head(&Record::read(bytes).key, number);
            }
        }
        Some(())
    }

    fn len(&self) -> u64 {
        self.chunks.front().map_or(0, |oldest| self.newest + 1 - oldest.first)
    }

    /// The records from this one back, each with its epoch.
    fn chain(&self, head: u64) -> impl Iterator<Item = (Record, Epoch)> {
        let mut next = Some(head);
        std::iter::from_fn(move || {
            let number = next?;
            let chunk = &self.chunks[self.chunks.partition_point(|chunk| chunk.first <= number).checked_sub(1)?];
            let record = Record::read(&chunk.records.as_chunks().0[(number - chunk.first) as usize]);
            next = (record.back > 0).then(|| number - u64::from(record.back));
            let epoch = Epoch(chunk.epoch.0 + u64::from(record.epochs));
            Some((record, epoch))
        })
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

    fn chunk_for_newest(&mut self, epoch: Epoch, now: LogTime) -> &mut Chunk {
        let is_open = |chunk: &Chunk| now <= chunk.time + CHUNK_TIME && u16::try_from(epoch.0 - chunk.epoch.0).is_ok();
        if !self.chunks.back().is_some_and(is_open) {
            if let Some(full) = self.chunks.back_mut() {
                // Gives back the room that it had to grow in.
                full.records = Bytes::copy_from_slice(&full.records);
            }
            self.chunks.push_back(Chunk { first: self.newest, epoch, time: now, records: Bytes::new() });
        }
        self.chunks.back_mut().expect("there is one by now")
    }
}

#[cfg(test)]
mod tests;
