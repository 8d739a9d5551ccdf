//! Writes the changes of a log.
//!
//! Only the order of each document's own changes matters. So the documents are dealt out to *lanes*, which wait neither for
//! each other nor for the store.

use crate::load::room;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::applier::{Applier, Mirrored, Source};
use epochal_jobs::Step;
use epochal_model::{Slot, Write};
use futures::future::try_join_all;
use std::sync::Arc;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const LANES: usize = 16;
/// Of a restore, beside which clients write.
pub const BATCHES_OF_A_RESTORE: usize = Applier::BATCHES_AT_ONCE;
/// A follower has no such clients, and all of its batches must end before each sync point. To have 256 under way did no better.
/// See journal/operations/a-follower-at-the-peak.md.
pub const BATCHES_OF_A_FOLLOWER: usize = 96;
/// Of the changes that are in the lanes.
const MAX_WAITING_BYTES: usize = 64 << 20;

type Waiting = (Vec<Mirrored>, OwnedSemaphorePermit);

/// Some changes, in order within each lane.
#[derive(Default)]
pub struct Dealt([Vec<Mirrored>; LANES]);

impl Dealt {
    pub fn push(&mut self, change: Mirrored) {
        let slot = Slot::of(change.0.id.as_deref().unwrap_or_default());
        self.0[usize::from(slot.0) % LANES].push(change);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

pub struct Lanes {
    entrances: Vec<UnboundedSender<Waiting>>,
    room: Arc<Semaphore>,
    max_bytes: usize,
}

impl Lanes {
    /// Also gives the work of writing, which ends once the lanes have been dropped and all that they took is applied.
    /// It has up to so many batches under way.
    pub fn open(step: &Step, batches: usize) -> (Lanes, impl Future<Output = Result<Vec<()>>>) {
        let max_bytes = step.gateway().host().limit(MAX_WAITING_BYTES.min(room(step)));
        let (entrances, exits): (Vec<_>, Vec<_>) = (0..LANES).map(|_| unbounded_channel()).unzip();
        let writers = Vec::from_iter(exits.into_iter().map(|lane| write_lane(step, lane, batches / LANES)));
        (Lanes { entrances, room: Arc::new(Semaphore::new(max_bytes)), max_bytes }, try_join_all(writers))
    }

    /// Waits while they are full.
    pub async fn send(&self, Dealt(by_lane): Dealt) -> Result<()> {
        for (lane, writes) in self.entrances.iter().zip(by_lane) {
            let bytes: usize = writes.iter().map(|(write, _)| 2 * size_of::<Write>() + write.action.bytes()).sum();
            let permit = self.room.clone().acquire_many_owned(bytes.min(self.max_bytes) as u32).await;
            lane.send((writes, permit.expect("it is never closed"))).map_err(|_| Failure::panic())?;
        }
        Ok(())
    }
}

async fn write_lane(step: &Step, mut lane: UnboundedReceiver<Waiting>, at_once: usize) -> Result<()> {
    let mut waiting = Vec::new();
    while lane.recv_many(&mut waiting, usize::MAX).await > 0 {
        let mut writes = Vec::new();
        waiting.iter_mut().for_each(|(more, _)| writes.append(more));
        step.applier(Source::Backup).apply(Applier::batches(writes, None), at_once).await?;
        waiting.clear();
    }
    Ok(())
}
