//! The faults, and the seeded order in which they strike. Each is healed before the next, so that no more than one
//! replica's state is ever lost at a time.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use fastrand::Rng;
use rustix::process::Signal;

use super::disk::{self, Flip};
use super::{Cluster, NAMES, NODES, RECOVERY_PATIENCE, VISITOR};
use crate::history::{Cut, Event, Fault, Recorder, SECOND};

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Kind {
    Kill,
    KillLeader,
    Freeze,
    FreezeLeader,
    Stutter,
    KillZone,
    CutZone,
    CutLeadersZone,
    /// The zone hears the others, but they do not hear it.
    MuteZone,
    DeafenZone,
    EmptyDisk,
    OlderDisk,
    CorruptDisk,
    TwoDown,
    /// A replica forgets writes that only one other holds, and comes back while that one is frozen.
    Amnesia,
    KillAll,
    KillAllAndRollOneBack,
    /// Two nodes of one zone cannot reach each other, though all others reach both.
    CutLink,
    /// The same, in one direction.
    MuteLink,
    /// One link after another is silent for a moment, in one direction.
    FlickerLinks,
    /// Bits flip in the files of a node that goes on running, and whose own clients are owed full service.
    Rot,
}

const ROTTEN_BITS: usize = 200;

pub const SHORT: [Kind; 4] = [Kind::KillLeader, Kind::CutZone, Kind::Amnesia, Kind::KillAll];

/// The faults of single links, and rot, run only by name. Among these they would change what every seed does.
pub fn usual() -> Vec<Kind> {
    let by_name = |kind: &Kind| matches!(kind, Kind::CutLink | Kind::MuteLink | Kind::FlickerLinks | Kind::Rot);
    Kind::value_variants().iter().copied().filter(|kind| !by_name(kind)).collect()
}

/// Injects each of `kinds` once. Returns false at the first fault that the cluster does not recover from.
pub fn inject(cluster: &mut Cluster, recorder: &Recorder, kinds: &[Kind], seed: u64) -> Result<bool> {
    let mut schedule = Rng::with_seed(seed);
    let mut kinds = kinds.to_vec();
    schedule.shuffle(&mut kinds);
    for (number, kind) in kinds.into_iter().enumerate() {
        pause_ms(schedule.u64(500..1500));
        if cluster.extras.moves {
            cluster.start_moves(number, &mut schedule)?;
        }
        let fault = Fault { what: format!("{kind:?}"), began: recorder.now(), tolerable: true, ..Fault::default() };
        let mut strike = Strike { cluster, recorder, rng: schedule.fork(), fault, is_damaged: false };
        strike.run(kind)?;
        let Strike { mut fault, is_damaged, .. } = strike;
        pause_ms(200);
        fault.recovered = !is_damaged && cluster.wait_until_whole();
        fault.ended = recorder.now();
        cluster.see_visitor_off()?;
        let seconds = |time| time as f64 / SECOND as f64;
        eprintln!("{:6.1} to {:6.1} s  {}", seconds(fault.began), seconds(fault.ended), fault.what);
        let recovered = fault.recovered;
        recorder.record(Event::Fault(fault));
        if !recovered {
            return Ok(false);
        }
    }
    Ok(true)
}

fn pause_ms(milliseconds: u64) {
    sleep(Duration::from_millis(milliseconds));
}

/// The node in the next zone that holds the same data.
fn next_replica(node: usize) -> usize {
    node / 3 * 3 + (node + 1) % 3
}

struct Strike<'a> {
    cluster: &'a mut Cluster,
    recorder: &'a Recorder,
    rng: Rng,
    fault: Fault,
    /// Damage is left that the status may know nothing of.
    is_damaged: bool,
}

