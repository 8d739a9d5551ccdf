//! The parameters of a `knn_vector`.

use crate::mapping::{as_object, invalid, show, unsupported};
use epochal_compat::Since;
use epochal_model::{Error, Field, FieldOption, Schema, Space, VectorOptions};
use serde_json::{Map, Value as Json};

pub const TYPE: &str = "knn_vector";
/// They travel with every epoch that writes to the index.
const MAX_GIVEN_BYTES: usize = 1024;
const ENGINES: [&str; 3] = ["faiss", "lucene", "nmslib"];

/// Takes all of a field's definition.
pub fn read(schema: &Schema, field: &mut Field, definition: &Map<String, Json>) -> Result<(), Error> {
    let name = &field.name;
    let unfit = |parameter: &str, what: &str, value| {
        invalid(format!("[{parameter}] on field [{name}] must be {what}, not [{}]", show(value)))
    };
    if *name != field.path {
        return Err(invalid(format!("field [{name}] of type [{TYPE}] cannot be a multi-field")));
    }
    let (mut dimension, mut spaces, mut given) = (None, Vec::new(), Map::new());
    for (parameter, value) in definition {
        match parameter.as_str() {
            "type" => continue,
            "dimension" => {
                let max = VectorOptions::MAX_DIMENSION;
                let number = show(value).parse().ok().filter(|number| (1..=max).contains(number));
                dimension = Some(number.ok_or_else(|| unfit(parameter, &format!("from 1 to {max}"), value))?);
                continue;
            }
            "index" | "doc_values" if show(value) == "true" => continue,
            "store" if show(value) == "false" => continue,
            "data_type" if value == "float" => {}
            "data_type" => return Err(unfit(parameter, "[float]", value)),
            "model_id" => {
                return Err(invalid(format!(
                    "[model_id] on field [{name}] is not supported; give its [dimension], and no training is needed"
                )));
            }
            "space_type" => spaces.push(value),
            "method" => {
                let method = as_object(value, parameter)?;
                let is_known = |key: &&String| ["name", "engine", "space_type", "parameters"].contains(&key.as_str());
                method.keys().find(|key| !is_known(key)).map_or(Ok(()), |key| Err(unsupported(key, name, TYPE)))?;
                spaces.extend(method.get("space_type"));
                if let Some(engine) = method.get("engine").filter(|it| !ENGINES.iter().any(|known| *it == known)) {
                    return Err(unfit("engine", "[faiss], [lucene] or [nmslib]", engine));
                }
            }
            "mode" | "compression_level" => {}
            _ => return Err(unsupported(parameter, name, TYPE)),
        }
        given.insert(parameter.clone(), value.clone());
    }
    // As in OpenSearch 2, it is only for a field without a method. The field then keeps it, wherever its mapping is copied to.
    let of_index = schema.settings.get(Schema::VECTOR_SPACE).map(|space| Json::from(space.as_str()));
    if let Some(space) = of_index.as_ref().filter(|_| spaces.is_empty() && !given.contains_key("method")) {
        given.insert("space_type".into(), space.clone());
        spaces.push(space);
    }
    let space_of = |value| {
        let named = Space::NAMES.into_iter().find(|&(own, space)| show(value) == own && space.has_bounds());
        named.map(|(_, space)| space).ok_or_else(|| unfit("space_type", "[l2], [cosinesimil] or [innerproduct]", value))
    };
    let spaces = spaces.into_iter().map(space_of).collect::<Result<Vec<_>, _>>()?;
    if spaces.first() != spaces.last() {
        return Err(invalid(format!("field [{name}] and its [method] have different values of [space_type]")));
    }
    let dimension = dimension.ok_or_else(|| invalid(format!("field [{name}] of type [{TYPE}] needs a [dimension]")))?;
    let mut given = Json::from(given);
    crate::mapping::check_nesting(&given, name)?;
    given.sort_all_objects();
    let given = Some(given.to_string()).filter(|text| text.len() <= MAX_GIVEN_BYTES);
    let given =
        given.ok_or_else(|| invalid(format!("the parameters of [{name}] are limited to {MAX_GIVEN_BYTES} bytes")))?;
    let space = spaces.first().copied().unwrap_or_default();
    field.options.push(FieldOption::Vector(Since(VectorOptions { dimension, space, given })));
    Ok(())
}

/// Adds to a field's definition what [`read`] takes.
pub fn render(options: &VectorOptions, definition: &mut Json) {
    definition["dimension"] = options.dimension.into();
    for (parameter, value) in serde_json::from_str::<Map<String, Json>>(&options.given).unwrap_or_default() {
        definition[parameter] = value;
    }
}
