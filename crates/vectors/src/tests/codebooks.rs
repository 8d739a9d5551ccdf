use super::{DIMENSIONS, random};
use crate::*;
use fastrand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const SIZE: u32 = 20;

/// Around a few dozen centres, which are all far from the origin.
fn clustered(rng: &mut Rng, dimension: usize, count: usize) -> Vec<Vec<f32>> {
    let centres = Vec::from_iter((0..30).map(|_| random(rng, dimension)));
    let near = |_| {
        let centre = &centres[rng.usize(..centres.len())];
        centre.iter().zip(random(rng, dimension)).map(|(centre, noise)| 3.0 + centre + noise / 3.0).collect()
    };
    (0..count).map(near).collect()
}

fn train(space: Space, points: &[Point]) -> Codebook {
    let policy = Policy::new(0, SIZE, 1, usize::MAX);
    let (training, mut last) = (policy.for_first_cell(&Codebook::default(), points.len() as u64).unwrap(), 0);
    let name = |cells: usize| Vec::from_iter((0..cells).map(|_| Cell((last += 1, last).1)));
    Codebook::new(SIZE, training.run(space, points, name).into_iter().map(|it| (0, Arc::new(it))).collect(), Vec::new())
}

#[test]
fn the_first_ring_has_most_neighbours_and_their_bounds_are_tighter_than_in_the_first_cell() {
    let mut rng = Rng::with_seed(4);
    for (dimension, space) in
        [3, 40, 300].into_iter().flat_map(|it| Space::NAMES[..3].iter().map(move |space| (it, space.1)))
    {
        let vectors = clustered(&mut rng, dimension, 2030);
        let (queries, vectors) = vectors.split_at(30);
        let points = Vec::from_iter(vectors.iter().map(|vector| Point::new(vector)));
        let codebook = train(space, &points);
        let filed = Vec::from_iter(points.iter().map(|point| codebook.file(space, point, &[])));
        let (mut found, mut too_low, mut excess) = (0, 0, [0.0; 2]);
        for query in queries {
            let point = Point::new(query);
            let ring = BTreeMap::from_iter(Rings::new(&codebook, space, &point, 1.0, 1).next(0));
            assert!(ring.len() < codebook.cells().count() / 4);
            let mut all = Vec::from_iter(vectors.iter().map(|vector| space.closeness(query, vector)).zip(0..));
            all.sort_by(|a: &(f64, usize), b| b.0.total_cmp(&a.0));
            for &(closeness, place) in &all[..10] {
                let Some(&cosine) = ring.get(&filed[place].0) else { continue };
                let (estimator, mut bounds) = (Estimator::new(space, &point), Vec::new());
                estimator.append_bounds(cosine, &filed[place].1, &mut bounds);
                estimator.append_bounds(0.0, &points[place].code(None), &mut bounds);
                (found, too_low) = (found + 1, too_low + usize::from(bounds[0] < closeness));
                excess = [0, 1].map(|kind| excess[kind] + (bounds[kind] - closeness).abs());
            }
        }
        assert!(found >= 285 && too_low <= 20, "{dimension}, {space:?}: {found} found, {too_low} too low");
        assert!(dimension < 256 || 5.0 * excess[0] < excess[1], "{space:?}: {excess:?}");
    }
}

#[test]
fn rings_without_a_match_come_to_every_cell_once_and_none_is_filed_in_a_retired_one() {
    let points = Vec::from_iter(clustered(&mut Rng::with_seed(5), 8, 9000).iter().map(|vector| Point::new(vector)));
    let trained = train(Space::L2, &points);
    let (open, retired) = trained.open().split_at(5);
    let in_turn = |regions: &[Arc<Region>]| (0..).zip(regions.iter().cloned()).collect();
    let codebook = Codebook::new(SIZE, in_turn(open), in_turn(retired));
    let mut rings = Rings::new(&codebook, Space::L2, &points[0], 1.0, 1).with_homes();
    let rings = std::iter::from_fn(|| Some(rings.next(0)).filter(|ring| !ring.is_empty()));
    let mut cells = Vec::from_iter(rings.flatten().map(|(cell, _)| cell));
    cells.sort_unstable();
    assert!(cells.into_iter().eq(trained.cells()));
    let open = BTreeSet::from_iter(open.iter().flat_map(|region| &region.cells));
    assert!(points.iter().all(|point| open.contains(&codebook.file(Space::L2, point, &[]).0)));
}

#[test]
fn equal_vectors_are_not_trained_on_again_until_they_have_doubled() {
    let codebook = train(Space::L2, &vec![Point::new(&[1.0, 2.0]); 1000]);
    let is_due = |length| Policy::new(0, SIZE, 2, usize::MAX).for_region(&codebook.open()[0], &[length], 0).is_some();
    assert_eq!([0, 1000, 2000, 2100].map(is_due), [true, false, false, true]);
}

#[test]
fn the_greatest_and_the_least_floats_can_be_trained_on_and_filed() {
    for (dimension, space) in
        DIMENSIONS.into_iter().flat_map(|it| Space::NAMES[..3].iter().map(move |space| (it, space.1)))
    {
        let values = [f32::MAX, f32::MIN, f32::from_bits(1), 0.0, 1.0].into_iter().cycle();
        let points = Vec::from_iter(values.take(210).map(|value| Point::new(&vec![value; dimension])));
        let codebook = train(space, &points);
        for (query, point) in points[..5].iter().flat_map(|a| points[..5].iter().map(move |b| (a, b))) {
            let ((cell, code), mut bounds) = (codebook.file(space, point, &[]), Vec::new());
            let ring = BTreeMap::from_iter(Rings::new(&codebook, space, query, 1.0, 1).next(0));
            Estimator::new(space, query).append_bounds(ring[&cell], &code, &mut bounds);
            assert!(bounds[0].is_finite() && code.len() == Point::code_bytes(dimension));
        }
    }
}

/// Gateways on other processors must read the same cells, and make the same of their codes.
#[test]
fn rings_and_filings_are_those_on_record() {
    let (mut rng, mut bytes) = (Rng::with_seed(6), Vec::new());
    for dimension in [3, 40, 300] {
        let points = Vec::from_iter(clustered(&mut rng, dimension, 1000).iter().map(|vector| Point::new(vector)));
        let codebook = train(Space::L2, &points);
        for point in &points[..20] {
            let ring = Rings::new(&codebook, Space::L2, point, 1.0, 1).next(0);
            bytes.extend(
                ring.into_iter().flat_map(|(cell, cosine)| [cell.0, cosine.to_bits()]).flat_map(u32::to_le_bytes),
            );
            bytes.extend(codebook.file(Space::L2, point, &[]).1);
        }
    }
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&bytes), 10_880_066_715_440_581_975);
}
