//! The cells in which a vector at some point may lie, whenever it was filed.
//!
//! A vector goes to the nearest cell of its day, and stays there while newer cells come up around it, or its own is retired. The
//! cells that are nearest now then say nothing of where it is. But every cell that is still open, and no newer than its own, was
//! there to be chosen, and was not. So its cell is one that no such *elder* is nearer than. Few cells are like that for one point,
//! and as a rule most of them are among the nearest anyway.
//!
//! That takes only the order in which regions were made, and so holds for every codebook at every epoch.

use crate::codebook::{CELLS_COMPARED_TO_FILE, Cell, Codebook};
use crate::point::Point;
use crate::space::Space;

/// A cell is taken unless so many are nearer. One would do for a vector just at the point, and the others are for its neighbours.
const NEARER_CELLS: usize = 3;

/// An open region whose cells have been compared with the point.
struct Rival {
    made: u64,
    closeness: f64,
    cells: usize,
    /// That of its nearest cells.
    nearest: Vec<f64>,
}

impl Codebook {
    /// Those of a point, each with its cosine. The first cell is not among them.
    pub(crate) fn homes(&self, space: Space, point: &Point) -> Vec<(Cell, f32)> {
        let (space, mut closeness) = (space.of_cells(), Vec::new());
        point.append_closeness(space, &self.centroids, &mut closeness);
        let mut regions = Vec::from_iter(closeness.drain(..).map(|(closeness, _)| closeness).enumerate());
        regions.sort_by(|a, b| b.1.total_cmp(&a.1));
        let (mut homes, mut rivals) = (Vec::new(), Vec::<Rival>::new());
        for (number, own) in regions {
            let (region, made) = (&self.regions[number], self.made[number]);
            // Filing compares only the nearest regions. If it has compared this one, it has compared these too.
            let elders = || rivals.iter().filter(|rival| rival.made <= made && rival.closeness > own);
            if elders().map(|elder| elder.cells).sum::<usize>() >= CELLS_COMPARED_TO_FILE {
                continue;
            }
            point.append_closeness(space, &region.centroids, &mut closeness);
            let mut cells = Vec::from_iter(closeness.drain(..).zip(&region.cells));
            cells.sort_by(|a, b| b.0.0.total_cmp(&a.0.0));
            cells.truncate(NEARER_CELLS);
            for (rank, &((closeness, cosine), &cell)) in cells.iter().enumerate() {
                let nearer = elders().flat_map(|elder| &elder.nearest).filter(|&&other| other > closeness);
                homes.extend((rank + nearer.count() < NEARER_CELLS).then_some((cell, cosine)));
            }
            if number < self.open().len() {
                let nearest = cells.iter().map(|((closeness, _), _)| *closeness).collect();
                rivals.push(Rival { made, closeness: own, cells: region.cells.len(), nearest });
            }
        }
        homes
    }
}
