//! Lets a gateway learn what a partition would make of a write, and fails the write if it comes to more than that.

use super::decision::{Effect, Rules, check_size, decide, next_number};
use super::documents::{Stamp, Version};
use super::panics::guarded;
use super::prices::KEYS_AT_A_GLANCE;
use crate::messages::ItemRef;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::cost::CostMeter;
use epochal_model::{Document, Epoch, EpochHead, Error, ErrorKind, Index, Seq, Write};
use epochal_script::{Context, run_update};
use epochal_source::{Discovery, Leave};
use std::borrow::Cow;

/// A glance compares each key with every field, and a key and its value seldom take fewer bytes than this.
const BYTES_FOR_A_KEY: usize = 16;

/// The version that a write would make of an old one, unless it would fail or change nothing. Either has no source if it is
/// a delete's. Whether the source fits its mapping is not looked at. A copy may be about to replace the documents from before
/// `copy_began`.
pub fn foresee(
    write: &Write,
    old: Option<&Document>,
    index: &Index,
    version: ClusterVersion,
    copy_began: Option<Epoch>,
    meter: &CostMeter,
) -> Option<Document> {
    let id = write.id.as_deref().unwrap_or_default();
    let (action, if_seq, extras) = (write.action.borrowed(), write.if_seq, write.extras.clone());
    let item = ItemRef { position: 0, index: index.id, id, action, if_seq, extras, aliased: None };
    let stamp = |number, seq, epoch| Stamp { number, seq, epoch, original_epoch: None };
    let met = old.map(|old| Version {
        seq: old.seq,
        kept_seq: None,
        stamp: stamp(old.version, old.seq, old.epoch),
        cost: 0,
        routing: old.routing.as_ref().map(|routing| routing.as_bytes().into()),
        source: old.source.as_deref().map(Cow::Borrowed),
    });
    let deletion = match &met {
        Some(met) => met.source.is_none().then_some(met.stamp),
        // A restore or a copy may name one that is kept for it alone.
        None => if_seq.map(|seq| stamp(0, seq, Epoch(0))),
    };
    let extras = write.extras.as_deref();
    let number = next_number(id, met.as_ref(), extras.and_then(|extras| extras.version)).ok()?;
    let rules = Rules {
        version,
        copy_began,
        run: &|update, context| run_update(version, update, Context { index: &index.name, ..context }, meter),
    };
    let source = match guarded(|| decide(&item, met.as_ref(), deletion, rules, meter)).ok()? {
        Effect::Store(source) => Some(check_size(&source).ok().map(|()| source.into_owned().into())?),
        Effect::Delete => None,
        Effect::Leave(_) => return None,
    };
    let routing = match old.filter(|old| old.source.is_some() && write.action.is_update()) {
        Some(old) => old.routing.clone(),
        None => extras.and_then(|extras| extras.routing.clone()),
    };
    // No client can know its seq yet.
    let (seq, epoch, original_epoch) = (Seq::MAX, Epoch(u64::MAX), Since(None));
    Some(Document { id: id.into(), version: number, seq, epoch, routing, source, original_epoch })
}

/// The part of a new document's cost that depends on no mapping.
pub fn cost_of_storing(source: &[u8]) -> u64 {
    (super::prices::SOURCE_BYTE * source.len()) as u64
}

/// Fails a [guarded](epochal_model::Extras::is_guarded) write whose source has a field that the mapping would add.
#[cold]
pub(super) fn guard(id: &str, source: &[u8], index: &Index, head: &EpochHead, meter: &CostMeter) -> Result<(), Error> {
    if look_closely(source, index, head, meter, |mut it, leave| it.would_grow_by(source, leave))? {
        return Err(ErrorKind::Overtaken.because(format!(
            "[{id}]: not applied: the document changed while this write's new fields were being mapped; send it again"
        )));
    }
    Ok(())
}

/// Has a source looked at, unless a glance finds all of its fields in the mapping. The meter pays for both.
pub(super) fn look_closely<T: Default>(
    source: &[u8],
    index: &Index,
    head: &EpochHead,
    meter: &CostMeter,
    look: impl FnOnce(Discovery, Leave) -> Result<T, Error>,
) -> Result<T, Error> {
    let lacks_rules = head.being_filled.0.get(&index.id).is_some_and(|filling| filling.suspends_rules);
    let schema = &index.schema;
    let mut found = T::default();
    if schema.may_add_fields() || lacks_rules {
        let paths = schema.fields.len() + schema.objects.len();
        meter.charge(paths * (source.len() / BYTES_FOR_A_KEY).min(KEYS_AT_A_GLANCE))?;
        let leave = |bytes: usize| meter.charge(KEYS_AT_A_GLANCE * paths + 2 * bytes);
        let mut discovery = Discovery::at(head.cluster_version.0, schema).without_rules(lacks_rules);
        if discovery.may_grow_by(source, &leave) {
            meter.charge(8 * schema.weight())?;
            found = look(discovery, &leave)?;
        }
        meter.charge(0)?;
    }
    Ok(found)
}
