//! Grows a codebook from nothing and searches it, by the server's own rules and arithmetic, but without a cluster.
//!
//! It holds only the codes, so ten million vectors take a gigabyte. Its codebook never lags behind the load.

use crate::corpus::{Corpus, DIMENSION, product};
use crate::truth::{Filter, K, Test, Truth, keep_best};
use epochal_vectors::{Cell, Codebook, Estimator, MIN_CELL_SIZE, Point, Policy, Region, Rings, Space, Training};
use rayon::prelude::*;
use std::{collections::HashSet, sync::Arc};

const SPACE: Space = Space::Cosine;
/// The codebook is tended after so many listings.
const LOADED_AT_ONCE: usize = 20_000;
/// As a gateway has them, for ten neighbours.
const MIN_COMPARED: usize = 64;
const MAX_COMPARED: usize = 4096;
const MAX_EXHAUSTIVE: usize = 1024;

#[derive(Clone, Default)]
struct Members {
    /// Each with its price and its category.
    listings: Vec<(u32, u32, u16)>,
    codes: Vec<u8>,
}

struct Model<'a> {
    corpus: &'a Corpus,
    codebook: Codebook,
    /// Its regions, each after when it was made.
    open: Vec<(u64, Arc<Region>)>,
    /// By their numbers, which are never used again.
    cells: Vec<Members>,
    refiled: usize,
}

impl Model<'_> {
    fn file(&mut self, listings: &[usize]) {
        let corpus = self.corpus;
        for listings in listings.chunks(LOADED_AT_ONCE) {
            let file =
                |&listing: &usize| (listing, self.codebook.file(SPACE, &Point::new(&corpus.vector(listing)), &[]));
            for (listing, (Cell(cell), code)) in Vec::from_par_iter(listings.par_iter().map(file)) {
                let members = &mut self.cells[cell as usize];
                members.listings.push((listing as u32, corpus.price(listing), corpus.category(listing)));
                members.codes.extend(code);
            }
        }
    }

    /// The region with the most vectors among those that are due. `None` is the first cell.
    fn due(&self, policy: &Policy) -> Option<(Option<usize>, Training)> {
        let length = |cell: &Cell| self.cells[cell.0 as usize].listings.len() as u64;
        let of_region = |(place, region): (usize, &Arc<Region>)| {
            Some((Some(place), policy.for_region(region, &Vec::from_iter(region.cells.iter().map(length)), 0)?))
        };
        let of_first = policy.for_first_cell(&self.codebook, length(&Cell::FIRST)).map(|training| (None, training));
        self.codebook.open().iter().enumerate().filter_map(of_region).chain(of_first).max_by_key(|it| it.1.members)
    }

    fn tend(&mut self, vectors: usize) {
        let policy = Policy::new(vectors as u64, MIN_CELL_SIZE, DIMENSION, usize::MAX);
        while let Some((place, training)) = self.due(&policy) {
            let cells = place.map_or(vec![Cell::FIRST], |place| self.open.remove(place).1.cells.clone());
            let members = cells.iter().flat_map(|cell| std::mem::take(&mut self.cells[cell.0 as usize]).listings);
            let mut members = Vec::from_iter(members.map(|(listing, ..)| listing as usize));
            fastrand::Rng::with_seed(vectors as u64).shuffle(&mut members);
            let sample = &members[..(training.share() * members.len() as f64) as usize];
            let sample = Vec::from_par_iter(sample.par_iter().map(|&listing| Point::new(&self.corpus.vector(listing))));
            let name = |count: usize| {
                self.cells.resize(self.cells.len() + count, Members::default());
                (self.cells.len() - count..self.cells.len()).map(|number| Cell(number as u32)).collect()
            };
            let regions = training.run(SPACE, &sample, name);
            self.open.extend(regions.into_iter().map(|region| (self.refiled as u64, Arc::new(region))));
            self.codebook = Codebook::new(policy.cell_size, self.open.clone(), Vec::new());
            self.file(&members);
            self.refiled += members.len();
        }
    }

    /// The best products, and the cells with a match, the codes and the vectors that it took.
    fn search(&self, query: usize, test: Test, breadth: f64) -> (Vec<f32>, [usize; 4]) {
        let vector = &self.corpus.queries[query].vector;
        let (point, few) = (Point::new(vector), MAX_EXHAUSTIVE);
        let (mut rings, estimator) = (
            Rings::new(&self.codebook, SPACE, &point, breadth, 2 * MIN_COMPARED as u64 + 1).with_homes(),
            Estimator::new(SPACE, &point),
        );
        let (mut candidates, mut bounds, mut cells, mut count) = (Vec::new(), Vec::new(), 0, 0);
        let matches_in = |members: &Members| members.listings.iter().filter(|it| test.passes(it.1, it.2)).count();
        let all = matches!(test, Test::Category(_)).then(|| self.cells.iter().map(matches_in).sum::<usize>() as u64);
        let (if_narrow, mut read) = (all.filter(|&all| all <= Rings::narrow(&self.codebook)), HashSet::new());
        loop {
            let mut ring = rings.next(candidates.len() as u64);
            let is_last = ring.is_empty();
            if let Some(all) = if_narrow.filter(|_| is_last) {
                let is_left = |cell: Cell| !read.contains(&cell.0) && matches_in(&self.cells[cell.0 as usize]) > 0;
                ring = rings.last(all, cells, is_left);
            }
            count += usize::from(!ring.is_empty());
            for (Cell(cell), cosine) in ring {
                read.insert(cell);
                let (Members { listings, codes }, before) = (&self.cells[cell as usize], candidates.len());
                for (&(listing, price, category), code) in
                    listings.iter().zip(codes.chunks(Point::code_bytes(DIMENSION)))
                {
                    if test.passes(price, category) {
                        estimator.append_bounds(cosine, code, &mut bounds);
                        candidates.extend(bounds.pop().map(|bound| (bound as f32, listing as usize)));
                    }
                }
                cells += usize::from(candidates.len() > before);
            }
            if is_last {
                break;
            }
        }
        let passing = self.cells.iter().flat_map(|it| &it.listings).filter(|it| test.passes(it.1, it.2));
        let narrow = Vec::from_iter(
            passing.take(if candidates.len() <= few { few + 1 } else { 0 }).map(|it| (0.0, it.0 as usize)),
        );
        let are_few = (1..=few).contains(&narrow.len());
        if are_few {
            candidates = narrow;
        }
        candidates.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let (mut best, mut compared) = (Vec::new(), 0);
        let mut batch = if are_few { candidates.len() } else { MIN_COMPARED.min(candidates.len()) };
        while batch > 0 {
            for (_, listing) in &candidates[compared..compared + batch] {
                keep_best(&mut best, product(vector, &self.corpus.vector(*listing)));
            }
            compared += batch;
            let next = candidates.iter().take(MAX_COMPARED.min(4 * compared)).skip(compared);
            batch = next.take_while(|(bound, _)| *bound > best[K - 1]).count();
        }
        (best, [count, cells, candidates.len(), compared])
    }
}

