//! Gives each seat to one process at a time, though a machine that was replaced under its own address may still run.
//!
//! Each member has a list of the latest *tenure* of every seat. It is in its ballot, and in all that it says to a peer. A process
//! holds its seat for as long as the list has its tenure, and two members work together only if their lists agree.
//!
//! A process that recovers puts a higher tenure of its own in the list, and takes part once its surveys show that in its peers'
//! lists. So each list follows from an earlier one, and **of two lists the later wins,** whoever tells it.
//!
//! Lists can fork, since claims cross, and a peer whose disk fails forgets those that it has granted. **Where they have forked, each seat on which they
//! differ goes to nobody,** and is claimed anew. So no list ever pairs two tenures whose holders recovered unaware of each other.
//!
//! A process of the last release may have tenure zero. `testing/spec/src/succession.rs` is the model.

use serde::{Deserialize, Serialize};

/// Claims are so far apart, since each fork raises a seat's number by one, and its member may forget having heard of that.
const STRIDE: u64 = 1024;
/// A seat is seldom taken away more often than this before it is claimed again.
const USUAL_FORKS: u64 = 8;
/// Claims are above this once no member can run a build of cluster version 9.
pub const BEYOND_ANY_CLOCK: u64 = 1 << 60;
/// The low bits of this build's nonces. Those of releases 0.9 and 0.10 are even.
const MARK: u32 = 0b11;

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

    fn is_nobodys(self) -> bool {
        self.nonce == Tenure::NOBODY.nonce
    }

    /// Whether this build has claimed it.
    fn is_marked(self) -> bool {
        self.nonce & MARK == MARK
    }

    /// Whether a build of cluster version 9 has claimed it, or the tenure that forks have taken away. That numbers its claims by the
    /// millisecond and not in strides, and does not sync them. One in a thousand is not seen so.
    fn is_by_the_clock(self) -> bool {
        self.number % STRIDE > if self.is_nobodys() { USUAL_FORKS } else { 0 }
    }

    /// Whether its member may have changed builds between this claim and one with a lower number, and so have forgotten this.
    fn may_be_forgotten_by(self, lower: Tenure) -> bool {
        let is_of_another_build = match (self.is_nobodys(), lower.is_nobodys()) {
            // To doubt the claim that follows every fork would make another, for ever.
            (_, true) => false,
            (true, false) => self.number - lower.number > USUAL_FORKS,
            (false, false) => self.is_marked() != lower.is_marked(),
        };
        lower.number > 0
            && self.number < BEYOND_ANY_CLOCK
            && (is_of_another_build || self.is_by_the_clock() != lower.is_by_the_clock())
    }
}

/// The latest tenure of each seat, as far as one member knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenures(pub [Tenure; 3]);

impl Tenures {
    fn follows(self, earlier: Tenures) -> bool {
        self.0.into_iter().zip(earlier.0).all(|(it, earlier)| it == earlier || it.number > earlier.number)
    }

    /// Whether a list that seems later may have a claim that a fast clock numbered, and that was forgotten as its member changed builds.
    /// A member that has only been upgraded, or has gone back, looks the same. So this goes only for a list that has other news too.
    fn is_suspect(self, earlier: Tenures) -> bool {
        let news = || self.0.into_iter().zip(earlier.0).filter(|(it, earlier)| it != earlier);
        news().count() > 1 && news().any(|(it, earlier)| it.may_be_forgotten_by(earlier))
    }

    fn merge(self, other: Tenures) -> Tenures {
        if self.follows(other) {
            self
        } else if other.follows(self) && !other.is_suspect(self) {
            other
        } else {
            Tenures(std::array::from_fn(|seat| match (self.0[seat], other.0[seat]) {
                (one, other) if one == other => one,
                (one, other) => Tenure { number: one.number.max(other.number).saturating_add(1), ..Tenure::NOBODY },
            }))
        }
    }
}

/// What a process knows of who holds the seats.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Holders {
    pub known: Tenures,
    /// `None` until it has made a claim, and once that has left the list.
    pub own: Option<Tenure>,
}

impl Holders {
    /// Takes in the list of a peer or of the disk.
    pub fn learn(&mut self, me: usize, told: Tenures) {
        self.known = self.known.merge(told);
        self.own.take_if(|own| *own != self.known.0[me]);
    }

    /// Takes in the list of its own ballot. A build of cluster version 9 keeps only that, so the file of tenures may be far behind it.
    pub fn recall(&mut self, me: usize, saved: Tenures) {
        if saved.follows(self.known) {
            self.known = saved;
        }
        self.learn(me, saved);
    }

    /// Takes in the list of a fence, unless it has forked. Its sender may be dead, and one that lives finds the fork in its survey.
    pub fn grant(&mut self, me: usize, claimed: Tenures) {
        if claimed.follows(self.known) {
            self.learn(me, claimed);
        }
    }

