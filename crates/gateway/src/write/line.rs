//! Where requests wait that would hold others up, each behind its own kind.

use epochal_model::{Account, Error, ErrorKind, PartitionId};
use epochal_platform::{Share, Shares};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// Costly requests are not among those in hand, so nothing else bounds their number.
const MAX_WAITING: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Line {
    /// Every write waits for all that was sealed before it, so only this many bytes of large requests go on at once.
    Large(usize),
    /// For a client's write that is [sure to fit](super::no_room::Try).
    ToFit,
    /// The same for a reissue, which clients must not be able to keep out.
    ToReissue,
    /// The same for one that waits until nobody else writes, which may be for long.
    ToALull,
    /// For those that their mapping [amplifies](super::dry_run).
    Amplified,
    /// For those of one API key that a partition has put off. A replica gives its next turn to whoever happens to ask, so
    /// only the oldest do.
    Costly(Option<usize>, PartitionId),
}

/// For a request that has waited for too long behind [amplified](Line::Amplified) ones.
pub(super) fn behind_costly_writes() -> Error {
    ErrorKind::Overloaded.because("the replicas are still busy with earlier costly writes")
}

pub(super) struct Lines {
    /// Every request that is in a line, or at its front, has one reference to that.
    fronts: Mutex<BTreeMap<Line, Arc<Semaphore>>>,
    places: Shares,
}

impl Default for Lines {
    fn default() -> Lines {
        Lines { fronts: Mutex::default(), places: Shares::new(MAX_WAITING, usize::MAX) }
    }
}

impl Lines {
    /// Waits until a request of so many bytes is at the front, unless it is not by this time.
    pub async fn enter(&self, line: Line, bytes: usize, by: Instant) -> Option<OwnedSemaphorePermit> {
        let (taken, width) = match line {
            Line::Large(window_bytes) => (bytes.min(window_bytes), window_bytes),
            Line::ToFit | Line::ToReissue | Line::ToALull => (1, 1),
            // The coordinator lets no more amplified ones be under way. A costly one may be waiting for another partition too.
            Line::Amplified | Line::Costly(..) => (1, 2),
        };
        self.fronts.lock().retain(|_, front| Arc::strong_count(front) > 1);
        let front = self.fronts.lock().entry(line).or_insert_with(|| Semaphore::new(width).into()).clone();
        timeout_at(by, front.acquire_many_owned(taken as u32)).await.ok()?.ok()
    }

    /// For a request that has not reached the front in time. Amplified ones keep their places among the large ones while they wait.
    pub fn refusal(&self, line: Line) -> Error {
        let is_full = |line| self.fronts.lock().get(&line).is_some_and(|front| front.available_permits() == 0);
        if line == Line::Amplified || matches!(line, Line::Large(_)) && is_full(Line::Amplified) {
            return behind_costly_writes();
        }
        ErrorKind::Overloaded.because("the replicas are still busy with earlier large writes")
    }

    /// The same as [`Lines::enter`] for a costly request, unless too many wait.
    pub async fn reach_front(&self, of: &Account, partition: PartitionId, by: Instant) -> Option<impl Send> {
        let (line, place) = self.join(of.holder(), partition)?;
        Some((self.enter(line, 0, by).await?, place))
    }

    fn join(&self, holder: Option<usize>, partition: PartitionId) -> Option<(Line, Share<'_>)> {
        Some((Line::Costly(holder, partition), self.places.take(holder, 1)?))
    }
}

#[test]
fn the_lines_are_bounded_and_a_key_leaves_places_for_the_next() {
    let lines = Lines::default();
    let fill = |holder| Vec::from_iter((0..1000).map_while(|number| lines.join(holder, PartitionId(number % 3))));
    assert_eq!([Some(1), Some(2), None].map(fill).map(|places| places.len()), [192, 48, 16]);
    assert_eq!(fill(None).len(), MAX_WAITING);
}

#[tokio::test]
async fn a_large_request_is_told_that_it_waits_behind_costly_ones_only_while_they_fill_their_line() {
    let (lines, by) = (Lines::default(), Instant::now());
    let blames_them = || [Line::Large(1), Line::ToFit].map(|line| lines.refusal(line) == behind_costly_writes());
    let _first = lines.enter(Line::Amplified, 0, by).await.unwrap();
    assert_eq!(blames_them(), [false; 2]);
    let _second = lines.enter(Line::Amplified, 0, by).await.unwrap();
    assert_eq!(blames_them(), [true, false]);
}
