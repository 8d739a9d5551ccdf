//! Passes a cluster's keys to its follower, which cannot give a retry its result, but must not apply it again.

use super::{Keys, MAX_KEYS, Record, prefix};
use bytes::{Bytes, BytesMut};
use epochal_model::{Application, Epoch, Error, ErrorKind, LogTime};

/// What an inherited key has for the epoch of its first use. No cluster seals that one.
pub(super) const INHERITED: Epoch = Epoch(0);
/// A key's hash, its body's, and its application.
const RECORD_BYTES: usize = 20;
/// A member seals nothing while it reads a page, or adds one.
const KEYS_FOR_A_PAGE: usize = 50_000;

pub(super) fn already_applied() -> Error {
    ErrorKind::AlreadyApplied.because(
        "a request with this Idempotency-Key was decided by the cluster whose place this one has taken. It is not applied \
         again, and its result is not known here; read what it was to change",
    )
}

impl Keys {
    /// Those from a number on that were claimed between two epochs, and the number at which more may follow. Without a first
    /// epoch, it gives the inherited ones too.
    pub fn page(&self, after: Option<Epoch>, through: Epoch, from: u64) -> (Bytes, Option<u64>) {
        let is_early = |epoch: Epoch| epoch != INHERITED && Some(epoch) <= after;
        let first = self.chunks.iter().rposition(|chunk| is_early(chunk.epoch) || chunk.first <= from).unwrap_or(0);
        let mut page = BytesMut::new();
        for chunk in self.chunks.range(first..).take_while(|chunk| chunk.epoch <= through) {
            for (record, number) in chunk.records().zip(chunk.first..).filter(|&(_, number)| number >= from) {
                let epoch = Epoch(chunk.epoch.0 + u64::from(record.epochs));
                if page.len() == KEYS_FOR_A_PAGE * RECORD_BYTES {
                    return (page.freeze(), Some(number));
                } else if after < Some(epoch) && epoch <= through {
                    let Record { key, body, application, .. } = record;
                    [&key[..], &body, &application.0.to_le_bytes()].iter().for_each(|it| page.extend_from_slice(it));
                }
            }
        }
        (page.freeze(), None)
    }

    /// Adds those of a [page](Self::page), for as long as if they had just been claimed.
    pub fn inherit(&mut self, page: &[u8], now: LogTime) {
        for record in page.chunks_exact(RECORD_BYTES) {
            let application = Application(u32::from_le_bytes(prefix(&record[16..])));
            self.add(prefix(record), prefix(&record[10..]), application, INHERITED, now);
        }
        // A follower that catches up gets hours of keys in minutes. Its source has never held so many at once.
        while self.len() > 2 * MAX_KEYS {
            self.forget_chunks(1);
        }
    }
}
