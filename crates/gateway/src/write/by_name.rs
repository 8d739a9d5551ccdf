//! What becomes of writes because of the names that they are sent to: an alias gives them its routing, and an index
//! refuses them if it is closed or misses a routing. The coordinator's check of their targets covers all of that.

use super::sight;
use super::targets::{MAX_INDEXES, Targets};
use epochal_coordinator::{Catalog, Target};
use epochal_model::{Action, Error, Expect, FillToken, Index, Write};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// The writes as a catalog has them applied, for an API key that may be limited. They are copied only if one changes.
pub(super) fn as_applied<'a>(writes: &'a [Write], catalog: &Catalog, is_limited: bool) -> Cow<'a, [Write]> {
    let mut applied = Cow::Borrowed(writes);
    let mut found = BTreeMap::new();
    for (position, write) in writes.iter().enumerate() {
        let name = write.index.as_str();
        if found.len() >= MAX_INDEXES && !found.contains_key(name) {
            continue;
        }
        let Some((target, index)) = found.entry(name).or_insert_with(|| catalog.target(name).ok()) else { continue };
        if let Err(refusal) = check(write, target, index) {
            applied.to_mut()[position].action = Action::Refuse(refusal);
        } else if let Some(routing) = target.routing.0.as_deref() {
            applied.to_mut()[position].extras.get_or_insert_default().routing = Some(routing.into());
        }
        if is_limited && sight::may_be_a_guess(write, index) {
            sight::forbid_noop(&mut applied.to_mut()[position].action);
        }
    }
    applied
}

/// How many bytes the routings of aliases add to some writes.
pub(super) fn added_bytes(writes: &[Write], targets: &Targets) -> usize {
    let routing = |write: &Write| targets.by_name.get(&write.index)?.0.routing.0.as_deref();
    writes.iter().filter_map(routing).map(str::len).sum()
}

fn check(write: &Write, target: &Target, index: &Index) -> Result<(), Error> {
    let extras = write.extras.as_deref();
    if matches!(write.action, Action::Reissue | Action::Refuse(_)) || extras.is_some_and(|it| it.mirrors.0) {
        return Ok(());
    }
    // A restore loads a closed index by its token.
    if index.schema.is_closed() && FillToken::parse(&target.name).is_none() {
        return Err(Error::closed(&index.name));
    }
    // It only asks where a copy's writes will go, and those bring their own routings.
    if write.action == Action::Delete && write.id.is_none() {
        return Ok(());
    }
    // The match of a write by a query may be from before a routing was required.
    if matches!(write.expect, Expect::Same(_)) && write.if_seq.is_some() {
        return Ok(());
    }
    let given = extras.and_then(|extras| extras.routing.as_deref());
    crate::read::by_name::routing(&target.name, index, target.routing.0.as_deref(), given).map(drop)
}
