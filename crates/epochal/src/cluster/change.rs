//! Adds, removes, replaces and restarts the nodes of this machine while the cluster serves.

use super::directory::{Entry, Lock, Remote};
use super::plan::ZONES;
use super::{Cluster, EXIT_TIMEOUT, wait_until};
use crate::nodes;
use crate::settings::{Role, Settings};
use crate::status::{Node, Status};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::net::TcpListener;
use std::time::Duration;

/// An election, or a node that is slow to answer, is soon over.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// The stop itself may have caused either.
const MAX_WAIT_AFTER_A_STOP: Duration = Duration::from_secs(15);

impl Cluster {
    /// Each new node goes to the zone that has fewest, and takes the first ports that no other node has.
    pub(super) fn add(&mut self, count: usize, roles: &[Role]) -> Result<()> {
        ensure!(!roles.contains(&Role::Coordinator), "the coordinator keeps its three members");
        let lock = self.lock_for_change()?;
        let status = Status::from_any(&self.gateways())?;
        let settings = self.nodes.iter().map(|node| Settings::read(&self.dir.config(&node.name)));
        let settings = settings.collect::<Result<Vec<_>>>()?;
        let model = settings.last().context("this machine has no node to take the settings from")?;
        let mut addresses = free_addresses(&settings)?;
        let mut address = || addresses.next().context("there are no more free ports");

        let mut names = Vec::new();
        for _ in 0..count {
            let size = |zone: &&String| self.nodes.iter().filter(|node| node.zone == **zone).count();
            let zone = settings.iter().flat_map(|node| &node.zone).min_by_key(size).context("no node has a zone")?;
            let is_free = |name: &String| status.node(name).is_none() && self.names().all(|other| other != name);
            // An interrupted `remove` leaves data, on which a new node would take itself for the removed one.
            let has_no_data = |name: &String| {
                let has_data = self.dir.has_data(name);
                if has_data {
                    eprintln!("{} belongs to no node, and is left as it is", self.dir.data(name).display());
                }
                !has_data
            };
            let name = names_to_give(zone, &self.elsewhere).filter(is_free).find(has_no_data);
            let name = name.expect("numbers do not run out");
            let settings = Settings {
                name: Some(name.clone()),
                zone: Some(zone.clone()),
                roles: roles.to_vec(),
                http: roles.contains(&Role::Gateway).then(&mut address).transpose()?,
                listen: Some(address()?),
                advertise: None,
                dir: None,
                ..model.clone()
            };
            self.nodes.push(self.dir.enter(&settings, &lock)?);
            names.push(name);
        }
        self.dir.write_manifest(&self.nodes, &lock)?;
        self.start_and_wait(&names, &[], lock)
    }

    pub(super) fn remove(&mut self, names: &[String]) -> Result<()> {
        let leaving = names.iter().map(|name| self.node(name).cloned()).collect::<Result<Vec<_>>>()?;
        nodes::remove(&self.gateways(), names)?;
        let lock = self.lock_for_change()?;
        // Another command may have removed one too, and added a new node by its name.
        let status = Status::from_any(&self.gateways())?;
        if let Some(name) = names.iter().find(|name| status.node(name).is_some()) {
            bail!("the cluster has a node called {name} again, so no data was deleted");
        }
        leaving.iter().try_for_each(|node| self.stop(node))?;
        self.nodes.retain(|node| !names.contains(&node.name));
        self.dir.write_manifest(&self.nodes, &lock)?;
        for name in names {
            if let Some(dir) = Settings::read(&self.dir.config(name))?.dir {
                eprintln!("the data of {name} is left in {}, which its settings named", dir.display());
            }
            self.dir.forget(name, &lock)?;
        }
        Ok(())
    }

