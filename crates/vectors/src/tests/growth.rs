//! Codebooks that grow with their vectors, as a gateway tends them.

use super::random;
use crate::*;
use fastrand::Rng;
use std::sync::Arc;

const SIZE: u32 = 8;

struct Field {
    space: Space,
    policy: Policy,
    open: Vec<(u64, Arc<Region>)>,
    retired: Vec<(u64, Arc<Region>)>,
    last_cell: u32,
    filed: Vec<(Point, Cell)>,
}

impl Field {
    fn new(space: Space, policy: Policy) -> Field {
        Field { space, policy, open: Vec::new(), retired: Vec::new(), last_cell: 0, filed: Vec::new() }
    }

    fn codebook(&self) -> Codebook {
        Codebook::new(SIZE, self.open.clone(), self.retired.clone())
    }

    fn add(&mut self, vectors: &[Vec<f32>]) {
        let codebook = self.codebook();
        let points = vectors.iter().map(|vector| Point::new(vector));
        self.filed.extend(points.map(|point| (point.clone(), codebook.file(self.space, &point, &[]).0)));
    }

    /// Replaces a region or the first cell if one is due, and tells whether one was. It moves no vector.
    fn train(&mut self, rng: &mut Rng) -> bool {
        let mut lengths = vec![0; self.last_cell as usize + 1];
        self.filed.iter().for_each(|(_, cell)| lengths[cell.0 as usize] += 1);
        let of_region = |(place, (_, region)): (usize, &(u64, Arc<Region>))| {
            let own = Vec::from_iter(region.cells.iter().map(|cell| lengths[cell.0 as usize]));
            Some((Some(place), self.policy.for_region(region, &own, 0)?))
        };
        let of_first = self.policy.for_first_cell(&self.codebook(), lengths[0]).map(|training| (None, training));
        let Some((place, training)) = of_first.or(self.open.iter().enumerate().find_map(of_region)) else {
            return false;
        };
        let retired = place.map(|place| self.open.remove(place));
        let cells = retired.as_ref().map_or(&[Cell::FIRST][..], |(_, region)| &region.cells);
        let mut sample = Vec::from_iter(self.filed.iter().filter(|it| cells.contains(&it.1)).map(|it| it.0.clone()));
        rng.shuffle(&mut sample);
        sample.truncate(training.max_sample());
        let (made, last) = (u64::from(self.last_cell), &mut self.last_cell);
        let regions =
            training.run(self.space, &sample, |cells| (0..cells).map(|_| Cell((*last += 1, *last).1)).collect());
        self.open.extend(regions.into_iter().map(|region| (made, Arc::new(region))));
        self.retired.extend(retired);
        true
    }

    /// Moves one in so many of the vectors that wait for it.
    fn refile(&mut self, step: usize) {
        let codebook = self.codebook();
        let waits = |cell: &Cell| *cell == Cell::FIRST || self.retired.iter().any(|(_, it)| it.cells.contains(cell));
        for (point, cell) in self.filed.iter_mut().filter(|(_, cell)| waits(cell)).step_by(step) {
            *cell = codebook.file(self.space, point, &[]).0;
        }
        self.retired.retain(|_| step > 1);
    }

    /// Among some of the vectors, how many the first ring of their own search lacks, without its homes and with them.
    fn missed(&self) -> [usize; 2] {
        let codebook = self.codebook();
        [false, true].map(|has_homes| {
            let is_missed = |(point, cell): &&(Point, Cell)| {
                let rings = Rings::new(&codebook, self.space, point, 1.0, 1);
                if has_homes { rings.with_homes() } else { rings }.next(0).iter().all(|(read, _)| read != cell)
            };
            self.filed.iter().step_by(37).filter(is_missed).count()
        })
    }
}

#[test]
fn the_first_ring_of_a_vector_has_its_cell_at_every_step_in_any_order_of_loading() {
    let mut rng = Rng::with_seed(7);
    for (dimension, (_, space)) in [12, 40, 12].into_iter().zip(Space::NAMES) {
        let centres = Vec::from_iter((0..8).map(|_| random(&mut rng, dimension)));
        let near =
            |n: usize| Vec::from_iter(centres[n / 750].iter().zip(random(&mut rng, dimension)).map(|(a, b)| a + b));
        let by_category = Vec::from_iter((0..6000).map(near));
        let (mut drifting, mut shuffled) = (by_category.clone(), by_category.clone());
        drifting.sort_by(|a, b| a[0].total_cmp(&b[0]));
        rng.shuffle(&mut shuffled);
        let mut missed_by_the_nearest = 0;
        for vectors in [by_category, drifting, shuffled] {
            let mut field = Field::new(space, Policy::new(0, SIZE, dimension, usize::MAX));
            for some in vectors.chunks(300) {
                field.add(some);
                while field.train(&mut rng) {
                    for step in [2, 1] {
                        let [without_homes, with_homes] = field.missed();
                        assert_eq!(with_homes, 0, "{space:?}");
                        missed_by_the_nearest += without_homes;
                        field.refile(step);
                    }
                }
            }
            assert_eq!(field.missed()[1], 0, "{space:?}");
        }
        assert!(missed_by_the_nearest > 0, "{space:?}: no vector was left behind");
    }
}

#[test]
fn trainings_that_have_room_for_few_cells_come_to_an_end() {
    let mut rng = Rng::with_seed(8);
    let mut field = Field::new(Space::L2, Policy::new(0, SIZE, 8, 0));
    field.add(&Vec::from_iter((0..2000).map(|_| random(&mut rng, 8))));
    let rounds = (0..500).take_while(|_| (field.train(&mut rng), field.refile(1)).0).count();
    assert!(rounds < 500 && field.open.len() > 10, "{rounds} trainings have made {} regions", field.open.len());
}
