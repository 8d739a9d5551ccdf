//! Points on the earth, which is taken for a sphere.

use crate::{DistanceMode, FieldId};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// The mean radius in metres, as OpenSearch has it.
const EARTH_RADIUS: f64 = 6_371_008.771_4;
/// The degrees of latitude between two encoded values. Those of longitude are twice as many.
const STEP: f64 = 180.0 / (1u64 << 32) as f64;
/// Metres that cover the rounding of a distance, even between points on opposite sides of the earth.
const ROUNDING: f64 = 1.0;

/// A place, in degrees.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeoPoint {
    /// From -90 to 90.
    pub lat: f64,
    /// From -180 to 180.
    pub lon: f64,
}

impl GeoPoint {
    /// Its number in a column. As in Lucene, each coordinate is rounded down to 32 bits, which is under a centimetre.
    /// The latitude comes first, so whatever bounds a column's numbers bounds that.
    pub fn encode(self) -> i64 {
        let lat = (self.lat / STEP).floor() as i32;
        let lon = (self.lon / (2.0 * STEP)).floor() as i32;
        i64::from(lat) << 32 | i64::from(lon as u32)
    }

    /// Undoes [`GeoPoint::encode`], but for the rounding.
    pub fn decode(number: i64) -> GeoPoint {
        GeoPoint { lat: (number >> 32) as f64 * STEP, lon: f64::from(number as i32) * 2.0 * STEP }
    }

    /// In metres along the surface, by the haversine formula.
    pub fn distance_to(self, other: GeoPoint) -> f64 {
        let haversine = |degrees: f64| libm::sin(degrees.to_radians() / 2.0).powi(2);
        let shrinking = libm::cos(self.lat.to_radians()) * libm::cos(other.lat.to_radians());
        let whole = haversine(self.lat - other.lat) + shrinking * haversine(self.lon - other.lon);
        2.0 * EARTH_RADIUS * libm::asin(whole.clamp(0.0, 1.0).sqrt())
    }

    /// No point whose number is in a range is nearer than this.
    pub fn least_distance_to(self, numbers: RangeInclusive<i64>) -> f64 {
        let south = GeoPoint::decode(*numbers.start()).lat;
        let north = GeoPoint::decode(*numbers.end()).lat;
        ((south - self.lat).max(self.lat - north).to_radians() * EARTH_RADIUS - ROUNDING).max(0.0)
    }

    /// A range with the number of every point that is at most so many metres away.
    pub fn numbers_within(self, metres: f64) -> RangeInclusive<i64> {
        let degrees = ((metres + ROUNDING) / EARTH_RADIUS).to_degrees();
        numbers_between(self.lat - degrees, self.lat + degrees)
    }
}

fn numbers_between(south: f64, north: f64) -> RangeInclusive<i64> {
    let first = |lat| GeoPoint { lat, lon: 0.0 }.encode();
    first(south)..=first(north) | i64::from(u32::MAX)
}

/// A part of the earth's surface, with its edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Area {
    /// Within so many metres of a point.
    Circle(GeoPoint, f64),
    /// From a south-western corner to a north-eastern one. If that has the lower longitude, the box crosses the date line.
    Box(GeoPoint, GeoPoint),
    /// Inside a ring of corners, on a flat map whose sides are the date line.
    Polygon(Vec<GeoPoint>),
}

impl Area {
    /// Whether an encoded point is in it.
    pub fn contains(&self, number: i64) -> bool {
        let point = GeoPoint::decode(number);
        match *self {
            Area::Circle(center, metres) => center.distance_to(point) <= metres,
            Area::Box(low, high) => {
                let sides = [low.lon <= point.lon, point.lon <= high.lon];
                let is_between = if low.lon <= high.lon { sides == [true; 2] } else { sides.contains(&true) };
                is_between && (low.lat..=high.lat).contains(&point.lat)
            }
            Area::Polygon(ref corners) => is_in_ring(point, corners),
        }
    }

    /// A range with the number of every point in it, and of all the others at those latitudes.
    pub fn numbers(&self) -> RangeInclusive<i64> {
        match *self {
            Area::Circle(center, metres) => center.numbers_within(metres),
            Area::Box(low, high) => numbers_between(low.lat, high.lat),
            Area::Polygon(ref corners) => {
                let latitudes = || corners.iter().map(|corner| corner.lat);
                numbers_between(latitudes().fold(90.0, f64::min), latitudes().fold(-90.0, f64::max))
            }
        }
    }

    /// Testing a point takes about as long as reading so many values.
    pub fn work(&self) -> usize {
        if let Area::Polygon(corners) = self { corners.len() } else { 1 }
    }
}

/// Whether the point is on an edge, or an odd number of edges pass to the east of it.
fn is_in_ring(point: GeoPoint, corners: &[GeoPoint]) -> bool {
    let is_between = |value, a: f64, b: f64| a.min(b) <= value && value <= a.max(b);
    let mut is_inside = false;
    for (a, b) in
        corners.iter().zip(corners.iter().cycle().skip(1)).filter(|(a, b)| is_between(point.lat, a.lat, b.lat))
    {
        let side = (b.lon - a.lon) * (point.lat - a.lat) - (b.lat - a.lat) * (point.lon - a.lon);
        if side == 0.0 && is_between(point.lon, a.lon, b.lon) {
            return true;
        }
        is_inside ^= (a.lat > point.lat) != (b.lat > point.lat) && (side > 0.0) == (b.lat > a.lat);
    }
    is_inside
}

/// An order by how far a document's points are from an origin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DistanceSort {
    /// A field of points with `doc_values`.
    pub field: FieldId,
    /// What the distances are from.
    pub origin: GeoPoint,
    /// What stands for those of several points.
    pub mode: DistanceMode,
    /// The metres in the unit of the sort values.
    pub unit: f64,
}

impl DistanceSort {
    /// The sort value of a document that has these encoded points.
    pub fn value(&self, numbers: &[i64]) -> Option<f64> {
        let distances = numbers.iter().map(|&number| self.origin.distance_to(GeoPoint::decode(number)));
        self.mode.reduce(distances).map(|metres| metres / self.unit)
    }
}

#[test]
fn distances_are_those_of_a_sphere_and_bounds_hold_at_the_poles_and_the_date_line() {
    let point = |lat, lon| GeoPoint { lat, lon };
    let quarter = EARTH_RADIUS * std::f64::consts::FRAC_PI_2;
    assert!((point(0.0, 170.0).distance_to(point(0.0, -100.0)) - quarter).abs() < 1e-6);
    assert!((point(90.0, 0.0).distance_to(point(0.0, 33.0)) - quarter).abs() < 1e-6);
    let places = [point(90.0, 180.0), point(-90.0, -180.0), point(0.0, 0.0), point(-1e-9, -1e-9), point(53.8, -1.55)];
    for (origin, place) in places.iter().flat_map(|origin| places.map(|place| (origin, place))) {
        let number = place.encode();
        assert!(place.distance_to(GeoPoint::decode(number)) < 0.02);
        let distance = origin.distance_to(GeoPoint::decode(number));
        assert!(origin.least_distance_to(number..=number) <= distance);
        assert!(origin.numbers_within(distance).contains(&number));
    }
    let pacific = Area::Box(point(-10.0, 170.0), point(10.0, -170.0));
    assert_eq!([175.0, -175.0, 0.0].map(|lon| pacific.contains(point(0.0, lon).encode())), [true, true, false]);
}
