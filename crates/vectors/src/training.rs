//! When a region is due to be replaced, and the k-means that makes its successors.
//!
//! One operation serves growth, drift and shrinking: a region is retired, a sample of its vectors is trained on, and all of them are
//! filed anew, in whichever cells are then nearest.

use crate::codebook::{Cell, Codebook, Region};
use crate::point::Point;
use crate::space::Space;

/// A list costs as much to find as some hundred of its codes do to read, and a cell has one in each part of a store.
pub const MIN_CELL_SIZE: u32 = 512;
/// In a large field, a cell is as long as this share of the root of all its vectors. That keeps the codebook small.
const SIZE_FOR_A_ROOT: f64 = 0.2;
const CELLS_IN_A_REGION: usize = 32;
/// A region is replaced once it has grown so many times, or has shrunk so many, or a cell is so many times as long as it should be.
const MAX_GROWTH: u64 = 3;
const MAX_SHRINKAGE: u64 = 8;
const MAX_EXCESS: u64 = 10;
/// No training makes more cells. If that leaves them too long, they are soon replaced in their turn.
const MAX_CELLS: usize = 512;
/// Nor more than have so many dimensions together, which bounds its sample and its result.
const MAX_VALUES: usize = 256 << 10;
const MIN_CELLS: usize = 4;
const SAMPLES_FOR_A_CELL: usize = 64;
const BYTES_FOR_A_SAMPLE: usize = 256;
const BYTES_FOR_A_VALUE: usize = 8;
const ITERATIONS: usize = 10;

/// What the cells of one field are to be like.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// How many vectors a new one is to have.
    pub cell_size: u32,
    /// Of one training.
    max_cells: usize,
}

/// How a region, or the first cell, is to be replaced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Training {
    /// Its vectors.
    pub members: u64,
    /// How many cells to make of them. With none, they go to other regions.
    pub cells: usize,
    /// How many regions to make of those.
    regions: usize,
}

impl Policy {
    /// For a field with so many vectors, whose cells are at least so long, and whose trainings may take so much memory.
    pub fn new(vectors: u64, least_size: u32, dimension: usize, max_bytes: usize) -> Policy {
        let cell_size = least_size.max((SIZE_FOR_A_ROOT * (vectors as f64).sqrt()) as u32);
        let fitting = max_bytes / Training { members: 0, cells: 1, regions: 1 }.bytes(dimension);
        // With fewer, the successors of a region could be as overlong as it was, for ever.
        Policy { cell_size, max_cells: MAX_CELLS.min(MAX_VALUES / dimension).min(fitting).max(MIN_CELLS) }
    }

    /// For some cells with so many vectors, whether or not they are due.
    pub fn training(&self, members: u64) -> Training {
        let wanted = (members / u64::from(self.cell_size)) as usize;
        let cells = self.max_cells.min(wanted);
        // One region with far too few cells would be due at once, and come out the same again. Two get more cells in their turn.
        let least = if wanted >= 2 * cells { 2 } else { 1 };
        Training { members, cells, regions: cells.div_ceil(CELLS_IN_A_REGION).max(least).min(cells) }
    }

    /// Set if the first cell, with so many vectors, is due. Beside open regions it never is, but is emptied into them.
    pub fn for_first_cell(&self, codebook: &Codebook, members: u64) -> Option<Training> {
        (codebook.open().is_empty() && members > MAX_EXCESS * u64::from(self.cell_size)).then(|| self.training(members))
    }

    /// Set if an open region, whose cells have so many vectors, is due. It may yet get those that wait to be filed anew.
    pub fn for_region(&self, region: &Region, lengths: &[u64], waiting: u64) -> Option<Training> {
        let (members, size) = (lengths.iter().sum::<u64>(), u64::from(self.cell_size));
        let usual = size * lengths.len() as u64;
        // Equal vectors cannot be parted. So a cell that they have made long does not count until it has doubled.
        let lump = 2 * region.lumped;
        let has_grown = members > MAX_GROWTH * usual + lump || lengths.iter().any(|&it| it > MAX_EXCESS * size + lump);
        let has_shrunk = members + waiting < usual.min(region.expected).div_ceil(MAX_SHRINKAGE);
        (has_grown || has_shrunk).then(|| self.training(members))
    }
}

impl Training {
    /// What share of the members the sample is to have.
    pub fn share(&self) -> f64 {
        self.share_of(self.members)
    }

    /// Likewise of so many.
    pub fn share_of(&self, all: u64) -> f64 {
        ((self.cells * SAMPLES_FOR_A_CELL) as f64 / all.max(1) as f64).min(1.0)
    }

    /// It may be somewhat larger than that, but no larger than this.
    pub fn max_sample(&self) -> usize {
        self.cells * SAMPLES_FOR_A_CELL * 5 / 4
    }

    /// About how much memory it takes.
    pub fn bytes(&self, dimension: usize) -> usize {
        self.max_sample() * (BYTES_FOR_A_SAMPLE + BYTES_FOR_A_VALUE * dimension)
    }

    /// The new regions. The sample is in a random order. `name` gives the cells of one region, given how many it has.
    pub fn run(&self, space: Space, sample: &[Point], mut name: impl FnMut(usize) -> Vec<Cell>) -> Vec<Region> {
        let (space, all) = (space.of_cells(), Vec::from_iter(sample));
        let members_of = |points: usize| points as u64 * self.members / sample.len() as u64;
        let lump = |points: usize| if points * self.cells > MAX_GROWTH as usize * sample.len() { points } else { 0 };
        let region = |(centroid, points): (Vec<u8>, Vec<&Point>)| {
            let cells = k_means(space, &points, (points.len() * self.cells).div_ceil(sample.len()));
            Region {
                centroid,
                cells: name(cells.len()),
                expected: members_of(points.len()),
                lumped: members_of(cells.iter().map(|(_, points)| points.len()).map(lump).sum()),
                centroids: cells.into_iter().flat_map(|(centroid, _)| centroid).collect(),
            }
        };
        k_means(space, &all, self.regions).into_iter().map(region).collect()
    }
}

/// Lloyd's algorithm, seeded with the first points. Gives up to `k` centroids, each with its points.
fn k_means<'a>(space: Space, points: &[&'a Point], k: usize) -> Vec<(Vec<u8>, Vec<&'a Point>)> {
    let Some(first) = points.first().filter(|_| k > 0) else { return Vec::new() };
    let (mut centroids, mut clusters, mut closeness) = (Vec::new(), Vec::new(), Vec::new());
    points.iter().take(k).for_each(|point| point.put_centroid(&mut centroids));
    for _ in 0..ITERATIONS {
        clusters = vec![Vec::new(); centroids.len() / first.centroid_bytes()];
        for &point in points {
            point.append_closeness(space, &centroids, &mut closeness);
            let nearest = closeness.drain(..).zip(&mut clusters).max_by(|a, b| a.0.0.total_cmp(&b.0.0));
            nearest.expect("there is a centroid").1.push(point);
        }
        clusters.retain(|cluster| !cluster.is_empty());
        centroids.clear();
        for cluster in &clusters {
            let mut sum = vec![0.0; first.values.len()];
            cluster.iter().for_each(|point| point.add_to(space, &mut sum));
            first.put_mean(&sum, cluster.len(), &mut centroids);
        }
    }
    centroids.chunks_exact(first.centroid_bytes()).map(Vec::from).zip(clusters).collect()
}
