//! Reads a stream's segments as they appear, ahead of their replay.

use super::files::Files;
use super::home::ADVICE;
use crate::format::*;
use crate::store::{Store, Streams, fault, is_damage};
use epochal_dsl::failure::Result;
use epochal_model::Epoch;
use futures::future::join;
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
/// After so long without a segment, a stream may have ended. An idle source saves one sooner.
pub const SILENCE: Duration = Duration::from_secs(7);

/// What the repository has beyond the segments that have been read.
pub enum Outlook {
    /// The next one, which has now been read too.
    More,
    /// The same, but it has appeared only now, so that the log ended just before it.
    Growth,
    /// Nothing.
    End,
    /// A snapshot from after a segment that is missing or damaged.
    Snapshot(Beacon),
    /// A later part of the log, and as yet no snapshot that leads there. This says so.
    Gap(String),
}

pub struct Tail {
    store: Store,
    stream: String,
    /// The epoch that the first of them follows.
    after: Epoch,
    segments: VecDeque<Arc<Segment>>,
    next_look: Instant,
    last_look: Instant,
    /// Whether its last look has found nothing.
    is_at_end: bool,
    /// When it has last seen a segment appear.
    grew: Option<Instant>,
}

impl Tail {
    pub fn new(store: Store) -> Tail {
        let (stream, after, segments, is_at_end, grew) = Default::default();
        Tail { store, stream, after, segments, next_look: Instant::now(), last_look: Instant::now(), is_at_end, grew }
    }

    /// Forgets the segments up to an epoch.
    pub fn seek(&mut self, stream: &str, after: Epoch) {
        self.segments.retain(|segment| segment.after >= after);
        if self.stream != stream || self.segments.front().is_some_and(|first| first.after != after) {
            (self.stream, self.segments, self.is_at_end, self.grew) = (stream.into(), VecDeque::new(), false, None);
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

    /// The epoch that the next segment to be read follows.
    pub fn end(&self) -> Epoch {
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

    /// The only test of whether it is at the repository's end, since a missing segment may as well be a hole. A failure tells nothing.
    pub async fn outlook(&mut self, source: u64, loaded: Epoch) -> Result<Outlook> {
        if self.has_next().await? {
            return Ok(Outlook::More);
        }
        let (end, path) = (self.end(), beacon_path(source));
        let mut beyond = self.store.streams_from(&self.stream, end).await?;
        // While its own stream grows, another is that of a copy of the source.
        let is_growing = self.grew.is_some_and(|it| it.elapsed() < SILENCE);
        beyond.retain(|stream, _| *stream == self.stream || !is_growing && is_stream_of(stream, source));
        let beacon = self.store.sound_root::<Beacon>(&path).await?;
        // The log had passed all that they name. So a segment that is still missing will never come.
        Ok(if self.has_next().await? {
            Outlook::Growth
        } else if let Some(beacon) = beacon.filter(|it| it.epoch > end.max(loaded)) {
            Outlook::Snapshot(beacon)
        } else if let Some(stream) = self.sequel_in_doubt(&beyond).await? {
            // To take it could give a copy's writes, and to leave it could lose the source's.
            let reason = format!(
                "has a log after epoch {end}, in [log/{stream}], that may be a copy's. {ADVICE}. If that is lost, restore the last \
                 epoch into a new cluster. If the log is a copy's, remove its files from that epoch on"
            );
            return Err(fault(&self.store.name, reason));
        } else if beyond.contains_key(&self.stream) {
            let path = segment_path(&self.stream, end);
            Outlook::Gap(format!("[{path}] is missing or damaged, so it waits for the source's next snapshot"))
        } else if !beyond.is_empty() {
            Outlook::Gap(format!(
                "the log ends at epoch {end}, and begins anew, so it waits for the source's next snapshot"
            ))
        } else {
            Outlook::End
        })
    }

    /// A stream that goes on from its end or later, and was last written by a cluster that may be a copy of the source.
    async fn sequel_in_doubt<'a>(&self, beyond: &'a Streams) -> Result<Option<&'a String>> {
        for (stream, segments) in beyond.iter().filter(|(_, segments)| segments.first() >= Some(&self.end())) {
            // The very last may be damaged.
            for &after in segments.iter().rev() {
                match self.store.sound_segment(stream, after).await? {
                    Some(last) if last.is_in_doubt => return Ok(Some(stream)),
                    Some(_) => break,
                    None => {}
                }
            }
        }
        Ok(None)
    }

    async fn has_next(&mut self) -> Result<bool> {
        match self.look_closely().await {
            Err(failure) if is_damage(&failure) => Ok(false),
            looked => looked.map(|()| !self.is_at_end),
        }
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
    pub async fn read_ahead(&mut self, files: &mut Files, room: usize) -> Infallible {
        loop {
            let known = Vec::from_iter(self.segments.iter().cloned());
            let look = async {
                while self.segments.len() == known.len() {
                    if known.len() >= 2 * MAX_SEGMENTS || self.look().await.is_err() {
                        return false;
                    }
                }
                true
            };
            if !matches!(join(look, files.fetch(&known, room)).await, (true, Ok(()))) {
                break;
            }
        }
        pending().await
    }

    fn add(&mut self, found: Option<Segment>) -> Result<()> {
        let after = self.end();
        if found.as_ref().is_some_and(|it| it.is_in_doubt) {
            let how = format!("may be that of a copy of the source. {ADVICE}");
            return Err(self.store.damaged(&segment_path(&self.stream, after), how));
        } else if found.as_ref().is_some_and(|it| it.after != after || it.epoch <= after || it.for_followers.is_none())
        {
            return Err(self
                .store
                .damaged(&segment_path(&self.stream, after), "is not one that can be followed there"));
        }
        if self.is_at_end && found.is_some() && self.last_look.elapsed() < SILENCE {
            self.grew = Some(Instant::now());
        }
        (self.is_at_end, self.last_look) = (found.is_none(), Instant::now());
        self.segments.extend(found.map(Arc::new));
        Ok(())
    }
}
