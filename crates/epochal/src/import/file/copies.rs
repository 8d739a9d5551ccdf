//! Chooses the types of the new fields that others have in their `copy_to`. Left alone, the first value would decide each.

use super::mapping::{Mapping, Slot, Type};
use super::types::Choice;
use std::collections::BTreeMap;

/// The new targets that are given numbers, each with the type that holds all that it is given.
pub fn targets(choices: &[Choice], mapping: &Mapping) -> BTreeMap<String, Type> {
    let mut given = BTreeMap::<&String, Vec<Type>>::new();
    for choice in choices {
        for target in choice.copied_to.iter().filter(|target| mapping.slot(target) == Slot::Open) {
            given.entry(target).or_default().push(choice.sent_as);
        }
    }
    for choice in choices {
        given.entry(&choice.name).and_modify(|kinds| kinds.push(choice.sent_as));
    }
    let numbers = [Type::Double, Type::Float, Type::Long];
    let widest = |(name, kinds): (&String, Vec<Type>)| {
        let number = numbers.into_iter().find(|kind| kinds.contains(kind))?;
        Some((name.clone(), if kinds.iter().all(|kind| numbers.contains(kind)) { number } else { Type::Text }))
    };
    given.into_iter().filter_map(widest).collect()
}
