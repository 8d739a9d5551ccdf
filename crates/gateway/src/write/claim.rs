//! Settles the race between a request, which wants to say "never applied", and its batch, which wants to propose it.

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub(crate) struct Claim(watch::Sender<State>);

#[derive(Default)]
struct State {
    holder: Option<Holder>,
    has_found_no_room: bool,
    is_put_off: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Holder {
    /// A proposal that applies the request may be sealed.
    Batch,
    /// None ever will be.
    Request,
}

impl Claim {
    /// Whether the batch may propose the request. If not, it has been withdrawn.
    pub fn propose(&self) -> bool {
        self.take(Holder::Batch)
    }

    /// Whether the request may be refused. If not, it has been proposed.
    pub fn withdraw(&self) -> bool {
        self.take(Holder::Request)
    }

    fn take(&self, taker: Holder) -> bool {
        let mut is_held = false;
        self.0.send_if_modified(|state| {
            is_held = *state.holder.get_or_insert(taker) == taker;
            false
        });
        is_held
    }

    /// Takes note that no proposal so far will ever apply the request, and tells whether it is still wanted.
    pub fn reopen(&self) -> bool {
        self.0.send_if_modified(|state| state.holder.take_if(|holder| *holder == Holder::Batch).is_some());
        self.0.borrow().holder.is_none()
    }

    /// Takes note that a partition has had no room for the request's batch.
    pub fn note_no_room(&self) {
        self.0.send_if_modified(|state| !std::mem::replace(&mut state.has_found_no_room, true));
    }

    /// Takes note that a partition finds the request costly, and has it wait for its turn.
    pub fn note_put_off(&self) {
        self.0.send_if_modified(|state| !std::mem::replace(&mut state.is_put_off, true));
    }

    pub async fn until_put_off(&self) {
        let _ = self.0.subscribe().wait_for(|state| state.is_put_off).await;
    }

    /// Withdraws the request if, at this time or later, it has found no room and is not proposed. Otherwise it never returns.
    pub async fn withdraw_for_want_of_room(&self, from: Instant) {
        let mut states = self.0.subscribe();
        loop {
            let _ = states.wait_for(|state| state.has_found_no_room && state.holder.is_none()).await;
            sleep_until(from).await;
            if self.withdraw() {
                return;
            }
        }
    }
}

#[test]
fn a_request_can_be_withdrawn_only_while_no_proposal_of_it_can_be_sealed() {
    let claim = Claim::default();
    assert!(claim.propose() && !claim.withdraw() && claim.propose());
    assert!(claim.reopen() && claim.withdraw());
    assert!(!claim.reopen() && !claim.propose() && claim.withdraw());
}
