//! Who gets a gateway's connections.
//!
//! Half of them are *lasting*, and may stay open. A quarter are *brief*, and serve one request each, so that idle
//! clients shut nobody out. The keys share both kinds. The last quarter is nobody's: it is for connections that have
//! yet to show a key, for probes, and for the operator.

use crate::access::{Caller, KeyId, Right};
use epochal_dsl::failure::Result;
use epochal_gateway::Work;
use epochal_model::{ErrorKind, Quota};
use epochal_platform::tls::{Lobby, Ticket};
use epochal_platform::{Share, Shares};
use parking_lot::Mutex;
use std::{net::IpAddr, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// About what an open connection holds.
const CONNECTION_BYTES: usize = 64 << 10;
/// Connections that have shown no key yet. They also get no more than a quarter of all.
const MAX_STRANGERS: usize = 1024;
/// Long, because a write that crosses the closing of its connection has an unknown outcome.
const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);
const BRIEF_IDLE_LIMIT: Duration = Duration::from_secs(5);

/// All of a gateway's connections.
pub struct Connections {
    all: Arc<Semaphore>,
    lasting: Shares,
    brief: Shares,
    lobby: Arc<Lobby>,
}

/// One connection.
pub struct Visit<'a> {
    connections: &'a Connections,
    /// Its place in the lobby, on a gateway that asks for keys.
    ticket: Option<&'a Ticket>,
    standing: Mutex<Standing<'a>>,
}

enum Standing<'a> {
    /// No request of it has asked for a place.
    New,
    Lasting {
        _share: Share<'a>,
    },
    /// It is closed after the request in hand, and has a share unless it did without.
    Closing {
        _share: Option<Share<'a>>,
    },
}

impl Connections {
    /// For a node with so much memory, whose clients have so many keys.
    pub fn new(memory: usize, keys: usize) -> Connections {
        let all = Quota::Connections.of(memory) / CONNECTION_BYTES;
        Connections {
            all: Arc::new(Semaphore::new(all)),
            lasting: Shares::new(all / 2, keys),
            brief: Shares::new(all / 4, keys),
            lobby: Lobby::new(MAX_STRANGERS.min(all / 4)),
        }
    }

    /// Waits until one more can be accepted.
    pub async fn room(&self) -> OwnedSemaphorePermit {
        self.all.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Puts a connection among those that have yet to show a key.
    pub fn enter_lobby(&self, client: IpAddr) -> Ticket {
        self.lobby.enter(client)
    }

    /// A connection that is in the lobby until it has shown a key and been given a place.
    pub fn visit_with_ticket<'a>(&'a self, ticket: &'a Ticket) -> Visit<'a> {
        Visit { connections: self, ticket: Some(ticket), standing: Mutex::new(Standing::New) }
    }

    /// A connection to a gateway that has no keys. It may be opened long before its first request.
    pub fn visit_without_key(&self) -> Visit<'_> {
        let standing = self.lasting.take(KeyId::ANYONE, 1).map_or(Standing::New, |_share| Standing::Lasting { _share });
        Visit { connections: self, ticket: None, standing: Mutex::new(standing) }
    }
}

impl Visit<'_> {
    /// How long to wait for the head of each request.
    pub fn idle_limit(&self) -> Duration {
        if self.may_stay_open() { IDLE_LIMIT } else { BRIEF_IDLE_LIMIT }
    }

    /// Whether it may carry another request. The lobby has its own bounds for those that wait there.
    pub fn may_stay_open(&self) -> bool {
        match *self.standing.lock() {
            Standing::New => self.ticket.is_some(),
            Standing::Lasting { .. } => true,
            Standing::Closing { .. } => false,
        }
    }

    /// Counts the connection against the key of its first request, or refuses that request.
    ///
    /// Only searches and writes are refused for want of a place. Anything else does without: an admin's for as long as
    /// it takes, and another's from the lobby, where it cannot linger.
    pub fn seat(&self, caller: Caller, work: Option<Work>) -> Result<()> {
        let mut standing = self.standing.lock();
        if !matches!(*standing, Standing::New) {
            return Ok(());
        }
        *standing = Standing::Closing { _share: None };
        // One without a ticket has had its chance of a lasting place, and its idle limit is already set.
        let lasting = self.ticket.and_then(|_| self.connections.lasting.take(caller.key, 1));
        let seated = match lasting {
            Some(_share) => Standing::Lasting { _share },
            None => match self.connections.brief.take(caller.key, 1) {
                Some(share) => Standing::Closing { _share: Some(share) },
                None if work.is_some() => {
                    let reason = "this client has its whole share of this gateway's connections; use fewer";
                    return Err(ErrorKind::Overloaded.because(reason).into());
                }
                None if caller.right == Right::Admin => Standing::Closing { _share: None },
                None => return Ok(()),
            },
        };
        // Work that began now would be cut off, with its outcome unknown.
        if self.ticket.is_some_and(|ticket| !ticket.leave()) {
            return Err(ErrorKind::Overloaded.because("too many connections have yet to show a key").into());
        }
        *standing = seated;
        Ok(())
    }
}
