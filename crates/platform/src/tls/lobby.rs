//! Where connections wait until they have shown who they are.
//!
//! Refusing newcomers when it is full would let a stranger lock everybody out, by opening connections and saying
//! nothing. So a newcomer is always let in, and the source with the most waiting loses its oldest.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// For the whole of a wait, so that sending a byte now and then gains nothing.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Bounds how many connections of strangers there are, and how long each lasts.
pub struct Lobby {
    capacity: usize,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    /// Each source's connections, by the order of their arrival. No source is empty.
    sources: BTreeMap<IpAddr, BTreeMap<u64, Arc<Notify>>>,
    count: usize,
    arrivals: u64,
}

/// A connection's place in a [`Lobby`], given up when this is dropped.
pub struct Ticket {
    lobby: Arc<Lobby>,
    source: IpAddr,
    number: u64,
    turned_out: Arc<Notify>,
}

impl Lobby {
    /// With room for this many.
    pub fn new(capacity: usize) -> Arc<Lobby> {
        Arc::new(Lobby { capacity, waiting: Mutex::default() })
    }

    /// Lets a connection in, if need be in place of another.
    pub fn enter(self: &Arc<Lobby>, source: IpAddr) -> Ticket {
        let mut waiting = self.waiting.lock();
        if waiting.count >= self.capacity {
            let oldest =
                waiting.sources.iter().filter_map(|(&source, all)| Some((all.len(), *all.keys().next()?, source)));
            let loser = oldest.max_by_key(|&(count, number, _)| (count, Reverse(number)));
            if let Some(turned_out) = loser.and_then(|(_, number, source)| waiting.remove(source, number)) {
                turned_out.notify_one();
            }
        }
        let number = waiting.arrivals;
        let turned_out = Arc::new(Notify::new());
        waiting.sources.entry(source).or_default().insert(number, turned_out.clone());
        waiting.count += 1;
        waiting.arrivals += 1;
        Ticket { lobby: self.clone(), source, number, turned_out }
    }
}

impl Waiting {
    fn remove(&mut self, source: IpAddr, number: u64) -> Option<Arc<Notify>> {
        let all = self.sources.get_mut(&source)?;
        let removed = all.remove(&number)?;
        if all.is_empty() {
            self.sources.remove(&source);
        }
        self.count -= 1;
        Some(removed)
    }
}

impl Ticket {
    /// Runs `work`, or drops it if the connection must make room or has waited too long.
    pub async fn unless_turned_out<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let turned_out = async {
            let is_late = tokio::time::timeout(TIMEOUT, self.turned_out.notified()).await.is_err();
            // Whoever takes the ticket off the list has the say. The notice of that may just have missed the timeout.
            if is_late && !self.leave() {
                self.turned_out.notified().await;
            }
        };
        tokio::select! {
            biased;
            () = turned_out => None,
            outcome = work => Some(outcome),
        }
    }

    /// Frees the place of a connection that has shown who it is, and lifts its time limit. It is too late for that,
    /// and so false, if the connection has just been turned out.
    pub fn leave(&self) -> bool {
        self.lobby.waiting.lock().remove(self.source, self.number).is_some()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep;

    async fn lasts(ticket: &Ticket, time: Duration) -> bool {
        ticket.unless_turned_out(sleep(time)).await.is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_turns_out_only_its_own() {
        let lobby = Lobby::new(3);
        let friend = lobby.enter([10, 0, 0, 1].into());
        let flood: Vec<Ticket> = (0..100).map(|_| lobby.enter([10, 0, 0, 2].into())).collect();
        assert!(lasts(&friend, TIMEOUT / 2).await);
        for (place, ticket) in flood.iter().enumerate() {
            assert_eq!(lasts(ticket, TIMEOUT / 2).await, place >= 98);
        }
        drop((friend, flood));
        assert!(lobby.waiting.lock().sources.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stranger_has_a_time_limit() {
        let lobby = Lobby::new(2);
        let [known, stranger] = [(); 2].map(|()| lobby.enter([10, 0, 0, 1].into()));
        assert!(known.leave());
        assert!(lasts(&known, 100 * TIMEOUT).await);
        assert!(!lasts(&stranger, 2 * TIMEOUT).await);
    }
}
