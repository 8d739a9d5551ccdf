//! Tells a process of this cluster from one of its *copy*, which was started from copies of the same disks.
//!
//! The two have the same id, the same names and the same addresses on record, so nothing on a disk tells them apart. But each
//! process draws a random token when it starts, and says in its introduction which members' tokens it has found at its seeds.
//! **A connection is used only if both ends have met the same members, in a majority of the seats.** A copy's members are new
//! processes, so it stays apart from the original for as long as their seeds have no majority in common.
//!
//! This takes no roster and no registration, so it holds from a process's first call. `testing/spec/src/copying.rs` is the model.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::link::Link;
use super::{Address, Introduction, Peer, Rpc, WRONG_PEER, keyed_hash};

/// With these, a node that was cut off while the members restarted is still known by those that went on running.
const TOKENS_KEPT: usize = 12;
/// No seed is looked at more often than this, however many connections are being turned down.
const PAUSE_AFTER_LOOK: Duration = Duration::from_millis(50);
/// The kind of error for a peer that has yet to find its own seeds, as is usual just after it has started.
pub const TOO_EARLY: io::ErrorKind = io::ErrorKind::NotConnected;

/// One process of a member of the coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Token {
    seat: usize,
    number: u64,
}

impl Token {
    fn of(process: &Introduction) -> Option<Token> {
        // A build of cluster version 9 draws none, so its address is all that there is to go by.
        let by_address = || keyed_hash(0, process.address.as_bytes());
        let number = process.affiliation.0.as_ref().map_or_else(by_address, |it| it.token);
        Some(Token { seat: process.seat?, number })
    }
}

/// What the last attempt to connect to a seed came to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Finding {
    #[default]
    Unknown,
    Nobody,
    Member(Token),
}

/// The members that a process has met.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Affiliation {
    /// Its own.
    token: u64,
    seeds: Vec<(String, Finding)>,
    /// The last that it has worked with.
    known: Vec<Token>,
}

impl Affiliation {
    fn tokens(&self) -> BTreeSet<Token> {
        let found = self.seeds.iter().filter_map(|(_, it)| if let Finding::Member(it) = it { Some(it) } else { None });
        found.chain(&self.known).copied().collect()
    }

    fn is_majority(&self, seats: usize) -> bool {
        seats > self.seeds.len() / 2
    }

    fn has_met_a_majority(&self) -> bool {
        self.is_majority(BTreeSet::from_iter(self.tokens().iter().map(|token| token.seat)).len())
    }

    fn shares_majority_with(&self, other: &Affiliation) -> bool {
        let mut seats = BTreeSet::from_iter(self.tokens().intersection(&other.tokens()).map(|token| token.seat));
        seats.extend(self.silent_seed_in_common(other).filter(|_| !seats.is_empty()));
        self.is_majority(seats.len())
    }

    /// With one member down and another moved, there is only the third to meet, so the seat that both find silent counts too. Lists
    /// that are spelt quite alike get no such allowance, since a copy on another network may have the very same names.
    fn silent_seed_in_common(&self, other: &Affiliation) -> Option<usize> {
        let pairs = || self.seeds.iter().zip(&other.seeds);
        let is_silent = |(ours, theirs): (&(_, Finding), _)| ours == theirs && ours.1 == Finding::Nobody;
        pairs().position(is_silent).filter(|_| pairs().filter(|(ours, theirs)| ours.0 != theirs.0).count() == 1)
    }
}

/// Where this process expects the members, and whom it has found there.
#[derive(Default)]
pub struct Seeds {
    token: u64,
    /// Its own, if it is a member.
    own: Option<Token>,
    given: Vec<Address>,
    /// The same, but for members that have since been met elsewhere. A copy may be started on the machines that those have left.
    followed: Vec<Address>,
    found: BTreeMap<Address, Finding>,
    known: VecDeque<Token>,
    being_looked_at: BTreeSet<Address>,
}

impl Seeds {
    /// What to tell callers. `None` for a process that is no node.
    pub fn affiliation(&self) -> Option<Affiliation> {
        (!self.given.is_empty()).then(|| self.affiliation_by(&self.followed))
    }

    fn affiliation_by(&self, seeds: &[Address]) -> Affiliation {
        let finding = |(seat, address)| match self.own.filter(|own| own.seat == seat) {
            Some(own) => Finding::Member(own),
            None => self.found.get(address).copied().unwrap_or_default(),
        };
        let seeds = seeds.iter().map(|it| it.to_string()).zip(seeds.iter().enumerate().map(finding)).collect();
        Affiliation { token: self.token, seeds, known: self.known.iter().copied().collect() }
    }

