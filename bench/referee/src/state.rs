//! What the index holds, kept between runs. The file is a line of JSON, then a line
//! `id next_rev live_rev` for each listing that was written since the load.

use crate::history::{Failure, Live, Outcome, Write};
use crate::market::{EditKind, Market};
use crate::{sale, wire};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

/// Enough that neither a lock nor a growing table holds up a client.
const SHARDS: u64 = 1021;

#[derive(Default, Serialize, Deserialize)]
pub struct Header {
    pub seed: u64,
    pub listings: u64,
    fingerprint: u64,
    /// An epoch that holds everything written so far.
    pub epoch: u64,
    pub next_search: AtomicU64,
    next_edit: AtomicU64,
    next_id: AtomicU64,
    /// Flash sales so far.
    #[serde(default)]
    pub sales: u32,
}

pub struct State {
    pub header: Header,
    entries: Vec<Mutex<HashMap<u64, Entry>>>,
}

struct Entry {
    /// A refused revision is never sent again, so that it is known if it ever shows up.
    next_rev: u32,
    live: Live,
    /// A write is in flight, or its outcome is unknown.
    busy: bool,
}

impl State {
    /// A freshly loaded index.
    pub fn new(market: &Market, epoch: u64) -> Self {
        let seed = market.workload.seed;
        let listings = market.workload.listings;
        let fingerprint = fingerprint(market);
        Self::with(Header { seed, listings, fingerprint, epoch, next_id: listings.into(), ..Header::default() })
    }

    fn with(header: Header) -> Self {
        State { header, entries: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }

    pub fn describes(&self, market: &Market) -> bool {
        (self.header.listings, self.header.fingerprint) == (market.workload.listings, fingerprint(market))
    }

    fn shard(&self, id: u64) -> MutexGuard<'_, HashMap<u64, Entry>> {
        self.entries[(id % SHARDS) as usize].lock().unwrap()
    }

    /// The workload's next edit of a listing that has no write in flight. Some edits create
    /// a listing, and after many tries this one does too.
    pub fn claim(&self, market: &Market) -> Write {
        let targets = (0..100).map_while(|_| market.edit_target(self.header.next_edit.fetch_add(1, Relaxed)));
        let new_ids = std::iter::repeat_with(|| self.header.next_id.fetch_add(1, Relaxed));
        targets.chain(new_ids).find_map(|id| self.try_claim(market, id)).expect("a new id is free")
    }

    fn try_claim(&self, market: &Market, id: u64) -> Option<Write> {
        let loaded = id < self.header.listings;
        let mut shard = self.shard(id);
        let entry =
            shard.entry(id).or_insert(Entry { next_rev: loaded as u32, live: loaded.then_some(0), busy: false });
        if std::mem::replace(&mut entry.busy, true) {
            return None;
        }
        let after = |rev| (market.edit_kind(id, rev) != EditKind::Delete).then_some(rev);
        let rev = (entry.next_rev..u32::MAX).find(|&rev| after(rev) != entry.live)?; // Never deletes twice.
        entry.next_rev = rev + 1;
        Some(Write { id, rev, before: entry.live, after: after(rev), outcome: Outcome::Unknown(Failure::Timeout) })
    }

    /// The edit that puts a loaded listing on sale, unless it is deleted or has a write in flight.
    pub fn claim_for_sale(&self, id: u64, sale: u32) -> Option<Write> {
        let mut shard = self.shard(id);
        let entry = shard.entry(id).or_insert(Entry { next_rev: 1, live: Some(0), busy: false });
        let rev = sale::revision(sale, entry.live.filter(|_| !entry.busy)?);
        entry.next_rev = rev + 1;
        entry.busy = true;
        Some(Write { id, rev, before: entry.live, after: Some(rev), outcome: Outcome::Unknown(Failure::Timeout) })
    }

    /// Frees a claimed listing, now that it is known what it holds.
    pub fn release(&self, id: u64, live: Live) {
        if let Some(entry) = self.shard(id).get_mut(&id) {
            entry.live = live;
            entry.busy = false;
        }
    }

    /// Every listing that was written since the load.
    pub fn written(&self) -> Vec<(u64, Live)> {
        let shard = |n| self.shard(n).iter().map(|(&id, entry)| (id, entry.live)).collect::<Vec<_>>();
        (0..SHARDS).flat_map(shard).collect()
    }

    /// Until the next `save`, the file no longer describes the index.
    pub fn mark_in_use(path: &Path) -> Result<()> {
        std::fs::write(path, "in use\n").with_context(|| format!("writing {}", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut name = path.as_os_str().to_owned();
        name.push(".new");
        let mut file = BufWriter::new(File::create(&name)?);
        writeln!(file, "{}", serde_json::to_string(&self.header)?)?;
        for shard in 0..SHARDS {
            for (id, entry) in self.shard(shard).iter() {
                writeln!(file, "{id} {} {}", entry.next_rev, entry.live.map_or(-1, i64::from))?;
            }
        }
        file.into_inner()?.sync_all()?;
        Ok(std::fs::rename(&name, path)?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let mut lines = BufReader::new(File::open(path)?).lines();
        let header = lines.next().context("the file is empty")??;
        ensure!(header != "in use", "a command is using it, or did not finish; if so, `load --replace` again");
        let state = Self::with(serde_json::from_str(&header)?);
        for line in lines {
            let fields: Vec<i64> = line?.split(' ').map(str::parse).collect::<Result<_, _>>()?;
            let [id, next_rev, live] = fields[..] else { anyhow::bail!("a line has {} fields", fields.len()) };
            let entry = Entry { next_rev: next_rev as u32, live: live.try_into().ok(), busy: false };
            state.shard(id as u64).insert(id as u64, entry);
        }
        Ok(state)
    }
}

/// Differs if the generator or the workload would make other listings.
fn fingerprint(market: &Market) -> u64 {
    let listings = (0..1000).filter_map(|n| wire::document(market, n, n as u32 % 4));
    listings.flat_map(String::into_bytes).fold(0, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte as u64))
}
