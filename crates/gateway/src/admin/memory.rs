//! Keeps the catalog within what the nodes have memory for.

use epochal_coordinator::{Catalog, Intent};
use epochal_model::{Epoch, Error, ErrorKind, Schema};

/// What is restored may pass the limits on weight, but not what a node with so much memory can hold.
pub(super) fn check_memory(catalog: &Catalog, intent: &Intent, memory: usize) -> Result<(), Error> {
    let (mappings, templates) = match intent {
        Intent::CreateIndex(_, _, schema, _) | Intent::CreateToFill(_, _, schema, _) => (schema.weight_in_memory(), 0),
        // A restore repeats all of a mapping to add to it.
        Intent::Remap(target, change) => {
            let growth = |old: &Schema| {
                let new = old.changed(change.clone(), Epoch::default()).ok()?;
                Some(new.weight_in_memory().saturating_sub(old.weight_in_memory()))
            };
            let growth = catalog.target(&target.name).ok().and_then(|(_, index)| growth(&index.schema));
            (growth.unwrap_or_else(|| change.weight()), 0)
        }
        Intent::RemapAll(changes) => (changes.iter().map(|(_, change)| change.weight()).sum(), 0),
        Intent::ChangeSettings(indexes, change) => (indexes.len() * change.of(&Schema::default()).weight(), 0),
        Intent::PutTemplate { template, .. } => {
            let namesake =
                catalog.templates.iter().find(|old| (old.kind, &old.name) == (template.kind, &template.name));
            (0, template.weight().saturating_sub(namesake.map_or(0, |old| old.weight())))
        }
        _ => (0, 0),
    };
    check_growth(catalog, (mappings, templates), memory)
}

/// The same, given how much weight is added.
pub(super) fn check_growth(
    catalog: &Catalog,
    (mappings, templates): (usize, usize),
    memory: usize,
) -> Result<(), Error> {
    /// While the catalog changes, a node has some eight copies of it.
    const MEMORY_FOR_A_BYTE: usize = 16;
    /// All of it must fit in one frame.
    const MAX_WEIGHT: usize = 512 << 20;
    let most = (memory / MEMORY_FOR_A_BYTE).min(MAX_WEIGHT);
    let weight = catalog.weight_to_restore(mappings, templates);
    if weight > most.max(catalog.weight_to_restore(0, 0)) {
        return Err(ErrorKind::IllegalArgument.because(format!(
            "even in a restore, mappings and what templates have beyond their limit may take only a sixteenth of the \
             nodes' --memory, and {} MB; this makes {} MB here",
            MAX_WEIGHT >> 20,
            most >> 20
        )));
    }
    // What has been deleted takes as much memory for as long as it is kept.
    if weight + catalog.excess_of_former() > most {
        catalog.check_room_for_former()?;
    }
    Ok(())
}
