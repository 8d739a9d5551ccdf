//! Where a `copy_to` may lead.

use crate::mapping::invalid;
use epochal_model::{Error, Field, Schema};

/// Checks the copies of a mapping that gains these fields, objects and nested objects. Some may be `known` already,
/// and a fault that lies among those alone is let be, since an earlier release may have taken it.
pub fn check_copies(known: &Schema, fields: &[Field], objects: &[String], nested: &[String]) -> Result<(), Error> {
    let check_known = |field, target| check(field, target, &known.fields, &known.objects, &known.nested);
    let is_known = |field: &Field, target| {
        known.find(&field.name).is_some_and(|(_, known)| known.copy_targets().any(|it| it == target))
    };
    for field in known.fields.iter().chain(fields) {
        for target in field.copy_targets() {
            match check_known(field, target) {
                Ok(()) => check(field, target, fields, objects, nested)?,
                Err(error) if !is_known(field, target) => return Err(error),
                Err(_) => {}
            }
        }
    }
    Ok(())
}

fn check(field: &Field, target: &str, fields: &[Field], objects: &[String], nested: &[String]) -> Result<(), Error> {
    let is_inside = |path: &str, object: &str| path.strip_prefix(object).is_some_and(|rest| rest.starts_with('.'));
    let mapped = fields.iter().find(|other| other.name == target);
    let place = if objects.iter().any(|object| object == target) || mapped.is_some_and(Field::is_disabled) {
        format!("to [{target}], which is an object")
    } else if mapped.is_some_and(|other| other.path != target) {
        format!("to the multi-field [{target}]")
    } else if mapped.is_some_and(|other| other.vector().is_some()) {
        format!("to the vector [{target}]")
    } else if let Some(object) = nested.iter().find(|it| is_inside(target, it) && !is_inside(&field.path, it)) {
        // A copy may stay in its nested object or leave it. One from outside would belong to none of them.
        format!("into the nested object [{object}]")
    } else {
        return Ok(());
    };
    Err(invalid(format!("[copy_to] on field [{}] may not lead {place}", field.name)))
}
