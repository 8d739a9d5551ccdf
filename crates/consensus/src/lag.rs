//! How long a peer takes to answer. An envelope is answered as it arrives, so this is the link's time and not a disk's.

use std::collections::VecDeque;
use std::task::{Context, Poll, ready};

use epochal_platform::rpc::{Call, Error};
use futures::FutureExt;

use crate::wire::Envelope;

/// All times are in ticks, so that a pause of our own is not held against the peer.
#[derive(Default)]
pub struct Lag {
    /// The first envelope of each tick, until it is answered.
    calls: VecDeque<(u64, Call<Envelope>)>,
    /// When the first was sent of those that have failed since the last answer.
    failing_since: Option<u64>,
    last_round_trip: u64,
    pub answered_at: Option<u64>,
    /// Whether no connection could be made, since the last answer.
    pub is_gone: bool,
}

impl Lag {
    pub fn time(&mut self, call: Call<Envelope>, now: u64) {
        if self.calls.back().is_none_or(|&(sent, _)| sent < now) {
            self.calls.push_back((now, call));
        }
    }

    /// Collects the answers that have come. It is ready only with a failure that is news.
    pub fn poll_failure(&mut self, now: u64, context: &mut Context<'_>) -> Poll<()> {
        while let Some((sent, call)) = self.calls.front_mut() {
            let (answer, sent) = (ready!(call.poll_unpin(context)), *sent);
            self.calls.pop_front();
            let before = (self.failing_since, self.is_gone);
            match answer {
                Ok(()) => {
                    (self.failing_since, self.is_gone) = (None, false);
                    (self.last_round_trip, self.answered_at) = (now - sent, Some(now));
                }
                Err(error) => {
                    self.failing_since = self.failing_since.or(Some(sent));
                    self.is_gone |= matches!(error, Error::NotSent(_));
                    if before != (self.failing_since, self.is_gone) {
                        return Poll::Ready(());
                    }
                }
            }
        }
        Poll::Pending
    }

    pub fn ticks(&self, now: u64) -> u64 {
        let unanswered_since = self.failing_since.or(self.calls.front().map(|&(sent, _)| sent));
        self.last_round_trip.max(unanswered_since.map_or(0, |sent| now - sent))
    }
}