    pub(super) fn replace(&mut self, name: &str) -> Result<()> {
        let lock = self.lock_for_change()?;
        let node = self.node(name)?;
        // Such a path may be relative, or shared with a copy of this directory, so it is not ours to empty.
        if let Some(dir) = Settings::read(&self.dir.config(name))?.dir {
            bail!(
                "the settings of {name} have `dir = {dir:?}`, and this command deletes data only in {}. Take that line out first",
                self.dir.data(name).display()
            );
        }
        self.ensure_dispensable(node, MAX_WAIT, &lock).context("its data may be needed")?;
        let was_running = !self.needs_start(node);
        self.stop(node)?;
        // The lock holds off no other machine. But each stops its node before this look, so of two, one sees the other.
        if let Err(error) = self.ensure_dispensable(node, MAX_WAIT_AFTER_A_STOP, &lock) {
            if was_running {
                self.start_under(&[node], &[], &lock)?;
            }
            return Err(error.context("its data may be needed, and has been kept"));
        }
        self.dir.empty(name, &lock)?;
        self.start_and_wait(&[name.into()], &["--take-back"], lock)
    }

    /// Without names, all nodes.
    pub(super) fn restart(&mut self, names: &[String], force: bool) -> Result<()> {
        let named = names.iter().map(|name| self.node(name).cloned()).collect::<Result<Vec<_>>>()?;
        self.ensure_can_take_over()?;
        for Entry { name, .. } in if names.is_empty() { self.nodes.clone() } else { named } {
            let lock = self.lock_for_change()?;
            let Ok(node) = self.node(&name) else {
                eprintln!("{name} has been removed meanwhile");
                continue;
            };
            if !force {
                let refusal = || format!("restarting {} would fail requests, so it takes --force", node.name);
                self.ensure_dispensable(node, MAX_WAIT, &lock).with_context(refusal)?;
            }
            eprintln!("restarting {}", node.name);
            self.stop(node)?;
            self.start_and_wait(std::slice::from_ref(&node.name), &[], lock)?;
        }
        Ok(())
    }

    fn lock_for_change(&mut self) -> Result<Lock> {
        let (cluster, lock) = self.lock()?;
        *self = cluster;
        Ok(lock)
    }

    /// A node can be spared if the other two zones are whole. One whose replicas have been rebuilt is not missed.
    /// That stays so only while no other command can stop one.
    fn ensure_dispensable(&self, node: &Entry, max_wait: Duration, _: &Lock) -> Result<()> {
        let check = || {
            let status = Status::from_any(&self.gateways())?;
            let is_out = |other: &&Node| other.is_member() && other.name != node.name && other.state != "serving";
            if node.roles.contains(&Role::Coordinator)
                && status.vacant_seat.is_none()
                && let Some(Node { name, zone, state, .. }) = status.nodes.iter().find(is_out)
            {
                bail!(
                    "{name} in zone {zone} is {state}, and a member of the coordinator that starts must hear from both \
                     of its peers. Every read and write would stop until {name} is back. Bring it back first; if its \
                     disk is gone, `cluster replace {name}` starts it on an empty disk"
                );
            }
            ensure!(status.leader.is_some(), "the coordinator has no leader");
            // After an evacuation, it has peers in its own zone too.
            let held = status.node(&node.name).map_or(&[][..], |it| &it.holds);
            let is_peer = |other: &Node| other.name != node.name && other.holds.iter().any(|set| held.contains(set));
            let is_member = node.roles.contains(&Role::Coordinator);
            let is_needed = |other: &Node| !other.holds.is_empty() || is_member && other.is_member();
            let mut others =
                status.nodes.iter().filter(|other| other.zone != node.zone && is_needed(other) || is_peer(other));
            match others.find(|other| other.state != "serving") {
                Some(other) => bail!("{} in zone {} is {}", other.name, other.zone, other.state),
                None => Ok(()),
            }
        };
        if wait_until(max_wait, || check().is_ok()) { Ok(()) } else { check() }
    }

