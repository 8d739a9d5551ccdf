//! Finds the addresses of peers' names.
//!
//! A lookup cannot be cancelled, and takes 5 to 20 s while name servers are silent. So each name has at most one under
//! way, on a thread that nothing else needs, and what it finds is kept for the next attempt to connect.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// Once a lookup has taken this long, the answer before it is used. Names move, so it is never preferred.
const TIMEOUT: Duration = Duration::from_millis(250);

type LookUp = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

pub(super) struct Names {
    look_up: Arc<LookUp>,
    known: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// When the lookup that is under way began.
    asked_at: Option<Instant>,
    /// The last answer. It outlasts a failure, which may be the name server's.
    addresses: Vec<IpAddr>,
    failure: String,
}

impl Default for Names {
    fn default() -> Names {
        Names::asking(|name| Ok((name, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
    }
}

impl Names {
    fn asking(look_up: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Names {
        Names { look_up: Arc::new(look_up), known: Mutex::default() }
    }

    /// Where `host:port` is. The lookup goes on if this is dropped.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
        let (host, port) = parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "expected host:port"))?;

        let (mut name, asked_at) = self.ask(host)?;
        let _ = timeout_at(asked_at + TIMEOUT, name.wait_for(|name| name.asked_at != Some(asked_at))).await;
        let name = name.wait_for(|name| name.asked_at != Some(asked_at) || !name.addresses.is_empty()).await;
        let name = name.map_err(io::Error::other)?;
        if name.addresses.is_empty() {
            return Err(io::Error::other(name.failure.clone()));
        }
        Ok(name.addresses.iter().map(|&ip| SocketAddr::new(ip, port)).collect())
    }

    /// Starts a lookup, unless one is under way, and tells when it began.
    fn ask(&self, host: &str) -> io::Result<(watch::Receiver<Name>, Instant)> {
        let mut known = self.known.lock();
        let name = known.entry(host.into()).or_default();
        if let Some(asked_at) = name.borrow().asked_at {
            return Ok((name.subscribe(), asked_at));
        }
        let asked_at = Instant::now();
        name.send_modify(|name| name.asked_at = Some(asked_at));
        let (look_up, host, answered) = (self.look_up.clone(), host.to_owned(), name.clone());
        let started = thread::Builder::new().name("lookup".into()).spawn(move || {
            super::pinning::unpin();
            let answer = look_up(&host);
            answered.send_modify(|name| {
                name.asked_at = None;
                match answer {
                    Ok(addresses) => name.addresses = addresses,
                    Err(error) => name.failure = error.to_string(),
                }
            });
        });
        started.inspect_err(|_| name.send_modify(|name| name.asked_at = None))?;
        Ok((name.subscribe(), asked_at))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    /// A name server that answers only when the test has it do so, and the count of what it has been asked.
    fn names() -> (Names, mpsc::Sender<io::Result<Vec<IpAddr>>>, Arc<AtomicUsize>) {
        let (answer, answers) = mpsc::channel();
        let (answers, lookups) = (Mutex::new(answers), Arc::new(AtomicUsize::new(0)));
        let counted = lookups.clone();
        let look_up = move |_: &str| {
            counted.fetch_add(1, SeqCst);
            answers.lock().recv().map_err(io::Error::other)?
        };
        (Names::asking(look_up), answer, lookups)
    }

    async fn lookup_ends(names: &Names) {
        let mut name = names.known.lock()["b1"].subscribe();
        name.wait_for(|name| name.asked_at.is_none()).await.unwrap();
    }

    fn at(last: u8) -> IpAddr {
        IpAddr::from([10, 0, 0, last])
    }

    #[tokio::test]
    async fn attempts_that_give_up_share_one_lookup_and_the_next_has_its_answer() {
        let (names, answer, lookups) = names();
        for port in 1..100 {
            assert!(names.resolve(&format!("b1:{port}")).now_or_never().is_none());
        }
        answer.send(Ok(vec![at(1)])).unwrap();
        lookup_ends(&names).await;
        assert_eq!(lookups.load(SeqCst), 1);
        assert_eq!(names.resolve("b1:9300").await.unwrap(), [SocketAddr::new(at(1), 9300)]);
    }

    #[tokio::test]
    async fn an_answer_outlasts_a_failure_but_not_another_answer() {
        let (names, answer, _) = names();
        let failure = || Err(io::Error::other("no name server"));
        answer.send(failure()).unwrap();
        assert_eq!(names.resolve("b1:1").await.unwrap_err().to_string(), "no name server");
        for (said, expected) in [(Ok(vec![at(1)]), 1), (failure(), 1), (Ok(vec![at(2)]), 2)] {
            names.ask("b1").unwrap();
            answer.send(said).unwrap();
            lookup_ends(&names).await;
            assert_eq!(names.resolve("b1:1").await.unwrap(), [SocketAddr::new(at(expected), 1)]);
        }
    }
}
