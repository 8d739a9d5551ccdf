//! What is done to the cluster in each row, while the traffic runs.

use crate::Setup;
use crate::cluster::{Cluster, Rigging, Status};
use crate::cut::{Cut, Direction};
use crate::disk::{self, Corruption};
use crate::probes::{KeyedWrites, Pinned};
use crate::rot;
use crate::table::{Damage, Fault, Row, Victims};
use anyhow::{Context, Result, anyhow, ensure};
use faults::judge::{Promise, Span};
use harness::layout::{COORDINATORS, name, zone_of};
use referee::target::Target;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Even the short form must outlast a request's timeout and the bound on staleness, both 5 s, where those matter.
const PAST_TIMEOUTS: Duration = Duration::from_secs(7);
/// How long a zone is down before anything else fails.
const OUTAGE: Duration = Duration::from_secs(60);
/// How far inside a real cut the span is that the referee is told of.
const MARGIN: Duration = Duration::from_millis(100);

/// A row, with its victims chosen.
pub struct Script<'a> {
    setup: &'a Setup,
    row: Row,
    pub victims: Vec<usize>,
    /// For rows in which a node rebuilds.
    pinned: Option<Pinned>,
}

impl<'a> Script<'a> {
    /// Does what has to be done before the traffic starts.
    pub fn prepare(setup: &'a Setup, row: Row, cluster: &mut Cluster, target: &Target) -> Result<Script<'a>> {
        let victims = row.victims.choose(cluster)?;
        if let Fault::Disk(Damage::Older) = row.fault {
            // Any coordinator may be the leader by the time that they are all back.
            let candidates = if victims[0] < COORDINATORS { (0..COORDINATORS).collect() } else { victims.clone() };
            cluster.kill(&candidates)?;
            candidates.iter().try_for_each(|&node| disk::copy(&cluster.data(node), &backup(cluster, node)))?;
            cluster.start(&candidates)?;
            cluster.wait_until_serving()?;
        }
        let victims = if victims.len() == 1 && victims[0] < COORDINATORS { vec![cluster.leader()?] } else { victims };
        let pinned = matches!(row.fault, Fault::Disk(_)).then(|| Pinned::open(cluster, target)).transpose()?;
        Ok(Script { setup, row, victims, pinned })
    }

    /// Whether few of the wrong answers that it might cause would show in a sample of the searches.
    pub fn needs_every_search_checked(&self) -> bool {
        matches!(self.row.fault, Fault::Rot)
    }

    /// When the victims are certainly on the minority side, if they ever are.
    pub fn isolation(&self) -> Option<Range<Duration>> {
        let from = self.setup.calm + MARGIN;
        matches!(self.row.fault, Fault::Cut(_)).then(|| from..from + self.setup.fault.max(PAST_TIMEOUTS))
    }

    pub fn play(&mut self, stage: &mut Stage) -> Result<()> {
        let victims = self.victims.clone();
        let length = self.setup.fault;
        let victim = victims.first().copied().unwrap_or_default();
        match self.row.fault {
            Fault::Freeze => {
                stage.fault("frozen", &victims, Promise::CarryOn, |cluster| cluster.freeze(victim, length))
            }
            Fault::Slow => stage.fault("slow", &victims, Promise::CarryOn, |cluster| slow(cluster, victim, length)),
            Fault::Kill => match self.row.victims {
                Victims::All => stage.kill(&victims, Promise::Nothing, self.setup.calm),
                Victims::TwoReplicas => stage.kill(&victims, Promise::SearchesOnly, length.max(PAST_TIMEOUTS)),
                _ => stage.kill(&victims, Promise::CarryOn, length),
            },
            Fault::RestartsBeside => restart_beside(stage, &victims),
            Fault::Cut(direction) => self.cut(stage, direction),
            Fault::Disk(damage) => self.damage(stage, victim, damage),
            Fault::Rot => {
                // It is not named as a victim, since its own gateway must not fail a request either.
                let Setup { bits, seed, .. } = *self.setup;
                let what = format!("{bits} bits flipped on {}", name(victim));
                stage.fault(&what, &[], Promise::CarryOn, |cluster| rot::inflict(cluster, victim, bits, seed))?;
                self.rely_on(stage, victim)
            }
            Fault::FullDisk => {
                stage.fault("disk full", &victims, Promise::CarryOn, |cluster| fill_disk(cluster, victim, length))?;
                self.rely_on(stage, victim)
            }
            Fault::KillInMidWrite => kill_in_mid_write(stage, victim, length),
            Fault::Clocks => stage.fault("clocks jump", &[], Promise::CarryOn, |cluster| shake_clocks(cluster, length)),
        }
    }

    fn cut(&self, stage: &mut Stage, direction: Direction) -> Result<()> {
        let start = stage.start;
        let isolation = self.isolation().context("this row isolates nobody")?;
        stage.fault("cut off", &self.victims, Promise::CarryOn, |cluster| {
            let links = &rigging(cluster)?.links;
            links.set_cut(Cut { zone: zone_of(self.victims[0]), direction }.pairs(self.setup.nodes));
            ensure!(start.elapsed() < isolation.start, "this program was too slow to cut the network in time");
            sleep((isolation.end + MARGIN).saturating_sub(start.elapsed()));
            links.heal();
            Ok(())
        })
    }

    fn damage(&mut self, stage: &mut Stage, victim: usize, damage: Damage) -> Result<()> {
        let data = stage.cluster.data(victim);
        let discarded = stage.cluster.scratch().join("discarded");
        let mut corruption = None;
        stage.fault("disk damaged", &[victim], Promise::CarryOn, |cluster| {
            cluster.kill(&[victim])?;
            match damage {
                Damage::Empty => fs::rename(&data, &discarded)?,
                Damage::Older => fs::rename(&data, &discarded).and(fs::rename(backup(cluster, victim), &data))?,
                Damage::Corrupt if victim < COORDINATORS => {
                    corruption = Some(Corruption::inflict(&data.join("coordinator"))?);
                }
                Damage::Corrupt => corruption = Some(Corruption::inflict(&data)?),
            }
            cluster.start(&[victim])
        })?;
        if let Some(corruption) = corruption {
            ensure!(!corruption.remains(), "{} serves with {} still corrupt", name(victim), corruption.file.display());
        }
        self.rely_on(stage, victim)?;

        let pinned = self.pinned.take().context("nothing was pinned")?;
        let peers = stage.cluster.plain_nodes_outside(zone_of(victim));
        stage.fault("killed, to read a pin", &peers, Promise::Nothing, |cluster| {
            cluster.kill(&peers)?;
            pinned.verify(cluster, victim).context("reading a point in time from the rebuilt node")?;
            cluster.start(&peers)
        })?;
        pinned.close(stage.cluster)
    }

    /// With another zone down, no write is acknowledged unless `node` really has recovered.
    fn rely_on(&self, stage: &mut Stage, node: usize) -> Result<()> {
        let zone = stage.cluster.zone(zone_of(node + 1));
        stage.kill(&zone, Promise::CarryOn, self.setup.calm)
    }
}

/// Removes the copies of data directories that a script has left.
pub fn tidy(cluster: &Cluster) {
    for dir in ["discarded", "backups"] {
        let _ = fs::remove_dir_all(cluster.scratch().join(dir)); // Most rows leave neither.
    }
}

/// A cluster under traffic, and the record of the faults so far.
pub struct Stage<'s, 'a> {
    pub cluster: &'s mut Cluster<'a>,
    pub start: Instant,
    pub calm: Duration,
    pub spans: Vec<Span>,
}

impl Stage<'_, '_> {
    /// Leaves the cluster alone for a while, runs `inflict`, which also heals, and waits until every node serves.
    fn fault(
        &mut self,
        what: &str,
        victims: &[usize],
        promise: Promise,
        inflict: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<()> {
        let calm_until = Instant::now() + self.calm;
        let hits_leader = victims.contains(&self.cluster.leader()?);
        sleep(calm_until.saturating_duration_since(Instant::now()));

        let now = |start: Instant| start.elapsed().as_micros() as u64;
        let from = now(self.start);
        let inflicted = inflict(self.cluster);
        let healed = now(self.start);
        let recovered = inflicted.and_then(|()| self.cluster.wait_until_serving());
        let label = match victims.len() {
            0 => what.into(),
            1..=4 => format!("{} {what}", victims.iter().map(|&node| name(node)).collect::<Vec<_>>().join(" ")),
            count => format!("{count} nodes {what}"),
        };
        let victims = victims.to_vec();
        let to = now(self.start);
        self.spans.push(Span { label, victims, hits_leader, promise, from, healed, to });
        recovered
    }

    fn kill(&mut self, victims: &[usize], promise: Promise, length: Duration) -> Result<()> {
        self.fault("killed", victims, promise, |cluster| {
            cluster.kill(victims)?;
            sleep(length);
            cluster.start(victims)
        })
    }
}

/// Each survivor comes back once with its own disk and once with an older copy or an empty one.
fn restart_beside(stage: &mut Stage, zone: &[usize]) -> Result<()> {
    stage.fault("down, beside restarts", zone, Promise::Nothing, |cluster| {
        cluster.kill(zone)?;
        sleep(OUTAGE);
        let [first, second] = [1, 2].map(|step| zone_of(zone[0] + step));
        let discarded = cluster.scratch().join("discarded");
        fs::create_dir_all(&discarded)?;
        for (member, peer, is_older) in [(first, second, true), (second, first, false)] {
            let (data, copy) = (cluster.data(member), backup(cluster, member));
            cluster.kill(&[member])?;
            disk::copy(&data, &copy)?;
            resume(cluster, member, peer)?;

            cluster.kill(&[member])?;
            fs::rename(&data, discarded.join(name(member)))?;
            if is_older {
                fs::rename(&copy, &data)?;
            }
            resume(cluster, member, peer)?;
        }
        cluster.start(zone)
    })
}

/// Starts a node, and requires the watermark to rise within ten seconds of its having caught up.
fn resume(cluster: &mut Cluster, node: usize, gateway: usize) -> Result<()> {
    cluster.start(&[node])?;
    let within = |seconds, what: &str, holds: &dyn Fn(&Status) -> bool| {
        let began = Instant::now();
        loop {
            if let Some(status) = cluster.status(gateway).ok().filter(holds) {
                return Ok(status);
            }
            ensure!(began.elapsed().as_secs() < seconds, "after the start of {}, {what} for {seconds} s", name(node));
            sleep(MARGIN);
        }
    };
    let serves = |status: &Status| status.node(node).is_some_and(|node| node.state == "serving");
    let caught_up = within(60, "it did not serve", &serves)?.watermark;
    within(10, "no write was taken", &|status| status.watermark > caught_up)?;
    sleep(Duration::from_secs(2));
    Ok(())
}

/// By turns, a second in which the node gets a twentieth of its time, and a normal one.
fn slow(cluster: &Cluster, node: usize, length: Duration) -> Result<()> {
    for _ in 0..length.as_secs().div_ceil(2) {
        for _ in 0..10 {
            cluster.freeze(node, Duration::from_millis(95))?;
            sleep(Duration::from_millis(5));
        }
        sleep(Duration::from_secs(1));
    }
    Ok(())
}

fn fill_disk(cluster: &Cluster, node: usize, length: Duration) -> Result<()> {
    cluster.set_room(node, false)?;
    sleep(length);
    let status = cluster.status(zone_of(node + 1))?;
    let status = status.node(node).context("the status leaves a node out")?;
    ensure!(
        status.state != "serving" && status.reason.is_some(),
        "a node does not own up to its full disk: {status:?}"
    );
    cluster.set_room(node, true)
}

fn kill_in_mid_write(stage: &mut Stage, victim: usize, length: Duration) -> Result<()> {
    let doomed = &stage.cluster.url(victim);
    let other = &stage.cluster.url(zone_of(victim + 1));
    let writes = KeyedWrites::create(stage.cluster)?;
    let bulks = std::thread::scope(|scope| {
        let writes = &writes;
        let spawn = |writer| scope.spawn(move || writes.write_until_failure(writer, doomed, other));
        let writers: Vec<_> = (0..KeyedWrites::WRITERS).map(spawn).collect();
        // The writers end only with their gateway.
        stage.kill(&[victim], Promise::CarryOn, length).inspect_err(|_| drop(stage.cluster.kill(&[victim])))?;
        writers.into_iter().map(|writer| writer.join().map_err(|_| anyhow!("a writer panicked"))?).sum::<Result<_>>()
    })?;
    writes.verify(stage.cluster, bulks)
}

/// Twice a second, every node's clock jumps to another time, up to a year either way.
fn shake_clocks(cluster: &Cluster, length: Duration) -> Result<()> {
    const OFFSETS: [i64; 7] = [7, -7, 3600, -660, 90_000, -31_536_000, 31_536_000];
    let clocks = &rigging(cluster)?.clocks;
    for step in 0..2 * length.as_secs() as usize {
        cluster.all().try_for_each(|node| clocks.set(node, OFFSETS[(step + node) % OFFSETS.len()]))?;
        sleep(Duration::from_millis(500));
    }
    cluster.all().try_for_each(|node| clocks.set(node, 0))
}

fn rigging<'c>(cluster: &'c Cluster) -> Result<&'c Rigging> {
    cluster.rigging.as_ref().context("this cluster has no proxies or false clocks")
}

fn backup(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.scratch().join("backups").join(name(node))
}