impl Strike<'_> {
    fn run(&mut self, kind: Kind) -> Result<()> {
        let mut node = self.rng.usize(..NODES);
        if matches!(kind, Kind::KillLeader | Kind::FreezeLeader | Kind::CutLeadersZone) {
            node = self.cluster.leader().unwrap_or(node);
        }
        self.fault.what += &format!(" {}", NAMES[node]);
        self.fault.tolerable =
            !matches!(kind, Kind::TwoDown | Kind::Amnesia | Kind::KillAll | Kind::KillAllAndRollOneBack);
        let all = self.cluster.nodes();
        let dir = self.cluster.dir(node);
        let zone = Vec::from_iter(all.iter().copied().filter(|&other| self.cluster.zone(other) == node % 3));
        match kind {
            Kind::Kill | Kind::KillLeader => self.restart(&[node], 3000, |_| Ok(())),
            Kind::KillZone => self.restart(&zone, 3000, |_| Ok(())),
            Kind::TwoDown => self.restart(&[node, next_replica(node)], 6000, |_| Ok(())),
            Kind::KillAll => self.restart(&all, 300, |_| Ok(())),
            Kind::Freeze | Kind::FreezeLeader => self.freeze(node, 10_000),
            Kind::Stutter => (0..10).try_for_each(|_| {
                let frozen_ms = self.rng.u64(50..700);
                self.freeze(node, frozen_ms).map(|()| pause_ms(150))
            }),
            Kind::CutZone | Kind::CutLeadersZone | Kind::MuteZone | Kind::DeafenZone => {
                self.cut(&zone, kind);
                Ok(())
            }
            Kind::EmptyDisk => self.restart(&[node], 1000, |_| disk::empty(&dir)),
            Kind::CorruptDisk => self.restart(&[node], 500, |strike| {
                strike.fault.what += &disk::corrupt(&dir, &mut strike.rng)?;
                Ok(())
            }),
            Kind::OlderDisk => self.roll_back(node, &[node]),
            Kind::KillAllAndRollOneBack => self.roll_back(node, &all),
            Kind::Amnesia => self.amnesia(node),
            Kind::CutLink | Kind::MuteLink => {
                self.cut_link(node, kind);
                Ok(())
            }
            Kind::FlickerLinks => {
                self.flicker(&all);
                Ok(())
            }
            Kind::Rot => {
                self.rot(node);
                Ok(())
            }
        }
    }

    fn restart(&mut self, nodes: &[usize], down_ms: u64, meddle: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.fault.stopped.extend(nodes);
        self.cluster.kill(nodes)?;
        meddle(self)?;
        pause_ms(down_ms);
        nodes.iter().try_for_each(|&node| self.cluster.start(node))
    }

    fn freeze(&mut self, node: usize, frozen_ms: u64) -> Result<()> {
        self.fault.stopped.push(node);
        self.cluster.signal(node, Signal::STOP)?;
        pause_ms(frozen_ms);
        self.cluster.signal(node, Signal::CONT)
    }

    fn cut(&mut self, zone: &[usize], kind: Kind) {
        let others = || (0..=NODES).filter(|node| !zone.contains(node));
        let outward = zone.iter().flat_map(|&inside| others().map(move |outside| (inside, outside)));
        let inward = outward.clone().map(|(inside, outside)| (outside, inside));
        self.cluster.links.set_cut(match kind {
            Kind::MuteZone => outward.collect(),
            Kind::DeafenZone => inward.collect(),
            _ => outward.chain(inward).collect(),
        });
        let from = self.recorder.now();
        // Well past the 5 s for which stale answers are allowed.
        pause_ms(8000);
        self.fault.cut = Some(Cut { gateways: zone.to_vec(), from, to: self.recorder.now() });
        self.cluster.links.heal();
    }

    /// Every gateway still reaches a majority of everything, so all owe full service.
    fn cut_link(&mut self, node: usize, kind: Kind) {
        // With the visitor, a zone has a third node, whose gateway may send a search across the link.
        let mut ends = match &self.cluster.visitor {
            Some(visitor) => [node / 3 * 3 + visitor.zone, VISITOR],
            None => [node, (node + 3) % NODES],
        };
        self.rng.shuffle(&mut ends);
        let [from, to] = ends;
        self.fault.what = format!("{kind:?} {} to {}", self.cluster.name(from), self.cluster.name(to));
        self.cluster.links.set_cut(match kind {
            Kind::MuteLink => vec![(from, to)],
            _ => vec![(from, to), (to, from)],
        });
        pause_ms(8000);
        self.cluster.links.heal();
    }

    fn flicker(&mut self, nodes: &[usize]) {
        self.fault.what = "FlickerLinks".into();
        for _ in 0..40 {
            let ends = self.rng.choose_multiple(nodes.iter().copied(), 2);
            let from = self.rng.usize(..2);
            self.cluster.links.set_cut(vec![(ends[from], ends[1 - from])]);
            pause_ms(self.rng.u64(20..400));
        }
        self.cluster.links.heal();
    }

    /// Lasts until the node has got rid of every bit, or has had its time for that.
    fn rot(&mut self, node: usize) {
        let dir = self.cluster.dir(node);
        let mut flips = Vec::new();
        while flips.len() < ROTTEN_BITS {
            flips.extend(Flip::anywhere_in(&dir, &mut self.rng));
        }
        let deadline = Instant::now() + RECOVERY_PATIENCE;
        while !flips.is_empty() && Instant::now() < deadline {
            pause_ms(100);
            flips.retain(Flip::remains);
        }
        self.fault.what += &format!(", {} of {ROTTEN_BITS} bits left", flips.len());
        self.is_damaged = !flips.is_empty();
    }

    /// Returns a closure that puts the copy back.
    fn back_up(&mut self, node: usize) -> Result<impl FnOnce() -> Result<()> + use<>> {
        let dir = self.cluster.dir(node);
        let backup = self.cluster.data.path().join("backup");
        self.fault.stopped.push(node);
        self.cluster.signal(node, Signal::STOP)?;
        // Lets system calls that are under way finish.
        pause_ms(200);
        disk::copy(&dir, &backup)?;
        self.cluster.signal(node, Signal::CONT)?;
        Ok(move || disk::copy(&backup, &dir))
    }

    fn roll_back(&mut self, node: usize, killed: &[usize]) -> Result<()> {
        let restore = self.back_up(node)?;
        pause_ms(2500);
        self.restart(killed, 300, |_| restore())
    }

    /// If `node` voted or answered before catching up, it and the laggard would be a majority that lacks writes.
    fn amnesia(&mut self, node: usize) -> Result<()> {
        let holder = next_replica(node);
        let laggard = next_replica(next_replica(node));
        let dir = self.cluster.dir(node);
        let restore = self.back_up(node)?;
        self.fault.stopped.extend([holder, laggard]);
        pause_ms(500);
        self.cluster.kill(&[laggard])?;
        pause_ms(2500);
        self.cluster.signal(holder, Signal::STOP)?;
        let emptied = self.rng.bool();
        self.fault.what += if emptied { ", emptied" } else { ", rolled back" };
        self.restart(&[node, laggard], 0, |_| if emptied { disk::empty(&dir) } else { restore() })?;
        pause_ms(4000);
        self.cluster.signal(holder, Signal::CONT)
    }
}
