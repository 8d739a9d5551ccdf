//! The queries on points, and the order by distance.

use super::Compiler;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::{Area, DistanceMode, DistanceSort, FieldId, FieldKind, GeoPoint, Query, Schema};
use epochal_source::parse_point;
use serde_json::Value as Json;

const CORNERS_FOR_A_CLAUSE: usize = 4;
/// In metres.
const UNITS: &[(&str, f64)] = &[
    ("mm", 0.001),
    ("millimeters", 0.001),
    ("cm", 0.01),
    ("centimeters", 0.01),
    ("m", 1.0),
    ("meters", 1.0),
    ("km", 1000.0),
    ("kilometers", 1000.0),
    ("in", 0.0254),
    ("inch", 0.0254),
    ("ft", 0.3048),
    ("feet", 0.3048),
    ("yd", 0.9144),
    ("yards", 0.9144),
    ("mi", 1609.344),
    ("miles", 1609.344),
    ("nmi", 1852.0),
    ("NM", 1852.0),
    ("nauticalmiles", 1852.0),
];

impl Compiler<'_> {
    pub(super) fn geo_distance(&mut self, options: &mut Object) -> Result<Query> {
        let radius = metres("distance", options.require("distance")?)?;
        if radius <= 0.0 {
            return Err(Failure::illegal("[distance] must be above 0"));
        }
        // OpenSearch measures along the arc here, whichever is asked for.
        options.choice("distance_type", &[("arc", ()), ("plane", ())])?;
        self.within(options, |center| Ok(Area::Circle(parse_point(&center)?, radius)))
    }

    pub(super) fn geo_bounding_box(&mut self, options: &mut Object) -> Result<Query> {
        options.choice("type", &[("memory", ()), ("indexed", ())])?;
        self.within(options, |corners| {
            let mut corners = Object::new("geo_bounding_box", corners)?;
            let top_left = corners.read("top_left", corner)?;
            let bottom_right = corners.read("bottom_right", corner)?;
            let top_right = corners.read("top_right", corner)?;
            let bottom_left = corners.read("bottom_left", corner)?;
            let mut side =
                |name, of_corner: Option<f64>| of_corner.map_or_else(|| json::number(name, corners.require(name)?), Ok);
            let top = side("top", top_left.or(top_right).map(|it| it.lat))?;
            let bottom = side("bottom", bottom_right.or(bottom_left).map(|it| it.lat))?;
            let left = side("left", top_left.or(bottom_left).map(|it| it.lon))?;
            let right = side("right", bottom_right.or(top_right).map(|it| it.lon))?;
            corners.finish()?;
            between(parse_point(&vec![left, top].into())?, parse_point(&vec![right, bottom].into())?)
        })
    }

    pub(super) fn geo_polygon(&mut self, options: &mut Object) -> Result<Query> {
        let mut count = 0;
        let query = self.within(options, |body| {
            let mut body = Object::new("geo_polygon", body)?;
            let points = json::array("points", body.require("points")?)?;
            let mut corners = points.iter().map(|point| Ok(parse_point(point)?)).collect::<Result<Vec<_>>>()?;
            corners.truncate(corners.len() - usize::from(corners.len() > 1 && corners.first() == corners.last()));
            count = corners.len();
            if count < 3 {
                return Err(Failure::illegal("too few points defined for geo_polygon query"));
            }
            body.finish().map(|()| Area::Polygon(corners))
        })?;
        self.add_clauses(count.div_ceil(CORNERS_FOR_A_CLAUSE)).map(|()| query)
    }

    /// Of the shapes, only an `envelope`, which is a box.
    pub(super) fn geo_shape(&mut self, options: &mut Object) -> Result<Query> {
        self.within(options, |body| {
            let mut body = Object::new("geo_shape", body)?;
            body.choice("relation", &[("intersects", ())])?;
            let mut shape = Object::new("shape", body.require("shape")?)?;
            body.finish()?;
            json::choice("type", shape.require("type")?, &[("envelope", ())])?;
            let corners = json::array("coordinates", shape.require("coordinates")?)?;
            shape.finish()?;
            let [top_left, bottom_right] = &corners[..] else {
                return Err(Failure::malformed("an [envelope] needs two [coordinates]"));
            };
            between(parse_point(top_left)?, parse_point(bottom_right)?)
        })
    }

    fn within(&self, options: &mut Object, area: impl FnOnce(Json) -> Result<Area>) -> Result<Query> {
        let (field, value) = take_field(self.schema, options)?;
        let area = area(value)?;
        let field = field.filter(|&field| self.is_in_scope(&self.schema.field(field).name));
        Ok(field.map_or(Query::None, |field| Query::Within(field, area)))
    }
}

