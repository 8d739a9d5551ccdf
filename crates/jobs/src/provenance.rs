//! Lets a copy have the documents that its source has.

use crate::Step;
use epochal_compat::Since;
use epochal_dsl::failure::Result;
use epochal_gateway::{ReadOptions, Reader};
use epochal_model::{Epoch, Index, Provenance, Write};

/// For a document that is too costly for a new one, as it may have become since its index accepted it. Tells
/// whether it is worth another try.
pub async fn vouch_for(step: &Step, write: &mut Write, source: &Index, written: Epoch) -> Result<bool> {
    let has_been_vouched_for = write.extras.as_ref().is_some_and(|extras| extras.provenance.0.is_some());
    if has_been_vouched_for {
        return Ok(false);
    }
    let name = &write.index;
    let options = ReadOptions { min_epoch: None, pin: None, timeout: step.time_left() };
    let look_up = |reader: Reader| async move { reader.index(name) };
    let destination = step.gateway().read(options, look_up).await?.value;
    let shared = destination.schema.fields_shared_with(&source.schema);
    let extent = source.schema.extent_at(written).unwrap_or(source.schema.extent());
    let had = |name: &str| source.schema.find(name).is_some_and(|(id, _)| usize::from(id.0) < extent.fields);
    let indexed = shared.iter().copied().filter(|id| had(&destination.schema.fields[usize::from(id.0)].name)).collect();
    write.extras.get_or_insert_default().provenance = Since(Some(Provenance::Copy { shared, indexed }));
    Ok(true)
}
