//! Finds the requests that their mapping makes far costlier than their size suggests, before they hold anybody up.
//!
//! N-grams in dozens of multi-fields can make a few kilobytes take the whole reserve of an epoch. Under a mapping that could do
//! that, the beginning of each request is analysed here too. It decides only whether the request takes turns with its like.

use epochal_model::cost::{ALLOWANCE_PER_BYTE, CostMeter, MAX_LIGHT_ALLOWANCE};
use epochal_model::{Account, Action, Schema, Write};
use epochal_platform::in_turn;
use epochal_source::Analysis;
use std::{collections::BTreeMap, time::Duration};

/// So much is done on the worker. It is about half a millisecond.
const BRIEF: u64 = 500_000;
const MAX_PLAIN_FIELDS: usize = 256;
const MAX_PLAIN_MULTI_FIELDS: usize = 2;

/// Whether a document could cost many times what its bytes are allowed.
pub(super) fn may_amplify(schema: &Schema) -> bool {
    let mut multi_fields = BTreeMap::<&str, usize>::new();
    let mut has_many =
        |path| *multi_fields.entry(path).and_modify(|count| *count += 1).or_insert(1) > MAX_PLAIN_MULTI_FIELDS;
    !schema.analyzers.by_name.is_empty()
        || schema.fields.len() > MAX_PLAIN_FIELDS
        || schema.fields.iter().any(|field| field.flat || field.name != field.path && has_many(&field.path))
}

/// Whether some writes are heavy, and not for their size. `schemas` has the mappings that [may amplify](may_amplify).
pub(super) fn is_amplified(writes: &[Write], schemas: &BTreeMap<&str, &Schema>, account: &Account) -> bool {
    let in_full = || bytes_until_spent(writes, schemas, MAX_LIGHT_ALLOWANCE);
    let is_few = |bytes: Option<u64>| bytes.is_some_and(|bytes| 2 * ALLOWANCE_PER_BYTE * bytes < MAX_LIGHT_ALLOWANCE);
    !schemas.is_empty()
        && bytes_until_spent(writes, schemas, BRIEF).is_some()
        && in_turn(usize::MAX, account.holder(), || Duration::ZERO, in_full).is_none_or(is_few)
}

/// The size of the sources before the one at which their analysis comes to cost so much, if it does.
fn bytes_until_spent(writes: &[Write], schemas: &BTreeMap<&str, &Schema>, limit: u64) -> Option<u64> {
    let meter = CostMeter::new(limit);
    let mut analysis = Analysis::default();
    let mut bytes = 0;
    for write in writes {
        let Some(schema) = schemas.get(write.index.as_str()) else { continue };
        let sources = match &write.action {
            Action::Index(source) | Action::Create(source) => [Some(source), None],
            Action::Update(update) => [Some(&update.patch), update.upsert.as_ref()],
            Action::Script(update) => [update.upsert.as_ref(), None],
            Action::Delete | Action::Refuse(_) | Action::Reissue => [None, None],
        };
        for source in sources.into_iter().flatten() {
            // What is wrong with a document is for its partition to say.
            let _ = meter.charge(source.len()).and_then(|()| analysis.read_metered(schema, source, &meter));
            if meter.is_over() {
                return Some(bytes);
            }
            bytes += source.len() as u64;
        }
    }
    None
}