/// The options of `_geo_distance` in a `sort`, but for its order. `None` if the field is not mapped, and may be so.
pub fn distance_sort(schema: &Schema, options: &mut Object, descending: bool) -> Result<Option<DistanceSort>> {
    let unit = options.choice("unit", UNITS)?.unwrap_or(1.0);
    let modes = [("min", DistanceMode::Min), ("max", DistanceMode::Max), ("avg", DistanceMode::Average)];
    let mode =
        options.choice("mode", &modes)?.unwrap_or(if descending { DistanceMode::Max } else { DistanceMode::Min });
    options.choice("distance_type", &[("arc", ())])?;
    let (field, origin) = take_field(schema, options)?;
    let origin = match origin.as_array().map(Vec::as_slice) {
        Some([only]) => parse_point(only)?,
        _ => parse_point(&origin)?,
    };
    Ok(field.map(|field| DistanceSort { field, origin, mode, unit }))
}

/// Takes the options that all of these have, and then the one member that is left, which a field of points names.
fn take_field(schema: &Schema, options: &mut Object) -> Result<(Option<FieldId>, Json)> {
    let may_be_unmapped = options.read("ignore_unmapped", json::flag)?.unwrap_or(false);
    options.choice("validation_method", &[("strict", ())])?;
    let (name, value) = std::mem::replace(options, Object::empty("geo")).only()?;
    match schema.find(&name) {
        Some((id, field)) if field.kind == FieldKind::GeoPoint && (field.indexed || field.doc_values) => {
            Ok((Some(id), value))
        }
        None if may_be_unmapped => Ok((None, value)),
        _ => Err(Failure::against_mapping(format!("[{name}] is not a geo_point field that can be searched"))),
    }
}

/// A geohash would stand for a different corner of its cell in each place.
fn corner(name: &str, json: Json) -> Result<GeoPoint> {
    if json.as_str().is_some_and(|text| !text.contains([',', '('])) {
        return Err(json::expected(name, "a point other than a geohash", &json));
    }
    Ok(parse_point(&json)?)
}

fn between(top_left: GeoPoint, bottom_right: GeoPoint) -> Result<Area> {
    if top_left.lat < bottom_right.lat {
        return Err(Failure::illegal("the top of a box is below its bottom"));
    }
    Ok(Area::Box(GeoPoint { lon: top_left.lon, ..bottom_right }, GeoPoint { lon: bottom_right.lon, ..top_left }))
}

/// Reads a distance such as `12km`. A bare number is of metres.
pub fn metres(name: &str, json: Json) -> Result<f64> {
    let text = json::string(name, json.clone())?;
    let number = text.trim_end_matches(|letter: char| letter.is_ascii_alphabetic());
    let unit = match &text[number.len()..] {
        "" => Some(1.0),
        given => UNITS.iter().find(|(unit, _)| *unit == given).map(|&(_, metres)| metres),
    };
    let metres = number.trim().parse::<f64>().ok().zip(unit).map(|(number, unit)| number * unit);
    metres
        .filter(|it| it.is_finite())
        .ok_or_else(|| json::expected(name, "a distance such as 500m, 12km or 3mi", &json))
}
