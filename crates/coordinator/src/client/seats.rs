//! Decides where each member of the coordinator is called: at its seed, or at its address in the roster.
//!
//! Either can be out of date. The seeds are, once a member has been replaced or moved. A roster is, if it comes from the
//! snapshot of a member that has just started, or if members have moved and have yet to register, which takes a leader.
//! So where the two differ, calls go to whichever answers as that member. The exception is a machine that a *current*
//! roster says has been replaced: it must never again count, or its seat would vote twice. A member of a
//! copy of the cluster answers no call, unless its build is so old that it takes [a guess](crate::twins).

use super::Client;
use crate::Roster;
use crate::messages::ReadLaidOut;
use crate::tuning::client::{CALM_RETRY, PROBE_TIMEOUT};
use crate::twins::is_of_a_twin;
use epochal_compat::ClusterVersion;
use epochal_platform::rpc::{Error, Peer};
use futures::future::join_all;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::timeout;

impl Client {
    /// Looks for the members for as long as the process runs.
    pub async fn find_members(&self) {
        let mut rosters = self.rosters();
        loop {
            let roster = rosters.borrow_and_update().clone();
            let in_doubt =
                Vec::from_iter((0..self.members.len()).filter_map(|seat| Some((seat, self.choices(&roster, seat)?))));
            if in_doubt.is_empty() {
                let _ = rosters.changed().await;
                continue;
            }
            join_all(in_doubt.into_iter().map(|(seat, places)| self.choose(seat, places)).collect::<Vec<_>>()).await;
            let _ = timeout(CALM_RETRY, rosters.changed()).await;
        }
    }

    /// Takes note that the members' logs have a seed's machine replaced. That machine may answer with its old roster. Beside a vacant
    /// seat there is no leader, and so no better roster, until both others talk to each other.
    pub fn learn_successor(&self, seat: usize, address: &str) {
        let successor = Peer::member(seat, address);
        if self.successors.lock().insert(seat, successor.clone()).as_ref() != Some(&successor) {
            self.roster.send_modify(|roster| {
                self.successor(roster, seat).inspect(|it| self.rpc.point(&self.members[seat], it));
            });
        }
    }

    /// Such a successor, unless the roster knows that it has been replaced in its turn.
    fn successor(&self, roster: &Roster, seat: usize) -> Option<Peer> {
        let successor = self.successors.lock().get(&seat)?.clone();
        let has_left = |&node: &_| {
            roster.has_replaced(node, successor.address()) || roster.has_moved_from(node, successor.address())
        };
        (!roster.seats.get(&seat).is_some_and(has_left)).then_some(successor)
    }

    /// The seat that the latest answer to a proposal has named as the leader's.
    pub fn last_leader(&self) -> usize {
        self.leader.load(Relaxed)
    }

    /// Takes note that rosters of this version, and later ones, know of all that happened before this process started.
    pub(super) fn trust_rosters_from(&self, version: u64) {
        if version < self.current_from.fetch_min(version, Relaxed) {
            self.roster.send_modify(|roster| self.follow_roster(roster));
        }
    }

    /// Whether the newest roster seen is known not to be from some member's old snapshot.
    pub fn has_current_roster(&self) -> bool {
        self.is_current(&self.roster())
    }

    fn is_current(&self, roster: &Roster) -> bool {
        roster.version >= self.current_from.load(Relaxed)
    }

    /// Points the aliases that are beyond doubt, and those that a current roster rules out, such as a replaced machine.
    pub(super) fn follow_roster(&self, roster: &Roster) {
        for (seat, member) in self.members.iter().enumerate().filter(|_| !self.is_the_only_member()) {
            let Some(&node) = roster.seats.get(&seat) else { continue };
            let present = self.rpc.resolve(member);
            match self.choices(roster, seat) {
                None => self.point(roster, seat, self.successor(roster, seat).as_ref().unwrap_or(roster.peer(node))),
                Some(places) if self.is_current(roster) => {
                    let same = places.iter().find(|place| place.address() == present.address());
                    self.rpc.point(member, same.unwrap_or(&places[0]));
                }
                Some(_) => {}
            }
        }
    }

