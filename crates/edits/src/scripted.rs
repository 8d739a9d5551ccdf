//! Runs the script of an update.

use crate::foresight::look_closely;
use epochal_events::{Event, emit};
use epochal_model::cost::CostMeter;
use epochal_model::{EpochHead, Error, ErrorKind, Index, ScriptedUpdate};
use epochal_script::{Context, Edit, run_update};

/// A source that is to be stored has no field that the mapping
/// would add: only gateways map fields, and one that was passed over here could never be searched.
#[cold]
pub(crate) fn run(
    update: &ScriptedUpdate<&[u8]>,
    context: Context,
    is_guarded: bool,
    index: &Index,
    head: &EpochHead,
    meter: &CostMeter,
) -> Result<Edit, Error> {
    let edit = run_update(update, Context { index: &index.name, ..context }, meter)?;
    if let Edit::Store(source) = &edit {
        look_closely(source, index, head, meter, |mut discovery, leave| {
            discovery.read_with_leave(source, leave, |_, _| Ok(()))?;
            let Some(change) = discovery.finish() else { return Ok(()) };
            let name = change.fields.iter().map(|field| &field.name).chain(&change.objects).next();
            let kind = if is_guarded { ErrorKind::Overtaken } else { ErrorKind::Unforeseen };
            Err(kind.because(format!(
                "[{}]: not applied: the document changed before the script ran, which then added the unmapped field [{}]; \
                 send the update again, or map the field first",
                context.id,
                name.map_or("", String::as_str)
            )))
        })?;
    }
    emit(Event::ScriptHeeded);
    Ok(edit)
}