pub fn run(corpus: &Corpus, breadths: &[f64]) {
    let mut model =
        Model { corpus, codebook: Codebook::default(), open: Vec::new(), cells: vec![Members::default()], refiled: 0 };
    for first in (0..corpus.listings).step_by(LOADED_AT_ONCE) {
        let places = first..corpus.listings.min(first + LOADED_AT_ONCE);
        model.file(&Vec::from_iter(places.clone().map(|place| corpus.loaded_at(place))));
        model.tend(places.end);
    }
    let (cells, longest) = (model.codebook.cells().count(), model.cells.iter().map(|it| it.listings.len()).max());
    let (regions, refiled) = (model.codebook.open().len(), model.refiled as f64 / corpus.listings as f64);
    println!(
        "{cells} cells in {regions} regions; the longest has {}; refiled {refiled:.2} times",
        longest.unwrap_or(0)
    );
    let truth = Truth::new(corpus);
    println!("breadth  filter              recall   rings   cells   codes  compared");
    for &breadth in breadths {
        for (place, filter) in Filter::ALL.into_iter().enumerate() {
            let search = |query| (query, model.search(query, filter.of(corpus, query), breadth));
            let all = Vec::from_par_iter((0..corpus.queries.len()).into_par_iter().map(search));
            let recall =
                all.iter().map(|(query, (best, _))| truth.recall(*query, place, best)).sum::<f64>() / all.len() as f64;
            let [rings, cells, codes, compared] = std::array::from_fn(|at| {
                all.iter().map(|(_, (_, work))| work[at]).sum::<usize>() as f64 / all.len() as f64
            });
            println!(
                "{breadth:7}  {:18} {recall:7.3} {rings:7.1} {cells:7.0} {codes:7.0} {compared:9.0}",
                filter.name()
            );
        }
    }
}
