//! The six ways to write a point.

use crate::excerpt;
use epochal_model::{Error, ErrorKind, Field, FieldOption, GeoPoint};
use serde_json::Value as Json;

const GEOHASH_DIGITS: &str = "0123456789bcdefghjkmnpqrstuvwxyz";
/// Further digits are finer than a point is kept.
const MAX_GEOHASH_DIGITS: usize = 12;

/// Reads `{"lat": …, "lon": …}`, `[lon, lat]`, GeoJSON, `"lat,lon"`, `"POINT (lon lat)"`, or a geohash, which stands for its
/// south-western corner. A height is ignored.
pub fn parse_point(json: &Json) -> Result<GeoPoint, Error> {
    within_range(from_json(json), json)
}

/// The same for a value of a field. An older one reads it as it did when its documents were indexed.
pub(crate) fn point_of(field: &Field, json: &Json) -> Result<GeoPoint, Error> {
    let is_new = field.has(&FieldOption::WrapsPoints);
    let wraps = is_new && field.has(&FieldOption::IgnoreMalformed);
    let point = from_json(json).filter(|_| is_new || json.get("geohash").is_none());
    within_range(point.map(|point| if wraps { wrapped(point) } else { point }), json)
}

/// A latitude beyond a pole goes on down the other side of the world.
fn wrapped(GeoPoint { lat, lon }: GeoPoint) -> GeoPoint {
    let centred =
        |degrees: f64| if degrees.abs() <= 180.0 { degrees } else { 180.0 - (180.0 - degrees).rem_euclid(360.0) };
    match centred(lat) {
        lat if lat.abs() > 90.0 => GeoPoint { lat: 180_f64.copysign(lat) - lat, lon: centred(lon + 180.0) },
        lat => GeoPoint { lat, lon: centred(lon) },
    }
}

fn from_json(json: &Json) -> Option<GeoPoint> {
    match json {
        Json::String(text) => from_text(text),
        Json::Object(members) if members.len() == 1 => from_geohash(json["geohash"].as_str()?),
        Json::Array(_) => from_array(json),
        Json::Object(members) if members.len() == 2 => match members.get("type") {
            None => coordinate(&json["lat"]).zip(coordinate(&json["lon"])).map(|(lat, lon)| GeoPoint { lat, lon }),
            Some(kind) => from_array(&json["coordinates"]).filter(|_| kind.as_str().is_some_and(is_point)),
        },
        _ => None,
    }
}

fn within_range(point: Option<GeoPoint>, json: &Json) -> Result<GeoPoint, Error> {
    point.filter(|point| point.lat.abs() <= 90.0 && point.lon.abs() <= 180.0).ok_or_else(|| {
        ErrorKind::IllegalArgument.because(format!(
            "value [{}] is not a point with a latitude from -90 to 90 and a longitude from -180 to 180",
            excerpt(&json.to_string())
        ))
    })
}

fn is_point(kind: &str) -> bool {
    kind.eq_ignore_ascii_case("point")
}

fn coordinate(json: &Json) -> Option<f64> {
    json.as_f64().or_else(|| json.as_str()?.trim().parse().ok())
}

fn from_array(json: &Json) -> Option<GeoPoint> {
    pair(json.as_array()?.iter().map(Json::as_f64)).map(|[lon, lat]| GeoPoint { lat, lon })
}

/// The first two of two or three numbers.
fn pair(numbers: impl Iterator<Item = Option<f64>>) -> Option<[f64; 2]> {
    match numbers.take(4).collect::<Option<Vec<f64>>>()?[..] {
        [first, second] | [first, second, _] => Some([first, second]),
        _ => None,
    }
}

pub(crate) fn from_text(text: &str) -> Option<GeoPoint> {
    let number = |text: &str| text.trim().parse().ok();
    if let Some((kind, rest)) = text.split_once('(') {
        let numbers = rest.trim_end().strip_suffix(')').filter(|_| is_point(kind.trim()))?;
        pair(numbers.split_whitespace().map(number)).map(|[lon, lat]| GeoPoint { lat, lon })
    } else if text.contains(',') {
        pair(text.split(',').map(number)).map(|[lat, lon]| GeoPoint { lat, lon })
    } else {
        from_geohash(text)
    }
}

/// Each bit halves the longitudes or the latitudes, by turns.
fn from_geohash(text: &str) -> Option<GeoPoint> {
    let digits: Vec<usize> = text.chars().map(|digit| GEOHASH_DIGITS.find(digit)).collect::<Option<_>>()?;
    let bits = digits.iter().take(MAX_GEOHASH_DIGITS).flat_map(|digit| (0..5).rev().map(move |bit| digit >> bit & 1));
    let mut corner = [-180.0, -90.0];
    let mut sides = [360.0, 180.0];
    for (place, bit) in bits.enumerate() {
        sides[place % 2] /= 2.0;
        corner[place % 2] += bit as f64 * sides[place % 2];
    }
    (!digits.is_empty()).then_some(GeoPoint { lat: corner[1], lon: corner[0] })
}