    /// A member may go back to its seed. That is believed of only one, or a copy on the former machines would have a majority.
    fn lists(&self) -> impl Iterator<Item = &Vec<Address>> {
        let moves = self.given.iter().zip(&self.followed).filter(|(given, followed)| given != followed).count();
        [&self.followed].into_iter().chain((moves == 1).then_some(&self.given))
    }

    fn shares_with(&self, other: &Affiliation) -> bool {
        self.lists().any(|seeds| self.affiliation_by(seeds).shares_majority_with(other))
    }

    /// The seat of a silent seed that a member at another of ours has too, and so speaks for. A member must hear both of its peers anyway.
    pub fn spoken_for_by(&self, address: &Address, met: &Introduction) -> Option<usize> {
        let is_at_its_seed = self.own.is_none() && self.given.get(met.seat?) == Some(address);
        self.affiliation_by(&self.given).silent_seed_in_common(met.affiliation.0.as_ref().filter(|_| is_at_its_seed)?)
    }

    /// Takes note of who has answered at an address, and tells whether that is news.
    pub fn note(&mut self, address: &Address, met: Option<&Introduction>) -> bool {
        let finding = met.and_then(Token::of).map_or(Finding::Nobody, Finding::Member);
        let is_seed = self.given.contains(address) || self.followed.contains(address);
        is_seed && self.found.insert(address.clone(), finding) != Some(finding)
    }

    /// Takes note of a member that has proved to be of this cluster.
    fn accept(&mut self, address: &Address, token: Token) {
        if !self.known.contains(&token) {
            self.known.truncate(TOKENS_KEPT - 1);
            self.known.push_front(token);
        }
        self.follow(token.seat, address);
        if self.followed.contains(address) {
            self.found.insert(address.clone(), Finding::Member(token));
        }
    }

    fn follow(&mut self, seat: usize, address: &Address) {
        let is_news = self.own.is_none_or(|own| own.seat != seat) && !self.followed.contains(address);
        if let Some(seed) = self.followed.get_mut(seat).filter(|_| is_news) {
            self.found.remove(&std::mem::replace(seed, address.clone()));
        }
    }

    fn refusal(&self, name: &str, other: &Affiliation) -> io::Error {
        if !other.has_met_a_majority() {
            return io::Error::new(TOO_EARLY, format!("{name} has yet to reach a majority of its own seeds"));
        }
        let theirs = Vec::from_iter(other.seeds.iter().map(|(address, _)| address.as_str())).join(",");
        let why = format!(
            "{name} may be of a copy of this cluster, or of its original: it goes by the seeds {theirs}, and this node's, {}, \
             have not led to a majority of the same members. If both are of one cluster, start them with its present seeds",
            self.followed.join(",")
        );
        let is_settled = self.followed.iter().all(|seed| self.found.contains_key(seed)) || self.own.is_some();
        io::Error::new(if is_settled { WRONG_PEER } else { TOO_EARLY }, why)
    }
}

impl Rpc {
    /// From now on, this process works only with those that have met the same members as it does at these seeds. The `token` must
    /// be drawn at random, and [`Rpc::introduce_as`] must have been called.
    pub fn set_seeds(&self, token: u64, seeds: &[String]) {
        let own = self.0.identity.read().own.seat.map(|seat| Token { seat, number: token });
        let given = Vec::from_iter(seeds.iter().map(|seed| Address::from(seed.as_str())));
        self.0.seeds.send_replace(Seeds { token, own, followed: given.clone(), given, ..Seeds::default() });
    }

    /// The seeds, with the addresses at which members have since been met in place of their former ones.
    pub fn seeds(&self) -> Vec<Address> {
        self.0.seeds.borrow().followed.clone()
    }

    /// Says where a member is that runs a build of cluster version 9, and so cannot prove that itself.
    pub fn follow_old_member(&self, seat: usize, address: &Address) {
        let was_followed = self.0.seeds.borrow().followed.contains(address);
        self.0.seeds.send_modify(|seeds| seeds.follow(seat, address));
        // The connection that has found it there was made before that counted, and callers go by what we have found.
        if !was_followed {
            self.look_at_seeds();
        }
    }

    /// Fails unless the process that has answered at an address is of this cluster, and not of a copy. If that is not plain
    /// already, it looks at the seeds again, for about as long as the `handshake` with that process took.
    pub(super) async fn check_affiliation(
        &self,
        address: &Address,
        met: &Introduction,
        handshake: Duration,
    ) -> io::Result<()> {
        let Some(theirs) = met.affiliation.0.as_ref().filter(|_| !self.0.seeds.borrow().given.is_empty()) else {
            return Ok(());
        };
        if !self.0.seeds.borrow().shares_with(theirs) {
            self.look_at_seeds();
            let mut seeds = self.0.seeds.subscribe();
            let is_shared = async { seeds.wait_for(|seeds| seeds.shares_with(theirs)).await.is_ok() };
            if timeout(PAUSE_AFTER_LOOK + 2 * handshake, is_shared).await != Ok(true) {
                return Err(self.0.seeds.borrow().refusal(&met.name, theirs));
            }
        }
        if let Some(token) = Token::of(met) {
            self.0.seeds.send_modify(|seeds| seeds.accept(address, token));
        }
        Ok(())
    }

