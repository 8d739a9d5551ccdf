//! Who is at the other end of a connection.
//!
//! An address proves nothing: it may have passed to another node, or a name server may still give a former one. So
//! whoever answers first introduces itself, and no request leaves unless it is the [`Peer`] that was meant. Whatever counts
//! answers from different peers thus counts different processes, of one cluster.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use epochal_compat::{ClusterVersion, Since};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Address;
use super::seeds::Affiliation;

/// Bits that only the nodes of a cluster can work out, as its number is random and is shown to nobody else.
pub fn keyed_hash(cluster: u64, input: &[u8]) -> u64 {
    let digest = Sha256::new().chain_update(cluster.to_le_bytes()).chain_update(input).finalize();
    u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

/// How clients and logs know a cluster.
pub fn cluster_uuid(cluster: u64) -> String {
    format!("{:016x}", keyed_hash(cluster, b"uuid"))
}

/// Whom a call is meant for, and where that one should be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    address: Address,
    name: Option<Arc<str>>,
    seat: Option<usize>,
}

impl Peer {
    /// Whichever process of this cluster is there. Its answers must not count towards a majority.
    pub fn anyone_at(address: &str) -> Peer {
        Peer { address: address.into(), name: None, seat: None }
    }

    /// The node of this name.
    pub fn node(name: &str, address: &str) -> Peer {
        Peer { name: Some(name.into()), ..Peer::anyone_at(address) }
    }

    /// The member of the coordinator that has this place among the seeds.
    pub fn member(seat: usize, address: &str) -> Peer {
        Peer::anyone_at(address).in_seat(Some(seat))
    }

    /// The same, if it has this place among the seeds.
    pub fn in_seat(self, seat: Option<usize>) -> Peer {
        Peer { seat, ..self }
    }

    /// Where it should be.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Its name, if it is called by that.
    pub fn name(&self) -> Option<&str> {
        self.name.as_deref()
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

/// What a process says of itself to each caller, after the hellos.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Introduction {
    /// The cluster that it has registered with, if any.
    pub cluster: Option<u64>,
    /// Its name.
    pub name: String,
    /// Its advertised address.
    pub address: String,
    /// Its place among the seeds, if it is a member of the coordinator.
    pub seat: Option<usize>,
    /// How many seeds it was given.
    pub seats: usize,
    /// The address of the only other member that votes, while a seat is vacant.
    pub partner: Since<8, Option<String>>,
    /// The members that it has met. Builds of cluster version 9 neither tell this nor are told.
    pub affiliation: Since<10, Option<Affiliation>>,
    /// The oldest that it still serves, as its hello has told the caller.
    #[serde(skip)]
    pub cluster_version: Option<ClusterVersion>,
}

impl Introduction {
    /// Says why this is not the peer that is meant, if it is not.
    pub(super) fn check_is(&self, meant: &Peer) -> Result<(), String> {
        let name = &self.name;
        if let Some(meant) = meant.name().filter(|meant| meant != name) {
            return Err(format!("{name} answers there, and not {meant}"));
        }
        if let Some(seat) = meant.seat.filter(|&seat| self.seat != Some(seat)) {
            return Err(format!("{name} answers there, which is not seed {} by its own settings", seat + 1));
        }
        Ok(())
    }
}

/// What a process knows of itself, and so expects of others.
#[derive(Default)]
pub struct Identity {
    pub own: Introduction,
    /// The member whose address it gives as its partner's. That can change, so it is looked up each time.
    pub partner: Option<Peer>,
    /// Until it has registered, the cluster that its seeds agree on.
    expected: Option<u64>,
    /// Until they do, the cluster that each has last named.
    named: BTreeMap<usize, Option<u64>>,
}

impl Identity {
    /// The only cluster that it deals with. With none, it deals only with others that have none.
    pub fn cluster(&self) -> Option<u64> {
        self.own.cluster.or(self.expected)
    }

    /// Says why calls for `meant` must not go to the process that has answered, if they must not. Its word may go for a `silent` seed too.
    pub fn check(&mut self, meant: &Peer, met: &Introduction, silent: Option<usize>) -> Result<(), String> {
        let name = &met.name;
        if let Some(seat) = met.seat {
            let (theirs, ours) = (met.seats, self.own.seats);
            // A command that only asks a node how it is doing has no seeds.
            if theirs != ours && ours > 0 {
                return Err(format!("{name} was given {theirs} seeds and this node {ours}; give every node the same"));
            }
            // Beside a vacant seat no second seed can answer. A cluster that has our address in our place is evidence too.
            if let Some(own) = self.own.seat.filter(|_| met.partner.0.as_ref() == Some(&self.own.address)) {
                self.named.insert(own, met.cluster);
            }
            if let Some(silent) = silent.filter(|_| met.cluster.is_some()) {
                self.named.entry(silent).or_insert(met.cluster);
            }
            self.hear(seat, met.cluster);
        }
        met.check_is(meant)?;
        // Nor has it a cluster to keep to, until it has met one.
        if self.own.seats == 0 {
            self.expected = self.expected.or(met.cluster);
        }
        match (self.cluster(), met.cluster) {
            (Some(ours), Some(theirs)) if ours != theirs => {
                let [theirs, ours] = [theirs, ours].map(cluster_uuid);
                let advice = if self.own.cluster.is_none() {
                    ", which its seeds once named; restart it if that is gone"
                } else {
                    ""
                };
                Err(format!("{name} belongs to cluster {theirs}, and this node to cluster {ours}{advice}"))
            }
            (None, Some(theirs)) => {
                Err(format!("{name} is of cluster {}, which no other seed bears out", cluster_uuid(theirs)))
            }
            _ => Ok(()),
        }
    }

    /// One seed may lead to another cluster, so it takes a majority to say which is meant. A member that has not
    /// registered agrees with any, or a founding could not get beyond its first registration.
    fn hear(&mut self, seat: usize, cluster: Option<u64>) {
        if self.cluster().is_some() || self.own.seat == Some(seat) {
            return;
        }
        self.named.insert(seat, cluster);
        let naming = |cluster| self.named.values().filter(|&&named| named == cluster).count();
        let is_agreed = |&cluster: &u64| {
            let is_disputed = naming(Some(cluster)) + naming(None) < self.named.len();
            let agreeing = if is_disputed { naming(Some(cluster)) } else { self.named.len() };
            agreeing > self.own.seats / 2
        };
        self.expected = self.named.values().flatten().copied().find(is_agreed);
    }
}
