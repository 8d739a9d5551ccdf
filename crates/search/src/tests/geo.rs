//! Pruning by latitudes loses no point. A column of points is one of numbers, so here they are written as such.

use super::cluster::Cluster;
use super::random::{Random, field};
use epochal_model::{
    Area, Bool, Curve, Decay, DistanceMode, DistanceSort, FieldId, FieldKind, Function, FunctionScore, GeoPoint,
    Origin, Query, Schema, Search, SortBy, SortKey, Value, WeightedFunction,
};
use epochal_platform::sim::World;

const TEXT: FieldId = FieldId(0);
const PLACE: FieldId = FieldId(1);
const MODES: [DistanceMode; 4] = [DistanceMode::Min, DistanceMode::Max, DistanceMode::Average, DistanceMode::Sum];

/// Around a town, a pole or the date line, or anywhere.
pub fn point(random: &mut Random) -> GeoPoint {
    let (lat, lon, spread): (f64, f64, f64) =
        random.pick(&[(53.8, -1.5, 0.1), (53.8, -1.5, 0.0), (90.0, 0.0, 2.0), (0.0, 180.0, 2.0), (0.0, 0.0, 360.0)]);
    let mut near = |degrees: f64| degrees + spread * (random.rng.f64() - 0.5);
    GeoPoint { lat: near(lat).clamp(-90.0, 90.0), lon: (near(lon) + 180.0).rem_euclid(360.0) - 180.0 }
}

/// A query that may have got an area or a decay, and a key that may be a distance.
pub fn with_places(random: &mut Random, word: Query, field: FieldId) -> (Query, SortKey) {
    let metres = random.pick(&[0.01, 3e3, 1e5, 3e7]);
    let origin = point(random);
    let area = if random.rng.bool() { Area::Circle(origin, metres) } else { Area::Box(origin, point(random)) };
    let within = vec![Query::Within(field, area)];
    let mode = random.pick(&MODES);
    let query = match random.rng.usize(..4) {
        0 => word,
        1 => Query::Bool(Bool { must: vec![word], filter: within, ..Bool::default() }),
        2 => Query::Bool(Bool { must: vec![word], must_not: within, ..Bool::default() }),
        _ => {
            let origin = Origin::Point(origin);
            let decay = Decay { curve: Curve::Exponential, origin, offset: 0.0, scale: metres, decay: 0.5, mode };
            let functions =
                vec![WeightedFunction { filter: Query::All, function: Function::Decay(field, decay), weight: 1.0 }];
            FunctionScore { functions, ..FunctionScore::of(word) }.into()
        }
    };
    let key = match random.rng.bool() {
        true => SortKey::new(SortBy::Score, true),
        false => SortKey {
            by: SortBy::Distance(DistanceSort { field, origin, mode, unit: random.pick(&[1.0, 1000.0]) }),
            descending: random.rng.usize(..4) == 0,
            missing_first: random.rng.usize(..4) == 0,
            stand_in: Default::default(),
        },
    };
    (query, key)
}

fn search(random: &mut Random) -> Search {
    let word = random.pick(&[Query::Term(TEXT, "oak".into()), Query::All]);
    let (query, key) = with_places(random, word, PLACE);
    let count_up_to = random.pick(&[0, 30, u64::MAX]);
    Search { query, sort: vec![key], after: None, from: 0, size: 10, count_up_to, aggregations: Vec::new() }
}

#[test]
fn areas_distances_and_decays_are_exact() {
    for seed in super::seeds(8) {
        World::run(seed, async |world| {
            let mut random = Random::new(seed, 3000);
            world.shrink_limits(random.pick(&[1, 1000, 1000]));
            let fields = vec![field(0, FieldKind::Text, true, false), field(1, FieldKind::Long, true, true)];
            let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, 2, 240, 100_000).await;
            let counts = random.pick(&[[1, 1, 1], [1, 1, 0], [1, 3, 0]]);
            for _ in 0..6 {
                let write = |_| {
                    let words = (0..random.rng.usize(1..4))
                        .map(|_| Value::Keyword(random.pick(&["oak", "elm"]).into()))
                        .collect();
                    let points =
                        (0..random.pick(&counts)).map(|_| Value::Number(point(&mut random).encode())).collect();
                    (random.id(), Some(vec![words, points]))
                };
                cluster.write(Vec::from_iter((0..1000).map(write)), false).await;
                for _ in 0..12 {
                    let search = search(&mut random);
                    let (found, _) = cluster.check(random.limits(), cluster.latest(), &search).await;
                    let after = found.hits.last().map(|hit| hit.sort.to_vec());
                    cluster.check(random.limits(), cluster.latest(), &Search { after, ..search }).await;
                }
            }
        });
    }
}
