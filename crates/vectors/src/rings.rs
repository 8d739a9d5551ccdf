//! Which cells a search reads. It goes by nothing but the query, the codebook and exact counts of matches.
//!
//! The first *ring* has the first cell and the closest others, and as a rule it does for a search without a filter. A filter leaves
//! fewer matches in each cell, so the nearest of those lie further out. The cells that it takes grow with the fourth root of its
//! narrowness: one that leaves a hundredth has three times as many read, and a thirtieth of the codes. While they seem too few,
//! another ring follows.
//!
//! Vectors that were filed before those cells were made may lie in others. The first ring can have [those](Rings::with_homes) too.
//!
//! A filter is *far* from the query if its matches grow denser further out, as those of an unrelated category do. The centroids then
//! tell little of which are nearest, so the rings go on until they have as many codes as a search without a filter reads.
//!
//! Counts by ring miss that of a small category with a few strays near the query. But the matches of a [narrow](Rings::narrow) filter
//! on terms are cheap to count by cell. If few of them are in the first ring, a [last](Rings::last) one has only cells with a match.

use crate::codebook::{Cell, Codebook, Order};
use crate::point::Point;
use crate::space::Space;

/// The first ring has so many times the root of the open cells, or else at least so many.
const CELLS_FOR_A_ROOT: f64 = 1.125;
const MIN_CELLS: f64 = 16.0;
/// They are chosen among so many times as many, from the closest regions.
const COMPARED_FOR_A_CELL: usize = 32;
/// A later ring multiplies the cells by so much more than seems needed, but by no more than this.
const MARGIN: f64 = 1.25;
const MAX_GROWTH: f64 = 4.0;
/// A filter is far if all the cells so far have over so many times the matches, for their number, that those of the first ring have.
const FAR_DENSITY: f64 = 2.0;
/// Its rings grow by no more than this, since one may come upon all of its matches.
const MAX_FAR_GROWTH: f64 = 1.5;
/// A cell is about so many times as long as it was made, on average.
const USUAL_GROWTH: f64 = 1.5;
/// A narrow filter's matches would fill at most so many cells.
const CELLS_IF_NARROW: u64 = 64;
/// Unless one in so many of them is in the first ring, so many times its cells are read that have any.
const MATCHES_FOR_A_NEAR_ONE: u64 = 4;
const CELLS_WITH_A_MATCH: usize = 2;

/// The cells that are yet to be read.
pub struct Rings<'a> {
    order: Order<'a>,
    /// The open cells of the first ring, and of all so far.
    first: usize,
    taken: usize,
    /// The matches in the first ring, once they are known.
    first_matches: Option<u64>,
    cell_size: f64,
    min_matches: u64,
    /// The first ring has these, wherever they come in the order. They ascend.
    homes: Vec<(Cell, f32)>,
}

impl<'a> Rings<'a> {
    /// For a search that needs so many matches at least, and wants so many times the usual number of cells.
    pub fn new(codebook: &'a Codebook, space: Space, query: &'a Point, breadth: f64, min_matches: u64) -> Rings<'a> {
        let first = ((CELLS_FOR_A_ROOT * (codebook.open_cells as f64).sqrt()).max(MIN_CELLS) * breadth).ceil() as usize;
        Rings {
            order: codebook.order(space, query),
            first,
            taken: 0,
            first_matches: None,
            cell_size: codebook.cell_size.into(),
            min_matches,
            homes: Vec::new(),
        }
    }

    /// The same, but the first ring has every cell in which a vector that equals the query can be.
    pub fn with_homes(self) -> Rings<'a> {
        let mut homes = self.order.codebook.homes(self.order.space, self.order.point);
        homes.sort_unstable_by_key(|&(cell, _)| cell);
        Rings { homes, ..self }
    }

    /// Those that it has been [given](Self::with_homes).
    pub fn homes(&self) -> impl Iterator<Item = Cell> {
        self.homes.iter().map(|&(cell, _)| cell)
    }

    /// The next ring, given the matches in all the earlier ones. It is empty if there is none. Each cell comes with the cosine
    /// that its [bounds](crate::Estimator::append_bounds) go by.
    pub fn next(&mut self, matches: u64) -> Vec<(Cell, f32)> {
        let mut ring = Vec::new();
        if self.taken > 0 {
            self.first_matches.get_or_insert(matches);
        }
        let wanted = if self.taken == 0 {
            ring.push((Cell::FIRST, 0.0));
            self.first
        } else if self.will_go_on(matches) {
            let most = if self.is_far(matches) { MAX_FAR_GROWTH } else { MAX_GROWTH };
            (self.taken as f64 * (MARGIN * self.lack(matches)).min(most)).ceil() as usize
        } else {
            return ring;
        };
        self.order.compare(COMPARED_FOR_A_CELL.saturating_mul(wanted));
        let is_first = self.taken == 0;
        ring.extend(self.homes.iter().filter(|_| is_first));
        while self.taken < wanted
            && let Some(next) = self.order.next()
        {
            let is_new = self.homes.binary_search_by_key(&next.cell, |&(cell, _)| cell).is_err();
            ring.extend(is_new.then_some((next.cell, next.cosine)));
            self.taken += usize::from(next.is_open && (is_new || is_first));
        }
        self.taken = wanted;
        ring
    }

    /// The most documents that a narrow filter leaves.
    pub fn narrow(codebook: &Codebook) -> u64 {
        CELLS_IF_NARROW * u64::from(codebook.cell_size)
    }

    /// The ring that follows all others under a narrow filter. It has so many matches in all, and in so many cells of the earlier
    /// rings. `is_left` tells whether a cell has any, and is in none of those.
    pub fn last(&self, matches: u64, cells_read: usize, is_left: impl Fn(Cell) -> bool) -> Vec<(Cell, f32)> {
        let wanted = CELLS_WITH_A_MATCH.saturating_mul(self.first).saturating_sub(cells_read);
        if wanted == 0 || self.first_matches.is_some_and(|first| MATCHES_FOR_A_NEAR_ONE * first >= matches) {
            return Vec::new();
        }
        self.order.codebook.closest((self.order.space, self.order.point), wanted, is_left)
    }

    /// Whether there is another ring, after the first.
    fn will_go_on(&self, matches: u64) -> bool {
        self.lack(matches) > 1.0 && !self.order.is_exhausted()
    }

    /// Whether the filter has turned out to be so, with so many matches in all the rings so far.
    pub fn is_far(&self, matches: u64) -> bool {
        let expected = |first: u64| FAR_DENSITY * first as f64 * self.taken as f64 / self.first as f64;
        self.first_matches.is_some_and(|first| matches as f64 > expected(first))
    }

    /// How many times the cells so far seem to be needed.
    fn lack(&self, matches: u64) -> f64 {
        let (found, taken) = (matches as f64, self.taken as f64);
        let by_share = self.first as f64 * (self.cell_size * taken / found).sqrt().sqrt() / taken;
        let if_far = if self.is_far(matches) { USUAL_GROWTH * self.cell_size * self.first as f64 } else { 0.0 };
        if matches == 0 { f64::INFINITY } else { by_share.max(if_far.max(self.min_matches as f64) / found) }
    }
}
