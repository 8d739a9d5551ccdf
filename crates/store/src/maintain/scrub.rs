//! Reads all of a store's files over and over, slowly.
//!
//! Reads verify what they touch. Damage to the rest would lie unseen until a second replica had some too.
//!
//! A file is there twice: mapped, which is what reads see, and under its name on the disk, which is what the next start
//! will see. Both are checked. If only the second is bad, it is written again from the first, which may be the last copy.
//! While memory is short only the disk is checked, unless that is bad, since to look at the map would bring all of it in.

use crate::store::{Shared, Store};
use bytes::Bytes;
use epochal_platform::{Dir, is_damage, paging::is_memory_short};
use epochal_segment::check_file;
use epochal_segment::check_open;
use epochal_segment::damage::Damage;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;
use xxhash_rust::xxh3::Xxh3Default;

const STEP_BYTES: usize = 4 << 20;
/// 16 MiB a second, so 100 GB take under two hours.
const MIN_PAUSE: Duration = Duration::from_millis(250);
/// So many steps of a pass go at that pace, which sees a small store through in seconds.
const BRISK_STEPS: u32 = 32;
/// The others go at 1 MiB a second, or as much faster as it takes to be done in [`PASS_TIME`].
const MAX_PAUSE: Duration = Duration::from_secs(4);
const PASS_TIME: Duration = Duration::from_secs(3600);
const BETWEEN_PASSES: Duration = Duration::from_secs(5);
/// The name of a file that is being written again, until it is whole and synced.
const DRAFT: &str = "scrubbed.new";

impl Store {
    /// Checks every byte of the checkpoint now, at full speed. Damage counts as if a read had met it.
    pub async fn verify(&self) -> Result<(), Damage> {
        self.pass(Duration::ZERO).await
    }

    /// Returns only once it has found damage.
    pub(super) async fn scrub(&self) -> Damage {
        loop {
            sleep(BETWEEN_PASSES).await;
            let bytes = self.export().files().iter().map(|(_, bytes)| bytes.len()).sum();
            if let Err(damage) = self.pass(pause_for(bytes)).await {
                return damage;
            }
        }
    }

    async fn pass(&self, pause: Duration) -> Result<(), Damage> {
        let mut checks: VecDeque<_> = self.export().files().iter().map(Check::new).collect();
        while !checks.is_empty() {
            // Files that have been replaced meanwhile must not keep their space for the rest of the pass.
            let export = self.export();
            checks.retain(|check| export.files().iter().any(|(_, bytes)| bytes.as_ptr() == check.bytes.as_ptr()));
            drop(export);
            let [.., lane] = &self.0.maintenance.lanes;
            let (store, guard) = (self.0.clone(), lane.clone().lock_owned().await);
            let bytes = checks.iter().map(|check| check.bytes.len()).max().unwrap_or(0).min(STEP_BYTES);
            let step = move || (store.scrub_some(checks), guard).0;
            checks = self.0.host.background_reading(bytes, step).await.inspect_err(|damage| self.0.note(damage))?;
            sleep(self.0.host.scrub_pause(pause)).await;
        }
        Ok(())
    }
}

/// The mean pause between the steps of a pass over so many bytes.
fn pause_for(bytes: usize) -> Duration {
    let steps = bytes.div_ceil(STEP_BYTES).max(1) as u32;
    let time = MIN_PAUSE * steps.min(BRISK_STEPS) + MAX_PAUSE * steps.saturating_sub(BRISK_STEPS);
    (time.min(PASS_TIME) / steps).max(MIN_PAUSE)
}

impl Shared {
    fn scrub_some(&self, mut checks: VecDeque<Check>) -> Result<VecDeque<Check>, Damage> {
        let mut budget = STEP_BYTES;
        while let Some(check) = checks.front_mut() {
            if !check.advance(&self.dir, &mut budget)? {
                break;
            }
            if let Some(fault) = &check.fault_on_disk {
                self.rewrite(check, fault).map_err(|error| {
                    let _ = self.dir.remove(DRAFT);
                    Damage::new(format!("{fault}, and it cannot be written again: {error}"))
                })?;
            }
            checks.pop_front();
        }
        Ok(checks)
    }

