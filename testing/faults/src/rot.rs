//! Flips bits in the files of a node that goes on running.

use crate::cluster::Cluster;
use crate::disk;
use anyhow::{Context, Result, ensure};
use harness::layout::name;
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// A damaged replica stops answering at once, so further bits would test little. They come in bursts, each to a node
/// that is whole.
const BURST_BITS: usize = 25;
const MENDING_TIMEOUT: Duration = Duration::from_secs(180);

/// Returns once the node has got rid of the last bit by itself.
pub fn inflict(cluster: &mut Cluster, node: usize, bits: usize, seed: u64) -> Result<()> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let found_before = damage_found(cluster, node)?;
    let mut slowest = Duration::ZERO;
    for first in (0..bits).step_by(BURST_BITS) {
        let mut flips = Vec::new();
        while flips.len() < BURST_BITS.min(bits - first) {
            flips.extend(Flip::inflict(&cluster.data(node), &mut rng)?);
        }
        let began = Instant::now();
        while let Some(flip) = flips.iter().find(|flip| flip.remains()) {
            ensure!(began.elapsed() < MENDING_TIMEOUT, "{} is still damaged at {}", flip.path.display(), flip.offset);
            sleep(Duration::from_millis(100));
        }
        cluster.wait_until_serving()?;
        slowest = slowest.max(began.elapsed());
    }
    let found = damage_found(cluster, node)? - found_before;
    ensure!(found > 0, "the status of {} tells of no damage", name(node));
    eprintln!(
        "{} had {bits} bits flipped, found damage {found} times, and took at most {slowest:.1?} to be whole",
        name(node)
    );
    Ok(())
}

fn damage_found(cluster: &Cluster, node: usize) -> Result<u64> {
    let status = cluster.status(node)?;
    status.node(node).and_then(|status| status.damage_found).context("the status has no count of damage")
}

struct Flip {
    path: PathBuf,
    /// Held open, to tell it from a later file of the same name.
    file: File,
    offset: u64,
    byte: u8,
}

impl Flip {
    /// Half of the time every byte is as likely as any other, and otherwise every file, or small ones would never be
    /// hit. `None` if the node removed the file just then.
    fn inflict(dir: &Path, rng: &mut fastrand::Rng) -> Result<Option<Flip>> {
        let Ok(paths) = disk::files(dir) else { return Ok(None) };
        let by_size = rng.bool();
        let weight = |path: &PathBuf| path.metadata().map_or(0, |it| if by_size { it.len() } else { it.len().min(1) });
        let weights: Vec<u64> = paths.iter().map(weight).collect();
        let total: u64 = weights.iter().sum();
        ensure!(total > 0, "{} has no files", dir.display());
        let mut left = rng.u64(..total);
        let is_drawn = |weight: &u64| left.checked_sub(*weight).map(|rest| left = rest).is_none();
        let place = weights.iter().position(is_drawn).expect("the draw is below the total");
        Ok(Flip::of(&paths[place], rng))
    }

    fn of(path: &Path, rng: &mut fastrand::Rng) -> Option<Flip> {
        let file = File::options().read(true).write(true).open(path).ok()?;
        let offset = rng.u64(..=file.metadata().ok()?.len().checked_sub(1)?);
        let byte = byte_at(&file, offset)? ^ 1 << rng.u8(..8);
        file.write_all_at(&[byte], offset).ok()?;
        Some(Flip { path: path.into(), file, offset, byte })
    }

    fn remains(&self) -> bool {
        self.file.metadata().is_ok_and(|it| it.nlink() > 0) && byte_at(&self.file, self.offset) == Some(self.byte)
    }
}

fn byte_at(file: &File, offset: u64) -> Option<u8> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).ok().map(|()| byte[0])
}
