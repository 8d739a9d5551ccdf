//! Gives each seat to one process at a time, though a machine that was replaced under its own address may still run.
//!
//! A process claims a *tenure* of its seat with the fences of its recovery, and takes part only if both surveys show that the
//! claim still stands. It numbers that above all that its peers know of, so a fence of the dead that arrives late ousts nobody.
//! Two members work together, in Raft or to make a read fresh, only if each knows the other's tenure for the latest.
//!
//! Whatever members say to each other has all three tenures, and so have their ballots. So one that has restarted, or whose seat
//! was vacant, learns of a successor from its other peer. A process that began before cluster version 9 has tenure zero.
//!
//! `testing/spec/src/succession.rs` is the model.

use serde::{Deserialize, Serialize};

/// One process's hold on a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    number: u64,
    /// Tells apart two processes that have chosen the same number.
    nonce: u32,
}

impl Tenure {
    /// No process has this one.
    pub const NOBODY: Tenure = Tenure { number: 0, nonce: 1 };
}

/// The latest tenure of each seat, as far as one member knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenures(pub [Tenure; 3]);

/// What a process knows of who holds the seats.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Holders {
    pub known: Tenures,
    /// `None` until it has made a claim, and once that has fallen.
    pub own: Option<Tenure>,
}

impl Holders {
    /// Takes in what a disk has saved.
    pub fn remember(&mut self, saved: Tenures) {
        for (known, saved) in self.known.0.iter_mut().zip(saved.0) {
            if saved.number > known.number {
                *known = saved;
            }
        }
    }

    /// Takes in what a peer has told. Its word for its own tenure counts only if it `is_claim`. Otherwise it might bring back a
    /// claim that both of its peers have forgotten, and lack what they have since decided with another machine.
    pub fn learn(&mut self, me: usize, from: usize, mut told: Tenures, is_claim: bool) {
        self.doubt(me, from, told);
        if !is_claim {
            told.0[from] = Tenure::default();
        }
        self.remember(told);
    }

    /// Whether another claim has beaten a peer's, whose fence may then be as old as any.
    pub fn is_outdone(&self, from: usize, Tenures(told): Tenures) -> bool {
        told[from] != self.known.0[from] && told[from].number <= self.known.0[from].number
    }

    /// Gives our tenure up if a peer knows of a successor, or has recovered without hearing of us.
    pub fn doubt(&mut self, me: usize, from: usize, Tenures(told): Tenures) {
        let is_stranger = told[from].number > self.known.0[from].number;
        self.own.take_if(|own| told[me] != *own && (told[me].number >= own.number || is_stranger));
    }

    /// Chooses a tenure, unless we have one. Without a `nonce` that is zero, which no peer takes once it knows of another.
    pub fn claim(&mut self, me: usize, nonce: Option<u32>) {
        if self.own.is_none() {
            let tenure = nonce.map(|nonce| Tenure { number: self.known.0[me].number + 1, nonce });
            self.known.0[me] = tenure.unwrap_or(self.known.0[me]);
            self.own = Some(tenure.unwrap_or_default()).filter(|&own| own == self.known.0[me]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claimant(seat: usize, nonce: u32, peer: &Holders) -> Holders {
        let mut holders = Holders { known: peer.known, own: None };
        holders.claim(seat, Some(nonce));
        holders
    }

    #[test]
    fn late_messages_of_a_dead_process_do_not_shut_out_the_living_one() {
        let mut peer = claimant(0, 1, &Holders::default());
        let [dead, mut living] = [9, 2].map(|nonce| claimant(2, nonce, &peer));
        for (told, is_fence) in [(living, true), (living, true), (dead, false), (dead, true)] {
            peer.learn(0, 2, told.known, is_fence);
            living.learn(2, 0, peer.known, false);
            assert_eq!(Some(peer.known.0[2]), living.own);
        }
    }

    #[test]
    fn a_process_gives_up_its_tenure_when_it_hears_of_a_successor() {
        let mut peer = Holders::default();
        let mut old = claimant(2, 1, &peer);
        peer.learn(0, 2, old.known, true);
        peer.learn(0, 2, claimant(2, 2, &peer).known, true);
        old.learn(2, 0, peer.known, false);
        assert_eq!(old.own, None);
    }
}