    /// Writes a file again from memory, unless a commit has replaced or removed it, which explains the fault.
    fn rewrite(&self, Check { name, bytes, .. }: &Check, fault: &str) -> io::Result<()> {
        let closed = &self.maintenance.closed;
        let while_current = || {
            let manifest = self.maintenance.manifest.lock();
            let is_current = self.state.read().export.files().iter().any(|(_, own)| own.as_ptr() == bytes.as_ptr());
            (is_current && !closed.load(Relaxed)).then_some(manifest)
        };
        if while_current().is_none() {
            return Ok(());
        }
        tracing::error!("a file is damaged, and will be written anew from memory: {fault}");
        self.host.count_damage();
        let mut draft = self.dir.create(DRAFT)?;
        bytes.chunks(STEP_BYTES).try_for_each(|step| check_open(closed).and_then(|()| draft.write_all(step)))?;
        draft.sync()?;
        check_file(&self.dir, DRAFT)?;
        let Some(_manifest) = while_current() else { return self.dir.remove(DRAFT) };
        self.dir.rename(DRAFT, name)?;
        self.dir.sync().inspect_err(|_| closed.store(true, Relaxed))
    }
}

/// Of one file. Every kind that a store has ends with the XXH3 of all the rest.
struct Check {
    name: String,
    bytes: Bytes,
    hashed: usize,
    hasher: Xxh3Default,
    fault_on_disk: Option<String>,
    /// Whether it is the disk's bytes that are hashed.
    spares_memory: bool,
}

impl Check {
    fn new((name, bytes): &(String, Bytes)) -> Check {
        Check {
            name: name.clone(),
            bytes: bytes.clone(),
            hashed: 0,
            hasher: Xxh3Default::new(),
            fault_on_disk: None,
            spares_memory: is_memory_short(),
        }
    }

    /// Spends from a budget of bytes, and tells whether that was enough to finish.
    fn advance(&mut self, dir: &Dir, budget: &mut usize) -> Result<bool, Damage> {
        if self.spares_memory {
            return Ok(self.advance_on_disk(dir, budget).unwrap_or_else(|| {
                *self = Check { spares_memory: false, ..Check::new(&(self.name.clone(), self.bytes.clone())) };
                false
            }));
        }
        let mismatch = || Damage::new(format!("{} does not match its checksum", self.name));
        let (summed, checksum) = self.bytes.split_last_chunk().ok_or_else(mismatch)?;
        let taken = (summed.len() - self.hashed).min(*budget);
        self.hasher.update(&summed[self.hashed..][..taken]);
        let is_finished = self.hashed + taken == summed.len();
        if is_finished && self.hasher.digest().to_le_bytes() != *checksum {
            return Err(mismatch());
        }
        // The last step takes in the checksum, and would see a byte beyond it.
        let len = if is_finished { taken + checksum.len() + 1 } else { taken };
        let in_memory = &self.bytes[self.hashed..self.bytes.len().min(self.hashed + len)];
        match dir.read_uncached(&self.name, self.hashed as u64, len) {
            Ok(on_disk) if on_disk == in_memory => {}
            Ok(_) => self.fault_on_disk = Some(format!("{} is not on the disk as it was written", self.name)),
            Err(error) if is_damage(&error) => self.fault_on_disk = Some(error.to_string()),
            Err(error) => tracing::warn!("the scrub passes over a file: {error}"),
        }
        self.hashed += taken;
        *budget -= taken;
        Ok(is_finished)
    }

    /// The same without the map, but for its checksum. `None` if anything is amiss.
    fn advance_on_disk(&mut self, dir: &Dir, budget: &mut usize) -> Option<bool> {
        let (summed, checksum) = self.bytes.split_last_chunk::<8>()?;
        let taken = (summed.len() - self.hashed).min(*budget);
        let is_finished = self.hashed + taken == summed.len();
        let on_disk = dir.read_uncached(&self.name, self.hashed as u64, taken + checksum.len() + 1).ok()?;
        let (contents, rest) = on_disk.split_at_checked(taken)?;
        self.hasher.update(contents);
        self.hashed += taken;
        *budget -= taken;
        (!is_finished || rest == checksum && self.hasher.digest().to_le_bytes() == *checksum).then_some(is_finished)
    }
}

#[test]
fn a_pass_takes_seconds_for_a_small_store_and_under_two_hours_for_100_gb() {
    let seconds = |mebibytes: usize| (pause_for(mebibytes << 20) * (mebibytes / 4) as u32).as_secs_f64().round();
    assert_eq!([16, 128, 1024, 16 << 10, 100 << 10].map(seconds), [1.0, 8.0, 904.0, 3600.0, 6400.0]);
}
