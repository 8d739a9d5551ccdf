//! The mappings that an index goes through while it is filled.

use epochal_model::FillPhase;
use serde_json::{Value as Json, json};

/// The mapping to fill an index under. Documents may have fields from a time when unknown ones were ignored, and those
/// must neither be refused now nor change the mapping.
pub fn suspend_rules(mappings: &Json) -> (Json, FillPhase) {
    let mut lax = mappings.clone();
    remove_rules_of_objects(&mut lax);
    if lax == *mappings && (lax["dynamic"] == false || lax["dynamic"] == "false") {
        return (lax, FillPhase::Open);
    }
    lax["dynamic"] = false.into();
    lax["dynamic_templates"] = json!([]);
    (lax, FillPhase::RulesSuspended)
}

/// The change of mapping that undoes [`suspend_rules`].
pub fn restore_rules(mappings: &Json) -> Json {
    let mut mappings = mappings.clone();
    if mappings.get("dynamic").is_none() {
        mappings["dynamic"] = true.into();
    }
    mappings
}

/// Leaves it to the index to say what becomes of unknown fields.
fn remove_rules_of_objects(parent: &mut Json) {
    for child in parent.get_mut("properties").and_then(Json::as_object_mut).into_iter().flat_map(|it| it.values_mut()) {
        if let Some(definition) = child.as_object_mut() {
            definition.remove("dynamic");
        }
        remove_rules_of_objects(child);
    }
}