    /// The two places where a member may be, the likelier first. `None` if there is no doubt.
    fn choices(&self, roster: &Roster, seat: usize) -> Option<[Peer; 2]> {
        let &node = roster.seats.get(&seat).filter(|_| !self.is_the_only_member())?;
        let (listed, seed) = (roster.peer(node).clone(), Peer::member(seat, &self.seeds[seat]));
        match self.is_current(roster) {
            _ if listed.address() == seed.address() || self.successor(roster, seat).is_some() => None,
            true if roster.has_replaced(node, seed.address()) => None,
            true => Some([listed, seed]),
            false => Some([seed, listed]),
        }
    }

    /// Points a member's alias at the first of the places that answers, if they are still the ones to choose from.
    async fn choose(&self, seat: usize, places: [Peer; 2]) {
        for place in &places {
            let is_there = match timeout(PROBE_TIMEOUT, self.rpc.call(place, &ReadLaidOut(u64::MAX))).await {
                Ok(Ok(_)) => true,
                // It has an empty disk. Beside a vacant seat, it learns its cluster only from a member that calls it there.
                Ok(Err(Error::Refused(_))) => *place == places[0] && self.has_current_roster(),
                _ => false,
            };
            if is_there {
                if self.may_be_of_a_twin(seat, place).await {
                    continue;
                }
                // While this is borrowed no news can come, which may be that this very machine has been replaced.
                let newest = self.roster.borrow();
                if self.choices(&newest, seat).as_ref() == Some(&places) {
                    self.point(&newest, seat, place);
                }
                return;
            }
        }
    }

    fn point(&self, roster: &Roster, seat: usize, place: &Peer) {
        self.rpc.point(&self.members[seat], place);
        if roster.versions(roster.seats[&seat]).newest < ClusterVersion::V10 {
            self.rpc.follow_old_member(seat, place.address());
        }
    }

    async fn may_be_of_a_twin(&self, seat: usize, place: &Peer) -> bool {
        // An old build has no roster to be judged by until it is called. But our own log may have seen it leave for there.
        let has_moved_there = || {
            let roster = self.roster();
            let has_left = |&node: &_| {
                roster.peer(node).address() == place.address() && roster.has_moved_from(node, &self.rpc.seeds()[seat])
            };
            self.is_current(&roster) && roster.seats.get(&seat).is_some_and(has_left)
        };
        self.rpc.cluster_version() < ClusterVersion::V10
            && **place.address() != *self.seeds[seat]
            && !self.rpc.seeds().contains(place.address())
            && is_of_a_twin(&self.rpc, place).await.unwrap_or_else(|| !has_moved_there())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use epochal_model::{Member, Roles};
    use epochal_platform::rpc::Rpc;
    use epochal_platform::sim::World;
    use std::sync::Arc;

    /// On a real machine, another thread may learn that the roster is current at any moment.
    #[test]
    fn a_search_that_began_with_a_doubtful_roster_does_not_bring_a_replaced_machine_back() {
        World::run(0, async |world| {
            let host = world.machine("old").boot();
            let process = host.clone();
            let test = async move {
                let old = Rpc::bind(&process, "old:1", "old:1").await.unwrap();
                old.introduce_as("c", Some(2), 3);
                old.serve(async |_: ReadLaidOut| None);
                let rpc = Rpc::bind(&process, "old:2", "old:2").await.unwrap();
                rpc.introduce_as("gateway", None, 3);
                let client = Client::new(&rpc, &["a:1", "b:1", "old:1"].map(String::from));

                let mut roster = Roster::default();
                let roles = Roles { gateway: true, coordinator: true, documents: true, terms: true };
                for address in ["old:1", "new:1"] {
                    let member = Member { name: "c".into(), zone: "c".into(), address: address.into(), roles };
                    roster.enter(member, Some(2), true);
                }
                let roster = Arc::new(roster);
                client.learn_roster(Some(roster.clone()));
                let choosing = client.choose(2, client.choices(&roster, 2).unwrap());
                client.trust_rosters_from(roster.version);
                choosing.await;
                rpc.resolve(&client.members[2]).to_string()
            };
            let (sender, address) = tokio::sync::oneshot::channel();
            host.spawn(async move { drop(sender.send(test.await)) }).detach();
            assert_eq!(address.await.unwrap(), "new:1");
        });
    }
}