    fn stop(&self, node: &Entry) -> Result<()> {
        let process = self.dir.process(&node.name);
        // A frozen one would not act on the first signal.
        process.signal(Signal::TERM);
        process.signal(Signal::CONT);
        if !wait_until(epochal_http::LONGEST_DRAIN + EXIT_TIMEOUT, || !process.is_running()) {
            process.signal(Signal::KILL);
        }
        ensure!(wait_until(EXIT_TIMEOUT, || !process.is_running()), "{} does not exit", node.name);
        Ok(())
    }

    fn start_and_wait(&self, names: &[String], flags: &[&str], lock: Lock) -> Result<()> {
        let started = names.iter().map(|name| self.node(name)).collect::<Result<Vec<_>>>()?;
        self.start_under(&started, flags, &lock)?;
        drop(lock);
        nodes::wait(&self.gateways(), names, || match started.iter().find(|node| self.needs_start(node)) {
            Some(node) => bail!("{} exited. {}", node.name, self.log_tail(node)),
            None => Ok(()),
        })
    }
}

/// The names that this machine may give to nodes of a zone. No lock holds off the zone's other machines, and of two nodes
/// with one name, the empty one would pass for the other's replacement. So the machines' numbers never meet.
fn names_to_give(zone: &str, elsewhere: &[Remote]) -> impl Iterator<Item = String> {
    let places = |zone: &str| {
        BTreeSet::from_iter(elsewhere.iter().filter_map(|node| node.name.strip_prefix(zone)?.parse::<usize>().ok()))
    };
    // The plan dealt the zone's first numbers out to its machines, one each.
    let others = places(zone);
    let first = (1..).find(|place| !others.contains(place)).expect("numbers do not run out");
    // They all see the other zones alike, and each of those began with at least as many nodes as this one has machines.
    let sizes = ZONES.into_iter().filter(|&other| other != zone).map(|other| places(other).len());
    let step = sizes.min().filter(|_| !others.is_empty()).unwrap_or(1).max(1);
    (first..).step_by(step).map(move |place| format!("{zone}{place}"))
}

/// Those from the cluster's first port up that are neither in use nor kept for one of these nodes.
fn free_addresses(nodes: &[Settings]) -> Result<impl Iterator<Item = String> + use<>> {
    let taken = nodes.iter().flat_map(|node| node.listen.iter().chain(&node.http));
    let taken = taken.filter_map(|address| address.rsplit_once(':'));
    let taken: BTreeSet<(u16, String)> =
        taken.filter_map(|(host, port)| Some((port.parse().ok()?, host.into()))).collect();
    let (first, host) = taken.first().cloned().context("no node has an address")?;
    let free = (first..=u16::MAX).map(move |port| (port, host.clone())).filter(move |address| !taken.contains(address));
    Ok(free.map(|(port, host)| format!("{host}:{port}")).filter(|address| TcpListener::bind(address).is_ok()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::plan::{Plan, Shape};

    #[test]
    fn no_two_machines_give_the_same_name() {
        for (machines, nodes) in [3, 6, 9, 27].into_iter().flat_map(|it| (it..3 * it).map(move |nodes| (it, nodes))) {
            let hosts = Vec::from_iter((0..machines).map(|number| format!("host{number}")));
            let mut given = BTreeSet::new();
            for host in &hosts {
                let (machines, machine) = (hosts.clone(), Some(host.clone()));
                let plan = Plan::new(&Shape { nodes: Some(nodes), machines, machine, ..Shape::default() }, 8).unwrap();
                let (here, far): (Vec<_>, Vec<_>) = plan.nodes.into_iter().partition(|node| node.here);
                let elsewhere = Vec::from_iter(far.into_iter().map(|node| Remote { name: node.name, url: None }));
                assert!(names_to_give(here[0].zone, &elsewhere).take(20).all(|name| given.insert(name)), "{nodes}");
            }
        }
    }

    #[test]
    fn a_machine_that_is_alone_counts_on() {
        assert_eq!(Vec::from_iter(names_to_give("b", &[]).take(3)), ["b1", "b2", "b3"]);
    }
}
