//! Finds the requests that their mapping makes far costlier than their size suggests, before they hold anybody up.
//!
//! N-grams in dozens of multi-fields can make a few kilobytes take the whole reserve of an epoch. Under a mapping that could do
//! that, the beginning of each request is analysed here too. That sets its grant, and whether it takes turns with its like.

use epochal_model::cost::{CostMeter, Estimate, MAX_LIGHT_ALLOWANCE};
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

/// `schemas` has the mappings that [may amplify](may_amplify).
pub(super) fn estimate(writes: &[Write], schemas: &BTreeMap<&str, &Schema>, account: &Account) -> Estimate {
    if schemas.is_empty() || spend(writes, schemas, BRIEF).is_none() {
        return Estimate::Usual;
    }
    let in_full = || spend(writes, schemas, MAX_LIGHT_ALLOWANCE).unwrap_or_default();
    in_turn(usize::MAX, account.holder(), || Duration::ZERO, in_full).unwrap_or(Estimate::Unknown)
}

/// Analyses sources until that has cost so much. `None` if all of them cost less.
fn spend(writes: &[Write], schemas: &BTreeMap<&str, &Schema>, limit: u64) -> Option<Estimate> {
    let meter = CostMeter::new(limit);
    let mut analysis = Analysis::default();
    let mut bytes = 0_u64;
    for write in writes {
        let Some(schema) = schemas.get(write.index.as_str()) else { continue };
        let sources = match &write.action {
            Action::Index(source) | Action::Create(source) => [Some(source), None],
            Action::Update(update) => [Some(&update.patch), update.upsert.as_ref()],
            Action::Script(update) => [update.upsert.as_ref(), None],
            Action::Delete | Action::Refuse(_) | Action::Reissue => [None, None],
        };
        for source in sources.into_iter().flatten() {
            let before = meter.spent();
            // What is wrong with a document is for its partition to say.
            let _ = meter.charge(source.len()).and_then(|()| analysis.read_metered(schema, source, &meter));
            if meter.is_over() {
                let of_others = Estimate::PerByte(limit / bytes.max(1));
                let is_heavy = before < limit / 2 && of_others.is_amplified();
                return Some(if is_heavy { Estimate::HeavyDocument } else { of_others });
            }
            bytes += source.len() as u64;
        }
    }
    None
}
