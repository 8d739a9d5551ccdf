//! A node is replaced under its own address, and the first machine goes on running. Calls reach now one, and now the other.
//!
//! Meanwhile members restart and their disks fill, so that they forget what they have not synced. Wall clocks jump, stand still
//! and run backwards throughout, which excuses nothing.

use super::Nemesis;
use crate::{Cluster, Condition, Imposed, dice::Dice};
use std::convert::Infallible;
use std::time::Duration;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// Sets one clock or another every second or so: to 1970, or about one time of day that is decades later.
pub(super) async fn meddle_with_clocks(cluster: &Cluster, dice: &Dice) -> Infallible {
    loop {
        for node in cluster.shape.nodes().filter(|_| dice.one_in(4)) {
            let time = *dice.pick(&[0, 57, 57, 57, 200]) * YEAR + dice.millis(0..*dice.pick(&[60_000, 7_200_000]));
            cluster.set_wall_clock(node, time, *dice.pick(&[1, 1, 0, -1]));
        }
        dice.pause(0..2000).await;
    }
}

/// A member that is led to the replaced machine now and then.
#[derive(Clone, Copy)]
struct Stray {
    member: usize,
    /// So many times in two it restarts on the way there and back, and as often its disk is full or fails while it is there.
    frailty: usize,
}

impl Nemesis<'_> {
    /// Mostly the node is a member, and the seat of another is vacant at first.
    pub(super) async fn replace_a_living_node(&self) {
        let Nemesis { cluster, dice, .. } = self;
        let shape = &cluster.shape;
        let mut members = shape.coordinators();
        let member = members.swap_remove(dice.within(0..3));
        let node = if dice.one_in(6) { *dice.pick(&shape.zone_of(member)) } else { member };
        let absent = members.swap_remove(dice.within(0..2));
        let mut absence = None;
        if !dice.one_in(4) {
            absence = Some(self.isolate(&shape.zone_of(absent), &[]));
            dice.pause(29_000..36_000).await;
        }
        if !cluster.may_forget(node) {
            return absence.into_iter().for_each(|it| cluster.lift(it));
        }
        let replaced = cluster.replace_alive(node);
        // Each keeps its nature for the whole run, which meets long series of one mishap more often than an even mix would.
        let survivor = Stray { member: members[0], frailty: *dice.pick(&[1, 2, 2]) };
        let returner = Stray { member: absent, frailty: *dice.pick(&[0, 0, 1]) };
        for round in 0..dice.within(2..6) {
            let away = if absence.is_some() { shape.zone_of(absent) } else { Vec::new() };
            let aside = (!dice.one_in(6)).then(|| self.isolate(&[node], &[]));
            cluster.rewire_successor(&[], &away);
            self.linger().await;
            if let Some(absence) = absence.take_if(|_| round > 0 && !dice.one_in(3)) {
                cluster.lift(absence);
                cluster.rewire_successor(&[], &[]);
                self.linger().await;
            }
            aside.into_iter().for_each(|it| cluster.lift(it));
            match absence.is_some() {
                true => self.stray(survivor, node, &away).await,
                false => self.stray(*dice.pick(&[survivor, returner, returner]), node, &[]).await,
            }
        }
        absence.into_iter().for_each(|it| cluster.lift(it));
        cluster.keep_one_machine(replaced, !dice.one_in(4));
    }

    /// For a while the address leads a member's zone to the replaced machine, and mostly they reach nobody else.
    async fn stray(&self, Stray { member, frailty }: Stray, replaced: usize, away: &[usize]) {
        let Nemesis { cluster, dice, .. } = self;
        let zone = cluster.shape.zone_of(member);
        let mut imposed = Vec::new();
        if dice.one_in(5) {
            cluster.rewire_successor(&zone, away);
        } else {
            imposed.extend([self.isolate(&zone, &[replaced]), self.isolate(&[replaced], &zone)]);
            cluster.rewire_successor(&zone, &[&zone, away].concat());
        }
        let restart = || {
            tracing::info!("node {member} restarts");
            if dice.one_in(4) { cluster.strike(member).power_cut() } else { cluster.strike(member).kill() }
        };
        let restarts = dice.within(0..2) < frailty;
        if restarts {
            restart();
        }
        if dice.within(0..2) < frailty {
            let ailments =
                [Condition::DiskFull, Condition::DiskRoom(0), Condition::DiskRoom(0), Condition::SyncsFailing];
            imposed.push(cluster.impose(&[member], &[dice.pick(&ailments).clone()]));
        }
        self.linger().await;
        if dice.one_in(8) {
            tracing::info!("the successor loses power");
            cluster.successor().power_cut();
        }
        if restarts {
            restart();
        }
        imposed.into_iter().for_each(|it| cluster.lift(it));
    }

    /// Cuts nodes off from all others but some.
    fn isolate(&self, nodes: &[usize], company: &[usize]) -> Imposed {
        self.cluster.impose(nodes, &Condition::apart_from(&self.cluster.shape.except(&[nodes, company].concat())))
    }

    /// Mostly for long enough that connections to the other machine have ended, and members have recovered.
    async fn linger(&self) {
        self.catch_clients_at_work().await;
        self.dice.pause(if self.dice.one_in(6) { 0..3000 } else { 6000..12_000 }).await;
        self.catch_clients_at_work().await;
    }
}
