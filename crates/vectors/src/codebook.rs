//! The cells of one field at one epoch.
//!
//! Cells come in *regions* of some dozens, which have centroids too, so that few cells have to be compared with a point. A region
//! never changes. It is *open* until it is *retired*, from when on no vector is filed in it, and it is searched until it is dropped.

use crate::point::Point;
use crate::space::Space;
use serde::{Deserialize, Serialize};
use std::collections::BinaryHeap;
use std::sync::Arc;

/// A vector is filed in the nearest of the cells of the nearest regions that have so many.
pub(crate) const CELLS_COMPARED_TO_FILE: usize = 256;
/// Without [lanes](Cell::lane), a vector has no cell if its document is in so many of the nearest already.
const MAX_CELLS_TRIED: usize = 32;

/// No training makes so many cells that the place of one in its region takes more.
const PLACE_BITS: u32 = 12;

/// Some of a field's vectors. It is a term, whose postings have their [codes](Point::code) attached.
///
/// Its low bits are its [number](Self::number). The others are chosen so that the terms of a region's cells have one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cell(pub u32);

impl Cell {
    /// The cell of every vector that no other has taken. Its codes depend on nothing but their vectors, so a partition can
    /// make them. Every search reads it.
    pub const FIRST: Cell = Cell(0);
    /// From cluster version 11, the vectors of nested objects go here instead. In the first cell itself, a document has the code of
    /// only one of them.
    pub const FIRST_OF_OBJECTS: Cell = Cell::FIRST.lane(1);
    /// Stands for no cell. Before there were [lanes](Cell::lane), some of a document's vectors could have none.
    pub const NONE: Cell = Cell(u32::MAX);
    /// There are fewer numbers than this.
    pub const NUMBERS: u32 = 1 << 20;

    /// No other cell of its codebook has it. It may be used again once the cell has been dropped.
    pub fn number(self) -> u32 {
        self.0 % Cell::NUMBERS
    }

    /// A document has one posting in a term. So its second vector in a cell goes to lane 1 of that, its third to lane 2, and so on.
    /// Lane 0 is the cell itself, and all have its number and its centroid.
    pub const fn lane(self, lane: u32) -> Cell {
        Cell(self.0.wrapping_add(lane * Cell::NUMBERS))
    }

    /// All that have a number.
    pub fn numbered(number: u32) -> impl Iterator<Item = Cell> {
        (number..Cell::NONE.0).step_by(Cell::NUMBERS as usize).map(Cell)
    }

    /// The value of its term.
    pub fn name(self) -> String {
        self.0.to_string()
    }

    /// Undoes [`Cell::name`].
    pub fn named(name: &[u8]) -> Option<Cell> {
        str::from_utf8(name).ok()?.parse().ok().map(Cell)
    }
}

/// Some cells that were trained together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Region {
    /// That of all its vectors.
    pub centroid: Vec<u8>,
    /// There is at least one.
    pub cells: Vec<Cell>,
    /// Theirs, one after another.
    pub centroids: Vec<u8>,
    /// How many vectors it was expected to get.
    pub expected: u64,
    /// Likewise, those of its cells that came out several times as long as was meant.
    pub lumped: u64,
}

impl Region {
    /// That of the cell at a place.
    pub fn centroid_of(&self, place: usize) -> &[u8] {
        &self.centroids[place * self.centroid.len()..][..self.centroid.len()]
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Region>() + 2 * self.centroid.len() + self.centroids.len() + size_of_val(&self.cells[..])
    }
}

/// A field's regions. Without any, all its vectors are in the [first cell](Cell::FIRST).
#[derive(Debug, Default)]
pub struct Codebook {
    /// The open ones come first.
    pub(crate) regions: Vec<Arc<Region>>,
    open: usize,
    /// When each was.
    pub(crate) made: Vec<u64>,
    /// Theirs, one after another.
    pub(crate) centroids: Vec<u8>,
    /// All its cells, by their numbers.
    numbered: Vec<Cell>,
    /// Those of the open regions, and how many vectors they were trained to have each.
    pub(crate) open_cells: usize,
    pub(crate) cell_size: u32,
}

impl Codebook {
    /// Of some regions, in the order in which they win ties. Each comes after when it was made, by any measure that rises.
    pub fn new(cell_size: u32, open: Vec<(u64, Arc<Region>)>, retired: Vec<(u64, Arc<Region>)>) -> Codebook {
        let open_cells = open.iter().map(|(_, region)| region.cells.len()).sum();
        let (open, (made, regions)) = (open.len(), open.into_iter().chain(retired).collect::<(_, Vec<_>)>());
        let centroids = regions.iter().flat_map(|region| &region.centroid).copied().collect();
        let mut numbered = Vec::from_iter(regions.iter().flat_map(|region| &region.cells).copied());
        numbered.sort_unstable_by_key(|cell| cell.number());
        Codebook { regions, open, made, centroids, numbered, open_cells, cell_size }
    }

    /// The regions that take new vectors.
    pub fn open(&self) -> &[Arc<Region>] {
        &self.regions[..self.open]
    }

    /// The others.
    pub fn retired(&self) -> &[Arc<Region>] {
        &self.regions[self.open..]
    }

    /// How many vectors a new cell is meant to have.
    pub fn cell_size(&self) -> u32 {
        self.cell_size
    }

