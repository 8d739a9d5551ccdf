//! What clients do during a random run.
//!
//! Simulated requests cost real time and idle seconds cost little, so clients doze, and are stirred into a burst of
//! calls at the moments when a fault begins or ends. That is where the races are.

use crate::client::{DEFAULT_TIMEOUT, key};
use crate::history::{Answer, Lookup, Question};
use crate::listing::{Edit, Item, Listing};
use crate::migration::keep_migrating;
use crate::regrouping::keep_regrouping;
use crate::repartitioning::keep_repartitioning;
use crate::splits::keep_placing;
use crate::{Client, Simulation};
use epochal_gateway::Pin;
use epochal_model::{Error, ErrorKind};
use futures::future::{join, join_all, join5};
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::timeout;

/// The seconds for which a pin is kept: some expire during a run, and some outlast it.
const KEEP_ALIVES: [u64; 3] = [6, 30, 3600];
const MAX_PINS: usize = 3;

pub(crate) struct Workload<'a> {
    simulation: &'a Simulation,
    stirred: Notify,
    finished: Cell<bool>,
    pins: RefCell<Vec<Pin>>,
    /// The name of the index that comes and goes.
    side_index: RefCell<String>,
}

impl<'a> Workload<'a> {
    pub fn new(simulation: &'a Simulation) -> Workload<'a> {
        Workload {
            simulation,
            stirred: Default::default(),
            finished: Default::default(),
            pins: Default::default(),
            side_index: RefCell::new("side".into()),
        }
    }

    pub fn stir(&self) {
        self.stirred.notify_waiters();
    }

    pub fn finish(&self) {
        self.finished.set(true);
        self.stir();
    }

    pub async fn run(&self) {
        let dice = &self.simulation.dice;
        // Those who only read are not held up behind a write that cannot be made.
        let roles = [vec![true; dice.within(3..6)], vec![false; 3]].concat();
        join5(
            join_all(roles.into_iter().map(|writes| self.keep_busy(writes))),
            self.cycle_side_index(),
            keep_migrating(self.simulation, self),
            keep_placing(self.simulation, self),
            join(keep_regrouping(self.simulation, self), keep_repartitioning(self.simulation, self)),
        )
        .await;
    }

    /// Tells whether to carry on.
    pub async fn doze(&self) -> bool {
        if !self.finished.get() {
            let _ = timeout(self.simulation.dice.millis(0..8000), self.stirred.notified()).await;
        }
        !self.finished.get()
    }

    pub fn gateway(&self) -> usize {
        *self.simulation.dice.pick(&self.simulation.cluster.shape.gateways())
    }

    async fn keep_busy(&self, writes: bool) {
        let dice = &self.simulation.dice;
        let mut client = self.simulation.client();
        while self.doze().await {
            for _ in 0..dice.within(1..if writes { 5 } else { 8 }) {
                dice.pause(0..15).await;
                client.timeout = match dice.within(0..10) {
                    0..2 => dice.millis(50..1500),
                    2 => dice.millis(5000..60_000),
                    _ => DEFAULT_TIMEOUT,
                };
                // Whatever comes of a call is in the history.
                let _ = match dice.within(if writes { 0..20 } else { 14..20 }) {
                    0..13 => self.write(&mut client).await,
                    13 => self.open_or_close_pin(&mut client).await,
                    14..16 => client.read(self.gateway()).await.map(drop),
                    16..19 => client.read_in_session(self.gateway()).await.map(drop),
                    _ => self.read_pinned(&mut client).await,
                };
            }
        }
    }

    async fn write(&self, client: &mut Client<'_>) -> Result<(), Error> {
        let dice = &self.simulation.dice;
        let request = client.compose(|request| {
            request.key = key(request.number, request.number).filter(|_| dice.one_in(2));
            if dice.one_in(6) {
                let item =
                    Item { id: Some("passer-by".into()), edit: Edit::Index(client.draw_listing()), if_seq: None };
                request.aside = Some((self.side_index.borrow().clone(), item));
            }
        });
        let mut result = client.send(self.gateway(), &request).await;
        if request.key.is_some() {
            for _ in 0..3 {
                if result.is_err() || dice.one_in(8) {
                    result = client.send(self.gateway(), &request).await;
                }
            }
            if result.is_ok() && dice.one_in(16) {
                let other = client.compose(|it| (it.key, it.misuses_key) = (key(request.number, it.number), true));
                result = client.send(self.gateway(), &other).await;
            }
        }
        // Reading at once, and likely elsewhere, is the hardest test of freshness.
        if result.is_ok() && dice.one_in(3) {
            client.read(self.gateway()).await?;
        }
        result.map(drop)
    }

    async fn open_or_close_pin(&self, client: &mut Client<'_>) -> Result<(), Error> {
        if self.pins.borrow().len() < MAX_PINS {
            let keep_alive = Duration::from_secs(*self.simulation.dice.pick(&KEEP_ALIVES));
            let pin = client.open_pin(self.gateway(), keep_alive).await?;
            self.pins.borrow_mut().push(pin);
            return Ok(());
        }
        let pin = self.pins.borrow_mut().swap_remove(self.simulation.dice.within(0..MAX_PINS));
        client.ask(self.gateway(), Question::ClosePin(pin)).await?;
        client.read_pinned(self.gateway(), pin).await.map(drop)
    }

    async fn read_pinned(&self, client: &mut Client<'_>) -> Result<(), Error> {
        let pin = self.pins.borrow().get(self.simulation.dice.within(0..MAX_PINS)).copied();
        match pin {
            Some(pin) => client.read_pinned(self.gateway(), pin).await.map(drop),
            None => Ok(()),
        }
    }

    /// One client owns the side index, so it knows what each step must bring, and checks that as it goes.
    async fn cycle_side_index(&self) {
        let mut client = self.simulation.client();
        for round in 0.. {
            match self.live_side_index(&mut client).await {
                _ if self.finished.get() => return,
                Ok(()) => {}
                // A step may yet take effect, so nothing more can be said about that name.
                Err(_) => *self.side_index.borrow_mut() = format!("side-{round}"),
            }
        }
    }

    async fn live_side_index(&self, client: &mut Client<'_>) -> Result<(), Error> {
        let name = self.side_index.borrow().clone();
        let id = String::from("resident");
        let look = async |client: &mut Client<'_>| {
            let lookup = Lookup { index: name.clone(), ids: vec![id.clone()], search: None };
            let read = client.look_up(self.gateway(), lookup, None, None).await?;
            Ok::<_, Error>(read.value.documents[0].as_ref().map(|document| Listing::parse(&document.source)))
        };

        self.doze().await;
        unless_unreachable(client.ask(self.gateway(), Question::CreateIndex(name.clone(), 2)).await)?.expect("create");
        assert_eq!(unless_unreachable(look(client).await)?, Ok(None), "a new index must be there, and empty");

        let listing = client.draw_listing();
        let item = Item { id: Some(id.clone()), edit: Edit::Create(listing.clone()), if_seq: None };
        let request = client.compose(|request| request.aside = Some((name.clone(), item)));
        if let Answer::Written(outcomes) = client.ask(self.gateway(), Question::Write(request)).await? {
            assert!(outcomes.last().is_some_and(|it| it.result.is_ok()), "a new index must take a write: {outcomes:?}");
        }
        self.doze().await;
        assert_eq!(unless_unreachable(look(client).await)?, Ok(Some(listing)), "an index must keep its documents");

        unless_unreachable(client.ask(self.gateway(), Question::DeleteIndex(name.clone())).await)?.expect("delete");
        let gone = unless_unreachable(look(client).await)?;
        assert_eq!(gone, Err(ErrorKind::IndexNotFound), "a deleted index must be gone");
        self.doze().await;
        Ok(())
    }
}

/// Whether only a fault, or too short a timeout, can explain an error.
pub(crate) fn is_failure(error: &Error) -> bool {
    use ErrorKind::{DisksFull, OutcomeUnknown, TimedOut, Unavailable};
    matches!(error.kind, Unavailable | TimedOut | OutcomeUnknown | DisksFull)
}

/// Sets apart the errors that faults can explain.
pub(crate) fn unless_unreachable<T>(result: Result<T, Error>) -> Result<Result<T, ErrorKind>, Error> {
    match result {
        Err(error) if is_failure(&error) => Err(error),
        result => Ok(result.map_err(|error| error.kind)),
    }
}
