//! Sends records to a cluster in several lanes at once, each exactly once.
//!
//! An id always takes the same lane, and a lane sends a batch only when the one before has been answered. So if a file
//! has an id twice, the later line wins. Each batch has its own `Idempotency-Key`, which makes retrying it safe even
//! if the cluster makes up its ids.

use super::line::{self, Action, Line, Reading};
use super::records::{Place, Record, Records};
use crate::client::{Gateways, segment};
use anyhow::{Result, bail, ensure};
use indicatif::{HumanCount, ProgressBar};
use serde::Deserialize;
use std::hash::{BuildHasher, RandomState};
use std::io::{Write, stderr, stdout};
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

const LANES: usize = 8;
const BULK_BYTES: usize = 512 << 10;

pub struct Loader<'a> {
    gateways: &'a Gateways,
    index: &'a str,
    reading: Reading<'a>,
    progress: &'a ProgressBar,
    loaded: AtomicU64,
    refused: AtomicU64,
}

#[derive(Default)]
struct Bulk {
    body: Vec<u8>,
    /// Where each item came from.
    places: Vec<Place>,
}

#[derive(Deserialize)]
struct Answer {
    items: Vec<Item>,
}

#[derive(Deserialize)]
struct Item {
    index: Outcome,
}

#[derive(Deserialize)]
struct Outcome {
    error: Option<Cause>,
}

#[derive(Deserialize)]
struct Cause {
    r#type: String,
    reason: String,
}

impl<'a> Loader<'a> {
    pub fn new(gateways: &'a Gateways, index: &'a str, reading: Reading<'a>, progress: &'a ProgressBar) -> Self {
        Loader { gateways, index, reading, progress, loaded: AtomicU64::new(0), refused: AtomicU64::new(0) }
    }

    /// The documents that have been acknowledged.
    pub fn loaded(&self) -> u64 {
        self.loaded.load(Relaxed)
    }

    /// Says how many were loaded.
    pub fn report(&self) -> Result<()> {
        self.progress.finish_and_clear();
        Ok(writeln!(stdout(), "Imported {} documents into {}.", self.loaded(), self.index)?)
    }

    pub fn ensure_none_refused(&self) -> Result<()> {
        let refused = self.refused.load(Relaxed);
        ensure!(refused == 0, "bad documents were left out: {refused}");
        Ok(())
    }

    /// A bad record is reported, and is not an error.
    pub fn load(&self, records: &mut dyn Records) -> Result<()> {
        self.load_some(records, u64::MAX).map(drop)
    }

    /// Likewise, for so many at most. Tells how many there were, once all have been answered.
    pub fn load_some(&self, records: &mut dyn Records, limit: u64) -> Result<u64> {
        std::thread::scope(|scope| {
            let start = |gateways| {
                let (lane, bulks) = sync_channel(1);
                (lane, scope.spawn(move || self.send_all(gateways, bulks)))
            };
            let (lanes, senders): (Vec<_>, Vec<_>) = self.gateways.spread(LANES).map(start).unzip();
            let read = self.read(records, limit, lanes);
            // If a lane has failed, that is why reading stopped.
            senders.into_iter().try_for_each(|sender| sender.join().expect("a lane does not panic")).and(read)
        })
    }

    fn read(&self, records: &mut dyn Records, limit: u64, lanes: Vec<SyncSender<Bulk>>) -> Result<u64> {
        let mut bulks = <[Bulk; LANES]>::default();
        let hasher = RandomState::new();
        let mut text = Vec::new();
        let mut count = 0;
        while count < limit {
            text.clear();
            let Some(Record { place, fault }) = records.next(&mut text)? else { break };
            count += 1;
            match fault.map_or_else(|| line::parse(text.trim_ascii(), self.reading), Err) {
                Ok(Line::Document { action, source }) => {
                    let lane = (action.id.as_ref().map_or(count, |id| hasher.hash_one(id)) % LANES as u64) as usize;
                    // A large document goes alone, since with others it could be more than a gateway takes.
                    if !bulks[lane].places.is_empty() && bulks[lane].body.len() + source.len() > BULK_BYTES {
                        lanes[lane].send(take(&mut bulks[lane]))?;
                    }
                    bulks[lane].push(place, &action, &source)?;
                }
                Ok(Line::BulkAction) => bail!("{place} is an action of `_bulk`; post such a file to /_bulk"),
                Ok(Line::Skipped) => {}
                Err(fault) => self.refuse(&place, &fault),
            }
        }
        let mut rests = lanes.iter().zip(bulks).filter(|(_, bulk)| !bulk.places.is_empty());
        rests.try_for_each(|(lane, bulk)| lane.send(bulk))?;
        Ok(count)
    }

    fn send_all(&self, mut gateways: Gateways, bulks: Receiver<Bulk>) -> Result<()> {
        let path = format!("/{}/_bulk", segment(self.index));
        for Bulk { body, places } in bulks {
            let mut key = [0; 16];
            getrandom::fill(&mut key).map_err(std::io::Error::from)?;
            let key = format!("import-{:032x}", u128::from_le_bytes(key));
            let Answer { items } = serde_json::from_slice(&gateways.insist("POST", &path, Some(&key), &body)?)?;
            let mut loaded = 0;
            for (item, place) in items.into_iter().zip(places) {
                match item.index.error {
                    None => loaded += 1,
                    Some(cause) if cause.r#type == "invalid_index_name_exception" => bail!(cause.reason),
                    Some(cause) => self.refuse(&place, &cause.reason),
                }
            }
            let loaded = self.loaded.fetch_add(loaded, Relaxed) + loaded;
            self.progress.set_message(format!(", {} documents in {}", HumanCount(loaded), self.index));
        }
        Ok(())
    }

    fn refuse(&self, place: &Place, fault: &str) {
        self.refused.fetch_add(1, Relaxed);
        // The count is reported too, so a closed output hides nothing.
        let _ = self.progress.suspend(|| writeln!(stderr(), "{place}: {fault}"));
    }
}

impl Bulk {
    fn push(&mut self, place: Place, action: &Action, source: &[u8]) -> Result<()> {
        self.body.extend(br#"{"index":"#);
        serde_json::to_writer(&mut self.body, action)?;
        self.body.extend(b"}\n");
        self.body.extend(source);
        self.body.push(b'\n');
        self.places.push(place);
        Ok(())
    }
}
