//! Runs the script of an update.

use super::prices::KEYS_AT_A_GLANCE;
use epochal_model::cost::CostMeter;
use epochal_model::{EpochHead, Error, ErrorKind, Index, ScriptedUpdate};
use epochal_script::{Context, Edit, run_update};
use epochal_source::Discovery;

/// A glance compares each key with every field, and a key and its value seldom take fewer bytes than this.
const BYTES_FOR_A_KEY: usize = 16;

/// A source that is to be stored has no field that the mapping
/// would add: only gateways map fields, and one that was passed over here could never be searched.
#[cold]
pub(super) fn run(
    update: &ScriptedUpdate<&[u8]>,
    context: Context,
    index: &Index,
    head: &EpochHead,
    meter: &CostMeter,
) -> Result<Edit, Error> {
    let edit = run_update(head.cluster_version.0, update, Context { index: &index.name, ..context }, meter)?;
    let lacks_rules = head.being_filled.0.get(&index.id).is_some_and(|filling| filling.suspends_rules);
    let schema = &index.schema;
    if let Edit::Store(source) = &edit
        && (schema.may_add_fields() || lacks_rules)
    {
        let paths = schema.fields.len() + schema.objects.len();
        meter.charge(paths * (source.len() / BYTES_FOR_A_KEY).min(KEYS_AT_A_GLANCE))?;
        let leave = |bytes: usize| meter.charge(KEYS_AT_A_GLANCE * paths + 2 * bytes);
        let mut discovery = Discovery::at(head.cluster_version.0, schema).without_rules(lacks_rules);
        if discovery.may_grow_by(source, &leave) {
            meter.charge(8 * schema.weight())?;
            discovery.read_with_leave(source, &leave, |_, _| Ok(()))?;
        }
        if let Some(change) = discovery.finish() {
            let name = change.fields.iter().map(|field| &field.name).chain(&change.objects).next();
            return Err(ErrorKind::Unforeseen.because(format!(
                "[{}]: not applied: the document changed before the script ran, which then added the unmapped field [{}]; \
                 send the update again, or map the field first",
                context.id,
                name.map_or("", String::as_str)
            )));
        }
        meter.charge(0)?;
    }
    Ok(edit)
}