    fn look_at_seeds(&self) {
        let seeds = BTreeSet::from_iter(self.0.seeds.borrow().lists().flatten().cloned());
        for seed in seeds.into_iter().filter(|seed| seed != self.address()) {
            if self.0.seeds.send_if_modified(|seeds| seeds.being_looked_at.insert(seed.clone())) {
                let rpc = self.clone();
                let look = async move {
                    let _ = Link::new(Peer::anyone_at(&seed)).meet(&rpc).await;
                    sleep(PAUSE_AFTER_LOOK).await;
                    rpc.0.seeds.send_if_modified(|seeds| seeds.being_looked_at.remove(&seed));
                };
                self.0.host.spawn(look).detach();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use epochal_compat::Since;

    /// A node with these seeds, at which it has found these tokens. Zero stands for nobody.
    fn node(seeds: [&str; 3], tokens: [u64; 3]) -> Seeds {
        let given = seeds.map(Address::from).to_vec();
        let mut node = Seeds { followed: given.clone(), given, ..Seeds::default() };
        (0..3).for_each(|seat| find(&mut node, seat, seeds[seat], tokens[seat]));
        node
    }

    fn find(node: &mut Seeds, seat: usize, address: &str, token: u64) {
        let affiliation = Since(Some(Affiliation { token, seeds: Vec::new(), known: Vec::new() }));
        let member = Introduction { seat: Some(seat), affiliation, ..Introduction::default() };
        node.note(&address.into(), Some(&member).filter(|_| token != 0));
    }

    fn calls(caller: &Seeds, other: &Seeds) -> bool {
        caller.shares_with(&other.affiliation().unwrap())
    }

    #[test]
    fn two_members_in_common_make_one_cluster_however_the_seeds_are_spelt() {
        let original = node(["a", "b", "c"], [1, 2, 3]);
        assert!(calls(&node(["x", "y", "z"], [1, 2, 0]), &original));
        assert!(!calls(&node(["a", "b", "c"], [1, 5, 6]), &original));
        assert!(!calls(&node(["a", "y", "z"], [1, 0, 0]), &original));
    }

    #[test]
    fn a_silent_seed_counts_only_beside_one_that_is_out_of_date() {
        let member = node(["a", "b", "c"], [1, 2, 0]);
        assert!(calls(&node(["former", "b", "c"], [0, 2, 0]), &member));
        assert!(!calls(&node(["a", "b", "c"], [0, 2, 0]), &member));
        assert!(!calls(&node(["former", "b", "c"], [0, 0, 0]), &node(["a", "b", "c"], [0, 0, 0])));
    }

    #[test]
    fn an_old_member_that_is_followed_to_another_address_is_looked_at_there() {
        crate::sim::World::run(0, async |world| {
            let host = world.machine("a").boot();
            let (process, (sender, findings)) = (host.clone(), tokio::sync::oneshot::channel());
            let test = async move {
                let moved = Rpc::bind(&process, "a:4", "a:4").await.unwrap();
                moved.introduce_as("c", Some(2), 3);
                let member = Rpc::bind(&process, "a:1", "a:1").await.unwrap();
                member.introduce_as("a", Some(0), 3);
                member.set_seeds(1, &["a:1", "a:2", "a:3"].map(String::from));
                member.follow_old_member(2, &"a:4".into());
                sleep(Duration::from_secs(1)).await;
                let _ = sender.send(member.0.seeds.borrow().affiliation().unwrap());
            };
            host.spawn(test).detach();
            assert!(findings.await.unwrap().has_met_a_majority());
        });
    }

    #[test]
    fn a_copy_on_the_machines_that_the_members_have_left_is_not_taken_for_them() {
        let mut gateway = node(["a", "b", "c"], [1, 2, 3]);
        for (seat, address) in ["x", "y", "z"].into_iter().enumerate() {
            gateway.accept(&address.into(), Token { seat, number: 4 + seat as u64 });
        }
        ["a", "b", "c"].into_iter().enumerate().for_each(|(seat, it)| find(&mut gateway, seat, it, 7 + seat as u64));
        assert!(!calls(&gateway, &node(["a", "b", "c"], [7, 8, 9])));
        assert!(calls(&gateway, &node(["x", "y", "z"], [4, 5, 0])));
    }
}
