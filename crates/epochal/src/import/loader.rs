//! Sends lines to a cluster in several lanes at once, each line exactly once.
//!
//! An id always takes the same lane, and a lane sends a batch only when the one before has been answered. So if a file
//! has an id twice, the later line wins. Each batch has its own `Idempotency-Key`, which makes retrying it safe even
//! if the cluster makes up its ids.

use super::line::{self, Action, Line, Reading};
use crate::client::{Gateways, segment};
use anyhow::{Context, Result, bail};
use indicatif::{HumanCount, ProgressBar};
use serde::Deserialize;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, Read, Write, stderr};
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

const LANES: usize = 8;
const BATCH_BYTES: usize = 512 << 10;
/// The largest document, and room for what is around it.
const MAX_LINE_BYTES: usize = 17 << 20;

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
    /// The line number of each item.
    lines: Vec<u64>,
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

    /// The lines that have been reported as bad.
    pub fn refused(&self) -> u64 {
        self.refused.load(Relaxed)
    }

    /// A bad line is reported, and is not an error.
    pub fn load(&self, input: impl BufRead) -> Result<()> {
        std::thread::scope(|scope| {
            let start = |gateways| {
                let (lane, bulks) = sync_channel(1);
                (lane, scope.spawn(move || self.send_all(gateways, bulks)))
            };
            let (lanes, senders): (Vec<_>, Vec<_>) = self.gateways.spread(LANES).map(start).unzip();
            let read = self.read(input, lanes);
            // If a lane has failed, that is why reading stopped.
            senders.into_iter().try_for_each(|sender| sender.join().expect("a lane does not panic")).and(read)
        })
    }

    fn read(&self, mut input: impl BufRead, lanes: Vec<SyncSender<Bulk>>) -> Result<()> {
        let (mut bulks, hasher) = (<[Bulk; LANES]>::default(), RandomState::new());
        let mut buffer = Vec::new();
        for number in 1.. {
            let Some(fits) = next_line(&mut input, &mut buffer).with_context(|| format!("reading line {number}"))?
            else {
                break;
            };
            let parsed = match buffer.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&buffer).trim_ascii() {
                _ if !fits => Err(format!("it is longer than {} MB", MAX_LINE_BYTES >> 20)),
                [] => continue,
                text => line::parse(text, self.reading),
            };
            match parsed {
                Ok(Line::Document { action, source }) => {
                    let lane = (action.id.as_ref().map_or(number, |id| hasher.hash_one(id)) % LANES as u64) as usize;
                    // A large document goes alone, since with others it could be more than a gateway takes.
                    if !bulks[lane].lines.is_empty() && bulks[lane].body.len() + source.len() > BATCH_BYTES {
                        lanes[lane].send(take(&mut bulks[lane]))?;
                    }
                    bulks[lane].push(number, &action, source)?;
                }
                Ok(Line::BulkAction) => bail!("line {number} is an action of `_bulk`; post such a file to /_bulk"),
                Ok(Line::Skipped) => {}
                Err(fault) => self.refuse(number, &fault),
            }
        }
        let mut rests = lanes.iter().zip(bulks).filter(|(_, bulk)| !bulk.lines.is_empty());
        Ok(rests.try_for_each(|(lane, bulk)| lane.send(bulk))?)
    }

    fn send_all(&self, mut gateways: Gateways, bulks: Receiver<Bulk>) -> Result<()> {
        let path = format!("/{}/_bulk", segment(self.index));
        for Bulk { body, lines } in bulks {
            let mut key = [0; 16];
            getrandom::fill(&mut key).map_err(std::io::Error::from)?;
            let key = format!("import-{:032x}", u128::from_le_bytes(key));
            let Answer { items } = serde_json::from_slice(&gateways.insist("POST", &path, Some(&key), &body)?)?;
            let mut loaded = 0;
            for (item, number) in items.into_iter().zip(lines) {
                match item.index.error {
                    None => loaded += 1,
                    Some(cause) if cause.r#type == "invalid_index_name_exception" => bail!(cause.reason),
                    Some(cause) => self.refuse(number, &cause.reason),
                }
            }
            let loaded = self.loaded.fetch_add(loaded, Relaxed) + loaded;
            self.progress.set_message(format!(", {} documents in {}", HumanCount(loaded), self.index));
        }
        Ok(())
    }

    fn refuse(&self, number: u64, fault: &str) {
        self.refused.fetch_add(1, Relaxed);
        // The count is reported too, so a closed output hides nothing.
        let _ = self.progress.suspend(|| writeln!(stderr(), "line {number}: {fault}"));
    }
}

impl Bulk {
    fn push(&mut self, number: u64, action: &Action, source: &[u8]) -> Result<()> {
        self.body.extend(br#"{"index":"#);
        serde_json::to_writer(&mut self.body, action)?;
        self.body.extend(b"}\n");
        self.body.extend(source);
        self.body.push(b'\n');
        self.lines.push(number);
        Ok(())
    }
}

/// Reads a line, if there is one, and tells whether it fits. The rest of one that does not is skipped.
fn next_line(input: &mut impl BufRead, line: &mut Vec<u8>) -> std::io::Result<Option<bool>> {
    line.clear();
    let length = input.take(MAX_LINE_BYTES as u64).read_until(b'\n', line)?;
    let fits = length < MAX_LINE_BYTES || line.ends_with(b"\n");
    if !fits {
        input.skip_until(b'\n')?;
    }
    Ok((length > 0).then_some(fits))
}