    /// Every cell that may have a vector.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        [Cell::FIRST].into_iter().chain(self.numbered.iter().copied())
    }

    /// The one that has a [number](Cell::number).
    pub fn cell_numbered(&self, number: u32) -> Option<Cell> {
        let found = self.numbered.binary_search_by_key(&number, |cell| cell.number());
        found.ok().map(|place| self.numbered[place]).or((number == Cell::FIRST.number()).then_some(Cell::FIRST))
    }

    /// That of one of its cells. The first has none.
    pub fn centroid_of(&self, cell: Cell) -> Option<&[u8]> {
        self.regions.iter().find_map(|region| Some(region.centroid_of(region.cells.iter().position(|it| *it == cell)?)))
    }

    /// The cell that a vector belongs in, and its code there. Without lanes, other vectors of its document have `taken` some.
    pub fn file(&self, space: Space, point: &Point, taken: &[Cell]) -> (Cell, Vec<u8>) {
        let mut order = Order::among(self, self.open, space.of_cells(), point);
        order.compare(CELLS_COMPARED_TO_FILE);
        match std::iter::from_fn(|| order.next()).take(MAX_CELLS_TRIED).find(|next| !taken.contains(&next.cell)) {
            Some(nearest) => (nearest.cell, point.code(Some(nearest.centroid))),
            None if taken.is_empty() => (Cell::FIRST, point.code(None)),
            None => (Cell::NONE, Vec::new()),
        }
    }

    /// The closest to a point of the cells that are wanted, each with its cosine. The first cell is not among them.
    pub(crate) fn closest(
        &self,
        (space, point): (Space, &Point),
        count: usize,
        is_wanted: impl Fn(Cell) -> bool,
    ) -> Vec<(Cell, f32)> {
        let (mut ranked, mut closeness) = (Vec::new(), Vec::new());
        for (region, number) in self.regions.iter().zip(0..) {
            for place in (0..region.cells.len()).filter(|&place| is_wanted(region.cells[place])) {
                point.append_closeness(space, region.centroid_of(place), &mut closeness);
                ranked.extend(closeness.pop().map(|(closeness, cosine)| Ranked::new(closeness, number, place, cosine)));
            }
        }
        ranked.sort_unstable();
        let cell = |it: Ranked| (self.regions[it.region() as usize].cells[it.place()], it.cosine());
        ranked.into_iter().rev().take(count).map(cell).collect()
    }

    pub(crate) fn order<'a>(&'a self, space: Space, point: &'a Point) -> Order<'a> {
        Order::among(self, self.regions.len(), space, point)
    }
}

/// A region or a cell. The closest is the greatest, and of equals the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ranked(u128);

impl Ranked {
    fn new(closeness: f64, region: u32, place: usize, cosine: f32) -> Ranked {
        let bits = closeness.to_bits();
        let ordered = bits ^ ((bits as i64 >> 63) as u64 | 1 << 63);
        let name = !(region << PLACE_BITS | place as u32);
        Ranked(u128::from(ordered) << 64 | u128::from(name) << 32 | u128::from(cosine.to_bits()))
    }

    fn region(self) -> u32 {
        !((self.0 >> 32) as u32) >> PLACE_BITS
    }

    fn place(self) -> usize {
        (!((self.0 >> 32) as u32) % (1 << PLACE_BITS)) as usize
    }

    fn cosine(self) -> f32 {
        f32::from_bits(self.0 as u32)
    }
}

/// The cells that have been compared with a point, the closest first.
pub(crate) struct Order<'a> {
    pub codebook: &'a Codebook,
    pub space: Space,
    pub point: &'a Point,
    /// Those whose cells have not been compared.
    regions: BinaryHeap<Ranked>,
    cells: BinaryHeap<Ranked>,
    /// How many open cells have been.
    compared: usize,
}

pub(crate) struct NextCell<'a> {
    pub cell: Cell,
    pub centroid: &'a [u8],
    pub cosine: f32,
    pub is_open: bool,
}

impl<'a> Order<'a> {
    fn among(codebook: &'a Codebook, regions: usize, space: Space, point: &'a Point) -> Order<'a> {
        let mut closeness = Vec::with_capacity(regions);
        point.append_closeness(space, &codebook.centroids[..regions * point.centroid_bytes()], &mut closeness);
        let ranked = |((closeness, cosine), region)| Ranked::new(closeness, region, 0, cosine);
        let regions = closeness.into_iter().zip(0..).map(ranked).collect();
        Order { codebook, space, point, regions, cells: BinaryHeap::new(), compared: 0 }
    }

    /// Compares the cells of the closest regions, until so many open ones have been in all.
    pub fn compare(&mut self, wanted: usize) {
        let (mut closeness, mut cells) = (Vec::new(), std::mem::take(&mut self.cells).into_vec());
        while self.compared < wanted
            && let Some(region) = self.regions.pop().map(Ranked::region)
        {
            self.point.append_closeness(self.space, &self.codebook.regions[region as usize].centroids, &mut closeness);
            self.compared += if (region as usize) < self.codebook.open { closeness.len() } else { 0 };
            let ranked = |((closeness, cosine), place)| Ranked::new(closeness, region, place, cosine);
            cells.extend(closeness.drain(..).zip(0..).map(ranked));
        }
        self.cells = cells.into();
    }

    pub fn is_exhausted(&self) -> bool {
        self.regions.is_empty() && self.cells.is_empty()
    }

    pub fn next(&mut self) -> Option<NextCell<'a>> {
        let next = self.cells.pop()?;
        let (region, place, cosine) = (next.region(), next.place(), next.cosine());
        let (is_open, region) = ((region as usize) < self.codebook.open, &*self.codebook.regions[region as usize]);
        Some(NextCell { cell: region.cells[place], centroid: region.centroid_of(place), cosine, is_open })
    }
}
