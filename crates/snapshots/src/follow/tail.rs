//! Reads a stream's segments as they appear, ahead of their replay.

use crate::format::*;
use crate::store::Store;
use epochal_dsl::failure::Result;
use epochal_model::Epoch;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// From one look for the next segment to the next look.
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// So many are read ahead, and may share one sync point.
pub const MAX_SEGMENTS: usize = 32;

pub struct Tail {
    store: Store,
    stream: String,
    /// The epoch that the first of them follows.
    after: Epoch,
    segments: VecDeque<Arc<Segment>>,
    next_look: Instant,
    /// Whether its last look has found nothing.
    is_at_end: bool,
}

impl Tail {
    pub fn new(store: Store) -> Tail {
        let (stream, after, segments, is_at_end) = Default::default();
        Tail { store, stream, after, segments, next_look: Instant::now(), is_at_end }
    }

    /// Forgets the segments up to an epoch.
    pub fn seek(&mut self, stream: &str, after: Epoch) {
        self.segments.retain(|segment| segment.after >= after);
        if self.stream != stream || self.segments.front().is_some_and(|first| first.after != after) {
            (self.stream, self.segments) = (stream.into(), VecDeque::new());
        }
        self.after = after;
    }

    /// Those that it has read.
    pub fn segments(&self) -> &VecDeque<Arc<Segment>> {
        &self.segments
    }

    pub fn is_at_end(&self) -> bool {
        self.is_at_end
    }

    fn end(&self) -> Epoch {
        self.segments.back().map_or(self.after, |last| last.epoch)
    }

    /// Looks once for one more, and may pass one over while the store is away. It bears being dropped.
    pub async fn look(&mut self) -> Result<()> {
        sleep_until(self.next_look).await;
        let began = Instant::now();
        let found = self.store.peek(&segment_path(&self.stream, self.end())).await?;
        self.next_look = if found.is_some() { began } else { began + BETWEEN_LOOKS };
        self.add(found)
    }

    /// The same, but if it finds none, there is none.
    pub async fn look_closely(&mut self) -> Result<()> {
        let found = self.store.root(&segment_path(&self.stream, self.end())).await?;
        self.add(found)
    }

    /// Those up to an epoch, which have been seen before.
    pub async fn through(&mut self, epoch: Epoch) -> Result<Vec<Arc<Segment>>> {
        while self.end() < epoch {
            let found = self.store.required(&segment_path(&self.stream, self.end())).await?;
            self.add(Some(found))?;
        }
        let wanted = Vec::from_iter(self.segments.iter().take_while(|it| it.epoch <= epoch).cloned());
        match wanted.last() {
            Some(last) if last.epoch == epoch => Ok(wanted),
            _ => Err(self.store.damaged(&segment_path(&self.stream, self.after), "has been replaced by another")),
        }
    }

    /// For the time in which earlier ones are written. A failure is met again by whoever needs that segment.
    pub async fn read_ahead(&mut self) -> Infallible {
        while self.segments.len() < 2 * MAX_SEGMENTS && self.look().await.is_ok() {}
        pending().await
    }

    fn add(&mut self, found: Option<Segment>) -> Result<()> {
        let after = self.end();
        if found.as_ref().is_some_and(|it| it.after != after || it.epoch <= after || it.for_followers.is_none()) {
            return Err(self
                .store
                .damaged(&segment_path(&self.stream, after), "is not one that can be followed there"));
        }
        self.is_at_end = found.is_none();
        self.segments.extend(found.map(Arc::new));
        Ok(())
    }
}
