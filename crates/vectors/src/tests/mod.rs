mod codebooks;
mod growth;

use super::*;
use fastrand::Rng;

const DIMENSIONS: [usize; 10] = [1, 3, 32, 33, 100, 255, 256, 384, 1000, 1536];

fn random(rng: &mut Rng, dimension: usize) -> Vec<f32> {
    (0..dimension).map(|_| rng.i16(..) as f32 / 8192.0).collect()
}

fn bound(space: Space, query: &[f32], vector: &[f32]) -> f64 {
    let mut bounds = Vec::new();
    Estimator::new(space, &Point::new(query)).append_bounds(0.0, &Point::new(vector).code(None), &mut bounds);
    bounds[0]
}

#[test]
fn scores_are_opensearchs() {
    let (a, b) = ([1.0, 2.0, 2.0], [2.0, 0.0, 0.0]);
    let scores = Space::NAMES.map(|(_, space)| space.score(space.closeness(&a, &b)));
    assert_eq!(scores, [0.1, 2.0 / 3.0, 3.0, 1.0 / 6.0, 1.0 / 3.0]);
    assert_eq!(Space::InnerProduct.score(-3.0), 0.25);
}

#[test]
fn closeness_is_what_a_plain_sum_gives() {
    let mut rng = Rng::with_seed(1);
    for dimension in DIMENSIONS {
        let (a, b) = (random(&mut rng, dimension), random(&mut rng, dimension));
        // These floats have so few bits that no sum is rounded.
        let terms = |term: fn(f64, f64) -> f64| a.iter().zip(&b).map(move |(&a, &b)| term(a.into(), b.into()));
        let product: f64 = terms(|a, b| a * b).sum();
        let expected = [
            -terms(|a, b| (a - b) * (a - b)).sum::<f64>(),
            product / (terms(|a, _| a * a).sum::<f64>() * terms(|_, b| b * b).sum::<f64>()).sqrt(),
            product,
            -terms(|a, b| (a - b).abs()).sum::<f64>(),
            -terms(|a, b| (a - b).abs()).fold(0.0, f64::max),
        ];
        assert_eq!(Space::NAMES.map(|(_, space)| space.closeness(&a, &b)), expected);
    }
}

#[test]
fn a_bound_is_seldom_too_low_and_never_far_off() {
    let mut rng = Rng::with_seed(2);
    type Shape = fn(usize, f32) -> f32;
    // Some models have one dimension that dwarfs the others, or only positive values.
    let shapes: [Shape; 4] = [
        |_, value| value,
        |place, value| if place == 0 { 60.0 + value } else { value },
        |_, value| value.abs(),
        |place, value| if place % 37 == 0 { value } else { 0.0 },
    ];
    for (dimension, shape) in DIMENSIONS.into_iter().flat_map(|dimension| shapes.map(|shape| (dimension, shape))) {
        let mut too_low = 0;
        for _ in 0..400 {
            let mut vector =
                || Vec::from_iter(random(&mut rng, dimension).into_iter().enumerate().map(|it| shape(it.0, it.1)));
            let (query, other, likeness) = (vector(), vector(), rng.f32());
            let near =
                Vec::from_iter(query.iter().zip(other).map(|(own, other)| likeness * own + (1.0 - likeness) * other));
            let excess = bound(Space::Cosine, &query, &near) - Space::Cosine.closeness(&query, &near);
            assert!(excess.abs() < 6.0 / (dimension.max(256) as f64).sqrt(), "{dimension}: {excess}");
            too_low += usize::from(excess < 0.0);
            for space in [Space::L2, Space::InnerProduct] {
                let own = bound(space, &query, &near) - space.closeness(&query, &near);
                assert!(excess.abs() < 1e-4 || (own < 0.0) == (excess < 0.0), "{dimension}: {own}, {excess}");
            }
        }
        assert!(too_low <= 24, "{dimension}: {too_low}");
    }
}

#[test]
fn a_code_has_the_same_bound_however_many_come_with_it() {
    let mut rng = Rng::with_seed(7);
    for dimension in DIMENSIONS {
        let codes = Vec::from_iter((0..70).map(|_| Point::new(&random(&mut rng, dimension)).code(None)));
        let estimator = Estimator::new(Space::L2, &Point::new(&random(&mut rng, dimension)));
        let (mut alone, mut together) = (Vec::new(), Vec::new());
        codes.iter().for_each(|code| estimator.append_bounds(0.3, code, &mut alone));
        estimator.append_bounds(0.3, &codes.concat(), &mut together);
        assert_eq!(alone, together);
    }
}

#[test]
fn the_greatest_and_the_least_floats_give_finite_results() {
    for dimension in DIMENSIONS {
        let vectors = [f32::MAX, f32::MIN, f32::from_bits(1), 0.0].map(|value| vec![value; dimension]);
        for (a, b) in vectors.iter().flat_map(|a| vectors.iter().map(move |b| (a, b))) {
            for (_, space) in Space::NAMES {
                assert!((0.0..=1e30).contains(&space.score(space.closeness(a, b))));
                assert!(!space.has_bounds() || bound(space, a, b).is_finite());
            }
        }
    }
}

/// Stored codes are compared with new queries, and replicas on other processors must make the same.
#[test]
fn codes_and_bounds_are_those_on_record() {
    let (mut rng, mut bytes) = (Rng::with_seed(3), Vec::new());
    for dimension in DIMENSIONS {
        let [query, vector] = [(); 2].map(|()| Vec::from_iter(random(&mut rng, dimension).iter().map(|it| it / 3.0)));
        bytes.extend(Point::new(&vector).code(None));
        for space in [Space::L2, Space::Cosine, Space::InnerProduct] {
            bytes.extend(
                [bound(space, &query, &vector), space.closeness(&query, &vector)].map(f64::to_le_bytes).concat(),
            );
        }
    }
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&bytes), 2_632_243_434_412_441_134);
}
