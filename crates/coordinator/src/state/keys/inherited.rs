//! Passes a cluster's keys to its follower, which cannot give a retry its result, but must not apply it again.
//!
//! A key passes on with its state and its expiry. That of a request of several steps passes only once the request has had an
//! effect or a final answer, and passes again and again for as long as its receipt lasts. A follower may be hours behind, so
//! what it has inherited expires by its source's log time, which it carries on with its own.
//!
//! The key of a write's try that has come to nothing does not pass. Only the partitions know of those, so the reader of a page names them.

use super::{CHUNK_TIME, Chunk, KEY_TTL, Keys, MAX_KEYS, Record, prefix};
use crate::proposal::Repeat;
use bytes::{Bytes, BytesMut};
use epochal_model::{Application, Epoch, Error, ErrorKind, IdempotencyKey, KeyTag, LogTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What an inherited key has for the epoch of its first use. No cluster seals that one.
pub(super) const INHERITED: Epoch = Epoch(0);
/// A key's hash, its body's, and its application.
const RECORD_BYTES: usize = 20;
/// A member seals nothing while it reads a page, or adds one.
const KEYS_FOR_A_PAGE: usize = 50_000;

/// Begins a record that is no key's, but has the time of those that follow it. Cluster version 10 takes it for a key that nobody sends.
const DATE: [u8; 12] = [0; 12];

/// Milliseconds of a source's log time. The keys that it has inherited itself may be from before that began.
pub(super) type SourceTime = i64;

/// A log time that the source had reached, and when that was here.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct SourceClock {
    theirs: SourceTime,
    ours: LogTime,
}

impl SourceClock {
    pub fn advance(&mut self, now: LogTime) {
        *self = SourceClock { theirs: self.theirs + (now.0 - self.ours.0) as SourceTime, ours: now };
    }
}

pub(super) fn already_applied() -> Error {
    ErrorKind::AlreadyApplied.because(
        "a request with this Idempotency-Key was decided by the cluster whose place this one has taken. It is not applied \
         again, and its result is not known here; read what it was to change",
    )
}

impl Keys {
    /// Has followers get the key of a request that has been decided, as if it had just been claimed.
    pub fn confirm(&mut self, (key, body): (u128, u64), application: Application, epoch: Epoch, now: LogTime) {
        self.add(Record::of(key, body, application), (epoch, None), now);
    }

    /// What a write is told if some later try of it was decided at the source, and all before that came to nothing.
    pub(super) fn find_inherited_try(&self, wanted: IdempotencyKey) -> Option<Repeat> {
        self.source_clock.0?;
        let is_inherited = |&key: &IdempotencyKey| self.use_of(key).is_some_and(|(_, epoch)| epoch == INHERITED);
        self.find_try(wanted.of_all_later_tries().find(is_inherited)?)
    }

    pub(super) fn has_lapsed_at_source(&self, chunk: &Chunk) -> bool {
        let life = (CHUNK_TIME + KEY_TTL).as_millis() as SourceTime;
        chunk.claimed.0.zip(self.source_clock.0).is_some_and(|(claimed, clock)| claimed + life < clock.theirs)
    }

    /// When a chunk's keys came, by this cluster's log time.
    fn date_of(&self, chunk: &Chunk) -> SourceTime {
        match chunk.claimed.0.zip(self.source_clock.0) {
            Some((claimed, clock)) => claimed - clock.theirs + clock.ours.0 as SourceTime,
            None => chunk.time.0 as SourceTime,
        }
    }

    /// Those from a number on that were claimed between two epochs, and the number at which more may follow. Without a first
    /// epoch, it gives the inherited ones too. They have their dates from cluster version 11 on.
    pub fn page(
        &self,
        (after, through): (Option<Epoch>, Epoch),
        from: u64,
        except: &BTreeSet<(Epoch, KeyTag)>,
        is_dated: bool,
    ) -> (Bytes, Option<u64>) {
        let is_early = |epoch: Epoch| epoch != INHERITED && Some(epoch) <= after;
        let first = self.chunks.iter().rposition(|chunk| is_early(chunk.epoch) || chunk.first <= from).unwrap_or(0);
        let mut page = BytesMut::new();
        for chunk in self.chunks.range(first..).take_while(|chunk| chunk.epoch <= through) {
            let mut date = is_dated.then(|| self.date_of(chunk));
            for (record, number) in chunk.records().zip(chunk.first..).filter(|&(_, number)| number >= from) {
                let epoch = Epoch(chunk.epoch.0 + u64::from(record.epochs));
                let claim = (epoch, KeyTag(u64::from_le_bytes(prefix(&record.key)), record.application));
                if page.len() >= KEYS_FOR_A_PAGE * RECORD_BYTES {
                    return (page.freeze(), Some(number));
                } else if after < Some(epoch) && epoch <= through && !record.is_tentative && !except.contains(&claim) {
                    if let Some(date) = date.take() {
                        [&DATE[..], &date.to_le_bytes()].iter().for_each(|it| page.extend_from_slice(it));
                    }
                    let Record { key, body, application, .. } = record;
                    [&key[..], &body, &application.0.to_le_bytes()].iter().for_each(|it| page.extend_from_slice(it));
                }
            }
        }
        (page.freeze(), None)
    }

    /// Adds those of some [pages](Self::page). Without their dates and the source's time, they last as if they had just been claimed.
    pub fn inherit(&mut self, pages: &[u8], source_time: Option<LogTime>, now: LogTime) {
        if let Some(theirs) = source_time {
            self.source_clock.0 = Some(SourceClock { theirs: theirs.0 as SourceTime, ours: now });
        }
        let mut claimed = None;
        for record in pages.chunks_exact(RECORD_BYTES) {
            if let Some(date) = record.strip_prefix(&DATE).filter(|_| source_time.is_some()) {
                claimed = Some(SourceTime::from_le_bytes(prefix(date)));
                continue;
            }
            let (key, body) = (prefix(record), prefix(&record[10..]));
            let application = Application(u32::from_le_bytes(prefix(&record[16..])));
            let record = Record { key, body, back: 0, epochs: 0, application, is_tentative: false };
            self.add(record, (INHERITED, claimed), now);
        }
        // A follower that catches up gets hours of keys in minutes. Its source has never held so many at once.
        while self.len() > 2 * MAX_KEYS {
            self.forget_chunks(1);
        }
    }
}
