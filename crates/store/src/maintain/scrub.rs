//! Reads all of a store's files over and over, slowly.
//!
//! Reads verify what they touch. Damage to the rest would lie unseen until a second replica had some too.

use crate::damage::Damage;
use crate::store::Store;
use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::sleep;
use xxhash_rust::xxh3::Xxh3Default;

/// 16 MiB a second, so 100 GB take under two hours.
const STEP_BYTES: usize = 4 << 20;
const BETWEEN_STEPS: Duration = Duration::from_millis(250);
const BETWEEN_PASSES: Duration = Duration::from_secs(5);

impl Store {
    /// Checks every byte of the checkpoint now, at full speed. Damage counts as if a read had met it.
    pub async fn verify(&self) -> Result<(), Damage> {
        self.pass(Duration::ZERO).await
    }

    /// Returns only once it has found damage.
    pub(super) async fn scrub(&self) -> Damage {
        loop {
            sleep(BETWEEN_PASSES).await;
            if let Err(damage) = self.pass(BETWEEN_STEPS).await {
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
            checks = self.0.host.background(|| step(checks)).await.inspect_err(|damage| self.0.note(damage))?;
            sleep(self.0.host.scrub_pause(pause)).await;
        }
        Ok(())
    }
}

fn step(mut checks: VecDeque<Check>) -> Result<VecDeque<Check>, Damage> {
    let mut budget = STEP_BYTES;
    while let Some(check) = checks.front_mut() {
        if !check.advance(&mut budget)? {
            break;
        }
        checks.pop_front();
    }
    Ok(checks)
}

/// Of one file. Every kind that a store has ends with the XXH3 of all the rest.
struct Check {
    name: String,
    bytes: Bytes,
    hashed: usize,
    hasher: Xxh3Default,
}

impl Check {
    fn new((name, bytes): &(String, Bytes)) -> Check {
        Check { name: name.clone(), bytes: bytes.clone(), hashed: 0, hasher: Xxh3Default::new() }
    }

    /// Spends from a budget of bytes, and tells whether that was enough to finish.
    fn advance(&mut self, budget: &mut usize) -> Result<bool, Damage> {
        let mismatch = || Damage::new(format!("{} does not match its checksum", self.name));
        let (summed, checksum) = self.bytes.split_last_chunk().ok_or_else(mismatch)?;
        let taken = (summed.len() - self.hashed).min(*budget);
        self.hasher.update(&summed[self.hashed..][..taken]);
        self.hashed += taken;
        *budget -= taken;
        let is_finished = self.hashed == summed.len();
        if is_finished && self.hasher.digest().to_le_bytes() != *checksum { Err(mismatch()) } else { Ok(is_finished) }
    }
}
