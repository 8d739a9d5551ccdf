//! Shares the replicas out among the reads that a gateway has taken on.
//!
//! Every read starts as a *short* one. One that sends a large step, or very many, becomes *long*: it gives its turn to
//! the next read, and from then on its steps take turns with those of other long reads, and run aside at the replicas.
//! So however many expensive searches there are, only a few of their steps are ahead of a cheap one.

use crate::admission::Ticket;
use epochal_model::{Error, ErrorKind};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

const MAX_LONG_READS: usize = 64;
const MAX_LONG_STEPS: usize = 4;
/// In ordinary steps, each of which takes up to about a millisecond.
const EFFORT_OF_A_SHORT_READ: u32 = 256;

pub(crate) struct Turns {
    long_reads: Arc<Semaphore>,
    long_steps: Semaphore,
}

/// What one read has of the gateway, until this is dropped.
pub(crate) struct ReadPermit {
    turns: Arc<Turns>,
    held: Mutex<Held>,
}

struct Held {
    /// Among the long reads, until it has finished.
    place: Option<OwnedSemaphorePermit>,
    /// `None` once the read is long, since its slowness then says nothing of the cluster.
    ticket: Option<Ticket>,
    effort: u32,
}

impl Turns {
    pub fn new() -> Arc<Turns> {
        Arc::new(Turns {
            long_reads: Arc::new(Semaphore::new(MAX_LONG_READS)),
            long_steps: Semaphore::new(MAX_LONG_STEPS),
        })
    }

    pub fn long_reads(&self) -> usize {
        MAX_LONG_READS - self.long_reads.available_permits()
    }

    pub async fn take(self: &Arc<Self>, mut ticket: Ticket) -> Result<ReadPermit, Error> {
        ticket.take_turn().await?;
        let held = Held { place: None, ticket: Some(ticket), effort: 0 };
        Ok(ReadPermit { turns: self.clone(), held: Mutex::new(held) })
    }
}

impl ReadPermit {
    /// Waits until a step may be sent. That of a long read gets a permit, to hold until it is answered.
    pub async fn step(&self, effort: u32) -> Result<Option<SemaphorePermit<'_>>, Error> {
        {
            let mut held = self.held.lock();
            held.effort = held.effort.saturating_add(effort);
            if held.ticket.is_some() {
                if held.effort <= EFFORT_OF_A_SHORT_READ {
                    return Ok(None);
                }
                let Ok(place) = self.turns.long_reads.clone().try_acquire_owned() else {
                    let reason = format!("{MAX_LONG_READS} very expensive reads are under way at this gateway");
                    return Err(ErrorKind::Overloaded.because(reason));
                };
                held.place = Some(place);
                held.ticket = None;
            }
        }
        Ok(self.turns.long_steps.acquire().await.ok())
    }

    /// Takes note that a group has refused a step.
    pub fn note_refusal(&self, by_most: bool) {
        if let Some(ticket) = &mut self.held.lock().ticket {
            ticket.note_refusal(by_most);
        }
    }

    /// Lets the next read have the turn, and counts this one as work that got done, unless a group refused it.
    pub fn finish(&self) {
        let mut held = self.held.lock();
        held.place = None;
        if let Some(ticket) = held.ticket.take() {
            ticket.finish();
        }
    }
}

#[cfg(test)]
const MIN_SHORT_READS: usize = 96;

#[test]
fn expensive_reads_make_way_for_cheap_ones() {
    use crate::admission::{Admission, Work};
    use futures::FutureExt;

    epochal_platform::sim::World::run(0, |world| {
        tokio::task::unconstrained(async move {
            let host = world.machine("gateway").boot();
            let admission = Admission::new(&host);
            let turns = Turns::new();
            let take = || turns.take(admission.enter(Work::Read).unwrap()).now_or_never()?.ok();
            let reads: Vec<ReadPermit> = std::iter::from_fn(take).collect();
            assert_eq!(reads.len(), MIN_SHORT_READS);

            for _ in 0..EFFORT_OF_A_SHORT_READ {
                assert!(reads[0].step(1).await.unwrap().is_none());
            }
            assert!(reads[0].step(1).await.unwrap().is_some());
            let steps: Vec<_> =
                reads[1..MAX_LONG_READS].iter().filter_map(|read| read.step(1000).now_or_never()).collect();
            assert_eq!(steps.len(), MAX_LONG_STEPS);
            assert_eq!(reads[MAX_LONG_READS].step(1000).await.unwrap_err().kind, ErrorKind::Overloaded);

            let cheap: Vec<ReadPermit> = std::iter::from_fn(take).collect();
            assert_eq!(cheap.len(), MAX_LONG_READS);
            assert!(matches!(cheap[0].step(1).now_or_never(), Some(Ok(None))));
        })
    });
}

#[test]
fn turns_follow_the_rate_at_which_reads_finish_as_far_as_memory_allows() {
    use crate::admission::{Admission, MEMORY_FOR_A_TURN, Work};
    use futures::FutureExt;
    use std::time::Duration;

    epochal_platform::sim::World::run(0, |world| {
        tokio::task::unconstrained(async move {
            let admission = Admission::new(&world.machine("gateway").boot().with_memory(500 * MEMORY_FOR_A_TURN));
            let turns = Turns::new();
            let take = || turns.take(admission.enter(Work::Read).unwrap()).now_or_never()?.ok();
            for (millis, expected) in [(10, 500), (80, MIN_SHORT_READS)] {
                for _ in 0..100 {
                    let reads = Vec::from_iter(std::iter::from_fn(take));
                    tokio::time::sleep(Duration::from_millis(millis)).await;
                    reads.iter().for_each(ReadPermit::finish);
                }
                assert_eq!(Vec::from_iter(std::iter::from_fn(take)).len(), expected);
                assert_eq!((admission.load(Work::Read), turns.long_reads()), ((0, 0, false), 0));
            }
        })
    });
}