    /// Chooses a tenure, unless we have one. Without a `nonce` that is zero, which no peer takes once it knows of another.
    ///
    /// Nobody may hear of it before it is [synced](crate::claims). A list with a forgotten claim could pass for a later one, and hide a fork.
    /// Its number is above `floor`.
    pub fn claim(&mut self, me: usize, nonce: Option<u32>, floor: u64) {
        if self.own.is_none() {
            let number = (self.known.0[me].number.max(floor) | (STRIDE - 1)).saturating_add(1);
            let tenure = nonce.map(|nonce| Tenure { number, nonce: nonce << 2 | MARK });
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
        holders.claim(seat, Some(nonce), 0);
        holders
    }

    #[test]
    fn late_messages_of_a_dead_process_do_not_shut_out_the_living_one() {
        let mut peer = claimant(0, 1, &Holders::default());
        let took_part = claimant(2, 5, &peer);
        peer.grant(0, took_part.known);
        let [died_recovering, mut living] = [9, 2].map(|nonce| claimant(2, nonce, &peer));
        for (told, is_fence) in [(living, true), (living, true), (took_part, false), (died_recovering, true)] {
            (if is_fence { Holders::grant } else { Holders::learn })(&mut peer, 0, told.known);
            living.learn(2, peer.known);
            assert_eq!(Some(peer.known.0[2]), living.own);
        }
    }

    #[test]
    fn a_process_gives_up_its_tenure_when_it_hears_of_a_successor() {
        let mut peer = Holders::default();
        let mut old = claimant(2, 1, &peer);
        peer.grant(0, old.known);
        peer.grant(0, claimant(2, 2, &peer).known);
        old.learn(2, peer.known);
        assert_eq!(old.own, None);
    }

    #[test]
    fn a_claim_that_an_older_build_has_forgotten_does_not_pass_for_a_later_one() {
        let by_the_clock = |number| Tenure { number, nonce: 2 };
        let peer = claimant(1, 1, &claimant(2, 1, &claimant(0, 1, &Holders::default())));
        let replaced = Tenures([by_the_clock(9001), peer.known.0[1], by_the_clock(2001)]);
        let mut gone_back = peer;
        gone_back.learn(1, Tenures([by_the_clock(9001), peer.known.0[1], peer.known.0[2]]));
        assert_eq!(gone_back.known.0[0], by_the_clock(9001));
        let mut upgraded_again = peer;
        upgraded_again.recall(1, replaced);
        assert_eq!(upgraded_again.known, replaced);
        let forked = Tenures([Tenure { number: 9002, ..Tenure::NOBODY }, replaced.0[1], replaced.0[2]]);
        for told in [replaced, forked] {
            let mut peer = peer;
            peer.learn(1, told);
            assert!(peer.known.follows(told) && peer.known.0[2] != told.0[2] && peer.own.is_some());
        }
    }

    #[test]
    fn nor_does_it_if_its_number_happens_to_be_one_of_this_builds() {
        let peer = claimant(1, 1, &claimant(2, 1, &claimant(0, 1, &Holders::default())));
        let replaced = claimant(2, 2, &peer).known;
        for forgotten in [Tenure { number: 9 * STRIDE, nonce: 2 }, Tenure { number: 9 * STRIDE + 1, ..Tenure::NOBODY }]
        {
            let mut peer = peer;
            peer.learn(1, Tenures([forgotten, replaced.0[1], replaced.0[2]]));
            assert!(peer.known.0[2].is_nobodys());
            let claimed_anew = claimant(2, 3, &claimant(0, 3, &peer)).known;
            peer.learn(1, claimed_anew);
            assert_eq!(peer.known, claimed_anew);
        }
    }

    #[test]
    fn nor_does_one_that_was_forgotten_by_going_back_to_that_build() {
        let list = |numbers: [u64; 3]| Tenures(numbers.map(|number| Tenure { number, nonce: 2 }));
        let mut peer = Holders { known: list([1500, STRIDE, STRIDE]), own: None };
        peer.learn(1, list([9 * STRIDE, STRIDE, 2 * STRIDE]));
        assert_eq!(peer.known.0.map(|it| it.nonce), [Tenure::NOBODY.nonce, 2, Tenure::NOBODY.nonce]);
    }

    #[test]
    fn a_claim_that_only_a_vacant_seat_remembers_must_be_made_anew() {
        let mut vacant = claimant(1, 1, &Holders::default());
        let [mut forgetful, mut forgotten] = [0, 2].map(|seat| claimant(seat, 2, &vacant));
        vacant.grant(1, forgotten.known);
        vacant.learn(1, forgetful.known);
        forgetful.learn(0, vacant.known);
        forgotten.learn(2, vacant.known);
        assert_eq!([forgetful, vacant, forgotten].map(|it| it.own.is_some()), [false, true, false]);
    }
}
